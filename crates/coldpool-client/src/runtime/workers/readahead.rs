//! The workers that restore pages before the guest asks for them.

use std::time::{Duration, Instant};

use coldpool_protocol::EvictionMode;

use super::WorkerKind;
use crate::addresses::Addresses;
use crate::heuristics::readahead::{Step, StepKind};
use crate::page_state::PageState;
use crate::pager::{Pager, RestorePlan};
use crate::runtime::restorer::{Candidates, Loader, evict_clean_pages};
use crate::runtime::shared::Shared;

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
        let mut pager = shared.lock_pager();
        if let Some(task) = finished_task.take() {
            finish_task(&mut pager, task, &mut loader);
        } else {
            // Another worker may take the task for which this one was woken.
            let deadline = Instant::now() + IDLE_TIMEOUT;
            while pager.count_speculative_tasks() == 0 && !shared.is_shut_down() {
                if shared.readahead_condition.wait_until(&mut pager, deadline).timed_out() {
                    break;
                }
            }
            if pager.count_speculative_tasks() == 0 {
                pager.end_bypass();
                return super::release_worker(shared, pager, WorkerKind::Readahead);
            }
        }
        finished_task = begin_task(&mut pager);
        shared.unlock_without_handoff(pager);
        match &mut finished_task {
            Some(Task::Restore(_, plan) | Task::Prefetch(_, plan)) => loader.load_pages(&mut plan.pages),
            Some(Task::EvictClean(step)) if *shared.eviction_mode.lock() == EvictionMode::On => {
                evict_clean_pages(shared, Some(&mut loader), &step.addresses, Candidates::All);
            }
            _ => {}
        }
    }
}

fn begin_task(pager: &mut Pager) -> Option<Task> {
    let Pager { readahead, table, .. } = pager;
    let Some(step) = readahead.claim_step(|start| table.is_fresh_huge_chunk(start)) else {
        let (window, plan) = pager.plan_prefetch()?;
        pager.end_bypass();
        return Some(Task::Prefetch(window, plan));
    };
    Some(match step.kind {
        StepKind::EvictClean if pager.record_pass(&step.addresses, Instant::now()) => Task::EvictClean(step),
        StepKind::EvictClean => Task::Done(step),
        // Speculation must not take the memory that faults need.
        _ if !pager.has_spare_bytes(2 * step.addresses.len()) => Task::Done(step),
        StepKind::Bypass => {
            pager.begin_bypass(&step.addresses);
            Task::Done(step)
        }
        StepKind::Restore(access) => {
            // A worker that stays busy must not leave earlier chunks charged.
            pager.end_bypass();
            let is_speculable =
                |state: PageState| !state.is_charged() && !matches!(state, PageState::Spilled(_));
            let pages = pager.list_pages(&step.addresses, is_speculable);
            let has_absent_pages = !pages.is_empty();
            let plan = pager.plan_speculation(pages, access);
            if has_absent_pages && plan.pages.is_empty() {
                // These holes may be mapped only after the guest has touched their chunk.
                pager.readahead.suspend_stream(&step);
            }
            Task::Restore(step, plan)
        }
    })
}

/// A page that fails is left for its fault to report.
fn finish_task(pager: &mut Pager, task: Task, loader: &mut Loader) {
    match task {
        Task::Restore(step, plan) => {
            pager.finish_restore(plan, loader.get_pages());
            pager.finish_readahead_step(&step);
        }
        Task::Prefetch(window, plan) => {
            pager.finish_restore(plan, loader.get_pages());
            pager.prefetcher.finish_window(&window);
        }
        Task::EvictClean(step) | Task::Done(step) => pager.finish_readahead_step(&step),
    }
}
