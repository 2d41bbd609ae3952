//! Reading untouched memory, as a save and both ends of a migration do.

use coldpool_protocol::{ClientMessage, ServiceMessage};
use coldpool_testbed::{Guest, VmSpec, wait_until};

use crate::support::*;

const PAGE_COUNT: usize = 128 * MIB / PAGE_SIZE;

fn create_untouched_guest() -> Result<Guest> {
    Ok(Guest::new(&VmSpec { uses_huge_pages: false, ..create_vm_spec(1, PAGE_COUNT) })?)
}

/// Waits until the kernel maps exactly the resident pages, and there are `page_count` of them.
fn wait_for_resident_pages(vm: &LocalVm, page_count: usize) -> Result<()> {
    wait_until(TIMEOUT, "the statistics to match the kernel", || {
        Ok(count_populated_pages(vm.get_region())? == page_count
            && vm.client.get_statistics().resident_bytes == page_count * PAGE_SIZE)
    })
}

#[test]
fn zero_pages_are_bounded_and_neither_resident_nor_saved() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(create_untouched_guest)?;
        vm.verify_all()?;
        assert!(count_populated_pages(vm.get_region())? <= 33 * MIB / PAGE_SIZE);
        assert_eq!(vm.client.get_statistics().resident_bytes, 0);
        assert_eq!(vm.evict_pages(vm.get_all_pages())?, 0);
        wait_for_resident_pages(&vm, 0)?;
        assert_eq!(vm.client.get_statistics().evicted_bytes, 0);
        Ok(())
    });
}

#[test]
fn zero_pages_from_before_the_registration_are_not_resident() {
    run_isolated(|| {
        let (service, guest) = (start_service()?, create_untouched_guest()?);
        (0..PAGE_COUNT).try_for_each(|page_index| guest.verify_page(page_index).map(drop))?;
        let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
        assert_eq!(vm.client.get_statistics().resident_bytes, 0);
        wait_for_resident_pages(&vm, 0)
    });
}

#[test]
fn zero_pages_that_are_written_keep_their_bytes_and_become_resident() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(create_untouched_guest)?;
        // The writes trail the reads by about the limit, so they race the unmapping.
        let distance = 28 * MIB / PAGE_SIZE;
        for index in 0..PAGE_COUNT {
            vm.verify_pages(index..index + 1)?;
            if let Some(written_index) = index.checked_sub(distance).filter(|index| index % 4 == 0) {
                vm.rewrite_pages(written_index..written_index + 1)?;
            }
        }
        vm.verify_all()?;
        wait_for_resident_pages(&vm, (PAGE_COUNT - distance) / 4)
    });
}

#[test]
fn evicted_zeros_count_as_saved_again_after_a_read() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        write_memory(vm.get_region().start, &[0; 64 * PAGE_SIZE]);
        vm.evict_all()?;
        assert_eq!(read_memory(vm.get_region()), [0; 64 * PAGE_SIZE]);
        wait_for_resident_pages(&vm, 0)?;
        assert_eq!(vm.client.get_statistics().evicted_bytes, 64 * PAGE_SIZE);
        Ok(())
    });
}

#[test]
fn reading_untouched_memory_neither_spills_nor_asks_for_allowance() {
    const WRITTEN_COUNT: usize = 256;
    run_isolated(|| {
        let spill_file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR"))?;
        let (service, vm) =
            MockService::start_with_guest(create_untouched_guest()?, Some(spill_file), |service| {
                service.receive_admission_request()?;
                service.peer.send_message(&ServiceMessage::Grant { bytes: 16 * MIB })?;
                service.peer.send_message(&ServiceMessage::Admitted)
            })?;
        (0..WRITTEN_COUNT).try_for_each(|index| vm.rewrite_pages(2 * index..2 * index + 1))?;
        vm.verify_all()?;
        wait_for_resident_pages(&vm, WRITTEN_COUNT)?;
        assert_eq!(vm.client.get_statistics().spilled_bytes, 0);
        vm.client.discard_region(vm.get_region())?;
        let mut has_seen_region = false;
        service.peer.receive_until(|message, _| {
            let ClientMessage::Report(report) = message else { return None };
            assert!(!report.needs.is_under_pressure, "{report:?}");
            has_seen_region |= report.statistics.region_bytes > 0;
            (has_seen_region && report.statistics.region_bytes == 0).then_some(())
        })
    });
}
