//! The client's half of the budget: what it counts, and how much spill space an allowance requires.
//!
//! ```text
//! used <= allowance                       kept alone, by spilling
//! allowance + spill space >= demand       checked before an allowance falls or a region is added
//! ```

use coldpool_protocol::{MAX_BATCH_PAGES, MemoryNeeds};
use coldpool_segment::PAGE_SIZE;

use crate::readahead::{MAX_READAHEAD_BYTES, WORKER_BYTES};
use crate::spill_file::{SPILL_BATCH_PAGES, SPILL_SLOT_OVERHEAD};

/// Threads, decoders, the spill buffer and the kernel's objects for them.
const FIXED_OVERHEAD: usize = 1 << 20;
/// The page table entry, its share of the chunk, and the kernel's page tables of region and staging area.
const PAGE_OVERHEAD: usize = 25;
/// Used only when nothing can be spilled, and in part for the smallest publication.
pub const EMERGENCY_MARGIN: usize = 1 << 20;
/// Guest memory that even the lowest allowance keeps resident.
const RESIDENT_FLOOR: usize = 4 << 20;
/// Allowance above the floor that lets a client at its minimum pledge for a small batch.
const PLEDGE_RESERVE: usize = 512 << 10;

/// The quantities that determine a client's memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    pub region_bytes: usize,
    /// Guest pages in RAM.
    pub charged_bytes: usize,
    /// The request buffer and readahead buffers; at most [`Self::get_buffer_limit`].
    pub buffer_bytes: usize,
    /// Spill slots whose metadata is allocated.
    pub spill_slot_count: usize,
}

impl Footprint {
    pub fn get_buffer_limit(&self) -> usize {
        (self.region_bytes / 16).clamp(2 * WORKER_BYTES, MAX_BATCH_PAGES * PAGE_SIZE + MAX_READAHEAD_BYTES)
    }

    /// Readahead leaves half of the buffer limit, so that it never stops publication.
    pub(crate) fn get_readahead_limit(&self) -> usize {
        self.get_buffer_limit() / 2
    }

    /// The size of the largest request.
    pub(crate) fn get_request_limit(&self) -> usize {
        self.get_buffer_limit().min(MAX_BATCH_PAGES * PAGE_SIZE)
    }

    fn get_overhead(&self) -> usize {
        let metadata_bytes =
            self.region_bytes / PAGE_SIZE * PAGE_OVERHEAD + self.spill_slot_count * SPILL_SLOT_OVERHEAD;
        FIXED_OVERHEAD + EMERGENCY_MARGIN + metadata_bytes
    }

    /// Includes the emergency margin.
    pub fn get_used_bytes(&self) -> usize {
        self.get_overhead() + self.charged_bytes + self.buffer_bytes
    }

    /// The most that [`Self::get_used_bytes`] can become without spilling more.
    pub fn get_demand_bytes(&self) -> usize {
        self.get_overhead() + self.region_bytes + self.get_buffer_limit()
    }

    /// Size of the spill file that makes `allowance_bytes` safe.
    pub fn get_required_spill_bytes(&self, allowance_bytes: usize) -> usize {
        match self.get_demand_without_spill().saturating_sub(allowance_bytes) {
            0 => 0,
            // A spilled page frees all of its size but its metadata, and a fault spills before it frees a slot.
            shortfall => {
                (shortfall.div_ceil(PAGE_SIZE - SPILL_SLOT_OVERHEAD) + 2 * SPILL_BATCH_PAGES) * PAGE_SIZE
            }
        }
    }

    /// The lowest allowance with which the client can run while the service is down.
    /// `spill_limit_bytes` is the largest spill file that the client expects to get.
    pub fn get_floor_bytes(&self, spill_limit_bytes: usize) -> usize {
        let page_count = self.region_bytes / PAGE_SIZE;
        let floor_bytes = Self { spill_slot_count: page_count, ..*self }.get_overhead() + RESIDENT_FLOOR;
        let spillable_pages = (spill_limit_bytes / PAGE_SIZE).saturating_sub(2 * SPILL_BATCH_PAGES);
        let uncovered_bytes = self
            .get_demand_without_spill()
            .saturating_sub(spillable_pages * (PAGE_SIZE - SPILL_SLOT_OVERHEAD));
        floor_bytes.max(uncovered_bytes).min(self.get_demand_bytes())
    }

    pub fn get_needs(&self, spill_limit_bytes: usize) -> MemoryNeeds {
        let demand_bytes = self.get_demand_bytes();
        MemoryNeeds {
            minimum_bytes: (self.get_floor_bytes(spill_limit_bytes) + PLEDGE_RESERVE).min(demand_bytes),
            used_bytes: self.get_used_bytes().min(demand_bytes),
            demand_bytes,
            is_under_pressure: false,
        }
    }

    fn get_demand_without_spill(&self) -> usize {
        Self { spill_slot_count: 0, ..*self }.get_demand_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floor_is_covered_by_the_spill_limit() {
        for region_bytes in [PAGE_SIZE, 16 << 20, 3 << 30] {
            for spill_limit_bytes in [0, PAGE_SIZE, 1 << 20, 1 << 30, 1 << 40] {
                let footprint = Footprint { region_bytes, ..Footprint::default() };
                let floor_bytes = footprint.get_floor_bytes(spill_limit_bytes);
                assert!(footprint.get_required_spill_bytes(floor_bytes) <= spill_limit_bytes);
            }
        }
    }

    #[test]
    fn full_spill_file_leaves_room_for_every_other_page() {
        let empty = Footprint { region_bytes: 3 << 30, ..Footprint::default() };
        let allowance_bytes = 100 << 20;
        let spilled_bytes = empty.get_required_spill_bytes(allowance_bytes);
        let full = Footprint {
            charged_bytes: empty.region_bytes - spilled_bytes,
            buffer_bytes: empty.get_buffer_limit(),
            spill_slot_count: spilled_bytes / PAGE_SIZE,
            ..empty
        };
        assert!(full.get_used_bytes() + SPILL_BATCH_PAGES * PAGE_SIZE <= allowance_bytes);
    }
}
