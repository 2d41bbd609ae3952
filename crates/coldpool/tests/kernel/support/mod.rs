//! What the tests share: process isolation, a VM inside the test process, and mock peers.

mod configured_host;
mod host;
mod isolation;
mod memory;
mod mock_client;
mod mock_service;
mod peer;
mod read_gate;
mod seccomp;
#[path = "../../../../coldpool-segment/tests/format/support.rs"]
#[expect(dead_code, reason = "the tests of the format use the rest")]
mod segment;
mod vm;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

pub use anyhow::Result;
use coldpool_linux::mapping::Mapping;
use coldpool_operator::{DomainStatus, HostStatus};
use coldpool_service::{Config, Service, ServiceHandle};
pub use coldpool_sim::PAGE_SIZE;
pub use coldpool_sim::loop_disk::*;
use coldpool_sim::{Launcher, ServiceProcess, ServiceSpec};
pub use configured_host::*;
pub use host::*;
pub use isolation::*;
pub use memory::*;
pub use mock_client::*;
pub use mock_service::*;
pub use peer::*;
pub use read_gate::*;
pub use seccomp::*;
use tempfile::TempDir;
pub use vm::*;

/// Turns a hang into a failure. No passing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const MIB: usize = 1 << 20;
pub const DOMAIN: &str = "first";
pub const OTHER_DOMAIN: &str = "second";

pub fn create_launcher() -> Launcher {
    Launcher::new(env!("CARGO_BIN_EXE_coldpool"))
}

pub fn start_service() -> Result<ServiceProcess> {
    ServiceProcess::start(&create_launcher(), ServiceSpec::new(1024 * MIB, &[DOMAIN, OTHER_DOMAIN]))
}

/// Runs `body` while each of `steps` repeats in a thread of its own. An error in any of them fails the call.
pub fn run_with_background_loops<T>(
    steps: &[&(dyn Fn() -> Result<()> + Sync)],
    body: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        for step in steps {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    // In an isolated test, the panic ends the process even if `body` waits for this thread.
                    step().unwrap();
                    thread::yield_now();
                }
            });
        }
        let result = body();
        is_finished.store(true, Ordering::Relaxed);
        result
    })
}

/// Runs a service inside this process, for settings that the command line does not have.
pub fn spawn_service_thread(config: Config) -> Result<ServiceHandle> {
    let service = Service::start(config)?;
    let handle = service.get_handle();
    thread::spawn(|| service.run().unwrap());
    Ok(handle)
}

pub fn get_domain_status<'a>(status: &'a HostStatus, name: &str) -> &'a DomainStatus {
    status.domains.iter().find(|domain| domain.name.as_str() == name && !domain.is_removed).unwrap()
}

pub fn start_spilling_service(budget_bytes: usize) -> Result<(ServiceProcess, TempDir)> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let spec = ServiceSpec {
        spill_directory: Some(directory.path().into()),
        ..ServiceSpec::new(budget_bytes, &[DOMAIN, OTHER_DOMAIN])
    };
    Ok((ServiceProcess::start(&create_launcher(), spec)?, directory))
}

/// The size of its address space bounds what a process can claim.
pub fn map_address_space() -> Result<Mapping> {
    Ok(Mapping::new(4096 * MIB)?)
}

/// Whether `tools/check-debian-kernel` runs the test. Its faults are too slow for some assertions.
pub fn is_emulated_host() -> bool {
    std::env::var_os("COLDPOOL_TEST_EMULATED_HOST").is_some()
}
