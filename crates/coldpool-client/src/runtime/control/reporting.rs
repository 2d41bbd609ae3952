//! Tells the service what the client uses and holds, and does the cleanup that precedes it.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_protocol::{
    Capabilities, ClientMessage, ExtendedStatistics, MAX_REASON_LENGTH, PolicyReport, Report,
};
use coldpool_segment::SegmentId;

use super::ControlThread;
use crate::allowance::SpillStatus;
use crate::error::print_error;
use crate::runtime::page_probe::read_long_term_pinned_bytes;
use crate::runtime::state::ClientState;
use crate::shard::{ChunkFilter, Shard};

const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// After so many reports in a row with a small change, as under steady refaults, they become rarer. With 1,000 VMs that
/// saves 3 µs per fault.
const MIN_SMALL_CHANGE_COUNT: usize = 3;
const MAX_SMALL_CHANGE_BYTES: usize = 4 << 20;
const SMALL_GARBAGE_DIVISOR: usize = 32;
const STEADY_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const PRESSURE_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// A page under `MADV_FREE` can stay `Discarding` indefinitely, and a long-term pin can last, so their end is not looked for often.
const DISCARD_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A fault that has waited this long for memory is reported on standard error, whatever the cause.
const LONG_WAIT_DURATION: Duration = Duration::from_secs(5);

impl ControlThread {
    pub(super) fn get_report_deadline(&self) -> Option<Instant> {
        let wait_end_time = self.reporter.long_wait_time.map(|time| time + LONG_WAIT_DURATION);
        [self.get_next_report_time(), wait_end_time, self.reporter.pin_reserve_deadline]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_next_report_time(&self) -> Option<Instant> {
        let state = self.shared.lock();
        let get_zero_page_deadline =
            || state.shards.iterate_shards().filter_map(Shard::get_zero_page_deadline).min();
        let interval = if state.core.account.has_unreported_pressure() {
            PRESSURE_REPORT_INTERVAL
        } else if state.core.account.has_unreported_changes() {
            if self.reporter.small_change_count >= MIN_SMALL_CHANGE_COUNT {
                STEADY_REPORT_INTERVAL
            } else {
                REPORT_INTERVAL
            }
        } else if (state.core.account.get_page_counts().discarding > 0
            || state.core.account.allowance.get_long_term_pinned_bytes() > 0)
            && get_zero_page_deadline().is_none()
        {
            DISCARD_CHECK_INTERVAL
        } else {
            return get_zero_page_deadline()
                .map(|time| time.max(self.reporter.last_report_time + REPORT_INTERVAL));
        };
        Some(self.reporter.last_report_time + interval)
    }

    /// Reports the start and the end of a long wait for memory on standard error, which needs no service.
    fn monitor_memory_waits(&mut self) {
        let (mut state, now) = (self.shared.lock(), Instant::now());
        let ClientState { core, shards, .. } = &mut *state;
        self.reporter.pin_reserve_deadline = core.poll_waiters(shards);
        let description = has_long_wait(&state).then(|| describe_block(&state)).flatten();
        state.unlock_fair();
        if let Some(description) = description {
            if self.reporter.long_wait_time.replace(now).is_none() {
                print_error(description);
            }
        } else if self.reporter.long_wait_time.take_if(|time| *time + LONG_WAIT_DURATION <= now).is_some() {
            print_error("the guest has memory again");
        }
    }

    pub(super) fn report_if_due(&mut self) {
        self.monitor_memory_waits();
        if self.shared.lock().shards.iterate_shards().any(Shard::has_unreported_failure) {
            self.send_report();
            self.shared
                .lock()
                .shards
                .iterate_shards_mut()
                .filter(|shard| shard.has_unreported_failure())
                .for_each(Shard::finish_failure_report);
        }
        if self.get_next_report_time().is_some_and(|deadline| deadline <= Instant::now()) {
            self.confirm_discards();
            let (now, mut yielder) = (Instant::now(), Yielder::default());
            // The pages that a writer has not reached must not stay charged.
            self.shared.run_step(&mut yielder, |state| {
                state.shards.iterate_shards_mut().for_each(|shard| shard.end_bypasses())
            });
            while self.shared.run_step(&mut yielder, |state| {
                state.shards.iterate_shards_mut().any(|shard| shard.expire_zero_pages(now))
            }) {}
            self.send_report();
        }
    }

    pub(super) fn send_report(&mut self) {
        let previous_time = std::mem::replace(&mut self.reporter.last_report_time, Instant::now());
        self.release_segments(&[]);
        let mut state = self.shared.lock();
        let used_bytes = state.core.account.get_footprint().get_used_bytes();
        let is_small_change = std::mem::replace(&mut self.reporter.used_bytes, used_bytes)
            .abs_diff(used_bytes)
            <= MAX_SMALL_CHANGE_BYTES
            && (REPORT_INTERVAL..2 * STEADY_REPORT_INTERVAL).contains(&previous_time.elapsed())
            && !state.core.is_under_pressure();
        self.reporter.small_change_count =
            if is_small_change { self.reporter.small_change_count + 1 } else { 0 };
        if state.core.account.allowance.get_long_term_pinned_bytes() > 0 {
            let pinned_bytes = state.run_unlocked(read_long_term_pinned_bytes);
            state.core.record_long_term_pins(pinned_bytes.unwrap_or(0));
        }
        state.core.mark_reported();
        let segments = &self.shared.store.segments;
        let segment_bytes = if segments.is_owned() { 0 } else { segments.sum_bytes() };
        self.shared
            .shared_file_bytes
            .store(segment_bytes + self.session.bases.sum_bytes(), Ordering::Relaxed);
        let Some(connection) = self.session.get_established_connection() else { return };
        // Reports must not pile up behind a service that is stopped.
        if connection.channel.get_queue_length() > 0 {
            return state.core.account.mark_changed();
        }
        let (returned_bytes, answers_reclaim) = state.core.account.allowance.take_report();
        let eviction_blocker = self.publisher.eviction_blocker.clone();
        // An admission would grant the borrowed allowance. Otherwise the service must charge it, as it does unpooled memory.
        let awaits_admission = self.late_admission.is_undecided();
        let borrowed_bytes =
            if awaits_admission { 0 } else { state.core.account.allowance.get_borrowed_bytes() };
        let unpooled_reason = match self.reporter.unpooled_reason.as_str() {
            "" if borrowed_bytes > 0 => {
                "added RAM that the service has not admitted needs more than the allowance"
            }
            reason => reason,
        };
        // Borrowed allowance is for metadata that may never be touched, so no other VM spills to repay it.
        let mut needs = state.core.get_needs();
        needs.used_bytes = needs.used_bytes.saturating_sub(state.core.account.allowance.get_borrowed_bytes());
        let block_reason = describe_block(&state);
        let counts = state.core.account.get_page_counts();
        let is_incompressible = self.publisher.has_incompressible_pages && counts.staged > counts.evicted;
        let unpooled_reason = limit_text(eviction_blocker.clone().or(Some(unpooled_reason.to_owned())));
        let eviction_blocker = eviction_blocker
            .or(is_incompressible.then(|| "its idle pages do not compress, and stay in RAM".to_owned()));
        let report = Box::new(Report {
            needs,
            returned_bytes,
            answers_reclaim,
            // Every fault of a KVM guest keeps its copy, and a VM under pressure needs that memory.
            dropped_references: segments.take_dropped_counts(needs.is_under_pressure),
            unpooled_bytes: self.reporter.unpooled_bytes + borrowed_bytes,
            unpooled_reason,
            finished_command_count: connection.finished_command_count,
            is_drained: self.settings.is_drained,
            statistics: state.get_statistics(),
            is_blocked: block_reason.is_some(),
            is_spill_failed: state.core.account.allowance.get_spill_status() == SpillStatus::Failed,
            owned_segment_bytes: state.core.account.get_footprint().owned_segment_bytes.unwrap_or(0),
            policy: self.settings.get_policy(),
            eviction_blocker: limit_text(
                block_reason.or(eviction_blocker).or_else(|| self.settings.describe_inactivity(&state)),
            ),
            command_error: limit_text(connection.command_error.clone()),
            extended_statistics: ExtendedStatistics {
                stall_microseconds: state.get_stall_duration().as_micros().try_into().unwrap_or(u64::MAX),
            },
        });
        // Garbage changes no use, and is collected only once it is reported.
        let dropped_count: usize = report.dropped_references.iter().map(|(_, count)| count).sum();
        if dropped_count > counts.evicted / SMALL_GARBAGE_DIVISOR {
            self.reporter.small_change_count = 0;
        }
        let count_pages = || state.shards.iterate_shards().map(Shard::count_working_set_pages).sum::<usize>();
        let policy_report = PolicyReport {
            max_stall: self.settings.get_effective_max_stall(),
            working_set_bytes: self
                .idle_tracker
                .as_ref()
                .map(|_| count_pages() * coldpool_segment::PAGE_SIZE),
        };
        let spill_report = state.core.account.get_spill_report();
        drop(state);
        if connection.capabilities.contains(Capabilities::RECORD_SPILLING)
            && std::mem::replace(&mut connection.spill_report, spill_report) != spill_report
        {
            connection.send(&ClientMessage::SpillReport(spill_report));
        }
        if connection.capabilities.contains(Capabilities::MAX_STALL)
            && std::mem::replace(&mut connection.policy_report, policy_report) != policy_report
        {
            connection.send(&ClientMessage::PolicyReport(policy_report));
        }
        connection.send(&ClientMessage::Report(report));
    }

    /// Closes the segments without references, except `kept_ids`, unless references may be on their way.
    pub(super) fn release_segments(&mut self, kept_ids: &[SegmentId]) {
        let suspects = self.shared.store.segments.take_suspects();
        suspects
            .into_iter()
            .for_each(|segment| self.session.send(&ClientMessage::SuspectSegment { segment }));
        let delivered_ids = self.session.get_delivered_segments();
        let table = &self.shared.store.segments;
        // A delivery to an isolated client refers to no segment but its own.
        if !table.is_owned() && (self.publisher.is_awaiting_answer() || delivered_ids.is_some()) {
            return;
        }
        let mut segments = table.close_unreferenced(&[kept_ids, delivered_ids.unwrap_or_default()].concat());
        if !segments.is_empty() {
            let state = self.shared.lock();
            state.core.account.mark_changed();
            state.unlock_fair();
        }
        // A delivery brings its bases before the segments that need them.
        if delivered_ids.is_none() {
            segments.extend(self.session.bases.close_unused_bases());
        }
        if !segments.is_empty() {
            self.session.send(&ClientMessage::Release { segments });
        }
    }

    fn confirm_discards(&self) {
        if self.shared.lock().core.account.get_page_counts().discarding > 0 {
            self.shared.visit_chunks(ChunkFilter::Discarding, |state, chunk| {
                state.shards[chunk.start].confirm_discards(chunk.start)
            });
        }
    }
}

fn has_long_wait(state: &ClientState) -> bool {
    state.core.waiters.get_oldest_start_time().is_some_and(|time| time.elapsed() >= LONG_WAIT_DURATION)
        || state.core.get_pinned_excess_bytes() > 0
}

/// Returns `None` unless the guest needs memory that spilling cannot give, or has not given for a long time.
fn describe_block(state: &ClientState) -> Option<String> {
    let cause = if let excess_bytes @ 1.. = state.core.get_pinned_excess_bytes() {
        format!("pinned pages exceed it by {excess_bytes} bytes")
    } else if state.core.is_blocked() {
        state.core.describe_missing_spill_space()
    } else if !has_long_wait(state) {
        return None;
    } else if state.core.is_awaiting_segment_release() {
        "a segment must be freed first".to_owned()
    } else {
        "spilling is too slow".to_owned()
    };
    let allowance_bytes = state.core.account.allowance.get_bytes();
    Some(format!("the guest waits for memory beyond its allowance of {allowance_bytes} bytes: {cause}"))
}

fn limit_text(text: Option<String>) -> String {
    let mut text = text.unwrap_or_default();
    text.truncate(text.floor_char_boundary(MAX_REASON_LENGTH));
    text
}
