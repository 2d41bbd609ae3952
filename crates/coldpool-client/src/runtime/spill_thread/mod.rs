//! The thread that reserves and writes the spill file, and empties it when memory is available. It holds no lock during a call, so a disk that hangs
//! blocks neither the control thread nor a fault that a grant can serve.

mod abandonment;
mod freeze;
mod reservation;

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use coldpool_linux::thread::{Yielder, spawn_critical_thread};

pub use self::abandonment::should_abandon_call;
use self::abandonment::{CallError, abandon_call, get_device, is_abandoned};
pub use self::freeze::{get_stall_deadline, spill_during_freeze};
use self::reservation::{is_disk_full, move_to_file, resize_file, retry_disk, take_offered_file};
use crate::allowance::SpillStatus;
use crate::pager::{Pager, SpillBatch, SpillTask, UNSPILL_BATCH_PAGES};
use crate::runtime::restorer::{Loader, Source};
use crate::runtime::shared::Shared;
use crate::store::spill_file::{SpillFile, SpillWriter};

pub const SPILL_THREAD_NAME: &str = "coldpool-spill";
/// Limit on the additional chunks that are staged for one batch while the guest is throttled.
const THROTTLE_CHUNK_COUNT: usize = 32;

/// Returns when the client shuts down, or when a call returns that has been abandoned.
pub fn run_spill_thread(shared: &Shared, mut writer: SpillWriter) {
    while wait_for_task(shared).is_some_and(|task| run_task(shared, task, &mut writer)) {}
}

/// Takes the place of the spill thread, if its call still hangs.
pub fn replace_spill_thread(shared: &Shared, mut writer: SpillWriter) {
    let mut pager = shared.pager.lock();
    if !should_abandon_call(&pager) {
        return;
    }
    let (file, older_files) = abandon_call(&mut pager);
    drop(pager);
    close_in_background(older_files);
    let result = move_to_file(shared, &mut writer, file);
    if finish_task(shared, SpillTask::Retry, result) {
        run_spill_thread(shared, writer);
    }
}

/// Closes `files`, whose disk may hang while the spill thread's works.
pub fn close_in_background(files: Vec<impl Send + 'static>) {
    if !files.is_empty() {
        let _ = spawn_critical_thread("coldpool-close", || drop(files));
    }
}

fn wait_for_task(shared: &Shared) -> Option<SpillTask> {
    let mut pager = shared.pager.lock();
    while !pager.spill.is_shut_down {
        let now = Instant::now();
        if let Some(task) = pager.plan_spill_task(now, shared.is_connected()) {
            return Some(task);
        }
        match pager.spill.get_next_deadline(now) {
            Some(deadline) => drop(shared.spill_condition.wait_until(&mut pager, deadline)),
            None => shared.spill_condition.wait(&mut pager),
        }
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
    let mut pager = shared.pager.lock();
    let was_abandoned = result.as_ref().is_err_and(is_abandoned);
    if !was_abandoned && let Err(error) = &result {
        let status = if task == SpillTask::Resize && is_disk_full(error) {
            SpillStatus::Full
        } else {
            SpillStatus::Failed
        };
        pager.record_spill_error(status, error.to_string());
    }
    // An admission or a publication may be waiting for the result.
    let is_awaited = task != SpillTask::WriteBatch || pager.allowance.has_pending_region() || result.is_err();
    shared.unlock(pager);
    if is_awaited {
        shared.control_waker.wake();
    }
    !was_abandoned
}

/// Runs `call` with the spill file. See [`call_device`].
fn call_disk<T>(shared: &Shared, call: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
    let file: Arc<File> = get_spill_file(&mut shared.pager.lock()).get_file();
    let device = get_device(&file);
    // After a move that has failed, a late truncation could cut off what this call adds.
    if shared.pager.lock().spill.abandoned_devices.contains(&device) {
        return Err(io::Error::other(CallError::StillHanging));
    }
    call_device(shared, device, || call(&file))
}

/// Runs `call`, which uses the file system on `device`, without the lock. The control thread notices if it hangs. After
/// an error for which [`is_abandoned`] holds, the caller may only free what it owns.
fn call_device<T>(
    shared: &Shared,
    device: Option<u64>,
    call: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let mut pager = shared.pager.lock();
    let start_time = Instant::now();
    (pager.spill.call_start_time, pager.spill.call_device) = (Some(start_time), device);
    drop(pager);
    let result = call();
    let spill = &mut shared.pager.lock().spill;
    if spill.call_start_time.take_if(|time| *time == start_time).is_some() {
        return result;
    }
    let index = spill.abandoned_devices.iter().position(|other| *other == device);
    spill.abandoned_devices.swap_remove(index.expect("an abandoned call is listed"));
    Err(io::Error::other(CallError::Abandoned))
}

fn get_spill_file(pager: &mut Pager) -> &mut SpillFile {
    pager.spill_file.as_mut().expect("a task implies a spill file")
}

/// Returns whether it has freed memory. `write_pages` gets the file in which the batch has its slots.
fn write_batch(
    shared: &Shared,
    writer: &mut SpillWriter,
    write_pages: impl FnOnce(&mut SpillWriter, &File) -> io::Result<()>,
) -> io::Result<bool> {
    let mut yielder = Yielder::default();
    if shared.run_step(&mut yielder, Pager::free_pages_without_storage) {
        shared.run_step(&mut yielder, |pager| pager.advance_reclaim(0));
        return Ok(true);
    }
    writer.begin_batch()?;
    let Some(batch) = select_batch(shared, &mut yielder) else {
        shared.run_step(&mut yielder, Pager::record_missing_victims);
        shared.control_waker.wake();
        return Ok(false);
    };
    let copy_batch =
        |pager: &mut Pager| pager.copy_spill_batch(&batch, writer).then(|| get_spill_file(pager).get_file());
    let result = if shared.check_direct_io().is_ok()
        && let Some(file) = shared.run_step(&mut yielder, copy_batch)
    {
        write_pages(writer, &file).map(|()| true)
    } else {
        Ok(false)
    };
    let is_written = matches!(result, Ok(true));
    shared.run_step(&mut yielder, |pager| pager.finish_spill_batch(&batch, writer, is_written));
    result
}

fn read_batch(shared: &Shared) -> io::Result<()> {
    let (mut loader, mut yielder) =
        (Loader::for_background(shared.checksum_key, UNSPILL_BATCH_PAGES)?, Yielder::default());
    let Some(mut plan) = shared.run_step(&mut yielder, Pager::plan_unspill_batch) else { return Ok(()) };
    // A read that hangs on an earlier disk must not count against the present one.
    let current_file = get_spill_file(&mut shared.pager.lock()).get_file();
    let replaced_file = plan.pages.iter().find_map(|page| match &page.source {
        Source::Spill(read) => Some(read.get_file()).filter(|file| !Arc::ptr_eq(file, &current_file)),
        _ => None,
    });
    let result = call_device(shared, get_device(replaced_file.unwrap_or(&current_file)), || {
        loader.load_pages(&mut plan.pages);
        Ok(())
    });
    shared.run_step(&mut yielder, |pager| pager.finish_unspill_batch(plan, loader.get_pages()));
    result
}

/// Stages a chunk of later victims along with each batch. Without a victim, it tries every chunk once.
fn select_batch(shared: &Shared, yielder: &mut Yielder) -> Option<SpillBatch> {
    // A throttle delays only the threads that touch a staged page.
    let stage_for_throttle = |pager: &mut Pager| {
        pager.get_throttle_deadline(Instant::now()).is_some()
            && pager.lacks_victim_candidates()
            && pager.stage_next_chunk(true)
    };
    let _ = (0..THROTTLE_CHUNK_COUNT).all(|_| shared.run_step(yielder, stage_for_throttle));
    // Returns `None` to continue the search.
    let mut run_step = |step_count: usize| {
        shared.run_step(yielder, |pager| {
            if pager.lacks_victim_candidates() {
                pager.stage_next_chunk(true);
            }
            if pager.are_victims_scarce(step_count) {
                Some(None)
            } else {
                pager.select_spill_batch().map(Some)
            }
        })
    };
    let result = run_step(0).or_else(|| {
        let chunk_count = shared.pager.lock().count_chunks();
        (1..=chunk_count).find_map(run_step)
    });
    result.flatten()
}
