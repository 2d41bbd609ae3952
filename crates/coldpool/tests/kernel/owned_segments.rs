//! An isolated VM pays for its segments with its own allowance, and frees them without the service.

use std::thread;

use coldpool_protocol::footprint::get_segment_limit;
use coldpool_protocol::{ClientMessage, ServiceMessage};
use coldpool_testbed::{PageClass, ServiceProcess, ServiceSpec, measure_memory, measure_peak};

use crate::support::*;

const PAGE_COUNT: usize = 32768;
const VM_BYTES: usize = PAGE_COUNT * PAGE_SIZE;

/// Returns a filled VM whose allowance is its full size, and the bytes of that.
fn start_isolated_vm() -> Result<(MockService, LocalVm, usize)> {
    let (mut service, registration) = MockService::start_isolated(PAGE_COUNT)?;
    let needs = service.receive_admission_request()?;
    service.peer.send_message(&ServiceMessage::Grant { bytes: needs.demand_bytes })?;
    service.peer.send_message(&ServiceMessage::Admitted)?;
    Ok((service, registration.join().unwrap()?, needs.demand_bytes))
}

fn evict_all_with(service: &mut MockService, vm: &LocalVm) -> Result<()> {
    let evicted_count = evict_with(vm, vm.get_all_pages(), || service.serve_pages(PAGE_COUNT))?;
    assert_eq!(evicted_count, PAGE_COUNT);
    Ok(())
}

/// Every segment keeps live pages until the end, so only restoring them ahead of need frees it.
fn rewrite_in_scattered_order(vm: &LocalVm) -> Result<()> {
    (0..PAGE_COUNT)
        .map(|index| index * 1021 % PAGE_COUNT)
        .try_for_each(|index| vm.rewrite_pages(index..index + 1))
}

#[test]
fn waking_vm_stays_within_its_allowance_while_the_service_hangs_in_a_delivery() {
    run_isolated(|| {
        let measure_bytes = || {
            // A walk over the mappings would count a page twice that is staged meanwhile.
            let resident_kib = procfs::process::Process::myself()?.status()?.rssanon.unwrap_or(0);
            let mut usage = measure_memory(&[std::process::id()])?;
            usage.anonymous_bytes = usize::try_from(resident_kib << 10)?;
            Ok(usage.get_total_bytes())
        };
        let (mut service, vm, allowance_bytes) = start_isolated_vm()?;
        evict_all_with(&mut service, &vm)?;
        let segment_bytes = measure_memory(&[std::process::id()])?.memfd_bytes;
        // The heap of the test itself, which has played the service.
        let other_bytes = measure_bytes()? - segment_bytes;
        assert!(VM_BYTES + segment_bytes > allowance_bytes + 8 * MIB, "the segments fit beside all pages");
        service.send_segment(SegmentDraft::new(&[[1; PAGE_SIZE]])?)?;
        let ((), peak_bytes) = measure_peak(measure_bytes, || rewrite_in_scattered_order(&vm))?;
        assert!(
            peak_bytes - other_bytes <= allowance_bytes,
            "{peak_bytes} - {other_bytes} > {allowance_bytes}"
        );
        vm.verify_all()
    });
}

#[test]
fn segments_stay_charged_until_they_are_closed() {
    run_isolated(|| {
        let (mut service, vm, allowance_bytes) = start_isolated_vm()?;
        evict_all_with(&mut service, &vm)?;
        let gate = ReadGate::with_system_call(list_segments(std::process::id())?[0].0, libc::SYS_close)?;
        let gate: &ReadGate = Box::leak(Box::new(gate));
        vm.guest.discard_pages(vm.get_all_pages())?;
        let first_close = gate.wait_for_read()?;
        thread::spawn(|| while gate.wait_for_read().and_then(|close| gate.release_read(close)).is_ok() {});
        thread::scope(|scope| {
            let writer = scope.spawn(|| vm.rewrite_pages(vm.get_all_pages()).unwrap());
            coldpool_testbed::wait_until(TIMEOUT, "the writer to finish or to wait", || {
                Ok(writer.is_finished() || vm.client.is_waiting_for_memory())
            })?;
            let used_bytes = count_populated_pages(vm.get_region())? * PAGE_SIZE
                + measure_memory(&[std::process::id()])?.memfd_bytes;
            assert!(used_bytes <= allowance_bytes, "{used_bytes} > {allowance_bytes}");
            gate.release_read(first_close)
        })?;
        vm.verify_all()
    });
}

#[test]
fn unregistering_needs_no_service_and_no_allowance_for_all_segments() {
    run_isolated(|| {
        let (mut service, vm, _) = start_isolated_vm()?;
        evict_all_with(&mut service, &vm)?;
        drop(service);
        vm.client.unregister_region(vm.get_region())?;
        vm.verify_all()
    });
}

#[test]
fn segment_above_the_limit_is_refused() {
    run_isolated(|| {
        let (mut service, vm, _) = start_isolated_vm()?;
        let bytes = generate_bytes(1, get_segment_limit(VM_BYTES));
        let id = service.publish_pages(bytes.as_chunks().0)?;
        service.peer.receive_until(|message, _| {
            matches!(message, ClientMessage::Release { segments } if segments == [id]).then_some(())
        })?;
        vm.verify_all()
    });
}

#[test]
fn service_without_isolation_gets_no_page_and_no_segment() {
    run_isolated(|| {
        let (mut service, vm, _) = start_isolated_vm()?;
        let id = service.evict_into_segment(&vm, 0..64)?;
        let mut service = service.reconnect()?;
        // The client may have closed the connection already.
        let _ = service.peer.send_message(&ServiceMessage::FetchSegments { segments: vec![id] });
        assert!(service.peer.receive_message()?.is_none());
        assert!(!vm.client.is_connected());
        vm.verify_all()
    });
}

#[test]
fn vms_that_fill_a_budget_without_spill_space_evict_all_pages() {
    run_isolated(|| {
        let spec = ServiceSpec::new(4 * VM_BYTES * 100 / 88, &[""; 0]);
        let mut service = ServiceProcess::start(&create_launcher(), spec)?;
        let attach_vm = |_| LocalVm::connect(&service.get_socket_path("default"), PAGE_COUNT);
        let vms = (0..4).map(attach_vm).collect::<Result<Vec<_>>>()?;
        thread::scope(|scope| vms.iter().for_each(|vm| drop(scope.spawn(|| vm.evict_all().unwrap()))));
        service.kill();
        vms.iter().try_for_each(rewrite_in_scattered_order)
    });
}

#[test]
fn incompressible_pages_are_all_evicted_even_after_smaller_segments() {
    run_isolated(|| {
        let (mut service, vm, _) = start_isolated_vm()?;
        vm.get_all_pages().try_for_each(|index| vm.guest.write_page(index, PageClass::Random).map(drop))?;
        for start in (0..PAGE_COUNT / 2).step_by(256) {
            service.evict_pages(&vm, start..start + 256)?;
        }
        evict_with(&vm, vm.get_all_pages(), || service.serve_pages(PAGE_COUNT / 2))?;
        assert_eq!(vm.client.get_statistics().evicted_bytes, VM_BYTES);
        vm.verify_all()
    });
}
