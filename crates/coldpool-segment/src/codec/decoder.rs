//! Decodes untrusted blocks that need no base, without allocating.

use coldpool_linux::mapping::MappedArray;
use zstd::zstd_safe::find_frame_compressed_size;

use super::decompressor::{Decompressor, FrameDecoder};
use super::{Encoding, filtered, map_buffer};
use crate::{MAX_BLOCK_PAGES, PAGE_SIZE, Page};

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the {encoding:?} block does not decode to {page_count} pages")]
pub struct DecodeError {
    encoding: Encoding,
    page_count: usize,
}

/// Decompresses a block and undoes its filters only up to the page that is asked for.
pub struct BlockDecoder {
    encoding: Encoding,
    page_count: usize,
    /// Decodes the pages of a zstd block, or the main stream of a filtered one.
    frame: FrameDecoder,
    frame_length: usize,
    /// Keeps no state between calls.
    pub(crate) decompressor: Decompressor,
    hex_stream: MappedArray<u8>,
    hex_length: usize,
    /// The first `decoded_count` pages of a filtered block.
    pages: MappedArray<u8>,
    decoded_count: usize,
    /// The bytes of the main and the hex stream that those pages have consumed.
    stream_offsets: [usize; 2],
}

impl Default for BlockDecoder {
    fn default() -> Self {
        Self {
            encoding: Encoding::Raw,
            page_count: 0,
            frame: FrameDecoder::new(MAX_BLOCK_PAGES * filtered::MAX_RECORD_SIZE),
            frame_length: 0,
            decompressor: Decompressor::new(),
            hex_stream: map_buffer(MAX_BLOCK_PAGES * PAGE_SIZE / 2),
            hex_length: 0,
            pages: map_buffer(MAX_BLOCK_PAGES * PAGE_SIZE),
            decoded_count: 0,
            stream_offsets: [0; 2],
        }
    }
}

impl BlockDecoder {
    /// Replaces the current block by `input`, the encoding of `page_count` pages. After an error there is none.
    pub fn load_block(
        &mut self,
        encoding: Encoding,
        input: &[u8],
        page_count: usize,
    ) -> Result<(), DecodeError> {
        (self.encoding, self.page_count, self.decoded_count, self.stream_offsets) = (encoding, 0, 0, [0; 2]);
        self.start_block(input, page_count).ok_or(DecodeError { encoding, page_count })?;
        self.page_count = page_count;
        Ok(())
    }

    /// Returns page `index` of the current block, if the block has that many. `input` is that of [`Self::load_block`].
    pub fn decode_page<'a>(
        &'a mut self,
        input: &'a [u8],
        index: usize,
    ) -> Result<Option<&'a Page>, DecodeError> {
        let error = DecodeError { encoding: self.encoding, page_count: self.page_count };
        if index >= self.page_count {
            return Ok(None);
        }
        let bytes = match self.encoding {
            Encoding::Zstd => self.decompress_pages(input, index + 1),
            Encoding::Filtered => self.decode_records(input, index + 1),
            _ => Some(input),
        };
        bytes.and_then(|bytes| bytes.as_chunks().0.get(index)).map(Some).ok_or(error)
    }

    fn start_block(&mut self, input: &[u8], page_count: usize) -> Option<()> {
        match (self.encoding, page_count) {
            (Encoding::Raw, 0..=MAX_BLOCK_PAGES) => {
                return (input.len() == page_count * PAGE_SIZE).then_some(());
            }
            (Encoding::Zstd, 1..=MAX_BLOCK_PAGES) => {
                self.frame_length = input.len();
                self.frame.start_frame(page_count * PAGE_SIZE);
            }
            (Encoding::Filtered, 1..=MAX_BLOCK_PAGES) => {
                self.frame_length = find_frame_compressed_size(input).ok()?;
                self.hex_length =
                    self.decompressor.decompress(&mut self.hex_stream, input.get(self.frame_length..)?)?;
                self.frame.start_frame(page_count * filtered::MAX_RECORD_SIZE);
            }
            _ => return None,
        }
        Some(())
    }

    /// Returns at least the first `count` pages of a zstd block.
    fn decompress_pages(&mut self, input: &[u8], count: usize) -> Option<&[u8]> {
        if count == self.page_count {
            self.frame.finish_frame(input)?;
        }
        while self.frame.get_output().len() < count * PAGE_SIZE {
            self.frame.advance(input)?;
        }
        Some(self.frame.get_output())
    }

    /// Returns at least the first `count` pages of a filtered block.
    fn decode_records(&mut self, input: &[u8], count: usize) -> Option<&[u8]> {
        let frame = input.get(..self.frame_length)?;
        if count == self.page_count {
            self.frame.finish_frame(frame)?;
        }
        while self.decoded_count < count {
            let whole_streams = [self.frame.get_output(), &self.hex_stream[..self.hex_length]];
            let mut streams = [0, 1].map(|index| &whole_streams[index][self.stream_offsets[index]..]);
            let pages = &mut self.pages.as_chunks_mut().0[..self.page_count];
            if filtered::decode_pages(&mut streams, pages, self.decoded_count..self.decoded_count + 1)
                .is_some()
            {
                self.stream_offsets = [0, 1].map(|index| whole_streams[index].len() - streams[index].len());
                self.decoded_count += 1;
            } else {
                // The record is incomplete, or else the frame will end without making it valid.
                self.frame.advance(frame)?;
            }
        }
        Some(&self.pages)
    }
}
