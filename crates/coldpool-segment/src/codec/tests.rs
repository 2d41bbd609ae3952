//! The stored format of blocks, and malformed input.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::filtered::{CALLS, HEX_FLAG, PAGE_DELTA, PLAIN, POINTERS, STRIDE_DELTA, decode_pages};
use super::hex::MARKER;
use super::*;
use crate::test_pages::*;
use crate::{DomainId, PAGE_SIZE, PageIndex, PageReader, SegmentId, read_header};

/// Blocks of release 0.3.0, each with three pages that favor one filter.
const FIXTURE: &[u8] = include_bytes!("../../../../tests/fixtures/segments/v1-all-filters.segment");
const FIXTURE_GENERATORS: [fn(u64) -> Page; 5] = [
    |seed| make_record_page(seed, 0),
    make_code_page,
    make_linked_page,
    make_array_page,
    |guest| make_relocated_page(0, guest),
];

/// Returns the bytes and the pages of a block of the fixture.
fn read_fixture_block(block_index: usize) -> (Vec<u8>, Vec<Page>) {
    let (id, domain_id) =
        (SegmentId(0x0102_0304_0506_0708), DomainId(0x1112_1314_1516_1718_2122_2324_2526_2728));
    let (header, mut reader) =
        (read_header(FIXTURE, FIXTURE.len(), id, domain_id).unwrap(), PageReader::default());
    let page = reader.read_encoded_page(FIXTURE, &header, PageIndex::from_usize(8 * block_index)).unwrap();
    assert_eq!(page.encoding, Encoding::Filtered);
    (page.block_bytes.to_vec(), (0..3).map(FIXTURE_GENERATORS[block_index]).collect())
}

fn generate_block() -> impl Strategy<Value = (Vec<u8>, Vec<Page>)> {
    (0..FIXTURE_GENERATORS.len()).prop_map(read_fixture_block)
}

fn decode_block(encoding: Encoding, bytes: &[u8], page_count: usize) -> Result<Vec<Page>, DecodeError> {
    let mut decoder = BlockDecoder::default();
    decoder.load_block(encoding, bytes, page_count)?;
    decode_all_pages(&mut decoder)
}

fn decode_all_pages(decoder: &mut BlockDecoder) -> Result<Vec<Page>, DecodeError> {
    (0..).map_while(|index| decoder.decode_page(index).map(Option::<&Page>::copied).transpose()).collect()
}

fn decode_streams(main: &[u8], hex: &[u8], page_count: usize) -> Option<Vec<Page>> {
    let mut pages = vec![[0xaa; PAGE_SIZE]; page_count];
    decode_pages(&mut [main, hex], &mut pages, 0..page_count).map(|()| pages)
}

proptest! {
    #[test]
    fn a_block_with_a_wrong_length_or_page_count_is_an_error((bytes, pages) in generate_block(), cut: Index) {
        let encoding = Encoding::Filtered;
        prop_assert!(decode_block(encoding, &bytes[..cut.index(bytes.len())], pages.len()).is_err());
        prop_assert!(decode_block(encoding, &[&bytes[..], &[0]].concat(), pages.len()).is_err());
        for page_count in [pages.len() - 1, pages.len() + 1, MAX_BLOCK_PAGES + 1] {
            prop_assert!(decode_block(encoding, &bytes, page_count).is_err());
        }
    }

    #[test]
    fn a_corrupt_block_does_not_affect_the_next_one(
        (bytes, pages) in generate_block(),
        changes in vec(any::<(Index, u8)>(), 1..4),
    ) {
        let mut corrupt_bytes = bytes.clone();
        changes.into_iter().for_each(|(index, value)| *index.get_mut(&mut corrupt_bytes) = value);
        let mut decoder = BlockDecoder::default();
        for claimed_encoding in [Encoding::Raw, Encoding::Zstd, Encoding::Filtered] {
            // Either result is valid: the block checksum detects the changes that still decode.
            let is_loaded = decoder.load_block(claimed_encoding, &corrupt_bytes, pages.len()).is_ok();
            let result = decode_all_pages(&mut decoder);
            prop_assert!(is_loaded || result?.is_empty());
        }
        decoder.load_block(Encoding::Filtered, &bytes, pages.len())?;
        prop_assert!(decode_all_pages(&mut decoder)? == pages);
    }

    #[test]
    fn pages_of_successive_blocks_decode_in_any_order(blocks in vec((generate_block(), vec(0..4usize, 1..12)), 2)) {
        let mut decoder = BlockDecoder::default();
        for ((bytes, pages), indexes) in blocks {
            decoder.load_block(Encoding::Filtered, &bytes, pages.len())?;
            for index in indexes {
                prop_assert!(decoder.decode_page(index)? == pages.get(index), "page {index} differs");
            }
        }
    }

    /// zstd rejects most corrupt frames, so this test corrupts what a valid frame can carry.
    #[test]
    fn corrupt_streams_fail_or_overwrite_every_output_byte(
        (bytes, pages) in generate_block(),
        changes in vec((prop_oneof![0..8usize, any::<usize>()], prop_oneof![0..5u8, Just(MARKER), any::<u8>()]), 1..4),
    ) {
        let mut decoder = BlockDecoder::default();
        decoder.load_block(Encoding::Filtered, &bytes, pages.len())?;
        let [mut main, hex] = decoder.stream_ranges.clone().map(|range| decoder.streams[range].to_vec());
        let length = main.len();
        changes.into_iter().for_each(|(offset, value)| main[offset % length] = value);
        let mut decoded = vec![[0x55; PAGE_SIZE]; pages.len()];
        let result = decode_pages(&mut [&main, &hex], &mut decoded, 0..pages.len()).map(|()| decoded);
        prop_assert!(result == decode_streams(&main, &hex, pages.len()));
    }
}

#[test]
fn incompressible_pages_are_stored_raw() {
    let mut encoder = BlockEncoder::default();
    for (pages, expected) in
        [((0..8).map(make_random_page).collect(), Encoding::Raw), (vec![[1; PAGE_SIZE]], Encoding::Zstd)]
    {
        let (encoding, bytes) = encoder.encode_block(&vec![None; pages.len()], &pages);
        assert!(encoding == expected && decode_block(encoding, bytes, pages.len()).unwrap() == pages);
    }
}

/// Returns `prefix`, extended with zeros to `length` bytes.
fn pad_bytes(prefix: &[u8], length: usize) -> Vec<u8> {
    [prefix, &vec![0; length - prefix.len()]].concat()
}

/// Segments outlive the build that wrote them, so the meaning of each record is fixed.
#[test]
fn records_decode_as_specified() {
    let main = [
        &[PLAIN | HEX_FLAG][..],
        &pad_bytes(&[b'x', 0xf5, 2, 0xf5, 0], PAGE_SIZE - 1),
        &[CALLS],
        &pad_bytes(&[0x90, 0xe8, 0x00, 0x10, 0x00, 0x00, 0xe8, 1, 2, 3, 4], PAGE_SIZE),
        &[POINTERS, 0x00, 0x50, 0x34, 0x12],
        &pad_bytes(&[0xff, 0x6f, 0x9d, 0x9d, 0x10, 0x80, 0x9d, 0x9d], PAGE_SIZE),
        &[PAGE_DELTA, 3],
        &pad_bytes(&[255, 0, 1], 512),
        &1u64.to_le_bytes(),
        &[STRIDE_DELTA, 2],
        &pad_bytes(&[255, 255, 1, 2], 512),
        &3u64.to_le_bytes(),
        &5u64.to_le_bytes(),
    ]
    .concat();
    let expected = [
        pad_bytes(b"x09af\xf5", PAGE_SIZE),
        pad_bytes(&[0x90, 0xe8, 0xff, 0xff, 0xff, 0xff, 0xe8, 1, 2, 3, 4], PAGE_SIZE),
        pad_bytes(&[0xff, 0x6f, 0x9d, 0x9d, 0x14, 0x50, 0x34, 0x12], PAGE_SIZE),
        pad_bytes(b"y09af\xf5\0\0\0\0\0\0\0\0\0\0\x01", PAGE_SIZE),
        [3, 5].into_iter().chain([6, 10].repeat(255)).flat_map(u64::to_le_bytes).collect(),
    ];
    let frames = [&main[..], &[0x09, 0xaf]].map(|stream| zstd::bulk::compress(stream, 1).unwrap());
    let pages = decode_block(Encoding::Filtered, &frames.concat(), expected.len()).unwrap();
    assert!(pages.as_flattened() == expected.concat());
    assert_eq!([PLAIN, CALLS, POINTERS, PAGE_DELTA, STRIDE_DELTA, HEX_FLAG], [0, 1, 2, 3, 4, 128]);
    assert_eq!(Encoding::from_code(2), Some(Encoding::Filtered));
}

#[test]
fn malformed_records_are_rejected() {
    let make_delta =
        |prefix: &[u8], difference_count: usize| pad_bytes(prefix, 2 + 512 + 8 * difference_count);
    let plain = pad_bytes(&[PLAIN], 1 + PAGE_SIZE);
    assert!(decode_streams(&make_delta(&[STRIDE_DELTA, 1, 255, 1], 1), &[], 1).is_some());
    let cases: [(&str, Vec<u8>, &[u8]); 11] = [
        ("unknown tag", pad_bytes(&[5], 1 + PAGE_SIZE), &[]),
        ("packed delta", make_delta(&[STRIDE_DELTA | HEX_FLAG, 1], 0), &[]),
        ("stride 0", make_delta(&[STRIDE_DELTA, 0], 0), &[]),
        ("distance 0", make_delta(&[PAGE_DELTA, 0], 0), &[]),
        ("distance before the block", make_delta(&[PAGE_DELTA, 1], 0), &[]),
        ("undefined code", make_delta(&[STRIDE_DELTA, 1, 255, 2], 1), &[]),
        ("255 differences", make_delta(&[&[STRIDE_DELTA, 1][..], &[255; 255]].concat(), 255), &[]),
        ("short hex stream", pad_bytes(&[HEX_FLAG, MARKER, 2], PAGE_SIZE - 1), &[0]),
        ("digits past the page", [pad_bytes(&[HEX_FLAG], PAGE_SIZE), vec![MARKER, 1]].concat(), &[0]),
        ("unused hex stream", plain.clone(), &[0]),
        ("unused main stream", [plain, vec![0]].concat(), &[]),
    ];
    for (name, main, hex) in cases {
        assert!(decode_streams(&main, hex, 1).is_none(), "{name}");
    }
}
