//! A service with one trust domain, whose VMs arrive and leave.

use std::time::Duration;

use anyhow::Result;

use crate::{
    ContentSource, Fleet, Launcher, MemoryUsage, ServiceProcess, ServiceSpec, SyntheticContent, Testbed,
    VmHandle, VmSpec, measure_memory,
};

pub(super) const DOMAIN: &str = "longrun";
/// Far above the expected time of any step; it only turns a hang into an error.
pub(super) const OPERATION_TIMEOUT: Duration = Duration::from_secs(240);
const VMS_PER_IMAGE: usize = 25;

#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub vm_count: usize,
    pub vm_bytes: usize,
}

impl Scale {
    fn create_vm_spec(self, vm_seed: usize) -> VmSpec {
        let image_seed = (vm_seed % self.vm_count.div_ceil(VMS_PER_IMAGE)) as u64;
        let content = SyntheticContent { image_seed, ..SyntheticContent::new(vm_seed as u64) };
        VmSpec::new(format!("vm-{vm_seed}"), self.vm_bytes, ContentSource::Synthetic(content))
    }

    pub(super) fn create_vm_specs(self) -> Vec<VmSpec> {
        (0..self.vm_count).map(|vm_seed| self.create_vm_spec(vm_seed)).collect()
    }

    /// A service whose budget never binds.
    pub(super) fn create_service_spec(self) -> ServiceSpec {
        ServiceSpec::new(Testbed::compute_ample_budget(&self.create_vm_specs()), &[DOMAIN])
    }
}

pub struct Host {
    pub fleet: Fleet,
    pub service: ServiceProcess,
    launcher: Launcher,
    scale: Scale,
    next_vm_seed: usize,
}

impl Host {
    /// Starts the service and its VMs, which are attached and filled.
    pub fn start(launcher: &Launcher, scale: Scale, service: ServiceProcess) -> Result<Self> {
        let mut fleet = Fleet::spawn(launcher, scale.create_vm_specs())?;
        fleet.attach_all(|_| service.get_socket_path(DOMAIN))?;
        fleet.fill_all()?;
        Ok(Self { fleet, service, launcher: launcher.clone(), scale, next_vm_seed: scale.vm_count })
    }

    /// Checks and kills VM `vm_index`, and returns its successor, which is attached and filled.
    pub(super) fn replace_vm(&mut self, vm_index: usize) -> Result<&mut VmHandle> {
        let vm = &mut self.fleet[vm_index];
        vm.verify_all()?;
        *vm = VmHandle::spawn(&self.launcher, &self.scale.create_vm_spec(self.next_vm_seed))?;
        self.next_vm_seed += 1;
        vm.attach(self.service.get_socket_path(DOMAIN))?;
        vm.fill()?;
        Ok(vm)
    }

    pub(super) fn measure_memory(&self) -> Result<MemoryUsage> {
        measure_memory(&self.fleet.get_pids().into_iter().chain(self.service.get_pid()).collect::<Vec<_>>())
    }

    pub(super) fn measure_service(&self) -> Result<MemoryUsage> {
        measure_memory(self.service.get_pid().as_slice())
    }
}
