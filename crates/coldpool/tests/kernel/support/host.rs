//! A service with one well-behaved VM in each domain, against which a faulty client is tested.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use coldpool_sim::{Command, PageClass, ServiceProcess, VmHandle};

use super::{DOMAIN, OTHER_DOMAIN, TIMEOUT, spawn_evicted_vm, start_service};

pub const BYSTANDER_SEED: u64 = 1;
pub const BYSTANDER_PAGE_COUNT: usize = 256;

pub struct Host {
    pub service: ServiceProcess,
    /// The socket of [`DOMAIN`], which the faulty client joins.
    pub socket_path: PathBuf,
    /// The VMs of [`DOMAIN`] and [`OTHER_DOMAIN`]. All of their pages are evicted.
    pub bystanders: [VmHandle; 2],
}

impl Host {
    pub fn start() -> Result<Self> {
        Self::with_service(start_service()?)
    }

    pub fn with_service(service: ServiceProcess) -> Result<Self> {
        let spawn_vm = |domain| {
            spawn_evicted_vm(&service.get_socket_path(domain), BYSTANDER_SEED, BYSTANDER_PAGE_COUNT)
                .with_context(|| service.read_log())
        };
        let bystanders = [spawn_vm(DOMAIN)?, spawn_vm(OTHER_DOMAIN)?];
        Ok(Self { socket_path: service.get_socket_path(DOMAIN), service, bystanders })
    }

    /// Checks that the bystander of `domain` reads its pages back and evicts new ones, and that a new VM can too.
    pub fn check_domain(&mut self, domain: &str) -> Result<()> {
        let vm = &mut self.bystanders[usize::from(domain == OTHER_DOMAIN)];
        vm.execute::<()>(&Command::Rewrite { pages: 0..BYSTANDER_PAGE_COUNT, class: PageClass::Private })?;
        let evicted_count = vm.evict_all(TIMEOUT)?;
        ensure!(
            evicted_count == BYSTANDER_PAGE_COUNT,
            "{domain}: {evicted_count} pages\n{}",
            self.service.read_log()
        );
        spawn_evicted_vm(&self.service.get_socket_path(domain), BYSTANDER_SEED, BYSTANDER_PAGE_COUNT)
            .with_context(|| self.service.read_log())?
            .verify_all()
            .map(drop)
    }

    pub fn check_bystanders(&mut self) -> Result<()> {
        [DOMAIN, OTHER_DOMAIN].into_iter().try_for_each(|domain| self.check_domain(domain))?;
        let status = self.service.get_status()?;
        ensure!(status.committed_bytes <= status.budget_bytes, "the budget is overcommitted: {status:?}");
        Ok(())
    }

    /// Once the faulty client has left, the service must forget it and everything that it was charged for.
    pub fn check_recovery(&mut self) -> Result<()> {
        self.check_bystanders()?;
        for vm in &mut self.bystanders {
            vm.verify_all()?;
        }
        self.service.wait_for_status(TIMEOUT, |status| {
            status.domains.iter().all(|domain| domain.vms.len() == 1) && status.usage.object_bytes == 0
        })?;
        Ok(())
    }
}
