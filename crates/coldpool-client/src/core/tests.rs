//! The core in simulated time, beside a guest that is only a map of page states.

mod shortage;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_protocol::SpillPolicy;
use coldpool_protocol::footprint::PUBLICATION_MARGIN;
use coldpool_segment::PAGE_SIZE;

use super::spill_schedule::{COMPRESSION_TIMEOUT, SERVICE_TIMEOUT};
use super::waiting::REQUEST_RESERVE_TIMEOUT;
use super::{Claimant, Core, PageProbe, SpillFileSummary, SpillTask, SpillWrite};
use crate::addresses::CHUNK_SIZE;
use crate::allowance::{AllowanceController, Gauge, MemoryUsage, Purpose, SpillStatus};
use crate::fault::Fault;
use crate::page_state::{Access, PageState, SpillLocation, StoredCopy};

const TICK: Duration = Duration::from_micros(1);
const SPILLED: PageState = PageState::Spilled(SpillLocation { slot: 0, generation: 0, is_packed: false });

#[derive(Default)]
struct Guest {
    usage: Arc<MemoryUsage>,
    states: BTreeMap<usize, PageState>,
    pinned_pages: BTreeSet<usize>,
}

impl Guest {
    fn set_state(&mut self, address: usize, state: PageState) {
        let old_state = self.states.insert(address, state).unwrap_or(PageState::Unpopulated);
        self.usage.move_pages(old_state, state, 1);
    }
}

impl PageProbe for Guest {
    fn get_state(&self, address: usize) -> Option<PageState> {
        Some(self.states.get(&address).copied().unwrap_or(PageState::Unpopulated))
    }

    fn has_outstanding_fault(&self, _: usize) -> bool {
        false
    }

    fn stage_pages(&mut self, addresses: &[usize]) {
        for &address in addresses {
            if self.is_page_mapped(address) && !self.pinned_pages.contains(&address) {
                self.set_state(address, PageState::Staged);
            }
        }
    }

    fn probe_pin(&mut self, address: usize) -> bool {
        self.pinned_pages.contains(&address)
    }

    fn read_long_term_pinned_bytes(&self) -> Option<usize> {
        Some(0)
    }
}

struct Vm {
    core: Core,
    guest: Guest,
}

impl Vm {
    /// A VM at address 0, without an allowance.
    fn new(chunk_count: usize) -> Self {
        let guest = Guest::default();
        guest.usage.set_gauge(Gauge::RegionBytes, chunk_count * CHUNK_SIZE);
        Self { core: Core::new(Arc::clone(&guest.usage), Instant::now()), guest }
    }

    fn advance_time(&mut self, duration: Duration) {
        self.core.set_time(self.core.get_time() + duration);
    }

    fn set_states(&mut self, page_indexes: std::ops::Range<usize>, state: PageState) {
        page_indexes.for_each(|index| self.guest.set_state(index * PAGE_SIZE, state));
    }

    fn set_allowance(&mut self, bytes: usize) {
        self.core.account.allowance = AllowanceController::default();
        self.core.account.allowance.add_grant(bytes);
    }

    fn leave_free_bytes(&mut self, bytes: usize) {
        self.set_allowance(self.core.account.get_footprint().get_used_bytes() + bytes);
    }

    /// Leaves `bytes` to an owner of the pin reserve.
    fn leave_owner_bytes(&mut self, bytes: usize) {
        self.set_allowance(
            self.core.account.get_footprint().get_allocated_bytes() + bytes - PUBLICATION_MARGIN / 2,
        );
    }

    /// Reserves the spill space that the allowance requires.
    fn add_spill_space(&mut self) {
        self.core.disk.set_policy(SpillPolicy { free_floor_bytes: 0, is_thin: true });
        self.core.record_spill_recovery();
        let account = &mut self.core.account;
        account
            .allowance
            .set_reserved_spill_bytes(account.allowance.get_spill_target(&account.get_footprint()));
    }

    fn plan_spill_task(&self, is_connected: bool) -> Option<SpillTask> {
        self.core.plan_spill_task(SpillFileSummary { allocated_bytes: 0, offered_count: 0 }, is_connected)
    }

    /// Returns whether the page is mapped. If not, the fault waits.
    fn access_page(&mut self, thread_id: usize, address: usize) -> bool {
        self.advance_time(TICK);
        self.resolve_fault(Fault::new(address, thread_id, Access::Write, self.core.get_time()))
    }

    fn resolve_fault(&mut self, fault: Fault) -> bool {
        self.core.track_pin_reserve_owner(&fault, &mut self.guest);
        let reservation = self.core.reserve_fault_page(fault);
        reservation.inspect(|_| self.guest.set_state(fault.address, PageState::Resident)).is_some()
    }

    /// Repeats the faults that the core resumes, and returns the pages that they have got.
    fn resume_faults(&mut self) -> Vec<usize> {
        let faults = self.core.take_actions(&mut self.guest).resumed_faults;
        faults.into_iter().filter(|fault| self.resolve_fault(*fault)).map(|fault| fault.address).collect()
    }
}

#[test]
fn oldest_fault_gets_a_grant_first_and_the_others_wait_without_a_timeout() {
    let mut vm = Vm::new(1);
    vm.leave_free_bytes(0);
    let pages = [0, 10, 20].map(|index| index * PAGE_SIZE);
    assert!(!vm.access_page(0, pages[0]) && !vm.access_page(0, pages[1]));
    vm.core.account.allowance.add_grant(PAGE_SIZE);
    assert_eq!(vm.resume_faults(), [pages[0]]);
    assert!(!vm.access_page(0, pages[2]));

    for expected_page in &pages[1..] {
        vm.advance_time(Duration::from_secs(3600));
        assert!(vm.core.take_actions(&mut vm.guest).resumed_faults.is_empty() && vm.core.is_blocked());
        vm.core.account.allowance.add_grant(PAGE_SIZE);
        assert_eq!(vm.resume_faults(), [*expected_page]);
    }
    assert!(!vm.core.waiters.is_waiting());
    assert!(vm.core.waiters.get_total_duration(vm.core.get_time()) >= Duration::from_secs(7200));
}

#[test]
fn shortage_waits_for_the_service_and_longer_while_compression_works() {
    for (can_compress, timeout) in [(false, SERVICE_TIMEOUT), (true, COMPRESSION_TIMEOUT)] {
        let mut vm = Vm::new(16);
        vm.set_states(0..2048, PageState::Resident);
        vm.leave_free_bytes(0);
        vm.add_spill_space();
        vm.core.set_can_compress(can_compress);
        assert!(!vm.access_page(0, 4096 * PAGE_SIZE));
        assert_eq!(vm.plan_spill_task(false), Some(SpillTask::WriteBatch));
        assert_eq!(vm.core.get_spill_deadline(), Some(vm.core.get_time() + timeout));
        vm.advance_time(timeout - TICK);
        assert_eq!(vm.plan_spill_task(true), None);
        vm.advance_time(TICK);
        assert_eq!(vm.plan_spill_task(true), Some(SpillTask::WriteBatch));
    }
}

/// A growing VM with one resident page and no free memory, just after a write.
fn create_spilling_vm(spilled_count: usize) -> Vm {
    let mut vm = Vm::new(1);
    vm.set_states(0..1, PageState::Resident);
    vm.set_states(1..1 + spilled_count, SPILLED);
    vm.leave_free_bytes(0);
    vm.add_spill_space();
    vm.core.account.record_growth();
    vm.core.finish_spill_write(Some(SpillWrite {
        start_time: vm.core.get_time(),
        page_count: 1,
        freed_count: 1,
    }));
    vm
}

#[test]
fn restored_vm_does_not_spill_ahead_of_need_beside_a_service() {
    let mut vm = create_spilling_vm(0);
    assert_eq!(vm.plan_spill_task(true), Some(SpillTask::WriteBatch));
    vm.core.account.allowance.set_min_resident_bytes(PAGE_SIZE);
    assert_eq!(vm.plan_spill_task(true), None);
}

#[test]
fn protected_vm_that_has_spilled_pages_spills_ahead_of_need() {
    let mut vm = create_spilling_vm(1);
    vm.core.account.allowance.set_min_resident_bytes(CHUNK_SIZE);
    assert_eq!(vm.plan_spill_task(true), Some(SpillTask::WriteBatch));
}

#[test]
fn fault_takes_the_request_reserve_only_after_its_timeout() {
    let mut vm = Vm::new(1);
    vm.set_states(0..256, PageState::Resident);
    vm.leave_free_bytes(2 * PAGE_SIZE);
    vm.add_spill_space();
    vm.core.set_can_compress(true);
    vm.core.record_compression(0);

    assert!(!vm.access_page(0, 511 * PAGE_SIZE));
    vm.advance_time(REQUEST_RESERVE_TIMEOUT - TICK);
    assert!(vm.resume_faults().is_empty());
    vm.advance_time(TICK);
    assert_eq!(vm.resume_faults(), [511 * PAGE_SIZE]);
    vm.core.record_compression(0);
    assert!(!vm.access_page(0, 510 * PAGE_SIZE));
}

#[test]
fn clean_pages_stay_once_the_allowance_holds_all_pages_that_are_not_spilled() {
    let mut vm = Vm::new(16);
    vm.set_states(0..512, SPILLED);
    vm.guest.usage.set_gauge(Gauge::SpillSlots, 512);
    vm.set_states(512..8092, PageState::Resident);
    vm.set_states(8092..8192, PageState::Kept(StoredCopy::Pattern([1; 4])));
    let footprint = vm.core.account.get_footprint();
    let _buffer = vm.core.account.reserve_bytes(Purpose::Buffer, footprint.get_readahead_limit());
    let covering_bytes = footprint.get_demand_bytes() + footprint.get_pin_reserve() - footprint.spilled_bytes;
    for (allowance_bytes, is_eviction_expected) in [(covering_bytes - 1, true), (covering_bytes, false)] {
        vm.set_allowance(allowance_bytes);
        vm.core.signal_pressure();
        assert!(vm.core.get_shortfall() > 0);
        assert_eq!(vm.core.needs_clean_eviction(), is_eviction_expected);
    }
}

#[test]
fn speculation_stops_at_half_of_the_free_allowance_and_signals_no_pressure() {
    let mut vm = Vm::new(16);
    vm.leave_free_bytes(8 << 20);
    vm.core.mark_reported();
    let first_half = vm.core.try_reserve(Claimant::Speculation, 4 << 20);
    assert!(first_half.is_some() && vm.core.try_reserve(Claimant::Speculation, PAGE_SIZE).is_none());
    assert!(!vm.core.is_under_pressure());
    let second_half = vm.core.try_reserve(Claimant::Restore, 4 << 20);
    assert!(second_half.is_some() && vm.core.take_actions(&mut vm.guest).wakes_control_thread);
    assert!(vm.core.is_under_pressure() && vm.core.try_reserve(Claimant::Restore, PAGE_SIZE).is_none());
    vm.advance_time(Duration::from_secs(1));
    assert!(!vm.core.is_under_pressure());
}

#[test]
fn disk_that_does_not_answer_counts_as_failed_and_is_tested_at_once() {
    let mut vm = create_spilling_vm(0);
    vm.core.disk.begin_call(Some(1), vm.core.get_time());
    let deadline = vm.core.get_disk_deadline(false).unwrap();
    for (time, status) in [(deadline - TICK, SpillStatus::Usable), (deadline, SpillStatus::Failed)] {
        vm.core.set_time(time);
        vm.core.check_disk_timeout();
        assert_eq!(vm.core.account.allowance.get_spill_status(), status);
    }
    assert_eq!(vm.plan_spill_task(true), Some(SpillTask::Retry));
    assert_eq!([1, 2].map(|device| vm.core.should_abandon_call(|| Some(Some(device)))), [false, true]);
}

/// The pin reserve is then 4 MiB.
const PIN_RESERVE_CHUNK_COUNT: usize = 128;

/// Returns after how many seconds an owner that has no memory may exceed the allowance, while `holder_id` pins a page.
fn measure_excess_delay(holder_id: usize) -> Option<u64> {
    let mut vm = Vm::new(1);
    vm.core.pin_reserve.record_pin(holder_id, 0, vm.core.get_time());
    assert!(!vm.access_page(1, PAGE_SIZE));
    let fault_time = vm.core.get_time();
    (0..60).find(|second_count| {
        vm.core.set_time(fault_time + Duration::from_secs(*second_count));
        vm.core.record_missing_victims(&mut vm.guest);
        vm.core.get_available_pin_reserve() > 0
    })
}

#[test]
fn excess_waits_longer_while_another_transfer_may_be_on_a_slow_disk() {
    assert_eq!([1, 2].map(measure_excess_delay), [Some(1), Some(10)]);
}

#[test]
fn transfer_that_gets_a_single_page_keeps_its_position_in_the_queue() {
    let mut vm = Vm::new(PIN_RESERVE_CHUNK_COUNT);
    let pages = [0, 100 * PAGE_SIZE, CHUNK_SIZE];
    vm.leave_owner_bytes(vm.core.account.get_footprint().get_pin_reserve() + PUBLICATION_MARGIN / 2);
    assert!(!vm.access_page(1, pages[0]) && !vm.access_page(2, pages[2]));

    vm.core.account.allowance.add_grant(PAGE_SIZE);
    assert_eq!(vm.resume_faults(), [pages[0]]);
    assert!(!vm.access_page(1, pages[1]));
    vm.core.record_missing_victims(&mut vm.guest);
    assert_eq!(vm.resume_faults(), [pages[1]]);
}

#[test]
fn reserve_passes_along_a_long_queue_without_a_refill_while_half_of_it_is_free_and_none_is_pinned() {
    for (waiter_count, unused_bytes, has_pin, is_handed_over) in [
        (64, 3 << 20, false, true),
        (8, 3 << 20, false, false),
        (64, 1 << 20, false, false),
        (64, 3 << 20, true, false),
    ] {
        let mut vm = Vm::new(PIN_RESERVE_CHUNK_COUNT);
        vm.leave_owner_bytes(unused_bytes);
        (1..=waiter_count).for_each(|thread_id| assert!(!vm.access_page(thread_id, thread_id * CHUNK_SIZE)));
        assert!(vm.resume_faults().is_empty());
        vm.core.record_missing_victims(&mut vm.guest);
        assert_eq!(vm.resume_faults(), [CHUNK_SIZE]);
        vm.guest.pinned_pages.extend(has_pin.then_some(CHUNK_SIZE));
        // The owner is idle for long enough to lose the reserve in either case.
        vm.advance_time(Duration::from_secs(1));
        vm.core.poll_waiters(&mut vm.guest);
        assert_eq!(vm.core.get_available_pin_reserve(), 0);
        assert_eq!(vm.resume_faults(), Vec::from_iter(is_handed_over.then_some(2 * CHUNK_SIZE)));
    }
}
