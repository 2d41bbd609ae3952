//! Connects the core to the kernel: the event loop, sockets, files, `/proc` and workers.
//!
//! The loop's own calls go to tmpfs and non-blocking sockets. Whatever can wait for a disk, a peer or a peer's process
//! runs on another thread. The `tracing` subscriber must not block.

mod actions;
mod base_inspection;
mod bases;
mod directory;
mod domains;
mod former_members;
mod handle;
mod input;
mod inspector;
mod ledger;
mod load_monitor;
mod log;
mod processes;
mod requests;
mod rewrite;
mod segment_file;
mod segment_writer;
mod segments;
mod socket_access;
mod sockets;
mod spill;
mod spill_helper;
mod workers;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use coldpool_linux::memory_errors::{install_memory_error_handler, unblock_memory_errors};
use coldpool_linux::process::{configure_allocator, generate_random, trim_allocator};
use coldpool_linux::thread::request_high_priority;
use coldpool_linux::waker::Waker;
use coldpool_protocol::{DomainName, MAX_MESSAGE_SIZE, RoundId};
use coldpool_segment::DomainId;
use crossbeam_channel::Receiver;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::fs::Mode;
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit, umask,
};

use self::base_inspection::{inspect_bases, is_disk_failure};
use self::bases::{BaseFiles, log_skipped_base};
use self::directory::RuntimeDirectory;
pub use self::directory::StartError;
use self::domains::{delete_closed_domains, open_domains};
use self::former_members::FormerMembers;
use self::handle::ReloadHandler;
pub use self::handle::ServiceHandle;
use self::inspector::Inspector;
use self::ledger::Ledger;
use self::load_monitor::LoadMonitor;
use self::log::Log;
use self::processes::{ClientProcesses, Markers, read_start_time};
use self::requests::Requests;
use self::segments::Segments;
use self::sockets::Sockets;
pub use self::spill::probe_spill_directory;
use self::spill::{SpillDirectory, SpillError};
pub use self::spill_helper::{SPILL_HELPER_COMMAND, run_spill_helper};
use self::workers::{Callback, Mailbox, Workers};
use crate::core::{BaseInfo, ConnectionKey, Core, DISK_TIMEOUT, Event, Inheritance, Setup, SpillDiskStatus};
use crate::{Config, ConfigError, DomainConfig};

/// The service stays below this many descriptors, whatever its limit allows.
const MAX_DESCRIPTORS: usize = 19_900;
/// Period of the retries that no event prompts.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

const MAILBOX_TOKEN: u64 = 0;
const OPERATOR_TOKEN: u64 = 1;
const DELETION_TOKEN: u64 = 2;

/// Prepares the calling process to be a service.
pub fn configure_process() -> io::Result<()> {
    // Keeps other processes of the same uid away from this one's memory and descriptors.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    // Other users must not connect between `bind` and `chmod`, or write a ledger record.
    umask(umask(Mode::empty()) | Mode::WGRP | Mode::WOTH);
    configure_allocator();
    Ok(())
}

/// A valid configuration. Making one can wait for the spill disk.
struct CheckedConfig {
    config: Config,
    spill_directory: Option<SpillDirectory>,
    spill_status: Option<Result<SpillDiskStatus, SpillError>>,
    bases: BTreeMap<PathBuf, Result<BaseInfo, String>>,
}

impl CheckedConfig {
    /// `current_bases` is `None` at a start, which skips an unusable base. A reload fails instead, unless that base is
    /// configured already and only its disk has failed.
    fn new(
        config: Config,
        current_bases: Option<BTreeMap<PathBuf, Result<BaseInfo, String>>>,
    ) -> Result<Self, StartError> {
        config.validate()?;
        let mut bases = BTreeMap::new();
        for (path, result) in inspect_bases(&config, current_bases.is_some())? {
            let result = match (result, &current_bases) {
                (Err(cause), Some(current_bases)) => match current_bases.get(&path) {
                    Some(result) if is_disk_failure(&cause) => result.clone(),
                    _ => return Err(ConfigError::BaseUnusable { path, cause }.into()),
                },
                (result, _) => result.map_err(|error| error.to_string()),
            };
            bases.insert(path.clone(), result.inspect_err(|error| log_skipped_base(&path, error)));
        }
        let (spill_directory, spill_status) =
            config.spill.as_ref().map(|spill| SpillDirectory::open(spill, DISK_TIMEOUT)).transpose()?.unzip();
        Ok(Self { config, spill_directory, spill_status, bases })
    }

    /// Fails if the spill directory has an error that `is_fatal`.
    fn check_spill_directory(&self, is_fatal: impl FnOnce(&SpillError) -> bool) -> Result<(), StartError> {
        let Some(Err(error)) = &self.spill_status else { return Ok(()) };
        if is_fatal(error) {
            return Err(StartError::SpillDirectory(error.to_string()));
        }
        tracing::warn!("admitting no more guest memory than the budget: {error}");
        Ok(())
    }

    fn build_setup(self, identities: Vec<DomainId>) -> (Setup, Option<SpillDirectory>) {
        let limit = getrlimit(Resource::Nofile).current.and_then(|limit| usize::try_from(limit).ok());
        let descriptor_limit = limit.unwrap_or(usize::MAX).min(MAX_DESCRIPTORS);
        (
            Setup {
                config: self.config,
                identities,
                spill_status: self.spill_status.map(|result| result.map_err(|error| error.text)),
                descriptor_limit,
                bases: self.bases,
            },
            self.spill_directory,
        )
    }
}

pub struct Service {
    core: Core,
    start_time: Instant,
    instance_id: u32,
    runtime_directory: RuntimeDirectory,
    ledger: Ledger,
    inspector: Inspector,
    client_processes: ClientProcesses,
    former_members: FormerMembers,
    sockets: Sockets,
    requests: Requests,
    segments: Segments,
    indexers: Workers,
    bases: BaseFiles,
    spill_directory: Option<SpillDirectory>,
    reload_handler: ReloadHandler,
    log: Log,
    load_monitor: LoadMonitor,
    operator_listener: UnixListener,
    handle: ServiceHandle,
    callbacks: Receiver<Callback>,
    /// The connection whose message the core is handling.
    input_connection: Option<ConnectionKey>,
    /// The request of the `Publish` that the core is handling.
    request: Option<File>,
    cancellations: HashMap<RoundId, Arc<AtomicBool>>,
    has_earlier_clients: bool,
    is_stopping: bool,
}

impl Service {
    /// Locks the runtime directory, accounts for the clients of an earlier service, and listens.
    pub fn start(config: Config) -> Result<Self, StartError> {
        let checked = CheckedConfig::new(config, None)?;
        let runtime_directory = RuntimeDirectory::lock(&checked.config.runtime_directory)?;
        install_memory_error_handler()?;
        let (sender, callbacks) = crossbeam_channel::unbounded();
        let mailbox = Mailbox { sender, waker: Arc::new(Waker::new()?) };
        let (mut sockets, segments) = (
            Sockets::new(DELETION_TOKEN, runtime_directory.get_lock(), mailbox.clone())?,
            Segments::new(mailbox.clone())?,
        );
        let requests = Requests::new()?;
        let operator_listener = runtime_directory.bind_operator_socket()?;
        let sources = [
            (MAILBOX_TOKEN, mailbox.waker.as_fd()),
            (OPERATOR_TOKEN, operator_listener.as_fd()),
            (DELETION_TOKEN, segments.as_fd()),
        ];
        for (token, descriptor) in sources {
            epoll::add(&sockets.epoll, descriptor, epoll::EventData::new_u64(token), epoll::EventFlags::IN)
                .map_err(io::Error::from)?;
        }
        let ledger = Ledger::new(runtime_directory.create_ledger_directory()?);
        let (records, mut former_members) = (ledger.load_records()?, FormerMembers::load(&runtime_directory));
        let mut client_processes = ClientProcesses::default();
        records.iter().for_each(|(id, record)| {
            client_processes.record_process(*id, record.pid, read_start_time(record.pid))
        });
        former_members.add_members(
            &runtime_directory,
            (&runtime_directory.read_socket_policies(&checked.config.domains), &checked.config.domains),
            &records.iter().map(|(_, record)| (record.domain_name.clone(), record.pid)).collect(),
        );
        let identities = open_domains(&checked.config.domains, &[], &runtime_directory, &mut sockets)?;
        segments.set_worker_count(checked.config.get_worker_count());
        let assign_identity = |domain| Ok((DomainId(generate_random()?), domain));
        let mut removed_domains = runtime_directory
            .list_removed_domains(&checked.config.domains)
            .into_iter()
            .map(assign_identity)
            .collect::<io::Result<Vec<_>>>()?;
        let domains = checked.config.domains.iter().zip(&identities);
        let domains = domains.chain(removed_domains.iter().map(|(id, domain)| (domain, id)));
        let unknown_domain =
            assign_identity(DomainConfig::new("unknown".parse().expect("the name is valid")))?;
        let (markers, processes) =
            Markers::discover(runtime_directory.get_path(), domains, &unknown_domain, &former_members);
        let has_process =
            |id| processes.values().any(|process| process.estimate.is_some_and(|(domain, _)| domain == id));
        for (_, domain) in removed_domains.extract_if(.., |(id, _)| !has_process(*id)) {
            runtime_directory.forget_removed_domain(&domain.name);
        }
        removed_domains.extend(Some(unknown_domain).filter(|(id, _)| has_process(*id)));
        let inheritance = Inheritance {
            records,
            processes,
            removed_domains,
            mode_override: runtime_directory.read_mode_override(),
        };
        // Running VMs need the service more than a disk, and a disk that is unmounted looks like a wrong path.
        let has_earlier_clients = !inheritance.records.is_empty()
            || inheritance.processes.values().any(|process| process.estimate.is_some());
        checked.check_spill_directory(|error| error.is_configuration_error && !has_earlier_clients)?;
        if !inheritance.records.is_empty() {
            tracing::info!(
                client_count = inheritance.records.len(),
                "waiting for the clients of an earlier service"
            );
        }
        let bases = BaseFiles::new(mailbox.clone());
        bases.workers.set_max_thread_count(checked.config.get_worker_count());
        let indexers = Workers::new("coldpool-index");
        indexers.set_max_thread_count(checked.config.get_worker_count().div_ceil(4));
        // The event loop waits for the lock of a shard that they change.
        indexers.set_urgent(true);
        let (setup, spill_directory) = checked.build_setup(identities);
        Ok(Self {
            core: Core::new(setup, inheritance, generate_random()?),
            start_time: Instant::now(),
            instance_id: generate_random()?,
            load_monitor: LoadMonitor::spawn(runtime_directory.get_path(), ServiceHandle(mailbox.clone()))?,
            runtime_directory,
            ledger,
            inspector: Inspector::spawn(markers)?,
            client_processes,
            former_members,
            sockets,
            requests,
            segments,
            indexers,
            bases,
            spill_directory,
            reload_handler: Arc::new(|| Err("this service has no configuration to reload".to_owned())),
            log: Log::default(),
            operator_listener,
            handle: ServiceHandle(mailbox),
            callbacks,
            input_connection: None,
            request: None,
            cancellations: HashMap::new(),
            has_earlier_clients,
            is_stopping: false,
        })
    }

    /// Whether VMs were running when the service started.
    pub fn has_earlier_clients(&self) -> bool {
        self.has_earlier_clients
    }

    /// Whether VMs are running, and [`Self::run`] would delete a domain that the configuration lacks.
    pub fn would_remove_domain_of_vms(&self) -> bool {
        let is_unlisted = |name: &DomainName| {
            self.sockets.find_listening_domain(name).is_none() && self.runtime_directory.has_identity(name)
        };
        self.has_earlier_clients && self.runtime_directory.list_domains().iter().any(is_unlisted)
    }

    pub fn get_handle(&self) -> ServiceHandle {
        self.handle.clone()
    }

    /// `handler` serves [`coldpool_operator::OperatorRequest::Reload`], off the event loop.
    pub fn set_reload_handler(&mut self, handler: impl Fn() -> Result<(), String> + Send + Sync + 'static) {
        self.reload_handler = Arc::new(handler);
    }

    /// Serves until [`ServiceHandle::shut_down`].
    pub fn run(mut self) -> io::Result<()> {
        // Every client waits for this one thread, which busy guests and their fault threads would starve.
        request_high_priority();
        unblock_memory_errors();
        // Only a start that has succeeded may make a removal permanent.
        delete_closed_domains(&self.runtime_directory, &self.sockets);
        let (mut events, mut buffer) = (Vec::with_capacity(64), vec![0; MAX_MESSAGE_SIZE]);
        let (mut retry_time, mut needs_trim) = (Duration::ZERO, false);
        while !self.is_stopping {
            let wake_time = self.core.get_deadline().map_or(retry_time, |deadline| deadline.min(retry_time));
            let timeout = Timespec::try_from(wake_time.saturating_sub(self.start_time.elapsed()))
                .map_err(io::Error::other)?;
            match epoll::wait(&self.sockets.epoll, spare_capacity(&mut events), Some(&timeout)) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(errno) => return Err(errno.into()),
            }
            needs_trim |= !events.is_empty();
            for event in events.drain(..) {
                match event.data.u64() {
                    MAILBOX_TOKEN => self.run_callbacks(),
                    OPERATOR_TOKEN => self.handle.accept_operator(&self.operator_listener),
                    DELETION_TOKEN => self.report_deletions(),
                    token => self.serve_domain(token, &mut buffer),
                }
            }
            if self.start_time.elapsed() >= retry_time {
                retry_time = self.start_time.elapsed() + RETRY_INTERVAL;
                self.report_memory_errors();
                self.update_former_access();
                self.sockets.list_stalled_connections().into_iter().for_each(|key| self.advance_output(key));
                [&self.segments.encoders, &self.segments.closers, &self.bases.workers, &self.indexers]
                    .into_iter()
                    .for_each(Workers::spawn_if_needed);
                if self.segments.encoders.get_thread_count() == 0 && std::mem::take(&mut needs_trim) {
                    trim_allocator();
                }
            }
            let actions = self.core.advance(self.start_time.elapsed());
            self.segments.encoders.set_urgent(self.core.is_short_of_memory());
            self.execute_actions(actions);
            self.segments.submit_closes();
        }
        Ok(())
    }

    fn run_callbacks(&mut self) {
        self.handle.0.waker.reset();
        // Callbacks that arrive meanwhile wake the loop again, so sockets get their turn.
        for _ in 0..self.callbacks.len() {
            self.callbacks.try_recv().into_iter().for_each(|callback| callback(self));
        }
    }

    fn update_former_access(&mut self) {
        let domains = &self.core.get_config().domains;
        self.former_members.update_access(&self.runtime_directory, domains, || self.sockets.list_peers());
    }

    fn apply_config(&mut self, checked: CheckedConfig) -> Result<(), StartError> {
        if std::path::absolute(&checked.config.runtime_directory)? != self.runtime_directory.get_path() {
            return Err(StartError::RuntimeDirectoryChanged);
        }
        let get_spill_target =
            |config: &Config| config.spill.clone().map(|spill| (spill.directory, spill.is_thin));
        checked.check_spill_directory(|_| {
            get_spill_target(&checked.config) != get_spill_target(self.core.get_config())
        })?;
        let (directory, domains) = (&self.runtime_directory, &checked.config.domains);
        // A new domain must not get the identity that a failed deletion has left.
        let is_new = |name: &&DomainName| self.sockets.find_listening_domain(name).is_none();
        domains
            .iter()
            .map(|domain| &domain.name)
            .filter(is_new)
            .try_for_each(|name| directory.remove_domain(name))?;
        let previous_domains = &self.core.get_config().domains;
        self.former_members.add_members(directory, (previous_domains, domains), &self.sockets.list_peers());
        let result = open_domains(domains, previous_domains, directory, &mut self.sockets);
        delete_closed_domains(directory, &self.sockets);
        let identities = result?;
        self.segments.set_worker_count(checked.config.get_worker_count());
        let setup;
        (setup, self.spill_directory) = checked.build_setup(identities);
        self.dispatch(Event::Reconfigured(Box::new(setup)));
        Ok(())
    }
}
