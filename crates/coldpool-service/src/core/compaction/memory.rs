//! The memory that a rewrite takes beside its outputs.

use coldpool_segment::CompressionProfile;

use super::selection::Candidate;
use crate::core::store::Segment;

/// Memory of a round without any source. A worker's own allowance covers only the fast encoder.
pub fn get_fixed_bytes(profile: CompressionProfile, task_count: usize) -> usize {
    (256 << 10)
        + if profile == CompressionProfile::Dense {
            task_count * profile.get_encoder_memory_bytes()
        } else {
            0
        }
}

/// Memory for the holders' bitmaps and the layout of one source, and for the service's copy of an owned one.
pub fn get_source_bytes(segment: &Segment, candidate: &Candidate) -> usize {
    let page_count = segment.content.map_or(candidate.page_count, |content| content.index_count);
    page_count * if candidate.profile == CompressionProfile::Dense { 280 } else { 120 }
        + (page_count / 8 + 64) * segment.holders.len()
        + if segment.scope.is_owned { segment.size } else { 0 }
}
