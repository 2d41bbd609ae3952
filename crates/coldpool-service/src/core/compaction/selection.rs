//! Scores a scope's segments by their estimated garbage, and selects the sources of a round.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use coldpool_segment::{CompressionProfile, MAX_SEGMENT_PAGES, PAGE_SIZE, SegmentFormat};

use super::pace::DropRates;
use super::score::{Score, Tolerance};
use super::time_scale::TimeScale;
use crate::config::scale_bytes;
use crate::core::registry::Scope;
use crate::core::store::{MAX_SEGMENTS_FOR_SHARING, Origin, Segment};
use crate::core::{Context, SegmentKey, Time};

/// Leaves a holder enough descriptors for the outputs, and bounds its query.
const MAX_SOURCES: usize = 96;
/// A VM that holds no more than this is settled in one round, because similar pages are found only within a round.
const MAX_PRIVATE_SETTLING_SOURCES: usize = MAX_SEGMENTS_FOR_SHARING;
/// The pages of a scope's VMs are grouped by holder only within a round, so it takes up to 8 GiB of them.
const MAX_SHARED_ROUND_PAGES: usize = 16 * MAX_SEGMENT_PAGES;
/// One VM's pages take several short rounds at once instead.
const MAX_PRIVATE_ROUND_PAGES: usize = 2 * MAX_SEGMENT_PAGES;
/// Fast records take half as much again as dense ones, so a full host settles them at this age.
const SHORTAGE_SETTLE_AGE: Duration = Duration::from_secs(4);
/// A small round finds few similar pages, so it does that only once they are this fraction of their scope, or this many.
const SHORTAGE_ROUND_DIVISOR: usize = 8;
const SHORTAGE_ROUND_PAGES: usize = MAX_SEGMENT_PAGES / 4;
/// A scope that drops this fraction of its references in a second, and at least this many, is waking up. What is encoded
/// for it now would soon be dead, and its VMs need the cores.
const WAKING_DROP_DIVISOR: usize = 128;
/// A shorter idle threshold raises that fraction by at most this factor, since waking up does not get faster.
const MAX_WAKING_SPEED: f64 = 32.0;
const MIN_WAKING_DROPS: usize = 64;
/// A higher factor copies less and leaves more segments; see `journal/compaction-policy.md`.
const MIN_MERGE_GROWTH: usize = 4;

/// What compaction remembers about a segment between rounds.
#[derive(Default)]
pub struct History {
    pub is_claimed: bool,
    /// The segment's size, while the operator waits for it.
    pub requested_bytes: usize,
    /// A dense copy turned out to be no smaller.
    pub has_no_size_gain: bool,
    /// A holder has kept the segment because a new location had other bytes, as after a collision of fingerprints.
    pub has_rejected_moves: bool,
    /// Consecutive rounds that should have freed the segment and did not.
    pub failure_count: u32,
    pub next_round_time: Time,
    /// A holder that has missed a timeout may only be slow, so a request does not skip the segment before this time.
    pub skip_time: Time,
    /// In a private scope, it has no live page in common with the other segments that have this flag.
    pub is_searched: bool,
    /// The searches for duplicates that have had it as a source.
    pub search_count: u32,
    /// Until then, a search for it waits for the end of its scope's rounds.
    pub search_deadline: Option<Time>,
    /// What its last round found.
    pub dead_bytes: usize,
    /// The dead records that its last round could not count, because it might not encode the live ones again.
    pub retained_bytes: usize,
    /// It is the output of a round, and no client reports the pages that died while they were copied. It is queried for
    /// those once its scope drops no references, and at the latest at this time.
    pub query_deadline: Option<Time>,
    /// The encoding credit of its scope includes it.
    pub is_counted: bool,
}

/// The lanes have separate queues and limits, so that a short round never waits for a long one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Rounds that free garbage or descriptors.
    Collection,
    /// Rounds that encode pages densely, or that the operator has requested.
    Settling,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    Garbage,
    Descriptor,
    /// The segment is old enough to be recompressed densely. Nothing waits for that.
    Age,
    Request,
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub key: SegmentKey,
    pub profile: CompressionProfile,
    pub reason: Reason,
    pub score: Score,
    /// A guess, unless `is_content_known`.
    pub page_count: usize,
    pub is_content_known: bool,
    pub is_fast: bool,
    pub has_rejected_moves: bool,
    pub failure_count: u32,
}

pub struct Selection {
    /// Best first, and all with one profile.
    pub sources: Vec<Candidate>,
    /// For all the segments that can be rewritten now, and their estimated garbage.
    pub tolerance: Tolerance,
    pub garbage_bytes: usize,
    /// What the scope's rounds should free soon: garbage beyond the tolerance, and a full host's gain from settling.
    pub backlog_bytes: usize,
    /// Some segments must wait for a holder, a file or a backoff.
    pub has_waiting_segments: bool,
    /// Requested segments that wait for a holder or a file.
    pub unreachable_keys: Vec<SegmentKey>,
    /// Some segments are old enough or requested.
    pub needs_settling: bool,
    /// How many dense records the round may encode again.
    pub encoding_credit: usize,
}

/// What the scheduler permits a selection.
#[derive(Clone, Copy)]
pub struct Criteria {
    pub lane: Lane,
    pub time_scale: TimeScale,
    pub max_segment_bytes: usize,
    /// There is memory to settle a segment for its age.
    pub may_settle: bool,
    pub is_short_of_memory: bool,
    pub drop_rates: DropRates,
    pub encoding_credit: usize,
    /// The lane has no active round.
    pub is_first_in_lane: bool,
    /// No scope waits for a settling round, so the garbage of a segment that is due can be left to its own.
    pub is_settling_idle: bool,
    /// No round is active and the reserve is free, or the scope has waited long for it. So no memory will return.
    pub is_alone: bool,
}

/// A recompressed segment stays dense, because a fast copy can be half as large again.
fn choose_profile(segment: &Segment, history: &History, reason: Reason) -> CompressionProfile {
    let is_recompressed = segment.content.is_some_and(|content| content.is_recompressed);
    if (is_recompressed || reason != Reason::Garbage) && !history.has_no_size_gain {
        CompressionProfile::Dense
    } else {
        CompressionProfile::Fast
    }
}

pub fn compute_bonus(
    segment: &Segment,
    profile: CompressionProfile,
    reason: Reason,
    context: &Context,
) -> usize {
    let gains_density = profile == CompressionProfile::Dense
        && !segment.content.is_some_and(|content| content.is_recompressed);
    match reason {
        Reason::Descriptor => segment.size,
        _ if segment.is_obsolete && context.bases.has_waiting_base() => 0,
        _ if segment.is_obsolete => segment.size,
        Reason::Garbage => 0,
        Reason::Age | Reason::Request if gains_density => segment.size,
        Reason::Age => 0,
        // With this, a thirty-second of garbage is enough.
        Reason::Request => segment.size - segment.size / 16,
    }
}

/// Whether a merge would put the segment's pages into a larger one, or group them by holder.
fn can_merge(segment: &Segment, page_count: usize, max_segment_bytes: usize) -> bool {
    let is_small = segment.size < max_segment_bytes / 2 && page_count < MAX_SEGMENT_PAGES / 4;
    is_small
        || segment.origin != Origin::Compaction
            && (segment.size < max_segment_bytes / 4 * 3 || segment.holders.len() > 1)
}

/// Returns the length of the longest prefix of the ascending `page_counts` whose merge makes each of its
/// segments [`MIN_MERGE_GROWTH`] times larger. So a page is merged a logarithmic number of times.
fn count_merge_sources(page_counts: impl Iterator<Item = usize>) -> usize {
    let (mut source_count, mut total_page_count) = (0, 0);
    for (index, page_count) in page_counts.take(MAX_SOURCES).enumerate() {
        total_page_count += page_count;
        if page_count * MIN_MERGE_GROWTH <= total_page_count {
            source_count = index + 1;
        }
    }
    source_count
}

/// The store assumes a whole page for each dropped reference. While references are being dropped, that would make most
/// queries fruitless, so this assumes one and a half of the segment's mean record instead.
fn estimate_garbage(segment: &Segment, history: &History, drop_rates: DropRates, now: Time) -> usize {
    if history.query_deadline.is_some_and(|deadline| drop_rates.last_second == 0 || deadline <= now) {
        return segment.size;
    }
    if drop_rates.last_second == 0 || segment.garbage_bytes >= segment.size {
        return segment.garbage_bytes;
    }
    let record_bytes = (segment.size / segment.estimate_page_count().max(1) / 2 * 3).min(PAGE_SIZE);
    let known_bytes = history.dead_bytes.min(segment.garbage_bytes);
    known_bytes + (segment.garbage_bytes - known_bytes) / PAGE_SIZE * record_bytes
}

/// On a nearly full host, garbage may take a quarter of the available memory. Halving it doubles the copies.
fn get_affordable_garbage_percent(Context { budget, config, .. }: &Context) -> usize {
    match budget.get_available_bytes() {
        _ if budget.is_short_of_memory() => 0,
        bytes if bytes < config.budget_bytes / 8 => bytes / 4 * 100 / budget.get_segment_bytes().max(1),
        _ => 100,
    }
}

pub fn select_sources(
    scope: Scope,
    histories: &BTreeMap<SegmentKey, History>,
    Criteria {
        lane,
        time_scale,
        max_segment_bytes,
        may_settle,
        is_short_of_memory,
        drop_rates,
        encoding_credit,
        is_settling_idle,
        is_alone,
        ..
    }: Criteria,
    context: &Context,
) -> Selection {
    let Context { now, store, budget, registry, config, .. } = context;
    let list_holdings = |client| store.iterate_holdings(client).map(|(key, _)| key);
    // Copying a segment that an unresponsive holder keeps anyway would only add memory.
    let blocked_keys: HashSet<_> =
        registry.iterate_unresponsive_clients(scope.key).flat_map(list_holdings).collect();
    let keys_near_descriptor_limit: HashSet<_> =
        store.iterate_clients_near_descriptor_limit(scope.key).flat_map(list_holdings).collect();
    let is_near_descriptor_limit = !scope.is_private() && budget.is_near_descriptor_limit();
    let default_history = History::default();
    let (mut available, mut unreachable_keys, mut has_waiting_segments) = (Vec::new(), Vec::new(), false);
    let max_source_bytes =
        (2 * config.get_max_segment_bytes(true)).max(budget.get_available_working_bytes() / 2);
    let (mut scope_bytes, mut scope_page_count, mut needs_settling) = (0, 0, false);
    for (key, segment) in store.iterate_segments(scope.key) {
        let history = histories.get(&key).unwrap_or(&default_history);
        let is_reachable = (segment.is_usable() || scope.is_private() && !segment.is_corrupt)
            && !blocked_keys.contains(&key);
        let is_requested = history.requested_bytes > 0;
        let is_ready = !store.is_closing(key)
            && !context.bases.is_awaiting_verification(&segment.base_ids)
            && (history.next_round_time <= *now || is_requested && lane == Lane::Settling);
        scope_page_count += segment.estimate_page_count();
        if history.is_claimed || segment.holders.is_empty() {
            continue;
        }
        // A segment that was merged beside free budget needs that again, and must not hold up the others meanwhile.
        let is_oversized = scope.is_owned && segment.size > max_source_bytes;
        let is_reachable = is_reachable && store.count_scopes(segment) == 1;
        let is_skipped = !is_reachable && history.skip_time <= *now || is_oversized && is_alone;
        unreachable_keys.extend((is_requested && is_skipped).then_some(key));
        let is_reachable = is_reachable && !is_oversized;
        needs_settling |= is_requested;
        has_waiting_segments |= !is_reachable || !is_ready;
        scope_bytes += if is_reachable { segment.size } else { 0 };
        available.extend((is_reachable && is_ready).then_some((key, segment, history)));
    }

    let is_older = |segment: &Segment, history: &History, age: Duration, divisor| {
        // Settling incompressible pages early would free nothing.
        let is_raw = segment.size >= segment.estimate_page_count() * PAGE_SIZE;
        let age = if is_raw { time_scale.get_settle_age() / divisor } else { age / divisor };
        may_settle && segment.is_fast() && !history.has_no_size_gain && segment.creation_time + age <= *now
    };
    let count_older_pages = |age| -> usize {
        let segments = available.iter().filter(|(_, segment, history)| is_older(segment, history, age, 1));
        segments.map(|(_, segment, _)| segment.estimate_page_count()).sum()
    };
    let waking_drop_count =
        scale_bytes(scope_page_count, time_scale.get_speed().min(MAX_WAKING_SPEED)) / WAKING_DROP_DIVISOR;
    let is_waking = drop_rates.last_second >= MIN_WAKING_DROPS.max(waking_drop_count);
    let shortage_age = time_scale.scale_duration(SHORTAGE_SETTLE_AGE);
    has_waiting_segments |= is_waking;
    let encoding_credit = if is_waking { 0 } else { encoding_credit };
    let is_urgent = is_short_of_memory
        && !is_waking
        && count_older_pages(shortage_age)
            > SHORTAGE_ROUND_PAGES.min(scope_page_count / SHORTAGE_ROUND_DIVISOR);
    let settle_age = time_scale.get_settle_age().min(if is_urgent { shortage_age } else { Duration::MAX });
    // Once one segment is old enough, those of half its age join it.
    let is_any_due = available.iter().any(|(_, segment, history)| is_older(segment, history, settle_age, 1));
    let build_candidate = |(key, segment, history): &(SegmentKey, &Segment, &History)| {
        let (is_requested, is_due) =
            (history.requested_bytes > 0, is_any_due && is_older(segment, history, settle_age, 2));
        let reason = match lane {
            Lane::Collection => Reason::Garbage,
            Lane::Settling if is_requested => Reason::Request,
            Lane::Settling => is_due.then_some(Reason::Age)?,
        };
        let (profile, size) = (choose_profile(segment, history, reason), segment.size);
        // The operator's request gets a query, whatever the estimate says.
        let garbage_bytes = match reason {
            Reason::Request => size,
            Reason::Garbage if is_requested || is_due && is_settling_idle => 0,
            _ => {
                let can_encode = segment.estimate_page_count() <= encoding_credit;
                let retained_bytes = if can_encode { history.retained_bytes } else { 0 };
                (estimate_garbage(segment, history, drop_rates, *now) + retained_bytes).min(size)
            }
        };
        let score =
            Score { size, garbage_bytes, bonus_bytes: compute_bonus(segment, profile, reason, context) };
        let page_count = segment.estimate_page_count();
        let is_mergeable = (is_near_descriptor_limit || keys_near_descriptor_limit.contains(key))
            && can_merge(segment, page_count, max_segment_bytes);
        Some((
            Candidate {
                key: *key,
                profile,
                reason,
                score,
                page_count,
                is_content_known: segment.content.is_some(),
                is_fast: segment.is_fast(),
                has_rejected_moves: history.has_rejected_moves,
                failure_count: history.failure_count,
            },
            is_mergeable,
        ))
    };
    let mut candidates: Vec<_> = available.iter().filter_map(build_candidate).collect();
    for profile in [CompressionProfile::Fast, CompressionProfile::Dense] {
        let mergeable = candidates.iter_mut().filter(|(candidate, is_mergeable)| {
            *is_mergeable && candidate.profile == profile && candidate.reason == Reason::Garbage
        });
        let mut mergeable: Vec<_> = mergeable.map(|(candidate, _)| candidate).collect();
        mergeable.sort_by_key(|candidate| candidate.page_count);
        let source_count = count_merge_sources(mergeable.iter().map(|candidate| candidate.page_count));
        // Only the smallest can be merged if memory is short, so they get the highest scores.
        let price_bytes =
            mergeable[..source_count].iter().map(|candidate| candidate.score.size).max().unwrap_or(0);
        for candidate in &mut mergeable[..source_count] {
            (candidate.reason, candidate.score.bonus_bytes) = (Reason::Descriptor, 2 * price_bytes);
        }
    }

    // Garbage of one idle threshold's worth bounds the copies to about half of the scope per threshold.
    let churn_percent = drop_rates.last_threshold.saturating_mul(100) / scope_page_count.max(1);
    let tolerance = Tolerance::new(scope_bytes, get_affordable_garbage_percent(context).min(churn_percent));
    let garbage_bytes = candidates.iter().map(|(candidate, _)| candidate.score.garbage_bytes).sum();
    let fast_segments = available
        .iter()
        .filter(|(_, segment, history)| is_urgent && is_older(segment, history, settle_age, 1));
    let backlog_bytes = tolerance.get_excess_bytes(garbage_bytes)
        + fast_segments.map(|(_, segment, _)| segment.size / 4).sum::<usize>();
    let is_exceeded = tolerance.widen().is_exceeded(garbage_bytes);
    let mut sources: Vec<_> = candidates.into_iter().map(|(candidate, _)| candidate).collect();
    sources.retain(|candidate| tolerance.should_rewrite(candidate.score, is_exceeded));
    // Equal scores keep the order of age, so that pages that went cold together stay together.
    sources.sort_by_key(|candidate| candidate.key);
    sources.sort_by(|first, second| second.score.get_value().total_cmp(&first.score.get_value()));
    // Each requested segment gets one turn. Others can fail and return without end, so they must not precede it.
    sources.sort_by_key(|candidate| candidate.reason != Reason::Request);
    // A round with an obsolete segment fails on a full host, which must not keep the garbage of the others.
    let get_method = |candidate: &Candidate| {
        let is_obsolete = store.get_segment(candidate.key).is_some_and(|segment| segment.is_obsolete);
        // A holder of release 0.3.0 would make the round turn records into blocks.
        let content = store.get_segment(candidate.key).and_then(|segment| segment.content);
        let has_blocks =
            content.is_some_and(|content| SegmentFormat::select(content.encodings) == SegmentFormat::Blocks);
        (candidate.profile, candidate.has_rejected_moves, is_obsolete, has_blocks && !scope.is_private())
    };
    let (method, mut page_count) = (sources.first().map(get_method), 0);
    sources.retain(|candidate| Some(get_method(candidate)) == method);
    let is_private_settling = scope.is_private() && lane == Lane::Settling;
    sources.truncate(if is_private_settling { MAX_PRIVATE_SETTLING_SOURCES } else { MAX_SOURCES });
    let selected_page_count: usize = sources.iter().map(|candidate| candidate.page_count).sum();
    let max_page_count = match sources.first().map(|candidate| candidate.reason) {
        _ if !scope.is_private() => MAX_SHARED_ROUND_PAGES,
        // The VM may be about to wait for the descriptors.
        Some(Reason::Descriptor) => MAX_SEGMENT_PAGES,
        // One task encodes this many. The last round takes the rest, so that none is small.
        _ if is_private_settling && selected_page_count >= MAX_PRIVATE_ROUND_PAGES => MAX_SEGMENT_PAGES,
        _ => MAX_PRIVATE_ROUND_PAGES,
    };
    sources.retain(|candidate| {
        page_count += candidate.page_count;
        page_count <= max_page_count
    });
    let needs_settling = needs_settling || is_any_due;
    Selection {
        sources,
        tolerance,
        garbage_bytes,
        backlog_bytes,
        has_waiting_segments,
        unreachable_keys,
        needs_settling,
        encoding_credit,
    }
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
