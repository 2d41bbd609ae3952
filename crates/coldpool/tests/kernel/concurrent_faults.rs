//! Guest threads and system calls that access pages while they are evicted and restored.

use std::sync::Barrier;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use coldpool_linux::memfd::create_memfd;
use rustix::thread::clock_nanosleep_absolute;
use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::support::*;

#[test]
fn threads_that_fault_on_one_page_together_all_read_it() {
    const THREAD_COUNT: usize = 8;
    run_isolated(|| {
        let vm = LocalVm::start_evicted(1024)?;
        let barrier = Barrier::new(THREAD_COUNT);
        thread::scope(|scope| {
            for _ in 0..THREAD_COUNT {
                scope.spawn(|| {
                    for page_index in (0..1024).map(|round| round * 67 % 1024) {
                        barrier.wait();
                        vm.guest.verify_page(page_index).unwrap();
                    }
                });
            }
        });
        assert_eq!(vm.client.get_statistics().resident_bytes, 1024 * PAGE_SIZE);
        Ok(())
    });
}

extern "C" fn ignore_signal(_: i32) {}

/// Each interruption of a relative sleep adds the timer slack to it, so frequent signals would prolong it without end.
fn sleep_despite_signals(duration: Duration) -> Result<()> {
    let deadline = clock_gettime(ClockId::Monotonic) + Timespec::try_from(duration)?;
    Ok(rustix::io::retry_on_intr(|| clock_nanosleep_absolute(ClockId::Monotonic, &deadline))?)
}

/// A signal interrupts a waiting thread, which faults again. Its first message is then a late duplicate.
#[test]
fn late_duplicate_faults_never_undo_an_increment() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(1)?;
        // SAFETY: the page stays mapped, is aligned, and is accessed only atomically.
        let counter = unsafe { AtomicU64::from_ptr(vm.get_region().start as *mut u64) };
        let expected = AtomicU64::new(counter.load(Ordering::Relaxed));
        // The second counts the increments since the last eviction.
        let (last_thread, recent_count) = (AtomicUsize::new(0), AtomicU64::new(0));
        // SAFETY: the handler does nothing.
        unsafe { libc::signal(libc::SIGUSR1, ignore_signal as *const () as usize) };
        let increment = || {
            last_thread.store(rustix::thread::gettid().as_raw_pid().try_into()?, Ordering::Relaxed);
            counter.fetch_add(1, Ordering::Relaxed);
            expected.fetch_add(1, Ordering::Relaxed);
            // Pauses of varying length let some evictions finish and cancel others. They grow until one has finished.
            let index = recent_count.fetch_add(1, Ordering::Relaxed);
            sleep_despite_signals(Duration::from_millis((index % 4) << (index / 4).min(10)))?;
            Ok(())
        };
        let interrupt = || {
            // SAFETY: the call only sends a handled signal to a thread of this process.
            unsafe {
                libc::syscall(
                    libc::SYS_tgkill,
                    libc::getpid(),
                    last_thread.load(Ordering::Relaxed),
                    libc::SIGUSR1,
                )
            };
            Ok(())
        };
        run_with_background_loops(&[&increment, &increment, &increment, &interrupt], || {
            while vm.client.get_statistics().refault_count < 200 {
                if vm.evict_pages(0..1)? > 0 {
                    recent_count.store(0, Ordering::Relaxed);
                }
            }
            Ok(())
        })?;
        assert_eq!(counter.load(Ordering::Relaxed), expected.into_inner());
        Ok(())
    });
}

#[test]
fn writers_that_race_eviction_lose_no_byte() {
    for_each_page_size(|spec| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_filled_guest(&spec))?;
        let write_count = AtomicUsize::new(0);
        let write = || {
            let page_index = write_count.fetch_add(1, Ordering::Relaxed) * 67 % 2048;
            vm.rewrite_pages(page_index..page_index + 1)
        };
        let evict = || vm.evict_pages(512..1536).map(drop);
        run_with_background_loops(&[&write, &write, &write, &evict], || {
            while vm.client.get_statistics().refault_count < 3000 {
                vm.evict_pages(vm.get_all_pages())?;
            }
            Ok(())
        })?;
        vm.verify_all()
    });
}

#[test]
fn system_calls_read_and_write_evicted_pages() {
    run_isolated(|| {
        let (service, vm) = LocalVm::start(256)?;
        let mut expected = read_memory(vm.get_region());
        vm.evict_all()?;
        drop(service);
        let (region, file) = (vm.get_region(), create_memfd("test")?);
        let (descriptor, length) = (std::os::fd::AsRawFd::as_raw_fd(&file), 64 * PAGE_SIZE);
        let mut copy = vec![0_u8; length];
        let local = libc::iovec { iov_base: copy.as_mut_ptr().cast(), iov_len: length };
        let remote = libc::iovec { iov_base: (region.start + length) as _, iov_len: length };
        // The read starts and ends inside a page, whose other bytes must survive.
        let read_offset = 2 * length + 100;
        // SAFETY: every buffer is `copy` or lies in guest memory, and has `length` bytes.
        let results = unsafe {
            [
                libc::pwrite(descriptor, region.start as _, length, 0),
                libc::process_vm_readv(libc::getpid(), &raw const local, 1, &raw const remote, 1, 0),
                libc::pread(descriptor, (region.start + read_offset) as _, length, 0),
            ]
        };
        assert_eq!(results, [length.cast_signed(); 3]);
        assert!(copy == expected[length..2 * length]);
        expected.copy_within(..length, read_offset);
        assert!(read_memory(region) == expected);
        Ok(())
    });
}

#[test]
fn readahead_leaves_allowance_for_publication_in_a_small_vm() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(4096)?;
        let run_readahead = || {
            vm.guest.discard_pages(0..3072)?;
            vm.verify_pages(0..3072)
        };
        run_with_background_loops(&[&run_readahead], || {
            for _ in 0..20 {
                assert_eq!(vm.evict_pages(3840..4096)?, 256);
                vm.client.restore_range(vm.guest.get_addresses(3840..4096))?;
            }
            Ok(())
        })?;
        vm.verify_all()
    });
}
