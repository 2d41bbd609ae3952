//! Moves the records of one segment to the spill file, so that the segment can close. The pages do not pass through
//! guest RAM, and stay readable in the segment until their slots are written.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use coldpool_linux::process::run_and_erase;
use coldpool_linux::thread::Yielder;
use coldpool_segment::SegmentId;

use super::disk_calls::access_spill_file;
use crate::page_state::{PageState, SegmentLocation, SpillLocation};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::store::loader::LoadError;
use crate::store::packed_slot::{RecordOrigin, SlotPages};
use crate::store::record_copier::RecordCopier;
use crate::store::segment_table::ValidatedSegment;
use crate::store::spill_file::SpillWriter;

/// Pages that one hold of the lock lists.
const STEP_PAGES: usize = 128;

/// The progress through one segment.
pub struct RecordMover {
    segment_id: SegmentId,
    origin: Arc<RecordOrigin>,
    copier: RecordCopier,
    /// The pages below it have been listed in this pass.
    cursor: usize,
    /// Listed pages that have yet to be copied, in descending order.
    queue: Vec<(usize, PageState)>,
    yielder: Yielder,
}

impl RecordMover {
    pub fn new(shared: &Shared, segment: &ValidatedSegment) -> io::Result<Self> {
        let (segment_id, origin) = (segment.get_id(), Arc::new(segment.get_origin().clone()));
        let copier = RecordCopier::new(shared.checksum_key)?;
        Ok(Self { segment_id, origin, copier, cursor: 0, queue: Vec::new(), yielder: Yielder::default() })
    }

    /// Writes the next records with `write_slots`, which runs without a lock.
    pub fn write_batch(
        &mut self,
        shared: &Shared,
        writer: &mut SpillWriter,
        write_slots: impl FnOnce(&mut SpillWriter) -> io::Result<()>,
    ) -> io::Result<()> {
        writer.begin_batch()?;
        let sources = run_and_erase(|| self.copy_records(shared));
        let slots = shared.run_step(&mut self.yielder, |state| {
            // The next pass takes the pages whose slots do not fit.
            let free_count = state.core.account.count_reserved_free_slots();
            let add_slot = |(pages, content): (SlotPages, _)| {
                access_spill_file(shared, |file| writer.add_slot(file, &pages, &self.origin, content));
                pages
            };
            self.copier.packer.drain_slots().take(free_count).map(add_slot).collect::<Vec<_>>()
        });
        let result = if slots.is_empty() { Ok(()) } else { write_slots(writer) };
        shared.run_step(&mut self.yielder, |state| {
            // A table slot that holds another segment by now gives the same state another content.
            let segment_slot = shared.store.segments.find_segment(self.segment_id).map(|(slot, _)| slot);
            let locations = access_spill_file(shared, |file| writer.finish_batch(file));
            for (pages, (_, to)) in slots.iter().zip(locations) {
                for address in &pages.addresses {
                    let from = Some(sources[address])
                        .filter(|from| result.is_ok() && Some(from.slot) == segment_slot);
                    commit_record(shared, state, *address, from, to);
                }
            }
        });
        result
    }

    /// Fills the packer, and returns the location from which each page came. The segment is not held afterwards, so a
    /// write that hangs does not keep its memory.
    fn copy_records(&mut self, shared: &Shared) -> BTreeMap<usize, SegmentLocation> {
        let mut sources = BTreeMap::new();
        let Some((slot, segment)) = shared.store.segments.find_segment(self.segment_id) else {
            return sources;
        };
        let is_current =
            || shared.store.segments.find_segment(self.segment_id).is_some_and(|(other, _)| other == slot);
        while !self.copier.packer.is_full() {
            let Some((address, page_state)) = self.queue.pop() else {
                let listed_pages = shared.run_step(&mut self.yielder, |state| {
                    let pages = state.shards.list_segment_pages(slot, &mut self.cursor, STEP_PAGES)?;
                    let get_state = |address: usize| {
                        Some((address, state.shards[address].get_table().get_state(address)?))
                    };
                    is_current().then(|| pages.into_iter().rev().filter_map(get_state).collect())
                });
                match listed_pages {
                    Some(pages) => self.queue = pages,
                    None => break,
                }
                continue;
            };
            let PageState::Evicted { location, checksum } = page_state else { continue };
            self.yielder.yield_if_due();
            match self.copier.copy_page(&segment, location.page, address, checksum) {
                Ok(()) => _ = sources.insert(address, location),
                Err(error) => shared.run_step(&mut self.yielder, |state| {
                    let shard = &mut state.shards[address];
                    if shard.get_table().get_state(address) == Some(page_state)
                        && location.slot == slot
                        && is_current()
                    {
                        shard.fail_page(address, &LoadError::from(error).into());
                    }
                }),
            }
        }
        sources
    }
}

/// Switches the page to `to` if it is still evicted to `from`, and otherwise gives up its share of that slot.
fn commit_record(
    shared: &Shared,
    state: &mut ClientState,
    address: usize,
    from: Option<SegmentLocation>,
    to: SpillLocation,
) {
    if !from.is_some_and(|from| state.shards[address].spill_record(address, from, to)) {
        access_spill_file(shared, |file| file.free_slot(to));
    }
}
