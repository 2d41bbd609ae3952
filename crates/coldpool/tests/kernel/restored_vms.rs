//! The memory of a restored VM yields to the budget and its quota, and to no other VM.

use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::VmCommand;
use coldpool_testbed::{PageClass, VmHandle};

use crate::support::*;

fn start_restored_vm(host: &mut ConfiguredHost, seed: u64, size_mib: usize) -> Result<VmHandle> {
    let vm = host.start_filled_vm(DOMAIN, seed, size_mib, PageClass::Random)?;
    host.service
        .send_request(&OperatorRequest::CommandVm { pid: vm.get_pid(), command: VmCommand::Restore })?;
    host.service.wait_for_status(TIMEOUT, |status| {
        get_domain_status(status, DOMAIN).vms.iter().all(|vm| vm.is_drained && !vm.is_command_pending)
    })?;
    Ok(vm)
}

fn has_every_vm_spilled(status: &HostStatus) -> bool {
    let vms = &get_domain_status(status, DOMAIN).vms;
    !status.is_recovering && vms.iter().all(|vm| vm.is_drained && vm.usage.statistics.spilled_bytes > 0)
}

#[test]
fn restored_vms_spill_until_a_lowered_budget_holds() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(256))?;
    let mut vms = [start_restored_vm(&mut host, 1, 48)?, start_restored_vm(&mut host, 2, 48)?];
    host.restart_with_config(|config| config.budget_mib = 64)?;
    let status = host.service.wait_for_status(TIMEOUT, |status| {
        has_every_vm_spilled(status) && status.committed_bytes <= 64 * MIB
    })?;
    assert!(status.usage.statistics.resident_bytes > 16 * MIB, "{status:?}");
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn restored_vm_spills_until_a_lowered_quota_holds() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(256))?;
    let mut vm = start_restored_vm(&mut host, 1, 48)?;
    host.restart_with_config(|config| config.quota_mib = Some(32))?;
    host.service.wait_for_status(TIMEOUT, |status| {
        has_every_vm_spilled(status) && status.usage.allowance_bytes <= 32 * MIB
    })?;
    vm.verify_all().map(drop)
}

#[test]
fn restored_vm_keeps_its_memory_if_another_vm_can_end_the_deficit() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(256))?;
    let _vms =
        [start_restored_vm(&mut host, 1, 48)?, host.start_filled_vm(OTHER_DOMAIN, 2, 96, PageClass::Random)?];
    host.restart_with_config(|config| config.budget_mib = 112)?;
    let status = host.service.wait_for_status(TIMEOUT, |status| {
        !status.is_recovering
            && status.committed_bytes <= 112 * MIB
            && status.usage.statistics.spilled_bytes > 0
    })?;
    assert_eq!(get_domain_status(&status, DOMAIN).usage.statistics.resident_bytes, 48 * MIB);
    Ok(())
}

#[test]
fn known_issue_restore_gets_only_a_fair_share_of_a_full_host() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(96))?;
    let _other_vm = host.start_filled_vm(OTHER_DOMAIN, 1, 64, PageClass::Random)?;
    let _vm = start_restored_vm(&mut host, 2, 60)?;
    let spilled_bytes = get_domain_status(&host.service.get_status()?, DOMAIN).usage.statistics.spilled_bytes;
    let result = if spilled_bytes == 0 { Ok(()) } else { Err(anyhow::anyhow!("pages stay on the disk")) };
    coldpool_testbed::expect_failure("pages stay on the disk", result)
}
