//! Chooses which pages share a block at [`Effort::Dense`].

use crate::{Effort, Page};

/// A short description of a page's content, equal in part for similar pages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sketch {}

impl Sketch {
    pub fn compute(_page: &Page) -> Self {
        Self {}
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PageSummary {
    pub sketch: Sketch,
    /// Identifies the set of VMs that reference the page.
    pub owner: u64,
}

/// Partitions `pages`, given in owner and address order, into blocks of indexes into `pages`.
/// No block exceeds `Effort::Dense.get_pages_per_block()`.
pub fn arrange_pages(pages: &[PageSummary]) -> Vec<Vec<u32>> {
    let indexes: Vec<u32> = (0..).take(pages.len()).collect();
    indexes.chunks(Effort::Dense.get_pages_per_block()).map(<[u32]>::to_vec).collect()
}
