//! Who is here: domains and their policy, connections, and clients with their scopes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

pub use coldpool_protocol::derive_identity;
use coldpool_protocol::{
    Announcement, Capabilities, ClientId, ClientStatistics, DomainName, ExtendedStatistics, Refusal,
    RefusalReason, Report, ServiceMessage, VmName,
};
use coldpool_segment::{DomainId, EncodingSet};

use super::budget::{Budget, Charge, Resource};
use super::{ClientKey, ConnectionKey, Peer};
use crate::DomainConfig;

/// Limit on the connections, and on the clients, of one process.
const MAX_CLIENTS_PER_PROCESS: usize = 32;

/// The clients that share segments. No message can name a private scope: only its client's secret leads to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ScopeKey {
    Shared(DomainId),
    Private(ClientKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    pub key: ScopeKey,
    /// The domain whose policy and quota apply.
    pub domain: DomainId,
    /// What the headers of its segments say. It grants nothing.
    pub identity: DomainId,
    /// Its segments count against its client's allowance.
    pub is_owned: bool,
}

impl Scope {
    pub fn is_private(&self) -> bool {
        matches!(self.key, ScopeKey::Private(_))
    }
}

pub struct Domain {
    pub config: DomainConfig,
    /// Its clients stay charged until they exit, but publish nothing.
    pub is_removed: bool,
    pub refusals: BTreeMap<RefusalReason, u64>,
    /// The counters of the clients that have exited.
    pub removed_client_statistics: (ClientStatistics, ExtendedStatistics),
    /// The counters in each client's first report.
    pub initial_counters: (ClientStatistics, ExtendedStatistics),
    closing_descriptors: Charge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    AwaitingHello {
        fresh_id: ClientId,
    },
    Established(ClientKey),
    /// Descriptors that the peer has not read count against this uid's limit until it closes its end.
    Closing,
}

pub struct Connection {
    /// The domain of the listening socket.
    pub domain: DomainId,
    pub peer: Peer,
    pub phase: Phase,
    socket: Charge,
    unread_descriptors: Charge,
}

/// State that ends with the connection.
pub struct Session {
    pub connection: ConnectionKey,
    pub encodings: EncodingSet,
    pub capabilities: Capabilities,
    pub policy_report: coldpool_protocol::PolicyReport,
    pub spill_report: coldpool_protocol::SpillReport,
    /// The latest that was sent. A connection begins without one.
    pub default_max_stall: Option<coldpool_protocol::MaxStall>,
    pub sent_command_count: u64,
    /// How often a command was incomplete, and the latest cause. A report has only the result of the last command.
    pub command_failures: (u64, String),
    /// The answer to the latest publication, if that was a refusal.
    pub publication_refusal: Option<Refusal>,
}

pub struct Client {
    pub id: ClientId,
    pub scope: Scope,
    /// Its scope's identity is the one derived from `id`.
    pub is_isolated: bool,
    /// It is older than release 0.3.0, so it is charged but not served, and its ledger record stays as it is.
    pub is_outdated: bool,
    pub name: VmName,
    pub pid: u32,
    /// The latest report to this service.
    pub report: Option<Report>,
    pub refusals: BTreeMap<RefusalReason, u64>,
    /// Why the service ended the last connection.
    pub disconnection: Option<Refusal>,
    pub session: Option<Session>,
}

#[derive(Default)]
pub struct Registry {
    domains: BTreeMap<DomainId, Domain>,
    connections: BTreeMap<ConnectionKey, Connection>,
    clients: BTreeMap<ClientKey, Client>,
    client_keys: HashMap<ClientId, ClientKey>,
    process_connections: BTreeSet<(u32, ConnectionKey)>,
    process_clients: BTreeSet<(u32, ClientKey)>,
    unreported_clients: BTreeSet<ClientKey>,
    /// Clients that are disconnected, may be sent no segment, or have sent nothing since they timed out in a round.
    unresponsive_clients: BTreeSet<(ScopeKey, ClientKey)>,
    last_client_key: u64,
}

impl Registry {
    pub fn get_domains(&self) -> &BTreeMap<DomainId, Domain> {
        &self.domains
    }

    pub fn get_clients(&self) -> &BTreeMap<ClientKey, Client> {
        &self.clients
    }

    pub fn get_client(&self, key: ClientKey) -> &Client {
        &self.clients[&key]
    }

    pub fn get_session(&self, key: ClientKey) -> Option<&Session> {
        self.clients.get(&key)?.session.as_ref()
    }

    pub fn get_connection(&self, key: ConnectionKey) -> Option<&Connection> {
        self.connections.get(&key)
    }

    pub fn find_client(&self, id: ClientId) -> Option<ClientKey> {
        self.client_keys.get(&id).copied()
    }

    /// Processes outside the pid namespace cannot be told apart, so pid 0 has no clients.
    pub fn list_process_clients(&self, pid: u32) -> Vec<ClientKey> {
        let entries = self.process_clients.range((pid, ClientKey(0))..=(pid, ClientKey(u64::MAX)));
        entries.take_while(|_| pid != 0).map(|(_, key)| *key).collect()
    }

    pub fn check_process_clients(&self, pid: u32) -> Result<(), Refusal> {
        check_process_limit(self.list_process_clients(pid).len(), "clients")
    }

    pub fn has_unreported_clients(&self) -> bool {
        !self.unreported_clients.is_empty()
    }

    pub fn iterate_unresponsive_clients(&self, scope: ScopeKey) -> impl Iterator<Item = ClientKey> {
        self.unresponsive_clients
            .range((scope, ClientKey(0))..=(scope, ClientKey(u64::MAX)))
            .map(|(_, key)| *key)
    }

    pub fn is_responsive(&self, key: ClientKey) -> bool {
        self.clients
            .get(&key)
            .is_some_and(|client| !self.unresponsive_clients.contains(&(client.scope.key, key)))
    }

    pub fn set_responsive(&mut self, key: ClientKey, is_responsive: bool) {
        let Some(client) = self.clients.get(&key) else { return };
        match is_responsive && client.session.is_some() && self.check_segment_access(key).is_ok() {
            true => self.unresponsive_clients.remove(&(client.scope.key, key)),
            false => self.unresponsive_clients.insert((client.scope.key, key)),
        };
    }

    /// Declares the domain `id`, or replaces its policy.
    pub fn set_domain(&mut self, id: DomainId, config: DomainConfig, is_removed: bool, budget: &mut Budget) {
        let members = self.clients.iter().filter(|(_, client)| client.scope.domain == id);
        budget.set_quota(id, config.quota_bytes, members.map(|(key, _)| *key));
        let connections = self.connections.values().filter(|connection| connection.domain == id);
        let changed_clients: Vec<_> = connections
            .filter(|Connection { peer, .. }| {
                self.domains[&id].config.allows_user(peer.uid, &peer.groups)
                    != config.allows_user(peer.uid, &peer.groups)
            })
            .filter_map(|connection| match connection.phase {
                Phase::Established(key) => Some(key),
                _ => None,
            })
            .collect();
        let domain = self.domains.entry(id).or_insert_with(|| Domain {
            config: config.clone(),
            is_removed,
            refusals: BTreeMap::new(),
            removed_client_statistics: Default::default(),
            initial_counters: Default::default(),
            closing_descriptors: budget.charge(id, Resource::Descriptors, 0),
        });
        (domain.config, domain.is_removed) = (config, is_removed);
        changed_clients.into_iter().for_each(|key| self.set_responsive(key, true));
    }

    /// Prefers the domain that is not removed.
    pub fn find_domain(&self, name: &DomainName) -> Option<DomainId> {
        let same_name_domains = self.domains.iter().filter(|(_, domain)| domain.config.name == *name);
        same_name_domains.min_by_key(|(_, domain)| domain.is_removed).map(|(id, _)| *id)
    }

    pub fn set_closing_count(&mut self, domain: DomainId, count: usize, budget: &mut Budget) {
        budget.resize(&mut self.get_domain_mut(domain).closing_descriptors, count);
    }

    fn get_domain_mut(&mut self, id: DomainId) -> &mut Domain {
        self.domains.get_mut(&id).expect("a declared domain is never forgotten")
    }

    pub fn check_permission(&self, domain: DomainId, peer: &Peer) -> Result<(), Refusal> {
        let config = &self.domains[&domain].config;
        if peer.is_privileged || config.allows_user(peer.uid, &peer.groups) {
            return Ok(());
        }
        Err(RefusalReason::Permission
            .with_detail(format_args!("uid {} may not join domain {}", peer.uid, config.name)))
    }

    /// The connections that the present policy would not have accepted. That of a client stays, because its VM needs
    /// grants and commands.
    pub fn list_forbidden_connections(&self) -> Vec<(ConnectionKey, Refusal)> {
        let check = |(key, connection): (&ConnectionKey, &Connection)| {
            Some((*key, self.check_permission(connection.domain, &connection.peer).err()?))
        };
        let has_client = |connection: &Connection| matches!(connection.phase, Phase::Established(_));
        self.connections.iter().filter(|(_, connection)| !has_client(connection)).filter_map(check).collect()
    }

    fn check_client_permission(&self, key: ClientKey) -> Result<(), Refusal> {
        let connection = self.get_session(key).and_then(|session| self.get_connection(session.connection));
        connection.map_or(Ok(()), |connection| self.check_permission(connection.domain, &connection.peer))
    }

    /// Refuses a client of a shared scope whose permission is gone, because a segment can hold other VMs' later pages.
    pub fn check_segment_access(&self, key: ClientKey) -> Result<(), Refusal> {
        if self.get_client(key).scope.is_private() { Ok(()) } else { self.check_client_permission(key) }
    }

    /// Refuses a client whose permission or domain is gone. Its segments must never meet those of a successor with the same name.
    pub fn check_membership(&self, key: ClientKey) -> Result<(), Refusal> {
        let Client { scope, is_isolated, .. } = self.get_client(key);
        self.check_client_permission(key)?;
        if !self.domains[&scope.domain].is_removed && (*is_isolated || scope.identity == scope.domain) {
            return Ok(());
        }
        Err(RefusalReason::DomainRemoved.with_detail("the client's domain was removed or recreated"))
    }

    /// The connection exists afterwards even if it is refused.
    pub fn add_connection(
        &mut self,
        key: ConnectionKey,
        domain: DomainId,
        peer: Peer,
        fresh_id: ClientId,
        budget: &mut Budget,
    ) -> Result<(), Refusal> {
        let siblings = self
            .process_connections
            .range((peer.pid, ConnectionKey(0))..=(peer.pid, ConnectionKey(u64::MAX)));
        let result = self
            .check_permission(domain, &peer)
            .or_else(|refusal| peer.is_former_member.then_some(()).ok_or(refusal))
            .and_then(|()| check_process_limit(siblings.take_while(|_| peer.pid != 0).count(), "connections"))
            .and_then(|()| budget.check_connection(domain));
        self.process_connections.insert((peer.pid, key));
        let connection = Connection {
            domain,
            peer,
            phase: Phase::AwaitingHello { fresh_id },
            socket: budget.charge(domain, Resource::Connections, 1),
            unread_descriptors: budget.charge(domain, Resource::DescriptorsInFlight, 0),
        };
        self.connections.insert(key, connection);
        result
    }

    /// Returns the phase that has ended.
    pub fn close_connection(&mut self, key: ConnectionKey, refusal: Option<&Refusal>) -> Phase {
        let connection = self.connections.get_mut(&key);
        let phase = connection
            .map_or(Phase::Closing, |connection| std::mem::replace(&mut connection.phase, Phase::Closing));
        if let Phase::Established(client_key) = phase {
            let client = self.get_client_mut(client_key);
            (client.session, client.disconnection) = (None, refusal.cloned());
            self.set_responsive(client_key, false);
        }
        phase
    }

    pub fn remove_connection(&mut self, key: ConnectionKey, budget: &mut Budget) {
        if let Some(connection) = self.connections.remove(&key) {
            self.process_connections.remove(&(connection.peer.pid, key));
            budget.release([connection.socket, connection.unread_descriptors]);
        }
    }

    /// Adds `count` to the descriptors that the peer has not read, or clears them.
    pub fn count_unread_descriptors(
        &mut self,
        key: ConnectionKey,
        count: Option<usize>,
        budget: &mut Budget,
    ) {
        if let Some(Connection { unread_descriptors, .. }) = self.connections.get_mut(&key) {
            budget
                .resize(unread_descriptors, count.map_or(0, |count| count + unread_descriptors.get_amount()));
        }
    }

    /// Descriptors that may be sent to the client now.
    pub fn get_transmission_capacity(&self, key: ClientKey, budget: &Budget) -> usize {
        self.get_session(key).map_or(0, |session| {
            let connection = &self.connections[&session.connection];
            budget.get_transmission_capacity(connection.domain, connection.unread_descriptors.get_amount())
        })
    }

    /// The client gets a private scope, unless `shared_identity` names one that it is known to belong to.
    pub fn add_client(
        &mut self,
        id: ClientId,
        domain: DomainId,
        shared_identity: Option<DomainId>,
        name: VmName,
        pid: u32,
    ) -> ClientKey {
        self.last_client_key += 1;
        let key = ClientKey(self.last_client_key);
        let scope = Scope {
            key: shared_identity.map_or(ScopeKey::Private(key), ScopeKey::Shared),
            domain,
            identity: shared_identity.unwrap_or_else(|| derive_identity(id)),
            is_owned: false,
        };
        let (is_isolated, refusals) = (scope.is_private(), BTreeMap::new());
        let client = Client {
            id,
            scope,
            is_isolated,
            is_outdated: false,
            name,
            pid,
            report: None,
            refusals,
            disconnection: None,
            session: None,
        };
        self.clients.insert(key, client);
        self.client_keys.insert(id, key);
        self.unreported_clients.insert(key);
        self.process_clients.insert((pid, key));
        self.set_responsive(key, false);
        key
    }

    /// Applies the `identity` of a ledger record.
    pub fn set_scope_identity(&mut self, key: ClientKey, identity: DomainId) {
        let client = self.get_client_mut(key);
        client.is_isolated &= std::mem::replace(&mut client.scope.identity, identity) == identity;
    }

    pub fn remove_client(&mut self, key: ClientKey) {
        let Some(client) = self.clients.remove(&key) else { return };
        self.client_keys.remove(&client.id);
        self.unreported_clients.remove(&key);
        self.process_clients.remove(&(client.pid, key));
        self.unresponsive_clients.remove(&(client.scope.key, key));
        if let Some(report) = client.report {
            let removed = &mut self.get_domain_mut(client.scope.domain).removed_client_statistics;
            removed.0.merge(&report.statistics.to_counters());
            removed.1.merge(&report.extended_statistics.to_counters());
        }
    }

    /// `identity` is the one that the client expects in its segments, and `announcement` its `Hello.encodings`.
    pub fn begin_session(
        &mut self,
        key: ClientKey,
        connection: ConnectionKey,
        name: VmName,
        identity: DomainId,
        announcement: Announcement,
    ) {
        let Some(Connection { phase, peer: Peer { pid, .. }, .. }) = self.connections.get_mut(&connection)
        else {
            return;
        };
        *phase = Phase::Established(key);
        let capabilities = announcement.capabilities.intersect(Capabilities::ALL);
        let client = self.clients.get_mut(&key).expect("the client exists");
        self.process_clients.remove(&(client.pid, key));
        self.process_clients.insert((*pid, key));
        (client.name, client.pid, client.scope.identity) = (name, *pid, identity);
        client.is_isolated = client.scope.is_private() && identity == derive_identity(client.id);
        client.is_outdated = !capabilities.contains(Capabilities::BASELINE);
        client.scope.is_owned = client.is_isolated && !client.is_outdated;
        client.report.iter_mut().for_each(|report| report.finished_command_count = 0);
        client.session = Some(Session {
            connection,
            encodings: announcement.encodings.intersect(EncodingSet::SUPPORTED),
            capabilities,
            policy_report: Default::default(),
            spill_report: Default::default(),
            default_max_stall: None,
            sent_command_count: 0,
            command_failures: Default::default(),
            publication_refusal: None,
        });
        self.set_responsive(key, true);
    }

    /// Whether `report` is the first to state that the client has finished all of its commands.
    pub fn finishes_last_command(&self, key: ClientKey, report: &Report) -> bool {
        let Client { session: Some(session), report: previous, .. } = self.get_client(key) else {
            return false;
        };
        let previous_count = previous.as_ref().map_or(0, |report| report.finished_command_count);
        previous_count < session.sent_command_count
            && session.sent_command_count <= report.finished_command_count
    }

    pub fn set_report(&mut self, key: ClientKey, report: Report) {
        if self.unreported_clients.remove(&key) {
            let counters = &mut self.get_domain_mut(self.get_client(key).scope.domain).initial_counters;
            counters.0.merge(&report.statistics.to_counters());
            counters.1.merge(&report.extended_statistics.to_counters());
        }
        let client = self.get_client_mut(key);
        let previous_count = client.report.as_ref().map_or(0, |report| report.finished_command_count);
        let error = match report.finished_command_count.saturating_sub(previous_count) {
            0 => "",
            // A client omits reports while the service does not read them.
            2.. if report.command_error.is_empty() => "the VM has not reported its result",
            _ => &report.command_error,
        };
        if let Some(session) = client.session.as_mut().filter(|_| !error.is_empty()) {
            session.command_failures = (session.command_failures.0 + 1, error.to_owned());
        }
        client.report = Some(report);
    }

    pub fn record_default_max_stall(
        &mut self,
        key: ClientKey,
        max_stall: Option<coldpool_protocol::MaxStall>,
    ) {
        if let Some(session) = &mut self.get_client_mut(key).session {
            session.default_max_stall = max_stall;
        }
    }

    pub fn record_policy_report(&mut self, key: ClientKey, report: coldpool_protocol::PolicyReport) {
        if let Some(session) = &mut self.get_client_mut(key).session {
            session.policy_report = report;
        }
    }

    pub fn record_spill_report(&mut self, key: ClientKey, report: coldpool_protocol::SpillReport) {
        if let Some(session) = &mut self.get_client_mut(key).session {
            session.spill_report = report;
        }
    }

    /// Notes what the status shows of a message that the client is sent.
    pub fn record_message(&mut self, key: ClientKey, message: &ServiceMessage) {
        let Client { session: Some(session), refusals, .. } = self.get_client_mut(key) else {
            return;
        };
        if let ServiceMessage::Refused(refusal) | ServiceMessage::AdmissionRefused(refusal) = message {
            *refusals.entry(refusal.reason).or_default() += 1;
        }
        match message {
            ServiceMessage::Refused(refusal) => session.publication_refusal = Some(refusal.clone()),
            ServiceMessage::Published { .. } | ServiceMessage::WriteCredit(_) => {
                session.publication_refusal = None
            }
            ServiceMessage::Command(_) | ServiceMessage::SetPolicy(_) | ServiceMessage::SetMaxStall(_) => {
                session.sent_command_count += 1;
                session.publication_refusal = None;
            }
            _ => {}
        }
    }

    /// Returns how often the domain has been refused for `reason`.
    pub fn count_refusal(&mut self, domain: DomainId, reason: RefusalReason) -> u64 {
        let count = self.get_domain_mut(domain).refusals.entry(reason).or_default();
        *count += 1;
        *count
    }

    fn get_client_mut(&mut self, key: ClientKey) -> &mut Client {
        self.clients.get_mut(&key).expect("the client exists")
    }
}

fn check_process_limit(count: usize, kind: &str) -> Result<(), Refusal> {
    if count < MAX_CLIENTS_PER_PROCESS {
        return Ok(());
    }
    Err(RefusalReason::Descriptors
        .with_detail(format_args!("a process may have {MAX_CLIENTS_PER_PROCESS} {kind}")))
}
