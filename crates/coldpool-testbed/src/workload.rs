//! Guest threads that access memory in a pattern, at an open-loop rate or as fast as they can.

use std::hint::black_box;
use std::iter::Sum;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use coldpool_segment::PAGE_SIZE;
use procfs::process::{MemoryPageFlags, PageInfo, Process};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

use crate::{Guest, LatencyDistribution, PageClass, PageLayout, ReadOrder, VmError};

/// Multiplying by a prime above any page count permutes the page indexes.
const SCATTER_PRIME: u64 = 2_654_435_761;
/// Lets the workloads of VMs that were started later end first.
const DEFERRED_CHECK_DELAY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum AccessPattern {
    /// Each thread loops over its own contiguous part of the pages.
    Sequential,
    Uniform,
    /// Zipf ranks, scattered over the pages.
    Zipf {
        exponent: f64,
    },
    /// Each non-zero page that is not in RAM at the start, once, in random order, so that every access
    /// needs a restore. The workload ends early when these pages run out.
    AbsentPages,
    /// The hot pages of a layout in one order, repeated, so that none is skipped by chance.
    HotPages(PageLayout, ReadOrder),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Workload {
    pub pages: Range<usize>,
    pub pattern: AccessPattern,
    /// Poisson arrivals over all threads, whether or not earlier accesses have finished. `None`: no pauses.
    pub rate_per_second: Option<f64>,
    /// Random numbers that a thread computes before each access, as work that touches no guest memory.
    pub compute_step_count: u32,
    pub write_fraction: f64,
    pub discard_fraction: f64,
    pub write_class: PageClass,
    pub thread_count: usize,
    /// With a rate, when the arrivals begin. VMs that share it do not measure each other's preparation.
    pub start_time: Option<SystemTime>,
    /// `None` runs until the workload is stopped.
    pub duration: Option<Duration>,
    /// Each thread ends after this many accesses, which makes a workload reproducible.
    pub max_access_count: Option<usize>,
    /// Hash each page that is read, and check the hashes at the end. The scheduler delays a thread in proportion
    /// to its CPU time, so loads whose latencies are compared must not differ in the cost of their checks.
    pub has_deferred_checks: bool,
    pub seed: u64,
}

impl Workload {
    /// One thread that only reads, as fast as it can, until it is stopped.
    pub fn new(pages: Range<usize>, pattern: AccessPattern) -> Self {
        Self {
            pages,
            pattern,
            rate_per_second: None,
            compute_step_count: 0,
            write_fraction: 0.0,
            discard_fraction: 0.0,
            write_class: PageClass::Private,
            thread_count: 1,
            start_time: None,
            duration: None,

            max_access_count: None,
            has_deferred_checks: false,
            seed: 0,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkloadReport {
    pub read_count: u64,
    pub write_count: u64,
    pub discard_count: u64,
    /// Run time of the slowest thread.
    pub elapsed: Duration,
    /// From the start of a page access to its end, in the faulting thread.
    pub access_latency: LatencyDistribution,
    /// From the scheduled arrival to the end of the access. Empty without a rate.
    pub arrival_latency: LatencyDistribution,
}

impl Sum for WorkloadReport {
    fn sum<I: Iterator<Item = Self>>(reports: I) -> Self {
        reports.fold(Self::default(), |mut total, report| {
            total.read_count += report.read_count;
            total.write_count += report.write_count;
            total.discard_count += report.discard_count;
            total.elapsed = total.elapsed.max(report.elapsed);
            total.access_latency.merge(&report.access_latency);
            total.arrival_latency.merge(&report.arrival_latency);
            total
        })
    }
}

#[derive(Default)]
struct ThreadControl {
    access_count: AtomicU64,
    is_stopping: AtomicBool,
}

/// One running thread of a workload.
pub(crate) struct WorkloadThread {
    handle: JoinHandle<Result<WorkloadReport, VmError>>,
    control: Arc<ThreadControl>,
    is_bounded: bool,
}

impl WorkloadThread {
    pub fn spawn_all(guest: &'static Guest, workload: &Workload) -> Result<Vec<Self>, VmError> {
        let mut seed_generator = SmallRng::seed_from_u64(workload.seed);
        let mut absent_pages = match workload.pattern {
            AccessPattern::AbsentPages => find_absent_pages(guest, workload.pages.clone())?,
            _ => Vec::new(),
        };
        absent_pages.shuffle(&mut seed_generator);
        let spawn_thread = |thread_index| {
            let generator = SmallRng::from_rng(&mut seed_generator);
            let page_generator = SmallRng::from_rng(&mut seed_generator);
            let page_indexes = choose_pages(workload, thread_index, &absent_pages, page_generator)?;
            let control = Arc::new(ThreadControl::default());
            let (thread_workload, thread_control) = (workload.clone(), control.clone());
            let handle = thread::Builder::new().name("guest".into()).spawn(move || {
                run_thread(guest, &thread_workload, page_indexes, generator, &thread_control)
            })?;
            Ok(Self {
                handle,
                control,
                is_bounded: workload.duration.is_some() || workload.max_access_count.is_some(),
            })
        };
        (0..workload.thread_count).map(spawn_thread).collect()
    }

    pub fn get_access_count(&self) -> u64 {
        self.control.access_count.load(Ordering::Relaxed)
    }

    /// Waits for the threads that have a duration or an access limit, then stops the others.
    pub fn finish_all(threads: Vec<Self>) -> Result<WorkloadReport, VmError> {
        let join_thread = |thread: Self| thread.handle.join().expect("a panic aborts the process");
        let (timed_threads, other_threads): (Vec<_>, Vec<_>) =
            threads.into_iter().partition(|thread| thread.is_bounded);
        let mut reports: Vec<_> = timed_threads.into_iter().map(join_thread).collect();
        for thread in &other_threads {
            thread.control.is_stopping.store(true, Ordering::Relaxed);
            thread.handle.thread().unpark();
        }
        reports.extend(other_threads.into_iter().map(join_thread));
        reports.into_iter().sum()
    }
}

/// Returns part `part_index` of `part_count` nearly equal, contiguous parts of `range`.
pub(crate) fn split_range(range: &Range<usize>, part_index: usize, part_count: usize) -> Range<usize> {
    let get_boundary = |index| range.start + range.len() * index / part_count;
    get_boundary(part_index)..get_boundary(part_index + 1)
}

pub fn is_present(entry: &PageInfo) -> bool {
    matches!(entry, PageInfo::MemoryPage(flags) if flags.contains(MemoryPageFlags::PRESENT))
}

pub(crate) fn find_absent_pages(guest: &Guest, pages: Range<usize>) -> Result<Vec<usize>, VmError> {
    let addresses = guest.memory.get_addresses(pages.clone());
    let entries = Process::myself()
        .and_then(|process| {
            process.pagemap()?.get_range_info(addresses.start / PAGE_SIZE..addresses.end / PAGE_SIZE)
        })
        .map_err(VmError::from_message)?;
    Ok(pages
        .zip(entries.iter().map(is_present))
        .filter(|(index, is_present)| !is_present && guest.get_state(*index).class != Some(PageClass::Zero))
        .map(|(index, _)| index)
        .collect())
}

fn choose_pages(
    workload: &Workload,
    thread_index: usize,
    absent_pages: &[usize],
    mut generator: SmallRng,
) -> Result<Box<dyn Iterator<Item = usize> + Send>, VmError> {
    let pages = workload.pages.clone();
    Ok(match workload.pattern {
        AccessPattern::Sequential => {
            Box::new(split_range(&pages, thread_index, workload.thread_count).cycle())
        }
        AccessPattern::Uniform => {
            Box::new(std::iter::repeat_with(move || generator.random_range(pages.clone())))
        }
        AccessPattern::Zipf { exponent } => {
            let zipf = Zipf::new(pages.len() as f64, exponent).map_err(VmError::from_message)?;
            #[expect(clippy::cast_possible_truncation, reason = "ranks are integers up to the page count")]
            Box::new(
                generator.sample_iter(zipf).map(move |rank| {
                    pages.start + (rank as u64 * SCATTER_PRIME % pages.len() as u64) as usize
                }),
            )
        }
        AccessPattern::HotPages(layout, order) => {
            let part = split_range(&pages, thread_index, workload.thread_count);
            let mut hot_pages: Vec<_> = part.filter(|index| layout.is_hot(*index)).collect();
            if order == ReadOrder::Random {
                hot_pages.shuffle(&mut generator);
            }
            Box::new(hot_pages.into_iter().cycle())
        }
        AccessPattern::AbsentPages => {
            let part = split_range(&(0..absent_pages.len()), thread_index, workload.thread_count);
            Box::new(Vec::from(&absent_pages[part]).into_iter())
        }
    })
}

fn run_thread(
    guest: &Guest,
    workload: &Workload,
    page_indexes: impl Iterator<Item = usize>,
    mut generator: SmallRng,
    control: &ThreadControl,
) -> Result<WorkloadReport, VmError> {
    // The default slack would add 50 µs to every latency that is measured from the scheduled arrival.
    rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN)).map_err(std::io::Error::from)?;
    let mean_interval = workload.rate_per_second.map(|rate| workload.thread_count as f64 / rate);
    let is_stopping = || control.is_stopping.load(Ordering::Relaxed);
    let mut report = WorkloadReport::default();
    let start_delay = workload.start_time.and_then(|time| time.duration_since(SystemTime::now()).ok());
    let start = Instant::now() + start_delay.unwrap_or_default();

    let (mut arrival, mut digests) = (start, Vec::new());
    for page_index in page_indexes.take(workload.max_access_count.unwrap_or(usize::MAX)) {
        arrival = mean_interval.map_or_else(Instant::now, |mean| {
            arrival + Duration::from_secs_f64(mean * generator.sample::<f64, _>(Exp1))
        });
        if workload.duration.is_some_and(|duration| arrival - start >= duration) {
            break;
        }
        while let Some(delay) = mean_interval.and_then(|_| arrival.checked_duration_since(Instant::now()))
            && !is_stopping()
        {
            thread::park_timeout(delay);
        }
        if is_stopping() {
            break;
        }
        for _ in 0..workload.compute_step_count {
            black_box(generator.random::<u64>());
        }
        let choice: f64 = generator.random();
        let interval = if choice < workload.write_fraction + workload.discard_fraction {
            let access_start = Instant::now();
            if choice < workload.write_fraction {
                guest.write_page(page_index, workload.write_class)?;
                report.write_count += 1;
            } else {
                guest.discard_pages(page_index..page_index + 1)?;
                report.discard_count += 1;
            }
            access_start..Instant::now()
        } else if workload.has_deferred_checks {
            report.read_count += 1;
            let (digest, interval) = guest.digest_page_timed(page_index);
            digests.push(digest);
            interval
        } else {
            report.read_count += 1;
            guest.verify_page_timed(page_index)?.1
        };
        report.access_latency.record(interval.end - interval.start);
        if mean_interval.is_some() {
            report.arrival_latency.record(interval.end - arrival);
        }
        control.access_count.fetch_add(1, Ordering::Relaxed);
    }
    report.elapsed = start.elapsed();
    if !digests.is_empty() {
        thread::sleep(DEFERRED_CHECK_DELAY);
    }
    digests.iter().try_for_each(|digest| guest.check_digest(digest)).map(|()| report)
}
