//! The segment: an immutable file of compressed pages. This crate defines its format and codecs, and the
//! public bases that its pages may refer to.

mod base;
mod byte_buffer;
mod codec;
mod copying;
pub mod dense;
mod draft;
mod fast;
mod format;
mod identifiers;
mod page;
mod placement;
#[allow(unsafe_code)]
mod prefetch;
mod profile;
mod reader;
mod record;
#[cfg(test)]
mod test_pages;
mod writer;

pub use base::{
    BASE_FORMAT_VERSION, Base, BaseBuilder, BaseCodec, BaseError, BaseHeader, BaseLocation, BaseMatcher,
    BasePageEncoder, BaseProposer, EncodedBasePage, MAX_BASE_PAGES, MAX_BASES, ProposedPage,
};
pub use codec::{BlockDecoder, BlockEncoder, DecodeError, Encoding, EncodingSet};
pub use copying::{CopySource, RecordCopier, Retention};
pub use dense::{DenseEncoder, MAX_DECODED_RECORDS, MAX_REFERENCES, Reference, References};
pub use draft::{DraftEncoder, SegmentDraft};
pub use fast::{FastCodec, FastEncoder};
pub use format::{
    BlockEntry, FormatError, GROUP_PAGES, HEADER_SIZE, Header, MAX_BLOCK_PAGES, MAX_SEGMENT_PAGES,
    SegmentFormat, get_max_segment_size,
};
pub use identifiers::{BaseId, DomainId, PageIndex, SegmentId};
pub use page::{Fingerprint, PAGE_SIZE, Page, build_filled_page, find_fill_pattern};
pub use placement::{MAX_OPEN_SEGMENTS, OpenSegment, Placement, PlacementLimits};
pub use profile::{CompressionProfile, MIN_HISTORY_PAGES};
pub use reader::{
    EncodedPage, PageComparator, PageReader, ReadError, SegmentSource, read_base_ids, read_base_savings,
    read_header, read_page_sizes,
};
pub use record::{MAX_RECORD_SIZE, Record, RecordKind};
pub use writer::{Appender, SegmentSink, SegmentWriter};
