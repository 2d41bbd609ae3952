//! The policy's promises, as a simulated guest observes them.

use std::ops::Range;
use std::time::Duration;

use coldpool_policy::{CHUNK_PAGES, DEFAULT_IDLE_THRESHOLD, Objective};
use coldpool_workload::{HostLayout, PAGES_PER_GIB, TICKS_PER_HOUR, TICKS_PER_THRESHOLD, Tick};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::day::{convert_tick, generate_steps, simulate_day};
use super::recorded_trace::RecordedTrace;
use super::shortage::{Pattern, simulate_shortage};
use super::vm::{SimulatedVm, Step, VmSettings};

const CHUNK_COUNT: usize = 32;
const PAGE_COUNT: usize = CHUNK_COUNT * CHUNK_PAGES;
const ALL_PAGES: Range<u32> = 0..1 << 14;

/// A sample of a guest that has `gib` per vCPU.
fn create_settings(gib: f64, has_huge_pages: bool) -> VmSettings {
    let vcpu_count = PAGE_COUNT as f64 / f64::from(PAGES_PER_GIB) / gib;
    VmSettings {
        objective: Objective { idle_threshold: DEFAULT_IDLE_THRESHOLD, max_stall: None, vcpu_count },
        has_huge_pages,
        probe_cost: Duration::from_micros(100),
        estimate_factor: 1.0,
    }
}

fn create_vm(gib: f64, has_huge_pages: bool) -> SimulatedVm {
    SimulatedVm::new(PAGE_COUNT, create_settings(gib, has_huge_pages))
}

/// A tick that reads the hot pages in random order, each `page_rate` times per second but at least once.
fn create_step(page_rate: f64, is_hot: impl Fn(u32) -> bool) -> Step {
    create_sized_step(PAGE_COUNT, page_rate, is_hot)
}

fn create_sized_step(page_count: usize, page_rate: f64, is_hot: impl Fn(u32) -> bool) -> Step {
    let pages = 0..u32::try_from(page_count).unwrap();
    let mut scattered_pages: Vec<_> = pages.clone().filter(|page| is_hot(*page)).collect();
    scattered_pages.shuffle(&mut SmallRng::seed_from_u64(1));
    let page_rates = pages.map(|page| if is_hot(page) { page_rate } else { 0.0 }).collect();
    Step { page_rates: Some(page_rates), ..convert_tick(&Tick { scattered_pages, ..Tick::default() }) }
}

fn create_idle_step() -> Step {
    create_step(0.0, |_| false)
}

fn create_scan_step() -> Step {
    convert_tick(&Tick { scans: vec![ALL_PAGES], ..Tick::default() })
}

/// Repeats `step` for `threshold_count` thresholds, and returns the stall in seconds.
fn run_thresholds(vm: &mut SimulatedVm, step: &Step, threshold_count: u32) -> f64 {
    let stall_seconds = vm.counters.get_stall_seconds();
    (0..threshold_count * TICKS_PER_THRESHOLD).for_each(|_| vm.run_step(step));
    vm.counters.get_stall_seconds() - stall_seconds
}

/// The stall that 2% permit in `threshold_count` thresholds, in seconds.
fn compute_objective(gib: f64, threshold_count: u32) -> f64 {
    0.02 * 120.0 * f64::from(threshold_count) * create_settings(gib, false).objective.vcpu_count
}

#[test]
fn an_idle_guest_is_evicted_within_two_thresholds_and_then_needs_no_visit() {
    for has_huge_pages in [false, true] {
        let mut vm = create_vm(16.0, has_huge_pages);
        run_thresholds(&mut vm, &create_idle_step(), 2);
        assert_eq!((vm.evicted_count, vm.counters.move_count), (PAGE_COUNT, CHUNK_COUNT as f64));
        vm.counters.visit_count = 0.0;
        run_thresholds(&mut vm, &create_idle_step(), 100);
        assert_eq!((vm.counters.visit_count, vm.count_used_pages()), (0.0, 0));
    }
}

#[test]
fn no_page_is_evicted_before_it_was_idle_for_the_threshold() {
    for model in HostLayout::new(7, vec![PAGES_PER_GIB; 4]).generate_guests() {
        let mut vm = create_vm(0.25, model.has_huge_pages);
        generate_steps(&model.take_sample(ALL_PAGES.end), 0).take(400).for_each(|step| vm.run_step(&step));
        assert!(vm.counters.refault_count > 0.0 && vm.min_eviction_age >= DEFAULT_IDLE_THRESHOLD);
    }
}

#[test]
fn pages_that_are_read_once_per_threshold_are_never_evicted() {
    let (mut vm, steps) = (create_vm(1.0, true), [create_step(0.0, |_| true), create_idle_step()]);
    (0..800).for_each(|index| vm.run_step(&steps[usize::from(index % 7 != 0)]));
    assert_eq!(vm.counters.eviction_count, 0.0);
}

#[test]
fn cold_pages_between_hot_ones_are_evicted_within_five_thresholds() {
    let layouts: [fn(u32) -> bool; 3] =
        [|page| page % 4 == 0, |page| page % 64 < 16, |page| (page + 200) % 2048 < 512];
    for (is_hot, has_huge_pages) in layouts.into_iter().flat_map(|layout| [(layout, false), (layout, true)]) {
        let mut vm = create_vm(2.0, has_huge_pages);
        run_thresholds(&mut vm, &create_step(0.1, is_hot), 5);
        assert!(vm.evicted_count * 100 >= PAGE_COUNT * 70, "{}", vm.evicted_count);
        assert_eq!(vm.counters.refault_count, 0.0);
        assert!(vm.count_used_pages().abs_diff(PAGE_COUNT / 4) <= PAGE_COUNT / 20);
    }
}

#[test]
fn a_hot_run_costs_far_less_than_a_fault_per_page() {
    for has_huge_pages in [false, true] {
        let mut vm = create_vm(1.0, has_huge_pages);
        run_thresholds(&mut vm, &create_step(0.1, |page| page % 853 < 341), 3);
        assert!(vm.evicted_count * 100 >= PAGE_COUNT * 57, "{}", vm.evicted_count);
        assert!(vm.counters.probe_fault_count < 0.4 * PAGE_COUNT as f64 / 2.0, "{:?}", vm.counters);
    }
}

#[test]
fn a_working_set_that_moves_is_followed() {
    for has_huge_pages in [false, true] {
        let mut vm = create_vm(1.0, has_huge_pages);
        for hot_index in 0..3 {
            run_thresholds(&mut vm, &create_step(0.1, |page| (page + 200) / 700 % 3 == hot_index), 20);
            assert!(vm.evicted_count * 100 >= PAGE_COUNT * 60, "{hot_index}: {}", vm.evicted_count);
        }
    }
}

/// Cold runs of exactly one chunk, at every alignment.
fn is_hot_unaligned(page: u32) -> bool {
    page % 853 < 341
}

/// Returns the share of the cold pages that have left three thresholds after the hot pages have changed. The guest has
/// one vCPU.
fn measure_following(
    (chunk_count, tick_count): (usize, u32),
    has_huge_pages: bool,
    layouts: [fn(u32) -> bool; 2],
) -> f64 {
    let mut settings = create_settings(1.0, has_huge_pages);
    settings.objective.vcpu_count = 1.0;
    let page_count = chunk_count * CHUNK_PAGES;
    let mut vm = SimulatedVm::new(page_count, settings);
    let [first_step, second_step] = layouts.map(|is_hot| create_sized_step(page_count, 0.001, is_hot));
    (0..tick_count).for_each(|_| vm.run_step(&first_step));
    run_thresholds(&mut vm, &second_step, 3);
    vm.evicted_count as f64 / (page_count - second_step.accesses.len()) as f64
}

#[test]
fn a_run_that_turns_cold_at_any_time_is_evicted_within_three_thresholds() {
    let small_cases = (1..4 * TICKS_PER_THRESHOLD).map(|tick_count| (20, tick_count));
    for case in small_cases.chain([(1280, 0), (1280, 36), (1280, 60)]) {
        for has_huge_pages in [false, true] {
            let share = measure_following(case, has_huge_pages, [|_| true, is_hot_unaligned]);
            assert!(share >= 0.95, "{share} for {case:?}, has_huge_pages: {has_huge_pages}");
        }
    }
}

/// The refaults of a much larger move empty the bucket.
#[test]
fn a_working_set_that_moves_into_evicted_pages_is_followed_within_three_thresholds() {
    for case in [(40, 96), (256, 72), (256, 96), (256, 112)] {
        for has_huge_pages in [false, true] {
            let share = measure_following(
                case,
                has_huge_pages,
                [is_hot_unaligned, |page| is_hot_unaligned(page + 341)],
            );
            assert!(share >= 0.9, "{share} for {case:?}, has_huge_pages: {has_huge_pages}");
        }
    }
}

#[test]
fn a_guest_without_cold_pages_keeps_its_huge_pages_and_soon_pays_little() {
    for has_huge_pages in [false, true] {
        let (mut vm, step) = (create_vm(1.0, has_huge_pages), create_step(0.1, |_| true));
        assert!(run_thresholds(&mut vm, &step, 30) < 1.5 * compute_objective(1.0, 30));
        vm.counters = Default::default();
        let stall_ratio = run_thresholds(&mut vm, &step, 100) / compute_objective(1.0, 100);
        assert!(stall_ratio < 0.15, "{stall_ratio}: {:?}", vm.counters);
        assert_eq!(vm.evicted_count, 0);
        assert!(!has_huge_pages || vm.count_huge_chunks() >= CHUNK_COUNT * 3 / 4);
    }
}

#[test]
fn no_window_exceeds_one_and_a_half_times_the_objective_at_any_size_or_rate() {
    for (gib, page_rate, has_huge_pages) in
        [(2.0, 0.1, true), (2.0, 1.0, true), (2.0, 20.0, true), (16.0, 0.1, false), (16.0, 0.1, true)]
    {
        let (mut vm, step) = (create_vm(gib, has_huge_pages), create_step(page_rate, |page| page % 3 == 0));
        let stalls: Vec<_> = (0..90).map(|_| run_thresholds(&mut vm, &step, 1)).collect();
        let worst_stall = stalls.windows(30).map(|window| window.iter().sum()).fold(0.0, f64::max);
        assert!(worst_stall <= 1.5 * compute_objective(gib, 30), "{gib} GiB at {page_rate}/s: {worst_stall}");
    }
}

#[test]
fn huge_pages_are_split_while_the_guest_is_slow_and_collapsed_when_it_becomes_busy() {
    let (mut vm, is_hot) = (create_vm(1.0, true), |page| page % 8 == 0);
    run_thresholds(&mut vm, &create_step(50.0, is_hot), 20);
    assert!(vm.count_huge_chunks() >= CHUNK_COUNT * 7 / 8);
    run_thresholds(&mut vm, &create_step(0.1, is_hot), 40);
    assert_eq!(vm.evicted_count, PAGE_COUNT * 7 / 8);
    run_thresholds(&mut vm, &create_step(50.0, is_hot), 30);
    assert!(vm.count_huge_chunks() >= CHUNK_COUNT * 7 / 8);
}

#[test]
fn a_heap_that_is_read_every_three_thresholds_stays_in_ram() {
    for (step, has_huge_pages) in [false, true]
        .into_iter()
        .flat_map(|huge| [(create_step(0.0, |_| true), huge), (create_scan_step(), huge)])
    {
        let (mut vm, idle_step) = (create_vm(0.25, has_huge_pages), create_idle_step());
        for collection_index in 0..40 {
            (1..3 * TICKS_PER_THRESHOLD).for_each(|_| vm.run_step(&idle_step));
            assert_eq!(vm.evicted_count, if collection_index == 0 { PAGE_COUNT } else { 0 });
            let fault_count = vm.counters.probe_fault_count;
            vm.run_step(&step);
            assert!(vm.counters.probe_fault_count - fault_count <= (PAGE_COUNT / 16) as f64);
        }
        run_thresholds(&mut vm, &idle_step, 20);
        assert_eq!(vm.evicted_count, PAGE_COUNT);
    }
}

#[test]
fn a_rare_job_keeps_its_pages_if_the_objective_cannot_pay_for_their_refaults() {
    for (gib, is_eviction_expected) in [(0.25, true), (4.0, false)] {
        let (mut vm, step) = (create_vm(gib, false), create_step(0.0, |_| true));
        let run_period = |vm: &mut SimulatedVm| {
            run_thresholds(vm, &create_idle_step(), 12);
            vm.run_step(&step);
        };
        (0..5).for_each(|_| run_period(&mut vm));
        vm.counters = Default::default();
        (0..30).for_each(|_| run_period(&mut vm));
        let stall_ratio = vm.counters.get_stall_seconds() / compute_objective(gib, 360);
        assert!(stall_ratio <= 1.1, "{stall_ratio}");
        assert_eq!(vm.counters.eviction_count > (25 * PAGE_COUNT) as f64, is_eviction_expected);
    }
}

#[test]
fn a_backup_does_not_delay_the_next_eviction() {
    let (mut vm, step) = (create_vm(2.0, true), create_step(0.1, |page| page % 16 == 0));
    run_thresholds(&mut vm, &step, 60);
    vm.run_step(&create_scan_step());
    assert!(vm.evicted_count == 0 && vm.counters.refault_count < 100.0);
    run_thresholds(&mut vm, &step, 4);
    assert_eq!(vm.evicted_count, PAGE_COUNT * 15 / 16);
}

#[test]
fn a_host_reaches_four_fifths_of_the_oracle_at_the_peak_within_the_objective() {
    let (mut evicted_count, mut oracle_count) = (0.0, 0.0);
    for model in HostLayout::new(100, vec![2 * PAGES_PER_GIB; 8]).generate_guests() {
        let steps = generate_steps(&model.take_sample(ALL_PAGES.end), 10 * TICKS_PER_HOUR);
        let (settings, hour) = (create_settings(2.0, model.has_huge_pages), TICKS_PER_HOUR as usize);
        let result = simulate_day(PAGE_COUNT, settings, steps.take(5 * hour), 3 * hour);
        assert!(result.worst_stall_ratio <= 1.5, "{model:?}: {}", result.worst_stall_ratio);
        evicted_count += result.evicted_counts.iter().sum::<f64>();
        oracle_count += result.oracle_evicted_counts.iter().sum::<f64>();
    }
    assert!(evicted_count >= 0.8 * oracle_count, "{evicted_count} of {oracle_count}");
}

#[test]
fn a_shortage_costs_at_most_three_times_the_faults_of_lru() {
    for pattern in [
        Pattern::Sliding(0.8),
        Pattern::Sliding(1.05),
        Pattern::ScatteredSliding(0.5),
        Pattern::Fixed(1.2),
        Pattern::Zipf(1.0),
    ] {
        let shares = simulate_shortage(PAGE_COUNT, create_settings(1.0, true), pattern, 50 * PAGE_COUNT, 5);
        assert!(shares.probes + shares.refaults <= 3.0 * shares.lru, "{pattern:?}: {shares:?}");
    }
}

#[test]
fn faults_end_once_a_scattered_working_set_fits() {
    let shares =
        simulate_shortage(PAGE_COUNT, create_settings(1.0, true), Pattern::Fixed(0.95), 100 * PAGE_COUNT, 5);
    assert!(shares.probes + shares.refaults < 0.002, "{shares:?}");
}

#[test]
fn a_recorded_trace_omits_unused_chunks_and_an_incomplete_step() {
    let mut bitmap = [0; 128];
    bitmap[65] = 0b100;
    let bytes = [b"coldpool-trace 1 pages=1024 step_ms=15000\n", &bitmap[..], &bitmap[..100]].concat();
    let trace = RecordedTrace::parse(&bytes).unwrap();
    let pages: Vec<_> =
        trace.generate_steps(1.0).flat_map(|step| step.accesses).map(|(page, _)| page).collect();
    assert_eq!((trace.page_count, pages), (CHUNK_PAGES, vec![10]));
    for header in ["", "coldpool-trace 1 pages=0 step_ms=5000\n", "coldpool-trace 1 pages=512 step_ms=0\n"] {
        assert!(RecordedTrace::parse(header.as_bytes()).is_err());
    }
}
