//! The index of a base: a hash table from fingerprints and features to pages. It only proposes candidates.
//!
//! A key has one bucket, which is one cache line. A slot holds 8 bits of the key, so about one lookup in 20 also
//! yields an unrelated page. The page table confirms a fingerprint, and a second feature confirms a feature.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::cells::hash_cells;
use crate::{Fingerprint, Page, PageIndex};

pub const FEATURE_COUNT: usize = 8;
const SLOTS_PER_BUCKET: usize = 16;
/// Mean number of keys per bucket. A full bucket takes no more features.
const KEYS_PER_BUCKET: usize = 12;
/// A feature that many pages have says little about any of them, and would fill its bucket.
const MAX_PAGES_PER_FEATURE: usize = 3;
const MIN_SHARED_FEATURES: usize = 2;

/// For each of [`FEATURE_COUNT`] interleaved sets of a page's cells, the smallest hash. A copy of the page with
/// other addresses in it keeps most of them.
#[derive(Clone, Copy)]
pub struct Features([u64; FEATURE_COUNT]);

impl Features {
    pub fn compute(page: &Page) -> Self {
        let mut smallest_hashes = [u64::MAX; FEATURE_COUNT];
        for (cell_index, hash) in hash_cells(page).enumerate() {
            let smallest_hash = &mut smallest_hashes[cell_index % FEATURE_COUNT];
            *smallest_hash = hash.unwrap_or(u64::MAX).min(*smallest_hash);
        }
        Self(smallest_hashes)
    }

    /// A set whose cells are all zero has no feature.
    pub fn iterate_keys(&self) -> impl Iterator<Item = u64> {
        self.0.into_iter().filter(|&hash| hash != u64::MAX)
    }
}

/// A slot is zero if it is free, and otherwise `(page index + 1) << 8 | bits 32 to 39 of the key`.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct Bucket([U32; SLOTS_PER_BUCKET]);

impl Bucket {
    pub fn find_pages(&self, key: u64) -> impl Iterator<Item = PageIndex> {
        let slots = self.0.iter().copied().map(U32::get).filter(move |slot| slot & 0xff == get_tag(key));
        slots.filter_map(|slot| (slot >> 8).checked_sub(1).map(PageIndex))
    }

    fn insert(&mut self, key: u64, page: PageIndex) {
        if let Some(slot) = self.0.iter_mut().find(|slot| slot.get() == 0) {
            slot.set((page.0 + 1) << 8 | get_tag(key));
        }
    }
}

fn get_tag(key: u64) -> u32 {
    key.to_le_bytes()[4].into()
}

/// Uses the low 32 bits of `key`, since a smallest hash has little entropy in its high bits.
pub fn select_bucket(key: u64, bucket_count: usize) -> usize {
    ((key & 0xffff_ffff) as usize * bucket_count) >> 32
}

/// Fingerprints are inserted first, so features never displace them.
pub fn build_index(fingerprints: impl Iterator<Item = Fingerprint>, features: &[Features]) -> Vec<Bucket> {
    let bucket_count = (features.len() * (1 + FEATURE_COUNT)).div_ceil(KEYS_PER_BUCKET);
    let mut buckets = vec![Bucket::default(); bucket_count];
    for (key, page) in fingerprints.map(Fingerprint::to_u64).zip((0..).map(PageIndex)) {
        buckets[select_bucket(key, bucket_count)].insert(key, page);
    }
    for (features, page) in features.iter().zip((0..).map(PageIndex)) {
        for key in features.iterate_keys() {
            let bucket = &mut buckets[select_bucket(key, bucket_count)];
            if bucket.find_pages(key).count() < MAX_PAGES_PER_FEATURE {
                bucket.insert(key, page);
            }
        }
    }
    buckets
}

/// Returns how often the most frequent of `candidates` occurs, and that page, unless it may be there by chance.
pub fn select_candidate(candidates: impl Iterator<Item = PageIndex>) -> Option<(usize, PageIndex)> {
    let mut buffer = [PageIndex(0); FEATURE_COUNT * MAX_PAGES_PER_FEATURE];
    let count = buffer.iter_mut().zip(candidates).map(|(element, page)| *element = page).count();
    buffer[..count].sort_unstable();
    let runs = buffer[..count].chunk_by(PageIndex::eq).map(|run| (run.len(), run[0]));
    runs.max().filter(|(count, _)| *count >= MIN_SHARED_FEATURES)
}
