//! Chooses the next owner of the pin reserve.
//!
//! Threads get it in FIFO order. Those that may pin a part of it overtake the head of the queue, for a bounded time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use super::pinned_pages::PinTracker;
use crate::fault::{Fault, PROTECTED_FAULT_COUNT};
use crate::page_state::Access;

/// How long a thread that may have pinned an earlier owner's buffer again waits. That transfer may only be in flight.
const REUSE_DELAY: Duration = Duration::from_millis(50);
/// How long a reserve that is partly pinned waits to be refilled, before it goes to any thread.
const REFILL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the head of the queue can be overtaken while half of the reserve, which holds one request, is free.
const OVERTAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same with less, when its transfer may have to exceed the allowance.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Limit on the threads in the queue that have no waiting fault.
const MAX_QUEUE_LENGTH: usize = 4096;
/// Limit on [`OwnerQueue::vcpu_thread_ids`].
const MAX_VCPU_COUNT: usize = 1024;

#[derive(Clone, Copy)]
pub struct ReserveSpace {
    pub total_bytes: usize,
    pub unused_bytes: usize,
}

impl ReserveSpace {
    pub fn is_half_free(self) -> bool {
        2 * self.unused_bytes >= self.total_bytes
    }
}

/// The threads that have waited for memory since they last owned the reserve.
///
/// The order of the faults would not do: a transfer that gets one spilled page's memory faults again, behind all others.
#[derive(Default)]
pub struct OwnerQueue {
    sequence_numbers: BTreeMap<usize, u64>,
    next_sequence_number: u64,
    /// When a transfer at the head of the queue last got the reserve.
    head_selection_time: Option<Instant>,
    /// Another transfer has got it since.
    is_head_overtaken: bool,
    /// Threads that have pinned nothing in a whole turn. They get every other turn, which costs no transfer its memory.
    vcpu_thread_ids: Vec<usize>,
    was_vcpu_owner: bool,
    /// Threads that have faulted on an owner's pages. They may pin part of the reserve, so they own it next.
    overlapping_thread_ids: Vec<usize>,
    /// When an owner last lost the reserve while it had pinned pages.
    release_time: Option<Instant>,
}

impl OwnerQueue {
    /// Appends `thread_id`, unless it is queued already.
    pub fn add_thread(&mut self, thread_id: usize, waiting_faults: &[Fault]) {
        if self.sequence_numbers.len() >= MAX_QUEUE_LENGTH + waiting_faults.len() {
            self.sequence_numbers.retain(|id, _| waiting_faults.iter().any(|fault| fault.thread_id == *id));
        }
        self.sequence_numbers.entry(thread_id).or_insert(self.next_sequence_number);
        self.next_sequence_number += 1;
    }

    pub fn set_vcpu(&mut self, thread_id: usize, is_vcpu: bool) {
        self.vcpu_thread_ids.retain(|other| *other != thread_id);
        if is_vcpu {
            self.vcpu_thread_ids.insert(0, thread_id);
            self.vcpu_thread_ids.truncate(MAX_VCPU_COUNT);
        }
    }

    /// KVM resolves a vCPU's asynchronous faults in threads of the kernel.
    pub fn is_vcpu_fault(&self, fault: &Fault) -> bool {
        fault.access == Access::ReadOrWrite || self.vcpu_thread_ids.contains(&fault.thread_id)
    }

    pub fn record_overlap(&mut self, thread_id: usize) {
        if !self.overlapping_thread_ids.contains(&thread_id) {
            self.overlapping_thread_ids.push(thread_id);
        }
    }

    pub fn has_overlapping_threads(&self) -> bool {
        !self.overlapping_thread_ids.is_empty()
    }

    pub fn record_release_with_pins(&mut self, now: Instant) {
        self.release_time = Some(now);
    }

    /// Forgets who may pin the reserve, which is entirely free.
    pub fn forget_pins(&mut self) {
        (self.overlapping_thread_ids, self.release_time) = Default::default();
    }

    /// Returns the fault of the next owner, which leaves the queue.
    pub fn dequeue_owner(
        &mut self,
        waiting_faults: &[Fault],
        pins: &mut PinTracker,
        space: ReserveSpace,
        now: Instant,
    ) -> Option<Fault> {
        let mut faults = waiting_faults.to_vec();
        faults.sort_by_key(|fault| self.sequence_numbers.get(&fault.thread_id).unwrap_or(&u64::MAX));
        let (vcpus, transfers): (Vec<_>, Vec<_>) = faults.iter().partition(|fault| self.is_vcpu_fault(fault));
        let may_precede_transfer = |fault: &&Fault| {
            let is_starved = fault.wait_start_time.is_some_and(|time| time + STARVATION_TIMEOUT <= now);
            !self.was_vcpu_owner && (is_starved || space.unused_bytes >= PROTECTED_FAULT_COUNT * PAGE_SIZE)
        };
        let fault = *(vcpus.first().filter(may_precede_transfer))
            .or_else(|| self.find_next_transfer(&transfers, pins, space, now))
            .or(vcpus.first())?;
        pins.record_owner(fault.thread_id, &transfers, now);
        self.sequence_numbers.remove(&fault.thread_id);
        self.overlapping_thread_ids.retain(|other| *other != fault.thread_id);
        self.was_vcpu_owner = self.is_vcpu_fault(&fault);
        if !self.was_vcpu_owner {
            self.is_head_overtaken = transfers[0].thread_id != fault.thread_id;
            if !self.is_head_overtaken || self.head_selection_time.is_none() {
                self.head_selection_time = Some(now);
            }
        }
        Some(fault)
    }

    /// A new transfer should begin only with a whole reserve. Otherwise it could pin the rest, and finish no more than
    /// the transfers that hold the other part. `transfers` is in the order of the queue.
    fn find_next_transfer<'a>(
        &self,
        transfers: &'a [Fault],
        pins: &PinTracker,
        space: ReserveSpace,
        now: Instant,
    ) -> Option<&'a Fault> {
        let head = transfers.first();
        if self.is_head_due(space, now) {
            return head;
        }
        let find_fault = |thread_id: &usize| transfers.iter().find(|fault| fault.thread_id == *thread_id);
        if let Some(fault) = self.overlapping_thread_ids.iter().find_map(find_fault) {
            return Some(fault);
        }
        let Some(oldest_pin_time) = pins.get_oldest_pin_time() else { return head };
        // A thread that has waited since before the pins cannot have made them.
        let may_hold_pins = |fault: &Fault, delay: Duration| {
            let is_later = |time| time > oldest_pin_time && time + delay <= now;
            pins.has_pins(fault.thread_id) || fault.wait_start_time.is_some_and(is_later)
        };
        let adjacent_holder = (transfers.iter())
            .find(|fault| may_hold_pins(fault, Duration::ZERO) && pins.has_pin_before(fault.address));
        let successor_ids = pins.list_successors(transfers);
        let mut candidates = transfers.iter().filter(|fault| may_hold_pins(fault, REUSE_DELAY));
        let probable_holder = adjacent_holder
            .or_else(|| candidates.clone().find(|fault| successor_ids.contains(&fault.thread_id)));
        // A fault on a page that was staged after its pin is probably the first of its transfer.
        let mut holders = candidates.clone().filter(|fault| !pins.was_unpinned(fault.address));
        if space.unused_bytes >= space.total_bytes {
            // The longer a pin lasts, the more threads appear to hold it.
            let holder = probable_holder.or_else(|| holders.find(|fault| pins.has_pins(fault.thread_id)));
            return holder.filter(|_| !self.is_head_overtaken).or(head);
        }
        let has_timed_out = self.release_time.is_none_or(|time| time + REFILL_TIMEOUT <= now);
        probable_holder.or(holders.next()).or(candidates.next().or(head).filter(|_| has_timed_out))
    }

    /// Whether the head of the queue may be overtaken no longer.
    pub fn is_head_due(&self, space: ReserveSpace, now: Instant) -> bool {
        let timeout = if space.is_half_free() { OVERTAKE_TIMEOUT } else { STARVATION_TIMEOUT };
        self.is_head_overtaken && self.head_selection_time.is_some_and(|time| time + timeout <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::addresses::CHUNK_SIZE;

    const RESERVE_BYTES: usize = 4 << 20;

    fn create_waiter(thread_id: usize, address: usize, time: Instant) -> Fault {
        Fault { wait_start_time: Some(time), ..Fault::new(address, thread_id, Access::Read, time) }
    }

    fn create_queue(faults: &[Fault]) -> OwnerQueue {
        let mut queue = OwnerQueue::default();
        faults.iter().for_each(|fault| queue.add_thread(fault.thread_id, faults));
        queue
    }

    #[test]
    fn thread_that_reuses_a_pinned_buffer_precedes_new_transfers() {
        for is_contiguous in [true, false] {
            let start_time = Instant::now();
            let get_time = |microseconds| start_time + Duration::from_micros(microseconds);
            let holder_page = usize::from(!is_contiguous) * CHUNK_SIZE + PAGE_SIZE;
            let mut pins = PinTracker::default();
            pins.record_pin(1, 0, start_time);
            // An earlier transfer has returned this page, and another thread begins to wait during the pin.
            pins.record_unpinned_page(holder_page);
            if !is_contiguous {
                pins.record_pin(1, 0, get_time(2));
            }
            let faults = [(2, 2 * CHUNK_SIZE, 1), (3, holder_page, 3), (4, 3 * CHUNK_SIZE, 4)]
                .map(|(thread_id, address, time)| create_waiter(thread_id, address, get_time(time)));
            let space = ReserveSpace { total_bytes: RESERVE_BYTES, unused_bytes: 1 << 20 };
            let owner =
                create_queue(&faults).dequeue_owner(&faults, &mut pins, space, get_time(5) + REUSE_DELAY);
            assert_eq!(owner.unwrap().thread_id, 3);
        }
    }

    #[test]
    fn holder_of_pins_overtakes_each_waiter_for_a_bounded_time() {
        const HOLDER_ID: usize = 4;
        for (unused_bytes, timeout) in [(3 << 20, OVERTAKE_TIMEOUT), (1 << 20, STARVATION_TIMEOUT)] {
            let mut now = Instant::now();
            let faults = [1, 2, 3, HOLDER_ID].map(|id| create_waiter(id, id * CHUNK_SIZE, now));
            let (mut queue, mut pins) = (create_queue(&faults), PinTracker::default());
            let space = ReserveSpace { total_bytes: RESERVE_BYTES, unused_bytes };
            now += Duration::from_micros(1);
            pins.record_pin(HOLDER_ID, 0, now);
            for thread_id in 1..HOLDER_ID {
                let mut select_owner =
                    |time| queue.dequeue_owner(&faults, &mut pins, space, time).unwrap().thread_id;
                assert_eq!([select_owner(now), select_owner(now + timeout / 2)], [HOLDER_ID; 2]);
                now += timeout;
                assert_eq!(select_owner(now), thread_id);
            }
        }
    }
}
