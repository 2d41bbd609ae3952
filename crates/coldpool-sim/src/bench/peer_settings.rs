//! The machine-wide state that KSM + zram needs. Each value undoes its change when it is dropped.

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldpool_sim::{get_cpu_time, wait_until};

use super::{OPERATION_TIMEOUT, run_program};

/// KSM merges a page in its second scan at the earliest.
const KSM_SCAN_COUNT: usize = 3;

fn read_file(path: impl AsRef<Path>) -> Result<String> {
    let text =
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.as_ref().display()))?;
    Ok(text.trim().to_owned())
}

fn write_file(path: impl AsRef<Path>, value: impl Display) -> Result<()> {
    fs::write(&path, value.to_string())
        .with_context(|| format!("cannot write {value} to {}", path.as_ref().display()))
}

fn report_cleanup(result: Result<()>) {
    if let Err(error) = result {
        eprintln!("coldpool-sim: a machine-wide change was not undone: {error:#}");
    }
}

pub struct KernelSetting {
    path: &'static str,
    previous_value: String,
}

impl KernelSetting {
    pub fn change(path: &'static str, value: u32) -> Result<Self> {
        let previous_value = read_file(path)?;
        write_file(path, value)?;
        Ok(Self { path, previous_value })
    }
}

impl Drop for KernelSetting {
    fn drop(&mut self) {
        report_cleanup(write_file(self.path, &self.previous_value));
    }
}

/// Runs KSM at top speed for a few full scans, and returns the CPU time of its thread.
pub fn run_ksm_scans() -> Result<Duration> {
    let is_ksm_thread =
        |process: &procfs::process::Process| process.stat().is_ok_and(|stat| stat.comm == "ksmd");
    let ksm_thread =
        procfs::process::all_processes()?.flatten().find(is_ksm_thread).context("ksmd does not run")?;
    let pids = [ksm_thread.pid.cast_unsigned()];
    let read_scan_count = || anyhow::Ok(read_file("/sys/kernel/mm/ksm/full_scans")?.parse::<usize>()?);
    let (start_cpu_time, start_scan_count) = (get_cpu_time(&pids)?, read_scan_count()?);
    let _page_count = KernelSetting::change("/sys/kernel/mm/ksm/pages_to_scan", 100_000)?;
    let _pause = KernelSetting::change("/sys/kernel/mm/ksm/sleep_millisecs", 0)?;
    let _run = KernelSetting::change("/sys/kernel/mm/ksm/run", 1)?;
    wait_until(OPERATION_TIMEOUT, "KSM", || Ok(read_scan_count()? >= start_scan_count + KSM_SCAN_COUNT))?;
    Ok(get_cpu_time(&pids)? - start_cpu_time)
}

/// An unused zram device, set up with lz4 as the swap device of the highest priority.
pub struct ZramSwap {
    device_path: String,
    attribute_directory: PathBuf,
    previous_algorithm: String,
    is_active: bool,
}

pub struct ZramUsage {
    pub input_bytes: usize,
    pub payload_bytes: usize,
    pub allocated_bytes: usize,
}

impl ZramSwap {
    pub fn enable(device_name: &str, size_bytes: usize) -> Result<Self> {
        let attribute_directory = Path::new("/sys/block").join(device_name);
        ensure!(
            read_file(attribute_directory.join("initstate"))? == "0",
            "{device_name} is in use; name an unused device with --zram-device"
        );
        let algorithms = read_file(attribute_directory.join("comp_algorithm"))?;
        let previous_algorithm =
            algorithms.split(['[', ']']).nth(1).context("no zram algorithm is selected")?.into();
        let device_path = format!("/dev/{device_name}");
        let mut swap = Self { device_path, attribute_directory, previous_algorithm, is_active: false };
        write_file(swap.attribute_directory.join("comp_algorithm"), "lz4")?;
        write_file(swap.attribute_directory.join("disksize"), size_bytes)?;
        run_program(&["mkswap", &swap.device_path])?;
        run_program(&["swapon", "--priority=32767", &swap.device_path])?;
        swap.is_active = true;
        Ok(swap)
    }

    pub fn read_usage(&self) -> Result<ZramUsage> {
        let text = read_file(self.attribute_directory.join("mm_stat"))?;
        let fields = text.split_whitespace().map(str::parse).collect::<Result<Vec<usize>, _>>()?;
        Ok(ZramUsage { input_bytes: fields[0], payload_bytes: fields[1], allocated_bytes: fields[2] })
    }
}

impl Drop for ZramSwap {
    fn drop(&mut self) {
        if self.is_active {
            report_cleanup(run_program(&["swapoff", &self.device_path]).map(drop));
        }
        report_cleanup(write_file(self.attribute_directory.join("reset"), 1));
        report_cleanup(write_file(self.attribute_directory.join("comp_algorithm"), &self.previous_algorithm));
    }
}

/// Drop it after its processes have exited.
pub struct MemoryCgroup(PathBuf);

impl MemoryCgroup {
    pub fn create(parent: &Path) -> Result<Self> {
        let path = parent.join(format!("coldpool-peer-{}", std::process::id()));
        fs::create_dir(&path).with_context(|| format!("cannot create the cgroup {}", path.display()))?;
        let cgroup = Self(path);
        ensure!(
            cgroup.0.join("memory.stat").exists(),
            "--parent-cgroup {} has no memory controller",
            parent.display()
        );
        Ok(cgroup)
    }

    /// The pages that the process has already touched stay charged to its previous cgroup.
    pub fn add_process(&self, pid: u32) -> Result<()> {
        write_file(self.0.join("cgroup.procs"), pid)
    }

    /// Swaps out everything, in the calling thread. `MADV_PAGEOUT` would skip the pages that KSM shares.
    pub fn reclaim_all(&self) -> Result<()> {
        let version_1_path = self.0.join("memory.force_empty");
        if version_1_path.exists() {
            return write_file(version_1_path, 0);
        }
        match fs::write(self.0.join("memory.reclaim"), read_file(self.0.join("memory.current"))?) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => Ok(()),
            result => Ok(result?),
        }
    }
}

impl Drop for MemoryCgroup {
    fn drop(&mut self) {
        report_cleanup(
            fs::remove_dir(&self.0).with_context(|| format!("cannot remove {}", self.0.display())),
        );
    }
}
