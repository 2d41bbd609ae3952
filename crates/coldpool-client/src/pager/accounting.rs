//! The pager's use of its allowance, and when to report it to the service.

use std::time::{Duration, Instant};

use coldpool_protocol::footprint::{Footprint, SPILL_SLOT_OVERHEAD};
use coldpool_protocol::{ClientStatistics, MemoryNeeds};
use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::store::spill_file::SpillFile;

/// How long the client keeps asking for more after it came close to its allowance.
const PRESSURE_DURATION: Duration = Duration::from_secs(1);

impl Pager {
    pub fn get_footprint(&self) -> Footprint {
        let (mut footprint, excess_bytes) = self.get_footprint_and_excess_remainders();
        // Like buffers, they raise the VM's demand, unless it could only wait.
        if self.allowance.can_extend_spill_file() {
            footprint.buffer_bytes += excess_bytes;
        }
        footprint
    }

    /// Also returns the bytes of the remainders that take the VM beyond its size. The footprint omits them.
    fn get_footprint_and_excess_remainders(&self) -> (Footprint, usize) {
        // A loan is for metadata. Guest pages must not take the part for slots that do not exist yet.
        let borrowed_slot_count = (self.allowance.get_borrowed_bytes() / SPILL_SLOT_OVERHEAD)
            .min(self.table.get_region_bytes() / PAGE_SIZE);
        let mut footprint = Footprint {
            region_bytes: self.table.get_region_bytes(),
            charged_bytes: (self.table.get_counts().charged * PAGE_SIZE + self.reserved_bytes)
                .saturating_sub(self.exempt_bytes),
            buffer_bytes: self.buffer_bytes,
            spill_slot_count: self
                .spill_file
                .as_ref()
                .map_or(0, SpillFile::get_slot_count)
                .max(borrowed_slot_count),
            owned_segment_bytes: self.segments.get_owned_bytes(),
            largest_segment_bytes: self.segments.get_largest_bytes(),
            spilled_bytes: self.table.get_counts().spilled * PAGE_SIZE,
        };
        let remainder_bytes = self.remainder_pages.get_bytes();
        let absent_bytes =
            footprint.region_bytes.saturating_sub(footprint.charged_bytes + footprint.spilled_bytes);
        footprint.charged_bytes += remainder_bytes.min(absent_bytes);
        (footprint, remainder_bytes.saturating_sub(absent_bytes))
    }

    /// Counts the memory that restores are waiting for as in use.
    pub fn get_needs(&self) -> MemoryNeeds {
        // The service must charge all remainders, even those for which no fault waits.
        let (mut footprint, excess_bytes) = self.get_footprint_and_excess_remainders();
        footprint.buffer_bytes += excess_bytes;
        let mut needs = self.allowance.get_needs(&footprint);
        if self.pin_reserve.is_in_use() {
            // The pages in the reserve must not count twice.
            needs.used_bytes =
                needs.used_bytes.min(self.allowance.get_bytes().max(footprint.get_allocated_bytes()));
        }
        let used_bytes = (needs.used_bytes + self.awaited_bytes).min(needs.demand_bytes);
        MemoryNeeds { used_bytes, is_under_pressure: self.is_under_pressure(), ..needs }
    }

    /// The pages that eviction may take before it reaches the VM's minimum.
    pub fn count_evictable_pages(&self) -> usize {
        let counts = self.table.get_counts();
        match self.allowance.get_min_resident_bytes().div_ceil(PAGE_SIZE) {
            0 => counts.charged,
            min_count => (counts.charged - counts.zero_mapped).saturating_sub(min_count),
        }
    }

    /// The time for which the guest has waited for stored pages, for readahead and for memory.
    pub fn get_stall_duration(&self) -> Duration {
        Duration::from_micros(self.counters.refault_latency.total_microseconds)
            + self.faults.deferred_duration
            + self.get_memory_wait_duration()
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        let counts = self.table.get_counts();
        ClientStatistics {
            region_bytes: self.table.get_region_bytes(),
            resident_bytes: (counts.charged - counts.zero_mapped - counts.split_zero) * PAGE_SIZE
                + self.remainder_pages.get_bytes(),
            evicted_bytes: (counts.evicted + counts.filled) * PAGE_SIZE,
            filled_bytes: counts.filled * PAGE_SIZE,
            spilled_bytes: counts.spilled * PAGE_SIZE,
            spill_reserved_bytes: self.allowance.get_reserved_spill_bytes(),
            ..self.counters.clone()
        }
    }

    /// Whether `bytes` more fit without asking the service for more. Speculation needs that.
    pub fn has_spare_bytes(&mut self, bytes: usize) -> bool {
        self.is_below_pressure_threshold(bytes) && self.has_segment_headroom(bytes)
    }

    fn is_below_pressure_threshold(&mut self, bytes: usize) -> bool {
        let limit_bytes = self.pressure_threshold_bytes.min(self.allowance.get_bytes());
        while self.get_footprint().get_used_bytes() + bytes > limit_bytes {
            if !self.free_pages_without_storage() {
                return self.has_full_allowance();
            }
        }
        true
    }

    /// Whether `bytes` more of guest pages fit now. A shortage is reported to the service.
    pub fn has_available_bytes(&mut self, bytes: usize) -> bool {
        // Both have effects.
        self.has_allowance_for(bytes) & self.has_segment_headroom(bytes)
    }

    /// Like [`Self::has_available_bytes`], once sparse segments are freed.
    pub fn has_allowance_for(&mut self, bytes: usize) -> bool {
        if !self.is_below_pressure_threshold(bytes) {
            self.signal_pressure();
        }
        self.get_footprint().get_used_bytes() + bytes <= self.allowance.get_bytes()
            || self.has_full_allowance()
    }

    /// Buffer memory that may be allocated now, if `borrowed_bytes` of the publication margin are used too.
    pub fn get_available_buffer_bytes(&self, borrowed_bytes: usize) -> usize {
        let footprint = self.get_footprint();
        let free_bytes = (self.allowance.get_bytes() + borrowed_bytes)
            .saturating_sub(footprint.get_used_bytes())
            .min(self.allowance.get_buffer_capacity(&footprint));
        let headroom_bytes = footprint.get_segment_headroom().max(0).cast_unsigned();
        free_bytes.min(headroom_bytes).min(footprint.get_buffer_limit().saturating_sub(self.buffer_bytes))
    }

    pub fn charge_buffer(&mut self, bytes: usize) {
        self.buffer_bytes += bytes;
    }

    pub fn release_buffer(&mut self, bytes: usize) {
        self.buffer_bytes -= bytes;
        self.mark_changed();
    }

    /// Asks for a larger allowance without waiting for it.
    pub fn signal_pressure(&mut self) {
        self.has_wake_request |= !std::mem::replace(&mut self.has_unreported_pressure, true);
        self.pressure_time = Some(Instant::now());
        self.has_wake_request |= self.needs_clean_eviction();
        self.mark_changed();
    }

    /// The free allowance that is kept for the next faults, so that they need not wait. An idle VM keeps none.
    pub fn get_fault_reserve(&self) -> usize {
        let is_growing = self.growth_time.is_some_and(|time| time.elapsed() < PRESSURE_DURATION);
        if is_growing && !self.has_full_allowance() { self.get_low_watermark() } else { 0 }
    }

    pub fn is_under_pressure(&self) -> bool {
        // Faults unmap zero pages before they ask for memory.
        let zero_mapped_bytes = self.table.get_counts().zero_mapped * PAGE_SIZE;
        self.pressure_time.is_some_and(|time| time.elapsed() < PRESSURE_DURATION)
            || self.get_free_bytes() + zero_mapped_bytes < 2 * self.get_fault_reserve()
            || self.get_memory_wait_start().is_some()
    }

    pub fn mark_changed(&mut self) {
        self.has_wake_request |= !self.has_unreported_changes;
        self.has_unreported_changes = true;
    }

    /// Pressure counts as a change, so that its end is reported too.
    pub fn has_unreported_changes(&self) -> bool {
        self.has_unreported_changes || self.has_reported_pressure
    }

    pub fn has_unreported_pressure(&self) -> bool {
        self.has_unreported_pressure
    }

    pub fn mark_reported(&mut self) {
        (self.has_unreported_changes, self.has_unreported_pressure) = (false, false);
        self.has_reported_pressure = self.is_under_pressure();
        self.reset_pressure_threshold();
    }

    /// Pressure is signalled once half of the present headroom is used.
    pub fn reset_pressure_threshold(&mut self) {
        let footprint = self.get_footprint();
        self.pressure_threshold_bytes = if self.allowance.get_bytes() < footprint.get_demand_bytes() {
            // Zero pages would otherwise raise the threshold with each report, until they fill the allowance.
            let zero_bytes = self.table.get_counts().zero_mapped * PAGE_SIZE;
            footprint
                .get_used_bytes()
                .saturating_sub(zero_bytes)
                .midpoint(self.allowance.get_bytes())
                .min(self.allowance.get_bytes())
        } else {
            usize::MAX
        };
    }

    pub fn take_wake_request(&mut self) -> bool {
        std::mem::take(&mut self.has_wake_request)
    }
}

#[cfg(test)]
mod tests {
    use crate::addresses::CHUNK_SIZE;
    use crate::page_state::Transition;
    use crate::test_support::{create_shared, fill_page};

    #[test]
    fn split_at_a_chunk_boundary_keeps_the_resident_size_exact() {
        let (shared, mapping) = create_shared(2);
        let (mut pager, address) = (shared.pager.lock(), mapping.get_addresses().start);
        fill_page(&mut pager, address);
        pager.table.set_split_zero_count(address, 1);
        pager.split_region(address + CHUNK_SIZE).unwrap();
        pager.apply(address, Transition::FindAbsent);
        assert_eq!(pager.get_statistics().resident_bytes, 0);
    }
}
