//! Sizes a request buffer to the allowance, charges it, and keeps it for the next batch.
//!
//! A buffer per batch would take a fifth of a storm's CPU time (`journal/storm-throughput.md`).

use std::io;

use coldpool_linux::shared_buffer::SharedBuffer;

use coldpool_protocol::WriteCredit;
use coldpool_protocol::footprint::{PUBLICATION_MARGIN, count_reservable_pages, get_segment_limit};
use coldpool_segment::{PAGE_SIZE, get_max_segment_size};
use rustix::process::{Resource, getrlimit};

use super::batch::MAX_VALIDATION_WORKERS;
use super::batch_writer::MAX_PAGE_BYTES;
use super::workspaces::Workspaces;
use crate::allowance::{Purpose, Reservation};
use crate::core::Account;
use crate::runtime::parallel::count_useful_workers;
use crate::runtime::shared::Shared;
use crate::runtime::worker_counts::WorkerKind;
use crate::store::segment_table::ValidatedSegment;

/// More would only wait for the locks of the segment and the core. See `journal/written-segments.md`.
const MAX_WRITING_WORKERS: usize = 7;

#[derive(Default)]
pub struct RequestCache {
    spare_buffer: Option<SharedBuffer>,
    /// For the one buffer that exists, whether it is spare or in use.
    buffer_reservation: Reservation,
    /// For the owned segment that will answer the request.
    segment_reservation: Reservation,
    /// The last credit needed a segment reservation, so the host is short of memory.
    needs_reservation: bool,
    pub workspaces: Workspaces,
}

impl RequestCache {
    /// Returns a charged buffer for a credit, or `None` if not even one page fits. [`Self::return_buffer`] must follow.
    pub fn take_buffer(
        &mut self,
        shared: &Shared,
        credit_pages: usize,
        needs_reservation: bool,
    ) -> io::Result<Option<SharedBuffer>> {
        self.needs_reservation = needs_reservation;
        let mut state = shared.lock();
        let footprint = state.core.account.get_footprint();
        let get_owned_bytes =
            |page_count| footprint.owned_segment_bytes.map_or(0, |_| get_max_segment_size(page_count));
        let available_bytes = state
            .core
            .account
            .get_available_buffer_bytes(0)
            .min(get_max_owned_bytes(&state.core.account, false));
        let can_reuse = !needs_reservation && get_owned_bytes(credit_pages) <= available_bytes;
        let spare_buffer =
            self.spare_buffer.take_if(|buffer| can_reuse && buffer.len() / PAGE_SIZE >= credit_pages);
        let mut page_count = credit_pages;
        if spare_buffer.is_none() {
            state.run_unlocked(|| self.free_buffer(shared));
            page_count = count_request_pages(&state.core.account, credit_pages, needs_reservation);
            if page_count < credit_pages && !state.core.account.has_full_allowance() {
                state.core.signal_pressure();
            }
            if page_count == 0 {
                return Ok(None);
            }
            self.buffer_reservation =
                state.core.account.reserve_bytes(Purpose::Buffer, page_count * PAGE_SIZE);
        }
        self.segment_reservation =
            state.core.account.reserve_bytes(Purpose::Buffer, get_owned_bytes(page_count));
        drop(state);
        let buffer =
            spare_buffer.map_or_else(|| SharedBuffer::new("coldpool-request", page_count * PAGE_SIZE), Ok);
        buffer.map(Some).inspect_err(|_| {
            release_reservation(shared, &mut self.buffer_reservation);
            release_reservation(shared, &mut self.segment_reservation);
        })
    }

    /// Charges up to `max_bytes` for a segment that the client writes, and returns the amount.
    /// [`Self::release_segment`] must follow.
    pub fn reserve_segment(&mut self, shared: &Shared, max_bytes: usize) -> usize {
        self.free_buffer(shared);
        let mut state = shared.lock();
        let account = &state.core.account;
        let bytes = max_bytes.min(get_batch_bytes(account)).min(get_max_owned_bytes(account, false));
        self.segment_reservation = account.reserve_bytes(Purpose::Buffer, bytes);
        if bytes < max_bytes / 2 && !account.has_full_allowance() {
            state.core.signal_pressure();
        }
        bytes
    }

    pub fn release_segment(&mut self, shared: &Shared) {
        release_reservation(shared, &mut self.segment_reservation);
    }

    /// Adds an owned `segment` to the table if it fits, and returns whether it did. The reservation pays for it.
    pub fn accept_owned_segment(&mut self, shared: &Shared, segment: ValidatedSegment) -> bool {
        let (state, bytes) = (shared.lock(), segment.get_file().get_size());
        let account = &state.core.account;
        let fits = account.allowance.can_own_segment(
            &account.get_footprint(),
            bytes,
            self.segment_reservation.get_bytes(),
        );
        account.mark_changed();
        if fits {
            self.segment_reservation.release_bytes(bytes);
            shared.store.segments.insert_segment(segment);
        } else {
            shared.store.segments.record_declined_segment(segment.get_id());
        }
        fits
    }

    /// No service may still be reading `buffer`, unless [`Self::free_buffer`] follows.
    pub fn return_buffer(&mut self, shared: &Shared, buffer: SharedBuffer) {
        self.spare_buffer = Some(buffer);
        self.release_segment(shared);
    }

    pub fn free_buffer(&mut self, shared: &Shared) {
        if self.spare_buffer.take().is_some() {
            release_reservation(shared, &mut self.buffer_reservation);
        }
    }

    pub fn is_memory_short(&self, shared: &Shared) -> bool {
        self.needs_reservation || shared.lock().core.is_under_pressure()
    }

    /// Frees the workspaces that no bulk worker pays for. No segment may be in progress.
    pub fn trim_workspaces(&mut self, shared: &Shared, has_job: bool) {
        let worker_count = shared.lock().workers.get_count(WorkerKind::Bulk);
        self.workspaces.trim_to_workers(if has_job { worker_count } else { 0 });
    }

    /// Frees the spare buffer if no job is left for it or memory is short.
    pub fn trim_buffer(&mut self, shared: &Shared, has_job: bool) {
        if !has_job || self.is_memory_short(shared) {
            self.free_buffer(shared);
        }
    }
}

/// The credit to ask for, if `page_count` pages remain. A request and its owned segment would fill the buffer limit, so
/// they leave room for the workers that validate them.
pub fn count_credit_pages(shared: &Shared, page_count: usize) -> usize {
    let worker_bytes =
        count_useful_workers(shared, page_count, MAX_VALIDATION_WORKERS) * WorkerKind::Bulk.get_bytes();
    let footprint = shared.lock().core.account.get_footprint();
    let owned_limit = footprint.owned_segment_bytes.map_or(usize::MAX, |_| {
        count_reservable_pages(footprint.get_buffer_limit() - worker_bytes, PAGE_SIZE)
    });
    page_count.min(footprint.get_request_limit() / PAGE_SIZE).min(owned_limit)
}

/// The memory to ask for, and the number of bulk workers, for a segment that the client writes if `page_count` pages remain.
pub fn plan_segment(shared: &Shared, credit: &WriteCredit, page_count: usize) -> (usize, usize) {
    let worker_count = count_useful_workers(
        shared,
        page_count,
        credit.thread_count.saturating_sub(1).min(MAX_WRITING_WORKERS),
    );
    let footprint = shared.lock().core.account.get_footprint();
    let file_limit = getrlimit(Resource::Fsize).current.and_then(|limit| usize::try_from(limit).ok());
    let bytes = ((page_count + 2) * MAX_PAGE_BYTES)
        .min(footprint.get_buffer_limit() - worker_count * WorkerKind::Bulk.get_bytes())
        .min(get_segment_limit(footprint.region_bytes))
        .min(credit.max_segment_bytes)
        .min(file_limit.unwrap_or(usize::MAX));
    (bytes, worker_count)
}

/// The end of the hold resumes the faults that wait for the memory.
fn release_reservation(shared: &Shared, reservation: &mut Reservation) {
    let state = shared.lock();
    reservation.shrink_to(0);
    state.core.account.mark_changed();
}

/// The size of the largest owned segment that the client could accept as the answer to a new request.
fn get_max_owned_bytes(account: &Account, needs_new_buffer: bool) -> usize {
    let footprint = account.get_footprint();
    // A segment that becomes the largest counts twice against the headroom, and the previous largest only once.
    let bytes = footprint.largest_segment_bytes.saturating_add_signed(footprint.get_segment_headroom());
    account.allowance.get_max_segment_reservation(&footprint).min(bytes / (2 + usize::from(needs_new_buffer)))
}

/// The memory that a new request and its segment may take.
///
/// Both come out of the client's own allowance, so a paused client ties up no shared memory. Half of the
/// publication margin is enough to start; each commit then frees memory for a larger batch.
fn get_batch_bytes(account: &Account) -> usize {
    let mut available_bytes = account.get_available_buffer_bytes(PUBLICATION_MARGIN / 2);
    if let reserve_bytes @ 1.. = account.get_fault_reserve() {
        // A request that took all free memory would stop every fault until its commit.
        let free_bytes = account.get_free_bytes();
        let request_bytes =
            free_bytes.saturating_sub(reserve_bytes / 2).max(free_bytes.min(reserve_bytes / 2));
        available_bytes = available_bytes.min(request_bytes.max(PUBLICATION_MARGIN / 2));
    }
    available_bytes
}

/// The number of pages, up to `credit_pages`, for which a new request and its segment fit the allowance.
fn count_request_pages(account: &Account, credit_pages: usize, needs_reservation: bool) -> usize {
    let (footprint, available_bytes) = (account.get_footprint(), get_batch_bytes(account));
    let page_count = credit_pages.min(available_bytes / PAGE_SIZE);
    if footprint.owned_segment_bytes.is_some() {
        let segment_pages = count_reservable_pages(get_max_owned_bytes(account, true), 0);
        return page_count.min(segment_pages).min(count_reservable_pages(available_bytes, PAGE_SIZE));
    }
    if !needs_reservation {
        return page_count;
    }
    let free_bytes = (account.allowance.get_bytes() + PUBLICATION_MARGIN / 2)
        .saturating_sub(footprint.get_used_bytes())
        .min(account.allowance.get_buffer_capacity(&footprint));
    let page_count = page_count.min(count_reservable_pages(free_bytes, PAGE_SIZE));
    match count_reservable_pages(account.allowance.get_segment_reservation_limit(&footprint), 0) {
        // A client that can reserve nothing publishes without a reservation, and the service decides.
        0 => page_count,
        payable_count => page_count.min(payable_count),
    }
}
