//! Looks fingerprints up in bases that are not mapped, where each read is a system call.

use std::sync::Arc;

use super::format::PageEntry;
use crate::{Base, BaseLocation, Fingerprint, MAX_BASES, PAGE_SIZE, PageIndex};

/// The rows of the page table that are read together. A guest holds the pages of a file in runs, in either order.
const WINDOW_ROWS: usize = 64;

/// Most of a guest's matches are in one base, so the others are searched for only one in this many pages without a match.
const FULL_SEARCH_INTERVAL: usize = 16;

/// A base page that has the fingerprint of a guest's page. It may be damaged.
#[derive(Clone, Copy)]
pub struct ProposedPage {
    pub location: BaseLocation,
    pub stored_size: usize,
}

pub struct BaseProposer {
    /// The first has the latest match.
    bases: Vec<Arc<Base>>,
    /// The rows of the first base around that match, and the index of the first row.
    window: (Vec<PageEntry>, usize),
    spare_rows: Vec<PageEntry>,
    /// Since the latest match.
    miss_count: usize,
}

impl BaseProposer {
    pub fn new(bases: &[Arc<Base>]) -> Self {
        Self { bases: bases.to_vec(), window: (Vec::new(), 0), spare_rows: Vec::new(), miss_count: 0 }
    }

    pub fn propose_page(&mut self, fingerprint: Fingerprint) -> Option<ProposedPage> {
        let base_count = if self.miss_count.is_multiple_of(FULL_SEARCH_INTERVAL) { MAX_BASES } else { 1 };
        let page = self.search_window(fingerprint).or_else(|| {
            let mut indexes = 0..self.bases.len().min(base_count);
            let base_index = indexes.find(|index| self.load_window(*index, fingerprint))?;
            self.bases[..=base_index].rotate_right(1);
            self.search_window(fingerprint)
        });
        self.miss_count = if page.is_some() { 0 } else { self.miss_count + 1 };
        page
    }

    fn search_window(&self, fingerprint: Fingerprint) -> Option<ProposedPage> {
        let (rows, first_index) = &self.window;
        let position = rows.iter().position(|row| row.fingerprint == fingerprint)?;
        let location = BaseLocation {
            base: self.bases[0].get_id(),
            page: PageIndex::from_usize(first_index + position),
        };
        Some(ProposedPage { location, stored_size: usize::from(rows[position].length.get()).min(PAGE_SIZE) })
    }

    /// Moves the window to the page of base `base_index` that has `fingerprint`, and returns whether there is one.
    fn load_window(&mut self, base_index: usize, fingerprint: Fingerprint) -> bool {
        let (base, key) = (&self.bases[base_index], fingerprint.to_u64());
        base.read_bucket(key).find_pages(key).any(|page| {
            let first_index = page.to_usize().saturating_sub(WINDOW_ROWS / 2);
            base.read_entries(first_index..first_index + WINDOW_ROWS, &mut self.spare_rows);
            let row = self.spare_rows.get(page.to_usize() - first_index);
            let is_match = row.is_some_and(|row| row.fingerprint == fingerprint);
            if is_match {
                std::mem::swap(&mut self.window.0, &mut self.spare_rows);
                self.window.1 = first_index;
            }
            is_match
        })
    }
}
