//! The calls that create a memfd, change its content or send it to another process.

use std::ffi::{CStr, c_char, c_int, c_uint};

use super::descriptors::iterate_passed_descriptors;
use super::{return_integer, set_errno};
use crate::sharing::{Admission, allocate_file_range, export_descriptor, record_memfd};

#[inline(never)]
pub(super) unsafe fn memfd_create(name: *const c_char, flags: c_uint) -> c_int {
    let descriptor = return_integer((forward_call!(SYS_memfd_create, name, flags))());
    if descriptor >= 0 {
        // SAFETY: the kernel has read a C string there.
        record_memfd(unsafe { CStr::from_ptr(name) }, flags, descriptor);
    }
    descriptor
}

#[inline(never)]
pub(super) unsafe fn fallocate(
    descriptor: c_int,
    mode: c_int,
    offset: libc::off_t,
    length: libc::off_t,
) -> c_int {
    return_integer(match allocate_file_range(descriptor, mode, offset, length) {
        Some(result) => result.map(|()| 0),
        None => (forward_call!(SYS_fallocate, descriptor, mode, offset, length))(),
    })
}

/// QEMU ignores some failures to send RAM, and would keep a device that has none. So this never lacks memory.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sendmsg(socket: c_int, message: *const libc::msghdr, flags: c_int) -> isize {
    type Sendmsg = unsafe extern "C-unwind" fn(c_int, *const libc::msghdr, c_int) -> isize;
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    unsafe {
        let mut descriptors = message
            .as_ref()
            .into_iter()
            .flat_map(|message| iterate_passed_descriptors(message))
            .flat_map(|(_, descriptors)| descriptors);
        match descriptors.try_for_each(|descriptor| {
            export_descriptor(*descriptor, "another process maps it", Admission::Overdrawn)
        }) {
            Ok(()) => get_next_function!(sendmsg: Sendmsg)(socket, message, flags),
            Err(errno) => {
                set_errno(errno);
                -1
            }
        }
    }
}
