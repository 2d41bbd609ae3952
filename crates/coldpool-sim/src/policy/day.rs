//! Runs one guest without a memory limit, beside the oracle.

use std::time::Duration;

use coldpool_workload::{
    GuestModel, Oracle, SavingSummary, TICK_SECONDS, TICKS_PER_THRESHOLD, Tick, Trace,
    compute_worst_window_mean,
};

use super::vm::{Counters, DECODE_SECONDS, SimulatedVm, Step, VmSettings};

/// The objective applies to every window of this many thresholds.
const WINDOW_THRESHOLDS: u32 = 30;
/// The pages' rates are computed anew this often.
const RATE_UPDATE_TICKS: u32 = 20;

/// Each series has one value per measured step.
#[derive(Clone, Default)]
pub struct DayResult {
    pub evicted_counts: Vec<f64>,
    pub oracle_evicted_counts: Vec<f64>,
    /// What a policy could keep evicted within the objective if it knew each page's rate, and paid only for refaults.
    pub bound_counts: Vec<f64>,
    /// The policy's estimate of the working set, divided by the pages that the oracle keeps, on average.
    pub working_set_ratio: f64,
    /// The stall of the worst window, warm-up included, as a share of the objective.
    pub worst_stall_ratio: f64,
    /// Those of the measured steps.
    pub counters: Counters,
    /// The time of all vCPUs in the measured steps.
    pub vcpu_seconds: f64,
}

impl DayResult {
    pub fn compare_with_oracle(&self, counts: &[f64]) -> SavingSummary {
        let summarize = |counts: &[f64]| SavingSummary::from_samples(counts.iter().copied());
        summarize(counts).divide_by(summarize(&self.oracle_evicted_counts))
    }
}

/// Each of `steps` lasts a tick. The first `warm_up_count` are not measured.
pub fn simulate_day(
    page_count: usize,
    settings: VmSettings,
    steps: impl Iterator<Item = Step>,
    warm_up_count: usize,
) -> DayResult {
    let (mut vm, mut oracle) = (SimulatedVm::new(page_count, settings), Oracle::new(vec![0; page_count]));
    let (mut result, mut stalls) = (DayResult::default(), Vec::new());
    let (mut used_count, mut oracle_used_count, mut bound_count) = (0.0, 0.0, 0.0);
    let step_vcpu_seconds = TICK_SECONDS * settings.objective.vcpu_count;
    for (index, step) in steps.enumerate() {
        if index == warm_up_count {
            vm.counters = Counters::default();
        }
        if let Some(rates) = &step.page_rates {
            bound_count = count_affordable_pages(rates.clone(), &settings) as f64;
        }
        let stall_seconds = vm.counters.get_stall_seconds();
        vm.run_step(&step);
        stalls.push((vm.counters.get_stall_seconds() - stall_seconds) / step_vcpu_seconds);
        let oracle_count =
            oracle.record_tick(step.accesses.iter().map(|(page, _)| *page)).evicted_page_count as f64;
        if index >= warm_up_count {
            result.evicted_counts.push(vm.evicted_count as f64);
            result.oracle_evicted_counts.push(oracle_count);
            result.bound_counts.push(bound_count);
            used_count += vm.count_used_pages() as f64;
            oracle_used_count += page_count as f64 - oracle_count;
        }
    }
    let worst_stall = compute_worst_window_mean(&stalls, (WINDOW_THRESHOLDS * TICKS_PER_THRESHOLD) as usize);
    DayResult {
        working_set_ratio: used_count / oracle_used_count,
        worst_stall_ratio: worst_stall / settings.objective.get_max_stall(),
        counters: vm.counters,
        vcpu_seconds: result.evicted_counts.len() as f64 * step_vcpu_seconds,
        ..result
    }
}

fn count_affordable_pages(mut rates: Vec<f64>, settings: &VmSettings) -> usize {
    rates.sort_unstable_by(f64::total_cmp);
    let stall_rate = settings.objective.get_max_stall() * settings.objective.vcpu_count;
    let mut spare_rate = stall_rate / (settings.probe_cost.as_secs_f64() + DECODE_SECONDS);
    let is_affordable = |rate: &f64| {
        spare_rate -= rate;
        spare_rate >= 0.0
    };
    rates.into_iter().take_while(is_affordable).count()
}

/// Yields the endless steps of a synthetic guest, from `first_tick` on.
pub fn generate_steps(model: &GuestModel, first_tick: u32) -> impl Iterator<Item = Step> + use<> {
    let mut trace = Trace::new(model, first_tick);
    (0..).map_while(move |index: u32| {
        let page_rates = index.is_multiple_of(RATE_UPDATE_TICKS).then(|| trace.compute_page_rates());
        Some(Step { page_rates, ..convert_tick(&trace.next()?) })
    })
}

pub fn convert_tick(tick: &Tick) -> Step {
    fn spread_pages(pages: impl ExactSizeIterator<Item = u32>) -> impl Iterator<Item = (u32, f32)> {
        let page_count = pages.len() as f32;
        pages.enumerate().map(move |(index, page)| (page, (index as f32 + 0.5) / page_count))
    }
    let scans = tick.scans.iter().cloned().flat_map(spread_pages);
    Step {
        duration: Duration::from_secs_f64(TICK_SECONDS),
        accesses: spread_pages(tick.scattered_pages.iter().copied()).chain(scans).collect(),
        page_rates: None,
    }
}
