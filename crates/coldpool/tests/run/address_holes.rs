//! The library's own memory stays out of the addresses that a single-threaded program has unmapped.

use anyhow::{Result, ensure};
use procfs::process::Process;

use crate::pool::{MIB, Pool};
use crate::program::{Program, VM_NAME};

fn list_mappings(program: &Program) -> Result<Vec<(u64, u64)>> {
    let maps = Process::new(program.process.get_pid().cast_signed())?.maps()?;
    Ok(maps.into_iter().map(|map| map.address).collect())
}

/// Counts the unmapped ranges of exactly `mebibytes`.
fn count_holes(program: &Program, mebibytes: usize) -> Result<usize> {
    let is_hole = |pair: &&[(u64, u64)]| pair[1].0.wrapping_sub(pair[0].1) == (mebibytes * MIB) as u64;
    Ok(list_mappings(program)?.windows(2).filter(is_hole).count())
}

#[test]
fn evicted_pages_survive_map_fixed_into_holes_of_their_range() -> Result<()> {
    const HOLE_COUNT: usize = 20;
    let mut pool = Pool::start(512 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("set_size 128; map_private; mergeable 0 128")?;
    pool.evict_vm(VM_NAME, 128 * MIB)?;
    let offsets = || (0..HOLE_COUNT).map(|index| 1 + 4 * index);
    offsets().try_for_each(|offset| program.execute_all(&format!("munmap {offset} 3")))?;
    let hole_count = count_holes(&program, 3)?;
    ensure!(hole_count >= HOLE_COUNT, "only {hole_count} of {HOLE_COUNT} holes are empty");
    offsets().try_for_each(|offset| program.execute_all(&format!("map_fixed {offset} 3")))?;
    program.execute_all("verify 0 1; verify 80 48")
}

#[test]
fn stacks_and_heaps_of_the_client_threads_stay_out_of_a_large_hole() -> Result<()> {
    ["--as=unlimited", "--as=2500000000"]
        .into_iter()
        .try_for_each(|limit| check_large_hole(limit, "verify 0 1"))
}

#[test]
fn stacks_stay_out_of_a_hole_of_a_program_whose_threads_have_exited() -> Result<()> {
    check_large_hole("--as=unlimited", "verify_in_threads")
}

#[test]
fn heaps_stay_out_of_a_hole_while_a_joined_thread_is_still_listed() -> Result<()> {
    check_large_hole("--as=unlimited", "join_traced_thread")
}

#[test]
fn stacks_stay_out_of_a_hole_that_is_a_large_part_of_the_address_space_limit() -> Result<()> {
    check_large_hole("--as=800000000", "verify 0 1")
}

#[test]
fn address_reserve_leaves_a_small_data_limit_to_the_program() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &["prlimit", "--data=200000000"])?;
    program.execute_all("map_private; mergeable 0 16")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("set_size 110; map_untouched")
}

/// The hole exists before the first advice.
fn check_large_hole(limit_argument: &str, first_command: &str) -> Result<()> {
    let mut pool = Pool::start_with_spill_directory(512 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &["prlimit", limit_argument])?;
    program.execute_all(&format!("set_size 200; map_private; {first_command}"))?;
    program.execute_all("munmap 1 167; mergeable 168 32")?;
    pool.evict_vm(VM_NAME, 32 * MIB)?;
    program.execute_all("verify 168 32")?;
    ensure!(count_holes(&program, 167)? == 1, "the hole is not empty: {:x?}", list_mappings(&program)?);
    program.execute_all("map_fixed 1 167; verify 168 32")
}
