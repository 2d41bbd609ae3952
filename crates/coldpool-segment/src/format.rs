//! Layout of a segment. All integers are little-endian.
//!
//! ```text
//! header | groups, in any order | base savings | base identities | group table | fingerprints
//! ```
//!
//! A group is a sequence of [records](crate::record) in version 2, and one compressed block in version 1. Every group
//! owns `pages_per_group` page indexes, so a reader finds a page's table entry by division and keeps only the
//! header in memory. There is one fingerprint per page index.

use std::ops::Range;

use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U16, U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::record::GroupEntry;
use crate::{BaseId, DomainId, Encoding, EncodingSet, Fingerprint, PAGE_SIZE, SegmentId};

pub const HEADER_SIZE: usize = size_of::<Header>();
/// The page indexes of a group in version 2, and of a block that this build writes in version 1.
pub const GROUP_PAGES: usize = 8;
pub const MAX_BLOCK_PAGES: usize = 32;
/// Limit on the page indexes of one segment: 512 MiB of guest memory.
pub const MAX_SEGMENT_PAGES: usize = 1 << 17;

const MAGIC: [u8; 8] = *b"COLDPOOL";
/// The pages are in the dense tier. Readers ignore flags that they do not know.
const FLAG_RECOMPRESSED: u8 = 1;
/// A record refers to another record of the segment.
const FLAG_REFERENCES: u8 = 2;

/// The values are the versions of the segment format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentFormat {
    /// Compressed blocks of several pages, for clients of release 0.3.0.
    Blocks = 1,
    Records = 2,
}

impl SegmentFormat {
    /// The best format for clients that decode `encodings`.
    pub fn select(encodings: EncodingSet) -> Self {
        if encodings.contains_all(EncodingSet::RECORDS) { Self::Records } else { Self::Blocks }
    }

    pub(crate) const fn get_entry_size(self) -> usize {
        match self {
            Self::Blocks => size_of::<BlockEntry>(),
            Self::Records => size_of::<GroupEntry>(),
        }
    }

    /// The size of the group table and the fingerprints for `index_count` page indexes.
    pub const fn get_table_bytes(self, index_count: usize) -> usize {
        index_count.div_ceil(GROUP_PAGES) * (self.get_entry_size() + GROUP_PAGES * size_of::<Fingerprint>())
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the file is not a segment")]
    Magic,
    #[error("segment format version {0} is not supported; this build reads versions 1 and 2")]
    Version(u16),
    #[error("the segment uses encodings {:#b}; this build decodes {:#b}", .0.0, EncodingSet::SUPPORTED.0)]
    Encodings(EncodingSet),
    #[error("{block_count} groups of {pages_per_block} pages exceed the limits of the format")]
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
    /// `base_count` identities end at `table_offset`.
    pub(crate) fn new(
        (id, domain_id): (SegmentId, DomainId),
        encodings: EncodingSet,
        (is_recompressed, has_references): (bool, bool),
        (base_count, group_count): (u8, usize),
        table_offset: usize,
    ) -> Self {
        Self {
            magic: MAGIC,
            version: U16::new(SegmentFormat::select(encodings) as u16),
            pages_per_block: GROUP_PAGES.try_into().expect("GROUP_PAGES is a small constant"),
            flags: (u8::from(is_recompressed) * FLAG_RECOMPRESSED)
                | (u8::from(has_references) * FLAG_REFERENCES),
            encodings: encodings.0.into(),
            domain_id: domain_id.0.into(),
            segment_id: id.0.into(),
            block_count: narrow_offset(group_count),
            table_offset: narrow_offset(table_offset),
            base_count,
            reserved: [0; 15],
        }
    }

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
        } else if self.version != self.get_format() as u16 {
            Err(FormatError::Version(self.version.get()))
        } else if !EncodingSet::SUPPORTED.contains_all(self.get_encodings())
            || SegmentFormat::select(self.get_encodings()) != self.get_format()
        {
            Err(FormatError::Encodings(self.get_encodings()))
        } else if !(1..=MAX_BLOCK_PAGES).contains(&pages_per_block)
            || self.get_format() == SegmentFormat::Records && pages_per_block != GROUP_PAGES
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

    pub fn get_format(&self) -> SegmentFormat {
        if self.version == SegmentFormat::Blocks as u16 {
            SegmentFormat::Blocks
        } else {
            SegmentFormat::Records
        }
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

    /// A hint for caching and copying. Reading does not depend on it.
    pub fn has_references(&self) -> bool {
        self.flags & FLAG_REFERENCES != 0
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
        let has_bases = self.get_format() == SegmentFormat::Records
            || self.get_encodings().contains(Encoding::BaseRelative);
        if has_bases { usize::from(self.base_count) * size_of::<BaseId>() } else { 0 }
    }

    /// File offset of the table entry of `block_index`.
    pub fn get_entry_offset(&self, block_index: usize) -> usize {
        self.table_offset.get() as usize + block_index * self.get_format().get_entry_size()
    }

    pub fn get_fingerprint_range(&self) -> Range<usize> {
        let start = self.get_entry_offset(self.get_block_count());
        start..start + self.get_index_count() * size_of::<Fingerprint>()
    }
}

/// One row of the group table in version 1.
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

/// Upper bound of the memory of a segment with `page_count` pages in full groups and one short group, in either format.
pub const fn get_max_segment_size(page_count: usize) -> usize {
    // A page needs 13.5 bytes. The rest covers the identities of bases, each of which shortens at least one page.
    let table_bytes = (page_count + MAX_BLOCK_PAGES) * 22;
    (HEADER_SIZE + page_count * PAGE_SIZE + table_bytes).next_multiple_of(PAGE_SIZE)
}

pub(crate) fn narrow_offset(value: usize) -> U32 {
    U32::new(value.try_into().expect("MAX_SEGMENT_PAGES keeps a segment below 4 GiB"))
}
