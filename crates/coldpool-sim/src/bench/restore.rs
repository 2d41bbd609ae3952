//! The speed at which the threads of one large VM read its evicted memory, at random and in order.

use std::time::Duration;

use anyhow::Result;
use coldpool_protocol::ClientStatistics;
use coldpool_sim::{AccessPattern, Command, FillReport, Fleet, Testbed, VmSpec, Workload, WorkloadReport};
use tempfile::NamedTempFile;

use super::corpus::concatenate_dumps;
use super::fault_load::{convert_to_microseconds, start_cold_vms};
use super::report::{Record, Section, record};
use super::{Environment, MIB, OPERATION_TIMEOUT, convert_to_bytes};

const RANDOM_THREAD_COUNTS: [usize; 3] = [1, 4, 16];
const SEQUENTIAL_THREAD_COUNTS: [usize; 6] = [1, 2, 4, 8, 16, 32];
/// Each sequential run must evict and recompress the whole VM again.
const SEQUENTIAL_DUMP_COUNT: usize = 2;
/// The guests that [`time_restores`] samples.
const SAMPLE_VM_COUNT: usize = 3;

pub fn measure(environment: &Environment) -> Result<Section> {
    let mut tables = vec![measure_random_readers(environment)?];
    if !environment.arguments.is_brief {
        tables.push(measure_sequential_readers(environment)?);
    }
    Ok(Section { tables, charts: Vec::new() })
}

fn measure_random_readers(environment: &Environment) -> Result<Vec<Record>> {
    let (mut testbed, _, _dump) = start_large_vm(environment, environment.dump_specs.len())?;
    let workload = Workload {
        duration: Some(environment.arguments.phase_duration),
        ..Workload::new(testbed.fleet[0].get_all_pages(), AccessPattern::AbsentPages)
    };
    let measure_run = |thread_count| {
        let ReaderRun { report, fault_count } =
            run_readers(&mut testbed, Workload { thread_count, ..workload.clone() })?;
        Ok(record! {
            "Random readers" => thread_count,
            "Reads/s" => report.read_count as f64 / report.elapsed.as_secs_f64(),
            "Faults/s" => fault_count as f64 / report.elapsed.as_secs_f64(),
            "Access p99, µs" => convert_to_microseconds(report.access_latency.get_percentile(99.0)),
        })
    };
    let is_selected = |count: &usize| !environment.arguments.is_brief || *count == 16;
    RANDOM_THREAD_COUNTS.into_iter().filter(is_selected).map(measure_run).collect()
}

fn measure_sequential_readers(environment: &Environment) -> Result<Vec<Record>> {
    let (mut testbed, fill_report, _dump) = start_large_vm(environment, SEQUENTIAL_DUMP_COUNT)?;
    let page_count = testbed.fleet[0].get_page_count();
    let mut record = record! { "Sequential readers" => "Non-zero MiB/s" };
    for thread_count in SEQUENTIAL_THREAD_COUNTS {
        let max_access_count = Some(page_count / thread_count);
        let workload = Workload::new(0..page_count, AccessPattern::Sequential);
        let run = run_readers(&mut testbed, Workload { thread_count, max_access_count, ..workload })?;
        let speed =
            convert_to_bytes(fill_report.non_zero_page_count) / MIB / run.report.elapsed.as_secs_f64();
        record.push((thread_count.to_string(), speed.into()));
    }
    Ok(vec![record])
}

/// Starts one cold VM that holds the first `dump_count` dumps. It checks its pages against the returned file.
fn start_large_vm(
    environment: &Environment,
    dump_count: usize,
) -> Result<(Testbed, FillReport, NamedTempFile)> {
    let (spec, dump) =
        concatenate_dumps(&environment.dump_specs[..dump_count.min(environment.dump_specs.len())])?;
    let spec = VmSpec { guest_thread_count: environment.cpus.len(), ..spec };
    let (testbed, mut fill_reports) = start_cold_vms(environment, vec![spec], &[])?;
    Ok((testbed, fill_reports.remove(0), dump))
}

struct ReaderRun {
    report: WorkloadReport,
    fault_count: u64,
}

/// Makes the only VM cold again, and runs `workload` in it.
fn run_readers(testbed: &mut Testbed, workload: Workload) -> Result<ReaderRun> {
    testbed.fleet.evict_all(OPERATION_TIMEOUT)?;
    testbed.service.compact(OPERATION_TIMEOUT)?;
    let vm = &mut testbed.fleet[0];
    let start_count = vm.execute::<ClientStatistics>(&Command::GetStatistics)?.refault_count;
    vm.execute::<()>(&Command::StartWorkload(Workload { has_deferred_checks: true, ..workload }))?;
    let report = vm.execute(&Command::FinishWorkloads)?;
    let fault_count = vm.execute::<ClientStatistics>(&Command::GetStatistics)?.refault_count - start_count;
    Ok(ReaderRun { report, fault_count })
}

/// Restores and verifies a few VMs, one at a time. Returns non-zero MiB per second in ascending order.
pub fn time_restores(fleet: &mut Fleet, fill_reports: &[FillReport]) -> Result<Vec<f64>> {
    let stride = fleet.len().div_ceil(SAMPLE_VM_COUNT);
    let mut speeds = Vec::new();
    for (vm, fill_report) in fleet.iter_mut().zip(fill_reports).step_by(stride) {
        let elapsed: Duration = vm.execute(&Command::TimeSequentialRead)?;
        vm.verify_all()?;
        speeds.push(convert_to_bytes(fill_report.non_zero_page_count) / MIB / elapsed.as_secs_f64());
    }
    speeds.sort_by(f64::total_cmp);
    Ok(speeds)
}
