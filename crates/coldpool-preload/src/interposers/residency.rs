//! The calls by which a program finds the pages that it has touched, as a sparse snapshot does. To the kernel, a
//! staged or evicted page looks untouched.

use std::ffi::{CStr, c_int, c_void};
use std::os::fd::BorrowedFd;
use std::{io, slice};

use coldpool_linux::mapping::{Mapping, advise};
use rustix::fs::PROC_SUPER_MAGIC;
use rustix::io::Errno;
use rustix::mm::Advice;
use rustix::param::page_size;

use super::{add_restriction, get_pages, return_integer};
use crate::ALL_ADDRESSES;
use crate::confinement::run_on_delegate;
use crate::outage::retry_during_outage;
use crate::process_state::inspect_attachment;
use crate::range_filter::ADVISED_FILTER;
use crate::restriction::{DescriptorIdentity, Restriction};

#[inline(never)]
pub(super) unsafe fn mincore(address: *mut c_void, length: usize, vector: *mut u8) -> c_int {
    let (call, pages) = (forward_call!(SYS_mincore, address, length, vector), get_pages(address, length));
    if let Some(_unlocked_call) = ADVISED_FILTER.begin_unlocked_call(&[&pages]) {
        return return_integer(call());
    }
    return_integer(inspect_attachment(|attachment| {
        call()?;
        if let Some(client) = attachment.get_client() {
            // SAFETY: the kernel has just written one byte of `vector` for each page of `pages`.
            let vector = unsafe { slice::from_raw_parts_mut(vector, pages.len() / page_size()) };
            client.mark_populated_pages(pages.clone(), vector).map_err(|_| Errno::INVAL)?;
        }
        Ok(0)
    }))
}

/// Whether the open `descriptor` follows a page of this process. Its path cannot tell: that may have the id of a
/// thread, the pid in another namespace, or another mount point.
fn is_own_pagemap(descriptor: c_int) -> io::Result<bool> {
    const PRESENT_OR_SWAPPED: u64 = 0b11 << 62;
    // SAFETY: the call that has opened `descriptor` has yet to return it.
    let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
    if rustix::fs::fstatfs(descriptor)?.f_type != PROC_SUPER_MAGIC {
        return Ok(false);
    }
    let mapping = Mapping::new(page_size())?;
    mapping.set_huge_pages(false);
    let is_populated_after = |advice| -> io::Result<bool> {
        let (page, mut entry) = (mapping.get_addresses(), [0; size_of::<u64>()]);
        let offset = page.start / page_size() * entry.len();
        // SAFETY: no reference points into the mapping.
        unsafe { advise(page, advice) }?;
        rustix::io::pread(descriptor, &mut entry, offset as u64)?;
        Ok(u64::from_ne_bytes(entry) & PRESENT_OR_SWAPPED != 0)
    };
    Ok(is_populated_after(Advice::LinuxPopulateWrite)? && !is_populated_after(Advice::LinuxDontneedLocked)?)
}

/// If `descriptor`, which was opened as `path`, is the process's own pagemap, unpools all memory until its last
/// duplicate is closed.
/// Its reads cannot be corrected, since the C library makes them internally too.
pub(super) fn prepare_pagemap(descriptor: c_int, path: &CStr) -> Result<(), Errno> {
    if !path.to_bytes().ends_with(b"pagemap") {
        return Ok(());
    }
    run_on_delegate(|| {
        if is_own_pagemap(descriptor).is_ok_and(|is_own| !is_own) {
            return Ok(());
        }
        let (reason, descriptor) =
            ("the program reads its pagemap".into(), DescriptorIdentity::read_with_duplicates(descriptor));
        let restriction = Restriction { addresses: ALL_ADDRESSES, reason, descriptor };
        retry_during_outage(|shortage| add_restriction(restriction.clone(), shortage))
    })
}
