//! Sizes a request buffer to the allowance, charges it, and keeps it for the next batch.
//!
//! A buffer per batch would take a fifth of a storm's CPU time (`journal/storm-throughput.md`).

use std::io;

use coldpool_linux::shared_buffer::SharedBuffer;
use coldpool_linux::sync::MutexGuard;
use coldpool_protocol::footprint::{PUBLICATION_MARGIN, count_reservable_pages};
use coldpool_segment::{PAGE_SIZE, get_max_segment_size};

use crate::pager::Pager;
use crate::runtime::shared::Shared;

#[derive(Default)]
pub struct RequestCache {
    /// Still charged to the allowance.
    spare_buffer: Option<SharedBuffer>,
    /// Charged as a buffer for the owned segment that will answer the request.
    reserved_segment_bytes: usize,
    /// The last credit needed a segment reservation, so the host is short of memory.
    needs_reservation: bool,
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
        let mut pager = shared.pager.lock();
        let footprint = pager.get_footprint();
        let get_owned_bytes =
            |page_count| footprint.owned_segment_bytes.map_or(0, |_| get_max_segment_size(page_count));
        let available_bytes = pager.get_available_buffer_bytes(0).min(get_max_owned_bytes(&pager, false));
        let can_reuse = !needs_reservation && get_owned_bytes(credit_pages) <= available_bytes;
        let spare_buffer =
            self.spare_buffer.take_if(|buffer| can_reuse && buffer.len() / PAGE_SIZE >= credit_pages);
        let mut page_count = credit_pages;
        if spare_buffer.is_none() {
            MutexGuard::unlocked(&mut pager, || self.free_buffer(shared));
            page_count = count_request_pages(&pager, credit_pages, needs_reservation);
            if page_count < credit_pages && !pager.has_full_allowance() {
                pager.signal_pressure();
            }
            if page_count == 0 {
                return Ok(None);
            }
            pager.charge_buffer(page_count * PAGE_SIZE);
        }
        self.reserved_segment_bytes = get_owned_bytes(page_count);
        pager.charge_buffer(self.reserved_segment_bytes);
        drop(pager);
        let buffer =
            spare_buffer.map_or_else(|| SharedBuffer::new("coldpool-request", page_count * PAGE_SIZE), Ok);
        buffer.map(Some).inspect_err(|_| {
            shared
                .pager
                .lock()
                .release_buffer(page_count * PAGE_SIZE + std::mem::take(&mut self.reserved_segment_bytes))
        })
    }

    /// Charges an owned segment of `bytes` that has arrived, if it fits. The caller then adds it to the table.
    pub fn claim_segment_bytes(&mut self, pager: &mut Pager, bytes: usize) -> bool {
        let fits =
            pager.allowance.can_own_segment(&pager.get_footprint(), bytes, self.reserved_segment_bytes);
        let used_bytes = if fits { bytes.min(self.reserved_segment_bytes) } else { 0 };
        self.reserved_segment_bytes -= used_bytes;
        pager.release_buffer(used_bytes);
        fits
    }

    /// No service may still be reading `buffer`, unless [`Self::free_buffer`] follows.
    pub fn return_buffer(&mut self, shared: &Shared, buffer: SharedBuffer) {
        self.spare_buffer = Some(buffer);
        shared.pager.lock().release_buffer(std::mem::take(&mut self.reserved_segment_bytes));
    }

    pub fn free_buffer(&mut self, shared: &Shared) {
        if let Some(length) = self.spare_buffer.take().map(|buffer| buffer.len()) {
            shared.pager.lock().release_buffer(length);
        }
    }

    pub fn is_memory_short(&self, shared: &Shared) -> bool {
        self.needs_reservation || shared.pager.lock().is_under_pressure()
    }

    /// Frees the spare buffer if no job is left for it or memory is short.
    pub fn trim_buffer(&mut self, shared: &Shared, has_job: bool) {
        if !has_job || self.is_memory_short(shared) {
            self.free_buffer(shared);
        }
    }
}

/// The size of the largest owned segment that the client could accept as the answer to a new request.
fn get_max_owned_bytes(pager: &Pager, needs_new_buffer: bool) -> usize {
    let footprint = pager.get_footprint();
    // A segment that becomes the largest counts twice against the headroom, and the previous largest only once.
    let bytes = footprint.largest_segment_bytes.saturating_add_signed(footprint.get_segment_headroom());
    pager.allowance.get_max_segment_reservation(&footprint).min(bytes / (2 + usize::from(needs_new_buffer)))
}

/// The number of pages, up to `credit_pages`, for which a new request and its segment fit the allowance.
///
/// Both come out of the client's own allowance, so a paused client ties up no shared memory. Half of the
/// publication margin is enough to start; each commit then frees memory for a larger batch.
fn count_request_pages(pager: &Pager, credit_pages: usize, needs_reservation: bool) -> usize {
    let (footprint, mut available_bytes) =
        (pager.get_footprint(), pager.get_available_buffer_bytes(PUBLICATION_MARGIN / 2));
    if let reserve_bytes @ 1.. = pager.get_fault_reserve() {
        // A request that took all free memory would stop every fault until its commit.
        let free_bytes = pager.get_free_bytes();
        let request_bytes =
            free_bytes.saturating_sub(reserve_bytes / 2).max(free_bytes.min(reserve_bytes / 2));
        available_bytes = available_bytes.min(request_bytes.max(PUBLICATION_MARGIN / 2));
    }
    let page_count = credit_pages.min(available_bytes / PAGE_SIZE);
    if footprint.owned_segment_bytes.is_some() {
        let segment_pages = count_reservable_pages(get_max_owned_bytes(pager, true), 0);
        return page_count.min(segment_pages).min(count_reservable_pages(available_bytes, PAGE_SIZE));
    }
    if !needs_reservation {
        return page_count;
    }
    let free_bytes = (pager.allowance.get_bytes() + PUBLICATION_MARGIN / 2)
        .saturating_sub(footprint.get_used_bytes())
        .min(pager.allowance.get_buffer_capacity(&footprint));
    let page_count = page_count.min(count_reservable_pages(free_bytes, PAGE_SIZE));
    match count_reservable_pages(pager.allowance.get_segment_reservation_limit(&footprint), 0) {
        // A client that can reserve nothing publishes without a reservation, and the service decides.
        0 => page_count,
        payable_count => page_count.min(payable_count),
    }
}
