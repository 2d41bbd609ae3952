//! A host under steady churn, with idle tracking on: nothing may grow with time.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::host::Host;
use super::{MIB, Scale};
use crate::plot::draw_line_chart;
use crate::{AccessPattern, Command, Launcher, VmHandle, Workload, WorkloadReport};

// Both times are shortened, so that a run covers many cycles of eviction and recompression.
const IDLE_THRESHOLD: Duration = Duration::from_secs(10);
const SETTLE_AFTER: &str = "--settle-after=60s";
/// Each VM is replaced this many times during a run.
const GENERATION_COUNT: u32 = 6;
const SAMPLE_COUNT: usize = 120;
/// Accesses per second of the busiest VM. The others follow Zipf's law.
const MAX_ACCESS_RATE: f64 = 500.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SoakSample {
    pub minutes: f64,
    /// All memory of the VM processes and the service.
    pub host_mib: f64,
    pub segment_mib: f64,
    pub service_heap_mib: f64,
    pub descriptor_count: usize,
    pub service_descriptor_count: usize,
    pub thread_count: usize,
    pub service_thread_count: usize,
    // The remaining figures are the service's own.
    pub evicted_mib: f64,
    pub published_mib: f64,
    pub rewritten_mib: f64,
    pub refault_count: u64,
}

fn start_guest(vm: &mut VmHandle, vm_index: usize) -> Result<()> {
    vm.execute::<()>(&Command::SetIdleThreshold(Some(IDLE_THRESHOLD)))?;
    vm.execute(&Command::StartWorkload(Workload {
        rate_per_second: Some(MAX_ACCESS_RATE / ((vm_index + 1) as f64).powf(0.8)),
        write_fraction: 0.3,
        discard_fraction: 0.01,
        seed: vm.get_pid().into(),
        ..Workload::new(vm.get_all_pages(), AccessPattern::Zipf { exponent: 1.1 })
    }))
}

fn take_sample(host: &Host, start: Instant) -> Result<SoakSample> {
    let (usage, service_usage) = (host.measure_memory()?, host.measure_service()?);
    let status = host.service.get_status()?;
    Ok(SoakSample {
        minutes: start.elapsed().as_secs_f64() / 60.0,
        host_mib: usage.get_total_bytes() as f64 / MIB,
        segment_mib: usage.memfd_bytes as f64 / MIB,
        service_heap_mib: service_usage.anonymous_bytes as f64 / MIB,
        descriptor_count: usage.descriptor_count,
        service_descriptor_count: service_usage.descriptor_count,
        thread_count: usage.thread_count,
        service_thread_count: service_usage.thread_count,
        evicted_mib: status.usage.statistics.evicted_bytes as f64 / MIB,
        published_mib: status.compaction.published_bytes as f64 / MIB,
        rewritten_mib: status.compaction.rewritten_bytes as f64 / MIB,
        refault_count: status.usage.statistics.refault_count,
    })
}

/// Replaces the VMs in turn for `duration`, and passes each sample to `record_sample`.
pub fn run_soak(
    launcher: &Launcher,
    scale: Scale,
    duration: Duration,
    mut record_sample: impl FnMut(SoakSample) -> Result<()>,
) -> Result<()> {
    let mut service_spec = scale.create_service_spec();
    service_spec.extra_arguments.push(SETTLE_AFTER.into());
    let mut host = Host::start(launcher, scale.create_vm_specs(), service_spec)?;
    host.fleet.iter_mut().enumerate().try_for_each(|(vm_index, vm)| start_guest(vm, vm_index))?;
    let step_count = scale.vm_count * GENERATION_COUNT as usize;
    let start = Instant::now();
    for step in 0..step_count {
        if step.is_multiple_of(step_count.div_ceil(SAMPLE_COUNT)) {
            record_sample(take_sample(&host, start)?)?;
        }
        thread::sleep(
            duration.mul_f64((step + 1) as f64 / step_count as f64).saturating_sub(start.elapsed()),
        );
        let vm_index = step % scale.vm_count;
        host.fleet[vm_index].execute::<WorkloadReport>(&Command::FinishWorkloads)?;
        start_guest(host.replace_vm(vm_index, scale)?, vm_index)?;
    }
    record_sample(take_sample(&host, start)?)?;
    host.fleet.execute_all::<WorkloadReport>(|_, _| Command::FinishWorkloads)?;
    host.fleet.verify_all().map(drop)
}

/// Writes `soak-memory.svg`, `soak-host.svg` and `soak-service.svg`.
pub fn draw_soak_charts(samples: &[SoakSample], output_directory: &Path) -> Result<()> {
    type Line = (&'static str, fn(&SoakSample) -> f64);
    let draw_chart = |name: &str, title: &str, y_label: &str, lines: &[Line]| {
        let build_series = |(label, get_value): &Line| {
            (label.to_string(), samples.iter().map(|sample| (sample.minutes, get_value(sample))).collect())
        };
        let series: Vec<_> = lines.iter().map(build_series).collect();
        draw_line_chart(
            &output_directory.join(format!("soak-{name}.svg")),
            title,
            "minutes",
            y_label,
            &series,
        )
    };
    let memory_lines: [Line; 3] = [
        ("VM processes, segments and service", |sample| sample.host_mib),
        ("evicted pages", |sample| sample.evicted_mib),
        ("segments", |sample| sample.segment_mib),
    ];
    let host_lines: [Line; 2] = [
        ("descriptors", |sample| sample.descriptor_count as f64),
        ("threads", |sample| sample.thread_count as f64),
    ];
    let service_lines: [Line; 3] = [
        ("descriptors", |sample| sample.service_descriptor_count as f64),
        ("threads", |sample| sample.service_thread_count as f64),
        ("heap, MiB", |sample| sample.service_heap_mib),
    ];
    draw_chart("memory", "Memory", "MiB", &memory_lines)?;
    draw_chart("host", "All processes", "count", &host_lines)?;
    draw_chart("service", "The service", "count or MiB", &service_lines)
}
