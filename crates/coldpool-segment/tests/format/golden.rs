//! Segments written by earlier releases. VMs outlive upgrades, so every release must read them.
//!
//! Never change a fixture or `generate_page`. For a new encoding, add a row to `FIXTURES` and run
//! `cargo test -p coldpool-segment --test format -- --ignored`, which writes only missing files.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use coldpool_segment::{
    Base, BaseCodec, BlockEncoder, CompressionProfile, Encoding, EncodingSet, Fingerprint, Header, PAGE_SIZE,
    Page, read_header,
};
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

use crate::support::{
    DOMAIN_ID, SEGMENT_ID, assemble_segment, build_base, encode_blocks_with, list_encodings, open_base,
    read_segment_with_bases,
};

struct Fixture {
    name: &'static str,
    encoding: Encoding,
    profile: CompressionProfile,
    content: Content,
    page_count: u64,
}

#[derive(Clone, Copy)]
enum Content {
    Random,
    /// Structures of pointers and counters, in which each page resembles the others.
    Records,
    /// Pages that equal, resemble and differ from those of the base fixture.
    Guest,
}

const FIXTURES: &[Fixture] = &[
    Fixture {
        name: "v1-raw",
        encoding: Encoding::Raw,
        profile: CompressionProfile::Fast,
        content: Content::Random,
        page_count: 1,
    },
    Fixture {
        name: "v1-zstd",
        encoding: Encoding::Zstd,
        profile: CompressionProfile::Fast,
        content: Content::Records,
        page_count: 9,
    },
    Fixture {
        name: "v1-filtered",
        encoding: Encoding::Filtered,
        profile: CompressionProfile::Dense,
        content: Content::Records,
        page_count: 17,
    },
    Fixture {
        name: "v1-base-relative",
        encoding: Encoding::BaseRelative,
        profile: CompressionProfile::Fast,
        content: Content::Guest,
        page_count: 9,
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

fn get_base_path(codec: BaseCodec) -> PathBuf {
    let name = match codec {
        BaseCodec::Zstd => "v1",
        BaseCodec::Lz4 => "v1-lz4",
    };
    format!("{}/../../tests/fixtures/bases/{name}.base", env!("CARGO_MANIFEST_DIR")).into()
}

/// The first page is stored raw, and the others are compressed.
fn generate_base_pages() -> [Page; 3] {
    [
        generate_page(Content::Random, 0),
        generate_page(Content::Records, 0),
        generate_page(Content::Records, 8),
    ]
}

fn open_base_fixture(codec: BaseCodec) -> Arc<Base> {
    open_base(&fs::read(get_base_path(codec)).unwrap()).unwrap()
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
            (Content::Guest, _) if page_index == 1 => {
                XxHash3_64::oneshot(&word_index.to_le_bytes()) + word_index / 500
            }
            (Content::Guest, _) if page_index == 2 => word_index,
            (Content::Guest, _) => return generate_page(Content::Records, page_index),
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
        assert_eq!(
            header.is_recompressed(),
            fixture.profile == CompressionProfile::Dense,
            "{}",
            fixture.name
        );
        let actual: Vec<Page> = read_segment_with_bases(&segment, &[open_base_fixture(BaseCodec::Zstd)])
            .unwrap()
            .into_iter()
            .flatten()
            .collect();
        assert!(actual == expected, "{} decodes to other pages", fixture.name);
        let fingerprints: Vec<_> = expected.iter().map(Fingerprint::compute).collect();
        assert!(
            segment[header.get_fingerprint_range()].starts_with(fingerprints.as_bytes()),
            "{}",
            fixture.name
        );
    }
}

/// The index of a base is built once, so a change to fingerprints or features would silently lose its matches.
#[test]
fn base_fixtures_are_intact_and_their_indexes_find_equal_and_similar_pages() {
    for codec in BaseCodec::ALL {
        let bases = [open_base_fixture(codec)];
        bases[0].verify_digest().unwrap();
        let profile = CompressionProfile::Fast;
        let pages = [&generate_base_pages()[..], &[generate_page(Content::Guest, 1)]].concat();
        let mut encoder = BlockEncoder::with_bases(profile, EncodingSet::SUPPORTED, &bases);
        let (encoding, bytes) = encoder.encode_block(&pages);
        assert!(
            encoding == Encoding::BaseRelative && bytes.len() < 112,
            "{encoding:?} with {} bytes",
            bytes.len()
        );
        let segment =
            assemble_segment(SEGMENT_ID, DOMAIN_ID, profile, &encode_blocks_with(encoder, profile, &pages));
        let actual: Vec<Page> =
            read_segment_with_bases(&segment, &bases).unwrap().into_iter().flatten().collect();
        assert!(actual == pages, "the {codec:?} base decodes to other pages");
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
    for codec in BaseCodec::ALL.into_iter().filter(|codec| !get_base_path(*codec).exists()) {
        fs::write(get_base_path(codec), build_base(codec, &generate_base_pages())).unwrap();
    }
    for fixture in FIXTURES.iter().filter(|fixture| !fixture.get_path().exists()) {
        let allowed = EncodingSet(EncodingSet::REQUIRED.0 | 1 << fixture.encoding as u8);
        let encoder =
            BlockEncoder::with_bases(fixture.profile, allowed, &[open_base_fixture(BaseCodec::Zstd)]);
        let blocks = encode_blocks_with(encoder, fixture.profile, &fixture.generate_pages());
        let segment = assemble_segment(SEGMENT_ID, DOMAIN_ID, fixture.profile, &blocks);
        fixture.check_encoding(&segment);
        fs::write(fixture.get_path(), segment).unwrap();
    }
}
