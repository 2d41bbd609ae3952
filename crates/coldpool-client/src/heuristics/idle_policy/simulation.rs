//! A simulated guest and clock, against which the policy runs.

use std::ops::Range;

use coldpool_segment::PAGE_SIZE;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use super::*;
use crate::addresses::{CHUNK_SIZE, iterate_pages};

pub const THRESHOLD: Duration = Duration::from_secs(120);
pub const TICKS_PER_PERIOD: usize = 32;
/// Reads per second of each hot page, as in the benchmark's detection and throughput runs.
pub const PACED_READ_RATE: f64 = 1.0 / 15.0;
pub const BUSY_READ_RATE: f64 = 2.4;
// The guest's costs are the worst that real guests measured on themselves (`journal/idle-detection.md`). They must not
// follow the policy's estimates, or a wrong estimate would go unnoticed.
/// The time for which a fault blocks the guest, as a multiple of its handling time.
const MEASURED_BLOCKING_RATIO: f64 = 3.3;
/// The additional time of a read in a split huge page.
const MEASURED_SPLIT_READ_SECONDS: f64 = 0.3e-6;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Resident,
    Staged,
    Evicted,
}

pub struct Pages {
    addresses: Addresses,
    states: [State; CHUNK_PAGES],
    is_huge: bool,
    /// The page indexes in the order of their reads.
    read_order: Vec<usize>,
    /// The index of the tick after which each page was last read.
    read_ticks: [usize; CHUNK_PAGES],
    /// How often all resident pages were staged without a split.
    pub coarse_probe_count: usize,
}

impl Pages {
    fn count(&self, state: State) -> usize {
        self.states.iter().filter(|other| **other == state).count()
    }

    fn count_hot_pages(&self, is_hot: impl Fn(usize) -> bool) -> usize {
        iterate_pages(&self.addresses).filter(|address| is_hot((address - CHUNK_SIZE) / PAGE_SIZE)).count()
    }

    fn replace_all(&mut self, old_state: State, new_state: State) {
        self.replace(&self.addresses.clone(), old_state, new_state);
    }

    fn replace(&mut self, addresses: &Addresses, old_state: State, new_state: State) {
        for address in iterate_pages(addresses) {
            let state = &mut self.states[(address - self.addresses.start) / PAGE_SIZE];
            if *state == old_state {
                *state = new_state;
            }
        }
    }
}

impl ChunkView for Pages {
    fn get_index(&self) -> usize {
        self.addresses.start / CHUNK_SIZE
    }

    fn get_resident_count(&self) -> usize {
        self.count(State::Resident)
    }

    fn get_staged_count(&self) -> usize {
        self.count(State::Staged)
    }

    fn iterate_resident_runs(&self) -> impl Iterator<Item = Addresses> {
        let mut end = self.addresses.start;
        self.states.chunk_by(PartialEq::eq).filter_map(move |run| {
            let start = end;
            end += run.len() * PAGE_SIZE;
            (run[0] == State::Resident).then_some(start..end)
        })
    }

    fn is_huge(&self) -> bool {
        self.is_huge && self.get_staged_count() == 0
    }
}

pub struct Guest {
    pub chunks: Vec<(ChunkProbe, Pages)>,
    budget: ProbeBudget,
    uses_huge_pages: bool,
    now: Instant,
    tick_index: usize,
    /// Reads per second of each hot page. Only measurements see more than one read per tick.
    pub read_rate: f64,
    /// The cores that the guest keeps busy.
    pub utilization: f64,
    /// The time that the fault thread takes for a probe's fault.
    pub handling_duration: Duration,
    generator: SmallRng,
    pub probe_fault_count: usize,
    pub refault_count: usize,
    pub split_count: usize,
}

impl Guest {
    pub fn new(chunk_count: usize, is_huge: bool) -> Self {
        let now = Instant::now();
        let mut generator = SmallRng::seed_from_u64(0);
        let create_chunk = |index: usize| {
            let mut read_order = Vec::from_iter(0..CHUNK_PAGES);
            read_order.shuffle(&mut generator);
            let addresses = index * CHUNK_SIZE..(index + 1) * CHUNK_SIZE;
            (
                ChunkProbe::new(now),
                Pages {
                    addresses,
                    states: [State::Resident; _],
                    is_huge,
                    read_order,
                    read_ticks: [0; _],
                    coarse_probe_count: 0,
                },
            )
        };
        let chunks = (1..=chunk_count).map(create_chunk).collect();
        Self {
            chunks,
            budget: ProbeBudget::default(),
            uses_huge_pages: is_huge,
            now,
            tick_index: 0,
            read_rate: PACED_READ_RATE,
            utilization: 1.0,
            handling_duration: Duration::from_micros(30),
            generator,
            probe_fault_count: 0,
            refault_count: 0,
            split_count: 0,
        }
    }

    pub fn with_read_rate(self, read_rate: f64) -> Self {
        Self { read_rate, ..self }
    }

    /// Leaves only coarse probes.
    pub fn disable_fine_probes(mut self) -> Self {
        self.budget.available_faults = f64::NEG_INFINITY;
        self
    }

    /// Takes the pages for which `is_absent` holds out of RAM, as a balloon does.
    pub fn remove_pages(&mut self, is_absent: impl Fn(usize) -> bool) {
        for index in (0..self.get_page_count()).filter(|index| is_absent(*index)) {
            self.chunks[index / CHUNK_PAGES].1.states[index % CHUNK_PAGES] = State::Evicted;
        }
    }

    /// Reads all pages for which `is_hot` holds.
    pub fn read_pages(&mut self, is_hot: impl Fn(usize) -> bool) {
        self.read_part(0..CHUNK_PAGES, is_hot);
    }

    /// Reads the hot pages at `positions` of each chunk's read order.
    fn read_part(&mut self, positions: Range<usize>, is_hot: impl Fn(usize) -> bool) {
        for (chunk_index, (probe, pages)) in self.chunks.iter_mut().enumerate() {
            for position in positions.clone() {
                let index = pages.read_order[position];
                if !is_hot(chunk_index * CHUNK_PAGES + index) {
                    continue;
                }
                pages.read_ticks[index] = self.tick_index;
                match pages.states[index] {
                    State::Resident => {}
                    State::Staged => {
                        self.probe_fault_count += 1;
                        let chunk = pages.addresses.clone();
                        let addresses = probe.record_touch(&chunk, chunk.start + index * PAGE_SIZE, self.now);
                        pages.replace(
                            if pages.is_huge { &chunk } else { &addresses },
                            State::Staged,
                            State::Resident,
                        );
                        probe.record_handling(self.handling_duration);
                        assert!(pages.states[index] == State::Resident, "the touched page must return");
                    }
                    State::Evicted => {
                        self.refault_count += 1;
                        probe.record_refault(pages.addresses.start + index * PAGE_SIZE);
                        pages.states[index] = State::Resident;
                    }
                }
            }
        }
    }

    /// Like the idle tracker's tick, with the longest wait for a batch to fill.
    pub fn run_tick(&mut self) {
        let interval = THRESHOLD.div_f64(TICKS_PER_PERIOD as f64);
        self.now += interval;
        self.tick_index += 1;
        let cpu_time = interval.mul_f64(self.tick_index as f64 * self.utilization);
        let split_touch_rate = self.chunks.iter().map(|(probe, _)| probe.get_split_touch_rate()).sum();
        self.budget.begin_tick(self.now, cpu_time, THRESHOLD, self.chunks.len(), split_touch_rate);
        let mut chunks: Vec<_> = self.chunks.iter_mut().collect();
        chunks.sort_unstable_by_key(|(probe, pages)| probe.get_order_key(pages.get_index()));
        for (probe, pages) in chunks {
            match probe.advance(self.now, THRESHOLD, pages, &mut self.budget) {
                Some(ProbeAction::Stage) => {
                    pages.coarse_probe_count += 1;
                    pages.replace_all(State::Resident, State::Staged);
                }
                Some(action @ (ProbeAction::StageAndSplit | ProbeAction::StageAround(_))) => {
                    pages.replace_all(State::Resident, State::Staged);
                    if let ProbeAction::StageAround(gap) = action {
                        pages.replace(&gap, State::Staged, State::Resident);
                    }
                    self.split_count += usize::from(std::mem::take(&mut pages.is_huge));
                }
                Some(ProbeAction::StagePages(addresses)) => {
                    for address in addresses {
                        pages.replace(&get_page_range(address), State::Resident, State::Staged);
                    }
                }
                Some(action) => {
                    pages.replace_all(State::Staged, State::Resident);
                    pages.is_huge |= action == ProbeAction::UnstageAndCollapse;
                }
                None => {}
            }
            if probe.get_publication_deadline(THRESHOLD).is_some_and(|time| self.now >= time) {
                for (state, read_tick) in pages.states.iter().zip(pages.read_ticks) {
                    let is_idle = self.tick_index - read_tick > TICKS_PER_PERIOD;
                    assert!(*state != State::Staged || is_idle, "a page was read within the threshold");
                }
                probe.mark_queued();
                pages.replace_all(State::Staged, State::Evicted);
                pages.is_huge = false;
                probe.finish_publication(self.now, THRESHOLD);
            }
        }
    }

    /// Runs the requested measurements against reads that arrive at random.
    pub fn measure_touch_rates(&mut self, is_hot: impl Fn(usize) -> bool) {
        for (probe, pages) in self.chunks.iter_mut().filter(|(probe, _)| probe.is_measuring()) {
            let touch_rate = self.read_rate * pages.count_hot_pages(&is_hot) as f64;
            let mut now = self.now;
            while probe.advance_measurement(now) == Some(ProbeAction::Stage) {
                let delay = self.generator.sample::<f64, _>(Exp1) / touch_rate;
                if delay < MEASUREMENT_STEP_INTERVAL.as_secs_f64() {
                    self.probe_fault_count += 1;
                    probe.record_handling(self.handling_duration);
                    probe.record_touch(
                        &pages.addresses,
                        pages.addresses.start,
                        now + Duration::from_secs_f64(delay),
                    );
                }
                now += MEASUREMENT_STEP_INTERVAL;
            }
        }
    }

    /// The fraction of its time that the guest loses to reads of chunks that are not huge pages.
    pub fn compute_split_loss(&self, is_hot: impl Fn(usize) -> bool) -> f64 {
        let split_chunks = self.chunks.iter().filter(|(_, pages)| !pages.is_huge);
        let hot_count: usize = split_chunks.map(|(_, pages)| pages.count_hot_pages(&is_hot)).sum();
        hot_count as f64 * self.read_rate * MEASURED_SPLIT_READ_SECONDS
    }

    #[expect(clippy::cast_possible_truncation, reason = "the result is a small positive number")]
    fn compute_ticks_per_pass(&self) -> usize {
        (TICKS_PER_PERIOD as f64 / THRESHOLD.as_secs_f64() / self.read_rate).round().max(1.0) as usize
    }

    pub fn run_ticks(&mut self, tick_count: usize, is_hot: impl Fn(usize) -> bool) {
        for _ in 0..tick_count {
            self.run_tick();
            self.measure_touch_rates(&is_hot);
            let ticks_per_pass = self.compute_ticks_per_pass();
            let get_position = |part_index: usize| part_index * CHUNK_PAGES / ticks_per_pass;
            let part_index = self.tick_index % ticks_per_pass;
            self.read_part(get_position(part_index)..get_position(part_index + 1), &is_hot);
        }
    }

    pub fn run_periods(&mut self, period_count: usize, is_hot: impl Fn(usize) -> bool) {
        self.run_ticks(period_count * TICKS_PER_PERIOD, is_hot);
    }

    /// Reads the first `page_count` pages with scattered Zipf popularity, and all others in every tick. Returns the
    /// mean fraction of the former that is evicted.
    #[expect(clippy::cast_possible_truncation, reason = "a rank is at most page_count")]
    pub fn run_zipf_reads(&mut self, period_count: usize, page_count: usize) -> f64 {
        const READS_PER_TICK: usize = 256;
        let (tick_count, ranks) =
            (period_count * TICKS_PER_PERIOD, Zipf::new(page_count as f64, 1.0).unwrap());
        let fractions = (0..tick_count).map(|_| {
            let mut is_read = vec![false; page_count];
            for _ in 0..READS_PER_TICK {
                is_read[self.generator.sample(ranks) as usize * 7919 % page_count] = true;
            }
            self.run_tick();
            self.read_pages(|index| index >= page_count || is_read[index]);
            self.compute_evicted_cold_fraction(|index| index >= page_count)
        });
        fractions.sum::<f64>() / tick_count as f64
    }

    /// The fraction of `period_count` periods for which `fault_count` probe faults block the guest.
    pub fn compute_fault_loss(&self, fault_count: usize, period_count: usize) -> f64 {
        let periods_per_fault = MEASURED_BLOCKING_RATIO * self.handling_duration.div_duration_f64(THRESHOLD);
        fault_count as f64 * periods_per_fault / period_count as f64
    }

    /// Runs the guest, and returns the fraction of that time that it lost to probe faults and split huge pages.
    pub fn measure_loss(&mut self, period_count: usize, is_hot: impl Fn(usize) -> bool) -> f64 {
        let (tick_count, first_fault_count) = (period_count * TICKS_PER_PERIOD, self.probe_fault_count);
        let mut tlb_loss = 0.0;
        for _ in 0..tick_count / 8 {
            self.run_ticks(8, &is_hot);
            tlb_loss += self.compute_split_loss(&is_hot) * 8.0 / tick_count as f64;
        }
        self.compute_fault_loss(self.probe_fault_count - first_fault_count, period_count)
            + if self.uses_huge_pages { tlb_loss } else { 0.0 }
    }

    pub fn count_huge_pages(&self) -> usize {
        self.chunks.iter().filter(|(_, pages)| pages.is_huge).count()
    }

    pub fn get_page_count(&self) -> usize {
        self.chunks.len() * CHUNK_PAGES
    }

    pub fn compute_evicted_cold_fraction(&self, is_hot: impl Fn(usize) -> bool) -> f64 {
        let evicted_count: usize = self.chunks.iter().map(|(_, pages)| pages.count(State::Evicted)).sum();
        evicted_count as f64 / (0..self.get_page_count()).filter(|index| !is_hot(*index)).count() as f64
    }
}
