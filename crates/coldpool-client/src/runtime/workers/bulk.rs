//! The workers that join the tasks of [`crate::runtime::parallel`].

use std::time::Duration;

use super::lifecycle::release_worker;
use crate::runtime::shared::Shared;
use crate::runtime::worker_counts::WorkerKind;

/// Outlasts the gap between two batches. It is short, because a restore may be waiting for the worker's memory.
const IDLE_TIMEOUT: Duration = Duration::from_millis(50);

pub fn run_worker(shared: &Shared) {
    loop {
        let has_worked = shared.bulk_task.join_task(IDLE_TIMEOUT);
        let state = shared.lock_with_spinning();
        if !has_worked || state.workers.has_surplus_bulk_worker() || state.core.has_shortage() {
            return release_worker(shared, state, WorkerKind::Bulk);
        }
    }
}
