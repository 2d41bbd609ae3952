//! The searches and restores that may concern any shard.

use coldpool_segment::{PAGE_SIZE, Page};

use super::chunk_index::ChunkFilter;
use super::chunk_set::ChunkSet;
use super::errors::RestoreError;
use super::restoring::RestorePlan;
use super::set::ShardSet;
use super::state::Shard;
use super::zero_page_queue::{MAX_MAPPED_BYTES, MIN_MAPPED_BYTES};
use crate::addresses::{Addresses, intersect};
use crate::allowance::Reservation;
use crate::page_state::{Access, PageState, SegmentSlot};
use crate::store::loader::PlannedPage;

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

    /// Lists up to `page_count` evicted pages of the segment of `slot`, from the next chunk at `cursor`, which it advances.
    /// Pages in RAM lose their references instead. At the end of a pass it returns `None`, and resets `cursor`.
    pub fn list_segment_pages(
        &mut self,
        slot: SegmentSlot,
        cursor: &mut usize,
        page_count: usize,
    ) -> Option<Vec<usize>> {
        let Some(chunk) = self.find_segment_chunk(slot, *cursor) else {
            *cursor = 0;
            return None;
        };
        let is_in_segment =
            |state: PageState| state.get_segment_location().is_some_and(|location| location.slot == slot);
        let mut pages =
            self[&chunk].get_table().list_pages(&(chunk.start.max(*cursor)..chunk.end), is_in_segment);
        pages.retain(|address| !self[*address].drop_stored_copy(*address));
        *cursor = pages.get(page_count).copied().unwrap_or(chunk.end);
        pages.truncate(page_count);
        Some(pages)
    }

    /// Whether every page of `addresses`, which lie in one registered range, is charged. It begins at the end, so that
    /// for a scattered fault it locks no other shard than that of the fault.
    pub fn is_charged(&self, mut addresses: Addresses) -> bool {
        while !addresses.is_empty() {
            let last_page = addresses.end - PAGE_SIZE;
            let region = self[last_page].get_table().get_region(last_page).expect("the page is registered");
            let part = intersect(&addresses, &region.get_addresses());
            if !region.is_charged(&part) {
                return false;
            }
            addresses.end = part.start;
        }
        true
    }

    /// Like [`Shard::plan_restore`], for pages of any shards.
    pub fn plan_restore(
        &self,
        addresses: Vec<usize>,
        access: Access,
        reservation: Reservation,
    ) -> RestorePlan {
        RestorePlan::new(
            addresses.into_iter().filter_map(|address| self[address].plan_page(address, access)),
            access,
            reservation,
        )
    }

    /// Like [`Shard::finish_restore`], for pages of any shards.
    pub fn finish_restore(
        &mut self,
        mut plan: RestorePlan,
        mut contents: &mut [Page],
    ) -> Vec<(usize, RestoreError)> {
        let (layout, mut failures) = (self.get_layout(), Vec::new());
        let get_shard_index = |page: &PlannedPage| layout.get_shard_index(page.address);
        for pages in
            plan.pages.chunk_by_mut(|first, second| get_shard_index(first) == get_shard_index(second))
        {
            let contents = contents.split_off_mut(..pages.len()).expect("each page has been loaded");
            failures.extend(self[pages[0].address].install_planned_pages(pages, plan.options, contents));
        }
        failures
    }

    /// Unmaps the oldest zero pages of any shard, if `added_bytes` of them have passed the limit on their number.
    pub fn limit_zero_pages(&mut self, added_bytes: usize) {
        let sum_bytes =
            |shards: &Self| shards.iterate_shards().map(|shard| shard.zero_pages.get_bytes()).sum::<usize>();
        // An excess that a new region brought along is left to the expiry.
        let limit_bytes = MAX_MAPPED_BYTES.max(sum_bytes(self).saturating_sub(added_bytes));
        while sum_bytes(self) > limit_bytes
            && (self.iterate_shards_mut().filter(|shard| shard.zero_pages.get_bytes() > MIN_MAPPED_BYTES))
                .min_by_key(|shard| shard.get_zero_page_deadline())
                .is_some_and(Shard::free_pages_without_storage)
        {}
    }

    /// See [`Shard::free_pages_without_storage`].
    pub fn free_pages_without_storage(&mut self) -> bool {
        self.iterate_shards_mut().any(Shard::free_pages_without_storage)
    }
}
