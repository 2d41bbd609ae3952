//! Follows an operation that the service carries out in the background.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use coldpool_operator::HostStatus;

use crate::progress::start_progress_bar;
use crate::service_address::ServiceAddress;
use crate::units::parse_duration;
use crate::vm_process::is_selection_awaited;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest recovery of a service.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct OperationOptions {
    #[command(flatten)]
    pub service: ServiceAddress,
    /// Stop waiting after this long and exit with status 1; the operation itself continues
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
    timeout: Duration,
}

impl OperationOptions {
    /// Returns the status once the VM that `selector` names has had the time to reconnect to a restarted service.
    pub fn wait_for_reconnection(&self, selector: &str) -> anyhow::Result<HostStatus> {
        self.wait_while(RECONNECTION_TIMEOUT, |status| is_selection_awaited(status, selector))
    }

    /// Returns the first status that is not `is_transient`, or the last one within `timeout`.
    pub fn wait_while(
        &self,
        timeout: Duration,
        is_transient: impl Fn(&HostStatus) -> bool,
    ) -> anyhow::Result<HostStatus> {
        let deadline = Instant::now() + self.timeout.min(timeout);
        loop {
            let status = self.service.get_status()?;
            if !is_transient(&status) || Instant::now() >= deadline {
                return Ok(status);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Polls from `status` on until `get_remaining_bytes` returns `None`, and returns the last status.
    pub fn wait_for_completion(
        &self,
        label: &str,
        mut status: HostStatus,
        get_remaining_bytes: impl Fn(&HostStatus) -> anyhow::Result<Option<usize>>,
    ) -> anyhow::Result<HostStatus> {
        let start_time = Instant::now();
        let total_bytes = get_remaining_bytes(&status)?.unwrap_or(0);
        let bar = start_progress_bar(label, total_bytes);
        while let Some(remaining_bytes) = get_remaining_bytes(&status)? {
            bar.set_position(total_bytes.saturating_sub(remaining_bytes) as u64);
            ensure!(
                start_time.elapsed() < self.timeout,
                "still {label} after the timeout of {}; check for a paused VM",
                humantime::format_duration(self.timeout)
            );
            thread::sleep(POLL_INTERVAL);
            status = self.service.get_status()?;
        }
        Ok(status)
    }
}
