//! Block encodings: the conversion between a few pages and their stored bytes.

use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{CCtx, DCtx};

use crate::Page;

/// Stored representation of a block. The values are part of the segment format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Encoding {
    /// The pages, unchanged.
    Raw = 0,
    /// One zstd frame.
    Zstd = 1,
}

impl Encoding {
    pub fn from_code(code: u8) -> Option<Self> {
        [Self::Raw, Self::Zstd].into_iter().find(|encoding| *encoding as u8 == code)
    }
}

/// A set of encodings: bit `n` stands for the encoding with code `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodingSet(pub u32);

impl EncodingSet {
    /// What every client must decode.
    pub const REQUIRED: Self = Self(0b11);
    /// What this build decodes.
    pub const SUPPORTED: Self = Self(0b11);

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
}

pub struct BlockEncoder {
    context: CCtx<'static>,
    level: i32,
    output: Vec<u8>,
}

impl BlockEncoder {
    /// `allowed_encodings` must include [`EncodingSet::REQUIRED`].
    pub fn new(effort: Effort, allowed_encodings: EncodingSet) -> Self {
        assert!(allowed_encodings.contains_all(EncodingSet::REQUIRED));
        let level = if effort == Effort::Fast { 1 } else { 15 };
        Self { context: CCtx::create(), level, output: Vec::new() }
    }

    /// Encodes one block. The result is never longer than `pages`.
    pub fn encode_block<'a>(&'a mut self, pages: &'a [Page]) -> (Encoding, &'a [u8]) {
        let input = pages.as_flattened();
        self.output.resize(input.len(), 0);
        match self.context.compress(self.output.as_mut_slice(), input, self.level) {
            Ok(length) if length < input.len() => (Encoding::Zstd, &self.output[..length]),
            _ => (Encoding::Raw, input),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the {encoding:?} block does not decode to {page_count} pages")]
pub struct DecodeError {
    encoding: Encoding,
    page_count: usize,
}

#[derive(Default)]
pub struct BlockDecoder {
    context: DCtx<'static>,
}

impl BlockDecoder {
    /// Decodes untrusted `input` into exactly `pages`, without allocating.
    pub fn decode_block(
        &mut self,
        encoding: Encoding,
        input: &[u8],
        pages: &mut [Page],
    ) -> Result<(), DecodeError> {
        let error = DecodeError { encoding, page_count: pages.len() };
        let output = pages.as_flattened_mut();
        match encoding {
            Encoding::Raw if input.len() == output.len() => output.copy_from_slice(input),
            Encoding::Zstd if self.context.decompress(output, input) == Ok(output.len()) => {}
            _ => return Err(error),
        }
        Ok(())
    }
}
