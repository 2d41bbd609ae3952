//! The thread that reserves and writes the spill file, and empties it when memory is available. It holds no lock during a call, so a disk that hangs
//! blocks neither the control thread nor a fault that a grant can serve.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use coldpool_linux::thread::Yielder;
use coldpool_protocol::SpillPolicy;
use coldpool_segment::PAGE_SIZE;
use rustix::fs::FallocateFlags;

use crate::allowance::SpillStatus;
use crate::pager::{Pager, SpillBatch, SpillTask, UNSPILL_BATCH_PAGES};
use crate::restorer::Loader;
use crate::shared::Shared;
use crate::spill_file::{SpillFile, SpillWriter};

/// Returns when the client shuts down.
pub fn run_spill_thread(shared: &Shared, mut writer: SpillWriter) {
    while let Some(task) = wait_for_task(shared) {
        run_task(shared, task, &mut writer);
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

pub fn run_task(shared: &Shared, task: SpillTask, writer: &mut SpillWriter) {
    let result = match task {
        SpillTask::CloseOfferedFiles => {
            let file = shared.pager.lock().spill.offered_files.remove(0);
            call_disk(shared, |_| drop(file));
            Ok(())
        }
        SpillTask::Retry => retry_disk(shared, writer),
        SpillTask::Resize => resize_file(shared),
        SpillTask::WriteBatch => write_batch(shared, writer),
        SpillTask::ReadBatch => read_batch(shared),
    };
    let mut pager = shared.pager.lock();
    if let Err(error) = &result {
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
}

/// Runs `call` with the spill file and without the lock. The control thread notices if it hangs.
fn call_disk<T>(shared: &Shared, call: impl FnOnce(&File) -> T) -> T {
    let mut pager = shared.pager.lock();
    let file: Arc<File> = pager.spill_file.as_ref().expect("a task implies a spill file").get_file();
    pager.spill.call_start_time = Some(Instant::now());
    drop(pager);
    let result = call(&file);
    shared.pager.lock().spill.call_start_time = None;
    result
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge
    )
}

/// A full disk needs no test, since the next reservation is one. A failed disk must accept a write.
fn retry_disk(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let mut pager = shared.pager.lock();
    if pager.allowance.get_spill_status() == SpillStatus::Failed {
        let replaced_file = replace_empty_file(&mut pager);
        let offset = pager.get_footprint().spill_slot_count * PAGE_SIZE;
        let reserved_bytes = pager.allowance.get_reserved_spill_bytes();
        drop(pager);
        call_disk(shared, |file| {
            drop(replaced_file);
            writer.write_test_page(file, offset)?;
            file.set_len(reserved_bytes as u64)
        })?;
        pager = shared.pager.lock();
    }
    pager.record_spill_recovery();
    shared.unlock(pager);
    Ok(())
}

/// Returns the file that was replaced.
fn replace_empty_file(pager: &mut Pager) -> Option<SpillFile> {
    pager.spill_file.as_ref().filter(|spill_file| spill_file.get_used_count() == 0)?;
    let file = pager.spill.offered_files.pop()?;
    pager.allowance.set_reserved_spill_bytes(0);
    pager.spill_file.replace(SpillFile::new(file))
}

fn resize_file(shared: &Shared) -> io::Result<()> {
    let mut pager = shared.pager.lock();
    let reserved_bytes = pager.allowance.get_reserved_spill_bytes();
    let target_bytes = pager.allowance.get_spill_target(&pager.get_footprint());
    let policy = pager.spill.policy.expect("a spill file comes with a policy");
    if target_bytes <= reserved_bytes {
        pager.allowance.set_reserved_spill_bytes(target_bytes);
        pager.mark_changed();
        drop(pager);
        return call_disk(shared, |file| file.set_len(target_bytes as u64));
    }
    drop(pager);
    let new_bytes = call_disk(shared, |file| grow_file(file, reserved_bytes, target_bytes, policy))?;
    let mut pager = shared.pager.lock();
    pager.allowance.set_reserved_spill_bytes(new_bytes);
    pager.mark_changed();
    shared.unlock(pager);
    if new_bytes < target_bytes { Err(build_floor_error(policy)) } else { Ok(()) }
}

/// Reserves up to `target_bytes`, as far as the policy's floor permits, and returns the new size.
fn grow_file(
    file: &File,
    reserved_bytes: usize,
    target_bytes: usize,
    policy: SpillPolicy,
) -> io::Result<usize> {
    if policy.is_thin {
        return Ok(target_bytes);
    }
    let get_excess_space = || {
        let status = rustix::fs::fstatvfs(file)?;
        let free_bytes = usize::try_from(status.f_bavail * status.f_frsize).unwrap_or(usize::MAX);
        free_bytes.checked_sub(policy.free_floor_bytes).ok_or_else(|| build_floor_error(policy))
    };
    // The file system needs space for the extents too.
    let excess_bytes = get_excess_space()?;
    let length =
        (target_bytes - reserved_bytes).min((excess_bytes - excess_bytes / 256) / PAGE_SIZE * PAGE_SIZE);
    if length > 0 {
        rustix::fs::fallocate(file, FallocateFlags::empty(), reserved_bytes as u64, length as u64)
            .map_err(io::Error::from)
            // Other clients reserve at the same time.
            .and_then(|()| get_excess_space())
            .inspect_err(|_| drop(file.set_len(reserved_bytes as u64)))?;
    }
    Ok(reserved_bytes + length)
}

fn build_floor_error(policy: SpillPolicy) -> io::Error {
    let message = format!("the spill directory must keep {} bytes free", policy.free_floor_bytes);
    io::Error::new(io::ErrorKind::StorageFull, message)
}

fn write_batch(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let mut yielder = Yielder::default();
    if shared.run_step(&mut yielder, Pager::free_pages_without_storage) {
        shared.run_step(&mut yielder, |pager| pager.advance_reclaim(0));
        return Ok(());
    }
    writer.begin_batch()?;
    let Some(batch) = select_batch(shared, &mut yielder) else {
        shared.run_step(&mut yielder, Pager::record_missing_victims);
        shared.control_waker.wake();
        return Ok(());
    };
    // Checked after staging: a transfer that began earlier has either ended or still has its descriptor.
    let result = if shared.check_direct_io().is_ok() {
        shared.run_step(&mut yielder, |pager| pager.copy_spill_batch(&batch, writer));
        call_disk(shared, |file| writer.write_batch(file)).map(|()| true)
    } else {
        Ok(false)
    };
    let is_written = matches!(result, Ok(true));
    shared.run_step(&mut yielder, |pager| pager.finish_spill_batch(&batch, writer, is_written));
    result.map(drop)
}

fn read_batch(shared: &Shared) -> io::Result<()> {
    let (mut loader, mut yielder) =
        (Loader::for_background(shared.checksum_key, UNSPILL_BATCH_PAGES)?, Yielder::default());
    let Some(mut plan) = shared.run_step(&mut yielder, Pager::plan_unspill_batch) else { return Ok(()) };
    call_disk(shared, |_| loader.load_pages(&mut plan.pages));
    shared.run_step(&mut yielder, |pager| pager.finish_unspill_batch(plan, loader.get_pages()));
    Ok(())
}

/// Stages a chunk of later victims along with each batch. Without a victim, it tries every chunk once.
fn select_batch(shared: &Shared, yielder: &mut Yielder) -> Option<SpillBatch> {
    let mut run_step = || {
        shared.run_step(yielder, |pager| {
            if pager.lacks_victim_candidates() {
                pager.stage_next_chunk(true);
            }
            pager.select_spill_batch()
        })
    };
    run_step().or_else(|| {
        let chunk_count = shared.pager.lock().count_chunks();
        (0..chunk_count).find_map(|_| run_step())
    })
}
