//! The parts of the core, and the conditions that depend on several of them.

use std::sync::Arc;
use std::time::Instant;

use coldpool_protocol::MemoryNeeds;
use coldpool_segment::PAGE_SIZE;

use super::account::Account;
use super::disk::DiskMonitor;
use super::memory_waiters::MemoryWaiters;
use super::pin_reserve::PinReserve;
use super::record_spill_state::RecordSpill;
use super::refaults::RefaultBalance;
use super::shortage_schedule::ShortageSchedule;
use super::spill_schedule::SpillSchedule;
use crate::allowance::{MemoryUsage, Purpose, ReclaimKind};
use crate::fault::Fault;

/// What lets faults take more, or less, than the free allowance.
#[derive(Default)]
pub(super) struct FaultLimits {
    /// A fault has waited for so long since the last commit that faults leave nothing to the next request.
    pub may_use_request_reserve: bool,
    /// What faults may take while the VM exceeds its allowance: half of what has left RAM since.
    pub excess_credit_bytes: usize,
    /// The control thread has been woken to free a segment.
    pub has_release_request: bool,
    /// Set while no huge page fits: when first touches stop waiting for one.
    pub huge_page_deadline: Option<Instant>,
    /// Until then, several threads count as reading in order.
    pub parallel_read_end_time: Option<Instant>,
}

pub struct Core {
    pub account: Account,
    pub disk: DiskMonitor,
    pub waiters: MemoryWaiters,
    pub records: RecordSpill,
    pub(super) limits: FaultLimits,
    pub(super) pin_reserve: PinReserve,
    pub(super) spill: SpillSchedule,
    pub(super) shortage: ShortageSchedule,
    pub(super) refaults: RefaultBalance,
    /// Faults that have stopped waiting because their page was mapped or unregistered.
    pub(super) stale_faults: Vec<Fault>,
}

impl Core {
    pub fn new(usage: Arc<MemoryUsage>, now: Instant) -> Self {
        Self {
            account: Account::new(usage, now),
            disk: DiskMonitor::default(),
            waiters: MemoryWaiters::default(),
            records: RecordSpill::default(),
            limits: FaultLimits::default(),
            pin_reserve: PinReserve::default(),
            spill: SpillSchedule::default(),
            shortage: ShortageSchedule::default(),
            refaults: RefaultBalance::default(),
            stale_faults: Vec::new(),
        }
    }

    /// Sets the time of the following events and queries.
    pub fn set_time(&mut self, now: Instant) {
        self.account.set_time(now);
    }

    pub fn get_time(&self) -> Instant {
        self.account.get_time()
    }

    pub fn get_needs(&self) -> MemoryNeeds {
        let needs = self.account.get_needs(self.pin_reserve.is_in_use());
        MemoryNeeds { is_under_pressure: self.is_under_pressure(), ..needs }
    }

    /// Call it when the service is sent [`Self::get_needs`].
    pub fn mark_reported(&mut self) {
        self.account.mark_reported(self.is_under_pressure());
    }

    pub fn is_under_pressure(&self) -> bool {
        self.account.has_recent_pressure() || self.waiters.is_waiting()
    }

    /// Whether a fault or a reclaim waits for pages to leave RAM, to the disk if need be.
    pub fn has_shortage(&self) -> bool {
        self.waiters.is_waiting() && self.is_allowance_used_up()
            || self.account.allowance.get_reclaim_kind() == Some(ReclaimKind::InUse)
                && self.account.get_reclaim_shortfall() > 0
    }

    /// Whether faults wait for memory that spilling cannot give.
    pub fn is_blocked(&self) -> bool {
        self.waiters.is_waiting() && self.is_allowance_used_up() && !self.can_spill()
    }

    pub fn can_spill(&self) -> bool {
        self.account.count_free_slots() > 0 && !self.spill.has_search_failed()
    }

    pub(super) fn is_allowance_used_up(&self) -> bool {
        self.account.get_free_bytes() < PAGE_SIZE + self.get_request_reserve()
            && !self.account.has_full_allowance()
    }

    /// The free allowance that faults leave to the next request while compression is what frees memory. Without it,
    /// each batch would be as small as the publication margin, and their segments would use up the descriptors.
    pub(super) fn get_request_reserve(&self) -> usize {
        let is_compressing = self.spill.is_compressing(self.get_time())
            || self.spill.can_compress() && self.is_compression_outgrown();
        if !is_compressing || !self.can_spill() || self.limits.may_use_request_reserve {
            return 0;
        }
        (self.account.get_low_watermark() / 2)
            .saturating_sub(self.account.get_reserved_bytes(Purpose::Buffer))
    }

    pub(super) fn update_shortage(&mut self) {
        if self.has_shortage() {
            self.spill.begin_shortage(self.get_time());
        } else {
            self.spill.end_shortage();
        }
    }
}
