//! One round: query the holders, rewrite, reserve, relocate, close.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use coldpool_protocol::{RoundId, ServiceMessage};
use coldpool_segment::{CompressionProfile, EncodingSet, MAX_SEGMENT_PAGES, SegmentId};

use super::memory::{get_fixed_bytes, get_source_bytes};
use super::plan::Plan;
use super::relocation::{RESPONSE_TIMEOUT, Relocation};
use super::selection::{Lane, compute_bonus};
use crate::config::WORKER_BYTES;
use crate::core::budget::{Charge, Growth, OutputReservation, Resource};
use crate::core::registry::ScopeKey;
use crate::core::store::{MAX_SEGMENTS_FOR_SHARING, Origin};
use crate::core::{
    Action, ClientKey, Context, Rewrite, RewriteError, RewriteSource, SegmentInfo, SegmentKey, Time,
};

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

impl Outcome {
    /// Whether the round should have freed the segment, and has not.
    pub fn is_unfinished(self) -> bool {
        matches!(self, Self::PartlyRelocated | Self::Failed)
    }
}

enum Phase {
    /// Waiting for this many bitmaps from each holder, and for the files of a private scope.
    Querying(BTreeMap<ClientKey, usize>),
    /// The runtime has the sources.
    Rewriting,
    /// Waiting until the owner has validated the moves of other settling rounds.
    AwaitingOwner(ClientKey),
    /// Waiting until the outputs fit the owner's allowance.
    ReservingOutput(ClientKey),
    Relocating(Relocation),
    /// Waiting until the service has closed what it no longer needs, so that the next round can use the memory.
    Closing,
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
    output_reservation: Option<OutputReservation>,
    /// The sources whose live pages all have a new location, and their sizes.
    replaced_sources: Vec<(SegmentKey, usize)>,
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
        Self {
            id,
            phase,
            deadline: *now + RESPONSE_TIMEOUT,
            sources: keys.iter().copied().map(RewriteSource::new).collect(),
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
            output_reservation: None,
            replaced_sources: Vec::new(),
            plan,
        }
    }

    pub fn get_plan(&self) -> &Plan {
        &self.plan
    }

    pub fn get_deadline(&self) -> Option<Time> {
        match &self.phase {
            Phase::Querying(_) | Phase::ReservingOutput(_) => Some(self.deadline),
            Phase::Relocating(relocation) => Some(relocation.get_deadline()),
            Phase::Rewriting | Phase::AwaitingOwner(_) | Phase::Closing => None,
        }
    }

    /// The workers that it uses, or is about to.
    pub fn count_tasks(&self) -> usize {
        if matches!(self.phase, Phase::Querying(_) | Phase::Rewriting) { self.plan.task_count } else { 0 }
    }

    /// The dense records that it may still encode again.
    pub fn count_reserved_encodings(&self) -> usize {
        if self.count_tasks() > 0 { self.plan.max_reencoded_count } else { 0 }
    }

    pub fn is_reserving_output(&self) -> bool {
        matches!(self.phase, Phase::ReservingOutput(_))
    }

    /// [`Self::advance`] ends this wait.
    pub fn is_awaiting_owner(&self) -> bool {
        matches!(self.phase, Phase::AwaitingOwner(_))
    }

    pub fn is_using_owner(&self) -> bool {
        matches!(self.phase, Phase::ReservingOutput(_) | Phase::Relocating(_))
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

    /// Gives up a settling rewrite, which would keep its memory for long. Returns whether it has one.
    pub fn cancel_slow_rewrite(&mut self, context: &mut Context) -> bool {
        let is_slow = matches!(self.phase, Phase::Rewriting) && self.plan.lane == Lane::Settling;
        if is_slow && !std::mem::replace(&mut self.is_cancelled, true) {
            context.outbox.push_action(Action::CancelRewrite(self.id));
        }
        is_slow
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

    pub fn get_relocation(&mut self) -> Option<&mut Relocation> {
        if let Phase::Relocating(relocation) = &mut self.phase { Some(relocation) } else { None }
    }

    pub fn end_session(&mut self, holder: ClientKey, now: Time) {
        if let Phase::Querying(pending_counts) = &mut self.phase {
            pending_counts.remove(&holder);
        }
        if self.plan.scope.key == ScopeKey::Private(holder) {
            self.deadline = now;
        }
    }

    /// Returns whether the round has ended. [`Self::release`] must then follow.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        if let Phase::AwaitingOwner(owner) = self.phase {
            self.enter_phase(Phase::ReservingOutput(owner), context.now);
        }
        // Without its session, the owner can be granted nothing.
        let has_lost_owner = matches!(self.phase, Phase::ReservingOutput(owner) if context.registry.get_session(owner).is_none());
        let is_late = context.now >= self.deadline || has_lost_owner;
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
            let held_bytes = context.store.get_held_bytes(owner);
            let (kept_bytes, move_bytes) = (self.memory.get_amount(), self.get_move_bytes());
            context.budget.resize(&mut self.memory, move_bytes);
            self.output_reservation = context.budget.begin_output_reservation(
                owner,
                self.output_bytes,
                (held_bytes + self.output_bytes).saturating_sub(covered_bytes),
                &mut context.outbox,
            );
            match self.output_reservation {
                Some(_) => self.begin_relocation(context),
                None if is_late => self.begin_closing(context),
                None => context.budget.resize(&mut self.memory, kept_bytes),
            }
        }
        if let Phase::Relocating(relocation) = &mut self.phase
            && relocation.send_moves(&self.sources, context)
        {
            self.begin_closing(context);
        }
        let mut keys =
            self.plan.candidates.iter().map(|candidate| candidate.key).chain(self.outputs.iter().copied());
        matches!(self.phase, Phase::Closing) && !keys.any(|key| context.store.is_closing(key))
    }

    fn begin_rewrite(&mut self, context: &mut Context) {
        let (profile, mut sources) = (self.plan.get_profile(), Vec::new());
        let (mut planning_bytes, mut copy_bytes, mut page_count) = (
            get_fixed_bytes(profile, self.plan.task_count) + self.plan.extra_worker_count * WORKER_BYTES,
            0,
            0,
        );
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
        let has_capacity = |holder: ClientKey, count| {
            store.count_limited_holdings(holder) + count <= MAX_SEGMENTS_FOR_SHARING
        };
        for source in &mut sources {
            // A page that is indexed in a segment outside the round moves there without a copy. This also keeps a
            // holder that was paused during an earlier round from causing the same copies again.
            source.targets = store.find_copies(source.key, encodings);
            let mut is_usable_target = HashMap::new();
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
                target.take_if(|(key, _)| !*is_usable_target.entry(*key).or_insert_with(|| can_take(*key)));
            }
        }
        let output_count = page_count.div_ceil(MAX_SEGMENT_PAGES / 2) + 32;
        let count_sources =
            |holder| sources.iter().filter(|source| source.bitmaps.contains_key(holder)).count();
        let may_mix_holders = holders.iter().all(|holder| {
            store.count_limited_holdings(*holder) + output_count
                <= MAX_SEGMENTS_FOR_SHARING + count_sources(holder)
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
            max_reencoded_count: self.plan.max_reencoded_count,
            is_background: self.plan.lane == Lane::Settling,
            is_urgent: self.plan.lane == Lane::Collection
                && !budget.can_afford_larger_records(self.plan.scope.domain),
            may_deduplicate,
            max_growth_bytes: self.growth.as_ref().map(Growth::get_limit_bytes),
            first_key: self.first_output_key,
            max_output_count,
            max_output_bytes,
            max_segment_bytes: self.plan.max_segment_bytes,
            max_task_count: self.plan.task_count,
            task_page_count: self.plan.task_page_count,
            extra_worker_count: self.plan.extra_worker_count,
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
                Err(RewriteError::Failed(_)) if self.is_cancelled => Outcome::Postponed,
                Err(RewriteError::Damaged(key) | RewriteError::MissingBase(key)) if *key != source.key => {
                    Outcome::Postponed
                }
                Err(_) => Outcome::Failed,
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
            context.store.mark_corrupt(key);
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
        if let (Err(RewriteError::Failed(error)), false) = (&outputs, self.is_cancelled) {
            context.log(scope.domain, format_args!("a compaction round has ended early: {error}"));
        }
        let creation_time = self.compute_mean_creation_time(context);
        for (key, info) in (self.first_output_key.0..).map(SegmentKey).zip(outputs.unwrap_or_default()) {
            self.output_bytes += context.store.insert_segment(
                key,
                scope,
                info,
                Origin::Compaction,
                creation_time,
                &mut context.budget,
            );
            context.store.pin_segment(key);
            self.pinned_keys.insert(key);
            self.outputs.push(key);
        }
        // Other rounds must not take the memory with which the owner's allowance is about to be extended.
        let spare_bytes = self.memory.get_amount().saturating_sub(self.output_bytes + self.get_move_bytes());
        let kept_bytes = if scope.is_owned { spare_bytes.min(self.output_bytes) } else { 0 };
        let bytes = self.get_move_bytes() + kept_bytes;
        context.budget.resize(&mut self.memory, bytes);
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
                let phase = match self.plan.lane {
                    Lane::Collection => Phase::ReservingOutput(owner),
                    Lane::Settling => Phase::AwaitingOwner(owner),
                };
                self.enter_phase(phase, context.now);
            }
            _ => {
                self.reservation =
                    Some(context.budget.charge(scope.domain, Resource::Borrowed, self.output_bytes));
                self.begin_relocation(context);
            }
        }
        self.output_bytes
    }

    /// The outputs keep the age of their pages, or a VM whose segments are copied often would never be settled.
    fn compute_mean_creation_time(&self, context: &Context) -> Time {
        let segments = self.sources.iter().filter_map(|source| context.store.get_segment(source.key));
        let total_bytes: usize = segments.clone().map(|segment| segment.size).sum();
        segments
            .map(|segment| segment.creation_time.mul_f64(segment.size as f64 / total_bytes.max(1) as f64))
            .sum()
    }

    fn get_move_bytes(&self) -> usize {
        self.sources.iter().map(RewriteSource::get_memory_bytes).sum()
    }

    pub fn get_outputs(&self) -> &[SegmentKey] {
        &self.outputs
    }

    fn begin_relocation(&mut self, context: &Context) {
        let is_deferrable = self.plan.lane == Lane::Settling;
        self.phase = Phase::Relocating(Relocation::new(self.id, &self.sources, is_deferrable, context));
    }

    fn begin_closing(&mut self, context: &mut Context) {
        let withheld_keys = match std::mem::replace(&mut self.phase, Phase::Closing) {
            Phase::Relocating(relocation) => relocation.into_withheld_keys(),
            _ => None,
        };
        let (is_complete, withheld_keys) = (withheld_keys.is_some(), withheld_keys.unwrap_or_default());
        let has_progress = self.outputs.iter().any(|key| is_held(*key, context));
        for source in std::mem::take(&mut self.sources) {
            context.store.record_garbage(source.key, usize::MAX, true);
            let lacks_moves =
                |holder| withheld_keys.contains(&source.key) || !source.bitmaps.contains_key(holder);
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
    }

    pub fn release(self, context: &mut Context) {
        let paid_bytes = self.growth.as_ref().map_or(0, Growth::get_paid_bytes);
        context.budget.release([self.memory, self.descriptors]);
        if let Some(mut growth) = self.growth {
            context.budget.limit_growth(&mut growth, 0);
        }
        if let Some(output_reservation) = self.output_reservation {
            if let ScopeKey::Private(owner) = self.plan.scope.key {
                context.budget.set_owned_segment_bytes(owner, context.store.get_held_bytes(owner));
            }
            context.budget.end_output_reservation(output_reservation);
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
