//! A service for programs under `coldpool run`, and queries of its status by VM.

use std::ffi::OsString;
use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldpool_operator::{HostStatus, OperatorRequest, VmStatus};
use coldpool_protocol::VmCommand;
use coldpool_sim::{Launcher, ServiceProcess, ServiceSpec};
use tempfile::TempDir;

pub const PROGRAM_PATH: &str = env!("CARGO_BIN_EXE_coldpool");
pub const MIB: usize = 1 << 20;
pub const TIMEOUT: Duration = Duration::from_secs(180);

pub struct Pool {
    pub service: ServiceProcess,
    /// Starts the VMs.
    pub launcher: Launcher,
    /// The `--idle-threshold` of the VMs that start from now on.
    pub idle_threshold: &'static str,
    /// Whether they get `--allow-unpooled`.
    pub allows_unpooled: bool,
    /// Writable by any user.
    pub scratch_directory: TempDir,
    _spill_directory: Option<TempDir>,
}

impl Pool {
    pub fn start(budget_bytes: usize) -> Result<Self> {
        Self::start_with(PROGRAM_PATH.as_ref(), ServiceSpec::new(budget_bytes, &["test"]))
    }

    pub fn start_with_spill_directory(budget_bytes: usize) -> Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let spec = ServiceSpec {
            spill_directory: Some(directory.path().into()),
            ..ServiceSpec::new(budget_bytes, &["test"])
        };
        Ok(Self { _spill_directory: Some(directory), ..Self::start_with(PROGRAM_PATH.as_ref(), spec)? })
    }

    /// The same with the defaults of a configuration file, which isolate each VM.
    pub fn start_isolating(budget_bytes: usize) -> Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let config = format!(
            "budget = '{budget_bytes}B'\nspill_dir = {:?}\n[[domain]]\nname = 'test'",
            directory.path()
        );
        let pool = Self::start_with(PROGRAM_PATH.as_ref(), ServiceSpec::from_config(&config))?;
        Ok(Self { _spill_directory: Some(directory), ..pool })
    }

    pub fn start_with(program: &Path, spec: ServiceSpec) -> Result<Self> {
        let launcher = Launcher::new(program);
        let scratch_directory = tempfile::tempdir()?;
        fs::set_permissions(&scratch_directory, Permissions::from_mode(0o777))?;
        Ok(Self {
            service: ServiceProcess::start(&launcher, spec)?,
            launcher,
            idle_threshold: "0s",
            allows_unpooled: false,
            scratch_directory,
            _spill_directory: None,
        })
    }

    /// Starts a pool that the user `nobody` may join.
    pub fn start_for_nobody(budget_bytes: usize) -> Result<Self> {
        let config = format!("budget = '{budget_bytes}B'\n[[domain]]\nname = 'test'\nusers = ['nobody']");
        let pool = Self::start_with(PROGRAM_PATH.as_ref(), ServiceSpec::from_config(&config))?;
        fs::set_permissions(pool.service.get_runtime_directory(), Permissions::from_mode(0o755))?;
        Ok(pool)
    }

    /// Returns the arguments of `coldpool` up to the program.
    pub fn build_run_arguments(&self, vm_name: &str) -> Vec<OsString> {
        let options = ["run", "--name", vm_name, "--idle-threshold", self.idle_threshold, "--socket"];
        let socket_path = self.service.get_socket_path("test");
        let last_options = self.allows_unpooled.then_some("--allow-unpooled").into_iter().chain(["--"]);
        let arguments = options.into_iter().map(OsString::from).chain([socket_path.into()]);
        arguments.chain(last_options.map(OsString::from)).collect()
    }

    pub fn wait_for_vm(
        &mut self,
        vm_name: &str,
        is_expected: impl Fn(&VmStatus) -> bool,
    ) -> Result<VmStatus> {
        let mut last_vm = None;
        let result = self.service.wait_for_status(TIMEOUT, |status| {
            last_vm = find_vm(status, vm_name).cloned();
            last_vm.as_ref().is_some_and(&is_expected)
        });
        result.with_context(|| format!("last status of {vm_name}: {last_vm:?}"))?;
        last_vm.context("the VM is absent")
    }

    /// Waits until the status shows exactly these amounts.
    pub fn wait_for_mebibytes(&mut self, vm_name: &str, pooled: usize, unpooled: usize) -> Result<VmStatus> {
        self.wait_for_vm(vm_name, |vm| {
            (vm.usage.statistics.region_bytes, vm.usage.unpooled_bytes) == (pooled * MIB, unpooled * MIB)
        })
    }

    pub fn wait_for_unpooled_reason(&mut self, vm_name: &str, expected_text: &str) -> Result<VmStatus> {
        self.wait_for_vm(vm_name, |vm| {
            vm.unpooled_reason.as_ref().is_some_and(|reason| reason.contains(expected_text))
        })
    }

    /// Evicts all the pooled memory of a VM, and fails if fewer than `minimum_bytes` are then evicted.
    pub fn evict_vm(&mut self, vm_name: &str, minimum_bytes: usize) -> Result<VmStatus> {
        let pid = self.wait_for_vm(vm_name, |vm| vm.usage.statistics.region_bytes >= minimum_bytes)?.pid;
        self.service.send_request(&OperatorRequest::CommandVm { pid, command: VmCommand::Evict })?;
        let vm = self.wait_for_vm(vm_name, |vm| !vm.is_command_pending)?;
        ensure!(vm.usage.statistics.evicted_bytes >= minimum_bytes, "too little was evicted: {vm:?}");
        Ok(vm)
    }
}

fn find_vm<'a>(status: &'a HostStatus, vm_name: &str) -> Option<&'a VmStatus> {
    status
        .domains
        .iter()
        .flat_map(|domain| &domain.vms)
        .find(|vm| vm.is_connected && vm.name.as_str() == vm_name)
}

/// A line-based conversation with a program, a guest's shell or QEMU's monitor.
pub struct LineChannel(BufReader<UnixStream>);

impl LineChannel {
    pub fn new(stream: UnixStream) -> Result<Self> {
        stream.set_read_timeout(Some(TIMEOUT))?;
        Ok(Self(BufReader::new(stream)))
    }

    /// Sends `request`, and returns what follows `marker` in the next line that contains it.
    pub fn exchange_lines(&mut self, request: &str, marker: &str) -> Result<String> {
        self.send_request(request)?;
        self.receive_answer(request, marker)
    }

    pub fn send_request(&self, request: &str) -> Result<()> {
        Ok(self.0.get_ref().write_all(format!("{request}\n").as_bytes())?)
    }

    pub fn has_answer(&self) -> Result<bool> {
        Ok(rustix::io::ioctl_fionread(self.0.get_ref())? > 0)
    }

    pub fn receive_answer(&mut self, request: &str, marker: &str) -> Result<String> {
        let mut skipped_lines = Vec::new();
        for line in (&mut self.0).lines() {
            let line = line.with_context(|| format!("no answer to {request:?} after {skipped_lines:?}"))?;
            match line.split_once(marker) {
                Some((_, answer)) => return Ok(answer.trim().to_owned()),
                None => skipped_lines.push(line),
            }
        }
        anyhow::bail!("the peer exited during {request:?} after {skipped_lines:?}")
    }
}
