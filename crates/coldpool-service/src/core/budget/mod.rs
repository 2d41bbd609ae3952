//! Owns every count of bytes and descriptors, as running totals, and moves allowances between clients.
//!
//! ```text
//! allowances + unpooled memory + segments + bases + reservations + service memory + working reserve <= budget
//! ```
//!
//! Other modules hold a [`Charge`] for what they use. Only this module changes an allowance.

mod account;
mod admission;
mod blocked_clients;
mod descriptors;
mod fairness;
mod planner;
mod pool;
mod reservations;
mod restored_clients;
mod unpooled;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldpool_protocol::{EvictionMode, Refusal, ServiceMessage};
use coldpool_segment::{DomainId, FastCodec};

pub use self::account::Usage;
use self::account::{Account, Level, MIN_TRANSFER_BYTES, Reclaim, ReclaimKind, Session};
use self::planner::AllowancePlanner;
use self::pool::{ClientSummary, Pool, Total};
use self::reservations::RetainedExcess;
pub use self::reservations::{Growth, OutputReservation};
use self::restored_clients::DeficitWait;
use self::unpooled::UnpooledMemory;
use super::deadlines::Deadlines;
use super::{ClientKey, Outbox, Time, check_protocol};
use crate::config::MAX_BYTES;

/// The service's data, stack and kernel objects before it has any client.
const BASE_BYTES: usize = 4 << 20;
/// A domain's socket, files, queues and entries. With 4,096 domains, each took 13.4 KiB.
const DOMAIN_BYTES: usize = 16 << 10;
/// A client's socket, ledger record and entries in the service.
const CLIENT_BYTES: usize = 24 << 10;
/// The private memory, page tables and kernel objects of an exit helper, which take up to 0.7 MiB.
const EXIT_HELPER_BYTES: usize = 768 << 10;
/// A segment's inode, its mapping and its entry in the service.
const SEGMENT_BYTES: usize = 4 << 10;
/// A new base may take this fraction of the memory that the clients hold above their minimums.
const BASE_DISPLACEMENT_DIVISOR: usize = 8;
/// New bases of up to this fraction of the budget may take half of that memory. Segments can fill all but a sixteenth of
/// their size, and such a host must still be able to replace a base.
const SMALL_BASE_DIVISOR: usize = 64;
/// A client that takes longer to make progress with a reclaim, or has just declined one, is planned around.
const RECLAIM_TIMEOUT: Duration = Duration::from_millis(500);
/// How soon a client that had no idle records is asked for them again.
const IDLE_RECORD_INTERVAL: Duration = Duration::from_secs(8);
/// A reclaim that has been overdue for this long is taken for that of a paused client.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Resource {
    /// Bytes of the segments that no allowance covers.
    Segments,
    /// Bytes of those that one does cover.
    OwnedSegments,
    /// Bytes set aside for segments under construction.
    Reserved,
    /// The part of `Segments` that the service is closing for the last time.
    Closing,
    /// Bytes of compaction, and of the service's copies of owned segments. The working reserve covers them.
    Working,
    /// Bytes that are charged as a segment or an allowance, but that the working reserve covers until a round ends.
    Borrowed,
    /// Bytes by which the rounds in progress may enlarge segments.
    Growth,
    /// Estimated bytes of the clients that have no ledger record, and have not reconnected.
    UnknownClients,
    /// Bytes of the indexes.
    Index,
    SegmentCount,
    Descriptors,
    Connections,
    DescriptorsInFlight,
}

impl Resource {
    const COUNT: usize = Self::DescriptorsInFlight as usize + 1;
}

/// An amount of a resource that counts until it is passed to [`Budget::release`].
#[must_use]
#[derive(Debug)]
pub struct Charge {
    domain: DomainId,
    resource: Resource,
    amount: usize,
}

impl Charge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Limits {
    pub budget_bytes: usize,
    /// The part of the working reserve that the worker threads take, and the rest of it.
    pub worker_bytes: usize,
    pub reserve_bytes: usize,
    pub can_spill: bool,
    pub max_guest_bytes: usize,
    pub descriptor_count: usize,
    pub domain_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Domain {
    quota_bytes: Option<usize>,
    pool: Pool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Timer {
    Reclaim,
    FullShare,
    Admission,
    Join,
    Turn,
    StallDecay,
    IdleRecords,
    Progress,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    limits: Limits,
    /// Disk space that all spill files together may take.
    spill_capacity_bytes: usize,
    /// Reservations that were in progress at its measurement, and so may have counted as neither free nor reserved.
    unreported_spill_bytes: usize,
    base_bytes: usize,
    /// See [`Self::set_working_claim`].
    working_claim_bytes: usize,
    /// See [`Self::extend_reserve`].
    reserve_extension_bytes: usize,
    eviction_mode: EvictionMode,
    host: Pool,
    domains: BTreeMap<DomainId, Domain>,
    /// The domains with a quota in which something has changed since the last rebalancing.
    changed_quotas: BTreeSet<DomainId>,
    accounts: BTreeMap<ClientKey, (DomainId, Account)>,
    /// The clients that wait for admission and hold their minimum.
    admissible_clients: BTreeSet<ClientKey>,
    blocked_clients: BTreeSet<ClientKey>,
    /// The blocked client that has the turn, or had it last.
    turn_client: Option<ClientKey>,
    retained_excesses: BTreeMap<DomainId, RetainedExcess>,
    deadlines: Deadlines<(Timer, ClientKey)>,
    /// By the domain of the quota, or `None` for the budget.
    deficit_waits: BTreeMap<Option<DomainId>, DeficitWait>,
    deficit_deadlines: Deadlines<Option<DomainId>>,
}

impl Budget {
    pub fn set_limits(&mut self, limits: Limits) {
        self.limits = limits;
    }

    /// Declares `domain`, or changes its quota. `clients` are its members.
    pub fn set_quota(
        &mut self,
        domain: DomainId,
        quota_bytes: Option<usize>,
        clients: impl Iterator<Item = ClientKey>,
    ) {
        if std::mem::replace(&mut self.domains.entry(domain).or_default().quota_bytes, quota_bytes)
            != quota_bytes
        {
            clients.for_each(|client| _ = self.update_account(client, |_| ()));
        }
        self.changed_quotas.extend(quota_bytes.map(|_| domain));
    }

    /// `unreserved_bytes` is the disk space above the floor; `None` if no spill file can be created.
    pub fn set_spill_space(&mut self, unreserved_bytes: Option<isize>) {
        let reserved_bytes = self.host.get_total(Total::SpillReserved);
        self.spill_capacity_bytes =
            unreserved_bytes.map_or(0, |bytes| reserved_bytes.saturating_add_signed(bytes));
        let pending_bytes = self.host.get_total(Total::Reclaiming) + self.host.get_total(Total::Reserving);
        self.unreported_spill_bytes = unreserved_bytes.map_or(0, |_| pending_bytes);
    }

    pub fn set_eviction_mode(&mut self, mode: EvictionMode) {
        self.eviction_mode = mode;
    }

    pub fn set_base_bytes(&mut self, bytes: usize) {
        self.base_bytes = bytes;
    }

    pub fn charge(&mut self, domain: DomainId, resource: Resource, amount: usize) -> Charge {
        let mut charge = Charge { domain, resource, amount: 0 };
        self.resize(&mut charge, amount);
        charge
    }

    pub fn resize(&mut self, charge: &mut Charge, amount: usize) {
        let domain = self.domains.get_mut(&charge.domain).expect("a domain is declared before it is charged");
        for total in
            [&mut self.host, &mut domain.pool].map(|pool| &mut pool.charges[charge.resource as usize])
        {
            *total = *total - charge.amount + amount;
        }
        self.changed_quotas.extend(domain.quota_bytes.map(|_| charge.domain));
        charge.amount = amount;
    }

    pub fn release(&mut self, charges: impl IntoIterator<Item = Charge>) {
        charges.into_iter().for_each(|mut charge| self.resize(&mut charge, 0));
    }

    /// Starts to charge `client`. Both figures are those of its ledger record, or zero.
    pub fn open_account(
        &mut self,
        client: ClientKey,
        domain: DomainId,
        allowance_bytes: usize,
        unpooled_bytes: usize,
    ) {
        let admitted_region_bytes = (allowance_bytes == 0).then_some(0);
        let account = Account { allowance_bytes, admitted_region_bytes, ..Account::default() };
        self.accounts.insert(client, (domain, account));
        self.recover_unpooled_memory(client, unpooled_bytes);
    }

    /// Counts the guest size of a ledger record until the client reports.
    pub fn recover_region_bytes(&mut self, client: ClientKey, bytes: usize) {
        self.update_account(client, |account| {
            account.last_region_bytes = bytes.min(MAX_BYTES);
            account.peak_region_bytes = account.last_region_bytes;
        });
    }

    /// Counts the disk reservation of a ledger record until the client reports.
    pub fn recover_spill_reserved_bytes(&mut self, client: ClientKey, bytes: usize) {
        self.update_account(client, |account| account.last_spill_reserved_bytes = bytes.min(MAX_BYTES));
    }

    pub fn get_client_spill_reserved_bytes(&self, client: ClientKey) -> usize {
        self.accounts[&client].1.get_spill_reserved_bytes()
    }

    /// Includes admitted memory that is outside the pool for now.
    pub fn get_region_bytes(&self, client: ClientKey) -> usize {
        self.accounts[&client].1.get_guest_bytes()
    }

    pub fn set_exit_helper(&mut self, client: ClientKey, has_exit_helper: bool) {
        self.update_account(client, |account| account.has_exit_helper = has_exit_helper);
    }

    pub fn has_exit_helper(&self, client: ClientKey) -> bool {
        self.accounts[&client].1.has_exit_helper
    }

    pub fn close_account(&mut self, client: ClientKey) {
        self.end_session(client);
        self.deadlines.remove((Timer::StallDecay, client));
        let Some((id, _)) = self.accounts.remove(&client) else { return };
        self.host.set_summary(client, None);
        self.set_domain_summary(id, client, None);
    }

    /// The client's own `allowance_bytes` replaces the service's, which may include grants that never arrived.
    pub fn begin_session(&mut self, client: ClientKey, allowance_bytes: usize, owns_segments: bool) {
        self.update_account(client, |account| {
            account.admitted_region_bytes.take_if(|_| allowance_bytes > account.allowance_bytes);
            account.allowance_bytes =
                allowance_bytes.min(account.claim_limit_bytes.max(account.allowance_bytes));
            account.session = Some(Session { owns_segments, ..Session::default() });
        });
    }

    pub fn end_session(&mut self, client: ClientKey) {
        self.update_account(client, |account| {
            account.last_region_bytes = account.get_guest_bytes();
            account.last_spill_reserved_bytes = account.get_spill_reserved_bytes();
        });
        // A restore that waits for memory fails without a connection, and its result is never reported.
        self.update_account(client, |account| (account.session, account.restore_limit_bytes) = (None, 0));
        for timer in [Timer::Reclaim, Timer::Progress, Timer::FullShare, Timer::Admission] {
            self.deadlines.remove((timer, client));
        }
    }

    pub fn raise_claim_limit(&mut self, client: ClientKey, bytes: usize) {
        self.update_account(client, |account| {
            account.claim_limit_bytes = account.claim_limit_bytes.max(bytes)
        });
    }

    pub fn apply_report(
        &mut self,
        client: ClientKey,
        usage: Usage,
        returned_bytes: usize,
        answers_reclaim: bool,
        now: Time,
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        check_protocol(
            returned_bytes <= self.get_allowance_bytes(client),
            "returned_bytes exceeds the allowance",
        )?;
        let get_recorded_bytes =
            |budget: &Self| (budget.get_region_bytes(client), budget.get_client_spill_reserved_bytes(client));
        let recorded_bytes = get_recorded_bytes(self);
        self.record_stall(client, usage.stall_microseconds, now);
        let mut lacks_idle_records = false;
        let needs_timer = self.update_account(client, |account| {
            let usage = usage.bound(account.claim_limit_bytes);
            account.allowance_bytes -= returned_bytes;
            let admitted_bytes = *account.admitted_region_bytes.get_or_insert(usage.region_bytes);
            account.peak_region_bytes = account.peak_region_bytes.max(admitted_bytes.min(usage.region_bytes));
            account.admitted_minimum_bytes = account.admitted_minimum_bytes.min(usage.minimum_bytes);
            let session = account.session.as_mut()?;
            let previous = session.usage.replace(usage).unwrap_or_default();
            if usage.resident_bytes != previous.resident_bytes {
                session.is_shrinking = usage.resident_bytes < previous.resident_bytes;
            }
            let is_displaced = session.reclaim.is_some_and(|reclaim| reclaim.kind == ReclaimKind::Restored);
            let displaced_bytes = account.displaced_bytes + if is_displaced { returned_bytes } else { 0 };
            account.displaced_bytes =
                if usage.is_restored { displaced_bytes.min(usage.spilled_bytes) } else { 0 };
            let reclaim = session.reclaim.as_mut()?;
            let returned_bytes = match reclaim.kind {
                ReclaimKind::SharedRecords => {
                    previous.shared_segment_bytes.saturating_sub(usage.shared_segment_bytes)
                }
                _ => returned_bytes,
            };
            reclaim.returned_bytes += returned_bytes;
            if !answers_reclaim {
                let has_progress = returned_bytes >= MIN_TRANSFER_BYTES;
                reclaim.is_overdue &= !has_progress;
                reclaim.is_stalled &= !has_progress;
                return has_progress.then_some(true);
            }
            let declined_kind = (reclaim.returned_bytes < reclaim.bytes.div_ceil(2)).then_some(reclaim.kind);
            session.declined_kind = declined_kind.filter(|kind| *kind != ReclaimKind::IdleRecords);
            lacks_idle_records = declined_kind != session.declined_kind;
            session.lacks_idle_records |= lacks_idle_records;
            session.reclaim = None;
            Some(session.declined_kind.is_some())
        });
        if returned_bytes >= MIN_TRANSFER_BYTES {
            self.record_progress(client);
        }
        if lacks_idle_records {
            self.deadlines.set((Timer::IdleRecords, client), now + IDLE_RECORD_INTERVAL);
        }
        let has_changed = returned_bytes > 0 || recorded_bytes != get_recorded_bytes(self);
        outbox.changed_records.extend(has_changed.then_some(client));
        match needs_timer.flatten() {
            Some(true) => self.deadlines.set((Timer::Reclaim, client), now + RECLAIM_TIMEOUT),
            Some(false) => self.deadlines.remove((Timer::Reclaim, client)),
            None => {}
        }
        Ok(())
    }

    /// Takes `bytes` of the client's allowance for a segment. The caller charges at least that as `Reserved`.
    pub fn begin_segment_reservation(&mut self, client: ClientKey, bytes: usize) -> Result<(), Refusal> {
        if bytes == 0 {
            return Ok(());
        }
        check_protocol(
            bytes <= self.get_allowance_bytes(client),
            "segment_reservation_bytes exceeds the allowance",
        )?;
        self.update_account(client, |account| {
            account.allowance_bytes -= bytes;
            account.segment_reservation_bytes += bytes;
        });
        Ok(())
    }

    /// Ends a reservation of `bytes`, and gives back the `refund_bytes` that the segment did not need.
    pub fn end_segment_reservation(
        &mut self,
        client: ClientKey,
        bytes: usize,
        refund_bytes: usize,
        outbox: &mut Outbox,
    ) {
        if bytes > 0 {
            self.update_account(client, |account| account.segment_reservation_bytes -= bytes);
            self.grant(client, refund_bytes.min(bytes), outbox);
        }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.deadlines.get_earliest().into_iter().chain(self.deficit_deadlines.get_earliest()).min()
    }

    /// Handles timeouts, and makes up to `max_step_count` grants and reclaims. Returns whether more may be due.
    pub fn rebalance(&mut self, now: Time, max_step_count: usize, outbox: &mut Outbox) -> bool {
        self.update_retained_excesses();
        self.expire_deficit_waits(now);
        while let Some((timer, client)) = self.deadlines.pop_expired(now) {
            match timer {
                Timer::Reclaim => {
                    self.expire_reclaim(client, now);
                    self.start_progress_timeout(client, now);
                    self.cancel_overdue_compression(client, outbox);
                }
                Timer::FullShare if !self.admissible_clients.contains(&client) => {}
                Timer::FullShare => self.finish_admission(client, outbox),
                Timer::Admission => self.expire_admission(client, now, outbox),
                Timer::Turn => drop(self.update_session(client, |session| session.has_turn = false)),
                Timer::Progress => {
                    _ = self.update_session(client, |session| session.has_progress_timed_out = true)
                }
                Timer::IdleRecords => {
                    _ = self.update_session(client, |session| session.lacks_idle_records = false)
                }
                Timer::StallDecay => self.decay_stall(client, now),
                Timer::Join => {
                    self.update_unpooled_memory(client, outbox, UnpooledMemory::release_unreported_bytes)
                }
            }
        }
        self.assign_turn(now);
        self.update_share(None);
        let is_unfinished = (0..max_step_count).all(|_| self.run_step(now, outbox));
        if !is_unfinished {
            self.advance_admissions(outbox);
        }
        is_unfinished
    }

    fn expire_reclaim(&mut self, client: ClientKey, now: Time) {
        let is_stalled = self.update_session(client, |session| {
            session.declined_kind = None;
            let reclaim = session.reclaim.as_mut()?;
            reclaim.is_stalled = std::mem::replace(&mut reclaim.is_overdue, true);
            Some(reclaim.is_stalled)
        });
        if is_stalled.flatten() == Some(false) {
            self.deadlines.set((Timer::Reclaim, client), now + STALL_TIMEOUT);
        }
    }

    /// Returns false if there is nothing to do.
    fn run_step(&mut self, now: Time, outbox: &mut Outbox) -> bool {
        if let Some(domain) = self.changed_quotas.pop_first() {
            self.update_share(Some(domain));
            let Some(quota) = self.get_quota_planner(domain) else { return true };
            let (grant, reclaim) = (quota.plan_grant(), self.plan_reclaim(Some(domain), now));
            grant.into_iter().for_each(|(client, _)| _ = self.refresh_summary(client));
            reclaim
                .into_iter()
                .for_each(|(client, kind, bytes)| self.reclaim(client, kind, bytes, now, outbox));
        } else if self.host.find_receiver().is_some_and(|(_, client, _)| self.refresh_summary(client)) {
            // Its quota has changed since it was queued.
        } else if let Some((client, bytes)) = self.get_host_planner().plan_grant() {
            self.extend_turn(client, now);
            self.grant(client, bytes, outbox);
        } else if let Some((client, kind, bytes)) = self.plan_reclaim(None, now) {
            self.reclaim(client, kind, bytes, now, outbox);
        } else {
            return false;
        }
        true
    }

    fn grant(&mut self, client: ClientKey, bytes: usize, outbox: &mut Outbox) {
        if bytes > 0 && self.accounts.get(&client).is_some_and(|(_, account)| account.session.is_some()) {
            self.update_account(client, |account| account.allowance_bytes += bytes);
            outbox.changed_records.insert(client);
            outbox.send(client, ServiceMessage::Grant { bytes });
        }
    }

    fn reclaim(
        &mut self,
        client: ClientKey,
        kind: ReclaimKind,
        bytes: usize,
        now: Time,
        outbox: &mut Outbox,
    ) {
        let bytes = if kind == ReclaimKind::SharedRecords {
            bytes
        } else {
            bytes.min(self.get_allowance_bytes(client))
        };
        self.update_session(client, |session| {
            session.reclaim =
                Some(Reclaim { kind, bytes, returned_bytes: 0, is_overdue: false, is_stalled: false });
            session.declined_kind = None;
        });
        self.deadlines.set((Timer::Reclaim, client), now + RECLAIM_TIMEOUT);
        let message = match kind {
            ReclaimKind::Unused => ServiceMessage::Reclaim { bytes, may_spill: false },
            ReclaimKind::Uncovered => ServiceMessage::ReclaimUncovered { bytes },
            ReclaimKind::Compression => ServiceMessage::ReclaimByCompression { bytes },
            ReclaimKind::IdleRecords => ServiceMessage::ReclaimIdleRecords { bytes },
            ReclaimKind::Spilling => ServiceMessage::Reclaim { bytes, may_spill: true },
            ReclaimKind::SharedRecords => ServiceMessage::ReclaimSharedRecords { bytes },
            ReclaimKind::Restored => ServiceMessage::ReclaimRestored { bytes },
        };
        outbox.send(client, message);
    }

    /// Every change of an account passes through here, which keeps the totals and queues true.
    fn update_account<T>(&mut self, client: ClientKey, update: impl FnOnce(&mut Account) -> T) -> Option<T> {
        let (domain, account) = self.accounts.get_mut(&client)?;
        let (domain, result) = (*domain, update(account));
        match account.session.as_ref().and_then(|session| session.requested_minimum_bytes) {
            Some(bytes) if bytes <= account.get_held_bytes() => self.admissible_clients.insert(client),
            _ => self.admissible_clients.remove(&client),
        };
        match account.is_blocked() {
            true => self.blocked_clients.insert(client),
            false => self.blocked_clients.remove(&client),
        };
        let Domain { quota_bytes, pool } = &self.domains[&domain];
        let share_bytes = if quota_bytes.is_some() { pool.share_bytes } else { self.host.share_bytes };
        let summary = ClientSummary::new(account, usize::MAX, share_bytes);
        self.set_domain_summary(domain, client, Some(summary));
        self.refresh_summary(client);
        Some(result)
    }

    fn update_session<T>(&mut self, client: ClientKey, update: impl FnOnce(&mut Session) -> T) -> Option<T> {
        self.update_account(client, |account| account.session.as_mut().map(update)).flatten()
    }

    fn set_domain_summary(&mut self, id: DomainId, client: ClientKey, summary: Option<ClientSummary>) {
        let domain = self.domains.get_mut(&id).expect("a domain is declared before it has clients");
        domain.pool.set_summary(client, summary);
        self.changed_quotas.extend(domain.quota_bytes.map(|_| id));
    }

    /// Updates the client's summary on the host, where it claims only what its quota would grant it next.
    /// Returns whether that changed anything.
    fn refresh_summary(&mut self, client: ClientKey) -> bool {
        let (domain, account) = &self.accounts[&client];
        let summary = match self.get_quota_planner(*domain).map(|quota| quota.plan_grant()) {
            None => self.domains[domain].pool.get_summary(client).cloned(),
            Some(grant) => Some(ClientSummary::new(
                account,
                grant.filter(|(key, _)| *key == client).map_or(0, |grant| grant.1),
                self.host.share_bytes,
            )),
        };
        self.host.set_summary(client, summary)
    }

    fn get_host_planner(&self) -> AllowancePlanner<'_> {
        AllowancePlanner {
            pool: &self.host,
            balance: self.limits.budget_bytes.cast_signed() - self.get_required_bytes().cast_signed(),
            borrowed_bytes: self.get_reserve_use().saturating_sub(self.get_reserve_bytes()),
            unknown_bytes: self.get_unknown_client_bytes(),
            unverified_bytes: self.host.get_total(Total::Unfunded),
            can_spill: self.limits.can_spill,
            spare_disk_bytes: self.get_spare_disk_bytes(),
            working_claim_bytes: self.working_claim_bytes,
        }
    }

    fn get_quota_planner(&self, domain: DomainId) -> Option<AllowancePlanner<'_>> {
        let Domain { quota_bytes, pool } = &self.domains[&domain];
        Some(AllowancePlanner {
            pool,
            balance: (*quota_bytes)?.min(self.limits.budget_bytes).cast_signed()
                - (pool.get_unborrowed_bytes() + pool.get_service_bytes()).cast_signed(),
            borrowed_bytes: 0,
            unknown_bytes: pool.get_charge(Resource::UnknownClients),
            // The other modes promise that no page leaves RAM for unpooled memory.
            unverified_bytes: if self.eviction_mode == EvictionMode::On {
                0
            } else {
                pool.get_total(Total::Unfunded)
            },
            can_spill: self.limits.can_spill,
            spare_disk_bytes: self.get_spare_disk_bytes(),
            working_claim_bytes: 0,
        })
    }

    /// Whether VMs may be made to compress and spill for anything but another VM.
    fn may_displace_pages(&self) -> bool {
        self.limits.can_spill && self.eviction_mode == EvictionMode::On
    }

    /// Half is left for rounding and for reports that are late. Without a usable disk, no reclaim reserves space.
    fn get_spare_disk_bytes(&self) -> usize {
        match self.spill_capacity_bytes {
            0 => usize::MAX,
            bytes => bytes.saturating_sub(self.host.get_total(Total::SpillReserved)) / 2,
        }
    }

    /// The limits that apply to `domain`: its quota, if any, and the budget.
    fn iterate_planners(&self, domain: DomainId) -> impl Iterator<Item = AllowancePlanner<'_>> {
        self.get_quota_planner(domain).into_iter().chain([self.get_host_planner()])
    }

    fn get_reserve_use(&self) -> usize {
        self.host.get_charge(Resource::Working) + self.host.get_charge(Resource::Borrowed)
    }

    fn get_fixed_service_bytes(&self) -> usize {
        BASE_BYTES + self.limits.domain_count * DOMAIN_BYTES
    }

    /// Memory of the service and of the exit helpers, apart from segments and the working reserve.
    pub fn get_service_bytes(&self) -> usize {
        self.get_fixed_service_bytes() + self.host.get_service_bytes()
    }

    pub fn get_committed_bytes(&self) -> usize {
        self.get_required_bytes() - self.get_retained_excess_bytes()
    }

    /// The committed memory beside a working reserve that no retained excess occupies.
    fn get_required_bytes(&self) -> usize {
        self.host.get_committed_bytes()
            + self.base_bytes
            + self.get_service_bytes()
            + self.limits.worker_bytes
            + self.host.get_charge(Resource::Working)
            + self.get_reserve_bytes().saturating_sub(self.get_reserve_use())
    }

    /// The lowest budget that reclaims can reach with `disk_bytes` for all reservations, without the working reserve.
    pub fn get_lowest_budget_bytes(&self, disk_bytes: usize) -> usize {
        self.host.get_lowest_limit_bytes(disk_bytes) + self.base_bytes + self.get_fixed_service_bytes()
    }

    /// The lowest quota that reclaims can reach.
    pub fn get_lowest_quota_bytes(&self, domain: DomainId, disk_bytes: usize) -> usize {
        let pool = &self.domains[&domain].pool;
        let foreign_bytes = self.get_spill_reserved_bytes() - pool.get_total(Total::SpillReserved);
        pool.get_lowest_limit_bytes(disk_bytes.saturating_sub(foreign_bytes))
    }

    pub fn get_spill_reserved_bytes(&self) -> usize {
        self.host.get_total(Total::SpillReserved)
    }

    pub fn is_within_limit(&self) -> bool {
        self.get_required_bytes() <= self.limits.budget_bytes
    }

    /// Whether reclaims can end a deficit.
    pub fn is_limit_reachable(&self) -> bool {
        let host = self.get_host_planner();
        host.get_minimum_bytes() <= host.get_capacity()
    }

    /// Memory for new bases: what the clients do not use, or a part of what they can compress or spill.
    pub fn get_base_capacity_bytes(&self) -> usize {
        let host = self.get_host_planner();
        let reclaimable_bytes = if self.may_displace_pages() {
            host.get_capacity().saturating_sub(host.get_minimum_bytes())
        } else {
            0
        };
        let unused_bytes = host.get_capacity().saturating_sub(self.host.get_total(Total::Occupied));
        let small_base_bytes = (reclaimable_bytes / 2).min(self.limits.budget_bytes / SMALL_BASE_DIVISOR);
        unused_bytes.max(reclaimable_bytes / BASE_DISPLACEMENT_DIVISOR).max(small_base_bytes)
    }

    /// RAM that VMs can still take before any of them spills.
    pub fn get_available_bytes(&self) -> usize {
        self.get_host_planner().get_available_bytes()
    }

    /// Like [`Self::get_available_bytes`], within the quota of `domain`.
    pub fn get_available_domain_bytes(&self, domain: DomainId) -> usize {
        self.iterate_planners(domain).map(|planner| planner.get_available_bytes()).min().unwrap_or(0)
    }

    /// Memory that `client` may add in segments that no allowance covers.
    pub fn get_available_segment_bytes(&self, client: ClientKey) -> usize {
        let domain = self.accounts[&client].0;
        let get_available_bytes = |planner: AllowancePlanner<'_>| {
            // Once unpooled memory alone breaks the limit, compression can only lower the real use.
            let is_broken = planner.balance + planner.pool.get_charge(Resource::Segments).cast_signed() < 0;
            let ignored_bytes = if is_broken { planner.pool.get_total(Total::Unpooled) } else { 0 };
            ignored_bytes.saturating_add_signed(planner.balance)
        };
        get_available_bytes(self.get_host_planner())
            .min(self.get_quota_planner(domain).map_or(usize::MAX, get_available_bytes))
    }

    /// Includes what is set aside for unknown clients, and `excess_bytes` beyond the quota. `None` if there is no quota.
    pub fn get_available_quota_bytes(&self, domain: DomainId, excess_bytes: usize) -> Option<usize> {
        self.get_quota_planner(domain)
            .map(|quota| (quota.unknown_bytes + excess_bytes).saturating_add_signed(quota.balance))
    }

    /// Whether some VM has pages on disk or is about to, so that garbage is no longer worth keeping.
    pub fn is_short_of_memory(&self) -> bool {
        let host = self.get_host_planner();
        self.host.get_total(Total::Spilled) > 0
            || host.get_deficit(Level::Imminent).cast_signed() > host.get_projected_balance().max(0)
    }

    /// Whether the budget and the quota of `domain` can afford records that are larger than necessary: a sixteenth is
    /// available, and the segments, which cannot be spilled, take less than half of what they may.
    pub fn can_afford_larger_records(&self, domain: DomainId) -> bool {
        let can_afford = |planner: AllowancePlanner<'_>| {
            planner.get_available_bytes() >= planner.get_capacity() / 16
                && planner.pool.get_segment_bytes() < self.get_segment_headroom(domain, &planner)
        };
        !self.is_short_of_memory() && self.iterate_planners(domain).all(can_afford)
    }

    /// The fastest codec whose records `domain` has room for. Segments cannot be spilled, so the codec becomes denser
    /// as they approach their limit, and sooner if the guests would not fit into it with LZ4.
    pub fn select_codec(&self, domain: DomainId) -> FastCodec {
        let select = |planner: AllowancePlanner<'_>| {
            let segment_bytes = planner.pool.get_segment_bytes();
            let limit_bytes = segment_bytes + self.get_segment_headroom(domain, &planner);
            let would_fit = planner.pool.get_total(Total::Guests) / 5 * 2 <= limit_bytes;
            let [lz4_eighths, zstd_eighths] = if would_fit { [5, 7] } else { [1, 3] };
            // LZ4 frees memory fastest, so a claim for growth or a few spilled pages are no reason against it.
            let has_room = planner.get_available_bytes()
                >= planner.get_capacity() / 16 + planner.pool.get_total(Total::Spilled);
            match segment_bytes / (limit_bytes / 8).max(1) {
                eighths if eighths < lz4_eighths && has_room => FastCodec::Lz4,
                eighths if eighths < zstd_eighths => FastCodec::Zstd,
                _ => FastCodec::Dense,
            }
        };
        self.iterate_planners(domain).map(select).max().unwrap_or(FastCodec::Lz4)
    }

    pub fn get_segment_bytes(&self) -> usize {
        self.host.get_segment_bytes()
    }

    pub fn get_unknown_client_bytes(&self) -> usize {
        self.host.get_charge(Resource::UnknownClients)
    }

    pub fn get_domain_charge(&self, domain: DomainId, resource: Resource) -> usize {
        self.domains[&domain].pool.get_charge(resource)
    }

    pub fn get_domain_client_count(&self, domain: DomainId) -> usize {
        self.domains[&domain].pool.get_client_count()
    }

    pub fn get_allowance_bytes(&self, client: ClientKey) -> usize {
        self.accounts[&client].1.allowance_bytes
    }

    pub fn get_claim_limit_bytes(&self, client: ClientKey) -> usize {
        self.accounts[&client].1.claim_limit_bytes
    }

    /// RAM that the client uses, as far as it has reported.
    pub fn get_used_bytes(&self, client: ClientKey) -> usize {
        let account = &self.accounts[&client].1;
        account.get_usage().map_or(usize::MAX, |(_, usage)| usage.used_bytes).min(account.get_held_bytes())
    }
}
