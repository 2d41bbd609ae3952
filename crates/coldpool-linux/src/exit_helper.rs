//! A process that makes accesses to a dead VM's missing pages fail. See `journal/bugs/vhost-sent-zeros.md`.
//!
//! A vhost worker, or a `process_vm_readv` in another process, can outlast the VM's descriptors. Once the kernel has
//! released the userfaultfd, they would read zeros. So the helper holds it, and acts only when the VM exits or calls `execve`.

mod directories;
mod pid_namespaces;

use std::ffi::CStr;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, io, mem, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::FdFlags;
use rustix::process::{
    DumpableBehavior, PidfdFlags, child_subreaper, getpid, pidfd_open, set_child_subreaper,
    set_dumpable_behavior, setsid,
};
use rustix::thread::{
    CapabilitySet, CapabilitySets, SecureComputingMode, secure_computing_mode, set_capabilities,
};

pub use self::directories::DirectoryRequest;
use self::directories::answer_directory_request;
use self::pid_namespaces::{clone_hidden_helper, spawn_in_own_namespace};
use crate::mapping::get_address_limit;
use crate::process::read_text;
use crate::signals::{block_signals, hide_sigchld};
use crate::socket::PacketSocket;
use crate::userfaultfd::{Event, MIN_ADDRESS, Userfaultfd};

/// Has the number and the inode of the socket that leads to the helper, separated by a colon.
const SOCKET_VARIABLE: &str = "COLDPOOL_EXIT_HELPER";
/// In the helper, the path of the socket with which `run` starts the program.
const SERVICE_SOCKET_VARIABLE: &str = "COLDPOOL_EXIT_HELPER_SERVICE";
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
/// from `min_number` on. The helper is outside their session, and their `wait` does not see it.
///
/// After the inner error, `program` can run without a helper. The calling process must have one thread.
pub fn spawn_exit_helper(
    helper: Command,
    program: &mut Command,
    min_number: RawFd,
    service_socket_path: &Path,
) -> io::Result<io::Result<()>> {
    spawn_in_own_namespace(|| {
        let (helper_socket, socket) = PacketSocket::create_pair()?;
        let socket = rustix::io::fcntl_dupfd_cloexec(socket, min_number)?;
        if getpid().is_init() {
            // SAFETY: `run` has started no thread.
            unsafe { clone_hidden_helper(helper_socket.into(), service_socket_path) }?;
        } else {
            spawn_orphan(helper, helper_socket.into(), service_socket_path)?;
        }
        rustix::io::fcntl_setfd(&socket, FdFlags::empty())?;
        let inode_number = rustix::fs::fstat(&socket)?.st_ino;
        program.env(SOCKET_VARIABLE, format!("{}:{inode_number}", socket.into_raw_fd()));
        Ok(())
    })
}

fn spawn_orphan(mut helper: Command, socket: OwnedFd, service_socket_path: &Path) -> io::Result<()> {
    helper
        .arg0(PROCESS_NAME.to_string_lossy().as_ref())
        .env_clear()
        .env(SERVICE_SOCKET_VARIABLE, service_socket_path)
        .current_dir("/")
        .stdin(socket);
    // SAFETY: the closure makes only system calls, in a child with one thread.
    unsafe {
        helper.stdout(Stdio::null()).stderr(Stdio::null()).pre_exec(|| {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
            match libc::fork() {
                0 => detach_helper(),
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
    result
}

/// The helper ends with its VM. A signal to their unit or their process group must not end it earlier.
fn detach_helper() -> io::Result<()> {
    mem::forget(block_signals());
    Ok(setsid().map(drop)?)
}

/// The inherited socket that leads to the helper of this process. The program may close or replace it.
#[derive(Clone, Copy)]
pub struct ExitHelper {
    number: RawFd,
    inode_number: u64,
}

impl ExitHelper {
    pub fn from_environment() -> Option<Self> {
        // SAFETY: the call only reads the auxiliary vector. A set-user-ID program must not trust its environment.
        let value =
            env::var(SOCKET_VARIABLE).ok().filter(|_| unsafe { libc::getauxval(libc::AT_SECURE) } == 0)?;
        let (number, inode_number) = value.split_once(':')?;
        let number = number.parse().ok().filter(|number| *number >= 0)?;
        Some(Self { number, inode_number: inode_number.parse().ok()? })
    }

    fn send_packet(self, bytes: &[u8], descriptors: &[OwnedFd]) -> Option<()> {
        // SAFETY: the descriptor is only duplicated, which fails if the program has closed it.
        let socket = unsafe { BorrowedFd::borrow_raw(self.number) };
        // Closing a duplicate of another file would release the program's record locks.
        let is_helper_socket = |socket: BorrowedFd<'_>| {
            rustix::net::sockopt::socket_type(socket).is_ok()
                && rustix::fs::fstat(socket).is_ok_and(|status| status.st_ino == self.inode_number)
        };
        let socket = is_helper_socket(socket).then(|| socket.try_clone_to_owned())?.ok()?;
        is_helper_socket(socket.as_fd())
            .then(|| PacketSocket::from(socket).send_packet(bytes, descriptors))?
            .ok()
    }
}

/// Gives `userfaultfds` to this process's helper, if it has one. A thread with a descriptor table of its own must be the
/// only holder of the result. A byte in that pipe tells the helper that the client was closed, and an end of file
/// without one that the thread was killed.
pub fn notify_exit_helper(userfaultfds: &[BorrowedFd<'_>]) -> Option<OwnedFd> {
    let helper = ExitHelper::from_environment()?;
    let (reader, writer) = io::pipe().ok()?;
    let status = File::open("/proc/self/status").ok()?;
    let process = pidfd_open(getpid(), PidfdFlags::empty()).ok()?;
    let mut descriptors = userfaultfds
        .iter()
        .map(|descriptor| descriptor.try_clone_to_owned().ok())
        .collect::<Option<Vec<_>>>()?;
    descriptors.extend([process, reader.into(), status.into()]);
    helper.send_packet(&[0], &descriptors).map(|()| writer.into())
}

/// Serves the socket on standard input, and returns after the last of its users.
pub fn run_exit_helper() -> io::Result<()> {
    serve_clients(env::var_os(SERVICE_SOCKET_VARIABLE).unwrap_or_default().as_ref())
}

fn serve_clients(service_socket_path: &Path) -> io::Result<()> {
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
        let (mut socket, mut clients) = (Some(socket), Vec::<WatchedClient>::new());
        let mut threads = Vec::<thread::ScopedJoinHandle<()>>::new();
        let mut check_time = Instant::now() + CORE_DUMP_CHECK_INTERVAL;
        while socket.is_some() || !clients.is_empty() {
            let descriptors = clients.iter().flat_map(WatchedClient::get_descriptors);
            let timeout = (!clients.is_empty()).then(|| check_time.saturating_duration_since(Instant::now()));
            let has_input = find_input(descriptors.chain(socket.iter().map(AsFd::as_fd)), timeout);
            let (client_inputs, socket_input) = has_input.split_at(2 * clients.len());
            let is_check_due = check_time <= Instant::now();
            if is_check_due {
                check_time = Instant::now() + CORE_DUMP_CHECK_INTERVAL;
            }
            let mut client_inputs = client_inputs.chunks(2).map(|inputs| inputs.contains(&true));
            let has_ended = |client: &mut WatchedClient| {
                client_inputs.next() == Some(true) || is_check_due && client.is_dumping_core()
            };
            threads.retain(|thread| !thread.is_finished());
            for client in clients.extract_if(.., has_ended).filter(|client| !client.is_closed()) {
                // The accesses can go on for any time. At a limit on tasks, the other clients wait for them.
                let client = Arc::new(client);
                let thread_client = Arc::clone(&client);
                match thread::Builder::new().spawn_scoped(scope, move || thread_client.fail_accesses()) {
                    Ok(thread) => threads.push(thread),
                    Err(_) => client.fail_accesses(),
                }
            }
            let Some(open_socket) = socket.as_ref().filter(|_| socket_input == [true]) else { continue };
            let mut bytes = [0; libc::PATH_MAX as usize];
            let Some(packet) = open_socket.receive_packet(&mut bytes).ok().filter(|packet| packet.length > 0)
            else {
                socket = None;
                continue;
            };
            match WatchedClient::from_descriptors(packet.descriptors) {
                Ok(client) if clients.len() + threads.len() < MAX_CLIENT_COUNT => clients.push(client),
                Ok(_) => {}
                Err(descriptors) => {
                    let bytes = bytes.get(..packet.length).unwrap_or_default();
                    answer_directory_request(bytes, descriptors, service_socket_path);
                }
            }
        }
    });
    Ok(())
}

/// What [`notify_exit_helper`] sends.
struct WatchedClient {
    userfaultfds: Vec<Userfaultfd>,
    process: OwnedFd,
    pipe: OwnedFd,
    status: File,
}

impl WatchedClient {
    /// Returns `descriptors` if they are too few.
    fn from_descriptors(mut descriptors: Vec<OwnedFd>) -> Result<Self, Vec<OwnedFd>> {
        let Some(userfaultfd_count @ 1..) = descriptors.len().checked_sub(3) else { return Err(descriptors) };
        let [process, pipe, status] = descriptors.split_off(userfaultfd_count).try_into()?;
        Ok(Self {
            userfaultfds: descriptors.into_iter().map(Userfaultfd::from).collect(),
            process,
            pipe,
            status: status.into(),
        })
    }

    /// One of them has input once the client is closed or its keeper thread is killed.
    fn get_descriptors(&self) -> [BorrowedFd<'_>; 2] {
        [self.process.as_fd(), self.pipe.as_fd()]
    }

    fn is_closed(&self) -> bool {
        rustix::io::ioctl_fionread(&self.pipe) != Ok(0)
    }

    /// A dump has killed the client's threads, and waits uninterruptibly for a vhost worker that may need them.
    fn is_dumping_core(&self) -> bool {
        read_text(&self.status).is_ok_and(|text| text.lines().any(|line| line == "CoreDumping:\t1"))
    }

    /// Returns once nothing can read zeros after the release of the userfaultfds.
    fn fail_accesses(&self) {
        let is_exiting = wait_for_input(self.get_descriptors(), Some(Duration::ZERO));
        if is_exiting && !wait_for_input([self.process.as_fd()], Some(EXIT_TIMEOUT)) {
            release_memory(self.process.as_fd());
        }
        fail_remote_faults(&self.userfaultfds);
    }
}

/// Frees the memory of `process` if it is exiting, and makes its later faults fail. A child makes the call, because a
/// seccomp filter may kill the caller.
fn release_memory(process: BorrowedFd<'_>) {
    // SAFETY: the child makes two system calls, neither of which accesses its memory.
    unsafe {
        match libc::fork() {
            0 => {
                libc::syscall(libc::SYS_process_mrelease, process.as_raw_fd(), 0);
                libc::_exit(0)
            }
            pid @ 1.. => _ = libc::waitpid(pid, std::ptr::null_mut(), 0),
            _ => {}
        }
    }
}

/// Poisons each page that a vhost worker or another process accesses, for as long as one keeps the address space alive.
fn fail_remote_faults(userfaultfds: &[Userfaultfd]) {
    let (page_size, mut events) = (rustix::param::page_size(), Vec::new());
    // The client may have read a fault without resolving it.
    let all_addresses = MIN_ADDRESS..get_address_limit() - page_size;
    while userfaultfds
        .iter()
        .all(|userfaultfd| userfaultfd.has_address_space() && userfaultfd.wake(all_addresses.clone()).is_ok())
    {
        if !wait_for_input(userfaultfds.iter().map(AsFd::as_fd), Some(POLL_INTERVAL)) {
            continue;
        }
        for userfaultfd in userfaultfds {
            if userfaultfd.read_events(&mut events).is_err() {
                return;
            }
            for event in events.drain(..) {
                if let Event::Fault { address, .. } = event {
                    let _ = userfaultfd.poison_pages(address..address + page_size);
                }
            }
        }
    }
}

/// Returns false after `timeout`.
fn wait_for_input<'a>(
    descriptors: impl IntoIterator<Item = BorrowedFd<'a>>,
    timeout: Option<Duration>,
) -> bool {
    find_input(descriptors, timeout).contains(&true)
}

/// Waits up to `timeout`, and returns for each of `descriptors` whether it has input.
fn find_input<'a>(
    descriptors: impl IntoIterator<Item = BorrowedFd<'a>>,
    timeout: Option<Duration>,
) -> Vec<bool> {
    let mut entries: Vec<_> = descriptors
        .into_iter()
        .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
        .collect();
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    let _ = rustix::io::retry_on_intr(|| poll(&mut entries, timeout.as_ref()));
    entries.iter().map(|entry| !entry.revents().is_empty()).collect()
}
