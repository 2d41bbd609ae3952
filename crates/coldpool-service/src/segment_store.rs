//! One domain's segments, their holders and their index.
//!
//! The holder lists only guide accounting and compaction. What keeps a segment alive is the kernel's
//! count of its descriptors.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use coldpool_segment::{PAGE_SIZE, SegmentId};

use crate::client::ClientKey;
use crate::compaction::SegmentHistory;
use crate::index::Index;
use crate::segment_file::SegmentFile;

/// Takes about 40 ms.
const INDEXED_PAGES_PER_THREAD: usize = 1 << 18;

pub struct Segment {
    pub size: usize,
    /// `None` until a holder has sent its descriptor to a restarted service.
    pub file: Option<Arc<SegmentFile>>,
    pub holders: HashSet<ClientKey>,
    /// When a holder was last asked for the descriptor, or last reported corruption.
    pub inquiry_time: Option<Instant>,
    pub is_corrupt: bool,
    pub history: SegmentHistory,
}

impl Segment {
    pub fn get_charged_bytes(&self) -> usize {
        self.size.next_multiple_of(PAGE_SIZE)
    }

    /// The file, if its pages may be handed out or copied.
    pub fn get_usable_file(&self) -> Option<&Arc<SegmentFile>> {
        self.file.as_ref().filter(|_| !self.is_corrupt)
    }
}

/// Where a segment's file comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Publication,
    Compaction,
    Recovery,
}

pub struct SegmentStore {
    /// Inode numbers ascend, so this is roughly the order of creation.
    segments: BTreeMap<SegmentId, Segment>,
    pub index: Index,
    charged_bytes: usize,
    open_count: usize,
    /// Segments that may have no holder.
    release_candidates: HashSet<SegmentId>,
    /// Recovered segments that are not indexed yet, with their page counts.
    unindexed_segments: BTreeMap<SegmentId, usize>,
}

impl SegmentStore {
    pub fn new(index_seed: u64) -> Self {
        Self {
            segments: BTreeMap::new(),
            index: Index::new(index_seed),
            charged_bytes: 0,
            open_count: 0,
            release_candidates: HashSet::new(),
            unindexed_segments: BTreeMap::new(),
        }
    }

    pub fn get_charged_bytes(&self) -> usize {
        self.charged_bytes
    }

    /// Number of segments that have a file.
    pub fn get_open_count(&self) -> usize {
        self.open_count
    }

    pub fn get_segments(&self) -> &BTreeMap<SegmentId, Segment> {
        &self.segments
    }

    pub fn get_segment(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.get(&id)
    }

    pub fn get_segment_mut(&mut self, id: SegmentId) -> Option<&mut Segment> {
        self.segments.get_mut(&id)
    }

    pub fn iterate_segments_mut(&mut self) -> impl Iterator<Item = &mut Segment> {
        self.segments.values_mut()
    }

    /// Returns the segment, which is charged with `size` if it was not known.
    pub fn declare_segment(&mut self, id: SegmentId, size: usize) -> &mut Segment {
        self.segments.entry(id).or_insert_with(|| {
            self.charged_bytes += size.next_multiple_of(PAGE_SIZE);
            self.release_candidates.insert(id);
            let history = SegmentHistory::new(0, Origin::Recovery);
            Segment {
                size,
                file: None,
                holders: HashSet::new(),
                inquiry_time: None,
                is_corrupt: false,
                history,
            }
        })
    }

    /// The segment must not have a file yet. A recovered one waits for [`Self::index_recovered_segments`].
    pub fn insert_file(&mut self, file: SegmentFile, origin: Origin) -> &mut Segment {
        let (id, size, file) = (file.get_id(), file.file.get_size(), Arc::new(file));
        let (page_count, mut duplicate_count) = (file.iterate_pages().count(), 0);
        if origin == Origin::Recovery {
            self.unindexed_segments.insert(id, page_count);
        } else {
            duplicate_count = self.index.insert_segment(&file, origin == Origin::Compaction);
        }
        self.open_count += 1;
        let declared_bytes = self.declare_segment(id, size).get_charged_bytes();
        self.charged_bytes = self.charged_bytes - declared_bytes + size.next_multiple_of(PAGE_SIZE);
        let segment = self.declare_segment(id, size);
        segment.history = SegmentHistory::new(page_count, origin);
        segment.history.record_duplicates(duplicate_count);
        (segment.size, segment.file, segment.inquiry_time) = (size, Some(file), None);
        segment
    }

    pub fn has_unindexed_segments(&self) -> bool {
        !self.unindexed_segments.is_empty()
    }

    /// Indexes the next recovered segments, in an index that has room for all of them.
    pub fn index_recovered_segments(&mut self, max_thread_count: usize) {
        let expected_page_count = self.unindexed_segments.values().sum();
        let (mut files, mut page_count) = (Vec::new(), 0);
        while page_count < max_thread_count * INDEXED_PAGES_PER_THREAD
            && let Some((id, count)) = self.unindexed_segments.pop_first()
        {
            files.extend(self.segments.get(&id).and_then(Segment::get_usable_file).cloned());
            page_count += count;
        }
        let thread_count = page_count.div_ceil(INDEXED_PAGES_PER_THREAD).clamp(1, max_thread_count);
        for (file, count) in
            files.iter().zip(self.index.insert_segments(&files, expected_page_count, thread_count))
        {
            self.segments.entry(file.get_id()).and_modify(|segment| segment.history.record_duplicates(count));
        }
    }

    pub fn remove_holder(&mut self, id: SegmentId, holder: ClientKey) {
        if let Some(segment) = self.segments.get_mut(&id)
            && segment.holders.remove(&holder)
        {
            segment.history.record_departure(segment.holders.len() + 1);
            self.release_candidates.insert(id);
        }
    }

    /// Stops handing out the segment's pages. Its holders keep it.
    pub fn mark_corrupt(&mut self, id: SegmentId) {
        if let Some(Segment { file: Some(file), is_corrupt, .. }) = self.segments.get_mut(&id) {
            *is_corrupt = true;
            self.index.remove_segment(file);
        }
    }

    /// Removes and uncharges the segments without a holder, except those for which `is_needed` and those
    /// that a round keeps open.
    pub fn take_unheld_segments(&mut self, is_needed: impl Fn(SegmentId) -> bool) -> Vec<Segment> {
        let mut removed = Vec::new();
        let is_in_round = |id| self.segments.get(&id).is_some_and(|segment| segment.history.is_in_round);
        let ids: Vec<_> =
            self.release_candidates.extract_if(|id| !is_needed(*id) && !is_in_round(*id)).collect();
        for id in ids {
            if self.segments.get(&id).is_some_and(|segment| segment.holders.is_empty()) {
                removed.extend(self.segments.remove(&id));
            }
        }
        for segment in &removed {
            self.charged_bytes -= segment.get_charged_bytes();
            self.open_count -= usize::from(segment.file.is_some());
            segment.file.iter().for_each(|file| self.index.remove_segment(file));
        }
        if !self.has_unindexed_segments() {
            self.index.shrink();
        }
        removed
    }
}
