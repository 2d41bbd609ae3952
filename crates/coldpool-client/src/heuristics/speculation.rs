//! What a VM's faults predict, across all of its regions: the pages to restore ahead of them and to evict behind them.

use std::time::{Duration, Instant};

use super::prefetch::{FaultCluster, Prefetcher};
use super::readahead::{PassHistory, Readahead};
use crate::addresses::Addresses;

/// Memory is hot after this many passes in close succession. A save and a migration can follow each other.
const MAX_PASS_COUNT: usize = 2;
/// A VMM takes snapshots in its main thread and migrates in new ones, but another program may scan its memory there.
const MAX_VMM_PASS_COUNT: usize = 16;

/// What the heuristics remember of one chunk. Its shard stores it.
#[derive(Clone)]
pub struct ChunkHistory {
    pub passes: PassHistory,
    pub cluster: FaultCluster,
}

impl ChunkHistory {
    pub fn new(now: Instant) -> Self {
        Self { passes: PassHistory::default(), cluster: FaultCluster::new(now) }
    }
}

pub struct Speculation {
    pub readahead: Readahead,
    pub prefetcher: Prefetcher,
    /// Memory that is read again within this time is not cold.
    reuse_period: Duration,
    /// When a read-only pass last left pages behind.
    pass_time: Option<Instant>,
    /// The thread of the latest sequential read fault.
    reader_thread_id: usize,
    main_thread_id: usize,
}

impl Speculation {
    /// See [`Readahead::new`] for `can_bypass`.
    pub fn new(can_bypass: bool, main_thread_id: usize) -> Self {
        Self {
            readahead: Readahead::new(can_bypass),
            prefetcher: Prefetcher::default(),
            reuse_period: Duration::ZERO,
            pass_time: None,
            reader_thread_id: 0,
            main_thread_id,
        }
    }

    /// Forgets the queued steps and windows.
    pub fn cancel_queued_tasks(&mut self) {
        self.readahead.cancel();
        self.prefetcher.cancel();
    }

    pub fn get_reuse_period(&self) -> Duration {
        self.reuse_period
    }

    pub fn set_reuse_period(&mut self, period: Duration) {
        self.reuse_period = period;
        self.prefetcher.max_wake_up_duration = Some(period);
    }

    pub fn record_sequential_reader(&mut self, thread_id: usize) {
        self.reader_thread_id = thread_id;
    }

    /// Records that a read-only pass has left `part` behind, and returns whether to evict it. `history` is that of its
    /// chunk, or `None` if no page of `part` could leave.
    pub fn record_pass(
        &mut self,
        part: &Addresses,
        history: Option<&mut ChunkHistory>,
        now: Instant,
        is_thread_alive: impl FnOnce(usize) -> bool,
    ) -> bool {
        self.pass_time = Some(now);
        let (Some(ChunkHistory { passes, .. }), thread_id) = (history, self.reader_thread_id) else {
            return false;
        };
        let pass_count = passes.record_pass(part, now, self.reuse_period);
        // A vCPU lives on, whereas each migration has threads of its own.
        if passes.thread_id != thread_id && !is_thread_alive(passes.thread_id) {
            passes.exited_thread_pass_count = pass_count;
        }
        passes.thread_id = thread_id;
        pass_count < MAX_VMM_PASS_COUNT
            && (thread_id == self.main_thread_id
                || pass_count - passes.exited_thread_pass_count < MAX_PASS_COUNT)
    }

    pub fn is_in_pass(&self, now: Instant) -> bool {
        self.pass_time.is_some_and(|time| now < time + self.reuse_period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::addresses::CHUNK_SIZE;

    #[test]
    fn memory_that_ever_new_threads_scan_stays() {
        let now = Instant::now();
        let (mut speculation, mut history) = (Speculation::new(true, 1), ChunkHistory::new(now));
        speculation.set_reuse_period(Duration::from_secs(1));
        let mut record_pass = |index: usize, time| {
            speculation.record_sequential_reader(2 + index);
            speculation.record_pass(&(0..CHUNK_SIZE), Some(&mut history), time, |_| false)
        };
        assert_eq!((0..100).filter(|index| record_pass(*index, now)).count(), MAX_VMM_PASS_COUNT);
        assert!(record_pass(99, now + Duration::from_secs(1)));
    }
}
