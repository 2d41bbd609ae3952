//! What a restarted service does: it counts paused VMs, compresses for the others, and deduplicates again.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::damage::{LedgerDamage, LedgerSnapshot};
use super::host::{Environment, HANG_TIMEOUT, Host, create_vm_spec, exhaust_allowance};
use super::monitor::MemoryReport;
use crate::{
    Command, ContentMix, ContentSource, Fleet, PAGE_SIZE, PageClass, SyntheticContent, VmHandle, VmSpec,
};

/// Each VM can use up most of the budget, so an allowance that is granted twice shows in the kernel's figures.
pub(super) const BUDGET_BYTES: usize = 128 << 20;
pub(super) const VM_SIZE_BYTES: usize = 128 << 20;
/// The part of a VM that is filled and evicted.
pub(super) const EVICTED_PAGES: std::ops::Range<usize> = 0..2048;

pub(super) fn fill_and_evict(vm: &mut VmHandle) -> Result<usize> {
    vm.execute::<crate::FillReport>(&Command::Fill { pages: EVICTED_PAGES })?;
    vm.execute(&Command::Evict { pages: EVICTED_PAGES, timeout: HANG_TIMEOUT })
}

/// Restarts the dead service while `paused_vms` are paused, and checks that it compresses for `running_vm`.
///
/// Then `running_vm` takes all the allowance that the service grants. With the service dead again, the others
/// resume and use up theirs: if the service forgot any of it, the kernel shows more than the budget.
pub(super) fn check_restart(
    host: &mut Host,
    paused_vms: &mut [VmHandle],
    running_vm: &mut VmHandle,
) -> Result<()> {
    paused_vms.iter_mut().try_for_each(|vm| vm.pause())?;
    host.restart_service()?;
    host.wait_for_recovery()?;
    // A VM at its allowance compresses during the fill, which can leave nothing for the explicit eviction.
    fill_and_evict(running_vm)?;
    let statistics = running_vm.execute::<coldpool_protocol::ClientStatistics>(&Command::GetStatistics)?;
    // Pages that repeat one word leave RAM without a segment.
    ensure!(
        statistics.evicted_bytes > statistics.filled_bytes,
        "paused VMs stopped compression: {:?}",
        host.service.get_status()?
    );
    exhaust_allowance(running_vm)?;
    host.kill_service();
    for vm in paused_vms {
        vm.resume()?;
        exhaust_allowance(vm)?;
    }
    host.monitor.measure_bytes();
    host.monitor.get_report().map(drop)
}

/// Restarts the service with a damaged ledger, whose old copy predates a large grant to a paused VM.
pub fn run_ledger_recovery(environment: &Environment, damage: LedgerDamage) -> Result<MemoryReport> {
    let mut host = Host::start(environment, BUDGET_BYTES, true)?;
    let mut running_vm = host.attach_vm(create_vm_spec(0, VM_SIZE_BYTES))?;
    let mut paused_vms = host.attach_vms([create_vm_spec(1, VM_SIZE_BYTES)])?;
    let snapshot = LedgerSnapshot::take(&host.service);
    let paused_vm = &mut paused_vms[0];
    // Incompressible pages make segments that only the paused VM holds.
    paused_vm.execute::<()>(&Command::Rewrite { pages: 0..6144, class: PageClass::Random })?;
    paused_vm.execute::<usize>(&Command::Evict { pages: 0..6144, timeout: HANG_TIMEOUT })?;
    paused_vm.execute::<()>(&Command::Rewrite { pages: 8192..20480, class: PageClass::Private })?;
    paused_vm.execute::<()>(&Command::Discard { pages: 8192..20480 })?;
    paused_vm.pause()?;
    host.kill_service();
    snapshot.damage_ledger(&host.service, damage)?;
    check_restart(&mut host, &mut paused_vms, &mut running_vm)
        .with_context(|| format!("ledger: {damage:?}"))?;
    paused_vms.verify_all()?;
    running_vm.verify_all()?;
    host.monitor.get_report()
}

#[derive(Debug, Serialize)]
pub struct DeduplicationReport {
    pub paused_vm_count: usize,
    /// From the start of the new service until a VM has evicted the pages of all running VMs without a new segment.
    pub resume_seconds: f64,
    pub deduplicated_page_count: usize,
}

/// Each of `vm_count` VMs evicts its own pages of one image. After a restart with one VM in ten paused, another
/// VM evicts the same pages.
pub fn run_deduplication_recovery(
    environment: &Environment,
    vm_count: usize,
    pages_per_vm: usize,
    damage: LedgerDamage,
) -> Result<DeduplicationReport> {
    const PROBED_PAGES_PER_VM: usize = 16;
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Shared), ..SyntheticContent::new(0) };
    let create_spec = |index: usize| {
        let content = SyntheticContent { image_seed: index as u64, ..content };
        VmSpec::new(format!("vm-{index}"), pages_per_vm * PAGE_SIZE, ContentSource::Synthetic(content))
    };
    let budget_bytes = (64 << 20) + 2 * vm_count * (2 * pages_per_vm * PAGE_SIZE + (4 << 20));
    let mut host = Host::start(environment, budget_bytes, false)?;
    let snapshot = LedgerSnapshot::take(&host.service);
    let mut fleet = host.attach_vms((0..vm_count).map(create_spec))?;
    fleet.fill_all()?;
    fleet.evict_all(HANG_TIMEOUT)?;
    let paused_vm_count = vm_count / 10;
    let mut probes: Fleet = host.attach_vms((paused_vm_count..vm_count).map(create_spec))?;
    probes.execute_all::<crate::FillReport>(|_, _| Command::Fill { pages: 0..PROBED_PAGES_PER_VM })?;
    fleet[..paused_vm_count].iter_mut().try_for_each(|vm| vm.pause())?;
    host.kill_service();
    snapshot.damage_ledger(&host.service, damage)?;

    let start = Instant::now();
    host.restart_service()?;
    host.wait_for_recovery()?;
    // Only the filled pages count: readahead has mapped zero pages after them.
    let page_counts: Vec<usize> =
        probes.execute_all(|_, _| Command::Evict { pages: 0..PROBED_PAGES_PER_VM, timeout: HANG_TIMEOUT })?;
    let deduplicated_page_count = page_counts.iter().sum();
    let resume_seconds = start.elapsed().as_secs_f64();
    let published_bytes = host.service.get_status()?.compaction.published_bytes;
    ensure!(
        deduplicated_page_count == probes.len() * PROBED_PAGES_PER_VM && published_bytes == 0,
        "{deduplicated_page_count} pages of earlier segments were evicted into {published_bytes} new bytes"
    );
    fleet.iter_mut().try_for_each(|vm| vm.resume())?;
    probes.verify_all()?;
    fleet.verify_all()?;
    host.monitor.get_report()?;
    Ok(DeduplicationReport { paused_vm_count, resume_seconds, deduplicated_page_count })
}
