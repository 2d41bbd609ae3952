//! The pages of one chunk, as the policy sees them.

use crate::addresses::Addresses;

/// What the policy needs to know of a chunk's pages.
pub trait ChunkView {
    fn get_index(&self) -> usize;
    fn get_resident_count(&self) -> usize;
    fn get_staged_count(&self) -> usize;
    fn iterate_resident_runs(&self) -> impl Iterator<Item = Addresses>;
    fn is_huge(&self) -> bool;
}
