//! `coldpool set`, and the reasons that `status` gives for a VM that saves nothing.

use std::fs;

use anyhow::Result;
use coldpool_protocol::VmPolicy;
use coldpool_sim::{ServiceProcess, VmHandle, wait_until};

use crate::support::{MIB, TIMEOUT, evict_vm, find_vm, run_against, start_service, start_vm};

const MIN_RESIDENT_BYTES: usize = 8 * MIB;

fn wait_for_note(service: &ServiceProcess, expected_text: &str) -> Result<()> {
    wait_until(TIMEOUT, &format!("a note with {expected_text:?}"), || {
        let text = run_against(service, &["status"]).assert_success();
        let mut notes = text.lines().filter_map(|row| row.split_once("not evicting: "));
        Ok(notes.any(|(_, note)| note.contains(expected_text)))
    })
}

/// Waits until idle eviction has taken all that it may.
fn wait_for_resident_minimum(service: &mut ServiceProcess, vm: &VmHandle) -> Result<()> {
    let status = service.wait_for_status(TIMEOUT, |status| {
        find_vm(status, vm).is_some_and(|vm| {
            vm.usage.statistics.evicted_bytes > 0
                && vm.eviction_blocker.as_ref().is_some_and(|blocker| blocker.contains("minimum"))
        })
    })?;
    let resident_bytes = status.usage.statistics.resident_bytes;
    assert!(resident_bytes >= MIN_RESIDENT_BYTES, "{resident_bytes}");
    Ok(())
}

#[test]
fn a_threshold_and_a_minimum_apply_and_survive_a_restart_without_the_ledger() -> Result<()> {
    let mut service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    run_against(&service, &["set", "vm", "--min-resident=8MiB"]).assert_success();
    let text = run_against(&service, &["set", "vm", "--idle-threshold=100ms"]).assert_success();
    assert_eq!(text, "vm: idle threshold 100ms, min resident 8.0 MiB\n");
    wait_for_resident_minimum(&mut service, &vm)?;

    service.kill();
    fs::remove_dir_all(service.get_runtime_directory().join("ledger"))?;
    vm.verify_all()?;
    service.restart()?;
    wait_for_resident_minimum(&mut service, &vm)?;
    let expected = VmPolicy { idle_threshold_ms: Some(100), min_resident_bytes: Some(MIN_RESIDENT_BYTES) };
    assert_eq!(find_vm(&service.get_status()?, &vm).unwrap().policy, expected);

    run_against(&service, &["set", "vm", "--min-resident=0"]).assert_success();
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.resident_bytes == 0)?;
    vm.verify_all().map(drop)
}

#[test]
fn pages_that_were_only_read_are_evicted_down_to_the_minimum_and_no_further() -> Result<()> {
    let service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    // A sequential read evicts pages behind it, so the minimum is set first.
    run_against(&service, &["set", "vm", "--min-resident=8MiB"]).assert_success();
    vm.verify_all()?;
    evict_vm(&service, &vm);
    assert_eq!(service.get_status()?.usage.statistics.resident_bytes, MIN_RESIDENT_BYTES);
    vm.verify_all().map(drop)
}

#[test]
fn set_refuses_a_missing_or_ambiguous_value() -> Result<()> {
    let service = start_service(&[])?;
    run_against(&service, &["set", "vm"]).assert_failure("--idle-threshold");
    run_against(&service, &["set", "vm", "--min-resident=512"]).assert_failure("has no unit");
    run_against(&service, &["set", "vm", "--idle-threshold=10M"]).assert_failure("M means months");
    run_against(&service, &["set", "vm", "--idle-threshold=10m"]).assert_failure("no VM has the name");
    Ok(())
}

#[test]
fn status_says_why_a_vm_saves_nothing() -> Result<()> {
    let mut service = start_service(&[])?;
    let _vm = start_vm(&service, "a", "vm")?;
    wait_for_note(&service, "threshold")?;
    for (arguments, expected_text) in [
        (&["set", "vm", "--idle-threshold=100ms", "--min-resident=1GiB"][..], "minimum"),
        (&["restore", "vm"], "restore"),
        (&["resume", "vm"], "minimum"),
        (&["mode", "off"], "mode"),
    ] {
        run_against(&service, arguments).assert_success();
        wait_for_note(&service, expected_text)?;
    }
    run_against(&service, &["mode", "on"]).assert_success();
    service.reload_config("budget = '1G'\ndomain = [{name = 'b'}]")?;
    service.restart()?;
    wait_for_note(&service, "removed")
}
