//! Properties that hold for every segment, however it was damaged.

use coldpool_segment::{
    DomainId, Encoding, Fingerprint, FormatError, GROUP_PAGES, HEADER_SIZE, PAGE_SIZE, Page, PageIndex,
    PageReader, ReadError, SegmentFormat, SegmentId, get_max_segment_size, read_header,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::support::{
    DOMAIN_ID, IDENTITY, SEGMENT_ID, SegmentBuilder, TIERS, Tier, encode_segment, list_encodings,
    read_segment,
};

/// Pages that repeat a random prefix, so that they range from uniform to incompressible.
fn generate_pages() -> impl Strategy<Value = Vec<Page>> {
    let page = (any::<u64>(), select(&[1, 8, 100, 1000, PAGE_SIZE])).prop_map(|(seed, period)| {
        std::array::from_fn(|offset| {
            twox_hash::XxHash3_64::oneshot_with_seed(seed, &(offset % period).to_le_bytes()).to_le_bytes()[0]
        })
    });
    vec(page.prop_map(Box::new), 1..40).prop_map(|pages| pages.into_iter().map(|page| *page).collect())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn pages_read_back_in_any_order(
        tier in select(TIERS),
        pages in generate_pages(),
        order in vec(any::<Index>(), 1..60),
    ) {
        let segment = encode_segment(IDENTITY, tier, &[], &pages);
        prop_assert!(segment.len() <= get_max_segment_size(pages.len()));
        let header = read_header(&segment[..], segment.len(), SEGMENT_ID, DOMAIN_ID)?;
        let mut reader = PageReader::default();
        for index in order.iter().map(|index| index.index(pages.len() + 40)) {
            match (reader.read_page(&segment[..], &header, PageIndex::from_usize(index)), pages.get(index)) {
                (Ok(actual), Some(expected)) => prop_assert!(actual == expected, "page {index} differs"),
                (Err(ReadError::MissingPage(_)), None) => {}
                (result, _) => prop_assert!(false, "page {index} of {}: {:?}", pages.len(), result.err()),
            }
        }
    }

    #[test]
    fn encoded_pages_are_equal_only_at_the_same_index_of_equal_blocks(
        pages in generate_pages(),
        indexes in vec((any::<Index>(), any::<Index>()), 1..60),
    ) {
        let pages_per_block = GROUP_PAGES;
        let pages = [&pages[..pages.len() / pages_per_block * pages_per_block], &pages].concat();
        let segment = encode_segment(IDENTITY, Tier::Blocks, &[], &pages);
        let header = read_header(&segment[..], segment.len(), SEGMENT_ID, DOMAIN_ID)?;
        let (mut first_reader, mut second_reader) = (PageReader::default(), PageReader::default());
        let blocks: Vec<_> = pages.chunks(pages_per_block).collect();
        let locate_page = |index: PageIndex| {
            (index.to_usize() % pages_per_block, blocks[index.to_usize() / pages_per_block])
        };
        for (first, second) in indexes {
            let [first, second] = [first, second].map(|index| PageIndex::from_usize(index.index(pages.len())));
            let is_equal = first_reader.read_encoded_page(&segment[..], &header, first)?
                == second_reader.read_encoded_page(&segment[..], &header, second)?;
            prop_assert_eq!(is_equal, locate_page(first) == locate_page(second));
            prop_assert!(first_reader.read_page(&segment[..], &header, first)? == &pages[first.to_usize()]);
        }
        let result = first_reader.read_encoded_page(&segment[..], &header, PageIndex::from_usize(pages.len()));
        prop_assert!(matches!(result, Err(ReadError::MissingPage(_))));
    }

    #[test]
    fn damage_after_validation_gives_an_error_or_the_original_page(
        tier in select(TIERS),
        pages in generate_pages(),
        changes in vec((any::<Index>(), any::<bool>(), 1..=u8::MAX), 1..4),
    ) {
        let mut segment = encode_segment(IDENTITY, tier, &[], &pages);
        let header = read_header(&segment[..], segment.len(), SEGMENT_ID, DOMAIN_ID)?;
        let table = header.get_entry_offset(0)..header.get_fingerprint_range().start;
        for (index, is_in_table, mask) in changes {
            let range = if is_in_table { table.clone() } else { HEADER_SIZE..table.start };
            segment[range.start + index.index(range.len())] ^= mask;
        }
        for (index, result) in read_segment(&segment)?.into_iter().enumerate() {
            prop_assert!(result.is_err() || result.ok().as_ref() == pages.get(index), "page {index} differs");
        }
    }

    #[test]
    fn damaged_header_never_causes_a_panic(tier in select(TIERS), pages in generate_pages(), changes in vec((0..HEADER_SIZE, any::<u8>()), 1..4)) {
        let mut segment = encode_segment(IDENTITY, tier, &[], &pages);
        for (offset, value) in changes {
            segment[offset] = value;
        }
        // A changed geometry renumbers the pages, but the checksums admit no other content.
        for page in read_segment(&segment).into_iter().flatten().flatten() {
            prop_assert!(pages.contains(&page));
        }
    }

    #[test]
    fn segment_of_another_length_is_rejected(tier in select(TIERS), pages in generate_pages(), length: Index) {
        let mut segment = encode_segment(IDENTITY, tier, &[], &pages);
        let length = length.index(2 * segment.len());
        prop_assume!(length != segment.len());
        segment.resize(length, 0);
        let is_rejected =
            matches!(read_segment(&segment), Err(ReadError::Io(_) | ReadError::Format(FormatError::Size { .. })));
        prop_assert!(is_rejected);
    }

    #[test]
    fn arbitrary_block_with_a_valid_checksum_does_not_spoil_the_next_block(
        encoding in select(list_encodings()),
        bytes in vec(any::<u8>(), 0..200),
        page_count in 0..=GROUP_PAGES,
    ) {
        let page = [7; PAGE_SIZE];
        let mut builder = SegmentBuilder::new(SegmentFormat::Blocks);
        builder.add_block((encoding, &bytes), &vec![Fingerprint::UNUSED; page_count]);
        builder.add_block((Encoding::Zstd, &zstd::bulk::compress(&page, 1)?), &[Fingerprint::compute(&page)]);
        let results = read_segment(&builder.finish(IDENTITY, false))?;
        prop_assert!(results[GROUP_PAGES].as_ref().ok() == Some(&page));
    }
}

#[test]
fn header_errors_name_their_cause() {
    let segment = encode_segment(IDENTITY, Tier::Lz4, &[], &[[1; PAGE_SIZE]]);
    let get_error = |segment: &[u8], id, domain_id| match read_header(segment, segment.len(), id, domain_id) {
        Err(ReadError::Format(error)) => error,
        result => panic!("expected a format error, got {result:?}"),
    };
    let get_error_with_byte = |offset: usize, value| {
        let mut segment = segment.clone();
        segment[offset] = value;
        get_error(&segment, SEGMENT_ID, DOMAIN_ID)
    };
    assert_eq!(get_error_with_byte(0, b'X'), FormatError::Magic);
    assert_eq!(get_error_with_byte(8, 3), FormatError::Version(3));
    assert!(matches!(get_error_with_byte(8, 1), FormatError::Encodings(_)));
    assert!(matches!(get_error_with_byte(10, 0), FormatError::Geometry { pages_per_block: 0, .. }));
    assert!(matches!(get_error_with_byte(10, 255), FormatError::Geometry { pages_per_block: 255, .. }));
    assert!(matches!(get_error_with_byte(15, 0x80), FormatError::Encodings(_)));
    assert!(matches!(get_error_with_byte(43, 0xff), FormatError::Geometry { .. }));
    assert!(matches!(get_error(&segment, SEGMENT_ID, DomainId(1)), FormatError::Domain { .. }));
    assert!(matches!(get_error(&segment, SegmentId(1), DOMAIN_ID), FormatError::Identity { .. }));
}
