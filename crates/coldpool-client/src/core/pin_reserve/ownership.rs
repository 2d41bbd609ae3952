//! The turn of one owner of the pin reserve: how much it may take, and when it ends.

use std::time::{Duration, Instant};

use coldpool_protocol::footprint::PUBLICATION_MARGIN;
use coldpool_segment::PAGE_SIZE;

use super::owner_queue::{OwnerQueue, ReserveSpace};
use super::pinned_pages::PinTracker;
use crate::core::account::Account;
use crate::core::memory_waiters::MemoryWaiters;
use crate::core::page_probe::PageProbe;
use crate::fault::{Fault, PROTECTED_FAULT_COUNT};
use crate::page_state::PageState;

/// An owner that holds no pin loses the reserve after this long without a fault.
const IDLE_TIMEOUT: Duration = Duration::from_millis(5);
/// The same for an owner whose pages are pinned: by a transfer in flight, by other threads, or for good.
const PINNED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an owner that has used up the reserve waits for a grant or for transfers in flight, before it may exceed
/// the allowance.
const EXCESS_DELAY: Duration = Duration::from_secs(1);
/// The same while the transfers of earlier owners pin part of the reserve. Their disk may only be slow.
const SHARED_EXCESS_DELAY: Duration = Duration::from_secs(10);
/// With fewer waiting faults, a refill after each turn delays none of them for long.
const MIN_HANDOVER_FAULT_COUNT: usize = 32;
const EXCESS_STEP_BYTES: usize = 1 << 20;
/// Limit on the pinned memory beyond the allowance.
const MAX_EXCESS_BYTES: usize = 16 << 20;

#[derive(Clone, Copy)]
struct Owner {
    thread_id: usize,
    /// The page of its latest fault.
    address: usize,
    fault_time: Instant,
    /// The latest of its earlier pages that was found pinned.
    pinned_address: Option<usize>,
    fault_count: usize,
    unpinned_fault_count: usize,
    exceeds_allowance: bool,
}

impl Owner {
    fn find_latest_pin(&self, pages: &mut impl PageProbe) -> Option<usize> {
        // The kernel does not pin the shared zero page.
        let is_zero_page = |state: PageState| state.is_zero_mapped() || state.is_unmapped_zeros();
        let skips_page = pages.get_state(self.address).is_some_and(is_zero_page);
        let address = if skips_page { self.pinned_address } else { Some(self.address) };
        address.filter(|address| pages.probe_pin(*address))
    }
}

#[derive(Default)]
pub struct PinReserve {
    owner: Option<Owner>,
    /// What the owner may use beyond the reserve.
    excess_limit_bytes: usize,
    /// The reserve has had an owner since it was last entirely free.
    is_in_use: bool,
    /// An owner has lost the reserve since the last [`Self::take_handover_request`].
    has_turn_ended: bool,
    /// Pages may have become spillable since the last [`Self::take_search_request`].
    has_search_request: bool,
    pins: PinTracker,
    queue: OwnerQueue,
}

/// Like a request, the owner may use half of the publication margin, which counts as allocated.
fn get_owner_limit(account: &Account) -> usize {
    account.allowance.get_bytes() + PUBLICATION_MARGIN / 2
}

fn get_bytes_above_owner_limit(account: &Account) -> usize {
    account.get_footprint().get_allocated_bytes().saturating_sub(get_owner_limit(account))
}

fn get_reserve_space(account: &Account) -> ReserveSpace {
    let footprint = account.get_footprint();
    let unused_bytes = get_owner_limit(account).saturating_sub(footprint.get_allocated_bytes());
    ReserveSpace { total_bytes: footprint.get_pin_reserve(), unused_bytes }
}

impl PinReserve {
    /// Call it when the reserve is entirely free.
    pub fn end_use(&mut self) {
        *self = Self { queue: std::mem::take(&mut self.queue), ..Self::default() };
        self.queue.forget_pins();
    }

    pub fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    pub fn queue_thread(&mut self, thread_id: usize, waiting_faults: &[Fault]) {
        self.queue.add_thread(thread_id, waiting_faults);
    }

    pub fn is_owner_fault(&self, fault: &Fault) -> bool {
        self.owner.is_some_and(|owner| owner.address == fault.address || owner.thread_id == fault.thread_id)
    }

    pub fn record_overlap(&mut self, fault: &Fault) {
        if self
            .owner
            .is_some_and(|owner| owner.address == fault.address && owner.thread_id != fault.thread_id)
        {
            self.queue.record_overlap(fault.thread_id);
        }
    }

    /// What the owner may still add. It is 0 without an owner.
    pub fn get_available_bytes(&self, account: &Account) -> usize {
        self.owner.map_or(0, |_| {
            (get_owner_limit(account) + self.excess_limit_bytes)
                .saturating_sub(account.get_footprint().get_allocated_bytes())
        })
    }

    /// The memory beyond the allowance that owners have taken.
    pub fn get_excess_bytes(&self, account: &Account) -> usize {
        get_bytes_above_owner_limit(account).min(self.excess_limit_bytes)
    }

    /// Whether the reserve has an owner that needs no page to be spilled.
    pub fn is_owner_running(&self, waiting_faults: &[Fault]) -> bool {
        self.owner.is_some() && !waiting_faults.iter().any(|fault| self.is_owner_fault(fault))
    }

    /// Gives the reserve an owner, or lets one that has waited long enough exceed the allowance.
    pub fn assign_owner(&mut self, account: &Account, waiting_faults: &[Fault], pages: &impl PageProbe) {
        if self.owner.is_none() {
            self.select_owner(account, waiting_faults);
        }
        let Some(owner) = self.owner else { return };
        let is_shared = self.pins.has_pins_of_other_threads(owner.thread_id);
        let delay = if is_shared { SHARED_EXCESS_DELAY } else { EXCESS_DELAY };
        let may_exceed = owner.exceeds_allowance || owner.fault_time + delay <= account.get_time();
        // An excess for long-term pins would never end.
        let has_long_term_pins =
            || pages.read_long_term_pinned_bytes() > Some(account.get_footprint().get_pin_reserve());
        if may_exceed && self.get_available_bytes(account) < PAGE_SIZE && !has_long_term_pins() {
            self.excess_limit_bytes =
                (get_bytes_above_owner_limit(account) + EXCESS_STEP_BYTES).min(MAX_EXCESS_BYTES);
            self.owner = Some(Owner { exceeds_allowance: true, ..owner });
        }
    }

    /// Returns whether the next turn should follow the last one without a refill, whose search visits every pinned page.
    /// If the earlier owners pin nothing, what they have used can still be spilled if the next one needs it.
    pub fn take_handover_request(&mut self, account: &Account, waiting_faults: &[Fault]) -> bool {
        std::mem::take(&mut self.has_turn_ended)
            && self.owner.is_none()
            && self.pins.get_oldest_pin_time().is_none()
            && waiting_faults.len() >= MIN_HANDOVER_FAULT_COUNT
            && get_reserve_space(account).is_half_free()
    }

    /// Returns whether the search for pages to spill should be repeated.
    pub fn take_search_request(&mut self) -> bool {
        std::mem::take(&mut self.has_search_request)
    }

    fn select_owner(&mut self, account: &Account, waiting_faults: &[Fault]) {
        let (space, now) = (get_reserve_space(account), account.get_time());
        let Some(fault) = self.queue.dequeue_owner(waiting_faults, &mut self.pins, space, now) else {
            return;
        };
        self.excess_limit_bytes = self.get_excess_bytes(account);
        self.is_in_use = true;
        self.owner = Some(Owner {
            thread_id: fault.thread_id,
            address: fault.address,
            fault_time: now,
            pinned_address: None,
            fault_count: 0,
            unpinned_fault_count: 0,
            exceeds_allowance: false,
        });
    }

    /// Follows the owner to its next page. If its previous page is not pinned, its transfer has ended, and it keeps the
    /// reserve only if it has pinned its earlier pages again. A thread that has pinned nothing gets the pages that one
    /// instruction can need.
    pub fn track_owner(&mut self, fault: &Fault, account: &Account, pages: &mut impl PageProbe) {
        self.record_overlap(fault);
        let has_advanced =
            |owner: &Owner| owner.thread_id == fault.thread_id && owner.address != fault.address;
        let (Some(owner), now) = (self.owner.filter(has_advanced), account.get_time()) else { return };
        let pinned_address = owner.find_latest_pin(pages);
        let unpinned_fault_count = owner.unpinned_fault_count + usize::from(pinned_address.is_none());
        if let Some(address) = pinned_address {
            self.pins.record_pin(owner.thread_id, address, owner.fault_time);
            self.queue.set_vcpu(owner.thread_id, false);
        } else if self.pins.has_pins(owner.thread_id) {
            self.stage_unpinned_pages(pages, now);
        } else if unpinned_fault_count == PROTECTED_FAULT_COUNT {
            self.queue.set_vcpu(owner.thread_id, true);
        }
        // No single transfer can pin more.
        let max_fault_count =
            (account.get_footprint().get_pin_reserve() + PUBLICATION_MARGIN + MAX_EXCESS_BYTES) / PAGE_SIZE;
        let fault_count = owner.fault_count + 1;
        if self.owner.is_none()
            || unpinned_fault_count == PROTECTED_FAULT_COUNT
            || fault_count > max_fault_count
        {
            return self.end_turn(now);
        }
        let address = fault.address;
        self.owner = Some(Owner {
            address,
            fault_time: now,
            pinned_address,
            fault_count,
            unpinned_fault_count,
            ..owner
        });
    }

    /// Takes back what finished transfers and idle owners hold of the reserve. Returns when to call it again.
    pub fn poll_owners(
        &mut self,
        account: &Account,
        waiters: &MemoryWaiters,
        pages: &mut impl PageProbe,
    ) -> Option<Instant> {
        let now = account.get_time();
        if waiters.is_waiting() {
            self.stage_unpinned_pages(pages, now);
        }
        let owner_deadline = self.expire_owner(account, waiters.get_faults(), pages);
        owner_deadline.into_iter().chain(self.pins.get_poll_time(now).filter(|_| waiters.is_waiting())).min()
    }

    fn expire_owner(
        &mut self,
        account: &Account,
        waiting_faults: &[Fault],
        pages: &mut impl PageProbe,
    ) -> Option<Instant> {
        let (owner, now) =
            (self.owner.filter(|_| self.is_owner_running(waiting_faults))?, account.get_time());
        if owner.fault_time + IDLE_TIMEOUT <= now && !pages.has_outstanding_fault(owner.address) {
            // The pins may belong to a later transfer of the same buffer, which waits.
            let is_later = |fault: &Fault| {
                fault.wait_start_time > Some(owner.fault_time) && !self.queue.is_vcpu_fault(fault)
            };
            let is_due = owner.fault_time + PINNED_IDLE_TIMEOUT <= now
                || self.queue.has_overlapping_threads()
                || self.queue.is_head_due(get_reserve_space(account), now)
                || waiting_faults.iter().any(is_later);
            let pinned_address = owner.find_latest_pin(pages);
            if let Some(address) = pinned_address {
                self.pins.record_pin(owner.thread_id, address, owner.fault_time);
            }
            if is_due || pinned_address.is_none() {
                self.end_turn(now);
            }
        }
        self.owner.map(|_| now + IDLE_TIMEOUT)
    }

    /// An owner whose transfer has ended loses the reserve.
    fn stage_unpinned_pages(&mut self, pages: &mut impl PageProbe, now: Instant) {
        let thread_ids = self.pins.stage_unpinned_pages(pages);
        self.has_search_request |= !thread_ids.is_empty();
        if self.owner.is_some_and(|owner| thread_ids.contains(&owner.thread_id)) {
            self.end_turn(now);
        }
    }

    fn end_turn(&mut self, now: Instant) {
        if self.owner.take().is_some_and(|owner| self.pins.has_pins(owner.thread_id)) {
            self.queue.record_release_with_pins(now);
        }
        (self.has_turn_ended, self.has_search_request) = (true, true);
    }

    #[cfg(test)]
    pub fn record_pin(&mut self, thread_id: usize, address: usize, fault_time: Instant) {
        self.pins.record_pin(thread_id, address, fault_time);
    }
}
