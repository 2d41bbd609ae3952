//! Credits bound the publications in flight. Domains take turns, and so do the clients of a domain.
//!
//! The request lives in the client's own allowance, so the credit of a paused client can simply stop counting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use coldpool_protocol::{EvictionMode, MAX_BATCH_PAGES, Refusal, RefusalReason, ServiceMessage, WriteCredit};
use coldpool_segment::{DomainId, FastCodec, PAGE_SIZE, get_max_segment_size};

use crate::core::budget::{Budget, Charge, Resource};
use crate::core::compaction::Compaction;
use crate::core::registry::{Scope, ScopeKey};
use crate::core::store::MAX_SEGMENTS_FOR_PUBLICATION;
use crate::core::{ClientKey, Context, Time, check_protocol};

/// How long a credit counts while the service waits for its client.
const LEASE_DURATION: Duration = Duration::from_millis(300);
/// A client spends most of a credit's time outside the service, so fewer would leave cores idle.
const CREDITS_PER_WORKER: usize = 4;
const MIN_CREDIT_PAGES: usize = 32;
/// How long a client at its limit of segments waits for a merge before it is refused.
const MERGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The fields of `RequestCredit` or `RequestWriteCredit`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CreditRequest {
    pub page_count: usize,
    pub can_write: bool,
    pub is_urgent: bool,
}

impl CreditRequest {
    pub fn new(page_count: usize) -> Self {
        Self { page_count, can_write: false, is_urgent: false }
    }
}

/// Progress of a client through one publication.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Credit {
    Queued {
        request: CreditRequest,
        has_awaited_merge: bool,
    },
    /// The client is staging pages.
    Granted {
        page_count: usize,
    },
    /// The client is writing a segment of up to `max_bytes`.
    Writing {
        max_bytes: usize,
    },
    /// The request is being encoded, or waits for its segment to be sealed.
    Spent,
    /// The client is validating.
    Delivered,
}

/// A credit that counts although the service is waiting for its client.
struct Lease {
    scope: Scope,
    start_time: Time,
    /// Memory for the segment, unless that is delivered or the client pays for it.
    charge: Option<Charge>,
}

#[derive(Default)]
pub struct Credits {
    credits: BTreeMap<ClientKey, Credit>,
    /// No more than the limit on credits, so they can be scanned.
    leases: BTreeMap<ClientKey, Lease>,
    queues: BTreeMap<DomainId, VecDeque<ClientKey>>,
    /// The keys of `queues`, in the order of their turns.
    rotation: VecDeque<DomainId>,
    /// The clients that have left their queue until compaction frees one of their descriptors, and their deadlines.
    merge_waiters: BTreeMap<ClientKey, Time>,
    /// The queued clients that have yet to be considered ahead of their turn.
    urgent_clients: BTreeSet<ClientKey>,
}

/// The kind of memory that a segment of `scope` takes while it is built, and how much of that is free.
pub fn get_available_segment_bytes(client: ClientKey, scope: Scope, budget: &Budget) -> (Resource, usize) {
    match scope.is_owned {
        true => (Resource::Working, budget.get_available_working_bytes()),
        false => (Resource::Reserved, budget.get_available_segment_bytes(client)),
    }
}

impl Credits {
    pub fn queue_request(
        &mut self,
        client: ClientKey,
        request: CreditRequest,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        check_protocol(request.page_count > 0, "a credit must be for at least one page")?;
        let is_idle = matches!(self.credits.get(&client), None | Some(Credit::Delivered));
        check_protocol(is_idle, "a client may have one credit at a time")?;
        self.set_credit(
            client,
            Some(Credit::Queued { request, has_awaited_merge: false }),
            &mut context.budget,
        );
        self.enqueue_client(client, context);
        self.urgent_clients.extend(request.is_urgent.then_some(client));
        Ok(())
    }

    fn enqueue_client(&mut self, client: ClientKey, context: &Context) {
        let domain = context.registry.get_client(client).scope.domain;
        self.rotation.extend((!self.queues.contains_key(&domain)).then_some(domain));
        self.queues.entry(domain).or_default().push_back(client);
    }

    fn set_credit(&mut self, client: ClientKey, credit: Option<Credit>, budget: &mut Budget) {
        budget.release(self.leases.remove(&client).and_then(|lease| lease.charge));
        self.merge_waiters.remove(&client);
        self.urgent_clients.remove(&client);
        match credit {
            Some(credit) => self.credits.insert(client, credit),
            None => self.credits.remove(&client),
        };
    }

    /// Returns the memory that the credit had set aside for the segment.
    pub fn spend_credit(
        &mut self,
        client: ClientKey,
        page_count: usize,
        budget: &mut Budget,
    ) -> Result<usize, Refusal> {
        let Some(Credit::Granted { page_count: max_page_count }) = self.credits.get(&client).copied() else {
            return Err(RefusalReason::Protocol.with_detail("Publish needs a credit"));
        };
        check_protocol(
            (1..=max_page_count).contains(&page_count),
            "a request must have pages, within the credit",
        )?;
        let leased_bytes =
            self.leases.get(&client).and_then(|lease| lease.charge.as_ref()).map_or(0, Charge::get_amount);
        self.set_credit(client, Some(Credit::Spent), budget);
        Ok(leased_bytes)
    }

    /// Returns the limit on the size of the segment.
    pub fn spend_write_credit(&mut self, client: ClientKey, budget: &mut Budget) -> Result<usize, Refusal> {
        let Some(Credit::Writing { max_bytes }) = self.credits.get(&client).copied() else {
            return Err(RefusalReason::Protocol.with_detail("SegmentWritten needs a WriteCredit"));
        };
        self.cancel_credit(client, budget);
        Ok(max_bytes)
    }

    pub fn record_delivery(&mut self, client: ClientKey, scope: Scope, context: &mut Context) {
        self.set_credit(client, Some(Credit::Delivered), &mut context.budget);
        self.leases.insert(client, Lease { scope, start_time: context.now, charge: None });
    }

    pub fn return_credit(&mut self, client: ClientKey, budget: &mut Budget) {
        if matches!(
            self.credits.get(&client),
            Some(Credit::Granted { .. } | Credit::Writing { .. } | Credit::Delivered)
        ) {
            self.cancel_credit(client, budget);
        }
    }

    pub fn cancel_credit(&mut self, client: ClientKey, budget: &mut Budget) {
        self.set_credit(client, None, budget);
    }

    pub fn count_leases(&self, scope: ScopeKey) -> usize {
        self.leases.values().filter(|lease| lease.scope.key == scope).count()
    }

    /// When the latest credit that is still unspent was granted in `scope`.
    pub fn get_latest_grant_time(&self, scope: ScopeKey) -> Option<Time> {
        let leases = self.leases.iter().filter(|(client, lease)| {
            lease.scope.key == scope && matches!(self.credits[client], Credit::Granted { .. })
        });
        leases.map(|(_, lease)| lease.start_time).max()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.leases
            .values()
            .map(|lease| lease.start_time + LEASE_DURATION)
            .chain(self.merge_waiters.values().copied())
            .min()
    }

    /// `job_domains` has the domain of each request in progress, which counts even if its session has ended.
    pub fn grant_credits(
        &mut self,
        job_domains: impl Iterator<Item = DomainId>,
        compaction: &Compaction,
        context: &mut Context,
    ) {
        let is_due = |client: &ClientKey, deadline: &mut Time| {
            *deadline <= context.now || !is_awaiting_merge(*client, compaction, context)
        };
        for (client, _) in self.merge_waiters.extract_if(.., is_due).collect::<Vec<_>>() {
            self.enqueue_client(client, context);
        }
        let expired = self.leases.extract_if(.., |_, lease| lease.start_time + LEASE_DURATION <= context.now);
        context.budget.release(expired.filter_map(|(_, lease)| lease.charge));
        if self.rotation.is_empty() {
            return;
        }
        let mut busy_domains: Vec<_> =
            job_domains.chain(self.leases.values().map(|lease| lease.scope.domain)).collect();
        // A client that writes its own segment takes nothing from the others but CPU time.
        for client in std::mem::take(&mut self.urgent_clients) {
            let domain = context.registry.get_client(client).scope.domain;
            if select_write_codec(client, context).is_some() {
                let is_granted = self.answer_request(client, &busy_domains, compaction, context);
                busy_domains.extend((is_granted == Some(true)).then_some(domain));
                self.dequeue_client(client, domain);
            }
        }
        let (limit, mut position) = (CREDITS_PER_WORKER * context.config.get_worker_count(), 0);
        while let Some(domain) =
            self.rotation.get(position).copied().filter(|_| busy_domains.len() < 2 * limit)
        {
            // The last credits go only to domains that have none, so no domain can lock out the others.
            let client = self.queues[&domain][0];
            let may_grant = busy_domains.len() < limit || !busy_domains.contains(&domain);
            let Some(is_granted) =
                may_grant.then(|| self.answer_request(client, &busy_domains, compaction, context)).flatten()
            else {
                position += 1;
                continue;
            };
            busy_domains.extend(is_granted.then_some(domain));
            self.rotation.remove(position);
            let mut queue = self.queues.remove(&domain).expect("the domain has a queue");
            queue.pop_front();
            if !queue.is_empty() {
                self.queues.insert(domain, queue);
                self.rotation.push_back(domain);
            }
        }
    }

    fn dequeue_client(&mut self, client: ClientKey, domain: DomainId) {
        self.queues.entry(domain).and_modify(|queue| queue.retain(|other| *other != client));
        if self.queues.get(&domain).is_some_and(VecDeque::is_empty) {
            self.queues.remove(&domain);
            self.rotation.retain(|other| *other != domain);
        }
    }

    /// Returns whether a credit was granted, or `None` if the request must wait for the working reserve.
    fn answer_request(
        &mut self,
        client: ClientKey,
        busy_domains: &[DomainId],
        compaction: &Compaction,
        context: &mut Context,
    ) -> Option<bool> {
        // The client may have reconnected or exited since it queued.
        let Some(Credit::Queued { request, has_awaited_merge }) = self.credits.get(&client).copied() else {
            return Some(false);
        };
        if !has_awaited_merge && is_awaiting_merge(client, compaction, context) {
            self.credits.insert(client, Credit::Queued { request, has_awaited_merge: true });
            self.merge_waiters.insert(client, context.now + MERGE_TIMEOUT);
            return Some(false);
        }
        self.merge_waiters.remove(&client);
        if let Err(refusal) = check_publication(client, context) {
            self.cancel_credit(client, &mut context.budget);
            context.outbox.send(client, ServiceMessage::Refused(refusal));
            return Some(false);
        }
        let scope = context.registry.get_client(client).scope;
        // No segment may be too large for compaction to rewrite within its reserve.
        let max_bytes = context.config.get_max_segment_bytes(scope.is_owned);
        if let Some(codec) = select_write_codec(client, context).filter(|_| request.can_write) {
            let Context { config, budget, .. } = &*context;
            let queued_count: usize = self.queues.values().map(VecDeque::len).sum();
            // A VM nearly as large as the budget would otherwise run out of descriptors. Compaction still takes this size.
            let is_large = request.is_urgent
                && budget.get_allowance_bytes(client) / MAX_SEGMENTS_FOR_PUBLICATION > 2 * max_bytes;
            let max_bytes = if is_large { 2 * max_bytes } else { max_bytes };
            let credit = WriteCredit {
                max_segment_bytes: max_bytes.min(config.max_file_bytes),
                codec,
                thread_count: config.encoder_thread_count.get().div_ceil(busy_domains.len() + queued_count),
                is_room_reserved: budget.is_segment_room_reserved(scope.domain),
            };
            let mut bases = context.list_bases(scope.domain);
            context.bases.limit_new_copies(client, &mut bases);
            context.bases.deliver_copies(client, bases, &context.registry, &mut context.outbox);
            self.credits.insert(client, Credit::Writing { max_bytes: credit.max_segment_bytes });
            self.leases.insert(client, Lease { scope, start_time: context.now, charge: None });
            context.outbox.send(client, ServiceMessage::WriteCredit(credit));
            return Some(true);
        }
        let mut page_count = request
            .page_count
            .min(MAX_BATCH_PAGES)
            .min(context.config.get_max_file_page_count())
            .min(max_bytes / PAGE_SIZE);
        let (resource, available_bytes) = get_available_segment_bytes(client, scope, &context.budget);
        let share_bytes =
            if scope.is_owned { available_bytes } else { available_bytes / (busy_domains.len() + 2) };
        let is_short = share_bytes < get_max_segment_size(page_count);
        let needs_segment_reservation = is_short && !scope.is_owned && context.config.spill.is_some();
        if is_short && !needs_segment_reservation {
            page_count = page_count.min((share_bytes / 2 / PAGE_SIZE).max(MIN_CREDIT_PAGES));
        }
        let is_within_limit = get_max_segment_size(page_count) <= available_bytes;
        // Waiting for the publications in flight yields one full segment instead of several small ones.
        if scope.is_owned && is_short && (busy_domains.contains(&scope.domain) || !is_within_limit) {
            return None;
        }
        let charge = (is_within_limit && !needs_segment_reservation)
            .then(|| context.budget.charge(scope.domain, resource, get_max_segment_size(page_count)));
        self.credits.insert(client, Credit::Granted { page_count });
        self.leases.insert(client, Lease { scope, start_time: context.now, charge });
        context.outbox.send(client, ServiceMessage::Credit { page_count, needs_segment_reservation });
        Some(true)
    }
}

/// Returns `None` if the service must encode the client's pages: others may share them, or they need the dense codec.
fn select_write_codec(client: ClientKey, context: &Context) -> Option<FastCodec> {
    let scope = context.registry.get_client(client).scope;
    scope
        .is_owned
        .then(|| context.budget.select_codec(scope.domain))
        .filter(|codec| *codec != FastCodec::Dense)
}

fn is_awaiting_merge(client: ClientKey, compaction: &Compaction, context: &Context) -> bool {
    context.store.count_limited_holdings(client) >= MAX_SEGMENTS_FOR_PUBLICATION
        && compaction.is_merging(context.registry.get_client(client).scope.key)
}

fn check_publication(client: ClientKey, context: &Context) -> Result<(), Refusal> {
    let Context { registry, budget, store, .. } = context;
    let (scope, held_count, mode) =
        (registry.get_client(client).scope, store.count_holdings(client), context.get_eviction_mode());
    registry.check_membership(client)?;
    if mode != EvictionMode::On {
        Err(RefusalReason::EvictionOff.with_detail(format_args!("the eviction mode is {mode}")))
    } else if store.count_limited_holdings(client) >= MAX_SEGMENTS_FOR_PUBLICATION {
        Err(RefusalReason::Descriptors.with_detail(format_args!("the client holds {held_count} segments")))
    } else if registry.get_transmission_capacity(client, budget) == 0 {
        Err(RefusalReason::Descriptors.with_detail("the client has not read its earlier deliveries"))
    } else if scope.is_owned && store.get_held_bytes(client) > budget.get_allowance_bytes(client) {
        Err(RefusalReason::Budget.with_detail("the client's segments exceed its allowance"))
    } else {
        budget.check_publication_descriptors(scope.domain)?;
        budget.check_segment_headroom(client, held_count == 0)
    }
}
