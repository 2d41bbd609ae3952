//! The workers that restore pages before the guest asks for them.

use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_protocol::EvictionMode;

use super::WorkerKind;
use crate::page_state::PageState;
use crate::pager::Pager;
use crate::readahead::StepKind;
use crate::restorer::{Candidates, Loader, evict_clean_pages, restore_pages};
use crate::shared::Shared;

/// Short, because a bypass stays charged until its worker exits.
const IDLE_TIMEOUT: Duration = Duration::from_millis(50);

/// Serves the readahead queue until it stays empty.
pub fn run_worker(shared: &Shared, mut loader: Loader) {
    let (mut finished_step, mut yielder) = (None, Yielder::default());
    loop {
        let mut pager = shared.lock_pager();
        finished_step.take().iter().for_each(|step| pager.finish_readahead_step(step));
        if pager.count_speculative_tasks() == 0 {
            shared.readahead_condition.wait_for(&mut pager, IDLE_TIMEOUT);
        }
        let Pager { readahead, table, .. } = &mut *pager;
        let Some(step) = readahead.claim_step(|start| table.is_fresh_huge_chunk(start)) else {
            pager.end_bypass();
            if let Some((window, plan)) = pager.plan_prefetch() {
                shared.unlock(pager);
                restore_pages(shared, &mut loader, &mut yielder, plan, |pager, _| {
                    pager.prefetcher.finish_window(&window)
                });
                continue;
            }
            pager.release_worker(WorkerKind::Readahead);
            return shared.unlock(pager);
        };
        if step.kind == StepKind::EvictClean {
            let is_cold = pager.record_pass(&step.addresses, Instant::now());
            shared.unlock(pager);
            if is_cold && *shared.eviction_mode.lock() != EvictionMode::Off {
                evict_clean_pages(shared, Some(&mut loader), &step.addresses, Candidates::All);
            }
        } else if !pager.has_spare_bytes(2 * step.addresses.len()) {
            // Speculation must not take the memory that faults need.
            shared.unlock(pager);
        } else if let StepKind::Restore(access) = step.kind {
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
            shared.unlock(pager);
            // A page that fails is left for its fault to report.
            restore_pages(shared, &mut loader, &mut yielder, plan, |_, _| ());
        } else {
            pager.begin_bypass(&step.addresses);
            shared.unlock(pager);
        }
        finished_step = Some(step);
    }
}
