//! `coldpool-sim day`: replays a day on processes, and compares the pool with plain memory and with the oracle.

mod control;
mod recording;
mod report;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldpool_sim::{ServiceSpec, Testbed};
use coldpool_workload::{
    GuestModel, HostLayout, ORACLE_IDLE_TICKS, TICK_SECONDS, TICKS_PER_DAY, TICKS_PER_THRESHOLD,
};
use serde::{Deserialize, Serialize};

use self::control::Control;
use self::recording::record_day;
use self::report::Comparison;
use crate::bench::report::Report;
use crate::guest_host::replay::Schedule;
use crate::guest_host::usage::measure_steal;
use crate::guest_host::vm::VmSpec;
use crate::guest_host::{
    HostArguments, Interface, PageSource, VmSizes, compute_size_bytes, parse_share, parse_vm_sizes,
};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_LENGTH: Duration = Duration::from_hours(28 * 24);

/// Replays a synthetic day on VMs that check every read, once on plain memory and once in the pool
///
/// --start, --length and --warm-up are times of the uncompressed day, whose idle threshold is 120 s. With a
/// --threshold of 4s, 24 hours take 48 minutes. The pool's CPU use grows with the size of the VMs and with
/// the compression of time; a run that saturates its cores measures them instead of the policy.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    host: HostArguments,
    #[arg(long, default_value = "run")]
    interface: Interface,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_name = "SIZES", default_value = "16GiB,4GiB,2x1GiB,4x256MiB,16x64MiB", value_parser = parse_vm_sizes)]
    vms: VmSizes,
    /// Further VMs, which change neither the other VMs' traffic nor the budget of --overcommit
    #[arg(long, value_name = "SIZES", value_parser = parse_vm_sizes)]
    add_vms: Option<VmSizes>,
    /// Share of the pages that have been idle for four thresholds at the peak; it determines the traffic
    #[arg(long, value_name = "SHARE", default_value_t = 0.6, value_parser = parse_share)]
    cold_share: f64,
    /// Share of the VMs that have huge pages
    #[arg(long, value_name = "SHARE", default_value_t = 0.75, value_parser = parse_share)]
    huge_page_share: f64,
    /// Length of the runs of equally hot pages [default: 1, 16 or 512, at random for each VM]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=512))]
    run_pages: Option<u32>,
    /// How often traffic may access one page in an eighth of a threshold. Higher values cost more CPU
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    max_repeats: u32,
    /// The VMs' idle threshold, from 50ms to 1h
    #[arg(long, value_name = "DURATION", default_value = "4s", value_parser = humantime::parse_duration)]
    threshold: Duration,
    /// Time of day at which the measurement starts. Backups run from 1h to 7h, and the peak is at 14h
    #[arg(long, value_name = "DURATION", default_value = "0h", value_parser = humantime::parse_duration)]
    start: Duration,
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    length: Duration,
    /// Traffic before --start that is not measured
    #[arg(long, value_name = "DURATION", default_value = "2h", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// The size of --vms as a multiple of the budget [default: a budget without any shortage]
    #[arg(long, value_name = "FACTOR", requires = "spill_dir")]
    overcommit: Option<f64>,
    /// Directory on disk for thin spill files
    #[arg(long, value_name = "DIR")]
    spill_dir: Option<PathBuf>,
    /// Stores the run on plain memory and the oracle. If it exists, it replaces them
    #[arg(long = "control", value_name = "FILE")]
    control_path: Option<PathBuf>,
    /// Only write --control. A run with the same file needs it when its day has ended, so both can run at once
    #[arg(long, requires = "control_path")]
    control_only: bool,
}

/// All that the control depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Scenario {
    layout: HostLayout,
    pages_path: Option<PathBuf>,
    schedule: Schedule,
    /// It divides both the warm-up and the whole schedule.
    ticks_per_sample: u32,
    warm_up_sample_count: u32,
}

impl Scenario {
    fn new(arguments: &Arguments) -> Result<Self> {
        let Arguments { threshold, start, length, warm_up, .. } = *arguments;
        ensure!(
            (Duration::from_millis(50)..=Duration::from_hours(1)).contains(&threshold),
            "--threshold {threshold:?} is not between 50ms and 1h"
        );
        ensure!(
            start.max(length).max(warm_up) <= MAX_LENGTH,
            "--start, --length and --warm-up are limited to 28 days"
        );
        let count_ticks = |duration: Duration| {
            u32::try_from(duration.as_nanos() / Duration::from_secs_f64(TICK_SECONDS).as_nanos())
        };
        let tick_duration = threshold / TICKS_PER_THRESHOLD;
        let ticks_per_sample =
            u32::try_from(MIN_SAMPLE_INTERVAL.as_nanos().div_ceil(tick_duration.as_nanos()))?;
        let warm_up_sample_count = count_ticks(warm_up)?.div_ceil(ticks_per_sample);
        let sample_count = count_ticks(length)?.div_ceil(ticks_per_sample);
        let warm_up_ticks = warm_up_sample_count * ticks_per_sample;
        ensure!(sample_count > 0, "--length {length:?} is shorter than {TICK_SECONDS} s");
        ensure!(
            warm_up_ticks >= ORACLE_IDLE_TICKS,
            "--warm-up {warm_up:?} is shorter than the oracle's 8 minutes"
        );
        Ok(Self {
            layout: HostLayout {
                seed: arguments.seed,
                page_counts: arguments.vms.0.clone(),
                added_page_counts: arguments.add_vms.clone().unwrap_or_default().0,
                peak_cold_share: arguments.cold_share,
                huge_page_share: arguments.huge_page_share,
                run_pages: arguments.run_pages,
            },
            pages_path: arguments.host.pages_path.clone(),
            schedule: Schedule {
                first_tick: count_ticks(start)? + warm_up_ticks.next_multiple_of(TICKS_PER_DAY)
                    - warm_up_ticks,
                tick_count: warm_up_ticks + sample_count * ticks_per_sample,
                tick_duration,
                max_repeat_count: arguments.max_repeats,
            },
            ticks_per_sample,
            warm_up_sample_count,
        })
    }

    fn create_vm_spec(&self, index: usize, guest: &GuestModel) -> VmSpec {
        VmSpec {
            name: format!("vm{index}"),
            page_count: guest.page_count,
            has_huge_pages: guest.has_huge_pages,
            source: PageSource { path: self.pages_path.clone(), seed: guest.seed },
        }
    }
}

fn create_service_spec(arguments: &Arguments, layout: &HostLayout) -> Result<ServiceSpec> {
    let sizes = layout.page_counts.iter().copied().map(compute_size_bytes);
    let budget_bytes = match arguments.overcommit {
        Some(factor) => {
            ensure!((0.1..=100.0).contains(&factor), "--overcommit {factor} is not between 0.1 and 100");
            #[expect(clippy::cast_possible_truncation)]
            let budget_bytes = (sizes.sum::<usize>() as f64 / factor) as usize;
            budget_bytes
        }
        None => Testbed::compute_budget_for_sizes(
            sizes.chain(layout.added_page_counts.iter().copied().map(compute_size_bytes)),
        ),
    };
    let mut spec = ServiceSpec {
        spill_directory: arguments.spill_dir.clone(),
        ..ServiceSpec::new(budget_bytes, &[""; 0])
    };
    // A reservation would hide how many bytes are written.
    spec.extra_arguments.extend(arguments.spill_dir.as_ref().map(|_| "--spill-thin".to_owned()));
    Ok(spec)
}

pub fn execute(arguments: &Arguments) -> Result<()> {
    let scenario = Scenario::new(arguments)?;
    let service_spec = create_service_spec(arguments, &scenario.layout)?;
    let budget_bytes = arguments.overcommit.map(|_| service_spec.budget_bytes);
    fs::create_dir_all(&arguments.host.output_dir)?;
    let control_path = arguments.control_path.as_deref();
    if arguments.control_only {
        return Control::load_or_record(&scenario, control_path).map(drop);
    }
    // A wrong file should fail the run before it has taken its time.
    Control::load(&scenario, control_path)?;
    eprintln!("replaying the day in the pool");
    let (pooled, steal_percent) = measure_steal(|| {
        record_day(&scenario, Some(&arguments.host.start_pool(arguments.interface, service_spec)?))
    })?;
    fs::write(arguments.host.output_dir.join("day-samples.json"), serde_json::to_vec(&pooled)?)?;
    let control = Control::load_or_record(&scenario, control_path)?;
    let section = Comparison::new(&control, &pooled, budget_bytes).build_section(steal_percent);
    Report::new("day", section)?.publish(&arguments.host.output_dir)
}
