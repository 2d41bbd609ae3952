//! The mappings of the shared zero page, in the order in which they end.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, STEP_SIZE, split_aligned};

/// Several readahead windows, so that a page is rarely unmapped before it is read.
pub const MAX_MAPPED_BYTES: usize = 32 << 20;
/// One instruction can need many pages at once, so faults never unmap the newest ones.
pub const MIN_MAPPED_BYTES: usize = 32 * PAGE_SIZE;
/// Until a mapping ends, the statistics miss a write to it.
const MAPPING_LIFETIME: Duration = Duration::from_secs(1);

/// Every `ZeroMapped` page, oldest first. A listed page may have left that state.
#[derive(Default)]
pub struct ZeroPageQueue {
    /// Each run lies within one step.
    runs: VecDeque<(Addresses, Instant)>,
    bytes: usize,
    /// Until then, a page is unmapped only if its charge is needed.
    pause_end_time: Option<Instant>,
}

impl ZeroPageQueue {
    pub fn add_pages(&mut self, addresses: &Addresses, now: Instant) {
        self.runs.extend(split_aligned(addresses, STEP_SIZE).map(|run| (run, now)));
        self.bytes += addresses.len();
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// When the oldest mapping ends.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.runs.front().map(|(_, map_time)| *map_time + MAPPING_LIFETIME)
    }

    pub fn pause_until(&mut self, end_time: Instant) {
        self.pause_end_time = Some(end_time);
    }

    pub fn is_paused(&self) -> bool {
        self.pause_end_time.is_some_and(|time| Instant::now() < time)
    }

    /// Takes up to `max_bytes` of the oldest run.
    pub fn take_oldest_pages(&mut self, max_bytes: usize) -> Option<Addresses> {
        let (run, _) = self.runs.front_mut().filter(|_| max_bytes > 0)?;
        let pages = run.start..run.end.min(run.start + max_bytes);
        run.start = pages.end;
        self.runs.pop_front_if(|(run, _)| run.start == run.end);
        self.bytes -= pages.len();
        Some(pages)
    }
}
