//! Idle tracking with a real service, VM and kernel. The policy's unit tests check its deadlines against a
//! simulated clock; these tests check which pages leave RAM.

use std::thread;
use std::time::Duration;

use coldpool_sim::idle::{IdleSample, PageLayout, ReadPace, TrackedGuest};
use coldpool_sim::{Launcher, PAGE_SIZE, wait_until};

const GUEST_BYTES: usize = 40 << 20;
const HOT_PAGE_COUNT: u64 = (GUEST_BYTES / PAGE_SIZE * 2 / 5) as u64;
/// Long enough that a guest thread on a loaded core still reads every hot page within it.
const THRESHOLD: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(120);

fn start_guest(size_bytes: usize, uses_huge_pages: bool) -> TrackedGuest {
    TrackedGuest::start(&Launcher::new(env!("CARGO_BIN_EXE_coldpool")), size_bytes, uses_huge_pages).unwrap()
}

fn start_tracking(size_bytes: usize, uses_huge_pages: bool, layout: PageLayout) -> TrackedGuest {
    let mut guest = start_guest(size_bytes, uses_huge_pages);
    guest.read_hot_pages(layout, ReadPace::OncePer(THRESHOLD / 4)).unwrap();
    guest.set_threshold(Some(THRESHOLD)).unwrap();
    guest
}

fn wait_for_sample(guest: &mut TrackedGuest, is_expected: impl Fn(&IdleSample) -> bool) -> IdleSample {
    let mut sample = guest.take_sample().unwrap();
    let result = wait_until(TIMEOUT, "the expected sample", || {
        thread::sleep(Duration::from_millis(50));
        sample = guest.take_sample()?;
        Ok(is_expected(&sample))
    });
    result.unwrap_or_else(|error| panic!("{error:#}: {sample:?}"));
    sample
}

/// Waits until 95% of the cold pages are out of RAM and 99% of the hot ones are in it.
fn wait_for_eviction(guest: &mut TrackedGuest) -> IdleSample {
    wait_for_sample(guest, |sample| sample.evicted_cold_percent >= 95.0 && sample.evicted_hot_percent <= 1.0)
}

#[test]
fn cold_runs_leave_ram_without_a_fault_per_hot_page_and_pages_that_are_only_read_stay() {
    for layout in [PageLayout::ALIGNED, PageLayout::UNALIGNED] {
        for uses_huge_pages in [false, true] {
            let mut guest = start_tracking(GUEST_BYTES, uses_huge_pages, layout);
            let statistics = wait_for_eviction(&mut guest).statistics;
            assert!(statistics.refault_count <= HOT_PAGE_COUNT / 100, "{layout:?}: {statistics:?}");
            assert!(statistics.probe_fault_count < HOT_PAGE_COUNT / 2, "{layout:?}: {statistics:?}");
            guest.finish().unwrap();
        }
    }
}

#[test]
fn scattered_cold_pages_leave_ram() {
    for uses_huge_pages in [false, true] {
        let mut guest = start_tracking(4 << 20, uses_huge_pages, PageLayout::SCATTERED);
        assert!(wait_for_eviction(&mut guest).statistics.refault_count <= 4);
        guest.finish().unwrap();
    }
}

#[test]
fn hot_huge_pages_are_collapsed_after_their_probes() {
    let mut guest = start_guest(8 << 20, true);
    let huge_page_bytes = guest.take_sample().unwrap().huge_page_bytes;
    guest.read_hot_pages(PageLayout::ALL_HOT, ReadPace::OncePer(THRESHOLD / 4)).unwrap();
    guest.set_threshold(Some(THRESHOLD)).unwrap();
    // A fine probe gives up on a huge page after this many faults.
    wait_for_sample(&mut guest, |sample| sample.statistics.probe_fault_count > 256);
    let sample = wait_for_sample(&mut guest, |sample| sample.huge_page_bytes >= huge_page_bytes);
    assert_eq!(sample.statistics.evicted_bytes, 0);
    guest.finish().unwrap();
}

#[test]
fn under_a_long_threshold_a_rarely_read_huge_page_is_measured_and_then_split() {
    let mut guest = start_guest(8 << 20, true);
    let huge_page_bytes = guest.take_sample().unwrap().huge_page_bytes;
    let layout = PageLayout::Runs { hot_length: 1, cold_length: 511, offset: 256 };
    guest.read_hot_pages(layout, ReadPace::OncePer(Duration::from_millis(20))).unwrap();
    // Shorter thresholds skip the measurement.
    guest.set_threshold(Some(Duration::from_secs(24))).unwrap();
    wait_for_sample(&mut guest, |sample| sample.huge_page_bytes < huge_page_bytes.max(1));
    guest.finish().unwrap();
}

#[test]
fn a_working_set_that_moves_is_followed() {
    let mut guest = start_tracking(GUEST_BYTES, false, PageLayout::ALIGNED);
    wait_for_eviction(&mut guest);
    guest.read_hot_pages(PageLayout::ALIGNED.move_hot_pages(), ReadPace::OncePer(THRESHOLD / 4)).unwrap();
    let refault_count = wait_for_eviction(&mut guest).statistics.refault_count;
    assert!((1..=HOT_PAGE_COUNT * 101 / 100).contains(&refault_count), "{refault_count}");
    guest.finish().unwrap();
}

#[test]
fn after_one_scan_the_cold_pages_leave_again_and_nothing_else_refaults() {
    let mut guest = start_tracking(GUEST_BYTES, false, PageLayout::ALIGNED);
    wait_for_eviction(&mut guest);
    guest.get_vm().verify_all().unwrap();
    let scanned = guest.take_sample().unwrap();
    assert!(scanned.evicted_cold_percent < 50.0, "{scanned:?}");
    let refault_count = wait_for_eviction(&mut guest).statistics.refault_count;
    assert!(refault_count - scanned.statistics.refault_count <= HOT_PAGE_COUNT / 100);
    guest.finish().unwrap();
}

#[test]
fn memory_that_is_scanned_periodically_stops_being_evicted() {
    let threshold = Duration::from_millis(250);
    let mut guest = start_guest(8 << 20, false);
    guest.set_threshold(Some(threshold)).unwrap();
    wait_for_eviction(&mut guest);
    let mut total_evicted_percent = 0.0;
    for _ in 0..12 {
        guest.get_vm().verify_all().unwrap();
        thread::sleep(4 * threshold);
        total_evicted_percent += guest.take_sample().unwrap().evicted_cold_percent;
    }
    assert!(total_evicted_percent <= 400.0, "{total_evicted_percent}% of the guest in 12 scans");
}

#[test]
fn pages_of_a_probe_count_as_in_ram_and_are_evicted_only_by_a_running_service() {
    let mut guest = start_guest(8 << 20, false);
    guest.testbed.service.pause().unwrap();
    guest.set_threshold(Some(Duration::from_millis(100))).unwrap();
    // Reading one page of each chunk shows when the probes have begun.
    let layout = PageLayout::Runs { hot_length: 1, cold_length: 511, offset: 256 };
    guest.read_hot_pages(layout, ReadPace::OncePer(Duration::from_millis(20))).unwrap();
    let sample = wait_for_sample(&mut guest, |sample| sample.statistics.probe_fault_count >= 8);
    assert_eq!(sample.evicted_cold_percent, 0.0);
    guest.testbed.service.resume().unwrap();
    wait_for_sample(&mut guest, |sample| sample.evicted_cold_percent >= 95.0);
    guest.finish().unwrap();
}
