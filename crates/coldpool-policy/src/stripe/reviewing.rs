//! Finds runs of busy pages that have turned cold, long before their backoffs end.
//!
//! A *review* stages a [`RunSample`] of a chunk's busy blocks. One chunk has a review every half threshold. If any finds
//! a run that has turned cold, the working set may have moved, and a *sweep* reviews all of them.

use std::ops::{DerefMut, Range};
use std::time::Duration;

use super::Stripe;
use super::probing::hash_blocks;
use crate::CHUNK_PAGES;
use crate::budget::StallBudget;
use crate::chunk::{ChunkView, Phase};
use crate::history::MAX_LEVEL;
use crate::page_set::PageSet;
use crate::run_sample::{BLOCK_PAGES, RunSample};

/// A block is busy if its latest touch came within this part of a threshold.
const BUSY_DELAY_DIVISOR: u32 = 4;
/// A review lasts a little longer than that, in thresholds.
const REVIEW_DURATION: f64 = 0.375;
/// The least interval between two sweeps, in thresholds.
const MIN_SWEEP_THRESHOLDS: u32 = 4;
/// One visit looks at no more chunks for the next review, or for those of a sweep.
const MAX_SEARCHED_CHUNKS: usize = 32;
const MAX_SWEPT_CHUNKS: usize = 1024;

/// A bit for each block of a chunk.
#[derive(Clone, Copy, Default)]
pub struct BlockStates {
    busy: u16,
    /// The latest page to return from eviction did so early. A periodic job is idle between its passes too.
    periodic: u16,
}

impl BlockStates {
    pub fn is_mostly_busy(self) -> bool {
        2 * self.busy.count_ones() > u16::BITS
    }

    pub fn record_touch(&mut self, offsets: &Range<usize>, delay: Duration, threshold: Duration) {
        let mask = get_block_mask(offsets);
        let is_busy = delay < threshold / BUSY_DELAY_DIVISOR;
        self.busy = (self.busy & !mask | if is_busy { mask } else { 0 }) & !self.periodic;
    }

    pub fn record_return(&mut self, offsets: &Range<usize>, is_early: bool) {
        let mask = get_block_mask(offsets);
        self.periodic = self.periodic & !mask | if is_early { mask } else { 0 };
        self.busy &= !mask;
    }
}

fn get_block_mask(offsets: &Range<usize>) -> u16 {
    (offsets.start / BLOCK_PAGES..offsets.end.div_ceil(BLOCK_PAGES)).map(|block| 1 << block).sum()
}

fn has_block(blocks: u16, offset: usize) -> bool {
    blocks >> (offset / BLOCK_PAGES) & 1 == 1
}

fn has_run(blocks: u16) -> bool {
    blocks & blocks >> 1 & blocks >> 2 != 0
}

#[derive(Clone, Copy, Default)]
pub struct ReviewSchedule {
    /// The chunk whose review is next, and the time of that.
    index: usize,
    time: Duration,
    /// When the latest review began.
    latest_time: Duration,
    sweep_time: Option<Duration>,
    /// The chunks that the sweep has yet to pass.
    remaining_count: usize,
}

impl<H: DerefMut<Target = [u16]>> Stripe<H> {
    /// Applies what the `sample` of the chunk at `index` has shown. Returns the pages that are probably idle.
    pub(super) fn evaluate_run_sample(
        &mut self,
        index: usize,
        sample: &RunSample,
        view: &ChunkView,
        now: Duration,
    ) -> PageSet {
        let (hot_pages, tick) = (sample.infer_pages(&view.resident), self.periods.get_tick(now));
        let blocks = &mut self.chunks[index].blocks;
        let cold_blocks = blocks.busy & sample.find_blocks(&view.staged);
        blocks.busy &= !cold_blocks;
        let suspect_blocks = cold_blocks | cold_blocks << 1 | cold_blocks >> 1;
        let suspect_pages = view.resident.iter().filter(|offset| has_block(suspect_blocks, *offset));
        self.update_histories(index, suspect_pages, |history| {
            history.with_level(0).with_tick(tick.get_distant_past())
        });
        let hot_pages = hot_pages.iter().filter(|offset| view.resident.contains(*offset));
        self.update_histories(index, hot_pages, |history| history.with_level(MAX_LEVEL).with_tick(tick));
        let min_interval = self.periods.threshold * MIN_SWEEP_THRESHOLDS;
        if has_run(cold_blocks) && self.reviews.sweep_time.is_none_or(|time| time + min_interval <= now) {
            self.reviews = ReviewSchedule {
                sweep_time: Some(now),
                remaining_count: self.chunks.len(),
                time: now,
                ..self.reviews
            };
        }
        sample.infer_pages(&view.staged)
    }

    /// Returns a sample if the chunk at `index` needs a review.
    pub(super) fn select_review_sample(
        &self,
        index: usize,
        view: &ChunkView,
        budget: &StallBudget,
        now: Duration,
    ) -> Option<RunSample> {
        let (chunk, reviews) = (&self.chunks[index], &self.reviews);
        let is_due = reviews.index == index && reviews.time <= now
            || chunk.sample_time < reviews.sweep_time
            || chunk.needs_review;
        let is_busy =
            |offset: &usize| has_block(chunk.blocks.busy, *offset) && self.get_level(index, *offset) > 0;
        (is_due && budget.has_spare_tokens())
            .then(|| view.resident.iter().filter(is_busy).collect())
            .and_then(|pages| RunSample::select_in_blocks(&pages, BLOCK_PAGES / 2, hash_blocks(index, now)))
    }

    /// Records that the probe of the chunk at `index` is a review.
    pub(super) fn record_review(&mut self, index: usize, now: Duration) {
        (self.chunks[index].sample_time, self.reviews.latest_time) = (Some(now), now);
        self.probes.set_deadline(index, Some(now + self.periods.threshold.mul_f64(REVIEW_DURATION)));
    }

    /// Call it after the visit of the chunk at `index`.
    pub(super) fn schedule_review(&mut self, index: usize, budget: &StallBudget, now: Duration) {
        let (reviews, interval) = (&self.reviews, self.periods.threshold / 2);
        let is_finished = reviews.remaining_count > 0 || reviews.index == index && reviews.time <= now;
        if !budget.has_spare_tokens() || !is_finished && self.request_review(false) {
            return;
        }
        let next_time = (now + interval / 8).max(self.reviews.latest_time + interval);
        let max_count = if self.reviews.remaining_count > 0 { MAX_SWEPT_CHUNKS } else { MAX_SEARCHED_CHUNKS };
        for _ in 0..max_count.min(self.chunks.len()) {
            let (is_sweeping, reviews) = (self.reviews.remaining_count > 0, &mut self.reviews);
            reviews.index = (reviews.index + 1) % self.chunks.len();
            reviews.time = if is_sweeping { now } else { next_time };
            reviews.remaining_count -= usize::from(is_sweeping);
            if self.request_review(is_sweeping) && !is_sweeping {
                return;
            }
        }
    }

    /// Brings forward the visit for the next review. Returns false if that chunk has a probe or too few busy blocks.
    fn request_review(&mut self, is_sweeping: bool) -> bool {
        let (ReviewSchedule { index, time, .. }, chunk) = (self.reviews, &self.chunks[self.reviews.index]);
        let is_busy = if is_sweeping { chunk.blocks.busy != 0 } else { has_run(chunk.blocks.busy) };
        let is_eligible = is_busy && chunk.phase == Phase::Waiting;
        let Some(deadline) = self.waiting.get_deadline(index).filter(|_| is_eligible) else { return false };
        self.waiting.set_deadline(index, Some(deadline.min(time)));
        true
    }
}

const _: () = assert!(CHUNK_PAGES / BLOCK_PAGES == u16::BITS as usize);
