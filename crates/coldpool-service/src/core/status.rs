//! The status, in pages, so that no single call visits every client.

use std::collections::HashMap;
use std::ops::Bound;

use coldpool_operator::{CompactionStatus, DomainStatus, HostStatus, Usage, VmStatus};
use coldpool_protocol::{EvictionMode, Refusal, Report};
use coldpool_segment::{BaseId, DomainId};

use super::budget::Resource;
use super::registry::{Client, Domain};
use super::{ClientKey, Core};

const VMS_PER_PAGE: usize = 1024;

/// The pages of a status so far.
#[derive(Default)]
pub struct StatusBuilder {
    status: HostStatus,
    domain_ids: Vec<DomainId>,
    last_client: Option<ClientKey>,
    base_savings: HashMap<BaseId, usize>,
}

impl StatusBuilder {
    /// Adds the VMs to the sums of their domains, and those to the host's.
    pub fn finish(self) -> HostStatus {
        let mut status = self.status;
        status.usage.used_bytes = status.service_bytes + status.base_bytes;
        // A base can be listed under several paths and copies, and its saving counts once.
        for (id, saved_bytes) in self.base_savings {
            let id = Some(id.to_string());
            status
                .bases
                .iter_mut()
                .filter(|base| base.id == id)
                .take(1)
                .for_each(|base| base.saved_bytes = saved_bytes);
        }
        for domain in &mut status.domains {
            // The domain's `object_bytes` replace the VMs' shares, which are rounded and leave out unheld segments.
            for VmStatus { usage, .. } in &domain.vms {
                let used_bytes = usage.used_bytes - usage.object_bytes;
                let own = Usage {
                    used_bytes,
                    object_bytes: 0,
                    refused_request_count: 0,
                    refusals: Default::default(),
                    ..usage.clone()
                };
                add_usage(&mut domain.usage, &own);
            }
            add_usage(&mut status.usage, &domain.usage);
        }
        let is_empty = |domain: &mut DomainStatus| {
            domain.is_removed && domain.vms.is_empty() && domain.usage.object_bytes == 0
        };
        status.empty_domains = status.domains.extract_if(.., is_empty).collect();
        status
            .domains
            .sort_by(|first, second| (&first.name, first.is_removed).cmp(&(&second.name, second.is_removed)));
        status
    }
}

fn add_usage(total: &mut Usage, usage: &Usage) {
    total.client_count += usage.client_count;
    total.unreported_client_count += usage.unreported_client_count;
    total.used_bytes += usage.used_bytes;
    total.object_bytes += usage.object_bytes;
    total.fast_bytes += usage.fast_bytes;
    total.dense_bytes += usage.dense_bytes;
    total.spilled_record_bytes += usage.spilled_record_bytes;
    total.spill_used_bytes += usage.spill_used_bytes;
    total.unreported_object_bytes += usage.unreported_object_bytes;
    total.allowance_bytes += usage.allowance_bytes;
    total.unpooled_bytes += usage.unpooled_bytes;
    total.refused_request_count += usage.refused_request_count;
    usage.refusals.iter().for_each(|(reason, count)| *total.refusals.entry(*reason).or_default() += count);
    total.statistics.merge(&usage.statistics);
    total.extended_statistics.merge(&usage.extended_statistics);
    total.initial_counters.0.merge(&usage.initial_counters.0);
    total.initial_counters.1.merge(&usage.initial_counters.1);
}

impl Core {
    /// Adds the next page to `builder`. Returns whether that was the last.
    pub fn extend_status(&self, builder: &mut StatusBuilder) -> bool {
        let registry = &self.context.registry;
        if builder.last_client.is_none() {
            builder.status = self.build_host_status();
            builder.domain_ids = registry.get_domains().keys().copied().collect();
        }
        let start = builder.last_client.map_or(Bound::Unbounded, Bound::Excluded);
        let mut clients = registry.get_clients().range((start, Bound::Unbounded));
        for (key, client) in clients.by_ref().take(VMS_PER_PAGE) {
            builder.last_client = Some(*key);
            for (_, segment) in self.context.store.iterate_holdings(*key) {
                for (id, saved_bytes) in segment.base_ids.iter().zip(&segment.base_savings) {
                    *builder.base_savings.entry(*id).or_default() += saved_bytes / segment.holders.len();
                }
            }
            if let Ok(index) = builder.domain_ids.binary_search(&client.scope.domain) {
                builder.status.domains[index].vms.push(self.build_vm_status(*key, client));
            }
        }
        clients.next().is_none()
    }

    fn build_host_status(&self) -> HostStatus {
        let (context, budget) = (&self.context, &self.context.budget);
        let domains: Vec<_> = context
            .registry
            .get_domains()
            .iter()
            .map(|(id, domain)| self.build_domain_status(*id, domain))
            .collect();
        HostStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            eviction_mode: context.get_eviction_mode(),
            budget_bytes: context.config.budget_bytes,
            committed_bytes: budget.get_committed_bytes(),
            admissible_bytes: domains.iter().map(|domain| domain.admissible_bytes).max().unwrap_or(0),
            available_bytes: budget.get_available_bytes(),
            spill_error: self.spill_disk.get_error().cloned(),
            service_bytes: budget.get_service_bytes(),
            working_reserve_bytes: context.config.get_working_reserve_bytes(),
            unknown_client_bytes: budget.get_unknown_client_bytes(),
            is_recovering: self.is_recovering(),
            base_bytes: context.bases.get_total_bytes(),
            bases: context.bases.build_status(),
            compaction: CompactionStatus {
                published_bytes: self.publication.get_published_bytes(),
                ..self.compaction.get_status()
            },
            domains,
            ..HostStatus::default()
        }
    }

    fn build_domain_status(&self, id: DomainId, domain: &Domain) -> DomainStatus {
        let (budget, config) = (&self.context.budget, &domain.config);
        let get_charge = |resource| budget.get_domain_charge(id, resource);
        let object_bytes = get_charge(Resource::Segments) + get_charge(Resource::OwnedSegments);
        DomainStatus {
            name: config.name.clone(),
            is_removed: domain.is_removed,
            isolate_vms: config.isolate_vms,
            quota_bytes: config.quota_bytes,
            admissible_bytes: if domain.is_removed {
                0
            } else {
                budget.get_admissible_bytes(id, config.isolate_vms)
            },
            available_bytes: Some(budget.get_available_domain_bytes(id)),
            segment_count: get_charge(Resource::SegmentCount),
            usage: Usage {
                used_bytes: object_bytes,
                object_bytes,
                refused_request_count: domain.refusals.values().sum(),
                refusals: domain.refusals.clone(),
                statistics: domain.removed_client_statistics.0.clone(),
                extended_statistics: domain.removed_client_statistics.1.clone(),
                initial_counters: domain.initial_counters.clone(),
                ..Usage::default()
            },
            vms: Vec::new(),
        }
    }

    fn build_vm_status(&self, key: ClientKey, client: &Client) -> VmStatus {
        let (budget, store) = (&self.context.budget, &self.context.store);
        let object_bytes: usize =
            store.iterate_holdings(key).map(|(_, segment)| segment.size / segment.holders.len()).sum();
        let sum_tier = |is_dense| {
            let segments = store.iterate_holdings(key).map(|(_, segment)| segment);
            let segments = segments
                .filter(|segment| segment.content.is_some_and(|content| content.is_recompressed == is_dense));
            segments.map(|segment| segment.size / segment.holders.len()).sum()
        };
        let report = client.report.clone().unwrap_or_default();
        let owned_bytes = match (client.scope.is_owned, &client.report) {
            (false, _) => 0,
            (true, None) => object_bytes,
            (true, Some(_)) => report.owned_segment_bytes,
        };
        let unpooled_bytes = budget.get_unpooled_bytes(key);
        let keep_text = |text: &String| Some(text.clone()).filter(|text| !text.is_empty());
        let session = client.session.as_ref();
        let spill = session.map(|session| session.spill_report).unwrap_or_default();
        let spilled_bytes = report.statistics.spilled_bytes.min(budget.get_claim_limit_bytes(key));
        VmStatus {
            name: client.name.clone(),
            pid: client.pid,
            is_connected: session.is_some(),
            is_isolated: client.is_isolated,
            policy: report.policy,
            policy_report: session.map(|session| session.policy_report).unwrap_or_default(),
            load: Default::default(),
            is_drained: report.is_drained,
            is_command_pending: session
                .is_some_and(|session| session.sent_command_count > report.finished_command_count),
            command_count: session.map_or(0, |session| session.sent_command_count),
            connection_id: session.map(|session| session.connection.0),
            command_failures: session.map(|session| session.command_failures.clone()),
            demand_bytes: report.needs.demand_bytes.min(budget.get_claim_limit_bytes(key)),
            segment_count: store.count_holdings(key),
            unpooled_reason: keep_text(&report.unpooled_reason),
            eviction_refusal: session
                .and_then(|session| Some(session.publication_refusal.as_ref()?.to_string())),
            eviction_blocker: self.explain_eviction_blocker(key, client, &report),
            memory_wait_reason: keep_text(&report.eviction_blocker)
                .filter(|_| report.is_blocked && session.is_some()),
            command_error: keep_text(&report.command_error),
            usage: Usage {
                client_count: session.is_some().into(),
                unreported_client_count: client.report.is_none().into(),
                used_bytes: budget.get_used_bytes(key).saturating_sub(owned_bytes)
                    + unpooled_bytes
                    + object_bytes,
                object_bytes,
                fast_bytes: sum_tier(false),
                dense_bytes: sum_tier(true),
                spilled_record_bytes: spill.record_bytes.min(spilled_bytes),
                spill_used_bytes: if spill.record_bytes == 0 {
                    spilled_bytes
                } else {
                    spill.used_bytes.min(spilled_bytes)
                },
                unreported_object_bytes: if client.report.is_none() { object_bytes } else { 0 },
                allowance_bytes: budget.get_allowance_bytes(key),
                unpooled_bytes: report
                    .unpooled_bytes
                    .min(budget.get_claim_limit_bytes(key))
                    .max(unpooled_bytes),
                refused_request_count: client.refusals.values().sum(),
                refusals: client.refusals.clone(),
                statistics: report.statistics,
                extended_statistics: report.extended_statistics,
                initial_counters: Default::default(),
            },
        }
    }

    /// The first cause that the operator would have to remove.
    fn explain_eviction_blocker(&self, key: ClientKey, client: &Client, report: &Report) -> Option<String> {
        let mode = self.context.get_eviction_mode();
        if let Err(refusal) = self.context.registry.check_membership(key) {
            return Some(refusal.to_string());
        }
        let Some(session) = &client.session else {
            return Some(
                client
                    .disconnection
                    .as_ref()
                    .map_or("it is not connected to the service".to_owned(), Refusal::to_string),
            );
        };
        if mode != EvictionMode::On {
            Some(format!("the eviction mode is {mode}"))
        } else if report.is_drained {
            Some("a restore command has suspended its eviction".to_owned())
        } else {
            let refusal = session.publication_refusal.as_ref().map(Refusal::to_string);
            let reason = Some(report.eviction_blocker.clone()).filter(|text| !text.is_empty());
            refusal.or(reason.filter(|_| !report.is_blocked))
        }
    }
}
