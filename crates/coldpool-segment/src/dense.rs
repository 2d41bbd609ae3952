//! The dense tier: one page is coded against a few similar pages of its segment or of a base.
//!
//! [`DenseEncoder`] selects those references. [`PayloadEncoder`] and [`PayloadDecoder`] convert between a page and
//! its payload, given the references. `docs/dense-payload.md` specifies the payload, and `journal/dense-codec.md` has
//! the gain of each part.

#![expect(
    clippy::cast_possible_truncation,
    reason = "the codec packs values with known ranges into bit fields"
)]

mod bytes;
mod decoder;
mod encoder;
mod features;
mod filters;
mod history;
mod models;
mod parser;
mod payload;
mod sources;
mod streams;
mod symbols;
mod tables;
#[cfg(test)]
mod tests;
mod writer;

use arrayvec::ArrayVec;
pub use decoder::PayloadDecoder;
pub use encoder::{DenseEncoder, EncodedRecord};
pub use payload::PayloadEncoder;
pub use sources::BasePageReader;

use crate::{BaseLocation, PageIndex};

/// What the command that trains the models needs.
pub mod training {
    pub use super::models::{MAX_SAMPLES, Sample};
    pub use super::tables::*;
}

/// Limit on the direct references of a page.
pub const MAX_REFERENCES: usize = 3;
/// Limit on the distinct pages in a page's closure: itself and its transitive references, base pages included.
pub const MAX_DECODED_RECORDS: usize = 16;

/// A page that another page is coded against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reference {
    /// An earlier page of the same segment.
    Segment(PageIndex),
    Base(BaseLocation),
}

pub type References = ArrayVec<Reference, MAX_REFERENCES>;
