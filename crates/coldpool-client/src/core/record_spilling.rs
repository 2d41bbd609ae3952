//! Decides which segment's records go to the disk. Memory is freed only when a whole segment closes, so a segment
//! that has been chosen is finished.
//!
//! Closing a shared segment frees memory only once its other holders have done so too, and only for the service to
//! grant. So the client waits for none of them, and takes only cold ones unless the service asks.

use std::time::Duration;

use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::{PAGE_SIZE, SegmentId};

use super::record_spill_state::Phase;
use super::segment_refaults::RecordDemand;
use super::state::Core;
use crate::allowance::{ReclaimKind, SegmentUsage};

/// How soon the search is repeated after no segment was cold.
const SEARCH_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// After this long with one segment, faults that wait for memory get batches of raw pages in between.
const SEGMENT_TIMEOUT: Duration = Duration::from_millis(250);

impl Core {
    pub fn is_segment_sample_due(&self) -> bool {
        self.records.refaults.is_sample_due(self.get_time())
    }

    /// Records the state of all held segments.
    pub fn sample_segments(&mut self, usages: Vec<SegmentUsage>) {
        let now = self.get_time();
        if !self.can_write_records() {
            self.cancel_record_spill();
        }
        self.records.refaults.record_sample(usages, now);
    }

    pub(super) fn should_spill_records(&self, is_connected: bool) -> bool {
        let is_due = match self.records.phase {
            Phase::Idle => {
                (self.account.get_footprint().owned_segment_bytes > Some(0)
                    || is_connected && self.account.has_shared_segments() && self.has_use_for_grant())
                    && self.records.retry_time.is_none_or(|time| time <= self.get_time())
                    && (self.records.requested_bytes > Some(0)
                        || self.get_record_demand(is_connected).is_some())
            }
            Phase::Writing { .. } => true,
            Phase::Closing { .. } => false,
        };
        is_due && self.can_write_records()
    }

    /// Closing a shared segment does nothing for a reclaim of the allowance, so the guest or the service must need it.
    fn has_use_for_grant(&self) -> bool {
        self.is_under_pressure() || self.records.requested_bytes.is_some()
    }

    /// Without headroom a sparse segment must be freed first, for which raw pages make room.
    pub(super) fn can_write_records(&self) -> bool {
        self.account.count_free_slots() > 0
            && (self.records.is_releasing
                || self.account.get_footprint().get_segment_headroom()
                    >= (SPILL_BATCH_PAGES * PAGE_SIZE).cast_signed())
    }

    /// Returns whether the disk frees the sparse segment of `usage`, after the present one. Otherwise the caller restores
    /// its pages, which a guest that wakes up would have to evict again, and could not tell from those that it uses.
    ///
    /// Like that restore, the writes need no headroom: the VM keeps the size of its largest segment for one of the two.
    pub fn try_spill_sparse_segment(&mut self, usage: SegmentUsage, is_sparse: bool) -> bool {
        let now = self.get_time();
        let should_spill = is_sparse
            && self.refaults.is_waking_up()
            && !self.may_prefetch()
            && self.account.count_free_slots() > 0
            && self.waiters.get_oldest_start_time().is_none_or(|time| now < time + SEGMENT_TIMEOUT);
        if should_spill && matches!(self.records.phase, Phase::Idle) {
            self.records.phase = Phase::Writing { usage, start_time: now };
            (self.records.is_releasing, self.records.retry_time) = (true, None);
        }
        self.records.is_releasing &= should_spill;
        should_spill
    }

    /// Returns the segment whose records are to be written, if any is cold. Call it after [`Self::sample_segments`].
    pub fn begin_record_spill(&mut self, is_connected: bool) -> Option<SegmentId> {
        if let Phase::Idle = self.records.phase {
            let (now, account) = (self.get_time(), &self.account);
            let is_requested = self.records.requested_bytes > Some(0);
            let demand =
                match if is_requested { RecordDemand::Any } else { self.get_record_demand(is_connected)? } {
                    RecordDemand::Cold if account.allowance.must_spill_segments(&account.get_footprint()) => {
                        RecordDemand::Any
                    }
                    RecordDemand::Any if account.has_shared_segments() && !is_requested => RecordDemand::Cold,
                    demand => demand,
                };
            if let Some(usage) = self.records.refaults.find_coldest_segment(now, demand) {
                self.records.phase = Phase::Writing { usage, start_time: now };
            } else {
                self.records.retry_time = Some(now + SEARCH_RETRY_INTERVAL);
                self.record_spilled_records(0);
            }
        }
        self.records.get_segment_id()
    }

    /// Whether a batch of raw pages must precede the next one of records.
    pub fn should_interleave_pages(&self, is_connected: bool) -> bool {
        let Phase::Writing { start_time, .. } = self.records.phase else { return false };
        match self.account.has_shared_segments() {
            true => self.should_spill(is_connected),
            false => {
                start_time + SEGMENT_TIMEOUT <= self.get_time()
                    && self.waiters.is_waiting()
                    && !self.is_awaiting_records()
            }
        }
    }

    /// The chosen segment has lost its last reference.
    pub fn finish_record_writes(&mut self) {
        if let Phase::Writing { usage, .. } = self.records.phase {
            self.records.phase = Phase::Closing { usage };
            self.account.wake_control_thread_if(true);
        }
    }

    /// The control thread has closed that segment, unless a delivery still needs it.
    pub fn finish_record_spill(&mut self) {
        if let Phase::Closing { usage } = self.records.phase {
            (self.records.phase, self.records.is_releasing) = (Phase::Idle, false);
            self.spill.delay_reads(self.get_time());
            if self.account.get_footprint().owned_segment_bytes.is_none() {
                self.records.requested_bytes =
                    self.records.requested_bytes.map(|bytes| bytes.saturating_sub(usage.size));
                self.records.emptied_id = Some(usage.id);
                return self.refaults.record_spilled_records(usage.size);
            }
            if self.has_shortage() {
                self.spill.begin_period(self.get_time());
            }
            self.record_spilled_records(usage.size);
        }
    }

    /// Starts to empty shared segments of `bytes`, or with `None` forgets that request.
    pub fn request_shared_records(&mut self, bytes: Option<usize>) {
        self.records.requested_bytes = bytes;
        self.records.retry_time.take_if(|_| bytes.is_some());
    }

    /// Makes the answer to that request due once nothing more can be written. The service must first have been told of
    /// each close, which `is_awaiting_close` denies for a segment.
    pub fn advance_shared_reclaim(&mut self, is_awaiting_close: impl FnOnce(SegmentId) -> bool) {
        if self.records.requested_bytes.is_some()
            && matches!(self.records.phase, Phase::Idle)
            && (self.records.requested_bytes == Some(0) || !self.should_spill_records(true))
            && !self.records.emptied_id.is_some_and(is_awaiting_close)
        {
            self.records.requested_bytes = None;
            self.account.allowance.begin_reclaim(0, ReclaimKind::Unused);
            self.finish_reclaim();
        }
    }

    /// Gives up a segment whose records cannot be written now.
    pub fn cancel_record_spill(&mut self) {
        if let Phase::Writing { .. } = self.records.phase {
            (self.records.phase, self.records.is_releasing) = (Phase::Idle, false);
            self.records.retry_time = Some(self.get_time() + SEARCH_RETRY_INTERVAL);
        }
    }
}
