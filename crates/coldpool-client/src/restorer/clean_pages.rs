//! Evicts kept pages again. Their stored copies are loaded as for a restore, and compared instead of mapped.

use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;

use super::Loader;
use crate::addresses::Addresses;
use crate::page_state::{PageState, Transition};
use crate::pager::Pager;
use crate::shared::Shared;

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
    let mut yielder = Yielder::default();
    let get_return_count = |pager: &Pager| {
        pager.table.get_region(part.start).map(|region| region.get_chunk(part.start).return_count)
    };
    let (pages, return_count) = shared.run_step(&mut yielder, |pager| {
        let is_evictable = pager.table.get_region(part.start).is_some() && !pager.allowance.has_unpinned_io();
        if is_evictable && candidates != Candidates::Staged {
            pager.stage_kept_pages(part, candidates == Candidates::Unprotected);
        }
        let mut pages =
            pager.list_pages(part, |state| is_evictable && matches!(state, PageState::StagedKept(_)));
        if !pages.is_empty() && !pager.split_staged_chunk(part.start) {
            pages.drain(..).for_each(|address| _ = pager.apply(address, Transition::Forget));
        }
        (pages, get_return_count(pager))
    });
    // Checked after staging: a transfer that began earlier has either ended or still has its descriptor.
    if pages.is_empty() || shared.check_direct_io().is_err() {
        return Vec::new();
    }
    let mut own_loader = None;
    let create_loader = || Loader::for_background(shared.checksum_key, TEMPORARY_BUFFER_PAGES).ok();
    let Some(loader) = loader.or_else(|| create_loader().map(|loader| own_loader.insert(loader))) else {
        return Vec::new();
    };
    let mut evicted_pages = Vec::new();
    for group in pages.chunks(loader.get_pages().len()) {
        let mut comparison = shared.run_step(&mut yielder, |pager| pager.plan_comparison(group));
        loader.load_pages(&mut comparison.pages);
        shared.run_step(&mut yielder, |pager| {
            // A page that has returned since the check could have a new transfer.
            if get_return_count(pager) == return_count || !pager.has_unpinned_direct_io() {
                evicted_pages.extend(pager.finish_comparison(comparison, loader.get_pages()));
                pager.free_unused_staging(&(group[0]..group[group.len() - 1] + PAGE_SIZE));
            }
        });
    }
    evicted_pages
}
