//! A service with a configuration file and a spill directory.

use std::path::PathBuf;

use anyhow::Result;
use coldpool_testbed::{Command, PAGE_SIZE, PageClass, ServiceProcess, ServiceSpec, VmHandle};
use tempfile::TempDir;

use super::{DOMAIN, MIB, OTHER_DOMAIN, create_launcher, create_vm_spec};

/// [`OTHER_DOMAIN`] always isolates its VMs, and has no quota.
#[derive(Clone, Default)]
pub struct HostConfig {
    pub budget_mib: usize,
    pub lacks_spill_directory: bool,
    /// A directory on a small disk of the test's own, for the spill directory.
    pub spill_parent: Option<PathBuf>,
    pub max_overcommit: Option<usize>,
    pub bases: Vec<PathBuf>,
    /// The settings of [`DOMAIN`].
    pub quota_mib: Option<usize>,
    pub shares_pages: bool,
}

impl HostConfig {
    pub fn new(budget_mib: usize) -> Self {
        Self { budget_mib, ..Self::default() }
    }

    fn format_file(&self, spill_directory: &TempDir) -> String {
        let lines = [
            Some(format!("budget = \"{}MiB\"\nbases = {:?}", self.budget_mib, self.bases)),
            (!self.lacks_spill_directory).then(|| format!("spill_dir = {:?}", spill_directory.path())),
            self.spill_parent.as_ref().map(|_| "spill_free_floor = \"1MiB\"".to_owned()),
            self.max_overcommit.map(|factor| format!("max_overcommit = {factor}")),
            Some(format!("[[domain]]\nname = \"{OTHER_DOMAIN}\"\nisolate_vms = true")),
            Some(format!("[[domain]]\nname = \"{DOMAIN}\"\nisolate_vms = {}", !self.shares_pages)),
            self.quota_mib.map(|mib| format!("quota = \"{mib}MiB\"")),
        ];
        lines.into_iter().flatten().collect::<Vec<_>>().join("\n")
    }
}

pub struct ConfiguredHost {
    pub service: ServiceProcess,
    config: HostConfig,
    spill_directory: TempDir,
}

impl ConfiguredHost {
    pub fn start(config: HostConfig) -> Result<Self> {
        let spill_directory =
            tempfile::tempdir_in(config.spill_parent.clone().unwrap_or(env!("CARGO_TARGET_TMPDIR").into()))?;
        let spec = ServiceSpec::from_config(&config.format_file(&spill_directory));
        let mut service = ServiceProcess::start(&create_launcher(), spec)?;
        service.wait_for_bases()?;
        Ok(Self { service, config, spill_directory })
    }

    /// The reload completes later.
    pub fn reload_config(&mut self, update: impl FnOnce(&mut HostConfig)) -> Result<()> {
        update(&mut self.config);
        self.service.reload_config(&self.config.format_file(&self.spill_directory))
    }

    pub fn restart_with_config(&mut self, update: impl FnOnce(&mut HostConfig)) -> Result<()> {
        update(&mut self.config);
        self.service.spec = ServiceSpec::from_config(&self.config.format_file(&self.spill_directory));
        self.service.restart()
    }

    /// Starts a VM whose memory is untouched.
    pub fn attach_vm(&self, domain: &str, seed: u64, size_mib: usize) -> Result<VmHandle> {
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(seed, size_mib * MIB / PAGE_SIZE))?;
        vm.attach(self.service.get_socket_path(domain))?;
        Ok(vm)
    }

    pub fn start_filled_vm(
        &self,
        domain: &str,
        seed: u64,
        size_mib: usize,
        class: PageClass,
    ) -> Result<VmHandle> {
        let mut vm = self.attach_vm(domain, seed, size_mib)?;
        vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class })?;
        Ok(vm)
    }
}
