//! Fault latency on an overcommitted host: in a spike of accesses to cold pages, and beside a slow disk.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use coldpool_segment::PAGE_SIZE;
use serde::Serialize;

use super::MIB;
use super::host::{OPERATION_TIMEOUT, Scale};
use super::isolated_host::{
    DEFAULT_IDLE_THRESHOLD, IsolatedHost, create_service_spec, create_vm_specs, divide_bytes,
};
use crate::cgroup::Cgroup;
use crate::{
    AccessPattern, Command, LatencyDistribution, Launcher, VmHandle, VmSpec, Workload, WorkloadReport,
};

/// Time for all VMs to list their absent pages and start their threads.
const PREPARATION_DURATION: Duration = Duration::from_secs(3);
const WRITE_FRACTION: f64 = 0.3;

#[derive(Clone, Debug, clap::Args)]
pub struct SpikeSpec {
    #[arg(long, value_name = "DIR")]
    pub spill_dir: PathBuf,
    /// The guests' total size as a multiple of the budget without the bases
    #[arg(long, default_value_t = 1.7)]
    pub overcommit: f64,
    /// Accesses to cold pages per second, of all VMs
    #[arg(long, default_value_t = 20_000.0)]
    pub rate: f64,
    #[arg(long, default_value = "40s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Kill the service before the spike
    #[arg(long)]
    pub kill_service: bool,
    /// A public base; may be repeated
    #[arg(long = "base", value_name = "FILE")]
    pub base_paths: Vec<PathBuf>,
}

#[derive(Debug, Serialize)]
pub struct FaultLatency {
    pub fault_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
}

impl FaultLatency {
    /// Takes the slowest `fault_count` of `accesses` as the faults, so that resident pages do not dilute them.
    fn new(accesses: &LatencyDistribution, fault_count: u64) -> Self {
        let fault_fraction = (fault_count as f64 / accesses.get_sample_count() as f64).min(1.0);
        let [p50_ms, p99_ms, p999_ms] = [50.0, 1.0, 0.1].map(|tail_percent| {
            accesses.get_percentile(100.0 - tail_percent * fault_fraction).as_secs_f64() * 1e3
        });
        Self { fault_count, p50_ms, p99_ms, p999_ms }
    }
}

#[derive(Debug, Serialize)]
pub struct SpikeReport {
    #[serde(flatten)]
    pub latency: FaultLatency,
    pub faults_per_second: f64,
    pub spilled_mib: f64,
}

/// 40% of each guest gets Zipf traffic. The rest is recompressed, and then accessed in random order.
/// Without `vm_specs`, the guests are synthetic.
pub fn measure_spike(
    launcher: &Launcher,
    scale: Scale,
    vm_specs: Option<Vec<VmSpec>>,
    spec: &SpikeSpec,
) -> Result<SpikeReport> {
    let budget_bytes = divide_bytes(scale.vm_count * scale.vm_bytes, spec.overcommit);
    let mut service_spec = create_service_spec(budget_bytes, Some(&spec.spill_dir.canonicalize()?));
    for path in &spec.base_paths {
        service_spec.budget_bytes += usize::try_from(path.metadata()?.len())?;
        service_spec.extra_arguments.push(format!("--base={}", path.display()));
    }
    let mut host =
        IsolatedHost::start(launcher, service_spec, vm_specs.unwrap_or_else(|| create_vm_specs(scale)))?;
    let page_count = scale.vm_bytes / PAGE_SIZE;
    let hot_count = page_count * 2 / 5;
    host.boot_guests(hot_count)?;
    host.service.compact(OPERATION_TIMEOUT)?;
    host.fleet.execute_all::<()>(|_, _| Command::SetIdleThreshold(Some(DEFAULT_IDLE_THRESHOLD)))?;
    if spec.kill_service {
        host.service.kill();
    }
    let initial_refault_count = host.sum_statistics()?.refault_count;
    let start_time = SystemTime::now() + PREPARATION_DURATION;
    for (pages, pattern, rate_per_second, thread_count) in [
        (0..hot_count, AccessPattern::Zipf { exponent: 0.99 }, 200.0, 1),
        (hot_count..page_count, AccessPattern::AbsentPages, spec.rate / scale.vm_count as f64, 2),
    ] {
        host.fleet.execute_all::<()>(|vm_index, _| {
            Command::StartWorkload(Workload {
                rate_per_second: Some(rate_per_second),
                write_fraction: WRITE_FRACTION,
                thread_count,
                start_time: Some(start_time),
                duration: Some(spec.duration),
                has_deferred_checks: true,
                seed: (vm_index * page_count + pages.start) as u64,
                ..Workload::new(pages.clone(), pattern)
            })
        })?;
    }
    let total: WorkloadReport = host.fleet.execute_all(|_, _| Command::FinishWorkloads)?.into_iter().sum();
    let statistics = host.sum_statistics()?;
    let fault_count = statistics.refault_count - initial_refault_count;
    host.fleet.verify_all()?;
    Ok(SpikeReport {
        latency: FaultLatency::new(&total.access_latency, fault_count),
        faults_per_second: fault_count as f64 / total.elapsed.as_secs_f64(),
        spilled_mib: statistics.spilled_bytes as f64 / MIB,
    })
}

#[derive(Debug, Serialize)]
pub struct SlowDiskReport {
    /// Faults on pooled pages.
    pub alone: FaultLatency,
    pub beside_disk_faults: FaultLatency,
    pub disk_faults_per_second: f64,
}

/// One thread of a VM faults on pooled pages, first alone, and then while two others fault on spilled pages.
pub fn measure_slow_disk(
    launcher: &Launcher,
    spill_directory: &Path,
    parent_cgroup: &Path,
    iops: usize,
) -> Result<SlowDiskReport> {
    const EIGHTH_PAGES: usize = 16384;
    const DISK_SECONDS: usize = 10;
    let get_pages = |eighths: Range<usize>| eighths.start * EIGHTH_PAGES..eighths.end * EIGHTH_PAGES;
    let scale = Scale { vm_count: 1, vm_bytes: 8 * EIGHTH_PAGES * PAGE_SIZE };
    let cgroup = Cgroup::create(parent_cgroup)?;
    let service_spec = create_service_spec(scale.vm_bytes / 2, Some(spill_directory));
    let mut host = IsolatedHost::start(launcher, service_spec, create_vm_specs(scale))?;
    let vm = &mut host.fleet[0];
    vm.execute::<crate::FillReport>(&Command::Fill { pages: get_pages(0..2) })?;
    vm.execute::<usize>(&Command::Evict { pages: get_pages(0..2), timeout: OPERATION_TIMEOUT })?;
    host.service.compact(OPERATION_TIMEOUT)?;
    // With a service, the spilled pages would return as soon as the discard has freed memory.
    host.service.kill();
    for eighth in 2..8 {
        vm.execute::<crate::FillReport>(&Command::Fill { pages: get_pages(eighth..eighth + 1) })?;
    }
    vm.execute::<()>(&Command::Discard { pages: get_pages(7..8) })?;
    cgroup.add_process(vm.get_pid())?;
    cgroup.set_iops_limit(spill_directory, iops)?;

    let start_faults = |vm: &mut VmHandle, pages, duration| {
        let workload = Workload::new(pages, AccessPattern::AbsentPages);
        vm.execute::<()>(&Command::StartWorkload(Workload {
            rate_per_second: Some(500.0),
            duration,
            ..workload
        }))
    };
    let finish_faults = |vm: &mut VmHandle| {
        let report: WorkloadReport = vm.execute(&Command::FinishWorkloads)?;
        anyhow::Ok(FaultLatency::new(&report.access_latency, report.read_count))
    };
    start_faults(vm, get_pages(0..1), Some(Duration::from_secs(DISK_SECONDS as u64)))?;
    let alone = finish_faults(vm)?;
    start_faults(vm, get_pages(1..2), None)?;
    let (first_spilled_page, disk_fault_count) = (2 * EIGHTH_PAGES, DISK_SECONDS * iops);
    let start_time = Instant::now();
    vm.execute::<usize>(&Command::Verify {
        pages: first_spilled_page..first_spilled_page + disk_fault_count,
    })?;
    let disk_faults_per_second = disk_fault_count as f64 / start_time.elapsed().as_secs_f64();
    ensure!(
        disk_faults_per_second < 1.5 * iops as f64,
        "{disk_faults_per_second:.0} pages/s were read, so the limit of {iops} IOPS did not apply to them"
    );
    Ok(SlowDiskReport { alone, beside_disk_faults: finish_faults(vm)?, disk_faults_per_second })
}
