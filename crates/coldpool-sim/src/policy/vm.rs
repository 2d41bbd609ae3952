//! A simulated VM: the location of each page, a client that obeys the policy, and the time that the guest loses.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

use coldpool_policy::{
    Action, CHUNK_PAGES, Candidates, ChunkView, Mapping, Objective, PageSet, StallBudget, StallMeter, Stripe,
    Visit,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

// What the guest pays, in seconds. These are deliberately not the policy's estimates.
pub const DECODE_SECONDS: f64 = 40e-6;
const MOVE_SECONDS: f64 = 3e-6;
const EPT_REFAULT_SECONDS: f64 = 2e-6;
const READAHEAD_PAGE_SECONDS: f64 = 2e-6;
const SPLIT_SECONDS: f64 = 300e-6;
const COLLAPSE_SECONDS: f64 = 1e-3;
const TLB_MISS_SECONDS: f64 = 0.3e-6;

/// The client reads ahead after this many consecutive refaults, as far as the sequence has come.
const MIN_SEQUENCE_PAGES: usize = 4;
const MAX_READAHEAD_PAGES: usize = 2048;
/// The client asks the policy for work this often per threshold, even if none was due.
const POLLS_PER_THRESHOLD: u32 = 32;

#[derive(Clone, Copy)]
pub struct VmSettings {
    pub objective: Objective,
    pub has_huge_pages: bool,
    /// What the guest loses in a fault on a staged page.
    pub probe_cost: Duration,
    /// The client's estimate of a fault's duration, divided by the true one.
    pub estimate_factor: f64,
}

/// The accesses of a guest during some time.
#[derive(Default)]
pub struct Step {
    pub duration: Duration,
    /// Each accessed page, with the time of one access as a share of `duration`.
    pub accesses: Vec<(u32, f32)>,
    /// Replaces the accesses per second of each page. They time the accesses that a step does not list.
    pub page_rates: Option<Vec<f64>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub probe_fault_count: f64,
    pub refault_count: f64,
    pub eviction_count: f64,
    pub move_count: f64,
    pub visit_count: f64,
    /// Faults on staged pages, moves, splits and collapses.
    pub probe_seconds: f64,
    pub refault_seconds: f64,
    pub tlb_seconds: f64,
}

impl Counters {
    pub fn get_stall_seconds(&self) -> f64 {
        self.probe_seconds + self.refault_seconds + self.tlb_seconds
    }

    pub fn add_scaled(&mut self, other: &Self, scale: f64) {
        self.probe_fault_count += scale * other.probe_fault_count;
        self.refault_count += scale * other.refault_count;
        self.eviction_count += scale * other.eviction_count;
        self.move_count += scale * other.move_count;
        self.visit_count += scale * other.visit_count;
        self.probe_seconds += scale * other.probe_seconds;
        self.refault_seconds += scale * other.refault_seconds;
        self.tlb_seconds += scale * other.tlb_seconds;
    }
}

#[derive(Clone, Default)]
struct Chunk {
    resident: PageSet,
    staged: PageSet,
    is_huge: bool,
    touch_rate: f64,
}

pub struct SimulatedVm {
    settings: VmSettings,
    chunks: Vec<Chunk>,
    stripe: Stripe<Vec<u16>>,
    budget: StallBudget,
    meter: StallMeter,
    now: Duration,
    step_end: Duration,
    poll_time: Duration,
    /// When a vCPU can next fault.
    stall_end: Duration,
    page_rates: Vec<f64>,
    /// The latest access that a step has listed for each page.
    access_times: Vec<Duration>,
    /// The next access to each page that is not resident, within the step.
    faults: BinaryHeap<Reverse<(Duration, usize)>>,
    refault_sequence: Range<usize>,
    generator: SmallRng,
    /// The pages that fit in RAM.
    pub page_limit: usize,
    pub evicted_count: usize,
    staged_count: usize,
    pub counters: Counters,
    /// The least time for which a page had been idle when it was evicted.
    pub min_eviction_age: Duration,
}

impl SimulatedVm {
    /// All pages are resident. `page_count` is a multiple of [`CHUNK_PAGES`].
    pub fn new(page_count: usize, settings: VmSettings) -> Self {
        let mut stripe = Stripe::new(vec![0; page_count], settings.objective.idle_threshold);
        for start in (0..page_count).step_by(CHUNK_PAGES) {
            stripe.record_mapped_pages(start..start + CHUNK_PAGES, Duration::ZERO);
        }
        let chunk = Chunk {
            resident: (0..CHUNK_PAGES).collect(),
            is_huge: settings.has_huge_pages,
            ..Chunk::default()
        };
        Self {
            settings,
            chunks: vec![chunk; page_count / CHUNK_PAGES],
            stripe,
            budget: StallBudget::new(settings.objective, Duration::ZERO),
            meter: StallMeter::default(),
            now: Duration::ZERO,
            step_end: Duration::ZERO,
            poll_time: Duration::ZERO,
            stall_end: Duration::ZERO,
            page_rates: vec![0.0; page_count],
            access_times: vec![Duration::ZERO; page_count],
            faults: BinaryHeap::new(),
            refault_sequence: 0..0,
            generator: SmallRng::seed_from_u64(0),
            page_limit: page_count,
            evicted_count: 0,
            staged_count: 0,
            counters: Counters::default(),
            min_eviction_age: Duration::MAX,
        }
    }

    pub fn count_used_pages(&self) -> usize {
        self.stripe.count_used_pages()
    }

    #[cfg(test)]
    pub fn count_huge_chunks(&self) -> usize {
        self.chunks.iter().filter(|chunk| chunk.is_huge).count()
    }

    pub fn run_step(&mut self, step: &Step) {
        if let Some(rates) = &step.page_rates {
            self.page_rates.clone_from(rates);
            for (chunk, rates) in self.chunks.iter_mut().zip(rates.chunks(CHUNK_PAGES)) {
                chunk.touch_rate = rates.iter().sum();
            }
        }
        self.step_end = self.now + step.duration;
        self.stall_end = self.now;
        for &(page, share) in &step.accesses {
            let page = page as usize;
            self.access_times[page] = self.now + step.duration.mul_f32(share.clamp(1e-6, 0.999));
            if !self.chunks[page / CHUNK_PAGES].resident.contains(page % CHUNK_PAGES) {
                self.schedule_fault(page, self.now);
            }
        }
        let step_start = self.now;
        self.enforce_limit(step_start);
        loop {
            let fault_time =
                self.faults.peek().map(|Reverse((time, _))| (*time).max(self.stall_end).min(self.step_end));
            if self.poll_time < fault_time.unwrap_or(self.step_end) {
                self.now = self.now.max(self.poll_time);
                self.visit_due_chunks(step_start);
            } else if let Some(time) = fault_time {
                self.now = self.now.max(time);
                let Reverse((_, page)) = self.faults.pop().expect("it has a time");
                self.handle_fault(page);
                self.enforce_limit(step_start);
            } else {
                break;
            }
        }
        self.now = self.step_end;
        if self.settings.has_huge_pages {
            let split_rate: f64 =
                self.chunks.iter().filter(|chunk| !chunk.is_huge).map(|chunk| chunk.touch_rate).sum();
            self.counters.tlb_seconds += split_rate * step.duration.as_secs_f64() * TLB_MISS_SECONDS;
        }
    }

    /// Queues the next access to `page`, if the step that began at `step_start` lists the page at all.
    fn schedule_fault(&mut self, page: usize, step_start: Duration) {
        let listed_time = self.access_times[page];
        if listed_time <= step_start {
            return;
        }
        let delay = self.generator.sample::<f64, _>(Exp1) / self.page_rates[page];
        let unlisted_time = self.now + Duration::from_secs_f64(delay.min(1e9));
        let time = if listed_time >= self.now { listed_time.min(unlisted_time) } else { unlisted_time };
        if time < self.step_end {
            self.faults.push(Reverse((time, page)));
        }
    }

    fn visit_due_chunks(&mut self, step_start: Duration) {
        self.budget.advance(self.now, std::mem::take(&mut self.meter), self.stripe.get_split_touch_rate());
        self.poll_time = self.now + self.settings.objective.idle_threshold / POLLS_PER_THRESHOLD;
        while let Some(Visit { index, time, .. }) = self.stripe.find_next_visit(&self.budget, self.now) {
            if time > self.now {
                return self.poll_time = self.poll_time.min(time);
            }
            self.counters.visit_count += 1.0;
            let action =
                self.stripe.visit_chunk(index, &self.describe_chunk(index), &mut self.budget, self.now);
            self.apply_action(index, action, step_start);
        }
    }

    fn describe_chunk(&self, index: usize) -> ChunkView {
        let chunk = &self.chunks[index];
        let mapping = match (chunk.is_huge, self.settings.has_huge_pages) {
            (true, _) => Mapping::Huge,
            (false, true) => Mapping::Split,
            (false, false) => Mapping::Base,
        };
        ChunkView { resident: chunk.resident, staged: chunk.staged, mapping }
    }

    fn apply_action(&mut self, index: usize, action: Option<Action>, step_start: Duration) {
        let first_page = index * CHUNK_PAGES;
        match action {
            None => {}
            Some(Action::StageWhole) => self.stage_pages(index, self.chunks[index].resident, step_start),
            Some(Action::StagePages(pages)) => {
                if std::mem::take(&mut self.chunks[index].is_huge) {
                    self.counters.probe_seconds += SPLIT_SECONDS;
                }
                self.stage_pages(index, pages, step_start);
            }
            Some(Action::Unstage) => self.unstage_pages(first_page..first_page + CHUNK_PAGES),
            Some(Action::Evict) => {
                self.evict_pages(index, CHUNK_PAGES);
                self.stripe.finish_eviction(index, 0, self.now);
            }
            // Like the client, it restores pages for a collapse only if they fit.
            Some(Action::Collapse) if !self.can_restore_chunk(index) => {
                self.unstage_pages(first_page..first_page + CHUNK_PAGES);
            }
            Some(Action::Collapse) => {
                self.unstage_pages(first_page..first_page + CHUNK_PAGES);
                self.restore_pages(first_page..first_page + CHUNK_PAGES);
                self.chunks[index].is_huge = true;
                self.counters.probe_seconds += COLLAPSE_SECONDS;
            }
        }
    }

    fn can_restore_chunk(&self, index: usize) -> bool {
        let absent_count = CHUNK_PAGES - self.chunks[index].resident.len() - self.chunks[index].staged.len();
        self.page_rates.len() - self.evicted_count + absent_count <= self.page_limit
    }

    fn stage_pages(&mut self, index: usize, pages: PageSet, step_start: Duration) {
        self.record_moves(&pages);
        self.staged_count += pages.len();
        if !pages.is_empty() {
            self.stripe.add_victim(index, self.now);
        }
        for offset in pages.iter() {
            assert!(self.chunks[index].resident.contains(offset), "the policy stages only resident pages");
            self.chunks[index].resident.remove(offset);
            self.chunks[index].staged.insert(offset);
            self.schedule_fault(index * CHUNK_PAGES + offset, step_start);
        }
    }

    /// Evicts up to `max_count` staged pages, and returns their number.
    fn evict_pages(&mut self, index: usize, max_count: usize) -> usize {
        let chunk = &mut self.chunks[index];
        let page_count = chunk.staged.len().min(max_count);
        chunk.is_huge &= page_count == 0;
        for offset in chunk.staged.iter().take(max_count) {
            chunk.staged.remove(offset);
            let access_time = self.access_times[index * CHUNK_PAGES + offset];
            self.min_eviction_age =
                self.min_eviction_age.min(self.now.checked_sub(access_time).unwrap_or(Duration::MAX));
        }
        if chunk.staged.is_empty() {
            self.stripe.remove_victim(index, self.now);
        }
        self.staged_count -= page_count;
        self.evicted_count += page_count;
        self.counters.eviction_count += page_count as f64;
        page_count
    }

    /// `pages` lie in one chunk.
    fn unstage_pages(&mut self, pages: Range<usize>) {
        let index = pages.start / CHUNK_PAGES;
        let chunk = &mut self.chunks[index];
        let offsets = pages.map(|page| page % CHUNK_PAGES);
        let returned: PageSet = offsets.filter(|offset| chunk.staged.contains(*offset)).collect();
        for offset in returned.iter() {
            chunk.staged.remove(offset);
            chunk.resident.insert(offset);
        }
        let (is_huge, is_probe_over) = (chunk.is_huge, chunk.staged.is_empty());
        self.staged_count -= returned.len();
        if returned.len() > 1 {
            self.record_moves(&returned);
            let page_count = if is_huge { 0 } else { returned.len() - 1 };
            self.meter.record_mapped_pages(page_count);
            self.counters.probe_seconds += page_count as f64 * EPT_REFAULT_SECONDS;
        }
        if is_probe_over {
            self.stripe.remove_victim(index, self.now);
        }
    }

    fn record_moves(&mut self, pages: &PageSet) {
        for _ in pages.iterate_runs() {
            self.meter.record_move();
            self.counters.move_count += 1.0;
            self.counters.probe_seconds += MOVE_SECONDS;
        }
    }

    /// Returns the number of `pages` that were evicted.
    fn restore_pages(&mut self, pages: Range<usize>) -> usize {
        let previous_count = self.evicted_count;
        for page in pages {
            let (chunk, offset) = (&mut self.chunks[page / CHUNK_PAGES], page % CHUNK_PAGES);
            if !chunk.resident.contains(offset) && !chunk.staged.contains(offset) {
                chunk.resident.insert(offset);
                self.evicted_count -= 1;
                self.stripe.record_restored_pages(page..page + 1, self.now);
            }
        }
        previous_count - self.evicted_count
    }

    fn handle_fault(&mut self, page: usize) {
        let (chunk, offset) = (&self.chunks[page / CHUNK_PAGES], page % CHUNK_PAGES);
        let mut seconds = self.settings.probe_cost.as_secs_f64();
        if chunk.resident.contains(offset) {
            return;
        } else if chunk.staged.contains(offset) {
            let pages = self.stripe.record_touch(page, self.now);
            self.unstage_pages(pages);
            self.counters.probe_fault_count += 1.0;
            self.counters.probe_seconds += seconds;
        } else {
            let pages = self.extend_refault_sequence(page);
            let ahead_count = self.restore_pages(pages) - 1;
            self.meter.record_mapped_pages(ahead_count);
            seconds += DECODE_SECONDS + ahead_count as f64 * READAHEAD_PAGE_SECONDS;
            self.counters.refault_count += 1.0;
            self.counters.refault_seconds += seconds + ahead_count as f64 * EPT_REFAULT_SECONDS;
        }
        self.meter.record_fault(Duration::from_secs_f64(seconds * self.settings.estimate_factor));
        self.stall_end =
            self.now + Duration::from_secs_f64(seconds / self.settings.objective.vcpu_count.max(1.0));
    }

    /// Returns the pages that a refault on `page` restores. A scattered refault does not end a long sequence.
    fn extend_refault_sequence(&mut self, page: usize) -> Range<usize> {
        let Range { start, end } = self.refault_sequence;
        let is_in_ram = |page: usize| {
            let chunk = &self.chunks[page / CHUNK_PAGES];
            chunk.resident.contains(page % CHUNK_PAGES) || chunk.staged.contains(page % CHUNK_PAGES)
        };
        let is_next = (end..end + CHUNK_PAGES).contains(&page) && (end..page).all(is_in_ram);
        let length = if is_next && self.page_limit == self.page_rates.len() { end - start } else { 0 };
        let window = if length < MIN_SEQUENCE_PAGES { 1 } else { length.min(MAX_READAHEAD_PAGES) };
        let pages = page..self.page_rates.len().min(page + window);
        if is_next || end - start < MIN_SEQUENCE_PAGES || self.generator.random_ratio(1, 256) {
            self.refault_sequence = page - length..pages.end;
        }
        pages
    }

    fn evict_victims(&mut self, index: usize, max_count: usize) -> usize {
        self.stripe.record_victims(index, self.chunks[index].staged.iter().take(max_count), self.now);
        self.evict_pages(index, max_count)
    }

    /// Frees memory as the client does in a shortage: a batch at a time.
    fn enforce_limit(&mut self, step_start: Duration) {
        let excess_count = (self.page_rates.len() - self.evicted_count).saturating_sub(self.page_limit);
        if excess_count == 0 {
            return;
        }
        let mut remaining_count = excess_count + 32;
        self.stripe.record_demand(remaining_count);
        loop {
            let victim = self.stripe.find_victim().filter(|(_, idle_time)| *idle_time <= self.now);
            let candidates = Candidates {
                charged_count: self.page_limit,
                staged_count: self.staged_count,
                doubtful_count: self.stripe.count_doubtful_pages(),
                needed_count: if remaining_count > 0 { usize::MAX } else { 0 },
            };
            if let Some((index, _)) = victim.filter(|_| remaining_count > 0) {
                remaining_count -= self.evict_victims(index, remaining_count);
            } else if let Some((index, hand)) = self.stripe.find_candidate_chunk(candidates) {
                let action = self.stripe.stage_candidates(index, hand, &self.describe_chunk(index), self.now);
                self.counters.visit_count += 1.0;
                self.apply_action(index, action, step_start);
            } else if let Some((index, _)) = self.stripe.find_victim().filter(|_| remaining_count > 0) {
                remaining_count -= self.evict_victims(index, remaining_count);
            } else {
                return;
            }
        }
    }
}
