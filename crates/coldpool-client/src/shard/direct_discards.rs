//! Does the work of `MADV_DONTNEED` in the caller's thread, through the staging area, where a discard raises no event.
//!
//! See `journal/balloon-discards.md`.

use coldpool_segment::PAGE_SIZE;

use super::state::Shard;
use crate::addresses::{Addresses, intersect, iterate_pages};
use crate::page_state::PageState;

/// The most pages that are staged for discards that have yet to come. Each that the guest still uses costs it a fault.
const MAX_LOOKAHEAD_PAGES: usize = 64;

impl Shard {
    /// Returns false if the kernel must do it: for more than one chunk, a pinned or poisoned page, an unfinished
    /// discard, or a huge page that does not split.
    pub fn discard_without_event(&mut self, addresses: &Addresses) -> bool {
        let chunk =
            self.table.get_region(addresses.start).map(|region| region.get_chunk_range(addresses.start));
        let Some(chunk) = chunk.filter(|chunk| addresses.end <= chunk.end) else { return false };
        let needs_kernel =
            |state: PageState| state.is_charged() && !state.is_staged() || state == PageState::Poisoned;
        let is_discardable = (self.table.find_run(addresses, PageState::can_stage).is_none()
            || self.stage_range(&self.predict_discards(addresses, &chunk)))
            && self.table.find_run(addresses, needs_kernel).is_none()
            && self.split_staged_chunk(addresses.start);
        if is_discardable {
            self.record_discard(addresses);
        }
        is_discardable
    }

    /// A balloon discards runs page by page, in either direction, and staging a run costs as much as staging a page.
    /// So a hole on one side of `addresses` extends them by its length on the other.
    fn predict_discards(&self, addresses: &Addresses, chunk: &Addresses) -> Addresses {
        let measure_hole = |pages: &mut dyn Iterator<Item = usize>| {
            let is_hole = |address: &usize| self.table.get_state(*address) == Some(PageState::Unpopulated);
            pages.take(MAX_LOOKAHEAD_PAGES).take_while(is_hole).count() * PAGE_SIZE
        };
        let lower_bytes = measure_hole(&mut (chunk.start..addresses.start).step_by(PAGE_SIZE).rev());
        let upper_bytes = measure_hole(&mut iterate_pages(&(addresses.end..chunk.end)));
        intersect(&(addresses.start.saturating_sub(upper_bytes)..addresses.end + lower_bytes), chunk)
    }
}
