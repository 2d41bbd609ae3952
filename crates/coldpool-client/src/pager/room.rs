//! What happens at the allowance. A fault that has no room waits, without the lock, until a grant, compression
//! or spilling makes some.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use super::{Pager, RestoreError};
use crate::allowance::ReclaimKind;
use crate::page_state::PageState;

/// A fault that cannot spill fails after this time without a grant. A service restarts much sooner, so either
/// the budget has no room or the service stays down, and a guest that stops is better than one that hangs.
const GRANT_TIMEOUT: Duration = Duration::from_secs(20);

/// The faults that wait for room.
#[derive(Default)]
pub struct RoomWaiters {
    pages: Vec<usize>,
    /// Set while `pages` is not empty.
    start_time: Option<Instant>,
    /// The part of the present wait in which only a grant could have helped.
    blocked_duration: Duration,
    past_wait_duration: Duration,
}

impl Pager {
    /// Returns whether the page at `address` may be mapped. If not, its fault is woken once there is room.
    pub(super) fn make_room_for_page(&mut self, address: usize) -> bool {
        let has_room = self.has_room(PAGE_SIZE);
        if !has_room && !self.room_waiters.pages.contains(&address) {
            let now = Instant::now();
            self.room_waiters.pages.push(address);
            self.room_waiters.start_time.get_or_insert(now);
            self.signal_pressure();
            self.spill.begin_shortage(now);
        }
        has_room
    }

    /// Like [`Self::check_room`], for guest pages: an allowance of the full size has room for all of them.
    pub fn has_room(&mut self, bytes: usize) -> bool {
        self.check_room(bytes) || self.has_full_allowance()
    }

    pub fn has_full_allowance(&self) -> bool {
        self.allowance.get_bytes() >= self.get_footprint().get_demand_bytes()
    }

    pub fn get_free_bytes(&self) -> usize {
        self.allowance.get_bytes().saturating_sub(self.get_footprint().get_used_bytes())
    }

    /// When the faults that wait for room began to wait.
    pub fn get_room_wait_start(&self) -> Option<Instant> {
        self.room_waiters.start_time
    }

    /// The total time for which at least one fault has waited for room.
    pub fn get_room_wait_duration(&self) -> Duration {
        self.room_waiters.past_wait_duration
            + self.get_room_wait_start().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns the pages whose faults must be woken, because there is room now or because they have failed.
    pub fn take_ready_waiters(&mut self) -> Vec<usize> {
        if self.room_waiters.pages.is_empty() {
            return Vec::new();
        }
        if self.get_free_bytes() < PAGE_SIZE && !self.has_full_allowance() {
            if self.room_waiters.blocked_duration < GRANT_TIMEOUT {
                return Vec::new();
            }
            self.fail_waiting_pages();
        }
        self.room_waiters.blocked_duration = Duration::ZERO;
        self.room_waiters.past_wait_duration = self.get_room_wait_duration();
        self.room_waiters.start_time = None;
        self.end_shortage_if_relieved();
        std::mem::take(&mut self.room_waiters.pages)
    }

    /// Whether faults wait for room that only the service can give.
    pub fn is_blocked(&self) -> bool {
        self.room_waiters.start_time.is_some() && !self.can_spill()
    }

    /// Counts `duration` towards the timeout of blocked faults. The caller leaves out time in which the
    /// process was paused. A disk that hangs may still answer, so that time does not count either.
    pub fn record_blocked_time(&mut self, duration: Duration) {
        if self.is_blocked() && self.spill.call_start_time.is_none() {
            self.room_waiters.blocked_duration += duration;
        }
    }

    fn fail_waiting_pages(&mut self) {
        let (allowance_bytes, cause) = (self.allowance.get_bytes(), self.describe_missing_spill_space());
        let error = RestoreError::NoRoom { allowance_bytes, cause };
        for address in self.room_waiters.pages.clone() {
            if self
                .table
                .get_state(address)
                .is_some_and(|state| !state.is_charged() && state != PageState::Poisoned)
            {
                // If the kernel is busy, the repeated fault poisons the page.
                let _ = self.handle_restore_error(address, &error);
            }
        }
    }

    /// Whether a fault or a reclaim waits for pages to leave RAM.
    pub fn has_shortage(&self) -> bool {
        self.room_waiters.start_time.is_some()
            || self.allowance.get_reclaim_shortfall(&self.get_footprint()) > 0
    }

    fn end_shortage_if_relieved(&mut self) {
        if !self.has_shortage() {
            self.spill.end_shortage();
        }
    }

    /// Lowers the allowance for the reclaim in progress, after a step that freed `freed_bytes`.
    ///
    /// While more pages must leave RAM, the client keeps room to publish them. The reclaim takes at least half
    /// of each step all the same, or a busy guest would refill what the step has freed.
    pub fn advance_reclaim(&mut self, freed_bytes: usize) {
        let Some(kind) = self.allowance.get_reclaim_kind() else { return };
        let footprint = self.get_footprint();
        let spare_bytes = match kind {
            ReclaimKind::InUse => (self.get_free_bytes().saturating_sub(freed_bytes / 2))
                .min(footprint.get_request_limit())
                .min(self.allowance.get_reclaim_shortfall(&footprint)),
            _ => self.awaited_bytes,
        };
        self.allowance.advance_reclaim(&footprint, spare_bytes);
        self.has_wake_request |= self.allowance.is_reclaim_answer_due();
        if self.has_shortage() {
            let now = Instant::now();
            self.spill.begin_shortage(now);
            if kind == ReclaimKind::InUse {
                self.spill.begin_period(now);
            }
        }
        self.end_shortage_if_relieved();
    }
}
