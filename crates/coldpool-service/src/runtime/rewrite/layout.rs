//! Computes which live pages go into which new segments, and in which order. No I/O.

use coldpool_segment::{Fingerprint, MAX_SEGMENT_PAGES, PageIndex};
use hashbrown::HashMap;

/// A segment ends where its pages' owner changes, but only once it has this many: 128 MiB.
const MIN_OUTPUT_PAGES: usize = MAX_SEGMENT_PAGES / 4;
/// Set in the owner of a page that exactly one client references.
const PRIVATE_OWNER: u64 = 1 << 63;
const SHARED_GROUP: u64 = 0;

/// A page of a round's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SourcePage {
    pub source_index: u32,
    pub page: PageIndex,
}

/// A page that must be copied.
#[derive(Clone, Copy)]
pub struct LivePage {
    pub location: SourcePage,
    pub fingerprint: Fingerprint,
    /// Identifies the set of clients that reference the page; see [`add_owner`].
    pub owner: u64,
}

/// Combines two disjoint sets of clients. Zero is the empty set.
pub fn add_owner(first: u64, second: u64) -> u64 {
    if first == 0 || first == second { second } else { first.wrapping_add(second) & !PRIVATE_OWNER }
}

/// The set that contains only the client with this key.
pub fn get_single_owner(client_key: u64) -> u64 {
    twox_hash::XxHash3_64::oneshot(&client_key.to_le_bytes()) | PRIVATE_OWNER
}

/// How the pages of a source reach the outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// They are decoded and encoded again.
    Encode,
    /// Their records depend on no others, and are copied.
    CopyRecords,
    /// Their records refer to each other or share blocks, so they are copied in their order, into one output if they fit.
    CopyTogether,
}

/// The distinct pages of a round, grouped by owner with shared pages first.
pub struct Layout {
    pub pages: Vec<LivePage>,
    /// Pages that are not copied, each with the page of the same fingerprint that is.
    pub duplicates: Vec<(SourcePage, SourcePage)>,
}

impl Layout {
    /// `live_pages` are in source order, which is kept within each owner. `methods` has one element per source.
    pub fn new(mut live_pages: Vec<LivePage>, methods: &[Method], may_deduplicate: bool) -> Self {
        let get_method = |page: &LivePage| methods[page.location.source_index as usize];
        // Of equal pages, the one that needs no encoding stays.
        live_pages.sort_by_key(|page| get_method(page) != Method::CopyTogether);
        let (mut positions, mut duplicates) = (HashMap::with_capacity(live_pages.len()), Vec::new());
        let mut pages = Vec::<LivePage>::with_capacity(live_pages.len());
        for page in live_pages {
            let position = *positions.entry(page.fingerprint).or_insert(pages.len());
            match pages.get_mut(position).filter(|_| may_deduplicate) {
                Some(original) => {
                    original.owner = add_owner(original.owner, page.owner);
                    duplicates.push((page.location, original.location));
                }
                None => pages.push(page),
            }
        }
        for source_pages in pages.chunk_by_mut(is_same_source) {
            let first_group = get_group(source_pages[0].owner);
            if get_method(&source_pages[0]) == Method::CopyTogether
                && source_pages.iter().any(|page| get_group(page.owner) != first_group)
            {
                source_pages.iter_mut().for_each(|page| page.owner = SHARED_GROUP);
            }
        }
        // Shared pages stay in one sequence, since splitting it by owner would scatter neighbours.
        pages.sort_by_key(|page| get_group(page.owner));
        Self { pages, duplicates }
    }
}

fn is_same_source(page: &LivePage, next: &LivePage) -> bool {
    page.location.source_index == next.location.source_index
}

/// All shared pages form one group, and each client's private pages another.
fn get_group(owner: u64) -> u64 {
    if owner & PRIVATE_OWNER == 0 { SHARED_GROUP } else { owner }
}

/// Divides the `pages` of a [`Layout`] into partitions, which share no segment and can be written at the same time.
///
/// Each has at least `partition_pages`, or ends where the owner changes. With `may_mix_owners`, the private pages of
/// different clients can refer to each other, and each client then holds more segments.
pub fn plan_partitions(
    pages: &[LivePage],
    methods: &[Method],
    partition_pages: usize,
    may_mix_owners: bool,
) -> Vec<Vec<SourcePage>> {
    let mut partitions: Vec<Vec<SourcePage>> = Vec::new();
    let mut previous_page: Option<&LivePage> = None;
    for page in pages {
        let page_count = partitions.last().map_or(0, Vec::len);
        let is_boundary = previous_page.replace(page).is_none_or(|previous| {
            let is_divisible = !is_same_source(previous, page)
                || methods[page.location.source_index as usize] != Method::CopyTogether;
            let has_new_owner = !may_mix_owners && get_group(previous.owner) != get_group(page.owner);
            is_divisible
                && page_count
                    >= if has_new_owner { MIN_OUTPUT_PAGES.min(partition_pages) } else { partition_pages }
        });
        if is_boundary {
            partitions.push(Vec::new());
        }
        partitions.last_mut().expect("a partition was started").push(page.location);
    }
    partitions
}

#[cfg(test)]
mod tests {
    use zerocopy::transmute;

    use super::*;

    fn build_page(index: usize, content: usize, owner: u64) -> LivePage {
        let location = SourcePage { source_index: 0, page: PageIndex::from_usize(index) };
        LivePage { location, fingerprint: transmute!(content + 1), owner }
    }

    /// The pages belong to two clients in turn.
    fn plan_alternating_pages(
        page_count: usize,
        method: Method,
        partition_pages: usize,
    ) -> Vec<Vec<SourcePage>> {
        let pages = (0..page_count).map(|index| build_page(index, index, get_single_owner(index as u64 % 2)));
        plan_partitions(
            &Layout::new(pages.collect(), &[method], true).pages,
            &[method],
            partition_pages,
            false,
        )
    }

    #[test]
    fn page_stored_twice_is_copied_once_and_becomes_shared() {
        let [first, second] = [1, 2].map(get_single_owner);
        let pages = vec![build_page(0, 5, first), build_page(1, 7, first), build_page(2, 7, second)];
        let layout = Layout::new(pages, &[Method::CopyRecords], true);
        assert_eq!(layout.pages.iter().map(|page| page.location.page.0).collect::<Vec<_>>(), [1, 0]);
        let duplicates = layout.duplicates.iter().map(|(copy, original)| (copy.page.0, original.page.0));
        assert_eq!(duplicates.collect::<Vec<_>>(), [(2, 1)]);
    }

    #[test]
    fn dense_copy_of_a_page_is_preferred_to_one_that_needs_encoding() {
        let mut pages = vec![build_page(0, 7, get_single_owner(1)); 2];
        pages[1].location.source_index = 1;
        let layout = Layout::new(pages, &[Method::Encode, Method::CopyTogether], true);
        assert_eq!(layout.pages.iter().map(|page| page.location.source_index).collect::<Vec<_>>(), [1]);
    }

    #[test]
    fn records_that_refer_to_each_other_stay_together_and_in_order() {
        let [partition] = &plan_alternating_pages(100, Method::CopyTogether, 10)[..] else {
            panic!("expected one partition")
        };
        assert!(partition.len() == 100 && partition.is_sorted());
    }

    #[test]
    fn pages_that_are_encoded_are_divided_among_the_tasks() {
        let partitions = plan_alternating_pages(100, Method::Encode, 34);
        assert_eq!(partitions.iter().map(Vec::len).collect::<Vec<_>>(), [34, 34, 32]);
    }

    #[test]
    fn large_private_groups_get_their_own_segments() {
        let partitions = plan_alternating_pages(2 * MIN_OUTPUT_PAGES, Method::CopyRecords, usize::MAX);
        assert_eq!(partitions.len(), 2);
        for pages in partitions {
            assert_eq!(pages.len(), MIN_OUTPUT_PAGES);
            assert!(pages.iter().all(|location| location.page.0 % 2 == pages[0].page.0 % 2));
        }
    }
}
