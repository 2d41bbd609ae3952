//! Restores the easy pages of a range on several threads, ahead of the pass that waits for memory and reports errors.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, STEP_SIZE, split_aligned};
use crate::allowance::Reservation;
use crate::core::Claimant;
use crate::page_state::{Access, PageState};
use crate::runtime::parallel::{count_useful_workers, run_in_parallel};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::runtime::worker_counts::BULK_BUFFER_PAGES;
use crate::shard::RestorePlan;
use crate::store::loader::Loader;

/// A thread takes this much at a time, so that one decoder sees neighbouring records and one page table has one writer.
const WORK_ITEM_SIZE: usize = 4 * STEP_SIZE;

/// Restores the pages of `window` that need no disk, until memory is short. A page that fails stays as it is. Takes the
/// restored pages out of `pending`, and returns their number. Does nothing if no worker is useful.
pub fn restore_in_parallel(shared: &Shared, window: &Addresses, pending: &mut Reservation) -> usize {
    let worker_count =
        count_useful_workers(shared, window.len().min(pending.get_bytes()) / PAGE_SIZE, usize::MAX);
    if worker_count == 0 {
        return 0;
    }
    let (pending, restored_count, is_memory_short) =
        (Mutex::new(pending), AtomicUsize::new(0), AtomicBool::new(false));
    run_in_parallel(shared, worker_count, split_aligned(window, WORK_ITEM_SIZE), |items| {
        let Ok(mut loader) = Loader::for_background(shared.checksum_key, BULK_BUFFER_PAGES) else { return };
        let mut steps = items.flat_map(|item| split_aligned(&item, BULK_BUFFER_PAGES * PAGE_SIZE));
        let (mut yielder, mut loaded_step) = (Yielder::default(), None::<(Addresses, RestorePlan)>);
        loop {
            let next_step = steps.next().filter(|_| !is_memory_short.load(Ordering::Relaxed));
            if next_step.is_none() && loaded_step.is_none() {
                return;
            }
            // One hold of the lock maps a step and plans the next.
            loaded_step = shared.run_step(&mut yielder, |state| {
                if let Some((step, plan)) = loaded_step.take() {
                    let planned_count = plan.pages.len();
                    state.shards[&step].finish_restore(plan, loader.get_pages());
                    let count = planned_count.saturating_sub(list_loadable_pages(state, &step).len());
                    restored_count.fetch_add(count, Ordering::Relaxed);
                    pending.lock().release_bytes(count * PAGE_SIZE);
                }
                next_step.and_then(|step| Some((step.clone(), plan_step(state, &step, &is_memory_short)?)))
            });
            loaded_step.iter_mut().for_each(|(_, plan)| loader.load_pages(&mut plan.pages));
        }
    });
    restored_count.into_inner()
}

fn list_loadable_pages(state: &ClientState, step: &Addresses) -> Vec<usize> {
    let is_loadable = |state: PageState| state.needs_loading() && !matches!(state, PageState::Spilled(_));
    state.shards[step].get_table().list_pages(step, is_loadable)
}

/// Returns `None` if `step` has nothing to load, or if its pages do not fit, which also sets `is_memory_short`.
fn plan_step(state: &mut ClientState, step: &Addresses, is_memory_short: &AtomicBool) -> Option<RestorePlan> {
    let pages = Some(list_loadable_pages(state, step)).filter(|pages| !pages.is_empty())?;
    let bytes = pages.len() * PAGE_SIZE;
    let has_headroom = state.core.request_segment_headroom(bytes);
    let Some(reservation) = has_headroom.then(|| state.try_reserve(Claimant::Restore, bytes)).flatten()
    else {
        is_memory_short.store(true, Ordering::Relaxed);
        return None;
    };
    Some(state.shards[step].plan_restore(pages, Access::Write, reservation))
}
