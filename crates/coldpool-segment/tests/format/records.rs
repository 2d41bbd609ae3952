//! The bounds of a read in version 2, and copies of records that refer to each other.

use std::cell::Cell;
use std::io;

use coldpool_segment::dense::PayloadEncoder;
use coldpool_segment::{
    CopySource, Fingerprint, MAX_DECODED_RECORDS, PAGE_SIZE, Page, PageComparator, PageIndex, PageReader,
    ReadError, Record, RecordCopier, RecordKind, Reference, Retention, SegmentFormat, SegmentId,
    SegmentSource, read_header, read_page_sizes,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use crate::bases::{make_bases, make_page};
use crate::support::{
    DOMAIN_ID, IDENTITY, PinnedSegment, SEGMENT_ID, SegmentBuilder, Tier, encode_segment, read_segment,
};

const TARGET_ID: SegmentId = SegmentId(2);

/// Page `n` of such a segment is coded against the pages `references[n]`, which need not be valid.
fn build_graph(id: SegmentId, references: &[Vec<u32>]) -> (Vec<u8>, Vec<Page>) {
    let pages: Vec<Page> = (0..references.len() as u64).map(|guest| make_page(101, guest)).collect();
    let (mut builder, mut encoder) = (SegmentBuilder::new(SegmentFormat::Records), PayloadEncoder::new());
    for (page, indexes) in pages.iter().zip(references) {
        let (others, mut payload): (Vec<_>, _) =
            (indexes.iter().map(|index| &pages[*index as usize]).collect(), Vec::new());
        let references = indexes.iter().map(|index| Reference::Segment(PageIndex(*index))).collect();
        let references = encoder.encode(page, &others, &mut payload).then_some(references);
        assert_eq!(references.is_some(), !indexes.is_empty());
        builder
            .add_record(&Record::from_dense_payload(page, references, &payload), Fingerprint::compute(page));
    }
    (builder.finish((id, DOMAIN_ID), true), pages)
}

fn list_chain_references(length: u32) -> Vec<Vec<u32>> {
    (0..length).map(|index| index.checked_sub(1).into_iter().collect()).collect()
}

/// Each page refers to up to three of the eight before it.
fn generate_graph() -> impl Strategy<Value = Vec<Vec<u32>>> {
    vec(vec(1..=8_u32, 0..=3), 1..80).prop_map(|lists| {
        let list_references = |(distances, index): (Vec<u32>, u32)| {
            distances.into_iter().filter_map(|distance| index.checked_sub(distance)).collect()
        };
        lists.into_iter().zip(0..).map(list_references).collect()
    })
}

fn count_closure(references: &[Vec<u32>], index: usize) -> usize {
    let mut is_member = vec![false; index + 1];
    is_member[index] = true;
    for member in (0..=index).rev() {
        if is_member[member] {
            references[member].iter().for_each(|other| is_member[*other as usize] = true);
        }
    }
    is_member.into_iter().filter(|is_member| *is_member).count()
}

struct SegmentCopy {
    bytes: Vec<u8>,
    /// The old and the new index of each live page.
    moves: Vec<[PageIndex; 2]>,
    encoded_count: usize,
    retention: Retention,
}

fn copy_segment(
    bytes: &[u8],
    is_live: impl Fn(usize) -> bool,
    page_count: usize,
) -> Result<SegmentCopy, ReadError> {
    let bases = make_bases();
    let (segment, header) = PinnedSegment::open(bytes, &bases)?;
    let retention = Retention::plan(&segment, &header, &read_page_sizes(&segment, &header)?, &is_live);
    let source = CopySource { source: &segment, header: &header, retention: &retention };
    let (mut builder, mut copier) = (SegmentBuilder::new(SegmentFormat::Records), RecordCopier::default());
    let copy_page = |index| {
        let mut append = |record: &Record<'_>, fingerprint| Ok(builder.add_record(record, fingerprint));
        let index = PageIndex::from_usize(index);
        copier
            .copy_record(&source, (index, Fingerprint::UNUSED), &mut append)
            .map(|new_index| [index, new_index])
    };
    let moves =
        (0..page_count).filter(|index| is_live(*index)).map(copy_page).collect::<Result<_, ReadError>>()?;
    let bytes = builder.finish((TARGET_ID, DOMAIN_ID), true);
    Ok(SegmentCopy { bytes, moves, encoded_count: copier.get_encoded_count(), retention })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    /// A client validates in order and faults at random, so a warm cache must not hide a page that is too deep.
    #[test]
    fn page_is_readable_exactly_if_it_is_within_the_bound_whatever_the_cache_holds(references in generate_graph()) {
        let (segment, pages) = build_graph(SEGMENT_ID, &references);
        let header = read_header(&segment[..], segment.len(), SEGMENT_ID, DOMAIN_ID)?;
        let (mut warm_reader, mut comparator) = (PageReader::default(), PageComparator::new()?);
        for (index, page) in pages.iter().enumerate() {
            let (mut cold_reader, closure_size) = (PageReader::default(), count_closure(&references, index));
            let index = PageIndex::from_usize(index);
            for reader in [&mut warm_reader, &mut cold_reader] {
                let old_count = reader.get_decoded_count();
                match reader.read_page(&segment[..], &header, index) {
                    Ok(actual) => prop_assert!(actual == page && closure_size <= MAX_DECODED_RECORDS),
                    Err(error) => prop_assert!(matches!(error, ReadError::Depth(_)) && closure_size > MAX_DECODED_RECORDS),
                }
                prop_assert!(reader.get_decoded_count() - old_count <= closure_size.min(MAX_DECODED_RECORDS));
            }
            let result = comparator.are_pages_equal([(&segment[..], &header); 2], [index; 2]);
            prop_assert_eq!(result.unwrap_or(false), closure_size <= MAX_DECODED_RECORDS);
        }
    }

    #[test]
    fn copy_has_every_live_page_and_encodes_at_most_one_record_per_dead_one(
        parameters in vec((select(&[0, 1, 100, 101, 102, 103]), 0..1000_u64, any::<bool>()), 1..80),
    ) {
        let bases = make_bases();
        let pages: Vec<Page> = parameters.iter().map(|(seed, guest, _)| make_page(*seed, *guest)).collect();
        let bytes = encode_segment(IDENTITY, Tier::Dense, &bases, &pages);
        let copy = copy_segment(&bytes, |index| parameters.get(index).is_some_and(|(.., is_live)| *is_live), pages.len())?;
        prop_assert!(copy.encoded_count <= pages.len() - copy.moves.len());
        let (source, source_header) = PinnedSegment::open(&bytes, &bases)?;
        let (target, header) = PinnedSegment::open_with_id(&copy.bytes, TARGET_ID, &bases)?;
        let record_count = read_page_sizes(&target, &header)?.iter().filter(|size| **size > 0).count();
        prop_assert!(record_count <= copy.moves.len() + copy.retention.retained_count);
        let mut comparator = PageComparator::new()?;
        for indexes in copy.moves {
            prop_assert!(PageReader::default().read_page(&target, &header, indexes[1])? == &pages[indexes[0].to_usize()]);
            prop_assert!(comparator.are_pages_equal([(&source, &source_header), (&target, &header)], indexes)?);
        }
        prop_assert!(copy.encoded_count > 0 || comparator.get_decoded_count() == 0);
    }

    #[test]
    fn arbitrary_record_with_a_valid_checksum_does_not_spoil_the_next_record(
        kind in select(&[RecordKind::Lz4, RecordKind::Zstd, RecordKind::Dense]),
        payload in vec(any::<u8>(), 0..200),
    ) {
        let (page, mut builder) = ([7; PAGE_SIZE], SegmentBuilder::new(SegmentFormat::Records));
        builder.add_record(&Record::new(kind, &payload), Fingerprint::UNUSED);
        let mut payload = Vec::new();
        prop_assert!(PayloadEncoder::new().encode(&page, &[], &mut payload));
        builder.add_record(&Record::new(RecordKind::Dense, &payload), Fingerprint::UNUSED);
        prop_assert!(read_segment(&builder.finish(IDENTITY, true))?[1].as_ref().ok() == Some(&page));
    }
}

#[test]
fn reference_to_the_same_or_a_later_page_is_an_error() {
    let results =
        read_segment(&build_graph(SEGMENT_ID, &[vec![2], vec![1], vec![], vec![2], vec![0]]).0).unwrap();
    assert!(matches!(
        results[..5],
        [Err(ReadError::Record(_)), Err(ReadError::Record(_)), Ok(_), Ok(_), Err(ReadError::Record(_))]
    ));
}

#[test]
fn corrupt_record_fails_only_the_pages_that_depend_on_it() {
    let (mut segment, pages) = build_graph(SEGMENT_ID, &[vec![], vec![], vec![0], vec![1], vec![3, 2]]);
    segment[100] ^= 1;
    for (index, result) in read_segment(&segment).unwrap().into_iter().take(pages.len()).enumerate() {
        match result {
            Ok(page) => assert!([1, 3].contains(&index) && page == pages[index]),
            Err(error) => assert!(
                [0, 2, 4].contains(&index) && matches!(error, ReadError::RecordChecksum(PageIndex(0)))
            ),
        }
    }
    assert!(matches!(
        copy_segment(&segment, |index| index > 1, 5),
        Err(ReadError::RecordChecksum(PageIndex(0)))
    ));
}

#[test]
fn equal_payloads_with_other_references_are_not_equal_pages() {
    let (source, _) = build_graph(SEGMENT_ID, &list_chain_references(2));
    let source_header = read_header(&source[..], source.len(), SEGMENT_ID, DOMAIN_ID).unwrap();
    let (mut builder, mut reader) = (SegmentBuilder::new(SegmentFormat::Records), PageReader::default());
    builder.add_record(&Record::new(RecordKind::Raw, &make_page(103, 0)), Fingerprint::UNUSED);
    builder.add_record(
        &reader.read_record(&source[..], &source_header, PageIndex(1)).unwrap(),
        Fingerprint::UNUSED,
    );
    let target = builder.finish((TARGET_ID, DOMAIN_ID), true);
    let header = read_header(&target[..], target.len(), TARGET_ID, DOMAIN_ID).unwrap();
    let segments = [(&source[..], &source_header), (&target[..], &header)];
    assert!(!PageComparator::new().unwrap().are_pages_equal(segments, [PageIndex(1); 2]).unwrap_or(false));
}

#[test]
fn dead_record_stays_for_two_dependents_and_goes_for_one() {
    let (segment, _) = build_graph(SEGMENT_ID, &[vec![], vec![0], vec![0], vec![], vec![3], vec![4], vec![]]);
    let copy = copy_segment(&segment, |index| [1, 2, 3, 5].contains(&index), 7).unwrap();
    assert_eq!((copy.retention.retained_count, copy.encoded_count), (1, 1));
    assert_eq!(copy.moves.iter().map(|[_, new_index]| new_index.0).collect::<Vec<_>>(), [1, 2, 3, 4]);
    assert!(
        copy.bytes.len() < 2 * PAGE_SIZE + 2000,
        "page 5 was not coded against page 3: {} bytes",
        copy.bytes.len()
    );
}

struct CountingSource<'a>(&'a [u8], Cell<usize>);

impl SegmentSource for CountingSource<'_> {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.1.set(self.1.get() + 1);
        self.0.read_bytes(offset, buffer)
    }
}

#[test]
fn sequential_read_decodes_each_page_once_with_few_reads() {
    let references: Vec<_> =
        (0..400_u32).map(|index| (index % 10 > 0).then(|| index - 1).into_iter().collect()).collect();
    let (bytes, pages) = build_graph(SEGMENT_ID, &references);
    let header = read_header(&bytes[..], bytes.len(), SEGMENT_ID, DOMAIN_ID).unwrap();
    let (source, mut reader) = (CountingSource(&bytes, Cell::new(0)), PageReader::default());
    for (index, page) in pages.iter().enumerate() {
        assert!(reader.read_page(&source, &header, PageIndex::from_usize(index)).unwrap() == page);
    }
    assert_eq!(reader.get_decoded_count(), pages.len());
    assert!(source.1.get() < pages.len() / 16, "{} reads", source.1.get());
}
