//! Balances clean pages against the others when memory is short.
//!
//! Dropping a clean page is cheaper than spilling, unless it soon comes back. A page would have stayed if the other
//! pages had made room, provided that it returns before as many pages as they number have been dropped. For each
//! such refault, the spill thread writes one cold page.

use std::collections::VecDeque;

use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::PAGE_SIZE;

use super::account::Account;
use crate::addresses::Addresses;

const SAMPLE_COUNT: usize = 256;

#[derive(Default)]
pub struct RefaultTracker {
    /// Evenly spaced samples of the latest dropped pages, oldest first; `None` once a page has returned.
    samples: VecDeque<Option<usize>>,
    unsampled_count: usize,
    /// The pages that the spill thread has yet to write.
    due_page_count: usize,
}

/// The number of dropped pages for which one sample stands.
fn get_sample_interval(account: &Account) -> usize {
    let counts = account.get_page_counts();
    (counts.charged - counts.kept - counts.zero_mapped) / SAMPLE_COUNT
}

impl RefaultTracker {
    pub fn record_dropped_pages(&mut self, account: &Account, addresses: &[usize]) {
        let interval = get_sample_interval(account);
        if interval == 0 {
            return self.samples.clear();
        }
        for &address in addresses {
            self.unsampled_count += 1;
            if self.unsampled_count >= interval {
                self.unsampled_count = 0;
                self.samples.push_back(Some(address));
            }
        }
        self.samples.drain(..self.samples.len().saturating_sub(SAMPLE_COUNT));
    }

    /// Returns whether `run` has a sampled page.
    pub fn record_returned_pages(&mut self, account: &Account, run: &Addresses) -> bool {
        let samples = self.samples.iter_mut();
        let count = samples.filter_map(|sample| sample.take_if(|page| run.contains(page))).count();
        if count > 0 {
            let max_count = account.get_low_watermark() / PAGE_SIZE + SPILL_BATCH_PAGES;
            self.due_page_count = max_count.min(self.due_page_count + count * get_sample_interval(account));
        }
        count > 0
    }

    pub fn record_write(&mut self, page_count: usize) {
        self.due_page_count = self.due_page_count.saturating_sub(page_count);
    }

    pub fn is_batch_due(&self) -> bool {
        self.due_page_count >= SPILL_BATCH_PAGES
    }
}
