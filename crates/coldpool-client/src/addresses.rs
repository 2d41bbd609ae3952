//! Arithmetic on page-aligned address ranges.

use std::iter;
use std::ops::Range;

use coldpool_linux::HUGE_PAGE_SIZE;
use coldpool_segment::PAGE_SIZE;

pub type Addresses = Range<usize>;

/// A chunk is the part of a region inside one aligned huge page.
pub const CHUNK_SIZE: usize = HUGE_PAGE_SIZE;
pub const CHUNK_PAGES: usize = CHUNK_SIZE / PAGE_SIZE;
/// Limit on the pages that are loaded and mapped together.
pub const STEP_PAGES: usize = 128;
pub const STEP_SIZE: usize = STEP_PAGES * PAGE_SIZE;
/// Limit on the pages that one fault restores.
pub const RUN_PAGES: usize = 32;
/// The same for a fault on a spilled page. Its worker needs as many again for the slots.
pub const DISK_RUN_PAGES: usize = RUN_PAGES / 2;
/// Limit on the pages that a readahead worker restores at a time.
pub const PREFETCH_STEP_PAGES: usize = 64;
/// Limit on the regions of one client.
pub const MAX_REGIONS: usize = 1024;
/// Limit on the shards among which they are divided.
pub const MAX_SHARD_COUNT: usize = 16;
/// Limit on the total size of a client's regions: 960 GiB, which one spill file can cover.
pub const MAX_REGION_BYTES: usize = 960 << 30;

pub fn get_page_range(address: usize) -> Addresses {
    address..address + PAGE_SIZE
}

/// The start of the aligned huge page that contains `address`.
pub fn get_chunk_start(address: usize) -> usize {
    address - address % CHUNK_SIZE
}

/// Yields the address of each page.
pub fn iterate_pages(addresses: &Addresses) -> impl Iterator<Item = usize> + use<> {
    addresses.clone().step_by(PAGE_SIZE)
}

/// Yields the runs of consecutive addresses in `sorted_pages`.
pub fn iterate_runs(sorted_pages: &[usize]) -> impl Iterator<Item = Addresses> {
    let runs = sorted_pages.chunk_by(|first, second| first + PAGE_SIZE == *second);
    runs.map(|run| run[0]..run[0] + run.len() * PAGE_SIZE)
}

/// The common part of two ranges, which may be empty.
pub fn intersect(first: &Addresses, second: &Addresses) -> Addresses {
    let start = first.start.max(second.start);
    start..first.end.min(second.end).max(start)
}

/// The runs of `addresses` that remain without `sorted_pages`.
pub fn subtract_pages(addresses: &Addresses, sorted_pages: &[usize]) -> impl Iterator<Item = Addresses> {
    let find_index = |address: usize| sorted_pages.partition_point(|page| *page < address);
    let pages = &sorted_pages[find_index(addresses.start)..find_index(addresses.end)];
    let starts = iter::once(addresses.start).chain(pages.iter().map(|page| page + PAGE_SIZE));
    let ends = pages.iter().copied().chain([addresses.end]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty())
}

/// Splits `addresses` at every multiple of `alignment`.
pub fn split_aligned(addresses: &Addresses, alignment: usize) -> impl Iterator<Item = Addresses> + use<> {
    let mut remaining = addresses.clone();
    iter::from_fn(move || {
        let part = remaining.start..remaining.end.min((remaining.start + 1).next_multiple_of(alignment));
        remaining.start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

/// The range from the first of `sorted_pages` to the end of the last.
pub fn get_bounds(sorted_pages: &[usize]) -> Option<Addresses> {
    Some(*sorted_pages.first()?..sorted_pages.last()? + PAGE_SIZE)
}
