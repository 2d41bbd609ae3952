//! Closes the client of a single-threaded program for a call that its threads would make fail.
//!
//! The memory is restored first, and pooled again afterwards by threads that inherit the result of the call.

use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::program_exit::{ProgramExitMonitor, has_library_threads};

use crate::process_state::{update_attachment, wake_registration_thread};
use crate::{fork, startup};

/// How long the library's threads get to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(15);
/// A thread of the library that is starting or exiting counts as the program's for a moment.
const COUNT_TIMEOUT: Duration = Duration::from_millis(200);

fn wait_until(timeout: Duration, is_done: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !is_done() {
        if Instant::now() >= deadline {
            return false;
        }
        thread::sleep(Duration::from_millis(1));
    }
    true
}

/// Makes `call` in a process with one thread. Returns `None` without it if the program has other threads, the library
/// has none, or the memory cannot be restored.
pub fn run_without_threads<T>(call: impl FnOnce() -> T) -> Option<T> {
    let monitor = has_library_threads().then(ProgramExitMonitor::open)?.ok()?;
    wait_until(COUNT_TIMEOUT, || monitor.is_program_single_threaded()).then_some(())?;
    let connection = update_attachment(|attachment| {
        let connection = attachment.take_connection().ok()?;
        fork::begin_dormancy();
        Some(connection)
    })?;
    // The next admission must not end the program.
    startup::end_startup();
    wake_registration_thread();
    drop(connection);
    let is_alone = || !has_library_threads() && monitor.is_program_single_threaded();
    let result = wait_until(EXIT_TIMEOUT, is_alone).then(call);
    fork::end_dormancy();
    update_attachment(|_| {});
    result
}
