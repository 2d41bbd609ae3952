//! Reads pages from a segment whose bytes are not trusted.

mod blocks;
mod comparison;
mod fetching;
mod records;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use coldpool_linux::memfd::{SealedFile, SealedMapping};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, IntoBytes};

use self::blocks::BlockReader;
pub use self::blocks::EncodedPage;
pub use self::comparison::PageComparator;
use self::records::RecordReader;
use crate::codec::MAPPING_EXPECTATION;
use crate::record::{Descriptor, GroupEntry};
use crate::{
    Base, BaseError, BaseId, BaseLocation, BlockEntry, DecodeError, DomainId, FormatError, Header,
    MAX_DECODED_RECORDS, Page, PageIndex, Record, Reference, SegmentFormat, SegmentId,
};

/// Random access to the bytes of a segment or a base.
pub trait SegmentSource {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()>;

    /// Announces a read at `offset`. A mapped source loads those bytes into the CPU's cache meanwhile.
    fn prefetch_bytes(&self, _offset: usize) {}

    /// Returns base `id` if it stays available for as long as this segment. [`read_base_ids`] lists the ones it needs.
    fn find_base(&self, _id: BaseId) -> Option<&Base> {
        None
    }

    /// For a source that has a copy of some records instead of the segment's bytes, and vouches for their integrity.
    fn find_record(&self, _index: PageIndex) -> Option<Record<'_>> {
        None
    }

    /// Returns element `position` of [`read_base_ids`]. A source that has the list saves a read.
    fn get_base_id(&self, header: &Header, position: usize) -> Option<BaseId> {
        read_base_ids(self, header).ok()?.get(position).copied()
    }
}

impl SegmentSource for File {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset as u64)
    }
}

impl SegmentSource for [u8] {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset..).unwrap_or_default(), buffer)
    }
}

impl SegmentSource for SealedFile {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }
}

impl SegmentSource for SealedMapping {
    fn prefetch_bytes(&self, offset: usize) {
        self.get(offset).inspect(|byte| crate::prefetch::prefetch(*byte));
    }

    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self[..].read_bytes(offset, buffer)
    }
}

impl SegmentSource for Vec<u8> {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self[..].read_bytes(offset, buffer)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cannot read the segment: {0}")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("the segment has no page {}", .0.0)]
    MissingPage(PageIndex),
    #[error("the table entry of block {0} is invalid")]
    BlockEntry(usize),
    #[error("block {0} fails its checksum")]
    Checksum(usize),
    #[error("the record of page {} fails its checksum", .0.0)]
    RecordChecksum(PageIndex),
    #[error("the record of page {} is malformed", .0.0)]
    Record(PageIndex),
    #[error("page {} depends on more than {MAX_DECODED_RECORDS} records", .0.0)]
    Depth(PageIndex),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the segment needs base {0}, which is not held")]
    MissingBase(BaseId),
    #[error(transparent)]
    Base(#[from] BaseError),
}

/// Reads the header of segment `id`, a file of `size` bytes, and checks that it belongs to `domain_id`.
pub fn read_header(
    source: &(impl SegmentSource + ?Sized),
    size: usize,
    id: SegmentId,
    domain_id: DomainId,
) -> Result<Header, ReadError> {
    let header: Header = read_value(source, 0)?;
    header.validate(size, id, domain_id)?;
    Ok(header)
}

/// Returns the bases that the segment's pages may refer to.
pub fn read_base_ids(source: &(impl SegmentSource + ?Sized), header: &Header) -> io::Result<Vec<BaseId>> {
    let mut ids = vec![BaseId::default(); header.get_base_list_size() / size_of::<BaseId>()];
    source.read_bytes(
        header.get_entry_offset(0).saturating_sub(header.get_base_list_size()),
        ids.as_mut_bytes(),
    )?;
    Ok(ids)
}

/// Returns, for each of [`read_base_ids`], about how many bytes larger the segment would be without that base.
/// Version 1 does not record it, and yields zeros.
pub fn read_base_savings(source: &(impl SegmentSource + ?Sized), header: &Header) -> io::Result<Vec<usize>> {
    let mut savings = vec![U32::ZERO; header.get_base_list_size() / size_of::<BaseId>()];
    if header.get_format() == SegmentFormat::Records {
        let offset =
            header.get_entry_offset(0).saturating_sub(header.get_base_list_size() + savings.as_bytes().len());
        source.read_bytes(offset, savings.as_mut_bytes())?;
    }
    Ok(savings.into_iter().map(|bytes| bytes.get() as usize).collect())
}

/// Returns the stored size of each page index, without the tables. A block is divided evenly among its pages.
pub fn read_page_sizes(source: &(impl SegmentSource + ?Sized), header: &Header) -> io::Result<Vec<u16>> {
    let mut table = vec![0; header.get_block_count() * header.get_format().get_entry_size()];
    source.read_bytes(header.get_entry_offset(0), &mut table)?;
    const TABLE_EXPECTATION: &str = "the table consists of whole entries";
    Ok(match header.get_format() {
        SegmentFormat::Records => {
            let entries = <[GroupEntry]>::ref_from_bytes(&table).expect(TABLE_EXPECTATION).iter();
            entries.flat_map(|entry| entry.descriptors.map(Descriptor::get_record_size)).collect()
        }
        SegmentFormat::Blocks => {
            let list_sizes = |entry: &BlockEntry| {
                let (page_count, length) = (entry.get_page_count(), entry.get_byte_range().len());
                let size = u16::try_from(length / page_count.max(1)).unwrap_or(u16::MAX);
                (0..header.get_pages_per_block()).map(move |index| if index < page_count { size } else { 0 })
            };
            <[BlockEntry]>::ref_from_bytes(&table)
                .expect(TABLE_EXPECTATION)
                .iter()
                .flat_map(list_sizes)
                .collect()
        }
    })
}

/// Page `index` of the segment that `header` was read from.
struct StoredPage<'a, S: ?Sized> {
    source: &'a S,
    header: &'a Header,
    index: PageIndex,
}

/// Decodes pages of either format into buffers that are allocated once, and caches the most recent ones.
pub struct PageReader {
    blocks: BlockReader,
    records: RecordReader,
}

impl Default for PageReader {
    fn default() -> Self {
        Self::new().expect(MAPPING_EXPECTATION)
    }
}

impl PageReader {
    /// Fails if the buffers cannot be mapped. A VM's process must survive that, so it does not use `default`.
    pub fn new() -> io::Result<Self> {
        Ok(Self { blocks: BlockReader::new()?, records: RecordReader::new()? })
    }

    /// Returns page `index` of the segment that `header` was read from.
    pub fn read_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<&Page, ReadError> {
        match header.get_format() {
            SegmentFormat::Blocks => self.blocks.read_page(StoredPage { source, header, index }),
            SegmentFormat::Records => self.read_reference(source, header, Reference::Segment(index)),
        }
    }

    /// Returns the page that a record of the segment refers to.
    pub fn read_reference(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        reference: Reference,
    ) -> Result<&Page, ReadError> {
        self.records.read_page(source, header, reference, &mut self.blocks.decoder.context)
    }

    /// Returns the record of page `index` in a segment of version 2. It matches its checksum, and is not decoded.
    pub fn read_record(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<Record<'_>, ReadError> {
        self.records.read_record(StoredPage { source, header, index })
    }

    /// Returns the block of page `index` in a segment of version 1. It matches its checksum, and is not decoded.
    pub fn read_encoded_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<EncodedPage<'_>, ReadError> {
        self.blocks.read_encoded_page(StoredPage { source, header, index })
    }

    /// The number of records and base pages that this reader has decoded in segments of version 2.
    pub fn get_decoded_count(&self) -> usize {
        self.records.decoded_count
    }
}

fn get_base(source: &(impl SegmentSource + ?Sized), location: BaseLocation) -> Result<&Base, ReadError> {
    source.find_base(location.base).ok_or(ReadError::MissingBase(location.base))
}

pub(crate) fn read_value<T: FromBytes + IntoBytes>(
    source: &(impl SegmentSource + ?Sized),
    offset: usize,
) -> io::Result<T> {
    let mut value = T::new_zeroed();
    source.read_bytes(offset, value.as_mut_bytes())?;
    Ok(value)
}
