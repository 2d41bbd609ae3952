//! Tells without locking or allocating whether an address range may overlap advised memory.
//!
//! Allocators call `munmap` while they hold their locks, and the client's threads call `free` while the
//! holder of the library's lock waits for them. Such calls concern other memory and must never wait.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};
use std::time::Duration;
use std::{ptr, slice, thread};

use crate::advised_ranges::are_overlapping;
use crate::confinement::sleep_on_futex;
use crate::fork::finish_fork_in_child;

const CALL_POLL_INTERVAL: Duration = Duration::from_micros(50);

/// The advised ranges. Only the holder of the library's lock changes them.
pub static ADVISED_FILTER: RangeFilter = RangeFilter::new();

/// A call that passed the filter, and runs without the lock until this value is dropped.
pub struct UnlockedCall<'a>(&'a AtomicUsize);

impl Drop for UnlockedCall<'_> {
    fn drop(&mut self) {
        // A forked child can reset the count during a call.
        let _ = self.0.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
    }
}

type Slot = [AtomicUsize; 2];

/// A sequence lock around an array that only grows.
pub struct RangeFilter {
    /// Odd while a store is in progress.
    version: AtomicUsize,
    length: AtomicUsize,
    /// An outgrown array is leaked, since a reader may still search it.
    slots: AtomicPtr<Slot>,
    capacity: AtomicUsize,
    is_unmapping: AtomicBool,
    /// Selects the element of `call_counts` in which new calls are counted.
    epoch: AtomicUsize,
    call_counts: [AtomicUsize; 2],
}

impl RangeFilter {
    pub const fn new() -> Self {
        Self {
            version: AtomicUsize::new(0),
            length: AtomicUsize::new(0),
            slots: AtomicPtr::new(ptr::dangling_mut()),
            capacity: AtomicUsize::new(0),
            is_unmapping: AtomicBool::new(false),
            epoch: AtomicUsize::new(0),
            call_counts: [const { AtomicUsize::new(0) }; 2],
        }
    }

    pub fn is_empty(&self) -> bool {
        self.length.load(SeqCst) == 0
    }

    /// Replaces the content with `ranges`, which are in address order. The caller excludes other writers.
    pub fn store_ranges(&self, ranges: impl Iterator<Item = Range<usize>> + Clone) {
        let stored_ranges = self.get_slots().iter().map(|[start, end]| start.load(SeqCst)..end.load(SeqCst));
        if stored_ranges.clone().eq(ranges.clone()) {
            return;
        }
        let length = ranges.clone().count();
        if length > self.capacity.load(SeqCst) {
            let mut slots: Vec<Slot> =
                stored_ranges.map(|range| [range.start.into(), range.end.into()]).collect();
            slots.resize_with(2 * length, Slot::default);
            self.slots.store(slots.leak().as_mut_ptr(), SeqCst);
            self.capacity.store(2 * length, SeqCst);
        }
        self.version.fetch_add(1, SeqCst);
        self.length.store(length, SeqCst);
        for ([start, end], range) in self.get_slots().iter().zip(ranges) {
            start.store(range.start, SeqCst);
            end.store(range.end, SeqCst);
        }
        self.version.fetch_add(1, SeqCst);
    }

    fn get_slots(&self) -> &[Slot] {
        let length = self.length.load(SeqCst);
        // SAFETY: an array for `length` slots was stored before that length, later ones are larger, and none is freed.
        unsafe { slice::from_raw_parts(self.slots.load(SeqCst), length) }
    }

    /// Calls `unmap`, and stores `remaining_ranges` if it returns true. Any thread can reuse the unmapped addresses
    /// at once, and must not find them in the filter. Neither argument may allocate, and the filter must have held
    /// as many ranges before.
    pub fn store_after_unmapping(
        &self,
        unmap: impl FnOnce() -> bool,
        remaining_ranges: impl Iterator<Item = Range<usize>> + Clone,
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

    /// Forgets the calls of the threads that a forked child does not have, and the content if one was changing it.
    pub fn reset_in_child(&self) {
        self.call_counts.iter().for_each(|count| count.store(0, SeqCst));
        if self.is_unmapping.swap(false, SeqCst) | !self.version.swap(0, SeqCst).is_multiple_of(2) {
            self.length.store(0, SeqCst);
        }
    }

    pub fn may_overlap(&self, addresses: &Range<usize>) -> bool {
        if !self.search_slots(addresses) {
            return false;
        }
        while self.is_unmapping.load(SeqCst) {
            finish_fork_in_child();
            sleep_on_futex(CALL_POLL_INTERVAL);
        }
        self.search_slots(addresses)
    }

    fn search_slots(&self, addresses: &Range<usize>) -> bool {
        loop {
            let version = self.version.load(SeqCst);
            let slots = self.get_slots();
            let index = slots.partition_point(|[_, end]| end.load(SeqCst) <= addresses.start);
            let candidate = slots.get(index).map(|[start, end]| start.load(SeqCst)..end.load(SeqCst));
            if version.is_multiple_of(2) && version == self.version.load(SeqCst) {
                return candidate.is_some_and(|candidate| are_overlapping(&candidate, addresses));
            }
            finish_fork_in_child();
            sleep_on_futex(Duration::ZERO);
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
    fn thousands_of_ranges_match_and_their_gaps_do_not() {
        const RANGE_COUNT: usize = 2048;
        let filter = RangeFilter::new();
        let ranges = (0..RANGE_COUNT).map(|index| 10 * index..10 * index + 5);
        filter.store_ranges(ranges.clone());
        assert!(ranges.clone().all(|range| filter.may_overlap(&range)));
        assert!(!ranges.into_iter().any(|range| filter.may_overlap(&(range.end..range.end + 5))));
        assert!(!filter.may_overlap(&(10 * RANGE_COUNT..usize::MAX)));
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
