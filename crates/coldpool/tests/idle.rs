//! Idle tracking with a real service, VM and kernel. The policy's unit tests check its deadlines against a
//! simulated clock; these tests check which pages leave RAM.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::ClientStatistics;
use coldpool_sim::idle::{IdleSample, PageLayout, ReadPace, TrackedGuest};
use coldpool_sim::{Command, Launcher, PAGE_SIZE, wait_until};

const GUEST_BYTES: usize = 40 << 20;
const HOT_PAGE_COUNT: u64 = (GUEST_BYTES / PAGE_SIZE * 2 / 5) as u64;
const CHUNK_PAGES: usize = 512;
const TIMEOUT: Duration = Duration::from_secs(120);
const ONE_HOT_PAGE_PER_CHUNK: PageLayout = PageLayout::Runs { hot_length: 1, cold_length: 511, offset: 256 };

fn start_guest(size_bytes: usize, uses_huge_pages: bool) -> Result<TrackedGuest> {
    TrackedGuest::start(&Launcher::new(env!("CARGO_BIN_EXE_coldpool")), size_bytes, uses_huge_pages)
}

/// Calls `check_guest` with a tracked guest that reads the hot pages of `layout` four times per threshold.
///
/// Those pages are hot only if the guest keeps that pace. If it fell half a threshold behind, a failure says nothing
/// about the tracker, and a longer threshold decides.
fn check_tracking(
    size_bytes: usize,
    uses_huge_pages: bool,
    layout: PageLayout,
    check_guest: impl Fn(&mut TrackedGuest, ReadPace, &IdleSample) -> Result<()>,
) -> Result<()> {
    for threshold in [2, 8].map(Duration::from_secs) {
        let mut guest = start_guest(size_bytes, uses_huge_pages)?;
        let (pace, initial_sample) = (ReadPace::OncePer(threshold / 4), guest.take_sample()?);
        guest.read_hot_pages(layout, pace)?;
        guest.set_threshold(Some(threshold))?;
        let result = check_guest(&mut guest, pace, &initial_sample);
        if guest.finish()? < threshold / 2 || result.is_ok() {
            return result.with_context(|| format!("{layout:?}, uses_huge_pages: {uses_huge_pages}"));
        }
    }
    bail!("the guest fell half a threshold behind its pace under every threshold")
}

fn wait_for_sample(
    guest: &mut TrackedGuest,
    is_expected: impl Fn(&IdleSample) -> bool,
) -> Result<IdleSample> {
    let mut sample = guest.take_sample()?;
    let result = wait_until(TIMEOUT, "the expected sample", || {
        thread::sleep(Duration::from_millis(50));
        sample = guest.take_sample()?;
        Ok(is_expected(&sample))
    });
    result.with_context(|| format!("{sample:?}")).map(|()| sample)
}

/// Waits until 95% of the cold pages are out of RAM and 99% of the hot ones are in it.
fn wait_for_eviction(guest: &mut TrackedGuest) -> Result<ClientStatistics> {
    wait_for_sample(guest, |sample| sample.evicted_cold_percent >= 95.0 && sample.evicted_hot_percent <= 1.0)
        .map(|sample| sample.statistics)
}

#[test]
fn cold_runs_leave_ram_without_a_fault_per_hot_page_and_pages_that_are_only_read_stay() -> Result<()> {
    for layout in [PageLayout::ALIGNED, PageLayout::UNALIGNED] {
        for uses_huge_pages in [false, true] {
            check_tracking(GUEST_BYTES, uses_huge_pages, layout, |guest, _, _| {
                let statistics = wait_for_eviction(guest)?;
                ensure!(statistics.refault_count <= HOT_PAGE_COUNT / 100, "{statistics:?}");
                ensure!(statistics.probe_fault_count < HOT_PAGE_COUNT / 2, "{statistics:?}");
                Ok(())
            })?;
        }
    }
    Ok(())
}

#[test]
fn scattered_cold_pages_leave_ram() -> Result<()> {
    [false, true].into_iter().try_for_each(|uses_huge_pages| {
        check_tracking(4 << 20, uses_huge_pages, PageLayout::SCATTERED, |guest, _, _| {
            ensure!(wait_for_eviction(guest)?.refault_count <= 4);
            Ok(())
        })
    })
}

#[test]
fn max_stall_limits_the_probes_of_a_busy_guest() -> Result<()> {
    let mut guest = start_guest(GUEST_BYTES, false)?;
    let pid = guest.get_vm().get_pid();
    let set_max_stall = |guest: &mut TrackedGuest, share: f64| {
        let request = OperatorRequest::SetVmMaxStall { pid, max_stall: share.try_into()? };
        guest.testbed.service.send_request(&request).map(drop)
    };
    set_max_stall(&mut guest, 0.0001)?;
    let has_max_stall = |status: &HostStatus| {
        status.domains[0].vms[0].policy_report.max_stall.is_some_and(|share| share.get_share() == 0.0001)
    };
    guest.testbed.service.wait_for_status(TIMEOUT, has_max_stall)?;
    guest.read_hot_pages(PageLayout::SCATTERED, ReadPace::OncePer(Duration::from_millis(50)))?;
    guest.set_threshold(Some(Duration::from_millis(200)))?;
    thread::sleep(Duration::from_secs(3));
    // The objective has bought about five faults, but one chunk's probe may begin with any token.
    let statistics = guest.take_sample()?.statistics;
    assert!(statistics.probe_fault_count < CHUNK_PAGES as u64, "{statistics:?}");
    set_max_stall(&mut guest, 1.0)?;
    wait_for_sample(&mut guest, |sample| sample.evicted_cold_percent >= 50.0)?;
    guest.finish().map(drop)
}

#[test]
fn hot_huge_pages_are_collapsed_after_their_probes() -> Result<()> {
    check_tracking(8 << 20, true, PageLayout::ALL_HOT, |guest, _, initial_sample| {
        // Measurements alone cause far fewer faults.
        wait_for_sample(guest, |sample| sample.statistics.probe_fault_count > 256)?;
        let sample =
            wait_for_sample(guest, |sample| sample.huge_page_bytes >= initial_sample.huge_page_bytes)?;
        ensure!(sample.statistics.evicted_bytes == 0, "{sample:?}");
        Ok(())
    })
}

#[test]
fn under_a_long_threshold_a_rarely_read_huge_page_is_measured_and_then_split() -> Result<()> {
    let mut guest = start_guest(8 << 20, true)?;
    let huge_page_bytes = guest.take_sample()?.huge_page_bytes;
    guest.read_hot_pages(ONE_HOT_PAGE_PER_CHUNK, ReadPace::OncePer(Duration::from_millis(20)))?;
    guest.set_threshold(Some(Duration::from_secs(24)))?;
    wait_for_sample(&mut guest, |sample| sample.huge_page_bytes < huge_page_bytes.max(1))?;
    guest.finish().map(drop)
}

#[test]
fn a_working_set_that_moves_is_followed() -> Result<()> {
    check_tracking(GUEST_BYTES, false, PageLayout::ALIGNED, |guest, pace, _| {
        wait_for_eviction(guest)?;
        guest.read_hot_pages(PageLayout::ALIGNED.move_hot_pages(), pace)?;
        let refault_count = wait_for_eviction(guest)?.refault_count;
        ensure!((1..=HOT_PAGE_COUNT * 101 / 100).contains(&refault_count), "{refault_count} refaults");
        Ok(())
    })
}

#[test]
fn after_one_scan_the_cold_pages_leave_again_and_nothing_else_refaults() -> Result<()> {
    check_tracking(GUEST_BYTES, false, PageLayout::ALIGNED, |guest, _, _| {
        wait_for_eviction(guest)?;
        // An ascending pass would be evicted behind the reader, without the tracker.
        for start in (0..GUEST_BYTES / PAGE_SIZE).step_by(64).rev() {
            guest.get_vm().execute::<usize>(&Command::Verify { pages: start..start + 64 })?;
        }
        let scanned = guest.take_sample()?;
        ensure!(scanned.evicted_cold_percent < 50.0, "{scanned:?}");
        let refault_count = wait_for_eviction(guest)?.refault_count;
        ensure!(refault_count - scanned.statistics.refault_count <= HOT_PAGE_COUNT / 100);
        Ok(())
    })
}

/// The time between two scans is counted in evictions of control chunks, each of which is read only once.
/// Returns the sum of the percentages that were evicted before each scan, or `None` if the machine is too slow for
/// `threshold`: a scan after eight thresholds is not frequent, and rightly finds its pages evicted.
fn measure_evictions_between_scans(threshold: Duration) -> Result<Option<f64>> {
    const SCAN_COUNT: usize = 12;
    const SCANNED_PAGE_COUNT: usize = 4 * CHUNK_PAGES;
    const CONTROL_PAGE_COUNT: usize = 2 * SCAN_COUNT * CHUNK_PAGES;
    let mut guest = start_guest((SCANNED_PAGE_COUNT + CONTROL_PAGE_COUNT) * PAGE_SIZE, false)?;
    // The scanned pages come last. Otherwise readahead would scan the first control chunk too, and delay its eviction.
    guest.layout = PageLayout::Runs {
        hot_length: SCANNED_PAGE_COUNT,
        cold_length: CONTROL_PAGE_COUNT,
        offset: SCANNED_PAGE_COUNT,
    };
    guest.get_vm().evict_all(TIMEOUT)?;
    guest.set_threshold(Some(threshold))?;
    let mut control_pages = (0..).step_by(CHUNK_PAGES).map(|start| start..start + 1);
    let mut total_evicted_percent = 0.0;
    for _ in 0..SCAN_COUNT {
        let scan_time = Instant::now();
        guest.get_vm().execute::<usize>(&Command::Verify {
            pages: CONTROL_PAGE_COUNT..CONTROL_PAGE_COUNT + SCANNED_PAGE_COUNT,
        })?;
        for pages in control_pages.by_ref().take(2) {
            guest.get_vm().execute::<usize>(&Command::Verify { pages })?;
            wait_for_sample(&mut guest, |sample| sample.evicted_cold_percent == 100.0)?;
        }
        total_evicted_percent += guest.take_sample()?.evicted_hot_percent;
        if scan_time.elapsed() >= 8 * threshold {
            return Ok(None);
        }
    }
    guest.finish().map(|_| Some(total_evicted_percent))
}

#[test]
fn memory_that_is_scanned_periodically_stops_being_evicted() -> Result<()> {
    let thresholds = [500, 2000, 8000].map(Duration::from_millis);
    let result =
        thresholds.into_iter().find_map(|threshold| measure_evictions_between_scans(threshold).transpose());
    let evicted_percent = result.context("control chunks stay in RAM for several thresholds")??;
    assert!((100.0..=400.0).contains(&evicted_percent), "{evicted_percent}% in all scans");
    Ok(())
}

#[test]
fn pages_of_a_probe_count_as_in_ram_and_are_evicted_only_by_a_running_service() -> Result<()> {
    let mut guest = start_guest(8 << 20, false)?;
    guest.testbed.service.pause()?;
    guest.set_threshold(Some(Duration::from_millis(100)))?;
    // Reading one page of each chunk shows when the probes have begun.
    guest.read_hot_pages(ONE_HOT_PAGE_PER_CHUNK, ReadPace::OncePer(Duration::from_millis(20)))?;
    // A sample can miss a page that moves several times during it, but an evicted cold page would never return.
    let sample = wait_for_sample(&mut guest, |sample| {
        sample.statistics.probe_fault_count >= 8 && sample.evicted_cold_percent == 0.0
    })?;
    assert_eq!((sample.statistics.evicted_bytes, sample.statistics.refault_count), (0, 0), "{sample:?}");

    guest.testbed.service.resume()?;
    wait_for_sample(&mut guest, |sample| sample.evicted_cold_percent >= 95.0)?;
    guest.finish().map(drop)
}
