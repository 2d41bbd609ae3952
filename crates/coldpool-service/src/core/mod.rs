//! The service's decisions. [`Core`] takes events and the time, and returns actions. It does no I/O and reads no
//! clock, so a test can drive it through any order of events.
//!
//! Each module keeps its state private. This one dispatches events to them, and orders what they ask for.

mod bases;
pub mod budget;
mod compaction;
mod deadlines;
mod event;
mod membership;
mod publication;
mod registry;
mod spill_disk;
mod status;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::PathBuf;
use std::time::Duration;

use coldpool_protocol::{
    Capabilities, ClientId, ClientMessage, EvictionMode, MAX_HELD_SEGMENTS, MAX_REASON_LENGTH, Refusal,
    RefusalReason, Report, ServiceMessage, SpillPolicy, VmCommand, is_control_character,
};
use coldpool_segment::{BaseId, DomainId, SegmentId};

pub use self::bases::get_base_record_id;
use self::bases::{Bases, EncodingJob};
use self::budget::{Budget, Limits, Usage};
use self::compaction::Compaction;
pub use self::compaction::{DuplicateSearch, Score, Tolerance};
use self::deadlines::Deadlines;
pub use self::event::*;
use self::membership::{Hello, Membership, build_record, find_returning_client};
use self::publication::{CreditRequest, Publication, Request};
use self::registry::{Phase, Registry};
pub use self::spill_disk::DISK_TIMEOUT;
use self::spill_disk::SpillDisk;
pub use self::status::StatusBuilder;
use self::store::Store;
pub use self::store::{IndexJob, IndexResult, MAX_INDEX_BYTES_PER_PAGE, iterate_pages};
use crate::config::scale_bytes;
use crate::{Config, DomainConfig};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// Work that can be in proportion to the clients is done this many steps at a time, between the sockets' turns.
const MAX_STEPS_PER_TURN: usize = 256;

pub(crate) fn check_protocol(condition: bool, violation: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(RefusalReason::Protocol.with_detail(violation)) }
}

/// A configuration, and what the runtime has found out about it.
pub struct Setup {
    pub config: Config,
    /// One for each of `config.domains`.
    pub identities: Vec<DomainId>,
    /// `None` without a spill directory.
    pub spill_status: Option<Result<SpillDiskStatus, String>>,
    pub descriptor_limit: usize,
    /// The header of each configured base.
    pub bases: BTreeMap<PathBuf, Result<BaseInfo, String>>,
}

/// What the runtime directory and `/proc` hold of an earlier service.
#[derive(Default)]
pub struct Inheritance {
    pub records: Vec<(ClientId, Record)>,
    pub processes: BTreeMap<u32, EarlierProcess>,
    /// The removed domains that `processes` refer to.
    pub removed_domains: Vec<(DomainId, DomainConfig)>,
    pub mode_override: Option<EvictionMode>,
}

/// The modules that the others build on.
struct Context {
    now: Time,
    config: Config,
    mode_override: Option<EvictionMode>,
    registry: Registry,
    budget: Budget,
    store: Store,
    bases: Bases,
    outbox: Outbox,
}

impl Context {
    fn has_max_stall(&self, key: ClientKey) -> bool {
        self.registry
            .get_session(key)
            .is_some_and(|session| session.capabilities.contains(coldpool_protocol::Capabilities::MAX_STALL))
    }

    /// Sends a client the stall objective of its domain, or else the host's, if it has changed.
    fn announce_max_stall(&mut self, key: ClientKey) {
        if self.has_max_stall(key) {
            let domain = self.registry.get_domains().get(&self.registry.get_client(key).scope.domain);
            let max_stall = domain.and_then(|domain| domain.config.max_stall).or(self.config.max_stall);
            if self.registry.get_session(key).is_some_and(|session| session.default_max_stall != max_stall) {
                self.registry.record_default_max_stall(key, max_stall);
                self.outbox.send(key, coldpool_protocol::ServiceMessage::SetDefaultMaxStall(max_stall));
            }
        }
    }

    fn get_eviction_mode(&self) -> EvictionMode {
        self.mode_override.unwrap_or(self.config.eviction_mode)
    }

    /// The copies of the bases with which the pages of `domain` are encoded.
    fn list_bases(&self, domain: DomainId) -> Vec<SegmentId> {
        let paths = self.registry.get_domains()[&domain].config.bases.as_ref();
        self.bases.list_current_copies(paths.unwrap_or(&self.config.bases))
    }

    /// Sends the client those of `keys` that it lacks, after the bases that they need. Returns their identifiers.
    fn deliver_segments(
        &mut self,
        client: ClientKey,
        keys: &[SegmentKey],
    ) -> Result<Vec<SegmentId>, Refusal> {
        let Self { registry, store, bases, outbox, .. } = self;
        registry.check_segment_access(client)?;
        let new_keys = store.check_delivery(client, keys)?;
        let base_ids =
            new_keys.iter().filter_map(|key| store.get_segment(*key)).flat_map(|segment| &segment.base_ids);
        let base_ids: BTreeSet<_> = base_ids.copied().collect();
        bases.deliver_bases(client, &base_ids, registry, outbox)?;
        let ids = store.deliver_segments(client, keys, &new_keys, outbox);
        self.mark_obsolete_segments(client, base_ids);
        Ok(ids)
    }

    /// Follows a new segment of `client` that refers to `base_ids`, which may have been retired since its encoding.
    fn mark_obsolete_segments(&mut self, client: ClientKey, base_ids: impl IntoIterator<Item = BaseId>) {
        let Self { registry, store, bases, .. } = self;
        base_ids
            .into_iter()
            .filter(|id| bases.is_retired(*id, client, registry))
            .for_each(|id| store.mark_obsolete_segments(client, id));
    }

    fn log(&mut self, domain: DomainId, text: impl Display) {
        let domain = self.registry.get_domains()[&domain].config.name.clone();
        self.outbox.push_action(Action::Log { domain, text: text.to_string() });
    }

    fn log_client_event(&mut self, key: ClientKey, event: &str) {
        let client = self.registry.get_client(key);
        self.log(client.scope.domain, format!("{event} vm={} pid={}", client.name, client.pid));
    }

    /// A peer can repeat a refused request at will, so only occurrences 1, 2, 4, ... of a reason are logged.
    fn count_refusal(&mut self, domain: DomainId, pid: u32, refusal: &Refusal) {
        let count = self.registry.count_refusal(domain, refusal.reason);
        if count.is_power_of_two() {
            let domain = self.registry.get_domains()[&domain].config.name.clone();
            self.outbox.push_action(Action::LogRefusal { domain, pid, count, refusal: refusal.clone() });
        }
    }
}

pub struct Core {
    context: Context,
    membership: Membership,
    publication: Publication,
    compaction: Compaction,
    spill_disk: SpillDisk,
    hello_deadlines: Deadlines<ConnectionKey>,
    has_unfinished_work: bool,
}

impl Core {
    /// The time starts at zero. `index_seed` is random, and keeps guests from aiming their pages at one bucket.
    pub fn new(setup: Setup, inheritance: Inheritance, index_seed: u64) -> Self {
        let context = Context {
            now: Time::ZERO,
            config: setup.config.clone(),
            mode_override: inheritance.mode_override,
            registry: Registry::default(),
            budget: Budget::default(),
            store: Store::new(index_seed),
            bases: Bases::default(),
            outbox: Outbox::default(),
        };
        let mut core = Self {
            context,
            membership: Membership::default(),
            publication: Publication::default(),
            compaction: Compaction::default(),
            spill_disk: SpillDisk::default(),
            hello_deadlines: Deadlines::default(),
            has_unfinished_work: true,
        };
        core.apply_setup(setup);
        for (id, domain) in inheritance.removed_domains {
            core.context.registry.set_domain(id, domain, true, &mut core.context.budget);
        }
        core.membership = Membership::recover(inheritance.records, inheritance.processes, &mut core.context);
        core
    }

    pub fn get_config(&self) -> &Config {
        &self.context.config
    }

    /// The `bases` of the latest [`Setup`].
    pub fn get_base_files(&self) -> &BTreeMap<PathBuf, Result<BaseInfo, String>> {
        self.context.bases.get_files()
    }

    /// When [`Self::advance`] must be called even if no event arrives.
    pub fn get_deadline(&self) -> Option<Time> {
        let now = self.context.now;
        let deadlines = [
            self.has_unfinished_work.then_some(now),
            self.hello_deadlines.get_earliest(),
            self.membership.get_deadline(),
            self.spill_disk.get_deadline(),
            self.context.budget.get_deadline(),
            self.context.store.get_deadline(),
            self.publication.get_deadline(now),
            self.compaction.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Handles timeouts, and makes the decisions that the events so far call for. Call it after each batch of events.
    pub fn advance(&mut self, now: Time) -> Vec<Action> {
        self.context.now = now;
        while let Some(connection) = self.hello_deadlines.pop_expired(now) {
            self.disconnect(connection, None);
        }
        for (connection, result) in self.spill_disk.advance(&mut self.context) {
            self.deliver_spill_file(connection, result);
        }
        let context = &mut self.context;
        context.store.advance_fetches(now, &mut context.budget, &mut context.outbox);
        self.membership.advance(context);
        let is_running = !self.membership.is_recovering();
        let recovery_thread_count = is_running.then(|| context.config.get_worker_count());
        context.store.begin_index_jobs(recovery_thread_count, &mut context.outbox);
        let is_indexing = is_running && context.store.has_unindexed_segments();
        let Context { registry, budget, store, bases, outbox, .. } = context;
        bases.advance(is_running, registry, store, budget, outbox);
        let may_compact = is_running && !is_indexing && !bases.is_loading() && !bases.can_load(budget);
        let is_examining = self.compaction.advance(may_compact, context);
        self.publication.advance(is_running, &self.compaction, context);
        context.store.release_segments(&mut context.budget, &mut context.outbox);
        context.store.begin_index_jobs(None, &mut context.outbox);
        let is_rebalancing =
            is_running && context.budget.rebalance(now, MAX_STEPS_PER_TURN, &mut context.outbox);
        self.has_unfinished_work = is_examining
            || is_rebalancing
            || context.store.has_changed_scopes()
            || is_running && context.bases.can_load(&context.budget);
        self.take_actions()
    }

    pub fn handle_event(&mut self, event: Event, now: Time) -> Vec<Action> {
        self.context.now = now;
        self.has_unfinished_work = true;
        let context = &mut self.context;
        match event {
            Event::Reconfigured(setup) => self.apply_setup(*setup),
            Event::Connected { connection, domain, peer, fresh_id } => {
                self.membership.poll_process_clients(peer.pid, context);
                match context.registry.add_connection(connection, domain, peer, fresh_id, &mut context.budget)
                {
                    Ok(()) => self.hello_deadlines.set(connection, now + HELLO_TIMEOUT),
                    Err(refusal) => self.disconnect(connection, Some(refusal)),
                }
            }
            Event::Message { connection, message, inspection } => {
                if let Err(refusal) = self.handle_message(connection, message, inspection) {
                    self.disconnect(connection, Some(refusal));
                }
            }
            Event::OutputRead(connection) => {
                context.registry.count_unread_descriptors(connection, None, &mut context.budget);
                if let Some(Phase::Established(client)) =
                    context.registry.get_connection(connection).map(|connection| connection.phase)
                {
                    self.compaction.record_read_output(client, now);
                    self.spill_disk.resume_request(connection, context);
                }
            }
            Event::Disconnected { connection, refusal } => self.disconnect(connection, refusal),
            Event::SocketClosed(connection) => {
                context.registry.remove_connection(connection, &mut context.budget)
            }
            Event::ClosingCountChanged { domain, count } => {
                context.registry.set_closing_count(domain, count, &mut context.budget)
            }
            Event::ClientExited(client) => self.membership.remove_client(client, context),
            Event::ProcessExited(pid) => self.membership.identify_clients(pid, usize::MAX, context),
            Event::ProcessMeasured { client, memory } => {
                self.membership.charge_excess_claim(client, memory, context);
                self.membership.charge_unpooled_memory(client, memory, context)
            }
            Event::SpillDiskChecked { connection, result } => {
                self.spill_disk.finish_check(connection, result, context)
            }
            Event::Encoded { segment, first_block_index, stored_bytes } => {
                self.publication.finish_encoding(segment, first_block_index, stored_bytes)
            }
            Event::Sealed { segment, result } => {
                context.bases.unpin_copies(EncodingJob::Publication(segment));
                self.publication.finish_segment(segment, result.map(Some), context)
            }
            Event::SegmentClosed(segment) => context.store.finish_closing(segment, &mut context.budget),
            Event::SegmentDeleted(key) => {
                context.store.record_deletion(key, &mut context.budget);
                context.bases.record_deletion(key);
            }
            Event::BaseLoaded { info, result } => context.bases.finish_loading(info, result),
            Event::BaseVerified { id, is_intact } => context.bases.finish_verification(id, is_intact, now),
            Event::SegmentCorrupt(segment) => context.store.mark_corrupt(segment),
            Event::IndexUpdated(result) => {
                context.store.finish_index_job(result, &mut context.budget, &mut context.outbox)
            }
            Event::Rewritten { round, sources, outputs } => {
                context.bases.unpin_copies(EncodingJob::Round(round));
                self.compaction.finish_rewrite(round, sources, outputs, context)
            }
            Event::DuplicatesFound { round, sources } => {
                self.compaction.finish_comparison(round, sources, context)
            }
        }
        self.context.store.release_segments(&mut self.context.budget, &mut self.context.outbox);
        self.take_actions()
    }

    /// Sends a `Command`, `SetPolicy` or `SetMaxStall` to the connected clients of process `pid`.
    pub fn command_vm(&mut self, pid: u32, message: &ServiceMessage) -> Result<Vec<Action>, String> {
        let registry = &self.context.registry;
        let mut keys = registry.list_process_clients(pid);
        keys.retain(|key| registry.get_session(*key).is_some());
        if keys.is_empty() {
            return Err(format!("no connected VM has pid {pid}"));
        }
        if matches!(message, ServiceMessage::SetMaxStall(_))
            && !keys.iter().all(|key| self.context.has_max_stall(*key))
        {
            return Err(format!(
                "the VM with pid {pid} runs the client of release 0.3.0, which has no max_stall"
            ));
        }
        for key in keys {
            if let ServiceMessage::Command(command) = message {
                self.context.budget.set_restore_request(key, *command == VmCommand::Restore);
            }
            self.context.outbox.send(key, message.clone());
        }
        Ok(self.take_actions())
    }

    /// Fails if `config` lowers the budget or a quota below the memory that no reclaim can free.
    /// `spill_status` is that of its spill directory, if that works.
    pub fn check_lowered_limits(
        &self,
        config: &Config,
        spill_status: Option<SpillDiskStatus>,
    ) -> Result<(), String> {
        let Context { config: current, budget, registry, .. } = &self.context;
        let [directory, current_directory] =
            [config, current].map(|config| config.spill.as_ref().map(|spill| &spill.directory));
        let keeps_files = directory == current_directory
            || spill_status.is_none_or(|status| Some(status.device) == self.spill_disk.get_device());
        let reserved_bytes = if keeps_files { budget.get_spill_reserved_bytes() } else { 0 };
        let unreserved_bytes = spill_status.map_or(0, SpillDiskStatus::get_unreserved_bytes);
        let disk_bytes = reserved_bytes + unreserved_bytes.max(0).cast_unsigned();
        let check_limit = |name: &str, current_bytes: usize, bytes: usize, lowest_bytes: usize| {
            let [size, lowest_size] = [bytes, lowest_bytes].map(|bytes| bytesize::ByteSize(bytes as u64));
            match bytes < current_bytes.min(lowest_bytes) {
                true => Err(format!(
                    "cannot lower {name} to {size}: {lowest_size} must stay in RAM; stop or move VMs, resume disconnected ones, add spill space or remove bases first"
                )),
                false => Ok(()),
            }
        };
        let lowest_bytes = budget.get_lowest_budget_bytes(disk_bytes) + config.get_working_reserve_bytes();
        check_limit("the budget", current.budget_bytes, config.budget_bytes, lowest_bytes)?;
        for DomainConfig { name, quota_bytes, .. } in &config.domains {
            let Some((bytes, id)) = quota_bytes.and_then(|bytes| Some((bytes, registry.find_domain(name)?)))
            else {
                continue;
            };
            let current_bytes = registry.get_domains()[&id].config.quota_bytes.unwrap_or(usize::MAX);
            check_limit(
                &format!("the quota of {name}"),
                current_bytes,
                bytes,
                budget.get_lowest_quota_bytes(id, disk_bytes),
            )?;
        }
        Ok(())
    }

    /// Fails unless the `bases` that are not loaded yet fit into a budget of `budget_bytes`.
    pub fn check_base_capacity(
        &self,
        bases: impl Iterator<Item = BaseInfo>,
        budget_bytes: usize,
    ) -> Result<(), String> {
        let Context { config, budget, .. } = &self.context;
        let available_bytes =
            (budget.get_base_capacity_bytes() + budget_bytes).saturating_sub(config.budget_bytes);
        bases::check_capacity(self.context.bases.count_missing_bytes(bases), available_bytes)
    }

    /// Replaces the configured domain of that name by `domain`, which only allows more users or groups.
    pub fn set_domain_accounts(&mut self, domain: DomainConfig) {
        let Context { config, registry, budget, .. } = &mut self.context;
        let entry = config.domains.iter_mut().find(|entry| entry.name == domain.name);
        if let Some((entry, id)) = entry.zip(registry.find_domain(&domain.name)) {
            entry.clone_from(&domain);
            registry.set_domain(id, domain, false, budget);
        }
    }

    /// Has every segment recompressed, and its garbage collected, as soon as the recovery allows.
    pub fn request_compaction(&mut self) {
        self.compaction.request_all();
        self.has_unfinished_work = true;
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.context.budget.is_short_of_memory()
    }

    pub fn set_mode_override(&mut self, mode: Option<EvictionMode>) -> Vec<Action> {
        self.context.mode_override = mode;
        self.announce_eviction_mode();
        self.take_actions()
    }

    fn announce_eviction_mode(&mut self) {
        self.context.budget.set_eviction_mode(self.context.get_eviction_mode());
        let message = ServiceMessage::SetEvictionMode(self.context.get_eviction_mode());
        self.context
            .registry
            .get_clients()
            .keys()
            .for_each(|key| self.context.outbox.send(*key, message.clone()));
    }

    /// Grants resume at the deadline, but a large pool takes longer to index.
    fn is_recovering(&self) -> bool {
        self.membership.is_recovering() || self.context.store.has_unindexed_segments()
    }

    fn apply_setup(&mut self, Setup { config, identities, spill_status, descriptor_limit, bases }: Setup) {
        // Each base can have a retired copy beside its current one.
        let descriptor_limit = descriptor_limit.saturating_sub(2 * bases.len());
        self.context.bases.configure(bases, config.bases.clone());
        let Context { registry, budget, .. } = &mut self.context;
        let max_overcommit = config.spill.as_ref().and_then(|spill| spill.max_overcommit);
        budget.set_limits(Limits {
            budget_bytes: config.budget_bytes,
            worker_bytes: config.get_working_reserve_bytes() - config.get_compaction_reserve_bytes(),
            reserve_bytes: config.get_compaction_reserve_bytes(),
            can_spill: config.spill.is_some(),
            max_guest_bytes: max_overcommit
                .map_or(usize::MAX, |factor| scale_bytes(config.budget_bytes, factor)),
            descriptor_count: descriptor_limit,
            domain_count: config.domains.len(),
        });
        let mut domains: BTreeMap<_, _> =
            registry.get_domains().iter().map(|(id, domain)| (*id, (domain.config.clone(), true))).collect();
        domains
            .extend(identities.into_iter().zip(config.domains.iter().map(|domain| (domain.clone(), false))));
        domains
            .into_iter()
            .for_each(|(id, (domain, is_removed))| registry.set_domain(id, domain, is_removed, budget));
        self.context.config = config;
        self.spill_disk.reset(spill_status, &mut self.context);
        for (connection, refusal) in self.context.registry.list_forbidden_connections() {
            self.disconnect(connection, Some(refusal));
        }
        self.announce_eviction_mode();
        let keys: Vec<_> = self.context.registry.get_clients().keys().copied().collect();
        keys.into_iter().for_each(|key| self.context.announce_max_stall(key));
    }

    fn disconnect(&mut self, key: ConnectionKey, refusal: Option<Refusal>) {
        let context = &mut self.context;
        let Some(connection) =
            context.registry.get_connection(key).filter(|connection| connection.phase != Phase::Closing)
        else {
            return;
        };
        let (domain, pid) = (connection.domain, connection.peer.pid);
        refusal.iter().for_each(|refusal| context.count_refusal(domain, pid, refusal));
        if let Phase::Established(client) = context.registry.close_connection(key, refusal.as_ref()) {
            self.membership.end_session(client, context);
            context.bases.end_session(client);
            self.publication.end_session(client, context);
            self.compaction.end_session(client, context.now);
        }
        self.hello_deadlines.remove(key);
        self.spill_disk.forget_connection(key);
        context.outbox.push_action(Action::Disconnect { connection: key, refusal });
    }

    /// No message is trusted. An error closes the connection.
    fn handle_message(
        &mut self,
        connection: ConnectionKey,
        message: ClientMessage,
        inspection: Inspection,
    ) -> Result<(), Refusal> {
        let context = &mut self.context;
        let client = match (
            context.registry.get_connection(connection).map(|connection| connection.phase),
            &message,
        ) {
            (Some(Phase::Established(client)), _) => client,
            (None | Some(Phase::Closing), _) => return Ok(()),
            _ => return self.handle_first_message(connection, message, inspection),
        };
        context.registry.set_responsive(client, true);
        if let Inspection::Process(memory) = inspection {
            context.budget.raise_claim_limit(client, memory.claim_limit_bytes);
        }
        match message {
            ClientMessage::Hello { .. } => check_protocol(false, "Hello is valid only as the first message")?,
            ClientMessage::Report(report) => self.handle_report(client, *report)?,
            ClientMessage::SpillReport(report) => context.registry.record_spill_report(client, report),
            ClientMessage::PolicyReport(report) => context.registry.record_policy_report(client, report),
            ClientMessage::Admit { needs } => {
                context.budget.set_unpooled_request(client, None);
                self.membership.request_admission(client, needs, context)
            }
            ClientMessage::AdmitUnpooled { needs, request } => {
                context.budget.set_unpooled_request(client, Some(request));
                self.membership.request_admission(client, needs, context)
            }
            ClientMessage::RequestSpillFile
                if context.registry.get_transmission_capacity(client, &context.budget) == 0 =>
            {
                self.spill_disk.defer_request(connection)
            }
            ClientMessage::RequestSpillFile => self.spill_disk.request_file(connection, context),
            ClientMessage::RequestCredit { page_count } => {
                self.publication.request_credit(client, CreditRequest::new(page_count), context)?
            }
            ClientMessage::RequestWriteCredit { page_count, is_urgent } => {
                let request = CreditRequest { page_count, can_write: true, is_urgent };
                self.publication.request_credit(client, request, context)?
            }
            ClientMessage::SegmentWritten(segment) => {
                self.publication.record_written_segment(client, segment, context)?
            }
            ClientMessage::Publish { fingerprints, segment_reservation_bytes, may_deduplicate } => {
                let is_lost = !matches!(inspection, Inspection::Request);
                let request = Request { fingerprints, segment_reservation_bytes, may_deduplicate, is_lost };
                self.publication.publish(client, request, context)?;
            }
            ClientMessage::ReturnCredit => self.publication.return_credit(client, context),
            ClientMessage::Release { segments } => {
                let held_count = context.store.count_holdings(client);
                for id in segments {
                    context.store.remove_holder(client, id);
                    context.bases.record_release(client, id);
                }
                context.bases.remove_holder(client, &context.registry, &context.store, &mut context.outbox);
                let is_recorded = !context.registry.get_client(client).scope.is_owned;
                context.outbox.changed_records.extend(
                    (is_recorded && context.store.count_holdings(client) < held_count).then_some(client),
                );
            }
            ClientMessage::Segments => {
                let Inspection::Segments { files, has_lost_descriptors } = inspection else { return Ok(()) };
                if context.store.adopt_files(
                    client,
                    files,
                    has_lost_descriptors,
                    context.now,
                    &mut context.budget,
                    &mut context.outbox,
                )? {
                    self.membership.extend_recovery(context.now);
                }
            }
            ClientMessage::Bases => {
                let (Inspection::Bases(files), Context { registry, store, bases, outbox, .. }) =
                    (inspection, context)
                else {
                    return Ok(());
                };
                bases.set_holdings(client, files, registry, store, outbox);
            }
            ClientMessage::LivePages { round, segment, bitmap } => {
                self.compaction.record_live_pages(client, round, segment, bitmap, context)
            }
            ClientMessage::RelocationFinished { round } => {
                self.compaction.record_finished_relocation(client, round, context.now)
            }
            ClientMessage::SuspectSegment { segment } => {
                context.bases.verify_held_copies(client, context.now, &mut context.outbox);
                context.store.request_verification(client, segment, context.now, &mut context.outbox)
            }
        }
        Ok(())
    }

    fn handle_first_message(
        &mut self,
        connection: ConnectionKey,
        message: ClientMessage,
        inspection: Inspection,
    ) -> Result<(), Refusal> {
        let (ClientMessage::Hello { vm_name, announcement, previous_state }, Inspection::Process(memory)) =
            (message, inspection)
        else {
            return check_protocol(false, "the first message must be Hello");
        };
        self.hello_deadlines.remove(connection);
        let hello = Hello { vm_name, announcement, previous_state, memory };
        let spill_policy = self.spill_disk.get_policy(&self.context);
        if let (Some(state), Some(socket)) =
            (&hello.previous_state, self.context.registry.get_connection(connection))
            && let Some(client) = find_returning_client(state, socket.domain, &self.context)?
            && let Some(session) = self.context.registry.get_session(client)
        {
            self.disconnect(session.connection, None);
        }
        self.spill_disk.add_connection(connection, spill_policy.is_none() || hello.previous_state.is_some());
        self.membership.accept_hello(connection, hello, spill_policy, &mut self.context)
    }

    fn deliver_spill_file(&mut self, connection: ConnectionKey, result: Result<SpillPolicy, String>) {
        let phase = self.context.registry.get_connection(connection).map(|connection| connection.phase);
        if let Some(Phase::Established(client)) = phase {
            let attachments = result.iter().map(|_| Attachment::SpillFile).collect();
            let result = result.inspect_err(|_| self.spill_disk.remember_connection(connection));
            let message =
                ServiceMessage::SpillFile(result.map_err(|error| RefusalReason::Internal.with_detail(error)));
            self.context.outbox.outputs.push(Output::Message(client, message, attachments));
        }
    }

    fn handle_report(&mut self, client: ClientKey, mut report: Report) -> Result<(), Refusal> {
        let context = &mut self.context;
        check_protocol(
            report.dropped_references.len() <= MAX_HELD_SEGMENTS,
            "dropped_references is too long",
        )?;
        for text in [&mut report.unpooled_reason, &mut report.eviction_blocker, &mut report.command_error] {
            check_protocol(text.len() <= MAX_REASON_LENGTH, "a text of the report is too long")?;
            *text = text.replace(is_control_character, " ");
        }
        if context
            .registry
            .get_session(client)
            .is_some_and(|session| session.capabilities.contains(Capabilities::WIDE_SEGMENT_SLOTS))
        {
            let stored_bytes = report.statistics.evicted_bytes.saturating_sub(report.statistics.filled_bytes);
            context.store.raise_segment_limits(
                client,
                context.registry.get_client(client).scope.key,
                stored_bytes,
            );
        }
        let is_owner = context.registry.get_client(client).scope.is_owned;
        let iterate_shared_segments = || context.store.iterate_holdings(client).take_while(|_| !is_owner);
        let usage = Usage {
            owned_segment_bytes: if is_owner { context.store.get_held_bytes(client) } else { 0 },
            exclusive_segment_bytes: iterate_shared_segments()
                .filter_map(|(_, segment)| (segment.holders.len() == 1).then_some(segment.size))
                .sum(),
            shared_segment_bytes: iterate_shared_segments()
                .map(|(_, segment)| segment.size / segment.holders.len())
                .sum(),
            stall_microseconds: report
                .extended_statistics
                .stall_microseconds
                .try_into()
                .unwrap_or(usize::MAX),
            region_bytes: report.statistics.region_bytes,
            resident_bytes: report.statistics.resident_bytes,
            has_evicted_pages: report.statistics.evicted_bytes > 0,
            spilled_bytes: report.statistics.spilled_bytes,
            spill_reserved_bytes: report.statistics.spill_reserved_bytes,
            is_blocked: report.is_blocked,
            is_spill_failed: report.is_spill_failed,
            has_resident_minimum: report.policy.min_resident_bytes > Some(0),
            can_spill_records: (context.registry.get_session(client))
                .is_some_and(|session| session.capabilities.contains(Capabilities::RECORD_SPILLING)),
            is_restored: report.is_drained,
            ..Usage::default().with_needs(report.needs)
        };
        context.budget.apply_report(
            client,
            usage,
            report.returned_bytes,
            report.answers_reclaim,
            context.now,
            &mut context.outbox,
        )?;
        let pid = context.registry.get_client(client).pid;
        let has_absent_pages = usage.has_evicted_pages || usage.spilled_bytes > 0;
        if has_absent_pages && context.registry.finishes_last_command(client, &report) {
            context.budget.set_restore_request(client, false);
        }
        context.budget.confirm_minimum(client, &context.registry.list_process_clients(pid));
        for (id, count) in std::mem::take(&mut report.dropped_references) {
            context.store.record_dropped_references(client, id, count);
        }
        if context.registry.get_client(client).report.is_none() {
            self.spill_disk.update_capacity(context);
        }
        let previous_report = context.registry.get_client(client).report.as_ref();
        if previous_report.is_none_or(|previous| previous.unpooled_bytes != report.unpooled_bytes) {
            self.membership.update_unpooled_memory(client, report.unpooled_bytes, context);
        }
        if context.budget.needs_measurement(client) {
            context.outbox.push_action(Action::MeasureProcess { client, pid });
        }
        context.registry.set_report(client, report);
        Ok(())
    }

    /// Empties the outbox: first the ledger records, then everything else in order.
    fn take_actions(&mut self) -> Vec<Action> {
        let (context, mut actions) = (&mut self.context, Vec::new());
        for key in std::mem::take(&mut context.outbox.changed_records) {
            // An outdated client would hold no lock on a new record, and so pass for one that has exited.
            if let Some(client) =
                context.registry.get_clients().get(&key).filter(|client| !client.is_outdated)
            {
                let connection = client.session.as_ref().map(|session| session.connection);
                actions.push(Action::WriteRecord {
                    id: client.id,
                    record: build_record(key, context),
                    connection,
                });
            }
        }
        // Counting a refusal can add a line for the log.
        while !context.outbox.outputs.is_empty() {
            for output in std::mem::take(&mut context.outbox.outputs) {
                match output {
                    Output::Action(action) => {
                        context.bases.pin_copies(&action);
                        actions.push(action)
                    }
                    Output::Message(client, message, attachments) => {
                        actions.extend(address_message(client, message, attachments, context))
                    }
                }
            }
        }
        actions
    }
}

fn address_message(
    key: ClientKey,
    message: ServiceMessage,
    attachments: Vec<Attachment>,
    context: &mut Context,
) -> Option<Action> {
    let connection = context.registry.get_session(key)?.connection;
    if let ServiceMessage::Refused(refusal) | ServiceMessage::AdmissionRefused(refusal) = &message {
        let client = context.registry.get_client(key);
        context.count_refusal(client.scope.domain, client.pid, refusal);
    }
    context.registry.record_message(key, &message);
    context.registry.count_unread_descriptors(connection, Some(attachments.len()), &mut context.budget);
    Some(Action::Send { connection, message, attachments })
}
