//! Prints messages without the lock of `std`, which a faulting thread may hold, and without waiting for a reader.

use std::fmt::Display;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use coldpool_linux::program_exit::is_library_thread;
use coldpool_linux::thread::spawn_critical_thread;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A line that takes longer is left to its thread. Until then it keeps its order, and precedes the stop of a VM.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// Later lines are dropped while this many wait.
const MAX_WRITER_COUNT: usize = 4;
/// How long the stop of a VM waits for a line that a thread of the program writes.
const DEFERRED_LINE_TIMEOUT: Duration = Duration::from_secs(10);

static WRITER_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Messages that arise under the shard's lock. The thread that releases it prints them, since a write can block.
#[derive(Default)]
pub struct DeferredLines {
    messages: Vec<String>,
    /// Includes those that a thread has taken.
    unprinted_count: usize,
    deadline: Option<Instant>,
}

impl DeferredLines {
    pub fn push_message(&mut self, message: String) {
        self.messages.push(message);
        self.unprinted_count += 1;
        self.deadline.get_or_insert_with(|| Instant::now() + DEFERRED_LINE_TIMEOUT);
    }

    /// The caller prints them without the lock, and then calls [`Self::finish_printing`].
    pub fn take_messages(&mut self) -> Vec<String> {
        std::mem::take(&mut self.messages)
    }

    pub fn finish_printing(&mut self, message_count: usize) {
        self.unprinted_count -= message_count;
        self.deadline.take_if(|_| self.unprinted_count == 0);
    }

    /// Whether a line would be lost if the process stopped now, and has not timed out.
    pub fn is_printing(&self) -> bool {
        self.deadline.is_some_and(|time| Instant::now() < time)
    }
}

/// Writes a `coldpool:` line to standard error, unless that is full or has no reader.
///
/// It can also be a file on the disk that hangs. Faults and grants depend on the library's threads, so each of their
/// lines gets a thread of its own. A thread of the program writes itself, since its seccomp filter may forbid `clone`.
pub fn print_error(message: impl Display) {
    let line = format_line(message);
    if !is_library_thread() {
        return write_line(&line);
    }
    let add_writer = |count| (count < MAX_WRITER_COUNT).then_some(count + 1);
    if WRITER_COUNT.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_writer).is_err() {
        return;
    }
    let (start_sender, start_receiver) = mpsc::channel::<()>();
    let thread_line = line.clone();
    let run_writer = move || {
        drop(start_sender);
        write_line(&thread_line);
        WRITER_COUNT.fetch_sub(1, Ordering::Relaxed);
    };
    match spawn_critical_thread("coldpool-log", run_writer) {
        Ok(mut writer) => {
            // The wait for a core does not count.
            let _ = start_receiver.recv_timeout(10 * WRITE_TIMEOUT);
            writer.join_within(WRITE_TIMEOUT);
        }
        Err(_) => {
            WRITER_COUNT.fetch_sub(1, Ordering::Relaxed);
            write_line(&line);
        }
    }
}

pub fn format_line(message: impl Display) -> String {
    format!("coldpool: {message}\n")
}

pub fn write_line(line: &str) {
    let mut descriptors = [PollFd::from_borrowed_fd(rustix::stdio::stderr(), PollFlags::OUT)];
    if poll(&mut descriptors, Some(&Timespec::default())).is_err()
        || descriptors[0].revents() == PollFlags::OUT
    {
        let _ = rustix::io::write(rustix::stdio::stderr(), line.as_bytes());
    }
}
