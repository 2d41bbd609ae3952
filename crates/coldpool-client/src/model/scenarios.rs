//! The threads of each model, and what must hold whatever their order.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use coldpool_segment::PAGE_SIZE;
use shuttle::scheduler::{PctScheduler, RandomScheduler};
use shuttle::{Config, FailurePersistence, MaxSteps, Runner};

use super::background::*;
use super::scheduling::{allow_switch, wait_until};
use super::vm::{Vm, draw_index};
use crate::store::loader::Loader;
use crate::store::spill_file::SpillWriter;
use crate::test_support::add_spill_file;

/// Draws `schedule_count` schedules that can switch at every step, and as many that stop a few threads for long.
/// `COLDPOOL_MODEL_SEED` selects others.
fn check_model(schedule_count: usize, run_model: fn()) {
    const PRIORITY_CHANGE_COUNT: usize = 40;
    let seed = std::env::var("COLDPOOL_MODEL_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut config = Config::new();
    (config.stack_size, config.max_steps) = (1 << 20, MaxSteps::FailAfter(5_000_000));
    config.failure_persistence = FailurePersistence::None;
    Runner::new(RandomScheduler::new_from_seed(seed, schedule_count), config.clone()).run(run_model);
    Runner::new(PctScheduler::new_from_seed(seed, PRIORITY_CHANGE_COUNT, schedule_count), config)
        .run(run_model);
}

fn run_guest_thread(vm: &Vm, operation_count: usize) {
    for _ in 0..operation_count {
        let page_index = draw_index(vm.page_count);
        match draw_index(16) {
            0 | 1 => vm.guest.discard_page(page_index, false),
            2 => vm.guest.discard_page(page_index, true),
            choice => vm.guest.access_page(page_index, choice < 9, choice % 4 == 0),
        }
        // A guest that never pauses would leave no page in a segment for long.
        (0..[0, 10, 100][draw_index(3)]).for_each(|_| allow_switch());
    }
}

/// Like the control thread, it alone adds and removes segments, and has two batches in flight at times.
fn run_control_thread(vm: &Vm, is_finished: impl Fn() -> bool) {
    let mut loader = Loader::for_background(vm.checksum_key, 1).unwrap();
    while !is_finished() {
        let address = vm.draw_address();
        let publish_again = || {
            wait_for_guest();
            publish_page(vm, address, || {});
        };
        match draw_index(12) {
            0 | 1 => publish_page(vm, address, || {}),
            2 => publish_page(vm, address, publish_again),
            3 => publish_page(vm, address, || {
                wait_for_guest();
                // The later batch is never answered.
                begin_publication(vm, address);
            }),
            4 => relocate_page(vm, address, publish_again),
            5 | 6 => evict_clean_page(vm, address, &mut loader),
            7 => unmap_zero_pages(vm, address),
            8 => run_grace_period(vm, address),
            9 => stage_page(vm, address),
            10 => unstage_page(vm, address),
            _ => release_segments(vm),
        }
    }
}

/// Stands for the spill thread, readahead, the program's restores and the kernel's reclaim.
fn run_other_thread(vm: &Vm, is_finished: impl Fn() -> bool) {
    let (mut loader, mut writer) =
        (Loader::for_background(vm.checksum_key, 1).unwrap(), SpillWriter::new().unwrap());
    while !is_finished() {
        let address = vm.draw_address();
        let stage_again = || {
            wait_for_guest();
            stage_page(vm, address);
        };
        match draw_index(12) {
            0 => spill_page(vm, address, &mut writer, || {}),
            1 => spill_page(vm, address, &mut writer, stage_again),
            2 | 3 => {
                spill_page(vm, address, &mut writer, || {});
                load_page(vm, address, &mut loader, || {
                    wait_for_guest();
                    spill_page(vm, address, &mut writer, || {});
                });
            }
            4 | 5 => prefetch_page(vm, address, &mut loader),
            6 => restore_page(vm, address),
            7 => reclaim_page(vm, address),
            8 => spill_records(vm, address, &mut writer, || {}),
            9 => spill_records(vm, address, &mut writer, wait_for_guest),
            10 => load_page(vm, address, &mut loader, || spill_records(vm, address, &mut writer, || {})),
            _ => vm.check_page_table(),
        }
    }
}

#[test]
fn guest_reads_its_last_write_beside_discards_and_every_background_step() {
    const GUEST_THREAD_COUNT: usize = 2;
    const OPERATION_COUNT: usize = 24;
    /// Bounds the background steps, which would hide a guest thread that waits forever.
    const MAX_STEP_COUNT: usize = 200;
    check_model(150, || {
        let vm = Vm::new(2 + draw_index(2));
        vm.lock().core.account.allowance.add_grant(usize::MAX);
        drop(add_spill_file(&vm));
        let finished_count = Arc::new(AtomicUsize::new(0));
        let create_condition = || {
            let (finished_count, step_count) = (Arc::clone(&finished_count), AtomicUsize::new(0));
            move || {
                finished_count.load(Ordering::Relaxed) == GUEST_THREAD_COUNT
                    || step_count.fetch_add(1, Ordering::Relaxed) >= MAX_STEP_COUNT
            }
        };
        vm.run_threads(|| {
            let (is_control_finished, is_other_finished) = (create_condition(), create_condition());
            let mut threads = vec![
                vm.spawn_thread(|vm| run_control_thread(vm, is_control_finished)),
                vm.spawn_thread(|vm| run_other_thread(vm, is_other_finished)),
            ];
            threads.extend((0..GUEST_THREAD_COUNT).map(|_| {
                let finished_count = Arc::clone(&finished_count);
                vm.spawn_thread(move |vm| {
                    run_guest_thread(vm, OPERATION_COUNT);
                    finished_count.fetch_add(1, Ordering::Relaxed);
                })
            }));
            threads
        });
        vm.check_page_table();
        vm.check_spill_slots();
    });
}

/// The guest rewrites a page during the write of its record, and a new segment takes the table slot of the old one. The
/// page then has the same location with another content.
#[test]
fn records_that_share_a_slot_survive_each_other_and_the_reuse_of_their_segment_slot() {
    const PAGE_COUNT: usize = 4;
    check_model(100, || {
        let vm = Vm::new(PAGE_COUNT);
        vm.lock().core.account.allowance.add_grant(usize::MAX);
        drop(add_spill_file(&vm));
        let rewrite_and_publish = |vm: &Vm| {
            (0..PAGE_COUNT)
                .filter(|_| draw_index(8) > 0)
                .for_each(|index| vm.guest.access_page(index, true, false));
            release_segments(vm);
            publish_all_pages(vm);
        };
        vm.run_threads(|| {
            rewrite_and_publish(&vm);
            let run_spill_thread = |vm: &Vm| {
                let mut writer = SpillWriter::new().unwrap();
                for _ in 0..3 {
                    spill_records(vm, vm.draw_address(), &mut writer, || {
                        (0..draw_index(20)).for_each(|_| wait_for_guest())
                    });
                }
            };
            let run_guest_and_control_thread = move |vm: &Vm| {
                wait_for_guest();
                (0..2).for_each(|_| rewrite_and_publish(vm));
                (0..PAGE_COUNT).for_each(|index| vm.guest.access_page(index, false, false));
            };
            vec![vm.spawn_thread(run_spill_thread), vm.spawn_thread(run_guest_and_control_thread)]
        });
        vm.check_spill_slots();
    });
}

/// Each grant is for one page, and comes only once the earlier ones are used, so the faults of both shards compete.
#[test]
fn faults_on_two_shards_use_each_grant_and_never_exceed_the_allowance() {
    const PAGE_COUNT: usize = 6;
    const CHECK_COUNT: usize = 300;
    check_model(150, || {
        let vm = Vm::new(PAGE_COUNT);
        let used_bytes = vm.lock().core.account.get_footprint().get_used_bytes();
        vm.lock().core.account.add_grant(used_bytes + PAGE_SIZE);
        let run_service = |vm: &Vm| {
            for granted_count in 1..=PAGE_COUNT {
                wait_until("the use of a grant", || (vm.count_mapped_pages() >= granted_count).then_some(()));
                // A page that moves between two charged states must not count as free meanwhile.
                let address = vm.draw_address();
                stage_page(vm, address);
                unstage_page(vm, address);
                wait_for_guest();
                assert_eq!(vm.count_mapped_pages(), granted_count, "the guest exceeds its allowance");
                vm.lock().core.account.add_grant(PAGE_SIZE);
            }
        };
        let check_footprint = |vm: &Vm| {
            for _ in 0..CHECK_COUNT {
                let state = vm.lock();
                let mapped_count = vm.count_mapped_pages();
                let charged_bytes = state.core.account.get_footprint().charged_bytes;
                assert!(charged_bytes >= mapped_count * PAGE_SIZE, "the footprint omits a mapped page");
                drop(state);
                shuttle::thread::yield_now();
            }
        };
        vm.run_threads(|| {
            // A stored page is installed under the lock of its shard alone, while the core admits other faults.
            for index in 1..PAGE_COUNT {
                vm.guest.access_page(index, true, false);
                publish_page(&vm, vm.get_address(index), || {});
            }
            let spawn_guest_thread =
                |index| vm.spawn_thread(move |vm| vm.guest.access_page(index, true, draw_index(2) == 0));
            (0..PAGE_COUNT)
                .map(spawn_guest_thread)
                .chain([vm.spawn_thread(run_service), vm.spawn_thread(check_footprint)])
                .collect()
        });
    });
}
