//! The locks through which the client's threads meet. In unit tests, the model checker can switch threads at each of
//! their operations.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

#[cfg(not(test))]
pub use coldpool_linux::sync::{ArcMutexGuard, Condvar, Mutex, MutexGuard};

#[cfg(test)]
pub use crate::model::scheduling::{ArcMutexGuard, Condvar, Mutex, MutexGuard};

/// How long threads poll a lock before they sleep. Polling pays while the holders run, so each timeout shortens it.
pub struct SpinLimit {
    microseconds: AtomicU64,
}

impl Default for SpinLimit {
    fn default() -> Self {
        Self { microseconds: AtomicU64::new(Self::MAX_MICROSECONDS) }
    }
}

impl SpinLimit {
    const MIN_MICROSECONDS: u64 = 8;
    const MAX_MICROSECONDS: u64 = 100;

    /// Returns `None` if the caller should sleep.
    pub fn poll_lock<T>(&self, try_lock: impl Fn() -> Option<T>) -> Option<T> {
        try_lock().or_else(|| {
            let limit = self.microseconds.load(Ordering::Relaxed);
            let guard = spin_on_lock(Duration::from_micros(limit), &try_lock);
            let new_limit = if guard.is_some() { limit + 8 } else { limit / 2 };
            let new_limit = new_limit.clamp(Self::MIN_MICROSECONDS, Self::MAX_MICROSECONDS);
            if new_limit != limit {
                self.microseconds.store(new_limit, Ordering::Relaxed);
            }
            guard
        })
    }
}

/// Repeats `try_lock` for up to `duration`.
pub fn spin_on_lock<T>(duration: Duration, try_lock: impl Fn() -> Option<T>) -> Option<T> {
    // The checker's schedule must not depend on the clock.
    #[cfg(test)]
    let duration = if crate::model::scheduling::is_active() { Duration::ZERO } else { duration };
    let mut deadline = None;
    loop {
        if let Some(guard) = try_lock() {
            return Some(guard);
        }
        let now = Instant::now();
        if now >= *deadline.get_or_insert(now + duration) {
            return None;
        }
        (0..16).for_each(|_| std::hint::spin_loop());
    }
}
