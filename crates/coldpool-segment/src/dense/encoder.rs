//! Selects the references of each page of a run.

use std::sync::Arc;

use arrayvec::ArrayVec;

use super::features::{BloomFilter, FeatureSet, Features};
use super::history::{Closure, History, MAX_CANDIDATES};
use super::sources::{PageId, PageSources, ReadEarlierPage};
use super::{MAX_REFERENCES, PayloadEncoder, References};
use crate::{Base, Page, PageIndex};

/// What a reference saves for each feature that only it has, and what it costs, in bytes.
const BYTES_PER_FEATURE: i32 = 12;
const BYTES_PER_REFERENCE: i32 = 16;
/// Decoding times, in the units of a [`Closure`].
const RAW_PAGE_COST: u8 = 6;
const BASE_PAGE_COST: u8 = 12;
const MAX_CLOSURE_COST: u32 = 240;
/// Bytes that a reference must save for each unit of time that it adds to a fault.
const BYTES_PER_COST: i32 = 2;

struct Candidate {
    page: PageId,
    features: FeatureSet,
    closure: Closure,
}

#[derive(Clone)]
struct Selection {
    pages: ArrayVec<PageId, MAX_REFERENCES>,
    features: FeatureSet,
    closure: Closure,
}

/// Encodes a run: pages that are stored in one segment, in the order of their indexes.
pub struct DenseEncoder {
    history: History,
    sources: PageSources,
    payload_encoder: PayloadEncoder,
}

impl DenseEncoder {
    /// Upper bound of the memory that an encoder for `page_capacity` pages allocates.
    pub const fn get_memory_bytes(page_capacity: usize) -> usize {
        History::get_memory_bytes(page_capacity) + PageSources::MEMORY_BYTES + PayloadEncoder::MEMORY_BYTES
    }

    /// A run may have more than `page_capacity` pages, but only that many recent ones become references.
    pub fn new(bases: &[Arc<Base>], page_capacity: usize) -> Self {
        Self {
            history: History::new(page_capacity),
            sources: PageSources::new(bases),
            payload_encoder: PayloadEncoder::new(),
        }
    }

    /// Appends the payload of `page` and returns its references, or returns `None` if it is to be stored raw.
    /// Either way, later pages may refer to `index`. `read_earlier` supplies a page of an earlier call.
    pub fn encode_page(
        &mut self,
        index: PageIndex,
        page: &Page,
        read_earlier: &mut ReadEarlierPage,
        payload: &mut Vec<u8>,
    ) -> Option<References> {
        let features = Features::compute(page);
        let candidates = self.find_candidates(page, &features, read_earlier);
        let mut selection = self.select_references(&candidates);
        let mut slots = ArrayVec::<usize, MAX_REFERENCES>::new();
        selection
            .pages
            .retain(|id| self.sources.load_page(*id, read_earlier).map(|slot| slots.push(slot)).is_some());
        let pages: ArrayVec<_, MAX_REFERENCES> =
            slots.iter().map(|slot| self.sources.get_page(*slot)).collect();

        let start = payload.len();
        let is_encoded = self.payload_encoder.encode(page, &pages, payload);
        drop(pages);
        let id = PageId::from_segment(index);
        if is_encoded {
            selection.closure.add_page(id, 4 + ((payload.len() - start) / 42) as u8);
        } else {
            selection = Selection::new();
            selection.closure.add_page(id, RAW_PAGE_COST);
        }
        self.history.add_page(id, selection.closure, &features, selection.features);
        self.sources.insert_page(id, page);
        is_encoded.then(|| selection.pages.iter().map(|id| self.sources.get_reference(*id)).collect())
    }

    fn find_candidates(
        &mut self,
        page: &Page,
        features: &Features,
        read_earlier: &mut ReadEarlierPage,
    ) -> ArrayVec<Candidate, { MAX_CANDIDATES + 2 }> {
        let mut candidates = ArrayVec::new();
        candidates.extend(self.history.find_candidates(features).map(|summary| Candidate {
            page: summary.page,
            features: summary.filter.find_features(features),
            closure: summary.closure,
        }));
        if let Some(id) = self.sources.find_base_page(page)
            && let Some(slot) = self.sources.load_page(id, read_earlier)
        {
            let filter = BloomFilter::new(&Features::compute(self.sources.get_page(slot)));
            let mut closure = Closure::EMPTY;
            closure.add_page(id, BASE_PAGE_COST);
            candidates.push(Candidate { page: id, features: filter.find_features(features), closure });
        }
        candidates
    }

    /// Greedy set cover: adds the candidate whose features save the most bytes, net of its decoding time.
    fn select_references(&self, candidates: &[Candidate]) -> Selection {
        let mut selection = Selection::new();
        while !selection.pages.is_full() {
            let (mut best_score, mut best_extension) = (0, None);
            for candidate in candidates {
                let features = selection.features.unite(candidate.features);
                let new_count = features.count_features() - selection.features.count_features();
                let saving = new_count.cast_signed() * BYTES_PER_FEATURE - BYTES_PER_REFERENCE;
                if saving <= best_score {
                    continue;
                }
                let Some(closure) = selection.closure.unite(&candidate.closure) else { continue };
                let added_cost = (closure.get_cost() - selection.closure.get_cost()).cast_signed();
                // A page that is not cached is also decoded again by a sequential restore.
                let price = BYTES_PER_COST * if self.sources.is_cached(candidate.page) { 1 } else { 2 };
                let score = saving - added_cost * price;
                if score > best_score && closure.get_cost() <= MAX_CLOSURE_COST {
                    (best_score, best_extension) = (score, Some((candidate.page, features, closure)));
                }
            }
            let Some((page, features, closure)) = best_extension else { break };
            selection.pages.push(page);
            (selection.features, selection.closure) = (features, closure);
        }
        selection
    }
}

impl Selection {
    fn new() -> Self {
        Self { pages: ArrayVec::new(), features: FeatureSet::default(), closure: Closure::EMPTY }
    }
}
