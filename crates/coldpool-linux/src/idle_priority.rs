//! Runs a pool of threads under `SCHED_IDLE` for as long as that does not starve it.
//!
//! The scheduler places a waking thread on a core that is idle or runs only such threads. Without one, guests and
//! their fault workers queue on a few cores. `journal/fault-latency.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use rustix::time::{ClockId, clock_gettime};

use crate::thread::{request_high_priority, spawn_critical_thread};

const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The pool starves if the process gets less than one core for this many busy threads.
const MAX_THREADS_PER_CORE: u32 = 10;
/// How long a pool that has starved keeps the normal policy.
const NORMAL_POLICY_DURATION: Duration = Duration::from_millis(400);

/// The state that the threads of a pool share with the monitor thread, which sets their policy.
#[derive(Default)]
pub struct IdlePriority {
    members: Mutex<Members>,
    busy_count: AtomicU32,
    is_urgent: AtomicBool,
}

#[derive(Default)]
struct Members {
    thread_ids: Vec<Pid>,
    has_monitor: bool,
}

impl IdlePriority {
    /// Runs `body` with the calling thread as a member of the pool. The thread should exit afterwards.
    pub fn run_thread(self: &Arc<Self>, body: impl FnOnce()) {
        let (mut members, pool, thread_id) = (self.members.lock(), Arc::clone(self), gettid());
        members.thread_ids.push(thread_id);
        members.has_monitor = members.has_monitor
            || spawn_critical_thread("coldpool-sched", move || pool.run_monitor()).is_ok();
        drop(members);
        body();
        // A thread that starves with the lock would block the monitor.
        set_idle_policy(thread_id, false);
        self.members.lock().thread_ids.retain(|other| *other != thread_id);
    }

    /// Counts the calling member as busy while it runs `task`.
    pub fn run_task(&self, task: impl FnOnce()) {
        self.busy_count.fetch_add(1, Ordering::Relaxed);
        task();
        self.busy_count.fetch_sub(1, Ordering::Relaxed);
    }

    /// While `is_urgent`, the pool has the normal policy.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.is_urgent.store(is_urgent, Ordering::Relaxed);
    }

    /// The loop must not allocate, because a starved member may hold the allocator's lock.
    fn run_monitor(&self) {
        // Leaving `SCHED_IDLE` needs the same permission as a higher priority.
        if !request_high_priority() {
            return;
        }
        let (mut starvation_time, mut was_idle) = (Instant::now(), false);
        loop {
            let (start_time, start_cpu_time) = (Instant::now(), get_process_cpu_time());
            thread::sleep(CHECK_INTERVAL);
            let demand = start_time.elapsed() * self.busy_count.load(Ordering::Relaxed).max(1);
            if (get_process_cpu_time().saturating_sub(start_cpu_time)) * MAX_THREADS_PER_CORE < demand {
                starvation_time = Instant::now();
            }
            let is_idle = starvation_time.elapsed() >= NORMAL_POLICY_DURATION
                && !self.is_urgent.load(Ordering::Relaxed);
            let mut members = self.members.lock();
            if members.thread_ids.is_empty() {
                members.has_monitor = false;
                return;
            }
            if is_idle || was_idle {
                members.thread_ids.iter().for_each(|thread_id| set_idle_policy(*thread_id, is_idle));
            }
            was_idle = is_idle;
        }
    }
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Keeps the thread's nice value and time slice.
fn set_idle_policy(thread_id: Pid, is_idle: bool) {
    let policy = if is_idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER } | libc::SCHED_RESET_ON_FORK;
    let priority: libc::c_int = 0;
    // SAFETY: the call reads the kernel's `sched_param`, which is one integer.
    unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, thread_id.as_raw_pid(), policy, &raw const priority)
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repeats `step` until the calling thread has `expected_policy`.
    fn wait_for_policy(expected_policy: i32, step: impl Fn()) {
        let deadline = Instant::now() + Duration::from_secs(60);
        // SAFETY: the call takes no pointer.
        while unsafe { libc::sched_getscheduler(0) } & !libc::SCHED_RESET_ON_FORK != expected_policy {
            assert!(Instant::now() < deadline, "the thread did not get policy {expected_policy}");
            step();
        }
    }

    #[test]
    fn busy_thread_leaves_the_idle_policy_when_it_gets_no_cpu_time() {
        if !thread::spawn(request_high_priority).join().unwrap() {
            return;
        }
        let pool = Arc::new(IdlePriority::default());
        let task = || {
            wait_for_policy(libc::SCHED_IDLE, std::hint::spin_loop);
            wait_for_policy(libc::SCHED_OTHER, || thread::sleep(CHECK_INTERVAL));
        };
        thread::spawn(move || pool.run_thread(|| pool.run_task(task))).join().unwrap();
    }
}
