//! Frees an owned segment without the service, by restoring the pages that it still holds.
//!
//! A segment that is larger than those pages wastes memory. While there is none, a VM's pages and segments
//! together are no larger than the VM, so its allowance must cover only one more segment.

use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_segment::{PAGE_SIZE, SegmentId};

use crate::core::Claimant;
use crate::page_state::Access;
use crate::runtime::restorer::restore_pages;
use crate::runtime::shared::Shared;
use crate::shard::RestoreError;
use crate::store::loader::Loader;

/// Pages per step. Their buffer fits in the publication margin.
const STEP_PAGES: usize = 32;
/// The control thread serves its other work between two turns.
const TURN_DURATION: Duration = Duration::from_millis(2);
/// How soon a step is repeated that found no memory or a busy kernel.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

struct Release {
    segment_id: SegmentId,
    /// The pages below it have been visited in this pass.
    cursor: usize,
    loader: Loader,
    restored_pages: Vec<usize>,
}

#[derive(Default)]
pub struct SegmentReleaser {
    release: Option<Release>,
    next_deadline: Option<Instant>,
    /// The pages that have been restored since the caller last took them.
    pub restored_pages: Vec<usize>,
}

enum Step {
    Continue,
    Retry,
    /// The segment has no reference left, or need not be freed after all.
    Finish,
}

impl SegmentReleaser {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_deadline
    }

    /// Returns true when a segment may have lost its last reference. `kept_ids` await their first one.
    pub fn advance_release(&mut self, shared: &Shared, kept_ids: &[SegmentId], may_begin: bool) -> bool {
        if may_begin && self.release.is_none() {
            self.release = begin_release(shared, kept_ids);
        }
        self.next_deadline = None;
        let Some(release) = &mut self.release else { return false };
        let (end_time, mut yielder) = (Instant::now() + TURN_DURATION, Yielder::default());
        let mut step = Step::Continue;
        while matches!(step, Step::Continue) && Instant::now() < end_time {
            step = release.run_step(shared, &mut yielder);
        }
        self.restored_pages.append(&mut release.restored_pages);
        self.next_deadline = Some(if matches!(step, Step::Retry) {
            Instant::now() + RETRY_INTERVAL
        } else {
            end_time - TURN_DURATION
        });
        self.release.take_if(|_| matches!(step, Step::Finish)).is_some()
    }
}

/// Chooses the sparsest segment, if the VM is close to its full size or if freeing it relieves a shortage.
fn begin_release(shared: &Shared, kept_ids: &[SegmentId]) -> Option<Release> {
    let mut state = shared.lock();
    state.core.account.get_footprint().owned_segment_bytes?;
    let is_due = state.core.take_segment_release_request();
    let is_short = state.core.get_shortfall() > 0;
    // A segment whose records are going to the disk is sparse only for that reason.
    let spilling_id =
        state.core.records.get_segment_id().filter(|_| !state.core.is_awaiting_segment_release());
    let kept_ids: Vec<_> = kept_ids.iter().copied().chain(spilling_id).collect();
    let segment = shared.store.segments.find_sparsest(&kept_ids).filter(|_| is_due || is_short)?;
    let is_garbage = segment.live_bytes < segment.size
        && (is_due || segment.live_bytes <= state.core.account.get_free_bytes());
    if !is_garbage && !state.core.is_awaiting_segment_release() {
        return None;
    }
    if state.core.try_spill_sparse_segment(segment, is_garbage) {
        return None;
    }
    drop(state);
    let loader = Loader::for_background(shared.checksum_key, STEP_PAGES).ok()?;
    Some(Release { segment_id: segment.id, cursor: 0, loader, restored_pages: Vec::new() })
}

impl Release {
    fn run_step(&mut self, shared: &Shared, yielder: &mut Yielder) -> Step {
        let plan = shared.run_step(yielder, |state| {
            let segments = &shared.store.segments;
            let (slot, _) = segments
                .find_segment(self.segment_id)
                .filter(|(slot, _)| segments.is_referenced(*slot))
                .ok_or(Step::Finish)?;
            state.unmap_zero_pages_for(Claimant::Growth, STEP_PAGES * PAGE_SIZE);
            let reservation = state.core.reserve_for_segment_release(STEP_PAGES * PAGE_SIZE);
            let page_count = reservation.get_bytes() / PAGE_SIZE;
            if page_count == 0 {
                // A fault that waits for this segment makes the client spill.
                return Err(if state.core.waiters.is_waiting() { Step::Retry } else { Step::Finish });
            }
            let pages =
                state.shards.list_segment_pages(slot, &mut self.cursor, page_count).ok_or(Step::Retry)?;
            self.restored_pages.extend(&pages);
            Ok(state.shards.plan_restore(pages, Access::Write, reservation))
        });
        let plan = match plan {
            Ok(plan) => plan,
            Err(step) => return step,
        };
        restore_pages(shared, &mut self.loader, yielder, plan, |state, failures| {
            for (address, error) in failures.iter() {
                match error {
                    RestoreError::Load(_) => state.shards[*address].fail_page(*address, error),
                    // The next pass takes the pages for which the kernel is busy.
                    _ => drop(state.shards[*address].handle_restore_error(*address, error)),
                }
            }
        });
        Step::Continue
    }
}
