//! Programs that reach the library by other functions, define its symbols themselves, or call it very often.

use std::fs;
use std::process::Command;

use anyhow::{Result, anyhow, ensure};
use coldpool_testbed::expect_failure;

use crate::pool::{MIB, PROGRAM_PATH, Pool};
use crate::program::{ADVISE, Program, VM_NAME};

#[test]
fn other_advice_functions_keep_the_content_of_evicted_pages() -> Result<()> {
    for function in ["advise_by_posix", "advise_process"] {
        let (mut pool, mut program) = Program::spawn_evicted("map_private; dontfork 0 16; mergeable 0 16")?;
        // Before Linux 6.13, `process_madvise` refuses this advice.
        let errno = program.execute(&format!("{function} 0 16 {}", libc::MADV_DOFORK))?;
        if (function, errno) == ("advise_process", libc::EINVAL) {
            continue;
        }
        assert_eq!(errno, 0, "{function}");
        program.execute_all("verify_in_child 0 16")?;
        program.execute_all(&format!("advise_by_posix 0 16 {}", libc::POSIX_MADV_DONTNEED))?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        program.execute_all("verify 0 16")?;
    }
    Ok(())
}

#[test]
fn a_program_is_pooled_under_two_nested_launchers() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.launcher.wrapper =
        [PROGRAM_PATH.into()].into_iter().chain(pool.build_run_arguments("outer")).collect();
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(ADVISE)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("mprotect 0 4 1; verify 0 16")
}

#[test]
fn an_earlier_library_can_define_the_allocator_and_mmap() -> Result<()> {
    const SOURCE: &str = "#include <stddef.h>\n#include <sys/syscall.h>
        long syscall(long, ...);
        void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t), __libc_free(void *);
        static void *tag(long *block) { return block ? (block[0] = block[1] = -1, block + 2) : NULL; }
        static int has_tag(long *block) { return block && block[-1] == -1; }
        void *malloc(size_t size) { return tag(__libc_malloc(size + 16)); }
        void *calloc(size_t count, size_t size) { return tag(__libc_calloc(count * size + 16, 1)); }
        void *realloc(long *block, size_t size) {
            return has_tag(block) ? tag(__libc_realloc(block - 2, size + 16)) : __libc_realloc(block, size);
        }
        void free(long *block) { __libc_free(has_tag(block) ? block - 2 : block); }
        long mmap(long address, long length, int protection, int flags, int descriptor, long offset) {
            return syscall(SYS_mmap, address, length, (long)protection, (long)flags, (long)descriptor, offset);
        }";
    let mut pool = Pool::start(256 * MIB)?;
    let [source_path, library_path] =
        ["heap.c", "heap.so"].map(|name| pool.scratch_directory.path().join(name));
    fs::write(&source_path, SOURCE)?;
    let flags = ["-shared", "-fPIC", "-fno-builtin", "-o"];
    ensure!(Command::new("cc").args(flags).args([&library_path, &source_path]).status()?.success());
    let script = r#"LD_PRELOAD="${0%/*}/heap.so:$LD_PRELOAD" exec "$0""#;
    let mut program = Program::spawn(&pool, VM_NAME, &["sh", "-c", script])?;
    program.execute_all(ADVISE)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn the_loader_is_silent_for_a_fixed_position_program_that_stores_function_addresses() -> Result<()> {
    const SOURCE: &str =
        "#define _GNU_SOURCE\n#include <sched.h>\n#include <sys/ioctl.h>\n#include <sys/mman.h>
        #include <sys/shm.h>
        void *volatile function;
        int main(void) {
            function = ioctl, function = madvise, function = mincore, function = mlock, function = mlock2;
            function = mlockall, function = mmap, function = mprotect, function = mremap, function = munlock;
            function = munlockall, function = munmap, function = pkey_mprotect, function = process_madvise;
            function = setns, function = shmat, function = shmdt, function = unshare;
            return munmap(mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096);
        }";
    let pool = Pool::start(256 * MIB)?;
    let [source_path, program_path] =
        ["fixed.c", "fixed"].map(|name| pool.scratch_directory.path().join(name));
    fs::write(&source_path, SOURCE)?;
    let flags = ["-no-pie", "-fno-pie", "-o"];
    ensure!(Command::new("cc").args(flags).args([&program_path, &source_path]).status()?.success());
    let output =
        Command::new(PROGRAM_PATH).args(pool.build_run_arguments(VM_NAME)).arg(program_path).output()?;
    ensure!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    Ok(())
}

#[test]
fn memory_is_pooled_after_more_small_changes_than_the_client_has_regions() -> Result<()> {
    for (function, setup) in
        [("dontdump", "hugepage 0 16"), ("nohugepage", "disable_huge_pages"), ("mprotect", "hugepage 0 16")]
    {
        let (mut pool, mut program) =
            Program::spawn_evicted(&format!("map_private; {setup}; mergeable 0 16"))?;
        program.execute_all(&format!("verify 2 1; change_small_ranges {function}"))?;
        pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
        if function == "mprotect" {
            // Each such change takes a registration, so faster ones fill the rest of the limit.
            program.execute_all("exclude_small_ranges 0 0 420")?;
        }
        program.execute_all("verify 0 16")?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        program.execute_all("verify 0 16")?;
    }
    Ok(())
}

#[test]
fn known_issue_memory_beyond_1024_ranges_stays_unpooled() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    // With the gaps between them, these pages make 1,041 ranges whose neighbors differ.
    program.execute_all("exclude_small_ranges 0 0 520; verify 0 16")?;
    // The smaller size marks the reports that follow.
    program.execute_all("munmap 15 1")?;
    let vm = pool.wait_for_vm(VM_NAME, |vm| {
        vm.usage.statistics.region_bytes + vm.usage.unpooled_bytes == 15 * MIB
            && (vm.usage.unpooled_bytes == 0
                || vm.unpooled_reason.as_ref().is_some_and(|reason| !reason.contains("pending")))
    })?;
    let result = if vm.usage.unpooled_bytes == 0 { Ok(()) } else { Err(anyhow!("{:?}", vm.unpooled_reason)) };
    expect_failure("at most 1024 regions", result)
}

#[test]
fn a_data_limit_counts_pooled_memory_once() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &["prlimit", &format!("--data={}", 200 * MIB)])?;
    program.execute_all("set_size 80; map_private; mergeable 0 80")?;
    pool.evict_vm(VM_NAME, 80 * MIB)?;
    program.execute_all("verify 0 80; set_size 48; map_private")
}
