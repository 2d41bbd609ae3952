use std::sync::LazyLock;

use super::*;

const MIB: usize = 1 << 20;
static FOOTPRINT: LazyLock<Footprint> =
    LazyLock::new(|| Footprint { charged_bytes: 100 * MIB, ..Footprint::new(1024 * MIB, false) });

fn create_full_size_controller() -> AllowanceController {
    let mut controller = AllowanceController::default();
    controller.add_grant(FOOTPRINT.get_demand_bytes());
    controller.set_spill_status(SpillStatus::Usable);
    controller
}

/// Runs a reclaim with a disk that reserves whatever is requested, and returns the report's figures.
fn run_reclaim(controller: &mut AllowanceController, bytes: usize, kind: ReclaimKind) -> (usize, bool) {
    controller.begin_reclaim(bytes, kind);
    controller.set_reserved_spill_bytes(controller.get_spill_target(&FOOTPRINT));
    controller.advance_reclaim(&FOOTPRINT, 0);
    controller.take_report()
}

#[test]
fn allowance_falls_only_after_the_spill_file_has_grown() {
    let mut controller = create_full_size_controller();
    controller.begin_reclaim(512 * MIB, ReclaimKind::Unused);
    controller.advance_reclaim(&FOOTPRINT, 0);
    assert_eq!(controller.take_report(), (0, false));
    assert_eq!(run_reclaim(&mut controller, 512 * MIB, ReclaimKind::Unused), (512 * MIB, true));
    assert!(controller.is_covered(&FOOTPRINT));
    assert!(controller.get_reserved_spill_bytes() < 520 * MIB + FOOTPRINT.get_pin_reserve());
}

#[test]
fn unusable_spill_space_covers_nothing() {
    let disable_spilling: [fn(&mut AllowanceController); 2] = [
        |controller| controller.set_unpinned_io(true),
        |controller| controller.set_spill_status(SpillStatus::Failed),
    ];
    for disable in disable_spilling {
        let mut controller = create_full_size_controller();
        run_reclaim(&mut controller, 512 * MIB, ReclaimKind::Unused);
        controller.add_grant(32 * MIB);
        disable(&mut controller);
        assert!(!controller.is_covered(&FOOTPRINT));
        assert_eq!(controller.get_needs(&FOOTPRINT).minimum_bytes, FOOTPRINT.get_demand_bytes());
        assert_eq!(run_reclaim(&mut controller, MIB, ReclaimKind::InUse), (0, true));
        assert!(!controller.reserve_segment(&FOOTPRINT, MIB));
    }
}

#[test]
fn only_a_failed_disk_permits_an_uncovered_reclaim() {
    let unused_bytes = FOOTPRINT.get_demand_bytes() - FOOTPRINT.get_used_bytes();
    for (status, has_unpinned_io, expected_bytes) in [
        (SpillStatus::Failed, false, unused_bytes),
        (SpillStatus::Failed, true, 0),
        (SpillStatus::Full, false, 0),
        (SpillStatus::Absent, false, 0),
    ] {
        let mut controller = create_full_size_controller();
        controller.set_spill_status(status);
        controller.set_unpinned_io(has_unpinned_io);
        assert_eq!(run_reclaim(&mut controller, usize::MAX, ReclaimKind::Uncovered), (expected_bytes, true));
    }
}

#[test]
fn reclaim_of_used_memory_continues_until_pages_have_left_ram() {
    let mut controller = create_full_size_controller();
    let unused_bytes = FOOTPRINT.get_demand_bytes() - FOOTPRINT.get_used_bytes();
    assert_eq!(
        run_reclaim(&mut controller, unused_bytes + 10 * MIB, ReclaimKind::InUse),
        (unused_bytes, false)
    );
    assert_eq!(controller.get_reclaim_shortfall(&FOOTPRINT), 10 * MIB);
    controller.advance_reclaim(&Footprint { charged_bytes: 80 * MIB, ..*FOOTPRINT }, 0);
    assert_eq!(controller.take_report(), (10 * MIB, true));
}

#[test]
fn reservation_follows_grants_closely() {
    let mut controller = create_full_size_controller();
    run_reclaim(&mut controller, 800 * MIB, ReclaimKind::Unused);
    for _ in 0..800 {
        controller.add_grant(MIB);
        controller.set_reserved_spill_bytes(controller.get_spill_target(&FOOTPRINT));
        let required_bytes = FOOTPRINT.get_required_spill_bytes(controller.get_bytes());
        assert!((required_bytes..=required_bytes * 33 / 32).contains(&controller.get_reserved_spill_bytes()));
    }
    assert_eq!(controller.get_reserved_spill_bytes(), 0);
}

#[test]
fn pending_region_reserves_spill_space_only_after_its_grant() {
    let (mut controller, empty) = (AllowanceController::default(), Footprint::default());
    controller.add_grant(64 * MIB);
    controller.set_spill_status(SpillStatus::Usable);
    controller.begin_admission(1024 * MIB, 0);
    assert_eq!(controller.get_spill_target(&empty), 0);
    controller.mark_admitted();
    assert!(!controller.is_covered(&empty));
    controller.set_reserved_spill_bytes(controller.get_spill_target(&empty));
    assert!(controller.is_covered(&empty));
}

#[test]
fn buffers_leave_memory_for_faults_once_all_pages_are_spilled() {
    let (mut controller, empty) = (AllowanceController::default(), Footprint::new(1024 * MIB, false));
    controller.add_grant(empty.get_needs(MAX_SPILL_BYTES).minimum_bytes);
    let spilled = Footprint {
        charged_bytes: MIN_GUEST_BYTES,
        buffer_bytes: controller.get_buffer_capacity(&empty),
        spill_slot_count: empty.region_bytes / PAGE_SIZE,
        ..empty
    };
    assert!(spilled.buffer_bytes > 0 && spilled.get_used_bytes() <= controller.get_bytes());
}

#[test]
fn borrowed_allowance_is_never_reported_or_returned_and_grants_repay_it() {
    let (mut allowance, footprint) = (AllowanceController::default(), Footprint::new(16 << 20, false));
    allowance.add_grant(8 << 20);
    allowance.begin_admission(1 << 30, 0);
    allowance.borrow_floor(&footprint);
    let floor_bytes = Footprint::new((16 << 20) + (1 << 30), false).get_floor_bytes(MAX_SPILL_BYTES);
    assert_eq!((allowance.get_bytes(), allowance.get_granted_bytes()), (floor_bytes, 8 << 20));

    allowance.end_admission();
    allowance.begin_reclaim(floor_bytes, ReclaimKind::Unused);
    allowance.advance_reclaim(&Footprint::default(), 0);
    assert_eq!((allowance.take_report().0, allowance.get_granted_bytes()), (8 << 20, 0));

    allowance.add_grant(floor_bytes);
    assert_eq!((allowance.get_bytes(), allowance.get_granted_bytes()), (floor_bytes, floor_bytes));
}

#[test]
fn reclaim_takes_no_protected_page_for_a_buffer() {
    let (region_bytes, buffer_bytes) = (48 << 20, 256 << 10);
    let footprint =
        Footprint { region_bytes, charged_bytes: region_bytes, buffer_bytes, ..Footprint::default() };
    for (min_resident_bytes, has_shortfall) in [(region_bytes, false), (region_bytes / 2, true)] {
        let mut allowance = AllowanceController::default();
        allowance.add_grant(footprint.get_demand_bytes());
        allowance.set_spill_status(SpillStatus::Usable);
        allowance.set_reserved_spill_bytes(region_bytes);
        allowance.set_min_resident_bytes(min_resident_bytes);
        allowance.begin_reclaim(region_bytes, ReclaimKind::InUse);
        assert_eq!(allowance.get_reclaim_shortfall(&footprint) > 0, has_shortfall);
    }
}
