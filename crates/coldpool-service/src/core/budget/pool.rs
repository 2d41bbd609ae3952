//! The running totals and queues of the clients under one limit: the host's budget or a domain's quota.
//!
//! Each client contributes a [`ClientSummary`]. Replacing it takes logarithmic time, and so does every decision.

use std::collections::{BTreeMap, BTreeSet};

use coldpool_protocol::footprint::{Footprint, RESIDENT_FLOOR};

use super::account::{Account, Claims, Level, MIN_TRANSFER_BYTES, ReclaimKind};
use super::{CLIENT_BYTES, Resource, SEGMENT_BYTES};

use crate::core::ClientKey;

/// A sum over the clients. All are bytes, except the counts.
#[derive(Clone, Copy)]
pub enum Total {
    Allowances,
    Held,
    Unpooled,
    /// The part of `Unpooled` that takes only headroom.
    Unfunded,
    /// What the connected clients keep however many raw pages they spill.
    Floor,
    /// The part of `Floor` that is segments whose records can go to the disk.
    SpillableSegments,
    /// What segments must leave beside `Floor`: the allowances of unreported clients, and what restored VMs have given up.
    Protected,
    /// The allowances of unreported clients, which answer no reclaim.
    Unreported,
    /// What the clients keep however long an admission waits.
    Unreclaimable,
    /// The part of `Unreclaimable` that returns if the clients and their disks are only slow.
    Stalled,
    OwnedSegments,
    /// What the clients use, or keep without using it.
    Used,
    /// What the clients without spill space keep beyond `Used`.
    Idle,
    /// Disk space that the clients may be reserving for new regions.
    Reserving,
    /// What the clients keep unless one is made to spill.
    Occupied,
    /// What the clients in the queue of [`ReclaimKind::Unused`] can give up.
    Unused,
    /// What the clients that lack only headroom have of it.
    Headroom,
    /// What outstanding reclaims have yet to return.
    Reclaiming,
    Spilled,
    SpillReserved,
    /// The admitted guests' size, and what RAM and spill space must cover for them.
    Guests,
    Coverage,
    ExitHelpers,
    /// What reclaims can take before a client falls below its equal share.
    AboveShare,
    /// What [`ReclaimKind::SharedRecords`] can take beyond that.
    SegmentsAboveShare,
    /// What the clients that stall for lack of memory are about to use beyond their allowances.
    StalledDeficit,
    /// The clients among which the shares are divided.
    GuestCount,
    BlockedCount,
    DisconnectedCount,
}

const TOTAL_COUNT: usize = Total::DisconnectedCount as usize + 1;
const RECEIVER_QUEUE: usize = ReclaimKind::Restored as usize + 1;

/// A client's position in a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rank {
    /// The highest claim that the client's allowance satisfies, if any.
    pub level: Option<Level>,
    /// Among victims of one level, a higher one comes first.
    priority: u8,
    /// The bytes beyond that claim. Below [`Level::Imminent`], those beyond the client's minimum.
    pub offset: usize,
}

impl Rank {
    fn new(level: Option<Level>, offset: usize) -> Self {
        Self { level, priority: 0, offset }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ClientSummary {
    pub totals: [usize; TOTAL_COUNT],
    pub claims: Claims,
    /// What the client lacks for each claim, as far as another limit lets it have that.
    pub deficits: Claims,
    /// The part of its deficits for which it spills or waits now.
    pub used_deficit_bytes: usize,
    /// See [`Account::is_active`].
    pub is_active: bool,
    pub has_stall: bool,
    /// It is under pressure or has spilled, so only a reclaim that may spill takes memory from it.
    pub is_short_of_memory: bool,
    /// Its position in the queue of each [`ReclaimKind`], and in that of the receivers.
    ranks: [Option<Rank>; RECEIVER_QUEUE + 1],
}

impl ClientSummary {
    /// `share_bytes` is the equal share under the pool's limit.
    pub fn new(account: &Account, max_grant_bytes: usize, share_bytes: usize) -> Self {
        let (held_bytes, mut claims) = (account.get_held_bytes(), account.compute_claims());
        let [minimum_bytes, _, used_bytes, imminent_bytes, _, demand_bytes] = claims;
        let shared_bytes = account.get_usage().map_or(0, |(_, usage)| usage.shared_segment_bytes);
        // The operator's restore entitles a client to its full size.
        let total_share_bytes = share_bytes.max(account.restore_limit_bytes);
        let share_bytes = share_bytes.saturating_sub(shared_bytes).max(account.restore_limit_bytes);
        let urgent_bytes = if account.has_priority() { used_bytes } else { minimum_bytes };
        claims[Level::Share as usize] = imminent_bytes.min(share_bytes).max(urgent_bytes);
        claims[Level::Used as usize] = used_bytes.max(claims[Level::Share as usize]);
        let mut summary = Self {
            claims,
            used_deficit_bytes: used_bytes.saturating_sub(held_bytes).min(max_grant_bytes),
            is_active: account.is_active(),
            is_short_of_memory: account
                .get_usage()
                .is_some_and(|(_, usage)| usage.is_under_pressure || usage.spilled_bytes > 0),
            has_stall: account.recent_stall_microseconds > 0,
            ..Self::default()
        };
        let mut set_total = |total: Total, value: usize| summary.totals[total as usize] = value;
        set_total(Total::Allowances, account.allowance_bytes);
        set_total(Total::Held, held_bytes);
        set_total(Total::Unreclaimable, account.get_unreclaimable_bytes());
        set_total(Total::Unpooled, account.unpooled.get_charged_bytes());
        set_total(Total::Unfunded, account.unpooled.get_charged_bytes() - account.unpooled.funded_bytes);
        set_total(Total::Occupied, used_bytes.min(held_bytes).max(minimum_bytes));
        set_total(Total::ExitHelpers, account.get_exit_helper_bytes());
        set_total(Total::SpillReserved, account.get_spill_reserved_bytes());
        set_total(Total::DisconnectedCount, account.session.is_none().into());
        let region_bytes = account.get_region_bytes();
        set_total(Total::GuestCount, (region_bytes > 0).into());
        let Some((session, usage)) = account.get_usage() else {
            let demand_bytes = Footprint::new(region_bytes, true).get_demand_bytes();
            set_total(Total::Used, held_bytes);
            set_total(Total::Protected, held_bytes);
            set_total(Total::Unreported, held_bytes);
            set_total(Total::Guests, if region_bytes == 0 { held_bytes } else { region_bytes });
            set_total(Total::Coverage, if region_bytes == 0 { held_bytes } else { demand_bytes });
            return summary;
        };
        let confirmed_bytes = account.get_confirmed_minimum_bytes().min(minimum_bytes);

        let lasting_bytes = if usage.is_spill_failed { confirmed_bytes } else { account.get_minimum_bytes() };
        set_total(Total::Stalled, account.get_unreclaimable_bytes().saturating_sub(lasting_bytes));
        set_total(Total::OwnedSegments, usage.owned_segment_bytes.min(held_bytes));
        let admitted_bytes = Footprint::new(region_bytes, session.owns_segments).get_demand_bytes();
        // The charged part of released memory counts as unpooled.
        let released_bytes =
            account.get_released_bytes().saturating_sub(account.unpooled.get_charged_bytes());
        let refused_bytes = usage.region_bytes.min(account.refused_region_bytes).saturating_sub(region_bytes);
        set_total(Total::Guests, region_bytes + released_bytes + refused_bytes);
        let coverage_bytes = usage.demand_bytes.min(admitted_bytes);
        set_total(Total::Coverage, coverage_bytes + released_bytes + refused_bytes);
        // The reservation for a new region may have begun before any grant above the minimum.
        let is_adding_region = region_bytes > usage.region_bytes + RESIDENT_FLOOR;
        let missing_bytes = coverage_bytes.saturating_sub(usage.spill_reserved_bytes + minimum_bytes);
        set_total(Total::Reserving, if is_adding_region { missing_bytes } else { 0 });
        let is_overdue = session.reclaim.is_some_and(|reclaim| reclaim.is_overdue);
        // A client without a spill file keeps its whole size, but can take the rest of that itself.
        let kept_bytes =
            if usage.minimum_bytes < usage.demand_bytes { account.get_minimum_bytes() } else { 0 };
        let taken_bytes = usage.used_bytes.max(if is_overdue { held_bytes } else { kept_bytes });
        set_total(Total::Used, taken_bytes);
        set_total(Total::Idle, account.get_minimum_bytes().saturating_sub(taken_bytes));
        // A client's segments can take a part of its resident floor, so its minimum can exceed its allowance.
        let reported_floor_bytes = usage.minimum_bytes.min(account.get_minimum_bytes() + RESIDENT_FLOOR);
        // A slow client has yet to report the segments that it was sent.
        let known_floor_bytes = account.get_spilling_minimum_bytes().min(usage.demand_bytes);
        let is_owner = usage.owned_segment_bytes > 0;
        let floor_bytes = reported_floor_bytes.max(if is_owner { known_floor_bytes } else { 0 });
        set_total(Total::Floor, floor_bytes);
        set_total(
            Total::SpillableSegments,
            if usage.can_spill_records { floor_bytes - reported_floor_bytes } else { 0 },
        );
        set_total(Total::Protected, account.displaced_bytes);
        set_total(Total::Spilled, usage.spilled_bytes);
        set_total(Total::BlockedCount, usage.is_blocked.into());

        let kept_bytes = account.get_kept_bytes();
        let may_spill = !account.has_priority() && !session.has_turn;
        let above_bytes = held_bytes.saturating_sub(share_bytes.max(kept_bytes));
        let is_above_share = may_spill && above_bytes >= MIN_TRANSFER_BYTES;
        set_total(Total::AboveShare, if is_above_share { above_bytes } else { 0 });
        let can_spill_segments = may_spill
            && usage.can_spill_records
            && usage.minimum_bytes < usage.demand_bytes
            && session.declined_kind != Some(ReclaimKind::SharedRecords)
            && session.reclaim.is_none_or(|reclaim| !reclaim.is_stalled);
        let segment_bytes =
            (kept_bytes + shared_bytes).saturating_sub(total_share_bytes).min(usage.exclusive_segment_bytes);
        let segment_bytes =
            Some(segment_bytes).filter(|bytes| can_spill_segments && *bytes >= MIN_TRANSFER_BYTES);
        set_total(Total::SegmentsAboveShare, segment_bytes.unwrap_or(0));

        let get_rank = |level: Level| {
            Some(Rank::new(
                Some(level),
                held_bytes.checked_sub(claims[level as usize]).filter(|bytes| *bytes > 0)?,
            ))
        };
        let victim_rank = match is_above_share {
            true if session.declined_kind == Some(ReclaimKind::Spilling) => None,
            true => Some(Rank::new(Some(Level::Share), held_bytes - kept_bytes)),
            false => get_rank(Level::Minimum),
        };
        let mut set_rank = |kind: ReclaimKind, rank: Option<Rank>| summary.ranks[kind as usize] = rank;
        let mut deficits = claims.map(|bytes| bytes.saturating_sub(held_bytes).min(max_grant_bytes));
        set_total(
            Total::StalledDeficit,
            if account.is_stalled_by_shortage() { deficits[Level::Imminent as usize] } else { 0 },
        );
        if let Some(reclaim) = session.reclaim {
            let pending_bytes = reclaim.bytes.saturating_sub(reclaim.returned_bytes);
            set_total(Total::Reclaiming, if reclaim.is_overdue { 0 } else { pending_bytes });
            deficits = deficits.map(|bytes| bytes.min(deficits[Level::Imminent as usize]));
        } else if account.allowance_bytes > 0 {
            let excess = get_rank(Level::Demand).filter(|_| held_bytes >= demand_bytes + MIN_TRANSFER_BYTES);
            let unused = excess.or(get_rank(Level::Expected)).or(get_rank(Level::Imminent));
            set_total(Total::Unused, unused.map_or(0, |rank| rank.offset));
            set_rank(ReclaimKind::Unused, unused);
            set_rank(ReclaimKind::Spilling, victim_rank.filter(|_| may_spill));
            set_rank(ReclaimKind::SharedRecords, segment_bytes.map(|bytes| Rank::new(None, bytes)));
            if usage.is_restored
                && session.declined_kind != Some(ReclaimKind::Restored)
                && !usage.is_spill_failed
                && !usage.is_blocked
            {
                let bytes = held_bytes.saturating_sub(account.get_spilling_minimum_bytes());
                // A VM whose restore is incomplete precedes those that are wholly in RAM.
                let is_incomplete =
                    usage.has_evicted_pages || usage.spilled_bytes > account.displaced_bytes + RESIDENT_FLOOR;
                set_rank(
                    ReclaimKind::Restored,
                    (bytes > 0).then_some(Rank::new(is_incomplete.then_some(Level::Minimum), bytes)),
                );
            }
            if session.declined_kind.is_none() && !usage.is_under_pressure && !usage.is_blocked {
                if usage.is_spill_failed {
                    let bytes = held_bytes.saturating_sub(usage.used_bytes + MIN_TRANSFER_BYTES);
                    set_rank(ReclaimKind::Uncovered, (bytes > 0).then_some(Rank::new(None, bytes)));
                } else {
                    let priority = account.get_compression_priority();
                    // A client that spills only raw pages does so once it has nothing left to compress.
                    let may_compress = usage.spilled_bytes == 0 || usage.can_spill_records;
                    if may_compress && (is_above_share || !account.is_active()) {
                        set_rank(ReclaimKind::Compression, victim_rank.map(|rank| Rank { priority, ..rank }));
                    }
                    let offset = usage.owned_segment_bytes.min(held_bytes.saturating_sub(minimum_bytes));
                    if usage.can_spill_records && !session.lacks_idle_records && offset >= MIN_TRANSFER_BYTES
                    {
                        set_rank(ReclaimKind::IdleRecords, Some(Rank { level: None, priority, offset }));
                    }
                }
            }
        }
        if deficits[Level::Demand as usize] > 0 {
            let satisfied = Level::ALL.into_iter().rfind(|level| deficits[*level as usize] == 0);
            let offset = held_bytes - satisfied.map_or(0, |level| claims[level as usize]);
            set_total(Total::Headroom, if satisfied == Some(Level::Expected) { offset } else { 0 });
            // A client whose guest is stopped precedes all others of its level.
            let offset = match satisfied {
                _ if account.has_priority() => 0,
                Some(Level::Minimum | Level::Share | Level::Used) => {
                    1 + held_bytes.saturating_sub(confirmed_bytes)
                }
                _ => offset,
            };
            summary.ranks[RECEIVER_QUEUE] = Some(Rank::new(satisfied, offset));
        }
        Self { deficits, ..summary }
    }

    pub fn get_total(&self, total: Total) -> usize {
        self.totals[total as usize]
    }

    pub fn can_compress(&self) -> bool {
        self.ranks[ReclaimKind::Compression as usize].is_some()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Pool {
    pub charges: [usize; Resource::COUNT],
    /// The equal share of the limit, with which `summaries` were computed.
    pub share_bytes: usize,
    /// The sums of `summaries`.
    pub sums: ClientSummary,
    summaries: BTreeMap<ClientKey, ClientSummary>,
    queues: [BTreeSet<(Rank, ClientKey)>; RECEIVER_QUEUE + 1],
}

impl Pool {
    /// Returns whether that changed anything.
    pub fn set_summary(&mut self, client: ClientKey, summary: Option<ClientSummary>) -> bool {
        if self.summaries.get(&client) == summary.as_ref() {
            return false;
        }
        let new = summary.clone().unwrap_or_default();
        let old = match summary {
            Some(summary) => self.summaries.insert(client, summary),
            None => self.summaries.remove(&client),
        };
        let old = old.unwrap_or_default();
        let update_sums = |sums: &mut [usize], old: &[usize], new: &[usize]| {
            sums.iter_mut().zip(old.iter().zip(new)).for_each(|(sum, (old, new))| *sum = *sum - old + new);
        };
        update_sums(&mut self.sums.totals, &old.totals, &new.totals);
        update_sums(&mut self.sums.claims, &old.claims, &new.claims);
        update_sums(&mut self.sums.deficits, &old.deficits, &new.deficits);
        for (queue, (old_rank, new_rank)) in self.queues.iter_mut().zip(old.ranks.into_iter().zip(new.ranks))
        {
            if old_rank != new_rank {
                old_rank.iter().for_each(|rank| _ = queue.remove(&(*rank, client)));
                queue.extend(new_rank.map(|rank| (rank, client)));
            }
        }
        true
    }

    pub fn get_summary(&self, client: ClientKey) -> Option<&ClientSummary> {
        self.summaries.get(&client)
    }

    pub fn list_clients(&self) -> Vec<ClientKey> {
        self.summaries.keys().copied().collect()
    }

    pub fn get_client_count(&self) -> usize {
        self.summaries.len()
    }

    pub fn get_charge(&self, resource: Resource) -> usize {
        self.charges[resource as usize]
    }

    pub fn get_total(&self, total: Total) -> usize {
        self.sums.get_total(total)
    }

    /// The committed memory outside the service.
    pub fn get_committed_bytes(&self) -> usize {
        self.get_total(Total::Allowances)
            + self.get_total(Total::Unpooled)
            + self.get_charge(Resource::Segments)
            + self.get_charge(Resource::Reserved)
            + self.get_charge(Resource::UnknownClients)
    }

    /// The committed memory that the working reserve does not cover.
    pub fn get_unborrowed_bytes(&self) -> usize {
        self.get_committed_bytes().saturating_sub(self.get_charge(Resource::Borrowed))
    }

    pub fn get_segment_bytes(&self) -> usize {
        self.get_charge(Resource::Segments) + self.get_total(Total::OwnedSegments)
    }

    /// What the clients and their segments take of the service's own memory, and their exit helpers.
    pub fn get_service_bytes(&self) -> usize {
        self.get_client_count() * CLIENT_BYTES
            + self.get_charge(Resource::SegmentCount) * SEGMENT_BYTES
            + self.get_charge(Resource::Index)
            + self.get_total(Total::ExitHelpers)
    }

    /// The memory that remains if every client spills all that it can, into at most `disk_bytes`.
    pub fn get_lowest_limit_bytes(&self, disk_bytes: usize) -> usize {
        (self.get_total(Total::Floor) - self.get_total(Total::SpillableSegments)
            + self.get_total(Total::Unreported))
        .max(self.get_total(Total::Coverage).saturating_sub(disk_bytes))
            + self.get_charge(Resource::UnknownClients)
            + self.get_total(Total::Unpooled)
            + self.get_charge(Resource::Segments)
            + self.get_service_bytes()
    }

    /// The best candidate for a reclaim of `kind`, and the number of candidates.
    pub fn find_victim(&self, kind: ReclaimKind) -> Option<(Rank, ClientKey, usize)> {
        let queue = &self.queues[kind as usize];
        queue.last().map(|(rank, client)| (*rank, *client, queue.len()))
    }

    /// The client with the most urgent claim, and the number of clients with any unsatisfied one.
    pub fn find_receiver(&self) -> Option<(Rank, ClientKey, usize)> {
        let queue = &self.queues[RECEIVER_QUEUE];
        queue.first().map(|(rank, client)| (*rank, *client, queue.len()))
    }
}
