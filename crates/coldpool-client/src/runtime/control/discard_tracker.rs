//! Lets pages that were written after their discard leave RAM again.
//!
//! The kernel reports the start of a discard, but not its end. An absent page proves the end. A page that is present
//! may be about to be dropped, until every thread has been seen outside `madvise`.

use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_linux::thread_states::GracePeriod;

use crate::runtime::shared::Shared;
use crate::shard::{ChunkFilter, GraceBoundary, Shard};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const SHORTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Long-term pins let splits fail for good, so the attempts get at most about 5% of the thread's time.
const SPLIT_PAUSE_FACTOR: u32 = 20;

#[derive(Default)]
pub struct DiscardTracker {
    grace_period: Option<GracePeriod>,
    /// `None` while no discard is unconfirmed.
    check_time: Option<Instant>,
    interval: Duration,
    /// When to repeat the splits of partly discarded huge pages. `None` while there are none.
    split_time: Option<Instant>,
}

impl DiscardTracker {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.check_time.map(|time| time + self.interval).into_iter().chain(self.split_time).min()
    }

    fn repeat_splits(&mut self, shared: &Shared) {
        let (start_time, mut yielder) = (Instant::now(), Yielder::default());
        if self.split_time.take_if(|time| *time <= start_time).is_some() {
            for address in shared.run_step(&mut yielder, |state| {
                state.shards.iterate_shards().flat_map(Shard::list_unsplit_chunks).collect::<Vec<_>>()
            }) {
                shared.run_step(&mut yielder, |state| state.shards[address].confirm_discards(address));
            }
        }
        if self.split_time.is_none() && shared.lock().shards.iterate_shards().any(Shard::has_unsplit_chunks) {
            self.split_time =
                Some(Instant::now() + CHECK_INTERVAL.max(start_time.elapsed() * SPLIT_PAUSE_FACTOR));
        }
    }

    pub fn advance_grace_period(&mut self, shared: &Shared) {
        self.repeat_splits(shared);
        let Some(threads) = &shared.threads else { return };
        let (mut state, now) = (shared.lock(), Instant::now());
        if !state.shards.iterate_shards().any(Shard::has_unconfirmed_discards) {
            (self.grace_period, self.check_time) = (None, None);
            return;
        }
        self.interval = if state.core.has_shortage() { SHORTAGE_CHECK_INTERVAL } else { CHECK_INTERVAL };
        if now < *self.check_time.get_or_insert(now) + self.interval {
            return;
        }
        if self.grace_period.is_none() {
            state
                .shards
                .iterate_shards_mut()
                .for_each(|shard| shard.mark_grace_period_outside_regions(GraceBoundary::Begin));
        }
        drop(state);
        if self.grace_period.is_none() {
            mark_grace_period(shared, GraceBoundary::Begin);
            let is_needed = shared.lock().shards.iterate_shards().any(Shard::has_unconfirmed_discards);
            self.grace_period = is_needed.then(|| GracePeriod::begin(threads)).flatten();
        }
        if self.grace_period.take_if(|period| period.has_ended(threads)).is_some() {
            shared
                .lock()
                .shards
                .iterate_shards_mut()
                .for_each(|shard| shard.mark_grace_period_outside_regions(GraceBoundary::End));
            mark_grace_period(shared, GraceBoundary::End);
        }
        self.check_time = Some(Instant::now());
    }
}

fn mark_grace_period(shared: &Shared, boundary: GraceBoundary) {
    shared.visit_chunks(ChunkFilter::Discarding, |state, chunk| {
        state.shards[chunk].mark_grace_period(chunk, boundary)
    });
}
