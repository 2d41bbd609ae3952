//! Scales the measured guests to a host.

use coldpool_segment::PAGE_SIZE;
use serde::Serialize;

use crate::units::Amount;

/// Planning figures for the overhead that the budget is charged.
const CLIENT_FIXED_BYTES: usize = 2 << 20;
const CLIENT_BYTES_PER_PAGE: usize = 25;
const INDEX_BYTES_PER_PAGE: usize = 32;
const BUDGET_PER_RESERVE: usize = 128;

/// A host that runs many guests like the measured ones.
pub struct CapacityModel {
    pub budget_bytes: usize,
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
        let vm_bytes = self.guest_bytes / self.guest_count;
        let resident_bytes = self.non_zero_bytes / self.guest_count - get_cold_part(self.non_zero_bytes);
        let pool_bytes = get_cold_part(stored_bytes + indexed_page_count * INDEX_BYTES_PER_PAGE);
        let bytes_per_vm =
            resident_bytes + pool_bytes + CLIENT_FIXED_BYTES + vm_bytes / PAGE_SIZE * CLIENT_BYTES_PER_PAGE;
        let reserve_bytes = self.budget_bytes / BUDGET_PER_RESERVE;
        let vm_count = self.budget_bytes.saturating_sub(reserve_bytes) / bytes_per_vm;
        Capacity { bytes_per_vm, vm_count, spill_bytes: vm_count * (vm_bytes - resident_bytes) }
    }
}
