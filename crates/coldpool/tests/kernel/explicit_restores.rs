//! A restore succeeds if its pages fit, leaves them in RAM, and loses none when it fails.

use std::io::Read;
use std::os::unix::fs::FileExt;
use std::{process, thread};

use coldpool_protocol::{ServiceMessage, VmCommand};
use coldpool_testbed::{Guest, PageClass, ServiceProcess, ServiceSpec, wait_until};

use crate::support::*;

#[test]
fn restore_during_a_read_error_fails_and_keeps_the_pages_on_the_disk() {
    run_isolated(|| {
        let (mut service, vm, mut file) = MockService::start_with_spill_file(32 * MIB / PAGE_SIZE)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        let mut content = Vec::new();
        file.read_to_end(&mut content)?;
        file.set_len(0)?;
        service.grant_allowance(1024 * MIB)?;
        assert_eq!(vm.client.unregister_region(vm.get_region()).unwrap_err().get_errno(), libc::EIO);
        file.write_all_at(&content, 0)?;
        vm.verify_all()
    });
}

#[test]
fn unregistering_waits_for_an_allowance_that_keeps_growing() {
    run_isolated(|| {
        let (mut service, vm, _file) = MockService::start_with_spill_file(64 * MIB / PAGE_SIZE)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        thread::scope(|scope| {
            let release = scope.spawn(|| vm.client.unregister_region(vm.get_region()));
            for bytes in [MIB / 4; 100].into_iter().chain([1024 * MIB]) {
                service.peer.send_message(&ServiceMessage::Grant { bytes })?;
                thread::sleep(std::time::Duration::from_millis(50));
            }
            anyhow::Ok(release.join().unwrap()?)
        })?;
        vm.verify_all()
    });
}

#[test]
fn known_issue_unregistering_beyond_the_allowance_fails_without_the_service() {
    run_isolated(|| {
        let (mut service, vm, _file) = MockService::start_with_spill_file(24 * MIB / PAGE_SIZE)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        drop(service);
        let result = vm.client.unregister_region(vm.get_region());
        let result = result.map_err(|error| anyhow::anyhow!("errno {}: {error}", error.get_errno()));
        coldpool_testbed::expect_failure(&format!("errno {}:", libc::ENOMEM), result)?;
        assert_eq!(vm.client.get_regions(), [vm.get_region()]);
        vm.verify_all()?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn restore_fails_if_its_grants_only_trickle() {
    run_isolated(|| {
        let (mut service, vm, _file) = MockService::start_with_spill_file(32 * MIB / PAGE_SIZE)?;
        // Such pages free as much in segments as they need, so the restore begins at once.
        vm.get_all_pages().try_for_each(|index| vm.guest.write_page(index, PageClass::Random).map(drop))?;
        service.evict_pages(&vm, vm.get_all_pages())?;
        service.reclaim_allowance(1024 * MIB, true)?;
        thread::scope(|scope| {
            let restore = scope.spawn(|| vm.client.restore_range(vm.get_region()));
            while !restore.is_finished() {
                service.peer.send_message(&ServiceMessage::Grant { bytes: MIB / 2 })?;
                thread::sleep(std::time::Duration::from_secs(1));
            }
            assert_eq!(restore.join().unwrap().unwrap_err().get_errno(), libc::ENOMEM);
            service.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB })
        })?;
        vm.verify_all()
    });
}

#[test]
fn restore_command_waits_for_as_long_as_its_grants_trickle() {
    run_isolated(|| {
        let (mut service, vm, _file) = MockService::start_with_spill_file(32 * MIB / PAGE_SIZE)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        service.peer.send_message(&ServiceMessage::Command(VmCommand::Restore))?;
        // The grants last longer than the command's timeout.
        wait_until(TIMEOUT, "the start of the restore", || has_thread("coldpool-drain"))?;
        for _ in 0..48 {
            service.peer.send_message(&ServiceMessage::Grant { bytes: MIB / 16 })?;
            thread::sleep(std::time::Duration::from_millis(250));
        }
        assert!(has_thread("coldpool-drain")?, "the restore has ended before its memory was granted");
        service.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB })?;
        wait_until(TIMEOUT, "the end of the restore", || Ok(!has_thread("coldpool-drain")?))?;
        assert_eq!(vm.client.get_statistics().spilled_bytes, 0);
        vm.verify_all()
    });
}

#[test]
fn region_that_is_restored_stays_in_ram_during_the_restore_of_the_next() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(32)?;
        vm.client.split_region(vm.guest.get_addresses(16..17).start)?;
        service.evict_pages(&vm, 16..17)?;
        let gate = ReadGate::new(list_segments(process::id())?[0].0)?;
        thread::scope(|scope| {
            let restore = scope.spawn(|| vm.client.restore_range(vm.get_region()));
            let read = gate.wait_for_read()?;
            assert_eq!(service.evict_pages(&vm, 0..16)?, 0);
            gate.release_read(read)?;
            thread::spawn(
                move || while gate.wait_for_read().and_then(|read| gate.release_read(read)).is_ok() {},
            );
            anyhow::Ok(restore.join().unwrap()?)
        })?;
        vm.verify_all()
    });
}

#[test]
fn restore_includes_the_pages_of_a_batch_that_commits_meanwhile() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(16)?;
        evict_with(&vm, 0..1, || service.serve_pages(1))?;
        let gate = ReadGate::new(list_segments(process::id())?[0].0)?;
        thread::scope(|scope| {
            let eviction = scope.spawn(|| vm.evict_pages(1..16));
            let pages = service.receive_request()?;
            let restore = scope.spawn(|| vm.client.restore_range(vm.get_region()));
            let read = gate.wait_for_read()?;
            service.publish_pages(&pages)?;
            eviction.join().unwrap()?;
            gate.release_read(read)?;
            thread::spawn(
                move || while gate.wait_for_read().and_then(|read| gate.release_read(read)).is_ok() {},
            );
            anyhow::Ok(restore.join().unwrap()?)
        })?;
        assert_eq!(count_populated_pages(vm.get_region())?, 16);
        vm.verify_all()
    });
}

#[test]
fn restore_undoes_an_eviction_although_pages_and_segments_do_not_fit_together() {
    const PAGE_COUNT: usize = 125 * MIB / PAGE_SIZE;
    run_isolated(|| {
        for is_isolated in [false, true] {
            let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
            let config = format!(
                "budget = '160MiB'\nspill_dir = {:?}\n[[domain]]\nname = '{DOMAIN}'\nisolate_vms = {is_isolated}",
                directory.path()
            );
            let service = ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&config))?;
            let guest = Guest::new(&create_vm_spec(1, 2 * PAGE_COUNT))?;
            let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
            vm.rewrite_pages(0..PAGE_COUNT)?;
            assert!(vm.evict_pages(0..PAGE_COUNT)? > PAGE_COUNT / 2);
            vm.client.restore_range(vm.get_region())?;
            assert_eq!(count_populated_pages(vm.guest.get_addresses(0..PAGE_COUNT))?, PAGE_COUNT);
            vm.verify_pages(0..PAGE_COUNT)?;
            vm.client.discard_region(vm.get_region())?;
        }
        Ok(())
    });
}

#[test]
fn restored_vm_spills_for_no_reclaim_until_it_resumes() {
    run_isolated(|| {
        let (mut service, vm, _file) = MockService::start_with_spill_file(32 * MIB / PAGE_SIZE)?;
        for command in [VmCommand::Restore, VmCommand::Resume] {
            service.peer.send_message(&ServiceMessage::Command(command))?;
            service.reclaim_allowance(1024 * MIB, true)?;
            assert_eq!(vm.client.get_statistics().spilled_bytes > 0, command == VmCommand::Resume);
            wait_until(TIMEOUT, "the end of the restore", || Ok(!has_thread("coldpool-drain")?))?;
        }
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

pub fn has_thread(name: &str) -> Result<bool> {
    Ok(procfs::process::Process::myself()?
        .tasks()?
        .flat_map(|task| task?.stat())
        .any(|stat| stat.comm == name))
}

#[test]
fn unregistering_leaves_untouched_pages_absent() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(|| Ok(Guest::new(&create_vm_spec(1, 8192))?))?;
        vm.rewrite_pages(0..2000)?;
        wait_until(TIMEOUT, "the end of readahead", || Ok(!has_thread("coldpool-ahead")?))?;
        vm.client.unregister_region(vm.get_region())?;
        assert_eq!(count_populated_pages(vm.get_region())?, 2000);
        Ok(())
    });
}
