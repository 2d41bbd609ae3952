//! The thread that starts readahead workers, and aborts the process if one of the client's threads is killed.
//!
//! Creating a thread is slow and waits for the mmap lock, so the fault thread must not do it.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use coldpool_linux::thread::{ObservedThread, ThreadStatus};

use crate::error::abort_process;
use crate::restorer;
use crate::shared::Shared;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub enum SupervisorRequest {
    Observe(ObservedThread),
    /// Starts a worker that [`restorer::reserve_worker`] has reserved.
    SpawnWorker,
}

/// Returns once `requests` has no sender and every observed thread has exited.
pub fn supervise_threads(shared: &Arc<Shared>, requests: &Receiver<SupervisorRequest>) {
    let mut threads = Vec::new();
    loop {
        match requests.recv_timeout(CHECK_INTERVAL) {
            Ok(SupervisorRequest::Observe(thread)) => threads.push(thread),
            Ok(SupervisorRequest::SpawnWorker) => threads.extend(restorer::spawn_worker(shared)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
        threads.retain_mut(|thread| match thread.poll_status() {
            ThreadStatus::Running => true,
            ThreadStatus::Returned => false,
            ThreadStatus::Killed => {
                abort_process("a thread of the client was killed, possibly by a seccomp filter")
            }
        });
    }
    // Idle workers exit when they are woken.
    shared.readahead_condition.notify_all();
}
