//! Bounds the mappings of the shared zero page.
//!
//! Reading untouched memory maps the zero page, which needs no RAM. A write copies it without an event, so
//! it is charged all the same. Each mapping is therefore temporary: it ends when it is old, when there are too
//! many, or when its charge is needed for another page.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::addresses::{Addresses, split_aligned};
use crate::heuristics::readahead::STEP_SIZE;
use crate::page_state::{PageState, Transition};

/// Several readahead windows, so that a page is rarely unmapped before it is read.
const MAX_MAPPED_BYTES: usize = 32 << 20;
/// One instruction can need many pages at once, so faults never unmap the newest ones.
const MIN_MAPPED_BYTES: usize = 32 * PAGE_SIZE;
/// Until a mapping ends, the statistics miss a write to it.
const MAPPING_LIFETIME: Duration = Duration::from_secs(1);

/// Every `ZeroMapped` page, oldest first. A listed page may have left that state.
#[derive(Default)]
pub struct ZeroPageQueue {
    /// Each run lies within one step.
    runs: VecDeque<(Addresses, Instant)>,
    bytes: usize,
}

impl Pager {
    /// Records that the shared zero page is mapped at `addresses`.
    pub fn record_zero_pages(&mut self, addresses: &Addresses) {
        self.apply_to_range(addresses, Transition::MapZeros);
        let now = Instant::now();
        self.zero_pages.runs.extend(split_aligned(addresses, STEP_SIZE).map(|run| (run, now)));
        self.zero_pages.bytes += addresses.len();
    }

    /// Records the zero pages that a new region maps already.
    pub fn find_zero_pages(&mut self, region: &Addresses) {
        let runs = self.get_region_mut(region.start).memory.list_zero_pages(region);
        runs.iter().for_each(|run| self.record_zero_pages(run));
    }

    /// A split replaces a huge page's pages of zeros with the shared zero page. They stay mapped, so that a hot
    /// `chunk` can be collapsed again, but must not count as resident.
    pub fn count_split_zero_pages(&mut self, chunk: &Addresses) {
        let Some(region) = self.table.get_region(chunk.start) else { return };
        let counts = region.get_chunk(chunk.start).counts;
        let mapped_runs = (counts.charged > counts.staged).then(|| region.memory.list_zero_pages(chunk));
        let staged_runs = (counts.staged > 0).then(|| region.memory.list_staged_zero_pages(chunk));
        let byte_count: usize = mapped_runs.iter().chain(&staged_runs).flatten().map(Addresses::len).sum();
        let page_count = (byte_count / PAGE_SIZE).saturating_sub(counts.zero_mapped);
        if page_count != counts.split_zero {
            self.table.set_split_zero_count(chunk.start, page_count);
            self.mark_changed();
        }
    }

    /// The memory with which a guest that reads untouched pages needs no other page to leave RAM.
    pub fn get_zero_page_headroom(&self) -> usize {
        if self.table.get_counts().zero_mapped > 0 { 2 * MIN_MAPPED_BYTES } else { 0 }
    }

    /// Unmaps the oldest zero pages, if `bytes` more would pass the limit on their number.
    pub fn limit_zero_pages(&mut self, bytes: usize) {
        // An excess that a new region brought along is left to the expiry.
        let limit_bytes = MAX_MAPPED_BYTES.max(self.zero_pages.bytes);
        while self.zero_pages.bytes + bytes > limit_bytes && self.free_pages_without_storage() {}
    }

    /// Takes one step towards uncharging the pages that need neither the service nor a disk. Returns false if
    /// none is left.
    pub fn free_pages_without_storage(&mut self) -> bool {
        self.unmap_oldest_zero_pages(self.zero_pages.bytes.saturating_sub(MIN_MAPPED_BYTES))
    }

    pub fn get_zero_page_deadline(&self) -> Option<Instant> {
        self.zero_pages.runs.front().map(|(_, map_time)| *map_time + MAPPING_LIFETIME)
    }

    /// Unmaps one run whose lifetime ended before `now`. Returns false if there is none.
    pub fn expire_zero_pages(&mut self, now: Instant) -> bool {
        self.get_zero_page_deadline().is_some_and(|deadline| deadline <= now)
            && self.unmap_oldest_zero_pages(STEP_SIZE)
    }

    fn unmap_oldest_zero_pages(&mut self, max_bytes: usize) -> bool {
        let Some((run, _)) = self.zero_pages.runs.front_mut().filter(|_| max_bytes > 0) else { return false };
        let mut remaining = run.start..run.end.min(run.start + max_bytes);
        run.start = remaining.end;
        self.zero_pages.runs.pop_front_if(|(run, _)| run.start == run.end);
        self.zero_pages.bytes -= remaining.len();
        while let Some(run) = self.table.find_run(&remaining, PageState::is_zero_mapped) {
            // Unlike `MADV_DONTNEED`, a move cannot lose a write that comes after the scan.
            for zeros in self.get_region_mut(run.start).memory.list_zero_pages(&run) {
                self.stage_range(&zeros);
                let _ = self.unstage_range(&zeros);
            }
            remaining.start = run.end;
            // The others were written, or did not move.
            while let Some(copied) = self.table.find_run(&run, PageState::is_zero_mapped) {
                self.apply_to_range(&copied, Transition::Install);
            }
        }
        true
    }
}
