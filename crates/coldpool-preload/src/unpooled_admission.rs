//! Gets RAM for guest memory that cannot be pooled, or that is about to leave the pool, before the guest takes it.

use std::ops::Range;
use std::slice;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use coldpool_client::Error;
use coldpool_protocol::UnpooledRequest;
use rustix::io::Errno;

use crate::advised_ranges::{AdvisedRange, State, are_overlapping};
use crate::attachment::Attachment;
use crate::confinement::run_on_delegate;
use crate::launch_options::allows_unpooled;
use crate::print_warning;
use crate::process_state::{inspect_attachment, receive_while_reporting, update_without_registration};
use crate::startup::{SILENCE_TIMEOUT, has_started, measure_silence};

/// The unpoolable memory of a starting VM at its last request, and at its last admission.
static REQUESTED_BYTES: AtomicUsize = AtomicUsize::new(0);
static ADMITTED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Sums the memory that no registration will pool, counting all unpooled memory within `ranges` as such.
fn sum_unpoolable_bytes(attachment: &Attachment, ranges: &[Range<usize>]) -> usize {
    let is_unpoolable = |range: &&AdvisedRange| match range.state {
        State::Pooled | State::Registering(_) => false,
        State::Unsupported { .. } | State::Yielded { .. } => true,
        State::Pending { .. } if attachment.start_failure.is_some() => true,
        State::Pending { .. } | State::OptedOut => {
            let restricted_ranges = attachment.restrictions.iter().map(|other| &other.addresses);
            restricted_ranges.chain(ranges).any(|other| are_overlapping(other, &range.addresses))
        }
    };
    attachment.ranges.0.iter().filter(is_unpoolable).map(|range| range.addresses.len()).sum()
}

/// A request to the service.
pub struct PendingAdmission {
    bytes: usize,
    verdict: Receiver<Result<(), Error>>,
}

impl PendingAdmission {
    fn send(attachment: &mut Attachment, request: UnpooledRequest) -> Option<Self> {
        let verdict = match &mut attachment.start_failure {
            Some(failure) => failure.request_admission(request),
            None => attachment.get_client()?.request_unpooled_admission(request).ok()?,
        };
        Some(Self { bytes: request.bytes, verdict })
    }

    /// Asks for the unpoolable memory of a starting VM, unless that has not grown.
    pub fn send_at_start(addresses: &Range<usize>) -> Option<Self> {
        update_without_registration(|attachment| {
            let bytes = sum_unpoolable_bytes(attachment, slice::from_ref(addresses));
            let has_grown = REQUESTED_BYTES.swap(bytes, Ordering::Relaxed) < bytes;
            has_grown.then(|| Self::send(attachment, UnpooledRequest { bytes, is_temporary: false }))?
        })
    }

    /// Returns all the bytes that the starting VM has been refused. `Disconnected` means that it may continue.
    pub fn receive_refused_bytes(&self, timeout: Duration) -> Result<usize, RecvTimeoutError> {
        match receive_while_reporting(&self.verdict, timeout)? {
            Ok(()) => ADMITTED_BYTES.store(self.bytes, Ordering::Relaxed),
            Err(error) if error.is_out_of_capacity() => {
                print_warning(format_args!(
                    "{} bytes that cannot be pooled are not admitted: {error}",
                    self.bytes
                ));
                return Ok(self.bytes.saturating_sub(ADMITTED_BYTES.load(Ordering::Relaxed)));
            }
            Err(_) => {}
        }
        Err(RecvTimeoutError::Disconnected)
    }
}

/// Sums the parts of `ranges` that are with the client.
fn sum_pooled_bytes(attachment: &Attachment, ranges: &[Range<usize>]) -> usize {
    let sum_within = |addresses: &Range<usize>| -> usize {
        let ranges =
            attachment.ranges.iterate_overlapping(addresses).filter(|range| range.state.is_with_client());
        ranges
            .map(|range| range.addresses.end.min(addresses.end) - range.addresses.start.max(addresses.start))
            .sum()
    };
    ranges.iter().map(sum_within).sum()
}

/// Keeps the allowance for the pooled parts of `ranges` until `deadline`, in place of any earlier such ranges.
/// Returns the size of those parts.
pub fn expect_release(ranges: &[Range<usize>], deadline: Option<Instant>) -> usize {
    inspect_attachment(|attachment| {
        let bytes = sum_pooled_bytes(attachment, ranges);
        let _ = attachment.get_client().map(|client| client.expect_release(bytes, deadline));
        bytes
    })
}

/// Waits until there is RAM for the expected release and for the unpooled parts of `ranges`. Returns their admitted size,
/// or `None` if the service is down or hung. With `--allow-unpooled`, a refusal counts as that too.
fn await_admission(ranges: &[Range<usize>], is_temporary: bool) -> Result<Option<usize>, Error> {
    let start = Instant::now();
    let admission = update_without_registration(|attachment| {
        let bytes = sum_unpoolable_bytes(attachment, ranges);
        PendingAdmission::send(attachment, UnpooledRequest { bytes, is_temporary })
    });
    let Some(PendingAdmission { verdict, bytes }) = admission else { return Ok(None) };
    while let Some(timeout) = SILENCE_TIMEOUT.checked_sub(measure_silence(start)) {
        match receive_while_reporting(&verdict, timeout) {
            Err(RecvTimeoutError::Timeout) => {}
            Ok(Ok(())) => return Ok(Some(bytes)),
            Ok(Err(error)) if error.is_out_of_capacity() && !allows_unpooled() => return Err(error),
            _ => break,
        }
    }
    Ok(None)
}

/// Gets RAM for `addresses`, which another userfaultfd will have. It succeeds without that RAM in an outage.
pub fn await_temporary_admission(addresses: &Range<usize>) -> Result<(), Errno> {
    run_on_delegate(|| {
        await_admission(slice::from_ref(addresses), true).map(drop).map_err(|error| {
            print_warning(format_args!("no RAM for the memory of another userfaultfd: {error}"));
            Errno::NOMEM
        })
    })
}

/// Gets RAM for `ranges`, which leave the pool for good. With `has_allowance`, the VM was just granted that RAM, so it
/// may take it back from others. In an outage, the pooled memory of a running VM must fit its allowance.
pub fn await_permanent_admission(ranges: &[Range<usize>], has_allowance: bool) -> Result<(), Error> {
    let lacks_allowance = |attachment: &Attachment| {
        sum_pooled_bytes(attachment, ranges) > 0
            && attachment.get_client().is_some_and(|client| !client.can_release_regions())
    };
    match await_admission(ranges, has_allowance)? {
        Some(bytes) => ADMITTED_BYTES.store(bytes, Ordering::Relaxed),
        None if has_started() && !allows_unpooled() && inspect_attachment(lacks_allowance) => {
            return Err(Error::NotConnected);
        }
        None => {}
    }
    Ok(())
}
