//! A service with attached VMs, and the host memory that they use beyond the empty VM processes.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::Result;

use crate::{
    Fleet, Launcher, MemoryUsage, ServiceProcess, ServiceSpec, VmSpec, get_cpu_time, measure_memory,
};

const STABILITY_INTERVAL: Duration = Duration::from_millis(1200);

pub struct Testbed {
    pub fleet: Fleet,
    pub service: ServiceProcess,
    /// The VM processes without guest pages and without a client: their shadow models and heaps.
    baseline: MemoryUsage,
}

impl Testbed {
    /// Starts the service and empty VMs that are not attached yet.
    pub fn start(launcher: &Launcher, service_spec: ServiceSpec, vm_specs: Vec<VmSpec>) -> Result<Self> {
        let mut service = ServiceProcess::start(launcher, service_spec)?;
        service.wait_for_bases()?;
        let fleet = Fleet::spawn(launcher, vm_specs)?;
        let baseline = measure_memory(&fleet.get_pids())?;
        Ok(Self { fleet, service, baseline })
    }

    /// Returns a budget that admits `vm_specs` without spilling, even if none of their pages compress.
    pub fn compute_unconstrained_budget(vm_specs: &[VmSpec]) -> usize {
        Self::compute_budget_for_sizes(vm_specs.iter().map(|spec| spec.size_bytes))
    }

    /// Like [`Self::compute_unconstrained_budget`], from the bytes of each VM.
    pub fn compute_budget_for_sizes(sizes: impl Iterator<Item = usize>) -> usize {
        sizes.map(|size_bytes| size_bytes / 4 * 9 + (8 << 20)).sum::<usize>() + (512 << 20)
    }

    /// Assigns the VMs to the service's declared domains in turn, or to its default domain if it has none.
    pub fn attach_all(&mut self) -> Result<()> {
        let domains = &self.service.spec.domains;
        let get_domain = |vm_index| domains.iter().cycle().nth(vm_index).map_or("default", String::as_str);
        self.fleet.attach_all(|vm_index| self.service.get_socket_path(get_domain(vm_index)))
    }

    pub fn get_pids(&self) -> Vec<u32> {
        self.fleet.get_pids().into_iter().chain(self.service.get_pid()).collect()
    }

    pub fn get_cpu_time(&self) -> Result<Duration> {
        get_cpu_time(&self.get_pids())
    }

    /// Like [`Self::measure_memory`], without the service.
    pub fn measure_vm_memory(&self) -> Result<MemoryUsage> {
        Ok(measure_memory(&self.fleet.get_pids())?.subtract(&self.baseline))
    }

    /// Measures guest pages, clients, segments and the service. Its ledger on tmpfs counts as memfd bytes.
    pub fn measure_memory(&self) -> Result<MemoryUsage> {
        let mut usage = measure_memory(&self.get_pids())?.subtract(&self.baseline);
        usage.memfd_bytes += get_allocated_bytes(self.service.get_runtime_directory())?;
        Ok(usage)
    }

    /// Measures until the total stops falling, because idle processes release their buffers with a delay.
    pub fn measure_memory_when_stable(&self) -> Result<MemoryUsage> {
        let mut previous_bytes = self.measure_memory()?.get_total_bytes();
        loop {
            thread::sleep(STABILITY_INTERVAL);
            let usage = self.measure_memory()?;
            if usage.get_total_bytes() >= previous_bytes - previous_bytes / 200 {
                return Ok(usage);
            }
            previous_bytes = usage.get_total_bytes();
        }
    }
}

/// Returns the allocated size of a file or a directory tree. A file that has just been removed has none.
pub fn get_allocated_bytes(path: &Path) -> io::Result<usize> {
    match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => {
            fs::read_dir(path)?.map(|entry| get_allocated_bytes(&entry?.path())).sum()
        }
        Ok(metadata) => usize::try_from(metadata.blocks() * 512).map_err(io::Error::other),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        Err(error) => Err(error),
    }
}
