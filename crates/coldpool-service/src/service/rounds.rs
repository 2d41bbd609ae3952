//! Starts compaction rounds, surveys their holders, and ends them.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use coldpool_protocol::{RoundId, ServiceMessage};
use coldpool_segment::{DomainId, Effort, EncodingSet, SegmentId};

use super::Service;
use crate::client::ClientKey;
use crate::compaction::{
    Conditions, Phase, Purpose, Round, SegmentHistory, Selection, Source, select_sources,
};
use crate::segment_store::Segment;

const MAX_ROUNDS_PER_DOMAIN: usize = 4;
/// A client with more segments than this gets its smallest ones merged.
const CROWDED_SEGMENT_COUNT: usize = 168;
/// A round stops waiting for a holder that has been silent this long.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

impl Service {
    pub(super) fn start_rounds(&mut self) {
        if self.is_recovering() {
            return;
        }
        // The domains with most segments come first, because descriptors may be what is scarce.
        let mut domain_ids: Vec<_> = self.domains.keys().copied().collect();
        domain_ids.sort_by_key(|id| std::cmp::Reverse(self.domains[id].store.get_segments().len()));
        let is_service_crowded = self.get_spare_descriptor_count() < self.descriptor_limit / 3;
        let crowded_clients =
            self.clients.iter().filter(|(_, client)| client.segments.len() > CROWDED_SEGMENT_COUNT);
        let crowded_segments: HashSet<SegmentId> =
            crowded_clients.flat_map(|(_, client)| client.segments.iter().copied()).collect();
        let is_crowded = |segment: &Segment| {
            is_service_crowded
                || segment.file.as_ref().is_some_and(|file| crowded_segments.contains(&file.get_id()))
        };
        for domain_id in domain_ids {
            while self.has_round_slot(domain_id)
                && let Some(selection) = self.select_round(domain_id, &is_crowded)
            {
                self.begin_round(domain_id, selection);
            }
        }
        // With no round active, what is still requested is out of reach: paused holders, or no memory.
        if self.rounds.is_empty() {
            self.domains
                .values_mut()
                .flat_map(|domain| domain.store.iterate_segments_mut())
                .for_each(|segment| segment.history.is_requested = false);
        }
    }

    fn list_active_purposes(&self, domain_id: DomainId) -> Vec<Purpose> {
        self.rounds.values().filter(|round| round.domain_id == domain_id).map(|round| round.purpose).collect()
    }

    /// The last slots go only to domains without a round, so that no domain can lock out the others.
    fn has_round_slot(&self, domain_id: DomainId) -> bool {
        let limit = self.config.get_worker_count() + 1;
        match self.list_active_purposes(domain_id).len() {
            0 => self.rounds.len() < 2 * limit,
            round_count => round_count < MAX_ROUNDS_PER_DOMAIN && self.rounds.len() < limit,
        }
    }

    fn select_round(&self, domain_id: DomainId, is_crowded: &dyn Fn(&Segment) -> bool) -> Option<Selection> {
        let mut conditions = Conditions {
            now: Instant::now(),
            settle_after: self.config.settle_after,
            available_bytes: usize::MAX,
            max_segment_bytes: self.config.get_max_segment_bytes(),
            has_responsive_holders: &|segment| {
                segment.holders.iter().all(|key| self.clients[key].is_responsive())
            },
            is_crowded,
            active_purposes: self.list_active_purposes(domain_id),
        };
        // The budget is consulted only when there is something to do.
        let store = &self.domains[&domain_id].store;
        let unlimited = select_sources(store, &conditions)?;
        // Beyond its reserve, compaction borrows at most half of the free budget.
        let balance = self.get_budget_balance();
        conditions.available_bytes =
            self.get_unused_compaction_reserve().saturating_add_signed(balance.min(balance / 2));
        if unlimited.cost_bytes <= conditions.available_bytes {
            return Some(unlimited);
        }
        // Waiting for the active rounds yields one large round instead of several small ones.
        let has_enough = self.rounds.is_empty()
            || conditions.available_bytes >= self.config.get_compaction_reserve_bytes() / 2;
        select_sources(store, &conditions).filter(|_| has_enough)
    }

    fn begin_round(&mut self, domain_id: DomainId, Selection { purpose, segments, cost_bytes }: Selection) {
        let id = RoundId(self.allocate_key());
        let (mut sources, mut surveys) = (Vec::new(), HashMap::<ClientKey, Vec<SegmentId>>::new());
        let (mut planning_bytes, mut is_requested, mut is_sparse) = (purpose.get_fixed_bytes(), false, true);
        for segment_id in &segments {
            let segment = self
                .get_domain_mut(domain_id)
                .store
                .get_segment_mut(*segment_id)
                .expect("the segment was just selected");
            segment.history.begin_round();
            is_requested |= segment.history.is_requested;
            is_sparse &= segment.history.is_sparse;
            planning_bytes += purpose.get_planning_bytes(segment);
            segment.holders.iter().for_each(|holder| surveys.entry(*holder).or_default().push(*segment_id));
            let file = segment.file.clone().expect("a selected segment has a file");
            sources.push(Source {
                file,
                bitmaps: segment.holders.iter().map(|holder| (*holder, None)).collect(),
                targets: Vec::new(),
            });
        }
        let sessions = surveys.keys().filter_map(|holder| self.clients[holder].session.as_ref());
        let encodings = sessions
            .fold(EncodingSet::SUPPORTED, |encodings, session| encodings.intersect(session.encodings));
        // Settling leaves most workers idle, unless the operator waits for it or all its sources have garbage.
        let is_urgent = is_requested || is_sparse;
        let worker_count = self.config.get_worker_count();
        let (mut max_task_count, mut extra_bytes) = (worker_count, 0);
        if purpose == Purpose::Settle {
            let encoder_bytes = Effort::Dense.get_encoder_memory_bytes();
            let spare_bytes = self
                .get_unused_compaction_reserve()
                .saturating_add_signed(self.get_budget_balance())
                .saturating_sub(cost_bytes);
            let affordable_count = 1 + (spare_bytes + cost_bytes / 64) / encoder_bytes;
            max_task_count =
                (if is_urgent { worker_count } else { worker_count.div_ceil(4) }).min(affordable_count);
            planning_bytes += (max_task_count - 1) * encoder_bytes;
            extra_bytes = ((max_task_count - 1) * encoder_bytes).min(spare_bytes);
        }
        tracing::debug!(
            round = id.0,
            ?purpose,
            source_count = sources.len(),
            cost_bytes,
            "starting a compaction round"
        );
        let round = Round {
            domain_id,
            purpose,
            segments,
            sources,
            encodings,
            phase: Phase::Surveying,
            phase_time: Instant::now(),
            reserved_bytes: cost_bytes + extra_bytes,
            planning_bytes,
            live_bytes: 0,
            output_bytes: 0,
            outputs: Vec::new(),
            task_count: 0,
            max_task_count,
            is_cancelled: false,
        };
        self.rounds.insert(id, round);
        for (holder, segments) in surveys {
            self.send(holder, &ServiceMessage::Survey { round: id, segments });
        }
    }

    pub(super) fn record_live_pages(
        &mut self,
        holder: ClientKey,
        id: RoundId,
        segment: SegmentId,
        mut bitmap: Vec<u8>,
    ) {
        let round = self.rounds.get_mut(&id).filter(|round| matches!(round.phase, Phase::Surveying));
        if let Some(source) =
            round.and_then(|round| round.sources.iter_mut().find(|source| source.file.get_id() == segment))
            && let Some(entry) = source.bitmaps.get_mut(&holder)
        {
            bitmap.truncate(source.file.header.get_index_count().div_ceil(8));
            bitmap.shrink_to_fit();
            *entry = Some(bitmap);
        }
    }

    pub(super) fn advance_rounds(&mut self) {
        for id in self.rounds.keys().copied().collect::<Vec<_>>() {
            self.advance_round(id);
        }
    }

    pub(super) fn advance_round(&mut self, id: RoundId) {
        let round = &self.rounds[&id];
        let store = &self.domains[&round.domain_id].store;
        let histories =
            round.segments.iter().filter_map(|id| store.get_segment(*id)).map(|segment| &segment.history);
        let (page_count, dropped_count) = histories.fold((0, 0), |(pages, dropped), history| {
            (pages + history.page_count, dropped + history.get_dropped_count())
        });
        // Settling takes long, and must not keep new garbage waiting.
        let is_outdated = round.purpose == Purpose::Settle
            && !self.is_round_requested(id)
            && dropped_count * 4 > page_count;
        match round.phase {
            Phase::Relocating(_) => self.advance_relocation(id),
            Phase::Closing { .. } => self.advance_closing(id),
            _ if round.is_cancelled || is_outdated => {
                self.get_round_mut(id).is_cancelled = true;
                if self.rounds[&id].task_count == 0 {
                    if is_outdated {
                        self.return_sources(id, |history, _| history.end_round_postponed());
                    }
                    self.end_round(id);
                }
            }
            Phase::Surveying => self.advance_survey(id),
            _ => self.advance_rewrite(id),
        }
    }

    pub(super) fn is_round_requested(&self, id: RoundId) -> bool {
        let round = &self.rounds[&id];
        let store = &self.domains[&round.domain_id].store;
        round
            .segments
            .iter()
            .filter_map(|id| store.get_segment(*id))
            .any(|segment| segment.history.is_requested)
    }

    /// Whether a round that has waited since `since` should give up on the holder, which is then left alone.
    pub(super) fn check_silence(&mut self, holder: ClientKey, since: Instant, timeout: Duration) -> bool {
        let Some(session) = self.clients.get_mut(&holder).and_then(|client| client.session.as_mut()) else {
            return true;
        };
        let is_silent = session.last_message_time.max(since).elapsed() > timeout;
        session.is_unresponsive |= is_silent;
        is_silent
    }

    fn advance_survey(&mut self, id: RoundId) {
        let round = self.rounds.get_mut(&id).expect("the round exists");
        let since = round.phase_time;
        let mut pending_holders = HashSet::new();
        for source in &mut round.sources {
            let segment_id = source.file.get_id();
            source.bitmaps.retain(|holder, _| {
                self.clients.get(holder).is_some_and(|client| client.segments.contains(&segment_id))
            });
            pending_holders.extend(
                source.bitmaps.iter().filter(|(_, bitmap)| bitmap.is_none()).map(|(holder, _)| *holder),
            );
        }
        pending_holders.retain(|holder| !self.check_silence(*holder, since, SILENCE_TIMEOUT));
        if !pending_holders.is_empty() && since.elapsed() < SURVEY_TIMEOUT {
            return;
        }
        // Copying a segment that a silent holder keeps anyway would only add memory.
        let unanswered: Vec<_> =
            self.get_round_mut(id).sources.extract_if(.., |source| !source.is_surveyed()).collect();
        for source in unanswered {
            self.return_source(id, source.file.get_id(), |history, _| history.end_round_failed());
        }
        self.begin_rewrite(id);
    }

    /// Takes a segment out of the round. `update` also gets its number of holders.
    pub(super) fn return_source(
        &mut self,
        id: RoundId,
        segment_id: SegmentId,
        update: impl FnOnce(&mut SegmentHistory, usize),
    ) {
        let round = self.get_round_mut(id);
        round.segments.retain(|other| *other != segment_id);
        let domain_id = round.domain_id;
        if let Some(segment) = self.get_domain_mut(domain_id).store.get_segment_mut(segment_id) {
            update(&mut segment.history, segment.holders.len());
        }
    }

    /// Like [`Self::return_source`], for all remaining segments.
    pub(super) fn return_sources(&mut self, id: RoundId, update: impl Fn(&mut SegmentHistory, usize)) {
        for segment_id in std::mem::take(&mut self.get_round_mut(id).segments) {
            self.return_source(id, segment_id, &update);
        }
    }

    /// Gives back the round's segments, and closes those that no client holds any more.
    pub(super) fn end_round(&mut self, id: RoundId) {
        let is_requested = self.is_round_requested(id);
        let has_outputs = !self.rounds[&id].outputs.is_empty();
        self.return_sources(id, |history, _| {
            history.has_duplicates |= has_outputs;
            history.end_round_failed();
        });
        let round = self.get_round_mut(id);
        let source_bytes = round.sources.drain(..).map(|source| source.file.header.get_size()).sum();
        round.enter_phase(Phase::Closing { requested_bytes: if is_requested { source_bytes } else { 0 } });
        let domain_id = round.domain_id;
        for segment_id in std::mem::take(&mut round.outputs) {
            if let Some(segment) = self.get_domain_mut(domain_id).store.get_segment_mut(segment_id) {
                segment.history.is_in_round = false;
            }
        }
        for (file_domain_id, file) in self.take_unheld_files() {
            self.get_round_mut(id).task_count += 1;
            self.close_segment(file_domain_id, file, move |service| {
                service.get_round_mut(id).task_count -= 1;
                service.advance_closing(id);
            });
        }
        self.advance_closing(id);
    }

    /// A round is active until its sources are freed, so that the next one can use their memory.
    fn advance_closing(&mut self, id: RoundId) {
        if self.rounds[&id].task_count > 0 {
            return;
        }
        let round = self.rounds.remove(&id).expect("the round exists");
        tracing::debug!(
            round = id.0,
            output_bytes = round.output_bytes,
            is_cancelled = round.is_cancelled,
            "ending a compaction round"
        );
        self.compaction_counters.finished_round_count += 1;
        self.needs_rebalancing = true;
        self.uncharge_deleted_segments();
        self.start_rounds();
    }

    pub(super) fn get_round_mut(&mut self, id: RoundId) -> &mut Round {
        self.rounds.get_mut(&id).expect("a round outlives its tasks")
    }
}
