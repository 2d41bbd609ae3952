//! The threads that restore pages. A VM has as many as it has work outstanding, and one when it is idle.

mod disk;
mod fault;
mod readahead;

use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use coldpool_linux::mapping::is_near_address_limit;
use coldpool_linux::sync::MutexGuard;
use coldpool_linux::thread::ObservedThread;

pub use self::fault::FaultPoller;
use self::fault::FaultWorker;
use crate::pager::Pager;
use crate::runtime::restorer::{Loader, MAX_PLAN_PAGES};
use crate::runtime::shared::Shared;
use crate::runtime::supervisor::SupervisorRequest;

/// After this long without work, a worker exits and returns its memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkerKind {
    /// Reads the userfaultfd, and resolves the faults that need no disk.
    Fault,
    /// Resolves faults on spilled pages.
    Disk,
    /// Restores pages that nothing waits for yet, at the priority of the guest.
    Readahead,
}

impl WorkerKind {
    pub const ALL: [Self; 3] = [Self::Fault, Self::Disk, Self::Readahead];

    /// The memory of one worker: the touched parts of its stack, its decoder and its buffer.
    pub const fn get_bytes(self) -> usize {
        match self {
            Self::Fault => 320 << 10,
            Self::Disk => 64 << 10,
            Self::Readahead => 1 << 20,
        }
    }

    /// The workers that a fault cannot do without. The client's fixed overhead pays for them.
    pub const fn get_essential_count(self) -> usize {
        match self {
            Self::Fault | Self::Disk => 1,
            Self::Readahead => 0,
        }
    }
}

/// Starts a worker that [`crate::pager::Pager::reserve_worker`] has reserved. After an error it is released.
pub fn spawn_worker(
    shared: &Arc<Shared>,
    kind: WorkerKind,
    supervisor: Sender<SupervisorRequest>,
) -> io::Result<ObservedThread> {
    let worker_shared = Arc::clone(shared);
    let is_optional = shared.pager.lock().count_workers(kind) > kind.get_essential_count();
    let result = match kind {
        // The address reserve is for what a fault cannot do without.
        _ if is_optional && is_near_address_limit() => Err(io::ErrorKind::OutOfMemory.into()),
        WorkerKind::Fault => FaultWorker::new(worker_shared, supervisor)
            .and_then(|worker| ObservedThread::spawn("coldpool-fault", || worker.run())),
        WorkerKind::Disk => Loader::for_faults(shared.checksum_key).and_then(|loader| {
            ObservedThread::spawn("coldpool-disk", move || disk::run_worker(&worker_shared, loader))
        }),
        WorkerKind::Readahead => {
            Loader::for_background(shared.checksum_key, MAX_PLAN_PAGES).and_then(|loader| {
                ObservedThread::spawn("coldpool-ahead", move || readahead::run_worker(&worker_shared, loader))
            })
        }
    };
    if result.is_err() {
        let mut pager = shared.pager.lock();
        pager.release_worker(kind);
        pager.delay_optional_workers();
        shared.unlock(pager);
        shared.fault_poller.wake_worker();
    }
    result
}

/// Ends an idle worker. Its memory may let another disk worker start, which only a fault worker decides.
fn release_worker(shared: &Shared, mut pager: MutexGuard<Pager>, kind: WorkerKind) {
    pager.release_worker(kind);
    let has_disk_faults = pager.faults.has_disk_faults();
    shared.unlock(pager);
    if has_disk_faults {
        shared.fault_poller.wake_worker();
    }
}
