//! The state of every registered page, looked up by address.

use std::time::Instant;

use coldpool_linux::direct_io::ScanNumber;
use coldpool_linux::mapping::MappedArray;
use coldpool_protocol::footprint::CHUNK_BYTES_PER_PAGE;
use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, intersect, iterate_pages, split_aligned};
use crate::error::{Context, Error};
use crate::heuristics::idle_policy::ChunkProbe;
use crate::heuristics::prefetch::FaultCluster;
use crate::heuristics::readahead::PassHistory;
use crate::memory::GuestMemory;
use crate::page_state::PageState;

#[derive(Clone, Copy, Debug, Default)]
pub struct PageCounts {
    pub charged: usize,
    pub staged: usize,
    /// Charged pages with a stored copy.
    pub kept: usize,
    pub zero_mapped: usize,
    /// Charged pages in other states that a split replaced with the shared zero page, as of the last scan.
    pub split_zero: usize,
    pub discarding: usize,
    pub evicted: usize,
    pub filled: usize,
    pub spilled: usize,
}

impl PageCounts {
    /// Adds `delta` pages in `state`.
    fn update(&mut self, state: PageState, delta: isize) {
        let add = |count: &mut usize| *count = count.strict_add_signed(delta);
        match state {
            PageState::Staged | PageState::Publishing(_) => add(&mut self.staged),
            PageState::StagedKept(_) => [&mut self.staged, &mut self.kept].into_iter().for_each(add),
            PageState::Kept(_) => add(&mut self.kept),
            PageState::ZeroMapped { .. } => add(&mut self.zero_mapped),
            PageState::Discarding { .. } => add(&mut self.discarding),
            PageState::Evicted { .. } => add(&mut self.evicted),
            PageState::Filled(_) => add(&mut self.filled),
            PageState::Spilled(_) => add(&mut self.spilled),
            PageState::Unpopulated | PageState::Zeroed | PageState::Resident | PageState::Poisoned => {}
        }
        if state.is_charged() {
            add(&mut self.charged);
        }
    }
}

#[derive(Clone)]
pub struct Chunk {
    pub counts: PageCounts,
    /// The chunk was staged as one huge page, and must return as one or be split.
    pub is_staged_huge: bool,
    /// A discard may have covered the chunk, so the program may rely on its holes.
    pub has_seen_discard: bool,
    /// The chunk had pages before its registration.
    pub was_populated: bool,
    /// When a page last came back with its stored copy.
    pub keep_time: Instant,
    /// The first scan of the descriptors that began after every unchecked page of the chunk was staged.
    pub required_scan: ScanNumber,
    pub passes: PassHistory,
    pub cluster: FaultCluster,
    pub probe: ChunkProbe,
}

const _: () = assert!(size_of::<Chunk>() <= CHUNK_PAGES * CHUNK_BYTES_PER_PAGE);

impl Chunk {
    /// Whether `MADV_FREE` may have marked a page: one that was mapped after its event, or before the registration.
    pub fn may_have_lazily_freed_pages(&self) -> bool {
        self.has_seen_discard || self.was_populated
    }
}

pub struct Region {
    pub memory: GuestMemory,
    /// Number of restores in progress, during which eviction and probing leave the region alone.
    pub restore_count: usize,
    entries: MappedArray<u64>,
    chunks: Vec<Chunk>,
}

impl Region {
    pub fn new(memory: GuestMemory) -> Result<Self, Error> {
        let addresses = memory.get_addresses();
        let entries = MappedArray::new(addresses.len() / PAGE_SIZE).context("map a page table")?;
        let chunk_count = addresses.end.div_ceil(CHUNK_SIZE) - addresses.start / CHUNK_SIZE;
        let now = Instant::now();
        let create_chunk = |_| Chunk {
            counts: PageCounts::default(),
            is_staged_huge: false,
            has_seen_discard: false,
            was_populated: false,
            keep_time: now,
            required_scan: ScanNumber::default(),
            passes: PassHistory::default(),
            cluster: FaultCluster::new(now),
            probe: ChunkProbe::new_unscheduled(now),
        };
        Ok(Self { memory, restore_count: 0, entries, chunks: (0..chunk_count).map(create_chunk).collect() })
    }

    pub fn get_addresses(&self) -> Addresses {
        self.memory.get_addresses()
    }

    pub fn get_state(&self, address: usize) -> PageState {
        PageState::unpack(self.entries[self.get_entry_index(address)])
    }

    /// Yields the address and state of each page of `addresses` that lies in the region.
    pub fn iterate_states(
        &self,
        addresses: &Addresses,
    ) -> impl Iterator<Item = (usize, PageState)> + use<'_> {
        let (addresses, entries) = self.get_entries(addresses);
        iterate_pages(&addresses).zip(entries.iter().copied().map(PageState::unpack))
    }

    /// Returns the first run of consecutive pages in `addresses` whose state satisfies `predicate`.
    pub fn find_run(
        &self,
        addresses: &Addresses,
        predicate: impl Fn(PageState) -> bool,
    ) -> Option<Addresses> {
        let (addresses, entries) = self.get_entries(addresses);
        let is_match = |entry: &u64| predicate(PageState::unpack(*entry));
        let first_index = entries.iter().position(is_match)?;
        let entries = &entries[first_index..];
        // Most runs have one state, and comparing entries is faster than unpacking them.
        let page_count = entries.iter().take_while(|entry| **entry == entries[0] || is_match(entry)).count();
        let start = addresses.start + first_index * PAGE_SIZE;
        Some(start..start + page_count * PAGE_SIZE)
    }

    pub fn get_chunk(&self, address: usize) -> &Chunk {
        &self.chunks[self.get_chunk_index(address)]
    }

    pub fn get_chunk_mut(&mut self, address: usize) -> &mut Chunk {
        let index = self.get_chunk_index(address);
        &mut self.chunks[index]
    }

    /// The addresses of the chunk that contains `address`.
    pub fn get_chunk_range(&self, address: usize) -> Addresses {
        let start = address - address % CHUNK_SIZE;
        intersect(&(start..start + CHUNK_SIZE), &self.get_addresses())
    }

    /// Whether every page of `addresses` is charged. Most calls end at the last page, whose entry is cached.
    pub fn is_charged(&self, addresses: &Addresses) -> bool {
        (addresses.is_empty() || self.get_state(addresses.end - PAGE_SIZE).is_charged())
            && split_aligned(addresses, CHUNK_SIZE).all(|part| {
                self.get_chunk(part.start).counts.charged == CHUNK_PAGES
                    || self.iterate_states(&part).all(|(_, state)| state.is_charged())
            })
    }

    /// Whether the first touch of `address` should map a huge page, as it would without the client.
    pub fn is_fresh_huge_chunk(&self, address: usize) -> bool {
        let chunk = self.get_chunk_range(address);
        self.memory.uses_huge_pages()
            && chunk.len() == CHUNK_SIZE
            && self.iterate_states(&chunk).all(|(_, state)| state == PageState::Unpopulated)
    }

    /// Gives the part from `address` on to a new region. A chunk that this divides must have no staged page.
    fn split_off(&mut self, address: usize) -> Result<Self, Error> {
        let (head, tail) = self.entries.split_at(self.get_entry_index(address));
        let (head_entries, entries) = (copy_entries(head)?, copy_entries(tail)?);
        let mut chunks = self.chunks.split_off(self.get_chunk_index(address));
        if !address.is_multiple_of(CHUNK_SIZE) {
            chunks[0].probe = ChunkProbe::new(Instant::now());
            self.chunks.push(chunks[0].clone());
        }
        self.chunks.shrink_to_fit();
        self.entries = head_entries;
        let mut tail = Self {
            memory: self.memory.split_off(address),
            restore_count: self.restore_count,
            entries,
            chunks,
        };
        self.recount_chunk(address - PAGE_SIZE);
        tail.recount_chunk(address);
        Ok(tail)
    }

    /// Copies the states and the chunks of `part`, which follows the earlier parts and has no staged page.
    fn absorb_part(&mut self, part: &Self) {
        let start = part.get_addresses().start;
        let (first_entry_index, first_chunk_index) =
            (self.get_entry_index(start), self.get_chunk_index(start));
        copy_populated_entries(&mut self.entries[first_entry_index..], &part.entries);
        let previous_chunk = self.chunks[first_chunk_index].clone();
        self.chunks[first_chunk_index..][..part.chunks.len()].clone_from_slice(&part.chunks);
        if self.get_chunk_range(start).start < start {
            let chunk = &mut self.chunks[first_chunk_index];
            chunk.has_seen_discard |= previous_chunk.has_seen_discard;
            chunk.was_populated |= previous_chunk.was_populated;
            chunk.probe = ChunkProbe::new(Instant::now());
            self.recount_chunk(start);
        }
    }

    fn recount_chunk(&mut self, address: usize) {
        let mut counts = PageCounts::default();
        self.iterate_states(&self.get_chunk_range(address)).for_each(|(_, state)| counts.update(state, 1));
        self.get_chunk_mut(address).counts = counts;
    }

    /// Returns the part of `addresses` that lies in the region, and its entries.
    fn get_entries(&self, addresses: &Addresses) -> (Addresses, &[u64]) {
        let addresses = intersect(addresses, &self.get_addresses());
        let first_index = if addresses.is_empty() { 0 } else { self.get_entry_index(addresses.start) };
        let entries = &self.entries[first_index..][..addresses.len() / PAGE_SIZE];
        (addresses, entries)
    }

    fn get_entry_index(&self, address: usize) -> usize {
        (address - self.get_addresses().start) / PAGE_SIZE
    }

    fn get_chunk_index(&self, address: usize) -> usize {
        address / CHUNK_SIZE - self.get_addresses().start / CHUNK_SIZE
    }
}

fn copy_entries(entries: &[u64]) -> Result<MappedArray<u64>, Error> {
    let mut copy = MappedArray::new(entries.len()).context("map a page table")?;
    copy_populated_entries(&mut copy, entries);
    Ok(copy)
}

/// Writes no `Unpopulated` entry, so that the untouched part of `copy` needs no memory.
fn copy_populated_entries(copy: &mut [u64], entries: &[u64]) {
    copy.iter_mut().zip(entries).filter(|(_, entry)| **entry != 0).for_each(|(slot, entry)| *slot = *entry);
}

#[derive(Default)]
pub struct PageTable {
    /// Sorted by address.
    regions: Vec<Region>,
    counts: PageCounts,
    region_bytes: usize,
}

impl PageTable {
    pub fn is_fresh_huge_chunk(&self, address: usize) -> bool {
        self.get_region(address).is_some_and(|region| region.is_fresh_huge_chunk(address))
    }

    pub fn get_counts(&self) -> &PageCounts {
        &self.counts
    }

    pub fn get_region_bytes(&self) -> usize {
        self.region_bytes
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
    pub fn find_uniform_prefix(&self, addresses: &Addresses) -> Option<Addresses> {
        let region = self.get_region(addresses.start)?;
        let (_, entries) =
            region.get_entries(&intersect(addresses, &region.get_chunk_range(addresses.start)));
        let page_count = entries.chunk_by(u64::eq).next()?.len();
        Some(addresses.start..addresses.start + page_count * PAGE_SIZE)
    }

    /// Replaces the state of `run` with what `update` returns, if anything. Returns the old and the new state.
    /// `run` is one page, or a result of [`Self::find_uniform_prefix`].
    pub fn update_state(
        &mut self,
        run: &Addresses,
        update: impl FnOnce(PageState) -> Option<PageState>,
    ) -> Option<(PageState, PageState)> {
        let region = self.get_region_mut(run.start)?;
        let old_state = region.get_state(run.start);
        let new_state = update(old_state).filter(|new_state| *new_state != old_state)?;
        let (first_index, page_count) = (region.get_entry_index(run.start), run.len() / PAGE_SIZE);
        region.entries[first_index..][..page_count].fill(new_state.pack());
        let update_counts = |counts: &mut PageCounts| {
            counts.update(old_state, -page_count.cast_signed());
            counts.update(new_state, page_count.cast_signed());
        };
        let chunk_counts = &mut region.get_chunk_mut(run.start).counts;
        update_counts(chunk_counts);
        let split_zero_count = chunk_counts.split_zero;
        update_counts(&mut self.counts);
        if split_zero_count > 0 {
            self.set_split_zero_count(run.start, split_zero_count);
        }
        Some((old_state, new_state))
    }

    /// Sets [`PageCounts::split_zero`] for the chunk at `address`, to at most the pages that it can cover.
    pub fn set_split_zero_count(&mut self, address: usize, page_count: usize) {
        let Some(region) = self.get_region_mut(address) else { return };
        let counts = &mut region.get_chunk_mut(address).counts;
        let page_count = page_count.min(counts.charged - counts.zero_mapped);
        let old_count = std::mem::replace(&mut counts.split_zero, page_count);
        self.counts.split_zero = self.counts.split_zero - old_count + page_count;
    }

    /// `region` must overlap no other.
    pub fn insert_region(&mut self, region: Region) {
        self.region_bytes += region.get_addresses().len();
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
        self.region_bytes -= region.get_addresses().len();
        region
    }

    fn find_index(&self, address: usize) -> usize {
        self.regions.partition_point(|region| region.get_addresses().end <= address)
    }
}
