//! Tells without locking or allocating whether an address range may overlap advised memory.
//!
//! Allocators call `munmap` while they hold their locks, and the client's threads call `free` while the
//! holder of the library's lock waits for them. Such calls concern other memory and must never wait.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use crate::advised_ranges::are_overlapping;

/// Ranges beyond this many share the last slot, which then also matches the gaps between them.
const CAPACITY: usize = 1024;
const CALL_POLL_INTERVAL: Duration = Duration::from_micros(50);

/// The advised ranges. Only the holder of the library's lock changes them.
pub static ADVISED_FILTER: RangeFilter = RangeFilter::new();

/// A call that passed the filter, and runs without the lock until this value is dropped.
pub struct UnlockedCall<'a>(&'a AtomicUsize);

impl Drop for UnlockedCall<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

/// A sequence lock around a fixed array.
pub struct RangeFilter {
    /// Odd while a store is in progress.
    version: AtomicUsize,
    length: AtomicUsize,
    slots: [[AtomicUsize; 2]; CAPACITY],
    is_unmapping: AtomicBool,
    /// Selects the element of `call_counts` in which new calls are counted.
    epoch: AtomicUsize,
    call_counts: [AtomicUsize; 2],
}

impl RangeFilter {
    pub const fn new() -> Self {
        let slots = [const { [AtomicUsize::new(0), AtomicUsize::new(0)] }; CAPACITY];
        Self {
            version: AtomicUsize::new(0),
            length: AtomicUsize::new(0),
            slots,
            is_unmapping: AtomicBool::new(false),
            epoch: AtomicUsize::new(0),
            call_counts: [const { AtomicUsize::new(0) }; 2],
        }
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

    /// Calls `unmap`, and stores `remaining_ranges` if it returns true. Any thread can reuse the unmapped addresses
    /// at once, and must not find them in the filter. Neither argument may allocate.
    pub fn store_after_unmapping(
        &self,
        unmap: impl FnOnce() -> bool,
        remaining_ranges: impl Iterator<Item = Range<usize>>,
    ) -> bool {
        self.is_unmapping.store(true, SeqCst);
        let is_unmapped = unmap();
        if is_unmapped {
            self.store_ranges(remaining_ranges);
        }
        self.is_unmapping.store(false, SeqCst);
        is_unmapped
    }

    /// Returns `None` if one of `ranges` may overlap advised memory.
    pub fn begin_unlocked_call(&self, ranges: &[&Range<usize>]) -> Option<UnlockedCall<'_>> {
        loop {
            let epoch = self.epoch.load(SeqCst);
            let count = &self.call_counts[epoch % 2];
            count.fetch_add(1, SeqCst);
            let call = UnlockedCall(count);
            if self.epoch.load(SeqCst) == epoch {
                return (!ranges.iter().any(|addresses| self.may_overlap(addresses))).then_some(call);
            }
        }
    }

    /// Waits for the calls that passed the filter before its last change. The caller excludes other writers.
    pub fn wait_for_unlocked_calls(&self) {
        let count = &self.call_counts[self.epoch.fetch_add(1, SeqCst) % 2];
        while count.load(SeqCst) > 0 {
            thread::sleep(CALL_POLL_INTERVAL);
        }
    }

    /// Forgets the calls of the threads that a forked child does not have.
    pub fn reset_in_child(&self) {
        self.call_counts.iter().for_each(|count| count.store(0, SeqCst));
    }

    pub fn may_overlap(&self, addresses: &Range<usize>) -> bool {
        if !self.search_slots(addresses) {
            return false;
        }
        while self.is_unmapping.load(SeqCst) {
            thread::sleep(CALL_POLL_INTERVAL);
        }
        self.search_slots(addresses)
    }

    fn search_slots(&self, addresses: &Range<usize>) -> bool {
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
    use super::*;

    #[test]
    fn a_new_range_waits_for_the_calls_that_passed_before_it() {
        let (filter, is_call_finished) = (RangeFilter::new(), AtomicBool::new(false));
        let call = filter.begin_unlocked_call(&[&(0..5)]).unwrap();
        filter.store_ranges(std::iter::once(0..5));
        assert!(filter.begin_unlocked_call(&[&(9..10), &(0..5)]).is_none());
        thread::scope(|scope| {
            let waiter = scope.spawn(|| {
                filter.wait_for_unlocked_calls();
                is_call_finished.load(SeqCst)
            });
            while filter.epoch.load(SeqCst) == 0 {
                thread::yield_now();
            }
            let _later_call = filter.begin_unlocked_call(&[&(5..10)]).unwrap();
            is_call_finished.store(true, SeqCst);
            drop(call);
            assert!(waiter.join().unwrap());
        });
    }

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
