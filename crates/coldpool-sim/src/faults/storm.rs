//! A publication storm at a full budget, optionally inside a memory cgroup whose limit is that budget.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use coldpool_protocol::RefusalReason;
use serde::Serialize;

use super::host::{Environment, HANG_TIMEOUT, Host, create_vm_spec};
use super::monitor::MemoryReport;
use crate::cgroup::{Cgroup, CgroupReport};
use crate::{Command, PAGE_SIZE, VmSpec};

const BUDGET_HEADROOM_PERCENT: usize = 2;
const MIN_RESERVE_MULTIPLE: usize = 100;

#[derive(Clone, Debug)]
pub struct StormSpec {
    pub vm_count: usize,
    pub vm_size_bytes: usize,
    /// A cgroup directory whose children have the memory controller.
    pub parent_cgroup: Option<PathBuf>,
}

#[derive(Debug, Serialize)]
pub struct StormReport {
    pub offered_bytes: usize,
    pub working_reserve_bytes: usize,
    /// What the kernel showed before and after the storm.
    pub initial_bytes: usize,
    pub final_bytes: usize,
    pub initial_spilled_bytes: usize,
    pub drain_seconds: f64,
    pub refusals: BTreeMap<RefusalReason, u64>,
    pub memory: MemoryReport,
    pub cgroup: Option<CgroupReport>,
}

pub fn run_storm(environment: &Environment, spec: &StormSpec) -> Result<StormReport> {
    let cgroup = spec.parent_cgroup.as_deref().map(Cgroup::create_without_swap).transpose()?;
    let offered_bytes = spec.vm_count * spec.vm_size_bytes;
    let mut host = Host::start(environment, offered_bytes * 2, true)?;
    let specs = (0..spec.vm_count)
        .map(|index| VmSpec { uses_huge_pages: index % 3 == 2, ..create_vm_spec(index, spec.vm_size_bytes) });
    let mut fleet = host.spawn_vms(specs, 0)?;
    if let Some(cgroup) = &cgroup {
        // What a VM used before it had a client stays charged outside, as the budget does not cover it.
        fleet.iter().try_for_each(|vm| cgroup.add_process(vm.get_pid()))?;
        host.service.launcher.wrapper = cgroup.get_wrapper();
    }
    fleet.attach_all(|_| host.get_socket_path(0))?;
    fleet.fill_all()?;

    let initial_bytes = host.monitor.measure_bytes();
    let budget_bytes = initial_bytes / 100 * (100 + BUDGET_HEADROOM_PERCENT);
    host.service.spec.budget_bytes = budget_bytes;
    host.restart_service()?;
    let status = host.service.wait_for_status(HANG_TIMEOUT, |status| {
        status.usage.client_count == spec.vm_count
            && !status.is_recovering
            && status.committed_bytes <= budget_bytes
    })?;
    let (working_reserve_bytes, initial_spilled_bytes) =
        (status.working_reserve_bytes, status.usage.statistics.spilled_bytes);
    ensure!(
        offered_bytes >= MIN_RESERVE_MULTIPLE * working_reserve_bytes,
        "{offered_bytes} bytes are less than {MIN_RESERVE_MULTIPLE} times the reserve of {working_reserve_bytes}"
    );
    cgroup.iter().try_for_each(|cgroup| cgroup.set_memory_limit(budget_bytes))?;

    let start = Instant::now();
    let page_counts: Vec<usize> =
        fleet.execute_all(|_, vm| Command::Evict { pages: vm.get_all_pages(), timeout: HANG_TIMEOUT * 4 })?;
    let drain_seconds = start.elapsed().as_secs_f64();
    let final_bytes = host.monitor.measure_bytes();
    for (vm, page_count) in fleet.iter_mut().zip(page_counts) {
        let statistics: coldpool_protocol::ClientStatistics = vm.execute(&Command::GetStatistics)?;
        ensure!(
            page_count > 0 && statistics.resident_bytes == 0,
            "the storm did not drain: VM {} evicted {} bytes and has {statistics:?}",
            vm.get_spec().name,
            page_count * PAGE_SIZE
        );
    }
    let usage = host.service.get_status()?.usage;
    ensure!(
        usage.refused_request_count == usage.refusals.values().sum::<u64>(),
        "{} requests were refused, but the reasons are {:?}",
        usage.refused_request_count,
        usage.refusals
    );
    fleet.verify_all()?;
    Ok(StormReport {
        offered_bytes,
        working_reserve_bytes,
        initial_bytes,
        final_bytes,
        initial_spilled_bytes,
        drain_seconds,
        refusals: usage.refusals,
        memory: host.monitor.get_report()?,
        cgroup: cgroup.as_ref().map(Cgroup::get_report).transpose()?,
    })
}
