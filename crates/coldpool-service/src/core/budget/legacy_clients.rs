//! Keeps memory for the segments of clients of release 0.1.0 that have no spill file.
//!
//! Such a client keeps its full size, so it can give up no allowance for a segment. Other VMs may use that memory only
//! for pages that they can spill.

use coldpool_protocol::MAX_BATCH_PAGES;
use coldpool_segment::{PAGE_SIZE, get_max_segment_size};

use super::account::Account;
use super::planner::AllowancePlanner;
use super::pool::Total;
use super::{Budget, Resource};

/// The requests of release 0.1.0 reach a sixteenth of the guest, and at least this size.
const MIN_REQUEST_PAGES: usize = 512;

impl Account {
    /// The size of its guest if it is such a client, and else zero.
    pub fn get_legacy_region_bytes(&self) -> usize {
        let is_legacy = self.get_usage().is_some_and(|(session, usage)| {
            !session.is_extended && usage.minimum_bytes == usage.demand_bytes
        });
        if is_legacy { self.get_region_bytes() } else { 0 }
    }

    /// The largest size of its next segment if it is such a client, and else zero.
    pub fn get_legacy_segment_bytes(&self) -> usize {
        match self.get_legacy_region_bytes() {
            0 => 0,
            bytes => get_max_segment_size((bytes / 16 / PAGE_SIZE).clamp(MIN_REQUEST_PAGES, MAX_BATCH_PAGES)),
        }
    }
}

impl Budget {
    /// Makes reclaims keep memory free for the next segments. It causes no deficit that they cannot end.
    pub(super) fn keep_segment_reserve<'a>(&self, planner: AllowancePlanner<'a>) -> AllowancePlanner<'a> {
        let needed_bytes =
            planner.pool.get_total(Total::NextSegments).min(get_max_segment_size(MAX_BATCH_PAGES));
        if needed_bytes == 0 || !self.may_displace_pages() {
            return planner;
        }
        let bytes = needed_bytes.min(planner.get_capacity().saturating_sub(planner.get_minimum_bytes()) / 2);
        AllowancePlanner {
            balance: planner.balance - bytes.cast_signed(),
            segment_reserve_bytes: bytes,
            ..planner
        }
    }

    /// What new VMs' minimums and other clients' segments must leave. The shared segments may grow to 3/8 of these
    /// clients' demand, within 2/3 of the memory beside it, so that a host full of them admits their restarts.
    pub(super) fn get_legacy_share_bytes(&self, planner: &AllowancePlanner<'_>) -> usize {
        let demand_bytes =
            if self.may_displace_pages() { planner.pool.get_total(Total::LegacyDemand) } else { 0 };
        let segment_bytes = planner.pool.get_charge(Resource::Segments);
        let remaining_bytes = (planner.get_capacity() + segment_bytes).saturating_sub(demand_bytes);
        (demand_bytes / 8 * 3).min(remaining_bytes / 3 * 2).saturating_sub(segment_bytes)
    }
}
