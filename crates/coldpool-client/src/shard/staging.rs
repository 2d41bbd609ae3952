//! Moves pages between a region and its staging area. Each range lies within one chunk.

use std::collections::VecDeque;
use std::io;

use coldpool_linux::direct_io::ScanNumber;
use coldpool_linux::kernel::bugs::WHOLE_MOVE_DURING_MIGRATION;
use coldpool_linux::kernel::get_kernel;
use coldpool_segment::{PAGE_SIZE, Page, find_fill_pattern};
use rustix::io::Errno;

use super::state::Shard;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, get_page_range, intersect, iterate_pages};
use crate::error::abort_process;
use crate::page_state::{PageState, Transition};

/// Bounds one hold of the lock. It is enough to find one referenced page in a chunk; more keep their neighbors too.
const MAX_TEST_COUNT: usize = 24;

/// Whether a huge page survives a move. If not, it must be split first.
pub fn can_move_huge_pages() -> bool {
    !get_kernel().has_bug(&WHOLE_MOVE_DURING_MIGRATION)
}

impl Shard {
    /// Stages the resident pages of `addresses`, except those that the kernel will not move.
    /// Returns false if they are part of a huge page that the kernel did not split.
    pub fn stage_range(&mut self, addresses: &Addresses) -> bool {
        self.discards.end_bypass_at(&mut self.table, addresses.start);
        self.confirm_discards(addresses.start);
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_run(&remaining, PageState::can_stage) {
            let Some(next_address) = self.stage_run(&run) else { return false };
            remaining.start = next_address;
        }
        true
    }

    /// Stages a prefix of `run`, and returns the address at which to continue, or `None` if a split failed.
    fn stage_run(&mut self, run: &Addresses) -> Option<usize> {
        let may_have_remainder = self.discards.may_have_remainder(run.start);
        let region = self.table.expect_region_mut(run.start);
        // Staging a page of the chunk has split its huge page, and the hole prevents a collapse.
        let is_split = region.get_chunk(run.start).counts.staged > 0 && !may_have_remainder;
        let is_huge = !is_split && region.memory.is_huge(run.start);
        let is_whole_huge_page = is_huge && run.len() == CHUNK_SIZE;
        let may_be_large = is_huge || !is_split && region.memory.uses_huge_pages();
        let is_moved_whole = is_whole_huge_page && can_move_huge_pages();
        if may_be_large && !is_moved_whole && !region.memory.split_huge_page(run.start) {
            return None;
        }
        // A leftover would stop the move, or pass for its result.
        if let Some(leftover) = region.memory.find_occupied_staging(run) {
            // Behind an absent page, it may be the result of a move that was not counted.
            if !region.memory.is_populated(run) {
                abort_process(format_args!("the staging area may hold the only copy of {leftover:x?}"));
            }
            region.memory.free_staged_pages(run);
            self.messages.push_message(format!("freeing leftover staging pages behind {leftover:x?}"));
        }
        let region = self.table.expect_region_mut(run.start);
        if is_moved_whole {
            // A page table there would make the kernel split the huge page, which spins if it is pinned.
            region.memory.free_staged_pages(run);
        }
        match region.memory.stage_pages(run) {
            Ok(byte_count) => {
                region.get_chunk_mut(run.start).is_staged_huge =
                    is_whole_huge_page && byte_count == CHUNK_SIZE;
                self.record_staged_pages(&(run.start..run.start + byte_count));
                return Some(run.start + byte_count);
            }
            Err(Errno::NOENT) if may_have_remainder => {}
            Err(Errno::NOENT) => drop(self.table.apply_transition(run.start, Transition::FindAbsent)),
            Err(Errno::EXIST) => {
                abort_process(format_args!("the staging area already holds page {:#x}", run.start))
            }
            // The following pages probably belong to the same huge page.
            Err(Errno::DEADLK) => return None,
            Err(_) if is_moved_whole => return Some(run.end),
            // Pinned, or no longer writable: the page stays.
            Err(_) => {}
        }
        Some(run.start + PAGE_SIZE)
    }

    fn record_staged_pages(&mut self, run: &Addresses) {
        let region = self.table.expect_region_mut(run.start);
        region.get_chunk_mut(run.start).required_scan = ScanNumber::get_next();
        let has_zero_pages = region.get_chunk(run.start).counts.zero_mapped > 0;
        if has_zero_pages {
            for zeros in region.memory.list_staged_zero_pages(run) {
                self.table.apply_to_range(&zeros, Transition::UnmapZeros);
            }
        }
        self.table.apply_to_range(run, Transition::Stage);
        if has_zero_pages {
            self.free_unused_staging(run);
        }
        let mut remaining = run.clone();
        while let region = self.table.expect_region_mut(run.start)
            && region.get_chunk(run.start).may_have_lazily_freed_pages()
            && let Some(staged) = region.find_run(&remaining, PageState::is_staged)
        {
            let dropped_pages = region.memory.dirty_staged_pages(&staged);
            region.get_chunk_mut(run.start).is_staged_huge &= dropped_pages.is_empty();
            for address in dropped_pages {
                self.table.apply_transition(address, Transition::Discard);
            }
            remaining.start = staged.end;
        }
    }

    /// Moves back the pages of `addresses` that are staged and in no batch; a staged huge page returns whole.
    /// After an error the remaining pages are still staged, and return on their next access.
    pub fn unstage_range(&mut self, addresses: &Addresses) -> Result<(), Errno> {
        let Some(region) = self.table.get_region_mut(addresses.start) else { return Ok(()) };
        let chunk = region.get_chunk_range(addresses.start);
        let is_huge = std::mem::take(&mut region.get_chunk_mut(chunk.start).is_staged_huge);
        if is_huge && !can_move_huge_pages() {
            // The split replaced its pages of zeros with the shared zero page, which a collapse refuses.
            region.memory.dirty_staged_pages(&chunk);
        }
        let mut remaining = if is_huge { chunk.clone() } else { addresses.clone() };
        let mut has_moved_pages = false;
        while let Some(run) = self.table.find_run(&remaining, PageState::is_probed) {
            remaining.start = self.unstage_run(&run)?;
            if run.len() > PAGE_SIZE && !is_huge {
                self.stall.record_move();
                self.stall.record_mapped_pages((remaining.start - run.start) / PAGE_SIZE);
            }
            has_moved_pages = true;
        }
        if has_moved_pages
            && self.table.expect_region_mut(chunk.start).get_chunk(chunk.start).counts.staged == 0
        {
            self.free_unused_staging(&chunk);
        }
        Ok(())
    }

    /// Like [`Self::unstage_range`], and also takes pages out of their batches.
    pub fn unstage_all(&mut self, addresses: &Addresses) -> Result<(), Errno> {
        self.unstage_range(addresses)?;
        while let Some(run) = self.table.find_run(addresses, PageState::is_staged) {
            self.unstage_run(&run)?;
        }
        Ok(())
    }

    /// Moves back a prefix of `run`, and returns its end.
    pub(super) fn unstage_run(&mut self, run: &Addresses) -> Result<usize, Errno> {
        let region = self.table.expect_region_mut(run.start);
        let progress = match region.get_chunk(run.start).counts.staged {
            CHUNK_PAGES => region.memory.unstage_pages(run),
            _ => region.memory.unstage_base_pages(run),
        };
        let byte_count = match progress {
            // A copy would lose what a transfer is still writing to the original page.
            Err(_) if self.may_be_referenced(run) => {
                let memory = &mut self.table.expect_region_mut(run.start).memory;
                memory.unstage_pages(&get_page_range(run.start)).or(Err(Errno::AGAIN))
            }
            // A pending discard or a changed protection stops a move, but not a copy.
            result => {
                result.or_else(|_| self.table.expect_region_mut(run.start).memory.unstage_pages_by_copy(run))
            }
        }?;
        let end = run.start + byte_count;
        self.table.apply_to_range(&(run.start..end), Transition::Install);
        Ok(end)
    }

    /// Lets the staged pages of a chunk return or be freed one by one. Returns false if they remain a huge page.
    pub fn split_staged_chunk(&mut self, address: usize) -> bool {
        let Some(region) = self.table.get_region_mut(address) else { return false };
        let is_split =
            !region.get_chunk(address).is_staged_huge || region.memory.split_staged_huge_page(address);
        region.get_chunk_mut(address).is_staged_huge = !is_split;
        is_split
    }

    /// Evicts the staged pages of `addresses` that repeat one word, and returns their addresses.
    /// The chunk must have been split.
    pub(super) fn evict_filled_pages(&mut self, addresses: &Addresses) -> Vec<usize> {
        let mut filled_pages = Vec::new();
        for address in iterate_pages(addresses) {
            if self.table.get_state(address).is_some_and(PageState::is_staged)
                && let Some(pattern) = find_fill_pattern(&self.get_staged_pages(&get_page_range(address))[0])
                && self.table.apply_transition(address, Transition::Fill(pattern))
            {
                filled_pages.push(address);
            }
        }
        if !filled_pages.is_empty() {
            self.free_unused_staging(addresses);
        }
        filled_pages
    }

    /// Every page of `run` must be staged.
    pub(super) fn get_staged_pages(&self, run: &Addresses) -> &[Page] {
        self.table.get_region(run.start).expect("a staged page is registered").memory.get_staged_pages(run)
    }

    /// Frees the staging area behind the pages of `addresses` that are no longer staged. A caller that has released
    /// the lock since it chose `addresses` may find them split among several regions.
    pub fn free_unused_staging(&mut self, addresses: &Addresses) {
        let mut remaining = addresses.clone();
        while let Some(region) = self.table.find_next_region(remaining.start)
            && let overlap = intersect(&region.get_addresses(), &remaining)
            && !overlap.is_empty()
        {
            let chunk = region.get_chunk_range(overlap.start);
            remaining.start = chunk.end;
            self.free_unused_staging_in_chunk(addresses, chunk);
        }
    }

    fn free_unused_staging_in_chunk(&mut self, addresses: &Addresses, chunk: Addresses) {
        let region = self.table.expect_region_mut(chunk.start);
        if region.get_chunk(chunk.start).counts.staged == 0 {
            // Covering the whole chunk also frees the kernel's page table (Linux 6.14).
            return region.memory.free_staged_pages(&chunk);
        }
        let mut remaining = intersect(addresses, &chunk);
        while let Some(run) = region.find_run(&remaining, |state| !state.is_staged()) {
            region.memory.free_staged_pages(&run);
            remaining.start = run.end;
        }
    }

    pub fn reopen_descriptors(&mut self) -> io::Result<()> {
        self.descriptors.lock().reopen()
    }

    /// Call it for the chunk of `address` before copying or dropping its staged pages, in the same hold of the lock.
    /// Moves back the pages that may have a reference, and returns false if one remains staged.
    ///
    /// A transfer may still write to such a page, and `UFFDIO_MOVE` refuses only pinned ones. A scan of the descriptors
    /// clears most processes. In the others, the kernel tests each page.
    pub fn check_references(&mut self, address: usize) -> bool {
        if !self.needs_reference_test(address) {
            return true;
        }
        let chunk = self.table.expect_region_mut(address).get_chunk_range(address);
        let pages = self.table.list_pages(&chunk, PageState::is_staged);
        let get_bounds = |group: &[usize]| group[0]..group[group.len() - 1] + PAGE_SIZE;
        let mut groups: VecDeque<_> = pages.chunks(usize::MAX).collect();
        let mut referenced_groups = Vec::new();
        for _ in 0..MAX_TEST_COUNT {
            let Some(group) = groups.pop_front() else { break };
            match (
                self.table.expect_region_mut(address).memory.has_referenced_page(&get_bounds(group)),
                group.len(),
            ) {
                (false, _) => {}
                (true, 1) => referenced_groups.push(group),
                (true, length) => groups.extend(group.chunks(length.div_ceil(2))),
            }
        }
        let is_clear = referenced_groups
            .into_iter()
            .chain(groups)
            .all(|group| self.unstage_all(&get_bounds(group)).is_ok());
        if is_clear {
            self.table.expect_region_mut(address).get_chunk_mut(address).required_scan =
                ScanNumber::default();
        }
        is_clear
    }

    pub(super) fn may_be_referenced(&mut self, run: &Addresses) -> bool {
        self.needs_reference_test(run.start)
            && self.table.expect_region_mut(run.start).memory.has_referenced_page(run)
    }

    fn needs_reference_test(&mut self, address: usize) -> bool {
        let scan = self.table.get_region(address).map(|region| region.get_chunk(address).required_scan);
        scan.is_some_and(|scan| self.descriptors.lock().may_have_references(scan))
    }
}
