//! The segment: an immutable file of compressed pages. This crate defines its format and codecs, and the
//! public bases that its pages may refer to.

mod base;
mod codec;
pub mod dense;
mod format;
mod identifiers;
mod page;
mod reader;
mod similarity;
#[cfg(test)]
mod test_pages;

pub use base::{
    BASE_FORMAT_VERSION, Base, BaseBuilder, BaseCodec, BaseError, BaseHeader, BaseLocation, BasePageEncoder,
    EncodedBasePage, MAX_BASE_PAGES, MAX_BASES,
};
pub use codec::{BlockDecoder, BlockEncoder, CompressionProfile, DecodeError, Encoding, EncodingSet};
pub use format::{
    BlockEntry, FORMAT_VERSION, FormatError, HEADER_SIZE, Header, MAX_BLOCK_PAGES, MAX_SEGMENT_PAGES,
    SegmentTables, get_max_segment_size,
};
pub use identifiers::{BaseId, DomainId, PageIndex, SegmentId};
pub use page::{Fingerprint, PAGE_SIZE, Page, build_filled_page, find_fill_pattern};
pub use reader::{EncodedPage, PageReader, ReadError, SegmentSource, read_base_ids, read_header};
pub use similarity::{PageSummary, Sketch, arrange_pages};
