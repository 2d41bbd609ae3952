//! The parameters of one guest's day, and the access rates that follow from them.

use std::f64::consts::TAU;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ORACLE_IDLE_TICKS, TICK_SECONDS, TICKS_PER_DAY, TICKS_PER_HOUR, truncate_count};

const PEAK_TICK: u32 = 14 * TICKS_PER_HOUR;
/// Accesses per second to any page at full load: one in two days.
pub(crate) const BACKGROUND_RATE: f64 = 1.0 / 172_800.0;
/// The last rank of a band is at most this many times its first.
const BAND_GROWTH: f64 = 1.05;

/// Returns the traffic at `tick` as a share of the peak's: 1 at 14:00, and 0.2 at 02:00.
pub fn compute_load(tick: u32) -> f64 {
    0.6 + 0.4 * (TAU * (f64::from(tick) - f64::from(PEAK_TICK)) / f64::from(TICKS_PER_DAY)).cos()
}

/// A recurring pass over part of a guest's memory, such as a backup or a garbage collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// The pass starts whenever the tick, modulo `period_ticks`, equals this.
    pub start_tick: u32,
    pub period_ticks: u32,
    /// At most `period_ticks`.
    pub duration_ticks: u32,
    /// The pages that it reads once per pass, as shares of the guest's size.
    pub extent: Range<f64>,
    /// Otherwise the order is scattered.
    pub is_sequential: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuestModel {
    pub seed: u64,
    pub page_count: u32,
    /// Pages of the modelled guest that each page represents. It is 1 except after [`Self::take_sample`].
    pub scale: f64,
    pub vcpu_count: u32,
    pub has_huge_pages: bool,
    /// Share of the pages that receive Zipf traffic.
    pub active_share: f64,
    pub zipf_exponent: f64,
    /// Zipf accesses per second of the whole modelled guest, at full load.
    pub peak_rate: f64,
    /// Length of a run of adjacent pages with adjacent ranks. Runs are not aligned to huge pages.
    pub run_pages: u32,
    /// Share of the runs that move to other addresses per hour.
    pub drift_per_hour: f64,
    pub jobs: Vec<Job>,
}

/// Adjacent ranks whose pages have the same access rate.
pub(crate) struct Band {
    pub ranks: Range<u32>,
    /// Accesses per second and page, at full load.
    pub page_rate: f64,
}

impl GuestModel {
    /// Returns a model of at most `max_page_count` pages with the same distribution of rates per page.
    /// A simulator divides the guest's vCPUs by the `scale` of the result.
    pub fn take_sample(&self, max_page_count: u32) -> Self {
        let page_count = self.page_count.min(max_page_count);
        let scale = self.scale * f64::from(self.page_count) / f64::from(page_count);
        Self { page_count, scale, ..self.clone() }
    }

    pub(crate) fn get_run_count(&self) -> u32 {
        self.page_count / self.run_pages
    }

    pub(crate) fn compute_bands(&self) -> Vec<Band> {
        let active_count =
            truncate_count(self.active_share * f64::from(self.get_run_count() * self.run_pages));
        // The integral of rank^-exponent, which approximates the sum over the modelled guest's ranks.
        let integrate_weight = |rank: u32| {
            let (position, power) = (f64::from(rank) * self.scale + 0.5, 1.0 - self.zipf_exponent);
            if power.abs() < 1e-9 { position.ln() } else { position.powf(power) / power }
        };
        let total_weight = integrate_weight(active_count) - integrate_weight(0);
        let (mut bands, mut start) = (Vec::new(), 0);
        while start < active_count {
            let end = truncate_count(f64::from(start) * BAND_GROWTH).clamp(start + 1, active_count);
            let traffic_share = (integrate_weight(end) - integrate_weight(start)) / total_weight;
            let page_rate = self.peak_rate * traffic_share / (f64::from(end - start) * self.scale);
            bands.push(Band { ranks: start..end, page_rate });
            start = end;
        }
        bands
    }

    /// Returns the expected share of pages that the oracle holds evicted at full load. It ignores drift.
    pub fn estimate_peak_cold_share(&self) -> f64 {
        let idle_seconds = f64::from(ORACLE_IDLE_TICKS) * TICK_SECONDS;
        let count_hot_pages =
            |band: &Band| band.ranks.len() as f64 * -(-band.page_rate * idle_seconds).exp_m1();
        let hot_count: f64 = self.compute_bands().iter().map(count_hot_pages).sum();
        let frequent_jobs = self.jobs.iter().filter(|job| job.period_ticks < TICKS_PER_DAY);
        let unread_shares = frequent_jobs.map(|job| {
            let hot_time_share = (f64::from(ORACLE_IDLE_TICKS) / f64::from(job.period_ticks)).min(1.0);
            1.0 - (job.extent.end - job.extent.start) * hot_time_share
        });
        (1.0 - hot_count / f64::from(self.page_count)) * unread_shares.product::<f64>()
    }
}
