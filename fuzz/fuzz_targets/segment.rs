//! Feeds arbitrary files to the segment reader, and arbitrary blocks and records to every decoder.

#![no_main]

#[path = "../../crates/coldpool-segment/tests/format/support.rs"]
#[expect(dead_code, reason = "this target encodes nothing")]
mod support;

use std::sync::Arc;

use coldpool_segment::{
    Base, BaseLocation, Fingerprint, GROUP_PAGES, HEADER_SIZE, Header, PAGE_SIZE, PageIndex, PageReader,
    Record, RecordKind, Reference, SegmentFormat,
};
use support::{IDENTITY, PinnedSegment, SegmentBuilder, list_encodings, open_base, read_segment_with_bases};
use zerocopy::FromBytes;

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let bases = [open_base(include_bytes!("../../tests/fixtures/bases/v1.base")).unwrap()];
    let _ = read_segment_with_bases(file, &bases);
    check_records(file, &bases);
    if let Some((bytes, page_count)) = extract_first_block(file) {
        check_block(bytes, page_count, &bases);
    }
});

/// The bytes and page count of the first block, so that valid segments also seed the decoders.
fn extract_first_block(file: &[u8]) -> Option<(&[u8], usize)> {
    let (header, _) = Header::read_from_prefix(file).ok()?;
    let (entry, _) =
        coldpool_segment::BlockEntry::read_from_prefix(file.get(header.get_entry_offset(0)..)?).ok()?;
    let bytes = file[HEADER_SIZE..].get(..entry.get_byte_range().len())?;
    Some((bytes, entry.get_page_count().min(GROUP_PAGES)))
}

/// Stores the block twice under a valid checksum, which mutation alone would never produce.
fn check_block(bytes: &[u8], page_count: usize, bases: &[Arc<Base>]) {
    for encoding in list_encodings() {
        let mut builder = SegmentBuilder::new(SegmentFormat::Blocks);
        (0..2).for_each(|_| builder.add_block((encoding, bytes), &vec![Fingerprint::UNUSED; page_count]));
        let segment = builder.finish(IDENTITY, true);
        let pages: Vec<_> =
            read_segment_with_bases(&segment, bases).unwrap().into_iter().map(Result::ok).collect();
        let (first, second) = pages.split_at(pages.len() / 2);
        assert!(first == second, "the result of decoding depends on the previous block");
    }
}

/// Cuts `input` into records with valid checksums, and checks that no result depends on what the reader has cached.
fn check_records(mut input: &[u8], bases: &[Arc<Base>]) {
    let (mut builder, mut record_count) = (SegmentBuilder::new(SegmentFormat::Records), 0);
    while let Some((&[kind, length, first, second, third], rest)) = input.split_first_chunk()
        && record_count < 64
    {
        let to_reference = |selector: u8| match PageIndex((selector % 64).into()) {
            page if selector < 192 => Reference::Segment(page),
            page => Reference::Base(BaseLocation { base: bases[0].get_id(), page }),
        };
        let references =
            [first, second, third].into_iter().take(usize::from(kind % 4)).map(to_reference).collect();
        let (payload, page);
        (payload, input) = rest.split_at(rest.len().min(length.into()));
        let record = match kind / 4 % 8 {
            0 => Record::new(RecordKind::Lz4, payload),
            1 => Record::new(RecordKind::Zstd, payload),
            2 => {
                page = [first; PAGE_SIZE];
                Record::new(RecordKind::Raw, &page)
            }
            3 => Record {
                kind: RecordKind::BasePage,
                references: [to_reference(first)].into_iter().collect(),
                payload,
            },
            _ => Record { kind: RecordKind::Dense, references, payload },
        };
        builder.add_record(&record, Fingerprint::UNUSED);
        record_count += 1;
    }
    let bytes = builder.finish(IDENTITY, true);
    let (segment, header) = PinnedSegment::open(&bytes, bases).unwrap();
    let mut reader = PageReader::default();
    for (index, expected) in read_segment_with_bases(&bytes, bases).unwrap().into_iter().enumerate().rev() {
        let actual = reader.read_page(&segment, &header, PageIndex::from_usize(index));
        assert!(actual.ok() == expected.as_ref().ok(), "page {index} depends on the order of reading");
    }
}
