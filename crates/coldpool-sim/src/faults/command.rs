//! `coldpool-sim faults`: runs one scenario, by default at full size, and prints its report as JSON.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::{
    Environment, FullHostSpec, LedgerDamage, RoundSpec, StormSpec, run_crash_points,
    run_deduplication_recovery, run_full_host, run_ledger_recovery, run_minimum_allowance, run_overcommit,
    run_reference_race, run_restart, run_round, run_storm,
};
use crate::Launcher;

const MAX_RESUME_SECONDS: f64 = 2.0;
const MAX_BASE_SECONDS: f64 = 5.0;

/// Check the promises while the service and VMs are killed, paused and restarted
#[derive(clap::Args)]
pub struct FaultsCommand {
    /// Directory on disk for spill files
    #[arg(long, global = true, default_value = ".")]
    disk_directory: PathBuf,
    /// Isolate every VM, as the default domain does, instead of sharing pages within two domains
    #[arg(long, global = true)]
    isolated: bool,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// Seeded random failures under a recorded load, on one host with a spill directory and one without
    Round(RoundArguments),
    /// All VMs evict at once, under a budget 2% above what they use
    Storm {
        #[arg(long, default_value_t = 300)]
        vm_count: usize,
        #[arg(long, default_value_t = 80)]
        vm_size_mib: usize,
        /// Run in a new child of this cgroup directory, with the budget as its memory limit
        #[arg(long)]
        parent_cgroup: Option<PathBuf>,
    },
    /// Guests of twice the budget rewrite all their memory while the service is dead
    Overcommit {
        #[arg(long, default_value_t = 32)]
        vm_count: usize,
        #[arg(long, default_value_t = 256)]
        vm_size_mib: usize,
    },
    /// A VM near its minimum allowance runs beside an unanswered request, and does direct I/O without the service
    MinimumAllowance {
        #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u16).range(64..))]
        vm_size_mib: u16,
    },
    /// Guests of twice the budget run while VMs come and go, and the base, the budget and the service change
    FullHost {
        /// A multiple of 3
        #[arg(long, default_value_t = 300)]
        vm_count: usize,
        #[arg(long, default_value_t = 64)]
        vm_size_mib: usize,
        /// Give the guests 40% of incompressible pages, and keep the budget constant
        #[arg(long)]
        spilling: bool,
        #[arg(long, default_value = "15m", value_parser = humantime::parse_duration)]
        duration: Duration,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Run in a new child of this cgroup directory, with the budget as its memory limit
        #[arg(long)]
        parent_cgroup: Option<PathBuf>,
    },
    /// Holders of one segment release it, exit, are killed and publish it again
    ReferenceRace {
        #[arg(long, default_value_t = 2000)]
        vm_count: usize,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Kill the service at each system call of an admission, a publication and a grant; needs strace
    CrashPoints {
        /// Hosts to run at a time
        #[arg(long, default_value_t = 8)]
        job_count: usize,
    },
    /// Restart the service under thousands of VMs, which must all reconnect within 2 s
    Restart {
        #[arg(long, default_value_t = 3000)]
        vm_count: usize,
        #[arg(long, default_value_t = 1)]
        vm_size_mib: usize,
        /// Divide the VMs among this many images with a public base each, which must be usable again within 5 s
        #[arg(long, default_value_t = 0)]
        base_count: usize,
        /// The distinct pages of each base
        #[arg(long, default_value_t = 1024)]
        base_size_mib: usize,
    },
    /// Restart with paused VMs and an intact, lost or stale ledger
    Recovery {
        #[arg(long, default_value_t = 300)]
        vm_count: usize,
    },
}

#[derive(clap::Args)]
struct RoundArguments {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Serve a public base, and replace, remove and damage its file
    #[arg(long)]
    base: bool,
    /// Leave out direct I/O, memory hotplug, changes of the budget and the hung disk, which needs a loop device
    #[arg(long)]
    no_reconfiguration: bool,
    /// VMs on each host
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(4..))]
    vm_count: u16,
    #[arg(long, default_value_t = 128)]
    vm_size_mib: usize,
    /// Failures to inject at least, over both hosts
    #[arg(long, default_value_t = 1000)]
    failure_count: usize,
    /// Page reads to check at least, over both hosts
    #[arg(long, default_value_t = 1_000_000_000)]
    read_count: usize,
    /// Mean time between two actions on a host
    #[arg(long, default_value = "200ms", value_parser = humantime::parse_duration)]
    action_interval: Duration,
    /// Limit on the pages that each VM accesses per second
    #[arg(long, default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(1..))]
    page_rate: u32,
}

impl FaultsCommand {
    pub fn execute(&self) -> Result<()> {
        let environment = &Environment {
            launcher: Launcher::find_sibling()?,
            disk_directory: self.disk_directory.clone(),
            isolates_vms: self.isolated,
        };
        let report = match self.scenario {
            Scenario::Round(ref arguments) => run_two_rounds(environment, arguments)?,
            Scenario::Storm { vm_count, vm_size_mib, ref parent_cgroup } => {
                let spec = StormSpec {
                    vm_count,
                    vm_size_bytes: vm_size_mib << 20,
                    parent_cgroup: parent_cgroup.clone(),
                };
                json!(run_storm(environment, &spec)?)
            }
            Scenario::Overcommit { vm_count, vm_size_mib } => {
                json!(run_overcommit(environment, vm_count, vm_size_mib << 20)?)
            }
            Scenario::MinimumAllowance { vm_size_mib } => {
                json!(run_minimum_allowance(environment, usize::from(vm_size_mib) << 20)?)
            }
            Scenario::FullHost { vm_count, vm_size_mib, spilling, duration, seed, ref parent_cgroup } => {
                let (vm_size_bytes, parent_cgroup) = (vm_size_mib << 20, parent_cgroup.clone());
                let spec = FullHostSpec {
                    seed,
                    vm_count,
                    vm_size_bytes,
                    base_size_bytes: vm_size_bytes,
                    requires_spilling: spilling,
                    duration,
                    parent_cgroup,
                };
                json!(run_full_host(environment, &spec)?)
            }
            Scenario::ReferenceRace { vm_count, seed } => {
                json!(run_reference_race(environment, vm_count, seed)?)
            }
            Scenario::CrashPoints { job_count } => {
                json!(run_crash_points(environment, usize::MAX, job_count)?)
            }
            Scenario::Restart { vm_count, vm_size_mib, base_count, base_size_mib } => {
                let base_sizes = vec![base_size_mib << 20; base_count];
                let report = run_restart(environment, vm_count, vm_size_mib << 20, &base_sizes)?;
                ensure!(
                    report.base_seconds <= report.reconnect_seconds + MAX_BASE_SECONDS || base_count == 0,
                    "the bases were usable too late: {report:?}"
                );
                ensure!(
                    report.reconnect_seconds <= MAX_RESUME_SECONDS,
                    "the VMs reconnected too late: {report:?}"
                );
                json!(report)
            }
            Scenario::Recovery { vm_count } => run_recoveries(environment, vm_count)?,
        };
        println!("{report:#}");
        Ok(())
    }
}

fn run_two_rounds(environment: &Environment, arguments: &RoundArguments) -> Result<Value> {
    let run_host = |has_spill_directory| {
        let spec = RoundSpec {
            seed: arguments.seed,
            vm_count: arguments.vm_count.into(),
            vm_size_bytes: arguments.vm_size_mib << 20,
            has_spill_directory,
            has_base: arguments.base,
            has_reconfiguration: !arguments.no_reconfiguration,
            failure_count: arguments.failure_count.div_ceil(2),
            read_count: arguments.read_count.div_ceil(2),
            mean_action_interval: arguments.action_interval,
            vm_pages_per_second: arguments.page_rate,
        };
        run_round(environment, spec)
    };
    let (sender, receiver) = crossbeam_channel::unbounded();
    let mut reports = thread::scope(|scope| {
        for has_spill_directory in [true, false] {
            let sender = sender.clone();
            scope.spawn(move || drop(sender.send((has_spill_directory, run_host(has_spill_directory)))));
        }
        // The first violation ends the other host's round too.
        let reports =
            receiver.iter().take(2).map(|(has_spill_directory, report)| Ok((has_spill_directory, report?)));
        reports.collect::<Result<Vec<_>>>().inspect_err(|_| crate::kill_children())
    })?;
    reports.sort_by_key(|(has_spill_directory, _)| *has_spill_directory);
    Ok(json!({ "without_spill_directory": reports[0].1, "with_spill_directory": reports[1].1 }))
}

fn run_recoveries(environment: &Environment, vm_count: usize) -> Result<Value> {
    let run_recovery = |damage| {
        let memory = run_ledger_recovery(environment, damage)?;
        if environment.isolates_vms {
            return Ok(json!({ "ledger_damage": damage, "memory": memory }));
        }
        let deduplication = run_deduplication_recovery(environment, vm_count, 1024, damage)?;
        ensure!(
            deduplication.resume_seconds <= MAX_RESUME_SECONDS,
            "with ledger damage {damage:?}, deduplication resumed too late: {deduplication:?}"
        );
        Ok(json!({ "ledger_damage": damage, "memory": memory, "deduplication": deduplication }))
    };
    LedgerDamage::ALL.into_iter().map(run_recovery).collect()
}
