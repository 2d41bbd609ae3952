//! The thread that starts the temporary threads, and aborts the process if one of the client's threads is killed or
//! the userfaultfd is closed. The keeper thread watches the supervisor in turn.
//!
//! Creating a thread is slow and waits for the mmap lock, so a fault worker must not do it.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use coldpool_linux::mapping::refill_address_reserve;
use coldpool_linux::program_exit::ProgramExitMonitor;
use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::{DescriptorKeeper, ObservedThread, ThreadStatus};
use coldpool_protocol::HostMarker;

use super::shared::Shared;
use super::spill_thread::{SPILL_THREAD_NAME, resume_spill_thread};
use super::thread_requests::{THREAD_KILLED_MESSAGE, ThreadBody, ThreadRequest};
use super::workers::{IDLE_TIMEOUT, spawn_worker};
use crate::error::abort_process;
use crate::memory::has_split_livelock;

/// A wake-up costs 0.1 ms with cold caches, so all checks of an idle VM share this one.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How often the keeper checks the supervisor on a kernel whose moves cannot spin.
const GUARD_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Supervisor {
    /// The keeper drops nothing of it, since it would close the descriptors in its own table.
    running: Arc<Mutex<Option<RunningSupervisor>>>,
    /// The keeper ends spinning moves. The supervisor may wait for a lock that such a move holds.
    has_move_guard: bool,
}

struct RunningSupervisor {
    thread: ObservedThread,
    shared: Arc<Shared>,
}

impl Supervisor {
    /// Starts the thread that holds the userfaultfds open, and watches the supervisor. See [`DescriptorKeeper::spawn`].
    pub fn spawn_keeper(
        &mut self,
        shared: &Shared,
        name: &str,
        exit_pipe: Option<OwnedFd>,
    ) -> io::Result<DescriptorKeeper> {
        let move_descriptors = shared.handles[0].get_move_descriptors().filter(|_| has_split_livelock());
        let descriptors: Vec<_> = (shared.handles.iter().map(|handles| handles.guest_faults.as_fd()))
            .chain([shared.fault_poller.get_waker()])
            .chain(move_descriptors.into_iter().flatten())
            .collect();
        self.has_move_guard = move_descriptors.is_some();
        let (running, has_move_guard) = (Arc::clone(&self.running), self.has_move_guard);
        let check = move || {
            let Some(RunningSupervisor { thread, shared }) = &mut *running.lock() else { return };
            abort_if_killed(thread, shared);
            if has_move_guard {
                interrupt_spinning_moves(shared);
            }
        };
        let interval = if has_move_guard { CHECK_INTERVAL } else { GUARD_INTERVAL };
        DescriptorKeeper::spawn(name, &descriptors, exit_pipe, (interval, check))
    }

    /// The thread has the name of `marker`. It exits after [`ThreadRequest::Exit`], once all observed threads have.
    pub fn spawn_thread(&self, shared: &Arc<Shared>, marker: HostMarker) -> io::Result<()> {
        let (exit_monitor, thread_shared) = (ProgramExitMonitor::open()?, Arc::clone(shared));
        let guards_moves = has_split_livelock() && !self.has_move_guard;
        let thread = ObservedThread::spawn(&marker.format_name(0), move || {
            supervise_threads(&thread_shared, &exit_monitor, &marker, guards_moves);
            close_spill_files(&thread_shared);
        })?;
        *self.running.lock() = Some(RunningSupervisor { thread, shared: Arc::clone(shared) });
        Ok(())
    }

    /// Waits up to `timeout` for the exit of the thread, which otherwise finishes in the background.
    pub fn join_within(&self, timeout: Duration) {
        let running = self.running.lock().take();
        running.into_iter().for_each(|running| running.thread.join_or_detach(timeout));
    }
}

/// The keeper has no standard error, so a fault worker gets the time to print the cause.
fn abort_if_killed(supervisor: &mut ObservedThread, shared: &Shared) {
    if supervisor.poll_status() == ThreadStatus::Killed {
        shared.thread_requests.report_killed_supervisor();
        shared.fault_poller.wake_worker();
        std::thread::sleep(CHECK_INTERVAL);
        std::process::abort();
    }
}

fn interrupt_spinning_moves(shared: &Shared) {
    shared.handles.iter().for_each(|handles| handles.interrupt_spinning_move());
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
    exit_monitor: &ProgramExitMonitor,
    marker: &HostMarker,
    guards_moves: bool,
) {
    let requests = shared.thread_requests.take_receiver();
    let (mut threads, mut named_bytes) = (Vec::new(), 0);
    let mut unstarted_threads = Vec::<(&str, ThreadBody)>::new();
    let mut spill_time = None::<Instant>;
    loop {
        if spill_time.take_if(|time| *time <= Instant::now()).is_some() {
            shared.wake_spill_thread();
        }
        let spill_delay = spill_time.map(|time| time.saturating_duration_since(Instant::now()));
        let request = requests.recv_timeout(spill_delay.unwrap_or(CHECK_INTERVAL).min(CHECK_INTERVAL));
        refill_address_reserve();
        match request {
            Ok(ThreadRequest::Observe(thread)) => threads.push(thread),
            Ok(ThreadRequest::SpawnWorker(kind)) => threads.extend(spawn_worker(shared, kind)),
            Ok(ThreadRequest::ResumeSpilling) => {
                spill_time = spawn_spill_thread(shared).map(|thread| threads.push(thread)).err()
            }
            Ok(ThreadRequest::SpawnThread(name, body)) => unstarted_threads.push((name, body)),
            Err(RecvTimeoutError::Timeout) => {}
            Ok(ThreadRequest::Exit) | Err(RecvTimeoutError::Disconnected) => return,
        }
        unstarted_threads.retain(|&(name, body)| {
            ObservedThread::spawn(name, body).map(|thread| threads.push(thread)).is_err()
        });
        threads.retain_mut(|thread| match thread.poll_status() {
            ThreadStatus::Killed => abort_process(THREAD_KILLED_MESSAGE),
            status => status == ThreadStatus::Running,
        });
        shared.handles.iter().for_each(|handles| handles.check_userfaultfd());
        if guards_moves {
            interrupt_spinning_moves(shared);
        }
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

/// At a limit on tasks, the caller runs the spill tasks that are due, since the VM's allowance relies on them. The
/// error is the time of the next attempt.
fn spawn_spill_thread(shared: &Arc<Shared>) -> Result<ObservedThread, Instant> {
    let thread_shared = Arc::clone(shared);
    ObservedThread::spawn(SPILL_THREAD_NAME, move || resume_spill_thread(&thread_shared, IDLE_TIMEOUT))
        .map_err(|_| {
            resume_spill_thread(shared, Duration::ZERO);
            shared.lock().core.get_spill_deadline().unwrap_or_else(|| Instant::now() + CHECK_INTERVAL)
        })
}
