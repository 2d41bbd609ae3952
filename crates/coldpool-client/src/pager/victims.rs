//! Chooses the pages that leave RAM when memory is short, for compression and for spilling alike.
//!
//! Only staging shows whether the guest uses a page. A clock therefore stages chunks ahead of need, the guest
//! takes back what it touches, and the victims are the pages that have stayed staged for the longest time.

use std::cmp::Reverse;
use std::time::Instant;

use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::addresses::{Addresses, CHUNK_SIZE, intersect, split_aligned};
use crate::page_state::PageState;
use crate::shard::page_table::{Chunk, Region};

/// The clock keeps one of this many pages staged. More would give hot pages longer to return, at more faults.
const CANDIDATE_DIVISOR: usize = 4;
pub const PROTECTED_FAULT_COUNT: usize = 32;

pub struct ColdChunk {
    pub addresses: Addresses,
    pub staged_count: usize,
    pub stage_time: Instant,
}

#[derive(Default)]
pub struct VictimClock {
    hand: usize,
    /// Chunks with staged pages, and when they were staged; the oldest is last. Later ones wait for the next list.
    candidates: Vec<(Instant, usize)>,
    /// One instruction can need many pages at once, so the clock never stages these. Otherwise a guest with few
    /// unpinned pages could fault forever.
    recent_faults: [usize; PROTECTED_FAULT_COUNT],
    fault_count: usize,
}

impl VictimClock {
    pub fn is_protected(&self, address: usize) -> bool {
        self.recent_faults.contains(&address)
    }

    pub fn protect_page(&mut self, address: usize) {
        self.recent_faults[self.fault_count % self.recent_faults.len()] = address;
        self.fault_count += 1;
    }

    /// The longest prefix of `run` without a protected page.
    pub fn trim_run(&self, run: &Addresses) -> Addresses {
        run.start
            ..self.recent_faults.into_iter().filter(|address| run.contains(address)).min().unwrap_or(run.end)
    }
}

impl Pager {
    /// The number of steps in which [`Self::stage_next_chunk`] visits every chunk that has pages in RAM.
    pub fn count_chunks(&self) -> usize {
        self.iterate_chunks(0..usize::MAX).filter(|(_, chunk)| chunk.counts.charged > 0).count()
    }

    pub fn lacks_victim_candidates(&self) -> bool {
        let counts = self.table.get_counts();
        counts.staged * CANDIDATE_DIVISOR < counts.charged
    }

    /// Stages the next chunk that has resident pages and no staged one. Returns false if there is none.
    /// A region that is being restored is left alone, unless `is_urgent`.
    pub fn stage_next_chunk(&mut self, is_urgent: bool) -> bool {
        let hand = self.victim_clock.hand;
        let mut chunks = self.iterate_chunks(hand..usize::MAX).chain(self.iterate_chunks(0..hand));
        let next = chunks.find(|(_, chunk)| chunk.counts.charged > 0 && chunk.counts.staged == 0);
        drop(chunks);
        let Some((addresses, _)) = next else { return false };
        self.victim_clock.hand = addresses.end;
        if !is_urgent && self.get_region_mut(addresses.start).restore_count > 0 {
            return true;
        }
        self.confirm_discards(addresses.start);
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_run(&remaining, PageState::can_stage) {
            let candidates = self.victim_clock.trim_run(&run);
            self.stage_range(&candidates);
            remaining.start = candidates.end + PAGE_SIZE;
        }
        let chunk = self.get_region_mut(addresses.start).get_chunk_mut(addresses.start);
        // One touch returns a whole huge page, so only a split finds the cold pages of a hot one.
        if chunk.probe.begin_pressure_probe(Instant::now(), chunk.counts.staged) {
            self.split_staged_chunk(addresses.start);
        }
        true
    }

    /// Returns the chunk whose pages have been staged for the longest time. It remains the
    /// result until it has no staged page, or until [`Self::skip_coldest_chunk`].
    pub fn find_coldest_chunk(&mut self) -> Option<ColdChunk> {
        self.find_listed_chunk().or_else(|| {
            let staged_chunks =
                self.iterate_chunks(0..usize::MAX).filter(|(_, chunk)| chunk.counts.staged > 0);
            let mut candidates: Vec<_> = staged_chunks
                .map(|(addresses, chunk)| (chunk.probe.get_stage_time(), addresses.start))
                .collect();
            candidates.sort_unstable_by_key(|candidate| Reverse(*candidate));
            self.victim_clock.candidates = candidates;
            self.find_listed_chunk()
        })
    }

    pub fn skip_coldest_chunk(&mut self) {
        self.victim_clock.candidates.pop();
    }

    fn find_listed_chunk(&mut self) -> Option<ColdChunk> {
        while let Some(&(stage_time, address)) = self.victim_clock.candidates.last() {
            if let Some(region) = self.table.get_region(address)
                && let chunk = region.get_chunk(address)
                && chunk.counts.staged > 0
                && chunk.probe.get_stage_time() == stage_time
            {
                let (addresses, staged_count) = (region.get_chunk_range(address), chunk.counts.staged);
                return Some(ColdChunk { addresses, staged_count, stage_time });
            }
            self.skip_coldest_chunk();
        }
        None
    }

    /// Yields the chunks that overlap `addresses`.
    pub fn iterate_chunks(&self, addresses: Addresses) -> impl Iterator<Item = (Addresses, &Chunk)> {
        let regions =
            std::iter::successors(self.table.find_next_region(addresses.start), |region: &&Region| {
                self.table.find_next_region(region.get_addresses().end)
            });
        regions.flat_map(move |region| {
            split_aligned(&intersect(&region.get_addresses(), &addresses), CHUNK_SIZE)
                .map(|part| (region.get_chunk_range(part.start), region.get_chunk(part.start)))
        })
    }
}
