//! Derives the guests of a host from a seed and their sizes.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{GuestModel, Job, PAGES_PER_GIB, TICKS_PER_DAY, TICKS_PER_HOUR, TICKS_PER_THRESHOLD};

/// 2 MiB/s.
const BACKUP_PAGES_PER_TICK: u32 = 7_680;
/// Bounds of the busiest guest's accesses per second and GiB.
const INTENSITY_BOUNDS: (f64, f64) = (1.0, 1e7);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostLayout {
    pub seed: u64,
    /// The size of each guest.
    pub page_counts: Vec<u32>,
    /// Sizes of further guests, each with the traffic per GiB of a random one. They change no other guest.
    pub added_page_counts: Vec<u32>,
    /// Share of all pages that have been idle for four thresholds at the peak. It determines the traffic.
    pub peak_cold_share: f64,
    /// Share of the guests that have huge pages, spread evenly over the list. The first has them unless it is 0.
    pub huge_page_share: f64,
    /// Replaces the random [`GuestModel::run_pages`] of every guest.
    pub run_pages: Option<u32>,
}

impl HostLayout {
    pub fn new(seed: u64, page_counts: Vec<u32>) -> Self {
        Self {
            seed,
            page_counts,
            added_page_counts: Vec::new(),
            peak_cold_share: 0.6,
            huge_page_share: 0.75,
            run_pages: None,
        }
    }

    /// The guests' accesses per GiB follow a Zipf distribution with exponent 1, in random order.
    pub fn generate_guests(&self) -> Vec<GuestModel> {
        let mut generator = SmallRng::seed_from_u64(self.seed);
        let mut ranks: Vec<_> = (1..=self.page_counts.len()).collect();
        ranks.shuffle(&mut generator);
        let mut guests = Vec::new();
        for (&page_count, &rank) in self.page_counts.iter().zip(&ranks) {
            guests.push(self.draw_guest(&mut generator, guests.len(), page_count, rank));
        }
        let intensity = find_intensity(&guests, self.peak_cold_share);
        for &page_count in &self.added_page_counts {
            let rank = *ranks.choose(&mut generator).unwrap_or(&1);
            guests.push(self.draw_guest(&mut generator, guests.len(), page_count, rank));
        }
        guests.iter().map(|guest| multiply_rate(guest, intensity)).collect()
    }

    /// The rate of the result is that for an intensity of 1.
    fn draw_guest(&self, generator: &mut SmallRng, index: usize, page_count: u32, rank: usize) -> GuestModel {
        let count_huge_page_guests = |guest_count: usize| (guest_count as f64 * self.huge_page_share).ceil();
        GuestModel {
            seed: generator.random(),
            page_count,
            scale: 1.0,
            vcpu_count: (page_count / (2 * PAGES_PER_GIB)).clamp(1, 8),
            has_huge_pages: count_huge_page_guests(index + 1) > count_huge_page_guests(index),
            active_share: generator.random_range(0.5..0.9),
            zipf_exponent: choose_value(generator, [0.7, 1.0, 1.0, 1.3]),
            peak_rate: f64::from(page_count) / f64::from(PAGES_PER_GIB) / rank as f64,
            run_pages: self.run_pages.unwrap_or(choose_value(generator, [1, 1, 16, 512])),
            drift_per_hour: choose_value(generator, [0.05, 0.05, 0.1, 0.5]),
            jobs: draw_jobs(generator, page_count),
        }
    }
}

fn choose_value<T: Copy, const N: usize>(generator: &mut SmallRng, values: [T; N]) -> T {
    values[generator.random_range(0..N)]
}

/// Every guest reads all of its memory once between 01:00 and 07:00. Half of them also scan a part of it
/// periodically, and a quarter collect garbage.
fn draw_jobs(generator: &mut SmallRng, page_count: u32) -> Vec<Job> {
    let mut jobs = vec![Job {
        start_tick: generator.random_range(TICKS_PER_HOUR..4 * TICKS_PER_HOUR),
        period_ticks: TICKS_PER_DAY,
        duration_ticks: (page_count / BACKUP_PAGES_PER_TICK).clamp(TICKS_PER_HOUR / 6, 3 * TICKS_PER_HOUR),
        extent: 0.0..1.0,
        is_sequential: true,
    }];
    let scan_period_ticks = choose_value(generator, [1, 1, 6]) * TICKS_PER_HOUR;
    let collection_period_ticks = choose_value(generator, [3, 10]) * TICKS_PER_THRESHOLD;
    for (probability, period_ticks, max_share, is_sequential) in
        [(0.5, scan_period_ticks, 0.2, true), (0.25, collection_period_ticks, 0.1, false)]
    {
        if generator.random_bool(probability) {
            let share = generator.random_range(max_share / 4.0..max_share);
            let start = generator.random_range(0.0..1.0 - share);
            jobs.push(Job {
                start_tick: generator.random_range(0..period_ticks),
                period_ticks,
                duration_ticks: period_ticks / 6,
                extent: start..start + share,
                is_sequential,
            });
        }
    }
    jobs
}

fn multiply_rate(guest: &GuestModel, factor: f64) -> GuestModel {
    GuestModel { peak_rate: guest.peak_rate * factor, ..guest.clone() }
}

/// Bisects for the factor of all rates that leaves `cold_share` cold, or comes closest to it.
fn find_intensity(guests: &[GuestModel], cold_share: f64) -> f64 {
    let (mut low, mut high) = INTENSITY_BOUNDS;
    while high > 1.001 * low {
        let middle = (low * high).sqrt();
        let count_excess_cold_pages = |guest: &GuestModel| {
            (multiply_rate(guest, middle).estimate_peak_cold_share() - cold_share)
                * f64::from(guest.page_count)
        };
        if guests.iter().map(count_excess_cold_pages).sum::<f64>() > 0.0 {
            low = middle;
        } else {
            high = middle;
        }
    }
    low
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Oracle, Trace};

    fn create_layout(seed: u64) -> HostLayout {
        HostLayout::new(seed, [[4 * PAGES_PER_GIB; 4], [PAGES_PER_GIB / 16; 4]].concat())
    }

    #[test]
    fn the_oracle_finds_the_requested_cold_share_at_the_peak_and_more_at_night() {
        for (seed, peak_cold_share) in [(1, 0.6), (2, 0.6), (3, 0.7), (4, 0.5)] {
            let guests = HostLayout { peak_cold_share, ..create_layout(seed) }.generate_guests();
            let measure_cold_share = |hour: u32| {
                let count_cold_pages = |guest: &GuestModel| {
                    let sample = guest.take_sample(8_192);
                    let mut oracle = Oracle::new(vec![0; sample.page_count as usize]);
                    let ticks = Trace::new(&sample, hour * TICKS_PER_HOUR - 40).take(41);
                    let last_sample =
                        ticks.map(|tick| oracle.record_tick(tick.iterate_pages())).reduce(|_, b| b);
                    last_sample.unwrap().evicted_page_count as f64 * sample.scale
                };
                guests.iter().map(count_cold_pages).sum::<f64>()
                    / guests.iter().map(|guest| f64::from(guest.page_count)).sum::<f64>()
            };
            let cold_share = measure_cold_share(14);
            assert!((cold_share - peak_cold_share).abs() < 0.04, "seed {seed}: {cold_share}");
            assert!(measure_cold_share(24) > cold_share + 0.1);
        }
    }

    #[test]
    fn added_guests_change_no_other_guest() {
        let guests = HostLayout { added_page_counts: vec![4_096; 3], ..create_layout(1) }.generate_guests();
        assert_eq!(guests.len(), 11);
        assert_eq!(guests[..8], create_layout(1).generate_guests());
    }

    #[test]
    fn huge_pages_are_spread_over_the_guests() {
        for (huge_page_share, expected_indexes) in
            [(0.0, vec![]), (0.25, vec![0, 4]), (1.0, (0..8).collect())]
        {
            let guests = HostLayout { huge_page_share, ..create_layout(1) }.generate_guests();
            assert_eq!(
                Vec::from_iter((0..8).filter(|index| guests[*index].has_huge_pages)),
                expected_indexes
            );
        }
    }
}
