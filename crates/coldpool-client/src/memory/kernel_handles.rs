//! The descriptors through which one shard manipulates the address space.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldpool_linux::pagemap::Pagemap;
use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::ThreadCpuClock;
use coldpool_linux::userfaultfd::{Event, FaultScope, Userfaultfd};
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, pread};

use crate::addresses::{Addresses, get_page_range};
use crate::error::{Context, Error, abort_process};

/// A move that has used this much CPU time spins. One that waits for a core or a lock is left alone.
const MAX_MOVE_CPU_TIME: Duration = Duration::from_millis(100);

/// A move into a staging area that is in progress.
pub(super) struct WatchedMove {
    pub(super) destination: Addresses,
    pub(super) clock: ThreadCpuClock,
    /// The value of `clock` when the move was first seen.
    pub(super) initial_cpu_time: Option<Duration>,
    /// The page of `destination` that was filled to end the move.
    pub(super) filled_address: Option<usize>,
}

/// The host's count of failed splits, which is the only sign of one that an unprivileged process gets.
pub(super) struct SplitFailureCounter(OwnedFd);

impl SplitFailureCounter {
    fn open() -> Result<Self, Errno> {
        let path = c"/sys/kernel/mm/transparent_hugepage/hugepages-2048kB/stats/split_failed";
        rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).map(Self)
    }

    pub(super) fn read_digits(&self) -> Option<[u8; 24]> {
        let mut digits = [0; _];
        pread(&self.0, &mut digits, 0).ok().map(|_| digits)
    }
}

pub struct KernelHandles {
    /// Registers the regions and reports their faults and discards.
    pub guest_faults: Userfaultfd,
    guest_faults_inode_number: u64,
    /// Registers the staging areas. It reports nothing, so freeing a staged page raises no event.
    pub(super) staging_faults: Arc<Userfaultfd>,
    /// Whether `guest_faults` has ever reported a discard.
    pub(super) has_seen_discard: AtomicBool,
    pub(super) pagemap: Arc<Pagemap>,
    /// `None` without huge pages or without access to `/sys`.
    pub(super) split_failure_counter: Option<Arc<SplitFailureCounter>>,
    /// The shard's lock permits one move at a time.
    pub(super) watched_move: Mutex<Option<WatchedMove>>,
    /// Whether a move has ever had to be interrupted.
    pub(super) has_seen_livelock: AtomicBool,
    /// The events that the next read returns in addition to the kernel's.
    #[cfg(test)]
    pub injected_events: Mutex<Vec<Event>>,
    #[cfg(test)]
    pub woken_ranges: Mutex<Vec<Addresses>>,
}

impl KernelHandles {
    /// Opens the handles of `shard_count` shards. They share all descriptors but `guest_faults`.
    pub fn open_all(scope: FaultScope, shard_count: usize) -> Result<Vec<Arc<Self>>, Error> {
        let userfaultfds = (0..shard_count).map(|_| Userfaultfd::open_with_unmap_events(scope));
        Self::from_userfaultfds(userfaultfds.collect::<Result<_, _>>()?)
    }

    pub fn from_userfaultfds(userfaultfds: Vec<Userfaultfd>) -> Result<Vec<Arc<Self>>, Error> {
        let staging_faults = Arc::new(Userfaultfd::open_without_events()?);
        let pagemap = Arc::new(Pagemap::open().context("open /proc/self/pagemap")?);
        let split_failure_counter = SplitFailureCounter::open().ok().map(Arc::new);
        let create_handles = |guest_faults| {
            Ok(Arc::new(Self {
                guest_faults_inode_number: rustix::fs::fstat(&guest_faults)
                    .context("inspect the userfaultfd")?
                    .st_ino,
                guest_faults,
                staging_faults: Arc::clone(&staging_faults),
                has_seen_discard: AtomicBool::new(false),
                pagemap: Arc::clone(&pagemap),
                split_failure_counter: split_failure_counter.clone(),
                watched_move: Mutex::new(None),
                has_seen_livelock: AtomicBool::new(false),
                #[cfg(test)]
                injected_events: Mutex::default(),
                #[cfg(test)]
                woken_ranges: Mutex::default(),
            }))
        };
        userfaultfds.into_iter().map(create_handles).collect()
    }

    /// Appends the pending events to `events`. That releases the callers of discards, so the shard's lock must stay held
    /// until they are applied.
    pub fn read_events(&self, events: &mut Vec<Event>) {
        if let Err(errno) = self.guest_faults.read_events(events) {
            abort_process(format_args!("cannot read the userfaultfd: {errno}"));
        }
        #[cfg(test)]
        events.append(&mut self.injected_events.lock());
    }

    /// Makes the threads that wait for a page of `addresses` repeat their access.
    pub fn wake_faults(&self, addresses: Addresses) {
        #[cfg(test)]
        self.woken_ranges.lock().push(addresses.clone());
        let _ = self.guest_faults.wake(addresses);
    }

    pub fn record_discard(&self) {
        self.has_seen_discard.store(true, Ordering::Relaxed);
    }

    /// Aborts the process if the program has closed or replaced `guest_faults`. The keeper thread holds the file
    /// open, so faults stay blocked until then.
    pub fn check_userfaultfd(&self) {
        let status = rustix::fs::fstat(&self.guest_faults);
        if !status.is_ok_and(|status| status.st_ino == self.guest_faults_inode_number) {
            abort_process("the program closed or replaced the client's userfaultfd");
        }
    }

    /// The descriptors that [`Self::interrupt_spinning_move`] uses, unless one could not be opened yet.
    pub fn get_move_descriptors(&self) -> Option<[BorrowedFd<'_>; 2]> {
        Some([self.staging_faults.as_fd(), self.pagemap.get_descriptor()?])
    }

    /// Ends a move into a staging area that has been spinning since an earlier call. The kernel tests the destination
    /// before each attempt, and under the same lock as a fill, so either the page moves or the fill succeeds.
    pub fn interrupt_spinning_move(&self) {
        let mut watched_move = self.watched_move.lock();
        let Some(watched) = watched_move.as_mut().filter(|watched| watched.filled_address.is_none()) else {
            return;
        };
        let Some(cpu_time) = watched.clock.read_time() else { return };
        if cpu_time < *watched.initial_cpu_time.get_or_insert(cpu_time) + MAX_MOVE_CPU_TIME {
            return;
        }
        let mut address = watched.destination.start;
        let scan = self.pagemap.visit_populated_pages(watched.destination.clone(), |run| {
            if run.addresses.start == address {
                address = run.addresses.end;
            }
        });
        let is_filled = scan.is_ok()
            && watched.destination.contains(&address)
            && self.staging_faults.map_zero_pages(get_page_range(address)).is_ok();
        watched.filled_address = is_filled.then_some(address);
    }
}
