//! KSM + zram, zram alone and coldpool, on the same machine, dumps and stand-in VMs.

use std::process;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_sim::plot::Chart;
use coldpool_sim::{
    AccessPattern, Command, FillReport, Fleet, PAGE_SIZE, Workload, WorkloadReport, get_cpu_time,
    measure_memory,
};

use super::corpus::compute_zstd_payload_bytes;
use super::fault_load::convert_to_microseconds;
use super::peer_settings::{KernelSetting, MemoryCgroup, ZramSwap, run_ksm_scans};
use super::ratio::{Stage, StageTimes};
use super::report::{Record, Section, record};
use super::restore::time_restores;
use super::sharing::Sharing;
use super::{Environment, MIB, OPERATION_TIMEOUT, convert_to_bytes};

/// zram's table entry for each stored page.
const ZRAM_ENTRY_BYTES: usize = 16;
const FAULTS_PER_SECOND_PER_VM: f64 = 100.0;

/// The figures of one set-up with all guests evicted.
struct Measurement {
    name: String,
    non_zero_bytes: f64,
    host_bytes: usize,
    times: StageTimes,
    faults: WorkloadReport,
    restore_speeds: Vec<f64>,
}

impl Measurement {
    /// Adds fault latency and restore speed, which brings some pages back.
    fn take(
        environment: &Environment,
        name: String,
        fleet: &mut Fleet,
        fill_reports: &[FillReport],
        host_bytes: usize,
        times: StageTimes,
    ) -> Result<Self> {
        fleet.execute_all::<()>(|vm_index, vm| {
            Command::StartWorkload(Workload {
                rate_per_second: Some(FAULTS_PER_SECOND_PER_VM),
                duration: Some(environment.arguments.phase_duration),
                seed: vm_index as u64,
                ..Workload::new(vm.get_all_pages(), AccessPattern::AbsentPages)
            })
        })?;
        let faults = fleet.execute_all(|_, _| Command::FinishWorkloads)?.into_iter().sum();
        let restore_speeds = time_restores(fleet, fill_reports)?;
        let non_zero_bytes =
            convert_to_bytes(fill_reports.iter().map(|report| report.non_zero_page_count).sum());
        Ok(Self { name, non_zero_bytes, host_bytes, times, faults, restore_speeds })
    }

    fn get_ratio(&self) -> f64 {
        self.non_zero_bytes / self.host_bytes as f64
    }

    fn describe(&self) -> Record {
        record! {
            "Set-up" => self.name,
            "Host memory, MiB" => self.host_bytes as f64 / MIB,
            "Net ratio" => self.get_ratio(),
            "Eviction, MiB/s" => self.non_zero_bytes / MIB / self.times.wall_time.as_secs_f64(),
            "MiB per CPU-second" => self.non_zero_bytes / MIB / self.times.cpu_time.as_secs_f64(),
            "Fault p50, µs" => convert_to_microseconds(self.faults.access_latency.get_percentile(50.0)),
            "Fault p99, µs" => convert_to_microseconds(self.faults.access_latency.get_percentile(99.0)),
            "Sequential restore, MiB/s" => self.restore_speeds[self.restore_speeds.len() / 2],
        }
    }
}

pub fn measure(environment: &Environment) -> Result<Section> {
    // Comes first, because it brings the dumps into the page cache outside the cgroup that is emptied.
    let zstd_payload_bytes = compute_zstd_payload_bytes(&environment.dump_specs)?;
    let (merged, lz4_payload_bytes) = measure_zram(environment, true)?;
    let non_zero_bytes = merged.non_zero_bytes;
    let model_bytes = merged.host_bytes - lz4_payload_bytes + zstd_payload_bytes;
    let model_record = record! {
        "Model, not measured" => "KSM + zram zstd",
        "Payload ratio" => non_zero_bytes / zstd_payload_bytes as f64,
        "Net ratio with the overheads of KSM + zram lz4" => non_zero_bytes / model_bytes as f64,
    };
    let mut measurements = vec![merged];
    measurements.extend(measure_coldpool(environment, Sharing::OneDomain)?);
    measurements.push(measure_zram(environment, false)?.0);
    for &sharing in &environment.list_sharing_setups()[1..] {
        measurements.extend(measure_coldpool(environment, sharing)?);
    }

    let mut bars: Vec<_> = measurements.iter().map(|row| (row.name.clone(), row.get_ratio())).collect();
    bars.insert(1, ("KSM + zram zstd (model)".into(), non_zero_bytes / model_bytes as f64));
    let chart = Chart::Bars {
        title: "Net ratio beside KSM and zram".into(),
        value_label: "non-zero guest bytes per byte of host memory".into(),
        bars,
    };
    let records = measurements.iter().map(Measurement::describe).collect();
    Ok(Section { tables: vec![records, vec![model_record]], charts: vec![chart] })
}

/// Also returns the compressed payload in zram.
fn measure_zram(environment: &Environment, uses_ksm: bool) -> Result<(Measurement, usize)> {
    let _readahead = KernelSetting::change("/proc/sys/vm/page-cluster", 0)?;
    let guest_bytes = environment.dump_specs.iter().map(|spec| spec.size_bytes).sum();
    let swap = ZramSwap::enable(&environment.arguments.zram_device, guest_bytes)?;
    let cgroup = MemoryCgroup::create(&environment.arguments.parent_cgroup)?;
    let mut fleet = Fleet::spawn(&environment.launcher, environment.dump_specs.clone())?;
    let pids = fleet.get_pids();
    let baseline = measure_memory(&pids)?;
    pids.iter().try_for_each(|pid| cgroup.add_process(*pid))?;
    let fill_reports = fleet.fill_each()?;

    let (start_cpu_time, start) = (get_cpu_time(&[process::id()])?, Instant::now());
    let mut ksm_cpu_time = Duration::ZERO;
    if uses_ksm {
        fleet.execute_all::<()>(|_, _| Command::MarkMergeable)?;
        ksm_cpu_time = run_ksm_scans()?;
    }
    cgroup.reclaim_all()?;
    let cpu_time = ksm_cpu_time + get_cpu_time(&[process::id()])? - start_cpu_time;
    let times = StageTimes { wall_time: start.elapsed(), cpu_time };

    let zram_usage = swap.read_usage()?;
    let host_bytes = zram_usage.allocated_bytes
        + zram_usage.input_bytes / PAGE_SIZE * ZRAM_ENTRY_BYTES
        + measure_memory(&pids)?.subtract(&baseline).get_total_bytes();
    let name = if uses_ksm { "KSM + zram lz4" } else { "zram lz4 alone" };
    let measurement =
        Measurement::take(environment, name.into(), &mut fleet, &fill_reports, host_bytes, times)?;
    fleet.verify_all()?;
    Ok((measurement, zram_usage.payload_bytes))
}

/// The times of the recompressed stage include the first pass.
fn measure_coldpool(environment: &Environment, sharing: Sharing) -> Result<Vec<Measurement>> {
    let mut testbed = environment.start_corpus_testbed(sharing)?;
    let fill_reports = testbed.fleet.fill_each()?;
    testbed.attach_all()?;
    let mut times = StageTimes::default();
    let mut measurements = Vec::new();
    for stage in Stage::ALL {
        let stage_times = stage.enter_stage(&mut testbed)?;
        times.wall_time += stage_times.wall_time;
        times.cpu_time += stage_times.cpu_time;
        let host_bytes = testbed.measure_memory_when_stable()?.get_total_bytes()
            - environment.get_uncharged_base_bytes(sharing)?;
        let name = format!("coldpool, {}, {}", sharing.get_name(), stage.get_name());
        measurements.push(Measurement::take(
            environment,
            name,
            &mut testbed.fleet,
            &fill_reports,
            host_bytes,
            times,
        )?);
        testbed.fleet.evict_all(OPERATION_TIMEOUT)?;
    }
    testbed.fleet.verify_all()?;
    Ok(measurements)
}
