//! Lets the kernel serve a booting guest's first touches of huge pages, at the speed of plain memory.
//!
//! A run of untouched chunks is charged as resident and unregistered from the userfaultfd for a moment.
//! Its missing pages read as zeros either way. No page of it may leave RAM until it is registered again,
//! so staging ends the bypass first. A bypass splits the region's mapping, which is safe only without
//! `DISCARD_DURING_MAPPING_SPLIT`. `journal/readahead.md` has the alternatives.

use super::Pager;
use crate::addresses::{Addresses, CHUNK_SIZE, split_aligned};
use crate::error::abort_process;
use crate::page_state::Transition;

impl Pager {
    /// Bypasses `chunks`, which must be fresh huge chunks of one region and fit in the allowance.
    pub fn begin_bypass(&mut self, chunks: &Addresses) {
        self.end_bypass();
        let region = self.get_region_mut(chunks.start);
        // Even after an error, part of the range may be unregistered.
        let _ = region.memory.stop_trapping(chunks.clone());
        for chunk in split_aligned(chunks, CHUNK_SIZE) {
            // A discard raises no event now.
            region.get_chunk_mut(chunk.start).has_seen_discard = true;
        }
        self.apply_to_range(chunks, Transition::Install);
        self.bypassed_chunks = Some(chunks.clone());
    }

    /// Registers the bypassed chunks again, and uncharges the pages that the guest did not map.
    pub fn end_bypass(&mut self) {
        let Some(chunks) = self.bypassed_chunks.take() else { return };
        let memory = &self.get_region_mut(chunks.start).memory;
        if let Err(errno) = memory.start_trapping(chunks.clone()) {
            abort_process(format_args!("cannot register {chunks:#x?} with the userfaultfd again: {errno}"));
        }
        split_aligned(&chunks, CHUNK_SIZE).for_each(|chunk| self.uncharge_absent_pages(chunk.start));
    }

    /// Ends the bypass if it covers `address`.
    pub(super) fn end_bypass_at(&mut self, address: usize) {
        if self.bypassed_chunks.as_ref().is_some_and(|chunks| chunks.contains(&address)) {
            self.end_bypass();
        }
    }
}
