//! The segments that the client holds. An open descriptor is the pin that keeps a segment alive.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use coldpool_linux::memfd::{SealError, SealedFile};
use coldpool_protocol::{BASIC_SEGMENT_LIMIT, MAX_HELD_SEGMENTS};
use coldpool_segment::{
    Base, BaseError, BaseId, DomainId, Header, PAGE_SIZE, Page, PageComparator, PageIndex, PageReader,
    ReadError, Record, SegmentFormat, SegmentId, SegmentSource, read_base_ids, read_header,
};

use crate::allowance::{Gauge, MemoryUsage, SegmentUsage};
use crate::page_state::{MAX_SEGMENT_SLOTS, PageState, SegmentSlot};
use crate::store::descriptor_limit::{raise_descriptor_limit, renumber_descriptor};
use crate::store::packed_slot::RecordOrigin;
use crate::sync::{Mutex, MutexGuard};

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
    origin: RecordOrigin,
}

impl SegmentSource for ValidatedSegment {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn find_base(&self, id: BaseId) -> Option<&Base> {
        self.origin.find_base(id)
    }

    fn get_base_id(&self, _: &Header, position: usize) -> Option<BaseId> {
        self.origin.bases.get(position).map(|base| base.get_id())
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
        Ok(Self { file, origin: RecordOrigin { header, bases } })
    }

    pub fn get_id(&self) -> SegmentId {
        self.origin.header.get_id()
    }

    pub fn get_header(&self) -> &Header {
        &self.origin.header
    }

    /// The average size of one page in the segment.
    pub fn get_page_cost(&self) -> usize {
        self.file.get_size() / self.origin.header.get_index_count().max(1)
    }

    pub fn get_origin(&self) -> &RecordOrigin {
        &self.origin
    }

    pub fn get_file(&self) -> &SealedFile {
        &self.file
    }

    pub fn read_page<'a>(&self, reader: &'a mut PageReader, index: PageIndex) -> Result<&'a Page, ReadError> {
        reader.read_page(self, &self.origin.header, index)
    }

    /// Returns the stored record of a page, unless the segment has blocks or the record is unreadable.
    pub fn read_record<'a>(&self, reader: &'a mut PageReader, index: PageIndex) -> Option<Record<'a>> {
        let has_records = self.origin.header.get_format() == SegmentFormat::Records;
        has_records.then(|| reader.read_record(self, &self.origin.header, index).ok()).flatten()
    }

    /// Whether page `indexes[0]` of this segment equals page `indexes[1]` of `other`.
    pub fn has_equal_page(
        &self,
        other: &Self,
        indexes: [PageIndex; 2],
        comparator: &mut PageComparator,
    ) -> bool {
        comparator
            .are_pages_equal([(self, &self.origin.header), (other, &other.origin.header)], indexes)
            .unwrap_or(false)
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

const SLOTS_PER_GROUP: usize = 64;
const _: () = assert!(MAX_HELD_SEGMENTS <= MAX_SEGMENT_SLOTS);

struct Entry {
    segment: Arc<ValidatedSegment>,
    /// With `size`, a copy that spares a search of the table its cache misses.
    id: SegmentId,
    size: usize,
    is_suspect: bool,
}

#[derive(Default)]
struct Slots {
    entries: Vec<Option<Entry>>,
    /// The size of the segments that have left the table and are still open.
    closing_bytes: usize,
    /// The latest valid segments that were closed or did not fit the allowance. Messages in flight may name them.
    released_ids: VecDeque<SegmentId>,
}

impl Slots {
    fn iterate_entries(&self) -> impl Iterator<Item = (SegmentSlot, &Entry)> {
        let entries = (0..=u16::MAX).map(SegmentSlot).zip(&self.entries);
        entries.filter_map(|(slot, entry)| Some((slot, entry.as_ref()?)))
    }

    fn find_entry(&self, id: SegmentId) -> Option<(SegmentSlot, &Entry)> {
        self.iterate_entries().find(|(_, entry)| entry.id == id)
    }

    fn get_entry_mut(&mut self, slot: SegmentSlot) -> &mut Entry {
        self.entries[usize::from(slot.0)].as_mut().expect("a referenced slot is occupied")
    }

    fn record_release(&mut self, id: SegmentId) {
        self.released_ids.truncate(BASIC_SEGMENT_LIMIT.max(self.entries.len()));
        self.released_ids.push_front(id);
    }

    fn iterate_sizes(&self) -> impl Iterator<Item = usize> {
        self.iterate_entries().map(|(_, entry)| entry.size)
    }
}

/// The page states that name one slot.
#[derive(Default)]
struct ReferenceCounts {
    total: AtomicUsize,
    /// Those of pages that are not in RAM.
    evicted: AtomicUsize,
    /// Those that were dropped since the last report.
    dropped: AtomicUsize,
    /// How often a page has returned from the segment.
    refaults: AtomicUsize,
    /// Those of pages in RAM that a report has already counted as dropped.
    reported_kept: AtomicUsize,
}

impl ReferenceCounts {
    /// With `includes_kept`, a page counts as soon as it is in RAM, and not again when it gives up its reference.
    fn take_dropped_count(&self, includes_kept: bool) -> usize {
        let (reported_count, dropped_count) = (self.reported_kept.load(SeqCst), self.dropped.swap(0, SeqCst));
        let kept_count = self.total.load(SeqCst).saturating_sub(self.evicted.load(SeqCst));
        let kept_count = if includes_kept { kept_count } else { kept_count.min(reported_count) };
        self.reported_kept.store(kept_count, SeqCst);
        (dropped_count + kept_count).saturating_sub(reported_count)
    }
}

/// Only the control thread inserts and removes segments, and gives one its first reference. So a slot keeps its meaning
/// while that thread works without a lock.
pub struct SegmentTable {
    slots: Mutex<Slots>,
    /// Indexed by slot, in groups that are allocated with their first segment.
    references: [OnceLock<Box<[ReferenceCounts]>>; MAX_SEGMENT_SLOTS / SLOTS_PER_GROUP],
    usage: Arc<MemoryUsage>,
}

impl SegmentTable {
    pub fn new(usage: Arc<MemoryUsage>) -> Self {
        Self { slots: Mutex::default(), references: Default::default(), usage }
    }

    /// Whether the segments count against the client's allowance.
    pub fn is_owned(&self) -> bool {
        self.usage.owns_segments()
    }

    pub fn take_ownership(&self) {
        self.usage.take_segment_ownership();
    }

    /// Adds `segment`, unless it is already held or the table is full.
    pub fn insert_segment(&self, segment: ValidatedSegment) {
        let mut slots = self.slots.lock();
        if slots.find_entry(segment.get_id()).is_some() {
            return;
        }
        slots.released_ids.retain(|id| *id != segment.get_id());
        let index = slots.entries.iter().position(Option::is_none).unwrap_or(slots.entries.len());
        let Some(slot) = u16::try_from(index).ok().filter(|_| index < MAX_SEGMENT_SLOTS) else { return };
        if index == slots.entries.len() {
            slots.entries.push(None);
            if index >= BASIC_SEGMENT_LIMIT {
                raise_descriptor_limit(1);
            }
        }
        let (id, size) = (segment.get_id(), segment.get_file().get_size());
        slots.entries[index] = Some(Entry { segment: Arc::new(segment), id, size, is_suspect: false });
        let references = self.get_references(SegmentSlot(slot));
        [&references.dropped, &references.refaults, &references.reported_kept]
            .into_iter()
            .for_each(|count| count.store(0, SeqCst));
        self.report_sizes(&slots);
    }

    pub fn record_declined_segment(&self, id: SegmentId) {
        self.slots.lock().record_release(id);
    }

    /// Whether references to `ids` can fail without any fault of the service.
    pub fn has_released_any(&self, ids: &[SegmentId]) -> bool {
        self.slots.lock().released_ids.iter().any(|id| ids.contains(id))
    }

    fn report_sizes(&self, slots: &Slots) {
        self.usage.set_gauge(Gauge::SegmentBytes, slots.iterate_sizes().sum::<usize>() + slots.closing_bytes);
        self.usage.set_gauge(Gauge::LargestSegmentBytes, slots.iterate_sizes().max().unwrap_or(0));
    }

    pub fn count_segments(&self) -> usize {
        self.slots.lock().iterate_entries().count()
    }

    pub fn sum_bytes(&self) -> usize {
        self.slots.lock().iterate_sizes().sum()
    }

    pub fn list_usages(&self) -> Vec<SegmentUsage> {
        let get_usage = |(slot, entry): (SegmentSlot, &Entry)| SegmentUsage {
            id: entry.id,
            size: entry.size,
            live_bytes: self.get_references(slot).evicted.load(SeqCst) * PAGE_SIZE,
            refault_count: self.get_references(slot).refaults.load(SeqCst),
        };
        self.slots.lock().iterate_entries().map(get_usage).collect()
    }

    /// Returns the segment, other than `kept_ids`, whose size exceeds that of its evicted pages by the most.
    pub fn find_sparsest(&self, kept_ids: &[SegmentId]) -> Option<SegmentUsage> {
        (self.list_usages().into_iter())
            .filter(|usage| !kept_ids.contains(&usage.id))
            .max_by_key(|usage| usage.size.cast_signed() - usage.live_bytes.cast_signed())
    }

    pub fn is_referenced(&self, slot: SegmentSlot) -> bool {
        self.get_references(slot).total.load(SeqCst) > 0
    }

    /// Returns `None` for a segment that the client refused or has closed.
    pub fn find_segment(&self, id: SegmentId) -> Option<(SegmentSlot, Arc<ValidatedSegment>)> {
        self.slots.lock().find_entry(id).map(|(slot, entry)| (slot, Arc::clone(&entry.segment)))
    }

    pub(super) fn get_segment(&self, slot: SegmentSlot) -> Arc<ValidatedSegment> {
        Arc::clone(&self.slots.lock().get_entry_mut(slot).segment)
    }

    pub(super) fn is_in_slot(&self, segment: &Arc<ValidatedSegment>, slot: SegmentSlot) -> bool {
        Arc::ptr_eq(segment, &self.slots.lock().get_entry_mut(slot).segment)
    }

    /// The new references count first, so that a segment that keeps a page never appears unreferenced.
    pub(super) fn update_references(&self, old_state: PageState, new_state: PageState, page_count: usize) {
        let get_evicted_count = |state: PageState| if state.is_charged() { 0 } else { page_count };
        let new_location = new_state.get_segment_location();
        if let Some(location) = new_location {
            let references = self.get_references(location.slot);
            references.total.fetch_add(page_count, SeqCst);
            references.evicted.fetch_add(get_evicted_count(new_state), SeqCst);
        }
        if let Some(location) = old_state.get_segment_location() {
            let references = self.get_references(location.slot);
            references.evicted.fetch_sub(get_evicted_count(old_state), SeqCst);
            if new_state.is_charged() && !old_state.is_charged() {
                references.refaults.fetch_add(page_count, SeqCst);
            }
            if new_location != Some(location) {
                references.dropped.fetch_add(page_count, SeqCst);
            }
            references.total.fetch_sub(page_count, SeqCst);
        }
    }

    pub fn mark_suspect(&self, slot: SegmentSlot) {
        self.slots.lock().get_entry_mut(slot).is_suspect = true;
    }

    /// Closes the segments without references, except `kept_ids`, and returns their identifiers. That takes time, so
    /// hold no lock. They stay charged meanwhile.
    pub fn close_unreferenced(&self, kept_ids: &[SegmentId]) -> Vec<SegmentId> {
        let mut slots = self.slots.lock();
        let entries = (0..=u16::MAX).map(SegmentSlot).zip(&mut slots.entries);
        let segments: Vec<_> = entries
            .filter_map(|(slot, entry)| {
                entry.take_if(|entry| !self.is_referenced(slot) && !kept_ids.contains(&entry.id))
            })
            .map(|entry| entry.segment)
            .collect();
        let ids: Vec<_> = segments.iter().map(|segment| segment.get_id()).collect();
        ids.iter().for_each(|id| slots.record_release(*id));
        if !ids.is_empty() {
            slots.closing_bytes = segments.iter().map(|segment| segment.get_file().get_size()).sum();
            self.report_sizes(&slots);
            MutexGuard::unlocked(&mut slots, || drop(segments));
            slots.closing_bytes = 0;
            self.report_sizes(&slots);
        }
        ids
    }

    /// A liveness query makes kept pages give up their references. With `includes_kept`, they can cause one.
    pub fn take_dropped_counts(&self, includes_kept: bool) -> Vec<(SegmentId, usize)> {
        let take_count = |(slot, entry): (SegmentSlot, &Entry)| {
            (entry.id, self.get_references(slot).take_dropped_count(includes_kept))
        };
        self.slots.lock().iterate_entries().map(take_count).filter(|(_, count)| *count > 0).collect()
    }

    pub fn take_suspects(&self) -> Vec<SegmentId> {
        (self.slots.lock().entries.iter_mut().flatten())
            .filter_map(|entry| std::mem::take(&mut entry.is_suspect).then_some(entry.id))
            .collect()
    }

    fn get_references(&self, slot: SegmentSlot) -> &ReferenceCounts {
        let index = usize::from(slot.0);
        let create_group = || (0..SLOTS_PER_GROUP).map(|_| ReferenceCounts::default()).collect();
        &self.references[index / SLOTS_PER_GROUP].get_or_init(create_group)[index % SLOTS_PER_GROUP]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kept_pages_count_as_dropped_once_and_only_on_request() {
        let counts = ReferenceCounts { total: 100.into(), evicted: 60.into(), ..ReferenceCounts::default() };
        assert_eq!(
            [false, true, true].map(|includes_kept| counts.take_dropped_count(includes_kept)),
            [0, 40, 0]
        );

        // The 40 kept pages and 5 evicted ones give up their references.
        counts.total.store(55, SeqCst);
        counts.evicted.store(55, SeqCst);
        counts.dropped.store(45, SeqCst);
        assert_eq!([false, true].map(|includes_kept| counts.take_dropped_count(includes_kept)), [5, 0]);
    }
}
