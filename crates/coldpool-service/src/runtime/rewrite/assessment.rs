//! Decides how many bytes rewriting a source would free, and how the chosen sources are rewritten.
//!
//! A survey reads only a source's tables, because most sources of a round are not chosen.

use std::cmp::Reverse;

use coldpool_segment::{CompressionProfile, Fingerprint, Retention, SegmentFormat, read_page_sizes};

use super::Job;
use super::layout::{LivePage, Method, SourcePage, add_owner, get_single_owner};
use crate::core::{Rewrite, RewriteSource, Score};

/// Encoding all pages of a source again costs too much for retained records below this fraction of the live bytes.
const MIN_RETAINED_DIVISOR: usize = 16;

pub struct Assessment {
    pub method: Method,
    pub retention: Retention,
    /// The stored size of each page index.
    pub sizes: Vec<u16>,
    /// The referenced pages that have no target yet.
    pub live_pages: Vec<LivePage>,
    live_count: usize,
    /// Without the tables, like `dead_bytes`.
    live_bytes: usize,
    dead_bytes: usize,
    /// Its retained records count as garbage, so the round must be able to encode all of its pages.
    has_credit: bool,
    has_bonus: bool,
}

impl Assessment {
    /// What a copy takes, without the tables.
    pub fn get_copied_bytes(&self) -> usize {
        self.live_bytes + self.retention.retained_bytes
    }

    pub fn get_copied_count(&self) -> usize {
        self.live_count + self.retention.retained_count
    }

    fn is_worth_encoding(&self, retained_bytes: usize) -> bool {
        retained_bytes > if self.has_bonus { 0 } else { self.live_bytes / MIN_RETAINED_DIVISOR }
    }

    /// Reads the references of a chosen source.
    fn plan_retention(&mut self, job: &Job, source_index: u32) {
        let view = job.get_source(source_index);
        if self.method == Method::CopyTogether && job.get_format() == SegmentFormat::Records {
            let mut is_live = vec![false; self.sizes.len()];
            self.live_pages.iter().for_each(|page| is_live[page.location.page.to_usize()] = true);
            self.retention =
                Retention::plan(&view, &view.segment.header, &self.sizes, |index| is_live[index]);
        }
    }
}

/// Chooses among `sources`, and returns an assessment for each. Only those of the chosen ones have live pages.
pub fn assess_sources(job: &Job, sources: &mut [RewriteSource]) -> Vec<Assessment> {
    let Rewrite { tolerance, max_output_bytes, max_reencoded_count, profile, .. } = job.rewrite;
    let mut assessments: Vec<_> =
        sources.iter_mut().zip(0..).map(|(source, index)| survey_source(job, source, index)).collect();
    assign_credit(sources, &mut assessments, max_reencoded_count);
    let scores = sources.iter().zip(&job.files).map(|(source, file)| {
        let size = file.header.get_size();
        Score { size, garbage_bytes: source.dead_bytes.min(size), bonus_bytes: source.bonus_bytes }
    });
    let choices = tolerance.choose_sources(&scores.collect::<Vec<_>>(), max_output_bytes);
    for (((source, assessment), is_chosen), index) in
        sources.iter_mut().zip(&mut assessments).zip(choices).zip(0..)
    {
        source.is_chosen = is_chosen;
        match is_chosen {
            true => assessment.plan_retention(job, index),
            false => assessment.live_pages = Vec::new(),
        }
    }
    spend_credit(&mut assessments, max_reencoded_count, profile);
    assessments
}

/// Sets the source's `dead_bytes`, and its `retained_bytes`: those of the dead records that an earlier copy has kept.
fn survey_source(job: &Job, source: &mut RewriteSource, source_index: u32) -> Assessment {
    let mut owners = vec![0; source.targets.len()];
    for holder in source.bitmaps.keys() {
        let owner = get_single_owner(holder.0);
        source.iterate_references(*holder, 0).for_each(|page| owners[page] = add_owner(owners[page], owner));
    }
    let view = job.get_source(source_index);
    let (header, fingerprints) = (&view.segment.header, view.segment.as_ref());
    // An unreadable table is left for the copy to report.
    let sizes = read_page_sizes(&view, header).unwrap_or_else(|_| vec![0; header.get_index_count()]);
    let (mut live_pages, mut live_bytes, mut dead_bytes, mut dead_count) = (Vec::new(), 0, 0, 0);
    for (page, fingerprint) in view.segment.iterate_pages() {
        let (owner, size) = (owners[page.to_usize()], usize::from(sizes[page.to_usize()]));
        if owner != 0 && source.targets[page.to_usize()].is_none() {
            live_pages.push(LivePage { location: SourcePage { source_index, page }, fingerprint, owner });
            live_bytes += size;
        } else {
            (dead_bytes, dead_count) = (dead_bytes + size, dead_count + 1);
        }
    }

    let (is_dense, format) = (job.rewrite.profile == CompressionProfile::Dense, header.get_format());
    let can_copy = format == job.get_format()
        && job.rewrite.encodings.contains_all(header.get_encodings())
        && view.segment.base_ids.iter().all(|id| job.may_refer_to_base(*id));
    let method = match format {
        _ if !can_copy => Method::Encode,
        SegmentFormat::Blocks => Method::CopyTogether,
        SegmentFormat::Records if is_dense && !header.is_recompressed() => Method::Encode,
        SegmentFormat::Records if !header.has_references() => Method::CopyRecords,
        SegmentFormat::Records => Method::CopyTogether,
    };
    // Only the dense encoder can free those. The dead pages of a copied block stay in any copy.
    let unused_sizes = sizes.iter().zip(fingerprints).filter(|(_, other)| **other == Fingerprint::UNUSED);
    let retained_bytes = match format {
        SegmentFormat::Records => unused_sizes.map(|(size, _)| usize::from(*size)).sum(),
        SegmentFormat::Blocks => 0,
    };
    let live_count = live_pages.len();
    let assessment = Assessment {
        method,
        retention: Retention::default(),
        sizes,
        live_pages,
        live_count,
        live_bytes,
        dead_bytes: dead_bytes + retained_bytes,
        has_credit: false,
        has_bonus: source.bonus_bytes > 0,
    };
    let table_bytes = header.get_size() - header.get_entry_offset(0);
    dead_bytes += table_bytes * dead_count / (dead_count + live_count).max(1);
    match method {
        _ if live_count == 0 => dead_bytes = header.get_size(),
        Method::Encode | Method::CopyRecords => dead_bytes += retained_bytes,
        Method::CopyTogether if is_dense && assessment.is_worth_encoding(retained_bytes) => {
            source.retained_bytes = retained_bytes;
        }
        Method::CopyTogether => {}
    }
    source.dead_bytes = dead_bytes.min(header.get_size());
    assessment
}

/// Counts the retained records of the sources as garbage, as far as `credit` pays for encoding their live pages.
fn assign_credit(sources: &mut [RewriteSource], assessments: &mut [Assessment], mut credit: usize) {
    let mut pairs: Vec<_> = sources.iter_mut().zip(assessments).collect();
    pairs.retain(|(source, _)| source.retained_bytes > 0);
    pairs.sort_by_key(|(source, assessment)| Reverse(source.retained_bytes / assessment.live_count));
    for (source, assessment) in pairs {
        if let Some(rest) = credit.checked_sub(assessment.live_count) {
            (credit, assessment.has_credit) = (rest, true);
            source.dead_bytes += std::mem::take(&mut source.retained_bytes);
        }
    }
}

/// Decides which dense records of the planned `assessments` are encoded again, within `credit` pages.
fn spend_credit(assessments: &mut [Assessment], mut credit: usize, profile: CompressionProfile) {
    let mut assessments: Vec<_> = assessments.iter_mut().collect();
    assessments.sort_by_key(|assessment| !assessment.has_credit);
    for assessment in assessments {
        let Retention { retained_bytes, dropped_count, .. } = assessment.retention;
        // A copy would keep more than half of the garbage.
        if profile == CompressionProfile::Dense
            && assessment.is_worth_encoding(retained_bytes)
            && 2 * retained_bytes > assessment.dead_bytes
            && assessment.live_count <= credit
        {
            credit -= assessment.live_count;
            (assessment.method, assessment.retention) = (Method::Encode, Retention::default());
        } else if dropped_count <= credit {
            credit -= dropped_count;
        } else {
            assessment.retention.keep_all_references(&assessment.sizes);
        }
    }
}
