//! The calls that install a seccomp filter.

use std::ffi::{c_int, c_long, c_uint, c_void};

use super::return_integer;
use crate::confinement::prepare_filter;

#[inline(never)]
pub(super) unsafe fn seccomp(operation: c_uint, flags: c_uint, argument: *const c_void) -> c_int {
    let call = forward_call!(SYS_seccomp, operation, flags, argument);
    return_integer(match operation {
        // SAFETY: the program passes a filter for this operation.
        libc::SECCOMP_SET_MODE_FILTER => unsafe { prepare_filter(flags, argument) }.and_then(|()| call()),
        _ => call(),
    })
}

#[inline(never)]
pub(super) unsafe fn prctl(
    option: c_int,
    second: c_long,
    third: c_long,
    fourth: c_long,
    fifth: c_long,
) -> c_int {
    let call = forward_call!(SYS_prctl, option, second, third, fourth, fifth);
    return_integer(match option == libc::PR_SET_SECCOMP && second == libc::SECCOMP_MODE_FILTER.into() {
        // SAFETY: the program passes a filter for this option.
        true => unsafe { prepare_filter(0, third as *const c_void) }.and_then(|()| call()),
        false => call(),
    })
}
