//! Finds the pages that one VM's segments store more than once. A worker runs it.

use std::collections::BTreeMap;

use coldpool_protocol::RoundId;
use coldpool_segment::{Fingerprint, PageIndex};
use hashbrown::HashMap;

use crate::core::{ClientKey, Location, RewriteSource, SegmentKey, iterate_pages};

/// A source's copy of its fingerprints, its entries in the table when that is emptiest, and its targets.
pub const SOURCE_BYTES_PER_PAGE: usize = size_of::<Fingerprint>()
    + (size_of::<(Fingerprint, TableLocation)>() + 1) * 7 / 3
    + size_of::<Option<Location>>();

/// An index into [`DuplicateSearch::segments`], and a page index.
type TableLocation = (u32, u32);

pub struct SearchedSegment {
    pub key: SegmentKey,
    /// Its pages may move. The segments that are no sources have no page in common.
    pub is_source: bool,
    pub fingerprints: Vec<Fingerprint>,
}

pub struct DuplicateSearch {
    pub round: RoundId,
    pub(super) holder: ClientKey,
    /// Of equal pages, the one in the first segment stays. Sources come last.
    pub(super) segments: Vec<SearchedSegment>,
}

impl DuplicateSearch {
    /// Returns the sources that have a page of an earlier segment, with a target for each such page.
    pub fn find_duplicates(&self) -> Vec<RewriteSource> {
        let sources = self.segments.iter().filter(|segment| segment.is_source);
        let mut table: HashMap<Fingerprint, TableLocation> =
            HashMap::with_capacity(sources.clone().map(|source| source.fingerprints.len()).sum());
        for (index, segment) in self.segments.iter().enumerate().rev() {
            let index = u32::try_from(index).expect("descriptors bound the segments");
            for (page, fingerprint) in iterate_pages(&segment.fingerprints) {
                if segment.is_source {
                    table.insert(fingerprint, (index, page.0));
                } else if let Some(location) = table.get_mut(&fingerprint) {
                    *location = (index, page.0);
                }
            }
        }
        let list_moves = |source: &SearchedSegment| {
            let find_target = |fingerprint| {
                let (index, page) = *table.get(fingerprint)?;
                let key = self.segments[index as usize].key;
                (key != source.key).then_some((key, PageIndex(page)))
            };
            let targets: Vec<_> = source.fingerprints.iter().map(find_target).collect();
            // The holder ignores the move of a page that it no longer references.
            let bitmaps = BTreeMap::from([(self.holder, vec![u8::MAX; targets.len().div_ceil(8)])]);
            targets.iter().any(Option::is_some).then(|| RewriteSource {
                bitmaps,
                targets,
                ..RewriteSource::new(source.key)
            })
        };
        sources.filter_map(list_moves).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Targets = Vec<Option<(u64, u32)>>;

    /// Each segment is given by its pages' contents, of which 0 is an unused index. Returns each source's moves.
    fn find_moves(segments: &[(bool, &[u64])]) -> Vec<(u64, Targets)> {
        let to_fingerprint = |content: &u64| match content {
            0 => Fingerprint::UNUSED,
            _ => zerocopy::transmute!(*content),
        };
        let segments =
            (0..).map(SegmentKey).zip(segments).map(|(key, (is_source, contents))| SearchedSegment {
                key,
                is_source: *is_source,
                fingerprints: contents.iter().map(to_fingerprint).collect(),
            });
        let search =
            DuplicateSearch { round: RoundId(1), holder: ClientKey(1), segments: segments.collect() };
        let describe_target = |target: &Option<Location>| target.map(|(key, page)| (key.0, page.0));
        let sources = search.find_duplicates().into_iter();
        sources.map(|source| (source.key.0, source.targets.iter().map(describe_target).collect())).collect()
    }

    #[test]
    fn every_copy_moves_to_the_first_segment_that_has_the_page() {
        assert_eq!(
            find_moves(&[(false, &[7, 0]), (true, &[8, 7, 0]), (true, &[7, 9, 8]), (true, &[5, 0])]),
            [(1, vec![None, Some((0, 0)), None]), (2, vec![Some((0, 0)), None, Some((1, 0))])]
        );
    }

    #[test]
    fn pages_with_one_fingerprint_in_one_segment_stay() {
        assert_eq!(find_moves(&[(false, &[7]), (false, &[7]), (true, &[8, 8])]), []);
    }
}
