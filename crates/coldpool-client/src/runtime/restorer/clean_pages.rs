//! Evicts kept pages again. Their stored copies are loaded as for a restore, and compared instead of mapped.

use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;

use super::Loader;
use crate::addresses::{Addresses, iterate_runs};
use crate::page_state::{PageState, Transition};
use crate::pager::Pager;
use crate::runtime::shared::Shared;

/// The buffer of a caller without a loader, which the fixed overhead pays for.
const TEMPORARY_BUFFER_PAGES: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Candidates {
    /// Only pages that a probe has staged are cold.
    Staged,
    /// All but the most recent faults, which one instruction may need together.
    Unprotected,
    All,
}

/// Evicts the kept pages of `part`, which lies in one chunk, that were not written. Returns them in ascending order.
/// The written ones stay staged.
pub fn evict_clean_pages(
    shared: &Shared,
    loader: Option<&mut Loader>,
    part: &Addresses,
    candidates: Candidates,
) -> Vec<usize> {
    evict_clean_parts(shared, loader, std::slice::from_ref(part), candidates)
}

/// Like [`evict_clean_pages`], for ascending `parts`.
pub fn evict_clean_parts(
    shared: &Shared,
    loader: Option<&mut Loader>,
    parts: &[Addresses],
    candidates: Candidates,
) -> Vec<usize> {
    let mut yielder = Yielder::default();
    let stage_part =
        |part: &Addresses| shared.run_step(&mut yielder, |pager| stage_candidates(pager, part, candidates));
    let staged_parts: Vec<_> = parts.iter().map(stage_part).filter(|pages| !pages.is_empty()).collect();
    // A scan after staging spares `check_references` one under the lock.
    if staged_parts.is_empty() || shared.check_direct_io().is_err() {
        return Vec::new();
    }
    let mut own_loader = None;
    let create_loader = || Loader::for_background(shared.checksum_key, TEMPORARY_BUFFER_PAGES).ok();
    let Some(loader) = loader.or_else(|| create_loader().map(|loader| own_loader.insert(loader))) else {
        return Vec::new();
    };
    let mut evicted_pages = Vec::new();
    let group_length = loader.get_pages().len();
    for group in staged_parts.iter().flat_map(|pages| pages.chunks(group_length)) {
        let mut comparison = shared.run_step(&mut yielder, |pager| pager.plan_comparison(group));
        loader.load_pages(&mut comparison.pages);
        shared.run_step(&mut yielder, |pager| {
            if pager.check_references(group[0]) {
                iterate_runs(group).for_each(|run| pager.fail_damaged_pages(&run));
                evicted_pages.extend(pager.finish_comparison(comparison, loader.get_pages()));
                pager.free_unused_staging(&(group[0]..group[group.len() - 1] + PAGE_SIZE));
            }
        });
    }
    evicted_pages
}

/// Returns the staged pages of `part` that have a stored copy and can be freed one by one.
fn stage_candidates(pager: &mut Pager, part: &Addresses, candidates: Candidates) -> Vec<usize> {
    if pager.table.get_region(part.start).is_none() || pager.allowance.has_unpinned_io() {
        return Vec::new();
    }
    if candidates != Candidates::Staged {
        pager.stage_kept_pages(part, candidates == Candidates::Unprotected);
    }
    let mut pages = pager.list_pages(part, |state| matches!(state, PageState::StagedKept(_)));
    if !pages.is_empty() && !pager.split_staged_chunk(part.start) {
        pages.drain(..).for_each(|address| _ = pager.apply(address, Transition::Forget));
    }
    pages
}
