//! A recheck is a fine probe of only those pages of a chunk that were restored since its last one.
//!
//! They were cold once, so most of them soon are again, and a recheck finds several times as many cold pages per
//! fault as a probe of all pages (`journal/running-guests.md`).

use coldpool_segment::PAGE_SIZE;

use super::chunk_view::ChunkView;
use crate::addresses::{CHUNK_PAGES, iterate_pages};

/// The smallest recheck while the budget is full.
const MIN_RECHECK_PAGES: f64 = 8.0;
/// Bounds on the share of a burst that rechecks get.
const MIN_SHARE: f64 = 0.125;
const MAX_SHARE: f64 = 0.75;

#[derive(Clone, Default)]
pub struct RestoredPages {
    /// Bitmaps of the pages that await their first recheck, and their second. A rarely used page can fail one by chance.
    generations: [[u64; CHUNK_PAGES / 64]; 2],
}

impl RestoredPages {
    pub fn insert(&mut self, address: usize) {
        let (word_index, mask) = locate_bit(address);
        self.generations[0][word_index] |= mask;
    }

    pub fn begin_recheck(&mut self) {
        self.generations = [Default::default(), self.generations[0]];
    }

    pub fn list_resident_pages(&self, chunk: &impl ChunkView) -> Vec<usize> {
        let is_restored = |address: &usize| {
            let (word_index, mask) = locate_bit(*address);
            self.generations.iter().any(|words| words[word_index] & mask != 0)
        };
        chunk.iterate_resident_runs().flat_map(|run| iterate_pages(&run)).filter(is_restored).collect()
    }
}

fn locate_bit(address: usize) -> (usize, u64) {
    let page_index = address / PAGE_SIZE % CHUNK_PAGES;
    (page_index / 64, 1 << (page_index % 64))
}

/// A token bucket of the faults that rechecks cause, which the bursts of fine probes refill.
#[derive(Default)]
pub struct RecheckBudget {
    available_faults: f64,
    /// The size of the bucket in the tick of a burst, and `None` in other ticks.
    burst_capacity: Option<f64>,
    /// Running estimate of the fraction of rechecked pages that are cold.
    cold_ratio: f64,
}

impl RecheckBudget {
    /// Returns the part of `burst_faults` that it takes.
    pub fn begin_burst(&mut self, burst_faults: f64) -> f64 {
        let capacity = *self.burst_capacity.insert(burst_faults * self.get_share());
        let taken_faults = (capacity - self.available_faults).clamp(0.0, capacity);
        self.available_faults += taken_faults;
        taken_faults
    }

    pub fn end_burst(&mut self) {
        self.burst_capacity = None;
    }

    pub fn is_in_burst(&self) -> bool {
        self.burst_capacity.is_some()
    }

    fn get_share(&self) -> f64 {
        self.cold_ratio.clamp(MIN_SHARE, MAX_SHARE)
    }

    /// Charges and returns the expected faults of a recheck. The emptier the bucket, the more pages it must have, so
    /// a chunk that was refused gets its turn as it fills.
    pub fn try_charge(&mut self, page_count: usize) -> Option<f64> {
        (page_count as f64 * self.available_faults > MIN_RECHECK_PAGES * self.burst_capacity?).then(|| {
            let expected_faults = page_count as f64 * (1.0 - self.get_share());
            self.available_faults -= expected_faults;
            expected_faults
        })
    }

    pub fn record_recheck(&mut self, charged_faults: f64, actual_faults: usize, cold_count: usize) {
        self.available_faults += charged_faults - actual_faults as f64;
        let page_count = (actual_faults + cold_count) as f64;
        self.cold_ratio +=
            (cold_count as f64 - page_count * self.cold_ratio) / (page_count + CHUNK_PAGES as f64);
    }
}
