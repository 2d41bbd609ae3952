//! Faults at the allowance, together with the spill thread's steps.

use std::time::{Duration, Instant};

use coldpool_linux::userfaultfd::Event;
use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_SIZE, iterate_pages};
use crate::allowance::{AllowanceController, Purpose, ReclaimKind};
use crate::core::{PageProbe, SpillFileSummary, SpillTask, THROTTLE_DURATION};
use crate::runtime::faults::begin_next_fault;
use crate::runtime::shared::Shared;
use crate::runtime::spill_thread::{begin_batch, finish_batch, get_stall_deadline};
use crate::runtime::state::ClientState;
use crate::runtime::worker_counts::WorkerKind;
use crate::shard::FaultTask;
use crate::store::spill_file::SpillWriter;
use crate::test_support::{add_spill_file, create_shared, fill_page};

fn begin_write_faults(state: &mut ClientState, addresses: &[usize]) -> Option<FaultTask> {
    let events = addresses.iter().map(|&address| Event::Fault { address, is_write: true, thread_id: 0 });
    state.shards[0].record_events(events, Instant::now());
    begin_next_fault(state, 0)
}

#[test]
fn faults_get_half_of_what_is_spilled_while_the_vm_exceeds_its_allowance() {
    let (shared, mapping) = create_shared(2);
    let mut spill_batch = add_spill_file(&shared);
    let pages: Vec<_> = iterate_pages(&mapping.get_addresses()).collect();
    let (filled_pages, absent_pages) = pages.split_at(900);
    let mut state = shared.lock();
    let (used_bytes, spill_bytes) =
        (state.core.account.get_footprint().get_used_bytes(), pages.len() * PAGE_SIZE);
    state.core.account.allowance = AllowanceController::default();
    state.core.account.allowance.add_grant(used_bytes);
    state.core.account.allowance.set_reserved_spill_bytes(spill_bytes);
    state.core.record_spill_recovery();
    filled_pages.iter().for_each(|address| fill_page(&mut state, *address));
    assert!(begin_write_faults(&mut state, absent_pages).is_none());
    drop(state);

    spill_batch();
    let mut state = shared.lock();
    assert_eq!(std::iter::from_fn(|| begin_next_fault(&mut state, 0)).count(), SPILL_BATCH_PAGES / 2);
    assert!(state.core.account.exceeds_allowance());
}

#[test]
fn oldest_fault_gets_the_pin_reserve_if_a_search_finds_only_a_few_pages() {
    let (shared, mapping) = create_shared(16);
    let mut spill_batch = add_spill_file(&shared);
    let pages: Vec<_> = mapping.get_addresses().step_by(CHUNK_SIZE).map(|start| start + PAGE_SIZE).collect();
    let mut state = shared.lock();
    pages.iter().for_each(|address| fill_page(&mut state, *address));
    // The search passes over protected pages as it does over pinned ones.
    pages[..15].iter().for_each(|address| state.shards[*address].protect_page(*address));
    let used_bytes = state.core.account.get_footprint().get_used_bytes();
    state.core.account.allowance = AllowanceController::default();
    state.core.account.allowance.add_grant(used_bytes);
    state.core.account.allowance.set_reserved_spill_bytes(mapping.get_addresses().len());
    state.core.record_spill_recovery();
    assert!(begin_write_faults(&mut state, &[pages[0] + PAGE_SIZE]).is_none());
    drop(state);

    spill_batch();
    assert!(shared.lock().core.get_available_pin_reserve() > 0);
    spill_batch();
    assert_eq!(shared.lock().core.account.get_page_counts().spilled, 1);
}

#[test]
fn excess_without_a_victim_is_searched_again_only_after_a_delay() {
    let (shared, mapping) = create_shared(1);
    let mut spill_batch = add_spill_file(&shared);
    let (mut state, address, start_time) = (shared.lock(), mapping.get_addresses().start, Instant::now());
    state.core.account.allowance = AllowanceController::default();
    state.core.record_spill_recovery();
    let spill_bytes = state.core.account.allowance.get_spill_target(&state.core.account.get_footprint());
    state.core.account.allowance.set_reserved_spill_bytes(spill_bytes);
    let plan_task = |state: &mut ClientState| {
        state.core.set_time(start_time);
        state.core.plan_spill_task(SpillFileSummary { allocated_bytes: 0, offered_count: 0 }, true)
    };
    assert_eq!(plan_task(&mut state), None);

    fill_page(&mut state, address);
    state.shards[address].protect_page(address);
    assert_eq!(plan_task(&mut state), Some(SpillTask::WriteBatch));
    state.run_unlocked(&mut spill_batch);
    state.core.advance_reclaim(0);
    assert_eq!(plan_task(&mut state), None);
}

#[test]
fn stall_behind_a_disk_call_continues_if_its_fault_is_resumed_in_vain() {
    let (shared, mapping) = create_shared(1);
    let mut state = shared.lock();
    state.core.account.allowance = AllowanceController::default();
    let used_bytes = state.core.account.get_footprint().get_used_bytes();
    state.core.account.allowance.add_grant(used_bytes + PAGE_SIZE);
    let buffer = state.core.account.reserve_bytes(Purpose::Buffer, PAGE_SIZE);
    state.core.disk.begin_call(None, Instant::now());
    assert!(begin_write_faults(&mut state, &[mapping.get_addresses().start]).is_none());
    let deadline = get_stall_deadline(&shared, &state).unwrap();

    drop(buffer);
    assert!(state.route_events().fault_worker);
    let _buffer = state.core.account.reserve_bytes(Purpose::Buffer, PAGE_SIZE);
    assert!(begin_next_fault(&mut state, 0).is_none());
    assert_eq!(get_stall_deadline(&shared, &state), Some(deadline));
}

#[test]
fn resumed_fault_gets_the_freed_memory_or_keeps_its_spill_deadline() {
    let (shared, mapping) = create_shared(1);
    shared.lock().core.account.allowance = Default::default();
    drop(add_spill_file(&shared));
    let (mut state, start_time) = (shared.lock(), Instant::now());
    let used_bytes = state.core.account.get_footprint().get_used_bytes();
    state.core.account.allowance.add_grant(used_bytes);
    let addresses = iterate_pages(&mapping.get_addresses()).step_by(8).take(2);
    state.shards[0].record_events(
        addresses.map(|address| Event::Fault { address, is_write: true, thread_id: 1 }),
        start_time,
    );
    assert!(begin_next_fault(&mut state, 0).is_none());
    let get_deadline = |state: &mut ClientState| {
        state.core.set_time(start_time);
        state.core.get_spill_deadline()
    };
    let deadline = get_deadline(&mut state);
    assert!(deadline.is_some());

    let worker_bytes = WorkerKind::Fault.get_bytes();
    state.core.account.allowance.add_grant(worker_bytes);
    assert!(state.route_events().fault_worker);
    assert_eq!(state.reserve_worker(0), None);
    let _buffer = state.core.account.reserve_bytes(Purpose::Buffer, worker_bytes);
    assert!(begin_next_fault(&mut state, 0).is_none());
    assert_eq!(get_deadline(&mut state), deadline);
}

/// Returns a client whose resident pages exceed its allowance by `excess_bytes`, and those pages.
fn create_full_vm(excess_bytes: usize) -> (Shared, Addresses) {
    let (shared, mapping) = create_shared(8);
    drop(add_spill_file(&shared));
    let (mut state, region) = (shared.lock(), mapping.get_addresses());
    let resident = region.start..region.end - PAGE_SIZE;
    iterate_pages(&resident).for_each(|address| fill_page(&mut state, address));
    let used_bytes = state.core.account.get_footprint().get_used_bytes();
    state.core.account.allowance = AllowanceController::default();
    state.core.account.allowance.add_grant(used_bytes - excess_bytes);
    state.core.account.allowance.set_reserved_spill_bytes(2 * region.len());
    state.core.record_spill_recovery();
    drop(state);
    (shared, resident)
}

/// Returns whether a fault on the page at `address` has mapped it or has a task.
fn access_page(state: &mut ClientState, address: usize, event_time: Instant) -> bool {
    state.shards[0]
        .record_events([Event::Fault { address, is_write: true, thread_id: 0 }].into_iter(), event_time);
    begin_next_fault(state, 0).is_some() || state.shards.is_page_mapped(address)
}

/// Writes a batch for `duration`, during which the guest takes back all of its pages.
fn run_undone_write(state: &mut ClientState, duration: Duration) {
    state.shards.stage_next_chunk();
    let (mut batch, mut writer) =
        (begin_batch(state, SPILL_BATCH_PAGES).unwrap(), SpillWriter::new().unwrap());
    assert_eq!(batch.addresses.len(), SPILL_BATCH_PAGES);
    batch.start_time -= duration;
    writer.begin_batch().unwrap();
    assert!(state.shards[0].copy_spill_batch(&batch, &mut writer));
    assert!(batch.addresses.iter().all(|address| access_page(state, *address, Instant::now())));
    state.core.set_time(Instant::now());
    finish_batch(state, &batch, &mut writer, true);
}

#[test]
fn guest_that_undoes_the_writes_of_a_reclaim_is_throttled_until_its_end() {
    let (shared, resident) = create_full_vm(0);
    let (mut state, start_time) = (shared.lock(), Instant::now());
    run_undone_write(&mut state, THROTTLE_DURATION);
    state.core.account.allowance.begin_reclaim(4 << 20, ReclaimKind::InUse);
    assert_eq!(state.core.get_throttle_deadline(start_time), None);

    run_undone_write(&mut state, THROTTLE_DURATION);
    assert!(state.core.get_throttle_deadline(start_time).is_some());
    assert_eq!(state.core.get_throttle_deadline(Instant::now() + THROTTLE_DURATION), None);

    let staged_page =
        state.shards[&resident].get_table().find_run(&resident, |state| state.is_staged()).unwrap().start;
    assert!(!access_page(&mut state, staged_page, start_time));
    assert!(state.shards.summarize_faults().wake_time.is_some());
    state.core.finish_reclaim();
    assert!(access_page(&mut state, staged_page, start_time));
}

#[test]
fn undone_write_gives_faults_no_memory_beyond_the_allowance() {
    let (shared, resident) = create_full_vm(2 << 20);
    let mut state = shared.lock();
    run_undone_write(&mut state, Duration::ZERO);
    assert!(!access_page(&mut state, resident.end, Instant::now()));
}
