//! Thousands of small VMs start together, outlive a restart of the service, and are compacted.

use std::time::Instant;

use anyhow::{Result, ensure};
use coldpool_operator::OperatorRequest;
use serde::Serialize;

use super::host::{Environment, HANG_TIMEOUT, create_vm_spec};
use crate::{Testbed, wait_until};

#[derive(Debug, Serialize)]
pub struct RestartReport {
    pub attach_seconds: f64,
    /// From the start of the new service until every VM is connected, and until it grants and deduplicates again.
    pub reconnect_seconds: f64,
    pub recovery_seconds: f64,
    pub compact_seconds: f64,
    /// The slowest `status` once the new service has answered. One that times out fails the scenario.
    pub max_status_seconds: f64,
}

pub fn run_restart(
    environment: &Environment,
    vm_count: usize,
    vm_size_bytes: usize,
) -> Result<RestartReport> {
    let vm_specs: Vec<_> = (0..vm_count).map(|index| create_vm_spec(index, vm_size_bytes)).collect();
    let service_spec = environment.create_service_spec(Testbed::compute_unconstrained_budget(&vm_specs));
    let mut testbed = Testbed::start(&environment.launcher, service_spec, vm_specs)?;
    let start = Instant::now();
    testbed.attach_all()?;
    let attach_seconds = start.elapsed().as_secs_f64();
    let page_count = testbed.fleet.fill_all()?.written_page_count;
    let evicted_count = testbed.fleet.evict_all(HANG_TIMEOUT)?;
    ensure!(evicted_count >= page_count, "{evicted_count} of {page_count} pages were evicted");

    let service = &mut testbed.service;
    service.kill();
    let (start, mut max_status_seconds) = (Instant::now(), 0_f64);
    service.restart()?;
    let mut wait_for = |description, is_expected: &dyn Fn(&coldpool_operator::HostStatus) -> bool| {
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
    service.send_request(&OperatorRequest::Compact)?;
    let compact_seconds =
        wait_for("the compaction", &|status| status.compaction.requested_bytes == 0)? - recovery_seconds;
    let skipped_bytes = service.get_status()?.compaction.skipped_bytes;
    ensure!(skipped_bytes == 0, "compaction skipped {skipped_bytes} bytes");
    testbed.fleet.verify_all()?;
    Ok(RestartReport {
        attach_seconds,
        reconnect_seconds,
        recovery_seconds,
        compact_seconds,
        max_status_seconds,
    })
}
