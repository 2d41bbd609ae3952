//! Sizes, tests and replaces the spill file. Unless the policy is thin, space counts as reserved only once it is
//! allocated, and a replacement has its reservation before the original goes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use coldpool_protocol::SpillPolicy;
use coldpool_segment::PAGE_SIZE;
use rustix::fs::FallocateFlags;

use super::abandonment::{get_device, is_abandoned, is_still_hanging};
use super::{call_device, call_disk, close_in_background, get_spill_file};
use crate::allowance::SpillStatus;
use crate::error::print_error;
use crate::pager::Pager;
use crate::runtime::shared::Shared;
use crate::store::spill_file::SpillWriter;

pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge
    )
}

fn get_policy(pager: &Pager) -> SpillPolicy {
    pager.spill.policy.expect("a spill file comes with a policy")
}

fn is_on_same_file_system(shared: &Shared, offered_file: &File) -> bool {
    let file = get_spill_file(&mut shared.pager.lock()).get_file();
    get_device(&file) == get_device(offered_file)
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
    let mut pager = shared.pager.lock();
    let file = pager.spill.offered_files.remove(0);
    let is_latest = pager.spill.offered_files.is_empty();
    drop(pager);
    if is_latest { move_to_file(shared, writer, file) } else { close_file(shared, file) }
}

/// Replaces the spill file by `file` if that is on another file system, and closes `file` otherwise. The old file stays
/// in use unless the whole reservation fits, since a disk that only hangs can answer again.
pub fn move_to_file(shared: &Shared, writer: &mut SpillWriter, file: File) -> io::Result<()> {
    if is_on_same_file_system(shared, &file) {
        return close_file(shared, file);
    }
    let policy = get_policy(&shared.pager.lock());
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
    let (device, mut pager) = (get_device(file), shared.pager.lock());
    let is_hanging = pager.spill.abandoned_devices.contains(&device);
    let mut files = get_spill_file(&mut pager).get_replaced_files().iter();
    files.rfind(|(other, _)| !is_hanging && get_device(other) == device).cloned()
}

/// A full disk needs no test, since the next reservation is one. A failed disk must accept a write.
pub fn retry_disk(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let has_failed = shared.pager.lock().allowance.get_spill_status() == SpillStatus::Failed;
    if has_failed && let Err(error) = test_file(shared, writer) {
        let mut pager = shared.pager.lock();
        let Some(file) = pager.spill.offered_files.pop_if(|_| !is_abandoned(&error)) else {
            return Err(error);
        };
        let (policy, is_empty) = (get_policy(&pager), get_spill_file(&mut pager).get_used_count() == 0);
        drop(pager);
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
    let mut pager = shared.pager.lock();
    pager.record_spill_recovery();
    shared.unlock(pager);
    Ok(())
}

/// Writes to a free slot, which needs no new space, or else behind the file's end.
fn test_file(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    writer.begin_batch()?;
    let mut pager = shared.pager.lock();
    if pager.count_reserved_free_slots() == 0 {
        drop(pager);
        return call_disk(shared, |file| test_append(file, writer));
    }
    writer.add_page(get_spill_file(&mut pager), 0, &[0; PAGE_SIZE]);
    drop(pager);
    let result = call_disk(shared, |file| writer.write_batch(file));
    let mut pager = shared.pager.lock();
    let spill_file = get_spill_file(&mut pager);
    writer.finish_batch(spill_file).into_iter().for_each(|(_, location)| spill_file.free_slot(location));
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
    let reserved_bytes = shared.pager.lock().allowance.get_reserved_spill_bytes();
    let allocated_bytes = allocated_bytes.min(reserved_bytes);
    let (file, new_bytes) = call_device(shared, get_device(&file), || {
        test_append(&file, writer)?;
        match grow_file(&file, allocated_bytes..reserved_bytes, policy) {
            (_, Err(error)) if !accepts_less || !is_disk_full(&error) => Err(error),
            (new_bytes, _) => Ok((file, new_bytes)),
        }
    })?;
    let mut pager = shared.pager.lock();
    get_spill_file(&mut pager).replace_file(file, if policy.is_thin { allocated_bytes } else { new_bytes });
    pager.allowance.set_reserved_spill_bytes(new_bytes);
    pager.mark_changed();
    Ok(())
}

pub fn resize_file(shared: &Shared, writer: &mut SpillWriter) -> io::Result<()> {
    let mut pager = shared.pager.lock();
    let reserved_bytes = pager.allowance.get_reserved_spill_bytes();
    let target_bytes = pager.allowance.get_spill_target(&pager.get_footprint());
    let (policy, allocated_bytes) = (get_policy(&pager), get_spill_file(&mut pager).allocated_bytes);
    if target_bytes < reserved_bytes {
        get_spill_file(&mut pager).allocated_bytes = allocated_bytes.min(target_bytes);
        pager.allowance.set_reserved_spill_bytes(target_bytes);
        pager.mark_changed();
        drop(pager);
        return call_disk(shared, |file| file.set_len(target_bytes as u64));
    }
    drop(pager);
    let (new_bytes, result) =
        call_disk(shared, |file| Ok(grow_file(file, allocated_bytes..target_bytes, policy)))?;
    let mut pager = shared.pager.lock();
    let spill_file = get_spill_file(&mut pager);
    if !policy.is_thin {
        spill_file.allocated_bytes = new_bytes;
    }
    // Of a thin reservation that cannot be allocated, the slots that were written remain.
    let written_bytes = reserved_bytes.min(spill_file.get_slot_count() * PAGE_SIZE);
    pager.allowance.set_reserved_spill_bytes(new_bytes.max(if policy.is_thin {
        reserved_bytes
    } else {
        written_bytes
    }));
    pager.mark_changed();
    shared.unlock(pager);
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
