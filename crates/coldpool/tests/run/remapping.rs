//! System calls that change mappings without the library's knowledge.

use std::os::unix::process::ExitStatusExt;

use anyhow::{Context, Result, ensure};
use coldpool_sim::wait_until;
use coldpool_testbed::expect_failure;
use procfs::process::{Process, VmFlags};

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

/// The default. Several shards split the mapping, which the kernel then refuses to move or resize in one call.
const ONE_SHARD: &[&str] = &["env", "COLDPOOL_SHARDS=1"];

#[test]
fn a_move_that_bypasses_the_library_keeps_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, ADVISE)?;
    program.execute_all("verify 3 2; move_to_arena unseen; verify_in_child 0 16; verify 0 16")
}

#[test]
fn a_move_that_bypasses_the_library_keeps_spilled_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_overcommitted_through(ONE_SHARD)?;
    program.execute_all("move_to_arena unseen; verify 0 128")
}

#[test]
fn a_move_that_bypasses_the_library_keeps_staged_pages() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.idle_threshold = "1s";
    let mut program = Program::spawn(&pool, VM_NAME, ONE_SHARD)?;
    program.execute_all("map_untouched; mergeable 0 16")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    // Idle pages stay staged, since no request is answered.
    pool.service.pause()?;
    program.execute_all("fill")?;
    wait_until(TIMEOUT, "a page to be staged", || Ok(program.execute("find_absent_page")? == 0))?;
    program.execute_all("move_to_arena unseen; verify 0 16")
}

#[test]
fn moves_and_discards_can_follow_an_unseen_move_at_once() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, ADVISE)?;
    program.execute_all("move_repeatedly; verify 0 15; verify_zeros 15 17; register_userfaultfd 0 32")
}

#[test]
fn a_mapping_can_grow_in_place_without_the_library() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, "map_arena; mergeable 0 16")?;
    program.execute_all("grow_in_place; verify_zeros 24 8; verify_zeros 16 8; verify 0 16")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn a_child_of_an_unseen_fork_gets_a_signal_instead_of_zeros() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, ADVISE)?;
    assert_eq!(program.execute("verify_in_unseen_child")?, libc::EFAULT);
    program.execute_all("verify 0 16")
}

#[test]
fn known_issue_a_child_of_an_unseen_fork_lacks_pooled_memory() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, ADVISE)?;
    program.execute_all("unmergeable 0 16; verify_in_unseen_child; mergeable 0 16")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    let result = program.execute_all("verify_in_unseen_child");
    expect_failure(&format!("failed with errno {}:", libc::EFAULT), result)
}

#[test]
fn an_unseen_shrink_and_growth_give_zeros() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, "map_arena; mergeable 0 16")?;
    program.execute_all("set_size 8; shrink_in_place")?;
    // A fault is resolved after the event of the call.
    program.execute_all("verify 0 1; grow_in_place; verify_zeros 8 8; verify 0 8; set_size 16; fill")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

/// The growth races with the client's check of the shrinking.
#[test]
fn an_unseen_shrink_and_immediate_growth_give_zeros_or_abort() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, "map_arena; mergeable 0 16")?;
    let result = program.execute_all("set_size 8; shrink_in_place; grow_in_place; verify_zeros 8 8");
    if result.is_ok() {
        return Ok(());
    }
    wait_until(TIMEOUT, "the abort", || Ok(program.process.poll_exit()?.is_some()))
        .with_context(|| format!("{result:?}"))?;
    let (status, log) = (program.process.wait_for_exit()?, program.process.read_log());
    ensure!(status.signal() == Some(libc::SIGABRT) && log.contains("cannot tell whether"), "{status}: {log}");
    ensure!(!format!("{result:?}").contains(&format!("errno {}:", libc::EBADMSG)), "{result:?}");
    Ok(())
}

#[test]
fn an_unseen_move_can_replace_evicted_pages() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, "map_arena; mergeable 0 16")?;
    program.execute_all(&format!("set_seed 1; {ADVISE}"))?;
    pool.evict_vm(VM_NAME, 32 * MIB)?;
    program.execute_all("move_to_arena unseen; verify 0 16")
}

#[test]
fn a_failed_replacement_through_the_library_keeps_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, "map_arena; mergeable 0 16")?;
    program.execute_all("fail_to_replace syscall; verify 0 16")
}

#[test]
fn a_fault_during_an_unseen_move_with_dontunmap_keeps_its_page() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, ADVISE)?;
    program.execute_all("read_source_during_move; verify 0 16")
}

/// Expects that the client ends the program with `message` instead of guessing the content of its memory.
fn expect_abort(program: &mut Program, commands: &str, message: &str) -> Result<()> {
    let result = program.execute_all(commands);
    if result.is_err() {
        ensure!(program.process.wait_for_exit()?.signal() == Some(libc::SIGABRT), "{result:?}");
    }
    expect_failure(message, result.with_context(|| program.process.read_log()))
}

#[test]
fn known_issue_an_unseen_replacement_that_fails_aborts_the_program() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, "map_arena; mergeable 0 16")?;
    expect_abort(&mut program, "fail_to_replace unseen; verify 0 16", "cannot tell whether")
}

#[test]
fn known_issue_a_fault_during_an_unseen_move_with_dontunmap_aborts_a_program_that_discards() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, ADVISE)?;
    let commands = "dontneed 15 1; read_source_during_move; verify 0 15";
    expect_abort(&mut program, commands, "while it was being restored")
}

#[test]
fn known_issue_an_unseen_move_leaves_memory_unpooled() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted_through(ONE_SHARD, ADVISE)?;
    program.execute_all("move_to_arena unseen; verify 0 16")?;
    let process = Process::new(program.process.get_pid().cast_signed())?;
    let has_registration = |is_expected: bool| {
        let maps = process.smaps()?;
        let arena = maps.iter().find(|map| map.address.0 == 1 << 38).context("the arena is not mapped")?;
        Ok(arena.extension.vm_flags.contains(VmFlags::UM) == is_expected)
    };
    wait_until(TIMEOUT, "the end of the restore", || has_registration(false))?;
    // The report shows that the client's threads have run since the move.
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.evicted_bytes == 0)?;
    expect_failure(
        "a new registration",
        wait_until(TIMEOUT / 90, "a new registration", || has_registration(true)),
    )
}
