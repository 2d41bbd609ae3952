//! What `top` and the progress bars draw, read from a tmux pane.

use std::process::Command;

use anyhow::{Context, Result};
use coldpool_sim::{AccessPattern, ServiceProcess, Workload, wait_until};
use tempfile::TempDir;

use crate::command_results::spawn_vm_command;
use crate::support::{PROGRAM, TIMEOUT, evict_vm, run_against, run_command, start_service, start_vm};

/// A private tmux server with one pane of 120 columns.
pub struct Terminal(TempDir);

impl Terminal {
    pub fn start(service: &ServiceProcess, arguments: &str, row_count: usize) -> Result<Self> {
        let terminal = Self(tempfile::tempdir()?);
        let directory = service.get_runtime_directory();
        let script =
            format!("{PROGRAM:?} {arguments} --runtime-dir {directory:?}; echo exit status $?; sleep 600");
        let arguments = ["new-session", "-d", "-x120", &format!("-y{row_count}"), "sh", "-c", &script];
        run_command(terminal.create_command().args(arguments)).assert_success();
        Ok(terminal)
    }

    fn create_command(&self) -> Command {
        let mut command = Command::new("tmux");
        command.args(["-u", "-f", "/dev/null", "-S"]).arg(self.0.path().join("socket"));
        command.env("TERM", "xterm").env_remove("NO_COLOR");
        command
    }

    pub fn send_key(&self, key: &str) {
        run_command(self.create_command().args(["send-keys", key])).assert_success();
    }

    pub fn wait_for_screen(&self, is_expected: impl Fn(&str) -> bool) -> Result<()> {
        let mut screen = String::new();
        let result = wait_until(TIMEOUT, "the expected screen", || {
            screen = run_command(self.create_command().args(["capture-pane", "-p"])).assert_success();
            Ok(is_expected(&screen))
        });
        result.context(screen)
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        run_command(self.create_command().arg("kill-server"));
    }
}

#[test]
fn top_shows_the_fault_rate_and_survives_a_restart_of_the_service() -> Result<()> {
    let mut service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "guest-1")?;
    evict_vm(&service, &vm);
    let terminal = Terminal::start(&service, "top --interval 300ms", 24)?;
    // The fields from the right are STALL, P99, P50 and FAULTS/S.
    let get_fault_rate = |screen: &str| {
        screen
            .lines()
            .find(|line| line.contains("guest-1"))?
            .split_whitespace()
            .nth_back(3)?
            .parse::<u64>()
            .ok()
    };
    terminal.wait_for_screen(|screen| get_fault_rate(screen) == Some(0))?;

    let workload =
        Workload { rate_per_second: Some(50.0), ..Workload::new(vm.get_all_pages(), AccessPattern::Uniform) };
    vm.execute::<()>(&coldpool_sim::Command::StartWorkload(workload))?;
    terminal.wait_for_screen(|screen| get_fault_rate(screen) > Some(0))?;

    service.kill();
    terminal.wait_for_screen(|screen| screen.contains("STALE"))?;
    service.restart()?;
    terminal.wait_for_screen(|screen| !screen.contains("STALE") && screen.contains("VMs connected: 1"))?;
    terminal.send_key("q");
    terminal.wait_for_screen(|screen| screen.contains("exit status 0") && !screen.contains("guest-1"))
}

#[test]
fn top_shows_the_command_of_a_paused_vm_and_drops_its_row_when_it_exits() -> Result<()> {
    let service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "guest-1")?;
    let terminal = Terminal::start(&service, "top --interval 300ms", 24)?;
    vm.pause_and_wait()?;
    let _command = spawn_vm_command(&service, &vm, &["evict", "guest-1"])?;
    terminal.wait_for_screen(|screen| screen.contains("command pending"))?;
    drop(vm);
    terminal.wait_for_screen(|screen| screen.contains("VMs connected: 0") && !screen.contains("guest-1"))
}

#[test]
fn top_scrolls_and_sorts_rows_that_do_not_fit() -> Result<()> {
    let service = start_service(&[])?;
    let vms = ["first", "second", "third"].map(|name| start_vm(&service, "a", name).unwrap());
    evict_vm(&service, &vms[2]);
    // Three rows fit: the host, the domain and one VM.
    let terminal = Terminal::start(&service, "top", 10)?;
    terminal.wait_for_screen(|screen| screen.contains("first") && !screen.contains("third"))?;
    terminal.send_key("End");
    terminal.wait_for_screen(|screen| screen.contains("third") && !screen.contains("first"))?;
    ["Home", "s", "s", "s"].into_iter().for_each(|key| terminal.send_key(key));
    terminal.wait_for_screen(|screen| {
        screen.contains("by saved") && screen.contains("third") && !screen.contains("second")
    })
}

#[test]
fn top_without_a_terminal_points_to_status() -> Result<()> {
    run_against(&start_service(&[])?, &["top"]).assert_failure("coldpool status");
    Ok(())
}

#[test]
fn evict_draws_a_progress_bar_and_replaces_it_with_the_result() -> Result<()> {
    let service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    vm.pause()?;
    let terminal = Terminal::start(&service, "evict vm", 24)?;
    terminal.wait_for_screen(|screen| screen.contains("evicting vm ["))?;
    vm.resume()?;
    terminal
        .wait_for_screen(|screen| screen.starts_with("vm: 0 B resident") && screen.contains("exit status 0"))
}
