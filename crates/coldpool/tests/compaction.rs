//! Compaction returns memory and descriptors. These are the `coldpool-sim longrun` scenarios at a small scale.

use std::thread;
use std::time::Duration;

use coldpool_sim::longrun::{self, GarbageCause, PausePoint, Scale};
use coldpool_sim::{
    ContentMix, ContentSource, Launcher, PageClass, ServiceSpec, SyntheticContent, Testbed, VmSpec,
};

const SCALE: Scale = Scale { vm_count: 10, vm_bytes: 8 << 20 };
/// The pool may be this many times larger than a fresh one with the same live pages.
const MAX_SIZE_RATIO: f64 = 1.25;
const MAX_VM_DESCRIPTORS: usize = 256;

fn create_launcher() -> Launcher {
    Launcher::new(env!("CARGO_BIN_EXE_coldpool"))
}

fn check_garbage_is_collected(cause: GarbageCause) {
    let report = longrun::measure_garbage(&create_launcher(), SCALE.create_vm_specs(), cause, false).unwrap();
    assert!(report.initial_mib > 2.0 * report.fresh_mib, "{report:?}");
    assert!(report.compacted_mib <= MAX_SIZE_RATIO * report.fresh_mib, "{report:?}");
}

#[test]
fn memory_returns_after_most_pages_are_refaulted() {
    check_garbage_is_collected(GarbageCause::Refault);
}

#[test]
fn memory_returns_after_most_vms_exit() {
    check_garbage_is_collected(GarbageCause::Exit);
}

/// The synthetic pages of one VM are larger in dense blocks.
#[test]
fn recompression_never_enlarges_the_pool() {
    let vm_specs = Scale { vm_count: 1, vm_bytes: 64 << 20 }.create_vm_specs();
    let report = longrun::measure_garbage(&create_launcher(), vm_specs, GarbageCause::Refault, true).unwrap();
    assert!(report.recompressed_mib.unwrap() <= report.compacted_mib, "{report:?}");
    assert!(report.fresh_recompressed_mib.unwrap() <= report.fresh_mib, "{report:?}");
}

#[test]
fn pool_stays_near_its_fresh_size_under_churn() {
    let check_round = |round: longrun::ChurnRound| {
        assert!(round.segment_mib <= MAX_SIZE_RATIO * round.fresh_mib, "{round:?}");
        Ok(())
    };
    longrun::run_churn(&create_launcher(), SCALE, 6, check_round).unwrap();
}

fn check_live_pages_are_copied_once(moment: PausePoint) {
    let report = longrun::measure_paused_holder(&create_launcher(), SCALE, moment).unwrap();
    assert!(report.rewritten_mib <= MAX_SIZE_RATIO * report.fresh_mib, "{report:?}");
    assert!(report.compacted_mib <= MAX_SIZE_RATIO * report.fresh_mib, "{report:?}");
}

#[test]
fn holder_paused_before_the_liveness_query_causes_no_repeated_copy() {
    check_live_pages_are_copied_once(PausePoint::BeforeQuery);
}

#[test]
fn holder_paused_after_the_liveness_query_causes_no_repeated_copy() {
    check_live_pages_are_copied_once(PausePoint::AfterQuery);
}

#[test]
fn pages_that_die_while_they_are_copied_are_collected() {
    let scale = Scale { vm_count: 2, vm_bytes: 16 << 20 };
    let report = longrun::measure_paused_holder(&create_launcher(), scale, PausePoint::AfterRefault).unwrap();
    assert!(report.compacted_mib <= MAX_SIZE_RATIO * report.fresh_mib, "{report:?}");
}

#[test]
fn memory_returns_at_a_full_budget() {
    let spill_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let scale = Scale { vm_count: 4, vm_bytes: 64 << 20 };
    let report = longrun::measure_full_budget(&create_launcher(), scale, spill_directory.path()).unwrap();
    let unconstrained_report =
        longrun::measure_garbage(&create_launcher(), scale.create_vm_specs(), GarbageCause::Refault, false)
            .unwrap();
    // Pressure makes the VMs evict refaulted pages again, so sizes are compared per evicted byte.
    let fresh_mib =
        unconstrained_report.fresh_mib * report.live_guest_mib / unconstrained_report.live_guest_mib;
    assert!(
        report.live_guest_mib > 2.0 * unconstrained_report.live_guest_mib,
        "the budget did not bind: {report:?}"
    );
    assert!(report.compacted_mib <= MAX_SIZE_RATIO * fresh_mib, "{report:?}, {unconstrained_report:?}");
}

#[test]
fn vm_that_evicts_a_few_pages_at_a_time_holds_few_descriptors() {
    let scale = Scale { vm_count: 1, vm_bytes: 128 << 20 };
    let report = longrun::measure_trickle(&create_launcher(), scale, 32, None).unwrap();
    assert_eq!(report.eviction_count, 1024);
    assert!(report.peak_vm_descriptor_count <= MAX_VM_DESCRIPTORS, "{report:?}");
    // Each merge grows a segment fourfold, and this budget limits it to 64 evictions.
    assert!(report.rewritten_mib <= 3.0 * report.fresh_mib, "{report:?}");
}

/// With two or more cores, this budget limits a segment to 2.5 MiB. A VM with over 168 segments is crowded.
#[test]
fn full_segments_of_one_vm_are_not_merged() -> anyhow::Result<()> {
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Random), ..SyntheticContent::new(1) };
    let vm_spec = VmSpec::new("vm", 440 << 20, ContentSource::Synthetic(content));
    let service_spec = ServiceSpec::new(1 << 30, &["only"]);
    let mut testbed = Testbed::start(&create_launcher(), service_spec, vec![vm_spec])?;
    let page_count = testbed.fleet.fill_all()?.written_page_count;
    testbed.attach_all()?;
    assert_eq!(testbed.fleet.evict_all(Duration::from_secs(60))?, page_count);
    // Rounds start every 200 ms.
    thread::sleep(Duration::from_millis(500));
    let status = testbed.service.get_status()?;
    assert!(status.domains[0].segment_count > 168, "{status:?}");
    assert_eq!((status.compaction.active_round_count, status.compaction.finished_round_count), (0, 0));
    testbed.fleet.verify_all().map(drop)
}

#[test]
fn compaction_frees_descriptors_under_a_low_limit() {
    const DESCRIPTOR_LIMIT: usize = 200;
    let scale = Scale { vm_count: 40, vm_bytes: 2 << 20 };
    let report = longrun::measure_trickle(&create_launcher(), scale, 4, Some(DESCRIPTOR_LIMIT)).unwrap();
    assert!(report.eviction_count > 10 * DESCRIPTOR_LIMIT, "{report:?}");
    assert!(report.first_segment_count > DESCRIPTOR_LIMIT / 2, "{report:?}");
    assert!(report.peak_service_descriptor_count < DESCRIPTOR_LIMIT, "{report:?}");
    assert_eq!(report.unfetched_segment_count, 0, "{report:?}");
}

#[test]
fn vm_that_shares_with_hundreds_of_others_holds_few_descriptors() {
    let scale = Scale { vm_count: 300, vm_bytes: 10 << 20 };
    let report = longrun::measure_sharing(&create_launcher(), scale).unwrap();
    assert!(report.peak_vm_descriptor_count <= MAX_VM_DESCRIPTORS, "{report:?}");
    assert!(report.recompressed_mib <= MAX_SIZE_RATIO * report.initial_mib, "{report:?}");
}
