//! Paces the probes of one guest: which hot chunks are probed again and when, and how many faults fine probes cause.
//!
//! All costs share [`MAX_LOSS`]. Split huge pages come first, then coarse probes. Fine probes get the rest, and while
//! they find cold pages, at least half of what the splits leave.

use std::time::{Duration, Instant};

use super::fault_cost::{FaultCost, HandledFaults, Utilization};
use super::rechecks::RecheckBudget;
use super::split_budget::SplitBudget;
use crate::addresses::CHUNK_PAGES;

/// Fewer cold pages than this start no sweep: they may be the margin that an earlier probe left.
pub const MIN_PAGES_TO_SWEEP: usize = 32;

/// The threshold for which the limits on the guest's costs were chosen.
const REFERENCE_THRESHOLD: Duration = Duration::from_secs(120);
/// The fraction of its time that a busy guest thread may lose to faults and TLB misses. Colder caches add to it.
pub const MAX_LOSS: f64 = 0.0125;
/// The loss is an average over this many thresholds, in which a sweep must finish.
const LOSS_WINDOW_PERIODS: u32 = 3;
/// The faults that a coarse probe of a hot chunk causes: one for the chunk, and one for each edge.
const COARSE_PROBE_FAULTS: f64 = 3.0;
/// Faults per second that fine probes may cause. A guest of 2.5 GiB that is 40% hot needs 73 to be probed
/// in an hour. They come in bursts, because a fault that must wake an idle core costs several times more.
pub const FINE_FAULT_RATE: f64 = 80.0;
/// Fine probes run at the full rate while at least this fraction of their pages turn out to be cold.
const FULL_RATE_COLD_RATIO: f64 = 0.05;
/// The fraction of the full rate that remains when fine probes find nothing.
pub const MIN_RATE_FRACTION: f64 = 0.125;
/// Limit on the faults that one burst leaves to the next.
const MAX_UNUSED_FAULTS: f64 = 4.0 * CHUNK_PAGES as f64;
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
    /// A token bucket of the faults that fine probes cause, filled once per burst.
    pub(super) available_faults: f64,
    /// Faults that were charged but did not occur. They join the next burst.
    refunded_faults: f64,
    next_burst_time: Option<Instant>,
    /// The size of the latest burst as a fraction of a full one, before the cost of its faults reduced it.
    burst_rate_fraction: f64,
    /// The faults of the latest burst, per second of its interval.
    burst_fault_rate: f64,
    /// What the guest may lose, given the threshold and its use of a core.
    max_loss: f64,
    utilization: Utilization,
    coarse_cost: FaultCost,
    fine_cost: FaultCost,
    pub(super) splits: SplitBudget,
    pub(super) rechecks: RecheckBudget,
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
            refunded_faults: 0.0,
            next_burst_time: None,
            burst_rate_fraction: 0.0,
            burst_fault_rate: 0.0,
            max_loss: 0.0,
            utilization: Utilization::default(),
            coarse_cost: FaultCost::default(),
            fine_cost: FaultCost::default(),
            splits: SplitBudget::default(),
            rechecks: RecheckBudget::default(),
            touch_ratio: 0.5,
            cold_ratio: 0.0,
            chunk_count: 0,
            sweep_times: SweepTimes::default(),
        }
    }
}

impl ProbeBudget {
    /// `split_touch_rate` is the sum of [`super::ChunkProbe::get_split_touch_rate`] over the `chunk_count` chunks.
    /// `cpu_time` is that of the process.
    pub fn begin_tick(
        &mut self,
        now: Instant,
        cpu_time: Duration,
        threshold: Duration,
        chunk_count: usize,
        split_touch_rate: f64,
    ) {
        let interval = threshold.min(REFERENCE_THRESHOLD);
        // A short threshold asks for memory at the expense of speed.
        let limit_factor = REFERENCE_THRESHOLD.div_duration_f64(interval);
        self.splits.begin_tick(limit_factor, chunk_count, split_touch_rate);
        self.coarse_cost.begin_tick(now, interval * LOSS_WINDOW_PERIODS);
        self.fine_cost.begin_tick(now, interval * LOSS_WINDOW_PERIODS);
        // A guest that leaves much of a core idle makes up for a delay.
        self.max_loss = MAX_LOSS * limit_factor / self.utilization.update(now, cpu_time).powi(2);
        self.chunk_count = chunk_count;
        self.rechecks.end_burst();
        self.start_burst_if_due(now, interval);
    }

    fn start_burst_if_due(&mut self, now: Instant, interval: Duration) {
        let rate_fraction = (self.cold_ratio / FULL_RATE_COLD_RATIO).clamp(MIN_RATE_FRACTION, 1.0);
        // Probes that begin to find cold pages do not wait out the interval of a small burst.
        let has_rate_risen = rate_fraction > 2.0 * self.burst_rate_fraction;
        let overlap = self.next_burst_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(now));
        if has_rate_risen || overlap.is_zero() {
            let unused_faults = self.available_faults + std::mem::take(&mut self.refunded_faults);
            let max_loss = self.get_remaining_loss().max(self.get_reserved_loss() * rate_fraction);
            let used_fault_rate = self.burst_fault_rate * overlap.div_duration_f64(interval);
            let max_fault_rate =
                (max_loss / self.fine_cost.get_seconds_per_fault() - used_fault_rate).max(0.0);
            let fault_rate = (FINE_FAULT_RATE * rate_fraction).min(max_fault_rate);
            let max_unused_faults =
                MAX_UNUSED_FAULTS.min(interval.as_secs_f64() * (max_fault_rate - fault_rate));
            let burst_faults = interval.as_secs_f64() * fault_rate;
            self.available_faults =
                unused_faults.min(max_unused_faults) + burst_faults - self.rechecks.begin_burst(burst_faults);
            self.next_burst_time = Some(now + interval);
            (self.burst_rate_fraction, self.burst_fault_rate) = (rate_fraction, fault_rate);
        }
    }

    fn get_remaining_loss(&self) -> f64 {
        (self.max_loss - self.splits.get_loss() - self.coarse_cost.get_loss()).max(0.0)
    }

    /// What coarse probes must leave to fine ones. Where faults are slow, they would otherwise use the whole limit.
    fn get_reserved_loss(&self) -> f64 {
        (self.max_loss - self.splits.get_loss()).max(0.0) / 2.0
    }

    pub(super) fn can_start_coarse_probe(&self) -> bool {
        self.get_remaining_loss() > self.fine_cost.get_loss().min(self.get_reserved_loss())
    }

    /// A measurement and a split add about as many faults again.
    pub(super) fn charge_coarse_probe(&mut self, should_split: bool) {
        self.coarse_cost.reserve_faults(COARSE_PROBE_FAULTS * if should_split { 2.0 } else { 1.0 });
    }

    pub(super) fn record_faults(&mut self, faults: HandledFaults, is_fine: bool) {
        if is_fine { &mut self.fine_cost } else { &mut self.coarse_cost }.record_faults(faults);
    }

    pub(super) fn refund_faults(&mut self, fault_count: f64) {
        self.refunded_faults += fault_count;
    }

    /// Charges the expected faults of probing `page_count` pages, unless the bucket is in debt. If the probe
    /// `is_repeated`, the cold pages have left, and every page is expected to fault.
    #[expect(clippy::cast_possible_truncation, reason = "the estimate is at most page_count + 1")]
    pub(super) fn try_charge(&mut self, page_count: usize, is_repeated: bool) -> Option<usize> {
        (self.available_faults > 0.0).then(|| {
            let touch_ratio = if is_repeated { 1.0 } else { self.touch_ratio };
            let expected_faults = (page_count as f64 * touch_ratio) as usize + 1;
            self.available_faults -= expected_faults as f64;
            expected_faults
        })
    }

    pub(super) fn record_fine_probe(
        &mut self,
        page_count: usize,
        charged_faults: usize,
        actual_faults: usize,
        cold_count: usize,
    ) {
        self.refund_faults(charged_faults as f64 - actual_faults as f64);
        if page_count == 0 {
            return;
        }
        let weight = page_count as f64 / (8 * CHUNK_PAGES) as f64;
        self.touch_ratio += weight * ((actual_faults as f64 / page_count as f64).min(1.0) - self.touch_ratio);
        self.cold_ratio += weight * (cold_count as f64 / page_count as f64 - self.cold_ratio);
    }

    /// `sample_index` differs between neighbouring chunks, and grows by one per threshold.
    pub(super) fn is_in_coarse_sample(&self, sample_index: usize, page_count: usize) -> bool {
        // Most chunks of an idle guest keep only a few hot pages, which are not worth frequent probes.
        if page_count < MIN_PAGES_TO_SWEEP {
            return sample_index.is_multiple_of(MAX_SAMPLE_INTERVAL);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_without_pages_leaves_the_estimates_unchanged() {
        let mut budget = ProbeBudget::default();
        budget.record_fine_probe(0, 1, 0, 0);
        assert_eq!((budget.touch_ratio, budget.cold_ratio), (0.5, 0.0));
    }
}
