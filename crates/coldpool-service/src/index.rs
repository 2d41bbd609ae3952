//! Maps a fingerprint to a page of one domain's segments, in five bytes per table slot.

use std::sync::Arc;

use coldpool_segment::{Fingerprint, MAX_SEGMENT_PAGES, PageIndex};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::segment_file::SegmentFile;

/// A slot has 5 bytes, and a table that has just grown is 7/16 full.
pub const MAX_INDEX_BYTES_PER_PAGE: usize = 12;

/// Shards keep each rehash short.
const SHARD_COUNT: usize = 64;
const PAGE_BITS: u32 = MAX_SEGMENT_PAGES.ilog2();

/// A position in `Index::files` in the high bits, and a page index in the low ones.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Location(u32);

impl Location {
    fn new(file_index: usize, page: PageIndex) -> Self {
        Self(
            u32::try_from(file_index << PAGE_BITS).expect("the descriptor limit bounds the segments")
                | page.0,
        )
    }

    fn resolve(self, files: &[Option<Arc<SegmentFile>>]) -> (&Arc<SegmentFile>, PageIndex) {
        let file = files[(self.0 >> PAGE_BITS) as usize].as_ref().expect("an indexed segment is open");
        (file, PageIndex(self.0 % (1 << PAGE_BITS)))
    }

    fn get_fingerprint(self, files: &[Option<Arc<SegmentFile>>]) -> Fingerprint {
        let (file, page) = self.resolve(files);
        file.get_fingerprints()[page.to_usize()]
    }
}

/// Keyed, so that a guest cannot aim its pages at one bucket.
#[derive(Clone, Copy)]
struct Hasher(u64);

impl Hasher {
    fn hash(self, fingerprint: Fingerprint) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&fingerprint.to_u64().to_le_bytes(), self.0)
    }
}

/// The table takes its bucket from a hash's low bits and its tag from the high ones.
fn get_shard_index(hash: u64) -> usize {
    (hash >> 40) as usize % SHARD_COUNT
}

pub struct Index {
    shards: Vec<HashTable<Location>>,
    files: Vec<Option<Arc<SegmentFile>>>,
    hasher: Hasher,
}

impl Index {
    pub fn new(seed: u64) -> Self {
        Self { shards: vec![HashTable::new(); SHARD_COUNT], files: Vec::new(), hasher: Hasher(seed) }
    }

    pub fn find_page(&self, fingerprint: Fingerprint) -> Option<(&Arc<SegmentFile>, PageIndex)> {
        let hash = self.hasher.hash(fingerprint);
        let location = self.shards[get_shard_index(hash)]
            .find(hash, |location| location.get_fingerprint(&self.files) == fingerprint);
        location.map(|location| location.resolve(&self.files))
    }

    /// Indexes the pages of `file`, and returns how many were indexed already. Those keep their present
    /// location, unless `should_replace` is set.
    pub fn insert_segment(&mut self, file: &Arc<SegmentFile>, should_replace: bool) -> usize {
        let file_index = self.files.iter().position(Option::is_none).unwrap_or(self.files.len());
        self.files.resize(self.files.len().max(file_index + 1), None);
        self.files[file_index] = Some(file.clone());
        let (files, hasher, mut duplicate_count) = (&self.files, self.hasher, 0);
        for (page, fingerprint) in file.iterate_pages() {
            let (hash, location) = (hasher.hash(fingerprint), Location::new(file_index, page));
            let is_match = |other: &Location| other.get_fingerprint(files) == fingerprint;
            match self.shards[get_shard_index(hash)]
                .entry(hash, is_match, |other| hasher.hash(other.get_fingerprint(files)))
            {
                Entry::Vacant(entry) => drop(entry.insert(location)),
                Entry::Occupied(entry) if should_replace => *entry.into_mut() = location,
                Entry::Occupied(_) => duplicate_count += 1,
            }
        }
        duplicate_count
    }

    pub fn remove_segment(&mut self, file: &Arc<SegmentFile>) {
        let is_file =
            |other: &Option<Arc<SegmentFile>>| other.as_ref().is_some_and(|other| Arc::ptr_eq(other, file));
        let Some(file_index) = self.files.iter().position(is_file) else { return };
        for (page, fingerprint) in file.iterate_pages() {
            let (hash, location) = (self.hasher.hash(fingerprint), Location::new(file_index, page));
            if let Ok(entry) = self.shards[get_shard_index(hash)].find_entry(hash, |other| *other == location)
            {
                entry.remove();
            }
        }
        self.files[file_index] = None;
        let (files, hasher) = (&self.files, self.hasher);
        for shard in self.shards.iter_mut().filter(|shard| shard.allocation_size() > 16 * shard.len() + 256) {
            shard.shrink_to_fit(|location| hasher.hash(location.get_fingerprint(files)));
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.shards.iter().map(HashTable::allocation_size).sum()
    }
}
