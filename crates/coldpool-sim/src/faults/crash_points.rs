//! Kills the service at each system call of an admission, a publication and a grant.
//!
//! A crash can be told from another only by the system calls that preceded it, so these are all the steps
//! there are. A first run under `strace` lists them, and then `strace` injects `SIGKILL` at one per run.
//! Only the event loop is traced: workers come and go, and change nothing that outlives the service.

use std::collections::BTreeMap;
use std::fs;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::Serialize;
use tempfile::NamedTempFile;

use super::host::{Environment, HANG_TIMEOUT, Host, create_vm_spec};
use super::recovery::{BUDGET_BYTES, VM_SIZE_BYTES, check_restart};
use crate::{ChildProcess, Command, FillReport, Fleet, Launcher, PageClass, VmHandle, wait_until};

/// A kill at one of these leaves what a kill at the next other call leaves: they change nothing outside the process.
const IGNORED_CALLS: &str = "%memory,%stat,%fstat,%lstat,statx,%signal,%clock,futex,epoll_wait,epoll_pwait,epoll_pwait2,\
    epoll_ctl,ppoll,read,pread64,getsockopt,getrandom,sched_yield,restart_syscall";
/// Bounds how long a VM waits for a service that was killed.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
struct CrashPoint {
    system_call: String,
    /// Starts at 1.
    occurrence: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct CrashPointReport {
    /// Kills that happened, by system call.
    pub kill_counts: BTreeMap<String, usize>,
    pub kill_count: usize,
    /// Runs that made fewer calls than the first. Their service was killed after its last one.
    pub unreached_count: usize,
}

struct TracedHost {
    host: Host,
    /// Attached before the trace; it gives up allowance for `new_vm`.
    publishing_vm: VmHandle,
    new_vm: VmHandle,
    running_vm: VmHandle,
}

impl TracedHost {
    fn start(environment: &Environment) -> Result<Self> {
        let host = Host::start(environment, BUDGET_BYTES, true)?;
        let running_vm = host.attach_vm(create_vm_spec(0, VM_SIZE_BYTES))?;
        let mut publishing_vm = host.attach_vm(create_vm_spec(1, VM_SIZE_BYTES))?;
        publishing_vm.execute::<FillReport>(&Command::Fill { pages: 0..256 })?;
        let new_vm = host.spawn_vm(create_vm_spec(2, VM_SIZE_BYTES), 0)?;
        Ok(Self { host, publishing_vm, new_vm, running_vm })
    }

    fn start_strace(&self, mut arguments: Vec<String>) -> Result<ChildProcess> {
        arguments.push(format!("--attach={}", self.host.service.get_pid().context("the service is dead")?));
        let mut strace = Launcher::new("strace").spawn_process(arguments, Stdio::null())?;
        wait_until(HANG_TIMEOUT, "strace to attach", || {
            let log = strace.read_log();
            let is_attached = log.contains(" attached");
            ensure!(is_attached || strace.poll_exit()?.is_none(), "strace failed: {log}");
            Ok(is_attached)
        })?;
        Ok(strace)
    }

    /// Publishes, admits a VM and grants it more. Returns whether the VM was admitted before the service died.
    fn run_transaction(&mut self) -> Result<bool> {
        self.publishing_vm.execute::<usize>(&Command::Evict { pages: 0..256, timeout: EVICTION_TIMEOUT })?;
        self.new_vm.send_command(&Command::Attach { socket_path: self.host.get_socket_path(0) })?;
        if let Err(error) = self.new_vm.receive_reply::<()>(HANG_TIMEOUT) {
            ensure!(matches!(error.downcast_ref(), Some(crate::VmError::Client { .. })), error);
            return Ok(false);
        }
        // Growth makes the service reclaim from the other VMs and grant to this one.
        let pages = 0..BUDGET_BYTES / 2 / crate::PAGE_SIZE;
        self.new_vm.execute::<()>(&Command::Rewrite { pages: pages.clone(), class: PageClass::Private })?;
        self.new_vm.execute::<()>(&Command::Discard { pages })?;
        Ok(true)
    }
}

fn list_crash_points(environment: &Environment) -> Result<Vec<CrashPoint>> {
    let mut traced_host = TracedHost::start(environment)?;
    let output = NamedTempFile::new()?;
    let arguments =
        vec![format!("--trace=!{IGNORED_CALLS}"), format!("--output={}", output.path().display())];
    let mut strace = traced_host.start_strace(arguments)?;
    ensure!(traced_host.run_transaction()?, "the service admitted no VM in the run without a crash");
    strace.send_signal(Signal::TERM)?;
    strace.wait_for_exit()?;
    // A line is `name(arguments) = result`.
    let trace = fs::read_to_string(output.path())?;
    let mut call_counts = BTreeMap::<_, usize>::new();
    for (system_call, _) in trace.lines().filter_map(|line| line.split_once('(')) {
        *call_counts.entry(system_call).or_default() += 1;
    }
    ensure!(call_counts.contains_key("sendmsg"), "the traced thread is not the event loop: {call_counts:?}");
    let crash_points = call_counts.into_iter().flat_map(|(system_call, count)| {
        (1..=count).map(move |occurrence| CrashPoint { system_call: system_call.into(), occurrence })
    });
    Ok(crash_points.collect())
}

/// Returns whether the service reached `point`.
fn crash_and_recover(environment: &Environment, point: &CrashPoint) -> Result<bool> {
    let mut traced_host = TracedHost::start(environment)?;
    let CrashPoint { system_call, occurrence } = point;
    let arguments = vec![
        format!("--trace={system_call}"),
        format!("--inject={system_call}:signal=KILL:when={occurrence}"),
    ];
    let strace = traced_host.start_strace(arguments)?;
    let is_admitted = traced_host.run_transaction()?;
    let TracedHost { mut host, publishing_vm, new_vm, mut running_vm } = traced_host;
    let is_reached = host.service.get_status().is_err();
    host.kill_service();
    drop(strace);
    let mut paused_vms = Fleet::default();
    paused_vms.push(publishing_vm);
    paused_vms.extend(is_admitted.then_some(new_vm));
    // The evicted pages are checked as `check_restart` overwrites them.
    check_restart(&mut host, &mut paused_vms, &mut running_vm)?;
    Ok(is_reached)
}

/// Runs at most `max_point_count` evenly spaced crash points, `job_count` at a time.
pub fn run_crash_points(
    environment: &Environment,
    max_point_count: usize,
    job_count: usize,
) -> Result<CrashPointReport> {
    let crash_points = list_crash_points(environment)?;
    let stride = crash_points.len().div_ceil(max_point_count).max(1);
    let (sender, receiver) = crossbeam_channel::unbounded();
    crash_points.iter().step_by(stride).try_for_each(|point| sender.send(point.clone()))?;
    drop(sender);
    let run_job = || {
        let run_point = |point| {
            Ok((crash_and_recover(environment, &point).with_context(|| format!("{point:?}"))?, point))
        };
        let result: Result<Vec<_>> = receiver.iter().map(run_point).collect();
        // After a violation the other jobs need not go on.
        receiver.iter().for_each(drop);
        result
    };
    let outcomes = thread::scope(|scope| {
        let jobs: Vec<_> = (0..job_count).map(|_| scope.spawn(run_job)).collect();
        jobs.into_iter().map(|job| job.join().expect("a job does not panic")).collect::<Result<Vec<_>>>()
    })?;
    let mut report = CrashPointReport::default();
    for (is_reached, point) in outcomes.into_iter().flatten() {
        if is_reached {
            *report.kill_counts.entry(point.system_call).or_default() += 1;
        }
        *if is_reached { &mut report.kill_count } else { &mut report.unreached_count } += 1;
    }
    ensure!(report.kill_count > 0, "strace never killed the service");
    Ok(report)
}
