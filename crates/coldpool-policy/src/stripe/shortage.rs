//! Chooses the pages that leave RAM when memory is short, whatever their age and the stall objective.
//!
//! The victims are the pages that have stayed staged for the longest time. Two clock hands stage candidates: one
//! whole chunks, which is cheap and finds cold ranges, and one single pages, by their levels. Both advance only in
//! proportion to the pages that are evicted, so probes add at most a constant factor to the refaults, and stop once
//! the working set fits.

use std::ops::DerefMut;
use std::time::Duration;

use super::Stripe;
use crate::CHUNK_PAGES;
use crate::chunk::{Action, ChunkView, Phase, ProbeKind};
use crate::page_set::PageSet;

/// A whole probe is a victim after this many times the usual wait for its first touch.
const WHOLE_PROBE_AGE_FACTOR: u32 = 8;

/// Each evicted page pays for this part of a whole probe, and for this many pages of the other hand.
const WHOLE_PROBES_PER_PAGE: f64 = 1.0 / 16.0;
const STAGED_PAGES_PER_PAGE: f64 = 2.0;
/// So many runs cost as much as the fault of a whole probe.
const RUNS_PER_WHOLE_PROBE: f64 = 4.0;
/// Each hand stages ahead of need until this share of the pages in RAM is staged.
const MAX_WHOLE_SHARE: f64 = 0.25;
const MAX_PAGE_SHARE: f64 = 0.03;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hand {
    Whole,
    Pages,
}

#[derive(Default)]
pub struct ShortageClock {
    whole_hand: usize,
    page_hand: usize,
    /// The chunks that the hand may stage whole.
    whole_credit: f64,
    /// The pages that the other hand may stage.
    page_credit: f64,
    /// The mean time from a whole probe to its touch.
    touch_delay: Duration,
}

impl ShortageClock {
    pub fn record_touch_delay(&mut self, delay: Duration) {
        self.touch_delay = (self.touch_delay * 15 + delay) / 16;
    }

    pub fn get_whole_probe_age(&self) -> Duration {
        self.touch_delay * WHOLE_PROBE_AGE_FACTOR
    }
}

impl<H: DerefMut<Target = [u16]>> Stripe<H> {
    /// Returns the chunk whose staged pages should leave first, and the time from which they count as idle.
    /// That time is in the future if the guest has had too little time to touch a whole probe.
    pub fn find_victim(&self) -> Option<(usize, Duration)> {
        self.victims.find_earliest()
    }

    /// Records that a chunk has staged pages, whether or not the policy has asked for them.
    pub fn add_victim(&mut self, index: usize, now: Duration) {
        if self.victims.get_deadline(index).is_none() {
            let is_whole = self.chunks[index].phase == Phase::Probing(ProbeKind::Whole);
            let min_age = if is_whole { self.clock.get_whole_probe_age() } else { Duration::ZERO };
            self.victims.set_deadline(index, Some(now + min_age));
        }
    }

    /// Puts a victim behind the others.
    pub fn postpone_victim(&mut self, index: usize, now: Duration) {
        if self.victims.get_deadline(index).is_some() {
            self.victims.set_deadline(index, Some(now));
        }
    }

    /// Records that the caller has staged the pages of `view` by its own choice, as it must to find unpinned ones.
    pub fn record_forced_probe(&mut self, index: usize, view: &ChunkView, now: Duration) {
        if !view.staged.is_empty() {
            self.begin_probe(index, ProbeKind::Shortage, view, now);
            self.stamp_pages(index, &view.staged, now);
        }
    }

    /// Records that a chunk has no staged page any more, which ends its probe.
    pub fn remove_victim(&mut self, index: usize, now: Duration) {
        self.victims.set_deadline(index, None);
        if matches!(self.chunks[index].phase, Phase::Probing(_) | Phase::Incompressible { .. }) {
            self.schedule_visit(index, None);
        }
        self.request_visit(index, now);
    }

    /// Lets the hands replace `page_count` pages that a shortage has taken or is about to take.
    pub fn record_demand(&mut self, page_count: usize) {
        let (clock, chunk_count) = (&mut self.clock, self.chunks.len() as f64);
        clock.whole_credit =
            (clock.whole_credit + page_count as f64 * WHOLE_PROBES_PER_PAGE).min(chunk_count);
        clock.page_credit = (clock.page_credit + page_count as f64 * STAGED_PAGES_PER_PAGE)
            .min(STAGED_PAGES_PER_PAGE * page_count.max(CHUNK_PAGES) as f64);
    }

    /// Returns the next chunk for [`Self::stage_candidates`], if the demand so far permits one. `staged_share` is the
    /// share of the pages in RAM that are staged. With `lacks_victim`, only a lack of chunks ends the search.
    pub fn find_candidate_chunk(&mut self, staged_share: f64, lacks_victim: bool) -> Option<(usize, Hand)> {
        let clock = &mut self.clock;
        let (position, hand) = if clock.whole_credit >= 1.0 && staged_share < MAX_WHOLE_SHARE {
            (&mut clock.whole_hand, Hand::Whole)
        } else if lacks_victim || clock.page_credit > 0.0 && staged_share < MAX_PAGE_SHARE {
            (&mut clock.page_hand, Hand::Pages)
        } else {
            return None;
        };
        let index = self.waiting.find_next(*position).or_else(|| self.waiting.find_next(0))?;
        *position = index + 1;
        Some((index, hand))
    }

    /// Passes `hand` over the chunk at `index`. The page hand stages the pages of level 0 and lowers the others'
    /// levels, so a page that has just returned is spared for a revolution, and four revolutions stage every page.
    pub fn stage_candidates(
        &mut self,
        index: usize,
        hand: Hand,
        view: &ChunkView,
        now: Duration,
    ) -> Option<Action> {
        if view.resident.is_empty() && view.staged.is_empty() {
            self.update_totals(index, 0.0, 0);
            self.schedule_visit(index, None);
            return None;
        }
        if hand == Hand::Whole {
            self.clock.whole_credit -=
                (view.resident.iterate_runs().count() as f64 / RUNS_PER_WHOLE_PROBE).max(1.0);
            return (view.staged.is_empty()).then(|| {
                self.begin_probe(index, ProbeKind::Whole, view, now);
                Action::StageWhole
            });
        }
        let pages: PageSet =
            view.resident.iter().filter(|offset| self.get_level(index, *offset) == 0).collect();
        self.update_histories(index, view.resident.iter(), |history| {
            history.with_level(history.get_level().saturating_sub(1))
        });
        self.clock.page_credit = (self.clock.page_credit - pages.len() as f64).max(-(CHUNK_PAGES as f64));
        (!pages.is_empty()).then(|| {
            self.begin_probe(index, ProbeKind::Shortage, view, now);
            self.stamp_pages(index, &pages, now);
            Action::StagePages(pages)
        })
    }
}
