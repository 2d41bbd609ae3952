//! Detects sequential faults and decides which pages to map ahead of them. No I/O.
//! `journal/readahead.md` has the measurements behind the constants.

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_SIZE, intersect, split_aligned};

/// Consecutive faults after which an access pattern counts as sequential.
const MIN_SEQUENCE_LENGTH: usize = 4;
/// Limit on the memory that one stream brings in for nothing.
const MAX_WINDOW: usize = 8 << 20;
/// Fresh huge pages are not brought in, only charged, and a guest consumes them twenty times as fast.
const MAX_HUGE_WINDOW: usize = 64 << 20;
/// A worker's buffer, decoder and stack.
pub const WORKER_BYTES: usize = 1 << 20;
pub const STEP_SIZE: usize = 128 * PAGE_SIZE;
const MAX_WORKER_COUNT: usize = 8;

#[derive(Clone, Default)]
struct Stream {
    /// Address of the stream's first fault.
    start: usize,
    /// A fault in this range continues the stream.
    expected: Addresses,
    /// Pages that no worker has claimed yet.
    unclaimed: Addresses,
    fault_count: usize,
    /// The latest fault was a write.
    is_write: bool,
    /// The stream is running through fresh huge pages.
    is_huge: bool,
    last_use: u64,
}

impl Stream {
    /// Only a bypass can serve fresh huge chunks: base pages would keep them from becoming huge pages.
    /// Without `can_bypass`, a stream that has reached them therefore ends. Returns whether it did.
    fn end_if_unservable(&mut self, can_bypass: bool) -> bool {
        let is_unservable = self.is_huge && !can_bypass;
        if is_unservable {
            *self = Self::default();
        }
        is_unservable
    }
}

/// Pages that one worker is about to map.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub addresses: Addresses,
    /// The guest is writing, so the shared zero page would only cost it a second fault.
    pub is_write: bool,
    /// The step consists of fresh huge chunks.
    pub is_huge: bool,
}

#[derive(Default)]
pub struct Readahead {
    streams: [Stream; 8],
    clock: u64,
    /// Steps in progress, except those that a fault has waited for in vain.
    active_steps: Vec<Step>,
    can_bypass: bool,
}

impl Readahead {
    /// Without `can_bypass`, fresh huge chunks are left to their faults.
    pub fn new(can_bypass: bool) -> Self {
        Self { can_bypass, ..Self::default() }
    }

    /// Records a fault in `region`. `mapped` starts at its address and has the pages that need no readahead.
    pub fn record_fault(&mut self, mapped: &Addresses, is_write: bool, region: &Addresses) {
        self.clock += 1;
        let (address, last_use) = (mapped.start, self.clock);
        let Some(stream) = self.streams.iter_mut().find(|stream| stream.expected.contains(&address)) else {
            let oldest =
                self.streams.iter_mut().min_by_key(|stream| stream.last_use).expect("there are streams");
            let expected = address + PAGE_SIZE..mapped.end + PAGE_SIZE;
            *oldest = Stream {
                start: address,
                expected,
                unclaimed: 0..0,
                fault_count: 1,
                is_write,
                is_huge: false,
                last_use,
            };
            return;
        };
        (stream.fault_count, stream.is_write, stream.last_use) = (stream.fault_count + 1, is_write, last_use);
        stream.is_huge = is_write && (stream.is_huge || mapped.len() > PAGE_SIZE);
        if stream.end_if_unservable(self.can_bypass) {
            return;
        }
        // A window is no larger than what the stream has consumed, which bounds the waste at one half.
        let window = if stream.fault_count < MIN_SEQUENCE_LENGTH {
            0
        } else {
            (address - stream.start).min(if stream.is_huge { MAX_HUGE_WINDOW } else { MAX_WINDOW })
        };
        let end = (mapped.end + window).max(stream.unclaimed.end);
        stream.unclaimed = intersect(&(stream.unclaimed.start.max(mapped.end)..end), region);
        stream.expected = address + PAGE_SIZE..end + PAGE_SIZE;
    }

    pub fn get_unclaimed_bytes(&self) -> usize {
        self.streams.iter().map(|stream| stream.unclaimed.len()).sum()
    }

    /// The number of workers that the unclaimed pages can keep busy.
    pub fn count_useful_workers(&self) -> usize {
        // Fresh huge chunks are claimed all at once.
        let is_huge = self.streams.iter().any(|stream| stream.is_huge && !stream.unclaimed.is_empty());
        self.get_unclaimed_bytes().div_ceil(STEP_SIZE).min(if is_huge { 1 } else { MAX_WORKER_COUNT })
    }

    /// Claims the next pages. If the guest is writing, those are the chunks that satisfy `is_fresh_huge_chunk`.
    /// [`Self::finish_step`] must follow.
    pub fn claim_step(&mut self, is_fresh_huge_chunk: impl Fn(usize) -> bool) -> Option<Step> {
        let streams = self.streams.iter_mut().filter(|stream| !stream.unclaimed.is_empty());
        let stream = streams.max_by_key(|stream| stream.unclaimed.len())?;
        let parts = split_aligned(&stream.unclaimed, CHUNK_SIZE);
        let last_fresh_part =
            parts.take_while(|part| stream.is_write && is_fresh_huge_chunk(part.start)).last();
        stream.is_huge = last_fresh_part.is_some();
        if stream.end_if_unservable(self.can_bypass) {
            return self.claim_step(is_fresh_huge_chunk);
        }
        let start = stream.unclaimed.start;
        let (start, end) = match last_fresh_part {
            // A huge page is mapped whole, even past the window.
            Some(part) => (start - start % CHUNK_SIZE, part.end.next_multiple_of(CHUNK_SIZE)),
            None => (start, (start + 1).next_multiple_of(STEP_SIZE).min(stream.unclaimed.end)),
        };
        stream.unclaimed = end..end.max(stream.unclaimed.end);
        stream.expected.end = stream.expected.end.max(end + PAGE_SIZE);
        let step = Step { addresses: start..end, is_write: stream.is_write, is_huge: stream.is_huge };
        self.active_steps.push(step.clone());
        Some(step)
    }

    /// Gives back the step that was claimed last. Its stream continues there after its next fault.
    pub fn suspend_stream(&mut self, step: &Step) {
        for stream in self.streams.iter_mut().filter(|stream| stream.unclaimed.start == step.addresses.end) {
            stream.unclaimed = step.addresses.start..step.addresses.start;
        }
        self.finish_step(step);
    }

    pub fn finish_step(&mut self, step: &Step) {
        self.active_steps.retain(|other| other != step);
    }

    /// Whether a worker is about to map `address`.
    pub fn is_worth_awaiting(&self, address: usize) -> bool {
        self.active_steps.iter().any(|step| step.addresses.contains(&address))
    }

    /// Lets no further fault wait for the step that contains `address`: its worker has lost its core.
    pub fn stop_awaiting(&mut self, address: usize) {
        self.active_steps.retain(|step| !step.addresses.contains(&address));
    }

    pub fn cancel(&mut self) {
        self.streams = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REGION: Addresses = 0..1 << 30;

    fn record_pages(page_numbers: impl IntoIterator<Item = usize>) -> Readahead {
        let mut readahead = Readahead::default();
        for address in page_numbers.into_iter().map(|number| number * PAGE_SIZE) {
            readahead.record_fault(&(address..address + PAGE_SIZE), false, &REGION);
        }
        readahead
    }

    #[test]
    fn strided_and_short_sequences_start_no_readahead() {
        assert_eq!(record_pages((0..1000).step_by(2)).get_unclaimed_bytes(), 0);
        assert_eq!(record_pages([7, 8, 9, 500, 501, 502]).get_unclaimed_bytes(), 0);
    }

    #[test]
    fn window_is_no_larger_than_the_sequence_so_far() {
        let mut readahead = record_pages(100..110);
        assert_eq!(readahead.claim_step(|_| false).unwrap().addresses, 110 * PAGE_SIZE..119 * PAGE_SIZE);
        assert_eq!(readahead.claim_step(|_| false), None);
    }

    #[test]
    fn writer_of_fresh_huge_chunks_needs_a_worker_only_for_a_bypass() {
        for can_bypass in [false, true] {
            let mut readahead = Readahead::new(can_bypass);
            for chunk in split_aligned(&(0..8 * CHUNK_SIZE), CHUNK_SIZE) {
                readahead.record_fault(&chunk, true, &REGION);
            }
            assert_eq!(readahead.count_useful_workers(), usize::from(can_bypass));
        }
    }

    #[test]
    fn window_that_reaches_a_fresh_huge_chunk_stops_there_without_a_bypass() {
        let mut readahead = Readahead::new(false);
        for page in split_aligned(&(0..CHUNK_SIZE - PAGE_SIZE), PAGE_SIZE) {
            readahead.record_fault(&page, true, &REGION);
        }
        let steps = std::iter::from_fn(|| readahead.claim_step(|address| address >= CHUNK_SIZE));
        assert_eq!(steps.map(|step| step.addresses.end).collect::<Vec<_>>(), [CHUNK_SIZE]);
    }

    #[test]
    fn only_pages_of_an_unfinished_step_are_waited_for() {
        let mut readahead = record_pages(100..110);
        let step = readahead.claim_step(|_| false).unwrap();
        assert!(readahead.is_worth_awaiting(110 * PAGE_SIZE));
        assert!(!readahead.is_worth_awaiting(119 * PAGE_SIZE));
        readahead.finish_step(&step);
        assert!(!readahead.is_worth_awaiting(110 * PAGE_SIZE));
    }
}
