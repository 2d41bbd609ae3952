//! Carries out the core's [`ReclaimStep`]s when the allowance is too small and no grant comes.

use std::time::{Duration, Instant};

use coldpool_linux::thread::{PriorityBoost, Yielder};
use coldpool_protocol::EvictionMode;
use coldpool_segment::PAGE_SIZE;

use super::eviction_job::{EvictionJob, JobOrigin};
use super::publisher::Publisher;
use crate::addresses::{Addresses, CHUNK_PAGES, get_chunk_start};
use crate::core::{ReclaimConditions, ReclaimStep};
use crate::page_state::PageState;
use crate::runtime::restorer::{Candidates, evict_clean_parts};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::{ChunkFilter, read_policy_clock};

/// The least time that the guest gets to take back a staged page.
const MIN_VICTIM_AGE: Duration = Duration::from_millis(20);
/// Bounds the time for which staging keeps the control thread from its other work.
const STAGING_TURN_DURATION: Duration = Duration::from_millis(5);
/// A turn drops a chunk's worth of clean pages from up to this many chunks, which share one scan of the descriptors.
const CHUNKS_PER_TURN: usize = 64;

#[derive(Default)]
pub struct PressureReclaim {
    /// Where the search for clean pages continues.
    clean_page_cursor: usize,
    /// The visits of the hands since they last staged a page.
    fruitless_visit_count: usize,
    next_deadline: Option<Instant>,
    /// Held from a fault that waits for memory until the pressure ends.
    priority_boost: Option<PriorityBoost>,
}

impl PressureReclaim {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_deadline
    }

    /// `may_publish` is false if the service or the operator has stopped eviction.
    pub fn run_turn(&mut self, shared: &Shared, publisher: &mut Publisher, may_publish: bool) {
        let may_drop_at_once = *shared.eviction_mode.lock() == EvictionMode::On || !shared.is_connected();
        let mut state = shared.lock();
        if state.core.waiters.is_waiting() {
            self.priority_boost.get_or_insert_with(PriorityBoost::begin);
        } else if !state.core.is_under_pressure() {
            self.priority_boost = None;
        }
        let is_short = state.core.get_shortfall() > 0 || state.core.has_shortage();
        if is_short {
            let counts = state.shards.take_return_counts();
            state.core.record_returns(counts);
        }
        let has_streamed_pages =
            is_short && state.shards.iterate_shards().any(|shard| shard.find_streamed_region().is_some());
        let is_publishing = publisher.has_jobs();
        let conditions =
            ReclaimConditions { may_publish, is_publishing, may_drop_at_once, has_streamed_pages };
        let step = state.core.plan_reclaim(conditions);
        self.next_deadline = state.core.get_reclaim_deadline();
        // An explicit eviction takes these itself, even at the minimum allowance.
        let restored_pages =
            if is_publishing { Vec::new() } else { std::mem::take(&mut state.spill_thread.restored_pages) };
        let may_store = may_publish && !is_short && state.core.has_room_for_segments();
        state.unlock_fair();
        match step {
            Some(ReclaimStep::Compress { bytes }) => self.start_job(shared, publisher, bytes),
            Some(step) => self.drop_clean_pages(shared, step == ReclaimStep::DropStreamedPages),
            None if may_store && !restored_pages.is_empty() => {
                publisher.add_job(EvictionJob::new(JobOrigin::Unspilling, sort_ranges(restored_pages)));
            }
            None => {}
        }
    }

    fn start_job(&mut self, shared: &Shared, publisher: &mut Publisher, bytes: usize) {
        let mut yielder = Yielder::default();
        if !publisher.check_staging(shared) {
            shared.run_step(&mut yielder, |state| state.core.abandon_compression());
            return self.record_result(shared, false);
        }
        let victims = shared.run_step(&mut yielder, |state| select_victims(state, bytes));
        let has_candidates = self.stage_candidates(shared, &victims);
        if !victims.chunks.is_empty() {
            publisher.add_job(EvictionJob::new(JobOrigin::Pressure, sort_ranges(victims.chunks)));
        } else if has_candidates {
            self.next_deadline = Some(Instant::now() + victims.delay);
        } else {
            self.record_result(shared, false);
        }
    }

    /// Stages the candidates for the job after that of `victims`. Returns false if no page can be staged.
    fn stage_candidates(&mut self, shared: &Shared, victims: &Victims) -> bool {
        let (end_time, mut yielder) = (Instant::now() + STAGING_TURN_DURATION, Yielder::default());
        let count_staged_pages = |state: &ClientState| state.core.account.get_page_counts().staged;
        let mut advance_hands = |state: &mut ClientState| {
            let old_count = count_staged_pages(state);
            let has_advanced = state.shards.advance_hands(victims.page_count, victims.requested_count);
            let is_fruitless = count_staged_pages(state) <= old_count;
            self.fruitless_visit_count = if is_fruitless { self.fruitless_visit_count + 1 } else { 0 };
            has_advanced
        };
        let mut has_more = true;
        while has_more && Instant::now() < end_time {
            has_more = shared.run_step(&mut yielder, &mut advance_hands);
        }
        // Four revolutions lower every level, and the fifth stages all pages that are not pinned.
        let state = shared.lock();
        count_staged_pages(&state) > 0
            || has_more && self.fruitless_visit_count < 5 * state.shards.count_chunks()
    }

    /// Call it when a job of [`JobOrigin::Pressure`] has ended.
    pub fn record_result(&mut self, shared: &Shared, has_freed_memory: bool) {
        shared.lock().core.record_compression_result(has_freed_memory);
        (self.next_deadline, self.fruitless_visit_count) = (Some(Instant::now()), 0);
    }

    fn drop_clean_pages(&mut self, shared: &Shared, is_streamed: bool) {
        let mut yielder = Yielder::default();
        let chunks = shared.run_step(&mut yielder, |state| self.select_clean_chunks(state, is_streamed));
        let pages = evict_clean_parts(shared, None, &chunks, Candidates::Unprotected);
        shared.run_step(&mut yielder, |state| {
            for part in pages.chunk_by(|first, second| get_chunk_start(*first) == get_chunk_start(*second)) {
                state.shards[part[0]].record_victims(part);
            }
            state.core.advance_reclaim(pages.len() * PAGE_SIZE);
        });
        self.next_deadline = Some(Instant::now());
    }

    fn select_clean_chunks(&mut self, state: &mut ClientState, is_streamed: bool) -> Vec<Addresses> {
        let (mut chunks, mut page_count) = (Vec::new(), 0);
        while page_count < CHUNK_PAGES && chunks.len() < CHUNKS_PER_TURN {
            let chunk = match is_streamed {
                true => state.shards.take_streamed_chunk(),
                false => (state.shards.find_chunks_from(ChunkFilter::Kept, self.clean_page_cursor).next())
                    .inspect(|chunk| self.clean_page_cursor = chunk.end),
            };
            let Some(chunk) = chunk.filter(|chunk| !chunks.contains(chunk)) else { break };
            page_count +=
                state.shards[&chunk].get_table().get_chunk(chunk.start).map_or(0, |chunk| chunk.counts.kept);
            chunks.push(chunk);
        }
        sort_ranges(chunks)
    }
}

#[derive(Default)]
struct Victims {
    chunks: Vec<Addresses>,
    /// The staged pages of `chunks`.
    page_count: usize,
    requested_count: usize,
    /// The time until the next chunk is old enough.
    delay: Duration,
}

/// Takes the coldest chunks that are old enough, with up to `bytes` of staged pages.
fn select_victims(state: &mut ClientState, bytes: usize) -> Victims {
    // Later jobs choose again, since the guest takes pages back meanwhile.
    let requested_count =
        bytes.min(2 * state.core.account.get_footprint().get_request_limit()).div_ceil(PAGE_SIZE);
    let (mut victims, now) = (Victims { requested_count, ..Victims::default() }, read_policy_clock());
    while victims.page_count < requested_count
        && let Some(chunk) =
            state.shards.find_coldest_chunk().filter(|chunk| !victims.chunks.contains(&chunk.addresses))
    {
        if let Some(delay) = (chunk.idle_time + MIN_VICTIM_AGE).checked_sub(now) {
            victims.delay = delay.min(MIN_VICTIM_AGE);
            break;
        }
        let shard = &mut state.shards[&chunk.addresses];
        let pages = shard.get_table().list_pages(&chunk.addresses, PageState::is_staged);
        shard.record_victims(&pages);
        victims.page_count += pages.len();
        victims.chunks.push(chunk.addresses);
    }
    state.shards.record_demand(victims.page_count);
    victims
}

/// A batch lists its pages in ascending order.
fn sort_ranges(mut ranges: Vec<Addresses>) -> Vec<Addresses> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges
}
