//! Lowers the allowance for the service's reclaims, and decides how much compression and clean pages should free.

use super::state::Core;
use crate::addresses::Addresses;
use crate::allowance::{Purpose, ReclaimKind};
use crate::fault::PROTECTED_FAULT_COUNT;

/// Limit on what faults may take while the VM exceeds its allowance.
const MAX_EXCESS_CREDIT: usize = 1 << 20;

impl Core {
    /// The memory that compression should free, for the guest's next faults or for a reclaim.
    pub fn get_compression_shortfall(&self) -> usize {
        let (free_bytes, watermark_bytes) = (self.account.get_free_bytes(), self.account.get_low_watermark());
        let is_low =
            free_bytes < watermark_bytes && self.is_under_pressure() && !self.account.has_full_allowance();
        let fault_bytes = if is_low { 2 * watermark_bytes - free_bytes } else { 0 };
        fault_bytes.max(self.account.get_reclaim_shortfall())
    }

    /// Records whether the client may publish, and its last attempts have not failed.
    pub fn set_can_compress(&mut self, can_compress: bool) {
        self.spill.set_can_compress(can_compress);
    }

    /// A commit has lowered the client's memory by `freed_bytes`, so a reclaim waits for the service anew.
    /// The timeout of a fault does not restart.
    pub fn record_compression(&mut self, freed_bytes: usize) {
        self.spill.record_compression(self.get_time());
        self.limits.may_use_request_reserve = false;
        if !self.waiters.is_waiting() {
            self.spill.end_shortage();
        }
        self.advance_reclaim(freed_bytes);
    }

    /// No page can be compressed now, so a reclaim does not wait for that.
    pub fn abandon_compression(&mut self) {
        match self.account.allowance.get_reclaim_kind() {
            Some(ReclaimKind::ByCompression) => self.finish_reclaim(),
            Some(ReclaimKind::InUse) => self.spill.begin_period(self.get_time()),
            _ => {}
        }
    }

    /// Ends the reclaim with all that is unused now.
    pub fn finish_reclaim(&mut self) {
        let account = &mut self.account;
        let pending_bytes = account.get_reserved_bytes(Purpose::PendingRestore);
        account.allowance.advance_reclaim(&account.get_reclaim_footprint(), pending_bytes);
        account.allowance.finish_reclaim();
        account.wake_control_thread_if(account.allowance.is_reclaim_answer_due());
    }

    /// Lowers the allowance for the reclaim in progress, if any, after a step that freed `freed_bytes`.
    ///
    /// While more pages must leave RAM, the client keeps memory to publish them. The reclaim takes at least half
    /// of each step all the same, or a busy guest would refill what the step has freed.
    pub fn advance_reclaim(&mut self, freed_bytes: usize) {
        let account = &mut self.account;
        if let Some(kind) = account.allowance.get_reclaim_kind() {
            let footprint = account.get_reclaim_footprint();
            let spare_bytes = match kind {
                ReclaimKind::ByCompression | ReclaimKind::InUse => (account
                    .allowance
                    .get_bytes()
                    .saturating_sub(footprint.get_used_bytes() + freed_bytes / 2))
                .min(footprint.get_buffer_limit())
                .min(account.allowance.get_reclaim_shortfall(&footprint)),
                ReclaimKind::Unused | ReclaimKind::Uncovered => {
                    account.get_reserved_bytes(Purpose::PendingRestore)
                }
            };
            account.allowance.advance_reclaim(&footprint, spare_bytes);
            account.wake_control_thread_if(account.allowance.is_reclaim_answer_due());
        }
        self.update_excess_credit(freed_bytes);
        self.update_shortage();
    }

    /// Shares `freed_bytes` between faults and an excess, so that a VM that joins with more memory than its allowance
    /// keeps running. The pin reserve is refilled first, or waiting transfers would pin it.
    fn update_excess_credit(&mut self, freed_bytes: usize) {
        let has_excess = self.account.get_footprint().get_used_bytes() > self.account.allowance.get_bytes();
        self.limits.excess_credit_bytes = match has_excess && !self.pin_reserve.is_in_use() {
            true => (self.limits.excess_credit_bytes + freed_bytes / 2).min(MAX_EXCESS_CREDIT),
            false => 0,
        };
    }

    /// Whether memory is short, or about to be, and kept pages could free memory. The most recent faults never do.
    pub fn needs_clean_eviction(&self) -> bool {
        self.account.get_page_counts().kept > PROTECTED_FAULT_COUNT
            && !self.account.allowance.has_unpinned_io()
            && (self.has_shortage()
                || self.account.get_reclaim_shortfall() > 0
                || self.get_compression_shortfall() > 0 && !self.can_hold_unspilled_pages())
    }

    /// Whether one more clean page may leave RAM. Only a shortage overrides the VM's resident minimum.
    pub fn may_drop_clean_page(&self) -> bool {
        self.account.count_evictable_pages() > 0 || self.needs_clean_eviction()
    }

    /// Whether all pages that are not on the disk fit in RAM, as they do once the spill file is full. Dropping one
    /// ahead of need would then only cause the fault that keeps the VM under pressure.
    fn can_hold_unspilled_pages(&self) -> bool {
        let footprint = self.account.get_footprint();
        self.account.allowance.get_bytes() + footprint.spilled_bytes
            >= footprint.get_demand_bytes() + footprint.get_pin_reserve()
    }

    /// Records that the clean pages at `addresses` have left RAM.
    pub fn record_dropped_pages(&mut self, addresses: &[usize]) {
        self.refaults.record_dropped_pages(&self.account, addresses);
    }

    /// Records that the pages of `run` have come back with their stored copies.
    pub fn record_returned_pages(&mut self, run: &Addresses) {
        let is_refault = self.refaults.record_returned_pages(&self.account, run);
        self.account.wake_control_thread_if(is_refault);
    }
}
