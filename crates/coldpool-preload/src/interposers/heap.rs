//! The allocator's functions, which change mappings without a call that the library could see.

use std::ffi::c_void;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{mem, ptr};

use rustix::io::Errno;

use super::{NextFunction, get_pages, set_errno};
use crate::attachment::Shortage;
use crate::outage::retry_during_outage;
use crate::process_state::update_attachment;
use crate::range_filter::ADVISED_FILTER;

/// Forgets the advised pages of a heap block. The C library unmaps a block without calling `munmap`, or
/// hands it to another caller, which could be the fault handler.
///
/// # Safety
/// `block` is null or a live allocation.
unsafe fn remove_heap_block(block: *mut c_void, shortage: Shortage) -> Result<(), Errno> {
    if ADVISED_FILTER.is_empty() {
        return Ok(());
    }
    // SAFETY: the caller's guarantee.
    let bytes = block.addr()..block.addr() + unsafe { libc::malloc_usable_size(block) };
    if !ADVISED_FILTER.may_overlap(&bytes) {
        return Ok(());
    }
    // The allocator keeps its own data next to the block, so the pages are restored, not discarded.
    update_attachment(|attachment| attachment.remove_ranges(&get_pages(block, bytes.len()), shortage))
        .map(drop)
}

/// Never inlined, like `realloc`: the library's own calls must reach the allocator that precedes it, as its `malloc` does.
#[inline(never)]
#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: *mut c_void) {
    static NEXT_FREE: NextFunction = NextFunction::new("free\0");
    static IS_LOOKUP_STARTED: AtomicBool = AtomicBool::new(false);
    // `dlsym` may call `free`. That block leaks, as does one whose pages cannot be restored.
    if !NEXT_FREE.is_resolved() && IS_LOOKUP_STARTED.swap(true, Ordering::Relaxed) {
        return;
    }
    // SAFETY: the caller's guarantee for `block`, and the symbol has this signature.
    unsafe {
        if remove_heap_block(block, Shortage::Fail).is_ok() {
            mem::transmute::<*mut c_void, unsafe extern "C" fn(*mut c_void)>(NEXT_FREE.get_address())(block);
        }
    }
}

#[inline(never)]
#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(block: *mut c_void, size: usize) -> *mut c_void {
    type Realloc = unsafe extern "C" fn(*mut c_void, usize) -> *mut c_void;
    // SAFETY: the caller's guarantee for `block`, and the symbol has this signature.
    unsafe {
        match retry_during_outage(|shortage| remove_heap_block(block, shortage)).map_err(set_errno) {
            Ok(()) => get_next_function!(realloc: Realloc)(block, size),
            Err(()) => ptr::null_mut(),
        }
    }
}
