//! Most pages of a pool die at once, and compaction must return their memory.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;

use super::host::{Host, OPERATION_TIMEOUT, create_service_spec};
use super::{MIB, Scale};
use crate::{
    AccessPattern, Command, Launcher, ServiceSpec, VmSpec, Workload, get_cpu_time, measure_memory,
    measure_peak,
};

/// Lets running VMs answer a liveness query, and is well below the liveness query's timeout.
const QUERY_DELAY: Duration = Duration::from_millis(500);
/// Covers the service's timeouts for an unresponsive holder and several retries after them.
const PAUSE_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum GarbageCause {
    Refault,
    /// The service keeps running, so pages also die while it copies them. Times count from the last refault.
    GradualRefault,
    Exit,
}

#[derive(Debug, Serialize)]
pub struct GarbageReport {
    pub initial_mib: f64,
    pub compacted_mib: f64,
    /// The segments of an empty pool into which the same live pages were evicted.
    pub fresh_mib: f64,
    /// Of a pool that was recompressed at first: the compacted and the fresh pool, once both are recompressed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recompressed_mib: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fresh_recompressed_mib: Option<f64>,
    pub rewritten_mib: f64,
    /// Guest memory that is still evicted, without zero pages.
    pub live_guest_mib: f64,
    /// From the moment when the service can see the garbage to its first round.
    pub start_seconds: f64,
    /// From the same moment to the last segment freed.
    pub end_seconds: f64,
    /// Of the service and the VMs, in that time.
    pub cpu_seconds: f64,
    /// Duration of the eviction of the whole pool, for comparison.
    pub storm_seconds: f64,
}

/// Nine tenths of each VM's evicted pages.
fn count_dying_pages(host: &Host) -> Vec<usize> {
    host.fill_reports.iter().map(|report| report.non_zero_page_count * 9 / 10).collect()
}

/// Writes most evicted pages, and leaves the others evicted. A read would keep their copies alive.
fn rewrite_most_pages(host: &mut Host) -> Result<()> {
    let page_counts = count_dying_pages(host);
    let create_command = |vm_index: usize| Command::RewriteAbsentPages {
        page_count: page_counts[vm_index],
        seed: vm_index as u64,
    };
    host.fleet.execute_all::<()>(|vm_index, _| create_command(vm_index)).map(drop)
}

/// Writes as many pages through faults, which wait for memory and can prefetch the other pages.
fn refault_most_pages(host: &mut Host) -> Result<()> {
    let page_counts = count_dying_pages(host);
    host.run_workloads(|vm_index, vm| Workload {
        max_access_count: Some(page_counts[vm_index]),
        write_fraction: 1.0,
        seed: vm_index as u64,
        ..Workload::new(vm.get_all_pages(), AccessPattern::AbsentPages)
    })
}

/// Resumes the paused service and waits for its next round.
fn resume_compaction(host: &mut Host, finished_round_count: u64) -> Result<()> {
    host.service.resume()?;
    let wait = host.service.wait_for_status(OPERATION_TIMEOUT, |status| {
        status.compaction.active_round_count > 0
            || status.compaction.finished_round_count > finished_round_count
    });
    wait.map(drop)
}

fn measure_fresh_pool_of_evicted_pages(host: &mut Host) -> Result<f64> {
    host.fleet.execute_all::<()>(|_, _| Command::DiscardResidentPages)?;
    let fresh_mib = host.measure_fresh_pool()?;
    ensure!(fresh_mib > 0.0, "no page stayed evicted, so compaction had nothing to copy");
    Ok(fresh_mib)
}

fn get_live_guest_mib(host: &Host) -> Result<f64> {
    let statistics = host.service.get_status()?.usage.statistics;
    Ok((statistics.evicted_bytes - statistics.filled_bytes) as f64 / MIB)
}

/// The service is paused while the garbage appears, so that the times are those of compaction alone.
pub fn measure_garbage(
    launcher: &Launcher,
    vm_specs: Vec<VmSpec>,
    cause: GarbageCause,
    should_recompress: bool,
) -> Result<GarbageReport> {
    let (vm_count, service_spec) = (vm_specs.len(), create_service_spec(&vm_specs));
    let mut host = Host::start(launcher, vm_specs, service_spec)?;
    let recompress_pool = |host: &mut Host| {
        should_recompress
            .then(|| host.service.compact(OPERATION_TIMEOUT).and_then(|_| host.measure_segment_mib()))
            .transpose()
    };
    let start = Instant::now();
    host.fleet.evict_all(OPERATION_TIMEOUT)?;
    let storm_seconds = start.elapsed().as_secs_f64();
    recompress_pool(&mut host)?;
    host.wait_for_compaction()?;
    let (initial_mib, initial_rewritten_mib) = (host.measure_segment_mib()?, host.get_rewritten_mib()?);
    let round_count = host.service.get_status()?.compaction.finished_round_count;
    if cause != GarbageCause::GradualRefault {
        host.service.pause()?;
    }
    match cause {
        GarbageCause::Refault | GarbageCause::GradualRefault => rewrite_most_pages(&mut host)?,
        GarbageCause::Exit => host.fleet.truncate(vm_count.div_ceil(10)),
    }
    let (start_cpu_time, start) = (get_cpu_time(&host.get_pids())?, Instant::now());
    resume_compaction(&mut host, round_count)?;
    let start_seconds = start.elapsed().as_secs_f64();
    Ok(GarbageReport {
        initial_mib,
        start_seconds,
        storm_seconds,
        end_seconds: (host.wait_for_compaction()? - start).as_secs_f64(),
        cpu_seconds: (get_cpu_time(&host.get_pids())? - start_cpu_time).as_secs_f64(),
        compacted_mib: host.measure_segment_mib()?,
        rewritten_mib: host.get_rewritten_mib()? - initial_rewritten_mib,
        live_guest_mib: get_live_guest_mib(&host)?,
        recompressed_mib: recompress_pool(&mut host)?,
        fresh_mib: measure_fresh_pool_of_evicted_pages(&mut host)?,
        fresh_recompressed_mib: recompress_pool(&mut host)?,
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PausePoint {
    BeforeQuery,
    /// The holder's pages are copied, and it does not switch to the copies.
    AfterQuery,
    /// Between the liveness query and the pause, the holder restores most of its pages, whose copies are then dead.
    AfterRefault,
}

#[derive(Debug, Serialize)]
pub struct PausedHolderReport {
    pub initial_mib: f64,
    /// At the end of the pause.
    pub paused_mib: f64,
    pub rewritten_during_pause_mib: f64,
    /// After the holder resumed.
    pub compacted_mib: f64,
    pub rewritten_mib: f64,
    pub fresh_mib: f64,
}

/// Pauses the first VM while 90% of the pages are garbage. Needs at least two VMs.
pub fn measure_paused_holder(
    launcher: &Launcher,
    scale: Scale,
    pause_point: PausePoint,
) -> Result<PausedHolderReport> {
    let mut host = Host::start_evicted(launcher, scale, scale.create_service_spec())?;
    let (initial_mib, initial_rewritten_mib) = (host.measure_segment_mib()?, host.get_rewritten_mib()?);
    let round_count = host.service.get_status()?.compaction.finished_round_count;
    host.service.pause()?;
    rewrite_most_pages(&mut host)?;
    if pause_point == PausePoint::BeforeQuery {
        host.fleet[0].pause()?;
    }
    // The last VM with the same image holds the liveness query open until the first one is paused.
    let neighbour_index = (scale.vm_count - 1) / scale.get_image_count() * scale.get_image_count();
    host.fleet[neighbour_index].pause()?;
    resume_compaction(&mut host, round_count)?;
    thread::sleep(QUERY_DELAY);
    if pause_point == PausePoint::AfterRefault {
        let pages = 0..host.fleet[0].get_page_count() * 9 / 10;
        host.fleet[0].execute::<()>(&Command::Restore { pages })?;
    }
    host.fleet[0].pause()?;
    host.fleet[neighbour_index].resume()?;
    thread::sleep(PAUSE_DURATION);
    host.wait_for_compaction()?;
    let (paused_mib, paused_rewritten_mib) = (host.measure_segment_mib()?, host.get_rewritten_mib()?);
    host.fleet[0].resume()?;
    host.wait_for_compaction()?;
    Ok(PausedHolderReport {
        initial_mib,
        paused_mib,
        rewritten_during_pause_mib: paused_rewritten_mib - initial_rewritten_mib,
        compacted_mib: host.measure_segment_mib()?,
        rewritten_mib: host.get_rewritten_mib()? - initial_rewritten_mib,
        fresh_mib: measure_fresh_pool_of_evicted_pages(&mut host)?,
    })
}

#[derive(Debug, Serialize)]
pub struct FullBudgetReport {
    pub budget_mib: f64,
    /// Of the service and the VM processes, sampled during the refaults and the compaction.
    pub peak_mib: f64,
    pub spilled_mib: f64,
    /// The part of it that is compressed.
    pub spilled_record_mib: f64,
    pub initial_mib: f64,
    pub compacted_mib: f64,
    pub live_guest_mib: f64,
    pub rewritten_mib: f64,
}

/// Refaults 90% of the pages under a budget of `budget_percent` of the guests' size, so that they do not all fit.
pub fn measure_full_budget(
    launcher: &Launcher,
    scale: Scale,
    budget_percent: usize,
    spill_directory: &Path,
) -> Result<FullBudgetReport> {
    let budget_bytes = scale.vm_count * scale.vm_bytes * budget_percent / 100;
    let service_spec = ServiceSpec {
        budget_bytes,
        spill_directory: Some(spill_directory.to_owned()),
        ..scale.create_service_spec()
    };
    let mut host = Host::start_evicted(launcher, scale, service_spec)?;
    let (initial_mib, initial_rewritten_mib) = (host.measure_segment_mib()?, host.get_rewritten_mib()?);
    let pids = host.get_pids();
    let (_, peak_bytes) = measure_peak(
        || Ok(measure_memory(&pids)?.get_total_bytes()),
        || refault_most_pages(&mut host).and_then(|()| host.wait_for_compaction()),
    )?;
    let usage = host.service.get_status()?.usage;
    let report = FullBudgetReport {
        budget_mib: budget_bytes as f64 / MIB,
        peak_mib: peak_bytes as f64 / MIB,
        spilled_mib: usage.statistics.spilled_bytes as f64 / MIB,
        spilled_record_mib: usage.spilled_record_bytes as f64 / MIB,
        initial_mib,
        compacted_mib: host.measure_segment_mib()?,
        live_guest_mib: get_live_guest_mib(&host)?,
        rewritten_mib: host.get_rewritten_mib()? - initial_rewritten_mib,
    };
    host.fleet.verify_all()?;
    Ok(report)
}
