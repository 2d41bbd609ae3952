//! Runs the reclaim policy while an idle threshold is set: visits the chunks that are due, and collects the cold ones.

use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_policy::{Objective, StallBudget};
use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_SIZE, split_aligned};
use crate::runtime::restorer::restore_huge_page;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::{ChunkFilter, Shard, VisitResult, read_policy_clock};

/// Bounds the time for which visits keep the control thread from its other work.
const MAX_TURN_DURATION: Duration = Duration::from_millis(5);

pub struct IdleTracker {
    budget: StallBudget,
    last_tick: Instant,
    /// Set while chunks are due, and wait for the policy's pace or for the next turn.
    next_turn: Option<Instant>,
    /// When the vCPUs were last counted, and expired copies dropped.
    review_time: Option<Instant>,
    /// The part of the faults' waits for readahead that the budget has been charged.
    charged_wait_duration: Duration,
    /// Chunks whose staged pages are cold, and that no job has yet.
    cold_chunks: Vec<Addresses>,
    cold_page_count: usize,
    /// When the first of them was found.
    cold_time: Option<Instant>,
    /// The chunks of the latest job.
    queued_chunks: Vec<Addresses>,
}

impl IdleTracker {
    pub fn start(shared: &Shared, idle_threshold: Duration) -> Self {
        let mut state = shared.lock();
        // The objective does not apply to the time before.
        state.shards.take_stall_meter();
        let objective = Objective { idle_threshold, max_stall: None, vcpu_count: 1.0 };
        Self {
            budget: StallBudget::new(objective, read_policy_clock()),
            last_tick: Instant::now(),
            next_turn: None,
            review_time: None,
            charged_wait_duration: get_wait_duration(&state),
            cold_chunks: Vec::new(),
            cold_page_count: 0,
            cold_time: None,
            queued_chunks: Vec::new(),
        }
    }

    /// Returns every probed page to the guest.
    pub fn reset_probes(&mut self, shared: &Shared) {
        reset_chunks(shared, list_chunks(shared));
        self.queued_chunks.clear();
        self.take_cold_chunks();
        shared.lock().counters.observed_cold_bytes = 0;
    }

    /// Replaces [`Self::run_tick`] while no page may be staged.
    pub fn skip_tick(&mut self, shared: &Shared) {
        (self.last_tick, self.next_turn) = (Instant::now(), None);
        if shared.lock().core.account.get_page_counts().staged > 0 {
            self.reset_probes(shared);
        }
    }

    pub fn set_max_stall(&mut self, max_stall: Option<f64>) {
        self.budget.set_objective(Objective { max_stall, ..self.budget.get_objective() });
    }

    pub fn get_threshold(&self) -> Duration {
        self.budget.get_objective().idle_threshold
    }

    pub fn get_next_tick(&self) -> Instant {
        self.last_tick + (self.get_threshold() / 32).clamp(Duration::from_millis(5), Duration::from_secs(4))
    }

    /// When [`Self::run_tick`] or [`Self::continue_visits`] next has work.
    pub fn get_next_deadline(&self) -> Instant {
        self.next_turn.map_or(self.get_next_tick(), |time| time.min(self.get_next_tick()))
    }

    /// Visits the chunks that have become due. With `can_publish`, the latest job has ended, and the function
    /// returns cold chunks once they fill a batch or have waited long enough.
    pub fn run_tick(&mut self, shared: &Shared, can_publish: bool, is_observing: bool) -> Vec<Addresses> {
        let threshold = self.get_threshold();
        self.last_tick = Instant::now();
        while let Some(region) = shared.run_step(&mut Yielder::default(), |state| {
            state.shards.iterate_shards_mut().find_map(|shard| shard.set_idle_threshold(threshold))
        }) {
            reset_chunks(shared, split_aligned(&region, CHUNK_SIZE));
        }
        let mut yielder = Yielder::default();
        for chunk in self.queued_chunks.extract_if(.., |_| can_publish) {
            shared.run_step(&mut yielder, |state| {
                state.shards[chunk.start].finish_eviction(chunk.start, false)
            });
        }
        if self.review_time.is_none_or(|time| time + threshold / 2 <= self.last_tick) {
            self.review_time = Some(self.last_tick);
            self.count_vcpus(shared);
            // Without the service, a copy is the only way to free a page without the disk. The pages of a repeated
            // pass look like early returns, but are about to leave.
            if shared.is_connected() && !shared.lock().speculation.is_in_pass(self.last_tick) {
                shared.visit_chunks(ChunkFilter::Kept, |state, chunk| {
                    state.shards[chunk].drop_expired_copies(chunk)
                });
            }
        }
        self.run_turn(shared);
        if is_observing {
            self.recount_cold_pages(shared);
        }
        let (cold_bytes, mut state) = (self.cold_page_count * PAGE_SIZE, shared.lock());
        state.counters.observed_cold_bytes = if is_observing { cold_bytes } else { 0 };
        if is_observing {
            state.core.account.mark_changed();
        }
        let fills_batch = cold_bytes >= state.core.account.get_footprint().get_request_limit();
        let is_overdue = self.cold_time.is_some_and(|time| time + threshold / 8 <= self.last_tick);
        if !can_publish || !(fills_batch || is_overdue) {
            return Vec::new();
        }
        drop(state);
        self.queued_chunks = self.take_cold_chunks();
        // A batch lists its pages in ascending order.
        self.queued_chunks.sort_unstable_by_key(|chunk| chunk.start);
        self.queued_chunks.dedup_by(|chunk, previous| chunk.start < previous.end);
        self.queued_chunks.clone()
    }

    /// Between ticks, visits the chunks that were due and had to wait.
    pub fn continue_visits(&mut self, shared: &Shared) {
        if self.next_turn.is_some_and(|time| time <= Instant::now()) {
            self.run_turn(shared);
        }
    }

    fn take_cold_chunks(&mut self) -> Vec<Addresses> {
        (self.cold_page_count, self.cold_time) = (0, None);
        std::mem::take(&mut self.cold_chunks)
    }

    /// Without KVM, the threads that fault stand for the vCPUs.
    fn count_vcpus(&mut self, shared: &Shared) {
        let Some(thread_count) = shared.lock().shards.estimate_thread_count() else { return };
        let vcpu_count = match shared.descriptors.lock().count_kvm_vcpus() {
            Ok(count @ 1..) => count as f64,
            _ => thread_count,
        };
        self.budget.set_objective(Objective { vcpu_count, ..self.budget.get_objective() });
    }

    fn run_turn(&mut self, shared: &Shared) {
        let (end_time, mut yielder) = (Instant::now() + MAX_TURN_DURATION, Yielder::default());
        shared.run_step(&mut yielder, |state| self.charge_stall(state));
        while let Some(address) = shared.run_step(&mut yielder, |state| self.find_due_chunk(state)) {
            // This hold locks only one shard.
            let visit_chunk =
                |state: &mut ClientState| state.shards[address].visit_due_chunk(&mut self.budget);
            let result = shared.run_step(&mut yielder, visit_chunk);
            match result {
                Some(VisitResult::Cold { chunk, page_count }) => {
                    self.cold_chunks.push(chunk);
                    self.cold_page_count += page_count;
                    self.cold_time.get_or_insert_with(Instant::now);
                }
                Some(VisitResult::Stage { chunk, mut pages }) => {
                    let mut stage_step = |state: &mut ClientState| {
                        state.shards[chunk.start].continue_staging(&chunk, &mut pages)
                    };
                    while shared.run_step(&mut yielder, &mut stage_step) {}
                }
                Some(VisitResult::Collapse(chunk)) => restore_huge_page(shared, &chunk),
                None => {}
            }
            if end_time <= Instant::now() {
                return self.next_turn = Some(end_time);
            }
        }
    }

    fn charge_stall(&mut self, state: &mut ClientState) {
        let (mut meter, wait_duration) = (state.shards.take_stall_meter(), get_wait_duration(state));
        meter.record_wait(wait_duration - std::mem::replace(&mut self.charged_wait_duration, wait_duration));
        let split_touch_rate = state.shards.iterate_shards().map(Shard::get_split_touch_rate).sum();
        self.budget.advance(read_policy_clock(), meter, split_touch_rate);
        state.counters.huge_page_stall += self.budget.take_huge_page_stall();
    }

    /// Returns the address of a chunk that can be visited now.
    fn find_due_chunk(&mut self, state: &ClientState) -> Option<usize> {
        let now = read_policy_clock();
        self.next_turn = None;
        let visits =
            state.shards.iterate_shards().filter_map(|shard| shard.find_next_visit(&self.budget, now));
        let (chunk, visit) = visits.min_by_key(|(_, visit)| *visit)?;
        // A chunk that is not due yet waits for a tick, so that one wake-up serves many.
        if visit.due_time <= now && now < visit.time {
            self.next_turn = Some(Instant::now() + (visit.time - now));
        }
        (visit.time <= now).then_some(chunk.start)
    }

    /// Cold pages that are only observed stay staged, until the guest takes them back.
    fn recount_cold_pages(&mut self, shared: &Shared) {
        let mut yielder = Yielder::default();
        self.cold_page_count = 0;
        self.cold_chunks.sort_unstable_by_key(|chunk| chunk.start);
        self.cold_chunks.dedup();
        self.cold_chunks.retain(|chunk| {
            shared.run_step(&mut yielder, |state| {
                let page_count = state.shards[chunk.start]
                    .get_table()
                    .get_chunk(chunk.start)
                    .map_or(0, |chunk| chunk.counts.staged);
                if page_count == 0 {
                    state.shards[chunk.start].finish_eviction(chunk.start, false);
                }
                self.cold_page_count += page_count;
                page_count > 0
            })
        });
    }
}

/// How long faults have waited for readahead.
fn get_wait_duration(state: &ClientState) -> Duration {
    state.shards.iterate_shards().map(|shard| shard.faults.get_deferred_duration()).sum()
}

pub fn list_chunks(shared: &Shared) -> Vec<Addresses> {
    let regions = shared.lock().shards.get_registered_ranges().to_vec();
    regions.iter().flat_map(|region| split_aligned(region, CHUNK_SIZE)).collect()
}

fn reset_chunks(shared: &Shared, chunks: impl IntoIterator<Item = Addresses>) {
    let mut yielder = Yielder::default();
    chunks.into_iter().for_each(|chunk| {
        shared.run_step(&mut yielder, |state| state.shards[chunk.start].reset_chunk(&chunk))
    });
}
