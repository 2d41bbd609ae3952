//! Reads pages from a segment whose bytes are not trusted.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::memfd::{SealedFile, SealedMapping};
use zerocopy::{FromBytes, IntoBytes};

use crate::codec::{BlockLayout, MAPPING_EXPECTATION, Reference, apply_delta};
use crate::{
    Base, BaseError, BaseId, BaseLocation, BlockDecoder, BlockEntry, DecodeError, DomainId, Encoding,
    FormatError, Header, MAX_BLOCK_PAGES, PAGE_SIZE, Page, PageIndex, SegmentId,
};

/// Random access to the bytes of a segment or a base.
pub trait SegmentSource {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()>;

    /// Returns base `id` if it stays available for as long as this segment. [`read_base_ids`] lists the ones it needs.
    fn find_base(&self, _id: BaseId) -> Option<&Base> {
        None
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
        self.get_file().read_bytes(offset, buffer)
    }
}

impl SegmentSource for SealedMapping {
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

/// Returns the bases that the segment's blocks may refer to.
pub fn read_base_ids(source: &(impl SegmentSource + ?Sized), header: &Header) -> io::Result<Vec<BaseId>> {
    let mut ids = vec![BaseId::default(); header.get_base_list_size() / size_of::<BaseId>()];
    source.read_bytes(
        header.get_entry_offset(0).saturating_sub(header.get_base_list_size()),
        ids.as_mut_bytes(),
    )?;
    Ok(ids)
}

/// A page in the form in which its segment stores it. Equal values decode to equal pages.
#[derive(Clone, Copy, Debug)]
pub struct EncodedPage<'a> {
    pub index_in_block: usize,
    pub block_page_count: usize,
    pub encoding: Encoding,
    pub block_bytes: &'a [u8],
    /// The base page that this page equals.
    pub base_page: Option<BaseLocation>,
}

impl PartialEq for EncodedPage<'_> {
    fn eq(&self, other: &Self) -> bool {
        let get_key =
            |page: &Self| (page.index_in_block, page.block_page_count, page.encoding, page.block_bytes);
        self.base_page.is_some() && self.base_page == other.base_page || get_key(self) == get_key(other)
    }
}

/// The block in a reader's `encoded` buffer, which matches its checksum.
struct CachedBlock {
    /// Its segment and block index.
    key: (SegmentId, usize),
    encoding: Encoding,
    page_count: usize,
    length: usize,
    layout: BlockLayout,
}

/// Decodes pages into buffers that are allocated once, and caches the most recent block.
pub struct PageReader {
    decoder: BlockDecoder,
    encoded: MappedArray<u8>,
    /// The stored bytes of a base page or the result of a delta, then the base page.
    base_buffers: MappedArray<u8>,
    cached_block: Option<CachedBlock>,
    /// The key of the block whose inner block `decoder` holds. Reading a base's page leaves it there.
    loaded_key: Option<(SegmentId, usize)>,
}

impl Default for PageReader {
    fn default() -> Self {
        Self::new().expect(MAPPING_EXPECTATION)
    }
}

impl PageReader {
    /// Fails if the buffers cannot be mapped. A VM's process must survive that, so it does not use `default`.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            decoder: BlockDecoder::new()?,
            encoded: MappedArray::new(MAX_BLOCK_PAGES * PAGE_SIZE)?,
            base_buffers: MappedArray::new(2 * PAGE_SIZE)?,
            cached_block: None,
            loaded_key: None,
        })
    }

    /// Returns page `index` of the segment that `header` was read from.
    pub fn read_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<&Page, ReadError> {
        let (block, index_in_block) =
            fetch_block(&mut self.cached_block, &mut self.encoded, source, header, index)?;
        let reference = block.layout.references[index_in_block];
        let [buffer, page] = self.base_buffers.as_chunks_mut().0 else {
            unreachable!("two pages were mapped")
        };
        if let Some(location) = reference.get_location() {
            get_base(source, location)?.read_page(location.page, &mut self.decoder.context, buffer, page)?;
        }
        if !reference.has_inner_page() {
            return Ok(page);
        }
        if self.loaded_key != Some(block.key) {
            self.loaded_key = None;
            let BlockLayout { inner_encoding, inner_offset, .. } = block.layout;
            let inner_count = block.layout.count_inner_pages(block.page_count);
            self.decoder.load_block(
                inner_encoding,
                &self.encoded[inner_offset..block.length],
                inner_count,
            )?;
            self.loaded_key = Some(block.key);
        }
        let inner_index = block.layout.count_inner_pages(index_in_block);
        let inner_page = self.decoder.decode_page(inner_index)?.ok_or(ReadError::MissingPage(index))?;
        if reference == Reference::None {
            return Ok(inner_page);
        }
        apply_delta(page, inner_page, buffer).ok_or(ReadError::BlockEntry(block.key.1))?;
        Ok(buffer)
    }

    /// Like [`Self::read_page`], but decodes nothing. It verifies the checksums of the block and of any base page.
    pub fn read_encoded_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<EncodedPage<'_>, ReadError> {
        let (block, index_in_block) =
            fetch_block(&mut self.cached_block, &mut self.encoded, source, header, index)?;
        let reference = block.layout.references[index_in_block];
        if let Some(location) = reference.get_location() {
            get_base(source, location)?
                .read_encoded_page(location.page, &mut self.base_buffers.as_chunks_mut().0[0])?;
        }
        Ok(EncodedPage {
            index_in_block,
            block_page_count: block.page_count,
            encoding: block.encoding,
            block_bytes: &self.encoded[..block.length],
            base_page: reference.get_location().filter(|_| !reference.has_inner_page()),
        })
    }
}

fn get_base(source: &(impl SegmentSource + ?Sized), location: BaseLocation) -> Result<&Base, ReadError> {
    source.find_base(location.base).ok_or(ReadError::MissingBase(location.base))
}

/// Makes the block of page `index` the one in `cache` and `buffer`. Returns it and the page's index in it.
fn fetch_block<'a>(
    cache: &'a mut Option<CachedBlock>,
    buffer: &mut [u8],
    source: &(impl SegmentSource + ?Sized),
    header: &Header,
    index: PageIndex,
) -> Result<(&'a mut CachedBlock, usize), ReadError> {
    if index.to_usize() >= header.get_index_count() {
        return Err(ReadError::MissingPage(index));
    }
    let pages_per_block = header.get_pages_per_block();
    let (block_index, index_in_block) =
        (index.to_usize() / pages_per_block, index.to_usize() % pages_per_block);
    let key = (header.get_id(), block_index);
    if cache.as_ref().is_none_or(|block| block.key != key) {
        *cache = None;
        let entry: BlockEntry = read_value(source, header.get_entry_offset(block_index))?;
        let (range, page_count) = (entry.get_byte_range(), entry.get_page_count());
        let encoding = Encoding::from_code(entry.encoding)
            .filter(|_| page_count <= pages_per_block && range.len() <= page_count * PAGE_SIZE)
            .ok_or(ReadError::BlockEntry(block_index))?;
        let bytes = &mut buffer[..range.len()];
        source.read_bytes(range.start, bytes)?;
        if !entry.matches_checksum(bytes) {
            return Err(ReadError::Checksum(block_index));
        }
        let layout =
            BlockLayout::parse(encoding, bytes, page_count).ok_or(ReadError::BlockEntry(block_index))?;
        *cache = Some(CachedBlock { key, encoding, page_count, length: range.len(), layout });
    }
    let block = cache.as_mut().filter(|block| index_in_block < block.page_count);
    Ok((block.ok_or(ReadError::MissingPage(index))?, index_in_block))
}

pub(crate) fn read_value<T: FromBytes + IntoBytes>(
    source: &(impl SegmentSource + ?Sized),
    offset: usize,
) -> io::Result<T> {
    let mut value = T::new_zeroed();
    source.read_bytes(offset, value.as_mut_bytes())?;
    Ok(value)
}
