//! Rewrites segments: to drop garbage, to free descriptors, and to recompress cold pages densely.
//!
//! A round asks the holders of its source segments which pages are live, copies those pages into new segments, and
//! offers each holder the new locations. Holders validate and switch on their own; one that does not keeps its old
//! segment, still charged. This module decides which scope gets a round, and with how much memory.

mod round;
mod score;
mod selection;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use coldpool_operator::CompactionStatus;
use coldpool_protocol::RoundId;
use coldpool_protocol::footprint::get_segment_limit;
use coldpool_segment::{CompressionProfile, DomainId, SegmentId, get_max_segment_size};

use self::round::{Outcome, Plan, Round, get_fixed_bytes, get_source_bytes};
pub use self::score::{Score, Tolerance};
use self::selection::{History, Reason, Selection, select_sources};
use super::deadlines::Deadlines;
use super::registry::{Scope, ScopeKey};
use super::{
    ClientKey, Context, MAX_STEPS_PER_TURN, RewriteError, RewriteSource, SegmentInfo, SegmentKey, Time,
};

/// A scope is examined this long after it has changed. Pages that are copied during a burst of refaults die at
/// once, so it exceeds the interval of a client's reports.
const EXAMINATION_DELAY: Duration = Duration::from_millis(300);
/// A query costs each holder a scan of its page table, so a fruitless one delays the next by this much per holder.
const QUERY_INTERVAL_PER_HOLDER: Duration = Duration::from_millis(10);
const MAX_ROUNDS_PER_SCOPE: usize = 4;
/// A request skips a segment once this many rounds in a row have left a holder without its moves.
const MAX_PARTIAL_ROUNDS: u32 = 8;
/// Segments that exceed the usual size are no larger than it takes for this many to hold all of their owner's pages.
const LARGE_SEGMENT_COUNT: usize = 32;

#[derive(Default)]
pub struct Compaction {
    rounds: BTreeMap<RoundId, Round>,
    histories: BTreeMap<ScopeKey, BTreeMap<SegmentKey, History>>,
    examination_times: Deadlines<ScopeKey>,
    /// Scopes that are due and wait for their turn.
    queue: VecDeque<ScopeKey>,
    /// Scopes that wait until a round of their domain ends.
    deferred_scopes: BTreeMap<DomainId, VecDeque<ScopeKey>>,
    /// The scopes in `queue` and in `deferred_scopes`.
    queued_scopes: BTreeSet<ScopeKey>,
    /// The first scope in `queue` waits for the memory of an active round.
    is_waiting_for_memory: bool,
    /// The operator has asked for compaction, and the segments are not marked yet.
    is_requested: bool,
    last_round_id: u64,
    counters: CompactionStatus,
}

impl Compaction {
    pub fn get_status(&self) -> CompactionStatus {
        // A request is not complete until its sources are freed.
        let is_requested = |round: &Round| round.get_plan().candidates[0].reason == Reason::Request;
        let requested_bytes = self
            .counters
            .requested_bytes
            .max((self.is_requested || self.rounds.values().any(is_requested)).into());
        CompactionStatus { active_round_count: self.rounds.len(), requested_bytes, ..self.counters }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.rounds
            .values()
            .filter_map(Round::get_deadline)
            .chain(self.examination_times.get_earliest())
            .min()
    }

    /// Has every segment recompressed and its garbage collected, once rounds may start.
    pub fn request_all(&mut self) {
        (self.is_requested, self.counters.skipped_bytes) = (true, 0);
    }

    fn request_scope(&mut self, scope: ScopeKey, context: &Context) {
        for (key, segment) in context.store.iterate_segments(scope) {
            let history = self.histories.entry(scope).or_default().entry(key).or_default();
            self.counters.requested_bytes += segment.size;
            self.counters.requested_bytes -= std::mem::replace(&mut history.requested_bytes, segment.size);
        }
        self.enqueue_scope(scope);
    }

    fn enqueue_scope(&mut self, scope: ScopeKey) {
        self.examination_times.remove(scope);
        self.queue.extend(self.queued_scopes.insert(scope).then_some(scope));
    }

    pub fn record_live_pages(
        &mut self,
        holder: ClientKey,
        id: RoundId,
        segment: SegmentId,
        bitmap: Vec<u8>,
        context: &Context,
    ) {
        self.rounds.entry(id).and_modify(|round| round.record_live_pages(holder, segment, bitmap, context));
    }

    pub fn record_read_output(&mut self, holder: ClientKey, now: Time) {
        self.rounds.values_mut().for_each(|round| round.record_read_output(holder, now));
    }

    pub fn record_finished_relocation(&mut self, holder: ClientKey, id: RoundId, now: Time) {
        self.rounds.entry(id).and_modify(|round| round.remove_holder(holder, false, now));
    }

    pub fn end_session(&mut self, holder: ClientKey, now: Time) {
        self.rounds.values_mut().for_each(|round| round.remove_holder(holder, true, now));
    }

    pub fn finish_rewrite(
        &mut self,
        id: RoundId,
        sources: Vec<RewriteSource>,
        outputs: Result<Vec<SegmentInfo>, RewriteError>,
        context: &mut Context,
    ) {
        let round = self.rounds.get_mut(&id).expect("a round outlives its rewrite");
        let histories = self.histories.entry(round.get_plan().scope.key).or_default();
        let get_history = |source: &RewriteSource| histories.get(&source.key).filter(|_| source.is_chosen);
        // The outputs inherit a request that came too late for this round.
        let is_requested = round.get_plan().get_profile() == CompressionProfile::Fast
            && sources
                .iter()
                .filter_map(get_history)
                .any(|history| history.requested_bytes > 0 && !history.has_no_size_gain);
        self.counters.rewritten_bytes += round.finish_rewrite(sources, outputs, context);
        for key in round.get_outputs() {
            let requested_bytes =
                context.store.get_segment(*key).filter(|_| is_requested).map_or(0, |segment| segment.size);
            self.counters.requested_bytes += requested_bytes;
            histories.insert(*key, History { is_claimed: true, requested_bytes, ..History::default() });
        }
    }

    /// Advances the rounds, and starts new ones if `may_start`. Returns whether more scopes could be examined now.
    pub fn advance(&mut self, may_start: bool, context: &mut Context) -> bool {
        if may_start && std::mem::take(&mut self.is_requested) {
            let scopes: BTreeSet<_> =
                context.registry.get_clients().values().map(|client| client.scope.key).collect();
            scopes.into_iter().for_each(|scope| self.request_scope(scope, context));
        }
        let is_memory_needed = context.budget.is_borrowed_memory_needed();
        for id in self.rounds.keys().copied().collect::<Vec<_>>() {
            let round = self.rounds.get_mut(&id).expect("the key was just listed");
            if is_memory_needed {
                round.cancel_slow_rewrite(context);
            }
            let (has_ended, scope, profile) =
                (round.advance(context), round.get_plan().scope.key, round.get_plan().get_profile());
            round
                .take_outcomes()
                .into_iter()
                .for_each(|(key, outcome)| self.apply_outcome(scope, key, outcome, profile, context));
            if has_ended && let Some(round) = self.rounds.remove(&id) {
                round.release(context);
                self.counters.finished_round_count += 1;
                self.is_waiting_for_memory = false;
                self.enqueue_scope(scope);
            }
        }
        while let Some(scope) = context.store.pop_changed_scope() {
            self.examination_times.set_earliest(scope, context.now + EXAMINATION_DELAY);
        }
        while let Some(scope) = self.examination_times.pop_expired(context.now) {
            self.enqueue_scope(scope);
        }
        (0..MAX_STEPS_PER_TURN / 8).all(|_| may_start && self.examine_next_scope(context))
    }

    fn apply_outcome(
        &mut self,
        scope: ScopeKey,
        key: SegmentKey,
        outcome: Outcome,
        profile: CompressionProfile,
        context: &Context,
    ) {
        let history = self.histories.entry(scope).or_default().entry(key).or_default();
        let segment = context.store.get_segment(key);
        let delay = match outcome {
            Outcome::Postponed | Outcome::NoSizeGain => Duration::ZERO,
            Outcome::Kept => {
                QUERY_INTERVAL_PER_HOLDER
                    * segment.map_or(0, |segment| segment.holders.len()).try_into().unwrap_or(u32::MAX)
                    + EXAMINATION_DELAY
            }
            Outcome::Relocated | Outcome::PartlyRelocated | Outcome::Failed => {
                EXAMINATION_DELAY * (1 << history.failure_count.min(10))
            }
        };
        history.failure_count =
            if matches!(outcome, Outcome::Relocated | Outcome::PartlyRelocated | Outcome::Failed) {
                history.failure_count + 1
            } else {
                0
            };
        let has_rejections = |holder: &ClientKey| {
            let report = context.registry.get_client(*holder).report.as_ref();
            report.is_some_and(|(report, _)| report.statistics.rejected_delivery_count > 0)
        };
        history.has_rejected_moves |= outcome == Outcome::Relocated
            && history.failure_count > 1
            && segment.is_some_and(|segment| segment.holders.iter().any(has_rejections));
        history.has_no_size_gain |= outcome == Outcome::NoSizeGain;
        (history.is_claimed, history.next_round_time) = (false, context.now + delay);
        let is_served = match outcome {
            Outcome::Postponed | Outcome::NoSizeGain => false,
            Outcome::Kept => profile == CompressionProfile::Dense || history.has_no_size_gain,
            Outcome::PartlyRelocated => history.failure_count >= MAX_PARTIAL_ROUNDS,
            Outcome::Relocated | Outcome::Failed => true,
        };
        let served_bytes = if is_served { std::mem::take(&mut history.requested_bytes) } else { 0 };
        self.counters.requested_bytes -= served_bytes;
        let is_held = segment.is_some_and(|segment| !segment.holders.is_empty());
        let is_unfinished = matches!(outcome, Outcome::PartlyRelocated | Outcome::Failed);
        self.counters.skipped_bytes += if is_unfinished && is_held { served_bytes } else { 0 };
    }

    /// Starts a round for the first scope in the queue, if it needs one. Returns false if no scope can have a turn.
    fn examine_next_scope(&mut self, context: &mut Context) -> bool {
        let is_blocked = self.is_waiting_for_memory
            || self.rounds.len() >= 2 * (context.config.get_worker_count() + 1)
            || self.rounds.values().any(Round::is_reserving_output);
        let Some(key) = (!is_blocked).then(|| self.pop_next_scope(context)).flatten() else { return false };
        self.queued_scopes.remove(&key);
        let mut histories = self.histories.remove(&key).unwrap_or_default();
        let removed = histories
            .extract_if(.., |key, history| !history.is_claimed && context.store.get_segment(*key).is_none());
        self.counters.requested_bytes -= removed.map(|(_, history)| history.requested_bytes).sum::<usize>();
        let scope = context.store.iterate_segments(key).next().map(|(_, segment)| segment.scope);
        scope.into_iter().for_each(|scope| self.examine_scope(scope, &mut histories, context));
        self.histories.extend((!histories.is_empty()).then_some((key, histories)));
        true
    }

    /// A deferred scope precedes the queue, in which it has had its turn.
    fn pop_next_scope(&mut self, context: &Context) -> Option<ScopeKey> {
        self.deferred_scopes.retain(|_, scopes| !scopes.is_empty());
        let domain =
            self.deferred_scopes.keys().copied().find(|domain| !self.is_at_round_limit(*domain, context));
        domain.and_then(|domain| self.deferred_scopes.get_mut(&domain)).unwrap_or(&mut self.queue).pop_front()
    }

    /// Half of the rounds are kept for other domains, because isolated clients that answer slowly can each hold one.
    fn is_at_round_limit(&self, domain: DomainId, context: &Context) -> bool {
        let rounds = self.rounds.values().filter(|round| round.get_plan().scope.domain == domain);
        rounds.count() > context.config.get_worker_count()
            && context.budget.get_domain_client_count(domain) < context.registry.get_clients().len()
    }

    fn examine_scope(
        &mut self,
        scope: Scope,
        histories: &mut BTreeMap<SegmentKey, History>,
        context: &mut Context,
    ) {
        let worker_count = context.config.get_worker_count();
        let plans: Vec<_> = self.rounds.values().map(Round::get_plan).collect();
        let round_count = plans.iter().filter(|plan| plan.scope.key == scope.key).count();
        // The end of a round brings its scope back. Half of the rounds are kept for other scopes.
        if round_count >= if scope.is_private() { 1 } else { MAX_ROUNDS_PER_SCOPE.min(worker_count + 1) } {
            return;
        }
        if self.is_at_round_limit(scope.domain, context) {
            let scopes = self.deferred_scopes.entry(scope.domain).or_default();
            return scopes.extend(self.queued_scopes.insert(scope.key).then_some(scope.key));
        }
        // Recompression leaves most workers idle. A request waits for the scope's rounds, so that their outputs
        // are recompressed together with the rest.
        let background_count =
            plans.iter().filter(|plan| plan.is_background_work()).map(|plan| plan.task_count).sum();
        let idle_task_count = worker_count.div_ceil(4).saturating_sub(background_count);
        let max_segment_bytes = get_max_segment_bytes(scope, context).min(context.config.max_file_bytes);
        // A segment that is due for recompression is not merged, so it must not wait for memory that a full host lacks.
        let may_recompress = idle_task_count > 0
            && context.budget.get_available_working_bytes()
                >= get_fixed_bytes(CompressionProfile::Dense, 1) + max_segment_bytes;
        let selection =
            select_sources(scope, histories, max_segment_bytes, (may_recompress, round_count == 0), context);
        let idle_delay = (context.config.settle_after / 16).clamp(EXAMINATION_DELAY, 16 * EXAMINATION_DELAY);
        let has_sources = !selection.sources.is_empty();
        let delay =
            if has_sources || selection.has_waiting_segments { EXAMINATION_DELAY } else { idle_delay };
        self.examination_times.set(scope.key, context.now + delay);
        let mut skipped_keys = selection.unreachable_keys.clone();
        let first_key = selection.sources.first().map(|candidate| candidate.key);
        match plan_round(
            scope,
            selection,
            max_segment_bytes,
            idle_task_count,
            self.rounds.is_empty(),
            context,
        ) {
            Some(plan) => {
                plan.candidates
                    .iter()
                    .for_each(|candidate| histories.entry(candidate.key).or_default().is_claimed = true);
                self.last_round_id += 1;
                let id = RoundId(self.last_round_id);
                self.rounds.insert(id, Round::begin(id, plan, context));
                self.enqueue_scope(scope.key);
            }
            None if has_sources && !self.rounds.is_empty() => {
                self.queued_scopes.insert(scope.key);
                self.queue.push_front(scope.key);
                self.is_waiting_for_memory = true;
            }
            // Even the whole reserve is too small for it.
            None => {
                first_key.into_iter().for_each(|key| {
                    histories.entry(key).or_default().next_round_time = context.now + idle_delay
                });
                skipped_keys.extend(first_key);
            }
        }
        for key in skipped_keys {
            let bytes =
                histories.get_mut(&key).map_or(0, |history| std::mem::take(&mut history.requested_bytes));
            self.counters.requested_bytes -= bytes;
            self.counters.skipped_bytes += bytes;
        }
    }
}

fn get_max_segment_bytes(scope: Scope, context: &Context) -> usize {
    let max_bytes = context.config.get_max_segment_bytes(scope.is_owned);
    let (ScopeKey::Private(owner), true) = (scope.key, scope.is_owned) else { return max_bytes };
    let report = context.registry.get_clients().get(&owner).and_then(|client| client.report.as_ref());
    // Beside free budget, an owner that runs out of segments gets larger ones than the reserve could rewrite. It can
    // free those by itself.
    let is_near_limit = context.store.iterate_clients_near_descriptor_limit(scope.key).next().is_some();
    let needed_bytes =
        if is_near_limit { context.store.sum_held_bytes(owner) / LARGE_SEGMENT_COUNT } else { 0 };
    let max_bytes = max_bytes.max(needed_bytes.min(context.budget.get_available_working_bytes() / 4));
    max_bytes.min(get_segment_limit(report.map_or(0, |(report, _)| report.statistics.region_bytes)))
}

/// Takes the best sources that fit into the free memory. Waiting for the active rounds, unless `is_alone`, yields one
/// large round instead of several small ones.
fn plan_round(
    scope: Scope,
    selection: Selection,
    max_segment_bytes: usize,
    idle_task_count: usize,
    is_alone: bool,
    context: &Context,
) -> Option<Plan> {
    let Selection { sources: mut candidates, tolerance, garbage_bytes, .. } = selection;
    if context.budget.is_at_excess_limit(scope.domain) {
        return None;
    }
    let (profile, reserve_bytes) =
        (candidates.first()?.profile, context.config.get_compaction_reserve_bytes());
    // The rest is left to the publications of isolated VMs.
    let available_bytes = context.budget.get_available_working_bytes().saturating_sub(reserve_bytes / 16);
    let max_task_count = match candidates.iter().all(|candidate| candidate.reason == Reason::Age) {
        true if scope.is_private() => 1,
        true => idle_task_count,
        false => context.config.get_worker_count(),
    };
    let task_bytes = get_fixed_bytes(profile, 1) - get_fixed_bytes(profile, 0);
    let size: usize = candidates.iter().map(|candidate| candidate.score.size).sum();
    let task_count = (available_bytes / 8)
        .min(2 * size)
        .checked_div(task_bytes)
        .map_or(max_task_count, |count| count.clamp(1, max_task_count));
    let max_source_count =
        if scope.is_private() { context.budget.get_spare_descriptor_count() / 2 } else { usize::MAX };
    let (mut planning_bytes, mut copied_bytes, mut source_bytes) =
        (get_fixed_bytes(profile, task_count), 0, 0);
    let is_within_limit = |candidate: &&selection::Candidate| {
        let segment = context.store.get_segment(candidate.key).expect("the segment was just selected");
        let bytes = get_source_bytes(segment, candidate);
        // The garbage is an upper bound, so at least half of each source is assumed to be live.
        // Without its base, a page can take many times what it took.
        let size =
            if segment.is_obsolete { get_max_segment_size(candidate.page_count) } else { segment.size };
        // A request has no estimate, and its segments are skipped if their round fails.
        let is_requested = candidate.reason == Reason::Request;
        let live_bytes = candidate.score.get_copied_bytes().max(if is_requested { size } else { size / 2 });
        let output_bytes = if source_bytes == 0 { 0 } else { (copied_bytes + live_bytes) / 4 * 5 };
        let fits = planning_bytes + bytes + output_bytes < available_bytes;
        if fits {
            (planning_bytes, copied_bytes, source_bytes) =
                (planning_bytes + bytes, copied_bytes + live_bytes, source_bytes + size);
        }
        fits
    };
    let count = candidates.iter().take(max_source_count).take_while(is_within_limit).count();
    let needed_bytes =
        planning_bytes + source_bytes + source_bytes / 2 + get_fixed_bytes(CompressionProfile::Fast, 0);
    let is_complete = count == candidates.len() && needed_bytes <= available_bytes;
    candidates.truncate(count);
    // Merging one segment frees no descriptor.
    if let [candidate] = &mut candidates[..]
        && candidate.reason == Reason::Descriptor
    {
        return None;
    }
    let is_requested = candidates.first().is_some_and(|candidate| candidate.reason == Reason::Request);
    let has_memory = available_bytes >= reserve_bytes / 2
        && (!is_requested || planning_bytes + source_bytes / 4 * 5 <= available_bytes);
    let source_garbage_bytes: usize = candidates.iter().map(|candidate| candidate.score.garbage_bytes).sum();
    let tolerance = tolerance.subtract(garbage_bytes - source_garbage_bytes);
    let plan = Plan {
        scope,
        candidates,
        tolerance,
        memory_bytes: needed_bytes.min(available_bytes),
        task_count,
        max_segment_bytes,
    };
    (count > 0 && (is_complete || is_alone || has_memory)).then_some(plan)
}
