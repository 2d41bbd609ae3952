//! Decides, chunk by chunk, which pages to stage as a probe and when they count as cold. No I/O.
//!
//! A page that stays staged for the idle threshold was neither read nor written. Every touch of a staged
//! page costs the guest a fault, so probes go from cheap to expensive:
//!
//! 1. `Coarse`: the whole chunk. A touch returns all but its two edges, so a hot chunk costs three faults.
//! 2. `Runs`: after an edge stayed cold. Any cold run of a chunk's size includes an edge, so a touch
//!    returns everything between it and the other touches.
//! 3. `Fine`: page by page, for scattered cold pages, paced by a [`FaultBudget`].

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_PAGES, get_page_range, intersect};

const EDGE_SIZE: usize = 16 * PAGE_SIZE;
/// Returned on each side of a touch in a `Runs` probe, which shortens the series of faults of a scan.
const RUN_MARGIN: usize = 4 * PAGE_SIZE;
/// A chunk whose resident pages form more runs than this is too expensive to stage without pacing.
const MAX_COARSE_RUNS: usize = 8;
/// Faults per second that fine probes may cause: under 1% of a thread at 80 µs each.
const FINE_FAULT_RATE: f64 = 120.0;
/// A huge page stays whole unless at least this many of its pages are cold.
const MIN_COLD_PAGES_TO_SPLIT: usize = CHUNK_PAGES / 2;
/// Pages that return within this many idle periods were evicted too early.
const THRASH_PERIODS: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Waiting,
    Coarse,
    Runs,
    Fine {
        page_count: usize,
        charged_faults: usize,
        was_huge: bool,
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
    fn count_resident_runs(&self) -> usize;
    fn is_huge(&self) -> bool;
}

/// A token bucket of the faults that fine probes cause.
pub struct FaultBudget {
    available_faults: f64,
    /// Running estimate of the fraction of probed pages that get touched.
    touch_ratio: f64,
}

impl Default for FaultBudget {
    fn default() -> Self {
        Self { available_faults: 0.0, touch_ratio: 0.5 }
    }
}

impl FaultBudget {
    pub fn refill(&mut self, elapsed: Duration) {
        self.add_faults(elapsed.as_secs_f64() * FINE_FAULT_RATE);
    }

    fn add_faults(&mut self, fault_count: f64) {
        self.available_faults = (self.available_faults + fault_count).min(4.0 * CHUNK_PAGES as f64);
    }

    /// Charges the expected faults of probing `page_count` pages, unless the bucket is in debt.
    #[expect(clippy::cast_possible_truncation, reason = "the estimate is at most page_count + 1")]
    fn try_charge(&mut self, page_count: usize) -> Option<usize> {
        (self.available_faults > 0.0).then(|| {
            let expected_faults = (page_count as f64 * self.touch_ratio) as usize + 1;
            self.available_faults -= expected_faults as f64;
            expected_faults
        })
    }

    fn settle(&mut self, page_count: usize, charged_faults: usize, actual_faults: usize) {
        self.add_faults(charged_faults as f64 - actual_faults as f64);
        let weight = page_count as f64 / (8 * CHUNK_PAGES) as f64;
        self.touch_ratio += weight * ((actual_faults as f64 / page_count as f64).min(1.0) - self.touch_ratio);
    }
}

#[derive(Clone)]
pub struct ChunkProbe {
    phase: Phase,
    /// When the phase began; while `Waiting`, when the next coarse probe is due.
    phase_time: Instant,
    /// When a fine probe is due; `None` until a coarse probe has proved insufficient.
    fine_probe_time: Option<Instant>,
    eviction_time: Instant,
    touch_count: usize,
    touched_span: Addresses,
    evicted_count: usize,
    refault_count: usize,
    /// Consecutive coarse probes that found the chunk hot.
    coarse_backoff: u8,
    /// Consecutive fine probes that found little.
    fine_backoff: u8,
    /// The chunk must stay idle for `threshold << thrash_level`.
    thrash_level: u8,
}

impl ChunkProbe {
    /// The first probe is due at `start_time`.
    pub fn new(start_time: Instant) -> Self {
        Self {
            phase: Phase::Waiting,
            phase_time: start_time,
            fine_probe_time: None,
            eviction_time: start_time,
            touch_count: 0,
            touched_span: 0..0,
            evicted_count: 0,
            refault_count: 0,
            coarse_backoff: 0,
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
                let start =
                    if address < chunk.start + EDGE_SIZE { chunk.start } else { chunk.start + EDGE_SIZE };
                start..if address + EDGE_SIZE >= chunk.end { chunk.end } else { chunk.end - EDGE_SIZE }
            }
            Phase::Runs => {
                let span = if self.touch_count == 1 { address..address } else { self.touched_span.clone() };
                self.touched_span =
                    span.start.min(address - RUN_MARGIN)..span.end.max(address + PAGE_SIZE + RUN_MARGIN);
                self.touched_span.clone()
            }
            Phase::Fine { was_huge: true, .. } if self.is_mostly_hot() => chunk.clone(),
            _ => get_page_range(address),
        };
        intersect(&addresses, chunk)
    }

    fn is_mostly_hot(&self) -> bool {
        self.touch_count > CHUNK_PAGES - MIN_COLD_PAGES_TO_SPLIT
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
        budget: &mut FaultBudget,
    ) -> Option<ProbeAction> {
        self.update_thrash_level(now, threshold);
        let idle_period = threshold * (1 << self.thrash_level);
        let age = now.saturating_duration_since(self.phase_time);
        let staged_count = chunk.get_staged_count();
        match self.phase {
            Phase::Waiting => self.start_probe(now, idle_period, chunk, budget),
            Phase::Coarse if self.touch_count > 0 && staged_count > 0 && age >= idle_period / 2 => {
                self.enter_phase(Phase::Runs, now);
                Some(ProbeAction::StageAndSplit)
            }
            Phase::Fine { page_count, charged_faults, was_huge }
                if staged_count == 0 || age >= idle_period =>
            {
                budget.settle(page_count, charged_faults, self.touch_count);
                self.fine_backoff =
                    if staged_count * 8 < page_count { (self.fine_backoff + 1).min(3) } else { 0 };
                self.fine_probe_time = Some(now + idle_period * (4 << self.fine_backoff));
                let should_collapse = was_huge && staged_count < MIN_COLD_PAGES_TO_SPLIT;
                self.finish_probe(now, idle_period, staged_count > 0 && !should_collapse);
                should_collapse.then_some(ProbeAction::UnstageAndCollapse)
            }
            Phase::Coarse | Phase::Runs if staged_count == 0 || age >= idle_period => {
                if self.touch_count > 0 {
                    self.fine_probe_time.get_or_insert(now);
                }
                self.finish_probe(now, idle_period, staged_count > 0);
                None
            }
            Phase::Cold if staged_count == 0 => {
                self.finish_probe(now, idle_period, false);
                None
            }
            _ => None,
        }
    }

    fn start_probe(
        &mut self,
        now: Instant,
        idle_period: Duration,
        chunk: &impl ChunkView,
        budget: &mut FaultBudget,
    ) -> Option<ProbeAction> {
        let page_count = chunk.get_resident_count();
        if chunk.get_staged_count() > 0 {
            // Left by a refused publication, or staged by one in progress, which takes them within a step.
            return Some(ProbeAction::Unstage);
        }
        if page_count == 0 {
            return None;
        }
        if self.fine_probe_time.is_some_and(|time| time <= now)
            && let Some(charged_faults) = budget.try_charge(page_count)
        {
            self.enter_phase(Phase::Fine { page_count, charged_faults, was_huge: chunk.is_huge() }, now);
            return Some(ProbeAction::StageAndSplit);
        }
        if now < self.phase_time {
            return None;
        }
        if chunk.count_resident_runs() > MAX_COARSE_RUNS {
            self.fine_probe_time.get_or_insert(now);
            self.phase_time = now + idle_period;
            return None;
        }
        self.enter_phase(Phase::Coarse, now);
        Some(ProbeAction::Stage)
    }

    fn finish_probe(&mut self, now: Instant, idle_period: Duration, has_cold_pages: bool) {
        if has_cold_pages {
            self.coarse_backoff = 0;
            self.enter_phase(Phase::Cold, now);
        } else {
            self.enter_phase(Phase::Waiting, now + idle_period * (1 << self.coarse_backoff));
            self.coarse_backoff = (self.coarse_backoff + 1).min(2);
        }
    }

    /// Judges an eviction once an eighth of its pages have come back.
    fn update_thrash_level(&mut self, now: Instant, threshold: Duration) {
        if self.evicted_count > 0 && self.refault_count * 8 >= self.evicted_count {
            let is_early = now < self.eviction_time + threshold * (THRASH_PERIODS << self.thrash_level);
            self.thrash_level =
                if is_early { (self.thrash_level + 1).min(5) } else { self.thrash_level.saturating_sub(1) };
            self.evicted_count = 0;
        }
    }

    fn enter_phase(&mut self, phase: Phase, time: Instant) {
        (self.phase, self.phase_time, self.touch_count) = (phase, time, 0);
    }
}
