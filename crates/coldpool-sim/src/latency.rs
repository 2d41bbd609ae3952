//! A latency histogram that can be merged and sent between processes.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Durations with a resolution of 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyDistribution(Histogram<u64>);

impl Default for LatencyDistribution {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two significant digits are supported"))
    }
}

impl LatencyDistribution {
    pub fn record(&mut self, duration: Duration) {
        let nanoseconds = u64::try_from(duration.as_nanos()).expect("a latency fits in 64 bits");
        self.0.record(nanoseconds).expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// `percentile` is between 0 and 100.
    pub fn get_percentile(&self, percentile: f64) -> Duration {
        Duration::from_nanos(self.0.value_at_percentile(percentile))
    }

    pub fn get_mean(&self) -> Duration {
        Duration::from_secs_f64(self.0.mean() / 1e9)
    }

    pub fn get_maximum(&self) -> Duration {
        Duration::from_nanos(self.0.max())
    }

    pub fn get_sample_count(&self) -> u64 {
        self.0.len()
    }
}

impl From<Vec<(u64, u64)>> for LatencyDistribution {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut distribution = Self::default();
        for (nanoseconds, count) in buckets {
            distribution.0.record_n(nanoseconds, count).expect("the histogram resizes itself");
        }
        distribution
    }
}

impl From<LatencyDistribution> for Vec<(u64, u64)> {
    fn from(distribution: LatencyDistribution) -> Self {
        distribution.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}
