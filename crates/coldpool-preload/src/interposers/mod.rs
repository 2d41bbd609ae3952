//! The C functions that the library replaces. Each has the contract of the function that it replaces.
//!
//! A call that concerns no advised memory goes straight to the kernel. That includes every call of the
//! client's own threads, which reach guest memory through raw system calls and `MADV_COLLAPSE` only.
//! Variadic functions are declared with fixed arguments, which 64-bit Linux passes alike.

/// Returns a closure that makes the system call of the interposed function.
macro_rules! forward_call {
    ($number:ident $(, $argument:expr)*) => {{
        let was_delegating = crate::confinement::is_delegating();
        let arguments = [$($argument as libc::c_long),*];
        // SAFETY: the program asked for this call with these arguments.
        move || crate::confinement::run_on_caller(was_delegating, || unsafe { super::call_kernel(libc::$number, &arguments) })
    }};
}

/// Evaluates to the function `$name`, of the type `$signature`, that this library precedes in the lookup order.
/// The caller vouches for the type.
macro_rules! get_next_function {
    ($name:ident: $signature:ty) => {{
        static NEXT_FUNCTION: super::NextFunction =
            super::NextFunction::new(concat!(stringify!($name), "\0"));
        // The lookup takes the loader's lock, for which the caller's thread might wait in vain.
        extern "C" fn resolve_function() {
            NEXT_FUNCTION.get_address();
        }
        #[used]
        #[unsafe(link_section = ".init_array")]
        static CONSTRUCTOR: extern "C" fn() = resolve_function;
        std::mem::transmute::<*mut libc::c_void, $signature>(NEXT_FUNCTION.get_address())
    }};
}

mod advice;
mod credentials;
mod descriptors;
mod devices;
mod event_loop;
mod exec;
mod exports;
mod futexes;
mod heap;
mod kvm;
mod mappings;
mod memfds;
mod processes;
mod residency;
mod seccomp;
mod system_calls;
mod unmapping;
mod userfaultfd;

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering};

use rustix::io::Errno;
use rustix::param::page_size;

pub use self::exec::prepare_exec;
pub use self::mappings::{discard_private_pages, forward_advice};
pub use self::system_calls::{get_next_syscall, is_unreadable};
use crate::attachment::{Attachment, Shortage};
use crate::process_state::{await_registration_backlog, inspect_attachment, update_attachment};
use crate::range_filter::ADVISED_FILTER;
use crate::restriction::Restriction;
use crate::sharing::share_released_range;
use crate::startup::admit_unpoolable_range;

type CallResult = Result<c_long, Errno>;

fn get_errno() -> c_int {
    // SAFETY: the location belongs to this thread.
    unsafe { *libc::__errno_location() }
}

/// # Safety
/// The system call `number` is sound with these `arguments`.
unsafe fn call_kernel(number: c_long, arguments: &[c_long]) -> CallResult {
    let [first, second, third, fourth, fifth, sixth] =
        std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0));
    // SAFETY: the caller's guarantee.
    match unsafe { get_next_syscall()(number, first, second, third, fourth, fifth, sixth) } {
        -1 => Err(Errno::from_raw_os_error(get_errno())),
        result => Ok(result),
    }
}

fn set_errno(errno: Errno) {
    // SAFETY: the location belongs to this thread.
    unsafe { *libc::__errno_location() = errno.raw_os_error() };
}

fn return_integer(result: CallResult) -> c_int {
    #[expect(clippy::cast_possible_truncation, reason = "the C library truncates these results too")]
    result.map_err(set_errno).map_or(-1, |value| value as c_int)
}

/// Returns the pages that contain `length` bytes at `address`, or none if the range overflows.
fn get_pages(address: *const c_void, length: usize) -> Range<usize> {
    let end = address.addr().checked_add(length).and_then(|end| end.checked_next_multiple_of(page_size()));
    end.map_or(0..0, |end| address.addr() / page_size() * page_size()..end)
}

/// Makes `call` at once if `ranges` overlap no advised memory, and otherwise passes it to `handle` under the lock.
fn dispatch_call<F: FnOnce() -> CallResult>(
    ranges: &[&Range<usize>],
    call: F,
    handle: impl FnOnce(&mut Attachment, F) -> CallResult,
) -> CallResult {
    match ADVISED_FILTER.begin_unlocked_call(ranges) {
        Some(_unlocked_call) => call(),
        None => update_attachment(|attachment| handle(attachment, call)),
    }
}

/// Makes a call that changes the properties of the mappings at `addresses`, with none of them pooled.
/// It runs without the lock, since `mlock` waits for the handler of the program's own userfaultfd.
fn change_mappings(
    addresses: Range<usize>,
    shortage: Shortage,
    call: impl FnOnce() -> CallResult,
) -> CallResult {
    if let Some(_unlocked_call) = ADVISED_FILTER.begin_unlocked_call(&[&addresses]) {
        return call();
    }
    await_registration_backlog();
    update_attachment(|attachment| attachment.begin_change(&addresses, shortage))?;
    let result = call();
    update_attachment(|attachment| attachment.end_change(&addresses));
    result
}

fn add_restriction(restriction: Restriction, shortage: Shortage) -> Result<(), Errno> {
    if !inspect_attachment(|attachment| attachment.restrictions.contains(&restriction)) {
        update_attachment(|attachment| attachment.add_restriction(restriction.clone(), shortage))?;
        admit_unpoolable_range(&restriction.addresses);
    }
    // What rules out eviction also rules out a later conversion.
    share_released_range(&restriction.addresses, &restriction.reason)
}

/// A function that this library precedes in the lookup order.
struct NextFunction {
    /// Ends with a NUL.
    name: &'static str,
    address: AtomicPtr<c_void>,
}

impl NextFunction {
    const fn new(name: &'static str) -> Self {
        Self { name, address: AtomicPtr::new(ptr::null_mut()) }
    }

    fn is_resolved(&self) -> bool {
        !self.address.load(Ordering::Relaxed).is_null()
    }

    fn get_address(&self) -> *mut c_void {
        if !self.is_resolved() {
            // SAFETY: `name` is a C string.
            let address = unsafe { libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr().cast()) };
            self.address.store(address, Ordering::Relaxed);
        }
        self.address.load(Ordering::Relaxed)
    }
}
