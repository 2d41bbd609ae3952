//! Connects and reconnects, and keeps the identity that outlasts a connection.

use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use coldpool_protocol::{Channel, ClientId, ClientMessage, HeldSegment, PreviousState, Refusal, VmName};
use coldpool_segment::{DomainId, EncodingSet};

use super::ControlThread;
use super::connection::Connection;
use crate::endpoint::Endpoint;
use crate::error::Error;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
/// A refusal is unlikely to end soon, and the service logs each one.
const REFUSED_RECONNECT_INTERVAL: Duration = Duration::from_secs(5);
/// How long a caller waits for a service that accepted the connection. It can fall 6 s behind when
/// 2,000 VMs start at once on saturated cores.
const WELCOME_TIMEOUT: Duration = Duration::from_secs(15);

/// What a `Welcome` gives the client.
pub struct Membership {
    pub client_id: ClientId,
    pub domain_id: DomainId,
    /// The lock on this description tells a restarted service that the client is alive, even if paused.
    pub _ledger_record: OwnedFd,
}

pub struct Session {
    endpoint: Endpoint,
    vm_name: VmName,
    pub membership: Option<Membership>,
    next_attempt_time: Instant,
    /// Callers that wait for the connection, each with its deadline.
    waiters: Vec<(SyncSender<Result<(), Error>>, Instant)>,
}

impl Session {
    pub fn new(endpoint: Endpoint, vm_name: VmName) -> Self {
        Self { endpoint, vm_name, membership: None, next_attempt_time: Instant::now(), waiters: Vec::new() }
    }

    pub fn retry_now(&mut self) {
        self.next_attempt_time = Instant::now();
    }

    fn answer_waiters(&mut self, get_result: impl Fn() -> Result<(), Error>) {
        self.waiters.drain(..).for_each(|(reply, _)| drop(reply.send(get_result())));
    }
}

impl ControlThread {
    pub(super) fn get_established_connection(&mut self) -> Option<&mut Connection> {
        self.connection.as_mut().filter(|connection| connection.is_established)
    }

    pub(super) fn await_connection(&mut self, reply: SyncSender<Result<(), Error>>) {
        if self.get_established_connection().is_some() {
            let _ = reply.send(Ok(()));
        } else {
            self.session.retry_now();
            self.session.waiters.push((reply, Instant::now() + WELCOME_TIMEOUT));
        }
    }

    pub(super) fn get_connection_deadline(&self) -> Option<Instant> {
        let attempt_time = self.connection.is_none().then_some(self.session.next_attempt_time);
        self.session.waiters.iter().map(|(_, deadline)| *deadline).chain(attempt_time).min()
    }

    pub(super) fn maintain_connection(&mut self) {
        let now = Instant::now();
        for (reply, _) in self.session.waiters.extract_if(.., |(_, deadline)| *deadline <= now) {
            let _ = reply.send(Err(Error::NotConnected));
        }
        if self.connection.is_some() || now < self.session.next_attempt_time {
            return;
        }
        self.session.next_attempt_time = now + RECONNECT_INTERVAL;
        match self.session.endpoint.connect() {
            Ok(socket) => self.send_hello(Connection::new(Channel::new(socket))),
            Err(cause) => {
                let path = self.session.endpoint.get_path().to_owned();
                let copy_cause =
                    || cause.raw_os_error().map_or(cause.kind().into(), std::io::Error::from_raw_os_error);
                self.session
                    .answer_waiters(|| Err(Error::Connect { path: path.clone(), cause: copy_cause() }));
            }
        }
    }

    fn send_hello(&mut self, mut connection: Connection) {
        self.release_segments(&[]);
        // `Hello` states the allowance in full.
        self.escrow.returned_bytes = 0;
        let pager = self.shared.pager.lock();
        let held_segments = pager
            .segments
            .iterate_segments()
            .map(|segment| HeldSegment { id: segment.get_id(), size: segment.get_file().get_size() });
        let previous_state = self.session.membership.as_ref().map(|membership| PreviousState {
            client_id: membership.client_id,
            domain_id: membership.domain_id,
            allowance_bytes: pager.allowance_bytes,
            segments: held_segments.collect(),
        });
        drop(pager);
        let vm_name = self.session.vm_name.clone();
        connection.send(&ClientMessage::Hello { vm_name, encodings: EncodingSet::SUPPORTED, previous_state });
        self.connection = Some(connection);
    }

    pub(super) fn establish_connection(&mut self, membership: Membership) {
        self.session.membership = Some(membership);
        if let Some(connection) = &mut self.connection {
            connection.is_established = true;
        }
        self.shared.is_connected.store(true, Ordering::Relaxed);
        self.send_report();
        self.session.answer_waiters(|| Ok(()));
    }

    pub(super) fn handle_connection_refusal(&mut self, refusal: &Refusal) {
        self.session.answer_waiters(|| Err(refusal.clone().into()));
        self.session.next_attempt_time = Instant::now() + REFUSED_RECONNECT_INTERVAL;
        self.close_connection();
    }

    pub(super) fn close_connection(&mut self) {
        self.connection = None;
        self.shared.is_connected.store(false, Ordering::Relaxed);
        self.escrow.reclaim = None;
        self.publisher.end_exchange(&self.shared);
        self.finish_admission(Err(Error::NotConnected));
    }
}
