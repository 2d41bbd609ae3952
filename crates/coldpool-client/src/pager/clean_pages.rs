//! Pages that came back and may only have been read. Like the kernel's swap cache, they keep their stored copy, so
//! evicting them again is a move and a comparison, and needs neither the service nor a disk.

use std::time::{Duration, Instant};

use coldpool_segment::{PAGE_SIZE, Page};

use super::Pager;
use super::victims::PROTECTED_FAULT_COUNT;
use crate::addresses::{Addresses, get_page_range};
use crate::page_state::{PageState, Transition};
use crate::restorer::{LoadError, PlannedPage};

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
        evicted_pages
    }

    /// Records that a read-only pass has left `part` behind, and returns whether to evict it.
    pub fn record_pass(&mut self, part: &Addresses, now: Instant) -> bool {
        self.pass_time = Some(now);
        self.table.get_region_mut(part.start).is_some_and(|region| {
            region.restore_count == 0
                && region.get_chunk_mut(part.start).passes.record_pass(part, now, self.reuse_period)
        })
    }

    pub fn is_in_pass(&self, now: Instant) -> bool {
        self.pass_time.is_some_and(|time| now < time + self.reuse_period)
    }

    /// Whether memory is short, or about to be, and kept pages could free memory. The most recent faults never do.
    pub fn needs_clean_eviction(&self) -> bool {
        self.table.get_counts().kept > PROTECTED_FAULT_COUNT
            && !self.allowance.has_unpinned_io()
            && (self.has_shortage() || self.get_compression_shortfall() > 0)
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
