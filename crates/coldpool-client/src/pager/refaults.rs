//! Balances clean pages against the others when memory is short.
//!
//! Dropping a clean page is cheaper than spilling, unless it soon comes back. A page would have stayed if the other
//! pages had made room, provided that it returns before as many pages as they number have been dropped. For each
//! such refault, the spill thread writes one cold page.

use std::collections::VecDeque;

use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::addresses::Addresses;

const SAMPLE_COUNT: usize = 256;

#[derive(Default)]
pub struct RefaultTracker {
    /// Evenly spaced samples of the latest dropped pages, oldest first; `None` once a page has returned.
    samples: VecDeque<Option<usize>>,
    unsampled_count: usize,
    /// The pages that the spill thread has yet to write.
    pub(super) due_page_count: usize,
}

impl Pager {
    /// The number of dropped pages for which one sample stands.
    fn get_refault_sample_interval(&self) -> usize {
        let counts = self.table.get_counts();
        (counts.charged - counts.kept - counts.zero_mapped) / SAMPLE_COUNT
    }

    pub(super) fn record_dropped_pages(&mut self, addresses: &[usize]) {
        let interval = self.get_refault_sample_interval();
        if interval == 0 {
            return self.refaults.samples.clear();
        }
        let tracker = &mut self.refaults;
        for &address in addresses {
            tracker.unsampled_count += 1;
            if tracker.unsampled_count >= interval {
                tracker.unsampled_count = 0;
                tracker.samples.push_back(Some(address));
            }
        }
        tracker.samples.drain(..tracker.samples.len().saturating_sub(SAMPLE_COUNT));
    }

    pub(super) fn record_returned_pages(&mut self, run: &Addresses) {
        let samples = self.refaults.samples.iter_mut();
        if let count @ 1.. = samples.filter_map(|sample| sample.take_if(|page| run.contains(page))).count() {
            let max_count = self.get_low_watermark() / PAGE_SIZE + SPILL_BATCH_PAGES;
            self.refaults.due_page_count =
                max_count.min(self.refaults.due_page_count + count * self.get_refault_sample_interval());
            self.has_wake_request = true;
        }
    }

    /// Compression makes room by itself, as long as it works.
    pub(super) fn should_spill_for_refaults(&self) -> bool {
        self.refaults.due_page_count >= SPILL_BATCH_PAGES
            && !self.spill.can_compress
            && self.is_under_pressure()
    }
}
