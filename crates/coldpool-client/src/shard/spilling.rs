//! Moves staged pages into the spill file's slots. The disk calls in between need no lock.

use std::time::Instant;

use coldpool_segment::find_fill_pattern;

use super::state::Shard;
use crate::addresses::{Addresses, get_bounds, iterate_pages, iterate_runs};
use crate::page_state::{PageState, SegmentLocation, SpillLocation, Ticket, Transition};
use crate::store::spill_file::SpillWriter;

/// The publisher's tickets count up from 0, and never reach the spill thread's.
const FIRST_TICKET: u64 = 1 << 59;

/// Staged pages of one chunk that are on their way to the disk. A page that the guest touches loses the ticket.
pub struct SpillBatch {
    pub chunk_start: usize,
    pub addresses: Vec<usize>,
    ticket: Ticket,
    pub start_time: Instant,
}

impl Shard {
    /// Switches the page at `address` to the copy of its record at `to`. Returns false unless it was evicted to `from`.
    pub fn spill_record(&mut self, address: usize, from: SegmentLocation, to: SpillLocation) -> bool {
        self.table.apply_transition(address, Transition::SpillRecord { from, to })
    }

    /// Takes up to `page_count` staged pages of `chunk`. Returns `None` if they cannot be freed one by one.
    pub fn select_spill_batch(&mut self, chunk: &Addresses, page_count: usize) -> Option<SpillBatch> {
        if !self.split_staged_chunk(chunk.start) {
            let _ = self.unstage_range(chunk);
            return None;
        }
        let states = self.table.get_region(chunk.start)?.iterate_states(chunk);

        let pages: Vec<_> = states.filter(|(_, state)| state.is_staged()).take(page_count).collect();
        let ticket = Ticket(FIRST_TICKET + self.spill_batch_count);
        self.spill_batch_count += 1;

        for &(address, state) in &pages {
            // The service may never answer the request that has the page.
            if let PageState::Publishing(request_ticket) = state {
                self.table.apply_transition(address, Transition::Abort(request_ticket));
            }
            self.table.apply_transition(address, Transition::Publish(ticket));
        }
        let addresses = pages.into_iter().map(|(address, _)| address).collect();
        Some(SpillBatch { chunk_start: chunk.start, addresses, ticket, start_time: Instant::now() })
    }

    /// Copies the pages of `batch` into `writer`. Those that repeat one word need no disk.
    /// Returns false, and copies nothing, if a transfer may still write to one.
    pub fn copy_spill_batch(&mut self, batch: &SpillBatch, writer: &mut SpillWriter) -> bool {
        if batch.addresses.first().is_some_and(|address| !self.check_references(*address)) {
            return false;
        }
        iterate_runs(&batch.addresses).for_each(|run| self.fail_damaged_pages(&run));
        let mut filled_pages = Vec::new();
        for &address in &batch.addresses {
            let Some(page) = self.get_published_page(address, batch.ticket) else { continue };
            match find_fill_pattern(page) {
                Some(pattern) => {
                    self.table.apply_transition(address, Transition::Fill(pattern));
                    filled_pages.push(address);
                }
                None => _ = self.store.access_spill_file(|file| writer.add_page(file, address, page)),
            }
        }
        // During the write, such a page can be restored and staged again.
        if let Some(addresses) = get_bounds(&filled_pages) {
            self.free_unused_staging(&addresses);
        }
        true
    }

    /// Frees the pages that were written and have kept their ticket. The others stay in RAM.
    /// Returns how many pages of `batch` are no longer charged.
    pub fn finish_spill_batch(
        &mut self,
        batch: &SpillBatch,
        writer: &mut SpillWriter,
        is_written: bool,
    ) -> usize {
        for (address, location) in
            self.store.access_spill_file(|file| writer.finish_batch(file)).unwrap_or_default()
        {
            if is_written && self.table.get_state(address) == Some(PageState::Publishing(batch.ticket)) {
                self.table.apply_transition(address, Transition::Spill(location));
            } else {
                self.store.access_spill_file(|file| file.free_slot(location));
            }
        }
        let Some(addresses) = get_bounds(&batch.addresses) else { return 0 };
        for address in iterate_pages(&addresses) {
            self.table.apply_transition(address, Transition::Abort(batch.ticket));
        }
        self.free_unused_staging(&addresses);
        let is_freed = |address: &&usize| !self.table.get_state(**address).is_some_and(PageState::is_charged);
        batch.addresses.iter().filter(is_freed).count()
    }
}
