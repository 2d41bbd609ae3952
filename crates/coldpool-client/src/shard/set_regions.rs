//! Adds, splits and removes the ranges that the program registers, stripe by stripe.

use std::iter;

use coldpool_linux::memory_map::MappingProperties;

use super::region::Region;
use super::set::ShardSet;
use crate::addresses::{Addresses, intersect};
use crate::error::Error;
use crate::memory::GuestMemory;
use crate::page_state::PageState;

/// A range that is about to be registered.
pub struct StripedRegion {
    pub addresses: Addresses,
    /// One per stripe, in ascending order.
    pub stripes: Vec<Region>,
}

impl ShardSet {
    /// In ascending order.
    pub fn get_registered_ranges(&self) -> &[Addresses] {
        &self.registered_ranges
    }

    fn find_range_index(&self, address: usize) -> usize {
        self.registered_ranges.partition_point(|range| range.end <= address)
    }

    /// The one that contains `address`.
    pub fn find_registered_range(&self, address: usize) -> Option<Addresses> {
        self.registered_ranges
            .get(self.find_range_index(address))
            .filter(|range| range.contains(&address))
            .cloned()
    }

    pub fn iterate_stripes(&self, addresses: &Addresses) -> impl Iterator<Item = Addresses> + use<> {
        self.get_layout().split_range(addresses)
    }

    /// Starts managing all of `region`, or none of it.
    pub fn add_region(&mut self, region: StripedRegion) -> Result<(), Error> {
        let StripedRegion { addresses, stripes } = region;
        for stripe in stripes {
            let range = stripe.get_addresses();
            if let Err(error) = self[&range].add_region(stripe) {
                // Their shards have stayed locked, so no page has left RAM.
                for range in self.iterate_stripes(&(addresses.start..range.start)) {
                    let _ = self[&range].remove_region(&range);
                }
                return Err(error);
            }
        }
        self.iterate_stripes(&addresses).for_each(|range| self[&range].find_zero_pages(&range));
        self.registered_ranges.insert(self.find_range_index(addresses.start), addresses);
        Ok(())
    }

    /// Divides the range that has pages on both sides of `address` there. No page is restored.
    pub fn split_region(&mut self, address: usize) -> Result<(), Error> {
        if self[address]
            .get_table()
            .get_region(address)
            .is_some_and(|region| region.get_addresses().start < address)
        {
            self[address].split_region(address)?;
        }
        let index = self.find_range_index(address);
        let end = std::mem::replace(&mut self.registered_ranges[index].end, address);
        self.registered_ranges.insert(index + 1, address..end);
        Ok(())
    }

    /// Replaces the adjacent ranges that cover `merged` exactly, and returns the regions that are no longer needed. No
    /// page is restored, but the staged ones of a divided stripe move back. After an error the ranges stay.
    pub fn merge_regions(&mut self, merged: StripedRegion) -> Result<Vec<Region>, Error> {
        let StripedRegion { addresses, stripes } = merged;
        let indexes = self.find_range_index(addresses.start)..self.find_range_index(addresses.end);
        let is_undivided = |stripe: &Region| {
            let stripe = stripe.get_addresses();
            self.find_registered_range(stripe.start).is_some_and(|range| stripe.end <= range.end)
        };
        let (mut unused_regions, stripes): (Vec<_>, Vec<_>) = stripes.into_iter().partition(is_undivided);
        for stripe in stripes.iter().map(Region::get_addresses) {
            for index in indexes.clone() {
                let part = intersect(&self.registered_ranges[index], &stripe);
                if !part.is_empty() {
                    self[&part].prepare_merge(&part)?;
                }
            }
        }
        self.registered_ranges.splice(indexes, iter::once(addresses));
        unused_regions.extend(
            stripes.into_iter().flat_map(|stripe| self[&stripe.get_addresses()].merge_regions(stripe)),
        );
        Ok(unused_regions)
    }

    /// Prepares the removal of the stripes at `addresses`, and returns whether it would keep every page.
    pub fn prepare_release(&mut self, addresses: &Addresses) -> bool {
        // A page whose poisoning the kernel has yet to accept would read as zeros.
        let is_missing = |state: PageState| state.needs_restore() || state == PageState::Poisoned;
        self.iterate_stripes(addresses)
            .all(|stripe| self[&stripe].get_table().find_run(&stripe, is_missing).is_none())
            && self.iterate_stripes(addresses).all(|stripe| self[&stripe].map_zero_pages(&stripe).is_ok())
    }

    /// Stops managing the stripes at `addresses`, with which a range begins. Every page that is not mapped becomes zeros.
    /// The later stripes remain a registered range, as do those from one that fails on.
    pub fn remove_region(&mut self, addresses: &Addresses) -> Result<Vec<GuestMemory>, Error> {
        let (index, mut memories) = (self.find_range_index(addresses.start), Vec::new());
        for stripe in self.iterate_stripes(addresses) {
            memories.push(self[&stripe].remove_region(&stripe)?);
            self.registered_ranges[index].start = stripe.end;
        }
        if self.registered_ranges[index].is_empty() {
            self.registered_ranges.remove(index);
        }
        Ok(memories)
    }

    /// Calls `unmap`, and forgets the ranges within `addresses` if it returns true. No page moves meanwhile,
    /// so the content is intact if it returns false.
    pub fn unmap_regions(
        &mut self,
        addresses: &Addresses,
        unmap: impl FnOnce() -> bool,
    ) -> Option<Vec<GuestMemory>> {
        self.iterate_shards_mut().for_each(|shard| shard.end_speculation());
        unmap().then(|| {
            self.registered_ranges.retain(|range| !addresses.contains(&range.start));
            self.iterate_shards_mut().flat_map(|shard| shard.forget_unmapped_regions(addresses)).collect()
        })
    }

    /// Returns `None` unless `addresses` is exactly one registered range.
    pub fn get_region_properties(&self, addresses: &Addresses) -> Option<MappingProperties> {
        self.find_registered_range(addresses.start).filter(|range| range == addresses)?;
        Some(self[addresses.start].get_table().get_region(addresses.start)?.memory.properties)
    }

    pub fn set_region_properties(&mut self, addresses: &Addresses, properties: MappingProperties) {
        self.iterate_stripes(addresses)
            .for_each(|stripe| self[&stripe].set_region_properties(stripe.start, properties));
    }

    /// Keeps eviction away from the range that contains `address`. Returns it, for [`Self::unprotect_regions`].
    pub fn protect_region(&mut self, address: usize) -> Addresses {
        let addresses = self.find_registered_range(address).unwrap_or(0..0);
        self.iterate_stripes(&addresses).for_each(|stripe| self[&stripe].protect_region(stripe.start));
        addresses
    }

    pub fn unprotect_regions(&mut self, addresses: &Addresses) {
        self.iterate_shards_mut().for_each(|shard| shard.unprotect_regions(addresses));
    }

    /// Whether eviction must keep away from the page at `address`, or it is not registered.
    pub fn is_protected(&self, address: usize) -> bool {
        self[address].get_table().get_region(address).is_none_or(|region| region.restore_count > 0)
    }
}
