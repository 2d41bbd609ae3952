//! A guest with known hot and cold pages under idle tracking, and which of them the kernel still holds.

use std::time::Duration;

use anyhow::{Result, ensure};
use coldpool_protocol::ClientStatistics;
use coldpool_testbed::is_present;
pub use coldpool_testbed::{PageLayout, ReadOrder};
use procfs::process::{Process, VmFlags};

use crate::{
    AccessPattern, Command, ContentMix, ContentSource, Launcher, PAGE_SIZE, PageClass, ServiceSpec,
    SyntheticContent, Testbed, VmHandle, VmSpec, Workload, WorkloadReport,
};

/// How fast a guest reads its hot pages.
#[derive(Clone, Copy, Debug)]
pub enum ReadPace {
    /// Each page once per interval; the thread sleeps between reads.
    OncePer(Duration),
    /// Without pauses; see [`Workload::compute_step_count`].
    Busy { compute_step_count: u32 },
}

/// The state of a [`TrackedGuest`] at one moment.
#[derive(Clone, Debug)]
pub struct IdleSample {
    /// Share of the cold pages that are not in RAM.
    pub evicted_cold_percent: f64,
    /// Share of the hot pages that are not in RAM. An evicted hot page returns soon, and then shows only
    /// in the refault count.
    pub evicted_hot_percent: f64,
    /// Guest memory in huge pages, staged or not.
    pub huge_page_bytes: u64,
    pub statistics: ClientStatistics,
}

/// One VM, full of unique compressible pages, with a service of its own.
pub struct TrackedGuest {
    pub testbed: Testbed,
    /// Applies to the next call of [`Self::read_hot_pages`].
    pub read_order: ReadOrder,
    /// The pages that a sample counts as hot.
    pub layout: PageLayout,
    max_read_delay: Duration,
}

impl TrackedGuest {
    /// Starts a guest without a workload and without an idle threshold.
    pub fn start(launcher: &Launcher, size_bytes: usize, uses_huge_pages: bool) -> Result<Self> {
        let content =
            SyntheticContent { mix: ContentMix::only(PageClass::Private), ..SyntheticContent::new(1) };
        let spec = VmSpec::new("guest", size_bytes, ContentSource::Synthetic(content));
        let specs = vec![VmSpec { uses_huge_pages, ..spec }];
        let service_spec = ServiceSpec::new(Testbed::compute_unconstrained_budget(&specs), &["tenant"]);
        let mut testbed = Testbed::start(launcher, service_spec, specs)?;
        testbed.fleet.fill_all()?;
        testbed.attach_all()?;
        Ok(Self {
            testbed,
            read_order: ReadOrder::Random,
            layout: PageLayout::ALL_COLD,
            max_read_delay: Duration::ZERO,
        })
    }

    pub fn get_vm(&mut self) -> &mut VmHandle {
        &mut self.testbed.fleet[0]
    }

    pub fn set_threshold(&mut self, threshold: Option<Duration>) -> Result<()> {
        self.get_vm().execute(&Command::SetIdleThreshold(threshold))
    }

    /// Replaces the workload by one thread that reads the hot pages of `layout`.
    pub fn read_hot_pages(&mut self, layout: PageLayout, pace: ReadPace) -> Result<()> {
        self.stop_workload()?;
        self.layout = layout;
        let pages = self.get_vm().get_all_pages();
        let hot_count = pages.clone().filter(|index| layout.is_hot(*index)).count();
        let mut workload = Workload::new(pages, AccessPattern::HotPages(layout, self.read_order));
        match pace {
            ReadPace::OncePer(interval) => {
                workload.rate_per_second = Some(hot_count as f64 / interval.as_secs_f64());
            }
            ReadPace::Busy { compute_step_count } => workload.compute_step_count = compute_step_count,
        }
        self.get_vm().execute(&Command::StartWorkload(workload))
    }

    fn stop_workload(&mut self) -> Result<()> {
        let report: WorkloadReport = self.get_vm().execute(&Command::FinishWorkloads)?;
        self.max_read_delay = self.max_read_delay.max(report.arrival_latency.get_maximum());
        Ok(())
    }

    /// Stops the workload and checks every page. Returns how far a paced read fell behind its schedule at most.
    pub fn finish(mut self) -> Result<Duration> {
        self.stop_workload()?;
        self.get_vm().verify_all().map(|_| self.max_read_delay)
    }

    /// A page is in RAM if the kernel maps it in the region or at the same offset of the staging area.
    /// These are the process's two mappings under a userfaultfd.
    pub fn take_sample(&mut self) -> Result<IdleSample> {
        let page_count = self.get_vm().get_page_count();
        let process = Process::new(self.get_vm().get_pid().cast_signed())?;
        let mut mappings = process.smaps()?.0;
        mappings.retain(|mapping| mapping.extension.vm_flags.contains(VmFlags::UM));
        ensure!(mappings.len() == 2, "expected a region and a staging area, found {mappings:?}");
        let mut pagemap = process.pagemap()?;
        let mut is_in_ram = vec![false; page_count];
        // The second pass sees a page that moved between the two mappings during the first.
        for mapping in mappings.iter().chain(&mappings) {
            let first_page = usize::try_from(mapping.address.0)? / PAGE_SIZE;
            let entries = pagemap.get_range_info(first_page..first_page + page_count)?;
            for (is_in_ram, entry) in is_in_ram.iter_mut().zip(entries) {
                *is_in_ram |= is_present(&entry);
            }
        }
        let layout = self.layout;
        let compute_evicted_percent = |is_hot: bool| {
            let pages = (0..page_count).filter(|index| layout.is_hot(*index) == is_hot);
            let evicted_count = pages.clone().filter(|index| !is_in_ram[*index]).count();
            100.0 * evicted_count as f64 / pages.count().max(1) as f64
        };
        Ok(IdleSample {
            evicted_cold_percent: compute_evicted_percent(false),
            evicted_hot_percent: compute_evicted_percent(true),
            huge_page_bytes: mappings.iter().filter_map(|map| map.extension.map.get("AnonHugePages")).sum(),
            statistics: self.get_vm().execute(&Command::GetStatistics)?,
        })
    }
}
