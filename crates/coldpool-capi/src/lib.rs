//! The C interface of the client. cbindgen copies the doc comments into `include/coldpool.h`.

#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use std::{fmt, process, ptr, slice};

use ::coldpool_client::{Client, ClientOptions, Error, print_error};
use coldpool_linux::cancellation::disable_cancellation;
use coldpool_segment::PAGE_SIZE;

/// At `RLIMIT_AS` it draws on the client's reserve, where `malloc` would fail.
#[global_allocator]
static ALLOCATOR: coldpool_linux::mapping::MappingAllocator = coldpool_linux::mapping::MappingAllocator;

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = coldpool_linux::pagemap::reserve_pagemap;

/// A connection to one trust domain, and the regions that it manages.
#[expect(non_camel_case_types, reason = "the name in C")]
pub struct coldpool_client(Client);

/// A positive errno.
struct Errno(c_int);

const INVALID_ARGUMENT: Errno = Errno(libc::EINVAL);

/// An errno cannot name a remedy or the kind of mapping, so the message goes to standard error.
fn report_error(message: impl fmt::Display, errno: c_int) -> Errno {
    print_error(message);
    Errno(errno)
}

impl From<Error> for Errno {
    fn from(error: Error) -> Self {
        match error {
            // The errno says it all, and callers retry these.
            Error::Connect { .. } | Error::NotConnected => Self(error.get_errno()),
            _ => report_error(&error, error.get_errno()),
        }
    }
}

/// Converts the result of `body` for C. After a panic the page table may be inconsistent, and an error
/// code would let the guest read wrong bytes, so the process aborts.
fn run_for_c<T: From<c_int>>(body: impl FnOnce() -> Result<T, Errno>) -> T {
    let _cancellation = disable_cancellation();
    let result = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| process::abort());
    result.unwrap_or_else(|Errno(errno)| T::from(-errno))
}

/// # Safety
/// `client` is null or open.
unsafe fn call_on_range<T: From<c_int>>(
    client: *mut coldpool_client,
    address: *mut c_void,
    length: usize,
    operation: impl FnOnce(&Client, Range<usize>) -> Result<T, Error>,
) -> T {
    run_for_c(|| {
        // SAFETY: the caller's guarantee.
        let client = unsafe { client.as_ref() }.ok_or(INVALID_ARGUMENT)?;
        let start = address.expose_provenance();
        Ok(operation(&client.0, start..start.checked_add(length).ok_or(INVALID_ARGUMENT)?)?)
    })
}

/// Connects to the trust domain at `socket_path` and stores the new client in `*client`, or NULL on failure.
///
/// One client per VM process. It reconnects by itself after a service restart.
/// -ENOENT or -ECONNREFUSED: the service is down. -EACCES: this uid may not join the domain.
/// -EPERM: this process may not create a userfaultfd. -ENOMEM: the host budget cannot admit another client.
///
/// # Safety
/// The strings are NUL-terminated, and `client` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_connect(
    socket_path: *const c_char,
    vm_name: *const c_char,
    client: *mut *mut coldpool_client,
) -> c_int {
    run_for_c(|| {
        if !client.is_null() {
            // SAFETY: the caller's guarantee.
            unsafe { client.write(ptr::null_mut()) };
        }
        if client.is_null() || socket_path.is_null() || vm_name.is_null() {
            return Err(INVALID_ARGUMENT);
        }
        // SAFETY: the caller's guarantee, and neither pointer is null.
        let (socket_path, vm_name) = unsafe { (CStr::from_ptr(socket_path), CStr::from_ptr(vm_name)) };
        let reject_name = |error: &dyn fmt::Display| report_error(format!("vm_name: {error}"), libc::EINVAL);
        let vm_name = vm_name.to_str().map_err(|error| reject_name(&error))?;
        let vm_name = vm_name.parse().map_err(|error| reject_name(&error))?;
        let options = ClientOptions::new(OsStr::from_bytes(socket_path.to_bytes()), vm_name);
        let connected = Box::new(coldpool_client(Client::connect(options)?));
        // SAFETY: as above.
        unsafe { client.write(Box::into_raw(connected)) };
        Ok(0)
    })
}

/// Declares that the VM's vCPUs are offered VMX or SVM. Call it before one of them runs.
///
/// Before Linux 6.13 it unregisters every region, with the errors of `coldpool_unregister_region`, and later
/// registrations give -ENOTSUP. After a failure, no vCPU may run. On later kernels it does nothing.
///
/// # Safety
/// `client` is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_declare_nested_virtualization(client: *mut coldpool_client) -> c_int {
    run_for_c(|| {
        // SAFETY: the caller's guarantee.
        unsafe { client.as_ref() }.ok_or(INVALID_ARGUMENT)?.0.declare_nested_virtualization()?;
        Ok(0)
    })
}

/// Manages a page-aligned private anonymous mapping, populated or not.
///
/// -ENOMEM: the host budget cannot admit the region. -ENOTCONN: the service is down.
/// -ENOTSUP: the kernel makes pooling unsafe for this VM, and the mapping stays ordinary memory.
///
/// # Safety
/// `client` is open. The caller unregisters or discards the region before `munmap`, `mremap`,
/// `MAP_FIXED`, `mprotect`, `mlock`, `MADV_DOFORK` or `MADV_GUARD_INSTALL` touches it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_register_region(
    client: *mut coldpool_client,
    address: *mut c_void,
    length: usize,
) -> c_int {
    // SAFETY: the caller's guarantees.
    unsafe {
        call_on_range(client, address, length, |client, range| client.register_region(range).map(|()| 0))
    }
}

/// Treats the range as cold now, and returns the number of pages that left RAM.
///
/// That is smaller than the range when pages are in use, the request is refused in part, or `timeout_ms`
/// passes. Other threads may read and write the range meanwhile. The timeout is checked between steps,
/// so on a host without a free core the call can return a second or two late.
///
/// # Safety
/// `client` is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_evict_range(
    client: *mut coldpool_client,
    address: *mut c_void,
    length: usize,
    timeout_ms: u32,
) -> i64 {
    let timeout = Duration::from_millis(timeout_ms.into());
    let evict_range =
        |client: &Client, range| Ok(client.evict_range(range, timeout)?.try_into().unwrap_or(i64::MAX));
    // SAFETY: the caller's guarantee.
    unsafe { call_on_range(client, address, length, evict_range) }
}

/// Sets the byte of `vector` to 1 for each registered page of the page-aligned range that has been touched.
///
/// To `mincore` and the pagemap, a staged or evicted page looks untouched. A program that selects pages with them,
/// as a sparse snapshot does, calls this afterwards on their result.
///
/// # Safety
/// `client` is open, and `vector` has one writable byte for each page of the range.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_mark_populated_pages(
    client: *mut coldpool_client,
    address: *mut c_void,
    length: usize,
    vector: *mut u8,
) -> c_int {
    if vector.is_null() {
        return -libc::EINVAL;
    }
    // SAFETY: the caller's guarantees.
    unsafe {
        call_on_range(client, address, length, |client, range| {
            client
                .mark_populated_pages(range, slice::from_raw_parts_mut(vector, length / PAGE_SIZE))
                .map(|()| 0)
        })
    }
}

/// Evicts in the background every page that was neither read nor written for `idle_ms`.
///
/// 0, the default, turns this off.
///
/// # Safety
/// `client` is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_set_idle_threshold(client: *mut coldpool_client, idle_ms: u32) -> c_int {
    run_for_c(|| {
        // SAFETY: the caller's guarantee.
        let client = unsafe { client.as_ref() }.ok_or(INVALID_ARGUMENT)?;
        client.0.set_idle_threshold((idle_ms > 0).then(|| Duration::from_millis(idle_ms.into())))?;
        Ok(0)
    })
}

/// Limits what pooling may cost the VM, in millionths of its vCPUs' time: 20000 is 2%. 0, the default, applies the
/// service's `max_stall`.
///
/// -EINVAL: `stall_ppm` is neither 0 nor from 100 to 1000000.
///
/// # Safety
/// `client` is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_set_max_stall(client: *mut coldpool_client, stall_ppm: u32) -> c_int {
    run_for_c(|| {
        // SAFETY: the caller's guarantee.
        let client = unsafe { client.as_ref() }.ok_or(INVALID_ARGUMENT)?;
        let max_stall = (stall_ppm > 0).then(|| (f64::from(stall_ppm) / 1e6).try_into());
        client.0.set_max_stall(max_stall.transpose().or(Err(INVALID_ARGUMENT))?)?;
        Ok(0)
    })
}

/// Restores every page of the region and stops managing it. Only more allowance needs the service.
///
/// -ENOMEM: the pages do not fit the budget. -EIO: a page cannot be restored. The region then stays managed.
///
/// # Safety
/// `client` is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_unregister_region(
    client: *mut coldpool_client,
    address: *mut c_void,
    length: usize,
) -> c_int {
    // SAFETY: the caller's guarantee.
    unsafe {
        call_on_range(client, address, length, |client, range| client.unregister_region(range).map(|()| 0))
    }
}

/// Drops the region's contents and stops managing it, for teardown.
///
/// # Safety
/// `client` is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_discard_region(
    client: *mut coldpool_client,
    address: *mut c_void,
    length: usize,
) -> c_int {
    // SAFETY: the caller's guarantee.
    unsafe {
        call_on_range(client, address, length, |client, range| client.discard_region(range).map(|()| 0))
    }
}

/// Unregisters all regions and frees the client. On failure the client stays open.
///
/// # Safety
/// `client` is open, and no other thread is using it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn coldpool_close(client: *mut coldpool_client) -> c_int {
    run_for_c(|| {
        // SAFETY: the caller's guarantee.
        let open_client = &unsafe { client.as_ref() }.ok_or(INVALID_ARGUMENT)?.0;
        for region in open_client.get_regions() {
            open_client.unregister_region(region)?;
        }
        // SAFETY: `coldpool_connect` allocated the box, and the caller gives it up.
        drop(unsafe { Box::from_raw(client) });
        Ok(0)
    })
}
