//! The calls by which QEMU waits for events, and so shows that it has started.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering};

static SIGNALFD_NUMBER: AtomicI32 = AtomicI32::new(-1);

#[unsafe(no_mangle)]
unsafe extern "C" fn signalfd(descriptor: c_int, signals: *const c_void, flags: c_int) -> c_int {
    type Signalfd = unsafe extern "C" fn(c_int, *const c_void, c_int) -> c_int;
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    let number = unsafe { get_next_function!(signalfd: Signalfd)(descriptor, signals, flags) };
    let _ = SIGNALFD_NUMBER.compare_exchange(-1, number, Ordering::Relaxed, Ordering::Relaxed);
    number
}

// SAFETY: the jump leaves the stack as it is, and adds the return address as a fifth argument.
#[cfg(target_arch = "x86_64")]
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn ppoll() -> c_int {
    std::arch::naked_asm!("mov r8, [rsp]; jmp {}", sym poll_for_caller)
}

#[cfg(not(target_arch = "x86_64"))]
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn ppoll(
    descriptors: *mut c_void,
    count: libc::nfds_t,
    timeout: *const c_void,
    signals: *const c_void,
) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { poll_for_caller(descriptors, count, timeout, signals, std::ptr::null()) }
}

/// Whether `address` is known to lie in a shared library.
fn is_in_library(address: *const c_void) -> bool {
    let find_object = |address| {
        let mut information = MaybeUninit::<libc::Dl_info>::uninit();
        // SAFETY: `dladdr` initializes `information` if it succeeds.
        unsafe {
            (libc::dladdr(address, information.as_mut_ptr()) != 0)
                .then(|| information.assume_init().dli_fbase)
        }
    };
    // SAFETY: the call only reads the auxiliary vector.
    let entry_point = unsafe { libc::getauxval(libc::AT_ENTRY) } as *const c_void;
    find_object(address)
        .zip(find_object(entry_point))
        .is_some_and(|(object, executable)| object != executable)
}

/// Whether descriptor `number` may be a signalfd, or multiplex one.
fn may_report_signals(number: c_int) -> bool {
    let Ok(target) = std::fs::read_link(format!("/proc/thread-self/fd/{number}")) else { return true };
    ["anon_inode:[signalfd]", "anon_inode:[eventpoll]", "anon_inode:[io_uring]"]
        .map(Path::new)
        .contains(&&*target)
}

/// # Safety
/// The contract of `ppoll`.
unsafe extern "C-unwind" fn poll_for_caller(
    descriptors: *mut c_void,
    count: libc::nfds_t,
    timeout: *const c_void,
    signals: *const c_void,
    caller: *const c_void,
) -> c_int {
    // The cancellation of a thread unwinds through this call.
    type Ppoll =
        unsafe extern "C-unwind" fn(*mut c_void, libc::nfds_t, *const c_void, *const c_void) -> c_int;
    let signalfd_number = SIGNALFD_NUMBER.load(Ordering::Relaxed);
    // SAFETY: QEMU, the only program for which this is called, passes `count` valid entries.
    let get_number = |index| unsafe { (*descriptors.cast::<libc::pollfd>().add(index)).fd };
    let iterate_numbers = || (0..count.try_into().unwrap_or(0)).map(get_number).filter(|number| *number >= 0);
    let includes_signalfd = || iterate_numbers().any(|number| number == signalfd_number);
    let may_include_signalfd = || signalfd_number < 0 || iterate_numbers().any(may_report_signals);
    crate::startup::record_poll(|| is_in_library(caller), includes_signalfd, may_include_signalfd);
    crate::process_state::retry_registration_thread();
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    unsafe { get_next_function!(ppoll: Ppoll)(descriptors, count, timeout, signals) }
}
