//! Obtains spill files from the service, wakes the spill thread, and watches whether spill space is usable.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_linux::thread::{ObservedThread, ThreadHandle, spawn_critical_thread};
use coldpool_protocol::{ClientMessage, SpillPolicy};

use super::connection::Connection;
use crate::runtime::shared::Shared;
use crate::runtime::spill_thread::{
    SPILL_THREAD_NAME, close_in_background, get_stall_deadline, plan_spill_task, replace_spill_thread,
    should_abandon_call, spill_during_freeze,
};
use crate::runtime::thread_requests::ThreadRequest;
use crate::store::spill_file::{SpillFile, SpillWriter};

/// How often an active VM looks for descriptors that the program has opened or closed without telling the client.
const DIRECT_IO_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How soon a thread is started again that could not start or has ended.
const THREAD_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct SpillSupply {
    next_check_time: Instant,
    next_deadline: Option<Instant>,
    /// The spill buffer could not be mapped, so no file is requested before then.
    request_time: Option<Instant>,
    freeze_thread: Option<ThreadHandle>,
    /// No thread starts to replace the spill thread before then.
    replacement_time: Instant,
}

impl SpillSupply {
    pub fn new() -> Self {
        Self {
            next_check_time: Instant::now(),
            next_deadline: None,
            request_time: None,
            freeze_thread: None,
            replacement_time: Instant::now(),
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_deadline
    }

    /// The first file becomes the spill file. The spill thread closes a later one, or moves to it.
    pub fn accept_file(&mut self, shared: &Arc<Shared>, file: File, policy: SpillPolicy) {
        let mut state = shared.lock();
        state.core.disk.set_policy(policy);
        if shared.store.has_spill_file() {
            return state.spill_thread.offered_files.push(file);
        }
        drop(state);
        let result = SpillWriter::new();
        let mut state = shared.lock();
        match result {
            Ok(writer) => {
                state.spill_thread.idle_writer = Some(writer);
                shared.thread_requests.mark_spill_thread_missing();
                shared.store.replace_spill_file(Some(SpillFile::new(file)));
                state.core.record_spill_recovery();
            }
            Err(error) => {
                state.core.disk.record_missing_file(format!("cannot map the spill buffer: {error}"));
                self.request_time = Some(Instant::now() + THREAD_RETRY_INTERVAL);
            }
        }
    }

    /// Notices direct I/O and a disk that hangs, and asks for a spill file if the client needs one.
    pub fn check_spill_space(&mut self, shared: &Shared, connection: Option<&mut Connection>) {
        let now = Instant::now();
        let mut state = shared.lock();
        state.core.check_disk_timeout();
        let needs_check =
            state.core.account.allowance.has_unpinned_io() || !state.core.account.has_full_allowance();
        self.request_time.take_if(|time| *time <= now);
        let needs_file = (!shared.store.has_spill_file() || state.core.can_replace_spill_file())
            && state.spill_thread.offered_files.is_empty()
            && self.request_time.is_none();
        let unused_files = shared.store.access_spill_file(SpillFile::take_unused_files).unwrap_or_default();
        drop(state);
        close_in_background(unused_files);
        if needs_check && self.next_check_time <= now {
            self.next_check_time = now + DIRECT_IO_CHECK_INTERVAL;
            let _ = shared.check_direct_io();
        }
        if let Some(connection) =
            connection.filter(|connection| needs_file && connection.may_request_spill_file)
        {
            (connection.may_request_spill_file, connection.is_awaiting_spill_file) = (false, true);
            connection.send(&ClientMessage::RequestSpillFile);
        }
    }

    /// Ends each turn of the event loop, since any of its steps may have given the spill thread a task.
    pub fn wake_spill_thread(&mut self, shared: &Arc<Shared>) {
        let now = Instant::now();
        let state = shared.lock();
        let has_task = plan_spill_task(shared, &state).is_some();
        let check_time = state.core.account.allowance.has_unpinned_io().then_some(self.next_check_time);
        let stall_time = get_stall_deadline(shared, &state);
        let is_stalled = stall_time.is_some_and(|time| time <= now);
        let stall_check_time = if is_stalled { Some(now + THREAD_RETRY_INTERVAL) } else { stall_time };
        let disk_deadline = state.core.get_disk_deadline(has_task);
        let needs_replacement = should_abandon_call(&state) && self.replacement_time <= now;
        // The test of a failed disk can hang too, and has no deadline.
        let offer_check_time =
            (!state.spill_thread.offered_files.is_empty()).then_some(now + THREAD_RETRY_INTERVAL);
        self.next_deadline =
            [disk_deadline, check_time, stall_check_time, offer_check_time, self.request_time]
                .into_iter()
                .flatten()
                .min();
        state.unlock_fair();
        if has_task {
            shared.wake_spill_thread();
        }
        if needs_replacement {
            self.replacement_time = now + THREAD_RETRY_INTERVAL;
            let _ = spawn_replacement(shared);
        }
        if is_stalled && self.freeze_thread.as_mut().is_none_or(ThreadHandle::try_join) {
            let shared = Arc::clone(shared);
            let spawn_thread = |writer| {
                spawn_critical_thread("coldpool-freeze", move || spill_during_freeze(&shared, writer))
            };
            self.freeze_thread = SpillWriter::new().and_then(spawn_thread).ok();
        }
    }
}

fn spawn_replacement(shared: &Arc<Shared>) -> io::Result<()> {
    let (thread_shared, writer) = (Arc::clone(shared), SpillWriter::new()?);
    let thread =
        ObservedThread::spawn(SPILL_THREAD_NAME, move || replace_spill_thread(&thread_shared, writer))?;
    shared.thread_requests.send_request(ThreadRequest::Observe(thread));
    Ok(())
}
