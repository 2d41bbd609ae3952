//! The state of every registered page, looked up by address. Each change reaches the usage and the store's references.

use std::sync::Arc;

use coldpool_segment::PAGE_SIZE;

use super::chunk_index::{ChunkFilter, ChunkIndex};
use super::chunk_set::ChunkSet;
use super::region::{Chunk, Region};
use crate::addresses::{Addresses, CHUNK_SIZE, get_page_range, intersect, split_aligned};
use crate::allowance::{Gauge, MemoryUsage, PageCounts};
use crate::error::Error;
use crate::page_state::{PageState, SegmentSlot, Transition};
use crate::store::Store;

pub struct PageTable {
    /// Sorted by address.
    regions: Vec<Region>,
    counts: PageCounts,
    index: ChunkIndex,
    store: Arc<Store>,
    usage: Arc<MemoryUsage>,
}

impl PageTable {
    pub(super) fn new(store: Arc<Store>, usage: Arc<MemoryUsage>) -> Self {
        Self {
            regions: Vec::new(),
            counts: PageCounts::default(),
            index: ChunkIndex::default(),
            store,
            usage,
        }
    }

    pub fn is_fresh_huge_chunk(&self, address: usize) -> bool {
        self.get_region(address).is_some_and(|region| region.is_fresh_huge_chunk(address))
    }

    pub fn get_counts(&self) -> &PageCounts {
        &self.counts
    }

    pub(super) fn iterate_regions(&self) -> impl Iterator<Item = &Region> {
        self.regions.iter()
    }

    pub fn get_region_ranges(&self) -> Vec<Addresses> {
        self.regions.iter().map(Region::get_addresses).collect()
    }

    /// Returns the region that contains `address`, or else the next one above it.
    pub fn find_next_region(&self, address: usize) -> Option<&Region> {
        self.regions.get(self.find_index(address))
    }

    pub fn get_region(&self, address: usize) -> Option<&Region> {
        self.find_next_region(address).filter(|region| region.get_addresses().start <= address)
    }

    pub fn get_region_mut(&mut self, address: usize) -> Option<&mut Region> {
        let index = self.find_index(address);
        self.regions.get_mut(index).filter(|region| region.get_addresses().start <= address)
    }

    /// For an address that was found registered since the lock was taken.
    pub(super) fn expect_region_mut(&mut self, address: usize) -> &mut Region {
        self.get_region_mut(address).expect("the address is registered")
    }

    pub fn get_chunk(&self, address: usize) -> Option<&Chunk> {
        self.get_region(address).map(|region| region.get_chunk(address))
    }

    /// Yields the chunks that overlap `addresses`.
    pub fn iterate_chunks(&self, addresses: Addresses) -> impl Iterator<Item = (Addresses, &Chunk)> {
        let end = addresses.end;
        let regions = self.regions[self.find_index(addresses.start)..]
            .iter()
            .take_while(move |region| region.get_addresses().start < end);
        regions.flat_map(move |region| {
            split_aligned(&intersect(&region.get_addresses(), &addresses), CHUNK_SIZE)
                .map(|part| (region.get_chunk_range(part.start), region.get_chunk(part.start)))
        })
    }

    /// Yields the chunks that overlap `addresses` and match `filter`, and visits no other.
    pub fn find_chunks(
        &self,
        filter: ChunkFilter,
        addresses: Addresses,
    ) -> impl Iterator<Item = (Addresses, &Chunk)> {
        (self.index.get_filter_set(filter).iterate_ranges(addresses))
            .flat_map(|range| self.iterate_chunks(range))
            .filter(move |(_, chunk)| filter.matches(&chunk.counts))
    }

    /// Like [`Self::find_chunks`], from `cursor` to the last address and then from the first.
    pub fn find_chunks_from(
        &self,
        filter: ChunkFilter,
        cursor: usize,
    ) -> impl Iterator<Item = (Addresses, &Chunk)> {
        self.find_chunks(filter, cursor..usize::MAX).chain(self.find_chunks(filter, 0..cursor))
    }

    /// A set with every chunk that has a page in the segment of `slot`. Others may have had one.
    pub fn get_segment_chunks(&self, slot: SegmentSlot) -> Option<&ChunkSet> {
        self.index.get_segment_set(slot)
    }

    /// Lists the pages of `addresses`, in one region, whose state satisfies `predicate`.
    pub fn list_pages(&self, addresses: &Addresses, predicate: impl Fn(PageState) -> bool) -> Vec<usize> {
        self.iterate_states(addresses)
            .filter(|(_, state)| predicate(*state))
            .map(|(address, _)| address)
            .collect()
    }

    pub fn get_state(&self, address: usize) -> Option<PageState> {
        self.get_region(address).map(|region| region.get_state(address))
    }

    /// Like [`Region::iterate_states`], in the region that contains the start of `addresses`.
    pub fn iterate_states(
        &self,
        addresses: &Addresses,
    ) -> impl Iterator<Item = (usize, PageState)> + use<'_> {
        self.get_region(addresses.start).map(|region| region.iterate_states(addresses)).into_iter().flatten()
    }

    /// Like [`Region::find_run`], in the first region that has such a run. A split may have divided `addresses`.
    pub fn find_run(
        &self,
        addresses: &Addresses,
        predicate: impl Fn(PageState) -> bool,
    ) -> Option<Addresses> {
        (self.regions[self.find_index(addresses.start)..].iter())
            .take_while(|region| region.get_addresses().start < addresses.end)
            .find_map(|region| region.find_run(addresses, &predicate))
    }

    /// Returns the longest prefix of `addresses` that has one state and lies in one chunk, unless it is empty.
    fn find_uniform_prefix(&self, addresses: &Addresses) -> Option<Addresses> {
        let region = self.get_region(addresses.start)?;
        let (_, entries) =
            region.get_entries(&intersect(addresses, &region.get_chunk_range(addresses.start)));
        let page_count = entries.chunk_by(u64::eq).next()?.len();
        Some(addresses.start..addresses.start + page_count * PAGE_SIZE)
    }

    /// Applies `transition` to one page. Returns whether the state changed.
    pub fn apply_transition(&mut self, address: usize, transition: Transition) -> bool {
        self.apply_to_uniform_run(&get_page_range(address), transition)
    }

    /// Applies `transition` to each page of `addresses`, which must be registered.
    pub fn apply_to_range(&mut self, addresses: &Addresses, transition: Transition) {
        let mut remaining = addresses.clone();
        while let Some(run) = self.find_uniform_prefix(&remaining) {
            self.apply_to_uniform_run(&run, transition);
            remaining.start = run.end;
        }
    }

    /// Changes the state of `run`, with its counts and the references that its pages gain and lose.
    fn apply_to_uniform_run(&mut self, run: &Addresses, transition: Transition) -> bool {
        let Some(region) = self.get_region_mut(run.start) else { return false };
        let (old_state, page_count) = (region.get_state(run.start), run.len() / PAGE_SIZE);
        let Some(new_state) = old_state.apply_transition(transition).filter(|state| *state != old_state)
        else {
            return false;
        };
        region.set_state(run, new_state);
        let update_counts = |counts: &mut PageCounts| {
            counts.add_pages(old_state, -page_count.cast_signed());
            counts.add_pages(new_state, page_count.cast_signed());
        };
        let (chunk_range, chunk) = (region.get_chunk_range(run.start), region.get_chunk_mut(run.start));
        let old_counts = chunk.counts;
        update_counts(&mut chunk.counts);
        let new_counts = chunk.counts;
        region.policy.record_transition(run, (old_state, new_state), new_counts.staged);
        self.index.update_counts(&chunk_range, &old_counts, &new_counts);
        update_counts(&mut self.counts);
        if new_counts.split_zero > 0 {
            self.set_split_zero_count(run.start, new_counts.split_zero);
        }
        self.update_references(run, old_state, new_state);
        self.usage.move_pages(old_state, new_state, page_count);
        true
    }

    fn update_references(&mut self, run: &Addresses, old_state: PageState, new_state: PageState) {
        self.store.update_references(old_state, new_state, run.len() / PAGE_SIZE);
        let [old_slot, new_slot] =
            [old_state, new_state].map(|state| state.get_segment_location().map(|location| location.slot));
        if old_slot == new_slot {
            return;
        }
        if let Some(slot) = new_slot {
            self.index.add_reference(slot, run.start);
        }
        if let Some(slot) = old_slot.filter(|slot| !self.store.segments.is_referenced(*slot)) {
            self.index.remove_segment(slot);
        }
    }

    /// Records a change of the usage that is no transition.
    pub fn mark_changed(&self) {
        self.usage.mark_changed();
    }

    /// Sets [`PageCounts::split_zero`] for the chunk at `address`, to at most the pages that it can cover.
    pub fn set_split_zero_count(&mut self, address: usize, page_count: usize) {
        let Some(region) = self.get_region_mut(address) else { return };
        let counts = &mut region.get_chunk_mut(address).counts;
        let page_count = page_count.min(counts.charged - counts.zero_mapped);
        let old_count = std::mem::replace(&mut counts.split_zero, page_count);
        self.counts.split_zero = self.counts.split_zero - old_count + page_count;
        self.usage.update_gauge(Gauge::SplitZeroPages, old_count, page_count);
    }

    /// `region` must overlap no other.
    pub fn insert_region(&mut self, region: Region) {
        self.usage.update_gauge(Gauge::RegionBytes, 0, region.get_addresses().len());
        self.regions.insert(self.find_index(region.get_addresses().start), region);
    }

    /// Replaces the regions that cover the addresses of the new `merged` exactly, and returns them.
    /// See [`Region::absorb_part`].
    pub fn merge_regions(&mut self, mut merged: Region) -> Vec<Region> {
        let addresses = merged.get_addresses();
        let indexes = self.find_index(addresses.start)..self.find_index(addresses.end);
        for index in indexes.start + 1..indexes.end {
            // The chunks on both sides are counted anew.
            let boundary = self.regions[index].get_addresses().start;
            self.set_split_zero_count(boundary - PAGE_SIZE, 0);
            self.set_split_zero_count(boundary, 0);
        }
        self.regions[indexes.clone()].iter().for_each(|part| merged.absorb_part(part));
        merged.policy.set_idle_threshold(self.regions[indexes.start].policy.get_idle_threshold());
        merged.reset_policy();
        self.regions.splice(indexes, [merged]).collect()
    }

    /// Divides the region that has pages on both sides of `address`. See [`Region::split_off`].
    pub fn split_region(&mut self, address: usize) -> Result<(), Error> {
        // The split counts the chunks on both sides anew.
        self.set_split_zero_count(address - PAGE_SIZE, 0);
        self.set_split_zero_count(address, 0);
        let index = self.find_index(address);
        let tail = self.regions[index].split_off(address)?;
        self.regions.insert(index + 1, tail);
        Ok(())
    }

    /// Every page of the region at `address` must be `Unpopulated`.
    pub fn remove_region(&mut self, address: usize) -> Region {
        let region = self.regions.remove(self.find_index(address));

        self.usage.update_gauge(Gauge::RegionBytes, region.get_addresses().len(), 0);
        region
    }

    fn find_index(&self, address: usize) -> usize {
        self.regions.partition_point(|region| region.get_addresses().end <= address)
    }
}
