//! A service with the default domain, which isolates its VMs, and a budget that binds.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use coldpool_protocol::ClientStatistics;

use super::host::{OPERATION_TIMEOUT, Scale};
use crate::{
    Command, ContentMix, ContentSource, Fleet, Launcher, MemoryUsage, ServiceProcess, ServiceSpec,
    SyntheticContent, VmSpec, measure_memory, measure_peak,
};

/// The default of `coldpool run`. Under it, only pressure evicts a page within a run.
pub const DEFAULT_IDLE_THRESHOLD: Duration = Duration::from_secs(120);

pub fn create_service_spec(budget_bytes: usize, spill_directory: Option<&Path>) -> ServiceSpec {
    ServiceSpec {
        spill_directory: spill_directory.map(Path::to_owned),
        ..ServiceSpec::new(budget_bytes, &[""; 0])
    }
}

/// Synthetic VMs without zero pages, so that each page needs a segment.
pub fn create_vm_specs(scale: Scale) -> Vec<VmSpec> {
    let create_spec = |seed: usize| {
        let mix = ContentMix { zero: 0, ..ContentMix::default() };
        let content = SyntheticContent { mix, ..SyntheticContent::new(seed as u64) };
        VmSpec::new(format!("vm-{seed}"), scale.vm_bytes, ContentSource::Synthetic(content))
    };
    (0..scale.vm_count).map(create_spec).collect()
}

pub struct IsolatedHost {
    pub fleet: Fleet,
    pub service: ServiceProcess,
    /// The VM processes before they attached.
    baseline: MemoryUsage,
}

impl IsolatedHost {
    pub fn start(launcher: &Launcher, service_spec: ServiceSpec, vm_specs: Vec<VmSpec>) -> Result<Self> {
        let service = ServiceProcess::start(launcher, service_spec)?;
        let mut fleet = Fleet::spawn(launcher, vm_specs)?;
        let baseline = measure_memory(&fleet.get_pids())?;
        fleet.attach_all(|index| {
            service.get_socket_path(service.spec.domains.get(index).map_or("default", String::as_str))
        })?;
        Ok(Self { fleet, service, baseline })
    }

    /// Fills a tenth of the guests at a time, and evicts their pages from `first_cold_page` on.
    pub fn boot_guests(&mut self, first_cold_page: usize) -> Result<()> {
        let concurrency = self.fleet.len().div_ceil(10);
        self.fleet
            .map_concurrently(concurrency, |_, vm| {
                vm.fill()?;
                let pages = first_cold_page..vm.get_page_count();
                vm.execute::<usize>(&Command::Evict { pages, timeout: OPERATION_TIMEOUT })
            })
            .map(drop)
    }

    pub fn sum_statistics(&mut self) -> Result<ClientStatistics> {
        let mut total = ClientStatistics::default();
        self.fleet
            .execute_all(|_, _| Command::GetStatistics)?
            .iter()
            .for_each(|statistics| total.merge(statistics));
        Ok(total)
    }

    /// Runs `operation`, and also returns the peak memory of the service and the VMs as a fraction of the budget.
    pub fn measure_peak<T>(&mut self, operation: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, f64)> {
        let pids: Vec<_> = self.fleet.get_pids().into_iter().chain(self.service.get_pid()).collect();
        let (baseline, budget_bytes) = (self.baseline, self.service.spec.budget_bytes);
        let take_sample = || Ok(measure_memory(&pids)?.subtract(&baseline).get_total_bytes());
        let (result, peak_bytes) = measure_peak(take_sample, || operation(self))?;
        Ok((result, peak_bytes as f64 / budget_bytes as f64))
    }
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the result is a size")]
pub fn divide_bytes(bytes: usize, divisor: f64) -> usize {
    (bytes as f64 / divisor) as usize
}
