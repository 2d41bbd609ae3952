//! The speed at which the threads of one large VM read its evicted memory, at random and in order.

use std::time::Duration;

use anyhow::Result;
use coldpool_protocol::ClientStatistics;
use coldpool_sim::{AccessPattern, Command, FillReport, Fleet, Testbed, VmSpec, Workload, WorkloadReport};

use super::corpus::concatenate_dumps;
use super::fault_load::{convert_to_microseconds, start_cold_vms};
use super::report::{Section, record};
use super::{Environment, MIB, OPERATION_TIMEOUT, convert_to_bytes};

const RANDOM_THREAD_COUNTS: [usize; 3] = [1, 4, 16];
const SEQUENTIAL_THREAD_COUNTS: [usize; 6] = [1, 2, 4, 8, 16, 32];
/// The guests that [`time_restores`] samples.
const SAMPLE_VM_COUNT: usize = 3;

pub fn measure(environment: &Environment) -> Result<Section> {
    let (spec, _dump) = concatenate_dumps(&environment.dump_specs)?;
    let page_count = spec.get_page_count();
    let spec = VmSpec { guest_thread_count: environment.cpus.len(), ..spec };
    let (mut testbed, fill_reports) = start_cold_vms(environment, vec![spec], &[])?;
    let (mut random_records, mut sequential_records) = (Vec::new(), Vec::new());
    let is_brief = environment.arguments.is_brief;
    for thread_count in RANDOM_THREAD_COUNTS.into_iter().filter(|count| !is_brief || *count == 16) {
        let duration = Some(environment.arguments.phase_duration);
        let workload = Workload::new(0..page_count, AccessPattern::AbsentPages);
        let run = run_readers(&mut testbed, Workload { thread_count, duration, ..workload })?;
        random_records.push(record! {
            "Random readers" => thread_count,
            "Faults/s" => run.fault_count as f64 / run.report.elapsed.as_secs_f64(),
            "Access p99, µs" => convert_to_microseconds(run.report.access_latency.get_percentile(99.0)),
        });
    }
    if is_brief {
        return Ok(random_records.into());
    }
    let non_zero_mib = convert_to_bytes(fill_reports[0].non_zero_page_count) / MIB;
    for thread_count in SEQUENTIAL_THREAD_COUNTS {
        let max_access_count = Some(page_count / thread_count);
        let workload = Workload::new(0..page_count, AccessPattern::Sequential);
        let run = run_readers(&mut testbed, Workload { thread_count, max_access_count, ..workload })?;
        sequential_records.push(record! {
            "Sequential readers" => thread_count,
            "Non-zero MiB/s" => non_zero_mib / run.report.elapsed.as_secs_f64(),
            "Faults" => run.fault_count,
        });
    }
    Ok(Section { tables: vec![random_records, sequential_records], charts: Vec::new() })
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
