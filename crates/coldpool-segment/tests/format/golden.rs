//! Segments written by earlier releases. VMs outlive upgrades, so every release must read them.
//!
//! Never change a fixture or `generate_page`. For a new encoding, add a row to `FIXTURES` and run
//! `cargo test -p coldpool-segment --test format -- --ignored`, which writes only missing files.

use std::fs;
use std::path::PathBuf;

use coldpool_segment::{Effort, Encoding, EncodingSet, Fingerprint, Header, PAGE_SIZE, Page, read_header};
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

use crate::properties::encode_segment;
use crate::support::{DOMAIN_ID, SEGMENT_ID, list_encodings, read_segment};

struct Fixture {
    name: &'static str,
    encoding: Encoding,
    effort: Effort,
    content: Content,
    page_count: u64,
}

#[derive(Clone, Copy)]
enum Content {
    Random,
    /// Structures of pointers and counters, in which each page resembles the others.
    Records,
}

const FIXTURES: &[Fixture] = &[
    Fixture {
        name: "v1-raw",
        encoding: Encoding::Raw,
        effort: Effort::Fast,
        content: Content::Random,
        page_count: 1,
    },
    Fixture {
        name: "v1-zstd",
        encoding: Encoding::Zstd,
        effort: Effort::Fast,
        content: Content::Records,
        page_count: 9,
    },
    Fixture {
        name: "v1-filtered",
        encoding: Encoding::Filtered,
        effort: Effort::Dense,
        content: Content::Records,
        page_count: 17,
    },
];

impl Fixture {
    fn get_path(&self) -> PathBuf {
        format!("{}/../../tests/fixtures/segments/{}.segment", env!("CARGO_MANIFEST_DIR"), self.name).into()
    }

    fn generate_pages(&self) -> Vec<Page> {
        (0..self.page_count).map(|page_index| generate_page(self.content, page_index)).collect()
    }

    fn check_encoding(&self, segment: &[u8]) -> Header {
        let header = read_header(segment, segment.len(), SEGMENT_ID, DOMAIN_ID).unwrap();
        let is_used = header.get_encodings().contains_all(EncodingSet(1 << self.encoding as u8));
        assert!(is_used, "{} has {:?}, not {:?}", self.name, header.get_encodings(), self.encoding);
        header
    }
}

fn generate_page(content: Content, page_index: u64) -> Page {
    let mut page = [0; PAGE_SIZE];
    for (word_index, word) in (0..).zip(page.as_chunks_mut::<8>().0) {
        let position: u64 = page_index * 512 + word_index;
        let value = match (content, word_index % 8) {
            (Content::Random, _) => XxHash3_64::oneshot(&position.to_le_bytes()),
            (Content::Records, 0) => 0xffff_8880_0123_0000 + position * 8,
            (Content::Records, 1) => {
                0xffff_ffff_8100_0000 + XxHash3_64::oneshot(&word_index.to_le_bytes()) % 0x10_0000
            }
            (Content::Records, 2) => page_index,
            (Content::Records, _) => 0,
        };
        *word = value.to_le_bytes();
    }
    page
}

#[test]
fn fixtures_decode_to_their_pages_and_fingerprints() {
    for fixture in FIXTURES {
        let (segment, expected) = (fs::read(fixture.get_path()).unwrap(), fixture.generate_pages());
        let header = fixture.check_encoding(&segment);
        assert_eq!(header.is_settled(), fixture.effort == Effort::Dense, "{}", fixture.name);
        let actual: Vec<Page> = read_segment(&segment).unwrap().into_iter().flatten().collect();
        assert!(actual == expected, "{} decodes to other pages", fixture.name);
        let fingerprints: Vec<_> = expected.iter().map(Fingerprint::compute).collect();
        assert!(
            segment[header.get_fingerprint_range()].starts_with(fingerprints.as_bytes()),
            "{}",
            fixture.name
        );
    }
}

#[test]
fn every_encoding_has_a_fixture() {
    for encoding in list_encodings() {
        assert!(FIXTURES.iter().any(|fixture| fixture.encoding == encoding), "{encoding:?} has no fixture");
    }
}

#[test]
#[ignore = "writes to the source tree"]
fn write_missing_fixtures() {
    for fixture in FIXTURES.iter().filter(|fixture| !fixture.get_path().exists()) {
        let allowed = EncodingSet(EncodingSet::REQUIRED.0 | 1 << fixture.encoding as u8);
        let segment = encode_segment(fixture.effort, allowed, &fixture.generate_pages());
        fixture.check_encoding(&segment);
        fs::write(fixture.get_path(), segment).unwrap();
    }
}
