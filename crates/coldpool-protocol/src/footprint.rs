//! What a client counts against its allowance, and how much spill space an allowance requires. The client
//! reports these figures, and the service predicts them for a VM that has yet to start.
//!
//! ```text
//! used <= allowance                            kept by the client alone
//! allowance + usable spill space >= demand     checked before an allowance falls or a region is added
//! ```

use coldpool_segment::{PAGE_SIZE, get_max_segment_size};

use crate::{MAX_BATCH_PAGES, MemoryNeeds};

/// Limit on the pages of one write to the spill file.
pub const SPILL_BATCH_PAGES: usize = 32;
/// RAM per slot of the spill file: its authentication tag, a pointer to its key, its reference count and its entry in
/// the free list.
pub const SPILL_SLOT_OVERHEAD: usize = 29;
/// Lets a client that has used up its allowance publish a small batch.
pub const PUBLICATION_MARGIN: usize = 1 << 20;
/// Allowance above the floor that lets a client at its minimum pay for the segment of a small batch.
pub const MIN_SEGMENT_RESERVATION: usize = 512 << 10;
/// Threads, decoders, the spill buffer and the kernel's objects for them.
const FIXED_OVERHEAD: usize = 1 << 20;
/// A page's share of the metadata of its chunk.
pub const CHUNK_BYTES_PER_PAGE: usize = 1;
/// That share, the page table entry, the page's history, and the kernel's page tables of region and staging area.
const PAGE_OVERHEAD: usize = CHUNK_BYTES_PER_PAGE + 26;
/// Guest memory that even the lowest allowance keeps resident.
pub const RESIDENT_FLOOR: usize = 4 << 20;
/// Holds two of the largest requests of a Linux guest.
const MAX_PIN_RESERVE: usize = 8 << 20;
/// The buffers of two readahead workers.
const MIN_BUFFER_LIMIT: usize = 2 << 20;
/// The largest request, and the buffers of eight readahead workers.
const MAX_BUFFER_LIMIT: usize = MAX_BATCH_PAGES * PAGE_SIZE + (8 << 20);

/// The size of the largest segment that a client with owned segments accepts.
pub fn get_segment_limit(region_bytes: usize) -> usize {
    (region_bytes / 64).max(1 << 20)
}

/// A number of pages whose largest segment, plus `extra_page_bytes` per page, fits in `bytes`.
pub fn count_reservable_pages(bytes: usize, extra_page_bytes: usize) -> usize {
    // Covers a page's entries in the segment's tables. The size is also rounded up to a page.
    const TABLE_BYTES: usize = 32;
    const {
        assert!(
            get_max_segment_size(PAGE_SIZE) - get_max_segment_size(0)
                <= PAGE_SIZE * (PAGE_SIZE + TABLE_BYTES)
        )
    };
    bytes.saturating_sub(get_max_segment_size(0) + PAGE_SIZE) / (PAGE_SIZE + TABLE_BYTES + extra_page_bytes)
}

/// The quantities that determine a client's memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Footprint {
    pub region_bytes: usize,
    /// Guest pages in RAM.
    pub charged_bytes: usize,
    /// The request buffer and readahead buffers; at most [`Self::get_buffer_limit`] when they were allocated.
    pub buffer_bytes: usize,
    /// Spill slots whose metadata is allocated.
    pub spill_slot_count: usize,
    /// The size of the client's segments, if they count against its allowance.
    pub owned_segment_bytes: Option<usize>,
    pub largest_segment_bytes: usize,
    pub spilled_bytes: usize,
}

impl Footprint {
    /// A VM of `region_bytes` that has touched no page.
    pub fn new(region_bytes: usize, owns_segments: bool) -> Self {
        Self { region_bytes, owned_segment_bytes: owns_segments.then_some(0), ..Self::default() }
    }

    /// The same VM once the records of its owned segments are on the disk.
    pub fn without_segments(&self) -> Self {
        Self { owned_segment_bytes: self.owned_segment_bytes.map(|_| 0), ..*self }
    }

    pub fn get_buffer_limit(&self) -> usize {
        (self.region_bytes / 32).clamp(MIN_BUFFER_LIMIT, MAX_BUFFER_LIMIT)
    }

    /// Readahead leaves half of the buffer limit, so that it never stops publication.
    pub fn get_readahead_limit(&self) -> usize {
        self.get_buffer_limit() / 2
    }

    /// The size of the largest request. An owned segment counts as a buffer until it arrives.
    pub fn get_request_limit(&self) -> usize {
        let page_count = match self.owned_segment_bytes {
            Some(_) => count_reservable_pages(self.get_buffer_limit(), PAGE_SIZE)
                .min(count_reservable_pages(get_segment_limit(self.region_bytes), 0)),
            None => self.get_buffer_limit() / PAGE_SIZE,
        };
        page_count.min(MAX_BATCH_PAGES) * PAGE_SIZE
    }

    fn get_overhead(&self) -> usize {
        let metadata_bytes =
            self.region_bytes / PAGE_SIZE * PAGE_OVERHEAD + self.spill_slot_count * SPILL_SLOT_OVERHEAD;
        FIXED_OVERHEAD + PUBLICATION_MARGIN + metadata_bytes
    }

    fn get_guest_bytes(&self) -> usize {
        self.charged_bytes + self.owned_segment_bytes.unwrap_or(0)
    }

    /// The allowance that faults leave free, so that one thread can finish its direct I/O when all resident pages
    /// are pinned.
    pub fn get_pin_reserve(&self) -> usize {
        (self.region_bytes / 64).min(MAX_PIN_RESERVE)
    }

    /// Includes the publication margin.
    pub fn get_allocated_bytes(&self) -> usize {
        self.get_overhead() + self.get_guest_bytes() + self.buffer_bytes
    }

    /// [`Self::get_allocated_bytes`] and the pin reserve, as far as the guest can still grow.
    pub fn get_used_bytes(&self) -> usize {
        let growth_bytes = self.region_bytes.saturating_sub(self.get_guest_bytes());
        self.get_allocated_bytes() + self.get_pin_reserve().min(growth_bytes)
    }

    /// The most that [`Self::get_used_bytes`] can become without spilling more.
    ///
    /// The removal of a region can leave owned segments that exceed the VM's size. They count until they are freed.
    pub fn get_demand_bytes(&self) -> usize {
        self.get_steady_demand() + self.get_segment_headroom().min(0).unsigned_abs()
    }

    /// Owned segments add only the size of one. A segment takes more than the pages that it stands for only if
    /// it is sparse, and the client then frees it by restoring those pages. Segments and buffers can date from a
    /// time when the VM had more regions, and therefore higher limits.
    pub fn get_steady_demand(&self) -> usize {
        let segment_limit = get_segment_limit(self.region_bytes).max(self.largest_segment_bytes);
        let segment_bytes = self.owned_segment_bytes.map_or(0, |_| segment_limit);
        self.get_overhead()
            + self.region_bytes
            + self.get_buffer_limit().max(self.buffer_bytes)
            + segment_bytes
    }

    /// What the client may add before it must free an owned segment, for which it keeps the size of the largest.
    pub fn get_segment_headroom(&self) -> isize {
        if self.owned_segment_bytes.unwrap_or(0) == 0 {
            return isize::MAX;
        }
        let committed_bytes = self.get_allocated_bytes() + self.spilled_bytes + self.largest_segment_bytes;
        self.get_steady_demand().cast_signed() - committed_bytes.cast_signed()
    }

    /// Size of the spill file that makes `allowance_bytes` safe.
    pub fn get_required_spill_bytes(&self, allowance_bytes: usize) -> usize {
        match self.get_demand_without_spill().saturating_sub(allowance_bytes) {
            0 => 0,
            // A spilled page frees all of its size but its metadata, and a fault spills before it frees a slot.
            shortfall => {
                let page_count =
                    (shortfall + self.get_pin_reserve()).div_ceil(PAGE_SIZE - SPILL_SLOT_OVERHEAD);
                (page_count + 2 * SPILL_BATCH_PAGES) * PAGE_SIZE
            }
        }
    }

    /// The number of spill slots once all pages are spilled.
    pub fn get_max_spill_slot_count(&self) -> usize {
        self.spill_slot_count.max(self.region_bytes / PAGE_SIZE)
    }

    /// The lowest allowance with which the client can run while the service is down, given a spill file of
    /// `spill_bytes`.
    pub fn get_floor_bytes(&self, spill_bytes: usize) -> usize {
        let spill_slot_count = self.get_max_spill_slot_count();
        let floor = Self { charged_bytes: RESIDENT_FLOOR, buffer_bytes: 0, spill_slot_count, ..*self };
        let floor_bytes = floor.get_allocated_bytes() + self.get_pin_reserve();
        let spillable_pages = (spill_bytes / PAGE_SIZE).saturating_sub(2 * SPILL_BATCH_PAGES);
        let covered_bytes =
            (spillable_pages * (PAGE_SIZE - SPILL_SLOT_OVERHEAD)).saturating_sub(self.get_pin_reserve());
        let uncovered_bytes = self.get_demand_without_spill().saturating_sub(covered_bytes);
        floor_bytes.max(uncovered_bytes).min(self.get_demand_bytes())
    }

    /// `spill_limit_bytes` is the largest spill file that the client expects to get: 0 if it cannot spill.
    pub fn get_needs(&self, spill_limit_bytes: usize) -> MemoryNeeds {
        let demand_bytes = self.get_demand_bytes();
        let floor_bytes = self.get_floor_bytes(spill_limit_bytes);
        MemoryNeeds {
            minimum_bytes: (floor_bytes + MIN_SEGMENT_RESERVATION).min(demand_bytes),
            used_bytes: self.get_used_bytes().min(demand_bytes),
            demand_bytes,
            is_under_pressure: false,
        }
    }

    /// Like [`Self::get_needs`], for a client that can move the records of its segments to its spill file.
    pub fn get_needs_with_record_spilling(&self, spill_limit_bytes: usize) -> MemoryNeeds {
        let needs = self.get_needs(spill_limit_bytes);
        let footprint = if spill_limit_bytes == 0 { *self } else { self.without_segments() };
        MemoryNeeds { minimum_bytes: footprint.get_needs(spill_limit_bytes).minimum_bytes, ..needs }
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
                for footprint in
                    [false, true].map(|owns_segments| Footprint::new(region_bytes, owns_segments))
                {
                    let floor_bytes = footprint.get_floor_bytes(spill_limit_bytes);
                    assert!(footprint.get_required_spill_bytes(floor_bytes) <= spill_limit_bytes);
                }
            }
        }
    }

    #[test]
    fn full_spill_file_leaves_allowance_for_every_other_page() {
        let empty = Footprint::new(3 << 30, false);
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
