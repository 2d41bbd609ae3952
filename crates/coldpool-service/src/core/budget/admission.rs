//! Admits regions, and memory outside the pool. The prediction for the operator runs the same check as a real request.

use std::time::Duration;

use coldpool_protocol::footprint::Footprint;
use coldpool_protocol::{EvictionMode, MemoryNeeds, Refusal, RefusalReason, ServiceMessage, UnpooledRequest};
use coldpool_segment::{DomainId, PAGE_SIZE};

use super::account::{Level, MIN_TRANSFER_BYTES};
use super::planner::AllowancePlanner;
use super::pool::{ClientSummary, Total};
use super::unpooled::UnpooledMemory;
use super::{Budget, CLIENT_BYTES, Domain, EXIT_HELPER_BYTES, Limits, Resource, SEGMENT_BYTES, Timer, Usage};
use crate::config::MAX_BYTES;
use crate::core::{ClientKey, Outbox, Time};

/// How long an admission waits for its minimum. Within half of it, it also waits for what it uses already.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// How often that timeout restarts because reclaims have made progress.
const MAX_ADMISSION_EXTENSIONS: usize = 5;
/// Segments may take this fraction of the capacity even if the minimums of very small VMs could fill all of it.
const UNRESERVED_SEGMENT_DIVISOR: usize = 10;
/// An equal share of the budget counts as no less than one of this many, so that a large VM can join many small ones.
const MAX_SHARE_COUNT: usize = 16;

/// Returns the largest multiple of the page size up to `max_bytes` that `is_valid`, or zero.
fn find_largest_size(max_bytes: usize, is_valid: impl Fn(usize) -> bool) -> usize {
    let bits = (PAGE_SIZE.ilog2()..=max_bytes.max(1).ilog2()).rev();
    bits.fold(0, |bytes, bit| if is_valid(bytes | 1 << bit) { bytes | 1 << bit } else { bytes })
}

/// `Admit` states a demand, which determines the size of the guest.
pub fn estimate_region_bytes(demand_bytes: usize, owns_segments: bool) -> usize {
    find_largest_size(demand_bytes, |bytes| {
        Footprint::new(bytes, owns_segments).get_demand_bytes() <= demand_bytes
    })
}

/// While an admission waits for memory, the owned segments that no report includes yet. Its reclaims add them faster
/// than clients report, and they would take the memory for good.
fn get_unreported_segment_bytes(planner: &AllowancePlanner<'_>) -> usize {
    if planner.get_deficit(Level::Minimum) == 0 && planner.get_verified_deficit() == 0 {
        return 0;
    }
    planner
        .pool
        .get_charge(Resource::OwnedSegments)
        .saturating_sub(planner.pool.get_total(Total::OwnedSegments))
}

struct Request {
    domain: DomainId,
    /// `None` for a VM that has yet to connect.
    client: Option<ClientKey>,
    minimum_bytes: usize,
    region_bytes: usize,
    demand_bytes: usize,
    /// The minimums of the other clients of the same process, and its unpooled memory that is admitted already.
    sibling_bytes: usize,
    /// The client's unpooled charge that ends with the admission, and the part of it that becomes allowance.
    released_bytes: usize,
    joining_bytes: usize,
    /// The part of `minimum_bytes` that is unpooled memory.
    unpooled_bytes: usize,
    /// The VM needs its admitted size in RAM only while another userfaultfd has it.
    is_temporary: bool,
    /// Takes [`Total::Stalled`] for reclaimable.
    ignores_stalls: bool,
}

#[derive(Clone, Copy)]
enum Shortage {
    Quota,
    Budget,
    Overcommit,
    QuotaOvercommit,
    Disk,
}

impl Budget {
    /// Refuses what could not fit even if every other client fell to its minimum.
    fn check_request(&self, request: &Request) -> Result<(), Shortage> {
        let (host, quota, absent) =
            (self.get_host_planner(), self.get_quota_planner(request.domain), ClientSummary::default());
        let own = request.client.and_then(|client| self.host.get_summary(client)).unwrap_or(&absent);
        let guest_bytes = request.client.map_or(0, |client| self.get_region_bytes(client));
        let is_growth = request.region_bytes > guest_bytes;
        // Every new VM needs room for an exit helper, so that one prediction holds with and without it.
        let helper_bytes = if is_growth && guest_bytes == 0 {
            EXIT_HELPER_BYTES - own.get_total(Total::ExitHelpers)
        } else {
            0
        };
        let connection_bytes = helper_bytes + if request.client.is_none() { CLIENT_BYTES } else { 0 };
        // Memory that is resident and charged already can only shrink in the pool. Unpooled VMs that together exceed a
        // limit must not keep each other out.
        let is_join = request.joining_bytes > 0
            && request.minimum_bytes <= own.claims[Level::Minimum as usize] + request.joining_bytes;
        // A client keeps its spill file when the service loses its directory, but nothing new may depend on that.
        let (kept_total, needed_bytes) = match self.limits.can_spill {
            false if is_growth => (Total::Coverage, request.demand_bytes),
            true if !self.may_displace(request) => (Total::Occupied, request.minimum_bytes),
            _ => (Total::Unreclaimable, request.minimum_bytes),
        };
        let get_others =
            |planner: &AllowancePlanner<'_>, total| planner.pool.get_total(total) - own.get_total(total);
        let get_ignored_bytes = |planner: &AllowancePlanner<'_>| {
            if is_join { planner.pool.get_total(Total::Unpooled) } else { request.released_bytes }
        };
        let get_capacity =
            |planner: &AllowancePlanner<'_>| planner.add_balance(get_ignored_bytes(planner)).get_capacity();
        let lacks_memory = |planner: &AllowancePlanner<'_>| {
            let stalled_bytes = match (request.ignores_stalls, kept_total) {
                (true, Total::Unreclaimable) => get_others(planner, Total::Stalled),
                _ => 0,
            };
            let kept_bytes = get_others(planner, kept_total).max(get_others(planner, Total::Unreclaimable))
                - stalled_bytes;
            !is_join && kept_bytes + needed_bytes + connection_bytes > get_capacity(planner)
        };
        // The estimate of an unknown client is at least twice its size.
        let is_overcommitted = |planner: &AllowancePlanner<'_>, max_guest_bytes| {
            let unpooled_bytes = planner.pool.get_total(Total::Unpooled) - get_ignored_bytes(planner);
            let guest_bytes = get_others(planner, Total::Guests) + unpooled_bytes + planner.unknown_bytes / 2;
            is_growth && guest_bytes + request.region_bytes > max_guest_bytes
        };
        // Clients keep up to an eighth more disk space than they need, and what is withheld is not theirs.
        let lacks_disk_space = |planner: AllowancePlanner<'_>| {
            let uncovered_bytes =
                (get_others(&planner, Total::Coverage) + request.demand_bytes + connection_bytes)
                    .checked_sub(get_capacity(&planner) + 1);
            let foreign_bytes =
                self.host.get_total(Total::SpillReserved) - planner.pool.get_total(Total::SpillReserved);
            uncovered_bytes.is_some_and(|bytes| {
                (bytes + get_capacity(&planner) / 64) / 8 * 9 + foreign_bytes
                    > self.spill_capacity_bytes.saturating_add(self.unreported_spill_bytes)
            })
        };
        if quota.as_ref().is_some_and(lacks_memory) {
            Err(Shortage::Quota)
        } else if lacks_memory(&host) {
            Err(Shortage::Budget)
        } else if is_overcommitted(&host, self.limits.max_guest_bytes) {
            Err(Shortage::Overcommit)
        } else if quota
            .is_some_and(|quota| is_overcommitted(&quota, self.get_max_guest_bytes(request.domain)))
        {
            Err(Shortage::QuotaOvercommit)
        } else if is_growth
            && self.limits.can_spill
            && self.iterate_planners(request.domain).any(lacks_disk_space)
        {
            Err(Shortage::Disk)
        } else {
            Ok(())
        }
    }

    /// With spill space a minimum is about 1% of a VM, so a process that asks for more than an equal share may make no
    /// other VM spill, unless that is temporary or the operator has asked for its restore.
    fn may_displace(&self, request: &Request) -> bool {
        let account = request.client.map(|client| &self.accounts[&client].1);
        if request.is_temporary
            || account.is_some_and(|account| request.minimum_bytes <= account.restore_limit_bytes)
        {
            return true;
        }
        let client_count = self.accounts.len() + usize::from(request.client.is_none());
        request.minimum_bytes + request.sibling_bytes
            <= self.limits.budget_bytes / client_count.min(MAX_SHARE_COUNT)
    }

    /// Follows each command of the operator to `client`, and the failure of a restore.
    pub fn set_restore_request(&mut self, client: ClientKey, is_requested: bool) {
        let bytes = if is_requested { self.get_max_minimum_bytes(client) } else { 0 };
        self.update_account(client, |account| account.restore_limit_bytes = bytes);
    }

    /// The largest minimum that the client's admitted size explains. Its demand grows with its spill slots, by under 1%.
    fn get_max_minimum_bytes(&self, client: ClientKey) -> usize {
        let coverage_bytes = self.host.get_summary(client).map_or(0, |own| own.get_total(Total::Coverage));
        coverage_bytes + coverage_bytes / 64
    }

    /// A quota is overcommitted by no more than the budget, so that one domain cannot take all of `max_overcommit`.
    fn get_max_guest_bytes(&self, domain: DomainId) -> usize {
        let Limits { budget_bytes, max_guest_bytes, .. } = self.limits;
        let quota_bytes = self.domains[&domain].quota_bytes.unwrap_or(budget_bytes);
        (max_guest_bytes as u128 * quota_bytes as u128 / budget_bytes as u128)
            .try_into()
            .unwrap_or(usize::MAX)
    }

    /// Confirms a minimum that the client has raised in a report, if other VMs may spill for it. Otherwise that
    /// memory competes like any other. `siblings` are the clients of the same process.
    pub fn confirm_minimum(&mut self, client: ClientKey, siblings: &[ClientKey]) {
        let account = &self.accounts[&client].1;
        if let Some((_, usage)) = account.get_usage()
            && usage.minimum_bytes > account.get_confirmed_minimum_bytes()
            && usage.minimum_bytes <= self.get_max_minimum_bytes(client)
            && !usage.is_spill_failed
            && !self.is_admission_pending(client)
            && let request = self.build_request(client, usage, siblings)
            && self.may_displace(&request)
            && self.check_request(&request).is_ok()
        {
            self.update_account(client, |account| account.admitted_minimum_bytes = usage.minimum_bytes);
        }
    }

    /// The request for `usage` without any new guest memory.
    fn build_request(&self, client: ClientKey, usage: Usage, siblings: &[ClientKey]) -> Request {
        let others =
            siblings.iter().filter(|key| **key != client).filter_map(|key| self.host.get_summary(*key));
        Request {
            domain: self.accounts[&client].0,
            client: Some(client),
            minimum_bytes: usage.minimum_bytes,
            region_bytes: self.get_region_bytes(client),
            demand_bytes: usage.demand_bytes,
            sibling_bytes: others.map(|summary| summary.claims[Level::Minimum as usize]).sum(),
            released_bytes: 0,
            joining_bytes: 0,
            unpooled_bytes: 0,
            is_temporary: false,
            ignores_stalls: false,
        }
    }

    /// The refusal names no figure that depends on other domains.
    fn build_refusal(&self, shortage: Shortage, purpose: &str, bytes: usize) -> Refusal {
        let (reason, limit) = match shortage {
            Shortage::Quota => (RefusalReason::Quota, "the domain's quota"),
            Shortage::Budget => (RefusalReason::Budget, "the host budget"),
            Shortage::Overcommit => (RefusalReason::Budget, "max_overcommit"),
            Shortage::QuotaOvercommit => (RefusalReason::Quota, "max_overcommit times the domain's quota"),
            Shortage::Disk => (RefusalReason::Budget, "the spill directory"),
        };
        let remedy = match self.limits.can_spill {
            true => "",
            false => "; with --spill-dir, the service admits more guest memory than the budget",
        };
        reason.with_detail(format_args!(
            "{limit} has no capacity for the {bytes} bytes that {purpose} needs{remedy}"
        ))
    }

    /// Names the limit that leaves `domain` the least.
    pub fn build_memory_refusal(&self, domain: DomainId, purpose: &str, bytes: usize) -> Refusal {
        let host_balance = self.get_host_planner().balance;
        let is_quota = self.get_quota_planner(domain).is_some_and(|quota| quota.balance < host_balance);
        self.build_refusal(if is_quota { Shortage::Quota } else { Shortage::Budget }, purpose, bytes)
    }

    /// Refuses a new client whose connection alone would exceed the budget.
    pub fn check_new_client(&self) -> Result<(), Refusal> {
        let host = self.get_host_planner();
        let needed_bytes = host.get_minimum_bytes() + CLIENT_BYTES;
        // A host that is over its budget for another reason must still hear of unpooled memory.
        let is_exactly_full = (1..=CLIENT_BYTES).contains(&needed_bytes.saturating_sub(host.get_capacity()));
        if is_exactly_full {
            Err(self.build_refusal(Shortage::Budget, "a client", CLIENT_BYTES))
        } else {
            Ok(())
        }
    }

    /// Refuses a client with `segment_count` segments that nothing bears out, if the service would then spend more than
    /// half of the quota of `domain` on its entries. Real VMs take a fraction of that.
    pub fn check_claimed_segments(&self, domain: DomainId, segment_count: usize) -> Result<(), Refusal> {
        let (Domain { quota_bytes, pool }, bytes) =
            (&self.domains[&domain], CLIENT_BYTES + segment_count * SEGMENT_BYTES);
        match quota_bytes.is_some_and(|quota_bytes| pool.get_service_bytes() + bytes > quota_bytes / 2) {
            true => Err(self.build_refusal(Shortage::Quota, "a client", bytes)),
            false => Ok(()),
        }
    }

    /// Refuses a publication once segments and minimums have nearly filled a limit. The client then spills instead.
    ///
    /// With `is_first_segment`, protected memory does not count, or a paused VM would stop all compression.
    pub fn check_segment_headroom(&self, client: ClientKey, is_first_segment: bool) -> Result<(), Refusal> {
        let (domain, account) = &self.accounts[&client];
        // An owner that releases a segment without closing it moves it out of its allowance.
        let may_have_leaked = account.session.as_ref().is_some_and(|session| session.owns_segments)
            && self.get_domain_charge(*domain, Resource::Segments)
                > self.get_domain_charge(*domain, Resource::Closing);
        let is_full = |planner: AllowancePlanner<'_>| match account.has_fixed_minimum() {
            false => {
                let exempt_bytes =
                    if is_first_segment { planner.pool.get_total(Total::Protected) } else { 0 };
                self.get_segment_headroom(*domain, &planner.add_balance(exempt_bytes))
                    <= get_unreported_segment_bytes(&planner)
            }
            // The client keeps its pages in RAM in any case, and compressed ones take less.
            true => may_have_leaked && planner.get_fundable_bytes(planner.pool.get_total(Total::Floor)) == 0,
        };
        let (reason, limit) = if self.get_quota_planner(*domain).is_some_and(is_full) {
            (RefusalReason::Quota, "the domain's quota")
        } else if is_full(self.get_host_planner()) {
            (RefusalReason::Budget, "the host budget")
        } else {
            return Ok(());
        };
        Err(reason.with_detail(format_args!("{limit} is full of memory that cannot be spilled")))
    }

    /// Whether more segments of `domain` would leave no room for the minimums of the VMs that `max_overcommit` still
    /// admits, if those have the mean size of the present ones.
    pub fn is_segment_room_reserved(&self, domain: DomainId) -> bool {
        let is_reserved = |planner: AllowancePlanner<'_>, max_guest_bytes: usize| {
            let guest_bytes = planner.pool.get_total(Total::Guests);
            let mean_bytes = (guest_bytes / planner.pool.get_client_count().max(1)).max(PAGE_SIZE);
            let vm_count = max_guest_bytes.saturating_sub(guest_bytes) / mean_bytes;
            let minimum_bytes = Footprint::new(mean_bytes, true).get_needs(MAX_BYTES).minimum_bytes;
            planner.pool.get_segment_bytes() > planner.get_capacity() / UNRESERVED_SEGMENT_DIVISOR
                && self.get_segment_headroom(domain, &planner) < vm_count.saturating_mul(minimum_bytes)
        };
        self.limits.can_spill
            && self.limits.max_guest_bytes < usize::MAX
            && (is_reserved(self.get_host_planner(), self.limits.max_guest_bytes)
                || self
                    .get_quota_planner(domain)
                    .is_some_and(|quota| is_reserved(quota, self.get_max_guest_bytes(domain))))
    }

    /// The largest VM that `domain` would admit now.
    pub fn get_admissible_bytes(&self, domain: DomainId, owns_segments: bool) -> usize {
        // A VM that is only observed asks for its full size.
        let may_spill = self.limits.can_spill && self.eviction_mode != EvictionMode::Observe;
        let spill_limit_bytes = if may_spill && self.spill_capacity_bytes > 0 { MAX_BYTES } else { 0 };
        find_largest_size(MAX_BYTES, |region_bytes| {
            let MemoryNeeds { minimum_bytes, demand_bytes, .. } =
                Footprint::new(region_bytes, owns_segments).get_needs(spill_limit_bytes);
            let request = Request {
                domain,
                client: None,
                minimum_bytes,
                region_bytes,
                demand_bytes,
                sibling_bytes: 0,
                released_bytes: 0,
                joining_bytes: 0,
                unpooled_bytes: 0,
                is_temporary: false,
                ignores_stalls: false,
            };
            self.check_request(&request).is_ok()
        })
    }

    /// Returns the request and the usage that it states, unless the client is disconnected or needs no admission.
    fn build_admission_request(
        &self,
        client: ClientKey,
        needs: MemoryNeeds,
        siblings: &[ClientKey],
    ) -> Option<(Request, Usage)> {
        let account = &self.accounts[&client].1;
        let session = account.session.as_ref()?;
        let usage = session.usage.unwrap_or_default().with_needs(needs).bound(account.claim_limit_bytes);
        if let Some(request) = account.unpooled.request {
            // The other modes refuse no VM, and promise that no page leaves RAM for unpooled memory.
            return (self.eviction_mode == EvictionMode::On)
                .then(|| (self.build_unpooled_request(client, usage, request, siblings), usage));
        }
        let request = Request {
            region_bytes: estimate_region_bytes(usage.demand_bytes, session.owns_segments),
            released_bytes: account.unpooled.get_unreported_bytes(),
            joining_bytes: (account.unpooled.funded_bytes.saturating_sub(account.unpooled.reported_bytes))
                .min(usage.used_bytes.saturating_sub(account.get_held_bytes())),
            ..self.build_request(client, usage, siblings)
        };
        Some((request, usage))
    }

    /// Counts the unpooled memory that is not admitted yet like a region that cannot spill.
    fn build_unpooled_request(
        &self,
        client: ClientKey,
        usage: Usage,
        request: UnpooledRequest,
        siblings: &[ClientKey],
    ) -> Request {
        let account = &self.accounts[&client].1;
        let unpooled = account.unpooled;
        let total_bytes = request.bytes.min(unpooled.reported_bytes).min(account.claim_limit_bytes);
        let new_bytes = total_bytes.saturating_sub(unpooled.admitted_bytes);
        let is_admitted_size =
            usage.region_bytes + total_bytes <= account.peak_region_bytes + unpooled.never_pooled_bytes;
        let is_growth = new_bytes > 0 && !is_admitted_size;
        let pooled_request = self.build_request(client, usage, siblings);
        let process_clients = siblings.iter().filter(|key| **key != client).chain([&client]);
        let admitted_bytes: usize =
            process_clients.map(|key| self.accounts[key].1.unpooled.admitted_bytes).sum();
        Request {
            sibling_bytes: pooled_request.sibling_bytes + admitted_bytes,
            minimum_bytes: usage.minimum_bytes + new_bytes,
            demand_bytes: usage.demand_bytes + new_bytes,
            region_bytes: account.get_guest_bytes() + if is_growth { new_bytes } else { 0 },
            released_bytes: (unpooled.get_charged_bytes() - unpooled.admitted_bytes).min(new_bytes),
            unpooled_bytes: new_bytes,
            is_temporary: request.is_temporary
                && is_admitted_size
                && usage.minimum_bytes <= self.get_max_minimum_bytes(client),
            ..pooled_request
        }
    }

    /// Whether [`Self::request_admission`] would refuse `needs` at once.
    pub fn refuses_admission(&self, client: ClientKey, needs: MemoryNeeds, siblings: &[ClientKey]) -> bool {
        self.build_admission_request(client, needs, siblings)
            .is_some_and(|(request, _)| self.check_request(&request).is_err())
    }

    /// Whether it would do so only because other clients, or their disks, have stopped making progress with reclaims.
    pub fn refuses_admission_for_stall(
        &self,
        client: ClientKey,
        needs: MemoryNeeds,
        siblings: &[ClientKey],
    ) -> bool {
        self.build_admission_request(client, needs, siblings).is_some_and(|(request, _)| {
            self.check_request(&request).is_err()
                && self.check_request(&Request { ignores_stalls: true, ..request }).is_ok()
        })
    }

    /// Whether some charge may be that of a client which has exited unnoticed.
    pub fn has_disconnected_clients(&self) -> bool {
        self.host.get_total(Total::DisconnectedCount) > 0 || self.get_unknown_client_bytes() > 0
    }

    /// `siblings` are the clients of the same process.
    pub fn request_admission(
        &mut self,
        client: ClientKey,
        needs: MemoryNeeds,
        siblings: &[ClientKey],
        now: Time,
        outbox: &mut Outbox,
    ) {
        let is_unpooled = self.accounts[&client].1.unpooled.request.is_some();
        let Some((request, usage)) = self.build_admission_request(client, needs, siblings) else {
            if is_unpooled {
                outbox.send(client, ServiceMessage::Admitted);
            }
            return;
        };
        if let Err(shortage) = self.check_request(&request) {
            if !is_unpooled {
                self.record_refused_size(client, &request);
            }
            let bytes = if matches!(shortage, Shortage::Quota | Shortage::Budget) {
                request.minimum_bytes
            } else {
                request.region_bytes
            };
            return outbox.send(
                client,
                ServiceMessage::AdmissionRefused(self.build_refusal(shortage, "the VM", bytes)),
            );
        }
        self.deadlines.set((Timer::Admission, client), now + ADMISSION_TIMEOUT);
        self.update_session(client, |session| {
            (session.usage, session.requested_minimum_bytes) = (Some(usage), Some(usage.minimum_bytes));
            session.admission_extension_count = 0;
        });
        let is_growth = request.region_bytes > self.get_region_bytes(client);
        self.update_unpooled_memory(client, outbox, |unpooled| {
            unpooled.begin_admission(request.unpooled_bytes, is_growth)
        });
        if is_unpooled {
            return;
        }
        self.deadlines.set((Timer::FullShare, client), now + ADMISSION_TIMEOUT / 2);
        self.update_account(client, |account| {
            (account.admitted_region_bytes, account.refused_region_bytes) = (Some(request.region_bytes), 0);
        });
        self.update_unpooled_memory(client, outbox, UnpooledMemory::release_unreported_bytes);
        self.grant(client, request.joining_bytes, outbox);
        outbox.changed_records.insert(client);
    }

    /// Makes the size of `request` count toward `max_overcommit` if the client reports it as pooled. The claim cannot be
    /// verified, so it is limited to what the domain could have been admitted on an empty host.
    fn record_refused_size(&mut self, client: ClientKey, request: &Request) {
        let Domain { quota_bytes, pool } = &self.domains[&request.domain];
        let own_bytes = pool.get_summary(client).map_or(0, |own| own.get_total(Total::Guests));
        let others_bytes = quota_bytes.map_or(0, |_| pool.get_total(Total::Guests) - own_bytes);
        let max_bytes = self.get_max_guest_bytes(request.domain).saturating_sub(others_bytes);
        self.update_account(client, |account| {
            account.refused_region_bytes = request.region_bytes.min(max_bytes)
        });
    }

    /// Lets the pending admission of a client that has no fixed timeout wait for as long as reclaims make progress.
    pub fn allow_admission_extensions(&mut self, client: ClientKey) {
        self.set_admission_extensions(client, MAX_ADMISSION_EXTENSIONS);
    }

    fn set_admission_extensions(&mut self, client: ClientKey, count: usize) {
        let bytes = self.get_admission_shortfall(client);
        self.update_session(client, |session| {
            (session.admission_extension_count, session.admission_shortfall_bytes) = (count, bytes);
        });
    }

    /// What reclaims must return before all minimums under the client's limits are granted.
    fn get_admission_shortfall(&self, client: ClientKey) -> usize {
        let get_shortfall = |planner: AllowancePlanner<'_>| {
            planner.get_deficit(Level::Minimum).saturating_add_signed(-planner.balance)
        };
        self.iterate_planners(self.accounts[&client].0).map(get_shortfall).max().unwrap_or(0)
    }

    /// Ends the admission in progress, unless its timeout restarts.
    pub(super) fn expire_admission(&mut self, client: ClientKey, now: Time, outbox: &mut Outbox) {
        if let Some(session) = &self.accounts[&client].1.session
            && let Some(count) = session.admission_extension_count.checked_sub(1)
            && !self.is_admissible(client)
            && self.get_admission_shortfall(client) + MIN_TRANSFER_BYTES <= session.admission_shortfall_bytes
        {
            self.set_admission_extensions(client, count);
            self.deadlines.set((Timer::Admission, client), now + ADMISSION_TIMEOUT);
        } else {
            self.finish_admission(client, outbox);
        }
    }

    pub fn is_admission_pending(&self, client: ClientKey) -> bool {
        self.accounts[&client]
            .1
            .session
            .as_ref()
            .is_some_and(|session| session.requested_minimum_bytes.is_some())
    }

    fn is_admissible(&self, client: ClientKey) -> bool {
        self.admissible_clients.contains(&client) && !self.is_unpooled_admission_unfunded(client)
    }

    /// Admits the waiting clients that hold what they use, and all that hold their minimum if no more is coming.
    pub(super) fn advance_admissions(&mut self, outbox: &mut Outbox) {
        let host = self.get_host_planner();
        let is_more_coming =
            self.host.get_total(Total::Reclaiming) > 0 || host.get_projected_balance() > host.balance;
        let is_ready = |client: &&ClientKey| {
            let summary = self.domains[&self.accounts[*client].0].pool.get_summary(**client);
            let holds_used_bytes = summary.is_some_and(|summary| summary.deficits[Level::Used as usize] == 0);
            let is_unpooled = self.accounts[*client].1.unpooled.request.is_some();
            (!is_more_coming || holds_used_bytes || is_unpooled) && self.is_admissible(**client)
        };
        for client in self.admissible_clients.iter().filter(is_ready).copied().collect::<Vec<_>>() {
            self.finish_admission(client, outbox);
        }
    }

    /// Answers the admission in progress by whether the client holds its minimum.
    pub(super) fn finish_admission(&mut self, client: ClientKey, outbox: &mut Outbox) {
        let is_admitted = self.is_admissible(client);
        let Some(bytes) =
            self.update_session(client, |session| session.requested_minimum_bytes.take()).flatten()
        else {
            return;
        };
        [Timer::FullShare, Timer::Admission]
            .into_iter()
            .for_each(|timer| self.deadlines.remove((timer, client)));
        let unpooled_bytes = self.accounts[&client].1.unpooled.pending_bytes;
        self.update_unpooled_memory(client, outbox, |unpooled| unpooled.finish_admission(is_admitted));
        if is_admitted {
            self.update_account(client, |account| account.admitted_minimum_bytes = bytes);
            outbox.send(client, ServiceMessage::Admitted);
        } else {
            let refusal =
                self.build_memory_refusal(self.accounts[&client].0, "the VM", bytes + unpooled_bytes);
            outbox.send(client, ServiceMessage::AdmissionRefused(refusal));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn unreported_segments_do_not_take_the_memory_of_a_waiting_admission() {
        let (mut budget, mut outbox, domain) = (Budget::default(), Outbox::default(), DomainId(1));
        budget.set_limits(Limits {
            budget_bytes: 320 * MIB,
            can_spill: true,
            max_guest_bytes: usize::MAX,
            ..Limits::default()
        });
        budget.set_eviction_mode(EvictionMode::On);
        budget.set_spill_space(Some(1 << 40));
        budget.set_quota(domain, None, std::iter::empty());
        let needs = Footprint::new(192 * MIB, true).get_needs(MAX_BYTES);
        let [publisher, receiver] = [ClientKey(1), ClientKey(2)].map(|client| {
            budget.open_account(client, domain, 150 * MIB, 0);
            budget.raise_claim_limit(client, MAX_BYTES);
            budget.begin_session(client, 150 * MIB, true);
            let usage = Usage { region_bytes: 192 * MIB, ..Usage::default() }.with_needs(needs);
            budget.apply_report(client, usage, 0, false, Time::ZERO, &mut outbox).unwrap();
            client
        });
        budget.set_unpooled_request(receiver, Some(UnpooledRequest { bytes: 0, is_temporary: true }));
        budget.request_admission(
            receiver,
            MemoryNeeds { minimum_bytes: 192 * MIB, ..needs },
            &[],
            Time::ZERO,
            &mut outbox,
        );
        assert!(budget.is_admission_pending(receiver));
        let mut segments = budget.charge(domain, Resource::OwnedSegments, 80 * MIB);
        assert_eq!(budget.check_segment_headroom(publisher, false), Ok(()));
        budget.resize(&mut segments, 120 * MIB);
        assert!(budget.check_segment_headroom(publisher, false).is_err());
    }
}
