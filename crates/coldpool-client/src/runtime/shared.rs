//! What the client's threads have in common.

use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::memory_map::MappingProperties;
use coldpool_linux::process::generate_random;
use coldpool_linux::signals::block_signals;
use coldpool_linux::thread::{SharedTask, Yielder};
use coldpool_linux::thread_states::ThreadDirectory;
use coldpool_linux::waker::Waker;
use coldpool_protocol::{BASIC_SEGMENT_LIMIT, EvictionMode};
use smallvec::SmallVec;

use super::fault_poller::FaultPoller;
use super::state::{ClientState, ControlCounters, SpillThreadState};
use super::thread_requests::ThreadRequests;
use super::worker_counts::{WorkerCounts, WorkerKind};
use crate::addresses::Addresses;
use crate::allowance::MemoryUsage;
use crate::core::Core;
use crate::error::{Context, Error, FailureAction, print_error};
use crate::heuristics::speculation::Speculation;
use crate::memory::{AdoptedRange, Cancellation, GuestMemory, KernelHandles};
use crate::shard::{ChunkFilter, Region, Shard, ShardSet, StripedRegion, can_bypass};
use crate::store::Store;
use crate::store::descriptor_limit::raise_descriptor_limit;
use crate::store::segment_table::ChecksumKey;
use crate::sync::{ArcMutexGuard, Condvar, Mutex, MutexGuard, SpinLimit, spin_on_lock};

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
    spin_limit: SpinLimit,
    pub store: Arc<Store>,
    /// The same locks as in `state`. The lock order is `descriptors`, `state`, shards, store.
    shards: Vec<Arc<Mutex<Shard>>>,
    /// One per shard.
    pub handles: Vec<Arc<KernelHandles>>,
    pub checksum_key: ChecksumKey,
    pub control_waker: Waker,
    pub fault_poller: FaultPoller,
    /// Signalled when a fault waits for a disk worker.
    pub disk_condition: Condvar,
    /// Signalled when readahead work appears.
    pub readahead_condition: Condvar,
    /// See [`Self::wake_spill_thread`].
    pub spill_condition: Condvar,
    pub thread_requests: ThreadRequests,
    /// What the bulk workers join.
    pub bulk_task: SharedTask,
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
    /// The client has one shard for each of `handles`.
    pub fn new(handles: Vec<Arc<KernelHandles>>, failure_action: FailureAction) -> Result<Self, Error> {
        raise_descriptor_limit(BASIC_SEGMENT_LIMIT);
        let checksum_key = ChecksumKey(generate_random().context("generate a checksum key")?);
        let descriptors =
            DescriptorDirectory::open(FILE_SYSTEM_TIMEOUT).context("open /proc/thread-self/fd")?;
        let shard_descriptors =
            descriptors.open_with_shared_cache(Duration::ZERO).context("open /proc/thread-self/fd")?;
        let shard_count = handles.len();
        let usage = Arc::new(MemoryUsage::default());
        let store = Arc::new(Store::new(Arc::clone(&usage)));
        let shard_descriptors = Arc::new(Mutex::new(shard_descriptors));
        let create_shard = |_| {
            Shard::new(Arc::clone(&store), Arc::clone(&usage), Arc::clone(&shard_descriptors), failure_action)
        };
        let shards: Vec<_> = (0..shard_count).map(create_shard).map(Mutex::new).map(Arc::new).collect();
        let state = ClientState {
            core: Core::new(Arc::clone(&usage), Instant::now()),
            shards: ShardSet::new(&shards),
            speculation: Speculation::new(can_bypass(), std::process::id() as usize),
            copy_cache: None,
            workers: WorkerCounts::new(shard_count),
            spill_thread: SpillThreadState::default(),
            counters: ControlCounters::default(),
        };
        Ok(Self {
            state: Mutex::new(state),
            spin_limit: SpinLimit::default(),
            store,
            shards,
            fault_poller: FaultPoller::new(handles.iter().map(|handles| handles.guest_faults.as_fd()))
                .context("create an epoll set")?,
            handles,
            checksum_key,
            control_waker: Waker::new().context("create an eventfd")?,
            disk_condition: Condvar::new(),
            readahead_condition: Condvar::new(),
            spill_condition: Condvar::new(),
            thread_requests: ThreadRequests::default(),
            bulk_task: SharedTask::default(),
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

    /// Call it when the spill thread may have a task. It is started if it has exited.
    pub fn wake_spill_thread(&self) {
        self.spill_condition.notify_one();
        self.thread_requests.request_missing_spill_thread();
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
        // The shards share one directory.
        self.shards[0].lock().reopen_descriptors()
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

    /// Creates the staging area and the page table of each stripe of `range`, which stays as it is.
    pub fn create_region(
        &self,
        range: &AdoptedRange,
        properties: MappingProperties,
        preserves_holes: bool,
        cancellation: &Cancellation,
    ) -> Result<StripedRegion, Error> {
        let addresses = range.get_addresses();
        let layout = {
            let _signals = block_signals();
            self.state.lock().shards.choose_layout(addresses.len())
        };
        let create_stripe = |stripe: Addresses| {
            let handles = Arc::clone(&self.handles[layout.get_shard_index(stripe.start)]);
            let mut memory = GuestMemory::new(range.get_part(&stripe), properties, handles)?;
            (memory.preserves_holes, memory.cancellation) = (preserves_holes, cancellation.clone());
            Region::new(memory)
        };
        Ok(StripedRegion {
            stripes: layout.split_range(&addresses).map(create_stripe).collect::<Result<_, _>>()?,
            addresses,
        })
    }

    pub fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    /// Calls `step` under the lock of shard `index` alone, and then takes the core's lock, which routes its events.
    /// Steps on different shards run in parallel.
    pub fn lock_after_shard_step<T>(
        &self,
        index: usize,
        step: impl FnOnce(&mut Shard) -> T,
    ) -> (StateGuard<'_>, T) {
        /// About as long as several workers hold the core's lock to begin a fault each.
        const CORE_SPIN_DURATION: Duration = Duration::from_micros(25);
        /// Then the caller waits for the shard with the core's lock, which stops the workers of all other shards.
        const MAX_ATTEMPT_COUNT: usize = 3;
        if self.shards.len() == 1 {
            // One lock has less overhead than two that exclude the same threads.
            let mut state = self.lock_with_spinning();
            let result = step(state.shards.get_shard_mut(index));
            return (state, result);
        }
        let lock = &self.shards[index];
        let lock_shard =
            || self.spin_limit.poll_lock(|| lock.try_lock_arc()).unwrap_or_else(|| lock.lock_arc());
        let mut shard = lock_shard();
        let result = step(&mut shard);
        for _ in 0..MAX_ATTEMPT_COUNT {
            // Waiting would violate the lock order.
            if let Some(mut state) = spin_on_lock(CORE_SPIN_DURATION, || self.state.try_lock()) {
                state.shards.adopt_guard(index, shard);
                return (StateGuard::new(self, state), result);
            }
            self.unlock_shard(index, shard);
            shard = lock_shard();
        }
        self.unlock_shard(index, shard);
        let mut state = self.lock_with_spinning();
        state.shards.get_shard_mut(index);
        (state, result)
    }

    /// Hands the shard to a holder of the core's lock that may wait for it, and wakes the faults that are resolved.
    fn unlock_shard(&self, index: usize, mut shard: ArcMutexGuard<Shard>) {
        let ready_ranges = shard.faults.take_ready_ranges();
        ArcMutexGuard::unlock_fair(shard);
        ready_ranges.into_iter().for_each(|addresses| self.handles[index].wake_faults(addresses));
    }

    /// Takes the lock, and polls it before sleeping: most holds are shorter than a wake-up.
    pub fn lock_with_spinning(&self) -> StateGuard<'_> {
        self.spin_limit
            .poll_lock(|| self.state.try_lock())
            .map_or_else(|| self.lock(), |state| StateGuard::new(self, state))
    }

    /// Calls `inspect` under the lock. Unlike [`Self::lock`], it then makes no system call, so any thread of the program may.
    pub fn inspect_state<T>(&self, inspect: impl FnOnce(&ClientState) -> T) -> T {
        let mut state = self.state.lock();
        state.core.set_time(Instant::now());
        let result = inspect(&state);
        state.shards.unlock_shards(drop);
        result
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
            let chunk = state.shards.find_chunk(filter, cursor..usize::MAX)?;
            visit(state, &chunk);
            Some(chunk)
        }) {
            cursor = chunk.end;
        }
    }
}

/// One hold of the core's lock, and of the shards that it uses. It gives the core the time when it begins, and wakes the threads and the faults that its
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
        self.release_locks(true);
    }

    /// Also wakes the workers to which a fault has handed work.
    pub fn unlock_for_fault(self) {
        let has_readahead_worker = self.workers.get_count(WorkerKind::Readahead) > 0;
        let (shared, step_count) =
            (self.shared, if has_readahead_worker { self.speculation.count_steps() } else { 0 });
        let has_disk_faults = self.shards.summarize_faults().queued_disk_count > 0;
        drop(self);
        if has_disk_faults {
            shared.disk_condition.notify_one();
        }
        (0..step_count).take_while(|_| shared.readahead_condition.notify_one()).for_each(drop);
    }

    /// Waits for `condition` without the lock, and returns false after `deadline`. The hold must have changed nothing.
    pub fn wait_until(&mut self, condition: &Condvar, deadline: Option<Instant>) -> bool {
        let guard = self.guard.as_mut().expect("the lock is held");
        guard.shards.unlock_shards(drop);
        let timeout = deadline.map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
        let has_timed_out = condition.wait_for(guard, timeout).timed_out();
        guard.core.set_time(Instant::now());
        !has_timed_out
    }

    /// Calls `run` without the lock.
    pub fn run_unlocked<T>(&mut self, run: impl FnOnce() -> T) -> T {
        self.release_locks(false);
        let result = run();
        *self = self.shared.lock();
        result
    }

    fn release_locks(&mut self, is_fair: bool) {
        let (Some(mut state), shared) = (self.guard.take(), self.shared) else { return };
        let wake_ups = state.route_events();
        let (mut ready_ranges, mut messages) = (SmallVec::<[_; 4]>::new(), Vec::new());
        for (index, shard) in state.shards.iterate_locked_shards() {
            ready_ranges
                .extend(shard.faults.take_ready_ranges().into_iter().map(|addresses| (index, addresses)));
            messages.extend(shard.messages.take_messages().into_iter().map(|message| (index, message)));
        }
        if is_fair {
            state.shards.unlock_shards(ArcMutexGuard::unlock_fair);
            MutexGuard::unlock_fair(state);
        } else {
            state.shards.unlock_shards(drop);
            drop(state);
        }
        if wake_ups.fault_worker {
            shared.fault_poller.wake_worker();
        }
        for (index, addresses) in ready_ranges {
            shared.handles[index].wake_faults(addresses);
        }
        if wake_ups.spill_thread {
            shared.wake_spill_thread();
        }
        if wake_ups.control_thread {
            shared.control_waker.wake();
        }
        if !messages.is_empty() {
            messages.iter().for_each(|(_, message)| print_error(message));
            messages.iter().for_each(|(index, _)| shared.shards[*index].lock().messages.finish_printing(1));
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
        self.release_locks(false);
    }
}
