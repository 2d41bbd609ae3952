//! Rewrites segments: to drop garbage, to free descriptors, and to recompress cold pages densely.
//!
//! A round asks the holders of its source segments which pages are live, copies those pages into new segments, and
//! offers each holder the new locations. Holders validate and switch on their own; one that does not keeps its old
//! segment, still charged. This module decides which scope gets a round, and with how many workers.

mod credit;
mod duplicates;
mod memory;
mod pace;
mod plan;
mod queue;
mod relocation;
mod round;
mod score;
mod search;
mod selection;
mod time_scale;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldpool_operator::CompactionStatus;
use coldpool_protocol::RoundId;
use coldpool_segment::{CompressionProfile, DomainId, SegmentId};

use self::credit::EncodingCredit;
pub use self::duplicates::DuplicateSearch;
use self::memory::get_fixed_bytes;
use self::pace::SettlingPace;
use self::plan::{
    FreeTasks, Plan, estimate_round_bytes, get_available_round_bytes, get_max_segment_bytes, plan_round,
};
use self::queue::ScopeQueue;
use self::relocation::Relocation;
use self::round::{Outcome, Round};
pub use self::score::{Score, Tolerance};
use self::search::{Search, SearchPlan};
use self::selection::{Criteria, History, Lane, Reason, select_sources};
use self::time_scale::TimeScale;
use super::deadlines::Deadlines;
use super::registry::{Scope, ScopeKey};
use super::{
    ClientKey, Context, MAX_STEPS_PER_TURN, RewriteError, RewriteSource, SegmentInfo, SegmentKey, Time,
};

/// A scope is examined this long after it has changed. Pages that are copied during a burst of refaults die at
/// once, so it exceeds the interval of a client's reports.
const EXAMINATION_DELAY: Duration = Duration::from_millis(300);
/// The same for an isolated VM near its descriptor limit.
const MERGE_DELAY: Duration = Duration::from_millis(10);
/// A query costs each holder a scan of its page table, so a fruitless one delays the next by this much per holder.
const QUERY_INTERVAL_PER_HOLDER: Duration = Duration::from_millis(10);
/// In each lane, except for the settling of a private scope, whose rounds have one task each.
const MAX_ROUNDS_PER_SCOPE: usize = 4;
/// An owner validates the moves of this many settling rounds at a time, so that each gets its answer before its timeout.
const MAX_RELOCATIONS_PER_OWNER: usize = 2;
/// A request skips a segment once this many rounds in a row have left a holder without its moves.
const MAX_PARTIAL_ROUNDS: u32 = 8;
/// The same for rounds that have failed. Each reserves more memory than the one before.
const MAX_FAILED_ROUNDS: u32 = 3;
/// After a round has timed out, a request waits this long for the holder before it skips the segment.
const SLOW_HOLDER_DELAY: Duration = Duration::from_secs(2);
/// How long a requested search waits for the rounds of its scope, which may never pause.
const MAX_SEARCH_WAIT: Duration = Duration::from_secs(4);
/// A scope that has waited this long for the memory to settle precedes the collection of garbage.
const MAX_SETTLING_WAIT: Duration = Duration::from_secs(1);
/// How long a scope waits for publications and reclaims to free the working reserve, while no round is active.
const MAX_RESERVE_WAIT: Duration = Duration::from_millis(500);
/// See [`History::query_deadline`].
const MAX_OUTPUT_QUERY_DELAY: Duration = Duration::from_secs(30);

type Histories = BTreeMap<SegmentKey, History>;

#[derive(Default)]
pub struct Compaction {
    rounds: BTreeMap<RoundId, Round>,
    /// They count as rounds of [`Lane::Settling`].
    searches: BTreeMap<RoundId, Search>,
    histories: BTreeMap<ScopeKey, Histories>,
    credits: BTreeMap<ScopeKey, EncodingCredit>,
    examination_times: Deadlines<ScopeKey>,
    /// One for each [`Lane`].
    queues: [ScopeQueue; 2],
    pace: SettlingPace,
    /// The operator has asked for compaction, and the segments are not marked yet.
    is_requested: bool,
    last_round_id: u64,
    counters: CompactionStatus,
}

impl Compaction {
    pub fn get_status(&self) -> CompactionStatus {
        // A request is not complete until its sources are freed.
        let is_requested = |round: &Round| round.get_plan().has_reason(Reason::Request);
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
            .chain(self.searches.values().filter_map(Search::get_deadline))
            .chain(self.examination_times.get_earliest())
            .chain(self.queues.iter().filter_map(ScopeQueue::get_retry_time))
            .chain(self.pace.get_deadline())
            .min()
    }

    /// Has every segment recompressed and its garbage collected, once rounds may start.
    pub fn request_all(&mut self) {
        (self.is_requested, self.counters.skipped_bytes) = (true, 0);
    }

    fn request_scope(&mut self, scope: ScopeKey, context: &Context) {
        for (key, segment) in context.store.iterate_segments(scope) {
            let history = self.histories.entry(scope).or_default().entry(key).or_default();
            (history.search_count, history.search_deadline) = (0, None);
            self.counters.requested_bytes += segment.size;
            self.counters.requested_bytes -= std::mem::replace(&mut history.requested_bytes, segment.size);
        }
        self.enqueue_scope(scope);
    }

    fn enqueue_scope(&mut self, scope: ScopeKey) {
        self.examination_times.remove(scope);
        self.queues[Lane::Collection as usize].push_scope(scope);
    }

    fn resume_after_round(&mut self, scope: ScopeKey) {
        self.queues.iter_mut().for_each(|queue| queue.expire_retry(Time::MAX));
        self.enqueue_scope(scope);
    }

    /// Whether a round is about to free descriptors of `scope`.
    pub fn is_merging(&self, scope: ScopeKey) -> bool {
        self.iterate_plans(Lane::Collection)
            .any(|plan| plan.scope.key == scope && plan.has_reason(Reason::Descriptor))
    }

    /// Yields the scope of each active round of `lane`.
    fn iterate_scopes(&self, lane: Lane) -> impl Iterator<Item = Scope> {
        let searches = self.searches.values().filter(move |_| lane == Lane::Settling);
        self.iterate_plans(lane).map(|plan| plan.scope).chain(searches.map(Search::get_scope))
    }

    fn iterate_plans(&self, lane: Lane) -> impl Iterator<Item = &Plan> {
        self.rounds.values().map(Round::get_plan).filter(move |plan| plan.lane == lane)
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

    fn iterate_relocations(&mut self) -> impl Iterator<Item = (RoundId, &mut Relocation)> {
        let rounds = self.rounds.iter_mut().map(|(id, round)| (*id, round.get_relocation()));
        let searches = self.searches.iter_mut().map(|(id, search)| (*id, search.get_relocation()));
        rounds.chain(searches).filter_map(|(id, relocation)| Some((id, relocation?)))
    }

    pub fn record_read_output(&mut self, holder: ClientKey, now: Time) {
        self.iterate_relocations().for_each(|(_, relocation)| relocation.record_read_output(holder, now));
    }

    pub fn record_finished_relocation(&mut self, holder: ClientKey, id: RoundId, now: Time) {
        if let Some((_, relocation)) = self.iterate_relocations().find(|(round_id, _)| *round_id == id) {
            relocation.remove_holder(holder, now);
        }
    }

    pub fn end_session(&mut self, holder: ClientKey, now: Time) {
        self.iterate_relocations().for_each(|(_, relocation)| relocation.remove_holder(holder, now));
        self.rounds.values_mut().for_each(|round| round.end_session(holder, now));
    }

    pub fn finish_comparison(&mut self, id: RoundId, sources: Vec<RewriteSource>, context: &mut Context) {
        self.searches
            .get_mut(&id)
            .expect("a search outlives its comparison")
            .begin_relocation(sources, context);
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
        let is_searched = sources.iter().filter_map(get_history).all(|history| history.is_searched);
        for RewriteSource { key, dead_bytes, retained_bytes, .. } in &sources {
            let history = histories.entry(*key).or_default();
            (history.dead_bytes, history.retained_bytes, history.query_deadline) =
                (*dead_bytes, *retained_bytes, None);
        }
        let encoded_count = sources.iter().map(|source| source.encoded_count).sum();
        self.counters.encoded_page_count += encoded_count;
        self.credits.entry(round.get_plan().scope.key).or_default().record_encodings(encoded_count);
        self.counters.rewritten_bytes += round.finish_rewrite(sources, outputs, context);
        for key in round.get_outputs() {
            let requested_bytes =
                context.store.get_segment(*key).filter(|_| is_requested).map_or(0, |segment| segment.size);
            self.counters.requested_bytes += requested_bytes;
            context.store.reset_garbage(*key);
            let query_deadline = Some(context.now + MAX_OUTPUT_QUERY_DELAY);
            histories.insert(
                *key,
                History {
                    is_claimed: true,
                    requested_bytes,
                    is_searched,
                    query_deadline,
                    ..History::default()
                },
            );
        }
    }

    /// Advances the rounds, and starts new ones if `may_start`. Returns whether more scopes could be examined now.
    pub fn advance(&mut self, may_start: bool, context: &mut Context) -> bool {
        if may_start && std::mem::take(&mut self.is_requested) {
            let scopes: BTreeSet<_> =
                context.registry.get_clients().values().map(|client| client.scope.key).collect();
            scopes.into_iter().for_each(|scope| self.request_scope(scope, context));
        }
        self.return_borrowed_memory(context);
        for id in self.rounds.keys().copied().collect::<Vec<_>>() {
            if self.rounds[&id].is_awaiting_owner() {
                let scope = self.rounds[&id].get_plan().scope.key;
                let is_relocating = |round: &&Round| {
                    round.get_plan().scope.key == scope
                        && round.get_plan().lane == Lane::Settling
                        && round.is_using_owner()
                };
                if self.rounds.values().filter(is_relocating).count() >= MAX_RELOCATIONS_PER_OWNER {
                    continue;
                }
            }
            let round = self.rounds.get_mut(&id).expect("the key was just listed");
            let (has_ended, plan) = (round.advance(context), round.get_plan());
            let (scope, method) = (plan.scope.key, (plan.lane, plan.get_profile()));
            round
                .take_outcomes()
                .into_iter()
                .for_each(|(key, outcome)| self.apply_outcome(scope, key, outcome, method, context));
            if has_ended && let Some(round) = self.rounds.remove(&id) {
                round.release(context);
                self.counters.finished_round_count += 1;
                self.resume_after_round(scope);
            }
        }
        for (_, search) in
            self.searches.extract_if(.., |_, search| search.advance(context)).collect::<Vec<_>>()
        {
            let scope = search.get_scope().key;
            search.release(self.histories.entry(scope).or_default(), context);
            self.resume_after_round(scope);
        }
        while let Some((scope, dropped_count)) = context.store.pop_changed_scope() {
            self.pace.record_dropped_references(scope, dropped_count, context.now);
            // An evicting VM can use up its remaining descriptors within the delay.
            let is_urgent = matches!(scope, ScopeKey::Private(_))
                && context.store.iterate_clients_near_descriptor_limit(scope).next().is_some();
            let delay = if is_urgent { MERGE_DELAY } else { EXAMINATION_DELAY };
            self.examination_times.set_earliest(scope, context.now + delay);
        }
        while let Some(scope) = self.examination_times.pop_expired(context.now) {
            self.enqueue_scope(scope);
        }
        self.queues.iter_mut().for_each(|queue| queue.expire_retry(context.now));
        let has_more_scopes = [Lane::Collection, Lane::Settling].map(|lane| {
            (0..MAX_STEPS_PER_TURN / 8).all(|_| may_start && self.examine_next_scope(lane, context))
        });
        let has_rounds = self
            .iterate_plans(Lane::Settling)
            .any(|plan| plan.memory_bytes > context.config.get_compaction_reserve_bytes() / 8);
        self.pace.advance(has_rounds, context);
        has_more_scopes.contains(&true)
    }

    /// Cancels the newest slow rewrites, as far as a VM waits for the memory that they have borrowed.
    fn return_borrowed_memory(&mut self, context: &mut Context) {
        if self.rounds.is_empty() {
            return;
        }
        let mut needed_bytes = context.budget.get_recalled_bytes();
        for round in self.rounds.values_mut().rev() {
            if needed_bytes > 0 && round.cancel_slow_rewrite(context) {
                needed_bytes = needed_bytes.saturating_sub(round.get_plan().memory_bytes);
            }
        }
    }

    fn apply_outcome(
        &mut self,
        scope: ScopeKey,
        key: SegmentKey,
        outcome: Outcome,
        (lane, profile): (Lane, CompressionProfile),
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
            _ => EXAMINATION_DELAY * (1 << history.failure_count.min(10)),
        };
        history.failure_count = if outcome == Outcome::Relocated || outcome.is_unfinished() {
            history.failure_count + 1
        } else {
            0
        };
        let has_rejections = |holder: &ClientKey| {
            let report = context.registry.get_client(*holder).report.as_ref();
            report.is_some_and(|report| report.statistics.rejected_delivery_count > 0)
        };
        history.has_rejected_moves |= outcome == Outcome::Relocated
            && history.failure_count > 1
            && segment.is_some_and(|segment| segment.holders.iter().any(has_rejections));
        history.has_no_size_gain |= outcome == Outcome::NoSizeGain;
        (history.is_claimed, history.next_round_time) = (false, context.now + delay);
        if outcome == Outcome::Failed {
            history.skip_time = context.now + SLOW_HOLDER_DELAY;
        }
        let is_served = match outcome {
            Outcome::Postponed | Outcome::NoSizeGain => false,
            Outcome::Kept => profile == CompressionProfile::Dense || history.has_no_size_gain,
            _ if outcome.is_unfinished() && lane == Lane::Collection => false,
            Outcome::Failed => history.failure_count >= MAX_FAILED_ROUNDS,
            Outcome::PartlyRelocated => history.failure_count >= MAX_PARTIAL_ROUNDS,
            Outcome::Relocated => true,
        };
        let served_bytes = if is_served { std::mem::take(&mut history.requested_bytes) } else { 0 };
        self.counters.requested_bytes -= served_bytes;
        let is_held = segment.is_some_and(|segment| !segment.holders.is_empty());
        self.counters.skipped_bytes += if outcome.is_unfinished() && is_held { served_bytes } else { 0 };
    }

    /// The threads on which rounds of `lane` can run. Those of a request pay for more than the working reserve has.
    fn get_thread_count(&self, lane: Lane, context: &Context) -> usize {
        match lane == Lane::Settling && self.counters.requested_bytes > 0 {
            true => context.config.encoder_thread_count.get(),
            false => context.config.get_worker_count(),
        }
    }

    /// Returns the workers that a new round in `lane` may use, or `None` if none may start now.
    fn find_free_tasks(&self, lane: Lane, context: &Context) -> Option<FreeTasks> {
        let (worker_count, thread_count) =
            (context.config.get_worker_count(), self.get_thread_count(lane, context));
        let [collection_wait, settling_wait] = self.queues.each_ref().map(ScopeQueue::get_wait_start_time);
        let is_settling_starved = settling_wait.is_some_and(|time| time + MAX_SETTLING_WAIT <= context.now)
            && self.iterate_scopes(Lane::Settling).next().is_none();
        let is_blocked = self.iterate_scopes(lane).count() >= 2 * (thread_count + 1)
            || self.rounds.values().any(Round::is_reserving_output);
        match lane {
            _ if is_blocked => None,
            Lane::Collection if is_settling_starved && !self.rounds.is_empty() => None,
            Lane::Collection => Some(FreeTasks { count: worker_count, reserved_count: worker_count }),
            Lane::Settling if collection_wait.is_some() && !is_settling_starved => None,
            Lane::Settling => {
                let rounds = self
                    .rounds
                    .values()
                    .filter(|round| round.get_plan().lane == lane && round.count_tasks() > 0);
                let task_count = rounds.clone().map(Round::count_tasks).sum::<usize>()
                    + self.searches.values().filter(|search| search.is_using_worker()).count();
                let task_limit = self.pace.get_task_limit(self.counters.requested_bytes > 0, context);
                let count = task_limit.saturating_sub(task_count).min(thread_count);
                let extra_count: usize = rounds.map(|round| round.get_plan().extra_worker_count).sum();
                let reserved_count = match thread_count > worker_count {
                    true => (worker_count + extra_count).saturating_sub(task_count),
                    false => count,
                };
                (count > 0).then_some(FreeTasks { count, reserved_count })
            }
        }
    }

    /// Starts a round for the next scope of `lane`, if it needs one. Returns false if no scope can have a turn.
    fn examine_next_scope(&mut self, lane: Lane, context: &mut Context) -> bool {
        if self.queues[lane as usize].is_empty() {
            return false;
        }
        let Some(tasks) = self.find_free_tasks(lane, context) else { return false };
        let mut queue = std::mem::take(&mut self.queues[lane as usize]);
        let entry = queue.pop_scope(|domain| !self.is_at_round_limit(lane, domain, context));
        self.queues[lane as usize] = queue;
        let Some((key, wait_start_time)) = entry else {
            return false;
        };
        let mut histories = self.histories.remove(&key).unwrap_or_default();
        let removed = histories
            .extract_if(.., |key, history| !history.is_claimed && context.store.get_segment(*key).is_none());
        self.counters.requested_bytes -= removed.map(|(_, history)| history.requested_bytes).sum::<usize>();
        let scope = context.store.iterate_segments(key).next().map(|(_, segment)| segment.scope);
        if scope.is_none() {
            self.pace.remove_scope(key);
            self.credits.remove(&key);
        }
        if let Some(scope) = scope.filter(|scope| self.admit_scope(*scope, lane, context)) {
            let start_time = wait_start_time.unwrap_or(context.now);
            let criteria = self.build_criteria(scope, lane, start_time, &mut histories, context);
            if !self.examine_scope(scope, criteria, tasks, &mut histories, context) {
                self.queues[lane as usize].wait_for_memory(key, start_time, context.now);
                self.pace.record_memory_shortfall(context.now);
            }
        }
        self.histories.extend((!histories.is_empty()).then_some((key, histories)));
        true
    }

    /// Returns whether `scope` may have another round in `lane`. If not, the end of a round brings it back.
    fn admit_scope(&mut self, scope: Scope, lane: Lane, context: &Context) -> bool {
        let count_rounds = |lane| self.iterate_scopes(lane).filter(|other| other.key == scope.key).count();
        // The pages of a shared scope are settled together, so a request waits for the outputs of all of its rounds.
        let is_waiting_for_outputs = lane == Lane::Settling
            && !scope.is_private()
            && self.counters.requested_bytes > 0
            && count_rounds(Lane::Collection) + count_rounds(Lane::Settling) > 0;
        // Half of the rounds are kept for other scopes.
        let max_round_count = match self.get_thread_count(lane, context) + 1 {
            count if lane == Lane::Settling && scope.is_private() => count,
            count => count.min(MAX_ROUNDS_PER_SCOPE),
        };
        let is_searching = lane == Lane::Settling
            && self.searches.values().any(|search| search.get_scope().key == scope.key);
        if is_waiting_for_outputs || is_searching || count_rounds(lane) >= max_round_count {
            return false;
        }
        let is_deferred = self.is_at_round_limit(lane, scope.domain, context);
        if is_deferred {
            self.queues[lane as usize].defer_scope(scope);
        }
        !is_deferred
    }

    /// Half of a lane's rounds are kept for other domains, because isolated clients that answer slowly can each hold one.
    fn is_at_round_limit(&self, lane: Lane, domain: DomainId, context: &Context) -> bool {
        self.iterate_scopes(lane).filter(|scope| scope.domain == domain).count()
            > self.get_thread_count(lane, context)
            && context.budget.get_domain_client_count(domain) < context.registry.get_clients().len()
    }

    fn build_criteria(
        &mut self,
        scope: Scope,
        lane: Lane,
        wait_start_time: Time,
        histories: &mut Histories,
        context: &Context,
    ) -> Criteria {
        let max_segment_bytes = get_max_segment_bytes(scope, context).min(context.config.max_file_bytes);
        let may_settle = self.iterate_scopes(Lane::Settling).next().is_some()
            || context.budget.get_available_working_bytes()
                >= get_fixed_bytes(CompressionProfile::Dense, 1) + max_segment_bytes;
        let time_scale = TimeScale::new(scope.key, context);
        let balance =
            self.credits.entry(scope.key).or_default().update_balance(scope.key, histories, context);
        let rounds = self.rounds.values().filter(|round| round.get_plan().scope.key == scope.key);
        Criteria {
            lane,
            encoding_credit: balance.saturating_sub(rounds.map(Round::count_reserved_encodings).sum()),
            time_scale,
            max_segment_bytes,
            may_settle,
            drop_rates: self.pace.measure_drop_rates(scope.key, time_scale, context.now),
            is_short_of_memory: self.pace.check_shortage(scope.domain, time_scale, context),
            is_settling_idle: self.queues[Lane::Settling as usize].is_empty()
                && self.find_free_tasks(Lane::Settling, context).is_some(),
            is_first_in_lane: self.iterate_plans(lane).next().is_none(),
            is_alone: self.rounds.is_empty()
                && self.searches.is_empty()
                && (context.budget.get_available_working_bytes()
                    >= context.config.get_compaction_reserve_bytes()
                    || wait_start_time + MAX_RESERVE_WAIT <= context.now),
        }
    }

    /// Starts a round with up to `tasks` if `scope` needs one. Returns false if it must wait for memory.
    fn examine_scope(
        &mut self,
        scope: Scope,
        criteria: Criteria,
        tasks: FreeTasks,
        histories: &mut Histories,
        context: &mut Context,
    ) -> bool {
        let lane = criteria.lane;
        let mut selection = select_sources(scope, histories, criteria, context);
        let idle_delay =
            (criteria.time_scale.get_settle_age() / 16).clamp(EXAMINATION_DELAY, 16 * EXAMINATION_DELAY);
        let is_idle = selection.sources.is_empty() && !selection.has_waiting_segments;
        self.examination_times
            .set_earliest(scope.key, context.now + if is_idle { idle_delay } else { EXAMINATION_DELAY });
        let search = SearchPlan::new(scope, histories, selection.needs_settling, context);
        if lane == Lane::Settling {
            self.skip_requests(std::mem::take(&mut selection.unreachable_keys), histories);
            if let Some(has_memory) =
                search.and_then(|plan| self.begin_search(plan, criteria, histories, context))
            {
                return has_memory;
            }
        } else {
            self.pace.set_backlog(scope.key, selection.backlog_bytes);
            if selection.needs_settling || search.is_some() {
                self.queues[Lane::Settling as usize].push_scope(scope.key);
            }
        }
        let Some(&first) = selection.sources.first() else { return true };
        let is_at_excess_limit = context.budget.is_at_excess_limit(scope.domain);
        if lane == Lane::Settling && !is_at_excess_limit {
            let needed_bytes = estimate_round_bytes(&selection.sources, tasks, context);
            if self.pace.claim_memory(needed_bytes, get_available_round_bytes(criteria, context), context) {
                return false;
            }
        }
        let plan = plan_round(scope, selection, criteria, tasks, context).filter(|_| !is_at_excess_limit);
        if let Some(plan) = plan {
            for source in &plan.candidates {
                histories.entry(source.key).or_default().is_claimed = true;
            }
            self.last_round_id += 1;
            let id = RoundId(self.last_round_id);
            self.rounds.insert(id, Round::begin(id, plan, context));
            self.queues[lane as usize].push_scope(scope.key);
        } else if criteria.is_alone {
            // Even the whole reserve is too small for it.
            histories.entry(first.key).or_default().next_round_time = context.now + idle_delay;
            self.skip_requests([first.key].into_iter().filter(|_| lane == Lane::Settling), histories);
        } else if !is_at_excess_limit {
            if first.reason == Reason::Descriptor && context.store.has_client_at_publication_limit(scope.key)
            {
                let rounds = self.rounds.values_mut().filter(|round| round.get_plan().lane == Lane::Settling);
                rounds.for_each(|round| _ = round.cancel_slow_rewrite(context));
            }
            return false;
        }
        true
    }

    /// Returns false if the search must wait for memory, and `None` if the scope must be settled without it.
    fn begin_search(
        &mut self,
        mut plan: SearchPlan,
        criteria: Criteria,
        histories: &mut Histories,
        context: &mut Context,
    ) -> Option<bool> {
        let scope = plan.get_scope();
        if self.iterate_scopes(Lane::Settling).any(|other| other.key == scope.key) {
            return Some(true);
        }
        // A search that misses the segments of a round would establish a second copy of their pages.
        let history = histories.entry(plan.iterate_source_keys().next()?).or_default();
        if !plan.is_complete
            && context.now < *history.search_deadline.get_or_insert(context.now + MAX_SEARCH_WAIT)
        {
            return Some(true);
        }
        let (needed_bytes, available_bytes) =
            (plan.get_memory_bytes(), get_available_round_bytes(criteria, context));
        // Each search reads all fingerprints, so a partial one is worth the wait for the active rounds.
        if self.pace.claim_memory(needed_bytes, available_bytes, context)
            || needed_bytes > available_bytes && !criteria.is_alone
        {
            return Some(false);
        }
        let source_keys: Vec<_> = plan.iterate_source_keys().collect();
        let has_sources = plan.fit_into(available_bytes);
        for key in if has_sources { plan.iterate_source_keys().collect() } else { source_keys } {
            histories.entry(key).or_default().search_count += 1;
        }
        has_sources.then(|| {
            self.last_round_id += 1;
            let id = RoundId(self.last_round_id);
            self.searches.insert(id, Search::begin(id, plan, available_bytes, context));
            true
        })
    }

    fn skip_requests(&mut self, keys: impl IntoIterator<Item = SegmentKey>, histories: &mut Histories) {
        for key in keys {
            let bytes =
                histories.get_mut(&key).map_or(0, |history| std::mem::take(&mut history.requested_bytes));
            self.counters.requested_bytes -= bytes;
            self.counters.skipped_bytes += bytes;
        }
    }
}
