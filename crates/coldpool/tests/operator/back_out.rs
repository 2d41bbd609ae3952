//! The documented way out: `mode off`, and a `restore` of each VM.

use anyhow::Result;
use coldpool_protocol::ClientStatistics;
use coldpool_sim::{Command, PageClass, VmHandle, wait_until};
use coldpool_testbed::PAGE_SIZE;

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
