//! The C functions that the library replaces. Each has the contract of the function that it replaces.
//!
//! A call that concerns no advised memory goes straight to the kernel. That includes every call of the
//! client's own threads, which reach guest memory through raw system calls and `MADV_COLLAPSE` only.
//! The variadic `mremap` and `ioctl` are declared with fixed arguments, which 64-bit Linux passes alike.

use std::ffi::{CStr, c_int, c_long, c_uint, c_ulong, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering};
use std::{env, mem, ptr};

use coldpool_protocol::launch;
use linux_raw_sys::general::{MADV_COLLAPSE, uffdio_range};
use linux_raw_sys::ioctl::{UFFDIO_REGISTER, UFFDIO_UNREGISTER};
use rustix::io::Errno;
use rustix::param::page_size;

use crate::advised_ranges::{AdvisedRange, State};
use crate::attachment::{Content, create_changed_state};
use crate::process_state::{ADVISED_FILTER, check_mapped, update_attachment};

type CallResult = Result<c_long, Errno>;

/// Returns a closure that makes the system call of the interposed function.
macro_rules! forward_call {
    ($number:ident $(, $argument:expr)*) => {
        // SAFETY: the program asked for this call with these arguments.
        || match unsafe { libc::syscall(libc::$number $(, $argument as c_long)*) } {
            -1 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::INVAL)),
            result => Ok(result),
        }
    };
}

fn set_errno(errno: Errno) {
    // SAFETY: the location belongs to this thread.
    unsafe { *libc::__errno_location() = errno.raw_os_error() };
}

fn return_integer(result: CallResult) -> c_int {
    #[expect(clippy::cast_possible_truncation, reason = "the C library truncates these results too")]
    result.map_err(set_errno).map_or(-1, |value| value as c_int)
}

fn return_pointer(result: CallResult) -> *mut c_void {
    result.map_err(set_errno).map_or(libc::MAP_FAILED, |address| address as *mut c_void)
}

/// Returns the pages that contain `length` bytes at `address`, or none if the range overflows.
fn get_pages(address: *const c_void, length: usize) -> Range<usize> {
    let end = address.addr().checked_add(length).and_then(|end| end.checked_next_multiple_of(page_size()));
    end.map_or(0..0, |end| address.addr() / page_size() * page_size()..end)
}

/// Makes a call that changes the properties of the mappings at `addresses`, with none of them pooled.
fn change_mappings(addresses: Range<usize>, call: impl FnOnce() -> CallResult) -> CallResult {
    if !ADVISED_FILTER.may_overlap(&addresses) {
        return call();
    }
    update_attachment(|attachment| attachment.prepare_change(&addresses).and_then(|()| call()))
}

/// Forgets `addresses` before they are unmapped, since any thread may reuse them afterwards.
fn remove_ranges(addresses: &Range<usize>, content: Content) -> Result<Vec<AdvisedRange>, Errno> {
    if !ADVISED_FILTER.may_overlap(addresses) {
        return Ok(Vec::new());
    }
    update_attachment(|attachment| attachment.remove_ranges(addresses, content))
}

fn insert_range(addresses: &Range<usize>, previous_state: &State) {
    let state = if *previous_state == State::OptedOut { State::OptedOut } else { create_changed_state() };
    update_attachment(|attachment| attachment.ranges.fill_gaps(addresses, &state));
}

/// Makes a call that unmaps `addresses` unless it fails. The content is restored first for that case.
fn replace_mappings(addresses: Range<usize>, call: impl FnOnce(&[AdvisedRange]) -> CallResult) -> CallResult {
    let removed_ranges = remove_ranges(&addresses, Content::Restore)?;
    call(&removed_ranges).inspect_err(|_| {
        for range in removed_ranges.iter().filter(|range| check_mapped(&range.addresses).is_ok()) {
            insert_range(&range.addresses, &range.state);
        }
    })
}

/// Whether the client handles `advice` on a registered region. Other advice changes the mapping.
fn is_transparent_advice(advice: c_int) -> bool {
    matches!(
        advice,
        libc::MADV_WILLNEED
            | libc::MADV_DONTNEED
            | libc::MADV_DONTNEED_LOCKED
            | libc::MADV_FREE
            | libc::MADV_REMOVE
            | libc::MADV_COLD
            | libc::MADV_PAGEOUT
            | libc::MADV_POPULATE_READ
            | libc::MADV_POPULATE_WRITE
    ) || advice.cast_unsigned() == MADV_COLLAPSE
}

#[unsafe(no_mangle)]
unsafe extern "C" fn madvise(address: *mut c_void, length: usize, advice: c_int) -> c_int {
    let call = forward_call!(SYS_madvise, address, length, advice);
    let pages = get_pages(address, length);
    return_integer(match advice {
        // The kernel refuses or ignores these ranges.
        _ if pages.is_empty() || pages.start != address.addr() => call(),
        // Never forwarded: UFFDIO_MOVE refuses KSM pages, and KSM would share across trust domains.
        libc::MADV_MERGEABLE if env::var_os(launch::SOCKET_VARIABLE).is_some() => check_mapped(&pages)
            .map(|()| update_attachment(|attachment| attachment.opt_in(&pages)))
            .map(|()| 0),
        libc::MADV_UNMERGEABLE if ADVISED_FILTER.may_overlap(&pages) => {
            update_attachment(|attachment| attachment.opt_out(&pages)).map(|()| 0)
        }
        // The client cannot tell a lazily freed page from one that is about to be dropped, and would never
        // evict it. The advice permits dropping the pages at once, and succeeds on private anonymous memory only.
        libc::MADV_FREE if ADVISED_FILTER.may_overlap(&pages) => {
            call().and_then(|_| (forward_call!(SYS_madvise, address, length, libc::MADV_DONTNEED))())
        }
        _ if is_transparent_advice(advice) => call(),
        _ => change_mappings(pages, call),
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn munmap(address: *mut c_void, length: usize) -> c_int {
    let call = forward_call!(SYS_munmap, address, length);
    let pages = get_pages(address, length);
    // Discarding is right only if the kernel accepts the range, which a mapped and aligned one ensures.
    return_integer(
        if pages.start == address.addr() && ADVISED_FILTER.may_overlap(&pages) && check_mapped(&pages).is_ok()
        {
            remove_ranges(&pages, Content::Discard).and_then(|_| call())
        } else {
            replace_mappings(pages, |_| call())
        },
    )
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    address: *mut c_void,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    let call = forward_call!(SYS_mmap, address, length, protection, flags, descriptor, offset);
    let replaced_pages = if flags & libc::MAP_FIXED == 0 { 0..0 } else { get_pages(address, length) };
    return_pointer(replace_mappings(replaced_pages, |_| call()))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    address: *mut c_void,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    // SAFETY: the two functions have one contract.
    unsafe { mmap(address, length, protection, flags, descriptor, offset) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mremap(
    address: *mut c_void,
    length: usize,
    new_length: usize,
    flags: c_int,
    new_address: *mut c_void,
) -> *mut c_void {
    let has_new_address = flags & (libc::MREMAP_FIXED | libc::MREMAP_DONTUNMAP) != 0;
    let new_address = if has_new_address { new_address } else { ptr::null_mut() };
    let call = forward_call!(SYS_mremap, address, length, new_length, flags, new_address);
    let source = get_pages(address, length);
    let destination = if flags & libc::MREMAP_FIXED == 0 { 0..0 } else { get_pages(new_address, new_length) };
    return_pointer(replace_mappings(source.clone(), |source_ranges| {
        let result = replace_mappings(destination, |_| call())?;
        // As with KSM, the advice follows the mapping.
        if let [first, ..] = source_ranges
            && source_ranges.iter().map(|range| range.addresses.len()).sum::<usize>() == source.len()
        {
            let opted_out = source_ranges.iter().find(|range| range.state == State::OptedOut);
            insert_range(&get_pages(result as *const c_void, new_length), &opted_out.unwrap_or(first).state);
        }
        Ok(result)
    }))
}

macro_rules! interpose_mapping_change {
    ($($name:ident($($argument:ident: $type:ty),*) => $number:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(address: *const c_void, length: usize $(, $argument: $type)*) -> c_int {
            let call = forward_call!($number, address, length $(, $argument)*);
            return_integer(change_mappings(get_pages(address, length), call))
        }
    )*};
}

// UFFDIO_MOVE needs the same protection and locking in the region as in its staging area.
interpose_mapping_change! {
    mprotect(protection: c_int) => SYS_mprotect;
    pkey_mprotect(protection: c_int, key: c_int) => SYS_pkey_mprotect;
    mlock() => SYS_mlock;
    mlock2(flags: c_uint) => SYS_mlock2;
    munlock() => SYS_munlock;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mlockall(flags: c_int) -> c_int {
    return_integer(change_mappings(0..usize::MAX, forward_call!(SYS_mlockall, flags)))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn munlockall() -> c_int {
    return_integer(change_mappings(0..usize::MAX, forward_call!(SYS_munlockall)))
}

/// A range can have only one userfaultfd, so the pool yields to postcopy migration and background snapshots.
#[unsafe(no_mangle)]
#[expect(clippy::cast_possible_truncation, reason = "requests have 32 bits, and addresses fit a usize")]
unsafe extern "C" fn ioctl(descriptor: c_int, request: c_ulong, argument: *mut c_void) -> c_int {
    let call = forward_call!(SYS_ioctl, descriptor, request.cast_signed(), argument);
    return_integer(if matches!(request as u32, UFFDIO_REGISTER | UFFDIO_UNREGISTER) && !argument.is_null() {
        // SAFETY: the argument of both requests starts with a `uffdio_range`.
        let range = unsafe { argument.cast::<uffdio_range>().read_unaligned() };
        change_mappings(get_pages(range.start as *const c_void, range.len as usize), call)
    } else {
        call()
    })
}

/// A function of the allocator that this library precedes in the lookup order.
struct AllocatorFunction {
    name: &'static CStr,
    address: AtomicPtr<c_void>,
}

impl AllocatorFunction {
    const fn new(name: &'static CStr) -> Self {
        Self { name, address: AtomicPtr::new(ptr::null_mut()) }
    }

    fn get_address(&self) -> *mut c_void {
        if self.address.load(Ordering::Relaxed).is_null() {
            // SAFETY: `name` is a C string.
            self.address
                .store(unsafe { libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr()) }, Ordering::Relaxed);
        }
        self.address.load(Ordering::Relaxed)
    }
}

/// Forgets the advised pages of a heap block. The C library unmaps a block without calling `munmap`, or
/// hands it to another caller, which could be the fault handler.
///
/// # Safety
/// `block` is null or a live allocation.
unsafe fn remove_heap_block(block: *mut c_void) -> Result<(), Errno> {
    if ADVISED_FILTER.is_empty() {
        return Ok(());
    }
    // SAFETY: the caller's guarantee.
    let bytes = block.addr()..block.addr() + unsafe { libc::malloc_usable_size(block) };
    if !ADVISED_FILTER.may_overlap(&bytes) {
        return Ok(());
    }
    // The allocator keeps its own data next to the block, so the pages are restored, not discarded.
    remove_ranges(&get_pages(block, bytes.len()), Content::Restore).map(drop)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: *mut c_void) {
    static NEXT_FREE: AllocatorFunction = AllocatorFunction::new(c"free");
    static IS_LOOKUP_STARTED: AtomicBool = AtomicBool::new(false);
    // `dlsym` may call `free`. That block leaks, as does one whose pages cannot be restored.
    if NEXT_FREE.address.load(Ordering::Relaxed).is_null() && IS_LOOKUP_STARTED.swap(true, Ordering::Relaxed)
    {
        return;
    }
    // SAFETY: the caller's guarantee for `block`, and the symbol has this signature.
    unsafe {
        if remove_heap_block(block).is_ok() {
            mem::transmute::<*mut c_void, unsafe extern "C" fn(*mut c_void)>(NEXT_FREE.get_address())(block);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(block: *mut c_void, size: usize) -> *mut c_void {
    type Realloc = unsafe extern "C" fn(*mut c_void, usize) -> *mut c_void;
    static NEXT_REALLOC: AllocatorFunction = AllocatorFunction::new(c"realloc");
    // SAFETY: the caller's guarantee for `block`, and the symbol has this signature.
    unsafe {
        match remove_heap_block(block).map_err(set_errno) {
            Ok(()) => mem::transmute::<*mut c_void, Realloc>(NEXT_REALLOC.get_address())(block, size),
            Err(()) => ptr::null_mut(),
        }
    }
}
