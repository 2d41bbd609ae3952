//! Open bugs of VMs that are short of memory or disk. Each test fails once its bug is gone.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use coldpool_linux::memfd::create_memfd;
use coldpool_protocol::ServiceMessage;
use coldpool_testbed::{
    Command, PageClass, ServiceProcess, ServiceSpec, VmHandle, expect_failure, wait_until,
};
use procfs::process::{Process, Stat};
use rustix::process::Signal;

use crate::support::*;

/// How long a test waits for something that its bug prevents.
const BLOCKED_DURATION: Duration = Duration::from_secs(2);
const WAIT_MESSAGE: &str = "the guest waits for memory";

fn attach_vm(service: &ServiceProcess, seed: u64, size_mib: usize) -> Result<VmHandle> {
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(seed, size_mib * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path(DOMAIN))?;
    Ok(vm)
}

/// Starts a VM of `size_mib` in a budget of 48 MiB, with a spill disk of its own.
fn start_overcommitted_vm(size_mib: usize) -> Result<(LoopDisk, ServiceProcess, VmHandle)> {
    let disk = LoopDisk::create("ext4")?;
    let spill_directory = Some(disk.root.get_spill_directory());
    let mut spec = ServiceSpec { spill_directory, ..ServiceSpec::new(48 * MIB, &[DOMAIN]) };
    spec.extra_arguments.push("--spill-free-floor=0B".into());
    let service = ServiceProcess::start(&create_launcher(), spec)?;
    let vm = attach_vm(&service, 1, size_mib)?;
    Ok((disk, service, vm))
}

/// Fails with the VM's log if it reports a wait for memory instead.
fn wait_for_reply(vm: &mut VmHandle) -> Result<()> {
    wait_until(TIMEOUT, "the reply", || {
        ensure!(!vm.read_log().contains(WAIT_MESSAGE), "{}", vm.read_log());
        Ok(vm.receive_reply::<()>(2 * BLOCKED_DURATION).is_ok())
    })
}

/// Lets a VM of twice the budget register all of its memory with io_uring. Returns it with the call's result.
fn pin_beyond_budget() -> Result<(VmHandle, Result<()>)> {
    let (mut service, _directory) = start_spilling_service(48 * MIB)?;
    let mut vm = attach_vm(&service, 1, 96)?;
    service.kill();
    vm.send_command(&Command::Pin { pages: vm.get_all_pages() })?;
    let result = wait_for_reply(&mut vm);
    Ok((vm, result))
}

#[test]
fn known_issue_long_term_pins_beyond_the_allowance_block_the_vm() -> Result<()> {
    expect_failure(WAIT_MESSAGE, pin_beyond_budget()?.1)
}

#[test]
fn known_issue_vm_beside_a_failed_disk_waits_while_the_service_is_down() -> Result<()> {
    let (disk, mut service, mut vm) = start_overcommitted_vm(96)?;
    service.kill();
    disk.root.shut_down()?;
    vm.send_command(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Private })?;
    expect_failure("the spill disk has failed", wait_for_reply(&mut vm))
}

/// Stops this process for [`BLOCKED_DURATION`], and returns the `State:` line of the thread at the end of that.
fn read_state_while_stopped(thread_id: i32) -> Result<String> {
    let (pid, seconds) = (std::process::id(), BLOCKED_DURATION.as_secs());
    let script = format!(
        "kill -STOP {pid}; sleep {seconds}; grep State: /proc/{pid}/task/{thread_id}/status; kill -CONT {pid}"
    );
    Ok(String::from_utf8(std::process::Command::new("sh").args(["-c", &script]).output()?.stdout)?)
}

#[test]
fn known_issue_vm_does_not_stop_while_a_system_call_waits_for_a_page() {
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(8192)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        // A descriptor of this name prevents spilling, so faults wait at the allowance.
        let _device = File::create(tempfile::tempdir()?.path().join("vhost-scsi"))?;
        let (output_file, region, thread_id) = (create_memfd("output")?, vm.get_region(), OnceLock::new());
        let state = thread::scope(|scope| {
            scope.spawn(|| {
                thread_id.get_or_init(|| rustix::thread::gettid().as_raw_pid());
                // SAFETY: the call only reads guest memory.
                unsafe { libc::write(output_file.as_raw_fd(), region.start as _, region.len()) }
            });
            wait_until(TIMEOUT, "a fault at the allowance", || Ok(vm.client.is_waiting_for_memory()))
                .unwrap();
            let state = read_state_while_stopped(*thread_id.wait());
            service.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB }).and(state)
        })?;
        let is_faulting = ["(running)", "(sleeping)", "(disk sleep)"].iter().any(|name| state.contains(name));
        ensure!(is_faulting || state.contains("(stopped)"), "unexpected thread state {state:?}");
        expect_failure(
            "has not stopped",
            if is_faulting { Err(anyhow!("has not stopped: {state}")) } else { Ok(()) },
        )
    });
}

#[test]
fn known_issue_killed_vm_does_not_exit_while_its_spill_disk_hangs() -> Result<()> {
    let (disk, mut service, mut vm) = start_overcommitted_vm(64)?;
    service.kill();
    disk.root.freeze()?;
    let mut kill_spilling_vm = || {
        vm.send_command(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random })?;
        let process = Process::new(vm.get_pid().cast_signed())?;
        let is_blocked = |stat: Stat| stat.comm == "coldpool-spill" && stat.state == 'D';
        // One sample could be a short wait for a lock.
        for _ in 0..10 {
            wait_until(TIMEOUT, "a blocked write", || {
                Ok(process.tasks()?.flatten().flat_map(|task| task.stat()).any(is_blocked))
            })?;
            thread::sleep(BLOCKED_DURATION / 20);
        }
        vm.send_signal(Signal::KILL)?;
        wait_until(BLOCKED_DURATION, "the exit of the VM", || Ok(vm.poll_exit()?.is_some()))
    };
    let result = kill_spilling_vm();
    disk.root.thaw()?;
    expect_failure("the exit of the VM", result)
}
