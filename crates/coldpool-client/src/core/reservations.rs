//! Decides whether guest pages may enter RAM. A shard loads none without a reservation from here.

use std::time::{Duration, Instant};

use coldpool_protocol::footprint::Footprint;
use coldpool_segment::PAGE_SIZE;

use super::state::Core;
use crate::addresses::{CHUNK_SIZE, STEP_SIZE};
use crate::allowance::{Purpose, Reservation};
use crate::fault::Fault;

/// How long first touches wait for the memory of a huge page before they take base pages, and how often they try.
pub const HUGE_PAGE_TIMEOUT: Duration = Duration::from_millis(250);
const HUGE_PAGE_RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// Base pages take all that is freed, so without another wait no huge page would ever fit.
const BASE_PAGE_DURATION: Duration = Duration::from_secs(1);

/// Who asks for memory, which determines the limit. A fault's own page goes through [`Core::reserve_fault_page`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claimant {
    /// Nothing waits for the pages, so they must fit without asking the service for more.
    Speculation,
    /// Pages that return from the disk. They may take all free allowance.
    Growth,
    /// An explicit restore. It waits for segment headroom itself, and has no limit during an exemption.
    Restore,
}

impl Core {
    /// Whether the caller should unmap zero pages before `claimant` asks for `bytes`.
    pub fn should_unmap_zero_pages(&self, claimant: Claimant, bytes: usize) -> bool {
        !self.is_exempt(claimant) && !self.account.is_below_pressure_threshold(bytes)
    }

    /// Except for speculation, a request that comes close to the allowance is also reported to the service.
    pub fn try_reserve(&mut self, claimant: Claimant, bytes: usize) -> Option<Reservation> {
        self.check_limits(claimant, bytes).then(|| self.account.reserve_bytes(Purpose::Load, bytes))
    }

    fn check_limits(&mut self, claimant: Claimant, bytes: usize) -> bool {
        match claimant {
            Claimant::Speculation => {
                self.fits_without_pressure(bytes) && self.request_segment_headroom(bytes)
            }
            // Both requests are made, since each wakes the control thread for another remedy.
            Claimant::Growth => self.request_allowance(bytes) & self.request_segment_headroom(bytes),
            Claimant::Restore => self.is_exempt(claimant) || self.request_allowance(bytes),
        }
    }

    /// Without a reservation, `fault` waits, and comes back in [`Core::take_actions`] once memory is available.
    pub fn reserve_fault_page(&mut self, fault: Fault) -> Option<Reservation> {
        self.account.record_growth();
        let has_memory = self.check_limits(Claimant::Growth, PAGE_SIZE) && !self.is_allowance_used_up()
            || self.request_segment_headroom(PAGE_SIZE) && self.take_page_beyond_allowance(&fault);
        if !has_memory {
            self.add_memory_waiter(fault);
        }
        has_memory.then(|| self.account.reserve_bytes(Purpose::Load, PAGE_SIZE))
    }

    /// Reserves the huge page of a first touch. Otherwise it returns when to try again, or `None` for a base page.
    ///
    /// A guest that outgrows its reclaim must wait anyway. With base pages it would do so in 512 times as many faults,
    /// which take the reclaim's CPU time, and it would stay without huge pages.
    pub fn reserve_huge_page(&mut self) -> Result<Reservation, Option<Instant>> {
        self.account.record_growth();
        let (now, bytes) = (self.get_time(), CHUNK_SIZE + self.get_request_reserve());
        if self.check_limits(Claimant::Growth, bytes) {
            self.limits.huge_page_deadline = None;
            return Ok(self.account.reserve_bytes(Purpose::Load, CHUNK_SIZE));
        }
        self.limits.huge_page_deadline.take_if(|time| *time + BASE_PAGE_DURATION <= now);
        // Only below the watermark is memory freed ahead of a waiting fault.
        let is_reclaiming = self.account.get_low_watermark() >= 2 * CHUNK_SIZE
            && self.get_shortfall() > 0
            && (self.spill.can_compress() || self.can_spill());
        if is_reclaiming {
            self.shortage.record_delayed_growth(now);
        }
        let may_wait =
            is_reclaiming && now < *self.limits.huge_page_deadline.get_or_insert(now + HUGE_PAGE_TIMEOUT);
        Err(may_wait.then_some(now + HUGE_PAGE_RETRY_INTERVAL))
    }

    /// Reserves whole pages, up to `max_bytes`, for restoring the last pages of a segment. It may use the pin reserve.
    pub fn reserve_for_segment_release(&mut self, max_bytes: usize) -> Reservation {
        let bytes = if self.request_allowance(max_bytes) {
            max_bytes
        } else {
            self.account.get_free_bytes().max(self.get_available_pin_reserve())
        };
        self.account.reserve_bytes(Purpose::Load, bytes.min(max_bytes) / PAGE_SIZE * PAGE_SIZE)
    }

    /// Returns whether `fault` may have a page of the pin reserve or of the excess credit.
    fn take_page_beyond_allowance(&mut self, fault: &Fault) -> bool {
        if self.pin_reserve.is_owner_fault(fault) {
            self.waiters.get_faults().iter().for_each(|other| self.pin_reserve.record_overlap(other));
            return self.get_available_pin_reserve() >= PAGE_SIZE;
        }
        let remaining_bytes = self.limits.excess_credit_bytes.checked_sub(PAGE_SIZE);
        self.limits.excess_credit_bytes = remaining_bytes.unwrap_or(0);
        remaining_bytes.is_some()
    }

    /// What the VM can take before it has to make room or get a grant.
    pub fn get_spare_bytes(&self) -> usize {
        // The release of a segment raises the demand only for a moment.
        if self.account.allowance.get_bytes() >= self.account.get_footprint().get_steady_demand() {
            return usize::MAX;
        }
        self.account.get_free_bytes().saturating_sub(2 * self.account.get_low_watermark())
    }

    fn is_exempt(&self, claimant: Claimant) -> bool {
        claimant == Claimant::Restore && self.account.get_reserved_bytes(Purpose::Exemption) > 0
    }

    fn fits_without_pressure(&self, bytes: usize) -> bool {
        self.account.is_below_pressure_threshold(bytes) || self.account.has_full_allowance()
    }

    /// Returns whether `bytes` more fit, once sparse segments are freed. A shortage is reported to the service.
    fn request_allowance(&mut self, bytes: usize) -> bool {
        if self.fits_without_pressure(bytes) {
            return true;
        }
        self.signal_pressure();
        self.account.get_footprint().get_used_bytes() + bytes <= self.account.allowance.get_bytes()
    }

    /// Asks for a larger allowance without waiting for it.
    pub fn signal_pressure(&mut self) {
        self.account.record_pressure();
        self.account.wake_control_thread_if(self.needs_clean_eviction());
    }

    /// Returns whether `bytes` more fit before an owned segment must be freed. The control thread is asked to free one
    /// ahead of need.
    pub fn request_segment_headroom(&mut self, bytes: usize) -> bool {
        if self.is_segment_release_due() {
            let is_new = !std::mem::replace(&mut self.limits.has_release_request, true);
            self.account.wake_control_thread_if(is_new);
        }
        self.account.get_footprint().get_segment_headroom() >= bytes.cast_signed()
    }

    /// Records that several threads count as reading in order until `end_time`.
    pub fn record_parallel_reads(&mut self, end_time: Instant) {
        self.limits.parallel_read_end_time = Some(end_time);
    }

    /// Whether pages and owned segments together exceed the VM's size by half of its buffer limit. Parallel readers
    /// need more headroom: their readahead stops without it.
    fn is_segment_release_due(&self) -> bool {
        let footprint = Footprint { buffer_bytes: 0, ..self.account.get_footprint() };
        let limit_bytes = footprint.get_buffer_limit();
        let has_parallel_readers =
            self.limits.parallel_read_end_time.is_some_and(|time| self.get_time() < time);
        let min_bytes = if has_parallel_readers { 3 * limit_bytes } else { limit_bytes / 2 };
        footprint.get_segment_headroom() < min_bytes.cast_signed() || self.is_awaiting_segment_release()
    }

    /// Whether the headroom is too small for the next restore.
    pub fn is_awaiting_segment_release(&self) -> bool {
        let is_below =
            |bytes: usize| self.account.get_footprint().get_segment_headroom() < bytes.cast_signed();
        self.waiters.is_waiting() && is_below(PAGE_SIZE)
            || self.account.get_reserved_bytes(Purpose::PendingRestore) > 0 && is_below(STEP_SIZE)
    }

    /// Returns whether a segment should be freed now.
    pub fn take_segment_release_request(&mut self) -> bool {
        self.limits.has_release_request = false;
        self.is_segment_release_due()
    }
}
