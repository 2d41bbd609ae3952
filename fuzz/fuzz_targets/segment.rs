//! Feeds arbitrary files to the segment reader, and arbitrary blocks to every decoder.

#![no_main]

#[path = "../../crates/coldpool-segment/tests/format/support.rs"]
#[expect(dead_code, reason = "this target encodes nothing")]
mod support;

use std::sync::Arc;

use coldpool_segment::{Base, CompressionProfile, Fingerprint, HEADER_SIZE, Header};
use support::{
    DOMAIN_ID, SEGMENT_ID, StoredBlock, assemble_segment, list_encodings, open_base, read_segment_with_bases,
};
use zerocopy::FromBytes;

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let bases = [open_base(include_bytes!("../../tests/fixtures/bases/v1.base")).unwrap()];
    let _ = read_segment_with_bases(file, &bases);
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
    Some((bytes, entry.get_page_count().min(CompressionProfile::Dense.get_pages_per_block())))
}

/// Stores the block twice under a valid checksum, which mutation alone would never produce.
fn check_block(bytes: &[u8], page_count: usize, bases: &[Arc<Base>]) {
    for encoding in list_encodings() {
        let create_block = || StoredBlock {
            encoding,
            bytes: bytes.to_vec(),
            fingerprints: vec![Fingerprint::UNUSED; page_count],
        };
        let segment = assemble_segment(
            SEGMENT_ID,
            DOMAIN_ID,
            CompressionProfile::Dense,
            &[create_block(), create_block()],
        );
        let pages: Vec<_> =
            read_segment_with_bases(&segment, bases).unwrap().into_iter().map(Result::ok).collect();
        let (first, second) = pages.split_at(pages.len() / 2);
        assert!(first == second, "the result of decoding depends on the previous block");
    }
}
