//! The real core, with a runtime that works in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use coldpool_segment::{CompressionProfile, DomainId, Fingerprint, GROUP_PAGES, PageIndex, SegmentId};
use coldpool_service::core::{
    ConnectionKey, Core, Event, Rewrite, RewriteError, Score, SegmentInfo, SegmentKey,
};

use crate::kernel::{File, Kernel, STORED_PAGE_BYTES};

/// Everything that a crash destroys.
pub struct Service {
    pub core: Core,
    /// The index of each connection's VM.
    pub connections: BTreeMap<ConnectionKey, usize>,
    pub fetches: BTreeMap<ConnectionKey, Vec<(SegmentId, SegmentKey)>>,
    pub files: BTreeMap<SegmentKey, Rc<File>>,
    pub open_segments: BTreeMap<SegmentKey, (DomainId, Vec<Fingerprint>)>,
    pub watches: BTreeMap<SegmentId, SegmentKey>,
    /// The outputs of this many more rewrites exceed their memory.
    pub failing_rewrite_count: usize,
    /// Dense records refer to each other.
    pub has_references: bool,
    /// The dense segments that were copied with dead records, and so have garbage that only an encoder can free.
    retaining_keys: BTreeSet<SegmentKey>,
}

impl Service {
    pub fn new(core: Core) -> Self {
        let (connections, fetches, files, open_segments, watches) = Default::default();
        Self {
            core,
            connections,
            fetches,
            files,
            open_segments,
            watches,
            failing_rewrite_count: 0,
            has_references: false,
            retaining_keys: BTreeSet::new(),
        }
    }

    pub fn insert_file(&mut self, key: SegmentKey, file: Rc<File>) -> SegmentInfo {
        assert!(!self.files.contains_key(&key), "{key:?} is open already");
        self.files.entry(key).or_insert(file).describe()
    }

    pub fn encode_pages(
        &mut self,
        key: SegmentKey,
        identity: DomainId,
        first_block_index: usize,
        pages: impl Iterator<Item = Fingerprint>,
    ) {
        let (_, contents) = self.open_segments.entry(key).or_insert((identity, Vec::new()));
        let start = first_block_index * GROUP_PAGES;
        assert!(contents.len() <= start, "two requests got the same block");
        contents.resize(start, Fingerprint::UNUSED);
        contents.extend(pages);
    }

    /// Also returns the new file, if there is one.
    pub fn run_rewrite(&mut self, mut rewrite: Rewrite, kernel: &Rc<Kernel>) -> (Event, Option<Rc<File>>) {
        let (is_dense, mut credit) =
            (rewrite.profile == CompressionProfile::Dense, rewrite.max_reencoded_count);
        let (mut scores, mut live_pages) = (Vec::new(), Vec::new());
        for source in &mut rewrite.sources {
            let mut indexes: Vec<_> =
                source.bitmaps.keys().flat_map(|holder| source.iterate_references(*holder, 0)).collect();
            indexes.retain(|index| source.targets[*index].is_none());
            indexes.sort_unstable();
            indexes.dedup();
            let size = self.files[&source.key].size;
            source.dead_bytes = size - (indexes.len() * STORED_PAGE_BYTES).next_multiple_of(4096);
            if self.retaining_keys.contains(&source.key) {
                source.retained_bytes = (size - source.dead_bytes) / 4;
                if indexes.len() <= credit {
                    (credit, source.encoded_count) = (credit - indexes.len(), indexes.len());
                    source.dead_bytes += std::mem::take(&mut source.retained_bytes);
                }
            } else if is_dense && !self.files[&source.key].is_recompressed {
                source.encoded_count = indexes.len();
            }
            scores.push(Score { size, garbage_bytes: source.dead_bytes, bonus_bytes: source.bonus_bytes });
            live_pages.push(indexes);
        }
        let (choices, mut contents) =
            (rewrite.tolerance.choose_sources(&scores, rewrite.max_output_bytes), Vec::new());
        for ((source, indexes), is_chosen) in rewrite.sources.iter_mut().zip(live_pages).zip(choices) {
            source.is_chosen = is_chosen;
            source.encoded_count *= usize::from(is_chosen);
            if self.has_references
                && is_dense
                && is_chosen
                && source.encoded_count == 0
                && source.dead_bytes + source.retained_bytes > 0
            {
                self.retaining_keys.insert(rewrite.first_key);
            }
            for index in indexes.into_iter().filter(|_| is_chosen) {
                source.targets[index] = Some((rewrite.first_key, PageIndex::from_usize(contents.len())));
                contents.push(self.files[&source.key].pages[index]);
            }
        }
        let is_too_large = contents.len() * STORED_PAGE_BYTES > rewrite.max_output_bytes
            || rewrite.max_output_count == 0
            || self.failing_rewrite_count > 0;
        self.failing_rewrite_count = self.failing_rewrite_count.saturating_sub(1);
        let file = (!contents.is_empty() && !is_too_large).then(|| {
            kernel.create_file(rewrite.identity, contents, rewrite.profile == CompressionProfile::Dense)
        });
        let outputs = file.iter().map(|file| self.insert_file(rewrite.first_key, file.clone())).collect();
        let outputs =
            if is_too_large { Err(RewriteError::Failed("no memory".to_owned())) } else { Ok(outputs) };
        (Event::Rewritten { round: rewrite.round, sources: rewrite.sources, outputs }, file)
    }
}
