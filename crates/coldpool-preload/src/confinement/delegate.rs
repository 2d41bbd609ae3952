//! The delegate thread, and the exchange of tasks with one thread of the program at a time.

use std::ptr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use coldpool_linux::kernel::get_kernel;
use coldpool_linux::program_exit::is_library_thread;
use coldpool_linux::signals::block_signals;
use coldpool_linux::thread::spawn_critical_thread;
use rustix::io::Errno;
use rustix::thread::{Timespec, futex};

use super::allowlist::install_allowlist;
use crate::process_state::{THREAD_POLL_INTERVAL, THREAD_TIMEOUT, retry_registration_thread};
use crate::{fork, print_warning};

type Task<'a> = &'a mut dyn FnMut();

/// The values of [`TURN`].
const CALLER: u32 = 0;
const DELEGATE: u32 = 1;

static HAS_DELEGATE: AtomicBool = AtomicBool::new(false);
/// The process was forked from one with a delegate, so each of its threads may have a filter already.
static IS_FORKED: AtomicBool = AtomicBool::new(false);
/// Held by the caller for the whole exchange, and while the delegate starts.
static CALLER_LOCK: Mutex<()> = Mutex::new(());
static TURN: AtomicU32 = AtomicU32::new(CALLER);
/// What the thread whose turn begins must run. Null means that its own task has finished.
static TASK: AtomicPtr<()> = AtomicPtr::new(ptr::null_mut());

pub fn has_delegate() -> bool {
    HAS_DELEGATE.load(SeqCst)
}

/// Whether the calling thread must leave the library's system calls to the delegate.
pub fn is_delegating() -> bool {
    has_delegate() && !is_library_thread() && {
        fork::finish_fork_in_child();
        has_delegate()
    }
}

/// Call it in a new child. Returns whether the parent had a delegate.
pub fn forget_delegate() -> bool {
    let had_delegate = HAS_DELEGATE.swap(false, SeqCst);
    IS_FORKED.fetch_or(had_delegate, SeqCst);
    had_delegate
}

/// Starts the delegate unless it runs. The calling thread has no allowlist yet, or else the delegate runs.
pub fn start_delegate() -> Result<(), Errno> {
    if has_delegate() || IS_FORKED.load(SeqCst) || is_library_thread() {
        return Ok(());
    }
    let (_signals, _caller) = (block_signals(), CALLER_LOCK.lock());
    // The first use of each makes system calls.
    (_, ()) = (get_kernel(), fork::register_handlers());
    let deadline = Instant::now() + THREAD_TIMEOUT;
    while !has_delegate() {
        let (sender, receiver) = mpsc::channel();
        let run_thread = move || {
            if let Err(error) = install_allowlist() {
                print_warning(format_args!("the library's threads have no seccomp filter: {error}"));
            }
            drop(sender);
            serve_callers();
        };
        match spawn_critical_thread("coldpool-proxy", run_thread) {
            Ok(_) => HAS_DELEGATE.store(receiver.recv() == Err::<(), _>(mpsc::RecvError), SeqCst),
            Err(_) if Instant::now() < deadline => sleep_on_futex(THREAD_POLL_INTERVAL),
            Err(error) => {
                print_warning(format_args!(
                    "cannot start a thread before the program's seccomp filter: {error}"
                ));
                return Err(Errno::AGAIN);
            }
        }
    }
    Ok(())
}

fn serve_callers() {
    loop {
        let retry_delay = retry_registration_thread().and_then(|delay| Timespec::try_from(delay).ok());
        let _ = futex::wait(&TURN, futex::Flags::PRIVATE, CALLER, retry_delay.as_ref());
        if TURN.load(SeqCst) == DELEGATE {
            run_received_task(CALLER);
        }
    }
}

fn pass_turn(peer: u32) {
    TURN.store(peer, SeqCst);
    let _ = futex::wake(&TURN, futex::Flags::PRIVATE, 1);
}

/// Runs the task of `peer`, and passes the turn back. Returns false if there is none.
fn run_received_task(peer: u32) -> bool {
    // SAFETY: `peer` has stored a pointer to a `Task`, and waits in `exchange_task` until it gets the turn.
    let Some(task) = (unsafe { TASK.swap(ptr::null_mut(), SeqCst).cast::<Task<'_>>().as_mut() }) else {
        return false;
    };
    task();
    pass_turn(peer);
    true
}

/// Makes `peer` call `function`, and meanwhile runs the tasks that it sends back. One of the two threads runs at a
/// time, so `function` need not be `Send`. It must not return a lock's guard.
fn exchange_task<T>(peer: u32, function: impl FnOnce() -> T) -> T {
    let (mut function, mut result) = (Some(function), None);
    let mut task: Task<'_> = &mut || result = function.take().map(|function| function());
    TASK.store((&raw mut task).cast(), SeqCst);
    pass_turn(peer);
    loop {
        while TURN.load(SeqCst) == peer {
            let _ = futex::wait(&TURN, futex::Flags::PRIVATE, peer, None);
        }
        if !run_received_task(peer) {
            return result.expect("the peer has run the task");
        }
    }
}

/// Calls `function` on a thread whose filter allows the library's system calls. The caller holds no lock of the library.
pub fn run_on_delegate<T>(function: impl FnOnce() -> T) -> T {
    if !is_delegating() {
        return function();
    }
    let (_signals, _caller) = (block_signals(), CALLER_LOCK.lock());
    exchange_task(DELEGATE, function)
}

/// Makes a system call of the program on the thread that asked for it, so that the filter of that thread judges it.
/// `was_delegating` is the value of [`is_delegating`] there.
pub fn run_on_caller<T>(was_delegating: bool, call: impl FnOnce() -> T) -> T {
    if was_delegating && is_library_thread() { exchange_task(CALLER, call) } else { call() }
}

/// Unlike the C library's sleeps, this is no cancellation point, and every allowlist permits it.
pub fn sleep_on_futex(duration: Duration) {
    let _ =
        futex::wait(&AtomicU32::new(0), futex::Flags::PRIVATE, 0, Timespec::try_from(duration).ok().as_ref());
}
