//! The streams of [`Encoding::Filtered`](super::Encoding::Filtered), and the choice of each page's filter.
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

/// A page with fewer calls is unlikely to be machine code.
const MIN_CALL_COUNT: usize = 8;

pub struct Streams {
    pub main: Vec<u8>,
    pub hex: Vec<u8>,
}

impl Streams {
    /// Reserves capacity for `page_count` records, and for one more page because packing may be undone.
    pub fn new(page_count: usize) -> Self {
        let main = Vec::with_capacity((page_count + 1) * MAX_RECORD_SIZE);
        Self { main, hex: Vec::with_capacity(page_count * PAGE_SIZE / 2) }
    }

    /// Replaces the streams with the records of `pages`. Returns false if no filter applied to any page.
    pub fn encode_pages(&mut self, pages: &[Page]) -> bool {
        self.main.clear();
        self.hex.clear();
        let mut is_filtered = false;
        for (page_index, page) in pages.iter().enumerate() {
            let tag_offset = self.main.len();
            self.main.push(PLAIN);
            let tag = self.append_filtered_page(page, &pages[..page_index]);
            self.main[tag_offset] = tag;
            is_filtered |= tag != PLAIN;
        }
        is_filtered
    }

    /// Chooses a filter, appends the parameter and body of the record of `page`, and returns its tag.
    fn append_filtered_page(&mut self, page: &Page, earlier_pages: &[Page]) -> u8 {
        let mut body = *page;
        // Text has no zero byte, and pointers and counters nearly always do.
        let has_words = memchr::memchr(0, page).is_some();
        let base = has_words.then(|| pointers::find_base(page)).flatten();
        if let Some(base) = base {
            pointers::make_relative(&mut body, base);
        }
        if has_words && let Some(predictor) = delta::choose_predictor(page, earlier_pages, &body) {
            let (tag, parameter) = match predictor {
                Predictor::EarlierPage { distance } => (PAGE_DELTA, distance),
                Predictor::EarlierWord { stride } => (STRIDE_DELTA, stride),
            };
            self.main.push(parameter);
            delta::encode_page(page, earlier_pages, predictor, &mut self.main);
            tag
        } else if let Some(base) = base {
            self.main.extend(base.to_le_bytes());
            self.append_body(POINTERS, &body)
        } else if calls::make_absolute(&mut body, earlier_pages.len()) >= MIN_CALL_COUNT {
            self.append_body(CALLS, &body)
        } else {
            self.append_body(PLAIN, page)
        }
    }

    /// Appends `body`, packed if that is shorter, and returns `tag` with the matching [`HEX_FLAG`].
    fn append_body(&mut self, tag: u8, body: &Page) -> u8 {
        if hex::pack_page(body, &mut self.main, &mut self.hex) {
            return tag | HEX_FLAG;
        }
        self.main.extend_from_slice(body);
        tag
    }
}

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
