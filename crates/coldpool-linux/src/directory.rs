//! Directory descriptors that outlive a `chroot`. See `journal/reconnecting-after-chroot.md`.

use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::Path;
use std::{io, thread};

use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::process::fchdir;
use rustix::thread::{CapabilitySet, SecureComputingMode, UnshareFlags};

/// Opens a directory with the access mode `flags`, such that `..` does not lead out of a later `chroot`.
///
/// The descriptor is the root of a detached bind mount. That takes `CAP_SYS_ADMIN`; without it, or in a
/// process that cannot call `chroot`, it is an ordinary one.
pub fn open_confined_directory(path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    let flags = flags | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let capabilities = rustix::thread::capabilities(None)?.effective;
    if capabilities.contains(CapabilitySet::SYS_CHROOT | CapabilitySet::SYS_ADMIN)
        && let Ok(mount) =
            open_tree(CWD, path, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)
    {
        return Ok(rustix::fs::openat(mount, ".", flags, Mode::empty())?);
    }
    Ok(rustix::fs::open(path, flags, Mode::empty())?)
}

/// Calls `action` with `directory` as the working directory, for system calls that have no `*at` form.
///
/// A temporary thread changes its own working directory. But a seccomp filter may kill the process for
/// `unshare`, as QEMU's `spawn=deny` does, so under one the whole process's changes during `action`.
pub fn run_in_directory<T: Send>(
    directory: BorrowedFd<'_>,
    action: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    let run_action = || {
        if rustix::thread::secure_computing_mode()? == SecureComputingMode::Disabled {
            // SAFETY: FS leaves the descriptor table shared.
            unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }?;
        }
        let previous_directory = rustix::fs::open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        fchdir(directory)?;
        let result = action();
        fchdir(previous_directory)?;
        result
    };
    thread::scope(|scope| {
        let handle = thread::Builder::new().spawn_scoped(scope, run_action)?;
        handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
