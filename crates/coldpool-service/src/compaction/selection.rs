//! Chooses the source segments of a round. No I/O.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use coldpool_segment::{MAX_SEGMENT_PAGES, SegmentId};

use super::Purpose;
use super::layout::MIN_OUTPUT_PAGES;
use crate::segment_store::{Segment, SegmentStore};

/// Similar pages are found only within a round, so settling takes as many as it can: 8 GiB.
const MAX_ROUND_PAGES: usize = 16 * MAX_SEGMENT_PAGES;
/// Garbage rounds are kept short, since memory returns only at their end.
const MAX_COLLECTION_PAGES: usize = 4 * MAX_SEGMENT_PAGES;
/// Leaves a holder enough descriptors for the outputs, and bounds its survey.
const MAX_SOURCES: usize = 96;
/// A higher factor copies less and leaves more segments; see `journal/compaction-policy.md`.
const MIN_MERGE_GROWTH: usize = 4;
/// Segments with fewer pages are merged even while descriptors are plentiful.
const SMALL_SEGMENT_PAGES: usize = 1024;

pub struct Conditions<'a> {
    pub now: Instant,
    pub settle_after: Duration,
    /// Memory that the round may use.
    pub available_bytes: usize,
    /// A round splits its output into segments of about this size.
    pub max_segment_bytes: usize,
    /// Whether every holder of a segment is connected and answers.
    pub has_responsive_holders: &'a dyn Fn(&Segment) -> bool,
    /// Whether a segment's descriptor is scarce, in the service or in one of its holders.
    pub is_crowded: &'a dyn Fn(&Segment) -> bool,
    /// The purposes of the domain's active rounds.
    pub active_purposes: Vec<Purpose>,
}

pub struct Selection {
    pub purpose: Purpose,
    pub segments: Vec<SegmentId>,
    pub cost_bytes: usize,
}

type Candidate<'a> = (&'a SegmentId, &'a Segment);

/// Scarce descriptors come first, then garbage, small segments and settling.
pub fn select_sources(store: &SegmentStore, conditions: &Conditions<'_>) -> Option<Selection> {
    select_crowded(store, conditions)
        .or_else(|| select_collection(store, conditions))
        .or_else(|| select_small(store, conditions))
        .or_else(|| select_settling(store, conditions))
}

fn needs_settling(segment: &Segment) -> bool {
    let is_fast = segment.file.as_ref().is_some_and(|file| !file.header.is_settled());
    (is_fast || segment.history.is_sparse) && !segment.history.is_settling_futile
}

/// The segments that satisfy `is_candidate` and can be rewritten now.
fn list_candidates<'a>(
    store: &'a SegmentStore,
    conditions: &Conditions<'_>,
    is_candidate: impl Fn(&Segment) -> bool,
) -> Vec<Candidate<'a>> {
    let segments = store.get_segments().iter().filter(|(_, segment)| {
        segment.history.is_available(conditions.now)
            && segment.get_usable_file().is_some()
            && !segment.holders.is_empty()
            && is_candidate(segment)
            && (conditions.has_responsive_holders)(segment)
    });
    segments.collect()
}

/// Whether a merge would put the segment's pages into a larger one, or group them by holder.
fn can_merge(segment: &Segment, conditions: &Conditions<'_>) -> bool {
    // An output is filled to about 15/16 of the limit, so copying a fuller segment would add segments.
    let is_full = segment.size >= conditions.max_segment_bytes / 8 * 7;
    segment.history.is_published && (!is_full || segment.holders.len() > 1)
        || segment.history.page_count < MIN_OUTPUT_PAGES && segment.size < conditions.max_segment_bytes / 2
}

fn select_crowded(store: &SegmentStore, conditions: &Conditions<'_>) -> Option<Selection> {
    let is_candidate = |segment: &Segment| can_merge(segment, conditions) && (conditions.is_crowded)(segment);
    select_merge(list_candidates(store, conditions, is_candidate), conditions)
}

/// Idle tracking makes a small segment for each scan of each VM. Those that stay are merged in bulk.
fn select_small(store: &SegmentStore, conditions: &Conditions<'_>) -> Option<Selection> {
    let candidates = list_candidates(store, conditions, |segment| {
        segment.history.page_count < SMALL_SEGMENT_PAGES
            && conditions.now.duration_since(segment.history.creation_time) >= conditions.settle_after / 8
            && can_merge(segment, conditions)
    });
    select_merge(Some(candidates).filter(|candidates| candidates.len() >= MAX_SOURCES)?, conditions)
}

fn select_merge(mut candidates: Vec<Candidate<'_>>, conditions: &Conditions<'_>) -> Option<Selection> {
    candidates.sort_by_key(|(_, segment)| segment.history.page_count);
    let page_counts = candidates.iter().take(MAX_SOURCES).map(|(_, segment)| segment.history.page_count);
    candidates.truncate(count_merge_sources(page_counts));
    take_affordable(Purpose::Merge, candidates, MAX_ROUND_PAGES, conditions)
        .filter(|selection| selection.segments.len() > 1)
}

/// Returns the length of the longest prefix of the ascending `page_counts` whose merge makes each of its
/// segments [`MIN_MERGE_GROWTH`] times larger. So a page is merged a logarithmic number of times.
fn count_merge_sources(page_counts: impl Iterator<Item = usize>) -> usize {
    let (mut source_count, mut total_page_count) = (0, 0);
    for (index, page_count) in page_counts.enumerate() {
        total_page_count += page_count;
        if page_count * MIN_MERGE_GROWTH <= total_page_count {
            source_count = index + 1;
        }
    }
    source_count
}

fn select_collection(store: &SegmentStore, conditions: &Conditions<'_>) -> Option<Selection> {
    // A requested segment that is not settled loses its garbage when it is settled.
    let mut candidates = list_candidates(store, conditions, |segment| {
        if segment.history.is_requested {
            !needs_settling(segment)
        } else {
            segment.history.may_have_garbage()
        }
    });
    // Sixteen classes of sparseness keep segments of similar age together.
    candidates.sort_by_key(|(_, segment)| {
        Reverse(segment.history.get_dropped_count() * 16 / segment.history.page_count.max(1))
    });
    candidates.truncate(MAX_SOURCES);
    take_affordable(Purpose::Collect, candidates, MAX_COLLECTION_PAGES, conditions)
}

/// Once one segment is due, those of half its age join it.
fn select_settling(store: &SegmentStore, conditions: &Conditions<'_>) -> Option<Selection> {
    if conditions.active_purposes.contains(&Purpose::Settle) {
        return None;
    }
    // A request waits for the active rounds, so that their outputs are settled together with the rest.
    // Age does not wait, because a busy domain may never be without a round.
    let is_due = |segment: &Segment, age| {
        segment.history.is_requested && conditions.active_purposes.is_empty()
            || segment.history.is_sparse
            || conditions.now.duration_since(segment.history.creation_time) >= age
    };
    let list_due =
        |age| list_candidates(store, conditions, |segment| needs_settling(segment) && is_due(segment, age));
    if list_due(conditions.settle_after).is_empty() {
        return None;
    }
    let candidates = list_due(conditions.settle_after / 2);
    take_affordable(Purpose::Settle, candidates, MAX_ROUND_PAGES, conditions)
}

/// Takes candidates in order while they fit. The first is always taken: most of it may be dead.
fn take_affordable(
    purpose: Purpose,
    candidates: Vec<Candidate<'_>>,
    max_page_count: usize,
    conditions: &Conditions<'_>,
) -> Option<Selection> {
    let mut selection = Selection { purpose, segments: Vec::new(), cost_bytes: purpose.get_fixed_bytes() };
    let mut page_count = 0;
    for (id, segment) in candidates {
        page_count += segment.history.page_count;
        let cost_bytes = selection.cost_bytes
            + purpose.get_planning_bytes(segment)
            + purpose.estimate_output_bytes(segment.size);
        if !selection.segments.is_empty()
            && (page_count > max_page_count || cost_bytes > conditions.available_bytes)
        {
            break;
        }
        let planning_bytes = selection.cost_bytes + purpose.get_planning_bytes(segment);
        if planning_bytes < conditions.available_bytes {
            selection.segments.push(*id);
            selection.cost_bytes = cost_bytes.min(conditions.available_bytes);
        }
    }
    Some(selection).filter(|selection| !selection.segments.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_leaves_out_segments_that_would_grow_little() {
        assert_eq!(count_merge_sources([4, 4, 4, 4, 1000].into_iter()), 4);
        assert_eq!(count_merge_sources([4, 99, 99, 99, 99, 1000].into_iter()), 5);
        assert_eq!(count_merge_sources([4, 8, 16].into_iter()), 0);
    }
}
