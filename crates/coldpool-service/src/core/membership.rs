//! Clients join, reconnect and exit, and a restarted service waits for those of the earlier one.
//!
//! Nothing that a client says about its past is believed unless the ledger or the kernel bears it out.

use std::collections::BTreeMap;
use std::time::Duration;

use coldpool_protocol::{
    Announcement, Capabilities, ClientId, EvictionMode, HeldSegment, MAX_HELD_SEGMENTS, MemoryNeeds,
    PreviousState, Refusal, RefusalReason, ServiceMessage, SpillPolicy, VmName,
};
use coldpool_segment::{DomainId, EncodingSet, MAX_SEGMENT_PAGES, PAGE_SIZE, get_max_segment_size};

use super::bases::{get_base_record_id, is_base_record};
use super::budget::{Charge, Resource};
use super::deadlines::Deadlines;
use super::registry::{Phase, derive_identity};
use super::{
    Action, Attachment, ClientKey, ConnectionKey, Context, EarlierProcess, Output, ProcessMemory, Record,
    RecordExtension, Time, check_protocol,
};
use crate::DomainConfig;

/// No event says when a disconnected client exits, or when a guest touches its unpooled memory.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Running clients reconnect well within this time of each other. The rest are paused, and charged all the same.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// No client may withhold every grant for longer than this.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(5);

/// How long a refusal waits for the memory of a client that has exited, or may have. It exceeds [`POLL_INTERVAL`].
const EXIT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a refusal waits for a stalled client or disk, which may only be slow.
const STALL_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// The fields of `Hello`, and what the kernel says about its sender.
pub struct Hello {
    pub vm_name: VmName,
    pub announcement: Announcement,
    pub previous_state: Option<PreviousState>,
    pub memory: ProcessMemory,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Poll {
    Client(ClientKey),
    Process(u32),
    UnpooledMemory(ClientKey),
    ExcessClaim(ClientKey),
}

#[derive(Default)]
pub struct Membership {
    earlier_processes: BTreeMap<u32, EarlierProcess>,
    /// The estimates for the processes whose clients are not accounted for yet.
    estimates: BTreeMap<u32, Charge>,
    /// The allowance that each earlier client claims beyond its quota, and the part of that which it uses.
    excess_claims: BTreeMap<ClientKey, (usize, Charge)>,
    /// Until then, or until every known client is back, nothing is granted.
    recovery_deadline: Option<Time>,
    /// The admissions that wait for the recovery, and then until their deadline for capacity.
    deferred_admissions: BTreeMap<ClientKey, (MemoryNeeds, Time)>,
    /// Until then, the segments and the disk space of an exited VM may still count.
    exit_deadline: Time,
    polls: Deadlines<Poll>,
    /// When each client that awaits an admission result is next told that the service is working on it.
    progress_times: Deadlines<ClientKey>,
}

impl Membership {
    /// Charges the clients of an earlier service: by their `records`, and by estimate in the other `processes`.
    pub fn recover(
        records: Vec<(ClientId, Record)>,
        processes: BTreeMap<u32, EarlierProcess>,
        context: &mut Context,
    ) -> Self {
        let mut membership = Self { earlier_processes: processes, ..Self::default() };
        for (pid, process) in &membership.earlier_processes {
            if let Some((domain, bytes)) = process.estimate {
                membership
                    .estimates
                    .insert(*pid, context.budget.charge(domain, Resource::UnknownClients, bytes));
                membership.polls.set(Poll::Process(*pid), POLL_INTERVAL);
            }
        }
        let (base_records, records): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|(_, record)| is_base_record(record));
        for (id, record) in records {
            let shared_identity = Some(record.domain_id).filter(|identity| *identity != derive_identity(id));
            let domain = shared_identity
                .or(record.extension.map(|extension| extension.domain))
                .or_else(|| context.registry.find_domain(&record.domain_name))
                .unwrap_or(record.domain_id);
            if !context.registry.get_domains().contains_key(&domain) {
                context.registry.set_domain(
                    domain,
                    DomainConfig::new(record.domain_name),
                    true,
                    &mut context.budget,
                );
            }
            let key = context.registry.add_client(id, domain, shared_identity, record.vm_name, record.pid);
            context.budget.open_account(key, domain, record.allowance_bytes, record.unpooled_bytes);
            if let Some(extension) = record.extension {
                context.registry.set_scope_identity(key, extension.scope_identity);
                context.budget.recover_region_bytes(key, extension.region_bytes);
                context.budget.set_exit_helper(key, extension.has_exit_helper);
                context.budget.recover_spill_reserved_bytes(key, extension.spill_reserved_bytes);
            }
            let scope = context.registry.get_client(key).scope;
            context.store.set_holdings(key, scope, &record.segments, context.now, &mut context.budget);
            membership.identify_clients(record.pid, 1, context);
            membership.polls.set(Poll::Client(key), POLL_INTERVAL);
        }
        for (id, record) in base_records {
            let client = context.registry.find_client(get_base_record_id(id));
            client.into_iter().for_each(|client| context.bases.recover_record(client, &record));
        }
        context.budget.set_base_bytes(context.bases.get_total_bytes());

        membership.recovery_deadline = Some(RECOVERY_TIMEOUT);
        membership.advance(context);
        membership
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery_deadline.is_some()
    }

    pub fn extend_recovery(&mut self, now: Time) {
        self.recovery_deadline =
            self.recovery_deadline.map(|_| (now + RECOVERY_TIMEOUT).min(MAX_RECOVERY_DURATION));
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.polls
            .get_earliest()
            .into_iter()
            .chain(self.progress_times.get_earliest())
            .chain(self.recovery_deadline)
            .chain(
                self.deferred_admissions
                    .values()
                    .filter(|_| !self.is_recovering())
                    .map(|(_, deadline)| *deadline),
            )
            .min()
    }

    pub fn advance(&mut self, context: &mut Context) {
        let mut has_polled = false;
        while let Some(poll) = self.polls.pop_expired(context.now) {
            has_polled = true;
            self.polls.set(poll, context.now + POLL_INTERVAL);
            let get_pid = |client| context.registry.get_client(client).pid;
            context.outbox.push_action(match poll {
                Poll::Client(client) => Action::CheckClient {
                    client,
                    id: context.registry.get_client(client).id,
                    pid: get_pid(client),
                },
                Poll::Process(pid) => Action::CheckProcess(pid),
                Poll::UnpooledMemory(client) | Poll::ExcessClaim(client) => {
                    Action::MeasureProcess { client, pid: get_pid(client) }
                }
            });
        }
        while let Some(client) = self.progress_times.pop_expired(context.now) {
            if self.deferred_admissions.contains_key(&client) || context.budget.is_admission_pending(client) {
                context.outbox.send(client, ServiceMessage::AdmissionPending);
                self.progress_times.set(client, context.now + POLL_INTERVAL);
            }
        }
        let is_complete = self.estimates.is_empty()
            && !context.registry.has_unreported_clients()
            && !context.store.is_fetching();
        if self.recovery_deadline.take_if(|deadline| is_complete || *deadline <= context.now).is_some() {
            for (client, (needs, _)) in std::mem::take(&mut self.deferred_admissions) {
                self.request_admission(client, needs, context);
            }
        } else if !self.is_recovering() && !has_polled {
            // No refusal precedes the result of a poll that is due.
            for (client, (needs, deadline)) in std::mem::take(&mut self.deferred_admissions) {
                self.decide_admission(client, needs, deadline, context);
            }
        }
    }

    /// Notes that `count` clients of process `pid` are accounted for, or have exited.
    pub fn identify_clients(&mut self, pid: u32, count: usize, context: &mut Context) {
        let Some(process) = self.earlier_processes.get_mut(&pid) else { return };
        process.unknown_client_count = process.unknown_client_count.saturating_sub(count);
        if process.unknown_client_count == 0 {
            context.budget.release(self.estimates.remove(&pid));
            self.polls.remove(Poll::Process(pid));
        }
    }

    /// Answers `hello`. `spill_policy` is `None` if the client gets no spill file.
    pub fn accept_hello(
        &mut self,
        connection: ConnectionKey,
        hello: Hello,
        spill_policy: Option<SpillPolicy>,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let Some(socket) = context.registry.get_connection(connection) else { return Ok(()) };
        let (Phase::AwaitingHello { fresh_id }, domain, pid) = (socket.phase, socket.domain, socket.peer.pid)
        else {
            return Ok(());
        };
        let Hello { vm_name, announcement, previous_state, memory } = hello;
        check_protocol(
            announcement.encodings.contains_all(EncodingSet::REQUIRED),
            "a client must announce the raw and zstd encodings",
        )?;
        if previous_state.is_none() {
            context.registry.check_permission(domain, &socket.peer)?;
        }
        let isolates_vms = context.registry.get_domains()[&domain].config.isolate_vms;
        let is_reconnection = previous_state.is_some();
        let mut state = previous_state.unwrap_or_else(|| PreviousState {
            client_id: fresh_id,
            domain_id: if isolates_vms { derive_identity(fresh_id) } else { domain },
            allowance_bytes: 0,
            segments: Vec::new(),
        });
        check_protocol(state.segments.len() <= MAX_HELD_SEGMENTS, "previous_state has too many segments")?;
        let is_outdated = !announcement.capabilities.contains(Capabilities::BASELINE);
        // An outdated client that has never joined learns no identifier, and returns every few seconds.
        let find_refused_client = || {
            let clients = context.registry.list_process_clients(pid).into_iter();
            let key = clients.rev().find(|key| context.registry.get_client(*key).is_outdated)?;
            (is_outdated && !is_reconnection && context.registry.get_client(key).scope.domain == domain)
                .then_some(key)
        };
        let known_key = context.registry.find_client(state.client_id).or_else(find_refused_client);
        if let Some(key) = known_key.filter(|_| !is_reconnection) {
            return Err(self.refuse_outdated_client(key, memory.data_bytes, false, context));
        }
        let known_count = known_key.map(|key| context.store.count_holdings(key));
        if known_count.is_none_or(|count| count < state.segments.len())
            && !self.is_claim_accepted(pid, memory)
        {
            context.budget.check_claimed_segments(domain, state.segments.len() - known_count.unwrap_or(0))?;
        }
        let key = match known_key {
            Some(key) => {
                // The record may have a pid of another namespace.
                self.identify_clients(pid, (context.registry.get_client(key).pid != pid).into(), context);
                key
            }
            None => {
                context.registry.check_process_clients(pid)?;
                // Only its connection ends the estimate for a VM that started while the service was down.
                let is_running = is_reconnection
                    || is_outdated
                    || self.estimates.contains_key(&pid)
                    || announcement.capabilities.contains(Capabilities::HAS_UNPOOLED_MEMORY);
                // In the other modes a refused VM would run anyway, and could not report its memory.
                if !is_running && context.get_eviction_mode() == EvictionMode::On {
                    context.budget.check_new_client()?;
                }
                // Only a socket that shares lets an unknown client into a shared scope, and only into its own.
                let shared_identity =
                    Some(domain).filter(|identity| !isolates_vms && *identity == state.domain_id);
                let key = context.registry.add_client(
                    state.client_id,
                    domain,
                    shared_identity,
                    vm_name.clone(),
                    pid,
                );
                context.budget.open_account(key, domain, 0, 0);
                self.identify_clients(pid, 1, context);
                key
            }
        };
        context.registry.begin_session(key, connection, vm_name, state.domain_id, announcement);
        self.polls.remove(Poll::Client(key));
        let is_verified = is_reconnection && self.is_claim_accepted(pid, memory);
        self.limit_previous_state(key, domain, &mut state, memory, context);
        if is_reconnection {
            self.earlier_processes
                .entry(pid)
                .and_modify(|process| process.client_count = process.client_count.saturating_sub(1));
            self.extend_recovery(context.now);
        }

        let Context { registry, budget, store, outbox, now, .. } = context;
        let (client, capabilities) = (
            registry.get_client(key),
            registry.get_session(key).map_or(Capabilities::NONE, |session| session.capabilities),
        );
        let (client_id, domain_id) = (client.id, client.scope.identity);
        budget.raise_claim_limit(key, memory.claim_limit_bytes);
        budget.set_exit_helper(key, announcement.capabilities.contains(Capabilities::HAS_EXIT_HELPER));
        budget.begin_session(key, state.allowance_bytes, client.scope.is_owned);
        store.set_holdings(key, client.scope, &state.segments, *now, budget);
        if is_outdated {
            // A client maps each of its regions a second time, for staging.
            let region_bytes =
                if state.allowance_bytes > 0 { memory.data_bytes / 2 } else { memory.data_bytes };
            return Err(self.refuse_outdated_client(key, region_bytes, is_verified, context));
        }
        if !client.scope.is_private() {
            store.queue_fetch(
                key,
                connection,
                store.iterate_holdings(key).map(|(key, _)| key).collect(),
                *now,
            );
        }
        let is_isolated = client.is_isolated;
        let response = ServiceMessage::HandshakeResponse {
            client_id,
            domain_id,
            capabilities,
            is_isolated,
            spill_policy,
        };
        outbox.changed_records.insert(key);
        outbox.outputs.push(Output::Message(key, response, vec![Attachment::LockedRecord(client_id)]));
        context.outbox.send(key, ServiceMessage::SetEvictionMode(context.get_eviction_mode()));
        context.announce_max_stall(key);
        context.log_client_event(key, "a VM connected");
        Ok(())
    }

    /// Its VM goes on running, so it stays charged for a guest of `region_bytes` until it exits.
    fn refuse_outdated_client(
        &mut self,
        client: ClientKey,
        region_bytes: usize,
        is_verified: bool,
        context: &mut Context,
    ) -> Refusal {
        context.budget.charge_outdated_client(client, region_bytes, is_verified);
        self.polls.set_earliest(Poll::UnpooledMemory(client), context.now);
        RefusalReason::Protocol
            .with_detail("its client is older than release 0.3.0; restart or migrate the VM")
    }

    /// Whether process `pid` can have a client of an earlier service that has yet to reconnect.
    fn is_claim_accepted(&self, pid: u32, memory: ProcessMemory) -> bool {
        memory.is_hidden || self.earlier_processes.get(&pid).is_some_and(|process| process.client_count > 0)
    }

    /// Lowers what `state` adds to the client's present charge until it fits. A false claim would take that memory
    /// from every other VM.
    ///
    /// An allowance includes untouched pages, so the kernel cannot confirm it. But only a client that ran before
    /// this service did can have one that the service does not know. Its domain was within the quota, apart from the
    /// outputs of the compaction rounds that the earlier service did not finish. A quota that was lowered since
    /// leaves an excess claim.
    fn limit_previous_state(
        &mut self,
        key: ClientKey,
        domain: DomainId,
        state: &mut PreviousState,
        memory: ProcessMemory,
        context: &mut Context,
    ) {
        let has_excess_claim = self.remove_excess_claim(key, context);
        let Context { registry, budget, store, .. } = context;
        let (client, allowance_bytes) = (registry.get_client(key), budget.get_allowance_bytes(key));
        let is_claim_accepted = self.is_claim_accepted(client.pid, memory);
        let excess_bytes = if is_claim_accepted { context.config.get_compaction_reserve_bytes() } else { 0 };
        let mut available_bytes =
            budget.get_available_quota_bytes(domain, excess_bytes).unwrap_or(usize::MAX);
        if !is_claim_accepted {
            let siblings = registry.list_process_clients(client.pid).into_iter();
            let charged_bytes =
                siblings.map(|key| budget.get_allowance_bytes(key) + budget.get_unpooled_bytes(key)).sum();
            available_bytes = available_bytes.min(memory.resident_bytes.saturating_sub(charged_bytes));
        }
        let excess_bytes =
            state.allowance_bytes.saturating_sub(allowance_bytes.saturating_add(available_bytes));
        state.allowance_bytes -= excess_bytes;
        if (is_claim_accepted || has_excess_claim) && excess_bytes > 0 {
            self.excess_claims
                .insert(key, (excess_bytes, budget.charge(domain, Resource::UnknownClients, 0)));
            self.polls.set(Poll::ExcessClaim(key), context.now + POLL_INTERVAL);
            context.outbox.push_action(Action::MeasureProcess { client: key, pid: client.pid });
        }
        available_bytes -= state.allowance_bytes.saturating_sub(allowance_bytes);
        // The service learns the real size of a segment when it fetches the file.
        let size_limit = (memory.claim_limit_bytes / state.segments.len().max(1))
            .min(get_max_segment_size(MAX_SEGMENT_PAGES));
        for HeldSegment { size, .. } in
            state.segments.iter_mut().filter(|held| !store.has_segment(client.scope.key, held.id))
        {
            *size = (*size).min(size_limit);
            if !client.scope.is_owned {
                *size = if is_claim_accepted {
                    (*size).min(available_bytes - available_bytes % PAGE_SIZE)
                } else {
                    0
                };
                available_bytes -= size.next_multiple_of(PAGE_SIZE);
            }
        }
    }

    /// Charges the client's excess claim as far as its process and its verified segments occupy RAM.
    pub fn charge_excess_claim(&mut self, key: ClientKey, memory: ProcessMemory, context: &mut Context) {
        let Some((claimed_bytes, charge)) = self.excess_claims.get_mut(&key) else { return };
        let segments = context
            .store
            .iterate_holdings(key)
            .filter(|(_, segment)| segment.scope.is_owned && segment.content.is_some());
        let used_bytes = memory.resident_bytes + segments.map(|(_, segment)| segment.size).sum::<usize>();
        let charged_bytes = context.budget.get_allowance_bytes(key) + context.budget.get_unpooled_bytes(key);
        context.budget.resize(charge, used_bytes.saturating_sub(charged_bytes).min(*claimed_bytes));
    }

    /// Returns whether the client had one.
    fn remove_excess_claim(&mut self, key: ClientKey, context: &mut Context) -> bool {
        self.polls.remove(Poll::ExcessClaim(key));
        self.excess_claims.remove(&key).map(|(_, charge)| context.budget.release([charge])).is_some()
    }

    pub fn request_admission(&mut self, client: ClientKey, needs: MemoryNeeds, context: &mut Context) {
        self.progress_times.set_earliest(client, context.now + POLL_INTERVAL);
        let siblings = context.registry.list_process_clients(context.registry.get_client(client).pid);
        let deadline = if context.budget.refuses_admission_for_stall(client, needs, &siblings) {
            context.now + STALL_WAIT_TIMEOUT
        } else if context.budget.has_disconnected_clients() {
            context.now + EXIT_TIMEOUT
        } else {
            self.exit_deadline
        };
        self.deferred_admissions.remove(&client);
        self.decide_admission(client, needs, deadline, context);
    }

    /// Defers a refusal for lack of capacity until `deadline`.
    fn decide_admission(
        &mut self,
        client: ClientKey,
        needs: MemoryNeeds,
        deadline: Time,
        context: &mut Context,
    ) {
        let siblings = context.registry.list_process_clients(context.registry.get_client(client).pid);
        if let Err(refusal) = context.registry.check_membership(client) {
            context.outbox.send(client, ServiceMessage::AdmissionRefused(refusal));
        } else if self.is_recovering()
            || context.now < deadline && context.budget.refuses_admission(client, needs, &siblings)
        {
            self.deferred_admissions.insert(client, (needs, deadline));
        } else {
            context.budget.request_admission(client, needs, &siblings, context.now, &mut context.outbox);
            context.budget.allow_admission_extensions(client);
        }
    }

    /// Follows a report of `bytes` of unpooled memory that differs from the last.
    pub fn update_unpooled_memory(&mut self, client: ClientKey, bytes: usize, context: &mut Context) {
        context.budget.report_unpooled_memory(client, bytes, context.now, &mut context.outbox);
        if bytes > 0 || context.budget.get_unpooled_bytes(client) > 0 {
            context
                .outbox
                .push_action(Action::MeasureProcess { client, pid: context.registry.get_client(client).pid });
        }
    }

    /// Charges the client's unpooled memory by the RAM of its process that is neither pooled nor charged to a sibling.
    pub fn charge_unpooled_memory(&mut self, key: ClientKey, memory: ProcessMemory, context: &mut Context) {
        let Context { registry, budget, outbox, now, .. } = context;
        let Some(client) = registry.get_clients().get(&key) else { return };
        budget.raise_claim_limit(key, memory.claim_limit_bytes);
        let get_charged_bytes = |sibling| {
            let report = registry.get_client(sibling).report.as_ref();
            let pooled_bytes = report.map_or(0, |report| report.statistics.resident_bytes);
            pooled_bytes.min(budget.get_claim_limit_bytes(sibling))
                + if sibling == key { 0 } else { budget.get_unpooled_bytes(sibling) }
        };
        let charged_bytes =
            registry.list_process_clients(client.pid).into_iter().map(get_charged_bytes).sum();
        let resident_bytes =
            if memory.is_hidden { usize::MAX } else { memory.resident_bytes.saturating_sub(charged_bytes) };
        budget.set_process_resident_bytes(key, memory.resident_bytes.max(resident_bytes));
        match budget.charge_unpooled_memory(key, resident_bytes, outbox) {
            true => self.polls.set(Poll::UnpooledMemory(key), *now + 5 * POLL_INTERVAL),
            false => self.polls.remove(Poll::UnpooledMemory(key)),
        }
    }

    /// The client stays charged for as long as it holds its ledger record.
    pub fn end_session(&mut self, client: ClientKey, context: &mut Context) {
        self.deferred_admissions.remove(&client);
        self.progress_times.remove(client);
        self.polls.set(Poll::Client(client), context.now);
        context.budget.end_session(client);
        context.store.cancel_fetch(client, &mut context.budget);
    }

    /// Makes sure that clients which have just exited do not count against their process's limit.
    pub fn poll_process_clients(&mut self, pid: u32, context: &mut Context) {
        if context.registry.check_process_clients(pid).is_err() {
            let clients = context.registry.list_process_clients(pid).into_iter();
            clients
                .filter(|key| context.registry.get_session(*key).is_none())
                .for_each(|key| self.polls.set(Poll::Client(key), context.now));
            self.advance(context);
        }
    }

    pub fn remove_client(&mut self, key: ClientKey, context: &mut Context) {
        let Some(client) = context.registry.get_clients().get(&key).filter(|client| client.session.is_none())
        else {
            return;
        };
        if context.budget.get_allowance_bytes(key) > 0 {
            self.exit_deadline = context.now + EXIT_TIMEOUT;
        }
        context.store.set_holdings(key, client.scope, &[], context.now, &mut context.budget);
        context.bases.remove_client(key);
        context.log_client_event(key, "a VM left");
        self.remove_excess_claim(key, context);
        context.budget.close_account(key);
        context.registry.remove_client(key);
        [Poll::Client(key), Poll::UnpooledMemory(key)].into_iter().for_each(|poll| self.polls.remove(poll));
    }
}

/// Returns the known client that `state` names, if the socket of `domain` may give it its scope back.
pub fn find_returning_client(
    state: &PreviousState,
    domain: DomainId,
    context: &Context,
) -> Result<Option<ClientKey>, Refusal> {
    let Some(key) = context.registry.find_client(state.client_id) else { return Ok(None) };
    let (scope, domains) = (context.registry.get_client(key).scope, context.registry.get_domains());
    if domains[&scope.domain].config.name == domains[&domain].config.name
        && (scope.is_private() || scope.identity == state.domain_id)
    {
        return Ok(Some(key));
    }
    Err(RefusalReason::Permission.with_detail("previous_state belongs to another domain"))
}

pub fn build_record(key: ClientKey, context: &Context) -> Record {
    let client = context.registry.get_client(key);
    let holdings = context.store.iterate_holdings(key).filter(|_| !client.scope.is_owned);
    Record {
        domain_id: if client.scope.is_private() { derive_identity(client.id) } else { client.scope.identity },
        domain_name: context.registry.get_domains()[&client.scope.domain].config.name.clone(),
        vm_name: client.name.clone(),
        pid: client.pid,
        allowance_bytes: context.budget.get_allowance_bytes(key),
        unpooled_bytes: context.budget.get_unpooled_bytes(key),
        segments: holdings.map(|(_, segment)| HeldSegment { id: segment.id, size: segment.size }).collect(),
        extension: Some(RecordExtension {
            domain: client.scope.domain,
            scope_identity: client.scope.identity,
            region_bytes: context.budget.get_region_bytes(key),
            has_exit_helper: context.budget.has_exit_helper(key),
            spill_reserved_bytes: context.budget.get_client_spill_reserved_bytes(key),
        }),
    }
}
