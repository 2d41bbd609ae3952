//! Gets RAM for the backends, takes them out of the pool, and makes them shared memory before a peer can see them.

use std::ffi::c_int;
use std::ops::Range;

use coldpool_linux::private_descriptors::reserve_standard_streams;
use rustix::io::Errno;

use super::backend::Backend;
use super::{
    BACKEND_FILTER, Backends, SHARING_REASON, find_placeholder, may_overlap_backend, new_memfd,
    update_backends,
};
use crate::advised_ranges::are_overlapping;
use crate::attachment::Shortage;
use crate::confinement::run_on_delegate;
use crate::process_state::update_attachment;
use crate::restriction::Restriction;
use crate::startup::end_refused_start;
use crate::unpooled_admission::{await_permanent_admission, expect_release};
use crate::{ALL_ADDRESSES, print_warning};

/// What a running VM does if the budget has no capacity for its backends. A starting one ends with exit status 75.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// The call fails with `ENOMEM`, and the memory stays pooled.
    Required,
    /// The memory exceeds the budget, because the program cannot survive a failure of the call.
    Overdrawn,
    /// The caller has released the memory, under its own rules.
    Skipped,
}

/// Makes `status` say why the shared memory at `addresses` is not pooled.
pub(super) fn record_sharing_reason(addresses: &Range<usize>, reason: &str) {
    let reason = format!("the RAM is shared memory, since {reason}");
    let restriction = Restriction { addresses: addresses.clone(), reason, descriptor: None };
    update_attachment(|attachment| attachment.restrict_released_range(restriction));
}

/// Shares all present and later backends, because a peer or a device can ask for any of them at any time.
pub fn share_for_device(reason: &str, admission: Admission) -> Result<(), Errno> {
    share_all_backends(reason, admission, None)
}

/// Precedes a call that lets anyone reach the content of the file of `descriptor`.
pub fn export_descriptor(descriptor: c_int, reason: &str, admission: Admission) -> Result<(), Errno> {
    new_memfd::record_export(Some(descriptor));
    export_placeholder(descriptor, reason, admission)
}

/// Like [`export_descriptor`], for a call that may be part of the creation of a backend.
pub fn export_placeholder(descriptor: c_int, reason: &str, admission: Admission) -> Result<(), Errno> {
    let Some(identity) = find_placeholder(descriptor) else { return Ok(()) };
    match update_backends(|backends| backends.list.iter().any(|backend| backend.placeholder == identity)) {
        Some(true) => share_all_backends(reason, admission, Some(descriptor)),
        _ => Ok(()),
    }
}

fn share_all_backends(reason: &str, admission: Admission, descriptor: Option<c_int>) -> Result<(), Errno> {
    new_memfd::record_export(None);
    if BACKEND_FILTER.is_empty() {
        run_on_delegate(|| SHARING_REASON.get_or_init(|| reason.into()));
        return Ok(());
    }
    let share = |backends: &mut Backends| {
        backends.share_selected(|_| true, reason, admission, descriptor)?;
        SHARING_REASON.get_or_init(|| reason.into());
        Ok(())
    };
    update_backends(share).unwrap_or(Ok(()))
}

/// Precedes a call after which the backends at `addresses` could no longer be moved.
pub fn share_range(addresses: &Range<usize>, reason: &str) -> Result<(), Errno> {
    share_range_with(addresses, reason, Admission::Required)
}

/// Like [`share_range`], for `addresses` that the caller has released.
pub fn share_released_range(addresses: &Range<usize>, reason: &str) -> Result<(), Errno> {
    match *addresses == ALL_ADDRESSES {
        true => share_for_device(reason, Admission::Skipped),
        false => share_range_with(addresses, reason, Admission::Skipped),
    }
}

fn share_range_with(addresses: &Range<usize>, reason: &str, admission: Admission) -> Result<(), Errno> {
    new_memfd::record_unmapping(addresses);
    let is_selected = |backend: &Backend| are_overlapping(&backend.addresses, addresses);
    let share = |backends: &mut Backends| backends.share_selected(is_selected, reason, admission, None);
    may_overlap_backend(addresses).then(|| update_backends(share)).flatten().unwrap_or(Ok(()))
}

/// Shares the backends that a child will inherit. It would otherwise get a copy, which goes stale.
pub fn share_for_fork(admission: Admission) -> Result<(), Errno> {
    new_memfd::record_export(None);
    let share = |backends: &mut Backends| {
        backends.share_selected(
            |backend| backend.flags.is_inherited(),
            "a child process maps it",
            admission,
            None,
        )
    };
    may_overlap_backend(&ALL_ADDRESSES).then(|| update_backends(share)).flatten().unwrap_or(Ok(()))
}

impl Backends {
    fn share_selected(
        &mut self,
        is_selected: impl Fn(&Backend) -> bool,
        reason: &str,
        admission: Admission,
        exported_descriptor: Option<c_int>,
    ) -> Result<(), Errno> {
        let Self { list, converter: Some(converter) } = self else { return Ok(()) };
        let mut selected: Vec<_> = list.iter_mut().filter(|backend| is_selected(backend)).collect();
        if selected.is_empty() {
            return Ok(());
        }
        let report_failure = |cause: &dyn std::fmt::Display| {
            print_warning(format_args!("cannot share the guest's RAM although {reason}: {cause}"));
            Errno::NOMEM
        };
        let _standard_streams = reserve_standard_streams();
        selected
            .iter_mut()
            .try_for_each(|backend| backend.create_file())
            .map_err(|error| report_failure(&error))?;
        let ranges: Vec<_> = selected.iter().map(|backend| backend.addresses.clone()).collect();
        let mut shared_ranges = Vec::new();
        let result = release_ranges(&ranges, reason, admission, || {
            selected.iter_mut().try_for_each(|backend| {
                // SAFETY: `release_ranges` keeps the backend out of the pool.
                let result = unsafe { backend.share_memory(converter, &ranges, exported_descriptor) };
                record_sharing_reason(&(backend.addresses.start..backend.get_private_range().start), reason);
                result
                    .map(|()| shared_ranges.push(backend.addresses.clone()))
                    .map_err(|error| report_failure(&error))
            })
        });
        list.retain(|backend| !shared_ranges.contains(&backend.addresses));
        result
    }
}

/// Calls `share` once `ranges` have left the pool and are charged at their full size.
fn release_ranges(
    ranges: &[Range<usize>],
    reason: &str,
    admission: Admission,
    share: impl FnOnce() -> Result<(), Errno>,
) -> Result<(), Errno> {
    let admit_ranges = |has_allowance| {
        if admission == Admission::Skipped {
            return Ok(());
        }
        let Err(error) = await_permanent_admission(ranges, has_allowance) else { return Ok(()) };
        print_warning(format_args!(
            "the guest's RAM cannot be pooled since {reason}, and is not admitted: {error}"
        ));
        end_refused_start();
        if admission == Admission::Required { Err(Errno::NOMEM) } else { Ok(()) }
    };
    // Pooled pages need an allowance for their restore, and then a charge.
    let is_pooled = admission != Admission::Skipped && expect_release(ranges, None) > 0;
    let mut result = if is_pooled { admit_ranges(false) } else { Ok(()) };
    let mut released_count = 0;
    while result.is_ok()
        && let Some(addresses) = ranges.get(released_count)
    {
        result = update_attachment(|attachment| attachment.begin_change(addresses, Shortage::Overdraw));
        released_count += usize::from(result.is_ok());
    }
    let result = result.and_then(|()| admit_ranges(is_pooled)).and_then(|()| share());
    update_attachment(|attachment| {
        ranges[..released_count].iter().for_each(|addresses| attachment.end_change(addresses))
    });
    if is_pooled {
        expect_release(&[], None);
    }
    result
}
