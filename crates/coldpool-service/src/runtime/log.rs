//! Writes the event loop's log lines on another thread, because standard error can block, and bounds the lines that
//! the clients of one domain can cause.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use coldpool_protocol::DomainName;

use super::workers::BlockingThread;

const WINDOW_DURATION: Duration = Duration::from_secs(60);
/// Enough for every VM of a full host to reconnect.
const MAX_LINE_COUNT: usize = 500;

pub struct Log {
    pub thread: BlockingThread,
    /// For each domain, when its window began and the lines since then.
    windows: HashMap<DomainName, (Instant, usize)>,
    warnings: HashSet<String>,
}

impl Log {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            thread: BlockingThread::spawn("coldpool-log")?,
            windows: HashMap::new(),
            warnings: HashSet::new(),
        })
    }

    /// For a condition of the host, which recurs for as long as it lasts.
    pub fn warn_once(&mut self, text: String) {
        if self.warnings.insert(text.clone()) {
            self.thread.submit(move || tracing::warn!("{text}"));
        }
    }

    pub fn write_vm_line(&mut self, domain: DomainName, text: String) {
        let (start_time, count) = self.windows.entry(domain.clone()).or_insert((Instant::now(), 0));
        if start_time.elapsed() >= WINDOW_DURATION {
            (*start_time, *count) = (Instant::now(), 0);
        }
        *count += 1;
        if *count <= MAX_LINE_COUNT {
            self.thread.submit(move || tracing::info!(%domain, "{text}"));
        } else if *count == MAX_LINE_COUNT + 1 {
            self.thread.submit(move || tracing::warn!(%domain, "omitting log lines about VMs: more than {MAX_LINE_COUNT} in a minute"));
        }
    }
}
