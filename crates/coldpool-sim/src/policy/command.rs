//! `coldpool-sim policy`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldpool_policy::{DEFAULT_IDLE_THRESHOLD, Objective};
use coldpool_workload::{
    GuestModel, HostLayout, PAGES_PER_GIB, SavingSummary, TICK_SECONDS, TICKS_PER_DAY, TICKS_PER_HOUR,
};
use rayon::prelude::*;

use super::day::{DayResult, generate_steps, simulate_day};
use super::recorded_trace::RecordedTrace;
use super::shortage::{PATTERNS, simulate_shortage};
use super::vm::VmSettings;

/// The guests of a synthetic host.
const GUEST_MIB: [u32; 12] = [16_384, 16_384, 8192, 4096, 4096, 2048, 2048, 1024, 1024, 256, 256, 64];
/// The part of a recorded trace that is not measured, since it begins with a boot.
const TRACE_WARM_UP_TICKS: usize = TICKS_PER_HOUR as usize / 2;

/// Runs the reclaim policy in simulated time, beside an oracle and exact LRU
#[derive(clap::Args)]
pub struct PolicyCommand {
    #[command(subcommand)]
    scenario: Scenario,
    /// The stall objective, in percent
    #[arg(long, global = true, value_name = "PERCENT", default_value_t = 2.0)]
    max_stall: f64,
    /// What the guest loses in a fault on a staged page. A refault costs 40 µs more
    #[arg(long, global = true, value_name = "DURATION", default_value = "100us", value_parser = humantime::parse_duration)]
    probe_cost: Duration,
    /// The client's estimate of a fault's cost, divided by the true one
    #[arg(long, global = true, value_name = "FACTOR", default_value_t = 1.0)]
    estimate_factor: f64,
    /// The size of the sample that represents a larger guest
    #[arg(long, global = true, value_name = "COUNT", default_value_t = 64, value_parser = clap::value_parser!(u32).range(2..=32_768))]
    sample_chunks: u32,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// A synthetic day of 12 guests of 64 MiB to 16 GiB per seed, against the oracle's evicted pages
    Day(DayArguments),
    /// The accesses of real guests, from `tools/running-guests/run.py --record-accesses`
    ///
    /// A trace is the line `coldpool-trace 1 pages=COUNT step_ms=MS`, and then a bitmap for each step. Bit `N % 8` of
    /// byte `N / 8` is set if page N was accessed. The first half hour is not measured. If the dump `guest.ram` lies
    /// beside a trace, its row also has the share of that RAM that the oracle saves.
    Trace {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// The accesses per second to assume for a page that is accessed in every step
        #[arg(long, value_name = "RATE", default_value_t = 2.0)]
        hot_rate: f64,
    },
    /// Access patterns under a memory limit, against the faults of exact LRU
    Shortage {
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
}

#[derive(clap::Args)]
struct DayArguments {
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    /// Multiplies the accesses of hosts that would be 60% cold at the peak
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    traffic_factor: f64,
    /// Time of day at which the measurement starts. The peak is at 14h
    #[arg(long, value_name = "DURATION", default_value = "0h", value_parser = parse_tick_count)]
    start: u32,
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_tick_count)]
    length: u32,
    /// Traffic before --start that is not measured
    #[arg(long, value_name = "DURATION", default_value = "4h", value_parser = parse_tick_count)]
    warm_up: u32,
    /// Print a row for each guest too
    #[arg(long)]
    guests: bool,
}

fn parse_tick_count(text: &str) -> Result<u32> {
    let duration = humantime::parse_duration(text)?;
    ensure!(duration <= Duration::from_hours(28 * 24), "{text} exceeds 28 days");
    Ok(u32::try_from(duration.as_nanos() / Duration::from_secs_f64(TICK_SECONDS).as_nanos())?)
}

impl PolicyCommand {
    pub fn execute(&self) -> Result<()> {
        ensure!(
            self.max_stall > 0.0 && self.max_stall <= 100.0,
            "--max-stall must be above 0 and at most 100"
        );
        ensure!(
            self.estimate_factor > 0.0 && self.estimate_factor < 1e3,
            "--estimate-factor must be above 0 and below 1000"
        );
        match &self.scenario {
            Scenario::Day(arguments) => self.run_days(arguments)?,
            Scenario::Trace { paths, hot_rate } => self.run_traces(paths, *hot_rate)?,
            Scenario::Shortage { seed } => self.run_shortages(*seed),
        }
        Ok(())
    }

    fn create_settings(&self, vcpu_count: f64, has_huge_pages: bool) -> VmSettings {
        let max_stall = Some(self.max_stall / 100.0);
        VmSettings {
            objective: Objective { idle_threshold: DEFAULT_IDLE_THRESHOLD, max_stall, vcpu_count },
            has_huge_pages,
            probe_cost: self.probe_cost,
            estimate_factor: self.estimate_factor,
        }
    }

    fn run_days(&self, arguments: &DayArguments) -> Result<()> {
        let DayArguments { ref seeds, traffic_factor, start, length, warm_up, guests: prints_guests } =
            *arguments;
        ensure!(length > 0, "--length is shorter than {TICK_SECONDS} s");
        let page_counts = GUEST_MIB.map(|mib| mib * (PAGES_PER_GIB / 1024));
        let models =
            seeds.iter().flat_map(|seed| HostLayout::new(*seed, page_counts.into()).generate_guests());
        let run_guest = |model: GuestModel| {
            let model = GuestModel { peak_rate: model.peak_rate * traffic_factor, ..model };
            let sample = model.take_sample(self.sample_chunks * 512);
            let settings =
                self.create_settings(f64::from(sample.vcpu_count) / sample.scale, sample.has_huge_pages);
            let steps = generate_steps(&sample, start + warm_up.next_multiple_of(TICKS_PER_DAY) - warm_up);
            let steps = steps.take((warm_up + length) as usize);
            let result = simulate_day(sample.page_count as usize, settings, steps, warm_up as usize);
            (model, sample.scale, result)
        };
        let guests: Vec<_> = models.collect::<Vec<_>>().into_par_iter().map(run_guest).collect();
        print_day_header();
        for (model, _, result) in guests.iter().filter(|_| prints_guests) {
            print_day_row(&describe_guest(model), result);
        }
        let print_group = |name: &str, is_member: &dyn Fn(usize, &GuestModel) -> bool| {
            let members = guests.iter().enumerate().filter(|(index, (model, ..))| is_member(*index, model));
            print_day_row(name, &add_results(members.map(|(_, (_, scale, result))| (*scale, result))));
        };
        for (host_index, seed) in seeds.iter().enumerate() {
            print_group(&format!("Seed {seed}"), &|index, _| index / GUEST_MIB.len() == host_index);
        }
        print_group("Guests of 4 GiB or more", &|_, model| model.page_count >= 4 * PAGES_PER_GIB);
        print_group("Smaller guests", &|_, model| model.page_count < 4 * PAGES_PER_GIB);
        print_group("All guests", &|_, _| true);
        Ok(())
    }

    fn run_traces(&self, paths: &[PathBuf], hot_rate: f64) -> Result<()> {
        print_day_header();
        for path in paths {
            let trace = RecordedTrace::read(path)?;
            let is_long_enough = trace.generate_steps(hot_rate).nth(TRACE_WARM_UP_TICKS).is_some();
            ensure!(is_long_enough, "{} ends within the half hour that is not measured", path.display());
            let (settings, steps) = (self.create_settings(1.0, true), trace.generate_steps(hot_rate));
            let result = simulate_day(trace.page_count, settings, steps, TRACE_WARM_UP_TICKS);
            let oracle_count =
                result.oracle_evicted_counts.iter().sum::<f64>() / result.evicted_counts.len() as f64;
            let (mib, percent) = (trace.page_count / 256, 100.0 * oracle_count / trace.page_count as f64);
            let mut name = format!("{}: {mib} MiB, {percent:.0}% cold", path.display());
            if let Some(ram_path) = Some(path.with_file_name("guest.ram")).filter(|path| path.exists()) {
                let savings = trace.compute_oracle_savings(&ram_path)?.into_iter().skip(TRACE_WARM_UP_TICKS);
                let saved_mib = SavingSummary::from_samples(savings).mean / f64::from(1 << 20);
                name += &format!(", the oracle saves {:.0}%", 100.0 * saved_mib / mib as f64);
            }
            print_day_row(&name, &result);
        }
        Ok(())
    }

    fn run_shortages(&self, seed: u64) {
        let page_count = self.sample_chunks as usize * 512;
        let run_pattern = |pattern| {
            simulate_shortage(page_count, self.create_settings(1.0, true), pattern, 200 * page_count, seed)
        };
        let results: Vec<_> = PATTERNS.into_par_iter().map(run_pattern).collect();
        println!(
            "| Pattern | Probe faults, % of accesses | Refaults | Both | Exact LRU |\n|---|--:|--:|--:|--:|"
        );
        for (pattern, shares) in PATTERNS.iter().zip(results) {
            let [probes, refaults, lru] =
                [shares.probes, shares.refaults, shares.lru].map(|share| 100.0 * share);
            println!("| {pattern:?} | {probes:.2} | {refaults:.2} | {:.2} | {lru:.2} |", probes + refaults);
        }
    }
}

fn describe_guest(model: &GuestModel) -> String {
    format!(
        "{} MiB, {} vCPUs, {}, {:.0}/s, Zipf {}, runs of {}, drift {}, {} jobs",
        model.page_count / 256,
        model.vcpu_count,
        if model.has_huge_pages { "huge" } else { "4 KiB" },
        model.peak_rate,
        model.zipf_exponent,
        model.run_pages,
        model.drift_per_hour,
        model.jobs.len()
    )
}

/// Adds the guests that samples of the given scales represent. The worst window is that of the worst guest.
fn add_results<'a>(results: impl Iterator<Item = (f64, &'a DayResult)>) -> DayResult {
    let add_series = |sums: &mut Vec<f64>, values: &[f64], scale: f64| {
        sums.resize(values.len(), 0.0);
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += scale * value);
    };
    let (mut total, mut guest_count) = (DayResult::default(), 0.0);
    for (scale, result) in results {
        add_series(&mut total.evicted_counts, &result.evicted_counts, scale);
        add_series(&mut total.oracle_evicted_counts, &result.oracle_evicted_counts, scale);
        add_series(&mut total.bound_counts, &result.bound_counts, scale);
        total.worst_stall_ratio = total.worst_stall_ratio.max(result.worst_stall_ratio);
        total.working_set_ratio += result.working_set_ratio;
        total.vcpu_seconds += scale * result.vcpu_seconds;
        total.counters.add_scaled(&result.counters, scale);
        guest_count += 1.0;
    }
    DayResult { working_set_ratio: total.working_set_ratio / guest_count, ..total }
}

fn print_day_header() {
    println!(
        "| Guests | Evicted, of the oracle's: at the peak | Mean | Stall, %: probes | Refaults | TLB \
         | Worst 30 thresholds, of the objective | Working set, of the oracle's | Per vCPU-second: evictions | Moves | Visits | Bound at the peak |\n\
         |---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|"
    );
}

fn print_day_row(name: &str, result: &DayResult) {
    let (saving, counters) = (result.compare_with_oracle(&result.evicted_counts), &result.counters);
    let [probes, refaults, tlb] = [counters.probe_seconds, counters.refault_seconds, counters.tlb_seconds]
        .map(|seconds| 100.0 * seconds / result.vcpu_seconds);
    let [evictions, moves, visits] = [counters.eviction_count, counters.move_count, counters.visit_count]
        .map(|count| count / result.vcpu_seconds);
    println!(
        "| {name} | {:.3} | {:.3} | {probes:.2} | {refaults:.2} | {tlb:.2} | {:.2} | {:.2} | {evictions:.0} | {moves:.0} | {visits:.1} | {:.3} |",
        saving.at_peak,
        saving.mean,
        result.worst_stall_ratio,
        result.working_set_ratio,
        result.compare_with_oracle(&result.bound_counts).at_peak
    );
}
