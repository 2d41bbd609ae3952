//! The faults that wait for memory. They have no timeout, because their pages are intact.

use std::time::{Duration, Instant};

use crate::fault::Fault;

#[derive(Default)]
pub struct MemoryWaiters {
    /// In the order of their arrival.
    faults: Vec<Fault>,
    /// Set from the first fault until [`Self::end_wait_if_empty`].
    start_time: Option<Instant>,
    past_wait_duration: Duration,
}

impl MemoryWaiters {
    /// Adds `fault`, and returns when it first began to wait. Returns `None` if a fault on its page waits already.
    pub(super) fn add_fault(&mut self, mut fault: Fault, now: Instant) -> Option<Instant> {
        if self.faults.iter().any(|other| other.address == fault.address) {
            return None;
        }
        fault.wait_start_time.get_or_insert(now);
        self.faults.push(fault);
        self.start_time.get_or_insert(now);
        fault.wait_start_time
    }

    pub(super) fn get_faults(&self) -> &[Fault] {
        &self.faults
    }

    pub(super) fn take_faults(&mut self, mut predicate: impl FnMut(&Fault) -> bool) -> Vec<Fault> {
        self.faults.extract_if(.., |fault| predicate(fault)).collect()
    }

    /// Returns whether no fault is left.
    pub(super) fn end_wait_if_empty(&mut self, now: Instant) -> bool {
        if self.faults.is_empty() {
            (self.past_wait_duration, self.start_time) = (self.get_total_duration(now), None);
        }
        self.faults.is_empty()
    }

    pub fn is_waiting(&self) -> bool {
        self.start_time.is_some()
    }

    /// Since when at least one fault has been waiting.
    pub fn get_start_time(&self) -> Option<Instant> {
        self.start_time
    }

    /// When the fault that has waited for the longest time began to wait.
    pub fn get_oldest_start_time(&self) -> Option<Instant> {
        self.faults.iter().filter_map(|fault| fault.wait_start_time).min()
    }

    /// The total time for which at least one fault has waited.
    pub fn get_total_duration(&self, now: Instant) -> Duration {
        self.past_wait_duration + self.start_time.map_or(Duration::ZERO, |time| now - time)
    }
}
