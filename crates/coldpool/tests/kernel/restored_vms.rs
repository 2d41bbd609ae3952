//! The memory of a restored VM yields to the budget and its quota, and to no other VM.

use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::VmCommand;
use coldpool_testbed::{PageClass, VmHandle, expect_failure};

use crate::support::*;

fn start_restored_vm(host: &mut ConfiguredHost, seed: u64, size_mib: usize) -> Result<VmHandle> {
    let vm = host.start_filled_vm(DOMAIN, seed, size_mib, PageClass::Random)?;
    restore_vm(host, &vm).map(|()| vm)
}

fn restore_vm(host: &mut ConfiguredHost, vm: &VmHandle) -> Result<()> {
    host.service
        .send_request(&OperatorRequest::CommandVm { pid: vm.get_pid(), command: VmCommand::Restore })?;
    host.service.wait_for_status(TIMEOUT, |status| {
        get_domain_status(status, DOMAIN).vms.iter().all(|vm| vm.is_drained && !vm.is_command_pending)
    })?;
    Ok(())
}

/// The product gives up on a VM that spills nothing for 10 s, which the other tests' writes could cause on a real disk.
fn start_host_on_memory_disk(budget_mib: usize) -> Result<(LoopDisk, ConfiguredHost)> {
    let disk = LoopDisk::create_in("/dev/shm".as_ref(), "ext4", 512 << 20)?;
    let spill_parent = Some(disk.root.get_spill_directory());
    ConfiguredHost::start(HostConfig { spill_parent, ..HostConfig::new(budget_mib) }).map(|host| (disk, host))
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
fn known_issue_deficit_makes_a_restored_vm_spill() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(256))?;
    let mut vm = start_restored_vm(&mut host, 1, 48)?;
    host.restart_with_config(|config| config.budget_mib = 48)?;
    let result = host.service.wait_for_status(TIMEOUT, has_every_vm_spilled);
    vm.verify_all()?;
    expect_failure(
        "the VM has spilled",
        result.map_or(Ok(()), |_| Err(anyhow::anyhow!("the VM has spilled"))),
    )
}

#[test]
fn restored_vm_keeps_its_memory_if_another_vm_can_end_the_deficit() -> Result<()> {
    let (_disk, mut host) = start_host_on_memory_disk(256)?;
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
fn restored_vm_keeps_its_memory_if_the_other_vm_reconnects_late() -> Result<()> {
    let (_disk, mut host) = start_host_on_memory_disk(256)?;
    let _vm = start_restored_vm(&mut host, 1, 48)?;
    let mut other_vm = host.start_filled_vm(OTHER_DOMAIN, 2, 96, PageClass::Random)?;
    other_vm.pause()?;
    host.restart_with_config(|config| config.budget_mib = 112)?;
    host.service.wait_for_status(TIMEOUT, |status| {
        !status.is_recovering && get_domain_status(status, DOMAIN).vms.iter().all(|vm| vm.is_drained)
    })?;
    other_vm.resume()?;
    let status = host.service.wait_for_status(TIMEOUT, |status| status.committed_bytes <= 112 * MIB)?;
    assert_eq!(get_domain_status(&status, DOMAIN).usage.statistics.resident_bytes, 48 * MIB);
    Ok(())
}

#[test]
fn restore_makes_another_vm_spill_below_its_fair_share() -> Result<()> {
    let (_disk, mut host) = start_host_on_memory_disk(96)?;
    let mut other_vm = host.start_filled_vm(OTHER_DOMAIN, 1, 64, PageClass::Random)?;
    let mut vm = start_restored_vm(&mut host, 2, 60)?;
    assert_eq!(
        get_domain_status(&host.service.get_status()?, DOMAIN).usage.statistics.resident_bytes,
        60 * MIB
    );
    other_vm.verify_all()?;
    vm.verify_all().map(drop)
}

#[test]
fn failed_restore_leaves_another_vm_its_fair_share() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(80))?;
    let _other_vm = host.start_filled_vm(OTHER_DOMAIN, 1, 40, PageClass::Random)?;
    let mut vm = start_restored_vm(&mut host, 2, 76)?;
    assert!(get_domain_status(&host.service.get_status()?, DOMAIN).usage.statistics.spilled_bytes > 0);
    vm.verify_all()?;
    // The service funds any minimum up to half of the budget, which leaves about 28 MiB.
    let allowance_bytes = get_domain_status(&host.service.get_status()?, OTHER_DOMAIN).usage.allowance_bytes;
    assert!(allowance_bytes > 16 * MIB, "the other VM has an allowance of {allowance_bytes} bytes");
    Ok(())
}
