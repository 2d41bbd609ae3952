//! When each source of memory last gave some, and when it may be tried again.

use std::time::{Duration, Instant};

use super::spill_schedule::{COMPRESSION_TIMEOUT, SERVICE_TIMEOUT};

pub const GROWTH_TIMEOUT: Duration = Duration::from_millis(500);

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
    /// The first and the latest of a series of first touches that found no memory for their huge pages.
    delayed_growth_times: Option<(Instant, Instant)>,
}

impl ShortageSchedule {
    pub fn record_delayed_growth(&mut self, now: Instant) {
        let series = self.delayed_growth_times.filter(|(_, time)| now < *time + SERVICE_TIMEOUT);
        self.delayed_growth_times = Some((series.map_or(now, |(start_time, _)| start_time), now));
    }

    /// Whether the guest has grown faster than memory was freed for [`GROWTH_TIMEOUT`], and still does.
    pub fn is_growth_limited(&self, now: Instant) -> bool {
        self.delayed_growth_times.is_some_and(|(start_time, time)| {
            start_time + GROWTH_TIMEOUT <= time && now < time + SERVICE_TIMEOUT
        })
    }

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
