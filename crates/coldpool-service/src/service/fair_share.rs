//! Keeps one domain from taking all connections or descriptors.

use coldpool_segment::DomainId;

use super::Service;

/// The last quarter of `capacity` is kept for the domains that use less than an equal share of the rest.
fn is_within_share(domain_use: usize, total_use: usize, capacity: usize, domain_count: usize) -> bool {
    let common_capacity = capacity - capacity / 4;
    domain_count <= 1 || total_use < common_capacity || domain_use < common_capacity / domain_count
}

impl Service {
    /// Removed domains count with the present one of their name: a client can name any identity in `Hello`.
    pub(super) fn has_same_name(&self, first: DomainId, second: DomainId) -> bool {
        first == second || self.domains[&first].config.name == self.domains[&second].config.name
    }

    /// A client that keeps its ledger record after its connection ends counts as a connection.
    pub(super) fn has_connection_share(&self, domain_id: DomainId, capacity: usize) -> bool {
        let disconnected = self.clients.values().filter(|client| client.session.is_none());
        let ids = disconnected
            .map(|client| client.domain_id)
            .chain(self.connections.values().map(|connection| connection.domain_id));
        let (domain_use, total_use) = ids.fold((0, 0), |(domain_use, total_use), id| {
            (domain_use + usize::from(self.has_same_name(id, domain_id)), total_use + 1)
        });
        is_within_share(domain_use, total_use, capacity, self.config.domains.len())
    }

    /// Whether the domain may open the descriptors of another publication.
    pub(super) fn has_descriptor_share(&self, domain_id: DomainId) -> bool {
        let total_use = self.domains.values().map(|domain| domain.get_descriptor_count()).sum();
        let capacity = total_use + self.get_spare_descriptor_count();
        let domain_use = self.domains[&domain_id].get_descriptor_count();
        is_within_share(domain_use, total_use, capacity, self.config.domains.len())
    }
}
