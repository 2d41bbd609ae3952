//! The order in which a shortage frees memory.

use coldpool_policy::ReturnCounts;
use coldpool_segment::SegmentId;

use super::*;
use crate::allowance::{ReclaimKind, SegmentUsage};
use crate::core::reservations::HUGE_PAGE_TIMEOUT;
use crate::core::segment_refaults::RecordDemand;
use crate::core::shortage::GRANT_DELAY;
use crate::core::shortage_schedule::GROWTH_TIMEOUT;
use crate::core::{ReclaimConditions, ReclaimStep};

const RESIDENT_COUNT: usize = 32768;
const SEGMENT_BYTES: usize = 64 << 20;
const CONNECTED: ReclaimConditions = ReclaimConditions {
    may_publish: true,
    is_publishing: false,
    may_drop_at_once: true,
    has_streamed_pages: false,
};

/// An isolated VM of 512 MiB with clean resident pages, whose fault has just found less than the watermark free.
fn create_short_vm() -> Vm {
    let mut vm = Vm::new(256);
    vm.guest.usage.take_segment_ownership();
    vm.guest.usage.set_gauge(Gauge::SegmentBytes, SEGMENT_BYTES);
    vm.set_states(0..RESIDENT_COUNT, PageState::Kept(StoredCopy::Pattern([1; 4])));
    vm.leave_free_bytes(1 << 20);
    vm.add_spill_space();
    vm.core.mark_reported();
    assert!(vm.access_page(0, RESIDENT_COUNT * PAGE_SIZE));
    vm
}

/// Returns the control thread's step after `delay`, and the records that are due.
fn plan_after(
    vm: &mut Vm,
    delay: Duration,
    conditions: ReclaimConditions,
) -> (Option<ReclaimStep>, Option<RecordDemand>) {
    vm.core.plan_reclaim(conditions);
    vm.advance_time(delay);
    vm.core.account.record_growth();
    (vm.core.plan_reclaim(conditions), vm.core.get_record_demand(true))
}

fn count_returns(recent_count: usize, victim_count: usize) -> ReturnCounts {
    ReturnCounts { recent_count, victim_count, scanned_victim_count: 0 }
}

fn is_compression(step: (Option<ReclaimStep>, Option<RecordDemand>)) -> bool {
    matches!(step, (Some(ReclaimStep::Compress { .. }), None))
}

#[test]
fn streamed_pages_leave_first_then_the_oldest_and_other_clean_ones_only_if_compression_is_late() {
    let mut vm = create_short_vm();
    let streamed = ReclaimConditions { has_streamed_pages: true, ..CONNECTED };
    assert_eq!(plan_after(&mut vm, TICK, streamed), (Some(ReclaimStep::DropStreamedPages), None));
    assert_eq!(plan_after(&mut vm, TICK, CONNECTED), (None, None));
    assert!(is_compression(plan_after(&mut vm, GRANT_DELAY, CONNECTED)));

    let publishing = ReclaimConditions { is_publishing: true, ..CONNECTED };
    for _ in 0..8 {
        assert_eq!(plan_after(&mut vm, SERVICE_TIMEOUT / 2, publishing), (None, None));
        vm.core.record_compression(PAGE_SIZE);
    }
    assert_eq!(vm.core.get_reclaim_deadline(), Some(vm.core.get_time() + SERVICE_TIMEOUT));
    assert_eq!(plan_after(&mut vm, SERVICE_TIMEOUT, publishing), (Some(ReclaimStep::DropCleanPages), None));
}

#[test]
fn waking_guest_keeps_its_pages_until_all_of_its_records_have_gone_to_the_disk() {
    for conditions in [CONNECTED, ReclaimConditions { may_publish: false, ..CONNECTED }] {
        let mut vm = create_short_vm();
        for _ in 0..16 {
            vm.core.record_returns(count_returns(RESIDENT_COUNT * 3 / 4, 0));
            assert_eq!(plan_after(&mut vm, SERVICE_TIMEOUT, conditions), (None, Some(RecordDemand::Any)));
            vm.core.record_spilled_records(SEGMENT_BYTES / 16);
        }
        // A guest that thrashes looks the same, and must not write records without end.
        vm.core.record_returns(count_returns(RESIDENT_COUNT, 0));
        assert!(matches!(plan_after(&mut vm, TICK, conditions), (Some(_), None)));
    }
}

#[test]
fn waking_guest_declines_to_compress_for_others_and_does_not_wait_for_a_slow_disk() {
    let mut vm = create_short_vm();
    vm.core.record_returns(count_returns(RESIDENT_COUNT, 0));
    vm.core.account.allowance.begin_reclaim(8 << 20, ReclaimKind::ByCompression);
    assert_eq!(plan_after(&mut vm, TICK, CONNECTED).0, None);
    assert!(vm.core.account.allowance.is_reclaim_answer_due());
    assert!(matches!(
        plan_after(&mut vm, COMPRESSION_TIMEOUT, CONNECTED).0,
        Some(ReclaimStep::Compress { .. })
    ));
}

#[test]
fn victims_that_return_are_replaced_by_as_many_bytes_of_cold_records() {
    let mut vm = create_short_vm();
    vm.core.record_returns(count_returns(1024, 1024));
    for freed_bytes in [512 * PAGE_SIZE; 2] {
        assert_eq!(plan_after(&mut vm, GRANT_DELAY, CONNECTED), (None, Some(RecordDemand::Cold)));
        vm.core.record_spilled_records(freed_bytes);
    }
    assert!(is_compression(plan_after(&mut vm, TICK, CONNECTED)));

    vm.core.record_returns(count_returns(2048, 1024));
    assert_eq!(vm.core.begin_record_spill(true), None);
    assert!(is_compression(plan_after(&mut vm, TICK, CONNECTED)));
}

#[test]
fn scan_gets_only_idle_records_and_none_while_pages_return_from_the_disk() {
    let mut vm = create_short_vm();
    let counts = ReturnCounts { scanned_victim_count: 1000, ..count_returns(0, 1024) };
    vm.core.record_returns(counts);
    assert_eq!(plan_after(&mut vm, GRANT_DELAY, CONNECTED), (None, Some(RecordDemand::Idle)));
    vm.set_states(0..512, SPILLED);
    vm.set_states(0..512, PageState::Resident);
    vm.core.record_returns(counts);
    assert!(is_compression(plan_after(&mut vm, TICK, CONNECTED)));
}

#[test]
fn prefetching_resumes_a_second_after_the_shortage() {
    let mut vm = create_short_vm();
    assert!(!vm.core.may_prefetch());
    vm.core.record_compression_result(true);
    vm.set_states(0..RESIDENT_COUNT / 2, PageState::Filled([1; 4]));
    assert!(vm.core.get_shortfall() == 0 && !vm.core.may_prefetch());
    vm.advance_time(Duration::from_secs(1));
    assert!(vm.core.may_prefetch());
}

#[test]
fn first_touch_waits_for_a_huge_page_until_a_timeout_and_again_after_one_has_fitted() {
    let mut vm = create_short_vm();
    assert!(matches!(vm.core.reserve_huge_page(), Err(Some(_))));
    for _ in 0..2 {
        vm.advance_time(HUGE_PAGE_TIMEOUT);
        assert!(matches!(vm.core.reserve_huge_page(), Err(None)));
    }
    vm.core.account.add_grant(CHUNK_SIZE);
    let huge_page = vm.core.reserve_huge_page();
    assert!(huge_page.is_ok() && matches!(vm.core.reserve_huge_page(), Err(Some(_))));
}

#[test]
fn reclaim_of_idle_records_takes_no_page_and_no_segment_that_is_read() {
    for (refault_count, is_taken) in [(0, true), (64, false)] {
        let mut vm = create_short_vm();
        let usage = |refault_count| {
            vec![SegmentUsage { id: SegmentId(1), size: 4 << 20, live_bytes: 8 << 20, refault_count }]
        };
        vm.core.sample_segments(usage(0));
        vm.advance_time(Duration::from_secs(20));
        vm.core.sample_segments(usage(refault_count));
        vm.core.account.allowance.begin_reclaim(8 << 20, ReclaimKind::IdleRecords);
        vm.add_spill_space();
        vm.core.advance_reclaim(0);
        assert_eq!(vm.core.plan_reclaim(CONNECTED), None);
        assert_eq!(vm.plan_spill_task(true), Some(SpillTask::WriteRecords));
        assert_eq!(vm.core.begin_record_spill(true).is_some(), is_taken);
        assert_eq!(vm.core.plan_reclaim(CONNECTED), None);
        assert_eq!(vm.core.account.allowance.is_reclaim_answer_due(), !is_taken);
    }
}

#[test]
fn raw_pages_join_a_compression_that_limits_the_growth_of_a_large_guest() {
    for (region_bytes, expected_task) in [(512 << 20, None), (2 << 30, Some(SpillTask::WriteBatch))] {
        let mut vm = create_short_vm();
        vm.guest.usage.set_gauge(Gauge::RegionBytes, region_bytes);
        vm.leave_free_bytes(1 << 20);
        vm.add_spill_space();
        for _ in 0..=4 {
            assert_eq!(vm.plan_spill_task(true), None);
            assert!(vm.core.reserve_huge_page().is_err());
            vm.advance_time(GROWTH_TIMEOUT / 4);
        }
        assert_eq!(vm.plan_spill_task(true), expected_task);
    }
}
