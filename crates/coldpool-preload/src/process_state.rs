//! The one [`Attachment`] of the process: its lock, its retry thread and its `fork` handlers.

use std::cell::Cell;
use std::ffi::c_void;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, Once};
use std::thread::{self, Thread};
use std::time::Instant;

use coldpool_linux::thread::spawn_critical_thread;
use rustix::io::Errno;
use rustix::mm::{MsyncFlags, msync};

use crate::attachment::{Attachment, print_warning};
use crate::range_filter::RangeFilter;

struct ProcessState {
    attachment: Attachment,
    /// Runs while a registration is pending.
    retry_thread: Option<Thread>,
}

static STATE: Mutex<ProcessState> =
    Mutex::new(ProcessState { attachment: Attachment::new(), retry_thread: None });

/// The advised ranges, as of the last time that the lock was held.
pub static ADVISED_FILTER: RangeFilter = RangeFilter::new();

thread_local! {
    /// The lock, from the handler before `fork` to the one after it.
    static FORK_GUARD: Cell<Option<ManuallyDrop<MutexGuard<'static, ProcessState>>>> = const { Cell::new(None) };
}

fn lock_state() -> MutexGuard<'static, ProcessState> {
    STATE.lock().expect("a panic under the lock aborts the process")
}

/// Calls `update` under the lock, then registers whatever is due.
pub fn update_attachment<T>(update: impl FnOnce(&mut Attachment) -> T) -> T {
    static FORK_HANDLERS: Once = Once::new();
    // SAFETY: the handlers take no arguments, and a preloaded library is never unloaded.
    FORK_HANDLERS.call_once(|| unsafe {
        libc::pthread_atfork(Some(prepare_fork), Some(finish_fork_in_parent), Some(finish_fork_in_child));
    });
    let mut state = lock_state();
    let result = update(&mut state.attachment);
    state.finish_update();
    result
}

/// Fails as `madvise` would: with `EINVAL` at an unaligned address, and with `ENOMEM` at an unmapped one.
pub fn check_mapped(addresses: &Range<usize>) -> Result<(), Errno> {
    // SAFETY: on Linux, MS_ASYNC does nothing but check the range.
    unsafe { msync(addresses.start as *mut c_void, addresses.len(), MsyncFlags::ASYNC) }
}

impl ProcessState {
    fn finish_update(&mut self) {
        ADVISED_FILTER.store_ranges(self.attachment.ranges.0.iter().map(|range| range.addresses.clone()));
        self.attachment.register_due_ranges();
        if self.attachment.ranges.get_next_due_time().is_none() {
            return;
        }
        match &self.retry_thread {
            Some(retry_thread) => retry_thread.unpark(),
            None => match spawn_critical_thread("coldpool-attach", run_retry_loop) {
                Ok(handle) => self.retry_thread = Some(handle.thread().clone()),
                Err(error) => print_warning(format_args!("cannot start the registration thread: {error}")),
            },
        }
    }
}

fn run_retry_loop() {
    loop {
        let mut state = lock_state();
        state.attachment.register_due_ranges();
        let Some(due_time) = state.attachment.ranges.get_next_due_time() else {
            state.retry_thread = None;
            return;
        };
        drop(state);
        thread::park_timeout(due_time.saturating_duration_since(Instant::now()));
    }
}

extern "C" fn prepare_fork() {
    let mut state = lock_state();
    state.attachment.prepare_fork();
    FORK_GUARD.set(Some(ManuallyDrop::new(state)));
}

extern "C" fn finish_fork_in_parent() {
    if let Some(mut state) = FORK_GUARD.take().map(ManuallyDrop::into_inner) {
        state.finish_update();
    }
}

extern "C" fn finish_fork_in_child() {
    if let Some(mut state) = FORK_GUARD.take().map(ManuallyDrop::into_inner) {
        state.retry_thread = None;
        state.attachment.reset_in_child(|addresses| check_mapped(addresses).is_ok());
        state.finish_update();
    }
}
