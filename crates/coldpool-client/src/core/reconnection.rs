//! When the client tries to connect, and how long its callers wait for that.

use std::time::{Duration, Instant};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
/// A refusal is unlikely to end soon, and the service logs each one.
const REFUSED_RECONNECT_INTERVAL: Duration = Duration::from_secs(5);
/// How long a caller waits for a service that accepted the connection. It can fall 6 s behind when
/// 2,000 VMs start at once on saturated cores.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);

/// `Waiter` is whatever the runtime needs to answer a caller.
pub struct ReconnectionSchedule<Waiter> {
    next_attempt_time: Instant,
    has_unpooled_memory: bool,
    /// Each with its deadline.
    waiters: Vec<(Waiter, Instant)>,
}

impl<Waiter> ReconnectionSchedule<Waiter> {
    /// The first attempt is due at once.
    pub fn new(now: Instant) -> Self {
        Self { next_attempt_time: now, has_unpooled_memory: false, waiters: Vec::new() }
    }

    pub fn has_unpooled_memory(&self) -> bool {
        self.has_unpooled_memory
    }

    /// A service that has refused the VM for lack of memory accepts it once it has unpooled memory.
    pub fn set_unpooled_memory(&mut self, has_unpooled_memory: bool, now: Instant) {
        if !std::mem::replace(&mut self.has_unpooled_memory, has_unpooled_memory) && has_unpooled_memory {
            self.next_attempt_time = self.next_attempt_time.min(now + RECONNECT_INTERVAL);
        }
    }

    pub fn request_attempt(&mut self, now: Instant) {
        self.next_attempt_time = now;
    }

    /// Returns whether an attempt is due, and then schedules the next.
    pub fn begin_attempt(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_attempt_time;
        if is_due {
            self.next_attempt_time = now + RECONNECT_INTERVAL;
        }
        is_due
    }

    pub fn record_refusal(&mut self, now: Instant) {
        self.next_attempt_time = now + REFUSED_RECONNECT_INTERVAL;
    }

    pub fn add_waiter(&mut self, waiter: Waiter, now: Instant) {
        self.request_attempt(now);
        self.waiters.push((waiter, now + HANDSHAKE_TIMEOUT));
    }

    pub fn take_waiters(&mut self) -> impl Iterator<Item = Waiter> {
        self.waiters.drain(..).map(|(waiter, _)| waiter)
    }

    pub fn take_expired_waiters(&mut self, now: Instant) -> impl Iterator<Item = Waiter> {
        self.waiters.extract_if(.., move |(_, deadline)| *deadline <= now).map(|(waiter, _)| waiter)
    }

    /// No attempt is made while the client `has_connection`, whether established or not.
    pub fn get_next_deadline(&self, has_connection: bool) -> Option<Instant> {
        let attempt_time = (!has_connection).then_some(self.next_attempt_time);
        self.waiters.iter().map(|(_, deadline)| *deadline).chain(attempt_time).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_delays_the_next_attempt_until_the_vm_gets_unpooled_memory_or_a_caller() {
        let now = Instant::now();
        let mut schedule = ReconnectionSchedule::new(now);
        assert!(schedule.begin_attempt(now) && !schedule.begin_attempt(now + RECONNECT_INTERVAL / 2));
        for expected_interval in [RECONNECT_INTERVAL, REFUSED_RECONNECT_INTERVAL] {
            schedule.record_refusal(now);
            assert_eq!(schedule.get_next_deadline(false), Some(now + REFUSED_RECONNECT_INTERVAL));
            schedule.set_unpooled_memory(true, now);
            assert_eq!(schedule.get_next_deadline(false), Some(now + expected_interval));
        }
        schedule.add_waiter((), now);
        assert!(schedule.begin_attempt(now));
    }

    #[test]
    fn each_caller_waits_for_a_silent_service_until_its_own_timeout() {
        let times = [0, 1].map({
            let start_time = Instant::now();
            move |seconds| start_time + Duration::from_secs(seconds)
        });
        let mut schedule = ReconnectionSchedule::new(times[0]);
        times.into_iter().for_each(|time| schedule.add_waiter(time, time));
        for time in times {
            assert_eq!(schedule.get_next_deadline(true), Some(time + HANDSHAKE_TIMEOUT));
            assert!(schedule.take_expired_waiters(time + HANDSHAKE_TIMEOUT).eq([time]));
        }
        assert_eq!(schedule.get_next_deadline(true), None);
    }
}
