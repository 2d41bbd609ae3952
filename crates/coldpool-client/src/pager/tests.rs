//! Orders of events that a running client reaches only in a race. No fault thread runs, so the tests
//! resolve each fault before they touch its page.

#![allow(unsafe_code)]

use std::sync::Arc;

use coldpool_linux::mapping::{Mapping, advise};
use coldpool_linux::memory_map::MappingProperties;
use coldpool_segment::PAGE_SIZE;
use rustix::mm::Advice;

use super::*;
use crate::FaultScope;
use crate::addresses::{CHUNK_SIZE, get_page_range, split_aligned};
use crate::guest_memory::{AdoptedRange, GuestMemory, KernelHandles};

/// Returns a pager with an unlimited allowance, and its untouched region of huge pages.
fn create_pager(chunk_count: usize) -> (Pager, Mapping) {
    let mapping = Mapping::with_huge_page_offset(chunk_count * CHUNK_SIZE, 0).unwrap();
    mapping.set_huge_pages(true);
    let handles = Arc::new(KernelHandles::open(FaultScope::UserModeOnly).unwrap());
    // SAFETY: `mapping` holds no Rust value, and the tests drop it after their last use of the pager.
    let range = unsafe { AdoptedRange::new(mapping.get_addresses()) };
    let properties = MappingProperties { uses_huge_pages: true, is_inherited: false };
    let mut pager =
        Pager::new(ChecksumKey(0), DescriptorDirectory::open().unwrap(), FailureAction::default());
    pager.allowance_bytes = usize::MAX / 2;
    pager.add_region(Region::new(GuestMemory::new(range, properties, handles).unwrap()).unwrap()).unwrap();
    (pager, mapping)
}

#[test]
fn discard_that_is_reported_during_a_bypass_lets_no_page_appear_uncharged() {
    let (mut pager, mapping) = create_pager(1);
    let chunk = mapping.get_addresses();
    pager.begin_bypass(&chunk);
    pager.discard_range(&chunk);
    pager.confirm_discards(chunk.start);
    assert_eq!(pager.get_footprint().charged_bytes, 0);
    // SAFETY: populating does not change the content of memory.
    let result = unsafe { advise(get_page_range(chunk.start), Advice::LinuxPopulateWrite) };
    assert!(result.is_err(), "the kernel mapped a page without a userfaultfd fault");
    pager.remove_region(&chunk).unwrap();
}

#[test]
fn readahead_stream_ends_with_its_region() {
    let (mut pager, mapping) = create_pager(1);
    let region = mapping.get_addresses();
    for page in split_aligned(&region, PAGE_SIZE).take(16) {
        pager.readahead.record_fault(&page, true, &region);
    }
    assert!(pager.readahead.get_unclaimed_bytes() > 0);
    pager.remove_region(&region).unwrap();
    assert_eq!(pager.readahead.claim_step(|_| false), None);
}
