//! Turns what arrives on the domains' sockets into events, with what the kernel reports about it.

use std::fs::File;
use std::os::fd::OwnedFd;

use coldpool_linux::interruption::interrupt_waits;
use coldpool_linux::process::generate_random;
use coldpool_linux::shared_buffer::get_fixed_size;
use coldpool_linux::socket::{MAX_PACKET_DESCRIPTORS, Packet};
use coldpool_protocol::{
    ClientId, ClientMessage, MAX_BATCH_PAGES, ProtocolError, Refusal, RefusalReason, decode_packet,
};
use coldpool_segment::{DomainId, PAGE_SIZE, SegmentId};

use super::Service;
use super::processes::is_privileged;
use super::segment_file::{SegmentFile, check_file_owner};
use super::sockets::LISTENER_KEY;
use crate::core::{ConnectionKey, Event, Inspection, Peer, check_protocol};

/// Messages that are read from one connection before the others get a turn.
const MAX_MESSAGES_PER_TURN: usize = 8;
/// A client that lets more messages than this queue up is disconnected.
const MAX_QUEUE_LENGTH: usize = 256;

impl Service {
    pub(super) fn serve_domain(&mut self, token: u64, buffer: &mut [u8]) {
        let Some((domain, keys)) = self.sockets.take_ready_sockets(token) else { return };
        // One timer for all sockets, because it takes longer than a read.
        interrupt_waits(|| {
            for key in &keys {
                match *key {
                    // The listener gets as many turns as the connections together.
                    LISTENER_KEY => {
                        _ = (0..keys.len().max(MAX_MESSAGES_PER_TURN)).all(|_| self.accept_connection(domain))
                    }
                    key => self.handle_input(key, |service| service.read_connection(domain, key, buffer)),
                }
            }
        });
    }

    /// Runs `handle`, whose events stem from the peer of connection `key`.
    pub(super) fn handle_input(&mut self, key: ConnectionKey, handle: impl FnOnce(&mut Self)) {
        self.input_connection = Some(key);
        handle(self);
        self.input_connection = None;
    }

    /// Returns false if there is none.
    fn accept_connection(&mut self, domain: DomainId) -> bool {
        let Some(socket) = self.sockets.accept_socket(domain) else { return false };
        let (Ok(credentials), Ok(fresh_id)) =
            (socket.get_peer_credentials(), generate_random().map(ClientId))
        else {
            self.sockets.close_socket(domain, socket);
            return true;
        };
        let is_privileged = is_privileged(credentials.uid);
        let mut groups =
            if is_privileged { Vec::new() } else { socket.get_peer_groups().unwrap_or_default() };
        groups.push(credentials.gid);
        let name = self.sockets.get_domain_name(domain);
        let is_former_member = self.former_members.is_member(name, credentials.pid);
        if self.former_members.count_connection(name, credentials.uid) {
            tracing::warn!(
                uid = credentials.uid,
                "a removed user floods a socket, so its VMs cannot reconnect"
            );
            self.update_former_access();
        }
        let peer =
            Peer { pid: credentials.pid, uid: credentials.uid, groups, is_privileged, is_former_member };
        if let Some(connection) = self.sockets.add_connection(socket, domain, &peer) {
            self.dispatch(Event::Connected { connection, domain, peer, fresh_id });
        }
        true
    }

    pub(super) fn advance_output(&mut self, key: ConnectionKey) {
        if self.sockets.flush_connection(key) {
            self.sockets
                .get_connection(key)
                .into_iter()
                .for_each(|connection| connection.sent_spill_file = None);
            self.dispatch(Event::OutputRead(key));
        }
        if self.sockets.remove_closed_connection(key) {
            self.dispatch(Event::SocketClosed(key));
        }
    }

    fn read_connection(&mut self, domain: DomainId, key: ConnectionKey, buffer: &mut [u8]) {
        let (uid, pid) =
            self.sockets.get_connection(key).map_or((0, 0), |connection| (connection.uid, connection.pid));
        for _ in 0..MAX_MESSAGES_PER_TURN {
            if self.sockets.is_input_blocked(key) {
                return self.advance_output(key);
            }
            if self.sockets.is_congested(domain) {
                break;
            }
            let result = self.sockets.receive_packet(key, buffer);
            // A client that answers a delivery has read it, and the core must know that first.
            self.advance_output(key);
            let mut packet = match result {
                Ok(Some(packet)) => packet,
                Ok(None) => return,
                Err(_) => return self.dispatch(Event::Disconnected { connection: key, refusal: None }),
            };
            let event = match decode_packet(buffer, packet.length) {
                Ok(message) => self
                    .inspect_message(key, &message, &mut packet)
                    .map(|inspection| (message, inspection))
                    .map_err(Some),
                Err(ProtocolError::Closed) => Err(None),
                Err(error) => Err(Some(RefusalReason::Protocol.with_detail(error))),
            };
            match event {
                Ok((
                    message @ (ClientMessage::Hello { .. }
                    | ClientMessage::Admit { .. }
                    | ClientMessage::AdmitUnpooled { .. }),
                    _,
                )) => self.inspect_sender(key, pid, message),
                Ok((message, inspection)) => {
                    self.dispatch(Event::Message { connection: key, message, inspection })
                }
                Err(refusal) => self.dispatch(Event::Disconnected { connection: key, refusal }),
            }
            self.bases.drop_offered_copies();
            packet.descriptors.extend(self.request.take().map(Into::into));
            self.sockets.close_descriptors(domain, uid, packet.descriptors);
        }
        self.sockets.rearm_connection(key);
    }

    fn inspect_message(
        &mut self,
        key: ConnectionKey,
        message: &ClientMessage,
        packet: &mut Packet,
    ) -> Result<Inspection, Refusal> {
        let Some(connection) = self.sockets.get_connection(key) else { return Ok(Inspection::None) };
        let max_descriptor_count = match message {
            ClientMessage::Publish { .. } => 1,
            ClientMessage::Segments | ClientMessage::Bases => MAX_PACKET_DESCRIPTORS,
            _ => 0,
        };
        check_protocol(
            packet.descriptors.len() <= max_descriptor_count,
            "the message carries too many descriptors",
        )?;
        check_protocol(connection.get_queue_length() <= MAX_QUEUE_LENGTH, "too many answers are unread")?;
        Ok(match message {
            ClientMessage::Publish { .. } if packet.has_lost_descriptors => Inspection::None,
            ClientMessage::Publish { fingerprints, .. } => {
                let valid_sizes = fingerprints.len() * PAGE_SIZE..=MAX_BATCH_PAGES * PAGE_SIZE;
                let is_valid_size =
                    |size: usize| size.is_multiple_of(PAGE_SIZE) && valid_sizes.contains(&size);
                // A failed read would fail the segment, and with it the requests of other clients.
                let is_valid = |request: &mut OwnedFd| {
                    get_fixed_size(&*request).is_some_and(is_valid_size)
                        && rustix::io::pread(&*request, &mut [0_u8; 0], 0).is_ok()
                };
                self.request = packet.descriptors.pop_if(is_valid).map(File::from);
                check_protocol(
                    self.request.is_some(),
                    "Publish must carry a readable memfd of fixed size, with a whole page per fingerprint",
                )?;
                Inspection::Request
            }
            ClientMessage::Segments => {
                let (domain, fetch, mut files) = (connection.domain, connection.fetch.take(), Vec::new());
                let Some((identity, is_owned, keys)) = fetch else {
                    return check_protocol(false, "Segments must answer FetchSegments")
                        .map(|()| Inspection::None);
                };
                for file in packet.descriptors.iter().filter_map(SegmentFile::reopen) {
                    let entry = keys.iter().find(|(id, _)| *id == SegmentId(file.get_inode_number()));
                    let Some((_, key)) = entry.filter(|(_, key)| self.segments.get_file(*key).is_none())
                    else {
                        continue;
                    };
                    let is_acceptable = if is_owned { Ok(()) } else { check_file_owner(&file) };
                    match is_acceptable.and_then(|()| SegmentFile::open(file, identity)) {
                        Ok(file) => files.push((*key, self.segments.insert_file(*key, file))),
                        Err(error) => self.log.write_vm_line(
                            self.sockets.get_domain_name(domain).clone(),
                            format!("ignoring a VM's segment: {error}"),
                        ),
                    }
                }
                Inspection::Segments { files, has_lost_descriptors: packet.has_lost_descriptors }
            }
            ClientMessage::Bases => Inspection::Bases(self.bases.offer_copies(&packet.descriptors)),
            _ => Inspection::None,
        })
    }
}
