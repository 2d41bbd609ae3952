//! Reads pages from a segment whose bytes are not trusted.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use coldpool_linux::mapping::MappedArray;
use zerocopy::{FromBytes, IntoBytes};

use crate::codec::map_buffer;
use crate::{
    BlockDecoder, BlockEntry, DecodeError, DomainId, Encoding, FormatError, Header, MAX_BLOCK_PAGES,
    PAGE_SIZE, Page, PageIndex, SegmentId,
};

/// Random access to the bytes of a segment.
pub trait SegmentSource {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()>;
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
    #[error(transparent)]
    Decode(#[from] DecodeError),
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

/// A page in the form in which its segment stores it. Equal values decode to equal pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodedPage<'a> {
    pub index_in_block: usize,
    pub block_page_count: usize,
    pub encoding: Encoding,
    pub block_bytes: &'a [u8],
}

/// The block in a reader's `encoded` buffer, which matches its checksum.
#[derive(Clone, Copy)]
struct CachedBlock {
    /// Its segment and block index.
    key: (SegmentId, usize),
    encoding: Encoding,
    page_count: usize,
    length: usize,
}

/// Decodes pages into buffers that are allocated once, and caches the most recent block.
pub struct PageReader {
    decoder: BlockDecoder,
    encoded: MappedArray<u8>,
    cached_block: Option<CachedBlock>,
    /// `decoder` holds `cached_block`.
    is_loaded: bool,
}

impl Default for PageReader {
    fn default() -> Self {
        Self {
            decoder: BlockDecoder::default(),
            encoded: map_buffer(MAX_BLOCK_PAGES * PAGE_SIZE),
            cached_block: None,
            is_loaded: false,
        }
    }
}

impl PageReader {
    /// Returns page `index` of the segment that `header` was read from.
    pub fn read_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<&Page, ReadError> {
        let block = self.fetch_block(source, header, index)?;
        if !self.is_loaded {
            self.decoder.load_block(block.encoding, &self.encoded[..block.length], block.page_count)?;
            self.is_loaded = true;
        }
        self.decoder
            .decode_page(index.to_usize() % header.get_pages_per_block())?
            .ok_or(ReadError::MissingPage(index))
    }

    /// Like [`Self::read_page`], but only verifies the block's checksum and decodes nothing.
    pub fn read_encoded_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<EncodedPage<'_>, ReadError> {
        let block = self.fetch_block(source, header, index)?;
        let page = EncodedPage {
            index_in_block: index.to_usize() % header.get_pages_per_block(),
            block_page_count: block.page_count,
            encoding: block.encoding,
            block_bytes: &self.encoded[..block.length],
        };
        if page.index_in_block < block.page_count { Ok(page) } else { Err(ReadError::MissingPage(index)) }
    }

    /// Makes the block of page `index` the cached one.
    fn fetch_block(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<CachedBlock, ReadError> {
        if index.to_usize() >= header.get_index_count() {
            return Err(ReadError::MissingPage(index));
        }
        let block_index = index.to_usize() / header.get_pages_per_block();
        let key = (header.get_id(), block_index);
        if let Some(block) = self.cached_block.filter(|block| block.key == key) {
            return Ok(block);
        }
        (self.cached_block, self.is_loaded) = (None, false);
        let entry: BlockEntry = read_value(source, header.get_entry_offset(block_index))?;
        let (range, page_count) = (entry.get_byte_range(), entry.get_page_count());
        let encoding = Encoding::from_code(entry.encoding)
            .filter(|_| page_count <= header.get_pages_per_block() && range.len() <= page_count * PAGE_SIZE)
            .ok_or(ReadError::BlockEntry(block_index))?;
        let encoded = &mut self.encoded[..range.len()];
        source.read_bytes(range.start, encoded)?;
        if !entry.matches_checksum(encoded) {
            return Err(ReadError::Checksum(block_index));
        }
        Ok(*self.cached_block.insert(CachedBlock { key, encoding, page_count, length: range.len() }))
    }
}

fn read_value<T: FromBytes + IntoBytes>(
    source: &(impl SegmentSource + ?Sized),
    offset: usize,
) -> io::Result<T> {
    let mut value = T::new_zeroed();
    source.read_bytes(offset, value.as_mut_bytes())?;
    Ok(value)
}
