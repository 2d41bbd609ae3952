//! The charged pages that the kernel may not map: discarded ones, parts of huge pages, and chunks that bypass the
//! userfaultfd. Each stays charged until a scan has found it absent and free.

use std::collections::BTreeSet;
use std::sync::Arc;

use coldpool_linux::mapping::unshare_page;
use coldpool_segment::PAGE_SIZE;

use super::page_table::PageTable;
use super::remainders::RemainderPages;
use crate::addresses::{
    Addresses, CHUNK_PAGES, CHUNK_SIZE, get_chunk_start, intersect, iterate_pages, split_aligned,
};
use crate::allowance::MemoryUsage;
use crate::error::abort_process;
use crate::page_state::{PageState, Transition};

struct OutsideDiscard {
    addresses: Addresses,
    /// As for [`PageState::Discarding`].
    is_in_grace_period: bool,
}

pub struct Discards {
    /// Ranges outside the regions whose discard was reported, and whose pages the kernel may have yet to drop.
    outside_discards: Vec<OutsideDiscard>,
    /// The chunks that a discard may have left with part of a huge page, by their first address.
    unsplit_chunks: BTreeSet<usize>,
    remainders: RemainderPages,
    /// Chunks that are not registered with the userfaultfd at the moment.
    bypasses: Vec<Addresses>,
}

impl Discards {
    pub fn new(usage: Arc<MemoryUsage>) -> Self {
        Self {
            outside_discards: Vec::new(),
            unsplit_chunks: BTreeSet::new(),
            remainders: RemainderPages::new(usage),
            bypasses: Vec::new(),
        }
    }

    pub fn add_outside_discard(&mut self, addresses: Addresses) {
        if !addresses.is_empty() {
            self.outside_discards.push(OutsideDiscard { addresses, is_in_grace_period: false });
        }
    }

    /// Takes the parts of the discards outside the regions that lie in `addresses`.
    pub fn take_outside_discards(&mut self, addresses: &Addresses) -> Vec<Addresses> {
        let is_overlapping =
            |discard: &mut OutsideDiscard| !intersect(&discard.addresses, addresses).is_empty();
        let discards: Vec<_> = self.outside_discards.extract_if(.., is_overlapping).collect();
        for discard in &discards {
            self.add_outside_discard(discard.addresses.start..addresses.start);
            self.add_outside_discard(addresses.end..discard.addresses.end);
        }
        discards.iter().map(|discard| intersect(&discard.addresses, addresses)).collect()
    }

    /// Forgets those that lie entirely in `addresses`.
    pub fn forget_outside_discards(&mut self, addresses: &Addresses) {
        self.outside_discards.retain(|discard| intersect(&discard.addresses, addresses) != discard.addresses);
    }

    pub fn has_outside_discards(&self) -> bool {
        !self.outside_discards.is_empty()
    }

    pub fn begin_outside_grace_period(&mut self) {
        self.outside_discards.iter_mut().for_each(|discard| discard.is_in_grace_period = true);
    }

    pub fn end_outside_grace_period(&mut self) {
        self.outside_discards.retain(|discard| !discard.is_in_grace_period);
    }

    /// Uncharges the discarded pages of one chunk that the kernel has dropped by now.
    pub fn confirm_discards(&mut self, table: &mut PageTable, address: usize) {
        if table.get_region(address).is_some_and(|region| {
            region.get_chunk(address).counts.discarding > 0 || self.may_have_remainder(address)
        }) {
            // An event can arrive after a bypass began. The guest could then map an uncharged page without a fault.
            self.end_bypass_at(table, address);
            self.uncharge_absent_pages(table, address);
        }
    }

    /// Uncharges the pages of one chunk that the kernel does not map. The chunk must not be bypassed.
    fn uncharge_absent_pages(&mut self, table: &mut PageTable, address: usize) {
        let region = table.expect_region_mut(address);
        let chunk = region.get_chunk_range(address);
        let get_index = |address: usize| address % CHUNK_SIZE / PAGE_SIZE;
        let mut is_populated = [false; CHUNK_PAGES];
        let scan = region.memory.visit_populated_pages(&chunk, |run| {
            iterate_pages(&run).for_each(|address| is_populated[get_index(address)] = true);
        });
        if scan.is_err() {
            return;
        }
        // A discard during a bypass raises no event.
        let is_dropped =
            |(address, state): (usize, PageState)| state.can_stage() && !is_populated[get_index(address)];
        if !is_populated.contains(&true) {
            self.forget_remainders(&chunk);
        } else if region.iterate_states(&chunk).any(is_dropped) {
            self.record_partial_discard(table, chunk.start);
        }
        let is_split = self.split_remainder(table, &chunk);
        for address in iterate_pages(&chunk).filter(|address| !is_populated[get_index(*address)]) {
            if table.apply_transition(address, Transition::FindAbsent) && !is_split {
                self.remainders.add_page(address);
            }
        }
    }

    /// Call it before a fault at `address` is planned. If the page was discarded, its charge may still be needed for
    /// the huge page, and then must not pay for a new one.
    pub fn confirm_discard_of_page(&mut self, table: &mut PageTable, address: usize) {
        let is_mapped = |state: PageState| state.is_charged() && !state.is_staged();
        if self.may_have_remainder(address) && table.get_state(address).is_some_and(is_mapped) {
            self.confirm_discards(table, address);
        }
    }

    /// Records that some pages of the chunk at `address` are being dropped.
    pub fn record_partial_discard(&mut self, table: &mut PageTable, address: usize) {
        let region = table.expect_region_mut(address);
        if region.memory.uses_huge_pages() && region.get_chunk_range(address).len() == CHUNK_SIZE {
            self.unsplit_chunks.insert(get_chunk_start(address));
        }
    }

    pub fn may_have_remainder(&self, address: usize) -> bool {
        self.unsplit_chunks.contains(&get_chunk_start(address))
    }

    pub fn has_unsplit_chunks(&self) -> bool {
        !self.unsplit_chunks.is_empty()
    }

    /// The first address of each chunk that awaits a split.
    pub fn list_unsplit_chunks(&self) -> Vec<usize> {
        self.unsplit_chunks.iter().copied().collect()
    }

    /// Returns whether the pages that were absent from `chunk` before the call are free.
    fn split_remainder(&mut self, table: &mut PageTable, chunk: &Addresses) -> bool {
        let start = get_chunk_start(chunk.start);
        if !self.unsplit_chunks.remove(&start) {
            return true;
        }
        let region = table.expect_region_mut(chunk.start);
        let is_split = region.memory.split_remainders(chunk);
        // The kernel may have yet to drop a page, which the guest can then write before the next scan.
        if !is_split || region.get_chunk(chunk.start).counts.discarding > 0 {
            self.unsplit_chunks.insert(start);
        }
        if is_split {
            self.remainders.remove_chunks(&(start..chunk.end));
        }
        is_split
    }

    /// Lets the kernel serve a booting guest's first touches of `chunks`, at the speed of plain memory. They must lie in
    /// one region, have no page outside it, and are charged as resident while they are unregistered from the userfaultfd.
    ///
    /// No page of them may leave RAM until they are registered again, so staging ends the bypass first. A bypass splits
    /// the region's mapping, which is safe only without `DISCARD_DURING_MAPPING_SPLIT`. `journal/readahead.md` has the
    /// alternatives.
    pub fn begin_bypass(&mut self, table: &mut PageTable, chunks: &Addresses) {
        unregister_chunks(table, chunks);
        self.bypasses.push(chunks.clone());
    }

    /// Has the kernel allocate the fresh huge `chunk` for a write at `address`, in a bypass that ends at once.
    pub fn populate_in_bypass(&mut self, table: &mut PageTable, chunk: &Addresses, address: usize) {
        unregister_chunks(table, chunk);
        unshare_page(address);
        self.register_chunks(table, chunk);
    }

    /// Ends the oldest bypass that `is_selected`, uncharges the pages that the guest did not map, and returns its chunks.
    pub fn end_bypass(
        &mut self,
        table: &mut PageTable,
        is_selected: impl Fn(&Addresses) -> bool,
    ) -> Option<Addresses> {
        let chunks = self.bypasses.remove(self.bypasses.iter().position(is_selected)?);
        self.register_chunks(table, &chunks);
        Some(chunks)
    }

    pub fn is_bypassed(&self, address: usize) -> bool {
        self.bypasses.iter().any(|chunks| chunks.contains(&address))
    }

    fn register_chunks(&mut self, table: &mut PageTable, chunks: &Addresses) {
        let memory = &table.expect_region_mut(chunks.start).memory;
        if let Err(errno) = memory.start_trapping(chunks.clone()) {
            abort_process(format_args!("cannot register {chunks:#x?} with the userfaultfd again: {errno}"));
        }
        split_aligned(chunks, CHUNK_SIZE).for_each(|chunk| self.uncharge_absent_pages(table, chunk.start));
    }

    /// Ends the bypass if it covers `address`.
    pub fn end_bypass_at(&mut self, table: &mut PageTable, address: usize) {
        self.end_bypass(table, |chunks| chunks.contains(&address));
    }

    pub fn forget_remainders(&mut self, addresses: &Addresses) {
        self.unsplit_chunks.retain(|start| !addresses.contains(start));
        self.remainders.remove_chunks(addresses);
    }
}

/// Charges `chunks` as resident, and leaves their missing pages to the kernel.
fn unregister_chunks(table: &mut PageTable, chunks: &Addresses) {
    let region = table.expect_region_mut(chunks.start);
    // Even after an error, part of the range may be unregistered.
    let _ = region.memory.stop_trapping(chunks.clone());
    for chunk in split_aligned(chunks, CHUNK_SIZE) {
        // A discard raises no event now.
        region.get_chunk_mut(chunk.start).has_seen_discard = true;
    }
    table.apply_to_range(chunks, Transition::Install);
}
