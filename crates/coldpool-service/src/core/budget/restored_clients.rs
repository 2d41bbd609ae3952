//! Delays the spilling of restored VMs for a deficit that may end without it.
//!
//! A client that is slow, or has yet to reconnect, looks like one that never answers. Only time tells them apart.

use std::time::Duration;

use coldpool_segment::DomainId;

use super::Budget;
use super::account::{MIN_TRANSFER_BYTES, ReclaimKind};
use crate::core::{ClientKey, Time};

/// How long such a deficit may last without falling.
const DEFICIT_TIMEOUT: Duration = Duration::from_secs(10);

/// A deficit under one limit, from the first time that only restored VMs could pay it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DeficitWait {
    /// Has the deficit at the start of the timeout.
    Pending(usize),
    Expired,
}

impl Budget {
    /// Plans the next reclaim under the quota of `domain`, or without one under the budget.
    pub(super) fn plan_reclaim(
        &mut self,
        domain: Option<DomainId>,
        now: Time,
    ) -> Option<(ClientKey, ReclaimKind, usize)> {
        let planner =
            domain.map_or(Some(self.get_host_planner()), |domain| self.get_quota_planner(domain))?;
        let (plan, deficit_bytes) = (planner.plan_reclaim(), planner.get_verified_deficit());
        let lasting_bytes = planner.get_lasting_deficit();
        let is_restored = plan.is_some_and(|(_, kind, _)| kind == ReclaimKind::Restored);
        let should_start_timeout = match self.deficit_waits.get(&domain) {
            _ if deficit_bytes == 0 => {
                self.deficit_waits.remove(&domain);
                self.deficit_deadlines.remove(domain);
                return plan;
            }
            Some(DeficitWait::Expired) => return plan,
            Some(DeficitWait::Pending(bytes)) => deficit_bytes + MIN_TRANSFER_BYTES <= *bytes,
            None => is_restored,
        };
        if should_start_timeout {
            self.deficit_waits.insert(domain, DeficitWait::Pending(deficit_bytes));
            self.deficit_deadlines.set(domain, now + DEFICIT_TIMEOUT);
        }
        // The service's own entries cause smaller deficits, which end with the next segment that is freed.
        plan.filter(|_| !is_restored || lasting_bytes >= MIN_TRANSFER_BYTES).map(|(client, kind, bytes)| {
            (client, kind, if is_restored { bytes.min(lasting_bytes) } else { bytes })
        })
    }

    pub(super) fn expire_deficit_waits(&mut self, now: Time) {
        while let Some(domain) = self.deficit_deadlines.pop_expired(now) {
            self.deficit_waits.insert(domain, DeficitWait::Expired);
            self.changed_quotas.extend(domain);
        }
    }
}
