//! Deduplicates the pages of a domain and encodes them as the service would, keeping only the sizes.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use coldpool_segment::dense::EncodedRecord;
use coldpool_segment::{
    Base, BaseMatcher, CompressionProfile, DenseEncoder, EncodingSet, FastCodec, FastEncoder, Fingerprint,
    MAX_SEGMENT_PAGES, OpenSegment, PAGE_SIZE, Page, PageIndex, Placement, PlacementLimits, Record,
};
use indicatif::ProgressBar;
use rayon::prelude::*;

use super::DumpContent;
use crate::input::PageFile;

/// The pages that the service encodes together, and the recent ones among which it seeks references.
const PARTITION_PAGES: usize = MAX_SEGMENT_PAGES;
const HISTORY_PAGES: usize = 1 << 16;

/// The first occurrence of a page's content in a domain.
#[derive(Clone, Copy)]
struct UniquePage {
    dump_index: usize,
    page_index: u32,
    is_shared: bool,
}

/// The pages that one domain stores.
pub struct DomainPlan(Vec<UniquePage>);

impl DomainPlan {
    /// The domain's members are `contents[dump_indexes]`.
    pub fn new(contents: &[DumpContent], dump_indexes: Range<usize>) -> Self {
        let mut pages = Vec::new();
        let mut positions = HashMap::new();
        for dump_index in dump_indexes {
            for &(page_index, fingerprint) in &contents[dump_index].stored_pages {
                let position = *positions.entry(fingerprint).or_insert_with(|| {
                    pages.push(UniquePage { dump_index, page_index, is_shared: false });
                    pages.len() - 1
                });
                pages[position].is_shared |= pages[position].dump_index != dump_index;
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
    (profile, limits): (CompressionProfile, PlacementLimits),
    progress: &ProgressBar,
) -> io::Result<usize> {
    let mut pages = plan.0.clone();
    // As in the service, the shared pages come first.
    pages.sort_by_key(|page| (!page.is_shared).then_some(page.dump_index));
    let partition_pages = pages.len().div_ceil((pages.len() / PARTITION_PAGES).max(1)).max(1);
    pages
        .par_chunks(partition_pages)
        .map(|pages| measure_partition(dumps, bases, pages, (profile, limits), progress))
        .sum()
}

fn measure_partition(
    dumps: &[PageFile],
    bases: &[Arc<Base>],
    pages: &[UniquePage],
    (profile, limits): (CompressionProfile, PlacementLimits),
    progress: &ProgressBar,
) -> io::Result<usize> {
    let read_page = |page: &UniquePage| dumps[page.dump_index].read_page(page.page_index);
    let mut read_earlier = |index: PageIndex, output: &mut Page| {
        read_page(&pages[index.to_usize()]).map(|page| *output = page).is_ok()
    };
    let (mut matcher, mut fast_encoder) =
        (BaseMatcher::new(EncodingSet::SUPPORTED, bases), FastEncoder::new(FastCodec::Lz4));
    let mut dense_encoder = (profile == CompressionProfile::Dense)
        .then(|| DenseEncoder::new(bases, HISTORY_PAGES.min(pages.len())));
    let (mut placement, mut size, mut payload) = (Placement::<()>::new(limits), 0, Vec::new());
    for (page, index) in pages.iter().zip((0..).map(PageIndex)) {
        while let Some(segment) = placement.close_full_segment() {
            dense_encoder.iter_mut().for_each(|encoder| encoder.close_segment(segment.number));
            size += get_size(segment);
        }
        let mut number = placement.advance_stripe(pages.len() - index.to_usize());
        let page = read_page(page)?;
        let record = match (matcher.find_equal_page(Fingerprint::compute(&page)), &mut dense_encoder) {
            (Some(location), _) => Record::from_base_page(location),
            (None, None) => fast_encoder.encode_page(&page),
            (None, Some(encoder)) => {
                payload.clear();
                let EncodedRecord { segment, references } =
                    encoder.encode_page(index, &page, number, &mut read_earlier, &mut payload);
                number = segment;
                Record::from_dense_payload(&page, references, &payload)
            }
        };
        placement.get_segment(number).add_records(record.get_size(), 1);
        progress.inc(PAGE_SIZE as u64);
    }
    Ok(size + placement.close_all().into_iter().map(get_size).sum::<usize>())
}

fn get_size(segment: OpenSegment<()>) -> usize {
    segment.predict_size(0, 0) / PAGE_SIZE * PAGE_SIZE
}
