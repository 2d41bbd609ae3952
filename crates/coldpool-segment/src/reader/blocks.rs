//! Reads the blocks of version 1.

use std::io;

use coldpool_linux::mapping::MappedArray;

use super::{ReadError, SegmentSource, StoredPage, get_base, read_value};
use crate::codec::{BlockLayout, Reference, apply_delta};
use crate::{BaseLocation, BlockDecoder, BlockEntry, Encoding, MAX_BLOCK_PAGES, PAGE_SIZE, Page, SegmentId};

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
pub struct BlockReader {
    pub decoder: BlockDecoder,
    encoded: MappedArray<u8>,
    /// The stored bytes of a base page or the result of a delta, then the base page.
    base_buffers: MappedArray<u8>,
    cached_block: Option<CachedBlock>,
    /// The key of the block whose inner block `decoder` holds. Reading a base's page leaves it there.
    loaded_key: Option<(SegmentId, usize)>,
}

impl BlockReader {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            decoder: BlockDecoder::new()?,
            encoded: MappedArray::new(MAX_BLOCK_PAGES * PAGE_SIZE)?,
            base_buffers: MappedArray::new(2 * PAGE_SIZE)?,
            cached_block: None,
            loaded_key: None,
        })
    }

    pub fn read_page(
        &mut self,
        stored @ StoredPage { source, index, .. }: StoredPage<'_, impl SegmentSource + ?Sized>,
    ) -> Result<&Page, ReadError> {
        let (block, index_in_block) = fetch_block(&mut self.cached_block, &mut self.encoded, stored)?;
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
        stored @ StoredPage { source, .. }: StoredPage<'_, impl SegmentSource + ?Sized>,
    ) -> Result<EncodedPage<'_>, ReadError> {
        let (block, index_in_block) = fetch_block(&mut self.cached_block, &mut self.encoded, stored)?;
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

/// Makes the block of page `index` the one in `cache` and `buffer`. Returns it and the page's index in it.
fn fetch_block<'a>(
    cache: &'a mut Option<CachedBlock>,
    buffer: &mut [u8],
    StoredPage { source, header, index }: StoredPage<'_, impl SegmentSource + ?Sized>,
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
