//! What a VM gets from a service that has no capacity, or does not answer.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use coldpool_operator::OperatorRequest;
use coldpool_protocol::EvictionMode;
use rustix::io::Errno;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

const ADVISE_LARGE: &str = "set_size 128; map_private; mergeable 0 128";

#[test]
fn a_vm_whose_first_ram_does_not_fit_ends_with_status_75() -> Result<()> {
    let pool = Pool::start(96 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    assert!(program.execute_all(ADVISE_LARGE).is_err());
    assert_eq!(program.process.wait_for_exit()?.code(), Some(75));
    let log = program.process.read_log();
    assert!(log.contains("budget") && log.contains("--allow-unpooled"), "{log}");
    Ok(())
}

#[test]
fn a_vm_that_does_not_fit_runs_unpooled_if_allowed_or_outside_the_mode_on() -> Result<()> {
    for (allows_unpooled, mode) in
        [(true, EvictionMode::On), (false, EvictionMode::Observe), (false, EvictionMode::Off)]
    {
        let mut pool = Pool::start(96 * MIB)?;
        pool.allows_unpooled = allows_unpooled;
        pool.service.send_request(&OperatorRequest::SetEvictionMode(Some(mode)))?;
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all(&format!("{ADVISE_LARGE}; verify 0 128"))?;
        pool.wait_for_mebibytes(VM_NAME, 0, 128)?;
    }
    Ok(())
}

/// Returns a pool without capacity for a connection, and the program that fills it.
fn start_full_pool() -> Result<(Pool, Program)> {
    let mut pool = Pool::start(96 * MIB)?;
    // A paused VM without a record is charged by estimate, here more than the budget.
    let mut paused_program = Program::spawn(&pool, "paused", &[])?;
    paused_program.execute_all(&format!("{ADVISE}; {ADVISE_LARGE}"))?;
    pool.wait_for_mebibytes("paused", 16, 128)?;
    paused_program.process.pause()?;
    pool.service.kill();
    for entry in fs::read_dir(pool.service.get_runtime_directory().join("ledger"))? {
        fs::remove_file(entry?.path())?;
    }
    pool.service.restart()?;
    pool.service.wait_for_status(TIMEOUT, |status| !status.is_recovering)?;
    Ok((pool, paused_program))
}

#[test]
fn a_vm_with_allow_unpooled_is_charged_although_its_connection_does_not_fit() -> Result<()> {
    let (mut pool, _paused_program) = start_full_pool()?;
    pool.allows_unpooled = true;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(ADVISE_LARGE)?;
    pool.wait_for_mebibytes(VM_NAME, 0, 128).map(drop)
}

/// Starts two VMs, each through `wrapper`, in a pid namespace that hides the VMs of other tests.
fn check_library_copies(wrapper: &str) -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let script = format!(
        r#"{wrapper} "$@" sh -c 'stat -Lc %i /proc/self/fd/100; exec sleep 600' | {{
            read first && test "$first" = "$({wrapper} "$@" stat -Lc %i /proc/self/fd/100)" && echo one copy >&2 || echo two copies >&2
        }}"#
    );
    pool.launcher.wrapper = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", &script, "sh"]
        .map(Into::into)
        .into();
    let process =
        pool.launcher.spawn_process(pool.build_run_arguments(VM_NAME), std::process::Stdio::null())?;
    coldpool_testbed::wait_until(TIMEOUT, "the comparison", || Ok(process.read_log().contains(" cop")))?;
    let log = process.read_log();
    anyhow::ensure!(log == "one copy\n", "{log:?}");
    Ok(())
}

#[test]
fn vms_share_the_embedded_library() -> Result<()> {
    check_library_copies("")
}

#[test]
fn known_issue_each_pid_namespace_has_an_uncharged_copy_of_the_embedded_library() -> Result<()> {
    let result = check_library_copies("unshare --pid --kill-child --mount-proc");
    coldpool_testbed::expect_failure("\"two copies\\n\"", result)
}

#[test]
fn a_budget_without_capacity_for_a_connection_ends_a_vm_only_in_the_mode_on() -> Result<()> {
    let (mut pool, _paused_program) = start_full_pool()?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    assert!(program.execute_all(ADVISE_LARGE).is_err());
    assert_eq!(program.process.wait_for_exit()?.code(), Some(75));
    let log = program.process.read_log();
    assert!(log.contains("that a client needs"), "{log}");

    pool.service.send_request(&OperatorRequest::SetEvictionMode(Some(EvictionMode::Observe)))?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(ADVISE_LARGE)?;
    pool.wait_for_mebibytes(VM_NAME, 0, 128).map(drop)
}

#[test]
fn a_vm_that_starts_without_the_service_joins_although_its_estimate_fills_the_budget() -> Result<()> {
    let mut pool = Pool::start(96 * MIB)?;
    pool.service.kill();
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(&format!("{ADVISE}; set_size 128; map_private"))?;
    pool.service.restart()?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    assert_eq!(pool.service.get_status()?.unknown_client_bytes, 0);
    Ok(())
}

#[test]
fn later_ram_that_does_not_fit_runs_unpooled() -> Result<()> {
    let mut pool = Pool::start(96 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(&format!("{ADVISE}; {ADVISE_LARGE}; verify 0 128"))?;
    pool.wait_for_unpooled_reason(VM_NAME, "budget")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 128).map(drop)
}

/// Confines this thread and the processes that it starts to one core, for [`Program::measure_wait`].
fn pin_to_current_core() -> Result<()> {
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    Ok(sched_setaffinity(None, &cores)?)
}

#[test]
fn the_first_advice_waits_less_than_2_s_for_a_hung_service() -> Result<()> {
    pin_to_current_core()?;
    let mut pool = Pool::start(256 * MIB)?;
    pool.service.pause()?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_private")?;
    let wait_duration = program.measure_wait("mergeable 0 16", Duration::from_secs(2))?;
    assert!(!wait_duration.is_zero(), "the samples missed the wait");
    Ok(())
}

#[test]
fn later_calls_wait_less_than_100_ms_for_a_hung_service() -> Result<()> {
    const LIMIT: Duration = Duration::from_millis(100);
    pin_to_current_core()?;
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    pool.service.pause()?;
    // This call needs a grant.
    program.measure_wait("mprotect 0 128 1", LIMIT)?;
    // QEMU's calls for a hotplug. All but the first find a registration in progress.
    for command in
        ["mergeable 0 1", "hugepage 0 1", "dontfork 0 1", "dontneed 0 1", "mprotect 0 1 1", "munmap 0 1"]
    {
        program.execute_all("set_size 1; map_private")?;
        if !command.starts_with("mergeable") {
            program.measure_wait("mergeable 0 1", LIMIT)?;
        }
        program.measure_wait(command, LIMIT)?;
    }
    pool.service.resume()?;
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.region_bytes >= 132 * MIB).map(drop)
}

#[test]
fn a_descriptor_that_rules_out_spilling_is_refused_unless_the_vm_fits_in_full() -> Result<()> {
    let (overcommitted, fitting) = (Program::spawn_overcommitted()?, Program::spawn_evicted(ADVISE)?);
    for ((pool, mut program), expected_errnos, mebibytes) in [
        (overcommitted, [Errno::NOMEM, Errno::NOMEM, Errno::MFILE].map(Errno::raw_os_error), 128),
        (fitting, [0; 3], 16),
    ] {
        let device_path = pool.scratch_directory.path().join("vhost-scsi");
        fs::write(&device_path, "")?;
        program.execute_all(&format!("mount_overlay {}", pool.scratch_directory.path().display()))?;
        let commands = ["open_direct disk", "set_direct disk", "receive_direct disk"];
        for (command, expected_errno) in commands.into_iter().zip(expected_errnos) {
            assert_eq!(program.execute(command)?, expected_errno, "{command}");
        }
        assert_eq!(program.execute(&format!("open {}", device_path.display()))?, expected_errnos[0]);
        program.execute_all(&format!("fill; verify 0 {mebibytes}"))?;
    }
    Ok(())
}
