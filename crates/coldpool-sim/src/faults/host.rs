//! A service with a monitor, to which scenarios add VMs.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::ClientStatistics;
use rustix::process::Signal;
use tempfile::TempDir;

use super::monitor::Monitor;
use crate::recorded_load::UNRESTORABLE_MESSAGE;
use crate::{
    Command, ContentSource, Fleet, Launcher, PageClass, ServiceProcess, ServiceSpec, SyntheticContent,
    VmHandle, VmSpec, wait_until,
};

/// Turns a hang into a violation. Nothing that works comes near it.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a new budget may take before the paused VMs are resumed for it.
const PAUSED_BUDGET_TIMEOUT: Duration = Duration::from_secs(10);
/// Begins the message of a violation in which something that must happen eventually does not.
pub const NO_PROGRESS: &str = "progress is violated";
pub const DOMAINS: [&str; 2] = ["red", "blue"];
const SPILL_READ_ERRORS: [&str; 2] = ["the spilled page fails authentication", "spill file I/O failed"];

/// Where scenarios run.
#[derive(Clone, Debug)]
pub struct Environment {
    pub launcher: Launcher,
    /// A directory on disk, in which each host makes its spill directory.
    pub disk_directory: PathBuf,
    /// All VMs join the default domain, which isolates them, instead of [`DOMAINS`].
    pub isolates_vms: bool,
}

impl Environment {
    pub fn create_service_spec(&self, budget_bytes: usize) -> ServiceSpec {
        ServiceSpec::new(budget_bytes, if self.isolates_vms { &[] } else { &DOMAINS[..] })
    }
}

pub struct Host {
    pub monitor: Monitor,
    pub service: ServiceProcess,
    launcher: Launcher,
    spill_directory: Option<TempDir>,
}

/// A VM of the default content mix. All VMs share one image.
pub fn create_vm_spec(vm_index: usize, size_bytes: usize) -> VmSpec {
    let content = ContentSource::Synthetic(SyntheticContent::new(vm_index as u64));
    VmSpec::new(format!("vm-{vm_index}"), size_bytes, content)
}

impl Host {
    pub fn start(environment: &Environment, budget_bytes: usize, has_spill_directory: bool) -> Result<Self> {
        let parent = &environment.disk_directory;
        let spill_directory = has_spill_directory
            .then(|| TempDir::with_prefix_in("coldpool-spill-", parent))
            .transpose()
            .with_context(|| format!("cannot create a spill directory in {}", parent.display()))?;
        let mut spec = environment.create_service_spec(budget_bytes);
        spec.spill_directory = spill_directory.as_ref().map(|directory| directory.path().into());
        let service = ServiceProcess::start(&environment.launcher, spec)?;
        Ok(Self {
            monitor: Monitor::start(&service),
            service,
            launcher: environment.launcher.clone(),
            spill_directory,
        })
    }

    pub fn get_spill_directory(&self) -> Option<&Path> {
        self.spill_directory.as_ref().map(TempDir::path)
    }

    /// A configuration file with the host's spill directory. `settings` ends in the domain that gets the quota.
    pub fn format_config(&self, budget_bytes: usize, settings: &str, quota_bytes: usize) -> String {
        let directory = self.get_spill_directory().expect("the host has a spill directory");
        format!("budget = '{budget_bytes}B'\nspill_dir = {directory:?}\n{settings}quota = '{quota_bytes}B'")
    }

    pub fn get_socket_path(&self, domain_index: usize) -> PathBuf {
        self.service
            .get_socket_path(self.service.spec.domains.get(domain_index).map_or("default", String::as_str))
    }

    /// Starts VMs that the monitor counts in `domain_index`, without attaching them.
    pub fn spawn_vms(&self, specs: impl IntoIterator<Item = VmSpec>, domain_index: usize) -> Result<Fleet> {
        let fleet = Fleet::spawn(&self.launcher, specs)?;
        // An isolated VM is a domain of its own.
        let get_index =
            |pid: u32| if self.service.spec.domains.is_empty() { pid as usize } else { domain_index };
        fleet.get_pids().into_iter().try_for_each(|pid| self.monitor.watch_vm(pid, get_index(pid)))?;
        Ok(fleet)
    }

    pub fn spawn_vm(&self, spec: VmSpec, domain_index: usize) -> Result<VmHandle> {
        Ok(self.spawn_vms([spec], domain_index)?.remove(0))
    }

    /// Starts VMs and attaches them to the first domain.
    pub fn attach_vms(&self, specs: impl IntoIterator<Item = VmSpec>) -> Result<Fleet> {
        let mut fleet = self.spawn_vms(specs, 0)?;
        fleet.attach_all(|_| self.get_socket_path(0))?;
        Ok(fleet)
    }

    pub fn attach_vm(&self, spec: VmSpec) -> Result<VmHandle> {
        Ok(self.attach_vms([spec])?.remove(0))
    }

    pub fn kill_service(&mut self) {
        self.service.kill();
        self.monitor.watch_service(&self.service);
    }

    /// Returns without waiting for the new service.
    pub fn restart_service(&mut self) -> Result<()> {
        self.service.restart_without_waiting()?;
        self.monitor.watch_service(&self.service);
        Ok(())
    }

    /// Restarts the service with `budget_bytes`. `paused_vms` must be empty if that is less than before.
    ///
    /// A paused VM without a ledger record is charged an estimate, which can exceed any budget until it resumes.
    /// If only the estimates exceed `budget_bytes` after 10 s, `paused_vms` run until the whole charge fits.
    pub fn change_budget(&mut self, budget_bytes: usize, paused_vms: &mut [&mut VmHandle]) -> Result<()> {
        let previous_bytes = std::mem::replace(&mut self.service.spec.budget_bytes, budget_bytes);
        self.monitor.change_budget(&self.service, previous_bytes.max(budget_bytes));
        self.service.restart()?;
        self.monitor.change_budget(&self.service, previous_bytes.max(budget_bytes));
        let deadline = Instant::now() + HANG_TIMEOUT;
        let get_timeout = || deadline.saturating_duration_since(Instant::now());
        if self.wait_for_budget(PAUSED_BUDGET_TIMEOUT, |status| status.committed_bytes).is_err() {
            self.wait_for_budget(get_timeout(), |status| {
                status.committed_bytes.saturating_sub(status.unknown_client_bytes)
            })?;
            paused_vms.iter_mut().try_for_each(|vm| vm.resume())?;
            self.wait_for_budget(get_timeout(), |status| status.committed_bytes)?;
            paused_vms.iter_mut().try_for_each(|vm| vm.send_signal(Signal::STOP))?;
        }
        self.monitor.change_budget(&self.service, budget_bytes);
        Ok(())
    }

    /// Waits until the service claims to keep its new budget, and from then on checks that.
    pub fn enforce_budget(&mut self) -> Result<()> {
        self.wait_for_budget(HANG_TIMEOUT, |status| status.committed_bytes)?;
        self.monitor.change_budget(&self.service, self.service.spec.budget_bytes);
        Ok(())
    }

    /// Waits for a status after the recovery in which `get_charged_bytes` is within the configured budget.
    fn wait_for_budget(
        &mut self,
        timeout: Duration,
        get_charged_bytes: fn(&HostStatus) -> usize,
    ) -> Result<()> {
        let budget_bytes = self.service.spec.budget_bytes;
        let result = self.service.wait_for_status(timeout, |status| {
            status.budget_bytes == budget_bytes
                && !status.is_recovering
                && get_charged_bytes(status) <= budget_bytes
        });
        result
            .map(drop)
            .with_context(|| format!("{NO_PROGRESS}: a budget of {budget_bytes} bytes never took effect"))
    }

    /// Requires that the service publishes and compacts again, which needs VMs that keep writing and evicting.
    pub fn check_progress(&mut self) -> Result<()> {
        let initial = self.wait_for_recovery()?.compaction;
        let mut latest = None;
        let result = wait_until(HANG_TIMEOUT, "a publication and a compaction", || {
            thread::sleep(Duration::from_millis(200));
            latest = self.service.send_request(&OperatorRequest::Compact).ok().or(latest.take());
            Ok(latest.as_ref().is_some_and(|HostStatus { compaction, .. }| {
                compaction.published_bytes > initial.published_bytes
                    && compaction.rewritten_bytes > initial.rewritten_bytes
            }))
        });
        let latest = latest.map(|status| HostStatus { domains: Vec::new(), ..status });
        result.with_context(|| format!("{NO_PROGRESS}: from {initial:?} to {latest:?}"))
    }

    pub fn wait_for_recovery(&mut self) -> Result<HostStatus> {
        self.service.wait_for_status(HANG_TIMEOUT, |status| !status.is_recovering)
    }
}

/// Writes random pages until the VM has spilled 4 MiB more or has written them all. By then it occupies all
/// the RAM that its allowance permits.
pub fn exhaust_allowance(vm: &mut VmHandle) -> Result<()> {
    const STEP_PAGES: usize = 1024;
    let get_spilled_bytes = |vm: &mut VmHandle| {
        anyhow::Ok(vm.execute::<ClientStatistics>(&Command::GetStatistics)?.spilled_bytes)
    };
    let target_bytes = get_spilled_bytes(vm)? + (4 << 20);
    for start in vm.get_all_pages().step_by(STEP_PAGES) {
        let pages = start..vm.get_page_count().min(start + STEP_PAGES);
        vm.send_command(&Command::Rewrite { pages, class: PageClass::Random })?;
        vm.receive_reply::<()>(HANG_TIMEOUT)?;
        if get_spilled_bytes(vm)? >= target_bytes {
            break;
        }
    }
    Ok(())
}

/// Checks that a VM that has exited did so as P4 requires: by `SIGBUS`, after a line with the address.
pub fn check_reported_stop(vm: &mut VmHandle) -> Result<()> {
    let (status, log) = (vm.wait_for_exit()?, vm.read_log());
    ensure!(
        status.signal() == Some(Signal::BUS.as_raw())
            && log.lines().any(|line| line.starts_with("coldpool:") && line.contains("0x")),
        "VM {} stopped ({status}) without SIGBUS and a report of the address: {log}",
        vm.get_spec().name
    );
    Ok(())
}

/// Checks that every page that `log` reports as lost was on the damaged spill file. Lack of memory is no cause.
pub fn check_causes_of_losses(log: &str) -> Result<()> {
    let is_spill_read = |line: &str| {
        SPILL_READ_ERRORS.iter().any(|cause| {
            line.rsplit(" at 0x")
                .next()
                .and_then(|rest| rest.split_once(": "))
                .is_some_and(|(_, text)| text.starts_with(cause))
        })
    };
    // A call that finds a lost page adds a line without a cause.
    let mut reports =
        log.lines().filter(|line| line.contains(&format!("{UNRESTORABLE_MESSAGE} at"))).peekable();
    ensure!(
        reports.peek().is_some() && reports.all(is_spill_read),
        "P4 is violated: the VM lost a page that was not in its spill file: {log}"
    );
    Ok(())
}

/// Lists the threads of a process that hangs, with their scheduler statistics, system calls and kernel stacks.
pub fn describe_threads(pid: u32) -> String {
    let describe_thread = |entry: fs::DirEntry| {
        let read_file = |name| fs::read_to_string(entry.path().join(name)).unwrap_or_default();
        let fields =
            ["comm", "schedstat", "syscall"].map(|name| format!("{name}: {}", read_file(name).trim()));
        format!("{}\n{}", fields.join("; "), read_file("stack"))
    };
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(describe_thread).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failed_read_of_the_spill_file_explains_a_lost_page() {
        let format_line = |cause| format!("coldpool: cannot restore the page at 0x1000: {cause}\n");
        let read_line = format_line("the spilled page fails authentication");
        let memory_line = format_line("the allowance is used up, and spill file I/O failed");
        assert!(check_causes_of_losses(&read_line).is_ok());
        for log in [String::new(), memory_line.clone(), read_line + &memory_line] {
            assert!(check_causes_of_losses(&log).is_err(), "{log}");
        }
    }
}
