//! Lowers the allowance for the service's reclaims.

use super::state::Core;
use crate::allowance::{Purpose, ReclaimKind};

/// Limit on what faults may take while the VM exceeds its allowance.
const MAX_EXCESS_CREDIT: usize = 1 << 20;

impl Core {
    /// Records whether the client may publish, and its last attempts have not failed.
    pub(super) fn set_can_compress(&mut self, can_compress: bool) {
        self.spill.set_can_compress(can_compress);
    }

    /// A commit has lowered the client's memory by `freed_bytes`, so a reclaim waits for the service anew.
    /// The timeout of a fault does not restart.
    pub fn record_compression(&mut self, freed_bytes: usize) {
        self.spill.record_compression(self.get_time());
        self.shortage.compression_time = Some(self.get_time());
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
                ReclaimKind::Unused | ReclaimKind::Uncovered | ReclaimKind::IdleRecords => {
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
}
