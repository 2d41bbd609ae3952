//! The segment whose records are on their way to the disk.

use std::time::Instant;

use coldpool_segment::SegmentId;

use super::segment_refaults::SegmentRefaults;
use crate::allowance::SegmentUsage;

#[derive(Clone, Copy, Default)]
pub(super) enum Phase {
    #[default]
    Idle,
    Writing {
        usage: SegmentUsage,
        start_time: Instant,
    },
    /// The segment has no reference left, and the control thread has yet to close it.
    Closing {
        usage: SegmentUsage,
    },
}

#[derive(Default)]
pub struct RecordSpill {
    pub(super) phase: Phase,
    /// The segment of `phase` is sparse, and takes the place of a restore that would free it.
    pub(super) is_releasing: bool,
    pub(super) refaults: SegmentRefaults,
    /// No segment is chosen before then.
    pub(super) retry_time: Option<Instant>,
    /// The size of the shared segments that the service still asks for, until it has the answer.
    pub(super) requested_bytes: Option<usize>,
    /// The latest shared segment that has lost its references.
    pub(super) emptied_id: Option<SegmentId>,
}

impl RecordSpill {
    pub(super) fn get_retry_time(&self) -> Option<Instant> {
        self.retry_time
    }

    /// The segment whose records are being written, or have just been.
    pub fn get_segment_id(&self) -> Option<SegmentId> {
        match self.phase {
            Phase::Idle => None,
            Phase::Writing { usage, .. } | Phase::Closing { usage } => Some(usage.id),
        }
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.phase, Phase::Closing { .. })
    }
}
