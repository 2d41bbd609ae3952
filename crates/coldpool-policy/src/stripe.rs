//! The policy for one range of chunks: it records their faults, and keeps them in the order of their next visits.

mod measuring;
mod probing;
mod returns;
mod reviewing;
mod shortage;

use std::ops::{DerefMut, Range};
use std::time::Duration;

pub use self::returns::ReturnCounts;
pub(crate) use self::reviewing::BlockStates;
use self::reviewing::ReviewSchedule;
use self::shortage::ShortageClock;
pub use self::shortage::{Candidates, Hand};
use crate::CHUNK_PAGES;
use crate::budget::{Objective, StallBudget};
use crate::chunk::{Chunk, Phase, ProbeKind};
use crate::deadline_tree::DeadlineTree;
use crate::history::{MAX_LEVEL, PageHistory, Periods};
use crate::page_set::PageSet;

/// The memory of a [`Stripe`] per chunk, without the histories. Each of its three trees has up to four nodes per chunk.
pub const BYTES_PER_CHUNK: usize = size_of::<Chunk>() + 3 * 4 * size_of::<u64>() + shortage::BYTES_PER_CHUNK;
/// A touch within a threshold says more than an early return, which adds one level.
const TOUCH_LEVEL_STEP: u16 = 2;
/// Incompressible pages are published again after 4 thresholds, then 8, and so on up to 256.
const INCOMPRESSIBLE_EXPONENTS: Range<u8> = 2..9;

/// Of the visits of several stripes, the least comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Visit {
    /// When the budget's pace permits it.
    pub time: Duration,
    pub due_time: Duration,
    /// The index of the chunk.
    pub index: usize,
}

/// Pages and chunks are indexed from the start of the stripe, which is aligned to a chunk. `H` holds two bytes per
/// page. The stripe writes only those of pages that have been in RAM, so the memory can be mapped lazily.
pub struct Stripe<H> {
    histories: H,
    chunks: Vec<Chunk>,
    /// Chunks that have pages in RAM and no probe, by their next visit. A chunk that is entirely out of RAM is in
    /// no tree, and costs no CPU.
    waiting: DeadlineTree,
    /// Chunks with a probe, by its end.
    probes: DeadlineTree,
    /// Chunks with staged pages, by the time from which those count as idle.
    victims: DeadlineTree,
    clock: ShortageClock,
    reviews: ReviewSchedule,
    /// As of the latest visit, so that a fault does not need the VM's budget.
    periods: Periods,
    relevant_touch_rate: f32,
    /// When a rate probe last ended far sooner than it would at that rate.
    busy_time: Option<Duration>,
    split_touch_rate: f64,
    used_count: usize,
}

impl<H: DerefMut<Target = [u16]>> Stripe<H> {
    /// `histories` is zeroed, and covers whole chunks. [`Self::record_mapped_pages`] announces the pages in RAM.
    pub fn new(histories: H, idle_threshold: Duration) -> Self {
        let chunk_count = histories.len() / CHUNK_PAGES;
        Self {
            histories,
            chunks: vec![Chunk::default(); chunk_count],
            waiting: DeadlineTree::new(chunk_count),
            probes: DeadlineTree::new(chunk_count),
            victims: DeadlineTree::new(chunk_count),
            clock: ShortageClock::new(chunk_count),
            reviews: ReviewSchedule::default(),
            busy_time: None,
            periods: Periods::new(idle_threshold, Duration::ZERO),
            relevant_touch_rate: Objective { idle_threshold, max_stall: None, vcpu_count: 1.0 }
                .get_relevant_touch_rate(),
            split_touch_rate: 0.0,
            used_count: 0,
        }
    }

    pub fn get_idle_threshold(&self) -> Duration {
        self.periods.threshold
    }

    /// Changes the unit of every time, so [`Self::reset_chunk`] must follow for each chunk.
    pub fn set_idle_threshold(&mut self, idle_threshold: Duration) {
        self.periods = Periods::new(idle_threshold, Duration::ZERO);
    }

    /// Forgets the probe and the history of a chunk: its first probe is due, and its evicted pages left long ago.
    pub fn reset_chunk(&mut self, index: usize, is_populated: bool, now: Duration) {
        self.update_totals(index, 0.0, 0);
        self.chunks[index] = Chunk::default();
        self.schedule_visit(index, is_populated.then_some(now));
        if is_populated {
            let history = PageHistory(0).with_tick(self.periods.get_tick(now).get_distant_past());
            self.histories[index * CHUNK_PAGES..][..CHUNK_PAGES].fill(history.0);
        }
    }

    /// Records that the caller has staged the pages of an action, which can take longer than a touch does.
    pub fn record_staging_end(&mut self, index: usize, now: Duration) {
        if let Some(end_time) = self.probes.get_deadline(index) {
            let stage_time = std::mem::replace(&mut self.chunks[index].stage_time, now);
            self.probes.set_deadline(index, Some(end_time + now.saturating_sub(stage_time)));
        }
    }

    /// Whether the probe of the chunk at `index` goes on. A touch can end it before all of its pages are staged.
    pub fn is_probing(&self, index: usize) -> bool {
        matches!(self.chunks[index].phase, Phase::Probing(_))
    }

    /// Records a fault on the staged page at `page_index`, and returns the pages to move back.
    pub fn record_touch(&mut self, page_index: usize, now: Duration) -> Range<usize> {
        let (index, offset) = (page_index / CHUNK_PAGES, page_index % CHUNK_PAGES);
        let (chunk, first_page) = (&mut self.chunks[index], page_index - offset);
        let delay = now.saturating_sub(chunk.stage_time);
        // In a shortage the levels count revolutions, and the hand has lowered this page's to 0.
        let level_step =
            if chunk.phase == Phase::Probing(ProbeKind::Shortage) { MAX_LEVEL } else { TOUCH_LEVEL_STEP };
        match &mut chunk.phase {
            Phase::Probing(ProbeKind::Whole) => {
                self.clock.record_touch_delay(delay);
                return self.record_measured_touch(index, delay, now);
            }
            Phase::Probing(ProbeKind::Rate { scale }) => {
                let delay = delay / u32::from(*scale);
                if chunk.meter.is_outdated(delay, self.relevant_touch_rate) {
                    self.busy_time = Some(now);
                }
                return self.record_measured_touch(index, delay, now);
            }
            Phase::Probing(_) => {
                chunk.is_rate_outdated |= chunk.meter.is_outdated(delay, self.relevant_touch_rate)
            }
            Phase::Incompressible { remaining_touch_count: 0 } => {
                chunk.incompressible_count = 0;
                self.schedule_visit(index, Some(now));
            }
            Phase::Incompressible { remaining_touch_count } => *remaining_touch_count -= 1,
            Phase::Waiting | Phase::Evicting => {}
        }
        let (offsets, tick) = (self.chunks[index].extend_sequence(offset), self.periods.get_tick(now));
        self.chunks[index].blocks.record_touch(&offsets, delay, self.periods.threshold);
        self.update_histories(index, offsets.clone(), |history| {
            history.with_level(history.get_level() + level_step).with_tick(tick)
        });
        first_page + offsets.start..first_page + offsets.end
    }

    /// Ends a probe whose first touch returns the whole chunk, and returns those pages.
    fn record_measured_touch(&mut self, index: usize, delay: Duration, now: Duration) -> Range<usize> {
        let meter = &mut self.chunks[index].meter;
        meter.record_touch(delay, self.relevant_touch_rate);
        // A measurement continues before the chunks that await their first probe.
        let visit_time = if meter.is_measuring() { Duration::ZERO } else { now };
        self.schedule_visit(index, Some(visit_time));
        index * CHUNK_PAGES..(index + 1) * CHUNK_PAGES
    }

    /// Records that evicted `pages` of one chunk are in RAM again, for a fault or ahead of one.
    pub fn record_restored_pages(&mut self, pages: Range<usize>, now: Duration) {
        let (periods, tick) = (self.periods, self.periods.get_tick(now));
        let (index, offset) = (pages.start / CHUNK_PAGES, pages.start % CHUNK_PAGES);
        let is_early = periods.is_early_return(self.get_history(index, offset), tick);
        self.chunks[index].blocks.record_return(&(offset..offset + pages.len()), is_early);
        self.update_histories(0, pages.clone(), |history| {
            history.with_level(if periods.is_early_return(history, tick) {
                history.get_level() + 1
            } else {
                0
            })
        });
        self.record_return(pages.clone(), now);
        self.record_mapped_pages(pages, now);
    }

    /// Records that `pages` of one chunk are in RAM now, and were not before.
    pub fn record_mapped_pages(&mut self, pages: Range<usize>, now: Duration) {
        let (index, tick) = (pages.start / CHUNK_PAGES, self.periods.get_tick(now));
        self.update_histories(0, pages, |history| history.with_tick(tick));
        self.request_visit(index, now);
    }

    /// Whether the stored copy of the resident page at `page_index` should be dropped.
    pub fn is_copy_expired(&self, page_index: usize, now: Duration) -> bool {
        self.periods.is_copy_expired(self.get_history(0, page_index), self.periods.get_tick(now))
    }

    /// Ends the eviction that [`crate::Action::Evict`] began. `incompressible_count` pages stay staged because
    /// storing them would save nothing. Any others that remain are probed again.
    pub fn finish_eviction(&mut self, index: usize, incompressible_count: usize, now: Duration) {
        let chunk = &mut self.chunks[index];
        if chunk.phase != Phase::Evicting {
            return;
        }
        if incompressible_count == 0 {
            chunk.incompressible_count = 0;
            return self.schedule_visit(index, Some(now));
        }
        chunk.phase = Phase::Incompressible { remaining_touch_count: incompressible_count / 2 };
        let exponent = INCOMPRESSIBLE_EXPONENTS.start + chunk.incompressible_count;
        chunk.incompressible_count += u8::from(INCOMPRESSIBLE_EXPONENTS.contains(&(exponent + 1)));
        self.waiting.set_deadline(index, Some(now + self.periods.threshold * (1 << exponent)));
    }

    /// Returns the chunk that [`Self::visit_chunk`] should get next, and when. A fault can bring that time forward,
    /// but a delay of a fraction of the threshold does no harm.
    pub fn find_next_visit(&self, budget: &StallBudget, now: Duration) -> Option<Visit> {
        let probe_end =
            self.probes.find_earliest().map(|(index, time)| Visit { time, due_time: time, index });
        let staging_time = budget.get_staging_time().max(now);
        let create_visit = |(index, due_time)| Visit { time: staging_time.max(due_time), due_time, index };
        probe_end.into_iter().chain(self.waiting.find_earliest().map(create_visit)).min()
    }

    /// Touches per second of the huge pages that are split.
    pub fn get_split_touch_rate(&self) -> f64 {
        self.split_touch_rate.max(0.0)
    }

    /// The working set: the pages that were in RAM, and had not proved cold, at their chunk's last visit.
    pub fn count_used_pages(&self) -> usize {
        self.used_count
    }

    fn update_totals(&mut self, index: usize, split_touch_rate: f64, used_count: usize) {
        let chunk = &mut self.chunks[index];
        self.split_touch_rate +=
            split_touch_rate - std::mem::replace(&mut chunk.split_touch_rate, split_touch_rate);
        self.used_count = self.used_count + used_count - std::mem::replace(&mut chunk.used_count, used_count);
    }

    /// Ends the chunk's probe, if it has one. Without a `time`, the next page that is mapped schedules a visit.
    fn schedule_visit(&mut self, index: usize, time: Option<Duration>) {
        self.chunks[index].phase = Phase::Waiting;
        self.probes.set_deadline(index, None);
        self.waiting.set_deadline(index, time);
    }

    /// Makes sure that a waiting chunk is visited soon. At once, a probe would meet the thread that is filling it.
    fn request_visit(&mut self, index: usize, now: Duration) {
        let time = now + self.periods.threshold / 4;
        if self.chunks[index].phase == Phase::Waiting
            && self.waiting.get_deadline(index).is_none_or(|deadline| time < deadline)
        {
            self.waiting.set_deadline(index, Some(time));
        }
    }

    fn get_history(&self, index: usize, offset: usize) -> PageHistory {
        PageHistory(self.histories[index * CHUNK_PAGES + offset])
    }

    fn get_level(&self, index: usize, offset: usize) -> u16 {
        self.get_history(index, offset).get_level()
    }

    fn stamp_pages(&mut self, index: usize, pages: &PageSet, time: Duration) {
        let tick = self.periods.get_tick(time);
        self.update_histories(index, pages.iter(), |history| history.with_tick(tick));
    }

    /// `offsets` count from the first page of the chunk at `index`.
    fn update_histories(
        &mut self,
        index: usize,
        offsets: impl Iterator<Item = usize>,
        update: impl Fn(PageHistory) -> PageHistory,
    ) {
        let histories = &mut self.histories[index * CHUNK_PAGES..];
        offsets.for_each(|offset| histories[offset] = update(PageHistory(histories[offset])).0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, ChunkView, DEFAULT_IDLE_THRESHOLD as THRESHOLD, Mapping};

    fn create_budget() -> StallBudget {
        StallBudget::new(
            Objective { idle_threshold: THRESHOLD, max_stall: None, vcpu_count: 1.0 },
            Duration::ZERO,
        )
    }

    /// Visits the only chunk, which has `staged_count` staged pages and 50 resident ones, until there is an action.
    fn await_action(stripe: &mut Stripe<Vec<u16>>, staged_count: usize, now: &mut Duration) -> Action {
        let (staged, resident) = ((0..staged_count).collect(), (staged_count..staged_count + 50).collect());
        let (view, mut budget) = (ChunkView { resident, staged, mapping: Mapping::Base }, create_budget());
        loop {
            *now = stripe.find_next_visit(&budget, *now).unwrap().time.max(*now);
            if let Some(action) = stripe.visit_chunk(0, &view, &mut budget, *now) {
                return action;
            }
        }
    }

    #[test]
    fn incompressible_pages_are_published_at_doubling_intervals_until_half_are_touched() {
        let (mut stripe, mut now) = (Stripe::new(vec![0; CHUNK_PAGES], THRESHOLD), Duration::ZERO);
        stripe.record_mapped_pages(0..CHUNK_PAGES, now);
        for expected_thresholds in [0, 4, 8, 16, 32, 64, 128, 256, 256] {
            let start_time = now;
            assert!(matches!(await_action(&mut stripe, 100, &mut now), Action::StagePages(_)));
            assert_eq!((now - start_time).as_secs() / THRESHOLD.as_secs(), expected_thresholds);
            assert_eq!(await_action(&mut stripe, 100, &mut now), Action::Evict);
            stripe.finish_eviction(0, 100, now);
        }
        (0..=50).rev().for_each(|page_index| _ = stripe.record_touch(page_index, now));
        assert_eq!(stripe.find_next_visit(&create_budget(), now).unwrap().time, now);
    }

    #[test]
    fn a_stripe_of_512_gib_visits_only_the_chunks_with_pages() {
        let (mut stripe, budget) = (Stripe::new(vec![0; 1 << 27], THRESHOLD), create_budget());
        assert_eq!(stripe.find_next_visit(&budget, Duration::ZERO), None);
        stripe.record_mapped_pages((1 << 27) - 1..1 << 27, Duration::ZERO);
        let visit = stripe.find_next_visit(&budget, Duration::ZERO).unwrap();
        assert_eq!((visit.index, visit.time), ((1 << 18) - 1, THRESHOLD / 4));
    }
}
