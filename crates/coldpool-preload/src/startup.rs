//! Holds up a starting VM until the service has admitted all of its RAM, and ends one that does not fit.
//!
//! No call says which advice is the last before the guest runs. But a guest that has run has left data in its RAM.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use coldpool_linux::pagemap::Pagemap;
use coldpool_protocol::launch;

use crate::advised_ranges::{AdvisedRange, State};
use crate::attachment::Attachment;
use crate::launch_options::get_launch_options;
use crate::print_warning;
use crate::process_state::inspect_attachment;

/// How long a starting VM waits for a service that sends nothing. The promised limit is 2 s.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1800);

static HAS_SEEN_ADVICE: AtomicBool = AtomicBool::new(false);
static HAS_STARTED: AtomicBool = AtomicBool::new(false);

/// From now on, no refusal ends the VM.
pub fn end_startup() {
    // Every vCPU calls this at each entry, so the cache line must stay shared.
    if !HAS_STARTED.load(Ordering::Relaxed) {
        HAS_STARTED.store(true, Ordering::Relaxed);
    }
}

/// Waits for the registrations of an advice that began at `start`: until `timeout`, or in a starting VM for as long
/// as the service is alive. `refusals` reports a lack of capacity, and is disconnected once nothing is due.
pub fn await_admission(refusals: &Receiver<()>, start: Instant, timeout: Duration) {
    let is_first = !HAS_SEEN_ADVICE.swap(true, Ordering::Relaxed);
    let mut result = refusals.recv_timeout(timeout.saturating_sub(start.elapsed()));
    while result != Err(RecvTimeoutError::Disconnected) && !HAS_STARTED.load(Ordering::Relaxed) {
        if !is_first && inspect_attachment(has_guest_data) {
            return end_startup();
        }
        if result.is_ok() {
            return handle_refusal();
        }
        let silence_start =
            inspect_attachment(|attachment| Some(attachment.get_client()?.get_silence_start()));
        let silence = silence_start.unwrap_or(start).max(start).elapsed();
        result = refusals.recv_timeout(SILENCE_TIMEOUT.saturating_sub(silence));
        if silence >= SILENCE_TIMEOUT && result == Err(RecvTimeoutError::Timeout) {
            print_warning(format_args!(
                "the service did not answer within {SILENCE_TIMEOUT:?}; the VM joins the pool later"
            ));
            return end_startup();
        }
    }
}

fn handle_refusal() {
    if get_launch_options().is_some_and(|options| !options.allows_unpooled) {
        print_warning(
            "the VM does not fit and cannot start; with --allow-unpooled it would run outside the pool",
        );
        // SAFETY: the call ends the process. Exit handlers would run in the middle of the program's own call.
        unsafe { libc::_exit(launch::OUT_OF_CAPACITY_EXIT_STATUS) }
    }
}

/// Whether an advised page may hold anything but zeros, which is all that preallocation leaves.
fn has_guest_data(attachment: &Attachment) -> bool {
    let mut ranges: Vec<_> = attachment.ranges.0.iter().collect();
    // The firmware is small, and ends the search at once.
    ranges.sort_by_key(|range| range.addresses.len());
    ranges.into_iter().any(|AdvisedRange { addresses, state }| match (state, attachment.get_client()) {
        (State::Pooled, Some(client)) => client
            .iterate_data_pages(addresses.clone())
            .flat_map(|run| run.step_by(size_of::<u64>()))
            // SAFETY: a pooled range is readable, and its mapping changes only under the lock that the caller holds.
            .any(|address| unsafe { (address as *const u64).read_volatile() } != 0),
        _ => {
            let mut is_written = false;
            let scan = Pagemap::open().and_then(|pagemap| {
                pagemap.visit_populated_pages(addresses.clone(), |run| is_written |= !run.is_zero_page)
            });
            is_written || scan.is_err()
        }
    })
}
