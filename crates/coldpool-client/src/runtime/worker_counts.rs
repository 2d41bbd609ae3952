//! Decides when a worker starts, and charges its memory.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{PREFETCH_STEP_PAGES, RUN_PAGES};
use crate::allowance::{Purpose, Reservation};
use crate::core::Account;

const MAX_WORKER_COUNT: usize = 16;
/// So many reads can overlap in a small VM, whatever other workers it has. They fit in the other half of its buffer limit.
const MIN_DISK_WORKER_COUNT: usize = 4;
/// A shard's lock serializes a quarter of each fault. More workers would only wait for it, and leave no backlog that lets one
/// read take many events. `journal/parallel-faults.md` has the measurements.
const FAULT_WORKERS_PER_SHARD: usize = 4;
/// They fit in the buffer limit beside the largest request.
const MAX_BULK_WORKER_COUNT: usize = 14;
/// A smaller VM is evicted or restored within seconds by one thread, and a host has many of them.
const MIN_BULK_REGION_BYTES: usize = 2 << 30;
/// The pages that a bulk worker may hold beside one decoder.
pub const BULK_BUFFER_PAGES: usize = 64;
/// The touched parts of a worker's stack and of its decoder.
const DECODER_BYTES: usize = 320 << 10;
/// How long only essential workers start after one could not.
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkerKind {
    /// Reads the userfaultfd, and resolves the faults that need no disk.
    Fault,
    /// Resolves faults on spilled pages.
    Disk,
    /// Restores pages that nothing waits for yet, at the priority of the guest.
    Readahead,
    /// Shares the decoding of a large restore or eviction.
    Bulk,
}

impl WorkerKind {
    pub const ALL: [Self; 4] = [Self::Fault, Self::Disk, Self::Readahead, Self::Bulk];

    /// The memory of one worker: the touched parts of its stack, its decoder and its buffer.
    pub const fn get_bytes(self) -> usize {
        match self {
            Self::Fault => DECODER_BYTES + RUN_PAGES * PAGE_SIZE,
            // It reads no segment, so its buffers replace the decoder's window and blocks.
            Self::Disk => DECODER_BYTES,
            Self::Readahead => DECODER_BYTES + PREFETCH_STEP_PAGES * PAGE_SIZE,
            Self::Bulk => DECODER_BYTES + BULK_BUFFER_PAGES * PAGE_SIZE,
        }
    }

    /// The workers that a fault cannot do without. The client's fixed overhead pays for them.
    pub const fn get_essential_count(self) -> usize {
        match self {
            Self::Fault | Self::Disk => 1,
            Self::Readahead | Self::Bulk => 0,
        }
    }
}

pub struct WorkerCounts {
    /// Indexed by [`WorkerKind`]. It includes the workers that are about to start, whose memory is reserved.
    reservations: [Vec<Reservation>; 4],
    cpu_count: usize,
    max_fault_worker_count: usize,
    spawn_retry_time: Option<Instant>,
    bulk_task_count: usize,
    /// The number of bulk workers that the latest task asked for.
    bulk_worker_target: usize,
}

impl WorkerCounts {
    /// The client starts with one fault worker.
    pub fn new(shard_count: usize) -> Self {
        let cpu_count = rustix::thread::sched_getaffinity(None).map_or(1, |cpus| cpus.count() as usize);
        let reservations = [vec![Reservation::default()], Vec::new(), Vec::new(), Vec::new()];
        let max_fault_worker_count = MAX_WORKER_COUNT.min(FAULT_WORKERS_PER_SHARD * shard_count);
        Self {
            reservations,
            cpu_count,
            max_fault_worker_count,
            spawn_retry_time: None,
            bulk_task_count: 0,
            bulk_worker_target: 0,
        }
    }

    pub fn get_count(&self, kind: WorkerKind) -> usize {
        self.reservations[kind as usize].len()
    }

    /// What the next worker of `kind` costs.
    pub fn get_charge(&self, kind: WorkerKind) -> usize {
        if self.get_count(kind) < kind.get_essential_count() { 0 } else { kind.get_bytes() }
    }

    /// Whether `task_count` tasks for workers of `kind` can keep one more busy.
    pub fn is_worker_useful(&self, kind: WorkerKind, task_count: usize) -> bool {
        let max_count = match kind {
            WorkerKind::Fault => self.cpu_count.min(self.max_fault_worker_count),
            WorkerKind::Disk => MAX_WORKER_COUNT,
            WorkerKind::Bulk => MAX_BULK_WORKER_COUNT,
            WorkerKind::Readahead => self.cpu_count.min(MAX_WORKER_COUNT),
        };
        self.get_count(kind) < task_count.min(max_count)
    }

    /// Whether an optional worker of `kind` may start at `now`, and fits the limits on buffers.
    pub fn can_add_optional_worker(&self, account: &Account, kind: WorkerKind, now: Instant) -> bool {
        let reserved_bytes: usize = self.reservations.iter().flatten().map(Reservation::get_bytes).sum();
        let (bytes, has_priority) =
            (kind.get_bytes(), kind == WorkerKind::Disk && self.get_count(kind) < MIN_DISK_WORKER_COUNT);
        self.spawn_retry_time.is_none_or(|time| time <= now)
            && (has_priority || reserved_bytes + bytes <= account.get_footprint().get_readahead_limit())
            && bytes <= account.get_available_buffer_bytes(0)
    }

    pub fn add_worker(&mut self, account: &Account, kind: WorkerKind) {
        let reservation = account.reserve_bytes(Purpose::Buffer, self.get_charge(kind));
        self.reservations[kind as usize].push(reservation);
    }

    pub fn remove_worker(&mut self, kind: WorkerKind) {
        self.reservations[kind as usize].pop();
    }

    pub fn delay_optional_workers(&mut self) {
        self.spawn_retry_time = Some(Instant::now() + SPAWN_RETRY_INTERVAL);
    }

    /// The most bulk workers that a task may ask for. Its caller takes one core.
    pub fn get_bulk_limit(&self, account: &Account) -> usize {
        let is_large = account.get_footprint().region_bytes >= MIN_BULK_REGION_BYTES;
        if is_large { MAX_BULK_WORKER_COUNT.min(self.cpu_count - 1) } else { 0 }
    }

    /// Returns whether fewer than `worker_count` bulk workers exist.
    pub fn begin_bulk_task(&mut self, worker_count: usize) -> bool {
        // A concurrent task runs alone.
        if self.bulk_task_count == 0 {
            self.bulk_worker_target = worker_count;
        }
        self.bulk_task_count += 1;
        self.get_count(WorkerKind::Bulk) < self.bulk_worker_target
    }

    pub fn end_bulk_task(&mut self) {
        self.bulk_task_count -= 1;
    }

    pub fn count_requested_bulk_workers(&self) -> usize {
        if self.bulk_task_count > 0 { self.bulk_worker_target } else { 0 }
    }

    pub fn has_surplus_bulk_worker(&self) -> bool {
        self.get_count(WorkerKind::Bulk) > self.bulk_worker_target
    }
}
