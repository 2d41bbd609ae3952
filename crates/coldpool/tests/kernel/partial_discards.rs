//! A discard of part of a huge page frees memory only once that page is split.

use std::thread;
use std::time::Duration;

use coldpool_testbed::wait_until;
use io_uring::IoUring;

use crate::huge_pages::{SUBPAGE_COUNT, count_pages_of_huge_folios, create_huge_guest};
use crate::pinned_pages::register_buffer;
use crate::support::*;

fn wait_for_split(vm: &LocalVm, resident_count: usize) -> Result<()> {
    wait_until(TIMEOUT, "a split of the huge page", || {
        Ok(count_pages_of_huge_folios(vm.get_region())? == 0
            && vm.client.get_statistics().resident_bytes == resident_count * PAGE_SIZE)
    })?;
    vm.verify_all()
}

#[test]
fn discarded_part_of_a_pinned_huge_page_stays_charged_until_its_split() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_huge_guest(1))?;
        let ring = IoUring::new(1)?;
        register_buffer(&ring, vm.guest.get_addresses(0..1))?;
        vm.guest.discard_pages(128..SUBPAGE_COUNT)?;
        // Long enough for several scans. An eviction meets the absent pages too.
        thread::sleep(Duration::from_secs(1));
        assert_eq!(vm.evict_pages(64..SUBPAGE_COUNT)?, 0);
        assert_eq!(vm.client.get_statistics().resident_bytes, SUBPAGE_COUNT * PAGE_SIZE);
        ring.submitter().unregister_buffers()?;
        wait_for_split(&vm, 128)
    });
}

#[test]
fn huge_page_is_split_although_its_discarded_part_is_written_again_at_once() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_huge_guest(1))?;
        vm.guest.discard_pages(SUBPAGE_COUNT - 2..SUBPAGE_COUNT)?;
        vm.rewrite_pages(SUBPAGE_COUNT - 2..SUBPAGE_COUNT)?;
        wait_for_split(&vm, SUBPAGE_COUNT)
    });
}
