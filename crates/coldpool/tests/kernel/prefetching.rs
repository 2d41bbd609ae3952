//! A fault restores the run that it begins, and a repeated wake-up its working set.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use coldpool_testbed::wait_until;

use crate::support::*;

const PAGE_COUNT: usize = 32768;
/// A wake-up touches a part of the VM.
const HEAP_PAGE_COUNT: usize = PAGE_COUNT / 4;
/// Slower refaults are no wake-up. Only an emulated host is excused for that.
const MAX_FAULT_INTERVAL: Duration = Duration::from_micros(900);

/// The even pages of the heap, in an order that starts no readahead.
fn iterate_scattered_pages() -> impl Iterator<Item = usize> {
    (0..HEAP_PAGE_COUNT / 2).map(|index| 2 * index * 1021 % HEAP_PAGE_COUNT)
}

/// Calls `access_page` on the even pages of an evicted VM, and then on a quarter of them, until others come back too.
/// Whether they arrive before the guest needs them depends on idle cores, so `coldpool-sim wake-up` measures that.
fn repeat_until_prefetched(vm: &LocalVm, access_page: impl Fn(usize) -> Result<()>) -> Result<()> {
    let mut is_expected = !is_emulated_host();
    wait_until(TIMEOUT, "untouched pages to come back", || {
        for page_count in [HEAP_PAGE_COUNT / 2, HEAP_PAGE_COUNT / 2, HEAP_PAGE_COUNT / 8] {
            vm.evict_all()?;
            let (start_time, first_count) = (Instant::now(), vm.client.get_statistics().refault_count);
            iterate_scattered_pages().take(page_count).try_for_each(&access_page)?;
            let refault_count = u32::try_from(vm.client.get_statistics().refault_count - first_count)?;
            is_expected |= start_time.elapsed() < refault_count * MAX_FAULT_INTERVAL;
        }
        let untouched_count = count_populated_pages(vm.get_region())? - HEAP_PAGE_COUNT / 8;
        Ok(!is_expected || untouched_count >= HEAP_PAGE_COUNT / 16)
    })
}

#[test]
fn runs_take_about_one_fault_each_and_restore_few_other_pages() {
    const RUN_COUNT: usize = 200;
    run_isolated(|| {
        let vm = LocalVm::start_evicted(PAGE_COUNT)?;
        let mut starts = (0..RUN_COUNT).map(|index| index * 77 % RUN_COUNT * 160 + 3);
        starts.try_for_each(|start| vm.verify_pages(start..start + 16))?;
        let refault_count = usize::try_from(vm.client.get_statistics().refault_count)?;
        assert!(refault_count <= 2 * RUN_COUNT, "{refault_count} faults");
        assert!(count_populated_pages(vm.get_region())? <= RUN_COUNT * 18);
        vm.verify_all()
    });
}

#[test]
fn prefetched_pages_leave_again_without_the_service() {
    run_isolated(|| {
        let (service, vm) = LocalVm::start(PAGE_COUNT)?;
        vm.evict_all()?;
        drop(service);
        repeat_until_prefetched(&vm, |index| vm.verify_pages(index..index + 1))?;
        vm.evict_all()?;
        vm.verify_all()
    });
}

#[test]
fn prefetching_overwrites_no_page_that_the_guest_has_written() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(PAGE_COUNT)?;
        repeat_until_prefetched(&vm, |index| vm.rewrite_pages(index..index + 1))?;
        vm.verify_all()
    });
}

#[test]
fn no_speculated_page_arrives_after_an_explicit_eviction() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(PAGE_COUNT)?;
        vm.evict_all()?;
        for _ in 0..10 {
            iterate_scattered_pages().take(600).try_for_each(|index| vm.verify_pages(index..index + 1))?;
            vm.verify_pages(PAGE_COUNT / 2..PAGE_COUNT / 2 + 2048)?;
            vm.evict_all()?;
        }
        vm.verify_all()
    });
}

/// The writes land on pages that are being restored, that have copies, and that are staged for their comparison.
#[test]
fn page_that_is_written_during_a_pass_is_never_lost() {
    const PASS_PAGE_COUNT: usize = 2 * PAGE_COUNT;
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(PASS_PAGE_COUNT)?;
        vm.evict_all()?;
        let (position, write_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let write_near_reader = || {
            std::thread::sleep(Duration::from_micros(20));
            if write_count.load(Ordering::Relaxed) > position.load(Ordering::Relaxed) / 32 {
                return Ok(());
            }
            let distance = write_count.fetch_add(1, Ordering::Relaxed) * 37 % 1024;
            let index =
                (position.load(Ordering::Relaxed) + 256).saturating_sub(distance).min(PASS_PAGE_COUNT - 1);
            vm.rewrite_pages(index..index + 1)
        };
        run_with_background_loops(&[&write_near_reader], || {
            vm.get_all_pages().step_by(16).try_for_each(|start| {
                position.store(start, Ordering::Relaxed);
                vm.verify_pages(start..start + 16)
            })
        })?;
        let (resident_count, write_count) =
            (count_populated_pages(vm.get_region())?, write_count.into_inner());
        assert!(
            write_count > 0 && resident_count < write_count + PASS_PAGE_COUNT / 2,
            "{resident_count} pages after {write_count} writes"
        );
        vm.verify_all()
    });
}
