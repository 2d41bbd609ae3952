//! The probes that end at their first touch: they find cold chunks, and measure the touch rate of the others.

use std::ops::DerefMut;
use std::time::Duration;

use super::Stripe;
use super::probing::{REVIEW_THRESHOLDS, draw_jitter, hash_visit};
use crate::CHUNK_PAGES;
use crate::budget::StallBudget;
use crate::chunk::{Action, ChunkView, Mapping, ProbeKind};
use crate::page_set::PageSet;
use crate::stall::{TLB_MISS_SECONDS, estimate_whole_probe_seconds};
use crate::touch_meter::{MEASURED_TOUCH_COUNT, TouchMeter};

/// A rate probe stages this many runs, each of up to [`RATE_RUN_PAGES`] pages.
const RATE_RUN_COUNT: usize = 8;
const RATE_RUN_PAGES: usize = 4;
/// One in this many rates of a single sample is verified, and all of them once a rate probe has found a busy chunk.
const VERIFICATION_STRIDE: u16 = 8;
/// The measurements of a split chunk may cost this share of its TLB misses.
const MEASUREMENT_SHARE: f64 = 0.1;
/// Without tokens, nothing else is a reason for a whole probe.
const MAX_INTERVAL_THRESHOLDS: f64 = 4096.0;

impl<H: DerefMut<Target = [u16]>> Stripe<H> {
    /// When the chunk at `index` needs a whole probe, unless a touch asks for one earlier.
    pub(super) fn find_whole_probe_time(
        &self,
        index: usize,
        view: &ChunkView,
        budget: &StallBudget,
    ) -> Duration {
        let (chunk, threshold) = (&self.chunks[index], self.periods.threshold);
        let Some(time) = chunk.whole_probe_time else { return Duration::ZERO };
        // Each run is two moves, and each base page an EPT refault.
        let run_count = view.resident.iterate_runs().count();
        let base_interval = if budget.has_tokens() {
            2.0 * self.periods.long_probe.div_duration_f64(threshold) + run_count as f64
        } else {
            MAX_INTERVAL_THRESHOLDS
        };
        let interval = match view.mapping {
            Mapping::Huge => REVIEW_THRESHOLDS,
            Mapping::Base => base_interval,
            Mapping::Split => {
                let seconds = f64::from(MEASURED_TOUCH_COUNT)
                    * estimate_whole_probe_seconds(run_count, view.resident.len());
                let affordable_rate = MEASUREMENT_SHARE * chunk.meter.get_rate() * TLB_MISS_SECONDS;
                (seconds / affordable_rate / threshold.as_secs_f64()).clamp(REVIEW_THRESHOLDS, base_interval)
            }
        };
        time + threshold.mul_f64(interval * draw_jitter(index, time))
    }

    /// Continues a measurement of the chunk at `index`, or begins one that is due. The chunk has no staged page.
    pub(super) fn begin_due_measurement(
        &mut self,
        index: usize,
        view: &ChunkView,
        budget: &mut StallBudget,
        now: Duration,
    ) -> Option<Action> {
        let chunk = &self.chunks[index];
        if chunk.meter.is_verifying() {
            return Some(self.begin_rate_probe(index, view, budget, now));
        }
        let needs_rate =
            (chunk.meter.is_measuring() || chunk.is_rate_outdated) && view.mapping != Mapping::Base;
        if !needs_rate && now < self.find_whole_probe_time(index, view, budget) {
            return None;
        }
        self.pace_measurement(index, view.resident.iterate_runs().count(), budget, now);
        let chunk = &mut self.chunks[index];
        (chunk.is_rate_outdated, chunk.whole_probe_time) = (false, Some(now));
        self.begin_probe(index, ProbeKind::Whole, view, now);
        Some(Action::StageWhole)
    }

    /// Whether the touch rate of the huge page at `index` must be verified before its pages are probed.
    pub(super) fn needs_verification(&self, index: usize, now: Duration) -> bool {
        let is_recently_busy = self.busy_time.is_some_and(|time| now < time + self.periods.threshold);
        self.chunks[index]
            .meter
            .is_doubtful(is_recently_busy || hash_visit(index, now).is_multiple_of(VERIFICATION_STRIDE))
    }

    /// Splits the huge page at `index`, and verifies its touch rate.
    pub(super) fn begin_rate_probe(
        &mut self,
        index: usize,
        view: &ChunkView,
        budget: &mut StallBudget,
        now: Duration,
    ) -> Action {
        let stride = view.resident.len().div_ceil(RATE_RUN_COUNT);
        let starts = view.resident.iter().skip(usize::from(hash_visit(index, now)) % stride).step_by(stride);
        let get_run = |start: usize| {
            (start..CHUNK_PAGES.min(start + RATE_RUN_PAGES))
                .take_while(|offset| view.resident.contains(*offset))
        };
        let pages: PageSet = starts.flat_map(get_run).collect();
        let scale = u8::try_from((view.resident.len() + pages.len() / 2) / pages.len()).unwrap_or(u8::MAX);
        self.chunks[index].meter.begin_verification();
        self.pace_measurement(index, pages.iterate_runs().count(), budget, now);
        self.begin_probe(index, ProbeKind::Rate { scale }, view, now);
        let timeout = TouchMeter::get_timeout(self.relevant_touch_rate) * scale.into();
        self.probes.set_deadline(index, Some(now + timeout.min(self.periods.threshold / 4)));
        Action::StagePages(pages)
    }

    fn pace_measurement(&self, index: usize, run_count: usize, budget: &mut StallBudget, now: Duration) {
        budget.pace_probe(now, 1.0, 2 * run_count);
        if self.chunks[index].meter.is_measuring() {
            budget.pause_probes(now);
        }
    }

    /// Its pages have not proved cold, since it was shorter than a threshold.
    pub(super) fn end_untouched_rate_probe(&mut self, index: usize, now: Duration) -> Action {
        let timeout = TouchMeter::get_timeout(self.relevant_touch_rate);
        self.chunks[index].meter.record_touch(timeout, self.relevant_touch_rate);
        self.schedule_visit(index, Some(now));
        Action::Unstage
    }
}
