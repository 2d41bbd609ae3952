//! Gives the encoder the content of earlier pages and of base pages, through a small cache.

use std::sync::Arc;

use arrayvec::ArrayVec;

use super::Reference;
use crate::base::Features;
use crate::codec::{Decompressor, MAPPING_EXPECTATION};
use crate::{Base, BaseLocation, PAGE_SIZE, Page, PageIndex};

const CACHE_PAGES: usize = 64;
/// One page in this many is also looked up in one of the bases other than the most useful one.
const OTHER_BASE_INTERVAL: usize = 4;

/// Writes an earlier page of the run to its second argument, and returns false if that page is unreadable.
pub type ReadEarlierPage<'a> = dyn FnMut(PageIndex, &mut Page) -> bool + 'a;

/// A page's index in the low 24 bits. The high 8 are zero for a page of the run, or one more than its base's position.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PageId(u32);

impl PageId {
    pub const NONE: Self = Self(u32::MAX);

    pub fn from_segment(index: PageIndex) -> Self {
        Self(index.0)
    }

    fn from_base(base_position: usize, index: PageIndex) -> Self {
        Self((base_position as u32 + 1) << 24 | index.0)
    }

    fn split(self) -> (Option<usize>, PageIndex) {
        ((self.0 as usize >> 24).checked_sub(1), PageIndex(self.0 & 0xff_ffff))
    }
}

/// Decodes pages of bases.
pub struct BasePageReader {
    decompressor: Decompressor,
    buffer: Box<Page>,
}

impl Default for BasePageReader {
    fn default() -> Self {
        Self {
            decompressor: Decompressor::new().expect(MAPPING_EXPECTATION),
            buffer: Box::new([0; PAGE_SIZE]),
        }
    }
}

impl BasePageReader {
    /// Returns false if page `index` is missing or damaged.
    pub fn read_page(&mut self, base: &Base, index: PageIndex, page: &mut Page) -> bool {
        base.read_page(index, &mut self.decompressor, &mut self.buffer, page).is_ok()
    }
}

pub struct BaseSearch {
    features: Features,
    positions: ArrayVec<usize, 2>,
}

pub struct PageSources {
    bases: Vec<Arc<Base>>,
    /// For each base, a moving average of how often a search found a page.
    hit_rates: Vec<u32>,
    search_count: usize,
    base_reader: BasePageReader,
    cached_pages: Vec<Page>,
    cached_ids: [PageId; CACHE_PAGES],
    use_times: [u32; CACHE_PAGES],
    time: u32,
}

impl PageSources {
    /// The cache, one buffer and zstd's context.
    pub const MEMORY_BYTES: usize = (CACHE_PAGES + 1) * PAGE_SIZE + (128 << 10);

    pub fn new(bases: &[Arc<Base>]) -> Self {
        Self {
            bases: bases.to_vec(),
            hit_rates: vec![0; bases.len()],
            search_count: 0,
            base_reader: BasePageReader::default(),
            cached_pages: vec![[0; PAGE_SIZE]; CACHE_PAGES],
            cached_ids: [PageId::NONE; _],
            use_times: [0; _],
            time: 0,
        }
    }

    pub fn get_reference(&self, id: PageId) -> Reference {
        match id.split() {
            (None, index) => Reference::Segment(index),
            (Some(position), page) => {
                Reference::Base(BaseLocation { base: self.bases[position].get_id(), page })
            }
        }
    }

    /// Starts the cache misses of a search, eight per base. A VM has one image, so most searches cover one base.
    pub fn begin_base_search(&self, page: &Page) -> Option<BaseSearch> {
        let best_position = (0..self.bases.len()).max_by_key(|position| self.hit_rates[*position])?;
        let search_count = self.search_count + 1;
        let other_position = (search_count.is_multiple_of(OTHER_BASE_INTERVAL) && self.bases.len() > 1)
            .then(|| best_position + 1 + search_count / OTHER_BASE_INTERVAL % (self.bases.len() - 1))
            .map(|position| position % self.bases.len());
        let (features, positions) =
            (Features::compute(page), other_position.into_iter().chain([best_position]));
        for position in positions.clone() {
            features.iterate_keys().for_each(|key| self.bases[position].prefetch_bucket(key));
        }
        Some(BaseSearch { features, positions: positions.collect() })
    }

    pub fn finish_base_search(&mut self, BaseSearch { features, positions }: &BaseSearch) -> Option<PageId> {
        self.search_count += 1;
        let candidates = positions.iter().filter_map(|&position| {
            self.bases[position].find_similar_page(features).map(|(count, index)| (count, position, index))
        });
        let (_, position, index) = candidates.max_by_key(|(count, ..)| *count)?;
        if positions.len() > 1 {
            self.hit_rates.iter_mut().for_each(|rate| *rate -= *rate / 16);
            self.hit_rates[position] += 256;
        }
        Some(PageId::from_base(position, index))
    }

    pub fn insert_page(&mut self, id: PageId, page: &Page) {
        let slot = self.take_oldest_slot();
        (self.cached_ids[slot], self.cached_pages[slot]) = (id, *page);
    }

    pub fn is_cached(&self, id: PageId) -> bool {
        self.cached_ids.iter().fold(false, |is_found, cached_id| is_found | (*cached_id == id))
    }

    /// Returns the slot that holds page `id` for at least the next [`CACHE_PAGES`] - 1 calls.
    pub fn load_page(&mut self, id: PageId, read_earlier: &mut ReadEarlierPage) -> Option<usize> {
        if let Some(slot) = self.cached_ids.iter().position(|cached_id| *cached_id == id) {
            self.mark_used(slot);
            return Some(slot);
        }
        let slot = self.take_oldest_slot();
        let page = &mut self.cached_pages[slot];
        let is_read = match id.split() {
            (None, index) => read_earlier(index, page),
            (Some(position), index) => self.base_reader.read_page(&self.bases[position], index, page),
        };
        self.cached_ids[slot] = if is_read { id } else { PageId::NONE };
        is_read.then_some(slot)
    }

    pub fn get_page(&self, slot: usize) -> &Page {
        &self.cached_pages[slot]
    }

    fn take_oldest_slot(&mut self) -> usize {
        let oldest_time = self.use_times.iter().min();
        let slot = self.use_times.iter().position(|time| Some(time) == oldest_time).unwrap_or(0);
        self.mark_used(slot);
        slot
    }

    fn mark_used(&mut self, slot: usize) {
        self.time += 1;
        self.use_times[slot] = self.time;
    }
}
