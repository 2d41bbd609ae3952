//! The workers that resolve faults on spilled pages. A slow or hung disk blocks only them.

use coldpool_linux::thread::request_low_latency;

use super::fault::FaultBuffers;
use super::{IDLE_TIMEOUT, WorkerKind};
use crate::runtime::restorer::Loader;
use crate::runtime::shared::Shared;

pub fn run_worker(shared: &Shared, loader: Loader) {
    request_low_latency();
    let (mut buffers, mut finished_task) = (FaultBuffers::new(loader), None);
    loop {
        let mut pager = shared.pager.lock();
        let is_idle = match finished_task.take() {
            Some(task) => {
                buffers.finish_task(&mut pager, task);
                false
            }
            None => {
                !pager.faults.has_disk_faults()
                    && (shared.is_shut_down()
                        || shared.disk_condition.wait_for(&mut pager, IDLE_TIMEOUT).timed_out())
                    && !pager.faults.has_disk_faults()
            }
        };
        if is_idle {
            return super::release_worker(shared, pager, WorkerKind::Disk);
        }
        let task = pager.begin_next_disk_fault();
        let needs_fault_worker =
            pager.faults.has_pending_faults() || pager.faults.get_next_wake_time().is_some();
        shared.unlock_for_fault(pager);
        if needs_fault_worker {
            shared.fault_poller.wake_worker();
        }
        if let Some(task) = task {
            buffers.run_task(finished_task.insert(task));
        }
    }
}
