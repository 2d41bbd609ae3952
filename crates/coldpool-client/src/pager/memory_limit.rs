//! What happens at the allowance. A fault that has no memory waits, without the lock, until a grant, compression
//! or spilling makes some. It has no timeout, because its page is intact.

use std::time::{Duration, Instant};

use coldpool_protocol::footprint::Footprint;
use coldpool_segment::PAGE_SIZE;

use super::Pager;
use super::faults::Fault;
use crate::addresses::get_page_range;
use crate::allowance::ReclaimKind;
use crate::page_state::PageState;
use crate::runtime::restorer::MAX_PLAN_PAGES;

/// A fault that has waited this long takes the request reserve. A small batch is better than a write to the disk.
const REQUEST_RESERVE_TIMEOUT: Duration = Duration::from_millis(250);
/// Limit on [`MemoryWaiters::excess_credit_bytes`].
const MAX_EXCESS_CREDIT: usize = 1 << 20;

/// The faults that wait for memory.
#[derive(Default)]
pub struct MemoryWaiters {
    /// In the order of their arrival.
    faults: Vec<Fault>,
    /// Set while `faults` is not empty.
    start_time: Option<Instant>,
    past_wait_duration: Duration,
    /// A fault has reached [`REQUEST_RESERVE_TIMEOUT`] since the last commit.
    may_use_request_reserve: bool,
    /// The control thread has been woken to free a segment.
    has_release_request: bool,
    /// What faults may take while the VM exceeds its allowance: half of what has left RAM since.
    excess_credit_bytes: usize,
}

impl Pager {
    /// Returns whether the page of `fault` may be mapped. If not, `fault` is resumed once memory is available.
    pub(super) fn request_page_memory(&mut self, fault: Fault) -> bool {
        self.growth_time = Some(Instant::now());
        let has_memory = self.has_available_bytes(PAGE_SIZE) && !self.is_allowance_used_up()
            || self.has_segment_headroom(PAGE_SIZE) && self.borrow_page_memory(&fault);
        if !has_memory {
            self.add_memory_waiter(fault);
        }
        has_memory
    }

    pub(super) fn add_memory_waiter(&mut self, mut fault: Fault) {
        self.pin_reserve.queue.add_thread(fault.thread_id, &self.memory_waiters.faults);
        if self.memory_waiters.faults.iter().all(|other| other.address != fault.address) {
            let now = Instant::now();
            self.spill.begin_shortage(*fault.wait_start_time.get_or_insert(now));
            self.memory_waiters.faults.push(fault);
            self.memory_waiters.start_time.get_or_insert(now);
            self.has_wake_request = true;
        }
    }

    /// Returns whether `fault` may have a page of the pin reserve or of the excess credit.
    fn borrow_page_memory(&mut self, fault: &Fault) -> bool {
        if self.pin_reserve.is_owner_fault(fault) {
            self.memory_waiters.faults.iter().for_each(|other| self.pin_reserve.record_overlap(other));
            return self.get_available_pin_reserve() >= PAGE_SIZE;
        }
        let remaining_bytes = self.memory_waiters.excess_credit_bytes.checked_sub(PAGE_SIZE);
        self.memory_waiters.excess_credit_bytes = remaining_bytes.unwrap_or(0);
        remaining_bytes.is_some()
    }

    /// Shares `freed_bytes` between faults and an excess, so that a VM that joins with more memory than its allowance
    /// keeps running. The pin reserve is refilled first, or waiting transfers would pin it.
    fn update_excess_credit(&mut self, freed_bytes: usize) {
        let has_excess = self.get_footprint().get_used_bytes() > self.allowance.get_bytes();
        self.memory_waiters.excess_credit_bytes = match has_excess && !self.pin_reserve.is_in_use() {
            true => (self.memory_waiters.excess_credit_bytes + freed_bytes / 2).min(MAX_EXCESS_CREDIT),
            false => 0,
        };
    }

    /// Whether `bytes` more fit before an owned segment must be freed. The control thread is asked to free one
    /// ahead of need.
    pub fn has_segment_headroom(&mut self, bytes: usize) -> bool {
        if self.is_segment_release_due() {
            self.has_wake_request |= !std::mem::replace(&mut self.memory_waiters.has_release_request, true);
        }
        self.get_footprint().get_segment_headroom() >= bytes.cast_signed()
    }

    /// Whether pages and owned segments together exceed the VM's size by half of its buffer limit. Parallel readers
    /// need more headroom: their readahead stops without it.
    fn is_segment_release_due(&self) -> bool {
        let footprint = Footprint { buffer_bytes: 0, ..self.get_footprint() };
        let limit_bytes = footprint.get_buffer_limit();
        let min_bytes = if self.faults.has_parallel_readers() { 3 * limit_bytes } else { limit_bytes / 2 };
        footprint.get_segment_headroom() < min_bytes.cast_signed() || self.is_awaiting_segment_release()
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
        if !self.spill.is_compressing() || !self.can_spill() || self.memory_waiters.may_use_request_reserve {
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

    pub(super) fn get_waiting_faults(&self) -> &[Fault] {
        &self.memory_waiters.faults
    }

    /// When the fault that has waited for the longest time began to wait.
    pub fn get_oldest_wait_start(&self) -> Option<Instant> {
        self.memory_waiters.faults.iter().filter_map(|fault| fault.wait_start_time).min()
    }

    /// Queues the waiting faults for which memory is available, and returns whether it has queued one. Waking their
    /// threads instead would let other faults take the memory first, any number of times.
    pub fn resume_waiting_faults(&mut self) -> bool {
        if self.pin_reserve.is_in_use() && !self.is_allowance_used_up() {
            self.pin_reserve.end_use();
        }
        self.hand_over_pin_reserve();
        if self.memory_waiters.start_time.is_none() {
            return false;
        }
        self.memory_waiters.may_use_request_reserve |=
            self.get_oldest_wait_start().is_some_and(|time| time.elapsed() >= REQUEST_RESERVE_TIMEOUT);
        let faults = if self.get_footprint().get_segment_headroom() < PAGE_SIZE.cast_signed() {
            Vec::new()
        } else if !self.is_allowance_used_up() || self.memory_waiters.excess_credit_bytes >= PAGE_SIZE {
            std::mem::take(&mut self.memory_waiters.faults)
        } else if self.get_available_pin_reserve() >= PAGE_SIZE {
            self.memory_waiters
                .faults
                .extract_if(.., |fault| self.pin_reserve.is_owner_fault(fault))
                .collect()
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

    /// Wakes the waiting faults whose page has been mapped or unregistered since.
    pub fn remove_stale_waiters(&mut self) {
        let is_refilling = self.is_refilling_pin_reserve();
        let is_available = |state: PageState| state.is_charged() && !(state.is_staged() && is_refilling);
        let is_stale = |fault: &mut Fault| self.table.get_state(fault.address).is_none_or(is_available);
        for fault in self.memory_waiters.faults.extract_if(.., is_stale) {
            self.faults.mark_ready(get_page_range(fault.address));
        }
    }

    /// Whether faults wait for memory that spilling cannot give.
    pub fn is_blocked(&self) -> bool {
        self.memory_waiters.start_time.is_some() && self.is_allowance_used_up() && !self.can_spill()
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
        footprint.get_buffer_limit().min(footprint.charged_bytes / 16).max(PAGE_SIZE)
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
        self.memory_waiters.may_use_request_reserve = false;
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
        self.update_excess_credit(freed_bytes);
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
    use coldpool_protocol::footprint::SPILL_BATCH_PAGES;

    use super::*;
    use crate::allowance::AllowanceController;
    use crate::pager::FaultTask;
    use crate::test_support::create_shared;

    fn begin_write_faults(pager: &mut Pager, addresses: &[usize]) -> Option<FaultTask> {
        let events = addresses.iter().map(|&address| Event::Fault { address, is_write: true, thread_id: 0 });
        pager.record_events(events, Instant::now());
        pager.begin_next_fault()
    }

    #[test]
    fn oldest_fault_gets_a_grant_first_and_the_others_wait_without_a_timeout() {
        let (shared, mapping) = create_shared(1);
        let mut pager = shared.pager.lock();
        pager.allowance = AllowanceController::default();
        let used_bytes = pager.get_footprint().get_used_bytes();
        pager.allowance.add_grant(used_bytes);
        let pages = [0, 10, 20].map(|index| mapping.get_addresses().start + index * PAGE_SIZE);

        assert!(begin_write_faults(&mut pager, &pages[..2]).is_none());
        pager.allowance.add_grant(PAGE_SIZE);
        assert!(pager.resume_waiting_faults());
        assert_eq!(
            begin_write_faults(&mut pager, &pages[2..]).map(|task| task.get_address()),
            Some(pages[0])
        );
        assert!(pager.begin_next_fault().is_none());

        for expected_page in &pages[1..] {
            pager.memory_waiters.faults[0].wait_start_time = Some(Instant::now() - Duration::from_secs(3600));
            assert!(!pager.resume_waiting_faults() && pager.is_blocked());
            pager.allowance.add_grant(PAGE_SIZE);
            assert!(pager.resume_waiting_faults());
            assert_eq!(pager.begin_next_fault().map(|task| task.get_address()), Some(*expected_page));
            assert!(pager.begin_next_fault().is_none());
        }
        assert_eq!(pager.counters.poisoned_page_count, 0);
        assert_eq!(pager.get_memory_wait_start(), None);
    }

    #[test]
    fn faults_get_half_of_what_is_spilled_while_the_vm_exceeds_its_allowance() {
        let (shared, mapping) = create_shared(2);
        let mut spill_batch = crate::test_support::add_spill_file(&shared);
        let pages: Vec<_> = crate::addresses::iterate_pages(&mapping.get_addresses()).collect();
        let (filled_pages, absent_pages) = pages.split_at(900);
        let mut pager = shared.pager.lock();
        let (used_bytes, spill_bytes) = (pager.get_footprint().get_used_bytes(), pages.len() * PAGE_SIZE);
        pager.allowance = AllowanceController::default();
        pager.allowance.add_grant(used_bytes);
        pager.allowance.set_reserved_spill_bytes(spill_bytes);
        pager.record_spill_recovery();
        filled_pages.iter().for_each(|address| crate::test_support::fill_page(&mut pager, *address));
        assert!(begin_write_faults(&mut pager, absent_pages).is_none());
        drop(pager);

        spill_batch();
        let mut pager = shared.pager.lock();
        assert_eq!(std::iter::from_fn(|| pager.begin_next_fault()).count(), SPILL_BATCH_PAGES / 2);
        assert!(pager.exceeds_allowance());
    }

    #[test]
    fn oldest_fault_gets_the_pin_reserve_if_a_search_finds_only_a_trickle() {
        let (shared, mapping) = create_shared(16);
        let mut spill_batch = crate::test_support::add_spill_file(&shared);
        let pages: Vec<_> = mapping
            .get_addresses()
            .step_by(crate::addresses::CHUNK_SIZE)
            .map(|start| start + PAGE_SIZE)
            .collect();
        let mut pager = shared.pager.lock();
        pages.iter().for_each(|address| crate::test_support::fill_page(&mut pager, *address));
        // The search passes over protected pages as it does over pinned ones.
        pages[..15].iter().for_each(|address| pager.victim_clock.protect_page(*address));
        let used_bytes = pager.get_footprint().get_used_bytes();
        pager.allowance = AllowanceController::default();
        pager.allowance.add_grant(used_bytes);
        pager.allowance.set_reserved_spill_bytes(mapping.get_addresses().len());
        pager.record_spill_recovery();
        assert!(begin_write_faults(&mut pager, &[pages[0] + PAGE_SIZE]).is_none());
        drop(pager);

        spill_batch();
        assert!(shared.pager.lock().get_available_pin_reserve() > 0);
        spill_batch();
        assert_eq!(shared.pager.lock().table.get_counts().spilled, 1);
    }

    #[test]
    fn excess_without_a_victim_is_searched_again_only_after_a_delay() {
        let (shared, mapping) = create_shared(1);
        let mut spill_batch = crate::test_support::add_spill_file(&shared);
        let (mut pager, address, start_time) =
            (shared.pager.lock(), mapping.get_addresses().start, Instant::now());
        pager.allowance = AllowanceController::default();
        pager.record_spill_recovery();
        let spill_bytes = pager.allowance.get_spill_target(&pager.get_footprint());
        pager.allowance.set_reserved_spill_bytes(spill_bytes);
        assert_eq!(pager.plan_spill_task(start_time, true), None);

        crate::test_support::fill_page(&mut pager, address);
        pager.victim_clock.protect_page(address);
        assert_eq!(pager.plan_spill_task(start_time, true), Some(crate::pager::SpillTask::WriteBatch));
        coldpool_linux::sync::MutexGuard::unlocked(&mut pager, &mut spill_batch);
        pager.advance_reclaim(0);
        assert_eq!(pager.plan_spill_task(start_time, true), None);
    }

    #[test]
    fn stall_behind_a_disk_call_continues_if_its_fault_is_resumed_in_vain() {
        let (shared, mapping) = create_shared(1);
        let mut pager = shared.pager.lock();
        pager.allowance = AllowanceController::default();
        let used_bytes = pager.get_footprint().get_used_bytes();
        pager.allowance.add_grant(used_bytes + PAGE_SIZE);
        pager.charge_buffer(PAGE_SIZE);
        pager.spill.call_start_time = Some(Instant::now());
        assert!(begin_write_faults(&mut pager, &[mapping.get_addresses().start]).is_none());
        let deadline = crate::runtime::spill_thread::get_stall_deadline(&pager).unwrap();

        pager.release_buffer(PAGE_SIZE);
        assert!(pager.resume_waiting_faults());
        pager.charge_buffer(PAGE_SIZE);
        assert!(pager.begin_next_fault().is_none());
        assert_eq!(crate::runtime::spill_thread::get_stall_deadline(&pager), Some(deadline));
    }

    /// Leaves a growing VM without free memory, just after a write. Returns the time of that write.
    fn use_up_allowance(pager: &mut Pager) -> Instant {
        let now = Instant::now();
        let footprint = pager.get_footprint();
        pager.allowance = AllowanceController::default();
        pager.allowance.add_grant(footprint.get_used_bytes());
        pager.record_spill_recovery();
        let spill_bytes = pager.allowance.get_spill_target(&footprint);
        pager.allowance.set_reserved_spill_bytes(spill_bytes);
        pager.spill.begin_period(now);
        // The growth must stay recent however slowly the test runs.
        pager.growth_time = Some(now + Duration::from_secs(3600));
        now
    }

    #[test]
    fn restored_vm_does_not_spill_ahead_of_need_beside_a_service() {
        let (shared, mapping) = create_shared(1);
        drop(crate::test_support::add_spill_file(&shared));
        let mut pager = shared.pager.lock();
        crate::test_support::fill_page(&mut pager, mapping.get_addresses().start);
        let now = use_up_allowance(&mut pager);
        assert_eq!(pager.plan_spill_task(now, true), Some(crate::pager::SpillTask::WriteBatch));
        pager.allowance.set_min_resident_bytes(PAGE_SIZE);
        assert_eq!(pager.plan_spill_task(now, true), None);
    }

    #[test]
    fn protected_vm_that_has_spilled_pages_spills_ahead_of_need() {
        let (shared, mapping) = create_shared(1);
        let mut spill_batch = crate::test_support::add_spill_file(&shared);
        crate::test_support::fill_page(&mut shared.pager.lock(), mapping.get_addresses().start);
        spill_batch();
        let mut pager = shared.pager.lock();
        assert_eq!(pager.table.get_counts().spilled, 1);
        let now = use_up_allowance(&mut pager);
        pager.allowance.set_min_resident_bytes(mapping.get_addresses().len());
        assert_eq!(pager.plan_spill_task(now, true), Some(crate::pager::SpillTask::WriteBatch));
    }

    #[test]
    fn fault_takes_the_request_reserve_only_after_its_timeout() {
        let (shared, mapping) = create_shared(1);
        drop(crate::test_support::add_spill_file(&shared));
        let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
        crate::addresses::iterate_pages(&region)
            .take(256)
            .for_each(|address| crate::test_support::fill_page(&mut pager, address));
        pager.allowance = AllowanceController::default();
        let used_bytes = pager.get_footprint().get_used_bytes();
        pager.allowance.add_grant(used_bytes + 2 * PAGE_SIZE);
        pager.allowance.set_reserved_spill_bytes(region.len());
        pager.record_spill_recovery();
        pager.spill.can_compress = true;
        // The commit must stay recent however slowly the test runs.
        pager.spill.record_compression(Instant::now() + Duration::from_secs(3600));

        assert!(begin_write_faults(&mut pager, &[region.end - PAGE_SIZE]).is_none());
        pager.memory_waiters.faults[0].wait_start_time = Some(Instant::now() - REQUEST_RESERVE_TIMEOUT);
        assert!(pager.resume_waiting_faults());
        assert!(pager.begin_next_fault().is_some());
        pager.record_compression(0);
        assert!(!pager.memory_waiters.may_use_request_reserve);
    }
}
