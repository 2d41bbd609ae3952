//! Finds and restores the regions that a forked child inherits, since a child has no fault handler.

use std::ops::Range;

use rustix::io::Errno;

use super::{Attachment, Shortage};
use crate::ALL_ADDRESSES;
use crate::outage::OUTAGE_ERRNO;
use crate::startup::is_qemu;

impl Attachment {
    /// Whether a child could lack pages that the program expects it to inherit. It does not call `malloc`.
    pub fn has_inherited_region(&self) -> bool {
        let has_known_region = self
            .ranges
            .0
            .iter()
            .filter(|range| range.state.is_with_client())
            .any(|range| self.is_inherited(&range.addresses) != Some(false));
        has_known_region || !self.list_unseen_inherited_regions().is_empty()
    }

    /// Restores the regions that the program expects a child to inherit. It fails only for lack of memory: a region
    /// that stays pooled for another reason is unmapped in the child. `reads_memory_map` also finds unseen advice.
    pub fn release_inherited_regions(
        &mut self,
        shortage: Shortage,
        reads_memory_map: bool,
    ) -> Result<(), Errno> {
        self.cancel_registrations(&ALL_ADDRESSES);
        let unseen_regions = if reads_memory_map { self.list_unseen_inherited_regions() } else { Vec::new() };
        for index in 0..self.ranges.0.len() {
            let addresses = &self.ranges.0[index].addresses;
            if (self.is_inherited(addresses) == Some(true) || unseen_regions.contains(addresses))
                && let Err(errno @ (Errno::NOMEM | OUTAGE_ERRNO)) = self.release_region(index, shortage)
                && !matches!(shortage, Shortage::Overdraw)
            {
                return Err(errno);
            }
        }
        Ok(())
    }

    /// Goes by the advice that the library has seen. Returns `None` unless `addresses` is exactly one region.
    fn is_inherited(&self, addresses: &Range<usize>) -> Option<bool> {
        Some(self.get_client()?.get_region_properties(addresses)?.is_inherited)
    }

    /// Returns the regions with `MADV_DONTFORK` that an `MADV_DOFORK` through io_uring or an inline system call has
    /// undone, in whole or in part. QEMU gives no such advice, and reading `smaps` would pause its main thread.
    fn list_unseen_inherited_regions(&self) -> Vec<Range<usize>> {
        let Some(connection) = self.connection.as_ref().filter(|_| !is_qemu()) else { return Vec::new() };
        let mut regions = connection.client.get_regions();
        regions.retain(|region| self.is_inherited(region) == Some(false));
        if !regions.is_empty() {
            let mappings = connection.lock_memory_map().list_mappings(|properties| properties.is_inherited);
            let mappings = mappings.unwrap_or_default();
            regions.retain(|region| {
                mappings
                    .iter()
                    .any(|mapping| mapping.start < region.end as u64 && (region.start as u64) < mapping.end)
            });
        }
        regions
    }
}
