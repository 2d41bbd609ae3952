//! The thread that starts workers, and aborts the process if one of the client's threads is killed or
//! the userfaultfd is closed.
//!
//! Creating a thread is slow and waits for the mmap lock, so a fault worker must not do it.

use std::ffi::CString;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use coldpool_linux::mapping::refill_address_reserve;
use coldpool_linux::program_exit::ProgramExitMonitor;
use coldpool_linux::thread::{ObservedThread, ThreadHandle, ThreadStatus, spawn_critical_thread};
use coldpool_protocol::HostMarker;

use crate::error::abort_process;
use crate::memory::has_split_livelock;
use crate::runtime::shared::Shared;
use crate::runtime::workers::{SupervisorRequest, spawn_worker};

/// A wake-up costs 0.1 ms with cold caches, so all checks of an idle VM share this one.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Starts the supervisor, and a thread that waits for it: a seccomp filter can kill the supervisor too.
/// That thread does not need the client's lock, so it also ends a move that spins under it.
/// The supervisor has the name of `marker`. Both exit once `requests` has no sender and every observed thread has exited.
pub fn spawn_supervisor(
    shared: Arc<Shared>,
    requests: Receiver<SupervisorRequest>,
    marker: HostMarker,
) -> io::Result<ThreadHandle> {
    let exit_monitor = ProgramExitMonitor::open()?;
    let (sender, receiver) = mpsc::channel::<ObservedThread>();
    let (exit_sender, exit_receiver) = mpsc::channel::<()>();
    let guard_shared = Arc::clone(&shared);
    let guard = spawn_critical_thread("coldpool-guard", move || {
        if let Ok(mut supervisor) = receiver.recv() {
            while has_split_livelock()
                && exit_receiver.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && supervisor.poll_status() == ThreadStatus::Running
            {
                guard_shared.handles.iter().for_each(|handles| handles.interrupt_spinning_move());
            }
            abort_if_killed(supervisor.join());
        }
        close_spill_files(&guard_shared);
    })?;
    let _ = sender.send(ObservedThread::spawn(&marker.format_name(0), move || {
        supervise_threads(&shared, &requests, &exit_monitor, &marker);
        drop(exit_sender);
    })?);
    Ok(guard)
}

/// That can wait for the disk, and the thread that closes the client may neither wait nor start a thread.
fn close_spill_files(shared: &Shared) {
    let mut state = shared.lock();
    let files =
        (shared.store.replace_spill_file(None), std::mem::take(&mut state.spill_thread.offered_files));
    drop((state, files));
}

fn supervise_threads(
    shared: &Arc<Shared>,
    requests: &Receiver<SupervisorRequest>,
    exit_monitor: &ProgramExitMonitor,
    marker: &HostMarker,
) {
    let (mut threads, mut named_bytes) = (Vec::new(), 0);
    loop {
        match requests.recv_timeout(CHECK_INTERVAL) {
            Ok(SupervisorRequest::Observe(thread)) => threads.push(thread),
            Ok(SupervisorRequest::SpawnWorker(kind, sender)) => {
                refill_address_reserve();
                threads.extend(spawn_worker(shared, kind, sender))
            }
            Err(RecvTimeoutError::Timeout) => refill_address_reserve(),
            Err(RecvTimeoutError::Disconnected) => break,
        }
        threads.retain_mut(|thread| {
            let status = thread.poll_status();
            abort_if_killed(status);
            status == ThreadStatus::Running
        });
        shared.handles.iter().for_each(|handles| handles.check_userfaultfd());
        let held_bytes = shared.shared_file_bytes.load(Ordering::Relaxed);
        if std::mem::replace(&mut named_bytes, held_bytes) != held_bytes {
            let _ = CString::new(marker.format_name(held_bytes)).map(|name| rustix::thread::set_name(&name));
        }
        if exit_monitor.has_program_exited() {
            // Exit handlers can fault and close the client, so they get a thread that counts as the program's.
            let _ = std::thread::Builder::new().spawn(|| std::process::exit(0));
        }
    }
}

fn abort_if_killed(status: ThreadStatus) {
    if status == ThreadStatus::Killed {
        abort_process("a thread of the client was killed, possibly by a seccomp filter");
    }
}
