//! The functions that create a child, and those that end a child's dormancy.

use std::ffi::{c_int, c_void};
use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::private_descriptors::close_private_descriptors;
use libc::pid_t;
use rustix::io::Errno;

use super::{CallResult, get_errno, return_integer, set_errno};
use crate::fork::{PendingFork, end_dormancy, restore_for_fork, resume_in_daemon, suspend_daemon};
use crate::process_state::update_attachment;
use crate::sharing::{Admission, share_for_fork};

/// # Safety
/// The process is a new child that was created with the `clone` flags `flags`.
unsafe fn finish_in_child(fork: Option<PendingFork>, flags: c_int) {
    let Some(fork) = fork else { return };
    // SAFETY: the caller's guarantee. The parent keeps using a shared descriptor table.
    unsafe {
        fork.finish_in_child();
        if flags & libc::CLONE_FILES == 0 {
            close_private_descriptors();
        }
    }
}

fn finish_in_parent(fork: Option<PendingFork>) {
    let errno = get_errno();
    fork.into_iter().for_each(PendingFork::finish_in_parent);
    if errno != 0 {
        set_errno(Errno::from_raw_os_error(errno));
    }
}

/// # Safety
/// `call` returns 0 only in a new child that has a copy of the address space and the `clone` flags `flags`.
pub(super) unsafe fn fork_process(flags: c_int, call: impl Fn() -> pid_t) -> pid_t {
    if let Err(errno) = share_for_fork(Admission::Required) {
        return return_integer(Err(errno));
    }
    if let Some((pid, fork)) = PendingFork::fork_without_restore(&call) {
        if pid == 0 {
            // SAFETY: the caller's guarantee.
            unsafe { finish_in_child(Some(fork), flags) };
        }
        return pid;
    }
    if let Err(errno) = restore_for_fork() {
        return return_integer(Err(errno));
    }
    let fork = PendingFork::begin();
    let pid = call();
    match pid {
        // SAFETY: the caller's guarantee.
        0 => unsafe { finish_in_child(fork, flags) },
        _ => finish_in_parent(fork),
    }
    pid
}

/// The C library runs the handlers, which do the rest.
#[unsafe(no_mangle)]
unsafe extern "C" fn fork() -> pid_t {
    match restore_for_fork() {
        // SAFETY: the symbol has this signature.
        Ok(()) => unsafe { get_next_function!(fork: unsafe extern "C" fn() -> pid_t)() },
        Err(errno) => return_integer(Err(errno)),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _Fork() -> pid_t {
    // SAFETY: the symbol has this signature, and forks.
    unsafe { fork_process(0, || get_next_function!(_Fork: unsafe extern "C" fn() -> pid_t)()) }
}

type ChildFunction = unsafe extern "C" fn(*mut c_void) -> c_int;

struct ChildStart {
    fork: Option<PendingFork>,
    flags: c_int,
    function: ChildFunction,
    argument: *mut c_void,
}

unsafe extern "C" fn start_child(start: *mut c_void) -> c_int {
    // SAFETY: `clone` below passes a `ChildStart`, of which this new process has its own copy.
    unsafe {
        let ChildStart { fork, flags, function, argument } = start.cast::<ChildStart>().read();
        finish_in_child(fork, flags);
        function(argument)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clone(
    function: Option<ChildFunction>,
    stack: *mut c_void,
    flags: c_int,
    argument: *mut c_void,
    parent_thread_id: *mut pid_t,
    thread_storage: *mut c_void,
    child_thread_id: *mut pid_t,
) -> c_int {
    type CloneFunction =
        unsafe extern "C" fn(Option<ChildFunction>, *mut c_void, c_int, *mut c_void, ...) -> c_int;
    // SAFETY: the symbol has this signature, and the other arguments are the caller's.
    let call = |function, argument| unsafe {
        let next_clone = get_next_function!(clone: CloneFunction);
        next_clone(function, stack, flags, argument, parent_thread_id, thread_storage, child_thread_id)
    };
    let Some(function) = function.filter(|_| flags & libc::CLONE_VM == 0) else {
        return call(function, argument);
    };
    if let Err(errno) = restore_for_fork() {
        return return_integer(Err(errno));
    }
    let mut start = ChildStart { fork: PendingFork::begin(), flags, function, argument };
    let pid = call(Some(start_child), (&raw mut start).cast());
    finish_in_parent(start.fork);
    pid
}

#[unsafe(no_mangle)]
unsafe extern "C" fn daemon(keeps_directory: c_int, keeps_streams: c_int) -> c_int {
    type Daemon = unsafe extern "C" fn(c_int, c_int) -> c_int;
    // SAFETY: the symbol has this signature.
    let result = unsafe { get_next_function!(daemon: Daemon)(keeps_directory, keeps_streams) };
    if result == 0 {
        resume_in_daemon();
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setsid() -> pid_t {
    return_integer((forward_call!(SYS_setsid))().inspect(|_| resume_in_daemon()))
}

/// Makes a call that may need a process with one thread. A new daemon ends its registration thread for it.
fn change_namespaces(call: impl Fn() -> CallResult) -> c_int {
    /// The program may have other threads.
    const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
    let mut result = call();
    if matches!(result, Err(Errno::INVAL | Errno::USERS)) && suspend_daemon() {
        update_attachment(|_| {});
        let (deadline, check_one_thread) =
            (Instant::now() + EXIT_TIMEOUT, forward_call!(SYS_unshare, libc::CLONE_THREAD));
        while check_one_thread() == Err(Errno::INVAL) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
        result = call();
        resume_in_daemon();
    }
    return_integer(result)
}

#[inline(never)]
pub(super) unsafe fn unshare(flags: c_int) -> c_int {
    change_namespaces(forward_call!(SYS_unshare, flags))
}

#[inline(never)]
pub(super) unsafe fn setns(descriptor: c_int, namespace_type: c_int) -> c_int {
    change_namespaces(forward_call!(SYS_setns, descriptor, namespace_type))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: *mut c_void,
    attributes: *const c_void,
    function: *const c_void,
    argument: *mut c_void,
) -> c_int {
    type Create = unsafe extern "C" fn(*mut c_void, *const c_void, *const c_void, *mut c_void) -> c_int;
    if end_dormancy() {
        update_attachment(|_| {});
    }
    // SAFETY: the symbol takes four pointers, which are the caller's.
    unsafe { get_next_function!(pthread_create: Create)(thread, attributes, function, argument) }
}
