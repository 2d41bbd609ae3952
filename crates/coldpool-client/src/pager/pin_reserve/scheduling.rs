//! Chooses the next owner of the pin reserve.
//!
//! Threads get it in FIFO order. Those that may pin a part of it overtake the head of the queue, for a bounded time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::pager::Pager;
use crate::pager::faults::Fault;
use crate::pager::victims::PROTECTED_FAULT_COUNT;

/// How long a thread that may have pinned an earlier owner's buffer again waits. That transfer may only be in flight.
const REUSE_DELAY: Duration = Duration::from_millis(50);
/// How long a reserve that is partly pinned waits to be refilled, before it goes to any thread.
const REFILL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the head of the queue can be overtaken while half of the reserve, which holds one request, is free.
const OVERTAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same with less, when its transfer may need an overdraft.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Limit on the threads in the queue that have no waiting fault.
const MAX_QUEUE_LENGTH: usize = 4096;

/// The threads that have waited for memory since they last owned the reserve.
///
/// The order of the faults would not do: a transfer that gets one spilled page's memory faults again, behind all others.
#[derive(Default)]
pub struct WaitQueue {
    sequence_numbers: BTreeMap<usize, u64>,
    next_sequence_number: u64,
    /// When a transfer at the head of the queue last got the reserve.
    head_selection_time: Option<Instant>,
    /// Another transfer has got it since.
    is_head_overtaken: bool,
}

impl WaitQueue {
    /// Appends `thread_id`, unless it is queued already.
    pub fn add_thread(&mut self, thread_id: usize, waiting_faults: &[Fault]) {
        if self.sequence_numbers.len() >= MAX_QUEUE_LENGTH + waiting_faults.len() {
            self.sequence_numbers.retain(|id, _| waiting_faults.iter().any(|fault| fault.thread_id == *id));
        }
        self.sequence_numbers.entry(thread_id).or_insert(self.next_sequence_number);
        self.next_sequence_number += 1;
    }
}

impl Pager {
    /// Returns the fault of the next owner, which leaves the queue.
    pub(super) fn dequeue_next_owner(&mut self, now: Instant) -> Option<Fault> {
        let reserve = &self.pin_reserve;
        let mut faults = self.get_waiting_faults().to_vec();
        faults.sort_by_key(|fault| reserve.queue.sequence_numbers.get(&fault.thread_id).unwrap_or(&u64::MAX));
        let (vcpus, transfers): (Vec<_>, Vec<_>) =
            faults.iter().partition(|fault| reserve.is_vcpu_fault(fault));
        let may_precede_transfer = |fault: &&Fault| {
            let is_starved = fault.wait_start_time.is_some_and(|time| time + STARVATION_TIMEOUT <= now);
            !reserve.was_vcpu_owner
                && (is_starved || self.get_unused_pin_reserve() >= PROTECTED_FAULT_COUNT * PAGE_SIZE)
        };
        let fault = *(vcpus.first().filter(may_precede_transfer))
            .or_else(|| self.find_next_transfer(&transfers, now))
            .or(vcpus.first())?;
        let is_transfer = !reserve.is_vcpu_fault(&fault);
        for loan in &mut self.pin_reserve.loans {
            if loan.find_successor(&transfers) == Some(fault.thread_id) {
                loan.use_time = now;
            }
        }
        let queue = &mut self.pin_reserve.queue;
        queue.sequence_numbers.remove(&fault.thread_id);
        if is_transfer {
            queue.is_head_overtaken = transfers[0].thread_id != fault.thread_id;
            if !queue.is_head_overtaken || queue.head_selection_time.is_none() {
                queue.head_selection_time = Some(now);
            }
        }
        Some(fault)
    }

    /// A new transfer should begin only with a whole reserve. Otherwise it could pin the rest, and finish no more than
    /// the transfers that hold the other part. `transfers` is in the order of the queue.
    fn find_next_transfer<'a>(&self, transfers: &'a [Fault], now: Instant) -> Option<&'a Fault> {
        let (reserve, head) = (&self.pin_reserve, transfers.first());
        if self.is_queue_head_due(now) {
            return head;
        }
        let find_fault = |thread_id: &usize| transfers.iter().find(|fault| fault.thread_id == *thread_id);
        if let Some(fault) = reserve.overlapping_thread_ids.iter().find_map(find_fault) {
            return Some(fault);
        }
        let Some(oldest_loan) = reserve.loans.first() else { return head };
        // A thread that has waited since before the loans cannot have pinned their pages.
        let may_hold_loan = |fault: &Fault, delay: Duration| {
            let is_later = |time| time > oldest_loan.start_time && time + delay <= now;
            self.has_loan(fault.thread_id) || fault.wait_start_time.is_some_and(is_later)
        };
        let adjacent_holder = (transfers.iter())
            .find(|fault| may_hold_loan(fault, Duration::ZERO) && self.follows_loan(fault.address));
        let successor_ids: Vec<_> =
            reserve.loans.iter().filter_map(|loan| loan.find_successor(transfers)).collect();
        let mut candidates = transfers.iter().filter(|fault| may_hold_loan(fault, REUSE_DELAY));
        let probable_holder = adjacent_holder
            .or_else(|| candidates.clone().find(|fault| successor_ids.contains(&fault.thread_id)));
        // A fault on a recalled page is probably the first of its transfer.
        let mut holders =
            candidates.clone().filter(|fault| !reserve.recalled_addresses.contains(&fault.address));
        if self.get_unused_pin_reserve() >= self.get_footprint().get_pin_reserve() {
            // The longer a loan lasts, the more threads appear to hold it.
            let holder = probable_holder.or_else(|| holders.find(|fault| self.has_loan(fault.thread_id)));
            return holder.filter(|_| !reserve.queue.is_head_overtaken).or(head);
        }
        let has_timed_out = reserve.release_time.is_none_or(|time| time + REFILL_TIMEOUT <= now);
        probable_holder.or(holders.next()).or(candidates.next().or(head).filter(|_| has_timed_out))
    }

    /// Whether the head of the queue may be overtaken no longer.
    pub(super) fn is_queue_head_due(&self, now: Instant) -> bool {
        let is_half_free = 2 * self.get_unused_pin_reserve() >= self.get_footprint().get_pin_reserve();
        let timeout = if is_half_free { OVERTAKE_TIMEOUT } else { STARVATION_TIMEOUT };
        let queue = &self.pin_reserve.queue;
        queue.is_head_overtaken && queue.head_selection_time.is_some_and(|time| time + timeout <= now)
    }

    pub(super) fn get_unused_pin_reserve(&self) -> usize {
        self.get_owner_limit().saturating_sub(self.get_footprint().get_allocated_bytes())
    }
}

#[cfg(test)]
mod tests {
    use coldpool_linux::userfaultfd::Event;
    use coldpool_protocol::footprint::PUBLICATION_MARGIN;

    use super::*;
    use crate::addresses::CHUNK_SIZE;
    use crate::allowance::AllowanceController;
    use crate::test_support::{create_shared, fill_page};

    /// The reserve is then 4 MiB.
    const CHUNK_COUNT: usize = 128;

    /// Leaves `unused_bytes` to an owner of the reserve.
    fn limit_allowance(pager: &mut Pager, unused_bytes: usize) {
        pager.allowance = AllowanceController::default();
        let allocated_bytes = pager.get_footprint().get_allocated_bytes();
        pager.allowance.add_grant(allocated_bytes + unused_bytes - PUBLICATION_MARGIN / 2);
    }

    fn add_waiter(pager: &mut Pager, thread_id: usize, address: usize) {
        pager.record_events(
            [Event::Fault { address, is_write: false, thread_id }].into_iter(),
            Instant::now(),
        );
        assert!(pager.begin_next_fault().is_none());
        assert!(pager.get_waiting_faults().iter().any(|fault| fault.address == address));
    }

    /// Returns an absent page of the chunk at `index`, a read of which needs memory.
    fn evict_page(pager: &mut Pager, index: usize, page_index: usize) -> usize {
        use crate::page_state::Transition::{Fill, Install, Stage};
        let start = pager.table.find_next_region(0).unwrap().get_addresses().start;
        let address = start + index * CHUNK_SIZE + page_index * PAGE_SIZE;
        for transition in [Install, Stage, Fill([1; 4])] {
            pager.apply(address, transition);
        }
        address
    }

    #[test]
    fn transfer_that_gets_a_single_page_keeps_its_position_in_the_queue() {
        let (shared, _mapping) = create_shared(CHUNK_COUNT);
        let mut pager = shared.pager.lock();
        let pages =
            [(0, 0), (0, 100), (1, 0)].map(|(index, page_index)| evict_page(&mut pager, index, page_index));
        let unused_bytes = pager.get_footprint().get_pin_reserve() + PUBLICATION_MARGIN / 2;
        limit_allowance(&mut pager, unused_bytes);
        add_waiter(&mut pager, 1, pages[0]);
        add_waiter(&mut pager, 2, pages[2]);

        pager.allowance.add_grant(PAGE_SIZE);
        assert!(pager.resume_waiting_faults());
        assert_eq!(pager.begin_next_fault().map(|task| task.get_address()), Some(pages[0]));
        add_waiter(&mut pager, 1, pages[1]);
        assert_eq!(pager.dequeue_next_owner(Instant::now()).unwrap().address, pages[1]);
    }

    #[test]
    fn reserve_passes_along_a_long_queue_without_a_refill_while_half_of_it_is_free_and_none_is_lent() {
        for (waiter_count, unused_bytes, has_loan, is_handed_over) in [
            (64, 3 << 20, false, true),
            (8, 3 << 20, false, false),
            (64, 1 << 20, false, false),
            (64, 3 << 20, true, false),
        ] {
            let (shared, mapping) = create_shared(CHUNK_COUNT);
            let mut pager = shared.pager.lock();
            let pages: Vec<_> = (1..=waiter_count).map(|index| evict_page(&mut pager, index, 0)).collect();
            limit_allowance(&mut pager, unused_bytes);
            (1..).zip(&pages).for_each(|(thread_id, address)| add_waiter(&mut pager, thread_id, *address));
            let begin_fault = |pager: &mut Pager| {
                pager.resume_waiting_faults();
                pager.begin_next_fault().map(|task| task.get_address())
            };
            assert_eq!(begin_fault(&mut pager), None);
            pager.assign_pin_reserve(Instant::now());
            assert_eq!(begin_fault(&mut pager), Some(pages[0]));
            if has_loan {
                pager.record_loan(1, mapping.get_addresses().start, Instant::now());
            }
            pager.release_pin_reserve();
            assert_eq!(begin_fault(&mut pager), is_handed_over.then_some(pages[1]));
        }
    }

    #[test]
    fn thread_that_reuses_a_lent_buffer_precedes_new_transfers() {
        for is_contiguous in [true, false] {
            let (shared, mapping) = create_shared(CHUNK_COUNT);
            let (mut pager, start) = (shared.pager.lock(), mapping.get_addresses().start);
            let holder_page = evict_page(&mut pager, usize::from(!is_contiguous), 1);
            let other_pages = [2, 3].map(|index| evict_page(&mut pager, index, 0));
            fill_page(&mut pager, start);
            limit_allowance(&mut pager, 1 << 20);
            pager.record_loan(1, start, Instant::now());
            // An earlier transfer has returned this page, and another thread begins to wait during the loan.
            pager.pin_reserve.recalled_addresses.insert(holder_page);
            add_waiter(&mut pager, 2, other_pages[0]);
            if !is_contiguous {
                pager.record_loan(1, start, Instant::now());
            }
            add_waiter(&mut pager, 3, holder_page);
            add_waiter(&mut pager, 4, other_pages[1]);
            assert_eq!(pager.dequeue_next_owner(Instant::now() + REUSE_DELAY).unwrap().thread_id, 3);
        }
    }

    #[test]
    fn holder_of_a_loan_overtakes_each_waiter_for_a_bounded_time() {
        const HOLDER_ID: usize = 4;
        for (unused_bytes, timeout) in [(3 << 20, OVERTAKE_TIMEOUT), (1 << 20, STARVATION_TIMEOUT)] {
            let (shared, mapping) = create_shared(CHUNK_COUNT);
            let mut pager = shared.pager.lock();
            let pages = [1, 2, 3, HOLDER_ID].map(|index| evict_page(&mut pager, index, 0));
            fill_page(&mut pager, mapping.get_addresses().start);
            limit_allowance(&mut pager, unused_bytes);
            (1..).zip(pages).for_each(|(thread_id, address)| add_waiter(&mut pager, thread_id, address));
            pager.record_loan(HOLDER_ID, mapping.get_addresses().start, Instant::now());

            let mut now = Instant::now();
            for thread_id in 1..HOLDER_ID {
                let mut select_owner = |time| pager.dequeue_next_owner(time).unwrap().thread_id;
                assert_eq!([select_owner(now), select_owner(now + timeout / 2)], [HOLDER_ID; 2]);
                now += timeout;
                assert_eq!(select_owner(now), thread_id);
            }
        }
    }
}
