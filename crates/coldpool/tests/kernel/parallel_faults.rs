//! Faults of one VM that are in progress at the same time.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use coldpool_testbed::wait_until;

use crate::support::*;

const PAGE_COUNT: usize = 8192;

/// Returns a VM with memory for all of its pages, those that it has spilled, and a gate on its spill file.
fn start_vm_with_hanging_disk() -> Result<(MockService, LocalVm, Vec<usize>, ReadGate)> {
    let (mut service, vm, spill_file) = MockService::start_with_spill_file(PAGE_COUNT)?;
    let inode_number = spill_file.metadata()?.ino();
    drop(spill_file);
    service.evict_pages(&vm, 0..64)?;
    service.reclaim_allowance(1024 * MIB, true)?;
    let is_spill_file = |number: &i32| {
        fs::metadata(format!("/proc/self/fd/{number}"))
            .is_ok_and(|metadata| metadata.is_file() && metadata.ino() == inode_number)
    };
    let descriptor =
        list_descriptors(std::process::id())?.into_iter().map(|(number, _)| number).find(is_spill_file);
    let gate = ReadGate::new(descriptor.unwrap())?;
    service.grant_allowance(1024 * MIB)?;
    // The clock takes the chunks in order, so these are on the disk.
    let spilled_pages = (1024..2048).step_by(64).collect();
    Ok((service, vm, spilled_pages, gate))
}

#[test]
fn faults_on_a_hung_disk_overlap_and_block_no_other_fault() {
    run_isolated(|| {
        let (_service, vm, spilled_pages, gate) = start_vm_with_hanging_disk()?;
        thread::scope(|scope| {
            for &index in &spilled_pages[..4] {
                let vm = &vm;
                scope.spawn(move || vm.verify_pages(index..index + 1).unwrap());
            }
            let reads = [(); 4].map(|()| gate.wait_for_read().unwrap());
            vm.verify_pages(0..64)?;
            reads.into_iter().try_for_each(|read| gate.release_read(read))
        })?;
        vm.client.discard_region(vm.get_region())?;
        Ok(())
    });
}

#[test]
fn page_that_is_discarded_during_its_read_returns_as_zeros() {
    run_isolated(|| {
        let (_service, vm, spilled_pages, gate) = start_vm_with_hanging_disk()?;
        let page = vm.guest.get_addresses(spilled_pages[0]..spilled_pages[0] + 1);
        thread::scope(|scope| {
            let reader = scope.spawn(|| read_memory(page.clone()));
            let read = gate.wait_for_read()?;
            advise_memory(page.clone(), rustix::mm::Advice::LinuxDontNeed)?;
            gate.release_read(read)?;
            assert_eq!(reader.join().unwrap(), [0; PAGE_SIZE]);
            Ok(vm.client.discard_region(vm.get_region())?)
        })
    });
}

fn count_fault_workers() -> Result<usize> {
    let tasks = procfs::process::Process::myself()?.tasks()?;
    Ok(tasks
        .filter(|task| {
            task.as_ref().is_ok_and(|task| task.stat().is_ok_and(|status| status.comm == "coldpool-fault"))
        })
        .count())
}

#[test]
fn workers_follow_the_number_of_faults_outstanding() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(PAGE_COUNT)?;
        let next_index = AtomicUsize::new(0);
        let read_page = || {
            let index = next_index.fetch_add(1021, Ordering::Relaxed) % PAGE_COUNT;
            Ok(vm.guest.verify_page(index).map(drop)?)
        };
        let expected_count = thread::available_parallelism()?.get().min(2);
        run_with_background_loops(&[&read_page, &read_page, &read_page, &read_page], || {
            wait_until(TIMEOUT, "a second worker", || {
                vm.evict_pages(vm.get_all_pages())?;
                Ok(count_fault_workers()? >= expected_count)
            })
        })?;
        wait_until(TIMEOUT, "idle workers to exit", || Ok(count_fault_workers()? == 1))?;
        vm.verify_all()
    });
}
