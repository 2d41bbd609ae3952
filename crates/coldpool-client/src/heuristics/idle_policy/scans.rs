//! Keeps a chunk that the guest scans frequently in RAM, because each scan would fault it back in.
//!
//! Refaults that arrive a few at a time are no scan. Skewed traffic causes them in every chunk, so a longer idle
//! period for them would shrink the saving over time (`journal/running-guests.md`).

use std::time::{Duration, Instant};

use crate::addresses::CHUNK_PAGES;

/// This many refaults within one threshold are a scan.
const MIN_SCAN_PAGES: usize = CHUNK_PAGES / 2;
/// Scans are frequent if they are less than this many thresholds apart. It is then also the idle period.
const SCAN_PERIODS: u32 = 8;

#[derive(Clone, Default)]
pub struct ScanDetector {
    /// The refaults since `window_start_time`; `None` while nothing is counted until the next eviction.
    refault_count: Option<usize>,
    window_start_time: Option<Instant>,
    last_scan_time: Option<Instant>,
    has_frequent_scans: bool,
}

impl ScanDetector {
    /// Pages have stayed idle for the whole period, so the scans have stopped or changed.
    pub fn record_eviction(&mut self) {
        (self.refault_count, self.window_start_time, self.has_frequent_scans) = (Some(0), None, false);
    }

    pub fn record_refault(&mut self) {
        self.refault_count = self.refault_count.map(|count| count + 1);
    }

    pub fn stop_counting(&mut self) {
        self.refault_count = None;
    }

    pub fn advance(&mut self, now: Instant, threshold: Duration) {
        let Some(refault_count @ 1..) = self.refault_count else { return };
        if refault_count >= MIN_SCAN_PAGES {
            let previous_time = self.last_scan_time.replace(now);
            self.has_frequent_scans = previous_time.is_some_and(|time| now < time + threshold * SCAN_PERIODS);
            self.stop_counting();
        } else if now >= *self.window_start_time.get_or_insert(now) + threshold {
            (self.refault_count, self.window_start_time) = (Some(0), None);
        }
    }

    /// How long a staged page must stay untouched to count as cold.
    pub fn get_idle_period(&self, threshold: Duration) -> Duration {
        if self.has_frequent_scans { threshold * SCAN_PERIODS } else { threshold }
    }
}
