//! Keeps the host program's signal handlers out of a thread.

use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ptr;

/// Blocks all signals in the calling thread until it is dropped. A handler can touch an evicted page or change a
/// mapping, which deadlocks if the thread that it interrupts holds a lock of the client.
pub struct BlockedSignals {
    previous_mask: libc::sigset_t,
    thread_marker: PhantomData<*const ()>,
}

pub fn block_signals() -> BlockedSignals {
    let (mut all_signals, mut previous_mask) = (MaybeUninit::uninit(), MaybeUninit::zeroed());
    // SAFETY: `sigfillset` initializes `all_signals`, and any bits are a valid mask.
    let previous_mask = unsafe {
        libc::sigfillset(all_signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all_signals.as_ptr(), previous_mask.as_mut_ptr());
        previous_mask.assume_init()
    };
    BlockedSignals { previous_mask, thread_marker: PhantomData }
}

impl Drop for BlockedSignals {
    fn drop(&mut self) {
        // SAFETY: the call only reads the mask.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &raw const self.previous_mask, ptr::null_mut()) };
    }
}
