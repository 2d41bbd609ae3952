//! Sizes, tests and replaces the spill file. Unless the policy is thin, space counts as reserved only once it is
//! allocated, and a replacement has its reservation before the original goes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use coldpool_protocol::SpillPolicy;
use coldpool_segment::PAGE_SIZE;
use rustix::fs::FallocateFlags;

use super::disk_calls::{
    access_spill_file, call_device, call_disk, close_in_background, get_current_file, get_device,
    is_abandoned, is_still_hanging,
};
use crate::allowance::SpillStatus;
use crate::error::print_error;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::store::spill_file::SpillWriter;

pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge
    )
}

fn get_policy(state: &ClientState) -> SpillPolicy {
    state.core.disk.get_policy().expect("a spill file comes with a policy")
}

fn is_on_same_file_system(shared: &Shared, offered_file: &File) -> bool {
    get_device(&get_current_file(shared)) == get_device(offered_file)
}

fn close_file(shared: &Shared, file: File) -> io::Result<()> {
    call_device(shared, get_device(&file), || {
        drop(file);
        Ok(())
    })
}

/// Closes the oldest file that the service has offered. If it is the only one and on another file system, the
/// operator has changed the directory, and it becomes the spill file instead.
pub fn take_offered_file(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let mut state = shared.lock();
    let file = state.spill_thread.offered_files.remove(0);
    let is_latest = state.spill_thread.offered_files.is_empty();
    drop(state);
    if is_latest { move_to_file(shared, writer, file) } else { close_file(shared, file) }
}

/// Replaces the spill file by `file` if that is on another file system, and closes `file` otherwise. The old file stays
/// in use unless the whole reservation fits, since a disk that only hangs can answer again.
pub fn move_to_file(shared: &Shared, writer: &mut SpillWriter, file: File) -> io::Result<()> {
    if is_on_same_file_system(shared, &file) {
        return close_file(shared, file);
    }
    let policy = get_policy(&shared.lock());
    match switch_file_system(shared, writer, file, policy, false) {
        Err(error) if !is_abandoned(&error) => {
            print_error(format_args!("cannot move to the new spill directory: {error}"));
            Ok(())
        }
        result => result,
    }
}

/// Like [`replace_file`], but prefers a replaced file on the file system of `file`. That has kept its space, which
/// another file would take a second time.
fn switch_file_system(
    shared: &Shared,
    writer: &mut SpillWriter,
    file: File,
    policy: SpillPolicy,
    accepts_less: bool,
) -> io::Result<()> {
    if let Some((earlier_file, allocated_bytes)) = find_earlier_file(shared, &file) {
        match replace_file(shared, writer, earlier_file, allocated_bytes, policy, accepts_less) {
            Ok(()) => return close_file(shared, file),
            Err(error) if is_abandoned(&error) => {
                close_in_background(vec![file]);
                return Err(error);
            }
            Err(_) => {}
        }
    }
    replace_file(shared, writer, file, 0, policy, accepts_less)
}

/// Returns a replaced file on the file system of `file`, and the length of its prefix that has disk space.
fn find_earlier_file(shared: &Shared, file: &File) -> Option<(Arc<File>, usize)> {
    let device = get_device(file);
    let is_hanging = shared.lock().core.disk.has_abandoned_call(device);
    access_spill_file(shared, |spill_file| {
        spill_file
            .get_replaced_files()
            .iter()
            .rfind(|(other, _)| !is_hanging && get_device(other) == device)
            .cloned()
    })
}

/// A full disk needs no test, since the next reservation is one. A failed disk must accept a write.
pub fn retry_disk(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let has_failed = shared.lock().core.account.allowance.get_spill_status() == SpillStatus::Failed;
    if has_failed && let Err(error) = test_file(shared, writer) {
        let mut state = shared.lock();
        let Some(file) = state.spill_thread.offered_files.pop_if(|_| !is_abandoned(&error)) else {
            return Err(error);
        };
        let (policy, is_empty) =
            (get_policy(&state), access_spill_file(shared, |file| file.get_used_count()) == 0);
        drop(state);
        if is_still_hanging(&error) {
            // The next retry tests the new file.
            return move_to_file(shared, writer, file).and(Err(error));
        } else if !is_on_same_file_system(shared, &file) {
            switch_file_system(shared, writer, file, policy, true)?;
        } else if is_empty {
            // The original is about to free as much as the replacement takes.
            replace_file(shared, writer, file, 0, SpillPolicy { free_floor_bytes: 0, ..policy }, false)?;
        } else {
            return close_file(shared, file).and(Err(error));
        }
    }
    let mut state = shared.lock();
    state.core.record_spill_recovery();
    state.unlock_fair();
    Ok(())
}

/// Writes to a free slot, which needs no new space, or else behind the file's end.
fn test_file(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    writer.begin_batch()?;
    let state = shared.lock();
    if state.core.account.count_reserved_free_slots() == 0 {
        drop(state);
        return call_disk(shared, |file| test_append(file, writer));
    }
    access_spill_file(shared, |file| writer.add_page(file, 0, &[0; PAGE_SIZE]));
    drop(state);
    let result = call_disk(shared, |file| writer.write_batch(file));
    let _state = shared.lock();
    access_spill_file(shared, |file| {
        writer.finish_batch(file).into_iter().for_each(|(_, location)| file.free_slot(location))
    });
    result
}

/// A disk without space for the test is full, but has not failed.
fn test_append(file: &File, writer: &mut SpillWriter) -> io::Result<()> {
    let length = file.metadata()?.len();
    match writer.write_test_page(file, length) {
        Err(error) if is_disk_full(&error) => Ok(()),
        result => result.and_then(|()| file.set_len(length)),
    }
}

/// Sends later writes to `file`, once it has the whole reservation, or as much as fits if `accepts_less`.
/// Its first `allocated_bytes` have disk space already.
fn replace_file(
    shared: &Shared,
    writer: &mut SpillWriter,
    file: impl Into<Arc<File>>,
    allocated_bytes: usize,
    policy: SpillPolicy,
    accepts_less: bool,
) -> io::Result<()> {
    let file = file.into();
    let reserved_bytes = shared.lock().core.account.allowance.get_reserved_spill_bytes();
    let allocated_bytes = allocated_bytes.min(reserved_bytes);
    let (file, new_bytes) = call_device(shared, get_device(&file), || {
        test_append(&file, writer)?;
        match grow_file(&file, allocated_bytes..reserved_bytes, policy) {
            (_, Err(error)) if !accepts_less || !is_disk_full(&error) => Err(error),
            (new_bytes, _) => Ok((file, new_bytes)),
        }
    })?;
    let mut state = shared.lock();
    access_spill_file(shared, |spill_file| {
        spill_file.replace_file(file, if policy.is_thin { allocated_bytes } else { new_bytes })
    });
    state.core.account.allowance.set_reserved_spill_bytes(new_bytes);
    state.core.account.mark_changed();
    Ok(())
}

pub fn resize_file(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let mut state = shared.lock();
    let reserved_bytes = state.core.account.allowance.get_reserved_spill_bytes();
    let target_bytes = state.core.account.allowance.get_spill_target(&state.core.account.get_footprint());
    let (policy, allocated_bytes) =
        (get_policy(&state), access_spill_file(shared, |file| file.allocated_bytes));
    if target_bytes < reserved_bytes {
        access_spill_file(shared, |file| file.allocated_bytes = allocated_bytes.min(target_bytes));
        state.core.account.allowance.set_reserved_spill_bytes(target_bytes);
        state.core.account.mark_changed();
        drop(state);
        return call_disk(shared, |file| file.set_len(target_bytes as u64));
    }
    drop(state);
    let (new_bytes, result) =
        call_disk(shared, |file| Ok(grow_file(file, allocated_bytes..target_bytes, policy)))?;
    let mut state = shared.lock();
    if !policy.is_thin {
        access_spill_file(shared, |file| file.allocated_bytes = new_bytes);
    }
    // Of a thin reservation that cannot be allocated, the slots that were written remain.
    let written_bytes =
        reserved_bytes.min(access_spill_file(shared, |file| file.get_slot_count()) * PAGE_SIZE);
    state.core.account.allowance.set_reserved_spill_bytes(new_bytes.max(if policy.is_thin {
        reserved_bytes
    } else {
        written_bytes
    }));
    state.core.account.mark_changed();
    state.unlock_fair();
    // A failed disk still reports its free space, and would pass for a full one whose reservation is usable.
    if result.as_ref().is_err_and(is_disk_full) {
        test_file(shared, writer)?;
    }
    result
}

/// Reserves `offsets`, as far as the policy's floor permits. Returns the end of the reserved part, and why it is short.
fn grow_file(file: &File, offsets: Range<usize>, policy: SpillPolicy) -> (usize, io::Result<()>) {
    let result = if policy.is_thin {
        // A mapping cannot write behind the file's end. An earlier file can hold pages behind `offsets`.
        let length = file.metadata().map(|metadata| metadata.len().max(offsets.end as u64));
        length.and_then(|length| file.set_len(length)).map(|()| offsets.len())
    } else {
        allocate_space(file, &offsets, policy)
    };
    match result {
        Ok(length) if length == offsets.len() => (offsets.end, Ok(())),
        Ok(length) => (offsets.start + length, Err(build_floor_error(policy))),
        Err(error) => (offsets.start, Err(error)),
    }
}

/// Returns the length of the prefix of `offsets` that it has allocated.
fn allocate_space(file: &File, offsets: &Range<usize>, policy: SpillPolicy) -> io::Result<usize> {
    let get_excess_space = || {
        let status = rustix::fs::fstatvfs(file)?;
        let free_bytes = usize::try_from(status.f_bavail * status.f_frsize).unwrap_or(usize::MAX);
        free_bytes.checked_sub(policy.free_floor_bytes).ok_or_else(|| build_floor_error(policy))
    };
    if offsets.is_empty() {
        return Ok(0);
    }
    // The file system needs space for the extents too.
    let excess_bytes = get_excess_space()?;
    let length = offsets.len().min((excess_bytes - excess_bytes / 256) / PAGE_SIZE * PAGE_SIZE);
    if length > 0 {
        let file_length = file.metadata()?.len();
        rustix::fs::fallocate(file, FallocateFlags::empty(), offsets.start as u64, length as u64)
            .map_err(io::Error::from)
            // Other clients reserve at the same time.
            .and_then(|()| get_excess_space())
            .inspect_err(|_| drop(file.set_len(file_length)))?;
    }
    Ok(length)
}

fn build_floor_error(policy: SpillPolicy) -> io::Error {
    let message = format!("the spill directory must keep {} bytes free", policy.free_floor_bytes);
    io::Error::new(io::ErrorKind::StorageFull, message)
}
