//! Polling for a condition in another process.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Polls `is_done` until it returns true. Fails with `description` after `timeout`.
pub fn wait_until(
    timeout: Duration,
    description: &str,
    mut is_done: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let start = Instant::now();
    while !is_done()? {
        ensure!(start.elapsed() < timeout, "timed out after {timeout:?} waiting for {description}");
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
