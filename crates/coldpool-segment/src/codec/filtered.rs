//! The streams of [`Encoding::Filtered`](super::Encoding::Filtered).
//!
//! The main stream has one record per page, in order. A record starts with a tag byte:
//!
//! | Tag | Parameter | Body |
//! |---|---|---|
//! | 0 | none | the page |
//! | 1 | none | the page with absolute [`calls`] |
//! | 2 | `base`, 32 bits, little-endian | the page with self-relative [`pointers`] |
//! | 3 | `distance`, 8 bits | a [`delta`] record against an earlier page |
//! | 4 | `stride`, 8 bits | a [`delta`] record against an earlier word |
//! | 128, 129, 130 | as for 0, 1, 2 | as for 0, 1, 2, then packed by [`hex`] |
//!
//! Only packed bodies use the hex stream. The last record must end both streams.

use std::ops::Range;

use super::delta::{self, Predictor};
use super::{calls, hex, pointers};
use crate::{PAGE_SIZE, Page};

pub const PLAIN: u8 = 0;
pub const CALLS: u8 = 1;
pub const POINTERS: u8 = 2;
pub const PAGE_DELTA: u8 = 3;
pub const STRIDE_DELTA: u8 = 4;
pub const HEX_FLAG: u8 = 128;

/// The most bytes that one page adds to both streams together: a tag, `base` and the page.
pub const MAX_RECORD_SIZE: usize = 1 + 4 + PAGE_SIZE;

/// Consumes the records of `indexes`, given the earlier `pages` of the block. Returns `None` if they are malformed.
pub fn decode_pages(
    [main_stream, hex_stream]: &mut [&[u8]; 2],
    pages: &mut [Page],
    indexes: Range<usize>,
) -> Option<()> {
    let is_last = indexes.end == pages.len();
    for page_index in indexes {
        let (earlier_pages, later_pages) = pages.split_at_mut(page_index);
        decode_record(main_stream, hex_stream, earlier_pages, &mut later_pages[0])?;
    }
    (!is_last || main_stream.is_empty() && hex_stream.is_empty()).then_some(())
}

fn decode_record(
    main_stream: &mut &[u8],
    hex_stream: &mut &[u8],
    earlier_pages: &[Page],
    page: &mut Page,
) -> Option<()> {
    let tag = *main_stream.split_off_first()?;
    let mut read_body = |main_stream: &mut &[u8], page: &mut Page| {
        if tag & HEX_FLAG == 0 {
            main_stream.split_off(..PAGE_SIZE).map(|body| page.copy_from_slice(body))
        } else {
            hex::unpack_page(main_stream, hex_stream, page)
        }
    };
    match (tag, tag & !HEX_FLAG) {
        (_, PLAIN) => read_body(main_stream, page)?,
        (_, CALLS) => {
            read_body(main_stream, page)?;
            calls::make_relative(page, earlier_pages.len());
        }
        (_, POINTERS) => {
            let base = u32::from_le_bytes(*main_stream.split_off(..4)?.first_chunk()?);
            read_body(main_stream, page)?;
            pointers::make_absolute(page, base);
        }
        (PAGE_DELTA, _) => {
            let predictor = Predictor::EarlierPage { distance: *main_stream.split_off_first()? };
            delta::decode_page(main_stream, earlier_pages, predictor, page)?;
        }
        (STRIDE_DELTA, _) => {
            let predictor = Predictor::EarlierWord { stride: *main_stream.split_off_first()? };
            delta::decode_page(main_stream, earlier_pages, predictor, page)?;
        }
        _ => return None,
    }
    Some(())
}
