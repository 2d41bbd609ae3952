//! Thousands of small VMs start together, outlive a restart of the service, and are compacted.

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use anyhow::{Result, ensure};
use coldpool_operator::{BaseState, HostStatus, OperatorRequest};
use serde::Serialize;

use super::host::{Environment, HANG_TIMEOUT, create_vm_spec};
use crate::host_memory::{count_descriptors, list_memfds, visit_processes};
use crate::{ContentSource, PAGE_SIZE, SyntheticContent, Testbed, VmSpec, build_base, wait_until};

#[derive(Debug, Serialize)]
pub struct RestartReport {
    pub attach_seconds: f64,
    /// From the start of the new service until every VM is connected, and until it grants and deduplicates again.
    pub reconnect_seconds: f64,
    pub recovery_seconds: f64,
    /// From the same start until every base is usable.
    pub base_seconds: f64,
    pub base_bytes: usize,
    pub compact_seconds: f64,
    pub max_vm_descriptor_count: usize,
    pub service_descriptor_count: usize,
    /// The slowest `status` once the new service has answered. One that times out fails the scenario.
    pub max_status_seconds: f64,
}

pub fn run_restart(
    environment: &Environment,
    vm_count: usize,
    vm_size_bytes: usize,
    base_sizes: &[usize],
) -> Result<RestartReport> {
    let create_spec = |index: usize| {
        let image_seed = index.checked_rem(base_sizes.len()).unwrap_or(0) as u64;
        let content = SyntheticContent { image_seed, ..SyntheticContent::new(index as u64) };
        VmSpec { content: ContentSource::Synthetic(content), ..create_vm_spec(index, vm_size_bytes) }
    };
    let vm_specs: Vec<_> = (0..vm_count).map(create_spec).collect();
    let budget_bytes = Testbed::compute_unconstrained_budget(&vm_specs) + base_sizes.iter().sum::<usize>();
    let mut service_spec = environment.create_service_spec(budget_bytes);
    let base_directory = tempfile::TempDir::with_prefix_in("coldpool-base-", &environment.disk_directory)?;
    for (image_seed, size) in (0..).zip(base_sizes) {
        let path = base_directory.path().join(format!("{image_seed}.base"));
        build_base(&environment.launcher, image_seed, 0..size / PAGE_SIZE, &path)?;
        service_spec.add_bases(&[path]);
    }
    let mut testbed = Testbed::start(&environment.launcher, service_spec, vm_specs)?;
    let start = Instant::now();
    testbed.attach_all()?;
    let attach_seconds = start.elapsed().as_secs_f64();
    let page_count = testbed.fleet.fill_all()?.written_page_count;
    let evicted_count = testbed.fleet.evict_all(HANG_TIMEOUT)?;
    ensure!(evicted_count >= page_count, "{evicted_count} of {page_count} pages were evicted");

    let base_inodes = list_base_inodes(&testbed.fleet.get_pids())?;
    ensure!(base_inodes.len() == base_sizes.len(), "the VMs hold {} bases", base_inodes.len());
    let max_vm_descriptor_count = count_descriptors(&testbed.fleet.get_pids())?;
    let service_descriptor_count = count_descriptors(testbed.service.get_pid().as_slice())?;

    let service = &mut testbed.service;
    service.kill();
    let (start, mut max_status_seconds) = (Instant::now(), 0_f64);
    service.restart()?;
    let mut wait_for = |description, is_expected: &dyn Fn(&HostStatus) -> bool| {
        wait_until(HANG_TIMEOUT, description, || {
            let request_time = Instant::now();
            let status = service.send_request(&OperatorRequest::GetSummary)?;
            max_status_seconds = max_status_seconds.max(request_time.elapsed().as_secs_f64());
            Ok(is_expected(&status))
        })?;
        anyhow::Ok(start.elapsed().as_secs_f64())
    };
    let reconnect_seconds =
        wait_for("all VMs to reconnect", &|status| status.usage.client_count == vm_count)?;
    let recovery_seconds = wait_for("the recovery", &|status| !status.is_recovering)?;
    let base_seconds =
        wait_for("the bases", &|status| status.bases.iter().all(|base| base.state == BaseState::Loaded))?;
    ensure!(
        list_base_inodes(service.get_pid().as_slice())? == base_inodes,
        "the service does not use the copies of the bases that the VMs hold"
    );
    service.send_request(&OperatorRequest::Compact)?;
    let compact_seconds =
        wait_for("the compaction", &|status| status.compaction.requested_bytes == 0)? - base_seconds;
    let skipped_bytes = service.get_status()?.compaction.skipped_bytes;
    ensure!(skipped_bytes == 0, "compaction skipped {skipped_bytes} bytes");
    testbed.fleet.verify_all()?;
    Ok(RestartReport {
        attach_seconds,
        reconnect_seconds,
        recovery_seconds,
        base_seconds,
        base_bytes: testbed.service.get_status()?.base_bytes,
        compact_seconds,
        max_vm_descriptor_count,
        service_descriptor_count,
        max_status_seconds,
    })
}

fn list_base_inodes(pids: &[u32]) -> Result<BTreeSet<u64>> {
    let mut memfds = Vec::new();
    visit_processes(pids, |process| list_memfds(process).map(|files| memfds.extend(files)))?;
    let is_base =
        |path| fs::read_link(path).is_ok_and(|name| name.to_string_lossy().contains("coldpool-base"));
    Ok(memfds.iter().filter(|memfd| is_base(&memfd.path)).map(|memfd| memfd.inode).collect())
}
