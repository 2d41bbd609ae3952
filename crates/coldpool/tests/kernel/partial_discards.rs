//! A discard of part of a huge page frees memory only once that page is split.

use std::thread;
use std::time::Duration;

use coldpool_linux::mapping::collapse_huge_pages;
use coldpool_testbed::{Guest, PageClass, VmSpec, wait_until};
use io_uring::IoUring;

use crate::huge_pages::{SUBPAGE_COUNT, count_pages_of_huge_folios, create_huge_guest};
use crate::pinned_pages::register_buffer;
use crate::support::*;

fn wait_for_split(vm: &LocalVm, resident_count: usize) -> Result<()> {
    wait_until(TIMEOUT, "a split of the huge page", || {
        Ok(count_pages_of_huge_folios(vm.get_region())? == 0
            && vm.client.get_statistics().resident_bytes == resident_count * PAGE_SIZE)
    })?;
    vm.verify_all()
}

#[test]
fn discarded_part_of_a_pinned_huge_page_stays_charged_until_its_split() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_huge_guest(1))?;
        let ring = IoUring::new(1)?;
        register_buffer(&ring, vm.guest.get_addresses(0..1))?;
        vm.guest.discard_pages(128..SUBPAGE_COUNT)?;
        // Long enough for several scans. An eviction meets the absent pages too.
        thread::sleep(Duration::from_secs(1));
        assert_eq!(vm.evict_pages(64..SUBPAGE_COUNT)?, 0);
        assert_eq!(vm.client.get_statistics().resident_bytes, SUBPAGE_COUNT * PAGE_SIZE);
        ring.submitter().unregister_buffers()?;
        wait_for_split(&vm, 128)
    });
}

#[test]
fn huge_page_is_split_although_its_discarded_part_is_written_again_at_once() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_huge_guest(1))?;
        vm.guest.discard_pages(SUBPAGE_COUNT - 2..SUBPAGE_COUNT)?;
        vm.rewrite_pages(SUBPAGE_COUNT - 2..SUBPAGE_COUNT)?;
        wait_for_split(&vm, SUBPAGE_COUNT)
    });
}

/// A VM of `page_count` pages discards and rewrites all but the pinned first page of each of its 32 huge pages.
fn check_rewrite_beside_pins(page_count: usize) {
    const HUGE_PAGE_COUNT: usize = 32;
    const ALLOWANCE_BYTES: usize = 96 * MIB;
    run_isolated(|| {
        let guest = Guest::new(&VmSpec { uses_huge_pages: true, ..create_vm_spec(1, page_count) })?;
        let pages = 0..HUGE_PAGE_COUNT * SUBPAGE_COUNT;
        pages.clone().try_for_each(|index| guest.write_page(index, PageClass::Random).map(drop))?;
        let addresses = guest.get_addresses(pages.clone());
        collapse_huge_pages(addresses.clone())?;
        let spill_file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR"))?;
        let (mut service, vm) =
            MockService::start_with_guest(guest, Some(spill_file), MockService::admit_region)?;
        let mut rings = Vec::new();
        for index in pages.clone().step_by(SUBPAGE_COUNT) {
            rings.push(IoUring::new(1)?);
            register_buffer(&rings[rings.len() - 1], vm.guest.get_addresses(index..index + 1))?;
        }
        let excess_bytes = 1024 * MIB - ALLOWANCE_BYTES;
        assert_eq!(service.reclaim_allowance(excess_bytes, true)?.returned_bytes, excess_bytes);
        drop(service);

        for index in pages.clone().step_by(SUBPAGE_COUNT) {
            vm.guest.discard_pages(index + 1..index + SUBPAGE_COUNT)?;
            (index + 1..index + SUBPAGE_COUNT)
                .try_for_each(|index| vm.guest.write_page(index, PageClass::Random).map(drop))?;
            report_progress();
        }
        assert_eq!(count_pages_of_huge_folios(addresses.clone())?, HUGE_PAGE_COUNT);
        let base_page_count = count_populated_pages(addresses.clone())? - HUGE_PAGE_COUNT;
        let allocated_bytes = addresses.len() + base_page_count * PAGE_SIZE;
        assert!(allocated_bytes <= ALLOWANCE_BYTES, "{allocated_bytes} bytes exceed the allowance");

        drop(rings);
        wait_until(TIMEOUT, "the end of the charge for the huge pages", || {
            let statistics = vm.client.get_statistics();
            Ok(statistics.resident_bytes + statistics.spilled_bytes <= addresses.len())
        })?;
        vm.verify_pages(pages)?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn rewritten_part_of_a_pinned_huge_page_stays_within_the_allowance() {
    check_rewrite_beside_pins(256 * MIB / PAGE_SIZE);
}

#[test]
fn rewritten_part_of_a_pinned_huge_page_stays_within_an_allowance_above_the_size_of_the_vm() {
    check_rewrite_beside_pins(64 * MIB / PAGE_SIZE);
}
