//! The spill thread's loop, which runs the tasks that the core plans.

use std::io;
use std::time::Duration;

use super::batches::{read_batch, write_batch};
use super::disk_calls::{abandon_call, call_disk, close_in_background, is_abandoned, should_abandon_call};
use super::records::RecordMover;
use super::reservation::{is_disk_full, move_to_file, resize_file, retry_disk, take_offered_file};
use crate::allowance::SpillStatus;
use crate::core::{LARGE_BATCH_PAGES, SpillFileSummary, SpillTask};
use crate::runtime::shared::{Shared, StateGuard};
use crate::runtime::state::ClientState;
use crate::runtime::workers::IDLE_TIMEOUT;
use crate::store::spill_file::SpillWriter;

/// Continues with the writer that the previous spill thread has left. See [`run_spill_thread`].
pub fn resume_spill_thread(shared: &Shared, idle_timeout: Duration) {
    let writer = shared.lock().spill_thread.idle_writer.take();
    writer.into_iter().for_each(|writer| run_spill_thread(shared, writer, idle_timeout));
}

/// Returns after `idle_timeout` without a task or a deadline, when the client shuts down, or when a call returns that
/// has been abandoned. With an `idle_timeout` of zero, it waits for no deadline either.
fn run_spill_thread(shared: &Shared, mut writer: SpillWriter, idle_timeout: Duration) {
    loop {
        let mut state = shared.lock();
        let Some(task) = wait_for_task(shared, &mut state, idle_timeout) else {
            state.spill_thread.idle_writer = Some(writer);
            return shared.thread_requests.mark_spill_thread_missing();
        };
        drop(state);
        if !run_task(shared, task, &mut writer) {
            return;
        }
    }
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
        run_spill_thread(shared, writer, IDLE_TIMEOUT);
    }
}

pub fn plan_spill_task(shared: &Shared, state: &ClientState) -> Option<SpillTask> {
    let allocated_bytes = shared.store.access_spill_file(|file| file.allocated_bytes)?;
    let file = SpillFileSummary { allocated_bytes, offered_count: state.spill_thread.offered_files.len() };
    state.core.plan_spill_task(file, shared.is_connected())
}

fn wait_for_task(shared: &Shared, state: &mut StateGuard, idle_timeout: Duration) -> Option<SpillTask> {
    let exit_time = state.core.get_time() + idle_timeout;
    while !state.spill_thread.is_shut_down {
        if let Some(task) = plan_spill_task(shared, state) {
            return Some(task);
        }
        let exit_time = Some(exit_time).filter(|time| *time > state.core.get_time());
        let deadline = state.core.get_spill_deadline().filter(|_| !idle_timeout.is_zero()).or(exit_time)?;
        state.wait_until(&shared.spill_condition, Some(deadline));
    }
    None
}

/// Returns whether the caller is still the spill thread.
pub fn run_task(shared: &Shared, task: SpillTask, writer: &mut SpillWriter) -> bool {
    let result = match task {
        SpillTask::CloseOfferedFiles => take_offered_file(shared, writer),
        SpillTask::Retry => retry_disk(shared, writer),
        SpillTask::Resize => resize_file(shared, writer),
        SpillTask::WriteRecords => write_records(shared, writer),
        SpillTask::WriteBatch => write_burst(shared, writer),
        SpillTask::ReadBatch => read_batch(shared),
    };
    finish_task(shared, task, result)
}

fn write_pages(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    write_batch(shared, writer, |writer, file| call_disk(shared, |_| writer.write_batch(file))).map(drop)
}

/// Writes one batch, or large ones for as long as the guest outgrows its reclaim.
fn write_burst(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let Some(_reservation) = shared.lock().core.reserve_large_batch() else {
        return write_pages(shared, writer);
    };
    let is_due = || {
        let state = shared.lock();
        !state.spill_thread.is_shut_down
            && state.core.should_write_large_batches()
            && plan_spill_task(shared, &state) == Some(SpillTask::WriteBatch)
    };
    writer.run_with_larger_buffer(LARGE_BATCH_PAGES, |writer| {
        write_pages(shared, writer)?;
        while is_due() {
            write_pages(shared, writer)?;
        }
        Ok(())
    })
}

/// Continues with the chosen segment until it is empty, or until another task is more urgent.
fn write_records(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let (mut state, segments) = (shared.lock(), &shared.store.segments);
    state.core.sample_segments(segments.list_usages());
    let Some(id) = state.core.begin_record_spill(shared.is_connected()) else { return Ok(()) };
    // A lack of address space is no failure of the disk.
    let Some(mut mover) = state.run_unlocked(|| RecordMover::new(shared, &segments.find_segment(id)?.1).ok())
    else {
        state.core.cancel_record_spill();
        return Ok(());
    };
    while segments.find_segment(id).is_some_and(|(slot, _)| segments.is_referenced(slot)) {
        if state.spill_thread.is_shut_down
            || state.core.records.get_segment_id() != Some(id)
            || plan_spill_task(shared, &state) != Some(SpillTask::WriteRecords)
        {
            return Ok(());
        }
        if state.core.should_interleave_pages(shared.is_connected()) {
            state.run_unlocked(|| write_pages(shared, writer))?;
        }
        let write_slots = |writer: &mut SpillWriter| call_disk(shared, |file| writer.write_batch(file));
        state.run_unlocked(|| mover.write_batch(shared, writer, write_slots))?;
    }
    state.core.finish_record_writes();
    Ok(())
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
