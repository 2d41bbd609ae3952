//! Segments written by earlier releases. VMs outlive upgrades, so every release must read them.
//!
//! Never change a fixture or `generate_page`. For a new encoding, add a row to `FIXTURES` and run
//! `cargo test -p coldpool-segment --test format -- --ignored`, which writes only missing files.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use coldpool_segment::{
    Base, BaseCodec, Encoding, Fingerprint, Header, PAGE_SIZE, Page, PageIndex, PageReader, RecordKind,
    read_page_sizes,
};
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

use crate::support::{
    IDENTITY, PinnedSegment, Tier, build_base, encode_segment, list_encodings, open_base,
    read_segment_with_bases,
};

struct Fixture {
    name: &'static str,
    form: Form,
    is_recompressed: bool,
    content: Content,
    page_count: u64,
}

/// What a fixture must contain.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Block(Encoding),
    /// The tier that wrote it, and some of the kinds of its records.
    Records(Tier, &'static [RecordKind]),
}

#[derive(Clone, Copy)]
enum Content {
    Random,
    /// Structures of pointers and counters, in which each page resembles the others.
    Records,
    /// Pages that equal, resemble and differ from those of the base fixture.
    Guest,
    /// Pages for each filter of the dense codec, and pages that are made of parts of earlier ones.
    Mixed,
}

const FIXTURES: &[Fixture] = &[
    Fixture {
        name: "v1-raw",
        form: Form::Block(Encoding::Raw),
        is_recompressed: false,
        content: Content::Random,
        page_count: 1,
    },
    Fixture {
        name: "v1-zstd",
        form: Form::Block(Encoding::Zstd),
        is_recompressed: false,
        content: Content::Records,
        page_count: 9,
    },
    Fixture {
        name: "v1-filtered",
        form: Form::Block(Encoding::Filtered),
        is_recompressed: true,
        content: Content::Records,
        page_count: 17,
    },
    Fixture {
        name: "v1-base-relative",
        form: Form::Block(Encoding::BaseRelative),
        is_recompressed: false,
        content: Content::Guest,
        page_count: 9,
    },
    Fixture {
        name: "v2-raw",
        form: Form::Records(Tier::Lz4, &[RecordKind::Raw]),
        is_recompressed: false,
        content: Content::Random,
        page_count: 2,
    },
    Fixture {
        name: "v2-lz4",
        form: Form::Records(Tier::Lz4, &[RecordKind::Lz4, RecordKind::BasePage]),
        is_recompressed: false,
        content: Content::Records,
        page_count: 10,
    },
    Fixture {
        name: "v2-zstd",
        form: Form::Records(Tier::Zstd, &[RecordKind::Zstd]),
        is_recompressed: false,
        content: Content::Records,
        page_count: 3,
    },
    Fixture {
        name: "v2-dense",
        form: Form::Records(Tier::Dense, &[RecordKind::Dense]),
        is_recompressed: true,
        content: Content::Mixed,
        page_count: 24,
    },
    Fixture {
        name: "v2-dense-with-base",
        form: Form::Records(Tier::Dense, &[RecordKind::Dense, RecordKind::BasePage]),
        is_recompressed: true,
        content: Content::Guest,
        page_count: 10,
    },
];

impl Fixture {
    fn get_path(&self) -> PathBuf {
        format!("{}/../../tests/fixtures/segments/{}.segment", env!("CARGO_MANIFEST_DIR"), self.name).into()
    }

    fn generate_pages(&self) -> Vec<Page> {
        (0..self.page_count).map(|page_index| generate_page(self.content, page_index)).collect()
    }

    fn check_form(&self, bytes: &[u8]) -> Header {
        let (segment, header) = PinnedSegment::open(bytes, &[]).unwrap();
        let mut reader = PageReader::default();
        let is_used = match self.form {
            Form::Block(encoding) => header.get_encodings().contains(encoding),
            Form::Records(_, kinds) => kinds.iter().all(|kind| {
                let mut indexes = (0..header.get_index_count()).map(PageIndex::from_usize);
                indexes.any(|index| {
                    reader.read_record(&segment, &header, index).is_ok_and(|record| record.kind == *kind)
                })
            }),
        };
        assert!(is_used, "{} lacks {:?}", self.name, self.form);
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
            (Content::Mixed, _) => return generate_mixed_page(page_index),
        };
        *word = value.to_le_bytes();
    }
    page
}

fn generate_mixed_page(page_index: u64) -> Page {
    let mut bytes = Vec::new();
    for item_index in 0_u64.. {
        let random = XxHash3_64::oneshot_with_seed(page_index, &item_index.to_le_bytes());
        let offset = bytes.len() as u64;
        let padding = |byte, count: u64| vec![byte; usize::try_from(count).unwrap()];
        bytes.extend(match page_index % 8 {
            0 | 1 => {
                format!("request {item_index} took {} ms for {:x}\n", random % 999, random >> 24).into_bytes()
            }
            // Calls of four functions.
            2 => [
                &[0xe8],
                &(random % 4 * 70_001 + 9000 - offset).to_le_bytes()[..4],
                &padding(0x90, random >> 59),
            ]
            .concat(),
            // Objects that point to themselves.
            3 => [
                &(0x7f00_8000_0000 + (page_index << 12) + offset).to_le_bytes()[..],
                &padding(0, random >> 62 << 3),
            ]
            .concat(),
            4 => (item_index * 40 + item_index % 3 * 7919 + page_index).to_le_bytes().to_vec(),
            // The same addresses in kernels at different offsets.
            5 => (0xffff_8880_0000_0000
                + (page_index << 30)
                + (XxHash3_64::oneshot(&item_index.to_le_bytes()) >> 40))
                .to_le_bytes()
                .to_vec(),
            6 => (item_index * 37 + random % 9).to_le_bytes()[..4].to_vec(),
            _ => generate_mixed_page(page_index - [7, 6, 1][bytes.len() / 1500])[bytes.len() % 1500 + 3..]
                [..100]
                .to_vec(),
        });
        if bytes.len() >= PAGE_SIZE {
            break;
        }
    }
    *bytes.first_chunk().unwrap()
}

#[test]
fn fixtures_decode_to_their_pages_and_fingerprints() {
    for fixture in FIXTURES {
        let (segment, expected) = (fs::read(fixture.get_path()).unwrap(), fixture.generate_pages());
        let header = fixture.check_form(&segment);
        assert_eq!(header.is_recompressed(), fixture.is_recompressed, "{}", fixture.name);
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
        let pages = [&generate_base_pages()[..], &[generate_page(Content::Guest, 1)]].concat();
        let segment = encode_segment(IDENTITY, Tier::Dense, &bases, &pages);
        let (source, header) = PinnedSegment::open(&segment, &bases).unwrap();
        let stored_bytes: u16 = read_page_sizes(&source, &header).unwrap().iter().sum();
        assert!(stored_bytes < 112, "{stored_bytes} bytes");
        let actual: Vec<Page> =
            read_segment_with_bases(&segment, &bases).unwrap().into_iter().flatten().collect();
        assert!(actual == pages, "the {codec:?} base decodes to other pages");
    }
}

#[test]
fn every_encoding_has_a_fixture() {
    for encoding in list_encodings() {
        assert!(
            FIXTURES.iter().any(|fixture| fixture.form == Form::Block(encoding)),
            "{encoding:?} has no fixture"
        );
    }
}

#[test]
#[ignore = "writes to the source tree"]
fn write_missing_fixtures() {
    for codec in BaseCodec::ALL.into_iter().filter(|codec| !get_base_path(*codec).exists()) {
        fs::write(get_base_path(codec), build_base(codec, &generate_base_pages())).unwrap();
    }
    for fixture in FIXTURES.iter().filter(|fixture| !fixture.get_path().exists()) {
        let Form::Records(tier, _) = fixture.form else {
            panic!("only release 0.3.0 writes {}", fixture.name)
        };
        let segment =
            encode_segment(IDENTITY, tier, &[open_base_fixture(BaseCodec::Zstd)], &fixture.generate_pages());
        fixture.check_form(&segment);
        fs::write(fixture.get_path(), segment).unwrap();
    }
}
