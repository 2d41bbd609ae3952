//! The segments and the spill file of one client, and the references that page states hold to them.

use std::sync::Arc;

use super::loader::{PlannedPage, Source};
use super::segment_table::SegmentTable;
use super::spill_file::SpillFile;
use crate::allowance::{Gauge, MemoryUsage};
use crate::page_state::{Access, FaultAction, PageState, StoredCopy};
use crate::sync::Mutex;

/// Shards share it. Its locks come last in the lock order, and are held across no system call that can block.
pub struct Store {
    pub segments: SegmentTable,
    spill_file: Mutex<Option<SpillFile>>,
    usage: Arc<MemoryUsage>,
}

impl Store {
    pub fn new(usage: Arc<MemoryUsage>) -> Self {
        Self { segments: SegmentTable::new(Arc::clone(&usage)), spill_file: Mutex::new(None), usage }
    }

    /// Returns the previous file, whose close can wait for the disk.
    pub fn replace_spill_file(&self, file: Option<SpillFile>) -> Option<SpillFile> {
        std::mem::replace(&mut self.spill_file.lock(), file)
    }

    pub fn has_spill_file(&self) -> bool {
        self.spill_file.lock().is_some()
    }

    /// Calls `access`, which must not call the store. Returns `None` if there is no spill file.
    pub fn access_spill_file<T>(&self, access: impl FnOnce(&mut SpillFile) -> T) -> Option<T> {
        let mut guard = self.spill_file.lock();
        let file = guard.as_mut()?;
        let result = access(file);
        self.usage.set_gauge(Gauge::SpillSlots, file.get_slot_count());
        self.usage.set_gauge(Gauge::UsedSpillSlots, file.get_used_count());
        self.usage.set_gauge(Gauge::SpilledRecords, file.get_record_count());
        Some(result)
    }

    /// Records that `page_count` pages have changed from `old_state` to `new_state`.
    pub fn update_references(&self, old_state: PageState, new_state: PageState, page_count: usize) {
        self.segments.update_references(old_state, new_state, page_count);
        if let PageState::Spilled(location) = old_state {
            self.access_spill_file(|file| (0..page_count).for_each(|_| file.free_slot(location)));
        }
    }

    /// Returns all that loading the page at `address` needs, or `None` if `state` is staged or poisoned.
    /// The caller holds the lock that keeps the page in `state`.
    pub fn plan_load(&self, address: usize, state: PageState, access: Access) -> Option<PlannedPage> {
        let source = match state.plan_fault() {
            FaultAction::InstallZeros | FaultAction::InstallPattern([0, 0, 0, 0])
                if access == Access::Read =>
            {
                Source::SharedZeros
            }
            FaultAction::InstallZeros => Source::Pattern([0; 4]),
            FaultAction::InstallPattern(pattern) => Source::Pattern(pattern),
            FaultAction::Decode { location, checksum } => {
                self.get_copy_source(StoredCopy::Segment { location, checksum })
            }
            FaultAction::ReadSpill(location) => {
                Source::Spill(self.access_spill_file(|file| file.plan_read(address, location))?)
            }
            FaultAction::Unstage | FaultAction::Poison => return None,
        };
        Some(PlannedPage { address, state, source, error: None })
    }

    pub fn get_copy_source(&self, copy: StoredCopy) -> Source {
        match copy {
            StoredCopy::Pattern(pattern) => Source::Pattern(pattern),
            StoredCopy::Segment { location, checksum } => Source::Segment {
                segment: self.segments.get_segment(location.slot),
                page: location.page,
                checksum,
            },
        }
    }

    /// Whether the state of `page` still means the planned content. A page never gets a spill location twice and a segment
    /// never changes, but a segment's slot can be reused.
    pub fn is_source_current(&self, page: &PlannedPage) -> bool {
        match (page.state.get_segment_location(), &page.source) {
            (Some(location), Source::Segment { segment, .. }) => {
                self.segments.is_in_slot(segment, location.slot)
            }
            _ => true,
        }
    }
}
