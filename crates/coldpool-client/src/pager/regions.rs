//! Adds, splits and removes regions, and applies the guest's discards.

use coldpool_segment::PAGE_SIZE;
use rustix::io::Errno;

use super::Pager;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, intersect, iterate_pages, split_aligned};
use crate::error::{Context, Error};
use crate::memory::GuestMemory;
use crate::page_state::{PageState, Transition};
use crate::shard::page_table::{Chunk, Region};

pub struct UnconfirmedDiscard {
    addresses: Addresses,
    /// As for [`PageState::Discarding`].
    is_in_grace_period: bool,
}

impl Region {
    /// Whether the `Unpopulated` page at `address` may be mapped although nothing has touched it.
    ///
    /// A program that later registers the range with a userfaultfd of its own, as postcopy migration does, gets
    /// no fault for such a page, and reads zeros instead of what its handler would have supplied.
    pub fn may_prefill(&self, address: usize) -> bool {
        let Chunk { counts, has_seen_discard, .. } = self.get_chunk(address);
        let used_count = counts.charged + counts.evicted + counts.filled + counts.spilled;
        // The kernel too can fill the holes of a chunk that is eligible for a huge page and has been touched.
        let may_be_huge = self.memory.uses_huge_pages() && used_count > 0;
        if *has_seen_discard {
            // It does so at once if the chunk has only been read.
            may_be_huge && used_count == counts.zero_mapped
        } else {
            may_be_huge || !self.memory.preserves_holes
        }
    }
}

impl Pager {
    /// Starts managing `region`. Faults wait for the lock, so no page appears between trapping and the scan.
    pub fn add_region(&mut self, region: Region) -> Result<(), Error> {
        let (addresses, populated_runs) = (region.get_addresses(), region.memory.attach()?);
        let preserves_holes = region.memory.preserves_holes;
        self.table.insert_region(region);
        for part in populated_runs.iter().flat_map(|run| split_aligned(run, CHUNK_SIZE)) {
            let chunk = self.get_region_mut(part.start).get_chunk_mut(part.start);
            (chunk.was_populated, chunk.has_seen_discard) = (true, preserves_holes);
            self.apply_to_range(&part, Transition::Install);
        }
        let is_overlapping =
            |discard: &mut UnconfirmedDiscard| !intersect(&discard.addresses, &addresses).is_empty();
        let discards = self.unconfirmed_discards.extract_if(.., is_overlapping);
        for discard in discards.map(|discard| discard.addresses).collect::<Vec<_>>() {
            self.discard_in_region(&intersect(&discard, &addresses));
            self.discard_outside_regions(discard.start..addresses.start);
            self.discard_outside_regions(addresses.end..discard.end);
        }
        self.mark_changed();
        Ok(())
    }

    /// Divides the region that has pages on both sides of `address` there. No page is restored.
    pub fn split_region(&mut self, address: usize) -> Result<(), Error> {
        self.end_speculation();
        let chunk = self.get_region_mut(address).get_chunk_range(address);
        if chunk.start < address {
            // A batch in progress frees the staging area of a chunk as one range.
            for address in iterate_pages(&chunk) {
                if let Some(PageState::Publishing(ticket)) = self.table.get_state(address) {
                    self.apply(address, Transition::Abort(ticket));
                }
            }
            self.unstage_range(&chunk).context("move staged pages back")?;
        }
        self.table.split_region(address)
    }

    /// Replaces the adjacent regions `parts` with the new `merged`, and returns them. No page is restored, but staged
    /// ones move back. After an error the regions stay.
    pub fn merge_regions(&mut self, parts: &[Addresses], merged: Region) -> Result<Vec<Region>, Error> {
        self.end_speculation();
        for part in parts {
            if self.get_region_mut(part.start).restore_count > 0 {
                return Err(Errno::BUSY).context("merge a region that is being restored");
            }
            for chunk in split_aligned(part, CHUNK_SIZE) {
                if self.get_region_mut(chunk.start).get_chunk(chunk.start).counts.staged > 0 {
                    self.unstage_all(&chunk).context("move staged pages back")?;
                }
            }
        }
        self.mark_changed();
        Ok(self.table.merge_regions(merged))
    }

    /// Maps the shared zero page wherever the client unmapped zeros, ignoring the allowance: the region is
    /// about to be removed. The program may then register it with a userfaultfd of its own, as postcopy
    /// migration does, and expects no fault on a page that it has written.
    pub fn map_zero_pages(&mut self, addresses: &Addresses) -> Result<(), Errno> {
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_run(&remaining, PageState::is_unmapped_zeros) {
            remaining.start = run.start + self.get_region_mut(run.start).memory.install_zero_pages(&run)?;
            self.apply_to_range(&(run.start..remaining.start), Transition::Install);
        }
        Ok(())
    }

    /// Stops managing the region at `addresses`. Every page that is not mapped becomes zeros.
    pub fn remove_region(&mut self, addresses: &Addresses) -> Result<GuestMemory, Error> {
        self.end_speculation();
        self.get_region_mut(addresses.start).memory.detach()?;
        for mut remaining in self.list_used_chunks(addresses) {
            self.confirm_discards(remaining.start);
            while let Some(run) =
                self.table.find_run(&remaining, |state| matches!(state, PageState::Discarding { .. }))
            {
                remaining.start = run.end;
                self.discard_outside_regions(run);
            }
        }
        Ok(self.forget_region(addresses))
    }

    /// Calls `unmap`, and forgets the regions within `addresses` if it returns true. No page moves meanwhile,
    /// so the content is intact if it returns false.
    pub fn unmap_regions(
        &mut self,
        addresses: &Addresses,
        unmap: impl FnOnce() -> bool,
    ) -> Option<Vec<GuestMemory>> {
        self.end_speculation();
        let mut regions = self.table.get_region_ranges();
        regions.retain(|region| addresses.contains(&region.start));
        unmap().then(|| {
            self.forget_discards(addresses);
            regions
                .iter()
                .map(|region| self.forget_region(region))
                .inspect(GuestMemory::wake_waiters)
                .collect()
        })
    }

    /// For `addresses` whose content is gone, so that no discard in progress has anything left to drop.
    pub fn forget_discards(&mut self, addresses: &Addresses) {
        self.unconfirmed_discards
            .retain(|discard| intersect(&discard.addresses, addresses) != discard.addresses);
    }

    pub fn has_unconfirmed_discards(&self) -> bool {
        self.table.get_counts().discarding > 0 || !self.unconfirmed_discards.is_empty()
    }

    pub fn begin_grace_period_outside_regions(&mut self) {
        self.unconfirmed_discards.iter_mut().for_each(|discard| discard.is_in_grace_period = true);
    }

    pub fn end_grace_period_outside_regions(&mut self) {
        self.unconfirmed_discards.retain(|discard| !discard.is_in_grace_period);
    }

    fn discard_outside_regions(&mut self, addresses: Addresses) {
        if !addresses.is_empty() {
            self.unconfirmed_discards.push(UnconfirmedDiscard { addresses, is_in_grace_period: false });
        }
    }

    /// A stream must not outlive its region: other regions may divide the same addresses differently.
    fn end_speculation(&mut self) {
        self.end_bypass();
        self.cancel_speculation();
    }

    /// The chunks whose pages have memory or references. Faults must not wait for a scan of the others.
    fn list_used_chunks(&self, addresses: &Addresses) -> Vec<Addresses> {
        let is_used = |Chunk { counts, .. }: &Chunk| {
            counts.charged + counts.evicted + counts.filled + counts.spilled > 0
        };
        self.iterate_chunks(addresses.clone())
            .filter(|(_, chunk)| is_used(chunk))
            .map(|(chunk, _)| chunk)
            .collect()
    }

    fn forget_region(&mut self, addresses: &Addresses) -> GuestMemory {
        self.outside_fault_count = 0;
        for chunk in self.list_used_chunks(addresses) {
            self.apply_to_range(&chunk, Transition::Discard);
            self.apply_to_range(&chunk, Transition::FindAbsent);
        }
        self.forget_remainders(addresses);
        self.mark_changed();
        self.table.remove_region(addresses.start).memory
    }

    /// Applies a discard event. The caller read the event under the same hold of the lock.
    pub fn discard_range(&mut self, addresses: &Addresses) {
        let mut remaining = addresses.clone();
        while !remaining.is_empty() {
            let region = self.table.find_next_region(remaining.start).map(Region::get_addresses);
            let overlap = intersect(&remaining, &region.unwrap_or(remaining.end..remaining.end));
            // The event was raised before a region was removed.
            self.discard_outside_regions(remaining.start..overlap.start.min(remaining.end));
            self.discard_in_region(&overlap);
            remaining.start = overlap.end;
        }
    }

    fn discard_in_region(&mut self, addresses: &Addresses) {
        split_aligned(addresses, CHUNK_SIZE).for_each(|part| self.discard_in_chunk(&part));
    }

    fn discard_in_chunk(&mut self, addresses: &Addresses) {
        self.get_region_mut(addresses.start).get_chunk_mut(addresses.start).has_seen_discard = true;
        let has_staged_pages = self.table.find_run(addresses, PageState::is_staged).is_some();
        if has_staged_pages && addresses.len() < CHUNK_SIZE {
            self.split_staged_chunk(addresses.start);
        }
        self.apply_to_range(addresses, Transition::Discard);
        if addresses.len() < CHUNK_SIZE {
            self.record_partial_discard(addresses.start);
        }
        if has_staged_pages {
            self.get_region_mut(addresses.start).get_chunk_mut(addresses.start).is_staged_huge = false;
            self.free_unused_staging(addresses);
        }
    }

    /// Uncharges the discarded pages of one chunk that the kernel has dropped by now.
    pub fn confirm_discards(&mut self, address: usize) {
        if self.table.get_region(address).is_some_and(|region| {
            region.get_chunk(address).counts.discarding > 0 || self.may_have_remainder(address)
        }) {
            // An event can arrive after a bypass began. The guest could then map an uncharged page without a fault.
            self.end_bypass_at(address);
            self.uncharge_absent_pages(address);
        }
    }

    /// Uncharges the pages of one chunk that the kernel does not map. The chunk must not be bypassed.
    pub(super) fn uncharge_absent_pages(&mut self, address: usize) {
        let region = self.get_region_mut(address);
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
            self.record_partial_discard(chunk.start);
        }
        let is_split = self.split_remainder(&chunk);
        for address in iterate_pages(&chunk).filter(|address| !is_populated[get_index(*address)]) {
            if self.apply(address, Transition::FindAbsent) && !is_split {
                self.remainder_pages.add_page(address);
            }
        }
    }
}
