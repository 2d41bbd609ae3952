//! The service restarts and reloads while its spill disk hangs, has failed or is gone.

use std::fs;
use std::process::Stdio;

use anyhow::Context;
use coldpool_operator::BaseState;
use coldpool_testbed::{ServiceProcess, ServiceSpec, VmHandle, build_base, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

const PAGE_COUNT: usize = 256;

/// Restarts the service after `SIGKILL`, raises its budget, and checks that it serves `vm`.
fn check_restart_and_reload(service: &mut ServiceProcess, vm: &mut VmHandle) -> Result<()> {
    service.get_process().send_signal(Signal::KILL)?;
    wait_until(TIMEOUT, "the exit of the service", || Ok(service.get_process().poll_exit()?.is_some()))?;
    service.restart()?;
    raise_budget(service)?;
    service.wait_for_recovery(1, TIMEOUT)?;
    vm.fill()?;
    assert_eq!(vm.evict_all(TIMEOUT)?, PAGE_COUNT);
    vm.verify_all().map(drop)
}

fn raise_budget(service: &mut ServiceProcess) -> Result<()> {
    let budget_bytes = service.get_status()?.budget_bytes + MIB;
    let text = service.spec.config_text.as_ref().and_then(|text| text.split_once('\n'));
    service.reload_config(&format!("budget = {budget_bytes}\n{}", text.context("no configuration")?.1))?;
    service.wait_for_status(TIMEOUT, |status| status.budget_bytes == budget_bytes).map(drop)
}

fn start_host(settings: &str) -> Result<(ServiceProcess, VmHandle)> {
    let spec = ServiceSpec::from_config(&format!("budget = '256M'\nspill_free_floor = '1M'\n{settings}"));
    let mut service = ServiceProcess::start(&create_launcher(), spec)?;
    service.wait_for_bases()?;
    let vm = spawn_evicted_vm(&service.get_socket_path("default"), 1, PAGE_COUNT)?;
    Ok((service, vm))
}

#[test]
fn killed_service_exits_and_restarts_while_the_disk_hangs() -> Result<()> {
    // Declared before the disk, whose destructor must thaw it before theirs wait.
    let (mut service, mut vm);
    let disk = LoopDisk::create("ext4")?;
    (service, vm) = start_host(&format!("spill_dir = {:?}", disk.root.get_spill_directory()))?;
    disk.root.freeze()?;
    // A reload creates a spill file.
    raise_budget(&mut service)?;
    service.wait_for_status(TIMEOUT, |status| status.spill_error.is_some())?;
    check_restart_and_reload(&mut service, &mut vm)?;
    disk.root.thaw()?;
    service.wait_for_status(TIMEOUT, |status| status.spill_error.is_none()).map(drop)
}

#[test]
fn doctor_and_the_check_of_a_file_fail_in_time_while_the_disk_hangs() -> Result<()> {
    // Declared before the disk, whose destructor must thaw it before theirs wait.
    let mut commands = Vec::new();
    let (disk, file) = (LoopDisk::create("ext4")?, tempfile::NamedTempFile::new()?);
    let runtime_directory = ServiceProcess::create_runtime_directory()?;
    let directories = [runtime_directory.path(), &disk.root.get_spill_directory()];
    fs::write(
        &file,
        format!("budget = '256M'\nruntime_dir = {:?}\nspill_dir = {:?}", directories[0], directories[1]),
    )?;
    disk.root.freeze()?;
    let option = format!("--config={}", file.path().display());
    for arguments in [&["doctor", &option][..], &["serve", "--check", &option]] {
        commands.push(create_launcher().spawn_process(arguments, Stdio::null())?);
    }
    for command in &mut commands {
        wait_until(TIMEOUT, "the exit", || Ok(command.poll_exit()?.is_some()))?;
        let log = command.read_log();
        assert!(command.wait_for_exit()?.code() == Some(1) && log.contains("timed out"), "{log}");
    }
    Ok(())
}

#[test]
fn reload_keeps_a_base_whose_disk_has_failed() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let directory = disk.root.get_spill_directory();
    let base_path = directory.join("base");
    build_base(&create_launcher(), 1, 0..PAGE_COUNT, &base_path)?;
    let (mut service, mut vm) = start_host(&format!("spill_dir = {directory:?}\nbases = [{base_path:?}]"))?;
    disk.root.shut_down()?;
    raise_budget(&mut service)?;
    assert_eq!(service.get_status()?.bases[0].state, BaseState::Loaded);
    check_restart_and_reload(&mut service, &mut vm)
}

#[test]
fn service_with_vms_starts_without_its_spill_directory() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let (mut service, mut vm) = start_host(&format!("spill_dir = {:?}", directory.path()))?;
    fs::remove_dir(&directory)?;
    check_restart_and_reload(&mut service, &mut vm)?;
    assert!(service.get_status()?.spill_error.is_some_and(|error| error.contains("No such file")));
    Ok(())
}

#[test]
fn killed_spill_helper_is_replaced_and_exits_with_the_service() -> Result<()> {
    let (mut service, _directory) = start_spilling_service(64 * MIB)?;
    let service_pid = service.get_pid().context("the service runs")?.cast_signed();
    let find_helper = || {
        let mut processes = procfs::process::all_processes()?.flatten();
        processes
            .find(|process| process.stat().is_ok_and(|stat| stat.ppid == service_pid))
            .context("no helper")
    };
    kill_process(Pid::from_raw(find_helper()?.pid).context("pid 0")?, Signal::KILL)?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 96 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path(DOMAIN))?;

    let helper = find_helper()?;
    service.kill();
    wait_until(TIMEOUT, "the exit of the helper", || Ok(!helper.is_alive()))
}
