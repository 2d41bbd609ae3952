//! Finds the base page that a guest's page equals or resembles.

use std::sync::Arc;

use super::references::{Reference, combine_words};
use super::{Decompressor, delta};
use crate::base::Features;
use crate::{Base, BaseLocation, Fingerprint, PAGE_SIZE, Page};

pub struct BaseMatcher {
    bases: Vec<Arc<Base>>,
    decompressor: Decompressor,
    buffer: Box<Page>,
}

impl BaseMatcher {
    pub fn new(bases: &[Arc<Base>]) -> Self {
        Self { bases: bases.to_vec(), decompressor: Decompressor::new(), buffer: Box::new([0; PAGE_SIZE]) }
    }

    /// Returns the reference of `page`, and unless that is `Equal`, writes its page of the inner block to `inner_page`.
    ///
    /// A base page is checked each time, so a damaged one is never offered and no state records that.
    pub fn match_page(&mut self, page: &Page, inner_page: &mut Page) -> Reference {
        if let Some(location) = self.find_equal_page(Fingerprint::compute(page)) {
            Reference::Equal(location)
        } else if let Some(location) = self.find_delta(page, inner_page) {
            Reference::Delta(location)
        } else {
            *inner_page = *page;
            Reference::None
        }
    }

    fn find_equal_page(&mut self, fingerprint: Fingerprint) -> Option<BaseLocation> {
        let (base_index, page) = self.bases.iter().enumerate().find_map(|(base_index, base)| {
            let page = base.find_equal_page(fingerprint)?;
            base.read_encoded_page(page, &mut self.buffer).is_ok().then_some((base_index, page))
        })?;
        // Move to front: the next page most likely comes from the same image.
        self.bases[..=base_index].rotate_right(1);
        Some(BaseLocation { base: self.bases[0].get_id(), page })
    }

    fn find_delta(&mut self, page: &Page, differences: &mut Page) -> Option<BaseLocation> {
        let features = Features::compute(page);
        let candidates =
            self.bases.iter().rev().filter_map(|base| Some((base, base.find_similar_page(&features)?)));
        let (base, (_, index)) = candidates.max_by_key(|(_, (feature_count, _))| *feature_count)?;
        base.read_page(index, &mut self.decompressor, &mut self.buffer, differences).ok()?;
        combine_words(differences, page, |base_word, word| word.wrapping_sub(base_word));
        delta::is_simpler(differences, page).then_some(BaseLocation { base: base.get_id(), page: index })
    }
}
