//! Detects a wake-up, and decides which pages to restore before the guest asks for them. No I/O.
//!
//! A guest's allocator scatters a table or a heap, so its faults are not sequential, but they cluster in chunks. While
//! refaults stall a VM, each one in such a chunk therefore restores the window around it, on another core.
//! `journal/wake-up-prefetching.md` compares the alternatives.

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
/// What a refault adds to the locality score if its chunk has had more than twice its share. Any other subtracts 1.
const DENSE_FAULT_SCORE: usize = 4;
/// Below this, the refaults are spread evenly over the VM, and a window would predict nothing.
const MIN_LOCALITY_SCORE: usize = 16;
const MAX_LOCALITY_SCORE: usize = 128;
/// A larger window takes so long to decode that a scan faults on much of it meanwhile.
const WINDOW_SIZE: usize = 64 * PAGE_SIZE;
/// Older windows are dropped. The guest's next fault in one queues it again.
const MAX_QUEUED_WINDOWS: usize = 64;

/// The recent refaults of one chunk.
#[derive(Clone)]
pub struct FaultCluster {
    start_time: Instant,
    /// The number of the VM's refaults at `start_time`.
    start_count: usize,
    fault_count: usize,
}

impl FaultCluster {
    pub fn new(start_time: Instant) -> Self {
        Self { start_time, start_count: 0, fault_count: 0 }
    }

    /// `total_count` is the number of the VM's refaults.
    fn record_fault(&mut self, total_count: usize, now: Instant) {
        if self.fault_count == 0 || now >= self.start_time + CLUSTER_PERIOD {
            *self = Self { start_count: total_count, ..Self::new(now) };
        }
        self.fault_count += 1;
    }
}

/// The chunk in which a refault lies.
pub struct ChunkView<'a> {
    pub addresses: Addresses,
    pub cluster: &'a mut FaultCluster,
    /// Its evicted pages, as a fraction of the VM's pages in use.
    pub share: f64,
}

#[derive(Default)]
pub struct Prefetcher {
    /// A leaky bucket: each refault adds [`STALL_INTERVAL`], and it is empty at this time.
    drain_time: Option<Instant>,
    /// When the bucket was last empty.
    burst_start_time: Option<Instant>,
    /// Refaults that go on for longer are the guest's traffic, whose windows would bring back its cold pages.
    pub max_wake_up_duration: Option<Duration>,
    fault_count: usize,
    locality_score: usize,
    /// The window of the latest fault is last, and is claimed first.
    queued_windows: VecDeque<Addresses>,
    active_windows: Vec<Addresses>,
}

impl Prefetcher {
    /// Records a refault at `address` that readahead does not cover.
    pub fn record_fault(&mut self, address: usize, chunk: ChunkView, now: Instant) {
        let (is_waking_up, is_clustered) =
            (self.fill_bucket(now), self.update_locality(chunk.cluster, chunk.share, now));
        let start = address - address % WINDOW_SIZE;
        let window = intersect(&(start..start + WINDOW_SIZE), &chunk.addresses);
        if is_waking_up && is_clustered && !self.active_windows.contains(&window) {
            self.queued_windows.retain(|other| *other != window);
            if self.queued_windows.len() == MAX_QUEUED_WINDOWS {
                self.queued_windows.pop_front();
            }
            self.queued_windows.push_back(window);
        }
    }

    /// Returns whether the refaults of `cluster` are too frequent to be chance.
    fn update_locality(&mut self, cluster: &mut FaultCluster, share: f64, now: Instant) -> bool {
        self.fault_count += 1;
        cluster.record_fault(self.fault_count, now);
        let expected_count = (self.fault_count - cluster.start_count) as f64 * share;
        self.locality_score =
            if cluster.fault_count as f64 >= CLUSTER_FAULT_COUNT as f64 + 2.0 * expected_count {
                (self.locality_score + DENSE_FAULT_SCORE).min(MAX_LOCALITY_SCORE)
            } else {
                self.locality_score.saturating_sub(1)
            };
        cluster.fault_count >= CLUSTER_FAULT_COUNT && self.locality_score >= MIN_LOCALITY_SCORE
    }

    /// Returns whether the VM is waking up. The bucket holds twice the threshold, because prefetching itself
    /// lowers the fault rate.
    fn fill_bucket(&mut self, now: Instant) -> bool {
        let threshold = STALL_INTERVAL * WAKE_UP_FAULT_COUNT;
        let level = self.drain_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(now));
        self.drain_time = Some(now + (level + STALL_INTERVAL).min(2 * threshold));
        self.burst_start_time.take_if(|_| level.is_zero());
        let burst_duration = now.saturating_duration_since(*self.burst_start_time.get_or_insert(now));
        level >= threshold && self.max_wake_up_duration.is_none_or(|duration| burst_duration < duration)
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

    /// Drops the queued windows if their wake-up has ended.
    pub fn expire_windows(&mut self, now: Instant) {
        if self.drain_time.is_some_and(|time| time <= now) {
            self.cancel();
        }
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

    const CHUNK_COUNT: usize = 1000;

    fn record_faults(page_indexes: impl Iterator<Item = usize>, interval: Duration) -> Prefetcher {
        let (mut prefetcher, mut clusters, mut now) = (Prefetcher::default(), HashMap::new(), Instant::now());
        for page_index in page_indexes {
            now += interval;
            let start = page_index / CHUNK_PAGES * CHUNK_SIZE;
            let cluster = clusters.entry(start).or_insert(FaultCluster::new(now));
            let chunk =
                ChunkView { addresses: start..start + CHUNK_SIZE, cluster, share: 1.0 / CHUNK_COUNT as f64 };
            prefetcher.record_fault(page_index * PAGE_SIZE, chunk, now);
        }
        prefetcher
    }

    /// Each of `chunk_count` chunks in turn gets `cluster_size` faults in its first window.
    fn record_clusters(chunk_count: usize, cluster_size: usize, interval: Duration) -> Prefetcher {
        record_faults((0..chunk_count).flat_map(|index| (index * CHUNK_PAGES..).take(cluster_size)), interval)
    }

    #[test]
    fn even_faults_prefetch_only_if_they_cover_a_small_part_of_the_vm() {
        for (chunk_count, is_prefetched) in [(CHUNK_COUNT, false), (CHUNK_COUNT / 4, true)] {
            let page_indexes = (0..10_000).map(|index| index * 7919 % (chunk_count * CHUNK_PAGES));
            assert_eq!(record_faults(page_indexes, BURST_INTERVAL).claim_window(1).is_some(), is_prefetched);
        }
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
    fn refaults_that_outlast_a_wake_up_prefetch_nothing_until_they_pause() {
        let max_wake_up_duration = Some(Duration::from_secs(1));
        let (mut prefetcher, start_time) =
            (Prefetcher { max_wake_up_duration, ..Prefetcher::default() }, Instant::now());
        for burst_time in [start_time, start_time + Duration::from_secs(3)] {
            let results: Vec<_> = (0..20_000)
                .map(|index| prefetcher.fill_bucket(burst_time + BURST_INTERVAL * index))
                .collect();
            assert!(
                results[200..10_000].iter().all(|is_waking_up| *is_waking_up)
                    && !results[10_000..].contains(&true)
            );
        }
    }

    #[test]
    fn queued_windows_expire_with_their_wake_up() {
        let mut prefetcher = record_clusters(1000, 16, BURST_INTERVAL);
        let drain_time = prefetcher.drain_time.unwrap();
        prefetcher.expire_windows(drain_time - STALL_INTERVAL);
        assert!(prefetcher.claim_window(usize::MAX).is_some());
        prefetcher.expire_windows(drain_time);
        assert_eq!(prefetcher.claim_window(usize::MAX), None);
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
