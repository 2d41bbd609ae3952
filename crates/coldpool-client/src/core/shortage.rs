//! The one order in which a VM frees memory, ahead of its faults and for the service's reclaims.
//!
//! | Source | Who frees it | Its turn |
//! |---|---|---|
//! | Garbage | The service's compaction, and the release of sparse segments | Always |
//! | Clean pages of a scan or of readahead | The control thread | At once |
//! | The oldest resident pages | The publisher | After [`GRANT_DELAY`], unless they would return |
//! | The coldest records | The spill thread | In place of those pages, or once they give nothing |
//! | Any clean pages | The control thread | Once the two before are late |
//! | Raw pages | The spill thread | Last; see [`super::spilling`] |

use std::time::{Duration, Instant};

use coldpool_policy::ReturnCounts;
use coldpool_protocol::footprint::MIN_SEGMENT_RESERVATION;

use super::segment_refaults::RecordDemand;
use super::spill_schedule::SERVICE_TIMEOUT;
use super::state::Core;
use crate::allowance::ReclaimKind;
use crate::fault::PROTECTED_FAULT_COUNT;

/// Unused budget comes first, and a service that has some grants it sooner than this.
pub const GRANT_DELAY: Duration = Duration::from_millis(50);
/// For this long after memory was freed, the service is taken to have none to grant.
const FULL_HOST_DURATION: Duration = Duration::from_secs(1);
/// The delay after a compression that freed nothing doubles within this range.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

/// What the control thread knows and the core does not.
#[derive(Clone, Copy)]
pub struct ReclaimConditions {
    /// The service is connected, and neither it nor the operator has stopped eviction.
    pub may_publish: bool,
    /// An eviction job is running. Any job frees memory.
    pub is_publishing: bool,
    /// Clean pages need not wait until others would have to be spilled.
    pub may_drop_at_once: bool,
    /// A scan or readahead has left pages, which may be clean.
    pub has_streamed_pages: bool,
}

/// What the control thread should do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReclaimStep {
    DropStreamedPages,
    /// Evict the oldest pages, and then call [`Core::record_compression_result`].
    Compress {
        bytes: usize,
    },
    DropCleanPages,
}

impl Core {
    /// The memory that should leave RAM, for the guest's next faults or for a reclaim.
    pub fn get_shortfall(&self) -> usize {
        let (free_bytes, watermark_bytes) = (self.account.get_free_bytes(), self.account.get_low_watermark());
        let is_low =
            free_bytes < watermark_bytes && self.is_under_pressure() && !self.account.has_full_allowance();
        let fault_bytes = if is_low { 2 * watermark_bytes - free_bytes } else { 0 };
        fault_bytes.max(self.account.get_reclaim_shortfall())
    }

    /// Whether a guess may bring pages back. In a shortage they would displace others.
    pub fn may_prefetch(&self) -> bool {
        self.get_shortfall() == 0
            && self.shortage.full_host_end_time.is_none_or(|time| time <= self.get_time())
    }

    /// Call it before [`Self::plan_reclaim`] while there is a shortfall.
    pub fn record_returns(&mut self, counts: ReturnCounts) {
        self.refaults.record_returns(&self.account, counts);
    }

    /// Call it again after each event, and at [`Self::get_reclaim_deadline`].
    pub fn plan_reclaim(&mut self, conditions: ReclaimConditions) -> Option<ReclaimStep> {
        let (now, bytes) = (self.get_time(), self.get_shortfall());
        let may_publish = conditions.may_publish && self.has_room_for_segments();
        self.set_can_compress(may_publish && !self.has_incompressible_pages());
        self.shortage.has_streamed_pages = conditions.has_streamed_pages;
        let is_host_full = self.shortage.full_host_end_time.is_some_and(|time| now < time);
        let expects_grant = !is_host_full && self.account.get_reclaim_shortfall() == 0;
        let due_time = if expects_grant { now + GRANT_DELAY } else { now };
        self.shortage.due_time =
            (bytes > 0).then(|| self.shortage.due_time.unwrap_or(due_time).min(due_time));

        // That reclaim would take what the VM frees for its own faults.
        if self.account.needs_idle_records()
            && (bytes > 0 || !self.may_offer_records() && !self.is_awaiting_spill_space())
        {
            self.finish_reclaim();
        }

        let may_drop = self.needs_clean_eviction() && (conditions.may_drop_at_once || self.would_spill());
        if may_drop && conditions.has_streamed_pages {
            self.shortage.drop_time = Some(now);
            return Some(ReclaimStep::DropStreamedPages);
        }
        if self.prefers_records() && self.shortage.get_record_deadline().is_some_and(|time| now < time) {
            self.decline_compression_reclaim();
            return None;
        }
        if bytes > 0 && !(may_publish && conditions.is_publishing) {
            let start_time = self.shortage.due_time.max(self.shortage.compression_retry_time);
            if may_publish && start_time.is_some_and(|time| time <= now) {
                return Some(ReclaimStep::Compress { bytes });
            } else if may_drop {
                // The reclaim gets the clean pages first.
            } else if may_publish {
                self.decline_compression_reclaim();
            } else {
                self.abandon_compression();
            }
        }
        let is_compression_late = self.shortage.get_compression_deadline().is_none_or(|time| time <= now);
        (may_drop && (is_compression_late || !self.spill.can_compress())).then(|| {
            self.shortage.drop_time = Some(now);
            ReclaimStep::DropCleanPages
        })
    }

    /// When [`Self::plan_reclaim`] may have another result, although no event has occurred.
    pub fn get_reclaim_deadline(&self) -> Option<Instant> {
        let schedule = &self.shortage;
        let deadlines = [
            Some(schedule.due_time?),
            schedule.compression_retry_time,
            self.records.get_retry_time(),
            schedule.get_compression_deadline(),
            schedule.get_record_deadline(),
            self.waiters.get_start_time().map(|time| time + SERVICE_TIMEOUT),
        ];
        deadlines.into_iter().flatten().filter(|time| *time > self.get_time()).min()
    }

    /// Whether the last four compressions have freed nothing.
    pub(super) fn has_incompressible_pages(&self) -> bool {
        self.shortage.compression_retry_delay >= 8 * MIN_RETRY_DELAY
    }

    /// At the minimum, segments would only displace the last resident pages.
    pub fn has_room_for_segments(&self) -> bool {
        let footprint = self.account.get_footprint();
        let min_bytes = if footprint.owned_segment_bytes.is_some() { 0 } else { MIN_SEGMENT_RESERVATION };
        self.account.has_full_allowance()
            || self.account.allowance.get_bytes_above_floor(&footprint) > min_bytes
    }

    /// Whether pages would have to be spilled if no clean ones were dropped.
    fn would_spill(&self) -> bool {
        let now = self.get_time();
        self.account.allowance.get_reclaim_kind() == Some(ReclaimKind::InUse)
            || self.account.exceeds_allowance()
            || self.waiters.get_start_time().is_some_and(|time| time + SERVICE_TIMEOUT <= now)
            || self.shortage.drop_time.is_some_and(|time| now < time + FULL_HOST_DURATION)
    }

    fn is_awaiting_spill_space(&self) -> bool {
        self.account.allowance.is_awaiting_spill_space(&self.account.get_footprint())
    }

    /// Ends a [`ReclaimStep::Compress`].
    pub fn record_compression_result(&mut self, has_freed_memory: bool) {
        let (now, schedule) = (self.get_time(), &mut self.shortage);
        schedule.full_host_end_time = Some(now + FULL_HOST_DURATION);
        schedule.compression_retry_delay = match has_freed_memory {
            true => Duration::ZERO,
            false => (2 * schedule.compression_retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        schedule.compression_retry_time = Some(now + schedule.compression_retry_delay);
    }

    /// A reclaim that may not spill does not wait for a later attempt.
    fn decline_compression_reclaim(&mut self) {
        if self.account.allowance.get_reclaim_kind() == Some(ReclaimKind::ByCompression) {
            self.finish_reclaim();
        }
    }

    /// Whether records should leave RAM in place of resident pages.
    fn prefers_records(&self) -> bool {
        match self.refaults.is_waking_up() {
            // It waits for a segment that lacks headroom, or has been given up.
            true => {
                self.account.get_footprint().owned_segment_bytes > Some(0)
                    && self.account.count_free_slots() > 0
            }
            false => self.refaults.has_displaced_pages() && self.may_offer_records(),
        }
    }

    /// Whether a guest that wakes up should spill no raw page yet, since it would need that again.
    pub(super) fn is_awaiting_records(&self) -> bool {
        let is_in_time = match self.shortage.get_record_deadline() {
            Some(time) => self.get_time() < time,
            None => !self.has_shortage() && !self.account.exceeds_allowance(),
        };
        self.refaults.is_waking_up() && self.prefers_records() && is_in_time
    }

    fn may_offer_records(&self) -> bool {
        self.account.get_footprint().owned_segment_bytes > Some(0)
            && self.can_write_records()
            && self.records.get_retry_time().is_none_or(|time| time <= self.get_time())
    }

    /// Whether records should leave RAM now: in place of resident pages, before raw ones, or for another VM.
    pub(super) fn get_record_demand(&self, is_connected: bool) -> Option<RecordDemand> {
        let is_due = !is_connected || self.shortage.due_time.is_some_and(|time| time <= self.get_time());
        let has_cheaper_source = self.shortage.has_streamed_pages && self.needs_clean_eviction();
        // Shared segments leave beside resident pages, not in their place.
        let has_displacing_segments = self.prefers_records()
            || self.account.has_shared_segments()
                && (self.refaults.is_waking_up() || self.refaults.has_displaced_pages());
        let is_preferred =
            self.get_shortfall() > 0 && is_due && !has_cheaper_source && has_displacing_segments;
        if self.is_compression_outgrown() && !is_preferred && self.account.get_reclaim_shortfall() == 0 {
            // Per second of the spill thread, records would free a tenth of what raw pages do.
            None
        } else if self.should_spill(is_connected) && !self.refaults.is_waking_up() {
            Some(RecordDemand::Cold)
        } else if is_preferred || self.should_spill(is_connected) {
            Some(self.refaults.get_record_demand())
        } else {
            self.account.needs_idle_records().then_some(RecordDemand::Idle)
        }
    }

    /// `freed_bytes` is 0 if no records could be taken.
    pub(super) fn record_spilled_records(&mut self, freed_bytes: usize) {
        if freed_bytes > 0 {
            let now = self.get_time();
            (self.shortage.record_time, self.shortage.full_host_end_time) =
                (Some(now), Some(now + FULL_HOST_DURATION));
            self.refaults.record_spilled_records(freed_bytes);
        }
        self.advance_reclaim(freed_bytes);
        self.account.wake_control_thread_if(true);
    }

    /// Whether memory is short, or about to be, and kept pages could free memory. The most recent faults never do.
    pub fn needs_clean_eviction(&self) -> bool {
        self.account.get_page_counts().kept > PROTECTED_FAULT_COUNT
            && !self.account.allowance.has_unpinned_io()
            && (self.has_shortage()
                || self.account.get_reclaim_shortfall() > 0
                || self.get_shortfall() > 0 && !self.can_hold_unspilled_pages())
    }

    /// Whether one more clean page may leave RAM. Only a shortage overrides the VM's resident minimum.
    pub fn may_drop_clean_page(&self) -> bool {
        self.account.count_evictable_pages() > 0 || self.needs_clean_eviction()
    }

    /// Whether all pages that are not on the disk fit in RAM, as they do once the spill file is full. Dropping one
    /// ahead of need would then only cause the fault that keeps the VM under pressure.
    fn can_hold_unspilled_pages(&self) -> bool {
        let footprint = self.account.get_footprint();
        self.account.allowance.get_bytes() + footprint.spilled_bytes
            >= footprint.get_demand_bytes() + footprint.get_pin_reserve()
    }
}
