//! One search for the duplicates of an isolated VM: read the fingerprints, compare them, relocate.
//!
//! The service has no index of a private scope. It borrows the files for a moment instead, a few at a time, and
//! offers the VM to move each later copy of a page to the first. That copies nothing, and leaves garbage for the
//! rounds. A search claims no segment, so it never delays a merge.

use std::collections::VecDeque;
use std::time::Duration;

use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_protocol::RoundId;
use coldpool_segment::Fingerprint;

use super::duplicates::{DuplicateSearch, SOURCE_BYTES_PER_PAGE, SearchedSegment};
use super::relocation::{RESPONSE_TIMEOUT, Relocation};
use super::selection::History;
use super::{Histories, SLOW_HOLDER_DELAY};
use crate::core::budget::{Charge, Resource};
use crate::core::registry::{Scope, ScopeKey};
use crate::core::store::Segment;
use crate::core::{Action, ClientKey, Context, RewriteSource, SegmentKey, Time};

/// A search reads all of the VM's fingerprints, so it waits until this fraction of its pages is new. The divisor is
/// higher before a settling round, which would encode the duplicates.
const NEW_PAGE_DIVISOR: usize = 8;
const SETTLING_NEW_PAGE_DIVISOR: usize = 64;
/// Without a settling round to come, a search needs this many new pages, and waits this long after the last of them.
const MIN_NEW_PAGES: usize = 4096;
const QUIET_DURATION: Duration = Duration::from_secs(2);
/// A segment is left with its duplicates after this many incomplete searches.
const MAX_SEARCH_ATTEMPTS: u32 = 2;

#[derive(Clone, Copy)]
struct Member {
    key: SegmentKey,
    is_source: bool,
    size: usize,
    /// An estimate, if the service has yet to see the file.
    page_count: usize,
}

impl Member {
    fn get_table_bytes(self) -> usize {
        self.page_count * if self.is_source { SOURCE_BYTES_PER_PAGE } else { size_of::<Fingerprint>() }
    }
}

pub struct SearchPlan {
    scope: Scope,
    holder: ClientKey,
    /// In the order of [`DuplicateSearch::segments`].
    members: Vec<Member>,
    /// It has every segment that is no source.
    pub is_complete: bool,
}

impl SearchPlan {
    /// Returns a search of all segments of `scope`, if it needs one. `is_settling` says that a settling round is due.
    pub fn new(scope: Scope, histories: &Histories, is_settling: bool, context: &Context) -> Option<Self> {
        let Context { store, registry, now, .. } = context;
        let ScopeKey::Private(holder) = scope.key else { return None };
        let (default_history, mut segments, mut is_complete) = (History::default(), Vec::new(), true);
        for (key, segment) in store.iterate_holdings(holder) {
            let history = histories.get(&key).unwrap_or(&default_history);
            // A round's sources and outputs have the same pages.
            is_complete &= !history.is_claimed;
            if !history.is_claimed
                && !segment.is_corrupt
                && !segment.is_obsolete
                && store.count_scopes(segment) == 1
            {
                segments.push((key, segment, history));
            }
        }
        let is_new = |history: &History| !history.is_searched && history.search_count < MAX_SEARCH_ATTEMPTS;
        let new_segments = segments.iter().filter(|(_, _, history)| is_new(history));
        let count_pages = |(_, segment, _): &(_, &Segment, _)| segment.estimate_page_count();
        let page_count: usize = segments.iter().map(count_pages).sum();
        let is_due = if is_settling {
            new_segments.clone().map(count_pages).sum::<usize>() * SETTLING_NEW_PAGE_DIVISOR >= page_count
        } else {
            let mut fast_segments = new_segments.clone().filter(|(_, segment, _)| segment.is_fast());
            let new_page_count: usize = fast_segments.clone().map(count_pages).sum();
            new_page_count >= MIN_NEW_PAGES.max(page_count / NEW_PAGE_DIVISOR)
                && fast_segments.all(|(_, segment, _)| segment.creation_time + QUIET_DURATION <= *now)
        };
        let is_requested = new_segments.clone().any(|(_, _, history)| history.requested_bytes > 0);
        if segments.len() < 2 || !registry.is_responsive(holder) || !(is_requested || is_due && is_complete) {
            return None;
        }
        // A dense copy is smaller, and needs no encoding.
        segments.sort_by_key(|(_, segment, history)| (is_new(history), segment.is_fast()));
        let build_member = |(key, segment, history): (_, &Segment, _)| Member {
            key,
            is_source: is_new(history),
            size: segment.size,
            page_count: segment.estimate_page_count(),
        };
        Some(Self { scope, holder, members: segments.into_iter().map(build_member).collect(), is_complete })
    }

    pub fn get_scope(&self) -> Scope {
        self.scope
    }

    pub fn iterate_source_keys(&self) -> impl Iterator<Item = SegmentKey> {
        self.members.iter().filter(|member| member.is_source).map(|member| member.key)
    }

    fn get_table_bytes(&self) -> usize {
        self.members.iter().copied().map(Member::get_table_bytes).sum()
    }

    /// The least memory, in which one file is open at a time.
    pub fn get_memory_bytes(&self) -> usize {
        self.get_table_bytes() + self.members.iter().map(|member| member.size).max().unwrap_or(0)
    }

    /// Leaves the last sources to later searches until it needs at most `max_bytes`. Returns false if none is left.
    pub fn fit_into(&mut self, max_bytes: usize) -> bool {
        while self.get_memory_bytes() > max_bytes && self.members.pop_if(|member| member.is_source).is_some()
        {
        }
        self.iterate_source_keys().next().is_some()
    }
}

struct Reading {
    unread_members: VecDeque<Member>,
    /// The members whose files the holder was last asked for. The first `read_count` are read, and may be closing.
    window: Vec<Member>,
    read_count: usize,
    /// The memory for the files of a window, and the part of it that the store does not charge.
    window_bytes: usize,
    window_charge: Charge,
    segments: Vec<SearchedSegment>,
    deadline: Time,
}

enum Phase {
    Reading(Reading),
    Comparing,
    Relocating(Relocation, Vec<RewriteSource>),
    Ended,
}

pub struct Search {
    id: RoundId,
    plan: SearchPlan,
    phase: Phase,
    memory: Charge,
    /// The sources that keep some duplicates.
    unfinished_keys: Vec<SegmentKey>,
}

impl Search {
    /// The plan must fit into `available_bytes`.
    pub fn begin(id: RoundId, plan: SearchPlan, available_bytes: usize, context: &mut Context) -> Self {
        let (table_bytes, domain) = (plan.get_table_bytes(), plan.scope.domain);
        let file_bytes: usize = plan.members.iter().map(|member| member.size).sum();
        let window_bytes =
            ((available_bytes - table_bytes) / 8).min(file_bytes).max(plan.get_memory_bytes() - table_bytes);
        let reading = Reading {
            unread_members: plan.members.iter().copied().collect(),
            window: Vec::new(),
            read_count: 0,
            window_bytes,
            window_charge: context.budget.charge(domain, Resource::Working, window_bytes),
            segments: Vec::new(),
            deadline: context.now + RESPONSE_TIMEOUT,
        };
        let memory = context.budget.charge(domain, Resource::Working, table_bytes);
        let mut search =
            Self { id, plan, phase: Phase::Reading(reading), memory, unfinished_keys: Vec::new() };
        search.advance(context);
        search
    }

    pub fn get_scope(&self) -> Scope {
        self.plan.scope
    }

    pub fn get_deadline(&self) -> Option<Time> {
        match &self.phase {
            Phase::Reading(reading) => Some(reading.deadline),
            Phase::Relocating(relocation, _) => Some(relocation.get_deadline()),
            Phase::Comparing => None,
            Phase::Ended => Some(Time::ZERO),
        }
    }

    pub fn is_using_worker(&self) -> bool {
        matches!(self.phase, Phase::Comparing)
    }

    pub fn get_relocation(&mut self) -> Option<&mut Relocation> {
        if let Phase::Relocating(relocation, _) = &mut self.phase { Some(relocation) } else { None }
    }

    /// Takes the result of [`DuplicateSearch::find_duplicates`].
    pub fn begin_relocation(&mut self, sources: Vec<RewriteSource>, context: &mut Context) {
        context.budget.resize(&mut self.memory, sources.iter().map(RewriteSource::get_memory_bytes).sum());
        self.phase = Phase::Relocating(Relocation::new(self.id, &sources, true, context), sources);
    }

    /// Returns whether the search has ended. [`Self::release`] must then follow.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        let has_ended_phase = match &mut self.phase {
            Phase::Reading(reading) => reading.read_files(&mut self.plan, &mut self.memory, context),
            Phase::Relocating(relocation, sources) => relocation.send_moves(sources, context),
            Phase::Comparing | Phase::Ended => false,
        };
        match has_ended_phase.then(|| std::mem::replace(&mut self.phase, Phase::Ended)) {
            Some(Phase::Reading(reading)) => self.finish_reading(reading, context),
            Some(Phase::Relocating(relocation, sources)) => {
                let withheld_keys = relocation.into_withheld_keys();
                for RewriteSource { key, targets, .. } in sources {
                    context.store.record_moved_pages(key, targets.iter().flatten().count());
                    self.unfinished_keys
                        .extend(withheld_keys.as_ref().is_none_or(|keys| keys.contains(&key)).then_some(key));
                }
            }
            _ => {}
        }
        matches!(self.phase, Phase::Ended)
    }

    fn finish_reading(&mut self, reading: Reading, context: &mut Context) {
        let Reading { unread_members, window, read_count, window_charge, segments, .. } = reading;
        context.budget.release([window_charge]);
        window[read_count..].iter().for_each(|member| context.store.unpin_segment(member.key));
        if unread_members.is_empty() && read_count == window.len() {
            let search = DuplicateSearch { round: self.id, holder: self.plan.holder, segments };
            context.outbox.push_action(Action::FindDuplicates(search));
            self.phase = Phase::Comparing;
        } else {
            self.plan.is_complete = false;
        }
    }

    /// Records in `histories` which sources have no duplicates left.
    pub fn release(self, histories: &mut Histories, context: &mut Context) {
        for key in self.plan.iterate_source_keys() {
            let is_searched = self.plan.is_complete && !self.unfinished_keys.contains(&key);
            histories.entry(key).and_modify(|history| history.is_searched = is_searched);
        }
        for member in self.plan.members.iter().filter(|_| !context.registry.is_responsive(self.plan.holder)) {
            histories
                .entry(member.key)
                .and_modify(|history| history.skip_time = context.now + SLOW_HOLDER_DELAY);
        }
        context.budget.release([self.memory]);
    }
}

impl Reading {
    /// Copies the fingerprints of the files that have arrived, and asks for more. Returns whether the phase has ended.
    fn read_files(&mut self, plan: &mut SearchPlan, memory: &mut Charge, context: &mut Context) -> bool {
        let Context { store, budget, registry, now, .. } = context;
        while let Some(&member) = self.window.get(self.read_count) {
            if let Some(fingerprints) = store.get_fingerprints(member.key) {
                let bytes = Member { page_count: fingerprints.len(), ..member }.get_table_bytes();
                let extra_bytes = bytes.saturating_sub(member.get_table_bytes());
                if extra_bytes > budget.get_available_working_bytes() {
                    return true;
                }
                budget.resize(memory, memory.get_amount() + extra_bytes);
                let Member { key, is_source, .. } = member;
                self.segments.push(SearchedSegment { key, is_source, fingerprints: fingerprints.to_vec() });
            } else if store.is_holder(plan.holder, member.key) {
                break;
            } else {
                // A round may have copied its pages into a segment that counts as searched.
                plan.is_complete &= member.is_source;
            }
            store.unpin_segment(member.key);
            (self.read_count, self.deadline) = (self.read_count + 1, *now + RESPONSE_TIMEOUT);
        }
        store.release_segments(budget, &mut context.outbox);
        let Some(session) = registry.get_session(plan.holder) else { return true };
        if self.read_count == self.window.len() && self.unread_members.is_empty() {
            return true;
        }
        if self.read_count == self.window.len()
            && !self.window.iter().any(|member| store.is_closing(member.key))
        {
            let mut free_bytes = self.window_bytes;
            let mut take_member = || {
                let member = self.unread_members.pop_front_if(|member| member.size <= free_bytes)?;
                free_bytes -= member.size;
                Some(member)
            };
            self.window = std::iter::from_fn(&mut take_member).take(MAX_PACKET_DESCRIPTORS).collect();
            self.read_count = 0;
            self.window.iter().for_each(|member| store.pin_segment(member.key));
            let keys = self.window.iter().map(|member| member.key).collect();
            store.queue_fetch(plan.holder, session.connection, keys, *now);
        }
        let is_charged =
            |member: &&Member| store.get_fingerprints(member.key).is_some() || store.is_closing(member.key);
        let charged_bytes: usize = self.window.iter().filter(is_charged).map(|member| member.size).sum();
        budget.resize(&mut self.window_charge, self.window_bytes - charged_bytes);
        let is_late = *now >= self.deadline;
        if is_late {
            registry.set_responsive(plan.holder, false);
        }
        is_late
    }
}
