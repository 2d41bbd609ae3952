//! `coldpool-sim many-vms`: thousands of VMs start, evict and survive a restart, and their tasks are counted.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use coldpool_operator::{HostStatus, VmStatus};
use coldpool_sim::{ServiceSpec, VmError};
use procfs::process::Process;

use crate::bench::MIB;
use crate::bench::report::{Record, Report, Section, record};
use crate::guest_host::usage::{HostUsage, measure_usage};
use crate::guest_host::vm::{VmCommand, VmSpec};
use crate::guest_host::{
    HostArguments, Interface, PageSource, Pool, Vms, compute_size_bytes, list_child_pids, parse_page_count,
    spawn_vm,
};

/// How many of the first VMs start alone, while their threads are counted.
const WATCHED_VM_COUNT: usize = 8;
const THREAD_POLL_INTERVAL: Duration = Duration::from_millis(1);
const JOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// The default of `coldpool run`.
const IDLE_THRESHOLD: Duration = Duration::from_secs(120);
/// Covers a VM's fixed charge, and keeps the budget of 3,000 small VMs below 128 GiB.
const BUDGET_BYTES_PER_VM: usize = 16 << 20;

/// Starts many small VMs, evicts them, restarts the service, and checks every byte
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    host: HostArguments,
    #[arg(long, default_value = "run")]
    interface: Interface,
    #[arg(long, value_name = "COUNT", default_value_t = 3_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    vm_count: u32,
    #[arg(long, value_name = "SIZE", default_value = "8MiB", value_parser = parse_page_count)]
    vm_size: u32,
    /// VMs that start at once
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    batch_size: u32,
    /// How long the VMs are idle before their tasks are counted
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = humantime::parse_duration)]
    idle_time: Duration,
}

struct Host {
    vms: Vms,
    pool: Pool,
    phase_start: Instant,
    phase_start_cpu_seconds: f64,
    records: Vec<Record>,
}

impl Host {
    /// Records a phase, and returns the tasks that the pool adds to a VM's one thread, on average.
    fn finish_phase(&mut self, name: &str) -> Result<f64> {
        let (duration, service_pids) =
            (self.phase_start.elapsed(), Vec::from_iter(self.pool.service.get_pid()));
        let HostUsage { total, members } = measure_usage(&list_child_pids()?, &service_pids, None)?;
        let service_usage = members.first().copied().unwrap_or_default();
        let (vm_count, vm_cpu_seconds) =
            (self.vms.0.len() as f64, total.cpu_seconds - service_usage.cpu_seconds);
        let added_task_count = (total.thread_count - service_usage.thread_count) as f64 / vm_count - 1.0;
        self.records.push(record! {
            "Phase" => name,
            "Time, s" => duration.as_secs_f64(),
            "VMs' CPU, s" => vm_cpu_seconds - self.phase_start_cpu_seconds,
            "Added tasks per VM" => added_task_count,
            "Service's threads" => service_usage.thread_count,
            "Host memory per VM, MiB" => total.get_total_bytes() as f64 / vm_count / MIB,
        });
        (self.phase_start, self.phase_start_cpu_seconds) = (Instant::now(), vm_cpu_seconds);
        Ok(added_task_count)
    }

    /// Starts and fills one VM, and returns the most threads that it was seen to have.
    fn start_watched_vm(&mut self, spec: &VmSpec) -> Result<u64> {
        let mut vm = spawn_vm(spec, Some(&self.pool), IDLE_THRESHOLD)?;
        vm.send_message(&VmCommand::Fill)?;
        let (process, start) = (Process::new(vm.get_pid().cast_signed())?, Instant::now());
        let (mut max_thread_count, mut reply_count) = (0, 0);
        while reply_count < 2 {
            max_thread_count = max_thread_count.max(process.status()?.threads);
            match vm.receive_reply::<()>(THREAD_POLL_INTERVAL) {
                Ok(()) => reply_count += 1,
                Err(error)
                    if matches!(error.downcast_ref(), Some(VmError::Timeout(_)))
                        && start.elapsed() < JOIN_TIMEOUT => {}
                Err(error) => return Err(error),
            }
        }
        self.vms.0.push(vm);
        Ok(max_thread_count.max(process.status()?.threads))
    }

    /// Fails unless every VM reports most of its pages as evicted. Incompressible ones may stay.
    fn evict_vms(&mut self) -> Result<()> {
        self.pool.evict_vms(&mut self.vms)?;
        let is_evicted =
            |vm: &VmStatus| 2 * vm.usage.statistics.evicted_bytes > vm.usage.statistics.region_bytes;
        let count_evicted_vms = |status: &HostStatus| {
            status.domains.iter().flat_map(|domain| &domain.vms).filter(|vm| is_evicted(vm)).count()
        };
        self.pool
            .service
            .wait_for_status(JOIN_TIMEOUT, |status| count_evicted_vms(status) == self.vms.0.len())
            .map(drop)
    }
}

pub fn execute(arguments: &Arguments) -> Result<()> {
    fs::create_dir_all(&arguments.host.output_dir)?;
    let specs = Vec::from_iter((0..arguments.vm_count).map(|index| VmSpec {
        name: format!("vm{index}"),
        page_count: arguments.vm_size,
        has_huge_pages: true,
        source: PageSource { path: arguments.host.pages_path.clone(), seed: index.into() },
    }));
    let budget_bytes =
        specs.len() * (2 * compute_size_bytes(arguments.vm_size) + BUDGET_BYTES_PER_VM) + (512 << 20);
    let pool = arguments.host.start_pool(arguments.interface, ServiceSpec::new(budget_bytes, &[""; 0]))?;
    let mut host = Host {
        vms: Vms::default(),
        pool,
        phase_start: Instant::now(),
        phase_start_cpu_seconds: 0.0,
        records: Vec::new(),
    };

    let (watched_specs, other_specs) = specs.split_at(WATCHED_VM_COUNT.min(specs.len()));
    let thread_counts =
        watched_specs.iter().map(|spec| host.start_watched_vm(spec)).collect::<Result<Vec<_>>>()?;
    for batch in other_specs.chunks(arguments.batch_size as usize) {
        let mut vms = Vms::start(batch, Some(&host.pool), IDLE_THRESHOLD)?;
        vms.execute::<()>(&VmCommand::Fill)?;
        host.vms.0.append(&mut vms.0);
    }
    host.pool.service.wait_for_recovery(specs.len(), JOIN_TIMEOUT)?;
    host.finish_phase("Start and fill")?;
    let helper_count = (list_child_pids()?.len() - specs.len() - 1) as f64 / specs.len() as f64;
    host.evict_vms()?;
    host.finish_phase("Evict")?;
    thread::sleep(arguments.idle_time);
    let idle_task_count = host.finish_phase("Idle")?;
    host.pool.service.restart()?;
    host.pool.service.wait_for_recovery(specs.len(), JOIN_TIMEOUT)?;
    host.finish_phase("Restart the service")?;
    host.vms.execute::<()>(&VmCommand::Verify)?;
    host.finish_phase("Verify")?;
    host.evict_vms()?;
    host.finish_phase("Evict again")?;
    host.pool.service.kill();
    host.vms.execute::<()>(&VmCommand::Verify)?;
    host.finish_phase("Verify without the service")?;

    let summary = record! {
        "VMs" => specs.len(),
        "Added tasks of a starting VM" => thread_counts.into_iter().fold(0, u64::max) as f64 - 1.0 + helper_count,
        "Added tasks of an idle VM" => idle_task_count,
        "Exit helpers among them" => helper_count,
    };
    let section = Section { tables: vec![vec![summary], host.records], charts: Vec::new() };
    Report::new("many-vms", section)?.publish(&arguments.host.output_dir)
}
