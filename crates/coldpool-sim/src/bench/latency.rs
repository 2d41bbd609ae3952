//! Fault latency of 200 VMs at 20,000 faults/s, while the host and the service are disturbed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_sim::{
    AccessPattern, Command, ContentSource, Fleet, SyntheticContent, Testbed, VmError, VmHandle, VmSpec,
    Workload,
};

use super::corpus::extend_with_slices;
use super::fault_load::{FaultLoad, Handler, LoadRun, describe_runs};
use super::report::{Section, record};
use super::{Environment, GIB, OPERATION_TIMEOUT, convert_to_bytes};

const VM_COUNT: usize = 200;
const FAULTS_PER_SECOND: f64 = 20_000.0;
pub const ZIPF_EXPONENT: f64 = 0.8;
const SLICE_BYTES: usize = 48 << 20;
const STORM_VM_BYTES: usize = 128 << 20;
/// Short, so that a storm ends soon after its phase even if the service is dead.
const STORM_EVICTION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Idle,
    Busy,
    Storm,
    Stopped,
    Killed,
    Restarted,
}

const PHASES: [(Phase, &str); 6] = [
    (Phase::Idle, "idle host"),
    (Phase::Busy, "busy host"),
    (Phase::Storm, "storm"),
    (Phase::Stopped, "storm, service stopped"),
    (Phase::Killed, "storm, service killed"),
    (Phase::Restarted, "storm, service restarted"),
];

pub fn measure(environment: &Environment) -> Result<Section> {
    let mut records = Vec::new();
    let is_brief = environment.arguments.is_brief;
    let placements = [("unpinned", false), ("pinned", true)];
    for (placement, is_pinned) in placements.into_iter().filter(|(_, is_pinned)| !is_brief || !is_pinned) {
        let mut specs = extend_with_slices(&environment.dump_specs, VM_COUNT, SLICE_BYTES)?;
        for (spec, cpu) in specs.iter_mut().zip(environment.cpus.iter().cycle()) {
            spec.pinned_cpu = is_pinned.then_some(*cpu);
        }
        let storm_specs = create_synthetic_specs("storm", 2 * environment.cpus.len(), STORM_VM_BYTES);
        let load = FaultLoad::prepare(environment, specs, &storm_specs, FAULTS_PER_SECOND)?;
        let mut storm_fleet = Fleet::spawn(&environment.launcher, storm_specs)?;
        let service = &load.testbed.service;
        storm_fleet.attach_all(|_| service.get_socket_path("default"))?;
        let busy_specs = create_synthetic_specs("busy", environment.cpus.len(), 1 << 20);
        let busy_fleet = Fleet::spawn(&environment.launcher, busy_specs)?;
        let mut host =
            Host { load, storm_fleet, busy_fleet, phase_duration: environment.arguments.phase_duration };

        if super::fault_load::run_variants(|handler| {
            host.load.testbed.fleet.evict_all(OPERATION_TIMEOUT)?;
            let (run, throughput) = host.run_phase(Phase::Storm, handler)?;
            Ok(format!("{} {throughput:.2}", run.summarize()))
        })? {
            anyhow::bail!("the variants have run");
        }
        for (phase, phase_name) in PHASES {
            if is_brief && !matches!(phase, Phase::Idle | Phase::Storm) {
                continue;
            }
            let (floor_run, _) = host.run_phase(phase, Handler::Floor)?;
            let (run, storm_throughput) = host.run_phase(phase, Handler::Coldpool)?;
            let labels = record! { "VMs" => placement, "Phase" => phase_name };
            let storm_columns = record! { "Storm, GiB/s" => storm_throughput };
            records.push([labels, describe_runs(&floor_run, &run), storm_columns].concat());
        }
        host.storm_fleet.verify_all()?;
        host.load.finish()?;
    }
    Ok(records.into())
}

fn create_synthetic_specs(prefix: &str, vm_count: usize, size_bytes: usize) -> Vec<VmSpec> {
    let create_spec = |seed| VmSpec {
        guest_thread_count: 1,
        ..VmSpec::new(
            format!("{prefix}-{seed}"),
            size_bytes,
            ContentSource::Synthetic(SyntheticContent::new(seed)),
        )
    };
    (0..vm_count as u64).map(create_spec).collect()
}

struct Host {
    load: FaultLoad,
    storm_fleet: Fleet,
    /// One CPU-bound VM per core.
    busy_fleet: Fleet,
    phase_duration: Duration,
}

impl Host {
    /// Also returns the storm's GiB/s.
    fn run_phase(&mut self, phase: Phase, handler: Handler) -> Result<(LoadRun, f64)> {
        let Self { load, storm_fleet, busy_fleet, phase_duration } = self;
        let client_count = load.testbed.fleet.len() + storm_fleet.len();
        let storm_vm_count = if matches!(phase, Phase::Idle | Phase::Busy) { 0 } else { storm_fleet.len() };
        if storm_vm_count > 0 {
            storm_fleet.map_concurrently(storm_vm_count, |_, vm| refill_vm(vm))?;
        }
        if phase == Phase::Busy {
            busy_fleet.execute_all::<()>(|_, vm| {
                Command::StartWorkload(Workload::new(vm.get_all_pages(), AccessPattern::Sequential))
            })?;
        }
        let is_finished = AtomicBool::new(false);
        let start = Instant::now();
        let (result, evicted_page_count) = thread::scope(|scope| {
            let storm_vms = storm_fleet.iter_mut().take(storm_vm_count);
            let threads: Vec<_> =
                storm_vms.map(|vm| scope.spawn(|| repeat_eviction(vm, &is_finished))).collect();
            let result = load.run(handler, ZIPF_EXPONENT, |testbed| {
                thread::sleep(*phase_duration / 4);
                disturb_service(phase, testbed)
            });
            is_finished.store(true, Ordering::Relaxed);
            let page_counts =
                threads.into_iter().map(|thread| thread.join().expect("the storm does not panic"));
            (result, page_counts.sum::<Result<usize>>())
        });
        let storm_throughput = convert_to_bytes(evicted_page_count?) / GIB / start.elapsed().as_secs_f64();
        busy_fleet.execute_all::<serde_json::Value>(|_, _| Command::FinishWorkloads)?;
        let service = &mut load.testbed.service;
        match phase {
            Phase::Stopped => service.resume()?,
            Phase::Killed => service.restart()?,
            _ => {}
        }
        service.wait_for_recovery(client_count, OPERATION_TIMEOUT)?;
        Ok((result?, storm_throughput))
    }
}

fn disturb_service(phase: Phase, testbed: &mut Testbed) -> Result<()> {
    match phase {
        Phase::Idle | Phase::Busy | Phase::Storm => {}
        Phase::Stopped => testbed.service.pause()?,
        Phase::Killed => testbed.service.kill(),
        Phase::Restarted => testbed.service.restart_without_waiting()?,
    }
    Ok(())
}

/// Replaces the VM's memory with a new version, so that the next eviction has new pages to encode.
fn refill_vm(vm: &mut VmHandle) -> Result<()> {
    vm.execute::<()>(&Command::Discard { pages: vm.get_all_pages() })?;
    vm.fill().map(drop)
}

/// Evicts and refills until `is_finished`. Returns the number of pages that left RAM.
fn repeat_eviction(vm: &mut VmHandle, is_finished: &AtomicBool) -> Result<usize> {
    let (mut total_page_count, mut resident_page_count) = (0, vm.get_page_count());
    while !is_finished.load(Ordering::Relaxed) {
        if resident_page_count == 0 {
            refill_vm(vm)?;
            resident_page_count = vm.get_page_count();
        }
        let page_count = match vm.evict_all(STORM_EVICTION_TIMEOUT) {
            Err(error) if matches!(error.downcast_ref(), Some(VmError::Client { .. })) => 0,
            result => result?,
        };
        total_page_count += page_count;
        resident_page_count = resident_page_count.saturating_sub(page_count);
    }
    Ok(total_page_count)
}
