//! Evicts kept pages again. Their stored copies are loaded as for a restore, and compared instead of mapped.

use coldpool_linux::thread::Yielder;

use crate::addresses::Addresses;
use crate::page_state::PageState;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::store::loader::Loader;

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
    // A reader waits for a worker whose loader does not yield. Handing its lock to a thread that sleeps would stall both.
    let mut yielder = loader.as_ref().is_none_or(|loader| loader.is_yielding()).then(Yielder::default);
    let stage_part =
        |part: &Addresses| run_step(shared, &mut yielder, |state| stage_candidates(state, part, candidates));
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
        let mut pages = run_step(shared, &mut yielder, |state| state.shards[group[0]].plan_comparison(group));
        loader.load_pages(&mut pages);
        run_step(shared, &mut yielder, |ClientState { core, shards, .. }| {
            let dropped_pages = shards[group[0]]
                .finish_comparison(group, &pages, loader.get_pages(), || core.may_drop_clean_page());
            evicted_pages.extend(dropped_pages);
        });
    }
    evicted_pages
}

fn run_step<T>(
    shared: &Shared,
    yielder: &mut Option<Yielder>,
    step: impl FnOnce(&mut ClientState) -> T,
) -> T {
    match yielder {
        Some(yielder) => shared.run_step(yielder, step),
        None => step(&mut shared.lock_with_spinning()),
    }
}

/// Returns the staged pages of `part` that have a stored copy and can be freed one by one.
fn stage_candidates(state: &mut ClientState, part: &Addresses, candidates: Candidates) -> Vec<usize> {
    if state.shards[part.start].get_table().get_region(part.start).is_none()
        || state.core.account.allowance.has_unpinned_io()
    {
        return Vec::new();
    }
    if candidates != Candidates::Staged {
        state.shards[part].stage_kept_pages(part, candidates == Candidates::Unprotected);
    }
    let mut pages =
        state.shards[part].get_table().list_pages(part, |state| matches!(state, PageState::StagedKept(_)));
    if !pages.is_empty() && !state.shards[part.start].split_staged_chunk(part.start) {
        pages.drain(..).for_each(|address| _ = state.shards[address].drop_stored_copy(address));
    }
    pages
}
