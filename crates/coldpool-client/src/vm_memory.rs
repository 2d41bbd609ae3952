//! A safe interface for VMMs whose guest RAM is a `vm-memory` collection.

use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use vm_memory::bitmap::Bitmap;
use vm_memory::{
    GuestAddress, GuestMemoryBackend, GuestMemoryMmap, GuestMemoryRegion, GuestRegionMmap, MmapRegion,
};

use crate::addresses::intersect;
use crate::client::Client;
use crate::error::Error;

/// Guest memory that a client manages. It keeps the mappings alive, so that they cannot be unmapped while
/// they are registered. Dropping it restores them; if that fails, they stay mapped and managed for good.
pub struct PooledMemory<B: Bitmap = ()> {
    client: Arc<Client>,
    /// Each registered mapping with its guest address.
    regions: Vec<(GuestAddress, Arc<MmapRegion<B>>)>,
}

impl<B: Bitmap> PooledMemory<B> {
    /// Registers every region of `memory`, or none.
    pub fn register(client: Arc<Client>, memory: &GuestMemoryMmap<B>) -> Result<Self, Error> {
        let mut pooled_memory = Self { client, regions: Vec::new() };
        memory.iter().try_for_each(|region| pooled_memory.add_region(region))?;
        Ok(pooled_memory)
    }

    /// Registers one more region, such as hotplugged memory.
    #[allow(unsafe_code)]
    pub fn add_region(&mut self, region: &GuestRegionMmap<B>) -> Result<(), Error> {
        let mapping = region.get_mmap();
        // SAFETY: `regions` keeps the mapping until it is released, and vm-memory accesses it only through
        // volatile pointers. Remapping or locking it takes `unsafe` code of the caller.
        unsafe { self.client.register_region(get_host_addresses(&mapping)) }?;
        self.regions.push((region.start_addr(), mapping));
        Ok(())
    }

    /// [`Client::evict_range`] for guest addresses. Holes are skipped, and `timeout` applies to each region.
    pub fn evict_range(
        &self,
        guest_addresses: Range<GuestAddress>,
        timeout: Duration,
    ) -> Result<usize, Error> {
        let evict_part = |(base, mapping): &(GuestAddress, Arc<MmapRegion<B>>)| {
            let region = get_host_addresses(mapping);
            let translate = |address: GuestAddress| {
                region.start.saturating_add(address.0.saturating_sub(base.0).try_into().unwrap_or(usize::MAX))
            };
            let part =
                intersect(&region, &(translate(guest_addresses.start)..translate(guest_addresses.end)));
            if part.is_empty() { Ok(0) } else { self.client.evict_range(part, timeout) }
        };
        self.regions.iter().map(evict_part).sum()
    }

    /// Restores every page and stops managing the memory. After an error, the call can be repeated.
    pub fn unregister(&mut self) -> Result<(), Error> {
        self.release_regions(Client::unregister_region)
    }

    /// Drops the content and stops managing the memory, for teardown.
    pub fn discard(mut self) -> Result<(), Error> {
        self.release_regions(Client::discard_region)
    }

    fn release_regions(
        &mut self,
        release: fn(&Client, Range<usize>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        while let Some((_, mapping)) = self.regions.last() {
            // The client may have split the region, or released it already.
            let addresses = get_host_addresses(mapping);
            for region in
                self.client.get_regions().into_iter().filter(|region| addresses.contains(&region.start))
            {
                release(&self.client, region)?;
            }
            self.regions.pop();
        }
        Ok(())
    }
}

impl<B: Bitmap> Drop for PooledMemory<B> {
    fn drop(&mut self) {
        if self.unregister().is_err() {
            mem::forget((self.client.clone(), mem::take(&mut self.regions)));
        }
    }
}

fn get_host_addresses<B: Bitmap>(mapping: &MmapRegion<B>) -> Range<usize> {
    let start = mapping.as_ptr().expose_provenance();
    start..start + mapping.size()
}
