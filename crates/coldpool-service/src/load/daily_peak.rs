//! The maximum of the last day.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const DAY: Duration = Duration::from_hours(24);

/// A sample counts until 24 hours after the end of its hour, so that a daily peak is replaced before it expires.
#[derive(Serialize, Deserialize)]
pub struct DailyPeak<T> {
    /// The highest sample of each hour, with its time.
    samples: VecDeque<(Duration, T)>,
}

impl<T> Default for DailyPeak<T> {
    fn default() -> Self {
        Self { samples: VecDeque::new() }
    }
}

fn get_hour(time: Duration) -> u64 {
    time.as_secs() / 3600
}

impl<T: Copy + PartialOrd> DailyPeak<T> {
    pub fn remove_expired_samples(&mut self, now: Duration) {
        self.samples.retain(|(time, _)| get_hour(*time + DAY) >= get_hour(now));
    }

    pub fn add_sample(&mut self, now: Duration, value: T) {
        match self.samples.back_mut().filter(|(time, _)| get_hour(*time) == get_hour(now)) {
            Some(sample) if value >= sample.1 => *sample = (now, value),
            Some(_) => {}
            None => self.samples.push_back((now, value)),
        }
    }

    /// The highest sample and its time.
    pub fn find_peak(&self) -> Option<(Duration, T)> {
        self.samples.iter().copied().reduce(|peak, sample| if sample.1 >= peak.1 { sample } else { peak })
    }

    pub fn find_peak_value(&self) -> Option<T> {
        self.find_peak().map(|(_, value)| value)
    }
}
