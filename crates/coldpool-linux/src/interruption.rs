//! Ends the interruptible waits of a system call that has no non-blocking form, such as the `close` of a socket with
//! `SO_LINGER`.

use std::sync::Once;
use std::{mem, ptr};

use crate::signals::unblock_signal;

/// Its default action is to be ignored, and no other code of the service uses it.
const SIGNAL: libc::c_int = libc::SIGURG;
const INTERVAL: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 1_000_000 };

extern "C" fn ignore_signal(_: libc::c_int) {}

/// Runs `operation` while a timer signals the calling thread every millisecond. One signal ends all waits of one
/// system call. Without a timer, as at `RLIMIT_SIGPENDING`, `operation` runs undisturbed.
///
/// It installs a signal handler and unblocks its signal, so the client must not call it.
pub fn interrupt_waits<T>(operation: impl FnOnce() -> T) -> T {
    static HANDLER: Once = Once::new();
    HANDLER.call_once(|| {
        // SAFETY: the handler does nothing, so it is async-signal-safe.
        unsafe { libc::signal(SIGNAL, ignore_signal as *const () as libc::sighandler_t) };
    });
    unblock_signal(SIGNAL);
    // SAFETY: zeros are a valid `sigevent`.
    let (mut event, mut timer) = (unsafe { mem::zeroed::<libc::sigevent>() }, ptr::null_mut());
    (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
    event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_pid();
    // SAFETY: the call reads `event` and writes `timer`.
    if unsafe { libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) } != 0 {
        return operation();
    }
    let schedule = libc::itimerspec { it_interval: INTERVAL, it_value: INTERVAL };
    // SAFETY: `timer` exists, and the call only reads `schedule`.
    unsafe { libc::timer_settime(timer, 0, &raw const schedule, ptr::null_mut()) };
    let result = operation();
    // SAFETY: `timer` exists, and is not used again.
    unsafe { libc::timer_delete(timer) };
    result
}
