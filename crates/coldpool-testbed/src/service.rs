//! A `coldpool serve` process in a temporary runtime directory.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use coldpool_operator::{BaseState, HostStatus, OperatorRequest};
use coldpool_protocol::paths::get_domain_socket_path;
use procfs::{Current, Meminfo};
use tempfile::TempDir;

use crate::host_memory::convert_size;
use crate::{ChildProcess, Launcher, wait_until};

const START_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct ServiceSpec {
    pub budget_bytes: usize,
    pub domains: Vec<String>,
    pub spill_directory: Option<PathBuf>,
    /// Further arguments of `coldpool serve`.
    pub extra_arguments: Vec<String>,
    /// A configuration file without `runtime_dir`. It replaces the other fields.
    pub config_text: Option<String>,
}

impl ServiceSpec {
    /// Lowers `budget_bytes` to the host's RAM, because the service refuses more.
    pub fn new(budget_bytes: usize, domains: &[impl AsRef<str>]) -> Self {
        let host_bytes = Meminfo::current().expect("/proc/meminfo is readable").mem_total;
        let budget_bytes = budget_bytes.min(convert_size(host_bytes));
        let domains = domains.iter().map(|domain| domain.as_ref().to_owned()).collect();
        Self { budget_bytes, domains, spill_directory: None, extra_arguments: Vec::new(), config_text: None }
    }

    pub fn from_config(text: &str) -> Self {
        Self { config_text: Some(text.to_owned()), ..Self::new(0, &[""; 0]) }
    }

    pub fn add_bases(&mut self, paths: &[PathBuf]) {
        self.extra_arguments.extend(paths.iter().map(|path| format!("--base={}", path.display())));
    }

    /// Also writes the configuration file, if there is one.
    fn build_arguments(&self, runtime_directory: &Path) -> Result<Vec<OsString>> {
        if let Some(text) = &self.config_text {
            let path = runtime_directory.join("coldpool.toml");
            std::fs::write(&path, format!("runtime_dir = {runtime_directory:?}\n{text}"))?;
            return Ok(vec!["serve".into(), "--config".into(), path.into()]);
        }
        let mut arguments = vec!["serve".into(), "--runtime-dir".into(), runtime_directory.into()];
        arguments.push(format!("--budget={}B", self.budget_bytes).into());
        arguments.extend(self.domains.iter().map(|domain| format!("--domain={domain}").into()));
        if let Some(directory) = &self.spill_directory {
            arguments.extend(["--spill-dir".into(), directory.into()]);
        }
        arguments.extend(self.extra_arguments.iter().map(OsString::from));
        Ok(arguments)
    }
}

pub struct ServiceProcess {
    /// Takes effect at the next restart, as does `spec`.
    pub launcher: Launcher,
    pub spec: ServiceSpec,
    // Declared before the directory, so that it is killed before the directory is removed.
    process: ChildProcess,
    is_killed: bool,
    runtime_directory: TempDir,
}

impl ServiceProcess {
    /// Names the directory that holds runtime directories, so that a parent can remove those of a killed child.
    pub const RUNTIME_PARENT_VARIABLE: &str = "COLDPOOL_SIM_RUNTIME_PARENT";

    pub fn create_runtime_directory() -> std::io::Result<TempDir> {
        let parent = std::env::var_os(Self::RUNTIME_PARENT_VARIABLE).unwrap_or("/dev/shm".into());
        tempfile::Builder::new().prefix("coldpool-").tempdir_in(parent)
    }

    /// Returns once the service answers.
    pub fn start(launcher: &Launcher, spec: ServiceSpec) -> Result<Self> {
        let runtime_directory = Self::create_runtime_directory()?;
        let process =
            launcher.spawn_process(spec.build_arguments(runtime_directory.path())?, Stdio::null())?;
        let mut service =
            Self { launcher: launcher.clone(), spec, process, is_killed: false, runtime_directory };
        service.wait_for_status(START_TIMEOUT, |_| true)?;
        Ok(service)
    }

    /// Kills the service if it runs, starts it again, and returns once it answers.
    pub fn restart(&mut self) -> Result<()> {
        self.restart_without_waiting()?;
        self.wait_for_status(START_TIMEOUT, |_| true).map(drop)
    }

    pub fn restart_without_waiting(&mut self) -> Result<()> {
        self.kill();
        let arguments = self.spec.build_arguments(self.get_runtime_directory())?;
        self.process = self.launcher.spawn_process(arguments, Stdio::null())?;
        self.is_killed = false;
        Ok(())
    }

    /// Sends `SIGKILL` and waits until the service is gone.
    pub fn kill(&mut self) {
        self.process.kill();
        self.is_killed = true;
    }

    /// Rewrites the configuration file and sends `SIGHUP`. The reload completes later.
    pub fn reload_config(&mut self, text: &str) -> Result<()> {
        self.write_config(text)?;
        Ok(self.process.send_signal(rustix::process::Signal::HUP)?)
    }

    /// Replaces the configuration file, which the service reads at its next reload or start.
    pub fn write_config(&mut self, text: &str) -> Result<()> {
        self.spec = ServiceSpec::from_config(text);
        self.spec.build_arguments(self.get_runtime_directory())?;
        Ok(())
    }

    pub fn pause(&mut self) -> Result<()> {
        self.process.pause()
    }

    pub fn resume(&mut self) -> Result<()> {
        Ok(self.process.resume()?)
    }

    /// Returns `None` between [`Self::kill`] and the next restart.
    pub fn get_pid(&self) -> Option<u32> {
        (!self.is_killed).then(|| self.process.get_pid())
    }

    /// Returns the most recently started process.
    pub fn get_process(&mut self) -> &mut ChildProcess {
        &mut self.process
    }

    pub fn read_log(&self) -> String {
        self.process.read_log()
    }

    pub fn get_runtime_directory(&self) -> &Path {
        self.runtime_directory.path()
    }

    pub fn get_socket_path(&self, domain: &str) -> PathBuf {
        get_domain_socket_path(
            self.get_runtime_directory(),
            &domain.parse().expect("the domain name is valid"),
        )
    }

    pub fn send_request(&self, request: &OperatorRequest) -> Result<HostStatus> {
        Ok(coldpool_operator::send_request(self.get_runtime_directory(), request)?)
    }

    pub fn get_status(&self) -> Result<HostStatus> {
        self.send_request(&OperatorRequest::GetStatus)
    }

    /// Returns the first status that satisfies `is_expected`. Fails at once if the service exits.
    pub fn wait_for_status(
        &mut self,
        timeout: Duration,
        mut is_expected: impl FnMut(&HostStatus) -> bool,
    ) -> Result<HostStatus> {
        let mut last_status = Err(anyhow!("no request was sent"));
        let result = wait_until(timeout, "the expected service status", || {
            if let Some(exit_status) = self.process.poll_exit()? {
                bail!("the service exited ({exit_status}): {}", self.read_log());
            }
            last_status = self.get_status();
            Ok(last_status.as_ref().is_ok_and(&mut is_expected))
        });
        if let Err(error) = result {
            let summary = last_status.map(|status| HostStatus { domains: Vec::new(), ..status });
            bail!("{error}; last status: {summary:?}");
        }
        last_status
    }

    /// Waits until no base is loading, and fails if one was skipped.
    pub fn wait_for_bases(&mut self) -> Result<()> {
        let status = self.wait_for_status(START_TIMEOUT, |status| {
            status.bases.iter().all(|base| base.state != BaseState::Loading)
        })?;
        match status.bases.into_iter().find_map(|base| base.path.zip(base.error)) {
            Some((path, error)) => bail!("{path}: {error}"),
            None => Ok(()),
        }
    }

    /// Waits until `client_count` clients have reconnected and their segments are indexed.
    pub fn wait_for_recovery(&mut self, client_count: usize, timeout: Duration) -> Result<HostStatus> {
        self.wait_for_status(timeout, |status| {
            status.usage.client_count == client_count && !status.is_recovering
        })
    }

    /// Collects garbage, recompresses every segment, and waits for both.
    pub fn compact(&mut self, timeout: Duration) -> Result<HostStatus> {
        self.send_request(&OperatorRequest::Compact)?;
        self.wait_for_status(timeout, |status| {
            status.compaction.requested_bytes == 0 && status.compaction.active_round_count == 0
        })
    }
}
