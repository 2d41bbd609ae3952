//! What happens to a fault at the allowance. It waits until a grant, compression, spilling or the pin reserve gives it
//! memory.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use super::page_probe::PageProbe;
use super::state::Core;
use crate::fault::Fault;
use crate::page_state::PageState;

/// A fault that has waited this long takes the request reserve. A small batch is better than a write to the disk.
pub const REQUEST_RESERVE_TIMEOUT: Duration = Duration::from_millis(250);

/// What the runtime must do for the events since the last [`Core::take_actions`].
#[must_use]
pub struct Actions {
    /// Faults for which memory is available, to be queued before all others. Waking their threads instead would let
    /// other faults take the memory first, any number of times.
    pub resumed_faults: Vec<Fault>,
    /// Faults whose page has been mapped or unregistered, and whose threads are to be woken.
    pub stale_faults: Vec<Fault>,
    pub wakes_control_thread: bool,
    pub wakes_spill_thread: bool,
}

impl Core {
    pub fn take_actions(&mut self, pages: &mut impl PageProbe) -> Actions {
        Actions {
            resumed_faults: self.take_resumable_faults(pages),
            stale_faults: std::mem::take(&mut self.stale_faults),
            wakes_control_thread: self.account.take_wake_request(),
            wakes_spill_thread: self.spill.take_wake_request(),
        }
    }

    pub fn add_memory_waiter(&mut self, fault: Fault) {
        self.pin_reserve.queue_thread(fault.thread_id, self.waiters.get_faults());
        if let Some(start_time) = self.waiters.add_fault(fault, self.get_time()) {
            self.spill.begin_shortage(start_time);
            self.account.wake_control_thread_if(true);
        }
    }

    fn take_resumable_faults(&mut self, pages: &mut impl PageProbe) -> Vec<Fault> {
        if self.pin_reserve.is_in_use() && !self.is_allowance_used_up() {
            self.pin_reserve.end_use();
        }
        if self.pin_reserve.take_handover_request(&self.account, self.waiters.get_faults()) {
            self.assign_pin_reserve(pages);
        }
        if !self.waiters.is_waiting() {
            return Vec::new();
        }
        let now = self.get_time();
        self.limits.may_use_request_reserve |=
            self.waiters.get_oldest_start_time().is_some_and(|time| time + REQUEST_RESERVE_TIMEOUT <= now);
        let faults = if self.account.get_footprint().get_segment_headroom() < PAGE_SIZE.cast_signed() {
            Vec::new()
        } else if !self.is_allowance_used_up() || self.limits.excess_credit_bytes >= PAGE_SIZE {
            self.waiters.take_faults(|_| true)
        } else if self.get_available_pin_reserve() >= PAGE_SIZE {
            self.waiters.take_faults(|fault| self.pin_reserve.is_owner_fault(fault))
        } else {
            Vec::new()
        };
        if self.waiters.end_wait_if_empty(now) {
            self.update_shortage();
        }
        faults
    }

    /// Ends the wait of the faults whose page has been mapped or unregistered since.
    fn remove_stale_waiters(&mut self, pages: &impl PageProbe) {
        let is_refilling = self.is_refilling_pin_reserve();
        let is_available = |state: PageState| state.is_charged() && !(state.is_staged() && is_refilling);
        let faults =
            self.waiters.take_faults(|fault| pages.get_state(fault.address).is_none_or(is_available));
        self.stale_faults.extend(faults);
    }

    /// Ends stale waits, and takes back what finished transfers and idle owners hold of the pin reserve. Returns when
    /// to call it again.
    pub fn poll_waiters(&mut self, pages: &mut impl PageProbe) -> Option<Instant> {
        self.remove_stale_waiters(pages);
        let deadline = self.pin_reserve.poll_owners(&self.account, &self.waiters, pages);
        self.repeat_search_after_unpinning();
        deadline
    }

    /// Call it before `fault` is planned.
    pub fn track_pin_reserve_owner(&mut self, fault: &Fault, pages: &mut impl PageProbe) {
        self.pin_reserve.track_owner(fault, &self.account, pages);
        self.repeat_search_after_unpinning();
    }

    fn repeat_search_after_unpinning(&mut self) {
        if self.pin_reserve.take_search_request() {
            self.spill.repeat_victim_search(self.get_time());
        }
    }

    /// Lets one waiting thread proceed. Call it after a search has found no page to spill.
    pub(super) fn assign_pin_reserve(&mut self, pages: &mut impl PageProbe) {
        self.remove_stale_waiters(pages);
        if self.account.get_free_bytes() < PAGE_SIZE {
            self.pin_reserve.assign_owner(&self.account, self.waiters.get_faults(), pages);
        }
    }

    /// Whether staged pages must refill the pin reserve, although threads want them back.
    fn is_refilling_pin_reserve(&self) -> bool {
        self.pin_reserve.is_in_use() && self.waiters.is_waiting() && self.account.count_free_slots() > 0
    }

    /// Whether `fault`, which is on a staged page, must wait as if that page were spilled already.
    pub fn must_await_refill(&self, fault: &Fault) -> bool {
        self.is_refilling_pin_reserve() && !self.pin_reserve.is_owner_fault(fault)
    }

    /// What the owner of the pin reserve may still add. It is 0 without an owner.
    pub fn get_available_pin_reserve(&self) -> usize {
        self.pin_reserve.get_available_bytes(&self.account)
    }

    /// The memory beyond the allowance that owners of the pin reserve have taken.
    pub fn get_pinned_excess_bytes(&self) -> usize {
        self.pin_reserve.get_excess_bytes(&self.account)
    }

    /// Lets the VM's minimum follow its long-term pins. Call it before a reclaim, since a full host does not grant a
    /// minimum that exceeds the allowance. `pinned_bytes` may include the process's other memory.
    pub fn record_long_term_pins(&mut self, pinned_bytes: usize) {
        let charged_bytes = self.account.get_page_counts().charged * PAGE_SIZE;
        self.account.allowance.set_long_term_pinned_bytes(pinned_bytes.min(charged_bytes));
    }
}
