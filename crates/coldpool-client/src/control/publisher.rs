//! The client's side of publication: one credit at a time, for the job at the front.
//!
//! The service encodes one batch while the client validates the one before it. Validation reads the staged
//! pages, so one request buffer serves both.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::shared_buffer::SharedBuffer;
use coldpool_protocol::{ClientMessage, PageReference, RefusalReason};
use coldpool_segment::{Fingerprint, PAGE_SIZE, SegmentId, get_max_segment_size};

use super::batch::{Batch, PrepareError, check_direct_io};
use super::connection::Connection;
use super::escrow::Escrow;
use super::eviction_job::{EvictionJob, JobOrigin};
use super::request_cache::RequestCache;
use crate::addresses::Addresses;
use crate::descriptor_limit::{DescriptorShortage, check_free_descriptors};
use crate::shared::Shared;

/// How long pages stay staged for a service that does not answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// A refusal for lack of memory or descriptors may end with the next compaction round, so a job retries
/// this often, at this interval, before it gives up.
const MAX_RETRY_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

enum Exchange {
    Idle,
    AwaitingCredit,
    /// `request` stays charged until the answer, even if `batch` was aborted: it lives on in the socket's queue.
    AwaitingAnswer {
        batch: Option<SentBatch>,
        request: SharedBuffer,
    },
}

struct SentBatch {
    batch: Batch,
    parts: Vec<Addresses>,
    deadline: Instant,
}

/// An answered batch that is not validated yet.
pub struct Delivery {
    sent: SentBatch,
    pub segments: Vec<SegmentId>,
    references: Vec<PageReference>,
}

/// Why a credit was returned unspent.
pub enum CreditError {
    NoMemory,
    /// [`Publisher::obstacle`] has the reason.
    Obstacle,
}

struct PreparedBatch {
    sent: SentBatch,
    fingerprints: Vec<Fingerprint>,
    descriptor: OwnedFd,
    may_deduplicate: bool,
}

pub struct Publisher {
    jobs: VecDeque<EvictionJob>,
    finished_jobs: Vec<EvictionJob>,
    exchange: Exchange,
    request_cache: RequestCache,
    next_ticket: u64,
    retry_count: usize,
    retry_time: Option<Instant>,
    descriptors: DescriptorDirectory,
    /// Why pages could not be staged, or the last batch could not be prepared.
    pub obstacle: Option<String>,
}

impl Publisher {
    pub fn new(descriptors: DescriptorDirectory) -> Self {
        Self {
            jobs: VecDeque::new(),
            finished_jobs: Vec::new(),
            exchange: Exchange::Idle,
            request_cache: RequestCache::default(),
            next_ticket: 0,
            retry_count: 0,
            retry_time: None,
            descriptors,
            obstacle: None,
        }
    }

    pub fn add_job(&mut self, job: EvictionJob) {
        self.jobs.push_back(job);
    }

    pub fn has_idle_job(&self) -> bool {
        self.jobs.iter().any(|job| matches!(job.origin, JobOrigin::IdleTracker))
    }

    /// Returns whether pages may be staged. If not, `obstacle` says why.
    pub fn check_staging(&mut self, shared: &Shared) -> bool {
        let segment_count = shared.pager.lock().segments.iterate_segments().count();
        let obstacle = check_direct_io(&mut self.descriptors)
            .and_then(|()| Ok(check_free_descriptors(&self.descriptors, segment_count)?))
            .err()
            .map(|error| error.to_string());
        if obstacle != self.obstacle {
            self.obstacle = obstacle;
            shared.pager.lock().mark_changed();
        }
        self.obstacle.is_none()
    }

    /// One delivery can bring many segments. The bound is looser than for staging, so that compaction can
    /// still replace them with fewer.
    pub fn check_segment_descriptor(&self, shared: &Shared) -> Result<(), DescriptorShortage> {
        check_free_descriptors(&self.descriptors, shared.pager.lock().segments.iterate_segments().count() / 2)
    }

    /// Whether the service may be about to refer to a segment that has no reference now.
    pub fn is_awaiting_answer(&self) -> bool {
        matches!(self.exchange, Exchange::AwaitingAnswer { batch: Some(_), .. })
    }

    pub fn take_finished_jobs(&mut self) -> Vec<EvictionJob> {
        std::mem::take(&mut self.finished_jobs)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let answer_deadline = match &self.exchange {
            Exchange::AwaitingAnswer { batch: Some(sent), .. } => Some(sent.deadline),
            _ => None,
        };
        self.jobs
            .iter()
            .filter_map(EvictionJob::get_deadline)
            .chain(answer_deadline)
            .chain(self.retry_time)
            .min()
    }

    /// Ends the jobs that satisfy `should_end`, with the pages that they have evicted so far.
    pub fn end_jobs(&mut self, shared: &Shared, should_end: impl Fn(&EvictionJob) -> bool) {
        if self.jobs.front().is_some_and(&should_end) {
            self.abort_batch(shared);
        }
        let (ended, remaining): (VecDeque<_>, _) = self.jobs.drain(..).partition(should_end);
        self.jobs = remaining;
        self.finished_jobs.extend(ended);
    }

    /// Handles timeouts, and asks for a credit if a job has pages left.
    pub fn advance(&mut self, shared: &Shared, connection: Option<&mut Connection>) {
        let now = Instant::now();
        self.retry_time.take_if(|time| *time <= now);
        self.end_jobs(shared, |job| job.get_deadline().is_some_and(|deadline| deadline <= now));
        if matches!(&self.exchange, Exchange::AwaitingAnswer { batch: Some(sent), .. } if sent.deadline <= now)
        {
            self.abort_batch(shared);
        }
        while !self.is_awaiting_answer()
            && let Some(job) = self.jobs.front_mut()
        {
            let page_count = job.skip_to_candidates(shared);
            if page_count == 0 {
                match job.requeue_unsplit_parts() {
                    Some(delay) => self.retry_time = Some(Instant::now() + delay),
                    None => self.finish_front_job(),
                }
                continue;
            }
            if let (Exchange::Idle, None, Some(connection)) = (&self.exchange, self.retry_time, connection) {
                self.request_credit(shared, connection, page_count);
            }
            break;
        }
        self.request_cache.trim_buffer(shared, !self.jobs.is_empty());
    }

    fn request_credit(&mut self, shared: &Shared, connection: &mut Connection, page_count: usize) {
        let request_limit = shared.pager.lock().get_footprint().get_request_limit();
        connection
            .send(&ClientMessage::RequestCredit { page_count: page_count.min(request_limit / PAGE_SIZE) });
        self.exchange = Exchange::AwaitingCredit;
    }

    /// Asks for the next credit before the last delivery is committed, and returns true, unless the job has
    /// no other page, is retrying, or needs the memory that the commit frees.
    pub fn request_early_credit(&mut self, shared: &Shared, connection: &mut Connection) -> bool {
        let is_memory_short = self.request_cache.is_memory_short(shared);
        let job = self.jobs.front_mut().filter(|job| job.may_deduplicate && !is_memory_short);
        let page_count = job.map_or(0, |job| job.skip_to_candidates(shared));
        if page_count > 0 {
            self.request_credit(shared, connection, page_count);
        }
        page_count > 0
    }

    pub fn handle_credit(
        &mut self,
        shared: &Shared,
        connection: &mut Connection,
        escrow: &mut Escrow,
        credit_pages: usize,
        needs_pledge: bool,
    ) {
        match self.spend_credit(shared, connection, escrow, credit_pages, needs_pledge) {
            Ok(()) => {}
            Err(CreditError::NoMemory) => self.retry_later(),
            Err(CreditError::Obstacle) => self.finish_front_job(),
        }
    }

    /// Publishes the front job's next batch, or returns the credit. The job stays at the front.
    pub fn spend_credit(
        &mut self,
        shared: &Shared,
        connection: &mut Connection,
        escrow: &mut Escrow,
        credit_pages: usize,
        needs_pledge: bool,
    ) -> Result<(), CreditError> {
        if !matches!(self.exchange, Exchange::AwaitingCredit) {
            return Ok(());
        }
        self.exchange = Exchange::Idle;
        let result = match self.request_cache.take_buffer(shared, escrow, credit_pages, needs_pledge) {
            Ok(Some(mut request)) => match self.prepare_batch(shared, &mut request, credit_pages) {
                Ok(Some(PreparedBatch { sent, fingerprints, descriptor, may_deduplicate })) => {
                    let segment_bytes = get_max_segment_size(fingerprints.len());
                    let pledged_bytes = if needs_pledge { escrow.pledge(shared, segment_bytes) } else { 0 };
                    let message = ClientMessage::Publish { fingerprints, pledged_bytes, may_deduplicate };
                    connection.send_with_descriptors(&message, vec![descriptor]);
                    self.exchange = Exchange::AwaitingAnswer { batch: Some(sent), request };
                    return Ok(());
                }
                result => {
                    self.request_cache.return_buffer(request);
                    result.map(drop)
                }
            },
            Ok(None) => Err(CreditError::NoMemory),
            Err(error) => {
                self.obstacle = Some(PrepareError::from(error).to_string());
                Err(CreditError::Obstacle)
            }
        };
        connection.send(&ClientMessage::ReturnCredit);
        result
    }

    /// Ends the exchange, and keeps its buffer.
    fn return_request(&mut self) {
        if let Exchange::AwaitingAnswer { request, .. } =
            std::mem::replace(&mut self.exchange, Exchange::Idle)
        {
            self.request_cache.return_buffer(request);
        }
    }

    /// Copies the front job's next batch into `request`. Returns `None` if no page needs a segment.
    fn prepare_batch(
        &mut self,
        shared: &Shared,
        request: &mut SharedBuffer,
        credit_pages: usize,
    ) -> Result<Option<PreparedBatch>, CreditError> {
        if !self.check_staging(shared) {
            return Err(CreditError::Obstacle);
        }
        let Some(job) = self.jobs.front_mut() else { return Ok(None) };
        let page_count = credit_pages.min(request.len() / PAGE_SIZE);
        let parts = job.stage_pages(shared, page_count);
        let mut batch = Batch::new(self.next_ticket);
        let result = batch
            .prepare(shared, &parts, request, &mut self.descriptors)
            .and_then(|fingerprints| Ok((fingerprints, request.duplicate_descriptor()?)));
        self.next_ticket += batch.get_page_count() as u64;
        job.evicted_count += batch.evicted_pages.len();
        self.obstacle = result.as_ref().err().map(ToString::to_string);
        match result {
            Ok((fingerprints, descriptor)) if !fingerprints.is_empty() => {
                let sent = SentBatch { batch, parts, deadline: Instant::now() + ANSWER_TIMEOUT };
                Ok(Some(PreparedBatch {
                    sent,
                    fingerprints,
                    descriptor,
                    may_deduplicate: job.may_deduplicate,
                }))
            }
            Ok(_) => Ok(None),
            Err(_) => {
                batch.commit(shared, &[]);
                unstage_parts(shared, &parts);
                job.requeue(&parts, batch.evicted_pages);
                Err(CreditError::Obstacle)
            }
        }
    }

    /// Ends the exchange. Unless its batch was aborted, [`Self::commit_delivery`] must follow before the
    /// front job can change.
    pub fn accept_answer(
        &mut self,
        connection: &mut Connection,
        segments: Vec<SegmentId>,
        references: Vec<PageReference>,
    ) -> Option<Delivery> {
        let Exchange::AwaitingAnswer { batch, .. } = &mut self.exchange else { return None };
        let sent = batch.take();
        self.return_request();
        if sent.is_none() {
            connection.send(&ClientMessage::ReturnCredit);
        }
        Some(Delivery { sent: sent?, segments, references })
    }

    /// Validates `delivery`, and frees the pages that match. A mismatch also aborts the batch behind it.
    pub fn commit_delivery(&mut self, shared: &Shared, delivery: Delivery) {
        let Delivery { sent: SentBatch { mut batch, parts, .. }, segments, references } = delivery;
        let validation = batch.validate(shared, &segments, &references);
        let committed_count = batch.commit(shared, &validation.pages);
        if validation.has_mismatch {
            shared.pager.lock().counters.rejected_delivery_count += 1;
            self.abort_batch(shared);
        }
        self.retry_count = 0;
        let job = self.jobs.front_mut().expect("the job of a delivery is still at the front");
        job.evicted_count += committed_count;
        if !validation.has_mismatch {
            job.may_deduplicate = true;
        } else if std::mem::take(&mut job.may_deduplicate) {
            job.requeue(&parts, batch.evicted_pages);
        } else {
            // The service cannot even store the client's own bytes.
            unstage_parts(shared, &parts);
            self.finish_front_job();
        }
    }

    pub fn handle_refusal(&mut self, shared: &Shared, reason: RefusalReason) {
        self.end_exchange(shared);
        match reason {
            RefusalReason::Budget | RefusalReason::Quota | RefusalReason::Descriptors => self.retry_later(),
            _ => self.finish_front_job(),
        }
    }

    /// Aborts the batch, if any, and uncharges its request. Call it when the service can no longer hold the request.
    pub fn end_exchange(&mut self, shared: &Shared) {
        self.abort_batch(shared);
        self.return_request();
        self.request_cache.free_buffer(shared);
    }

    /// Returns the batch's pages to the front job. Pages found cold stay staged, since that is their proof.
    fn abort_batch(&mut self, shared: &Shared) {
        if let Exchange::AwaitingAnswer { batch, .. } = &mut self.exchange
            && let (Some(SentBatch { mut batch, parts, .. }), Some(job)) =
                (batch.take(), self.jobs.front_mut())
        {
            batch.commit(shared, &[]);
            if !matches!(job.origin, JobOrigin::IdleTracker) {
                unstage_parts(shared, &parts);
            }
            job.requeue(&parts, batch.evicted_pages);
        }
    }

    fn retry_later(&mut self) {
        self.retry_count += 1;
        if self.retry_count > MAX_RETRY_COUNT {
            self.finish_front_job();
        } else {
            self.retry_time = Some(Instant::now() + RETRY_INTERVAL);
        }
    }

    fn finish_front_job(&mut self) {
        self.retry_count = 0;
        self.finished_jobs.extend(self.jobs.pop_front());
    }
}

fn unstage_parts(shared: &Shared, parts: &[Addresses]) {
    for part in parts {
        let mut pager = shared.pager.lock();
        let _ = pager.unstage_range(part);
        shared.unlock(pager);
    }
}
