//! Decides, chunk by chunk, which pages to stage as a probe and when they count as cold. No I/O.
//!
//! A page that stays staged for the idle threshold was neither read nor written. Every touch of a staged
//! page costs the guest a fault, so probes go from cheap to expensive:
//!
//! 1. `Coarse`: the whole chunk. A touch returns all but its two [`Edges`], so a hot chunk costs three faults.
//!    An edge that stays cold grows. A huge page returns whole, and must be split to probe its edges.
//! 2. `Fine`: page by page, for scattered cold pages, paced by a [`ProbeBudget`]. A `Recheck` is one of only the
//!    [`RestoredPages`].
//!
//! A split slows every later access to a huge page, so a [`RateMeasurement`] precedes it and can forbid it.
//! Chunks that proved hot are probed in a rotating sample, and all at once when the sample has turned cold.
//! `journal/idle-detection.md` compares the alternatives.

mod budget;
mod chunk_view;
mod edges;
mod fault_cost;
mod rechecks;
mod scans;
mod split_budget;
mod touch_rate;

use std::cmp::Reverse;
use std::time::{Duration, Instant};

pub use self::budget::ProbeBudget;
use self::budget::{MIN_PAGES_TO_SWEEP, SweepTimes};
pub use self::chunk_view::ChunkView;
use self::edges::Edges;
use self::fault_cost::HandledFaults;
use self::rechecks::RestoredPages;
use self::scans::ScanDetector;
pub use self::touch_rate::{MEASUREMENT_GROUP_SIZE, MEASUREMENT_STEP_INTERVAL};
use self::touch_rate::{RateMeasurement, TouchRate};
use crate::addresses::{Addresses, CHUNK_PAGES, get_page_range, intersect};

/// An edge grows at most this many times per idle period. Under the default threshold, that is once per tick.
const GROWTH_STEPS_PER_PERIOD: u32 = 48;
/// A chunk whose resident pages form more runs than this is too expensive to stage without pacing.
const MAX_COARSE_RUNS: usize = 8;
/// A huge page stays whole unless it has this many cold pages at its edges. Runs of 2 MiB lose 1.6% by it.
pub const MIN_EDGE_PAGES_TO_SPLIT: usize = CHUNK_PAGES / 8;
/// A huge page stays whole unless it has this many scattered cold pages.
const MIN_SCATTERED_PAGES_TO_SPLIT: usize = CHUNK_PAGES / 2;
/// A sweep starts its probes in this many groups, over a quarter of a threshold.
const SWEEP_GROUP_COUNT: usize = 8;
/// Minimum number of idle periods between two fine probes of a chunk.
const FINE_PROBE_PERIODS: u32 = 4;
/// The delay before incompressible pages are probed again doubles from [`FINE_PROBE_PERIODS`] at most this often.
const MAX_INCOMPRESSIBLE_BACKOFF: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Waiting,
    Coarse,
    Fine {
        page_count: usize,
        charged_faults: usize,
        /// The chunk has too many runs for a coarse probe.
        is_fragmented: bool,
    },
    Recheck {
        charged_faults: f64,
    },
    /// The staged pages are cold and await publication.
    Cold,
    /// The publisher has the chunk in its queue.
    Queued,
    /// `page_count` cold pages did not compress. They stay staged, which proves that they have not changed.
    Incompressible {
        page_count: usize,
    },
}

/// What the idle tracker must do to a chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProbeAction {
    /// Stage the resident pages; a huge page stays whole.
    Stage,
    /// Stage the resident pages so that they can return one by one.
    StageAndSplit,
    /// Stage the resident pages on both sides of a gap, which splits a huge page.
    StageAround(Addresses),
    /// Stage the pages at these ascending addresses.
    StagePages(Vec<usize>),
    Unstage,
    /// Unstage, and restore the huge page that the probe split.
    UnstageAndCollapse,
}

#[derive(Clone)]
pub struct ChunkProbe {
    phase: Phase,
    /// When the phase began; while `Waiting`, when the next coarse probe is due.
    phase_time: Instant,
    /// When the probe last staged pages.
    stage_time: Instant,
    /// When a fine probe is due; `None` until a coarse probe has proved insufficient.
    fine_probe_time: Option<Instant>,
    last_fine_probe_time: Option<Instant>,
    /// The latest sweeps that the chunk has joined.
    sweep_times: SweepTimes,
    /// The last coarse probe left hot pages, so the chunk is probed only as part of a sample.
    is_hot: bool,
    /// A sweep or the sample awaits the probe of this huge page's edges.
    is_edge_probe_due: bool,
    /// How often a regular coarse probe has been due.
    period_count: usize,
    /// Whether `phase_time` is that of a probe. If not, the first tick that finds pages sets it.
    is_scheduled: bool,
    has_been_probed: bool,
    edges: Edges,
    touch_count: usize,
    /// The faults since the last tick.
    handled_faults: HandledFaults,
    /// For how many ticks the budget has refused the coarse probe that is due.
    deferral_count: usize,
    /// The probe in progress splits a huge page.
    was_huge: bool,
    /// The kernel could not keep the huge page whole in a probe that was not meant to split it.
    needs_collapse: bool,
    /// While this is present, the probe of the phase awaits its result and has not begun.
    measurement: Option<RateMeasurement>,
    /// Touches per second before the huge page was split; zero if it is whole.
    split_touch_rate: f64,
    /// Consecutive fine probes that found little.
    fine_backoff: u8,
    /// Consecutive publications whose pages did not compress.
    incompressible_backoff: u8,
    scans: ScanDetector,
    restored_pages: RestoredPages,
}

impl ChunkProbe {
    /// The first probe is due at `start_time`.
    pub fn new(start_time: Instant) -> Self {
        Self {
            phase: Phase::Waiting,
            phase_time: start_time,
            stage_time: start_time,
            fine_probe_time: None,
            last_fine_probe_time: None,
            sweep_times: SweepTimes::default(),
            is_hot: false,
            is_edge_probe_due: false,
            period_count: 0,
            is_scheduled: true,
            has_been_probed: false,
            edges: Edges::default(),
            touch_count: 0,
            handled_faults: HandledFaults::default(),
            deferral_count: 0,
            was_huge: false,
            needs_collapse: false,
            measurement: None,
            split_touch_rate: 0.0,
            fine_backoff: 0,
            incompressible_backoff: 0,
            scans: ScanDetector::default(),
            restored_pages: RestoredPages::default(),
        }
    }

    /// The first probe is due an eighth of a threshold after the chunk gets pages. An earlier one would meet the
    /// thread that is filling the chunk, and could split a huge page that was just allocated.
    pub fn new_unscheduled(now: Instant) -> Self {
        Self { is_scheduled: false, ..Self::new(now) }
    }

    /// Memory is short, so `page_count` pages were staged regardless of the budget. They count as a fine probe.
    /// Returns whether the chunk has proved hot before.
    pub fn begin_pressure_probe(&mut self, now: Instant, page_count: usize) -> bool {
        let is_hot = self.is_hot || self.touch_count > 0;
        (self.was_huge, self.measurement) = (false, None);
        self.enter_phase(Phase::Fine { page_count, charged_faults: 0, is_fragmented: false }, now);
        is_hot
    }

    pub fn get_stage_time(&self) -> Instant {
        self.stage_time
    }

    pub fn record_refault(&mut self, address: usize) {
        self.restored_pages.insert(address);
        self.scans.record_refault();
    }

    /// Pages have returned that the guest may never touch. They do not count as a scan, and the
    /// next fine probes look for them first.
    pub fn record_prefetch(&mut self, now: Instant) {
        self.scans.stop_counting();
        self.is_hot = false;
        (self.fine_probe_time, self.last_fine_probe_time) = (Some(now), None);
    }

    /// Records that a huge page was staged whole, but returns as base pages.
    pub fn request_collapse(&mut self) {
        self.needs_collapse = true;
    }

    /// Records a fault on the staged page at `address`, and returns the part of `chunk` to move back.
    pub fn record_touch(&mut self, chunk: &Addresses, address: usize, now: Instant) -> Addresses {
        if let Some(measurement) = &mut self.measurement {
            measurement.record_touch(now);
            return chunk.clone();
        }
        self.touch_count += 1;
        let addresses = match self.phase {
            Phase::Coarse => {
                self.edges.record_touch(chunk, address);
                self.edges.get_gap()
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

    /// Records the time from reading a touch's event until the pages have returned.
    pub fn record_handling(&mut self, duration: Duration) {
        self.handled_faults.record_fault(duration);
    }

    /// Chunks advance in this order, so the fault budget goes to those that have waited longest. Ties are in
    /// bit-reversed order, which makes the latest fine probes a sample of the whole guest.
    pub fn get_order_key(&self, chunk_index: usize) -> impl Ord + Copy + use<> {
        (Reverse(self.deferral_count), self.last_fine_probe_time, chunk_index.reverse_bits())
    }

    pub fn get_split_touch_rate(&self) -> f64 {
        self.split_touch_rate
    }

    pub fn is_measuring(&self) -> bool {
        self.measurement.is_some()
    }

    /// Call every [`MEASUREMENT_STEP_INTERVAL`] between ticks, for at most [`MEASUREMENT_GROUP_SIZE`] chunks, as
    /// long as the result is `Stage`.
    pub fn advance_measurement(&mut self, now: Instant) -> Option<ProbeAction> {
        Some(if self.measurement.as_mut()?.advance(now) { ProbeAction::Stage } else { ProbeAction::Unstage })
    }

    pub fn is_waiting(&self) -> bool {
        self.phase == Phase::Waiting
    }

    /// If the staged pages are cold, until when they may wait for others to fill a batch.
    pub fn get_publication_deadline(&self, threshold: Duration) -> Option<Instant> {
        (self.phase == Phase::Cold).then(|| self.phase_time + threshold / 8)
    }

    pub fn is_queued(&self) -> bool {
        self.phase == Phase::Queued
    }

    pub fn mark_queued(&mut self) {
        self.phase = Phase::Queued;
        self.scans.record_eviction();
    }

    /// Ends the `Queued` phase.
    pub fn finish_publication(&mut self, now: Instant, threshold: Duration) {
        self.incompressible_backoff = 0;
        self.enter_phase(Phase::Waiting, now + threshold);
    }

    /// Ends the `Queued` phase, if the `page_count` pages that are still staged did not compress.
    pub fn mark_incompressible(&mut self, now: Instant, page_count: usize) {
        if self.is_queued() {
            (self.phase, self.phase_time) = (Phase::Incompressible { page_count }, now);
        }
    }

    pub fn advance(
        &mut self,
        now: Instant,
        threshold: Duration,
        chunk: &impl ChunkView,
        budget: &mut ProbeBudget,
    ) -> Option<ProbeAction> {
        if self.is_waiting() && std::mem::take(&mut self.needs_collapse) {
            return Some(ProbeAction::UnstageAndCollapse);
        }
        self.scans.advance(now, threshold);
        budget.record_faults(
            std::mem::take(&mut self.handled_faults),
            matches!(self.phase, Phase::Fine { .. } | Phase::Recheck { .. }),
        );
        if let Some(measurement) = &mut self.measurement {
            // The faults of this tick's probes would distort an unfinished measurement, so it starts again.
            return match std::mem::take(measurement).get_rate() {
                Some(touch_rate) => self.split_if_within_limit(now, threshold, touch_rate, budget),
                None => (chunk.get_staged_count() > 0).then_some(ProbeAction::Unstage),
            };
        }
        let staged_count = chunk.get_staged_count();
        let idle_period = self.scans.get_idle_period(threshold);
        let is_finished = staged_count == 0 || now >= self.stage_time + idle_period;
        let is_gap_resident = self.touch_count > 0 || self.was_huge;
        if self.phase == Phase::Coarse
            && staged_count >= MIN_PAGES_TO_SWEEP
            && now >= self.phase_time + idle_period / 4
        {
            self.request_sweeps(now, threshold, budget);
        }
        match self.phase {
            Phase::Waiting => self.start_probe(now, threshold, chunk, budget),
            Phase::Coarse if is_gap_resident && staged_count > 0 && self.edges.can_grow() => {
                (now >= self.stage_time + idle_period / GROWTH_STEPS_PER_PERIOD).then(|| {
                    self.stage_time = now;
                    self.edges.grow();
                    ProbeAction::StageAround(self.edges.get_gap())
                })
            }
            Phase::Coarse if is_finished => self.finish_coarse_probe(now, threshold, staged_count),
            Phase::Fine { page_count, charged_faults, is_fragmented } if is_finished => {
                let cold_count = self.count_evictable_pages(staged_count, MIN_SCATTERED_PAGES_TO_SPLIT);
                // Around a single hot run, a coarse probe finds the cold pages with far fewer faults.
                let scattered_count = if chunk.iterate_resident_runs().count() == 1 { 0 } else { cold_count };
                if self.touch_count > 0 || is_fragmented {
                    budget.record_fine_probe(page_count, charged_faults, self.touch_count, scattered_count);
                } else {
                    // A run that has turned entirely cold says nothing about chunks that need fine probes.
                    budget.refund_faults(charged_faults as f64);
                }
                self.fine_backoff =
                    if scattered_count * 8 < page_count { (self.fine_backoff + 1).min(3) } else { 0 };
                self.fine_probe_time = Some(now + idle_period * (FINE_PROBE_PERIODS << self.fine_backoff));
                self.finish_probe(now, threshold, cold_count)
            }
            Phase::Recheck { charged_faults } if is_finished => {
                budget.rechecks.record_recheck(charged_faults, self.touch_count, staged_count);
                self.finish_probe(now, threshold, staged_count)
            }
            Phase::Cold if staged_count == 0 => self.finish_probe(now, threshold, 0),
            Phase::Incompressible { page_count } => {
                let delay = threshold * (FINE_PROBE_PERIODS << self.incompressible_backoff);
                let is_mostly_touched = staged_count <= page_count / 2;
                // Finding other cold pages of the chunk publishes these again.
                if is_mostly_touched || chunk.get_resident_count() > 0 && now >= self.phase_time + delay {
                    self.incompressible_backoff = match is_mostly_touched {
                        true => 0,
                        false => MAX_INCOMPRESSIBLE_BACKOFF.min(self.incompressible_backoff + 1),
                    };
                    self.enter_phase(Phase::Waiting, now);
                }
                None
            }
            _ => None,
        }
    }

    /// The coarse probe seems to find cold pages, so chunks outside the sample may have some too.
    fn request_sweeps(&mut self, now: Instant, threshold: Duration, budget: &mut ProbeBudget) {
        // A cold edge of a huge page need not be a change, since only a split can show it.
        if std::mem::take(&mut self.is_hot) && !self.was_huge {
            budget.request_coarse_sweep(now, threshold);
        }
        // The guest's first cold run may end inside huge pages that no sample includes.
        if self.was_huge || budget.sweep_times.edge.is_none() {
            budget.request_edge_sweep(now, threshold);
        }
    }

    fn finish_coarse_probe(
        &mut self,
        now: Instant,
        threshold: Duration,
        staged_count: usize,
    ) -> Option<ProbeAction> {
        let cold_count = self.count_evictable_pages(staged_count, MIN_EDGE_PAGES_TO_SPLIT);
        let is_touched = self.touch_count > 0;
        self.is_hot = is_touched || cold_count == 0;
        // What remains beside a cold run is more likely a hot run than scattered pages. Later edges must not
        // postpone the fine probe again: a skewed workload has some in every period.
        let is_first_edge_probe = self.was_huge || self.fine_probe_time.is_none();
        if is_touched && cold_count > 0 && is_first_edge_probe {
            self.postpone_fine_probe(now, threshold);
        } else if is_touched {
            self.fine_probe_time.get_or_insert(now);
        }
        self.finish_probe(now, threshold, cold_count)
    }

    fn start_probe(
        &mut self,
        now: Instant,
        threshold: Duration,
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
        if !std::mem::replace(&mut self.is_scheduled, true) {
            self.phase_time = now + threshold / 8;
        }
        self.join_sweeps(budget.sweep_times, threshold, chunk);
        let is_fragmented = || chunk.iterate_resident_runs().nth(MAX_COARSE_RUNS).is_some();
        if !self.is_edge_probe_due
            && self.fine_probe_time.is_some_and(|time| time <= now)
            && let Some(charged_faults) = budget.try_charge(page_count, self.last_fine_probe_time.is_some())
        {
            (self.last_fine_probe_time, self.restored_pages) = (Some(now), RestoredPages::default());
            self.enter_phase(Phase::Fine { page_count, charged_faults, is_fragmented: is_fragmented() }, now);
            return if chunk.is_huge() {
                self.request_split(budget)
            } else {
                Some(ProbeAction::StageAndSplit)
            };
        }
        if budget.rechecks.is_in_burst()
            && is_fragmented()
            && let pages = self.restored_pages.list_resident_pages(chunk)
            && let Some(charged_faults) = budget.rechecks.try_charge(pages.len())
        {
            self.restored_pages.begin_recheck();
            self.enter_phase(Phase::Recheck { charged_faults }, now);
            return Some(ProbeAction::StagePages(pages));
        }
        if now < self.phase_time {
            return None;
        }
        if !budget.can_start_coarse_probe() {
            self.deferral_count += 1;
            return None;
        }
        (self.phase_time, self.deferral_count) = (now + threshold, 0);
        self.period_count += usize::from(!self.is_edge_probe_due);
        let sample_index = chunk.get_index() + self.period_count;
        let is_edge_probe_due = (self.is_edge_probe_due && !budget.splits.is_guest_busy())
            || budget.is_in_edge_sample(sample_index);
        let should_probe_edges = is_edge_probe_due && chunk.is_huge();
        // The first probe keeps a huge page whole, because one that is entirely cold needs no other.
        let should_split = should_probe_edges && self.has_been_probed;
        self.is_edge_probe_due = should_probe_edges && !should_split;
        if self.is_hot && !should_split && !budget.is_in_coarse_sample(sample_index, page_count) {
            return None;
        }
        let runs: Vec<_> = chunk.iterate_resident_runs().take(MAX_COARSE_RUNS + 1).collect();
        if runs.len() > MAX_COARSE_RUNS {
            self.fine_probe_time.get_or_insert(now);
            return None;
        }
        self.edges = Edges::new(&(runs.first()?.start..runs.last()?.end));
        self.has_been_probed = true;
        budget.charge_coarse_probe(should_split);
        self.enter_phase(Phase::Coarse, now);
        if should_split { self.request_split(budget) } else { Some(ProbeAction::Stage) }
    }

    /// Begins the probe of the present phase on a huge page, or the measurement that must precede it.
    fn request_split(&mut self, budget: &ProbeBudget) -> Option<ProbeAction> {
        (self.was_huge, self.split_touch_rate) = (true, 0.0);
        self.measurement = budget.splits.needs_measurement().then(RateMeasurement::default);
        self.measurement.is_none().then(|| self.get_split_action())
    }

    fn get_split_action(&self) -> ProbeAction {
        match self.phase {
            Phase::Coarse => ProbeAction::StageAround(self.edges.get_gap()),
            _ => ProbeAction::StageAndSplit,
        }
    }

    fn split_if_within_limit(
        &mut self,
        now: Instant,
        threshold: Duration,
        touch_rate: TouchRate,
        budget: &mut ProbeBudget,
    ) -> Option<ProbeAction> {
        self.measurement = None;
        if let Some(charged_rate) = budget.splits.try_charge(touch_rate) {
            self.split_touch_rate = charged_rate;
            self.enter_phase(self.phase, now);
            return Some(self.get_split_action());
        }
        if let Phase::Fine { charged_faults, .. } = self.phase {
            budget.refund_faults(charged_faults as f64);
        }
        self.postpone_fine_probe(now, threshold);
        (self.was_huge, self.is_hot) = (false, true);
        self.finish_probe(now, threshold, 0)
    }

    fn postpone_fine_probe(&mut self, now: Instant, threshold: Duration) {
        self.fine_probe_time = self.fine_probe_time.max(Some(now + threshold * FINE_PROBE_PERIODS));
    }

    fn join_sweeps(&mut self, latest: SweepTimes, threshold: Duration, chunk: &impl ChunkView) {
        let joined = std::mem::replace(&mut self.sweep_times, latest);
        let edge_time = latest.edge.filter(|_| latest.edge != joined.edge && chunk.is_huge());
        if let Some(sweep_time) = edge_time.or(latest.coarse.filter(|_| latest.coarse != joined.coarse)) {
            let group_fraction = (chunk.get_index() % SWEEP_GROUP_COUNT) as f64 / SWEEP_GROUP_COUNT as f64;
            self.phase_time = self.phase_time.min(sweep_time + threshold.mul_f64(group_fraction / 4.0));
            self.is_edge_probe_due |= edge_time.is_some();
            self.is_hot = false;
        }
    }

    fn count_evictable_pages(&self, staged_count: usize, min_pages_to_split: usize) -> usize {
        if self.was_huge && staged_count < min_pages_to_split { 0 } else { staged_count }
    }

    fn finish_probe(&mut self, now: Instant, threshold: Duration, cold_count: usize) -> Option<ProbeAction> {
        let was_huge = std::mem::take(&mut self.was_huge);
        let needs_collapse = std::mem::take(&mut self.needs_collapse);
        if cold_count > 0 {
            self.enter_phase(Phase::Cold, now);
            return None;
        }
        self.enter_phase(Phase::Waiting, if self.is_edge_probe_due { now } else { now + threshold });
        if was_huge {
            self.split_touch_rate = 0.0;
        }
        (was_huge || needs_collapse).then_some(ProbeAction::UnstageAndCollapse)
    }

    fn enter_phase(&mut self, phase: Phase, time: Instant) {
        (self.phase, self.phase_time, self.stage_time, self.touch_count) = (phase, time, time, 0);
    }
}

#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;
