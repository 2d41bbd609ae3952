//! Finds the hot runs among pages that are due, for one fault in 32 pages.
//!
//! One page of each block that is entirely due is staged ahead of the others. Where the guest touches those of several
//! blocks in a row, the pages between them count as touched too.

use std::ops::Range;

use crate::CHUNK_PAGES;
use crate::page_set::PageSet;

const BLOCK_PAGES: usize = 32;
/// Fewer consecutive touches are too often chance.
const MIN_BLOCK_COUNT: usize = 4;

/// The sampled page of each block, from the start of the block.
#[derive(Clone, Copy)]
pub struct RunSample([Option<u8>; CHUNK_PAGES / BLOCK_PAGES]);

impl RunSample {
    /// Returns `None` if `due_pages` have no run that is long enough. `draw_number` varies the position in each block,
    /// since hot pages can lie at a fixed stride.
    pub fn select(due_pages: &PageSet, draw_number: impl Fn(usize) -> u16) -> Option<Self> {
        let mut sample = Self([None; _]);
        for run in due_pages.iterate_runs() {
            let blocks = run.start.div_ceil(BLOCK_PAGES)..run.end / BLOCK_PAGES;
            for block in blocks.clone().filter(|_| blocks.len() >= MIN_BLOCK_COUNT) {
                sample.0[block] = u8::try_from(usize::from(draw_number(block)) % BLOCK_PAGES).ok();
            }
        }
        sample.0.iter().any(Option::is_some).then_some(sample)
    }

    fn iterate_offsets(&self) -> impl Iterator<Item = Option<usize>> {
        self.0.iter().enumerate().map(|(block, offset)| Some(block * BLOCK_PAGES + usize::from((*offset)?)))
    }

    pub fn get_pages(&self) -> PageSet {
        self.iterate_offsets().flatten().collect()
    }

    /// Returns the pages that count as touched, if those in `resident` have returned.
    pub fn infer_hot_pages(&self, resident: &PageSet) -> PageSet {
        let mut touched = [None; CHUNK_PAGES / BLOCK_PAGES];
        for (slot, offset) in touched.iter_mut().zip(self.iterate_offsets()) {
            *slot = offset.filter(|offset| resident.contains(*offset));
        }
        let get_span = |offsets: &[Option<usize>]| -> Option<Range<usize>> {
            Some(offsets[0]?..offsets[offsets.len() - 1]?)
        };
        let runs = touched.split(Option::is_none).filter(|offsets| offsets.len() >= MIN_BLOCK_COUNT);
        runs.filter_map(get_span).flatten().collect()
    }
}
