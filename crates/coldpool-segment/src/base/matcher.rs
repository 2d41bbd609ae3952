//! Finds the base page that a guest's page equals.

use std::sync::Arc;

use crate::{
    Base, BaseLocation, Encoding, EncodingSet, Fingerprint, MAX_BASES, PAGE_SIZE, Page, SegmentFormat,
};

pub struct BaseMatcher {
    bases: Vec<Arc<Base>>,
    buffer: Box<Page>,
}

impl BaseMatcher {
    /// It finds pages of `bases`, at most [`MAX_BASES`], only if `encodings` can refer to them.
    pub fn new(encodings: EncodingSet, bases: &[Arc<Base>]) -> Self {
        assert!(bases.len() <= MAX_BASES);
        let can_refer = SegmentFormat::select(encodings) == SegmentFormat::Records
            || encodings.contains(Encoding::BaseRelative);
        Self { bases: if can_refer { bases.to_vec() } else { Vec::new() }, buffer: Box::new([0; PAGE_SIZE]) }
    }

    /// Like [`Self::find_equal_page`] for each of `fingerprints`, but the cache misses overlap.
    pub fn find_equal_pages(&mut self, fingerprints: &[Fingerprint]) -> Vec<Option<BaseLocation>> {
        self.bases.iter().for_each(|base| base.prefetch_pages(fingerprints));
        fingerprints.iter().map(|fingerprint| self.find_equal_page(*fingerprint)).collect()
    }

    /// Starts the cache misses of a later [`Self::find_equal_page`].
    pub fn prefetch_page(&self, fingerprint: Fingerprint) {
        self.bases.iter().for_each(|base| base.prefetch_bucket(fingerprint.to_u64()));
    }

    /// A base page is checked each time, so a damaged one is never offered and no state records that.
    pub fn find_equal_page(&mut self, fingerprint: Fingerprint) -> Option<BaseLocation> {
        let (base_index, page) = self.bases.iter().enumerate().find_map(|(base_index, base)| {
            let page = base.find_equal_page(fingerprint)?;
            base.read_encoded_page(page, &mut self.buffer).is_ok().then_some((base_index, page))
        })?;
        // Move to front: the next page most likely comes from the same image.
        self.bases[..=base_index].rotate_right(1);
        Some(BaseLocation { base: self.bases[0].get_id(), page })
    }
}
