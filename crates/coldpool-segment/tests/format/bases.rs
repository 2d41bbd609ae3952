//! Properties of bases, and of the segments that refer to them.

use std::sync::Arc;

use coldpool_segment::{
    Base, BaseCodec, BaseError, BaseMatcher, EncodingSet, Fingerprint, PAGE_SIZE, Page, PageComparator,
    PageIndex, PageReader, ReadError, SegmentId, get_max_segment_size, read_base_ids, read_page_sizes,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use twox_hash::XxHash3_64;

use crate::support::{
    DOMAIN_ID, IDENTITY, PinnedSegment, TIERS, Tier, build_base, encode_segment, open_base,
    read_segment_with_bases,
};

const PAGES_PER_BASE: u64 = 6;

/// A table of kernel addresses for an even `seed`, and random bytes for an odd one. Each `guest` has its own
/// randomization offset, and guest 0 is the one in the bases.
pub fn make_page(seed: u64, guest: u64) -> Page {
    let make_word = |index: usize| match XxHash3_64::oneshot_with_seed(seed, &index.to_le_bytes()) {
        random if seed.is_multiple_of(2) => 0xffff_8880_0000_0000 + (guest << 21) + random % (1 << 28),
        random => random ^ if index.is_multiple_of(100) { guest } else { 0 },
    };
    zerocopy::transmute!(std::array::from_fn::<_, { PAGE_SIZE / 8 }, _>(
        |index| make_word(index).to_le_bytes()
    ))
}

fn make_base_pages(base_index: u64) -> Vec<Page> {
    (0..PAGES_PER_BASE).map(|index| make_page(base_index * PAGES_PER_BASE + index, 0)).collect()
}

pub fn make_bases() -> [Arc<Base>; 2] {
    [(0, BaseCodec::Lz4), (1, BaseCodec::Zstd)]
        .map(|(base_index, codec)| open_base(&build_base(codec, &make_base_pages(base_index))).unwrap())
}

/// Pages that equal or resemble one of either base, and unrelated ones.
fn generate_pages() -> impl Strategy<Value = Vec<Page>> {
    let parameters = vec((0..3 * PAGES_PER_BASE, 0..3u64), 1..40);
    parameters
        .prop_map(|parameters| parameters.into_iter().map(|(seed, guest)| make_page(seed, guest)).collect())
}

fn read_all_pages(segment: &[u8], bases: &[Arc<Base>]) -> Vec<Page> {
    read_segment_with_bases(segment, bases).unwrap().into_iter().flatten().collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn pages_read_back_in_any_order_with_the_listed_bases(
        tier in select(TIERS),
        pages in generate_pages(),
        order in vec(any::<Index>(), 1..60),
    ) {
        let bases = make_bases();
        let bytes = encode_segment(IDENTITY, tier, &bases, &pages);
        prop_assert!(bytes.len() <= get_max_segment_size(pages.len()));
        let (segment, header) = PinnedSegment::open(&bytes, &bases)?;
        let mut reader = PageReader::default();
        for index in order.iter().map(|index| index.index(pages.len())) {
            prop_assert!(reader.read_page(&segment, &header, PageIndex::from_usize(index))? == &pages[index]);
        }
    }

    #[test]
    fn a_client_without_the_encoding_needs_no_base(bits in 0..8u32) {
        let fingerprints: Vec<_> = make_base_pages(0).iter().map(Fingerprint::compute).collect();
        let mut matcher = BaseMatcher::new(EncodingSet(bits | EncodingSet::REQUIRED.0), &make_bases());
        prop_assert!(matcher.find_equal_pages(&fingerprints).iter().all(Option::is_none));
    }

    #[test]
    fn comparator_finds_exactly_the_equal_pages(
        tiers in [select(TIERS), select(TIERS)],
        first in generate_pages(),
        second in generate_pages(),
    ) {
        let (bases, second_id) = (make_bases(), SegmentId(2));
        let first_bytes = encode_segment(IDENTITY, tiers[0], &bases, &first);
        let second_bytes = encode_segment((second_id, DOMAIN_ID), tiers[1], &bases, &second);
        let (first_segment, first_header) = PinnedSegment::open(&first_bytes, &bases)?;
        let (second_segment, second_header) = PinnedSegment::open_with_id(&second_bytes, second_id, &bases)?;
        let segments = [(&first_segment, &first_header), (&second_segment, &second_header)];
        let mut comparator = PageComparator::new()?;
        for (first_page, first_index) in first.iter().zip((0..).map(PageIndex)) {
            for (second_page, second_index) in second.iter().zip((0..).map(PageIndex)) {
                let is_equal = comparator.are_pages_equal(segments, [first_index, second_index])?;
                prop_assert_eq!(is_equal, first_page == second_page);
            }
        }
    }

    #[test]
    fn a_damaged_base_gives_an_error_or_the_original_page_and_is_not_offered(
        tier in select(TIERS),
        codec in select(&BaseCodec::ALL),
        pages in generate_pages(),
        changes in vec((any::<Index>(), any::<bool>(), 1..=u8::MAX), 1..4),
    ) {
        let mut bytes = build_base(codec, &make_base_pages(0));
        let base = open_base(&bytes)?;
        let table_offset = bytes.len() - base.get_header().get_table_bytes();
        let segment = encode_segment(IDENTITY, tier, &[base], &pages);
        for (index, is_in_tables, mask) in changes {
            let range = if is_in_tables { table_offset..bytes.len() } else { 64..table_offset };
            bytes[range.start + index.index(range.len())] ^= mask;
        }
        let bases = [open_base(&bytes)?];
        for (result, expected) in read_segment_with_bases(&segment, &bases)?.into_iter().zip(&pages) {
            let is_damaged = matches!(result, Err(ReadError::Base(BaseError::Page { .. })));
            prop_assert!(is_damaged || result? == *expected);
        }
        let new_segment = encode_segment(IDENTITY, tier, &bases, &pages);
        prop_assert!(read_all_pages(&new_segment, &bases) == pages);
    }

    #[test]
    fn any_changed_byte_is_detected_and_never_causes_a_wrong_page(
        tier in select(TIERS),
        codec in select(&BaseCodec::ALL),
        offset in prop_oneof![0..64usize, any::<usize>()],
        mask in 1..=u8::MAX,
    ) {
        let pages = make_base_pages(0);
        let mut bytes = build_base(codec, &pages);
        let length = bytes.len();
        bytes[offset % length] ^= mask;
        if let Ok(base) = open_base(&bytes) {
            prop_assert!(matches!(base.verify_digest(), Err(BaseError::Digest)));
            let bases = [base];
            let segment = encode_segment(IDENTITY, tier, &bases, &pages);
            prop_assert!(read_all_pages(&segment, &bases) == pages);
        }
    }

    #[test]
    fn a_base_of_another_length_is_rejected(length in prop_oneof![8..64usize, 64..50_000usize]) {
        let mut bytes = build_base(BaseCodec::Lz4, &make_base_pages(0));
        prop_assume!(length != bytes.len());
        bytes.resize(length, 0);
        let is_rejected = matches!(open_base(&bytes), Err(BaseError::Size { .. }));
        prop_assert!(is_rejected);
    }
}

#[test]
fn an_equal_page_costs_a_reference_and_a_relocated_page_a_small_delta() {
    let bases = make_bases();
    for (tier, guest, max_bytes) in
        [(Tier::Blocks, 0, 2 + 2 * 8 + 8 * 4), (Tier::Lz4, 0, 8 * 7), (Tier::Dense, 1, 300)]
    {
        // A dense encoder searches only one of its bases for most pages.
        let (seeds, bases) =
            if tier == Tier::Dense { (0..PAGES_PER_BASE, &bases[..1]) } else { (2..10, &bases[..]) };
        let pages: Vec<Page> = seeds.map(|seed| make_page(seed, guest)).collect();
        let bytes = encode_segment(IDENTITY, tier, bases, &pages);
        let (segment, header) = PinnedSegment::open(&bytes, bases).unwrap();
        let stored_bytes: u16 = read_page_sizes(&segment, &header).unwrap().iter().sum();
        assert!(stored_bytes <= max_bytes, "{tier:?}: {stored_bytes} bytes");
    }
}

#[test]
fn a_segment_lists_exactly_the_bases_that_it_needs() {
    let bases = make_bases();
    let pages = [make_page(PAGES_PER_BASE, 0), make_page(PAGES_PER_BASE, 1), make_page(100, 0)];
    let bytes = encode_segment(IDENTITY, Tier::Dense, &bases, &pages);
    let (segment, header) = PinnedSegment::open(&bytes, &bases[..1]).unwrap();
    assert_eq!(read_base_ids(&segment, &header).unwrap(), [bases[1].get_id()]);

    let mut reader = PageReader::default();
    for index in [PageIndex(0), PageIndex(1)] {
        assert!(matches!(reader.read_page(&segment, &header, index), Err(ReadError::MissingBase(_))));
        let result = PageComparator::new().unwrap().are_pages_equal([(&segment, &header); 2], [index; 2]);
        assert!(matches!(result, Err(ReadError::MissingBase(_))));
    }
    assert_eq!(reader.read_page(&segment, &header, PageIndex(2)).unwrap(), &pages[2]);
}

#[test]
fn header_errors_name_their_cause() {
    let mut bytes = build_base(BaseCodec::Lz4, &make_base_pages(0));
    bytes[10] = 2;
    assert!(matches!(open_base(&bytes), Err(BaseError::Codec(2))));
    bytes[8] = 2;
    assert!(matches!(open_base(&bytes), Err(BaseError::Version(2))));
    let segment = encode_segment(IDENTITY, Tier::Lz4, &[], &make_base_pages(0));
    for other_file in [&segment[..], &[], b"text"] {
        assert!(matches!(open_base(other_file), Err(BaseError::Magic)));
    }
}

#[test]
fn a_base_with_the_other_codec_in_its_header_is_not_offered() {
    let pages: [Page; 1] = [std::array::from_fn(|offset| b"compressible"[offset % 12])];
    for codec in BaseCodec::ALL {
        let mut bytes = build_base(codec, &pages);
        bytes[10] ^= 1;
        let bases = [open_base(&bytes).unwrap()];
        let segment = encode_segment(IDENTITY, Tier::Lz4, &bases, &pages);
        assert!(read_all_pages(&segment, &[]) == pages);
    }
}
