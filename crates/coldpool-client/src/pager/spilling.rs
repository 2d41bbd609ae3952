//! The last resort at the allowance: chooses resident pages and writes them to the spill file.

use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::addresses::{Addresses, CHUNK_SIZE, intersect, iterate_pages, split_aligned};
use crate::allowance::EMERGENCY_MARGIN;
use crate::page_state::{PageState, Transition};
use crate::page_table::Chunk;
use crate::spill_file::{SPILL_BATCH_PAGES, SpillError};

const WINDOW_SIZE: usize = SPILL_BATCH_PAGES * PAGE_SIZE;

/// A clock over the address space. One instruction can need many pages at once, so the most recent
/// faults are never victims: otherwise a guest with few unpinned pages could fault forever.
#[derive(Default)]
pub struct SpillClock {
    hand: usize,
    recent_faults: [usize; 32],
    fault_count: usize,
}

impl SpillClock {
    pub fn protect_page(&mut self, address: usize) {
        self.recent_faults[self.fault_count % self.recent_faults.len()] = address;
        self.fault_count += 1;
    }

    /// The longest prefix of `run` without a protected page.
    fn trim_run(&self, run: &Addresses) -> Addresses {
        run.start
            ..self.recent_faults.into_iter().filter(|address| run.contains(address)).min().unwrap_or(run.end)
    }
}

impl Pager {
    /// Returns whether one more page may be mapped.
    pub(super) fn make_room_for_page(&mut self) -> bool {
        self.check_room(PAGE_SIZE)
            || self.allowance_bytes >= self.get_footprint().get_demand_bytes()
            || self.free_coldest_pages()
            || self.get_footprint().get_used_bytes() + PAGE_SIZE <= self.allowance_bytes + EMERGENCY_MARGIN
    }

    /// Takes up to one batch of pages out of RAM. Returns false if no page could be taken.
    pub fn free_coldest_pages(&mut self) -> bool {
        // Staged pages were already found cold. After them, chunks without a recent fault, then any.
        let has_staged_pages = self.table.get_counts().staged > 0;
        let passes: [fn(&mut Chunk) -> bool; 3] =
            [|chunk| chunk.counts.staged > 0, |chunk| !std::mem::take(&mut chunk.is_referenced), |_| true];
        for is_candidate in passes.into_iter().skip(usize::from(!has_staged_pages)) {
            match self.sweep_chunks(is_candidate) {
                Ok(false) => {}
                result => return result.is_ok(),
            }
        }
        false
    }

    /// Advances the hand by at most one revolution, until the number of charged pages has fallen.
    fn sweep_chunks(&mut self, is_candidate: fn(&mut Chunk) -> bool) -> Result<bool, SpillError> {
        let charged_count = self.table.get_counts().charged;
        let (hand, regions) = (self.spill_clock.hand, self.table.get_region_ranges());
        let ranges = [hand..usize::MAX, 0..hand]
            .map(|side| regions.iter().map(move |region| intersect(region, &side)));
        for part in ranges.into_iter().flatten().flat_map(|range| split_aligned(&range, CHUNK_SIZE)) {
            let chunk = self.get_region_mut(part.start).get_chunk_mut(part.start);
            if chunk.counts.charged == 0 || !is_candidate(chunk) {
                continue;
            }
            let takes_staged_only = chunk.counts.staged > 0;
            for window in split_aligned(&part, WINDOW_SIZE) {
                self.spill_clock.hand = window.end;
                self.spill_window(&window, takes_staged_only)?;
                if self.table.get_counts().charged < charged_count {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn spill_window(&mut self, window: &Addresses, takes_staged_only: bool) -> Result<(), SpillError> {
        self.confirm_discards(window.start);
        let mut remaining = window.clone();
        while let Some(run) = self.table.find_run(&remaining, |state| !takes_staged_only && state.can_stage())
        {
            let victims = self.spill_clock.trim_run(&run);
            self.stage_range(&victims);
            remaining.start = victims.end + PAGE_SIZE;
        }
        if self.table.find_run(window, PageState::is_staged).is_none()
            || !self.split_staged_chunk(window.start)
        {
            return Ok(());
        }
        let result = self.write_staged_pages(window);
        self.free_unused_staging(window);
        if result.is_err() {
            let _ = self.unstage_range(window);
        }
        result
    }

    fn write_staged_pages(&mut self, window: &Addresses) -> Result<(), SpillError> {
        if let Some(descriptor) = self.descriptors.find_unpinned_direct_io()? {
            return Err(SpillError::UnpinnedDirectIo(descriptor));
        }
        self.evict_filled_pages(window);
        while let Some(run) = self.table.find_run(window, PageState::is_staged) {
            let pages = self
                .table
                .get_region(run.start)
                .expect("a staged page is registered")
                .memory
                .get_staged_pages(&run);
            let locations =
                self.spill_file.as_mut().ok_or(SpillError::Exhausted)?.write_pages(run.start, pages)?;
            for (address, location) in iterate_pages(&run).zip(locations) {
                self.apply(address, Transition::Spill(location));
            }
        }
        Ok(())
    }
}
