//! Lets existing threads join a task that borrows from its caller. The caller never waits for one to start.

use std::time::{Duration, Instant};

use crate::sync::{Condvar, Mutex};

#[derive(Default)]
struct State {
    /// Its true lifetime ends when [`SharedTask::run_task`] returns.
    task: Option<&'static (dyn Fn() + Sync)>,
    /// How many more threads may join.
    vacancy_count: usize,
    running_count: usize,
}

/// Holds one task at a time.
#[derive(Default)]
pub struct SharedTask {
    state: Mutex<State>,
    vacancy_condition: Condvar,
    completion_condition: Condvar,
}

/// Withdraws the task, and waits for the threads that have joined it, also during a panic.
struct Withdrawal<'a>(&'a SharedTask);

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.vacancy_count = 0;
        while state.running_count > 0 {
            self.0.completion_condition.wait(&mut state);
        }
        state.task = None;
    }
}

impl SharedTask {
    /// Calls `task` once, and lets up to `max_thread_count` other threads call it meanwhile, unless another task is in
    /// progress. Returns after all of those calls.
    pub fn run_task(&self, max_thread_count: usize, task: &(dyn Fn() + Sync)) {
        let mut state = self.state.lock();
        let _withdrawal = state.task.is_none().then(|| {
            // SAFETY: only threads in `running_count` copy the reference, and `Withdrawal` waits for them and clears it.
            state.task = Some(unsafe { std::mem::transmute::<&(dyn Fn() + Sync), &'static _>(task) });
            state.vacancy_count = max_thread_count;
            Withdrawal(self)
        });
        drop(state);
        self.vacancy_condition.notify_all();
        task();
    }

    /// Waits up to `timeout` for a task with a vacancy, and calls it. Returns whether there was one. After a panic in
    /// the task, its owner waits forever, so the calling thread must be a critical one.
    pub fn join_task(&self, timeout: Duration) -> bool {
        let (mut state, deadline) = (self.state.lock(), Instant::now() + timeout);
        while state.vacancy_count == 0 {
            if Instant::now() >= deadline {
                return false;
            }
            self.vacancy_condition.wait_until(&mut state, deadline);
        }
        state.vacancy_count -= 1;
        state.running_count += 1;
        let task = state.task.expect("only a task has vacancies");
        drop(state);
        task();
        self.state.lock().running_count -= 1;
        self.completion_condition.notify_one();
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::thread;

    use super::*;

    #[test]
    fn caller_waits_for_the_threads_that_joined_and_for_no_other() {
        let (shared_task, finished_count) = (SharedTask::default(), AtomicUsize::new(0));
        shared_task.run_task(2, &|| _ = finished_count.fetch_add(1, Ordering::SeqCst));
        assert!(!shared_task.join_task(Duration::ZERO));
        let (barrier, caller_id) = (Barrier::new(3), thread::current().id());
        thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| assert!(shared_task.join_task(Duration::from_secs(60))));
            }
            shared_task.run_task(2, &|| {
                barrier.wait();
                if thread::current().id() == caller_id {
                    // A second task runs alone, and leaves the first as it is.
                    shared_task.run_task(2, &|| assert!(!shared_task.join_task(Duration::ZERO)));
                } else {
                    thread::sleep(Duration::from_millis(50));
                }
                finished_count.fetch_add(1, Ordering::SeqCst);
            });
            assert_eq!(finished_count.load(Ordering::SeqCst), 4);
        });
    }
}
