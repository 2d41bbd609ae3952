//! Takes back the pages of the reserve that a transfer has pinned.
//!
//! A guest reuses its buffers, so the next transfer can pin them again microseconds later, without a fault. They are
//! therefore polled, and staged in the first moment without a pin. A fault on them then waits for its turn.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{CHUNK_SIZE, iterate_runs, split_aligned};
use crate::page_state::PageState;
use crate::pager::Pager;
use crate::pager::faults::Fault;
use crate::pager::victims::PROTECTED_FAULT_COUNT;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Long-term pins never end, so the interval grows as this fraction of the newest loan's age.
const POLL_AGE_DIVISOR: u32 = 1000;
/// Limit on the remembered pages of ended loans: twice the largest reserve.
const MAX_RECALLED_COUNT: usize = 4096;

/// The pages of the reserve that one thread was seen to pin, and that are still mapped.
pub(super) struct Loan {
    pub(super) thread_id: usize,
    pub(super) start_time: Instant,
    /// The latest fault of its thread, or when its successor got the reserve.
    pub(super) use_time: Instant,
    /// In the order in which they were pinned.
    addresses: Vec<usize>,
}

impl Loan {
    /// The first thread that began to wait after the loan's last use. If the pages are still pinned, it has probably
    /// pinned them again.
    pub(super) fn find_successor(&self, faults: &[Fault]) -> Option<usize> {
        let later_faults = faults.iter().filter(|fault| fault.wait_start_time > Some(self.use_time));
        later_faults.min_by_key(|fault| fault.wait_start_time).map(|fault| fault.thread_id)
    }
}

impl Pager {
    pub(super) fn record_loan(&mut self, thread_id: usize, address: usize, fault_time: Instant) {
        let loans = &mut self.pin_reserve.loans;
        let Some(loan) = loans.iter_mut().find(|loan| loan.thread_id == thread_id) else {
            return loans.push(Loan {
                thread_id,
                start_time: fault_time,
                use_time: fault_time,
                addresses: vec![address],
            });
        };
        loan.use_time = fault_time;
        if loan.addresses.last() != Some(&address) {
            loan.addresses.push(address);
        }
    }

    pub(super) fn has_loan(&self, thread_id: usize) -> bool {
        self.pin_reserve.loans.iter().any(|loan| loan.thread_id == thread_id)
    }

    /// Whether a contiguous transfer would have pinned a lent page just before the one at `address`.
    pub(super) fn follows_loan(&self, address: usize) -> bool {
        let preceding_pages = address.saturating_sub(PROTECTED_FAULT_COUNT * PAGE_SIZE)..address;
        self.pin_reserve
            .loans
            .iter()
            .flat_map(|loan| &loan.addresses)
            .any(|page| preceding_pages.contains(page))
    }

    /// Stages the pages of each loan whose transfer has ended. Its thread then loses the reserve.
    pub(super) fn recall_loans(&mut self) {
        let (mut loans, mut thread_ids) = (std::mem::take(&mut self.pin_reserve.loans), Vec::new());
        for loan in &mut loans {
            if self.recall_loan(loan) {
                thread_ids.push(loan.thread_id);
            }
        }
        loans.retain(|loan| !loan.addresses.is_empty());
        if loans.is_empty() || self.pin_reserve.recalled_addresses.len() > MAX_RECALLED_COUNT {
            self.pin_reserve.recalled_addresses.clear();
        }
        self.pin_reserve.loans = loans;
        if self.pin_reserve.owner.is_some_and(|owner| thread_ids.contains(&owner.thread_id)) {
            self.release_pin_reserve();
        } else if !thread_ids.is_empty() {
            self.spill.repeat_victim_search();
        }
    }

    /// Returns whether the first page has left the region. A new transfer then stops there, before it pins the others.
    fn recall_loan(&mut self, loan: &mut Loan) -> bool {
        self.stage_pages(&loan.addresses[..1]);
        if self.is_page_mapped(loan.addresses[0]) {
            return false;
        }
        self.stage_pages(&loan.addresses[1..]);
        let addresses: Vec<_> =
            loan.addresses.extract_if(.., |address| !self.is_page_mapped(*address)).collect();
        self.pin_reserve.recalled_addresses.extend(addresses);
        true
    }

    fn stage_pages(&mut self, addresses: &[usize]) {
        for part in iterate_runs(addresses).flat_map(|run| split_aligned(&run, CHUNK_SIZE)) {
            self.stage_range(&part);
        }
    }

    pub(in crate::pager) fn is_page_mapped(&self, address: usize) -> bool {
        self.table.get_state(address).is_some_and(PageState::can_stage)
    }

    /// When to call [`Self::recall_loans`] again.
    pub(super) fn get_recall_time(&self, now: Instant) -> Option<Instant> {
        let age = now - self.pin_reserve.loans.last()?.start_time;
        self.get_memory_wait_start()
            .map(|_| now + (age / POLL_AGE_DIVISOR).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
    }

    /// Whether staged pages must refill the reserve, although threads want them back.
    pub fn is_refilling_pin_reserve(&self) -> bool {
        self.pin_reserve.is_in_use && self.get_memory_wait_start().is_some() && self.count_free_slots() > 0
    }

    /// Whether `fault`, which is on a staged page, must wait as if that page were spilled already.
    pub(in crate::pager) fn must_await_refill(&self, fault: &Fault) -> bool {
        self.is_refilling_pin_reserve() && !self.pin_reserve.is_owner_fault(fault)
    }
}

#[cfg(test)]
mod tests {
    use super::super::Owner;
    use super::*;
    use crate::allowance::AllowanceController;
    use crate::test_support::create_shared;

    /// Returns after how many seconds an owner that has no memory overdraws, while `lender_id` has a loan.
    fn measure_overdraft_delay(lender_id: usize) -> Option<u64> {
        let (shared, mapping) = create_shared(1);
        let (mut pager, address, fault_time) =
            (shared.pager.lock(), mapping.get_addresses().start, Instant::now());
        pager.allowance = AllowanceController::default();
        pager.record_loan(lender_id, address, fault_time);
        pager.pin_reserve.owner = Some(Owner {
            thread_id: 1,
            address,
            fault_time,
            pinned_address: None,
            fault_count: 0,
            unpinned_fault_count: 0,
            has_overdraft: false,
        });
        (0..60).find(|second_count| {
            pager.assign_pin_reserve(fault_time + Duration::from_secs(*second_count));
            pager.get_available_pin_reserve() > 0
        })
    }

    #[test]
    fn overdraft_waits_longer_while_another_transfer_may_be_on_a_slow_disk() {
        assert_eq!([1, 2].map(measure_overdraft_delay), [Some(1), Some(10)]);
    }
}
