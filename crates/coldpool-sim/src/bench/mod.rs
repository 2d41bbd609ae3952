//! `coldpool-sim bench`: runs the selected benchmarks and writes their results.

pub mod corpus;
pub mod docs;
mod fault_load;
mod first_touch;
mod idle_cost;
mod interfaces;
mod latency;
mod peer;
mod peer_settings;
mod ratio;
pub mod report;
mod restore;
mod sharing;
mod stampede;
mod storm;
mod terabyte;

use std::ffi::OsStr;
use std::fmt::Debug;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use coldpool_sim::{Launcher, PAGE_SIZE, ServiceSpec, Testbed, VmSpec, load_dump_specs};
use rustix::thread::{CpuSet, sched_getaffinity};

use self::report::{Report, Section};

/// Far above the expected time of an eviction or a compaction; it only turns a hang into an error.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(540);
pub const DEFAULT_RESULT_DIRECTORY: &str = "target/benchmarks";
const KIB: f64 = 1024.0;
pub const MIB: f64 = 1024.0 * KIB;
pub const GIB: f64 = 1024.0 * MIB;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Row {
    /// Net memory ratio, first pass and recompressed, of isolated VMs and of one domain
    Ratio,
    /// Eviction throughput by core count
    Storm,
    /// Fault latency of 200 VMs at 20,000 faults/s
    Latency,
    /// Fault latency of 1,000 VMs at 200,000 faults/s
    Stampede,
    /// Sequential restore of one VM
    Restore,
    /// First touch of fresh memory
    FirstTouch,
    /// Fixed cost of an attached VM
    IdleCost,
    /// The Rust and C APIs, run, status and estimate on small and large inputs; needs cc
    Interfaces,
    /// 1 TiB evicted from 1,000 VMs, and a restart
    Terabyte,
    /// KSM + zram beside coldpool; needs --allow-machine-wide-changes
    Peer,
}

/// Runs benchmarks that verify every byte, and writes JSON, Markdown and SVG
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of raw RAM dumps (*.ram), as tools/mixed-corpus/build writes it
    #[arg(long, value_name = "DIR")]
    dumps: PathBuf,
    /// The public base of one image of the dumps; may be repeated
    #[arg(long = "base", value_name = "FILE")]
    base_paths: Vec<PathBuf>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "ratio,storm,latency,stampede,restore,first-touch,idle-cost"
    )]
    rows: Vec<Row>,
    #[arg(long, value_name = "DIR", default_value = DEFAULT_RESULT_DIRECTORY)]
    output_dir: PathBuf,
    /// The program to measure, such as a build of another commit [default: coldpool next to this program]
    #[arg(long, value_name = "FILE")]
    coldpool: Option<PathBuf>,
    /// Length of each phase of a latency measurement
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = humantime::parse_duration)]
    phase_duration: Duration,
    /// Measure only isolated VMs (ratio), on 16 cores (storm), unpinned when idle and in a storm (latency), and 16 random readers (restore)
    #[arg(long = "brief")]
    is_brief: bool,
    /// Number of VMs of the terabyte row, each with a thousandth of 1 TiB
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    terabyte_vms: usize,
    /// Let the peer row change swap, zram and KSM settings while it runs. Use a disposable machine
    #[arg(long)]
    allow_machine_wide_changes: bool,
    /// Unused zram device for the peer row
    #[arg(long, value_name = "NAME", default_value = "zram0")]
    zram_device: String,
    /// Memory cgroup under which the peer row creates its own
    #[arg(long, value_name = "DIR", default_value = "/sys/fs/cgroup")]
    parent_cgroup: PathBuf,
}

/// What all benchmarks share.
struct Environment<'a> {
    arguments: &'a Arguments,
    launcher: Launcher,
    dump_specs: Vec<VmSpec>,
    /// The CPUs that this process may use.
    cpus: Vec<usize>,
}

impl Environment<'_> {
    /// Starts a service with an ample budget and default settings, and empty VMs.
    fn start_testbed(&self, vm_specs: Vec<VmSpec>, domain_count: usize) -> Result<Testbed> {
        Testbed::start(&self.launcher, create_service_spec(&vm_specs, domain_count), vm_specs)
    }
}

fn create_service_spec(vm_specs: &[VmSpec], domain_count: usize) -> ServiceSpec {
    let domains: Vec<_> = (0..domain_count).map(|index| format!("domain-{index}")).collect();
    ServiceSpec::new(Testbed::compute_unconstrained_budget(vm_specs), &domains)
}

fn convert_to_bytes(page_count: usize) -> f64 {
    (page_count * PAGE_SIZE) as f64
}

/// Returns the standard output of a program that succeeded.
pub fn run_program(arguments: &[impl AsRef<OsStr> + Debug]) -> Result<Vec<u8>> {
    let output = Command::new(&arguments[0]).args(&arguments[1..]).output();
    let output = output.with_context(|| format!("cannot run {:?}", arguments[0]))?;
    ensure!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

pub fn execute(arguments: &Arguments) -> Result<()> {
    ensure!(
        arguments.allow_machine_wide_changes || !arguments.rows.contains(&Row::Peer),
        "the peer row changes swap, zram and KSM settings; pass --allow-machine-wide-changes on a disposable machine"
    );
    let affinity = sched_getaffinity(None)?;
    let environment = Environment {
        arguments,
        launcher: arguments
            .coldpool
            .as_ref()
            .map_or_else(Launcher::find_sibling, |path| Ok(Launcher::new(path)))?,
        dump_specs: load_dump_specs(&arguments.dumps)?,
        cpus: (0..CpuSet::MAX_CPU).filter(|cpu| affinity.is_set(*cpu)).collect(),
    };
    fs::create_dir_all(&arguments.output_dir)?;
    for row in &arguments.rows {
        let name = row.to_possible_value().expect("no row is hidden").get_name().to_owned();
        let start = Instant::now();
        let section = run_row(*row, &environment).with_context(|| format!("the {name} row failed"))?;
        eprintln!("the {name} row took {:.0?}", start.elapsed());
        Report::new(name, section)?.publish(&arguments.output_dir)?;
    }
    Ok(())
}

fn run_row(row: Row, environment: &Environment) -> Result<Section> {
    match row {
        Row::Ratio => ratio::measure(environment),
        Row::Storm => storm::measure(environment),
        Row::Latency => latency::measure(environment),
        Row::Stampede => stampede::measure(environment),
        Row::Restore => restore::measure(environment),
        Row::FirstTouch => first_touch::measure(environment),
        Row::IdleCost => idle_cost::measure(environment),
        Row::Interfaces => interfaces::measure(environment),
        Row::Terabyte => terabyte::measure(environment),
        Row::Peer => peer::measure(environment),
    }
}
