//! The faults that were read and are not resolved yet.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;
use smallvec::SmallVec;

use crate::addresses::{Addresses, get_page_range};
use crate::fault::Fault;
use crate::page_state::PageState;

/// An upper estimate of the time that the kernel takes to drop a discarded page.
const PAGE_DISCARD_DURATION: Duration = Duration::from_micros(2);

/// The pages that a task will map and wake, and the state for which it was planned.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Claim {
    pub addresses: Addresses,
    pub state: PageState,
}

#[derive(Default)]
pub struct FaultQueue {
    pending: VecDeque<Fault>,
    /// Faults on spilled pages. They have workers of their own, so that no other fault waits for the disk.
    disk: VecDeque<Fault>,
    active: Vec<Claim>,
    /// Faults that could not be resolved, and when to wake them. A thread faults again if it still needs the
    /// page. Resolving it later instead could restore a page that has been evicted since.
    deferred: Vec<(Fault, Instant)>,
    /// The total time from the events of those faults until they were woken.
    deferred_duration: Duration,

    /// Ranges whose waiters are woken when the lock is released.
    ready: SmallVec<[Addresses; 4]>,
    /// Until then a discard may hold the mmap lock. A new thread would queue for it, and every woken guest
    /// thread behind that.
    discard_end_time: Option<Instant>,
}

/// The outstanding faults of one shard, or of several.
#[derive(Clone, Copy, Default)]
pub struct FaultSummary {
    pub pending_count: usize,
    /// The tasks in progress that need no disk.
    pub task_count: usize,
    pub queued_disk_count: usize,
    pub disk_task_count: usize,
    /// When the first deferred fault must be woken.
    pub wake_time: Option<Instant>,
    discard_end_time: Option<Instant>,
}

impl FaultSummary {
    pub fn merge(self, other: Self) -> Self {
        Self {
            pending_count: self.pending_count + other.pending_count,
            task_count: self.task_count + other.task_count,
            queued_disk_count: self.queued_disk_count + other.queued_disk_count,
            disk_task_count: self.disk_task_count + other.disk_task_count,
            wake_time: self.wake_time.into_iter().chain(other.wake_time).min(),
            discard_end_time: self.discard_end_time.max(other.discard_end_time),
        }
    }

    /// The faults that are queued or in progress: those that need no disk, and those that do.
    pub fn count_outstanding(&self) -> [usize; 2] {
        [self.pending_count + self.task_count, self.queued_disk_count + self.disk_task_count]
    }

    /// Whether a fault is queued while one of `worker_count` fault workers has no task.
    pub fn has_spare_faults(&self, worker_count: usize) -> bool {
        self.pending_count > 0 && self.task_count < worker_count
    }

    /// Whether a fault worker has something to do at `now` without a new event.
    pub fn has_due_faults(&self, now: Instant) -> bool {
        self.pending_count > 0 || self.wake_time.is_some_and(|time| time <= now)
    }

    pub fn may_be_discarding(&self, now: Instant) -> bool {
        self.discard_end_time.is_some_and(|time| now < time)
    }
}

impl FaultQueue {
    pub fn get_summary(&self) -> FaultSummary {
        let disk_task_count =
            self.active.iter().filter(|claim| matches!(claim.state, PageState::Spilled(_))).count();
        FaultSummary {
            pending_count: self.pending.len(),
            task_count: self.active.len() - disk_task_count,
            queued_disk_count: self.disk.len(),
            disk_task_count,
            wake_time: self.deferred.iter().map(|(_, wake_time)| *wake_time).min(),
            discard_end_time: self.discard_end_time,
        }
    }

    pub fn has_pending_faults(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Whether a fault on the page at `address` is queued or in progress.
    pub fn is_outstanding(&self, address: usize) -> bool {
        self.pending.iter().chain(&self.disk).any(|fault| fault.address == address)
            || self.active.iter().any(|claim| claim.addresses.contains(&address))
            || self.deferred.iter().any(|(fault, _)| fault.address == address)
    }

    /// Wakes the waiters of `addresses` once the lock is released.
    pub fn mark_ready(&mut self, addresses: Addresses) {
        self.ready.push(addresses);
    }

    /// Queues `fault`, which has waited for memory, before all others. That wait is not part of its latency.
    pub fn resume_fault(&mut self, fault: Fault) {
        self.pending.push_front(Fault { event_time: Instant::now(), may_block: false, ..fault });
    }

    /// Gives the faults on spilled pages to the other workers, because no disk worker could be started.
    pub fn requeue_disk_faults(&mut self) {
        self.pending.extend(self.disk.drain(..));
    }

    pub(super) fn record_discard(&mut self, addresses: &Addresses, event_time: Instant) {
        let duration = PAGE_DISCARD_DURATION.mul_f64((addresses.len() / PAGE_SIZE) as f64);
        self.discard_end_time = self.discard_end_time.max(Some(event_time + duration));
    }

    pub(super) fn push_fault(&mut self, fault: Fault) {
        self.pending.push_back(fault);
    }

    pub fn pop_fault(&mut self) -> Option<Fault> {
        self.pending.pop_front()
    }

    pub(super) fn push_disk_fault(&mut self, fault: Fault) {
        if self.disk.iter().all(|queued| queued.address != fault.address) {
            self.disk.push_back(Fault { may_block: true, ..fault });
        }
    }

    pub fn pop_disk_fault(&mut self) -> Option<Fault> {
        self.disk.pop_front()
    }

    /// Whether a task will map the page at `address`, which has `state`, and wake its waiters.
    pub fn is_claimed(&self, address: usize, state: PageState) -> bool {
        self.active.iter().any(|claim| claim.addresses.contains(&address) && claim.state == state)
    }

    pub(super) fn add_claim(&mut self, claim: Claim) {
        self.active.push(claim);
    }

    pub(super) fn remove_claim(&mut self, claim: &Claim) {
        self.active.retain(|other| other != claim);
    }

    /// Leaves `fault` unresolved, and wakes its thread at `wake_time`.
    pub fn defer_fault(&mut self, fault: Fault, wake_time: Instant) {
        self.deferred.push((fault, wake_time));
    }

    /// Wakes the deferred faults for whose address and wake time `should_wake` holds.
    pub fn wake_deferred_faults(&mut self, mut should_wake: impl FnMut(usize, Instant) -> bool) {
        for (fault, _) in self.deferred.extract_if(.., |(fault, time)| should_wake(fault.address, *time)) {
            self.deferred_duration += fault.event_time.elapsed();
            self.ready.push(get_page_range(fault.address));
        }
    }

    pub fn get_deferred_duration(&self) -> Duration {
        self.deferred_duration
    }

    /// Returns the ranges whose waiters must repeat their access.
    pub fn take_ready_ranges(&mut self) -> SmallVec<[Addresses; 4]> {
        std::mem::take(&mut self.ready)
    }
}
