//! Spreads one piece of a large VM's eviction or restore over its calling thread and temporary workers.
//!
//! The caller does whatever no worker takes, so nothing depends on a worker's start. `journal/parallel-eviction.md`
//! has the measurements.

use std::time::Duration;

use coldpool_linux::process::run_and_erase;
use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::Yielder;

use super::shared::Shared;
use super::state::ClientState;
use crate::sync::spin_on_lock;

/// Less work than this does not repay a worker's wake-up and buffers.
const MIN_PAGES_PER_THREAD: usize = 384;

/// How long a thread polls for its step before it sleeps. The steps of all others take less.
const STEP_SPIN_DURATION: Duration = Duration::from_micros(500);

/// Yields each item to one of several threads.
pub struct WorkQueue<I> {
    items: Mutex<I>,
    /// Lock it before the core.
    step_lock: Mutex<()>,
}

impl<I: Iterator> Iterator for &WorkQueue<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.items.lock().next()
    }
}

impl<I> WorkQueue<I> {
    /// Like [`Shared::run_step`], but only one of the threads waits for the core's lock. Otherwise each step would hand
    /// that lock to a thread that sleeps, and all would wait for its wake-up.
    pub fn run_step<T>(
        &self,
        shared: &Shared,
        yielder: &mut Yielder,
        step: impl FnOnce(&mut ClientState) -> T,
    ) -> T {
        let guard = spin_on_lock(STEP_SPIN_DURATION, || self.step_lock.try_lock())
            .unwrap_or_else(|| self.step_lock.lock());
        let mut state = shared.lock_with_spinning();
        let result = step(&mut state);
        state.unlock_fair();
        drop(guard);
        yielder.yield_if_due();
        result
    }
}

/// The number of bulk workers, up to `max_count`, that work on `page_count` pages may ask for.
pub fn count_useful_workers(shared: &Shared, page_count: usize, max_count: usize) -> usize {
    let count = (page_count / MIN_PAGES_PER_THREAD).saturating_sub(1).min(max_count);
    if count == 0 {
        return 0;
    }
    let state = shared.lock();
    count.min(state.workers.get_bulk_limit(&state.core.account))
}

/// Calls `consume` on the calling thread and on up to `worker_count` bulk workers, all with one queue of `items`. Each
/// call may allocate [`super::worker_counts::WorkerKind::get_bytes`]. The caller must hold none of the client's locks.
pub fn run_in_parallel<I: Iterator + Send>(
    shared: &Shared,
    worker_count: usize,
    items: I,
    consume: impl Fn(&WorkQueue<I>) + Sync,
) {
    let queue = WorkQueue { items: Mutex::new(items), step_lock: Mutex::new(()) };
    if worker_count == 0 {
        return consume(&queue);
    }
    // A seccomp filter may forbid the calling thread to start another, so a fault worker asks the supervisor.
    if shared.lock().workers.begin_bulk_task(worker_count) {
        shared.fault_poller.wake_worker();
    }
    shared.bulk_task.run_task(worker_count, &|| run_and_erase(|| consume(&queue)));
    shared.lock().workers.end_bulk_task();
}
