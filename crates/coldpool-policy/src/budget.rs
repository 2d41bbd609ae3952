//! The stall objective of one VM: a token bucket that gates staging, and whose level is the controller.

use std::time::Duration;

use crate::history::Periods;
use crate::stall::{StallMeter, TLB_MISS_SECONDS, TYPICAL_FAULT_SECONDS, estimate_move_seconds};

pub const DEFAULT_IDLE_THRESHOLD: Duration = Duration::from_secs(120);
const DEFAULT_MAX_STALL: f64 = 0.02;

/// The bucket holds the objective of this many thresholds. Any 30 thresholds can therefore cost 1.3 times theirs, and
/// more only through refaults, which no gate stops.
const CAPACITY_THRESHOLDS: f64 = 9.0;
/// The level falls no lower, so that a wake-up or a shortage stops probing for a limited time.
const MIN_LEVEL: f64 = -0.5;
/// Above this level, the bucket also pays for reviews.
const MIN_SPARE_LEVEL: f64 = 0.4;
/// The break-even times of a full and of an empty bucket, in thresholds.
const BREAK_EVEN_THRESHOLDS: (f64, f64) = (0.5, 64.0);
/// The backoffs remember debt down to this level, which takes as long to repay as a rare job's period.
const MIN_BACKOFF_LEVEL: f64 = -6.0;
/// Below this share of the objective, TLB misses are no reason to bring back evicted pages.
const MIN_COLLAPSE_SHARE: f64 = 0.25;
/// The share of such pages whose refaults [`StallBudget::anticipate_refaults`] expects.
const ANTICIPATED_SHARE: f64 = 0.5;
/// Probes begin at most at this multiple of the objective.
const MAX_PACE: f64 = 6.0;
/// No further huge page is split once TLB misses take this share of the objective.
const MAX_TLB_SHARE: f64 = 0.7;
/// The mean cost of a fault covers about this many.
const FAULT_COST_WINDOW: f64 = 1000.0;
/// The touches per second of a chunk that begin to matter under the default objective.
const RELEVANT_TOUCH_RATE: f64 = 10.0;
/// A vCPU that waits in the fault of one chunk cannot touch another, so its measurements begin this many faults apart.
const MEASUREMENT_SPACING_FAULTS: f64 = 4.0;
/// Staging may run ahead of its pace by this much, so that one wake-up serves several chunks.
const PACING_SLACK: Duration = Duration::from_millis(20);

/// What the operator permits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Objective {
    /// The least age at which a page is evicted without a shortage. Every other period scales with it.
    pub idle_threshold: Duration,
    /// The share of the vCPUs' time that pooling may cost; `None` for the default.
    pub max_stall: Option<f64>,
    pub vcpu_count: f64,
}

impl Objective {
    /// The default is 2%. Shorter thresholds than the default raise it in inverse proportion, up to 100%.
    pub fn get_max_stall(&self) -> f64 {
        let scale = DEFAULT_IDLE_THRESHOLD.div_duration_f64(self.idle_threshold).max(1.0);
        self.max_stall.unwrap_or((DEFAULT_MAX_STALL * scale).min(1.0))
    }

    /// The touches per second of a chunk below which its TLB misses hardly matter.
    #[expect(clippy::cast_possible_truncation, reason = "the precision is sufficient")]
    pub(crate) fn get_relevant_touch_rate(&self) -> f32 {
        (RELEVANT_TOUCH_RATE * self.get_max_stall() / DEFAULT_MAX_STALL) as f32
    }
}

/// Tokens are seconds of stall. As they run out, the break-even time rises exponentially, so the level settles where
/// the policy spends what the objective grants.
pub struct StallBudget {
    objective: Objective,
    /// The level of the bucket, as a share of its capacity. It keeps its meaning when the objective changes.
    level: f64,
    /// The same with more debt.
    backoff_level: f64,
    update_time: Duration,
    /// When the expected cost of the latest probes will have been paid at the pace.
    pace_time: Duration,
    fault_seconds: f64,
    /// Touches per second of all split huge pages.
    split_touch_rate: f64,
    /// Splits, collapses and TLB misses, which no [`StallMeter`] sees.
    huge_page_stall: Duration,
}

impl StallBudget {
    pub fn new(objective: Objective, now: Duration) -> Self {
        Self {
            objective,
            level: 1.0,
            backoff_level: 1.0,
            update_time: now,
            pace_time: now,
            fault_seconds: TYPICAL_FAULT_SECONDS,
            split_touch_rate: 0.0,
            huge_page_stall: Duration::ZERO,
        }
    }

    pub fn get_objective(&self) -> Objective {
        self.objective
    }

    /// After a change of the idle threshold, each stripe needs [`crate::Stripe::set_idle_threshold`].
    pub fn set_objective(&mut self, objective: Objective) {
        // The wait for the next probe was computed for the old objective.
        if objective.get_max_stall() > self.objective.get_max_stall() {
            self.pace_time = self.update_time;
        }
        self.objective = objective;
    }

    /// Charges `meter`, and the TLB misses of `split_touch_rate`, the sum over all stripes. Call it before each
    /// series of visits.
    pub fn advance(&mut self, now: Duration, meter: StallMeter, split_touch_rate: f64) {
        let elapsed = now.saturating_sub(self.update_time);
        (self.update_time, self.split_touch_rate) = (now, split_touch_rate);
        self.charge_huge_page_stall(elapsed.mul_f64(split_touch_rate * TLB_MISS_SECONDS));
        let balance = elapsed.as_secs_f64() * self.get_refill_rate() - meter.get_total().as_secs_f64();
        self.add_tokens(balance);
        self.fault_seconds = (self.fault_seconds * FAULT_COST_WINDOW + meter.fault_duration.as_secs_f64())
            / (FAULT_COST_WINDOW + f64::from(meter.fault_count));
    }

    /// The estimated stall that no [`StallMeter`] has seen, since the last call.
    pub fn take_huge_page_stall(&mut self) -> Duration {
        std::mem::take(&mut self.huge_page_stall)
    }

    /// How long a page must stay out of RAM to justify one fault.
    fn get_break_even_time(&self, level: f64) -> Duration {
        let (minimum, maximum) = BREAK_EVEN_THRESHOLDS;
        self.objective.idle_threshold.mul_f64(maximum * (minimum / maximum).powf(level.max(0.0)))
    }

    pub(crate) fn get_periods(&self) -> Periods {
        Periods::new(self.objective.idle_threshold, self.get_break_even_time(self.backoff_level))
    }

    /// When the next probe may begin.
    pub(crate) fn get_staging_time(&self) -> Duration {
        self.pace_time.saturating_sub(PACING_SLACK)
    }

    pub(crate) fn has_tokens(&self) -> bool {
        self.level > 0.0
    }

    /// Whether the VM can afford probes that only shorten the time until it finds cold pages.
    pub(crate) fn has_spare_tokens(&self) -> bool {
        self.level > MIN_SPARE_LEVEL
    }

    /// Delays the next probe for one that is expected to cause `fault_count` faults and `run_count` moves.
    pub(crate) fn pace_probe(&mut self, now: Duration, fault_count: f64, run_count: usize) {
        self.delay_probes(now, fault_count * self.fault_seconds + estimate_move_seconds(run_count));
    }

    /// A probe's faults come up to a threshold later, so the pace keeps those in flight below the tokens.
    fn delay_probes(&mut self, now: Duration, seconds: f64) {
        let rate = self.get_refill_rate() * (1.0 + CAPACITY_THRESHOLDS * self.level.max(0.0)).min(MAX_PACE);
        self.pace_time = self.pace_time.max(now) + Duration::from_secs_f64(seconds / rate);
    }

    /// Lengthens the backoffs for `page_count` pages that were in use and are evicted now. A job may read all such pages
    /// at once, so they must not all leave while the bucket is full.
    pub(crate) fn anticipate_refaults(&mut self, page_count: usize) {
        self.backoff_level -=
            ANTICIPATED_SHARE * page_count as f64 * self.fault_seconds / self.get_capacity();
    }

    /// Keeps the next probe from distorting the measurement that begins `now`.
    pub(crate) fn pause_probes(&mut self, now: Duration) {
        let seconds = MEASUREMENT_SPACING_FAULTS * self.fault_seconds / self.objective.vcpu_count.max(1.0);
        let duration = Duration::from_secs_f64(seconds);
        self.pace_time = self.pace_time.max(now + PACING_SLACK + duration);
    }

    pub(crate) fn charge_huge_page_operation(&mut self, now: Duration, cost: Duration) {
        self.charge_huge_page_stall(cost);
        self.delay_probes(now, cost.as_secs_f64());
    }

    fn charge_huge_page_stall(&mut self, duration: Duration) {
        self.huge_page_stall += duration;
        self.add_tokens(-duration.as_secs_f64());
    }

    fn add_tokens(&mut self, seconds: f64) {
        let share = seconds / self.get_capacity();
        self.level = (self.level + share).clamp(MIN_LEVEL, 1.0);
        self.backoff_level = (self.backoff_level + share).clamp(MIN_BACKOFF_LEVEL, 1.0);
    }

    /// The touches per second of a split huge page that `cold_count` pages out of RAM justify.
    pub(crate) fn get_justified_touch_rate(&self, cold_count: f64) -> f64 {
        cold_count * self.fault_seconds
            / self.get_break_even_time(self.level).as_secs_f64()
            / TLB_MISS_SECONDS
    }

    /// The touches per second that further splits may add. It is negative above the limit.
    pub(crate) fn get_spare_touch_rate(&self) -> f64 {
        MAX_TLB_SHARE * self.get_refill_rate() / TLB_MISS_SECONDS - self.split_touch_rate
    }

    pub(crate) fn has_costly_splits(&self) -> bool {
        self.split_touch_rate * TLB_MISS_SECONDS > MIN_COLLAPSE_SHARE * self.get_refill_rate()
    }

    pub(crate) fn add_split_touch_rate(&mut self, touch_rate: f64) {
        self.split_touch_rate += touch_rate;
    }

    /// Seconds of stall per second.
    fn get_refill_rate(&self) -> f64 {
        self.objective.get_max_stall() * self.objective.vcpu_count
    }

    fn get_capacity(&self) -> f64 {
        CAPACITY_THRESHOLDS * self.objective.idle_threshold.as_secs_f64() * self.get_refill_rate()
    }
}
