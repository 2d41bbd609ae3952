//! Tells without locking or allocating whether an address range may overlap advised memory.
//!
//! Allocators call `munmap` while they hold their locks, and the client's threads call `free` while the
//! holder of the library's lock waits for them. Such calls concern other memory and must never wait.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use crate::advised_ranges::are_overlapping;

/// Ranges beyond this many share the last slot, which then also matches the gaps between them.
const CAPACITY: usize = 1024;

/// A sequence lock around a fixed array.
pub struct RangeFilter {
    /// Odd while a store is in progress.
    version: AtomicUsize,
    length: AtomicUsize,
    slots: [[AtomicUsize; 2]; CAPACITY],
}

impl RangeFilter {
    pub const fn new() -> Self {
        let slots = [const { [AtomicUsize::new(0), AtomicUsize::new(0)] }; CAPACITY];
        Self { version: AtomicUsize::new(0), length: AtomicUsize::new(0), slots }
    }

    pub fn is_empty(&self) -> bool {
        self.length.load(SeqCst) == 0
    }

    /// Replaces the content with `ranges`, which are in address order. The caller excludes other writers.
    pub fn store_ranges(&self, ranges: impl Iterator<Item = Range<usize>>) {
        self.version.fetch_add(1, SeqCst);
        let mut length = 0;
        for range in ranges {
            if length < CAPACITY {
                self.slots[length][0].store(range.start, SeqCst);
                length += 1;
            }
            self.slots[length - 1][1].store(range.end, SeqCst);
        }
        self.length.store(length, SeqCst);
        self.version.fetch_add(1, SeqCst);
    }

    pub fn may_overlap(&self, addresses: &Range<usize>) -> bool {
        loop {
            let version = self.version.load(SeqCst);
            let slots = &self.slots[..self.length.load(SeqCst)];
            let index = slots.partition_point(|[_, end]| end.load(SeqCst) <= addresses.start);
            let candidate = slots.get(index).map(|[start, end]| start.load(SeqCst)..end.load(SeqCst));
            if version.is_multiple_of(2) && version == self.version.load(SeqCst) {
                return candidate.is_some_and(|candidate| are_overlapping(&candidate, addresses));
            }
            thread::yield_now();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    #[test]
    fn ranges_beyond_the_capacity_still_match() {
        let filter = RangeFilter::new();
        let ranges = (0..2 * CAPACITY).map(|index| 10 * index..10 * index + 5);
        filter.store_ranges(ranges.clone());
        assert!(ranges.into_iter().all(|range| filter.may_overlap(&range)));
        assert!(!filter.may_overlap(&(5..10)));
        assert!(!filter.may_overlap(&(20 * CAPACITY..usize::MAX)));
    }

    #[test]
    fn a_range_that_changes_its_slot_is_never_missed() {
        let (filter, is_finished) = (RangeFilter::new(), AtomicBool::new(false));
        let store_ranges =
            |first: usize| filter.store_ranges((first..=8).map(|index| 10 * index..10 * index + 5));
        store_ranges(0);
        thread::scope(|scope| {
            scope.spawn(|| {
                (0..500_000).for_each(|round| store_ranges(round % 9));
                is_finished.store(true, SeqCst);
            });
            while !is_finished.load(SeqCst) {
                assert!(filter.may_overlap(&(80..81)) && !filter.may_overlap(&(75..80)));
            }
        });
    }
}
