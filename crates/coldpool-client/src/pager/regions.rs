//! Adds and removes regions, and applies the guest's discards.

use coldpool_segment::PAGE_SIZE;
use rustix::io::Errno;

use super::Pager;
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, intersect, iterate_pages, split_aligned};
use crate::error::{Context, Error};
use crate::guest_memory::GuestMemory;
use crate::page_state::{PageState, Transition};
use crate::page_table::Region;

impl Pager {
    /// Starts managing `region`. Faults wait for the lock, so no page appears between trapping and the scan.
    pub fn add_region(&mut self, region: Region) -> Result<(), Error> {
        region
            .memory
            .start_trapping(region.get_addresses())
            .context("register the region with userfaultfd")?;
        let mut populated_runs = Vec::new();
        let scan =
            region.memory.visit_populated_pages(&region.get_addresses(), |run| populated_runs.push(run));
        if scan.is_err() {
            region
                .memory
                .stop_trapping(region.get_addresses())
                .context("unregister the region from userfaultfd")?;
        }
        scan.context("scan the region with PAGEMAP_SCAN")?;
        self.table.insert_region(region);
        for run in &populated_runs {
            self.apply_to_range(run, Transition::Install);
        }
        self.mark_changed();
        Ok(())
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
        self.end_bypass();
        // A stream must not outlive its region: other regions may divide the same addresses differently.
        self.readahead.cancel();
        let memory = &self.get_region_mut(addresses.start).memory;
        memory.stop_trapping(addresses.clone()).context("unregister the region from userfaultfd")?;
        self.apply_to_range(addresses, Transition::Discard);
        self.apply_to_range(addresses, Transition::FindAbsent);
        self.mark_changed();
        Ok(self.table.remove_region(addresses.start).memory)
    }

    /// Applies a discard event. The caller read the event under the same hold of the lock.
    pub fn discard_range(&mut self, addresses: &Addresses) {
        let mut remaining = addresses.clone();
        while let Some(region) = self.table.find_next_region(remaining.start) {
            let overlap = intersect(&remaining, &region.get_addresses());
            if overlap.is_empty() {
                break;
            }
            split_aligned(&overlap, CHUNK_SIZE).for_each(|part| self.discard_in_chunk(&part));
            remaining.start = overlap.end;
        }
    }

    fn discard_in_chunk(&mut self, addresses: &Addresses) {
        self.get_region_mut(addresses.start).get_chunk_mut(addresses.start).has_seen_discard = true;
        let has_staged_pages = self.table.find_run(addresses, PageState::is_staged).is_some();
        if has_staged_pages && addresses.len() < CHUNK_SIZE {
            self.split_staged_chunk(addresses.start);
        }
        self.apply_to_range(addresses, Transition::Discard);
        if has_staged_pages {
            self.get_region_mut(addresses.start).get_chunk_mut(addresses.start).is_staged_huge = false;
            self.free_unused_staging(addresses);
        }
    }

    /// Uncharges the discarded pages of one chunk that the kernel has dropped by now.
    pub fn confirm_discards(&mut self, address: usize) {
        if self
            .table
            .get_region(address)
            .is_some_and(|region| region.get_chunk(address).counts.discarding > 0)
        {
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
        let mut last_populated = None;
        let scan = region.memory.visit_populated_pages(&chunk, |run| {
            iterate_pages(&run).for_each(|address| is_populated[get_index(address)] = true);
            last_populated = Some(run.start);
        });
        if scan.is_err() {
            return;
        }
        // What remains of a partly discarded huge page would keep all of its memory.
        if let Some(address) =
            last_populated.filter(|_| region.memory.uses_huge_pages() && is_populated.contains(&false))
        {
            region.memory.split_huge_page(address);
        }
        for address in iterate_pages(&chunk).filter(|address| !is_populated[get_index(*address)]) {
            self.apply(address, Transition::FindAbsent);
        }
    }
}
