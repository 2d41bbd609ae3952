//! Draws a guest's accesses tick by tick, in time proportional to their number.

use std::iter;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::guest::{BACKGROUND_RATE, Band};
use crate::{GuestModel, TICK_SECONDS, TICKS_PER_HOUR, compute_load, truncate_count};

/// Shifts all runs, so that those of 512 pages straddle huge pages.
pub(crate) const RUN_OFFSET_PAGES: u32 = 200;
/// Share of the runs that are in use only above some load, so that the working set grows toward the peak.
const LOAD_DEPENDENT_SHARE: f64 = 0.4;
/// A prime above any page count: its multiples, modulo a job's length, visit each page once.
const SCATTER_STRIDE: u64 = 4_294_967_311;

/// The accesses of one guest during one tick, as page indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tick {
    pub index: u32,
    /// In the order of access, spread evenly over the tick.
    pub scattered_pages: Vec<u32>,
    /// Each range is read in ascending order, spread evenly over the tick.
    pub scans: Vec<Range<u32>>,
}

impl Tick {
    pub fn iterate_pages(&self) -> impl Iterator<Item = u32> {
        self.scattered_pages.iter().copied().chain(self.scans.iter().cloned().flatten())
    }
}

/// An endless iterator over a guest's ticks.
pub struct Trace {
    model: GuestModel,
    bands: Vec<Band>,
    /// The position in memory of each run of ranks, in runs.
    run_positions: Vec<u32>,
    /// The load from which each run of ranks is in use, in percent.
    minimum_load_percents: Vec<u8>,
    pending_swap_count: f64,
    max_repeat_count: u32,
    next_tick: u32,
    generator: SmallRng,
}

impl Trace {
    pub fn new(model: &GuestModel, first_tick: u32) -> Self {
        let mut generator = SmallRng::seed_from_u64(model.seed);
        let mut run_positions: Vec<_> = (0..model.get_run_count()).collect();
        run_positions.shuffle(&mut generator);
        let draw_minimum_load =
            || if generator.random_bool(LOAD_DEPENDENT_SHARE) { generator.random_range(20..90) } else { 0 };
        Self {
            model: model.clone(),
            bands: model.compute_bands(),
            minimum_load_percents: iter::repeat_with(draw_minimum_load).take(run_positions.len()).collect(),
            run_positions,
            pending_swap_count: 0.0,
            max_repeat_count: 1,
            next_tick: first_tick,
            generator,
        }
    }

    /// Lists a page's Zipf accesses up to `max_repeat_count` times per tick instead of once. The set of pages
    /// of each tick stays the same.
    pub fn with_repeats(self, max_repeat_count: u32) -> Self {
        Self { max_repeat_count, ..self }
    }

    /// Returns the current accesses per second of each page, without jobs and without the limit on repeats.
    pub fn compute_page_rates(&self) -> Vec<f64> {
        let load = compute_load(self.next_tick);
        let mut rates = vec![load * BACKGROUND_RATE; self.model.page_count as usize];
        for band in &self.bands {
            for page in band.ranks.clone().filter_map(|rank| self.find_page(rank, load)) {
                rates[page as usize] += load * band.page_rate;
            }
        }
        rates
    }

    /// Returns `None` if the page with `rank` is not in use at `load`.
    fn find_page(&self, rank: u32, load: f64) -> Option<u32> {
        let GuestModel { run_pages, page_count, .. } = self.model;
        let run_index = (rank / run_pages) as usize;
        (100.0 * load >= f64::from(self.minimum_load_percents[run_index])).then(|| {
            (self.run_positions[run_index] * run_pages + rank % run_pages + RUN_OFFSET_PAGES) % page_count
        })
    }

    fn move_runs(&mut self) {
        let run_count = self.run_positions.len();
        self.pending_swap_count +=
            self.model.drift_per_hour * run_count as f64 / f64::from(2 * TICKS_PER_HOUR);
        while self.pending_swap_count >= 1.0 {
            let [first, second] = [(); 2].map(|()| self.generator.random_range(0..run_count));
            self.run_positions.swap(first, second);
            self.pending_swap_count -= 1.0;
        }
    }

    fn add_traffic(&self, generator: &mut SmallRng, tick: &mut Tick) {
        let load = compute_load(tick.index);
        for band in &self.bands {
            let mean_count = load * band.page_rate * TICK_SECONDS;
            let repeat_count = truncate_count(mean_count.round()).min(self.max_repeat_count).max(1) as usize;
            let ranks = draw_touched_indexes(generator, band.ranks.clone(), mean_count);
            for page in ranks.filter_map(|rank| self.find_page(rank, load)) {
                tick.scattered_pages.extend(iter::repeat_n(page, repeat_count));
            }
        }
        let mean_count = load * BACKGROUND_RATE * TICK_SECONDS;
        tick.scattered_pages.extend(draw_touched_indexes(generator, 0..self.model.page_count, mean_count));
    }

    fn add_jobs(&self, tick: &mut Tick) {
        for job in &self.model.jobs {
            let step = (tick.index + job.period_ticks - job.start_tick % job.period_ticks) % job.period_ticks;
            if step >= job.duration_ticks {
                continue;
            }
            let [start, end] = [job.extent.start, job.extent.end]
                .map(|share| truncate_count(share * f64::from(self.model.page_count)));
            let [first_offset, end_offset] = [step, step + 1].map(|step| {
                truncate_count(f64::from(end - start) * f64::from(step) / f64::from(job.duration_ticks))
            });
            if job.is_sequential {
                tick.scans.push(start + first_offset..start + end_offset);
                continue;
            }
            tick.scattered_pages.extend((first_offset..end_offset).map(|offset| {
                let scattered_offset = u64::from(offset) * SCATTER_STRIDE % u64::from(end - start);
                start + u32::try_from(scattered_offset).expect("the modulus is a u32")
            }));
        }
    }
}

impl Iterator for Trace {
    type Item = Tick;

    fn next(&mut self) -> Option<Tick> {
        let mut tick = Tick { index: self.next_tick, ..Tick::default() };
        self.move_runs();
        // The shuffle consumes more numbers with repeats, so each tick has a generator of its own.
        let mut generator = SmallRng::from_rng(&mut self.generator);
        self.add_traffic(&mut generator, &mut tick);
        self.add_jobs(&mut tick);
        tick.scattered_pages.shuffle(&mut generator);
        self.next_tick += 1;
        Some(tick)
    }
}

/// Yields the indexes that receive at least one access, if each receives a Poisson number with `mean_count`.
fn draw_touched_indexes(
    generator: &mut SmallRng,
    mut indexes: Range<u32>,
    mean_count: f64,
) -> impl Iterator<Item = u32> {
    let mean_gap = mean_count.recip();
    iter::from_fn(move || indexes.nth(truncate_count(generator.sample::<f64, _>(Exp1) * mean_gap) as usize))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Job;

    fn create_model() -> GuestModel {
        GuestModel {
            seed: 1,
            page_count: 20_000,
            scale: 1.0,
            vcpu_count: 1,
            has_huge_pages: true,
            active_share: 0.5,
            zipf_exponent: 1.0,
            peak_rate: 200.0,
            run_pages: 16,
            drift_per_hour: 0.0,
            jobs: Vec::new(),
        }
    }

    fn collect_pages(trace: &mut Trace, tick_count: usize) -> BTreeSet<u32> {
        trace.take(tick_count).flat_map(|tick| tick.scattered_pages).collect()
    }

    #[test]
    fn the_seed_determines_the_trace() {
        let draw_ticks =
            |seed| Trace::new(&GuestModel { seed, ..create_model() }, 0).take(10).collect::<Vec<_>>();
        assert_eq!(draw_ticks(1), draw_ticks(1));
        assert_ne!(draw_ticks(1), draw_ticks(2));
    }

    #[test]
    fn pages_are_touched_at_their_rates() {
        let mut trace = Trace::new(&create_model(), 14 * TICKS_PER_HOUR);
        let rates = trace.compute_page_rates();
        assert!((rates.iter().sum::<f64>() - 200.0).abs() < 1.0);
        let expected_count: f64 = rates.iter().map(|rate| -(-rate * 20.0 * TICK_SECONDS).exp_m1()).sum();
        assert!((collect_pages(&mut trace, 20).len() as f64 / expected_count - 1.0).abs() < 0.03);
    }

    #[test]
    fn repeats_add_accesses_and_no_pages() {
        let create_trace = |count| Trace::new(&create_model(), 14 * TICKS_PER_HOUR).with_repeats(count);
        assert_eq!(collect_pages(&mut create_trace(1), 5), collect_pages(&mut create_trace(u32::MAX), 5));
        let access_count = create_trace(u32::MAX).next().unwrap().scattered_pages.len();
        assert!((2_500..3_300).contains(&access_count), "{access_count}");
    }

    #[test]
    fn drift_moves_the_working_set() {
        let count_hot_pages_that_stay = |drift_per_hour| {
            let mut trace = Trace::new(&GuestModel { drift_per_hour, ..create_model() }, 13 * TICKS_PER_HOUR);
            let rates_before = trace.compute_page_rates();
            trace.nth(2 * TICKS_PER_HOUR as usize - 1);
            iter::zip(rates_before, trace.compute_page_rates()).filter(|(a, b)| a.min(*b) > 0.01).count()
        };
        assert!(count_hot_pages_that_stay(1.0) < count_hot_pages_that_stay(0.0) / 3);
    }

    #[test]
    fn a_job_reads_each_of_its_pages_once_per_period() {
        for is_sequential in [false, true] {
            let job =
                Job { start_tick: 7, period_ticks: 24, duration_ticks: 5, extent: 0.25..0.5, is_sequential };
            let trace = Trace::new(&GuestModel { jobs: vec![job], ..create_model() }, 0);
            let mut pages = Vec::new();
            for index in 24..48 {
                let mut tick = Tick { index, ..Tick::default() };
                trace.add_jobs(&mut tick);
                assert_eq!(tick.iterate_pages().count(), if (31..36).contains(&index) { 1_000 } else { 0 });
                pages.extend(tick.iterate_pages());
            }
            assert_eq!(pages.is_sorted(), is_sequential);
            pages.sort_unstable();
            assert_eq!(pages, Vec::from_iter(5_000..10_000));
        }
    }
}
