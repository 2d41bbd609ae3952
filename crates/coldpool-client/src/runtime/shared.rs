//! What the client's threads have in common.

use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::process::generate_random;
use coldpool_linux::sync::{Condvar, Mutex, MutexGuard};
use coldpool_linux::thread::Yielder;
use coldpool_linux::thread_states::ThreadDirectory;
use coldpool_linux::userfaultfd::FaultScope;
use coldpool_linux::waker::Waker;
use coldpool_protocol::{BASIC_SEGMENT_LIMIT, EvictionMode};

use super::fault_poller::FaultPoller;
use super::state::{ClientState, ControlCounters, SpillThreadState};
use super::worker_counts::WorkerCounts;
use crate::addresses::Addresses;
use crate::allowance::MemoryUsage;
use crate::core::Core;
use crate::error::{Context, Error, FailureAction, print_error};
use crate::heuristics::speculation::Speculation;
use crate::memory::KernelHandles;
use crate::shard::{ChunkFilter, Shard, can_bypass};
use crate::store::Store;
use crate::store::descriptor_limit::raise_descriptor_limit;
use crate::store::segment_table::ChecksumKey;

/// How long the first scans wait for the type of a new mount, if only its file system can tell.
const FILE_SYSTEM_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
pub enum DirectIoError {
    #[error("descriptor {0} does direct I/O through a file system or driver that does not pin pages")]
    Unpinned(RawFd),
    #[error("cannot rule out direct I/O that does not pin pages: {0}")]
    Io(#[from] io::Error),
}

pub struct Shared {
    state: Mutex<ClientState>,
    pub store: Arc<Store>,
    pub handles: Arc<KernelHandles>,
    pub checksum_key: ChecksumKey,
    pub control_waker: Waker,
    pub fault_poller: FaultPoller,
    /// Signalled when a fault waits for a disk worker.
    pub disk_condition: Condvar,
    /// Signalled when readahead work appears.
    pub readahead_condition: Condvar,
    /// Signalled when the spill thread may have a task.
    pub spill_condition: Condvar,
    /// Lock it before `state`.
    pub descriptors: Mutex<DescriptorDirectory>,
    /// `None` if a security policy denies it.
    pub threads: Option<ThreadDirectory>,
    /// As the service last set it.
    pub eviction_mode: Mutex<EvictionMode>,
    /// Since when the service has sent nothing. `None` while an admission works without it.
    pub silence_start: Mutex<Option<Instant>>,
    pub is_registration_awaiting_service: AtomicBool,
    /// The size of the bases and the shared segments that the client holds.
    pub shared_file_bytes: AtomicUsize,
    /// When a connection last ended, or was established after that.
    pub reconnection_time: Mutex<Option<Instant>>,
    /// Since when the attempts to connect have found something other than the socket of a dead service.
    pub rejection_time: Mutex<Option<Instant>>,
    is_connected: AtomicBool,
    is_shut_down: AtomicBool,
}

impl Shared {
    pub fn new(fault_scope: FaultScope, failure_action: FailureAction) -> Result<Self, Error> {
        raise_descriptor_limit(BASIC_SEGMENT_LIMIT);
        let checksum_key = ChecksumKey(generate_random().context("generate a checksum key")?);
        let descriptors =
            DescriptorDirectory::open(FILE_SYSTEM_TIMEOUT).context("open /proc/thread-self/fd")?;
        let shard_descriptors =
            descriptors.open_with_shared_cache(Duration::ZERO).context("open /proc/thread-self/fd")?;
        let handles = Arc::new(KernelHandles::open(fault_scope)?);
        let usage = Arc::new(MemoryUsage::default());
        let store = Arc::new(Store::new(Arc::clone(&usage)));
        let state = ClientState {
            core: Core::new(Arc::clone(&usage), Instant::now()),
            shard: Shard::new(Arc::clone(&store), usage, shard_descriptors, failure_action),
            speculation: Speculation::new(can_bypass(), std::process::id() as usize),
            workers: WorkerCounts::new(),
            spill_thread: SpillThreadState::default(),
            counters: ControlCounters::default(),
        };
        Ok(Self {
            state: Mutex::new(state),
            store,
            fault_poller: FaultPoller::new(&handles.guest_faults).context("create an epoll set")?,
            handles,
            checksum_key,
            control_waker: Waker::new().context("create an eventfd")?,
            disk_condition: Condvar::new(),
            readahead_condition: Condvar::new(),
            spill_condition: Condvar::new(),
            descriptors: Mutex::new(descriptors),
            threads: ThreadDirectory::open().ok(),
            eviction_mode: Mutex::default(),
            silence_start: Mutex::new(Some(Instant::now())),
            is_registration_awaiting_service: AtomicBool::new(false),
            shared_file_bytes: AtomicUsize::new(0),
            reconnection_time: Mutex::new(None),
            rejection_time: Mutex::new(None),
            is_connected: AtomicBool::new(false),
            is_shut_down: AtomicBool::new(false),
        })
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected.load(Ordering::Relaxed)
    }

    pub fn is_shut_down(&self) -> bool {
        self.is_shut_down.load(Ordering::SeqCst)
    }

    /// Makes the workers exit. The client must have no region.
    pub fn shut_down_workers(&self) {
        self.is_shut_down.store(true, Ordering::SeqCst);
        self.fault_poller.wake_worker();
        self.disk_condition.notify_all();
        self.readahead_condition.notify_all();
    }

    pub fn set_connected(&self, is_connected: bool) {
        self.rejection_time.lock().take_if(|_| is_connected);
        let mut reconnection_time = self.reconnection_time.lock();
        let was_connected = self.is_connected.swap(is_connected, Ordering::Relaxed);
        if was_connected || reconnection_time.is_some() {
            *reconnection_time = Some(Instant::now());
        }
    }

    /// Fails if a transfer could write to a page after it has left its region. Until a later check passes, spill
    /// space then covers nothing.
    pub fn check_direct_io(&self) -> Result<(), DirectIoError> {
        let mut descriptors = self.descriptors.lock();
        let result = match descriptors.find_unpinned_direct_io() {
            Ok(None) => Ok(()),
            Ok(Some(number)) => Err(DirectIoError::Unpinned(number)),
            Err(error) => Err(error.into()),
        };
        self.set_unpinned_io(result.is_err());
        result
    }

    /// Makes the scans use the calling thread's `/proc` directory. That of a program's thread is empty after its exit.
    pub fn reopen_descriptors(&self) -> io::Result<()> {
        self.descriptors.lock().reopen()?;
        self.lock().shard.reopen_descriptors()
    }

    /// Returns the previous value. The caller holds the lock of `descriptors`.
    pub fn set_unpinned_io(&self, has_unpinned_io: bool) -> bool {
        let mut state = self.lock();
        let had_unpinned_io = state.core.account.allowance.has_unpinned_io();
        if had_unpinned_io != has_unpinned_io {
            state.core.account.allowance.set_unpinned_io(has_unpinned_io);
            state.core.account.mark_changed();
            if !state.core.account.has_full_allowance() {
                state.core.signal_pressure();
            }
        }
        state.unlock_fair();
        had_unpinned_io
    }

    pub fn lock(&self) -> StateGuard<'_> {
        StateGuard::new(self, self.state.lock())
    }

    /// Takes the lock, and polls it before sleeping: most holds are shorter than a wake-up.
    pub fn lock_with_spinning(&self) -> StateGuard<'_> {
        const SPIN_DURATION: Duration = Duration::from_micros(100);
        let mut deadline = None;
        loop {
            if let Some(state) = self.state.try_lock() {
                return StateGuard::new(self, state);
            }
            let now = Instant::now();
            if now >= *deadline.get_or_insert(now + SPIN_DURATION) {
                return self.lock();
            }
            (0..16).for_each(|_| std::hint::spin_loop());
        }
    }

    /// Calls `inspect` under the lock. Unlike [`Self::lock`], it then makes no system call, so any thread of the program may.
    pub fn inspect_state<T>(&self, inspect: impl FnOnce(&ClientState) -> T) -> T {
        let mut state = self.state.lock();
        state.core.set_time(Instant::now());
        inspect(&state)
    }

    /// Runs one short step of background work under the lock, then hands the lock and the core to any
    /// fault that waits.
    pub fn run_step<T>(&self, yielder: &mut Yielder, step: impl FnOnce(&mut ClientState) -> T) -> T {
        let mut state = self.lock_with_spinning();
        let result = step(&mut state);
        state.unlock_fair();
        yielder.yield_if_due();
        result
    }

    /// Calls `visit` with each chunk that matches `filter`, in ascending order and in one step each.
    pub fn visit_chunks(&self, filter: ChunkFilter, mut visit: impl FnMut(&mut ClientState, &Addresses)) {
        let (mut cursor, mut yielder) = (0, Yielder::default());
        while let Some(chunk) = self.run_step(&mut yielder, |state| {
            let (chunk, _) = state.shard.get_table().find_chunks(filter, cursor..usize::MAX).next()?;
            visit(state, &chunk);
            Some(chunk)
        }) {
            cursor = chunk.end;
        }
    }
}

/// One hold of the client's lock. It gives the core the time when it begins, and wakes the threads and the faults that its
/// changes concern when it ends.
///
/// Dropping it lets the next running thread have the lock. Handing it to one that sleeps would stop all workers until
/// that one runs.
pub struct StateGuard<'a> {
    shared: &'a Shared,
    /// `None` once the lock is released.
    guard: Option<MutexGuard<'a, ClientState>>,
}

impl<'a> StateGuard<'a> {
    fn new(shared: &'a Shared, mut guard: MutexGuard<'a, ClientState>) -> Self {
        guard.core.set_time(Instant::now());
        Self { shared, guard: Some(guard) }
    }

    /// Hands the lock to a thread that waits for it.
    pub fn unlock_fair(mut self) {
        self.release_lock(MutexGuard::unlock_fair);
    }

    /// Also wakes the workers to which a fault has handed work.
    pub fn unlock_for_fault(self) {
        let (shared, step_count) = (self.shared, self.count_speculative_tasks());
        let has_disk_faults = self.shard.faults.has_disk_faults();
        drop(self);
        if has_disk_faults {
            shared.disk_condition.notify_one();
        }
        (0..step_count).take_while(|_| shared.readahead_condition.notify_one()).for_each(drop);
    }

    /// Waits for `condition` without the lock, and returns false after `deadline`. The hold must have changed nothing.
    pub fn wait_until(&mut self, condition: &Condvar, deadline: Option<Instant>) -> bool {
        let guard = self.guard.as_mut().expect("the lock is held");
        let timeout = deadline.map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
        let has_timed_out = condition.wait_for(guard, timeout).timed_out();
        guard.core.set_time(Instant::now());
        !has_timed_out
    }

    /// Calls `run` without the lock.
    pub fn run_unlocked<T>(&mut self, run: impl FnOnce() -> T) -> T {
        self.release_lock(drop);
        let result = run();
        *self = self.shared.lock();
        result
    }

    fn release_lock(&mut self, unlock: fn(MutexGuard<'a, ClientState>)) {
        let (Some(mut state), shared) = (self.guard.take(), self.shared) else { return };
        let wake_ups = state.route_events();
        let ready_ranges = state.shard.faults.take_ready_ranges();
        let messages = state.shard.messages.take_messages();
        unlock(state);
        if wake_ups.fault_worker {
            shared.fault_poller.wake_worker();
        }
        for addresses in ready_ranges {
            let _ = shared.handles.guest_faults.wake(addresses);
        }
        if wake_ups.spill_thread {
            shared.spill_condition.notify_one();
        }
        if wake_ups.control_thread {
            shared.control_waker.wake();
        }
        if !messages.is_empty() {
            messages.iter().for_each(print_error);
            shared.state.lock().shard.messages.finish_printing(messages.len());
            shared.control_waker.wake();
        }
    }
}

impl Deref for StateGuard<'_> {
    type Target = ClientState;

    fn deref(&self) -> &ClientState {
        self.guard.as_ref().expect("the lock is held")
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut ClientState {
        self.guard.as_mut().expect("the lock is held")
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        self.release_lock(drop);
    }
}
