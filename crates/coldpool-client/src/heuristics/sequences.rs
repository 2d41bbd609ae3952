//! Groups faults into ascending sequences, each of which has a window of pages to restore ahead of it.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use super::run_lengths::Run;
use crate::addresses::Addresses;
use crate::fault::Fault;
use crate::page_state::Access;

/// Twice the threads of a large VM, so that its scattered faults do not displace their sequences.
const MAX_SEQUENCE_COUNT: usize = 64;
/// A sequence has ended after this long without a fault.
const SEQUENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A sequence of this length will probably continue for a while.
pub const LONG_SEQUENCE_BYTES: usize = 1 << 20;

pub struct Sequence {
    /// The address of the latest fault.
    pub position: usize,
    /// The part of the window that nothing is restoring yet. A fault up to its end continues the sequence.
    pub unclaimed: Addresses,
    /// How far the sequence has advanced, without the resident pages between its windows.
    pub length: usize,
    /// Its length behind the latest fault that was no write to untouched memory.
    pub length_before_writes: usize,
    /// Of the latest fault.
    pub access: Access,
    pub run: Run,
    /// The window is a bypass, which can end before the thread has reached its end.
    pub is_bypassed: bool,
    /// Where the pages that are evicted behind the sequence end for now. `None` if they stay.
    pub evicted_end: Option<usize>,
    /// Its pages are evicted behind it, by itself or as part of a pass.
    pub is_transient: bool,
    /// Its chunks return as huge pages where they can.
    pub uses_huge_pages: bool,
    /// Workers may serve the window. Otherwise only its faults do.
    pub may_prefetch: bool,
    /// The fault at `position` has waited for a worker, and must not wait again.
    pub has_waited: bool,
    start_time: Instant,
    fault_time: Instant,
}

/// How a fault has continued its sequence.
#[derive(Clone, Copy)]
pub struct Advance {
    pub previous_position: usize,
    /// What the sequence's length has gained.
    pub bytes: usize,
}

impl Sequence {
    pub fn is_long(&self) -> bool {
        self.length >= LONG_SEQUENCE_BYTES
    }

    pub fn needs_worker(&self) -> bool {
        self.may_prefetch && !self.unclaimed.is_empty()
    }

    pub fn drop_window(&mut self) {
        // Each fault gets here for all sequences, whose cache lines the workers share.
        if self.unclaimed.end != self.unclaimed.start {
            self.unclaimed.end = self.unclaimed.start;
        }
    }

    pub fn advance_to(&mut self, address: usize, now: Instant) -> Advance {
        let bytes = address.min(self.unclaimed.end) - self.position;
        let advance = Advance { previous_position: self.position, bytes };
        self.has_waited &= address == self.position;
        if std::mem::take(&mut self.is_bypassed) {
            self.unclaimed = address..address;
        }
        self.unclaimed = self.unclaimed.start.max(address)..self.unclaimed.end.max(address);
        (self.position, self.length, self.fault_time) = (address, self.length + bytes, now);
        advance
    }
}

#[derive(Default)]
pub struct Sequences {
    pub entries: Vec<Sequence>,
}

impl Sequences {
    /// Returns the index of the longest sequence of `region` below `fault`, or else of the nearest, if only resident
    /// pages lie between.
    pub fn find_sequence(
        &mut self,
        fault: &Fault,
        region: &Addresses,
        is_resident: impl Fn(Addresses) -> bool,
    ) -> Option<usize> {
        let (address, min_time) = (fault.address, fault.event_time.checked_sub(SEQUENCE_TIMEOUT));
        self.entries.retain(|sequence| Some(sequence.fault_time) > min_time);
        let candidates = (self.entries.iter().enumerate())
            .filter(|(_, sequence)| (region.start..=address).contains(&sequence.position))
            // The guest's write must not make the window of a pass lose its stored copies.
            .filter(|(_, sequence)| {
                !sequence.is_transient || sequence.access != Access::Read || fault.access == Access::Read
            });
        let get_gap = |sequence: &Sequence| sequence.unclaimed.end.min(address)..address;
        let longest =
            candidates.clone().filter(|(_, sequence)| sequence.is_long()).max_by_key(|(_, it)| it.length);
        let nearest = candidates.max_by_key(|(_, sequence)| (get_gap(sequence).start, sequence.length));
        let is_continued = |sequence: &Sequence| is_resident(get_gap(sequence));
        let (index, _) = longest.into_iter().chain(nearest).find(|(_, sequence)| is_continued(sequence))?;
        // A reader has reached the sequence of an earlier one. The two must not count as concurrent.
        for (_, other) in self.entries.iter_mut().enumerate().filter(|(other_index, _)| *other_index != index)
        {
            if other.is_long()
                && other.access == fault.access
                && (region.start..=address).contains(&other.position)
                && is_continued(other)
            {
                other.length = LONG_SEQUENCE_BYTES - PAGE_SIZE;
            }
        }
        Some(index)
    }

    /// Returns the index of a new sequence. It replaces the oldest, and a long one only if there is no other.
    pub fn begin_sequence(&mut self, address: usize, now: Instant) -> usize {
        if self.entries.len() == MAX_SEQUENCE_COUNT {
            let ranks = self.entries.iter().map(|sequence| (sequence.is_long(), sequence.fault_time));
            let (_, index) = ranks.zip(0..).min().expect("the table is full");
            self.entries.swap_remove(index);
        }
        self.entries.push(Sequence {
            position: address,
            unclaimed: address..address,
            length: 0,
            length_before_writes: 0,
            access: Access::Read,
            run: Run::default(),
            is_bypassed: false,
            evicted_end: None,
            is_transient: false,
            uses_huge_pages: false,
            may_prefetch: true,
            has_waited: false,
            start_time: now,
            fault_time: now,
        });
        self.entries.len() - 1
    }

    /// Yields the lengths of the long sequences that have had a fault since sequence `index` began, with its own.
    pub fn iterate_concurrent_lengths(&self, index: usize) -> impl Iterator<Item = usize> + Clone {
        let start_time = self.entries[index].start_time;
        (self.entries.iter())
            .filter(move |sequence| sequence.is_long() && sequence.fault_time >= start_time)
            .map(|sequence| sequence.length)
    }
}
