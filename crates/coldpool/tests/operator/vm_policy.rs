//! `coldpool set`, and the reasons that `status` gives for a VM that saves nothing.

use std::fs;

use anyhow::Result;
use coldpool_protocol::VmPolicy;
use coldpool_sim::{ServiceProcess, VmHandle, wait_until};

use crate::support::{
    MIB, TIMEOUT, evict_vm, find_vm, run_against, start_service, start_service_from_config, start_vm,
};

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

fn wait_for_max_stall(service: &mut ServiceProcess, vm: &VmHandle, expected_text: &str) -> Result<()> {
    let get_text = |status: &_| Some(find_vm(status, vm)?.policy_report.max_stall?.to_string());
    service.wait_for_status(TIMEOUT, |status| get_text(status).as_deref() == Some(expected_text)).map(drop)
}

#[test]
fn the_max_stall_of_a_vm_precedes_that_of_its_domain_and_then_the_hosts() -> Result<()> {
    let domains = "budget = '1G'\ndomain = [{name = 'a'}, {name = 'b', max_stall = '0.5%'}]";
    let mut service = start_service_from_config(domains)?;
    let vms = [start_vm(&service, "a", "first")?, start_vm(&service, "b", "second")?];
    wait_for_max_stall(&mut service, &vms[0], "2%")?;
    for name in ["first", "second"] {
        run_against(&service, &["set", name, "--idle-threshold=30s"]).assert_success();
    }
    wait_for_max_stall(&mut service, &vms[0], "8%")?;
    service.reload_config(&format!("max_stall = '3 %'\n{domains}"))?;
    wait_for_max_stall(&mut service, &vms[0], "3%")?;
    wait_for_max_stall(&mut service, &vms[1], "0.5%")?;

    let text = run_against(&service, &["set", "second", "--max-stall=1.25%"]).assert_success();
    assert!(text.ends_with(", max stall 1.25%\n"), "{text}");
    service.kill();
    service.write_config(domains)?;
    service.restart()?;
    wait_for_max_stall(&mut service, &vms[0], "8%")?;
    wait_for_max_stall(&mut service, &vms[1], "1.25%")
}

#[test]
fn set_refuses_a_missing_or_ambiguous_value() -> Result<()> {
    let service = start_service(&[])?;
    run_against(&service, &["set", "vm"]).assert_failure("--idle-threshold");
    run_against(&service, &["set", "vm", "--max-stall=2"]).assert_failure("not a percentage");
    run_against(&service, &["set", "vm", "--max-stall=0%"]).assert_failure("0.01% to 100%");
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
