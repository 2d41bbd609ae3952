//! Round trips, the gain of each filter, the stored format, and malformed input.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::filtered::{CALLS, HEX_FLAG, PAGE_DELTA, PLAIN, POINTERS, STRIDE_DELTA, Streams, decode_pages};
use super::hex::MARKER;
use super::*;
use crate::PAGE_SIZE;
use crate::test_pages::*;

const PROFILES: [CompressionProfile; 2] = [CompressionProfile::Fast, CompressionProfile::Dense];

/// Encodes `pages`, checks that they decode, and returns the block.
fn encode_and_verify(encoder: &mut BlockEncoder, pages: &[Page]) -> (Encoding, Vec<u8>) {
    let (encoding, bytes) = encoder.encode_block(pages);
    assert!(bytes.len() <= size_of_val(pages));
    assert!(decode_block(encoding, &bytes, pages.len()).unwrap() == pages, "{encoding:?} changed the pages");
    (encoding, bytes.to_vec())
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

/// Byte strings that a filter treats specially.
fn generate_patch() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![
        vec(any::<u8>(), 1..16),
        vec(select(&b"0123456789abcdef"[..]), 12..40),
        vec(select(&b"0123456789abcdef"[..]), 500..1100),
        vec(select(&b"/09:`afgAF"[..]), 1..40),
        vec(select(&[MARKER, 0, 0xe8, 0xff][..]), 1..40),
        (-4100..4100).prop_map(|distance| pointers::TAG.wrapping_add_signed(distance).to_le_bytes().to_vec()),
    ]
}

fn generate_page() -> impl Strategy<Value = Page> {
    let page = prop_oneof![
        select(&[0, b'a', MARKER, 0xe8][..]).prop_map(|byte| [byte; PAGE_SIZE]),
        (0..4u64).prop_map(make_random_page),
        (0..4u64, 0..9usize).prop_map(|(seed, header_length)| make_record_page(seed, header_length)),
        any::<u64>().prop_map(make_code_page),
        any::<u64>().prop_map(make_linked_page),
        any::<u64>().prop_map(make_array_page),
        (0..2u64, any::<u64>()).prop_map(|(seed, guest)| make_relocated_page(seed, guest)),
    ];
    let offset = prop_oneof![0..8usize, 0..PAGE_SIZE, PAGE_SIZE - 24..PAGE_SIZE];
    (page, vec((offset, generate_patch()), 0..6)).prop_map(|(mut page, patches)| {
        for (offset, patch) in patches {
            page[offset..].iter_mut().zip(patch).for_each(|(byte, value)| *byte = value);
        }
        page
    })
}

fn generate_block(max_page_count: usize) -> impl Strategy<Value = Vec<Page>> {
    // Boxing keeps the strategy's copies of each page off the stack.
    vec(generate_page().boxed(), 1..=max_page_count)
}

proptest! {
    #[test]
    fn blocks_round_trip_in_an_allowed_encoding(
        blocks in vec(generate_block(MAX_BLOCK_PAGES), 2),
        profile in select(&PROFILES[..]),
        allowed in select(&[EncodingSet::REQUIRED, EncodingSet::SUPPORTED, EncodingSet(u32::MAX)][..]),
    ) {
        let mut encoder = BlockEncoder::new(profile, allowed);
        for pages in blocks {
            prop_assert!(allowed.contains(encode_and_verify(&mut encoder, &pages).0));
        }
    }

    #[test]
    fn a_block_with_a_wrong_length_or_page_count_is_an_error(pages in generate_block(4), cut: Index) {
        let mut encoder = BlockEncoder::new(CompressionProfile::Dense, EncodingSet::SUPPORTED);
        let (encoding, bytes) = encode_and_verify(&mut encoder, &pages);
        prop_assert!(decode_block(encoding, &bytes[..cut.index(bytes.len())], pages.len()).is_err());
        prop_assert!(decode_block(encoding, &[&bytes[..], &[0]].concat(), pages.len()).is_err());
        for page_count in [pages.len() - 1, pages.len() + 1, MAX_BLOCK_PAGES + 1] {
            prop_assert!(decode_block(encoding, &bytes, page_count).is_err());
        }
    }

    #[test]
    fn a_corrupt_block_does_not_affect_the_next_one(
        pages in generate_block(4),
        changes in vec(any::<(Index, u8)>(), 1..4),
    ) {
        let mut encoder = BlockEncoder::new(CompressionProfile::Dense, EncodingSet::SUPPORTED);
        let (encoding, bytes) = encoder.encode_block(&pages);
        let mut corrupt_bytes = bytes.to_vec();
        changes.into_iter().for_each(|(index, value)| *index.get_mut(&mut corrupt_bytes) = value);
        let mut decoder = BlockDecoder::default();
                for claimed_encoding in [Encoding::Raw, Encoding::Zstd, Encoding::Filtered] {
            // Either result is valid: the block checksum detects the changes that still decode.
                        let is_loaded = decoder.load_block(claimed_encoding, &corrupt_bytes, pages.len()).is_ok();
            let result = decode_all_pages(&mut decoder);
            prop_assert!(is_loaded || result?.is_empty());
        }
        decoder.load_block(encoding, &bytes, pages.len())?;
        prop_assert!(decode_all_pages(&mut decoder)? == pages);
    }

    #[test]
    fn pages_of_successive_blocks_decode_in_any_order(
        blocks in vec((generate_block(8), vec(0..9usize, 1..12)), 2),
    ) {
        let mut encoder = BlockEncoder::new(CompressionProfile::Dense, EncodingSet::SUPPORTED);
        let mut decoder = BlockDecoder::default();
        for (pages, indexes) in blocks {
            let (encoding, bytes) = encoder.encode_block(&pages);
            decoder.load_block(encoding, &bytes, pages.len())?;
            for index in indexes {
                prop_assert!(decoder.decode_page(index)? == pages.get(index), "page {index} differs");
            }
        }
    }


    /// zstd rejects most corrupt frames, so this test corrupts what a valid frame can carry.
    #[test]
    fn corrupt_streams_fail_or_overwrite_every_output_byte(
        pages in generate_block(3),
        changes in vec((prop_oneof![0..8usize, any::<usize>()], prop_oneof![0..5u8, Just(MARKER), any::<u8>()]), 1..4),
    ) {
        let mut streams = Streams::new(pages.len());
        streams.encode_pages(&pages);
        let length = streams.main.len();
        changes.into_iter().for_each(|(offset, value)| streams.main[offset % length] = value);
        let mut decoded = vec![[0x55; PAGE_SIZE]; pages.len()];
        let result = decode_pages(&mut [&streams.main, &streams.hex], &mut decoded, 0..pages.len()).map(|()| decoded);
        prop_assert!(result == decode_streams(&streams.main, &streams.hex, pages.len()));
    }
}

#[test]
fn each_filter_shrinks_its_kind_of_page() {
    type PageGenerator = fn(u64) -> Page;
    let cases: [(u8, PageGenerator); 5] = [
        (PLAIN | HEX_FLAG, |seed| make_record_page(seed, 0)),
        (CALLS, make_code_page),
        (POINTERS, make_linked_page),
        (STRIDE_DELTA, make_array_page),
        (PLAIN, |guest| make_relocated_page(0, guest)),
    ];
    let profile = CompressionProfile::Dense;
    for (first_tag, make_page) in cases {
        let pages: Vec<Page> = (0..8).map(make_page).collect();
        let mut streams = Streams::new(pages.len());
        streams.encode_pages(&pages);
        assert_eq!(streams.main[0], first_tag);
        let [plain_size, filtered_size] = [EncodingSet::REQUIRED, EncodingSet::SUPPORTED]
            .map(|allowed| encode_and_verify(&mut BlockEncoder::new(profile, allowed), &pages).1.len());
        assert!(
            filtered_size < plain_size * 95 / 100,
            "tag {first_tag}: {filtered_size} of {plain_size} bytes"
        );
    }
}

#[test]
fn incompressible_pages_are_stored_raw() {
    let pages: Vec<Page> = (0..8).map(make_random_page).collect();
    for profile in PROFILES {
        let mut encoder = BlockEncoder::new(profile, EncodingSet::SUPPORTED);
        assert_eq!(encode_and_verify(&mut encoder, &pages).0, Encoding::Raw);
        assert_eq!(encode_and_verify(&mut encoder, &[[1; PAGE_SIZE]]).0, Encoding::Zstd);
    }
}

#[test]
fn pages_round_trip_on_both_sides_of_the_difference_limit() {
    let mut encoder = BlockEncoder::new(CompressionProfile::Dense, EncodingSet::SUPPORTED);
    for difference_count in 250..260 {
        let make_word = |index| generate_word(0, index).wrapping_add(index % (difference_count + 1));
        let pages = [make_random_page(0), make_page(|index| make_word(index).to_le_bytes())];
        let is_delta = encode_and_verify(&mut encoder, &pages).0 == Encoding::Filtered;
        assert_eq!(is_delta, difference_count <= 254);
    }
}

#[test]
fn encoders_stay_within_their_declared_memory() {
    for profile in PROFILES {
        let mut encoder = BlockEncoder::new(profile, EncodingSet::SUPPORTED);
        for page_count in 1..=profile.get_pages_per_block() {
            encoder.encode_block(&vec![make_record_page(0, 0); page_count]);
            encoder.encode_block(&vec![[b'a'; PAGE_SIZE]; page_count]);
            encoder.encode_block(&vec![[0; PAGE_SIZE]; page_count]);
        }
        let encoder = encoder.inner_encoder;
        let buffers = [&encoder.streams.main, &encoder.streams.hex, &encoder.output];
        let size = encoder.context.sizeof() + buffers.map(Vec::capacity).iter().sum::<usize>();
        assert!(size <= profile.get_encoder_memory_bytes(), "{profile:?}: {size} bytes");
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
