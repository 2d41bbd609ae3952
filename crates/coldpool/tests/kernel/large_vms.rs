//! The bulk workers, which share the eviction and the restore of a large VM.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use coldpool_protocol::{ClientMessage, RoundId, ServiceMessage};
use coldpool_segment::{Page, PageIndex};
use coldpool_sim::Guest;
use coldpool_testbed::wait_until;

use crate::support::*;

/// The smallest VM that gets bulk workers.
const LARGE_VM_MIB: usize = 2048;
/// The guest touches no other page.
const USED_PAGES: Range<usize> = 0..48 * MIB / PAGE_SIZE;

fn create_guest(size_mib: usize) -> Result<Guest> {
    let guest = Guest::new(&create_vm_spec(1, size_mib * MIB / PAGE_SIZE))?;
    USED_PAGES.into_iter().try_for_each(|index| guest.fill_page(index).map(drop))?;
    Ok(guest)
}

fn start_vm(size_mib: usize, shares_pages: bool) -> Result<(ConfiguredHost, LocalVm)> {
    let config = HostConfig { lacks_spill_directory: true, shares_pages, ..HostConfig::new(8192) };
    let host = ConfiguredHost::start(config)?;
    let vm = LocalVm::attach(create_options(&host.service.get_socket_path(DOMAIN)), create_guest(size_mib)?)?;
    Ok((host, vm))
}

fn count_bulk_workers() -> Result<usize> {
    let tasks = procfs::process::Process::myself()?.tasks()?.flatten();
    Ok(tasks.filter(|task| task.stat().is_ok_and(|status| status.comm == "coldpool-bulk")).count())
}

/// Returns whether a bulk worker was seen while `body` ran.
fn observe_bulk_workers(body: impl FnOnce() -> Result<()>) -> Result<bool> {
    let has_worker = AtomicBool::new(false);
    let observe_threads = || Ok(_ = has_worker.fetch_or(count_bulk_workers()? > 0, Ordering::Relaxed));
    run_with_background_loops(&[&observe_threads], body)?;
    Ok(has_worker.into_inner())
}

fn has_one_core() -> Result<bool> {
    Ok(rustix::thread::sched_getaffinity(None)?.count() == 1)
}

fn evict_used_pages(vm: &LocalVm) -> Result<()> {
    assert_eq!(vm.evict_pages(USED_PAGES)?, USED_PAGES.len());
    Ok(())
}

fn restore_used_pages(vm: &LocalVm) -> Result<()> {
    let addresses = vm.guest.get_addresses(USED_PAGES);
    vm.client.restore_range(addresses.clone())?;
    assert_eq!(count_populated_pages(addresses)?, USED_PAGES.len());
    Ok(())
}

fn wait_until_workers_exit() -> Result<()> {
    wait_until(TIMEOUT, "the bulk workers to exit", || Ok(count_bulk_workers()? == 0))
}

#[test]
fn restore_of_a_large_vm_starts_temporary_workers() {
    run_isolated(|| {
        for shares_pages in [false, true] {
            let (_host, vm) = start_vm(LARGE_VM_MIB, shares_pages)?;
            wait_until(TIMEOUT, "a bulk worker", || {
                evict_used_pages(&vm)?;
                wait_until_workers_exit()?;
                Ok(observe_bulk_workers(|| restore_used_pages(&vm))? || has_one_core()?)
            })?;
            wait_until_workers_exit()?;
            vm.verify_pages(USED_PAGES)?;
            report_progress();
        }
        Ok(())
    });
}

#[test]
fn eviction_of_a_large_vm_starts_temporary_workers() {
    run_isolated(|| {
        let (_host, vm) = start_vm(LARGE_VM_MIB, false)?;
        wait_until(TIMEOUT, "a bulk worker", || {
            restore_used_pages(&vm)?;
            wait_until_workers_exit()?;
            Ok(observe_bulk_workers(|| evict_used_pages(&vm))? || has_one_core()?)
        })?;
        wait_until_workers_exit()?;
        vm.verify_pages(USED_PAGES)
    });
}

#[test]
fn small_vm_gets_no_bulk_worker() {
    run_isolated(|| {
        let (_host, vm) = start_vm(LARGE_VM_MIB / 2, false)?;
        assert!(!observe_bulk_workers(|| evict_used_pages(&vm).and_then(|()| restore_used_pages(&vm)))?);
        vm.verify_pages(USED_PAGES)
    });
}

#[test]
fn large_vm_is_evicted_and_restored_when_no_thread_can_start() {
    run_isolated(|| {
        let (_host, vm) = start_vm(LARGE_VM_MIB, false)?;
        filter_system_call(libc::SYS_clone, fail_with(libc::EAGAIN))?;
        filter_system_call(libc::SYS_clone3, fail_with(libc::EAGAIN))?;
        evict_used_pages(&vm)?;
        restore_used_pages(&vm)?;
        vm.verify_pages(USED_PAGES)
    });
}

#[test]
fn thread_that_may_not_start_threads_releases_a_large_vm_without_the_service() {
    run_isolated(|| {
        let (mut host, vm) = start_vm(LARGE_VM_MIB, false)?;
        evict_used_pages(&vm)?;
        host.service.kill();
        let release_region = || -> Result<()> {
            filter_own_thread(libc::SYS_clone, SeccompAction::KillProcess)?;
            filter_own_thread(libc::SYS_clone3, SeccompAction::KillProcess)?;
            Ok(vm.client.unregister_region(vm.get_region())?)
        };
        thread::scope(|scope| scope.spawn(release_region).join().unwrap())?;
        vm.verify_pages(USED_PAGES)
    });
}

#[test]
fn writes_and_discards_survive_the_bulk_workers() {
    const ROUND_COUNT: usize = 4;
    run_isolated(|| {
        let (_host, vm) = start_vm(LARGE_VM_MIB, false)?;
        let (access_count, is_discarding) = (AtomicUsize::new(0), AtomicBool::new(false));
        let change_pages = || {
            let start = access_count.fetch_add(1, Ordering::Relaxed) * 1021 % (USED_PAGES.end - 8);
            if is_discarding.load(Ordering::Relaxed) {
                vm.guest.discard_pages(start..start + 8)?;
            }
            vm.rewrite_pages(start..start + 8)
        };
        run_with_background_loops(&[&change_pages], || {
            (0..ROUND_COUNT).try_for_each(|_| {
                report_progress();
                vm.evict_pages(USED_PAGES)?;
                // No worker starts during discards, so they begin once the workers of this restore run.
                thread::scope(|scope| {
                    let restore = scope.spawn(|| vm.client.restore_range(vm.get_region()));
                    while !restore.is_finished() && count_bulk_workers()? == 0 {
                        thread::yield_now();
                    }
                    is_discarding.store(true, Ordering::Relaxed);
                    anyhow::Ok(restore.join().unwrap()?)
                })?;
                is_discarding.store(false, Ordering::Relaxed);
                vm.verify_pages(USED_PAGES)
            })
        })
    });
}

/// Pages of one request, of which every [`WRONG_PAGE_INTERVAL`]th is stored with a wrong bit.
const BATCH_PAGES: Range<usize> = 0..3000;
const WRONG_PAGE_INTERVAL: usize = 97;

fn start_with_mock_service() -> Result<(MockService, LocalVm)> {
    MockService::start_with_guest(create_guest(LARGE_VM_MIB)?, None, |service| {
        service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * LARGE_VM_MIB * MIB })?;
        service.admit_region()
    })
}

fn corrupt_pages(mut pages: Vec<Page>) -> Vec<Page> {
    pages.iter_mut().step_by(WRONG_PAGE_INTERVAL).for_each(|page| page[PAGE_SIZE - 1] ^= 1);
    pages
}

#[test]
fn parallel_validation_requests_exactly_the_wrong_pages_again() {
    run_isolated(|| {
        let (mut service, vm) = start_with_mock_service()?;
        let evicted_count = evict_with(&vm, BATCH_PAGES, || {
            let pages = service.receive_request()?;
            assert_eq!(pages.len(), BATCH_PAGES.len());
            service.publish_pages(&corrupt_pages(pages.clone()))?;
            let repeated_pages = service.receive_request()?;
            assert!(repeated_pages.iter().eq(pages.iter().step_by(WRONG_PAGE_INTERVAL)));
            service.publish_pages(&repeated_pages).map(drop)
        })?;
        assert_eq!(evicted_count, BATCH_PAGES.len());
        vm.verify_pages(BATCH_PAGES)
    });
}

#[test]
fn parallel_validation_applies_only_the_right_relocations() {
    run_isolated(|| {
        let (mut service, vm) = start_with_mock_service()?;
        let pages = read_memory(vm.guest.get_addresses(BATCH_PAGES)).as_chunks().0.to_vec();
        let source = service.evict_into_segment(&vm, BATCH_PAGES)?;
        let segments = vec![service.send_segment(SegmentDraft::new(&corrupt_pages(pages))?)?];
        let moves = (0..).map(PageIndex).zip(create_references(BATCH_PAGES)).collect();
        service.peer.send_message(&ServiceMessage::Relocate { source, segments, moves })?;
        service.peer.send_message(&ServiceMessage::EndRelocation { round: RoundId(1) })?;
        let is_finished =
            |message, _| matches!(message, ClientMessage::RelocationFinished { .. }).then_some(());
        service.peer.receive_until(is_finished)?;
        assert_eq!(list_segments(std::process::id())?.len(), 2);
        assert_eq!(vm.client.get_statistics().rejected_delivery_count, 1);
        vm.verify_pages(BATCH_PAGES)
    });
}

/// One shard divides it into stripes of 8 GiB.
#[test]
fn vm_of_several_stripes_keeps_its_pages_through_a_split_a_merge_and_the_release() {
    const STRIPE_BYTES: usize = 8 << 30;
    run_isolated(|| {
        let host =
            ConfiguredHost::start(HostConfig { lacks_spill_directory: true, ..HostConfig::new(32 << 10) })?;
        let guest = Guest::new(&create_vm_spec(1, 3 * STRIPE_BYTES / PAGE_SIZE))?;
        let vm = LocalVm::attach(create_options(&host.service.get_socket_path(DOMAIN)), guest)?;
        let region = vm.get_region();
        assert!(
            list_userfaultfd_mappings()?.contains(&region) || std::env::var_os("COLDPOOL_SHARDS").is_some()
        );
        let get_pages_around = |stripe_index: usize| {
            let boundary = (region.start + MIB).next_multiple_of(STRIPE_BYTES) + stripe_index * STRIPE_BYTES;
            let index = (boundary - region.start) / PAGE_SIZE;
            index - 100..index + 100
        };
        let page_ranges = [0, 1].map(get_pages_around);
        let list_pages = || page_ranges.iter().cloned().flatten();
        let evict_pages = || {
            page_ranges.iter().try_for_each(|pages| {
                vm.evict_pages(pages.clone()).map(|count| assert_eq!(count, pages.len()))
            })
        };
        let verify_pages = || list_pages().try_for_each(|index| vm.verify_pages(index..index + 1));
        list_pages().try_for_each(|index| vm.guest.fill_page(index).map(drop))?;
        for offset in [100, 150] {
            evict_pages()?;
            vm.client.split_region(region.start + (page_ranges[0].start + offset) * PAGE_SIZE)?;
            assert_eq!(vm.client.get_regions().len(), 2);
            vm.client.merge_regions(region.clone())?;
            assert_eq!(vm.client.get_regions(), std::slice::from_ref(&region));
            verify_pages()?;
        }
        evict_pages()?;
        vm.client.unregister_region(region.clone())?;
        assert_eq!((vm.client.get_regions().len(), vm.client.get_statistics().region_bytes), (0, 0));
        verify_pages()?;
        vm.register_region(region.clone())?;
        evict_pages()?;
        vm.client.discard_region(region.clone())?;
        assert_eq!((vm.client.get_regions().len(), count_populated_pages(region)?), (0, 0));
        Ok(())
    });
}
