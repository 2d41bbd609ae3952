//! Selects the references of each page of a run.

use std::sync::Arc;

use arrayvec::ArrayVec;

use super::features::{BloomFilter, FeatureSet, Features};
use super::filters::select_conversion;
use super::history::{Closure, History, MAX_CANDIDATES, Summary};
use super::sources::{BaseSearch, PageId, PageSources, ReadEarlierPage};
use super::{MAX_REFERENCES, PayloadEncoder, References};
use crate::{Base, Page, PageIndex};

/// What a reference saves for each feature that only it has, and what it costs, in bytes.
const BYTES_PER_FEATURE: i32 = 12;
const BYTES_PER_REFERENCE: i32 = 4;
/// The bases are not searched if an earlier page has this share of the features.
const SKIP_BASE_PERCENT: usize = 75;
/// Decoding times, in the units of a [`Closure`].
const RAW_PAGE_COST: u8 = 6;
const BASE_PAGE_COST: u8 = 12;
const MAX_CLOSURE_COST: u32 = 240;
/// Bytes that a reference must save for every 8 units of time that it adds to a fault.
const CACHED_PAGE_PRICE: i32 = 16;
const UNCACHED_PAGE_PRICE: i32 = 32;

/// One bit for each segment number.
type SegmentSet = [u64; (1 << u16::BITS) / 64];

pub struct EncodedRecord {
    /// The segment that must store the record. All of its references to the run lie there.
    pub segment: u16,
    /// `None` if the page is to be stored raw.
    pub references: Option<References>,
}

struct Candidate {
    /// `None` for a page of a base.
    segment: Option<u16>,
    page: PageId,
    features: FeatureSet,
    /// How many of `features` are expected to be false positives.
    false_count: u32,
    closure: Closure,
}

impl Candidate {
    fn new(summary: &Summary, segment: Option<u16>, features: &Features) -> Self {
        let found = summary.filter.find_features(features);
        let absent_count = features.get_hashes().len() as u32 - found.count_features();
        let false_count = absent_count * summary.filter.estimate_false_positives() / 1024;
        Self { segment, page: summary.page, features: found, false_count, closure: summary.closure }
    }
}

struct Selection<'a> {
    segment: u16,
    /// The estimated saving in bytes, net of the price of the decoding time.
    score: i32,
    candidates: ArrayVec<&'a Candidate, MAX_REFERENCES>,
}

/// Encodes a run: pages in address order, which fill several segments at once.
///
/// Similar pages are often far apart, and a record refers only to its own segment. So a page follows its references.
pub struct DenseEncoder {
    history: History,
    sources: PageSources,
    payload_encoder: PayloadEncoder,
    closed_segments: Box<SegmentSet>,
}

impl DenseEncoder {
    /// Upper bound of the memory that an encoder for `page_capacity` pages allocates.
    pub const fn get_memory_bytes(page_capacity: usize) -> usize {
        History::get_memory_bytes(page_capacity)
            + PageSources::MEMORY_BYTES
            + PayloadEncoder::MEMORY_BYTES
            + size_of::<SegmentSet>()
    }

    /// A run may have more than `page_capacity` pages, but only that many recent ones become references.
    pub fn new(bases: &[Arc<Base>], page_capacity: usize) -> Self {
        Self {
            history: History::new(page_capacity),
            sources: PageSources::new(bases),
            payload_encoder: PayloadEncoder::new(),
            closed_segments: Box::new([0; _]),
        }
    }

    /// Appends the payload of `page`, unless it is to be stored raw. Either way, later pages may refer to `index`,
    /// which must be below 2^24. `read_earlier` supplies a page of an earlier call.
    ///
    /// The record belongs to `default_segment`, unless another open segment has better references.
    pub fn encode_page(
        &mut self,
        index: PageIndex,
        page: &Page,
        default_segment: u16,
        read_earlier: &mut ReadEarlierPage,
        payload: &mut Vec<u8>,
    ) -> EncodedRecord {
        let features = Features::compute(page);
        // The lookups miss the cache about 160 times, which overlaps with the work that does not depend on them.
        let (first_hashes, last_hashes) = features.get_hashes().split_at(features.get_hashes().len() / 2);
        self.history.prefetch_buckets(first_hashes);
        let base_search = self.sources.begin_base_search(page);
        self.history.prefetch_buckets(last_hashes);
        let conversion = select_conversion(page);
        let candidates = self.find_candidates(&features, base_search, read_earlier);
        let mut selection = self.select_references(&candidates, default_segment);
        for (position, candidate) in candidates.iter().enumerate() {
            if let Some(segment) = candidate.segment
                && segment != default_segment
                && !candidates[..position].iter().any(|earlier| earlier.segment == candidate.segment)
                && let alternative = self.select_references(&candidates, segment)
                && alternative.score > selection.score
            {
                selection = alternative;
            }
        }
        let mut slots = ArrayVec::<usize, MAX_REFERENCES>::new();
        selection.candidates.retain(|candidate| {
            self.sources.load_page(candidate.page, read_earlier).map(|slot| slots.push(slot)).is_some()
        });
        let pages: ArrayVec<_, MAX_REFERENCES> =
            slots.iter().map(|slot| self.sources.get_page(*slot)).collect();
        let kept_count = self.payload_encoder.encode_with_fewer_references(page, conversion, &pages, payload);
        drop(pages);
        selection.candidates.truncate(kept_count.unwrap_or(0));

        let (mut closure, mut covered) = (Closure::EMPTY, FeatureSet::default());
        for candidate in &selection.candidates {
            closure = closure.unite(&candidate.closure).expect("the union with more candidates had room");
            covered = covered.unite(candidate.features);
        }
        let (id, cost) = (PageId::from_segment(index), self.payload_encoder.estimate_decoding_time() / 256);
        closure.add_page(id, kept_count.map_or(RAW_PAGE_COST, |_| cost.min(255) as u8));
        self.history.add_page(id, selection.segment, closure, &features, covered);
        self.sources.insert_page(id, page);
        let references =
            selection.candidates.iter().map(|candidate| self.sources.get_reference(candidate.page));
        EncodedRecord { segment: selection.segment, references: kept_count.map(|_| references.collect()) }
    }

    /// See [`PayloadEncoder::get_last_samples`].
    pub fn get_payload_encoder(&self) -> &PayloadEncoder {
        &self.payload_encoder
    }

    /// No later record belongs to `segment`, or refers to its pages.
    pub fn close_segment(&mut self, segment: u16) {
        self.closed_segments[usize::from(segment / 64)] |= 1 << (segment % 64);
    }

    fn is_open(&self, segment: u16) -> bool {
        self.closed_segments[usize::from(segment / 64)] >> (segment % 64) & 1 == 0
    }

    fn find_candidates(
        &mut self,
        features: &Features,
        base_search: Option<BaseSearch>,
        read_earlier: &mut ReadEarlierPage,
    ) -> ArrayVec<Candidate, { MAX_CANDIDATES + 2 }> {
        let mut candidates = ArrayVec::new();
        candidates.extend(
            self.history
                .find_candidates(features)
                .filter(|summary| self.is_open(summary.segment))
                .map(|summary| Candidate::new(summary, Some(summary.segment), features)),
        );
        if candidates.iter().all(|candidate: &Candidate| {
            candidate.features.count_features() as usize * 100
                < features.get_hashes().len() * SKIP_BASE_PERCENT + 1
        }) && let Some(id) = base_search.and_then(|search| self.sources.finish_base_search(&search))
            && let Some(slot) = self.sources.load_page(id, read_earlier)
        {
            let filter = BloomFilter::new(&Features::compute(self.sources.get_page(slot)));
            let mut closure = Closure::EMPTY;
            closure.add_page(id, BASE_PAGE_COST);
            candidates.push(Candidate::new(
                &Summary { filter, closure, page: id, segment: 0 },
                None,
                features,
            ));
        }
        candidates
    }

    /// Greedy set cover: adds the candidate whose features save the most bytes, net of its decoding time.
    fn select_references<'a>(&self, candidates: &'a [Candidate], segment: u16) -> Selection<'a> {
        let mut selection = Selection { segment, score: 0, candidates: ArrayVec::new() };
        let (mut covered, mut closure) = (FeatureSet::default(), Closure::EMPTY);
        while !selection.candidates.is_full() {
            let (mut best_score, mut best_extension) = (0, None);
            for candidate in
                candidates.iter().filter(|candidate| candidate.segment.is_none_or(|own| own == segment))
            {
                let new_count = covered.unite(candidate.features).count_features() - covered.count_features();
                let saving = new_count.saturating_sub(candidate.false_count).cast_signed()
                    * BYTES_PER_FEATURE
                    - BYTES_PER_REFERENCE;
                if saving <= best_score {
                    continue;
                }
                let Some(union) = closure.unite(&candidate.closure) else { continue };
                let added_cost = (union.get_cost() - closure.get_cost()).cast_signed();
                // A page that is not cached is also decoded again by a sequential restore.
                let price = if self.sources.is_cached(candidate.page) {
                    CACHED_PAGE_PRICE
                } else {
                    UNCACHED_PAGE_PRICE
                };
                let score = saving - added_cost * price / 8;
                if score > best_score && union.get_cost() <= MAX_CLOSURE_COST {
                    (best_score, best_extension) = (score, Some((candidate, union)));
                }
            }
            let Some((candidate, union)) = best_extension else { break };
            selection.candidates.push(candidate);
            selection.score += best_score;
            (covered, closure) = (covered.unite(candidate.features), union);
        }
        selection
    }
}
