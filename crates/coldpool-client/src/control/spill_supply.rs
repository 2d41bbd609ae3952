//! Obtains spill files from the service, starts the spill thread, and watches whether spill space is usable.

use std::fs::File;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use coldpool_linux::thread::ObservedThread;
use coldpool_protocol::{ClientMessage, SpillPolicy};

use super::connection::Connection;
use crate::shared::Shared;
use crate::spill_file::{SpillFile, SpillWriter};
use crate::spill_thread::run_spill_thread;
use crate::supervisor::SupervisorRequest;

/// How often an active VM looks for descriptors that the program has opened or closed without telling the client.
const DIRECT_IO_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct SpillSupply {
    supervisor: Sender<SupervisorRequest>,
    next_check_time: Instant,
    next_deadline: Option<Instant>,
}

impl SpillSupply {
    pub fn new(supervisor: Sender<SupervisorRequest>) -> Self {
        Self { supervisor, next_check_time: Instant::now(), next_deadline: None }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_deadline
    }

    /// The first file becomes the spill file. The spill thread closes a later one, or replaces a failed one with it.
    pub fn accept_file(&self, shared: &Arc<Shared>, file: File, policy: SpillPolicy) {
        let mut pager = shared.pager.lock();
        pager.spill.policy = Some(policy);
        if pager.spill_file.is_some() {
            return pager.spill.offered_files.push(file);
        }
        drop(pager);
        let thread_shared = Arc::clone(shared);
        let spawn_thread = |writer| {
            ObservedThread::spawn("coldpool-spill", move || run_spill_thread(&thread_shared, writer))
        };
        let thread = SpillWriter::new().and_then(spawn_thread);
        let mut pager = shared.pager.lock();
        match thread {
            Ok(thread) => {
                let _ = self.supervisor.send(SupervisorRequest::Observe(thread));
                pager.spill_file = Some(SpillFile::new(file));
                pager.record_spill_recovery();
            }
            Err(error) => pager.spill.error = format!("cannot start the spill thread: {error}"),
        }
    }

    /// Notices direct I/O and a disk that hangs, and asks for a spill file if the client needs one.
    pub fn check_spill_space(&mut self, shared: &Shared, connection: Option<&mut Connection>) {
        let now = Instant::now();
        let mut pager = shared.pager.lock();
        pager.check_disk_timeout(now);
        let needs_check = pager.allowance.has_unpinned_io() || !pager.has_full_allowance();
        let needs_file = pager.needs_spill_file();
        drop(pager);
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
    pub fn wake_spill_thread(&mut self, shared: &Shared) {
        let now = Instant::now();
        let pager = shared.pager.lock();
        let has_task = pager.plan_spill_task(now, shared.is_connected()).is_some();
        let check_time = pager.allowance.has_unpinned_io().then_some(self.next_check_time);
        self.next_deadline =
            pager.get_disk_deadline(has_task.then_some(now)).into_iter().chain(check_time).min();
        shared.unlock(pager);
        if has_task {
            shared.spill_condition.notify_one();
        }
    }
}
