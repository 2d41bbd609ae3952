//! Finds the base page that a guest's page equals or resembles.

use std::slice;
use std::sync::Arc;

use super::delta::Predictor;
use super::references::Reference;
use super::{Decompressor, delta};
use crate::base::Features;
use crate::{Base, BaseLocation, Fingerprint, PAGE_SIZE, Page};

pub struct BaseMatcher {
    bases: Vec<Arc<Base>>,
    /// This many bases at the front have had an equal page.
    matched_count: usize,
    decompressor: Decompressor,
    buffer: Box<Page>,
    record: Vec<u8>,
}

impl BaseMatcher {
    pub fn new(bases: &[Arc<Base>]) -> Self {
        Self {
            bases: bases.to_vec(),
            matched_count: 0,
            decompressor: Decompressor::new().expect(super::MAPPING_EXPECTATION),
            buffer: Box::new([0; PAGE_SIZE]),
            record: Vec::new(),
        }
    }

    /// A base page is checked each time, so a damaged one is never offered and no state records that.
    pub fn find_equal_pages(&mut self, fingerprints: &[Fingerprint]) -> Vec<Option<BaseLocation>> {
        self.bases.iter().for_each(|base| base.prefetch_pages(fingerprints));
        fingerprints.iter().map(|fingerprint| self.find_equal_page(*fingerprint)).collect()
    }

    /// Returns the reference of `page`, which no base has, and writes its page of the inner block to `inner_page`.
    pub fn match_page(&mut self, page: &Page, inner_page: &mut Page) -> Reference {
        self.find_delta(page, inner_page).map(Reference::Delta).unwrap_or_else(|| {
            *inner_page = *page;
            Reference::None
        })
    }

    fn find_equal_page(&mut self, fingerprint: Fingerprint) -> Option<BaseLocation> {
        let (base_index, page) = self.bases.iter().enumerate().find_map(|(base_index, base)| {
            let page = base.find_equal_page(fingerprint)?;
            base.read_encoded_page(page, &mut self.buffer).is_ok().then_some((base_index, page))
        })?;
        // Move to front: the next page most likely comes from the same image.
        self.bases[..=base_index].rotate_right(1);
        self.matched_count += usize::from(base_index >= self.matched_count);
        Some(BaseLocation { base: self.bases[0].get_id(), page })
    }

    fn find_delta(&mut self, page: &Page, inner_page: &mut Page) -> Option<BaseLocation> {
        // A search costs eight cache misses per base, and a page resembles a base that its neighbours equal.
        let bases = if self.matched_count == 0 { &self.bases } else { &self.bases[..self.matched_count] };
        let features = Features::compute(page);
        let candidates =
            bases.iter().rev().filter_map(|base| Some((base, base.find_similar_page(&features)?)));
        let (base, (_, index)) = candidates.max_by_key(|(_, (feature_count, _))| *feature_count)?;
        base.read_page(index, &mut self.decompressor, &mut self.buffer, inner_page).ok()?;
        if !delta::is_similar(page, inner_page) {
            return None;
        }
        self.record.clear();
        delta::encode_page(page, slice::from_ref(inner_page), Predictor::PREVIOUS_PAGE, &mut self.record);
        self.record.resize(PAGE_SIZE, 0);
        inner_page.copy_from_slice(&self.record);
        Some(BaseLocation { base: base.get_id(), page: index })
    }
}
