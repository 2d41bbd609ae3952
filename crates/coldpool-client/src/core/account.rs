//! The allowance against its use, and whether the service has been told of both.

use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_protocol::footprint::{Footprint, PUBLICATION_MARGIN, SPILL_SLOT_OVERHEAD};
use coldpool_protocol::{MemoryNeeds, SpillReport};
use coldpool_segment::PAGE_SIZE;

use crate::allowance::{
    AllowanceController, Gauge, MemoryUsage, PageCounts, Purpose, ReclaimKind, Reservation,
};

/// How long the client keeps asking for more after it came close to its allowance.
const PRESSURE_DURATION: Duration = Duration::from_secs(1);

pub struct Account {
    pub allowance: AllowanceController,
    usage: Arc<MemoryUsage>,
    now: Instant,
    /// Use at which the client asks for a larger allowance.
    pressure_threshold_bytes: usize,
    pressure_time: Option<Instant>,
    /// When a fault last needed memory.
    growth_time: Option<Instant>,
    has_unreported_pressure: bool,
    has_reported_pressure: bool,
    /// The control thread has been woken for a change since the last report.
    has_announced_change: bool,
    has_wake_request: bool,
}

impl Account {
    pub(super) fn new(usage: Arc<MemoryUsage>, now: Instant) -> Self {
        Self {
            allowance: AllowanceController::default(),
            usage,
            now,
            pressure_threshold_bytes: usize::MAX,
            pressure_time: None,
            growth_time: None,
            has_unreported_pressure: false,
            has_reported_pressure: false,
            has_announced_change: false,
            has_wake_request: false,
        }
    }

    pub(super) fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub(super) fn get_time(&self) -> Instant {
        self.now
    }

    pub fn get_page_counts(&self) -> PageCounts {
        self.usage.get_page_counts()
    }

    pub(super) fn count_disk_reads(&self) -> usize {
        self.usage.count_disk_reads()
    }

    pub fn get_reserved_bytes(&self, purpose: Purpose) -> usize {
        self.usage.get_reserved_bytes(purpose)
    }

    /// Reserves `bytes` without a check. Guest pages go through [`super::Core::try_reserve`] instead.
    pub fn reserve_bytes(&self, purpose: Purpose, bytes: usize) -> Reservation {
        Reservation::new(&self.usage, purpose, bytes)
    }

    pub fn get_footprint(&self) -> Footprint {
        let (mut footprint, excess_bytes) = self.get_footprint_and_excess_remainders();
        // Like buffers, they raise the VM's demand, unless it could only wait.
        if self.allowance.can_extend_spill_file() {
            footprint.buffer_bytes += excess_bytes;
        }
        footprint
    }

    /// Also returns the bytes of the remainders that take the VM beyond its size. The footprint omits them.
    fn get_footprint_and_excess_remainders(&self) -> (Footprint, usize) {
        let usage = &self.usage;
        let region_bytes = usage.get_gauge(Gauge::RegionBytes);
        // Borrowed allowance is for metadata. Guest pages must not take the part for slots that do not exist yet.
        let borrowed_slot_count =
            (self.allowance.get_borrowed_bytes() / SPILL_SLOT_OVERHEAD).min(region_bytes / PAGE_SIZE);
        let mut footprint = Footprint {
            region_bytes,
            charged_bytes: usage
                .get_charged_bytes()
                .saturating_sub(usage.get_reserved_bytes(Purpose::Exemption)),
            buffer_bytes: usage.get_reserved_bytes(Purpose::Buffer),
            spill_slot_count: usage.get_gauge(Gauge::SpillSlots).max(borrowed_slot_count),
            owned_segment_bytes: usage.owns_segments().then(|| usage.get_gauge(Gauge::SegmentBytes)),
            largest_segment_bytes: usage.get_gauge(Gauge::LargestSegmentBytes),
            spilled_bytes: usage.count_spilled_pages() * PAGE_SIZE,
        };
        let remainder_bytes = usage.get_gauge(Gauge::RemainderBytes);
        let absent_bytes = region_bytes.saturating_sub(footprint.charged_bytes + footprint.spilled_bytes);
        footprint.charged_bytes += remainder_bytes.min(absent_bytes);
        (footprint, remainder_bytes.saturating_sub(absent_bytes))
    }

    /// Counts the memory that restores are waiting for as in use. The result is not under pressure.
    pub(super) fn get_needs(&self, is_pin_reserve_in_use: bool) -> MemoryNeeds {
        // The service must charge all remainders, even those for which no fault waits.
        let (mut footprint, excess_bytes) = self.get_footprint_and_excess_remainders();
        footprint.buffer_bytes += excess_bytes;
        let mut needs = self.allowance.get_needs(&footprint);
        if is_pin_reserve_in_use {
            // The pages in the reserve must not count twice.
            needs.used_bytes =
                needs.used_bytes.min(self.allowance.get_bytes().max(footprint.get_allocated_bytes()));
        }
        let used_bytes = needs.used_bytes + self.get_reserved_bytes(Purpose::PendingRestore);
        MemoryNeeds { used_bytes: used_bytes.min(needs.demand_bytes), ..needs }
    }

    /// The guest memory that occupies RAM.
    pub fn get_resident_bytes(&self) -> usize {
        let counts = self.get_page_counts();
        (counts.charged - counts.zero_mapped - counts.split_zero) * PAGE_SIZE
            + self.usage.get_gauge(Gauge::RemainderBytes)
    }

    /// The pages that eviction may take before it reaches the VM's minimum.
    pub fn count_evictable_pages(&self) -> usize {
        let counts = self.get_page_counts();
        match self.allowance.get_min_resident_bytes().div_ceil(PAGE_SIZE) {
            0 => counts.charged,
            min_count => (counts.charged - counts.zero_mapped).saturating_sub(min_count),
        }
    }

    pub fn has_full_allowance(&self) -> bool {
        self.allowance.get_bytes() >= self.get_footprint().get_demand_bytes()
    }

    pub fn get_free_bytes(&self) -> usize {
        self.allowance.get_bytes().saturating_sub(self.get_footprint().get_used_bytes())
    }

    /// Only a region that was populated before its registration, repaid allowance or the pin reserve can cause this.
    pub fn exceeds_allowance(&self) -> bool {
        self.get_footprint().get_used_bytes() > self.allowance.get_bytes() + PUBLICATION_MARGIN
            && !self.has_full_allowance()
    }

    /// Whether `bytes` more fit without asking the service for more.
    pub(super) fn is_below_pressure_threshold(&self, bytes: usize) -> bool {
        self.get_footprint().get_used_bytes() + bytes
            <= self.pressure_threshold_bytes.min(self.allowance.get_bytes())
    }

    /// Buffer memory that may be allocated now, if `margin_bytes` of the publication margin are used too.
    pub fn get_available_buffer_bytes(&self, margin_bytes: usize) -> usize {
        let footprint = self.get_footprint();
        let free_bytes = (self.allowance.get_bytes() + margin_bytes)
            .saturating_sub(footprint.get_used_bytes())
            .min(self.allowance.get_buffer_capacity(&footprint));
        let headroom_bytes = footprint.get_segment_headroom().max(0).cast_unsigned();
        let unused_bytes =
            footprint.get_buffer_limit().saturating_sub(self.get_reserved_bytes(Purpose::Buffer));
        free_bytes.min(headroom_bytes).min(unused_bytes)
    }

    /// The free allowance below which a growing VM frees memory: half for a batch, and half for the faults meanwhile.
    pub(super) fn get_low_watermark(&self) -> usize {
        let footprint = self.get_footprint();
        footprint.get_buffer_limit().min(footprint.charged_bytes / 16).max(PAGE_SIZE)
    }

    pub(super) fn record_growth(&mut self) {
        self.growth_time = Some(self.now);
    }

    /// The free allowance that is kept for the next faults, so that they need not wait. An idle VM keeps none.
    pub fn get_fault_reserve(&self) -> usize {
        let is_growing = self.growth_time.is_some_and(|time| self.now < time + PRESSURE_DURATION);
        if is_growing && !self.has_full_allowance() { self.get_low_watermark() } else { 0 }
    }

    /// Counts the fault reserve as in use, unless the reclaim is for a VM that is short of memory already.
    pub(super) fn get_reclaim_footprint(&self) -> Footprint {
        let mut footprint = self.get_footprint();
        if matches!(
            self.allowance.get_reclaim_kind(),
            Some(ReclaimKind::Unused | ReclaimKind::ByCompression | ReclaimKind::IdleRecords)
        ) {
            footprint.charged_bytes += self.get_fault_reserve();
        }
        footprint
    }

    /// The memory that must leave RAM before the reclaim in progress can take all that it may, if pages may leave for it.
    pub fn get_reclaim_shortfall(&self) -> usize {
        match self.allowance.get_reclaim_kind() {
            Some(ReclaimKind::IdleRecords) => 0,
            _ => self.allowance.get_reclaim_shortfall(&self.get_reclaim_footprint()),
        }
    }

    /// Whether the reclaim in progress waits for idle records.
    pub(super) fn needs_idle_records(&self) -> bool {
        self.allowance.get_reclaim_kind() == Some(ReclaimKind::IdleRecords)
            && self.allowance.get_reclaim_shortfall(&self.get_reclaim_footprint()) > 0
    }

    pub fn get_spill_report(&self) -> SpillReport {
        let [record_bytes, used_bytes] = [Gauge::SpilledRecords, Gauge::UsedSpillSlots]
            .map(|gauge| self.usage.get_gauge(gauge) * PAGE_SIZE);
        SpillReport { record_bytes, used_bytes: if record_bytes == 0 { 0 } else { used_bytes } }
    }

    /// Whether the client holds segments that the service is charged for.
    pub(super) fn has_shared_segments(&self) -> bool {
        !self.usage.owns_segments() && self.usage.get_gauge(Gauge::SegmentBytes) > 0
    }

    pub(super) fn count_free_slots(&self) -> usize {
        if self.allowance.get_usable_spill_bytes() == 0 { 0 } else { self.count_reserved_free_slots() }
    }

    /// The free spill slots, even while the disk counts as failed.
    pub fn count_reserved_free_slots(&self) -> usize {
        (self.allowance.get_reserved_spill_bytes() / PAGE_SIZE)
            .saturating_sub(self.usage.get_gauge(Gauge::UsedSpillSlots))
    }

    pub fn add_grant(&mut self, bytes: usize) {
        self.allowance.add_grant(bytes);
        self.reset_pressure_threshold();
        self.mark_changed();
    }

    pub(super) fn record_pressure(&mut self) {
        self.has_wake_request |= !std::mem::replace(&mut self.has_unreported_pressure, true);
        self.pressure_time = Some(self.now);
        self.mark_changed();
    }

    /// Whether use has recently come close to the allowance, or is about to.
    pub(super) fn has_recent_pressure(&self) -> bool {
        // Faults unmap zero pages before they ask for memory.
        let zero_mapped_bytes = self.get_page_counts().zero_mapped * PAGE_SIZE;
        self.pressure_time.is_some_and(|time| self.now < time + PRESSURE_DURATION)
            || self.get_free_bytes() + zero_mapped_bytes < 2 * self.get_fault_reserve()
    }

    /// Pressure is signalled once half of the present headroom is used.
    fn reset_pressure_threshold(&mut self) {
        let (footprint, allowance_bytes) = (self.get_footprint(), self.allowance.get_bytes());
        self.pressure_threshold_bytes = if allowance_bytes < footprint.get_demand_bytes() {
            // Zero pages would otherwise raise the threshold with each report, until they fill the allowance.
            let zero_bytes = self.get_page_counts().zero_mapped * PAGE_SIZE;
            footprint
                .get_used_bytes()
                .saturating_sub(zero_bytes)
                .midpoint(allowance_bytes)
                .min(allowance_bytes)
        } else {
            usize::MAX
        };
    }

    /// Records a change of which the service should be told.
    pub fn mark_changed(&self) {
        self.usage.mark_changed();
    }

    /// Pressure counts as a change, so that its end is reported too.
    pub fn has_unreported_changes(&self) -> bool {
        self.usage.has_changed() || self.has_reported_pressure
    }

    pub fn has_unreported_pressure(&self) -> bool {
        self.has_unreported_pressure
    }

    pub(super) fn mark_reported(&mut self, is_under_pressure: bool) {
        self.usage.clear_change();
        (self.has_announced_change, self.has_unreported_pressure) = (false, false);
        self.has_reported_pressure = is_under_pressure;
        self.reset_pressure_threshold();
    }

    pub(super) fn wake_control_thread_if(&mut self, condition: bool) {
        self.has_wake_request |= condition;
    }

    /// Returns whether to wake the control thread. Of the changes since a report, only the first does.
    pub(super) fn take_wake_request(&mut self) -> bool {
        let is_first_change =
            self.usage.has_changed() && !std::mem::replace(&mut self.has_announced_change, true);
        std::mem::take(&mut self.has_wake_request) || is_first_change
    }
}
