//! Maps a fingerprint to a page of one scope's segments. `journal/index-table.md` has the measurements.
//!
//! One caller at a time may change an index, while another looks pages up. No write lock is held for more than a probe.

mod table;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{array, thread};

use coldpool_segment::{EncodingSet, Fingerprint, MAX_SEGMENT_PAGES, PageIndex};
use parking_lot::{Mutex, RwLock};

use self::table::{Slot, Table};
use crate::core::{Fingerprints, Location, SegmentKey};

/// A full table has 8 bytes per entry, and grows by less than half.
pub const MAX_INDEX_BYTES_PER_PAGE: usize = 12;

/// Shards keep each rehash short, and let several threads insert.
const SHARD_COUNT: usize = 16;
/// Probes whose cache misses overlap.
const BATCH_SIZE: usize = 64;
const PAGE_BITS: u32 = MAX_SEGMENT_PAGES.ilog2();

/// A segment, the encodings that it uses, and its fingerprints.
pub type IndexedFile = (SegmentKey, EncodingSet, Fingerprints);

/// Yields the pages that exist, with their fingerprints.
pub fn iterate_pages(fingerprints: &[Fingerprint]) -> impl Iterator<Item = (PageIndex, Fingerprint)> {
    let pages = (0..).map(PageIndex).zip(fingerprints.iter().copied());
    pages.filter(|(_, fingerprint)| *fingerprint != Fingerprint::UNUSED)
}

fn get_shard_index(hash: u64) -> usize {
    (hash >> 48) as usize % SHARD_COUNT
}

/// Calls `visit` with the items in batches of [`BATCH_SIZE`].
fn visit_batches<T>(mut items: impl Iterator<Item = T>, mut visit: impl FnMut(&[T])) {
    let mut batch = Vec::with_capacity(BATCH_SIZE);
    loop {
        batch.clear();
        batch.extend(items.by_ref().take(BATCH_SIZE));
        if batch.is_empty() {
            return;
        }
        visit(&batch);
    }
}

/// The keys of the tables, which store only locations: a position in `files` in the high bits, and a page
/// index in the low ones.
struct Keys {
    files: Vec<Option<IndexedFile>>,
    /// The entries of each file. Memory errors can change its fingerprints, which then no longer lead to all of them.
    entry_counts: Vec<AtomicUsize>,
    /// Keys the hash, so that a guest cannot aim its pages at one bucket.
    seed: u64,
}

impl Keys {
    fn add_file(&mut self, file: IndexedFile) -> usize {
        let file_index = self.files.iter().position(Option::is_none).unwrap_or(self.files.len());
        self.files.resize(self.files.len().max(file_index + 1), None);
        self.entry_counts.resize_with(self.files.len(), AtomicUsize::default);
        self.files[file_index] = Some(file);
        file_index
    }

    fn find_file(&self, key: SegmentKey) -> Option<usize> {
        self.files.iter().position(|file| file.as_ref().is_some_and(|file| file.0 == key))
    }

    fn compute_hash(&self, fingerprint: Fingerprint) -> u64 {
        twox_hash::XxHash3_64::oneshot_with_seed(self.seed, &fingerprint.to_u64().to_le_bytes())
    }

    fn resolve_location(&self, location: u32) -> (&IndexedFile, PageIndex) {
        let file = self.files[(location >> PAGE_BITS) as usize].as_ref().expect("an indexed segment is open");
        (file, PageIndex(location % (1 << PAGE_BITS)))
    }

    fn get_fingerprint(&self, location: u32) -> Fingerprint {
        let ((_, _, fingerprints), page) = self.resolve_location(location);
        (**fingerprints).as_ref()[page.to_usize()]
    }

    fn find_slot(&self, table: &Table, hash: u64, fingerprint: Fingerprint) -> Option<Slot> {
        table.find(hash, |location| self.get_fingerprint(location) == fingerprint)
    }

    /// Calls `visit` with the shard, hash and location of each page of a file that belongs to the
    /// consecutive `shards`. The page's bucket is in the cache by then.
    fn visit_pages(&self, file_index: usize, shards: &[Shard], mut visit: impl FnMut(&Shard, u64, u32)) {
        let base = u32::try_from(file_index << PAGE_BITS).expect("the descriptor limit bounds the segments");
        let (first_index, shard_count) = (shards[0].index, shards.len());
        let get_offset = |hash| get_shard_index(hash).wrapping_sub(first_index);
        let pages = iterate_pages((*self.resolve_location(base).0.2).as_ref());
        let entries = pages.map(|(page, fingerprint)| (self.compute_hash(fingerprint), base | page.0));
        visit_batches(entries.filter(|(hash, _)| get_offset(*hash) < shard_count), |batch| {
            batch.iter().for_each(|(hash, _)| shards[get_offset(*hash)].table.read().prefetch(*hash));
            batch.iter().for_each(|(hash, location)| visit(&shards[get_offset(*hash)], *hash, *location));
        });
    }

    /// Returns how many of the pages kept a location in another file.
    fn insert_pages(&self, file_index: usize, shards: &[Shard], should_replace: bool) -> usize {
        let (mut duplicate_count, mut entry_count) = (0, 0);
        self.visit_pages(file_index, shards, |shard, hash, location| {
            shard.reserve(self, 1);
            let mut table = shard.table.write();
            match self.find_slot(&table, hash, self.get_fingerprint(location)) {
                Some(slot) if should_replace => {
                    let previous_index = (table.get_value(slot) >> PAGE_BITS) as usize;
                    self.entry_counts[previous_index].fetch_sub(1, Ordering::Relaxed);
                    table.set_value(slot, location);
                    entry_count += 1;
                }
                Some(_) => duplicate_count += 1,
                None => {
                    table.insert(hash, location);
                    entry_count += 1;
                }
            }
        });
        self.entry_counts[file_index].fetch_add(entry_count, Ordering::Relaxed);
        duplicate_count
    }
}

struct Shard {
    index: usize,
    table: RwLock<Table>,
}

impl Shard {
    /// Returns the entries and the capacity.
    fn get_load(&self) -> (usize, usize) {
        let table = self.table.read();
        (table.get_entry_count(), table.get_capacity())
    }

    fn reserve(&self, keys: &Keys, page_count: usize) {
        let (entry_count, capacity) = self.get_load();
        if entry_count + page_count > capacity {
            self.resize(keys, entry_count + page_count, None);
        }
    }

    /// The headroom above `page_count` differs by shard, so that the shards do not all rehash together.
    /// Drops the entries of the file with `removed_index`.
    fn resize(&self, keys: &Keys, page_count: usize, removed_index: Option<usize>) {
        let headroom = page_count * (SHARD_COUNT + self.index) / (4 * SHARD_COUNT);
        let (mut table, mut fingerprints) = (Table::with_capacity(page_count + headroom), Vec::new());
        let is_kept = |location: &u32| Some((location >> PAGE_BITS) as usize) != removed_index;
        visit_batches(self.table.read().iterate_values().filter(is_kept), |locations| {
            // A loop that does nothing but read the fingerprints overlaps its cache misses.
            fingerprints.extend(locations.iter().map(|location| keys.get_fingerprint(*location)));
            for (location, fingerprint) in locations.iter().zip(fingerprints.drain(..)) {
                table.insert(keys.compute_hash(fingerprint), *location);
            }
        });
        // The old table is freed without the lock.
        std::mem::swap(&mut *self.table.write(), &mut table);
    }
}

pub struct Index {
    keys: RwLock<Keys>,
    shards: [Shard; SHARD_COUNT],
}

impl Index {
    pub fn new(seed: u64) -> Self {
        let shards = array::from_fn(|index| Shard { index, table: RwLock::default() });
        Self { keys: RwLock::new(Keys { files: Vec::new(), entry_counts: Vec::new(), seed }), shards }
    }

    /// Returns, for each fingerprint, its page if that uses only `encodings`.
    pub fn find_pages(&self, fingerprints: &[Fingerprint], encodings: EncodingSet) -> Vec<Option<Location>> {
        let (keys, mut locations) = (self.keys.read(), Vec::with_capacity(fingerprints.len()));
        let get_table = |hash| self.shards[get_shard_index(hash)].table.read();
        visit_batches(
            fingerprints.iter().map(|fingerprint| (keys.compute_hash(*fingerprint), *fingerprint)),
            |batch| {
                batch.iter().for_each(|(hash, _)| get_table(*hash).prefetch(*hash));
                locations.extend(batch.iter().map(|(hash, fingerprint)| {
                    let table = get_table(*hash);
                    let slot = keys.find_slot(&table, *hash, *fingerprint)?;
                    let ((key, used_encodings, _), page) = keys.resolve_location(table.get_value(slot));
                    encodings.contains_all(*used_encodings).then_some((*key, page))
                }));
            },
        );
        locations
    }

    /// Indexes the pages of `file`, and returns how many were indexed already. Those keep their present
    /// location, unless `should_replace` is set.
    pub fn insert_segment(&self, file: IndexedFile, should_replace: bool) -> usize {
        let file_index = self.keys.write().add_file(file);
        self.keys.read().insert_pages(file_index, &self.shards, should_replace)
    }

    /// Like [`Self::insert_segment`] for each file, without replacement, on up to `thread_count` threads.
    /// First reserves capacity for `expected_page_count` more pages, which spares the rehashes on the way.
    pub fn insert_segments(
        &self,
        files: &[IndexedFile],
        expected_page_count: usize,
        thread_count: usize,
    ) -> Vec<usize> {
        let jobs: Vec<_> = files
            .iter()
            .map(|file| (self.keys.write().add_file(file.clone()), AtomicUsize::new(0)))
            .collect();
        let groups = self.shards.chunks(SHARD_COUNT.div_ceil(thread_count));
        let (keys, group_count, groups) = (&*self.keys.read(), groups.len(), Mutex::new(groups));
        let take_group = || groups.lock().next();
        let insert_groups = || {
            while let Some(shards) = take_group() {
                shards.iter().for_each(|shard| shard.reserve(keys, expected_page_count / SHARD_COUNT));
                for (file_index, duplicate_count) in &jobs {
                    duplicate_count
                        .fetch_add(keys.insert_pages(*file_index, shards, false), Ordering::Relaxed);
                }
            }
        };
        thread::scope(|scope| {
            // The other threads take the group of one that cannot start.
            (1..group_count).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, insert_groups)));
            insert_groups();
        });
        jobs.into_iter().map(|(_, duplicate_count)| duplicate_count.into_inner()).collect()
    }

    /// How many pages of the segment are the preferred copy, unless it is not indexed.
    pub fn get_entry_count(&self, key: SegmentKey) -> Option<usize> {
        let keys = self.keys.read();
        Some(keys.entry_counts[keys.find_file(key)?].load(Ordering::Relaxed))
    }

    pub fn remove_segment(&self, key: SegmentKey) {
        let keys = self.keys.read();
        let Some(file_index) = keys.find_file(key) else { return };
        let mut entry_count = keys.entry_counts[file_index].swap(0, Ordering::Relaxed);
        keys.visit_pages(file_index, &self.shards, |shard, hash, location| {
            let mut table = shard.table.write();
            if let Some(slot) = table.find(hash, |other| other == location) {
                table.remove(hash, slot);
                entry_count -= 1;
            }
        });
        if entry_count > 0 {
            self.shards.iter().for_each(|shard| shard.resize(&keys, shard.get_load().0, Some(file_index)));
        }
        drop(keys);
        let file = self.keys.write().files[file_index].take();
        drop(file);
    }

    /// Returns the memory of the shards that are less than half full.
    pub fn shrink(&self) {
        for shard in &self.shards {
            let (entry_count, capacity) = shard.get_load();
            if capacity > 2 * entry_count + BATCH_SIZE {
                shard.resize(&self.keys.read(), entry_count, None);
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.table.read().get_memory_bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use super::*;

    fn build_fingerprints(contents: Range<u64>) -> Vec<Fingerprint> {
        contents.map(|content| zerocopy::transmute!(content + 1)).collect()
    }

    #[test]
    fn first_copy_of_a_page_is_found_for_any_number_of_threads() {
        let build_file = |key, contents| -> IndexedFile {
            (SegmentKey(key), EncodingSet::REQUIRED, Arc::new(build_fingerprints(contents)))
        };
        let files = [build_file(1, 0..3000), build_file(2, 2000..5000)];
        let fingerprints = build_fingerprints(0..6000);
        let list_matches = |index: &Index| index.find_pages(&fingerprints, EncodingSet::SUPPORTED);
        let mut expected = vec![None; 6000];
        (0..3000).for_each(|page| expected[page as usize] = Some((SegmentKey(1), PageIndex(page))));
        (1000..3000).for_each(|page| expected[page as usize + 2000] = Some((SegmentKey(2), PageIndex(page))));
        for thread_count in [1, 3, 32] {
            let index = Index::new(7);
            assert_eq!(index.insert_segments(&files, 0, thread_count), [0, 1000]);
            assert_eq!(list_matches(&index), expected);
            assert!(index.get_memory_bytes() <= 5000 * MAX_INDEX_BYTES_PER_PAGE);
            index.remove_segment(SegmentKey(1));
            index.shrink();
            assert_eq!(list_matches(&index), [&[None; 3000], &expected[3000..]].concat());
            assert!(index.get_memory_bytes() <= 2500 * MAX_INDEX_BYTES_PER_PAGE);
        }
    }

    #[test]
    fn lookups_find_every_indexed_page_while_another_thread_changes_the_index() {
        let (index, fingerprints) = (Index::new(7), build_fingerprints(0..2000));
        index.insert_segment((SegmentKey(0), EncodingSet::REQUIRED, Arc::new(fingerprints.clone())), false);
        let expected: Vec<_> = (0..2000).map(|page| Some((SegmentKey(0), PageIndex(page)))).collect();
        thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for key in (1..20).map(SegmentKey) {
                    let file = (key, EncodingSet::REQUIRED, Arc::new(build_fingerprints(1000..20_000)) as _);
                    assert_eq!(index.insert_segment(file, false), 1000);
                    index.remove_segment(key);
                    index.shrink();
                }
            });
            while !writer.is_finished() {
                assert_eq!(index.find_pages(&fingerprints, EncodingSet::SUPPORTED), expected);
            }
        });
    }
}
