//! The running VMs of a user who is removed from a domain.

use anyhow::{Result, ensure};
use coldpool_sim::host_memory::list_segment_inodes;
use coldpool_sim::{Command, ServiceProcess, wait_until};
use coldpool_testbed::expect_failure;

use crate::socket_access::{MEMBER, start_member_vm};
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

#[test]
fn known_issue_vm_of_a_removed_user_does_not_reconnect_after_a_restart() -> Result<()> {
    let mut service = start_service_from_config(&format_config(true, &[MEMBER]))?;
    let mut vm = start_member_vm(&service)?;
    evict_vm(&service, &vm);
    reload_users(&mut service, true, &[])?;
    service.restart()?;
    let status = service.wait_for_status(TIMEOUT, |status| !status.is_recovering)?;
    vm.verify_all()?;
    let check_connection = || {
        ensure!(find_vm(&status, &vm).expect("the VM is charged").is_connected, "the VM is disconnected");
        Ok(())
    };
    expect_failure("the VM is disconnected", check_connection())
}

#[test]
fn known_issue_vm_of_a_removed_user_is_not_charged_without_a_ledger() -> Result<()> {
    let mut service = start_service_from_config(&format_config(true, &[MEMBER]))?;
    let _vm = start_member_vm(&service)?;
    reload_users(&mut service, true, &[])?;
    service.kill();
    std::fs::remove_dir_all(service.get_runtime_directory().join("ledger"))?;
    service.restart()?;
    let check_charge = || {
        let status = service.get_status()?;
        ensure!(
            status.unknown_client_bytes + status.usage.allowance_bytes >= VM_BYTES,
            "the VM is not charged"
        );
        Ok(())
    };
    expect_failure("the VM is not charged", check_charge())
}
