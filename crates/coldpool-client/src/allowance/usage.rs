//! What counts against the allowance. Shards and the store write it, and the core reads it, all without a lock.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use coldpool_segment::{PAGE_SIZE, SegmentId};

use super::page_counts::{PageClass, PageCounts};
#[cfg(test)]
use crate::model::scheduling::OrderedCounter;
use crate::page_state::PageState;

/// In unit tests, the model checker can switch threads at each access.
#[cfg(not(test))]
type OrderedCounter = AtomicUsize;

/// A quantity whose owner reports each change.
#[derive(Clone, Copy)]
pub enum Gauge {
    RegionBytes,
    /// See [`PageCounts::split_zero`].
    SplitZeroPages,
    /// The discarded parts of huge pages that the kernel has not freed.
    RemainderBytes,
    /// The held segments, and those that are being closed.
    SegmentBytes,
    LargestSegmentBytes,
    /// The spill slots whose metadata is allocated.
    SpillSlots,
    /// The spilled pages that are compressed.
    SpilledRecords,
    UsedSpillSlots,
}

/// What a [`super::Reservation`] is for, which determines how it counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Guest pages that are being loaded. They count as charged.
    Load,
    /// A request, the segment that will answer it, or the memory of workers.
    Buffer,
    /// Pages that an explicit restore has yet to load. They count in the needs that the service is told, but not as used.
    PendingRestore,
    /// A region that is being released beyond the allowance. So many charged bytes do not count.
    Exemption,
}

#[derive(Clone, Copy)]
pub struct SegmentUsage {
    pub id: SegmentId,
    pub size: usize,
    /// What its evicted pages would take in RAM.
    pub live_bytes: usize,
    /// How often a page has returned from it.
    pub refault_count: usize,
}

#[derive(Default)]
pub struct MemoryUsage {
    /// Indexed by [`PageClass`]. The classes are disjoint, so no reader finds a subset larger than its superset.
    page_counts: [AtomicUsize; PageClass::ALL.len()],
    /// The sum of the charged classes. A reader of those could miss pages that move from one to another.
    charged_count: OrderedCounter,
    gauges: [AtomicUsize; Gauge::UsedSpillSlots as usize + 1],
    reserved_bytes: [OrderedCounter; Purpose::Exemption as usize + 1],
    /// The spilled pages that have returned to RAM.
    disk_read_count: AtomicUsize,
    /// The segments count against the allowance.
    owns_segments: AtomicBool,
    has_changed: AtomicBool,
}

impl MemoryUsage {
    /// Records that `page_count` pages have changed from `old_state` to `new_state`.
    pub fn move_pages(&self, old_state: PageState, new_state: PageState, page_count: usize) {
        match (old_state.is_charged(), new_state.is_charged()) {
            (false, true) => _ = self.charged_count.fetch_add(page_count, SeqCst),
            (true, false) => _ = self.charged_count.fetch_sub(page_count, SeqCst),
            _ => {}
        }
        if matches!(old_state, PageState::Spilled(_)) && new_state.is_charged() {
            self.disk_read_count.fetch_add(page_count, Relaxed);
        }
        let get_count = |state| PageClass::from_state(state).map(|class| &self.page_counts[class as usize]);
        if let Some(count) = get_count(new_state) {
            count.fetch_add(page_count, Relaxed);
        }
        if let Some(count) = get_count(old_state) {
            count.fetch_sub(page_count, Relaxed);
        }
        self.mark_changed();
    }

    pub fn get_page_counts(&self) -> PageCounts {
        let mut counts = PageCounts::default();
        for class in PageClass::ALL {
            counts.add_class(class, self.page_counts[class as usize].load(Relaxed).cast_signed());
        }
        counts.charged = counts.charged.max(self.charged_count.load(SeqCst));
        counts.split_zero = self.get_gauge(Gauge::SplitZeroPages).min(counts.charged - counts.zero_mapped);
        counts
    }

    /// The charged pages and those that are being loaded. A shard charges a page before it releases its reservation, so
    /// reading in the opposite order can count the page twice, but never misses it.
    pub fn get_charged_bytes(&self) -> usize {
        let loading_bytes = self.get_reserved_bytes(Purpose::Load);
        let charged_bytes = self.charged_count.load(SeqCst) * PAGE_SIZE;
        loading_bytes + charged_bytes
    }

    pub fn count_disk_reads(&self) -> usize {
        self.disk_read_count.load(Relaxed)
    }

    pub fn count_spilled_pages(&self) -> usize {
        self.page_counts[PageClass::Spilled as usize].load(Relaxed)
    }

    pub fn get_gauge(&self, gauge: Gauge) -> usize {
        self.gauges[gauge as usize].load(Relaxed)
    }

    /// For a gauge that has one owner.
    pub fn set_gauge(&self, gauge: Gauge, value: usize) {
        self.gauges[gauge as usize].store(value, Relaxed);
    }

    /// For a gauge to which each shard contributes: replaces `old_part` of it with `new_part`.
    pub fn update_gauge(&self, gauge: Gauge, old_part: usize, new_part: usize) {
        self.gauges[gauge as usize].fetch_add(new_part.wrapping_sub(old_part), Relaxed);
    }

    /// The sum of the reservations for `purpose`.
    pub fn get_reserved_bytes(&self, purpose: Purpose) -> usize {
        self.reserved_bytes[purpose as usize].load(SeqCst)
    }

    pub(super) fn update_reservation(&self, purpose: Purpose, old_bytes: usize, new_bytes: usize) {
        self.reserved_bytes[purpose as usize].fetch_add(new_bytes.wrapping_sub(old_bytes), SeqCst);
    }

    pub fn owns_segments(&self) -> bool {
        self.owns_segments.load(Relaxed)
    }

    pub fn take_segment_ownership(&self) {
        self.owns_segments.store(true, Relaxed);
    }

    /// Records a change of which the service should be told.
    pub fn mark_changed(&self) {
        self.has_changed.store(true, SeqCst);
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed.load(SeqCst)
    }

    /// Call it before reading the usage for a report.
    pub fn clear_change(&self) {
        self.has_changed.swap(false, SeqCst);
    }
}
