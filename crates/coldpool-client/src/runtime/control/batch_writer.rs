//! Encodes an isolated VM's batch into a segment without the service, in turns between the control thread's other work.
//!
//! A turn takes only as many pages as would fit if none of them compressed, so no page is encoded in vain.

use std::io;
use std::sync::Arc;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::memfd::create_memfd;
use coldpool_linux::private_descriptors::make_private;
use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::Yielder;
use coldpool_protocol::footprint::count_reservable_pages;
use coldpool_protocol::{PageReference, WriteCredit, WrittenSegment};
use coldpool_segment::{
    Base, DomainId, DraftEncoder, GROUP_PAGES, MAX_SEGMENT_PAGES, PAGE_SIZE, Page, PageIndex, SegmentDraft,
    SegmentFormat, SegmentWriter,
};

use super::batch::{Batch, COPY_STEP_PAGES, PrepareError};
use crate::addresses::{Addresses, CHUNK_PAGES, split_aligned};
use crate::runtime::parallel::run_in_parallel;
use crate::runtime::shared::Shared;
use crate::store::segment_table::ValidatedSegment;

/// What a page of the batch takes on the heap until the commit, and at most in unused indexes of the segment.
pub const PAGE_METADATA_BYTES: usize = 160;
/// Bounds the time for which validation and the commit keep the control thread from its other work.
const MAX_PAGES_PER_THREAD: usize = 8192;

/// Who the segment belongs to, and what it may refer to.
pub struct SegmentScope {
    pub domain_id: DomainId,
    pub bases: Vec<Arc<Base>>,
}

/// The buffers of one thread. They fit in a bulk worker's charge, or in what validation takes after them.
struct Workspace {
    encoder: DraftEncoder,
    pages: MappedArray<Page>,
}

impl Workspace {
    fn new(draft: &SegmentDraft) -> io::Result<Self> {
        Ok(Self { encoder: draft.create_encoder()?, pages: MappedArray::new(COPY_STEP_PAGES)? })
    }
}

pub struct BatchWriter {
    draft: SegmentDraft,
    scope: SegmentScope,
    /// The reserved memory.
    max_bytes: usize,
    worker_count: usize,
    /// Those that no thread is using. Between two turns, there is at least one.
    workspaces: Mutex<Vec<Workspace>>,
    /// One for each page of the batch.
    page_indexes: Vec<PageIndex>,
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
        let writer = SegmentWriter::new(file, SegmentFormat::Records);
        let draft = SegmentDraft::new(writer, credit.codec, scope.bases.clone(), may_deduplicate);
        Ok(Self {
            workspaces: Mutex::new(vec![Workspace::new(&draft)?]),
            draft,
            scope,
            max_bytes,
            worker_count,
            page_indexes: Vec::new(),
            is_room_reserved: credit.is_room_reserved,
        })
    }

    pub fn get_worker_count(&self) -> usize {
        self.worker_count
    }

    /// The limit on the pages of the next turn. It is zero once the segment is full.
    pub fn count_turn_pages(&self) -> usize {
        let (thread_count, page_count) = (1 + self.worker_count, self.page_indexes.len());
        let record_bytes: usize =
            self.workspaces.lock().iter().map(|workspace| workspace.encoder.get_byte_count()).sum();
        let used_bytes = match page_count {
            0 => 0,
            _ => record_bytes + self.draft.get_table_bytes() + page_count * PAGE_METADATA_BYTES,
        };
        // Ever smaller turns would not repay their start.
        if used_bytes > self.max_bytes / 4 * 3 {
            return 0;
        }
        let count = count_reservable_pages(self.max_bytes - used_bytes, PAGE_METADATA_BYTES)
            .min((MAX_SEGMENT_PAGES - self.draft.get_index_count()) / GROUP_PAGES)
            .min((thread_count * MAX_PAGES_PER_THREAD).saturating_sub(page_count))
            .min(thread_count * CHUNK_PAGES);
        // A whole chunk is staged with one call.
        if count >= CHUNK_PAGES { count - count % CHUNK_PAGES } else { count }
    }

    /// Adds up to `max_count` staged pages of `parts`, each within one chunk, to `batch` and to the segment.
    pub fn write_pages(
        &mut self,
        shared: &Shared,
        batch: &mut Batch,
        parts: &[Addresses],
        max_count: usize,
    ) -> Result<(), PrepareError> {
        // A scan after staging spares `check_references` one under the lock.
        shared.check_direct_io()?;
        let list_steps = || parts.iter().flat_map(|part| split_aligned(part, COPY_STEP_PAGES * PAGE_SIZE));
        let end_count = batch.get_page_count() + max_count;
        self.page_indexes.resize(end_count, PageIndex(0));
        let worker_count = self.worker_count.min(list_steps().count() / 4);
        // A thread takes its step under the core's lock, so that the batch lists its pages in ascending order.
        let (cursor, first_error) = (Mutex::new((list_steps(), &mut *batch)), Mutex::new(None));
        let page_indexes = Mutex::new(&mut self.page_indexes);
        run_in_parallel(shared, worker_count, list_steps(), |turns| {
            let spare_workspace = self.workspaces.lock().pop();
            let Some(mut workspace) = spare_workspace.or_else(|| Workspace::new(&self.draft).ok()) else {
                return;
            };
            let (Workspace { encoder, pages }, mut yielder) = (&mut workspace, Yielder::default());
            for _ in turns {
                let positions = shared.run_step(&mut yielder, |state| {
                    let (steps, batch) = &mut *cursor.lock();
                    let (step, start) = (steps.next().expect("each item has a step"), batch.get_page_count());
                    let capacity = COPY_STEP_PAGES.min(end_count - start);
                    batch.copy_pages(&mut state.shards[&step], &step, &mut pages[..capacity]);
                    start..batch.get_page_count()
                });
                let indexes = &mut [PageIndex(0); COPY_STEP_PAGES][..positions.len()];
                if let Err(error) = self.draft.append_pages(encoder, &pages[..indexes.len()], indexes) {
                    *first_error.lock() = Some(error);
                    break;
                }
                page_indexes.lock()[positions].copy_from_slice(indexes);
            }
            self.workspaces.lock().push(workspace);
        });
        drop(cursor);
        self.page_indexes.truncate(batch.get_page_count());
        first_error.into_inner().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Returns the segment, what the service is told about it, and one reference for each page of the batch.
    pub fn seal(self) -> Result<(ValidatedSegment, WrittenSegment, Vec<PageReference>), PrepareError> {
        let (SegmentScope { domain_id, bases }, page_count) = (self.scope, self.draft.get_record_count());
        let encoders = self.workspaces.into_inner().into_iter().map(|workspace| workspace.encoder);
        let file = self.draft.seal(encoders, domain_id)?;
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
        let references = self.page_indexes.into_iter().map(|page| PageReference { segment_index: 0, page });
        Ok((segment, description, references.collect()))
    }
}
