//! Detects a wake-up, and decides which pages to restore before the guest asks for them. No I/O.
//!
//! A guest's allocator scatters a table or a heap, so its faults are not sequential, but they cluster in chunks. While
//! refaults stall a VM, each one in such a chunk therefore restores the window around it, on another core.
//! `journal/wake-up-prefetch.md` compares the alternatives.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, intersect};

/// Refaults at shorter intervals take more than a tenth of a thread's time.
const STALL_INTERVAL: Duration = Duration::from_millis(1);
/// So many refaults in excess of that rate are a wake-up. A single request has fewer.
const WAKE_UP_FAULT_COUNT: u32 = 128;
/// So many refaults in one chunk within [`CLUSTER_PERIOD`] are a cluster.
const CLUSTER_FAULT_COUNT: usize = 3;
const CLUSTER_PERIOD: Duration = Duration::from_secs(1);
/// A larger window takes so long to decode that a scan faults on much of it meanwhile.
const WINDOW_SIZE: usize = 64 * PAGE_SIZE;
/// Older windows are dropped. The guest's next fault in one queues it again.
const MAX_QUEUED_WINDOWS: usize = 64;

/// The recent refaults of one chunk.
#[derive(Clone)]
pub struct FaultCluster {
    start_time: Instant,
    fault_count: usize,
}

impl FaultCluster {
    pub fn new(start_time: Instant) -> Self {
        Self { start_time, fault_count: 0 }
    }

    /// Returns whether the chunk's refaults are too frequent to be chance.
    fn record_fault(&mut self, now: Instant) -> bool {
        if now >= self.start_time + CLUSTER_PERIOD {
            *self = Self::new(now);
        }
        self.fault_count += 1;
        self.fault_count >= CLUSTER_FAULT_COUNT
    }
}

#[derive(Default)]
pub struct Prefetcher {
    /// A leaky bucket: each refault adds [`STALL_INTERVAL`], and it is empty at this time.
    drain_time: Option<Instant>,
    /// The window of the latest fault is last, and is claimed first.
    queued_windows: VecDeque<Addresses>,
    active_windows: Vec<Addresses>,
}

impl Prefetcher {
    /// Records a refault at `address` that readahead does not cover. `cluster` belongs to its `chunk`.
    pub fn record_fault(
        &mut self,
        address: usize,
        chunk: &Addresses,
        cluster: &mut FaultCluster,
        now: Instant,
    ) {
        let (is_waking_up, is_clustered) = (self.fill_bucket(now), cluster.record_fault(now));
        let start = address - address % WINDOW_SIZE;
        let window = intersect(&(start..start + WINDOW_SIZE), chunk);
        if is_waking_up && is_clustered && !self.active_windows.contains(&window) {
            self.queued_windows.retain(|other| *other != window);
            if self.queued_windows.len() == MAX_QUEUED_WINDOWS {
                self.queued_windows.pop_front();
            }
            self.queued_windows.push_back(window);
        }
    }

    /// Returns whether the VM is waking up. The bucket holds twice the threshold, because prefetching itself
    /// lowers the fault rate.
    fn fill_bucket(&mut self, now: Instant) -> bool {
        let threshold = STALL_INTERVAL * WAKE_UP_FAULT_COUNT;
        let level = self.drain_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(now));
        self.drain_time = Some(now + (level + STALL_INTERVAL).min(2 * threshold));
        level >= threshold
    }

    /// The number of workers that the windows can keep busy.
    pub fn count_useful_workers(&self, worker_limit: usize) -> usize {
        self.active_windows.len() + self.count_claimable_windows(worker_limit)
    }

    pub fn count_claimable_windows(&self, worker_limit: usize) -> usize {
        self.queued_windows.len().min(worker_limit.saturating_sub(self.active_windows.len()))
    }

    /// [`Self::finish_window`] must follow.
    pub fn claim_window(&mut self, worker_limit: usize) -> Option<Addresses> {
        let window = self.queued_windows.pop_back_if(|_| self.active_windows.len() < worker_limit)?;
        Some(self.active_windows.push_mut(window).clone())
    }

    pub fn finish_window(&mut self, window: &Addresses) {
        self.active_windows.retain(|other| other != window);
    }

    pub fn cancel(&mut self) {
        self.queued_windows.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::iter;

    use super::*;
    use crate::addresses::{CHUNK_PAGES, CHUNK_SIZE};

    const BURST_INTERVAL: Duration = Duration::from_micros(100);

    /// Each of `chunk_count` chunks in turn gets `cluster_size` faults in its first window.
    fn record_clusters(chunk_count: usize, cluster_size: usize, interval: Duration) -> Prefetcher {
        let (mut prefetcher, mut clusters, mut now) = (Prefetcher::default(), HashMap::new(), Instant::now());
        for page_index in (0..chunk_count).flat_map(|index| (index * CHUNK_PAGES..).take(cluster_size)) {
            now += interval;
            let start = page_index / CHUNK_PAGES * CHUNK_SIZE;
            let cluster = clusters.entry(start).or_insert(FaultCluster::new(now));
            prefetcher.record_fault(page_index * PAGE_SIZE, &(start..start + CHUNK_SIZE), cluster, now);
        }
        prefetcher
    }

    #[test]
    fn steady_traffic_short_bursts_and_sparse_faults_prefetch_nothing() {
        assert_eq!(record_clusters(1000, 16, STALL_INTERVAL).claim_window(1), None);
        assert_eq!(record_clusters(8, 16, BURST_INTERVAL).claim_window(1), None);
        assert_eq!(record_clusters(1000, CLUSTER_FAULT_COUNT - 1, BURST_INTERVAL).claim_window(1), None);
    }

    #[test]
    fn wake_up_prefetches_each_of_the_latest_windows_once_and_the_newest_first() {
        let mut prefetcher = record_clusters(1000, 16, BURST_INTERVAL);
        let windows: Vec<_> = iter::from_fn(|| prefetcher.claim_window(usize::MAX)).collect();
        let starts = (0..1000).rev().take(MAX_QUEUED_WINDOWS).map(|index| index * CHUNK_SIZE);
        assert_eq!(windows, starts.map(|start| start..start + WINDOW_SIZE).collect::<Vec<_>>());
    }

    #[test]
    fn active_windows_stay_within_the_worker_limit() {
        let mut prefetcher = record_clusters(1000, 16, BURST_INTERVAL);
        let window = prefetcher.claim_window(1).unwrap();
        assert_eq!((prefetcher.claim_window(1), prefetcher.count_useful_workers(1)), (None, 1));
        prefetcher.finish_window(&window);
        assert!(prefetcher.claim_window(1).is_some());
    }
}
