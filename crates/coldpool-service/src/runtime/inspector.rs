//! Reads `/proc` for the event loop, on a thread of its own. A read takes about 100 µs, and can wait for a lock of the
//! process.
//!
//! A connection is not read while the service inspects its process for one of its messages, so the core sees each
//! result before the next message.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use coldpool_linux::thread::request_high_priority;
use coldpool_protocol::{ClientId, ClientMessage};

use super::Service;
use super::processes::{Markers, is_same_client_running, measure_process, read_start_time};
use super::workers::BlockingThread;
use crate::core::{ClientKey, ConnectionKey, Event, Inspection};

/// The core repeats these, so one is dropped while an equal one is outstanding.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Poll {
    Memory(ClientKey),
    Client(ClientKey),
    Process(u32),
}

pub struct Inspector {
    thread: BlockingThread,
    markers: Arc<Markers>,
    outstanding_polls: HashSet<Poll>,
}

impl Inspector {
    pub fn spawn(markers: Markers) -> io::Result<Self> {
        let thread = BlockingThread::spawn("coldpool-proc")?;
        // Every VM that starts or reconnects waits for it.
        thread.submit(request_high_priority);
        Ok(Self { thread, markers: Arc::new(markers), outstanding_polls: HashSet::new() })
    }
}

impl Service {
    /// Runs `read` on the inspector's thread, and then `finish` on the event loop.
    fn inspect<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        let mailbox = self.handle.0.clone();
        self.inspector.thread.submit(move || {
            let result = read();
            mailbox.post(move |service| finish(service, result));
        });
    }

    fn inspect_for_connection<T: Send + 'static>(
        &mut self,
        key: ConnectionKey,
        read: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        self.sockets.get_connection(key).into_iter().for_each(|connection| connection.inspection_count += 1);
        self.inspect(read, move |service, result| {
            service.handle_input(key, |service| finish(service, result));
            service
                .sockets
                .get_connection(key)
                .into_iter()
                .for_each(|connection| connection.inspection_count -= 1);
            service.sockets.rearm_connection(key);
        });
    }

    fn poll<T: Send + 'static>(
        &mut self,
        poll: Poll,
        read: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        if self.inspector.outstanding_polls.insert(poll) {
            self.inspect(read, move |service, result| {
                service.inspector.outstanding_polls.remove(&poll);
                finish(service, result);
            });
        }
    }

    /// Passes `message` to the core together with the memory of its sender, process `pid`.
    pub(super) fn inspect_sender(&mut self, key: ConnectionKey, pid: u32, message: ClientMessage) {
        let read = move || (measure_process(pid), read_start_time(pid));
        self.inspect_for_connection(key, read, move |service, (memory, start_time)| {
            service
                .sockets
                .get_connection(key)
                .into_iter()
                .for_each(|connection| connection.start_time = start_time);
            service.dispatch(Event::Message {
                connection: key,
                message,
                inspection: Inspection::Process(memory),
            });
        });
    }

    pub(super) fn measure_client(&mut self, client: ClientKey, pid: u32) {
        let read = move || measure_process(pid);
        let finish =
            move |service: &mut Self, memory| service.dispatch(Event::ProcessMeasured { client, memory });
        match self.input_connection {
            Some(key) => self.inspect_for_connection(key, read, finish),
            None => self.poll(Poll::Memory(client), read, finish),
        }
    }

    /// For a client whose ledger record is gone.
    pub(super) fn check_client_process(&mut self, client: ClientKey, id: ClientId, pid: u32) {
        let start_time = self.client_processes.get_start_time(id, pid);
        let read = move || is_same_client_running(pid, start_time);
        self.poll(Poll::Client(client), read, move |service, is_running| {
            // It may have reconnected meanwhile, which gives it a new record.
            if !is_running && service.ledger.is_locked(id) != Some(true) {
                service.remove_records(id);
                service.dispatch(Event::ClientExited(client));
            }
        });
    }

    pub(super) fn check_earlier_process(&mut self, pid: u32) {
        let markers = self.inspector.markers.clone();
        self.poll(
            Poll::Process(pid),
            move || markers.is_client_running(pid),
            move |service, is_running| {
                if !is_running {
                    service.dispatch(Event::ProcessExited(pid));
                }
            },
        );
    }
}
