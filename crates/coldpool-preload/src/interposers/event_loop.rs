//! The calls by which a program waits for events. They show that QEMU has started, and they are the only time that the
//! library gets in a process for which it could start no thread.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering};
use std::time::{Duration, Instant};

use rustix::time::Timespec;

use crate::process_state::retry_registration_thread;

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
    crate::sharing::record_poll();
    crate::startup::record_poll(|| is_in_library(caller), includes_signalfd, may_include_signalfd);
    // SAFETY: the symbol has this signature, and the arguments are the caller's or another valid timeout.
    let call = |timeout| unsafe { get_next_function!(ppoll: Ppoll)(descriptors, count, timeout, signals) };
    if retry_registration_thread().is_none() {
        return call(timeout);
    }
    // SAFETY: the C library reads the timeout too.
    let Ok(duration) =
        unsafe { timeout.cast::<Timespec>().as_ref() }.copied().map(Duration::try_from).transpose()
    else {
        return call(timeout);
    };
    wait_with_retries(duration, |duration| {
        let timeout = duration.and_then(|duration| Timespec::try_from(duration).ok());
        call(timeout.as_ref().map_or(std::ptr::null(), |timeout| std::ptr::from_ref(timeout).cast()))
    })
}

/// Calls `wait`, which returns 0 at its timeout, in steps between the attempts to start the registration thread.
fn wait_with_retries(timeout: Option<Duration>, wait: impl Fn(Option<Duration>) -> c_int) -> c_int {
    let start = Instant::now();
    loop {
        let delay = retry_registration_thread();
        let remaining_time = timeout.map(|timeout| timeout.saturating_sub(start.elapsed()));
        match delay
            .filter(|delay| remaining_time.is_none_or(|time| *delay < time))
            .map(|delay| wait(Some(delay)))
        {
            None => return wait(remaining_time),
            Some(0) => {}
            Some(result) => return result,
        }
    }
}

macro_rules! interpose_wait {
    ($($name:ident($($argument:ident: $type:ty),*; $($last_argument:ident: $last_type:ty)?);)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $name($($argument: $type,)* timeout_ms: c_int $(, $last_argument: $last_type)?) -> c_int {
            type Wait = unsafe extern "C-unwind" fn($($type,)* c_int $(, $last_type)?) -> c_int;
            // SAFETY: the symbol has this signature, and all arguments but the timeout are the caller's.
            let call = |timeout_ms| unsafe { get_next_function!($name: Wait)($($argument,)* timeout_ms $(, $last_argument)?) };
            if retry_registration_thread().is_none() {
                return call(timeout_ms);
            }
            let round_up = |time: Duration| time.as_micros().div_ceil(1000).try_into().unwrap_or(c_int::MAX);
            wait_with_retries(timeout_ms.try_into().ok().map(Duration::from_millis), |time| call(time.map_or(-1, round_up)))
        }
    )*};
}

interpose_wait! {
    poll(descriptors: *mut c_void, count: libc::nfds_t;);
    epoll_wait(epoll: c_int, events: *mut c_void, count: c_int;);
    epoll_pwait(epoll: c_int, events: *mut c_void, count: c_int; signals: *const c_void);
}
