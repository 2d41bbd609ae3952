//! How any thread asks the supervisor for another one. A request never waits.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender};

use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::ObservedThread;

use super::worker_counts::WorkerKind;
use crate::error::abort_process;

pub const THREAD_KILLED_MESSAGE: &str = "a thread of the client was killed, possibly by a seccomp filter";

pub type ThreadBody = fn();

pub enum ThreadRequest {
    Observe(ObservedThread),
    /// Starts a worker whose memory is reserved.
    SpawnWorker(WorkerKind),
    /// Starts the spill thread, which has exited for lack of tasks.
    ResumeSpilling,
    /// Starts a thread with this name. A failed attempt is repeated.
    SpawnThread(&'static str, ThreadBody),
    /// The control thread has ended, or could not start.
    Exit,
}

pub struct ThreadRequests {
    sender: Sender<ThreadRequest>,
    receiver: Mutex<Option<Receiver<ThreadRequest>>>,
    /// The client has a spill file, and no thread for it that runs or has been requested.
    lacks_spill_thread: AtomicBool,
    is_supervisor_killed: AtomicBool,
}

impl Default for ThreadRequests {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self {
            sender,
            receiver: Mutex::new(Some(receiver)),
            lacks_spill_thread: AtomicBool::new(false),
            is_supervisor_killed: AtomicBool::new(false),
        }
    }
}

impl ThreadRequests {
    pub fn take_receiver(&self) -> Receiver<ThreadRequest> {
        self.receiver.lock().take().expect("a client has one supervisor")
    }

    pub fn send_request(&self, request: ThreadRequest) {
        let _ = self.sender.send(request);
    }

    /// Call it in the hold of the core's lock that has found no spill task.
    pub fn mark_spill_thread_missing(&self) {
        self.lacks_spill_thread.store(true, SeqCst);
    }

    pub fn request_missing_spill_thread(&self) {
        if self.lacks_spill_thread.swap(false, SeqCst) {
            self.send_request(ThreadRequest::ResumeSpilling);
        }
    }

    pub fn report_killed_supervisor(&self) {
        self.is_supervisor_killed.store(true, SeqCst);
    }

    pub fn abort_if_supervisor_killed(&self) {
        if self.is_supervisor_killed.load(SeqCst) {
            abort_process(THREAD_KILLED_MESSAGE);
        }
    }
}
