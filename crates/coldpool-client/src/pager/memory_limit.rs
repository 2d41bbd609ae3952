//! What happens at the allowance. A fault that has no memory waits, without the lock, until a grant, compression
//! or spilling makes some.

use std::time::{Duration, Instant};

use coldpool_protocol::footprint::Footprint;
use coldpool_segment::PAGE_SIZE;

use super::faults::Fault;
use super::{Pager, RestoreError};
use crate::allowance::ReclaimKind;
use crate::page_state::PageState;
use crate::restorer::MAX_PLAN_PAGES;

/// A fault that cannot spill fails after this time without a grant. A service restarts much sooner, so either
/// the budget has no capacity or the service stays down, and a guest that stops is better than one that hangs.
const GRANT_TIMEOUT: Duration = Duration::from_secs(20);
/// The control thread runs more often while a fault waits, so a longer interval means that the process was paused.
const MAX_BLOCKED_INTERVAL: Duration = Duration::from_secs(1);

/// The faults that wait for memory.
#[derive(Default)]
pub struct MemoryWaiters {
    /// In the order of their arrival.
    faults: Vec<Fault>,
    /// Set while `faults` is not empty.
    start_time: Option<Instant>,
    /// The last call of [`Pager::record_blocked_time`].
    record_time: Option<Instant>,
    past_wait_duration: Duration,
    /// The control thread has been woken to free a segment.
    has_release_request: bool,
}

impl Pager {
    /// Returns whether the page of `fault` may be mapped. If not, `fault` is resumed once memory is available.
    pub(super) fn request_page_memory(&mut self, fault: Fault) -> bool {
        let now = *self.growth_time.insert(Instant::now());
        let has_available_bytes = self.has_available_bytes(PAGE_SIZE) && !self.is_allowance_used_up();
        if !has_available_bytes
            && self.memory_waiters.faults.iter().all(|other| other.address != fault.address)
        {
            self.memory_waiters.faults.push(fault);
            self.memory_waiters.start_time.get_or_insert(now);
            self.has_wake_request = true;
            self.spill.begin_shortage(now);
        }
        has_available_bytes
    }

    /// Whether `bytes` more fit before an owned segment must be freed. The control thread is asked to free one
    /// ahead of need.
    pub fn has_segment_headroom(&mut self, bytes: usize) -> bool {
        if self.is_segment_release_due() {
            self.has_wake_request |= !std::mem::replace(&mut self.memory_waiters.has_release_request, true);
        }
        self.get_footprint().get_segment_headroom() >= bytes.cast_signed()
    }

    /// Whether pages and owned segments together exceed the VM's size by half of its buffer limit.
    fn is_segment_release_due(&self) -> bool {
        let footprint = Footprint { buffer_bytes: 0, ..self.get_footprint() };
        footprint.get_segment_headroom() < (footprint.get_buffer_limit() / 2).cast_signed()
            || self.is_awaiting_segment_release()
    }

    /// Whether the headroom is too small for the next restore.
    pub fn is_awaiting_segment_release(&self) -> bool {
        let headroom_bytes = self.get_footprint().get_segment_headroom();
        self.memory_waiters.start_time.is_some() && headroom_bytes < PAGE_SIZE.cast_signed()
            || self.awaited_bytes > 0 && headroom_bytes < (MAX_PLAN_PAGES * PAGE_SIZE).cast_signed()
    }

    /// Returns whether a segment should be freed now.
    pub fn take_segment_release_request(&mut self) -> bool {
        self.memory_waiters.has_release_request = false;
        self.is_segment_release_due()
    }

    fn is_allowance_used_up(&self) -> bool {
        self.get_free_bytes() < PAGE_SIZE + self.get_request_reserve() && !self.has_full_allowance()
    }

    /// The free allowance that faults leave to the next request while compression is what frees memory. Without it,
    /// each batch would be as small as the publication margin, and their segments would use up the descriptors.
    fn get_request_reserve(&self) -> usize {
        if !self.spill.is_compressing() || !self.can_spill() {
            return 0;
        }
        (self.get_low_watermark() / 2).saturating_sub(self.buffer_bytes)
    }

    pub fn has_full_allowance(&self) -> bool {
        self.allowance.get_bytes() >= self.get_footprint().get_demand_bytes()
    }

    pub fn get_free_bytes(&self) -> usize {
        self.allowance.get_bytes().saturating_sub(self.get_footprint().get_used_bytes())
    }

    /// When the faults that wait for memory began to wait.
    pub fn get_memory_wait_start(&self) -> Option<Instant> {
        self.memory_waiters.start_time
    }

    /// The total time for which at least one fault has waited for memory.
    pub fn get_memory_wait_duration(&self) -> Duration {
        self.memory_waiters.past_wait_duration
            + self.get_memory_wait_start().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Queues the waiting faults again if memory is available, and fails those that have reached [`GRANT_TIMEOUT`]
    /// otherwise. Returns whether it has queued one. Waking their threads instead would let other faults take
    /// the memory first, any number of times.
    pub fn resume_waiting_faults(&mut self) -> bool {
        if self.memory_waiters.faults.is_empty() {
            return false;
        }
        let faults = if self.is_allowance_used_up() {
            self.fail_expired_faults()
        } else if self.get_footprint().get_segment_headroom() >= PAGE_SIZE.cast_signed() {
            std::mem::take(&mut self.memory_waiters.faults)
        } else {
            Vec::new()
        };
        if self.memory_waiters.faults.is_empty() {
            self.memory_waiters.past_wait_duration = self.get_memory_wait_duration();
            self.memory_waiters.start_time = None;
            self.update_shortage();
        }
        self.faults.resume_faults(&faults);
        !faults.is_empty()
    }

    /// Whether faults wait for memory that only the service can give.
    pub fn is_blocked(&self) -> bool {
        self.memory_waiters.start_time.is_some() && self.is_allowance_used_up() && !self.can_spill()
    }

    /// Counts the time since the last call towards the timeout of each blocked fault. A disk that hangs may still
    /// answer, so that time does not count.
    pub fn record_blocked_time(&mut self, now: Instant) {
        let previous_time = self.memory_waiters.record_time.replace(now).max(self.memory_waiters.start_time);
        if let Some(previous_time) = previous_time
            && self.is_blocked()
            && self.spill.call_start_time.is_none()
        {
            let duration = now.saturating_duration_since(previous_time).min(MAX_BLOCKED_INTERVAL);
            self.memory_waiters.faults.iter_mut().for_each(|fault| fault.blocked_duration += duration);
        }
    }

    /// Poisons the pages of the faults that have reached [`GRANT_TIMEOUT`], and returns those faults.
    fn fail_expired_faults(&mut self) -> Vec<Fault> {
        let is_expired = |fault: &mut Fault| fault.blocked_duration >= GRANT_TIMEOUT;
        let faults: Vec<_> = self.memory_waiters.faults.extract_if(.., is_expired).collect();
        for fault in &faults {
            if self
                .table
                .get_state(fault.address)
                .is_some_and(|state| !state.is_charged() && state != PageState::Poisoned)
            {
                let (allowance_bytes, cause) =
                    (self.allowance.get_bytes(), self.describe_missing_spill_space());
                // If the kernel is busy, the resumed fault poisons the page.
                let _ = self.handle_restore_error(
                    fault.address,
                    &RestoreError::OutOfMemory { allowance_bytes, cause },
                );
            }
        }
        faults
    }

    /// Whether a fault or a reclaim waits for pages to leave RAM, to the disk if need be.
    pub fn has_shortage(&self) -> bool {
        self.memory_waiters.start_time.is_some() && self.is_allowance_used_up()
            || self.allowance.get_reclaim_kind() == Some(ReclaimKind::InUse) && self.has_reclaim_shortfall()
    }

    /// Counts the fault reserve as in use, unless the reclaim is for a VM that is short of memory already.
    fn get_reclaim_footprint(&self) -> Footprint {
        let mut footprint = self.get_footprint();
        if matches!(self.allowance.get_reclaim_kind(), Some(ReclaimKind::Unused | ReclaimKind::ByCompression))
        {
            footprint.charged_bytes += self.get_fault_reserve();
        }
        footprint
    }

    pub fn has_reclaim_shortfall(&self) -> bool {
        self.allowance.get_reclaim_shortfall(&self.get_reclaim_footprint()) > 0
    }

    /// The free allowance below which a growing VM frees memory: half for a batch, and half for the faults meanwhile.
    pub(super) fn get_low_watermark(&self) -> usize {
        let footprint = self.get_footprint();
        footprint
            .get_buffer_limit()
            .min({
                static X: std::sync::LazyLock<usize> =
                    std::sync::LazyLock::new(|| coldpool_linux::thread::xv("X_WM"));
                footprint.charged_bytes / (16 >> *X)
            })
            .max(PAGE_SIZE)
    }

    /// The memory that compression should free, for the guest's next faults or for a reclaim.
    pub fn get_compression_shortfall(&self) -> usize {
        let (free_bytes, watermark_bytes) = (self.get_free_bytes(), self.get_low_watermark());
        let is_low = free_bytes < watermark_bytes && self.is_under_pressure() && !self.has_full_allowance();
        let fault_bytes = if is_low { 2 * watermark_bytes - free_bytes } else { 0 };
        fault_bytes.max(self.allowance.get_reclaim_shortfall(&self.get_reclaim_footprint()))
    }

    /// A commit has lowered the client's memory by `freed_bytes`, so a reclaim waits for the service anew.
    /// The timeout of a fault does not restart.
    pub fn record_compression(&mut self, freed_bytes: usize) {
        self.spill.record_compression(Instant::now());
        if self.get_memory_wait_start().is_none() {
            self.spill.end_shortage();
        }
        self.advance_reclaim(freed_bytes);
    }

    /// No page can be compressed now, so a reclaim does not wait for that.
    pub fn abandon_compression(&mut self) {
        match self.allowance.get_reclaim_kind() {
            Some(ReclaimKind::ByCompression) => self.finish_reclaim(),
            Some(ReclaimKind::InUse) => self.spill.begin_period(Instant::now()),
            _ => {}
        }
    }

    /// Ends the reclaim with all that is unused now.
    pub fn finish_reclaim(&mut self) {
        self.allowance.advance_reclaim(&self.get_reclaim_footprint(), self.awaited_bytes);
        self.allowance.finish_reclaim();
        self.has_wake_request |= self.allowance.is_reclaim_answer_due();
    }

    /// Lowers the allowance for the reclaim in progress, if any, after a step that freed `freed_bytes`.
    ///
    /// While more pages must leave RAM, the client keeps memory to publish them. The reclaim takes at least half
    /// of each step all the same, or a busy guest would refill what the step has freed.
    pub fn advance_reclaim(&mut self, freed_bytes: usize) {
        if let Some(kind) = self.allowance.get_reclaim_kind() {
            let footprint = self.get_reclaim_footprint();
            let spare_bytes = match kind {
                ReclaimKind::ByCompression | ReclaimKind::InUse => {
                    (self.allowance.get_bytes().saturating_sub(footprint.get_used_bytes() + freed_bytes / 2))
                        .min(footprint.get_buffer_limit())
                        .min(self.allowance.get_reclaim_shortfall(&footprint))
                }
                ReclaimKind::Unused | ReclaimKind::Uncovered => self.awaited_bytes,
            };
            self.allowance.advance_reclaim(&footprint, spare_bytes);
            self.has_wake_request |= self.allowance.is_reclaim_answer_due();
        }
        self.update_shortage();
    }

    fn update_shortage(&mut self) {
        if self.has_shortage() {
            self.spill.begin_shortage(Instant::now());
        } else {
            self.spill.end_shortage();
        }
    }
}

#[cfg(test)]
mod tests {
    use coldpool_linux::userfaultfd::Event;

    use super::*;
    use crate::allowance::AllowanceController;
    use crate::pager::FaultTask;
    use crate::test_support::create_shared;

    fn begin_write_faults(pager: &mut Pager, addresses: &[usize]) -> Option<FaultTask> {
        let events = addresses.iter().map(|&address| Event::Fault { address, is_write: true, thread_id: 0 });
        pager.record_events(events, Instant::now());
        pager.begin_next_fault()
    }

    /// Advances `time` in the steps of a running control thread.
    fn record_blocked_seconds(pager: &mut Pager, time: &mut Instant, second_count: usize) {
        for _ in 0..second_count {
            *time += Duration::from_secs(1);
            pager.record_blocked_time(*time);
        }
    }

    #[test]
    fn oldest_fault_gets_a_grant_first_and_each_other_fails_at_its_own_timeout() {
        let (shared, mapping) = create_shared(1);
        let mut pager = shared.pager.lock();
        pager.allowance = AllowanceController::default();
        let used_bytes = pager.get_footprint().get_used_bytes();
        pager.allowance.add_grant(used_bytes);
        let pages = [0, 10, 20].map(|index| mapping.get_addresses().start + index * PAGE_SIZE);
        let list_poisoned =
            |pager: &Pager| pager.list_pages(&mapping.get_addresses(), |state| state == PageState::Poisoned);

        assert!(begin_write_faults(&mut pager, &pages[..2]).is_none());
        let mut time = Instant::now() + Duration::from_secs(60);
        record_blocked_seconds(&mut pager, &mut time, 11);
        pager.allowance.add_grant(PAGE_SIZE);
        assert!(pager.resume_waiting_faults());
        assert_eq!(
            begin_write_faults(&mut pager, &pages[2..]).map(|task| task.get_address()),
            Some(pages[0])
        );
        assert!(pager.begin_next_fault().is_none());

        for (second_count, expected_pages) in
            [(8, &pages[1..1]), (1, &pages[1..2]), (10, &pages[1..2]), (1, &pages[1..])]
        {
            record_blocked_seconds(&mut pager, &mut time, second_count);
            pager.resume_waiting_faults();
            assert_eq!(list_poisoned(&pager), expected_pages);
        }
        assert_eq!(pager.get_memory_wait_start(), None);
    }
}
