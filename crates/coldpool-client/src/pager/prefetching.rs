//! The steps of wake-up prefetching that need the lock.

use std::time::Instant;

use super::{Pager, RestorePlan};
use crate::addresses::Addresses;
use crate::heuristics::prefetch::ChunkView;
use crate::page_state::{Access, PageState};

impl Pager {
    /// Records a fault on a page in the pool, after readahead has seen it.
    pub(super) fn record_pool_fault(&mut self, address: usize, now: Instant) {
        let counts = *self.table.get_counts();
        if let Some(region) = self.table.get_region_mut(address)
            && !self.readahead.is_sequential_at(address)
        {
            let (addresses, chunk) = (region.get_chunk_range(address), region.get_chunk_mut(address));
            let used_count = counts.charged - counts.zero_mapped + counts.evicted + counts.spilled;
            let share = chunk.counts.evicted as f64 / used_count as f64;
            self.prefetcher.record_fault(
                address,
                ChunkView { addresses, cluster: &mut chunk.cluster, share },
                now,
            );
        }
    }

    /// Forgets the queued steps and windows. Those that are being loaded will map no page.
    pub fn cancel_speculation(&mut self) {
        self.readahead.cancel();
        self.prefetcher.cancel();
        self.speculation_epoch += 1;
    }

    /// The steps and windows that wait for a readahead worker.
    pub fn count_speculative_tasks(&self) -> usize {
        self.readahead.count_useful_workers()
            + self.prefetcher.count_claimable_windows(self.get_prefetch_worker_limit())
    }

    /// Claims a window and plans its pages. They keep their stored copies, so a wrong guess is cheap to undo.
    pub fn plan_prefetch(&mut self) -> Option<(Addresses, RestorePlan)> {
        let window = self.prefetcher.claim_window(self.get_prefetch_worker_limit())?;
        // Speculation must not take the memory that faults need.
        let has_spare_bytes = self.has_spare_bytes(2 * window.len());
        let mut pages = Vec::new();
        if let Some(region) = self.table.get_region_mut(window.start).filter(|_| has_spare_bytes) {
            region.get_chunk_mut(window.start).probe.record_prefetch(Instant::now());
            pages = self.list_pages(&window, |state| matches!(state, PageState::Evicted { .. }));
        }
        Some((window, self.plan_speculation(pages, Access::Read)))
    }
}
