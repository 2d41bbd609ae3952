//! What the control thread remembers between two reports.

use std::time::Instant;

pub struct Reporter {
    pub last_report_time: Instant,
    /// As of that report.
    pub used_bytes: usize,
    /// The periodic reports in a row whose use hardly differed from the previous one.
    pub small_change_count: usize,
    /// When a wait for memory that is on standard error was last seen.
    pub long_wait_time: Option<Instant>,
    pub pin_reserve_deadline: Option<Instant>,
    pub unpooled_bytes: usize,
    pub unpooled_reason: String,
}

impl Default for Reporter {
    fn default() -> Self {
        Self {
            last_report_time: Instant::now(),
            used_bytes: 0,
            small_change_count: 0,
            long_wait_time: None,
            pin_reserve_deadline: None,
            unpooled_bytes: 0,
            unpooled_reason: String::new(),
        }
    }
}
