//! Finds the hot runs among pages that are due, for one fault in 32 pages.
//!
//! One page of each block that is due is staged ahead of the others. Where the guest touches those of several
//! blocks in a row, the pages between them count as touched too.

use std::ops::Range;

use crate::CHUNK_PAGES;
use crate::page_set::PageSet;

pub const BLOCK_PAGES: usize = 32;
/// Earlier samples have backoffs of their own, so a few pages of a block may not be due.
const MIN_DUE_PAGES: usize = 28;
/// Fewer consecutive touches are too often chance.
const MIN_BLOCK_COUNT: usize = 3;

/// The sampled page of each block, from the start of the block.
#[derive(Clone, Copy)]
pub struct RunSample([Option<u8>; CHUNK_PAGES / BLOCK_PAGES]);

impl RunSample {
    /// Returns `None` if `due_pages` have no run that is long enough. `draw_number` varies the position in each block,
    /// since hot pages can lie at a fixed stride.
    pub fn select(due_pages: &PageSet, draw_number: impl Fn(usize) -> u16) -> Option<Self> {
        let mut sample = Self::select_in_blocks(due_pages, MIN_DUE_PAGES, draw_number)?;
        for run in sample.0.split_mut(Option::is_none).filter(|run| run.len() < MIN_BLOCK_COUNT) {
            run.fill(None);
        }
        sample.0.iter().any(Option::is_some).then_some(sample)
    }

    /// Samples each block that has at least `min_count` of `pages`. Returns `None` if there is none.
    pub fn select_in_blocks(
        pages: &PageSet,
        min_count: usize,
        draw_number: impl Fn(usize) -> u16,
    ) -> Option<Self> {
        let mut sample = Self([None; _]);
        for (block, slot) in sample.0.iter_mut().enumerate() {
            let offsets = (0..BLOCK_PAGES).filter(|offset| pages.contains(block * BLOCK_PAGES + offset));
            let count = Some(offsets.clone().count()).filter(|count| *count >= min_count);
            let offset = count.and_then(|count| offsets.clone().nth(usize::from(draw_number(block)) % count));
            *slot = offset.and_then(|offset| offset.try_into().ok());
        }
        sample.0.iter().any(Option::is_some).then_some(sample)
    }

    fn iterate_offsets(&self) -> impl Iterator<Item = Option<usize>> {
        self.0.iter().enumerate().map(|(block, offset)| Some(block * BLOCK_PAGES + usize::from((*offset)?)))
    }

    pub fn get_pages(&self) -> PageSet {
        self.iterate_offsets().flatten().collect()
    }

    /// Returns a bit for each block whose sampled page is one of `pages`.
    pub fn find_blocks(&self, pages: &PageSet) -> u16 {
        let offsets = self.iterate_offsets().flatten().filter(|offset| pages.contains(*offset));
        offsets.map(|offset| 1 << (offset / BLOCK_PAGES)).sum()
    }

    /// Returns the pages between consecutive sampled ones that are among `pages`. They count as touched if those
    /// are resident, and as idle if they are staged.
    pub fn infer_pages(&self, pages: &PageSet) -> PageSet {
        let mut matches = [None; CHUNK_PAGES / BLOCK_PAGES];
        for (slot, offset) in matches.iter_mut().zip(self.iterate_offsets()) {
            *slot = offset.filter(|offset| pages.contains(*offset));
        }
        let get_span = |offsets: &[Option<usize>]| -> Option<Range<usize>> {
            // No sample could contradict the pages at the chunk's ends.
            let (start, end) = (offsets[0]?, offsets[offsets.len() - 1]?);
            Some(
                if start < BLOCK_PAGES { 0 } else { start }..if end >= CHUNK_PAGES - BLOCK_PAGES {
                    CHUNK_PAGES
                } else {
                    end
                },
            )
        };
        let runs = matches.split(Option::is_none).filter(|offsets| offsets.len() >= MIN_BLOCK_COUNT);
        runs.filter_map(get_span).flatten().collect()
    }
}
