//! Decides which segments a sequence of records fills at once. It knows only sizes, so estimates use it too.
//!
//! Similar pages can be far apart, and a record refers only to its own segment. So the dense encoder has several
//! segments open, and a page follows its references.

use crate::{
    GROUP_PAGES, HEADER_SIZE, MAX_BASES, MAX_RECORD_SIZE, MAX_SEGMENT_PAGES, PAGE_SIZE, SegmentFormat,
};

/// The header, the list of bases and the rounding to whole pages.
const FIXED_SEGMENT_BYTES: usize = HEADER_SIZE + MAX_BASES * 12 + PAGE_SIZE;
/// Up to this many consecutive pages go to the same segment, unless their references are in another.
const MAX_STRIPE_PAGES: usize = 2048;
/// A stripe has at most one page for this many bytes of a segment. One that fills a segment would close it before later
/// pages can follow their references there.
const SEGMENT_BYTES_PER_STRIPE_PAGE: usize = 16 << 10;
pub const MAX_OPEN_SEGMENTS: usize = 32;

#[derive(Clone, Copy)]
pub struct PlacementLimits {
    pub format: SegmentFormat,
    pub max_segment_bytes: usize,
    pub max_open_count: usize,
    /// The mean size of the records in the fast tier. Dense ones are expected to take half as much.
    pub fast_record_bytes: usize,
}

pub struct OpenSegment<T> {
    /// The name by which the dense encoder knows it.
    pub number: u16,
    pub content: T,
    limits: PlacementLimits,
    record_bytes: usize,
    index_count: usize,
}

impl<T> OpenSegment<T> {
    /// An upper bound of its memory with `bytes` more in `index_count` more indexes.
    pub fn predict_size(&self, bytes: usize, index_count: usize) -> usize {
        match self.index_count + index_count {
            0 => 0,
            count => {
                FIXED_SEGMENT_BYTES + self.record_bytes + bytes + self.limits.format.get_table_bytes(count)
            }
        }
    }

    /// An empty segment takes anything, so that a rewrite makes progress.
    pub fn has_capacity(&self, bytes: usize, index_count: usize) -> bool {
        self.index_count == 0
            || self.index_count + index_count <= MAX_SEGMENT_PAGES
                && self.predict_size(bytes, index_count) <= self.limits.max_segment_bytes
    }

    pub fn add_records(&mut self, bytes: usize, index_count: usize) {
        (self.record_bytes, self.index_count) = (self.record_bytes + bytes, self.index_count + index_count);
    }

    fn count_free_records(&self) -> usize {
        let record_bytes =
            self.limits.fast_record_bytes / 2 + self.limits.format.get_table_bytes(1) / GROUP_PAGES;
        let free_bytes = self.limits.max_segment_bytes.saturating_sub(self.predict_size(0, 0));
        (free_bytes / record_bytes).min(MAX_SEGMENT_PAGES - self.index_count)
    }
}

/// The open segments, of which there is at least one.
pub struct Placement<T> {
    segments: Vec<OpenSegment<T>>,
    limits: PlacementLimits,
    /// The element of `segments` that takes the next page by default, and how many more pages it does so.
    current: usize,
    stripe_pages: usize,
    next_number: u16,
}

impl<T: Default> Placement<T> {
    pub fn new(limits: PlacementLimits) -> Self {
        let mut placement =
            Self { segments: Vec::new(), limits, current: 0, stripe_pages: 0, next_number: 0 };
        placement.select_segment(0);
        placement
    }

    pub fn get_current(&mut self) -> &mut OpenSegment<T> {
        &mut self.segments[self.current]
    }

    /// # Panics
    /// If that segment is not open.
    pub fn get_segment(&mut self, number: u16) -> &mut OpenSegment<T> {
        self.segments.iter_mut().find(|segment| segment.number == number).expect("the segment is open")
    }

    pub fn close_current(&mut self) -> OpenSegment<T> {
        self.close_segment(self.current)
    }

    /// The dense encoder chooses a record's segment before its size is known, so each needs room for any.
    pub fn close_full_segment(&mut self) -> Option<OpenSegment<T>> {
        let position = self.segments.iter().position(|segment| !segment.has_capacity(MAX_RECORD_SIZE, 1))?;
        Some(self.close_segment(position))
    }

    pub fn close_all(self) -> Vec<OpenSegment<T>> {
        self.segments
    }

    /// Returns the default segment of the next dense record, which is the first of `remaining_count`.
    pub fn advance_stripe(&mut self, remaining_count: usize) -> u16 {
        if self.stripe_pages == 0 {
            self.select_segment(remaining_count);
            self.stripe_pages =
                (self.limits.max_segment_bytes / SEGMENT_BYTES_PER_STRIPE_PAGE).clamp(1, MAX_STRIPE_PAGES);
        }
        self.stripe_pages -= 1;
        self.get_current().number
    }

    fn close_segment(&mut self, position: usize) -> OpenSegment<T> {
        let segment = self.segments.remove(position);
        self.select_segment(0);
        self.stripe_pages = 0;
        segment
    }

    /// Opens as many segments as `record_count` are expected to fill, and makes the emptiest the current one.
    fn select_segment(&mut self, record_count: usize) {
        let count_free_records =
            |segments: &[OpenSegment<T>]| segments.iter().map(OpenSegment::count_free_records).sum::<usize>();
        while self.segments.is_empty()
            || self.segments.len() < self.limits.max_open_count
                && count_free_records(&self.segments) < record_count
        {
            let (number, limits) = (self.next_number, self.limits);
            self.segments.push(OpenSegment {
                number,
                content: T::default(),
                limits,
                record_bytes: 0,
                index_count: 0,
            });
            self.next_number = number.checked_add(1).expect("descriptors bound the segments of a rewrite");
        }
        let positions = 0..self.segments.len();
        self.current =
            positions.max_by_key(|position| self.segments[*position].count_free_records()).unwrap_or(0);
    }
}
