//! Hands out the unused budget as allowances, takes them back where needed, and admits new regions.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use coldpool_protocol::{MemoryNeeds, Refusal, RefusalReason, ServiceMessage};
use coldpool_segment::DomainId;

use super::Service;
use super::budget::Balance;
use crate::allocation::{Claim, LEVEL_COUNT, divide_capacity};
use crate::client::{Client, ClientKey, PendingAdmission};
use crate::discovery::get_claim_limit;

/// A client that takes longer to answer a `Reclaim`, or has just refused one, is planned around.
const RECLAIM_TIMEOUT: Duration = Duration::from_millis(500);
/// Headroom moves only in steps of at least this size.
const MIN_TRANSFER_BYTES: usize = 256 << 10;
/// Covers the minimums of two small VMs.
const MIN_WITHHELD_BYTES: usize = 16 << 20;
/// The least that a growing client is expected to need next.
const MIN_GROWTH_BYTES: usize = 32 << 20;
/// How long an admission waits for its full share before it settles for its minimum, and spills the rest. On a
/// busy host, that share comes from hundreds of clients, and some are planned around only after `RECLAIM_TIMEOUT`.
const FULL_SHARE_TIMEOUT: Duration = Duration::from_secs(4);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// An equal share of the budget counts as no less than one of this many, so that a large VM can join many small ones.
const MAX_SHARE_COUNT: usize = 16;

fn build_claim(client: &Client) -> Claim {
    let held_bytes = client.get_held_bytes();
    let Some(session) =
        client.session.as_ref().filter(|session| session.has_reported || session.admission.is_some())
    else {
        return [held_bytes; LEVEL_COUNT];
    };
    if session.reclaim_time.is_some_and(|time| time.elapsed() > RECLAIM_TIMEOUT) {
        return [held_bytes; LEVEL_COUNT];
    }
    let MemoryNeeds { minimum_bytes, used_bytes, demand_bytes, is_under_pressure } = client.report.needs;
    let mut binding_minimum = minimum_bytes.min(client.admitted_minimum_bytes.max(held_bytes));
    binding_minimum = binding_minimum.max(session.admission.map_or(0, |admission| admission.minimum_bytes));
    if session.reclaim_failure_time.is_some_and(|time| time.elapsed() < RECLAIM_TIMEOUT) {
        binding_minimum = binding_minimum.max(held_bytes);
    }
    let growth_bytes = if is_under_pressure { (used_bytes / 2).max(MIN_GROWTH_BYTES) } else { 0 };
    // Only a client that already spills may grow at the cost of memory that others use.
    let urgent_bytes = if client.report.statistics.spilled_bytes > 0 { growth_bytes / 4 } else { 0 };
    let [in_use, expected] =
        [urgent_bytes, growth_bytes].map(|extra| (used_bytes + extra).clamp(minimum_bytes, demand_bytes));
    [binding_minimum, in_use, expected, demand_bytes].map(|bytes| bytes.max(binding_minimum))
}

/// One client's part in a rebalancing.
struct Share {
    key: ClientKey,
    domain_id: DomainId,
    held_bytes: usize,
    claim: Claim,
    target_bytes: usize,
}

fn add_balance(bytes: usize, balance: Balance) -> usize {
    bytes.saturating_add_signed(balance)
}

impl Service {
    pub(super) fn rebalance_allowances(&mut self) {
        if self.recovery_deadline.is_none() {
            let mut shares = self.compute_shares();
            self.reclaim_excess(&shares);
            self.grant_deficits(&mut shares);
            shares.iter().for_each(|share| self.advance_admission(share));
        }
    }

    fn compute_shares(&self) -> Vec<Share> {
        let build_share = |(key, client): (&ClientKey, &Client)| Share {
            key: *key,
            domain_id: client.domain_id,
            held_bytes: client.get_held_bytes(),
            claim: build_claim(client),
            target_bytes: 0,
        };
        let mut shares: Vec<_> = self.clients.iter().map(build_share).collect();
        shares.sort_by_key(|share| share.domain_id.0);
        for domain_shares in shares.chunk_by_mut(|first, second| first.domain_id == second.domain_id) {
            if let Some(balance) = self.get_projected_quota_balance(domain_shares[0].domain_id) {
                assign_targets(domain_shares, balance);
                domain_shares
                    .iter_mut()
                    .for_each(|share| share.claim = share.claim.map(|bytes| bytes.min(share.target_bytes)));
            }
        }
        // Unknown clients and unpooled memory are estimates and claims. They take headroom, but make nobody spill.
        let unverified_bytes = self.unknown_clients.get_charged_bytes()
            + self.clients.values().map(|client| client.unpooled_charge_bytes).sum::<usize>();
        let headroom_bytes: usize =
            shares.iter().map(|share| share.held_bytes.saturating_sub(share.claim[1])).sum();
        let mut balance = self.get_projected_budget_balance();
        balance -= self.get_withheld_bytes(&shares, balance).cast_signed();
        assign_targets(
            &mut shares,
            balance.max((balance + unverified_bytes.cast_signed()).min(-headroom_bytes.cast_signed())),
        );
        shares
    }

    /// The part of the capacity that is not handed out.
    fn get_withheld_bytes(&self, shares: &[Share], balance: Balance) -> usize {
        let capacity = get_capacity(shares, balance);
        let get_surplus =
            |level: usize| capacity.checked_sub(shares.iter().map(|share| share.claim[level]).sum());
        if self.config.spill.is_none() {
            // No client is asked for a pledge, so half of the memory above the minimums stays free for segments.
            get_surplus(0).unwrap_or(0) / 2
        } else if get_surplus(LEVEL_COUNT - 1).is_none() {
            // A paused client returns no headroom, so some stays free for new VMs.
            (capacity / 64).max(MIN_WITHHELD_BYTES).min(get_surplus(2).unwrap_or(0) / 2)
        } else {
            0
        }
    }

    fn reclaim_excess(&mut self, shares: &[Share]) {
        let is_urgent = self.get_budget_balance() < 0
            || shares.iter().any(|share| share.held_bytes < share.target_bytes.min(share.claim[1]));
        for share in shares {
            let client = self.get_client_mut(share.key);
            let bytes = share.held_bytes.saturating_sub(share.target_bytes).min(client.allowance_bytes);
            let threshold = if is_urgent {
                1
            } else {
                MIN_TRANSFER_BYTES.max(share.target_bytes.saturating_sub(share.claim[2]) / 2)
            };
            if let Some(session) =
                client.session.as_mut().filter(|session| session.reclaim_time.is_none() && bytes >= threshold)
            {
                (session.reclaim_time, session.reclaim_bytes) = (Some(Instant::now()), bytes);
                let may_spill = share.target_bytes < client.report.needs.used_bytes;
                self.send(share.key, &ServiceMessage::Reclaim { bytes, may_spill });
            }
        }
    }

    /// Grants only what is free now, to the highest priority level first.
    fn grant_deficits(&mut self, shares: &mut [Share]) {
        let mut free_bytes = add_balance(0, self.get_budget_balance());
        let mut quota_bytes = HashMap::new();
        let mut grants = vec![0; shares.len()];
        for level in 0..LEVEL_COUNT {
            for (share, grant_bytes) in shares.iter_mut().zip(&mut grants) {
                let deficit = share.claim[level].min(share.target_bytes).saturating_sub(share.held_bytes);
                let is_headroom = level > 1 && share.target_bytes < share.claim[LEVEL_COUNT - 1];
                if deficit == 0
                    || is_headroom
                        && deficit
                            < MIN_TRANSFER_BYTES.max(share.held_bytes.saturating_sub(share.claim[1]) / 4)
                {
                    continue;
                }
                let get_quota_bytes = || {
                    self.get_quota_balance(share.domain_id)
                        .map_or(usize::MAX, |balance| add_balance(0, balance))
                };
                let quota_bytes = quota_bytes.entry(share.domain_id).or_insert_with(get_quota_bytes);
                let bytes = deficit.min(free_bytes).min(*quota_bytes);
                (free_bytes, *quota_bytes) = (free_bytes - bytes, *quota_bytes - bytes);
                (share.held_bytes, *grant_bytes) = (share.held_bytes + bytes, *grant_bytes + bytes);
            }
        }
        shares.iter().zip(grants).for_each(|(share, bytes)| self.grant_allowance(share.key, bytes));
    }

    /// Raises the allowance by `bytes`, which the caller has found free. The ledger hears of it first.
    pub(super) fn grant_allowance(&mut self, key: ClientKey, bytes: usize) {
        if bytes > 0 && self.clients[&key].session.is_some() {
            self.get_client_mut(key).allowance_bytes += bytes;
            match self.write_record(key) {
                Ok(()) => self.send(key, &ServiceMessage::Grant { bytes }),
                Err(_) => self.get_client_mut(key).allowance_bytes -= bytes,
            }
        }
    }

    pub(super) fn begin_admission(&mut self, key: ClientKey, needs: MemoryNeeds) {
        let client = self.get_client_mut(key);
        client.claim_limit_bytes = client.claim_limit_bytes.max(get_claim_limit(client.pid));
        let (previous_needs, domain_id) = (client.report.needs, client.domain_id);
        client.set_needs(needs);
        if let Err(refusal) = self.check_admission(key, domain_id, needs.minimum_bytes) {
            self.get_client_mut(key).set_needs(previous_needs);
            return self.refuse_admission(key, refusal);
        }
        let client = self.get_client_mut(key);
        if let Some(session) = &mut client.session {
            session.admission = Some(PendingAdmission {
                start_time: Instant::now(),
                minimum_bytes: client.report.needs.minimum_bytes,
            });
        }
        self.needs_rebalancing = true;
    }

    /// Whether other VMs may be made to spill for the client's minimum. With spill space a minimum is about 1% of
    /// a VM, so a process that asks for more than an equal share gets only memory that is not in use.
    fn may_displace_others(&self, key: ClientKey, minimum_bytes: usize) -> bool {
        let pid = self.clients[&key].pid;
        let siblings = self
            .clients
            .iter()
            .filter(|(other_key, client)| **other_key != key && pid != 0 && client.pid == pid);
        let process_bytes =
            minimum_bytes.saturating_add(siblings.map(|(_, client)| build_claim(client)[0]).sum());
        self.config.spill.is_none()
            || process_bytes <= self.config.budget_bytes / self.clients.len().min(MAX_SHARE_COUNT)
    }

    /// Refuses at once what could not fit even if every other client fell to its minimum and the workers
    /// closed every released segment.
    fn check_admission(
        &mut self,
        key: ClientKey,
        domain_id: DomainId,
        minimum_bytes: usize,
    ) -> Result<(), Refusal> {
        if self.domains[&domain_id].is_removed() {
            return Err(
                RefusalReason::DomainRemoved.with_detail("the client's domain was removed or recreated")
            );
        }
        let may_displace = self.may_displace_others(key, minimum_bytes);
        if self.recovery_deadline.is_some() && may_displace {
            return Ok(());
        }
        let get_room = |balance: Balance, is_counted: &dyn Fn(DomainId) -> bool| {
            let clients = self.clients.iter().filter(|(_, client)| is_counted(client.domain_id));
            let get_surplus = |(other_key, client): (&ClientKey, &Client)| {
                let (held_bytes, [minimum_bytes, used_bytes, ..]) =
                    (client.get_held_bytes(), build_claim(client));
                let kept_bytes =
                    if may_displace { minimum_bytes } else { used_bytes.min(held_bytes).max(minimum_bytes) };
                held_bytes.cast_signed() - if *other_key == key { 0 } else { kept_bytes.cast_signed() }
            };
            add_balance(0, balance + clients.map(get_surplus).sum::<Balance>())
        };
        if self
            .get_projected_quota_balance(domain_id)
            .is_some_and(|balance| get_room(balance, &|id| id == domain_id) < minimum_bytes)
        {
            return Err(self.build_memory_refusal(RefusalReason::Quota, "the VM", minimum_bytes));
        }
        let room_bytes = get_room(self.get_projected_budget_balance(), &|_| true);
        let round_bytes: usize =
            self.rounds.values().map(|round| round.reserved_bytes + round.output_bytes).sum();
        if room_bytes + round_bytes.saturating_sub(self.config.get_compaction_reserve_bytes()) < minimum_bytes
        {
            return Err(self.build_memory_refusal(RefusalReason::Budget, "the VM", minimum_bytes));
        }
        if room_bytes < minimum_bytes {
            self.rounds.values_mut().for_each(|round| round.is_cancelled = true);
        }
        Ok(())
    }

    fn advance_admission(&mut self, share: &Share) {
        let client = self.get_client_mut(share.key);
        let held_bytes = client.get_held_bytes();
        let Some(session) = &mut client.session else { return };
        let Some(PendingAdmission { start_time, minimum_bytes }) = session.admission else { return };
        let age = start_time.elapsed();
        let expected_bytes =
            if age < FULL_SHARE_TIMEOUT { share.target_bytes.min(share.claim[1]) } else { 0 };
        if held_bytes >= minimum_bytes.max(expected_bytes) {
            (session.admission, client.admitted_minimum_bytes) = (None, minimum_bytes);
            self.send(share.key, &ServiceMessage::Admitted);
        } else if age > ADMISSION_TIMEOUT {
            session.admission = None;
            let reason = self.get_free_bytes(share.domain_id).1;
            self.refuse_admission(share.key, self.build_memory_refusal(reason, "the VM", minimum_bytes));
        } else {
            self.needs_rebalancing = true;
        }
    }

    fn refuse_admission(&mut self, key: ClientKey, refusal: Refusal) {
        self.count_client_refusal(key, &refusal);
        self.send(key, &ServiceMessage::AdmissionRefused(refusal));
    }
}

fn get_capacity(shares: &[Share], balance: Balance) -> usize {
    add_balance(shares.iter().map(|share| share.held_bytes).sum(), balance)
}

/// Divides what the clients hold, plus `balance`, among them.
fn assign_targets(shares: &mut [Share], balance: Balance) {
    let capacity = get_capacity(shares, balance);
    let targets = divide_capacity(capacity, &shares.iter().map(|share| share.claim).collect::<Vec<_>>());
    shares.iter_mut().zip(targets).for_each(|(share, target_bytes)| share.target_bytes = target_bytes);
}
