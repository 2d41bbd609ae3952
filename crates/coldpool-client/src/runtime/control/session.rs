//! Connects and reconnects, and keeps the identity that outlasts a connection.

use std::os::fd::OwnedFd;
use std::sync::mpsc::SyncSender;
use std::time::Instant;

use coldpool_protocol::{
    Announcement, Capabilities, Channel, ClientId, ClientMessage, HeldSegment, PreviousState, Refusal, VmName,
};
use coldpool_segment::{DomainId, EncodingSet, SegmentId};

use super::connection::Connection;
use crate::core::ReconnectionSchedule;
use crate::error::Error;
use crate::runtime::endpoint::Endpoint;
use crate::runtime::shared::Shared;
use crate::store::base_table::BaseTable;

const CAPABILITIES: Capabilities = Capabilities::BASELINE
    .union(Capabilities::WIDE_SEGMENT_SLOTS)
    .union(Capabilities::UNPOOLED_ADMISSION)
    .union(Capabilities::RECORD_SPILLING)
    .union(Capabilities::WRITTEN_SEGMENTS)
    .union(Capabilities::MAX_STALL);

/// What a handshake gives the client.
pub struct Membership {
    pub client_id: ClientId,
    pub domain_id: DomainId,
    /// No other VM may see this one's pages.
    pub is_isolated: bool,
    /// The lock on this description tells a restarted service that the client is alive, even if paused.
    pub _ledger_record: Option<OwnedFd>,
}

pub struct Session {
    endpoint: Endpoint,
    vm_name: VmName,
    pub membership: Option<Membership>,
    pub bases: BaseTable,
    /// Present from `Hello` on; see [`Self::get_established_connection`].
    pub connection: Option<Connection>,
    schedule: ReconnectionSchedule<SyncSender<Result<(), Error>>>,
    has_exit_helper: bool,
}

impl Session {
    pub fn new(endpoint: Endpoint, vm_name: VmName, has_exit_helper: bool) -> Self {
        Self {
            endpoint,
            vm_name,
            membership: None,
            bases: BaseTable::default(),
            connection: None,
            schedule: ReconnectionSchedule::new(Instant::now()),
            has_exit_helper,
        }
    }

    pub fn get_domain_id(&self) -> Option<DomainId> {
        self.membership.as_ref().map(|membership| membership.domain_id)
    }

    pub fn get_established_connection(&mut self) -> Option<&mut Connection> {
        self.connection.as_mut().filter(|connection| connection.is_established)
    }

    /// The segments of the delivery in progress, if there is one.
    pub fn get_delivered_segments(&self) -> Option<&[SegmentId]> {
        self.connection.as_ref()?.delivered_segments.as_deref()
    }

    pub fn send(&mut self, message: &ClientMessage) {
        if let Some(connection) = &mut self.connection {
            connection.send(message);
        }
    }

    pub fn retry_now(&mut self) {
        self.schedule.request_attempt(Instant::now());
    }

    pub fn set_unpooled_memory(&mut self, has_unpooled_memory: bool) {
        self.schedule.set_unpooled_memory(has_unpooled_memory, Instant::now());
    }

    pub fn await_connection(&mut self, reply: SyncSender<Result<(), Error>>) {
        if self.get_established_connection().is_some() {
            let _ = reply.send(Ok(()));
        } else {
            self.schedule.add_waiter(reply, Instant::now());
        }
    }

    pub fn answer_waiters(&mut self, get_result: impl Fn() -> Result<(), Error>) {
        self.schedule.take_waiters().for_each(|reply| drop(reply.send(get_result())));
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.schedule.get_next_deadline(self.connection.is_some())
    }

    pub fn maintain_connection(&mut self, shared: &Shared) {
        let now = Instant::now();
        for reply in self.schedule.take_expired_waiters(now) {
            let _ = reply.send(Err(Error::NotConnected));
        }
        if self.connection.is_some() || !self.schedule.begin_attempt(now) {
            return;
        }
        let result = self.endpoint.connect();
        let is_dead =
            result.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionRefused);
        let rejection_time = shared.rejection_time.lock().unwrap_or(now);
        *shared.rejection_time.lock() = (!is_dead).then_some(rejection_time);
        match result {
            Ok(socket) => self.send_hello(shared, Connection::new(Channel::new(socket.into_private()))),
            Err(cause) => {
                let path = self.endpoint.get_path().to_owned();
                let copy_cause =
                    || cause.raw_os_error().map_or(cause.kind().into(), std::io::Error::from_raw_os_error);
                self.answer_waiters(|| Err(Error::Connect { path: path.clone(), cause: copy_cause() }));
            }
        }
    }

    fn send_hello(&mut self, shared: &Shared, mut connection: Connection) {
        shared.store.segments.close_unreferenced(&[]);
        let mut state = shared.lock();

        state.core.account.allowance.reset_connection();
        let held_segments = shared
            .store
            .segments
            .list_usages()
            .into_iter()
            .map(|segment| HeldSegment { id: segment.id, size: segment.size });
        let previous_state = self.membership.as_ref().map(|membership| PreviousState {
            client_id: membership.client_id,
            domain_id: membership.domain_id,
            allowance_bytes: state.core.account.allowance.get_granted_bytes(),
            segments: held_segments.collect(),
        });
        drop(state);
        let flags = if self.schedule.has_unpooled_memory() {
            Capabilities::HAS_UNPOOLED_MEMORY
        } else {
            Capabilities::NONE
        };
        let flags = if self.has_exit_helper { flags.union(Capabilities::HAS_EXIT_HELPER) } else { flags };
        let announcement =
            Announcement { encodings: EncodingSet::SUPPORTED, capabilities: CAPABILITIES.union(flags) };
        connection.send(&ClientMessage::Hello {
            vm_name: self.vm_name.clone(),
            announcement,
            previous_state,
        });
        self.connection = Some(connection);
    }

    /// Returns false if the service is older than release 0.3.0, would share the pages of an isolated VM, or names
    /// another domain than the segments that the client may hold.
    pub fn establish_connection(&mut self, membership: Membership, capabilities: Capabilities) -> bool {
        let is_acceptable = capabilities.contains(Capabilities::BASELINE)
            && self.membership.as_ref().is_none_or(|previous| {
                previous.domain_id == membership.domain_id
                    && (membership.is_isolated || !previous.is_isolated)
            });
        let Some(connection) = self.connection.as_mut().filter(|_| is_acceptable) else { return false };
        (connection.is_established, connection.capabilities) = (true, capabilities.intersect(CAPABILITIES));
        if let Some(descriptors) = self.bases.duplicate_descriptors() {
            connection.send_with_descriptors(&ClientMessage::Bases, descriptors);
        }
        self.membership = Some(membership);
        true
    }

    pub fn record_refusal(&mut self, refusal: &Refusal) {
        self.answer_waiters(|| Err(refusal.clone().into()));
        self.schedule.record_refusal(Instant::now());
    }
}
