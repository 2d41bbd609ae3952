//! Memory, disk space and CPU time from the kernel's counters. Reading them walks no page table, so frequent
//! samples do not disturb a large VM.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_sim::host_memory::visit_processes;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult};
use rustix::thread::sched_getaffinity;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub anonymous_bytes: u64,
    pub page_table_bytes: u64,
    /// Allocated blocks of open files without a name: memfds and spill files.
    pub file_bytes: u64,
    /// The part of `file_bytes` that is on the spill directory's file system.
    pub disk_bytes: u64,
    pub cpu_seconds: f64,
    pub thread_count: u64,
}

impl Usage {
    pub fn get_total_bytes(&self) -> u64 {
        self.anonymous_bytes + self.page_table_bytes + self.file_bytes
    }

    fn add(&mut self, other: &Self) {
        self.anonymous_bytes += other.anonymous_bytes;
        self.page_table_bytes += other.page_table_bytes;
        self.file_bytes += other.file_bytes;
        self.disk_bytes += other.disk_bytes;
        self.cpu_seconds += other.cpu_seconds;
        self.thread_count += other.thread_count;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostUsage {
    /// All processes, and each file once.
    pub total: Usage,
    /// The selected processes, each with the files that no other of them holds.
    pub members: Vec<Usage>,
}

/// A device and an inode number.
type FileId = (u64, u64);

/// Measures `pids`, of which `member_pids` are a subset.
pub fn measure_usage(pids: &[u32], member_pids: &[u32], spill_directory: Option<&Path>) -> Result<HostUsage> {
    let spill_device = spill_directory.map(fs::metadata).transpose()?.map(|metadata| metadata.dev());
    let member_indexes: HashMap<_, _> =
        member_pids.iter().enumerate().map(|(index, pid)| (pid.cast_signed(), index)).collect();
    let mut usage = HostUsage { total: Usage::default(), members: vec![Usage::default(); member_pids.len()] };
    let mut files: HashMap<FileId, (u64, Vec<usize>)> = HashMap::new();
    visit_processes(pids, |process| {
        let (process_usage, member_index) = (measure_process(process)?, member_indexes.get(&process.pid));
        usage.total.add(&process_usage);
        member_index.inspect(|index| usage.members[**index] = process_usage);
        for (id, bytes) in list_unnamed_files(process)? {
            files.entry(id).or_insert((bytes, Vec::new())).1.extend(member_index);
        }
        Ok(())
    })?;
    for ((device, _), (file_bytes, holders)) in files {
        let disk_bytes = if Some(device) == spill_device { file_bytes } else { 0 };
        let file_usage = Usage { file_bytes, disk_bytes, ..Usage::default() };
        usage.total.add(&file_usage);
        if let [index] = holders[..] {
            usage.members[index].add(&file_usage);
        }
    }
    Ok(usage)
}

fn measure_process(process: &Process) -> ProcResult<Usage> {
    let (status, stat) = (process.status()?, process.stat()?);
    Ok(Usage {
        anonymous_bytes: status.rssanon.unwrap_or(0) << 10,
        page_table_bytes: status.vmpte.unwrap_or(0) << 10,
        cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
        thread_count: status.threads,
        ..Usage::default()
    })
}

fn list_unnamed_files(process: &Process) -> ProcResult<HashMap<FileId, u64>> {
    let descriptors = fs::read_dir(format!("/proc/{}/fd", process.pid))?.flatten();
    let files = descriptors.flat_map(|entry| fs::metadata(entry.path()));
    let unnamed_files = files.filter(|metadata| metadata.is_file() && metadata.nlink() == 0);
    Ok(unnamed_files.map(|metadata| ((metadata.dev(), metadata.ino()), metadata.blocks() * 512)).collect())
}

/// Runs `operation`, and also returns the percentage of this process's cores that the hypervisor took meanwhile.
pub fn measure_steal<T>(operation: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let cpus = sched_getaffinity(None)?;
    let read_steal_seconds = || {
        let times =
            KernelStats::current()?.cpu_time.into_iter().enumerate().filter(|(cpu, _)| cpus.is_set(*cpu));
        anyhow::Ok(times.filter_map(|(_, time)| time.steal_duration()).sum::<Duration>().as_secs_f64())
    };
    let (start, initial_seconds) = (Instant::now(), read_steal_seconds()?);
    let result = operation()?;
    let core_seconds = start.elapsed().as_secs_f64() * f64::from(cpus.count());
    Ok((result, 100.0 * (read_steal_seconds()? - initial_seconds) / core_seconds))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::Stdio;

    use coldpool_sim::Launcher;
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn a_file_counts_once_for_the_host_and_only_for_a_vm_that_holds_it_alone() {
        let create_file = |page_count: usize| {
            let mut file = fs::File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
            file.write_all(&vec![1; page_count * 4096]).unwrap();
            file
        };
        let shared_file = create_file(5);
        let processes = [create_file(2), shared_file.try_clone().unwrap(), shared_file]
            .map(|file| Launcher::new("sleep").spawn_process(["600"], Stdio::from(file)).unwrap());
        let pids = processes.each_ref().map(|process| process.get_pid());
        let usage = measure_usage(&pids, &pids, None).unwrap();
        assert_eq!(usage.total.file_bytes, 7 * 4096);
        assert_eq!(Vec::from_iter(usage.members.iter().map(|vm| vm.file_bytes)), [2 * 4096, 0, 0]);
    }
}
