//! Child processes that cannot outlive their parent.

use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::io::Errno;
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

/// Makes the kernel send `SIGKILL` to the child when the *thread* that spawns it exits.
pub fn kill_on_parent_exit(command: &mut Command) {
    let parent_pid = getpid();
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe {
        command.pre_exec(move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent_pid) { Ok(()) } else { Err(Errno::SRCH.into()) }
        });
    }
}
