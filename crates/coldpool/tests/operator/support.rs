//! Runs the `coldpool` program and sets up a host for it to act on.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use coldpool_operator::{HostStatus, VmStatus};
use coldpool_sim::{
    ContentSource, Launcher, ServiceProcess, ServiceSpec, SyntheticContent, VmHandle, VmSpec,
};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_coldpool");
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const MIB: usize = 1 << 20;
pub const VM_BYTES: usize = 16 * MIB;

#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    /// Returns the standard output.
    #[track_caller]
    pub fn assert_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{}{}", self.stdout, self.stderr);
        self.stdout
    }

    /// Exit code 2 is a usage error; a panic or a signal does not pass.
    #[track_caller]
    pub fn assert_failure(&self, expected_text: &str) {
        let has_text = self.stderr.contains(expected_text) || self.stdout.contains(expected_text);
        assert!(matches!(self.exit_code, Some(1 | 2)) && has_text, "expected {expected_text:?} in {self:?}");
    }

    #[track_caller]
    pub fn parse_json(self) -> serde_json::Value {
        serde_json::from_str(&self.assert_success()).unwrap()
    }
}

pub fn run_command(command: &mut Command) -> Outcome {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    Outcome { exit_code: output.status.code(), stdout, stderr }
}

pub fn run_coldpool(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Outcome {
    run_command(Command::new(PROGRAM).args(arguments))
}

pub fn run_against(service: &ServiceProcess, arguments: &[&str]) -> Outcome {
    run_command(
        Command::new(PROGRAM).args(arguments).arg("--runtime-dir").arg(service.get_runtime_directory()),
    )
}

pub fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

pub fn get_packaging_path(relative_path: &str) -> PathBuf {
    get_repository_path("packaging").join(relative_path)
}

/// The package's configuration file, with `spill_directory` as its `spill_dir`.
pub fn read_packaged_config(spill_directory: &Path) -> String {
    let text = std::fs::read_to_string(get_packaging_path("coldpool.toml")).unwrap();
    text.replace("\"/var/lib/coldpool\"", &format!("{spill_directory:?}"))
}

/// The service has the domains `a` and `b`.
pub fn start_service(extra_arguments: &[&str]) -> Result<ServiceProcess> {
    let extra_arguments = extra_arguments.iter().map(ToString::to_string).collect();
    let spec = ServiceSpec { extra_arguments, ..ServiceSpec::new(1024 * MIB, &["a", "b"]) };
    ServiceProcess::start(&Launcher::new(PROGRAM), spec)
}

pub fn start_service_from_config(text: &str) -> Result<ServiceProcess> {
    ServiceProcess::start(&Launcher::new(PROGRAM), ServiceSpec::from_config(text))
}

/// Starts a service from the package's file, with each first text of `replacements` replaced by the second.
/// Also returns its spill directory.
pub fn start_packaged_service(replacements: &[(&str, &str)]) -> Result<(ServiceProcess, TempDir)> {
    let spill_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let mut text = read_packaged_config(spill_directory.path());
    for (old_text, new_text) in replacements {
        assert!(text.contains(old_text), "the packaged file lacks {old_text:?}");
        text = text.replace(old_text, new_text);
    }
    Ok((start_service_from_config(&text)?, spill_directory))
}

pub fn create_vm_spec(name: &str, size_bytes: usize) -> VmSpec {
    VmSpec::new(name, size_bytes, ContentSource::Synthetic(SyntheticContent::new(1)))
}

/// Returns a VM that is neither attached nor filled.
pub fn spawn_vm(name: &str, size_bytes: usize) -> Result<VmHandle> {
    VmHandle::spawn(&Launcher::new(PROGRAM), &create_vm_spec(name, size_bytes))
}

/// Returns an attached and filled VM. All such VMs have the same content.
pub fn start_vm(service: &ServiceProcess, domain: &str, name: &str) -> Result<VmHandle> {
    start_vm_with_spec(service, domain, &create_vm_spec(name, VM_BYTES))
}

/// Returns an attached VM of domain `a` that is filled from the first `size_bytes` of the file at `path`.
pub fn start_vm_from_file(service: &ServiceProcess, path: PathBuf, size_bytes: usize) -> Result<VmHandle> {
    let spec = VmSpec::new("vm", size_bytes, ContentSource::Dump { path, offset_bytes: 0 });
    start_vm_with_spec(service, "a", &spec)
}

pub fn start_vm_with_spec(service: &ServiceProcess, domain: &str, spec: &VmSpec) -> Result<VmHandle> {
    let mut vm = VmHandle::spawn(&Launcher::new(PROGRAM), spec)?;
    vm.attach(service.get_socket_path(domain))?;
    vm.fill()?;
    Ok(vm)
}

/// Evicts `vm` through the command, so that the service's status reflects it on return.
pub fn evict_vm(service: &ServiceProcess, vm: &VmHandle) {
    run_against(service, &["evict", &vm.get_pid().to_string()]).assert_success();
}

pub fn find_vm<'a>(status: &'a HostStatus, vm: &VmHandle) -> Option<&'a VmStatus> {
    status.domains.iter().flat_map(|domain| &domain.vms).find(|status| status.pid == vm.get_pid())
}
