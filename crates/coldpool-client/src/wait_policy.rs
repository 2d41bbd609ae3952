//! Decides how long the fault thread sleeps after its events. No I/O.
//! `journal/fault-latency.md` has the measurements behind the constants.

use std::time::{Duration, Instant};

/// After two events this close together, the thread polls for as long instead of sleeping: waking an idle
/// core costs more than a fault that decodes nothing.
const SPIN_DURATION: Duration = Duration::from_micros(100);
/// The timeouts that follow a refault. A woken guest thread that the scheduler does not pick at once waits for
/// the next tick, up to 4 ms, unless another wake-up on its core makes the scheduler pick again.
const REFAULT_TIMEOUTS: [Duration; 3] =
    [Duration::from_micros(100), Duration::from_micros(300), Duration::from_micros(600)];
/// A sleep that ends this late shows that fault threads saturate the core, and their wake-ups only add to that.
const MAX_LATENESS: Duration = Duration::from_micros(400);
/// The number of refaults that then get no timeouts.
const BACKOFF_REFAULT_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Spin,
    Sleep(Duration),
    Idle,
}

pub struct WaitPolicy {
    /// When the last events had been handled.
    idle_since: Instant,
    should_spin: bool,
    remaining_timeouts: &'static [Duration],
    /// When the present sleep should end.
    sleep_end_time: Option<Instant>,
    backoff_count: usize,
}

impl WaitPolicy {
    pub fn new(now: Instant) -> Self {
        Self {
            idle_since: now,
            should_spin: false,
            remaining_timeouts: &[],
            sleep_end_time: None,
            backoff_count: 0,
        }
    }

    /// Records events that were handled from `start` to `end`.
    pub fn record_events(&mut self, start: Instant, end: Instant, has_refault: bool) {
        self.finish_sleep(start);
        self.should_spin = !has_refault && start < self.idle_since + SPIN_DURATION;
        self.remaining_timeouts =
            if has_refault && self.backoff_count == 0 { &REFAULT_TIMEOUTS } else { &[] };
        self.backoff_count = self.backoff_count.saturating_sub(has_refault.into());
        self.idle_since = end;
    }

    pub fn take_next_wait(&mut self, now: Instant) -> Wait {
        self.finish_sleep(now);
        if self.should_spin && now < self.idle_since + SPIN_DURATION {
            return Wait::Spin;
        }
        let timeout = self.remaining_timeouts.split_off_first().copied();
        self.sleep_end_time = timeout.map(|timeout| now + timeout);
        timeout.map_or(Wait::Idle, Wait::Sleep)
    }

    fn finish_sleep(&mut self, now: Instant) {
        if self.sleep_end_time.take().is_some_and(|time| now > time + MAX_LATENESS) {
            (self.remaining_timeouts, self.backoff_count) = (&[], BACKOFF_REFAULT_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refault_is_followed_by_a_bounded_number_of_short_sleeps() {
        let now = Instant::now();
        let mut policy = WaitPolicy::new(now);
        policy.record_events(now, now, true);
        assert_eq!(REFAULT_TIMEOUTS.map(|_| policy.take_next_wait(now)), REFAULT_TIMEOUTS.map(Wait::Sleep));
        assert_eq!(policy.take_next_wait(now), Wait::Idle);
    }

    #[test]
    fn late_wake_up_suspends_the_short_sleeps() {
        let start = Instant::now();
        let mut policy = WaitPolicy::new(start);
        policy.record_events(start, start, true);
        assert_eq!(policy.take_next_wait(start), Wait::Sleep(REFAULT_TIMEOUTS[0]));
        let now = start + 2 * MAX_LATENESS;
        assert_eq!(policy.take_next_wait(now), Wait::Idle);
        for refault_index in 0..=BACKOFF_REFAULT_COUNT {
            policy.record_events(now, now, true);
            assert_eq!(policy.take_next_wait(now) == Wait::Idle, refault_index < BACKOFF_REFAULT_COUNT);
        }
    }

    #[test]
    fn only_closely_spaced_events_start_a_bounded_spin() {
        let start = Instant::now();
        let mut policy = WaitPolicy::new(start);
        let now = start + 2 * SPIN_DURATION;
        policy.record_events(now, now, false);
        assert_eq!(policy.take_next_wait(now), Wait::Idle);
        policy.record_events(now, now, false);
        assert_eq!(policy.take_next_wait(now), Wait::Spin);
        assert_eq!(policy.take_next_wait(now + SPIN_DURATION), Wait::Idle);
    }
}
