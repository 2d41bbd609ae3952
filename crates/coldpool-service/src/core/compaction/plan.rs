//! Fits the sources that were selected for a round into the free memory.

use coldpool_protocol::footprint::get_segment_limit;
use coldpool_segment::{CompressionProfile, MAX_SEGMENT_PAGES, get_max_segment_size};

use super::memory::{get_fixed_bytes, get_history_bytes, get_source_bytes};
use super::score::Tolerance;
use super::selection::{Candidate, Criteria, Lane, Reason, Selection};
use crate::config::WORKER_BYTES;
use crate::core::Context;
use crate::core::registry::{Scope, ScopeKey};

/// Segments that exceed the usual size are no larger than it takes for this many to hold all of their owner's pages.
const LARGE_SEGMENT_COUNT: usize = 32;
/// A page refers only to pages of its task. With this many instead of a full segment's, it takes about 1% more.
const MIN_TASK_PAGES: usize = MAX_SEGMENT_PAGES / 16 * 3;

/// The workers that a new round may have.
#[derive(Clone, Copy)]
pub struct FreeTasks {
    pub count: usize,
    /// Those of them that the working reserve pays for. A round with more brings its own.
    pub reserved_count: usize,
}

/// What a round may use.
pub struct Plan {
    pub scope: Scope,
    pub lane: Lane,
    pub candidates: Vec<Candidate>,
    /// What the candidates together may keep.
    pub tolerance: Tolerance,
    pub memory_bytes: usize,
    pub task_count: usize,
    /// The fewest pages for which another task is worth it.
    pub task_page_count: usize,
    /// Threads that it adds to the workers, and pays for.
    pub extra_worker_count: usize,
    pub max_segment_bytes: usize,
    /// See [`crate::core::Rewrite::max_reencoded_count`].
    pub max_reencoded_count: usize,
}

impl Plan {
    pub fn get_profile(&self) -> CompressionProfile {
        self.candidates[0].profile
    }

    pub fn has_reason(&self, reason: Reason) -> bool {
        self.candidates.iter().any(|candidate| candidate.reason == reason)
    }
}

pub fn get_max_segment_bytes(scope: Scope, context: &Context) -> usize {
    let max_bytes = context.config.get_max_segment_bytes(scope.is_owned);
    let (ScopeKey::Private(owner), true) = (scope.key, scope.is_owned) else { return max_bytes };
    let report = context.registry.get_clients().get(&owner).and_then(|client| client.report.as_ref());
    // Beside free budget, an owner that runs out of segments gets larger ones than the reserve could rewrite. It can
    // free those by itself.
    let is_near_limit = context.store.iterate_clients_near_descriptor_limit(scope.key).next().is_some();
    let needed_bytes =
        if is_near_limit { context.store.get_held_bytes(owner) / LARGE_SEGMENT_COUNT } else { 0 };
    let max_bytes = max_bytes.max(needed_bytes.min(context.budget.get_available_working_bytes() / 4));
    max_bytes.min(get_segment_limit(report.map_or(0, |report| report.statistics.region_bytes)))
}

/// The rest of the working memory is left to the publications of isolated VMs.
pub fn get_available_round_bytes(criteria: Criteria, context: &Context) -> usize {
    // In a shortage, a VM would soon need what a slow round has borrowed, and cancel it.
    let available_bytes = match criteria.lane == Lane::Settling && context.budget.is_short_of_memory() {
        true => context.budget.get_free_reserve_bytes(),
        false => context.budget.get_available_working_bytes(),
    };
    // Several rounds share an extended reserve, so that some copy while the others wait for their holders.
    let (configured_bytes, reserve_bytes) =
        (context.config.get_compaction_reserve_bytes(), context.budget.get_reserve_bytes());
    let share_bytes = match reserve_bytes > configured_bytes && criteria.is_short_of_memory {
        true => configured_bytes.max(reserve_bytes / context.config.get_worker_count()),
        false => usize::MAX,
    };
    available_bytes.saturating_sub(configured_bytes / 16).min(share_bytes)
}

fn count_pages(candidates: &[Candidate]) -> usize {
    candidates.iter().map(|candidate| candidate.page_count).sum()
}

/// A task gets the pages of a full segment, unless a request then has the memory for fewer tasks than there are cores.
fn get_task_page_count(candidates: &[Candidate], context: &Context) -> usize {
    if candidates.first().is_none_or(|candidate| candidate.reason != Reason::Request) {
        return MAX_SEGMENT_PAGES;
    }
    let page_bytes = sum_round_bytes(candidates, 1, context) / count_pages(candidates).max(1);
    let core_bytes = context.budget.get_max_working_bytes() / context.config.encoder_thread_count;
    // With the memory for all segments at once, it is not memory that leaves cores idle.
    match context.budget.get_max_working_bytes() >= 3 * context.budget.get_segment_bytes() {
        true => MAX_SEGMENT_PAGES,
        false => (core_bytes / page_bytes.max(1)).clamp(MIN_TASK_PAGES, MAX_SEGMENT_PAGES),
    }
}

fn count_tasks(candidates: &[Candidate], max_task_count: usize, context: &Context) -> usize {
    (count_pages(candidates) / get_task_page_count(candidates, context)).clamp(1, max_task_count)
}

/// The memory for the outputs of `candidates`, which have `source_bytes`, and for the best use of the encoders.
fn get_output_bytes(candidates: &[Candidate], source_bytes: usize, task_count: usize) -> usize {
    let is_encoded =
        |candidate: &Candidate| candidate.is_fast && candidate.profile == CompressionProfile::Dense;
    let history_bytes = match candidates.iter().any(is_encoded) {
        true => source_bytes / 8 + task_count * get_history_bytes(count_pages(candidates) / task_count),
        false => 0,
    };
    source_bytes + history_bytes.max(source_bytes / 2) + get_fixed_bytes(CompressionProfile::Fast, 0)
}

/// The memory with which one round takes all of `candidates`.
pub fn estimate_round_bytes(candidates: &[Candidate], tasks: FreeTasks, context: &Context) -> usize {
    let task_count = count_tasks(candidates, tasks.count, context);
    sum_round_bytes(candidates, task_count, context) + count_extra_workers(task_count, tasks) * WORKER_BYTES
}

fn count_extra_workers(task_count: usize, tasks: FreeTasks) -> usize {
    task_count.saturating_sub(tasks.reserved_count)
}

fn sum_round_bytes(candidates: &[Candidate], task_count: usize, context: &Context) -> usize {
    let get_bytes =
        |candidate: &Candidate| Some(get_source_bytes(context.store.get_segment(candidate.key)?, candidate));
    candidates.first().map_or(0, |first| get_fixed_bytes(first.profile, task_count))
        + candidates.iter().filter_map(get_bytes).sum::<usize>()
        + get_output_bytes(
            candidates,
            candidates.iter().map(|candidate| candidate.score.size).sum(),
            task_count,
        )
}

/// Takes the best sources that fit into the free memory. Waiting for the active rounds, unless `is_alone`, yields one
/// large round instead of several small ones.
pub fn plan_round(
    scope: Scope,
    selection: Selection,
    criteria: Criteria,
    tasks: FreeTasks,
    context: &Context,
) -> Option<Plan> {
    let Criteria { lane, max_segment_bytes, is_first_in_lane, is_alone, is_short_of_memory, .. } = criteria;
    let Selection { sources: mut candidates, tolerance, garbage_bytes, encoding_credit, .. } = selection;
    let (profile, reserve_bytes) =
        (candidates.first()?.profile, context.config.get_compaction_reserve_bytes());
    let available_bytes = get_available_round_bytes(criteria, context);
    let task_bytes = get_fixed_bytes(profile, 1) - get_fixed_bytes(profile, 0);
    let affordable_count = (available_bytes / 8).checked_div(task_bytes).unwrap_or(usize::MAX);
    let task_count = count_tasks(&candidates, affordable_count.clamp(1, tasks.count), context);
    let (task_page_count, extra_worker_count) =
        (get_task_page_count(&candidates, context), count_extra_workers(task_count, tasks));
    let max_source_count =
        if scope.is_private() { context.budget.get_spare_descriptor_count() / 2 } else { usize::MAX };
    let (mut planning_bytes, mut copied_bytes, mut source_bytes) =
        (get_fixed_bytes(profile, task_count) + extra_worker_count * WORKER_BYTES, 0, 0);
    let is_within_limit = |candidate: &&Candidate| {
        let segment = context.store.get_segment(candidate.key).expect("the segment was just selected");
        let bytes = get_source_bytes(segment, candidate);
        // The garbage is an upper bound, so at least half of each source is assumed to be live.
        // Without its base, a page can take many times what it took.
        let size =
            if segment.is_obsolete { get_max_segment_size(candidate.page_count) } else { segment.size };
        // A request has no estimate of its garbage. A dense copy can be larger, which fails the round.
        let is_requested = candidate.reason == Reason::Request;
        let size = if is_requested { size << candidate.failure_count.min(2) } else { size };
        let live_bytes = candidate.score.get_copied_bytes().max(if is_requested { size } else { size / 2 });
        let output_bytes =
            if source_bytes == 0 && is_alone { 0 } else { (copied_bytes + live_bytes) / 4 * 5 };
        let fits = planning_bytes + bytes + output_bytes < available_bytes;
        if fits {
            (planning_bytes, copied_bytes, source_bytes) =
                (planning_bytes + bytes, copied_bytes + live_bytes, source_bytes + size);
        }
        fits
    };
    let count = candidates.iter().take(max_source_count).take_while(is_within_limit).count();
    let is_complete = count == candidates.len();
    candidates.truncate(count);
    let needed_bytes = planning_bytes + get_output_bytes(&candidates, source_bytes, task_count);
    // Merging one segment frees no descriptor.
    if let [candidate] = &mut candidates[..]
        && candidate.reason == Reason::Descriptor
    {
        return None;
    }
    let is_requested = candidates.first().is_some_and(|candidate| candidate.reason == Reason::Request);
    let has_memory = available_bytes >= reserve_bytes / 2
        && (!is_requested || planning_bytes + source_bytes / 4 * 5 <= available_bytes);
    let is_worth_starting = match lane {
        Lane::Collection => has_memory,
        // A smaller round or history would leave its pages less dense for good, which only a full host accepts.
        Lane::Settling => has_memory && (is_first_in_lane || is_short_of_memory && !is_requested),
    };
    let source_garbage_bytes: usize = candidates.iter().map(|candidate| candidate.score.garbage_bytes).sum();
    let tolerance = tolerance.subtract(garbage_bytes - source_garbage_bytes);
    // The operator asks for all garbage, whatever that costs.
    let max_reencoded_count =
        count_pages(&candidates).min(if is_requested { usize::MAX } else { encoding_credit });
    let plan = Plan {
        scope,
        lane,
        candidates,
        tolerance,
        memory_bytes: needed_bytes.min(available_bytes),
        task_count,
        task_page_count,
        extra_worker_count,
        max_segment_bytes,
        max_reencoded_count,
    };
    (count > 0 && (is_complete && needed_bytes <= available_bytes || is_alone || is_worth_starting))
        .then_some(plan)
}
