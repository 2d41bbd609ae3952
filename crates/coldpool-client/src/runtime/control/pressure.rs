//! Compresses the coldest pages, whatever their age, when the allowance is too small and no grant comes.
//! As long as that frees memory, nothing is spilled.

use std::time::{Duration, Instant};

use coldpool_linux::thread::{PriorityBoost, Yielder};
use coldpool_protocol::footprint::MIN_SEGMENT_RESERVATION;
use coldpool_segment::PAGE_SIZE;

use super::eviction_job::{EvictionJob, JobOrigin};
use super::publisher::Publisher;
use crate::addresses::Addresses;
use crate::allowance::ReclaimKind;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::read_policy_clock;

/// Unused budget comes first, and a service that has some grants it sooner than this.
const GRANT_DELAY: Duration = Duration::from_millis(50);
/// The least time that the guest gets to take back a staged page.
const MIN_VICTIM_AGE: Duration = Duration::from_millis(20);
/// The delay after a job that freed nothing doubles from [`MIN_VICTIM_AGE`] up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// Bounds the time for which staging keeps the control thread from its other work.
const CHUNKS_PER_TURN: usize = 32;

#[derive(Default)]
pub struct PressureReclaim {
    /// Since when memory has been short without interruption.
    shortfall_start_time: Option<Instant>,
    /// Until then the service is known to have no memory to grant.
    full_host_end_time: Option<Instant>,
    retry_time: Option<Instant>,
    retry_delay: Duration,
    next_deadline: Option<Instant>,
    /// Held from a fault that waits for memory until the pressure ends.
    priority_boost: Option<PriorityBoost>,
}

impl PressureReclaim {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_deadline
    }

    /// `may_publish` is false if the service or the operator has stopped eviction.
    pub fn start_job_if_needed(&mut self, shared: &Shared, publisher: &mut Publisher, may_publish: bool) {
        let now = Instant::now();
        self.next_deadline = None;
        let mut state = shared.lock();
        // Segments cannot be spilled, so at the minimum they would only displace the last resident pages.
        let footprint = state.core.account.get_footprint();
        let min_bytes = if footprint.owned_segment_bytes.is_some() { 0 } else { MIN_SEGMENT_RESERVATION };
        let may_publish = may_publish
            && (state.core.account.has_full_allowance()
                || state.core.account.allowance.get_bytes_above_floor(&footprint) > min_bytes);
        let can_compress = may_publish && self.retry_delay < 8 * MIN_VICTIM_AGE;
        state.core.set_can_compress(can_compress);
        if state.core.waiters.is_waiting() {
            self.priority_boost.get_or_insert_with(PriorityBoost::begin);
        } else if !state.core.is_under_pressure() {
            self.priority_boost = None;
        }
        // Any job frees memory.
        if may_publish && publisher.has_jobs() {
            return;
        }
        // An explicit eviction takes these itself, even at the minimum allowance.
        let restored_pages = if publisher.has_jobs() {
            Vec::new()
        } else {
            std::mem::take(&mut state.spill_thread.restored_pages)
        };
        let (shortfall_bytes, is_reclaim) =
            (state.core.get_compression_shortfall(), state.core.account.get_reclaim_shortfall() > 0);
        drop(state);
        if shortfall_bytes == 0 {
            self.shortfall_start_time = None;
            if may_publish && !restored_pages.is_empty() {
                publisher.add_job(EvictionJob::new(JobOrigin::Unspilling, sort_ranges(restored_pages)));
            }
            return;
        }
        let mut start_time = *self.shortfall_start_time.get_or_insert(now);
        if !is_reclaim && self.full_host_end_time.is_none_or(|time| time <= now) {
            start_time += GRANT_DELAY;
        }
        let start_time = self.retry_time.map_or(start_time, |time| time.max(start_time));
        if !may_publish || start_time <= now && !publisher.check_staging(shared) {
            shared.run_step(&mut Yielder::default(), |state| state.core.abandon_compression());
        } else if now < start_time {
            self.next_deadline = Some(start_time);
            end_compression_reclaim(shared);
        } else {
            self.start_job(shared, publisher, shortfall_bytes);
        }
    }

    fn start_job(&mut self, shared: &Shared, publisher: &mut Publisher, shortfall_bytes: usize) {
        let mut yielder = Yielder::default();
        let (chunks, next_victim_time) =
            shared.run_step(&mut yielder, |state| select_victims(state, shortfall_bytes));
        let stage_chunk = |state: &mut ClientState| {
            state.shards.lacks_victim_candidates() && state.shards.stage_next_chunk(false)
        };
        let _ = (0..CHUNKS_PER_TURN).all(|_| shared.run_step(&mut yielder, stage_chunk));
        if !chunks.is_empty() {
            publisher.add_job(EvictionJob::new(JobOrigin::Pressure, sort_ranges(chunks)));
        } else if shared.lock().core.account.get_page_counts().staged > 0 {
            self.next_deadline = Some(next_victim_time.unwrap_or(Instant::now() + MIN_VICTIM_AGE));
        } else {
            self.record_result(shared, false);
        }
    }

    /// Call it when a job of [`JobOrigin::Pressure`] has ended.
    pub fn record_result(&mut self, shared: &Shared, has_freed_memory: bool) {
        let now = Instant::now();
        self.full_host_end_time = Some(now + Duration::from_secs(1));
        self.retry_delay = if has_freed_memory {
            Duration::ZERO
        } else {
            end_compression_reclaim(shared);
            (2 * self.retry_delay).clamp(MIN_VICTIM_AGE, MAX_RETRY_DELAY)
        };
        self.retry_time = Some(now + self.retry_delay);
        self.next_deadline = self.retry_time;
    }
}

/// Returns the coldest chunks with `bytes` of staged pages. If it stops at one that is too young, it also
/// returns when that one will be old enough.
fn select_victims(state: &mut ClientState, bytes: usize) -> (Vec<Addresses>, Option<Instant>) {
    // Later batches choose again, since the guest takes pages back meanwhile.
    let mut remaining_bytes = bytes.min(2 * state.core.account.get_footprint().get_request_limit());
    let (mut chunks, now) = (Vec::new(), read_policy_clock());
    while remaining_bytes > 0
        && let Some(chunk) =
            state.shards.find_coldest_chunk().filter(|chunk| !chunks.contains(&chunk.addresses))
    {
        if let Some(delay) = (chunk.idle_time + MIN_VICTIM_AGE).checked_sub(now) {
            return (chunks, Some(Instant::now() + delay.min(MIN_VICTIM_AGE)));
        }
        state.shards[&chunk.addresses].skip_chunk(chunk.addresses.start);
        remaining_bytes = remaining_bytes.saturating_sub(chunk.staged_count * PAGE_SIZE);
        chunks.push(chunk.addresses);
    }
    (chunks, None)
}

/// A reclaim that may not spill does not wait for a later attempt.
fn end_compression_reclaim(shared: &Shared) {
    shared.run_step(&mut Yielder::default(), |state| {
        if state.core.account.allowance.get_reclaim_kind() == Some(ReclaimKind::ByCompression) {
            state.core.finish_reclaim();
        }
    });
}

/// A batch lists its pages in ascending order.
fn sort_ranges(mut ranges: Vec<Addresses>) -> Vec<Addresses> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges
}
