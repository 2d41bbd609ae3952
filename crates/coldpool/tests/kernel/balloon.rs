//! `MADV_DONTNEED` and `MADV_FREE` against eviction and restoration.

use std::ops::Range;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use coldpool_sim::{PageClass, wait_until};
use rustix::mm::Advice;

use crate::support::*;

fn fill_pages(vm: &LocalVm, mut pages: Range<usize>) -> Result<()> {
    Ok(pages.try_for_each(|page_index| vm.guest.fill_page(page_index).map(drop))?)
}

#[test]
fn discarded_pages_read_as_zeros_whether_resident_or_evicted() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        assert_eq!(vm.evict_pages(0..32)?, 32);
        vm.guest.discard_pages(24..40)?;
        vm.verify_all()?;
        vm.rewrite_pages(28..36)?;
        vm.evict_pages(vm.get_all_pages())?;
        vm.verify_all()
    });
}

#[test]
fn pages_written_again_after_a_discard_can_be_evicted_again() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        vm.guest.discard_pages(0..64)?;
        vm.rewrite_pages(0..64)?;
        vm.evict_all()?;
        vm.verify_all()
    });
}

#[test]
fn discards_that_race_eviction_and_restoration_leave_zeros_and_lose_no_later_write() {
    for_each_page_size(|spec| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_filled_guest(&spec))?;
        run_with_background_loops(&[&|| vm.verify_pages(500..530)], || {
            vm.race_with_eviction(0..1024, 200, |round| {
                // The kernel drops a long range long after the handler has read the event.
                let pages = [512..513, 504..520, 0..1024, 512..1024][round % 4].clone();
                vm.guest.discard_pages(pages.clone())?;
                if round % 3 == 0 {
                    vm.verify_pages(pages.clone())?;
                }
                vm.rewrite_pages(pages.start.max(400)..pages.end.min(600))
            })
        })?;
        vm.verify_all()
    });
}

/// The kernel needs milliseconds to reach the end of a long range after the client has read the event.
#[test]
fn eviction_between_the_event_and_the_zap_does_not_preserve_discarded_pages() {
    const PAGE_COUNT: usize = 32_768;
    const TAIL: Range<usize> = PAGE_COUNT - 16..PAGE_COUNT;
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(PAGE_COUNT)?;
        assert_eq!(vm.evict_pages(0..1)?, 1);
        thread::scope(|scope| {
            scope.spawn(|| vm.guest.discard_pages(0..PAGE_COUNT).unwrap());
            vm.wait_for_discard_event();
            vm.evict_pages(TAIL)
        })?;
        vm.verify_pages(TAIL)
    });
}

#[test]
fn discard_that_races_the_fault_on_an_evicted_page_leaves_zeros() {
    const PAGE_COUNT: usize = 4096;
    run_isolated(|| {
        let vm = LocalVm::start_evicted(PAGE_COUNT)?;
        let barrier = Barrier::new(2);
        thread::scope(|scope| {
            scope.spawn(|| {
                for page_index in 0..PAGE_COUNT {
                    barrier.wait();
                    read_memory(vm.guest.get_addresses(page_index..page_index + 1));
                }
            });
            for page_index in 0..PAGE_COUNT {
                barrier.wait();
                (0..page_index % 64 * 16).for_each(|_| std::hint::spin_loop());
                vm.guest.discard_pages(page_index..page_index + 1).unwrap();
                report_progress();
            }
        });
        vm.verify_all()
    });
}

/// The discard makes `UFFDIO_COPY` fail with `EAGAIN`, and no further event prompts a retry.
#[test]
fn fault_that_meets_a_single_discard_finishes_without_a_further_event() {
    const ROUND_COUNT: usize = 2048;
    run_isolated(|| {
        let vm = LocalVm::start_evicted(ROUND_COUNT + 1)?;
        let barrier = Barrier::new(2);
        thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..ROUND_COUNT {
                    barrier.wait();
                    vm.guest.discard_pages(ROUND_COUNT..ROUND_COUNT + 1).unwrap();
                }
            });
            for page_index in (0..ROUND_COUNT).map(|round| round * 67 % ROUND_COUNT) {
                barrier.wait();
                vm.guest.verify_page(page_index).unwrap();
            }
        });
        Ok(())
    });
}

#[test]
fn every_thread_progresses_while_two_balloons_inflate_without_pause() {
    const THREAD_PAGE_COUNT: usize = 1024;
    run_isolated(|| {
        let vm = &LocalVm::start_evicted(5 * THREAD_PAGE_COUNT)?;
        let discard_count = AtomicUsize::new(0);
        let inflate = || {
            let page_index = discard_count.fetch_add(1, Ordering::Relaxed) % THREAD_PAGE_COUNT;
            Ok(vm.guest.discard_pages(page_index..page_index + 1)?)
        };
        run_with_background_loops(&[&inflate, &inflate], || {
            wait_until(TIMEOUT, "the balloon", || Ok(discard_count.load(Ordering::Relaxed) > 2))?;
            thread::scope(|scope| {
                for start in (1..5).map(|thread_index| thread_index * THREAD_PAGE_COUNT) {
                    scope.spawn(move || vm.rewrite_pages(start..start + THREAD_PAGE_COUNT).unwrap());
                }
            });
            Ok(())
        })?;
        vm.verify_all()
    });
}

#[test]
fn write_after_madv_free_survives_eviction_and_reclaim() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(256)?;
        vm.race_with_eviction(0..256, 100, |round| {
            advise_memory(vm.get_region(), Advice::LinuxFree)?;
            fill_pages(&vm, 0..128)?;
            // Makes the kernel drop the freed pages that were not written since.
            advise_memory(vm.get_region(), Advice::LinuxPageOut)?;
            vm.verify_pages(0..128)?;
            (128..256).try_for_each(|page_index| vm.verify_freed_page(page_index).map(drop))?;
            if round % 2 == 0 {
                vm.guest.discard_pages(0..256)?;
            }
            fill_pages(&vm, 0..256)
        })?;
        vm.verify_all()
    });
}

#[test]
fn freed_page_that_read_as_zeros_never_regains_its_content() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        assert_eq!(vm.evict_pages(0..32)?, 32);
        advise_memory(vm.get_region(), Advice::LinuxFree)?;
        advise_memory(vm.guest.get_addresses(48..64), Advice::LinuxPageOut)?;
        let find_zero_pages =
            || (0..64).map(|page_index| vm.verify_freed_page(page_index)).collect::<Result<Vec<_>>>();
        let was_zero = find_zero_pages()?;
        assert!(was_zero.contains(&true));
        vm.evict_pages(0..64)?;
        assert!(was_zero.iter().zip(find_zero_pages()?).all(|(was_zero, is_zero)| is_zero || !was_zero));
        vm.guest.discard_pages(0..1)?;
        vm.guest.write_page(0, PageClass::Random)?;
        vm.verify_pages(0..1)
    });
}
