//! Finds the VM process that a command names, and sums the status of its clients.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use coldpool_operator::{HostStatus, VmStatus};
use coldpool_protocol::{ClientStatistics, VmPolicy};

use crate::status_table::remove_control_characters;

fn list_vms(status: &HostStatus) -> impl Iterator<Item = &VmStatus> {
    status.domains.iter().flat_map(|domain| &domain.vms)
}

/// Whether `vm` is a client of an earlier service that has not connected to this one.
fn is_awaited(vm: &VmStatus) -> bool {
    !vm.is_connected && vm.usage.unreported_client_count > 0 && vm.usage.allowance_bytes > 0
}

/// Whether the service knows of a VM, but perhaps not of its segments.
pub fn has_awaited_vm(status: &HostStatus) -> bool {
    status.unknown_client_bytes > 0 || list_vms(status).any(is_awaited)
}

/// Whether a VM has connected and holds memory, but has yet to say where its pages are.
pub fn has_unreported_vm(status: &HostStatus) -> bool {
    list_vms(status)
        .any(|vm| vm.is_connected && vm.usage.unreported_client_count > 0 && vm.usage.allowance_bytes > 0)
}

/// What the VMs would spill if they used all of their RAM while no service runs.
pub fn sum_uncovered_bytes(status: &HostStatus) -> usize {
    list_vms(status).map(|vm| vm.demand_bytes.saturating_sub(vm.usage.allowance_bytes)).sum()
}

/// The VMs that have pages outside RAM.
pub fn list_vms_with_absent_pages(status: &HostStatus) -> impl Iterator<Item = &VmStatus> {
    list_vms(status)
        .filter(|vm| vm.usage.statistics.evicted_bytes > 0 || vm.usage.statistics.spilled_bytes > 0)
}

/// Whether the VM that `selector` names may be one that has yet to reconnect. Without a ledger, it is not listed.
pub fn is_selection_awaited(status: &HostStatus, selector: &str) -> bool {
    match select_vm(status, selector) {
        Ok(VmStatus { pid, .. }) => list_vms(status).any(|vm| vm.pid == *pid && is_awaited(vm)),
        Err(_) => status.unknown_client_bytes > 0,
    }
}

/// VMs choose their own names, so a selector that fits two processes is an error.
pub fn select_vm<'a>(status: &'a HostStatus, selector: &str) -> anyhow::Result<&'a VmStatus> {
    let is_selected = |vm: &&VmStatus| match selector.split_once(':') {
        Some(("pid", pid)) => pid.parse() == Ok(vm.pid),
        Some(("name", name)) => name == vm.name.as_str(),
        _ => selector == vm.name.as_str() || selector.parse() == Ok(vm.pid),
    };
    let mut matches: Vec<_> = list_vms(status).filter(is_selected).collect();
    matches.sort_by_key(|vm| vm.pid);
    matches.dedup_by_key(|vm| vm.pid);
    match matches[..] {
        [] => bail!("no VM has the name or pid {selector:?}; `coldpool status` lists the VMs"),
        [vm] => Ok(vm),
        _ => {
            let selectors: Vec<_> = matches.iter().map(|vm| format!("pid:{}", vm.pid)).collect();
            bail!("{selector:?} matches {} VMs; use one of {}", matches.len(), selectors.join(", "))
        }
    }
}

/// The sum over the clients of one process.
#[derive(Default)]
pub struct ProcessSummary {
    is_command_pending: bool,
    command_count: u64,
    /// By instance of the service and connection, the number of incomplete commands and the latest cause.
    command_failures: BTreeMap<(u32, u64), (u64, String)>,
    pub is_drained: bool,
    pub policy: VmPolicy,
    pub max_stall: Option<coldpool_protocol::MaxStall>,
    pub eviction_refusal: Option<String>,
    command_error: Option<String>,
    pub unpooled_bytes: usize,
    pub unpooled_reason: Option<String>,
    pub statistics: ClientStatistics,
}

impl ProcessSummary {
    /// Whether the last command of the `initial` summary is still running. Fails if its outcome is lost.
    pub fn is_command_pending(&self, initial: &Self) -> anyhow::Result<bool> {
        ensure!(
            self.command_count >= initial.command_count
                && initial.command_failures.keys().all(|key| self.command_failures.contains_key(key)),
            "the VM reconnected before it finished; repeat the command"
        );
        Ok(self.is_command_pending)
    }

    /// Why a command that has finished since the `initial` summary was incomplete. Commands can finish in any order,
    /// so it may be one that overlapped.
    pub fn find_command_error(&self, initial: &Self) -> Option<String> {
        let mut failures = self.command_failures.iter();
        let failure = failures.find(|(key, (count, _))| {
            initial.command_failures.get(key).is_some_and(|(earlier_count, _)| count > earlier_count)
        });
        failure.map(|(_, (_, error))| remove_control_characters(error)).or(self.command_error.clone())
    }

    pub fn get_absent_bytes(&self) -> usize {
        self.statistics.evicted_bytes.saturating_add(self.statistics.spilled_bytes)
    }
}

pub fn summarize_process(status: &HostStatus, pid: u32) -> anyhow::Result<ProcessSummary> {
    ensure!(
        !list_vms(status).any(|vm| vm.pid == pid && is_awaited(vm)),
        "the VM with pid {pid} has not reconnected since the service restarted; repeat the command"
    );
    let mut summary = None;
    for vm in list_vms(status).filter(|vm| vm.pid == pid && vm.is_connected) {
        let summary: &mut ProcessSummary = summary.get_or_insert_default();
        summary.is_command_pending |= vm.is_command_pending;
        summary.command_count = summary.command_count.saturating_add(vm.command_count);
        let key = vm.connection_id.map(|id| (status.instance_id, id));
        summary.command_failures.extend(key.zip(vm.command_failures.clone()));
        summary.max_stall = summary.max_stall.or(vm.policy_report.max_stall);
        summary.is_drained |= vm.is_drained;
        summary.eviction_refusal = summary.eviction_refusal.take().or(vm.eviction_refusal.clone());
        let command_error = vm.command_error.as_deref().map(remove_control_characters);
        summary.command_error = summary.command_error.take().or(command_error);
        summary.policy = vm.policy;
        summary.unpooled_bytes = summary.unpooled_bytes.saturating_add(vm.usage.unpooled_bytes);
        let unpooled_reason = vm.unpooled_reason.as_deref().map(remove_control_characters);
        summary.unpooled_reason = summary.unpooled_reason.take().or(unpooled_reason);
        summary.statistics.merge(&vm.usage.statistics);
    }
    summary.with_context(|| format!("the VM with pid {pid} has exited or is not connected"))
}
