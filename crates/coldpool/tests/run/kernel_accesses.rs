//! Accesses and calls of which the kernel does not tell the client.

use std::{fs, thread};

use anyhow::{Result, ensure};
use coldpool_sim::wait_until;
use coldpool_testbed::expect_failure;
use procfs::process::Process;
use rustix::process::{Pid, Signal};

use crate::pool::{MIB, Pool, TIMEOUT};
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
fn memory_stays_unpooled_until_the_last_duplicate_of_the_pagemap_is_closed() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(&format!("duplicate_pagemap; {ADVISE}"))?;
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.unpooled_bytes + vm.usage.statistics.region_bytes > 0)?;
    pool.evict_vm(VM_NAME, 0)?;
    program.execute_all("check_duplicate; close_device; munlockall")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn a_robust_mutex_is_released_if_it_precedes_the_advice_or_has_moved() -> Result<()> {
    for commands in [
        "map_private; lock_robust_mutex 4; mergeable 0 16",
        "map_private; mergeable 0 16; create_robust_mutex 4; move_to_arena syscall; lock_mutex 4",
    ] {
        let mut pool = Pool::start(256 * MIB)?;
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all(commands)?;
        pool.evict_vm(VM_NAME, 15 * MIB)?;
        program.execute_all("recover_robust_mutex 4")?;
    }
    Ok(())
}

#[test]
fn new_memory_at_the_address_of_a_robust_mutex_is_pooled() -> Result<()> {
    let (_pool, mut program) =
        Program::spawn_evicted("map_private; create_robust_mutex 4; map_fixed 0 16; mergeable 0 16; fill")?;
    program.execute_all("verify 0 16")
}

pub fn has_descriptor_with(pid: i32, expected_text: &str) -> Result<bool> {
    let mut texts =
        fs::read_dir(format!("/proc/{pid}/fdinfo"))?.flat_map(|entry| fs::read_to_string(entry?.path()));
    Ok(texts.any(|text| text.contains(expected_text)))
}

/// Returns the second word of the memory of `map_arena`, which is not 0.
#[allow(unsafe_code)]
pub fn read_remote_word(pid: i32) -> Option<u64> {
    let mut word = 0_u64;
    let local = libc::iovec { iov_base: (&raw mut word).cast(), iov_len: 8 };
    let remote = libc::iovec { iov_base: std::ptr::without_provenance_mut((1 << 38) + 8), iov_len: 8 };
    // SAFETY: the call writes only `word`.
    (unsafe { libc::process_vm_readv(pid, &raw const local, 1, &raw const remote, 1, 0) } == 8)
        .then_some(word)
}

/// Kills the VM while another process reads one of its evicted pages.
fn check_remote_read(kills_exit_helper: bool) -> Result<()> {
    let (_pool, program) = Program::spawn_evicted("map_arena; mergeable 0 16")?;
    let mut process = program.process;
    let pid = process.get_pid().cast_signed();
    let helper = wait_for_exit_helper(pid)?;
    process.pause()?;
    wait_until(TIMEOUT, "the VM to stop", || {
        Ok(Process::new(pid)?.tasks()?.flat_map(|task| task?.stat()).all(|stat| stat.state == 'T'))
    })?;
    let reader = thread::spawn(move || read_remote_word(pid));
    wait_until(TIMEOUT, "the read to fault", || has_descriptor_with(pid, "pending:\t1"))?;
    for signal in [Signal::HUP, if kills_exit_helper { Signal::KILL } else { Signal::TERM }] {
        rustix::process::kill_process(Pid::from_raw(helper.pid).unwrap(), signal)?;
    }
    process.kill();
    ensure!(reader.join().unwrap() != Some(0), "the read succeeded with zeros");
    wait_until(TIMEOUT, "the exit of the helper", || Ok(!helper.is_alive()))
}

fn wait_for_exit_helper(pid: i32) -> Result<Process> {
    let is_helper = |process: &Process| {
        process.stat().is_ok_and(|stat| stat.comm == "coldpool-exit")
            && has_descriptor_with(process.pid, &format!("\nPid:\t{pid}\n")).unwrap_or(false)
    };
    let mut helper = None;
    wait_until(TIMEOUT, "the exit helper", || {
        helper = procfs::process::all_processes()?.flatten().find(is_helper);
        Ok(helper.is_some())
    })?;
    Ok(helper.unwrap())
}

#[test]
fn a_remote_read_that_outlasts_the_vm_fails() -> Result<()> {
    check_remote_read(false)
}

#[test]
fn known_issue_a_remote_read_that_outlasts_the_vm_and_its_helper_returns_zeros() -> Result<()> {
    expect_failure("with zeros", check_remote_read(true))
}

#[test]
fn vm_keeps_its_pages_when_its_exit_helper_is_killed() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    let helper = wait_for_exit_helper(program.process.get_pid().cast_signed())?;
    rustix::process::kill_process(Pid::from_raw(helper.pid).unwrap(), Signal::KILL)?;
    wait_until(TIMEOUT, "the exit of the helper", || Ok(!helper.is_alive()))?;
    program.execute_all("verify 0 16")
}
