//! The guards against kernel bugs. The client is told a version, and the tests observe its calls on the running
//! kernel. None provokes a bug.

use std::ops::Range;
use std::time::Duration;

use coldpool_client::Client;
use coldpool_linux::HUGE_PAGE_SIZE;
use coldpool_linux::kernel::bugs::WHOLE_MOVE_DURING_MIGRATION;
use coldpool_linux::kernel::{VERSION_VARIABLE, get_kernel};
use coldpool_sim::{ServiceProcess, wait_until};
use rustix::mm::Advice;

use crate::huge_pages::{
    SUBPAGE_COUNT, count_pages_of_huge_folios, create_huge_guest, reference_huge_page, start_untouched_vm,
};
use crate::pinned_pages::register_buffer;
use crate::support::*;

const DEBIAN_13_VERSION: &str = "6.12.124";

/// Must be the first call of an isolated test.
pub fn assume_kernel_version(version: &str) {
    // SAFETY: the only other thread of the process waits for the test.
    unsafe { std::env::set_var(VERSION_VARIABLE, version) };
    assert_eq!(get_kernel().to_string(), format!("Linux {version}"));
}

/// Checks that `vm` cannot register its memory, which the status shows as unpooled because of `expected_cause`.
fn assert_declined(service: &mut ServiceProcess, vm: &LocalVm, expected_cause: &str) -> Result<()> {
    let error = vm.register_region(vm.get_region()).expect_err("the region was registered");
    assert_eq!(error.get_errno(), libc::ENOTSUP);
    assert!(error.to_string().contains(expected_cause), "{error}");
    assert_eq!(list_userfaultfd_mappings()?, []);
    service.wait_for_status(TIMEOUT, |status| {
        get_domain_status(status, DOMAIN).vms.iter().any(|vm_status| {
            vm_status.unpooled_reason == Some(error.to_string())
                && vm_status.usage.unpooled_bytes == vm.get_region().len()
        })
    })?;
    vm.verify_all()
}

#[test]
fn kernel_with_an_unavoidable_bug_pools_nothing_and_the_status_says_why() {
    run_if_child(|argument| {
        let (version, expected_cause) = argument.split_once(' ').unwrap();
        assume_kernel_version(version);
        let mut service = start_service()?;
        let client = Client::connect(create_options(&service.get_socket_path(DOMAIN)))?;
        let vm = LocalVm { client, guest: create_filled_guest(&create_vm_spec(1, 64))? };
        assert_declined(&mut service, &vm, expected_cause)
    });
    for argument in [
        "6.11.11 Linux 6.12 or later is required",
        "6.12.19 Linux 6.12.43 fixes that",
        "6.12.36 Linux 6.12.43 fixes that",
        "6.12.42 CVE-2025-38686",
        "6.14.11 Linux 6.17 fixes that",
    ] {
        spawn_child(argument).assert_success();
    }
}

#[test]
fn nested_virtualization_ends_pooling_before_6_13() {
    run_isolated(|| {
        assume_kernel_version(DEBIAN_13_VERSION);
        let (mut service, vm) = LocalVm::start(64)?;
        vm.evict_all()?;
        vm.client.declare_nested_virtualization()?;
        assert_eq!(count_populated_pages(vm.get_region())?, 64);
        assert_declined(&mut service, &vm, "Linux 6.13 fixes that")
    });
}

#[test]
fn nested_virtualization_is_pooled_on_later_kernels() {
    run_isolated(|| {
        assume_kernel_version("6.16.2");
        let (_service, vm) = LocalVm::start(64)?;
        vm.client.declare_nested_virtualization()?;
        vm.evict_all()?;
        vm.verify_all()
    });
}

/// Attaches one huge page that has a page of zeros. The service is paused, so probed pages stay staged.
fn start_probed_vm() -> Result<(ServiceProcess, LocalVm, Range<usize>)> {
    let (mut service, vm) = LocalVm::start_with_guest(|| create_huge_guest(1))?;
    write_memory(vm.get_region().end - PAGE_SIZE, &[0; PAGE_SIZE]);
    service.pause()?;
    let staging = list_userfaultfd_mappings()?.into_iter().find(|range| *range != vm.get_region()).unwrap();
    Ok((service, vm, staging))
}

/// Waits for the first probe, and returns how many of the staged pages belong to a huge page.
fn count_huge_pages_of_probe(vm: &LocalVm, staging: Range<usize>) -> Result<usize> {
    vm.client.set_idle_threshold(Some(Duration::from_secs(4)))?;
    wait_until(TIMEOUT, "a probe", || Ok(count_populated_pages(staging.clone())? == SUBPAGE_COUNT))?;
    count_pages_of_huge_folios(staging)
}

#[test]
fn before_7_2_a_probe_splits_a_huge_page_and_a_touch_restores_it() {
    run_isolated(|| {
        assume_kernel_version(DEBIAN_13_VERSION);
        let (mut service, vm, staging) = start_probed_vm()?;
        assert_eq!(count_huge_pages_of_probe(&vm, staging)?, 0);
        wait_until(TIMEOUT, "a collapse", || {
            // With cold pages in it, the huge page would last only until the next tick's fine probe.
            vm.verify_pages(0..SUBPAGE_COUNT - 1)?;
            Ok(count_pages_of_huge_folios(vm.get_region())? == SUBPAGE_COUNT)
        })?;
        service.resume()?;
        vm.verify_pages(0..SUBPAGE_COUNT - 1)
    });
}

#[test]
fn before_7_2_one_touch_returns_all_pages_of_a_probed_huge_page() {
    run_isolated(|| {
        assume_kernel_version(DEBIAN_13_VERSION);
        // The next probe can begin before the pages are counted, so each attempt has a new VM.
        let mut attempts = 0..if is_emulated_host() { usize::MAX } else { 3 };
        wait_until(TIMEOUT, "one touch to return the whole chunk", || {
            anyhow::ensure!(attempts.next().is_some(), "pages stayed staged in every attempt");
            let (_service, vm, staging) = start_probed_vm()?;
            assert_eq!(count_huge_pages_of_probe(&vm, staging.clone())?, 0);
            vm.verify_pages(0..1)?;
            Ok(count_populated_pages(staging)? == 0)
        })
    });
}

#[test]
fn before_7_2_a_first_touch_gets_a_huge_page_without_a_move() {
    run_isolated(|| {
        assume_kernel_version(DEBIAN_13_VERSION);
        let (_service, vm) = start_untouched_vm(1)?;
        filter_ioctl(UFFDIO_MOVE, SeccompAction::KillProcess)?;
        vm.rewrite_pages(7..8)?;
        assert_eq!(vm.client.get_statistics().resident_bytes, HUGE_PAGE_SIZE);
        wait_until(TIMEOUT, "the collapse", || {
            Ok(count_pages_of_huge_folios(vm.get_region())? == SUBPAGE_COUNT)
        })?;
        vm.verify_all()
    });
}

#[test]
fn from_6_17_a_first_touch_needs_no_collapse_and_its_chunk_stays_pooled() {
    run_isolated(|| {
        assume_kernel_version("6.18.44");
        let (_service, vm) = start_untouched_vm(3)?;
        filter_advice(libc::MADV_COLLAPSE, SeccompAction::KillProcess)?;
        for chunk_index in [2, 0] {
            vm.rewrite_pages(chunk_index * SUBPAGE_COUNT + 7..chunk_index * SUBPAGE_COUNT + 8)?;
        }
        assert_eq!(vm.client.get_statistics().resident_bytes, 2 * HUGE_PAGE_SIZE);
        assert_eq!(count_pages_of_huge_folios(vm.get_region())?, 2 * SUBPAGE_COUNT);
        vm.evict_pages(0..3 * SUBPAGE_COUNT)?;
        assert_eq!(count_populated_pages(vm.get_region())?, 0);
        vm.verify_all()
    });
}

/// The kernel would split the huge page, and spin if it had an extra reference.
#[test]
fn page_table_in_the_staging_area_does_not_split_a_huge_page_that_moves_whole() {
    run_isolated(|| {
        let (mut service, vm, staging) = start_probed_vm()?;
        // The fault fails, but leaves its page table.
        assert!(advise_memory(staging.clone(), Advice::LinuxPopulateRead).is_err());
        let is_split_first = get_kernel().has_bug(&WHOLE_MOVE_DURING_MIGRATION);
        assert_eq!(count_huge_pages_of_probe(&vm, staging)?, if is_split_first { 0 } else { SUBPAGE_COUNT });
        service.resume()
    });
}

/// Has the split livelock, and moves huge pages whole.
const LIVELOCK_VERSION: &str = "7.2.12";

/// An affected kernel would split the huge page in the move, and spin until the pipe is closed.
#[test]
fn referenced_huge_page_returns_to_a_range_with_a_page_table() {
    run_isolated(|| {
        assume_kernel_version(LIVELOCK_VERSION);
        let (mut service, vm, staging) = start_probed_vm()?;
        let content = read_memory(vm.get_region());
        let _pipe = reference_huge_page(vm.get_region().start)?;
        assert_eq!(count_huge_pages_of_probe(&vm, staging)?, SUBPAGE_COUNT);
        // The fault then allocates a page table, as when the host has no free huge page.
        rustix::thread::disable_transparent_huge_pages(true)?;
        assert!(read_memory(vm.get_region()) == content);
        service.resume()
    });
}

/// On an affected kernel, that move spins until the client interrupts it.
#[test]
fn known_issue_a_move_reaches_a_pinned_huge_page_that_is_mapped_as_base_pages() -> Result<()> {
    let outcome = observe_isolated(|| {
        assume_kernel_version(LIVELOCK_VERSION);
        let (_service, vm) = LocalVm::start_with_guest(|| create_huge_guest(1))?;
        let ring = io_uring::IoUring::new(1)?;
        register_buffer(&ring, vm.guest.get_addresses(0..1))?;
        vm.guest.discard_pages(128..SUBPAGE_COUNT)?;
        assert_eq!(count_pages_of_huge_folios(vm.get_region())?, 128);
        filter_ioctl(UFFDIO_MOVE, SeccompAction::KillProcess)?;
        vm.evict_pages(64..128).map(drop)
    });
    coldpool_testbed::expect_failure(&format!("signal: {} ", libc::SIGSYS), outcome.check_success())
}

#[test]
fn on_7_0_no_discard_of_the_client_covers_a_page_table() {
    run_isolated(|| {
        assume_kernel_version("7.0.3");
        let service = start_service()?;
        let guest = create_filled_guest(&create_vm_spec(1, 4 * SUBPAGE_COUNT))?;
        filter_long_discards(HUGE_PAGE_SIZE, SeccompAction::KillProcess)?;
        let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
        vm.evict_all()?;
        vm.verify_all()?;
        vm.client.discard_region(vm.get_region())?;
        assert_eq!(count_populated_pages(vm.get_region())?, 0);
        Ok(())
    });
}
