//! What compaction remembers about a segment between rounds.

use std::time::{Duration, Instant};

use crate::segment_store::Origin;

/// A segment is surveyed once this fraction of its pages may have died since the last survey, unless that
/// survey allowed more.
const SURVEY_DIVISOR: usize = 32;
/// Pages that are copied during a burst of refaults die at once, so a survey waits for a pause this long,
/// which exceeds the interval of a client's reports.
const BURST_PAUSE: Duration = Duration::from_millis(300);
/// Limit on that wait.
const MAX_BURST_DELAY: Duration = Duration::from_secs(1);
const MAX_FAILURE_BACKOFF: Duration = Duration::from_secs(256);

pub struct SegmentHistory {
    pub page_count: usize,
    pub creation_time: Instant,
    /// Its pages are not grouped by holder.
    pub is_published: bool,
    /// Some of its pages are indexed in another segment.
    pub has_duplicates: bool,
    /// The operator asked for its compaction.
    pub is_requested: bool,
    /// It is settled, and has enough garbage to be settled again.
    pub is_sparse: bool,
    /// A dense copy turned out to be no smaller.
    pub is_settling_futile: bool,
    pub is_in_round: bool,
    /// Estimate of the pages that died since the last survey.
    dropped_count: usize,
    /// Fewer dropped references than this keep the garbage within `MAX_UNSURVEYED_GARBAGE_PERCENT`.
    reference_margin: usize,
    /// When reports made a survey due.
    garbage_time: Option<Instant>,
    /// Pages may have died that `dropped_count` does not include.
    needs_survey: bool,
    /// Consecutive rounds that should have freed the segment and did not.
    failure_count: u32,
    next_round_time: Instant,
}

impl SegmentHistory {
    pub fn new(page_count: usize, origin: Origin) -> Self {
        let now = Instant::now();
        Self {
            page_count,
            creation_time: now,
            is_published: origin != Origin::Compaction,
            has_duplicates: false,
            is_requested: false,
            is_sparse: false,
            is_settling_futile: false,
            is_in_round: false,
            dropped_count: 0,
            reference_margin: 0,
            garbage_time: None,
            // No client reports the pages that died while compaction copied them.
            needs_survey: origin != Origin::Publication,
            failure_count: 0,
            next_round_time: now,
        }
    }

    /// A holder reported that it dropped `count` references.
    pub fn record_dropped_references(&mut self, count: usize, now: Instant) {
        self.add_dropped_count(count);
        if self.may_have_garbage() && !self.is_in_round {
            let deadline = *self.garbage_time.get_or_insert(now) + MAX_BURST_DELAY;
            self.next_round_time = self.next_round_time.max(deadline.min(now + BURST_PAUSE));
        }
    }

    fn add_dropped_count(&mut self, count: usize) {
        self.dropped_count = self.dropped_count.saturating_add(count).min(self.page_count);
    }

    /// One of `holder_count` holders left. Any page may have been its own.
    pub fn record_departure(&mut self, holder_count: usize) {
        self.add_dropped_count(self.page_count / holder_count);
        self.needs_survey = true;
    }

    pub fn record_duplicates(&mut self, count: usize) {
        if count > 0 {
            // A duplicate is garbage whoever references it.
            (self.has_duplicates, self.reference_margin) = (true, 0);
        }
        self.add_dropped_count(count);
    }

    pub fn get_dropped_count(&self) -> usize {
        self.dropped_count
    }

    pub fn may_have_garbage(&self) -> bool {
        let limit = self.page_count.div_ceil(SURVEY_DIVISOR).max(self.reference_margin).min(self.page_count);
        self.needs_survey || self.dropped_count >= limit.max(1)
    }

    pub fn is_available(&self, now: Instant) -> bool {
        !self.is_in_round && (now >= self.next_round_time || self.is_requested)
    }

    pub fn begin_round(&mut self) {
        (self.is_in_round, self.needs_survey) = (true, false);
        (self.dropped_count, self.reference_margin, self.garbage_time) = (0, 0, None);
    }

    /// The survey found too little garbage. A survey costs each holder a scan, so they are spaced.
    pub fn end_round_unchanged(&mut self, holder_count: usize, reference_margin: usize) {
        self.reference_margin = reference_margin;
        let interval = Duration::from_millis(700)
            + Duration::from_millis(10) * u32::try_from(holder_count).unwrap_or(u32::MAX);
        (self.is_in_round, self.is_requested, self.failure_count) = (false, false, 0);
        self.next_round_time = Instant::now() + interval;
    }

    /// The survey found garbage that only a settling round can free.
    pub fn end_round_sparse(&mut self) {
        (self.is_in_round, self.is_sparse) = (false, true);
    }

    /// The round's dense copy was no smaller than its sources.
    pub fn end_round_futile(&mut self) {
        (self.is_in_round, self.is_requested, self.is_settling_futile) = (false, false, true);
    }

    /// The segment was left out for reasons that are not its own, and stays a candidate.
    pub fn end_round_postponed(&mut self) {
        (self.is_in_round, self.dropped_count) = (false, self.page_count);
    }

    /// The segment outlived a round that should have freed it.
    pub fn end_round_failed(&mut self) {
        self.end_round_postponed();
        self.is_requested = false;
        self.next_round_time = Instant::now()
            + (Duration::from_millis(250) * (1 << self.failure_count)).min(MAX_FAILURE_BACKOFF);
        self.failure_count = (self.failure_count + 1).min(16);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn survey_waits_for_the_reference_margin() {
        let mut history = SegmentHistory::new(3200, Origin::Publication);
        history.record_dropped_references(100, Instant::now());
        assert!(history.may_have_garbage());
        history.begin_round();
        history.end_round_unchanged(1, 500);
        history.record_dropped_references(499, Instant::now());
        assert!(!history.may_have_garbage());
        history.record_dropped_references(1, Instant::now());
        assert!(history.may_have_garbage());
    }

    #[test]
    fn burst_of_refaults_delays_a_round_by_at_most_a_second() {
        let mut history = SegmentHistory::new(3200, Origin::Publication);
        let start = Instant::now();
        for milliseconds in (0..2000).step_by(200) {
            let now = start + Duration::from_millis(milliseconds);
            history.record_dropped_references(100, now);
            assert_eq!(history.is_available(now), milliseconds >= 1000, "after {milliseconds} ms");
            assert!(history.is_available(now + BURST_PAUSE));
        }
    }
}
