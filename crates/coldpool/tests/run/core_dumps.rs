//! What the kernel's core dump of a pooled program holds.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;

use anyhow::{Context, Result, ensure};
use coldpool_testbed::expect_failure;
use elf::ElfStream;
use elf::endian::AnyEndian;
use rustix::process::{Resource, Signal, getrlimit};

use crate::pool::{MIB, Pool};
use crate::program::{Program, VM_NAME};

const ARENA_ADDRESS: u64 = 1 << 38;

/// Fails unless `dump` has the program's pattern at `offset` in the arena. A word's upper half is its offset.
fn check_dumped_word(dump: &File, offset: usize) -> Result<()> {
    let (elf, address) = (ElfStream::<AnyEndian, _>::open_stream(dump)?, ARENA_ADDRESS + offset as u64);
    let mut segments = elf.segments().iter();
    let segment = segments
        .find(|segment| (segment.p_vaddr..segment.p_vaddr + segment.p_filesz).contains(&address))
        .with_context(|| format!("the dump omits {address:#x}"))?;
    let mut bytes = [0; size_of::<u64>()];
    dump.read_exact_at(&mut bytes, segment.p_offset + address - segment.p_vaddr)?;
    let word = u64::from_ne_bytes(bytes);
    ensure!(word >> 32 == offset as u64, "the dump has {word:#x} at {address:#x}");
    Ok(())
}

#[test]
fn known_issue_a_core_dump_has_zeros_for_evicted_pages() -> Result<()> {
    let pattern = fs::read_to_string("/proc/sys/kernel/core_pattern")?;
    let size_limit = getrlimit(Resource::Core).maximum;
    if pattern.contains(['|', '/', '@']) || size_limit.is_some() {
        eprintln!("skipped: kernel.core_pattern is {pattern:?}, and the hard RLIMIT_CORE is {size_limit:?}");
        return Ok(());
    }
    let mut pool = Pool::start(256 * MIB)?;
    let directory = tempfile::tempdir()?;
    let wrapper = ["env", "-C", &directory.path().to_string_lossy(), "prlimit", "--core=unlimited"];
    let mut program = Program::spawn(&pool, VM_NAME, &wrapper)?;
    program.execute_all("map_arena; mergeable 0 16")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("set_size 2; fill")?;
    program.process.send_signal(Signal::ABORT)?;
    ensure!(program.process.wait_for_exit()?.core_dumped(), "{}", program.process.read_log());

    let dump = File::open(fs::read_dir(&directory)?.next().context("no dump was written")??.path())?;
    check_dumped_word(&dump, MIB)?;
    expect_failure("has 0x0 at", check_dumped_word(&dump, 15 * MIB))
}
