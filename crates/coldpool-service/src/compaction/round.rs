//! The state of one compaction round.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Instant;

use coldpool_protocol::MAX_RELOCATION_MOVES;
use coldpool_segment::{DomainId, EncodingSet, HEADER_SIZE, PageIndex, SegmentId, Sketch};

use super::layout::{LivePage, add_owner, get_single_owner};
use super::{Layout, Purpose, SourcePage};
use crate::client::ClientKey;
use crate::segment_file::SegmentFile;
use crate::segment_writer::SegmentWriter;

pub struct Source {
    pub file: Arc<SegmentFile>,
    /// Each holder's bitmap of referenced pages, once it has answered.
    pub bitmaps: HashMap<ClientKey, Option<Vec<u8>>>,
    /// The new location of each page index, once there is one.
    pub targets: Vec<Option<(SegmentId, PageIndex)>>,
}

impl Source {
    pub fn is_surveyed(&self) -> bool {
        self.bitmaps.values().all(Option::is_some)
    }

    fn iterate_references(&self, holder: ClientKey) -> impl Iterator<Item = usize> {
        let bitmap = self.bitmaps.get(&holder).and_then(Option::as_deref).unwrap_or_default();
        let set_bytes = bitmap.iter().enumerate().filter(|(_, byte)| **byte != 0);
        set_bytes.flat_map(|(index, byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| index * 8 + bit)
        })
    }

    /// Returns, for each page index, the `get_value` of the holders that reference it, combined by `add`.
    fn fold_holders<T: Copy + Default>(
        &self,
        get_value: impl Fn(ClientKey) -> T,
        add: impl Fn(T, T) -> T,
    ) -> Vec<T> {
        let mut totals = vec![T::default(); self.targets.len()];
        for holder in self.bitmaps.keys() {
            let value = get_value(*holder);
            for page in self.iterate_references(*holder).take_while(|page| *page < self.targets.len()) {
                totals[page] = add(totals[page], value);
            }
        }
        totals
    }

    /// The number of holders that reference each page index.
    pub fn count_holders(&self) -> Vec<u16> {
        self.fold_holders(|_| 1, u16::saturating_add)
    }

    /// The referenced pages that have no target yet.
    pub fn list_live_pages(&self, source_index: u32) -> Vec<LivePage> {
        let owners = self.fold_holders(|holder| get_single_owner(holder.0), add_owner);
        let pages = self
            .file
            .iterate_pages()
            .filter(|(page, _)| owners[page.to_usize()] != 0 && self.targets[page.to_usize()].is_none());
        pages
            .map(|(page, fingerprint)| LivePage {
                location: SourcePage { source_index, page },
                fingerprint,
                owner: owners[page.to_usize()],
            })
            .collect()
    }

    /// Estimates the stored bytes of each of `pages` from the size of its block. All pages together get at least
    /// the segment's size, so a segment without dead pages is never collected.
    pub fn estimate_page_sizes(&self, pages: &[LivePage]) -> io::Result<Vec<usize>> {
        let (header, table) = (&self.file.header, self.file.read_block_table()?);
        let overhead_bytes = HEADER_SIZE + header.get_size() - header.get_entry_offset(0);
        let page_count = self.file.iterate_pages().count().max(1);
        // The overhead is spread without rounding its sum.
        let get_overhead = |count: usize| overhead_bytes * count / page_count;
        let estimate_page = |(index, page): (usize, &LivePage)| {
            let entry = &table[page.location.page.to_usize() / header.get_pages_per_block()];
            let block_bytes = entry.get_byte_range().len().min(header.get_size());
            block_bytes.div_ceil(entry.get_page_count().max(1)) + get_overhead(index + 1)
                - get_overhead(index)
        };
        Ok(pages.iter().enumerate().map(estimate_page).collect())
    }

    /// The holder's next moves, from page index `start` on.
    pub fn list_moves(&self, holder: ClientKey, start: usize) -> Vec<(PageIndex, (SegmentId, PageIndex))> {
        let pages = self.iterate_references(holder).skip_while(|page| *page < start);
        pages
            .filter_map(|page| Some((PageIndex::from_usize(page), (*self.targets.get(page)?)?)))
            .take(MAX_RELOCATION_MOVES)
            .collect()
    }
}

/// How far one holder has been told of its moves.
pub struct Relocation {
    pub source_index: usize,
    pub page_index: usize,
    /// `EndRelocation` was sent.
    pub is_complete: bool,
    /// When the holder's socket last took a message.
    pub progress_time: Instant,
}

impl Default for Relocation {
    fn default() -> Self {
        Self { source_index: 0, page_index: 0, is_complete: false, progress_time: Instant::now() }
    }
}

/// Consecutive blocks of one new segment.
pub struct EncodingTask {
    pub writer: Arc<SegmentWriter>,
    pub first_block_index: usize,
    pub blocks: Vec<Vec<SourcePage>>,
}

pub enum Phase {
    /// Waiting for the holders' bitmaps.
    Surveying,
    /// A worker computes what the next phase needs, and has the sources.
    Planning,
    Sketching {
        layout: Arc<Layout>,
        sketches: Vec<Sketch>,
        next_index: usize,
    },
    Encoding {
        writers: Vec<Arc<SegmentWriter>>,
        tasks: VecDeque<EncodingTask>,
    },
    /// Waiting for these holders to switch.
    Relocating(BTreeMap<ClientKey, Relocation>),
    /// Workers close the sources that no client holds.
    Closing {
        /// Size of the sources, if the operator asked for the round.
        requested_bytes: usize,
    },
}

pub struct Round {
    pub domain_id: DomainId,
    pub purpose: Purpose,
    /// Every segment that the round has claimed and not given back.
    pub segments: Vec<SegmentId>,
    pub sources: Vec<Source>,
    /// What all holders decode.
    pub encodings: EncodingSet,
    pub phase: Phase,
    pub phase_time: Instant,
    /// Memory set aside for planning and for unsealed segments.
    pub reserved_bytes: usize,
    /// The part of `reserved_bytes` that planning takes.
    pub planning_bytes: usize,
    /// Estimated stored size of the pages to copy.
    pub live_bytes: usize,
    /// Size of the new segments, once they are sealed and charged as such.
    pub output_bytes: usize,
    pub outputs: Vec<SegmentId>,
    pub task_count: usize,
    pub max_task_count: usize,
    /// The round ends as soon as its tasks do, unless it is already relocating.
    pub is_cancelled: bool,
}

impl Round {
    pub fn enter_phase(&mut self, phase: Phase) {
        (self.phase, self.phase_time) = (phase, Instant::now());
    }

    pub fn get_writer_count(&self) -> usize {
        match &self.phase {
            Phase::Encoding { writers, .. } => writers.len(),
            _ => 0,
        }
    }

    pub fn get_closing_requested_bytes(&self) -> usize {
        match self.phase {
            Phase::Closing { requested_bytes } => requested_bytes,
            _ => 0,
        }
    }

    pub fn get_target_mut(&mut self, location: SourcePage) -> &mut Option<(SegmentId, PageIndex)> {
        &mut self.sources[location.source_index as usize].targets[location.page.to_usize()]
    }

    pub fn get_files(&self) -> Vec<Arc<SegmentFile>> {
        self.sources.iter().map(|source| source.file.clone()).collect()
    }
}
