//! The client's side of compaction: reports live references and switches them to new segments.

use std::collections::BTreeMap;
use std::time::Instant;

use coldpool_linux::thread::Yielder;
use coldpool_protocol::{MAX_RELOCATION_MOVES, PageReference};
use coldpool_segment::{PAGE_SIZE, PageComparator, PageIndex, SegmentId};

use super::batch::{MAX_VALIDATION_WORKERS, resolve_segments};

use crate::page_state::{SegmentLocation, SegmentSlot};
use crate::runtime::parallel::{count_useful_workers, run_in_parallel};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::ChunkSet;

/// Bounds the memory of pending moves, and the scans of a round that moves every page, whatever the VM's size.
const PAGES_PER_PENDING_MOVE: usize = 32;

/// Returns, for each of `ids`, the bitmap of its referenced pages.
///
/// A kept page gives up its reference here. It may have been written, and copying it would only cost time and
/// memory. During a read-only pass it is about to leave RAM again, and stays live.
pub fn collect_live_pages(shared: &Shared, ids: &[SegmentId]) -> Vec<Vec<u8>> {
    let segments = resolve_segments(shared, ids).into_iter().enumerate();
    let bitmap_indexes = segments.filter_map(|(index, segment)| Some((segment?.0, index))).collect();
    let (mut bitmaps, now) = (vec![Vec::new(); ids.len()], Instant::now());

    visit_segment_pages(shared, &bitmap_indexes, |state, address, location, index| {
        if !state.speculation.is_in_pass(now) && state.shards[address].drop_stored_copy(address) {
            return;
        }
        let (bitmap, page) = (&mut bitmaps[index], location.page.to_usize());
        bitmap.resize(bitmap.len().max(page / 8 + 1), 0);
        bitmap[page / 8] |= 1 << (page % 8);
    });
    bitmaps
}

/// Moves that a thread takes at a time. It decodes the records that they refer to once.
const WORK_ITEM_MOVES: usize = 256;

/// The moves of one `Relocate` whose two locations decode to the same bytes.
struct ValidatedMoves {
    source_id: SegmentId,
    target_ids: Vec<SegmentId>,
    moves: Vec<(PageIndex, PageReference)>,
}

/// Collects the moves of a round, so that one scan of their chunks applies many. They name segments by
/// identity, since a slot can be reused meanwhile.
#[derive(Default)]
pub struct Relocator {
    pending: Vec<ValidatedMoves>,
}

impl Relocator {
    pub fn add_moves(
        &mut self,
        shared: &Shared,
        source_id: SegmentId,
        target_ids: Vec<SegmentId>,
        moves: Vec<(PageIndex, PageReference)>,
    ) {
        let moves = validate_moves(shared, source_id, &target_ids, moves);
        self.pending.push(ValidatedMoves { source_id, target_ids, moves });
        let page_count = shared.lock().core.account.get_footprint().region_bytes / PAGE_SIZE;
        // An empty list counts too, so that no service can make the queue grow without bound.
        let move_count: usize =
            self.pending.iter().map(|list| list.moves.len() + list.target_ids.len() + 8).sum();
        if move_count >= MAX_RELOCATION_MOVES.max(page_count / PAGES_PER_PENDING_MOVE) {
            self.apply_moves(shared);
        }
    }

    /// Switches the references that have a validated move. The others stay as they are.
    pub fn apply_moves(&mut self, shared: &Shared) {
        let mut moves = Vec::new();
        let mut sources = BTreeMap::new();
        for list in std::mem::take(&mut self.pending) {
            let Some(Some((slot, _))) = resolve_segments(shared, &[list.source_id]).pop() else { continue };
            let targets = resolve_segments(shared, &list.target_ids);
            sources.insert(slot, ());
            moves.extend(list.moves.into_iter().filter_map(|(page, reference)| {
                let (target_slot, _) = targets[usize::from(reference.segment_index)].as_ref()?;
                Some((
                    SegmentLocation { slot, page },
                    SegmentLocation { slot: *target_slot, page: reference.page },
                ))
            }));
        }
        if moves.is_empty() {
            return;
        }
        moves.sort_unstable();

        visit_segment_pages(shared, &sources, |state, address, from, ()| {
            if let Ok(index) = moves.binary_search_by_key(&from, |(from, _)| *from) {
                state.shards[address].relocate_page(address, from, moves[index].1);
            }
        });
    }
}

fn validate_moves(
    shared: &Shared,
    source_id: SegmentId,
    target_ids: &[SegmentId],
    mut moves: Vec<(PageIndex, PageReference)>,
) -> Vec<(PageIndex, PageReference)> {
    let Some(Some((_, source))) = resolve_segments(shared, &[source_id]).pop() else { return Vec::new() };
    let targets = resolve_segments(shared, target_ids);
    // A target's records refer to recent ones, so they are read in order.
    moves.sort_unstable_by_key(|(_, reference)| (reference.segment_index, reference.page));
    // On saturated cores, yielding makes a round ten times as long, and a VM under pressure waits for its result.
    let should_yield = !shared.lock().core.is_under_pressure();
    // A move has no result if no thread had buffers.
    let mut results = vec![None; moves.len()];
    let items = moves.chunks(WORK_ITEM_MOVES).zip(results.chunks_mut(WORK_ITEM_MOVES));
    run_in_parallel(
        shared,
        count_useful_workers(shared, moves.len(), MAX_VALIDATION_WORKERS),
        items,
        |items| {
            let Ok(mut comparator) = PageComparator::new() else { return };
            let mut yielder = should_yield.then(Yielder::default);
            for ((source_page, reference), result) in
                items.flat_map(|(moves, results)| moves.iter().zip(results))
            {
                yielder.iter_mut().for_each(Yielder::yield_if_due);
                let target = targets.get(usize::from(reference.segment_index)).and_then(Option::as_ref);
                *result = Some(target.is_some_and(|(_, target)| {
                    source.has_equal_page(target, [*source_page, reference.page], &mut comparator)
                }));
            }
        },
    );
    let mut state = shared.lock();
    let has_mismatch = results.contains(&Some(false)) && !shared.store.segments.has_released_any(target_ids);
    state.counters.rejected_delivery_count += u64::from(has_mismatch);
    drop(state);
    moves.into_iter().zip(results).filter_map(|(entry, result)| result?.then_some(entry)).collect()
}

/// Calls `visit` with the address and location of each page whose slot is in `slots`, and the value of that slot.
/// It reads only the chunks that have referred to those segments.
fn visit_segment_pages<T: Copy>(
    shared: &Shared,
    slots: &BTreeMap<SegmentSlot, T>,
    mut visit: impl FnMut(&mut ClientState, usize, SegmentLocation, T),
) {
    let (mut chunks, mut yielder, mut pages) = (ChunkSet::default(), Yielder::default(), Vec::new());
    for slot in slots.keys() {
        shared.run_step(&mut yielder, |state| state.shards.collect_segment_chunks(*slot, &mut chunks));
    }
    for range in chunks.iterate_ranges(0..usize::MAX) {
        shared.run_step(&mut yielder, |state| {
            let table = state.shards[&range].get_table();
            let states = table.iterate_chunks(range).flat_map(|(chunk, _)| table.iterate_states(&chunk));
            pages.extend(states.filter_map(|(address, state)| {
                let location = state.get_segment_location()?;
                Some((address, location, *slots.get(&location.slot)?))
            }));
            pages.drain(..).for_each(|(address, location, value)| visit(state, address, location, value));
        });
    }
}
