//! The calls by which a program finds the pages that it has touched, as a sparse snapshot does. To the kernel, a
//! staged or evicted page looks untouched.

use std::ffi::{CStr, c_int, c_void};
use std::{fs, process, slice};

use rustix::io::Errno;
use rustix::param::page_size;

use super::{add_restriction, get_pages, return_integer};
use crate::ALL_ADDRESSES;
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

/// If `descriptor`, which was opened as `path`, is the process's own pagemap, unpools all memory until its last
/// duplicate is closed.
/// Its reads cannot be corrected, since the C library makes them internally too.
pub(super) fn prepare_pagemap(descriptor: c_int, path: &CStr) -> Result<(), Errno> {
    let may_be_own = || {
        let target = fs::read_link(format!("/proc/thread-self/fd/{descriptor}")).ok();
        target.is_none_or(|target| target.starts_with(format!("/proc/{}", process::id())))
    };
    if !path.to_bytes().ends_with(b"pagemap") || !may_be_own() {
        return Ok(());
    }
    let (reason, descriptor) =
        ("the program reads its pagemap".into(), DescriptorIdentity::read_with_duplicates(descriptor));
    let restriction = Restriction { addresses: ALL_ADDRESSES, reason, descriptor };
    retry_during_outage(|shortage| add_restriction(restriction.clone(), shortage))
}
