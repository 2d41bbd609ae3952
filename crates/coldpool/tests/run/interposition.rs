//! Each call that changes a mapping keeps the content of evicted pages, and pooling resumes afterwards.

use std::fs;
use std::os::unix::process::ExitStatusExt;

use anyhow::Result;
use rustix::io::Errno;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

#[test]
fn repeated_advice_keeps_pages_evicted_and_never_reaches_ksm() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted("map_private; mergeable 0 8; mergeable 4 12")?;
    program.execute_all("mergeable 0 16; mergeable 2 2")?;
    assert!(program.measure_mebibytes()? < 8);
    assert!(program.has_mapping_flag(" um")? && !program.has_mapping_flag(" mg")?);
    pool.service.kill();
    program.execute_all("verify 0 16")
}

#[test]
fn invalid_calls_fail_as_without_the_pool_and_lose_nothing() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    for (command, expected_errno) in [
        ("mergeable_unaligned 0 4", Errno::INVAL),
        ("munmap_unaligned 0 16", Errno::INVAL),
        ("munmap 0 1000000000000", Errno::INVAL),
        ("map_fixed_bad_file 0 16", Errno::BADF),
    ] {
        assert_eq!(program.execute(command)?, expected_errno.raw_os_error(), "{command}");
        program.execute_all("verify 0 16")?;
    }
    program.execute_all("munmap 4 4")?;
    assert_eq!(program.execute("mergeable 4 4")?, Errno::NOMEM.raw_os_error());
    pool.wait_for_mebibytes(VM_NAME, 12, 0).map(drop)
}

#[test]
fn unmergeable_restores_with_the_service_dead_and_opts_out() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    pool.service.kill();
    program.execute_all("unmergeable 0 16")?;
    assert!(!program.has_mapping_flag(" um")?);
    program.execute_all("verify 0 16; mergeable 0 4")?;
    pool.service.restart()?;
    assert!(pool.wait_for_mebibytes(VM_NAME, 4, 12)?.unpooled_reason.unwrap().contains("opted out"));
    Ok(())
}

#[test]
fn munmap_frees_the_segments_and_the_address_can_be_reused() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("munmap 0 16; map_fixed 0 16; verify_zeros 0 16")?;
    pool.wait_for_mebibytes(VM_NAME, 0, 0)?;
    pool.service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes == 0).map(drop)
}

#[test]
fn partial_munmap_and_map_fixed_keep_the_rest_pooled() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    for (command, remaining_mebibytes) in [("munmap 2 2", 14), ("map_fixed 8 4", 10)] {
        program.execute_all(command)?;
        pool.wait_for_mebibytes(VM_NAME, remaining_mebibytes, 0)?;
        pool.evict_vm(VM_NAME, remaining_mebibytes * MIB)?;
    }
    program.execute_all("verify 0 2; verify 4 4; verify_zeros 8 4; verify 12 4")
}

const SMALL_CHANGES: &str =
    "map_fixed 1 1; munmap 3 1; mprotect 5 1 1; mlock 7 1; hugepage 0 3; dontfork 8 8";
const VERIFY_SMALL_CHANGES: &str = "verify 0 1; verify_zeros 1 1; verify 2 1; verify 4 12";

#[test]
fn a_small_change_leaves_the_rest_of_its_region_evicted() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all(SMALL_CHANGES)?;
    assert!(program.measure_mebibytes()? < 8);
    program.execute_all(VERIFY_SMALL_CHANGES)
}

#[test]
fn a_small_change_succeeds_on_an_overcommitted_host_without_the_service() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    pool.service.kill();
    program
        .execute_all(&format!("{SMALL_CHANGES}; {VERIFY_SMALL_CHANGES}; verify 16 112; map_fixed 16 112"))?;
    assert!(program.measure_mebibytes()? < 24);
    program.execute_all(&format!("{VERIFY_SMALL_CHANGES}; verify_zeros 16 112"))
}

#[test]
fn reading_untouched_or_discarded_huge_pages_needs_few_faults() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(
        "set_size 64; map_private; hugepage 0 64; dontneed 0 32; mergeable 0 64; dontneed 32 32",
    )?;
    program.execute_all("read_with_readahead 0 32; read_with_readahead 32 32; verify_zeros 0 64")
}

#[test]
fn a_helper_that_cannot_load_the_library_prints_no_error() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all(&format!("run_helper 0; run_helper {}", libc::CLOSE_RANGE_CLOEXEC))?;
    assert_eq!(program.process.read_log(), "");
    Ok(())
}

#[test]
fn a_child_inherits_the_part_of_an_advised_range_that_lacks_dontfork() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted("map_private; dontfork 0 4; mergeable 0 16")?;
    program.execute_all("verify_in_child 4 12; verify 0 16")
}

#[test]
fn pages_that_an_earlier_child_shared_are_evicted() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted("map_private; verify_in_child 0 16; mergeable 0 16")?;
    program.execute_all("verify 0 16")
}

#[test]
fn mremap_carries_the_content_and_the_advice() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("move_and_grow")?;
    pool.wait_for_mebibytes(VM_NAME, 32, 0)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16; verify_zeros 16 16")
}

#[test]
fn protected_or_locked_memory_is_unpooled_until_the_change_is_undone() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    for (change, reversal, unpooled_mebibytes, expected_reason) in [
        ("mprotect 4 4 1", "mprotect 4 4 3", 4, "protection"),
        ("mlock 2 4", "munlockall", 4, "locked"),
        ("mlockall", "munlockall", 16, "locked"),
    ] {
        program.execute_all(change)?;
        pool.wait_for_unpooled_reason(VM_NAME, expected_reason)?;
        pool.wait_for_mebibytes(VM_NAME, 16 - unpooled_mebibytes, unpooled_mebibytes)?;
        program.execute_all(&format!("verify 0 16; {reversal}"))?;
        pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
    }
    program.execute_all("verify 0 16")
}

#[test]
fn the_pool_yields_a_range_to_another_userfaultfd() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("register_userfaultfd 0 16; verify 0 16")?;
    pool.wait_for_unpooled_reason(VM_NAME, "another userfaultfd").map(drop)
}

#[test]
fn freeing_or_reallocating_a_heap_block_releases_its_region() -> Result<()> {
    for commands in ["free", "realloc; verify 0 16"] {
        let (mut pool, mut program) = Program::spawn_evicted("allocate; mergeable 0 16")?;
        program.execute_all(commands)?;
        pool.wait_for_mebibytes(VM_NAME, 0, 0)?;
    }
    Ok(())
}

#[test]
fn dontneed_zeroes_evicted_pages() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("dontneed 4 4; verify 0 4; verify_zeros 4 4; verify 8 8")
}

#[test]
fn pages_that_are_written_after_madv_free_are_evicted() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("verify 0 16; free_lazily 4 8; verify 0 4; verify 12 4; fill")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn hugepage_advice_after_the_first_mergeable_takes_effect() -> Result<()> {
    let (mut pool, mut program) =
        Program::spawn_evicted("map_private; mergeable 0 16; hugepage 0 16; mergeable 0 16")?;
    program.execute_all("dontneed 0 16")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    program.execute_all("fill")?;
    let rollup = fs::read_to_string(format!("/proc/{}/smaps_rollup", program.process.get_pid()))?;
    let huge_line = rollup.lines().find(|line| line.starts_with("AnonHugePages:")).unwrap();
    assert!(!huge_line.ends_with(" 0 kB"), "{huge_line}");
    program.execute_all("verify 0 16")
}

#[test]
fn a_forked_child_inherits_evicted_pages() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("verify_in_child 0 16; verify 0 16; fill")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn fork_leaves_dontfork_memory_evicted() -> Result<()> {
    let (_pool, mut program) =
        Program::spawn_evicted("map_private; mergeable 0 16; dontfork 0 16; mergeable 0 16")?;
    assert_eq!(program.execute("verify_in_child 0 16")?, Errno::FAULT.raw_os_error());
    assert!(program.measure_mebibytes()? < 8);
    program.execute_all("verify 0 16")
}

#[test]
fn a_program_that_daemonizes_after_its_advice_attaches_again() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("daemonize; verify 0 16; fill")?;
    let parent_pid = program.process.get_pid();
    pool.wait_for_vm(VM_NAME, |vm| vm.pid != parent_pid)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    pool.service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.len() == 1)?;
    program.execute_all("verify 0 16")
}

#[test]
fn an_unrestorable_page_terminates_a_program_that_handles_sigbus() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("replace_segments")?;
    assert!(program.execute("verify 0 16").is_err());
    assert!(program.process.wait_for_exit()?.signal().is_some());
    assert!(program.process.read_log().starts_with("coldpool:"), "{}", program.process.read_log());
    Ok(())
}

#[test]
fn the_library_follows_a_wrapper_script_and_keeps_the_exit_status() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &["sh", "-c", "\"$0\"; exit 7"])?;
    program.execute_all(ADVISE)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    assert!(program.execute("exit").is_err());
    assert_eq!(program.process.wait_for_exit()?.code(), Some(7));
    Ok(())
}
