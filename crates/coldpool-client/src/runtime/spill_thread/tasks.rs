//! The spill thread's loop, which runs the tasks that the core plans.

use std::io;

use super::batches::{read_batch, write_batch};
use super::disk_calls::{abandon_call, call_disk, close_in_background, is_abandoned, should_abandon_call};
use super::reservation::{is_disk_full, move_to_file, resize_file, retry_disk, take_offered_file};
use crate::allowance::SpillStatus;
use crate::core::{SpillFileSummary, SpillTask};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::store::spill_file::SpillWriter;

/// Returns when the client shuts down, or when a call returns that has been abandoned.
pub fn run_spill_thread(shared: &Shared, mut writer: SpillWriter) {
    while wait_for_task(shared).is_some_and(|task| run_task(shared, task, &mut writer)) {}
}

/// Takes the place of the spill thread, if its call still hangs.
pub fn replace_spill_thread(shared: &Shared, mut writer: SpillWriter) {
    let mut state = shared.lock();
    if !should_abandon_call(&state) {
        return;
    }
    let (file, older_files) = abandon_call(&mut state);
    drop(state);
    close_in_background(older_files);
    let result = move_to_file(shared, &mut writer, file);
    if finish_task(shared, SpillTask::Retry, result) {
        run_spill_thread(shared, writer);
    }
}

pub fn plan_spill_task(shared: &Shared, state: &ClientState) -> Option<SpillTask> {
    let allocated_bytes = shared.store.access_spill_file(|file| file.allocated_bytes)?;
    let file = SpillFileSummary { allocated_bytes, offered_count: state.spill_thread.offered_files.len() };
    state.core.plan_spill_task(file, shared.is_connected())
}

fn wait_for_task(shared: &Shared) -> Option<SpillTask> {
    let mut state = shared.lock();
    while !state.spill_thread.is_shut_down {
        if let Some(task) = plan_spill_task(shared, &state) {
            return Some(task);
        }
        let deadline = state.core.get_spill_deadline();
        state.wait_until(&shared.spill_condition, deadline);
    }
    None
}

/// Returns whether the caller is still the spill thread.
pub fn run_task(shared: &Shared, task: SpillTask, writer: &mut SpillWriter) -> bool {
    let result = match task {
        SpillTask::CloseOfferedFiles => take_offered_file(shared, writer),
        SpillTask::Retry => retry_disk(shared, writer),
        SpillTask::Resize => resize_file(shared, writer),
        SpillTask::WriteBatch => {
            write_batch(shared, writer, |writer, file| call_disk(shared, |_| writer.write_batch(file)))
                .map(drop)
        }
        SpillTask::ReadBatch => read_batch(shared),
    };
    finish_task(shared, task, result)
}

fn finish_task(shared: &Shared, task: SpillTask, result: io::Result<()>) -> bool {
    let mut state = shared.lock();
    let was_abandoned = result.as_ref().is_err_and(is_abandoned);
    if !was_abandoned && let Err(error) = &result {
        let status = if task == SpillTask::Resize && is_disk_full(error) {
            SpillStatus::Full
        } else {
            SpillStatus::Failed
        };
        state.core.record_spill_error(status, error.to_string());
    }
    // An admission or a publication may be waiting for the result.
    let is_awaited =
        task != SpillTask::WriteBatch || state.core.account.allowance.has_pending_region() || result.is_err();
    state.unlock_fair();
    if is_awaited {
        shared.control_waker.wake();
    }
    !was_abandoned
}
