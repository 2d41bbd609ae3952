//! `coldpool-sim idle`: measures what idle tracking finds and what it costs.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use coldpool_operator::OperatorRequest;
use coldpool_protocol::EvictionMode;
use coldpool_sim::idle::{PageLayout, ReadOrder, ReadPace, TrackedGuest};
use coldpool_sim::{Command, Launcher, get_cpu_time};
use procfs::process::{Process, Task};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

const CORE_EXCHANGE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Layout {
    /// 60% cold, in whole huge pages
    Aligned,
    /// 60% cold, in runs of exactly 2 MiB at every alignment
    Unaligned,
    /// 60% cold, page by page at random
    Scattered,
    AllHot,
    /// An idle guest
    AllCold,
}

impl From<Layout> for PageLayout {
    fn from(layout: Layout) -> Self {
        match layout {
            Layout::Aligned => Self::ALIGNED,
            Layout::Unaligned => Self::UNALIGNED,
            Layout::Scattered => Self::SCATTERED,
            Layout::AllHot => Self::ALL_HOT,
            Layout::AllCold => Self::ALL_COLD,
        }
    }
}

/// Measures what idle tracking finds and what it costs
#[derive(clap::Args)]
pub struct Arguments {
    layout: Layout,
    #[arg(long, value_name = "MIB", default_value_t = 2560, value_parser = clap::value_parser!(u32).range(1..))]
    size_mib: u32,
    #[arg(long)]
    huge_pages: bool,
    /// The order in which the guest reads its hot pages
    #[arg(long, value_enum, default_value_t = ReadOrder::Random)]
    order: ReadOrder,
    #[arg(long, value_name = "DURATION", default_value = "120s", value_parser = humantime::parse_duration)]
    threshold: Duration,
    /// Length of the run, in thresholds
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    periods: u32,
    /// Read all memory during the first thresholds, before the layout applies
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    all_hot_for: Option<u32>,
    /// Replace the hot pages by cold ones after this many thresholds
    #[arg(long, value_name = "COUNT")]
    move_after: Option<u32>,
    /// Read all memory whenever this many thresholds have passed
    #[arg(long, value_name = "COUNT")]
    scan_every: Option<u32>,
    /// Only probe, and evict nothing
    #[arg(long)]
    observe: bool,
    /// Read without pauses, and compare the throughput with that of an untracked guest
    #[arg(long, conflicts_with_all = ["all_hot_for", "move_after", "scan_every"])]
    throughput: bool,
    /// Repetitions of the throughput measurement
    #[arg(long, value_name = "COUNT", default_value_t = 3, requires = "throughput")]
    runs: u32,
    /// Compute this many random numbers before each read of the throughput measurement
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "throughput")]
    compute_steps: u32,
}

pub fn execute(arguments: &Arguments) -> Result<()> {
    if arguments.throughput { measure_throughput(arguments) } else { measure_detection(arguments) }
}

fn start_guest(arguments: &Arguments) -> Result<TrackedGuest> {
    let size_bytes = (arguments.size_mib as usize) << 20;
    let mut guest = TrackedGuest::start(&Launcher::find_sibling()?, size_bytes, arguments.huge_pages)?;
    guest.read_order = arguments.order;
    if arguments.observe {
        guest.testbed.service.send_request(&OperatorRequest::SetEvictionMode(Some(EvictionMode::Observe)))?;
    }
    Ok(guest)
}

fn measure_detection(arguments: &Arguments) -> Result<()> {
    let (layout, threshold) = (PageLayout::from(arguments.layout), arguments.threshold);
    let pace = ReadPace::OncePer(threshold / 8);
    let mut guest = start_guest(arguments)?;
    guest.read_hot_pages(if arguments.all_hot_for.is_some() { PageLayout::ALL_HOT } else { layout }, pace)?;
    println!("period  cold evicted %  hot evicted %  probe faults  refaults  huge MiB  VM CPU %");
    let pids = [guest.get_vm().get_pid()];
    let mut cpu_time = get_cpu_time(&pids)?;
    guest.set_threshold(Some(threshold))?;
    let start = Instant::now();
    for period in 1..=arguments.periods {
        thread::sleep((start + threshold * period).saturating_duration_since(Instant::now()));
        let sample = guest.take_sample()?;
        let previous_cpu_time = std::mem::replace(&mut cpu_time, get_cpu_time(&pids)?);
        println!(
            "{period:6}  {:14.2}  {:13.2}  {:12}  {:8}  {:8}  {:8.3}",
            sample.evicted_cold_percent,
            sample.evicted_hot_percent,
            sample.statistics.probe_fault_count,
            sample.statistics.refault_count,
            sample.huge_page_bytes >> 20,
            100.0 * (cpu_time - previous_cpu_time).div_duration_f64(threshold),
        );
        if arguments.all_hot_for == Some(period) {
            guest.read_hot_pages(layout, pace)?;
        }
        if arguments.move_after == Some(period) {
            guest.read_hot_pages(layout.move_hot_pages(), pace)?;
        }
        if arguments.scan_every.is_some_and(|interval| period.is_multiple_of(interval)) {
            guest.get_vm().verify_all()?;
        }
    }
    guest.finish().map(drop)
}

/// A guest whose one workload thread reads without pauses.
struct BusyGuest {
    guest: TrackedGuest,
    task: Task,
}

struct Counters {
    access_count: u64,
    /// Time of the workload thread on a CPU or in a run queue. Otherwise it was blocked, that is, in a fault.
    runnable_time: Duration,
    /// CPU time of the process's other threads, which are the client's.
    client_cpu_time: Duration,
}

impl BusyGuest {
    fn start(arguments: &Arguments) -> Result<Self> {
        let mut guest = start_guest(arguments)?;
        guest.read_hot_pages(
            arguments.layout.into(),
            ReadPace::Busy { compute_step_count: arguments.compute_steps },
        )?;
        // A new thread needs a moment to set its name.
        thread::sleep(Duration::from_secs(1));
        let mut tasks = Process::new(guest.get_vm().get_pid().cast_signed())?.tasks()?.flatten();
        let task = tasks.find(|task| task.stat().is_ok_and(|stat| stat.comm == "guest"));
        Ok(Self { guest, task: task.context("the layout has no hot page, so no guest thread runs")? })
    }

    fn read_access_count(&mut self) -> Result<u64> {
        self.guest.get_vm().execute(&Command::GetAccessCount)
    }

    fn read_counters(&mut self) -> Result<Counters> {
        let statistics = self.task.schedstat()?;
        let process_cpu_time = get_cpu_time(&[self.guest.get_vm().get_pid()])?;
        Ok(Counters {
            access_count: self.read_access_count()?,
            runnable_time: Duration::from_nanos(statistics.sum_exec_runtime + statistics.run_delay),
            client_cpu_time: process_cpu_time
                .saturating_sub(Duration::from_nanos(statistics.sum_exec_runtime)),
        })
    }
}

struct Throughput {
    pages_per_second: f64,
    /// In the slowest interval between two exchanges of the cores.
    min_pages_per_second: f64,
    blocked_percent: f64,
    client_cpu_percent: f64,
}

/// Runs both guests at the same time and exchanges their cores, so that other load affects them alike.
fn run_pair(guests: &mut [BusyGuest; 2], duration: Duration) -> Result<[Throughput; 2]> {
    let affinity = sched_getaffinity(None)?;
    let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|cpu| affinity.is_set(*cpu)).collect();
    ensure!(cpus.len() >= 3, "--throughput needs three cores, but only {cpus:?} are allowed");
    let start_counters = [guests[0].read_counters()?, guests[1].read_counters()?];
    let start = Instant::now();
    let mut samples = start_counters.each_ref().map(|counters| (start, counters.access_count));
    let mut min_rates = [f64::INFINITY; 2];
    while start.elapsed() < duration {
        cpus.swap(0, 1);
        for (guest, cpu) in guests.iter().zip(&cpus) {
            let mut cpu_set = CpuSet::new();
            cpu_set.set(*cpu);
            sched_setaffinity(Pid::from_raw(guest.task.tid), &cpu_set)?;
        }
        thread::sleep(CORE_EXCHANGE_INTERVAL);
        for ((guest, sample), min_rate) in guests.iter_mut().zip(&mut samples).zip(&mut min_rates) {
            let access_count = guest.read_access_count()?;
            let (last_time, last_count) = std::mem::replace(sample, (Instant::now(), access_count));
            *min_rate = min_rate.min((access_count - last_count) as f64 / last_time.elapsed().as_secs_f64());
        }
    }
    let end_counters = [guests[0].read_counters()?, guests[1].read_counters()?];
    let elapsed = start.elapsed();
    Ok([0, 1].map(|index| {
        let (start, end) = (&start_counters[index], &end_counters[index]);
        Throughput {
            pages_per_second: (end.access_count - start.access_count) as f64 / elapsed.as_secs_f64(),
            min_pages_per_second: min_rates[index],
            blocked_percent: 100.0
                * (1.0 - (end.runnable_time - start.runnable_time).div_duration_f64(elapsed)),
            client_cpu_percent: 100.0
                * end.client_cpu_time.saturating_sub(start.client_cpu_time).div_duration_f64(elapsed),
        }
    }))
}

/// Each run has two new guests. Both run untracked for three thresholds, which gives their difference in
/// speed. Then one is tracked, and the loss is the change of that difference.
fn measure_throughput(arguments: &Arguments) -> Result<()> {
    println!(
        "run  untracked ratio  pages/s  control  loss %  blocked %  slowest pages/s  control  client CPU %  \
         probe faults  cold evicted %"
    );
    for run in 1..=arguments.runs {
        let mut guests = [BusyGuest::start(arguments)?, BusyGuest::start(arguments)?];
        let [untracked, control] = run_pair(&mut guests, arguments.threshold * 3)?;
        let untracked_ratio = untracked.pages_per_second / control.pages_per_second;
        guests[0].guest.set_threshold(Some(arguments.threshold))?;
        let [tracked, control] = run_pair(&mut guests, arguments.threshold * arguments.periods)?;
        let sample = guests[0].guest.take_sample()?;
        println!(
            "{run:3}  {untracked_ratio:15.4}  {:7.0}  {:7.0}  {:6.2}  {:9.2}  {:15.0}  {:7.0}  {:12.2}  {:12}  {:14.2}",
            tracked.pages_per_second,
            control.pages_per_second,
            100.0 * (1.0 - tracked.pages_per_second / control.pages_per_second / untracked_ratio),
            tracked.blocked_percent - control.blocked_percent,
            tracked.min_pages_per_second,
            control.min_pages_per_second,
            tracked.client_cpu_percent - control.client_cpu_percent,
            sample.statistics.probe_fault_count,
            sample.evicted_cold_percent,
        );
        guests.into_iter().try_for_each(|busy| busy.guest.finish().map(drop))?;
    }
    Ok(())
}
