//! A program whose memory is striped over several userfaultfds. `COLDPOOL_SHARDS=4 cargo test` runs any suite that way.

use anyhow::Result;
use procfs::process::{FDTarget, Process};

use crate::pool::{MIB, Pool};
use crate::program::{ADVISE, Program, VM_NAME};

const WITH_FOUR_SHARDS: [&str; 2] = ["env", "COLDPOOL_SHARDS=4"];

fn count_userfaultfds(program: &Program) -> Result<usize> {
    let descriptors = Process::new(program.process.get_pid().cast_signed())?.fd()?.flatten();
    let is_userfaultfd = |target: &_| matches!(target, FDTarget::AnonInode(name) if name == "[userfaultfd]");
    Ok(descriptors.filter(|descriptor| is_userfaultfd(&descriptor.target)).count())
}

#[test]
fn evicted_pages_of_every_shard_survive_a_discard_a_fork_and_the_release() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &WITH_FOUR_SHARDS)?;
    program.execute_all(ADVISE)?;
    assert!(count_userfaultfds(&program)? >= 4);
    for commands in [
        "verify 0 16",
        "dontneed 3 7; verify 0 3; verify_zeros 3 7; verify 10 6; fill",
        "verify_in_child 0 16",
        "unmergeable 0 16; verify 0 16",
    ] {
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        program.execute_all(commands)?;
    }
    Ok(())
}

#[test]
fn shards_share_one_allowance_and_one_spill_file() -> Result<()> {
    let (_pool, mut program) = Program::spawn_overcommitted_through(&WITH_FOUR_SHARDS)?;
    program.execute_all("verify 0 128")?;
    assert!(program.measure_mebibytes()? < 96);
    Ok(())
}

#[test]
fn an_invalid_shard_count_is_reported_and_the_program_runs() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    for value in ["0", "17", "many"] {
        let mut program = Program::spawn(&pool, VM_NAME, &["env", &format!("COLDPOOL_SHARDS={value}")])?;
        program.execute_all(&format!("{ADVISE}; verify 0 16"))?;
        let log = program.process.read_log();
        assert!(
            log.contains(&format!("COLDPOOL_SHARDS is {value:?}; it must be a number from 1 to 16")),
            "{log}"
        );
    }
    Ok(())
}

#[test]
fn an_mremap_that_bypasses_the_library_fails_and_keeps_the_pages() -> Result<()> {
    let (_pool, mut program) =
        Program::spawn_evicted_through(&WITH_FOUR_SHARDS, "map_arena; mergeable 0 16")?;
    assert_eq!(program.execute("grow_in_place")?, libc::EFAULT);
    program.execute_all("verify 0 16")
}
