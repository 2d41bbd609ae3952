//! Sizes a request buffer to the allowance, charges it, and keeps it for the next batch.
//!
//! A buffer per batch would take a fifth of a storm's CPU time (`journal/storm-throughput.md`).

use std::io;

use coldpool_linux::shared_buffer::SharedBuffer;
use coldpool_segment::{PAGE_SIZE, get_max_segment_size};

use super::escrow::Escrow;
use crate::allowance::EMERGENCY_MARGIN;
use crate::shared::Shared;

#[derive(Default)]
pub struct RequestCache {
    /// Still charged to the allowance.
    spare_buffer: Option<SharedBuffer>,
    /// The last credit needed a pledge, so the host is short of memory.
    needs_pledge: bool,
}

impl RequestCache {
    /// Returns a charged buffer for a credit, or `None` if not even one page fits. [`Self::return_buffer`] must follow.
    pub fn take_buffer(
        &mut self,
        shared: &Shared,
        escrow: &Escrow,
        credit_pages: usize,
        needs_pledge: bool,
    ) -> io::Result<Option<SharedBuffer>> {
        self.needs_pledge = needs_pledge;
        if let Some(buffer) =
            self.spare_buffer.take_if(|buffer| !needs_pledge && buffer.len() / PAGE_SIZE >= credit_pages)
        {
            return Ok(Some(buffer));
        }
        self.free_buffer(shared);
        match reserve_request_pages(shared, escrow, credit_pages, needs_pledge) * PAGE_SIZE {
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
        self.needs_pledge || shared.pager.lock().is_under_pressure()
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
/// Request and pledge come out of the client's own allowance, so a paused client ties up no shared
/// memory. Half of the emergency margin is enough to start; each commit then makes room for a larger batch.
fn reserve_request_pages(shared: &Shared, escrow: &Escrow, credit_pages: usize, needs_pledge: bool) -> usize {
    let mut pager = shared.pager.lock();
    let mut page_count = credit_pages.min(pager.get_buffer_room(EMERGENCY_MARGIN / 2) / PAGE_SIZE);
    if needs_pledge {
        let free_bytes = (pager.allowance_bytes + EMERGENCY_MARGIN / 2)
            .saturating_sub(pager.get_footprint().get_used_bytes());
        page_count = page_count.min(count_payable_pages(free_bytes, PAGE_SIZE));
        // A client that can pledge nothing publishes without a pledge, and the service decides.
        if let pledge_pages @ 1.. = count_payable_pages(escrow.get_pledge_limit(&pager), 0) {
            page_count = page_count.min(pledge_pages);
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
