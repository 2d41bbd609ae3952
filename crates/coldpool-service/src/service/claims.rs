//! Bounds the memory that a client is charged without an admission: what it says an earlier service granted,
//! and its unpooled memory. A false claim would take that memory from every other VM.

use std::time::{Duration, Instant};

use coldpool_protocol::PreviousState;
use coldpool_segment::{DomainId, PAGE_SIZE};

use super::Service;
use super::budget::get_client_charge;
use crate::client::{Client, ClientKey};
use crate::discovery::{get_resident_bytes, is_process_hidden};

/// How often unpooled memory that is not charged in full is measured again.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

impl Service {
    /// `None` if the domain has no quota.
    fn get_quota_room(&self, domain_id: DomainId) -> Option<usize> {
        let domains = self.domains.iter().filter(|(id, _)| self.has_same_name(**id, domain_id));
        let quota_bytes = domains.clone().filter_map(|(_, domain)| domain.config.quota_bytes).max()?;
        let clients = self.clients.values().filter(|client| self.has_same_name(client.domain_id, domain_id));
        let charges =
            clients.map(get_client_charge).chain(domains.map(|(_, domain)| domain.get_charged_bytes()));
        Some(quota_bytes.saturating_sub(charges.sum()))
    }

    /// The resident memory of process `pid` beyond what `get_charge` gives for its clients.
    fn get_uncharged_resident_bytes(&self, pid: u32, get_charge: fn(&Client) -> usize) -> usize {
        let clients = self.clients.values().filter(|client| client.pid == pid);
        get_resident_bytes(pid).saturating_sub(clients.map(get_charge).sum())
    }

    /// Lowers what `state` adds to the client's present charge until it fits.
    ///
    /// An allowance includes untouched pages, so the kernel cannot confirm it. But only a client that ran before
    /// this service did can have one that the service does not know, and it was within the quota.
    pub(super) fn limit_previous_state(&self, key: ClientKey, state: &mut PreviousState) {
        let client = &self.clients[&key];
        if state.allowance_bytes <= client.allowance_bytes && state.segments.is_empty() {
            return;
        }
        let is_credible = self.unknown_clients.may_be_earlier_client(client.pid);
        let mut room_bytes = self.get_quota_room(client.domain_id).unwrap_or(usize::MAX);
        if !is_credible {
            room_bytes = room_bytes.min(self.get_uncharged_resident_bytes(client.pid, get_client_charge));
        }
        state.allowance_bytes = state.allowance_bytes.min(client.allowance_bytes.saturating_add(room_bytes));
        room_bytes -= state.allowance_bytes.saturating_sub(client.allowance_bytes).min(room_bytes);
        let store = &self.domains[&client.domain_id].store;
        // The service learns the real size of a segment when it fetches the descriptor.
        for segment in state.segments.iter_mut().filter(|segment| store.get_segment(segment.id).is_none()) {
            segment.size =
                if is_credible { segment.size.min(room_bytes - room_bytes % PAGE_SIZE) } else { 0 };
            room_bytes -= segment.size.next_multiple_of(PAGE_SIZE);
        }
    }

    /// Charges the client's unpooled memory as far as it is resident, or within a quota. Returns whether the
    /// charge changed.
    pub(super) fn charge_unpooled_memory(&mut self, key: ClientKey) -> bool {
        let client = &self.clients[&key];
        let (old_bytes, mut bytes) = (client.unpooled_charge_bytes, client.report.unpooled_bytes);
        if bytes > old_bytes {
            let default_room = || if is_process_hidden(client.pid) { usize::MAX } else { 0 };
            let room_bytes = self
                .get_quota_room(client.domain_id)
                .unwrap_or_else(default_room)
                .max(self.get_uncharged_resident_bytes(client.pid, |client| client.unpooled_charge_bytes));
            bytes = bytes.min(old_bytes.saturating_add(room_bytes));
        }
        let client = self.get_client_mut(key);
        (client.unpooled_charge_bytes, client.unpooled_charge_time) = (bytes, Instant::now());
        bytes != old_bytes
    }

    /// A guest touches its unpooled memory without any report.
    pub(super) fn measure_unpooled_memory(&mut self) {
        let is_due = |(_, client): &(&ClientKey, &Client)| {
            client.unpooled_charge_bytes < client.report.unpooled_bytes
                && client.unpooled_charge_time.elapsed() >= MEASUREMENT_INTERVAL
        };
        for key in self.clients.iter().filter(is_due).map(|(key, _)| *key).collect::<Vec<_>>() {
            if self.charge_unpooled_memory(key) {
                let _ = self.write_record(key);
            }
        }
    }
}
