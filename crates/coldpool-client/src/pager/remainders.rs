//! Keeps the discarded part of a huge page charged until a split has returned its memory to the kernel.

use super::Pager;
use crate::addresses::{Addresses, CHUNK_SIZE};

fn get_chunk_start(address: usize) -> usize {
    address - address % CHUNK_SIZE
}

impl Pager {
    /// Records that some pages of the chunk at `address` are being dropped.
    pub(super) fn record_partial_discard(&mut self, address: usize) {
        let region = self.get_region_mut(address);
        if region.memory.uses_huge_pages() && region.get_chunk_range(address).len() == CHUNK_SIZE {
            self.unsplit_chunks.insert(get_chunk_start(address));
        }
    }

    pub(super) fn may_have_remainder(&self, address: usize) -> bool {
        self.unsplit_chunks.contains(&get_chunk_start(address))
    }

    pub fn has_unsplit_chunks(&self) -> bool {
        !self.unsplit_chunks.is_empty()
    }

    /// The first address of each chunk that awaits a split.
    pub fn list_unsplit_chunks(&self) -> Vec<usize> {
        self.unsplit_chunks.iter().copied().collect()
    }

    /// Returns whether the pages that were absent from `chunk` before the call are free.
    pub(super) fn split_remainder(&mut self, chunk: &Addresses) -> bool {
        let start = get_chunk_start(chunk.start);
        if !self.unsplit_chunks.remove(&start) {
            return true;
        }
        let region = self.get_region_mut(chunk.start);
        let is_split = region.memory.split_remainders(chunk);
        // The kernel may have yet to drop a page, which the guest can then write before the next scan.
        if !is_split || region.get_chunk(chunk.start).counts.discarding > 0 {
            self.unsplit_chunks.insert(start);
        }
        is_split
    }

    pub(super) fn forget_remainders(&mut self, addresses: &Addresses) {
        self.unsplit_chunks.retain(|start| !addresses.contains(start));
    }
}
