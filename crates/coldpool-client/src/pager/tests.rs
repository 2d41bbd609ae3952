//! Orders of events that a running client reaches only in a race.

use coldpool_segment::PAGE_SIZE;

use crate::addresses::split_aligned;
use crate::test_support::{create_shared, touch_page};

#[test]
fn discard_that_is_reported_during_a_bypass_lets_no_page_appear_uncharged() {
    let (shared, mapping) = create_shared(1);
    let mut pager = shared.pager.lock();
    let chunk = mapping.get_addresses();
    pager.begin_bypass(&chunk);
    pager.discard_range(&chunk);
    pager.confirm_discards(chunk.start);
    assert_eq!(pager.get_footprint().charged_bytes, 0);
    assert!(!touch_page(chunk.start), "the kernel mapped a page without a userfaultfd fault");
}

#[test]
fn readahead_stream_ends_with_its_region() {
    let (shared, mapping) = create_shared(1);
    let mut pager = shared.pager.lock();
    let region = mapping.get_addresses();
    for page in split_aligned(&region, PAGE_SIZE).take(16) {
        pager.readahead.record_fault(&page, true, &region);
    }
    assert!(pager.readahead.get_unclaimed_bytes() > 0);
    pager.remove_region(&region).unwrap();
    assert_eq!(pager.readahead.claim_step(|_| false), None);
}
