//! A split or a registration leaves no memory behind that the client does not count.

use std::time::Duration;

use coldpool_linux::mapping::Mapping;
use coldpool_protocol::{ClientMessage, ServiceMessage};
use coldpool_testbed::{Guest, wait_until};

use crate::support::*;

fn read_status_size(key: &str) -> Result<usize> {
    read_proc_size("/proc/self/status", key)
}

#[test]
fn split_during_an_eviction_leaves_no_page_in_the_staging_area() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(512)?;
        let region = vm.get_region();
        write_memory(region.start, &vec![0x55; region.len()]);
        vm.client.set_idle_threshold(Some(Duration::from_millis(100)))?;
        let page_count = service.peer.receive_until(|message, _| match message {
            ClientMessage::RequestCredit { page_count } => Some(page_count),
            _ => None,
        })?;
        vm.client.split_region(region.end - 31 * PAGE_SIZE)?;
        wait_until(TIMEOUT, "probes of both parts", || Ok(count_populated_pages(region.clone())? == 0))?;
        service
            .peer
            .send_message(&ServiceMessage::Credit { page_count, needs_segment_reservation: false })?;
        wait_until(TIMEOUT, "the eviction", || Ok(vm.client.get_statistics().filled_bytes == region.len()))?;
        for mapping in list_userfaultfd_mappings()? {
            assert_eq!(count_populated_pages(mapping)?, 0);
        }
        Ok(())
    });
}

#[test]
fn ascending_splits_keep_no_copies_of_the_chunk_table() {
    run_isolated(|| {
        let (_service, vm) =
            LocalVm::start_with_guest(|| Ok(Guest::new(&create_vm_spec(1, 800 * MIB / PAGE_SIZE))?))?;
        let initial_bytes = read_status_size("RssAnon")?;
        vm.get_region().step_by(4 * MIB).skip(1).try_for_each(|address| vm.client.split_region(address))?;
        let added_bytes = read_status_size("RssAnon")?.saturating_sub(initial_bytes);
        assert!(added_bytes < 8 * MIB, "the splits took {added_bytes} bytes");
        Ok(())
    });
}

#[test]
fn registration_after_mcl_future_does_not_populate_the_staging_area() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(16)?;
        let mapping = Mapping::new(256 * MIB)?;
        rustix::mm::mlockall(rustix::mm::MlockAllFlags::FUTURE)?;
        let initial_bytes = read_status_size("VmHWM")?;
        vm.register_region(mapping.get_addresses())?;
        let added_bytes = read_status_size("VmHWM")?.saturating_sub(initial_bytes);
        assert!(added_bytes < 32 * MIB, "the registration took {added_bytes} bytes");
        Ok(vm.client.discard_region(mapping.get_addresses())?)
    });
}
