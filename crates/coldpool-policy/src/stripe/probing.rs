//! Decides what to do with a chunk when its visit is due.

use std::ops::DerefMut;
use std::time::Duration;

use super::Stripe;
use crate::CHUNK_PAGES;
use crate::budget::StallBudget;
use crate::chunk::{Action, ChunkView, Mapping, Phase, ProbeKind};
use crate::page_set::PageSet;
use crate::run_sample::{BLOCK_PAGES, RunSample};
use crate::stall::{COLLAPSE_COST, SPLIT_COST};
use crate::touch_meter::TouchMeter;

/// Fewer cold pages are not worth a split. A chunk with fewer pages that may be cold is probed only by samples.
const MIN_COLD_PAGES: usize = 16;
/// The expected share of staged pages that fault, at level 0 and above it.
const TOUCH_PROBABILITIES: [f64; 2] = [0.3, 0.8];
/// A sample has one in this many pages.
const SAMPLE_STRIDE: usize = 32;
/// A sample of a huge page costs a split and a collapse, so it is this many times rarer.
const HUGE_SAMPLE_FACTOR: f64 = 6.0;
/// The least mean interval between a chunk's measurements, and the longest between its visits, in thresholds.
pub(super) const REVIEW_THRESHOLDS: f64 = 4.0;
/// A chunk is collapsed at this multiple of the touch rate that would justify its split.
const COLLAPSE_MARGIN: f64 = 1.5;
/// After a collapse that has failed, the next one waits for this many thresholds.
const COLLAPSE_RETRY_THRESHOLDS: u32 = 16;

impl<H: DerefMut<Target = [u16]>> Stripe<H> {
    /// Visits the chunk at `index`, which [`Self::find_next_visit`] has found due. The caller carries out the action
    /// before it records another fault of the chunk.
    pub fn visit_chunk(
        &mut self,
        index: usize,
        view: &ChunkView,
        budget: &mut StallBudget,
        now: Duration,
    ) -> Option<Action> {
        self.periods = budget.get_periods();
        self.relevant_touch_rate = budget.get_objective().get_relevant_touch_rate();
        let action = match self.chunks[index].phase {
            Phase::Probing(kind) => self.finish_probe(index, kind, view, budget, now),
            _ => self.plan_probe(index, view, budget, now),
        };
        self.schedule_review(index, budget, now);
        let is_split = match (action, view.mapping) {
            (Some(Action::StagePages(_)), Mapping::Huge) => {
                budget.charge_huge_page_operation(now, SPLIT_COST);
                true
            }
            (Some(Action::Collapse), _) => {
                budget.charge_huge_page_operation(now, COLLAPSE_COST);
                false
            }
            (_, mapping) => mapping == Mapping::Split,
        };
        let touch_rate = if is_split { self.chunks[index].meter.get_rate() } else { 0.0 };
        budget.add_split_touch_rate(touch_rate - self.chunks[index].split_touch_rate);
        // Pages that a probe leaves staged may still be touched.
        let is_undecided = action.is_none() && matches!(self.chunks[index].phase, Phase::Probing(_));
        self.update_totals(
            index,
            touch_rate,
            view.resident.len() + if is_undecided { view.staged.len() } else { 0 },
        );
        action
    }

    fn plan_probe(
        &mut self,
        index: usize,
        view: &ChunkView,
        budget: &mut StallBudget,
        now: Duration,
    ) -> Option<Action> {
        let (chunk, threshold) = (&mut self.chunks[index], self.periods.threshold);
        if view.resident.is_empty() && view.staged.is_empty() {
            chunk.meter = TouchMeter::default();
            self.schedule_visit(index, None);
            return None;
        }
        // Without tokens, only a split chunk is measured, since that can end its TLB misses.
        let may_measure = view.staged.is_empty()
            && chunk.run_sample.is_none()
            && (budget.has_tokens() || view.mapping == Mapping::Split);
        if may_measure && let Some(action) = self.begin_due_measurement(index, view, budget, now) {
            return Some(action);
        }
        let chunk = &mut self.chunks[index];
        // Staged pages are left from an eviction that failed, unless they are incompressible.
        let has_leftovers = !view.staged.is_empty() && chunk.phase == Phase::Waiting;
        let run_sample = chunk.run_sample.take();
        let idle_pages =
            run_sample.map(|sample| self.evaluate_run_sample(index, &sample, view, now)).unwrap_or_default();
        let unproved_count = view.resident.len() - self.count_proved_pages(index, view);
        if let Some(action) = self.plan_collapse(index, view, unproved_count, budget, now) {
            return Some(action);
        }
        if !budget.has_tokens() {
            self.waiting.set_deadline(index, Some(now + threshold.mul_f64(draw_jitter(index, now))));
            return None;
        }
        if may_measure
            && let Some(sample) = self.select_review_sample(index, view, budget, now)
            && (view.mapping != Mapping::Huge || self.should_split(index, CHUNK_PAGES as f64 / 2.0, budget))
        {
            let action = self.begin_run_sample(index, sample, view, budget, now);
            self.record_review(index, now);
            return Some(action);
        }
        let is_sample = view.resident.len() - unproved_count > CHUNK_PAGES - MIN_COLD_PAGES;
        let (pages, delay) = if is_sample {
            self.select_sample(index, view, now)
        } else {
            self.select_due_pages(index, view, now)
        };
        let touch_count =
            self.estimate_touch_count(index, pages.iter().filter(|offset| !idle_pages.contains(*offset)));
        let cold_count =
            (pages.len() as f64 - touch_count) * if is_sample { SAMPLE_STRIDE as f64 / 2.0 } else { 1.0 };
        let should_probe = match view.mapping {
            Mapping::Huge => self.should_split(index, cold_count, budget),
            Mapping::Split | Mapping::Base => !pages.is_empty(),
        };
        if !should_probe && !has_leftovers {
            // The backoffs shrink when the bucket fills, so no visit is postponed for long.
            let max_delay = threshold.mul_f64(REVIEW_THRESHOLDS);
            let time = now + delay.clamp(threshold / 4, max_delay);
            let whole_probe_time =
                if may_measure { self.find_whole_probe_time(index, view, budget) } else { time };
            self.waiting.set_deadline(index, Some(time.min(whole_probe_time)));
            return None;
        }
        if view.mapping == Mapping::Huge && may_measure && !is_sample && self.needs_verification(index, now) {
            return Some(self.begin_rate_probe(index, view, budget, now));
        }
        if is_sample {
            self.chunks[index].sample_time = Some(now);
        }
        if (!is_sample || self.chunks[index].blocks.is_mostly_busy())
            && run_sample.is_none()
            && !has_leftovers
            && let Some(sample) =
                RunSample::select(if is_sample { &view.resident } else { &pages }, hash_blocks(index, now))
        {
            return Some(self.begin_run_sample(index, sample, view, budget, now));
        }
        budget.pace_probe(now, touch_count, pages.iterate_runs().count());
        self.begin_probe(index, if is_sample { ProbeKind::Sample } else { ProbeKind::Pages }, view, now);
        self.stamp_pages(index, &pages, now);
        Some(Action::StagePages(pages))
    }

    fn begin_run_sample(
        &mut self,
        index: usize,
        sample: RunSample,
        view: &ChunkView,
        budget: &mut StallBudget,
        now: Duration,
    ) -> Action {
        let pages = sample.get_pages();
        budget.pace_probe(now, self.estimate_touch_count(index, pages.iter()), pages.len());
        self.begin_probe(index, ProbeKind::Runs, view, now);
        self.chunks[index].run_sample = Some(sample);
        self.stamp_pages(index, &pages, now);
        Action::StagePages(pages)
    }

    fn estimate_touch_count(&self, index: usize, offsets: impl Iterator<Item = usize>) -> f64 {
        offsets.map(|offset| TOUCH_PROBABILITIES[usize::from(self.get_level(index, offset) > 0)]).sum()
    }

    pub(super) fn begin_probe(&mut self, index: usize, kind: ProbeKind, view: &ChunkView, now: Duration) {
        // These kinds ignore the pages' backoffs, so one idle threshold would evict a periodic job's memory.
        let is_in_use = kind == ProbeKind::Sample
            || kind == ProbeKind::Whole && 2 * self.count_proved_pages(index, view) > view.resident.len();
        let chunk = &mut self.chunks[index];
        chunk.needs_long_probe = is_in_use && !chunk.blocks.is_mostly_busy();
        (chunk.phase, chunk.stage_time, chunk.sequence) = (Phase::Probing(kind), now, 0..0);
        (chunk.run_sample, chunk.needs_review) = (None, false);
        self.waiting.set_deadline(index, None);
        self.probes.set_deadline(
            index,
            Some(now + self.periods.threshold / if kind == ProbeKind::Runs { 2 } else { 1 }),
        );
        // The victim must not seem older than its new pages.
        self.postpone_victim(index, now);
    }

    fn finish_probe(
        &mut self,
        index: usize,
        kind: ProbeKind,
        view: &ChunkView,
        budget: &mut StallBudget,
        now: Duration,
    ) -> Option<Action> {
        if let ProbeKind::Rate { .. } = kind {
            return Some(self.end_untouched_rate_probe(index, now));
        }
        let chunk = &self.chunks[index];
        let end_time = chunk.stage_time + self.periods.long_probe;
        if chunk.needs_long_probe && now < end_time {
            // The period shrinks when the bucket fills.
            self.probes.set_deadline(
                index,
                Some(end_time.min(now + self.periods.threshold.mul_f64(REVIEW_THRESHOLDS))),
            );
            return None;
        }
        if chunk.needs_long_probe {
            budget.anticipate_refaults(
                view.staged.len() * if kind == ProbeKind::Sample { SAMPLE_STRIDE } else { 1 },
            );
        }
        self.schedule_visit(index, Some(now));
        let chunk = &mut self.chunks[index];
        if kind == ProbeKind::Runs {
            return None;
        } else if kind == ProbeKind::Whole {
            chunk.meter = TouchMeter::default();
            // A stamp at the beginning would have restarted the backoffs of a chunk that is touched.
            let stage_time = chunk.stage_time;
            self.stamp_pages(index, &view.staged, stage_time);
        } else if kind == ProbeKind::Sample && view.staged.len() > 1 {
            // What the other pages have done before is outdated.
            self.update_histories(index, view.resident.iter(), |history| history.with_level(0));
        } else if let Some(action) = self.plan_collapse(index, view, 0, budget, now) {
            return Some(action);
        }
        (!view.staged.is_empty()).then(|| {
            self.chunks[index].phase = Phase::Evicting;
            self.chunks[index].needs_review =
                view.staged.iterate_runs().any(|run| run.len() >= BLOCK_PAGES / 2);
            self.waiting.set_deadline(index, None);
            Action::Evict
        })
    }

    /// Returns the sample to stage now, if one is due, and the time until then.
    fn select_sample(&self, index: usize, view: &ChunkView, now: Duration) -> (PageSet, Duration) {
        let factor = if view.mapping == Mapping::Huge { HUGE_SAMPLE_FACTOR } else { 1.0 };
        let get_due_time = |time| time + self.periods.long_probe.mul_f64(factor * draw_jitter(index, time));
        let delay = self.chunks[index].sample_time.map_or(now, get_due_time).saturating_sub(now);
        let remainder = usize::from(hash_visit(index, now)) % SAMPLE_STRIDE;
        let is_due = |offset: &usize| delay.is_zero() && offset % SAMPLE_STRIDE == remainder;
        (view.resident.iter().filter(is_due).collect(), delay.max(self.periods.threshold))
    }

    /// Returns the resident pages whose backoff has ended, and the time until the next one's does.
    fn select_due_pages(&self, index: usize, view: &ChunkView, now: Duration) -> (PageSet, Duration) {
        let (mut pages, mut tick_count, tick) = (PageSet::default(), u16::MAX, self.periods.get_tick(now));
        for offset in view.resident.iter() {
            match self.periods.count_backoff_ticks(self.get_history(index, offset), tick) {
                0 => pages.insert(offset),
                remaining_count => tick_count = tick_count.min(remaining_count),
            }
        }
        (pages, self.periods.convert_ticks(tick_count))
    }

    /// Counts the resident pages that have proved to be in use.
    fn count_proved_pages(&self, index: usize, view: &ChunkView) -> usize {
        view.resident.iter().filter(|offset| self.get_level(index, *offset) > 0).count()
    }

    /// Whether `cold_count` pages of a huge page are worth its TLB misses.
    fn should_split(&self, index: usize, cold_count: f64, budget: &StallBudget) -> bool {
        let max_rate = budget.get_justified_touch_rate(cold_count).min(budget.get_spare_touch_rate());
        cold_count >= MIN_COLD_PAGES as f64 && self.chunks[index].meter.get_rate() < max_rate
    }

    /// Collapses a split chunk that costs more than it saves, even if `unproved_count` of its resident pages are cold.
    fn plan_collapse(
        &mut self,
        index: usize,
        view: &ChunkView,
        unproved_count: usize,
        budget: &StallBudget,
        now: Duration,
    ) -> Option<Action> {
        let (chunk, threshold) = (&mut self.chunks[index], self.periods.threshold);
        let cold_count = (CHUNK_PAGES - view.resident.len() + unproved_count) as f64;
        let is_unprofitable = cold_count < MIN_COLD_PAGES as f64
            || chunk.meter.get_rate() > COLLAPSE_MARGIN * budget.get_justified_touch_rate(cold_count)
                && budget.has_costly_splits();
        if view.mapping == Mapping::Huge {
            chunk.collapse_time = Duration::ZERO;
        }
        if view.mapping != Mapping::Split || !is_unprofitable || now < chunk.collapse_time {
            return None;
        }
        chunk.collapse_time = now + COLLAPSE_RETRY_THRESHOLDS * threshold;
        self.schedule_visit(index, Some(now + threshold));
        Some(Action::Collapse)
    }
}

pub(super) fn hash_visit(index: usize, now: Duration) -> u16 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let key = (index as u64) << 32 ^ now.as_secs() ^ u64::from(now.subsec_micros()) << 12;
    let product = key.wrapping_mul(MULTIPLIER);
    ((product ^ product >> 32).wrapping_mul(MULTIPLIER) >> 48) as u16
}

pub(super) fn hash_blocks(index: usize, now: Duration) -> impl Fn(usize) -> u16 {
    move |block| hash_visit(index * CHUNK_PAGES + block, now)
}

/// A factor between 0.5 and 1.5, which keeps the chunks from staying in step with each other or with a periodic job.
pub(super) fn draw_jitter(index: usize, now: Duration) -> f64 {
    0.5 + f64::from(hash_visit(index, now)) / f64::from(u16::MAX)
}
