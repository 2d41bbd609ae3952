//! What each operation of the pool costs a guest.

use std::time::Duration;

/// A fault as the guest sees it, until the VM's own have been measured.
pub(crate) const TYPICAL_FAULT_SECONDS: f64 = 100e-6;
/// Moving a run of pages interrupts the running vCPUs to flush their TLBs.
const MOVE_COST: Duration = Duration::from_micros(2);
/// KVM maps a base page that has returned only at its next access, which is an exit without a userfaultfd event.
const EPT_REFAULT_COST: Duration = Duration::from_micros(2);
/// A huge page is inaccessible while the kernel splits it.
pub(crate) const SPLIT_COST: Duration = Duration::from_micros(200);
/// The same while the kernel copies base pages into a huge page.
pub(crate) const COLLAPSE_COST: Duration = Duration::from_millis(1);
/// What a split adds to an access, in seconds. Guests have measured 0.19 to 0.3 µs.
pub(crate) const TLB_MISS_SECONDS: f64 = 0.3e-6;

/// Adds up the time that vCPUs have lost, until [`crate::StallBudget::advance`] takes it.
#[derive(Clone, Copy, Debug, Default)]
pub struct StallMeter {
    pub(crate) fault_count: u32,
    pub(crate) fault_duration: Duration,
    pub(crate) other_duration: Duration,
}

impl StallMeter {
    /// Records a fault on a staged or evicted page. `duration` is the whole fault, as the guest sees it.
    pub fn record_fault(&mut self, duration: Duration) {
        self.fault_count = self.fault_count.saturating_add(1);
        self.fault_duration += duration;
    }

    /// Records that a run of pages was moved to the staging area or back.
    pub fn record_move(&mut self) {
        self.other_duration += MOVE_COST;
    }

    /// Records that `page_count` base pages were mapped without a fault of their own.
    pub fn record_mapped_pages(&mut self, page_count: usize) {
        self.other_duration += EPT_REFAULT_COST.mul_f64(page_count as f64);
    }

    /// Records that faults have waited for something else than their own page.
    pub fn record_wait(&mut self, duration: Duration) {
        self.other_duration += duration;
    }

    pub fn merge(&mut self, other: Self) {
        self.fault_count = self.fault_count.saturating_add(other.fault_count);
        self.fault_duration += other.fault_duration;
        self.other_duration += other.other_duration;
    }

    pub fn get_total(&self) -> Duration {
        self.fault_duration + self.other_duration
    }
}

pub(crate) fn estimate_move_seconds(run_count: usize) -> f64 {
    run_count as f64 * MOVE_COST.as_secs_f64()
}

/// What a whole probe of base pages costs if it is touched.
pub(crate) fn estimate_whole_probe_seconds(run_count: usize, page_count: usize) -> f64 {
    TYPICAL_FAULT_SECONDS
        + estimate_move_seconds(2 * run_count)
        + page_count as f64 * EPT_REFAULT_COST.as_secs_f64()
}
