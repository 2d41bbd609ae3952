//! The functions that remove, replace or move mappings.

use std::ffi::{c_int, c_long, c_void};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr;

use coldpool_linux::HUGE_PAGE_SIZE;
use rustix::io::Errno;

use super::{CallResult, get_errno, get_pages, return_integer, set_errno};
use crate::advised_ranges::{AdvisedRange, State};
use crate::outage::retry_during_outage;
use crate::process_state::{insert_range, update_attachment};
use crate::range_filter::ADVISED_FILTER;
use crate::sharing::{
    Admission, export_placeholder, is_reserving_backend, prepare_unmapping, record_mapping,
};

const RESERVATION_FLAGS: c_int = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;

fn return_pointer(result: CallResult) -> *mut c_void {
    result.map_err(set_errno).map_or(libc::MAP_FAILED, |address| address as *mut c_void)
}

/// Makes a call that unmaps `pages` and moves `source` unless it fails. Also returns the advised parts of `source`.
///
/// The call runs without the lock unless `pages` are pooled, since it can wait for the program's own userfaultfd.
fn replace_mappings(
    source: &Range<usize>,
    pages: &Range<usize>,
    call: impl Fn() -> CallResult,
) -> (CallResult, Vec<AdvisedRange>) {
    let (mut source_ranges, mut replaced_ranges) = (Vec::new(), Vec::new());
    if let Err(errno) = prepare_unmapping(source, pages) {
        return (Err(errno), source_ranges);
    }
    let is_advised = ADVISED_FILTER.may_overlap(pages);
    let result = loop {
        if let Some(_unlocked_call) = ADVISED_FILTER.begin_unlocked_call(&[source, pages]) {
            break call();
        }
        let result = retry_during_outage(|shortage| {
            update_attachment(|attachment| {
                source_ranges.extend(attachment.remove_ranges(source, shortage)?);
                if attachment.ranges.iterate_overlapping(pages).any(|range| range.state.is_with_client()) {
                    return attachment.unmap_range(pages, &call).map(Some);
                }
                replaced_ranges.extend(attachment.remove_ranges(pages, shortage)?);
                Ok(None)
            })
        });
        if let Some(result) = result.transpose() {
            break result;
        }
    };
    if result.is_err() {
        source_ranges.iter().chain(&replaced_ranges).for_each(reinsert_range);
    } else if is_advised {
        update_attachment(|attachment| attachment.remove_restrictions(pages));
    }
    (result, source_ranges)
}

fn reinsert_range(range: &AdvisedRange) {
    insert_range(&range.addresses, &range.state);
}

/// Makes a call that unmaps `pages` unless it fails, as it does if `address` is unaligned.
fn unmap_pages(address: usize, pages: &Range<usize>, call: impl Fn() -> CallResult) -> CallResult {
    if pages.is_empty() || pages.start != address { call() } else { replace_mappings(&(0..0), pages, call).0 }
}

#[inline(never)]
pub(super) unsafe fn munmap(address: *mut c_void, length: usize) -> c_int {
    let call = forward_call!(SYS_munmap, address, length);
    return_integer(unmap_pages(address.addr(), &get_pages(address, length), call))
}

#[inline(never)]
pub(super) unsafe fn mmap(
    address: *mut c_void,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    let call = forward_call!(SYS_mmap, address, length, protection, flags, descriptor, offset);
    let replaced_pages = if flags & libc::MAP_FIXED == 0 { 0..0 } else { get_pages(address, length) };
    let map = || unmap_pages(address.addr(), &replaced_pages, call);
    if flags & libc::MAP_ANONYMOUS != 0 {
        let is_reservation = address.is_null() && protection == libc::PROT_NONE && flags == RESERVATION_FLAGS;
        return return_pointer(if is_reservation && is_reserving_backend() {
            reserve_aligned(length).or_else(|_| map())
        } else {
            map()
        });
    }
    let result =
        export_placeholder(descriptor, "the program maps it twice", Admission::Required).and_then(|()| map());
    let is_plain = (protection, flags & libc::MAP_TYPE, offset)
        == (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED, 0);
    return_pointer(result.inspect(|address| {
        record_mapping(descriptor, &get_pages(*address as *const c_void, length), is_plain)
    }))
}

/// Reserves `length` bytes at the start of a huge page. QEMU aligns a memfd only to 4 KiB, and KVM maps a huge page
/// whole only if its host and guest addresses are both aligned.
#[expect(clippy::cast_possible_truncation, reason = "the result is an address")]
fn reserve_aligned(length: usize) -> CallResult {
    let length = get_pages(ptr::null(), length).len();
    let total_length =
        length.checked_add(HUGE_PAGE_SIZE).filter(|_| length > HUGE_PAGE_SIZE).ok_or(Errno::INVAL)?;
    let address = (forward_call!(SYS_mmap, 0, total_length, libc::PROT_NONE, RESERVATION_FLAGS, -1, 0))()?
        .cast_unsigned() as usize;
    let start = address.next_multiple_of(HUGE_PAGE_SIZE);
    for excess in [address..start, start + length..address + total_length] {
        let _ = (forward_call!(SYS_munmap, excess.start, excess.len()))();
    }
    Ok(start.cast_signed() as c_long)
}

#[inline(never)]
pub(super) unsafe fn mremap(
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
    let (result, source_ranges) = replace_mappings(&source, &destination, call);
    if let (Ok(new_address), [first, ..]) = (result, &source_ranges[..]) {
        let new_start = (new_address as *const c_void).addr();
        update_attachment(|attachment| attachment.move_mutexes(&source, new_start));
        if flags & libc::MREMAP_DONTUNMAP != 0 {
            source_ranges.iter().for_each(reinsert_range);
        } else if new_start != source.start {
            update_attachment(|attachment| attachment.remove_restrictions(&source));
        }
        // As with KSM, the advice follows the mapping.
        if source_ranges.iter().map(|range| range.addresses.len()).sum::<usize>() == source.len() {
            let opted_out = source_ranges.iter().find(|range| range.state == State::OptedOut);
            let pages = get_pages(new_address as *const c_void, new_length);
            insert_range(&pages, &opted_out.unwrap_or(first).state);
        }
    }
    return_pointer(result)
}

unsafe extern "C" {
    /// The C library's `sbrk`. Allocators call `sbrk` too early for a lookup with `dlsym`.
    fn __sbrk(increment: isize) -> *mut c_void;
}

/// Moves the program break to what `get_new_break` makes of the present one, which it returns.
fn move_break(get_new_break: impl FnOnce(usize) -> usize) -> CallResult {
    // SAFETY: the program asked for this change of the break.
    let call = |increment| match unsafe { __sbrk(increment) } as c_long {
        -1 => Err(Errno::from_raw_os_error(get_errno())),
        old_break => Ok(old_break),
    };
    let old_break = (call(0)? as *const c_void).addr();
    let new_break = get_new_break(old_break);
    let round_up = |address: usize| get_pages(address as *const c_void, 0).end;
    let pages = if new_break < old_break { round_up(new_break)..round_up(old_break) } else { 0..0 };
    unmap_pages(pages.start, &pages, || call(new_break.wrapping_sub(old_break).cast_signed()))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sbrk(increment: isize) -> *mut c_void {
    return_pointer(move_break(|old_break| old_break.wrapping_add_signed(increment)))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn brk(address: *mut c_void) -> c_int {
    return_integer(move_break(|_| address.addr()).map(|_| 0))
}

#[inline(never)]
pub(super) unsafe fn shmat(id: c_int, address: *mut c_void, flags: c_int) -> *mut c_void {
    let mut status = MaybeUninit::<libc::shmid_ds>::zeroed();
    // SAFETY: the call writes only `status`, for which zeros are valid. It fails only if attaching does too.
    let replaced_length = unsafe {
        if flags & libc::SHM_REMAP != 0 {
            libc::shmctl(id, libc::IPC_STAT, status.as_mut_ptr());
        }
        status.assume_init().shm_segsz
    };
    let start = if flags & libc::SHM_RND == 0 { address.addr() } else { get_pages(address, 0).start };
    let pages = get_pages(start as *const c_void, replaced_length);
    return_pointer(unmap_pages(start, &pages, forward_call!(SYS_shmat, id, address, flags)))
}

/// Shared memory is never pooled, but its advice must not pass to the next mapping at that address.
#[inline(never)]
pub(super) unsafe fn shmdt(address: *mut c_void) -> c_int {
    let result = (forward_call!(SYS_shmdt, address))();
    let addresses = address.addr()..usize::MAX;
    if ADVISED_FILTER.may_overlap(&addresses) {
        update_attachment(|attachment| attachment.remove_unmapped_ranges(&addresses));
    }
    return_integer(result)
}
