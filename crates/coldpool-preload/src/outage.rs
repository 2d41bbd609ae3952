//! Makes a call that lacks memory wait for a service that is down, instead of failing.

use std::time::Duration;

use coldpool_client::{Client, Error};
use rustix::io::Errno;

use crate::attachment::Shortage;
use crate::confinement::{run_on_delegate, sleep_on_futex};
use crate::print_warning;
use crate::startup::is_qemu;

/// The result of a release with [`Shortage::Retry`] that must be repeated. No system call returns it.
pub const OUTAGE_ERRNO: Errno = Errno::RESTART;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Whether a release that has failed with `error` must be repeated. QEMU never waits: it makes such calls under a
/// lock that its vCPUs need.
pub fn should_retry(client: &Client, error: &Error) -> bool {
    matches!(error, Error::OutOfMemory(_)) && !is_qemu() && client.is_in_outage()
}

/// Repeats `call` until it succeeds, or fails although the service runs. The caller holds no lock, so other threads and
/// signal handlers run meanwhile.
pub fn retry_during_outage<T>(mut call: impl FnMut(Shortage) -> Result<T, Errno>) -> Result<T, Errno> {
    let mut has_printed_warning = false;
    loop {
        match call(Shortage::Retry) {
            Err(OUTAGE_ERRNO) => {}
            result => return result,
        }
        if !std::mem::replace(&mut has_printed_warning, true) {
            run_on_delegate(|| {
                print_warning("a call needs memory beyond the allowance, and waits for the service")
            });
        }
        sleep_on_futex(RETRY_INTERVAL);
    }
}
