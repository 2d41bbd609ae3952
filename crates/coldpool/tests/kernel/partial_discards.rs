//! A discard of part of a huge page frees memory only once that page is split.

use std::fs::File;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::anyhow;
use coldpool_linux::mapping::collapse_huge_pages;
use coldpool_testbed::{Guest, PageClass, VmSpec, expect_failure, wait_until};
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

const HUGE_PAGE_COUNT: usize = 32;
const HUGE_PAGES: Range<usize> = 0..HUGE_PAGE_COUNT * SUBPAGE_COUNT;
const ALLOWANCE_BYTES: usize = 96 * MIB;

/// Returns a guest of `page_count` pages that has written [`HUGE_PAGES`].
fn create_written_guest(page_count: usize) -> Result<Guest> {
    let guest = Guest::new(&VmSpec { uses_huge_pages: true, ..create_vm_spec(1, page_count) })?;
    HUGE_PAGES.into_iter().try_for_each(|index| guest.write_page(index, PageClass::Random).map(drop))?;
    collapse_huge_pages(guest.get_addresses(HUGE_PAGES))?;
    Ok(guest)
}

/// Pins the first page of each huge page.
fn pin_huge_pages(vm: &LocalVm) -> Result<Vec<IoUring>> {
    let mut rings = Vec::new();
    for index in HUGE_PAGES.step_by(SUBPAGE_COUNT) {
        rings.push(IoUring::new(1)?);
        register_buffer(&rings[rings.len() - 1], vm.guest.get_addresses(index..index + 1))?;
    }
    Ok(rings)
}

/// Discards and rewrites all but the first page of each huge page. Returns the RAM that the guest then has.
fn rewrite_beside_pins(vm: &LocalVm) -> Result<usize> {
    for index in HUGE_PAGES.step_by(SUBPAGE_COUNT) {
        vm.guest.discard_pages(index + 1..index + SUBPAGE_COUNT)?;
        (index + 1..index + SUBPAGE_COUNT)
            .try_for_each(|index| vm.guest.write_page(index, PageClass::Random).map(drop))?;
        report_progress();
    }
    let addresses = vm.guest.get_addresses(HUGE_PAGES);
    assert_eq!(count_pages_of_huge_folios(addresses.clone())?, HUGE_PAGE_COUNT);
    let base_page_count = count_populated_pages(addresses.clone())? - HUGE_PAGE_COUNT;
    Ok(addresses.len() + base_page_count * PAGE_SIZE)
}

/// Lets a VM of `page_count` pages [`rewrite_beside_pins`] without a service. Returns whether it has kept its allowance.
fn check_allowance_beside_pins(page_count: usize, spill_file: Option<File>) -> Result<Result<()>> {
    let (mut service, vm) = MockService::start_with_guest(
        create_written_guest(page_count)?,
        spill_file,
        MockService::admit_region,
    )?;
    let rings = pin_huge_pages(&vm)?;
    let excess_bytes = 1024 * MIB - ALLOWANCE_BYTES;
    assert_eq!(service.reclaim_allowance(excess_bytes, true)?.returned_bytes, excess_bytes);
    drop(service);
    let allocated_bytes = rewrite_beside_pins(&vm)?;

    drop(rings);
    wait_until(TIMEOUT, "the end of the charge for the huge pages", || {
        let statistics = vm.client.get_statistics();
        Ok(statistics.resident_bytes + statistics.spilled_bytes <= HUGE_PAGES.len() * PAGE_SIZE)
    })?;
    vm.verify_pages(HUGE_PAGES)?;
    vm.client.discard_region(vm.get_region())?;
    Ok(match allocated_bytes <= ALLOWANCE_BYTES {
        true => Ok(()),
        false => Err(anyhow!("{allocated_bytes} bytes exceed the allowance")),
    })
}

fn check_rewrite_beside_pins(page_count: usize) {
    run_isolated(|| {
        check_allowance_beside_pins(page_count, Some(tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR"))?))?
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

#[test]
fn service_charges_the_rewritten_part_of_a_pinned_huge_page_in_a_vm_that_cannot_spill() {
    run_isolated(|| {
        let (mut service, vm) = LocalVm::start_with_guest(|| create_written_guest(HUGE_PAGES.len()))?;
        let rings = pin_huge_pages(&vm)?;
        let allocated_bytes = rewrite_beside_pins(&vm)?;
        assert!(allocated_bytes > ALLOWANCE_BYTES);
        service.wait_for_status(TIMEOUT, |status| status.usage.allowance_bytes >= allocated_bytes)?;
        drop(rings);
        service.wait_for_status(TIMEOUT, |status| {
            status.domains.iter().flat_map(|domain| &domain.vms).all(|vm| vm.demand_bytes < ALLOWANCE_BYTES)
        })?;
        vm.verify_all()
    });
}

#[test]
fn known_issue_vm_that_cannot_spill_exceeds_its_allowance_beside_pinned_huge_pages() {
    run_isolated(|| {
        expect_failure("exceed the allowance", check_allowance_beside_pins(HUGE_PAGES.len(), None)?)
    });
}
