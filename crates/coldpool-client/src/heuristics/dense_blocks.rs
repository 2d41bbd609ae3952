//! Detects a wake-up that uses most pages of each block that it touches, in no order.
//!
//! A guest's allocator scatters a file or a table over neighbouring pages, so a scan of it is a burst of short runs.
//! Sampled blocks are never filled, and show how much of a block the guest goes on to use.

use std::collections::VecDeque;

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, RUN_PAGES, intersect};

const BLOCK_SIZE: usize = RUN_PAGES * PAGE_SIZE;
const MAX_SAMPLE_COUNT: usize = 32;
/// While blocks are filled, one in so many is a sample. Otherwise all are.
const SAMPLE_INTERVAL: usize = 16;
/// Any other block is neither a sample nor filled. Filling what is never sampled could go on after it has ceased to pay.
const MIN_ABSENT_PAGES: usize = RUN_PAGES / 4;
/// The latest samples have had little time, so their final use is higher.
const MIN_USED_PERCENT: usize = 45;

struct Sample {
    addresses: Addresses,
    /// At the first fault.
    absent_count: usize,
    used_count: usize,
    /// The runs that began in the block after the first. Filling a block that has none saves no fault.
    later_run_count: usize,
}

#[derive(Default)]
pub struct DenseBlocks {
    /// Oldest first.
    samples: VecDeque<Sample>,
    unsampled_count: usize,
}

impl DenseBlocks {
    pub fn clear(&mut self) {
        self.samples.clear();
    }

    fn is_dense(&self) -> bool {
        let sum = |get_count: fn(&Sample) -> usize| self.samples.iter().map(get_count).sum::<usize>();
        self.samples.len() >= MAX_SAMPLE_COUNT / 2
            && 100 * sum(|sample| sample.used_count) >= MIN_USED_PERCENT * sum(|sample| sample.absent_count)
            && 2 * sum(|sample| sample.later_run_count) >= self.samples.len()
    }

    /// Records a fault at `address` that has asked for `pages`. Returns its block, if all of that should be restored.
    pub fn record_fault(
        &mut self,
        address: usize,
        (pages, begins_run): (&Addresses, bool),
        count_absent_pages: impl FnOnce(&Addresses) -> usize,
    ) -> Option<Addresses> {
        let block = address - address % BLOCK_SIZE..(address + 1).next_multiple_of(BLOCK_SIZE);
        let mut is_filled = false;
        if let Some(sample) = self.samples.iter_mut().find(|sample| sample.addresses == block) {
            sample.later_run_count += usize::from(begins_run);
        } else {
            let absent_count = count_absent_pages(&block);
            let is_eligible = absent_count >= MIN_ABSENT_PAGES;
            self.unsampled_count += usize::from(is_eligible);
            is_filled = is_eligible && self.unsampled_count < SAMPLE_INTERVAL && self.is_dense();
            if is_eligible && !is_filled {
                self.unsampled_count = 0;
                if self.samples.len() == MAX_SAMPLE_COUNT {
                    self.samples.pop_front();
                }
                let addresses = block.clone();
                self.samples.push_back(Sample { addresses, absent_count, used_count: 0, later_run_count: 0 });
            }
        }
        for sample in &mut self.samples {
            let page_count = intersect(&sample.addresses, pages).len() / PAGE_SIZE;
            sample.used_count = (sample.used_count + page_count).min(sample.absent_count);
        }
        is_filled.then_some(block)
    }
}
