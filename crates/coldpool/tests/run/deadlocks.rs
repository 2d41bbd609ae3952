//! The library holds no lock while the program's own code runs, or while a call waits for it.

use anyhow::Result;
use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::VmCommand;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

#[test]
fn more_ranges_than_regions_can_surround_the_heap_of_the_client() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(&format!("{ADVISE}; map_arena; mergeable 0 16"))?;
    program.execute_all("split_memory 1100; verify 9 7; munmap 0 9")?;
    pool.wait_for_mebibytes(VM_NAME, 23, 0).map(drop)
}

#[test]
fn a_signal_handler_can_fault_and_discard_during_a_change_of_mappings() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("verify 10 6; unmap_during_signals 4 12; verify 1 3")
}

#[test]
fn fork_handlers_that_precede_the_first_advice_can_change_mappings() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(&format!("add_fork_handlers; {ADVISE}"))?;
    program.execute_all("verify_in_child 0 16; verify 0 16")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0).map(drop)
}

#[test]
fn a_child_keeps_the_client_that_an_early_fork_handler_has_started() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(&format!("add_pooling_fork_handler; {ADVISE}"))?;
    program.send_command("continue_in_child")?;
    let parent_pid = program.process.get_pid();
    let find_child = |status: &HostStatus| {
        let mut vms = status.domains[0].vms.iter();
        vms.find(|vm| vm.pid != parent_pid && vm.usage.statistics.region_bytes == 15 * MIB).map(|vm| vm.pid)
    };
    let status = pool.service.wait_for_status(TIMEOUT, |status| find_child(status).is_some())?;
    let (pid, command) = (find_child(&status).unwrap(), VmCommand::Evict);
    pool.service.send_request(&OperatorRequest::CommandVm { pid, command })?;
    pool.service.wait_for_status(TIMEOUT, |status| {
        status.domains[0].vms.iter().any(|vm| vm.pid == pid && vm.usage.statistics.evicted_bytes == 15 * MIB)
    })?;
    program.send_command("verify 0 15")?;
    assert_eq!([program.receive_errno("continue_in_child")?, program.receive_errno("verify")?], [0, 0]);
    Ok(())
}

#[test]
fn the_handler_of_another_userfaultfd_can_change_mappings_while_a_call_waits_for_it() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("serve_own_faults 15 1; verify 0 15")
}

#[test]
fn a_vm_with_a_full_standard_error_starts_without_the_service_and_joins_later() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.service.kill();
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(&format!("fill_standard_error; {ADVISE}; dontneed 0 1"))?;
    pool.service.restart()?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0).map(drop)
}

#[test]
fn a_fork_without_handlers_and_inherited_ram_leaves_the_heap_alone() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted("map_private; dontfork 0 16; mergeable 0 16")?;
    program.execute_all("set_size 0; without_heap run_child _Fork")
}

#[test]
fn madv_free_does_not_call_malloc() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("verify 0 4; without_heap free_lazily 0 8; verify 8 8")?;
    for _ in 0..10 {
        program.execute_all("fill; without_heap free_lazily 0 8")?;
    }
    pool.evict_vm(VM_NAME, 4 * MIB)?;
    program.execute_all("verify 8 8")
}

#[test]
fn changes_of_advised_memory_do_not_use_the_heap() -> Result<()> {
    for (command, next_command) in [
        ("run_child _Fork", "verify 0 16"),
        ("mprotect 4 1 1", "without_heap mprotect 4 1 3"),
        ("mlock 4 1", "without_heap munlockall"),
        ("hugepage 4 4", "without_heap check_populated 0 16 0"),
    ] {
        let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
        program.execute_all(&format!("without_heap {command}; {next_command}"))?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        program.execute_all("without_heap munmap 15 1; verify 0 15")?;
    }
    Ok(())
}

#[test]
fn a_first_call_does_not_wait_for_the_loader() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    let [program_path, library_path] =
        ["loader", "library.so"].map(|name| pool.scratch_directory.path().join(name));
    for (path, options) in [(&program_path, &[][..]), (&library_path, &["-DLIBRARY", "-shared", "-fPIC"])] {
        let mut compiler = std::process::Command::new("cc");
        assert!(compiler.args(options).args(["tests/run/loader_lock.c", "-o"]).arg(path).status()?.success());
    }
    let arguments =
        pool.build_run_arguments(VM_NAME).into_iter().chain([program_path.into(), library_path.into()]);
    let mut process = pool.launcher.spawn_process(arguments, std::process::Stdio::null())?;
    coldpool_testbed::wait_until(crate::pool::TIMEOUT, "the exit", || Ok(process.poll_exit()?.is_some()))?;
    assert!(process.wait_for_exit()?.success(), "{}", process.read_log());
    Ok(())
}
