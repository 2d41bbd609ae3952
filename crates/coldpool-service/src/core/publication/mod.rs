//! Turns requests into segments: place, encode, seal, deliver. An isolated client usually writes its own instead.
//!
//! The requests of a scope that overlap in time share one open segment. Identical pages that arrive together are
//! therefore stored once, and a storm makes few segments.
//!
//! The client's fingerprints select the matches. A segment records those of the bytes that were encoded,
//! so a wrong one misleads only the requests of the same moment, whose clients then retry without matches.

mod credits;
mod placement;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use coldpool_protocol::{PageReference, Refusal, RefusalReason, ServiceMessage, WrittenSegment};
use coldpool_segment::{
    EncodingSet, Fingerprint, GROUP_PAGES, MAX_BASES, MAX_SEGMENT_PAGES, PAGE_SIZE, SegmentFormat,
    get_max_segment_size,
};

pub use self::credits::CreditRequest;
use self::credits::{Credits, get_available_segment_bytes};
pub use self::placement::build_references;
use self::placement::{PendingPages, limit_new_segments};
use super::budget::{Charge, Resource};
use super::compaction::Compaction;
use super::registry::{Scope, ScopeKey};
use super::store::{IndexState, MAX_INDEX_BYTES_PER_PAGE, Origin};
use super::{
    Action, ClientKey, ConnectionKey, Context, Location, RequestEncoding, SegmentInfo, SegmentKey, Time,
    check_protocol,
};

/// How long an open segment accepts requests.
const OPEN_DURATION: Duration = Duration::from_millis(60);
/// An open segment takes a third of its scope's publishing clients, so that some validate while others wait for
/// it, but at least this many.
const MIN_JOB_CAPACITY: usize = 4;

/// The fields of `Publish`.
pub struct Request {
    pub fingerprints: Vec<Fingerprint>,
    pub segment_reservation_bytes: usize,
    pub may_deduplicate: bool,
    /// Its descriptor was dropped at the descriptor limit.
    pub is_lost: bool,
}

/// A request and the connection that awaits its answer.
struct Job {
    client: ClientKey,
    connection: ConnectionKey,
    /// What the client has paid.
    segment_reservation_bytes: usize,
    new_page_count: usize,
    /// Where its new pages begin, if it has any.
    first_block_index: Option<usize>,
    /// Its new pages take at least 7/8 of the size of all its pages.
    is_incompressible: bool,
    /// Pinned until the answer.
    segments: Vec<SegmentKey>,
    references: Vec<PageReference>,
    /// The memory of the largest segment that the new pages can make, and the request's descriptor.
    charges: Vec<Charge>,
}

struct OpenSegment {
    key: SegmentKey,
    scope: Scope,
    encodings: EncodingSet,
    /// It accepts requests until then.
    closing_time: Time,
    max_job_count: usize,
    pages: PendingPages,
    jobs: Vec<Job>,
    encoding_count: usize,
    is_sealing: bool,
    descriptor: Charge,
}

impl OpenSegment {
    fn is_accepting(&self, now: Time) -> bool {
        now < self.closing_time && self.jobs.len() < self.max_job_count && !self.is_sealing
    }
}

#[derive(Default)]
pub struct Publication {
    credits: Credits,
    /// Oldest first. Each has a job, so the limit on credits bounds them.
    open_segments: BTreeMap<ScopeKey, VecDeque<OpenSegment>>,
    /// The pages of sealed segments that the index may still lack.
    unindexed_segments: Vec<(ScopeKey, SegmentKey, EncodingSet, PendingPages)>,
    published_bytes: usize,
}

impl Publication {
    pub fn get_published_bytes(&self) -> usize {
        self.published_bytes
    }

    pub fn request_credit(
        &mut self,
        client: ClientKey,
        request: CreditRequest,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        self.credits.queue_request(client, request, context)
    }

    /// The client's allowance pays for the segment, so a false claim costs no other client memory. The claim is
    /// compared with the file when a round fetches that. An error is a violation of the protocol.
    pub fn record_written_segment(
        &mut self,
        client: ClientKey,
        segment: WrittenSegment,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let max_bytes = self.credits.spend_write_credit(client, &mut context.budget)?;
        let scope = context.registry.get_client(client).scope;
        check_protocol(
            (1..=max_bytes).contains(&segment.size)
                && (1..=segment.index_count).contains(&segment.page_count)
                && segment.index_count <= MAX_SEGMENT_PAGES
                && SegmentFormat::Records.get_table_bytes(segment.index_count) < segment.size
                && segment.bases.len() <= MAX_BASES
                && segment.bases.iter().all(|(_, bytes)| *bytes <= segment.page_count * PAGE_SIZE)
                && !context.store.has_segment(scope.key, segment.id),
            "a written segment must be new, and within the limits of its credit and of the format",
        )?;
        self.published_bytes +=
            context.store.insert_written_segment(client, scope, &segment, context.now, &mut context.budget);
        context.mark_obsolete_segments(client, segment.bases.into_iter().map(|(id, _)| id));
        Ok(())
    }

    pub fn return_credit(&mut self, client: ClientKey, context: &mut Context) {
        self.credits.return_credit(client, &mut context.budget);
    }

    pub fn end_session(&mut self, client: ClientKey, context: &mut Context) {
        self.credits.cancel_credit(client, &mut context.budget);
    }

    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        let closing_times = self.open_segments.values().map(|segments| segments[0].closing_time);
        closing_times.filter(|time| *time > now).chain(self.credits.get_deadline()).min()
    }

    /// An error is a violation of the protocol.
    pub fn publish(
        &mut self,
        client: ClientKey,
        request: Request,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let Some(session) = context.registry.get_session(client) else { return Ok(()) };
        let (connection, encodings) = (session.connection, session.encodings);
        let segment_reservation_bytes = request.segment_reservation_bytes;
        let leased_bytes =
            self.credits.spend_credit(client, request.fingerprints.len(), &mut context.budget)?;
        let scope = context.registry.get_client(client).scope;
        context.budget.begin_segment_reservation(client, segment_reservation_bytes)?;
        let mut job = Job {
            client,
            connection,
            segment_reservation_bytes,
            new_page_count: 0,
            first_block_index: None,
            is_incompressible: false,
            segments: Vec::new(),
            references: Vec::new(),
            charges: vec![context.budget.charge(scope.domain, Resource::Reserved, segment_reservation_bytes)],
        };
        let mut matches = self.find_matches(client, scope, encodings, &request, context);
        let cost_bytes = match matches.iter().filter(|entry| entry.is_none()).count() {
            0 => 0,
            page_count => get_max_segment_size(page_count),
        };
        let (resource, available_bytes) = get_available_segment_bytes(client, scope, &context.budget);
        let unreserved_bytes = cost_bytes.saturating_sub(segment_reservation_bytes);
        // Only half of the free budget is available as working memory, so even what the credit has just released may not be.
        let available_bytes = available_bytes.max(if scope.is_owned { leased_bytes } else { 0 });
        if request.is_lost || unreserved_bytes > available_bytes {
            let refusal = match request.is_lost {
                true => context.budget.build_descriptor_refusal(),
                false => context.budget.build_memory_refusal(scope.domain, "the segment", cost_bytes),
            };
            self.finish_job(job, scope, 0, Err(refusal), context);
            return Ok(());
        }
        job.charges.push(context.budget.charge(scope.domain, resource, unreserved_bytes));

        let segment = self.join_open_segment(scope, encodings, request.fingerprints.len(), context);
        let first_block_index = segment.pages.index_count / GROUP_PAGES;
        let pages = segment.pages.place_pages(
            segment.key,
            GROUP_PAGES,
            &request.fingerprints,
            &mut matches,
            request.may_deduplicate,
        );
        (job.segments, job.references) = build_references(matches.into_iter().flatten());
        job.segments.iter().for_each(|key| context.store.pin_segment(*key));
        job.new_page_count = pages.len();
        job.first_block_index = (!pages.is_empty()).then_some(first_block_index);
        job.charges.push(context.budget.charge(scope.domain, Resource::Descriptors, 1));
        segment.jobs.push(job);
        if !pages.is_empty() {
            (segment.encoding_count, segment.is_sealing) = (segment.encoding_count + 1, scope.is_private());
            let (segment, identity) = (segment.key, scope.identity);
            // The retry after a mismatch depends on nothing but its own request.
            let mut bases =
                if request.may_deduplicate { context.list_bases(scope.domain) } else { Vec::new() };
            context.bases.limit_new_copies(client, &mut bases);
            context.outbox.push_action(Action::Encode(RequestEncoding {
                segment,
                identity,
                encodings,
                codec: context.budget.select_codec(scope.domain),
                bases,
                first_block_index,
                pages: pages.into_iter().map(|index| (index, request.fingerprints[index])).collect(),
                should_seal: scope.is_private(),
            }));
        }
        Ok(())
    }

    /// Looks the pages up in the scope's index and in its open segments.
    fn find_matches(
        &self,
        client: ClientKey,
        scope: Scope,
        encodings: EncodingSet,
        request: &Request,
        context: &Context,
    ) -> Vec<Option<Location>> {
        if !request.may_deduplicate || scope.is_private() {
            return vec![None; request.fingerprints.len()];
        }
        let mut matches = context.store.find_pages(scope.key, &request.fingerprints, encodings);
        let may_match = |other_encodings| encodings.contains_all(other_encodings);
        let find_pending_pages = |matches: &mut [Option<Location>], key, pages: &PendingPages| {
            for (entry, fingerprint) in matches.iter_mut().zip(&request.fingerprints) {
                *entry = entry.or_else(|| Some((key, pages.find_page(*fingerprint)?)));
            }
        };
        for (other_scope, key, encodings, pages) in &self.unindexed_segments {
            let is_inserting = context.store.get_index_state(*key) == IndexState::Inserting;
            if *other_scope == scope.key && may_match(*encodings) && is_inserting {
                find_pending_pages(&mut matches, *key, pages);
            }
        }
        // After a restart, a segment is indexed before its bases are verified.
        let lacks_base = |key| {
            context
                .store
                .get_segment(key)
                .is_some_and(|segment| !context.bases.can_deliver(&segment.base_ids))
        };
        matches.iter_mut().for_each(|entry| _ = entry.take_if(|(key, _)| lacks_base(*key)));
        let open_segments = self.open_segments.get(&scope.key).into_iter().flatten();
        for segment in open_segments.filter(|segment| may_match(segment.encodings)) {
            find_pending_pages(&mut matches, segment.key, &segment.pages);
        }
        let sendable_count =
            context.registry.get_transmission_capacity(client, &context.budget).saturating_sub(1);
        let is_held = |key| context.store.is_holder(client, key);
        limit_new_segments(
            &mut matches,
            is_held,
            context.store.count_limited_holdings(client),
            sendable_count,
        );
        matches
    }

    /// Returns the scope's last open segment, or a new one if that cannot take `page_count` pages.
    fn join_open_segment(
        &mut self,
        scope: Scope,
        encodings: EncodingSet,
        page_count: usize,
        context: &mut Context,
    ) -> &mut OpenSegment {
        let max_index_count = MAX_SEGMENT_PAGES
            .min(2 * context.config.get_max_segment_bytes(false) / PAGE_SIZE)
            .min(context.config.get_max_file_page_count());
        let segments = self.open_segments.entry(scope.key).or_default();
        let can_join = |segment: &OpenSegment| {
            segment.encodings == encodings
                && segment.is_accepting(context.now)
                && segment.pages.index_count + page_count.next_multiple_of(GROUP_PAGES) <= max_index_count
        };
        if !segments.back().is_some_and(can_join) {
            let job_count: usize = segments.iter().map(|segment| segment.jobs.len()).sum();
            let count_publishers = || 1 + job_count + self.credits.count_leases(scope.key);
            segments.push_back(OpenSegment {
                key: context.store.allocate_keys(1),
                scope,
                encodings,
                closing_time: context.now + OPEN_DURATION,
                max_job_count: if scope.is_private() {
                    1
                } else {
                    count_publishers().div_ceil(3).max(MIN_JOB_CAPACITY)
                },
                pages: PendingPages::default(),
                jobs: Vec::new(),
                encoding_count: 0,
                is_sealing: false,
                descriptor: context.budget.charge(scope.domain, Resource::Descriptors, 1),
            });
        }
        segments.back_mut().expect("the scope has an open segment")
    }

    pub fn finish_encoding(&mut self, key: SegmentKey, first_block_index: usize, stored_bytes: usize) {
        let Some(segment) = self.open_segments.values_mut().flatten().find(|segment| segment.key == key)
        else {
            return;
        };
        segment.encoding_count -= 1;
        if let Some(job) =
            segment.jobs.iter_mut().find(|job| job.first_block_index == Some(first_block_index))
        {
            job.is_incompressible = stored_bytes >= job.references.len() * PAGE_SIZE / 8 * 7;
        }
    }

    /// Seals the open segments that are complete, and grants credits if `may_grant`.
    pub fn advance(&mut self, may_grant: bool, compaction: &Compaction, context: &mut Context) {
        self.unindexed_segments
            .retain(|(_, key, ..)| context.store.get_index_state(*key) == IndexState::Inserting);
        // A scope's segments are sealed in order, because a request may refer to the pages of earlier ones.
        let is_complete = |segments: &&mut VecDeque<OpenSegment>, credits: &Credits, now| {
            let segment = &segments[0];
            let expects_request = || {
                credits
                    .get_latest_grant_time(segment.scope.key)
                    .is_some_and(|time| now < time + OPEN_DURATION)
            };
            segment.encoding_count == 0
                && !segment.is_sealing
                && !(segments.len() == 1 && segment.is_accepting(now) && expects_request())
        };
        while let Some(segments) =
            self.open_segments.values_mut().find(|segments| is_complete(segments, &self.credits, context.now))
        {
            let segment = &mut segments[0];
            segment.is_sealing = true;
            match (segment.key, segment.pages.index_count) {
                (key, 0) => self.finish_segment(key, Ok(None), context),
                (key, _) => context.outbox.push_action(Action::Seal(key)),
            }
        }
        if may_grant {
            let segments = self.open_segments.values().flatten();
            let job_domains = segments.flat_map(|segment| segment.jobs.iter().map(|_| segment.scope.domain));
            self.credits.grant_credits(job_domains, compaction, context);
        }
    }

    /// Answers the jobs of a segment that is sealed, has failed, or has no page.
    pub fn finish_segment(
        &mut self,
        key: SegmentKey,
        result: Result<Option<SegmentInfo>, String>,
        context: &mut Context,
    ) {
        let segment = self.open_segments.values_mut().find_map(|segments| {
            segments.iter().position(|segment| segment.key == key).and_then(|index| segments.remove(index))
        });
        let OpenSegment { scope, jobs, descriptor, encodings, pages, .. } =
            segment.expect("a segment is sealed once");
        self.open_segments.retain(|_, segments| !segments.is_empty());
        self.unindexed_segments.extend((!scope.is_private()).then_some((scope.key, key, encodings, pages)));
        context.budget.release([descriptor]);
        let Context { store, budget, now, .. } = context;
        let result = result
            .map(|info| {
                info.map_or(0, |info| {
                    store.insert_segment(key, scope, info, Origin::Publication, *now, budget)
                })
            })
            .map_err(|error| {
                RefusalReason::Internal.with_detail(format_args!("cannot write a segment: {error}"))
            });
        let segment_bytes = *result.as_ref().unwrap_or(&0);
        self.published_bytes += segment_bytes;
        // The segment comes out of the jobs' memory in proportion to its size, so the refunds never exceed the rest.
        let page_count: usize = jobs.iter().map(|job| job.new_page_count).sum();
        let cost_bytes = segment_bytes + page_count * MAX_INDEX_BYTES_PER_PAGE;
        let get_reserved_bytes = |job: &Job| match job.new_page_count {
            0 => 0,
            _ => job.charges.iter().map(Charge::get_amount).sum::<usize>() as u128,
        };
        let total_bytes = jobs.iter().map(get_reserved_bytes).sum::<u128>().max(1);
        for job in jobs {
            let share_bytes = (cost_bytes as u128 * get_reserved_bytes(&job)).div_ceil(total_bytes);
            self.finish_job(
                job,
                scope,
                share_bytes.try_into().unwrap_or(usize::MAX),
                result.clone().map(drop),
                context,
            );
        }
    }

    /// Refunds what the client has paid less `cost_bytes`, and answers it.
    fn finish_job(
        &mut self,
        job: Job,
        scope: Scope,
        cost_bytes: usize,
        result: Result<(), Refusal>,
        context: &mut Context,
    ) {
        let Job { client, segment_reservation_bytes: paid_bytes, references, .. } = job;
        let is_awaited =
            context.registry.get_session(client).is_some_and(|session| session.connection == job.connection);
        let refund_bytes = if is_awaited { paid_bytes.saturating_sub(cost_bytes) } else { 0 };
        context.budget.release(job.charges);
        context.budget.end_segment_reservation(client, paid_bytes, refund_bytes, &mut context.outbox);
        job.segments.iter().for_each(|key| context.store.unpin_segment(*key));
        if !is_awaited {
            return;
        }
        match result.and_then(|()| context.deliver_segments(client, &job.segments)) {
            Ok(segments) => {
                self.credits.record_delivery(client, scope, context);
                if job.is_incompressible {
                    let is_room_reserved = context.budget.is_segment_room_reserved(scope.domain);
                    if is_room_reserved || !context.budget.may_store_incompressible_pages(scope.domain) {
                        context.outbox.send(client, ServiceMessage::Incompressible { is_room_reserved });
                    }
                }
                context.outbox.send(client, ServiceMessage::Published { segments, references });
            }
            Err(refusal) => {
                self.credits.cancel_credit(client, &mut context.budget);
                context.outbox.send(client, ServiceMessage::Refused(refusal));
            }
        }
    }
}
