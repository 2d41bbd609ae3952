//! `coldpool-sim longrun`: runs one scenario and prints its figures as JSON lines.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use coldpool_sim::longrun::{self, GarbageCause, PausePoint, PressureSpec, Scale, SpikeSpec};
use coldpool_sim::{Launcher, VmSpec, load_dump_specs};
use serde::Serialize;

use crate::bench::corpus::extend_with_slices;

#[derive(clap::Subcommand)]
enum Scenario {
    /// Pool memory after 90% of the pages were refaulted, or 90% of the VMs exited
    Garbage {
        cause: GarbageCause,
        /// Run one VM per raw RAM dump (*.ram) of this directory, instead of synthetic VMs
        #[arg(long, value_name = "DIR")]
        dumps: Option<PathBuf>,
        /// Recompress the pool before the garbage appears
        #[arg(long = "settle")]
        should_recompress: bool,
    },
    /// Pool memory and write amplification over rounds of Zipf accesses and VM replacements
    Churn {
        #[arg(long, value_name = "COUNT", default_value_t = 20)]
        rounds: usize,
    },
    /// What compaction copies while a holder of its segments is paused
    PausedHolder { pause_point: PausePoint },
    /// Compaction while the guests need twice the budget
    FullBudget {
        #[arg(long, value_name = "DIR")]
        spill_dir: PathBuf,
    },
    /// Idle eviction of isolated VMs that fill a budget without spill space, and their wake-up without the service
    FullHost {
        /// The guests' total size as a fraction of the budget
        #[arg(long, default_value_t = 0.92)]
        fill: f64,
    },
    /// Spilling, garbage and reservations of isolated VMs with moving hot sets on an overcommitted host
    Pressure {
        #[arg(long, value_name = "DIR")]
        spill_dir: PathBuf,
        #[command(flatten)]
        spec: PressureSpec,
    },
    /// Fault latency of isolated VMs on an overcommitted host, in a spike of accesses to cold pages
    Spike {
        /// Fill the VMs with slices of the raw RAM dumps (*.ram) of this directory
        #[arg(long, value_name = "DIR")]
        dumps: Option<PathBuf>,
        #[command(flatten)]
        spec: SpikeSpec,
    },
    /// Latency of faults on pooled pages while other faults of the VM wait for a slow disk
    SlowDisk {
        #[arg(long, value_name = "DIR")]
        spill_dir: PathBuf,
        /// A cgroup whose children have the I/O controller
        #[arg(long, value_name = "DIR", default_value = "/sys/fs/cgroup")]
        parent_cgroup: PathBuf,
        #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(2..=1600))]
        iops: u16,
    },
    /// Descriptors while the VMs evict their pages in steps
    Trickle {
        /// Pages of each eviction
        #[arg(long, value_name = "COUNT", default_value = "4")]
        step_pages: NonZeroUsize,
        /// RLIMIT_NOFILE of the service
        #[arg(long, value_name = "COUNT")]
        descriptor_limit: Option<usize>,
    },
    /// Descriptors of one VM of --vm-mib that shares a part of its pages with each of --vms others
    Sharing,
    /// Idle tracking, Zipf accesses and VMs that arrive and leave; also draws SVG charts
    Soak {
        #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
        duration: Duration,
        #[arg(long, value_name = "DIR", default_value = "target/soak")]
        output_dir: PathBuf,
    },
}

/// Measures compaction, descriptors and leaks, and prints JSON lines
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
    /// Number of VMs
    #[arg(long, global = true, value_name = "COUNT", default_value_t = 300)]
    vms: usize,
    /// Guest memory of each VM
    #[arg(long, global = true, value_name = "MIB", default_value_t = 32)]
    vm_mib: usize,
    /// The program to measure [default: coldpool next to this program]
    #[arg(long, global = true, value_name = "FILE")]
    coldpool: Option<PathBuf>,
}

fn print_json(figures: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(figures)?);
    Ok(())
}

fn load_slice_specs(dump_directory: &Path, scale: Scale) -> Result<Vec<VmSpec>> {
    let dump_specs = load_dump_specs(dump_directory)?;
    let mut specs = extend_with_slices(&dump_specs, dump_specs.len() + scale.vm_count, scale.vm_bytes)?;
    Ok(specs.split_off(dump_specs.len()))
}

pub fn execute(arguments: &Arguments) -> Result<()> {
    let launcher =
        &arguments.coldpool.as_ref().map_or_else(Launcher::find_sibling, |path| Ok(Launcher::new(path)))?;
    let scale = Scale { vm_count: arguments.vms, vm_bytes: arguments.vm_mib << 20 };
    match &arguments.scenario {
        Scenario::Garbage { cause, dumps, should_recompress } => {
            let vm_specs = dumps.as_deref().map_or_else(|| Ok(scale.create_vm_specs()), load_dump_specs)?;
            print_json(&longrun::measure_garbage(launcher, vm_specs, *cause, *should_recompress)?)
        }
        Scenario::Churn { rounds } => {
            longrun::run_churn(launcher, scale, *rounds, |round| print_json(&round))
        }
        Scenario::PausedHolder { pause_point } => {
            print_json(&longrun::measure_paused_holder(launcher, scale, *pause_point)?)
        }
        Scenario::FullBudget { spill_dir } => {
            print_json(&longrun::measure_full_budget(launcher, scale, 50, &spill_dir.canonicalize()?)?)
        }
        Scenario::FullHost { fill } => print_json(&longrun::measure_full_host(launcher, scale, *fill)?),
        Scenario::Pressure { spill_dir, spec } => {
            print_json(&longrun::measure_pressure(launcher, scale, *spec, &spill_dir.canonicalize()?)?)
        }
        Scenario::Spike { dumps, spec } => {
            let vm_specs =
                dumps.as_deref().map(|directory| load_slice_specs(directory, scale)).transpose()?;
            print_json(&longrun::measure_spike(launcher, scale, vm_specs, spec)?)
        }
        Scenario::SlowDisk { spill_dir, parent_cgroup, iops } => print_json(&longrun::measure_slow_disk(
            launcher,
            &spill_dir.canonicalize()?,
            parent_cgroup,
            (*iops).into(),
        )?),
        Scenario::Trickle { step_pages, descriptor_limit } => {
            print_json(&longrun::measure_trickle(launcher, scale, step_pages.get(), *descriptor_limit)?)
        }
        Scenario::Sharing => print_json(&longrun::measure_sharing(launcher, scale)?),
        Scenario::Soak { duration, output_dir } => {
            fs::create_dir_all(output_dir)?;
            let mut samples = Vec::new();
            longrun::run_soak(launcher, scale, *duration, |sample| {
                print_json(&sample)?;
                samples.push(sample);
                longrun::draw_soak_charts(&samples, output_dir)
            })
        }
    }
}
