//! The two tiers in which pages are stored.

use crate::DenseEncoder;

/// The fewest recent pages that a dense encoder is given as candidates for references.
pub const MIN_HISTORY_PAGES: usize = 1600;

/// Trade-off between encoding time and stored size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompressionProfile {
    /// For publication, while the pages still occupy RAM.
    Fast,
    /// For pages that stayed cold.
    Dense,
}

impl CompressionProfile {
    /// Upper bound of the memory of one encoder, with [`MIN_HISTORY_PAGES`] if it is dense.
    pub const fn get_encoder_memory_bytes(self) -> usize {
        match self {
            Self::Fast => 512 << 10,
            Self::Dense => DenseEncoder::get_memory_bytes(MIN_HISTORY_PAGES),
        }
    }
}
