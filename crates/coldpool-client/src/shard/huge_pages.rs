//! Gives a chunk the huge page that it would have without the client.

use std::sync::LazyLock;

use coldpool_linux::kernel::bugs::DISCARD_DURING_MAPPING_SPLIT;
use coldpool_linux::kernel::get_kernel;
use coldpool_linux::mapping::{MappedArray, unshare_page};
use coldpool_linux::process::run_and_erase;
use coldpool_segment::Page;

use super::restoring::RestorePlan;
use super::staging::can_move_huge_pages;
use super::state::Shard;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, iterate_pages};
use crate::allowance::Reservation;
use crate::memory::ZeroedChunk;
use crate::page_state::{PageState, Transition};
use crate::store::loader::Loader;

/// Whether chunks may be unregistered from the userfaultfd for a moment, which splits their region's mapping.
pub fn can_bypass() -> bool {
    !get_kernel().has_bug(&DISCARD_DURING_MAPPING_SPLIT)
}

/// The part of a first touch that needs no lock. `zeros` has the mapping of the thread's previous huge page.
pub fn allocate_huge_page(zeros: &mut Option<ZeroedChunk>, address: usize) {
    if can_move_huge_pages() {
        *zeros = ZeroedChunk::allocate(zeros.take(), address).ok();
    }
}

impl RestorePlan {
    /// Loads the pages, which lie in the chunk at `address`, into a new huge page. See [`ZeroedChunk::allocate`] for
    /// `moved_page`. [`Shard::finish_huge_restore`] must follow.
    pub fn load_huge_page(
        &mut self,
        loader: &mut Loader,
        moved_page: Option<ZeroedChunk>,
        address: usize,
    ) -> Option<ZeroedChunk> {
        let mut huge_page = ZeroedChunk::allocate(moved_page, address).ok()?;
        let batch_length = loader.get_pages().len();
        for (pages, contents) in
            self.pages.chunks_mut(batch_length).zip(huge_page.get_pages().chunks_mut(batch_length))
        {
            loader.load_pages(pages);
            run_and_erase(|| contents[..pages.len()].copy_from_slice(&loader.get_pages()[..pages.len()]));
        }
        Some(huge_page)
    }
}

impl Shard {
    /// Whether the chunk at `address` is entirely in the pool, and may return as a huge page that is filled and then moved.
    /// That costs a tenth of copying and collapsing it. If base pages have left a page table there, the kernel splits it.
    pub fn can_restore_huge_page(&self, address: usize) -> bool {
        self.table.get_region(address).is_some_and(|region| {
            let (chunk, counts) = (region.get_chunk_range(address), region.get_chunk(address).counts);
            // A guest that is mostly zeros keeps that saving.
            can_move_huge_pages()
                && region.can_collapse(&chunk)
                && counts.evicted + counts.filled == CHUNK_PAGES
                && counts.evicted >= CHUNK_PAGES / 2
        })
    }

    /// Like [`Self::finish_restore`]. `huge_page` is kept only if it moved whole, and so holds no memory.
    pub fn finish_huge_restore(&mut self, plan: RestorePlan, huge_page: &mut Option<ZeroedChunk>) {
        let (Some(mut contents), Some(address)) =
            (huge_page.take(), plan.pages.first().map(|page| page.address))
        else {
            return;
        };
        self.finish_restore(plan, contents.get_pages());
        let is_moved =
            self.table.get_region(address).is_some_and(|region| region.memory.has_moved(&contents, address));
        *huge_page = is_moved.then_some(contents);
    }

    /// Serves the first read of a fresh huge chunk, which `_reservation` covers, as the kernel's huge zero page would. Returns whether it did.
    pub fn map_zero_chunk(&mut self, address: usize, _reservation: Reservation) -> bool {
        let region = self.table.expect_region_mut(address);
        let chunk = region.get_chunk_range(address);
        !region.get_chunk(address).has_seen_discard
            && self
                .install_zero_pages(chunk.start, CHUNK_PAGES)
                .is_ok_and(|byte_count| address < chunk.start + byte_count)
    }

    /// Lists the absent pages of a `chunk` that can become a huge page again. Returns `None` if it cannot.
    pub fn list_pages_for_collapse(&self, chunk: &Addresses) -> Option<Vec<usize>> {
        let region = self.table.get_region(chunk.start)?;
        let counts = region.get_chunk(chunk.start).counts;
        let is_eligible = region.get_chunk_range(chunk.start) == *chunk
            && region.can_collapse(chunk)
            && counts.staged + counts.discarding + counts.spilled == 0
            && !region.memory.is_huge(chunk.start);
        is_eligible.then(|| self.table.list_pages(chunk, |state| !state.is_charged()))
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
                self.table.apply_transition(address, Transition::Install);
            }
        }
        is_complete
    }

    /// Fills `chunk` for a write at `address` if it is still a fresh huge chunk, and returns whether it needs a collapse.
    /// `zeros` is kept only if it moved whole; any other outcome leaves pages or a page table in its mapping.
    ///
    /// A collapse is the last choice, because those of all VMs take turns. See `journal/first-touch-of-huge-pages.md`.
    pub(super) fn install_fresh_chunk(
        &mut self,
        chunk: &Addresses,
        address: usize,
        zeros: &mut Option<ZeroedChunk>,
    ) -> bool {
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
            None if can_bypass() => {
                self.discards.populate_in_bypass(&mut self.table, chunk, address);
                return false;
            }
            None => (ZEROS.as_ref().map_or(Ok(0), |pages| memory.install_pages(chunk.start, pages)), true),
        };
        self.table.apply_to_range(&(chunk.start..chunk.start + progress.unwrap_or(0)), Transition::Install);
        is_copied
    }
}
