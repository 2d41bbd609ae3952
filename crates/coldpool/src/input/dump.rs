//! Finds the guest's pages in a RAM dump.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use coldpool_segment::PAGE_SIZE;
use elf::ElfStream;
use elf::abi::{ET_CORE, PT_LOAD};
use elf::endian::AnyEndian;

use super::PageFile;
use super::format::{Format, detect_format};

const ADVICE: &str =
    "expected a RAM dump: the ELF file of `virsh dump --memory-only` or QEMU's dump-guest-memory, or raw RAM";

/// Refuses every other format that it recognizes, since its pages are not those of a guest.
pub fn open_dump(path: &Path) -> anyhow::Result<PageFile> {
    let metadata = path.metadata()?;
    ensure!(metadata.is_file(), "not a regular file; {ADVICE}");
    let (file, size) = (File::open(path)?, metadata.len());
    match detect_format(&file)? {
        Format::Raw => {
            ensure!(
                size > 0 && size.is_multiple_of(PAGE_SIZE as u64),
                "the size of {size} bytes is not a positive multiple of {PAGE_SIZE}; {ADVICE}"
            );
            PageFile::new(path, file, std::iter::once(0..size))
        }
        Format::Elf => {
            let byte_ranges = find_elf_memory(&file)?;
            PageFile::new(path, file, byte_ranges)
        }
        Format::RawDisk => bail!("this is a disk image; {ADVICE}"),
        Format::Qcow2 => bail!("this is a qcow2 disk image; {ADVICE}"),
        Format::Unsupported(description) => bail!("this is {description}; {ADVICE}"),
    }
}

/// Returns the disjoint byte ranges of `file` that hold whole pages of guest-physical memory.
fn find_elf_memory(file: &File) -> anyhow::Result<Vec<Range<u64>>> {
    const PAGE_BYTES: u64 = PAGE_SIZE as u64;
    let elf = ElfStream::<AnyEndian, _>::open_stream(file).context("invalid ELF header")?;
    ensure!(elf.ehdr.e_type == ET_CORE, "this ELF file is not a core file; {ADVICE}");
    let mut segments: Vec<_> =
        elf.segments().iter().filter(|segment| segment.p_type == PT_LOAD && segment.p_filesz > 0).collect();
    ensure!(!segments.is_empty(), "this core file contains no memory; {ADVICE}");
    ensure!(
        segments.iter().any(|segment| segment.p_paddr != 0 || segment.p_vaddr == 0),
        "this is the core file of a process, without physical addresses; {ADVICE}"
    );
    // With paging (`dump-guest-memory -p`), a page is in one segment per virtual address that maps it.
    segments.sort_by_key(|segment| segment.p_offset);
    let mut previous_end = 0;
    let find_new_pages = |segment: &elf::segment::ProgramHeader| {
        let start = segment.p_offset.saturating_add(segment.p_paddr.wrapping_neg() % PAGE_BYTES);
        let length = segment.p_offset.saturating_add(segment.p_filesz).saturating_sub(start);
        let bytes = start.max(previous_end)..start + length / PAGE_BYTES * PAGE_BYTES;
        previous_end = previous_end.max(bytes.end);
        bytes
    };
    Ok(segments.into_iter().map(find_new_pages).collect())
}
