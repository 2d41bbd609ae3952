//! Bounds the mappings of the shared zero page.
//!
//! Reading untouched memory maps the zero page, which needs no RAM. A write copies it without an event, so
//! it is charged all the same. Each mapping is therefore temporary: it ends when it is old, when there are too
//! many, or when its charge is needed for another page.

use std::time::Instant;

use coldpool_segment::PAGE_SIZE;

use super::errors::InstallError;
use super::state::{Shard, ShardEvent};
use super::zero_page_queue::MIN_MAPPED_BYTES;
use crate::addresses::{Addresses, STEP_SIZE};
use crate::page_state::{PageState, Transition};

impl Shard {
    /// Records that the shared zero page is mapped at `addresses`.
    pub fn record_zero_pages(&mut self, addresses: &Addresses) {
        self.table.apply_to_range(addresses, Transition::MapZeros);
        self.zero_pages.add_pages(addresses, Instant::now());
    }

    /// Records the zero pages that a new region, or a part of one that was bypassed, maps already.
    pub fn find_zero_pages(&mut self, region: &Addresses) {
        let runs = self.table.expect_region_mut(region.start).memory.list_zero_pages(region);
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
            self.table.mark_changed();
        }
    }

    /// The memory with which a guest that reads untouched pages needs no other page to leave RAM.
    pub fn get_zero_page_headroom(&self) -> usize {
        if self.table.get_counts().zero_mapped > 0 { 2 * MIN_MAPPED_BYTES } else { 0 }
    }

    /// Takes one step towards uncharging the pages that need neither the service nor a disk. Returns false if
    /// none is left.
    pub fn free_pages_without_storage(&mut self) -> bool {
        self.unmap_oldest_zero_pages(self.zero_pages.get_bytes().saturating_sub(MIN_MAPPED_BYTES))
    }

    pub fn get_zero_page_deadline(&self) -> Option<Instant> {
        self.zero_pages.get_deadline()
    }

    /// Unmaps one run whose lifetime ended before `now`. Returns false if there is none.
    pub fn expire_zero_pages(&mut self, now: Instant) -> bool {
        !self.zero_pages.is_paused()
            && self.get_zero_page_deadline().is_some_and(|deadline| deadline <= now)
            && self.unmap_oldest_zero_pages(STEP_SIZE)
    }

    fn unmap_oldest_zero_pages(&mut self, max_bytes: usize) -> bool {
        let Some(mut remaining) = self.zero_pages.take_oldest_pages(max_bytes) else { return false };
        while let Some(run) = self.table.find_run(&remaining, PageState::is_zero_mapped) {
            // Unlike `MADV_DONTNEED`, a move cannot lose a write that comes after the scan.
            for zeros in self.table.expect_region_mut(run.start).memory.list_zero_pages(&run) {
                self.stage_range(&zeros);
                let _ = self.unstage_range(&zeros);
            }
            remaining.start = run.end;
            // The others were written, or did not move.
            while let Some(copied) = self.table.find_run(&run, PageState::is_zero_mapped) {
                self.table.apply_to_range(&copied, Transition::Install);
            }
        }
        true
    }

    pub(super) fn install_zero_pages(
        &mut self,
        address: usize,
        page_count: usize,
    ) -> Result<usize, InstallError> {
        let memory = &self.table.expect_region_mut(address).memory;
        let byte_count = memory.install_zero_pages(&(address..address + page_count * PAGE_SIZE))?;
        if !self.zero_pages.is_paused() {
            self.events.push(ShardEvent::ZeroPagesMapped(byte_count));
        }
        self.record_zero_pages(&(address..address + byte_count));
        Ok(byte_count)
    }

    /// Unmapping a zero page interrupts every running thread, under the lock. That is worth it behind a VMM's
    /// pass, but would stall parallel readers, so theirs stay until `end_time` or until the allowance is needed.
    pub fn keep_zero_pages_until(&mut self, end_time: Instant) {
        self.zero_pages.pause_until(end_time);
    }
}
