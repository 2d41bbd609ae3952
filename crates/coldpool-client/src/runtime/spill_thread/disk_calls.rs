//! Makes the calls on the spill disk, and gives up one that hangs, so that another spill thread can move the VM to a new
//! directory.
//!
//! The abandoned thread keeps its slots and its buffer, because its call may still complete. It then frees them and
//! exits, without any other change.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Instant;

use coldpool_linux::thread::spawn_critical_thread;

use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::store::spill_file::SpillFile;

pub const SPILL_THREAD_NAME: &str = "coldpool-spill";

#[derive(Debug, thiserror::Error)]
enum CallError {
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

/// For a task of the spill thread, which implies a spill file.
pub(super) fn access_spill_file<T>(shared: &Shared, access: impl FnOnce(&mut SpillFile) -> T) -> T {
    shared.store.access_spill_file(access).expect("a task implies a spill file")
}

pub(super) fn get_current_file(shared: &Shared) -> Arc<File> {
    access_spill_file(shared, |file| file.get_file())
}

/// Closes `files`, whose disk may hang while the spill thread's works.
pub fn close_in_background(files: Vec<impl Send + 'static>) {
    if !files.is_empty() {
        let _ = spawn_critical_thread("coldpool-close", || drop(files));
    }
}

/// Runs `call` with the spill file. See [`call_device`].
pub(super) fn call_disk<T>(shared: &Shared, call: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
    let file = get_current_file(shared);
    let device = get_device(&file);
    // After a move that has failed, a late truncation could cut off what this call adds.
    if shared.lock().core.disk.has_abandoned_call(device) {
        return Err(io::Error::other(CallError::StillHanging));
    }
    call_device(shared, device, || call(&file))
}

/// Runs `call`, which uses the file system on `device`, without the lock. The control thread notices if it hangs. After
/// an error for which [`is_abandoned`] holds, the caller may only free what it owns.
pub(super) fn call_device<T>(
    shared: &Shared,
    device: Option<u64>,
    call: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let mut state = shared.lock();
    let start_time = state.core.get_time();
    state.core.disk.begin_call(device, start_time);
    let result = state.run_unlocked(call);
    let is_current = state.core.disk.end_call(device, start_time);
    // The result can hold a file, whose close waits for the disk.
    drop(state);
    if is_current { result } else { Err(io::Error::other(CallError::Abandoned)) }
}

/// Whether the spill thread's call hangs, and the latest offered file is on another file system than that call.
pub fn should_abandon_call(state: &ClientState) -> bool {
    state.core.should_abandon_call(|| state.spill_thread.offered_files.last().map(get_device))
}

/// When the call began that keeps the spill file from being written.
pub(super) fn get_blocking_call_time(shared: &Shared, state: &ClientState) -> Option<Instant> {
    let get_file = || shared.store.access_spill_file(|file| file.get_file());
    state
        .core
        .disk
        .get_blocking_call_time(|device| get_file().is_some_and(|file| get_device(&file) == device))
}

/// Returns the latest offered file, and the older ones, whose close may hang too. [`should_abandon_call`] must hold.
pub(super) fn abandon_call(state: &mut ClientState) -> (File, Vec<File>) {
    state.core.disk.abandon_call();
    let mut files = std::mem::take(&mut state.spill_thread.offered_files);
    (files.pop().expect("a file has been offered"), files)
}
