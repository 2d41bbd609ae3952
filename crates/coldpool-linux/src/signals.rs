//! Keeps the host program's signal handlers out of a thread, and its dispositions as they were.

use std::mem::MaybeUninit;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::cancellation::{DisabledCancellation, disable_cancellation};

/// Blocks all signals in the calling thread until it is dropped. A handler can touch an evicted page or change a
/// mapping, which deadlocks if the thread that it interrupts holds a lock of the client. The mask cannot block
/// `pthread_cancel`, so that is disabled too.
pub struct BlockedSignals {
    previous_mask: libc::sigset_t,
    _cancellation: DisabledCancellation,
}

pub fn block_signals() -> BlockedSignals {
    let (mut all_signals, mut previous_mask) = (MaybeUninit::uninit(), MaybeUninit::zeroed());
    // SAFETY: `sigfillset` initializes `all_signals`, and any bits are a valid mask.
    let previous_mask = unsafe {
        libc::sigfillset(all_signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all_signals.as_ptr(), previous_mask.as_mut_ptr());
        previous_mask.assume_init()
    };
    BlockedSignals { previous_mask, _cancellation: disable_cancellation() }
}

impl Drop for BlockedSignals {
    fn drop(&mut self) {
        // SAFETY: the call only reads the mask.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &raw const self.previous_mask, ptr::null_mut()) };
    }
}

pub(crate) fn unblock_signal(signal: libc::c_int) {
    // SAFETY: zeros are an empty set, which the last call only reads.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&raw mut signals, signal);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const signals, ptr::null_mut());
    }
}

/// Calls `run_child`, and takes the `SIGCHLD` that would otherwise stay pending if the signal is blocked.
pub(crate) fn hide_sigchld<T>(run_child: impl FnOnce() -> T) -> T {
    // SAFETY: any bits are a valid set, and the calls access only `signals` and the timeout.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigpending(&raw mut signals);
        let was_pending = libc::sigismember(&raw const signals, libc::SIGCHLD) == 1;
        let result = run_child();
        if !was_pending {
            libc::sigemptyset(&raw mut signals);
            libc::sigaddset(&raw mut signals, libc::SIGCHLD);
            libc::sigtimedwait(&raw const signals, ptr::null_mut(), &libc::timespec::default());
        }
        result
    }
}

static WAS_SIGPIPE_IGNORED: AtomicBool = AtomicBool::new(false);

/// Runs before Rust's runtime, which ignores `SIGPIPE`.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = record_sigpipe_disposition;

extern "C" fn record_sigpipe_disposition() {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: the call only writes `action`, for which zeros are valid.
    let action = unsafe {
        libc::sigaction(libc::SIGPIPE, ptr::null(), action.as_mut_ptr());
        action.assume_init()
    };
    WAS_SIGPIPE_IGNORED.store(action.sa_sigaction == libc::SIG_IGN, Ordering::Relaxed);
}

/// Gives `command` the disposition of `SIGPIPE` with which this process started, instead of the default one.
pub fn inherit_sigpipe_disposition(command: &mut Command) {
    let disposition = if WAS_SIGPIPE_IGNORED.load(Ordering::Relaxed) { libc::SIG_IGN } else { libc::SIG_DFL };
    // SAFETY: the closure makes one system call, which installs no handler.
    unsafe {
        command.pre_exec(move || {
            libc::signal(libc::SIGPIPE, disposition);
            Ok(())
        });
    }
}
