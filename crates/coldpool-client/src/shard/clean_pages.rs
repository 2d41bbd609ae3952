//! Pages that came back and may only have been read. Like the kernel's swap cache, they keep their stored copy, so
//! evicting them again is a move and a comparison, and needs neither the service nor a disk.

use std::time::{Duration, Instant};

use coldpool_segment::{PAGE_SIZE, Page};

use super::state::Shard;
use crate::addresses::{Addresses, get_page_range, iterate_runs};
use crate::page_state::{PageState, Transition};
use crate::store::loader::{LoadError, PlannedPage};

impl Shard {
    /// Stages the kept pages of `part`, which lies in one chunk. Those that cannot move lose their stored copy.
    pub fn stage_kept_pages(&mut self, part: &Addresses, protects_recent_faults: bool) {
        let mut remaining = part.clone();
        while let Some(run) = self.table.find_run(&remaining, |state| matches!(state, PageState::Kept(_))) {
            let victims = if protects_recent_faults { self.victims.trim_run(&run) } else { run.clone() };
            self.stage_range(&victims);
            while let Some(unmoved) =
                self.table.find_run(&victims, |state| matches!(state, PageState::Kept(_)))
            {
                self.table.apply_to_range(&unmoved, Transition::Forget);
            }
            remaining.start = victims.end + usize::from(victims != run) * PAGE_SIZE;
        }
    }

    /// Drops the stored copies of `chunk` if none of its pages has come back for `lifetime`: it has stayed in RAM
    /// for so long that it is hot, and its copies only cost pool memory.
    pub fn expire_kept_pages(&mut self, chunk: &Addresses, now: Instant, lifetime: Duration) {
        if self.table.expect_region_mut(chunk.start).get_chunk(chunk.start).keep_time + lifetime <= now {
            let mut remaining = chunk.clone();
            while let Some(run) = self.table.find_run(&remaining, |state| matches!(state, PageState::Kept(_)))
            {
                self.table.apply_to_range(&run, Transition::Forget);
                remaining.start = run.end;
            }
        }
    }

    /// Plans the load of the stored copies of those of `addresses` that are staged.
    pub fn plan_comparison(&self, addresses: &[usize]) -> Vec<PlannedPage> {
        let plan_page = |&address: &usize| match self.table.get_state(address)? {
            state @ PageState::StagedKept(copy) => {
                Some(PlannedPage { address, state, source: self.store.get_copy_source(copy), error: None })
            }
            _ => None,
        };
        addresses.iter().filter_map(plan_page).collect()
    }

    /// Evicts those of `pages` that equal their loaded `copies`, for as long as `may_continue`, and returns them. The
    /// others lose their stored copy: it is stale or damaged, and either way the page in RAM is the right one.
    /// `group` is what [`Self::plan_comparison`] was given, and lies in one chunk.
    pub fn finish_comparison(
        &mut self,
        group: &[usize],
        pages: &[PlannedPage],
        copies: &[Page],
        may_continue: impl Fn() -> bool,
    ) -> Vec<usize> {
        let mut evicted_pages = Vec::new();
        if !self.check_references(group[0]) {
            return evicted_pages;
        }
        iterate_runs(group).for_each(|run| self.fail_damaged_pages(&run));
        for (page, copy) in pages.iter().zip(copies).take_while(|_| may_continue()) {
            if !self.is_current(page) {
                continue;
            }
            if let (Some(LoadError::Segment(_)), Some(location)) =
                (&page.error, page.state.get_segment_location())
            {
                self.store.segments.mark_suspect(location.slot);
            }
            let is_clean =
                page.error.is_none() && self.get_staged_pages(&get_page_range(page.address))[0] == *copy;
            self.table.apply_transition(
                page.address,
                if is_clean { Transition::Revert } else { Transition::Forget },
            );
            evicted_pages.extend(is_clean.then_some(page.address));
        }
        self.free_unused_staging(&(group[0]..group[group.len() - 1] + PAGE_SIZE));
        evicted_pages
    }

    /// Returns false unless the page at `address` was in RAM and had a stored copy.
    pub fn drop_stored_copy(&mut self, address: usize) -> bool {
        self.table.apply_transition(address, Transition::Forget)
    }
}
