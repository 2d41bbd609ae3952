//! The futex operations in which the kernel writes the word. It cannot wait for a userfaultfd there, so they fail
//! at an absent page without any event. `journal/bugs/futex-on-absent-page.md` has the kernel's paths.

use std::ffi::{c_int, c_long, c_void};

use coldpool_linux::mapping::UNSHARE_OPERATION;
use libc::{pthread_mutex_t, pthread_mutexattr_t};
use rustix::io::Errno;

use super::{get_errno, get_pages, set_errno};
use crate::process_state::update_attachment;
use crate::range_filter::ADVISED_FILTER;

/// Makes the futex call with `command`, `operation` and `words`, and repeats it with their pages mapped if it faults.
pub(super) fn call_futex(
    command: c_int,
    operation: c_int,
    words: [*const c_void; 2],
    call: impl Fn() -> c_long,
) -> c_long {
    /// An eviction can come between the mapping and the call, but another argument can also be the cause.
    const MAX_RETRY_COUNT: usize = 16;
    let words = match command & libc::FUTEX_CMD_MASK {
        libc::FUTEX_WAKE_OP if operation == UNSHARE_OPERATION => &[],
        libc::FUTEX_LOCK_PI | libc::FUTEX_LOCK_PI2 | libc::FUTEX_TRYLOCK_PI | libc::FUTEX_UNLOCK_PI => {
            &words[..1]
        }
        libc::FUTEX_WAKE_OP | libc::FUTEX_CMP_REQUEUE_PI => &words[1..],
        _ => &[],
    };
    let mut result = call();
    for pages in words.iter().map(|word| get_pages(*word, size_of::<u32>())).cycle().take(MAX_RETRY_COUNT) {
        if result != -1 || get_errno() != libc::EFAULT || !ADVISED_FILTER.may_overlap(&pages) {
            break;
        }
        if (forward_call!(SYS_madvise, pages.start, pages.len(), libc::MADV_POPULATE_WRITE))().is_err() {
            set_errno(Errno::FAULT);
            break;
        }
        result = call();
    }
    result
}

/// The C library makes the calls for a mutex internally, and the kernel releases a robust one while its owner exits.
/// So the page of such a mutex stays out of the pool, also if it is advised later.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_mutex_init(
    mutex: *mut pthread_mutex_t,
    attributes: *const pthread_mutexattr_t,
) -> c_int {
    type Initialize = unsafe extern "C" fn(*mut pthread_mutex_t, *const pthread_mutexattr_t) -> c_int;
    if !attributes.is_null() {
        let (mut robustness, mut protocol) = (0, 0);
        // SAFETY: the caller passes initialized attributes.
        unsafe {
            libc::pthread_mutexattr_getrobust(attributes, &raw mut robustness);
            libc::pthread_mutexattr_getprotocol(attributes, &raw mut protocol);
        }
        if robustness == libc::PTHREAD_MUTEX_ROBUST || protocol == libc::PTHREAD_PRIO_INHERIT {
            let pages = get_pages(mutex.cast(), size_of::<pthread_mutex_t>());
            if let Err(errno) = update_attachment(|attachment| attachment.add_mutex(&pages)) {
                return errno.raw_os_error();
            }
        }
    }
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    unsafe { get_next_function!(pthread_mutex_init: Initialize)(mutex, attributes) }
}
