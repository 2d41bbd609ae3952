//! A temporary cgroup of version 1 or 2, in which the kernel enforces the budget or slows a disk.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{major, minor};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct CgroupReport {
    /// Includes kernel memory and page cache.
    pub peak_bytes: u64,
    /// How often usage reached the limit and the kernel had to reclaim.
    pub limit_event_count: u64,
}

/// Must outlive its processes: only an empty cgroup can be removed.
pub struct Cgroup(PathBuf);

impl Cgroup {
    pub fn create(parent: &Path) -> Result<Self> {
        let path = parent.join(format!("coldpool-sim-{}", std::process::id()));
        fs::create_dir(&path).with_context(|| format!("cannot create cgroup {}", path.display()))?;
        Ok(Self(path))
    }

    /// The children of `parent` must have the memory controller.
    pub fn create_without_swap(parent: &Path) -> Result<Self> {
        let cgroup = Self::create(parent)?;
        cgroup.write_file(if cgroup.is_version_1() { "memory.swappiness" } else { "memory.swap.max" }, 0)?;
        Ok(cgroup)
    }

    fn is_version_1(&self) -> bool {
        self.0.join("memory.limit_in_bytes").exists()
    }

    /// Reads the number that follows `prefix` on a line of the file `name`.
    fn read_number(&self, name: &str, prefix: &str) -> Result<u64> {
        let content = fs::read_to_string(self.0.join(name)).with_context(|| format!("cannot read {name}"))?;
        let number = content.lines().find_map(|line| line.strip_prefix(prefix));
        Ok(number.with_context(|| format!("{name} has no line that starts with {prefix:?}"))?.parse()?)
    }

    fn write_file(&self, name: &str, value: impl ToString) -> Result<()> {
        let path = self.0.join(name);
        fs::write(&path, value.to_string()).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn add_process(&self, pid: u32) -> Result<()> {
        self.write_file("cgroup.procs", pid)
    }

    /// A command prefix that runs its arguments in this cgroup.
    pub fn get_wrapper(&self) -> Vec<OsString> {
        vec![
            "sh".into(),
            "-c".into(),
            r#"echo $$ >"$0" && exec "$@""#.into(),
            self.0.join("cgroup.procs").into(),
        ]
    }

    pub fn set_memory_limit(&self, bytes: usize) -> Result<()> {
        self.write_file(if self.is_version_1() { "memory.limit_in_bytes" } else { "memory.max" }, bytes)
    }

    /// Limits the reads and the writes of the disk that holds `directory`. It needs the I/O controller.
    pub fn set_iops_limit(&self, directory: &Path, iops: usize) -> Result<()> {
        let number = directory.metadata()?.dev();
        let path = PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number)));
        let device =
            fs::read_to_string(path.join(if path.join("partition").exists() { "../dev" } else { "dev" }))?;
        let device = device.trim();
        if self.0.join("io.max").exists() {
            return self.write_file("io.max", format!("{device} riops={iops} wiops={iops}"));
        }
        self.write_file("blkio.throttle.read_iops_device", format!("{device} {iops}"))?;
        self.write_file("blkio.throttle.write_iops_device", format!("{device} {iops}"))
    }

    /// Fails if the cgroup ran out of memory.
    pub fn get_report(&self) -> Result<CgroupReport> {
        let (oom_count, peak_bytes, limit_event_count) = if self.is_version_1() {
            (
                self.read_number("memory.oom_control", "oom_kill ")?,
                self.read_number("memory.max_usage_in_bytes", "")?,
                self.read_number("memory.failcnt", "")?,
            )
        } else {
            (
                self.read_number("memory.events", "oom ")?
                    + self.read_number("memory.events", "oom_kill ")?,
                self.read_number("memory.peak", "")?,
                self.read_number("memory.events", "max ")?,
            )
        };
        ensure!(oom_count == 0, "P5 is violated: the cgroup counts {oom_count} out-of-memory events");
        Ok(CgroupReport { peak_bytes, limit_event_count })
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}
