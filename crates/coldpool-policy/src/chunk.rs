//! The state of one chunk, and what the policy and its caller tell each other about it.

use std::ops::Range;
use std::time::Duration;

use crate::CHUNK_PAGES;
use crate::page_set::PageSet;
use crate::run_sample::RunSample;
use crate::stripe::BlockStates;
use crate::touch_meter::TouchMeter;

/// Consecutive touches after which the guest seems to read the staged pages in order.
const MIN_SEQUENCE_PAGES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mapping {
    /// One huge page.
    Huge,
    /// Base pages that would be a huge page without the pool.
    Split,
    /// Base pages in any case.
    Base,
}

/// The pages of a chunk at the time of a visit.
#[derive(Clone, Copy, Debug)]
pub struct ChunkView {
    /// The pages that can be staged.
    pub resident: PageSet,
    pub staged: PageSet,
    pub mapping: Mapping,
}

/// What the caller must do to a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Stage every resident page. A huge page stays whole.
    StageWhole,
    /// Stage these pages so that they can return one by one, which splits a huge page.
    StagePages(PageSet),
    /// Return the staged pages.
    Unstage,
    /// The staged pages are cold. Evict them, and then call [`crate::Stripe::finish_eviction`].
    Evict,
    /// Bring back every page, and make the chunk a huge page again.
    Collapse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeKind {
    /// All pages are staged, and the first touch returns them. That finds a cold chunk for one fault, and measures
    /// the touch rate of a hot one.
    Whole,
    /// The same with one in `scale` of the pages. It lasts longer, and verifies a rate that was measured before a split.
    Rate { scale: u8 },
    /// The pages whose backoff has ended. In this kind and the following, a touch returns one page.
    Pages,
    /// A [`RunSample`] of those pages. It lasts half a threshold, and the others follow.
    Runs,
    /// A few pages of a chunk whose pages have all proved to be in use.
    Sample,
    /// The pages that a shortage would evict next.
    Shortage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Waiting,
    Probing(ProbeKind),
    /// The caller is evicting the staged pages.
    Evicting,
    /// The cold pages did not compress. They stay staged, which proves that they have not changed, until this many
    /// more have been touched.
    Incompressible {
        remaining_touch_count: usize,
    },
}

#[derive(Clone, Default)]
pub struct Chunk {
    pub phase: Phase,
    pub stage_time: Duration,
    /// When the latest whole probe began.
    pub whole_probe_time: Option<Duration>,
    /// The probe lasts several thresholds instead of one.
    pub needs_long_probe: bool,
    /// Set from a probe of [`ProbeKind::Runs`] until the probe that follows it.
    pub run_sample: Option<RunSample>,
    /// When the latest sample or review began.
    pub sample_time: Option<Duration>,
    /// Consecutive evictions whose pages did not compress.
    pub incompressible_count: u8,
    /// No collapse is attempted before then.
    pub collapse_time: Duration,
    /// A touch has contradicted `meter`.
    pub is_rate_outdated: bool,
    pub meter: TouchMeter,
    pub blocks: BlockStates,
    /// A run has just proved cold, and the one beside it may have been busy for the last time during its sample.
    pub needs_review: bool,
    /// The touches per second that the stripe counts for this chunk: zero unless it is split.
    pub split_touch_rate: f64,
    /// The pages that the stripe counts as in use.
    pub used_count: usize,
    /// The latest consecutive pages that were touched or returned ahead of a touch.
    pub sequence: Range<usize>,
}

impl Chunk {
    /// Returns the pages that a touch at `offset` brings back. A window of a quarter of the sequence so far bounds
    /// the cold pages that return with a hot run.
    pub fn extend_sequence(&mut self, offset: usize) -> Range<usize> {
        let start = if offset == self.sequence.end { self.sequence.start } else { offset };
        let window = if offset - start < MIN_SEQUENCE_PAGES { 1 } else { (offset - start) / 4 };
        self.sequence = start..CHUNK_PAGES.min(offset + window);
        offset..self.sequence.end
    }
}
