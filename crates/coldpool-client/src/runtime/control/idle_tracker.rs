//! Carries out the idle policy: visits every chunk with pages in RAM once per tick and collects the cold ones.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;
use rustix::time::{ClockId, clock_gettime};

use crate::addresses::{Addresses, CHUNK_SIZE, intersect, iterate_runs, split_aligned};
use crate::heuristics::idle_policy::{
    ChunkProbe, ChunkView, MEASUREMENT_GROUP_SIZE, MEASUREMENT_STEP_INTERVAL, ProbeAction, ProbeBudget,
};
use crate::page_state::PageState;
use crate::runtime::restorer::restore_huge_page;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::Region;

/// Bounds how long a fault waits for the lock, whatever the size of the guest.
const CHUNKS_PER_LISTING_STEP: usize = 512;

pub struct IdleTracker {
    threshold: Duration,
    last_tick: Instant,
    budget: ProbeBudget,
    /// Huge pages that await or undergo a measurement of their touch rate.
    measured_chunks: VecDeque<Addresses>,
    next_measurement_step: Instant,
}

/// The cold chunks found in one tick.
#[derive(Default)]
struct ColdChunks {
    chunks: Vec<Addresses>,
    page_count: usize,
    has_overdue_chunk: bool,
}

impl IdleTracker {
    /// Spreads the first probes over half a threshold.
    pub fn start(shared: &Shared, threshold: Duration) -> Self {
        let now = Instant::now();
        let chunks = list_chunks(shared);
        for (index, chunk) in chunks.iter().enumerate() {
            reset_chunk(shared, chunk, now + threshold.mul_f64(index as f64 / (2 * chunks.len()) as f64));
        }
        Self {
            threshold,
            last_tick: now,
            budget: ProbeBudget::default(),
            measured_chunks: VecDeque::new(),
            next_measurement_step: now,
        }
    }

    /// Returns every probed page to the guest.
    pub fn reset_probes(&self, shared: &Shared) {
        list_chunks(shared).iter().for_each(|chunk| reset_chunk(shared, chunk, self.last_tick));
        shared.lock().counters.observed_cold_bytes = 0;
    }

    /// Replaces [`Self::run_tick`] while no page may be staged.
    pub fn skip_tick(&mut self, shared: &Shared) {
        self.last_tick = Instant::now();
        self.measured_chunks.clear();
        if shared.lock().core.account.get_page_counts().staged > 0 {
            self.reset_probes(shared);
        }
    }

    pub fn get_threshold(&self) -> Duration {
        self.threshold
    }

    pub fn get_next_tick(&self) -> Instant {
        self.last_tick + self.get_tick_interval()
    }

    /// When [`Self::run_tick`] or [`Self::advance_measurements`] next has work.
    pub fn get_next_deadline(&self) -> Instant {
        let next_tick = self.get_next_tick();
        if self.measured_chunks.is_empty() { next_tick } else { next_tick.min(self.next_measurement_step) }
    }

    fn get_tick_interval(&self) -> Duration {
        (self.threshold / 32).clamp(Duration::from_millis(5), Duration::from_secs(4))
    }

    /// Advances every probe. With `can_publish`, earlier results have been handled, and the function
    /// returns cold chunks once they fill a batch or have waited long enough.
    pub fn run_tick(&mut self, shared: &Shared, can_publish: bool, is_observing: bool) -> Vec<Addresses> {
        let now = Instant::now();
        self.last_tick = now;
        self.measured_chunks.clear();
        let (chunks, split_touch_rate) = list_active_chunks(shared);
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        self.budget.begin_tick(now, cpu_time, self.threshold, chunks.len(), split_touch_rate);
        let mut cold = ColdChunks::default();
        let mut yielder = Yielder::default();
        for chunk in &chunks {
            let action = shared
                .run_step(&mut yielder, |state| self.advance_chunk(state, chunk, can_publish, &mut cold));
            if action == Some(ProbeAction::UnstageAndCollapse) {
                restore_huge_page(shared, chunk);
            }
        }
        // A busy guest is slow until it has faulted on the pages that were just staged.
        self.next_measurement_step = Instant::now() + self.get_tick_interval() / 4;
        let mut state = shared.lock();
        state.counters.observed_cold_bytes = if is_observing { cold.page_count * PAGE_SIZE } else { 0 };
        if is_observing {
            state.core.account.mark_changed();
        }
        let fills_batch =
            cold.page_count * PAGE_SIZE >= state.core.account.get_footprint().get_request_limit();
        if !can_publish || !(fills_batch || cold.has_overdue_chunk) {
            return Vec::new();
        }
        for addresses in &cold.chunks {
            if let Some(history) = state.shards[addresses.start].get_history_mut(addresses.start) {
                history.probe.mark_queued();
            }
        }
        cold.chunks.sort_unstable_by_key(|addresses| addresses.start);
        cold.chunks
    }

    fn advance_chunk(
        &mut self,
        state: &mut ClientState,
        addresses: &Addresses,
        can_publish: bool,
        cold: &mut ColdChunks,
    ) -> Option<ProbeAction> {
        // The time is read under the lock, so that a probe never seems older than it is.
        let now = Instant::now();
        let region = get_probed_region(state, addresses)?;
        let mut probe = region.get_chunk(addresses.start).history.probe.clone();
        if can_publish && probe.is_queued() {
            probe.finish_publication(now, self.threshold);
        }
        let was_probing = !probe.is_waiting();
        let action = probe.advance(now, self.threshold, &RegionChunk { region, addresses }, &mut self.budget);
        // A probe that ends without cold pages has proved the chunk hot, however it lost its huge page.
        let action =
            action.or((was_probing && probe.is_waiting()).then_some(ProbeAction::UnstageAndCollapse));
        let chunk = region.get_chunk(addresses.start);
        if let Some(deadline) = probe.get_publication_deadline(self.threshold) {
            cold.chunks.push(addresses.clone());
            cold.page_count += chunk.counts.staged;
            cold.has_overdue_chunk |= now >= deadline;
        }
        if probe.is_measuring() {
            self.measured_chunks.push_back(addresses.clone());
        }

        // The guest writes to a zero page without an event, unless it is staged.
        let is_count_stale = (chunk.counts.split_zero > 0 && !chunk.is_staged_huge)
            || (action.is_some() && region.memory.uses_huge_pages());
        state.shards[addresses.start].get_history_mut(addresses.start)?.probe = probe;
        let action = action.inspect(|action| apply_action(state, addresses, action));
        if is_count_stale {
            state.shards[addresses].count_split_zero_pages(addresses);
        }
        action
    }

    /// Runs one step of the first measurements in the queue, if it is due.
    pub fn advance_measurements(&mut self, shared: &Shared) {
        if Instant::now() < self.next_measurement_step {
            return;
        }
        let mut yielder = Yielder::default();
        for index in (0..self.measured_chunks.len().min(MEASUREMENT_GROUP_SIZE)).rev() {
            let addresses = &self.measured_chunks[index];
            let action = shared.run_step(&mut yielder, |state| {
                get_probed_region(state, addresses)?;
                let action = state.shards[addresses.start]
                    .get_history_mut(addresses.start)?
                    .probe
                    .advance_measurement(Instant::now());
                action.inspect(|action| apply_action(state, addresses, action))
            });
            if action != Some(ProbeAction::Stage) {
                self.measured_chunks.remove(index);
            }
        }
        self.next_measurement_step = Instant::now() + MEASUREMENT_STEP_INTERVAL;
    }
}

/// `addresses` were listed in an earlier hold of the lock, so another region may have taken part of them since.
fn get_probed_region<'a>(state: &'a ClientState, addresses: &Addresses) -> Option<&'a Region> {
    let region = state.shards[addresses.start].get_table().get_region(addresses.start)?;
    (region.restore_count == 0 && region.get_chunk_range(addresses.start) == *addresses).then_some(region)
}

fn apply_action(state: &mut ClientState, addresses: &Addresses, action: &ProbeAction) {
    match action {
        ProbeAction::Stage => _ = state.shards[addresses].stage_range(addresses),
        ProbeAction::StageAndSplit => {
            state.shards[addresses].stage_range(addresses);
            state.shards[addresses.start].split_staged_chunk(addresses.start);
        }
        ProbeAction::StageAround(gap) => {
            for edge in [addresses.start..gap.start, gap.end..addresses.end] {
                let edge = intersect(&edge, addresses);
                if !edge.is_empty() {
                    state.shards[&edge].stage_range(&edge);
                }
            }
        }
        ProbeAction::StagePages(pages) => {
            iterate_runs(pages).for_each(|run| _ = state.shards[&run].stage_range(&run))
        }
        ProbeAction::Unstage | ProbeAction::UnstageAndCollapse => {
            _ = state.shards[addresses].unstage_range(addresses)
        }
    }
}

pub fn list_chunks(shared: &Shared) -> Vec<Addresses> {
    let regions = shared.lock().shards.get_registered_ranges().to_vec();
    regions.iter().flat_map(|region| split_aligned(region, CHUNK_SIZE)).collect()
}

/// Returns the chunks in the order of their probes, without those that have nothing to probe, and the sum
/// of their touch rates before a split.
fn list_active_chunks(shared: &Shared) -> (Vec<Addresses>, f64) {
    let mut split_touch_rate = 0.0;
    let (mut active_chunks, mut yielder) = (Vec::new(), Yielder::default());
    for group in list_chunks(shared).chunks(CHUNKS_PER_LISTING_STEP) {
        shared.run_step(&mut yielder, |state| {
            active_chunks.extend(group.iter().filter_map(|addresses| {
                let chunk = state.shards[addresses.start]
                    .get_table()
                    .get_region(addresses.start)?
                    .get_chunk(addresses.start);
                let is_active = chunk.counts.charged > 0 || !chunk.history.probe.is_waiting();
                is_active.then(|| {
                    split_touch_rate += chunk.history.probe.get_split_touch_rate();
                    (chunk.history.probe.get_order_key(addresses.start / CHUNK_SIZE), addresses.clone())
                })
            }));
        });
    }
    active_chunks.sort_unstable_by_key(|(order_key, _)| *order_key);
    (active_chunks.into_iter().map(|(_, addresses)| addresses).collect(), split_touch_rate)
}

fn reset_chunk(shared: &Shared, addresses: &Addresses, start_time: Instant) {
    let mut state = shared.lock();
    let _ = state.shards[addresses].unstage_range(addresses);
    if let Some(history) = state.shards[addresses.start].get_history_mut(addresses.start) {
        history.probe = ChunkProbe::new(start_time);
    }
    state.unlock_fair();
}

struct RegionChunk<'a> {
    region: &'a Region,
    addresses: &'a Addresses,
}

impl ChunkView for RegionChunk<'_> {
    fn get_index(&self) -> usize {
        self.addresses.start / CHUNK_SIZE
    }

    fn get_resident_count(&self) -> usize {
        let counts = &self.region.get_chunk(self.addresses.start).counts;
        counts.charged - counts.staged - counts.discarding
    }

    fn get_staged_count(&self) -> usize {
        self.region.get_chunk(self.addresses.start).counts.staged
    }

    fn iterate_resident_runs(&self) -> impl Iterator<Item = Addresses> {
        let find_run =
            |start: usize| self.region.find_run(&(start..self.addresses.end), PageState::can_stage);
        std::iter::successors(find_run(self.addresses.start), move |run| find_run(run.end))
    }

    fn is_huge(&self) -> bool {
        self.region.memory.is_huge(self.addresses.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_shared, fill_page};

    #[test]
    fn a_listed_range_that_exceeds_its_region_is_not_probed() {
        let (shared, mapping) = create_shared(1);
        let (mut tracker, chunk) =
            (IdleTracker::start(&shared, Duration::from_secs(1)), mapping.get_addresses());
        let mut state = shared.lock();
        fill_page(&mut state, chunk.start);
        state.shards[&chunk].stage_range(&chunk);
        let stale_range = chunk.start..chunk.end + PAGE_SIZE;
        assert_eq!(tracker.advance_chunk(&mut state, &stale_range, false, &mut ColdChunks::default()), None);
    }
}
