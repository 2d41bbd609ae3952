//! An open-loop fault load on recompressed pages, and the same load on a handler that decodes nothing.

use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use coldpool_protocol::ClientStatistics;
use coldpool_sim::{
    AccessPattern, Command, ContentSource, FillReport, Fleet, PAGE_SIZE, SyntheticContent, Testbed, VmSpec,
    Workload, WorkloadReport,
};

use super::report::{Record, record};
use super::{Environment, OPERATION_TIMEOUT};

/// Bounds the guest memory that is resident while a large fleet is filled or verified.
const CONCURRENT_VM_COUNT: usize = 32;
/// Time for all VMs to list their absent pages and start their threads.
const PREPARATION_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub enum Handler {
    Floor,
    Coldpool,
}

/// The result of one run of the load.
pub struct LoadRun {
    fault_count: u64,
    /// Its `elapsed` is at least the planned duration.
    report: WorkloadReport,
}

/// The table columns of a run on coldpool, beside those of the same load on the floor handler.
pub fn describe_runs(floor: &LoadRun, coldpool: &LoadRun) -> Record {
    let compute_times = |LoadRun { report, .. }: &LoadRun| {
        let access = &report.access_latency;
        [access.get_mean(), access.get_percentile(99.0), report.arrival_latency.get_percentile(99.0)]
            .map(convert_to_microseconds)
    };
    let ([mean, p99, arrival_p99], [floor_mean, floor_p99, floor_arrival_p99]) =
        (compute_times(coldpool), compute_times(floor));
    let compute_rate = |count: u64| count as f64 / coldpool.report.elapsed.as_secs_f64();
    record! {
        "Reads/s" => compute_rate(coldpool.report.read_count),
        "Faults/s" => compute_rate(coldpool.fault_count),
        "Access mean" => mean,
        "Floor mean" => floor_mean,
        "Access p99" => p99,
        "Floor p99" => floor_p99,
        "Arrival p99" => arrival_p99,
        "Floor arrival p99" => floor_arrival_p99,
    }
}

/// Selects each variant of `COLDPOOL_VARIANTS`, such as `0=20,3=1`, and prints what `measure` returns.
pub fn run_variants(mut measure: impl FnMut(Handler) -> Result<String>) -> Result<bool> {
    use std::sync::atomic::Ordering::Relaxed;
    let Ok(variants) = std::env::var("COLDPOOL_VARIANTS") else { return Ok(false) };
    let parameters = *coldpool_linux::experiment::PARAMETERS;
    for variant in variants.split_whitespace() {
        for (index, value) in variant.split(',').filter_map(|pair| pair.split_once('=')) {
            parameters[index.parse::<usize>()?].store(value.parse()?, Relaxed);
        }
        println!("@{variant} {}", measure(if variant.starts_with("floor") { Handler::Floor } else { Handler::Coldpool })?);
        parameters.iter().for_each(|parameter| parameter.store(0, Relaxed));
    }
    Ok(true)
}

impl LoadRun {
    pub fn summarize(&self) -> String {
        let report = &self.report;
        format!(
            "{:.0}k {} {} {}",
            report.read_count as f64 / report.elapsed.as_secs_f64() / 1e3,
            report.access_latency.get_mean().as_micros(),
            report.access_latency.get_percentile(99.0).as_micros(),
            report.arrival_latency.get_percentile(99.0).as_micros()
        )
    }
}

pub struct FaultLoad {
    pub testbed: Testbed,
    floor_fleet: Fleet,
    faults_per_second: f64,
    duration: Duration,
    run_count: u64,
}

impl FaultLoad {
    /// Fills, evicts and recompresses the VMs of `specs`. The budget also admits `other_specs`.
    pub fn prepare(
        environment: &Environment,
        specs: Vec<VmSpec>,
        other_specs: &[VmSpec],
        faults_per_second: f64,
    ) -> Result<Self> {
        let duration = environment.arguments.phase_duration;
        let floor_specs = specs.iter().enumerate().map(|(index, spec)| {
            // With Zipf exponents up to 1, a VM gets at most 1 / rank of the load.
            #[expect(clippy::cast_possible_truncation, reason = "the page count is an upper estimate")]
            let page_count = (faults_per_second * duration.as_secs_f64()) as usize / (index + 1) * 2 + 256;
            let content = ContentSource::Synthetic(SyntheticContent::new(0));
            VmSpec { size_bytes: page_count * PAGE_SIZE, content, ..spec.clone() }
        });
        let mut floor_fleet = Fleet::spawn(&environment.launcher, floor_specs)?;
        floor_fleet.execute_all::<()>(|_, _| Command::AttachFloorHandler)?;
        let (testbed, _) = start_cold_vms(environment, specs, other_specs)?;
        Ok(Self { testbed, floor_fleet, faults_per_second, duration, run_count: 0 })
    }

    fn count_refaults(&mut self) -> Result<u64> {
        let statistics = self.testbed.fleet.execute_all::<ClientStatistics>(|_, _| Command::GetStatistics)?;
        Ok(statistics.iter().map(|statistics| statistics.refault_count).sum())
    }

    fn get_fleet(&mut self, handler: Handler) -> &mut Fleet {
        match handler {
            Handler::Floor => &mut self.floor_fleet,
            Handler::Coldpool => &mut self.testbed.fleet,
        }
    }

    /// Runs the load, Zipf-distributed over the VMs, and calls `disturb` once it has started.
    pub fn run(
        &mut self,
        handler: Handler,
        zipf_exponent: f64,
        disturb: impl FnOnce(&mut Testbed) -> Result<()>,
    ) -> Result<LoadRun> {
        self.floor_fleet.execute_all::<()>(|_, vm| Command::Discard { pages: vm.get_all_pages() })?;
        let vm_count = self.floor_fleet.len();
        let get_weight = |vm_index: usize| (vm_index as f64 + 1.0).powf(-zipf_exponent);
        let rate_per_weight = self.faults_per_second / (0..vm_count).map(get_weight).sum::<f64>();
        let pattern =
            if handler == Handler::Floor { AccessPattern::Sequential } else { AccessPattern::AbsentPages };
        self.run_count += 1;
        let (duration, run_count) = (self.duration, self.run_count);
        let start_refault_count = self.count_refaults()?;
        let start_time = SystemTime::now() + PREPARATION_DURATION;
        self.get_fleet(handler).execute_all::<()>(|vm_index, vm| {
            Command::StartWorkload(Workload {
                rate_per_second: Some(rate_per_weight * get_weight(vm_index)),
                thread_count: vm.get_spec().guest_thread_count,
                start_time: Some(start_time),
                duration: Some(duration),
                has_deferred_checks: true,
                seed: run_count << 32 | vm_index as u64,
                ..Workload::new(vm.get_all_pages(), pattern)
            })
        })?;
        thread::sleep(start_time.duration_since(SystemTime::now()).unwrap_or_default());
        disturb(&mut self.testbed)?;
        let reports = self.get_fleet(handler).execute_all(|_, _| Command::FinishWorkloads)?;
        let report: WorkloadReport = reports.into_iter().sum();
        // An access is no fault if speculation restored its page first.
        let fault_count = self.count_refaults()? - start_refault_count;
        Ok(LoadRun {
            fault_count,
            report: WorkloadReport { elapsed: report.elapsed.max(duration), ..report },
        })
    }

    /// Verifies every page, a few VMs at a time.
    pub fn finish(mut self) -> Result<()> {
        self.testbed
            .fleet
            .map_concurrently(CONCURRENT_VM_COUNT, |_, vm| vm.verify_all().map(|_| vm.kill()))
            .map(drop)
    }
}

/// Starts the isolated VMs of `specs`, with all pages evicted and recompressed. The budget also admits `other_specs`.
pub fn start_cold_vms(
    environment: &Environment,
    specs: Vec<VmSpec>,
    other_specs: &[VmSpec],
) -> Result<(Testbed, Vec<FillReport>)> {
    let sharing = *environment.list_sharing_setups().last().expect("there is a set-up");
    let service_spec = environment.create_service_spec(&[&specs, other_specs].concat(), sharing)?;
    let mut testbed = Testbed::start(&environment.launcher, service_spec, specs)?;
    let socket_path = testbed.service.get_socket_path("default");
    let fill_reports = testbed.fleet.map_concurrently(CONCURRENT_VM_COUNT, |_, vm| {
        let fill_report = vm.fill()?;
        vm.attach(&socket_path)?;
        vm.evict_all(OPERATION_TIMEOUT).map(|_| fill_report)
    })?;
    testbed.service.compact(OPERATION_TIMEOUT)?;
    Ok((testbed, fill_reports))
}

pub fn convert_to_microseconds(duration: Duration) -> f64 {
    (duration.as_secs_f64() * 1e6).round()
}
