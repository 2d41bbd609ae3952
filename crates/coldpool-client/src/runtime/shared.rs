//! What the client's threads have in common.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::process::generate_random;
use coldpool_linux::sync::{Condvar, Mutex, MutexGuard};
use coldpool_linux::thread::Yielder;
use coldpool_linux::thread_states::ThreadDirectory;
use coldpool_linux::waker::Waker;
use coldpool_protocol::EvictionMode;

use crate::error::{Context, Error, print_error};
use crate::memory::KernelHandles;
use crate::pager::Pager;
use crate::runtime::workers::FaultPoller;
use crate::store::descriptor_limit::raise_descriptor_limit;
use crate::store::segment_table::ChecksumKey;
use crate::{FailureAction, FaultScope};

pub const UNPINNED_IO_MESSAGE: &str = "direct I/O that does not pin pages prevents spilling";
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
    pub pager: Mutex<Pager>,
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
    /// Lock it before `pager`.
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
        raise_descriptor_limit();
        let checksum_key = ChecksumKey(generate_random().context("generate a checksum key")?);
        let descriptors =
            DescriptorDirectory::open(FILE_SYSTEM_TIMEOUT).context("open /proc/thread-self/fd")?;
        let pager_descriptors =
            descriptors.open_with_shared_cache(Duration::ZERO).context("open /proc/thread-self/fd")?;
        let handles = Arc::new(KernelHandles::open(fault_scope)?);
        Ok(Self {
            pager: Mutex::new(Pager::new(pager_descriptors, failure_action)),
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
        self.pager.lock().reopen_descriptors()
    }

    /// Returns the previous value. The caller holds the lock of `descriptors`.
    pub fn set_unpinned_io(&self, has_unpinned_io: bool) -> bool {
        let mut pager = self.pager.lock();
        let had_unpinned_io = pager.allowance.has_unpinned_io();
        if had_unpinned_io != has_unpinned_io {
            pager.allowance.set_unpinned_io(has_unpinned_io);
            pager.mark_changed();
            if !pager.has_full_allowance() {
                pager.signal_pressure();
            }
        }
        self.unlock(pager);
        had_unpinned_io
    }

    /// Takes the lock, and polls it before sleeping: most holds are shorter than a wake-up.
    pub fn lock_pager(&self) -> MutexGuard<'_, Pager> {
        const SPIN_DURATION: Duration = Duration::from_micros(100);
        let mut deadline = None;
        loop {
            if let Some(pager) = self.pager.try_lock() {
                return pager;
            }
            let now = Instant::now();
            if now >= *deadline.get_or_insert(now + SPIN_DURATION) {
                return self.pager.lock();
            }
            (0..16).for_each(|_| std::hint::spin_loop());
        }
    }

    /// Runs one short step of background work under the lock, then hands the lock and the core to any
    /// fault that waits.
    pub fn run_step<T>(&self, yielder: &mut Yielder, step: impl FnOnce(&mut Pager) -> T) -> T {
        let mut pager = self.lock_pager();
        let result = step(&mut pager);
        self.unlock(pager);
        yielder.yield_if_due();
        result
    }

    /// Releases the lock, and wakes the threads and the faults that its changes concern.
    pub fn unlock(&self, pager: MutexGuard<'_, Pager>) {
        self.unlock_with(pager, MutexGuard::unlock_fair);
    }

    /// Like [`Self::unlock`], for a worker whose next hold is far off. Handing the lock to a thread that sleeps would
    /// stop all workers until that one runs, so the next running thread gets it.
    pub fn unlock_without_handoff(&self, pager: MutexGuard<'_, Pager>) {
        self.unlock_with(pager, drop);
    }

    /// Like [`Self::unlock_without_handoff`], and wakes the workers to which a fault has handed work.
    pub fn unlock_for_fault(&self, pager: MutexGuard<'_, Pager>) {
        let (has_disk_faults, step_count) = (pager.faults.has_disk_faults(), pager.count_speculative_tasks());
        self.unlock_without_handoff(pager);
        if has_disk_faults {
            self.disk_condition.notify_one();
        }
        (0..step_count).take_while(|_| self.readahead_condition.notify_one()).for_each(drop);
    }

    fn unlock_with<'a>(&self, mut pager: MutexGuard<'a, Pager>, unlock: fn(MutexGuard<'a, Pager>)) {
        let has_resumed_faults = pager.resume_waiting_faults();
        let should_wake = pager.take_wake_request();
        let has_spill_work = pager.spill.take_wake_request();
        let ready_ranges = pager.take_ready_faults();
        let messages = pager.deferred_lines.take_messages();
        unlock(pager);
        if has_resumed_faults {
            self.fault_poller.wake_worker();
        }
        for addresses in ready_ranges {
            let _ = self.handles.guest_faults.wake(addresses);
        }
        if has_spill_work {
            self.spill_condition.notify_one();
        }
        if should_wake {
            self.control_waker.wake();
        }
        if !messages.is_empty() {
            messages.iter().for_each(print_error);
            self.pager.lock().deferred_lines.finish_printing(messages.len());
            self.control_waker.wake();
        }
    }
}
