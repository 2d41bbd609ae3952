//! The call by which QEMU waits for events, and so shows that it has started.

use std::ffi::{c_int, c_void};

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn ppoll(
    descriptors: *mut c_void,
    count: libc::nfds_t,
    timeout: *const c_void,
    signals: *const c_void,
) -> c_int {
    // The cancellation of a thread unwinds through this call.
    type Ppoll =
        unsafe extern "C-unwind" fn(*mut c_void, libc::nfds_t, *const c_void, *const c_void) -> c_int;
    crate::startup::record_poll();
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    unsafe { get_next_function!(ppoll: Ppoll)(descriptors, count, timeout, signals) }
}
