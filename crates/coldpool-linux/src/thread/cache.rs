//! Keeps the stacks and heaps of later threads out of the ranges that a single-threaded program has unmapped.
//!
//! The C library lets the kernel place both, but reuses those of threads that have exited. A program with threads
//! of its own cannot rely on such a range anyway.

use std::sync::{Arc, RwLock, mpsc};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use super::spawn_critical_thread;
use crate::signals::block_signals;

/// More than a client ever runs at once.
const THREAD_COUNT: usize = 28;
/// Larger than any hole, so that it lies below all mappings.
const MAX_GAP_BYTES: usize = 1 << 38;
/// Smaller than any stack.
const MIN_GAP_BYTES: usize = 256 << 10;
const MAX_GAP_COUNT: usize = 4096;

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

/// If the caller is the only thread, runs [`THREAD_COUNT`] threads while every gap is occupied.
pub fn fill_thread_caches() {
    // The directory has two links and one per thread. The C library's own flag is never set again after a thread's exit.
    if !rustix::fs::stat("/proc/self/task").is_ok_and(|status| status.st_nlink == 3) {
        return;
    }
    let _signals = block_signals();
    // Under `RLIMIT_AS`, most of the address space must remain for the gaps and the threads.
    let mut lengths = (MIN_GAP_BYTES.ilog2()..=MAX_GAP_BYTES.ilog2()).rev().map(|exponent| 1 << exponent);
    let max_length = lengths.find(|length| GapReservation::new(4 * length).is_some());
    let Some(lowest) = max_length.and_then(GapReservation::new) else { return };
    if rustix::process::getrlimit(rustix::process::Resource::As).current.is_some() {
        // SAFETY: `mallopt` takes its arguments by value. A heap per thread would use up the limit.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 2) };
    }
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
        spawn_critical_thread("coldpool-cache", move || drop((sender.send(Box::new(0_u8)), exit_lock.read())))
            .ok()
    };
    let threads: Vec<_> = (0..THREAD_COUNT).map_while(spawn_thread).collect();
    receiver.iter().take(threads.len()).for_each(drop);
    drop(exit_guard);
    threads.into_iter().for_each(|thread| drop(thread.join()));
}
