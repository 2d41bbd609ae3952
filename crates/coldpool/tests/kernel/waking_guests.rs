//! A guest that wakes up on a full host keeps its working set, although its records and its pages do not fit together.

use crate::spilled_records::{measure_segment_bytes, set_quota, start_evicted_vm};
use crate::support::*;

const QUOTA_MIB: usize = 46;
/// Every other page of the first 60 MiB, so that each segment loses half of its pages.
const HOT_PAGE_COUNT: usize = 30 * MIB / PAGE_SIZE;

/// Accesses the hot pages in a scattered order, and returns the number of faults.
fn access_hot_pages(vm: &LocalVm, is_write: bool) -> Result<usize> {
    let count_faults = || {
        let statistics = vm.client.get_statistics();
        usize::try_from(statistics.refault_count + statistics.probe_fault_count)
    };
    let initial_count = count_faults()?;
    for index in (0..HOT_PAGE_COUNT).map(|step| step * 1021 % HOT_PAGE_COUNT * 2) {
        if is_write { vm.rewrite_pages(index..index + 1) } else { vm.verify_pages(index..index + 1) }?;
    }
    Ok(count_faults()? - initial_count)
}

#[test]
fn pages_that_have_just_returned_stay_with_and_without_the_service() {
    run_isolated(|| {
        // A disk that takes a second for one segment is passed over, and other tests' writes could cause that.
        let disk = LoopDisk::create_in("/dev/shm".as_ref(), "ext4", 256 << 20)?;
        for (is_write, has_service) in [(true, true), (false, true), (true, false), (false, false)] {
            let (mut host, vm) = start_evicted_vm(Some(disk.root.get_spill_directory()))?;
            set_quota(&mut host, QUOTA_MIB)?;
            let segment_bytes = measure_segment_bytes()?;
            assert!(segment_bytes + HOT_PAGE_COUNT * PAGE_SIZE > QUOTA_MIB * MIB, "{segment_bytes}");
            if !has_service {
                host.service.kill();
            }
            access_hot_pages(&vm, is_write)?;
            let fault_count = access_hot_pages(&vm, is_write)?;
            let case = (is_write, has_service, vm.client.get_statistics());
            assert!(fault_count < HOT_PAGE_COUNT / 8, "{fault_count} faults: {case:?}");
            access_hot_pages(&vm, false)?;
            vm.client.discard_region(vm.get_region())?;
            report_progress();
        }
        Ok(())
    });
}
