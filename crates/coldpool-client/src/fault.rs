//! An access to an absent page, from its event until its thread is woken.

use std::time::Instant;

use crate::page_state::Access;

/// One instruction can need this many pages at once, so the pages of the latest faults never leave RAM. Otherwise a
/// guest with few unpinned pages could fault forever.
pub const PROTECTED_FAULT_COUNT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub address: usize,
    pub thread_id: usize,
    pub access: Access,
    /// When the event was read.
    pub event_time: Instant,
    /// No attempt to map a huge page has failed.
    pub may_map_huge_page: bool,
    /// The worker that takes the fault may wait for the disk.
    pub may_block: bool,
    /// When it first waited for memory. Others can take the memory for which it is resumed.
    pub wait_start_time: Option<Instant>,
}

impl Fault {
    pub fn new(address: usize, thread_id: usize, access: Access, event_time: Instant) -> Self {
        Self {
            address,
            thread_id,
            access,
            event_time,
            may_map_huge_page: true,
            may_block: false,
            wait_start_time: None,
        }
    }
}
