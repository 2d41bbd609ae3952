//! Threads that take work off the event loop, and the mailbox through which they report to it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::memory_errors::unblock_memory_errors;
use coldpool_linux::thread::{PriorityBoost, request_long_slice, spawn_critical_thread};
use coldpool_linux::waker::Waker;
use coldpool_segment::Page;
use parking_lot::{Condvar, Mutex};

use super::Service;
use super::segment_writer::BUFFER_PAGES;
use crate::core::Event;

const IDLE_TIMEOUT: Duration = Duration::from_millis(300);

pub type Callback = Box<dyn FnOnce(&mut Service) + Send>;
type Task = Box<dyn FnOnce(&mut [Page]) + Send>;

/// Lets any thread schedule a callback on the event loop. It is dropped if the loop has ended.
#[derive(Clone)]
pub struct Mailbox {
    pub sender: crossbeam_channel::Sender<Callback>,
    pub waker: Arc<Waker>,
}

impl Mailbox {
    pub fn post(&self, callback: impl FnOnce(&mut Service) + Send + 'static) {
        let _ = self.sender.send(Box::new(callback));
        self.waker.wake();
    }

    pub fn post_event(&self, event: Event) {
        self.post(|service| service.dispatch(event));
    }
}

/// One thread for calls that can block without limit. It ends with the last handle.
pub struct BlockingThread(mpsc::Sender<Box<dyn FnOnce() + Send>>);

impl BlockingThread {
    pub fn spawn(name: &str) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        spawn_critical_thread(name, move || receiver.into_iter().for_each(|task| task()))?;
        Ok(Self(sender))
    }

    pub fn submit(&self, task: impl FnOnce() + Send + 'static) {
        let _ = self.0.send(Box::new(task));
    }
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    /// They run only when `tasks` is empty.
    background_tasks: VecDeque<Task>,
    thread_count: usize,
    idle_count: usize,
    max_thread_count: usize,
    /// See [`Workers::add_threads`].
    extra_thread_count: usize,
    is_urgent: bool,
}

impl Queue {
    fn get_thread_limit(&self) -> usize {
        self.max_thread_count + self.extra_thread_count
    }

    fn count_tasks(&self) -> usize {
        self.tasks.len() + self.background_tasks.len()
    }
}

/// A pool of threads that exit when idle.
#[derive(Clone)]
pub struct Workers {
    thread_name: &'static str,
    queue: Arc<(Mutex<Queue>, Condvar)>,
    is_background: bool,
}

#[must_use]
pub struct ExtraThreads<'a> {
    workers: &'a Workers,
    count: usize,
}

impl Drop for ExtraThreads<'_> {
    fn drop(&mut self) {
        if self.count > 0 {
            self.workers.queue.0.lock().extra_thread_count -= self.count;
            self.workers.queue.1.notify_all();
        }
    }
}

impl Workers {
    pub fn new(thread_name: &'static str) -> Self {
        let workers = Self { thread_name, queue: Arc::default(), is_background: false };
        workers.set_max_thread_count(1);
        workers
    }

    /// Returns a handle of the same pool. With `is_background`, its tasks run only when no other is queued.
    pub fn select_priority(&self, is_background: bool) -> Self {
        Self { is_background, ..self.clone() }
    }

    pub fn set_max_thread_count(&self, count: usize) {
        self.queue.0.lock().max_thread_count = count;
    }

    /// Allows `count` threads beyond the maximum, until the result is dropped.
    pub fn add_threads(&self, count: usize) -> ExtraThreads<'_> {
        self.queue.0.lock().extra_thread_count += count;
        ExtraThreads { workers: self, count }
    }

    /// While `is_urgent`, tasks other than background ones run at a higher priority than guests.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.queue.0.lock().is_urgent = is_urgent;
    }

    pub fn get_thread_count(&self) -> usize {
        self.queue.0.lock().thread_count
    }

    /// The tasks that could start now, beside those that are queued.
    pub fn count_free_threads(&self) -> usize {
        let queue = self.queue.0.lock();
        (queue.get_thread_limit() + queue.idle_count).saturating_sub(queue.thread_count + queue.tasks.len())
    }

    /// Runs `task` on a worker, with a buffer of [`BUFFER_PAGES`].
    pub fn submit(&self, task: impl FnOnce(&mut [Page]) + Send + 'static) {
        let (task, mut queue) = (Box::new(task), self.queue.0.lock());
        if self.is_background { &mut queue.background_tasks } else { &mut queue.tasks }.push_back(task);
        self.spawn_thread(&mut queue);
        drop(queue);
        self.queue.1.notify_one();
    }

    /// Applies `function` to each of `items` on up to `max_task_count` workers, and waits for the results. After an
    /// error, it waits only for the tasks that have started.
    pub fn map<T: Send + 'static, R: Send + 'static>(
        &self,
        items: impl IntoIterator<Item = T>,
        max_task_count: usize,
        function: impl Fn(T, &mut [Page]) -> io::Result<R> + Send + Sync + 'static,
    ) -> io::Result<Vec<R>> {
        let (function, (sender, receiver)) = (Arc::new(function), mpsc::channel());
        let (mut items, mut results, mut task_count) = (items.into_iter().enumerate(), BTreeMap::new(), 0);
        let mut has_failed = false;
        loop {
            if task_count < max_task_count
                && !has_failed
                && let Some((index, item)) = items.next()
            {
                let (function, sender) = (function.clone(), sender.clone());
                self.submit(move |buffer| {
                    let result = function(item, buffer);
                    // The caller may need the last reference to what the function has captured.
                    drop(function);
                    let _ = sender.send((index, result));
                });
                task_count += 1;
            } else if task_count > 0 {
                let (index, result) = receiver.recv().map_err(io::Error::other)?;
                (has_failed, task_count) = (has_failed || result.is_err(), task_count - 1);
                results.insert(index, result);
            } else {
                return results.into_values().collect();
            }
        }
    }

    /// Also called periodically, in case an earlier attempt failed.
    pub fn spawn_if_needed(&self) {
        self.spawn_thread(&mut self.queue.0.lock());
    }

    fn spawn_thread(&self, queue: &mut Queue) {
        if queue.count_tasks() > queue.idle_count && queue.thread_count < queue.get_thread_limit() {
            let shared_queue = self.queue.clone();
            let spawn =
                |buffer| spawn_critical_thread(self.thread_name, move || run_worker(&shared_queue, buffer));
            queue.thread_count += usize::from(MappedArray::new(BUFFER_PAGES).and_then(spawn).is_ok());
        }
    }
}

fn run_worker((queue, condition): &(Mutex<Queue>, Condvar), mut buffer: MappedArray<Page>) {
    request_long_slice();
    unblock_memory_errors();

    let mut queue = queue.lock();
    while queue.thread_count <= queue.get_thread_limit() {
        let is_urgent = queue.is_urgent && !queue.tasks.is_empty();
        if let Some(task) = queue.tasks.pop_front().or_else(|| queue.background_tasks.pop_front()) {
            parking_lot::MutexGuard::unlocked(&mut queue, || {
                // A boost resets the time slice, and guests that wake must still preempt the worker.
                let boost = is_urgent.then(PriorityBoost::begin).inspect(|_| request_long_slice());
                task(&mut buffer);
                if let Some(boost) = boost {
                    drop(boost);
                    request_long_slice();
                }
            });
            continue;
        }
        queue.idle_count += 1;
        let is_timeout = condition.wait_for(&mut queue, IDLE_TIMEOUT).timed_out();
        queue.idle_count -= 1;
        if is_timeout && queue.count_tasks() == 0 {
            break;
        }
    }
    queue.thread_count -= 1;
}
