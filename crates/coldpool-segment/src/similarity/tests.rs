//! Which pages end up in one block.

use proptest::prelude::*;

use super::*;
use crate::test_pages::*;
use crate::{PAGE_SIZE, Page};

fn summarize_page(page: &Page, owner: u64) -> PageSummary {
    PageSummary { sketch: Sketch::compute(page), owner }
}

proptest! {
    #[test]
    fn every_page_is_in_exactly_one_block(kinds in prop::collection::vec((0..4u8, 0..20u64, 0..3u64), 0..100)) {
        let summarize_kind = |(kind, seed, owner)| match kind {
            0 => summarize_page(&[0; PAGE_SIZE], owner),
            1 => summarize_page(&make_random_page(seed), owner),
            2 => summarize_page(&make_record_page(seed, 3), owner),
            _ => summarize_page(&make_relocated_page(seed % 2, seed), owner),
        };
        let pages: Vec<PageSummary> = kinds.into_iter().map(summarize_kind).collect();
        let blocks = arrange_pages(&pages);
        prop_assert!(blocks.is_sorted() && blocks.iter().all(|block| block.is_sorted()));
        prop_assert!(blocks.iter().all(|block| (1..=CompressionProfile::Dense.get_pages_per_block()).contains(&block.len())));
        let mut indexes = blocks.concat();
        indexes.sort_unstable();
        prop_assert!(indexes.into_iter().eq((0..).take(pages.len())));
    }
}

#[test]
fn relocated_copies_of_a_page_share_a_block() {
    let summarize_index =
        |index: u64| summarize_page(&make_relocated_page(index % 10, index / 10), index / 10);
    let pages: Vec<PageSummary> = (0..80).map(summarize_index).collect();
    let expected: Vec<Vec<u32>> =
        (0..10).map(|first_index| (first_index..80).step_by(10).collect()).collect();
    assert_eq!(arrange_pages(&pages), expected);
}

#[test]
fn the_same_records_at_other_offsets_share_a_block() {
    let summarize_index =
        |index: u64| summarize_page(&make_record_page(index % 100, usize::from(index >= 100) * 3), 0);
    let pages: Vec<PageSummary> = (0..200).map(summarize_index).collect();
    let count_pairs = |block: &Vec<u32>| block.iter().filter(|&index| block.contains(&(index + 100))).count();
    let pair_count: usize = arrange_pages(&pages).iter().map(count_pairs).sum();
    // Address order would join no pair. The features are a sample, and miss some.
    assert!(pair_count >= 60, "{pair_count} of 100 pairs");
}

#[test]
fn unrelated_pages_stay_in_address_order() {
    let pages: Vec<PageSummary> = (0..64).map(|seed| summarize_page(&make_array_page(seed), 0)).collect();
    let blocks = arrange_pages(&pages);
    assert!(blocks.len() <= 32 && blocks.concat().is_sorted(), "{blocks:?}");
}

#[test]
fn complex_pages_form_shorter_blocks() {
    let pages: Vec<PageSummary> = (0..60).map(|seed| summarize_page(&make_random_page(seed), 0)).collect();
    assert!(pages.iter().all(|page| page.sketch.get_complexity() > 4000));
    assert!(arrange_pages(&pages).iter().all(|block| block.len() <= 4));
}

#[test]
fn base_pages_fill_the_short_blocks_of_their_owner() {
    let summarize_index = |index: u64| match index {
        0 | 2 => summarize_page(&make_random_page(index), 0),
        _ => PageSummary { sketch: Sketch::default(), owner: index / 5 },
    };
    let pages: Vec<PageSummary> = (0..8).map(summarize_index).collect();
    assert_eq!(arrange_pages(&pages), [&[0, 1, 2, 3, 4][..], &[5, 6, 7]]);
}

#[test]
fn a_sketch_takes_32_bytes() {
    assert_eq!(size_of::<Sketch>(), 32);
}
