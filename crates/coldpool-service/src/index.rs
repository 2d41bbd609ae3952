//! Maps a fingerprint to a page of one domain's segments. `journal/index-table.md` has the measurements.

mod table;

use std::sync::Arc;

use coldpool_segment::{Fingerprint, MAX_SEGMENT_PAGES, PageIndex};

use self::table::{Slot, Table};
use crate::segment_file::SegmentFile;

/// A full table has 8 bytes per entry, and grows by less than half.
pub const MAX_INDEX_BYTES_PER_PAGE: usize = 12;

/// Shards keep each rehash short.
const SHARD_COUNT: usize = 16;
/// Probes whose cache misses overlap.
const BATCH_SIZE: usize = 64;
const PAGE_BITS: u32 = MAX_SEGMENT_PAGES.ilog2();

pub type Match<'a> = (&'a Arc<SegmentFile>, PageIndex);

/// A location has a position in `Index::files` in its high bits, and a page index in its low ones.
fn pack_location(file_index: usize, page: PageIndex) -> u32 {
    u32::try_from(file_index << PAGE_BITS).expect("the descriptor limit bounds the segments") | page.0
}

fn get_shard_index(hash: u64) -> usize {
    (hash >> 48) as usize % SHARD_COUNT
}

pub struct Index {
    shards: [Table; SHARD_COUNT],
    files: Vec<Option<Arc<SegmentFile>>>,
    /// Keys the hash, so that a guest cannot aim its pages at one bucket.
    seed: u64,
}

impl Index {
    pub fn new(seed: u64) -> Self {
        Self { shards: Default::default(), files: Vec::new(), seed }
    }

    pub fn find_page(&self, fingerprint: Fingerprint) -> Option<Match<'_>> {
        let hash = self.compute_hash(fingerprint);
        let slot = self.find_slot(hash, fingerprint)?;
        Some(self.resolve_location(self.shards[get_shard_index(hash)].get_value(slot)))
    }

    /// Like [`Self::find_page`] for each fingerprint, but faster.
    pub fn find_pages(&self, fingerprints: &[Fingerprint]) -> impl Iterator<Item = Option<Match<'_>>> {
        let batches = fingerprints.chunks(BATCH_SIZE).inspect(|batch| self.prefetch_buckets(batch));
        batches.flatten().map(|fingerprint| self.find_page(*fingerprint))
    }

    /// Makes room for `page_count` more pages at once, which spares the rehashes on the way.
    pub fn reserve(&mut self, page_count: usize) {
        for shard_index in 0..SHARD_COUNT {
            self.reserve_shard(shard_index, page_count / SHARD_COUNT);
        }
    }

    /// Indexes the pages of `file`, and returns how many were indexed already. Those keep their present
    /// location, unless `should_replace` is set.
    pub fn insert_segment(&mut self, file: &Arc<SegmentFile>, should_replace: bool) -> usize {
        let file_index = self.files.iter().position(Option::is_none).unwrap_or(self.files.len());
        self.files.resize(self.files.len().max(file_index + 1), None);
        self.files[file_index] = Some(file.clone());
        let mut duplicate_count = 0;
        self.visit_pages(file, |index, page, fingerprint| {
            let (hash, location) = (index.compute_hash(fingerprint), pack_location(file_index, page));
            let shard_index = get_shard_index(hash);
            match index.find_slot(hash, fingerprint) {
                Some(slot) if should_replace => index.shards[shard_index].set_value(slot, location),
                Some(_) => duplicate_count += 1,
                None => {
                    index.reserve_shard(shard_index, 1);
                    index.shards[shard_index].insert(hash, location);
                }
            }
        });
        duplicate_count
    }

    pub fn remove_segment(&mut self, file: &Arc<SegmentFile>) {
        let is_file =
            |other: &Option<Arc<SegmentFile>>| other.as_ref().is_some_and(|other| Arc::ptr_eq(other, file));
        let Some(file_index) = self.files.iter().position(is_file) else { return };
        self.visit_pages(file, |index, page, fingerprint| {
            let (hash, location) = (index.compute_hash(fingerprint), pack_location(file_index, page));
            let shard = &mut index.shards[get_shard_index(hash)];
            if let Some(slot) = shard.find(hash, |other| other == location) {
                shard.remove(hash, slot);
            }
        });
        self.files[file_index] = None;
    }

    /// Returns the memory of the shards that are less than half full.
    pub fn shrink(&mut self) {
        for shard_index in 0..SHARD_COUNT {
            let shard = &self.shards[shard_index];
            if shard.get_capacity() > 2 * shard.get_entry_count() + BATCH_SIZE {
                self.resize_shard(shard_index, shard.get_entry_count());
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.shards.iter().map(Table::get_memory_bytes).sum()
    }

    fn compute_hash(&self, fingerprint: Fingerprint) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&fingerprint.to_u64().to_le_bytes(), self.seed)
    }

    fn resolve_location(&self, location: u32) -> Match<'_> {
        let file = self.files[(location >> PAGE_BITS) as usize].as_ref().expect("an indexed segment is open");
        (file, PageIndex(location % (1 << PAGE_BITS)))
    }

    fn get_fingerprint(&self, location: u32) -> Fingerprint {
        let (file, page) = self.resolve_location(location);
        file.get_fingerprints()[page.to_usize()]
    }

    fn find_slot(&self, hash: u64, fingerprint: Fingerprint) -> Option<Slot> {
        self.shards[get_shard_index(hash)]
            .find(hash, |location| self.get_fingerprint(location) == fingerprint)
    }

    fn prefetch_buckets(&self, fingerprints: &[Fingerprint]) {
        for hash in fingerprints.iter().map(|fingerprint| self.compute_hash(*fingerprint)) {
            self.shards[get_shard_index(hash)].prefetch(hash);
        }
    }

    /// Calls `visit` for each page of `file`, with its bucket in the cache.
    fn visit_pages(&mut self, file: &SegmentFile, mut visit: impl FnMut(&mut Self, PageIndex, Fingerprint)) {
        let mut prefetch_end = 0;
        for (page, fingerprint) in file.iterate_pages() {
            if page.to_usize() >= prefetch_end {
                prefetch_end = file.get_fingerprints().len().min(page.to_usize() + BATCH_SIZE);
                self.prefetch_buckets(&file.get_fingerprints()[page.to_usize()..prefetch_end]);
            }
            visit(self, page, fingerprint);
        }
    }

    fn reserve_shard(&mut self, shard_index: usize, page_count: usize) {
        let shard = &self.shards[shard_index];
        if shard.get_entry_count() + page_count > shard.get_capacity() {
            self.resize_shard(shard_index, shard.get_entry_count() + page_count);
        }
    }

    /// The headroom above `page_count` differs by shard, so that the shards do not all rehash together.
    fn resize_shard(&mut self, shard_index: usize, page_count: usize) {
        let headroom = page_count * (SHARD_COUNT + shard_index) / (4 * SHARD_COUNT);
        let mut table = Table::with_capacity(page_count + headroom);
        let mut locations = self.shards[shard_index].iterate_values().peekable();
        let (mut batch, mut fingerprints) = (Vec::new(), Vec::new());
        while locations.peek().is_some() {
            // A loop that does nothing but read the fingerprints overlaps its cache misses.
            batch.extend(locations.by_ref().take(BATCH_SIZE));
            fingerprints.extend(batch.iter().map(|location| self.get_fingerprint(*location)));
            for (location, fingerprint) in batch.drain(..).zip(fingerprints.drain(..)) {
                table.insert(self.compute_hash(fingerprint), location);
            }
        }
        drop(locations);
        self.shards[shard_index] = table;
    }
}
