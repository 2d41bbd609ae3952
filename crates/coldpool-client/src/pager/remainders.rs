//! Keeps the discarded part of a huge page charged until a split has returned its memory to the kernel.

use std::collections::BTreeMap;

use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE};
use crate::page_state::PageState;

/// The discarded pages of huge pages whose split has failed. They are charged apart from the page table, because a
/// write to their address allocates another page.
#[derive(Default)]
pub struct RemainderPages {
    /// By the first address of the chunk.
    is_allocated: BTreeMap<usize, [bool; CHUNK_PAGES]>,
    bytes: usize,
}

impl RemainderPages {
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn add_page(&mut self, address: usize) {
        let pages = self.is_allocated.entry(get_chunk_start(address)).or_insert([false; CHUNK_PAGES]);
        let was_allocated = std::mem::replace(&mut pages[address % CHUNK_SIZE / PAGE_SIZE], true);
        self.bytes += usize::from(!was_allocated) * PAGE_SIZE;
    }
}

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

    /// Call it before a fault at `address` is planned. If the page was discarded, its charge may still be needed for
    /// the huge page, and then must not pay for a new one.
    pub(super) fn confirm_discard_of_page(&mut self, address: usize) {
        let is_mapped = |state: PageState| state.is_charged() && !state.is_staged();
        if self.may_have_remainder(address) && self.table.get_state(address).is_some_and(is_mapped) {
            self.confirm_discards(address);
        }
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
        if is_split {
            self.uncharge_remainder_pages(&(start..chunk.end));
        }
        is_split
    }

    pub(super) fn forget_remainders(&mut self, addresses: &Addresses) {
        self.unsplit_chunks.retain(|start| !addresses.contains(start));
        self.uncharge_remainder_pages(addresses);
    }

    fn uncharge_remainder_pages(&mut self, addresses: &Addresses) {
        let chunks = self.remainder_pages.is_allocated.extract_if(addresses.clone(), |_, _| true);
        let bytes =
            chunks.flat_map(|(_, pages)| pages).filter(|is_allocated| *is_allocated).count() * PAGE_SIZE;
        if bytes > 0 {
            self.remainder_pages.bytes -= bytes;
            self.mark_changed();
        }
    }
}
