//! Memory and CPU time of a set of processes, as the kernel counts them in `/proc`.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result};
use coldpool_linux::memfd::create_memfd;
use procfs::process::Process;
use procfs::{ProcError, ProcResult};
use serde::{Deserialize, Serialize};

// The kernel does not attribute slab memory to processes, so these are estimates for x86-64.
/// A 16 KiB stack, `task_struct` and register state.
const KERNEL_BYTES_PER_THREAD: usize = 26 << 10;
/// `struct file`, and an inode or socket for some.
const KERNEL_BYTES_PER_DESCRIPTOR: usize = 512;
/// Inode and directory entry.
const KERNEL_BYTES_PER_MEMFD: usize = 2 << 10;
/// One 584-byte page cache index node per 64 pages.
const MEMFD_BYTES_PER_KERNEL_BYTE: usize = 64 * 4096 / 584;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MemoryUsage {
    /// Proportional share of resident anonymous pages: guest pages, staging, heaps and stacks.
    pub anonymous_bytes: usize,
    pub page_table_bytes: usize,
    /// Allocated blocks of the open memfds, mapped or not, each inode once.
    pub memfd_bytes: usize,
    /// Kernel stacks and slab, estimated from the counts below.
    pub kernel_estimate_bytes: usize,
    pub thread_count: usize,
    pub descriptor_count: usize,
    pub memfd_count: usize,
}

impl MemoryUsage {
    pub fn get_total_bytes(&self) -> usize {
        self.anonymous_bytes + self.page_table_bytes + self.memfd_bytes + self.kernel_estimate_bytes
    }

    /// Subtracts `baseline` field by field, stopping at zero.
    pub fn subtract(&self, baseline: &Self) -> Self {
        Self {
            anonymous_bytes: self.anonymous_bytes.saturating_sub(baseline.anonymous_bytes),
            page_table_bytes: self.page_table_bytes.saturating_sub(baseline.page_table_bytes),
            memfd_bytes: self.memfd_bytes.saturating_sub(baseline.memfd_bytes),
            kernel_estimate_bytes: self.kernel_estimate_bytes.saturating_sub(baseline.kernel_estimate_bytes),
            thread_count: self.thread_count.saturating_sub(baseline.thread_count),
            descriptor_count: self.descriptor_count.saturating_sub(baseline.descriptor_count),
            memfd_count: self.memfd_count.saturating_sub(baseline.memfd_count),
        }
    }
}

/// Sums over `pids`, one after another; a process that has exited counts as nothing.
///
/// Without `CAP_SYS_PTRACE` the descriptors of a process that is not dumpable, such as the service, are
/// hidden. Its segments are still counted through the clients that hold them.
pub fn measure_memory(pids: &[u32]) -> Result<MemoryUsage> {
    let mut usage = MemoryUsage::default();
    let mut memfd_sizes = HashMap::new();
    visit_processes(pids, |process| add_process(process, &mut usage, &mut memfd_sizes))?;
    usage.memfd_count = memfd_sizes.len();
    usage.memfd_bytes = memfd_sizes.values().sum();
    usage.kernel_estimate_bytes = usage.thread_count * KERNEL_BYTES_PER_THREAD
        + usage.descriptor_count * KERNEL_BYTES_PER_DESCRIPTOR
        + usage.memfd_count * KERNEL_BYTES_PER_MEMFD
        + usage.memfd_bytes / MEMFD_BYTES_PER_KERNEL_BYTE;
    Ok(usage)
}

/// Returns the user and system time of `pids`, including that of their exited threads.
pub fn get_cpu_time(pids: &[u32]) -> Result<Duration> {
    let mut tick_count = 0;
    visit_processes(pids, |process| process.stat().map(|stat| tick_count += stat.utime + stat.stime))?;
    Ok(Duration::from_secs_f64(tick_count as f64 / procfs::ticks_per_second() as f64))
}

/// Returns the largest number of open descriptors that one of `pids` has.
pub fn count_descriptors(pids: &[u32]) -> Result<usize> {
    let mut max_count = 0;
    visit_processes(pids, |process| process.fd_count().map(|count| max_count = max_count.max(count)))?;
    Ok(max_count)
}

pub fn visit_processes(
    pids: &[u32],
    mut visit_process: impl FnMut(&Process) -> ProcResult<()>,
) -> Result<()> {
    for pid in pids {
        match Process::new(pid.cast_signed()).and_then(|process| visit_process(&process)) {
            Ok(()) | Err(ProcError::NotFound(_)) => {}
            Err(ProcError::Io(error, _))
                if error.raw_os_error() == Some(rustix::io::Errno::SRCH.raw_os_error()) => {}
            Err(error) => return Err(error).with_context(|| format!("cannot measure process {pid}")),
        }
    }
    Ok(())
}

pub fn convert_size(bytes: u64) -> usize {
    usize::try_from(bytes).expect("a memory size fits in the address space")
}

fn add_process(
    process: &Process,
    usage: &mut MemoryUsage,
    memfd_sizes: &mut HashMap<u64, usize>,
) -> ProcResult<()> {
    let status = process.status()?;
    // A zombie has no address space.
    let Some(page_table_kibibytes) = status.vmpte else { return Ok(()) };
    usage.page_table_bytes += convert_size(page_table_kibibytes << 10);
    usage.thread_count += convert_size(status.threads);
    let rollup = match process.smaps_rollup() {
        Err(ProcError::PermissionDenied(_)) => {
            usage.anonymous_bytes += convert_size(status.rssanon.unwrap_or(0) << 10);
            return Ok(());
        }
        result => result?.memory_map_rollup,
    };
    let proportional_bytes: u64 = rollup.iter().filter_map(|map| map.extension.map.get("Pss_Anon")).sum();
    // The walk is not atomic, and in a busy process it can count more pages than are resident.
    let resident_kibibytes = status.rssanon.max(process.status()?.rssanon).unwrap_or(0);
    usage.anonymous_bytes += convert_size(proportional_bytes.min(resident_kibibytes << 10));
    usage.descriptor_count += process.fd_count()?;
    memfd_sizes.extend(list_memfds(process)?.into_iter().map(|memfd| (memfd.inode, memfd.allocated_bytes)));
    Ok(())
}

pub struct OpenMemfd {
    pub path: PathBuf,
    pub inode: u64,
    pub allocated_bytes: usize,
}

/// Recognizes a memfd by its device. The target of its link would be a second query, by which time the
/// descriptor may belong to another file.
pub fn list_memfds(process: &Process) -> ProcResult<Vec<OpenMemfd>> {
    static MEMFD_DEVICE: LazyLock<u64> = LazyLock::new(|| {
        create_memfd("probe").and_then(|file| file.metadata()).expect("a memfd can be created").dev()
    });
    let inspect_descriptor = |entry: fs::DirEntry| {
        let metadata = fs::metadata(entry.path()).ok().filter(|metadata| metadata.dev() == *MEMFD_DEVICE)?;
        let allocated_bytes = convert_size(metadata.blocks() * 512);
        Some(OpenMemfd { path: entry.path(), inode: metadata.ino(), allocated_bytes })
    };
    Ok(fs::read_dir(format!("/proc/{}/fd", process.pid))?.flatten().filter_map(inspect_descriptor).collect())
}

/// Returns the inode numbers of the segments that process `pid` has open.
pub fn list_segment_inodes(pid: u32) -> Result<BTreeSet<u64>> {
    Ok(list_named_memfds(pid, "coldpool-segment")?.iter().map(|memfd| memfd.inode).collect())
}

pub fn list_named_memfds(pid: u32, name: &str) -> Result<Vec<OpenMemfd>> {
    let has_name = |memfd: &OpenMemfd| {
        fs::read_link(&memfd.path).is_ok_and(|target| target.to_string_lossy().contains(name))
    };
    let memfds = list_memfds(&Process::new(pid.cast_signed())?)?;
    Ok(memfds.into_iter().filter(has_name).collect())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_memfd_counts_once_and_without_its_holes() {
        let mut file = create_memfd("test").unwrap();
        file.write_all(&[1; 8192]).unwrap();
        file.set_len(1 << 20).unwrap();
        let _duplicate = file.try_clone().unwrap();
        let usage = measure_memory(&[std::process::id()]).unwrap();
        assert_eq!((usage.memfd_count, usage.memfd_bytes), (1, 8192));
        assert!(usage.anonymous_bytes > 0 && usage.page_table_bytes > 0);
    }
}
