//! Layout of a base. All integers are little-endian.
//!
//! ```text
//! header | pages | padding | index | page table
//! ```
//!
//! Each page is stored alone, so that a fault decodes no other: compressed by the base's codec, or unchanged if that is no shorter.

use ring::digest::Context;
use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::index::{Bucket, select_bucket};
use super::{BaseCodec, BaseError};
use crate::{BaseId, Fingerprint, PageIndex};

pub const BASE_FORMAT_VERSION: u16 = 1;
/// Limit on the pages of one base, which is 64 GiB less one page. References and the index have 24 bits for a page.
pub const MAX_BASE_PAGES: usize = (1 << 24) - 1;

const MAGIC: [u8; 8] = *b"COLDBASE";

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct BaseHeader {
    magic: [u8; 8],
    version: U16,
    codec: u8,
    reserved: [u8; 5],
    page_count: U32,
    bucket_count: U32,
    index_offset: U64,
    /// SHA-256 of all bytes after the header, followed by the fields above.
    digest: [u8; 32],
}

impl BaseHeader {
    /// `context` has hashed all bytes after the header.
    pub(super) fn new(
        codec: BaseCodec,
        page_count: usize,
        bucket_count: usize,
        index_offset: u64,
        context: Context,
    ) -> Self {
        let narrow_count =
            |count: usize| U32::new(count.try_into().expect("MAX_BASE_PAGES bounds the counts"));
        let mut header = Self {
            magic: MAGIC,
            version: BASE_FORMAT_VERSION.into(),
            codec: codec as u8,
            reserved: [0; 5],
            page_count: narrow_count(page_count),
            bucket_count: narrow_count(bucket_count),
            index_offset: index_offset.into(),
            digest: [0; 32],
        };
        header.digest = header.finish_digest(context);
        header
    }

    pub(super) fn validate(&self, size: usize) -> Result<(), BaseError> {
        let (actual, expected) =
            (size as u64, self.index_offset.get().saturating_add(self.get_table_bytes() as u64));
        if self.magic != MAGIC {
            Err(BaseError::Magic)
        } else if size < size_of::<Self>() {
            Err(BaseError::Size { actual, expected: size_of::<Self>() as u64 })
        } else if self.version != BASE_FORMAT_VERSION {
            Err(BaseError::Version(self.version.get()))
        } else if BaseCodec::from_code(self.codec).is_none() {
            Err(BaseError::Codec(self.codec))
        } else if actual != expected {
            Err(BaseError::Size { actual, expected })
        } else {
            Ok(())
        }
    }

    /// `context` has hashed all bytes after the header.
    pub(super) fn finish_digest(&self, mut context: Context) -> [u8; 32] {
        context.update(&self.as_bytes()[..std::mem::offset_of!(Self, digest)]);
        context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    pub fn get_digest(&self) -> [u8; 32] {
        self.digest
    }

    pub fn get_id(&self) -> BaseId {
        BaseId(self.digest.as_chunks().0[0])
    }

    pub fn get_codec(&self) -> BaseCodec {
        BaseCodec::from_code(self.codec).expect("the header was validated")
    }

    pub fn get_page_count(&self) -> usize {
        self.page_count.get() as usize
    }

    pub fn get_size(&self) -> usize {
        self.get_index_offset() + self.get_table_bytes()
    }

    /// Size of the index and the page table.
    pub fn get_table_bytes(&self) -> usize {
        self.get_index_bytes() + self.get_page_count() * size_of::<PageEntry>()
    }

    /// File offset of the index bucket of `key`, unless the index is empty.
    pub(super) fn get_bucket_offset(&self, key: u64) -> Option<usize> {
        let bucket_count = self.bucket_count.get() as usize;
        (bucket_count > 0)
            .then(|| self.get_index_offset() + select_bucket(key, bucket_count) * size_of::<Bucket>())
    }

    /// File offset of the table entry of page `index`, if the base has that page.
    pub(super) fn get_entry_offset(&self, index: PageIndex) -> Option<usize> {
        let table_offset = self.get_index_offset() + self.get_index_bytes();
        (index.to_usize() < self.get_page_count())
            .then(|| table_offset + index.to_usize() * size_of::<PageEntry>())
    }

    fn get_index_offset(&self) -> usize {
        self.index_offset.get().try_into().expect("the header was checked against the size")
    }

    fn get_index_bytes(&self) -> usize {
        self.bucket_count.get() as usize * size_of::<Bucket>()
    }
}

/// One row of the page table.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct PageEntry {
    pub fingerprint: Fingerprint,
    pub offset: U64,
    pub length: U16,
    pub checksum: U32,
}

/// The seed ties the stored `bytes` to their codec and their row of the page table.
#[expect(clippy::cast_possible_truncation, reason = "the format stores the low 32 bits")]
pub fn compute_checksum(codec: BaseCodec, index: PageIndex, fingerprint: Fingerprint, bytes: &[u8]) -> u32 {
    XxHash3_64::oneshot_with_seed(fingerprint.to_u64() ^ u64::from(index.0) ^ (codec as u64) << 32, bytes)
        as u32
}
