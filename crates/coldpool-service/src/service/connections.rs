//! Accepts, reads, writes and closes the connections of clients. Nothing here blocks.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use coldpool_linux::socket::PacketSocket;
use coldpool_protocol::{Channel, ProtocolError, Refusal, RefusalReason, ServiceMessage, decode_packet};
use coldpool_segment::DomainId;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::{EventSource, Service};
use crate::client::ClientKey;

/// Limit on the connections, and on the clients, of one process.
pub const MAX_CLIENTS_PER_PROCESS: usize = 32;
/// Messages that are read from one connection before the others get a turn.
const MAX_MESSAGES_PER_TURN: usize = 8;
/// With thousands of clients on a busy host, every turn includes a tick.
const MAX_ACCEPTS_PER_TURN: usize = 32;
/// A client that lets more messages than this queue up is disconnected.
const MAX_QUEUE_LENGTH: usize = 256;
/// A client that lets more messages than this queue up gets no credit.
const MAX_BACKLOG_LENGTH: usize = 8;
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionKey(pub u64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    AwaitingHello {
        since: Instant,
    },
    Established(ClientKey),
    /// Descriptors that the peer has not read count against this uid's limit until it closes its end, so
    /// the connection is kept, and counted, until then.
    Closing,
}

pub struct Connection {
    channel: Channel,
    /// The domain of the listening socket.
    pub domain_id: DomainId,
    pub pid: u32,
    pub phase: Phase,
    /// Descriptors sent since the peer was last seen to have read everything.
    pub unread_descriptor_count: usize,
}

impl Connection {
    pub fn has_queued_output(&self) -> bool {
        self.channel.get_queue_length() > 0
    }

    /// Relocation queues a message or two behind a full socket; more means that the peer does not read.
    pub fn has_backlog(&self) -> bool {
        self.channel.get_queue_length() > MAX_BACKLOG_LENGTH
    }

    /// A failed send needs no handling here: the next receive reports the end of the connection.
    fn send(&mut self, message: &ServiceMessage, descriptors: Vec<OwnedFd>) {
        self.unread_descriptor_count += descriptors.len();
        self.channel.enqueue(message, descriptors);
        self.flush();
    }

    fn flush(&mut self) {
        if self.channel.flush().is_err() {
            self.channel.clear_queue();
        }
    }

    pub fn update_unread_descriptor_count(&mut self) {
        if self.unread_descriptor_count > 0
            && !self.has_queued_output()
            && self.channel.get_socket().has_unread_output().is_ok_and(|has_unread| !has_unread)
        {
            self.unread_descriptor_count = 0;
        }
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.channel.as_fd()
    }
}

impl Service {
    pub(super) fn accept_connections(&mut self, domain_id: DomainId) {
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            let listener = self.domains.get(&domain_id).and_then(|domain| domain.listener.as_ref());
            let Some(Ok(socket)) = listener.map(|listener| listener.accept()) else { return };
            self.add_connection(socket, domain_id);
        }
    }

    fn add_connection(&mut self, socket: PacketSocket, domain_id: DomainId) {
        let result = self.check_peer(&socket, domain_id).and_then(|pid| {
            let key = self.add_event_source(EventSource::Connection);
            self.watch_descriptor(&socket, key)
                .map_err(|error| RefusalReason::Internal.with_detail(error))?;
            Ok((ConnectionKey(key), pid))
        });
        let mut channel = Channel::new(socket);
        match result {
            Ok((key, pid)) => {
                let phase = Phase::AwaitingHello { since: Instant::now() };
                self.connections
                    .insert(key, Connection { channel, domain_id, pid, phase, unread_descriptor_count: 0 });
            }
            Err(refusal) => {
                let pid = channel.get_socket().get_peer_credentials().map_or(0, |peer| peer.pid);
                self.count_refusal(domain_id, pid, &refusal);
                channel.enqueue(&ServiceMessage::Refused(refusal), Vec::new());
                let _ = channel.flush();
                self.close_socket(domain_id, channel);
            }
        }
    }

    /// Returns the pid of a peer that may join the domain.
    fn check_peer(&self, socket: &PacketSocket, domain_id: DomainId) -> Result<u32, Refusal> {
        let peer =
            socket.get_peer_credentials().map_err(|error| RefusalReason::Internal.with_detail(error))?;
        let config = &self.domains[&domain_id].config;
        if !config
            .allows_user(peer.uid, || [socket.get_peer_groups().unwrap_or_default(), vec![peer.gid]].concat())
        {
            return Err(RefusalReason::Permission
                .with_detail(format_args!("uid {} may not join domain {}", peer.uid, config.name)));
        }
        let process_connections = self.connections.values().filter(|connection| connection.pid == peer.pid);
        if peer.pid != 0 && process_connections.count() >= MAX_CLIENTS_PER_PROCESS {
            return Err(RefusalReason::Descriptors
                .with_detail(format_args!("a process may have {MAX_CLIENTS_PER_PROCESS} connections")));
        }
        // Segments yield to connections, which the clients of an earlier service need. Half of the
        // reserve stays for compaction.
        let capacity = self.descriptor_limit / 2;
        if self.connections.len() >= capacity
            || !self.has_connection_share(domain_id, capacity)
            || self.get_free_descriptor_count() <= self.descriptor_limit / 32
        {
            return Err(self.build_descriptor_refusal());
        }
        Ok(peer.pid)
    }

    pub(super) fn read_connection(&mut self, key: ConnectionKey, flags: EventFlags, buffer: &mut [u8]) {
        for _ in 0..MAX_MESSAGES_PER_TURN {
            if self.suspend_if_congested(key.0) {
                return;
            }
            let Some(connection) = self.connections.get(&key) else { return };
            let (domain_id, phase) = (connection.domain_id, connection.phase);
            let mut packet = match phase {
                Phase::Closing if flags.intersects(EventFlags::HUP | EventFlags::ERR) => {
                    return self.remove_connection(key);
                }
                Phase::Closing => return,
                _ if connection.channel.get_queue_length() > MAX_QUEUE_LENGTH => {
                    let refusal = RefusalReason::Protocol
                        .with_detail(format_args!("more than {MAX_QUEUE_LENGTH} answers are unread"));
                    return self.close_connection(key, Some(refusal));
                }
                _ => match connection.channel.receive_packet(buffer) {
                    Ok(Some(packet)) => packet,
                    Ok(None) => return,
                    Err(_) => return self.close_connection(key, None),
                },
            };
            let result = match decode_packet(buffer, packet.length) {
                Ok(message) => self.handle_message(key, phase, message, &mut packet).map_err(Some),
                Err(ProtocolError::Closed) => Err(None),
                Err(error) => Err(Some(RefusalReason::Protocol.with_detail(error))),
            };
            self.close_descriptors(domain_id, packet.descriptors);
            if let Err(refusal) = result {
                return self.close_connection(key, refusal);
            }
        }
    }

    /// Ends the connection. Its client stays charged for as long as it holds its ledger record.
    pub(super) fn close_connection(&mut self, key: ConnectionKey, refusal: Option<Refusal>) {
        let Some(connection) = self.connections.get_mut(&key) else { return };
        let (domain_id, pid) = (connection.domain_id, connection.pid);
        let phase = std::mem::replace(&mut connection.phase, Phase::Closing);
        connection.channel.clear_queue();
        if let Some(refusal) = &refusal {
            connection.send(&ServiceMessage::Refused(refusal.clone()), Vec::new());
            connection.channel.clear_queue();
        }
        connection.update_unread_descriptor_count();
        let socket = connection.channel.get_socket();
        let is_lingering = connection.unread_descriptor_count > 0
            && socket.shut_down_output().is_ok()
            && epoll::modify(&self.epoll, socket, EventData::new_u64(key.0), EventFlags::ET).is_ok();
        if !is_lingering {
            self.remove_connection(key);
        }
        refusal.iter().for_each(|refusal| self.count_refusal(domain_id, pid, refusal));
        if let Phase::Established(client_key) = phase {
            self.end_session(client_key);
        }
    }

    /// Keeps a closing connection until its descriptors are read or dropped, whatever the peer signals.
    fn remove_connection(&mut self, key: ConnectionKey) {
        if let Some(connection) = self.connections.get_mut(&key) {
            connection.update_unread_descriptor_count();
            if connection.unread_descriptor_count == 0
                && let Some(connection) = self.connections.remove(&key)
            {
                self.event_sources.remove(&key.0);
                self.close_socket(connection.domain_id, connection);
            }
        }
    }

    pub(super) fn close_silent_connections(&mut self) {
        for (key, phase) in
            self.connections.iter().map(|(key, connection)| (*key, connection.phase)).collect::<Vec<_>>()
        {
            match phase {
                Phase::AwaitingHello { since } if since.elapsed() > HELLO_TIMEOUT => {
                    self.close_connection(key, None)
                }
                Phase::Closing => self.remove_connection(key),
                _ => {}
            }
        }
    }

    pub(super) fn flush_connections(&mut self) {
        for connection in self.connections.values_mut() {
            connection.flush();
            connection.update_unread_descriptor_count();
        }
    }

    pub(super) fn get_connection(&self, key: ClientKey) -> Option<&Connection> {
        self.connections.get(&self.clients.get(&key)?.session.as_ref()?.connection)
    }

    pub(super) fn get_connection_mut(&mut self, key: ClientKey) -> Option<&mut Connection> {
        self.connections.get_mut(&self.clients.get(&key)?.session.as_ref()?.connection)
    }

    /// Does nothing if the client is not connected.
    pub(super) fn send(&mut self, key: ClientKey, message: &ServiceMessage) {
        self.send_with_descriptors(key, message, Vec::new());
    }

    pub(super) fn send_with_descriptors(
        &mut self,
        key: ClientKey,
        message: &ServiceMessage,
        descriptors: Vec<OwnedFd>,
    ) {
        if let Some(connection) = self.get_connection_mut(key) {
            connection.send(message, descriptors);
        }
    }
}
