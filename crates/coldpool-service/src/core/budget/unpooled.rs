//! Charges guest memory that is outside the pool, and turns that charge into allowance when the memory joins.
//!
//! Such memory cannot be refused or limited. Pooled VMs give up memory that they use only for the part that the kernel
//! shows to be resident, and that is within its domain's quota.

use std::time::Duration;

use coldpool_protocol::EvictionMode;

use super::planner::AllowancePlanner;
use super::pool::Total;
use super::{Budget, Timer};
use crate::core::{ClientKey, Outbox, Time};

/// A client stops reporting a range before it asks for its admission, and may wait for a spill file in between.
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct UnpooledMemory {
    /// The size that the client reports.
    pub reported_bytes: usize,
    /// The same, but it falls only after [`JOIN_TIMEOUT`].
    pub recent_bytes: usize,
    /// The part of `reported_bytes` that is charged even while it is untouched.
    pub reserved_bytes: usize,
    /// What the last measurement found in RAM. It exceeds `reported_bytes` for [`JOIN_TIMEOUT`] after that has fallen.
    pub resident_bytes: usize,
    /// The part of the charge for which other VMs compress and spill.
    pub funded_bytes: usize,
}

impl UnpooledMemory {
    pub fn get_charged_bytes(&self) -> usize {
        self.reserved_bytes.max(self.resident_bytes)
    }

    /// The charge for memory that the client has stopped reporting.
    pub fn get_unreported_bytes(&self) -> usize {
        self.resident_bytes.saturating_sub(self.reported_bytes)
    }

    pub fn release_unreported_bytes(&mut self) {
        self.recent_bytes = self.reported_bytes;
        self.resident_bytes -= self.get_unreported_bytes();
        self.funded_bytes = self.funded_bytes.min(self.get_charged_bytes());
    }
}

impl Budget {
    /// Charges the `bytes` of a ledger record until the client reports.
    pub(super) fn recover_unpooled_memory(&mut self, client: ClientKey, bytes: usize) {
        let funded_bytes = bytes.min(self.get_displaceable_bytes(client));
        self.update_account(client, |account| {
            account.unpooled = UnpooledMemory {
                reported_bytes: bytes,
                recent_bytes: bytes,
                reserved_bytes: bytes,
                resident_bytes: 0,
                funded_bytes,
            }
        });
    }

    /// The most that other VMs still give up for the client's unpooled memory: what its domain has left of its quota
    /// if all its clients fall to their minimums.
    fn get_displaceable_bytes(&self, client: ClientKey) -> usize {
        // The other modes refuse no VM, and promise that no page leaves RAM for it.
        if self.eviction_mode != EvictionMode::On {
            return 0;
        }
        let quota = self.get_quota_planner(self.accounts[&client].0);
        quota.map_or(usize::MAX, |quota| quota.get_fundable_bytes(quota.get_minimum_bytes()))
    }

    /// Follows a report of `bytes` of unpooled memory. [`Self::charge_unpooled_memory`] must follow.
    pub fn report_unpooled_memory(
        &mut self,
        client: ClientKey,
        bytes: usize,
        now: Time,
        outbox: &mut Outbox,
    ) {
        let unpooled = self.accounts[&client].1.unpooled;
        if bytes < unpooled.reported_bytes {
            self.deadlines.set((Timer::Join, client), now + JOIN_TIMEOUT);
        }
        self.update_unpooled_memory(client, outbox, |unpooled| {
            (unpooled.reported_bytes, unpooled.reserved_bytes) = (bytes, unpooled.reserved_bytes.min(bytes));
            unpooled.recent_bytes = unpooled.recent_bytes.max(bytes);
        });
    }

    /// `resident_bytes` is the RAM of the client's process that nothing else is charged for. Returns whether the
    /// process must be measured again.
    pub fn charge_unpooled_memory(
        &mut self,
        client: ClientKey,
        resident_bytes: usize,
        outbox: &mut Outbox,
    ) -> bool {
        let (domain, account) = &self.accounts[&client];
        let (previous, host) = (account.unpooled, self.get_host_planner());
        let claimed_bytes = previous.reported_bytes.min(account.claim_limit_bytes);
        let displacing_bytes = previous.funded_bytes.saturating_add(self.get_displaceable_bytes(client));
        let kept_total = if self.eviction_mode == EvictionMode::On { Total::Occupied } else { Total::Held };
        let get_surplus_bytes = |planner: AllowancePlanner<'_>| {
            planner.get_fundable_bytes(planner.pool.get_total(kept_total) + planner.get_watermark_bytes())
        };
        let surplus_bytes = self.get_quota_planner(*domain).map_or(usize::MAX, get_surplus_bytes);
        let free_bytes = get_surplus_bytes(host);
        let fitting_bytes = previous.funded_bytes + surplus_bytes.min(free_bytes);
        // Resident memory beyond its quota still occupies what is free on the host.
        let max_funded_bytes = displacing_bytes.max(previous.funded_bytes + free_bytes);
        // Like an admission, a size that fits is reserved whole. A larger one may be invented, so it needs a quota.
        let reserved_bytes = match self.get_available_quota_bytes(*domain, 0) {
            _ if claimed_bytes <= fitting_bytes => claimed_bytes,
            Some(bytes) => claimed_bytes.min(previous.get_charged_bytes() + bytes),
            None => 0,
        };
        // In the other modes, funding a part would absorb all reclaimed headroom, and VMs would spill for new headroom.
        let may_fund = self.eviction_mode == EvictionMode::On || claimed_bytes <= fitting_bytes;
        self.update_unpooled_memory(client, outbox, |unpooled| {
            unpooled.reserved_bytes = previous.reserved_bytes.max(reserved_bytes);
            unpooled.resident_bytes = resident_bytes.min(claimed_bytes.max(previous.resident_bytes));
            if may_fund {
                unpooled.funded_bytes = unpooled.resident_bytes.min(max_funded_bytes).max(fitting_bytes);
            }
        });
        claimed_bytes > 0 || self.get_unpooled_bytes(client) > 0
    }

    pub(super) fn update_unpooled_memory(
        &mut self,
        client: ClientKey,
        outbox: &mut Outbox,
        update: impl FnOnce(&mut UnpooledMemory),
    ) {
        let has_changed = self.update_account(client, |account| {
            let previous_sizes = (account.unpooled.get_charged_bytes(), account.get_released_bytes());
            let unpooled = &mut account.unpooled;
            update(unpooled);
            unpooled.funded_bytes = unpooled.funded_bytes.min(unpooled.get_charged_bytes());
            (unpooled.get_charged_bytes(), account.get_released_bytes()) != previous_sizes
        });
        outbox.changed_records.extend((has_changed == Some(true)).then_some(client));
    }

    pub fn get_unpooled_bytes(&self, client: ClientKey) -> usize {
        self.accounts[&client].1.unpooled.get_charged_bytes()
    }
}
