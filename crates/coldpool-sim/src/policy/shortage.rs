//! Runs one guest under a memory limit, beside exact LRU.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

use super::vm::{SimulatedVm, Step, VmSettings};

const STEP_DURATION: Duration = Duration::from_millis(1);
const STEP_ACCESS_COUNT: usize = 100;
/// A sliding window advances by one page after this many accesses.
const SLIDE_INTERVAL: usize = 200;

/// Sizes are multiples of the memory limit.
#[derive(Clone, Copy, Debug)]
pub enum Pattern {
    /// Uniform accesses to a window that moves through memory.
    Sliding(f64),
    /// The same over shuffled pages, so that hot and cold ones share every chunk.
    ScatteredSliding(f64),
    /// Uniform accesses to a fixed set of scattered pages.
    Fixed(f64),
    /// Zipf accesses to all pages, shuffled, with this exponent.
    Zipf(f64),
    /// Repeated passes over scattered pages in one order.
    Loop(f64),
}

pub const PATTERNS: [Pattern; 11] = [
    Pattern::Sliding(0.8),
    Pattern::Sliding(0.95),
    Pattern::Sliding(1.05),
    Pattern::ScatteredSliding(0.5),
    Pattern::ScatteredSliding(0.8),
    Pattern::ScatteredSliding(0.95),
    Pattern::Fixed(0.95),
    Pattern::Fixed(1.2),
    Pattern::Zipf(0.8),
    Pattern::Zipf(1.1),
    Pattern::Loop(1.05),
];

/// Shares of the measured accesses.
#[derive(Debug)]
pub struct FaultShares {
    pub probes: f64,
    pub refaults: f64,
    pub lru: f64,
}

/// An exact least-recently-used cache of page indexes.
struct Lru {
    capacity: usize,
    pages_by_use: BTreeMap<u64, u32>,
    last_uses: Vec<u64>,
    use_count: u64,
}

impl Lru {
    /// Returns whether the access missed.
    fn record_access(&mut self, page: u32) -> bool {
        self.use_count += 1;
        let last_use = std::mem::replace(&mut self.last_uses[page as usize], self.use_count);
        let is_miss = self.pages_by_use.remove(&last_use).is_none();
        self.pages_by_use.insert(self.use_count, page);
        if self.pages_by_use.len() > self.capacity {
            self.pages_by_use.pop_first();
        }
        is_miss
    }
}

/// The guest has half as many pages again as fit in RAM. The second half of `access_count` accesses is measured.
#[expect(clippy::cast_possible_truncation, reason = "page counts are far below 2^32")]
pub fn simulate_shortage(
    page_count: usize,
    settings: VmSettings,
    pattern: Pattern,
    access_count: usize,
    seed: u64,
) -> FaultShares {
    let (mut vm, mut generator) = (SimulatedVm::new(page_count, settings), SmallRng::seed_from_u64(seed));
    let capacity = page_count * 2 / 3;
    vm.page_limit = capacity;
    let mut lru =
        Lru { capacity, pages_by_use: BTreeMap::new(), last_uses: vec![0; page_count], use_count: 0 };
    let mut pages: Vec<_> = (0..page_count as u32).collect();
    if !matches!(pattern, Pattern::Sliding(_)) {
        pages.shuffle(&mut generator);
    }
    let count_pages = |size: f64| (size * capacity as f64) as usize;
    let mut draw_rank = |access_index: usize| match pattern {
        Pattern::Sliding(size) | Pattern::ScatteredSliding(size) => {
            (access_index / SLIDE_INTERVAL + generator.random_range(0..count_pages(size))) % page_count
        }
        Pattern::Fixed(size) => generator.random_range(0..count_pages(size)),
        Pattern::Zipf(exponent) => {
            generator.sample(Zipf::new(page_count as f64, exponent).expect("both are positive")) as usize - 1
        }
        Pattern::Loop(size) => access_index % count_pages(size),
    };
    let (step_count, mut lru_miss_count) = (access_count / STEP_ACCESS_COUNT, 0.0);
    for step_index in 0..step_count {
        if step_index == step_count / 2 {
            (vm.counters, lru_miss_count) = Default::default();
        }
        let draw_access = |index: usize| {
            (
                pages[draw_rank(step_index * STEP_ACCESS_COUNT + index)],
                index as f32 / STEP_ACCESS_COUNT as f32,
            )
        };
        let accesses: Vec<_> = (0..STEP_ACCESS_COUNT).map(draw_access).collect();
        lru_miss_count += accesses.iter().filter(|(page, _)| lru.record_access(*page)).count() as f64;
        vm.run_step(&Step { duration: STEP_DURATION, accesses, page_rates: None });
        assert!(page_count - vm.evicted_count <= capacity, "the policy has found no victim");
    }
    let get_share = |count: f64| count / (access_count / 2) as f64;
    FaultShares {
        probes: get_share(vm.counters.probe_fault_count),
        refaults: get_share(vm.counters.refault_count),
        lru: get_share(lru_miss_count),
    }
}
