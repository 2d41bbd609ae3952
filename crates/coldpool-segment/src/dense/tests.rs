use std::collections::HashSet;

use proptest::prelude::*;
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

use super::*;
use crate::test_pages::*;
use crate::{PAGE_SIZE, Page};

fn make_sample_page(kind: u64, seed: u64) -> Page {
    match kind % 9 {
        0 => make_random_page(seed),
        1 => make_record_page(seed, 0),
        2 => make_record_page(seed, 9),
        3 => make_code_page(seed),
        4 => make_linked_page(seed),
        5 => make_array_page(seed),
        // Small alphabets give the most sequences, and symbols that no model expects.
        6 => make_random_page(seed).map(|byte| byte % (2 << seed)),
        7 => make_page(|index| [0, 0, generate_word(seed, index).to_le_bytes()[0]]),
        _ => make_relocated_page(seed % 2, seed),
    }
}

/// Pages of every kind with few seeds, so that they resemble each other, shifted and partly overwritten.
fn generate_page() -> impl Strategy<Value = Page> {
    let edits = prop::collection::vec((0..PAGE_SIZE, 0..300_usize, any::<u8>()), 0..8);
    (0..9_u64, 0..3_u64, prop_oneof![Just(0), 0..PAGE_SIZE], edits).prop_map(|(kind, seed, shift, edits)| {
        let mut page = make_sample_page(kind, seed);
        page.rotate_left(shift);
        for (offset, length, byte) in edits {
            page[offset..PAGE_SIZE.min(offset + length)].fill(byte);
        }
        page
    })
}

/// Returns the length of the payload, after checking that it decodes to `page`.
fn check_round_trip(page: &Page, references: &[&Page]) -> Option<usize> {
    let mut payload = vec![0xaa];
    if !PayloadEncoder::new().encode(page, references, &mut payload) {
        assert_eq!(payload, [0xaa]);
        return None;
    }
    let mut decoded_page = [0x55; PAGE_SIZE];
    PayloadDecoder::new().unwrap().decode(&payload[1..], references, &mut decoded_page).unwrap();
    assert!(decoded_page == *page && payload[0] == 0xaa && payload.len() < PAGE_SIZE);
    Some(payload.len() - 1)
}

/// Returns the references and payload length of each page, after checking its round trip and its closure.
fn check_run(pages: &[Page], page_capacity: usize) -> Vec<(References, usize)> {
    let (mut encoder, mut decoder) = (DenseEncoder::new(&[], page_capacity), PayloadDecoder::new().unwrap());
    let (mut segments, mut default_segment) = (Vec::new(), 0);
    let mut closures: Vec<HashSet<usize>> = Vec::new();
    let encode_page = |(index, page): (usize, &Page)| {
        let mut read_earlier = |earlier: PageIndex, output: &mut Page| {
            *output = pages[..index][earlier.to_usize()];
            true
        };
        let mut payload = Vec::new();
        // Three segments are open at a time.
        if index % 100 == 99 {
            default_segment += 1;
            u16::checked_sub(default_segment, 3).inspect(|segment| encoder.close_segment(*segment));
        }
        let EncodedRecord { segment, references } = encoder.encode_page(
            PageIndex::from_usize(index),
            page,
            default_segment,
            &mut read_earlier,
            &mut payload,
        );
        assert!(default_segment - segment < 3);
        segments.push(segment);
        let (mut closure, mut reference_pages) = (HashSet::from([index]), Vec::new());
        for reference in references.iter().flatten() {
            let Reference::Segment(earlier) = reference else { panic!("the run has no base") };
            assert_eq!(segments[earlier.to_usize()], segment);
            closure.extend(&closures[earlier.to_usize()]);
            reference_pages.push(&pages[earlier.to_usize()]);
        }
        assert!(closure.len() <= MAX_DECODED_RECORDS);
        closures.push(closure);
        let Some(references) = references else { return (References::new(), PAGE_SIZE) };
        let mut decoded_page = [0; PAGE_SIZE];
        decoder.decode(&payload, &reference_pages, &mut decoded_page).unwrap();
        assert!(decoded_page == *page);
        (references, payload.len())
    };
    pages.iter().enumerate().map(encode_page).collect()
}

/// Stored records depend on every entry, and the fixtures use only a few models.
#[test]
fn the_decoding_tables_never_change() {
    assert_eq!(XxHash3_64::oneshot(models::get_decoding_models().as_bytes()), 2_140_093_849_888_751_932);
}

#[test]
fn a_random_page_is_stored_raw() {
    assert_eq!(check_round_trip(&make_random_page(1), &[]), None);
}

#[test]
fn each_filter_shrinks_its_kind_of_page() {
    assert!(check_round_trip(&make_code_page(1), &[]).unwrap() < 600);
    assert!(check_round_trip(&make_linked_page(1), &[]).unwrap() < 300);
    assert!(
        check_round_trip(&make_page(|index| (index % 3 * 7919 + index * 40).to_le_bytes()), &[]).unwrap()
            < 100
    );
    assert!(check_round_trip(&make_relocated_page(1, 1), &[&make_relocated_page(1, 2)]).unwrap() < 50);
}

#[test]
fn a_page_made_of_three_distant_pages_follows_them_into_their_segment() {
    let mut pages: Vec<Page> = (0..250).map(make_random_page).collect();
    let page = [&pages[7][5..1500], &pages[50][1001..2400], &pages[90][2000..]].concat();
    pages.push(*page.first_chunk().unwrap());
    let (references, length) = check_run(&pages, pages.len()).pop().unwrap();
    for index in [7, 50, 90] {
        assert!(references.contains(&Reference::Segment(PageIndex(index))), "{references:?}");
    }
    assert!(length < 60, "{length}");
}

#[test]
fn a_chain_of_similar_pages_has_bounded_closures() {
    let mut page = make_random_page(0);
    let edit_page = |seed| {
        page.rotate_left(400);
        page[..400].copy_from_slice(&make_random_page(seed)[..400]);
        page
    };
    let pages: Vec<Page> = (1..400).map(edit_page).collect();
    for page_capacity in [0, 10, pages.len()] {
        let total_length: usize = check_run(&pages, page_capacity).iter().map(|(_, length)| length).sum();
        assert!(total_length < pages.len() * PAGE_SIZE / 3, "{total_length}");
    }
}

#[test]
fn an_unreadable_page_is_not_a_reference() {
    let mut encoder = DenseEncoder::new(&[], 1000);
    let mut encode_page = |index, seed| {
        encoder
            .encode_page(PageIndex(index), &make_random_page(seed), 0, &mut |_, _| false, &mut Vec::new())
            .references
    };
    (0..500).for_each(|index| assert_eq!(encode_page(index, index.into()), None));
    assert_eq!(encode_page(500, 0), None);
}

proptest! {
    #[test]
    fn a_payload_decodes_to_its_page(
        page in generate_page(),
        references in prop::collection::vec(generate_page(), 0..=MAX_REFERENCES),
    ) {
        check_round_trip(&page, &references.iter().collect::<Vec<_>>());
    }

    #[test]
    fn a_run_decodes_to_its_pages(pages in prop::collection::vec(generate_page(), 1..40), capacity in 0..50_usize) {
        check_run(&pages, capacity);
    }

    #[test]
    fn arbitrary_bytes_do_not_make_the_decoder_panic(
        payload in prop::collection::vec(any::<u8>(), 0..5000),
        reference_count in 0..=MAX_REFERENCES + 1,
    ) {
        let references = vec![&[7; PAGE_SIZE]; reference_count];
        let result = PayloadDecoder::new().unwrap().decode(&payload, &references, &mut [0; PAGE_SIZE]);
        prop_assert!(result.is_none() || (payload.len() <= PAGE_SIZE && reference_count <= MAX_REFERENCES));
    }

    /// The result must not depend on what the decoder held before, which may be another page.
    #[test]
    fn a_damaged_payload_decodes_alike_in_a_used_and_a_new_decoder(
        page in generate_page(),
        references in prop::collection::vec(generate_page(), 0..=MAX_REFERENCES),
        edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
        kept_count in 0..=MAX_REFERENCES,
    ) {
        let (references, mut payload) = (references.iter().collect::<Vec<_>>(), Vec::new());
        let (mut used_decoder, mut output) = (PayloadDecoder::new().unwrap(), [0; PAGE_SIZE]);
        prop_assume!(PayloadEncoder::new().encode(&page, &references, &mut payload));
        used_decoder.decode(&payload, &references, &mut output).unwrap();
        for (index, byte) in edits {
            *index.get_mut(&mut payload) = byte;
        }
        let references = &references[..references.len().min(kept_count)];
        let mut decode = |decoder: &mut PayloadDecoder| decoder.decode(&payload, references, &mut output).map(|()| output);
        prop_assert!(decode(&mut used_decoder) == decode(&mut PayloadDecoder::new().unwrap()));
    }
}
