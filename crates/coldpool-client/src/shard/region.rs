//! One region: its memory, the state of each page, and what is known of each chunk.

use std::time::Instant;

use coldpool_linux::direct_io::ScanNumber;
use coldpool_linux::mapping::MappedArray;
use coldpool_policy::{BYTES_PER_CHUNK, DEFAULT_IDLE_THRESHOLD};
use coldpool_protocol::footprint::CHUNK_BYTES_PER_PAGE;
use coldpool_segment::PAGE_SIZE;

use super::region_policy::{RegionPolicy, read_policy_clock};
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, intersect, iterate_pages, split_aligned};
use crate::allowance::PageCounts;
use crate::error::{Context, Error};
use crate::heuristics::speculation::PassHistory;
use crate::memory::GuestMemory;
use crate::page_state::PageState;

#[derive(Clone)]
pub struct Chunk {
    pub counts: PageCounts,
    /// The chunk was staged as one huge page, and must return as one or be split.
    pub is_staged_huge: bool,
    /// The guest has touched the chunk while it was staged as one huge page.
    pub is_hot_huge_page: bool,
    /// A discard may have covered the chunk, so the program may rely on its holes.
    pub has_seen_discard: bool,
    /// The chunk had pages before its registration.
    pub was_populated: bool,
    /// When a page last came back with its stored copy.
    pub keep_time: Instant,
    /// The first scan of the descriptors that began after every unchecked page of the chunk was staged.
    pub required_scan: ScanNumber,
    pub history: PassHistory,
}

const _: () = assert!(size_of::<Chunk>() + BYTES_PER_CHUNK <= CHUNK_PAGES * CHUNK_BYTES_PER_PAGE);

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
    pub(super) policy: RegionPolicy,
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
            is_hot_huge_page: false,
            has_seen_discard: false,
            was_populated: false,
            keep_time: now,
            required_scan: ScanNumber::default(),
            history: PassHistory::default(),
        };
        let policy = RegionPolicy::new(&addresses, DEFAULT_IDLE_THRESHOLD)?;
        Ok(Self {
            memory,
            restore_count: 0,
            policy,
            entries,
            chunks: (0..chunk_count).map(create_chunk).collect(),
        })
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
    pub(super) fn split_off(&mut self, address: usize) -> Result<Self, Error> {
        let (head, tail) = self.entries.split_at(self.get_entry_index(address));
        let (head_entries, entries) = (copy_entries(head)?, copy_entries(tail)?);
        let (addresses, threshold) = (self.get_addresses(), self.policy.get_idle_threshold());
        let head_policy = RegionPolicy::new(&(addresses.start..address), threshold)?;
        let policy = RegionPolicy::new(&(address..addresses.end), threshold)?;
        let chunks = self.chunks.split_off(self.get_chunk_index(address));
        if !address.is_multiple_of(CHUNK_SIZE) {
            self.chunks.push(chunks[0].clone());
        }
        self.chunks.shrink_to_fit();
        (self.entries, self.policy) = (head_entries, head_policy);
        let mut tail = Self {
            memory: self.memory.split_off(address),
            restore_count: self.restore_count,
            policy,
            entries,
            chunks,
        };
        self.recount_chunk(address - PAGE_SIZE);
        tail.recount_chunk(address);
        self.reset_policy();
        tail.reset_policy();
        Ok(tail)
    }

    /// Copies the states and the chunks of `part`, which follows the earlier parts and has no staged page.
    pub(super) fn absorb_part(&mut self, part: &Self) {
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
            self.recount_chunk(start);
        }
    }

    /// Shows a new policy the chunks that have pages in RAM.
    pub(super) fn reset_policy(&mut self) {
        for chunk in split_aligned(&self.get_addresses(), CHUNK_SIZE) {
            self.reset_policy_chunk(chunk.start);
        }
    }

    /// Makes the policy forget the probe and the history of the chunk at `address`.
    pub(super) fn reset_policy_chunk(&mut self, address: usize) {
        let (counts, index) = (self.get_chunk(address).counts, self.policy.get_chunk_index(address));
        let now = read_policy_clock();
        self.policy.reset_chunk(index, counts.count_used() > 0, now);
        if counts.staged > 0 {
            self.policy.add_victim(index, now);
        }
    }

    pub(super) fn set_state(&mut self, run: &Addresses, state: PageState) {
        let first_index = self.get_entry_index(run.start);
        self.entries[first_index..][..run.len() / PAGE_SIZE].fill(state.pack());
    }

    /// Whether the `Unpopulated` page at `address` may be mapped although nothing has touched it.
    ///
    /// A program that later registers the range with a userfaultfd of its own, as postcopy migration does, gets
    /// no fault for such a page, and reads zeros instead of what its handler would have supplied.
    pub fn may_prefill(&self, address: usize) -> bool {
        let Chunk { counts, has_seen_discard, .. } = self.get_chunk(address);
        let used_count = counts.count_used();
        // The kernel too can fill the holes of a chunk that is eligible for a huge page and has been touched.
        let may_be_huge = self.memory.uses_huge_pages() && used_count > 0;
        if *has_seen_discard {
            // It does so at once if the chunk has only been read.
            may_be_huge && used_count == counts.zero_mapped
        } else {
            may_be_huge || !self.memory.preserves_holes
        }
    }

    fn recount_chunk(&mut self, address: usize) {
        let mut counts = PageCounts::default();
        self.iterate_states(&self.get_chunk_range(address)).for_each(|(_, state)| counts.add_pages(state, 1));
        self.get_chunk_mut(address).counts = counts;
    }

    /// Returns the part of `addresses` that lies in the region, and its entries.
    pub(super) fn get_entries(&self, addresses: &Addresses) -> (Addresses, &[u64]) {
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
