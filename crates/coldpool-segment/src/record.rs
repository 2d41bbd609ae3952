//! The record: the stored form of one page in version 2.
//!
//! ```text
//! references | payload | checksum (3 bytes)
//! ```
//!
//! The group table has each record's [`Descriptor`], which gives its kind, its number of references and its size.

use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::byte_buffer::ByteBuffer;
use crate::{
    BaseId, BaseLocation, GROUP_PAGES, MAX_REFERENCES, PAGE_SIZE, Page, PageIndex, Reference, References,
};

const CHECKSUM_SIZE: usize = 3;
pub const MAX_RECORD_SIZE: usize = PAGE_SIZE + CHECKSUM_SIZE;
/// The first byte of a reference is below this for a page of the segment, and otherwise selects a base.
const FIRST_BASE_TAG: u8 = 2;
pub const MAX_SEGMENT_BASES: usize = (u8::MAX - FIRST_BASE_TAG) as usize + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// The payload is the page.
    Raw,
    /// The payload is one LZ4 block.
    Lz4,
    /// The payload is one zstd frame.
    Zstd,
    /// The page equals its only reference, which is a base page. There is no payload.
    BasePage,
    /// The payload codes the page against its references; see [`crate::dense`].
    Dense,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub kind: RecordKind,
    pub references: References,
    pub payload: &'a [u8],
}

impl<'a> Record<'a> {
    /// A record without references.
    pub fn new(kind: RecordKind, payload: &'a [u8]) -> Self {
        Self { kind, references: References::new(), payload }
    }

    pub fn from_base_page(location: BaseLocation) -> Self {
        Self {
            kind: RecordKind::BasePage,
            references: [Reference::Base(location)].into_iter().collect(),
            payload: &[],
        }
    }

    /// The record for the result of a dense encoder, which has `references` unless `page` is to be stored raw.
    pub fn from_dense_payload(page: &'a Page, references: Option<References>, payload: &'a [u8]) -> Self {
        match references {
            Some(references) => Self { kind: RecordKind::Dense, references, payload }.or_raw(page),
            None => Self::new(RecordKind::Raw, page),
        }
    }

    /// The raw record of `page`, unless this one is smaller.
    pub(crate) fn or_raw(self, page: &'a Page) -> Self {
        if self.get_size() < MAX_RECORD_SIZE { self } else { Self::new(RecordKind::Raw, page) }
    }

    pub fn get_size(&self) -> usize {
        let get_size = |reference: &Reference| if matches!(reference, Reference::Base(_)) { 4 } else { 3 };
        self.references.iter().map(get_size).sum::<usize>() + self.payload.len() + CHECKSUM_SIZE
    }

    /// Appends the record of page `index` to `output`. `get_position` looks a base up in the segment's list.
    ///
    /// # Panics
    /// If the record is not raw and has [`MAX_RECORD_SIZE`] bytes or more.
    pub(crate) fn serialize<E>(
        &self,
        index: PageIndex,
        mut get_position: impl FnMut(BaseId) -> Result<u8, E>,
        output: &mut ByteBuffer,
    ) -> Result<Descriptor, E> {
        let start = output.len();
        for reference in &self.references {
            match reference {
                Reference::Segment(page) => output.extend_from_slice(&page.0.to_be_bytes()[1..]),
                Reference::Base(BaseLocation { base, page }) => {
                    output.extend_from_slice(&[FIRST_BASE_TAG + get_position(*base)?]);
                    output.extend_from_slice(&page.0.to_be_bytes()[1..]);
                }
            }
        }
        output.extend_from_slice(self.payload);
        let descriptor = Descriptor::new(self.kind, self.references.len(), output.len() - start);
        let checksum = compute_checksum(index, descriptor, &output[start..]);
        output.extend_from_slice(&checksum);
        Ok(descriptor)
    }

    /// Parses the `body` of page `index`. Returns `None` if it is malformed, or refers to anything but an earlier
    /// page of the segment or a base for which `get_base_id` has the identity.
    pub(crate) fn parse(
        index: PageIndex,
        descriptor: Descriptor,
        mut body: &'a [u8],
        get_base_id: impl Fn(usize) -> Option<BaseId>,
    ) -> Option<Self> {
        let ((kind, reference_count), mut references) = (descriptor.get_kind()?, References::new());
        for _ in 0..reference_count {
            let position = body.first()?.checked_sub(FIRST_BASE_TAG);
            let [.., high, middle, low] = *body.split_off(..3 + usize::from(position.is_some()))? else {
                return None;
            };
            let page = PageIndex(u32::from_be_bytes([0, high, middle, low]));
            references.push(match position {
                Some(position) => Reference::Base(BaseLocation { base: get_base_id(position.into())?, page }),
                None if page < index && kind == RecordKind::Dense => Reference::Segment(page),
                None => return None,
            });
        }
        (kind != RecordKind::BasePage || body.is_empty()).then_some(Self { kind, references, payload: body })
    }
}

/// The seed ties a record to its place in the table.
fn compute_checksum(index: PageIndex, descriptor: Descriptor, body: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let seed = u64::from(index.0) << 16 | u64::from(descriptor.0.get());
    // Hashing with a seed would first derive a secret of 192 bytes from it.
    let hash = XxHash3_64::oneshot(body) ^ XxHash3_64::oneshot(&seed.to_le_bytes());
    *hash.to_le_bytes().first_chunk().expect("the hash has 8 bytes")
}

/// Returns the record `bytes` of page `index` without its checksum, if that matches.
pub fn verify_checksum(index: PageIndex, descriptor: Descriptor, bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (*checksum == compute_checksum(index, descriptor, body)).then_some(body)
}

/// A code in the high 4 bits, and the size of the references and the payload in the low 12. Zero is an unused index.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct Descriptor(U16);

impl Descriptor {
    const SIZE_BITS: u32 = 12;
    /// The kind and the number of references of the codes from 1 on.
    const KINDS: [(RecordKind, usize); 5 + MAX_REFERENCES] = [
        (RecordKind::Raw, 0),
        (RecordKind::Lz4, 0),
        (RecordKind::Zstd, 0),
        (RecordKind::BasePage, 1),
        (RecordKind::Dense, 0),
        (RecordKind::Dense, 1),
        (RecordKind::Dense, 2),
        (RecordKind::Dense, 3),
    ];

    fn new(kind: RecordKind, reference_count: usize, body_size: usize) -> Self {
        assert!(if kind == RecordKind::Raw { body_size == PAGE_SIZE } else { body_size < PAGE_SIZE });
        let position = Self::KINDS.iter().position(|entry| *entry == (kind, reference_count));
        let code = 1 + position.expect("the kind has this number of references");
        Self(U16::new(
            ((code << Self::SIZE_BITS) | (body_size % PAGE_SIZE)).try_into().expect("a code has 4 bits"),
        ))
    }

    fn get_kind(self) -> Option<(RecordKind, usize)> {
        Self::KINDS.get(usize::from(self.0.get() >> Self::SIZE_BITS).checked_sub(1)?).copied()
    }

    /// At most [`MAX_RECORD_SIZE`], and zero for an unused index.
    #[expect(clippy::cast_possible_truncation, reason = "both constants have 13 bits")]
    pub fn get_record_size(self) -> u16 {
        match self.0.get() >> Self::SIZE_BITS {
            0 => 0,
            1 => MAX_RECORD_SIZE as u16,
            _ => self.0.get() % (1 << Self::SIZE_BITS) + CHECKSUM_SIZE as u16,
        }
    }
}

/// One row of the group table. The group's records follow each other from `offset` on.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct GroupEntry {
    pub offset: U32,
    pub descriptors: [Descriptor; GROUP_PAGES],
}

impl GroupEntry {
    /// File offset of the record after the first `count`.
    pub fn get_offset(&self, count: usize) -> usize {
        let sizes =
            self.descriptors[..count].iter().map(|descriptor| usize::from(descriptor.get_record_size()));
        self.offset.get() as usize + sizes.sum::<usize>()
    }
}
