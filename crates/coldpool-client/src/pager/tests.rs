//! States and orders of events that a running client rarely reaches.

use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use std::ops::Range;
use std::time::Instant;

use coldpool_linux::sync::MutexGuard;
use coldpool_linux::userfaultfd::Event;
use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, get_page_range, iterate_pages, split_aligned};
use crate::allowance::ReclaimKind;
use crate::heuristics::readahead::RegionView;
use crate::page_state::{Access, PageState, Transition};
use crate::runtime::restorer::Loader;
use crate::runtime::workers::WorkerKind;
use crate::shard::page_table::Region;
use crate::store::spill_file::SpillWriter;
use crate::test_support::{add_spill_file, create_shared, fill_page, touch_page};

#[test]
fn discard_that_is_reported_during_a_bypass_lets_no_page_appear_uncharged() {
    let (shared, mapping) = create_shared(1);
    let mut pager = shared.pager.lock();
    let chunk = mapping.get_addresses();
    pager.begin_bypass(&chunk);
    pager.discard_range(&chunk);
    pager.confirm_discards(chunk.start);
    assert_eq!(pager.get_footprint().charged_bytes, 0);
    assert!(!touch_page(chunk.start), "the kernel mapped a page without a userfaultfd fault");
}

#[test]
fn chunk_that_is_prepared_for_a_collapse_maps_no_shared_zero_page() {
    let (shared, mapping) = create_shared(1);
    let (mut pager, chunk) = (shared.pager.lock(), mapping.get_addresses());
    iterate_pages(&chunk).skip(1).for_each(|address| fill_page(&mut pager, address));
    pager.install_zero_pages(chunk.start, 1).unwrap();
    let list_zero_pages =
        |pager: &Pager| pager.table.get_region(chunk.start).unwrap().memory.list_zero_pages(&chunk);
    assert_eq!(list_zero_pages(&pager), [get_page_range(chunk.start)]);
    assert!(pager.prepare_collapse(&chunk));
    assert_eq!(list_zero_pages(&pager), []);
}

#[test]
fn page_that_was_spilled_again_during_its_load_is_not_mapped() {
    let (shared, mapping) = create_shared(1);
    let mut spill_batch = add_spill_file(&shared);
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    let pages: Vec<_> = iterate_pages(&region).take(3).collect();
    pages.iter().for_each(|address| fill_page(&mut pager, *address));
    MutexGuard::unlocked(&mut pager, &mut spill_batch);
    let mut plan = pager.plan_restore(pages.clone(), Access::Write);
    assert_eq!(pager.get_footprint().charged_bytes, 3 * PAGE_SIZE);
    let mut loader = Loader::for_background(shared.checksum_key, 3).unwrap();
    loader.load_pages(&mut plan.pages);

    // The second page moves to the first slot. Its old slot still authenticates.
    pager.discard_range(&(pages[0]..pages[2]));
    fill_page(&mut pager, pages[1]);
    MutexGuard::unlocked(&mut pager, &mut spill_batch);
    assert!(pager.finish_restore(plan, loader.get_pages()).is_empty());
    assert_eq!(pager.list_pages(&region, PageState::is_charged), [pages[2]]);
    assert_eq!(pager.get_footprint().charged_bytes, PAGE_SIZE);
}

#[test]
fn reclaim_takes_bounded_steps_and_finishes_while_the_guest_refills_its_allowance() {
    const RECLAIM_BYTES: usize = 16 << 20;
    const BATCH_BYTES: usize = SPILL_BATCH_PAGES * PAGE_SIZE;
    let (shared, mapping) = create_shared(2 * RECLAIM_BYTES / CHUNK_SIZE);
    let mut spill_batch = add_spill_file(&shared);
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    iterate_pages(&region).for_each(|address| fill_page(&mut pager, address));
    let free_bytes = pager.get_free_bytes();
    pager.allowance.begin_reclaim(free_bytes + RECLAIM_BYTES, ReclaimKind::InUse);
    pager.advance_reclaim(0);

    let mut loader = Loader::for_background(shared.checksum_key, SPILL_BATCH_PAGES).unwrap();
    let (mut step_count, mut refilled_count) = (0, 0);
    while !pager.allowance.is_reclaim_answer_due() {
        step_count += 1;
        // A reclaim takes half of each batch, less the memory of its slots, and first leaves the guest a buffer.
        assert!(step_count <= 3 * RECLAIM_BYTES / BATCH_BYTES, "the guest undoes each step");
        let charged_bytes = pager.get_footprint().charged_bytes;
        MutexGuard::unlocked(&mut pager, &mut spill_batch);
        assert!(charged_bytes - pager.get_footprint().charged_bytes <= BATCH_BYTES);

        let mut pages = pager.list_pages(&region, PageState::is_stored);
        pages.truncate((pager.get_free_bytes() / PAGE_SIZE).min(SPILL_BATCH_PAGES));
        refilled_count += pages.len();
        let mut plan = pager.plan_restore(pages, Access::Write);
        loader.load_pages(&mut plan.pages);
        assert!(pager.finish_restore(plan, loader.get_pages()).is_empty());
    }
    assert!(refilled_count > 0);
    assert_eq!(pager.allowance.take_report(), (free_bytes + RECLAIM_BYTES, true));
}

#[test]
fn filled_page_of_a_spill_batch_leaves_the_staging_area_before_the_write() {
    let (shared, mapping) = create_shared(1);
    drop(add_spill_file(&shared));
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    let pages = [region.start, region.start + PAGE_SIZE];
    pager.get_region_mut(pages[0]).memory.install_pages(pages[0], &[[7; PAGE_SIZE]]).unwrap();
    pager.apply(pages[0], Transition::Install);
    fill_page(&mut pager, pages[1]);
    pager.stage_range(&region);
    let batch = pager.select_spill_batch().unwrap();
    pager.copy_spill_batch(&batch, &mut SpillWriter::new().unwrap());

    // The lock is free during the write, so the guest can restore the page and a probe can stage it again.
    assert_eq!(pager.table.get_state(pages[0]), Some(PageState::Filled([7; 4])));
    let occupied_staging = pager.get_region_mut(pages[0]).memory.find_occupied_staging(&region);
    assert_eq!(occupied_staging, Some(get_page_range(pages[1])));
}

fn record_sequential_faults(pager: &mut Pager, region: &Addresses, page_indexes: Range<usize>) {
    let view = RegionView {
        addresses: region.clone(),
        stored_bytes: 0,
        is_preserved_hole: false,
        is_resident: |gap: Addresses| gap.is_empty(),
    };
    for index in page_indexes {
        pager.readahead.record_fault(&get_page_range(region.start + index * PAGE_SIZE), Access::Write, &view);
    }
}

#[test]
fn readahead_that_found_no_worker_does_not_run_when_memory_returns() {
    let (shared, mapping) = create_shared(128);
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    let buffer_bytes = pager.get_available_buffer_bytes(0);
    pager.charge_buffer(buffer_bytes);
    record_sequential_faults(&mut pager, &region, 0..16);
    assert!(pager.count_speculative_tasks() > 0);
    assert_eq!(pager.reserve_worker(Instant::now()), None);

    pager.release_buffer(buffer_bytes);
    assert_eq!(pager.reserve_worker(Instant::now()), None);
    record_sequential_faults(&mut pager, &region, 16..17);
    assert_eq!(pager.reserve_worker(Instant::now()), Some(WorkerKind::Readahead));
}

#[test]
fn readahead_stream_ends_with_its_region() {
    let (shared, mapping) = create_shared(1);
    let mut pager = shared.pager.lock();
    let region = mapping.get_addresses();
    record_sequential_faults(&mut pager, &region, 0..16);
    assert!(pager.readahead.count_useful_workers() > 0);
    pager.remove_region(&region).unwrap();
    assert_eq!(pager.readahead.claim_step(|_| false), None);
}

#[test]
fn transition_of_a_range_follows_the_state_of_each_page_and_counts_per_chunk() {
    let (shared, mapping) = create_shared(2);
    let mut pager = shared.pager.lock();
    let region = mapping.get_addresses();
    let boundary = region.start + CHUNK_SIZE;
    let resident_run = boundary - 3 * PAGE_SIZE..boundary + 5 * PAGE_SIZE;
    pager.apply_to_range(&resident_run, Transition::Install);
    pager.apply_to_range(&(region.start..resident_run.end - PAGE_SIZE), Transition::Stage);
    let get_counts = |address| pager.table.get_region(address).unwrap().get_chunk(address).counts;
    assert_eq!([region.start, boundary].map(get_counts).map(|counts| counts.staged), [3, 4]);
    assert_eq!(pager.table.find_run(&region, PageState::is_charged), Some(resident_run));
    pager.apply_to_range(&region, Transition::Install);
    assert_eq!((pager.table.get_counts().charged, pager.table.get_counts().staged), (2 * CHUNK_PAGES, 0));
}

#[test]
fn speculation_leaves_a_page_absent_that_is_discarded_during_its_load() {
    let (shared, mapping) = create_shared(2);
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    let pages = [region.start, region.start + CHUNK_SIZE];
    let mut plan = pager.plan_speculation(pages.into(), Access::Write);
    let mut loader = Loader::for_background(shared.checksum_key, 2).unwrap();
    loader.load_pages(&mut plan.pages);
    pager.discard_range(&get_page_range(pages[0]));
    assert!(pager.finish_restore(plan, loader.get_pages()).is_empty());
    assert_eq!(pages.map(touch_page), [false, true]);
}

#[test]
fn page_whose_discard_is_in_progress_is_not_staged_after_a_new_registration() {
    let (shared, mapping) = create_shared(1);
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    let pages: Vec<_> = iterate_pages(&region).take(3).collect();
    pages.iter().for_each(|address| fill_page(&mut pager, *address));
    // One event is read before the removal, and one after it. The kernel has dropped neither page.
    pager.discard_range(&get_page_range(pages[0]));
    let memory = pager.remove_region(&region).unwrap();
    pager.discard_range(&get_page_range(pages[2]));
    pager.add_region(Region::new(memory).unwrap()).unwrap();
    pager.stage_range(&region);
    assert_eq!(pager.list_pages(&region, PageState::is_staged), [pages[1]]);
}

#[test]
fn split_keeps_the_pages_and_divides_the_counts_of_a_chunk() {
    let (shared, mapping) = create_shared(2);
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    let boundary = region.start + 2 * PAGE_SIZE;
    let pages: Vec<_> = iterate_pages(&region).take(5).chain([region.end - PAGE_SIZE]).collect();
    pages.iter().for_each(|address| fill_page(&mut pager, *address));
    split_aligned(&region, CHUNK_SIZE).for_each(|chunk| assert!(pager.stage_range(&chunk)));
    pager.split_region(boundary).unwrap();
    assert_eq!(pager.table.get_region_ranges(), [region.start..boundary, boundary..region.end]);
    let get_counts = |address| pager.table.get_region(address).unwrap().get_chunk(address).counts;
    let counts = [region.start, boundary, pages[5]].map(get_counts);
    assert_eq!(counts.map(|counts| (counts.charged, counts.staged)), [(2, 0), (3, 0), (1, 1)]);
    assert_eq!(pager.get_staged_pages(&get_page_range(pages[5]))[0][..2], [1, 0]);
}

#[test]
fn resumed_fault_gets_the_freed_memory_or_keeps_its_spill_deadline() {
    let (shared, mapping) = create_shared(1);
    shared.pager.lock().allowance = Default::default();
    drop(add_spill_file(&shared));
    let (mut pager, start_time) = (shared.pager.lock(), Instant::now());
    let used_bytes = pager.get_footprint().get_used_bytes();
    pager.allowance.add_grant(used_bytes);
    let addresses = iterate_pages(&mapping.get_addresses()).step_by(8).take(2);
    pager.record_events(
        addresses.map(|address| Event::Fault { address, is_write: true, thread_id: 1 }),
        start_time,
    );
    assert!(pager.begin_next_fault().is_none());
    let deadline = pager.spill.get_next_deadline(start_time);
    assert!(deadline.is_some());

    let worker_bytes = WorkerKind::Fault.get_bytes();
    pager.allowance.add_grant(worker_bytes);
    assert!(pager.resume_waiting_faults());
    assert_eq!(pager.reserve_worker(Instant::now()), None);
    pager.charge_buffer(worker_bytes);
    assert!(pager.begin_next_fault().is_none());
    assert_eq!(pager.spill.get_next_deadline(start_time), deadline);
}

#[test]
fn restore_protects_both_parts_of_a_split_region_until_it_ends() {
    let (shared, mapping) = create_shared(2);
    let parts = [mapping.get_addresses().start, mapping.get_addresses().start + CHUNK_SIZE];
    let get_counts = || parts.map(|part| shared.pager.lock().table.get_region(part).unwrap().restore_count);
    let guard = crate::runtime::restorer::RestoreGuard::new(&shared, parts[1]);
    shared.pager.lock().split_region(parts[1]).unwrap();
    assert_eq!(get_counts(), [1, 1]);
    drop(guard);
    assert_eq!(get_counts(), [0, 0]);
}

#[test]
fn removal_of_a_region_reads_no_page_table_of_an_untouched_chunk() {
    const CHUNK_COUNT: usize = 4096;
    let count_page_faults = || {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        status.rsplit(')').next().unwrap().split_whitespace().nth(7).unwrap().parse::<usize>().unwrap()
    };
    let (shared, mapping) = create_shared(CHUNK_COUNT);
    let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
    fill_page(&mut pager, region.end - PAGE_SIZE);
    // Each chunk has one page of entries, whose first read is a page fault.
    let initial_count = count_page_faults();
    pager.remove_region(&region).unwrap();
    assert!(count_page_faults() - initial_count < CHUNK_COUNT / 4);
    assert_eq!(pager.get_footprint().charged_bytes, 0);
}
