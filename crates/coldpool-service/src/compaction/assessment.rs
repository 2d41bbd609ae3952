//! Decides, from the survey, which sources of a round are rewritten.

use coldpool_segment::SegmentId;

use super::{Layout, Purpose, Source};

/// A segment is rewritten once this many hundredths of its bytes are dead; see `journal/compaction-policy.md`.
const MIN_GARBAGE_PERCENT: usize = 14;
/// Settled pages grow by up to half when encoded fast, so with less garbage a fast copy may free nothing.
const MIN_SETTLED_GARBAGE_PERCENT: usize = 40;

/// Why a source leaves its round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exclusion {
    LittleGarbage,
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

/// Returns `None` if a fast copy of the live pages is worth making.
fn check_garbage(size: usize, live_bytes: usize, is_settled: bool) -> Option<Exclusion> {
    match size.saturating_sub(live_bytes) * 100 / size {
        ..MIN_GARBAGE_PERCENT => Some(Exclusion::LittleGarbage),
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
        let live_bytes = source.estimate_bytes(&live_pages).unwrap_or(header.get_size());
        let is_too_large = !sources.is_empty()
            && purpose.estimate_output_bytes(total_bytes + live_bytes)
                > available_bytes + available_bytes / 32;
        let exclusion = check_garbage(header.get_size(), live_bytes, header.is_settled())
            .filter(|_| purpose == Purpose::Collect)
            .or(is_too_large.then_some(Exclusion::NoMemory));
        if let Some(exclusion) = exclusion {
            exclusions.push((source.file.get_id(), exclusion));
        } else {
            total_bytes += live_bytes;
            pages.extend(live_pages);
            sources.push(source);
        }
    }
    Assessment { sources, layout: Layout::new(pages), live_bytes: total_bytes, exclusions }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settled_segment_is_copied_fast_only_when_that_frees_memory() {
        let check_live_bytes =
            |is_settled| [900, 800, 500].map(|bytes| check_garbage(1000, bytes, is_settled));
        assert_eq!(check_live_bytes(false), [Some(Exclusion::LittleGarbage), None, None]);
        assert_eq!(
            check_live_bytes(true),
            [Some(Exclusion::LittleGarbage), Some(Exclusion::NeedsSettling), None]
        );
    }
}
