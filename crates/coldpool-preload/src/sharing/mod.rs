//! Pools QEMU's `memory-backend-memfd` until its RAM is first handed to a peer. See `journal/deferred-sharing.md`.
//!
//! Until then the mapping is private memory, and the program's descriptor names a placeholder: an empty, sealed file on
//! which every use that the library misses fails.

mod backend;
mod export;
mod new_memfd;
mod vhost_user;

use std::ffi::c_int;
use std::ops::Range;
use std::process;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, OnceLock};

use coldpool_client::MemoryConverter;
use coldpool_linux::signals::block_signals;
use rustix::io::Errno;

use self::backend::{Backend, FileIdentity, read_placeholder_identity};
pub use self::export::{
    Admission, export_descriptor, export_placeholder, share_for_device, share_for_fork, share_range,
    share_released_range,
};
pub use self::new_memfd::{is_reserving_backend, record_mapping, record_memfd};
pub use self::vhost_user::admit_vhost_user_device;
use crate::advised_ranges::are_overlapping;
use crate::range_filter::RangeFilter;

/// The addresses of [`Backends::list`]. Only a call that overlaps them takes the lock, so the client's threads never do.
static BACKEND_FILTER: RangeFilter = RangeFilter::new();
/// Lock it before the attachment.
static BACKENDS: Mutex<Backends> = Mutex::new(Backends { list: Vec::new(), converter: None });
/// The process that has used [`BACKENDS`], or 0. A forked child has neither the backends nor a usable lock.
static OWNER_PID: AtomicU32 = AtomicU32::new(0);
/// Why all present and later backends are shared memory.
static SHARING_REASON: OnceLock<String> = OnceLock::new();

struct Backends {
    /// Those that are still private at least in part, in address order.
    list: Vec<Backend>,
    /// Opened with the first backend, before QEMU drops its privileges.
    converter: Option<MemoryConverter>,
}

/// Calls `update` under the lock. Returns `None` in a forked child.
fn update_backends<T>(update: impl FnOnce(&mut Backends) -> T) -> Option<T> {
    let pid = process::id();
    if OWNER_PID.compare_exchange(0, pid, Ordering::SeqCst, Ordering::SeqCst).is_err_and(|owner| owner != pid)
    {
        return None;
    }
    let _signals = block_signals();
    let mut backends = BACKENDS.lock().expect("a panic under the lock aborts the process");
    let result = update(&mut backends);
    BACKEND_FILTER.store_ranges(backends.list.iter().map(|backend| backend.addresses.clone()));
    Some(result)
}

fn may_overlap_backend(addresses: &Range<usize>) -> bool {
    !BACKEND_FILTER.is_empty()
        && OWNER_PID.load(Ordering::SeqCst) == process::id()
        && BACKEND_FILTER.may_overlap(addresses)
}

/// Returns the identity of the file of `descriptor`, if that may be a placeholder. It takes no lock.
fn find_placeholder(descriptor: c_int) -> Option<FileIdentity> {
    (!BACKEND_FILTER.is_empty()).then(|| read_placeholder_identity(descriptor))?
}

/// Follows a poll of the calling thread, which has therefore finished the backend or device that it was creating.
pub fn record_poll() {
    new_memfd::forget_memfd();
    vhost_user::forget_refusals();
}

/// Precedes each `madvise`. Returns its result if the advice has another effect on shared memory than on private memory.
pub fn apply_advice(pages: &Range<usize>, advice: c_int) -> Option<Result<(), Errno>> {
    new_memfd::record_advice(pages, advice);
    let apply_to_backend = |backends: &mut Backends| {
        let contains_pages = |backend: &&mut Backend| {
            backend.addresses.start <= pages.start && pages.end <= backend.addresses.end
        };
        backends.list.iter_mut().find(contains_pages).map(|backend| backend.apply_advice(pages, advice))
    };
    match may_overlap_backend(pages).then(|| update_backends(apply_to_backend))?? {
        Some(result) => result,
        None => share_range(pages, "the program gives advice across its end").err().map(Err),
    }
}

/// Returns the result of an `fallocate` if `descriptor` is a placeholder.
pub fn allocate_file_range(
    descriptor: c_int,
    mode: c_int,
    offset: i64,
    length: i64,
) -> Option<Result<(), Errno>> {
    let identity = find_placeholder(descriptor)?;
    if mode != libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE {
        return export_descriptor(descriptor, "the program allocates its file", Admission::Required)
            .err()
            .map(Err);
    }
    update_backends(|backends| {
        let backend = backends.list.iter().find(|backend| backend.placeholder == identity)?;
        let (Ok(offset), Ok(length @ 1..)) = (usize::try_from(offset), usize::try_from(length)) else {
            return Some(Err(Errno::INVAL));
        };
        let get_address = |offset: usize| backend.addresses.start + offset.min(backend.addresses.len());
        Some(backend.discard_bytes(get_address(offset)..get_address(offset + length)))
    })?
}

/// Precedes a call that unmaps `pages` and moves `source`.
pub fn prepare_unmapping(source: &Range<usize>, pages: &Range<usize>) -> Result<(), Errno> {
    new_memfd::record_unmapping(source);
    new_memfd::record_unmapping(pages);
    if may_overlap_backend(pages) {
        let is_unmapped = |addresses: &Range<usize>| {
            pages.start <= addresses.start
                && addresses.end <= pages.end
                && !are_overlapping(source, addresses)
        };
        update_backends(|backends| backends.list.retain(|backend| !is_unmapped(&backend.addresses)));
    }
    [source, pages]
        .into_iter()
        .try_for_each(|addresses| share_range(addresses, "the program has remapped it"))
}
