//! The running VMs of a user who is removed from a domain.

use anyhow::{Context, Result};
use coldpool_sim::host_memory::list_segment_inodes;
use coldpool_sim::{Command, ServiceProcess, ServiceSpec, VmHandle, wait_until};
use coldpool_testbed::expect_failure;

use crate::socket_access::{MEMBER, can_connect, start_member_vm};
use crate::support::*;

fn format_config(isolate_vms: bool, users: &[u32]) -> String {
    format!("budget = '1G'\n[[domain]]\nname = 'a'\nisolate_vms = {isolate_vms}\nusers = {users:?}")
}

fn reload_users(service: &mut ServiceProcess, isolate_vms: bool, users: &[u32]) -> Result<()> {
    let reload_count = service.read_log().matches("reloaded").count();
    service.reload_config(&format_config(isolate_vms, users))?;
    wait_until(TIMEOUT, "the reload", || Ok(service.read_log().matches("reloaded").count() > reload_count))
}

#[test]
fn vm_of_a_removed_user_can_be_restored_but_not_evicted() -> Result<()> {
    for isolate_vms in [true, false] {
        let mut service = start_service_from_config(&format_config(isolate_vms, &[MEMBER]))?;
        let mut vm = start_member_vm(&service)?;
        evict_vm(&service, &vm);
        reload_users(&mut service, isolate_vms, &[])?;
        run_against(&service, &["restore", "vm"]).assert_success();
        vm.fill()?;
        run_against(&service, &["evict", "vm"]).assert_failure("may not join");
        vm.verify_all()?;
    }
    Ok(())
}

#[test]
fn sharing_vm_of_a_removed_user_gets_no_segment_until_the_user_is_added_again() -> Result<()> {
    let mut service = start_service_from_config(&format_config(false, &[MEMBER]))?;
    let vm = start_member_vm(&service)?;
    evict_vm(&service, &vm);
    reload_users(&mut service, false, &[])?;
    let held_inodes = list_segment_inodes(vm.get_pid())?;
    let mut vms = [vm, start_vm(&service, "a", "other")?];
    evict_vm(&service, &vms[1]);
    // The same half of each shared segment becomes garbage.
    for vm in &mut vms {
        vm.execute::<()>(&Command::RewriteAbsentPages { page_count: vm.get_page_count() / 2, seed: 1 })?;
    }
    evict_vm(&service, &vms[1]);

    run_against(&service, &["compact"]).assert_failure("not compacted");
    assert!(list_segment_inodes(vms[0].get_pid())?.is_subset(&held_inodes));
    reload_users(&mut service, false, &[MEMBER])?;
    wait_until(TIMEOUT, "a new segment", || {
        run_against(&service, &["compact"]);
        Ok(!list_segment_inodes(vms[0].get_pid())?.is_subset(&held_inodes))
    })?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

/// Starts a VM, and restarts the service without its user. The service hears of that by a reload if `should_reload`.
fn restart_without_user(
    isolate_vms: bool,
    should_reload: bool,
    should_lose_ledger: bool,
) -> Result<(ServiceProcess, VmHandle)> {
    let mut service = start_service_from_config(&format_config(isolate_vms, &[MEMBER]))?;
    let mut vm = start_member_vm(&service)?;
    evict_vm(&service, &vm);
    if should_reload {
        reload_users(&mut service, isolate_vms, &[])?;
    }
    vm.pause()?;
    service.kill();
    if should_lose_ledger {
        std::fs::remove_dir_all(service.get_runtime_directory().join("ledger"))?;
    }
    service.spec = ServiceSpec::from_config(&format_config(isolate_vms, &[]));
    service.restart()?;
    Ok((service, vm))
}

fn wait_for_access(service: &ServiceProcess, expected: bool) -> Result<()> {
    wait_until(TIMEOUT, "the socket's ACL", || Ok(can_connect(service, [MEMBER; 3]) == expected))
}

#[test]
fn vm_of_a_removed_user_reconnects_after_a_restart_and_no_new_one_joins() -> Result<()> {
    for (isolate_vms, should_reload, should_lose_ledger) in
        [(true, true, false), (false, false, false), (false, true, true)]
    {
        let (mut service, mut vm) = restart_without_user(isolate_vms, should_reload, should_lose_ledger)?;
        wait_for_access(&service, true)?;
        let error = start_member_vm(&service).map(drop).expect_err("a new VM has joined");
        assert!(format!("{error:#}").contains("may not join"), "{error:#}");

        vm.resume()?;
        service.wait_for_recovery(1, TIMEOUT)?;
        wait_for_access(&service, false)?;
        run_against(&service, &["restore", "vm"]).assert_success();
        run_against(&service, &["evict", "vm"]).assert_failure("may not join");
        vm.verify_all()?;
    }
    Ok(())
}

#[test]
fn vm_of_a_removed_user_is_charged_without_a_ledger_until_it_exits() -> Result<()> {
    for should_reload in [true, false] {
        let (mut service, vm) = restart_without_user(true, should_reload, true)?;
        assert!(service.get_status()?.unknown_client_bytes >= VM_BYTES);
        service.restart()?;
        assert!(service.get_status()?.unknown_client_bytes >= VM_BYTES);
        drop(vm);
        service.wait_for_status(TIMEOUT, |status| status.unknown_client_bytes == 0)?;
        wait_for_access(&service, false)?;
    }
    Ok(())
}

#[test]
fn removed_user_who_floods_the_socket_loses_access_although_a_vm_waits() -> Result<()> {
    let (mut service, _vm) = restart_without_user(true, true, false)?;
    wait_for_access(&service, true)?;
    // The backlog fills while the service is paused, however slow this test is.
    service.get_process().pause_and_wait()?;
    assert!((0..1024).all(|_| can_connect(&service, [MEMBER; 3])));
    service.resume()?;
    wait_until(TIMEOUT, "the warning", || {
        (0..1024).all(|_| can_connect(&service, [MEMBER; 3]));
        Ok(service.read_log().contains("floods a socket"))
    })?;
    wait_for_access(&service, false)?;
    start_vm(&service, "a", "other")?.verify_all().map(drop)
}

#[test]
fn known_issue_vm_of_a_removed_user_is_not_charged_without_the_runtime_directory() -> Result<()> {
    let (mut service, _vm) = restart_without_user(true, true, false)?;
    service.kill();
    std::fs::remove_file(service.get_runtime_directory().join("former-members"))?;
    for name in ["ledger", "domains"] {
        std::fs::remove_dir_all(service.get_runtime_directory().join(name))?;
    }
    service.restart()?;
    let status = service.get_status()?;
    let is_charged = status.unknown_client_bytes + status.usage.allowance_bytes >= VM_BYTES;
    expect_failure("the VM is not charged", is_charged.then_some(()).context("the VM is not charged"))
}
