//! What a VM has held is available to its replacement as soon as it has exited.

use std::time::Duration;
use std::{fs, process, thread};

use coldpool_protocol::MARKER_THREAD_PREFIX;
use coldpool_testbed::{VmHandle, wait_until};

use crate::support::*;

#[test]
fn replacement_of_a_disconnected_vm_is_admitted_directly_after_its_exit() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig { max_overcommit: Some(1), ..HostConfig::new(256) })?;
    let mut vm = host.attach_vm(DOMAIN, 0, 200)?;
    for seed in 1..5 {
        vm.pause()?;
        host.service.restart()?;
        host.service.wait_for_status(TIMEOUT, |status| !status.is_recovering)?;
        let spec = create_vm_spec(seed, 200 * MIB / PAGE_SIZE);
        vm = VmHandle::spawn(&create_launcher(), &spec)?;
        vm.attach(host.service.get_socket_path(DOMAIN))?;
    }
    Ok(())
}

#[test]
fn replacement_with_the_pid_of_a_lost_record_is_admitted() {
    run_if_child(|_| {
        assert_eq!(process::id(), 1, "ns_last_pid must be that of the test's own pid namespace");
        let mut host = ConfiguredHost::start(HostConfig { max_overcommit: Some(1), ..HostConfig::new(256) })?;
        let old_vm = host.attach_vm(DOMAIN, 0, 200)?;
        let (pid, socket_path) = (old_vm.get_pid(), host.service.get_socket_path(DOMAIN));
        host.service.get_process().pause_and_wait()?;
        // The service cannot create the record again through this link.
        let record_path =
            fs::read_dir(host.service.get_runtime_directory().join("ledger"))?.next().unwrap()?.path();
        fs::remove_file(&record_path)?;
        std::os::unix::fs::symlink("missing/record", record_path)?;
        drop(old_vm);
        // Start times have a resolution of 10 ms.
        thread::sleep(Duration::from_millis(20));
        fs::write("/proc/sys/kernel/ns_last_pid", (pid - 1).to_string())?;
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 200 * MIB / PAGE_SIZE))?;
        assert_eq!(vm.get_pid(), pid);
        thread::scope(|scope| {
            let admission = scope.spawn(|| vm.attach(socket_path));
            wait_until(TIMEOUT, "the new client", || {
                let tasks = procfs::process::Process::new(pid.cast_signed())?.tasks()?;
                Ok(tasks
                    .flat_map(|task| task?.stat())
                    .any(|stat| stat.comm.starts_with(MARKER_THREAD_PREFIX)))
            })?;
            host.service.resume()?;
            admission.join().expect("the thread does not panic")
        })
    });
    spawn_wrapped_child(&["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"], "").assert_success();
}
