//! The memory that a rewrite takes beside its outputs.

use coldpool_segment::{CompressionProfile, DenseEncoder};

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
    page_count * 120
        + (page_count / 8 + 64) * segment.holders.len()
        + if segment.scope.is_owned { segment.size } else { 0 }
}

/// Memory with which the dense encoder of one task considers each of its `page_count` pages as a reference. With less,
/// it considers only recent ones.
pub fn get_history_bytes(page_count: usize) -> usize {
    // A quarter of what a rewrite has to spare goes to further open segments.
    DenseEncoder::get_memory_bytes(page_count.next_power_of_two()) / 8 * 9
}
