//! A domain that shares pages stores incompressible ones once, and leaves those without a match spillable.

use std::time::Duration;

use coldpool_testbed::{Command, PageClass, VmHandle};

use crate::support::*;

const VM_MIB: usize = 40;

fn start_sharing_host() -> Result<ConfiguredHost> {
    ConfiguredHost::start(HostConfig { shares_pages: true, max_overcommit: Some(2), ..HostConfig::new(160) })
}

fn enable_idle_eviction(vm: &mut VmHandle) -> Result<()> {
    vm.execute(&Command::SetIdleThreshold(Some(Duration::from_millis(50))))
}

#[test]
fn idle_incompressible_pages_leave_room_for_vms_up_to_max_overcommit() -> Result<()> {
    let (mut host, mut vms) = (start_sharing_host()?, Vec::new());
    for seed in 0..8 {
        let published_bytes = host.service.get_status()?.compaction.published_bytes;
        let mut vm = host.start_filled_vm(DOMAIN, seed, VM_MIB, PageClass::Random)?;
        enable_idle_eviction(&mut vm)?;
        // The VM has offered its pages, unless it has had to spill some.
        host.service.wait_for_status(TIMEOUT, |status| {
            let vms = &get_domain_status(status, DOMAIN).vms;
            status.compaction.published_bytes >= published_bytes + VM_MIB * MIB
                || vms
                    .iter()
                    .any(|entry| entry.pid == vm.get_pid() && entry.usage.statistics.spilled_bytes > 0)
        })?;
        vm.execute::<()>(&Command::SetIdleThreshold(None))?;
        vms.push(vm);
    }
    host.service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes <= 96 * MIB)?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn idle_incompressible_pages_with_a_match_leave_ram_beyond_the_share_of_their_domain() -> Result<()> {
    let mut host = start_sharing_host()?;
    let start_vm = || host.start_filled_vm(DOMAIN, 1, 8, PageClass::Random);
    let mut vms = [start_vm()?, start_vm()?];
    vms[0].evict_all(TIMEOUT)?;
    enable_idle_eviction(&mut vms[1])?;
    host.service.wait_for_status(TIMEOUT, |status| {
        status.usage.statistics.evicted_bytes == 16 * MIB && status.usage.object_bytes < 12 * MIB
    })?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}
