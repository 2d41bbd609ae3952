//! Pages that are only read stay in RAM if they are hot, and leave it otherwise, without the service.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use coldpool_testbed::wait_until;

use crate::clean_pages::read_scattered_pages;
use crate::support::*;

const PASS_PAGE_COUNT: usize = 128 * MIB / PAGE_SIZE;

#[test]
fn working_set_that_is_only_read_displaces_cold_pages() {
    const HOT_PAGE_COUNT: usize = 4096;
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(4 * HOT_PAGE_COUNT)?;
        evict_with(&vm, 0..HOT_PAGE_COUNT, || service.serve_pages(HOT_PAGE_COUNT))?;
        // The allowance is left with room for half of the working set.
        read_scattered_pages(&vm, HOT_PAGE_COUNT / 2)?;
        service.reclaim_allowance(1024 * MIB, false)?;
        drop(service);
        (0..4).try_for_each(|_| read_scattered_pages(&vm, HOT_PAGE_COUNT))?;
        wait_until(TIMEOUT, "spilled cold pages", || Ok(vm.client.get_statistics().spilled_bytes > 0))?;
        wait_until(TIMEOUT, "a resident working set", || {
            let refault_count = vm.client.get_statistics().refault_count;
            read_scattered_pages(&vm, HOT_PAGE_COUNT)?;
            Ok(vm.client.get_statistics().refault_count == refault_count)
        })?;
        vm.verify_all()?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn written_page_that_waits_for_the_service_keeps_no_clean_page_in_ram() {
    run_isolated(|| {
        let vm = Arc::new(LocalVm::start_evicted(2048)?);
        vm.rewrite_pages(2047..2048)?;
        vm.client.set_idle_threshold(Some(Duration::from_millis(50)))?;
        let read_idle_page = |index: usize| {
            let evicted_bytes = vm.client.get_statistics().evicted_bytes;
            vm.verify_pages(index..index + 1).unwrap();
            wait_until(TIMEOUT / 4, "idle eviction", || {
                Ok(vm.client.get_statistics().evicted_bytes >= evicted_bytes)
            })
        };
        // By the second round, the idle tracker has queued the written page. A page counts as hot, and stays, if a
        // probe begins between its fault and the repeated access.
        for start in [0, 512, 1024] {
            assert!(
                (1..4).any(|attempt| read_idle_page(start + 100 * attempt).is_ok()),
                "clean pages stay in RAM"
            );
        }
        vm.client.set_idle_threshold(None)?;
        let caller_vm = Arc::clone(&vm);
        thread::spawn(move || {
            caller_vm.client.evict_range(caller_vm.guest.get_addresses(2047..2048), 9 * TIMEOUT)
        });
        for index in [1600, 1700, 1800] {
            vm.verify_pages(index..index + 1)?;
            assert_eq!(vm.evict_pages(index..index + 1)?, 1);
        }
        Ok(())
    });
}

/// Calls `read_guest` for an evicted VM, and checks that most of its pages leave RAM again.
fn check_pass(read_guest: impl FnOnce(&LocalVm) -> Result<()>) {
    run_isolated(|| {
        let vm = LocalVm::start_evicted(PASS_PAGE_COUNT)?;
        read_guest(&vm)?;
        wait_until(TIMEOUT, "the eviction behind the pass", || {
            Ok(count_populated_pages(vm.get_region())? < PASS_PAGE_COUNT / 3)
        })
    });
}

#[test]
fn third_migration_leaves_the_guest_evicted() {
    check_pass(|vm| {
        (0..3).try_for_each(|_| thread::scope(|scope| scope.spawn(|| vm.verify_all()).join().unwrap()))
    });
}

#[test]
fn pass_leaves_a_guest_evicted_that_discards_pages_meanwhile() {
    check_pass(|vm| {
        (256..PASS_PAGE_COUNT).step_by(256).try_for_each(|start| {
            vm.guest.discard_pages(0..1)?;
            vm.verify_pages(start..start + 256)
        })
    });
}

#[test]
fn pass_leaves_a_guest_of_many_regions_evicted() {
    check_pass(|vm| {
        vm.get_region().step_by(4 * MIB).skip(1).try_for_each(|address| vm.client.split_region(address))?;
        vm.verify_all()
    });
}

/// With multifd, QEMU's threads read consecutive packets at the same time.
#[test]
fn pass_in_interleaved_packets_leaves_the_guest_evicted() {
    const CHANNEL_COUNT: usize = 8;
    const PACKET_PAGES: usize = 128;
    check_pass(|vm| {
        vm.get_all_pages().try_for_each(|step| {
            let offset = step % (CHANNEL_COUNT * PACKET_PAGES);
            let index = step - offset + offset % CHANNEL_COUNT * PACKET_PAGES + offset / CHANNEL_COUNT;
            vm.verify_pages(index..index + 1)
        })
    });
}
