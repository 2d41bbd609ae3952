//! The middle of a compaction round: workers choose, arrange and encode the live pages.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::sync::Arc;

use coldpool_linux::thread::Yielder;
use coldpool_protocol::RoundId;
use coldpool_segment::{
    EncodingSet, MAX_SEGMENT_PAGES, PAGE_SIZE, Page, PageIndex, PageReader, SegmentId, Sketch,
    get_max_segment_size,
};

use super::Service;
use crate::compaction::{
    Assessment, EncodingTask, Exclusion, Layout, Phase, Purpose, SourcePage, assess_sources, is_source_block,
    plan_layout,
};
use crate::segment_file::SegmentFile;
use crate::segment_store::Origin;
use crate::segment_writer::{SegmentWriter, WriteLimit};

const SKETCH_TASK_PAGES: usize = 2048;
const ENCODING_TASK_BLOCKS: usize = 64;
/// Private pages of different clients share blocks only while every holder stays below this many segments.
const MAX_SEGMENTS_FOR_MIXING: usize = 128;
/// A new segment's block table, fingerprints and index entries, per page index.
const TABLE_BYTES_PER_INDEX: usize = 24;

/// Reads `locations` in source order, which decodes each block once, and passes each page to `visit`.
fn visit_pages(
    files: &[Arc<SegmentFile>],
    locations: &[SourcePage],
    reader: &mut PageReader,
    mut visit: impl FnMut(usize, &Page),
) -> io::Result<()> {
    let mut order: Vec<usize> = (0..locations.len()).collect();
    order.sort_unstable_by_key(|index| locations[*index]);
    let mut yielder = Yielder::default();
    for index in order {
        let SourcePage { source_index, page } = locations[index];
        visit(index, files[source_index as usize].read_page(reader, page).map_err(io::Error::other)?);
        yielder.yield_if_due();
    }
    Ok(())
}

/// Copies the blocks that equal a source's block, and encodes the others.
fn write_task_blocks(
    EncodingTask { writer, first_block_index, blocks }: EncodingTask,
    files: &[Arc<SegmentFile>],
    encodings: EncodingSet,
    buffer: &mut [Page],
) -> io::Result<()> {
    let find_source_block = |block: &Vec<SourcePage>| {
        let file = &*files[block[0].source_index as usize];
        (writer.can_copy_from(file, encodings) && is_source_block(block, file.header.get_pages_per_block()))
            .then_some((file, block[0].page))
    };
    let (mut reader, mut block_index) = (PageReader::default(), first_block_index);
    for run in blocks
        .chunk_by(|first, second| find_source_block(first).is_some() == find_source_block(second).is_some())
    {
        if let Some(source_blocks) = run.iter().map(find_source_block).collect::<Option<Vec<_>>>() {
            writer.copy_blocks(block_index, &source_blocks, &mut reader)?;
        } else {
            let load_pages = |locations: &[SourcePage], pages: &mut [Page]| {
                visit_pages(files, locations, &mut reader, |index, page| pages[index] = *page)
            };
            writer.write_blocks(encodings, block_index, run, load_pages, buffer)?;
        }
        block_index += run.len();
    }
    Ok(())
}

fn seal_outputs(writers: Vec<Arc<SegmentWriter>>) -> io::Result<Vec<SegmentFile>> {
    let writers = writers.into_iter().map(Arc::into_inner);
    writers.map(|writer| writer.expect("a task drops its writer before it completes").seal()).collect()
}

impl Service {
    /// Runs `task` for the round, then `complete`. An error of either cancels the round.
    fn submit_round_task<T: Send + 'static>(
        &mut self,
        id: RoundId,
        task: impl FnOnce(&mut [Page]) -> io::Result<T> + Send + 'static,
        complete: impl FnOnce(&mut Self, T) -> io::Result<()> + Send + 'static,
    ) {
        self.get_round_mut(id).task_count += 1;
        self.workers.submit(task, move |service, result| {
            service.get_round_mut(id).task_count -= 1;
            if let Err(error) = result.and_then(|value| complete(service, value)) {
                service.cancel_round(id, &error);
            }
            service.advance_round(id);
        });
    }

    fn cancel_round(&mut self, id: RoundId, error: &io::Error) {
        if !std::mem::replace(&mut self.get_round_mut(id).is_cancelled, true) {
            tracing::info!(%error, "cancelling a compaction round");
        }
    }

    pub(super) fn begin_rewrite(&mut self, id: RoundId) {
        self.find_existing_copies(id);
        let round = self.get_round_mut(id);
        round.enter_phase(Phase::Planning);
        let (sources, purpose) = (std::mem::take(&mut round.sources), round.purpose);
        let available_bytes = round.reserved_bytes.saturating_sub(round.planning_bytes);
        self.submit_round_task(
            id,
            move |_| Ok(assess_sources(sources, purpose, available_bytes)),
            move |service, assessment| {
                service.apply_assessment(id, assessment);
                Ok(())
            },
        );
    }

    /// A page that is indexed in a segment outside the round moves there without a copy. This also keeps a
    /// holder that was paused during an earlier round from causing the same copies again.
    fn find_existing_copies(&mut self, id: RoundId) {
        let round = self.rounds.get_mut(&id).expect("the round exists");
        let store = &self.domains[&round.domain_id].store;
        for source in &mut round.sources {
            source.targets = vec![None; source.file.header.get_index_count()];
            if !store.get_segment(source.file.get_id()).is_some_and(|segment| segment.history.has_duplicates)
            {
                continue;
            }
            let can_take = |file: &SegmentFile| {
                let has_room = |holder| {
                    self.clients[holder].segments.len() < MAX_SEGMENTS_FOR_MIXING
                        || self.clients[holder].segments.contains(&file.get_id())
                };
                round.encodings.contains_all(file.header.get_encodings())
                    && store.get_segment(file.get_id()).is_some_and(|segment| !segment.history.is_in_round)
                    && source.bitmaps.keys().all(has_room)
            };
            let mut verdicts = HashMap::new();
            for (page, fingerprint) in source.file.iterate_pages() {
                let copy = store
                    .index
                    .find_page(fingerprint)
                    .filter(|(file, _)| *verdicts.entry(file.get_id()).or_insert_with(|| can_take(file)));
                source.targets[page.to_usize()] = copy.map(|(file, page)| (file.get_id(), page));
            }
        }
    }

    fn apply_assessment(
        &mut self,
        id: RoundId,
        Assessment { sources, layout, live_bytes, exclusions }: Assessment,
    ) {
        for (segment, exclusion) in exclusions {
            self.return_source(id, segment, |history, holder_count| match exclusion {
                Exclusion::LittleGarbage { reference_margin } => {
                    history.end_round_unchanged(holder_count, reference_margin)
                }
                Exclusion::NeedsSettling => history.end_round_sparse(),
                Exclusion::NoMemory => history.end_round_postponed(),
            });
        }
        let round = self.get_round_mut(id);
        round.sources = sources;
        round.live_bytes = live_bytes;
        let page_count = layout.pages.len();
        round.reserved_bytes =
            round.reserved_bytes.min(round.planning_bytes + 2 * get_max_segment_size(page_count));
        if round.purpose == Purpose::Settle {
            round.enter_phase(Phase::Sketching {
                layout: Arc::new(layout),
                sketches: vec![Sketch::default(); page_count],
                next_index: 0,
            });
        } else {
            self.plan_segments(id, Arc::new(layout), None);
        }
    }

    pub(super) fn advance_rewrite(&mut self, id: RoundId) {
        while self.rounds[&id].task_count < self.rounds[&id].max_task_count && self.submit_next_task(id) {}
        let round = self.get_round_mut(id);
        if round.task_count > 0 {
            return;
        }
        match std::mem::replace(&mut round.phase, Phase::Planning) {
            Phase::Sketching { layout, sketches, .. } => self.plan_segments(id, layout, Some(sketches)),
            Phase::Encoding { writers, .. } => match seal_outputs(writers) {
                Ok(files) if self.is_settling_futile(id, &files) => {
                    self.return_sources(id, |history, _| history.end_round_futile());
                    self.end_round(id);
                }
                Ok(files) => {
                    self.insert_outputs(id, files);
                    self.begin_relocation(id);
                }
                Err(error) => self.cancel_round(id, &error),
            },
            phase => round.phase = phase,
        }
    }

    /// Returns false if the phase has no task left.
    fn submit_next_task(&mut self, id: RoundId) -> bool {
        let round = self.get_round_mut(id);
        let (files, encodings) = (round.get_files(), round.encodings);
        match &mut round.phase {
            Phase::Sketching { layout, next_index, .. } if *next_index < layout.pages.len() => {
                let start = std::mem::replace(next_index, *next_index + SKETCH_TASK_PAGES);
                let locations: Vec<_> =
                    layout.pages[start..].iter().take(SKETCH_TASK_PAGES).map(|page| page.location).collect();
                let compute_sketches = move |_: &mut [Page]| {
                    let mut sketches = vec![Sketch::default(); locations.len()];
                    visit_pages(&files, &locations, &mut PageReader::default(), |index, page| {
                        sketches[index] = Sketch::compute(page)
                    })?;
                    Ok(sketches)
                };
                self.submit_round_task(id, compute_sketches, move |service, results| {
                    if let Phase::Sketching { sketches, .. } = &mut service.get_round_mut(id).phase {
                        sketches[start..][..results.len()].copy_from_slice(&results);
                    }
                    Ok(())
                });
            }
            Phase::Encoding { tasks, .. } => {
                let Some(task) = tasks.pop_front() else { return false };
                self.submit_round_task(
                    id,
                    move |buffer| write_task_blocks(task, &files, encodings, buffer),
                    |_, ()| Ok(()),
                );
            }
            _ => return false,
        }
        true
    }

    fn plan_segments(&mut self, id: RoundId, layout: Arc<Layout>, sketches: Option<Vec<Sketch>>) {
        let round = &self.rounds[&id];
        let page_count = layout.pages.len();
        let output_count = page_count.div_ceil(MAX_SEGMENT_PAGES / 2);
        let is_kept = |segment: &&SegmentId| !round.segments.contains(segment);
        let holders: HashSet<_> = round.sources.iter().flat_map(|source| source.bitmaps.keys()).collect();
        let mut holders = holders.into_iter().filter_map(|holder| self.clients.get(holder));
        let may_mix_owners = holders.all(|client| {
            client.segments.iter().filter(is_kept).count() + output_count <= MAX_SEGMENTS_FOR_MIXING
        });
        let max_segment_pages =
            self.config.get_max_segment_bytes() / (round.live_bytes / page_count.max(1) + 256);
        self.submit_round_task(
            id,
            move |_| Ok((plan_layout(&layout.pages, sketches, may_mix_owners, max_segment_pages), layout)),
            move |service, (segments, layout)| service.begin_encoding(id, segments, &layout),
        );
    }

    fn begin_encoding(
        &mut self,
        id: RoundId,
        segments: Vec<Vec<Vec<SourcePage>>>,
        layout: &Layout,
    ) -> io::Result<()> {
        if segments.len() > self.get_free_descriptor_count() {
            return Err(io::Error::other(self.build_descriptor_refusal()));
        }
        let round = self.get_round_mut(id);
        let effort = round.purpose.get_effort();
        let index_count = segments.iter().map(Vec::len).sum::<usize>() * effort.get_pages_per_block();
        let table_bytes = index_count * TABLE_BYTES_PER_INDEX + segments.len() * get_max_segment_size(0);
        // The planning memory has mostly been freed by now, so the tables are paid from it.
        let limit =
            WriteLimit::new(round.reserved_bytes.saturating_sub(round.planning_bytes.max(table_bytes)));
        let (mut writers, mut tasks) = (Vec::new(), VecDeque::new());
        for blocks in segments {
            let writer = Arc::new(SegmentWriter::create(round.domain_id, effort, limit.clone())?);
            for (block_index, block) in blocks.into_iter().enumerate() {
                for (offset, location) in block.iter().enumerate() {
                    let page = PageIndex::from_usize(block_index * effort.get_pages_per_block() + offset);
                    *round.get_target_mut(*location) = Some((writer.get_id(), page));
                }
                if block_index % ENCODING_TASK_BLOCKS == 0 {
                    tasks.push_back(EncodingTask {
                        writer: writer.clone(),
                        first_block_index: block_index,
                        blocks: Vec::new(),
                    });
                }
                tasks.back_mut().expect("block 0 starts a task").blocks.push(block);
            }
            writers.push(writer);
        }
        for (duplicate, original) in &layout.duplicates {
            *round.get_target_mut(*duplicate) = *round.get_target_mut(*original);
        }
        round.enter_phase(Phase::Encoding { writers, tasks });
        Ok(())
    }

    /// Dense blocks have fewer pages where they would be slow to decode, so some content grows.
    fn is_settling_futile(&self, id: RoundId, outputs: &[SegmentFile]) -> bool {
        let round = &self.rounds[&id];
        let get_charged_bytes = |file: &SegmentFile| file.file.get_size().next_multiple_of(PAGE_SIZE);
        let source_bytes: usize = round.sources.iter().map(|source| get_charged_bytes(&source.file)).sum();
        round.purpose == Purpose::Settle
            && outputs.iter().map(get_charged_bytes).sum::<usize>() > source_bytes
    }

    fn insert_outputs(&mut self, id: RoundId, files: Vec<SegmentFile>) {
        let is_requested = self.is_round_requested(id) && self.rounds[&id].purpose != Purpose::Settle;
        let round = self.rounds.get_mut(&id).expect("the round exists");
        let store = &mut self.domains.get_mut(&round.domain_id).expect("the round's domain exists").store;
        for file in files {
            round.outputs.push(file.get_id());
            let segment = store.insert_file(file, Origin::Compaction);
            (segment.history.is_in_round, segment.history.is_requested) = (true, is_requested);
            round.output_bytes += segment.get_charged_bytes();
        }
        round.reserved_bytes = round.planning_bytes.min(round.reserved_bytes) / 4;
        self.compaction_counters.rewritten_bytes += round.output_bytes;
    }
}
