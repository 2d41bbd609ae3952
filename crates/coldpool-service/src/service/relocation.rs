//! The end of a compaction round: offers each holder the new locations of its pages.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use coldpool_protocol::{MAX_HELD_SEGMENTS, RoundId, ServiceMessage};

use super::Service;
use super::placement::build_references;
use crate::client::ClientKey;
use crate::compaction::{Phase, Relocation};

/// A holder validates one message between two reports, so it may be silent for a while.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A holder that talks, but neither reads its moves nor finishes, must not keep the round's memory.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
const RELOCATION_TIMEOUT: Duration = Duration::from_secs(600);

impl Service {
    pub(super) fn begin_relocation(&mut self, id: RoundId) {
        let round = self.get_round_mut(id);
        let holders = round.sources.iter().flat_map(|source| source.bitmaps.keys());
        let relocations = holders.map(|holder| (*holder, Relocation::default())).collect();
        round.enter_phase(Phase::Relocating(relocations));
        self.advance_relocation(id);
    }

    pub(super) fn record_finished_relocation(&mut self, holder: ClientKey, id: RoundId) {
        if let Some(Phase::Relocating(relocations)) = self.rounds.get_mut(&id).map(|round| &mut round.phase) {
            relocations.remove(&holder);
        }
    }

    pub(super) fn advance_relocation(&mut self, id: RoundId) {
        let round = self.get_round_mut(id);
        let since = round.phase_time;
        let Phase::Relocating(relocations) = &mut round.phase else { return };
        let mut relocations: BTreeMap<_, _> = std::mem::take(relocations);
        relocations.retain(|holder, relocation| {
            let has_given_up = self.check_silence(*holder, since, SILENCE_TIMEOUT)
                || relocation.progress_time.elapsed() > PROGRESS_TIMEOUT
                || since.elapsed() > RELOCATION_TIMEOUT;
            // Messages are built as the socket takes them, so a slow holder costs no memory.
            while !has_given_up
                && !relocation.is_complete
                && self.get_connection(*holder).is_some_and(|connection| !connection.has_queued_output())
                && self.send_next_moves(id, *holder, relocation)
            {
                relocation.progress_time = Instant::now();
            }
            if has_given_up && !relocation.is_complete {
                self.send(*holder, &ServiceMessage::EndRelocation { round: id });
            }
            !has_given_up
        });
        if relocations.is_empty() {
            self.end_round(id);
        } else {
            self.get_round_mut(id).phase = Phase::Relocating(relocations);
        }
    }

    /// Sends the holder's next message. Returns false if it must first read the descriptors already sent.
    fn send_next_moves(&mut self, id: RoundId, holder: ClientKey, relocation: &mut Relocation) -> bool {
        let (round, held_segments) = (&self.rounds[&id], &self.clients[&holder].segments);
        let Some(source) = round.sources.get(relocation.source_index) else {
            relocation.is_complete = true;
            self.send(holder, &ServiceMessage::EndRelocation { round: id });
            return true;
        };
        let source_id = source.file.get_id();
        let candidates = if held_segments.contains(&source_id) {
            source.list_moves(holder, relocation.page_index)
        } else {
            Vec::new()
        };
        if candidates.is_empty() {
            (relocation.source_index, relocation.page_index) = (relocation.source_index + 1, 0);
            return true;
        }
        let store = &self.domains[&round.domain_id].store;
        let (start_index, transmission_room) = (relocation.page_index, self.get_transmission_room(holder));
        let (mut new_segments, mut moves) = (HashSet::new(), Vec::new());
        for (page, target) in candidates {
            let is_available = held_segments.contains(&target.0) || new_segments.contains(&target.0);
            let can_be_sent = || {
                held_segments.len() + new_segments.len() < MAX_HELD_SEGMENTS
                    && store.get_segment(target.0).is_some_and(|segment| segment.get_usable_file().is_some())
            };
            if is_available {
                moves.push((page, target));
            } else if can_be_sent() {
                if new_segments.len() == transmission_room {
                    break;
                }
                new_segments.insert(target.0);
                moves.push((page, target));
            }
            relocation.page_index = page.to_usize() + 1;
        }
        let (segments, references) = build_references(moves.iter().map(|(_, target)| *target));
        if !moves.is_empty() && self.deliver_segments(holder, &segments).is_ok() {
            let moves = moves.into_iter().map(|(page, _)| page).zip(references).collect();
            self.send(holder, &ServiceMessage::Relocate { source: source_id, segments, moves });
        }
        relocation.page_index > start_index
    }
}
