//! What the client of a forked child takes over from its parent's, since it has the same guest pages.

use coldpool_linux::process::generate_random;
use coldpool_protocol::{ClientId, MaxStall, VmPolicy, derive_identity};
use coldpool_segment::DomainId;

use super::session::{Membership, Session};
use super::settings::EvictionSettings;
use crate::error::{Context, Error};
use crate::runtime::shared::Shared;

/// A VM's trust domain and the operator's settings for it. The default is that of a new VM.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inheritance {
    domain_id: Option<DomainId>,
    is_isolated: bool,
    policy: VmPolicy,
    max_stall: Option<MaxStall>,
    is_drained: bool,
}

impl Inheritance {
    pub(super) fn capture_from(session: &Session, settings: &EvictionSettings) -> Self {
        Self {
            domain_id: session.get_domain_id(),
            is_isolated: session.membership.as_ref().is_some_and(|membership| membership.is_isolated),
            policy: settings.get_policy(),
            max_stall: settings.own_max_stall,
            is_drained: settings.is_drained,
        }
    }

    /// The child connects like a client whose ledger record was lost. No release of the service lets such a client
    /// share with any domain but the one that it names.
    pub(super) fn apply_to(
        self,
        shared: &Shared,
        session: &mut Session,
        settings: &mut EvictionSettings,
    ) -> Result<(), Error> {
        let Self { domain_id, is_isolated, policy, max_stall, is_drained } = self;
        settings.apply_policy(&mut shared.lock(), policy);
        (settings.own_max_stall, settings.is_drained) = (max_stall, is_drained);
        if let Some(domain_id) = domain_id {
            let client_id = ClientId(generate_random().context("generate a client ID")?);
            let domain_id = if is_isolated { derive_identity(client_id) } else { domain_id };
            session.membership = Some(Membership { client_id, domain_id, is_isolated, _ledger_record: None });
        }
        Ok(())
    }
}
