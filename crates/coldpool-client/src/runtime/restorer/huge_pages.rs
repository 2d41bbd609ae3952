//! Gives a chunk that has proved hot its huge page back.

use coldpool_linux::mapping::collapse_huge_pages;
use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;

use super::ranges::restore_pages;
use crate::addresses::Addresses;
use crate::allowance::Reservation;
use crate::core::Claimant;
use crate::heuristics::idle_policy::MIN_EDGE_PAGES_TO_SPLIT;
use crate::page_state::Access;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::RestorePlan;
use crate::store::loader::Loader;

fn plan_collapse(state: &mut ClientState, chunk: &Addresses) -> Option<RestorePlan> {
    let pages = state.shards[chunk].list_pages_for_collapse(chunk)?;
    let reservation = match pages.len() {
        0 => Reservation::default(),
        count => state.try_reserve(Claimant::Speculation, count * PAGE_SIZE)?,
    };
    Some(state.shards[chunk].plan_speculation(pages, Access::ReadOrWrite, reservation))
}

/// Does nothing unless nearly all of `chunk` is in RAM. A failure costs only speed.
pub fn restore_huge_page(shared: &Shared, chunk: &Addresses) {
    let mut yielder = Yielder::default();
    let Some(plan) = shared.run_step(&mut yielder, |state| plan_collapse(state, chunk)) else { return };
    let create_loader = || Loader::for_background(shared.checksum_key, MIN_EDGE_PAGES_TO_SPLIT).ok();
    let is_complete = match (!plan.pages.is_empty()).then(create_loader).flatten() {
        Some(mut loader) => restore_pages(shared, &mut loader, &mut yielder, plan, |state, _| {
            state.shards[chunk].prepare_collapse(chunk)
        }),
        None => shared.run_step(&mut yielder, |state| {
            drop(plan);
            state.shards[chunk].prepare_collapse(chunk)
        }),
    };
    if is_complete {
        let _ = collapse_huge_pages(chunk.clone());
    }
}
