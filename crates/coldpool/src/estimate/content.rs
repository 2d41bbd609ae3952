//! Scans a RAM dump. Only fingerprints stay in memory: 12 bytes per page that needs a segment.

use std::io;
use std::ops::Range;

use coldpool_segment::{Fingerprint, PAGE_SIZE, Page, find_fill_pattern};
use indicatif::ProgressBar;
use rayon::prelude::*;

use crate::input::PageFile;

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
        let scan_chunk = |buffer: &mut Vec<Page>, indexes: Range<u32>| {
            let mut content = Self::default();
            for (page, page_index) in dump.read_chunk(indexes.clone(), buffer)?.iter().zip(indexes.clone()) {
                match find_fill_pattern(page) {
                    Some([0, 0, 0, 0]) => {}
                    Some(_) => content.filled_page_count += 1,
                    None => content.stored_pages.push((page_index, Fingerprint::compute(page))),
                }
            }
            progress.inc((indexes.len() * PAGE_SIZE) as u64);
            Ok(content)
        };
        dump.list_chunks().collect::<Vec<_>>().into_par_iter().map_init(Vec::new, scan_chunk).try_reduce(
            Self::default,
            |mut content, next| {
                content.filled_page_count += next.filled_page_count;
                content.stored_pages.extend(next.stored_pages);
                Ok(content)
            },
        )
    }
}
