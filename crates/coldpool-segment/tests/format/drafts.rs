//! The segments that a VM writes itself.

use std::collections::HashSet;
use std::os::unix::fs::FileExt;

use coldpool_linux::memfd::create_memfd;
use coldpool_segment::{
    DraftEncoder, FastCodec, PAGE_SIZE, Page, PageIndex, PageReader, RecordKind, SegmentDraft, SegmentId,
    read_base_savings,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::bases::{make_bases, make_page};
use crate::support::{DOMAIN_ID, PinnedSegment};

/// Appends each step on the encoder that it names, and returns the segment with the index of each page.
fn write_segment(draft: SegmentDraft, steps: &[(usize, Vec<Page>)]) -> (SegmentId, Vec<u8>, Vec<PageIndex>) {
    let mut encoders = [(); 3].map(|()| DraftEncoder::new().unwrap());
    // The first has served another draft.
    let earlier_draft = create_draft(FastCodec::Zstd, true);
    earlier_draft
        .append_pages(&mut encoders[0], &[make_page(1, 0), make_page(2, 1)], &mut [PageIndex(0); 2])
        .unwrap();
    earlier_draft.seal(&mut encoders, DOMAIN_ID).unwrap();
    let (mut indexes, mut record_bytes) = (Vec::new(), 0);
    for (encoder_index, pages) in steps {
        let mut step_indexes = vec![PageIndex(0); pages.len()];
        record_bytes += draft.append_pages(&mut encoders[*encoder_index], pages, &mut step_indexes).unwrap();
        indexes.extend(step_indexes);
    }
    let max_size = draft.get_table_bytes() + record_bytes;
    let file = draft.seal(&mut encoders, DOMAIN_ID).unwrap();
    assert!(file.get_size() <= max_size);
    let mut bytes = vec![0; file.get_size()];
    file.get_file().read_exact_at(&mut bytes, 0).unwrap();
    (SegmentId(file.get_inode_number()), bytes, indexes)
}

fn create_draft(codec: FastCodec, may_deduplicate: bool) -> SegmentDraft {
    SegmentDraft::new(create_memfd("draft").unwrap(), codec, make_bases().into(), may_deduplicate)
}

proptest! {
    #[test]
    fn pages_of_interleaved_encoders_read_back_and_equal_ones_have_one_record(
        steps in vec((0..3usize, vec((0..40u64, 0..3u64), 0..40)), 1..8),
        codec in prop_oneof![Just(FastCodec::Lz4), Just(FastCodec::Zstd)],
        may_deduplicate: bool,
    ) {
        let make_pages = |seeds: Vec<_>| seeds.into_iter().map(|(seed, guest)| make_page(seed, guest)).collect();
        let steps: Vec<(usize, Vec<Page>)> = steps.into_iter().map(|(index, seeds)| (index, make_pages(seeds))).collect();
        let (id, bytes, indexes) = write_segment(create_draft(codec, may_deduplicate), &steps);
        let (bases, mut reader) = (make_bases(), PageReader::default());
        let (segment, header) = PinnedSegment::open_with_id(&bytes, id, &bases).unwrap();
        let pages: Vec<_> = steps.iter().flat_map(|(_, pages)| pages).collect();
        for (page, index) in pages.iter().zip(&indexes) {
            prop_assert!(reader.read_page(&segment, &header, *index).unwrap() == *page);
        }
        let record_count = if may_deduplicate { HashSet::<_>::from_iter(&pages).len() } else { pages.len() };
        prop_assert_eq!(HashSet::<_>::from_iter(indexes).len(), record_count);
    }
}

#[test]
fn pages_of_each_base_are_references_unless_deduplication_is_off() {
    // The last two are in no base.
    let pages: Vec<_> = [7, 9, 1, 3, 11, 5, 101, 103].map(|seed| make_page(seed, 0)).into();
    for (may_deduplicate, expected_count) in [(true, 6), (false, 0)] {
        let draft = create_draft(FastCodec::Lz4, may_deduplicate);
        let (id, bytes, indexes) = write_segment(draft, &[(0, pages.clone())]);
        let (bases, mut reader) = (make_bases(), PageReader::default());
        let (segment, header) = PinnedSegment::open_with_id(&bytes, id, &bases).unwrap();
        let is_reference = |index: &PageIndex| {
            reader.read_record(&segment, &header, *index).unwrap().kind == RecordKind::BasePage
        };
        assert_eq!(indexes.into_iter().filter(is_reference).count(), expected_count);
        let saved_bytes: usize = read_base_savings(&segment, &header).unwrap().into_iter().sum();
        assert_eq!(saved_bytes, expected_count * (PAGE_SIZE - 7));
    }
}
