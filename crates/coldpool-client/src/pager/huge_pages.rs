//! Gives a chunk the huge page that it would have without the client.

use std::sync::LazyLock;

use coldpool_linux::mapping::MappedArray;
use coldpool_segment::Page;

use super::Pager;
use super::staging::can_move_huge_pages;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE};
use crate::guest_memory::ZeroedChunk;
use crate::page_state::Transition;

/// The part of a first touch that needs no lock. `zeros` has the mapping of the thread's previous huge page.
pub fn allocate_huge_page(zeros: &mut Option<ZeroedChunk>, address: usize) {
    if can_move_huge_pages() {
        *zeros = ZeroedChunk::allocate(zeros.take(), address).ok();
    }
}

impl Pager {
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
