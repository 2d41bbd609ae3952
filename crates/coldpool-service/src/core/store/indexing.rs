//! Keeps the index of each shared scope up to date. The core only looks pages up; a worker applies the changes, one
//! job per scope at a time.
//!
//! So the index lags behind the store. A match in a segment that has left it is dropped, and publication remembers the
//! pages of a new segment until it is indexed.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldpool_segment::{EncodingSet, Fingerprint};

use super::index::{Index, IndexedFile, MAX_INDEX_BYTES_PER_PAGE};
use super::{Origin, Segment, Store};
use crate::core::budget::{Budget, Charge, Resource};
use crate::core::registry::ScopeKey;
use crate::core::{Action, Location, Outbox, SegmentKey};

/// What one thread indexes in about 40 ms, for which other changes wait.
const RECOVERED_PAGES_PER_THREAD: usize = 1 << 18;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IndexState {
    Absent,
    Inserting,
    Present,
}

enum Change {
    Insert {
        file: IndexedFile,
        should_replace: bool,
    },
    Recover {
        files: Vec<IndexedFile>,
        expected_page_count: usize,
        thread_count: usize,
    },
    /// `should_close` closes the file afterwards. Until then, the index keeps it open.
    Remove {
        key: SegmentKey,
        should_close: bool,
    },
}

pub struct IndexJob {
    scope: ScopeKey,
    index: Arc<Index>,
    changes: Vec<Change>,
    should_shrink: bool,
}

pub struct IndexResult {
    scope: ScopeKey,
    /// For each inserted segment, its pages that were indexed already.
    duplicate_counts: Vec<(SegmentKey, usize)>,
    closed_keys: Vec<SegmentKey>,
    memory_bytes: usize,
}

impl IndexJob {
    pub fn apply_changes(self) -> IndexResult {
        let (index, mut duplicate_counts, mut closed_keys) = (self.index, Vec::new(), Vec::new());
        for change in self.changes {
            match change {
                Change::Insert { file, should_replace } => {
                    duplicate_counts.push((file.0, index.insert_segment(file, should_replace)))
                }
                Change::Recover { files, expected_page_count, thread_count } => {
                    let counts = index.insert_segments(&files, expected_page_count, thread_count);
                    duplicate_counts.extend(files.iter().map(|file| file.0).zip(counts));
                }
                Change::Remove { key, should_close } => {
                    index.remove_segment(key);
                    closed_keys.extend(should_close.then_some(key));
                }
            }
        }
        if self.should_shrink {
            index.shrink();
        }
        IndexResult {
            scope: self.scope,
            duplicate_counts,
            closed_keys,
            memory_bytes: index.get_memory_bytes(),
        }
    }
}

pub struct SharedIndex {
    index: Arc<Index>,
    /// The tables, and the most that the queued insertions add.
    charge: Charge,
    changes: Vec<Change>,
    queued_bytes: usize,
    /// Recovered segments that are in no job yet, with their page counts.
    recovered_segments: BTreeMap<SegmentKey, usize>,
    has_job: bool,
}

fn build_indexed_file(key: SegmentKey, segment: &Segment) -> Option<IndexedFile> {
    Some((key, segment.content?.encodings, segment.file.as_ref()?.fingerprints.clone()))
}

impl Store {
    /// Returns, for each fingerprint, a copy that a client with `encodings` can decode.
    pub fn find_pages(
        &self,
        scope: ScopeKey,
        fingerprints: &[Fingerprint],
        encodings: EncodingSet,
    ) -> Vec<Option<Location>> {
        let Some(shared) = self.indexes.get(&scope) else { return vec![None; fingerprints.len()] };
        let mut locations = shared.index.find_pages(fingerprints, encodings);
        for run in
            locations.chunk_by_mut(|first, second| first.map(|(key, _)| key) == second.map(|(key, _)| key))
        {
            if run[0].is_some_and(|(key, _)| self.get_index_state(key) == IndexState::Absent) {
                run.fill(None);
            }
        }
        locations
    }

    /// Returns, for each page index of an open segment, the copy that the index prefers.
    pub fn find_copies(&self, key: SegmentKey, encodings: EncodingSet) -> Vec<Option<Location>> {
        let segment = &self.segments[&key];
        // The output of another segment's round can have taken over entries.
        let entry_count =
            self.indexes.get(&segment.scope.key).and_then(|shared| shared.index.get_entry_count(key));
        let has_lost_entries =
            entry_count.zip(segment.content).is_some_and(|(count, content)| count < content.page_count);
        match self.get_fingerprints(key).filter(|_| segment.has_duplicates || has_lost_entries) {
            Some(fingerprints) => self.find_pages(segment.scope.key, fingerprints, encodings),
            None => vec![None; segment.content.map_or(0, |content| content.index_count)],
        }
    }

    pub fn get_index_state(&self, key: SegmentKey) -> IndexState {
        self.segments.get(&key).map_or(IndexState::Absent, |segment| segment.index_state)
    }

    /// Whether segments that a restarted service has fetched are missing from their index.
    pub fn has_unindexed_segments(&self) -> bool {
        !self.recovering_scopes.is_empty()
    }

    /// Takes a segment of a shared scope whose file has just been opened.
    pub(super) fn add_to_index(&mut self, key: SegmentKey, budget: &mut Budget) {
        let segment = self.segments.get_mut(&key).expect("the segment is open");
        let (scope, page_count) = (segment.scope, segment.estimate_page_count());
        let shared = self.indexes.entry(scope.key).or_insert_with(|| SharedIndex {
            index: Arc::new(Index::new(self.index_seed)),
            charge: budget.charge(scope.domain, Resource::Index, 0),
            changes: Vec::new(),
            queued_bytes: 0,
            recovered_segments: BTreeMap::new(),
            has_job: false,
        });
        if segment.origin == Origin::Recovery {
            shared.recovered_segments.insert(key, page_count);
            self.recovering_scopes.insert(scope.key);
        } else if let Some(file) = build_indexed_file(key, segment) {
            shared
                .changes
                .push(Change::Insert { file, should_replace: segment.origin == Origin::Compaction });
            shared.queued_bytes += page_count * MAX_INDEX_BYTES_PER_PAGE;
            let bytes = shared.charge.get_amount() + page_count * MAX_INDEX_BYTES_PER_PAGE;
            budget.resize(&mut shared.charge, bytes);
            segment.index_state = IndexState::Inserting;
        }
        self.changed_indexes.insert(scope.key);
    }

    /// Stops matching the segment's pages. Returns false if its scope has no index, in which case nothing is closed.
    pub(super) fn remove_from_index(&mut self, key: SegmentKey, should_close: bool) -> bool {
        let segment = self.segments.get_mut(&key).expect("the segment exists");
        let Some(shared) = self.indexes.get_mut(&segment.scope.key) else { return false };
        shared.recovered_segments.remove(&key);
        if std::mem::replace(&mut segment.index_state, IndexState::Absent) != IndexState::Absent
            || should_close
        {
            shared.changes.push(Change::Remove { key, should_close });
        }
        self.changed_indexes.insert(segment.scope.key);
        true
    }

    /// Starts a job for each index that has changes and no job. Recovered segments wait for `max_recovery_thread_count`,
    /// so that each index is allocated once for all of them, and never rehashed.
    pub fn begin_index_jobs(&mut self, max_recovery_thread_count: Option<usize>, outbox: &mut Outbox) {
        let mut scopes = std::mem::take(&mut self.changed_indexes);
        scopes.extend(self.recovering_scopes.iter().filter(|_| max_recovery_thread_count.is_some()));
        for scope in scopes {
            let shared = self.indexes.get_mut(&scope).expect("an index is never removed");
            if shared.has_job {
                continue;
            }
            let should_shrink = shared.recovered_segments.is_empty()
                && shared.changes.iter().any(|change| matches!(change, Change::Remove { .. }));
            if shared.recovered_segments.is_empty() {
                self.recovering_scopes.remove(&scope);
            } else if let Some(max_thread_count) = max_recovery_thread_count {
                let (expected_page_count, mut files, mut page_count) =
                    (shared.recovered_segments.values().sum(), Vec::new(), 0);
                while page_count < max_thread_count * RECOVERED_PAGES_PER_THREAD
                    && let Some((key, count)) = shared.recovered_segments.pop_first()
                {
                    let segment = self.segments.get_mut(&key).expect("a closed segment is not recovered");
                    if !segment.is_corrupt && !segment.is_obsolete {
                        files.extend(build_indexed_file(key, segment));
                        segment.index_state = IndexState::Inserting;
                    }
                    page_count += count;
                }
                let thread_count = page_count.div_ceil(RECOVERED_PAGES_PER_THREAD).clamp(1, max_thread_count);
                shared.changes.push(Change::Recover { files, expected_page_count, thread_count });
            }
            if !shared.changes.is_empty() {
                (shared.has_job, shared.queued_bytes) = (true, 0);
                let (index, changes) = (shared.index.clone(), std::mem::take(&mut shared.changes));
                outbox.push_action(Action::UpdateIndex(IndexJob { scope, index, changes, should_shrink }));
            }
        }
    }

    pub fn finish_index_job(&mut self, result: IndexResult, budget: &mut Budget, outbox: &mut Outbox) {
        let IndexResult { scope, duplicate_counts, closed_keys, memory_bytes } = result;
        let shared = self.indexes.get_mut(&scope).expect("an index is never removed");
        shared.has_job = false;
        budget.resize(&mut shared.charge, memory_bytes + shared.queued_bytes);
        for (key, count) in duplicate_counts {
            if let Some(segment) =
                self.segments.get_mut(&key).filter(|segment| segment.index_state == IndexState::Inserting)
            {
                segment.index_state = IndexState::Present;
                segment.record_duplicates(count);
            }
        }
        closed_keys.into_iter().for_each(|key| outbox.push_action(Action::CloseSegment(key)));
        self.changed_indexes.insert(scope);
        self.changed_scopes.insert(scope);
    }
}
