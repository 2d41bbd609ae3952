//! The position of the search for pages that can leave RAM, and the pages that it must pass over.

use super::chunk_index::ChunkFilter;
use super::page_table::PageTable;
use crate::addresses::Addresses;
use crate::fault::PROTECTED_FAULT_COUNT;

#[derive(Default)]
pub struct VictimClock {
    hand: usize,
    /// The clock never stages these.
    recent_faults: [usize; PROTECTED_FAULT_COUNT],
    fault_count: usize,
    region_turn_count: usize,
}

impl VictimClock {
    pub fn is_protected(&self, address: usize) -> bool {
        self.recent_faults.contains(&address)
    }

    pub fn protect_page(&mut self, address: usize) {
        self.recent_faults[self.fault_count % self.recent_faults.len()] = address;
        self.fault_count += 1;
    }

    pub fn iterate_protected_pages(&self, addresses: &Addresses) -> impl Iterator<Item = usize> {
        self.recent_faults.into_iter().filter(|address| addresses.contains(address))
    }

    /// Returns the index of the region whose hands advance next.
    pub fn take_region_turn(&mut self, region_count: usize) -> usize {
        self.region_turn_count += 1;
        self.region_turn_count % region_count
    }

    /// The longest prefix of `run` without a protected page.
    pub fn trim_run(&self, run: &Addresses) -> Addresses {
        run.start..self.iterate_protected_pages(run).min().unwrap_or(run.end)
    }

    /// Moves the hand past the next chunk that has resident pages and no staged one, and returns that chunk.
    pub fn take_next_chunk(&mut self, table: &PageTable) -> Option<Addresses> {
        let (addresses, _) = table.find_chunks_from(ChunkFilter::Unstaged, self.hand).next()?;
        self.hand = addresses.end;
        Some(addresses)
    }
}
