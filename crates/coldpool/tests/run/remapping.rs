//! System calls that change mappings without the library's knowledge.

use anyhow::Result;
use coldpool_sim::wait_until;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

#[test]
fn a_move_that_bypasses_the_library_keeps_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("verify 3 2; move_to_arena unseen; verify_in_child 0 16; verify 0 16")
}

#[test]
fn a_move_that_bypasses_the_library_keeps_spilled_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_overcommitted()?;
    program.execute_all("move_to_arena unseen; verify 0 128")
}

#[test]
fn a_move_that_bypasses_the_library_keeps_staged_pages() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.idle_threshold = "1s";
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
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
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("move_repeatedly; verify 0 15; verify_zeros 15 17; register_userfaultfd 0 32")
}

#[test]
fn a_mapping_can_grow_in_place_without_the_library() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted("map_arena; mergeable 0 16")?;
    program.execute_all("grow_in_place; verify_zeros 24 8; verify_zeros 16 8; verify 0 16")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn a_child_of_an_unseen_fork_gets_a_signal_instead_of_zeros() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    assert_eq!(program.execute("verify_in_unseen_child")?, libc::EFAULT);
    program.execute_all("verify 0 16")
}

#[test]
fn known_issue_an_unseen_shrink_and_growth_bring_back_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted("map_arena; mergeable 0 16")?;
    program.execute_all("set_size 8; shrink_in_place; grow_in_place")?;
    let symptom = format!("failed with errno {}:", libc::EBADMSG);
    coldpool_testbed::expect_failure(&symptom, program.execute_all("verify_zeros 8 8"))
}

#[test]
fn known_issue_a_fault_during_an_unseen_move_with_dontunmap_loses_its_page() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("read_source_during_move; verify 4 12")?;
    let symptom = format!("failed with errno {}:", libc::EBADMSG);
    coldpool_testbed::expect_failure(&symptom, program.execute_all("verify 0 4"))
}
