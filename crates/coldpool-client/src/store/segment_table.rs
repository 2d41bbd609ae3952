//! The segments that the client holds. An open descriptor is the pin that keeps a segment alive.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use coldpool_linux::memfd::{SealError, SealedFile};
use coldpool_protocol::MAX_HELD_SEGMENTS;
use coldpool_segment::{
    Base, BaseError, BaseId, DomainId, EncodedPage, Header, PAGE_SIZE, Page, PageIndex, PageReader,
    ReadError, SegmentId, SegmentSource, read_base_ids, read_header,
};

use crate::page_state::{PageState, SegmentSlot};
use crate::store::descriptor_limit::renumber_descriptor;

#[derive(Debug, thiserror::Error)]
pub enum SegmentError {
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Base(#[from] BaseError),
    #[error("the decoded page fails the client's checksum")]
    Checksum,
}

/// A segment whose seals, size, version, identity and domain were checked.
pub struct ValidatedSegment {
    file: SealedFile,
    header: Header,
    /// Every base that its blocks refer to, so that none can be closed before the segment.
    bases: Vec<Arc<Base>>,
}

impl SegmentSource for ValidatedSegment {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn find_base(&self, id: BaseId) -> Option<&Base> {
        self.bases.iter().map(Arc::as_ref).find(|base| base.get_id() == id)
    }
}

impl ValidatedSegment {
    pub fn validate(
        descriptor: OwnedFd,
        domain_id: DomainId,
        find_base: impl Fn(BaseId) -> Option<Arc<Base>>,
    ) -> Result<Self, SegmentError> {
        let file = SealedFile::verify(renumber_descriptor(descriptor))?;
        let header =
            read_header(file.get_file(), file.get_size(), SegmentId(file.get_inode_number()), domain_id)?;
        let ids = read_base_ids(&file, &header).map_err(ReadError::Io)?.into_iter();
        let bases =
            ids.map(|id| find_base(id).ok_or(ReadError::MissingBase(id))).collect::<Result<_, _>>()?;
        Ok(Self { file, header, bases })
    }

    pub fn get_id(&self) -> SegmentId {
        self.header.get_id()
    }

    /// The average size of one page in the segment.
    pub fn get_page_cost(&self) -> usize {
        self.file.get_size() / self.header.get_index_count().max(1)
    }

    pub fn get_file(&self) -> &SealedFile {
        &self.file
    }

    pub fn read_page<'a>(&self, reader: &'a mut PageReader, index: PageIndex) -> Result<&'a Page, ReadError> {
        reader.read_page(self, &self.header, index)
    }

    pub fn read_encoded_page<'a>(
        &self,
        reader: &'a mut PageReader,
        index: PageIndex,
    ) -> Result<EncodedPage<'a>, ReadError> {
        reader.read_encoded_page(self, &self.header, index)
    }

    /// Reads an evicted page and checks it against the checksum that was recorded at its commit.
    pub fn read_verified_page<'a>(
        &self,
        reader: &'a mut PageReader,
        index: PageIndex,
        key: ChecksumKey,
        checksum: u32,
    ) -> Result<&'a Page, SegmentError> {
        let page = self.read_page(reader, index)?;
        if key.compute_checksum(page) == checksum { Ok(page) } else { Err(SegmentError::Checksum) }
    }
}

/// The random seed of this client's page checksums.
#[derive(Clone, Copy)]
pub struct ChecksumKey(pub u64);

impl ChecksumKey {
    #[expect(clippy::cast_possible_truncation, reason = "a page table entry holds 32 bits")]
    pub fn compute_checksum(self, page: &Page) -> u32 {
        twox_hash::XxHash3_64::oneshot_with_seed(self.0, page) as u32
    }
}

struct Entry {
    segment: Arc<ValidatedSegment>,
    reference_count: usize,
    /// The references of pages that are in RAM too.
    kept_count: usize,
    /// References dropped since the last report.
    dropped_count: usize,
    is_suspect: bool,
}

/// Only the control thread inserts and removes segments, so a slot keeps its meaning while that thread
/// works without the lock.
#[derive(Default)]
pub struct SegmentTable {
    entries: Vec<Option<Entry>>,
    /// The segments count against the client's allowance.
    pub is_owned: bool,
    total_bytes: usize,
    largest_bytes: usize,
    /// The size of the segments that have left the table and are still open.
    closing_bytes: usize,
    /// The latest valid segments that were closed or did not fit the allowance. Messages in flight may name them.
    released_ids: VecDeque<SegmentId>,
}

pub struct SegmentUsage {
    pub id: SegmentId,
    pub size: usize,
    /// What its evicted pages would take in RAM.
    pub live_bytes: usize,
}

impl SegmentTable {
    /// Adds `segment`, unless it is already held or the table is full.
    pub fn insert(&mut self, segment: ValidatedSegment) {
        if self.find_slot(segment.get_id()).is_some() {
            return;
        }
        self.released_ids.retain(|id| *id != segment.get_id());
        let entry = Some(Entry {
            segment: Arc::new(segment),
            reference_count: 0,
            kept_count: 0,
            dropped_count: 0,
            is_suspect: false,
        });
        match self.entries.iter().position(Option::is_none) {
            Some(index) => self.entries[index] = entry,
            None if self.entries.len() < MAX_HELD_SEGMENTS => self.entries.push(entry),
            None => {}
        }
        self.update_sizes();
    }

    pub fn record_declined_segment(&mut self, id: SegmentId) {
        self.released_ids.truncate(MAX_HELD_SEGMENTS);
        self.released_ids.push_front(id);
    }

    /// Whether references to `ids` can fail without any fault of the service.
    pub fn has_released_any(&self, ids: &[SegmentId]) -> bool {
        self.released_ids.iter().any(|id| ids.contains(id))
    }

    fn update_sizes(&mut self) {
        let sizes = self.iterate_segments().map(|segment| segment.get_file().get_size());
        (self.total_bytes, self.largest_bytes) =
            sizes.fold((0, 0), |(total, largest), size| (total + size, size.max(largest)));
    }

    pub fn get_owned_bytes(&self) -> Option<usize> {
        self.is_owned.then_some(self.total_bytes + self.closing_bytes)
    }

    pub fn get_largest_bytes(&self) -> usize {
        self.largest_bytes
    }

    /// Returns the segment, other than `kept_ids`, whose size exceeds that of its evicted pages by the most.
    pub fn find_sparsest(&self, kept_ids: &[SegmentId]) -> Option<SegmentUsage> {
        let usages = self.entries.iter().flatten().map(|entry| SegmentUsage {
            id: entry.segment.get_id(),
            size: entry.segment.get_file().get_size(),
            live_bytes: (entry.reference_count - entry.kept_count) * PAGE_SIZE,
        });
        usages
            .filter(|usage| !kept_ids.contains(&usage.id))
            .max_by_key(|usage| usage.size.cast_signed() - usage.live_bytes.cast_signed())
    }

    pub fn is_referenced(&self, slot: SegmentSlot) -> bool {
        self.entries[usize::from(slot.0)].as_ref().is_some_and(|entry| entry.reference_count > 0)
    }

    pub fn find_slot(&self, id: SegmentId) -> Option<SegmentSlot> {
        let has_id = |entry: &Option<Entry>| entry.as_ref().is_some_and(|entry| entry.segment.get_id() == id);
        (0..=u8::MAX).zip(&self.entries).find(|(_, entry)| has_id(entry)).map(|(index, _)| SegmentSlot(index))
    }

    pub fn get_segment(&self, slot: SegmentSlot) -> &Arc<ValidatedSegment> {
        &self.entries[usize::from(slot.0)].as_ref().expect("a referenced slot is occupied").segment
    }

    pub fn iterate_segments(&self) -> impl Iterator<Item = &Arc<ValidatedSegment>> {
        self.entries.iter().flatten().map(|entry| &entry.segment)
    }

    /// Records that a page has changed from `old_state` to `new_state`.
    pub fn update_references(&mut self, old_state: PageState, new_state: PageState) {
        let new_location = new_state.get_segment_location();
        if let Some(location) = new_location {
            let entry = self.get_entry_mut(location.slot);
            entry.reference_count += 1;
            entry.kept_count += usize::from(new_state.is_charged());
        }
        if let Some(location) = old_state.get_segment_location() {
            let entry = self.get_entry_mut(location.slot);
            entry.reference_count -= 1;
            entry.kept_count -= usize::from(old_state.is_charged());
            entry.dropped_count += usize::from(new_location != Some(location));
        }
    }

    pub fn mark_suspect(&mut self, slot: SegmentSlot) {
        self.get_entry_mut(slot).is_suspect = true;
    }

    /// Removes the segments without references, except `kept_ids`. Freeing one takes time, so drop them without
    /// the lock. They stay charged until [`Self::finish_closing`].
    pub fn take_unreferenced(&mut self, kept_ids: &[SegmentId]) -> Vec<Arc<ValidatedSegment>> {
        let is_unused =
            |entry: &mut Entry| entry.reference_count == 0 && !kept_ids.contains(&entry.segment.get_id());
        let entries = self.entries.iter_mut().filter_map(|entry| entry.take_if(is_unused));
        let segments: Vec<_> = entries.map(|entry| entry.segment).collect();
        segments.iter().for_each(|segment| self.record_declined_segment(segment.get_id()));
        self.closing_bytes += segments.iter().map(|segment| segment.get_file().get_size()).sum::<usize>();
        self.update_sizes();
        segments
    }

    pub fn finish_closing(&mut self) {
        self.closing_bytes = 0;
    }

    pub fn take_dropped_counts(&mut self) -> Vec<(SegmentId, usize)> {
        let entries = self.entries.iter_mut().flatten().filter(|entry| entry.dropped_count > 0);
        entries.map(|entry| (entry.segment.get_id(), std::mem::take(&mut entry.dropped_count))).collect()
    }

    pub fn take_suspects(&mut self) -> Vec<SegmentId> {
        let entries = self.entries.iter_mut().flatten();
        entries
            .filter_map(|entry| std::mem::take(&mut entry.is_suspect).then(|| entry.segment.get_id()))
            .collect()
    }

    fn get_entry_mut(&mut self, slot: SegmentSlot) -> &mut Entry {
        self.entries[usize::from(slot.0)].as_mut().expect("a referenced slot is occupied")
    }
}
