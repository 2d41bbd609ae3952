//! The memory that compaction and publication may take, for the time of a round and for good.
//!
//! The working reserve covers a round's outputs beside its sources. What a finished round has left in use is a retained
//! excess of its domain, which occupies the reserve until reclaims have returned it.

use coldpool_segment::DomainId;

use super::account::{Account, Level};
use super::planner::AllowancePlanner;
use super::pool::Total;
use super::{Budget, Charge, Resource};
use crate::core::{ClientKey, Outbox};

/// Segments and minimums leave this fraction of the segments' size to resident pages. A VM that cannot spill is funded
/// from that, and so is a retained excess.
const SEGMENT_MARGIN_DIVISOR: usize = 16;
/// A domain stores pages that save nothing yet until its shared segments take this fraction of its guests' size.
const INCOMPRESSIBLE_SHARE_DIVISOR: usize = 4;
/// A domain whose retained excess reaches this fraction of its quota gets no round.
const MAX_EXCESS_DIVISOR: usize = 8;
/// The working reserve grows by at most this fraction of the budget, and of what the clients could give up.
const EXTENSION_BUDGET_DIVISOR: usize = 32;
const EXTENSION_SURPLUS_DIVISOR: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RetainedExcess {
    bytes: usize,
    /// The domain's committed memory at which the excess is zero.
    baseline_bytes: usize,
}

/// Allowance that an isolated VM has got for the outputs of a round.
#[must_use]
#[derive(Debug)]
pub struct OutputReservation {
    client: ClientKey,
    output_bytes: usize,
    /// Without the grants of other rounds.
    previous_allowance_bytes: usize,
    charge: Charge,
}

impl OutputReservation {
    pub fn get_amount(&self) -> usize {
        self.charge.amount
    }
}

/// By how much the outputs of a round may exceed the sources that they free.
#[must_use]
pub struct Growth {
    limit: Charge,
    /// Free memory for the part that the owner's allowance does not cover.
    payment: Charge,
}

impl Growth {
    pub fn get_limit_bytes(&self) -> usize {
        self.limit.amount
    }

    pub fn get_paid_bytes(&self) -> usize {
        self.payment.amount
    }
}

impl Budget {
    /// Extends the client's allowance for `output_bytes` of new segments, until [`Self::end_output_reservation`].
    /// `final_segment_bytes` is the size of its segments after the round, without growth that is paid for. Returns
    /// `None` while the working reserve is too small.
    pub fn begin_output_reservation(
        &mut self,
        client: ClientKey,
        output_bytes: usize,
        final_segment_bytes: usize,
        outbox: &mut Outbox,
    ) -> Option<OutputReservation> {
        let (domain, account) = self.accounts.get(&client)?;
        let ((session, usage), domain) = (account.get_usage()?, *domain);
        let allowance_bytes = account.allowance_bytes.saturating_sub(session.output_grant_bytes);
        // The outputs of other rounds take unused allowance, as far as no grant covers them.
        let used_bytes =
            usage.used_bytes + session.output_reservation_bytes.saturating_sub(session.output_grant_bytes);
        // The guest keeps running, so the client needs more memory than it last reported.
        let missing_bytes = (used_bytes + 2 * output_bytes).saturating_sub(allowance_bytes).min(output_bytes);
        // A client returns nothing below its minimum, so other clients must be able to return that part.
        let retained_bytes = (usage.minimum_bytes + final_segment_bytes)
            .saturating_sub(allowance_bytes + usage.owned_segment_bytes)
            .min(missing_bytes);
        let can_return = |planner: AllowancePlanner<'_>| match planner.unknown_bytes {
            0 => retained_bytes <= planner.get_capacity().saturating_sub(planner.get_minimum_bytes()),
            // Nothing is reclaimed for the estimate of unknown clients.
            _ => missing_bytes.cast_signed() <= planner.balance,
        };
        let granted_bytes = if self.iterate_planners(domain).all(can_return) { missing_bytes } else { 0 };
        if granted_bytes > self.get_available_working_bytes() {
            return None;
        }
        self.update_session(client, |session| {
            session.output_reservation_bytes += output_bytes;
            session.output_grant_bytes += granted_bytes;
        });
        self.grant(client, granted_bytes, outbox);
        let charge = self.charge(domain, Resource::Borrowed, granted_bytes);
        Some(OutputReservation { client, output_bytes, previous_allowance_bytes: allowance_bytes, charge })
    }

    pub fn end_output_reservation(
        &mut self,
        OutputReservation { client, output_bytes, previous_allowance_bytes, charge }: OutputReservation,
    ) {
        // The session may have begun after the reservation.
        self.update_session(client, |session| {
            session.output_reservation_bytes = session.output_reservation_bytes.saturating_sub(output_bytes);
            session.output_grant_bytes = session.output_grant_bytes.saturating_sub(charge.amount);
        });
        let allowance_bytes = self.accounts.get(&client).map_or(0, |(_, account)| account.allowance_bytes);
        self.release_borrowed_memory(charge, allowance_bytes.saturating_sub(previous_allowance_bytes));
    }

    /// Counts the segments that `owner` holds after a round, which may have ended without its report.
    pub fn set_owned_segment_bytes(&mut self, owner: ClientKey, bytes: usize) {
        self.update_session(owner, |session| {
            session.usage.as_mut().map(|usage| usage.owned_segment_bytes = bytes)
        });
    }

    /// Ends a charge of [`Resource::Borrowed`], of which `retained_bytes` are still in use.
    pub fn release_borrowed_memory(&mut self, charge: Charge, retained_bytes: usize) {
        let (domain, retained_bytes) = (charge.domain, retained_bytes.min(charge.amount));
        self.update_retained_excesses();
        self.release([charge]);
        let committed_bytes = self.domains[&domain].pool.get_unborrowed_bytes();
        let excess = self.retained_excesses.entry(domain).or_default();
        excess.bytes += retained_bytes;
        excess.baseline_bytes = committed_bytes.saturating_sub(excess.bytes);
        self.update_retained_excesses();
    }

    /// A retained excess falls with its domain's memory, and with the deficit.
    pub(super) fn update_retained_excesses(&mut self) {
        let mut retained_excesses = std::mem::take(&mut self.retained_excesses);
        retained_excesses.retain(|domain, excess| {
            let deficit_bytes =
                self.iterate_planners(*domain).map(|planner| planner.get_excess_bytes()).max();
            let excess_bytes =
                self.domains[domain].pool.get_unborrowed_bytes().saturating_sub(excess.baseline_bytes);
            excess.bytes = excess.bytes.min(excess_bytes).min(deficit_bytes.unwrap_or(0));
            excess.bytes > 0
        });
        self.retained_excesses = retained_excesses;
    }

    /// The part of the working reserve that retained excesses occupy.
    pub(super) fn get_retained_excess_bytes(&self) -> usize {
        let retained_bytes: usize = self.retained_excesses.values().map(|excess| excess.bytes).sum();
        retained_bytes
            .min(self.get_host_planner().get_excess_bytes())
            .min(self.get_reserve_bytes().saturating_sub(self.get_reserve_use()))
    }

    /// Whether earlier rounds have left `domain` so far beyond its quota that it must not borrow more.
    pub fn is_at_excess_limit(&self, domain: DomainId) -> bool {
        let excess = self.retained_excesses.get(&domain).zip(self.get_quota_planner(domain));
        let retained_bytes = excess.map_or(0, |(excess, quota)| excess.bytes.min(quota.get_excess_bytes()));
        self.domains[&domain].quota_bytes.is_some_and(|bytes| retained_bytes > bytes / MAX_EXCESS_DIVISOR)
    }

    /// Memory that may be charged as `Working`: the unused reserve, and half of the free budget or all that is claimed.
    pub fn get_available_working_bytes(&self) -> usize {
        let host = self.get_host_planner();
        let free_bytes = host.balance.max(0).cast_unsigned();
        let claimed_bytes = host.get_working_claim().saturating_sub(host.borrowed_bytes);
        self.get_free_reserve_bytes()
            + claimed_bytes.min(free_bytes.saturating_sub(host.get_watermark_bytes())).max(free_bytes / 2)
    }

    /// About what all rounds together can get, with the largest claim.
    pub fn get_max_working_bytes(&self) -> usize {
        let host = self.get_host_planner();
        let free_bytes = host.balance.max(0).cast_unsigned() + host.borrowed_bytes;
        self.get_reserve_bytes() + free_bytes.max(host.get_max_working_claim())
    }

    pub fn get_free_reserve_bytes(&self) -> usize {
        let host = self.get_host_planner();
        let explained_bytes = host.unknown_bytes + self.host.get_total(Total::Unpooled);
        // A small deficit can be a retained excess from before a restart. Withholding the reserve cannot end a larger one,
        // but the work that it pays for can.
        let excess_bytes = Some(host.get_excess_bytes().saturating_sub(explained_bytes))
            .filter(|bytes| *bytes <= self.get_reserve_bytes());
        let occupied_bytes =
            self.get_reserve_use() + excess_bytes.unwrap_or(0).max(self.get_retained_excess_bytes());
        self.get_reserve_bytes().saturating_sub(occupied_bytes)
    }

    /// The part of the working reserve that the worker threads do not take.
    pub fn get_reserve_bytes(&self) -> usize {
        self.limits.reserve_bytes + self.reserve_extension_bytes
    }

    /// Makes the working reserve up to `bytes` larger than configured, for rounds that free more than that.
    ///
    /// It takes only free memory. Unlike a claim, it keeps that from VMs that are growing, unless one is blocked.
    pub fn extend_reserve(&mut self, bytes: usize) {
        let previous_bytes = std::mem::take(&mut self.reserve_extension_bytes);
        if bytes > 0 && self.limits.can_spill && self.blocked_clients.is_empty() {
            let host = self.get_host_planner();
            let surplus_bytes = host.get_capacity().saturating_sub(host.get_minimum_bytes());
            self.reserve_extension_bytes = bytes
                .min(previous_bytes.max(host.borrowed_bytes.saturating_add_signed(host.balance)))
                .min(self.limits.budget_bytes / EXTENSION_BUDGET_DIVISOR)
                .min(surplus_bytes / EXTENSION_SURPLUS_DIVISOR);
        }
    }

    /// Has reclaims of headroom keep `bytes` free for compaction, including what it has borrowed.
    pub fn set_working_claim(&mut self, bytes: usize) {
        self.working_claim_bytes = bytes;
    }

    /// A claim that makes `needed_bytes` available and doubles what is borrowed, as far as the clients have that headroom.
    pub fn compute_working_claim(&self, needed_bytes: usize) -> usize {
        let host = self.get_host_planner();
        (2 * host.borrowed_bytes + needed_bytes).min(host.get_max_working_claim())
    }

    /// The memory that compaction has borrowed and for which a VM is waiting.
    pub fn get_recalled_bytes(&self) -> usize {
        let host = self.get_host_planner();
        host.get_deficit(Level::Imminent)
            .saturating_sub(host.balance.max(0).cast_unsigned())
            .min(host.borrowed_bytes)
    }

    /// What `domain` may add in segments under the limit of `planner`.
    ///
    /// Half of the margin depends on the domain's own segments, so the domain with the most stops first.
    pub(super) fn get_segment_headroom(&self, domain: DomainId, planner: &AllowancePlanner<'_>) -> usize {
        let segment_bytes =
            planner.pool.get_segment_bytes().midpoint(self.domains[&domain].pool.get_segment_bytes());
        let kept_bytes = planner.pool.get_total(Total::Floor)
            + planner.pool.get_total(Total::Protected)
            + segment_bytes / SEGMENT_MARGIN_DIVISOR;
        planner.add_balance(planner.unknown_bytes).get_fundable_bytes(kept_bytes)
    }

    /// Whether `domain` may store incompressible pages, which save memory only if another of its VMs has them too.
    pub fn may_store_incompressible_pages(&self, domain: DomainId) -> bool {
        let pool = &self.domains[&domain].pool;
        let stored_bytes =
            pool.get_charge(Resource::Segments).saturating_sub(pool.get_charge(Resource::Closing));
        stored_bytes <= pool.get_total(Total::Guests) / INCOMPRESSIBLE_SHARE_DIVISOR
    }

    /// Reserves a growth of up to `max_bytes`, for which only free memory and the unused allowance of `owner` pay.
    pub fn reserve_growth(&mut self, domain: DomainId, owner: Option<ClientKey>, max_bytes: usize) -> Growth {
        let account = owner.and_then(|owner| self.accounts.get(&owner)).map(|(_, account)| account);
        let usage = account.and_then(|account| Some((account.allowance_bytes, account.get_usage()?.1)));
        let unused_bytes = usage.map_or(0, |(bytes, usage)| bytes.saturating_sub(usage.used_bytes));
        // A failed disk can recover, and segments then determine the minimum again.
        let has_fixed_minimum = account.is_some_and(Account::has_fixed_minimum)
            && usage.is_some_and(|(_, usage)| !usage.is_spill_failed);
        let get_limit_bytes = |planner: AllowancePlanner<'_>| {
            let free_bytes = usize::try_from(planner.balance).map_or(0, |bytes| bytes + unused_bytes);
            let promised_bytes =
                planner.pool.get_charge(Resource::Growth) + planner.pool.get_charge(Resource::Borrowed);
            match has_fixed_minimum {
                true => free_bytes,
                false => {
                    free_bytes.min(self.get_segment_headroom(domain, &planner).saturating_sub(promised_bytes))
                }
            }
        };
        let bytes = self.iterate_planners(domain).map(get_limit_bytes).fold(max_bytes, usize::min);
        Growth {
            limit: self.charge(domain, Resource::Growth, bytes),
            payment: self.charge(domain, Resource::Reserved, bytes.saturating_sub(unused_bytes)),
        }
    }

    /// Lowers `growth` to at most `bytes`. Zero releases it.
    pub fn limit_growth(&mut self, growth: &mut Growth, bytes: usize) {
        for charge in [&mut growth.limit, &mut growth.payment] {
            self.resize(charge, charge.amount.min(bytes));
        }
    }
}
