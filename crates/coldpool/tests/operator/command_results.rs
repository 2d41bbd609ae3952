//! A command exits with 0 only if its own request was carried out: beside other commands, across a restart of the
//! service, and with a VM that is paused or exits.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;

use anyhow::{Context, Result};
use coldpool_operator::VmStatus;
use coldpool_protocol::EvictionMode;
use coldpool_sim::{ChildProcess, Command, ServiceProcess, VmHandle, wait_until};
use procfs::process::{FDTarget, Process};
use rustix::fs::{CWD, Mode};

use crate::support::*;

const VM_COMMANDS: [&[&str]; 4] =
    [&["evict", "vm"], &["restore", "vm"], &["resume", "vm"], &["set", "vm", "--min-resident=1MiB"]];
const ISOLATING_CONFIG: &str = "budget = '64M'\ndomain = [{name = 'a', isolate_vms = true}]";

pub fn spawn_command(service: &ServiceProcess, arguments: &[&str]) -> Result<ChildProcess> {
    let option = format!("--runtime-dir={}", service.get_runtime_directory().display());
    service.launcher.spawn_process([arguments, &[&option]].concat(), Stdio::null())
}

fn get_vm_status(service: &ServiceProcess, vm: &VmHandle) -> Result<VmStatus> {
    find_vm(&service.get_status()?, vm).cloned().context("the VM is not listed")
}

/// Returns once the service has sent the command to `vm`.
pub fn spawn_vm_command(service: &ServiceProcess, vm: &VmHandle, arguments: &[&str]) -> Result<ChildProcess> {
    let initial_count = get_vm_status(service, vm)?.command_count;
    let command = spawn_command(service, arguments)?;
    wait_until(TIMEOUT, "the request", || Ok(get_vm_status(service, vm)?.command_count > initial_count))?;
    Ok(command)
}

pub fn pause_between_polls(command: &mut ChildProcess) -> Result<()> {
    wait_until(TIMEOUT, "the command to stop without an open socket", || {
        command.pause_and_wait()?;
        let mut entries = Process::new(command.get_pid().cast_signed())?.fd()?.flatten();
        let is_polling = entries.any(|entry| entry.fd > 2 && matches!(entry.target, FDTarget::Socket(_)));
        if is_polling {
            command.resume()?;
        }
        Ok(!is_polling)
    })
}

#[track_caller]
pub fn assert_command_fails(mut command: ChildProcess, expected_text: &str) {
    command.resume().unwrap();
    let (status, log) = (command.wait_for_exit().unwrap(), command.read_log());
    assert!(status.code() == Some(1) && log.contains(expected_text), "{status}: {log}");
}

/// Returns a service with one evicted and paused VM, and each of [`VM_COMMANDS`] waiting for that VM.
fn start_waiting_commands() -> Result<(ServiceProcess, VmHandle, Vec<ChildProcess>)> {
    let (service, mut vm) = start_evicted_vm()?;
    vm.pause_and_wait()?;
    let commands = VM_COMMANDS.iter().map(|arguments| spawn_vm_command(&service, &vm, arguments));
    let commands = commands.collect::<Result<_>>()?;
    Ok((service, vm, commands))
}

fn start_evicted_vm() -> Result<(ServiceProcess, VmHandle)> {
    let service = start_service_from_config(ISOLATING_CONFIG)?;
    let vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    Ok((service, vm))
}

#[test]
fn vm_commands_fail_while_the_vm_is_paused_and_when_it_exits() -> Result<()> {
    let (service, vm, commands) = start_waiting_commands()?;
    for arguments in VM_COMMANDS {
        run_against(&service, &[arguments, &["--timeout=100ms"]].concat())
            .assert_failure("after the timeout");
    }
    drop(vm);
    commands.into_iter().for_each(|command| assert_command_fails(command, "has exited"));
    Ok(())
}

#[test]
fn vm_commands_do_not_take_later_commands_after_a_restart_for_their_own() -> Result<()> {
    let (mut service, mut vm, mut commands) = start_waiting_commands()?;
    commands.iter_mut().try_for_each(pause_between_polls)?;
    let command_count = get_vm_status(&service, &vm)?.command_count;
    service.restart()?;
    for arguments in VM_COMMANDS {
        run_against(&service, arguments).assert_failure("no connected VM");
    }
    vm.resume()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    for _ in 0..command_count {
        run_against(&service, &["resume", "vm"]).assert_success();
    }
    commands.into_iter().for_each(|command| assert_command_fails(command, "the VM reconnected"));
    vm.verify_all().map(drop)
}

#[test]
fn vm_commands_wait_for_a_vm_that_reconnects_after_a_restart() -> Result<()> {
    let (mut service, mut vm) = start_evicted_vm()?;
    for arguments in VM_COMMANDS {
        vm.pause_and_wait()?;
        service.restart()?;
        let mut command = spawn_command(&service, arguments)?;
        let process = Process::new(command.get_pid().cast_signed())?;
        wait_until(TIMEOUT, "the first poll", || {
            Ok(process.wchan().is_ok_and(|name| name.contains("nanosleep")) || command.poll_exit()?.is_some())
        })?;
        if command.poll_exit()?.is_some() {
            anyhow::bail!("{arguments:?} has not waited: {}", command.read_log());
        }
        // A slow machine must not use up the command's timeout.
        pause_between_polls(&mut command)?;
        vm.resume()?;
        service.wait_for_recovery(1, TIMEOUT)?;
        command.resume()?;
        assert!(command.wait_for_exit()?.success(), "{arguments:?}: {}", command.read_log());
    }
    Ok(())
}

#[test]
fn evict_that_failed_does_not_take_the_result_of_a_later_command() -> Result<()> {
    for later_arguments in &VM_COMMANDS[2..] {
        let (service, mut vm) = start_evicted_vm()?;
        vm.execute::<()>(&Command::Pin { pages: 0..1 })?;
        vm.pause_and_wait()?;
        let mut command = spawn_vm_command(&service, &vm, VM_COMMANDS[0])?;
        pause_between_polls(&mut command)?;
        vm.resume()?;
        wait_until(TIMEOUT, "the eviction", || Ok(!get_vm_status(&service, &vm)?.is_command_pending))?;
        run_against(&service, later_arguments).assert_success();
        assert_command_fails(command, "incomplete");
    }
    Ok(())
}

#[test]
fn evict_fails_if_a_restore_cancels_it_although_a_resume_follows() -> Result<()> {
    let (service, mut vm) = start_evicted_vm()?;
    vm.fill()?;
    vm.pause_and_wait()?;
    let mut commands = VM_COMMANDS[..3]
        .iter()
        .map(|arguments| spawn_vm_command(&service, &vm, arguments))
        .collect::<Result<Vec<_>>>()?;
    vm.resume()?;
    assert_command_fails(commands.remove(0), "restore");
    commands.iter_mut().try_for_each(|command| command.wait_for_exit().map(drop))?;
    vm.verify_all().map(drop)
}

#[test]
fn evict_fails_if_the_mode_changes_before_it_runs() -> Result<()> {
    let (service, mut vm) = start_evicted_vm()?;
    vm.fill()?;
    vm.pause_and_wait()?;
    let command = spawn_vm_command(&service, &vm, VM_COMMANDS[0])?;
    run_against(&service, &["mode", "off"]).assert_success();
    vm.resume()?;
    assert_command_fails(command, "mode");
    Ok(())
}

#[test]
fn restore_fails_if_a_later_evict_undoes_it() -> Result<()> {
    let (service, mut vm) = start_evicted_vm()?;
    vm.pause_and_wait()?;
    let mut command = spawn_vm_command(&service, &vm, VM_COMMANDS[1])?;
    pause_between_polls(&mut command)?;
    vm.resume()?;
    evict_vm(&service, &vm);
    assert_command_fails(command, "a later command");
    Ok(())
}

#[test]
fn overlapping_changes_of_policy_and_suspension_are_all_applied() -> Result<()> {
    let (service, mut vm) = start_evicted_vm()?;
    vm.pause_and_wait()?;
    let argument_lists =
        [VM_COMMANDS[1], VM_COMMANDS[3], VM_COMMANDS[2], &["set", "vm", "--idle-threshold=1h"]];
    let commands = argument_lists.map(|arguments| spawn_vm_command(&service, &vm, arguments));
    vm.resume()?;
    for command in commands {
        let mut command = command?;
        assert!(command.wait_for_exit()?.success(), "{}", command.read_log());
    }
    let VmStatus { policy, is_drained, usage, .. } = get_vm_status(&service, &vm)?;
    assert_eq!((policy.min_resident_bytes, policy.idle_threshold_ms), (Some(MIB), Some(3_600_000)));
    assert_eq!((is_drained, usage.statistics.evicted_bytes), (false, 0));
    Ok(())
}

#[test]
fn overlapping_compactions_fail_while_a_vm_is_paused_and_succeed_after_its_exit() -> Result<()> {
    let (mut service, mut vm) = start_evicted_vm()?;
    vm.pause_and_wait()?;
    let commands = [spawn_command(&service, &["compact"])?, spawn_command(&service, &["compact"])?];
    commands.into_iter().for_each(|command| assert_command_fails(command, "not compacted"));
    // The ledger lists no segment of an isolated VM.
    service.restart()?;
    run_against(&service, &["compact"]).assert_failure("not compacted");
    drop(vm);
    service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.is_empty())?;
    run_against(&service, &["compact"]).assert_success();
    Ok(())
}

#[test]
fn compact_and_reload_succeed_if_a_vm_exits_meanwhile() -> Result<()> {
    let (mut service, mut vm) = start_evicted_vm()?;
    vm.pause_and_wait()?;
    let (mut reload_command, mut pipe) = spawn_held_reload(&service)?;
    let mut compact_command = spawn_command(&service, &["compact"])?;
    service.wait_for_status(TIMEOUT, |status| {
        status.compaction.requested_bytes > 1 || status.compaction.skipped_bytes > 0
    })?;
    drop(vm);
    let status = service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.is_empty())?;
    let text = format!("runtime_dir = {:?}\n{ISOLATING_CONFIG}", service.get_runtime_directory());
    pipe.write_all(text.replace("64M", "96M").as_bytes())?;
    drop(pipe);

    assert!(reload_command.wait_for_exit()?.success(), "{}", reload_command.read_log());
    assert_eq!(service.get_status()?.budget_bytes, 96 * MIB);
    // On a slow machine, the round gives up on the paused VM before that exits.
    let expected = status.compaction.skipped_bytes == 0;
    assert_eq!(compact_command.wait_for_exit()?.success(), expected, "{}", compact_command.read_log());
    Ok(())
}

#[test]
fn commands_with_one_request_fail_if_the_service_dies_before_it_answers() -> Result<()> {
    let (mut service, _vm) = start_evicted_vm()?;
    service.get_process().pause_and_wait()?;
    let argument_lists: [&[&str]; 4] = [&["mode", "off"], &["capacity"], &["status"], &["compact"]];
    let mut commands = Vec::new();
    for arguments in argument_lists {
        let mut command = spawn_command(&service, arguments)?;
        let process = Process::new(command.get_pid().cast_signed())?;
        wait_until(TIMEOUT, "the request", || {
            let mut entries = process.fd().into_iter().flatten().flatten();
            let has_socket = entries.any(|entry| entry.fd > 2 && matches!(entry.target, FDTarget::Socket(_)));
            Ok(has_socket || command.poll_exit()?.is_some())
        })?;
        commands.push(command);
    }
    service.kill();
    for mut command in commands {
        assert_eq!(command.wait_for_exit()?.code(), Some(1), "{}", command.read_log());
    }
    service.restart()?;
    assert_eq!(service.get_status()?.eviction_mode, EvictionMode::On);
    Ok(())
}

#[test]
fn mode_succeeds_for_later_vms_although_a_vm_exits_without_reading_it() -> Result<()> {
    let (service, mut vm) = start_evicted_vm()?;
    vm.pause_and_wait()?;
    run_against(&service, &["mode", "off"]).assert_success();
    drop(vm);
    assert_eq!(start_vm(&service, "a", "next")?.evict_all(TIMEOUT)?, 0);
    Ok(())
}

#[test]
fn mode_holds_for_a_vm_that_is_paused_across_a_restart() -> Result<()> {
    let (mut service, mut vm) = start_evicted_vm()?;
    vm.fill()?;
    vm.pause_and_wait()?;
    for (mode, mut command) in
        ["observe", "off"].map(|mode| (mode, spawn_command(&service, &["mode", mode]).unwrap()))
    {
        assert!(command.wait_for_exit()?.success());
        assert_eq!(command.read_log().trim(), mode);
    }
    let mode = service.get_status()?.eviction_mode;
    service.kill();
    run_against(&service, &["mode", "on"]).assert_failure("does not answer");
    service.restart()?;
    vm.resume()?;
    assert_eq!(service.wait_for_recovery(1, TIMEOUT)?.eviction_mode, mode);
    assert_ne!(mode, EvictionMode::On);
    assert_eq!(vm.evict_all(TIMEOUT)?, 0);
    Ok(())
}

/// Starts `coldpool reload`, and returns once the service waits for the content of its file, which is now a pipe.
fn spawn_held_reload(service: &ServiceProcess) -> Result<(ChildProcess, File)> {
    let path = service.get_runtime_directory().join("coldpool.toml");
    fs::remove_file(&path)?;
    rustix::fs::mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR)?;
    let command = spawn_command(service, &["reload"])?;
    let pipe = File::options().write(true).open(&path)?;
    fs::remove_file(path)?;
    Ok((command, pipe))
}

#[test]
fn overlapping_reloads_each_report_their_own_file_beside_a_paused_vm() -> Result<()> {
    let (service, mut vm) = start_evicted_vm()?;
    vm.pause_and_wait()?;
    let (first_command, mut pipe) = spawn_held_reload(&service)?;
    let text = format!("runtime_dir = {:?}\n{ISOLATING_CONFIG}", service.get_runtime_directory());
    fs::write(service.get_runtime_directory().join("coldpool.toml"), text.replace("64M", "96M"))?;
    let mut second_command = spawn_command(&service, &["reload"])?;
    pipe.write_all(b"budget = 'invalid'")?;
    drop(pipe);
    assert_command_fails(first_command, "\"invalid\" is not a size");
    assert!(second_command.wait_for_exit()?.success(), "{}", second_command.read_log());
    assert_eq!(service.get_status()?.budget_bytes, 96 * MIB);
    Ok(())
}

#[test]
fn reload_fails_if_the_service_restarts_meanwhile() -> Result<()> {
    let mut service = start_service_from_config(ISOLATING_CONFIG)?;
    let (command, _pipe) = spawn_held_reload(&service)?;
    service.restart()?;
    assert_command_fails(command, "does not answer");
    Ok(())
}

#[test]
fn capacity_counts_a_paused_vm_across_a_restart_until_it_exits() -> Result<()> {
    let (mut service, mut vm) = start_evicted_vm()?;
    let check_capacity = |service: &ServiceProcess| run_against(service, &["capacity", "--vm-size=32MiB"]);
    vm.pause_and_wait()?;
    let command = spawn_vm_command(&service, &vm, VM_COMMANDS[1])?;
    check_capacity(&service).assert_failure("would not be admitted");
    service.restart()?;
    check_capacity(&service).assert_failure("would not be admitted");
    drop((vm, command));
    wait_until(TIMEOUT, "the capacity", || Ok(check_capacity(&service).exit_code == Some(0)))?;
    spawn_vm("next", 32 * MIB)?.attach(service.get_socket_path("a"))
}

#[test]
fn status_and_doctor_answer_beside_waiting_commands_and_follow_a_restart_and_an_exit() -> Result<()> {
    let (mut service, vm, commands) = start_waiting_commands()?;
    let get_vm_row = |service: &ServiceProcess| {
        let text = run_against(service, &["doctor"]).stdout;
        assert!(text.contains("ok    service"), "{text}");
        let table = run_against(service, &["status"]).assert_success();
        table.lines().find(|line| line.trim_start().starts_with("vm ")).map(str::to_owned)
    };
    assert!(get_vm_row(&service).is_some_and(|row| row.contains("command pending")));
    service.kill();
    let text = run_against(&service, &["doctor"]).stdout;
    assert!(text.contains("warn  service") && text.contains("does not answer"), "{text}");
    service.restart()?;
    assert!(get_vm_row(&service).is_some_and(|row| row.contains("disconnected")));
    drop((vm, commands));
    wait_until(TIMEOUT, "the end of the row", || Ok(get_vm_row(&service).is_none()))
}

#[test]
fn service_starts_and_stops_with_status_0_while_a_vm_is_paused_and_after_its_exit() -> Result<()> {
    let (mut service, mut vm) = start_evicted_vm()?;
    let stop_and_start = |service: &mut ServiceProcess| {
        service.get_process().send_signal(rustix::process::Signal::TERM)?;
        assert!(service.get_process().wait_for_exit()?.success(), "{}", service.read_log());
        service.restart()
    };
    vm.pause_and_wait()?;
    stop_and_start(&mut service)?;
    assert!(get_vm_status(&service, &vm)?.usage.allowance_bytes > 0);
    drop(vm);
    stop_and_start(&mut service)?;
    service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.is_empty()).map(drop)
}
