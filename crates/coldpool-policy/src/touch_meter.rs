//! Estimates a chunk's touches per second from the times for which its probes stay staged.
//!
//! A whole probe of a busy chunk lasts less than a time slice, so a vCPU that waits for a core or in another fault makes
//! the chunk seem idle. Single pages return far more slowly, and correct such an estimate once the chunk is split.

use std::time::Duration;

/// A measurement ends after this many touches.
const MEASURED_TOUCH_COUNT: u8 = 4;
/// It also ends after this time in the staging area.
const MAX_STAGED_DURATION: Duration = Duration::from_millis(400);
/// Lower rates are too low to matter.
const MIN_RELEVANT_RATE: f64 = 10.0;
/// A touch that had less than this probability of coming so soon shows that the rate has risen.
const OUTDATED_PROBABILITY: f64 = 0.05;
/// Fewer touches of single pages give no rate.
const MIN_PAGE_TOUCH_COUNT: u16 = 8;

#[derive(Clone, Default)]
pub struct TouchMeter {
    touch_count: u8,
    staged_duration: Duration,
    /// The longest sample of the measurement, and the second longest.
    longest_durations: [Duration; 2],
    rate: Option<f64>,
    /// When the latest probe began, and its touches of single pages.
    probe_time: Duration,
    page_touch_count: u16,
}

impl TouchMeter {
    /// Records the touch that has ended a whole probe.
    pub fn record_touch(&mut self, staged_duration: Duration) {
        let (staged_duration, [longest, second]) =
            (staged_duration.max(Duration::from_micros(1)), self.longest_durations);
        self.touch_count += 1;
        self.staged_duration += staged_duration;
        self.longest_durations = [longest.max(staged_duration), second.max(longest.min(staged_duration))];
        // Without the last touch, which ended the measurement, the estimate is unbiased.
        let (touch_count, duration) = if self.touch_count == MEASURED_TOUCH_COUNT {
            // The longest sample counts as censored at the second longest, since it may include a wait.
            let [longest, second] = self.longest_durations;
            (self.touch_count - 2, self.staged_duration - longest + second)
        } else if self.staged_duration >= MAX_STAGED_DURATION {
            ((self.touch_count - 1).max(1), self.staged_duration)
        } else {
            return;
        };
        let rate = f64::from(touch_count) / duration.as_secs_f64();
        *self = Self { rate: Some(self.rate.map_or(rate, |old| old.midpoint(rate))), ..Self::default() };
    }

    pub fn begin_probe(&mut self, now: Duration) {
        (self.probe_time, self.page_touch_count) = (now, 0);
    }

    /// Records a touch that returns one page. The chunk has at least the rate at which those arrive.
    pub fn record_page_touch(&mut self, now: Duration) {
        self.page_touch_count = self.page_touch_count.saturating_add(1);
        if self.page_touch_count >= MIN_PAGE_TOUCH_COUNT {
            let duration = now.saturating_sub(self.probe_time).max(Duration::from_micros(1));
            let rate = f64::from(self.page_touch_count - 1) / duration.as_secs_f64();
            self.rate = Some(self.get_rate().max(rate));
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

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_rate(microseconds: [u64; 4]) -> TouchMeter {
        let mut meter = TouchMeter::default();
        microseconds.into_iter().for_each(|count| meter.record_touch(Duration::from_micros(count)));
        meter
    }

    #[test]
    fn one_sample_that_includes_a_wait_does_not_lower_the_rate() {
        assert_eq!(measure_rate([20_000, 100, 400, 100]).get_rate(), 2000.0);
        assert_eq!(measure_rate([100, 100, 400, 400]).get_rate(), 2000.0);
    }

    #[test]
    fn touches_of_single_pages_raise_the_rate_and_never_lower_it() {
        for (interval_microseconds, expected_rate) in [(500, 1980.0), (50_000, 100.0)] {
            let mut meter = measure_rate([5000; 4]);
            meter.begin_probe(Duration::ZERO);
            (1..=100).for_each(|number| {
                meter.record_page_touch(Duration::from_micros(number * interval_microseconds))
            });
            assert_eq!(meter.get_rate().round(), expected_rate);
        }
    }
}
