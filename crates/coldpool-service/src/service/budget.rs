//! What is charged to the budget, to a quota and to the descriptor limit.
//!
//! ```text
//! allowances + unpooled memory + segments + reservations + service memory + working reserve <= budget
//! ```

use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_protocol::{Refusal, RefusalReason};
use coldpool_segment::DomainId;

use super::Service;
use crate::client::Client;
use crate::domain::Domain;

/// The service's data, stack and kernel objects before it has any client.
const BASE_BYTES: usize = 4 << 20;
/// A client's socket, ledger record and entries in the service.
const CLIENT_BYTES: usize = 24 << 10;
/// A segment's inode, its mapping and its entry in the service.
const SEGMENT_BYTES: usize = 4 << 10;
/// Descriptors for the service itself, the operator, and one message in each direction.
const BASE_DESCRIPTOR_COUNT: usize = 24 + 2 * MAX_PACKET_DESCRIPTORS;

/// A signed number of bytes: a lowered budget or a late client can leave less than nothing.
pub type Balance = isize;

pub fn get_client_charge(client: &Client) -> usize {
    client.get_held_bytes() + client.unpooled_charge_bytes
}

impl Service {
    /// Memory of the service apart from segments, workers and compaction.
    pub(super) fn get_service_bytes(&self) -> usize {
        let stores = self.domains.values().map(|domain| &domain.store);
        let store_bytes: usize = stores
            .map(|store| store.index.get_memory_bytes() + store.get_segments().len() * SEGMENT_BYTES)
            .sum();
        BASE_BYTES + self.clients.len() * CLIENT_BYTES + store_bytes
    }

    /// The part of the compaction reserve that no round uses.
    pub(super) fn get_unused_compaction_reserve(&self) -> usize {
        let used_bytes = self.rounds.values().map(|round| round.reserved_bytes + round.output_bytes).sum();
        self.config.get_compaction_reserve_bytes().saturating_sub(used_bytes)
    }

    pub(super) fn get_committed_bytes(&self) -> usize {
        let worker_bytes =
            self.config.get_working_reserve_bytes() - self.config.get_compaction_reserve_bytes();
        self.clients.values().map(get_client_charge).sum::<usize>()
            + self.unknown_clients.get_charged_bytes()
            + self.domains.values().map(|domain| domain.get_charged_bytes()).sum::<usize>()
            + self.rounds.values().map(|round| round.reserved_bytes).sum::<usize>()
            + self.get_unused_compaction_reserve()
            + worker_bytes
            + self.get_service_bytes()
    }

    pub(super) fn get_budget_balance(&self) -> Balance {
        self.config.budget_bytes.cast_signed() - self.get_committed_bytes().cast_signed()
    }

    /// `None` if the domain has no quota.
    pub(super) fn get_quota_balance(&self, domain_id: DomainId) -> Option<Balance> {
        let domain = &self.domains[&domain_id];
        let quota_bytes = domain.config.quota_bytes?.min(self.config.budget_bytes);
        let clients = self.clients.values().filter(|client| client.domain_id == domain_id);
        Some(
            quota_bytes.cast_signed()
                - (clients.map(get_client_charge).sum::<usize>() + domain.get_charged_bytes()).cast_signed(),
        )
    }

    /// The balance once the workers have closed every released segment. Plans use it, so that no VM spills or is
    /// refused for memory that is about to return. Grants must not.
    pub(super) fn get_projected_budget_balance(&self) -> Balance {
        let closing_bytes: usize = self.domains.values().map(|domain| domain.closing_segment_bytes).sum();
        self.get_budget_balance() + closing_bytes.cast_signed()
    }

    /// Like [`Self::get_projected_budget_balance`], for the domain's quota.
    pub(super) fn get_projected_quota_balance(&self, domain_id: DomainId) -> Option<Balance> {
        Some(
            self.get_quota_balance(domain_id)? + self.domains[&domain_id].closing_segment_bytes.cast_signed(),
        )
    }

    /// Returns the bytes that the domain may add, and the limit that decides them.
    pub(super) fn get_free_bytes(&self, domain_id: DomainId) -> (usize, RefusalReason) {
        let budget_limit = (self.get_budget_balance(), RefusalReason::Budget);
        let quota_limit = self.get_quota_balance(domain_id).map(|balance| (balance, RefusalReason::Quota));
        let (balance, reason) = quota_limit.map_or(budget_limit, |quota_limit| quota_limit.min(budget_limit));
        (balance.max(0).cast_unsigned(), reason)
    }

    /// The refusal names no figure that depends on other domains.
    pub(super) fn build_memory_refusal(&self, reason: RefusalReason, purpose: &str, bytes: usize) -> Refusal {
        let limit = if reason == RefusalReason::Quota { "the domain's quota" } else { "the host budget" };
        let remedy = if self.config.spill.is_none() {
            "; with --spill-dir, the service admits more guest memory than the budget"
        } else {
            ""
        };
        reason.with_detail(format_args!(
            "{limit} has no room for the {bytes} bytes that {purpose} needs{remedy}"
        ))
    }

    /// Descriptors that compaction and new connections may open.
    pub(super) fn get_free_descriptor_count(&self) -> usize {
        let domain_descriptors = self.domains.values().map(Domain::get_descriptor_count);
        self.descriptor_limit.saturating_sub(
            BASE_DESCRIPTOR_COUNT
                + self.connections.len()
                + self.closing_segment_count
                + domain_descriptors.sum::<usize>()
                + self.rounds.values().map(|round| round.get_writer_count()).sum::<usize>(),
        )
    }

    /// Descriptors that publication and recovery may open. The rest is reserved for compaction, which frees
    /// more, and for disconnected clients, without which their segments cannot be compacted.
    pub(super) fn get_spare_descriptor_count(&self) -> usize {
        let disconnected_count =
            self.clients.len().min(self.descriptor_limit / 2).saturating_sub(self.connections.len());
        self.get_free_descriptor_count().saturating_sub(self.descriptor_limit / 16 + disconnected_count)
    }

    pub(super) fn build_descriptor_refusal(&self) -> Refusal {
        RefusalReason::Descriptors
            .with_detail(format_args!("the service is at its limit of {} descriptors", self.descriptor_limit))
    }
}
