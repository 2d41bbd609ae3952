//! The fault harness and its scenarios at small sizes. `tools/check-promises` runs them at full size.

use std::time::Duration;

use coldpool_protocol::ClientStatistics;
use coldpool_sim::faults::{
    self, Environment, FullHostSpec, HANG_TIMEOUT, Host, LedgerDamage, RoundSpec, SpillDamage, StormSpec,
    create_vm_spec,
};
use coldpool_sim::{Command, Launcher, PageClass, ServiceProcess, ServiceSpec, VmError, VmHandle};
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

const MIB: usize = 1 << 20;

fn create_environment() -> Environment {
    Environment {
        launcher: Launcher::new(env!("CARGO_BIN_EXE_coldpool")),
        disk_directory: env!("CARGO_TARGET_TMPDIR").into(),
        isolates_vms: false,
    }
}

fn create_isolating_environment() -> Environment {
    Environment { isolates_vms: true, ..create_environment() }
}

fn create_round_spec(has_spill_directory: bool) -> RoundSpec {
    RoundSpec {
        seed: 1,
        vm_count: 6,
        vm_size_bytes: 24 * MIB,
        has_spill_directory,
        has_base: false,
        has_reconfiguration: false,
        failure_count: 30,
        read_count: 200_000,
        mean_action_interval: Duration::from_millis(100),
        vm_pages_per_second: 10_000,
    }
}

fn run_short_round(environment: &Environment, has_spill_directory: bool) {
    println!("{:#?}", faults::run_round(environment, create_round_spec(has_spill_directory)).unwrap());
}

#[test]
fn random_failures_and_changes_of_a_base_violate_no_promise_to_isolated_vms() {
    let spec = RoundSpec { has_base: true, ..create_round_spec(true) };
    println!("{:#?}", faults::run_round(&create_isolating_environment(), spec).unwrap());
}

#[test]
fn random_failures_and_changes_of_a_base_violate_no_promise_to_sharing_vms() {
    let spec = RoundSpec { has_base: true, ..create_round_spec(false) };
    println!("{:#?}", faults::run_round(&create_environment(), spec).unwrap());
}

#[test]
fn direct_io_hotplug_changed_budgets_and_a_hung_disk_violate_no_promise() {
    let spec = RoundSpec {
        vm_count: 4,
        vm_size_bytes: 128 * MIB,
        has_reconfiguration: true,
        ..create_round_spec(true)
    };
    println!("{:#?}", faults::run_round(&create_isolating_environment(), spec).unwrap());
}

#[test]
fn vm_near_its_minimum_allowance_outlives_a_paused_service_and_parallel_direct_io() {
    faults::run_minimum_allowance(&create_isolating_environment(), 128 * MIB).unwrap();
}

fn run_short_full_host(requires_spilling: bool) {
    let spec = FullHostSpec {
        seed: 1,
        vm_count: 9,
        vm_size_bytes: 64 * MIB,
        base_size_bytes: 8 * MIB,
        requires_spilling,
        duration: Duration::ZERO,
        parent_cgroup: None,
    };
    println!("{:#?}", faults::run_full_host(&create_environment(), &spec).unwrap());
}

#[test]
fn full_host_keeps_its_budget_and_a_quota_and_makes_progress() {
    run_short_full_host(false);
}

#[test]
fn full_host_that_spills_keeps_its_budget_and_a_quota_and_makes_progress() {
    run_short_full_host(true);
}

#[test]
fn restart_adopts_twelve_bases() {
    faults::run_restart(&create_isolating_environment(), 24, MIB, &[2 * MIB; 12]).unwrap();
}

#[test]
fn random_failures_on_an_overcommitted_host_violate_no_promise() {
    run_short_round(&create_environment(), true);
}

#[test]
fn random_failures_on_a_full_host_without_spilling_violate_no_promise() {
    run_short_round(&create_environment(), false);
}

#[test]
fn random_failures_of_isolated_vms_on_an_overcommitted_host_violate_no_promise() {
    run_short_round(&create_isolating_environment(), true);
}

#[test]
fn random_failures_of_isolated_vms_on_a_full_host_violate_no_promise() {
    run_short_round(&create_isolating_environment(), false);
}

#[test]
fn restart_with_a_paused_isolated_vm_does_not_overgrant() {
    for damage in [LedgerDamage::None, LedgerDamage::Deleted] {
        faults::run_ledger_recovery(&create_isolating_environment(), damage).unwrap();
    }
}

#[test]
fn vms_reconnect_and_are_all_compacted_after_a_restart() {
    for environment in [create_environment(), create_isolating_environment()] {
        faults::run_restart(&environment, 50, MIB, &[]).unwrap();
    }
}

#[test]
fn storm_at_a_full_budget_drains_within_the_budget() {
    let spec = StormSpec { vm_count: 8, vm_size_bytes: 104 * MIB, parent_cgroup: None };
    faults::run_storm(&create_environment(), &spec).unwrap();
}

#[test]
fn guests_of_twice_the_budget_rewrite_their_memory_without_the_service() {
    for environment in [create_environment(), create_isolating_environment()] {
        let report = faults::run_overcommit(&environment, 4, 64 * MIB).unwrap();
        assert!(report.spilled_bytes >= report.guest_bytes / 2, "{report:?}");
    }
}

#[test]
fn shared_segment_outlives_racing_holders_and_is_freed_after_the_last() {
    faults::run_reference_race(&create_environment(), 40, 1).unwrap();
}

#[test]
fn service_killed_during_a_publication_or_a_grant_does_not_overgrant() {
    faults::run_crash_points(&create_environment(), 8, 2).unwrap();
}

#[test]
fn restart_with_a_paused_vm_and_a_lost_or_stale_ledger_does_not_overgrant() {
    for damage in LedgerDamage::ALL {
        faults::run_ledger_recovery(&create_environment(), damage).unwrap();
    }
}

#[test]
fn deduplication_against_earlier_segments_resumes_after_a_restart() {
    for damage in [LedgerDamage::None, LedgerDamage::Deleted] {
        faults::run_deduplication_recovery(&create_environment(), 10, 64, damage).unwrap();
    }
}

/// Returns the message of the refusal of a VM that is twice the budget, which leaves its memory intact.
fn get_refusal_of_oversized_vm(host: &Host) -> String {
    let mut vm = host.spawn_vm(create_vm_spec(0, 2 * host.service.spec.budget_bytes), 0).unwrap();
    vm.execute::<()>(&Command::Rewrite { pages: 0..64, class: PageClass::Random }).unwrap();
    let error = vm.attach(host.get_socket_path(0)).unwrap_err();
    vm.execute::<usize>(&Command::Verify { pages: 0..64 }).unwrap();
    match error.downcast_ref() {
        Some(VmError::Client { errno, message }) if *errno == Errno::NOMEM.raw_os_error() => message.clone(),
        _ => panic!("expected ENOMEM: {error:#}"),
    }
}

#[test]
fn region_beyond_the_budget_is_refused_and_counted_without_a_spill_directory() {
    let host = Host::start(&create_environment(), 64 * MIB, false).unwrap();
    let message = get_refusal_of_oversized_vm(&host);
    assert!(message.contains("--spill-dir"), "{message}");
    let usage = host.service.get_status().unwrap().usage;
    assert_eq!(usage.refused_request_count, 1);
    assert_eq!(usage.refusals.get(&coldpool_protocol::RefusalReason::Budget), Some(&1));
}

#[test]
fn region_beyond_the_budget_is_refused_without_spill_space() {
    let mut host = Host::start(&create_environment(), 64 * MIB, true).unwrap();
    drop(host.attach_vm(create_vm_spec(0, 128 * MIB)).unwrap());
    host.service.spec.extra_arguments.push("--spill-free-floor=100%".into());
    host.restart_service().unwrap();
    host.wait_for_recovery().unwrap();
    get_refusal_of_oversized_vm(&host);
    host.attach_vm(create_vm_spec(1, 16 * MIB)).unwrap();
}

#[test]
fn spill_directory_on_tmpfs_is_refused() {
    let spec =
        ServiceSpec { spill_directory: Some("/dev/shm".into()), ..ServiceSpec::new(64 * MIB, &["red"]) };
    let error =
        ServiceProcess::start(&create_environment().launcher, spec).err().expect("the service started");
    assert!(format!("{error:#}").contains("tmpfs"), "{error:#}");
}

fn spill_random_pages(vm: &mut VmHandle) {
    vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random }).unwrap();
    assert!(vm.execute::<ClientStatistics>(&Command::GetStatistics).unwrap().spilled_bytes > 0);
}

#[test]
fn corrupt_or_failed_spill_read_stops_that_vm_alone() {
    for damage in [SpillDamage::Zeroed, SpillDamage::Truncated] {
        let host = Host::start(&create_environment(), 48 * MIB, true).unwrap();
        let mut fleet = host.attach_vms((0..2).map(|index| create_vm_spec(index, 48 * MIB))).unwrap();
        fleet.iter_mut().for_each(spill_random_pages);
        assert!(
            faults::damage_spill_file(fleet[0].get_pid(), host.get_spill_directory().unwrap(), damage)
                .unwrap()
        );
        let error = fleet[0].verify_all().unwrap_err();
        assert!(matches!(error.downcast_ref(), Some(VmError::Exited { .. })), "{error:#}");
        faults::check_reported_stop(&mut fleet[0]).unwrap();
        fleet[1].verify_all().unwrap();
        assert!(fleet[1].evict_all(HANG_TIMEOUT).unwrap() > 0);
        host.monitor.get_report().unwrap();
    }
}

/// Sends `command`. Returns true once the VM has reported a wait for memory, and false if it replies instead.
fn is_command_blocked(vm: &mut VmHandle, command: &Command) -> bool {
    vm.send_command(command).unwrap();
    let mut has_reply = false;
    coldpool_sim::wait_until(HANG_TIMEOUT, "a reply or the report of a wait", || {
        has_reply = match vm.receive_reply::<()>(Duration::from_millis(100)) {
            Err(error) if matches!(error.downcast_ref(), Some(VmError::Timeout(_))) => false,
            result => result.map(|()| true)?,
        };
        Ok(has_reply || vm.read_log().contains("coldpool: the guest waits for memory"))
    })
    .unwrap();
    !has_reply
}

/// Checks that the budget has held, and that the blocked `vm` continues with all of its bytes under a larger one.
fn resume_with_larger_budget(host: &mut Host, vm: &mut VmHandle) {
    host.monitor.measure_bytes();
    host.monitor.get_report().unwrap();
    host.kill_service();
    host.service.spec.budget_bytes = 256 * MIB;
    host.monitor.watch_service(&host.service);
    host.restart_service().unwrap();
    vm.receive_reply::<()>(HANG_TIMEOUT).unwrap();
    vm.verify_all().unwrap();
    host.monitor.get_report().unwrap();
}

#[test]
fn thin_spilling_reserves_no_disk_and_a_failed_write_blocks_that_vm_alone() {
    let mut host = Host::start(&create_environment(), 48 * MIB, true).unwrap();
    // With this floor, any reservation would fail.
    host.service.spec.extra_arguments.extend(["--spill-thin".into(), "--spill-free-floor=100%".into()]);
    host.restart_service().unwrap();
    host.wait_for_recovery().unwrap();
    let mut fleet = host.attach_vms((0..2).map(|index| create_vm_spec(index, 64 * MIB))).unwrap();
    // A file size limit stands in for a full disk.
    let limit = Rlimit { current: Some(4 * MIB as u64), maximum: None };
    prlimit(Pid::from_raw(fleet[0].get_pid().cast_signed()), Resource::Fsize, limit).unwrap();
    let rewrite = Command::Rewrite { pages: fleet[0].get_all_pages(), class: PageClass::Random };
    assert!(is_command_blocked(&mut fleet[0], &rewrite));
    spill_random_pages(&mut fleet[1]);
    fleet[1].verify_all().unwrap();
    resume_with_larger_budget(&mut host, &mut fleet[0]);
}

#[test]
fn vm_whose_resident_pages_are_all_pinned_waits_within_the_budget() {
    let mut host = Host::start(&create_environment(), 48 * MIB, true).unwrap();
    let mut vm = host.attach_vm(create_vm_spec(0, 96 * MIB)).unwrap();
    spill_random_pages(&mut vm);
    host.kill_service();
    // The kernel keeps the pins of a buffer's first pages while it faults on the next.
    let mut commands =
        vm.get_all_pages().step_by(256).map(|start| Command::Pin { pages: start..start + 256 });
    assert!(commands.any(|command| is_command_blocked(&mut vm, &command)), "the VM pinned twice the budget");
    resume_with_larger_budget(&mut host, &mut vm);
}
