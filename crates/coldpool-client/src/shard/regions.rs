//! Adds, splits and removes regions, and applies the guest's discards.

use coldpool_linux::memory_map::MappingProperties;
use rustix::io::Errno;

use super::chunk_index::ChunkFilter;
use super::region::Region;
use super::state::{Shard, ShardEvent};
use crate::addresses::{Addresses, CHUNK_SIZE, intersect, iterate_pages, split_aligned};
use crate::error::{Context, Error};
use crate::memory::GuestMemory;
use crate::page_state::{PageState, Transition};

/// An end of the wait for every `madvise` call in progress.
#[derive(Clone, Copy)]
pub enum GraceBoundary {
    Begin,
    End,
}

impl Shard {
    /// Starts managing `region`. Faults wait for the lock, so no page appears between trapping and the scan.
    pub(super) fn add_region(&mut self, region: Region) -> Result<(), Error> {
        let (addresses, populated_runs) = (region.get_addresses(), region.memory.attach()?);
        let preserves_holes = region.memory.preserves_holes;
        self.table.insert_region(region);
        for part in populated_runs.iter().flat_map(|run| split_aligned(run, CHUNK_SIZE)) {
            let chunk = self.table.expect_region_mut(part.start).get_chunk_mut(part.start);
            (chunk.was_populated, chunk.has_seen_discard) = (true, preserves_holes);
            self.table.apply_to_range(&part, Transition::Install);
        }
        for discard in self.discards.take_outside_discards(&addresses) {
            self.discard_in_region(&discard);
        }
        self.table.mark_changed();
        Ok(())
    }

    /// Divides the region that has pages on both sides of `address` there. No page is restored.
    pub(super) fn split_region(&mut self, address: usize) -> Result<(), Error> {
        self.end_speculation();
        let chunk = self.table.expect_region_mut(address).get_chunk_range(address);
        if chunk.start < address {
            // A batch in progress frees the staging area of a chunk as one range.
            for address in iterate_pages(&chunk) {
                if let Some(PageState::Publishing(ticket)) = self.table.get_state(address) {
                    self.table.apply_transition(address, Transition::Abort(ticket));
                }
            }
            self.unstage_range(&chunk).context("move staged pages back")?;
        }
        self.table.split_region(address)
    }

    /// Moves back the staged pages of the region at `addresses`, for [`Self::merge_regions`].
    pub(super) fn prepare_merge(&mut self, addresses: &Addresses) -> Result<(), Error> {
        self.end_speculation();
        if self.table.expect_region_mut(addresses.start).restore_count > 0 {
            return Err(Errno::BUSY).context("merge a region that is being restored");
        }
        let chunks: Vec<_> =
            self.table.find_chunks(ChunkFilter::Staged, addresses.clone()).map(|(chunk, _)| chunk).collect();
        chunks.iter().try_for_each(|chunk| self.unstage_all(chunk)).context("move staged pages back")
    }

    /// Replaces the prepared regions that cover `merged` exactly, and returns them.
    pub(super) fn merge_regions(&mut self, merged: Region) -> Vec<Region> {
        self.table.mark_changed();
        self.table.merge_regions(merged)
    }

    /// Forgets the regions within `addresses`, which the program has unmapped.
    pub(super) fn forget_unmapped_regions(&mut self, addresses: &Addresses) -> Vec<GuestMemory> {
        self.forget_discards(addresses);
        let regions =
            self.table.get_region_ranges().into_iter().filter(|region| addresses.contains(&region.start));
        regions.map(|region| self.forget_region(&region)).inspect(GuestMemory::wake_waiters).collect()
    }

    /// Maps the shared zero page wherever the client unmapped zeros, ignoring the allowance: the region is
    /// about to be removed. The program may then register it with a userfaultfd of its own, as postcopy
    /// migration does, and expects no fault on a page that it has written.
    pub(super) fn map_zero_pages(&mut self, addresses: &Addresses) -> Result<(), Errno> {
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_run(&remaining, PageState::is_unmapped_zeros) {
            remaining.start =
                run.start + self.table.expect_region_mut(run.start).memory.install_zero_pages(&run)?;
            self.table.apply_to_range(&(run.start..remaining.start), Transition::Install);
        }
        Ok(())
    }

    /// Stops managing the region at `addresses`. Every page that is not mapped becomes zeros.
    pub(super) fn remove_region(&mut self, addresses: &Addresses) -> Result<GuestMemory, Error> {
        self.end_speculation();
        self.table.expect_region_mut(addresses.start).memory.detach()?;
        for mut remaining in self.list_used_chunks(addresses) {
            self.confirm_discards(remaining.start);
            while let Some(run) =
                self.table.find_run(&remaining, |state| matches!(state, PageState::Discarding { .. }))
            {
                remaining.start = run.end;
                self.discards.add_outside_discard(run);
            }
        }
        Ok(self.forget_region(addresses))
    }

    /// A stream must not outlive its region: other regions may divide the same addresses differently.
    pub(super) fn end_speculation(&mut self) {
        self.end_bypasses();
        self.cancel_speculation();
        self.events.push(ShardEvent::RegionsChanged);
    }

    /// The chunks whose pages have memory or references. Faults must not wait for a scan of the others.
    fn list_used_chunks(&self, addresses: &Addresses) -> Vec<Addresses> {
        self.table
            .iterate_chunks(addresses.clone())
            .filter(|(_, chunk)| chunk.counts.count_used() > 0)
            .map(|(chunk, _)| chunk)
            .collect()
    }

    fn forget_region(&mut self, addresses: &Addresses) -> GuestMemory {
        self.outside_fault_count = 0;
        for chunk in self.list_used_chunks(addresses) {
            self.table.apply_to_range(&chunk, Transition::Discard);
            self.table.apply_to_range(&chunk, Transition::FindAbsent);
        }
        self.discards.forget_remainders(addresses);
        self.table.mark_changed();
        self.table.remove_region(addresses.start).memory
    }

    /// Applies a discard event. The caller read the event under the same hold of the lock.
    pub fn discard_range(&mut self, addresses: &Addresses) {
        let mut remaining = addresses.clone();
        while !remaining.is_empty() {
            let region = self.table.find_next_region(remaining.start).map(Region::get_addresses);
            let overlap = intersect(&remaining, &region.unwrap_or(remaining.end..remaining.end));
            // The event was raised before a region was removed.
            self.discards.add_outside_discard(remaining.start..overlap.start.min(remaining.end));
            self.discard_in_region(&overlap);
            remaining.start = overlap.end;
        }
    }

    fn discard_in_region(&mut self, addresses: &Addresses) {
        split_aligned(addresses, CHUNK_SIZE).for_each(|part| self.discard_in_chunk(&part));
    }

    fn discard_in_chunk(&mut self, addresses: &Addresses) {
        let is_partial = addresses.len() < CHUNK_SIZE;
        if is_partial && self.table.find_run(addresses, PageState::is_staged).is_some() {
            self.split_staged_chunk(addresses.start);
        }
        self.record_discard(addresses);
        if is_partial {
            self.discards.record_partial_discard(&mut self.table, addresses.start);
        }
    }

    /// `addresses` lies within one chunk. A staged huge page that it covers in part must have been split.
    pub(super) fn record_discard(&mut self, addresses: &Addresses) {
        self.table.expect_region_mut(addresses.start).get_chunk_mut(addresses.start).has_seen_discard = true;
        let has_staged_pages = self.table.find_run(addresses, PageState::is_staged).is_some();
        self.table.apply_to_range(addresses, Transition::Discard);
        if has_staged_pages {
            self.table.expect_region_mut(addresses.start).get_chunk_mut(addresses.start).is_staged_huge =
                false;
            self.free_unused_staging(addresses);
        }
    }

    /// For `addresses` whose content is gone, so that no discard in progress has anything left to drop.
    pub fn forget_discards(&mut self, addresses: &Addresses) {
        self.discards.forget_outside_discards(addresses);
    }

    pub fn has_unconfirmed_discards(&self) -> bool {
        self.table.get_counts().discarding > 0 || self.discards.has_outside_discards()
    }

    /// Uncharges the discarded pages of one chunk that the kernel has dropped by now.
    pub fn confirm_discards(&mut self, address: usize) {
        self.discards.confirm_discards(&mut self.table, address);
    }

    /// The first address of each chunk that awaits a split.
    pub fn list_unsplit_chunks(&self) -> Vec<usize> {
        self.discards.list_unsplit_chunks()
    }

    pub fn has_unsplit_chunks(&self) -> bool {
        self.discards.has_unsplit_chunks()
    }

    /// Applies `boundary` to the discards outside the regions.
    pub fn mark_grace_period_outside_regions(&mut self, boundary: GraceBoundary) {
        match boundary {
            GraceBoundary::Begin => self.discards.begin_outside_grace_period(),
            GraceBoundary::End => self.discards.end_outside_grace_period(),
        }
    }

    /// Applies `boundary` to the discarded pages of `chunk` that the kernel still maps.
    pub fn mark_grace_period(&mut self, chunk: &Addresses, boundary: GraceBoundary) {
        self.confirm_discards(chunk.start);
        let transition = match boundary {
            GraceBoundary::Begin => Transition::BeginGracePeriod,
            GraceBoundary::End => Transition::EndGracePeriod,
        };
        self.table.apply_to_range(chunk, transition);
    }

    pub(super) fn set_region_properties(&mut self, address: usize, properties: MappingProperties) {
        if let Some(region) = self.table.get_region_mut(address) {
            region.memory.properties = properties;
        }
    }

    /// Keeps eviction away from the region at `address`.
    pub(super) fn protect_region(&mut self, address: usize) {
        self.table.expect_region_mut(address).restore_count += 1;
    }

    /// Each part of a region inherits its protection in a split.
    pub(super) fn unprotect_regions(&mut self, addresses: &Addresses) {
        for part in self.table.get_region_ranges().iter().filter(|part| addresses.contains(&part.start)) {
            let region = self.table.expect_region_mut(part.start);
            region.restore_count = region.restore_count.saturating_sub(1);
        }
    }
}
