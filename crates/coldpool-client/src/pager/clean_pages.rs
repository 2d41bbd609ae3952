//! Pages that came back and may only have been read. Like the kernel's swap cache, they keep their stored copy, so
//! evicting them again is a move and a comparison, and needs neither the service nor a disk.

use std::time::{Duration, Instant};

use coldpool_linux::thread::is_own_thread;
use coldpool_segment::{PAGE_SIZE, Page};

use super::Pager;
use super::victims::PROTECTED_FAULT_COUNT;
use crate::addresses::{Addresses, get_page_range};
use crate::page_state::{PageState, Transition};
use crate::runtime::restorer::{LoadError, PlannedPage};

/// Memory is hot after this many passes in close succession. A save and a migration can follow each other.
const MAX_PASS_COUNT: usize = 2;
/// A VMM takes snapshots in its main thread and migrates in new ones, but another program may scan its memory there.
const MAX_VMM_PASS_COUNT: usize = 16;

/// Staged pages whose stored copies are being loaded.
pub struct Comparison {
    pub pages: Vec<PlannedPage>,
}

impl Pager {
    /// Stages the kept pages of `part`, which lies in one chunk. Those that cannot move lose their stored copy.
    pub fn stage_kept_pages(&mut self, part: &Addresses, protects_recent_faults: bool) {
        let mut remaining = part.clone();
        while let Some(run) = self.table.find_run(&remaining, |state| matches!(state, PageState::Kept(_))) {
            let victims = if protects_recent_faults { self.victim_clock.trim_run(&run) } else { run.clone() };
            self.stage_range(&victims);
            while let Some(unmoved) =
                self.table.find_run(&victims, |state| matches!(state, PageState::Kept(_)))
            {
                self.apply_to_range(&unmoved, Transition::Forget);
            }
            remaining.start = victims.end + usize::from(victims != run) * PAGE_SIZE;
        }
    }

    pub fn plan_comparison(&self, addresses: &[usize]) -> Comparison {
        let plan_page = |address: &usize| match self.table.get_state(*address)? {
            state @ PageState::StagedKept(copy) => Some(PlannedPage {
                address: *address,
                state,
                source: self.get_copy_source(copy),
                error: None,
            }),
            _ => None,
        };
        Comparison { pages: addresses.iter().filter_map(plan_page).collect() }
    }

    /// Evicts the pages that equal their loaded `copies`, and returns them. The others lose their stored copy: it
    /// is stale or damaged, and either way the page in RAM is the right one. The caller frees the staging area.
    pub fn finish_comparison(&mut self, comparison: Comparison, copies: &[Page]) -> Vec<usize> {
        let mut evicted_pages = Vec::new();
        for (page, copy) in comparison.pages.iter().zip(copies) {
            // Only a shortage overrides the VM's resident minimum.
            if self.count_evictable_pages() == 0 && !self.needs_clean_eviction() {
                break;
            }
            if !self.is_current(page) {
                continue;
            }
            if let (Some(LoadError::Segment(_)), Some(location)) =
                (&page.error, page.state.get_segment_location())
            {
                self.segments.mark_suspect(location.slot);
            }
            let is_clean =
                page.error.is_none() && self.get_staged_pages(&get_page_range(page.address))[0] == *copy;
            self.apply(page.address, if is_clean { Transition::Revert } else { Transition::Forget });
            evicted_pages.extend(is_clean.then_some(page.address));
        }
        self.record_dropped_pages(&evicted_pages);
        evicted_pages
    }

    /// Records that a read-only pass has left `part` behind, and returns whether to evict it.
    pub fn record_pass(&mut self, part: &Addresses, now: Instant) -> bool {
        self.pass_time = Some(now);
        let region = self.table.get_region_mut(part.start).filter(|region| region.restore_count == 0);
        // A stream and the sweep can report the same pass.
        let is_kept = |state| matches!(state, PageState::Kept(_) | PageState::StagedKept(_));
        let Some(region) = region.filter(|region| region.find_run(part, is_kept).is_some()) else {
            return false;
        };
        let (passes, thread_id) =
            (&mut region.get_chunk_mut(part.start).passes, self.faults.reader_thread_id);
        let pass_count = passes.record_pass(part, now, self.reuse_period);
        // A vCPU lives on, whereas each migration has threads of its own.
        if passes.thread_id != thread_id && !is_own_thread(passes.thread_id) {
            passes.exited_thread_pass_count = pass_count;
        }
        passes.thread_id = thread_id;
        let is_main_thread = thread_id == std::process::id() as usize;
        pass_count < MAX_VMM_PASS_COUNT
            && (is_main_thread || pass_count - passes.exited_thread_pass_count < MAX_PASS_COUNT)
    }

    pub fn is_in_pass(&self, now: Instant) -> bool {
        self.pass_time.is_some_and(|time| now < time + self.reuse_period)
    }

    /// Whether memory is short, or about to be, and kept pages could free memory. The most recent faults never do.
    pub fn needs_clean_eviction(&self) -> bool {
        self.table.get_counts().kept > PROTECTED_FAULT_COUNT
            && !self.allowance.has_unpinned_io()
            && (self.has_shortage()
                || self.has_reclaim_shortfall()
                || self.get_compression_shortfall() > 0 && !self.can_hold_unspilled_pages())
    }

    /// Whether all pages that are not on the disk fit in RAM, as they do once the spill file is full. Dropping one
    /// ahead of need would then only cause the fault that keeps the VM under pressure.
    fn can_hold_unspilled_pages(&self) -> bool {
        let footprint = self.get_footprint();
        self.allowance.get_bytes() + footprint.spilled_bytes
            >= footprint.get_demand_bytes() + footprint.get_pin_reserve()
    }

    /// Returns the first chunk with kept pages that overlaps `addresses`.
    pub fn find_kept_chunk(&self, addresses: Addresses) -> Option<Addresses> {
        let mut chunks = self.iterate_chunks(addresses).take_while(|_| self.table.get_counts().kept > 0);
        chunks.find(|(_, chunk)| chunk.counts.kept > 0).map(|(addresses, _)| addresses)
    }

    /// Drops the stored copies of `chunk` if none of its pages has come back for `lifetime`: it has stayed in RAM
    /// for so long that it is hot, and its copies only cost pool memory.
    pub fn expire_kept_pages(&mut self, chunk: &Addresses, now: Instant, lifetime: Duration) {
        if self.get_region_mut(chunk.start).get_chunk(chunk.start).keep_time + lifetime <= now {
            let mut remaining = chunk.clone();
            while let Some(run) = self.table.find_run(&remaining, |state| matches!(state, PageState::Kept(_)))
            {
                self.apply_to_range(&run, Transition::Forget);
                remaining.start = run.end;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_shared;

    #[test]
    fn memory_that_ever_new_threads_scan_stays() {
        let (shared, mapping) = create_shared(1);
        let (mut pager, chunk, now) = (shared.pager.lock(), mapping.get_addresses(), Instant::now());
        for transition in [Transition::Install, Transition::Stage, Transition::Fill([1; 4]), Transition::Keep]
        {
            pager.apply(chunk.start, transition);
        }
        pager.reuse_period = Duration::from_secs(1);
        // No thread has an ID above 2^22.
        let mut record_pass = |index: usize, time| {
            pager.faults.reader_thread_id = (1 << 23) + index;
            pager.record_pass(&chunk, time)
        };
        assert_eq!((0..100).filter(|index| record_pass(*index, now)).count(), MAX_VMM_PASS_COUNT);
        assert!(record_pass(99, now + Duration::from_secs(1)));
    }
}
