//! Tells a burst of faults from faults that overlap by chance. Only a burst repays polling, an early read or another
//! worker. `journal/fault-cost.md` has the measurements.

use std::time::Duration;

/// A fault that arrives within this time after the previous one was resolved continues a burst.
pub const MAX_BURST_GAP: Duration = Duration::from_micros(100);
const MIN_BURST_LENGTH: usize = 3;
/// A poll that takes longer has given the core to another thread.
const MAX_POLL_DURATION: Duration = Duration::from_micros(15);
/// After that, the worker sleeps through so many waits. Waking it costs little on a core that is not idle.
const POLL_BACKOFF_COUNT: usize = 64;

#[derive(Default)]
pub struct FaultPacing {
    burst_length: usize,
    remaining_backoff_count: usize,
}

impl FaultPacing {
    /// Records that the worker had no fault for `gap`.
    pub fn record_gap(&mut self, gap: Duration) {
        self.burst_length = if gap < MAX_BURST_GAP { self.burst_length + 1 } else { 0 };
    }

    pub fn is_in_burst(&self) -> bool {
        self.burst_length >= MIN_BURST_LENGTH
    }

    /// Returns whether the worker should poll for the next fault before it sleeps.
    pub fn begin_wait(&mut self) -> bool {
        let remaining_count = self.remaining_backoff_count;
        self.remaining_backoff_count = remaining_count.saturating_sub(1);
        self.is_in_burst() && remaining_count == 0
    }

    /// Records a poll that found nothing and yielded the core. Returns whether to poll again.
    pub fn record_poll(&mut self, duration: Duration) -> bool {
        if duration > MAX_POLL_DURATION {
            self.remaining_backoff_count = POLL_BACKOFF_COUNT;
        }
        self.remaining_backoff_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_polls_only_in_a_burst_and_on_a_core_of_its_own() {
        let mut pacing = FaultPacing::default();
        for gap in [Duration::ZERO, Duration::ZERO, MAX_BURST_GAP].into_iter().cycle().take(30) {
            pacing.record_gap(gap);
            assert!(!pacing.is_in_burst() && !pacing.begin_wait());
        }
        (0..MIN_BURST_LENGTH).for_each(|_| pacing.record_gap(MAX_BURST_GAP / 2));
        assert!(pacing.begin_wait() && pacing.record_poll(MAX_POLL_DURATION));
        assert!(!pacing.record_poll(2 * MAX_POLL_DURATION));
        assert_eq!((0..).find(|_| pacing.begin_wait()), Some(POLL_BACKOFF_COUNT));
    }
}
