//! The harness's side of a VM under a recorded load: checks its history as it arrives.

use std::io::BufReader;
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use coldpool_protocol::ClientStatistics;
use parking_lot::Mutex;
use serde::Serialize;
use tempfile::NamedTempFile;

use super::checker::HistoryChecker;
use crate::history::{Event, Operation};
use crate::recorded_load::{DIRECT_IO_THREAD_INDEX, DISCARD_RACE_THREAD_INDEX, RecordedLoad};
use crate::{Command, VmHandle};

/// Sums over the histories of all VMs of a round.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct HistoryTotals {
    pub admitted_vm_count: u64,
    /// Reads of a whole page.
    pub checked_read_count: usize,
    /// Reads after a discard that raced a load. They are checked too, but do not count towards the end of a round.
    pub discard_race_read_count: usize,
    pub written_page_count: usize,
    pub discarded_page_count: usize,
    pub direct_io_page_count: usize,
    pub unplug_count: usize,
    /// Unplugged regions that had left the pool before.
    pub unpooled_region_count: usize,
    // The clients count the rest. It shows what the round exercised, and no check depends on it.
    pub refault_count: u64,
    pub probe_fault_count: u64,
    pub rejected_delivery_count: u64,
    pub max_vm_spilled_bytes: usize,
}

impl HistoryTotals {
    fn add_statistics(&mut self, previous: &ClientStatistics, current: &ClientStatistics) {
        self.refault_count += current.refault_count - previous.refault_count;
        self.probe_fault_count += current.probe_fault_count - previous.probe_fault_count;
        self.rejected_delivery_count += current.rejected_delivery_count - previous.rejected_delivery_count;
        self.max_vm_spilled_bytes = self.max_vm_spilled_bytes.max(current.spilled_bytes);
    }
}

/// When the latest finished operation of each thread that needs no service began.
type ThreadProgress = Mutex<Vec<Duration>>;

struct History {
    stream: UnixStream,
    progress: Arc<ThreadProgress>,
    checker_thread: JoinHandle<Result<()>>,
}

pub struct RecordedVm {
    pub handle: VmHandle,
    listener: NamedTempFile<UnixListener>,
    /// `None` until the VM is admitted.
    history: Option<History>,
    thread_count: usize,
    totals: Arc<Mutex<HistoryTotals>>,
}

impl RecordedVm {
    /// Makes `handle` attach as soon as the service admits it, and then run the load.
    pub fn start(
        mut handle: VmHandle,
        create_load: impl FnOnce(PathBuf) -> RecordedLoad,
        totals: Arc<Mutex<HistoryTotals>>,
    ) -> Result<Self> {
        let listener = tempfile::Builder::new().make(|path| UnixListener::bind(path))?;
        listener.as_file().set_nonblocking(true)?;
        let load = create_load(listener.path().into());
        let thread_count = load.count_independent_threads();
        handle.send_command(&Command::RunRecordedLoad(load))?;
        Ok(Self { handle, listener, history: None, thread_count, totals })
    }

    /// Accepts the history of a VM that was admitted, and fails if the history has a wrong read so far.
    pub fn poll_history(&mut self) -> Result<()> {
        if let Ok((stream, _)) = self.listener.as_file().accept() {
            let progress = Arc::new(ThreadProgress::new(vec![Duration::ZERO; self.thread_count]));
            let (input, thread_progress, totals) =
                (stream.try_clone()?, progress.clone(), self.totals.clone());
            let checker = HistoryChecker::new(self.handle.get_page_count());
            let checker_thread =
                thread::spawn(move || check_history(input, checker, &thread_progress, &totals));
            self.history = Some(History { stream, progress, checker_thread });
        }
        match &self.history {
            Some(history) if history.checker_thread.is_finished() => self.join_checker(),
            _ => Ok(()),
        }
    }

    pub fn is_admitted(&self) -> bool {
        self.history.is_some()
    }

    /// Returns a thread that has finished no operation that began after `time`.
    pub fn find_stalled_thread(&self, time: Duration) -> Option<usize> {
        self.history.as_ref()?.progress.lock().iter().position(|start_time| *start_time < time)
    }

    /// Ends the load. Returns whether the VM runs one, and so will read all of its pages and reply.
    pub fn request_final_read(&self) -> bool {
        self.history.as_ref().is_some_and(|history| history.stream.shutdown(Shutdown::Write).is_ok())
    }

    /// Kills the VM and checks the rest of its history.
    pub fn kill(&mut self) -> Result<()> {
        self.handle.kill();
        self.poll_history()?;
        self.join_checker()
    }

    fn join_checker(&mut self) -> Result<()> {
        let Some(history) = self.history.take() else { return Ok(()) };
        let result = history.checker_thread.join().expect("the checker does not panic");
        result.with_context(|| format!("VM {}", self.handle.get_spec().name))
    }
}

fn check_history(
    stream: UnixStream,
    mut checker: HistoryChecker,
    progress: &ThreadProgress,
    totals: &Mutex<HistoryTotals>,
) -> Result<()> {
    let mut input = BufReader::with_capacity(1 << 16, stream);
    let mut statistics = Box::default();
    totals.lock().admitted_vm_count += 1;
    while let Some(event) = Event::read_from(&mut input)? {
        if let Err(wrong_read) = checker.apply_event(&event) {
            // The VM would otherwise block on the full socket, which looks like a violation of P2.
            let _ = input.get_ref().shutdown(Shutdown::Both);
            return Err(wrong_read).context("P1 is violated");
        }
        if let Some(start_time) = progress.lock().get_mut(event.thread_index) {
            *start_time = event.time.start;
        }
        let mut totals = totals.lock();
        match event.operation {
            Operation::Read(digests) if event.thread_index == DISCARD_RACE_THREAD_INDEX => {
                totals.discard_race_read_count += digests.len();
            }
            Operation::Read(digests) => totals.checked_read_count += digests.len(),
            Operation::Write(digests) if event.thread_index == DIRECT_IO_THREAD_INDEX => {
                totals.direct_io_page_count += digests.len();
            }
            Operation::Write(digests) => totals.written_page_count += digests.len(),
            Operation::WriteFirstWord { page_count, .. } => totals.written_page_count += page_count,
            Operation::Discard { page_count } => totals.discarded_page_count += page_count,
            Operation::Unplug { was_unpooled } => {
                totals.unplug_count += 1;
                totals.unpooled_region_count += usize::from(was_unpooled);
            }
            Operation::ClientCall(current) => {
                totals.add_statistics(&statistics, &current);
                statistics = current;
            }
        }
    }
    Ok(())
}
