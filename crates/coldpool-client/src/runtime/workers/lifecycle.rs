//! How a worker is asked for, and how it ends.

use std::sync::mpsc::Sender;
use std::time::Duration;

use coldpool_linux::thread::ObservedThread;

use crate::runtime::shared::{Shared, StateGuard};
use crate::runtime::worker_counts::WorkerKind;

/// After this long without work, a worker exits and returns its memory.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub enum SupervisorRequest {
    Observe(ObservedThread),
    /// Starts a worker whose memory is reserved. The sender is for its own requests.
    SpawnWorker(WorkerKind, Sender<SupervisorRequest>),
}

/// Ends an idle worker. Its memory may let another disk worker start, which only a fault worker decides.
pub fn release_worker(shared: &Shared, mut state: StateGuard, kind: WorkerKind) {
    state.release_worker(kind);
    let has_disk_faults = state.shards.summarize_faults().queued_disk_count > 0;
    state.unlock_fair();
    if has_disk_faults {
        shared.fault_poller.wake_worker();
    }
}
