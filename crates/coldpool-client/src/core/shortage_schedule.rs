//! When each source of memory last gave some, and when it may be tried again.

use std::time::{Duration, Instant};

use super::spill_schedule::{COMPRESSION_TIMEOUT, SERVICE_TIMEOUT};

#[derive(Default)]
pub struct ShortageSchedule {
    /// When the present shortfall stops waiting for a grant.
    pub due_time: Option<Instant>,
    pub full_host_end_time: Option<Instant>,
    /// When pages were last compressed, and when records last reached the disk.
    pub compression_time: Option<Instant>,
    pub record_time: Option<Instant>,
    pub compression_retry_time: Option<Instant>,
    pub compression_retry_delay: Duration,
    /// When clean pages last had to be dropped.
    pub drop_time: Option<Instant>,
    pub has_streamed_pages: bool,
}

impl ShortageSchedule {
    /// When a source that last gave memory at `progress_time` counts as late.
    fn get_deadline(&self, progress_time: Option<Instant>, timeout: Duration) -> Option<Instant> {
        Some(self.due_time?.max(progress_time.or(self.due_time)?) + timeout)
    }

    pub fn get_compression_deadline(&self) -> Option<Instant> {
        self.get_deadline(self.compression_time.max(self.record_time), SERVICE_TIMEOUT)
    }

    pub fn get_record_deadline(&self) -> Option<Instant> {
        self.get_deadline(self.record_time, COMPRESSION_TIMEOUT)
    }
}
