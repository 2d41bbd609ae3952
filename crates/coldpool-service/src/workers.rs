//! Threads that run tasks for an event loop and return the results to it. They exit when idle.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::thread::{request_long_slice, spawn_critical_thread};
use coldpool_linux::waker::Waker;
use coldpool_segment::Page;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::{Condvar, Mutex};

use crate::segment_writer::GROUP_PAGES;

/// A worker's page buffer, fast encoder, decoder and stack.
pub const WORKER_BYTES: usize = 3 << 19;
const IDLE_TIMEOUT: Duration = Duration::from_millis(300);

/// A function that the event loop runs on its state `S`.
pub type Callback<S> = Box<dyn FnOnce(&mut S) + Send>;
type Task = Box<dyn FnOnce(&mut [Page]) + Send>;

/// Lets any thread schedule a callback on the event loop.
pub struct Mailbox<S> {
    sender: Sender<Callback<S>>,
    waker: Arc<Waker>,
}

impl<S> Clone for Mailbox<S> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}

impl<S> Mailbox<S> {
    pub fn new(waker: Arc<Waker>) -> (Self, Receiver<Callback<S>>) {
        let (sender, receiver) = crossbeam_channel::unbounded();
        (Self { sender, waker }, receiver)
    }

    /// The callback is dropped if the event loop has ended.
    pub fn post(&self, callback: impl FnOnce(&mut S) + Send + 'static) {
        let _ = self.sender.send(Box::new(callback));
        self.waker.wake();
    }
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    thread_count: usize,
    idle_count: usize,
    max_thread_count: usize,
}

pub struct Workers<S> {
    thread_name: &'static str,
    queue: Arc<(Mutex<Queue>, Condvar)>,
    mailbox: Mailbox<S>,
}

impl<S: 'static> Workers<S> {
    pub fn new(thread_name: &'static str, mailbox: Mailbox<S>) -> Self {
        Self { thread_name, queue: Arc::default(), mailbox }
    }

    pub fn set_max_thread_count(&self, count: usize) {
        self.queue.0.lock().max_thread_count = count;
    }

    pub fn get_thread_count(&self) -> usize {
        self.queue.0.lock().thread_count
    }

    /// Runs `task` on a worker, with a buffer of [`GROUP_PAGES`], and then `complete` on the event loop.
    pub fn submit<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut [Page]) -> T + Send + 'static,
        complete: impl FnOnce(&mut S, T) + Send + 'static,
    ) {
        let mailbox = self.mailbox.clone();
        self.queue.0.lock().tasks.push_back(Box::new(move |buffer| {
            let result = task(buffer);
            mailbox.post(|state| complete(state, result));
        }));
        self.queue.1.notify_one();
        self.spawn_if_needed();
    }

    /// Also called periodically, in case an earlier attempt failed.
    pub fn spawn_if_needed(&self) {
        let mut queue = self.queue.0.lock();
        if queue.tasks.len() > queue.idle_count && queue.thread_count < queue.max_thread_count {
            let shared_queue = self.queue.clone();
            let spawn =
                |buffer| spawn_critical_thread(self.thread_name, move || run_worker(&shared_queue, buffer));
            match MappedArray::new(GROUP_PAGES).and_then(spawn) {
                Ok(_) => queue.thread_count += 1,
                Err(error) => tracing::warn!(%error, "cannot start a worker thread"),
            }
        }
    }
}

fn run_worker((queue, condition): &(Mutex<Queue>, Condvar), mut buffer: MappedArray<Page>) {
    request_long_slice();

    let mut queue = queue.lock();
    while queue.thread_count <= queue.max_thread_count {
        if let Some(task) = queue.tasks.pop_front() {
            parking_lot::MutexGuard::unlocked(&mut queue, || task(&mut buffer));
            continue;
        }
        queue.idle_count += 1;
        let is_timeout = condition.wait_for(&mut queue, IDLE_TIMEOUT).timed_out();
        queue.idle_count -= 1;
        if is_timeout && queue.tasks.is_empty() {
            break;
        }
    }
    queue.thread_count -= 1;
}
