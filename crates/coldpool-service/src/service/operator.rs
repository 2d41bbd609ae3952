//! The operator's requests, and the status that answers them.

use coldpool_operator::{
    CompactionStatus, DomainStatus, HostStatus, OperatorRequest, OperatorResponse, Usage, VmStatus,
};
use coldpool_protocol::{Refusal, ServiceMessage, VmCommand};
use coldpool_segment::DomainId;

use super::Service;
use crate::client::{Client, ClientKey};
use crate::domain::{Counters, Domain};
use crate::log_limit::LogLimit;

impl Service {
    /// Each connection gets a thread, so that a slow reader cannot stall the event loop.
    pub(super) fn accept_operator(&self) {
        if let Ok((stream, _)) = self.operator_listener.accept() {
            let handle = self.get_handle();
            let _ = std::thread::Builder::new()
                .name("coldpool-status".into())
                .spawn(move || handle.serve_operator(&stream));
        }
    }

    pub(crate) fn execute_request(&mut self, request: &OperatorRequest) -> OperatorResponse {
        match *request {
            OperatorRequest::GetStatus | OperatorRequest::GetSummary => {}
            OperatorRequest::SetVmPolicy { pid, .. } => {
                return Err(format!("the client of pid {pid} cannot change its settings"));
            }
            OperatorRequest::CommandVm { pid, command } => self.command_vm(pid, command)?,
            OperatorRequest::Compact => {
                let segments =
                    self.domains.values_mut().flat_map(|domain| domain.store.iterate_segments_mut());
                segments.for_each(|segment| segment.history.is_requested = true);
                self.start_rounds();
            }
            OperatorRequest::SetEvictionMode(mode) => {
                self.runtime_directory
                    .write_mode_override(mode)
                    .map_err(|error| format!("cannot record the eviction mode: {error}"))?;
                self.mode_override = mode;
                tracing::info!(mode = %self.get_eviction_mode(), "the operator set the eviction mode");
                self.announce_eviction_mode();
            }
        }
        // Segments that were released just now should not be counted in the answer.
        // Their bytes are, until a worker has closed them.
        self.release_unheld_segments();
        self.uncharge_deleted_segments();
        Ok(self.build_status())
    }

    fn command_vm(&mut self, pid: u32, command: VmCommand) -> Result<(), String> {
        let mut keys = Vec::new();
        for (key, client) in self.clients.iter_mut().filter(|(_, client)| client.pid == pid) {
            if let Some(session) = &mut client.session {
                session.sent_command_count += 1;
                session.publication_refusal = None;
                keys.push(*key);
            }
        }
        keys.iter().for_each(|key| self.send(*key, &ServiceMessage::Command(command)));
        if keys.is_empty() { Err(format!("no connected VM has pid {pid}")) } else { Ok(()) }
    }

    /// A peer can repeat a refused request at will, so only occurrences 1, 2, 4, ... of a reason are `info`.
    pub(super) fn count_refusal(&mut self, domain_id: DomainId, pid: u32, refusal: &Refusal) {
        *self.host_counters.refusals.entry(refusal.reason).or_default() += 1;
        let domain = self.get_domain_mut(domain_id);
        let count = domain.counters.refusals.entry(refusal.reason).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::info!(domain = %domain.config.name, pid, count, %refusal, "refusing a request");
        } else {
            tracing::debug!(domain = %domain.config.name, pid, count, %refusal, "refusing a request");
        }
    }

    pub(super) fn count_client_refusal(&mut self, key: ClientKey, refusal: &Refusal) {
        let client = self.get_client_mut(key);
        *client.refusals.entry(refusal.reason).or_default() += 1;
        let (domain_id, pid) = (client.domain_id, client.pid);
        self.count_refusal(domain_id, pid, refusal);
    }

    /// For an event that a client can repeat at will.
    pub(super) fn log_client_event(&mut self, key: ClientKey, event: impl std::fmt::Display) {
        let client = &self.clients[&key];
        // A client can name any identity of a removed domain, so all of one name share a limit.
        let name = self.domains[&client.domain_id].config.name.clone();
        if self.log_limits.entry(name.clone()).or_insert_with(LogLimit::new).admit_line(name.as_str()) {
            tracing::info!(domain = %name, vm = %client.name, pid = client.pid, "{event}");
        }
    }

    fn build_status(&self) -> HostStatus {
        let mut domains: Vec<_> =
            self.domains.iter().map(|(id, domain)| self.build_domain_status(*id, domain)).collect();
        domains
            .sort_by(|first, second| (&first.name, first.is_removed).cmp(&(&second.name, second.is_removed)));
        let object_bytes = domains.iter().map(|domain| domain.usage.object_bytes).sum();
        let mut usage =
            sum_usage(domains.iter().flat_map(|domain| &domain.vms), object_bytes, &self.host_counters);
        usage.used_bytes += self.get_service_bytes();
        let segments = self.domains.values().flat_map(|domain| domain.store.get_segments().values());
        HostStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            eviction_mode: self.get_eviction_mode(),
            budget_bytes: self.config.budget_bytes,
            committed_bytes: self.get_committed_bytes(),
            service_bytes: self.get_service_bytes(),
            working_reserve_bytes: self.config.get_working_reserve_bytes(),
            unknown_client_bytes: self.unknown_clients.get_charged_bytes(),
            is_recovering: self.is_recovering(),
            compaction: CompactionStatus {
                active_round_count: self.rounds.len(),
                requested_bytes: segments
                    .filter(|segment| segment.history.is_requested)
                    .map(|segment| segment.size)
                    .chain(self.rounds.values().map(|round| round.get_closing_requested_bytes()))
                    .sum(),
                ..self.compaction_counters
            },
            usage,
            domains,
            ..HostStatus::default()
        }
    }

    fn build_domain_status(&self, id: DomainId, domain: &Domain) -> DomainStatus {
        let clients = self.clients.values().filter(|client| client.domain_id == id);
        let vms: Vec<_> = clients.map(|client| build_vm_status(client, domain)).collect();
        DomainStatus {
            name: domain.config.name.clone(),
            is_removed: domain.is_removed(),
            isolate_vms: false,
            admissible_bytes: 0,
            quota_bytes: domain.config.quota_bytes,
            segment_count: domain.store.get_segments().len(),
            usage: sum_usage(vms.iter(), domain.get_object_bytes(), &domain.counters),
            vms,
        }
    }
}

fn build_vm_status(client: &Client, domain: &Domain) -> VmStatus {
    let report = &client.report;
    let segments = client.segments.iter().filter_map(|id| domain.store.get_segment(*id));
    let object_bytes =
        segments.map(|segment| segment.get_charged_bytes() / segment.holders.len().max(1)).sum();
    // The needs include memory that the client is only waiting for; a silent client may use all that it has.
    let has_reported = client.session.as_ref().is_some_and(|session| session.has_reported);
    let own_bytes =
        client.get_held_bytes().min(if has_reported { report.needs.used_bytes } else { usize::MAX });
    VmStatus {
        name: client.name.clone(),
        pid: client.pid,
        is_connected: client.session.is_some(),
        is_isolated: false,
        policy: Default::default(),
        eviction_blocker: None,
        command_error: None,
        is_drained: report.is_drained,
        is_command_pending: client
            .session
            .as_ref()
            .is_some_and(|session| session.sent_command_count > report.finished_command_count),
        segment_count: client.segments.len(),
        unpooled_reason: Some(report.unpooled_reason.clone()).filter(|reason| !reason.is_empty()),
        eviction_refusal: client
            .session
            .as_ref()
            .and_then(|session| Some(session.publication_refusal.as_ref()?.to_string())),
        usage: Usage {
            client_count: usize::from(client.session.is_some()),
            used_bytes: own_bytes + client.unpooled_charge_bytes + object_bytes,
            object_bytes,
            allowance_bytes: client.allowance_bytes,
            unpooled_bytes: report.unpooled_bytes,
            refused_request_count: client.refusals.values().sum(),
            refusals: client.refusals.clone(),
            statistics: report.statistics.clone(),
            ..Usage::default()
        },
    }
}

/// `object_bytes` replaces the VMs' shares, which are rounded and leave out segments without a holder.
fn sum_usage<'a>(vms: impl Iterator<Item = &'a VmStatus>, object_bytes: usize, counters: &Counters) -> Usage {
    let mut total = Usage {
        used_bytes: object_bytes,
        object_bytes,
        refused_request_count: counters.refusals.values().sum(),
        refusals: counters.refusals.clone(),
        statistics: counters.departed_clients.clone(),
        ..Usage::default()
    };
    for VmStatus { usage, .. } in vms {
        total.client_count += usage.client_count;
        total.used_bytes += usage.used_bytes - usage.object_bytes;
        total.allowance_bytes += usage.allowance_bytes;
        total.unpooled_bytes += usage.unpooled_bytes;
        total.statistics.merge(&usage.statistics);
    }
    total
}
