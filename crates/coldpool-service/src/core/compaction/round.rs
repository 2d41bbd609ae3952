//! One round: query the holders, rewrite, reserve, relocate, close.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use coldpool_protocol::{MAX_RELOCATION_MOVES, RoundId, ServiceMessage};
use coldpool_segment::{CompressionProfile, EncodingSet, MAX_SEGMENT_PAGES, PageIndex, SegmentId};

use super::score::Tolerance;
use super::selection::{Candidate, Reason, compute_bonus};
use crate::core::budget::{Charge, Growth, OutputReservation, Resource};
use crate::core::publication::build_references;
use crate::core::registry::{Scope, ScopeKey};
use crate::core::store::{MAX_DELIVERED_SEGMENTS, MAX_SEGMENTS_FOR_SHARING, Origin, Segment};
use crate::core::{
    Action, ClientKey, Context, Rewrite, RewriteError, RewriteSource, SegmentInfo, SegmentKey, Time,
};

/// A round gives up on the holders that it waits for once none of them has made progress for this long.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
/// What a holder gains by reading one message, so that a slow one cannot keep the round for minutes.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a segment leaves its round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// It has too little garbage, or is one of the outputs.
    Kept,
    /// It was left out for reasons that are not its own.
    Postponed,
    NoSizeGain,
    /// Every holder has been offered its moves. If it still exists, one has declined or is about to release it.
    Relocated,
    /// A holder has not been offered all of its moves: it came after the query, or could take no more segments.
    PartlyRelocated,
    Failed,
}

/// How far one holder has been told of its moves.
#[derive(Default)]
struct Cursor {
    source_index: usize,
    page_index: usize,
    /// It has yet to read its last message, or to answer `EndRelocation`.
    is_waiting: bool,
}

enum Phase {
    /// Waiting for this many bitmaps from each holder, and for the files of a private scope.
    Querying(BTreeMap<ClientKey, usize>),
    /// The runtime has the sources.
    Rewriting,
    /// Waiting until the outputs fit the owner's allowance.
    ReservingOutput(ClientKey),
    Relocating {
        cursors: BTreeMap<ClientKey, Cursor>,
        ready_holders: BTreeSet<ClientKey>,
    },
    /// Waiting until the service has closed what it no longer needs, so that the next round can use the memory.
    Closing,
}

/// What a round may use.
pub struct Plan {
    pub scope: Scope,
    pub candidates: Vec<Candidate>,
    /// What the candidates together may keep.
    pub tolerance: Tolerance,
    pub memory_bytes: usize,
    pub task_count: usize,
    pub max_segment_bytes: usize,
}

impl Plan {
    pub fn get_profile(&self) -> CompressionProfile {
        self.candidates[0].profile
    }

    pub fn is_background_work(&self) -> bool {
        self.candidates.iter().all(|candidate| candidate.reason == Reason::Age)
    }
}

/// Memory of a round without any source. A worker's own allowance covers only the fast encoder.
pub fn get_fixed_bytes(profile: CompressionProfile, task_count: usize) -> usize {
    (256 << 10)
        + if profile == CompressionProfile::Dense {
            task_count * profile.get_encoder_memory_bytes()
        } else {
            0
        }
}

/// Memory for the holders' bitmaps and the layout of one source, and for the service's copy of an owned one.
pub fn get_source_bytes(segment: &Segment, candidate: &Candidate) -> usize {
    let page_count = segment.content.map_or(candidate.page_count, |content| content.index_count);
    page_count * if candidate.profile == CompressionProfile::Dense { 280 } else { 120 }
        + (page_count / 8 + 64) * segment.holders.len()
        + if segment.scope.is_owned { segment.size } else { 0 }
}

pub struct Round {
    id: RoundId,
    plan: Plan,
    phase: Phase,
    deadline: Time,
    sources: Vec<RewriteSource>,
    source_indexes: HashMap<SegmentId, usize>,
    first_output_key: SegmentKey,
    outputs: Vec<SegmentKey>,
    output_bytes: usize,
    pinned_keys: BTreeSet<SegmentKey>,
    /// The segments that have left the round since the last call of [`Self::take_outcomes`].
    outcomes: Vec<(SegmentKey, Outcome)>,
    is_cancelled: bool,
    memory: Charge,
    descriptors: Charge,
    growth: Option<Growth>,
    /// Covers the outputs of a scope without an owner.
    reservation: Option<Charge>,
    loan: Option<OutputReservation>,
    /// The sources whose live pages all have a new location, and their sizes.
    replaced_sources: Vec<(SegmentKey, usize)>,
    /// The sources with a move whose target could not be sent to its holder.
    withheld_keys: BTreeSet<SegmentKey>,
}

impl Round {
    pub fn begin(id: RoundId, plan: Plan, context: &mut Context) -> Self {
        let Context { store, budget, outbox, registry, now, .. } = context;
        let keys: Vec<_> = plan.candidates.iter().map(|candidate| candidate.key).collect();
        let (mut queries, mut source_indexes) = (BTreeMap::<_, Vec<_>>::new(), HashMap::new());
        for (index, key) in keys.iter().enumerate() {
            store.pin_segment(*key);
            store.reset_garbage(*key);
            let segment = store.get_segment(*key).expect("the segment was just selected");
            source_indexes.insert(segment.id, index);
            segment.holders.iter().for_each(|holder| queries.entry(*holder).or_default().push(segment.id));
        }
        if let ScopeKey::Private(owner) = plan.scope.key
            && let Some(session) = registry.get_session(owner)
        {
            store.queue_fetch(owner, session.connection, keys.clone(), *now);
        }
        let phase = Phase::Querying(queries.iter().map(|(holder, ids)| (*holder, ids.len())).collect());
        queries.into_iter().for_each(|(holder, segments)| {
            outbox.send(holder, ServiceMessage::LivenessQuery { round: id, segments })
        });
        let build_source = |key: &SegmentKey| RewriteSource {
            key: *key,
            bitmaps: BTreeMap::new(),
            targets: Vec::new(),
            bonus_bytes: 0,
            dead_bytes: 0,
            is_chosen: false,
        };
        Self {
            id,
            phase,
            deadline: *now + RESPONSE_TIMEOUT,
            sources: keys.iter().map(build_source).collect(),
            source_indexes,
            first_output_key: SegmentKey(0),
            outputs: Vec::new(),
            output_bytes: 0,
            pinned_keys: keys.into_iter().collect(),
            outcomes: Vec::new(),
            is_cancelled: false,
            memory: budget.charge(plan.scope.domain, Resource::Working, plan.memory_bytes),
            descriptors: budget.charge(plan.scope.domain, Resource::Descriptors, 0),
            growth: None,
            reservation: None,
            loan: None,
            replaced_sources: Vec::new(),
            withheld_keys: BTreeSet::new(),
            plan,
        }
    }

    pub fn get_plan(&self) -> &Plan {
        &self.plan
    }

    pub fn get_deadline(&self) -> Option<Time> {
        Some(self.deadline).filter(|_| !matches!(self.phase, Phase::Rewriting | Phase::Closing))
    }

    pub fn is_reserving_output(&self) -> bool {
        matches!(self.phase, Phase::ReservingOutput(_))
    }

    pub fn take_outcomes(&mut self) -> Vec<(SegmentKey, Outcome)> {
        std::mem::take(&mut self.outcomes)
    }

    fn enter_phase(&mut self, phase: Phase, now: Time) {
        (self.phase, self.deadline) = (phase, now + RESPONSE_TIMEOUT);
    }

    fn unpin_segment(&mut self, key: SegmentKey, context: &mut Context) {
        if self.pinned_keys.remove(&key) {
            context.store.unpin_segment(key);
        }
    }

    fn return_source(&mut self, key: SegmentKey, outcome: Outcome, dead_bytes: usize, context: &mut Context) {
        self.unpin_segment(key, context);
        context.store.record_garbage(key, dead_bytes, false);
        self.outcomes.push((key, outcome));
    }

    /// Gives up a dense rewrite, which would keep its memory for long.
    pub fn cancel_slow_rewrite(&mut self, context: &mut Context) {
        let is_slow =
            matches!(self.phase, Phase::Rewriting) && self.plan.get_profile() == CompressionProfile::Dense;
        if is_slow && !std::mem::replace(&mut self.is_cancelled, true) {
            context.outbox.push_action(Action::CancelRewrite(self.id));
        }
    }

    pub fn record_live_pages(
        &mut self,
        holder: ClientKey,
        id: SegmentId,
        mut bitmap: Vec<u8>,
        context: &Context,
    ) {
        let (Phase::Querying(pending_counts), Some(index)) = (&mut self.phase, self.source_indexes.get(&id))
        else {
            return;
        };
        let (Some(pending_count), source) = (pending_counts.get_mut(&holder), &mut self.sources[*index])
        else {
            return;
        };
        let content = context.store.get_segment(source.key).and_then(|segment| segment.content);
        bitmap.truncate(content.map_or(MAX_SEGMENT_PAGES, |content| content.index_count).div_ceil(8));
        bitmap.shrink_to_fit();
        if source.bitmaps.insert(holder, bitmap).is_none() {
            *pending_count -= 1;
            if *pending_count == 0 {
                pending_counts.remove(&holder);
                self.deadline = context.now + RESPONSE_TIMEOUT;
            }
        }
    }

    pub fn record_read_output(&mut self, holder: ClientKey, now: Time) {
        if let Phase::Relocating { cursors, ready_holders } = &mut self.phase
            && cursors
                .get(&holder)
                .is_some_and(|cursor| cursor.is_waiting && cursor.source_index <= self.sources.len())
        {
            ready_holders.insert(holder);
            self.deadline = (self.deadline + MESSAGE_TIMEOUT).min(now + RESPONSE_TIMEOUT);
        }
    }

    /// The holder has finished its relocation, or its connection has ended.
    pub fn remove_holder(&mut self, holder: ClientKey, has_disconnected: bool, now: Time) {
        match &mut self.phase {
            Phase::Querying(pending_counts) if has_disconnected => drop(pending_counts.remove(&holder)),
            Phase::Relocating { cursors, .. } if cursors.contains_key(&holder) => {
                cursors.remove(&holder);
                self.deadline = now + RESPONSE_TIMEOUT;
            }
            _ => {}
        }
        if has_disconnected && self.plan.scope.key == ScopeKey::Private(holder) {
            self.deadline = now;
        }
    }

    /// Returns whether the round has ended. [`Self::release`] must then follow.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        let is_late = context.now >= self.deadline;
        if let Phase::Querying(pending_counts) = &self.phase {
            let is_awaited = |source: &RewriteSource| {
                context
                    .store
                    .get_segment(source.key)
                    .is_some_and(|segment| !segment.is_usable() && !segment.holders.is_empty())
            };
            if is_late
                || pending_counts.is_empty()
                    && !(self.plan.scope.is_private() && self.sources.iter().any(is_awaited))
            {
                pending_counts.keys().for_each(|holder| context.registry.set_responsive(*holder, false));
                self.begin_rewrite(context);
            }
        } else if let Phase::ReservingOutput(owner) = self.phase {
            let covered_bytes = self.replaced_sources.iter().map(|(_, size)| size).sum::<usize>()
                + self.growth.as_ref().map_or(0, Growth::get_paid_bytes);
            let held_bytes = context.store.sum_held_bytes(owner);
            self.loan = context.budget.begin_output_reservation(
                owner,
                self.output_bytes,
                (held_bytes + self.output_bytes).saturating_sub(covered_bytes),
                &mut context.outbox,
            );
            match self.loan {
                Some(_) => self.begin_relocation(context),
                None if is_late => self.begin_closing(context),
                None => {}
            }
        }
        self.advance_relocation(context);
        let mut keys =
            self.plan.candidates.iter().map(|candidate| candidate.key).chain(self.outputs.iter().copied());
        matches!(self.phase, Phase::Closing) && !keys.any(|key| context.store.is_closing(key))
    }

    fn begin_rewrite(&mut self, context: &mut Context) {
        let (profile, mut sources) = (self.plan.get_profile(), Vec::new());
        let (mut planning_bytes, mut copy_bytes, mut page_count) =
            (get_fixed_bytes(profile, self.plan.task_count), 0, 0);
        for (mut source, candidate) in
            std::mem::take(&mut self.sources).into_iter().zip(self.plan.candidates.clone())
        {
            let segment = context.store.get_segment(source.key).expect("a pinned segment exists");
            source.bitmaps.retain(|holder, _| segment.holders.contains(holder));
            // A client that became a holder after the query keeps the source, and moves without a copy later.
            let is_unresponsive = |holder: &ClientKey| {
                !source.bitmaps.contains_key(holder) && !context.registry.is_responsive(*holder)
            };
            let is_recompressed = segment.content.is_some_and(|content| content.is_recompressed);
            // Its memory was planned from its size, but a reference to a base takes only a few bytes.
            let is_underestimated = !candidate.is_content_known
                && segment.content.is_some_and(|content| content.index_count > candidate.page_count);
            if !segment.is_usable()
                || source.bitmaps.is_empty()
                || segment.holders.iter().any(is_unresponsive)
            {
                self.return_source(source.key, Outcome::Failed, usize::MAX, context);
            } else if is_recompressed && profile == CompressionProfile::Fast && !candidate.is_content_known
                || is_underestimated
                || context.bases.is_awaiting_verification(&segment.base_ids)
            {
                self.return_source(source.key, Outcome::Postponed, usize::MAX, context);
            } else {
                source.bonus_bytes = compute_bonus(segment, profile, candidate.reason, context);
                planning_bytes += get_source_bytes(segment, &candidate);
                copy_bytes += if segment.scope.is_owned { segment.size } else { 0 };
                page_count += candidate.page_count;
                sources.push(source);
            }
        }
        if sources.is_empty() {
            return self.begin_closing(context);
        }
        let may_deduplicate = !self.plan.candidates[0].has_rejected_moves;
        let holders: BTreeSet<_> = sources.iter().flat_map(|source| source.bitmaps.keys().copied()).collect();
        let mut bases = if may_deduplicate { context.list_bases(self.plan.scope.domain) } else { Vec::new() };
        holders.iter().for_each(|holder| context.bases.limit_new_copies(*holder, &mut bases));
        let Context { store, registry, budget, .. } = context;
        let is_obsolete = |key| store.get_segment(key).is_some_and(|segment| segment.is_obsolete);
        let may_grow = !may_deduplicate || sources.iter().any(|source| is_obsolete(source.key));
        let sessions = holders.iter().filter_map(|holder| registry.get_session(*holder));
        let encodings = sessions
            .fold(EncodingSet::SUPPORTED, |encodings, session| encodings.intersect(session.encodings));
        let has_capacity =
            |holder: ClientKey, count| store.count_holdings(holder) + count <= MAX_SEGMENTS_FOR_SHARING;
        for source in &mut sources {
            // A page that is indexed in a segment outside the round moves there without a copy. This also keeps a
            // holder that was paused during an earlier round from causing the same copies again.
            source.targets = store.find_copies(source.key, encodings);
            let mut verdicts = HashMap::new();
            let can_take = |key| {
                may_deduplicate
                    && !self.pinned_keys.contains(&key)
                    && !is_obsolete(key)
                    && source
                        .bitmaps
                        .keys()
                        .all(|holder| has_capacity(*holder, 32) || store.is_holder(*holder, key))
            };
            for target in &mut source.targets {
                target.take_if(|(key, _)| !*verdicts.entry(*key).or_insert_with(|| can_take(*key)));
            }
        }
        let output_count = page_count.div_ceil(MAX_SEGMENT_PAGES / 2) + 32;
        let count_sources =
            |holder| sources.iter().filter(|source| source.bitmaps.contains_key(holder)).count();
        let may_mix_holders = holders.iter().all(|holder| {
            store.count_holdings(*holder) + output_count <= MAX_SEGMENTS_FOR_SHARING + count_sources(holder)
        });
        // The store charges the copies of owned sources now that they are open.
        let max_output_bytes = self.plan.memory_bytes.saturating_sub(planning_bytes);
        budget.resize(&mut self.memory, self.plan.memory_bytes.saturating_sub(copy_bytes));
        let owner = match self.plan.scope.key {
            ScopeKey::Private(owner) if self.plan.scope.is_owned => Some(owner),
            _ => None,
        };
        self.growth =
            may_grow.then(|| budget.reserve_growth(self.plan.scope.domain, owner, max_output_bytes));
        let needed_count =
            2 * (max_output_bytes / self.plan.max_segment_bytes + page_count / (MAX_SEGMENT_PAGES / 4) + 1);
        let max_output_count = needed_count.min(budget.get_free_descriptor_count());
        budget.resize(&mut self.descriptors, max_output_count);
        self.first_output_key = store.allocate_keys(max_output_count);
        context.outbox.push_action(Action::Rewrite(Box::new(Rewrite {
            round: self.id,
            sources,
            tolerance: self.plan.tolerance,
            identity: self.plan.scope.identity,
            profile,
            encodings,
            bases,
            may_deduplicate,
            max_growth_bytes: self.growth.as_ref().map(Growth::get_limit_bytes),
            first_key: self.first_output_key,
            max_output_count,
            max_output_bytes,
            max_segment_bytes: self.plan.max_segment_bytes,
            max_task_count: self.plan.task_count,
            should_group_by_holder: profile == CompressionProfile::Dense
                || self.plan.candidates.iter().any(|candidate| candidate.reason == Reason::Descriptor),
            may_mix_holders,
        })));
        self.phase = Phase::Rewriting;
    }

    /// Returns the bytes that were written.
    pub fn finish_rewrite(
        &mut self,
        sources: Vec<RewriteSource>,
        outputs: Result<Vec<SegmentInfo>, RewriteError>,
        context: &mut Context,
    ) -> usize {
        for source in sources {
            let size = context.store.get_segment(source.key).map_or(0, |segment| segment.size);
            let outcome = match &outputs {
                // It was worth rewriting, but did not fit.
                _ if !source.is_chosen && source.bonus_bytes + 2 * source.dead_bytes >= size => {
                    Outcome::Postponed
                }
                _ if !source.is_chosen => Outcome::Kept,
                Err(RewriteError::NoSizeGain) => Outcome::NoSizeGain,
                Err(RewriteError::Damaged(key) | RewriteError::MissingBase(key)) if *key != source.key => {
                    Outcome::Postponed
                }
                Err(RewriteError::Damaged(_) | RewriteError::MissingBase(_) | RewriteError::Failed(_)) => {
                    Outcome::Failed
                }
                Ok(_) => {
                    let is_replaced = self.growth.is_none()
                        || (source.bitmaps.keys().flat_map(|holder| source.iterate_references(*holder, 0)))
                            .all(|page| source.targets[page].is_some());
                    self.replaced_sources.extend(is_replaced.then_some((source.key, size)));
                    self.sources.push(source);
                    continue;
                }
            };
            self.return_source(source.key, outcome, source.dead_bytes, context);
        }
        let scope = self.plan.scope;
        if let Err(RewriteError::Damaged(key)) = outputs {
            context
                .log(scope.domain, "compaction has found a corrupt segment, which is no longer handed out");
            context.store.mark_corrupt(key, &mut context.budget);
            let holder = context.store.get_segment(key).and_then(|segment| segment.holders.first());
            holder.into_iter().for_each(|holder| {
                context.bases.verify_held_copies(*holder, context.now, &mut context.outbox)
            });
        }
        if let Err(RewriteError::MissingBase(_)) = outputs {
            context.log(
                scope.domain,
                "a compaction round has ended early: a base of its segments is not verified",
            );
        }
        if let Err(RewriteError::Failed(error)) = &outputs {
            context.log(scope.domain, format_args!("a compaction round has ended early: {error}"));
        }
        for (key, info) in (self.first_output_key.0..).map(SegmentKey).zip(outputs.unwrap_or_default()) {
            self.output_bytes += context.store.insert_segment(
                key,
                scope,
                info,
                Origin::Compaction,
                context.now,
                &mut context.budget,
            );
            context.store.pin_segment(key);
            self.pinned_keys.insert(key);
            self.outputs.push(key);
        }
        let get_bytes = |source: &RewriteSource| {
            size_of_val(&source.targets[..]) + source.bitmaps.values().map(Vec::len).sum::<usize>()
        };
        context.budget.resize(&mut self.memory, self.sources.iter().map(get_bytes).sum());
        context.budget.resize(&mut self.descriptors, 0);
        if let Some(growth) = &mut self.growth {
            context.budget.limit_growth(growth, self.output_bytes);
        }
        match scope.key {
            ScopeKey::Private(owner) if scope.is_owned && !self.sources.is_empty() => {
                // The owner must be able to free its sources, and their memory pays for the reservation.
                self.sources
                    .iter()
                    .map(|source| source.key)
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|key| self.unpin_segment(key, context));
                self.enter_phase(Phase::ReservingOutput(owner), context.now);
            }
            _ => {
                self.reservation =
                    Some(context.budget.charge(scope.domain, Resource::Borrowed, self.output_bytes));
                self.begin_relocation(context);
            }
        }
        self.output_bytes
    }

    pub fn get_outputs(&self) -> &[SegmentKey] {
        &self.outputs
    }

    fn begin_relocation(&mut self, context: &Context) {
        let holders = self.sources.iter().flat_map(|source| source.bitmaps.keys().copied());
        let ready_holders: BTreeSet<_> =
            holders.filter(|holder| context.registry.get_session(*holder).is_some()).collect();
        let cursors = ready_holders.iter().map(|holder| (*holder, Cursor::default())).collect();
        self.enter_phase(Phase::Relocating { cursors, ready_holders }, context.now);
    }

    /// Each holder gets one message at a time, so a slow one costs no memory.
    fn advance_relocation(&mut self, context: &mut Context) {
        let Phase::Relocating { cursors, ready_holders } = &mut self.phase else { return };
        while let Some(holder) = ready_holders.pop_first() {
            let Some(cursor) = cursors.get_mut(&holder) else { continue };
            cursor.is_waiting = false;
            while !cursor.is_waiting {
                match self.sources.get(cursor.source_index) {
                    Some(source) => send_next_moves(source, holder, cursor, &mut self.withheld_keys, context),
                    None => {
                        (cursor.source_index, cursor.is_waiting) = (cursor.source_index + 1, true);
                        context.outbox.send(holder, ServiceMessage::EndRelocation { round: self.id });
                    }
                }
            }
        }
        if cursors.is_empty() || context.now >= self.deadline {
            for (holder, cursor) in cursors {
                context.registry.set_responsive(*holder, false);
                if cursor.source_index <= self.sources.len() {
                    context.outbox.send(*holder, ServiceMessage::EndRelocation { round: self.id });
                }
            }
            self.begin_closing(context);
        }
    }

    fn begin_closing(&mut self, context: &mut Context) {
        let is_complete = matches!(&self.phase, Phase::Relocating { cursors, .. } if cursors.is_empty());
        let has_progress = self.outputs.iter().any(|key| is_held(*key, context));
        for source in std::mem::take(&mut self.sources) {
            context.store.record_garbage(source.key, usize::MAX, true);
            let lacks_moves =
                |holder| self.withheld_keys.contains(&source.key) || !source.bitmaps.contains_key(holder);
            let segment = context.store.get_segment(source.key);
            let is_partial = segment.is_some_and(|segment| segment.holders.iter().any(lacks_moves));
            let outcome = match self.replaced_sources.iter().any(|(key, _)| *key == source.key) {
                true if is_complete && is_partial => Outcome::PartlyRelocated,
                true if is_complete => Outcome::Relocated,
                false if is_complete && has_progress => Outcome::Postponed,
                _ => Outcome::Failed,
            };
            self.outcomes.push((source.key, outcome));
        }
        self.outcomes.extend(self.outputs.iter().map(|key| (*key, Outcome::Kept)));
        std::mem::take(&mut self.pinned_keys).into_iter().for_each(|key| context.store.unpin_segment(key));
        context.store.release_segments(&mut context.budget, &mut context.outbox);
        self.phase = Phase::Closing;
    }

    pub fn release(self, context: &mut Context) {
        let paid_bytes = self.growth.as_ref().map_or(0, Growth::get_paid_bytes);
        context.budget.release([self.memory, self.descriptors]);
        if let Some(mut growth) = self.growth {
            context.budget.limit_growth(&mut growth, 0);
        }
        if let Some(loan) = self.loan {
            if let ScopeKey::Private(owner) = self.plan.scope.key {
                context.budget.set_owned_segment_bytes(owner, context.store.sum_held_bytes(owner));
            }
            context.budget.end_output_reservation(loan);
        }
        if let Some(reservation) = self.reservation {
            // A holder that has not moved keeps the source beside the outputs.
            let freed_sources = self.replaced_sources.iter().filter(|(key, _)| !is_held(*key, context));
            let outputs = self.outputs.iter().filter_map(|key| context.store.get_segment(*key));
            let retained_bytes = (outputs.map(|segment| segment.size).sum::<usize>())
                .saturating_sub(freed_sources.map(|(_, size)| size).sum::<usize>() + paid_bytes);
            context.budget.release_borrowed_memory(reservation, retained_bytes);
        }
    }
}

fn is_held(key: SegmentKey, context: &Context) -> bool {
    context.store.get_segment(key).is_some_and(|segment| !segment.holders.is_empty())
}

/// Sends the holder its next moves out of `source`, or advances `cursor` to the next source.
fn send_next_moves(
    source: &RewriteSource,
    holder: ClientKey,
    cursor: &mut Cursor,
    withheld_keys: &mut BTreeSet<SegmentKey>,
    context: &mut Context,
) {
    let Context { store, registry, budget, .. } = context;
    let Some(source_id) = store
        .get_segment(source.key)
        .filter(|segment| segment.holders.contains(&holder))
        .map(|segment| segment.id)
    else {
        return *cursor = Cursor { source_index: cursor.source_index + 1, ..Cursor::default() };
    };
    let (transmission_capacity, held_count) =
        (registry.get_transmission_capacity(holder, budget), store.count_holdings(holder));
    let (mut is_deliverable, mut new_count, mut moves, mut next_page) = (HashMap::new(), 0, Vec::new(), None);
    for page in source.iterate_references(holder, cursor.page_index) {
        let Some(target @ (key, _)) = source.targets[page] else { continue };
        let is_new = !is_deliverable.contains_key(&key) && !store.is_holder(holder, key);
        if moves.len() == MAX_RELOCATION_MOVES || is_new && new_count == transmission_capacity {
            next_page = Some(page);
            break;
        }
        let can_send = || {
            held_count + new_count < MAX_DELIVERED_SEGMENTS
                && store.get_segment(key).is_some_and(Segment::is_usable)
        };
        if *is_deliverable.entry(key).or_insert_with(|| !is_new || can_send()) {
            new_count += usize::from(is_new);
            moves.push((PageIndex::from_usize(page), target));
        } else {
            withheld_keys.insert(source.key);
        }
    }
    // At its descriptor limit, the holder has unread ones, and reading them causes an event.
    let is_waiting = next_page.is_some() || !moves.is_empty();
    let source_index = cursor.source_index + usize::from(next_page.is_none());
    *cursor = Cursor { source_index, page_index: next_page.unwrap_or(0), is_waiting };
    let (keys, references) = build_references(moves.iter().map(|(_, target)| *target));
    if !moves.is_empty()
        && let Ok(segments) = context.deliver_segments(holder, &keys)
    {
        let moves = moves.into_iter().map(|(page, _)| page).zip(references).collect();
        context.outbox.send(holder, ServiceMessage::Relocate { source: source_id, segments, moves });
    }
}
