//! The searches and restores that may concern any shard.

use coldpool_segment::Page;

use super::chunk_index::ChunkFilter;
use super::chunk_set::ChunkSet;
use super::errors::RestoreError;
use super::restoring::RestorePlan;
use super::set::ShardSet;
use super::state::Shard;
use super::victim_clock::ColdChunk;
use crate::addresses::Addresses;
use crate::allowance::Reservation;
use crate::page_state::{Access, SegmentSlot};

impl ShardSet {
    /// Returns the lowest chunk that overlaps `addresses` and matches `filter`.
    pub fn find_chunk(&self, filter: ChunkFilter, addresses: Addresses) -> Option<Addresses> {
        let find_first =
            |shard: &Shard| Some(shard.get_table().find_chunks(filter, addresses.clone()).next()?.0);
        self.iterate_shards().filter_map(find_first).min_by_key(|chunk| chunk.start)
    }

    /// Yields the chunks that match `filter`, from `cursor` to the last address and then from the first.
    pub fn find_chunks_from(&self, filter: ChunkFilter, cursor: usize) -> impl Iterator<Item = Addresses> {
        [cursor..usize::MAX, 0..cursor].into_iter().flat_map(move |range| {
            let find_next = move |start| self.find_chunk(filter, start..range.end);
            std::iter::successors(find_next(range.start), move |chunk| find_next(chunk.end))
        })
    }

    /// Adds to `chunks` every chunk that has a page in the segment of `slot`, and possibly others that had one.
    pub fn collect_segment_chunks(&self, slot: SegmentSlot, chunks: &mut ChunkSet) {
        let sets = self.iterate_shards().filter_map(|shard| shard.get_table().get_segment_chunks(slot));
        sets.for_each(|set| chunks.insert_all(set));
    }

    /// Like [`Self::find_chunk`], for the chunks of [`Self::collect_segment_chunks`] from `start` on.
    pub fn find_segment_chunk(&self, slot: SegmentSlot, start: usize) -> Option<Addresses> {
        let find_first = |shard: &Shard| {
            let table = shard.get_table();
            let ranges = table.get_segment_chunks(slot)?.iterate_ranges(start..usize::MAX);
            Some(ranges.flat_map(|range| table.iterate_chunks(range)).next()?.0)
        };
        self.iterate_shards().filter_map(find_first).min_by_key(|chunk| chunk.start)
    }

    /// See [`Shard::plan_restore`]. `pages` lie in one stripe.
    pub fn plan_restore(&self, pages: Vec<usize>, access: Access, reservation: Reservation) -> RestorePlan {
        self[pages.first().copied().unwrap_or(0)].plan_restore(pages, access, reservation)
    }

    /// See [`Shard::finish_restore`].
    pub fn finish_restore(&mut self, plan: RestorePlan, contents: &mut [Page]) -> Vec<(usize, RestoreError)> {
        self[plan.pages.first().map_or(0, |page| page.address)].finish_restore(plan, contents)
    }

    /// See [`Shard::free_pages_without_storage`].
    pub fn free_pages_without_storage(&mut self) -> bool {
        self.iterate_shards_mut().any(Shard::free_pages_without_storage)
    }

    /// The number of steps in which [`Self::stage_next_chunk`] visits every chunk that has pages in RAM.
    pub fn count_chunks(&self) -> usize {
        self.iterate_shards().map(Shard::count_chunks).sum()
    }

    pub fn lacks_victim_candidates(&self) -> bool {
        self.iterate_shards().any(Shard::lacks_victim_candidates)
    }

    /// Calls [`Shard::stage_next_chunk`] for the next shard that lacks candidates and has such a chunk.
    pub fn stage_next_chunk(&mut self, is_urgent: bool) -> bool {
        (0..self.get_shard_count()).any(|_| {
            self.victim_shard_index = (self.victim_shard_index + 1) % self.get_shard_count();
            let shard = self.get_shard_mut(self.victim_shard_index);
            shard.lacks_victim_candidates() && shard.stage_next_chunk(is_urgent)
        })
    }

    /// See [`Shard::find_coldest_chunk`].
    pub fn find_coldest_chunk(&mut self) -> Option<ColdChunk> {
        self.iterate_shards_mut().filter_map(Shard::find_coldest_chunk).min_by_key(|chunk| chunk.stage_time)
    }
}
