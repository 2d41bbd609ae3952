//! Chooses the pages that leave RAM when memory is short, for compression and for spilling alike.
//!
//! Only staging shows whether the guest uses a page. The policy's hands therefore stage candidates ahead of need, the
//! guest takes back what it touches, and the victims are the pages that have stayed staged for the longest time.

use std::time::Duration;

use coldpool_policy::{Action, Candidates, ReturnCounts};
use coldpool_segment::PAGE_SIZE;

use super::chunk_index::ChunkFilter;
use super::region_policy::read_policy_clock;
use super::state::Shard;
use crate::addresses::{Addresses, CHUNK_SIZE, get_chunk_start};
use crate::page_state::PageState;

/// A forced search stages up to one of this many pages.
const CANDIDATE_DIVISOR: usize = 4;

pub struct ColdChunk {
    pub addresses: Addresses,
    /// From when its staged pages count as idle, on the policy's clock.
    pub idle_time: Duration,
}

/// The index of the page at `address` within its chunk.
fn get_offset(address: usize) -> usize {
    address % CHUNK_SIZE / PAGE_SIZE
}

impl Shard {
    /// Lets the hands replace this shard's part of `page_count` victims, of a VM with `charged_count` pages in RAM.
    pub fn record_demand(&mut self, page_count: usize, charged_count: usize) {
        for (start, weight) in self.list_region_weights() {
            let part_count = (page_count * weight).div_ceil(charged_count.max(1));
            self.table.expect_region_mut(start).policy.record_demand(part_count);
        }
    }

    /// The start of each region, and its part of the pages in RAM. Only the shard counts those, so size divides them.
    fn list_region_weights(&self) -> Vec<(usize, usize)> {
        let ranges = self.table.get_region_ranges();
        let total_bytes: usize = ranges.iter().map(Addresses::len).sum();
        let charged_count = self.table.get_counts().charged;
        let get_weight =
            |range: &Addresses| (charged_count * (range.len() / PAGE_SIZE)).div_ceil(total_bytes / PAGE_SIZE);
        ranges.iter().map(|range| (range.start, get_weight(range))).collect()
    }

    pub fn count_doubtful_pages(&self) -> usize {
        self.table.iterate_regions().map(|region| region.policy.count_doubtful_pages()).sum()
    }

    /// Passes a hand over one chunk, and returns false if the demand so far permits none. See
    /// [`coldpool_policy::Stripe::find_candidate_chunk`]. A region that is being restored is left alone.
    pub fn advance_hands(&mut self, candidates: Candidates) -> bool {
        let ranges = self.table.get_region_ranges();
        let Some((start, (index, hand))) = (0..ranges.len()).find_map(|_| {
            let region =
                self.table.expect_region_mut(ranges[self.victims.take_region_turn(ranges.len())].start);
            let candidate =
                (region.restore_count == 0).then(|| region.policy.find_candidate_chunk(candidates));
            Some((region.get_addresses().start, candidate??))
        }) else {
            return false;
        };
        let chunk = self.table.expect_region_mut(start).get_policy_chunk(index);
        self.confirm_discards(chunk.start);
        let region = self.table.expect_region_mut(start);
        let mut view = region.describe_chunk(&chunk);
        let protected_pages = self.victims.iterate_protected_pages(&chunk);
        // Sparing a page would split a huge page.
        if protected_pages.map(|address| view.resident.remove(get_offset(address))).count() > 0
            && region.memory.is_huge(get_chunk_start(chunk.start))
            && candidates.staged_count >= candidates.needed_count
        {
            return true;
        }
        match region.policy.stage_candidates(index, hand, &view, read_policy_clock()) {
            Some(Action::StageWhole) => self.stage_pages(&chunk, &view.resident, false),
            Some(Action::StagePages(pages)) => self.stage_pages(&chunk, &pages, true),
            _ => return true,
        };
        // If all pages are pinned, no transition ends the probe.
        let region = self.table.expect_region_mut(start);
        if region.get_chunk(chunk.start).counts.staged == 0 {
            region.policy.remove_victim(index, read_policy_clock());
        }
        true
    }

    /// The number of steps in which [`Self::stage_next_chunk`] visits every chunk that has pages in RAM.
    pub fn count_chunks(&self) -> usize {
        self.table.find_chunks(ChunkFilter::Charged, 0..usize::MAX).count()
    }

    pub fn lacks_victim_candidates(&self) -> bool {
        let counts = self.table.get_counts();
        counts.staged * CANDIDATE_DIVISOR < counts.charged
    }

    /// Stages the next chunk that has resident pages and no staged one, whatever the policy says, as a search among
    /// pinned pages must. Returns false if there is none.
    pub fn stage_next_chunk(&mut self) -> bool {
        let Some(addresses) = self.victims.take_next_chunk(&self.table) else { return false };
        self.confirm_discards(addresses.start);
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_run(&remaining, PageState::can_stage) {
            let candidates = self.victims.trim_run(&run);
            self.stage_range(&candidates);
            remaining.start = candidates.end + PAGE_SIZE;
        }
        let region = self.table.expect_region_mut(addresses.start);
        let (index, view) =
            (region.policy.get_chunk_index(addresses.start), region.describe_chunk(&addresses));
        region.policy.record_forced_probe(index, &view, read_policy_clock());
        // One touch returns a whole huge page, so only a split finds the cold pages of a hot one.
        if region.get_chunk(addresses.start).is_hot_huge_page {
            self.split_staged_chunk(addresses.start);
        }
        true
    }

    /// Returns the chunk whose pages have been staged for the longest time. It remains the
    /// result until it has no staged page, or until [`Self::record_victims`].
    pub fn find_coldest_chunk(&self) -> Option<ColdChunk> {
        let victims =
            self.table.iterate_regions().filter_map(|region| Some((region, region.policy.find_victim()?)));
        let (region, (index, idle_time)) = victims.min_by_key(|(_, (_, time))| *time)?;
        Some(ColdChunk { addresses: region.get_policy_chunk(index), idle_time })
    }

    /// Records that a shortage takes `pages`, which lie in one chunk, and makes that chunk the last victim.
    pub fn record_victims(&mut self, pages: &[usize]) {
        let Some(region) = pages.first().and_then(|address| self.table.get_region_mut(*address)) else {
            return;
        };
        let (index, offsets) =
            (region.policy.get_chunk_index(pages[0]), pages.iter().copied().map(get_offset));
        region.policy.record_victims(index, offsets, read_policy_clock());
    }

    /// Returns the start of a region with a chunk that readahead or a scan has filled.
    pub fn find_streamed_region(&self) -> Option<usize> {
        let region = self.table.iterate_regions().find(|region| region.policy.has_streamed_chunk())?;
        Some(region.get_addresses().start)
    }

    /// Takes the first of those chunks.
    pub fn take_streamed_chunk(&mut self) -> Option<Addresses> {
        let region = self.table.expect_region_mut(self.find_streamed_region()?);
        region.policy.take_streamed_chunk().map(|index| region.get_policy_chunk(index))
    }

    pub fn take_return_counts(&mut self) -> ReturnCounts {
        let now = read_policy_clock();
        self.table.get_region_ranges().iter().fold(ReturnCounts::default(), |counts, range| {
            counts + self.table.expect_region_mut(range.start).policy.take_return_counts(now)
        })
    }
}
