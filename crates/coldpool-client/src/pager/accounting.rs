//! The pager's use of its allowance, and when the service should hear of it.

use std::time::{Duration, Instant};

use coldpool_protocol::ClientStatistics;
use coldpool_segment::PAGE_SIZE;

use super::Pager;
use crate::allowance::Footprint;
use crate::spill_file::SpillFile;

/// How long the client keeps asking for more after it came close to its allowance.
const PRESSURE_DURATION: Duration = Duration::from_secs(1);

impl Pager {
    pub fn get_footprint(&self) -> Footprint {
        Footprint {
            region_bytes: self.table.get_region_bytes(),
            charged_bytes: self.table.get_counts().charged * PAGE_SIZE,
            buffer_bytes: self.buffer_bytes,
            spill_slot_count: self.spill_file.as_ref().map_or(0, SpillFile::get_slot_count),
        }
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        let counts = self.table.get_counts();
        ClientStatistics {
            region_bytes: self.table.get_region_bytes(),
            resident_bytes: (counts.charged - counts.zero_mapped) * PAGE_SIZE,
            evicted_bytes: (counts.evicted + counts.filled) * PAGE_SIZE,
            filled_bytes: counts.filled * PAGE_SIZE,
            spilled_bytes: counts.spilled * PAGE_SIZE,
            spill_reserved_bytes: self.spill_file.as_ref().map_or(0, SpillFile::get_capacity_bytes),
            ..self.counters.clone()
        }
    }

    /// Whether `bytes` more fit without spilling. A shortage is reported to the service.
    pub fn check_room(&mut self, bytes: usize) -> bool {
        let get_used_bytes = |pager: &Self| pager.get_footprint().get_used_bytes() + bytes;
        let limit_bytes = self.pressure_threshold_bytes.min(self.allowance_bytes);
        while get_used_bytes(self) > limit_bytes && self.free_pages_without_storage() {}
        let used_bytes = get_used_bytes(self);
        if used_bytes > self.pressure_threshold_bytes {
            self.signal_pressure();
        }
        used_bytes <= self.allowance_bytes
    }

    /// Buffer memory that may be allocated now, if `borrowed_bytes` of the emergency margin are used too.
    pub fn get_buffer_room(&self, borrowed_bytes: usize) -> usize {
        let footprint = self.get_footprint();
        let free_bytes = (self.allowance_bytes + borrowed_bytes).saturating_sub(footprint.get_used_bytes());
        free_bytes.min(footprint.get_buffer_limit().saturating_sub(self.buffer_bytes))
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
        self.mark_changed();
    }

    pub fn is_under_pressure(&self) -> bool {
        self.pressure_time.is_some_and(|time| time.elapsed() < PRESSURE_DURATION)
    }

    pub fn mark_changed(&mut self) {
        self.has_wake_request |= !self.has_unreported_changes;
        self.has_unreported_changes = true;
    }

    /// Pressure counts as a change, so that its end is reported too.
    pub fn has_unreported_changes(&self) -> bool {
        self.has_unreported_changes || self.pressure_time.is_some()
    }

    pub fn has_unreported_pressure(&self) -> bool {
        self.has_unreported_pressure
    }

    pub fn mark_reported(&mut self) {
        (self.has_unreported_changes, self.has_unreported_pressure) = (false, false);
        self.pressure_time = self.pressure_time.filter(|_| self.is_under_pressure());
        self.reset_pressure_threshold();
    }

    /// Pressure is signalled once half of the present headroom is used.
    pub fn reset_pressure_threshold(&mut self) {
        let footprint = self.get_footprint();
        self.pressure_threshold_bytes = if self.allowance_bytes < footprint.get_demand_bytes() {
            footprint.get_used_bytes().midpoint(self.allowance_bytes).min(self.allowance_bytes)
        } else {
            usize::MAX
        };
    }

    pub fn take_wake_request(&mut self) -> bool {
        std::mem::take(&mut self.has_wake_request)
    }
}
