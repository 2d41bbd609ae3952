//! Deduplicates the pages of a domain and encodes them as the service would, keeping only the sizes.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use coldpool_segment::{
    Base, BlockEncoder, BlockEntry, CompressionProfile, EncodingSet, Fingerprint, HEADER_SIZE, PAGE_SIZE,
    PageSummary, Sketch, arrange_pages,
};
use indicatif::ProgressBar;
use rayon::prelude::*;

use super::DumpContent;
use crate::input::PageFile;

/// Similar pages are sought within one segment. The other half of its indexes is for short blocks.
const PAGES_PER_SEGMENT: usize = coldpool_segment::MAX_SEGMENT_PAGES / 2;

/// The first occurrence of a page's content in a domain.
#[derive(Clone, Copy)]
struct UniquePage {
    dump_index: usize,
    page_index: u32,
    /// Identifies the set of dumps that contain the page.
    owner: u64,
}

/// The pages that one domain stores.
pub struct DomainPlan(Vec<UniquePage>);

impl DomainPlan {
    /// The domain's members are `contents[dump_indexes]`.
    pub fn new(contents: &[DumpContent], dump_indexes: Range<usize>) -> Self {
        let mut pages = Vec::new();
        // Maps a fingerprint to its index in `pages` and to the last dump that contained it.
        let mut index = HashMap::new();
        // Maps an owner and one more dump to the owner that stands for their union.
        let mut owners = HashMap::new();
        for dump_index in dump_indexes {
            for &(page_index, fingerprint) in &contents[dump_index].stored_pages {
                let (unique_index, last_dump_index) = index.entry(fingerprint).or_insert_with(|| {
                    pages.push(UniquePage { dump_index, page_index, owner: 0 });
                    (pages.len() - 1, usize::MAX)
                });
                if std::mem::replace(last_dump_index, dump_index) != dump_index {
                    let (page, new_owner) = (&mut pages[*unique_index], owners.len() as u64 + 1);
                    page.owner = *owners.entry((page.owner, dump_index)).or_insert(new_owner);
                }
            }
        }
        Self(pages)
    }

    pub fn get_page_count(&self) -> usize {
        self.0.len()
    }
}

/// Returns the size of the segments that hold `plan` at `profile`.
pub fn measure_stored_bytes(
    dumps: &[PageFile],
    bases: &[Arc<Base>],
    plan: &DomainPlan,
    profile: CompressionProfile,
    progress: &ProgressBar,
) -> io::Result<usize> {
    let mut pages = plan.0.clone();
    if profile == CompressionProfile::Dense {
        pages.sort_by_key(|page| page.owner);
    }
    let measure_chunk = |pages| measure_segment(dumps, bases, pages, profile, progress);
    pages.par_chunks(PAGES_PER_SEGMENT).map(measure_chunk).sum()
}

fn measure_segment(
    dumps: &[PageFile],
    bases: &[Arc<Base>],
    pages: &[UniquePage],
    profile: CompressionProfile,
    progress: &ProgressBar,
) -> io::Result<usize> {
    let read_page = |page: &UniquePage| dumps[page.dump_index].read_page(page.page_index);
    let pages_per_block = profile.get_pages_per_block();
    let blocks: Vec<Vec<UniquePage>> = match profile {
        CompressionProfile::Fast => pages.chunks(pages_per_block).map(<[_]>::to_vec).collect(),
        CompressionProfile::Dense => {
            let summarize_page = |page| {
                let content = read_page(page)?;
                let fingerprint = Fingerprint::compute(&content);
                let is_base_page = bases.iter().any(|base| base.contains(fingerprint));
                let sketch = if is_base_page { Sketch::default() } else { Sketch::compute(&content) };
                Ok(PageSummary { sketch, owner: page.owner })
            };
            let summaries = pages.par_iter().map(summarize_page).collect::<io::Result<Vec<_>>>()?;
            let select_pages =
                |indexes: Vec<u32>| indexes.into_iter().map(|index| pages[index as usize]).collect();
            arrange_pages(&summaries).into_iter().map(select_pages).collect()
        }
    };
    let table_bytes_per_block = size_of::<BlockEntry>() + pages_per_block * size_of::<Fingerprint>();
    let measure_block = |encoder: &mut BlockEncoder, block: &Vec<UniquePage>| {
        let contents = block.iter().map(read_page).collect::<io::Result<Vec<_>>>()?;
        progress.inc((block.len() * PAGE_SIZE) as u64);
        Ok(encoder.encode_block(&contents).1.len() + table_bytes_per_block)
    };
    let create_encoder = || BlockEncoder::with_bases(profile, EncodingSet::SUPPORTED, bases);
    let block_bytes: io::Result<usize> =
        blocks.par_iter().with_min_len(64).map_init(create_encoder, measure_block).sum();
    Ok((HEADER_SIZE + block_bytes?).next_multiple_of(PAGE_SIZE))
}
