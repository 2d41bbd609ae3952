//! Chooses the pages that leave RAM when memory is short, whatever their age and the stall objective.
//!
//! The victims are the pages that have stayed staged for the longest time. Two clock hands stage candidates: one
//! whole chunks, which is cheap and finds cold ranges, and one single pages, by their levels. Both advance only in
//! proportion to the pages that are evicted, so probes add at most a constant factor to the refaults, and stop once
//! the working set fits.

use std::ops::{DerefMut, Range};
use std::time::Duration;

use super::Stripe;
use super::returns::{ReturnCounts, ReturnLog};
use crate::CHUNK_PAGES;
use crate::chunk::{Action, ChunkView, Phase, ProbeKind};
use crate::page_set::PageSet;

/// A whole probe is a victim after this many times the usual wait for its first touch.
const WHOLE_PROBE_AGE_FACTOR: u32 = 8;
/// Idle tracking waits far longer for a touch than a shortage can.
const MAX_TOUCH_DELAY: Duration = Duration::from_millis(125);

/// Each evicted page pays for this part of a whole probe, and for this many pages of the other hand.
const WHOLE_PROBES_PER_PAGE: f64 = 1.0 / 16.0;
const STAGED_PAGES_PER_PAGE: f64 = 2.0;
/// So many runs cost as much as the fault of a whole probe.
const RUNS_PER_WHOLE_PROBE: f64 = 4.0;
/// Each hand stages ahead of need until this share of the pages in RAM is staged.
const MAX_WHOLE_SHARE: f64 = 0.25;
const MAX_PAGE_SHARE: f64 = 0.03;

/// The memory of a [`ShortageClock`] per chunk.
pub const BYTES_PER_CHUNK: usize = size_of::<u16>() + super::returns::BYTES_PER_CHUNK;

/// The candidates of a VM, in pages.
#[derive(Clone, Copy, Debug)]
pub struct Candidates {
    /// All pages in RAM.
    pub charged_count: usize,
    pub staged_count: usize,
    /// The sum of [`Stripe::count_doubtful_pages`].
    pub doubtful_count: usize,
    /// So many are staged whatever that costs, until no chunk is left.
    pub needed_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hand {
    Whole,
    Pages,
}

pub struct ShortageClock {
    whole_hand: usize,
    page_hand: usize,
    /// The chunks that the hand may stage whole.
    whole_credit: f64,
    /// The pages that the other hand may stage.
    page_credit: f64,
    /// The mean time from a whole probe to its touch.
    touch_delay: Duration,
    /// For each chunk, the pages that the hand has staged whole, and their sum.
    whole_counts: Vec<u16>,
    whole_total: usize,
    /// Those probes since the last one that found a cold chunk.
    failed_probe_count: usize,
    /// When a shortage last took victims.
    demand_time: Option<Duration>,
    returns: ReturnLog,
}

impl ShortageClock {
    pub fn new(chunk_count: usize) -> Self {
        Self {
            whole_hand: 0,
            page_hand: 0,
            whole_credit: 0.0,
            page_credit: 0.0,
            touch_delay: MAX_TOUCH_DELAY,
            whole_counts: vec![0; chunk_count],
            whole_total: 0,
            failed_probe_count: usize::MAX,
            demand_time: None,
            returns: ReturnLog::new(chunk_count),
        }
    }

    pub fn record_touch_delay(&mut self, delay: Duration) {
        self.touch_delay = (self.touch_delay * 15 + delay.min(MAX_TOUCH_DELAY)) / 16;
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
        let is_mature = self.victims.get_deadline(index).is_some_and(|time| time <= now);
        self.victims.set_deadline(index, None);
        if let page_count @ 1.. = std::mem::take(&mut self.clock.whole_counts[index]) {
            // A touch has ended the probe already.
            let is_cold = is_mature && self.chunks[index].phase != Phase::Waiting;
            self.clock.failed_probe_count =
                if is_cold { 0 } else { self.clock.failed_probe_count.saturating_add(1) };
            // Where nearly all probes find cold chunks, waiting for their touches only delays the reclaim.
            if is_cold {
                self.clock.record_touch_delay(Duration::ZERO);
            }
            self.clock.whole_total -= usize::from(page_count);
        }
        if matches!(self.chunks[index].phase, Phase::Probing(_) | Phase::Incompressible { .. }) {
            self.schedule_visit(index, None);
        }
        self.request_visit(index, now);
    }

    /// Call it before the pages get their new tick. In a shortage, a page that has just returned is spared for a
    /// revolution, however long it was evicted.
    pub(super) fn record_return(&mut self, pages: Range<usize>, now: Duration) {
        let mut victim_count = 0;
        if self.clock.demand_time.is_some_and(|time| now < time + self.get_idle_threshold()) {
            let tick = self.periods.get_tick(now);
            victim_count =
                pages.clone().filter(|page| self.get_history(0, *page).is_recent_victim(tick)).count();
            self.update_histories(0, pages.clone(), |history| history.with_level(history.get_level().max(1)));
        }
        self.update_returns(now).record_return(pages, victim_count);
    }

    fn update_returns(&mut self, now: Duration) -> &mut ReturnLog {
        self.clock.returns.advance_time(self.get_idle_threshold(), now);
        &mut self.clock.returns
    }

    pub fn take_return_counts(&mut self, now: Duration) -> ReturnCounts {
        self.update_returns(now).take_counts()
    }

    /// Records that a shortage takes the pages at `offsets` of the chunk at `index`, and puts it behind the other victims.
    pub fn record_victims(&mut self, index: usize, offsets: impl Iterator<Item = usize>, now: Duration) {
        let tick = self.periods.get_tick(now);
        self.update_histories(index, offsets, |history| history.as_victim(tick));
        self.clock.demand_time = Some(now);
        self.postpone_victim(index, now);
    }

    pub fn has_streamed_chunk(&self) -> bool {
        self.clock.returns.has_streamed_chunk()
    }

    /// Takes the chunk that readahead or a scan has filled first.
    pub fn take_streamed_chunk(&mut self) -> Option<usize> {
        self.clock.returns.take_streamed_chunk()
    }

    /// Lets the hands replace `page_count` pages that a shortage has taken or is about to take.
    pub fn record_demand(&mut self, page_count: usize) {
        let (clock, chunk_count) = (&mut self.clock, self.chunks.len() as f64);
        clock.whole_credit =
            (clock.whole_credit + page_count as f64 * WHOLE_PROBES_PER_PAGE).min(chunk_count);
        clock.page_credit = (clock.page_credit + page_count as f64 * STAGED_PAGES_PER_PAGE)
            .min(STAGED_PAGES_PER_PAGE * page_count.max(CHUNK_PAGES) as f64);
    }

    /// The pages that are staged whole, if four revolutions of such probes have found no cold chunk. The other hand must
    /// not rely on them.
    pub fn count_doubtful_pages(&self) -> usize {
        if self.clock.failed_probe_count >= 4 * self.chunks.len() { self.clock.whole_total } else { 0 }
    }

    /// Returns the next chunk for [`Self::stage_candidates`], if the demand so far permits one.
    pub fn find_candidate_chunk(&mut self, candidates: Candidates) -> Option<(usize, Hand)> {
        let Candidates { charged_count, staged_count, doubtful_count, needed_count } = candidates;
        let (clock, reliable_count) = (&mut self.clock, staged_count.saturating_sub(doubtful_count));
        let max_count = MAX_WHOLE_SHARE * charged_count as f64;
        let max_reliable_count =
            (MAX_PAGE_SHARE * charged_count as f64).max(max_count.min(CHUNK_PAGES as f64));
        let (position, hand) = if clock.whole_credit >= 1.0 && (staged_count as f64) < max_count {
            (&mut clock.whole_hand, Hand::Whole)
        } else if reliable_count < needed_count
            || clock.page_credit > 0.0 && (reliable_count as f64) < max_reliable_count
        {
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
                let page_count = u16::try_from(view.resident.len()).expect("a chunk has 512 pages");
                self.clock.whole_total += usize::from(page_count);
                self.clock.whole_total -=
                    usize::from(std::mem::replace(&mut self.clock.whole_counts[index], page_count));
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
