//! Decides, chunk by chunk, which pages to stage as a probe and when they count as cold. No I/O.
//!
//! A page that stays staged for the idle threshold was neither read nor written. Every touch of a staged
//! page costs the guest a fault, so probes go from cheap to expensive:
//!
//! 1. `Coarse`: the whole chunk. A touch returns all but its two edges, so a hot chunk costs three faults.
//!    A huge page returns whole, and must be split to probe its edges. That is done for a rotating sample,
//!    and for all huge pages (a sweep) at the start and when the sample has a cold edge.
//! 2. `Runs`: after an edge stayed cold. Any cold run of a chunk's size includes an edge, so a touch
//!    returns everything between it and the other touches.
//! 3. `Fine`: page by page, for scattered cold pages, paced by a [`ProbeBudget`].
//!
//! `journal/idle-detection.md` compares the alternatives.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, get_page_range, intersect};

const EDGE_SIZE: usize = 16 * PAGE_SIZE;
/// Returned on each side of a touch in a `Runs` probe, which shortens the series of faults of a scan.
const RUN_MARGIN: usize = 4 * PAGE_SIZE;
/// A chunk whose resident pages form more runs than this is too expensive to stage without pacing.
const MAX_COARSE_RUNS: usize = 8;
/// Faults per second that fine probes may cause: under 1% of a thread at 80 µs each.
const FINE_FAULT_RATE: f64 = 120.0;
/// Fine probes run at the full rate while at least this fraction of their pages turn out to be cold.
const FULL_RATE_COLD_RATIO: f64 = 0.05;
/// The fraction of the full rate that remains when fine probes find nothing.
const MIN_RATE_FRACTION: f64 = 0.125;
/// A huge page stays whole unless it has this many cold pages at its edges. Runs of 2 MiB lose 1.6% by it.
const MIN_EDGE_PAGES_TO_SPLIT: usize = CHUNK_PAGES / 8;
/// A huge page stays whole unless it has this many scattered cold pages.
const MIN_SCATTERED_PAGES_TO_SPLIT: usize = CHUNK_PAGES / 2;
/// One in this many probes of a hot huge page includes its edges, and so ends in a 2 MiB copy.
const EDGE_SAMPLE_INTERVAL: usize = 16;
/// Minimum number of thresholds between two sweeps.
const SWEEP_PERIODS: u32 = 4;
/// Pages that return within this many idle periods were evicted too early.
const THRASH_PERIODS: u32 = 8;
/// The idle period in thresholds, by thrash level. One early return may be a single scan, and changes nothing.
const IDLE_PERIOD_FACTORS: [u32; 5] = [1, 1, 4, 16, 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Waiting,
    Coarse,
    Runs,
    Fine {
        page_count: usize,
        charged_faults: usize,
    },
    /// The staged pages are cold and await publication.
    Cold,
    /// The publisher has the chunk in its queue.
    Queued,
}

/// What the idle tracker must do to a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeAction {
    /// Stage the resident pages; a huge page stays whole.
    Stage,
    /// Stage the resident pages so that they can return one by one.
    StageAndSplit,
    Unstage,
    /// Unstage, and restore the huge page that the probe split.
    UnstageAndCollapse,
}

/// What the policy needs to know of a chunk's pages.
pub trait ChunkView {
    fn get_resident_count(&self) -> usize;
    fn get_staged_count(&self) -> usize;
    fn iterate_resident_runs(&self) -> impl Iterator<Item = Addresses>;
    fn is_huge(&self) -> bool;
}

/// Paces the expensive probes of one guest.
pub struct ProbeBudget {
    /// A token bucket of the faults that fine probes cause.
    available_faults: f64,
    /// Running estimate of the fraction of probed pages that get touched.
    touch_ratio: f64,
    /// Running estimate of the fraction of probed pages that get evicted.
    cold_ratio: f64,
    /// When the latest sweep began.
    sweep_time: Option<Instant>,
}

impl Default for ProbeBudget {
    fn default() -> Self {
        Self { available_faults: 0.0, touch_ratio: 0.5, cold_ratio: FULL_RATE_COLD_RATIO, sweep_time: None }
    }
}

impl ProbeBudget {
    pub fn refill(&mut self, elapsed: Duration) {
        let rate_fraction = (self.cold_ratio / FULL_RATE_COLD_RATIO).clamp(MIN_RATE_FRACTION, 1.0);
        self.add_faults(elapsed.as_secs_f64() * FINE_FAULT_RATE * rate_fraction);
    }

    fn add_faults(&mut self, fault_count: f64) {
        self.available_faults = (self.available_faults + fault_count).min(4.0 * CHUNK_PAGES as f64);
    }

    /// Whether another fine probe may start.
    pub fn has_credit(&self) -> bool {
        self.available_faults > 0.0
    }

    /// Charges the expected faults of probing `page_count` pages, unless the bucket is in debt.
    #[expect(clippy::cast_possible_truncation, reason = "the estimate is at most page_count + 1")]
    fn try_charge(&mut self, page_count: usize) -> Option<usize> {
        self.has_credit().then(|| {
            let expected_faults = (page_count as f64 * self.touch_ratio) as usize + 1;
            self.available_faults -= expected_faults as f64;
            expected_faults
        })
    }

    fn request_sweep(&mut self, now: Instant, threshold: Duration) {
        if self.sweep_time.is_none_or(|time| now >= time + threshold * SWEEP_PERIODS) {
            self.sweep_time = Some(now);
        }
    }

    fn settle(&mut self, page_count: usize, charged_faults: usize, actual_faults: usize, cold_count: usize) {
        self.add_faults(charged_faults as f64 - actual_faults as f64);
        let weight = page_count as f64 / (8 * CHUNK_PAGES) as f64;
        self.touch_ratio += weight * ((actual_faults as f64 / page_count as f64).min(1.0) - self.touch_ratio);
        self.cold_ratio += weight * (cold_count as f64 / page_count as f64 - self.cold_ratio);
    }
}

#[derive(Clone)]
pub struct ChunkProbe {
    phase: Phase,
    /// When the phase began; while `Waiting`, when the next coarse probe is due.
    phase_time: Instant,
    /// When a fine probe is due; `None` until a coarse probe has proved insufficient.
    fine_probe_time: Option<Instant>,
    /// The latest sweep that the chunk has joined.
    sweep_time: Option<Instant>,
    /// A sweep has yet to probe the edges.
    is_in_sweep: bool,
    coarse_probe_count: usize,
    eviction_time: Instant,
    /// From the first to the last page of the coarse probe. Its ends are the edges.
    probed_span: Addresses,
    touch_count: usize,
    touched_span: Addresses,
    evicted_count: usize,
    refault_count: usize,
    /// The probe in progress has split a huge page.
    was_huge: bool,
    /// Consecutive fine probes that found little.
    fine_backoff: u8,
    /// Index into [`IDLE_PERIOD_FACTORS`].
    thrash_level: usize,
}

impl ChunkProbe {
    /// The first probe is due at `start_time`.
    pub fn new(start_time: Instant) -> Self {
        Self {
            phase: Phase::Waiting,
            phase_time: start_time,
            fine_probe_time: None,
            sweep_time: None,
            is_in_sweep: true,
            coarse_probe_count: 0,
            eviction_time: start_time,
            probed_span: 0..0,
            touch_count: 0,
            touched_span: 0..0,
            evicted_count: 0,
            refault_count: 0,
            was_huge: false,
            fine_backoff: 0,
            thrash_level: 0,
        }
    }

    pub fn record_refault(&mut self) {
        self.refault_count += 1;
    }

    /// Records a fault on the staged page at `address`, and returns the part of `chunk` to move back.
    pub fn record_touch(&mut self, chunk: &Addresses, address: usize) -> Addresses {
        self.touch_count += 1;
        let addresses = match self.phase {
            Phase::Coarse => {
                let (start, end) = (self.probed_span.start + EDGE_SIZE, self.probed_span.end - EDGE_SIZE);
                (if address < start { chunk.start } else { start })..if address >= end {
                    chunk.end
                } else {
                    end
                }
            }
            Phase::Runs => {
                let span = if self.touch_count == 1 { address..address } else { self.touched_span.clone() };
                self.touched_span =
                    span.start.min(address - RUN_MARGIN)..span.end.max(address + PAGE_SIZE + RUN_MARGIN);
                self.touched_span.clone()
            }
            Phase::Fine { .. }
                if self.was_huge && self.touch_count > CHUNK_PAGES - MIN_SCATTERED_PAGES_TO_SPLIT =>
            {
                chunk.clone()
            }
            _ => get_page_range(address),
        };
        intersect(&addresses, chunk)
    }

    /// Since when the staged pages have been cold, if they await publication.
    pub fn get_cold_time(&self) -> Option<Instant> {
        (self.phase == Phase::Cold).then_some(self.phase_time)
    }

    pub fn is_queued(&self) -> bool {
        self.phase == Phase::Queued
    }

    pub fn mark_queued(&mut self, now: Instant, page_count: usize) {
        self.phase = Phase::Queued;
        (self.eviction_time, self.evicted_count, self.refault_count) = (now, page_count, 0);
    }

    /// Ends the `Queued` phase.
    pub fn finish_publication(&mut self, now: Instant, threshold: Duration) {
        self.enter_phase(Phase::Waiting, now + threshold);
    }

    pub fn advance(
        &mut self,
        now: Instant,
        threshold: Duration,
        chunk: &impl ChunkView,
        budget: &mut ProbeBudget,
    ) -> Option<ProbeAction> {
        self.update_thrash_level(now, threshold);
        let idle_period = self.get_idle_period(threshold);
        let age = now.saturating_duration_since(self.phase_time);
        let staged_count = chunk.get_staged_count();
        let is_touched = self.touch_count > 0;
        let is_finished = staged_count == 0 || age >= idle_period;
        match self.phase {
            Phase::Waiting => self.start_probe(now, idle_period, chunk, budget),
            Phase::Coarse if is_touched && staged_count > 0 && age >= idle_period / 4 => {
                if self.was_huge && !self.is_in_sweep {
                    budget.request_sweep(now, threshold);
                }
                self.enter_phase(Phase::Runs, now);
                Some(ProbeAction::StageAndSplit)
            }
            Phase::Coarse if is_touched && is_finished && self.is_edge_probe_due() && chunk.is_huge() => {
                self.was_huge = true;
                self.enter_phase(Phase::Coarse, now);
                Some(ProbeAction::StageAndSplit)
            }
            Phase::Coarse | Phase::Runs if is_finished => {
                if is_touched {
                    self.fine_probe_time.get_or_insert(now);
                }
                self.is_in_sweep = false;
                let cold_count = self.count_evictable_pages(staged_count, MIN_EDGE_PAGES_TO_SPLIT);
                self.finish_probe(now, threshold, cold_count)
            }
            Phase::Fine { page_count, charged_faults } if is_finished => {
                let cold_count = self.count_evictable_pages(staged_count, MIN_SCATTERED_PAGES_TO_SPLIT);
                budget.settle(page_count, charged_faults, self.touch_count, cold_count);
                self.fine_backoff =
                    if cold_count * 8 < page_count { (self.fine_backoff + 1).min(3) } else { 0 };
                self.fine_probe_time = Some(now + idle_period * (4 << self.fine_backoff));
                self.finish_probe(now, threshold, cold_count)
            }
            Phase::Cold if staged_count == 0 => self.finish_probe(now, threshold, 0),
            _ => None,
        }
    }

    fn start_probe(
        &mut self,
        now: Instant,
        idle_period: Duration,
        chunk: &impl ChunkView,
        budget: &mut ProbeBudget,
    ) -> Option<ProbeAction> {
        let page_count = chunk.get_resident_count();
        if chunk.get_staged_count() > 0 {
            // Left by a refused publication, or staged by one in progress, which takes them within a step.
            return Some(ProbeAction::Unstage);
        }
        if page_count == 0 {
            return None;
        }
        if std::mem::replace(&mut self.sweep_time, budget.sweep_time) != budget.sweep_time && chunk.is_huge()
        {
            (self.is_in_sweep, self.phase_time) = (true, now);
        }
        if !self.is_in_sweep
            && self.fine_probe_time.is_some_and(|time| time <= now)
            && let Some(charged_faults) = budget.try_charge(page_count)
        {
            self.was_huge = chunk.is_huge();
            self.enter_phase(Phase::Fine { page_count, charged_faults }, now);
            return Some(ProbeAction::StageAndSplit);
        }
        if now < self.phase_time {
            return None;
        }
        let runs: Vec<_> = chunk.iterate_resident_runs().take(MAX_COARSE_RUNS + 1).collect();
        if runs.len() > MAX_COARSE_RUNS {
            self.fine_probe_time.get_or_insert(now);
            (self.is_in_sweep, self.phase_time) = (false, now + idle_period);
            return None;
        }
        self.probed_span = runs.first()?.start..runs.last()?.end;
        self.coarse_probe_count += 1;
        self.enter_phase(Phase::Coarse, now);
        Some(ProbeAction::Stage)
    }

    fn is_edge_probe_due(&self) -> bool {
        let sample_index = self.probed_span.start / CHUNK_SIZE + self.coarse_probe_count;
        !self.was_huge && (self.is_in_sweep || sample_index.is_multiple_of(EDGE_SAMPLE_INTERVAL))
    }

    fn get_idle_period(&self, threshold: Duration) -> Duration {
        threshold * IDLE_PERIOD_FACTORS[self.thrash_level]
    }

    fn count_evictable_pages(&self, staged_count: usize, min_pages_to_split: usize) -> usize {
        if self.was_huge && staged_count < min_pages_to_split { 0 } else { staged_count }
    }

    /// A hot chunk is probed again after one threshold. With a longer wait, a chunk that turns cold
    /// could stay in RAM for more than three.
    fn finish_probe(&mut self, now: Instant, threshold: Duration, cold_count: usize) -> Option<ProbeAction> {
        let was_huge = std::mem::take(&mut self.was_huge);
        if cold_count > 0 {
            self.enter_phase(Phase::Cold, now);
            return None;
        }
        self.enter_phase(Phase::Waiting, now + threshold);
        was_huge.then_some(ProbeAction::UnstageAndCollapse)
    }

    /// Judges an eviction once an eighth of its pages have come back.
    fn update_thrash_level(&mut self, now: Instant, threshold: Duration) {
        if self.evicted_count > 0 && self.refault_count * 8 >= self.evicted_count {
            let is_early = now < self.eviction_time + self.get_idle_period(threshold) * THRASH_PERIODS;
            self.thrash_level = if is_early {
                (self.thrash_level + 1).min(IDLE_PERIOD_FACTORS.len() - 1)
            } else {
                self.thrash_level.saturating_sub(1)
            };
            self.evicted_count = 0;
        }
    }

    fn enter_phase(&mut self, phase: Phase, time: Instant) {
        (self.phase, self.phase_time, self.touch_count) = (phase, time, 0);
    }
}

#[cfg(test)]
mod tests;
