//! Tells whether any descriptor still refers to an open file, wherever the program has duplicated or sent it.
//!
//! The kernel keeps an open file description's lock until its last descriptor is closed, and shows it to others.

use std::ffi::{c_int, c_short};
use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};
use std::sync::atomic::{AtomicI64, Ordering};

use rustix::fs::{Mode, OFlags, SeekFrom};

/// Far beyond the data of any file.
static NEXT_OFFSET: AtomicI64 = AtomicI64::new(1 << 62);

#[derive(PartialEq)]
pub struct OpenFileMonitor {
    /// Another description of the file. The program can close it and reuse the number.
    number: RawFd,
    /// The locked byte. It is also the file position, by which `number` is recognized.
    offset: i64,
}

/// Returns the type of lock that the kernel has stored in the request.
#[expect(clippy::cast_possible_truncation, reason = "lock types are small")]
fn call_lock_command(number: RawFd, command: c_int, lock_type: c_int, offset: i64) -> Option<c_int> {
    let mut lock =
        libc::flock { l_type: lock_type as c_short, l_whence: 0, l_start: offset, l_len: 1, l_pid: 0 };
    // SAFETY: the call accesses only `lock`.
    (unsafe { libc::fcntl(number, command, &raw mut lock) } == 0).then_some(lock.l_type.into())
}

impl OpenFileMonitor {
    /// Returns `None` if the file of the descriptor `number` cannot be locked or opened again.
    pub fn start(number: RawFd) -> Option<Self> {
        let offset = NEXT_OFFSET.fetch_add(1, Ordering::Relaxed);
        call_lock_command(number, libc::F_OFD_SETLK, libc::F_RDLCK, offset)?;
        let file = rustix::fs::open(format!("/proc/thread-self/fd/{number}"), OFlags::CLOEXEC, Mode::empty())
            .ok()?;
        rustix::fs::seek(&file, SeekFrom::Start(offset.cast_unsigned())).ok()?;
        let file = rustix::io::fcntl_dupfd_cloexec(file, libc::STDERR_FILENO + 1).ok()?;
        Some(Self { number: file.into_raw_fd(), offset })
    }

    /// Returns `None` if the program has closed the monitor's descriptor.
    pub fn is_open(&self) -> Option<bool> {
        // SAFETY: the descriptor is only queried, which fails without an effect if it is closed.
        let position = rustix::fs::tell(unsafe { BorrowedFd::borrow_raw(self.number) });
        position.ok().filter(|position| position.cast_signed() == self.offset)?;
        Some(call_lock_command(self.number, libc::F_OFD_GETLK, libc::F_WRLCK, self.offset)? != libc::F_UNLCK)
    }
}

impl Drop for OpenFileMonitor {
    fn drop(&mut self) {
        if self.is_open().is_some() {
            // SAFETY: the descriptor is still this value's.
            unsafe { rustix::io::close(self.number) };
        }
    }
}
