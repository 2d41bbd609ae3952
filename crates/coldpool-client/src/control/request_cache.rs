//! Sizes a request buffer to the allowance, charges it, and keeps it for the next batch.
//!
//! A buffer per batch would take a fifth of a storm's CPU time (`journal/storm-throughput.md`).

use std::io;

use coldpool_linux::shared_buffer::SharedBuffer;
use coldpool_protocol::footprint::PUBLICATION_MARGIN;
use coldpool_segment::{PAGE_SIZE, get_max_segment_size};

use crate::shared::Shared;

#[derive(Default)]
pub struct RequestCache {
    /// Still charged to the allowance.
    spare_buffer: Option<SharedBuffer>,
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
        if let Some(buffer) =
            self.spare_buffer.take_if(|buffer| !needs_reservation && buffer.len() / PAGE_SIZE >= credit_pages)
        {
            return Ok(Some(buffer));
        }
        self.free_buffer(shared);
        match reserve_request_pages(shared, credit_pages, needs_reservation) * PAGE_SIZE {
            0 => Ok(None),
            length => SharedBuffer::new("coldpool-request", length)
                .map(Some)
                .inspect_err(|_| shared.pager.lock().release_buffer(length)),
        }
    }

    /// No service may still be reading `buffer`, unless [`Self::free_buffer`] follows.
    pub fn return_buffer(&mut self, buffer: SharedBuffer) {
        self.spare_buffer = Some(buffer);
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

/// Charges a request of up to `credit_pages` pages to the allowance, and returns its page count.
///
/// Request and segment reservation come out of the client's own allowance, so a paused client ties up no shared
/// memory. Half of the publication margin is enough to start; each commit then makes room for a larger batch.
fn reserve_request_pages(shared: &Shared, credit_pages: usize, needs_reservation: bool) -> usize {
    let mut pager = shared.pager.lock();
    let mut page_count = credit_pages.min(pager.get_buffer_room(PUBLICATION_MARGIN / 2) / PAGE_SIZE);
    if needs_reservation {
        let free_bytes = (pager.allowance.get_bytes() + PUBLICATION_MARGIN / 2)
            .saturating_sub(pager.get_footprint().get_used_bytes());
        page_count = page_count.min(count_payable_pages(free_bytes, PAGE_SIZE));
        // A client that can reserve nothing publishes without a reservation, and the service decides.
        let limit_bytes = pager.allowance.get_segment_reservation_limit(&pager.get_footprint());
        if let payable_count @ 1.. = count_payable_pages(limit_bytes, 0) {
            page_count = page_count.min(payable_count);
        }
    }
    if page_count < credit_pages {
        pager.signal_pressure();
    }
    pager.charge_buffer(page_count * PAGE_SIZE);
    page_count
}

/// A number of pages whose largest segment, plus `extra_page_bytes` per page, fits in `bytes`.
fn count_payable_pages(bytes: usize, extra_page_bytes: usize) -> usize {
    // Covers a page's entries in the segment's tables. The size is also rounded up to a page.
    const TABLE_BYTES: usize = 32;
    const {
        assert!(
            get_max_segment_size(PAGE_SIZE) - get_max_segment_size(0)
                <= PAGE_SIZE * (PAGE_SIZE + TABLE_BYTES)
        )
    };
    bytes.saturating_sub(get_max_segment_size(0) + PAGE_SIZE) / (PAGE_SIZE + TABLE_BYTES + extra_page_bytes)
}
