//! A process that makes accesses to a dead VM's missing pages fail. See `journal/vhost-sent-zeros.md`.
//!
//! A vhost worker, or a `process_vm_readv` in another process, can outlast the VM's descriptors. Once the kernel has
//! released the userfaultfd, they would read zeros. So the helper holds it, and acts only when the VM is exiting.

use std::ffi::CStr;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, io, mem, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, FdFlags};
use rustix::process::{
    DumpableBehavior, PidfdFlags, child_subreaper, getpid, pidfd_open, set_child_subreaper,
    set_dumpable_behavior, setsid,
};
use rustix::thread::{
    CapabilitySet, CapabilitySets, SecureComputingMode, secure_computing_mode, set_capabilities,
};

use crate::mapping::get_address_limit;
use crate::process::read_text;
use crate::signals::{block_signals, hide_sigchld};
use crate::socket::PacketSocket;
use crate::userfaultfd::{Event, MIN_ADDRESS, Userfaultfd};

/// Has the number and the inode of the socket that leads to the helper, separated by a colon.
const SOCKET_VARIABLE: &str = "COLDPOOL_EXIT_HELPER";
const PROCESS_NAME: &CStr = c"coldpool-exit";
/// Limit on the clients of one helper, and so on the threads that a compromised VMM can make it start.
const MAX_CLIENT_COUNT: usize = 512;
/// No event reports the start of a core dump.
const CORE_DUMP_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long the threads of a VM get to exit. They need its memory to release their robust mutexes.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
/// No event reports the end of an address space.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts `helper`, which must call [`run_exit_helper`], for `program` and its descendants. They inherit a descriptor
/// from `min_number` on. The helper is outside their session, and is no child of theirs except for process 1.
/// None is started if the children of this process enter another pid namespace.
pub fn spawn_exit_helper(mut helper: Command, program: &mut Command, min_number: RawFd) -> io::Result<()> {
    // The first child in a new pid namespace would become its process 1.
    let read_namespace = |name| fs::read_link(format!("/proc/self/ns/{name}")).ok();
    if read_namespace("pid") != read_namespace("pid_for_children") {
        return Ok(());
    }
    let (helper_socket, socket) = PacketSocket::create_pair()?;
    let socket = rustix::io::fcntl_dupfd_cloexec(socket, min_number)?;
    helper
        .arg0(PROCESS_NAME.to_string_lossy().as_ref())
        .env_clear()
        .current_dir("/")
        .stdin(OwnedFd::from(helper_socket));
    // SAFETY: the closure makes only system calls, in a child with one thread.
    unsafe {
        helper.stdout(Stdio::null()).stderr(Stdio::null()).pre_exec(|| {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
            match libc::fork() {
                0 => {
                    // The helper ends with its VM. A signal to their unit must not end it earlier.
                    mem::forget(block_signals());
                    Ok(setsid().map(drop)?)
                }
                1.. => libc::_exit(0),
                _ => Err(io::Error::last_os_error()),
            }
        });
    }
    let subreaper = child_subreaper()?;
    set_child_subreaper(None)?;
    // The wait fails if `SIGCHLD` is ignored.
    let result = hide_sigchld(|| helper.spawn().map(|mut child| drop(child.wait())));
    set_child_subreaper(subreaper)?;
    result?;
    rustix::io::fcntl_setfd(&socket, FdFlags::empty())?;
    let inode_number = rustix::fs::fstat(&socket)?.st_ino;
    program.env(SOCKET_VARIABLE, format!("{}:{inode_number}", socket.into_raw_fd()));
    Ok(())
}

/// Gives `userfaultfd` to this process's helper, if it has one. A thread with a descriptor table of its own must be
/// the only holder of the result: its end of file tells the helper that the client is gone or the process is exiting.
pub fn notify_exit_helper(userfaultfd: &Userfaultfd) -> Option<OwnedFd> {
    // SAFETY: the call only reads the auxiliary vector. A set-user-ID program must not trust its environment.
    let value =
        env::var(SOCKET_VARIABLE).ok().filter(|_| unsafe { libc::getauxval(libc::AT_SECURE) } == 0)?;
    let (number, inode_number) = value.split_once(':')?;
    // SAFETY: the descriptor is only duplicated, which fails if the program has closed it.
    let socket = unsafe { BorrowedFd::borrow_raw(number.parse().ok().filter(|number| *number >= 0)?) };
    // Closing a duplicate of another file would release the program's record locks.
    let is_helper_socket = |socket: BorrowedFd<'_>| {
        rustix::net::sockopt::socket_type(socket).is_ok()
            && rustix::fs::fstat(socket).is_ok_and(|status| inode_number.parse() == Ok(status.st_ino))
    };
    let socket = is_helper_socket(socket).then(|| socket.try_clone_to_owned())?.ok()?;
    let (reader, writer) = io::pipe().ok()?;
    let status = File::open("/proc/self/status").ok()?;
    let process = pidfd_open(getpid(), PidfdFlags::empty()).ok()?;
    let descriptors = [userfaultfd.as_fd().try_clone_to_owned().ok()?, process, reader.into(), status.into()];
    is_helper_socket(socket.as_fd())
        .then(|| PacketSocket::from(socket).send_packet(&[0], &descriptors))?
        .ok()?;
    Some(writer.into())
}

/// Serves the socket on standard input, and returns after the last of its users.
pub fn run_exit_helper() -> io::Result<()> {
    let none = CapabilitySet::empty();
    // A seccomp filter may kill the process for this call, and a security module may deny it.
    if secure_computing_mode() == Ok(SecureComputingMode::Disabled) {
        let _ =
            set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none });
    }
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    rustix::thread::set_name(PROCESS_NAME)?;
    let socket = PacketSocket::from(io::stdin().as_fd().try_clone_to_owned()?);
    thread::scope(|scope| {
        let mut threads = Vec::<thread::ScopedJoinHandle<()>>::new();
        loop {
            wait_for_input([socket.as_fd()], None);
            let packet = socket.receive_packet(&mut [0])?;
            if packet.length == 0 {
                return Ok(());
            }
            threads.retain(|thread| !thread.is_finished());
            if threads.len() < MAX_CLIENT_COUNT
                && let Ok([userfaultfd, process, pipe, status]) = <[OwnedFd; 4]>::try_from(packet.descriptors)
            {
                let watch =
                    move || watch_process(&userfaultfd.into(), process.as_fd(), pipe.as_fd(), &status.into());
                threads.extend(thread::Builder::new().spawn_scoped(scope, watch));
            }
        }
    })
}

/// Returns once nothing can read zeros after the release of `userfaultfd`, or `process` has closed its client.
fn watch_process(userfaultfd: &Userfaultfd, process: BorrowedFd<'_>, pipe: BorrowedFd<'_>, status: &File) {
    while !wait_for_input([process, pipe], Some(CORE_DUMP_CHECK_INTERVAL)) {
        // The dump has killed the client's threads, and waits uninterruptibly for a vhost worker that may need them.
        if read_text(status).is_ok_and(|text| text.lines().any(|line| line == "CoreDumping:\t1")) {
            return fail_remote_faults(userfaultfd);
        }
    }
    if wait_for_input([process], Some(EXIT_TIMEOUT)) || release_memory(process) == Err(Errno::SRCH) {
        fail_remote_faults(userfaultfd);
    }
}

/// Frees the memory of an exiting `process`, and makes its later faults fail. That frees a vhost worker, which
/// repeats a fault forever once it has taken its `SIGKILL`. Gives `ESRCH` if no thread has the address space any more,
/// and `EINVAL` if the process is not exiting.
fn release_memory(process: BorrowedFd<'_>) -> Result<(), Errno> {
    // SAFETY: the call accesses no memory of this process.
    match unsafe { libc::syscall(libc::SYS_process_mrelease, process.as_raw_fd(), 0) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::INVAL)),
    }
}

/// Poisons each page that a vhost worker or another process accesses, for as long as one keeps the address space alive.
fn fail_remote_faults(userfaultfd: &Userfaultfd) {
    let (page_size, mut events) = (rustix::param::page_size(), Vec::new());
    // The client may have read a fault without resolving it.
    let all_addresses = MIN_ADDRESS..get_address_limit() - page_size;
    while userfaultfd.has_address_space()
        && userfaultfd.wake(all_addresses.clone()).is_ok()
        && (!wait_for_input([userfaultfd.as_fd()], Some(POLL_INTERVAL))
            || userfaultfd.read_events(&mut events).is_ok())
    {
        for event in events.drain(..) {
            if let Event::Fault { address, .. } = event {
                let _ = userfaultfd.poison_pages(address..address + page_size);
            }
        }
    }
}

/// Returns false after `timeout`.
fn wait_for_input<const COUNT: usize>(
    descriptors: [BorrowedFd<'_>; COUNT],
    timeout: Option<Duration>,
) -> bool {
    let mut entries = descriptors.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    rustix::io::retry_on_intr(|| poll(&mut entries, timeout.as_ref())).is_ok_and(|count| count > 0)
}
