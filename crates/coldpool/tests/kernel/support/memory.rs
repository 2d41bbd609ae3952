//! Operations on guest memory that bypass the shadow model.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use coldpool_linux::pagemap::Pagemap;
use coldpool_sim::PAGE_SIZE;
use procfs::process::{Process, VmFlags};
use rustix::mm::Advice;

/// Counts the pages that the kernel maps at `addresses`.
pub fn count_populated_pages(addresses: Range<usize>) -> Result<usize> {
    let mut page_count = 0;
    Pagemap::open()?.visit_populated_pages(addresses, |run| page_count += run.addresses.len() / PAGE_SIZE)?;
    Ok(page_count)
}

/// Copies `addresses` with ordinary loads.
pub fn read_memory(addresses: Range<usize>) -> Vec<u8> {
    // SAFETY: callers pass guest memory, into which no exclusive reference points.
    addresses.step_by(8).flat_map(|address| unsafe { (address as *const [u8; 8]).read_volatile() }).collect()
}

/// Returns bytes that differ for each `seed` and each page, and that are no fill pattern.
pub fn generate_bytes(seed: usize, length: usize) -> Vec<u8> {
    (0..length / 8).flat_map(|word_index| (seed << 32 | word_index).to_le_bytes()).collect()
}

/// Overwrites guest memory at `address` with ordinary stores.
pub fn write_memory(address: usize, bytes: &[u8]) {
    for (address, word) in (address..).step_by(8).zip(bytes.as_chunks().0) {
        // SAFETY: callers pass guest memory, which holds no Rust value other than atomic words.
        unsafe { (address as *mut [u8; 8]).write_volatile(*word) };
    }
}

/// Reads a size in bytes from a `/proc` file with lines such as `RssAnon:  12 kB`.
pub fn read_proc_size(path: &str, key: &str) -> Result<usize> {
    let text = std::fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':')?.strip_suffix("kB"));
    Ok(value.ok_or_else(|| anyhow::anyhow!("{path} has no {key}"))?.trim().parse::<usize>()? << 10)
}

/// Lists the descriptors of a process with the targets of their links in `/proc`.
pub fn list_descriptors(pid: u32) -> Result<Vec<(i32, String)>> {
    let mut descriptors = Vec::new();
    for entry in std::fs::read_dir(format!("/proc/{pid}/fd"))? {
        let entry = entry?;
        if let Ok(target) = std::fs::read_link(entry.path()) {
            descriptors.push((entry.file_name().to_string_lossy().parse()?, target.to_string_lossy().into()));
        }
    }
    Ok(descriptors)
}

/// Lists the segments that a process holds, as descriptor numbers with their inode numbers.
pub fn list_segments(pid: u32) -> Result<Vec<(i32, u64)>> {
    let descriptors = list_descriptors(pid)?.into_iter().filter(|(_, target)| target.contains("segment"));
    let get_inode =
        |number| std::fs::metadata(format!("/proc/{pid}/fd/{number}")).map(|metadata| metadata.ino());
    Ok(descriptors.filter_map(|(number, _)| Some((number, get_inode(number).ok()?))).collect())
}

pub fn advise_memory(addresses: Range<usize>, advice: Advice) -> Result<()> {
    // SAFETY: callers pass guest memory, which holds no Rust value other than atomic words.
    Ok(unsafe { coldpool_linux::mapping::advise(addresses, advice) }?)
}

/// Lists the mappings that any userfaultfd has registered: the regions and their staging areas.
pub fn list_userfaultfd_mappings() -> Result<Vec<Range<usize>>> {
    let maps = Process::myself()?
        .smaps()?
        .into_iter()
        .filter(|map| map.extension.vm_flags.intersects(VmFlags::UM | VmFlags::UW));
    maps.map(|map| Ok(map.address.0.try_into()?..map.address.1.try_into()?)).collect()
}
