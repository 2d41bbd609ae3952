//! Compaction returns memory and descriptors. These are the `coldpool-sim longrun` scenarios at a small scale.

use std::time::Duration;

use coldpool_sim::host_memory::list_segment_inodes;
use coldpool_sim::longrun::{self, FullBudgetReport, GarbageCause, PausePoint, Scale};
use coldpool_sim::{
    Command, ContentMix, ContentSource, Launcher, PageClass, ServiceProcess, ServiceSpec, SyntheticContent,
    Testbed, VmHandle, VmSpec,
};

const SCALE: Scale = Scale { vm_count: 10, vm_bytes: 8 << 20 };
/// The pool may be this many times larger than a fresh one with the same live pages.
const MAX_SIZE_RATIO: f64 = 1.25;
const TIMEOUT: Duration = Duration::from_secs(120);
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

/// Every page stays cold until it is settled, so none leaves its encoding to the records that refer to dead ones.
#[test]
fn under_churn_compaction_encodes_at_most_one_page_per_page_published() -> anyhow::Result<()> {
    const PAGES_PER_STEP: usize = 512;
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Private), ..SyntheticContent::new(1) };
    let service_spec = ServiceSpec::from_config("budget = '1G'\nsettle_after = '100ms'\n");
    let mut service = ServiceProcess::start(&create_launcher(), service_spec)?;
    let mut vm =
        VmHandle::spawn(&create_launcher(), &VmSpec::new("vm", 16 << 20, ContentSource::Synthetic(content)))?;
    vm.fill()?;
    vm.attach(service.get_socket_path("default"))?;
    // With this threshold, the steps do not count as a wake-up, during which nothing is encoded again anyway.
    vm.execute::<()>(&Command::SetIdleThreshold(Some(Duration::from_secs(1))))?;
    let (mut published_count, mut first_bytes) = (vm.get_page_count(), None);
    for seed in 0..12 {
        vm.evict_all(TIMEOUT)?;
        let status = service.wait_for_status(TIMEOUT, |status| {
            status.usage.dense_bytes == status.usage.object_bytes && status.compaction.active_round_count == 0
        })?;
        assert!(
            status.compaction.encoded_page_count <= published_count,
            "{published_count} pages: {status:?}"
        );
        let first_bytes = *first_bytes.get_or_insert(status.usage.object_bytes);
        assert!(status.usage.object_bytes <= first_bytes / 2 * 3, "{first_bytes} bytes at first: {status:?}");
        vm.execute::<()>(&Command::RewriteAbsentPages { page_count: PAGES_PER_STEP, seed })?;
        published_count += PAGES_PER_STEP;
    }
    assert!(service.get_status()?.compaction.encoded_page_count > published_count / 2);
    vm.execute::<usize>(&Command::Verify { pages: vm.get_all_pages() }).map(drop)
}

fn check_live_pages_are_copied_once(pause_point: PausePoint) {
    let report = longrun::measure_paused_holder(&create_launcher(), SCALE, pause_point).unwrap();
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

fn check_full_budget(budget_percent: usize) -> FullBudgetReport {
    let spill_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let scale = Scale { vm_count: 4, vm_bytes: 64 << 20 };
    let report =
        longrun::measure_full_budget(&create_launcher(), scale, budget_percent, spill_directory.path())
            .unwrap();
    let unconstrained_report =
        longrun::measure_garbage(&create_launcher(), scale.create_vm_specs(), GarbageCause::Refault, false)
            .unwrap();
    // Pressure makes the VMs evict refaulted pages again, so sizes are compared per evicted byte.
    let fresh_mib =
        unconstrained_report.fresh_mib * report.live_guest_mib / unconstrained_report.live_guest_mib;
    assert!(
        report.live_guest_mib + report.spilled_record_mib > 2.0 * unconstrained_report.live_guest_mib,
        "the budget did not bind: {report:?}"
    );
    assert!(report.compacted_mib <= MAX_SIZE_RATIO * fresh_mib, "{report:?}, {unconstrained_report:?}");
    report
}

#[test]
fn memory_returns_at_a_full_budget() {
    check_full_budget(50);
}

/// Even compressed, the guests exceed this budget.
#[test]
fn memory_returns_at_a_full_budget_while_vms_spill() {
    let report = check_full_budget(33);
    assert!(report.spilled_mib > 0.0, "{report:?}");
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

/// With two or more cores, this budget limits a segment to 2.5 MiB. Over 168 segments put a VM near its descriptor
/// limit.
#[test]
fn full_segments_of_one_vm_are_not_merged() -> anyhow::Result<()> {
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Random), ..SyntheticContent::new(1) };
    let vm_spec = VmSpec::new("vm", 440 << 20, ContentSource::Synthetic(content));
    let service_spec = ServiceSpec::new(1 << 30, &["tenant", "control"]);
    let mut testbed = Testbed::start(&create_launcher(), service_spec, vec![vm_spec])?;
    let page_count = testbed.fleet.fill_all()?.written_page_count;
    testbed.attach_all()?;
    assert_eq!(testbed.fleet.evict_all(TIMEOUT)?, page_count);
    let first_segments = list_segment_inodes(testbed.fleet[0].get_pid())?;
    assert!(first_segments.len() > 168, "{first_segments:?}");
    assert_eq!(testbed.service.get_status()?.compaction.finished_round_count, 0);

    // Collected garbage in another domain proves that the service has since chosen what to compact.
    let control_spec = VmSpec::new("control", 2 << 20, ContentSource::Synthetic(content));
    let mut control_vm = VmHandle::spawn(&create_launcher(), &control_spec)?;
    control_vm.fill()?;
    control_vm.attach(testbed.service.get_socket_path("control"))?;
    control_vm.evict_all(TIMEOUT)?;
    for start in control_vm.get_all_pages().step_by(16) {
        control_vm.execute::<()>(&Command::Discard { pages: start..start + 12 })?;
    }
    let status = testbed.service.wait_for_status(TIMEOUT, |status| {
        status.compaction.rewritten_bytes > 0 && status.compaction.active_round_count == 0
    })?;
    assert!(status.compaction.rewritten_bytes <= 2 * control_spec.size_bytes, "{status:?}");
    assert_eq!(list_segment_inodes(testbed.fleet[0].get_pid())?, first_segments);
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
