//! Computes which live pages go into which block of which new segment. No I/O.

use std::collections::HashMap;

use coldpool_segment::{
    CompressionProfile, Fingerprint, MAX_SEGMENT_PAGES, PageIndex, PageSummary, Sketch, arrange_pages,
};

/// A segment ends where its pages' owner changes, but only once it has this many: 128 MiB.
const MIN_OUTPUT_PAGES: usize = MAX_SEGMENT_PAGES / 4;
/// Set in the owner of a page that exactly one client references.
const PRIVATE_OWNER: u64 = 1 << 63;
const SHARED_GROUP: u64 = 0;
const FAST_BLOCK_PAGES: usize = CompressionProfile::Fast.get_pages_per_block();

/// A page of a round's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SourcePage {
    pub source_index: u32,
    pub page: PageIndex,
}

impl SourcePage {
    /// Whether `next` is the next page of the same source block.
    fn precedes_in_block(self, next: Self, pages_per_block: usize) -> bool {
        self.source_index == next.source_index
            && self.page.0 + 1 == next.page.0
            && !next.page.to_usize().is_multiple_of(pages_per_block)
    }
}

/// Whether `block` is a full block of a source with `pages_per_block`, in its order.
pub fn is_source_block(block: &[SourcePage], pages_per_block: usize) -> bool {
    block.len() == pages_per_block
        && block.array_windows().all(|[first, second]| first.precedes_in_block(*second, pages_per_block))
}

/// A page that must be copied.
#[derive(Clone, Copy)]
pub struct LivePage {
    pub location: SourcePage,
    pub fingerprint: Fingerprint,
    /// Identifies the set of clients that reference the page; see [`add_owner`].
    pub owner: u64,
}

fn is_same_fast_block(page: &LivePage, next: &LivePage) -> bool {
    page.location.precedes_in_block(next.location, FAST_BLOCK_PAGES)
}

/// Combines two disjoint sets of clients. Zero is the empty set.
pub fn add_owner(first: u64, second: u64) -> u64 {
    if first == 0 || first == second { second } else { first.wrapping_add(second) & !PRIVATE_OWNER }
}

/// The set that contains only the client with this key.
pub fn get_single_owner(client_key: u64) -> u64 {
    twox_hash::XxHash3_64::oneshot(&client_key.to_le_bytes()) | PRIVATE_OWNER
}

/// The distinct pages of a round, grouped by owner with shared pages first.
pub struct Layout {
    pub pages: Vec<LivePage>,
    /// Pages that are not copied, each with the page of the same fingerprint that is.
    pub duplicates: Vec<(SourcePage, SourcePage)>,
}

impl Layout {
    /// `live_pages` are in source order, which is kept within each owner.
    pub fn new(live_pages: Vec<LivePage>, should_group_by_holder: bool, may_deduplicate: bool) -> Self {
        let mut positions = HashMap::with_capacity(live_pages.len());
        let mut layout = Self { pages: Vec::with_capacity(live_pages.len()), duplicates: Vec::new() };
        for page in live_pages {
            let position = *positions.entry(page.fingerprint).or_insert(layout.pages.len());
            match layout.pages.get_mut(position).filter(|_| may_deduplicate) {
                Some(original) => {
                    original.owner = add_owner(original.owner, page.owner);
                    layout.duplicates.push((page.location, original.location));
                }
                None => layout.pages.push(page),
            }
        }
        if !should_group_by_holder {
            // Splitting a block without dead pages by owner would make the service and each holder decode it.
            for run in layout.pages.chunk_by_mut(is_same_fast_block) {
                if run.len() == FAST_BLOCK_PAGES && get_common_group(run.iter()) == SHARED_GROUP {
                    run.iter_mut().for_each(|page| page.owner = SHARED_GROUP);
                }
            }
        }
        // Shared pages stay in one sequence, since splitting it by owner would scatter neighbours.
        layout.pages.sort_by_key(|page| get_group(page.owner));
        layout
    }
}

/// All shared pages form one group, and each client's private pages another.
fn get_group(owner: u64) -> u64 {
    if owner & PRIVATE_OWNER == 0 { SHARED_GROUP } else { owner }
}

/// Returns the blocks in parts that share no segment.
///
/// With `sketches`, one per page, similar pages share a block. With `may_mix_owners`, so do those of
/// different clients, which then hold more segments. Without `sketches`, a source block whose pages are all in one
/// group stays whole, so that it can be copied without decoding.
pub fn plan_layout(
    pages: &[LivePage],
    sketches: Option<Vec<Sketch>>,
    may_mix_owners: bool,
) -> Vec<Vec<Vec<SourcePage>>> {
    let is_one_part = may_mix_owners && sketches.is_some();
    let mut sketches = sketches.map(Vec::into_iter);
    let mut blocks = Vec::new();
    for part in
        pages.chunk_by(|first, second| is_one_part || get_group(first.owner) == get_group(second.owner))
    {
        if let Some(sketches) = &mut sketches {
            let summarize =
                |(page, sketch): (&LivePage, _)| PageSummary { sketch, owner: get_group(page.owner) };
            let summaries: Vec<_> = part.iter().zip(sketches).map(summarize).collect();
            for indexes in arrange_pages(&summaries) {
                blocks.push(build_block(indexes.iter().map(|index| &part[*index as usize])));
            }
        } else {
            let mut other_pages = Vec::new();
            for run in part.chunk_by(is_same_fast_block) {
                if run.len() == FAST_BLOCK_PAGES {
                    blocks.push(build_block(run.iter()));
                } else {
                    other_pages.extend(run);
                }
            }
            blocks.extend(
                other_pages.chunks(FAST_BLOCK_PAGES).map(|members| build_block(members.iter().copied())),
            );
        }
    }
    blocks.sort_by_key(|(group, _)| *group);
    split_into_parts(blocks)
}

/// Pages of several groups count as shared.
fn get_common_group<'a>(pages: impl Iterator<Item = &'a LivePage>) -> u64 {
    let groups = pages.map(|page| get_group(page.owner));
    groups.reduce(|first, second| if first == second { first } else { SHARED_GROUP }).unwrap_or(SHARED_GROUP)
}

/// Returns a block's group and pages.
fn build_block<'a>(members: impl Iterator<Item = &'a LivePage> + Clone) -> (u64, Vec<SourcePage>) {
    (get_common_group(members.clone()), members.map(|page| page.location).collect())
}

fn split_into_parts(blocks: Vec<(u64, Vec<SourcePage>)>) -> Vec<Vec<Vec<SourcePage>>> {
    let mut parts: Vec<Vec<Vec<SourcePage>>> = Vec::new();
    let (mut previous_group, mut page_count) = (SHARED_GROUP, 0);
    for (group, block) in blocks {
        if parts.is_empty() || group != previous_group && page_count >= MIN_OUTPUT_PAGES {
            parts.push(Vec::new());
            page_count = 0;
        }
        (previous_group, page_count) = (group, page_count + block.len());
        parts.last_mut().expect("a part was started").push(block);
    }
    parts
}

#[cfg(test)]
mod tests {
    use zerocopy::transmute;

    use super::*;

    fn build_page(index: usize, content: usize, owner: u64) -> LivePage {
        let location = SourcePage { source_index: 0, page: PageIndex::from_usize(index) };
        LivePage { location, fingerprint: transmute!(content + 1), owner }
    }

    #[test]
    fn page_stored_twice_is_copied_once_and_becomes_shared() {
        let [first, second] = [1, 2].map(get_single_owner);
        let layout = Layout::new(
            vec![build_page(0, 5, first), build_page(1, 7, first), build_page(2, 7, second)],
            false,
            true,
        );
        assert_eq!(layout.pages.iter().map(|page| page.location.page.0).collect::<Vec<_>>(), [1, 0]);
        assert_eq!(
            layout
                .duplicates
                .iter()
                .map(|(copy, original)| (copy.page.0, original.page.0))
                .collect::<Vec<_>>(),
            [(2, 1)]
        );
    }

    #[test]
    fn source_blocks_without_dead_pages_stay_whole() {
        let pages = (0..32).filter(|index| ![3, 29].contains(index));
        let layout = Layout::new(
            pages.map(|index| build_page(index, index, get_single_owner(1))).collect(),
            false,
            true,
        );
        let blocks = plan_layout(&layout.pages, None, false).concat();
        let describe_block =
            |block: &Vec<SourcePage>| (block[0].page.0, block.len(), is_source_block(block, 8));
        assert_eq!(
            blocks.iter().map(describe_block).collect::<Vec<_>>(),
            [(8, 8, true), (16, 8, true), (0, 8, false), (25, 6, false)]
        );
    }

    #[test]
    fn whole_block_of_two_owners_is_split_only_by_a_merge() {
        let count_source_blocks = |should_group| {
            let pages = (0..16).map(|index| build_page(index, index, get_single_owner(index as u64 % 2)));
            let blocks = plan_layout(&Layout::new(pages.collect(), should_group, true).pages, None, false);
            blocks.iter().flatten().filter(|block| is_source_block(block, FAST_BLOCK_PAGES)).count()
        };
        assert_eq!([false, true].map(count_source_blocks), [2, 0]);
    }

    #[test]
    fn large_private_groups_get_their_own_segments() {
        let pages = (0..2 * MIN_OUTPUT_PAGES)
            .map(|index| build_page(index, index, get_single_owner(index as u64 % 2)));
        let segments = plan_layout(&Layout::new(pages.collect(), true, true).pages, None, false);
        assert_eq!(segments.len(), 2);
        for blocks in segments {
            assert_eq!(blocks.iter().flatten().count(), MIN_OUTPUT_PAGES);
            assert!(blocks.iter().flatten().all(|location| location.page.0 % 2 == blocks[0][0].page.0 % 2));
        }
    }
}
