//! One publication: copy staged pages for an encoder, validate its segments, commit.

use std::io;
use std::sync::Arc;

use coldpool_linux::shared_buffer::SharedBuffer;
use coldpool_linux::thread::Yielder;
use coldpool_protocol::PageReference;
use coldpool_segment::{Fingerprint, PAGE_SIZE, Page, PageReader, SegmentId};

use super::workspaces::{STEP_PAGES, Workspace, Workspaces};
use crate::addresses::{Addresses, CHUNK_SIZE, iterate_pages, split_aligned};
use crate::page_state::{SegmentLocation, SegmentSlot, Ticket};
use crate::runtime::parallel::{WorkQueue, count_useful_workers, run_in_parallel};
use crate::runtime::shared::{DirectIoError, Shared};
use crate::shard::{Shard, ValidatedPage};
use crate::store::descriptor_limit::DescriptorShortage;
use crate::store::segment_table::ValidatedSegment;

/// Pages that a thread takes at a time for their validation.
const WORK_ITEM_PAGES: usize = 4 * STEP_PAGES;
/// With more, validation would only wait longer for the next batch, which their memory makes smaller.
pub const MAX_VALIDATION_WORKERS: usize = 4;
/// Pages that are freed in one hold of the lock.
const COMMIT_STEP_SIZE: usize = 256 * PAGE_SIZE;

#[derive(Debug, thiserror::Error)]
pub enum PrepareError {
    #[error(transparent)]
    DirectIo(#[from] DirectIoError),
    #[error(transparent)]
    Descriptors(#[from] DescriptorShortage),
    #[error("cannot build a batch: {0}")]
    Io(#[from] io::Error),
}

/// A held segment that a message names.
pub type ResolvedSegment = Option<(SegmentSlot, Arc<ValidatedSegment>)>;

/// Looks up the segments of a message. One that the client refused or has closed resolves to `None`.
pub fn resolve_segments(shared: &Shared, ids: &[SegmentId]) -> Vec<ResolvedSegment> {
    ids.iter().map(|id| shared.store.segments.find_segment(*id)).collect()
}

/// Pages in the `Publishing` state. Page `n` of the request has ticket `first_ticket + n`.
pub struct Batch {
    first_ticket: u64,
    addresses: Vec<usize>,
    /// Pages that left RAM: as a fill pattern during the copy, or by the commit.
    pub evicted_pages: Vec<usize>,
}

pub struct Validation {
    /// One per page of the batch. A page that has left the batch since the copy has no proof.
    pub pages: Vec<Option<ValidatedPage>>,
    /// A reference was missing, did not decode, or decoded to other bytes.
    pub has_mismatch: bool,
    /// The share of the segments that the batch's pages take.
    pub stored_bytes: usize,
}

#[derive(Clone, Copy)]
enum Comparison {
    /// The page has left the batch, or no thread had buffers. It stays in RAM.
    Unchecked,
    Equal(ValidatedPage),
    Mismatch,
}

impl Batch {
    pub fn new(first_ticket: u64) -> Self {
        Self { first_ticket, addresses: Vec::new(), evicted_pages: Vec::new() }
    }

    pub fn get_page_count(&self) -> usize {
        self.addresses.len()
    }

    /// Copies the staged pages of `parts`, each within one chunk, into `request`, and returns their fingerprints.
    pub fn fill_request(
        &mut self,
        shared: &Shared,
        parts: &[Addresses],
        request: &mut SharedBuffer,
    ) -> Result<Vec<Fingerprint>, PrepareError> {
        // A scan after staging spares `check_references` one under the lock.
        shared.check_direct_io()?;
        let (mut fingerprints, mut yielder) = (Vec::new(), Yielder::default());
        for step in parts.iter().flat_map(|part| split_aligned(part, STEP_PAGES * PAGE_SIZE)) {
            request.populate(fingerprints.len() * PAGE_SIZE + step.len())?;
            let pages = request.as_chunks_mut().0;
            let unused_pages = &mut pages[fingerprints.len()..];
            shared.run_step(&mut yielder, |state| {
                self.copy_pages(&mut state.shards[&step], &step, unused_pages)
            });
            // The copies are still in the cache, so hashing them here costs a fraction of a later pass.
            fingerprints
                .extend(pages[fingerprints.len()..self.addresses.len()].iter().map(Fingerprint::compute));
        }
        Ok(fingerprints)
    }

    /// Adds the staged pages of `step` to the batch, as far as `copies` has room for them. Returns whether it is full.
    pub fn copy_pages(&mut self, shard: &mut Shard, step: &Addresses, mut copies: &mut [Page]) -> bool {
        let Some(filled_pages) = shard.prepare_publication(step) else { return false };
        self.evicted_pages.extend(filled_pages);
        for address in iterate_pages(step) {
            if !copies.is_empty()
                && let Some(page) = shard.publish_page(address, self.get_ticket(self.addresses.len()))
            {
                *copies.split_off_first_mut().expect("it is not empty") = *page;
                self.addresses.push(address);
            }
        }
        copies.is_empty()
    }

    /// Decodes every reference and compares it with the staged page. The request buffer is not needed.
    pub fn validate(
        &self,
        shared: &Shared,
        segment_ids: &[SegmentId],
        references: &[PageReference],
        (workspaces, max_worker_count): (&Workspaces, usize),
    ) -> Validation {
        let has_mismatch = references.len() != self.addresses.len();
        let mut validation =
            Validation { pages: vec![None; self.addresses.len()], has_mismatch, stored_bytes: 0 };
        if has_mismatch {
            return validation;
        }
        let segments = resolve_segments(shared, segment_ids);
        // Decoding in segment order reads each block once.
        let mut order: Vec<usize> = (0..references.len()).collect();
        order.sort_unstable_by_key(|index| (references[*index].segment_index, references[*index].page));
        validation.stored_bytes = (order.chunk_by(|first, second| references[*first] == references[*second]))
            .filter_map(|equal| segments.get(usize::from(references[equal[0]].segment_index))?.as_ref())
            .map(|(_, segment)| segment.get_page_cost())
            .sum();
        let mut results = vec![Comparison::Unchecked; order.len()];
        let worker_count = count_useful_workers(shared, order.len(), max_worker_count);
        let items = order.chunks(WORK_ITEM_PAGES).zip(results.chunks_mut(WORK_ITEM_PAGES));
        run_in_parallel(shared, worker_count, items, |items| {
            // A thread without buffers takes no item.
            let _ = workspaces.use_workspace(|Workspace { pages, reader, .. }| {
                let reader = reader
                    .take()
                    .map_or_else(PageReader::new, Ok)
                    .map(|new_reader| reader.insert(new_reader))?;
                self.compare_pages(shared, (&segments, references), (reader, pages), items);
                Ok(())
            });
        });
        for (index, result) in order.into_iter().zip(results) {
            match result {
                Comparison::Unchecked => {}
                Comparison::Equal(proof) => validation.pages[index] = Some(proof),
                Comparison::Mismatch => {
                    validation.has_mismatch = true;
                    // Otherwise the service would offer the page to every later VM.
                    if let Some(Some((slot, _))) = segments.get(usize::from(references[index].segment_index))
                    {
                        shared.store.segments.mark_suspect(*slot);
                    }
                }
            }
        }
        validation
    }

    /// Each of `items` has indexes of the batch, and their results.
    fn compare_pages<'a>(
        &self,
        shared: &Shared,
        (segments, references): (&[ResolvedSegment], &[PageReference]),
        (reader, decoded_pages): (&mut PageReader, &mut [Page]),
        items: &WorkQueue<impl Iterator<Item = (&'a [usize], &'a mut [Comparison])>>,
    ) {
        let mut yielder = Yielder::default();
        let steps = items
            .flat_map(|(indexes, results)| indexes.chunks(STEP_PAGES).zip(results.chunks_mut(STEP_PAGES)));
        for (step, results) in steps {
            let mut proofs = [None; STEP_PAGES];
            for ((index, decoded), proof) in step.iter().zip(&mut *decoded_pages).zip(&mut proofs) {
                yielder.yield_if_due();
                let PageReference { segment_index, page } = references[*index];
                if let Some(Some((slot, segment))) = segments.get(usize::from(segment_index))
                    && let Ok(bytes) = segment.read_page(reader, page)
                {
                    decoded.copy_from_slice(bytes);
                    let checksum = shared.checksum_key.compute_checksum(decoded);
                    *proof =
                        Some(ValidatedPage { location: SegmentLocation { slot: *slot, page }, checksum });
                }
            }
            items.run_step(shared, &mut yielder, |state| {
                for (((&index, decoded), proof), result) in
                    step.iter().zip(&*decoded_pages).zip(proofs).zip(results)
                {
                    if let Some(staged) = state.shards[self.addresses[index]]
                        .get_published_page(self.addresses[index], self.get_ticket(index))
                    {
                        *result = proof
                            .filter(|_| decoded == staged)
                            .map_or(Comparison::Mismatch, Comparison::Equal);
                    }
                }
            });
        }
    }

    /// Frees the validated pages that the guest has not touched since the copy, and returns their number.
    /// Every other page of the batch that is still staged leaves the `Publishing` state.
    pub fn commit(&mut self, shared: &Shared, results: &[Option<ValidatedPage>]) -> usize {
        let (mut yielder, mut index, mut committed_pages) = (Yielder::default(), 0, Vec::new());
        for step in
            self.addresses.chunk_by(|first, second| first / COMMIT_STEP_SIZE == second / COMMIT_STEP_SIZE)
        {
            shared.run_step(&mut yielder, |state| {
                for &address in step {
                    if state.shards[address].end_publication(
                        address,
                        self.get_ticket(index),
                        results.get(index).copied().flatten(),
                    ) {
                        committed_pages.push(address);
                    }
                    index += 1;
                }
                free_step(&mut state.shards[step[0]], step);
            });
        }
        self.evicted_pages.extend(&committed_pages);
        committed_pages.len()
    }

    fn get_ticket(&self, index: usize) -> Ticket {
        Ticket(self.first_ticket + index as u64)
    }
}

/// Frees the staging behind `addresses`, which lie in one chunk.
fn free_step(shard: &mut Shard, addresses: &[usize]) {
    const { assert!(CHUNK_SIZE.is_multiple_of(COMMIT_STEP_SIZE)) };
    if let (Some(first), Some(last)) = (addresses.iter().min(), addresses.iter().max()) {
        shard.free_unused_staging(&(*first..last + PAGE_SIZE));
    }
}
