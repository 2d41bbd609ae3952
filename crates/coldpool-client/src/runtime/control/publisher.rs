//! The client's side of publication: one credit at a time, for the job at the front.
//!
//! An isolated client usually [writes its own segment](writing). Otherwise the service encodes one batch while the
//! client validates the one before it. Validation reads the staged pages, so one request buffer serves both.

mod writing;

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use coldpool_linux::shared_buffer::SharedBuffer;
use coldpool_linux::thread::Yielder;
use coldpool_protocol::{
    Capabilities, ClientMessage, MAX_BATCH_PAGES, PageReference, Refusal, RefusalReason,
};
use coldpool_segment::{Fingerprint, PAGE_SIZE, SegmentId, get_max_segment_size};

use super::batch::{Batch, MAX_VALIDATION_WORKERS, PrepareError};
use super::batch_writer::BatchWriter;
use super::connection::Connection;
use super::eviction_job::{EvictionJob, JobOrigin, unstage_parts};
use super::request_cache::{RequestCache, count_credit_pages};
use crate::addresses::Addresses;
use crate::runtime::shared::Shared;
use crate::store::descriptor_limit::check_free_descriptors;

/// How long after its deadline a caller still waits for the control thread, which may be busy or lack a core.
pub const MAX_EVICTION_DELAY: Duration = Duration::from_secs(1);
/// How long pages stay staged for a service that does not answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long without a word from the service, no job keeps the clean pages of another in RAM.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A refusal for lack of memory or descriptors may end with the next compaction round, so a job retries
/// this often, at this interval, before it gives up.
const MAX_RETRY_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How often an explicit eviction looks for pages that have returned from the disk.
const UNSPILL_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
enum Exchange {
    #[default]
    Idle,
    AwaitingCredit,
    /// The batch of a `WriteCredit` was aborted, and the service has yet to be told.
    HoldingCredit,
    /// A credit has arrived whose segment reservation the spill file has yet to cover.
    AwaitingSpillSpace {
        credit_pages: usize,
    },
    /// `request` stays charged until the answer, even if `batch` was aborted: it lives on in the socket's queue.
    AwaitingAnswer {
        batch: Option<SentBatch>,
        request: SharedBuffer,
    },
    Writing {
        batch: SentBatch,
        writer: Box<BatchWriter>,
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
    is_incompressible: bool,
    is_room_reserved: bool,
    worker_count: usize,
}

/// Why a credit was returned unspent.
pub enum CreditError {
    NoMemory,
    /// [`Publisher::eviction_blocker`] has the reason.
    Blocked,
}

struct PreparedBatch {
    sent: SentBatch,
    fingerprints: Vec<Fingerprint>,
    descriptor: OwnedFd,
    may_deduplicate: bool,
}

#[derive(Default)]
pub struct Publisher {
    jobs: VecDeque<EvictionJob>,
    finished_jobs: Vec<EvictionJob>,
    exchange: Exchange,
    pub request_cache: RequestCache,
    next_ticket: u64,
    /// What a page has taken in the latest segment that the client wrote.
    page_bytes: Option<usize>,
    retry_count: usize,
    retry_time: Option<Instant>,
    /// Since when the front job has waited for a connection or a credit.
    stall_start_time: Option<Instant>,
    /// The operator's restore commands in progress.
    pub restore_command_count: usize,
    /// Why pages could not be staged, or the last batch could not be prepared.
    pub eviction_blocker: Option<String>,
    /// The last delivery was dropped, because its idle pages did not compress.
    pub has_incompressible_pages: bool,
}

impl Publisher {
    pub fn add_job(&mut self, job: EvictionJob) {
        self.jobs.push_back(job);
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Records that the release of a segment has restored `pages`, and whether it continues.
    pub fn record_returned_pages(&mut self, pages: &[usize], is_releasing: bool) {
        self.jobs.iter_mut().take(1).for_each(|job| job.record_returned_pages(pages, is_releasing));
    }

    pub fn has_idle_job(&self) -> bool {
        self.jobs.iter().any(|job| matches!(job.origin, JobOrigin::IdleTracker))
    }

    /// Returns whether pages may be staged. If not, `eviction_blocker` says why.
    pub fn check_staging(&mut self, shared: &Shared) -> bool {
        let check = || -> Result<(), PrepareError> {
            shared.check_direct_io()?;
            let segment_count = shared.store.segments.count_segments();
            Ok(check_free_descriptors(&shared.descriptors.lock(), segment_count)?)
        };
        let eviction_blocker = check().err().map(|error| error.to_string());
        if eviction_blocker != self.eviction_blocker {
            self.eviction_blocker = eviction_blocker;
            shared.lock().core.account.mark_changed();
        }
        self.eviction_blocker.is_none()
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
            Exchange::Writing { .. } => Some(Instant::now()),
            _ => None,
        };
        self.jobs
            .iter()
            .filter_map(EvictionJob::get_deadline)
            .chain(answer_deadline)
            .chain(self.retry_time)
            .chain(
                self.stall_start_time.map(|time| time + STALL_TIMEOUT).filter(|time| *time > Instant::now()),
            )
            .min()
    }

    /// Ends the jobs that satisfy `should_end`, with the pages that they have evicted so far.
    pub fn end_jobs(&mut self, shared: &Shared, reason: &str, should_end: impl Fn(&EvictionJob) -> bool) {
        if self.jobs.front().is_some_and(&should_end) {
            self.abort_batch(shared);
        }
        let (ended, remaining): (VecDeque<_>, _) = self.jobs.drain(..).partition(should_end);
        self.jobs = remaining;
        self.finished_jobs.extend(ended.into_iter().map(|mut job| {
            job.error = Some(reason.to_owned());
            job
        }));
    }

    /// Handles timeouts, and asks for a credit if a job has pages left.
    pub fn advance_jobs(&mut self, shared: &Shared, mut connection: Option<&mut Connection>) {
        let now = Instant::now();
        self.retry_time.take_if(|time| *time <= now);
        // The next turn commits what a job has written before its deadline.
        if matches!(self.exchange, Exchange::Writing { .. }) && self.jobs[0].has_expired() {
            return;
        }
        self.end_jobs(shared, "the timeout passed", |job| {
            job.get_deadline().is_some_and(|deadline| deadline <= now)
        });
        if matches!(&self.exchange, Exchange::AwaitingAnswer { batch: Some(sent), .. } if sent.deadline <= now)
        {
            self.abort_batch(shared);
        }
        if let Some(connection) = &mut connection {
            self.spend_credit_if_covered(shared, connection);
            if matches!(self.exchange, Exchange::HoldingCredit) {
                connection.send(&ClientMessage::ReturnCredit);
                self.exchange = Exchange::Idle;
            }
        }
        if matches!((&self.exchange, &connection), (Exchange::Idle, Some(_))) {
            self.stall_start_time = None;
        }
        let is_stalled = !self.is_awaiting_answer()
            && self.stall_start_time.is_some_and(|time| time + STALL_TIMEOUT <= now);
        while !self.is_awaiting_answer()
            && !matches!(self.exchange, Exchange::Writing { .. })
            && let Some(job) = self.jobs.front_mut()
        {
            // Eviction passes over a region that is being restored.
            if matches!(job.origin, JobOrigin::Operator { .. })
                && (self.restore_command_count > 0 || is_restoring(shared))
            {
                self.retry_time = Some(now + UNSPILL_POLL_INTERVAL);
                break;
            }
            if job.evict_clean_chunk(shared) {
                self.retry_time.get_or_insert(now);
                break;
            }
            let page_count = job.skip_to_candidates(shared);
            if page_count == 0 && (job.requeue_unspilled_pages(shared) || job.requeue_returned_pages()) {
                self.retry_time = Some(now + UNSPILL_POLL_INTERVAL);
                break;
            }
            if page_count == 0 {
                match (job.requeue_busy_parts(), job.describe_remaining_pages()) {
                    (Some(delay), _) => self.retry_time = Some(Instant::now() + delay),
                    (None, error) => self.finish_front_job(error),
                }
                continue;
            }
            if shared.lock().core.account.count_evictable_pages() == 0 {
                self.finish_front_job(None);
                continue;
            }
            if let (Exchange::Idle, None, Some(connection)) =
                (&self.exchange, self.retry_time, &mut connection)
            {
                self.request_credit(shared, connection, page_count);
            }
            let stall_duration = now - *self.stall_start_time.get_or_insert(now);
            if is_stalled
                && matches!(self.jobs[0].origin, JobOrigin::IdleTracker)
                && should_end_idle_job(shared, stall_duration)
            {
                self.finish_front_job(None);
                continue;
            }
            if is_stalled && let Some(index) = self.jobs.iter().position(EvictionJob::may_have_clean_pages) {
                self.jobs.make_contiguous()[..=index].rotate_right(1);
                continue;
            }
            break;
        }
        if self.jobs.is_empty() {
            shared.lock().core.account.allowance.expect_segment(0);
        }
        self.request_cache.trim_buffer(shared, !self.jobs.is_empty());
        if !matches!(self.exchange, Exchange::Writing { .. }) {
            self.request_cache.trim_workspaces(shared, !self.jobs.is_empty());
        }
    }

    fn request_credit(&mut self, shared: &Shared, connection: &mut Connection, page_count: usize) {
        let page_count = count_credit_pages(shared, page_count);
        let can_write = shared.store.segments.is_owned()
            && connection.capabilities.contains(Capabilities::WRITTEN_SEGMENTS);
        // A shortage waits for whichever job is at the front.
        let is_urgent = || shared.lock().core.get_shortfall() > 0;
        connection.send(&match can_write {
            true => ClientMessage::RequestWriteCredit { page_count, is_urgent: is_urgent() },
            false => ClientMessage::RequestCredit { page_count },
        });
        self.exchange = Exchange::AwaitingCredit;
    }

    /// Asks for the next credit before the last delivery is committed, and returns true, unless the job has
    /// no other page, is retrying, or needs the memory that the commit frees.
    pub fn request_early_credit(&mut self, shared: &Shared, connection: &mut Connection) -> bool {
        let is_memory_short = self.request_cache.is_memory_short(shared);
        // Until the commit, the distance to the minimum is unknown.
        let has_minimum = shared.lock().core.account.allowance.get_min_resident_bytes() > 0;
        let job = self.jobs.front_mut().filter(|job| job.may_deduplicate && !is_memory_short && !has_minimum);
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
        credit_pages: usize,
        needs_reservation: bool,
    ) {
        if !matches!(self.exchange, Exchange::AwaitingCredit) {
            return;
        }
        let segment_bytes = get_max_segment_size(credit_pages.min(MAX_BATCH_PAGES));
        shared.lock().core.account.allowance.expect_segment(if needs_reservation {
            segment_bytes
        } else {
            0
        });
        if needs_reservation {
            self.exchange = Exchange::AwaitingSpillSpace { credit_pages };
            self.spend_credit_if_covered(shared, connection);
        } else {
            self.spend_credit_or_retry(shared, connection, credit_pages, false);
        }
    }

    fn spend_credit_if_covered(&mut self, shared: &Shared, connection: &mut Connection) {
        let Exchange::AwaitingSpillSpace { credit_pages } = self.exchange else { return };
        let state = shared.lock();
        if !state.core.account.allowance.is_awaiting_spill_space(&state.core.account.get_footprint()) {
            drop(state);
            self.spend_credit_or_retry(shared, connection, credit_pages, true);
        }
    }

    fn spend_credit_or_retry(
        &mut self,
        shared: &Shared,
        connection: &mut Connection,
        credit_pages: usize,
        needs_reservation: bool,
    ) {
        let result = self.spend_credit(shared, connection, credit_pages, needs_reservation);
        self.handle_credit_result(result);
    }

    fn handle_credit_result(&mut self, result: Result<(), CreditError>) {
        match result {
            Ok(()) => {}
            Err(CreditError::NoMemory) => self.retry_later("a request exceeds the allowance".to_owned()),
            Err(CreditError::Blocked) => self.finish_front_job(self.eviction_blocker.clone()),
        }
    }

    /// Publishes the front job's next batch, or returns the credit. The job stays at the front.
    pub fn spend_credit(
        &mut self,
        shared: &Shared,
        connection: &mut Connection,
        credit_pages: usize,
        needs_reservation: bool,
    ) -> Result<(), CreditError> {
        (self.exchange, self.stall_start_time) = (Exchange::Idle, None);
        let result = match self.request_cache.take_buffer(shared, credit_pages, needs_reservation) {
            Ok(Some(mut request)) => match self.prepare_batch(shared, &mut request, credit_pages) {
                Ok(Some(PreparedBatch { sent, fingerprints, descriptor, may_deduplicate })) => {
                    let segment_bytes = get_max_segment_size(fingerprints.len());
                    let mut state = shared.lock();
                    let footprint = state.core.account.get_footprint();
                    let is_reserved = needs_reservation
                        && state.core.account.allowance.reserve_segment(&footprint, segment_bytes);
                    drop(state);
                    let segment_reservation_bytes = if is_reserved { segment_bytes } else { 0 };
                    let message =
                        ClientMessage::Publish { fingerprints, segment_reservation_bytes, may_deduplicate };
                    connection.send_with_descriptors(&message, vec![descriptor]);
                    self.exchange = Exchange::AwaitingAnswer { batch: Some(sent), request };
                    return Ok(());
                }
                result => {
                    self.request_cache.return_buffer(shared, request);
                    result.map(drop)
                }
            },
            Ok(None) => Err(CreditError::NoMemory),
            Err(error) => {
                self.eviction_blocker = Some(PrepareError::from(error).to_string());
                Err(CreditError::Blocked)
            }
        };
        connection.send(&ClientMessage::ReturnCredit);
        result
    }

    /// Ends the exchange, and keeps its buffer.
    fn return_request(&mut self, shared: &Shared) {
        if let Exchange::AwaitingAnswer { request, .. } =
            std::mem::replace(&mut self.exchange, Exchange::Idle)
        {
            self.request_cache.return_buffer(shared, request);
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
            return Err(CreditError::Blocked);
        }
        let Some(job) = self.jobs.front_mut() else { return Ok(None) };
        let progress = job.get_progress();
        let _step = progress.lock_step();
        let page_count = credit_pages
            .min(request.len() / PAGE_SIZE)
            .min(shared.lock().core.account.count_evictable_pages());
        let parts = job.stage_pages(shared, page_count);
        let mut batch = Batch::new(self.next_ticket);
        let result = batch
            .fill_request(shared, &parts, request)
            .and_then(|fingerprints| Ok((fingerprints, request.duplicate_descriptor()?)));
        self.next_ticket += batch.get_page_count() as u64;
        job.record_evicted_pages(&batch.evicted_pages);
        self.eviction_blocker = result.as_ref().err().map(ToString::to_string);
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
                Err(CreditError::Blocked)
            }
        }
    }

    /// Ends the exchange. Unless its batch was aborted, [`Self::commit_delivery`] must follow before the
    /// front job can change.
    pub fn accept_answer(
        &mut self,
        shared: &Shared,
        connection: &mut Connection,
        segments: Vec<SegmentId>,
        references: Vec<PageReference>,
    ) -> Option<Delivery> {
        let is_incompressible = std::mem::take(&mut connection.is_delivery_incompressible);
        let is_room_reserved = std::mem::take(&mut connection.is_segment_room_reserved);
        let Exchange::AwaitingAnswer { batch, .. } = &mut self.exchange else { return None };
        let sent = batch.take();
        self.return_request(shared);
        if sent.is_none() {
            connection.send(&ClientMessage::ReturnCredit);
        }
        let worker_count = MAX_VALIDATION_WORKERS;
        Some(Delivery {
            sent: sent?,
            segments,
            references,
            is_incompressible,
            is_room_reserved,
            worker_count,
        })
    }

    /// Validates `delivery`, and frees the pages that match. A mismatch also aborts the batch behind it.
    pub fn commit_delivery(&mut self, shared: &Shared, delivery: Delivery) {
        let Delivery {
            sent: SentBatch { mut batch, parts, .. },
            segments,
            references,
            is_incompressible,
            is_room_reserved,
            worker_count,
        } = delivery;
        let validation =
            batch.validate(shared, &segments, &references, (&self.request_cache.workspaces, worker_count));
        self.request_cache.trim_workspaces(shared, true);
        let job = self.jobs.front().expect("the job of a delivery is still at the front");
        let progress = job.get_progress();
        let _step = progress.lock_step();
        // The caller may have returned already, with a count that omits the batch.
        if job.get_deadline().is_some_and(|deadline| deadline.elapsed() >= MAX_EVICTION_DELAY) {
            batch.commit(shared, &[]);
            return unstage_parts(shared, &parts);
        }
        let has_gain = validation.stored_bytes < batch.get_page_count() * PAGE_SIZE / 8 * 7;
        if !has_gain && self.jobs.front().is_some_and(|job| job.origin.needs_gain()) {
            batch.commit(shared, &[]);
            self.abort_batch(shared);
            return self.finish_front_job(Some("the pages do not compress".to_owned()));
        }
        // Another VM may find its pages in a shared segment, so the service decides about those.
        let prefers_spilling = (is_incompressible || !has_gain && shared.store.segments.is_owned())
            && shared.store.has_spill_file();
        let was_declined = shared.store.segments.has_released_any(&segments);
        let idle_job = self.jobs.front_mut().filter(|job| matches!(job.origin, JobOrigin::IdleTracker));
        self.has_incompressible_pages = prefers_spilling && idle_job.is_some();
        if let Some(job) = idle_job.filter(|_| prefers_spilling) {
            batch.commit(shared, &[]);
            return job.incompressible_parts.extend(parts);
        }
        if let Some(job) = self.jobs.front_mut().filter(|_| prefers_spilling && is_room_reserved) {
            job.kept_count += batch.get_page_count();
            batch.commit(shared, &[]);
            return unstage_parts(shared, &parts);
        }
        let committed_count = batch.commit(shared, &validation.pages);
        if let freed_bytes @ 1.. = (committed_count * PAGE_SIZE).saturating_sub(validation.stored_bytes) {
            shared.run_step(&mut Yielder::default(), |state| state.core.record_compression(freed_bytes));
        }
        if validation.has_mismatch {
            shared.lock().counters.rejected_delivery_count += u64::from(!was_declined);
            self.abort_batch(shared);
        }
        if !validation.has_mismatch {
            self.retry_count = 0;
        }
        let job = self.jobs.front_mut().expect("the job of a delivery is still at the front");
        job.record_evicted_pages(&batch.evicted_pages[batch.evicted_pages.len() - committed_count..]);
        if !validation.has_mismatch {
            job.may_deduplicate = true;
        } else if std::mem::take(&mut job.may_deduplicate) {
            job.requeue(&parts, batch.evicted_pages);
        } else if was_declined {
            job.requeue(&parts, batch.evicted_pages);
            self.retry_later("the VM has no room for more segments".to_owned());
        } else {
            unstage_parts(shared, &parts);
            self.finish_front_job(Some("the service's segments do not match the VM's pages".to_owned()));
        }
    }

    pub fn handle_refusal(&mut self, shared: &Shared, refusal: Refusal) {
        self.end_exchange(shared);
        let error = format!("the service refused: {refusal}");
        match refusal.reason {
            RefusalReason::Budget | RefusalReason::Quota | RefusalReason::Descriptors => {
                self.retry_later(error)
            }
            _ => self.finish_front_job(Some(error)),
        }
    }

    /// Aborts the batch, if any, and uncharges its request. Call it when the service can no longer hold the request.
    pub fn end_exchange(&mut self, shared: &Shared) {
        self.abort_batch(shared);
        self.return_request(shared);
        self.request_cache.free_buffer(shared);
    }

    /// Returns the batch's pages to the front job.
    fn abort_batch(&mut self, shared: &Shared) {
        let batch = match &mut self.exchange {
            Exchange::AwaitingAnswer { batch, .. } => batch.take(),
            _ => self.abandon_segment(shared),
        };
        batch.into_iter().for_each(|batch| self.return_batch(shared, batch));
    }

    fn return_batch(&mut self, shared: &Shared, SentBatch { mut batch, parts, .. }: SentBatch) {
        if let Some(job) = self.jobs.front_mut() {
            batch.commit(shared, &[]);
            job.return_parts(shared, &parts, batch.evicted_pages);
        }
    }

    fn retry_later(&mut self, error: String) {
        self.retry_count += 1;
        if self.retry_count > MAX_RETRY_COUNT {
            self.finish_front_job(Some(error));
        } else {
            self.retry_time = Some(Instant::now() + RETRY_INTERVAL);
        }
    }

    fn finish_front_job(&mut self, error: Option<String>) {
        self.retry_count = 0;
        if let Some(mut job) = self.jobs.pop_front() {
            job.error = error;
            self.finished_jobs.push(job);
        }
    }
}

/// The idle tracker queues no job, and so evicts no clean page, before its last one has ended. But in a storm, a
/// credit is slow to come, and the pages of a job that ends must be found cold again.
fn should_end_idle_job(shared: &Shared, stall_duration: Duration) -> bool {
    let state = shared.lock();
    state.core.account.get_page_counts().kept > 0
        && (!shared.is_connected()
            || stall_duration >= state.speculation.get_reuse_period().max(ANSWER_TIMEOUT))
}

fn is_restoring(shared: &Shared) -> bool {
    let shards = &shared.lock().shards;
    shards.get_registered_ranges().iter().any(|range| shards.is_protected(range.start))
}
