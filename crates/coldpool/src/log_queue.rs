//! Writes the service's log on a thread of its own, because standard error can block or fail.

use std::io::{self, Write};
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::Duration;

/// Lines beyond this many unwritten ones are dropped.
const MAX_QUEUE_LENGTH: usize = 8192;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

enum Entry {
    Line(Vec<u8>),
    /// Dropped once the preceding lines are written.
    Barrier(Sender<()>),
}

/// A writer that never blocks and never fails.
#[derive(Clone)]
pub struct LogQueue(SyncSender<Entry>);

impl LogQueue {
    pub fn spawn() -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUE_LENGTH);
        thread::Builder::new().name("coldpool-log".into()).spawn(|| {
            for entry in receiver {
                match entry {
                    Entry::Line(bytes) => drop(io::stderr().write_all(&bytes)),
                    Entry::Barrier(sender) => drop(sender),
                }
            }
        })?;
        Ok(Self(sender))
    }

    /// Waits up to [`DRAIN_TIMEOUT`] for the queued lines to be written.
    pub fn drain_lines(&self) {
        let (sender, receiver) = mpsc::channel();
        drop(self.0.try_send(Entry::Barrier(sender)));
        let _ = receiver.recv_timeout(DRAIN_TIMEOUT);
    }
}

impl Write for LogQueue {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let _ = self.0.try_send(Entry::Line(bytes.to_vec()));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
