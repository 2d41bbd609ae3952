//! Evicting transparent huge pages must return their memory to the kernel.

use std::fs::File;
use std::io::{self, PipeReader};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use coldpool_linux::HUGE_PAGE_SIZE;
use coldpool_linux::kernel::bugs::WHOLE_MOVE_DURING_MIGRATION;
use coldpool_linux::kernel::get_kernel;
use coldpool_protocol::ClientMessage;
use coldpool_sim::{ServiceProcess, VmSpec};
use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

use crate::kernel_bugs::assume_kernel_version;
use crate::support::*;

const HUGE_PAGE_COUNT: usize = 16;
pub const SUBPAGE_COUNT: usize = HUGE_PAGE_SIZE / PAGE_SIZE;

pub fn create_huge_guest(huge_page_count: usize) -> Result<coldpool_sim::Guest> {
    let spec = VmSpec { uses_huge_pages: true, ..create_vm_spec(1, huge_page_count * SUBPAGE_COUNT) };
    let guest = create_filled_guest(&spec)?;
    // A fragmented host may have served the faults with base pages.
    coldpool_linux::mapping::collapse_huge_pages(guest.get_addresses(0..guest.get_page_count()))?;
    Ok(guest)
}

fn start_vm() -> Result<(ServiceProcess, LocalVm)> {
    let service = start_service()?;
    let guest = create_huge_guest(HUGE_PAGE_COUNT)?;
    let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
    assert_eq!(count_pages_of_huge_folios(vm.get_region())?, vm.guest.get_page_count());
    Ok((service, vm))
}

pub fn start_untouched_vm(huge_page_count: usize) -> Result<(ServiceProcess, LocalVm)> {
    let service = start_service()?;
    let spec = VmSpec { uses_huge_pages: true, ..create_vm_spec(1, huge_page_count * SUBPAGE_COUNT) };
    let vm =
        LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), coldpool_sim::Guest::new(&spec)?)?;
    Ok((service, vm))
}

/// Counts the mapped pages whose physical folio is huge. Any one of them keeps the whole folio allocated.
pub fn count_pages_of_huge_folios(addresses: Range<usize>) -> Result<usize> {
    const PRESENT_BIT: u64 = 1 << 63;
    const FRAME_MASK: u64 = (1 << 55) - 1;
    const KPF_THP: u64 = 1 << 22;
    let (pagemap, page_flags) = (File::open("/proc/self/pagemap")?, File::open("/proc/kpageflags")?);
    let read_entry = |file: &File, index: u64| {
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, index * 8).map(|()| u64::from_ne_bytes(bytes))
    };
    let mut page_count = 0;
    for address in addresses.step_by(PAGE_SIZE) {
        let entry = read_entry(&pagemap, (address / PAGE_SIZE) as u64)?;
        page_count += usize::from(
            entry & PRESENT_BIT != 0 && read_entry(&page_flags, entry & FRAME_MASK)? & KPF_THP != 0,
        );
    }
    Ok(page_count)
}

/// Takes a reference that is not a pin, until the pipe is dropped. The huge page at `address` moves, but does not split.
pub fn reference_huge_page(address: usize) -> Result<PipeReader> {
    let (reader, writer) = io::pipe()?;
    // SAFETY: `vmsplice` only reads the slice, which is one byte of guest memory that no thread writes meanwhile.
    unsafe {
        let slice = IoSliceRaw::from_slice(std::slice::from_raw_parts(address as *const u8, 1));
        vmsplice(&writer, &[slice], SpliceFlags::empty())?;
    }
    Ok(reader)
}

/// Grants the next credit, and waits until the client returns it.
fn grant_unspent_credit(service: &mut MockService) -> Result<()> {
    service.grant_credit(false)?;
    service.peer.receive_until(|message, _| matches!(message, ClientMessage::ReturnCredit).then_some(()))
}

fn read_anonymous_bytes() -> Result<usize> {
    read_proc_size("/proc/self/smaps_rollup", "Anonymous")
}

#[test]
fn evicted_huge_pages_leave_the_process() {
    run_isolated(|| {
        let (_service, vm) = start_vm()?;
        let bytes_before = read_anonymous_bytes()?;
        vm.evict_all()?;
        let freed_bytes = bytes_before.saturating_sub(read_anonymous_bytes()?);
        assert!(freed_bytes > vm.get_region().len() - 2 * MIB, "only {freed_bytes} bytes were freed");
        vm.verify_all()
    });
}

#[test]
fn partly_evicted_huge_pages_are_split_at_once() {
    run_isolated(|| {
        let (_service, vm) = start_vm()?;
        for start in (1..HUGE_PAGE_COUNT).map(|index| index * SUBPAGE_COUNT) {
            assert_eq!(vm.evict_pages(start + 1..start + SUBPAGE_COUNT)?, SUBPAGE_COUNT - 1);
        }
        assert_eq!(count_populated_pages(vm.get_region())?, SUBPAGE_COUNT + HUGE_PAGE_COUNT - 1);
        assert_eq!(count_pages_of_huge_folios(vm.get_region())?, SUBPAGE_COUNT);
        vm.verify_all()
    });
}

#[test]
fn huge_page_whose_split_fails_once_is_evicted_by_the_same_call() {
    run_isolated(|| {
        // Part of a huge page is split before its move, and a whole one after.
        for page_count in [8, SUBPAGE_COUNT] {
            let guest = create_huge_guest(4)?;
            let (mut service, vm) = MockService::start_with_guest(guest, None, MockService::admit_region)?;
            let start = vm.get_region().start;
            // Filled pages need no publication, so the client returns each credit.
            let (addresses, content) =
                (start..start + page_count * PAGE_SIZE, vec![1; page_count * PAGE_SIZE]);
            write_memory(start, &content);
            let pipe = reference_huge_page(start)?;
            let evicted_count = evict_with(&vm, 0..page_count, || {
                grant_unspent_credit(&mut service)?;
                assert_eq!(count_populated_pages(addresses.clone())?, page_count);
                drop(pipe);
                while count_populated_pages(addresses.clone())? > 0 {
                    grant_unspent_credit(&mut service)?;
                }
                Ok(())
            })?;
            assert_eq!(evicted_count, page_count);
            assert!(read_memory(addresses) == content);
        }
        Ok(())
    });
}

#[test]
fn huge_page_that_never_splits_stays_while_the_others_are_evicted() {
    run_isolated(|| {
        let (_service, vm) = start_vm()?;
        let _pipe = reference_huge_page(vm.get_region().start)?;
        // Without a deadline, only the retry limit ends the call.
        let evicted_count = vm.client.evict_range(vm.get_region(), std::time::Duration::MAX)?;
        assert_eq!(evicted_count, (HUGE_PAGE_COUNT - 1) * SUBPAGE_COUNT);
        assert_eq!(count_pages_of_huge_folios(vm.get_region())?, SUBPAGE_COUNT);
        vm.verify_all()
    });
}

#[test]
fn collapse_never_fills_evicted_pages_with_zeros() {
    run_isolated(|| {
        let (_service, vm) = start_vm()?;
        assert_eq!(vm.evict_pages(100..103)?, 3);
        // This is what khugepaged does. The kernel may refuse it.
        let _ = coldpool_linux::mapping::collapse_huge_pages(vm.get_region());
        vm.verify_all()
    });
}

#[test]
fn first_touch_of_a_huge_page_region_is_charged_as_the_kernel_maps_it() {
    run_isolated(|| {
        let (_service, vm) = start_untouched_vm(4)?;
        vm.verify_pages(3..4)?;
        vm.rewrite_pages(SUBPAGE_COUNT + 3..SUBPAGE_COUNT + 4)?;
        // The read maps the shared zero page, which is not resident.
        let written_chunk = vm.guest.get_addresses(SUBPAGE_COUNT..2 * SUBPAGE_COUNT);
        let populated_bytes = count_populated_pages(written_chunk)? * PAGE_SIZE;
        assert_eq!(vm.client.get_statistics().resident_bytes, populated_bytes);
        vm.evict_all()?;
        vm.verify_all()
    });
}

#[test]
fn reading_untouched_huge_page_memory_allocates_none() {
    run_isolated(|| {
        let service = start_service()?;
        let spec = VmSpec { uses_huge_pages: true, ..create_vm_spec(1, HUGE_PAGE_COUNT * SUBPAGE_COUNT) };
        let guest = coldpool_sim::Guest::new(&spec)?;
        // Before registration, a read maps the huge zero page.
        (0..2 * SUBPAGE_COUNT).try_for_each(|index| guest.verify_page(index).map(drop))?;
        let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
        let bytes_before = read_anonymous_bytes()?;
        vm.verify_all()?;
        let added_bytes = read_anonymous_bytes()?.saturating_sub(bytes_before);
        assert!(added_bytes < 2 * MIB, "reading allocated {added_bytes} bytes");
        vm.evict_all()?;
        vm.verify_all()
    });
}

#[test]
fn eviction_that_races_sequential_first_touches_loses_no_write() {
    run_isolated(|| {
        for chunk_count in [9, 17, 33, 60] {
            let (_service, vm) = start_untouched_vm(64)?;
            vm.rewrite_pages(0..chunk_count * SUBPAGE_COUNT)?;
            // The last chunk is probably still bypassed.
            let last_pages = (chunk_count - 1) * SUBPAGE_COUNT..chunk_count * SUBPAGE_COUNT;
            assert_eq!(vm.evict_pages(last_pages.clone())?, SUBPAGE_COUNT);
            vm.verify_pages(last_pages)?;
            vm.verify_all()?;
        }
        Ok(())
    });
}

#[test]
fn chunks_that_a_sequential_writer_did_not_reach_are_neither_mapped_nor_charged() {
    run_isolated(|| {
        let (_service, vm) = start_untouched_vm(64)?;
        vm.rewrite_pages(0..20 * SUBPAGE_COUNT)?;
        coldpool_sim::wait_until(TIMEOUT, "a charge for the mapped pages only", || {
            Ok(vm.client.get_statistics().resident_bytes
                == count_populated_pages(vm.get_region())? * PAGE_SIZE)
        })?;
        assert!(count_populated_pages(vm.get_region())? <= 22 * SUBPAGE_COUNT);
        vm.verify_all()
    });
}

#[test]
fn huge_page_that_is_partly_discarded_right_after_its_first_touch_is_split() {
    run_isolated(|| {
        for chunk_count in [9, 17, 33] {
            let (_service, vm) = start_untouched_vm(64)?;
            vm.rewrite_pages(0..chunk_count * SUBPAGE_COUNT)?;
            // The last chunk is probably still bypassed, so the discard raises no event.
            let last_pages = (chunk_count - 1) * SUBPAGE_COUNT..chunk_count * SUBPAGE_COUNT;
            vm.guest.discard_pages(last_pages.start + 1..last_pages.end)?;
            coldpool_sim::wait_until(TIMEOUT, "a split of the huge page", || {
                Ok(count_pages_of_huge_folios(vm.guest.get_addresses(last_pages.clone()))? == 0)
            })?;
            vm.verify_all()?;
        }
        Ok(())
    });
}

#[test]
fn kernel_before_6_17_gets_huge_pages_without_a_bypass() {
    run_isolated(|| {
        assume_kernel_version("6.12.124");
        let (_service, vm) = start_untouched_vm(64)?;
        filter_ioctl(UFFDIO_UNREGISTER, SeccompAction::KillProcess)?;
        for start in vm.get_all_pages().step_by(SUBPAGE_COUNT) {
            vm.rewrite_pages(start..start + SUBPAGE_COUNT)?;
            assert_eq!(vm.client.get_statistics().resident_bytes, (start + SUBPAGE_COUNT) * PAGE_SIZE);
        }
        vm.verify_all()?;
        // Dropping the client would unregister the region.
        std::mem::forget(vm);
        Ok(())
    });
}

#[test]
fn hot_memory_regains_its_huge_pages_despite_pages_of_zeros() {
    run_isolated(|| {
        let (_service, vm) = start_vm()?;
        for chunk_start in vm.get_region().step_by(HUGE_PAGE_SIZE) {
            write_memory(chunk_start + 100 * PAGE_SIZE, &[0; PAGE_SIZE]);
        }
        let expected = read_memory(vm.get_region());
        vm.evict_all()?;
        let touch_pages = || {
            vm.get_region().step_by(PAGE_SIZE).for_each(|address| drop(read_memory(address..address + 8)));
            Ok(())
        };
        // The memory is hot only if a pass that refaults all of it takes less than the threshold.
        let start_time = std::time::Instant::now();
        touch_pages()?;
        let threshold = (2 * start_time.elapsed()).max(std::time::Duration::from_secs(1));
        vm.evict_all()?;
        vm.client.set_idle_threshold(Some(threshold))?;
        // A chunk that is being probed is not mapped, so each is looked for until it is found.
        let wait_for_huge_pages = || {
            vm.get_region().step_by(HUGE_PAGE_SIZE).try_for_each(|start| {
                coldpool_sim::wait_until(TIMEOUT, "a huge page", || {
                    Ok(count_pages_of_huge_folios(start..start + HUGE_PAGE_SIZE)? == SUBPAGE_COUNT)
                })
            })
        };
        run_with_background_loops(&[&touch_pages], || {
            wait_for_huge_pages()?;
            // These splits leave the pages of zeros in RAM, mapped to the shared zero page.
            for start in vm.get_region().step_by(HUGE_PAGE_SIZE) {
                vm.client.evict_range(start..start + PAGE_SIZE, TIMEOUT)?;
            }
            wait_for_huge_pages()
        })?;
        assert!(read_memory(vm.get_region()) == expected);
        Ok(())
    });
}

/// Returns whether a sequence of writes has got huge pages back. No idle tracking runs, so nothing collapses a chunk.
fn rewrite_evicted_huge_pages(vm: &LocalVm) -> Result<bool> {
    coldpool_linux::mapping::collapse_huge_pages(vm.get_region())?;
    vm.evict_all()?;
    vm.rewrite_pages(vm.get_all_pages())?;
    vm.verify_all()?;
    Ok(count_pages_of_huge_folios(vm.get_region())? >= SUBPAGE_COUNT)
}

#[test]
fn long_sequence_gets_evicted_huge_pages_back_whole_where_they_can_move() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_huge_guest(64))?;
        let can_move = !get_kernel().has_bug(&WHOLE_MOVE_DURING_MIGRATION);
        // A chunk whose worker gets no core in time returns in base pages.
        coldpool_sim::wait_until(TIMEOUT, "a huge page", || Ok(rewrite_evicted_huge_pages(&vm)? == can_move))
    });
}

#[test]
fn kernel_before_7_2_gets_no_restored_huge_page_moved_in() {
    run_isolated(|| {
        assume_kernel_version("6.12.124");
        let (_service, vm) = LocalVm::start_with_guest(|| create_huge_guest(64))?;
        assert!(!rewrite_evicted_huge_pages(&vm)?);
        Ok(())
    });
}
