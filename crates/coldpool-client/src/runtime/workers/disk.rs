//! The workers that resolve faults on spilled pages. A slow or hung disk blocks only them.

use std::time::Instant;

use super::fault::FaultBuffers;
use super::lifecycle::{IDLE_TIMEOUT, release_worker};
use crate::runtime::faults::begin_next_disk_fault;
use crate::runtime::shared::Shared;
use crate::runtime::worker_counts::WorkerKind;
use crate::shard::FaultTask;
use crate::store::loader::Loader;

pub fn run_worker(shared: &Shared, loader: Loader) {
    let (mut buffers, mut finished_task) = (FaultBuffers::new(loader), None);
    for turn_index in 0.. {
        let mut state = shared.lock();
        let is_idle = match finished_task.take() {
            Some(task) => {
                let address = FaultTask::get_address(&task);
                buffers.finish_task(&mut state.shards[address], task);
                false
            }
            None => {
                state.shards.summarize_faults().queued_disk_count == 0
                    && (shared.is_shut_down()
                        || !state.wait_until(&shared.disk_condition, Some(Instant::now() + IDLE_TIMEOUT)))
                    && state.shards.summarize_faults().queued_disk_count == 0
            }
        };
        if is_idle {
            return release_worker(shared, state, WorkerKind::Disk);
        }
        let task = begin_next_disk_fault(&mut state, turn_index);
        let faults = state.shards.summarize_faults();
        let needs_fault_worker = faults.pending_count > 0 || faults.wake_time.is_some();
        state.unlock_for_fault();
        if needs_fault_worker {
            shared.fault_poller.wake_worker();
        }
        if let Some(task) = task {
            buffers.run_task(finished_task.insert(task));
        }
    }
}
