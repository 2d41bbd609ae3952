//! A burst of scattered refaults brings back their neighbours too.

use coldpool_testbed::wait_until;

use crate::support::*;

const PAGE_COUNT: usize = 32768;
/// A wake-up touches a part of the VM.
const HEAP_PAGE_COUNT: usize = PAGE_COUNT / 4;

/// The even pages of the heap, in an order that starts no readahead.
fn iterate_scattered_pages() -> impl Iterator<Item = usize> {
    (0..HEAP_PAGE_COUNT / 2).map(|index| 2 * index * 1021 % HEAP_PAGE_COUNT)
}

/// Calls `access_page` on the even pages of an evicted VM until most of those calls need no refault. On a busy
/// machine, one attempt can be too slow to count as a wake-up.
fn repeat_until_prefetched(vm: &LocalVm, access_page: impl Fn(usize) -> Result<()>) -> Result<()> {
    wait_until(TIMEOUT, "a wake-up with few refaults", || {
        vm.evict_pages(vm.get_all_pages())?;
        let before = vm.client.get_statistics();
        iterate_scattered_pages().try_for_each(&access_page)?;
        let refault_count = vm.client.get_statistics().refault_count - before.refault_count;
        Ok(before.resident_bytes == 0 && refault_count < HEAP_PAGE_COUNT as u64 / 4)
    })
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
