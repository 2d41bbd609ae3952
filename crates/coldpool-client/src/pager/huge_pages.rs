//! Gives a chunk the huge page that it would have without the client.

use std::sync::LazyLock;

use coldpool_linux::mapping::{MappedArray, unshare_page};
use coldpool_segment::{PAGE_SIZE, Page};

use super::staging::can_move_huge_pages;
use super::{Pager, RestorePlan};
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, iterate_pages};
use crate::heuristics::idle_policy::MIN_EDGE_PAGES_TO_SPLIT;
use crate::memory::ZeroedChunk;
use crate::page_state::{Access, PageState, Transition};

/// The part of a first touch that needs no lock. `zeros` has the mapping of the thread's previous huge page.
pub fn allocate_huge_page(zeros: &mut Option<ZeroedChunk>, address: usize) {
    if can_move_huge_pages() {
        *zeros = ZeroedChunk::allocate(zeros.take(), address).ok();
    }
}

impl Pager {
    /// Serves the first read of a fresh huge chunk as the kernel's huge zero page would. Returns whether it did.
    pub(super) fn map_zero_chunk(&mut self, address: usize) -> bool {
        if !self.table.is_fresh_huge_chunk(address) || !self.has_spare_bytes(2 * CHUNK_SIZE) {
            return false;
        }
        let region = self.get_region_mut(address);
        let chunk = region.get_chunk_range(address);
        !region.get_chunk(address).has_seen_discard
            && self
                .install_zero_pages(chunk.start, CHUNK_PAGES)
                .is_ok_and(|byte_count| address < chunk.start + byte_count)
    }

    /// Plans the absent pages of a hot `chunk` that should be a huge page again: one with fewer of them than would
    /// justify a split. Returns `None` if it should not.
    pub fn plan_collapse(&mut self, chunk: &Addresses) -> Option<RestorePlan> {
        let region = self.table.get_region(chunk.start)?;
        let counts = region.get_chunk(chunk.start).counts;
        let is_eligible = region.memory.uses_huge_pages()
            && chunk.len() == CHUNK_SIZE
            && counts.staged + counts.discarding + counts.spilled == 0
            && CHUNK_PAGES - (counts.charged - counts.zero_mapped) < MIN_EDGE_PAGES_TO_SPLIT
            && !region.memory.is_huge(chunk.start);
        let absent_pages = is_eligible.then(|| self.list_pages(chunk, |state| !state.is_charged()))?;
        let has_available_bytes =
            absent_pages.is_empty() || self.has_spare_bytes(absent_pages.len() * PAGE_SIZE);
        has_available_bytes.then(|| self.plan_speculation(absent_pages, Access::ReadOrWrite))
    }

    /// A split maps the shared zero page wherever the huge page had zeros, and a collapse refuses that page in a
    /// registered range. Returns whether `chunk` is complete, and then gives each of them a page of its own.
    pub fn prepare_collapse(&mut self, chunk: &Addresses) -> bool {
        let Some(region) = self.table.get_region(chunk.start) else { return false };
        let is_complete = region.get_chunk(chunk.start).counts.charged == CHUNK_PAGES;
        for address in
            region.memory.list_zero_pages(chunk).iter().flat_map(iterate_pages).filter(|_| is_complete)
        {
            unshare_page(address);
            if self.table.get_state(address).is_some_and(PageState::is_zero_mapped) {
                self.apply(address, Transition::Install);
            }
        }
        is_complete
    }

    /// Fills `chunk` if it is still a fresh huge chunk, and returns whether it needs a collapse. `zeros` is kept
    /// only if it moved whole; any other outcome leaves pages or a page table in its mapping.
    pub(super) fn install_fresh_chunk(&mut self, chunk: &Addresses, zeros: &mut Option<ZeroedChunk>) -> bool {
        /// Never written, so it maps only the shared zero page.
        static ZEROS: LazyLock<Option<MappedArray<Page>>> =
            LazyLock::new(|| MappedArray::new(CHUNK_PAGES).ok());
        let huge_page = zeros.take();
        let region =
            self.table.get_region(chunk.start).filter(|region| region.is_fresh_huge_chunk(chunk.start));
        let Some(memory) = region.map(|region| &region.memory) else { return false };
        let (progress, is_copied) = match huge_page {
            Some(mut huge_page) => {
                let progress = memory.install_chunk(chunk.start, &mut huge_page);
                *zeros = (progress == Ok(CHUNK_SIZE) && memory.is_huge(chunk.start)).then_some(huge_page);
                (progress, false)
            }
            None => (ZEROS.as_ref().map_or(Ok(0), |pages| memory.install_pages(chunk.start, pages)), true),
        };
        self.apply_to_range(&(chunk.start..chunk.start + progress.unwrap_or(0)), Transition::Install);
        is_copied
    }
}
