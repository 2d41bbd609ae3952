//! The one [`Attachment`] of the process: its lock, its registration thread and its `fork` handlers.

use std::cell::Cell;
use std::env;
use std::mem::{self, ManuallyDrop};
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Once, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use coldpool_linux::thread::spawn_critical_thread;
use coldpool_protocol::launch;

use crate::attachment::Attachment;
use crate::print_warning;
use crate::range_filter::ADVISED_FILTER;

/// How long the first advice waits for the service. The promised limit is 2 s.
const FIRST_ADVICE_TIMEOUT: Duration = Duration::from_millis(1800);
/// How long any later call waits for the service. One that queues behind another stays under the promised 100 ms.
pub const SERVICE_TIMEOUT: Duration = Duration::from_millis(40);

struct ProcessState {
    attachment: Attachment,
    /// Runs while a registration is pending.
    registration_thread: Option<Thread>,
    is_awaiting_service: bool,
    has_seen_advice: bool,
    /// Advising threads. Each is notified of a refusal for lack of capacity, and is disconnected once nothing is due.
    waiters: Vec<Sender<()>>,
}

/// Discards hold it for reading. A discard that is in progress while a mapping is split is cut short before Linux 6.17.
static STATE: RwLock<ProcessState> = RwLock::new(ProcessState {
    attachment: Attachment::new(),
    registration_thread: None,
    is_awaiting_service: false,
    has_seen_advice: false,
    waiters: Vec::new(),
});

thread_local! {
    /// The lock, from the handler before `fork` to the one after it.
    static FORK_GUARD: Cell<Option<ManuallyDrop<RwLockWriteGuard<'static, ProcessState>>>> = const { Cell::new(None) };
}

fn lock_for_reading() -> RwLockReadGuard<'static, ProcessState> {
    STATE.read().expect("a panic under the lock aborts the process")
}

fn lock_for_writing() -> RwLockWriteGuard<'static, ProcessState> {
    static FORK_HANDLERS: Once = Once::new();
    // SAFETY: the handlers take no arguments, and a preloaded library is never unloaded.
    FORK_HANDLERS.call_once(|| unsafe {
        libc::pthread_atfork(Some(prepare_fork), Some(finish_fork_in_parent), Some(finish_fork_in_child));
    });
    let deadline = Instant::now() + SERVICE_TIMEOUT;
    let mut state = STATE.write().expect("a panic under the lock aborts the process");
    state.attachment.deadline = Some(deadline);
    state
}

/// Calls `inspect` while no other thread changes the attachment or an advised mapping.
pub fn inspect_attachment<T>(inspect: impl FnOnce(&Attachment) -> T) -> T {
    inspect(&lock_for_reading().attachment)
}

/// Calls `update` under the lock, and leaves the registrations that it makes due to the background.
pub fn update_attachment<T>(update: impl FnOnce(&mut Attachment) -> T) -> T {
    let mut state = lock_for_writing();
    let result = update(&mut state.attachment);
    state.finish_update();
    result
}

/// Handles `MADV_MERGEABLE`. Ends the process if its first advice is refused for lack of capacity.
pub fn advise_range(addresses: &Range<usize>) {
    let start = Instant::now();
    let mut state = lock_for_writing();
    let is_first = !mem::replace(&mut state.has_seen_advice, true);
    state.attachment.opt_in(addresses);
    let is_due =
        state.attachment.ranges.get_next_due_time().is_some_and(|due_time| due_time <= Instant::now());
    let (sender, refusals) = mpsc::channel();
    // QEMU advises a dozen ROMs, which would each time out on a hung service.
    let waiter = (is_due && !state.is_awaiting_service).then_some(sender);
    state.waiters.extend(waiter);
    state.finish_update();
    drop(state);
    let timeout = if is_first { FIRST_ADVICE_TIMEOUT } else { SERVICE_TIMEOUT };
    match refusals.recv_timeout(timeout.saturating_sub(start.elapsed())) {
        Ok(()) if is_first && env::var_os(launch::ALLOW_UNPOOLED_VARIABLE).is_none() => {
            print_warning(format_args!(
                "the VM does not fit and cannot start; with --allow-unpooled it would run outside the pool"
            ));
            // SAFETY: the call ends the process. Exit handlers would run in the middle of the program's own call.
            unsafe { libc::_exit(launch::OUT_OF_CAPACITY_EXIT_STATUS) }
        }
        Err(RecvTimeoutError::Timeout) if is_first => {
            print_warning(format_args!(
                "the service did not answer within {timeout:?}; the VM joins the pool later"
            ));
        }
        _ => {}
    }
}

impl ProcessState {
    fn finish_update(&mut self) {
        self.attachment.store_filter();
        self.attachment.report_unpooled_memory();
        if self.attachment.ranges.get_next_due_time().is_none() {
            return;
        }
        match &self.registration_thread {
            Some(registration_thread) => registration_thread.unpark(),
            None => match spawn_critical_thread("coldpool-attach", run_registration_loop) {
                Ok(handle) => self.registration_thread = Some(handle.thread().clone()),
                Err(error) => print_warning(format_args!("cannot start the registration thread: {error}")),
            },
        }
    }
}

fn run_registration_loop() {
    let mut state = lock_for_writing();
    loop {
        let registration = state.attachment.begin_registration();
        state.attachment.report_unpooled_memory();
        state.is_awaiting_service = registration.is_some();
        if let Some(registration) = registration {
            drop(state);
            let outcome = registration
                .connection
                .register_range(registration.addresses.clone(), &registration.cancellation);
            let is_out_of_capacity = outcome.is_out_of_capacity;
            state = lock_for_writing();
            state.attachment.finish_registration(&registration, outcome);
            if is_out_of_capacity {
                state.waiters.iter().for_each(|waiter| _ = waiter.send(()));
            }
            continue;
        }
        state.waiters.clear();
        let Some(due_time) = state.attachment.ranges.get_next_due_time() else {
            state.registration_thread = None;
            return;
        };
        drop(state);
        thread::park_timeout(due_time.saturating_duration_since(Instant::now()));
        state = lock_for_writing();
    }
}

extern "C" fn prepare_fork() {
    let mut state = lock_for_writing();
    state.attachment.prepare_fork();
    FORK_GUARD.set(Some(ManuallyDrop::new(state)));
}

extern "C" fn finish_fork_in_parent() {
    if let Some(mut state) = FORK_GUARD.take().map(ManuallyDrop::into_inner) {
        state.finish_update();
    }
}

extern "C" fn finish_fork_in_child() {
    if let Some(mut state) = FORK_GUARD.take().map(ManuallyDrop::into_inner) {
        (state.registration_thread, state.is_awaiting_service) = (None, false);
        // A thread that does not exist here may hold the lock of a channel.
        mem::forget(mem::take(&mut state.waiters));
        ADVISED_FILTER.reset_in_child();
        state.attachment.reset_in_child();
        state.finish_update();
    }
}
