//! Delays a guest that keeps a reclaim from freeing memory.
//!
//! A page that is touched during its write stays in RAM. A guest that saturates the disk and touches all of its pages
//! can so undo every write. Its faults on staged pages are then deferred, for no longer than those writes took.

use std::time::{Duration, Instant};

/// The total duration of undone writes that starts a throttle, and the duration of that throttle.
pub const THROTTLE_DURATION: Duration = Duration::from_millis(500);
/// How soon a deferred fault is repeated, since the reclaim may end earlier.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ReclaimThrottle {
    undone_duration: Duration,
    end_time: Option<Instant>,
}

impl ReclaimThrottle {
    /// Records a write from `start_time` to `now`, during which the guest took back most of the pages.
    pub fn record_undone_write(&mut self, start_time: Instant, now: Instant) {
        self.undone_duration += now - start_time;
        if self.undone_duration >= THROTTLE_DURATION {
            *self = Self { end_time: Some(now + THROTTLE_DURATION), ..Self::default() };
        }
    }

    /// Until when a fault at `now` is deferred. `None` outside a throttle.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        self.end_time.filter(|time| now < *time).map(|time| time.min(now + RETRY_INTERVAL))
    }
}
