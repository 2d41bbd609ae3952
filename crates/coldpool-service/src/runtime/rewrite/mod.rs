//! The middle of a compaction round, as straight-line code: a thread of its own waits while the workers assess,
//! arrange and encode the live pages.

mod layout;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use coldpool_linux::thread::Yielder;
use coldpool_segment::{
    Base, BlockEntry, CompressionProfile, Fingerprint, HEADER_SIZE, MAX_SEGMENT_PAGES, PAGE_SIZE, Page,
    PageIndex, PageReader, ReadError, Sketch,
};
use parking_lot::Mutex;

use self::layout::{Layout, LivePage, SourcePage, add_owner, get_single_owner, is_source_block, plan_layout};
use super::segment_file::{SegmentFile, SegmentView};
use super::segment_writer::{GROUP_PAGES, Group, SegmentWriter, select_other_pages};
use super::workers::Workers;
use crate::core::{Location, Rewrite, RewriteError, RewriteSource, Score, SegmentKey};

/// The pages of one task. Publications wait for the workers meanwhile.
const TASK_PAGES: usize = 1024;
/// A round that copies only a part of its pages arranges as many as would fit at this compression ratio.
const MAX_EXPECTED_RATIO: usize = 8;

pub struct RewriteBases {
    pub for_reading: Vec<Arc<Base>>,
    pub for_encoding: Vec<Arc<Base>>,
}

/// What the tasks of a round share.
struct Job {
    /// Without its sources.
    rewrite: Rewrite,
    files: Vec<Arc<SegmentFile>>,
    bases: RewriteBases,
    is_cancelled: Arc<AtomicBool>,
    outputs: Mutex<Outputs>,
    /// The index of the first source that could not be read, and whether that was for lack of a base.
    unreadable_source: OnceLock<(u32, bool)>,
}

#[derive(Default)]
struct Outputs {
    segments: Vec<Output>,
    total_bytes: usize,
    max_bytes: usize,
    /// A group did not fit, so some pages have no new location.
    is_truncated: bool,
}

struct Output {
    writer: Arc<SegmentWriter>,
    part_index: usize,
    block_count: usize,
    bytes: usize,
}

/// Rewrites the sources of `rewrite`, whose `files` are in the same order. Returns them with the new segments.
pub fn run_rewrite(
    mut rewrite: Rewrite,
    files: Vec<Arc<SegmentFile>>,
    bases: RewriteBases,
    workers: &Workers,
    is_cancelled: Arc<AtomicBool>,
) -> (Vec<RewriteSource>, Result<Vec<SegmentFile>, RewriteError>) {
    let sources = std::mem::take(&mut rewrite.sources);
    let job = Arc::new(Job {
        rewrite,
        files,
        bases,
        is_cancelled,
        outputs: Mutex::default(),
        unreadable_source: OnceLock::new(),
    });
    let shared = job.clone();
    let assess =
        move |(index, source), _: &mut [Page]| Ok(assess_source(source, index, &shared.files[index]));
    let assessments = workers.map(sources.into_iter().enumerate(), job.rewrite.max_task_count, assess);
    let (mut sources, live_pages): (Vec<_>, Vec<_>) =
        assessments.expect("an assessment cannot fail").into_iter().unzip();
    let get_score = |(source, file): (&RewriteSource, &Arc<SegmentFile>)| Score {
        size: file.header.get_size(),
        garbage_bytes: source.dead_bytes,
        bonus_bytes: source.bonus_bytes,
    };
    let scores: Vec<_> = sources.iter().zip(&job.files).map(get_score).collect();
    let choices = job.rewrite.tolerance.choose_sources(&scores, job.rewrite.max_output_bytes);
    sources.iter_mut().zip(&choices).for_each(|(source, is_chosen)| source.is_chosen = *is_chosen);
    let pages = live_pages
        .into_iter()
        .zip(&choices)
        .filter(|(_, is_chosen)| **is_chosen)
        .flat_map(|(pages, _)| pages)
        .collect();
    let get_bytes = |file: &SegmentFile| file.header.get_size().next_multiple_of(PAGE_SIZE);
    let source_bytes: usize = job
        .files
        .iter()
        .zip(&choices)
        .map(|(file, is_chosen)| get_bytes(file) * usize::from(*is_chosen))
        .sum();
    let result = match job.rewrite.max_growth_bytes {
        Some(growth_bytes) => {
            copy_growing_pages(&job, pages, (source_bytes, growth_bytes), &mut sources, workers)
        }
        None => copy_pages(&job, pages, job.rewrite.max_output_bytes, &mut sources, workers),
    };
    let outputs = match result {
        // Dense blocks have fewer pages where they would be slow to decode, so some content grows.
        Ok(files)
            if job.rewrite.profile == CompressionProfile::Dense
                && job.rewrite.max_growth_bytes.is_none()
                && files.iter().map(get_bytes).sum::<usize>() > source_bytes =>
        {
            Err(RewriteError::NoSizeGain)
        }
        result => result.map_err(|error| match job.unreadable_source.get() {
            Some((index, true)) => RewriteError::MissingBase(sources[*index as usize].key),
            Some((index, false)) => RewriteError::Damaged(sources[*index as usize].key),
            None => RewriteError::Failed(error.to_string()),
        }),
    };
    (sources, outputs)
}

/// Finds the referenced pages that have no target yet, and the bytes of all others.
fn assess_source(
    mut source: RewriteSource,
    index: usize,
    file: &SegmentFile,
) -> (RewriteSource, Vec<LivePage>) {
    let mut owners = vec![0; source.targets.len()];
    for holder in source.bitmaps.keys() {
        let owner = get_single_owner(holder.0);
        source.iterate_references(*holder, 0).for_each(|page| owners[page] = add_owner(owners[page], owner));
    }
    let (header, table) = (&file.header, file.read_block_table().unwrap_or_default());
    let page_overhead =
        (HEADER_SIZE + header.get_size() - header.get_entry_offset(0)) / file.iterate_pages().count().max(1);
    let (source_index, mut pages) =
        (u32::try_from(index).expect("descriptors bound the sources"), Vec::new());
    for (page, fingerprint) in file.iterate_pages() {
        let owner = owners[page.to_usize()];
        if owner != 0 && source.targets[page.to_usize()].is_none() {
            pages.push(LivePage { location: SourcePage { source_index, page }, fingerprint, owner });
        } else if let Some(entry) = table.get(page.to_usize() / header.get_pages_per_block()) {
            source.dead_bytes += entry.get_byte_range().len() / entry.get_page_count().max(1) + page_overhead;
        }
    }
    source.dead_bytes =
        if pages.is_empty() { header.get_size() } else { source.dead_bytes.min(header.get_size()) };
    (source, pages)
}

/// Copies all `pages` if that takes at most `growth_bytes` more than the `source_bytes` that it frees, and otherwise
/// those that fit into `growth_bytes`. Without its base, one source can exceed the memory of any round.
fn copy_growing_pages(
    job: &Arc<Job>,
    mut pages: Vec<LivePage>,
    (source_bytes, growth_bytes): (usize, usize),
    sources: &mut [RewriteSource],
    workers: &Workers,
) -> io::Result<Vec<SegmentFile>> {
    let max_bytes = job.rewrite.max_output_bytes.min(source_bytes + growth_bytes);
    if growth_bytes < max_bytes.min(source_bytes + 2 * GROUP_PAGES * PAGE_SIZE) {
        let result = copy_pages(job, pages.clone(), max_bytes, sources, workers);
        if !job.outputs.lock().is_truncated {
            return result;
        }
        for LivePage { location, .. } in &pages {
            sources[location.source_index as usize].targets[location.page.to_usize()] = None;
        }
    }
    let mut remaining_count = MAX_EXPECTED_RATIO * growth_bytes / PAGE_SIZE + GROUP_PAGES;
    pages.retain(|page| {
        remaining_count -= usize::from(remaining_count > 0 && !job.is_base_page(page.location));
        remaining_count > 0
    });
    copy_pages(job, pages, growth_bytes, sources, workers)
}

/// Writes `pages` into up to `max_bytes` of new segments, and sets their targets in `sources`.
fn copy_pages(
    job: &Arc<Job>,
    pages: Vec<LivePage>,
    max_bytes: usize,
    sources: &mut [RewriteSource],
    workers: &Workers,
) -> io::Result<Vec<SegmentFile>> {
    let Rewrite { profile, max_task_count, should_group_by_holder, may_mix_holders, may_deduplicate, .. } =
        job.rewrite;
    *job.outputs.lock() = Outputs { max_bytes, ..Outputs::default() };
    let arrange =
        move |pages, _: &mut [Page]| Ok(Layout::new(pages, should_group_by_holder, may_deduplicate));
    let Layout { pages, duplicates } = workers.map([pages], 1, arrange)?.remove(0);
    let shared = job.clone();
    let compute_sketches = move |locations: Vec<SourcePage>, _: &mut [Page]| {
        let mut sketches = vec![Sketch::default(); locations.len()];
        let (indexes, locations): (Vec<_>, Vec<_>) =
            locations.into_iter().enumerate().filter(|(_, location)| !shared.is_base_page(*location)).unzip();
        shared.visit_pages(&locations, &mut PageReader::default(), |index, page| {
            sketches[indexes[index]] = Sketch::compute(page)
        })?;
        Ok(sketches)
    };
    let batches = pages.chunks(TASK_PAGES).map(|pages| pages.iter().map(|page| page.location).collect());
    let sketches = (profile == CompressionProfile::Dense)
        .then(|| workers.map(batches, max_task_count, compute_sketches))
        .transpose()?;
    let plan = move |(pages, sketches): (Vec<_>, _), _: &mut [Page]| {
        Ok(plan_layout(&pages, sketches, may_mix_holders))
    };
    let parts = workers.map([(pages, sketches.map(|sketches| sketches.concat()))], 1, plan)?.remove(0);

    let block_count = TASK_PAGES / profile.get_pages_per_block();
    let tasks = parts
        .iter()
        .enumerate()
        .flat_map(|(index, blocks)| blocks.chunks(block_count).map(move |blocks| (index, blocks.to_vec())));
    let shared = job.clone();
    let write =
        move |(index, blocks): (_, Vec<_>), buffer: &mut [Page]| shared.write_blocks(index, &blocks, buffer);
    let get_index = |location: SourcePage| (location.source_index as usize, location.page.to_usize());
    for (location, target) in workers.map(tasks, max_task_count, write)?.into_iter().flatten() {
        let (source, page) = get_index(location);
        sources[source].targets[page] = Some(target);
    }
    for ((source, page), (original_source, original_page)) in
        duplicates.into_iter().map(|(copy, original)| (get_index(copy), get_index(original)))
    {
        sources[source].targets[page] = sources[original_source].targets[original_page];
    }
    let outputs = std::mem::take(&mut job.outputs.lock().segments).into_iter();
    outputs.map(|output| Arc::into_inner(output.writer).expect("the tasks have ended").seal()).collect()
}

impl Job {
    fn get_source(&self, index: u32) -> SegmentView<'_> {
        SegmentView { segment: &self.files[index as usize], bases: &self.bases.for_reading }
    }

    fn get_fingerprint(&self, location: SourcePage) -> Fingerprint {
        self.get_source(location.source_index).segment.as_ref()[location.page.to_usize()]
    }

    fn is_base_page(&self, location: SourcePage) -> bool {
        self.bases.for_encoding.iter().any(|base| base.contains(self.get_fingerprint(location)))
    }

    fn record_read_error(&self, source_index: u32, error: ReadError) -> io::Error {
        let _ = self.unreadable_source.set((source_index, matches!(error, ReadError::MissingBase(_))));
        io::Error::other(error)
    }

    /// Reads `locations` in source order, which decodes each block once, and passes each page to `visit`.
    fn visit_pages(
        &self,
        locations: &[SourcePage],
        reader: &mut PageReader,
        mut visit: impl FnMut(usize, &Page),
    ) -> io::Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(io::Error::other("a VM needs its memory"));
        }
        let mut order: Vec<usize> = (0..locations.len()).collect();
        order.sort_unstable_by_key(|index| locations[*index]);
        let mut yielder = Yielder::default();
        for index in order {
            let SourcePage { source_index, page } = locations[index];
            let page = self.get_source(source_index).read_page(reader, page);
            visit(index, page.map_err(|error| self.record_read_error(source_index, error))?);
            yielder.yield_if_due();
        }
        Ok(())
    }

    /// The file of `block`, if that is a whole block of it that is valid in the outputs as it is.
    fn find_whole_block(&self, block: &[SourcePage]) -> Option<SegmentView<'_>> {
        let (file, Rewrite { profile, encodings, .. }) =
            (&self.files[block[0].source_index as usize], &self.rewrite);
        let is_valid = file.header.is_recompressed() == (*profile == CompressionProfile::Dense)
            && file.header.get_pages_per_block() == profile.get_pages_per_block()
            && encodings.contains_all(file.header.get_encodings())
            && file.base_ids.iter().all(|id| self.bases.for_encoding.iter().any(|base| base.get_id() == *id));
        (is_valid && is_source_block(block, profile.get_pages_per_block()))
            .then(|| self.get_source(block[0].source_index))
    }

    /// Returns the new location of each page.
    fn write_blocks(
        &self,
        part_index: usize,
        blocks: &[Vec<SourcePage>],
        buffer: &mut [Page],
    ) -> io::Result<Vec<(SourcePage, Location)>> {
        let pages_per_block = self.rewrite.profile.get_pages_per_block();
        let (mut group, mut reader) = (
            Group::new(self.rewrite.profile, self.rewrite.encodings, &self.bases.for_encoding),
            PageReader::default(),
        );
        let mut targets = Vec::new();
        for blocks in
            blocks.chunks(GROUP_PAGES / pages_per_block).take_while(|_| !self.outputs.lock().is_truncated)
        {
            let locations: Vec<_> = blocks
                .iter()
                .filter(|block| self.find_whole_block(block).is_none())
                .flatten()
                .copied()
                .collect();
            let fingerprints: Vec<_> =
                locations.iter().map(|location| self.get_fingerprint(*location)).collect();
            let base_pages = group.find_base_pages(&fingerprints);
            let locations = select_other_pages(&locations, &base_pages);
            self.visit_pages(&locations, &mut reader, |index, page| buffer[index] = *page)?;
            let (mut base_pages, mut other_pages) = (&base_pages[..], &*buffer);
            for block in blocks {
                match self.find_whole_block(block) {
                    Some(source) => group
                        .copy_block(&source, block[0].page, &mut reader)
                        .map_err(|error| self.record_read_error(block[0].source_index, error))?,
                    None => {
                        let block = base_pages.split_off(..block.len()).expect("each page was looked up");
                        group.encode_block(block, &mut other_pages)
                    }
                }
            }
            let Some((writer, key, first_block_index)) =
                self.allocate_blocks(part_index, blocks.len(), group.get_byte_count())?
            else {
                break;
            };
            writer.write_group(first_block_index, &mut group)?;
            for (block_index, block) in (first_block_index..).zip(blocks) {
                let indexes =
                    (block_index * pages_per_block..).map(|index| (key, PageIndex::from_usize(index)));
                targets.extend(block.iter().copied().zip(indexes));
            }
        }
        Ok(targets)
    }

    /// Reserves space for a group whose size is now known, so that no output passes a limit whatever its content.
    /// Returns `None` if the group is left to a later round.
    fn allocate_blocks(
        &self,
        part_index: usize,
        block_count: usize,
        block_bytes: usize,
    ) -> io::Result<Option<(Arc<SegmentWriter>, SegmentKey, usize)>> {
        let (rewrite, outputs) = (&self.rewrite, &mut *self.outputs.lock());
        let pages_per_block = rewrite.profile.get_pages_per_block();
        let bytes = block_bytes
            + block_count * (size_of::<BlockEntry>() + pages_per_block * size_of::<Fingerprint>());
        let has_capacity = |index: &usize| {
            let output = &outputs.segments[*index];
            output.bytes + bytes <= rewrite.max_segment_bytes
                && (output.block_count + block_count) * pages_per_block <= MAX_SEGMENT_PAGES
        };
        let index =
            outputs.segments.iter().rposition(|output| output.part_index == part_index).filter(has_capacity);
        // The header, and the rounding to whole pages.
        let bytes = bytes + if index.is_none() { 2 * PAGE_SIZE } else { 0 };
        let index = index.unwrap_or(outputs.segments.len());
        outputs.total_bytes += bytes;
        outputs.is_truncated |= outputs.total_bytes > outputs.max_bytes || index >= rewrite.max_output_count;
        if outputs.is_truncated && rewrite.max_growth_bytes.is_some() && !outputs.segments.is_empty() {
            return Ok(None);
        } else if outputs.is_truncated {
            return Err(io::Error::other(format!(
                "{} bytes in {} new segments exceed the reserved {} bytes or {} descriptors",
                outputs.total_bytes,
                index + 1,
                outputs.max_bytes,
                rewrite.max_output_count
            )));
        }
        if index == outputs.segments.len() {
            let writer = Arc::new(SegmentWriter::create(rewrite.identity, rewrite.profile)?);
            outputs.segments.push(Output { writer, part_index, block_count: 0, bytes: 0 });
        }
        let output = &mut outputs.segments[index];
        (output.block_count, output.bytes) = (output.block_count + block_count, output.bytes + bytes);
        Ok(Some((
            output.writer.clone(),
            SegmentKey(rewrite.first_key.0 + index as u64),
            output.block_count - block_count,
        )))
    }
}
