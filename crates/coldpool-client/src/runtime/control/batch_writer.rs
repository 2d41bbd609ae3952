//! Encodes an isolated VM's batch into a segment without the service, in turns between the control thread's other work.
//!
//! A turn stages as many pages as will probably fit. Each of its steps sets aside room for pages that do not compress,
//! so the segment stays within its reservation, and no page is encoded in vain.

use std::io;
use std::sync::Arc;

use coldpool_linux::memfd::{create_memfd, flush_page_batch};
use coldpool_linux::private_descriptors::make_private;
use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::Yielder;
use coldpool_protocol::{PageReference, WriteCredit, WrittenSegment};
use coldpool_segment::{
    Base, DomainId, DraftEncoder, GROUP_PAGES, MAX_RECORD_SIZE, MAX_SEGMENT_PAGES, PAGE_SIZE, Page,
    PageIndex, SegmentDraft,
};

use super::batch::Batch;
use super::workspaces::{STEP_PAGES, Workspace, Workspaces};
use crate::addresses::{Addresses, CHUNK_PAGES, split_aligned};
use crate::runtime::parallel::run_in_parallel;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::store::segment_table::ValidatedSegment;

/// The largest record, and what its page takes at most in the segment's tables and on the heap until the commit.
pub const MAX_PAGE_BYTES: usize = MAX_RECORD_SIZE + 176;
/// Bounds the time between two turns of the control thread. Each turn needs a scan of the process's descriptors.
const MAX_TURN_PAGES_PER_THREAD: usize = 2048;
/// Bounds the time for which validation and the commit keep the control thread from its other work.
const MAX_PAGES_PER_THREAD: usize = 8192;

/// Who the segment belongs to, and what it may refer to.
pub struct SegmentScope {
    pub domain_id: DomainId,
    pub bases: Vec<Arc<Base>>,
}

/// What the threads of a turn change, one at a time.
struct Progress {
    /// One for each page of the batch.
    page_indexes: Vec<PageIndex>,
    /// The records and metadata of the finished steps, and the worst case of those in progress.
    used_bytes: usize,
    /// The steps that may have staged pages for which there was no room.
    unfinished_steps: Vec<Addresses>,
    first_error: Option<io::Error>,
}

pub struct BatchWriter {
    draft: SegmentDraft,
    scope: SegmentScope,
    /// The reserved memory.
    max_bytes: usize,
    worker_count: usize,
    progress: Mutex<Progress>,
    pub is_room_reserved: bool,
}

impl BatchWriter {
    /// The segment and the batch take up to `max_bytes`, and up to `worker_count` bulk workers encode it too.
    pub fn new(
        scope: SegmentScope,
        credit: WriteCredit,
        (max_bytes, worker_count): (usize, usize),
        may_deduplicate: bool,
    ) -> io::Result<Self> {
        let file = make_private(create_memfd("coldpool-segment")?.into()).into();
        let draft = SegmentDraft::new(file, credit.codec, scope.bases.clone(), may_deduplicate);
        // The file ends with a whole page.
        let used_bytes = draft.get_table_bytes() + PAGE_SIZE;
        let progress = Progress {
            page_indexes: Vec::new(),
            used_bytes,
            unfinished_steps: Vec::new(),
            first_error: None,
        };
        let (progress, is_room_reserved) = (Mutex::new(progress), credit.is_room_reserved);
        Ok(Self { draft, scope, max_bytes, worker_count, progress, is_room_reserved })
    }

    pub fn get_worker_count(&self) -> usize {
        self.worker_count
    }

    /// The memory that a page of the batch has taken on average.
    pub fn measure_page_bytes(&self) -> Option<usize> {
        let progress = self.progress.lock();
        progress.used_bytes.checked_div(progress.page_indexes.len())
    }

    /// The limit on the pages of the next turn, if they take `page_bytes` each. It is zero once the segment is full.
    pub fn count_turn_pages(&self, page_bytes: Option<usize>, is_urgent: bool) -> usize {
        let (thread_count, progress) = (1 + self.worker_count, self.progress.lock());
        let (page_count, free_bytes) =
            (progress.page_indexes.len(), self.max_bytes.saturating_sub(progress.used_bytes));
        // Ever smaller turns would not repay their start.
        if free_bytes < MAX_PAGE_BYTES || page_count > 0 && free_bytes < self.max_bytes / 3 {
            return 0;
        }
        let count = (free_bytes
            / page_bytes.map_or(MAX_PAGE_BYTES, |bytes| MAX_PAGE_BYTES.min(bytes * 5 / 4)))
        .min((MAX_SEGMENT_PAGES - self.draft.get_index_count()) / GROUP_PAGES)
        .min((thread_count * MAX_PAGES_PER_THREAD).saturating_sub(page_count))
        .min(thread_count * if is_urgent { CHUNK_PAGES } else { MAX_TURN_PAGES_PER_THREAD });
        // A whole chunk is staged with one call.
        if count >= CHUNK_PAGES { count - count % CHUNK_PAGES } else { count }
    }

    /// Adds up to `max_count` staged pages of `parts`, each within one chunk, to `batch` and to the segment. Returns the
    /// ranges that may have pages for which the segment has no room.
    pub fn write_pages(
        &mut self,
        (shared, workspaces): (&Shared, &Workspaces),
        batch: &mut Batch,
        parts: &[Addresses],
        max_count: usize,
    ) -> io::Result<Vec<Addresses>> {
        let list_steps = || parts.iter().flat_map(|part| split_aligned(part, STEP_PAGES * PAGE_SIZE));
        let end_count = batch.get_page_count() + max_count;
        let worker_count =
            if list_steps().nth(2 * self.worker_count).is_some() { self.worker_count } else { 0 };
        // A thread takes its step under the core's lock, so that the batch lists its pages in ascending order.
        let cursor = Mutex::new((list_steps(), batch));
        let copy_step = |state: &mut ClientState, pages: &mut [Page]| {
            let ((steps, batch), progress) = (&mut *cursor.lock(), &mut *self.progress.lock());
            let (step, start) = (steps.next().expect("each item has a step"), batch.get_page_count());
            let max_count = (step.len() / PAGE_SIZE).min(end_count - start);
            let count = max_count.min(self.max_bytes.saturating_sub(progress.used_bytes) / MAX_PAGE_BYTES);
            if batch.copy_pages(&mut state.shards[&step], &step, &mut pages[..count]) && count < max_count {
                progress.unfinished_steps.push(step);
            }
            progress.used_bytes += (batch.get_page_count() - start) * MAX_PAGE_BYTES;
            progress.page_indexes.resize(batch.get_page_count(), PageIndex(0));
            start..batch.get_page_count()
        };
        run_in_parallel(shared, worker_count, list_steps(), |items| {
            let result = workspaces.use_workspace(|Workspace { pages, encoder, .. }| {
                let encoder =
                    encoder.take().map_or_else(DraftEncoder::new, Ok).map(|new| encoder.insert(new))?;
                let mut yielder = Yielder::default();
                for _ in items {
                    let positions = items.run_step(shared, &mut yielder, |state| copy_step(state, pages));
                    let indexes = &mut [PageIndex(0); STEP_PAGES][..positions.len()];
                    let record_bytes = self.draft.append_pages(encoder, &pages[..indexes.len()], indexes)?;
                    let progress = &mut *self.progress.lock();
                    progress.used_bytes -= indexes.len() * MAX_RECORD_SIZE - record_bytes;
                    progress.page_indexes[positions].copy_from_slice(indexes);
                }
                Ok(())
            });
            if worker_count > 0 {
                flush_page_batch();
            }
            if let Err(error) = result {
                self.progress.lock().first_error = Some(error);
            }
        });
        let progress = self.progress.get_mut();
        progress.first_error.take().map_or(Ok(std::mem::take(&mut progress.unfinished_steps)), Err)
    }

    /// Returns the segment, what the service is told about it, and one reference for each page of the batch.
    pub fn seal(
        self,
        workspaces: &mut Workspaces,
    ) -> io::Result<(ValidatedSegment, WrittenSegment, Vec<PageReference>)> {
        let (SegmentScope { domain_id, bases }, page_count) = (self.scope, self.draft.get_record_count());
        let file = self.draft.seal(workspaces.iterate_encoders(), domain_id)?;
        let find_base = |id| bases.iter().find(|base| base.get_id() == id).cloned();
        let segment =
            ValidatedSegment::validate(file.into(), domain_id, find_base).map_err(io::Error::other)?;
        let (file, header) = (segment.get_file(), segment.get_header());
        let base_ids = coldpool_segment::read_base_ids(&segment, header)?;
        let description = WrittenSegment {
            id: segment.get_id(),
            size: file.get_size(),
            page_count,
            index_count: header.get_index_count(),
            bases: base_ids.into_iter().zip(coldpool_segment::read_base_savings(&segment, header)?).collect(),
        };
        let references = self
            .progress
            .into_inner()
            .page_indexes
            .into_iter()
            .map(|page| PageReference { segment_index: 0, page });
        Ok((segment, description, references.collect()))
    }
}
