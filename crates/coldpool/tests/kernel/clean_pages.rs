//! Pages that come back and are only read keep their stored copy.

use std::os::fd::AsRawFd;
use std::time::Duration;

use coldpool_testbed::{VmSpec, wait_until};

use crate::support::*;

/// Reads `page_count` pages in an order that starts no readahead.
pub fn read_scattered_pages(vm: &LocalVm, page_count: usize) -> Result<()> {
    (0..page_count)
        .map(|index| index * 1021 % page_count)
        .try_for_each(|index| vm.verify_pages(index..index + 1))
}

/// Without a service, a call for pages that need one ends at its timeout.
fn evict_without_service(vm: &LocalVm, expected_count: usize) -> Result<()> {
    let mut evicted_count = 0;
    wait_until(TIMEOUT, "the clean pages to leave", || {
        evicted_count += vm.client.evict_range(vm.get_region(), Duration::from_millis(200))?;
        Ok(evicted_count >= expected_count)
    })?;
    assert_eq!(evicted_count, expected_count);
    Ok(())
}

#[test]
fn pages_that_were_only_read_leave_again_without_the_service() {
    for_each_page_size(|spec: VmSpec| {
        let (service, vm) = LocalVm::start_with_guest(|| create_filled_guest(&spec))?;
        vm.evict_all()?;
        drop(service);
        for _ in 0..2 {
            read_scattered_pages(&vm, vm.guest.get_page_count())?;
            vm.evict_all()?;
        }
        vm.verify_all()
    });
}

#[test]
fn page_that_was_written_after_its_read_keeps_its_new_bytes() {
    run_isolated(|| {
        let vm = LocalVm::start_evicted(256)?;
        let mut expected = read_memory(vm.get_region());
        for page_index in (0..256).step_by(4) {
            // One word at each end and in between, and a write that changes nothing.
            let offset = page_index * PAGE_SIZE + page_index / 4 * 73 % 512 * 8;
            expected[offset] ^= 1;
            write_memory(vm.get_region().start + offset, &expected[offset..][..8]);
            write_memory(vm.get_region().start + offset + PAGE_SIZE, &expected[offset + PAGE_SIZE..][..8]);
        }
        evict_without_service(&vm, 192)?;
        assert!(read_memory(vm.get_region()) == expected);
        Ok(())
    });
}

#[test]
fn damaged_copy_is_dropped_and_the_vm_lives_on() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(256)?;
        vm.evict_all()?;
        vm.verify_all()?;
        let zeros = std::fs::File::open("/dev/zero")?;
        for (number, _) in list_segments(std::process::id())? {
            // SAFETY: replacing the client's descriptor is the fault under test, and its number stays open.
            assert_eq!(unsafe { libc::dup2(zeros.as_raw_fd(), number) }, number);
        }
        vm.evict_pages(vm.get_all_pages())?;
        vm.verify_all()?;
        assert_eq!(vm.client.get_statistics().poisoned_page_count, 0);
        Ok(())
    });
}

#[test]
fn copies_of_pages_that_stay_hot_are_dropped() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(256)?;
        vm.evict_all()?;
        vm.verify_all()?;
        assert!(!list_segments(std::process::id())?.is_empty());
        wait_until(TIMEOUT, "the segment's release", || Ok(list_segments(std::process::id())?.is_empty()))?;
        vm.verify_all()
    });
}

#[test]
fn compaction_copies_no_page_that_is_in_ram() {
    run_isolated(|| {
        let (mut service, vm) = LocalVm::start(256)?;
        vm.client.set_idle_threshold(Some(100 * TIMEOUT))?;
        vm.evict_all()?;
        vm.verify_all()?;
        service.compact(TIMEOUT)?;
        service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes == 0)?;
        vm.verify_all()
    });
}

#[test]
fn vm_at_its_allowance_drops_clean_pages_before_it_spills() {
    const PAGE_COUNT: usize = 8192;
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(PAGE_COUNT)?;
        for start in (0..PAGE_COUNT).step_by(256) {
            service.evict_pages(&vm, start..start + 256)?;
        }
        service.reclaim_allowance(1024 * MIB, true)?;
        drop(service);
        read_scattered_pages(&vm, PAGE_COUNT)?;
        vm.verify_all()?;
        let statistics = vm.client.get_statistics();
        assert!(statistics.spilled_bytes == 0 && statistics.resident_bytes < 8 * MIB, "{statistics:?}");
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

/// Reads the guest in order, and returns the most bytes that it had in RAM.
fn measure_pass(vm: &LocalVm) -> Result<usize> {
    let mut peak_bytes = 0;
    for start in vm.get_all_pages().step_by(64) {
        vm.verify_pages(start..start + 64)?;
        peak_bytes = peak_bytes.max(vm.client.get_statistics().resident_bytes);
    }
    Ok(peak_bytes)
}

#[test]
fn read_only_pass_brings_back_at_most_a_tenth_and_needs_no_service() {
    const PAGE_COUNT: usize = 256 * MIB / PAGE_SIZE;
    run_isolated(|| {
        let (service, vm) = LocalVm::start(PAGE_COUNT)?;
        std::thread::scope(|scope| {
            scope.spawn(|| vm.client.evict_range(vm.get_region(), 8 * TIMEOUT).unwrap());
            (0..8).rev().try_for_each(|eighth_count| {
                report_progress();
                wait_until(TIMEOUT, "the eviction of another eighth", || {
                    Ok(vm.client.get_statistics().resident_bytes <= eighth_count * PAGE_COUNT * PAGE_SIZE / 8)
                })
            })
        })?;
        assert_eq!(count_populated_pages(vm.get_region())?, 0);
        drop(service);
        // Hot runs interrupt the cold ones.
        let hot_pages = (0..PAGE_COUNT).step_by(1500).flat_map(|start| start..start + 3);
        let hot_bytes = hot_pages.clone().count() * PAGE_SIZE;
        hot_pages.into_iter().try_for_each(|index| vm.rewrite_pages(index..index + 1))?;
        for _ in 0..2 {
            let peak_bytes = measure_pass(&vm)? - hot_bytes;
            assert!(peak_bytes <= PAGE_COUNT * PAGE_SIZE / 10, "{peak_bytes} bytes came back");
            report_progress();
        }
        Ok(())
    });
}

/// QEMU reads a page to test it for zeros, and again when it flushes its output.
#[test]
fn page_that_a_pass_reads_again_during_its_comparison_keeps_its_copy() {
    run_isolated(|| {
        let vm = LocalVm::start_evicted(128 * MIB / PAGE_SIZE)?;
        // A pass counts as running for one threshold.
        vm.client.set_idle_threshold(Some(100 * TIMEOUT))?;
        wait_until(TIMEOUT, "a pass that evicts", || Ok(measure_pass(&vm)? < 96 * MIB))?;
        let expected_count = vm.client.get_statistics().probe_fault_count + 4;
        let evict_pages =
            || Ok(vm.client.evict_range(vm.get_region(), Duration::from_millis(200)).map(drop)?);
        run_with_background_loops(&[&evict_pages, &|| read_scattered_pages(&vm, 512)], || {
            wait_until(TIMEOUT, "reads of staged pages", || {
                Ok(vm.client.get_statistics().probe_fault_count >= expected_count)
            })
        })?;
        vm.evict_all()?;
        vm.verify_all()
    });
}

#[test]
fn memory_that_is_read_in_order_again_and_again_stays() {
    const PAGE_COUNT: usize = 48 * MIB / PAGE_SIZE;
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(PAGE_COUNT)?;
        vm.evict_all()?;
        wait_until(TIMEOUT, "a pass that evicts nothing", || Ok(measure_pass(&vm)? == PAGE_COUNT * PAGE_SIZE))
    });
}
