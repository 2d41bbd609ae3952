//! Keeps a client's descriptors out of the host program's standard streams and out of its forked children.
//!
//! A child that calls no `exec` would keep the connection, the ledger record, the segments and the spill file of a
//! VM that has exited. Linux has no close-on-fork flag, so the open file carries a mark that a `fork` handler finds.

use std::ffi::c_int;
use std::iter;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};

use linux_raw_sys::general::{F_GETSIG, F_SETSIG};
use rustix::fs::{Mode, OFlags};

const MIN_NUMBER: c_int = libc::STDERR_FILENO + 1;
/// The signal for asynchronous I/O, which stays off. The C library reserves this one, so no program sets it.
const MARKER_SIGNAL: c_int = 32;

/// The highest number that a marked descriptor has had.
static MAX_NUMBER: AtomicI32 = AtomicI32::new(-1);
/// Set before each `fork`, and cleared only in the child.
static IS_CLOSE_DUE: AtomicBool = AtomicBool::new(false);

/// Returns `descriptor` with a number above the standard streams. Forked children close it and its duplicates.
pub fn make_private(mut descriptor: OwnedFd) -> OwnedFd {
    if descriptor.as_raw_fd() < MIN_NUMBER {
        descriptor = rustix::io::fcntl_dupfd_cloexec(&descriptor, MIN_NUMBER).unwrap_or(descriptor);
    }
    if MAX_NUMBER.fetch_max(descriptor.as_raw_fd(), Ordering::SeqCst) < 0 {
        // SAFETY: the handlers take no arguments and are async-signal-safe.
        unsafe { libc::pthread_atfork(Some(prepare_fork), None, Some(close_inherited_descriptors)) };
    }
    // SAFETY: the call changes only a field of the open file.
    unsafe { libc::fcntl(descriptor.as_raw_fd(), F_SETSIG.cast_signed(), MARKER_SIGNAL) };
    descriptor
}

/// Whether [`make_private`] has marked the file.
pub(crate) fn is_private(descriptor: BorrowedFd<'_>) -> bool {
    // SAFETY: the query has no effect.
    unsafe { libc::fcntl(descriptor.as_raw_fd(), F_GETSIG.cast_signed()) == MARKER_SIGNAL }
}

extern "C" fn prepare_fork() {
    IS_CLOSE_DUE.store(true, Ordering::SeqCst);
}

/// Acts once per `fork`. Call it before an earlier handler of the program can make the child open its own descriptors.
///
/// # Safety
/// The process is a new child of `fork`.
pub unsafe extern "C" fn close_inherited_descriptors() {
    if IS_CLOSE_DUE.swap(false, Ordering::SeqCst) {
        // SAFETY: the caller's guarantee, and the child has no client before the first call.
        unsafe { close_private_descriptors() };
    }
}

/// # Safety
/// The process is a new child, so the threads that own the descriptors do not exist.
pub unsafe fn close_private_descriptors() {
    for number in 0..=MAX_NUMBER.load(Ordering::SeqCst) {
        // SAFETY: the query has no effect, and the caller guarantees that a marked descriptor has no user.
        unsafe {
            if is_private(BorrowedFd::borrow_raw(number)) {
                rustix::io::close(number);
            }
        }
    }
}

/// Occupies the numbers of the closed standard streams until the result is dropped. I/O on them still gives `EBADF`.
pub fn reserve_standard_streams() -> Vec<OwnedFd> {
    iter::from_fn(|| rustix::fs::open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok())
        .take_while(|descriptor| descriptor.as_raw_fd() < MIN_NUMBER)
        .collect()
}
