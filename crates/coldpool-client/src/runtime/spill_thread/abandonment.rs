//! Gives up a disk call that hangs, so that another spill thread can move the VM to a new directory.
//!
//! The abandoned thread keeps its slots and its buffer, because its call may still complete. It then frees them and
//! exits, without any other change.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use crate::allowance::SpillStatus;
use crate::pager::Pager;

/// Each keeps a stack, a buffer and the slots of a batch.
const MAX_ABANDONED_THREADS: usize = 2;

#[derive(Debug, thiserror::Error)]
pub(super) enum CallError {
    #[error("another thread has taken over the spill file")]
    Abandoned,
    #[error("an earlier call has not returned")]
    StillHanging,
}

fn get_call_error(error: &io::Error) -> Option<&CallError> {
    error.get_ref()?.downcast_ref()
}

pub(super) fn is_abandoned(error: &io::Error) -> bool {
    matches!(get_call_error(error), Some(CallError::Abandoned))
}

pub(super) fn is_still_hanging(error: &io::Error) -> bool {
    matches!(get_call_error(error), Some(CallError::StillHanging))
}

/// The file systems that hold spill files answer this from memory.
pub(super) fn get_device(file: &File) -> Option<u64> {
    file.metadata().ok().map(|metadata| metadata.dev())
}

/// Whether the spill thread's call hangs, and the latest offered file is on another file system than that call.
pub fn should_abandon_call(pager: &Pager) -> bool {
    pager.allowance.get_spill_status() == SpillStatus::Failed
        && pager.is_disk_call_overdue()
        && pager.spill.abandoned_devices.len() < MAX_ABANDONED_THREADS
        && pager.spill.offered_files.last().is_some_and(|file| get_device(file) != pager.spill.call_device)
}

/// When the call began that keeps the spill file from being written. After a failed move, that is an abandoned one.
pub(super) fn get_blocking_call_time(pager: &Pager) -> Option<Instant> {
    let spill = &pager.spill;
    let is_on_spill_disk = |device: &Option<u64>| {
        pager.spill_file.as_ref().is_some_and(|file| get_device(&file.get_file()) == *device)
    };
    if spill.abandoned_devices.iter().any(is_on_spill_disk) {
        spill.abandoned_call_time
    } else {
        spill.call_start_time
    }
}

/// Returns the latest offered file, and the older ones, whose close may hang too. [`should_abandon_call`] must hold.
pub(super) fn abandon_call(pager: &mut Pager) -> (File, Vec<File>) {
    pager.spill.abandoned_call_time = pager.spill.call_start_time.take();
    pager.spill.abandoned_devices.push(pager.spill.call_device);
    let mut files = std::mem::take(&mut pager.spill.offered_files);
    (files.pop().expect("a file has been offered"), files)
}
