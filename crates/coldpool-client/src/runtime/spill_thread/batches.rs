//! Writes the coldest pages to the spill file, and reads spilled pages back.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use coldpool_linux::thread::Yielder;
use coldpool_segment::{PAGE_SIZE, Page};

use super::disk_calls::{call_device, get_current_file, get_device};
use crate::addresses::iterate_runs;
use crate::core::{Claimant, SpillWrite, UNSPILL_BATCH_PAGES};
use crate::page_state::{Access, PageState};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::{ChunkFilter, RestorePlan, SpillBatch};
use crate::store::loader::{Loader, Source};
use crate::store::spill_file::SpillWriter;

/// Limit on the additional chunks that are staged for one batch while the guest is throttled.
const THROTTLE_CHUNK_COUNT: usize = 32;
/// Limit on the chunks that the hands visit for one batch.
const HAND_STEP_COUNT: usize = 4;

/// Returns whether it has freed memory. `write_pages` gets the file in which the batch has its slots.
pub fn write_batch(
    shared: &Shared,
    writer: &mut SpillWriter,
    write_pages: impl FnOnce(&mut SpillWriter, &File) -> io::Result<()>,
) -> io::Result<bool> {
    let mut yielder = Yielder::default();
    if shared.run_step(&mut yielder, |state| state.shards.free_pages_without_storage()) {
        shared.run_step(&mut yielder, |state| state.core.advance_reclaim(0));
        return Ok(true);
    }
    writer.begin_batch()?;
    let Some(batch) = select_batch(shared, writer.get_capacity(), &mut yielder) else {
        shared.run_step(&mut yielder, |state| state.core.record_missing_victims(&mut state.shards));
        shared.control_waker.wake();
        return Ok(false);
    };
    let copy_batch = |state: &mut ClientState| {
        state.shards[batch.chunk_start].copy_spill_batch(&batch, writer).then(|| get_current_file(shared))
    };
    let result = if shared.check_direct_io().is_ok()
        && let Some(file) = shared.run_step(&mut yielder, copy_batch)
    {
        write_pages(writer, &file).map(|()| true)
    } else {
        Ok(false)
    };
    let is_written = matches!(result, Ok(true));
    shared.run_step(&mut yielder, |state| finish_batch(state, &batch, writer, is_written));
    result
}

pub fn read_batch(shared: &Shared) -> io::Result<()> {
    let (mut loader, mut yielder) =
        (Loader::for_background(shared.checksum_key, UNSPILL_BATCH_PAGES)?, Yielder::default());
    let Some(mut plan) = shared.run_step(&mut yielder, plan_unspill_batch) else { return Ok(()) };
    // A read that hangs on an earlier disk must not count against the present one.
    let current_file = get_current_file(shared);
    let replaced_file = plan.pages.iter().find_map(|page| match &page.source {
        Source::Spill(read) => Some(read.get_file()).filter(|file| !Arc::ptr_eq(file, &current_file)),
        _ => None,
    });
    let result = call_device(shared, get_device(replaced_file.unwrap_or(&current_file)), || {
        loader.load_pages(&mut plan.pages);
        Ok(())
    });
    shared.run_step(&mut yielder, |state| finish_unspill_batch(state, plan, loader.get_pages()));
    result
}

/// Stages later victims along with each batch. If the hands find none, it tries every chunk once.
fn select_batch(shared: &Shared, page_count: usize, yielder: &mut Yielder) -> Option<SpillBatch> {
    shared.run_step(yielder, |state| state.shards.record_demand(page_count));
    let _ = (0..HAND_STEP_COUNT).all(|_| shared.run_step(yielder, |state| state.shards.advance_hands(0, 0)));
    // A throttle delays only the threads that touch a staged page.
    let stage_for_throttle = |state: &mut ClientState| {
        state.core.get_throttle_deadline(Instant::now()).is_some() && state.shards.stage_next_chunk()
    };
    let _ = (0..THROTTLE_CHUNK_COUNT).all(|_| shared.run_step(yielder, stage_for_throttle));
    // Returns `None` to continue the search.
    let mut run_step = |step_count: usize| {
        shared.run_step(yielder, |state| {
            if step_count > 0 {
                state.shards.stage_next_chunk();
            }
            if state.core.are_victims_scarce(step_count) {
                Some(None)
            } else {
                begin_batch(state, page_count).map(Some)
            }
        })
    };
    let result = run_step(0).or_else(|| {
        let chunk_count = shared.lock().shards.count_chunks();
        (1..=chunk_count).find_map(run_step)
    });
    result.flatten()
}

/// Takes up to `max_count` pages of the coldest chunk, as far as slots are free. [`finish_batch`] must follow.
pub fn begin_batch(state: &mut ClientState, max_count: usize) -> Option<SpillBatch> {
    let page_count = max_count.min(state.core.account.count_reserved_free_slots());
    let chunk = state.shards.find_coldest_chunk()?.addresses;
    state.shards[&chunk].select_spill_batch(&chunk, page_count).inspect(|_| state.core.begin_spill_write())
}

pub fn finish_batch(state: &mut ClientState, batch: &SpillBatch, writer: &mut SpillWriter, is_written: bool) {
    let freed_count = state.shards[batch.chunk_start].finish_spill_batch(batch, writer, is_written);
    let write = SpillWrite { start_time: batch.start_time, page_count: batch.addresses.len(), freed_count };
    state.core.finish_spill_write((is_written && write.page_count > 0).then_some(write));
}

/// Plans the restore of the next spilled pages, which lie in one chunk.
fn plan_unspill_batch(state: &mut ClientState) -> Option<RestorePlan> {
    let cursor = state.spill_thread.read_cursor;
    let chunk = state.shards.find_chunks_from(ChunkFilter::Spilled, cursor).next()?;
    let part = if chunk.contains(&cursor) { cursor..chunk.end } else { chunk };
    let mut pages =
        state.shards[&part].get_table().list_pages(&part, |state| matches!(state, PageState::Spilled(_)));
    state.spill_thread.read_cursor = pages.get(UNSPILL_BATCH_PAGES).copied().unwrap_or(part.end);
    pages.truncate(UNSPILL_BATCH_PAGES);
    let reservation = state.try_reserve(Claimant::Growth, pages.len() * PAGE_SIZE)?;
    Some(state.shards.plan_restore(pages, Access::Write, reservation))
}

/// Maps the pages of `plan`, and queues them for the pool. One that cannot be read stays where it is, and
/// only an access to it stops the VM.
fn finish_unspill_batch(state: &mut ClientState, plan: RestorePlan, contents: &mut [Page]) {
    let pages: Vec<_> = plan.pages.iter().map(|page| page.address).collect();
    let failures = state.shards.finish_restore(plan, contents);
    state.core.record_spill_read(!failures.is_empty());
    state.spill_thread.restored_pages.extend(iterate_runs(&pages));
}
