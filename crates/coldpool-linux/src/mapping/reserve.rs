//! Address space that is set aside for a process which reaches `RLIMIT_AS`, `RLIMIT_DATA` or `vm.max_map_count`.
//!
//! Faults need buffers and threads that are created on demand. The allocator calls this module, so it takes no lock.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rustix::mm::{Advice, MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use rustix::process::{Resource, getrlimit};

use super::{MappedRange, Mapping, advise};

/// Enough for the stacks and buffers of all of a client's threads.
const MAX_RESERVE_BYTES: usize = 64 << 20;
/// Enough for a few workers, since each mapping takes `SLACK_BYTES` too.
const MIN_RESERVE_BYTES: usize = 8 << 20;
/// Above its minimum, the reserve takes at most this fraction of a limit that exists at the start.
const LIMIT_DIVISOR: u64 = 32;
/// Left free for `malloc`, which the C library and zstd call.
const SLACK_BYTES: usize = 2 << 20;
/// More than any worker maps.
pub(super) const WORKER_BYTES: usize = 2 << 20;
/// The reserve consists of this many mappings, each of which makes room for another at `vm.max_map_count`.
const PART_COUNT: usize = 32;
/// Left free for the heaps that `malloc` maps for new threads.
const SPARE_MAPPING_COUNT: usize = 6;

/// Where the reserve starts, or 0 without one.
static START: AtomicUsize = AtomicUsize::new(0);
static CAPACITY: AtomicUsize = AtomicUsize::new(0);
/// The prefix of the reserve that is still mapped.
static LENGTH: AtomicUsize = AtomicUsize::new(0);
/// Only writable mappings count towards `RLIMIT_DATA`. Without that limit, `mlockall` should not populate the reserve.
static IS_WRITABLE: AtomicBool = AtomicBool::new(false);

fn has_limit(resource: Resource) -> bool {
    getrlimit(resource).current.is_some()
}

fn choose_capacity() -> usize {
    let limits =
        [Resource::As, Resource::Data].into_iter().filter_map(|resource| getrlimit(resource).current);
    let shares = limits.filter_map(|limit| usize::try_from(limit / LIMIT_DIVISOR).ok());
    shares
        .fold(MAX_RESERVE_BYTES, usize::min)
        .max(MIN_RESERVE_BYTES)
        .next_multiple_of(PART_COUNT * rustix::param::page_size())
}

fn get_protection(is_writable: bool) -> ProtFlags {
    if is_writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::empty() }
}

fn has_room(length: usize) -> bool {
    Mapping::with_protection(length + SLACK_BYTES, get_protection(has_limit(Resource::Data))).is_ok()
}

fn lacks_room(length: usize) -> bool {
    (has_limit(Resource::As) || has_limit(Resource::Data)) && !has_room(length)
}

/// Fails unless the process can create about `count` more mappings.
fn probe_mapping_count(count: usize) -> io::Result<()> {
    let page_size = rustix::param::page_size();
    let mapping = Mapping::with_protection(count * page_size, ProtFlags::empty())?;
    // SAFETY: the advice does not change the content of memory.
    let split_off_page = |start| unsafe { advise(start..start + page_size, Advice::LinuxDontDump) };
    mapping.get_addresses().step_by(2 * page_size).try_for_each(split_off_page)
}

/// Fails unless a new thread can get a heap at `vm.max_map_count`. Without one, any of its allocations could fail.
pub(crate) fn make_room_for_thread() -> io::Result<()> {
    retry_with_reserve(|| probe_mapping_count(SPARE_MAPPING_COUNT))
}

/// Whether another worker would draw on the reserve, or the process has needed it and has not yet refilled it.
pub fn is_near_address_limit() -> bool {
    LENGTH.load(SeqCst) < CAPACITY.load(SeqCst) || lacks_room(WORKER_BYTES)
}

/// Gives every other part of the reserve within `addresses` a flag, which keeps the kernel from merging them.
fn split_into_parts(addresses: &Range<usize>, start: usize, capacity: usize) {
    let part_bytes = capacity / PART_COUNT;
    for part_start in (start..start + capacity).step_by(2 * part_bytes) {
        let part = part_start.max(addresses.start)..(part_start + part_bytes).min(addresses.end);
        // SAFETY: the advice does not change the content of memory.
        let _ = (!part.is_empty()).then(|| unsafe { advise(part, Advice::LinuxDontDump) });
    }
}

/// Creates the reserve, or returns to it what has become free. A limit can be set at any time, so it exists without one.
pub fn refill_address_reserve() {
    let (start, capacity, length) = (START.load(SeqCst), CAPACITY.load(SeqCst), LENGTH.load(SeqCst));
    if start == 0 {
        let capacity = choose_capacity();
        if let Ok(mapping) = Mapping::with_protection(capacity, ProtFlags::empty())
            && START.compare_exchange(0, mapping.get_addresses().start, SeqCst, SeqCst).is_ok()
        {
            split_into_parts(&mapping.get_addresses(), mapping.get_addresses().start, capacity);
            std::mem::forget(mapping);
            LENGTH.store(capacity, SeqCst);
            CAPACITY.store(capacity, SeqCst);
            refill_address_reserve();
        }
    } else if !IS_WRITABLE.load(SeqCst) && has_limit(Resource::Data) {
        // Nothing may be unmapped meanwhile, because another mapping could take its addresses.
        let length = LENGTH.swap(0, SeqCst);
        // SAFETY: the swap made this thread the owner of the range, which holds nothing.
        let result = unsafe { mprotect(start as _, length, MprotectFlags::READ | MprotectFlags::WRITE) };
        IS_WRITABLE.fetch_or(result.is_ok(), SeqCst);
        append_range(start..start + length, 0);
    } else if length < capacity
        && has_room(capacity - length)
        && probe_mapping_count((capacity - length) * PART_COUNT / capacity + SPARE_MAPPING_COUNT).is_ok()
    {
        let (missing, protection) =
            (start + length..start + capacity, get_protection(IS_WRITABLE.load(SeqCst)));
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED_NOREPLACE;
        // SAFETY: the call replaces no mapping.
        if unsafe { mmap_anonymous(missing.start as _, missing.len(), protection, flags) }.is_ok() {
            split_into_parts(&missing, start, capacity);
            append_range(missing, length);
        }
    }
}

/// Appends the mapped `addresses` to the reserve if that still has `expected_length`, and unmaps them otherwise.
fn append_range(addresses: Range<usize>, expected_length: usize) {
    if LENGTH.compare_exchange(expected_length, expected_length + addresses.len(), SeqCst, SeqCst).is_err() {
        drop(MappedRange(addresses));
    }
}

/// Unmaps a part of the reserve if a limit leaves no room for `length` more bytes, and if that makes room.
pub(super) fn make_room(length: usize) {
    let bytes = length.min(MAX_RESERVE_BYTES).next_multiple_of(rustix::param::page_size()) + SLACK_BYTES;
    if bytes <= LENGTH.load(SeqCst) && lacks_room(length) {
        release_bytes(bytes);
    }
}

/// Repeats `allocate` until it succeeds, and unmaps one more part of the reserve before each repetition.
pub(super) fn retry_with_reserve<T, E>(allocate: impl Fn() -> Result<T, E>) -> Result<T, E> {
    loop {
        let (result, part_bytes) = (allocate(), CAPACITY.load(SeqCst) / PART_COUNT);
        if result.is_ok() || part_bytes == 0 || !release_bytes(part_bytes) {
            return result;
        }
    }
}

fn release_bytes(bytes: usize) -> bool {
    let Ok(old_length) = LENGTH.fetch_update(SeqCst, SeqCst, |length| length.checked_sub(bytes)) else {
        return false;
    };
    let end = START.load(SeqCst) + old_length;
    drop(MappedRange(end - bytes..end));
    true
}
