//! Shows the reclaim policy its chunks, and stages the pages that it asks for.

use std::time::Duration;

use coldpool_policy::{Action, ChunkView, Mapping, PageSet, StallBudget, Visit};
use coldpool_segment::PAGE_SIZE;

use super::region::Region;
use super::region_policy::read_policy_clock;
use super::state::Shard;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, get_chunk_start, intersect};
use crate::page_state::PageState;

/// A chunk with this many pages that the guest has never written, or has discarded, does not become a huge page.
const MAX_COLLAPSE_HOLE_COUNT: usize = CHUNK_PAGES / 8;

/// Faults wait while pages are staged. Each run takes several system calls, and each base page a TLB flush.
const MAX_STEP_RUNS: usize = 2;
const MAX_STEP_PAGES: usize = 32;

/// What remains to be done outside the lock after a visit.
pub enum VisitResult {
    /// The chunk's staged pages are cold. [`Shard::finish_eviction`] must follow.
    Cold { chunk: Addresses, page_count: usize },
    /// A probe has begun, and [`Shard::continue_staging`] must stage its pages.
    Stage { chunk: Addresses, pages: PageSet },
    /// The chunk has no staged page, and should become a huge page.
    Collapse(Addresses),
}

impl Region {
    /// The addresses of the policy's chunk at `index`.
    pub(super) fn get_policy_chunk(&self, index: usize) -> Addresses {
        intersect(
            &self.policy.get_addresses(index * CHUNK_PAGES..(index + 1) * CHUNK_PAGES),
            &self.get_addresses(),
        )
    }

    pub(super) fn can_collapse(&self, chunk: &Addresses) -> bool {
        let counts = self.get_chunk(chunk.start).counts;
        let used_count =
            counts.charged - counts.zero_mapped + counts.evicted + counts.filled + counts.spilled;
        self.memory.uses_huge_pages()
            && chunk.len() == CHUNK_SIZE
            && CHUNK_PAGES - used_count < MAX_COLLAPSE_HOLE_COUNT
    }

    pub(super) fn describe_chunk(&self, chunk: &Addresses) -> ChunkView {
        let (mut resident, mut staged) = (PageSet::default(), PageSet::default());
        for (address, state) in self.iterate_states(chunk) {
            if state.can_stage() {
                resident.insert(address % CHUNK_SIZE / PAGE_SIZE);
            } else if state.is_staged() {
                staged.insert(address % CHUNK_SIZE / PAGE_SIZE);
            }
        }
        let is_huge = self.get_chunk(chunk.start).is_staged_huge
            || resident.len() == CHUNK_PAGES && self.memory.is_huge(chunk.start);
        let mapping = match (is_huge, self.can_collapse(chunk)) {
            (true, _) => Mapping::Huge,
            (false, true) => Mapping::Split,
            (false, false) => Mapping::Base,
        };
        ChunkView { resident, staged, mapping }
    }
}

impl Shard {
    /// Returns the chunk that [`Self::visit_due_chunk`] should get next, and when. A region that is being restored, or
    /// whose policy has another idle threshold, is left alone.
    pub fn find_next_visit(&self, budget: &StallBudget, now: Duration) -> Option<(Addresses, Visit)> {
        let threshold = budget.get_objective().idle_threshold;
        (self.table.iterate_regions())
            .filter(|region| region.restore_count == 0 && region.policy.get_idle_threshold() == threshold)
            .filter_map(|region| {
                let visit = region.policy.find_next_visit(budget, now)?;
                Some((region.get_policy_chunk(visit.index), visit))
            })
            .min_by_key(|(_, visit)| *visit)
    }

    /// Visits the next chunk, if it is due.
    pub fn visit_due_chunk(&mut self, budget: &mut StallBudget) -> Option<VisitResult> {
        // The time is read under the lock, so that a probe never seems older than it is.
        let now = read_policy_clock();
        let (chunk, _) = &self.find_next_visit(budget, now).filter(|(_, visit)| visit.time <= now)?;
        let region = self.table.expect_region_mut(chunk.start);
        let (index, view) = (region.policy.get_chunk_index(chunk.start), region.describe_chunk(chunk));
        let action = region.policy.visit_chunk(index, &view, budget, now);
        // The guest writes to a zero page without an event, unless it is staged.
        let is_count_stale = region.get_chunk(chunk.start).counts.split_zero > 0
            && view.mapping != Mapping::Huge
            || action.is_some() && region.memory.uses_huge_pages();
        let result = match action {
            None => None,
            Some(Action::Evict) => {
                Some(VisitResult::Cold { chunk: chunk.clone(), page_count: view.staged.len() })
            }
            Some(Action::Unstage) => {
                let _ = self.unstage_range(chunk);
                None
            }
            Some(Action::Collapse) => {
                self.unstage_range(chunk).ok().map(|()| VisitResult::Collapse(chunk.clone()))
            }
            Some(Action::StageWhole) if view.mapping == Mapping::Huge => {
                self.stage_pages(chunk, &view.resident, false);
                None
            }
            Some(Action::StageWhole) => {
                Some(VisitResult::Stage { chunk: chunk.clone(), pages: view.resident })
            }
            Some(Action::StagePages(pages)) => Some(VisitResult::Stage { chunk: chunk.clone(), pages }),
        };
        if is_count_stale && !matches!(result, Some(VisitResult::Stage { .. })) {
            self.count_split_zero_pages(chunk);
        }
        result
    }

    /// Stages the first of `pages` and removes them from the set. Returns false once the probe needs no further call.
    pub fn continue_staging(&mut self, chunk: &Addresses, pages: &mut PageSet) -> bool {
        let Some(region) = self.table.get_region(chunk.start) else { return false };
        if region.get_chunk_range(chunk.start) != *chunk {
            return false;
        }
        let uses_huge_pages = region.memory.uses_huge_pages();
        let is_probing =
            region.restore_count == 0 && region.policy.is_probing(region.policy.get_chunk_index(chunk.start));
        let step: PageSet = pages.iterate_runs().take(MAX_STEP_RUNS).flatten().take(MAX_STEP_PAGES).collect();
        step.iter().for_each(|offset| pages.remove(offset));
        let should_continue = is_probing && self.stage_pages(chunk, &step, true) && !pages.is_empty();
        if !should_continue && uses_huge_pages {
            self.count_split_zero_pages(chunk);
        }
        should_continue
    }

    /// Stages `pages` of `chunk` for the probe that the policy has begun. Returns false if a huge page did not split.
    pub(super) fn stage_pages(&mut self, chunk: &Addresses, pages: &PageSet, should_split: bool) -> bool {
        let start = get_chunk_start(chunk.start);
        let is_complete = pages.iterate_runs().all(|run| {
            self.stall.record_move();
            self.stage_range(&(start + run.start * PAGE_SIZE..start + run.end * PAGE_SIZE))
        });
        if should_split {
            self.split_staged_chunk(chunk.start);
        }
        let policy = &mut self.table.expect_region_mut(chunk.start).policy;
        let index = policy.get_chunk_index(chunk.start);
        policy.record_staging_end(index, read_policy_clock());
        is_complete
    }

    /// Ends the eviction of the chunk at `address`. With `is_incompressible`, its staged pages stay for that reason.
    pub fn finish_eviction(&mut self, address: usize, is_incompressible: bool) {
        let Some(region) = self.table.get_region_mut(address) else { return };
        let page_count = if is_incompressible { region.get_chunk(address).counts.staged } else { 0 };
        let index = region.policy.get_chunk_index(address);
        region.policy.finish_eviction(index, page_count, read_policy_clock());
    }

    /// Drops the stored copies of those resident pages of `chunk` that the policy will not stage soon.
    pub fn drop_expired_copies(&mut self, chunk: &Addresses) {
        let (now, region) = (read_policy_clock(), self.table.expect_region_mut(chunk.start));
        let expired_pages: Vec<_> = (region.iterate_states(chunk))
            .filter(|(_, state)| matches!(state, PageState::Kept(_)))
            .map(|(address, _)| address)
            .filter(|address| region.policy.is_copy_expired(region.policy.get_page_index(*address), now))
            .collect();
        expired_pages.into_iter().for_each(|address| _ = self.drop_stored_copy(address));
    }

    /// Gives `threshold` to the first region that has another, and returns its addresses. [`Self::reset_chunk`] must
    /// follow for each of its chunks.
    pub fn set_idle_threshold(&mut self, threshold: Duration) -> Option<Addresses> {
        let region =
            self.table.iterate_regions().find(|region| region.policy.get_idle_threshold() != threshold)?;
        let addresses = region.get_addresses();
        self.table.expect_region_mut(addresses.start).policy.set_idle_threshold(threshold);
        Some(addresses)
    }

    /// Returns the probed pages of `chunk` to the guest, and makes the policy forget them.
    pub fn reset_chunk(&mut self, chunk: &Addresses) {
        let _ = self.unstage_range(chunk);
        if let Some(region) = self.table.get_region_mut(chunk.start) {
            region.reset_policy_chunk(chunk.start);
        }
    }

    /// The pages that were in RAM, and had not proved cold, at their chunks' last visits.
    pub fn count_working_set_pages(&self) -> usize {
        self.table.iterate_regions().map(|region| region.policy.count_used_pages()).sum()
    }

    /// Touches per second of the huge pages that the policy has split.
    pub fn get_split_touch_rate(&self) -> f64 {
        self.table.iterate_regions().map(|region| region.policy.get_split_touch_rate()).sum()
    }
}
