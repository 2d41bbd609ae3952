//! The service's state and its event loop. Each submodule handles one group of events.

mod budget;
mod claims;
mod closing;
mod configuration;
mod connections;
mod credits;
mod delivery;
mod fair_share;
mod membership;
mod messages;
mod operator;
mod placement;
mod publication;
mod rebalancing;
mod reclamation;
mod recovery;
mod relocation;
mod rewriting;
mod rounds;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_linux::process::{configure_allocator, trim_allocator};
use coldpool_linux::thread::request_high_priority;
use coldpool_linux::waker::Waker;
use coldpool_operator::CompactionStatus;
use coldpool_protocol::{DomainName, EvictionMode, MAX_MESSAGE_SIZE, RoundId};
use coldpool_segment::DomainId;
use crossbeam_channel::Receiver;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};

use self::connections::Connection;
pub use self::connections::ConnectionKey;
pub use self::publication::Epoch;
use self::reclamation::DeletionWatcher;
use crate::client::{Client, ClientKey};
use crate::compaction::Round;
use crate::discovery::UnknownClients;
use crate::domain::{Counters, Domain};
use crate::ledger::Ledger;
use crate::log_limit::LogLimit;
use crate::runtime_directory::RuntimeDirectory;
use crate::workers::{Callback, Mailbox, Workers};
use crate::{Config, ServiceHandle, StartError};

/// The service stays below this many descriptors, whatever its limit allows.
const MAX_DESCRIPTORS: usize = 19_900;
/// Period of the timers that work in progress depends on.
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// Period of the scans for exited clients and for garbage.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);

/// Prepares the calling process to be a service.
pub fn configure_process() -> io::Result<()> {
    // Keeps other processes of the same uid away from this one's memory and descriptors.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    configure_allocator();
    Ok(())
}

/// What an epoll event refers to.
#[derive(Clone, Copy)]
enum EventSource {
    Mailbox,
    OperatorSocket,
    DeletionWatcher,
    Listener(DomainId),
    Connection,
}

pub struct Service {
    config: Config,
    runtime_directory: RuntimeDirectory,
    ledger: Ledger,
    mode_override: Option<EvictionMode>,
    descriptor_limit: usize,

    epoll: OwnedFd,
    event_sources: HashMap<u64, EventSource>,
    waker: Arc<Waker>,
    handle: ServiceHandle,
    callbacks: Receiver<Callback<Service>>,
    operator_listener: UnixListener,
    deletion_watcher: DeletionWatcher,
    workers: Workers<Service>,
    /// Descriptors of released segments that the workers have yet to close.
    closing_segment_count: usize,
    /// Source of every key and round identifier.
    next_key: u64,
    recovery_start_time: Instant,
    is_stopping: bool,

    domains: HashMap<DomainId, Domain>,
    clients: BTreeMap<ClientKey, Client>,
    connections: HashMap<ConnectionKey, Connection>,
    unknown_clients: UnknownClients,
    rounds: BTreeMap<RoundId, Round>,
    /// Domains with queued credit requests, in the order of their turns.
    credit_rotation: VecDeque<DomainId>,
    /// Until then, or until every known client is back, nothing is granted.
    recovery_deadline: Option<Instant>,
    needs_rebalancing: bool,
    host_counters: Counters,
    log_limits: HashMap<DomainName, LogLimit>,
    compaction_counters: CompactionStatus,
}

impl Service {
    /// Locks the runtime directory, accounts for the clients of an earlier service, and listens.
    pub fn start(config: Config) -> Result<Self, StartError> {
        config.validate()?;
        let runtime_directory = RuntimeDirectory::lock(&config.runtime_directory)?;
        let waker = Arc::new(Waker::new()?);
        let (mailbox, callbacks) = Mailbox::new(waker.clone());
        let descriptor_limit =
            getrlimit(Resource::Nofile).current.and_then(|limit| usize::try_from(limit).ok());
        let mut service = Self {
            config: Config { domains: Vec::new(), ..config.clone() },
            ledger: Ledger::new(runtime_directory.create_ledger_directory()?),
            mode_override: runtime_directory.read_mode_override(),
            descriptor_limit: descriptor_limit.unwrap_or(usize::MAX).min(MAX_DESCRIPTORS),
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC).map_err(io::Error::from)?,
            event_sources: HashMap::new(),
            waker,
            handle: ServiceHandle(mailbox.clone()),
            callbacks,
            operator_listener: runtime_directory.bind_operator_socket()?,
            deletion_watcher: DeletionWatcher::new()?,
            workers: Workers::new("coldpool-encode", mailbox),
            closing_segment_count: 0,
            next_key: 0,
            recovery_start_time: Instant::now(),
            is_stopping: false,
            domains: HashMap::new(),
            clients: BTreeMap::new(),
            connections: HashMap::new(),
            unknown_clients: UnknownClients::discover(runtime_directory.get_path(), &config.domains),
            rounds: BTreeMap::new(),
            credit_rotation: VecDeque::new(),
            recovery_deadline: None,
            needs_rebalancing: false,
            host_counters: Counters::default(),
            log_limits: HashMap::new(),
            compaction_counters: CompactionStatus::default(),
            runtime_directory,
        };
        let keys = [EventSource::Mailbox, EventSource::OperatorSocket, EventSource::DeletionWatcher]
            .map(|source| service.add_event_source(source));
        for (key, descriptor) in keys.into_iter().zip([
            service.waker.as_fd(),
            service.operator_listener.as_fd(),
            service.deletion_watcher.as_fd(),
        ]) {
            service.watch_descriptor(descriptor, key)?;
        }
        service.apply_config(config)?;
        service.recover_clients()?;
        Ok(service)
    }

    pub fn get_handle(&self) -> ServiceHandle {
        self.handle.clone()
    }

    /// Serves until [`ServiceHandle::shut_down`].
    pub fn run(mut self) -> io::Result<()> {
        // Every client waits for this one thread, which busy guests and their fault threads would starve.
        request_high_priority();
        let mut events = Vec::with_capacity(256);
        let mut message_buffer = vec![0; MAX_MESSAGE_SIZE];
        let (mut tick_time, mut maintenance_time) = (Instant::now(), Instant::now());
        let mut needs_trim = false;
        while !self.is_stopping {
            let wake_time = if self.has_pending_work() { tick_time } else { maintenance_time };
            let timeout = Timespec::try_from(wake_time.saturating_duration_since(Instant::now()))
                .map_err(io::Error::other)?;
            match epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&timeout)) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(errno) => return Err(errno.into()),
            }
            needs_trim |= !events.is_empty();
            for event in events.drain(..) {
                self.handle_event(event.data.u64(), event.flags, &mut message_buffer);
            }
            let now = Instant::now();
            if now >= maintenance_time {
                maintenance_time = now + MAINTENANCE_INTERVAL;
                self.run_maintenance();
                if self.workers.get_thread_count() == 0 && std::mem::take(&mut needs_trim) {
                    trim_allocator();
                }
            }
            if now >= tick_time {
                tick_time = now + TICK_INTERVAL;
                self.run_tick();
            }
            self.grant_credits();
        }
        Ok(())
    }

    pub(crate) fn stop(&mut self) {
        self.is_stopping = true;
    }

    fn handle_event(&mut self, key: u64, flags: epoll::EventFlags, message_buffer: &mut [u8]) {
        match self.event_sources.get(&key).copied() {
            Some(EventSource::Mailbox) => {
                self.waker.reset();
                // Callbacks that arrive meanwhile wake the loop again, so sockets get their turn.
                for _ in 0..self.callbacks.len() {
                    self.callbacks.try_recv().into_iter().for_each(|callback| callback(self));
                }
            }
            Some(EventSource::OperatorSocket) => self.accept_operator(),
            Some(EventSource::DeletionWatcher) => self.uncharge_deleted_segments(),
            Some(EventSource::Listener(_)) if self.suspend_if_congested(key) => {}
            Some(EventSource::Listener(domain_id)) => self.accept_connections(domain_id),
            Some(EventSource::Connection) => self.read_connection(ConnectionKey(key), flags, message_buffer),
            None => {}
        }
    }

    fn has_pending_work(&self) -> bool {
        self.needs_rebalancing
            || self.recovery_deadline.is_some()
            || !self.rounds.is_empty()
            || !self.credit_rotation.is_empty()
            || self
                .domains
                .values()
                .any(|domain| !domain.epochs.is_empty() || domain.store.has_unindexed_segments())
            || self.connections.values().any(Connection::has_queued_output)
    }

    fn run_tick(&mut self) {
        self.flush_connections();
        self.advance_recovery();
        for domain_id in self.domains.keys().copied().collect::<Vec<_>>() {
            self.seal_finished_epochs(domain_id);
        }
        self.advance_rounds();
        self.release_unheld_segments();
        if std::mem::take(&mut self.needs_rebalancing) {
            self.rebalance_allowances();
        }
    }

    fn run_maintenance(&mut self) {
        self.close_silent_connections();
        self.remove_exited_clients();
        self.measure_unpooled_memory();
        self.remove_empty_domains();
        self.fetch_missing_segments();
        self.workers.spawn_if_needed();
        self.domains.values().for_each(|domain| domain.closer.spawn_if_needed());
        self.start_rounds();
        // Timeouts change the claims without any message.
        self.needs_rebalancing = true;
    }

    fn allocate_key(&mut self) -> u64 {
        self.next_key += 1;
        self.next_key
    }

    fn add_event_source(&mut self, source: EventSource) -> u64 {
        let key = self.allocate_key();
        self.event_sources.insert(key, source);
        key
    }

    fn watch_descriptor(&self, descriptor: impl AsFd, key: u64) -> io::Result<()> {
        Ok(epoll::add(&self.epoll, descriptor, epoll::EventData::new_u64(key), epoll::EventFlags::IN)?)
    }

    fn get_eviction_mode(&self) -> EvictionMode {
        self.mode_override.unwrap_or(self.config.eviction_mode)
    }

    /// A domain exists for as long as any client, epoch or round refers to it.
    fn get_domain_mut(&mut self, id: DomainId) -> &mut Domain {
        self.domains.get_mut(&id).expect("a domain outlives what refers to it")
    }

    /// For a key that was found valid while handling the current event.
    fn get_client_mut(&mut self, key: ClientKey) -> &mut Client {
        self.clients.get_mut(&key).expect("the client exists")
    }
}
