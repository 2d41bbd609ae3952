//! Calls that pin, replace or inspect pages give the same result as on plain memory.

use anyhow::Result;

use crate::pool::{MIB, Pool};
use crate::program::{ADVISE, Program, VM_NAME};

#[test]
fn madv_free_drops_all_pages_but_the_pinned_ones() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted("set_size 64; map_private; mergeable 0 64")?;
    program.execute_all("verify 0 48; pin_buffer 0 4; free_lazily 0 64")?;
    assert!(program.measure_mebibytes()? < 32);
    program.execute_all("set_seed 7; read_into_buffer 0 4; verify 0 4")
}

#[test]
fn new_memory_at_the_address_of_advised_memory_is_not_evicted() -> Result<()> {
    for (mapping, function) in
        [("break", "sbrk"), ("break", "brk"), ("arena", "shmat"), ("arena", "syscall"), ("arena", "unseen")]
    {
        let mut pool = Pool::start(256 * MIB)?;
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all(&format!("map_{mapping}; mergeable 0 16"))?;
        pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
        program.execute_all(&format!("replace_memory {function}; fill"))?;
        pool.evict_vm(VM_NAME, 0)?;
        program.execute_all("verify 0 16")?;
        if function != "unseen" {
            pool.wait_for_mebibytes(VM_NAME, 0, 0)?;
        }
    }
    Ok(())
}

#[test]
fn mremap_through_syscall_carries_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("move_to_arena syscall; verify 0 16")
}

#[test]
fn mincore_and_the_pagemap_include_evicted_pages_and_omit_discarded_ones() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(&format!("disable_huge_pages; {ADVISE}"))?;
    program.execute_all("dontneed 0 4; check_populated 4 12 0")?;
    assert!(program.measure_mebibytes()? < 8);
    program.execute_all("check_populated 4 12 1; munlockall")?;
    pool.evict_vm(VM_NAME, 12 * MIB)?;
    program.execute_all("verify 4 12")
}

#[test]
fn the_pagemap_includes_evicted_pages_in_a_pid_namespace_with_the_outer_procfs() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.launcher.wrapper = ["unshare", "--pid", "--kill-child"].map(Into::into).into();
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(ADVISE)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    // The pagemap of another process does not keep memory out of the pool.
    program.execute_all(&format!("open_to_read /proc/{}/pagemap", std::process::id()))?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("check_populated 0 16 1; verify 0 16")
}

#[test]
fn a_mapping_can_grow_after_a_part_was_protected_before_its_first_touch() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_untouched; mergeable 0 16")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    // Write-only memory stays unpooled, so it is still a separate mapping when it is filled.
    program.execute_all("mprotect 1 1 2; fill; mprotect 1 1 3; grow; verify 0 16")
}

#[test]
fn memory_is_pooled_again_after_the_program_closes_its_userfaultfd() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("register_userfaultfd 0 16")?;
    pool.wait_for_unpooled_reason(VM_NAME, "another userfaultfd")?;
    program.execute_all("close_device")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn unlocking_leaves_memory_pooled_while_the_service_is_down() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    pool.service.kill();
    for command in ["munlock 0 16", "munlockall"] {
        program.execute_all(command)?;
        assert!(program.has_mapping_flag(" um")? && program.measure_mebibytes()? < 12, "{command}");
    }
    program.execute_all("verify 0 16")
}
