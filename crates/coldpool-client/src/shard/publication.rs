//! Moves staged pages into segments. A page leaves RAM only under the ticket with which it was copied and compared.

use coldpool_segment::Page;

use super::state::Shard;
use crate::addresses::{Addresses, get_page_range};
use crate::page_state::{PageState, SegmentLocation, Ticket, Transition};

/// Proof that a segment holds the bytes of a published page.
#[derive(Clone, Copy)]
pub struct ValidatedPage {
    pub location: SegmentLocation,
    pub checksum: u32,
}

impl Shard {
    /// Makes the staged pages of `step`, which lies in one chunk, safe to copy. Evicts those that repeat one word, and
    /// returns them. Returns `None`, and moves the pages back, if they cannot leave RAM now.
    pub fn prepare_publication(&mut self, step: &Addresses) -> Option<Vec<usize>> {
        if !self.split_staged_chunk(step.start) || !self.check_references(step.start) {
            let _ = self.unstage_range(step);
            return None;
        }
        self.fail_damaged_pages(step);
        Some(self.evict_filled_pages(step))
    }

    /// Gives the page at `address` its `ticket`, and returns its content, if it is staged and in no batch.
    /// [`Self::prepare_publication`] must have passed in this hold of the lock.
    pub fn publish_page(&mut self, address: usize, ticket: Ticket) -> Option<&Page> {
        (self.table.apply_transition(address, Transition::Publish(ticket)))
            .then(|| &self.get_staged_pages(&get_page_range(address))[0])
    }

    /// Returns `None` if the page has lost `ticket`, and so may have left the staging area.
    pub fn get_published_page(&self, address: usize, ticket: Ticket) -> Option<&Page> {
        (self.table.get_state(address) == Some(PageState::Publishing(ticket)))
            .then(|| &self.get_staged_pages(&get_page_range(address))[0])
    }

    /// Evicts the page if it still has `ticket` and there is a `proof`, and returns whether it did. Otherwise it takes
    /// the ticket away. [`Self::free_unused_staging`] must follow in this hold of the lock.
    pub fn end_publication(&mut self, address: usize, ticket: Ticket, proof: Option<ValidatedPage>) -> bool {
        let transition = proof.map_or(Transition::Abort(ticket), |ValidatedPage { location, checksum }| {
            Transition::Commit { ticket, location, checksum }
        });
        self.table.apply_transition(address, transition) && proof.is_some()
    }

    /// Switches the reference of the page at `address`, if it is still `from`. `to` must decode to the same bytes.
    pub fn relocate_page(&mut self, address: usize, from: SegmentLocation, to: SegmentLocation) {
        self.table.apply_transition(address, Transition::Relocate { from, to });
    }
}
