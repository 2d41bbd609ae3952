//! Requests and pinned pages cannot be spilled. Beside them and its segments, a VM at its minimum allowance still serves
//! every fault without the service.

use std::fs::{File, OpenOptions};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use coldpool_linux::mapping::Mapping;
use coldpool_protocol::footprint::Footprint;
use coldpool_protocol::{ClientMessage, EvictionMode, ServiceMessage, SpillPolicy, VmCommand};
use coldpool_testbed::{Guest, PageClass, VmSpec, expect_failure, measure_peak, wait_until};

use crate::pinned_pages::register_buffer;
use crate::support::*;

const PAGES_PER_MIB: usize = MIB / PAGE_SIZE;
const PAGE_COUNT: usize = 256 * PAGES_PER_MIB;

fn create_spill_file() -> Result<File> {
    Ok(tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR"))?)
}

/// Starts a VM with a spill file, which has written its first `written_count` pages.
fn start_vm(written_count: usize, uses_huge_pages: bool) -> Result<(MockService, LocalVm)> {
    let guest = Guest::new(&VmSpec { uses_huge_pages, ..create_vm_spec(1, PAGE_COUNT) })?;
    let (service, vm) =
        MockService::start_with_guest(guest, Some(create_spill_file()?), MockService::admit_region)?;
    vm.rewrite_pages(0..written_count)?;
    Ok((service, vm))
}

/// Lowers the allowance to its minimum, closes the connection, and returns that allowance.
fn reclaim_and_disconnect(mut service: MockService) -> Result<usize> {
    Ok(1024 * MIB - service.reclaim_allowance(1024 * MIB, true)?.returned_bytes)
}

/// Transfers `pages` in one `pread64` or `pwrite64`, at their offset.
fn transfer_pages(vm: &LocalVm, file: &File, system_call: libc::c_long, pages: Range<usize>) {
    let (offset, addresses) = (pages.start * PAGE_SIZE, vm.guest.get_addresses(pages));
    // SAFETY: the buffer is guest memory, into which no reference points.
    let length =
        unsafe { libc::syscall(system_call, file.as_raw_fd(), addresses.start, addresses.len(), offset) };
    assert_eq!(usize::try_from(length), Ok(addresses.len()));
}

/// Calls `transfer` for each of `buffers` in a thread of its own.
fn run_in_parallel(buffers: &[Range<usize>], transfer: impl Fn(Range<usize>) + Sync) {
    let barrier = Barrier::new(buffers.len());
    thread::scope(|scope| {
        for pages in buffers {
            scope.spawn(|| {
                barrier.wait();
                transfer(pages.clone());
                report_progress();
            });
        }
    });
}

fn transfer_in_parallel(vm: &LocalVm, file: &File, system_call: libc::c_long, buffers: &[Range<usize>]) {
    run_in_parallel(buffers, |pages| transfer_pages(vm, file, system_call, pages));
}

/// Writes `buffers` to a file with `O_DIRECT` and reads them back. The result is that of [`measure_excess`].
fn run_direct_io(buffers: &[Range<usize>], uses_huge_pages: bool) -> Result<usize> {
    measure_excess(buffers[buffers.len() - 1].end, uses_huge_pages, |vm, file| {
        transfer_in_parallel(vm, file, libc::SYS_pwrite64, buffers);
        transfer_in_parallel(vm, file, libc::SYS_pread64, buffers);
    })
}

/// Calls `transfer` with an `O_DIRECT` file that has the VM's first `page_count` pages, at the minimum allowance and
/// without a service. Returns by how much the pages that the kernel mapped exceeded the allowance.
fn measure_excess(
    page_count: usize,
    uses_huge_pages: bool,
    transfer: impl FnOnce(&LocalVm, &File),
) -> Result<usize> {
    let (service, vm) = start_vm(page_count, uses_huge_pages)?;
    let allowance_bytes = reclaim_and_disconnect(service)?;
    let mut options = OpenOptions::new();
    options.read(true).write(true).custom_flags(libc::O_DIRECT | libc::O_TMPFILE);
    let file = options.open(env!("CARGO_TARGET_TMPDIR"))?;
    // The file system serializes writes that allocate blocks.
    transfer_in_parallel(&vm, &file, libc::SYS_pwrite64, &create_buffers(page_count / 64, 64, 64));
    let ((), peak_bytes) = measure_peak(
        || Ok(count_populated_pages(vm.get_region())? * PAGE_SIZE),
        || {
            transfer(&vm, &file);
            Ok(())
        },
    )?;
    vm.verify_pages(0..page_count)?;
    vm.client.discard_region(vm.get_region())?;
    Ok(peak_bytes.saturating_sub(allowance_bytes))
}

fn create_buffers(buffer_count: usize, page_count: usize, page_stride: usize) -> Vec<Range<usize>> {
    (0..buffer_count).map(|index| index * page_stride..index * page_stride + page_count).collect()
}

#[test]
fn many_direct_transfers_finish_within_the_minimum_allowance() {
    run_isolated(|| {
        assert_eq!(run_direct_io(&create_buffers(256, 32, 32), false)?, 0);
        Ok(())
    });
}

#[test]
fn large_direct_transfers_of_huge_pages_finish_within_the_minimum_allowance() {
    run_isolated(|| {
        assert_eq!(run_direct_io(&create_buffers(16, 2 * PAGES_PER_MIB, 2 * PAGES_PER_MIB), true)?, 0);
        Ok(())
    });
}

#[test]
fn direct_transfers_of_overlapping_buffers_finish_within_the_minimum_allowance() {
    run_isolated(|| {
        assert_eq!(run_direct_io(&create_buffers(48, PAGES_PER_MIB, PAGES_PER_MIB / 2), false)?, 0);
        Ok(())
    });
}

/// Each of 24 buffers of 1 MiB is transferred again and again, each time with one new page, until all have been
/// transferred twice. `run_transfer` chooses the thread.
fn check_reused_buffers(run_transfer: fn(&(dyn Fn() + Sync))) {
    const BUFFER_COUNT: usize = 24;
    run_isolated(|| {
        let (slots, finished_count) =
            (create_buffers(BUFFER_COUNT, 2 * PAGES_PER_MIB, 2 * PAGES_PER_MIB), AtomicUsize::new(0));
        let excess_bytes = measure_excess(slots[BUFFER_COUNT - 1].end, false, |vm, file| {
            run_in_parallel(&slots, |slot| {
                for round in (0..).take_while(|_| finished_count.load(Ordering::Relaxed) < BUFFER_COUNT) {
                    let start = slot.start + round % PAGES_PER_MIB;
                    run_transfer(&|| {
                        transfer_pages(vm, file, libc::SYS_pread64, start..start + PAGES_PER_MIB)
                    });
                    finished_count.fetch_add(usize::from(round == 1), Ordering::Relaxed);
                    if round <= 1 {
                        report_progress();
                    }
                }
            });
        })?;
        assert_eq!(excess_bytes, 0);
        Ok(())
    });
}

#[test]
fn threads_that_reuse_their_buffers_take_turns_within_the_minimum_allowance() {
    check_reused_buffers(|transfer| transfer());
}

/// QEMU gives a request to any thread of its pool.
#[test]
fn buffers_that_other_threads_reuse_take_turns_within_the_minimum_allowance() {
    check_reused_buffers(|transfer| thread::scope(|scope| drop(scope.spawn(transfer))));
}

/// Some kernels omit a ring from `VmPin` if its creator has `CAP_IPC_LOCK`. The limit without it is per uid, so the
/// calling thread takes one that no other test uses.
fn create_unprivileged_ring() -> Result<io_uring::IoUring> {
    rustix::thread::set_thread_uid(rustix::process::Uid::from_raw((1 << 30) + std::process::id()))?;
    Ok(io_uring::IoUring::new(1)?)
}

#[test]
fn minimum_includes_a_resident_floor_beside_long_term_pins_until_they_end() {
    // With the ring, it fits the lowest default of `RLIMIT_MEMLOCK`, 64 KiB.
    const PINNED_BYTES: usize = 8 * PAGE_SIZE;
    run_isolated(|| {
        let pages = 0..32 * PAGES_PER_MIB;
        let (mut service, vm) = start_vm(pages.end, false)?;
        let ring = thread::spawn(create_unprivileged_ring).join().unwrap()?;
        register_buffer(&ring, vm.guest.get_addresses(0..PINNED_BYTES / PAGE_SIZE))?;
        let wait_for_minimum = |service: &MockService, expected_bytes: usize| {
            service.peer.receive_until(|message, _| {
                matches!(message, ClientMessage::Report(report) if report.needs.minimum_bytes == expected_bytes)
                    .then_some(())
            })
        };
        let usual_bytes = Footprint::new(PAGE_COUNT * PAGE_SIZE, false).get_needs(usize::MAX).minimum_bytes;
        let minimum_bytes = service.reclaim_allowance(1024 * MIB, true)?.needs.minimum_bytes;
        assert_eq!(minimum_bytes, usual_bytes + PINNED_BYTES + PINNED_BYTES / 32);
        // The VM is idle by the second report, so only a poll finds the end of the pins.
        for _ in 0..2 {
            wait_for_minimum(&service, minimum_bytes)?;
        }
        ring.submitter().unregister_buffers()?;
        wait_for_minimum(&service, usual_bytes)?;
        vm.verify_pages(pages)?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

/// One registration stands in for a transfer whose pages the kernel pins all at once.
#[test]
fn known_issue_transfer_larger_than_the_pin_reserve_exceeds_the_allowance() {
    run_isolated(|| {
        let pages = 0..16 * PAGES_PER_MIB;
        let (service, vm) = start_vm(pages.end, false)?;
        let allowance_bytes = reclaim_and_disconnect(service)?;
        let check_allowance = || {
            let mapped_bytes = count_populated_pages(vm.get_region())? * PAGE_SIZE;
            anyhow::ensure!(mapped_bytes <= allowance_bytes, "{mapped_bytes} bytes exceed the allowance");
            Ok(())
        };
        let ring = io_uring::IoUring::new(1)?;
        register_buffer(&ring, vm.guest.get_addresses(pages.clone()))?;
        expect_failure("exceed the allowance", check_allowance())?;
        ring.submitter().unregister_buffers()?;
        wait_until(TIMEOUT, "the end of the overdraft", || Ok(check_allowance().is_ok()))?;
        vm.verify_pages(pages)?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn eviction_at_the_minimum_allowance_takes_all_spilled_pages() {
    run_isolated(|| {
        let (mut service, vm) = start_vm(16 * PAGES_PER_MIB, false)?;
        service.peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::Off))?;
        service.reclaim_allowance(1024 * MIB, true)?;
        service.peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::On))?;
        assert_eq!(service.evict_pages(&vm, vm.get_all_pages())?, 16 * PAGES_PER_MIB);
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn vm_spills_all_of_its_pages_beside_an_unanswered_request() {
    run_isolated(|| {
        let (mut service, vm) = start_vm(1, false)?;
        // The request buffer has the size of the credit, although only one page is resident.
        service.peer.send_message(&ServiceMessage::Command(VmCommand::Evict))?;
        service.receive_request()?;
        service.reclaim_allowance(1024 * MIB, true)?;
        vm.rewrite_pages(vm.get_all_pages())?;
        vm.get_all_pages().step_by(16).try_for_each(|index| vm.verify_pages(index..index + 1))?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn isolated_vm_frees_segments_that_are_too_large_after_an_unplug() {
    const BOOT_PAGE_COUNT: usize = 64 * PAGES_PER_MIB;
    run_isolated(|| {
        let (mut service, registration) = MockService::start_isolated(BOOT_PAGE_COUNT)?;
        let message = ServiceMessage::SpillFile(Ok(SpillPolicy { free_floor_bytes: 0, is_thin: true }));
        service.peer.send_with_descriptors(&message, vec![create_spill_file()?.into()])?;
        service.admit_region()?;
        let vm = registration.join().unwrap()?;
        let dimm = Mapping::new(1024 * MIB)?;
        thread::scope(|scope| {
            scope.spawn(|| vm.register_region(dimm.get_addresses()).unwrap());
            service.admit_region()
        })?;
        vm.get_all_pages()
            .step_by(2)
            .try_for_each(|index| vm.guest.write_page(index, PageClass::Random).map(drop))?;
        evict_with(&vm, vm.get_all_pages(), || service.serve_pages(BOOT_PAGE_COUNT))?;
        vm.client.discard_region(dimm.get_addresses())?;
        service.peer.send_message(&ServiceMessage::Reclaim { bytes: 2048 * MIB, may_spill: true })?;
        service.peer.receive_until(|message, _| {
            matches!(message, ClientMessage::Report(report) if report.answers_reclaim).then_some(())
        })?;
        drop(service);
        // In this order, every segment keeps live pages until the end.
        let mut indexes = vm.get_all_pages().map(|index| index * 1021 % BOOT_PAGE_COUNT);
        indexes.try_for_each(|index| vm.rewrite_pages(index..index + 1))?;
        vm.verify_all()?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}
