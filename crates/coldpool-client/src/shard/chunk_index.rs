//! Finds the chunks that have pages in some state, or in some segment, without a scan of the others.

use std::collections::BTreeMap;

use super::chunk_set::ChunkSet;
use crate::addresses::{Addresses, CHUNK_SIZE};
use crate::allowance::PageCounts;
use crate::page_state::SegmentSlot;

#[derive(Clone, Copy, Debug)]
pub enum ChunkFilter {
    /// It has pages in RAM.
    Charged,
    /// It has pages in RAM, and none of them is staged.
    Unstaged,
    Staged,
    Kept,
    Discarding,
    Spilled,
}

impl ChunkFilter {
    pub const ALL: [Self; 6] =
        [Self::Charged, Self::Unstaged, Self::Staged, Self::Kept, Self::Discarding, Self::Spilled];

    pub fn matches(self, counts: &PageCounts) -> bool {
        match self {
            Self::Charged => counts.charged > 0,
            Self::Unstaged => counts.charged > 0 && counts.staged == 0,
            Self::Staged => counts.staged > 0,
            Self::Kept => counts.kept > 0,
            Self::Discarding => counts.discarding > 0,
            Self::Spilled => counts.spilled > 0,
        }
    }
}

/// Each set may hold more chunks than it must, so a reader checks what it finds.
#[derive(Default)]
pub struct ChunkIndex {
    /// Indexed by [`ChunkFilter`].
    filter_sets: [ChunkSet; ChunkFilter::ALL.len()],
    /// The chunks that have referred to a slot since it last had no reference.
    segment_sets: BTreeMap<SegmentSlot, ChunkSet>,
}

impl ChunkIndex {
    pub fn update_counts(&mut self, chunk: &Addresses, old_counts: &PageCounts, new_counts: &PageCounts) {
        for (filter, set) in ChunkFilter::ALL.into_iter().zip(&mut self.filter_sets) {
            match (filter.matches(old_counts), filter.matches(new_counts)) {
                (false, true) => set.insert(chunk.start),
                // The rest of a partial chunk's huge page may belong to another region.
                (true, false) if chunk.len() == CHUNK_SIZE => set.remove(chunk.start),
                _ => {}
            }
        }
    }

    pub fn get_filter_set(&self, filter: ChunkFilter) -> &ChunkSet {
        &self.filter_sets[filter as usize]
    }

    pub fn add_reference(&mut self, slot: SegmentSlot, address: usize) {
        self.segment_sets.entry(slot).or_default().insert(address);
    }

    pub fn remove_segment(&mut self, slot: SegmentSlot) {
        self.segment_sets.remove(&slot);
    }

    pub fn get_segment_set(&self, slot: SegmentSlot) -> Option<&ChunkSet> {
        self.segment_sets.get(&slot)
    }
}
