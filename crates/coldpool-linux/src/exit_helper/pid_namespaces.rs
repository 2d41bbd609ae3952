//! Starts the exit helper where an orphan would become a child of the program, or process 1 of its namespace.
//! See `journal/bugs/exit-helper-became-a-child.md`.

use std::fs::{self, File};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::{env, io};

use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::{detach_helper, serve_clients};

const OWN_NAMESPACE_PATH: &str = "/proc/self/ns/pid";
/// Cannot be opened until the namespace has its process 1.
const CHILD_NAMESPACE_PATH: &str = "/proc/self/ns/pid_for_children";

/// Calls `spawn` while children start in the pid namespace of this process. The inner error means that there is no
/// helper, and the outer one that later children would start in the wrong namespace.
pub(super) fn spawn_in_own_namespace(spawn: impl FnOnce() -> io::Result<()>) -> io::Result<io::Result<()>> {
    if fs::read_link(OWN_NAMESPACE_PATH).ok() == fs::read_link(CHILD_NAMESPACE_PATH).ok() {
        return Ok(spawn());
    }
    let enter_namespace = |file: File| -> io::Result<()> {
        Ok(move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::ProcessID))?)
    };
    let child_namespace = match File::open(CHILD_NAMESPACE_PATH) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Ok(Err(error)),
        result => result.ok(),
    };
    if let Err(error) = File::open(OWN_NAMESPACE_PATH).and_then(enter_namespace) {
        return Ok(Err(error));
    }
    let result = spawn();
    match child_namespace {
        Some(file) => enter_namespace(file)?,
        // SAFETY: NEWPID leaves the descriptor table as it is. The new namespace replaces one that was never used.
        None => unsafe { unshare_unsafe(UnshareFlags::NEWPID) }?,
    }
    Ok(result)
}

/// Starts the helper as a child without an exit signal, which `wait` ignores unless it gets `__WALL` or `__WCLONE`.
/// The kernel gives `SIGCHLD` to an orphan and to a process that calls `execve`, so the child does neither.
///
/// # Safety
/// The process has one thread.
pub(super) unsafe fn clone_hidden_helper(socket: OwnedFd, service_socket_path: &Path) -> io::Result<()> {
    let run_child = || {
        detach_helper()?;
        env::set_current_dir("/")?;
        rustix::stdio::dup2_stdin(&socket)?;
        // SAFETY: the child never returns to the owners of the other descriptors, and prints nothing.
        unsafe { libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0) };
        serve_clients(service_socket_path)
    };
    // SAFETY: no other thread holds a lock, and the child ends without running the exit handlers.
    unsafe {
        match libc::syscall(libc::SYS_clone, 0, 0, 0, 0, 0) {
            0 => libc::_exit(run_child().is_err().into()),
            1.. => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
