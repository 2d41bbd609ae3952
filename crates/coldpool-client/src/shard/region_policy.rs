//! The reclaim policy's state for one region, and the page table's changes that it must see.

use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use coldpool_linux::mapping::MappedArray;
use coldpool_policy::Stripe;
use coldpool_segment::PAGE_SIZE;
use rustix::time::{ClockId, clock_gettime};

use crate::addresses::{Addresses, CHUNK_SIZE, get_chunk_start};
use crate::error::{Context, Error};
use crate::page_state::PageState;

/// The time that the policy gets.
pub fn read_policy_clock() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("the clock is not negative")
}

/// A [`Stripe`] over every chunk that the region overlaps.
pub struct RegionPolicy {
    stripe: Stripe<MappedArray<u16>>,
    /// The address of the stripe's first page.
    start: usize,
}

impl RegionPolicy {
    pub(super) fn new(addresses: &Addresses, idle_threshold: Duration) -> Result<Self, Error> {
        let start = get_chunk_start(addresses.start);
        let page_count = (addresses.end.next_multiple_of(CHUNK_SIZE) - start) / PAGE_SIZE;
        let histories = MappedArray::new(page_count).context("map the histories of a region's pages")?;
        Ok(Self { stripe: Stripe::new(histories, idle_threshold), start })
    }

    pub(super) fn get_page_index(&self, address: usize) -> usize {
        (address - self.start) / PAGE_SIZE
    }

    pub(super) fn get_chunk_index(&self, address: usize) -> usize {
        (address - self.start) / CHUNK_SIZE
    }

    /// The result can exceed the region, within its first and last chunk.
    pub(super) fn get_addresses(&self, page_indexes: Range<usize>) -> Addresses {
        self.start + page_indexes.start * PAGE_SIZE..self.start + page_indexes.end * PAGE_SIZE
    }

    /// Records a transition of `run`, after which its chunk has `staged_count` staged pages.
    pub(super) fn record_transition(
        &mut self,
        run: &Addresses,
        (old_state, new_state): (PageState, PageState),
        staged_count: usize,
    ) {
        let index = self.get_chunk_index(run.start);
        let pages = self.get_page_index(run.start)..self.get_page_index(run.end);
        if old_state.is_staged() && staged_count == 0 {
            self.stripe.remove_victim(index, read_policy_clock());
        } else if new_state.is_staged() && !old_state.is_staged() {
            self.stripe.add_victim(index, read_policy_clock());
        } else if new_state.can_stage() && old_state.is_stored() {
            self.stripe.record_restored_pages(pages, read_policy_clock());
        } else if new_state.can_stage() && !old_state.can_stage() && !old_state.is_staged() {
            self.stripe.record_mapped_pages(pages, read_policy_clock());
        }
    }
}

impl Deref for RegionPolicy {
    type Target = Stripe<MappedArray<u16>>;

    fn deref(&self) -> &Self::Target {
        &self.stripe
    }
}

impl DerefMut for RegionPolicy {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.stripe
    }
}
