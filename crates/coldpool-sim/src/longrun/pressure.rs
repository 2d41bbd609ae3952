//! Hosts of isolated VMs whose budget binds: a full one without spill space, and an overcommitted one.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_protocol::ClientStatistics;
use coldpool_protocol::footprint::Footprint;
use coldpool_segment::PAGE_SIZE;
use serde::Serialize;

use super::MIB;
use super::host::{OPERATION_TIMEOUT, Scale};
use super::isolated_host::{
    DEFAULT_IDLE_THRESHOLD, IsolatedHost, create_service_spec, create_vm_specs, divide_bytes,
};
use crate::{AccessPattern, Command, Launcher, PageClass, Workload, WorkloadReport, wait_until};

const SHORT_IDLE_THRESHOLD: Duration = Duration::from_secs(1);
/// A hot set moves by this fraction of its size in each period.
const HOT_SET_STEP_DIVISOR: usize = 4;
const PERIOD: Duration = Duration::from_secs(10);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

impl IsolatedHost {
    /// The pool's size per evicted byte.
    fn measure_pool_ratio(&self) -> Result<f64> {
        let usage = self.service.get_status()?.usage;
        Ok(usage.object_bytes as f64 / usage.statistics.evicted_bytes.max(1) as f64)
    }

    /// Kills the service, and then touches every page in random order. Returns the peak and the duration.
    fn wake_without_service(&mut self) -> Result<(f64, f64)> {
        self.service.kill();
        let start_time = Instant::now();
        let ((), peak_ratio) = self.measure_peak(|host| {
            host.fleet.execute_all::<()>(|vm_index, vm| {
                let workload = Workload::new(vm.get_all_pages(), AccessPattern::AbsentPages);
                let max_access_count = Some(vm.get_page_count());
                Command::StartWorkload(Workload {
                    max_access_count,
                    write_fraction: 0.5,
                    seed: vm_index as u64,
                    ..workload
                })
            })?;
            host.fleet.execute_all::<WorkloadReport>(|_, _| Command::FinishWorkloads)?;
            host.fleet.verify_all().map(drop)
        })?;
        Ok((peak_ratio, start_time.elapsed().as_secs_f64()))
    }
}

#[derive(Debug, Serialize)]
pub struct FullHostReport {
    /// Of the guests' pages, once idle eviction has stopped.
    pub evicted_fraction: f64,
    /// Memory as a fraction of the budget: while evicting, and while all pages wake up without the service.
    pub eviction_peak_ratio: f64,
    pub wake_peak_ratio: f64,
    pub wake_seconds: f64,
}

/// Fills `fill_fraction` of a budget without spill space with idle guests, and then wakes them all.
pub fn measure_full_host(launcher: &Launcher, scale: Scale, fill_fraction: f64) -> Result<FullHostReport> {
    let guest_bytes = scale.vm_count * scale.vm_bytes;
    let service_spec = create_service_spec(divide_bytes(guest_bytes, fill_fraction), None);
    let mut host = IsolatedHost::start(launcher, service_spec, create_vm_specs(scale))?;
    host.fleet.fill_all()?;
    let (evicted_bytes, eviction_peak_ratio) = host.measure_peak(|host| {
        host.fleet.execute_all::<()>(|_, _| Command::SetIdleThreshold(Some(SHORT_IDLE_THRESHOLD)))?;
        let (mut evicted_bytes, mut change_time) = (0, Instant::now());
        wait_until(OPERATION_TIMEOUT, "the end of idle eviction", || {
            let bytes = host.sum_statistics()?.evicted_bytes;
            if std::mem::replace(&mut evicted_bytes, bytes) != bytes {
                change_time = Instant::now();
            }
            Ok(bytes == guest_bytes || change_time.elapsed() > 20 * SHORT_IDLE_THRESHOLD)
        })?;
        Ok(evicted_bytes)
    })?;
    let (wake_peak_ratio, wake_seconds) = host.wake_without_service()?;
    let evicted_fraction = evicted_bytes as f64 / guest_bytes as f64;
    Ok(FullHostReport { evicted_fraction, eviction_peak_ratio, wake_peak_ratio, wake_seconds })
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct PressureSpec {
    /// The guests' total size as a multiple of the budget
    #[arg(long, default_value_t = 1.7)]
    pub overcommit: f64,
    /// The fraction of the budget that the hot sets and the compressed rest take
    #[arg(long, default_value_t = 0.875)]
    pub load: f64,
    /// Accesses per second of all VMs, which share them by Zipf's law
    #[arg(long, default_value_t = 100_000.0)]
    pub rate: f64,
    /// Periods of 10 s, after each of which the hot sets move by a quarter
    #[arg(long, value_name = "COUNT", default_value_t = 9)]
    pub periods: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct PressureReport {
    pub budget_mib: f64,
    pub hot_fraction: f64,
    /// The most that was on disk under the load, as a fraction of the budget.
    pub max_spilled_ratio: f64,
    /// The pool under the load, relative to a pool without garbage that holds as many pages.
    pub mean_pool_ratio: f64,
    pub max_pool_ratio: f64,
    /// The same if the stored copies of resident pages count as garbage.
    pub max_pool_ratio_without_kept_pages: f64,
    /// Disk reservations under the load, relative to what the VMs' demand exceeds their allowances by.
    pub max_reservation_ratio: f64,
    /// The same, relative to the formula in `docs/operations.md`.
    pub max_predicted_reservation_ratio: f64,
    pub peak_ratio: f64,
    /// Of the accesses to hot sets.
    pub refault_fraction: f64,
    pub access_p99_ms: f64,
    /// While all pages wake up without the service.
    pub wake_peak_ratio: f64,
    pub wake_spilled_mib: f64,
    /// From the restart of the service, with half of the VMs gone, until the first and the last page left the disk.
    pub unspill_start_seconds: f64,
    pub unspill_end_seconds: f64,
}

/// Runs moving hot sets on an overcommitted host, wakes all pages without the service, and then frees memory.
pub fn measure_pressure(
    launcher: &Launcher,
    scale: Scale,
    spec: PressureSpec,
    spill_directory: &Path,
) -> Result<PressureReport> {
    let budget_bytes = divide_bytes(scale.vm_count * scale.vm_bytes, spec.overcommit);
    let service_spec = create_service_spec(budget_bytes, Some(spill_directory));
    let mut host = IsolatedHost::start(launcher, service_spec, create_vm_specs(scale))?;
    host.boot_guests(0)?;
    let fresh_ratio = host.measure_pool_ratio()?;
    let hot_fraction = (spec.load / spec.overcommit - fresh_ratio) / (1.0 - fresh_ratio);
    let mut report =
        PressureReport { budget_mib: budget_bytes as f64 / MIB, hot_fraction, ..PressureReport::default() };
    report.peak_ratio = host.measure_peak(|host| run_hot_sets(host, spec, fresh_ratio, &mut report))?.1;

    report.wake_peak_ratio = host.wake_without_service()?.0;
    report.wake_spilled_mib = host.sum_statistics()?.spilled_bytes as f64 / MIB;
    host.fleet.truncate(scale.vm_count.div_ceil(2));
    let spilled_bytes = host.sum_statistics()?.spilled_bytes;
    let start_time = Instant::now();
    host.service.restart()?;
    let mut wait_for_spilled_bytes = |limit_bytes| {
        wait_until(OPERATION_TIMEOUT, "the return of spilled pages", || {
            Ok(host.sum_statistics()?.spilled_bytes <= limit_bytes)
        })
        .map(|()| start_time.elapsed().as_secs_f64())
    };
    report.unspill_start_seconds = wait_for_spilled_bytes(spilled_bytes.saturating_sub(1))?;
    report.unspill_end_seconds = wait_for_spilled_bytes(0)?;
    host.fleet.verify_all()?;
    Ok(report)
}

fn run_hot_sets(
    host: &mut IsolatedHost,
    spec: PressureSpec,
    fresh_ratio: f64,
    report: &mut PressureReport,
) -> Result<()> {
    let page_count = host.fleet[0].get_page_count();
    let hot_count = divide_bytes(page_count * PAGE_SIZE, 1.0 / report.hot_fraction) / PAGE_SIZE;
    let harmonic_number: f64 = (1..=host.fleet.len()).map(|rank| 1.0 / rank as f64).sum();
    host.fleet.execute_all::<()>(|_, _| Command::SetIdleThreshold(Some(DEFAULT_IDLE_THRESHOLD)))?;
    // The load begins with its first hot sets in RAM.
    host.fleet.map_concurrently(4, |_, vm| vm.execute::<()>(&Command::Restore { pages: 0..hot_count }))?;
    let (mut pool_ratios, mut workload_reports, mut refault_count) = (Vec::new(), Vec::new(), 0);
    for period in 0..spec.periods {
        // The hot sets move back and forth.
        let (range, distance) = (page_count - hot_count, period * hot_count / HOT_SET_STEP_DIVISOR);
        let start = (distance + range).rem_euclid(2 * range).abs_diff(range);
        let end_time = Instant::now() + PERIOD;
        // Each page of a hot set is in use, however rarely Zipf's law selects it.
        host.fleet.execute_all::<()>(|vm_index, _| {
            Command::StartWorkload(Workload {
                max_access_count: Some(hot_count),
                write_fraction: 0.3,
                seed: (period * 10_000 + vm_index) as u64,
                ..Workload::new(start..start + hot_count, AccessPattern::AbsentPages)
            })
        })?;
        let mut access_counts: Vec<u64> = Vec::new();
        loop {
            pool_ratios.push(take_sample(host, fresh_ratio, report)?);
            let counts = host.fleet.execute_all(|_, _| Command::GetAccessCount)?;
            if std::mem::replace(&mut access_counts, counts) == access_counts {
                break;
            }
        }
        host.fleet.execute_all::<WorkloadReport>(|_, _| Command::FinishWorkloads)?;
        let initial_refault_count = host.sum_statistics()?.refault_count;
        host.fleet.execute_all::<()>(|vm_index, _| {
            Command::StartWorkload(Workload {
                rate_per_second: Some(spec.rate / harmonic_number / (vm_index + 1) as f64),
                write_fraction: 0.3,
                write_class: PageClass::Private,
                seed: (period * 10_000 + vm_index) as u64,
                ..Workload::new(start..start + hot_count, AccessPattern::Zipf { exponent: 0.99 })
            })
        })?;
        let end_time = end_time.max(Instant::now() + PERIOD / 2);
        while Instant::now() < end_time {
            pool_ratios.push(take_sample(host, fresh_ratio, report)?);
        }
        workload_reports.extend(host.fleet.execute_all::<WorkloadReport>(|_, _| Command::FinishWorkloads)?);
        refault_count += host.sum_statistics()?.refault_count - initial_refault_count;
    }
    let total: WorkloadReport = workload_reports.into_iter().sum();
    report.refault_fraction = refault_count as f64 / (total.read_count + total.write_count) as f64;
    report.access_p99_ms = total.access_latency.get_percentile(99.0).as_secs_f64() * 1e3;
    report.mean_pool_ratio = pool_ratios.iter().sum::<f64>() / pool_ratios.len() as f64;
    report.max_pool_ratio = pool_ratios.into_iter().fold(0.0, f64::max);
    Ok(())
}

/// Updates the maxima of `report`, waits for [`SAMPLE_INTERVAL`], and returns the pool ratio.
fn take_sample(host: &mut IsolatedHost, fresh_ratio: f64, report: &mut PressureReport) -> Result<f64> {
    let status = host.service.get_status()?;
    let kept_bytes: usize = host.fleet.execute_all::<usize>(|_, _| Command::GetKeptBytes)?.iter().sum();
    let ClientStatistics { region_bytes, evicted_bytes, spilled_bytes, .. } = host.sum_statistics()?;
    let (vm_count, budget_bytes) = (host.fleet.len(), status.budget_bytes);
    let footprint = Footprint::new(region_bytes / vm_count, true);
    let demand_bytes = vm_count * (footprint.get_demand_bytes() + footprint.get_pin_reserve());
    let predicted_bytes = demand_bytes + status.service_bytes + budget_bytes / 128 * 3 - budget_bytes;
    let reserved_bytes = status.usage.statistics.spill_reserved_bytes as f64;
    let fresh_page_bytes = status.usage.object_bytes as f64 / fresh_ratio;
    for (maximum, bytes, reference_bytes) in [
        (&mut report.max_spilled_ratio, spilled_bytes as f64, budget_bytes),
        (&mut report.max_reservation_ratio, reserved_bytes, demand_bytes - status.usage.allowance_bytes),
        (&mut report.max_predicted_reservation_ratio, reserved_bytes, predicted_bytes),
        (&mut report.max_pool_ratio_without_kept_pages, fresh_page_bytes, evicted_bytes),
    ] {
        *maximum = maximum.max(bytes / reference_bytes as f64);
    }
    thread::sleep(SAMPLE_INTERVAL);
    Ok(fresh_page_bytes / (evicted_bytes + kept_bytes) as f64)
}
