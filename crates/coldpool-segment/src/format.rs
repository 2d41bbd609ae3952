//! Layout of a segment. All integers are little-endian.
//!
//! ```text
//! header | blocks, in any order | base identities | block table | fingerprints
//! ```
//!
//! A block holds 1 to `pages_per_block` pages and decodes without any other block. Every block owns
//! `pages_per_block` page indexes, so a reader finds a page's table entry by division and keeps only
//! the header in memory. There is one fingerprint per page index.

use std::ops::Range;

use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U16, U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::codec::split_base_ids;
use crate::{BaseId, CompressionProfile, DomainId, Encoding, EncodingSet, Fingerprint, PAGE_SIZE, SegmentId};

pub const FORMAT_VERSION: u16 = 1;
pub const HEADER_SIZE: usize = size_of::<Header>();
pub const MAX_BLOCK_PAGES: usize = 32;
/// Limit on the page indexes of one segment: 512 MiB of guest memory.
pub const MAX_SEGMENT_PAGES: usize = 1 << 17;

const MAGIC: [u8; 8] = *b"COLDPOOL";
/// The blocks were encoded at [`CompressionProfile::Dense`]. Readers ignore flags that they do not know.
const FLAG_RECOMPRESSED: u8 = 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the file is not a segment")]
    Magic,
    #[error("segment format version {0} is not supported; this build reads version {FORMAT_VERSION}")]
    Version(u16),
    #[error("the segment uses encodings {:#b}; this build decodes {:#b}", .0.0, EncodingSet::SUPPORTED.0)]
    Encodings(EncodingSet),
    #[error("{block_count} blocks of {pages_per_block} pages exceed the limits of the format")]
    Geometry { block_count: usize, pages_per_block: usize },
    #[error("the segment has {actual} bytes, but its header implies {expected}")]
    Size { actual: usize, expected: usize },
    #[error("the segment belongs to domain {actual}, not to domain {expected}")]
    Domain { actual: DomainId, expected: DomainId },
    #[error("the header names segment {actual}, but the file is segment {expected}")]
    Identity { actual: SegmentId, expected: SegmentId },
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    magic: [u8; 8],
    version: U16,
    pages_per_block: u8,
    flags: u8,
    encodings: U32,
    domain_id: U128,
    segment_id: U64,
    block_count: U32,
    table_offset: U32,
    base_count: u8,
    reserved: [u8; 15],
}

impl Header {
    /// Checks the header against the file that contains it and the domain that received it.
    pub(crate) fn validate(
        &self,
        size: usize,
        id: SegmentId,
        domain_id: DomainId,
    ) -> Result<(), FormatError> {
        let (block_count, pages_per_block) = (self.get_block_count(), self.get_pages_per_block());
        let actual_domain_id = DomainId(self.domain_id.get());
        if self.magic != MAGIC {
            Err(FormatError::Magic)
        } else if self.version != FORMAT_VERSION {
            Err(FormatError::Version(self.version.get()))
        } else if !EncodingSet::SUPPORTED.contains_all(self.get_encodings()) {
            Err(FormatError::Encodings(self.get_encodings()))
        } else if !(1..=MAX_BLOCK_PAGES).contains(&pages_per_block)
            || self.get_index_count() > MAX_SEGMENT_PAGES
        {
            Err(FormatError::Geometry { block_count, pages_per_block })
        } else if size != self.get_size() {
            Err(FormatError::Size { actual: size, expected: self.get_size() })
        } else if actual_domain_id != domain_id {
            Err(FormatError::Domain { actual: actual_domain_id, expected: domain_id })
        } else if self.get_id() != id {
            Err(FormatError::Identity { actual: self.get_id(), expected: id })
        } else {
            Ok(())
        }
    }

    pub fn get_id(&self) -> SegmentId {
        SegmentId(self.segment_id.get())
    }

    pub fn get_size(&self) -> usize {
        self.get_fingerprint_range().end
    }

    pub fn get_encodings(&self) -> EncodingSet {
        EncodingSet(self.encodings.get())
    }

    pub fn is_recompressed(&self) -> bool {
        self.flags & FLAG_RECOMPRESSED != 0
    }

    pub fn get_block_count(&self) -> usize {
        self.block_count.get() as usize
    }

    pub fn get_pages_per_block(&self) -> usize {
        self.pages_per_block.into()
    }

    /// Number of page indexes, including the unused ones of short blocks.
    pub fn get_index_count(&self) -> usize {
        self.get_block_count() * self.get_pages_per_block()
    }

    /// Size of the identities of the bases that the blocks refer to. They end where the block table starts.
    pub(crate) fn get_base_list_size(&self) -> usize {
        let has_bases = self.get_encodings().contains(Encoding::BaseRelative);
        if has_bases { usize::from(self.base_count) * size_of::<BaseId>() } else { 0 }
    }

    /// File offset of the table entry of `block_index`.
    pub fn get_entry_offset(&self, block_index: usize) -> usize {
        self.table_offset.get() as usize + block_index * size_of::<BlockEntry>()
    }

    pub fn get_fingerprint_range(&self) -> Range<usize> {
        let start = self.get_entry_offset(self.get_block_count());
        start..start + self.get_index_count() * size_of::<Fingerprint>()
    }
}

/// One row of the block table.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct BlockEntry {
    offset: U32,
    length: U32,
    checksum: U32,
    pub(crate) encoding: u8,
    page_count: u8,
}

impl BlockEntry {
    /// Describes `bytes`, the encoding of `page_count` pages, stored at file offset `offset`.
    pub fn new(offset: usize, encoding: Encoding, page_count: usize, bytes: &[u8]) -> Self {
        let mut entry = Self {
            offset: narrow_offset(offset),
            length: narrow_offset(bytes.len()),
            checksum: U32::ZERO,
            encoding: encoding as u8,
            page_count: page_count.try_into().expect("a block has at most MAX_BLOCK_PAGES pages"),
        };
        entry.checksum = entry.compute_checksum(bytes);
        entry
    }

    pub fn get_byte_range(&self) -> Range<usize> {
        let start = self.offset.get() as usize;
        start..start + self.length.get() as usize
    }

    pub fn get_page_count(&self) -> usize {
        self.page_count.into()
    }

    pub(crate) fn matches_checksum(&self, bytes: &[u8]) -> bool {
        self.checksum == self.compute_checksum(bytes)
    }

    /// The seed extends the checksum over the entry's other fields.
    #[expect(clippy::cast_possible_truncation, reason = "the format stores the low 32 bits")]
    fn compute_checksum(&self, bytes: &[u8]) -> U32 {
        let seed =
            u64::from(self.offset.get()) << 16 | u64::from(self.encoding) << 8 | u64::from(self.page_count);
        U32::new(XxHash3_64::oneshot_with_seed(seed, bytes) as u32)
    }
}

/// The block table and fingerprints of a segment under construction.
pub struct SegmentTables {
    profile: CompressionProfile,
    base_count: u8,
    /// The identities of `base_count` bases, then the block table.
    table: Vec<u8>,
    fingerprints: Vec<Fingerprint>,
}

impl SegmentTables {
    pub fn new(profile: CompressionProfile) -> Self {
        Self { profile, base_count: 0, table: Vec::new(), fingerprints: Vec::new() }
    }

    /// Records block `block_index`. Blocks may arrive in any order; one that never does stays empty.
    pub fn set_block(&mut self, block_index: usize, entry: BlockEntry, fingerprints: &[Fingerprint]) {
        let pages_per_block = self.profile.get_pages_per_block();
        assert!(
            fingerprints.len() <= pages_per_block && (block_index + 1) * pages_per_block <= MAX_SEGMENT_PAGES
        );
        let entry_offset = self.get_base_list_size() + block_index * size_of::<BlockEntry>();
        if entry_offset >= self.table.len() {
            self.table.resize(entry_offset + size_of::<BlockEntry>(), 0);
            self.fingerprints.resize((block_index + 1) * pages_per_block, Fingerprint::UNUSED);
        }
        self.table[entry_offset..][..size_of::<BlockEntry>()].copy_from_slice(entry.as_bytes());
        self.fingerprints[block_index * pages_per_block..][..fingerprints.len()]
            .copy_from_slice(fingerprints);
    }

    /// Records the bases that the block `bytes` refers to. Readers refuse a block whose bases are not recorded.
    pub fn add_bases(&mut self, encoding: Encoding, bytes: &[u8]) {
        let ids = split_base_ids(bytes).filter(|_| encoding == Encoding::BaseRelative);
        for id in ids.map_or(&[][..], |(ids, _)| ids) {
            if self.base_count < u8::MAX
                && !self.table[..self.get_base_list_size()].as_chunks().0.contains(&id.0)
            {
                self.table.splice(..0, id.0);
                self.base_count += 1;
            }
        }
    }

    fn get_base_list_size(&self) -> usize {
        usize::from(self.base_count) * size_of::<BaseId>()
    }

    /// The two byte strings that follow the blocks, in file order.
    pub fn get_trailer(&self) -> [&[u8]; 2] {
        [&self.table, self.fingerprints.as_bytes()]
    }

    /// Builds the header of a segment whose blocks end at `trailer_offset`.
    pub fn build_header(&self, id: SegmentId, domain_id: DomainId, trailer_offset: usize) -> Header {
        let entries = <[BlockEntry]>::ref_from_bytes(&self.table[self.get_base_list_size()..])
            .expect("the table consists of whole entries");
        Header {
            magic: MAGIC,
            version: FORMAT_VERSION.into(),
            pages_per_block: self.profile.get_pages_per_block().try_into().expect("at most MAX_BLOCK_PAGES"),
            flags: if self.profile == CompressionProfile::Dense { FLAG_RECOMPRESSED } else { 0 },
            encodings: entries.iter().fold(0, |set, entry| set | 1 << entry.encoding).into(),
            domain_id: domain_id.0.into(),
            segment_id: id.0.into(),
            block_count: narrow_offset(entries.len()),
            table_offset: narrow_offset(trailer_offset + self.get_base_list_size()),
            base_count: self.base_count,
            reserved: [0; 15],
        }
    }
}

/// Upper bound of the memory of a segment with `page_count` pages in full blocks and one short block.
pub const fn get_max_segment_size(page_count: usize) -> usize {
    let table_bytes = (page_count + MAX_BLOCK_PAGES) * (size_of::<Fingerprint>() + size_of::<BlockEntry>());
    (HEADER_SIZE + page_count * PAGE_SIZE + table_bytes).next_multiple_of(PAGE_SIZE)
}

fn narrow_offset(value: usize) -> U32 {
    U32::new(value.try_into().expect("MAX_SEGMENT_PAGES keeps a segment below 4 GiB"))
}
