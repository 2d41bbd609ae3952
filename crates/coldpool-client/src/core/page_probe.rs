//! What the core may ask about single pages. It does so only while faults wait for memory.

use crate::page_state::PageState;

pub trait PageProbe {
    /// Returns `None` outside the regions.
    fn get_state(&self, address: usize) -> Option<PageState>;

    /// Whether a fault on the page at `address` is queued or in progress.
    fn has_outstanding_fault(&self, address: usize) -> bool;

    /// Stages those of `addresses` that are not pinned.
    fn stage_pages(&mut self, addresses: &[usize]);

    /// Returns whether the page at `address` is pinned. The kernel reveals that only by refusing to move the page.
    fn probe_pin(&mut self, address: usize) -> bool;

    /// The memory that the process has registered with io_uring or RDMA. Direct I/O does not count.
    fn read_long_term_pinned_bytes(&self) -> Option<usize>;

    fn is_page_mapped(&self, address: usize) -> bool {
        self.get_state(address).is_some_and(PageState::can_stage)
    }
}
