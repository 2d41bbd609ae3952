//! Offers the holders of some segments new locations for their pages. Each holder gets one message at a time, so a
//! slow one costs no memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldpool_protocol::{MAX_REFERENCED_SEGMENTS, MAX_RELOCATION_MOVES, RoundId, ServiceMessage};
use coldpool_segment::PageIndex;
use hashbrown::HashMap;

use crate::core::publication::build_references;
use crate::core::store::{MAX_DELIVERED_SEGMENTS, Origin, Segment};
use crate::core::{ClientKey, Context, RewriteSource, SegmentKey, Time};

/// A round gives up on the holders that it waits for once none of them has made progress for this long.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
/// What a holder gains by reading one message, so that a slow one cannot keep the round for minutes.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// A holder counts as evicting for this long after a publication.
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// An evicting holder reads the answers to its publications behind these moves, whose validation takes a few ms.
const MAX_MOVES_DURING_EVICTION: usize = 512;

/// How far one holder has been told of its moves.
#[derive(Default)]
struct Cursor {
    source_index: usize,
    page_index: usize,
    /// It has been sent `EndRelocation`.
    has_ended: bool,
}

pub struct Relocation {
    round: RoundId,
    /// Its messages are small while their holder evicts.
    is_deferrable: bool,
    deadline: Time,
    /// The holders that have yet to answer `EndRelocation`.
    cursors: BTreeMap<ClientKey, Cursor>,
    /// Those that have read their last message.
    ready_holders: BTreeSet<ClientKey>,
    /// The sources with a move whose target could not be sent to its holder.
    withheld_keys: BTreeSet<SegmentKey>,
}

impl Relocation {
    pub fn new(round: RoundId, sources: &[RewriteSource], is_deferrable: bool, context: &Context) -> Self {
        let holders = sources.iter().flat_map(|source| source.bitmaps.keys().copied());
        let ready_holders: BTreeSet<_> =
            holders.filter(|holder| context.registry.get_session(*holder).is_some()).collect();
        Self {
            round,
            is_deferrable,
            deadline: context.now + RESPONSE_TIMEOUT,
            cursors: ready_holders.iter().map(|holder| (*holder, Cursor::default())).collect(),
            ready_holders,
            withheld_keys: BTreeSet::new(),
        }
    }

    pub fn get_deadline(&self) -> Time {
        self.deadline
    }

    pub fn record_read_output(&mut self, holder: ClientKey, now: Time) {
        if self.cursors.get(&holder).is_some_and(|cursor| !cursor.has_ended) {
            self.ready_holders.insert(holder);
            self.deadline = (self.deadline + MESSAGE_TIMEOUT).min(now + RESPONSE_TIMEOUT);
        }
    }

    /// The holder has finished its relocation, or its connection has ended.
    pub fn remove_holder(&mut self, holder: ClientKey, now: Time) {
        if self.cursors.remove(&holder).is_some() {
            self.deadline = now + RESPONSE_TIMEOUT;
        }
    }

    /// Sends each ready holder its next message. Returns whether the relocation has ended.
    pub fn send_moves(&mut self, sources: &[RewriteSource], context: &mut Context) -> bool {
        while let Some(holder) = self.ready_holders.pop_first() {
            let Some(mut cursor) = self.cursors.remove(&holder) else { continue };
            let mut is_waiting = false;
            while !is_waiting && let Some(source) = sources.get(cursor.source_index) {
                is_waiting = self.send_next_moves(source, holder, &mut cursor, context);
            }
            if !is_waiting {
                cursor.has_ended = true;
                context.outbox.send(holder, ServiceMessage::EndRelocation { round: self.round });
            }
            self.cursors.insert(holder, cursor);
        }
        let has_ended = self.cursors.is_empty() || context.now >= self.deadline;
        for (holder, cursor) in self.cursors.iter().take_while(|_| has_ended) {
            context.registry.set_responsive(*holder, false);
            if !cursor.has_ended {
                context.outbox.send(*holder, ServiceMessage::EndRelocation { round: self.round });
            }
        }
        has_ended
    }

    /// Returns the sources of which a holder was not offered every move, or `None` if a holder has not answered.
    pub fn into_withheld_keys(self) -> Option<BTreeSet<SegmentKey>> {
        self.cursors.is_empty().then_some(self.withheld_keys)
    }

    fn get_max_move_count(&self, holder: ClientKey, context: &Context) -> usize {
        let is_recent = |(_, segment): (_, &Segment)| {
            segment.origin == Origin::Publication && context.now < segment.creation_time + EVICTION_INTERVAL
        };
        match self.is_deferrable && context.store.iterate_holdings(holder).any(is_recent) {
            true => MAX_MOVES_DURING_EVICTION,
            false => MAX_RELOCATION_MOVES,
        }
    }

    /// Sends the holder its next moves out of `source`, and advances `cursor`. Returns whether the holder must read its
    /// messages before it is sent more.
    fn send_next_moves(
        &mut self,
        source: &RewriteSource,
        holder: ClientKey,
        cursor: &mut Cursor,
        context: &mut Context,
    ) -> bool {
        let Context { store, registry, budget, .. } = &*context;
        let segment = store.get_segment(source.key).filter(|segment| segment.holders.contains(&holder));
        let Some(source_id) = segment.map(|segment| segment.id) else {
            *cursor = Cursor { source_index: cursor.source_index + 1, ..Cursor::default() };
            return false;
        };
        let (transmission_capacity, held_count) =
            (registry.get_transmission_capacity(holder, budget), store.count_limited_holdings(holder));
        let (mut is_deliverable, mut new_count, mut moves, mut next_page) =
            (HashMap::new(), 0, Vec::new(), None);
        let max_move_count = self.get_max_move_count(holder, context);
        for page in source.iterate_references(holder, cursor.page_index) {
            let Some(target @ (key, _)) = source.targets[page] else { continue };
            let is_new = !is_deliverable.contains_key(&key) && !store.is_holder(holder, key);
            if moves.len() == max_move_count
                || is_new && new_count == transmission_capacity
                || is_deliverable.len() == MAX_REFERENCED_SEGMENTS && !moves.is_empty()
            {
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
                self.withheld_keys.insert(source.key);
            }
        }
        // At its descriptor limit, the holder has unread ones, and reading them causes an event.
        let is_waiting = next_page.is_some() || !moves.is_empty();
        let source_index = cursor.source_index + usize::from(next_page.is_none());
        *cursor = Cursor { source_index, page_index: next_page.unwrap_or(0), has_ended: false };
        let (keys, references) = build_references(moves.iter().map(|(_, target)| *target));
        if !moves.is_empty()
            && let Ok(segments) = context.deliver_segments(holder, &keys)
        {
            let moves = moves.into_iter().map(|(page, _)| page).zip(references).collect();
            context.outbox.send(holder, ServiceMessage::Relocate { source: source_id, segments, moves });
        }
        is_waiting
    }
}
