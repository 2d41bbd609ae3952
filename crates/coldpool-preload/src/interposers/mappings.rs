//! The functions that advise or change mappings.

use std::ffi::{c_int, c_uint, c_void};
use std::ops::Range;

use linux_raw_sys::general::MADV_COLLAPSE;
use rustix::io::Errno;

use super::userfaultfd::record_munlockall;
use super::{CallResult, change_mappings, dispatch_call, get_pages, return_integer};
use crate::advised_ranges::State;
use crate::attachment::{Attachment, FlagAdvice, check_mapped};
use crate::confinement::run_on_delegate;
use crate::launch_options::get_launch_options;
use crate::outage::retry_during_outage;
use crate::process_state::{advise_range, inspect_without_delegate, update_attachment};
use crate::range_filter::ADVISED_FILTER;
use crate::sharing;
use crate::startup::{admit_unpoolable_range, end_startup, is_qemu, record_ram_block};

#[inline(never)]
pub(super) unsafe fn madvise(address: *mut c_void, length: usize, advice: c_int) -> c_int {
    let call = forward_call!(SYS_madvise, address, length, advice);
    let pages = get_pages(address, length);
    let apply_advice = |advice| {
        dispatch_call(&[&pages], call, |attachment, call| attachment.apply_advice(&pages, advice, call))
    };
    // The kernel refuses or ignores these ranges.
    if pages.is_empty() || pages.start != address.addr() {
        return return_integer(call());
    }
    if let Some(result) = sharing::apply_advice(&pages, advice) {
        return return_integer(result.map(|()| 0));
    }
    return_integer(match advice {
        // Never forwarded: UFFDIO_MOVE refuses KSM pages, and KSM would share across trust domains.
        libc::MADV_MERGEABLE if get_launch_options().is_some() => {
            run_on_delegate(|| check_mapped(&pages).map(|()| advise_range(&pages)).map(|()| 0))
        }
        libc::MADV_UNMERGEABLE => retry_during_outage(|shortage| {
            dispatch_call(&[&pages], call, |attachment, _| {
                attachment.opt_out(&pages, shortage).and_then(|()| check_mapped(&pages)).map(|()| 0)
            })
        }),
        libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => drop_pages(&pages, call),
        libc::MADV_FREE => match ADVISED_FILTER.begin_unlocked_call(&[&pages]) {
            Some(_unlocked_call) => call(),
            None => {
                run_on_delegate(|| discard_pages(&pages, call, |attachment| free_pages(attachment, &pages)))
            }
        },
        libc::MADV_HUGEPAGE => apply_advice(FlagAdvice::HugePage),
        libc::MADV_NOHUGEPAGE => apply_advice(FlagAdvice::NoHugePage),
        libc::MADV_DONTFORK => {
            record_ram_block(&pages);
            apply_advice(FlagAdvice::DontFork)
        }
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
        _ => change_mappings_within_budget(&pages, false, call),
    })
}

/// Gives `advice` to the kernel, whether or not `pages` are pooled.
pub fn forward_advice(pages: &Range<usize>, advice: c_int) -> Result<(), Errno> {
    (forward_call!(SYS_madvise, pages.start, pages.len(), advice))().map(drop)
}

/// Has the effect of the program's own `MADV_DONTNEED` on private memory.
pub fn discard_private_pages(pages: &Range<usize>) -> Result<(), Errno> {
    let call = forward_call!(SYS_madvise, pages.start, pages.len(), libc::MADV_DONTNEED);
    drop_pages(pages, call).map(drop)
}

/// Handles `MADV_DONTNEED`.
fn drop_pages(pages: &Range<usize>, call: impl Fn() -> CallResult) -> CallResult {
    discard_pages(
        pages,
        &call,
        |attachment| if try_discard_in_client(attachment, pages) { Ok(0) } else { call() },
    )
}

/// With `is_unpoolable`, the guest can still fill `pages` after the call, but they cannot be pooled.
fn change_mappings_within_budget(
    pages: &Range<usize>,
    is_unpoolable: bool,
    call: impl Fn() -> CallResult,
) -> CallResult {
    let admit_and_call = || {
        if is_unpoolable {
            admit_unpoolable_range(pages);
        }
        sharing::share_released_range(pages, "the program has locked it, or changed its properties")?;
        call()
    };
    retry_during_outage(|shortage| change_mappings(pages.clone(), shortage, admit_and_call))
}

fn is_unpoolable_protection(protection: c_int, key: c_int) -> bool {
    protection & libc::PROT_WRITE != 0 && (protection != libc::PROT_READ | libc::PROT_WRITE || key > 0)
}

/// Makes `call` unless `pages` may be pooled. If so, calls `discard` while no pooled mapping changes.
fn discard_pages(
    pages: &Range<usize>,
    call: impl FnOnce() -> CallResult,
    discard: impl FnOnce(&Attachment) -> CallResult,
) -> CallResult {
    if let Some(_unlocked_call) = ADVISED_FILTER.begin_unlocked_call(&[pages]) {
        return call();
    }
    // The pages may hold the only evidence that the guest has run.
    end_startup();
    let result = inspect_without_delegate(|attachment| {
        let mut states = attachment.ranges.iterate_overlapping(pages).map(|range| &range.state);
        states
            .any(|state| state.is_with_client() || matches!(state, State::Pending { .. }))
            .then(|| discard(attachment))
    });
    // Without the lock, since the call can wait for the handler of the program's own userfaultfd.
    result.unwrap_or_else(call)
}

/// A balloon discards page by page, and would wait for a fault worker each time. Only QEMU's threads are known to be
/// allowed the client's system calls.
fn try_discard_in_client(attachment: &Attachment, pages: &Range<usize>) -> bool {
    is_qemu()
        && !crate::confinement::has_delegate()
        && attachment.ranges.iterate_overlapping(pages).all(|range| range.state == State::Pooled)
        && attachment.get_client().is_some_and(|client| client.try_discard_pages(pages.clone()))
}

/// Handles `MADV_FREE`. The client drops pooled pages at once, because the kernel would keep them until the host
/// runs out of memory. `MADV_DONTNEED` would also detach the pinned ones from their transfers.
fn free_pages(attachment: &Attachment, pages: &Range<usize>) -> CallResult {
    if let Some(client) = attachment.get_client() {
        client.drop_unpinned_pages(pages.clone());
    }
    let other_parts = attachment.ranges.find_gaps(pages, State::is_with_client).into_iter();
    let free_part =
        |part: Range<usize>| (forward_call!(SYS_madvise, part.start, part.len(), libc::MADV_FREE))();
    other_parts.map(free_part).reduce(Result::and).unwrap_or(Ok(0))
}

macro_rules! interpose_mapping_change {
    ($($name:ident($($argument:ident: $type:ty),*) => $number:ident, $is_unpoolable:expr;)*) => {$(
        #[inline(never)]
        pub(super) unsafe fn $name(address: *const c_void, length: usize $(, $argument: $type)*) -> c_int {
            let call = forward_call!($number, address, length $(, $argument)*);
            return_integer(change_mappings_within_budget(&get_pages(address, length), $is_unpoolable, call))
        }
    )*};
}

// UFFDIO_MOVE needs the same protection and locking in the region as in its staging area.
interpose_mapping_change! {
    mprotect(protection: c_int) => SYS_mprotect, is_unpoolable_protection(protection, 0);
    pkey_mprotect(protection: c_int, key: c_int) => SYS_pkey_mprotect, is_unpoolable_protection(protection, key);
    mlock() => SYS_mlock, true;
    mlock2(flags: c_uint) => SYS_mlock2, true;
}

#[inline(never)]
pub(super) unsafe fn mlockall(flags: c_int) -> c_int {
    let call = forward_call!(SYS_mlockall, flags);
    return_integer(change_mappings_within_budget(&(0..usize::MAX), flags & libc::MCL_CURRENT != 0, call))
}

/// Makes a call that unlocks `addresses`. Pooled memory is never locked, so it stays pooled.
fn unlock_pages(addresses: &Range<usize>, call: impl FnOnce() -> CallResult) -> c_int {
    let result = call();
    if ADVISED_FILTER.may_overlap(addresses) {
        update_attachment(|attachment| attachment.reexamine_unpooled_ranges(addresses));
    }
    return_integer(result)
}

#[inline(never)]
pub(super) unsafe fn munlock(address: *const c_void, length: usize) -> c_int {
    unlock_pages(&get_pages(address, length), forward_call!(SYS_munlock, address, length))
}

#[inline(never)]
pub(super) unsafe fn munlockall() -> c_int {
    record_munlockall();
    unlock_pages(&(0..usize::MAX), forward_call!(SYS_munlockall))
}
