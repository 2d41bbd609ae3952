//! Sends segments to a client, within its descriptor limit and this uid's limit on descriptors in flight.

use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_protocol::{MAX_HELD_SEGMENTS, Refusal, RefusalReason, ServiceMessage};
use coldpool_segment::SegmentId;

use super::Service;
use crate::client::ClientKey;

/// Limit on the descriptors that one connection leaves unread.
const MAX_UNREAD_DESCRIPTORS: usize = 2 * MAX_PACKET_DESCRIPTORS;

impl Service {
    /// Descriptors that may be sent to the client now.
    ///
    /// The kernel counts descriptors in flight per sending uid, against `RLIMIT_NOFILE`. Each domain gets an
    /// equal part of half that limit, so one whose clients stop reading cannot block the others.
    pub(super) fn get_transmission_room(&self, key: ClientKey) -> usize {
        let Some(connection) = self.get_connection(key) else { return 0 };
        let domain_limit = (self.descriptor_limit / 2 / self.config.domains.len().max(1)).max(4);
        let domain_connections =
            self.connections.values().filter(|other| other.domain_id == connection.domain_id);
        let domain_room =
            domain_limit.saturating_sub(domain_connections.map(|other| other.unread_descriptor_count).sum());
        let connection_room =
            MAX_UNREAD_DESCRIPTORS.min(domain_limit / 2).saturating_sub(connection.unread_descriptor_count);
        // Even in a domain that is out of room, a client that reads gets the segment that it asked for.
        domain_room
            .min(connection_room)
            .max(usize::from(connection.unread_descriptor_count == 0))
            .min(MAX_PACKET_DESCRIPTORS)
    }

    /// Refuses a client that has not read enough of its earlier answers to be sent another segment.
    pub(super) fn check_transmission_room(&mut self, key: ClientKey) -> Result<(), Refusal> {
        let is_reading = self.get_connection_mut(key).is_some_and(|connection| {
            connection.update_unread_descriptor_count();
            !connection.has_backlog()
        });
        if is_reading && self.get_transmission_room(key) > 0 {
            return Ok(());
        }
        Err(RefusalReason::Descriptors.with_detail("the client has not read its earlier deliveries"))
    }

    /// Makes the client a holder of `ids`: first in the ledger, then by sending those that it lacks.
    pub(super) fn deliver_segments(&mut self, key: ClientKey, ids: &[SegmentId]) -> Result<(), Refusal> {
        let client = &self.clients[&key];
        let (domain_id, new_ids): (_, Vec<_>) =
            (client.domain_id, ids.iter().copied().filter(|id| !client.segments.contains(id)).collect());
        if new_ids.is_empty() {
            return Ok(());
        }
        let unread_count =
            self.get_connection(key).map_or(0, |connection| connection.unread_descriptor_count);
        if client.segments.len() + new_ids.len() > MAX_HELD_SEGMENTS || unread_count > MAX_UNREAD_DESCRIPTORS
        {
            return Err(RefusalReason::Descriptors.with_detail("the client cannot take more segments now"));
        }
        let refuse_internal =
            |error| RefusalReason::Internal.with_detail(format_args!("cannot deliver a segment: {error}"));
        let open_segment = |id: &SegmentId| {
            let file =
                self.domains[&domain_id].store.get_segment(*id).and_then(|segment| segment.get_usable_file());
            file.ok_or(std::io::ErrorKind::NotFound)?.file.reopen()
        };
        let mut descriptors =
            new_ids.iter().map(open_segment).collect::<Result<Vec<_>, _>>().map_err(refuse_internal)?;
        self.get_client_mut(key).segments.extend(&new_ids);
        if let Err(error) = self.write_record(key) {
            self.get_client_mut(key).segments.retain(|id| !new_ids.contains(id));
            return Err(refuse_internal(error));
        }
        for id in new_ids {
            self.get_domain_mut(domain_id)
                .store
                .get_segment_mut(id)
                .expect("the segment was just opened")
                .holders
                .insert(key);
        }
        while !descriptors.is_empty() {
            let packet = descriptors.split_off(descriptors.len().saturating_sub(MAX_PACKET_DESCRIPTORS));
            self.send_with_descriptors(key, &ServiceMessage::Segments, packet);
        }
        Ok(())
    }
}
