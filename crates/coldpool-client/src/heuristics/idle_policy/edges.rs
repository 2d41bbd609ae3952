//! Finds the cold ends of a chunk. Any cold run of a chunk's size includes one.
//!
//! Staging a cold page costs no fault, so each edge grows inward until it is touched. Only the hot pages of
//! its last step can then fault.

use coldpool_segment::PAGE_SIZE;

use crate::addresses::Addresses;

/// The initial size of an edge. One that is touched within it is given up.
const MIN_EDGE_SIZE: usize = 16 * PAGE_SIZE;
const GROWTH_STEP_SIZE: usize = 64 * PAGE_SIZE;
/// Returned beyond a touch, which shortens the series of faults at the boundary of a run.
const TOUCH_MARGIN: usize = 8 * PAGE_SIZE;

#[derive(Clone, Default)]
pub struct Edges {
    /// The gap between the edges before they grow.
    initial_gap: Addresses,
    gap: Addresses,
    is_lower_edge_growing: bool,
    is_upper_edge_growing: bool,
}

impl Edges {
    /// `span` reaches from the first to the last resident page.
    pub fn new(span: &Addresses) -> Self {
        let gap = span.start + MIN_EDGE_SIZE..span.end - MIN_EDGE_SIZE;
        Self { initial_gap: gap.clone(), gap, is_lower_edge_growing: true, is_upper_edge_growing: true }
    }

    pub fn get_gap(&self) -> Addresses {
        self.gap.clone()
    }

    /// Widens the gap so that it includes `address`, and stops the edge that held it.
    pub fn record_touch(&mut self, chunk: &Addresses, address: usize) {
        let have_edges_met = self.gap.is_empty();
        if have_edges_met || address < self.gap.start {
            self.is_lower_edge_growing = false;
            self.gap.start =
                if address < self.initial_gap.start { chunk.start } else { address - TOUCH_MARGIN };
        }
        if have_edges_met || address >= self.gap.end {
            self.is_upper_edge_growing = false;
            self.gap.end =
                if address >= self.initial_gap.end { chunk.end } else { address + PAGE_SIZE + TOUCH_MARGIN };
        }
    }

    pub fn can_grow(&self) -> bool {
        !self.gap.is_empty() && (self.is_lower_edge_growing || self.is_upper_edge_growing)
    }

    pub fn grow(&mut self) {
        if self.is_lower_edge_growing {
            self.gap.start += GROWTH_STEP_SIZE.min(self.gap.len());
        }
        if self.is_upper_edge_growing {
            self.gap.end -= GROWTH_STEP_SIZE.min(self.gap.len());
        }
    }
}
