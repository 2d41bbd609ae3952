//! Decides, for each page of a request, between an existing copy and a new one.

use std::cmp::Reverse;

use coldpool_protocol::{MAX_REFERENCED_SEGMENTS, PageReference};
use coldpool_segment::{Fingerprint, PageIndex};
use hashbrown::HashMap;

use crate::core::store::MAX_SEGMENTS_FOR_SHARING;
use crate::core::{Location, SegmentKey};

/// Below this many segments, a single shared page is worth a descriptor.
const MAX_SEGMENTS_FOR_ANY_MATCH: usize = 64;

/// Drops the matches in segments that are not worth a descriptor to the client.
/// `held_count` is the number of its segments, and `sendable_count` the number that it can be sent now.
pub fn limit_new_segments(
    matches: &mut [Option<Location>],
    is_held: impl Fn(SegmentKey) -> bool,
    held_count: usize,
    sendable_count: usize,
) {
    let mut match_counts = HashMap::<SegmentKey, usize>::new();
    for (id, _) in matches.iter().flatten() {
        *match_counts.entry(*id).or_default() += 1;
    }
    let mut counts: Vec<_> = match_counts.into_iter().collect();
    counts.sort_unstable_by_key(|(id, count)| (!is_held(*id), Reverse(*count), *id));
    // The answer also names the segment of the new pages.
    let mut rejected: HashMap<_, _> = counts.drain(counts.len().min(MAX_REFERENCED_SEGMENTS - 1)..).collect();
    let mut candidates: Vec<_> = counts.into_iter().filter(|(id, _)| !is_held(*id)).collect();
    let sendable_count = sendable_count.min(MAX_SEGMENTS_FOR_SHARING.saturating_sub(held_count));
    // The price of a descriptor, in matching pages, rises as the client runs out of them.
    let get_price = |position: usize| (held_count + position).saturating_sub(MAX_SEGMENTS_FOR_ANY_MATCH) / 4;
    let accepted_count = candidates
        .iter()
        .take(sendable_count)
        .enumerate()
        .take_while(|(position, (_, count))| *count > get_price(*position))
        .count();
    rejected.extend(candidates.drain(accepted_count..));
    for entry in matches {
        entry.take_if(|(id, _)| rejected.contains_key(id));
    }
}

/// The pages of an unsealed segment.
#[derive(Default)]
pub struct PendingPages {
    indexes: HashMap<Fingerprint, PageIndex>,
    /// The next free page index.
    pub index_count: usize,
}

impl PendingPages {
    pub fn find_page(&self, fingerprint: Fingerprint) -> Option<PageIndex> {
        self.indexes.get(&fingerprint).copied()
    }

    /// Gives an index in segment `id` to each page without a match, and returns the request indexes of
    /// the pages to encode. Indexes start at a block boundary, so that each request has its own blocks.
    pub fn place_pages(
        &mut self,
        id: SegmentKey,
        pages_per_block: usize,
        fingerprints: &[Fingerprint],
        matches: &mut [Option<Location>],
        may_deduplicate: bool,
    ) -> Vec<usize> {
        let missing_count = matches.iter().filter(|entry| entry.is_none()).count();
        let mut new_pages = Vec::with_capacity(missing_count);
        self.indexes.reserve(missing_count);
        for (request_index, entry) in matches.iter_mut().enumerate().filter(|(_, entry)| entry.is_none()) {
            let (fingerprint, new_index) =
                (fingerprints[request_index], PageIndex::from_usize(self.index_count + new_pages.len()));
            let index = if may_deduplicate {
                *self.indexes.entry(fingerprint).or_insert(new_index)
            } else {
                new_index
            };
            if index == new_index {
                new_pages.push(request_index);
            }
            *entry = Some((id, index));
        }
        self.index_count += new_pages.len().next_multiple_of(pages_per_block);
        new_pages
    }
}

/// Converts locations to the form of a message. They must lie in at most 256 segments.
pub fn build_references(locations: impl Iterator<Item = Location>) -> (Vec<SegmentKey>, Vec<PageReference>) {
    let (mut segments, mut positions, mut previous) = (Vec::new(), HashMap::new(), None);
    let build_reference = |(id, page)| {
        if let Some((_, segment_index)) = previous.filter(|(previous_id, _)| *previous_id == id) {
            return PageReference { segment_index, page };
        }
        let segment_index = *positions.entry(id).or_insert_with(|| {
            segments.push(id);
            u8::try_from(segments.len() - 1).expect("the locations lie in at most MAX_REFERENCED_SEGMENTS")
        });
        previous = Some((id, segment_index));
        PageReference { segment_index, page }
    };
    let references = locations.map(build_reference).collect();
    (segments, references)
}

#[cfg(test)]
mod tests {
    use coldpool_segment::PAGE_SIZE;

    use super::*;

    fn build_matches(ids: &[u64]) -> Vec<Option<Location>> {
        ids.iter().map(|id| Some((SegmentKey(*id), PageIndex(0)))).collect()
    }

    #[test]
    fn answer_to_a_client_with_many_segments_names_no_more_than_a_message_can() {
        let mut matches = build_matches(&Vec::from_iter(0..1000));
        limit_new_segments(&mut matches, |id| id.0 >= 10, 0, 32);
        let locations = matches.into_iter().map(|entry| entry.unwrap_or((SegmentKey(1000), PageIndex(0))));
        assert_eq!(build_references(locations).0.len(), MAX_REFERENCED_SEGMENTS);
    }

    #[test]
    fn scarce_descriptors_go_to_the_segments_with_most_matches() {
        let mut matches = build_matches(&[1, 2, 2, 3]);
        limit_new_segments(&mut matches, |id| id.0 == 3, 1, 1);
        assert_eq!(matches.iter().map(Option::is_some).collect::<Vec<_>>(), [false, true, true, true]);
    }

    #[test]
    fn client_at_the_sharing_limit_keeps_only_held_segments() {
        let mut matches = build_matches(&[vec![1; 1000], vec![2]].concat());
        limit_new_segments(&mut matches, |id| id.0 == 2, MAX_SEGMENTS_FOR_SHARING, 32);
        assert_eq!(matches.iter().flatten().count(), 1);
    }

    #[test]
    fn identical_pages_of_concurrent_requests_get_one_index() {
        let [first, second, third] = [1, 2, 3].map(|byte| Fingerprint::compute(&[byte; PAGE_SIZE]));
        let mut pending = PendingPages::default();
        assert_eq!(
            pending.place_pages(SegmentKey(1), 8, &[first, second, first], &mut [None; 3], true),
            [0, 1]
        );
        let mut matches = [None; 2];
        assert_eq!(pending.place_pages(SegmentKey(1), 8, &[second, third], &mut matches, true), [1]);
        assert_eq!(matches.map(|entry| entry.unwrap().1), [PageIndex(1), PageIndex(8)]);
    }
}
