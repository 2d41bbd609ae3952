//! Follows a memory backend from `memfd_create` to `MADV_MERGEABLE`, where its mapping becomes private memory.
//!
//! With `merge=off` that advice never comes. A memfd that the process has received is never replaced, since it can be
//! empty and still have a writer.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_uint};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use coldpool_client::MemoryConverter;
use coldpool_linux::private_descriptors::reserve_standard_streams;

use super::backend::{Backend, FileIdentity, MEMFD_NAME, MappingFlags, inspect_memfd};
use super::export::record_sharing_reason;
use super::{Backends, SHARING_REASON, update_backends};
use crate::advised_ranges::are_overlapping;
use crate::confinement::has_delegate;
use crate::launch_options::get_launch_options;
use crate::range_filter::ADVISED_FILTER;

/// The inode number of the memfd that may still be replaced, or 0. Any thread can export it.
static NEW_INODE_NUMBER: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static NEW_MEMFD: Cell<Option<NewMemfd>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct NewMemfd {
    descriptor: c_int,
    identity: FileIdentity,
    /// The start and the end of its one mapping.
    mapping: Option<(usize, usize)>,
    flags: MappingFlags,
}

/// Follows a `memfd_create` that has returned `descriptor`.
pub fn record_memfd(name: &CStr, flags: c_uint, descriptor: c_int) {
    if name == MEMFD_NAME
        && flags & (libc::MFD_HUGETLB | libc::MFD_CLOEXEC) == libc::MFD_CLOEXEC
        && get_launch_options().is_some()
        && !has_delegate()
        && let Some((_, status)) = inspect_memfd(descriptor)
    {
        let identity = FileIdentity::from(&status);
        NEW_INODE_NUMBER.store(identity.inode_number, Ordering::SeqCst);
        NEW_MEMFD.set(Some(NewMemfd { descriptor, identity, mapping: None, flags: MappingFlags::default() }));
    }
}

/// Returns the thread's new memfd, and whether it may still be replaced.
fn take_memfd() -> Option<(NewMemfd, bool)> {
    let memfd = NEW_MEMFD.take()?;
    let exchange =
        NEW_INODE_NUMBER.compare_exchange(memfd.identity.inode_number, 0, Ordering::SeqCst, Ordering::SeqCst);
    Some((memfd, exchange.is_ok()))
}

pub(super) fn forget_memfd() {
    take_memfd();
}

/// Precedes a call that gives `descriptor` to a peer, or with `None` every descriptor and mapping.
pub(super) fn record_export(descriptor: Option<c_int>) {
    let inode_number = NEW_INODE_NUMBER.load(Ordering::SeqCst);
    let is_new =
        |descriptor| inspect_memfd(descriptor).is_some_and(|(_, status)| status.st_ino == inode_number);
    if inode_number != 0 && descriptor.is_none_or(is_new) {
        NEW_INODE_NUMBER.store(0, Ordering::SeqCst);
    }
}

/// Whether the thread's next mapping reserves the addresses of a backend.
pub fn is_reserving_backend() -> bool {
    NEW_MEMFD.get().is_some_and(|memfd| memfd.mapping.is_none())
}

/// Follows an `mmap` of `descriptor`. With `is_plain`, it is shared, readable and writable, and starts at offset 0.
pub fn record_mapping(descriptor: c_int, pages: &Range<usize>, is_plain: bool) {
    match NEW_MEMFD.get() {
        Some(memfd @ NewMemfd { mapping: None, .. }) if memfd.descriptor == descriptor && is_plain => {
            NEW_MEMFD.set(Some(NewMemfd { mapping: Some((pages.start, pages.end)), ..memfd }));
        }
        _ => record_export(Some(descriptor)),
    }
}

/// Precedes any call but an advice that changes the mappings at `pages`.
pub(super) fn record_unmapping(pages: &Range<usize>) {
    if NEW_MEMFD
        .get()
        .and_then(|memfd| memfd.mapping)
        .is_some_and(|(start, end)| are_overlapping(&(start..end), pages))
    {
        record_export(None);
    }
}

pub(super) fn record_advice(pages: &Range<usize>, advice: c_int) {
    let Some(mut memfd) = NEW_MEMFD.get().filter(|memfd| memfd.mapping == Some((pages.start, pages.end)))
    else {
        return;
    };
    memfd.flags.record_advice(advice);
    NEW_MEMFD.set(Some(memfd));
    if advice == libc::MADV_MERGEABLE
        && let Some((memfd, is_replaceable)) = take_memfd()
    {
        update_backends(|backends| match SHARING_REASON.get() {
            Some(reason) => record_sharing_reason(pages, reason),
            // After a failure the memory stays shared, and its registration reports that.
            None if is_replaceable => drop(add_backend(backends, memfd, pages)),
            None => {}
        });
    }
}

fn add_backend(backends: &mut Backends, memfd: NewMemfd, pages: &Range<usize>) -> Option<()> {
    let (seals, status) = inspect_memfd(memfd.descriptor)?;
    let is_unused = FileIdentity::from(&status) == memfd.identity
        && (status.st_blocks, status.st_size.try_into()) == (0, Ok(pages.len()))
        && !ADVISED_FILTER.may_overlap(pages);
    is_unused.then_some(())?;
    let _standard_streams = reserve_standard_streams();
    if backends.converter.is_none() {
        backends.converter = Some(MemoryConverter::open().ok()?);
    }
    // SAFETY: the file is empty, and the thread that has created and mapped it has neither exported it nor polled since.
    let backend =
        unsafe { Backend::replace_memfd(pages.clone(), memfd.descriptor, seals, memfd.flags) }.ok()?;
    backends.list.push(backend);
    backends.list.sort_by_key(|backend| backend.addresses.start);
    Some(())
}
