//! Resolves the deadlock of parallel direct I/O at the allowance.
//!
//! A transfer pins each page of its buffer and then faults on the next, so unfinished transfers can pin every
//! resident page. Faults therefore leave a reserve free. When no page can be spilled, one thread at a time owns the
//! reserve, until it has released its pins. Spilling then refills the reserve for the next thread. While
//! it cannot, the threads that still pin the reserve's pages go first, since they need the least to finish.

mod loans;
mod scheduling;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::time::{Duration, Instant};

use coldpool_protocol::footprint::PUBLICATION_MARGIN;
use coldpool_segment::PAGE_SIZE;
use rustix::fs::{Mode, OFlags};

use self::loans::Loan;
use self::scheduling::WaitQueue;
use super::Pager;
use super::faults::Fault;
use super::victims::PROTECTED_FAULT_COUNT;
use crate::addresses::get_page_range;
use crate::page_state::{Access, PageState};

/// An owner that holds no pin loses the reserve after this long without a fault.
const IDLE_TIMEOUT: Duration = Duration::from_millis(5);
/// The same for an owner whose pages are pinned: by a transfer in flight, by other threads, or for good.
const PINNED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an owner that has used up the reserve waits for a grant or for transfers in flight, before an overdraft.
const OVERDRAFT_DELAY: Duration = Duration::from_secs(1);
/// The same while the transfers of earlier owners pin part of the reserve. Their disk may only be slow.
const LOAN_OVERDRAFT_DELAY: Duration = Duration::from_secs(10);
/// With fewer waiting faults, a refill after each turn delays none of them for long.
const MIN_HANDOVER_FAULT_COUNT: usize = 32;
/// Limit on [`PinReserve::vcpu_thread_ids`].
const MAX_VCPU_COUNT: usize = 1024;
const OVERDRAFT_STEP_BYTES: usize = 1 << 20;
/// Limit on the pinned memory beyond the allowance.
const MAX_OVERDRAFT_BYTES: usize = 16 << 20;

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
    has_overdraft: bool,
}

#[derive(Default)]
pub struct PinReserve {
    owner: Option<Owner>,
    /// Threads that have faulted on an owner's pages. They may pin part of the reserve, so they own it next.
    overlapping_thread_ids: Vec<usize>,
    /// What the owner may use beyond the reserve.
    overdraft_bytes: usize,
    /// The reserve has had an owner since it was last entirely free.
    is_in_use: bool,
    /// An owner has lost the reserve since the last [`Pager::hand_over_pin_reserve`].
    has_turn_ended: bool,
    /// Oldest first.
    loans: Vec<Loan>,
    /// The pages that have left a loan since there last was none.
    recalled_addresses: BTreeSet<usize>,
    /// When an owner last lost the reserve while it had a loan.
    release_time: Option<Instant>,
    /// Threads that have pinned nothing in a whole turn. They get every other turn, which costs no transfer its memory.
    vcpu_thread_ids: Vec<usize>,
    was_vcpu_owner: bool,
    pub(super) queue: WaitQueue,
}

impl PinReserve {
    /// Call it when the reserve is entirely free.
    pub(super) fn end_use(&mut self) {
        let Self { vcpu_thread_ids, was_vcpu_owner, queue, .. } = std::mem::take(self);
        *self = Self { vcpu_thread_ids, was_vcpu_owner, queue, ..Self::default() };
    }

    /// KVM resolves a vCPU's asynchronous faults in threads of the kernel.
    fn is_vcpu_fault(&self, fault: &Fault) -> bool {
        fault.access == Access::ReadOrWrite || self.vcpu_thread_ids.contains(&fault.thread_id)
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    pub(super) fn is_owner_fault(&self, fault: &Fault) -> bool {
        self.owner.is_some_and(|owner| owner.address == fault.address || owner.thread_id == fault.thread_id)
    }

    pub(super) fn record_overlap(&mut self, fault: &Fault) {
        if self
            .owner
            .is_some_and(|owner| owner.address == fault.address && owner.thread_id != fault.thread_id)
            && !self.overlapping_thread_ids.contains(&fault.thread_id)
        {
            self.overlapping_thread_ids.push(fault.thread_id);
        }
    }
}

/// The memory that the process has registered with io_uring or RDMA. Direct I/O does not count.
fn read_long_term_pinned_bytes() -> Option<usize> {
    // The C library's `open` may be interposed, and then takes the pager's lock.
    let file = rustix::fs::open("/proc/thread-self/status", OFlags::CLOEXEC, Mode::empty()).ok()?;
    let mut status = String::new();
    File::from(file).read_to_string(&mut status).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmPin:")?.strip_suffix("kB"))?;
    Some(value.trim().parse::<usize>().ok()? << 10)
}

impl Pager {
    /// Lets the VM's minimum follow its long-term pins. Call it before a reclaim, since a full host does not grant a
    /// minimum that exceeds the allowance. `VmPin` also counts the process's other memory.
    pub fn measure_long_term_pins(&mut self) {
        let charged_bytes = self.table.get_counts().charged * PAGE_SIZE;
        self.allowance
            .set_long_term_pinned_bytes(read_long_term_pinned_bytes().unwrap_or(0).min(charged_bytes));
    }

    /// What the owner may still add. It is 0 without an owner.
    pub fn get_available_pin_reserve(&self) -> usize {
        self.pin_reserve.owner.map_or(0, |_| {
            (self.get_owner_limit() + self.pin_reserve.overdraft_bytes)
                .saturating_sub(self.get_footprint().get_allocated_bytes())
        })
    }

    /// The memory beyond the allowance that owners of the reserve have taken.
    pub fn get_pin_overdraft(&self) -> usize {
        self.get_excess_bytes().min(self.pin_reserve.overdraft_bytes)
    }

    fn get_excess_bytes(&self) -> usize {
        self.get_footprint().get_allocated_bytes().saturating_sub(self.get_owner_limit())
    }

    /// Like a request, the owner may borrow half of the publication margin, which counts as allocated.
    fn get_owner_limit(&self) -> usize {
        self.allowance.get_bytes() + PUBLICATION_MARGIN / 2
    }

    /// Whether the reserve has an owner that needs no page to be spilled.
    pub(super) fn is_pin_reserve_owner_running(&self) -> bool {
        self.pin_reserve.owner.is_some()
            && !self.get_waiting_faults().iter().any(|fault| self.pin_reserve.is_owner_fault(fault))
    }

    /// Lets one waiting thread proceed. Call it after a search has found no page to spill.
    pub(super) fn assign_pin_reserve(&mut self, now: Instant) {
        self.remove_stale_waiters();
        if self.get_free_bytes() >= PAGE_SIZE {
            return;
        }
        if self.pin_reserve.owner.is_none() {
            self.select_pin_reserve_owner(now);
        }
        let Some(owner) = self.pin_reserve.owner else { return };
        let has_other_loans = self.pin_reserve.loans.iter().any(|loan| loan.thread_id != owner.thread_id);
        let delay = if has_other_loans { LOAN_OVERDRAFT_DELAY } else { OVERDRAFT_DELAY };
        let may_overdraw = owner.has_overdraft || owner.fault_time + delay <= now;
        // An overdraft for long-term pins would never be repaid.
        let has_long_term_pins =
            || read_long_term_pinned_bytes() > Some(self.get_footprint().get_pin_reserve());
        if may_overdraw && self.get_available_pin_reserve() < PAGE_SIZE && !has_long_term_pins() {
            self.pin_reserve.overdraft_bytes =
                (self.get_excess_bytes() + OVERDRAFT_STEP_BYTES).min(MAX_OVERDRAFT_BYTES);
            self.pin_reserve.owner = Some(Owner { has_overdraft: true, ..owner });
        }
    }

    /// Lets the next turn follow the last one without a refill, whose search visits every pinned page. Without a loan,
    /// what the earlier owners have used can still be spilled if the next one needs it.
    pub(super) fn hand_over_pin_reserve(&mut self) {
        if std::mem::take(&mut self.pin_reserve.has_turn_ended)
            && self.pin_reserve.owner.is_none()
            && self.pin_reserve.loans.is_empty()
            && self.get_waiting_faults().len() >= MIN_HANDOVER_FAULT_COUNT
            && 2 * self.get_unused_pin_reserve() >= self.get_footprint().get_pin_reserve()
        {
            self.assign_pin_reserve(Instant::now());
        }
    }

    fn select_pin_reserve_owner(&mut self, now: Instant) {
        let Some(fault @ Fault { thread_id, address, .. }) = self.dequeue_next_owner(now) else { return };
        self.pin_reserve.was_vcpu_owner = self.pin_reserve.is_vcpu_fault(&fault);
        self.pin_reserve.overlapping_thread_ids.retain(|other| *other != thread_id);
        self.pin_reserve.overdraft_bytes = self.get_pin_overdraft();
        self.pin_reserve.is_in_use = true;
        self.pin_reserve.owner = Some(Owner {
            thread_id,
            address,
            fault_time: now,
            pinned_address: None,
            fault_count: 0,
            unpinned_fault_count: 0,
            has_overdraft: false,
        });
    }

    /// Follows the owner to its next page. If its previous page is not pinned, its transfer has ended, and it keeps the
    /// reserve only if it has pinned its loan again. A thread that has pinned nothing gets the pages that one
    /// instruction can need.
    pub(super) fn track_pin_reserve_owner(&mut self, fault: &Fault) {
        self.pin_reserve.record_overlap(fault);
        let has_advanced =
            |owner: &Owner| owner.thread_id == fault.thread_id && owner.address != fault.address;
        let Some(owner) = self.pin_reserve.owner.filter(has_advanced) else { return };
        let pinned_address = self.find_latest_pin(&owner);
        let unpinned_fault_count = owner.unpinned_fault_count + usize::from(pinned_address.is_none());
        if let Some(address) = pinned_address {
            self.record_loan(owner.thread_id, address, owner.fault_time);
            self.pin_reserve.vcpu_thread_ids.retain(|other| *other != owner.thread_id);
        } else if self.has_loan(owner.thread_id) {
            self.recall_loans();
        } else if unpinned_fault_count == PROTECTED_FAULT_COUNT {
            let thread_ids = &mut self.pin_reserve.vcpu_thread_ids;
            thread_ids.retain(|other| *other != owner.thread_id);
            thread_ids.insert(0, owner.thread_id);
            thread_ids.truncate(MAX_VCPU_COUNT);
        }
        // No single transfer can pin more.
        let max_fault_count =
            (self.get_footprint().get_pin_reserve() + PUBLICATION_MARGIN + MAX_OVERDRAFT_BYTES) / PAGE_SIZE;
        let fault_count = owner.fault_count + 1;
        if self.pin_reserve.owner.is_none()
            || unpinned_fault_count == PROTECTED_FAULT_COUNT
            || fault_count > max_fault_count
        {
            return self.release_pin_reserve();
        }
        let (address, fault_time) = (fault.address, Instant::now());
        self.pin_reserve.owner =
            Some(Owner { address, fault_time, pinned_address, fault_count, unpinned_fault_count, ..owner });
    }

    /// Takes back what finished transfers and idle owners hold of the reserve. Returns when to call it again.
    pub fn poll_pin_reserve(&mut self, now: Instant) -> Option<Instant> {
        if self.get_memory_wait_start().is_some() {
            self.recall_loans();
        }
        self.expire_pin_reserve_owner(now).into_iter().chain(self.get_recall_time(now)).min()
    }

    fn expire_pin_reserve_owner(&mut self, now: Instant) -> Option<Instant> {
        let owner = self.pin_reserve.owner.filter(|_| self.is_pin_reserve_owner_running())?;
        if owner.fault_time + IDLE_TIMEOUT <= now && !self.faults.is_outstanding(owner.address) {
            // The pins may belong to a later transfer of the same buffer, which waits.
            let is_later = |fault: &Fault| {
                fault.wait_start_time > Some(owner.fault_time) && !self.pin_reserve.is_vcpu_fault(fault)
            };
            let is_due = owner.fault_time + PINNED_IDLE_TIMEOUT <= now
                || !self.pin_reserve.overlapping_thread_ids.is_empty()
                || self.is_queue_head_due(now)
                || self.get_waiting_faults().iter().any(is_later);
            let pinned_address = self.find_latest_pin(&owner);
            pinned_address
                .into_iter()
                .for_each(|address| self.record_loan(owner.thread_id, address, owner.fault_time));
            if is_due || pinned_address.is_none() {
                self.release_pin_reserve();
            }
        }
        self.pin_reserve.owner.map(|_| now + IDLE_TIMEOUT)
    }

    fn release_pin_reserve(&mut self) {
        if self.pin_reserve.owner.take().is_some_and(|owner| self.has_loan(owner.thread_id)) {
            self.pin_reserve.release_time = Some(Instant::now());
        }
        self.pin_reserve.has_turn_ended = true;
        self.spill.repeat_victim_search();
    }

    fn find_latest_pin(&mut self, owner: &Owner) -> Option<usize> {
        // The kernel does not pin the shared zero page.
        let is_zero_page = |state: PageState| state.is_zero_mapped() || state.is_unmapped_zeros();
        let skips_page = self.table.get_state(owner.address).is_some_and(is_zero_page);
        let address = if skips_page { owner.pinned_address } else { Some(owner.address) };
        address.filter(|address| self.is_page_pinned(*address))
    }

    /// The kernel reveals a pin only by refusing to move the page.
    fn is_page_pinned(&mut self, address: usize) -> bool {
        if !self.is_page_mapped(address) {
            return false;
        }
        let page = get_page_range(address);
        self.stage_range(&page);
        let is_pinned = self.is_page_mapped(address);
        // After an error, the page returns on its next access.
        let _ = self.unstage_range(&page);
        is_pinned
    }
}
