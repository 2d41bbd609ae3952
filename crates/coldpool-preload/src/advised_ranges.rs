//! The memory that the program has advised `MADV_MERGEABLE`, and what became of each range.

use std::ops::Range;
use std::time::{Duration, Instant};

use coldpool_client::Cancellation;

/// Lets a sequence of changes to a mapping finish before it is registered again.
pub const CHANGE_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq)]
pub enum State {
    /// The range is exactly one region of the client.
    Pooled,
    /// The registration thread has offered the range to the client, which can adopt it at any moment.
    Registering(Cancellation),
    /// Registration is due at `due_time`. `reason` says why the previous attempt failed.
    Pending { due_time: Instant, reason: Option<String> },
    /// Only a change to the mapping can make the range poolable.
    Unsupported { reason: String },
    /// The program's own userfaultfd has the range. No call reports that it is closed, so that is checked at `due_time`,
    /// after a `delay` that doubles each time.
    Yielded { due_time: Instant, delay: Duration },
    /// The program advised `MADV_UNMERGEABLE`.
    OptedOut,
}

impl State {
    pub fn new_due() -> Self {
        Self::Pending { due_time: Instant::now(), reason: None }
    }

    pub fn new_changed() -> Self {
        Self::Pending { due_time: Instant::now() + CHANGE_DELAY, reason: None }
    }

    pub fn new_retry(delay: Duration, reason: impl ToString) -> Self {
        Self::Pending { due_time: Instant::now() + delay, reason: Some(reason.to_string()) }
    }

    pub fn new_yielded(delay: Duration) -> Self {
        Self::Yielded { due_time: Instant::now() + delay, delay }
    }

    /// Whether the client has the range, or has been offered it.
    pub fn is_with_client(&self) -> bool {
        matches!(self, Self::Pooled | Self::Registering(_))
    }

    /// Returns why the last registration failed.
    pub fn get_reason(&self) -> Option<&str> {
        match self {
            Self::Pending { reason: Some(reason), .. } | Self::Unsupported { reason } => Some(reason),
            Self::Yielded { .. } => Some("another userfaultfd manages the mapping"),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct AdvisedRange {
    pub addresses: Range<usize>,
    pub state: State,
}

/// Disjoint ranges in address order. Neighbours never merge, since their mappings may differ.
#[derive(Default)]
pub struct AdvisedRanges(pub Vec<AdvisedRange>);

pub fn are_overlapping(first: &Range<usize>, second: &Range<usize>) -> bool {
    first.start.max(second.start) < first.end.min(second.end)
}

impl AdvisedRanges {
    /// Adds the parts of `addresses` that no range covers, and returns them.
    pub fn fill_gaps(&mut self, addresses: &Range<usize>, state: &State) -> Vec<Range<usize>> {
        let gaps = self.find_gaps(addresses, |_| true);
        self.0.extend(gaps.iter().cloned().map(|addresses| AdvisedRange { addresses, state: state.clone() }));
        self.0.sort_by_key(|range| range.addresses.start);
        gaps
    }

    /// Returns the parts of `addresses` outside the ranges whose state `is_selected`.
    pub fn find_gaps(&self, addresses: &Range<usize>, is_selected: fn(&State) -> bool) -> Vec<Range<usize>> {
        let mut gaps = Vec::new();
        let mut start = addresses.start;
        for range in self.iterate_overlapping(addresses).filter(|range| is_selected(&range.state)) {
            gaps.push(start..range.addresses.start);
            start = range.addresses.end;
        }
        gaps.push(start..addresses.end);
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    pub fn iterate_overlapping(&self, addresses: &Range<usize>) -> impl Iterator<Item = &AdvisedRange> {
        self.0.iter().filter(|range| are_overlapping(&range.addresses, addresses))
    }

    /// Returns the index of the range that has pages on both sides of `address`.
    pub fn find_crossing_index(&self, address: usize) -> Option<usize> {
        let index = self.0.partition_point(|range| range.addresses.end <= address);
        (self.0.get(index)?.addresses.start < address).then_some(index)
    }

    pub fn split_range(&mut self, index: usize, address: usize) {
        let head = &mut self.0[index];
        let tail = AdvisedRange { addresses: address..head.addresses.end, state: head.state.clone() };
        head.addresses.end = address;
        self.0.insert(index + 1, tail);
    }

    /// Splits the ranges that cross an end of `addresses`, except the client's, and returns those that overlap it.
    pub fn split_around(&mut self, addresses: &Range<usize>) -> impl Iterator<Item = &mut AdvisedRange> {
        for address in [addresses.start, addresses.end] {
            if let Some(index) = self.find_crossing_index(address)
                && !self.0[index].state.is_with_client()
            {
                self.split_range(index, address);
            }
        }
        self.0.iter_mut().filter(|range| are_overlapping(&range.addresses, addresses))
    }

    /// Removes `addresses`, whose ends no range of the client crosses, and returns the removed parts.
    pub fn remove_ranges(&mut self, addresses: &Range<usize>) -> Vec<AdvisedRange> {
        let removed = self.split_around(addresses).map(|range| range.clone()).collect();
        self.0.retain(|range| !are_overlapping(&range.addresses, addresses));
        removed
    }

    pub fn get_next_due_time(&self) -> Option<Instant> {
        self.0.iter().filter_map(AdvisedRange::get_due_time).min()
    }

    pub fn has_due_range(&self) -> bool {
        self.get_next_due_time().is_some_and(|due_time| due_time <= Instant::now())
    }

    pub fn sum_refused_bytes(&self) -> usize {
        let is_refused =
            |range: &&AdvisedRange| matches!(range.state, State::Pending { reason: Some(_), .. });
        self.0.iter().filter(is_refused).map(|range| range.addresses.len()).sum()
    }

    pub fn sum_unpooled_bytes(&self) -> usize {
        self.iterate_unpooled().map(|range| range.addresses.len()).sum()
    }

    /// Returns the range whose reason stands for all: in QEMU, guest RAM rather than one of a dozen ROMs.
    pub fn find_largest_unpooled(&self) -> Option<&AdvisedRange> {
        self.iterate_unpooled().max_by_key(|range| range.addresses.len())
    }

    /// Leaves out a range that is being registered, since its admission charges it.
    fn iterate_unpooled(&self) -> impl Iterator<Item = &AdvisedRange> {
        self.0.iter().filter(|range| !range.state.is_with_client())
    }
}

impl AdvisedRange {
    pub fn get_due_time(&self) -> Option<Instant> {
        match self.state {
            State::Pending { due_time, .. } | State::Yielded { due_time, .. } => Some(due_time),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ranges_match_a_per_address_model(
            operations in prop::collection::vec((any::<bool>(), 0..32_usize, 1..16_usize), 0..24)
        ) {
            let mut ranges = AdvisedRanges::default();
            let mut expected = vec![None; 48];
            for (index, (is_insertion, start, length)) in operations.into_iter().enumerate() {
                let (addresses, state) = (start..start + length, State::Unsupported { reason: index.to_string() });
                if is_insertion {
                    ranges.fill_gaps(&addresses, &state);
                    expected[addresses].iter_mut().for_each(|slot| _ = slot.get_or_insert(state.clone()));
                } else {
                    ranges.remove_ranges(&addresses);
                    expected[addresses].fill(None);
                }
                let mut actual = vec![None; 48];
                ranges.0.iter().for_each(|range| actual[range.addresses.clone()].fill(Some(range.state.clone())));
                prop_assert_eq!(&actual, &expected);
                prop_assert!(ranges.0.is_sorted_by(|first, second| first.addresses.end <= second.addresses.start));
                prop_assert!(ranges.0.iter().all(|range| !range.addresses.is_empty()));
            }
        }
    }
}
