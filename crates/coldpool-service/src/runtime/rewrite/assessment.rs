//! Decides how a source would be rewritten, and how many bytes that would free.

use coldpool_segment::{CompressionProfile, Fingerprint, Retention, SegmentFormat, read_page_sizes};

use super::Job;
use super::layout::{LivePage, Method, SourcePage, add_owner, get_single_owner};
use crate::core::RewriteSource;

pub struct Assessment {
    pub method: Method,
    pub retention: Retention,
    /// What a copy takes, without the tables.
    pub copied_bytes: usize,
    pub copied_count: usize,
    /// The stored size of each page index.
    pub sizes: Vec<u16>,
}

/// Returns the referenced pages that have no target yet, and sets the source's `dead_bytes`.
pub fn assess_source(job: &Job, source: &mut RewriteSource, index: usize) -> (Assessment, Vec<LivePage>) {
    let mut owners = vec![0; source.targets.len()];
    for holder in source.bitmaps.keys() {
        let owner = get_single_owner(holder.0);
        source.iterate_references(*holder, 0).for_each(|page| owners[page] = add_owner(owners[page], owner));
    }
    let source_index = u32::try_from(index).expect("descriptors bound the sources");
    let view = job.get_source(source_index);
    let (header, mut pages) = (&view.segment.header, Vec::new());
    let mut is_live = vec![false; header.get_index_count()];
    for (page, fingerprint) in view.segment.iterate_pages() {
        let owner = owners[page.to_usize()];
        if owner != 0 && source.targets[page.to_usize()].is_none() {
            pages.push(LivePage { location: SourcePage { source_index, page }, fingerprint, owner });
            is_live[page.to_usize()] = true;
        }
    }
    // An unreadable table is left for the copy to report.
    let sizes = read_page_sizes(&view, header).unwrap_or_else(|_| vec![0; is_live.len()]);
    let live_bytes: usize = pages.iter().map(|page| usize::from(sizes[page.location.page.to_usize()])).sum();

    let (is_dense, format) = (job.rewrite.profile == CompressionProfile::Dense, header.get_format());
    // The dead pages of a copied block have no fingerprint, and another copy would keep them too.
    let is_stored = |index: &usize| match format {
        SegmentFormat::Blocks => view.segment.as_ref()[*index] != Fingerprint::UNUSED,
        SegmentFormat::Records => sizes[*index] > 0,
    };
    let (stored_bytes, stored_count) = (0..sizes.len())
        .filter(is_stored)
        .fold((0, 0), |(bytes, count), index| (bytes + usize::from(sizes[index]), count + 1_usize));
    let has_base = |id| job.bases.for_encoding.iter().any(|base| base.get_id() == id);
    let can_copy = format == job.get_format()
        && job.rewrite.encodings.contains_all(header.get_encodings())
        && view.segment.base_ids.iter().copied().all(has_base);
    let may_free_references = |retention: &Retention| {
        is_dense && (!job.rewrite.should_keep_references || retention.retained_bytes > live_bytes)
    };
    let (method, retention) = match format {
        _ if !can_copy => (Method::Encode, Retention::default()),
        SegmentFormat::Blocks => (Method::CopyTogether, Retention::default()),
        SegmentFormat::Records if is_dense && !header.is_recompressed() => {
            (Method::Encode, Retention::default())
        }
        SegmentFormat::Records if !header.has_references() => (Method::CopyRecords, Retention::default()),
        SegmentFormat::Records => match Retention::plan(&view, header, &sizes, |index| is_live[index]) {
            // A copy would keep more than half of the garbage.
            retention
                if may_free_references(&retention)
                    && 2 * retention.retained_bytes > stored_bytes - live_bytes =>
            {
                (Method::Encode, Retention::default())
            }
            retention => (Method::CopyTogether, retention),
        },
    };
    let (copied_bytes, copied_count) =
        (live_bytes + retention.retained_bytes, pages.len() + retention.retained_count);
    let table_bytes = header.get_size() - header.get_entry_offset(0);
    // Retained records are garbage wherever a later round can free them, which takes the dense encoder.
    let dead_bytes =
        stored_bytes.saturating_sub(if may_free_references(&retention) { live_bytes } else { copied_bytes })
            + table_bytes * stored_count.saturating_sub(copied_count) / stored_count.max(1);
    source.dead_bytes = if pages.is_empty() { header.get_size() } else { dead_bytes.min(header.get_size()) };
    (Assessment { method, retention, copied_bytes, copied_count, sizes }, pages)
}
