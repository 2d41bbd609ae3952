//! Decides what becomes of a fault: the shard resolves it at once, it gets a task, or it waits for memory or readahead.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use super::state::ClientState;
use super::worker_counts::WorkerKind;
use crate::addresses::{Addresses, CHUNK_SIZE, STEP_SIZE};
use crate::allowance::Reservation;
use crate::core::Claimant;
use crate::fault::Fault;
use crate::heuristics::prefetch::ChunkView;
use crate::heuristics::readahead::RegionView;
use crate::page_state::{Access, FaultAction, PageState};
use crate::shard::FaultTask;

/// Limit on the time that a fault waits for a readahead worker.
const MAX_STEP_WAIT: Duration = Duration::from_millis(1);
/// The same limit for a long sequential reader: about the time that it would take to fault through a step.
const MAX_STREAM_WAIT: Duration = Duration::from_millis(16);
/// Parallel readers have stopped after this long without a fault.
const PARALLEL_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Resolves the pending faults of shard `index` until one needs work outside the lock.
/// [`crate::shard::Shard::finish_fault`] must follow.
pub fn begin_next_fault(client: &mut ClientState, index: usize) -> Option<FaultTask> {
    std::iter::from_fn(|| {
        client.shards.get_shard_mut(index).faults.pop_fault().map(|fault| begin_fault(client, index, fault))
    })
    .flatten()
    .next()
}

/// Like [`begin_next_fault`], for the faults on spilled pages. It takes the shards in turn, from `first_index` on.
pub fn begin_next_disk_fault(client: &mut ClientState, first_index: usize) -> Option<FaultTask> {
    let shard_count = client.shards.get_shard_count();
    (first_index..first_index + shard_count).map(|index| index % shard_count).find_map(|index| {
        std::iter::from_fn(|| {
            client
                .shards
                .get_shard_mut(index)
                .faults
                .pop_disk_fault()
                .map(|fault| begin_fault(client, index, fault))
        })
        .flatten()
        .next()
    })
}

fn begin_fault(client: &mut ClientState, shard_index: usize, fault: Fault) -> Option<FaultTask> {
    let (ClientState { core, shards, speculation, .. }, address) = (&mut *client, fault.address);
    // The pin reserve orders waiting faults by their time.
    core.set_time(Instant::now());
    // Outside the regions, the address does not tell the shard.
    let state = shards.get_shard_mut(shard_index).inspect_fault(&fault)?;
    core.track_pin_reserve_owner(&fault, shards);
    let shard = &mut shards[address];
    // Another thread, or this one before a signal, has asked for the page already.
    if shard.faults.is_claimed(address, state) {
        return None;
    }
    if state.is_staged() && core.must_await_refill(&fault) {
        core.add_memory_waiter(fault);
        return None;
    }
    if state.is_staged()
        && let Some(wake_time) = core.get_throttle_deadline(fault.event_time)
    {
        shard.faults.defer_fault(fault, wake_time);
        return None;
    }
    if shard.handle_fault_without_memory(fault, state, speculation.is_in_pass(fault.event_time))
        || map_zero_chunk(client, &fault, state)
        || !fault.may_block && defer_to_readahead(client, fault, state)
    {
        return None;
    }
    let task = begin_task(client, fault, state)?;
    if !state.is_charged() {
        record_absent_fault(client, &task.get_mapped_range(), &fault);
    }
    if matches!(state, PageState::Evicted { .. }) {
        record_pool_fault(client, &fault);
    }
    Some(task)
}

/// Returns whether `fault` was the first read of a fresh huge chunk, and all of that chunk is mapped now.
fn map_zero_chunk(client: &mut ClientState, fault: &Fault, state: PageState) -> bool {
    let is_mapped = state.plan_fault() == FaultAction::InstallZeros
        && fault.access == Access::Read
        && client.shards[fault.address].get_table().is_fresh_huge_chunk(fault.address)
        && (client.try_reserve_with_margin(CHUNK_SIZE)).is_some_and(|reservation| {
            client.shards[fault.address].map_zero_chunk(fault.address, reservation)
        });
    if is_mapped {
        record_absent_fault(
            client,
            &(fault.address..(fault.address + 1).next_multiple_of(CHUNK_SIZE)),
            fault,
        );
    }
    is_mapped
}

/// Returns whether `fault` waits for a readahead worker.
fn defer_to_readahead(client: &mut ClientState, fault: Fault, state: PageState) -> bool {
    let address = fault.address;
    if fault.access == Access::Read
        && client.workers.get_count(WorkerKind::Readahead) > 0
        && client.speculation.readahead.throttle_pass(address)
    {
        client.shards[fault.address].faults.defer_fault(fault, fault.event_time + MAX_STEP_WAIT);
        return true;
    }
    // A worker that is decoding the page wakes the guest itself. Racing it page by page would slow both.
    let Some(timeout) = (!state.is_charged()).then(|| choose_readahead_timeout(client, address)).flatten()
    else {
        return false;
    };
    client.shards[fault.address].faults.defer_fault(fault, fault.event_time + timeout);
    record_absent_fault(client, &(address..address), &fault);
    true
}

/// How long a fault at `address` should wait for a readahead worker, if at all.
fn choose_readahead_timeout(client: &mut ClientState, address: usize) -> Option<Duration> {
    let readahead = &client.speculation.readahead;
    let is_claimed = readahead.is_worth_awaiting(address);
    if !readahead.is_in_long_stream(address) {
        return is_claimed.then_some(MAX_STEP_WAIT);
    }
    let is_queued = readahead.is_unclaimed(address) && client.workers.get_count(WorkerKind::Readahead) > 0;
    (is_claimed || is_queued && client.try_reserve_with_margin(STEP_SIZE).is_some())
        .then_some(MAX_STREAM_WAIT)
}

/// Returns `None` if `fault` waits for memory.
fn begin_task(client: &mut ClientState, fault: Fault, state: PageState) -> Option<FaultTask> {
    // As without the client, reading untouched memory allocates none.
    if fault.access != Access::Read
        && fault.may_map_huge_page
        && state == PageState::Unpopulated
        && client.shards[fault.address].get_table().is_fresh_huge_chunk(fault.address)
    {
        client.unmap_zero_pages_for(Claimant::Growth, CHUNK_SIZE);
        let shard = &mut client.shards[fault.address];
        match client.core.reserve_huge_page() {
            Ok(reservation) => return Some(shard.begin_chunk_task(fault, reservation)),
            Err(Some(wake_time)) => {
                shard.faults.defer_fault(fault, wake_time);
                return None;
            }
            Err(None) => {}
        }
    }
    let reservation = if state.is_charged() {
        Reservation::default()
    } else {
        client.unmap_zero_pages_for(Claimant::Growth, PAGE_SIZE);
        client.core.reserve_fault_page(fault)?
    };
    Some(client.shards[fault.address].begin_page_task(fault, state, reservation))
}

/// Shows readahead a fault on an absent page, for which the pages of `mapped` need none.
fn record_absent_fault(client: &mut ClientState, mapped: &Addresses, fault: &Fault) {
    let ClientState { core, shards, speculation, .. } = client;
    let region = shards[fault.address].get_table().get_region(mapped.start).expect("the page is registered");
    let counts = core.account.get_page_counts();
    let view = RegionView {
        addresses: shards.find_registered_range(mapped.start).expect("the page is registered"),
        stored_bytes: (counts.evicted + counts.kept) * PAGE_SIZE,
        is_preserved_hole: region.get_state(mapped.start) == PageState::Unpopulated
            && !region.may_prefill(mapped.start),
        is_resident: |addresses| shards.is_charged(addresses),
    };
    speculation.readahead.record_fault(mapped, fault.access, &view);
    if fault.access == Access::Read && speculation.readahead.is_sequential_at(mapped.start) {
        speculation.record_sequential_reader(fault.thread_id);
    }
    if speculation.readahead.has_parallel_readers() {
        let end_time = core.get_time() + PARALLEL_READ_TIMEOUT;
        core.record_parallel_reads(end_time);
        shards[fault.address].keep_zero_pages_until(end_time);
    }
}

/// Shows the prefetcher a fault on a page in the pool, after readahead has seen it.
fn record_pool_fault(client: &mut ClientState, fault: &Fault) {
    let (ClientState { core, shards, speculation, .. }, address) = (client, fault.address);
    let shard = &mut shards[address];
    if !speculation.readahead.is_sequential_at(address)
        && core.may_prefetch()
        && let Some(region) = shard.get_table().get_region(address)
    {
        let counts = core.account.get_page_counts();
        let used_count = counts.charged - counts.zero_mapped + counts.evicted + counts.spilled;
        let share = region.get_chunk(address).counts.evicted as f64 / used_count as f64;
        let addresses = region.get_chunk_range(address);
        let cluster = &mut shard.get_history_mut(address).expect("the page is registered").cluster;
        speculation.prefetcher.record_fault(
            address,
            ChunkView { addresses, cluster, share },
            fault.event_time,
        );
    }
}
