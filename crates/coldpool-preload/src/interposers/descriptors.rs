//! The calls that can give the program a descriptor with which the client cannot spill: one of vhost-scsi, or one
//! for direct I/O that pins no pages. They fail unless the service grants the VM its full size.

use std::ffi::{CStr, c_char, c_int, c_long};
use std::os::fd::BorrowedFd;
use std::{iter, slice};

use coldpool_linux::direct_io::report_descriptor;
use coldpool_linux::directory::run_in_program_directory;
use rustix::io::Errno;

use super::devices::UDMABUF_REASON;
use super::residency::prepare_pagemap;
use super::set_errno;
use crate::confinement::run_on_delegate;
use crate::print_warning;
use crate::process_state::{SERVICE_TIMEOUT, inspect_attachment};
use crate::range_filter::ADVISED_FILTER;
use crate::sharing::{Admission, admit_vhost_user_device, export_descriptor, export_placeholder};

/// Whether the program may keep the open `descriptor`.
fn admit_descriptor(descriptor: c_int) -> bool {
    // SAFETY: the program has yet to learn of the descriptor, or passed it to the interposed call.
    let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
    report_descriptor(file);
    // A program without advised memory does not even take the lock.
    let get_connection = || inspect_attachment(|attachment| attachment.connection.clone());
    let Some(connection) = (!ADVISED_FILTER.is_empty()).then(get_connection).flatten() else { return true };
    let result = connection.client.admit_descriptor(file, SERVICE_TIMEOUT);
    result
        .inspect_err(|error| print_warning(format_args!("refused descriptor {descriptor}: {error}")))
        .is_ok()
}

fn close_descriptor(descriptor: c_int) {
    // SAFETY: the program never learns of the descriptor.
    unsafe { libc::close(descriptor) };
}

/// Returns what an `open` of `path` with `flags`, which resulted in `descriptor`, returns to the program.
///
/// # Safety
/// `path` is a C string unless the call failed.
unsafe fn finish_open(descriptor: c_int, path: *const c_char, flags: c_int) -> c_int {
    if descriptor < 0 {
        return descriptor;
    }
    // SAFETY: the caller's guarantee.
    let path = unsafe { CStr::from_ptr(path) };
    let is_vhost_scsi = path.to_bytes().ends_with(b"vhost-scsi");
    if is_vhost_scsi {
        coldpool_linux::direct_io::report_unpinned_io();
    }
    let needs_admission = flags & libc::O_DIRECT != 0 || is_vhost_scsi;
    if (!needs_admission || run_on_delegate(|| admit_descriptor(descriptor)))
        && prepare_pagemap(descriptor, path).is_ok()
    {
        return descriptor;
    }
    close_descriptor(descriptor);
    set_errno(Errno::NOMEM);
    -1
}

macro_rules! interpose_open {
    ($($($name:ident)|+ => $arguments:tt;)*) => {$($(interpose_open!($name $arguments);)+)*};
    ($name:ident([$($directory:ident)?] $(, $mode:ident)?)) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            $($directory: c_int,)? path: *const c_char, flags: c_int $(, $mode: libc::mode_t)?
        ) -> c_int {
            type Open =
                unsafe extern "C" fn($($directory: c_int,)? *const c_char, c_int $(, $mode: libc::mode_t)?) -> c_int;
            // SAFETY: the symbol has this signature, and the arguments are the caller's.
            unsafe {
                let next_open = get_next_function!($name: Open);
                finish_open(run_in_program_directory(|| next_open($($directory,)? path, flags $(, $mode)?)), path, flags)
            }
        }
    };
}

interpose_open! {
    open | open64 => ([], mode);
    openat | openat64 => ([directory], mode);
    __open_2 | __open64_2 => ([]);
    __openat_2 | __openat64_2 => ([directory]);
}

macro_rules! interpose_fopen {
    ($($name:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
            type Fopen = unsafe extern "C" fn(*const c_char, *const c_char) -> *mut libc::FILE;
            // SAFETY: the symbol has this signature. If it succeeds, `path` is a C string and `stream` is open.
            unsafe {
                let next_fopen = get_next_function!($name: Fopen);
                let stream = run_in_program_directory(|| next_fopen(path, mode));
                if stream.is_null() || prepare_pagemap(libc::fileno(stream), CStr::from_ptr(path)).is_ok() {
                    return stream;
                }
                libc::fclose(stream);
            }
            set_errno(Errno::NOMEM);
            std::ptr::null_mut()
        }
    )*};
}

interpose_fopen!(fopen, fopen64);

type Fcntl = unsafe extern "C" fn(c_int, c_int, c_long) -> c_int;

/// # Safety
/// The contract of `fcntl`, which `next_fcntl` implements.
unsafe fn control_descriptor(
    next_fcntl: Fcntl,
    descriptor: c_int,
    command: c_int,
    argument: c_long,
) -> c_int {
    // SAFETY: the caller's guarantee; the other two calls only read and restore the descriptor's flags.
    let call = |command, argument| unsafe { next_fcntl(descriptor, command, argument) };
    let export = match command {
        // QEMU asks only when it creates a device that will pass the file to udmabuf, and survives a failure.
        libc::F_GET_SEALS => export_placeholder(descriptor, UDMABUF_REASON, Admission::Required),
        libc::F_SETFD if argument & c_long::from(libc::FD_CLOEXEC) == 0 => {
            export_descriptor(descriptor, "the next program inherits it", Admission::Overdrawn)
        }
        _ => Ok(()),
    };
    if export.map_err(set_errno).is_err() {
        return -1;
    }
    if command != libc::F_SETFL || argument & c_long::from(libc::O_DIRECT) == 0 {
        return call(command, argument);
    }
    let previous_flags = run_on_delegate(|| call(libc::F_GETFL, 0));
    let result = call(command, argument);
    if result < 0 || run_on_delegate(|| admit_descriptor(descriptor)) {
        return result;
    }
    call(libc::F_SETFL, previous_flags.into());
    set_errno(Errno::NOMEM);
    -1
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fcntl(descriptor: c_int, command: c_int, argument: c_long) -> c_int {
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    unsafe { control_descriptor(get_next_function!(fcntl: Fcntl), descriptor, command, argument) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fcntl64(descriptor: c_int, command: c_int, argument: c_long) -> c_int {
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    unsafe { control_descriptor(get_next_function!(fcntl64: Fcntl), descriptor, command, argument) }
}

/// A refused descriptor is lost like one beyond `RLIMIT_NOFILE`. An error would end the monitor's connection.
#[unsafe(no_mangle)]
unsafe extern "C" fn recvmsg(socket: c_int, message: *mut libc::msghdr, flags: c_int) -> isize {
    type Recvmsg = unsafe extern "C" fn(c_int, *mut libc::msghdr, c_int) -> isize;
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    let length = unsafe { get_next_function!(recvmsg: Recvmsg)(socket, message, flags) };
    let Ok(byte_count) = usize::try_from(length) else { return length };
    // SAFETY: the kernel has filled the message.
    let admission = unsafe {
        remove_refused_descriptors(&mut *message);
        admit_vhost_user_device(socket, &*message, byte_count)
    };
    admission.map_err(set_errno).map_or(-1, |()| length)
}

/// Returns the address and the descriptors of each header of `SCM_RIGHTS`.
///
/// # Safety
/// The control buffer of `message` is readable.
pub(super) unsafe fn iterate_passed_descriptors(
    message: &libc::msghdr,
) -> impl Iterator<Item = (usize, &[c_int])> {
    let end = message.msg_control.addr().saturating_add(message.msg_controllen);
    // SAFETY: the macros stay within the buffer, and so do the descriptors.
    unsafe {
        iter::successors(libc::CMSG_FIRSTHDR(message).as_ref(), |header| {
            libc::CMSG_NXTHDR(message, *header).as_ref()
        })
        .filter(|header| (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_RIGHTS))
        .map(move |header| {
            let address = (&raw const *header).addr();
            let length = header.cmsg_len.min(end - address).saturating_sub(libc::CMSG_LEN(0) as usize);
            (address, slice::from_raw_parts(libc::CMSG_DATA(header).cast(), length / size_of::<c_int>()))
        })
    }
}

/// # Safety
/// `recvmsg` has filled `message`.
unsafe fn remove_refused_descriptors(message: &mut libc::msghdr) {
    // SAFETY: the caller's guarantee.
    let rights = unsafe { iterate_passed_descriptors(message) }.next();
    if let Some((header_address, descriptors)) = rights
        && !run_on_delegate(|| descriptors.iter().copied().all(admit_descriptor))
    {
        descriptors.iter().copied().for_each(close_descriptor);
        message.msg_controllen = header_address - message.msg_control.addr();
        message.msg_flags |= libc::MSG_CTRUNC;
    }
}
