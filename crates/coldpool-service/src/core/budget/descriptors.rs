//! Divides the descriptor limit among connections, segments and compaction, and among domains.

use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_protocol::{Refusal, RefusalReason};
use coldpool_segment::DomainId;

use super::pool::{Pool, Total};
use super::{Budget, Resource};

/// Descriptors for the service itself, the operator, and one message in each direction.
const BASE_DESCRIPTOR_COUNT: usize = 24 + 2 * MAX_PACKET_DESCRIPTORS;

impl Budget {
    /// Descriptors that compaction and new connections may open.
    pub fn get_free_descriptor_count(&self) -> usize {
        let used_count =
            self.host.get_charge(Resource::Descriptors) + self.host.get_charge(Resource::Connections);
        // A domain has a listener and an epoll instance.
        self.limits
            .descriptor_count
            .saturating_sub(BASE_DESCRIPTOR_COUNT + 2 * self.limits.domain_count + used_count)
    }

    /// Descriptors that publication and fetching may open. The rest is reserved for compaction, which frees
    /// more, and for disconnected clients, without which their segments cannot be compacted.
    pub fn get_spare_descriptor_count(&self) -> usize {
        let limit = self.limits.descriptor_count;
        let disconnected_count = self.host.get_total(Total::DisconnectedCount).min(limit / 2);
        self.get_free_descriptor_count().saturating_sub(limit / 16 + disconnected_count)
    }

    pub fn is_near_descriptor_limit(&self) -> bool {
        self.get_spare_descriptor_count() < self.limits.descriptor_count / 3
    }

    /// The last quarter of `capacity` is kept for the domains that use less than an equal share of the rest.
    fn is_within_share(&self, domain: DomainId, capacity: usize, get_use: fn(&Pool) -> usize) -> bool {
        let common_capacity = capacity - capacity / 4;
        self.limits.domain_count <= 1
            || get_use(&self.host) < common_capacity
            || get_use(&self.domains[&domain].pool) < common_capacity / self.limits.domain_count
    }

    pub fn build_descriptor_refusal(&self) -> Refusal {
        let limit = self.limits.descriptor_count;
        RefusalReason::Descriptors
            .with_detail(format_args!("the service is at its limit of {limit} descriptors"))
    }

    /// Connections may take half of the limit, and half of the reserve: the clients of an earlier service need them.
    pub fn check_connection(&self, domain: DomainId) -> Result<(), Refusal> {
        let limit = self.limits.descriptor_count;
        // A client that keeps its ledger record after its connection ends counts as a connection.
        let count_peers =
            |pool: &Pool| pool.get_charge(Resource::Connections) + pool.get_total(Total::DisconnectedCount);
        let has_capacity = self.host.get_charge(Resource::Connections) < limit / 2
            && self.get_free_descriptor_count() > limit / 32
            && self.is_within_share(domain, limit / 2, count_peers);
        if has_capacity { Ok(()) } else { Err(self.build_descriptor_refusal()) }
    }

    /// A publication opens its request and a segment.
    pub fn check_publication_descriptors(&self, domain: DomainId) -> Result<(), Refusal> {
        let spare_count = self.get_spare_descriptor_count();
        let capacity = self.host.get_charge(Resource::Descriptors) + spare_count;
        let has_capacity = spare_count >= 2
            && self.is_within_share(domain, capacity, |pool| pool.get_charge(Resource::Descriptors));
        if has_capacity { Ok(()) } else { Err(self.build_descriptor_refusal()) }
    }

    /// Descriptors that may be sent now on a connection of `domain` that has `unread_count` in flight.
    ///
    /// The kernel counts descriptors in flight per sending uid, against `RLIMIT_NOFILE`. Each domain gets an
    /// equal part of half that limit, so one whose clients stop reading cannot block the others.
    pub fn get_transmission_capacity(&self, domain: DomainId, unread_count: usize) -> usize {
        let domain_limit = (self.limits.descriptor_count / 2 / self.limits.domain_count.max(1)).max(4);
        let domain_capacity =
            domain_limit.saturating_sub(self.get_domain_charge(domain, Resource::DescriptorsInFlight));
        let connection_capacity =
            (2 * MAX_PACKET_DESCRIPTORS).min(domain_limit / 2).saturating_sub(unread_count);
        // Even in a domain at its descriptor limit, a client that reads gets the segment that it asked for.
        domain_capacity.min(connection_capacity).clamp(usize::from(unread_count == 0), MAX_PACKET_DESCRIPTORS)
    }
}
