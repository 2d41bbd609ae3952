//! The blocks of version 1. This build decodes all their encodings, and writes the simplest for clients of 0.3.0.
//!
//! [`Encoding`] lists the representations. [`filtered`] and the modules that it names specify the
//! reversible filters that run before zstd. `journal/block-encoding.md` has the gain of each.

mod calls;
#[allow(unsafe_code)]
mod compressor;
#[allow(unsafe_code)]
mod decompressor;
mod delta;
mod filtered;
mod hex;
mod pointers;
mod references;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;

use coldpool_linux::mapping::MappedArray;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{CCtx, find_frame_compressed_size};

pub(crate) use self::compressor::Compressor;
pub(crate) use self::decompressor::Decompressor;
pub(crate) use self::references::{BlockLayout, Reference, apply_delta, split_base_ids};
use crate::{BaseLocation, MAX_BLOCK_PAGES, PAGE_SIZE, Page};

/// Stored representation of a block. The values are part of the segment format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Encoding {
    /// The pages, unchanged.
    Raw = 0,
    /// One zstd frame.
    Zstd = 1,
    /// One zstd frame with the main stream, then one with the hex stream unless that is empty.
    /// `codec/filtered.rs` specifies the streams.
    Filtered = 2,
    /// References to pages of bases, then a block of another encoding with the other pages and the deltas.
    /// `codec/references.rs` specifies it.
    BaseRelative = 3,
}

impl Encoding {
    pub fn from_code(code: u8) -> Option<Self> {
        [Self::Raw, Self::Zstd, Self::Filtered, Self::BaseRelative]
            .into_iter()
            .find(|encoding| *encoding as u8 == code)
    }
}

/// A set of encodings: bit `n` stands for the encoding with code `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodingSet(pub u32);

impl EncodingSet {
    /// What every client must decode.
    pub const REQUIRED: Self = Self(0b11);
    /// What this build decodes.
    pub const SUPPORTED: Self = Self(Self::BLOCKS.0 | Self::RECORDS.0);
    /// The encodings of version 1, which a client of release 0.3.0 decodes.
    pub const BLOCKS: Self = Self(0b1111);
    /// Version 2 with all of its record kinds. A new kind takes a new bit.
    pub const RECORDS: Self = Self(1 << 4);

    pub fn contains(self, encoding: Encoding) -> bool {
        self.0 & 1 << encoding as u8 != 0
    }

    pub fn contains_all(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// Writes references to equal base pages, and one zstd frame of the other pages.
#[derive(Default)]
pub struct BlockEncoder {
    context: CCtx<'static>,
    frame: Vec<u8>,
    output: Vec<u8>,
}

impl BlockEncoder {
    /// `pages` has one page for each `None` in `base_pages`. The result is never longer than all the pages.
    pub fn encode_block<'a>(
        &'a mut self,
        base_pages: &[Option<BaseLocation>],
        pages: &'a [Page],
    ) -> (Encoding, &'a [u8]) {
        let input = pages.as_flattened();
        self.frame.resize(input.len(), 0);
        // zstd fails when its frame does not fit.
        let (encoding, bytes) = match self.context.compress(&mut self.frame[..], input, 1) {
            Ok(length) => (Encoding::Zstd, &self.frame[..length]),
            Err(_) => (Encoding::Raw, input),
        };
        if base_pages.iter().all(Option::is_none) {
            return (encoding, bytes);
        }
        self.output.clear();
        references::write_prefix(base_pages, encoding, &mut self.output);
        self.output.extend_from_slice(bytes);
        (Encoding::BaseRelative, &self.output)
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the {encoding:?} block does not decode to {page_count} pages")]
pub struct DecodeError {
    encoding: Encoding,
    page_count: usize,
}

/// For callers in which a failed mapping ends the process, like any failed allocation.
pub(crate) const MAPPING_EXPECTATION: &str = "a decoder's buffer fits in the address space";

/// Decodes untrusted blocks that need no base, without allocating.
/// Filters are undone only up to the page that is asked for.
pub struct BlockDecoder {
    pub(crate) context: Decompressor,
    /// Holds the main stream, then the hex stream, of a filtered block.
    streams: MappedArray<u8>,
    pages: MappedArray<u8>,
    page_count: usize,
    /// This many of `pages` are valid.
    decoded_count: usize,
    /// The parts of the two streams that hold the other pages.
    stream_ranges: [Range<usize>; 2],
}

impl Default for BlockDecoder {
    fn default() -> Self {
        Self::new().expect(MAPPING_EXPECTATION)
    }
}

impl BlockDecoder {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            context: Decompressor::new()?,
            streams: MappedArray::new(MAX_BLOCK_PAGES * filtered::MAX_RECORD_SIZE)?,
            pages: MappedArray::new(MAX_BLOCK_PAGES * PAGE_SIZE)?,
            page_count: 0,
            decoded_count: 0,
            stream_ranges: [0..0, 0..0],
        })
    }

    /// Replaces the current block by `input`, the encoding of `page_count` pages. After an error there is none.
    pub fn load_block(
        &mut self,
        encoding: Encoding,
        input: &[u8],
        page_count: usize,
    ) -> Result<(), DecodeError> {
        let error = DecodeError { encoding, page_count };
        self.page_count = 0;
        if page_count > MAX_BLOCK_PAGES {
            return Err(error);
        }
        let output = &mut self.pages[..page_count * PAGE_SIZE];
        match encoding {
            Encoding::Raw if input.len() == output.len() => output.copy_from_slice(input),
            Encoding::Zstd if self.context.decompress(output, input) == Some(output.len()) => {}
            Encoding::Filtered => {
                self.stream_ranges = self.decompress_streams(input, page_count).ok_or(error)?
            }
            _ => return Err(error),
        }
        self.page_count = page_count;
        self.decoded_count = if encoding == Encoding::Filtered { 0 } else { page_count };
        Ok(())
    }

    /// Returns page `index` of the current block, if the block has that many.
    pub fn decode_page(&mut self, index: usize) -> Result<Option<&Page>, DecodeError> {
        let pages = &mut self.pages.as_chunks_mut().0[..self.page_count];
        if (self.decoded_count..self.page_count).contains(&index) {
            let mut streams = self.stream_ranges.clone().map(|range| &self.streams[range]);
            filtered::decode_pages(&mut streams, pages, self.decoded_count..index + 1)
                .ok_or(DecodeError { encoding: Encoding::Filtered, page_count: self.page_count })?;
            for (range, stream) in self.stream_ranges.iter_mut().zip(streams) {
                range.start = range.end - stream.len();
            }
            self.decoded_count = index + 1;
        }
        Ok(pages.get(index))
    }

    fn decompress_streams(&mut self, input: &[u8], page_count: usize) -> Option<[Range<usize>; 2]> {
        let buffer = &mut self.streams[..page_count * filtered::MAX_RECORD_SIZE];
        let (main_frame, hex_frame) = input.split_at_checked(find_frame_compressed_size(input).ok()?)?;
        let main_length = self.context.decompress(buffer, main_frame)?;
        let hex_length = self.context.decompress(&mut buffer[main_length..], hex_frame)?;
        Some([0..main_length, main_length..main_length + hex_length])
    }
}
