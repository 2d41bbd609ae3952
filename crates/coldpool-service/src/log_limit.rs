//! Bounds the log lines that the clients of one domain can cause.

use std::time::{Duration, Instant};

const WINDOW_DURATION: Duration = Duration::from_secs(60);
/// Enough for every VM of a full host to reconnect.
const MAX_LINE_COUNT: usize = 500;

pub struct LogLimit {
    window_start_time: Instant,
    line_count: usize,
}

impl LogLimit {
    pub fn new() -> Self {
        Self { window_start_time: Instant::now(), line_count: 0 }
    }

    /// Counts one line, and returns whether it may be written.
    pub fn admit_line(&mut self, domain_name: &str) -> bool {
        if self.window_start_time.elapsed() >= WINDOW_DURATION {
            *self = Self::new();
        }
        self.line_count += 1;
        if self.line_count == MAX_LINE_COUNT + 1 {
            tracing::warn!(domain = %domain_name, "omitting log lines about VMs: more than {MAX_LINE_COUNT} in a minute");
        }
        self.line_count <= MAX_LINE_COUNT
    }
}
