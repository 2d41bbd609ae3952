//! Measures how often a huge page is touched, without splitting it: the page is staged whole, again after
//! each touch, and the rate is the number of touches divided by the time that it was staged.

use std::time::{Duration, Instant};

/// Huge pages that are measured at a time. A guest thread that waits in the fault of one cannot touch the others.
pub const MEASUREMENT_GROUP_SIZE: usize = 8;
/// Time between two calls of [`RateMeasurement::advance`], in which a woken guest thread can finish its access.
pub const MEASUREMENT_STEP_INTERVAL: Duration = Duration::from_millis(10);
/// Above this many touches per second, the latency of the faults dominates the result.
pub const MAX_MEASURABLE_RATE: f64 = 1000.0;
/// Touches per second. Splitting 2.5 GiB of such huge pages would cost a thread over 2%.
const HIGH_RATE: f64 = 100.0;
/// A measurement ends early, to save faults, once it has this many touches more than [`HIGH_RATE`] would give.
const EXCESS_TOUCH_COUNT: f64 = 3.0;
const MAX_STAGED_DURATION: Duration = Duration::from_millis(75);

#[derive(Clone, Copy)]
pub struct TouchRate {
    pub per_second: f64,
    /// What one touch contributed to it.
    pub resolution: f64,
}

#[derive(Clone, Default)]
pub struct RateMeasurement {
    touch_count: u32,
    /// The sum of the stays in the staging area that have ended.
    staged_duration: Duration,
    /// When the present stay began.
    stage_time: Option<Instant>,
}

impl RateMeasurement {
    pub fn record_touch(&mut self, now: Instant) {
        if let Some(stage_time) = self.stage_time.take() {
            self.touch_count += 1;
            self.staged_duration += now - stage_time;
        }
    }

    /// Returns whether the page must be staged from `now` on, which holds until the measurement is finished.
    pub fn advance(&mut self, now: Instant) -> bool {
        self.staged_duration += self.stage_time.take().map_or(Duration::ZERO, |time| now - time);
        self.stage_time = self.get_rate().is_none().then_some(now);
        self.stage_time.is_some()
    }

    /// The result, once the measurement is finished.
    pub fn get_rate(&self) -> Option<TouchRate> {
        let (touch_count, staged_seconds) = (f64::from(self.touch_count), self.staged_duration.as_secs_f64());
        let is_high = touch_count > EXCESS_TOUCH_COUNT + HIGH_RATE * staged_seconds;
        (is_high || self.staged_duration >= MAX_STAGED_DURATION).then(|| TouchRate {
            per_second: touch_count / staged_seconds,
            resolution: staged_seconds.recip(),
        })
    }
}
