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

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use crate::addresses::iterate_pages;
    use crate::allowance::AllowanceController;
    use crate::page_state::Transition;
    use crate::test_support::{add_spill_file, create_shared, fill_page};

    #[test]
    fn clean_pages_stay_once_the_allowance_holds_all_pages_that_are_not_spilled() {
        let (shared, mapping) = create_shared(16);
        let mut spill_batch = add_spill_file(&shared);
        let pages: Vec<_> = iterate_pages(&mapping.get_addresses()).collect();
        pages.iter().for_each(|address| fill_page(&mut shared.pager.lock(), *address));
        (0..16).for_each(|_| spill_batch());
        let mut pager = shared.pager.lock();
        for &address in &pages[pages.len() - 100..] {
            for transition in [Transition::Stage, Transition::Fill([1; 4]), Transition::Keep] {
                assert!(pager.apply(address, transition));
            }
        }
        let footprint = pager.get_footprint();
        pager.charge_buffer(footprint.get_readahead_limit());
        let covering_bytes =
            footprint.get_demand_bytes() + footprint.get_pin_reserve() - footprint.spilled_bytes;
        for (allowance_bytes, is_eviction_expected) in [(covering_bytes - 1, true), (covering_bytes, false)] {
            pager.allowance = AllowanceController::default();
            pager.allowance.add_grant(allowance_bytes);
            // The pressure must stay recent however slowly the test runs.
            pager.pressure_time = Some(Instant::now() + Duration::from_secs(3600));
            assert!(pager.get_compression_shortfall() > 0);
            assert_eq!(pager.needs_clean_eviction(), is_eviction_expected);
        }
    }
}
