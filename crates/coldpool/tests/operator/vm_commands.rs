//! `evict`, `restore`, `resume`, `compact` and `mode`.

use std::time::Duration;

use anyhow::Result;
use coldpool_protocol::ClientStatistics;
use coldpool_sim::{Command, VmHandle, measure_memory, wait_until};

use crate::command_results::{assert_command_fails, pause_between_polls, spawn_vm_command};
use crate::support::{
    PROGRAM, TIMEOUT, VM_BYTES, evict_vm, find_vm, run_against, start_service, start_vm, start_vm_from_file,
};

fn get_evicted_bytes(vm: &mut VmHandle) -> Result<usize> {
    Ok(vm.execute::<ClientStatistics>(&Command::GetStatistics)?.evicted_bytes)
}

fn enable_idle_eviction(vm: &mut VmHandle) -> Result<()> {
    vm.execute(&Command::SetIdleThreshold(Some(Duration::from_millis(100))))
}

#[test]
fn evict_frees_the_memory_of_the_named_vm_only() -> Result<()> {
    let service = start_service(&[])?;
    let (mut vm, mut other_vm) = (start_vm(&service, "a", "first")?, start_vm(&service, "a", "second")?);
    let bytes_before = measure_memory(&[vm.get_pid()])?.anonymous_bytes;

    let text = run_against(&service, &["evict", "first"]).assert_success();

    assert!(text.starts_with("first: 0 B resident"), "{text}");
    assert!(measure_memory(&[vm.get_pid()])?.anonymous_bytes < bytes_before - VM_BYTES / 2);
    assert_eq!(get_evicted_bytes(&mut other_vm)?, 0);
    vm.verify_all().map(drop)
}

#[test]
fn a_restored_vm_stays_resident_across_a_restart_until_it_is_resumed() -> Result<()> {
    let mut service = start_service(&[])?;
    let (mut vm, mut control_vm) = (start_vm(&service, "a", "vm")?, start_vm(&service, "a", "control")?);
    evict_vm(&service, &vm);

    let text = run_against(&service, &["restore", "vm"]).assert_success();
    assert!(text.contains("0 B evicted") && text.contains("suspended"), "{text}");
    enable_idle_eviction(&mut vm)?;
    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| {
        find_vm(status, &vm).is_some_and(|vm| vm.is_connected && vm.is_drained)
    })?;
    enable_idle_eviction(&mut control_vm)?;
    wait_until(TIMEOUT, "the eviction of the control VM", || {
        Ok(get_evicted_bytes(&mut control_vm)? > VM_BYTES / 2)
    })?;
    assert_eq!(get_evicted_bytes(&mut vm)?, 0);

    run_against(&service, &["resume", "vm"]).assert_success();
    wait_until(TIMEOUT, "idle eviction", || Ok(get_evicted_bytes(&mut vm)? > 0))?;
    vm.verify_all().map(drop)
}

#[test]
fn an_ambiguous_selector_changes_nothing_and_lists_the_pids() -> Result<()> {
    let service = start_service(&[])?;
    let mut vms = vec![start_vm(&service, "a", "twin")?, start_vm(&service, "b", "twin")?];
    let pid = vms[0].get_pid().to_string();
    vms.push(start_vm(&service, "a", &pid)?);

    run_against(&service, &["evict", "twin"]).assert_failure(&format!("pid:{pid}"));
    run_against(&service, &["evict", &pid]).assert_failure("matches 2 VMs");
    run_against(&service, &["evict", "absent"]).assert_failure("no VM has the name or pid \"absent\"");
    run_against(&service, &["evict", &format!("pid:{pid}")]).assert_success();

    let evicted_sizes = vms.iter_mut().map(get_evicted_bytes).collect::<Result<Vec<_>>>()?;
    assert!(matches!(evicted_sizes[..], [1..=VM_BYTES, 0, 0]), "{evicted_sizes:?}");
    Ok(())
}

#[test]
fn a_command_to_a_paused_vm_times_out_and_completes_later() -> Result<()> {
    let service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    vm.pause()?;
    run_against(&service, &["evict", "vm", "--timeout=300ms"]).assert_failure("still evicting vm");
    vm.resume()?;
    wait_until(TIMEOUT, "the eviction", || Ok(get_evicted_bytes(&mut vm)? > 0))
}

#[test]
fn evict_fails_if_the_vm_reconnects_between_two_of_its_polls() -> Result<()> {
    let mut service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    vm.pause()?;
    let mut command = spawn_vm_command(&service, &vm, &["evict", "vm"])?;
    pause_between_polls(&mut command)?;

    service.restart()?;
    vm.resume()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    assert_command_fails(command, "the VM reconnected");
    Ok(())
}

#[test]
fn observe_mode_reports_cold_memory_and_evicts_none_until_the_mode_is_on() -> Result<()> {
    let mut service = start_service(&["--mode=observe"])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    enable_idle_eviction(&mut vm)?;
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.observed_cold_bytes > VM_BYTES / 2)?;

    assert!(run_against(&service, &["status"]).assert_success().contains("MiB cold"));
    run_against(&service, &["evict", "vm"]).assert_failure("the eviction mode is observe");
    assert_eq!(get_evicted_bytes(&mut vm)?, 0);

    run_against(&service, &["mode", "on"]).assert_success();
    wait_until(TIMEOUT, "idle eviction", || Ok(get_evicted_bytes(&mut vm)? > 0))?;
    vm.verify_all().map(drop)
}

#[test]
fn compact_returns_when_the_pool_is_smaller() -> Result<()> {
    let service = start_service(&[])?;
    // Machine code and data, because the synthetic pages contain nothing that only the dense encoder finds.
    let mut vm = start_vm_from_file(&service, PROGRAM.into(), VM_BYTES / 2)?;
    evict_vm(&service, &vm);
    let bytes_before = service.get_status()?.usage.object_bytes;

    run_against(&service, &["compact"]).assert_success();

    assert!(service.get_status()?.usage.object_bytes < bytes_before);
    vm.verify_all().map(drop)
}
