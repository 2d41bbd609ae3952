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
/// Those sleeps only add load once faults saturate the cores or this thread. A sleep that ends this late is a sign
/// of that: one in five does then, against one in twenty in a storm and one in fifty beside CPU-bound threads.
const MAX_LATENESS: Duration = Duration::from_micros(150);
/// What a late sleep adds to the saturation score. A refault within [`SPIN_DURATION`] of the last events adds 1,
/// and a punctual sleep subtracts 1.
const LATE_SLEEP_SCORE: usize = 8;
const MAX_SATURATION_SCORE: usize = 32;
/// The number of refaults that get no timeouts whenever the score reaches its maximum.
const BACKOFF_REFAULT_COUNT: usize = 256;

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
    saturation_score: usize,
    backoff_count: usize,
}

impl WaitPolicy {
    pub fn new(now: Instant) -> Self {
        Self {
            idle_since: now,
            should_spin: false,
            remaining_timeouts: &[],
            sleep_end_time: None,
            saturation_score: 0,
            backoff_count: 0,
        }
    }

    /// Records events that were handled from `start` to `end`.
    pub fn record_events(&mut self, start: Instant, end: Instant, has_refault: bool) {
        self.finish_sleep(start);
        let is_close = start < self.idle_since + SPIN_DURATION;
        self.should_spin = is_close;
        self.remaining_timeouts = &[];
        if has_refault && self.backoff_count > 0 {
            self.backoff_count -= 1;
        } else if has_refault {
            self.remaining_timeouts = &REFAULT_TIMEOUTS;
            if is_close {
                self.raise_saturation_score(1);
            }
        }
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
        match self.sleep_end_time.take().and_then(|time| now.checked_duration_since(time)) {
            Some(lateness) if lateness > MAX_LATENESS => self.raise_saturation_score(LATE_SLEEP_SCORE),
            Some(_) => self.saturation_score = self.saturation_score.saturating_sub(1),
            None => {}
        }
    }

    /// The score outlasts a backoff, so that one more sign of saturation starts the next.
    fn raise_saturation_score(&mut self, increment: usize) {
        self.saturation_score = (self.saturation_score + increment).min(MAX_SATURATION_SCORE);
        if self.saturation_score == MAX_SATURATION_SCORE {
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
        let now = now + SPIN_DURATION;
        policy.record_events(now, now, true);
        assert_eq!(REFAULT_TIMEOUTS.map(|_| policy.take_next_wait(now)), REFAULT_TIMEOUTS.map(Wait::Sleep));
        assert_eq!(policy.take_next_wait(now), Wait::Idle);
    }

    /// Runs 1,000 refaults, 10 ms apart, and returns how many were followed by a sleep.
    /// One sleep in `late_sleep_period` ends late.
    fn count_refaults_with_sleeps(policy: &mut WaitPolicy, late_sleep_period: usize) -> usize {
        let mut sleep_count = 0;
        let mut run_refault = || {
            let mut now = policy.idle_since + Duration::from_millis(10);
            policy.record_events(now, now, true);
            let previous_sleep_count = sleep_count;
            while let Wait::Sleep(timeout) = policy.take_next_wait(now) {
                sleep_count += 1;
                now += timeout
                    + if sleep_count % late_sleep_period == 0 { 2 * MAX_LATENESS } else { Duration::ZERO };
            }
            sleep_count > previous_sleep_count
        };
        (0..1000).filter(|_| run_refault()).count()
    }

    #[test]
    fn short_sleeps_are_suspended_only_while_they_are_often_late() {
        let mut policy = WaitPolicy::new(Instant::now());
        assert_eq!(count_refaults_with_sleeps(&mut policy, 20), 1000);
        assert!(count_refaults_with_sleeps(&mut policy, 5) < 50);
        assert!(count_refaults_with_sleeps(&mut policy, 20) >= 1000 - BACKOFF_REFAULT_COUNT);
    }

    #[test]
    fn long_run_of_closely_spaced_refaults_suspends_the_short_sleeps() {
        let now = Instant::now();
        let mut policy = WaitPolicy::new(now);
        for refault_count in 1..1000 {
            policy.record_events(now, now, true);
            assert_eq!(
                policy.take_next_wait(now + SPIN_DURATION) == Wait::Idle,
                refault_count >= MAX_SATURATION_SCORE
            );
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
