//! Paces the probes of one guest: which hot chunks are probed again, and how many faults fine probes cause.

use std::time::{Duration, Instant};

use crate::addresses::CHUNK_PAGES;

/// Faults per second that fine probes may cause. A guest of 2.5 GiB that is 40% hot needs 73 to be probed
/// in an hour. They cost a thread 2% at 250 µs each.
pub const FINE_FAULT_RATE: f64 = 80.0;
/// Fine probes run at the full rate while at least this fraction of their pages turn out to be cold.
const FULL_RATE_COLD_RATIO: f64 = 0.05;
/// The fraction of the full rate that remains when fine probes find nothing.
pub const MIN_RATE_FRACTION: f64 = 0.125;
/// Hot chunks that get a coarse probe per threshold, unless [`MAX_SAMPLE_INTERVAL`] requires more.
const COARSE_SAMPLE_SIZE: usize = 256;
/// Likewise, for probes of a huge page's edges. Each ends in a 2 MiB copy.
const EDGE_SAMPLE_SIZE: usize = 4;
/// Every hot chunk is in both samples at least once in this many thresholds.
pub const MAX_SAMPLE_INTERVAL: usize = 16;
/// Minimum numbers of thresholds between two sweeps.
const COARSE_SWEEP_PERIODS: u32 = 2;
pub const EDGE_SWEEP_PERIODS: u32 = 4;

/// When the latest sweeps began. A sweep probes every chunk, because the sample has shown a change.
#[derive(Clone, Copy, Default)]
pub struct SweepTimes {
    pub coarse: Option<Instant>,
    pub edge: Option<Instant>,
}

pub struct ProbeBudget {
    /// A token bucket of the faults that fine probes cause.
    pub(super) available_faults: f64,
    /// Running estimate of the fraction of probed pages that get touched.
    touch_ratio: f64,
    /// Running estimate of the fraction of probed pages that get evicted.
    cold_ratio: f64,
    /// Number of chunks with pages in RAM.
    chunk_count: usize,
    pub(super) sweep_times: SweepTimes,
}

impl Default for ProbeBudget {
    fn default() -> Self {
        Self {
            available_faults: 0.0,
            touch_ratio: 0.5,
            cold_ratio: 0.0,
            chunk_count: 0,
            sweep_times: SweepTimes::default(),
        }
    }
}

impl ProbeBudget {
    pub fn begin_tick(&mut self, elapsed: Duration, chunk_count: usize) {
        self.chunk_count = chunk_count;
        let rate_fraction = (self.cold_ratio / FULL_RATE_COLD_RATIO).clamp(MIN_RATE_FRACTION, 1.0);
        self.add_faults(elapsed.as_secs_f64() * FINE_FAULT_RATE * rate_fraction);
    }

    fn add_faults(&mut self, fault_count: f64) {
        self.available_faults = (self.available_faults + fault_count).min(4.0 * CHUNK_PAGES as f64);
    }

    /// Charges the expected faults of probing `page_count` pages, unless the bucket is in debt.
    #[expect(clippy::cast_possible_truncation, reason = "the estimate is at most page_count + 1")]
    pub(super) fn try_charge(&mut self, page_count: usize) -> Option<usize> {
        (self.available_faults > 0.0).then(|| {
            let expected_faults = (page_count as f64 * self.touch_ratio) as usize + 1;
            self.available_faults -= expected_faults as f64;
            expected_faults
        })
    }

    pub(super) fn settle(
        &mut self,
        page_count: usize,
        charged_faults: usize,
        actual_faults: usize,
        cold_count: usize,
    ) {
        self.add_faults(charged_faults as f64 - actual_faults as f64);
        let weight = page_count as f64 / (8 * CHUNK_PAGES) as f64;
        self.touch_ratio += weight * ((actual_faults as f64 / page_count as f64).min(1.0) - self.touch_ratio);
        self.cold_ratio += weight * (cold_count as f64 / page_count as f64 - self.cold_ratio);
    }

    /// `sample_index` differs between neighbouring chunks, and grows by one per threshold.
    pub(super) fn is_in_coarse_sample(&self, sample_index: usize) -> bool {
        self.is_in_sample(sample_index, COARSE_SAMPLE_SIZE)
    }

    pub(super) fn is_in_edge_sample(&self, sample_index: usize) -> bool {
        self.is_in_sample(sample_index, EDGE_SAMPLE_SIZE)
    }

    fn is_in_sample(&self, sample_index: usize, sample_size: usize) -> bool {
        sample_index.is_multiple_of((self.chunk_count / sample_size).clamp(1, MAX_SAMPLE_INTERVAL))
    }

    pub(super) fn request_coarse_sweep(&mut self, now: Instant, threshold: Duration) {
        start_sweep_if_due(&mut self.sweep_times.coarse, now, threshold * COARSE_SWEEP_PERIODS);
    }

    pub(super) fn request_edge_sweep(&mut self, now: Instant, threshold: Duration) {
        start_sweep_if_due(&mut self.sweep_times.edge, now, threshold * EDGE_SWEEP_PERIODS);
    }
}

fn start_sweep_if_due(sweep_time: &mut Option<Instant>, now: Instant, min_interval: Duration) {
    if sweep_time.is_none_or(|time| now >= time + min_interval) {
        *sweep_time = Some(now);
    }
}
