//! Estimates a chunk's touches per second from the times for which whole probes stay staged.

use std::time::Duration;

/// A measurement ends after this many touches.
const MEASURED_TOUCH_COUNT: u8 = 4;
/// It also ends after this time in the staging area.
const MAX_STAGED_DURATION: Duration = Duration::from_millis(400);
/// Lower rates are too low to matter.
const MIN_RELEVANT_RATE: f64 = 10.0;
/// A touch that had less than this probability of coming so soon shows that the rate has risen.
const OUTDATED_PROBABILITY: f64 = 0.05;

#[derive(Clone, Default)]
pub struct TouchMeter {
    touch_count: u8,
    staged_duration: Duration,
    rate: Option<f64>,
}

impl TouchMeter {
    pub fn record_touch(&mut self, staged_duration: Duration) {
        self.touch_count += 1;
        self.staged_duration += staged_duration.max(Duration::from_micros(1));
        if self.touch_count == MEASURED_TOUCH_COUNT || self.staged_duration >= MAX_STAGED_DURATION {
            // Without the last touch, which ended the measurement, the estimate is unbiased.
            let rate = f64::from((self.touch_count - 1).max(1)) / self.staged_duration.as_secs_f64();
            *self = Self { rate: Some(self.rate.map_or(rate, |old| old.midpoint(rate))), ..Self::default() };
        }
    }

    /// Whether a touch of any page after `staged_duration` contradicts the rate.
    pub fn is_outdated(&self, staged_duration: Duration) -> bool {
        staged_duration.as_secs_f64() * self.get_rate().max(MIN_RELEVANT_RATE) < OUTDATED_PROBABILITY
    }

    pub fn is_measuring(&self) -> bool {
        self.touch_count > 0
    }

    pub fn get_rate(&self) -> f64 {
        self.rate.unwrap_or(0.0)
    }

    /// The touches that a measurement takes at most.
    pub const fn get_max_touch_count() -> f64 {
        MEASURED_TOUCH_COUNT as f64
    }
}
