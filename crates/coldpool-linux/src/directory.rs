//! Directory descriptors that outlive a `chroot`. See `journal/reconnecting-after-chroot.md`.

use std::ffi::{CString, c_int, c_void};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::{io, thread};

use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::process::fchdir;
use rustix::thread::{CapabilitySet, SecureComputingMode, UnshareFlags};

use crate::mapping::Mapping;
use crate::signals::block_signals;

const TREE_FLAGS: OpenTreeFlags = OpenTreeFlags::OPEN_TREE_CLONE.union(OpenTreeFlags::OPEN_TREE_CLOEXEC);

/// Opens a directory with the access mode `flags`, such that `..` does not lead out of a later `chroot`.
///
/// The descriptor is the root of a detached bind mount. That takes `CAP_SYS_ADMIN` or a user namespace; without
/// both, or in a process that cannot call `chroot`, it is an ordinary one.
pub fn open_confined_directory(path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    let flags = flags | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let capabilities = rustix::thread::capabilities(None)?.effective;
    if capabilities.contains(CapabilitySet::SYS_CHROOT)
        && let Some(mount) = match capabilities.contains(CapabilitySet::SYS_ADMIN) {
            true => open_tree(CWD, path, TREE_FLAGS).ok(),
            false => open_tree_in_user_namespace(path),
        }
    {
        return Ok(rustix::fs::openat(mount, ".", flags, Mode::empty())?);
    }
    Ok(rustix::fs::open(path, flags, Mode::empty())?)
}

/// Lets a child with namespaces of its own make the mount. A seccomp filter may kill the process for such a child.
fn open_tree_in_user_namespace(path: &Path) -> Option<OwnedFd> {
    type Call = (CString, Option<OwnedFd>);
    extern "C" fn run_child(call: *mut c_void) -> c_int {
        // SAFETY: the parent passes a `Call`, and is suspended until the child exits.
        let (path, mount) = unsafe { &mut *call.cast::<Call>() };
        *mount = open_tree(CWD, path.as_c_str(), TREE_FLAGS).ok();
        0
    }
    rustix::thread::secure_computing_mode().ok().filter(|mode| *mode == SecureComputingMode::Disabled)?;
    // In the child, `/proc/self` would be another directory.
    let mut call: Call = (CString::new(path.canonicalize().ok()?.into_os_string().into_vec()).ok()?, None);
    let (stack, _signals) = (Mapping::new(64 << 10).ok()?, block_signals());
    let flags =
        libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES | libc::CLONE_NEWUSER | libc::CLONE_NEWNS;
    // SAFETY: the child makes one system call, on its own stack and with all signals blocked. Its exit sends none.
    unsafe {
        let pid = libc::clone(run_child, stack.get_addresses().end as _, flags, (&raw mut call).cast());
        if pid > 0 {
            libc::waitpid(pid, std::ptr::null_mut(), libc::__WCLONE);
        }
    }
    call.1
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
        let previous_directory = match rustix::fs::open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
            // There is no way back into a directory that cannot be searched, and no path resolves in it.
            Err(rustix::io::Errno::ACCESS) => None,
            result => Some(result?),
        };
        fchdir(directory)?;
        let result = action();
        previous_directory.map(fchdir).transpose()?;
        result
    };
    thread::scope(|scope| {
        let handle = thread::Builder::new().spawn_scoped(scope, run_action)?;
        handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
