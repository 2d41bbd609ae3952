//! A mutex with a fair handoff, and its condition variable, whose waiters only the kernel knows.
//!
//! `parking_lot` queues waiters in one table per process. A forked child inherits it with entries and locks of
//! threads that it does not have, so a new client there would crash or hang. The standard mutex has no handoff.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use lock_api::RawMutexFair;
use rustix::io::Errno;
use rustix::thread::futex::{self, Flags, Timespec};

pub type Mutex<T> = lock_api::Mutex<RawMutex, T>;
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, RawMutex, T>;
pub type ArcMutexGuard<T> = lock_api::ArcMutexGuard<RawMutex, T>;

const UNLOCKED: u32 = 0;
const LOCKED: u32 = 1;
/// Locked, and a thread may sleep on the futex.
const CONTENDED: u32 = 2;
/// Reserved for a thread that has been woken.
const HANDED_OFF: u32 = 3;

/// A thread that has waited for this long makes the next unlock a handoff.
const STARVATION_TIMEOUT: Duration = Duration::from_micros(500);
const SPIN_COUNT: usize = 100;

pub struct RawMutex {
    state: AtomicU32,
    has_starving_waiter: AtomicBool,
}

impl RawMutex {
    fn change_state(&self, expected_state: u32, new_state: u32) -> bool {
        self.state.load(Relaxed) == expected_state
            && self.state.compare_exchange(expected_state, new_state, SeqCst, Relaxed).is_ok()
    }

    #[cold]
    fn lock_contended(&self) {
        for _ in 0..SPIN_COUNT {
            std::hint::spin_loop();
            if self.change_state(UNLOCKED, LOCKED) {
                return;
            }
        }
        let (start_time, mut was_woken) = (Instant::now(), false);
        loop {
            let state = self.state.load(SeqCst);
            if state == UNLOCKED || state == HANDED_OFF && was_woken {
                if self.change_state(state, CONTENDED) {
                    return;
                }
            } else if state == LOCKED {
                self.change_state(LOCKED, CONTENDED);
            } else {
                if start_time.elapsed() > STARVATION_TIMEOUT {
                    self.has_starving_waiter.store(true, Relaxed);
                }
                was_woken |= futex::wait(&self.state, Flags::PRIVATE, state, None).is_ok();
            }
        }
    }
}

// SAFETY: a thread acquires the lock only by an atomic change from `UNLOCKED` or `HANDED_OFF` to a locked state,
// and only the holder ends a locked state. The state names no thread, so any thread may be the holder.
unsafe impl lock_api::RawMutex for RawMutex {
    type GuardMarker = lock_api::GuardSend;

    const INIT: Self = Self { state: AtomicU32::new(UNLOCKED), has_starving_waiter: AtomicBool::new(false) };

    fn lock(&self) {
        if !self.try_lock() {
            self.lock_contended();
        }
    }

    fn try_lock(&self) -> bool {
        self.change_state(UNLOCKED, LOCKED)
    }

    unsafe fn unlock(&self) {
        if self.has_starving_waiter.load(Relaxed) {
            self.has_starving_waiter.store(false, Relaxed);
            // SAFETY: the caller holds the lock.
            unsafe { self.unlock_fair() }
        } else if self.state.swap(UNLOCKED, SeqCst) == CONTENDED {
            wake_waiters(&self.state, 1);
        }
    }
}

// SAFETY: as for `RawMutex`.
unsafe impl RawMutexFair for RawMutex {
    unsafe fn unlock_fair(&self) {
        if self.change_state(LOCKED, UNLOCKED) {
            return;
        }
        self.state.store(HANDED_OFF, SeqCst);
        if !wake_waiters(&self.state, 1) && self.change_state(HANDED_OFF, UNLOCKED) {
            // A thread may have begun to sleep since the first attempt.
            wake_waiters(&self.state, 1);
        }
    }
}

/// Returns whether a thread was woken.
fn wake_waiters(word: &AtomicU32, max_count: i32) -> bool {
    futex::wake(word, Flags::PRIVATE, max_count.cast_unsigned()).is_ok_and(|count| count > 0)
}

#[derive(Default)]
pub struct WaitTimeoutResult(bool);

impl WaitTimeoutResult {
    pub fn timed_out(&self) -> bool {
        self.0
    }
}

/// A wait can end without a notification.
#[derive(Default)]
pub struct Condvar {
    notification_count: AtomicU32,
    waiter_count: AtomicU32,
}

impl Condvar {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns whether a sleeping thread was woken.
    pub fn notify_one(&self) -> bool {
        self.notify_waiters(1)
    }

    pub fn notify_all(&self) {
        self.notify_waiters(i32::MAX);
    }

    fn notify_waiters(&self, max_count: i32) -> bool {
        self.notification_count.fetch_add(1, SeqCst);
        self.waiter_count.load(SeqCst) > 0 && wake_waiters(&self.notification_count, max_count)
    }

    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        self.wait_for(guard, Duration::MAX);
    }

    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Instant) -> WaitTimeoutResult {
        self.wait_for(guard, deadline.saturating_duration_since(Instant::now()))
    }

    pub fn wait_for<R: lock_api::RawMutex, T>(
        &self,
        guard: &mut lock_api::MutexGuard<'_, R, T>,
        timeout: Duration,
    ) -> WaitTimeoutResult {
        self.waiter_count.fetch_add(1, SeqCst);
        let (count, timeout) = (self.notification_count.load(SeqCst), Timespec::try_from(timeout).ok());
        lock_api::MutexGuard::unlocked(guard, || {
            let result = futex::wait(&self.notification_count, Flags::PRIVATE, count, timeout.as_ref());
            self.waiter_count.fetch_sub(1, SeqCst);
            WaitTimeoutResult(result == Err(Errno::TIMEDOUT))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    const THREAD_COUNT: usize = 8;
    const ROUND_COUNT: usize = 5000;

    fn run_rounds(run_round: impl Fn(usize) + Copy + Send) {
        thread::scope(|scope| {
            for index in 0..THREAD_COUNT {
                scope.spawn(move || (0..ROUND_COUNT).for_each(|_| run_round(index)));
            }
        });
    }

    #[test]
    fn both_kinds_of_unlock_lose_no_update_and_no_waiter() {
        let counter = Mutex::new(0);
        run_rounds(|index| {
            let mut guard = counter.lock();
            let value = std::hint::black_box(*guard);
            (0..2 * SPIN_COUNT).for_each(|_| std::hint::spin_loop());
            *guard = value + 1;
            if index % 2 == 0 {
                MutexGuard::unlock_fair(guard);
            }
        });
        assert_eq!(*counter.lock(), THREAD_COUNT * ROUND_COUNT);
    }

    #[test]
    fn no_notification_is_lost_and_a_wait_without_one_times_out() {
        let (turn, condition) = (Mutex::new(0), Condvar::new());
        run_rounds(|index| {
            let mut guard = turn.lock();
            while *guard % THREAD_COUNT != index {
                condition.wait(&mut guard);
            }
            *guard += 1;
            condition.notify_all();
        });
        assert!(condition.wait_for(&mut turn.lock(), Duration::from_millis(1)).timed_out());
    }
}
