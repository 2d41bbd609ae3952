//! Spends a `WriteCredit`: the front job's next pages go into a segment that the client writes itself. It is then
//! validated and committed like one from the service.

use std::time::Instant;

use coldpool_protocol::{ClientMessage, WriteCredit};

use super::{CreditError, Delivery, Exchange, Publisher, SentBatch};
use crate::runtime::control::batch::{Batch, PrepareError};
use crate::runtime::control::batch_writer::{BatchWriter, SegmentScope};
use crate::runtime::control::connection::Connection;
use crate::runtime::control::request_cache::plan_segment;
use crate::runtime::shared::Shared;

/// A batch lists the pages that it has evicted as a fill pattern until its commit.
const MAX_FILLED_PAGES: usize = 16_384;

impl Publisher {
    pub fn begin_writing(
        &mut self,
        shared: &Shared,
        connection: &mut Connection,
        credit: WriteCredit,
        scope: SegmentScope,
    ) {
        if !matches!(self.exchange, Exchange::AwaitingCredit) {
            return;
        }
        (self.exchange, self.stall_start_time) = (Exchange::Idle, None);
        let result = self.open_segment(shared, credit, scope);
        if matches!(self.exchange, Exchange::Idle) {
            self.request_cache.release_segment(shared);
            connection.send(&ClientMessage::ReturnCredit);
        }
        self.handle_credit_result(result);
    }

    fn open_segment(
        &mut self,
        shared: &Shared,
        credit: WriteCredit,
        scope: SegmentScope,
    ) -> Result<(), CreditError> {
        if !self.check_staging(shared) {
            return Err(CreditError::Blocked);
        }
        let Some(job) = self.jobs.front() else { return Ok(()) };
        let (max_bytes, worker_count) = plan_segment(shared, &credit, job.count_remaining_pages());
        let bytes = self.request_cache.reserve_segment(shared, max_bytes);
        let writer =
            BatchWriter::new(scope, credit, (bytes, worker_count), job.may_deduplicate).map_err(|error| {
                self.eviction_blocker = Some(PrepareError::from(error).to_string());
                CreditError::Blocked
            })?;
        if writer.count_turn_pages(None, true) == 0 {
            return Err(CreditError::NoMemory);
        }
        let batch =
            SentBatch { batch: Batch::new(self.next_ticket), parts: Vec::new(), deadline: Instant::now() };
        self.exchange = Exchange::Writing { batch, writer: Box::new(writer) };
        Ok(())
    }

    /// Takes one turn, if a segment is being written. Returns whether the segment is finished, and may be unreferenced.
    pub fn continue_writing(&mut self, shared: &Shared, connection: &mut Connection) -> bool {
        let result = match self.write_pages(shared) {
            Ok(false) => return false,
            Ok(true) => self.finish_segment(shared, connection),
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.eviction_blocker = Some(error.to_string());
            self.abort_batch(shared);
            self.handle_credit_result(Err(CreditError::Blocked));
        }
        true
    }

    /// Returns whether the segment is due to be sealed.
    fn write_pages(&mut self, shared: &Shared) -> Result<bool, PrepareError> {
        let (Exchange::Writing { batch: SentBatch { batch, parts, .. }, writer }, Some(job)) =
            (&mut self.exchange, self.jobs.front_mut())
        else {
            return Ok(false);
        };
        let progress = job.get_progress();
        let _step = progress.lock_step();
        let (page_count, filled_count) = (batch.get_page_count(), batch.evicted_pages.len());
        let state = shared.lock();
        let evictable_count = state.core.account.count_evictable_pages().saturating_sub(page_count);
        let max_count =
            writer.count_turn_pages(self.page_bytes, state.core.get_shortfall() > 0).min(evictable_count);
        drop(state);
        let first_part = parts.len();
        parts.extend(job.stage_pages(shared, max_count));
        // A scan after staging spares `check_references` one under the lock.
        if !job.origin.takes_staged_only() {
            shared.check_direct_io()?;
        }
        let workspaces = &self.request_cache.workspaces;
        let result = writer.write_pages((shared, workspaces), batch, &parts[first_part..], max_count);
        self.next_ticket += (batch.get_page_count() - page_count) as u64;
        self.page_bytes = writer.measure_page_bytes().or(self.page_bytes);
        job.record_evicted_pages(&batch.evicted_pages[filled_count..]);
        let unfinished_steps = result?;
        if !unfinished_steps.is_empty() {
            job.return_parts(shared, &unfinished_steps, batch.evicted_pages.clone());
        }
        // Only the commit frees memory for the faults that wait.
        Ok(!unfinished_steps.is_empty()
            || max_count == evictable_count
            || job.count_remaining_pages() == 0
            || job.has_expired()
            || writer.count_turn_pages(self.page_bytes, false) == 0
            || batch.evicted_pages.len() >= MAX_FILLED_PAGES
            || shared.lock().core.waiters.is_waiting())
    }

    fn finish_segment(&mut self, shared: &Shared, connection: &mut Connection) -> Result<(), PrepareError> {
        let Exchange::Writing { batch: sent, writer } =
            std::mem::replace(&mut self.exchange, Exchange::HoldingCredit)
        else {
            return Ok(());
        };
        if sent.batch.get_page_count() == 0 {
            self.free_unfinished_segment(shared);
            return Ok(());
        }
        let (is_room_reserved, worker_count) = (writer.is_room_reserved, writer.get_worker_count());
        let (segment, description, references) = match writer.seal(&mut self.request_cache.workspaces) {
            Ok(sealed) => sealed,
            Err(error) => {
                self.free_unfinished_segment(shared);
                self.return_batch(shared, sent);
                return Err(error.into());
            }
        };
        self.request_cache.trim_workspaces(shared, true);
        let segments = vec![description.id];
        let is_accepted = self.request_cache.accept_owned_segment(shared, segment);
        self.request_cache.release_segment(shared);
        self.commit_delivery(
            shared,
            Delivery { sent, segments, references, is_incompressible: false, is_room_reserved, worker_count },
        );
        if is_accepted {
            connection.send(&ClientMessage::SegmentWritten(description));
            self.exchange = Exchange::Idle;
        }
        Ok(())
    }

    /// Its encoders can serve no other segment.
    fn free_unfinished_segment(&mut self, shared: &Shared) {
        self.request_cache.trim_workspaces(shared, false);
        self.request_cache.release_segment(shared);
    }

    /// Closes the segment that is being written, if any, and returns its batch.
    pub(super) fn abandon_segment(&mut self, shared: &Shared) -> Option<SentBatch> {
        match std::mem::replace(&mut self.exchange, Exchange::HoldingCredit) {
            Exchange::Writing { batch, writer } => {
                drop(writer);
                self.free_unfinished_segment(shared);
                Some(batch)
            }
            exchange => {
                self.exchange = exchange;
                None
            }
        }
    }
}
