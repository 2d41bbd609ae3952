//! Decides what becomes of a fault: the shard resolves it at once, it gets a task, or it waits for memory or readahead.

use std::time::Instant;

use coldpool_segment::PAGE_SIZE;

use super::prefetching::{begin_bypass, extend_task, predict_pages};
use super::state::ClientState;
use crate::addresses::CHUNK_SIZE;
use crate::allowance::Reservation;
use crate::core::Claimant;
use crate::fault::Fault;
use crate::page_state::{Access, FaultAction, PageState};
use crate::shard::FaultTask;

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
    if shard.handle_fault_without_memory(fault, state, speculation.is_in_pass(fault.event_time)) {
        return None;
    }
    let prediction = predict_pages(client, &fault, state)?;
    if begin_bypass(client, address, &prediction) || map_zero_chunk(client, &fault, state) {
        return None;
    }
    let mut task = begin_task(client, fault, state)?;
    extend_task(client, &mut task, &prediction);
    Some(task)
}

/// Returns whether `fault` was the first read of a fresh huge chunk, and all of that chunk is mapped now.
fn map_zero_chunk(client: &mut ClientState, fault: &Fault, state: PageState) -> bool {
    state.plan_fault() == FaultAction::InstallZeros
        && fault.access == Access::Read
        && client.shards[fault.address].get_table().is_fresh_huge_chunk(fault.address)
        && (client.try_reserve_with_margin(CHUNK_SIZE)).is_some_and(|reservation| {
            client.shards[fault.address].map_zero_chunk(fault.address, reservation)
        })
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
