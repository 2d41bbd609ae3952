//! What the policy finds in a simulated guest, when, and at what cost.
//!
//! The criteria are the promises of `docs/idle-tracking.md`, and what the guest can observe. No test reads a constant
//! of the policy.

use std::time::Duration;

use super::simulation::{BUSY_READ_RATE, Guest, PACED_READ_RATE, THRESHOLD, TICKS_PER_PERIOD};
use crate::addresses::CHUNK_PAGES;

/// The fraction of its time that a busy guest thread may lose.
const PROMISED_MAX_LOSS: f64 = 0.02;
/// A run that turns cold is probed within this many thresholds.
const PROMISED_SAMPLE_PERIODS: usize = 16;
/// Faults per threshold in the search for scattered pages, while it finds some and while it finds none.
const PROMISED_SEARCH_FAULTS: f64 = 80.0 * THRESHOLD.as_secs_f64();
const PROMISED_EMPTY_SEARCH_FAULTS: f64 = 10.0 * THRESHOLD.as_secs_f64();
/// The handling time of a fault on a heavily loaded host.
const SLOW_HANDLING_DURATION: Duration = Duration::from_micros(240);

/// Cold runs of exactly one chunk, at every alignment.
fn is_hot_unaligned(index: usize) -> bool {
    index % (341 + CHUNK_PAGES) < 341
}

fn is_hot_scattered(index: usize) -> bool {
    index % 5 < 2
}

#[test]
fn no_page_is_evicted_before_it_was_idle_for_the_threshold() {
    let mut guest = Guest::new(1, false);
    guest.run_periods(1, |_| false);
    assert_eq!(guest.compute_evicted_cold_fraction(|_| false), 0.0);
    assert_eq!(guest.chunks[0].0.get_publication_deadline(THRESHOLD), None);
    guest.run_periods(1, |_| false);
    assert_eq!(guest.compute_evicted_cold_fraction(|_| false), 1.0);
}

#[test]
fn pages_that_are_read_once_per_threshold_are_never_evicted() {
    for is_huge in [false, true] {
        let mut guest = Guest::new(4, is_huge);
        for _ in 0..40 {
            guest.run_ticks(TICKS_PER_PERIOD - 1, |_| false);
            guest.read_pages(|_| true);
        }
        assert_eq!(guest.refault_count, 0);
    }
}

#[test]
fn unaligned_runs_are_evicted_without_fine_probes() {
    for is_huge in [false, true] {
        let mut guest = Guest::new(128, is_huge).disable_fine_probes();
        // The tracker delays a first probe by up to half a period.
        guest.run_ticks(TICKS_PER_PERIOD * 5 / 2, is_hot_unaligned);
        assert!(guest.compute_evicted_cold_fraction(is_hot_unaligned) >= 0.95);
        assert_eq!(guest.refault_count, 0);
    }
}

#[test]
fn unaligned_runs_cost_at_most_eight_faults_per_chunk_in_three_thresholds() {
    for is_huge in [false, true] {
        for read_rate in [PACED_READ_RATE, 0.125, 0.25, 0.5, BUSY_READ_RATE] {
            let mut guest = Guest::new(1280, is_huge).with_read_rate(read_rate);
            guest.run_periods(3, is_hot_unaligned);
            let fault_count = guest.probe_fault_count;
            assert!(fault_count <= 8 * 1280, "{fault_count} at read_rate {read_rate}, is_huge: {is_huge}");
        }
    }
}

#[test]
fn runs_between_rarely_read_pages_are_evicted_within_three_thresholds() {
    let layouts: [fn(usize) -> bool; 2] = [is_hot_unaligned, |index| index % 701 == 0];
    for is_hot in layouts {
        for is_huge in [false, true] {
            for read_rate in [1.0 / 30.0, 1.0 / 60.0, 1.0 / 105.0] {
                let mut guest = Guest::new(128, is_huge).disable_fine_probes().with_read_rate(read_rate);
                guest.run_periods(3, is_hot);
                let fraction = guest.compute_evicted_cold_fraction(is_hot);
                assert!(fraction >= 0.95, "{fraction} at read_rate {read_rate}, is_huge: {is_huge}");
                assert_eq!(guest.refault_count, 0);
            }
        }
    }
}

#[test]
fn a_run_that_turns_cold_at_any_time_is_evicted_within_three_thresholds() {
    for is_huge in [false, true] {
        // The larger guest is probed by sample.
        let cases = (1..4 * TICKS_PER_PERIOD).step_by(3).map(|tick_count| (20, tick_count));
        for (chunk_count, hot_tick_count) in cases.chain([(1280, 36), (1280, 60)]) {
            let mut guest = Guest::new(chunk_count, is_huge).disable_fine_probes();
            guest.run_ticks(hot_tick_count, |_| true);
            guest.run_periods(3, is_hot_unaligned);
            let fraction = guest.compute_evicted_cold_fraction(is_hot_unaligned);
            assert!(fraction >= 0.95, "{fraction} after {hot_tick_count} ticks, is_huge: {is_huge}");
        }
    }
}

#[test]
fn a_working_set_that_moves_into_evicted_pages_is_followed_within_three_thresholds() {
    let is_hot_after_move = |index| is_hot_unaligned(index + 341);
    for is_huge in [false, true] {
        // The larger guest is probed by sample.
        for (chunk_count, tick_count) in [(40, 96), (1280, 72), (1280, 96), (1280, 112)] {
            let mut guest = Guest::new(chunk_count, is_huge).disable_fine_probes();
            guest.run_ticks(tick_count, is_hot_unaligned);
            guest.run_periods(3, is_hot_after_move);
            let fraction = guest.compute_evicted_cold_fraction(is_hot_after_move);
            assert!(fraction >= 0.95, "{fraction} after {tick_count} ticks, is_huge: {is_huge}");
        }
    }
}

#[test]
fn edges_that_are_touched_late_split_a_huge_page_at_most_every_third_threshold() {
    let mut guest = Guest::new(32, true).disable_fine_probes();
    let period_count: usize = 32;
    for _ in 0..period_count * 2 {
        guest.run_ticks(TICKS_PER_PERIOD / 2, |index| index % CHUNK_PAGES >= 32);
        guest.read_pages(|_| true);
    }
    let max_split_count = period_count.div_ceil(3);
    assert!((32 * 4..=32 * max_split_count).contains(&guest.split_count), "{}", guest.split_count);
    assert_eq!(guest.refault_count, 0);
}

#[test]
fn a_hot_chunk_costs_at_most_three_coarse_faults_per_period() {
    let mut guest = Guest::new(1, false).disable_fine_probes();
    guest.run_periods(20, |_| true);
    assert!((20..=60).contains(&guest.probe_fault_count), "{}", guest.probe_fault_count);
}

#[test]
fn a_chunk_that_keeps_only_a_few_hot_pages_is_probed_once_per_sample_interval() {
    let is_hot = |index| index % CHUNK_PAGES == 100;
    let mut guest = Guest::new(64, false).disable_fine_probes();
    guest.run_periods(3, is_hot);
    guest.probe_fault_count = 0;
    guest.run_periods(PROMISED_SAMPLE_PERIODS, is_hot);
    assert!((32..=64).contains(&guest.probe_fault_count), "{}", guest.probe_fault_count);
}

#[test]
fn a_large_hot_guest_is_probed_by_sample() {
    let mut guest = Guest::new(1024, false).disable_fine_probes();
    guest.run_periods(1, |_| true);
    guest.probe_fault_count = 0;
    guest.run_periods(4, |_| true);
    // One probe of each chunk. Its third fault is saved if the first hits an edge, as one in 16 does.
    assert!((3 * 1024 - 128..=3 * 1024).contains(&guest.probe_fault_count), "{}", guest.probe_fault_count);
}

#[test]
fn a_hot_huge_page_is_split_once_per_sample_interval_and_collapsed_again() {
    let mut guest = Guest::new(64, true).disable_fine_probes();
    guest.run_periods(PROMISED_SAMPLE_PERIODS, |_| true);
    assert_eq!((guest.split_count, guest.count_huge_pages()), (64, 64));
}

#[test]
fn a_huge_page_with_few_cold_pages_is_collapsed_and_not_evicted() {
    let layouts: [fn(usize) -> bool; 2] = [|index| index >= 48, |index| index % 4 != 0];
    for is_hot in layouts {
        let mut guest = Guest::new(1, true);
        guest.run_periods(6, is_hot);
        assert!(guest.probe_fault_count > CHUNK_PAGES / 2, "a fine probe must have run");
        assert!(guest.split_count <= 6 + 1, "at most one probe of the edges per period, and one fine probe");
        assert_eq!(guest.compute_evicted_cold_fraction(is_hot), 0.0);
        assert!((0..2 * TICKS_PER_PERIOD).any(|_| {
            guest.run_ticks(1, is_hot);
            guest.count_huge_pages() == 1
        }));
    }
}

#[test]
fn the_ends_of_a_long_run_are_evicted_from_huge_pages_outside_the_sample() {
    for first_chunk in 0..4 {
        let start = first_chunk * CHUNK_PAGES + CHUNK_PAGES / 2;
        let is_hot = |index| !(start..start + 4 * CHUNK_PAGES).contains(&index);
        let mut guest = Guest::new(64, true).disable_fine_probes();
        guest.run_periods(3, is_hot);
        let fraction = guest.compute_evicted_cold_fraction(is_hot);
        assert!(fraction >= 0.99, "{fraction} from chunk {first_chunk}");
    }
}

#[test]
fn a_run_that_grows_from_evicted_pages_is_followed() {
    let is_hot_after_shrinking = |index| index % (341 + CHUNK_PAGES) < 100;
    let mut guest = Guest::new(40, false).disable_fine_probes();
    guest.run_periods(3, is_hot_unaligned);
    guest.run_periods(3, is_hot_after_shrinking);
    let fraction = guest.compute_evicted_cold_fraction(is_hot_after_shrinking);
    assert!(fraction >= 0.95, "{fraction}");
}

#[test]
fn scattered_pages_of_2560_mib_are_evicted_in_an_hour_at_the_promised_fault_rate() {
    for is_huge in [false, true] {
        let mut guest = Guest::new(1280, is_huge);
        guest.run_periods(30, is_hot_scattered);
        // Near the limit on touches, a few huge pages are refused by chance.
        let min_fraction = if is_huge { 0.99 } else { 1.0 };
        assert!(guest.compute_evicted_cold_fraction(is_hot_scattered) >= min_fraction, "is_huge: {is_huge}");
        // The count includes the faults of coarse probes.
        assert!((guest.probe_fault_count as f64) < 1.03 * 30.0 * PROMISED_SEARCH_FAULTS);
        assert_eq!(guest.refault_count, 0);
    }
}

#[test]
fn cold_edges_that_are_found_again_and_again_do_not_hold_back_fine_probes() {
    let mut guest = Guest::new(1, false);
    // The hot pages recede from the end of the chunk, so that every coarse probe finds a cold edge.
    for period in 1..=10 {
        guest.run_periods(1, |index| index < CHUNK_PAGES - 24 * period && is_hot_scattered(index));
    }
    let fraction = guest.compute_evicted_cold_fraction(|index| index < 272 && is_hot_scattered(index));
    assert!(fraction >= 0.9, "{fraction}");
}

#[test]
fn fine_probes_slow_down_while_they_find_nothing_and_recover() {
    let measure_faults_per_period = |guest: &mut Guest, is_hot: fn(usize) -> bool| {
        guest.run_periods(4, is_hot);
        guest.probe_fault_count = 0;
        guest.run_periods(8, is_hot);
        guest.probe_fault_count as f64 / 8.0
    };
    let coarse_faults =
        measure_faults_per_period(&mut Guest::new(1280, false).disable_fine_probes(), |_| true);
    let mut guest = Guest::new(1280, false);
    let ratio =
        (measure_faults_per_period(&mut guest, |_| true) - coarse_faults) / PROMISED_EMPTY_SEARCH_FAULTS;
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
    let ratio = measure_faults_per_period(&mut guest, is_hot_scattered) / PROMISED_SEARCH_FAULTS;
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
}

#[test]
fn a_single_chunk_that_turns_cold_in_a_large_hot_guest_is_found_by_its_sample() {
    for cold_chunk_index in [1000, 1016] {
        let is_hot = |index| index / CHUNK_PAGES != cold_chunk_index;
        let mut guest = Guest::new(8192, false).disable_fine_probes().with_read_rate(1.0 / 60.0);
        guest.run_periods(2, |_| true);
        guest.run_periods(PROMISED_SAMPLE_PERIODS + 2, is_hot);
        assert_eq!(guest.compute_evicted_cold_fraction(is_hot), 1.0, "chunk {cold_chunk_index}");
    }
}

#[test]
fn the_faults_of_fine_probes_come_in_bursts_at_the_fine_fault_rate() {
    let mut guest = Guest::new(1280, false).with_read_rate(BUSY_READ_RATE);
    guest.run_periods(3, is_hot_scattered);
    let mut fault_counts = Vec::new();
    for _ in 0..9 * TICKS_PER_PERIOD {
        guest.probe_fault_count = 0;
        guest.run_ticks(1, is_hot_scattered);
        fault_counts.push(guest.probe_fault_count);
    }
    fault_counts.sort_unstable();
    let burst_fault_count: usize = fault_counts.iter().rev().take(9).sum();
    let ratio = burst_fault_count as f64 / (9.0 * PROMISED_SEARCH_FAULTS);
    assert!((0.95..1.05).contains(&ratio), "{fault_counts:?}");
}

#[test]
fn fine_probes_of_a_busy_guest_use_most_of_the_promised_loss_and_no_more() {
    for (is_huge, utilization) in [(false, 1.0), (false, 3.0), (true, 1.0)] {
        let mut guest = Guest::new(512, is_huge).with_read_rate(0.25);
        (guest.handling_duration, guest.utilization) = (SLOW_HANDLING_DURATION, utilization);
        guest.run_periods(3, is_hot_scattered);
        let ratio = guest.measure_loss(6, is_hot_scattered) / PROMISED_MAX_LOSS;
        assert!((0.7..0.95).contains(&ratio), "{ratio} at utilization {utilization}, is_huge: {is_huge}");
    }
}

#[test]
fn slow_faults_do_not_delay_the_probes_of_a_guest_that_is_mostly_idle() {
    let mut guest = Guest::new(1280, true);
    (guest.handling_duration, guest.utilization) = (SLOW_HANDLING_DURATION, 0.4);
    guest.run_periods(3, is_hot_unaligned);
    assert!(guest.compute_evicted_cold_fraction(is_hot_unaligned) >= 0.95);

    let mut guest = Guest::new(512, false);
    (guest.handling_duration, guest.utilization) = (SLOW_HANDLING_DURATION, 0.4);
    guest.run_periods(3, is_hot_scattered);
    let first_fraction = guest.compute_evicted_cold_fraction(is_hot_scattered);
    guest.run_periods(6, is_hot_scattered);
    let probed_fraction = guest.compute_evicted_cold_fraction(is_hot_scattered) - first_fraction;
    let ratio = probed_fraction * 0.4 * guest.get_page_count() as f64 / (6.0 * PROMISED_SEARCH_FAULTS);
    assert!((0.85..1.15).contains(&ratio), "{ratio}");
}

#[test]
fn slow_faults_delay_the_search_for_runs_and_keep_a_busy_guest_within_the_promised_loss() {
    for (read_rate, min_fraction) in [(PACED_READ_RATE, 0.95), (0.125, 0.7), (0.25, 0.35)] {
        let mut guest = Guest::new(1280, true).with_read_rate(read_rate);
        guest.handling_duration = SLOW_HANDLING_DURATION;
        for _ in 0..3 {
            let loss = guest.measure_loss(3, is_hot_unaligned);
            assert!(loss < PROMISED_MAX_LOSS, "{loss} at read_rate {read_rate}");
        }
        let fraction = guest.compute_evicted_cold_fraction(is_hot_unaligned);
        assert!(fraction >= min_fraction, "{fraction} at read_rate {read_rate}");
    }
}

#[test]
fn every_chunk_gets_its_turn_when_the_sample_exceeds_the_loss_limit() {
    let mut guest = Guest::new(256, false).disable_fine_probes();
    guest.handling_duration = SLOW_HANDLING_DURATION * 4;
    guest.run_periods(32, |_| true);
    // Without the limit, each chunk would be probed about 31 times.
    for (_, pages) in &guest.chunks {
        assert!((20..=27).contains(&pages.coarse_probe_count), "{}", pages.coarse_probe_count);
    }
}

#[test]
fn chunks_that_turn_entirely_cold_do_not_enlarge_a_burst_of_fine_probes() {
    for is_huge in [false, true] {
        let mut guest = Guest::new(1280, is_huge);
        guest.run_periods(3, |index| index / CHUNK_PAGES % 5 < 2);
        guest.probe_fault_count = 0;
        guest.run_periods(3, |index| (index / CHUNK_PAGES + 3) % 5 < 2);
        assert!(guest.probe_fault_count <= 8 * 1280, "{}, is_huge: {is_huge}", guest.probe_fault_count);
    }
}

#[test]
fn fragmented_chunks_that_are_entirely_cold_raise_the_rate_of_fine_probes() {
    let mut sparse_guest = Guest::new(1280, false);
    sparse_guest.remove_pages(|index| index / 16 % 2 == 0);
    sparse_guest.run_periods(6, |_| false);
    assert!(sparse_guest.compute_evicted_cold_fraction(|_| false) >= 0.975);

    let mut guest = Guest::new(1280, false);
    guest.run_periods(60, is_hot_scattered);
    guest.run_periods(26, |_| false);
    assert!(guest.compute_evicted_cold_fraction(|_| false) >= 0.98);
}

#[test]
fn fine_probes_slow_down_as_split_huge_pages_reach_their_limit() {
    let mut guest = Guest::new(1280, true).with_read_rate(0.25);
    guest.run_periods(14, is_hot_scattered);
    guest.probe_fault_count = 0;
    guest.run_periods(2, is_hot_scattered);
    assert!((guest.probe_fault_count as f64) < PROMISED_SEARCH_FAULTS, "{}", guest.probe_fault_count);
}

#[test]
fn split_huge_pages_cost_at_most_three_eighths_of_the_promised_loss_at_any_read_rate() {
    for is_hot in [is_hot_unaligned, is_hot_scattered] {
        for read_rate in [0.125, 0.25, 0.5, 1.0, BUSY_READ_RATE] {
            let mut guest = Guest::new(1280, true).with_read_rate(read_rate);
            guest.run_periods(16, is_hot);
            let loss = guest.compute_split_loss(is_hot);
            assert!(loss <= PROMISED_MAX_LOSS * 3.0 / 8.0, "{loss} at read_rate {read_rate}");
        }
    }
}

#[test]
fn a_busy_guest_keeps_only_the_ends_of_a_long_run_until_it_slows_down() {
    let is_hot = |index| (index + CHUNK_PAGES / 2) % (8 * CHUNK_PAGES) < 3 * CHUNK_PAGES;
    let mut guest = Guest::new(128, true).disable_fine_probes().with_read_rate(BUSY_READ_RATE);
    guest.run_periods(3, is_hot);
    assert_eq!(guest.compute_evicted_cold_fraction(is_hot), 0.8, "four whole chunks of each run of five");
    guest.read_rate = PACED_READ_RATE;
    guest.run_periods(8, is_hot);
    let fraction = guest.compute_evicted_cold_fraction(is_hot);
    assert!(fraction >= 0.95, "{fraction}");
}

#[test]
fn a_busy_guest_is_measured_by_sample_and_not_by_sweeps() {
    let mut guest = Guest::new(1280, true).disable_fine_probes().with_read_rate(BUSY_READ_RATE);
    guest.run_periods(2, is_hot_unaligned);
    let mut measurement_count = 0;
    for _ in 0..PROMISED_SAMPLE_PERIODS * TICKS_PER_PERIOD {
        guest.run_tick();
        measurement_count += guest.chunks.iter().filter(|(probe, _)| probe.is_measuring()).count();
        guest.measure_touch_rates(is_hot_unaligned);
        guest.read_pages(is_hot_unaligned);
    }
    assert!((1280 / 2..=2 * 1280).contains(&measurement_count), "{measurement_count}");
}

#[test]
fn unaligned_runs_in_huge_pages_do_not_raise_the_rate_of_fine_probes() {
    let [coarse_count, total_count] = [Guest::new(1280, true).disable_fine_probes(), Guest::new(1280, true)]
        .map(|mut guest| {
            guest.run_periods(3, is_hot_unaligned);
            guest.probe_fault_count as f64
        });
    assert!(total_count - coarse_count < 3.0 * PROMISED_EMPTY_SEARCH_FAULTS, "{total_count}, {coarse_count}");
}

#[test]
fn a_cold_huge_page_is_evicted_without_a_probe_that_splits_it() {
    let mut guest = Guest::new(64, true);
    guest.run_periods(2, |_| false);
    assert_eq!((guest.split_count, guest.compute_evicted_cold_fraction(|_| false)), (0, 1.0));
}

#[test]
fn a_nightly_scan_refaults_each_page_once_and_does_not_delay_eviction() {
    let mut guest = Guest::new(1, false);
    for scan_count in 1..=5 {
        guest.run_periods(3, |_| false);
        assert_eq!(guest.compute_evicted_cold_fraction(|_| false), 1.0);
        guest.run_periods(717, |_| false);
        guest.read_pages(|_| true);
        assert_eq!(guest.refault_count, scan_count * CHUNK_PAGES);
    }
}

#[test]
fn a_frequent_scan_stops_eviction_after_a_few_rounds() {
    for (interval_periods, max_round_count) in [(2, 2), (3, 2), (6, 3)] {
        let mut guest = Guest::new(1, false);
        for _ in 0..50 {
            guest.run_periods(interval_periods, |_| false);
            guest.read_pages(|_| true);
        }
        let round_count = guest.refault_count / CHUNK_PAGES;
        assert!((1..=max_round_count).contains(&round_count), "{round_count} at {interval_periods} periods");
        guest.run_periods(20, |_| false);
        assert_eq!(guest.compute_evicted_cold_fraction(|_| false), 1.0, "after the last scan");
    }
}

#[test]
fn a_large_busy_guest_that_slows_down_is_swept_again() {
    let mut guest = Guest::new(1280, true).with_read_rate(BUSY_READ_RATE);
    guest.run_periods(3, is_hot_unaligned);
    assert!(guest.compute_evicted_cold_fraction(is_hot_unaligned) < 0.1);
    guest.read_rate = PACED_READ_RATE;
    guest.run_periods(7, is_hot_unaligned);
    let fraction = guest.compute_evicted_cold_fraction(is_hot_unaligned);
    assert!(fraction >= 0.95, "{fraction}");
}

#[test]
fn rare_reads_of_single_pages_do_not_delay_later_evictions() {
    let mut guest = Guest::new(8, false);
    let page_count = guest.get_page_count();
    // Each period reads another sixteenth of the pages, in a scattered order.
    let mut measure_evicted_fraction = |period_count: usize| {
        let fractions = (0..period_count).map(|period_index| {
            guest.read_pages(|index| (index * 2731 % page_count) * 16 / page_count == period_index % 16);
            guest.run_periods(1, |_| false);
            guest.compute_evicted_cold_fraction(|_| false)
        });
        fractions.sum::<f64>() / period_count as f64
    };
    let fractions = [16, 16, 160, 32].map(&mut measure_evicted_fraction);
    assert!(fractions[3] >= 0.5 && fractions[3] >= fractions[1] - 0.05, "{fractions:?}");
}

#[test]
fn eviction_is_prompt_again_after_frequent_scans_have_stopped() {
    let mut guest = Guest::new(1, false);
    for interval_periods in [3, 3, 3, 3, 20] {
        guest.run_periods(interval_periods, |_| false);
        guest.read_pages(|_| true);
    }
    guest.run_periods(3, |_| false);
    assert_eq!(guest.compute_evicted_cold_fraction(|_| false), 1.0);
}

#[test]
fn pages_that_zipf_reads_restore_are_evicted_again_despite_slow_faults_and_many_hot_chunks() {
    let is_hot = |index| index >= 64 * CHUNK_PAGES;
    let mut guest = Guest::new(320, false);
    guest.handling_duration = SLOW_HANDLING_DURATION;
    guest.remove_pages(|index| !is_hot(index));
    let period_counts = [8, 7, 23, 7];
    let fractions = period_counts.map(|period_count| guest.run_zipf_reads(period_count, 64 * CHUNK_PAGES));
    let loss = guest.compute_fault_loss(guest.probe_fault_count, period_counts.iter().sum());
    assert!(fractions[3] >= 0.75 && fractions[3] >= fractions[1] - 0.03, "{fractions:?}");
    assert!(loss < PROMISED_MAX_LOSS, "{loss}");
}

#[test]
fn coarse_probes_that_reach_the_loss_limit_do_not_stop_the_search_for_scattered_pages() {
    let mut guest = Guest::new(256, false);
    guest.handling_duration = SLOW_HANDLING_DURATION * 4;
    let loss = guest.measure_loss(30, is_hot_scattered);
    let fraction = guest.compute_evicted_cold_fraction(is_hot_scattered);
    assert!(fraction >= 0.15 && loss < PROMISED_MAX_LOSS, "{fraction} evicted at a loss of {loss}");
}
