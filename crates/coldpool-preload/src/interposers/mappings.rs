//! The functions that advise, change, move or remove mappings.

use std::ffi::{c_int, c_uint, c_void};
use std::ops::Range;
use std::{env, ptr};

use coldpool_linux::mapping::advise;
use coldpool_protocol::launch;
use linux_raw_sys::general::MADV_COLLAPSE;
use rustix::io::Errno;
use rustix::mm::Advice;

use super::{CallResult, change_mappings, dispatch_call, get_pages, return_integer, set_errno};
use crate::advised_ranges::State;
use crate::attachment::{FlagAdvice, Shortage, check_mapped};
use crate::process_state::{advise_range, inspect_attachment};
use crate::range_filter::ADVISED_FILTER;

fn return_pointer(result: CallResult) -> *mut c_void {
    result.map_err(set_errno).map_or(libc::MAP_FAILED, |address| address as *mut c_void)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn madvise(address: *mut c_void, length: usize, advice: c_int) -> c_int {
    let call = forward_call!(SYS_madvise, address, length, advice);
    let pages = get_pages(address, length);
    let apply_advice = |advice| {
        dispatch_call(&[&pages], call, |attachment, call| attachment.apply_advice(&pages, advice, call))
    };
    return_integer(match advice {
        // The kernel refuses or ignores these ranges.
        _ if pages.is_empty() || pages.start != address.addr() => call(),
        // Never forwarded: UFFDIO_MOVE refuses KSM pages, and KSM would share across trust domains.
        libc::MADV_MERGEABLE if env::var_os(launch::SOCKET_VARIABLE).is_some() => {
            check_mapped(&pages).map(|()| advise_range(&pages)).map(|()| 0)
        }
        libc::MADV_UNMERGEABLE => dispatch_call(&[&pages], call, |attachment, _| {
            attachment.opt_out(&pages).and_then(|()| check_mapped(&pages)).map(|()| 0)
        }),
        libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => discard_pages(&pages, |_| call()),
        // The client cannot tell a lazily freed page from one that is about to be dropped, and would never
        // evict it. The advice permits dropping the pages at once, and succeeds on private anonymous memory only.
        libc::MADV_FREE => discard_pages(&pages, |may_be_pooled| {
            call()?;
            if may_be_pooled {
                // SAFETY: the program has given up the content.
                unsafe { advise(pages.clone(), Advice::LinuxDontNeed) }
                    .map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::INVAL))?;
            }
            Ok(0)
        }),
        libc::MADV_HUGEPAGE => apply_advice(FlagAdvice::HugePage),
        libc::MADV_NOHUGEPAGE => apply_advice(FlagAdvice::NoHugePage),
        libc::MADV_DONTFORK => apply_advice(FlagAdvice::DontFork),
        libc::MADV_NORMAL
        | libc::MADV_RANDOM
        | libc::MADV_SEQUENTIAL
        | libc::MADV_DONTDUMP
        | libc::MADV_DODUMP => apply_advice(FlagAdvice::Other),
        // These leave the mapping as it is.
        libc::MADV_WILLNEED
        | libc::MADV_REMOVE
        | libc::MADV_COLD
        | libc::MADV_PAGEOUT
        | libc::MADV_POPULATE_READ
        | libc::MADV_POPULATE_WRITE => call(),
        _ if advice.cast_unsigned() == MADV_COLLAPSE => call(),
        _ => change_mappings(pages, Shortage::Fail, call),
    })
}

/// Calls `discard` with whether `pages` may be pooled. If so, no advised mapping changes meanwhile.
fn discard_pages(pages: &Range<usize>, discard: impl Fn(bool) -> CallResult) -> CallResult {
    if let Some(_unlocked_call) = ADVISED_FILTER.begin_unlocked_call(&[pages]) {
        return discard(false);
    }
    let result = inspect_attachment(|attachment| {
        let mut states = attachment.ranges.iterate_overlapping(pages).map(|range| &range.state);
        states
            .any(|state| !matches!(state, State::Unsupported { .. } | State::OptedOut))
            .then(|| discard(true))
    });
    // Without the lock, since the call can wait for the handler of the program's own userfaultfd.
    result.unwrap_or_else(|| discard(false))
}

/// Makes a call that unmaps `pages` unless it fails, as it does if `address` is unaligned.
fn unmap_pages(address: *mut c_void, pages: Range<usize>, call: impl FnOnce() -> CallResult) -> CallResult {
    if pages.is_empty() || pages.start != address.addr() {
        return call();
    }
    dispatch_call(&[&pages], call, |attachment, call| attachment.unmap_range(&pages, call))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn munmap(address: *mut c_void, length: usize) -> c_int {
    return_integer(unmap_pages(
        address,
        get_pages(address, length),
        forward_call!(SYS_munmap, address, length),
    ))
}

macro_rules! interpose_mmap {
    ($($name:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            address: *mut c_void,
            length: usize,
            protection: c_int,
            flags: c_int,
            descriptor: c_int,
            offset: libc::off_t,
        ) -> *mut c_void {
            let call = forward_call!(SYS_mmap, address, length, protection, flags, descriptor, offset);
            let replaced_pages = if flags & libc::MAP_FIXED == 0 { 0..0 } else { get_pages(address, length) };
            return_pointer(unmap_pages(address, replaced_pages, call))
        }
    )*};
}

interpose_mmap!(mmap, mmap64);

#[unsafe(no_mangle)]
unsafe extern "C" fn mremap(
    address: *mut c_void,
    length: usize,
    new_length: usize,
    flags: c_int,
    new_address: *mut c_void,
) -> *mut c_void {
    let has_new_address = flags & (libc::MREMAP_FIXED | libc::MREMAP_DONTUNMAP) != 0;
    let new_address = if has_new_address { new_address } else { ptr::null_mut() };
    let call = forward_call!(SYS_mremap, address, length, new_length, flags, new_address);
    let source = get_pages(address, length);
    let destination = if flags & libc::MREMAP_FIXED == 0 { 0..0 } else { get_pages(new_address, new_length) };
    return_pointer(dispatch_call(&[&source, &destination], call, |attachment, call| {
        let source_ranges = attachment.remove_ranges(&source)?;
        let result = attachment.unmap_range(&destination, call);
        if result.is_err() || flags & libc::MREMAP_DONTUNMAP != 0 {
            source_ranges.iter().for_each(|range| attachment.insert_range(&range.addresses, &range.state));
        }
        // As with KSM, the advice follows the mapping.
        if let (Ok(new_address), [first, ..]) = (result, &source_ranges[..])
            && source_ranges.iter().map(|range| range.addresses.len()).sum::<usize>() == source.len()
        {
            let opted_out = source_ranges.iter().find(|range| range.state == State::OptedOut);
            let pages = get_pages(new_address as *const c_void, new_length);
            attachment.insert_range(&pages, &opted_out.unwrap_or(first).state);
        }
        result
    }))
}

macro_rules! interpose_mapping_change {
    ($($name:ident($($argument:ident: $type:ty),*) => $number:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(address: *const c_void, length: usize $(, $argument: $type)*) -> c_int {
            let call = forward_call!($number, address, length $(, $argument)*);
            return_integer(change_mappings(get_pages(address, length), Shortage::Fail, call))
        }
    )*};
}

// UFFDIO_MOVE needs the same protection and locking in the region as in its staging area.
interpose_mapping_change! {
    mprotect(protection: c_int) => SYS_mprotect;
    pkey_mprotect(protection: c_int, key: c_int) => SYS_pkey_mprotect;
    mlock() => SYS_mlock;
    mlock2(flags: c_uint) => SYS_mlock2;
    munlock() => SYS_munlock;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mlockall(flags: c_int) -> c_int {
    return_integer(change_mappings(0..usize::MAX, Shortage::Fail, forward_call!(SYS_mlockall, flags)))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn munlockall() -> c_int {
    return_integer(change_mappings(0..usize::MAX, Shortage::Fail, forward_call!(SYS_munlockall)))
}
