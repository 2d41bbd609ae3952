//! What happens around a `fork`.
//!
//! The parent restores the regions that the child inherits, and keeps its client. No lock is held across the call,
//! because the program's own handlers run there, so the child replaces the library's state with a prepared copy.
//!
//! The child is dormant: it has no thread and no client, so it can still enter a namespace or close all of its
//! descriptors. It pools what it has inherited once it advises memory, starts a thread or becomes a daemon.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::process;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use rustix::io::Errno;

use coldpool_linux::private_descriptors::close_inherited_descriptors;

use crate::attachment::Attachment;
use crate::confinement::forget_delegate;
use crate::outage::retry_during_outage;
use crate::process_state::{inspect_attachment, inspect_without_delegate, replace_state, update_attachment};
use crate::range_filter::ADVISED_FILTER;
use crate::sharing::{Admission, share_for_fork};
use crate::{ALL_ADDRESSES, startup};

/// The pid of this process while it is dormant, and otherwise 0. A child of `vfork` shares the variable.
static DORMANT_PID: AtomicU32 = AtomicU32::new(0);
static HAS_HANDLERS: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// From the handler before `fork` to the one after it.
    static PENDING_FORK: Cell<Option<ManuallyDrop<PendingFork>>> = const { Cell::new(None) };
    /// From [`restore_for_fork`] to [`PendingFork::begin`], so that one fork reads the memory map once.
    static HAS_CHECKED_MEMORY_MAP: Cell<bool> = const { Cell::new(false) };
}

pub struct PendingFork {
    parent_pid: u32,
    child_attachment: Attachment,
}

impl PendingFork {
    /// Returns `None` if the library has no state yet.
    pub fn begin() -> Option<Self> {
        let reads_memory_map = !HAS_CHECKED_MEMORY_MAP.take();
        HAS_HANDLERS.load(Ordering::SeqCst).then(|| Self {
            parent_pid: process::id(),
            child_attachment: update_attachment(|attachment| attachment.prepare_fork(reads_memory_map)),
        })
    }

    /// Makes `call`, which forks without handlers, unless a region must be restored first. Also returns the state for
    /// the child, which has no advice. This does not call `malloc`, so it is safe in the handler of a crash.
    pub fn fork_without_restore(call: impl FnOnce() -> libc::pid_t) -> Option<(libc::pid_t, Self)> {
        let fork = || inspect_without_delegate(|attachment| (!attachment.has_inherited_region()).then(call));
        let pid = HAS_HANDLERS.load(Ordering::SeqCst).then(fork)??;
        Some((pid, Self { parent_pid: 0, child_attachment: Attachment::new() }))
    }

    pub fn finish_in_parent(self) {
        update_attachment(|attachment| attachment.end_change(&ALL_ADDRESSES));
    }

    /// Does not use the allocator, whose locks only `fork` itself resets.
    ///
    /// # Safety
    /// The process is the new child, and has one thread.
    pub unsafe fn finish_in_child(self) {
        let mut attachment = self.child_attachment;
        ADVISED_FILTER.reset_in_child();
        // A client of the child would inherit the allowlist of the thread that has forked.
        if forget_delegate() {
            attachment.ranges.0.clear();
        }
        // Another thread may have removed a range since the copy was made.
        attachment.ranges.0.retain(|range| ADVISED_FILTER.may_overlap(&range.addresses));
        attachment.remove_unmapped_ranges(&ALL_ADDRESSES);
        if !attachment.ranges.0.is_empty() {
            startup::end_startup();
        }
        DORMANT_PID.store(process::id(), Ordering::SeqCst);
        // SAFETY: the caller's guarantee.
        unsafe { replace_state(attachment) };
    }
}

/// Restores what a child would inherit, or fails if the budget has no room for it.
pub fn restore_for_fork() -> Result<(), Errno> {
    share_for_fork(Admission::Required)?;
    if HAS_HANDLERS.load(Ordering::SeqCst) {
        if inspect_attachment(Attachment::has_inherited_region) {
            retry_during_outage(|shortage| {
                update_attachment(|attachment| attachment.release_inherited_regions(shortage, true))
            })?;
        }
        HAS_CHECKED_MEMORY_MAP.set(true);
    }
    Ok(())
}

/// Waits for the first use of the library's state, so that an allocator's handlers are older and run inside these.
pub fn register_handlers() {
    if !HAS_HANDLERS.swap(true, Ordering::SeqCst) {
        // SAFETY: the handlers take no arguments, and a preloaded library is never unloaded.
        unsafe {
            libc::pthread_atfork(Some(prepare_fork), Some(finish_fork_in_parent), Some(handle_child_start))
        };
    }
}

pub fn is_dormant() -> bool {
    DORMANT_PID.load(Ordering::SeqCst) != 0
}

/// Returns whether this process was dormant.
pub fn end_dormancy() -> bool {
    is_dormant() && DORMANT_PID.compare_exchange(process::id(), 0, Ordering::SeqCst, Ordering::SeqCst).is_ok()
}

pub fn resume_in_daemon() {
    if end_dormancy() {
        update_attachment(Attachment::resume_in_daemon);
    }
}

/// Makes a daemon dormant again if it has memory to pool and no client yet. Returns whether it did.
pub fn suspend_daemon() -> bool {
    let is_waiting = |attachment: &Attachment| {
        attachment.is_daemon
            && attachment.connection.is_none()
            && attachment.ranges.get_next_due_time().is_some()
    };
    HAS_HANDLERS.load(Ordering::SeqCst)
        && inspect_attachment(|attachment| {
            is_waiting(attachment) && DORMANT_PID.swap(process::id(), Ordering::SeqCst) == 0
        })
}

extern "C" fn prepare_fork() {
    // A handler cannot make `fork` fail.
    let _ = share_for_fork(Admission::Overdrawn);
    PENDING_FORK.set(PendingFork::begin().map(ManuallyDrop::new));
}

extern "C" fn finish_fork_in_parent() {
    if let Some(fork) = PENDING_FORK.take() {
        ManuallyDrop::into_inner(fork).finish_in_parent();
    }
}

/// Does nothing except once in a new child. Call it before any wait for another thread, since a handler of the
/// program can run before the library's.
pub fn finish_fork_in_child() {
    let fork = PENDING_FORK.take();
    let is_child = fork.as_ref().is_some_and(|fork| fork.parent_pid != process::id());
    PENDING_FORK.set(fork);
    if is_child {
        handle_child_start();
    }
}

/// Does not compare pids, which can be equal in two pid namespaces.
extern "C" fn handle_child_start() {
    if let Some(fork) = PENDING_FORK.take().map(ManuallyDrop::into_inner) {
        let is_daemon = fork.child_attachment.is_daemon;
        // SAFETY: this is the child, in which `fork` has yet to return.
        unsafe {
            close_inherited_descriptors();
            fork.finish_in_child();
        }
        if is_daemon {
            resume_in_daemon();
        }
    }
}
