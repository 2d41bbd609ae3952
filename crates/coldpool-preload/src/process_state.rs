//! The one [`Attachment`] of the process: its lock and its registration thread.
//!
//! No code of the program runs under the lock, and the holder waits for none: signals are blocked meanwhile.

use std::cell::{Cell, UnsafeCell};
use std::ops::Range;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Mutex, RwLock, RwLockWriteGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use coldpool_linux::signals::block_signals;
use coldpool_linux::thread::spawn_critical_thread;
use rustix::process::Pid;

use crate::advised_ranges::State;
use crate::attachment::Attachment;
use crate::confinement::{run_on_delegate, sleep_on_futex};
use crate::fork;
use crate::range_filter::ADVISED_FILTER;
use crate::startup::{await_admission, has_started};

/// How long a call of a running VM waits for the service. One that queues behind another stays under the promised 100 ms.
pub const SERVICE_TIMEOUT: Duration = Duration::from_millis(40);
/// How long a starting VM waits for the registration thread. Without a free task it could not start a vCPU either.
pub const THREAD_TIMEOUT: Duration = Duration::from_secs(30);
pub const THREAD_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(2);
const THREAD_NAME: &str = "coldpool-attach";
/// After this long without a range that is due, the registration thread exits.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const UNPOISONED: &str = "a panic under the lock aborts the process";

/// The registration thread until there is a client, and then a thread of the client, which stays.
static LIBRARY_THREAD_ID: AtomicI32 = AtomicI32::new(0);

thread_local! {
    /// This thread has failed to start the registration thread. The seccomp filters of others may forbid an attempt.
    static LACKS_THREAD: Cell<bool> = const { Cell::new(false) };
}

struct ProcessState {
    attachment: Attachment,
    /// Once there is a client, that starts the thread, because a call in a signal handler cannot.
    /// The inner value is `None` until the thread has taken the lock.
    registration_thread: Option<Option<Thread>>,
    is_awaiting_service: bool,
    /// Advising threads. Each is notified of a refusal for lack of capacity, and is disconnected once nothing is due.
    waiters: Vec<Sender<usize>>,
}

struct Locks {
    /// Discards hold it for reading. A discard that is in progress while a mapping is split is cut short before Linux 6.17.
    state: RwLock<ProcessState>,
    /// Serializes the insertion of ranges. Lock it before `state`.
    insertion: Mutex<()>,
}

impl Locks {
    const fn new(attachment: Attachment) -> Self {
        let state = ProcessState {
            attachment,
            registration_thread: None,
            is_awaiting_service: false,
            waiters: Vec::new(),
        };
        Self { state: RwLock::new(state), insertion: Mutex::new(()) }
    }
}

struct ReplaceableLocks(UnsafeCell<Locks>);

// SAFETY: `Locks` is `Sync`, and is replaced only while the process has one thread.
unsafe impl Sync for ReplaceableLocks {}

static STATE: ReplaceableLocks = ReplaceableLocks(UnsafeCell::new(Locks::new(Attachment::new())));

/// Leaks the previous state, whose locks and client belong to threads of the parent.
///
/// # Safety
/// The process has one thread, which holds none of the locks.
pub unsafe fn replace_state(attachment: Attachment) {
    // SAFETY: the caller's guarantee excludes other references.
    unsafe { STATE.0.get().write(Locks::new(attachment)) };
}

fn get_locks() -> &'static Locks {
    fork::finish_fork_in_child();
    fork::register_handlers();
    // SAFETY: see `replace_state`.
    unsafe { &*STATE.0.get() }
}

fn lock_for_writing() -> RwLockWriteGuard<'static, ProcessState> {
    let deadline = Instant::now() + SERVICE_TIMEOUT;
    let mut state = get_locks().state.write().expect(UNPOISONED);
    state.attachment.deadline = Some(deadline);
    state
}

/// Calls `inspect` while no other thread changes the attachment or a pooled mapping.
pub fn inspect_attachment<T>(inspect: impl FnOnce(&Attachment) -> T) -> T {
    run_on_delegate(|| inspect_without_delegate(inspect))
}

/// Like [`inspect_attachment`], where `inspect` makes only the program's own system calls.
pub fn inspect_without_delegate<T>(inspect: impl FnOnce(&Attachment) -> T) -> T {
    let _signals = block_signals();
    inspect(&get_locks().state.read().expect(UNPOISONED).attachment)
}

/// Calls `update` under the lock, and leaves the registrations that it makes due to the background.
pub fn update_attachment<T>(update: impl FnOnce(&mut Attachment) -> T) -> T {
    run_on_delegate(|| update_state(|state| update(&mut state.attachment)))
}

/// Like [`update_attachment`], for an update that makes no registration due.
pub fn update_without_registration<T>(update: impl FnOnce(&mut Attachment) -> T) -> T {
    let _signals = block_signals();
    run_on_delegate(|| update(&mut lock_for_writing().attachment))
}

/// Like `recv_timeout`. In a process without a client, it also serves the connection, which may have no thread.
pub fn receive_while_reporting<T>(receiver: &Receiver<T>, timeout: Duration) -> Result<T, RecvTimeoutError> {
    let deadline = Instant::now() + timeout;
    let get_remaining_time = || deadline.saturating_duration_since(Instant::now());
    while inspect_attachment(|attachment| attachment.start_failure.is_some()) {
        update_without_registration(Attachment::report_unpooled_memory);
        match receiver.recv_timeout(get_remaining_time().min(REPORT_POLL_INTERVAL)) {
            Err(RecvTimeoutError::Timeout) if Instant::now() < deadline => {}
            result => return result,
        }
    }
    receiver.recv_timeout(get_remaining_time())
}

fn update_state<T>(update: impl FnOnce(&mut ProcessState) -> T) -> T {
    let _signals = block_signals();
    let mut state = lock_for_writing();
    let result = update(&mut state);
    state.finish_update();
    result
}

/// Slows a program that changes ranges faster than they are pooled again, since each is unlimited until then.
pub fn await_registration_backlog() {
    const MAX_BACKLOG_COUNT: usize = 16;
    let (_signals, deadline) = (block_signals(), Instant::now() + SERVICE_TIMEOUT);
    let has_backlog = |attachment: &Attachment| {
        attachment.connection.is_some() && attachment.count_due_changes() > MAX_BACKLOG_COUNT
    };
    while inspect_attachment(has_backlog) && Instant::now() < deadline {
        sleep_on_futex(Duration::from_millis(1));
    }
}

/// Returns the id of a thread that has the credentials of all the library's threads.
pub fn get_library_thread_id() -> Option<Pid> {
    Pid::from_raw(LIBRARY_THREAD_ID.load(Ordering::Relaxed))
}

/// Adds the mapped parts of `addresses` that are not advised yet.
pub fn insert_range(addresses: &Range<usize>, range_state: &State) {
    run_on_delegate(|| insert_and_update(addresses, range_state, |_| {}));
}

fn insert_and_update<T>(
    addresses: &Range<usize>,
    range_state: &State,
    update: impl FnOnce(&mut ProcessState) -> T,
) -> T {
    let _signals = block_signals();
    let _serialized = get_locks().insertion.lock().expect(UNPOISONED);
    let gaps = lock_for_writing().attachment.begin_insertion(addresses, range_state);
    if !gaps.is_empty() {
        // A call that passed the filter earlier could change the mappings after they are registered.
        ADVISED_FILTER.wait_for_unlocked_calls();
    }
    update_state(|state| {
        for gap in &gaps {
            state.attachment.end_change(gap);
            state.attachment.remove_unmapped_ranges(gap);
        }
        update(state)
    })
}

/// Handles `MADV_MERGEABLE`. Ends a starting VM that is refused for lack of capacity. Call it on the delegate.
pub fn advise_range(addresses: &Range<usize>) {
    let (start, (sender, refusals)) = (Instant::now(), mpsc::channel());
    let timeout = insert_and_update(addresses, &State::new_due(), |state| {
        fork::end_dormancy();
        state.attachment.opt_in(addresses);
        let is_registering = |state: &State| matches!(state, State::Registering(_));
        let ranges = &state.attachment.ranges;
        if ranges.has_due_range()
            || ranges.iterate_overlapping(addresses).any(|range| is_registering(&range.state))
        {
            state.waiters.push(sender);
        }
        // QEMU advises a dozen ROMs, which would each time out on a hung service.
        if state.is_awaiting_service { Duration::ZERO } else { SERVICE_TIMEOUT }
    });
    let start = if LACKS_THREAD.get() { await_registration_thread() } else { start };
    await_admission(&refusals, start, timeout);
}

/// Holds up a starting VM until the registration thread runs, or has failed for [`THREAD_TIMEOUT`]. Returns the time.
fn await_registration_thread() -> Instant {
    let is_overdue = |attachment: &Attachment| {
        attachment
            .start_failure
            .as_ref()
            .is_some_and(|failure| failure.first_time.elapsed() >= THREAD_TIMEOUT)
    };
    while !has_started() && !inspect_attachment(is_overdue) && retry_registration_thread().is_some() {
        thread::sleep(THREAD_POLL_INTERVAL);
    }
    Instant::now()
}

/// Repeats the calling thread's failed attempt to start the registration thread, if that is due. Returns the delay
/// until the next one, unless none is needed.
pub fn retry_registration_thread() -> Option<Duration> {
    let get_delay = |attachment: &Attachment| {
        let retry_time = attachment.start_failure.as_ref().map(|failure| failure.retry_time);
        retry_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()))
    };
    if LACKS_THREAD.get() && inspect_attachment(get_delay).is_zero() {
        LACKS_THREAD.set(false);
        update_attachment(|_| {});
    }
    LACKS_THREAD.get().then(|| inspect_attachment(get_delay))
}

impl ProcessState {
    fn finish_update(&mut self) {
        self.attachment.store_filter();
        self.attachment.report_unpooled_memory();
        if self.attachment.ranges.get_next_due_time().is_none() && self.waiters.is_empty() {
            return;
        }
        if let Some(registration_thread) = &self.registration_thread {
            return registration_thread.iter().for_each(Thread::unpark);
        }
        if fork::is_dormant() {
            return;
        }
        self.registration_thread = Some(None);
        if let Some(connection) = &self.attachment.connection {
            return connection.client.request_thread(THREAD_NAME, run_registration_loop);
        }
        coldpool_linux::thread::fill_thread_caches();
        if let Err(error) = spawn_critical_thread(THREAD_NAME, run_registration_loop) {
            self.registration_thread = None;
            LACKS_THREAD.set(true);
            self.attachment.record_thread_failure(&error);
        }
    }
}

fn run_registration_loop() {
    let (thread, mut is_idle) = (thread::current(), false);
    let mut state = lock_for_writing();
    state.registration_thread = Some(Some(thread));
    while !fork::is_dormant() {
        let registration = state.attachment.begin_registration();
        let client_thread_id =
            state.attachment.connection.as_ref().and_then(|connection| connection.client.get_thread_id());
        LIBRARY_THREAD_ID
            .store(client_thread_id.unwrap_or_else(rustix::thread::gettid).as_raw_pid(), Ordering::Relaxed);
        let was_idle = std::mem::take(&mut is_idle);
        state.attachment.report_unpooled_memory();
        state.is_awaiting_service = registration.is_some();
        if let Some(registration) = registration {
            drop(state);
            let outcome = registration.connection.register_range(
                registration.addresses.clone(),
                &registration.cancellation,
                registration.is_new,
            );
            let is_out_of_capacity = outcome.is_out_of_capacity;
            state = lock_for_writing();
            state.attachment.finish_registration(&registration, outcome);
            if is_out_of_capacity {
                let refused_bytes = state.attachment.ranges.sum_refused_bytes();
                state.waiters.iter().for_each(|waiter| _ = waiter.send(refused_bytes));
            }
            continue;
        }
        if let Some((connection, addresses)) = state.attachment.begin_recheck() {
            drop(state);
            let is_yielded =
                connection.is_some_and(|connection| connection.has_other_userfaultfd(&addresses));
            state = lock_for_writing();
            if !is_yielded {
                state.attachment.end_yield(&addresses);
            }
            continue;
        }
        // A starting VM waits for the next attempts, so that it is admitted before its guest runs.
        if !state.attachment.ranges.has_due_range()
            && (state.attachment.start_failure.is_none() || has_started())
        {
            state.waiters.clear();
        }
        let due_time = state.attachment.get_next_due_time();
        if due_time.is_none() && (was_idle || state.attachment.connection.is_none()) {
            break;
        }
        drop(state);
        let wake_time = due_time.unwrap_or_else(|| Instant::now() + IDLE_TIMEOUT);
        thread::park_timeout(wake_time.saturating_duration_since(Instant::now()));
        is_idle = due_time.is_none() && wake_time <= Instant::now();
        state = lock_for_writing();
    }
    state.registration_thread = None;
}
