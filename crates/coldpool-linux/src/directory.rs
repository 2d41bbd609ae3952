//! Directory descriptors that outlive a `chroot`. See `journal/reconnecting-after-chroot.md`.

use std::ffi::{CString, c_int, c_void};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::process::fchdir;
use rustix::thread::{CapabilitySet, SecureComputingMode, UnshareFlags};

use crate::exit_helper::ExitHelper;
use crate::mapping::Mapping;
use crate::signals::block_signals;

const TREE_FLAGS: OpenTreeFlags = OpenTreeFlags::OPEN_TREE_CLONE.union(OpenTreeFlags::OPEN_TREE_CLOEXEC);
/// Only a stopped helper takes this long.
const HELPER_TIMEOUT: Duration = Duration::from_secs(5);
/// A call that takes longer waits for its file, as for a FIFO, and has resolved the start of its path.
const PATH_CALL_TIMEOUT: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The pid of this process while [`run_in_directory`] has its working directory, and otherwise 0 or an ancestor's pid.
static CHANGING_PID: AtomicU32 = AtomicU32::new(0);
/// The calls of [`run_in_program_directory`] in progress.
static PATH_CALL_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Opens a directory with the access mode `flags`, such that `..` does not lead out of a later `chroot`.
///
/// The descriptor is the root of a detached bind mount. That takes `CAP_SYS_ADMIN` or a user namespace, in this process
/// or in its exit helper. Without those, or in a process that cannot call `chroot`, it is an ordinary one.
pub fn open_confined_directory(path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    let flags = flags | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory = rustix::fs::open(path, flags, Mode::empty())?;
    // In a child, `/proc/self` would be another directory.
    let create_mount = || open_detached_mount(&path.canonicalize().ok()?);
    let request_mount = || {
        let request = ExitHelper::from_environment()?.request_confinement(directory.try_clone().ok()?)?;
        request.receive_reply(HELPER_TIMEOUT)?
    };
    if rustix::thread::capabilities(None)?.effective.contains(CapabilitySet::SYS_CHROOT)
        && let Some(mount) = create_mount().or_else(request_mount)
    {
        return Ok(rustix::fs::openat(mount, ".", flags, Mode::empty())?);
    }
    Ok(directory)
}

pub(crate) fn open_detached_mount(path: &Path) -> Option<OwnedFd> {
    match rustix::thread::capabilities(None).ok()?.effective.contains(CapabilitySet::SYS_ADMIN) {
        true => open_tree(CWD, path, TREE_FLAGS).ok(),
        false => open_tree_in_user_namespace(path),
    }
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
    let mut call: Call = (CString::new(path.as_os_str().as_bytes()).ok()?, None);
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

/// Makes `call`, which may resolve a relative path of the program, outside any [`run_in_directory`]. Async-signal-safe.
/// No destructor is pending during `call`, since the cancellation of a thread can unwind through it.
pub fn run_in_program_directory<T>(call: impl FnOnce() -> T + Copy) -> T {
    let is_changed = || matches!(CHANGING_PID.load(SeqCst), pid @ 1.. if pid == std::process::id());
    PATH_CALL_COUNT.fetch_add(1, SeqCst);
    while is_changed() {
        PATH_CALL_COUNT.fetch_sub(1, SeqCst);
        thread::sleep(POLL_INTERVAL);
        PATH_CALL_COUNT.fetch_add(1, SeqCst);
    }
    let result = call();
    PATH_CALL_COUNT.fetch_sub(1, SeqCst);
    result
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
    let run_thread = || {
        if rustix::thread::secure_computing_mode()? == SecureComputingMode::Disabled {
            // SAFETY: FS leaves the descriptor table shared.
            unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }?;
            return run_action();
        }
        CHANGING_PID.store(std::process::id(), SeqCst);
        let deadline = Instant::now() + PATH_CALL_TIMEOUT;
        while PATH_CALL_COUNT.load(SeqCst) > 0 && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        let result = run_action();
        CHANGING_PID.store(0, SeqCst);
        result
    };
    thread::scope(|scope| {
        let handle = thread::Builder::new().spawn_scoped(scope, run_thread)?;
        handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
