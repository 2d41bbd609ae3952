//! Block encodings: the conversion between a few pages and their stored bytes.
//!
//! [`Encoding`] lists the representations. [`filtered`] and the modules that it names specify the
//! reversible filters that run before zstd. `journal/block-encoding.md` has the gain of each.

mod calls;
mod decoder;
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

use std::sync::Arc;

use coldpool_linux::mapping::MappedArray;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective::{ZSTD_e_end, ZSTD_e_flush};
use zstd::zstd_safe::{CCtx, CParameter, InBuffer, OutBuffer, ResetDirective};

pub use self::decoder::{BlockDecoder, DecodeError};
pub(crate) use self::decompressor::Decompressor;
use self::matcher::BaseMatcher;
pub(crate) use self::references::{BlockLayout, Reference, apply_delta, split_base_ids};
use crate::{Base, MAX_BASES, MAX_BLOCK_PAGES, PAGE_SIZE, Page};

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
pub enum Effort {
    /// For publication, while the pages still occupy RAM.
    Fast,
    /// For pages that stayed cold.
    Dense,
}

impl Effort {
    pub const fn get_pages_per_block(self) -> usize {
        match self {
            Self::Fast => 8,
            Self::Dense => 16,
        }
    }

    /// Upper bound of the memory that a [`BlockEncoder`] allocates.
    pub const fn get_encoder_memory_bytes(self) -> usize {
        match self {
            Self::Fast => 512 << 10,
            Self::Dense => 2 << 20,
        }
    }

    /// A fault stops decompressing at the first flush after its page. Each flush costs new entropy tables.
    fn get_flush_bytes(self) -> usize {
        match self {
            Self::Fast => usize::MAX,
            Self::Dense => 4 * PAGE_SIZE,
        }
    }

    fn get_zstd_parameters(self) -> [CParameter; 3] {
        use CParameter::{CompressionLevel, HashLog, MinMatch};
        match self {
            Self::Fast => [CompressionLevel(1), MinMatch(6), HashLog(13)],
            // Level 8 stores 0.6% less and takes an eighth longer; level 16, 5% less and ten times as long.
            Self::Dense => [CompressionLevel(6), MinMatch(4), HashLog(16)],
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
    pub fn new(effort: Effort, allowed_encodings: EncodingSet) -> Self {
        Self::with_bases(effort, allowed_encodings, &[])
    }

    /// The encoder refers to `bases`, at most [`MAX_BASES`], only if [`Encoding::BaseRelative`] is allowed.
    pub fn with_bases(effort: Effort, allowed_encodings: EncodingSet, bases: &[Arc<Base>]) -> Self {
        assert!(allowed_encodings.contains_all(EncodingSet::REQUIRED) && bases.len() <= MAX_BASES);
        let uses_bases = allowed_encodings.contains(Encoding::BaseRelative) && !bases.is_empty();
        Self {
            inner_encoder: InnerEncoder::new(effort, allowed_encodings),
            matcher: uses_bases.then(|| BaseMatcher::new(bases)),
            inner_pages: Vec::new(),
            output: Vec::new(),
        }
    }

    /// Encodes one block of at most [`MAX_BLOCK_PAGES`] pages. The result is never longer than `pages`.
    pub fn encode_block<'a>(&'a mut self, pages: &'a [Page]) -> (Encoding, &'a [u8]) {
        let Some(matcher) = &mut self.matcher else { return self.inner_encoder.encode_block(pages) };
        self.inner_pages.resize(self.inner_pages.len().max(pages.len()), [0; PAGE_SIZE]);
        let (mut references, mut inner_count) = ([Reference::None; MAX_BLOCK_PAGES], 0);
        let references = &mut references[..pages.len()];
        for (page, reference) in pages.iter().zip(references.iter_mut()) {
            *reference = matcher.match_page(page, &mut self.inner_pages[inner_count]);
            inner_count += usize::from(reference.has_inner_page());
        }
        if references.iter().all(|reference| *reference == Reference::None) {
            return self.inner_encoder.encode_block(pages);
        }
        let (inner_encoding, inner_bytes) = self.inner_encoder.encode_block(&self.inner_pages[..inner_count]);
        self.output.clear();
        references::write_prefix(references, inner_encoding, &mut self.output);
        self.output.extend_from_slice(inner_bytes);
        if self.output.len() < size_of_val(pages) {
            (Encoding::BaseRelative, &self.output)
        } else {
            (Encoding::Raw, pages.as_flattened())
        }
    }
}

/// Produces the encodings that need no base.
struct InnerEncoder {
    effort: Effort,
    allowed_encodings: EncodingSet,
    context: CCtx<'static>,
    streams: filtered::Streams,
    output: Vec<u8>,
}

impl InnerEncoder {
    fn new(effort: Effort, allowed_encodings: EncodingSet) -> Self {
        let mut context = CCtx::create();
        for parameter in effort.get_zstd_parameters() {
            context.set_parameter(parameter).expect("the zstd parameters are constants in their range");
        }
        let streams = filtered::Streams::new(effort.get_pages_per_block());
        Self { effort, allowed_encodings, context, streams, output: Vec::new() }
    }

    fn encode_block<'a>(&'a mut self, pages: &'a [Page]) -> (Encoding, &'a [u8]) {
        let input = pages.as_flattened();
        let (encoding, [main_stream, hex_stream]) = if self.allowed_encodings.contains(Encoding::Filtered)
            && self.streams.encode_pages(pages, self.effort)
        {
            (Encoding::Filtered, [&self.streams.main[..], &self.streams.hex[..]])
        } else {
            (Encoding::Zstd, [input, &[]])
        };
        self.output.resize(input.len().max(self.output.len()), 0);
        let output = &mut self.output[..input.len()];
        let get_page_end = |index: usize| match encoding {
            Encoding::Filtered => self.streams.record_ends[index],
            _ => (index + 1) * PAGE_SIZE,
        };
        let flush_bytes = self.effort.get_flush_bytes();
        let length = compress_frame(
            &mut self.context,
            main_stream,
            (0..pages.len()).map(get_page_end),
            flush_bytes,
            output,
        )
        .and_then(|length| {
            Some(
                length
                    + compress_frame(
                        &mut self.context,
                        hex_stream,
                        [hex_stream.len()],
                        flush_bytes,
                        &mut output[length..],
                    )?,
            )
        });
        match length {
            Some(length) if length < input.len() => (encoding, &output[..length]),
            _ => (Encoding::Raw, input),
        }
    }
}

/// Writes a frame unless `stream` is empty, and returns its length if it fits in `output`.
///
/// The frame's zstd blocks end at some of `page_ends`, about every `flush_bytes`. The last of them ends `stream`.
fn compress_frame(
    context: &mut CCtx,
    stream: &[u8],
    page_ends: impl IntoIterator<Item = usize>,
    flush_bytes: usize,
    output: &mut [u8],
) -> Option<usize> {
    if stream.len() <= flush_bytes {
        return if stream.is_empty() { Some(0) } else { context.compress2(output, stream).ok() };
    }
    context.reset(ResetDirective::SessionOnly).ok()?;
    context.set_pledged_src_size(Some(stream.len() as u64)).ok()?;
    let (mut output, mut start) = (OutBuffer::around(output), 0);
    for end in page_ends {
        let is_last = end == stream.len();
        if is_last || end - start >= flush_bytes && stream.len() - end >= flush_bytes / 2 {
            let mut input = InBuffer::around(&stream[start..end]);
            let directive = if is_last { ZSTD_e_end } else { ZSTD_e_flush };
            let unwritten_bytes = context.compress_stream2(&mut output, &mut input, directive).ok()?;
            if unwritten_bytes > 0 || input.pos() < end - start {
                return None;
            }
            start = end;
        }
    }
    Some(output.pos())
}

/// Maps a buffer for guest bytes. Like any failed allocation, a failure ends the process.
pub(crate) fn map_buffer(length: usize) -> MappedArray<u8> {
    MappedArray::new(length).expect("the address space has room for a decoder's buffer")
}
