//! Calls of a VM that has spilled most of its pages.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread;

use coldpool_client::Error;
use coldpool_linux::mapping::Mapping;
use coldpool_protocol::{ClientMessage, RefusalReason, ServiceMessage, VmCommand};
use coldpool_testbed::wait_until;

use crate::support::*;

const PAGE_COUNT: usize = 8192;

/// Returns a VM at its minimum allowance, and its spill file, in which its pages are out of order.
fn start_spilled_vm() -> Result<(MockService, LocalVm, File)> {
    let (mut service, vm, spill_file) = MockService::start_with_spill_file(PAGE_COUNT)?;
    let report = service.reclaim_allowance(1024 * MIB, true)?;
    assert_eq!(report.returned_bytes, 1024 * MIB - report.needs.minimum_bytes);
    (0..PAGE_COUNT).try_for_each(|index| vm.guest.verify_page(index * 1021 % PAGE_COUNT).map(drop))?;
    assert!(vm.client.get_statistics().spilled_bytes > PAGE_COUNT * PAGE_SIZE * 3 / 4);
    Ok((service, vm, spill_file))
}

/// Gives the VM memory for all of its pages. Without a service, they stay on the disk until they are needed.
fn grant_and_disconnect(mut service: MockService, vm: &LocalVm) -> Result<()> {
    service.grant_allowance(1024 * MIB)?;
    drop(service);
    wait_until(TIMEOUT, "the disconnection", || Ok(!vm.client.is_connected()))
}

fn count_read_calls() -> Result<u64> {
    let thread_id = rustix::thread::gettid().as_raw_pid();
    Ok(procfs::process::Process::myself()?.task_from_tid(thread_id)?.io()?.syscr)
}

#[test]
fn unregistering_reads_many_spilled_pages_at_a_time() {
    run_isolated(|| {
        let (service, vm, _) = start_spilled_vm()?;
        grant_and_disconnect(service, &vm)?;
        let count_before = count_read_calls()?;
        vm.client.unregister_region(vm.get_region())?;
        let read_count = count_read_calls()? - count_before;
        assert!(read_count < PAGE_COUNT as u64 / 32, "{read_count} read calls");
        vm.verify_all()
    });
}

#[test]
fn unregistering_fails_at_a_damaged_spilled_page() {
    run_isolated(|| {
        let (service, vm, spill_file) = start_spilled_vm()?;
        spill_file.write_all_at(&[0; 64 * PAGE_SIZE], 1000 * PAGE_SIZE as u64)?;
        grant_and_disconnect(service, &vm)?;
        let result = vm.client.unregister_region(vm.get_region());
        assert!(matches!(result, Err(Error::Unrestorable(_))), "{result:?}");
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn reclaims_and_restores_finish_under_constant_writes_and_lose_none() {
    run_isolated(|| {
        let (mut service, vm, _) = start_spilled_vm()?;
        service.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB })?;
        let rewrite_pages = || {
            (0..PAGE_COUNT)
                .map(|index| index * 509 % PAGE_COUNT)
                .try_for_each(|index| vm.rewrite_pages(index..index + 1))
        };
        let restore_pages = || match vm.client.restore_range(vm.get_region()) {
            Err(Error::OutOfMemory(_)) => Ok(()),
            result => Ok(result?),
        };
        run_with_background_loops(&[&rewrite_pages, &restore_pages], || {
            (0..10).try_for_each(|_| {
                service.reclaim_allowance(2048 * MIB, true)?;
                service.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB })?;
                restore_pages()
            })
        })?;
        vm.verify_all()
    });
}

/// The service admits a region if the allowance that it knows of covers the minimum.
#[test]
fn reclaim_in_progress_leaves_the_allowance_that_an_admission_counts_on() {
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(PAGE_COUNT)?;
        // Its minimum exceeds the size of the first region.
        let mapping = Mapping::new(8192 * MIB)?;
        service.peer.send_message(&ServiceMessage::Reclaim { bytes: 1024 * MIB, may_spill: true })?;
        thread::scope(|scope| {
            let registration = scope.spawn(|| vm.register_region(mapping.get_addresses()));
            let (mut allowance_bytes, mut is_answered, mut expected_bytes) = (1024 * MIB, false, None);
            let expected_bytes = service.peer.receive_until(|message, _| {
                match message {
                    ClientMessage::Admit { needs } => {
                        expected_bytes = Some(needs.minimum_bytes.min(allowance_bytes));
                    }
                    ClientMessage::Report(report) => {
                        allowance_bytes -= report.returned_bytes;
                        is_answered |= report.answers_reclaim;
                    }
                    _ => {}
                }
                expected_bytes.filter(|_| is_answered)
            })?;
            let refusal = RefusalReason::Budget.with_detail("the test admits no second region");
            service.peer.send_message(&ServiceMessage::AdmissionRefused(refusal))?;
            assert!(registration.join().unwrap().is_err());
            assert!(allowance_bytes >= expected_bytes, "{allowance_bytes} < {expected_bytes}");
            vm.verify_all()
        })
    });
}

#[test]
fn reclaim_leaves_memory_for_the_guest_beside_an_unanswered_request() {
    run_isolated(|| {
        // Its request of 6 MiB exceeds the resident floor.
        let (mut service, vm, _spill_file) = MockService::start_with_spill_file(192 * MIB / PAGE_SIZE)?;
        service.peer.send_message(&ServiceMessage::Command(VmCommand::Evict))?;
        assert_eq!(service.receive_request()?.len() * PAGE_SIZE, 6 * MIB);
        service.reclaim_allowance(1024 * MIB, true)?;
        vm.verify_pages(0..4096)?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn unanswered_request_leaves_memory_for_faults() {
    run_isolated(|| {
        for is_reclaim_first in [true, false] {
            let guest = coldpool_testbed::Guest::new(&create_vm_spec(1, 8 * PAGE_COUNT))?;
            let spill_file = Some(tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR"))?);
            let (mut service, vm) =
                MockService::start_with_guest(guest, spill_file, MockService::admit_region)?;
            vm.rewrite_pages(0..1)?;
            if is_reclaim_first {
                service.reclaim_allowance(1024 * MIB, true)?;
            }
            // The request buffer has the size of the credit, although only one page is resident.
            service.peer.send_message(&ServiceMessage::Command(VmCommand::Evict))?;
            service.receive_request()?;
            if !is_reclaim_first {
                service.reclaim_allowance(1024 * MIB, true)?;
            }
            vm.rewrite_pages(1..2048)?;
            vm.verify_pages(0..2048)?;
            vm.client.discard_region(vm.get_region())?;
        }
        Ok(())
    });
}
