//! The operations that add, split and remove regions.

use std::ops::Range;
use std::time::{Duration, Instant};

use coldpool_linux::memory_map::MappingProperties;
use coldpool_linux::signals::block_signals;
use coldpool_linux::userfaultfd::Event;

use super::{Client, ReleaseLimits};
use crate::addresses::{Addresses, MAX_REGION_BYTES, MAX_REGIONS, get_page_range, intersect};
use crate::allowance::Purpose;
use crate::error::{Context, Error};
use crate::memory::{AdoptedRange, Cancellation, GuestMemory};

use crate::runtime::control::Request;
use crate::runtime::events::{apply_events, read_events_during};
use crate::runtime::restorer::{ALLOWANCE_TIMEOUT, RestoreGuard, restore_range_until};

/// Unregistering waits this long at most for an allowance that keeps growing.
const MAX_GRANT_DURATION: Duration = Duration::from_secs(60);

impl Client {
    /// Manages a page-aligned private anonymous mapping, populated or not.
    ///
    /// # Safety
    /// Until the range is unregistered or discarded, it must not be unmapped, remapped, mapped over, protected, locked
    /// or given guard pages. It must not hold the heap or a thread's stack, and no Rust reference may point into it.
    #[allow(unsafe_code)]
    pub unsafe fn register_region(&self, addresses: Range<usize>) -> Result<(), Error> {
        // SAFETY: this function has the same contract.
        unsafe { self.register_region_unless_cancelled(addresses, &Cancellation::default()) }
    }

    /// Like [`Self::register_region`]. While it waits for the service, only other registrations wait for it.
    ///
    /// # Safety
    /// As for [`Self::register_region`], except that the mapping may change after [`Cancellation::cancel`] if the
    /// range is then not a region.
    #[allow(unsafe_code)]
    pub unsafe fn register_region_unless_cancelled(
        &self,
        addresses: Range<usize>,
        cancellation: &Cancellation,
    ) -> Result<(), Error> {
        // SAFETY: this function has the same contract.
        unsafe { self.add_region(addresses, cancellation, false) }
    }

    /// Like [`Self::register_region_unless_cancelled`], for memory that a running guest will use in any case. Unless
    /// the service admits it at once, the client tries to cover the range with spill space instead of waiting or failing.
    ///
    /// # Safety
    /// As for that function.
    #[allow(unsafe_code)]
    pub unsafe fn register_hotplugged_region(
        &self,
        addresses: Range<usize>,
        cancellation: &Cancellation,
    ) -> Result<(), Error> {
        // SAFETY: this function has the same contract.
        unsafe { self.add_region(addresses, cancellation, true) }
    }

    /// # Safety
    /// As for [`Self::register_region_unless_cancelled`].
    #[allow(unsafe_code)]
    unsafe fn add_region(
        &self,
        addresses: Addresses,
        cancellation: &Cancellation,
        is_hotplug: bool,
    ) -> Result<(), Error> {
        self.check_range(&addresses)?;
        let mut memory_map = self.memory_map.lock();
        self.check_decline(&addresses)?;
        let regions = {
            let _serialized = self.lock_removals();
            self.get_regions()
        };
        if regions.iter().any(|region| !intersect(region, &addresses).is_empty()) {
            return Err(Error::Overlap(addresses));
        }
        let properties = memory_map.inspect_range(addresses.clone()).context("read /proc/self/smaps")?;
        let properties =
            properties.map_err(|cause| Error::Unsupported { addresses: addresses.clone(), cause })?;
        if regions.len() >= MAX_REGIONS
            || regions.iter().map(Range::len).sum::<usize>() + addresses.len() > MAX_REGION_BYTES
        {
            return Err(Error::RegionLimit);
        }
        if !is_hotplug {
            self.wait_for_connection().map_err(|error| match error {
                Error::Connect { .. } => Error::NotConnected,
                error => error,
            })?;
        }
        // SAFETY: this function has the same contract.
        let range = unsafe { AdoptedRange::new(addresses.clone()) };
        let region = self.shared.create_region(&range, properties, self.preserves_holes, cancellation)?;
        let mut populated_bytes = 0;
        for stripe in &region.stripes {
            stripe
                .memory
                .visit_populated_pages(&stripe.get_addresses(), |run| populated_bytes += run.len())
                .context("scan the region with PAGEMAP_SCAN")?;
        }
        self.call(|reply| Request::Register { region, populated_bytes, is_hotplug, reply })?
    }

    /// Divides the region that has pages on both sides of `address` into two. No page is restored.
    pub fn split_region(&self, address: usize) -> Result<(), Error> {
        let page = get_page_range(address);
        self.check_range(&page)?;
        let _serialized = self.lock_removals();
        let regions = self.get_regions();
        if !regions.iter().any(|region| region.start < address && address < region.end) {
            return Err(Error::NotRegistered(page));
        }
        if regions.len() >= MAX_REGIONS {
            return Err(Error::RegionLimit);
        }
        self.shared.lock().shards.split_region(address)
    }

    /// Joins the regions that cover `addresses` exactly, and have equal properties. No page is restored.
    #[allow(unsafe_code)]
    pub fn merge_regions(&self, addresses: Range<usize>) -> Result<(), Error> {
        self.check_range(&addresses)?;
        let _serialized = self.lock_removals();
        let mut parts = self.get_regions();
        parts.retain(|part| intersect(part, &addresses) == *part);
        let get_properties = |part: &Addresses| self.get_region_properties(part);
        let properties = parts.first().and_then(get_properties).filter(|properties| {
            parts.iter().map(Range::len).sum::<usize>() == addresses.len()
                && parts.iter().all(|part| get_properties(part) == Some(*properties))
        });
        let properties = properties.ok_or(Error::NotRegion(addresses.clone()))?;
        // SAFETY: every page of the range was adopted with its region.
        let range = unsafe { AdoptedRange::new(addresses) };
        let merged =
            self.shared.create_region(&range, properties, self.preserves_holes, &Cancellation::default())?;
        let mut state = self.shared.lock();
        let result = state.shards.merge_regions(merged);
        state.unlock_fair();
        result.map(drop)
    }

    /// Returns `None` unless `addresses` is exactly one region.
    pub fn get_region_properties(&self, addresses: &Range<usize>) -> Option<MappingProperties> {
        self.inspect_state(|state| state.shards.get_region_properties(addresses))
    }

    /// Tells the client of `MADV_HUGEPAGE`, `MADV_NOHUGEPAGE` or `MADV_DONTFORK` on the region at `addresses`.
    pub fn set_region_properties(&self, addresses: &Range<usize>, properties: MappingProperties) {
        if let Ok(_serialized) = self.lock_region(addresses) {
            self.shared.lock().shards.set_region_properties(addresses, properties);
        }
    }

    /// Restores every page of a region and stops managing it. After an error the region is still managed.
    pub fn unregister_region(&self, addresses: Range<usize>) -> Result<(), Error> {
        let (start_time, get_allowance) =
            (Instant::now(), || self.inspect_state(|state| state.core.account.allowance.get_bytes()));
        loop {
            let (grant_deadline, previous_bytes) = (Instant::now() + ALLOWANCE_TIMEOUT, get_allowance());
            let limits = ReleaseLimits { grant_deadline, max_overdraft_bytes: 0 };
            match self.unregister_region_within(addresses.clone(), limits) {
                // The other VMs are still making room.
                Err(Error::OutOfMemory(_))
                    if get_allowance() > previous_bytes
                        && self.is_connected()
                        && start_time.elapsed() < MAX_GRANT_DURATION => {}
                result => return result,
            }
        }
    }

    /// Like [`Self::unregister_region`], with other limits.
    pub fn unregister_region_within(
        &self,
        addresses: Range<usize>,
        limits: ReleaseLimits,
    ) -> Result<(), Error> {
        let _serialized = self.lock_region(&addresses)?;
        let _guard = RestoreGuard::new(&self.shared, addresses.start);
        match self.release_region(&addresses, limits.grant_deadline) {
            Err(Error::OutOfMemory(missing_bytes)) if missing_bytes <= limits.max_overdraft_bytes => {
                let exemption =
                    self.shared.lock().core.account.reserve_bytes(Purpose::Exemption, addresses.len());
                let result = self.release_region(&addresses, Instant::now());
                drop((exemption, self.shared.lock()));
                result
            }
            result => result,
        }?;
        self.call_and_poll(|reply| Request::Flush { reply })
    }

    fn release_region(&self, addresses: &Addresses, grant_deadline: Instant) -> Result<(), Error> {
        const MAX_PASS_COUNT: usize = 16;
        const RETRY_INTERVAL: Duration = Duration::from_micros(100);
        let mut remaining = addresses.clone();
        // The guest's own faults can spill pages that were just restored, and its discards can delay a restore.
        for _ in 0..MAX_PASS_COUNT {
            // Once a part is released, a lack of memory must not stop the rest. It lacks only what was spilled since.
            let exemption = (remaining != *addresses)
                .then(|| self.shared.lock().core.account.reserve_bytes(Purpose::Exemption, remaining.len()));
            restore_range_until(&self.shared, &remaining, grant_deadline)?;
            loop {
                let mut state = self.shared.lock();
                let part = state.shards.get_layout().get_first_hold(&remaining);
                if !state.shards.prepare_release(&part) {
                    break;
                }
                let memory = state.shards.remove_region(&part)?;
                remaining.start = part.end;
                state.unlock_fair();
                drop(memory);
                if remaining.is_empty() {
                    return Ok(());
                }
            }
            drop(exemption);
            std::thread::sleep(RETRY_INTERVAL);
        }
        Err(Error::OutOfMemory(addresses.len()))
    }

    /// Drops the content of a region and stops managing it.
    pub fn discard_region(&self, addresses: Range<usize>) -> Result<(), Error> {
        let _serialized = self.lock_region(&addresses)?;
        let mut remaining = addresses.clone();
        while !remaining.is_empty() {
            let mut state = self.shared.lock();
            let part = state.shards.get_layout().get_first_hold(&remaining);
            let memories = state.shards.remove_region(&part)?;
            state.unlock_fair();
            memories
                .into_iter()
                .try_for_each(GuestMemory::drop_content)
                .context("free the region's pages")?;
            remaining.start = part.end;
        }
        self.shared.lock().shards.iterate_shards_mut().for_each(|shard| shard.forget_discards(&addresses));
        self.call(|reply| Request::Flush { reply })
    }

    /// Calls `unmap`, which returns whether it has unmapped or replaced `addresses`, and returns its result. If it
    /// has, the regions there are gone. If not, they keep their content. No page is restored in either case.
    ///
    /// # Safety
    /// No region crosses an end of `addresses`. `unmap` must not touch a region or call the client.
    #[allow(unsafe_code)]
    pub unsafe fn unmap_regions(&self, addresses: Range<usize>, unmap: impl FnOnce() -> bool) -> bool {
        let (Ok(()), Some(keeper)) = (self.check_process(), &self.keeper) else { return unmap() };
        let _serialized = self.lock_removals();
        let (mut state, mut events) = (self.shared.lock(), Vec::new());
        let unmap = || read_events_during(keeper, &self.shared.handles, &mut events, unmap);
        let removed_regions = state.shards.unmap_regions(&addresses, unmap);
        for (index, events) in events.iter_mut().enumerate() {
            // The kernel also reports a call that has failed.
            events.retain(
                |event| !matches!(event, Event::Unmap(range) if intersect(range, &addresses) == *range),
            );
            apply_events(&self.shared, index, state.shards.get_shard_mut(index), events, Instant::now());
        }
        state.unlock_fair();
        self.shared.fault_poller.wake_worker();
        removed_regions.is_some()
    }

    /// Also blocks signals, so the holder may take the client's lock.
    fn lock_removals(&self) -> impl Sized {
        let signals = block_signals();
        (self.removal_lock.lock(), signals)
    }

    /// Checks that `addresses` is a region, which it stays until the guard is dropped.
    fn lock_region(&self, addresses: &Addresses) -> Result<impl Sized, Error> {
        self.check_range(addresses)?;
        let guard = self.lock_removals();
        if self.get_regions().contains(addresses) {
            Ok(guard)
        } else {
            Err(Error::NotRegion(addresses.clone()))
        }
    }
}
