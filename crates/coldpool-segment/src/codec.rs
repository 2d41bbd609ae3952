//! Block encodings: the conversion between a few pages and their stored bytes.
//!
//! [`Encoding`] lists the representations. [`filtered`] and the modules that it names specify the
//! reversible filters that run before zstd. `journal/block-encoding.md` has the gain of each.

mod calls;
#[allow(unsafe_code)]
mod decompressor;
mod delta;
mod filtered;
mod hex;
mod matcher;
mod pointers;
mod references;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use coldpool_linux::mapping::MappedArray;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{self, CCtx, CParameter, find_frame_compressed_size};

pub(crate) use self::decompressor::Decompressor;
use self::matcher::BaseMatcher;
pub(crate) use self::references::{BlockLayout, Reference, apply_delta, split_base_ids};
use crate::{Base, BaseLocation, Fingerprint, MAX_BASES, MAX_BLOCK_PAGES, PAGE_SIZE, Page};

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
    pub const SUPPORTED: Self = Self(0b1111);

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

/// Trade-off between encoding time and stored size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompressionProfile {
    /// For publication, while the pages still occupy RAM.
    Fast,
    /// For pages that stayed cold.
    Dense,
}

impl CompressionProfile {
    /// `journal/block-size.md` has the ratio and decoding time of other sizes.
    pub const fn get_pages_per_block(self) -> usize {
        8
    }

    /// Upper bound of the memory that a [`BlockEncoder`] allocates.
    pub const fn get_encoder_memory_bytes(self) -> usize {
        match self {
            Self::Fast => 512 << 10,
            Self::Dense => 2 << 20,
        }
    }

    /// `journal/block-size.md` and `journal/encoding-time.md` have the size and time of other parameters.
    fn get_zstd_parameters(self) -> &'static [CParameter] {
        use CParameter::*;
        match self {
            Self::Fast => &[CompressionLevel(1), MinMatch(6), HashLog(13)],
            // Level 6 alone would search twice as deep in short blocks, to store 0.2% less.
            Self::Dense => &[
                CompressionLevel(6),
                MinMatch(4),
                HashLog(16),
                Strategy(zstd_safe::Strategy::ZSTD_lazy),
                SearchLog(3),
                UseRowMatchFinder(zstd_safe::ParamSwitch::Disable),
            ],
        }
    }
}

pub struct BlockEncoder {
    inner_encoder: InnerEncoder,
    matcher: Option<BaseMatcher>,
    inner_pages: Vec<Page>,
    output: Vec<u8>,
}

impl BlockEncoder {
    /// `allowed_encodings` must include [`EncodingSet::REQUIRED`].
    pub fn new(profile: CompressionProfile, allowed_encodings: EncodingSet) -> Self {
        Self::with_bases(profile, allowed_encodings, &[])
    }

    /// The encoder refers to `bases`, at most [`MAX_BASES`], only if [`Encoding::BaseRelative`] is allowed.
    pub fn with_bases(
        profile: CompressionProfile,
        allowed_encodings: EncodingSet,
        bases: &[Arc<Base>],
    ) -> Self {
        assert!(allowed_encodings.contains_all(EncodingSet::REQUIRED) && bases.len() <= MAX_BASES);
        let uses_bases = allowed_encodings.contains(Encoding::BaseRelative) && !bases.is_empty();
        Self {
            inner_encoder: InnerEncoder::new(profile, allowed_encodings),
            matcher: uses_bases.then(|| BaseMatcher::new(bases)),
            inner_pages: Vec::new(),
            output: Vec::new(),
        }
    }

    /// Returns, for each of `fingerprints`, an intact base page that has it. The caller need not read such a page.
    pub fn find_base_pages(&mut self, fingerprints: &[Fingerprint]) -> Vec<Option<BaseLocation>> {
        match &mut self.matcher {
            Some(matcher) => matcher.find_equal_pages(fingerprints),
            None => vec![None; fingerprints.len()],
        }
    }

    /// Encodes one block of at most [`MAX_BLOCK_PAGES`] pages. The result is never longer than `pages`.
    pub fn encode_block(&mut self, pages: &[Page]) -> (Encoding, Vec<u8>) {
        let fingerprints: Vec<_> = pages.iter().map(Fingerprint::compute).collect();
        let base_pages = self.find_base_pages(&fingerprints);
        let other_pages = pages.iter().zip(&base_pages).filter(|(_, base_page)| base_page.is_none());
        let other_pages: Vec<_> = other_pages.map(|(page, _)| *page).collect();
        let (encoding, bytes) = self.encode_partial_block(&base_pages, &other_pages);
        (encoding, bytes.to_vec())
    }

    /// Like [`Self::encode_block`]. `base_pages` comes from [`Self::find_base_pages`], and `pages` has one page for each `None` in it.
    pub fn encode_partial_block<'a>(
        &'a mut self,
        base_pages: &[Option<BaseLocation>],
        pages: &'a [Page],
    ) -> (Encoding, &'a [u8]) {
        let Some(matcher) = &mut self.matcher else { return self.inner_encoder.encode_block(pages) };
        self.inner_pages.resize(self.inner_pages.len().max(pages.len()), [0; PAGE_SIZE]);
        let mut other_pages = pages.iter().zip(&mut self.inner_pages);
        let mut references = [Reference::None; MAX_BLOCK_PAGES];
        let references = &mut references[..base_pages.len()];
        for (base_page, reference) in base_pages.iter().zip(references.iter_mut()) {
            *reference = base_page.map(Reference::Equal).unwrap_or_else(|| {
                let (page, inner_page) = other_pages.next().expect("there is a page for each None");
                matcher.match_page(page, inner_page)
            });
        }
        if references.iter().all(|reference| *reference == Reference::None) {
            return self.inner_encoder.encode_block(pages);
        }
        let (inner_encoding, inner_bytes) = self.inner_encoder.encode_block(&self.inner_pages[..pages.len()]);
        self.output.clear();
        references::write_prefix(references, inner_encoding, &mut self.output);
        self.output.extend_from_slice(inner_bytes);
        // A reference is far shorter than its page, so only a block without base pages can be too long.
        if self.output.len() < base_pages.len() * PAGE_SIZE {
            (Encoding::BaseRelative, &self.output)
        } else {
            (Encoding::Raw, pages.as_flattened())
        }
    }
}

/// Produces the encodings that need no base.
struct InnerEncoder {
    profile: CompressionProfile,
    allowed_encodings: EncodingSet,
    context: CCtx<'static>,
    streams: filtered::Streams,
    output: Vec<u8>,
}

impl InnerEncoder {
    fn new(profile: CompressionProfile, allowed_encodings: EncodingSet) -> Self {
        let mut context = CCtx::create();
        for &parameter in profile.get_zstd_parameters() {
            context.set_parameter(parameter).expect("the zstd parameters are constants in their range");
        }
        let streams = filtered::Streams::new(profile.get_pages_per_block());
        Self { profile, allowed_encodings, context, streams, output: Vec::new() }
    }

    fn encode_block<'a>(&'a mut self, pages: &'a [Page]) -> (Encoding, &'a [u8]) {
        let input = pages.as_flattened();
        // The filters cost too much time for their gain while pages wait in RAM.
        let (encoding, streams) = if self.profile == CompressionProfile::Dense
            && self.allowed_encodings.contains(Encoding::Filtered)
            && self.streams.encode_pages(pages)
        {
            (Encoding::Filtered, [&self.streams.main[..], &self.streams.hex[..]])
        } else {
            (Encoding::Zstd, [input, &[]])
        };
        self.output.resize(input.len().max(self.output.len()), 0);
        let output = &mut self.output[..input.len()];
        // zstd fails when its frames do not fit in `output`.
        let length = streams.into_iter().filter(|stream| !stream.is_empty()).try_fold(0, |length, stream| {
            self.context.compress2(&mut output[length..], stream).map(|frame_length| length + frame_length)
        });
        match length {
            Ok(length) if length < input.len() => (encoding, &output[..length]),
            _ => (Encoding::Raw, input),
        }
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
