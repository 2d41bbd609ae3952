//! A service with one trust domain, whose VMs arrive and leave.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::MIB;
use crate::{
    Command, ContentSource, FillReport, Fleet, Launcher, MemoryUsage, ServiceProcess, ServiceSpec,
    SyntheticContent, Testbed, VmHandle, VmSpec, Workload, WorkloadReport, measure_memory,
};

pub(super) const DOMAIN: &str = "longrun";
/// Far above the expected time of any step; it only turns a hang into an error.
pub(super) const OPERATION_TIMEOUT: Duration = Duration::from_secs(240);
/// Longer than the service's maintenance interval and a liveness query's timeout.
const STABILITY_PERIOD: Duration = Duration::from_secs(2);
/// The service spaces the liveness queries of a segment by this much per holder.
const STABILITY_PERIOD_PER_VM: Duration = Duration::from_millis(10);
const VMS_PER_IMAGE: usize = 25;

#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub vm_count: usize,
    pub vm_bytes: usize,
}

impl Scale {
    /// VMs take the images in turn.
    pub(super) fn get_image_count(self) -> usize {
        self.vm_count.div_ceil(VMS_PER_IMAGE)
    }

    fn create_vm_spec(self, vm_seed: usize) -> VmSpec {
        let image_seed = (vm_seed % self.get_image_count()) as u64;
        let content = SyntheticContent { image_seed, ..SyntheticContent::new(vm_seed as u64) };
        VmSpec::new(format!("vm-{vm_seed}"), self.vm_bytes, ContentSource::Synthetic(content))
    }

    pub fn create_vm_specs(self) -> Vec<VmSpec> {
        (0..self.vm_count).map(|vm_seed| self.create_vm_spec(vm_seed)).collect()
    }

    pub(super) fn create_service_spec(self) -> ServiceSpec {
        create_service_spec(&self.create_vm_specs())
    }
}

/// A service whose budget never binds.
pub(super) fn create_service_spec(vm_specs: &[VmSpec]) -> ServiceSpec {
    ServiceSpec::new(Testbed::compute_unconstrained_budget(vm_specs), &[DOMAIN])
}

pub(super) struct Host {
    pub fleet: Fleet,
    pub service: ServiceProcess,
    /// Of the first VM at each index.
    pub fill_reports: Vec<FillReport>,
    launcher: Launcher,
    next_vm_seed: usize,
}

impl Host {
    /// Starts the service and its VMs, which are attached and filled.
    pub fn start(launcher: &Launcher, vm_specs: Vec<VmSpec>, service_spec: ServiceSpec) -> Result<Self> {
        let service = ServiceProcess::start(launcher, service_spec)?;
        let mut fleet = Fleet::spawn(launcher, vm_specs)?;
        fleet.attach_all(|_| service.get_socket_path(DOMAIN))?;
        let fill_reports = fleet.fill_each()?;
        Ok(Self { next_vm_seed: fleet.len(), fleet, service, fill_reports, launcher: launcher.clone() })
    }

    /// Checks and kills VM `vm_index`, and returns its successor, which is attached and filled.
    pub fn replace_vm(&mut self, vm_index: usize, scale: Scale) -> Result<&mut VmHandle> {
        let vm = &mut self.fleet[vm_index];
        vm.verify_all()?;
        *vm = VmHandle::spawn(&self.launcher, &scale.create_vm_spec(self.next_vm_seed))?;
        self.next_vm_seed += 1;
        vm.attach(self.service.get_socket_path(DOMAIN))?;
        vm.fill()?;
        Ok(vm)
    }

    pub fn get_pids(&self) -> Vec<u32> {
        self.fleet.get_pids().into_iter().chain(self.service.get_pid()).collect()
    }

    pub fn measure_memory(&self) -> Result<MemoryUsage> {
        measure_memory(&self.get_pids())
    }

    pub fn measure_service(&self) -> Result<MemoryUsage> {
        measure_memory(self.service.get_pid().as_slice())
    }

    /// Like [`Self::start`], and evicts every page.
    pub fn start_evicted(launcher: &Launcher, scale: Scale, service_spec: ServiceSpec) -> Result<Self> {
        let mut host = Self::start(launcher, scale.create_vm_specs(), service_spec)?;
        host.fleet.evict_all(OPERATION_TIMEOUT)?;
        host.wait_for_compaction()?;
        Ok(host)
    }

    /// Runs one bounded workload in every VM, to its end.
    pub fn run_workloads(&mut self, create_workload: impl Fn(usize, &VmHandle) -> Workload) -> Result<()> {
        self.fleet.execute_all::<()>(|vm_index, vm| Command::StartWorkload(create_workload(vm_index, vm)))?;
        self.fleet.execute_all::<WorkloadReport>(|_, _| Command::FinishWorkloads).map(drop)
    }

    /// Waits until no segment has been written or freed for a while, and returns when that last happened.
    pub fn wait_for_compaction(&mut self) -> Result<Instant> {
        let stability_period = STABILITY_PERIOD + STABILITY_PERIOD_PER_VM * u32::try_from(self.fleet.len())?;
        let (mut change_time, mut previous_state) = (Instant::now(), None);
        self.service.wait_for_status(OPERATION_TIMEOUT, |status| {
            let state = Some((status.compaction.rewritten_bytes, status.usage.object_bytes));
            if std::mem::replace(&mut previous_state, state) != state {
                change_time = Instant::now();
            }
            status.compaction.active_round_count == 0 && change_time.elapsed() > stability_period
        })?;
        Ok(change_time)
    }

    pub fn measure_segment_mib(&self) -> Result<f64> {
        Ok(self.measure_memory()?.memfd_bytes as f64 / MIB)
    }

    /// Bytes that compaction has written, by the service's own count.
    pub fn get_rewritten_mib(&self) -> Result<f64> {
        Ok(self.service.get_status()?.compaction.rewritten_bytes as f64 / MIB)
    }

    /// Empties the pool, evicts every page into it in one pass, and returns the size of its segments.
    pub fn measure_fresh_pool(&mut self) -> Result<f64> {
        self.fleet.execute_all::<()>(|_, vm| Command::Restore { pages: vm.get_all_pages() })?;
        self.fleet.verify_all()?;
        self.service.wait_for_status(OPERATION_TIMEOUT, |status| status.usage.object_bytes == 0)?;
        self.fleet.evict_all(OPERATION_TIMEOUT)?;
        self.wait_for_compaction()?;
        self.measure_segment_mib()
    }
}
