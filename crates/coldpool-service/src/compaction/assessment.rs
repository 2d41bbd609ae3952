//! Decides, from the survey, which sources of a round are rewritten.

use coldpool_segment::SegmentId;

use super::layout::LivePage;
use super::{Layout, Purpose, Source};

/// A segment is rewritten once this many hundredths of its bytes are dead; see `journal/compaction-policy.md`.
const MIN_GARBAGE_PERCENT: usize = 14;
/// Settled pages grow by up to half when encoded fast, so with less garbage a fast copy may free nothing.
const MIN_SETTLED_GARBAGE_PERCENT: usize = 40;

/// A segment is surveyed again before this many hundredths of its bytes can be dead.
const MAX_UNSURVEYED_GARBAGE_PERCENT: usize = 17;

/// Why a source leaves its round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exclusion {
    /// Another survey is needed only after this many references were dropped.
    LittleGarbage { reference_margin: usize },
    /// Only a dense copy would be smaller.
    NeedsSettling,
    /// Too large for what remains of the round's memory.
    NoMemory,
}

pub struct Assessment {
    pub sources: Vec<Source>,
    pub layout: Layout,
    pub live_bytes: usize,
    pub exclusions: Vec<(SegmentId, Exclusion)>,
}

#[derive(Clone, Copy)]
struct PageWeight {
    bytes: usize,
    holder_count: usize,
}

/// Returns a lower bound of the references that must be dropped before `bytes` of `pages` are dead.
fn count_fewest_references(mut pages: Vec<PageWeight>, mut bytes: usize) -> usize {
    pages.sort_unstable_by(|left, right| {
        (left.holder_count * right.bytes).cmp(&(right.holder_count * left.bytes))
    });
    let count_references = |page: &PageWeight| {
        bytes = bytes.checked_sub(page.bytes)?;
        Some(page.holder_count)
    };
    pages.iter().map_while(count_references).sum()
}

/// Returns `None` if a fast copy of the live pages is worth making.
fn check_garbage(
    size: usize,
    live_bytes: usize,
    is_settled: bool,
    list_pages: impl FnOnce() -> Vec<PageWeight>,
) -> Option<Exclusion> {
    match size.saturating_sub(live_bytes) * 100 / size {
        ..MIN_GARBAGE_PERCENT => {
            let margin_bytes = live_bytes.saturating_sub(size * (100 - MAX_UNSURVEYED_GARBAGE_PERCENT) / 100);
            Some(Exclusion::LittleGarbage {
                reference_margin: count_fewest_references(list_pages(), margin_bytes),
            })
        }
        MIN_GARBAGE_PERCENT..MIN_SETTLED_GARBAGE_PERCENT if is_settled => Some(Exclusion::NeedsSettling),
        _ => None,
    }
}

/// Keeps the sources that are worth rewriting and fit into `available_bytes`.
pub fn assess_sources(candidates: Vec<Source>, purpose: Purpose, available_bytes: usize) -> Assessment {
    let (mut sources, mut pages, mut exclusions, mut total_bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
    for source in candidates {
        let live_pages =
            source.list_live_pages(u32::try_from(sources.len()).expect("descriptors bound the sources"));
        let header = &source.file.header;
        let page_sizes = source.estimate_page_sizes(&live_pages);
        let live_bytes = page_sizes.as_ref().map_or(header.get_size(), |sizes| sizes.iter().sum());
        let list_pages = || {
            let holder_counts = source.count_holders();
            let weigh_page = |(page, bytes): (&LivePage, usize)| PageWeight {
                bytes: bytes.max(1),
                holder_count: holder_counts[page.location.page.to_usize()].into(),
            };
            live_pages.iter().zip(page_sizes.unwrap_or_default()).map(weigh_page).collect()
        };
        let is_too_large = !sources.is_empty()
            && purpose.estimate_output_bytes(total_bytes + live_bytes)
                > available_bytes + available_bytes / 32;
        let exclusion = (purpose == Purpose::Collect)
            .then(|| check_garbage(header.get_size(), live_bytes, header.is_settled(), list_pages))
            .flatten()
            .or(is_too_large.then_some(Exclusion::NoMemory));
        if let Some(exclusion) = exclusion {
            exclusions.push((source.file.get_id(), exclusion));
        } else {
            total_bytes += live_bytes;
            pages.extend(live_pages);
            sources.push(source);
        }
    }
    Assessment { sources, layout: Layout::new(pages, purpose), live_bytes: total_bytes, exclusions }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settled_segment_is_copied_fast_only_when_that_frees_memory() {
        let check_live_bytes =
            |is_settled| [900, 800, 500].map(|bytes| check_garbage(1000, bytes, is_settled, Vec::new));
        let little_garbage = Some(Exclusion::LittleGarbage { reference_margin: 0 });
        assert_eq!(check_live_bytes(false), [little_garbage, None, None]);
        assert_eq!(check_live_bytes(true), [little_garbage, Some(Exclusion::NeedsSettling), None]);
    }

    #[test]
    fn reference_margin_assumes_that_large_private_pages_die_first() {
        let check_margin = |groups: &[(usize, usize, usize)], reference_margin| {
            let build_group = |&(count, bytes, holder_count)| vec![PageWeight { bytes, holder_count }; count];
            let pages: Vec<_> = groups.iter().flat_map(build_group).collect();
            let live_bytes = pages.iter().map(|page| page.bytes).sum();
            let exclusion = check_garbage(10_000, live_bytes, false, || pages);
            assert_eq!(exclusion, Some(Exclusion::LittleGarbage { reference_margin }), "{groups:?}");
        };
        check_margin(&[(1000, 10, 1)], 170);
        check_margin(&[(900, 10, 1)], 70);
        check_margin(&[(1000, 10, 30)], 170 * 30);
        check_margin(&[(900, 10, 30), (100, 10, 1)], 100 + 70 * 30);
        check_margin(&[(500, 10, 1), (50, 100, 1)], 17);
    }
}
