//! Chooses the pages that leave RAM when memory is short, for compression and for spilling alike.
//!
//! Only staging shows whether the guest uses a page. A clock therefore stages chunks ahead of need, the guest
//! takes back what it touches, and the victims are the pages that have stayed staged for the longest time.

use std::time::Duration;

use coldpool_segment::PAGE_SIZE;

use super::chunk_index::ChunkFilter;
use super::region_policy::read_policy_clock;
use super::state::Shard;
use crate::addresses::Addresses;
use crate::page_state::PageState;

/// The clock keeps one of this many pages staged. More would give hot pages longer to return, at more faults.
const CANDIDATE_DIVISOR: usize = 4;

pub struct ColdChunk {
    pub addresses: Addresses,
    pub staged_count: usize,
    /// From when its staged pages count as idle, on the policy's clock.
    pub idle_time: Duration,
}

impl Shard {
    /// The number of steps in which [`Self::stage_next_chunk`] visits every chunk that has pages in RAM.
    pub fn count_chunks(&self) -> usize {
        self.table.find_chunks(ChunkFilter::Charged, 0..usize::MAX).count()
    }

    pub fn lacks_victim_candidates(&self) -> bool {
        let counts = self.table.get_counts();
        counts.staged * CANDIDATE_DIVISOR < counts.charged
    }

    /// Stages the next chunk that has resident pages and no staged one. Returns false if there is none.
    /// A region that is being restored is left alone, unless `is_urgent`.
    pub fn stage_next_chunk(&mut self, is_urgent: bool) -> bool {
        let Some(addresses) = self.victims.take_next_chunk(&self.table) else { return false };
        if !is_urgent && self.table.expect_region_mut(addresses.start).restore_count > 0 {
            return true;
        }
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
    /// result until it has no staged page, or until [`Self::skip_chunk`].
    pub fn find_coldest_chunk(&self) -> Option<ColdChunk> {
        let victims =
            self.table.iterate_regions().filter_map(|region| Some((region, region.policy.find_victim()?)));
        let (region, (index, idle_time)) = victims.min_by_key(|(_, (_, time))| *time)?;
        let addresses = region.get_policy_chunk(index);
        Some(ColdChunk {
            staged_count: region.get_chunk(addresses.start).counts.staged,
            addresses,
            idle_time,
        })
    }

    /// Makes the chunk at `address` the last victim.
    pub fn skip_chunk(&mut self, address: usize) {
        let policy = &mut self.table.expect_region_mut(address).policy;
        let index = policy.get_chunk_index(address);
        policy.postpone_victim(index, read_policy_clock());
    }
}
