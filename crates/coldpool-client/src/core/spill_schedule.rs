//! The delays of spilling: how long a shortage waits for the service, and when a search or a read is repeated.

use std::time::{Duration, Instant};

use super::throttle::ReclaimThrottle;

/// How long a shortage waits for a connected service, which may grant memory or compress pages.
pub const SERVICE_TIMEOUT: Duration = Duration::from_millis(250);
/// The same while compression is expected to work, which is slow on saturated cores.
pub const COMPRESSION_TIMEOUT: Duration = Duration::from_secs(1);
/// A shortage that comes this soon after a write does not wait for the service again, and no page returns sooner.
const SPILL_PERIOD: Duration = Duration::from_secs(1);
/// How soon the search is repeated after no page could be spilled, as when all are pinned.
const VICTIM_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SpillSchedule {
    /// The client may publish, and its last attempts have not failed.
    can_compress: bool,
    /// When a commit last freed memory.
    compression_time: Option<Instant>,
    /// No commit has followed the last write, so a service that hangs costs one [`COMPRESSION_TIMEOUT`] in all.
    has_written_since_compression: bool,
    shortage_start_time: Option<Instant>,
    period_end_time: Option<Instant>,
    /// Set while the last search found no page to spill.
    victim_retry_time: Option<Instant>,
    /// No page returns from the disk before then.
    read_time: Option<Instant>,
    /// A page of the last batch did not return.
    has_read_failure: bool,
    is_writing: bool,
    /// The last write left less than twice the fault reserve free.
    is_in_burst: bool,
    has_wake_request: bool,
    pub throttle: ReclaimThrottle,
}

impl SpillSchedule {
    pub fn begin_shortage(&mut self, start_time: Instant) {
        self.victim_retry_time.take_if(|_| self.shortage_start_time.is_none());
        if self.shortage_start_time.is_none_or(|time| start_time < time) {
            (self.shortage_start_time, self.has_wake_request) = (Some(start_time), true);
        }
    }

    /// Without a shortage, as for an excess, a search that has failed keeps its delay.
    pub fn end_shortage(&mut self) {
        if self.shortage_start_time.take().is_some() {
            (self.victim_retry_time, self.throttle) = Default::default();
        }
    }

    /// When the present shortage stops waiting for the service.
    pub fn get_service_deadline(&self) -> Option<Instant> {
        let timeout = if self.expects_compression() { COMPRESSION_TIMEOUT } else { SERVICE_TIMEOUT };
        self.shortage_start_time.map(|time| time + timeout)
    }

    pub fn record_failed_search(&mut self, now: Instant) {
        self.victim_retry_time = Some(now + VICTIM_RETRY_INTERVAL);
    }

    /// Pages may have become spillable since the last search.
    pub fn repeat_victim_search(&mut self, now: Instant) {
        self.victim_retry_time = self.victim_retry_time.map(|_| now);
        self.has_wake_request = true;
    }

    pub fn has_search_failed(&self) -> bool {
        self.victim_retry_time.is_some()
    }

    pub fn may_search(&self, now: Instant) -> bool {
        self.victim_retry_time.is_none_or(|time| time <= now)
    }

    /// The service cannot resolve a shortage now, so none waits for it.
    pub fn begin_period(&mut self, now: Instant) {
        self.period_end_time = Some(now + SPILL_PERIOD);
    }

    pub fn is_in_period(&self, now: Instant) -> bool {
        self.period_end_time.is_some_and(|time| now < time)
    }

    pub fn can_compress(&self) -> bool {
        self.can_compress
    }

    pub fn set_can_compress(&mut self, can_compress: bool) {
        self.has_wake_request |= std::mem::replace(&mut self.can_compress, can_compress) != can_compress;
    }

    pub fn record_compression(&mut self, now: Instant) {
        (self.period_end_time, self.compression_time, self.has_written_since_compression) =
            (None, Some(now), false);
    }

    fn expects_compression(&self) -> bool {
        self.can_compress && !self.has_written_since_compression
    }

    pub fn is_compressing(&self, now: Instant) -> bool {
        self.expects_compression()
            && self.compression_time.is_some_and(|time| now < time + COMPRESSION_TIMEOUT)
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    pub fn set_writing(&mut self, is_writing: bool) {
        self.is_writing = is_writing;
    }

    pub fn record_write(&mut self, now: Instant, is_in_burst: bool) {
        (self.victim_retry_time, self.has_written_since_compression) = (None, true);
        self.is_in_burst = is_in_burst;
        self.begin_period(now);
        self.read_time = self.period_end_time;
    }

    pub fn is_in_burst(&self) -> bool {
        self.is_in_burst
    }

    pub fn record_read(&mut self, now: Instant, has_failed: bool) {
        self.has_read_failure = has_failed;
        if has_failed {
            self.read_time = Some(now + SPILL_PERIOD);
        }
    }

    /// Records have just gone to the disk.
    pub fn delay_reads(&mut self, now: Instant) {
        self.read_time = Some(now + SPILL_PERIOD);
    }

    pub fn has_read_failure(&self) -> bool {
        self.has_read_failure
    }

    pub fn may_read(&self, now: Instant) -> bool {
        self.read_time.is_none_or(|time| time <= now)
    }

    /// The times at which one of the delays ends.
    pub fn get_deadlines(&self) -> [Option<Instant>; 3] {
        [self.get_service_deadline(), self.victim_retry_time, self.read_time]
    }

    /// Returns whether to wake the spill thread.
    pub fn take_wake_request(&mut self) -> bool {
        std::mem::take(&mut self.has_wake_request)
    }
}
