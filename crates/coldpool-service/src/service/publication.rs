//! Turns requests into segments: place, encode, seal, deliver.
//!
//! The requests of a domain that overlap in time form an epoch and share one segment. Identical pages
//! that arrive together are therefore stored once, and a storm makes few segments.
//!
//! The client's fingerprints select the matches. A segment records those of the bytes that were encoded,
//! so a wrong one misleads only the requests of the same moment, whose clients then retry without matches.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_protocol::{PageReference, Refusal, RefusalReason, ServiceMessage};
use coldpool_segment::{
    DomainId, Effort, EncodingSet, Fingerprint, MAX_SEGMENT_PAGES, PAGE_SIZE, Page, SegmentId,
    get_max_segment_size,
};

use super::messages::check_protocol;
use super::placement::{Location, PendingPages, build_references, limit_new_segments};
use super::{ConnectionKey, Service};
use crate::client::{Client, ClientKey, CreditState};
use crate::index::{MAX_INDEX_BYTES_PER_PAGE, Match};
use crate::segment_store::Origin;
use crate::segment_writer::{SegmentWriter, WriteLimit};

const PAGES_PER_BLOCK: usize = Effort::Fast.get_pages_per_block();
/// A request is split, so that one VM can use several workers. More of them would wait for the segment's
/// inode lock, or for the client.
const MAX_TASKS_PER_REQUEST: usize = 8;
const MIN_TASK_PAGES: usize = 256;
/// How long an epoch accepts requests.
const EPOCH_DURATION: Duration = Duration::from_millis(60);
/// An epoch takes this share of the domain's publishing clients, so that some validate while others wait for it.
const EPOCH_SHARE_DIVISOR: usize = 3;
const MIN_EPOCH_CAPACITY: usize = 4;

/// A request and the connection that awaits its answer.
#[derive(Clone, Copy)]
struct Job {
    client: ClientKey,
    connection: ConnectionKey,
    domain_id: DomainId,
    encodings: EncodingSet,
    pledged_bytes: usize,
    may_deduplicate: bool,
}

struct PlannedJob {
    job: Job,
    /// Taken from the free budget, beyond the pledge.
    reserved_bytes: usize,
    new_page_count: usize,
    segments: Vec<SegmentId>,
    references: Vec<PageReference>,
}

pub struct Epoch {
    id: SegmentId,
    writer: Arc<SegmentWriter>,
    encodings: EncodingSet,
    start_time: Instant,
    max_job_count: usize,
    pages: PendingPages,
    jobs: Vec<PlannedJob>,
    task_count: usize,
    error: Option<io::Error>,
}

impl Epoch {
    fn is_open(&self) -> bool {
        self.start_time.elapsed() < EPOCH_DURATION && self.jobs.len() < self.max_job_count
    }

    pub fn refers_to(&self, id: SegmentId) -> bool {
        self.jobs.iter().any(|job| job.segments.contains(&id))
    }
}

impl Service {
    pub(super) fn handle_publish(
        &mut self,
        key: ClientKey,
        fingerprints: &[Fingerprint],
        pledged_bytes: usize,
        may_deduplicate: bool,
        request: Option<File>,
    ) -> Result<(), Refusal> {
        let client = self.get_client_mut(key);
        let (CreditState::Granted { page_count, .. }, Some(session)) = (client.get_credit(), &client.session)
        else {
            return check_protocol(false, "Publish needs a credit");
        };
        check_protocol(pledged_bytes <= client.allowance_bytes, "pledged_bytes exceeds the allowance")?;
        check_protocol(
            (1..=page_count).contains(&fingerprints.len()),
            "a request must have pages, within the credit",
        )?;
        let (connection, encodings) =
            (session.connection, session.encodings.intersect(EncodingSet::SUPPORTED));
        let job = Job {
            client: key,
            connection,
            domain_id: client.domain_id,
            encodings,
            pledged_bytes,
            may_deduplicate,
        };
        client.allowance_bytes -= pledged_bytes;
        client.pledged_bytes += pledged_bytes;
        client.set_credit(CreditState::Received);
        self.get_domain_mut(job.domain_id).job_count += 1;
        let result = match request {
            Some(request) => self.plan_job(job, &Arc::new(request), fingerprints),
            None => Err(self.build_descriptor_refusal()),
        };
        match result {
            Ok(()) => self.seal_finished_epochs(job.domain_id),
            Err(refusal) => self.finish_job(job, 0, Err(refusal)),
        }
        Ok(())
    }

    fn is_job_awaited(&self, job: &Job) -> bool {
        let session = self.clients.get(&job.client).and_then(|client| client.session.as_ref());
        session.is_some_and(|session| session.connection == job.connection)
    }

    /// Gives every page a location, sets memory aside for the new ones, and starts to encode them.
    fn plan_job(
        &mut self,
        job: Job,
        request: &Arc<File>,
        fingerprints: &[Fingerprint],
    ) -> Result<(), Refusal> {
        self.open_epoch(&job, fingerprints.len())
            .map_err(|error| RefusalReason::Internal.with_detail(error))?;
        let mut matches = self.find_matches(&job, fingerprints);
        let cost_bytes = match matches.iter().filter(|entry| entry.is_none()).count() {
            0 => 0,
            page_count => get_max_segment_size(page_count),
        };
        let reserved_bytes = cost_bytes.saturating_sub(job.pledged_bytes);
        let (free_bytes, reason) = self.get_free_bytes(job.domain_id);
        if reserved_bytes > free_bytes {
            return Err(self.build_memory_refusal(reason, "the segment", cost_bytes));
        }

        let domain = self.domains.get_mut(&job.domain_id).expect("the client's domain exists");
        domain.reserved_bytes += reserved_bytes;
        let epoch = domain.epochs.back_mut().expect("an epoch was opened");
        let first_block_index = epoch.pages.index_count / PAGES_PER_BLOCK;
        let new_pages = epoch.pages.place_pages(
            epoch.id,
            PAGES_PER_BLOCK,
            fingerprints,
            &mut matches,
            job.may_deduplicate,
        );
        let task_pages =
            new_pages.len().div_ceil(MAX_TASKS_PER_REQUEST).max(1).next_multiple_of(MIN_TASK_PAGES);
        for (task_index, pages) in new_pages.chunks(task_pages).enumerate() {
            let (writer, request, pages, epoch_id) =
                (epoch.writer.clone(), request.clone(), pages.to_vec(), epoch.id);
            let block_index = first_block_index + task_index * task_pages / PAGES_PER_BLOCK;
            epoch.task_count += 1;
            self.workers.submit(
                move |buffer| {
                    let blocks: Vec<_> = pages.chunks(PAGES_PER_BLOCK).collect();
                    let load_pages =
                        |indexes: &[usize], pages: &mut [Page]| read_pages(&request, indexes, pages);
                    writer.write_blocks(job.encodings, block_index, &blocks, load_pages, buffer)
                },
                move |service, result| service.finish_task(job.domain_id, epoch_id, result),
            );
        }
        let (segments, references) = build_references(matches.into_iter().flatten());
        epoch.jobs.push(PlannedJob {
            job,
            reserved_bytes,
            new_page_count: new_pages.len(),
            segments,
            references,
        });
        Ok(())
    }

    /// Makes sure that the domain's last epoch can take `page_count` pages of `job`.
    fn open_epoch(&mut self, job: &Job, page_count: usize) -> io::Result<()> {
        let max_index_count = MAX_SEGMENT_PAGES.min(self.config.get_compaction_reserve_bytes() / PAGE_SIZE);
        let epochs = &self.domains[&job.domain_id].epochs;
        let can_join = |epoch: &Epoch| {
            epoch.encodings == job.encodings
                && epoch.is_open()
                && epoch.pages.index_count + page_count.next_multiple_of(PAGES_PER_BLOCK) <= max_index_count
        };
        if !epochs.back().is_some_and(can_join) {
            // Each job pays for the worst case, so the writer needs no limit of its own.
            let writer =
                Arc::new(SegmentWriter::create(job.domain_id, Effort::Fast, WriteLimit::new(usize::MAX))?);
            let is_publishing = |client: &&Client| {
                client.domain_id == job.domain_id
                    && !matches!(client.get_credit(), CreditState::None | CreditState::Queued { .. })
            };
            let max_job_count = self
                .clients
                .values()
                .filter(is_publishing)
                .count()
                .div_ceil(EPOCH_SHARE_DIVISOR)
                .max(MIN_EPOCH_CAPACITY);
            self.get_domain_mut(job.domain_id).epochs.push_back(Epoch {
                id: writer.get_id(),
                writer,
                encodings: job.encodings,
                start_time: Instant::now(),
                max_job_count,
                pages: PendingPages::default(),
                jobs: Vec::new(),
                task_count: 0,
                error: None,
            });
        }
        Ok(())
    }

    /// Looks the pages up in the domain's index and in its unsealed segments.
    fn find_matches(&self, job: &Job, fingerprints: &[Fingerprint]) -> Vec<Option<Location>> {
        let (domain, held_segments) = (&self.domains[&job.domain_id], &self.clients[&job.client].segments);
        let find_match = |fingerprint: &Fingerprint, sealed: Option<Match<'_>>| {
            let sealed = sealed.filter(|(file, _)| job.encodings.contains_all(file.header.get_encodings()));
            sealed.map(|(file, page)| (file.get_id(), page)).or_else(|| {
                let mut epochs =
                    domain.epochs.iter().filter(|epoch| job.encodings.contains_all(epoch.encodings));
                epochs.find_map(|epoch| Some((epoch.id, epoch.pages.find_page(*fingerprint)?)))
            })
        };
        let mut matches: Vec<_> = fingerprints
            .iter()
            .zip(domain.store.index.find_pages(fingerprints))
            .map(|(fingerprint, sealed)| job.may_deduplicate.then(|| find_match(fingerprint, sealed))?)
            .collect();
        let own_id = domain.epochs.back().map(|epoch| epoch.id);
        let is_held = |id| Some(id) == own_id || held_segments.contains(&id);
        limit_new_segments(
            &mut matches,
            is_held,
            held_segments.len(),
            self.get_transmission_room(job.client).saturating_sub(1),
        );
        matches
    }

    fn finish_task(&mut self, domain_id: DomainId, epoch_id: SegmentId, result: io::Result<()>) {
        let epochs = &mut self.get_domain_mut(domain_id).epochs;
        let epoch =
            epochs.iter_mut().find(|epoch| epoch.id == epoch_id).expect("an epoch outlives its tasks");
        epoch.task_count -= 1;
        epoch.error = epoch.error.take().or(result.err());
        self.seal_finished_epochs(domain_id);
    }

    /// Epochs are sealed in order, because a request may refer to the pages of earlier ones.
    pub(super) fn seal_finished_epochs(&mut self, domain_id: DomainId) {
        while let Some(epoch) = self.domains[&domain_id].epochs.front().filter(|epoch| epoch.task_count == 0)
        {
            let is_open = self.domains[&domain_id].epochs.len() == 1 && epoch.is_open();
            let is_about_to_publish = |credit| matches!(credit, CreditState::Granted { time, .. } if time.elapsed() < EPOCH_DURATION);
            if is_open
                && self
                    .clients
                    .values()
                    .any(|client| client.domain_id == domain_id && is_about_to_publish(client.get_credit()))
            {
                return;
            }
            let epoch = self.get_domain_mut(domain_id).epochs.pop_front().expect("the epoch was just seen");
            self.seal_epoch(domain_id, epoch);
        }
    }

    fn seal_epoch(&mut self, domain_id: DomainId, epoch: Epoch) {
        let page_count: usize = epoch.jobs.iter().map(|job| job.new_page_count).sum();
        let writer = Arc::into_inner(epoch.writer).expect("a task drops its writer before it completes");
        let domain = self.get_domain_mut(domain_id);
        let result = match epoch.error {
            Some(error) => Err(error),
            None if page_count == 0 => Ok(0),
            None => writer
                .seal()
                .map(|file| domain.store.insert_file(file, Origin::Publication).get_charged_bytes()),
        };
        domain.reserved_bytes -= epoch.jobs.iter().map(|job| job.reserved_bytes).sum::<usize>();
        let segment_bytes = *result.as_ref().unwrap_or(&0);
        self.compaction_counters.published_bytes += segment_bytes;
        // The segment comes out of the pledges in proportion to their size, so the refunds never exceed the rest.
        let cost_bytes = segment_bytes + page_count * MAX_INDEX_BYTES_PER_PAGE;
        let get_stake = |job: &PlannedJob| {
            if job.new_page_count == 0 { 0 } else { job.job.pledged_bytes + job.reserved_bytes }
        };
        let total_stake: usize = epoch.jobs.iter().map(get_stake).sum();
        for planned in epoch.jobs {
            let share_bytes =
                (cost_bytes as u128 * get_stake(&planned) as u128).div_ceil(total_stake.max(1) as u128);
            let answer = match &result {
                Ok(_) => Ok((planned.segments, planned.references)),
                Err(error) => {
                    Err(RefusalReason::Internal.with_detail(format_args!("cannot write a segment: {error}")))
                }
            };
            self.finish_job(planned.job, usize::try_from(share_bytes).unwrap_or(usize::MAX), answer);
        }
    }

    /// Refunds the pledge less `cost_bytes`, and answers the client.
    fn finish_job(
        &mut self,
        job: Job,
        cost_bytes: usize,
        answer: Result<(Vec<SegmentId>, Vec<PageReference>), Refusal>,
    ) {
        self.get_domain_mut(job.domain_id).job_count -= 1;
        self.clients.entry(job.client).and_modify(|client| client.pledged_bytes -= job.pledged_bytes);
        self.needs_rebalancing = true;
        if !self.is_job_awaited(&job) {
            return;
        }
        self.grant_allowance(job.client, job.pledged_bytes.saturating_sub(cost_bytes));
        match answer.and_then(|(segments, references)| {
            self.deliver_segments(job.client, &segments).map(|()| (segments, references))
        }) {
            Ok((segments, references)) => {
                self.get_client_mut(job.client).set_credit(CreditState::Delivered { time: Instant::now() });
                self.send(job.client, &ServiceMessage::Published { segments, references });
            }
            Err(refusal) => self.refuse_publication(job.client, refusal),
        }
    }
}

/// Copies the pages with the ascending `indexes` out of `request`, which its client may be rewriting.
fn read_pages(request: &File, indexes: &[usize], mut pages: &mut [Page]) -> io::Result<()> {
    indexes.chunk_by(|first, second| first + 1 == *second).try_for_each(|run| {
        let destination = pages.split_off_mut(..run.len()).expect("there is a page per index");
        request.read_exact_at(destination.as_flattened_mut(), (run[0] * PAGE_SIZE) as u64)
    })
}
