//! The middle of a compaction round, as straight-line code: a thread of its own waits while the workers assess
//! the sources, and copy or encode their live pages.

mod assessment;
mod layout;
mod output;
mod partition;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use coldpool_segment::{
    Base, BaseId, CompressionProfile, DenseEncoder, Fingerprint, MAX_OPEN_SEGMENTS, MIN_HISTORY_PAGES,
    PAGE_SIZE, Page, PlacementLimits, ReadError, SegmentFormat,
};

use self::assessment::{Assessment, assess_sources};
use self::layout::{Layout, LivePage, Method, SourcePage, plan_partitions};
use self::output::Outputs;
use self::partition::{Partition, Plan};
use super::segment_file::{SegmentFile, SegmentView};
use super::workers::Workers;
use crate::core::{Rewrite, RewriteError, RewriteSource};

/// The buffer and the tables of an open segment.
const OPEN_SEGMENT_BYTES: usize = 192 << 10;
/// Memory in which a round makes progress even if it frees no source.
const MIN_PARTIAL_GROWTH: usize = 128 * PAGE_SIZE;

pub struct RewriteBases {
    pub for_reading: Vec<Arc<Base>>,
    pub for_encoding: Vec<Arc<Base>>,
}

/// What the tasks of a round share.
pub struct Job {
    /// Without its sources.
    rewrite: Rewrite,
    files: Vec<Arc<SegmentFile>>,
    bases: RewriteBases,
    is_cancelled: Arc<AtomicBool>,
    /// For each source, how many of its pages were encoded.
    encoded_counts: Vec<AtomicUsize>,
    /// The index of the first source that could not be read, and whether that was for lack of a base.
    unreadable_source: OnceLock<(u32, bool)>,
}

/// Rewrites the sources of `rewrite`, whose `files` are in the same order. Returns them with the new segments.
pub fn run_rewrite(
    mut rewrite: Rewrite,
    files: Vec<Arc<SegmentFile>>,
    bases: RewriteBases,
    workers: &Workers,
    is_cancelled: Arc<AtomicBool>,
) -> (Vec<RewriteSource>, Result<Vec<SegmentFile>, RewriteError>) {
    let (sources, _extra_threads) =
        (std::mem::take(&mut rewrite.sources), workers.add_threads(rewrite.extra_worker_count));
    let encoded_counts = sources.iter().map(|_| AtomicUsize::new(0)).collect();
    let job = Arc::new(Job {
        rewrite,
        files,
        bases,
        is_cancelled,
        encoded_counts,
        unreadable_source: OnceLock::new(),
    });
    let shared = job.clone();
    let assess = move |mut sources: Vec<_>, _: &mut [Page]| {
        let assessments = assess_sources(&shared, &mut sources);
        Ok((sources, assessments))
    };
    let (mut sources, mut assessments) =
        workers.map([sources], 1, assess).expect("an assessment cannot fail").remove(0);
    let mut page_lists: Vec<_> = (sources.iter().zip(&mut assessments))
        .map(|(source, assessment)| (source.key, std::mem::take(&mut assessment.live_pages)))
        .collect();
    // Keys ascend, so this is the order of eviction, in which neighbours in a guest's memory stay together.
    page_lists.sort_by_key(|(key, _)| *key);
    let pages = page_lists.into_iter().flat_map(|(_, pages)| pages).collect();
    let copy = PageCopy { job: job.clone(), assessments: Arc::new(assessments), workers };
    let get_bytes = |file: &SegmentFile| file.header.get_size().next_multiple_of(PAGE_SIZE);
    let chosen_files = job.files.iter().zip(&sources).filter(|(_, source)| source.is_chosen);
    let source_bytes: usize = chosen_files.map(|(file, _)| get_bytes(file)).sum();
    let result = match job.rewrite.max_growth_bytes {
        Some(growth_bytes) => copy.copy_growing_pages(pages, (source_bytes, growth_bytes), &mut sources),
        None => {
            copy.copy_pages(pages, job.rewrite.max_output_bytes, &mut sources).and_then(|plan| {
                match plan.outputs.is_full() {
                    true => Err(plan.outputs.build_limit_error(&job.rewrite)),
                    false => Ok(plan.outputs.take_segments()),
                }
            })
        }
    };
    let outputs = match result {
        // The blocks of an earlier release can be smaller.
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
    for (source, count) in sources.iter_mut().zip(&job.encoded_counts) {
        source.encoded_count = count.load(Ordering::Relaxed);
    }
    (sources, outputs)
}

/// The part of a round that follows the choice of its sources.
struct PageCopy<'a> {
    job: Arc<Job>,
    assessments: Arc<Vec<Assessment>>,
    workers: &'a Workers,
}

impl PageCopy<'_> {
    /// Copies all `pages` if that takes at most `growth_bytes` more than the `source_bytes` that it frees, and
    /// otherwise those that fit into `growth_bytes`. Without its base, one source can exceed the memory of any round.
    fn copy_growing_pages(
        &self,
        pages: Vec<LivePage>,
        (source_bytes, growth_bytes): (usize, usize),
        sources: &mut [RewriteSource],
    ) -> io::Result<Vec<SegmentFile>> {
        let max_bytes = self.job.rewrite.max_output_bytes.min(source_bytes + growth_bytes);
        if growth_bytes < max_bytes.min(source_bytes + MIN_PARTIAL_GROWTH) {
            let plan = self.copy_pages(pages.clone(), max_bytes, sources)?;
            if !plan.outputs.is_full() {
                return Ok(plan.outputs.take_segments());
            }
            for LivePage { location, .. } in &pages {
                sources[location.source_index as usize].targets[location.page.to_usize()] = None;
            }
        }
        let plan = self.copy_pages(pages, growth_bytes, sources)?;
        let error = plan.outputs.is_full().then(|| plan.outputs.build_limit_error(&self.job.rewrite));
        let segments = plan.outputs.take_segments();
        error.filter(|_| segments.is_empty()).map_or(Ok(segments), Err)
    }

    /// Dense records are smaller than their sources. What that leaves of the round's memory goes to `task_count`
    /// encoders, for open segments and for the history in which they find references.
    fn build_plan(&self, sources: &[RewriteSource], max_bytes: usize, task_count: usize) -> Plan {
        let Rewrite {
            profile, max_task_count, max_output_bytes, max_segment_bytes, max_growth_bytes, ..
        } = self.job.rewrite;
        let chosen = self.assessments.iter().zip(sources).filter(|(_, source)| source.is_chosen);
        let (live_bytes, page_count) = chosen.fold((0, 0), |(bytes, count), (assessment, _)| {
            (bytes + assessment.get_copied_bytes(), count + assessment.get_copied_count())
        });
        let needed_bytes = live_bytes
            + live_bytes / 16
            + SegmentFormat::Records.get_table_bytes(page_count)
            + MIN_PARTIAL_GROWTH;
        let (mut output_bytes, mut history_pages, mut max_open_count) = (max_bytes, MIN_HISTORY_PAGES, 1);
        if profile == CompressionProfile::Dense && max_growth_bytes.is_none() {
            let total_bytes =
                max_output_bytes + (max_task_count - task_count) * profile.get_encoder_memory_bytes();
            let spare_bytes = total_bytes.saturating_sub(needed_bytes) / task_count;
            let extra_count = (spare_bytes / 4 / OPEN_SEGMENT_BYTES)
                .min(live_bytes / max_segment_bytes)
                .min(MAX_OPEN_SEGMENTS - 1);
            let get_extra_bytes = |history_pages| {
                DenseEncoder::get_memory_bytes(history_pages) - profile.get_encoder_memory_bytes()
                    + extra_count * OPEN_SEGMENT_BYTES
            };
            while history_pages < page_count / task_count && get_extra_bytes(2 * history_pages) <= spare_bytes
            {
                history_pages *= 2;
            }
            max_open_count += extra_count;
            output_bytes = max_bytes.min(total_bytes - task_count * get_extra_bytes(history_pages));
        }
        Plan {
            job: self.job.clone(),
            assessments: self.assessments.clone(),
            outputs: Outputs::new(output_bytes),
            history_pages,
            limits: PlacementLimits {
                format: self.job.get_format(),
                max_segment_bytes,
                max_open_count,
                fast_record_bytes: live_bytes / page_count.max(1),
            },
        }
    }

    /// Writes `pages` into up to `max_bytes` of new segments, and sets the targets of those that fit in `sources`.
    fn copy_pages(
        &self,
        pages: Vec<LivePage>,
        max_bytes: usize,
        sources: &mut [RewriteSource],
    ) -> io::Result<Arc<Plan>> {
        let Rewrite { profile, max_task_count, may_deduplicate, .. } = self.job.rewrite;
        let may_mix_holders = self.job.rewrite.may_mix_holders && profile == CompressionProfile::Dense;
        let task_count = (pages.len() / self.job.rewrite.task_page_count).clamp(1, max_task_count);
        let methods: Vec<Method> = self.assessments.iter().map(|assessment| assessment.method).collect();
        let arrange = move |pages, _: &mut [Page]| {
            let Layout { pages, duplicates } = Layout::new(pages, &methods, may_deduplicate);
            Ok((
                plan_partitions(&pages, &methods, pages.len().div_ceil(task_count), may_mix_holders),
                duplicates,
            ))
        };
        let (page_lists, duplicates) = self.workers.map([pages], 1, arrange)?.remove(0);

        let active_count = page_lists.len().clamp(1, max_task_count);
        let plan = Arc::new(self.build_plan(sources, max_bytes, active_count));
        let mut waiting = page_lists.into_iter().map(|pages| Partition::new(plan.clone(), pages));
        let mut active: Vec<_> = waiting.by_ref().take(active_count).collect();
        let get_index = |location: SourcePage| (location.source_index as usize, location.page.to_usize());
        while !active.is_empty() {
            let run_step = |mut partition: Partition, buffer: &mut [Page]| {
                partition.run_step(buffer).map(|()| partition)
            };
            active = self.workers.map(active, active_count, run_step)?;
            for (location, target) in
                active.extract_if(.., |partition| partition.is_complete()).flat_map(Partition::into_targets)
            {
                let (source, page) = get_index(location);
                sources[source].targets[page] = Some(target);
            }
            active.extend(waiting.by_ref().take(active_count - active.len()));
        }
        for ((source, page), (original_source, original_page)) in
            duplicates.into_iter().map(|(copy, original)| (get_index(copy), get_index(original)))
        {
            sources[source].targets[page] = sources[original_source].targets[original_page];
        }
        drop(waiting);
        Ok(plan)
    }
}

impl Job {
    fn get_source(&self, index: u32) -> SegmentView<'_> {
        SegmentView { segment: &self.files[index as usize], bases: &self.bases.for_reading }
    }

    fn get_fingerprint(&self, location: SourcePage) -> Fingerprint {
        self.get_source(location.source_index).segment.as_ref()[location.page.to_usize()]
    }

    fn get_format(&self) -> SegmentFormat {
        SegmentFormat::select(self.rewrite.encodings)
    }

    fn may_refer_to_base(&self, id: BaseId) -> bool {
        self.bases.for_encoding.iter().any(|base| base.get_id() == id)
    }

    fn record_encodings(&self, source_index: u32, page_count: usize) {
        self.encoded_counts[source_index as usize].fetch_add(page_count, Ordering::Relaxed);
    }

    fn record_read_error(&self, source_index: u32, error: ReadError) -> io::Error {
        let _ = self.unreadable_source.set((source_index, matches!(error, ReadError::MissingBase(_))));
        io::Error::other(error)
    }
}
