//! The domains' listeners and connections. Nothing here blocks.
//!
//! `close` can: it waits for a FUSE server's flush or a socket's `SO_LINGER`, and it frees a memfd of any size. So
//! whatever a peer can influence is closed on a thread of its domain. Each domain has an epoll instance of its own,
//! which leaves the main one while that thread is behind.
//!
//! A signal ends the wait of a socket, but nothing ends a flush. Only a descriptor that the service has received is
//! flushed, and a correct client sends only memfds. So a user's other descriptors get a process of their own, and the
//! service reads nothing more from that user until they are closed.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::os::fd::{AsFd, OwnedFd, RawFd};

use coldpool_linux::closing_process::close_in_child;
use coldpool_linux::interruption::interrupt_waits;
use coldpool_linux::socket::{Packet, PacketListener, PacketSocket};
use coldpool_protocol::{Channel, DomainName, Refusal, ServiceMessage, encode_message};
use coldpool_segment::{DomainId, SegmentId};
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::spill::SpillFile;
use super::workers::{Mailbox, Workers};
use crate::core::{ConnectionKey, Event, Peer, SegmentKey};

/// While a domain has this many descriptors to close, the service takes no input from it.
const MAX_CLOSING_COUNT: usize = 64;
/// The same holds while this many of its users have foreign descriptors to close, since one peer can have many uids.
const MAX_BLOCKED_USER_COUNT: usize = 4;
/// Sockets of one domain that are served before the others get a turn.
const MAX_EVENTS_PER_TURN: usize = 64;
/// Stands for the listener among the keys of connections.
pub const LISTENER_KEY: ConnectionKey = ConnectionKey(0);

pub struct Domain {
    name: DomainName,
    epoll: OwnedFd,
    /// Its key in the main epoll instance.
    token: u64,
    /// `None` once the domain is removed.
    listener: Option<PacketListener>,
    closer: Workers,
    closing_count: usize,
    /// By uid, the thread that closes descriptors that are no memfds, and their number.
    blocked_users: BTreeMap<u32, (Workers, usize)>,
}

impl Domain {
    fn is_congested(&self) -> bool {
        self.closing_count >= MAX_CLOSING_COUNT || self.blocked_users.len() >= MAX_BLOCKED_USER_COUNT
    }

    fn count_closing_descriptors(&self) -> usize {
        self.closing_count + self.blocked_users.values().map(|(_, count)| count).sum::<usize>()
    }
}

pub struct Connection {
    channel: Channel,
    pub domain: DomainId,
    pub pid: u32,
    /// That of its process, once that has been inspected.
    pub start_time: Option<u64>,
    pub uid: u32,
    /// It is not read until these inspections of its process have ended.
    pub inspection_count: usize,
    /// The core waits for [`Event::OutputRead`].
    is_tracked: bool,
    has_unread_descriptors: bool,
    is_closing: bool,
    /// Nothing more may be sent, and the core is about to hear of that.
    pub has_failed: bool,
    /// The fields of the `Action::Fetch` that has no answer yet.
    pub fetch: Option<Fetch>,
    pub new_spill_file: Option<SpillFile>,
    /// Kept until the peer has read its duplicate, so that the event loop is never the last to close it.
    pub sent_spill_file: Option<SpillFile>,
}

type Fetch = (DomainId, bool, Vec<(SegmentId, SegmentKey)>);

impl Connection {
    pub fn get_queue_length(&self) -> usize {
        self.channel.get_queue_length()
    }

    fn has_unread_output(&self) -> bool {
        self.get_queue_length() > 0 || self.channel.get_socket().has_unread_output().unwrap_or(false)
    }
}

pub struct Sockets {
    pub epoll: OwnedFd,
    domains: BTreeMap<DomainId, Domain>,
    tokens: HashMap<u64, DomainId>,
    connections: HashMap<ConnectionKey, Connection>,
    /// Connections whose progress may raise no event: the uid has too many descriptors in flight.
    stalled_connections: BTreeSet<ConnectionKey>,
    last_key: u64,
    /// That of the runtime directory.
    lock: RawFd,
    mailbox: Mailbox,
}

impl Sockets {
    /// The tokens up to `last_token` in [`Self::epoll`] are the caller's.
    pub fn new(last_token: u64, lock: RawFd, mailbox: Mailbox) -> io::Result<Self> {
        Ok(Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            domains: BTreeMap::new(),
            tokens: HashMap::new(),
            connections: HashMap::new(),
            stalled_connections: BTreeSet::new(),
            last_key: last_token,
            lock,
            mailbox,
        })
    }

    pub fn find_listening_domain(&self, name: &DomainName) -> Option<DomainId> {
        self.domains
            .iter()
            .find(|(_, domain)| domain.listener.is_some() && domain.name == *name)
            .map(|(id, _)| *id)
    }

    pub fn get_domain_name(&self, id: DomainId) -> &DomainName {
        &self.domains[&id].name
    }

    /// Returns the domain and the pid of each open connection.
    pub fn list_peers(&self) -> HashSet<(DomainName, u32)> {
        let connections = self.connections.values().filter(|connection| !connection.is_closing);
        connections
            .map(|connection| (self.get_domain_name(connection.domain).clone(), connection.pid))
            .collect()
    }

    /// Does the part of [`Self::add_domain`] that can fail. Dropping the result undoes it.
    pub fn prepare_domain(&mut self, name: DomainName, listener: PacketListener) -> io::Result<Domain> {
        self.last_key += 1;
        let (epoll, token) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, self.last_key);
        epoll::add(&epoll, &listener, EventData::new_u64(LISTENER_KEY.0), EventFlags::IN)?;
        epoll::add(&self.epoll, &epoll, EventData::new_u64(token), EventFlags::IN)?;
        let closer = Workers::new("coldpool-close");
        Ok(Domain {
            name,
            epoll,
            token,
            listener: Some(listener),
            closer,
            closing_count: 0,
            blocked_users: BTreeMap::new(),
        })
    }

    pub fn add_domain(&mut self, id: DomainId, domain: Domain) {
        tracing::info!(domain = %domain.name, "listening");
        self.tokens.insert(domain.token, id);
        self.domains.insert(id, domain);
    }

    /// Stops listening for all other domains. Their connections stay.
    pub fn retain_domains(&mut self, ids: &[DomainId]) {
        let busy_ids: BTreeSet<_> = self.connections.values().map(|connection| connection.domain).collect();
        self.domains.retain(|id, domain| {
            domain.listener.is_some() || domain.count_closing_descriptors() > 0 || busy_ids.contains(id)
        });
        self.tokens.retain(|_, id| self.domains.contains_key(id));
        let removed = self.domains.iter_mut().filter(|(id, _)| !ids.contains(id));
        for (id, listener) in
            removed.filter_map(|(id, domain)| Some((*id, domain.listener.take()?))).collect::<Vec<_>>()
        {
            self.close_socket(id, listener);
        }
    }

    /// Returns the domain with `token`, and some of its sockets that are ready.
    pub fn take_ready_sockets(&self, token: u64) -> Option<(DomainId, Vec<ConnectionKey>)> {
        let (id, mut events) = (*self.tokens.get(&token)?, Vec::with_capacity(MAX_EVENTS_PER_TURN));
        epoll::wait(&self.domains[&id].epoll, spare_capacity(&mut events), Some(&Timespec::default()))
            .ok()?;
        Some((id, events.into_iter().map(|event| ConnectionKey(event.data.u64())).collect()))
    }

    pub fn is_congested(&self, id: DomainId) -> bool {
        self.domains[&id].is_congested()
    }

    /// Whether the connection's process is being inspected, or its user has descriptors that are being closed. It is
    /// reported again afterwards.
    pub fn is_input_blocked(&self, key: ConnectionKey) -> bool {
        self.connections.get(&key).is_some_and(|connection| {
            connection.inspection_count > 0
                || self.domains[&connection.domain].blocked_users.contains_key(&connection.uid)
        })
    }

    pub fn accept_socket(&self, id: DomainId) -> Option<PacketSocket> {
        self.domains[&id].listener.as_ref().filter(|_| !self.is_congested(id))?.accept().ok()
    }

    pub fn add_connection(
        &mut self,
        socket: PacketSocket,
        domain: DomainId,
        &Peer { pid, uid, .. }: &Peer,
    ) -> Option<ConnectionKey> {
        self.last_key += 1;
        if epoll::add(
            &self.domains[&domain].epoll,
            &socket,
            EventData::new_u64(self.last_key),
            EventFlags::IN | EventFlags::ET,
        )
        .is_err()
        {
            self.close_socket(domain, socket);
            return None;
        }
        let (key, channel) = (ConnectionKey(self.last_key), Channel::new(socket));
        let connection = Connection {
            channel,
            domain,
            pid,
            start_time: None,
            uid,
            inspection_count: 0,
            is_tracked: false,
            has_unread_descriptors: false,
            is_closing: false,
            has_failed: false,
            fetch: None,
            new_spill_file: None,
            sent_spill_file: None,
        };
        self.connections.insert(key, connection);
        Some(key)
    }

    pub fn get_connection(&mut self, key: ConnectionKey) -> Option<&mut Connection> {
        self.connections.get_mut(&key).filter(|connection| !connection.is_closing)
    }

    /// Has the connection reported again if it is ready. While its output matters, that includes each read of the peer.
    pub fn rearm_connection(&self, key: ConnectionKey) {
        let Some(connection) = self.connections.get(&key) else { return };
        let flags = EventFlags::IN
            | EventFlags::ET
            | if connection.is_tracked { EventFlags::OUT } else { EventFlags::empty() };
        let _ = epoll::modify(
            &self.domains[&connection.domain].epoll,
            &connection.channel,
            EventData::new_u64(key.0),
            flags,
        );
    }

    /// An error means that the connection has ended. At the descriptor limit, the kernel closes what arrives within this
    /// call, so the caller must be within [`interrupt_waits`].
    pub fn receive_packet(&self, key: ConnectionKey, buffer: &mut [u8]) -> io::Result<Option<Packet>> {
        let connection = self.connections.get(&key).filter(|connection| !connection.is_closing);
        connection.map_or(Ok(None), |connection| connection.channel.receive_packet(buffer))
    }

    /// A failed send needs no handling here: the next receive reports the end of the connection.
    pub fn send_message(&mut self, key: ConnectionKey, message: &ServiceMessage, descriptors: Vec<OwnedFd>) {
        let Some(connection) = self.get_connection(key).filter(|connection| !connection.has_failed) else {
            return;
        };
        connection.has_unread_descriptors |= !descriptors.is_empty();
        connection.channel.enqueue(message, descriptors);
        if connection.channel.flush().is_err() {
            connection.channel.clear_queue();
        }
        let is_queued = connection.get_queue_length() > 0;
        let needs_tracking = is_queued
            || connection.has_unread_descriptors
            || matches!(message, ServiceMessage::Relocate { .. });
        if needs_tracking && !std::mem::replace(&mut connection.is_tracked, true) {
            self.rearm_connection(key);
        }
        self.stalled_connections.extend(is_queued.then_some(key));
    }

    /// Sends what is queued. Returns whether the peer has now read all the output that was tracked.
    pub fn flush_connection(&mut self, key: ConnectionKey) -> bool {
        let Some(connection) = self.connections.get_mut(&key).filter(|connection| connection.is_tracked)
        else {
            return false;
        };
        if connection.channel.flush().is_err() {
            connection.channel.clear_queue();
        }
        if connection.has_unread_output() {
            return false;
        }
        (connection.is_tracked, connection.has_unread_descriptors) = (false, false);
        self.stalled_connections.remove(&key);
        self.rearm_connection(key);
        true
    }

    pub fn list_stalled_connections(&self) -> Vec<ConnectionKey> {
        for domain in self.domains.values() {
            domain.closer.spawn_if_needed();
            domain.blocked_users.values().for_each(|(closer, _)| closer.spawn_if_needed());
        }
        self.stalled_connections.iter().copied().collect()
    }

    /// Ends the conversation. [`Self::remove_closed_connection`] must follow, now and after each of its events.
    pub fn end_connection(&mut self, key: ConnectionKey, refusal: Option<Refusal>) {
        let Some(connection) = self.get_connection(key) else { return };
        connection.is_closing = true;
        connection.channel.clear_queue();
        let socket = connection.channel.get_socket();
        refusal.into_iter().for_each(|refusal| {
            drop(socket.send_packet(&encode_message(&ServiceMessage::Refused(refusal)), &[]))
        });
        let _ = socket.shut_down_output();
        self.stalled_connections.insert(key);
    }

    /// The kernel counts a descriptor against this uid until the peer reads or drops it, so an ended connection is
    /// kept, and counted, until then. Returns whether it is gone now.
    pub fn remove_closed_connection(&mut self, key: ConnectionKey) -> bool {
        let Entry::Occupied(entry) = self.connections.entry(key) else { return false };
        let connection = entry.get();
        if !connection.is_closing || connection.has_unread_descriptors && connection.has_unread_output() {
            return false;
        }
        let Connection { channel, domain, .. } = entry.remove();
        self.stalled_connections.remove(&key);
        self.close_socket(domain, channel);
        true
    }

    /// Closing a connection or a listener also closes the descriptors that are queued in it.
    pub fn close_socket(&mut self, id: DomainId, socket: impl AsFd + Send + 'static) {
        let _ = epoll::delete(&self.domains[&id].epoll, &socket);
        // The peer must not wait for the thread.
        let _ = rustix::net::shutdown(&socket, rustix::net::Shutdown::Both);
        self.close_in_background(id, socket, 1);
    }

    /// Closes the descriptors of a packet from `uid`, which must not be blocked.
    pub fn close_descriptors(&mut self, id: DomainId, uid: u32, mut descriptors: Vec<OwnedFd>) {
        let foreign: Vec<_> =
            descriptors.extract_if(.., |file| rustix::fs::fcntl_get_seals(file).is_err()).collect();
        let counts = (descriptors.len(), foreign.len());
        self.close_in_background(id, descriptors, counts.0);
        if !foreign.is_empty() {
            let (closer, mailbox) = (Workers::new("coldpool-close"), self.mailbox.clone());
            let lock = self.lock;
            closer.submit(move |_| {
                close_in_child(foreign, lock);
                mailbox.post(move |service| service.sockets.unblock_user(id, uid));
            });
            self.update_domain(id, |domain| drop(domain.blocked_users.insert(uid, (closer, counts.1))));
        }
    }

    fn unblock_user(&mut self, id: DomainId, uid: u32) {
        self.update_domain(id, |domain| drop(domain.blocked_users.remove(&uid)));
        let connections = self
            .connections
            .iter()
            .filter(|(_, connection)| (connection.domain, connection.uid) == (id, uid));
        // The oldest go first, because a connection that sends such a descriptor is ended.
        let keys: BTreeSet<_> = connections.map(|(key, _)| *key).collect();
        keys.into_iter().for_each(|key| self.rearm_connection(key));
    }

    /// Drops `owner`, which has `count` descriptors, on the domain's thread.
    fn close_in_background(&mut self, id: DomainId, owner: impl Send + 'static, count: usize) {
        if count > 0 {
            let mailbox = self.mailbox.clone();
            self.update_domain(id, |domain| domain.closing_count += count);
            self.domains[&id].closer.submit(move |_| {
                interrupt_waits(|| drop(owner));
                mailbox.post(move |service| {
                    service.sockets.update_domain(id, |domain| domain.closing_count -= count)
                });
            });
        }
    }

    /// Applies `update`, which changes what the domain has to close.
    fn update_domain(&mut self, id: DomainId, update: impl FnOnce(&mut Domain)) {
        let domain = self.domains.get_mut(&id).expect("a domain outlives what it is closing");
        let was_congested = domain.is_congested();
        update(domain);
        if was_congested != domain.is_congested() {
            let flags = if was_congested { EventFlags::IN } else { EventFlags::empty() };
            let _ = epoll::modify(&self.epoll, &domain.epoll, EventData::new_u64(domain.token), flags);
        }
        self.mailbox
            .post_event(Event::ClosingCountChanged { domain: id, count: domain.count_closing_descriptors() });
    }
}
