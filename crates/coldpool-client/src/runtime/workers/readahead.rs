//! The workers that restore pages before the guest asks for them, and evict them behind a reader.

use std::time::{Duration, Instant};

use coldpool_linux::thread::{is_own_thread, request_long_slice};
use coldpool_protocol::EvictionMode;
use coldpool_segment::PAGE_SIZE;

use super::lifecycle::release_worker;
use crate::addresses::{Addresses, iterate_pages};
use crate::heuristics::speculation::{Step, StepView};
use crate::memory::ZeroedChunk;
use crate::page_state::{Access, PageState};
use crate::runtime::prefetching::{get_copy_cache, is_prefetchable, wake_waiting_faults};
use crate::runtime::restorer::{Candidates, evict_clean_pages};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::runtime::worker_counts::WorkerKind;
use crate::shard::RestorePlan;
use crate::store::loader::Loader;

const IDLE_TIMEOUT: Duration = Duration::from_millis(50);
/// The last worker frees the copies of a pass, whose reader may only be waiting for a core.
const COPY_TIMEOUT: Duration = Duration::from_millis(500);

/// What a step needs outside the lock.
enum Work {
    Load(Box<RestorePlan>),
    Evict(Addresses),
    None,
}

/// Serves the steps of the heuristics until there has been none for a while. It takes the lock once per restore.
pub fn run_worker(shared: &Shared, mut loader: Loader) {
    request_long_slice();
    let (mut finished_task, mut huge_page) = (None, None::<ZeroedChunk>);
    loop {
        let mut state = shared.lock_with_spinning();
        if let Some((step, work)) = finished_task.take() {
            if let Work::Load(plan) = work {
                // A page that fails is left for its fault to report.
                match &step {
                    Step::RestoreHugePage { chunk, .. } => {
                        state.shards[chunk].finish_huge_restore(*plan, &mut huge_page);
                    }
                    _ => drop(state.shards.finish_restore(*plan, loader.get_pages())),
                }
            }
            finish_step(&mut state, &step);
        } else {
            let start_time = Instant::now();
            while state.speculation.count_steps() == 0 && !shared.is_shut_down() {
                let is_last = state.workers.get_count(WorkerKind::Readahead) == 1;
                let timeout = if is_last && state.copy_cache.is_some() { COPY_TIMEOUT } else { IDLE_TIMEOUT };
                if start_time.elapsed() >= timeout {
                    break;
                }
                state.wait_until(&shared.readahead_condition, Some(start_time + timeout));
            }
            if state.speculation.count_steps() == 0 {
                return release_worker(shared, state, WorkerKind::Readahead);
            }
        }
        finished_task = claim_step(&mut state).map(|step| (step.clone(), begin_step(&mut state, step)));
        let is_evicting = matches!(finished_task, Some((_, Work::Evict(_))));
        loader.copy_cache = state.copy_cache.clone().filter(|_| is_evicting);
        drop(state);
        match &mut finished_task {
            Some((Step::RestoreHugePage { chunk, .. }, Work::Load(plan))) => {
                huge_page = plan.load_huge_page(&mut loader, huge_page.take(), chunk.start);
            }
            Some((_, Work::Load(plan))) => plan.load_pages(&mut loader),
            Some((_, Work::Evict(part))) if *shared.eviction_mode.lock() == EvictionMode::On => {
                evict_clean_pages(shared, Some(&mut loader), part, Candidates::All);
            }
            _ => {}
        }
        loader.copy_cache = None;
    }
}

pub fn claim_step(state: &mut ClientState) -> Option<Step> {
    let get_table = |address: usize| state.shards[address].get_table();
    state.speculation.claim_step(&StepView {
        can_restore_huge_page: &|address| state.shards[address].can_restore_huge_page(address),
        is_evicted: &|address| {
            matches!(get_table(address).get_state(address), Some(PageState::Evicted { .. }))
        },
    })
}

fn begin_step(state: &mut ClientState, step: Step) -> Work {
    let (pages, access, is_transient) = match step {
        Step::Evict(part) => return if record_pass(state, &part) { Work::Evict(part) } else { Work::None },
        Step::Restore { addresses, access, is_transient } => {
            let table = state.shards[&addresses].get_table();
            // Base pages would keep the chunk from becoming a huge page.
            if table.is_fresh_huge_chunk(addresses.start) {
                return Work::None;
            }
            (table.list_pages(&addresses, is_prefetchable), access, is_transient)
        }
        Step::RestoreHugePage { chunk, access } => (iterate_pages(&chunk).collect(), access, false),
        // The pages keep their stored copies, so a wrong guess is cheap to undo.
        Step::Replay(pages) => (pages, Access::Read, false),
    };
    let Some(&address) = pages.first() else { return Work::None };
    let Some(reservation) = state.try_reserve_with_margin(pages.len() * PAGE_SIZE) else {
        state.speculation.cancel_queued_tasks();
        return Work::None;
    };
    let mut plan = state.shards[address].plan_speculation(pages, access, reservation);
    plan.copy_cache = is_transient.then(|| get_copy_cache(state)).flatten();
    Work::Load(Box::new(plan))
}

/// Records that a reader has left `part` behind, and returns whether to evict it.
fn record_pass(state: &mut ClientState, part: &Addresses) -> bool {
    let is_kept = |state| matches!(state, PageState::Kept(_) | PageState::StagedKept(_));
    let is_evictable = (state.shards[part.start].get_table().get_region(part.start))
        .is_some_and(|region| region.restore_count == 0 && region.find_run(part, is_kept).is_some());
    let history = state.shards[part.start].get_history_mut(part.start).filter(|_| is_evictable);
    state.speculation.record_pass(part, history, Instant::now(), is_own_thread)
}

/// Ends `step`, and the waits of faults for it.
pub fn finish_step(state: &mut ClientState, step: &Step) {
    state.speculation.finish_step(step).iter().for_each(|addresses| wake_waiting_faults(state, addresses));
}
