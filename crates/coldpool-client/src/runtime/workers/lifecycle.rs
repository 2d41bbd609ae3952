//! How a worker ends.

use std::time::Duration;

use crate::runtime::shared::{Shared, StateGuard};
use crate::runtime::worker_counts::WorkerKind;

/// After this long without work, a worker exits and returns its memory.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Ends an idle worker. Its memory may let another disk worker start, which only a fault worker decides.
pub fn release_worker(shared: &Shared, mut state: StateGuard, kind: WorkerKind) {
    state.release_worker(kind);
    let has_disk_faults = state.shards.summarize_faults().queued_disk_count > 0;
    state.unlock_fair();
    if has_disk_faults {
        shared.fault_poller.wake_worker();
    }
}
