//! The order in which a VM at its allowance finds memory: compression first, and the disk for the coldest pages.

mod eviction_results;
mod known_issues;
mod memory_waits;
mod read_only_pages;
mod resident_floor;

use std::thread;

use coldpool_protocol::{ClientMessage, EvictionMode, ServiceMessage};
use coldpool_testbed::{ServiceProcess, ServiceSpec, wait_until};

use crate::support::*;

const PAGE_COUNT: usize = 16384;
const VM_BYTES: usize = PAGE_COUNT * PAGE_SIZE;

/// Asks for all unused allowance, so that the next reclaim takes memory that is in use.
fn reclaim_unused_allowance(service: &mut MockService) -> Result<()> {
    service.reclaim_allowance(1024 * MIB, false).map(drop)
}

#[test]
fn reclaim_by_compression_frees_memory_and_never_spills() {
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(PAGE_COUNT)?;
        reclaim_unused_allowance(&mut service)?;
        service.peer.send_message(&ServiceMessage::ReclaimByCompression { bytes: 8 * MIB })?;
        // The answer can arrive between a credit and its request.
        let mut returned_bytes = 0;
        let report = loop {
            match service.peer.receive_until(|message, descriptors| Some((message, descriptors)))? {
                (ClientMessage::Report(report), _) if report.answers_reclaim => break report,
                (ClientMessage::Report(report), _) => returned_bytes += report.returned_bytes,
                (message, descriptors) => drop(service.serve_message(message, descriptors)?),
            };
        };
        assert_eq!((returned_bytes + report.returned_bytes, report.statistics.spilled_bytes), (8 * MIB, 0));

        service.peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::Off))?;
        reclaim_unused_allowance(&mut service)?;
        service.peer.send_message(&ServiceMessage::ReclaimByCompression { bytes: 8 * MIB })?;
        assert_eq!(service.receive_reclaim_answer()?.statistics.spilled_bytes, 0);
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn hot_pages_stay_in_ram_while_cold_ones_are_spilled() {
    const HOT_STRIDE: usize = 16;
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(PAGE_COUNT)?;
        service.peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::Off))?;
        reclaim_unused_allowance(&mut service)?;
        let touch_hot_pages =
            || (0..PAGE_COUNT).step_by(HOT_STRIDE).try_for_each(|index| vm.verify_pages(index..index + 1));
        let mut reclaim_in_steps = |step_count| {
            (0..step_count)
                .try_for_each(|_| service.reclaim_allowance(MIB, true).and_then(|_| touch_hot_pages()))
        };
        // The first victims were staged just before they were needed.
        reclaim_in_steps(4)?;
        let initial = vm.client.get_statistics();
        reclaim_in_steps(32)?;
        let statistics = vm.client.get_statistics();
        assert!(statistics.spilled_bytes - initial.spilled_bytes >= 31 * MIB, "{statistics:?}");
        assert_eq!(statistics.refault_count, initial.refault_count);
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn spilled_pages_return_to_the_pool_when_memory_is_available() {
    run_isolated(|| {
        let spill_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let spec = ServiceSpec {
            spill_directory: Some(spill_directory.path().into()),
            ..ServiceSpec::new(VM_BYTES * 3 / 2, &[""; 0])
        };
        let mut service = ServiceProcess::start(&create_launcher(), spec)?;
        let attach_vm = |seed| {
            let guest = coldpool_testbed::Guest::new(&create_vm_spec(seed, PAGE_COUNT))?;
            LocalVm::attach(create_options(&service.get_socket_path("default")), guest)
        };
        let mut vms = [attach_vm(1)?, attach_vm(2)?];
        service.kill();
        thread::scope(|scope| {
            vms.iter().for_each(|vm| drop(scope.spawn(|| vm.rewrite_pages(vm.get_all_pages()).unwrap())))
        });
        // The service may have been killed before it divided the budget evenly.
        vms.sort_by_key(|vm| vm.client.get_statistics().spilled_bytes);
        let [other_vm, vm] = vms;
        let spilled_bytes = vm.client.get_statistics().spilled_bytes;
        assert!(spilled_bytes > VM_BYTES / 8);
        other_vm.client.discard_region(other_vm.get_region())?;
        service.restart()?;
        wait_until(TIMEOUT, "the return of spilled pages", || {
            let statistics = vm.client.get_statistics();
            Ok(statistics.spilled_bytes == 0 && statistics.evicted_bytes >= spilled_bytes)
        })?;
        vm.verify_all()
    });
}

#[test]
fn explicit_eviction_takes_the_pages_that_return_from_the_disk() {
    run_isolated(|| {
        for is_return_early in [true, false] {
            let (mut service, vm, _) = MockService::start_with_spill_file(PAGE_COUNT / 4)?;
            service.peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::Off))?;
            reclaim_unused_allowance(&mut service)?;
            assert!(service.reclaim_allowance(MIB, true)?.statistics.spilled_bytes > 0);
            service.peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::On))?;
            let evicted_count = evict_with(&vm, vm.get_all_pages(), || {
                // The first request passes the spilled pages, which have no memory to return to.
                let mut pages = service.receive_request()?;
                service.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB })?;
                wait_until(TIMEOUT, "the return of spilled pages", || {
                    Ok(!is_return_early || vm.client.get_statistics().spilled_bytes == 0)
                })?;
                let mut remaining_count = PAGE_COUNT / 4;
                loop {
                    service.publish_pages(&pages)?;
                    remaining_count -= pages.len();
                    if remaining_count == 0 {
                        return Ok(());
                    }
                    pages = service.receive_request()?;
                }
            })?;
            assert_eq!((evicted_count, vm.client.get_statistics().resident_bytes), (PAGE_COUNT / 4, 0));
            vm.verify_all()?;
        }
        Ok(())
    });
}
