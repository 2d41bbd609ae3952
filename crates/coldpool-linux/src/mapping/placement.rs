//! Places mappings where the kernel places none of the host program's.
//!
//! The kernel would choose the highest gap that fits. That can be a range which the program has just unmapped and
//! is about to map again with `MAP_FIXED`, which would silently replace whatever is there.

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::io::Errno;
use rustix::mm::MapFlags;

use crate::process::generate_random;

const MAX_ATTEMPT_COUNT: usize = 64;

/// The index of the next page of the area, modulo its size. 0 means that a random one must be chosen.
static NEXT_PAGE_INDEX: AtomicUsize = AtomicUsize::new(0);

/// The end of the addresses that the kernel hands out by default.
pub(crate) fn get_address_limit() -> usize {
    // SAFETY: the call only reads the auxiliary vector. The entry points into the initial stack.
    let stack_address = unsafe { libc::getauxval(libc::AT_RANDOM) } as *const u8;
    stack_address.addr().next_power_of_two()
}

/// An eighth of the address space, below position-independent executables: 16 TiB on x86-64.
fn get_area() -> Range<usize> {
    let limit = get_address_limit();
    limit / 2..limit / 8 * 5
}

/// Calls `map` with addresses and additional flags until it has mapped `length` bytes. No call replaces a mapping.
pub(super) fn place_mapping(
    length: usize,
    map: impl Fn(*mut c_void, MapFlags) -> Result<*mut c_void, Errno>,
) -> io::Result<Range<usize>> {
    let (area, page_size) = (get_area(), rustix::param::page_size());
    let to_range = |pointer: *mut c_void| pointer as usize..pointer as usize + length;
    let start_count = area.len().saturating_sub(length) / page_size;
    for attempt_index in (0..MAX_ATTEMPT_COUNT).filter(|_| start_count > 0) {
        if attempt_index > 0 || NEXT_PAGE_INDEX.load(Ordering::Relaxed) == 0 {
            NEXT_PAGE_INDEX.store(generate_random::<usize>()? % start_count, Ordering::Relaxed);
        }
        let page_index = NEXT_PAGE_INDEX.fetch_add(length.div_ceil(page_size), Ordering::Relaxed);
        match map((area.start + page_index % start_count * page_size) as _, MapFlags::FIXED_NOREPLACE) {
            Err(Errno::EXIST) => {}
            result => return Ok(to_range(result?)),
        }
    }
    Ok(to_range(map(std::ptr::null_mut(), MapFlags::empty())?))
}
