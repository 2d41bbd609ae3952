//! Starts the thread of a worker.

use std::io;
use std::sync::Arc;

use coldpool_linux::mapping::is_near_address_limit;
use coldpool_linux::thread::{ObservedThread, request_low_latency};

use super::fault::FaultWorker;
use super::{bulk, disk, readahead};
use crate::runtime::shared::Shared;
use crate::runtime::worker_counts::WorkerKind;
use crate::store::loader::Loader;

/// Starts a worker that [`crate::runtime::state::ClientState::reserve_worker`] has reserved. After an error it is released.
pub fn spawn_worker(shared: &Arc<Shared>, kind: WorkerKind) -> io::Result<ObservedThread> {
    let worker_shared = Arc::clone(shared);
    let is_optional = shared.lock().workers.get_count(kind) > kind.get_essential_count();
    let result = match kind {
        // The address reserve is for what a fault cannot do without.
        _ if is_optional && is_near_address_limit() => Err(io::ErrorKind::OutOfMemory.into()),
        WorkerKind::Fault => FaultWorker::new(worker_shared)
            .and_then(|worker| ObservedThread::spawn("coldpool-fault", || worker.run())),
        WorkerKind::Disk => Loader::for_disk_faults(shared.checksum_key).and_then(|loader| {
            ObservedThread::spawn("coldpool-disk", move || {
                request_low_latency();
                disk::run_worker(&worker_shared, loader)
            })
        }),
        WorkerKind::Readahead => Loader::for_prefetching(shared.checksum_key).and_then(|loader| {
            ObservedThread::spawn("coldpool-ahead", move || readahead::run_worker(&worker_shared, loader))
        }),
        WorkerKind::Bulk => ObservedThread::spawn("coldpool-bulk", move || bulk::run_worker(&worker_shared)),
    };
    if result.is_err() {
        let mut state = shared.lock();
        state.release_worker(kind);
        state.workers.delay_optional_workers();
        state.unlock_fair();
        shared.fault_poller.wake_worker();
    }
    result
}
