//! The times of compaction that follow the VMs' idle threshold, as those of their reclaim policy do.
//!
//! The other times of compaction are those of messages and of CPU work, which no threshold shortens.

use std::time::Duration;

use crate::core::Context;
use crate::core::registry::ScopeKey;

/// The constants of compaction assume this idle threshold, which is the default of `coldpool run`.
const REFERENCE_THRESHOLD: Duration = Duration::from_secs(120);
/// Most of the pages that return at all do so within this many idle thresholds of their eviction.
const SETTLE_AGE_THRESHOLDS: f64 = 2.5;
/// The service learns of refaults through reports, so a shorter time could not tell a burst of them from a pause.
const MIN_SCALED_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct TimeScale {
    /// `None` if the VMs do not track idle pages.
    idle_threshold: Option<Duration>,
    settle_after: Duration,
}

impl TimeScale {
    /// A shared scope has the shortest threshold among the oldest holders of its segments.
    pub fn new(scope: ScopeKey, Context { store, registry, config, .. }: &Context) -> Self {
        let get_threshold_ms = |client| {
            let report = registry.get_clients().get(client)?.report.as_ref()?;
            report.policy.idle_threshold_ms.filter(|threshold_ms| *threshold_ms > 0)
        };
        let threshold_ms = match &scope {
            ScopeKey::Private(owner) => get_threshold_ms(owner),
            ScopeKey::Shared(_) => store
                .iterate_segments(scope)
                .filter_map(|(_, segment)| get_threshold_ms(segment.holders.first()?))
                .min(),
        };
        Self {
            idle_threshold: threshold_ms.map(|threshold_ms| Duration::from_millis(threshold_ms.into())),
            settle_after: config.settle_after,
        }
    }

    /// The age at which pages move to the dense tier. A `settle_after` above the default holds at the reference threshold.
    pub fn get_settle_age(self) -> Duration {
        let threshold_count =
            self.settle_after.div_duration_f64(REFERENCE_THRESHOLD).max(SETTLE_AGE_THRESHOLDS);
        let get_age =
            |threshold: Duration| Duration::try_from_secs_f64(threshold.as_secs_f64() * threshold_count).ok();
        let age = self.idle_threshold.and_then(get_age);
        self.settle_after.min(age.map_or(Duration::MAX, |age| age.max(MIN_SCALED_DURATION)))
    }

    pub fn get_idle_threshold(self) -> Duration {
        self.idle_threshold.unwrap_or(REFERENCE_THRESHOLD).max(MIN_SCALED_DURATION)
    }

    /// How many times as fast as at the reference threshold the VMs' pages come and go; at least 1.
    pub fn get_speed(self) -> f64 {
        self.idle_threshold.map_or(1.0, |threshold| REFERENCE_THRESHOLD.div_duration_f64(threshold).max(1.0))
    }

    /// Converts a `duration` that is meant for the reference threshold. It never grows.
    pub fn scale_duration(self, duration: Duration) -> Duration {
        duration.div_f64(self.get_speed()).max(MIN_SCALED_DURATION).min(duration)
    }
}
