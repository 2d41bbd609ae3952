//! Leaves the first touches of a sequential writer to the kernel.

use super::state::Shard;
use crate::addresses::{Addresses, CHUNK_SIZE};
use crate::allowance::Reservation;
use crate::page_state::PageState;

impl Shard {
    /// Whether the kernel would map the right content for every page of `chunk`, and a page of the same size.
    pub fn can_bypass_chunk(&self, chunk: &Addresses) -> bool {
        let Some(region) = self.table.get_region(chunk.start) else { return false };
        let is_plain = |(_, state)| matches!(state, PageState::Unpopulated | PageState::Resident);
        region.get_chunk_range(chunk.start).len() == CHUNK_SIZE
            && chunk.len() == CHUNK_SIZE
            && !self.discards.is_bypassed(chunk.start)
            && !self.discards.may_have_remainder(chunk.start)
            && match region.memory.uses_huge_pages() {
                true => region.is_fresh_huge_chunk(chunk.start),
                false => region.iterate_states(chunk).all(is_plain),
            }
    }

    /// See [`super::discards::Discards::begin_bypass`]. `_reservation` covers `chunks`. Each writer has one bypass.
    pub fn begin_bypass(&mut self, chunks: &Addresses, _reservation: &Reservation) {
        self.discards.begin_bypass(&mut self.table, chunks);
        self.end_selected_bypasses(|earlier_chunks| earlier_chunks.end == chunks.start);
    }

    pub fn end_bypasses(&mut self) {
        self.end_selected_bypasses(|_| true);
    }

    fn end_selected_bypasses(&mut self, is_selected: impl Fn(&Addresses) -> bool) {
        while let Some(chunks) = self.discards.end_bypass(&mut self.table, &is_selected) {
            // The guest may have only read a page, which maps the zero page.
            self.find_zero_pages(&chunks);
        }
    }
}
