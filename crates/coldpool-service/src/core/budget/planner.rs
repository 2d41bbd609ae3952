//! Decides the next grant and the next reclaim under one limit.
//!
//! Memory goes to the client with the most urgent claim, and comes from the one with the least urgent. Repeated,
//! that converges on max-min fairness at each level, without ever visiting all clients.

use super::Resource;
use super::account::{Level, MIN_TRANSFER_BYTES, ReclaimKind};
use super::pool::{Pool, Rank, Total};
use crate::core::ClientKey;

/// An overcommitted host keeps this fraction of its capacity free, so that a growing VM waits for no reclaim.
const WATERMARK_DIVISOR: usize = 64;
/// A paused client returns no headroom, so a small host keeps enough for the minimums of two small VMs.
const MIN_WITHHELD_BYTES: usize = 16 << 20;
/// Each reclaim costs two messages and a write to the ledger, so a shortfall of headroom is covered in steps this large.
const MIN_HEADROOM_STEP_BYTES: usize = 4 << 20;
/// Headroom moves in steps of this size on a disk without spare space, where a client may still have reserved some.
const MIN_DISK_STEP_BYTES: usize = 16 << 20;

pub struct AllowancePlanner<'a> {
    pub pool: &'a Pool,
    /// The limit less what is committed. A lowered limit or a late client can make it negative.
    pub balance: isize,
    /// Compaction's memory beyond its reserve.
    pub borrowed_bytes: usize,
    /// An estimate for clients whose allowances were within the budget, so it only prevents grants.
    pub unknown_bytes: usize,
    /// Unpooled memory that is untouched or beyond its quota, and did not fit. It takes only headroom.
    pub unverified_bytes: usize,
    pub can_spill: bool,
    /// The unreserved disk space that reclaims of headroom may use.
    pub spare_disk_bytes: usize,
    /// Memory for compaction that precedes the headroom beyond the expected use.
    pub working_claim_bytes: usize,
}

pub fn get_shortfall(needed_bytes: usize, free_bytes: isize) -> usize {
    needed_bytes.saturating_add_signed(-free_bytes)
}

impl AllowancePlanner<'_> {
    /// The balance once the work in progress has ended. No VM spills or is refused for memory that is about to return.
    pub fn get_projected_balance(&self) -> isize {
        let refund_bytes = self.pool.get_total(Total::Held) - self.pool.get_total(Total::Allowances);
        let returning_bytes = self.pool.get_charge(Resource::Closing)
            + self.pool.get_charge(Resource::Reserved)
            + self.borrowed_bytes;
        self.balance + returning_bytes.cast_signed() - refund_bytes.cast_signed()
    }

    /// The planner for `bytes` more of free memory.
    pub fn add_balance(&self, bytes: usize) -> Self {
        Self { balance: self.balance + bytes.cast_signed(), ..*self }
    }

    /// What all clients together can hold.
    pub fn get_capacity(&self) -> usize {
        self.pool.get_total(Total::Held).saturating_add_signed(self.get_projected_balance())
    }

    /// What is left of the capacity beside `kept_bytes`, without the unpooled memory that takes only headroom.
    pub fn get_fundable_bytes(&self, kept_bytes: usize) -> usize {
        (self.pool.get_total(Total::Held) + self.pool.get_total(Total::Unfunded))
            .saturating_add_signed(self.get_projected_balance())
            .saturating_sub(kept_bytes)
    }

    pub fn get_available_bytes(&self) -> usize {
        // With a spill directory, a new VM is admitted beside such memory, and then spills for lack of it.
        let idle_bytes = if self.can_spill { self.pool.get_total(Total::Idle) } else { 0 };
        self.get_capacity().saturating_sub(self.pool.get_total(Total::Used) + idle_bytes)
    }

    pub fn get_minimum_bytes(&self) -> usize {
        self.pool.get_total(Total::Unreclaimable)
    }

    /// What is committed beyond the limit.
    pub fn get_excess_bytes(&self) -> usize {
        get_shortfall(0, self.balance)
    }

    pub fn get_deficit(&self, level: Level) -> usize {
        self.pool.sums.deficits[level as usize]
    }

    pub fn get_surplus(&self, level: Level) -> Option<usize> {
        self.get_capacity().checked_sub(self.pool.sums.claims[level as usize])
    }

    /// Free memory that only imminent use may take.
    pub fn get_watermark_bytes(&self) -> usize {
        let is_overcommitted = self.can_spill && self.get_surplus(Level::Demand).is_none();
        if is_overcommitted { self.get_capacity() / WATERMARK_DIVISOR } else { 0 }
    }

    /// Free memory that is not handed out as headroom.
    fn get_withheld_bytes(&self) -> usize {
        let get_half_surplus = |level| self.get_surplus(level).unwrap_or(0) / 2;
        match self.get_watermark_bytes() {
            // No client can pay for a shared segment, so one with an invented demand must not get everything.
            _ if !self.can_spill => get_half_surplus(Level::Minimum)
                .min(self.get_capacity().saturating_sub(self.pool.get_total(Total::Coverage)) / 2),
            0 => 0,
            bytes => bytes.max(MIN_WITHHELD_BYTES.min(get_half_surplus(Level::Expected))),
        }
    }

    /// The most that compaction may claim. A host that is not overcommitted takes no headroom from its VMs.
    pub fn get_max_working_claim(&self) -> usize {
        if self.get_watermark_bytes() > 0 {
            self.get_surplus(Level::Expected).unwrap_or(0) / 4 * 3
        } else {
            0
        }
    }

    pub fn get_working_claim(&self) -> usize {
        self.working_claim_bytes.min(self.get_max_working_claim())
    }

    /// Returns the client with the most urgent claim and what it should get, if that is free.
    pub fn plan_grant(&self) -> Option<(ClientKey, usize)> {
        let (Rank { level: satisfied, offset, .. }, client, receiver_count) = self.pool.find_receiver()?;
        let level = Level::ALL[satisfied.map_or(0, |level| level as usize + 1)];
        let deficit = self.pool.get_summary(client)?.deficits[level as usize];
        let urgent_level = if self.can_spill { Level::Imminent } else { Level::Minimum };
        let withheld_bytes = match level {
            Level::Demand => {
                self.get_withheld_bytes() + self.get_working_claim().saturating_sub(self.borrowed_bytes)
            }
            _ if level > urgent_level => self.get_withheld_bytes(),
            Level::Minimum | Level::Share => 0,
            _ => self.get_share_reserve_bytes(),
        };
        // A claim gets what is compressed or spilled for it, so grants and reclaims ignore the same memory.
        let ignored_bytes = if level <= urgent_level && self.can_spill { self.unverified_bytes } else { 0 };
        let free_bytes = ignored_bytes.checked_add_signed(self.balance)?.checked_sub(withheld_bytes)?;
        let bytes = if level < Level::Demand || self.get_deficit(level) <= free_bytes {
            deficit
        } else if free_bytes >= MIN_TRANSFER_BYTES.max(withheld_bytes / 4) {
            let mean_bytes = (self.pool.get_total(Total::Headroom) + free_bytes) / receiver_count;
            deficit.min(mean_bytes.saturating_sub(offset).max(offset / 4).max(MIN_TRANSFER_BYTES))
        } else {
            0
        };
        Some((client, bytes.min(free_bytes))).filter(|(_, bytes)| *bytes > 0)
    }

    pub fn plan_reclaim(&self) -> Option<(ClientKey, ReclaimKind, usize)> {
        let free_bytes = self.get_projected_balance() + self.pool.get_total(Total::Reclaiming).cast_signed();
        if self.unknown_bytes > 0 && free_bytes < 0 && free_bytes + self.unknown_bytes.cast_signed() >= 0 {
            return None;
        }
        let verified_bytes = free_bytes + (self.unknown_bytes + self.unverified_bytes).cast_signed();
        let imminent_bytes = self.get_deficit(Level::Imminent) + self.get_watermark_bytes();
        [
            ReclaimKind::Unused,
            ReclaimKind::Uncovered,
            ReclaimKind::IdleRecords,
            ReclaimKind::Compression,
            ReclaimKind::Spilling,
            ReclaimKind::SharedRecords,
            ReclaimKind::Restored,
        ]
        .into_iter()
        .find_map(|kind| {
            let (Rank { level, offset, .. }, client, victim_count) = self.pool.find_victim(kind)?;
            let victim = self.pool.get_summary(client)?;
            let bytes = match (kind, level) {
                (ReclaimKind::Unused, Some(Level::Demand)) => offset,
                (ReclaimKind::Unused, Some(Level::Expected)) => {
                    let expected_bytes = self.get_deficit(Level::Expected)
                        + self.get_withheld_bytes()
                        + self.get_working_claim();
                    let bytes =
                        get_shortfall(expected_bytes + self.get_imbalance(offset, victim_count), free_bytes);
                    // The victims are cut to one level, and by enough to be left alone for a while.
                    let kept_bytes = self.pool.get_total(Total::Unused).saturating_sub(bytes) / victim_count;
                    if bytes == 0 {
                        0
                    } else {
                        bytes
                            .min(offset.saturating_sub(kept_bytes))
                            .max(offset / 8)
                            .max(bytes.min(MIN_HEADROOM_STEP_BYTES))
                            .min(self.get_disk_step_bytes().max(get_shortfall(imminent_bytes, free_bytes)))
                    }
                }
                (ReclaimKind::Unused, _) => get_shortfall(imminent_bytes, free_bytes),
                (ReclaimKind::Uncovered, _) if self.pool.get_total(Total::BlockedCount) == 0 => 0,
                (ReclaimKind::Uncovered, _) => get_shortfall(self.get_deficit(Level::Used), free_bytes),
                (ReclaimKind::Compression | ReclaimKind::IdleRecords, _) if !self.can_spill => 0,
                (ReclaimKind::IdleRecords, _) => self.plan_idle_records(offset, verified_bytes),
                (ReclaimKind::Compression, _) => self.plan_compression(victim, offset, verified_bytes),
                (ReclaimKind::Spilling, _) => self.plan_spilling(victim, offset, verified_bytes),
                (ReclaimKind::SharedRecords, _) => self.plan_shared_records(offset, verified_bytes),
                // A quarter at a time, so that all restored VMs take part.
                (ReclaimKind::Restored, _) => self.get_unreclaimable_deficit(verified_bytes).min(offset / 4),
            };
            (bytes > 0).then(|| (client, kind, bytes.max(MIN_TRANSFER_BYTES).min(offset)))
        })
        .or_else(|| self.plan_levelling(verified_bytes))
    }

    /// The most headroom to reclaim now. Its victim reserves disk space before the receiver frees any.
    fn get_disk_step_bytes(&self) -> usize {
        match self.pool.get_total(Total::Reclaiming) + self.pool.get_total(Total::Reserving) {
            0 => self.spare_disk_bytes.max(MIN_DISK_STEP_BYTES),
            bytes => self.spare_disk_bytes.saturating_sub(bytes),
        }
    }

    /// What the client with the least headroom lacks of the mean, if it has less than half of that and the
    /// victim, with `victim_offset`, has more.
    fn get_imbalance(&self, victim_offset: usize, victim_count: usize) -> usize {
        let Some((Rank { level: Some(Level::Expected), offset, .. }, client, _)) = self.pool.find_receiver()
        else {
            return 0;
        };
        let mean_bytes = self.pool.get_total(Total::Unused) / (victim_count + 1);
        let deficit =
            self.pool.get_summary(client).map_or(0, |summary| summary.deficits[Level::Demand as usize]);
        let is_imbalanced = self.pool.get_total(Total::Reclaiming) == 0
            && 2 * offset + MIN_TRANSFER_BYTES < mean_bytes.min(victim_offset);
        if is_imbalanced { deficit.min(mean_bytes - offset) } else { 0 }
    }

    /// The part of a negative `free_bytes` that remains if every client falls to its minimum.
    fn get_unreclaimable_deficit(&self, free_bytes: isize) -> usize {
        let reclaimable_bytes = self.pool.get_total(Total::Held).saturating_sub(self.get_minimum_bytes());
        get_shortfall(0, free_bytes).saturating_sub(reclaimable_bytes)
    }

    /// The deficit for which VMs spill, before any outstanding reclaim.
    pub fn get_verified_deficit(&self) -> usize {
        get_shortfall(0, self.add_balance(self.unknown_bytes + self.unverified_bytes).get_projected_balance())
    }

    /// The part of it that remains even if the clients that are slow or have yet to report give up their memory.
    pub fn get_lasting_deficit(&self) -> usize {
        let late_bytes = self.pool.get_total(Total::Stalled) + self.pool.get_total(Total::Unreported);
        let pending_bytes = self.pool.get_total(Total::Reclaiming);
        self.get_unreclaimable_deficit(
            (late_bytes + pending_bytes).cast_signed() - self.get_verified_deficit().cast_signed(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::super::account::{Account, Session, Usage};
    use super::super::pool::ClientSummary;
    use super::*;

    const MIB: usize = 1 << 20;

    fn create_usage(minimum_mib: usize, used_mib: usize, demand_mib: usize) -> Usage {
        let [minimum_bytes, used_bytes, demand_bytes] =
            [minimum_mib, used_mib, demand_mib].map(|mib| mib * MIB);
        Usage { minimum_bytes, used_bytes, demand_bytes, ..Usage::default() }
    }

    /// Starts with allowances that equal the use, applies plans until none is left, and returns the allowances in MiB.
    fn divide_capacity(capacity_mib: usize, usages: [Usage; 2]) -> [usize; 2] {
        let mut accounts = usages.map(|usage| Account {
            allowance_bytes: usage.used_bytes,
            admitted_minimum_bytes: usage.minimum_bytes,
            // The usage is fixed, so the client compresses nothing.
            session: Some(Session {
                usage: Some(usage),
                declined_kind: Some(ReclaimKind::Compression),
                ..Session::default()
            }),
            ..Account::default()
        });
        let mut pool = Pool::default();
        for _ in 0..1000 {
            for (key, account) in (0..).zip(&accounts) {
                pool.set_summary(
                    ClientKey(key),
                    Some(ClientSummary::new(account, usize::MAX, capacity_mib * MIB / 2)),
                );
            }
            let planner = AllowancePlanner {
                pool: &pool,
                balance: (capacity_mib * MIB).cast_signed() - pool.get_committed_bytes().cast_signed(),
                borrowed_bytes: 0,
                unknown_bytes: 0,
                unverified_bytes: 0,
                can_spill: true,
                spare_disk_bytes: usize::MAX,
                working_claim_bytes: 0,
            };
            if let Some((client, bytes)) = planner.plan_grant() {
                accounts[usize::from(client.0 == 1)].allowance_bytes += bytes;
            } else if let Some((client, _, bytes)) = planner.plan_reclaim() {
                accounts[usize::from(client.0 == 1)].allowance_bytes -= bytes;
            } else {
                return accounts.map(|account| account.allowance_bytes / MIB);
            }
        }
        panic!("the plans do not converge: {accounts:?}");
    }

    #[test]
    fn sufficient_capacity_satisfies_every_demand() {
        assert_eq!(divide_capacity(1000, [create_usage(10, 20, 100), create_usage(10, 10, 300)]), [100, 300]);
    }

    #[test]
    fn headroom_is_divided_equally_after_use() {
        let [first, second] =
            divide_capacity(3000, [create_usage(10, 1500, 9000), create_usage(10, 500, 9000)]);
        assert!(
            first - 1500 == second - 500 && (2940..=3000).contains(&(first + second)),
            "{first}, {second}"
        );
    }

    #[test]
    fn growing_client_gets_headroom_before_idle_ones() {
        let idle = create_usage(10, 500, 9000);
        let [first, second] = divide_capacity(1200, [idle, Usage { is_under_pressure: true, ..idle }]);
        assert!(first == 500 && (676..=700).contains(&second), "{first}, {second}");
    }

    #[test]
    fn shortage_cuts_the_largest_user_first() {
        assert_eq!(divide_capacity(200, [create_usage(10, 500, 500), create_usage(10, 40, 500)]), [160, 40]);
    }

    #[test]
    fn minimums_are_kept_without_capacity() {
        assert_eq!(divide_capacity(5, [create_usage(10, 20, 20), create_usage(30, 30, 30)]), [10, 30]);
    }
}
