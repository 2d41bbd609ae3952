//! Decides who gives up memory that is in use. See `journal/fairness.md`.
//!
//! Under each limit, every guest has an equal share. Clients beyond it compress and spill first, those with the least
//! stall per byte before the others. A client within it gives up only idle records for one beyond it, unless that one is blocked.

use std::time::Duration;

use coldpool_protocol::ServiceMessage;
use coldpool_segment::DomainId;

use super::account::{Account, Level, MIN_TRANSFER_BYTES, ReclaimKind};
use super::planner::{AllowancePlanner, get_shortfall};
use super::pool::{ClientSummary, Rank, Total};
use super::{Budget, Resource, Timer};
use crate::core::{ClientKey, Outbox, Time};

/// A new share updates every client, so it replaces the last one only if they differ by this fraction.
const SHARE_TOLERANCE_DIVISOR: usize = 64;
/// How long the clients within their shares are spared while one under pressure returns nothing. An admission waits longer.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(8);
/// A client's recent stall halves at this interval.
const STALL_HALF_LIFE: Duration = Duration::from_secs(30);
/// The recent stall of a guest that waits for about 1% of the time.
const ACTIVE_STALL_MICROSECONDS: usize = 400_000;
/// Less recent stall counts as none, so that an idle client has no timer.
const MIN_STALL_MICROSECONDS: usize = 1000;

impl Account {
    /// Whether it is short of memory, or has been recently, so that it has no cold pages to give.
    pub fn is_active(&self) -> bool {
        self.recent_stall_microseconds >= ACTIVE_STALL_MICROSECONDS
            || self.get_usage().is_some_and(|(_, usage)| usage.is_under_pressure)
    }

    /// Whether its guest loses time while it is close to its allowance.
    pub fn is_stalled_by_shortage(&self) -> bool {
        self.recent_stall_microseconds >= ACTIVE_STALL_MICROSECONDS
            && self.get_usage().is_some_and(|(_, usage)| usage.is_under_pressure)
    }

    /// What it keeps before clients within their shares pay in its place. One under pressure is slow by nature, on
    /// saturated cores for seconds, and then declines reclaims too.
    pub fn get_kept_bytes(&self) -> usize {
        let is_slow = self.get_usage().is_some_and(|(session, usage)| {
            usage.is_under_pressure && !usage.is_spill_failed && !session.has_progress_timed_out
        });
        if is_slow { self.get_minimum_bytes() } else { self.get_unreclaimable_bytes() }
    }

    /// Orders the clients for compression: inactive ones first, and then by their stall per byte, in factors of 4.
    pub fn get_compression_priority(&self) -> u8 {
        let stall_per_mebibyte = self.recent_stall_microseconds / (self.get_held_bytes() >> 20).max(1);
        let cost_class = stall_per_mebibyte.checked_ilog2().map_or(0, |exponent| 1 + exponent / 2);
        let penalty = cost_class + if self.is_active() { usize::BITS } else { 0 };
        u8::MAX - u8::try_from(penalty).expect("the penalty is below 128")
    }
}

impl Budget {
    /// Recomputes the share under the quota of `domain`, or without one under the budget.
    pub(super) fn update_share(&mut self, domain: Option<DomainId>) {
        let planner = domain.map_or(Some(self.get_host_planner()), |domain| self.get_quota_planner(domain));
        let Some(share_bytes) = planner.map(|planner| planner.compute_share_bytes()) else { return };
        let pool = match domain.and_then(|domain| self.domains.get_mut(&domain)) {
            Some(domain) => &mut domain.pool,
            None => &mut self.host,
        };
        if share_bytes.abs_diff(pool.share_bytes) > pool.share_bytes / SHARE_TOLERANCE_DIVISOR {
            pool.share_bytes = share_bytes;
            pool.list_clients().into_iter().for_each(|client| _ = self.update_account(client, |_| ()));
        }
    }

    /// Adds the growth of the client's stall counter, from that of its previous report to `stall_microseconds`.
    pub(super) fn record_stall(&mut self, client: ClientKey, stall_microseconds: usize, now: Time) {
        let Some((_, account)) = self.accounts.get_mut(&client) else { return };
        let previous = account.get_usage().map_or(usize::MAX, |(_, usage)| usage.stall_microseconds);
        if stall_microseconds > previous {
            // The report's own update of the account follows.
            account.recent_stall_microseconds =
                account.recent_stall_microseconds.saturating_add(stall_microseconds - previous);
            self.deadlines.set_earliest((Timer::StallDecay, client), now + STALL_HALF_LIFE);
        }
    }

    /// A client under pressure compresses for its own faults first, and would leave the reclaim unanswered for as long
    /// as it thrashes. An empty reclaim replaces that one, so that the client does not pass for stalled.
    pub(super) fn cancel_overdue_compression(&self, client: ClientKey, outbox: &mut Outbox) {
        if let Some((session, usage)) = self.accounts[&client].1.get_usage()
            && usage.is_under_pressure
            && session
                .reclaim
                .is_some_and(|reclaim| reclaim.kind == ReclaimKind::Compression && !reclaim.is_stalled)
        {
            outbox.send(client, ServiceMessage::Reclaim { bytes: 0, may_spill: false });
        }
    }

    /// Follows a reclaim that is overdue or was declined.
    pub(super) fn start_progress_timeout(&mut self, client: ClientKey, now: Time) {
        self.deadlines.set_earliest((Timer::Progress, client), now + PROGRESS_TIMEOUT);
    }

    /// Follows a report that has returned at least [`MIN_TRANSFER_BYTES`].
    pub(super) fn record_progress(&mut self, client: ClientKey) {
        self.deadlines.remove((Timer::Progress, client));
        self.update_session(client, |session| session.has_progress_timed_out = false);
    }

    pub(super) fn decay_stall(&mut self, client: ClientKey, now: Time) {
        let has_stall = self.update_account(client, |account| {
            let microseconds = account.recent_stall_microseconds / 2;
            account.recent_stall_microseconds =
                if microseconds < MIN_STALL_MICROSECONDS { 0 } else { microseconds };
            account.recent_stall_microseconds > 0
        });
        if has_stall == Some(true) {
            self.deadlines.set((Timer::StallDecay, client), now + STALL_HALF_LIFE);
        }
    }
}

impl AllowancePlanner<'_> {
    /// Shared segments count toward the shares of their holders.
    pub fn compute_share_bytes(&self) -> usize {
        let segment_bytes =
            self.pool.get_charge(Resource::Segments).saturating_sub(self.pool.get_charge(Resource::Closing));
        let planner = self.add_balance(self.unknown_bytes + self.unverified_bytes + segment_bytes);
        planner.get_capacity() / self.pool.get_total(Total::GuestCount).max(1)
    }

    /// The part of the watermark that only claims within a share may take, so that they wait for no reclaim.
    pub fn get_share_reserve_bytes(&self) -> usize {
        if self.pool.get_total(Total::GuestCount) > 1 { self.get_watermark_bytes() / 2 } else { 0 }
    }

    /// What is missing for `needed_bytes` even if every client falls to its share.
    fn get_shortfall_within_shares(&self, needed_bytes: usize, free_bytes: isize) -> usize {
        get_shortfall(needed_bytes, free_bytes).saturating_sub(
            self.pool.get_total(Total::AboveShare) + self.pool.get_total(Total::SegmentsAboveShare),
        )
    }

    /// The most urgent receiver, if it holds its claim of `level` and no higher one.
    fn find_receiver_at(&self, level: Level) -> Option<(usize, &ClientSummary)> {
        let (rank, client, _) = self.pool.find_receiver().filter(|(rank, ..)| rank.level == Some(level))?;
        Some((rank.offset, self.pool.get_summary(client)?))
    }

    /// What a client with `segment_bytes` must free of its idle records. They cost no stall, but their pages then depend on
    /// the disk, so they leave only for a guest that stalls.
    pub fn plan_idle_records(&self, segment_bytes: usize, free_bytes: isize) -> usize {
        let needed_bytes = match self.pool.get_total(Total::StalledDeficit) {
            0 => return 0,
            bytes => bytes + self.get_share_reserve_bytes(),
        };
        // A quarter at a time, so that several clients write at once.
        get_shortfall(needed_bytes, free_bytes).min(segment_bytes / 4)
    }

    /// What `victim`, with `offset` above its minimum, must free by compression.
    pub fn plan_compression(&self, victim: &ClientSummary, offset: usize, free_bytes: isize) -> usize {
        let bytes = match victim.get_total(Total::AboveShare) {
            0 => {
                let get_bytes = |level| self.get_shortfall_within_shares(self.get_deficit(level), free_bytes);
                let levelling_bytes = self
                    .find_receiver_at(Level::Minimum)
                    .map_or(0, |(receiver_offset, _)| get_levelling_bytes(offset, receiver_offset));
                get_bytes(Level::Minimum).max(get_bytes(Level::Share).min(levelling_bytes))
            }
            above_bytes => {
                let (level, spare_bytes) = match victim.is_active {
                    true => (Level::Share, self.get_share_reserve_bytes()),
                    false => (Level::Imminent, self.get_watermark_bytes()),
                };
                // Memory that nobody claims yet can wait for a victim that costs less, and is busy with a reclaim.
                let can_wait = victim.has_stall && self.pool.get_total(Total::Reclaiming) > 0;
                let needed_bytes = self.get_deficit(level) + if can_wait { 0 } else { spare_bytes };
                get_shortfall(needed_bytes, free_bytes).min(above_bytes)
            }
        };
        // An eighth at a time, so that no VM loses hot pages while others keep cold ones.
        bytes.min(offset / 8)
    }

    /// What a client must free of the `segment_bytes` that take it beyond its share. Allowance beyond a share goes first.
    pub fn plan_shared_records(&self, segment_bytes: usize, free_bytes: isize) -> usize {
        let shortfall_bytes = get_shortfall(self.get_deficit(Level::Share), free_bytes);
        match shortfall_bytes.saturating_sub(self.pool.get_total(Total::AboveShare)) {
            0 => 0,
            bytes => (bytes + self.get_share_reserve_bytes()).min(segment_bytes),
        }
    }

    /// What `victim`, with `offset` above its minimum, must give up even if that takes the disk.
    pub fn plan_spilling(&self, victim: &ClientSummary, offset: usize, free_bytes: isize) -> usize {
        let above_bytes = victim.get_total(Total::AboveShare);
        let get_bytes = |needed_bytes| match above_bytes {
            0 => self.get_shortfall_within_shares(needed_bytes, free_bytes),
            _ => get_shortfall(needed_bytes, free_bytes).min(above_bytes),
        };
        let minimum_bytes = self.get_deficit(Level::Minimum);
        if get_shortfall(minimum_bytes, free_bytes) > 0 {
            let mean_bytes = self.get_surplus(Level::Minimum).unwrap_or(0) / self.pool.get_client_count();
            return match offset.saturating_sub(mean_bytes) {
                // Its segments take it beyond its share.
                0 if above_bytes > 0 => get_bytes(minimum_bytes),
                bytes => get_bytes(minimum_bytes).min(bytes),
            };
        }
        let is_quiescent = self.pool.get_total(Total::Reclaiming) == 0;
        let get_half_gap = |receiver_offset| match offset.saturating_sub(receiver_offset) / 2 {
            bytes @ MIN_TRANSFER_BYTES.. if is_quiescent => bytes,
            _ => 0,
        };
        let reserve_bytes = self.get_share_reserve_bytes();
        // Only a client that is freeing its own memory already goes to the disk for the reserve.
        let reserve_shortfall = match above_bytes > 0 && victim.is_short_of_memory {
            true => get_bytes(self.get_deficit(Level::Share) + reserve_bytes),
            false => 0,
        };
        let bytes = if let Some((receiver_offset, receiver)) = self.find_receiver_at(Level::Minimum) {
            match receiver_offset {
                // Only a blocked client has this rank.
                0 => get_bytes(receiver.used_deficit_bytes),
                _ if above_bytes == 0 => {
                    get_bytes(receiver.used_deficit_bytes).min(get_half_gap(receiver_offset))
                }
                _ if is_quiescent => get_bytes(self.get_deficit(Level::Share)),
                _ => 0,
            }
        } else if let Some((receiver_offset, receiver)) = self.find_receiver_at(Level::Share)
            && above_bytes > 0
        {
            get_bytes(receiver.used_deficit_bytes + reserve_bytes).min(get_half_gap(receiver_offset))
        } else {
            0
        };
        bytes.max(reserve_shortfall)
    }

    /// Makes the largest active client give up memory for a smaller one, if both are beyond their shares.
    pub fn plan_levelling(&self, free_bytes: isize) -> Option<(ClientKey, ReclaimKind, usize)> {
        let (receiver_offset, receiver) = self.find_receiver_at(Level::Used)?;
        let (Rank { offset, .. }, client, _) = self.pool.find_victim(ReclaimKind::Spilling)?;
        let victim = self.pool.get_summary(client)?;
        let needed_bytes = receiver.deficits[Level::Imminent as usize] + self.get_share_reserve_bytes();
        let bytes = get_shortfall(needed_bytes, free_bytes)
            .min(victim.get_total(Total::AboveShare))
            .min(get_levelling_bytes(offset, receiver_offset))
            .min(offset / 8);
        let kind = if victim.can_compress() { ReclaimKind::Compression } else { ReclaimKind::Spilling };
        let is_allowed = victim.can_compress() || victim.is_short_of_memory;
        (bytes > 0 && is_allowed && self.can_spill && self.pool.get_total(Total::Reclaiming) == 0)
            .then_some((client, kind, bytes.max(MIN_TRANSFER_BYTES)))
    }
}

/// Half of the difference between two offsets, unless that is under an eighth of `victim_offset`.
fn get_levelling_bytes(victim_offset: usize, receiver_offset: usize) -> usize {
    let bytes = victim_offset.saturating_sub(receiver_offset) / 2;
    if bytes >= MIN_TRANSFER_BYTES.max(victim_offset / 16) { bytes } else { 0 }
}
