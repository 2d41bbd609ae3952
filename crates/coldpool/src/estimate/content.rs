//! Scans a RAM dump. Only fingerprints stay in memory: 12 bytes per page that needs a segment.

use std::io;

use coldpool_segment::{Fingerprint, PAGE_SIZE, Page, find_fill_pattern};
use indicatif::ProgressBar;
use rayon::prelude::*;

use crate::input::PageFile;

const PAGES_PER_READ: u32 = 256;

/// The pages of a dump that are not all zeros.
#[derive(Default)]
pub struct DumpContent {
    /// Pages that repeat one non-zero word and need no segment.
    pub filled_page_count: usize,
    /// The index and fingerprint of every other page, in address order.
    pub stored_pages: Vec<(u32, Fingerprint)>,
}

impl DumpContent {
    pub fn get_non_zero_bytes(&self) -> usize {
        (self.filled_page_count + self.stored_pages.len()) * PAGE_SIZE
    }

    pub fn scan(dump: &PageFile, progress: &ProgressBar) -> io::Result<Self> {
        let scan_chunk = |buffer: &mut Vec<Page>, first_page_index: u32| {
            let pages = &mut buffer[..PAGES_PER_READ.min(dump.get_page_count() - first_page_index) as usize];
            dump.read_pages(first_page_index, pages)?;
            let mut content = Self::default();
            for (page, page_index) in pages.iter().zip(first_page_index..) {
                match find_fill_pattern(page) {
                    Some([0, 0, 0, 0]) => {}
                    Some(_) => content.filled_page_count += 1,
                    None => content.stored_pages.push((page_index, Fingerprint::compute(page))),
                }
            }
            progress.inc(size_of_val(pages) as u64);
            Ok(content)
        };
        (0..dump.get_page_count())
            .into_par_iter()
            .step_by(PAGES_PER_READ as usize)
            .map_init(|| vec![[0; PAGE_SIZE]; PAGES_PER_READ as usize], scan_chunk)
            .try_reduce(Self::default, |mut content, next| {
                content.filled_page_count += next.filled_page_count;
                content.stored_pages.extend(next.stored_pages);
                Ok(content)
            })
    }
}
