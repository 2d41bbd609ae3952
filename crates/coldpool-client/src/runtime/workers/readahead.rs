//! The workers that restore pages before the guest asks for them.

use std::time::{Duration, Instant};

use coldpool_linux::thread::is_own_thread;
use coldpool_protocol::EvictionMode;

use super::lifecycle::release_worker;
use crate::addresses::Addresses;
use crate::heuristics::readahead::{Step, StepKind};
use crate::page_state::{Access, PageState};
use crate::runtime::restorer::{Candidates, evict_clean_pages};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::runtime::worker_counts::WorkerKind;
use crate::shard::RestorePlan;
use crate::store::loader::Loader;

/// Short, because a bypass stays charged until its worker exits.
const IDLE_TIMEOUT: Duration = Duration::from_millis(50);

/// What a worker has claimed, with its work outside the lock.
enum Task {
    Restore(Step, RestorePlan),
    Prefetch(Addresses, RestorePlan),
    EvictClean(Step),
    /// The step needs no more work.
    Done(Step),
}

/// Serves the readahead queue until it stays empty. It takes the lock once per task.
pub fn run_worker(shared: &Shared, mut loader: Loader) {
    let mut finished_task = None;
    loop {
        let mut state = shared.lock_with_spinning();
        if let Some(task) = finished_task.take() {
            finish_task(&mut state, task, &mut loader);
        } else {
            // Another worker may take the task for which this one was woken.
            let deadline = Instant::now() + IDLE_TIMEOUT;
            while state.count_speculative_tasks() == 0 && !shared.is_shut_down() {
                if !state.wait_until(&shared.readahead_condition, Some(deadline)) {
                    break;
                }
            }
            if state.count_speculative_tasks() == 0 {
                end_bypasses(&mut state);
                return release_worker(shared, state, WorkerKind::Readahead);
            }
        }
        finished_task = begin_task(&mut state);
        drop(state);
        match &mut finished_task {
            Some(Task::Restore(_, plan) | Task::Prefetch(_, plan)) => loader.load_pages(&mut plan.pages),
            Some(Task::EvictClean(step)) if *shared.eviction_mode.lock() == EvictionMode::On => {
                evict_clean_pages(shared, Some(&mut loader), &step.addresses, Candidates::All);
            }
            _ => {}
        }
    }
}

fn begin_task(state: &mut ClientState) -> Option<Task> {
    let shards = &state.shards;
    let Some(step) =
        state.speculation.readahead.claim_step(|start| shards[start].get_table().is_fresh_huge_chunk(start))
    else {
        return begin_prefetch(state);
    };
    if step.kind == StepKind::EvictClean {
        return Some(if record_pass(state, &step.addresses) {
            Task::EvictClean(step)
        } else {
            Task::Done(step)
        });
    }
    let Some(reservation) = state.try_reserve_with_margin(step.addresses.len()) else {
        return Some(Task::Done(step));
    };
    let StepKind::Restore(access) = step.kind else {
        state
            .shards
            .iterate_stripes(&step.addresses)
            .for_each(|stripe| state.shards[&stripe].begin_bypass(&stripe, &reservation));
        return Some(Task::Done(step));
    };
    // A worker that stays busy must not leave earlier chunks charged.
    end_bypasses(state);
    let is_speculable = |state: PageState| !state.is_charged() && !matches!(state, PageState::Spilled(_));
    let pages = state.shards[&step.addresses].get_table().list_pages(&step.addresses, is_speculable);
    let has_absent_pages = !pages.is_empty();
    let plan = state.shards[&step.addresses].plan_speculation(pages, access, reservation);
    if has_absent_pages && plan.pages.is_empty() {
        // These holes may be mapped only after the guest has touched their chunk.
        state.speculation.readahead.suspend_stream(&step);
    }
    Some(Task::Restore(step, plan))
}

fn end_bypasses(state: &mut ClientState) {
    state.shards.iterate_shards_mut().for_each(|shard| shard.end_bypass());
}

/// Claims a window and plans its pages. They keep their stored copies, so a wrong guess is cheap to undo.
fn begin_prefetch(state: &mut ClientState) -> Option<Task> {
    let worker_limit = state.get_prefetch_worker_limit();
    let window = state.speculation.prefetcher.claim_window(worker_limit)?;
    let (reservation, mut pages) = (state.try_reserve_with_margin(window.len()), Vec::new());
    if reservation.is_some() {
        pages = state.shards[&window]
            .get_table()
            .list_pages(&window, |state| matches!(state, PageState::Evicted { .. }));
    }
    let plan = state.shards[&window].plan_speculation(pages, Access::Read, reservation.unwrap_or_default());
    end_bypasses(state);
    Some(Task::Prefetch(window, plan))
}

/// Records that a read-only pass has left `part` behind, and returns whether to evict it.
fn record_pass(state: &mut ClientState, part: &Addresses) -> bool {
    // A stream and the sweep can report the same pass.
    let is_kept = |state| matches!(state, PageState::Kept(_) | PageState::StagedKept(_));
    let is_evictable = (state.shards[part.start].get_table().get_region(part.start))
        .is_some_and(|region| region.restore_count == 0 && region.find_run(part, is_kept).is_some());
    let history = state.shards[part.start].get_history_mut(part.start).filter(|_| is_evictable);
    state.speculation.record_pass(part, history, Instant::now(), is_own_thread)
}

/// Ends `step`, and the wait of the faults on the pages that it has left absent.
pub fn finish_step(state: &mut ClientState, step: &Step) {
    state.speculation.readahead.finish_step(step);
    for stripe in state.shards.iterate_stripes(&step.addresses) {
        state.shards[&stripe].faults.wake_deferred_faults(|address, _| stripe.contains(&address));
    }
}

/// A page that fails is left for its fault to report.
fn finish_task(state: &mut ClientState, task: Task, loader: &mut Loader) {
    match task {
        Task::Restore(step, plan) => {
            state.shards[&step.addresses].finish_restore(plan, loader.get_pages());
            finish_step(state, &step);
        }
        Task::Prefetch(window, plan) => {
            state.shards[&window].finish_restore(plan, loader.get_pages());
            state.speculation.prefetcher.finish_window(&window);
        }
        Task::EvictClean(step) | Task::Done(step) => finish_step(state, &step),
    }
}
