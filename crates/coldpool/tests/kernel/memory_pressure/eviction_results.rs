//! What an eviction reports agrees with what it has done.

use std::fs::File;
use std::io::Read;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use coldpool_protocol::ServiceMessage;
use coldpool_testbed::{
    ChildProcess, Command, Guest, PageClass, ServiceProcess, ServiceSpec, VmHandle, wait_until,
};
use tempfile::TempDir;

use crate::support::*;

fn spawn_command(service: &ServiceProcess, arguments: &[&str]) -> Result<ChildProcess> {
    let option = format!("--runtime-dir={}", service.get_runtime_directory().display());
    create_launcher().spawn_process([arguments, &[&option]].concat(), Stdio::null())
}

/// Sends two commands to a paused VM, so that the second arrives while the first runs. Returns which succeeded.
fn run_overlapping_commands(
    service: &mut ServiceProcess,
    vm: &mut VmHandle,
    argument_lists: [&[&str]; 2],
) -> Result<Vec<bool>> {
    let initial_count = get_domain_status(&service.get_status()?, DOMAIN).vms[0].command_count;
    vm.pause()?;
    let mut commands = Vec::new();
    for (count, arguments) in (initial_count + 1..).zip(argument_lists) {
        commands.push(spawn_command(service, &[arguments, &["vm-1"]].concat())?);
        service.wait_for_status(TIMEOUT, |status| {
            get_domain_status(status, DOMAIN).vms[0].command_count == count
        })?;
    }
    vm.resume()?;
    commands.iter_mut().map(|command| Ok(command.wait_for_exit()?.success())).collect()
}

#[test]
fn evict_waits_for_an_earlier_restore_and_fails_if_a_later_one_cancels_it() -> Result<()> {
    let mut service = start_service()?;
    let mut vm = spawn_evicted_vm(&service.get_socket_path(DOMAIN), 1, 8192)?;
    assert!(run_overlapping_commands(&mut service, &mut vm, [&["restore"], &["evict"]])?[1]);
    assert_eq!(service.get_status()?.usage.statistics.resident_bytes, 0);
    vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Private })?;
    assert_eq!(run_overlapping_commands(&mut service, &mut vm, [&["evict"], &["restore"]])?, [false, true]);
    vm.verify_all().map(drop)
}

#[test]
fn set_succeeds_beside_an_evict_that_fails() -> Result<()> {
    let mut service = start_service()?;
    let mut vm = spawn_evicted_vm(&service.get_socket_path(DOMAIN), 1, 256)?;
    vm.execute::<()>(&Command::Pin { pages: 0..1 })?;
    let results =
        run_overlapping_commands(&mut service, &mut vm, [&["evict"], &["set", "--idle-threshold=1h"]])?;
    assert_eq!(results, [false, true]);
    Ok(())
}

/// Starts a service that isolates its VMs, and a VM of incompressible pages.
fn start_incompressible_vm(budget_mib: usize, vm_mib: usize) -> Result<(ServiceProcess, LocalVm, TempDir)> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let spill_directory = Some(directory.path().into());
    let spec = ServiceSpec { spill_directory, ..ServiceSpec::new(budget_mib * MIB, &[""; 0]) };
    let service = ServiceProcess::start(&create_launcher(), spec)?;
    let guest = Guest::new(&create_vm_spec(1, vm_mib * MIB / PAGE_SIZE))?;
    let vm = LocalVm::attach(create_options(&service.get_socket_path("default")), guest)?;
    vm.get_all_pages().try_for_each(|index| vm.guest.write_page(index, PageClass::Random).map(drop))?;
    Ok((service, vm, directory))
}

#[test]
fn evict_fails_if_incompressible_pages_return_on_a_full_host() {
    run_isolated(|| {
        let (service, vm, _directory) = start_incompressible_vm(96, 128)?;
        let is_success = spawn_command(&service, &["evict", "test"])?.wait_for_exit()?.success();
        let statistics = vm.client.get_statistics();
        assert!(!is_success || statistics.resident_bytes <= 16 * MIB, "{statistics:?}");
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn evict_does_not_succeed_while_a_few_mib_have_returned_on_a_full_host() {
    run_isolated(|| {
        // Whether a segment is freed before the command ends depends on the timing.
        let check_eviction = |attempt| {
            let (service, vm, _directory) = start_incompressible_vm(40, 24)?;
            (3 * MIB / PAGE_SIZE..vm.get_all_pages().end)
                .try_for_each(|index| vm.guest.write_page(index, PageClass::Private).map(drop))?;
            let is_success = spawn_command(&service, &["evict", "test"])?.wait_for_exit()?.success();
            let resident_bytes = vm.client.get_statistics().resident_bytes;
            vm.client.discard_region(vm.get_region())?;
            report_progress();
            anyhow::ensure!(!is_success || resident_bytes == 0, "pages are resident after attempt {attempt}");
            Ok(())
        };
        (0..20).try_for_each(check_eviction)
    });
}

#[test]
fn idle_eviction_leaves_incompressible_pages_spillable() {
    run_isolated(|| {
        let (mut service, vm, _directory) = start_incompressible_vm(256, 32)?;
        vm.rewrite_pages(4096..8192)?;
        vm.client.set_idle_threshold(Some(Duration::from_millis(50)))?;
        // Batches are in ascending order, so the incompressible ones come first.
        service.wait_for_status(TIMEOUT, |status| {
            status.compaction.published_bytes > 16 << 20
                && status.usage.statistics.evicted_bytes >= 15 * MIB
                && status.usage.object_bytes < 12 * MIB
        })?;
        vm.verify_all()
    });
}

#[test]
fn idle_incompressible_pages_are_published_again_only_after_a_change() {
    const THRESHOLD: Duration = Duration::from_millis(20);
    run_isolated(|| {
        let (mut service, vm, _directory) = start_incompressible_vm(256, 8)?;
        vm.client.set_idle_threshold(Some(THRESHOLD))?;
        service.wait_for_status(TIMEOUT, |status| {
            let blocker = status
                .domains
                .iter()
                .flat_map(|domain| &domain.vms)
                .find_map(|vm| vm.eviction_blocker.as_ref());
            status.compaction.published_bytes >= 8 << 20
                && blocker.is_some_and(|reason| reason.contains("do not compress"))
        })?;
        // Each read leaves a page of one chunk resident, which a later probe must find cold.
        for index in 0..100 {
            vm.verify_pages(index..index + 1)?;
            thread::sleep(THRESHOLD);
        }
        let published_bytes = service.get_status()?.compaction.published_bytes;
        assert!(published_bytes < 24 << 20, "{published_bytes} bytes were published");
        vm.rewrite_pages(512..2048)?;
        service.wait_for_status(TIMEOUT, |status| status.usage.statistics.evicted_bytes >= 6 * MIB)?;
        vm.verify_all()
    });
}

#[test]
fn batch_whose_segment_has_no_room_is_repeated() {
    run_isolated(|| {
        let (mut service, registration) = MockService::start_isolated(64)?;
        service.admit_region()?;
        let vm = registration.join().unwrap()?;
        let evicted_count = evict_with(&vm, 0..1, || {
            for _ in 0..3 {
                let mut pages = service.receive_request()?;
                // Incompressible padding takes the segment beyond the VM's limit.
                pages.resize(512, [0; PAGE_SIZE]);
                File::open("/dev/urandom")?.read_exact(pages[1..].as_flattened_mut())?;
                service.publish_segment(SegmentDraft::new(&pages)?, create_references(0..1))?;
            }
            service.serve_pages(1)
        })?;
        assert_eq!((evicted_count, vm.client.get_statistics().rejected_delivery_count), (1, 0));
        vm.verify_all()
    });
}

#[test]
fn page_that_leaves_twice_during_one_call_counts_once() {
    const PAGE_COUNT: usize = 4096;
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, vm.get_all_pages(), || {
            service.serve_request()?;
            let pages = service.receive_request()?;
            service.reclaim_allowance(1024 * MIB, true)?;
            // The pages of the first request come back, and are spilled for the later ones.
            vm.rewrite_pages(vm.get_all_pages())?;
            service.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB })?;
            service.publish_pages(&pages)?;
            thread::spawn(move || while service.serve_request().is_ok() {});
            Ok(())
        })?;
        assert!((PAGE_COUNT / 2..=PAGE_COUNT).contains(&evicted_count), "{evicted_count} pages");
        vm.verify_all()
    });
}

#[test]
fn status_shows_no_saving_for_a_vm_that_has_not_reported() -> Result<()> {
    let mut service = start_service()?;
    let mut vm = spawn_evicted_vm(&service.get_socket_path(DOMAIN), 1, 1024)?;
    vm.pause()?;
    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| status.usage.unreported_object_bytes > 0)?;
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_coldpool"));
    let output = command.args(["status", "--runtime-dir"]).arg(service.get_runtime_directory()).output()?;
    let text = String::from_utf8(output.stdout)?;
    let cells: Vec<_> = text.lines().find(|line| line.contains("vm-1")).unwrap().split_whitespace().collect();
    assert!(cells[6] != "0" && cells[10..12] == ["0", "B"], "{text}");
    Ok(())
}

#[test]
fn eviction_returns_after_its_timeout_although_the_control_thread_is_held() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(32)?;
        service.evict_pages(&vm, 0..16)?;
        vm.verify_pages(0..16)?;
        // The control thread reads the stored copies, to compare them.
        let gate = ReadGate::new(list_segments(std::process::id())?[0].0)?;
        thread::scope(|scope| {
            let held_eviction = scope.spawn(|| vm.evict_pages(0..16));
            let read = gate.wait_for_read().unwrap();
            let eviction = scope
                .spawn(|| vm.client.evict_range(vm.guest.get_addresses(16..32), Duration::from_millis(1)));
            wait_until(TIMEOUT / 2, "the end of the call", || Ok(eviction.is_finished())).unwrap();
            assert_eq!(eviction.join().unwrap()?, 0);
            gate.release_read(read)?;
            thread::spawn(
                move || while gate.wait_for_read().and_then(|read| gate.release_read(read)).is_ok() {},
            );
            assert_eq!(held_eviction.join().unwrap()?, 16);
            vm.verify_all()
        })
    });
}
