//! Advice through io_uring, which the library does not see.

use anyhow::Result;
use coldpool_testbed::{expect_failure, wait_until};

use crate::pool::{MIB, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

const MADV_GUARD_INSTALL: i32 = 102;
const MADV_GUARD_REMOVE: i32 = 103;

#[test]
fn a_child_inherits_evicted_pages_after_dofork_through_io_uring() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted("map_private; dontfork 0 16; mergeable 0 16")?;
    for function in ["fork", "_Fork", "clone"] {
        program.execute_all(&format!("advise_by_ring 0 16 {}; run_child {function}", libc::MADV_DOFORK))?;
        program.execute_all("dontfork 0 16")?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
    }
    program.execute_all(&format!("advise_by_ring 4 4 {}; verify_in_child 4 4", libc::MADV_DOFORK))?;
    assert_eq!(program.execute("verify_in_child 8 1")?, libc::EFAULT);
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all(&format!("advise_by_ring 0 16 {}; daemonize; verify 0 16", libc::MADV_DOFORK))
}

#[test]
fn other_advice_through_io_uring_gives_the_content_of_plain_memory() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    let advices = [
        libc::MADV_DONTNEED,
        libc::MADV_DONTNEED_LOCKED,
        libc::MADV_WIPEONFORK,
        libc::MADV_RANDOM,
        libc::MADV_WILLNEED,
        libc::MADV_NOHUGEPAGE,
        libc::MADV_DONTDUMP,
        libc::MADV_COLD,
        libc::MADV_PAGEOUT,
        libc::MADV_POPULATE_READ,
        libc::MADV_POPULATE_WRITE,
        libc::MADV_HUGEPAGE,
        libc::MADV_DOFORK,
    ];
    for (offset, advice) in advices.into_iter().enumerate() {
        program.execute_all(&format!("advise_by_ring {offset} 1 {advice}"))?;
    }
    program.execute_all("verify_zeros 0 2; verify 2 14; verify_in_child 3 13; verify_zeros_in_child 0 3")?;
    // The children took the memory out of the pool, and only pooled memory has its discards tracked.
    pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    program.execute_all(&format!("advise_by_ring 0 16 {}; fill", libc::MADV_FREE))?;
    wait_until(TIMEOUT, "an eviction after the discard's grace period", || {
        Ok(pool.evict_vm(VM_NAME, 0)?.usage.statistics.evicted_bytes >= 8 * MIB)
    })?;
    program.execute_all("verify 0 16")
}

#[test]
fn known_issue_a_guard_region_through_io_uring_keeps_evicted_content() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    match program.execute(&format!("advise_by_ring 4 4 {MADV_GUARD_INSTALL}"))? {
        // Linux 6.12 has no guard regions.
        libc::EINVAL => return Ok(()),
        errno => assert_eq!(errno, 0),
    }
    program.execute_all(&format!("advise_by_ring 4 4 {MADV_GUARD_REMOVE}"))?;
    let result = program.execute_all("verify_zeros 4 4");
    if result.is_err() {
        program.execute_all("verify 4 4")?;
    }
    expect_failure(&format!("failed with errno {}:", libc::EBADMSG), result)
}
