//! Charges guest memory that is outside the pool, and turns that charge into allowance when the memory joins.
//!
//! Such memory cannot be limited, and can be refused only when its client asks for an admission. Pooled VMs give up
//! memory that they use for the admitted part, and for the part that is resident and within its domain's quota.

use std::time::Duration;

use coldpool_protocol::footprint::Footprint;
use coldpool_protocol::{EvictionMode, UnpooledRequest};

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
    /// The part of `recent_bytes` that was admitted at its full size, and is therefore charged and funded.
    pub admitted_bytes: usize,
    /// The part of `admitted_bytes` that was never admitted to the pool.
    pub never_pooled_bytes: usize,
    /// The part of `admitted_bytes` whose verdict is outstanding.
    pub pending_bytes: usize,
    /// Set if the client's latest request for an admission was `AdmitUnpooled`.
    pub request: Option<UnpooledRequest>,
}

impl UnpooledMemory {
    pub fn get_charged_bytes(&self) -> usize {
        self.reserved_bytes.max(self.resident_bytes).max(self.admitted_bytes)
    }

    /// The charge for memory that the client has stopped reporting.
    pub fn get_unreported_bytes(&self) -> usize {
        self.resident_bytes.max(self.admitted_bytes).saturating_sub(self.reported_bytes)
    }

    pub fn release_unreported_bytes(&mut self) {
        self.recent_bytes = self.reported_bytes;
        self.resident_bytes = self.resident_bytes.min(self.reported_bytes);
        self.limit_admitted_bytes(self.reported_bytes);
    }

    /// Charges `bytes` more. Other VMs then give up memory for them.
    pub(super) fn begin_admission(&mut self, bytes: usize, is_growth: bool) {
        self.admitted_bytes += bytes;
        self.never_pooled_bytes += if is_growth { bytes } else { 0 };
        self.pending_bytes = bytes;
        self.funded_bytes = self.funded_bytes.max(self.admitted_bytes);
    }

    pub(super) fn finish_admission(&mut self, is_admitted: bool) {
        let pending_bytes = std::mem::take(&mut self.pending_bytes);
        if !is_admitted {
            self.limit_admitted_bytes(self.admitted_bytes.saturating_sub(pending_bytes));
        }
    }

    fn limit_admitted_bytes(&mut self, max_bytes: usize) {
        self.admitted_bytes = self.admitted_bytes.min(max_bytes);
        self.never_pooled_bytes = self.never_pooled_bytes.min(self.admitted_bytes);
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
                funded_bytes,
                ..UnpooledMemory::default()
            }
        });
    }

    /// Precedes each request for an admission.
    pub fn set_unpooled_request(&mut self, client: ClientKey, request: Option<UnpooledRequest>) {
        self.update_account(client, |account| account.unpooled.request = request);
    }

    /// Whether other clients have yet to give up the memory that the admission in progress has charged.
    pub(super) fn is_unpooled_admission_unfunded(&self, client: ClientKey) -> bool {
        let (domain, account) = &self.accounts[&client];
        account.unpooled.pending_bytes > 0
            && self.iterate_planners(*domain).any(|planner| planner.get_verified_deficit() > 0)
    }

    /// Charges a client that the service refuses for its age as a guest of `region_bytes`, unless its ledger record has
    /// that size. The part beyond its allowance counts as unpooled memory, which other VMs fund whole if `is_verified`.
    pub fn charge_outdated_client(&mut self, client: ClientKey, region_bytes: usize, is_verified: bool) {
        let account = &self.accounts[&client].1;
        let (region_bytes, is_verified) = match account.last_region_bytes {
            0 => (region_bytes, is_verified),
            recorded_bytes => (recorded_bytes, true),
        };
        let demand_bytes =
            Footprint::new(region_bytes, false).get_demand_bytes().min(account.claim_limit_bytes);
        let (previous, missing_bytes) =
            (account.unpooled, demand_bytes.saturating_sub(account.allowance_bytes));
        if missing_bytes <= previous.reported_bytes {
            return;
        }
        if is_verified {
            self.recover_unpooled_memory(client, missing_bytes);
        } else {
            self.update_account(client, |account| {
                (account.unpooled.reported_bytes, account.unpooled.recent_bytes) =
                    (missing_bytes, missing_bytes)
            });
        }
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
