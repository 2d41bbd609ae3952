//! Threads that coexist with a host program and with latency-critical work.

mod cache;
mod handle;
mod keeper;
mod shared_task;

use std::ffi::CString;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{io, thread};

pub use self::cache::fill_thread_caches;
use self::cache::{attach_heap, has_prepared_heaps};
pub use self::handle::ThreadHandle;
pub use self::keeper::DescriptorKeeper;
pub use self::shared_task::SharedTask;
use crate::program_exit::run_as_library_thread;
use crate::signals::block_signals;

const STACK_SIZE: usize = 512 << 10;

/// The size of the program's thread-local variables, which the C library takes out of each thread's stack.
static THREAD_STORAGE_BYTES: LazyLock<usize> = LazyLock::new(|| {
    unsafe extern "C" fn add_object(
        object: *mut libc::dl_phdr_info,
        _: usize,
        sum: *mut libc::c_void,
    ) -> i32 {
        // SAFETY: the loader passes an object with its program headers, and `sum` is the `u64` below.
        unsafe {
            let headers = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            let storage = headers.iter().find(|header| header.p_type == libc::PT_TLS);
            *sum.cast::<u64>() += storage.map_or(0, |header| header.p_memsz + header.p_align);
        }
        0
    }
    let mut byte_count = 0_u64;
    // SAFETY: `add_object` expects this argument.
    unsafe { libc::dl_iterate_phdr(Some(add_object), (&raw mut byte_count).cast()) };
    byte_count.try_into().expect("the variables fit the address space")
});

/// Spawns a thread that receives none of the host program's signals and aborts the process if it panics:
/// without it, guest threads could wait forever.
pub fn spawn_critical_thread(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<ThreadHandle> {
    let (_signals, name) = (block_signals(), CString::new(name)?);
    let run_thread = move || {
        let _ = rustix::thread::set_name(&name);
        if !has_prepared_heaps() {
            // The thread gets its heap while there is room for one.
            attach_heap();
        }
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run_as_library_thread(body))).is_err() {
            std::process::abort();
        }
    };
    ThreadHandle::spawn(STACK_SIZE + *THREAD_STORAGE_BYTES, Box::new(run_thread))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadStatus {
    Running,
    Returned,
    /// The thread ended without unwinding, as under `SECCOMP_RET_KILL_THREAD`, and still holds its locks.
    Killed,
}

/// A critical thread whose death can be observed. Dropping it waits for the thread, or aborts during a panic.
pub struct ObservedThread {
    handle: ThreadHandle,
    has_returned: Arc<AtomicBool>,
}

impl ObservedThread {
    pub fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<Self> {
        let has_returned = Arc::new(AtomicBool::new(false));
        let return_flag = Arc::clone(&has_returned);
        let handle = spawn_critical_thread(name, move || {
            body();
            return_flag.store(true, Ordering::Release);
        })?;
        Ok(Self { handle, has_returned })
    }

    pub fn poll_status(&mut self) -> ThreadStatus {
        match self.handle.try_join() {
            false => ThreadStatus::Running,
            true if self.has_returned.load(Ordering::Acquire) => ThreadStatus::Returned,
            true => ThreadStatus::Killed,
        }
    }

    /// After `timeout`, the thread finishes in the background.
    pub fn join_or_detach(mut self, timeout: Duration) {
        self.handle.join_within(timeout);
        self.handle.detach();
    }

    /// Waits until the thread has ended.
    pub fn join(&mut self) -> ThreadStatus {
        self.handle.join();
        self.poll_status()
    }
}

impl Drop for ObservedThread {
    fn drop(&mut self) {
        // The thread may run forever, and the unwinding would never reach the abort of a critical thread.
        if thread::panicking() {
            std::process::abort();
        }
        self.join();
    }
}

/// The CPU time of one thread, which any thread of the process can read.
pub struct ThreadCpuClock(libc::clockid_t);

impl ThreadCpuClock {
    /// Makes no system call.
    pub fn get_current() -> Self {
        let mut clock = 0;
        // SAFETY: the call writes only `clock`, and cannot fail for a running thread.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
        Self(clock)
    }

    /// Returns `None` after the thread's exit.
    pub fn read_time(&self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call writes only `time`.
        let result = unsafe { libc::clock_gettime(self.0, &raw mut time) };
        Some(Duration::new(time.tv_sec.try_into().ok()?, time.tv_nsec.try_into().ok()?))
            .filter(|_| result == 0)
    }
}

/// Whether `thread_id` names a thread of this process.
pub fn is_own_thread(thread_id: usize) -> bool {
    // SAFETY: signal 0 only checks that the thread exists.
    unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), thread_id, 0) == 0 }
}

/// Saves the system calls of [`is_own_thread`] for threads that it has confirmed. One that has exited can stay.
#[derive(Default)]
pub struct OwnThreadCache([usize; 13]);

impl OwnThreadCache {
    pub fn is_own_thread(&mut self, thread_id: usize) -> bool {
        let entry = &mut self.0[thread_id % self.0.len()];
        let is_own = thread_id != 0 && (*entry == thread_id || is_own_thread(thread_id));
        if is_own {
            *entry = thread_id;
        }
        is_own
    }
}

/// Asks the scheduler to run the calling thread promptly after each wake-up: a short time slice
/// (Linux 6.12) and, where permitted, nice -20. A refusal costs only latency.
pub fn request_low_latency() {
    request_scheduling(Some(-20), 100_000);
}

/// Gives the calling thread a weight between that of ordinary threads and of [`request_low_latency`], if permitted,
/// and a short time slice.
pub fn request_high_priority() {
    request_scheduling(Some(-10), 200_000);
}

/// Gives the calling thread a long time slice, so that threads with the default one preempt it when they wake.
/// Its share of the core stays the same.
pub fn request_long_slice() {
    request_scheduling(None, 10_000_000);
}

/// Gives the calling thread the weight of [`request_high_priority`], if permitted, until it is dropped. It is for work
/// that stalled guests wait for, and that would otherwise share the cores equally with those that still run.
pub struct PriorityBoost {
    previous_nice: i32,
}

impl PriorityBoost {
    pub fn begin() -> Self {
        let previous_nice = rustix::process::getpriority_process(None).unwrap_or(0);
        set_scheduling(previous_nice.min(-10), 0);
        Self { previous_nice }
    }
}

impl Drop for PriorityBoost {
    /// The same thread must drop it. It then has the default time slice.
    fn drop(&mut self) {
        set_scheduling(self.previous_nice, 0);
    }
}

/// Keeps the present nice value unless `nice` is given and permitted.
fn request_scheduling(nice: Option<i32>, slice_nanoseconds: u64) {
    if !nice.is_some_and(|nice| set_scheduling(nice, slice_nanoseconds)) {
        set_scheduling(rustix::process::getpriority_process(None).unwrap_or(0), slice_nanoseconds);
    }
}

/// Returns whether the kernel accepted the parameters.
fn set_scheduling(nice: i32, slice_nanoseconds: u64) -> bool {
    let attributes = libc::sched_attr {
        size: 0,
        sched_policy: libc::SCHED_OTHER.cast_unsigned(),
        // Threads that this one spawns get the default parameters.
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice_nanoseconds,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call reads `attributes`; size 0 selects the first version of the structure, which this is.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
}

/// Lets a long computation give way to threads that wake on its core, without starving on a busy host.
///
/// `SCHED_IDLE` would do the first but not the second, and a thread under it must not take a lock that
/// the fault path needs. See `journal/yielding-to-faults.md`.
pub struct Yielder {
    next_yield: Instant,
}

impl Default for Yielder {
    fn default() -> Self {
        Self { next_yield: Instant::now() + Self::INTERVAL }
    }
}

impl Yielder {
    const INTERVAL: Duration = Duration::from_micros(60);
    /// A yield that lasts longer than this went to a CPU-bound thread rather than to a fault.
    const LONG_YIELD: Duration = Duration::from_millis(1);

    /// Call between steps of work, with no lock held.
    pub fn yield_if_due(&mut self) {
        let start = Instant::now();
        if start >= self.next_yield {
            thread::yield_now();
            let duration = start.elapsed();
            self.next_yield =
                start + duration + if duration > Self::LONG_YIELD { duration / 4 } else { Self::INTERVAL };
        }
    }
}
