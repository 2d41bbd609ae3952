//! The locks through which the client's threads meet. In unit tests, the model checker can switch threads at each of
//! their operations.

use std::time::{Duration, Instant};

#[cfg(not(test))]
pub use coldpool_linux::sync::{ArcMutexGuard, Condvar, Mutex, MutexGuard};

#[cfg(test)]
pub use crate::model::scheduling::{ArcMutexGuard, Condvar, Mutex, MutexGuard};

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
