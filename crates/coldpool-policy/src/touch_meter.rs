//! Estimates a chunk's touches per second from the times for which its pages stay staged until the first touch.

use std::time::Duration;

/// A measurement ends after this many touches, or after the time that they would take at the relevant rate.
pub const MEASURED_TOUCH_COUNT: u8 = 4;
/// A touch that had less than this probability of coming so soon shows that the rate has risen.
const OUTDATED_PROBABILITY: f32 = 0.05;
/// Above this rate, a whole probe can be shorter than a vCPU's wait for a core.
const MIN_DOUBTFUL_RATE: f64 = 50.0;

/// Each `relevant_rate` is the touches per second below which the exact rate does not matter.
#[derive(Clone, Default)]
pub struct TouchMeter {
    touch_count: u8,
    staged_seconds: f32,
    /// The longest sample of the measurement, and the second longest.
    longest_seconds: [f32; 2],
    rate: Option<f32>,
    /// The samples cover only some pages, and so can only raise the rate.
    is_verifying: bool,
    /// The latest measurement was one touch, which may have been the first of a guest that has just become busy.
    is_single_sample: bool,
}

impl TouchMeter {
    /// The time in the staging area after which a measurement ends.
    pub fn get_timeout(relevant_rate: f32) -> Duration {
        Duration::from_secs_f32(f32::from(MEASURED_TOUCH_COUNT) / relevant_rate)
    }

    /// `staged_duration` is that of a probe, multiplied by the share of the chunk's pages that it has staged.
    pub fn record_touch(&mut self, staged_duration: Duration, relevant_rate: f32) {
        let (seconds, [longest, second]) = (staged_duration.as_secs_f32().max(1e-6), self.longest_seconds);
        self.touch_count += 1;
        self.staged_seconds += seconds;
        self.longest_seconds = [longest.max(seconds), second.max(longest.min(seconds))];
        // Without the last touch, which ended the measurement, the estimate is unbiased.
        let rate = if self.touch_count == MEASURED_TOUCH_COUNT {
            // The longest sample counts as censored at the second longest, since its vCPU may have waited for a core.
            let [longest, second] = self.longest_seconds;
            f32::from(self.touch_count - 2) / (self.staged_seconds - longest + second).max(second)
        } else if self.staged_seconds >= Self::get_timeout(relevant_rate).as_secs_f32() {
            f32::from((self.touch_count - 1).max(1)) / self.staged_seconds
        } else {
            return;
        };
        let combine_rates = if self.is_verifying { f32::max } else { f32::midpoint };
        let rate = Some(combine_rates(self.rate.unwrap_or(rate), rate));
        *self =
            Self { rate, is_single_sample: self.touch_count == 1 && !self.is_verifying, ..Self::default() };
    }

    /// Whether a touch of any page after `staged_duration` contradicts the rate.
    pub fn is_outdated(&self, staged_duration: Duration, relevant_rate: f32) -> bool {
        staged_duration.as_secs_f32() * self.rate.unwrap_or(0.0).max(relevant_rate) < OUTDATED_PROBABILITY
    }

    /// Whether the chunk may be far busier than it seems. A rate probe lasts longer, and so suffers less from waits.
    pub fn is_doubtful(&self, doubts_single_sample: bool) -> bool {
        self.is_single_sample && doubts_single_sample || self.get_rate() >= MIN_DOUBTFUL_RATE
    }

    pub fn begin_verification(&mut self) {
        self.is_verifying = true;
    }

    pub fn is_verifying(&self) -> bool {
        self.is_verifying
    }

    pub fn is_measuring(&self) -> bool {
        self.touch_count > 0
    }

    pub fn get_rate(&self) -> f64 {
        self.rate.unwrap_or(0.0).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_rate(microseconds: &[u64]) -> Option<f64> {
        let mut meter = TouchMeter::default();
        microseconds.iter().for_each(|count| meter.record_touch(Duration::from_micros(*count), 10.0));
        (!meter.is_measuring()).then(|| meter.get_rate().round())
    }

    #[test]
    fn one_sample_that_includes_a_wait_does_not_lower_the_rate() {
        assert_eq!(measure_rate(&[100, 100, 400, 400]), Some(2000.0));
        assert_eq!(measure_rate(&[20_000, 100, 400, 100]), Some(2000.0));
    }

    #[test]
    fn a_rate_that_does_not_matter_takes_one_sample() {
        assert_eq!((measure_rate(&[500_000]), measure_rate(&[300_000])), (Some(2.0), None));
    }
}
