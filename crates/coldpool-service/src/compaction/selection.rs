//! Chooses the source segments of a round. No I/O.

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
const MAX_MERGE_SOURCES: usize = 96;

pub struct Conditions<'a> {
    pub now: Instant,
    pub settle_after: Duration,
    /// Memory that the round may use.
    pub available_bytes: usize,
    /// Whether every holder of a segment is connected and answers.
    pub has_responsive_holders: &'a dyn Fn(&Segment) -> bool,
    /// Whether a segment's descriptor is scarce, in the service or in one of its holders.
    pub is_crowded: &'a dyn Fn(&Segment) -> bool,
    /// No other round is active in the domain.
    pub may_settle: bool,
}

pub struct Selection {
    pub purpose: Purpose,
    pub segments: Vec<SegmentId>,
    pub cost_bytes: usize,
}

pub fn select_sources(store: &SegmentStore, conditions: &Conditions<'_>) -> Option<Selection> {
    let is_settled = |segment: &Segment| segment.file.as_ref().is_some_and(|file| file.header.is_settled());
    let has_age =
        |segment: &Segment, age| conditions.now.duration_since(segment.history.creation_time) >= age;
    let list_candidates = |is_candidate: &dyn Fn(&Segment) -> bool| -> Vec<(&SegmentId, &Segment)> {
        let is_usable =
            |segment: &Segment| segment.get_usable_file().is_some() && !segment.holders.is_empty();
        let segments = store
            .get_segments()
            .iter()
            .filter(|(_, segment)| segment.history.is_available(conditions.now) && is_usable(segment));
        segments
            .filter(|(_, segment)| is_candidate(segment) && (conditions.has_responsive_holders)(segment))
            .collect()
    };

    let mut crowded = list_candidates(&|segment| {
        (segment.history.is_published || segment.history.page_count < MIN_OUTPUT_PAGES)
            && (conditions.is_crowded)(segment)
    });
    crowded.sort_by_key(|(_, segment)| segment.history.page_count);
    crowded.truncate(MAX_MERGE_SOURCES);
    let merge = take_affordable(Purpose::Merge, crowded, MAX_ROUND_PAGES, conditions)
        .filter(|selection| selection.segments.len() > 1);

    merge
        .or_else(|| {
            // A requested segment that is not settled loses its garbage when it is settled.
            let mut sparse = list_candidates(&|segment| {
                if segment.history.is_requested {
                    is_settled(segment)
                } else {
                    segment.history.may_have_garbage()
                }
            });
            sparse.sort_by_key(|(_, segment)| {
                std::cmp::Reverse(
                    segment.history.get_dropped_count() * 16 / segment.history.page_count.max(1),
                )
            });
            sparse.truncate(MAX_MERGE_SOURCES);
            take_affordable(Purpose::Collect, sparse, MAX_COLLECTION_PAGES, conditions)
        })
        .or_else(|| {
            let is_due = |segment: &Segment, age| {
                !is_settled(segment) && (segment.history.is_requested || has_age(segment, age))
            };
            let cold = list_candidates(&|segment| {
                conditions.may_settle && is_due(segment, conditions.settle_after / 2)
            });
            let has_due_segment = cold.iter().any(|(_, segment)| is_due(segment, conditions.settle_after));
            take_affordable(Purpose::Settle, cold, MAX_ROUND_PAGES, conditions).filter(|_| has_due_segment)
        })
}

/// Takes candidates in order while they fit. The first is always taken: most of it may be dead.
fn take_affordable(
    purpose: Purpose,
    candidates: Vec<(&SegmentId, &Segment)>,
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
