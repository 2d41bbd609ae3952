//! Classifies the pages that return to RAM, which tells a shortage what evicting would cost.

use std::collections::VecDeque;
use std::ops::{Add, Range};
use std::time::Duration;

use crate::CHUNK_PAGES;

/// A return continues a sequence if it skips fewer pages than this.
const MAX_SEQUENCE_GAP: usize = 8;
/// The later pages of a sequence say nothing about the working set.
const MAX_SCATTERED_PAGES: usize = 32;
/// A chunk of which so many pages have returned in order was read ahead, or is being scanned.
const MIN_STREAMED_PAGES: usize = CHUNK_PAGES / 4;
/// The half-life of the recent returns is this part of the idle threshold.
const THRESHOLD_DIVISOR: u32 = 4;

/// The memory of a [`ReturnLog`] per chunk.
pub const BYTES_PER_CHUNK: usize = size_of::<ChunkReturns>() + size_of::<u32>();

/// Counts of pages that have returned to RAM.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReturnCounts {
    /// Those that were not part of a scan, with an exponential decay.
    pub recent_count: usize,
    /// Those that a shortage had just evicted, since the counts were last taken.
    pub victim_count: usize,
    /// The part of `victim_count` that a scan has read.
    pub scanned_victim_count: usize,
}

impl Add for ReturnCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            recent_count: self.recent_count + other.recent_count,
            victim_count: self.victim_count + other.victim_count,
            scanned_victim_count: self.scanned_victim_count + other.scanned_victim_count,
        }
    }
}

#[derive(Clone, Default)]
struct ChunkReturns {
    sequence_end: u16,
    sequence_length: u16,
    /// The chunk is in [`ReturnLog::streamed`].
    is_streamed: bool,
}

pub struct ReturnLog {
    chunks: Vec<ChunkReturns>,
    /// The chunks whose pages have returned in order and for the first time. It has room for all.
    streamed: VecDeque<u32>,
    decay_time: Duration,
    recent_count: f64,
    victim_count: usize,
    scanned_victim_count: usize,
}

impl ReturnLog {
    pub fn new(chunk_count: usize) -> Self {
        Self {
            chunks: vec![ChunkReturns::default(); chunk_count],
            streamed: VecDeque::with_capacity(chunk_count),
            decay_time: Duration::ZERO,
            recent_count: 0.0,
            victim_count: 0,
            scanned_victim_count: 0,
        }
    }

    /// Applies the decay in steps, so that most faults do no arithmetic for it.
    pub fn advance_time(&mut self, threshold: Duration, now: Duration) {
        let (half_life, elapsed) = (threshold / THRESHOLD_DIVISOR, now.saturating_sub(self.decay_time));
        if elapsed > half_life / 32 {
            self.recent_count *= (-elapsed.div_duration_f64(half_life)).exp2();
            self.decay_time = now;
        }
    }

    /// `pages` lie in one chunk, and `victim_count` of them were recent victims of a shortage.
    #[expect(clippy::cast_possible_truncation, reason = "the offsets are at most CHUNK_PAGES")]
    pub fn record_return(&mut self, pages: Range<usize>, victim_count: usize) {
        let (index, offset) = (pages.start / CHUNK_PAGES, pages.start % CHUNK_PAGES);
        let continues_scan = |previous: &ChunkReturns| {
            CHUNK_PAGES + offset - usize::from(previous.sequence_end) < MAX_SEQUENCE_GAP
                && usize::from(previous.sequence_length) >= MAX_SCATTERED_PAGES
        };
        let is_entered = self.chunks[..index].last().is_some_and(continues_scan);
        let chunk = &mut self.chunks[index];
        if offset.wrapping_sub(chunk.sequence_end.into()) >= MAX_SEQUENCE_GAP || chunk.sequence_length == 0 {
            chunk.sequence_length = if is_entered { MAX_SCATTERED_PAGES as u16 } else { 0 };
        }
        let scattered_count =
            pages.len().min(MAX_SCATTERED_PAGES.saturating_sub(chunk.sequence_length.into()));
        self.recent_count += scattered_count as f64;
        self.scanned_victim_count += victim_count.saturating_sub(scattered_count);
        self.victim_count += victim_count;
        chunk.sequence_end = (offset + pages.len()) as u16;
        chunk.sequence_length += pages.len() as u16;
        let is_streamed = victim_count == 0 && usize::from(chunk.sequence_length) >= MIN_STREAMED_PAGES;
        if is_streamed && !std::mem::replace(&mut chunk.is_streamed, true) {
            self.streamed.push_back(index as u32);
        }
    }

    pub fn has_streamed_chunk(&self) -> bool {
        !self.streamed.is_empty()
    }

    pub fn take_streamed_chunk(&mut self) -> Option<usize> {
        let index = self.streamed.pop_front()? as usize;
        self.chunks[index].is_streamed = false;
        Some(index)
    }

    #[expect(clippy::cast_possible_truncation, reason = "the count is rounded down")]
    pub fn take_counts(&mut self) -> ReturnCounts {
        ReturnCounts {
            recent_count: self.recent_count as usize,
            victim_count: std::mem::take(&mut self.victim_count),
            scanned_victim_count: std::mem::take(&mut self.scanned_victim_count),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DEFAULT_IDLE_THRESHOLD as THRESHOLD, Stripe};

    fn return_pages(
        stripe: &mut Stripe<Vec<u16>>,
        pages: impl Iterator<Item = usize>,
        now: Duration,
    ) -> ReturnCounts {
        pages.for_each(|page| stripe.record_restored_pages(page..page + 1, now));
        stripe.take_return_counts(now)
    }

    #[test]
    fn scattered_returns_count_as_recent_until_they_decay_and_a_scan_hardly_does() {
        let (mut stripe, now) = (Stripe::new(vec![0; 2 * CHUNK_PAGES], THRESHOLD), Duration::ZERO);
        assert_eq!(
            return_pages(&mut stripe, (0..400).map(|page| page * 37 % CHUNK_PAGES), now).recent_count,
            400
        );
        assert_eq!(stripe.take_streamed_chunk(), None);
        assert_eq!(return_pages(&mut stripe, CHUNK_PAGES..2 * CHUNK_PAGES, now).recent_count, 432);
        assert_eq!(stripe.take_streamed_chunk(), Some(1));
        assert_eq!(stripe.take_return_counts(THRESHOLD / 2).recent_count, 108);
    }

    #[test]
    fn only_the_recent_victims_of_a_shortage_count_and_a_scan_of_them_stays() {
        let (mut stripe, now) = (Stripe::new(vec![0; CHUNK_PAGES], THRESHOLD), Duration::ZERO);
        stripe.record_victims(0, 0..200, now);
        let expected = ReturnCounts { recent_count: 32, victim_count: 200, scanned_victim_count: 168 };
        assert_eq!(return_pages(&mut stripe, 0..200, now), expected);
        assert_eq!(stripe.take_streamed_chunk(), None);
        assert_eq!(return_pages(&mut stripe, 0..CHUNK_PAGES, now).victim_count, 0);

        stripe.record_victims(0, 0..200, now);
        assert_eq!(return_pages(&mut stripe, 0..200, THRESHOLD / 2).victim_count, 0);
    }
}
