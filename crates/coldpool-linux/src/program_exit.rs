//! Ends the process after the host program's last thread. The C library does that only after the last of all threads.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32};

use procfs_core::FromRead;
use procfs_core::process::Stat;

/// The process to which the counts belong.
static COUNTED_PID: AtomicU32 = AtomicU32::new(0);
static STARTED_THREAD_COUNT: AtomicI64 = AtomicI64::new(0);
static FINISHED_THREAD_COUNT: AtomicI64 = AtomicI64::new(0);

thread_local! {
    static IS_LIBRARY_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub fn is_library_thread() -> bool {
    IS_LIBRARY_THREAD.get()
}

/// Calls `body`, during which the calling thread does not count as one of the program.
pub(crate) fn run_as_library_thread(body: impl FnOnce()) {
    if COUNTED_PID.load(SeqCst) != std::process::id() {
        // Two threads that do this at once can only lower the count, which keeps the process alive.
        FINISHED_THREAD_COUNT.fetch_max(STARTED_THREAD_COUNT.load(SeqCst), SeqCst);
        COUNTED_PID.store(std::process::id(), SeqCst);
    }
    STARTED_THREAD_COUNT.fetch_add(1, SeqCst);
    IS_LIBRARY_THREAD.set(true);
    body();
    FINISHED_THREAD_COUNT.fetch_add(1, SeqCst);
}

/// Whether a thread of the library runs in this process. Async-signal-safe.
pub fn has_library_threads() -> bool {
    COUNTED_PID.load(SeqCst) == std::process::id()
        && FINISHED_THREAD_COUNT.load(SeqCst) < STARTED_THREAD_COUNT.load(SeqCst)
}

pub struct ProgramExitMonitor(File);

impl ProgramExitMonitor {
    /// The descriptor stays usable after `chroot` and a change of uid.
    pub fn open() -> io::Result<Self> {
        File::open("/proc/self/stat").map(Self)
    }

    /// Whether the main thread has exited, and all others are the library's.
    pub fn has_program_exited(&self) -> bool {
        let get_counts = || (STARTED_THREAD_COUNT.load(SeqCst), FINISHED_THREAD_COUNT.load(SeqCst));
        let (counts, mut text) = (get_counts(), [0; 2048]);
        let length = self.0.read_at(&mut text, 0).unwrap_or(0);
        // The kernel can cut the process's name inside a UTF-8 character.
        Stat::from_read(String::from_utf8_lossy(&text[..length]).as_bytes())
            .is_ok_and(|stat| stat.state == 'Z' && stat.num_threads == 1 + counts.0 - counts.1)
            && get_counts() == counts
    }
}
