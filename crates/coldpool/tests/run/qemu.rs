//! Drives a QEMU guest under `coldpool run`, through its second serial port and QEMU's monitor.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use coldpool_sim::{ChildProcess, wait_until};
use procfs::process::{Process, VmFlags};
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::pool::{LineChannel, Pool, TIMEOUT};

const BOOT_TIMEOUT: Duration = Duration::from_secs(1800);

/// Prints one checksum over the files of the small guest, which live in its RAM.
pub const SMALL_GUEST_QUERY: &str = "find /data -type f | sort | xargs cat | md5sum";

static SMALL_IMAGE_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
    let directory = env::var_os("COLDPOOL_TEST_GUEST").map(PathBuf::from);
    let directory = directory.unwrap_or(Path::new(env!("CARGO_TARGET_TMPDIR")).join("test-guest"));
    let script_path = Path::new("../../tools/build-test-guest");
    let get_change_time = |path: &Path| fs::metadata(path).and_then(|metadata| metadata.modified()).ok();
    if get_change_time(&directory.join("initrd.img")) < get_change_time(script_path) {
        let status = Command::new(script_path).arg(&directory).status().unwrap();
        assert!(status.success(), "tools/build-test-guest failed; it needs Debian's apt package lists");
    }
    directory
});

/// Returns the RSS of guest RAM and of its staging areas in the QEMU process `pid`.
pub fn measure_resident_bytes(pid: u32) -> Result<usize> {
    let maps = Process::new(pid.cast_signed())?.smaps()?;
    let maps = maps.iter().map(|map| &map.extension).filter(|map| map.vm_flags.contains(VmFlags::UM));
    Ok(maps.map(|map| map.map["Rss"]).sum::<u64>().try_into()?)
}

pub struct GuestSpec {
    pub name: String,
    pub image_directory: PathBuf,
    pub kernel_arguments: String,
    /// Further options of QEMU, separated by spaces.
    pub qemu_options: String,
}

impl GuestSpec {
    pub fn new_small(name: &str, seed: usize, qemu_options: &str) -> Self {
        Self {
            name: name.into(),
            image_directory: SMALL_IMAGE_DIRECTORY.clone(),
            kernel_arguments: format!("seed={seed}"),
            qemu_options: format!("-m 384M {qemu_options}"),
        }
    }
}

pub struct Guest {
    pub name: String,
    pub pid: u32,
    /// Ends QEMU even if it has daemonized.
    pidfd: OwnedFd,
    process: ChildProcess,
    shell: LineChannel,
    monitor: LineChannel,
    console_path: PathBuf,
}

impl Guest {
    pub fn boot(pool: &Pool, spec: &GuestSpec) -> Result<Self> {
        let guest = Self::spawn(pool, spec)?;
        guest.wait_for_workload()?;
        Ok(guest)
    }

    pub fn spawn(pool: &Pool, spec: &GuestSpec) -> Result<Self> {
        let prefix = pool.scratch_directory.path().join(&spec.name).display().to_string();
        let listeners =
            [UnixListener::bind(format!("{prefix}.shell"))?, UnixListener::bind(format!("{prefix}.qmp"))?];
        // A small translation cache: it is QEMU's own memory, which does not exist under KVM.
        let accelerator = env::var("COLDPOOL_TEST_ACCELERATOR").unwrap_or("tcg,tb-size=16".into());
        let options = format!(
            "qemu-system-x86_64 -machine q35 -accel {accelerator} -cpu max -display none -nic none -no-reboot \
             -serial file:{prefix}.console -serial unix:{prefix}.shell -qmp unix:{prefix}.qmp -pidfile {prefix}.pid {}",
            spec.qemu_options
        );
        let mut arguments = pool.build_run_arguments(&spec.name);
        arguments.extend(options.split_whitespace().map(Into::into));
        arguments.extend(["-kernel".into(), spec.image_directory.join("vmlinuz").into()]);
        arguments.extend(["-initrd".into(), spec.image_directory.join("initrd.img").into()]);
        arguments.extend([
            "-append".into(),
            format!("console=ttyS0 quiet no_timer_check panic=-1 {}", spec.kernel_arguments).into(),
        ]);
        let mut process = pool.launcher.spawn_process(arguments, Stdio::null())?;

        let [shell, monitor] = listeners.map(|listener| {
            listener.set_nonblocking(true)?;
            let mut stream = None;
            wait_until(TIMEOUT, "QEMU to connect", || {
                ensure!(process.poll_exit()?.is_none_or(|status| status.success()), "{}", process.read_log());
                stream = listener.accept().ok();
                Ok(stream.is_some())
            })?;
            LineChannel::new(stream.context("no connection")?.0)
        });
        let (shell, monitor) = (shell?, monitor?);
        let pid = fs::read_to_string(format!("{prefix}.pid"))?.trim().parse()?;
        let pidfd = pidfd_open(rustix::process::Pid::from_raw(pid).context("pid 0")?, PidfdFlags::empty())?;
        let console_path = format!("{prefix}.console").into();
        let name = spec.name.clone();
        let mut guest = Self { name, pid: pid.cast_unsigned(), pidfd, process, shell, monitor, console_path };
        guest.exchange_qmp(r#"{"execute":"qmp_capabilities"}"#)?;
        Ok(guest)
    }

    pub fn wait_for_workload(&self) -> Result<()> {
        wait_until(BOOT_TIMEOUT, "the guest's workload", || {
            let console = self.read_console()?;
            if fs::read_link(format!("/proc/{}/exe", self.pid)).is_err() {
                bail!("QEMU exited: {}{console}", self.process.read_log());
            }
            Ok(console.contains("WORKLOAD-DONE"))
        })
    }

    pub fn read_console(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(&self.console_path)?).into_owned())
    }

    pub fn start_migration(&mut self, pool: &Pool, destination: &mut Self) -> Result<()> {
        let address =
            format!("unix:{}/{}.migration", pool.scratch_directory.path().display(), destination.name);
        destination.run_monitor_command(&format!("migrate_incoming {address}"))?;
        self.run_monitor_command(&format!("migrate -d {address}")).map(drop)
    }

    /// Returns QEMU's standard error.
    pub fn read_log(&self) -> String {
        self.process.read_log()
    }

    /// Runs a command that prints one line in the guest's shell, and returns that line.
    pub fn run_command(&mut self, command: &str) -> Result<String> {
        // The quotes keep the terminal's echo of the command from matching the marker.
        let request = format!("output=$({command}); echo \"STATUS\"\"=$? $output\"");
        let answer =
            self.shell.exchange_lines(&request, "STATUS=").with_context(|| self.process.read_log())?;
        Ok(answer.strip_prefix('0').with_context(|| format!("{command:?} failed: {answer}"))?.trim().into())
    }

    /// Runs a command of QEMU's human monitor, and returns its output.
    pub fn run_monitor_command(&mut self, command: &str) -> Result<String> {
        let request =
            serde_json::json!({"execute": "human-monitor-command", "arguments": {"command-line": command}});
        self.exchange_qmp(&request.to_string())
    }

    pub fn wait_for_monitor_output(&mut self, command: &str, expected_text: &str) -> Result<()> {
        let mut output = String::new();
        let result = wait_until(TIMEOUT, expected_text, || {
            output = self.run_monitor_command(command)?;
            Ok(output.contains(expected_text))
        });
        result.context(output)
    }

    fn exchange_qmp(&mut self, request: &str) -> Result<String> {
        self.monitor.exchange_lines(request, r#"{"return":"#).with_context(|| self.process.read_log())
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        let _ = pidfd_send_signal(&self.pidfd, Signal::KILL);
    }
}
