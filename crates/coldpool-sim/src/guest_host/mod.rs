//! A host of stand-in VMs with real pages, for benchmarks that measure any release through its public interfaces.

mod c_api;
mod checked_memory;
mod page_source;
pub mod replay;
pub mod usage;
pub mod vm;

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use coldpool_sim::{Launcher, PAGE_SIZE, ServiceProcess, ServiceSpec, VmChannel};
use procfs::process::all_processes;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use rustix::process::{Signal, getpid, set_child_subreaper};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::page_source::PageSource;
use self::vm::{Attachment, VmCommand, VmSpec};
use crate::bench::run_program;

/// Only turns a hang into an error.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(1800);
const MAX_CONCURRENT_EVICTIONS: usize = 16;
const MAX_VM_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Interface {
    /// coldpool run
    Run,
    /// libcoldpool.so
    C,
}

#[derive(clap::Args)]
pub struct HostArguments {
    /// Has the coldpool and libcoldpool.so to measure, of any release [default: this program's directory]
    #[arg(long, value_name = "DIR")]
    binary_dir: Option<PathBuf>,
    /// Packed non-zero pages of real guests: the pages.bin that tools/full-host/run leaves in a corpus
    /// [default: synthetic pages]
    #[arg(long = "pages", value_name = "FILE")]
    pub pages_path: Option<PathBuf>,
    /// A further argument of `coldpool serve`, such as --serve-argument=--max-stall=2%; may be repeated
    #[arg(long = "serve-argument", value_name = "ARGUMENT")]
    serve_arguments: Vec<String>,
    #[arg(long, value_name = "DIR", default_value = crate::bench::DEFAULT_RESULT_DIRECTORY)]
    pub output_dir: PathBuf,
}

impl HostArguments {
    fn find_binary(&self, name: &str) -> Result<PathBuf> {
        let sibling_path = env::current_exe()?.with_file_name(name);
        let path = self.binary_dir.as_ref().map_or(sibling_path, |directory| directory.join(name));
        fs::canonicalize(&path).with_context(|| format!("cannot find {}; run `cargo build`", path.display()))
    }

    pub fn start_pool(&self, interface: Interface, mut spec: ServiceSpec) -> Result<Pool> {
        // The exit helpers of `run` are orphans. This makes them children, so that they can be found.
        set_child_subreaper(Some(getpid()))?;
        let library_path =
            (interface == Interface::C).then(|| self.find_binary("libcoldpool.so")).transpose()?;
        spec.extra_arguments.extend_from_slice(&self.serve_arguments);
        let mut service = ServiceProcess::start(&Launcher::new(self.find_binary("coldpool")?), spec)?;
        service.wait_for_bases()?;
        Ok(Pool { service, library_path })
    }
}

/// VM sizes in pages, from text such as `16GiB,4x256MiB`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct VmSizes(pub Vec<u32>);

pub fn parse_vm_sizes(text: &str) -> Result<VmSizes> {
    let mut page_counts = Vec::new();
    for item in text.split(',').map(str::trim) {
        let (count, size) = item.split_once('x').unwrap_or(("1", item));
        let count: usize = count.parse().with_context(|| format!("{item:?} is not COUNTxSIZE or SIZE"))?;
        ensure!(
            (1..=MAX_VM_COUNT - page_counts.len()).contains(&count),
            "{item:?} needs a count above 0, and there can be {MAX_VM_COUNT} VMs at most"
        );
        page_counts.extend(std::iter::repeat_n(parse_page_count(size)?, count));
    }
    Ok(VmSizes(page_counts))
}

pub fn parse_page_count(text: &str) -> Result<u32> {
    let size = parse_size::Config::new().with_binary().parse_size(text);
    let bytes = size.with_context(|| format!("{text:?} is not a size such as 64MiB"))?;
    ensure!(
        (2 << 20..=1 << 40).contains(&bytes) && bytes.is_multiple_of(PAGE_SIZE as u64),
        "{text:?} must be a multiple of 4KiB from 2MiB to 1TiB"
    );
    Ok(u32::try_from(bytes / PAGE_SIZE as u64)?)
}

pub fn parse_share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    ensure!((0.0..=1.0).contains(&share), "{text} is not between 0 and 1");
    Ok(share)
}

pub fn compute_size_bytes(page_count: u32) -> usize {
    page_count as usize * PAGE_SIZE
}

/// A service, and the interface through which VMs use it.
pub struct Pool {
    pub service: ServiceProcess,
    /// `None` for `coldpool run`.
    library_path: Option<PathBuf>,
}

impl Pool {
    /// Runs `coldpool mode MODE`.
    pub fn set_eviction_mode(&self, mode: &str) -> Result<()> {
        let (program, directory) =
            (self.service.launcher.program.as_os_str(), self.service.get_runtime_directory());
        run_program(&[program, "mode".as_ref(), mode.as_ref(), "--runtime-dir".as_ref(), directory.as_ref()])
            .map(drop)
    }

    /// Evicts all memory of `vms`, through `coldpool evict` or the C API.
    pub fn evict_vms(&self, vms: &mut Vms) -> Result<()> {
        if self.library_path.is_some() {
            return vms.execute::<()>(&VmCommand::Evict).map(drop);
        }
        let (program, directory) =
            (self.service.launcher.program.as_os_str(), self.service.get_runtime_directory());
        let evict_vm = |pid: u32| {
            let selector = OsString::from(format!("pid:{pid}"));
            run_program(&[program, "evict".as_ref(), "--runtime-dir".as_ref(), directory.as_ref(), &selector])
                .map(drop)
        };
        let threads =
            ThreadPoolBuilder::new().num_threads(vms.0.len().min(MAX_CONCURRENT_EVICTIONS)).build()?;
        threads.install(|| vms.get_pids().into_par_iter().try_for_each(evict_vm))
    }
}

#[derive(Default)]
pub struct Vms(pub Vec<VmChannel>);

impl Vms {
    /// Starts VMs with untouched memory, which is plain without a `pool`. A zero `idle_threshold` is none.
    pub fn start(specs: &[VmSpec], pool: Option<&Pool>, idle_threshold: Duration) -> Result<Self> {
        let channels = specs.iter().map(|spec| spawn_vm(spec, pool, idle_threshold));
        let mut vms = Self(channels.collect::<Result<_>>()?);
        vms.receive_replies::<()>()?;
        Ok(vms)
    }

    pub fn get_pids(&self) -> Vec<u32> {
        self.0.iter().map(|vm| vm.get_pid()).collect()
    }

    /// Fails if a VM has exited.
    pub fn check_exits(&mut self) -> Result<()> {
        for vm in &mut self.0 {
            if let Some(status) = vm.poll_exit()? {
                bail!("VM {} exited ({status}): {}", vm.get_name(), vm.read_log());
            }
        }
        Ok(())
    }

    pub fn send_commands(&mut self, create_command: impl Fn(usize) -> VmCommand) -> Result<()> {
        self.0.iter_mut().enumerate().try_for_each(|(index, vm)| vm.send_message(&create_command(index)))
    }

    pub fn receive_replies<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        self.0.iter_mut().map(|vm| vm.receive_reply(REPLY_TIMEOUT)).collect()
    }

    /// Runs `command` in all VMs at once.
    pub fn execute<T: DeserializeOwned>(&mut self, command: &VmCommand) -> Result<Vec<T>> {
        self.send_commands(|_| command.clone())?;
        self.receive_replies()
    }
}

impl Drop for Vms {
    /// Signals all VMs before any is waited for, so that they free their memory in parallel.
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|vm| drop(vm.send_signal(Signal::KILL)));
    }
}

/// The caller receives the first reply, which says that the VM is ready.
pub fn spawn_vm(spec: &VmSpec, pool: Option<&Pool>, idle_threshold: Duration) -> Result<VmChannel> {
    let mut launcher = Launcher::new(env::current_exe()?);
    let attachment = match pool {
        None => Attachment::Plain,
        Some(Pool { service, library_path: Some(library_path) }) => Attachment::Library {
            library_path: library_path.clone(),
            socket_path: service.get_socket_path("default"),
            idle_threshold,
        },
        Some(Pool { service, library_path: None }) => {
            let (socket_path, threshold) = (service.get_socket_path("default"), idle_threshold.as_millis());
            launcher.wrapper = vec![service.launcher.program.clone().into(), "run".into(), "--socket".into()];
            launcher.wrapper.push(socket_path.into());
            let options =
                [format!("--name={}", spec.name), format!("--idle-threshold={threshold}ms"), "--".into()];
            launcher.wrapper.extend(options.map(OsString::from));
            Attachment::Advice
        }
    };
    VmChannel::spawn(&launcher, ["benchmark-vm"], &spec.name, &(spec, attachment))
}

/// Returns the living children of this process: the service, the VMs and their exit helpers.
pub fn list_child_pids() -> Result<Vec<u32>> {
    let states = all_processes()?.flatten().flat_map(|process| process.stat());
    let children = states.filter(|stat| stat.ppid == getpid().as_raw_pid() && stat.state != 'Z');
    Ok(children.map(|stat| stat.pid.cast_unsigned()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_take_counts_and_binary_units() {
        assert_eq!(parse_vm_sizes("1G, 2x64MiB").unwrap(), VmSizes(vec![262_144, 16_384, 16_384]));
        for text in ["", "64", "0x64MiB", "x64MiB", "2TiB", "2049KiB", "100001x2MiB"] {
            assert!(parse_vm_sizes(text).is_err(), "{text:?}");
        }
    }
}
