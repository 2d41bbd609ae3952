//! Accesses and calls of which the kernel does not tell the client.

use std::{fs, thread};

use anyhow::{Result, ensure};
use coldpool_sim::wait_until;
use coldpool_testbed::expect_failure;
use procfs::process::Process;

use crate::pool::{MIB, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

#[test]
fn futex_calls_write_to_evicted_and_untouched_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("increment_futex 0; dontneed 12 4; lock_pi_futex 14; verify 1 11")
}

#[test]
fn a_robust_mutex_is_released_when_its_owner_exits_after_an_eviction() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("lock_robust_mutex 4")?;
    pool.evict_vm(VM_NAME, 15 * MIB)?;
    program.execute_all("recover_robust_mutex 4; map_fixed 0 16; mergeable 0 16")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0).map(drop)
}

#[test]
fn known_issue_a_duplicate_of_a_closed_pagemap_omits_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(&format!("duplicate_pagemap; {ADVISE}"))?;
    expect_failure(&format!("failed with errno {}:", libc::EBADMSG), program.execute_all("check_duplicate"))
}

#[test]
fn known_issue_a_robust_mutex_that_precedes_the_advice_stays_locked() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted("map_private; lock_robust_mutex 4; mergeable 0 16")?;
    expect_failure(
        &format!("failed with errno {}:", libc::EBUSY),
        program.execute_all("recover_robust_mutex 4"),
    )
}

#[test]
fn known_issue_a_move_that_bypasses_the_library_loses_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("move_to_arena unseen")?;
    expect_failure(&format!("failed with errno {}:", libc::EBADMSG), program.execute_all("verify 0 16"))
}

fn has_descriptor_with(pid: i32, expected_text: &str) -> Result<bool> {
    let mut texts =
        fs::read_dir(format!("/proc/{pid}/fdinfo"))?.flat_map(|entry| fs::read_to_string(entry?.path()));
    Ok(texts.any(|text| text.contains(expected_text)))
}

/// Returns the second word of the memory of `map_arena`, which is not 0.
#[allow(unsafe_code)]
fn read_remote_word(pid: i32) -> Option<u64> {
    let mut word = 0_u64;
    let local = libc::iovec { iov_base: (&raw mut word).cast(), iov_len: 8 };
    let remote = libc::iovec { iov_base: std::ptr::without_provenance_mut((1 << 38) + 8), iov_len: 8 };
    // SAFETY: the call writes only `word`.
    (unsafe { libc::process_vm_readv(pid, &raw const local, 1, &raw const remote, 1, 0) } == 8)
        .then_some(word)
}

#[test]
fn known_issue_a_remote_read_that_outlasts_the_vm_returns_zeros() -> Result<()> {
    let (_pool, program) = Program::spawn_evicted("map_arena; mergeable 0 16")?;
    let mut process = program.process;
    let pid = process.get_pid().cast_signed();
    process.pause()?;
    wait_until(TIMEOUT, "the VM to stop", || {
        Ok(Process::new(pid)?.tasks()?.flat_map(|task| task?.stat()).all(|stat| stat.state == 'T'))
    })?;
    let reader = thread::spawn(move || read_remote_word(pid));
    wait_until(TIMEOUT, "the read to fault", || has_descriptor_with(pid, "pending:\t1"))?;
    process.kill();
    let check_word = |word| {
        ensure!(word != Some(0), "the read succeeded with zeros");
        Ok(())
    };
    expect_failure("with zeros", check_word(reader.join().unwrap()))
}
