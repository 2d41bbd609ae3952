//! Decides which huge pages may be split, by a limit on the sum of their touch rates.

use super::touch_rate::{MAX_MEASURABLE_RATE, TouchRate};

/// What a touch of a split huge page costs.
pub const TLB_MISS_SECONDS: f64 = 0.3e-6;
/// Limit on the touches per second of all huge pages that were split. They cost a thread up to 0.75%.
pub const MAX_SPLIT_TOUCH_RATE: f64 = 25_000.0;
/// One huge page may use this fraction of what remains of the limit, which favours rarely touched pages.
const SPLIT_RATE_FRACTION: f64 = 1.0 / 128.0;
/// The same in a busy guest, which would otherwise reach the limit for little memory.
const BUSY_SPLIT_RATE_FRACTION: f64 = SPLIT_RATE_FRACTION / 4.0;
/// A guest with at most this many chunks in RAM never counts as busy, since a sweep of it is cheap.
const MAX_SMALL_GUEST_CHUNKS: usize = 256;

#[derive(Default)]
pub struct SplitBudget {
    max_touch_rate: f64,
    /// Touches per second of the huge pages that were split, as charged before each split.
    touch_rate: f64,
    /// A correction of that sum, which the next split carries.
    unassigned_touch_rate: f64,
    /// Running estimate of the fraction of measured huge pages that were refused.
    refusal_ratio: f64,
    is_guest_large: bool,
}

impl SplitBudget {
    /// `touch_rate` is the sum of the charges of the `chunk_count` chunks.
    pub fn begin_tick(&mut self, limit_factor: f64, chunk_count: usize, touch_rate: f64) {
        self.max_touch_rate = MAX_SPLIT_TOUCH_RATE * limit_factor;
        (self.touch_rate, self.is_guest_large) = (touch_rate, chunk_count > MAX_SMALL_GUEST_CHUNKS);
    }

    /// The fraction of its time that a guest thread loses to TLB misses.
    pub fn get_loss(&self) -> f64 {
        self.touch_rate * TLB_MISS_SECONDS
    }

    /// Under a high limit, no measurable rate could forbid a split.
    pub fn needs_measurement(&self) -> bool {
        self.max_touch_rate * SPLIT_RATE_FRACTION < MAX_MEASURABLE_RATE
    }

    /// Most huge pages are touched too often to be split, so a sweep of their edges is not worth its faults.
    pub fn is_guest_busy(&self) -> bool {
        self.refusal_ratio > 0.5 && self.is_guest_large
    }

    /// Charges the split of a huge page, if it is within the limit, and returns the touches per second that it charged.
    ///
    /// Measurements that are low by chance are the ones that pass. For Poisson counts, the sum is unbiased if it
    /// also includes those that fail by one touch (Robbins' estimator).
    pub fn try_charge(&mut self, rate: TouchRate) -> Option<f64> {
        let fraction = if self.is_guest_busy() { BUSY_SPLIT_RATE_FRACTION } else { SPLIT_RATE_FRACTION };
        let max_rate = (self.max_touch_rate - self.touch_rate - self.unassigned_touch_rate) * fraction;
        let is_within_limit = rate.per_second <= max_rate.max(0.0);
        self.refusal_ratio += (f64::from(!is_within_limit) - self.refusal_ratio) / 32.0;
        if rate.per_second - rate.resolution <= max_rate {
            self.unassigned_touch_rate += rate.per_second;
        }
        let charged_rate = is_within_limit.then(|| std::mem::take(&mut self.unassigned_touch_rate))?;
        self.touch_rate += charged_rate;
        Some(charged_rate)
    }
}
