//! Scales the measured guests to a host.

use coldpool_client::Footprint;
use coldpool_service::{Config, MAX_INDEX_BYTES_PER_PAGE};
use serde::Serialize;

use crate::units::Amount;

/// A host that runs many guests like the measured ones.
pub struct CapacityModel {
    pub budget_bytes: usize,
    /// The bases, which the host stores once.
    pub base_bytes: usize,
    pub cold_fraction: f64,
    pub guest_count: usize,
    /// Total size of the guests.
    pub guest_bytes: usize,
    /// Their pages that are not all zeros. Zero pages count as free with and without the pool.
    pub non_zero_bytes: usize,
}

#[derive(Serialize)]
pub struct Capacity {
    pub bytes_per_vm: usize,
    pub vm_count: usize,
    /// Disk space that lets all those VMs write all their memory.
    pub spill_bytes: usize,
}

impl CapacityModel {
    pub fn compute_without_pool(&self) -> Capacity {
        let bytes_per_vm = self.non_zero_bytes.div_ceil(self.guest_count);
        Capacity { bytes_per_vm, vm_count: self.budget_bytes / bytes_per_vm, spill_bytes: 0 }
    }

    /// `stored_bytes` and `indexed_page_count` describe the pool with every page evicted. The cold part
    /// is assumed to compress and to be shared like the whole.
    pub fn compute_with_pool(&self, stored_bytes: usize, indexed_page_count: usize) -> Capacity {
        let get_cold_part =
            |total_bytes| Amount::Fraction(self.cold_fraction).resolve_bytes(total_bytes) / self.guest_count;
        let footprint = Footprint {
            region_bytes: self.guest_bytes / self.guest_count,
            charged_bytes: self.non_zero_bytes / self.guest_count - get_cold_part(self.non_zero_bytes),
            ..Footprint::default()
        };
        let needs = footprint.get_needs(usize::MAX);
        let allowance_bytes = needs.used_bytes.max(needs.minimum_bytes);
        let pool_bytes = get_cold_part(stored_bytes + indexed_page_count * MAX_INDEX_BYTES_PER_PAGE);
        let bytes_per_vm = allowance_bytes + pool_bytes;
        let reserve_bytes = Config::new("", self.budget_bytes, Vec::new()).get_working_reserve_bytes();
        let vm_count = self.budget_bytes.saturating_sub(reserve_bytes + self.base_bytes) / bytes_per_vm;
        let spill_bytes = vm_count.saturating_mul(footprint.get_required_spill_bytes(allowance_bytes));
        Capacity { bytes_per_vm, vm_count, spill_bytes }
    }
}
