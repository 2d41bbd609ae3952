//! Shows the heuristics each fault on an absent page, and adds the pages that they predict to its task.

use std::sync::Arc;
use std::time::Duration;

use coldpool_segment::PAGE_SIZE;

use super::state::ClientState;
use super::worker_counts::WorkerKind;
use crate::addresses::{
    Addresses, CHUNK_SIZE, DISK_RUN_PAGES, get_bounds, get_page_range, intersect, split_aligned,
};
use crate::allowance::Purpose;
use crate::core::Claimant;
use crate::fault::Fault;
use crate::heuristics::speculation::{FaultView, PageKind, Prediction};
use crate::page_state::PageState;
use crate::shard::FaultTask;
use crate::store::copy_cache::CopyCache;

/// Parallel readers have stopped after this long without a fault.
const PARALLEL_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether a page in `state` is restored before a thread asks for it. That never waits for the disk.
pub fn is_prefetchable(state: PageState) -> bool {
    !state.is_charged() && !matches!(state, PageState::Spilled(_))
}

/// Returns what the thread of `fault` will need next, or `None` if the fault now waits for a readahead worker.
pub fn predict_pages(client: &mut ClientState, fault: &Fault, state: PageState) -> Option<Prediction> {
    let address = fault.address;
    if state.is_charged() {
        return Some(Prediction::for_page(address));
    }
    let copy_bytes = get_copy_limit(client);
    let ClientState { core, shards, speculation, workers, .. } = client;
    let region = shards[address].get_table().get_region(address).expect("the page is registered");
    let counts = core.account.get_page_counts();
    let view = FaultView {
        region: shards.find_registered_range(address).expect("the page is registered"),
        page_kind: match state {
            PageState::Unpopulated if region.is_fresh_huge_chunk(address) => PageKind::FreshHugeChunk,
            PageState::Unpopulated if !region.may_prefill(address) => PageKind::PreservedHole,
            _ if state.is_stored() => PageKind::Stored,
            _ => PageKind::Untouched,
        },
        stored_bytes: (counts.evicted + counts.kept) * PAGE_SIZE,
        copy_bytes,
        spare_bytes: core.get_spare_bytes(),
        is_memory_short: !core.may_prefetch(),
        is_resident: &|addresses| shards.is_charged(addresses),
        count_evicted_pages: &|block| {
            region
                .iterate_states(block)
                .filter(|(_, state)| matches!(state, PageState::Evicted { .. }))
                .count()
        },
    };
    let prediction = speculation.record_fault(fault, &view);
    if prediction.has_parallel_sequences {
        let end_time = core.get_time() + PARALLEL_READ_TIMEOUT;
        core.record_parallel_reads(end_time);
        shards[address].keep_zero_pages_until(end_time);
    }
    match prediction.timeout.filter(|_| !fault.may_block && workers.get_count(WorkerKind::Readahead) > 0) {
        Some(timeout) => {
            shards[address].faults.defer_fault(*fault, fault.event_time + timeout);
            None
        }
        None => Some(prediction),
    }
}

/// Leaves the predicted untouched chunks to the kernel until the next report. Returns whether that resolved the fault.
pub fn begin_bypass(client: &mut ClientState, address: usize, prediction: &Prediction) -> bool {
    let Some(window) = prediction.bypass.as_ref().filter(|_| !client.core.has_shortage()) else {
        return false;
    };
    let chunks = split_aligned(window, CHUNK_SIZE);
    let Some(last_chunk) = chunks.take_while(|chunk| client.shards[chunk].can_bypass_chunk(chunk)).last()
    else {
        return false;
    };
    let chunks = window.start..last_chunk.end;
    let Some(reservation) = client.try_reserve_with_margin(chunks.len()) else { return false };
    for stripe in client.shards.iterate_stripes(&chunks) {
        client.shards[&stripe].begin_bypass(&stripe, &reservation);
    }
    client.shards[address].faults.mark_ready(get_page_range(address));
    client.speculation.record_bypass(address, chunks.end);
    client.core.account.mark_changed();
    true
}

/// Makes `task` restore the first pages of `prediction` too. The thread that has taken the fault is running and has
/// the decoder's state in its cache, so a short run costs it less than waking a worker would.
pub fn extend_task(client: &mut ClientState, task: &mut FaultTask, prediction: &Prediction) {
    let address = task.get_address();
    if prediction.addresses.len() <= PAGE_SIZE {
        return;
    }
    let region = client.shards[address].get_table().get_region(address).expect("the page is registered");
    let mut run = intersect(&prediction.addresses, &region.get_chunk_range(address));
    let states = region.iterate_states(&run).filter(|(page, _)| *page != address);
    // A fault that waits for the disk takes along the pages of nearby slots, which need a read or two in all.
    let is_extra = |state| match (state, task.get_spill_slot()) {
        (PageState::Spilled(location), Some(slot)) => {
            (location.slot.abs_diff(slot) as usize) < DISK_RUN_PAGES
        }
        (_, slot) => slot.is_none() && is_prefetchable(state),
    };
    let max_count = task.get_max_page_count() - 1;
    let pages: Vec<_> =
        states.filter(|(_, state)| is_extra(*state)).map(|(page, _)| page).take(max_count).collect();
    if pages.len() == max_count {
        run.end = get_bounds(&pages).map_or(run.end, |bounds| bounds.end.max(address + PAGE_SIZE));
    }
    // The thread will very probably fault on these pages, so they may ask the service for memory as its faults would.
    let may_extend = task.can_extend() && !client.core.has_shortage();
    match may_extend.then(|| client.try_reserve(Claimant::Growth, pages.len() * PAGE_SIZE)).flatten() {
        Some(reservation) => {
            let copy_cache = prediction.is_transient.then(|| get_copy_cache(client)).flatten();
            client.shards[address].extend_task(task, pages, reservation, copy_cache);
        }
        None => run = address..address + PAGE_SIZE,
    }
    let may_prefetch = client.core.may_prefetch()
        && client.try_reserve_with_margin(WorkerKind::Readahead.get_bytes()).is_some();
    client.speculation.claim_run(address, &run, may_prefetch);
}

/// With the workers' half, this leaves an eighth of the buffer limit and the publication margin to the next request.
fn get_copy_limit(client: &ClientState) -> usize {
    client.core.account.get_footprint().get_buffer_limit() * 3 / 8
}

/// Returns the cache for pages that will be evicted behind their reader, and gives it what memory there is. The last
/// readahead worker frees it.
pub fn get_copy_cache(client: &mut ClientState) -> Option<Arc<CopyCache>> {
    const MIN_GROWTH_BYTES: usize = 256 << 10;
    let (limit_bytes, account) = (get_copy_limit(client), &client.core.account);
    let has_worker = client.workers.get_count(WorkerKind::Readahead) > 0;
    let cache = has_worker.then(|| client.copy_cache.get_or_insert_default())?;
    let bytes = limit_bytes.saturating_sub(cache.get_bytes()).min(account.get_available_buffer_bytes(0) / 2);
    if bytes >= MIN_GROWTH_BYTES {
        cache.grow(account.reserve_bytes(Purpose::Buffer, bytes));
    }
    Some(Arc::clone(cache))
}

/// Wakes the faults in `addresses` that wait for a worker.
pub fn wake_waiting_faults(client: &mut ClientState, addresses: &Addresses) {
    for stripe in client.shards.iterate_stripes(addresses) {
        client.shards[&stripe].faults.wake_deferred_faults(|address, _| stripe.contains(&address));
    }
}
