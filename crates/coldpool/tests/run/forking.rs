//! What a VM keeps when it forks, and what its child gets.

use anyhow::{Context, Result};
use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::{VmCommand, VmPolicy};
use coldpool_sim::ServiceSpec;
use coldpool_testbed::expect_failure;

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

fn build_config(budget_mebibytes: usize, isolates_vms: bool) -> String {
    format!("budget = '{budget_mebibytes}MiB'\n[[domain]]\nname = 'test'\nisolate_vms = {isolates_vms}")
}

#[test]
fn a_vm_and_its_daemon_keep_the_isolation_and_the_settings() -> Result<()> {
    let mut pool =
        Pool::start_with(PROGRAM_PATH.as_ref(), ServiceSpec::from_config(&build_config(256, true)))?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(ADVISE)?;
    let pid = pool.wait_for_mebibytes(VM_NAME, 16, 0)?.pid;
    let policy = VmPolicy { idle_threshold_ms: Some(77_000), min_resident_bytes: Some(MIB) };
    pool.service.send_request(&OperatorRequest::SetVmPolicy { pid, policy })?;
    pool.service.send_request(&OperatorRequest::CommandVm { pid, command: VmCommand::Restore })?;
    pool.wait_for_vm(VM_NAME, |vm| vm.is_drained && !vm.is_command_pending)?;
    pool.service.reload_config(&build_config(300, false))?;
    pool.service.wait_for_status(TIMEOUT, |status| status.budget_bytes == 300 * MIB)?;

    // The smaller size marks the reports that follow the fork.
    for (commands, mebibytes) in [("verify_in_child 0 16; munmap 15 1", 15), ("daemonize; munmap 14 1", 14)] {
        program.execute_all(commands)?;
        let vm = pool.wait_for_mebibytes(VM_NAME, mebibytes, 0)?;
        assert_eq!((vm.is_isolated, vm.is_drained, vm.policy), (true, true, policy), "{commands}");
    }
    pool.evict_vm(VM_NAME, 8 * MIB)?;
    program.execute_all("verify 0 14")
}

#[test]
fn a_child_that_runs_no_fork_handlers_inherits_evicted_pages() -> Result<()> {
    for function in ["_Fork", "clone", "syscall", "clone3"] {
        let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
        program.execute_all(&format!("run_child {function}"))?;
        pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    }
    Ok(())
}

#[test]
fn a_child_has_one_thread_and_can_close_all_descriptors() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("run_child confined")
}

#[test]
fn a_child_pools_its_memory_once_it_starts_a_thread_or_becomes_a_daemon() -> Result<()> {
    for commands in ["verify_in_threads", "setsid", "mergeable 0 1"] {
        let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
        program.execute_all(&format!("continue_in_child; munmap 15 1; set_size 15; {commands}"))?;
        pool.wait_for_mebibytes(VM_NAME, 15, 0)?;
    }
    Ok(())
}

#[test]
fn children_pool_their_memory_while_the_threads_of_the_parent_wait_for_locks() -> Result<()> {
    let mut pool = Pool::start_with_spill_directory(256 * MIB)?;
    for vm_name in (0..6).map(|index| format!("vm-{index}")) {
        let mut program = Program::spawn(&pool, &vm_name, &[])?;
        program.execute_all(&format!("{ADVISE}; dontfork 8 8"))?;
        pool.evict_vm(&vm_name, 16 * MIB)?;
        // The faults start workers, which then wait on condition variables.
        program.execute_all("verify 0 16; continue_in_child; closefrom; set_size 8; mergeable 0 8")?;
        let parent_pid = program.process.get_pid();
        pool.wait_for_vm(&vm_name, |vm| vm.pid != parent_pid)?;
        for _ in 0..4 {
            pool.evict_vm(&vm_name, 4 * MIB)?;
            program.execute_all("verify_in_threads")?;
        }
    }
    Ok(())
}

#[test]
fn a_vm_is_uncharged_at_its_exit_although_its_child_lives() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted("map_private; dontfork 0 16; mergeable 0 16")?;
    program.execute_all("leave_child")?;
    program.process.kill();
    let is_empty = |status: &HostStatus| status.domains[0].vms.is_empty();
    pool.service.wait_for_status(TIMEOUT, is_empty).map(drop)
}

#[test]
fn known_issue_a_child_that_only_rewrites_its_memory_is_not_charged() -> Result<()> {
    let (pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("continue_in_child; fill; sleep 2")?;
    let vms = pool.service.get_status()?.domains.remove(0).vms;
    let child = vms.iter().find(|vm| vm.pid != program.process.get_pid());
    let parent = procfs::process::Process::new(program.process.get_pid().cast_signed())?;
    let thread_count =
        |pid: u32| anyhow::Ok(procfs::process::Process::new(pid.cast_signed())?.stat()?.num_threads);
    // A child with the client's threads would only be slow to connect.
    for pid in parent.task_main_thread()?.children()? {
        anyhow::ensure!(child.is_some() || thread_count(pid)? == 1, "child {pid} has started a client");
    }
    expect_failure("not listed", child.map(drop).context("the child is not listed"))
}

#[test]
fn known_issue_unshare_fails_once_a_daemon_has_pooled_its_memory() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("continue_in_child; munmap 15 1; unshare_thread; setsid")?;
    pool.wait_for_mebibytes(VM_NAME, 15, 0)?;
    expect_failure(&format!("failed with errno {}:", libc::EINVAL), program.execute_all("unshare_thread"))
}

#[test]
fn a_child_can_enter_a_user_namespace_after_setsid() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("run_child session; continue_in_child; munmap 15 1; unshare_in_new_session")?;
    pool.wait_for_mebibytes(VM_NAME, 15, 0).map(drop)
}

#[test]
fn clone3_with_an_unmapped_argument_fails_with_efault() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    for address in [0, 8] {
        assert_eq!(program.execute(&format!("clone3_at {address}"))?, libc::EFAULT);
    }
    program.execute_all("verify 0 16")
}

/// Runs `commands` in a VM of 128 MiB on a budget of 96 MiB. The inner result fails if its RAM exceeds that budget.
fn measure_overcommitted(commands: impl FnOnce(&mut Pool, &mut Program) -> Result<()>) -> Result<Result<()>> {
    const MAX_PEAK_KIB: u64 = 112 << 10;
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    let process = procfs::process::Process::new(program.process.get_pid().cast_signed())?;
    let check_peak = || {
        let peak_kib = process.status()?.vmhwm.context("no VmHWM")?;
        anyhow::ensure!(peak_kib <= MAX_PEAK_KIB, "a peak of {peak_kib} KiB exceeds the budget");
        Ok(())
    };
    // Resets the peak, which the set-up has raised.
    process.clear_refs(procfs::process::ClearRefs::PeakRSS)?;
    check_peak()?;
    commands(&mut pool, &mut program)?;
    program.execute_all("verify 0 128")?;
    Ok(check_peak())
}

#[test]
fn a_fork_whose_restore_does_not_fit_the_budget_fails() -> Result<()> {
    measure_overcommitted(|_, program| {
        for function in ["fork", "_Fork", "clone", "syscall", "clone3"] {
            assert_eq!(program.execute(&format!("run_child {function}"))?, libc::ENOMEM, "{function}");
        }
        program.execute_all("dontfork 0 128; set_size 0; run_child fork; set_size 128")
    })?
}

#[test]
fn another_userfaultfd_is_refused_memory_that_does_not_fit_the_budget() -> Result<()> {
    measure_overcommitted(|_, program| {
        for command in ["register_userfaultfd 0 128", "probe_postcopy"] {
            assert_eq!(program.execute(command)?, libc::ENOMEM, "{command}");
        }
        Ok(())
    })?
}

#[test]
fn known_issue_another_userfaultfd_restores_beyond_the_budget_during_an_outage() -> Result<()> {
    let result = measure_overcommitted(|pool, program| {
        pool.service.kill();
        program.execute_all("register_userfaultfd 0 128")
    })?;
    expect_failure("exceeds the budget", result)
}

#[test]
fn a_thread_with_the_smallest_stack_can_spawn_a_helper() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    Program::spawn(&pool, VM_NAME, &[])?.execute_all("spawn_on_small_stack; closefrom; spawn_on_small_stack")
}

#[test]
fn a_program_that_adopts_orphans_has_no_child_and_keeps_its_signals_and_namespace() -> Result<()> {
    const SUBREAPER: &str = "import ctypes, os, sys; ctypes.CDLL(None).prctl(36, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])";
    let mut pool = Pool::start(256 * MIB)?;
    for wrapper in [
        &["python3", "-c", SUBREAPER][..],
        &["unshare", "--pid", "--kill-child", "--mount-proc"],
        &["unshare", "--pid"],
        &["env", "--block-signal=CHLD"],
    ] {
        pool.launcher.wrapper = wrapper.iter().map(Into::into).collect();
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all("check_no_child").with_context(|| wrapper.join(" "))?;
        let status = procfs::process::Process::new(program.process.get_pid().cast_signed())?.status()?;
        assert_eq!(status.shdpnd | status.sigpnd, 0, "{wrapper:?}");
        program.execute_all("set_size 0; run_child fork").with_context(|| wrapper.join(" "))?;
    }
    Ok(())
}
