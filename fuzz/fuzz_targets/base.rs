//! Feeds arbitrary files to the base reader, and checks that an encoder offers only pages that it verified.

#![no_main]

#[path = "../../crates/coldpool-segment/tests/format/support.rs"]
#[expect(dead_code, reason = "this target builds no base")]
mod support;

use coldpool_segment::Page;
use support::{IDENTITY, TIERS, encode_segment, open_base, read_segment_with_bases};

const BASE: &[u8] = include_bytes!("../../tests/fixtures/bases/v1.base");
/// Its pages equal, resemble and differ from those of [`BASE`].
const SEGMENT: &[u8] = include_bytes!("../../tests/fixtures/segments/v1-base-relative.segment");

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let Ok(base) = open_base(file) else { return };
    let _ = base.verify_digest();
    let bases = [base];
    let results = read_segment_with_bases(SEGMENT, &[open_base(BASE).unwrap()]).unwrap();
    let pages: Vec<Page> = results.into_iter().flatten().collect();
    for (result, expected) in read_segment_with_bases(SEGMENT, &bases).unwrap().into_iter().zip(&pages) {
        assert!(result.ok().is_none_or(|page| page == *expected), "a damaged base gave a wrong page");
    }
    for tier in TIERS {
        let segment = encode_segment(IDENTITY, *tier, &bases, &pages);
        let actual: Vec<Page> =
            read_segment_with_bases(&segment, &bases).unwrap().into_iter().flatten().collect();
        assert!(actual == pages, "the encoder of {tier:?} offered a damaged page");
    }
});
