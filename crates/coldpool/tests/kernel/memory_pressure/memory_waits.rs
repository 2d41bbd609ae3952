//! A fault that gets no memory waits for it, however long that takes, and the operator can see why.

use std::process;
use std::time::Duration;

use coldpool_testbed::{Command, PageClass, ServiceProcess, ServiceSpec, VmHandle, wait_until};

use crate::support::*;

/// Release 0.2.0 stopped a VM after 20 s.
const WAIT_DURATION: Duration = Duration::from_secs(22);

#[test]
fn vm_beside_a_failed_disk_waits_visibly_and_continues_when_the_budget_grows() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let spill_directory = disk.root.get_spill_directory();
    let format_config = |budget_mib| {
        format!("budget = \"{budget_mib}MiB\"\nspill_dir = {spill_directory:?}\nspill_free_floor = \"0B\"\n")
    };
    let mut service =
        ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&format_config(64)))?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 96 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path("default"))?;
    disk.root.shut_down()?;
    vm.send_command(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random })?;

    let mut status_command = process::Command::new(env!("CARGO_BIN_EXE_coldpool"));
    status_command.args(["status", "--runtime-dir"]).arg(service.get_runtime_directory());
    let mut is_shown_waiting =
        || anyhow::Ok(String::from_utf8(status_command.output()?.stdout)?.contains("WAITING FOR MEMORY"));
    wait_until(TIMEOUT, "the report of the wait", || {
        anyhow::ensure!(vm.poll_exit()?.is_none(), "the VM stopped: {}", vm.read_log());
        Ok(vm.read_log().contains("the guest waits for memory") && is_shown_waiting()?)
    })?;
    assert!(vm.read_log().contains("the spill disk has failed"), "{}", vm.read_log());
    std::thread::sleep(WAIT_DURATION);
    assert!(vm.poll_exit()?.is_none() && is_shown_waiting()?, "{}", vm.read_log());

    service.reload_config(&format_config(256))?;
    vm.receive_reply::<()>(TIMEOUT)?;
    vm.verify_all()?;
    wait_until(TIMEOUT, "the report of the wait's end", || {
        Ok(vm.read_log().contains("the guest has memory again") && !is_shown_waiting()?)
    })
}
