//! Gives a chunk that has proved hot its huge page back.

use coldpool_linux::mapping::collapse_huge_pages;
use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;

use super::ranges::restore_pages;
use crate::addresses::{Addresses, CHUNK_PAGES};
use crate::core::Claimant;
use crate::page_state::Access;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::RestorePlan;
use crate::store::loader::Loader;

/// Bounds the loader's buffer.
const STEP_PAGE_COUNT: usize = 64;

/// Plans the next absent pages of `chunk`, if all of them fit.
fn plan_step(state: &mut ClientState, chunk: &Addresses) -> Option<RestorePlan> {
    let mut pages = state.shards[chunk].list_pages_for_collapse(chunk).filter(|pages| !pages.is_empty())?;
    let reservation = state.try_reserve(Claimant::Speculation, pages.len() * PAGE_SIZE)?;
    pages.truncate(STEP_PAGE_COUNT);
    Some(state.shards[chunk].plan_speculation(pages, Access::ReadOrWrite, reservation))
}

/// Restores the absent pages of `chunk`, and collapses it. A failure costs only speed.
pub fn restore_huge_page(shared: &Shared, chunk: &Addresses) {
    let (mut yielder, mut loader) = (Yielder::default(), None);
    for _ in 0..CHUNK_PAGES / STEP_PAGE_COUNT {
        let Some(plan) = shared.run_step(&mut yielder, |state| plan_step(state, chunk)) else { break };
        match loader.get_or_insert_with(|| Loader::for_background(shared.checksum_key, STEP_PAGE_COUNT)) {
            Ok(loader) => restore_pages(shared, loader, &mut yielder, plan, |_, _| ()),
            Err(_) => return shared.run_step(&mut yielder, |_| drop(plan)),
        }
    }
    let prepare_collapse = |state: &mut ClientState| {
        state.shards[chunk].list_pages_for_collapse(chunk).is_some()
            && state.shards[chunk].prepare_collapse(chunk)
    };
    if shared.run_step(&mut yielder, prepare_collapse) {
        let _ = collapse_huge_pages(chunk.clone());
    }
}
