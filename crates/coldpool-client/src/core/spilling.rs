//! The last resort at the allowance: decides when the spill thread uses the disk.

use std::time::Instant;

use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::PAGE_SIZE;

use super::disk::Device;
use super::page_probe::PageProbe;
use super::state::Core;
use crate::allowance::{Purpose, ReclaimKind, Reservation, SpillStatus};

/// A client that spills although the service runs keeps only this much free, since the service may catch up.
const SPILL_AHEAD_BYTES: usize = 2 * SPILL_BATCH_PAGES * PAGE_SIZE;
/// With fewer pages that have no stored copy, writing them would make no room for clean ones.
const MIN_DIRTY_PAGES: usize = 256;
/// A write of this size has twice the throughput of a usual batch.
pub const LARGE_BATCH_PAGES: usize = 256;
const MIN_OUTGROWING_BYTES: usize = 2 << 30;
pub const UNSPILL_BATCH_PAGES: usize = 64;
/// A shorter search says nothing about the share of pinned pages.
const MIN_SCARCE_STEP_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpillTask {
    /// Close or adopt the files that the service sent. The last close of a file writes to its disk.
    CloseOfferedFiles,
    /// Find out whether a full or failed disk is usable again.
    Retry,
    /// Bring the reservation to its target.
    Resize,
    /// Move the records of the coldest segment to the disk.
    WriteRecords,
    WriteBatch,
    /// Bring spilled pages back, because memory is available again.
    ReadBatch,
}

#[derive(Clone, Copy)]
pub struct SpillFileSummary {
    /// The prefix of the spill file that has disk space.
    pub allocated_bytes: usize,
    /// The files that the service has sent after it.
    pub offered_count: usize,
}

/// A batch that has reached the disk.
#[derive(Clone, Copy)]
pub struct SpillWrite {
    pub start_time: Instant,
    pub page_count: usize,
    /// The pages that the guest has not taken back meanwhile.
    pub freed_count: usize,
}

impl Core {
    pub fn plan_spill_task(&self, file: SpillFileSummary, is_connected: bool) -> Option<SpillTask> {
        let allowance = &self.account.allowance;
        let needs_allocation = file.allocated_bytes < allowance.get_reserved_spill_bytes()
            && self.disk.get_policy().is_some_and(|policy| !policy.is_thin)
            && allowance.get_spill_status() == SpillStatus::Usable;
        let target_bytes = allowance.get_spill_target(&self.account.get_footprint());
        if file.offered_count > usize::from(self.can_replace_spill_file()) {
            Some(SpillTask::CloseOfferedFiles)
        } else if self.disk.get_retry_time().is_some_and(|time| time <= self.get_time()) {
            Some(SpillTask::Retry)
        } else if target_bytes != allowance.get_reserved_spill_bytes() || needs_allocation {
            Some(SpillTask::Resize)
        } else if self.records.is_closing() {
            None
        } else if self.should_spill_records(is_connected) {
            Some(SpillTask::WriteRecords)
        } else if self.should_spill(is_connected) && !self.is_awaiting_records() {
            Some(SpillTask::WriteBatch)
        } else {
            (is_connected && self.should_unspill()).then_some(SpillTask::ReadBatch)
        }
    }

    /// When [`Self::plan_spill_task`] may have another result, although no event has occurred.
    pub fn get_spill_deadline(&self) -> Option<Instant> {
        let deadlines = self
            .spill
            .get_deadlines()
            .into_iter()
            .chain([self.disk.get_retry_time(), self.records.get_retry_time()]);
        deadlines.flatten().filter(|time| *time > self.get_time()).min()
    }

    pub(super) fn should_spill(&self, is_connected: bool) -> bool {
        let (account, now) = (&self.account, self.get_time());
        let is_in_period = self.spill.is_in_period(now);
        let is_due = self
            .spill
            .get_service_deadline()
            .is_some_and(|time| time <= now || is_in_period || !is_connected);
        let (reserve_bytes, counts) = (account.get_fault_reserve(), account.get_page_counts());
        let is_restored = account.count_evictable_pages() == 0
            && account.get_reserved_bytes(Purpose::PendingRestore) == 0
            && counts.spilled == 0;
        // Without the service, writes come in bursts, between which the guest collects clean pages to drop.
        let ahead_bytes = match is_connected {
            // A restored VM would spill the pages that have just returned.
            true if is_in_period && !is_restored && self.has_incompressible_pages() => reserve_bytes,
            true if is_in_period && !is_restored => reserve_bytes.min(SPILL_AHEAD_BYTES),
            true => 0,
            false if self.spill.is_in_burst() => 2 * reserve_bytes,
            false => reserve_bytes,
        };
        let is_short = is_due && self.has_shortage()
            || account.get_free_bytes() < ahead_bytes
            || account.exceeds_allowance() && counts.charged > 0;
        // Compression makes room for refaults by itself, as long as it works.
        let has_refaults = self.refaults.has_displaced_pages()
            && counts.charged - counts.kept - counts.zero_mapped >= MIN_DIRTY_PAGES
            && !self.spill.can_compress()
            && self.is_under_pressure();
        let is_outgrown = self.is_compression_outgrown() && account.get_free_bytes() < 2 * reserve_bytes;
        (is_short && !self.needs_clean_eviction() || has_refaults || is_outgrown)
            && !self.pin_reserve.is_owner_running(self.waiters.get_faults())
            && account.count_free_slots() > 0
            && self.spill.may_search(now)
    }

    /// Whether a large guest has been waiting for compression at each first touch. Raw pages free three times as much per
    /// second, so they go to the disk beside it. A small guest soon reaches its size.
    pub(super) fn is_compression_outgrown(&self) -> bool {
        self.shortage.is_growth_limited(self.get_time())
            && self.account.get_footprint().region_bytes >= MIN_OUTGROWING_BYTES
    }

    /// Whether the disk is what keeps memory free for a large, growing VM. The guest would undo more of a larger write
    /// for a reclaim, and an admission waits for the spill thread's next task.
    pub fn should_write_large_batches(&self) -> bool {
        let allowance = &self.account.allowance;
        (!self.spill.can_compress() || self.is_compression_outgrown())
            && self.account.get_fault_reserve() >= 4 * LARGE_BATCH_PAGES * PAGE_SIZE
            && allowance.get_reclaim_kind().is_none()
            && !allowance.has_pending_region()
            && !self.pin_reserve.is_in_use()
    }

    /// Reserves the buffer for batches of [`LARGE_BATCH_PAGES`], if they are due and it fits.
    pub fn reserve_large_batch(&mut self) -> Option<Reservation> {
        // The rest is for the list of the slots.
        let bytes = (LARGE_BATCH_PAGES + 8) * PAGE_SIZE;
        (self.should_write_large_batches() && bytes <= self.account.get_available_buffer_bytes(0))
            .then(|| self.account.reserve_bytes(Purpose::Buffer, bytes))
    }

    /// Whether a search has found fewer pages than it has visited chunks, `step_count`, while faults wait. Nearly all
    /// pages are then pinned, and dividing so few among the transfers would finish none. The pages stay staged for the
    /// next search.
    pub fn are_victims_scarce(&self, step_count: usize) -> bool {
        step_count >= MIN_SCARCE_STEP_COUNT
            && (1..step_count).contains(&self.account.get_page_counts().staged)
            && self.waiters.is_waiting()
    }

    /// No page can be spilled now, so faults need the pin reserve or the service, and a reclaim gets nothing more.
    pub fn record_missing_victims(&mut self, pages: &mut impl PageProbe) {
        self.spill.record_failed_search(self.get_time());
        self.assign_pin_reserve(pages);
        self.finish_reclaim();
        self.account.mark_changed();
    }

    /// [`Self::finish_spill_write`] must follow.
    pub fn begin_spill_write(&mut self) {
        self.spill.set_writing(true);
    }

    /// `write` is `None` if nothing has reached the disk.
    pub fn finish_spill_write(&mut self, write: Option<SpillWrite>) {
        self.spill.set_writing(false);
        let (Some(write), now) = (write, self.get_time()) else { return };
        self.spill.record_write(now, self.account.get_free_bytes() < 2 * self.account.get_fault_reserve());
        self.refaults.record_spilled_pages(write.page_count);
        if 2 * write.freed_count < write.page_count && self.is_spilling_for_reclaim() {
            self.spill.throttle.record_undone_write(write.start_time, now);
        }
        self.advance_reclaim(write.freed_count * PAGE_SIZE);
    }

    /// Until when a fault on a staged page at `event_time` is deferred. `None` if the guest is not throttled.
    pub fn get_throttle_deadline(&self, event_time: Instant) -> Option<Instant> {
        self.spill.throttle.get_deadline(event_time).filter(|_| self.is_spilling_for_reclaim())
    }

    fn is_spilling_for_reclaim(&self) -> bool {
        self.account.allowance.get_reclaim_kind() == Some(ReclaimKind::InUse)
            && self.account.get_reclaim_shortfall() > 0
            && self.can_spill()
    }

    fn should_unspill(&self) -> bool {
        self.account.get_page_counts().spilled > 0
            && self.spill.may_read(self.get_time())
            && self.get_record_demand(true).is_none()
            && self.account.allowance.get_reclaim_kind().is_none()
            && self.can_unspill()
    }

    /// Pages return only while they leave the memory that compression would otherwise have to free.
    fn can_unspill(&self) -> bool {
        let (account, bytes) = (&self.account, UNSPILL_BATCH_PAGES * PAGE_SIZE);
        // A disk that rejects writes may still be readable, but not for long.
        !self.disk.has_hanging_call(self.get_time())
            // An explicit restore reads them in file order.
            && account.get_reserved_bytes(Purpose::PendingRestore) == 0
            && (account.get_free_bytes() >= 2 * account.get_low_watermark() + bytes || account.has_full_allowance())
            && account.get_footprint().get_segment_headroom() >= bytes.cast_signed()
    }

    /// Whether pages of a range may be about to return from the disk, given a connection to the service.
    pub fn expects_unspill(&self, has_spilled_pages: impl FnOnce() -> bool) -> bool {
        self.can_unspill()
            && !self.spill.has_read_failure()
            && (self.spill.is_writing() || has_spilled_pages())
    }

    /// Records the end of a [`SpillTask::ReadBatch`]. It `has_failed` if one of its pages did not return.
    pub fn record_spill_read(&mut self, has_failed: bool) {
        self.spill.record_read(self.get_time(), has_failed);
    }

    pub fn can_replace_spill_file(&self) -> bool {
        self.account.allowance.get_spill_status() == SpillStatus::Failed
    }

    pub fn describe_missing_spill_space(&self) -> String {
        self.disk.describe_missing_space(&self.account)
    }

    /// Stops counting on more disk space, or with `Failed` on any, until a retry succeeds.
    pub fn record_spill_error(&mut self, status: SpillStatus, error: String) {
        self.disk.set_status(&mut self.account, status, error);
    }

    pub fn record_spill_recovery(&mut self) {
        self.disk.set_status(&mut self.account, SpillStatus::Usable, String::new());
    }

    /// When the present disk call will count as hung, or else one that starts now if `has_task`.
    pub fn get_disk_deadline(&self, has_task: bool) -> Option<Instant> {
        self.disk.get_call_deadline(&self.account, has_task.then_some(self.get_time()))
    }

    /// Marks a disk that hangs as failed.
    pub fn check_disk_timeout(&mut self) {
        self.disk.check_timeout(&mut self.account);
    }

    /// Whether the spill thread's call hangs, and the latest offered file is on another file system than that call.
    pub fn should_abandon_call(&self, get_offered_device: impl FnOnce() -> Option<Device>) -> bool {
        self.disk.should_abandon_call(&self.account, get_offered_device)
    }
}
