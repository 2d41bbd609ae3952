//! Gives a chunk that has proved hot its huge page back.

use coldpool_linux::mapping::collapse_huge_pages;
use coldpool_linux::thread::Yielder;

use super::{Loader, restore_pages};
use crate::addresses::Addresses;
use crate::heuristics::idle_policy::MIN_EDGE_PAGES_TO_SPLIT;
use crate::runtime::shared::Shared;

/// Does nothing unless nearly all of `chunk` is in RAM. A failure costs only speed.
pub fn restore_huge_page(shared: &Shared, chunk: &Addresses) {
    let mut yielder = Yielder::default();
    let Some(plan) = shared.run_step(&mut yielder, |pager| pager.plan_collapse(chunk)) else { return };
    let create_loader = || Loader::for_background(shared.checksum_key, MIN_EDGE_PAGES_TO_SPLIT).ok();
    let is_complete = match (!plan.pages.is_empty()).then(create_loader).flatten() {
        Some(mut loader) => {
            restore_pages(shared, &mut loader, &mut yielder, plan, |pager, _| pager.prepare_collapse(chunk))
        }
        None => shared.run_step(&mut yielder, |pager| {
            pager.cancel_restore(plan);
            pager.prepare_collapse(chunk)
        }),
    };
    if is_complete {
        let _ = collapse_huge_pages(chunk.clone());
    }
}
