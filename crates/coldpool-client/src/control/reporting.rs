//! Tells the service what the client uses and holds, and does the housekeeping that precedes it.

use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_protocol::{ClientMessage, MAX_REASON_LENGTH, Report};
use coldpool_segment::SegmentId;

use super::ControlThread;
use super::idle_tracker::list_chunks;

const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const PRESSURE_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// A page under `MADV_FREE` can stay `Discarding` indefinitely, so it is not looked for often.
const DISCARD_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct Reporter {
    last_report_time: Instant,
    pub answers_reclaim: bool,
    pub unpooled_bytes: usize,
    pub unpooled_reason: String,
}

impl Default for Reporter {
    fn default() -> Self {
        Self {
            last_report_time: Instant::now(),
            answers_reclaim: false,
            unpooled_bytes: 0,
            unpooled_reason: String::new(),
        }
    }
}

impl ControlThread {
    pub(super) fn get_report_deadline(&self) -> Option<Instant> {
        let pager = self.shared.pager.lock();
        let interval = if pager.has_unreported_pressure() {
            PRESSURE_REPORT_INTERVAL
        } else if pager.has_unreported_changes() || self.reporter.answers_reclaim {
            REPORT_INTERVAL
        } else if pager.table.get_counts().discarding > 0 && pager.get_zero_page_deadline().is_none() {
            DISCARD_CHECK_INTERVAL
        } else {
            return pager
                .get_zero_page_deadline()
                .map(|time| time.max(self.reporter.last_report_time + REPORT_INTERVAL));
        };
        Some(self.reporter.last_report_time + interval)
    }

    pub(super) fn report_if_due(&mut self) {
        if self.shared.pager.lock().has_unreported_failure() {
            self.send_report();
            self.shared.pager.lock().finish_failure_report();
        }
        if self.get_report_deadline().is_some_and(|deadline| deadline <= Instant::now()) {
            self.confirm_discards();
            let (now, mut yielder) = (Instant::now(), Yielder::default());
            while self.shared.run_step(&mut yielder, |pager| pager.expire_zero_pages(now)) {}
            self.escrow.release_spill_space(&self.shared);
            self.send_report();
        }
    }

    pub(super) fn send_report(&mut self) {
        self.reporter.last_report_time = Instant::now();
        self.release_segments(&[]);
        let mut pager = self.shared.pager.lock();
        pager.mark_reported();
        let Some(connection) = self.connection.as_mut().filter(|connection| connection.is_established) else {
            return;
        };
        // Reports must not pile up behind a service that is stopped.
        if connection.channel.get_queue_length() > 0 {
            return pager.mark_changed();
        }
        let mut unpooled_reason =
            self.publisher.obstacle.as_ref().unwrap_or(&self.reporter.unpooled_reason).clone();
        unpooled_reason.truncate(unpooled_reason.floor_char_boundary(MAX_REASON_LENGTH));
        let report = Report {
            needs: self.escrow.get_needs(&pager),
            returned_bytes: self.escrow.take_returned_bytes(),
            answers_reclaim: std::mem::take(&mut self.reporter.answers_reclaim),
            dropped_references: pager.segments.take_dropped_counts(),
            unpooled_bytes: self.reporter.unpooled_bytes,
            unpooled_reason,
            finished_command_count: connection.finished_command_count,
            is_drained: self.is_drained,
            statistics: pager.get_statistics(),
        };
        drop(pager);
        connection.send(&ClientMessage::Report(Box::new(report)));
    }

    /// Closes the segments without references, except `kept_ids`, unless references may be on their way.
    pub(super) fn release_segments(&mut self, kept_ids: &[SegmentId]) {
        let suspects = self.shared.pager.lock().segments.take_suspects();
        suspects.into_iter().for_each(|segment| self.send(&ClientMessage::SuspectSegment { segment }));
        if self.publisher.is_awaiting_answer()
            || self.connection.as_ref().is_some_and(|connection| connection.is_receiving_delivery)
        {
            return;
        }
        let unreferenced = self.shared.pager.lock().segments.take_unreferenced(kept_ids);
        let segments: Vec<_> = unreferenced.into_iter().map(|segment| segment.get_id()).collect();
        if !segments.is_empty() {
            self.send(&ClientMessage::Release { segments });
        }
    }

    fn confirm_discards(&self) {
        if self.shared.pager.lock().table.get_counts().discarding > 0 {
            let mut yielder = Yielder::default();
            for chunk in list_chunks(&self.shared) {
                self.shared.run_step(&mut yielder, |pager| pager.confirm_discards(chunk.start));
            }
        }
    }
}
