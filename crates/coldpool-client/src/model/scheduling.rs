//! Locks and counters at which the checker can switch threads. Outside a model they are the real ones.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use coldpool_linux::sync::{self as real, WaitTimeoutResult};
use lock_api::RawMutexFair;

/// A thread that has waited for so many turns, in which no other has taken a step, will wait forever.
const MAX_IDLE_TURN_COUNT: usize = 2000;

thread_local! {
    /// Runs before each switch. It is set while a model runs on this thread.
    static OBSERVER: RefCell<Option<Box<dyn Fn()>>> = const { RefCell::new(None) };
    static STEP_COUNT: Cell<u64> = const { Cell::new(0) };
}

pub fn is_active() -> bool {
    OBSERVER.with_borrow(Option::is_some) && !std::thread::panicking()
}

/// Calls `run` with switches between threads, and `observe` before each.
pub fn run_with_switches(observe: impl Fn() + 'static, run: impl FnOnce()) {
    OBSERVER.set(Some(Box::new(observe)));
    run();
    OBSERVER.set(None);
}

/// Counts a step, after which any thread may run.
pub fn allow_switch() {
    if is_active() {
        STEP_COUNT.set(STEP_COUNT.get() + 1);
        OBSERVER.with_borrow(|observer| observer.iter().for_each(|observe| observe()));
        shuttle::thread::sleep(Duration::ZERO);
    }
}

/// Lets the other threads run until `poll` returns a value. Panics with `description` if they have all stopped.
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let (mut step_count, mut idle_count) = (STEP_COUNT.get(), 0);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        idle_count = if std::mem::replace(&mut step_count, STEP_COUNT.get()) == STEP_COUNT.get() {
            idle_count + 1
        } else {
            0
        };
        assert!(
            idle_count < MAX_IDLE_TURN_COUNT,
            "no thread makes progress, and one waits for {description}"
        );
        shuttle::thread::yield_now();
    }
}

pub type Mutex<T> = lock_api::Mutex<RawMutex, T>;
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, RawMutex, T>;
pub type ArcMutexGuard<T> = lock_api::ArcMutexGuard<RawMutex, T>;

pub struct RawMutex(real::RawMutex);

// SAFETY: the real mutex alone decides who holds the lock.
unsafe impl lock_api::RawMutex for RawMutex {
    type GuardMarker = lock_api::GuardSend;

    const INIT: Self = Self(real::RawMutex::INIT);

    fn lock(&self) {
        if is_active() {
            allow_switch();
            wait_until("a lock", || self.0.try_lock().then_some(()));
        } else if !self.0.try_lock() {
            // While a failed model unwinds, the holder will never run again.
            assert!(OBSERVER.with_borrow(Option::is_none), "the model has failed");
            self.0.lock();
        }
    }

    fn try_lock(&self) -> bool {
        allow_switch();
        self.0.try_lock()
    }

    unsafe fn unlock(&self) {
        // SAFETY: the caller holds the lock.
        unsafe { self.0.unlock() };
        allow_switch();
    }
}

// SAFETY: as for `RawMutex`.
unsafe impl RawMutexFair for RawMutex {
    unsafe fn unlock_fair(&self) {
        // SAFETY: the caller holds the lock.
        unsafe { self.0.unlock_fair() };
        allow_switch();
    }
}

/// In a model, a wait has no timeout, so a lost notification stops its thread.
#[derive(Default)]
pub struct Condvar {
    real: real::Condvar,
    notification_count: AtomicUsize,
}

impl Condvar {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn notify_one(&self) -> bool {
        self.notification_count.fetch_add(1, Ordering::SeqCst);
        self.real.notify_one()
    }

    pub fn notify_all(&self) {
        self.notification_count.fetch_add(1, Ordering::SeqCst);
        self.real.notify_all();
    }

    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, timeout: Duration) -> WaitTimeoutResult {
        if !is_active() {
            return self.real.wait_for(guard, timeout);
        }
        let get_count = || self.notification_count.load(Ordering::SeqCst);
        let count = get_count();
        MutexGuard::unlocked(guard, || wait_until("a notification", || (get_count() != count).then_some(())));
        WaitTimeoutResult::default()
    }
}

/// A counter whose order of updates matters.
#[derive(Default)]
pub struct OrderedCounter(AtomicUsize);

impl OrderedCounter {
    pub fn load(&self, ordering: Ordering) -> usize {
        allow_switch();
        self.0.load(ordering)
    }

    pub fn fetch_add(&self, value: usize, ordering: Ordering) -> usize {
        allow_switch();
        self.0.fetch_add(value, ordering)
    }

    pub fn fetch_sub(&self, value: usize, ordering: Ordering) -> usize {
        allow_switch();
        self.0.fetch_sub(value, ordering)
    }
}
