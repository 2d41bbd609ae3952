//! What the VMs of a benchmark may share.

use std::fs;

use anyhow::Result;
use coldpool_sim::{ServiceSpec, Testbed, VmSpec};

use super::{Environment, create_service_spec};

/// A host has 300 VMs from a dozen images, so each VM pays for this share of one base.
const VMS_PER_BASE: usize = 25;

#[derive(Clone, Copy, PartialEq)]
pub enum Sharing {
    OneDomain,
    Isolated,
    IsolatedWithBases,
}

impl Sharing {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::OneDomain => "one domain",
            Self::Isolated => "isolated",
            Self::IsolatedWithBases => "isolated with bases",
        }
    }
}

impl Environment<'_> {
    /// The last one is the set-up of a host with mutually distrusting tenants.
    pub fn list_sharing_setups(&self) -> &'static [Sharing] {
        let setups = &[Sharing::OneDomain, Sharing::Isolated, Sharing::IsolatedWithBases];
        let setups = if self.arguments.base_paths.is_empty() { &setups[..2] } else { setups };
        if self.arguments.is_brief { &setups[setups.len() - 1..] } else { setups }
    }

    pub fn create_service_spec(&self, vm_specs: &[VmSpec], sharing: Sharing) -> Result<ServiceSpec> {
        // A service without a declared domain isolates its VMs.
        let spec = create_service_spec(vm_specs, usize::from(sharing == Sharing::OneDomain));
        let mut spec = ServiceSpec::new(spec.budget_bytes + self.get_base_bytes(sharing)?, &spec.domains);
        if sharing == Sharing::IsolatedWithBases {
            spec.extra_arguments
                .extend(self.arguments.base_paths.iter().map(|path| format!("--base={}", path.display())));
        }
        Ok(spec)
    }

    /// Starts a service and one empty VM per dump.
    pub fn start_corpus_testbed(&self, sharing: Sharing) -> Result<Testbed> {
        Testbed::start(
            &self.launcher,
            self.create_service_spec(&self.dump_specs, sharing)?,
            self.dump_specs.clone(),
        )
    }

    pub fn get_base_bytes(&self, sharing: Sharing) -> Result<usize> {
        let paths = self.arguments.base_paths.iter().filter(|_| sharing == Sharing::IsolatedWithBases);
        paths.map(|path| Ok(usize::try_from(fs::metadata(path)?.len())?)).sum()
    }

    /// The part of the bases that a full host would charge to VMs other than those of the corpus.
    pub fn get_uncharged_base_bytes(&self, sharing: Sharing) -> Result<usize> {
        let vm_count = VMS_PER_BASE * self.arguments.base_paths.len();
        Ok(self.get_base_bytes(sharing)? * vm_count.saturating_sub(self.dump_specs.len()) / vm_count.max(1))
    }
}
