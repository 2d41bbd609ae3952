//! Guests that total twice the budget rewrite all of their memory while the service is dead.

use std::time::Instant;

use anyhow::{Result, ensure};
use coldpool_protocol::ClientStatistics;
use serde::Serialize;

use super::host::{Environment, HANG_TIMEOUT, Host, create_vm_spec};
use super::monitor::MemoryReport;
use crate::{Command, Fleet, PageClass};

#[derive(Debug, Serialize)]
pub struct OvercommitReport {
    pub guest_bytes: usize,
    /// When the service was killed.
    pub evicted_bytes: usize,
    /// After the rewrite.
    pub spilled_bytes: usize,
    pub rewrite_seconds: f64,
    pub checked_page_count: usize,
    pub memory: MemoryReport,
}

fn sum_statistics(fleet: &mut Fleet) -> Result<ClientStatistics> {
    let mut total = ClientStatistics::default();
    fleet.execute_all(|_, _| Command::GetStatistics)?.iter().for_each(|statistics| total.merge(statistics));
    Ok(total)
}

pub fn run_overcommit(
    environment: &Environment,
    vm_count: usize,
    vm_size_bytes: usize,
) -> Result<OvercommitReport> {
    let guest_bytes = vm_count * vm_size_bytes;
    let mut host = Host::start(environment, guest_bytes / 2, true)?;
    let mut fleet = host.attach_vms((0..vm_count).map(|index| create_vm_spec(index, vm_size_bytes)))?;
    for vm in fleet.iter_mut() {
        vm.fill()?;
        vm.evict_all(HANG_TIMEOUT)?;
    }
    let evicted_bytes = sum_statistics(&mut fleet)?.evicted_bytes;
    ensure!(evicted_bytes > 0, "no page was evicted before the service was killed");
    host.kill_service();

    let start = Instant::now();
    fleet.execute_all::<()>(|_, vm| Command::Rewrite {
        pages: vm.get_all_pages(),
        class: PageClass::Random,
    })?;
    let rewrite_seconds = start.elapsed().as_secs_f64();
    let spilled_bytes = sum_statistics(&mut fleet)?.spilled_bytes;
    let checked_page_count = fleet.verify_all()?;
    host.monitor.measure_bytes();
    let memory = host.monitor.get_report()?;
    Ok(OvercommitReport {
        guest_bytes,
        evicted_bytes,
        spilled_bytes,
        rewrite_seconds,
        checked_page_count,
        memory,
    })
}
