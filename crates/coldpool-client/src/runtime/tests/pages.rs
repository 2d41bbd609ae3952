//! Staging, discards, restores and regions.

use std::ops::Range;
use std::time::{Duration, Instant};

use coldpool_linux::userfaultfd::Event;
use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::{PAGE_SIZE, PageIndex};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, get_page_range, iterate_pages, split_aligned};
use crate::allowance::{Purpose, ReclaimKind, Reservation};
use crate::fault::{Fault, PROTECTED_FAULT_COUNT};
use crate::heuristics::speculation::{FaultView, PageKind};
use crate::page_state::{Access, PageState, SegmentLocation, SegmentSlot, Ticket, Transition};
use crate::runtime::faults::begin_next_fault;
use crate::runtime::restorer::RestoreGuard;
use crate::runtime::spill_thread::begin_batch;
use crate::runtime::state::ClientState;
use crate::runtime::worker_counts::WorkerKind;
use crate::runtime::workers::{claim_step, finish_step};
use crate::shard::{ChunkFilter, FaultWork, Region, RestorePlan, StripedRegion};
use crate::store::loader::Loader;
use crate::store::spill_file::SpillWriter;
use crate::test_support::{
    add_spill_file, count_allocations, create_shared, fill_page, get_region_mut, touch_page,
};

fn plan_restore(state: &ClientState, pages: Vec<usize>) -> RestorePlan {
    let reservation = state.core.account.reserve_bytes(Purpose::Load, pages.len() * PAGE_SIZE);
    state.shards[0].plan_restore(pages, Access::Write, reservation)
}

#[test]
fn discard_that_is_reported_during_a_bypass_lets_no_page_appear_uncharged() {
    let (shared, mapping) = create_shared(1);
    let mut state = shared.lock();
    let chunk = mapping.get_addresses();
    state.shards[&chunk].begin_bypass(&chunk, &Reservation::default());
    state.shards[&chunk].discard_range(&chunk);
    state.shards[chunk.start].confirm_discards(chunk.start);
    assert_eq!(state.core.account.get_footprint().charged_bytes, 0);
    assert!(!touch_page(chunk.start), "the kernel mapped a page without a userfaultfd fault");
}

#[test]
fn chunk_that_is_prepared_for_a_collapse_maps_no_shared_zero_page() {
    let (shared, mapping) = create_shared(1);
    let (mut state, chunk) = (shared.lock(), mapping.get_addresses());
    iterate_pages(&chunk).skip(1).for_each(|address| fill_page(&mut state, address));
    get_region_mut(&mut state, chunk.start).memory.install_zero_pages(&get_page_range(chunk.start)).unwrap();
    state.shards[chunk.start].record_zero_pages(&get_page_range(chunk.start));
    let list_zero_pages = |state: &ClientState| {
        state.shards[chunk.start].get_table().get_region(chunk.start).unwrap().memory.list_zero_pages(&chunk)
    };
    assert_eq!(list_zero_pages(&state), [get_page_range(chunk.start)]);
    assert!(state.shards[&chunk].prepare_collapse(&chunk));
    assert_eq!(list_zero_pages(&state), []);
}

#[test]
fn page_that_was_spilled_again_during_its_load_is_not_mapped() {
    let (shared, mapping) = create_shared(1);
    let mut spill_batch = add_spill_file(&shared);
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    let pages: Vec<_> = iterate_pages(&region).take(3).collect();
    pages.iter().for_each(|address| fill_page(&mut state, *address));
    state.run_unlocked(&mut spill_batch);
    let mut plan = plan_restore(&state, pages.clone());
    assert_eq!(state.core.account.get_footprint().charged_bytes, 3 * PAGE_SIZE);
    let mut loader = Loader::for_background(shared.checksum_key, 3).unwrap();
    loader.load_pages(&mut plan.pages);

    // The second page moves to the first slot. Its old slot still authenticates.
    state.shards[&(pages[0]..pages[2])].discard_range(&(pages[0]..pages[2]));
    fill_page(&mut state, pages[1]);
    state.run_unlocked(&mut spill_batch);
    assert!(state.shards[0].finish_restore(plan, loader.get_pages()).is_empty());
    assert_eq!(state.shards[&region].get_table().list_pages(&region, PageState::is_charged), [pages[2]]);
    assert_eq!(state.core.account.get_footprint().charged_bytes, PAGE_SIZE);
}

#[test]
fn reclaim_takes_bounded_steps_and_finishes_while_the_guest_refills_its_allowance() {
    const RECLAIM_BYTES: usize = 16 << 20;
    const BATCH_BYTES: usize = SPILL_BATCH_PAGES * PAGE_SIZE;
    let (shared, mapping) = create_shared(2 * RECLAIM_BYTES / CHUNK_SIZE);
    let mut spill_batch = add_spill_file(&shared);
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    iterate_pages(&region).for_each(|address| fill_page(&mut state, address));
    let free_bytes = state.core.account.get_free_bytes();
    state.core.account.allowance.begin_reclaim(free_bytes + RECLAIM_BYTES, ReclaimKind::InUse);
    state.core.advance_reclaim(0);

    let mut loader = Loader::for_background(shared.checksum_key, SPILL_BATCH_PAGES).unwrap();
    let (mut step_count, mut refilled_count) = (0, 0);
    while !state.core.account.allowance.is_reclaim_answer_due() {
        step_count += 1;
        // A reclaim takes half of each batch, less the memory of its slots, and first leaves the guest a buffer.
        assert!(step_count <= 3 * RECLAIM_BYTES / BATCH_BYTES, "the guest undoes each step");
        let charged_bytes = state.core.account.get_footprint().charged_bytes;
        state.run_unlocked(&mut spill_batch);
        assert!(charged_bytes - state.core.account.get_footprint().charged_bytes <= BATCH_BYTES);

        let mut pages = state.shards[&region].get_table().list_pages(&region, PageState::is_stored);
        pages.truncate((state.core.account.get_free_bytes() / PAGE_SIZE).min(SPILL_BATCH_PAGES));
        refilled_count += pages.len();
        let mut plan = plan_restore(&state, pages);
        loader.load_pages(&mut plan.pages);
        assert!(state.shards[0].finish_restore(plan, loader.get_pages()).is_empty());
    }
    assert!(refilled_count > 0);
    assert_eq!(state.core.account.allowance.take_report(), (free_bytes + RECLAIM_BYTES, true));
}

#[test]
fn filled_page_of_a_spill_batch_leaves_the_staging_area_before_the_write() {
    let (shared, mapping) = create_shared(1);
    drop(add_spill_file(&shared));
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    let pages = [region.start, region.start + PAGE_SIZE];
    get_region_mut(&mut state, pages[0]).memory.install_pages(pages[0], &[[7; PAGE_SIZE]]).unwrap();
    state.shards[pages[0]].get_table_mut().apply_transition(pages[0], Transition::Install);
    fill_page(&mut state, pages[1]);
    state.shards[&region].stage_range(&region);
    let batch = begin_batch(&mut state, SPILL_BATCH_PAGES).unwrap();
    state.shards[0].copy_spill_batch(&batch, &mut SpillWriter::new().unwrap());

    // The lock is free during the write, so the guest can restore the page and a probe can stage it again.
    assert_eq!(state.shards[pages[0]].get_table().get_state(pages[0]), Some(PageState::Filled([7; 4])));
    let occupied_staging = get_region_mut(&mut state, pages[0]).memory.find_occupied_staging(&region);
    assert_eq!(occupied_staging, Some(get_page_range(pages[1])));
}

fn record_sequential_faults(state: &mut ClientState, region: &Addresses, page_indexes: Range<usize>) {
    let view = FaultView {
        region: region.clone(),
        page_kind: PageKind::Untouched,
        stored_bytes: 0,
        copy_bytes: 0,
        spare_bytes: usize::MAX,
        is_memory_short: false,
        is_resident: &|gap| gap.is_empty(),
        count_evicted_pages: &|_| 0,
    };
    for index in page_indexes {
        let fault = Fault::new(region.start + index * PAGE_SIZE, 0, Access::Write, Instant::now());
        state.speculation.record_fault(&fault, &view);
    }
}

#[test]
fn readahead_that_found_no_worker_does_not_run_when_memory_returns() {
    let (shared, mapping) = create_shared(128);
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    let buffer_bytes = state.core.account.get_available_buffer_bytes(0);
    let buffer = state.core.account.reserve_bytes(Purpose::Buffer, buffer_bytes);
    record_sequential_faults(&mut state, &region, 0..18);
    assert!(state.speculation.count_steps() > 0);
    assert_eq!(state.reserve_worker(0), None);

    drop(buffer);
    assert_eq!(state.reserve_worker(0), None);
    record_sequential_faults(&mut state, &region, 18..19);
    assert_eq!(state.reserve_worker(0), Some(WorkerKind::Readahead));
}

#[test]
fn readahead_stream_ends_with_its_region() {
    let (shared, mapping) = create_shared(1);
    let mut state = shared.lock();
    let region = mapping.get_addresses();
    record_sequential_faults(&mut state, &region, 0..18);
    assert!(state.speculation.count_steps() > 0);
    state.shards.remove_region(&region).unwrap();
    state.route_events();
    assert_eq!(claim_step(&mut state), None);
}

#[test]
fn transition_of_a_range_follows_the_state_of_each_page_and_counts_per_chunk() {
    let (shared, mapping) = create_shared(2);
    let mut state = shared.lock();
    let region = mapping.get_addresses();
    let boundary = region.start + CHUNK_SIZE;
    let resident_run = boundary - 3 * PAGE_SIZE..boundary + 5 * PAGE_SIZE;
    state.shards[&resident_run].get_table_mut().apply_to_range(&resident_run, Transition::Install);
    state.shards[&(region.start..resident_run.end - PAGE_SIZE)]
        .get_table_mut()
        .apply_to_range(&(region.start..resident_run.end - PAGE_SIZE), Transition::Stage);
    let get_counts = |address: usize| {
        state.shards[address].get_table().get_region(address).unwrap().get_chunk(address).counts
    };
    assert_eq!([region.start, boundary].map(get_counts).map(|counts| counts.staged), [3, 4]);
    assert_eq!(
        state.shards[&region].get_table().find_run(&region, PageState::is_charged),
        Some(resident_run)
    );
    state.shards[&region].get_table_mut().apply_to_range(&region, Transition::Install);
    assert_eq!(
        (state.core.account.get_page_counts().charged, state.core.account.get_page_counts().staged),
        (2 * CHUNK_PAGES, 0)
    );
}

#[test]
fn speculation_leaves_a_page_absent_that_is_discarded_during_its_load() {
    let (shared, mapping) = create_shared(2);
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    let pages = [region.start, region.start + CHUNK_SIZE];
    let reservation = state.try_reserve_with_margin(2 * PAGE_SIZE).unwrap();
    let mut plan = state.shards[0].plan_speculation(pages.into(), Access::Write, reservation);
    let mut loader = Loader::for_background(shared.checksum_key, 2).unwrap();
    loader.load_pages(&mut plan.pages);
    state.shards[pages[0]].discard_range(&get_page_range(pages[0]));
    assert!(state.shards[0].finish_restore(plan, loader.get_pages()).is_empty());
    assert_eq!(pages.map(touch_page), [false, true]);
}

#[test]
fn page_whose_discard_is_in_progress_is_not_staged_after_a_new_registration() {
    let (shared, mapping) = create_shared(1);
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    let pages: Vec<_> = iterate_pages(&region).take(3).collect();
    pages.iter().for_each(|address| fill_page(&mut state, *address));
    // One event is read before the removal, and one after it. The kernel has dropped neither page.
    state.shards[pages[0]].discard_range(&get_page_range(pages[0]));
    let memory = state.shards.remove_region(&region).unwrap();
    state.shards[pages[2]].discard_range(&get_page_range(pages[2]));
    state
        .shards
        .add_region(StripedRegion {
            addresses: region.clone(),
            stripes: memory.into_iter().map(|memory| Region::new(memory).unwrap()).collect(),
        })
        .unwrap();
    state.shards[&region].stage_range(&region);
    assert_eq!(state.shards[&region].get_table().list_pages(&region, PageState::is_staged), [pages[1]]);
}

#[test]
fn split_keeps_the_pages_and_divides_the_counts_of_a_chunk() {
    let (shared, mapping) = create_shared(2);
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    let boundary = region.start + 2 * PAGE_SIZE;
    let pages: Vec<_> = iterate_pages(&region).take(5).chain([region.end - PAGE_SIZE]).collect();
    pages.iter().for_each(|address| fill_page(&mut state, *address));
    split_aligned(&region, CHUNK_SIZE).for_each(|chunk| assert!(state.shards[&chunk].stage_range(&chunk)));
    state.shards.split_region(boundary).unwrap();
    assert_eq!(state.shards.get_registered_ranges().to_vec(), [region.start..boundary, boundary..region.end]);
    let get_counts = |address: usize| {
        state.shards[address].get_table().get_region(address).unwrap().get_chunk(address).counts
    };
    let counts = [region.start, boundary, pages[5]].map(get_counts);
    assert_eq!(counts.map(|counts| (counts.charged, counts.staged)), [(2, 0), (3, 0), (1, 1)]);
    let memory = &get_region_mut(&mut state, pages[5]).memory;
    assert_eq!(memory.get_staged_pages(&get_page_range(pages[5]))[0][..2], [1, 0]);
}

#[test]
fn restore_protects_both_parts_of_a_split_region_until_it_ends() {
    let (shared, mapping) = create_shared(2);
    let parts = [mapping.get_addresses().start, mapping.get_addresses().start + CHUNK_SIZE];
    let get_counts =
        || parts.map(|part| shared.lock().shards[part].get_table().get_region(part).unwrap().restore_count);
    let guard = RestoreGuard::new(&shared, parts[1]);
    shared.lock().shards.split_region(parts[1]).unwrap();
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
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    fill_page(&mut state, region.end - PAGE_SIZE);
    // Each chunk has one page of entries, whose first read is a page fault.
    let initial_count = count_page_faults();
    state.shards.remove_region(&region).unwrap();
    assert!(count_page_faults() - initial_count < CHUNK_COUNT / 4);
    assert_eq!(state.core.account.get_footprint().charged_bytes, 0);
}

#[test]
fn split_at_a_chunk_boundary_keeps_the_resident_size_exact() {
    let (shared, mapping) = create_shared(2);
    let (mut state, address) = (shared.lock(), mapping.get_addresses().start);
    fill_page(&mut state, address);
    state.shards[address].get_table_mut().set_split_zero_count(address, 1);
    state.shards.split_region(address + CHUNK_SIZE).unwrap();
    state.shards[address].get_table_mut().apply_transition(address, Transition::FindAbsent);
    assert_eq!(state.get_statistics().resident_bytes, 0);
}

#[test]
fn access_that_is_repeated_after_its_refault_keeps_the_stored_copy() {
    let (shared, mapping) = create_shared(1);
    let (mut state, chunk) = (shared.lock(), mapping.get_addresses());
    let mut loader = Loader::for_faults(shared.checksum_key).unwrap();
    let mut read_page = |state: &mut ClientState, address| {
        let event = Event::Fault { address, is_write: false, thread_id: 0 };
        state.shards[0].record_events([event].into_iter(), Instant::now());
        if let Some(mut task) = begin_next_fault(state, 0)
            && let FaultWork::Restore(plan) = &mut task.work
        {
            loader.load_pages(&mut plan.pages);
            state.shards[0].finish_fault(task, loader.get_pages(), &mut None);
        }
        state.shards[address].get_table().get_state(address).unwrap()
    };
    let pages: Vec<_> = iterate_pages(&chunk).step_by(2).take(PROTECTED_FAULT_COUNT + 1).collect();
    for &address in &pages {
        for transition in [Transition::Install, Transition::Stage, Transition::Fill([1; 4])] {
            state.shards[address].get_table_mut().apply_transition(address, transition);
        }
        read_page(&mut state, address);
    }
    state.shards[&chunk].stage_range(&chunk);
    assert!(matches!(read_page(&mut state, pages[PROTECTED_FAULT_COUNT]), PageState::Kept(_)));
    assert_eq!(read_page(&mut state, pages[0]), PageState::Resident);
}

#[test]
fn wait_for_a_readahead_worker_counts_as_stall_time() {
    const WAIT_DURATION: Duration = Duration::from_secs(1);
    let (shared, mapping) = create_shared(1);
    let mut state = shared.lock();
    get_region_mut(&mut state, mapping.get_addresses().start).memory.properties.uses_huge_pages = false;
    let event_time = Instant::now() - WAIT_DURATION;
    let begin_fault = |state: &mut ClientState, address| {
        state.shards[0]
            .record_events([Event::Fault { address, is_write: true, thread_id: 0 }].into_iter(), event_time);
        begin_next_fault(state, 0)
    };
    record_sequential_faults(&mut state, &mapping.get_addresses(), 0..18);
    assert_eq!(state.reserve_worker(0), Some(WorkerKind::Readahead));
    let step = claim_step(&mut state).unwrap();
    assert!(begin_fault(&mut state, mapping.get_addresses().start + 18 * PAGE_SIZE).is_none());
    finish_step(&mut state, &step);
    assert!(state.get_stall_duration() >= WAIT_DURATION);
}

#[test]
fn chunk_index_agrees_with_a_scan_after_random_transitions_and_splits() {
    const CHUNK_COUNT: usize = 6;
    let (shared, mapping) = create_shared(CHUNK_COUNT);
    let (mut state, region, mut random) =
        (shared.lock(), mapping.get_addresses(), SmallRng::seed_from_u64(1));
    let table = state.shards[0].get_table_mut();
    for step_index in 1..20_000 {
        if step_index == 1 || step_index == 10_000 {
            let chunk_start = region.start + step_index % CHUNK_COUNT * CHUNK_SIZE;
            table.apply_to_range(&(chunk_start..chunk_start + CHUNK_SIZE), Transition::Keep);
            table.apply_to_range(&(chunk_start..chunk_start + CHUNK_SIZE), Transition::FindAbsent);
            table.split_region(chunk_start + PAGE_SIZE).unwrap();
        }
        let address = region.start
            + random.random_range(0..CHUNK_COUNT) * CHUNK_SIZE
            + random.random_range(0..2) * PAGE_SIZE;
        let location = SegmentLocation { slot: SegmentSlot(random.random_range(0..2)), page: PageIndex(0) };
        let transitions = [
            Transition::Keep,
            Transition::Stage,
            Transition::Publish(Ticket(0)),
            Transition::Commit { ticket: Ticket(0), location, checksum: 0 },
            Transition::Discard,
            Transition::FindAbsent,
        ];
        table.apply_transition(address, transitions[random.random_range(0..transitions.len())]);
        for filter in ChunkFilter::ALL {
            let matches =
                table.iterate_chunks(region.clone()).filter(|(_, chunk)| filter.matches(&chunk.counts));
            let found = table.find_chunks(filter, region.clone());
            assert!(
                found.map(|(range, _)| range).eq(matches.map(|(range, _)| range)),
                "{filter:?} at step {step_index}"
            );
        }
        for address in split_aligned(&region, CHUNK_SIZE).flat_map(|chunk| iterate_pages(&chunk).take(2)) {
            if let Some(location) = table.get_state(address).unwrap().get_segment_location() {
                assert_eq!(
                    table
                        .get_segment_chunks(location.slot)
                        .unwrap()
                        .iterate_ranges(get_page_range(address))
                        .count(),
                    1
                );
            }
        }
    }
}

#[test]
fn scattered_faults_allocate_nothing_once_the_queues_have_grown() {
    let (shared, mapping) = create_shared(2);
    let pages: Vec<_> = iterate_pages(&mapping.get_addresses()).step_by(2).collect();
    for &address in &pages {
        for transition in [Transition::Install, Transition::Stage, Transition::Fill([1; 4])] {
            shared.lock().shards[address].get_table_mut().apply_transition(address, transition);
        }
    }
    let mut loader = Loader::for_faults(shared.checksum_key).unwrap();
    shared.handles[0].woken_ranges.lock().reserve(pages.len());
    // Of two overlapping faults, one is woken after the unlock and the other by its copy.
    let mut resolve_faults = |addresses: &[usize]| {
        let events = addresses.iter().map(|&address| Event::Fault { address, is_write: false, thread_id: 0 });
        shared.lock().shards[0].record_events(events, Instant::now());
        for _ in addresses {
            let mut task = begin_next_fault(&mut shared.lock(), 0).unwrap();
            let FaultWork::Restore(plan) = &mut task.work else { panic!("the fault restores no page") };
            loader.load_pages(&mut plan.pages);
            shared.lock().shards[0].finish_fault(task, loader.get_pages(), &mut None);
        }
    };
    let (first_pages, later_pages) = pages.split_at(128);
    assert!(count_allocations(|| first_pages.chunks(2).for_each(&mut resolve_faults)) > 0);
    assert_eq!(count_allocations(|| later_pages.chunks(2).for_each(&mut resolve_faults)), 0);
    assert_eq!(shared.lock().get_statistics().refault_count, pages.len() as u64);
}
