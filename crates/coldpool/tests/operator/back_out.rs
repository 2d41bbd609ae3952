//! The documented way out: `mode off`, and a `restore` of each VM.

use anyhow::Result;
use coldpool_operator::VmStatus;
use coldpool_protocol::ClientStatistics;
use coldpool_sim::{Command, PageClass, ServiceProcess, VmHandle, wait_until};
use coldpool_testbed::PAGE_SIZE;
use tempfile::TempDir;

use crate::command_results::{pause_between_polls, spawn_vm_command};
use crate::support::*;

#[test]
fn back_out_succeeds_only_if_the_vms_can_use_all_their_ram_without_the_service() -> Result<()> {
    let (mut service, _spill_directory) =
        start_packaged_service(&[("\"75%\"", "\"200M\""), ("\"10%\"", "\"1M\"")])?;
    let start_sparse_vm = |name| -> Result<VmHandle> {
        let mut vm = spawn_vm(name, 64 * MIB)?;
        vm.attach(service.get_socket_path("default"))?;
        vm.execute::<()>(&Command::Rewrite { pages: 0..8 * MIB / PAGE_SIZE, class: PageClass::Private })?;
        evict_vm(&service, &vm);
        Ok(vm)
    };
    let mut vms = ["a", "b", "c"].into_iter().map(start_sparse_vm).collect::<Result<Vec<_>>>()?;
    run_against(&service, &["mode", "off"]).assert_success();
    for name in ["a", "b"] {
        run_against(&service, &["restore", name]).assert_success();
    }
    run_against(&service, &["restore", "c"]).assert_failure("would spill that without the service");

    vms.pop();
    wait_until(
        TIMEOUT,
        "the back-out",
        || Ok(run_against(&service, &["restore", "b"]).exit_code == Some(0)),
    )?;
    service.kill();
    for vm in &mut vms {
        vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random })?;
        assert_eq!(vm.execute::<ClientStatistics>(&Command::GetStatistics)?.resident_bytes, 64 * MIB);
    }
    Ok(())
}

#[test]
fn back_out_fails_while_a_vm_has_not_reconnected() -> Result<()> {
    let mut service = start_service(&[])?;
    let (_vm, mut paused_vm) = (start_vm(&service, "a", "vm")?, start_vm(&service, "b", "paused")?);
    evict_vm(&service, &paused_vm);
    run_against(&service, &["mode", "off"]).assert_success();
    paused_vm.pause_and_wait()?;
    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| !status.is_recovering && status.usage.client_count == 1)?;
    run_against(&service, &["restore", "vm"]).assert_failure("has not reconnected");
    Ok(())
}

/// Returns a service in the mode `off`, and the VMs `large`, `full` and `small`, which do not fit its budget.
fn start_overcommitted_host() -> Result<(ServiceProcess, TempDir, Vec<VmHandle>)> {
    let (service, spill_directory) =
        start_packaged_service(&[("\"75%\"", "\"112M\""), ("\"10%\"", "\"1M\"")])?;
    let mut vms = Vec::new();
    for (name, size_mib, used_mib) in [("large", 64, 2), ("full", 48, 48), ("small", 8, 2)] {
        let mut vm = spawn_vm(name, size_mib * MIB)?;
        vm.attach(service.get_socket_path("default"))?;
        let pages = 0..used_mib * MIB / PAGE_SIZE;
        vm.execute::<()>(&Command::Rewrite { pages, class: PageClass::Private })?;
        evict_vm(&service, &vm);
        vms.push(vm);
    }
    run_against(&service, &["mode", "off"]).assert_success();
    Ok((service, spill_directory, vms))
}

#[test]
fn back_out_fails_if_a_vm_has_spilled_since_its_restore() -> Result<()> {
    let (mut service, _spill_directory, mut vms) = start_overcommitted_host()?;
    for name in ["large", "full"] {
        run_against(&service, &["restore", name]).assert_success();
    }
    let pages = vms[0].get_all_pages();
    vms[0].execute::<()>(&Command::Rewrite { pages, class: PageClass::Random })?;
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.spilled_bytes > 0)?;
    run_against(&service, &["restore", "small"]).assert_failure("the back-out is incomplete");
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

/// Returns the host of [`start_overcommitted_host`] after the restore of `full` has failed and `large` has exited.
fn start_host_after_failed_restore(should_pause: bool) -> Result<(ServiceProcess, TempDir, Vec<VmHandle>)> {
    let (mut service, spill_directory, mut vms) = start_overcommitted_host()?;
    let pages = vms[0].get_all_pages();
    vms[0].execute::<()>(&Command::Rewrite { pages, class: PageClass::Random })?;
    for name in ["small", "large"] {
        // This set-up can need a neighbor to spill, which takes long on a busy machine.
        wait_until(TIMEOUT, "the restore", || {
            Ok(run_against(&service, &["restore", name]).exit_code == Some(0))
        })?;
    }
    run_against(&service, &["restore", "full"]).assert_failure("did not return to RAM");

    if should_pause {
        vms[1].pause_and_wait()?;
    }
    vms.remove(0);
    service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.len() == 2)?;
    Ok((service, spill_directory, vms))
}

/// The repeated loop starts with a VM that is in RAM, and must not end before it reaches the one that is not.
#[test]
fn back_out_succeeds_when_it_is_repeated_after_a_failed_restore() -> Result<()> {
    let (service, _spill_directory, mut vms) = start_host_after_failed_restore(false)?;
    for name in ["small", "full"] {
        run_against(&service, &["restore", name]).assert_success();
        let ClientStatistics { evicted_bytes, spilled_bytes, .. } = service.get_status()?.usage.statistics;
        assert_eq!((evicted_bytes, spilled_bytes), (0, 0));
    }
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn back_out_fails_while_a_restored_vm_with_pages_outside_ram_is_paused_and_succeeds_after_its_exit()
-> Result<()> {
    let (mut service, _spill_directory, mut vms) = start_host_after_failed_restore(true)?;
    run_against(&service, &["restore", "small", "--timeout=3s"]).assert_failure("after the timeout");
    vms.remove(0);
    service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.len() == 1)?;
    run_against(&service, &["restore", "small"]).assert_success();
    Ok(())
}

#[test]
fn back_out_does_not_succeed_if_a_restored_vm_reconnects_with_pages_outside_ram() -> Result<()> {
    let (mut service, _spill_directory, mut vms) = start_host_after_failed_restore(true)?;
    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    let mut command = spawn_vm_command(&service, &vms[1], &["restore", "small"])?;
    wait_until(TIMEOUT, "the end of its own restore", || Ok(command.read_log().contains("small: ")))?;
    // On a slow machine, it has already failed for the VM that has not reconnected.
    let _ = pause_between_polls(&mut command);
    vms[0].resume()?;
    service.wait_for_status(TIMEOUT, |status| {
        let is_covered = |vm: &VmStatus| (1..=vm.usage.allowance_bytes).contains(&vm.demand_bytes);
        status.domains[0].vms.iter().all(is_covered)
    })?;
    let _ = command.resume();
    let is_success = command.wait_for_exit()?.success();
    let ClientStatistics { evicted_bytes, spilled_bytes, .. } = service.get_status()?.usage.statistics;
    assert!(!is_success || evicted_bytes + spilled_bytes == 0, "{}", command.read_log());
    Ok(())
}

#[test]
fn one_of_the_overlapping_restores_of_a_back_out_fails_if_the_vms_do_not_fit() -> Result<()> {
    let (service, _spill_directory, mut vms) = start_overcommitted_host()?;
    let mut commands = Vec::new();
    for vm in &mut vms {
        vm.pause_and_wait()?;
        commands.push(spawn_vm_command(&service, vm, &["restore", &vm.get_pid().to_string()])?);
    }
    vms.iter_mut().try_for_each(|vm| vm.resume())?;
    let statuses =
        commands.iter_mut().map(|command| command.wait_for_exit()).collect::<Result<Vec<_>, _>>()?;
    assert!(statuses.iter().any(|status| status.code() == Some(1)), "{statuses:?}");
    Ok(())
}
