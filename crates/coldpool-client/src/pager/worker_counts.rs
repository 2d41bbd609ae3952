//! Decides when a worker starts, and charges its memory.

use std::time::{Duration, Instant};

use super::Pager;
use crate::runtime::workers::WorkerKind;

const MAX_WORKER_COUNT: usize = 16;
/// The lock serializes a quarter of each fault. More workers would only wait for it, and leave no backlog that lets one
/// read take many events. `journal/parallel-faults.md` has the measurements.
const MAX_FAULT_WORKER_COUNT: usize = 4;
/// How long only essential workers start after one could not.
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct WorkerCounts {
    /// Indexed by [`WorkerKind`]. It includes the workers that are about to start.
    counts: [usize; 3],
    charged_bytes: usize,
    cpu_count: usize,
    spawn_retry_time: Option<Instant>,
}

impl WorkerCounts {
    /// The client starts with one fault worker.
    pub fn new() -> Self {
        let cpu_count = rustix::thread::sched_getaffinity(None).map_or(1, |cpus| cpus.count() as usize);
        Self { counts: [1, 0, 0], charged_bytes: 0, cpu_count, spawn_retry_time: None }
    }

    pub fn get_count(&self, kind: WorkerKind) -> usize {
        self.counts[kind as usize]
    }

    /// What the next worker of `kind` costs.
    fn get_charge(&self, kind: WorkerKind) -> usize {
        if self.get_count(kind) < kind.get_essential_count() { 0 } else { kind.get_bytes() }
    }
}

impl Pager {
    /// Reserves one more worker if the outstanding work warrants it and it fits.
    /// [`crate::runtime::workers::spawn_worker`] must follow.
    pub fn reserve_worker(&mut self, now: Instant) -> Option<WorkerKind> {
        let Some(kind) = WorkerKind::ALL.into_iter().find(|kind| self.needs_worker(*kind, now)) else {
            // A worker would fit after the next eviction, and undo it with steps that the guest has long passed.
            if self.workers.get_count(WorkerKind::Readahead) == 0 {
                self.readahead.drop_unclaimed_pages();
            }
            return None;
        };
        let bytes = self.workers.get_charge(kind);
        self.workers.counts[kind as usize] += 1;
        self.workers.charged_bytes += bytes;
        self.charge_buffer(bytes);
        Some(kind)
    }

    fn needs_worker(&mut self, kind: WorkerKind, now: Instant) -> bool {
        let [fault_count, disk_fault_count] = self.faults.count_outstanding();
        let useful_count = match kind {
            WorkerKind::Fault => fault_count.min(self.workers.cpu_count).min(MAX_FAULT_WORKER_COUNT),
            WorkerKind::Disk => disk_fault_count,
            WorkerKind::Readahead => {
                let prefetch_count = self.prefetcher.count_useful_workers(self.get_prefetch_worker_limit());
                (self.readahead.count_useful_workers() + prefetch_count).min(self.workers.cpu_count)
            }
        };
        let bytes = self.workers.get_charge(kind);
        if self.workers.get_count(kind) >= useful_count.min(MAX_WORKER_COUNT) {
            return false;
        }
        bytes == 0
            || !self.faults.may_be_discarding(now)
                && self.workers.spawn_retry_time.is_none_or(|time| time <= now)
                && self.workers.charged_bytes + bytes <= self.get_footprint().get_readahead_limit()
                && bytes <= self.get_available_buffer_bytes(0)
                // A disk worker is small, and the only way to overlap reads when memory is short.
                && (kind == WorkerKind::Disk || self.has_spare_bytes(2 * bytes))
    }

    /// Prefetching gets only the cores that the VM's faults leave, and none while they saturate the lock.
    pub(super) fn get_prefetch_worker_limit(&self) -> usize {
        if self.workers.get_count(WorkerKind::Fault) == MAX_FAULT_WORKER_COUNT {
            return 0;
        }
        let [fault_count, _] = self.faults.count_outstanding();
        let busy_count = fault_count.min(self.workers.get_count(WorkerKind::Fault)).max(1);
        self.workers.cpu_count.min(MAX_WORKER_COUNT).saturating_sub(busy_count)
    }

    pub fn release_worker(&mut self, kind: WorkerKind) {
        self.workers.counts[kind as usize] -= 1;
        let bytes = self.workers.get_charge(kind);
        self.workers.charged_bytes -= bytes;
        self.release_buffer(bytes);
        if self.workers.get_count(WorkerKind::Disk) == 0 {
            self.faults.requeue_disk_faults();
        }
    }

    pub fn delay_optional_workers(&mut self) {
        self.workers.spawn_retry_time = Some(Instant::now() + SPAWN_RETRY_INTERVAL);
    }

    pub fn count_workers(&self, kind: WorkerKind) -> usize {
        self.workers.get_count(kind)
    }
}
