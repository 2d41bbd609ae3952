//! Samples `/proc` in the background, and checks the budget (P5) and the separation of domains (P3).
//! Only a complete copy of one of the operator's bases may be held in two domains, and no VM may map it.
//!
//! A pass over the processes is not atomic: memory that moves from one VM to another during it can count
//! twice. So the budget is checked against what two consecutive passes both saw, process by process and
//! memfd by memfd. Resident set sizes are used because they need no page table walk, which would take
//! long and could count a page before and after `UFFDIO_MOVE`.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;

use crate::host_memory::{OpenMemfd, convert_size, list_memfds, visit_processes};
use crate::{PAGE_SIZE, ServiceProcess};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
/// Reading the mappings takes the `mmap_lock`, which the VM needs too.
const SAMPLES_PER_MAPPING_CHECK: u64 = 64;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct MemoryReport {
    pub budget_bytes: usize,
    /// The most that two consecutive passes both saw.
    pub peak_bytes: usize,
    /// The most that one pass saw.
    pub single_pass_peak_bytes: usize,
    /// Like `peak_bytes`, for the domain with a quota.
    pub quota_peak_bytes: usize,
    pub sample_count: u64,
    /// Segments that were seen in more than one VM.
    pub shared_segment_count: usize,
    /// Copies of bases that were seen in more than one VM.
    pub shared_base_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Allocation {
    /// Anonymous memory and page tables of a process.
    Process(u32),
    /// A memfd, by inode number.
    Memfd(u64),
}

#[derive(Clone, Copy)]
struct WatchedVm {
    domain_index: usize,
    /// What the process used before it had a client.
    baseline_bytes: usize,
    has_quota: bool,
    start_time: Option<u64>,
}

#[derive(Clone, Default)]
struct WatchedProcesses {
    service_pid: Option<u32>,
    service_start_time: Option<u64>,
    quota_bytes: usize,
    vms: HashMap<u32, WatchedVm>,
}

struct FirstHolder {
    pid: u32,
    domain_index: usize,
    is_shared: bool,
}

#[derive(Default)]
struct Sampler {
    previous_pass: HashMap<Allocation, usize>,
    first_holders: HashMap<u64, FirstHolder>,
    base_contents: Vec<Vec<u8>>,
    base_inodes: HashSet<u64>,
    report: MemoryReport,
    violation: Option<String>,
}

#[derive(Default)]
struct SharedState {
    processes: Mutex<WatchedProcesses>,
    sampler: Mutex<Sampler>,
}

/// Samples until it is dropped.
pub struct Monitor(Arc<SharedState>);

fn read_private_bytes(process: &procfs::process::Process) -> procfs::ProcResult<usize> {
    let status = process.status()?;
    Ok(convert_size((status.rssanon.unwrap_or(0) + status.vmpte.unwrap_or(0)) << 10))
}

/// In clock ticks since the boot. It tells a watched process from a later one with its pid.
/// Returns `None` if process `pid` has exited.
fn read_start_time(pid: u32) -> Result<Option<u64>> {
    let mut start_time = None;
    visit_processes(&[pid], |process| process.stat().map(|stat| start_time = Some(stat.starttime)))?;
    Ok(start_time)
}

impl Monitor {
    pub fn start(service: &ServiceProcess) -> Self {
        let monitor = Self(Arc::default());
        monitor.watch_service(service);
        let weak_state = Arc::downgrade(&monitor.0);
        thread::spawn(move || {
            while let Some(state) = weak_state.upgrade() {
                state.take_sample();
                thread::sleep(SAMPLE_INTERVAL);
            }
        });
        monitor
    }

    /// Follows the service's current process and budget. A changed budget starts a new report.
    pub fn watch_service(&self, service: &ServiceProcess) {
        self.set_service_process(service);
        let budget_bytes = service.spec.budget_bytes;
        let report = &mut self.0.sampler.lock().report;
        if report.budget_bytes != budget_bytes {
            *report = MemoryReport { budget_bytes, ..MemoryReport::default() };
        }
    }

    /// Follows the service's current process, and checks `budget_bytes` from now on within the same report.
    pub fn change_budget(&self, service: &ServiceProcess, budget_bytes: usize) {
        self.set_service_process(service);
        self.0.sampler.lock().report.budget_bytes = budget_bytes;
    }

    /// A service that cannot be measured fails the next report.
    fn set_service_process(&self, service: &ServiceProcess) {
        let pid = service.get_pid();
        let start_time = pid.map_or(Ok(None), read_start_time).unwrap_or_else(|error| {
            self.0.sampler.lock().violation.get_or_insert(format!("{error:#}"));
            None
        });
        let mut processes = self.0.processes.lock();
        (processes.service_pid, processes.service_start_time) = (pid, start_time);
    }

    /// Adds a watched VM to the one domain that has a quota.
    pub fn apply_quota(&self, pid: u32, quota_bytes: usize) {
        let mut processes = self.0.processes.lock();
        processes.quota_bytes = quota_bytes;
        processes.vms.get_mut(&pid).expect("the VM is watched").has_quota = true;
    }

    pub fn declare_bases(&self, contents: &[Vec<u8>]) {
        self.0.sampler.lock().base_contents = contents.to_vec();
    }

    /// Starts to count a VM that has no client yet.
    pub fn watch_vm(&self, pid: u32, domain_index: usize) -> Result<()> {
        let mut baseline_bytes = 0;
        visit_processes(&[pid], |process| read_private_bytes(process).map(|bytes| baseline_bytes = bytes))?;
        let vm =
            WatchedVm { domain_index, baseline_bytes, has_quota: false, start_time: read_start_time(pid)? };
        self.0.processes.lock().vms.insert(pid, vm);
        Ok(())
    }

    pub fn forget_vm(&self, pid: u32) {
        self.0.processes.lock().vms.remove(&pid);
    }

    /// Samples twice, so that the report covers the present, and returns the bytes in use.
    pub fn measure_bytes(&self) -> usize {
        self.0.take_sample();
        self.0.take_sample();
        self.0.sampler.lock().previous_pass.values().sum()
    }

    /// Fails if any sample so far violated a promise.
    pub fn get_report(&self) -> Result<MemoryReport> {
        let sampler = self.0.sampler.lock();
        sampler.violation.as_ref().map_or(Ok(sampler.report), |violation| Err(anyhow::anyhow!("{violation}")))
    }
}

impl SharedState {
    fn take_sample(&self) {
        let mut sampler = self.sampler.lock();
        let processes = self.processes.lock().clone();
        if let Err(error) = sampler.check_processes(&processes) {
            sampler.violation.get_or_insert(format!("{error:#}"));
        }
        // The sampling thread would otherwise take the lock again ahead of a waiter.
        parking_lot::MutexGuard::unlock_fair(sampler);
    }
}

impl Sampler {
    fn check_processes(&mut self, processes: &WatchedProcesses) -> Result<()> {
        let pids: Vec<u32> = processes.vms.keys().copied().chain(processes.service_pid).collect();
        let (mut pass, mut holdings, mut mapping_pid) = (HashMap::new(), Vec::new(), None);
        visit_processes(&pids, |process| {
            let pid = process.pid.cast_unsigned();
            let start_time = Some(process.stat()?.starttime);
            let vm = processes.vms.get(&pid).filter(|vm| vm.start_time == start_time);
            if vm.is_none()
                && (processes.service_pid, processes.service_start_time) != (Some(pid), start_time)
            {
                return Ok(());
            }
            let baseline_bytes = vm.map_or(0, |vm| vm.baseline_bytes);
            pass.insert(
                Allocation::Process(pid),
                read_private_bytes(process)?.saturating_sub(baseline_bytes),
            );
            for memfd in list_memfds(process)? {
                pass.insert(Allocation::Memfd(memfd.inode), memfd.allocated_bytes);
                if let Some(vm) = vm
                    && self.identify_base(&memfd).is_ok()
                {
                    holdings.push((memfd.inode, pid, vm.domain_index));
                }
            }
            if vm.is_some()
                && self.report.sample_count.is_multiple_of(SAMPLES_PER_MAPPING_CHECK)
                && process.maps().is_ok_and(|maps| {
                    maps.iter().any(|map| map.dev.0 == 0 && self.base_inodes.contains(&map.inode))
                })
            {
                mapping_pid = Some(pid);
            }
            Ok(())
        })?;
        ensure!(mapping_pid.is_none(), "P3 is violated: process {mapping_pid:?} maps a base");
        let memfds = holdings.iter().filter(|(inode, ..)| !self.base_inodes.contains(inode));
        let quota_allocations = (memfds.map(|&(inode, pid, _)| (Allocation::Memfd(inode), pid)))
            .chain(processes.vms.keys().map(|&pid| (Allocation::Process(pid), pid)))
            .filter_map(|(allocation, pid)| processes.vms[&pid].has_quota.then_some(allocation))
            .collect();
        self.check_quota(&pass, &quota_allocations, processes.quota_bytes).context("P5 is violated")?;
        self.check_budget(pass).context("P5 is violated")?;
        holdings.into_iter().try_for_each(|(inode, pid, domain_index)| {
            self.check_holder(inode, pid, domain_index).context("P3 is violated")
        })
    }

    /// Adds a new `memfd` to `base_inodes` if it equals a base. Fails if its descriptor has been closed meanwhile.
    fn identify_base(&mut self, memfd: &OpenMemfd) -> io::Result<()> {
        let has_size = |content: &Vec<u8>| content.len().next_multiple_of(PAGE_SIZE) == memfd.allocated_bytes;
        if self.first_holders.contains_key(&memfd.inode) || !self.base_contents.iter().any(has_size) {
            return Ok(());
        }
        let (mut file, mut content) = (File::open(&memfd.path)?, Vec::new());
        if file.metadata()?.ino() != memfd.inode {
            return Err(io::ErrorKind::NotFound.into());
        }
        file.read_to_end(&mut content)?;
        self.base_inodes.extend(self.base_contents.contains(&content).then_some(memfd.inode));
        Ok(())
    }

    fn check_quota(
        &mut self,
        pass: &HashMap<Allocation, usize>,
        allocations: &HashSet<Allocation>,
        quota_bytes: usize,
    ) -> Result<()> {
        let confirm_bytes = |allocation| pass.get(allocation).min(self.previous_pass.get(allocation));
        let bytes: usize = allocations.iter().filter_map(confirm_bytes).sum();
        self.report.quota_peak_bytes = self.report.quota_peak_bytes.max(bytes);
        ensure!(bytes <= quota_bytes, "a domain uses {bytes} bytes, but its quota is {quota_bytes}");
        Ok(())
    }

    fn check_budget(&mut self, pass: HashMap<Allocation, usize>) -> Result<()> {
        let (mut process_bytes, mut memfd_bytes) = (0, 0);
        for (allocation, bytes) in &pass {
            let confirmed_bytes =
                self.previous_pass.get(allocation).map_or(0, |previous| *previous.min(bytes));
            match allocation {
                Allocation::Process(_) => process_bytes += confirmed_bytes,
                Allocation::Memfd(_) => memfd_bytes += confirmed_bytes,
            }
        }
        let report = &mut self.report;
        report.sample_count += 1;
        report.peak_bytes = report.peak_bytes.max(process_bytes + memfd_bytes);
        report.single_pass_peak_bytes = report.single_pass_peak_bytes.max(pass.values().sum());
        self.previous_pass = pass;
        ensure!(
            process_bytes + memfd_bytes <= report.budget_bytes,
            "processes use {process_bytes} bytes and memfds {memfd_bytes}, but the budget is {}",
            report.budget_bytes
        );
        Ok(())
    }

    fn check_holder(&mut self, inode: u64, pid: u32, domain_index: usize) -> Result<()> {
        let first =
            self.first_holders.entry(inode).or_insert(FirstHolder { pid, domain_index, is_shared: false });
        let is_base = self.base_inodes.contains(&inode);
        ensure!(
            first.domain_index == domain_index || is_base,
            "memfd {inode} was held by process {} of domain {} and by process {pid} of domain {domain_index}",
            first.pid,
            first.domain_index
        );
        if first.pid != pid && !first.is_shared {
            first.is_shared = true;
            self.report.shared_segment_count += usize::from(!is_base);
            self.report.shared_base_count += usize::from(is_base);
        }
        Ok(())
    }
}
