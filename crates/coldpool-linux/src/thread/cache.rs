//! Keeps the heaps of later threads out of the ranges that a single-threaded program has unmapped.
//!
//! The C library lets the kernel place them, but reuses those of threads that have exited. A program with threads
//! of its own cannot rely on such a range anyway.

use std::fs::File;
use std::io::Read;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock, mpsc};

use procfs_core::FromRead;
use procfs_core::process::{Stat, StatFlags};
use rustix::fs::{Dir, DirEntry, Mode, OFlags};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use super::spawn_critical_thread;
use crate::signals::block_signals;

/// The threads that call the C library's allocator at once: keeper, supervisor, control, registration, log and restore,
/// and one more. Workers never do, since the caller of [`fill_thread_caches`] has an allocator of its own.
const THREAD_COUNT: usize = 7;
/// Larger than any hole, so that it lies below all mappings.
const MAX_GAP_BYTES: usize = 1 << 38;
/// Smaller than any heap.
const MIN_GAP_BYTES: usize = 16 << 20;
const MAX_GAP_COUNT: usize = 4096;

static HAS_PREPARED_HEAPS: AtomicBool = AtomicBool::new(false);

/// Whether a thread must leave the heaps to those that need one.
pub(super) fn has_prepared_heaps() -> bool {
    HAS_PREPARED_HEAPS.load(Ordering::Relaxed)
}

/// Makes the C library assign a heap to the calling thread.
pub(super) fn attach_heap() {
    // SAFETY: the block is freed once, and not used.
    unsafe { libc::free(std::hint::black_box(libc::malloc(1))) };
}

/// Occupies the highest gap of its length, until it is dropped.
struct GapReservation {
    start: usize,
    length: usize,
}

impl GapReservation {
    fn new(length: usize) -> Option<Self> {
        // SAFETY: the kernel chooses an unused address.
        let pointer =
            unsafe { mmap_anonymous(std::ptr::null_mut(), length, ProtFlags::empty(), MapFlags::PRIVATE) };
        Some(Self { start: pointer.ok()? as usize, length })
    }
}

impl Drop for GapReservation {
    fn drop(&mut self) {
        // SAFETY: `self` owns the range, which is inaccessible.
        let _ = unsafe { munmap(self.start as _, self.length) };
    }
}

/// Whether every other thread has exited, or is exiting: the kernel lists a thread for a moment after its join.
/// The C library's own flag is never set again after a thread's exit.
fn is_only_thread() -> bool {
    let is_running = |entry: &DirEntry| {
        let (path, mut stat) =
            (format!("/proc/self/task/{}/stat", entry.file_name().to_string_lossy()), [0; 2048]);
        match File::open(path).and_then(|mut file| file.read(&mut stat)) {
            // The kernel can cut a thread's name inside a UTF-8 character.
            Ok(length) => !Stat::from_read(String::from_utf8_lossy(&stat[..length]).as_bytes())
                .is_ok_and(|stat| stat.flags & StatFlags::PF_EXITING.bits() != 0),
            Err(error) => !matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)),
        }
    };
    let directory = rustix::fs::open("/proc/self/task", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
    directory.and_then(Dir::new).is_ok_and(|entries| {
        entries
            .flatten()
            .filter(|entry| entry.file_name().to_bytes()[0] != b'.')
            .filter(is_running)
            .nth(1)
            .is_none()
    })
}

/// If the caller is the only thread, runs [`THREAD_COUNT`] threads while every gap is occupied. Under `RLIMIT_AS`,
/// which may leave no room for that, later threads get no heap of their own instead.
pub fn fill_thread_caches() {
    if !is_only_thread() {
        return;
    }
    let _signals = block_signals();
    let is_limited = rustix::process::getrlimit(rustix::process::Resource::As).current.is_some();
    let Some(lowest) = (!is_limited).then(|| GapReservation::new(MAX_GAP_BYTES)).flatten() else {
        // SAFETY: `mallopt` takes its arguments by value.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
        return;
    };
    let (mut gaps, mut length) = (Vec::new(), lowest.length / 2);
    while length >= MIN_GAP_BYTES && gaps.len() < MAX_GAP_COUNT {
        match GapReservation::new(length).filter(|gap| gap.start > lowest.start + lowest.length) {
            Some(gap) => gaps.push(gap),
            None => length /= 2,
        }
    }
    let (exit_lock, (sender, receiver)) = (Arc::new(RwLock::new(())), mpsc::channel());
    let exit_guard = exit_lock.write();
    let spawn_thread = |_| {
        let (exit_lock, sender) = (Arc::clone(&exit_lock), sender.clone());
        let hold_heap = move || {
            attach_heap();
            drop((sender.send(()), exit_lock.read()));
        };
        spawn_critical_thread("coldpool-cache", hold_heap).ok()
    };
    let threads: Vec<_> = (0..THREAD_COUNT).map_while(spawn_thread).collect();
    receiver.iter().take(threads.len()).for_each(drop);
    drop(exit_guard);
    threads.into_iter().for_each(|mut thread| thread.join());
    HAS_PREPARED_HEAPS.store(true, Ordering::Relaxed);
}
