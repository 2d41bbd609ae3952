//! What the encoder remembers of a run's earlier pages: an index of their features, and their decoding costs.

use arrayvec::ArrayVec;
use coldpool_linux::mapping::advise_huge_pages;

use super::MAX_DECODED_RECORDS;
use super::features::{BloomFilter, FeatureSet, Features, MAX_FEATURES};
use super::sources::PageId;
use crate::prefetch::prefetch;

/// Only this many of the most recent pages are candidates, which bounds the memory.
const MAX_PAGES: usize = 1 << 16;
const BUCKETS_PER_PAGE: usize = 12;
const SLOTS_PER_BUCKET: usize = 4;
pub const MAX_CANDIDATES: usize = 8;

/// The pages that a fault decodes, with the estimated time of each in units of 256 ns.
#[derive(Clone, Copy)]
pub struct Closure {
    /// Unused elements are [`PageId::NONE`].
    pages: [PageId; MAX_DECODED_RECORDS],
    costs: [u8; MAX_DECODED_RECORDS],
    count: u8,
}

impl Closure {
    pub const EMPTY: Self = Self { pages: [PageId::NONE; _], costs: [0; _], count: 0 };

    /// # Panics
    /// If the closure has [`MAX_DECODED_RECORDS`] pages.
    pub fn add_page(&mut self, page: PageId, cost: u8) {
        (self.pages[usize::from(self.count)], self.costs[usize::from(self.count)]) = (page, cost);
        self.count += 1;
    }

    /// Returns the union, unless it leaves no room for one more page.
    pub fn unite(mut self, other: &Self) -> Option<Self> {
        let own_pages = self.pages;
        for (&page, &cost) in other.pages.iter().zip(&other.costs).take(other.count.into()) {
            if !own_pages.iter().fold(false, |is_found, own_page| is_found | (*own_page == page)) {
                (usize::from(self.count) < MAX_DECODED_RECORDS - 1).then(|| self.add_page(page, cost))?;
            }
        }
        Some(self)
    }

    pub fn get_cost(&self) -> u32 {
        self.costs.iter().copied().map(u32::from).sum()
    }
}

#[derive(Clone, Copy)]
pub struct Summary {
    pub filter: BloomFilter,
    pub closure: Closure,
    pub page: PageId,
    pub segment: u16,
}

impl Summary {
    fn prefetch(&self) {
        self.filter.prefetch();
        prefetch(&self.closure);
        prefetch(&self.segment);
    }
}

/// A slot has 16 bits of a feature above the position of a [`Summary`]. The most recent slot comes first.
type Bucket = [u32; SLOTS_PER_BUCKET];

pub struct History {
    /// A ring buffer. A slot of the index may outlive its summary, which then only proposes a poor candidate.
    summaries: Vec<Summary>,
    buckets: Vec<Bucket>,
    capacity: usize,
    page_count: usize,
}

impl History {
    pub const fn get_memory_bytes(page_capacity: usize) -> usize {
        limit_capacity(page_capacity) * (size_of::<Summary>() + BUCKETS_PER_PAGE * size_of::<Bucket>())
    }

    pub fn new(page_capacity: usize) -> Self {
        let capacity = limit_capacity(page_capacity);
        let buckets = vec![[0; _]; capacity * BUCKETS_PER_PAGE];
        advise_huge_pages(&buckets);
        Self { summaries: Vec::with_capacity(capacity), buckets, capacity, page_count: 0 }
    }

    /// Indexes only the features outside `covered`, so that the index leads to the pages with the smallest closures.
    pub fn add_page(
        &mut self,
        page: PageId,
        segment: u16,
        closure: Closure,
        features: &Features,
        covered: FeatureSet,
    ) {
        let position = self.page_count % self.capacity;
        let summary = Summary { filter: BloomFilter::new(features), closure, page, segment };
        match self.summaries.get_mut(position) {
            Some(oldest_summary) => *oldest_summary = summary,
            None => self.summaries.push(summary),
        }
        self.page_count += 1;
        // A page of new content would displace several others, so only a sample of its features is indexed.
        let new_count = features.get_hashes().len() - covered.count_features() as usize;
        let max_tag = ((BUCKETS_PER_PAGE * SLOTS_PER_BUCKET) << 16) / new_count.max(1);
        let (mut hashes, mut count) = ([0; MAX_FEATURES], 0);
        for (index, &hash) in features.get_hashes().iter().enumerate() {
            hashes[count % MAX_FEATURES] = hash;
            count += usize::from(!covered.contains(index) & (get_tag(hash) as usize <= max_tag));
        }
        for &hash in &hashes[..count] {
            let bucket_index = self.select_bucket(hash);
            let [first, second, third, _] = self.buckets[bucket_index];
            self.buckets[bucket_index] = [get_tag(hash) << 16 | position as u32, first, second, third];
        }
    }

    /// Starts the cache misses of [`Self::find_candidates`] for some of a page's feature `hashes`.
    pub fn prefetch_buckets(&self, hashes: &[u32]) {
        hashes.iter().for_each(|hash| prefetch(&self.buckets[self.select_bucket(*hash)]));
    }

    /// Yields the pages with the most of `features`, and the previous page.
    pub fn find_candidates(&self, features: &Features) -> impl Iterator<Item = &Summary> {
        // All buckets are read before any is searched, so that their cache misses overlap.
        let mut buckets = [[0; SLOTS_PER_BUCKET]; MAX_FEATURES];
        for (bucket, &hash) in buckets.iter_mut().zip(features.get_hashes()) {
            *bucket = self.buckets[self.select_bucket(hash)];
        }
        let (mut hits, mut hit_count) = ([0_u16; MAX_FEATURES * SLOTS_PER_BUCKET], 0);
        for (bucket, &hash) in buckets.iter().zip(features.get_hashes()) {
            for slot in bucket {
                hits[hit_count % hits.len()] = *slot as u16;
                hit_count += usize::from(slot >> 16 == get_tag(hash));
            }
        }
        // Two pages that collide in `votes` share their count.
        let mut votes = [0_u16; 2048];
        for hit in &hits[..hit_count] {
            votes[usize::from(*hit) % votes.len()] += 1;
        }
        let mut ranking = [0_u32; MAX_CANDIDATES];
        for &hit in &hits[..hit_count] {
            let vote_count = std::mem::take(&mut votes[usize::from(hit) % 2048]);
            let mut entry = u32::from(vote_count) << 16 | u32::from(hit);
            if entry > ranking[MAX_CANDIDATES - 1].max(0xffff) {
                for ranked in &mut ranking {
                    (*ranked, entry) = (entry.max(*ranked), entry.min(*ranked));
                }
            }
        }
        // Testing a candidate costs several cache misses.
        let min_votes = 1 + (ranking[0] >> 16) / 32;
        let mut positions: ArrayVec<usize, { MAX_CANDIDATES + 1 }> = ranking
            .iter()
            .take_while(|entry| **entry >> 16 >= min_votes)
            .map(|entry| *entry as usize & 0xffff)
            .collect();
        let previous = self.page_count.checked_sub(1).map(|count| count % self.capacity);
        positions.extend(previous.filter(|previous| !positions.contains(previous)));
        positions.iter().for_each(|position| self.summaries[*position].prefetch());
        positions.into_iter().map(|position| &self.summaries[position])
    }

    fn select_bucket(&self, hash: u32) -> usize {
        (hash as usize * self.buckets.len()) >> 32
    }
}

/// Never zero, which marks a free slot.
fn get_tag(hash: u32) -> u32 {
    (hash & 0xffff).max(1)
}

const fn limit_capacity(page_capacity: usize) -> usize {
    if page_capacity < MAX_PAGES { page_capacity + 1 } else { MAX_PAGES }
}
