//! Polling of other processes.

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

/// Runs `operation`, and also returns the largest value that `take_sample` gave meanwhile.
pub fn measure_peak<T>(
    take_sample: impl Fn() -> Result<usize> + Sync,
    operation: impl FnOnce() -> Result<T>,
) -> Result<(T, usize)> {
    let (stop_sender, stop_receiver) = crossbeam_channel::bounded::<()>(0);
    thread::scope(|scope| {
        let sampler = scope.spawn(|| {
            let mut peak = take_sample()?;
            while stop_receiver.recv_timeout(POLL_INTERVAL).is_err_and(|error| error.is_timeout()) {
                peak = peak.max(take_sample()?);
            }
            anyhow::Ok(peak.max(take_sample()?))
        });
        // The sender is also dropped if `operation` panics.
        let result = (operation(), { stop_sender }).0;
        Ok((result?, sampler.join().expect("sampling does not panic")?))
    })
}
