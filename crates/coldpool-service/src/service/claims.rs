//! Confines the memory that a client merely claims to the quota of its domain.
//!
//! What an honest client got from an earlier service was within the quota, so it is charged in full.

use coldpool_protocol::PreviousState;
use coldpool_segment::{DomainId, PAGE_SIZE};

use super::Service;
use super::budget::get_client_charge;
use crate::client::ClientKey;
use crate::discovery::get_resident_bytes;

impl Service {
    fn get_claim_room(&self, domain_id: DomainId) -> usize {
        let domains = self.domains.iter().filter(|(id, _)| self.has_same_name(**id, domain_id));
        let Some(quota_bytes) = domains.clone().filter_map(|(_, domain)| domain.config.quota_bytes).max()
        else {
            return usize::MAX;
        };
        let clients = self.clients.values().filter(|client| self.has_same_name(client.domain_id, domain_id));
        let charges =
            clients.map(get_client_charge).chain(domains.map(|(_, domain)| domain.get_charged_bytes()));
        quota_bytes.saturating_sub(charges.sum())
    }

    /// Lowers what `state` adds to the client's present charge until it fits.
    pub(super) fn limit_previous_state(&self, key: ClientKey, state: &mut PreviousState) {
        let client = &self.clients[&key];
        let mut room_bytes = self.get_claim_room(client.domain_id);
        state.allowance_bytes = state.allowance_bytes.min(client.allowance_bytes.saturating_add(room_bytes));
        room_bytes -= state.allowance_bytes.saturating_sub(client.allowance_bytes).min(room_bytes);
        let store = &self.domains[&client.domain_id].store;
        for segment in state.segments.iter_mut().filter(|segment| store.get_segment(segment.id).is_none()) {
            segment.size = segment.size.min(room_bytes - room_bytes % PAGE_SIZE);
            room_bytes -= segment.size.next_multiple_of(PAGE_SIZE);
        }
    }

    /// Beyond the quota, only memory that the kernel shows as resident is charged.
    pub(super) fn limit_unpooled_bytes(&self, key: ClientKey, bytes: usize) -> usize {
        let client = &self.clients[&key];
        if bytes <= client.report.unpooled_bytes {
            return bytes;
        }
        match client.report.unpooled_bytes.saturating_add(self.get_claim_room(client.domain_id)) {
            limit_bytes if bytes <= limit_bytes => bytes,
            limit_bytes => bytes.min(limit_bytes.max(get_resident_bytes(client.pid))),
        }
    }
}
