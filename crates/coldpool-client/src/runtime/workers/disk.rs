//! The workers that resolve faults on spilled pages. A slow or hung disk blocks only them.

use std::time::Instant;

use coldpool_linux::thread::request_low_latency;

use super::fault::FaultBuffers;
use super::lifecycle::{IDLE_TIMEOUT, release_worker};
use crate::runtime::faults::begin_next_disk_fault;
use crate::runtime::shared::Shared;
use crate::runtime::worker_counts::WorkerKind;
use crate::store::loader::Loader;

pub fn run_worker(shared: &Shared, loader: Loader) {
    request_low_latency();
    let (mut buffers, mut finished_task) = (FaultBuffers::new(loader), None);
    loop {
        let mut state = shared.lock();
        let is_idle = match finished_task.take() {
            Some(task) => {
                buffers.finish_task(&mut state, task);
                false
            }
            None => {
                !state.shard.faults.has_disk_faults()
                    && (shared.is_shut_down()
                        || !state.wait_until(&shared.disk_condition, Some(Instant::now() + IDLE_TIMEOUT)))
                    && !state.shard.faults.has_disk_faults()
            }
        };
        if is_idle {
            return release_worker(shared, state, WorkerKind::Disk);
        }
        let task = begin_next_disk_fault(&mut state);
        let needs_fault_worker =
            state.shard.faults.has_pending_faults() || state.shard.faults.get_next_wake_time().is_some();
        state.unlock_for_fault();
        if needs_fault_worker {
            shared.fault_poller.wake_worker();
        }
        if let Some(task) = task {
            buffers.run_task(finished_task.insert(task));
        }
    }
}
