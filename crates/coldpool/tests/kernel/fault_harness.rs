//! The fault harness reports violations, and nothing else.

use std::time::Duration;
use std::{fs, process, thread};

use coldpool_sim::faults::{self, Environment, Host};
use coldpool_testbed::{Command, PageClass, VmHandle};

use crate::support::*;

fn start_monitored_host(budget_bytes: usize, has_spill_directory: bool) -> Result<Host> {
    let disk_directory = env!("CARGO_TARGET_TMPDIR").into();
    Host::start(
        &Environment { launcher: create_launcher(), disk_directory, isolates_vms: false },
        budget_bytes,
        has_spill_directory,
    )
}

/// Writes all pages of `vm`, which has no client, and returns the verdict of the monitor.
fn check_unlimited_vm(host: &Host, vm: &mut VmHandle) -> Result<()> {
    vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Private })?;
    host.monitor.measure_bytes();
    host.monitor.get_report().map(drop)
}

#[test]
fn monitor_counts_a_watched_vm_but_not_a_later_process_with_its_pid() {
    run_if_child(|_| {
        assert_eq!(process::id(), 1, "ns_last_pid must be that of the test's own pid namespace");
        let (mut host, spec) = (start_monitored_host(32 * MIB, false)?, faults::create_vm_spec(0, 48 * MIB));
        // A thread of the service could take the pid.
        host.kill_service();
        let pid = host.spawn_vm(spec.clone(), 0)?.get_pid();
        // Start times have a resolution of 10 ms.
        thread::sleep(Duration::from_millis(20));
        fs::write("/proc/sys/kernel/ns_last_pid", (pid - 1).to_string())?;
        let mut unwatched_vm = VmHandle::spawn(&create_launcher(), &spec)?;
        assert_eq!(unwatched_vm.get_pid(), pid);
        check_unlimited_vm(&host, &mut unwatched_vm)?;

        let error = check_unlimited_vm(&host, &mut host.spawn_vm(spec, 0)?).unwrap_err();
        assert!(error.to_string().starts_with("P5 is violated"), "{error:#}");
        Ok(())
    });
    spawn_wrapped_child(&["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"], "").assert_success();
}

#[test]
fn raised_budget_takes_effect_beside_a_paused_vm_whose_estimate_exceeds_it() -> Result<()> {
    let mut host = start_monitored_host(64 * MIB, true)?;
    let mut vm = host.attach_vm(faults::create_vm_spec(0, 64 * MIB))?;
    vm.pause_and_wait()?;
    host.kill_service();
    fs::remove_dir_all(host.service.get_runtime_directory().join("ledger"))?;
    host.restart_service()?;
    assert!(host.wait_for_recovery()?.unknown_client_bytes > 80 * MIB);

    host.change_budget(80 * MIB, &mut [&mut vm])?;
    let status = host.service.get_status()?;
    assert_eq!((status.budget_bytes, status.unknown_client_bytes), (80 * MIB, 0));
    assert!(status.committed_bytes <= 80 * MIB, "{status:?}");
    Ok(())
}
