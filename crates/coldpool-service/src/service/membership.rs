//! Clients join, reconnect and exit.

use std::io;

use coldpool_linux::process::generate_random;
use coldpool_protocol::{
    ClientId, HeldSegment, MAX_HELD_SEGMENTS, PreviousState, Refusal, RefusalReason, ServiceMessage, VmName,
};
use coldpool_segment::{DomainId, EncodingSet, MAX_SEGMENT_PAGES, get_max_segment_size};

use super::Service;
use super::connections::{ConnectionKey, MAX_CLIENTS_PER_PROCESS, Phase};
use super::messages::check_protocol;
use crate::client::{Client, ClientKey, Session};
use crate::discovery::{get_claim_limit, is_process_running};
use crate::ledger::{Record, get_unix_time};

impl Service {
    pub(super) fn handle_hello(
        &mut self,
        connection_key: ConnectionKey,
        name: VmName,
        encodings: EncodingSet,
        previous_state: Option<PreviousState>,
    ) -> Result<(), Refusal> {
        check_protocol(
            encodings.contains_all(EncodingSet::REQUIRED),
            "a client must announce the raw and zstd encodings",
        )?;
        let refuse_internal = |error: io::Error| RefusalReason::Internal.with_detail(error);
        let (socket_domain_id, pid) =
            (self.connections[&connection_key].domain_id, self.connections[&connection_key].pid);
        let is_reconnection = previous_state.is_some();
        let mut state = match previous_state {
            Some(state) => state,
            None => {
                let client_id = ClientId(generate_random().map_err(refuse_internal)?);
                PreviousState {
                    client_id,
                    domain_id: socket_domain_id,
                    allowance_bytes: 0,
                    segments: Vec::new(),
                }
            }
        };
        check_protocol(state.segments.len() <= MAX_HELD_SEGMENTS, "previous_state has too many segments")?;
        let key = self.find_or_add_client(&state, socket_domain_id, &name, pid)?;
        if let Some(session) = self.get_client_mut(key).session.take() {
            self.connections.entry(session.connection).and_modify(|old| old.phase = Phase::Closing);
            self.close_connection(session.connection, None);
        }
        self.connections
            .entry(connection_key)
            .and_modify(|connection| connection.phase = Phase::Established(key));

        // The client's own account replaces the ledger's, which may include grants that it never received.
        self.get_client_mut(key).pid = pid;
        self.limit_previous_state(key, &mut state);
        let claim_limit_bytes = get_claim_limit(pid);
        let client = self.get_client_mut(key);
        (client.name, client.claim_limit_bytes) = (name, claim_limit_bytes);
        client.allowance_bytes = state.allowance_bytes.min(claim_limit_bytes.max(client.allowance_bytes));
        client.report.finished_command_count = 0;
        client.session = Some(Session::new(connection_key, encodings));
        let size_limit =
            (claim_limit_bytes / state.segments.len().max(1)).min(get_max_segment_size(MAX_SEGMENT_PAGES));
        let bound_size =
            |segment: &HeldSegment| HeldSegment { size: segment.size.min(size_limit), ..*segment };
        self.set_held_segments(key, &state.segments.iter().map(bound_size).collect::<Vec<_>>());
        self.send_welcome(key).map_err(refuse_internal)?;
        if is_reconnection {
            self.unknown_clients.count_reconnection(pid);
        }
        self.log_client_event(key, "a VM connected");
        self.request_segments(key);
        Ok(())
    }

    fn find_or_add_client(
        &mut self,
        state: &PreviousState,
        socket_domain_id: DomainId,
        name: &VmName,
        pid: u32,
    ) -> Result<ClientKey, Refusal> {
        // A client of an earlier domain with the socket's name is charged, but gets nothing of the present one.
        let domain_name = self.domains[&socket_domain_id].config.name.clone();
        let known_client = self.clients.iter().find(|(_, client)| client.id == state.client_id);
        if self.domains.get(&state.domain_id).is_some_and(|domain| domain.config.name != domain_name)
            || known_client.is_some_and(|(_, client)| client.domain_id != state.domain_id)
            || state.domain_id != socket_domain_id
                && self.domains.get(&state.domain_id).is_some_and(|domain| !domain.is_removed())
        {
            return Err(RefusalReason::Permission.with_detail("previous_state belongs to another domain"));
        }
        if let Some((key, _)) = known_client {
            return Ok(*key);
        }
        let is_at_limit = |service: &Self| {
            pid != 0
                && service.clients.values().filter(|client| client.pid == pid).count()
                    >= MAX_CLIENTS_PER_PROCESS
        };
        // No event says when a disconnected client closes its record.
        if is_at_limit(self) {
            self.remove_exited_clients();
        }
        if is_at_limit(self) {
            return Err(RefusalReason::Descriptors
                .with_detail(format_args!("a process may have {MAX_CLIENTS_PER_PROCESS} clients")));
        }
        self.declare_domain(state.domain_id, &domain_name)
            .map_err(|error| RefusalReason::Internal.with_detail(error))?;
        Ok(self.add_client(Client::new(state.client_id, state.domain_id, name.clone(), pid)))
    }

    pub(super) fn add_client(&mut self, client: Client) -> ClientKey {
        let key = ClientKey(self.allocate_key());
        self.unknown_clients.identify_client(client.pid);
        self.clients.insert(key, client);
        key
    }

    fn send_welcome(&mut self, key: ClientKey) -> io::Result<()> {
        self.write_record(key)?;
        let Client { id: client_id, domain_id, .. } = self.clients[&key];
        let spill = self.config.spill.as_ref();
        let mut descriptors = vec![self.ledger.lock_record(client_id)?];
        descriptors.extend(spill.map(|spill| spill.create_file()).transpose()?.map(Into::into));
        let welcome = ServiceMessage::Welcome {
            client_id,
            domain_id,
            spill_floor_bytes: spill.map(|spill| spill.get_free_floor_bytes()).transpose()?,
            is_spill_thin: spill.is_some_and(|spill| spill.is_thin),
        };
        self.send_with_descriptors(key, &welcome, descriptors);
        self.send(key, &ServiceMessage::SetEvictionMode(self.get_eviction_mode()));
        Ok(())
    }

    pub(super) fn set_held_segments(&mut self, key: ClientKey, segments: &[HeldSegment]) {
        let client = self.get_client_mut(key);
        let old_ids =
            std::mem::replace(&mut client.segments, segments.iter().map(|segment| segment.id).collect());
        let domain_id = client.domain_id;
        let store = &mut self.get_domain_mut(domain_id).store;
        for id in old_ids.into_iter().filter(|id| segments.iter().all(|segment| segment.id != *id)) {
            store.remove_holder(id, key);
        }
        for segment in segments {
            store.declare_segment(segment.id, segment.size).holders.insert(key);
        }
        self.needs_rebalancing = true;
    }

    /// Records the client's present charge. It must succeed before the client hears of an increase.
    pub(super) fn write_record(&self, key: ClientKey) -> io::Result<()> {
        let client = &self.clients[&key];
        let domain = &self.domains[&client.domain_id];
        let describe_segment =
            |&id| domain.store.get_segment(id).map(|segment| HeldSegment { id, size: segment.size });
        let record = Record {
            domain_id: client.domain_id,
            domain_name: domain.config.name.clone(),
            vm_name: client.name.clone(),
            pid: client.pid,
            allowance_bytes: client.allowance_bytes,
            unpooled_bytes: client.unpooled_charge_bytes,
            segments: client.segments.iter().filter_map(describe_segment).collect(),
            write_time: get_unix_time(),
        };
        self.ledger
            .write_record(client.id, &record)
            .inspect_err(|error| tracing::error!(%error, "cannot write a ledger record"))
    }

    pub(super) fn end_session(&mut self, key: ClientKey) {
        self.get_client_mut(key).session = None;
        self.needs_rebalancing = true;
        self.remove_client_if_exited(key);
    }

    pub(super) fn remove_exited_clients(&mut self) {
        self.unknown_clients.remove_exited_processes();
        let disconnected = self.clients.iter().filter(|(_, client)| client.session.is_none());
        for key in disconnected.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.remove_client_if_exited(key);
        }
    }

    fn remove_client_if_exited(&mut self, key: ClientKey) {
        let client = &self.clients[&key];
        // A publication in progress still needs the client's entry for its pledge.
        if client.pledged_bytes > 0
            || self.ledger.is_locked(client.id).unwrap_or_else(|| is_process_running(client.pid))
        {
            return;
        }
        self.ledger.remove_record(client.id);
        let (domain_id, counters) = (client.domain_id, client.report.statistics.to_counters());
        self.log_client_event(key, "a VM left");
        self.get_domain_mut(domain_id).counters.departed_clients.merge(&counters);
        self.host_counters.departed_clients.merge(&counters);
        self.set_held_segments(key, &[]);
        self.clients.remove(&key);
    }
}
