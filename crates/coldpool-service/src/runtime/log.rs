//! Bounds the log lines that the clients of one domain can cause.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use coldpool_protocol::DomainName;

const WINDOW_DURATION: Duration = Duration::from_secs(60);
/// Enough for every VM of a full host to reconnect.
const MAX_LINE_COUNT: usize = 500;

#[derive(Default)]
pub struct Log {
    /// For each domain, when its window began and the lines since then.
    windows: HashMap<DomainName, (Instant, usize)>,
    warnings: HashSet<String>,
}

impl Log {
    /// For a condition of the host, which recurs for as long as it lasts.
    pub fn warn_once(&mut self, text: String) {
        if self.warnings.insert(text.clone()) {
            tracing::warn!("{text}");
        }
    }

    pub fn write_vm_line(&mut self, domain: DomainName, text: String) {
        let (start_time, count) = self.windows.entry(domain.clone()).or_insert((Instant::now(), 0));
        if start_time.elapsed() >= WINDOW_DURATION {
            (*start_time, *count) = (Instant::now(), 0);
        }
        *count += 1;
        if *count <= MAX_LINE_COUNT {
            tracing::info!(%domain, "{text}");
        } else if *count == MAX_LINE_COUNT + 1 {
            tracing::warn!(%domain, "omitting log lines about VMs: more than {MAX_LINE_COUNT} in a minute");
        }
    }
}
