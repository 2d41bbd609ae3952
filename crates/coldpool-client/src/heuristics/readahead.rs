//! Detects sequential faults, and decides which pages to map ahead of them and to evict behind them. No I/O.
//! `journal/readahead.md` has the measurements behind the constants.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_SIZE, STEP_SIZE, intersect, split_aligned};
use crate::heuristics::sweep::Sweep;
use crate::page_state::Access;

/// Consecutive faults after which an access pattern counts as sequential.
const MIN_SEQUENCE_LENGTH: usize = 4;
/// Limit on the memory that one stream brings in for nothing.
const MAX_WINDOW: usize = 8 << 20;
/// Fresh huge pages are not brought in, only charged, and a guest consumes them twenty times as fast.
const MAX_HUGE_WINDOW: usize = 64 << 20;

/// The step right in front of the guest, which waits for it.
const MIN_STEP_SIZE: usize = 16 * PAGE_SIZE;
/// A stream that has consumed this much will probably consume its next step too.
const LONG_STREAM_BYTES: usize = 2 * STEP_SIZE;
/// Twice the threads of a large VM, so that its scattered faults do not displace their streams.
const STREAM_COUNT: usize = 64;
/// A stream has stopped after this many other faults.
const STREAM_LIFETIME: u64 = 4 * STREAM_COUNT as u64;
/// A reader that has covered this fraction of the stored pages, and [`MAX_WINDOW`], is making a pass over the guest.
const PASS_DIVISOR: usize = 32;

/// The passes over one chunk. Memory that is read in order again and again is hot, and evicting it would thrash.
#[derive(Clone, Default)]
pub struct PassHistory {
    /// The latest part that a pass left behind, and when.
    latest: Option<(usize, Instant)>,
    repetition_count: usize,
    /// The thread that made the latest pass.
    pub thread_id: usize,
    /// How many of the repetitions came before the latest exit of such a thread.
    pub exited_thread_pass_count: usize,
}

impl PassHistory {
    /// Records that a pass has left `part` behind, and returns how many came before it at intervals below `reuse_period`.
    pub fn record_pass(&mut self, part: &Addresses, now: Instant, reuse_period: Duration) -> usize {
        self.repetition_count = match self.latest.replace((part.end, now)) {
            Some((end, time)) if now < time + reuse_period => {
                self.repetition_count + usize::from(part.start < end)
            }
            _ => 0,
        };
        self.exited_thread_pass_count = self.exited_thread_pass_count.min(self.repetition_count);
        self.repetition_count
    }
}

/// What readahead needs to know of the region in which a fault lies.
pub struct RegionView<F> {
    pub addresses: Addresses,
    /// The guest's pages that have a stored copy, in all regions.
    pub stored_bytes: usize,
    /// The fault is on an untouched page that readahead could not have mapped.
    pub is_preserved_hole: bool,
    /// Whether no page of a range would fault.
    pub is_resident: F,
}

#[derive(Clone, Default)]
struct Stream {
    /// The address of the latest fault.
    position: usize,
    /// Pages that no worker has claimed yet. A fault up to its end continues the stream.
    unclaimed: Addresses,
    /// Pages behind the guest that no worker has evicted yet.
    passed: Addresses,
    /// How far the stream has advanced, without the resident pages that it skipped.
    consumed_bytes: usize,
    fault_count: usize,
    /// Of the latest fault.
    access: Access,
    /// The stream is running through fresh huge pages.
    is_huge: bool,
    /// How much may await eviction before the reader is slowed down.
    max_backlog_bytes: usize,
    was_throttled: bool,
    /// A fault has waited in vain since a worker last claimed a step.
    is_starved: bool,
    first_use: u64,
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

    fn get_passed_part(&self) -> Option<Addresses> {
        // A short part waits for more, since each costs a check of the descriptors.
        split_aligned(&self.passed, 2 * STEP_SIZE).next().filter(|part| part.end < self.passed.end)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepKind {
    Restore(Access),
    /// The step consists of fresh huge chunks, which the guest is about to write.
    Bypass,
    /// A read-only pass has left these pages behind.
    EvictClean,
}

/// The work of one readahead worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub addresses: Addresses,
    pub kind: StepKind,
}

pub struct Readahead {
    /// Each has had at least two faults.
    streams: Vec<Stream>,
    /// What the latest faults that continued no stream have mapped, oldest first. Scattered faults visit only these.
    lone_faults: VecDeque<Addresses>,
    clock: u64,
    /// Steps in progress, except those for which a fault's wait has timed out.
    active_steps: Vec<Step>,
    /// Outlasts [`Self::cancel`].
    sweep: Sweep,
    can_bypass: bool,
}

impl Readahead {
    /// Without `can_bypass`, fresh huge chunks are left to their faults.
    pub fn new(can_bypass: bool) -> Self {
        Self {
            streams: Vec::new(),
            lone_faults: VecDeque::new(),
            clock: 0,
            active_steps: Vec::new(),
            sweep: Sweep::default(),
            can_bypass,
        }
    }

    /// Records a fault. `mapped` starts at its address and has the pages that need no readahead.
    pub fn record_fault(
        &mut self,
        mapped: &Addresses,
        access: Access,
        region: &RegionView<impl Fn(Addresses) -> bool>,
    ) {
        self.clock += 1;
        let (address, last_use) = (mapped.start, self.clock);
        let sequential_count = self.streams.iter().filter(|stream| self.is_sequential(stream)).count();
        let Some(index) = self.find_stream(address, region).or_else(|| self.begin_stream(address, region))
        else {
            if self.lone_faults.len() == STREAM_COUNT {
                self.lone_faults.pop_front();
            }
            self.lone_faults.push_back(mapped.clone());
            let min_use = self.clock.saturating_sub(STREAM_LIFETIME);
            return self
                .streams
                .retain(|stream| stream.last_use >= min_use || stream.consumed_bytes >= LONG_STREAM_BYTES);
        };
        let is_alone = self.is_alone(index);
        let stream = &mut self.streams[index];
        if stream.position == address {
            return;
        }
        let consumed_bytes = address.min(stream.unclaimed.end) - stream.position;
        stream.consumed_bytes += consumed_bytes;
        (stream.position, stream.access, stream.last_use) = (address, access, last_use);
        stream.fault_count += 1;
        stream.is_huge = access != Access::Read && (stream.is_huge || mapped.len() > PAGE_SIZE);
        if stream.end_if_unservable(self.can_bypass) {
            return;
        }
        // A pass holds three windows at most: ahead, behind, and the one that is being evicted.
        let pass_bytes = (region.stored_bytes.min(region.addresses.len()) / PASS_DIVISOR).max(MAX_WINDOW);
        if access == Access::Read && stream.fault_count >= MIN_SEQUENCE_LENGTH {
            self.sweep.record_fault(address, consumed_bytes, pass_bytes);
        }
        let max_window = match access {
            _ if stream.is_huge => MAX_HUGE_WINDOW,
            Access::Read => MAX_WINDOW.min(pass_bytes / 2),
            _ => MAX_WINDOW,
        };
        // A window is no larger than what the stream has consumed, which bounds the waste at one half. Two full
        // ones keep all workers busy.
        let shared_window = (2 * max_window / sequential_count.max(2)).next_multiple_of(STEP_SIZE);
        let window =
            if stream.fault_count < MIN_SEQUENCE_LENGTH || region.is_preserved_hole && !stream.is_huge {
                0
            } else {
                stream.consumed_bytes.min(shared_window)
            };
        let end = (mapped.end + window).max(stream.unclaimed.end);
        let start = stream.unclaimed.start.max(mapped.end).min(region.addresses.end);
        stream.unclaimed = intersect(&(start..end), &region.addresses);
        if access != Access::Read || stream.consumed_bytes >= pass_bytes && !is_alone {
            stream.passed = address..address;
        } else if stream.consumed_bytes >= pass_bytes {
            stream.max_backlog_bytes = pass_bytes;
            // The threads that send or write the pages may trail the one that faults.
            stream.passed.end = (address - window / 2).max(stream.passed.end);
            // The stream of a cancelled pass would take over where it ended, and the two would count as concurrent.
            let first_use = stream.first_use;
            self.streams.retain(|other| other.last_use >= first_use || other.get_passed_part().is_some());
        }
    }

    /// Returns the longest stream below `address`, or else the nearest, if only resident pages lie between.
    fn find_stream(&self, address: usize, region: &RegionView<impl Fn(Addresses) -> bool>) -> Option<usize> {
        let streams = self.streams.iter().enumerate().filter(|(_, stream)| {
            stream.fault_count > 0 && (region.addresses.start..=address).contains(&stream.position)
        });
        let get_gap = |stream: &Stream| stream.unclaimed.end.min(address)..address;
        let longest = streams.clone().max_by_key(|(_, stream)| stream.consumed_bytes);
        let nearest = streams.max_by_key(|(_, stream)| (get_gap(stream).start, stream.consumed_bytes));
        let (index, _) =
            longest.into_iter().chain(nearest).find(|(_, stream)| (region.is_resident)(get_gap(stream)))?;
        Some(index)
    }

    /// A VMM goes over guest RAM in one sequence. Several of a similar length at once are the guest's own work.
    fn is_alone(&self, index: usize) -> bool {
        let stream = &self.streams[index];
        let concurrent = self
            .streams
            .iter()
            .filter(|other| other.last_use >= stream.first_use && self.is_sequential(other));
        2 * concurrent.map(|other| other.consumed_bytes).sum::<usize>() < 3 * stream.consumed_bytes
    }

    /// Whether the latest fault continued one of several long sequences, of which none dominates.
    pub fn has_parallel_readers(&self) -> bool {
        let sequential = self.streams.iter().filter(|stream| self.is_sequential(stream));
        sequential.clone().find(|stream| stream.last_use == self.clock).is_some_and(|latest| {
            let (total_bytes, max_bytes) = sequential
                .filter(|stream| stream.last_use >= latest.first_use)
                .fold((0, 0), |(total, max), stream| {
                    (total + stream.consumed_bytes, stream.consumed_bytes.max(max))
                });
            total_bytes - max_bytes >= MAX_WINDOW.max(max_bytes / 2)
        })
    }

    /// A stream whose faults have stopped no longer shares the window.
    fn is_sequential(&self, stream: &Stream) -> bool {
        stream.fault_count >= MIN_SEQUENCE_LENGTH && self.clock - stream.last_use < STREAM_LIFETIME
    }

    /// Whether the fault that was recorded at `address` continued a sequence.
    pub fn is_sequential_at(&self, address: usize) -> bool {
        self.streams.iter().any(|stream| stream.position == address && self.is_sequential(stream))
    }

    /// Makes a stream of the nearest lone fault below `address`, if only resident pages lie between. It replaces the
    /// oldest stream, and a sequential one only if there is no other.
    fn begin_stream(
        &mut self,
        address: usize,
        region: &RegionView<impl Fn(Addresses) -> bool>,
    ) -> Option<usize> {
        let faults = self.lone_faults.iter().enumerate();
        let (index, nearest) = faults
            .filter(|(_, mapped)| (region.addresses.start..=address).contains(&mapped.start))
            .max_by_key(|(_, mapped)| mapped.end)?;
        if !(region.is_resident)(nearest.end.min(address)..address) {
            return None;
        }
        let mapped = self.lone_faults.remove(index)?;
        if self.streams.len() == STREAM_COUNT {
            let get_rank =
                |index: &usize| (self.is_sequential(&self.streams[*index]), self.streams[*index].last_use);
            self.streams.swap_remove((0..STREAM_COUNT).min_by_key(get_rank)?);
        }
        self.streams.push(Stream {
            position: mapped.start,
            unclaimed: mapped.end..mapped.end,
            passed: mapped.start..mapped.start,
            fault_count: 1,
            first_use: self.clock,
            last_use: self.clock,
            ..Stream::default()
        });
        Some(self.streams.len() - 1)
    }

    /// The number of workers that the unclaimed steps can keep busy.
    pub fn count_useful_workers(&self) -> usize {
        let count_steps = |stream: &Stream| match stream.unclaimed.len() {
            // Fresh huge chunks are claimed all at once.
            1.. if stream.is_huge => 1,
            bytes => {
                bytes.div_ceil(STEP_SIZE)
                    + stream.get_passed_part().map_or(0, |_| stream.passed.len().div_ceil(2 * STEP_SIZE))
            }
        };
        self.streams.iter().map(count_steps).sum::<usize>() + self.sweep.count_passed_parts()
    }

    /// Claims the next step. Evicting comes first, so that it paces a pass. [`Self::finish_step`] must follow.
    pub fn claim_step(&mut self, is_fresh_huge_chunk: impl Fn(usize) -> bool) -> Option<Step> {
        for stream in &mut self.streams {
            if let Some(addresses) = stream.get_passed_part() {
                stream.passed.start = addresses.end;
                return Some(
                    self.active_steps.push_mut(Step { addresses, kind: StepKind::EvictClean }).clone(),
                );
            }
        }
        if let Some(addresses) = self.sweep.take_passed_part() {
            return Some(Step { addresses, kind: StepKind::EvictClean });
        }
        let streams = self.streams.iter_mut().filter(|stream| !stream.unclaimed.is_empty());
        let stream = streams.min_by_key(|stream| stream.unclaimed.start - stream.position)?;
        let parts = split_aligned(&stream.unclaimed, CHUNK_SIZE);
        let last_fresh_part =
            parts.take_while(|part| stream.access != Access::Read && is_fresh_huge_chunk(part.start)).last();
        stream.is_huge = last_fresh_part.is_some();
        if stream.end_if_unservable(self.can_bypass) {
            return self.claim_step(is_fresh_huge_chunk);
        }
        stream.is_starved = false;
        let start = stream.unclaimed.start;
        let step = match last_fresh_part {
            // A huge page is mapped whole, even past the window.
            Some(part) => Step {
                addresses: start - start % CHUNK_SIZE..part.end.next_multiple_of(CHUNK_SIZE),
                kind: StepKind::Bypass,
            },
            None => {
                let min_size =
                    if stream.consumed_bytes < LONG_STREAM_BYTES { MIN_STEP_SIZE } else { STEP_SIZE };
                let size = (start - stream.position).next_power_of_two().clamp(min_size, STEP_SIZE);
                let end = (start + 1).next_multiple_of(size).min(stream.unclaimed.end);
                Step { addresses: start..end, kind: StepKind::Restore(stream.access) }
            }
        };
        stream.unclaimed = step.addresses.end..step.addresses.end.max(stream.unclaimed.end);
        self.active_steps.push(step.clone());
        Some(step)
    }

    /// Gives back the step that was claimed last. Its stream continues there after its next fault.
    pub fn suspend_stream(&mut self, step: &Step) {
        for stream in self.streams.iter_mut().filter(|stream| stream.unclaimed.start == step.addresses.end) {
            // The latest fault of a stream can lie inside the step.
            let start = step.addresses.start.max(stream.position);
            stream.unclaimed = start..start;
        }
        self.finish_step(step);
    }

    /// Empties every window. A stream gets a new one at its next fault.
    pub fn drop_unclaimed_pages(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.unclaimed.end = stream.unclaimed.start);
    }

    pub fn finish_step(&mut self, step: &Step) {
        self.active_steps.retain(|other| other != step);
    }

    /// Whether a worker is about to map `address`.
    pub fn is_worth_awaiting(&self, address: usize) -> bool {
        self.active_steps
            .iter()
            .any(|step| step.kind != StepKind::EvictClean && step.addresses.contains(&address))
    }

    /// Whether `address` is in the window of a long stream that the workers are serving.
    pub fn is_in_long_stream(&self, address: usize) -> bool {
        self.streams.iter().any(|stream| {
            stream.consumed_bytes >= LONG_STREAM_BYTES
                && !stream.is_starved
                && !stream.is_huge
                && (stream.position..stream.unclaimed.end).contains(&address)
        })
    }

    /// Whether `address` is queued for a worker.
    pub fn is_unclaimed(&self, address: usize) -> bool {
        self.streams.iter().any(|stream| stream.unclaimed.contains(&address))
    }

    /// Whether the fault at `address` should wait once, because its pass outruns the eviction behind it.
    pub fn throttle_pass(&mut self, address: usize) -> bool {
        let evictions = self.active_steps.iter().filter(|step| step.kind == StepKind::EvictClean);
        let active_bytes: usize = evictions.map(|step| step.addresses.len()).sum();
        let is_backlogged = |stream: &&mut Stream| {
            (stream.position..=stream.unclaimed.end).contains(&address)
                && (1..=active_bytes + stream.passed.len()).contains(&stream.max_backlog_bytes)
        };
        self.streams.iter_mut().find(is_backlogged).is_some_and(|stream| {
            stream.was_throttled = !stream.was_throttled;
            stream.was_throttled
        })
    }

    /// Lets no further fault wait for the step that contains `address`: its worker has lost its core.
    pub fn stop_awaiting(&mut self, address: usize) {
        self.active_steps.retain(|step| !step.addresses.contains(&address));
        for stream in &mut self.streams {
            stream.is_starved |= stream.position == address;
        }
    }

    pub fn cancel(&mut self) {
        self.streams.clear();
        self.lone_faults.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    fn record_fault(readahead: &mut Readahead, mapped: Addresses, access: Access, resident: &Addresses) {
        let is_resident = |gap: Addresses| gap.is_empty() || intersect(&gap, resident) == gap;
        readahead.record_fault(
            &mapped,
            access,
            &RegionView { addresses: 0..1 << 30, stored_bytes: 0, is_preserved_hole: false, is_resident },
        );
    }

    fn record_pages(page_numbers: impl IntoIterator<Item = usize>) -> Readahead {
        let mut readahead = Readahead::new(false);
        for address in page_numbers.into_iter().map(|number| number * PAGE_SIZE) {
            record_fault(&mut readahead, address..address + PAGE_SIZE, Access::Read, &(0..0));
        }
        readahead
    }

    fn claim_steps(readahead: &mut Readahead) -> Vec<Step> {
        iter::from_fn(|| readahead.claim_step(|_| false)).collect()
    }

    #[test]
    fn suspended_step_does_not_move_another_stream_behind_its_fault() {
        let mut readahead = record_pages([29, 30]);
        let addresses = 16 * PAGE_SIZE..31 * PAGE_SIZE;
        readahead
            .suspend_stream(&Step { addresses: addresses.clone(), kind: StepKind::Restore(Access::Read) });
        record_fault(&mut readahead, 31 * PAGE_SIZE..32 * PAGE_SIZE, Access::Read, &addresses);
        assert!(readahead.streams[0].consumed_bytes <= 2 * PAGE_SIZE);
    }

    #[test]
    fn strided_and_short_sequences_start_no_readahead() {
        assert_eq!(record_pages((0..1000).step_by(2)).count_useful_workers(), 0);
        assert_eq!(record_pages([7, 8, 9, 500, 501, 502]).count_useful_workers(), 0);
    }

    #[test]
    fn sequence_through_preserved_holes_starts_no_readahead() {
        let mut readahead = Readahead::new(false);
        let is_resident = |gap: Addresses| gap.is_empty();
        let view =
            RegionView { addresses: 0..1 << 30, stored_bytes: 0, is_preserved_hole: true, is_resident };
        split_aligned(&(0..CHUNK_SIZE), PAGE_SIZE)
            .for_each(|page| readahead.record_fault(&page, Access::Write, &view));
        assert_eq!(readahead.count_useful_workers(), 0);
    }

    #[test]
    fn window_is_no_larger_than_the_sequence_so_far() {
        let steps = claim_steps(&mut record_pages(100..110));
        let addresses: Vec<_> = steps.into_iter().map(|step| step.addresses).collect();
        assert_eq!(addresses, [110 * PAGE_SIZE..112 * PAGE_SIZE, 112 * PAGE_SIZE..119 * PAGE_SIZE]);
    }

    #[test]
    fn each_of_many_interleaved_readers_gets_a_window() {
        let mut readahead =
            record_pages((0..8).flat_map(|offset| (0..32).map(move |reader| reader * 4096 + offset)));
        assert_eq!(claim_steps(&mut readahead).len(), 32);
    }

    #[test]
    fn pass_continues_beyond_the_end_of_a_cancelled_one() {
        let page_count = 2 * MAX_WINDOW / PAGE_SIZE;
        let mut readahead = Readahead::new(false);
        let mut evicted_end = 0;
        // Once readahead keeps up, a reader rarely faults.
        let faults =
            (0..page_count).chain(8..3 * page_count / 2).filter(|number| *number < 512 || number % 256 == 0);
        for address in faults.map(|number| number * PAGE_SIZE) {
            record_fault(&mut readahead, address..address + PAGE_SIZE, Access::Read, &(0..0));
            let mut steps = claim_steps(&mut readahead).into_iter();
            evicted_end = steps
                .rfind(|step| step.kind == StepKind::EvictClean)
                .map_or(evicted_end, |step| step.addresses.end);
        }
        assert!(evicted_end > 2 * MAX_WINDOW, "{evicted_end}");
    }

    #[test]
    fn only_concurrent_long_sequences_are_parallel_readers() {
        let page_count = 2 * MAX_WINDOW / PAGE_SIZE;
        let interleaved = (0..page_count).flat_map(|offset| [offset, 2 * page_count + offset]);
        assert!(record_pages(interleaved.clone()).has_parallel_readers());
        assert!(!record_pages(interleaved.clone().take(100)).has_parallel_readers());
        assert!(!record_pages(interleaved.chain((4 * page_count..).take(10))).has_parallel_readers());
    }

    #[test]
    fn stream_continues_behind_resident_pages() {
        let (mut readahead, resident) = (record_pages(0..3), 3 * PAGE_SIZE..5000 * PAGE_SIZE);
        record_fault(&mut readahead, resident.end..resident.end + PAGE_SIZE, Access::Read, &resident);
        assert_eq!(claim_steps(&mut readahead)[0].addresses, 5001 * PAGE_SIZE..5004 * PAGE_SIZE);
    }

    #[test]
    fn only_a_long_run_of_reads_is_evicted_behind_the_reader() {
        for (access, bytes, is_pass) in [
            (Access::Read, MAX_WINDOW, false),
            (Access::Read, 2 * MAX_WINDOW, true),
            (Access::ReadOrWrite, 2 * MAX_WINDOW, false),
            (Access::Write, 2 * MAX_WINDOW, false),
        ] {
            let mut readahead = Readahead::new(false);
            split_aligned(&(0..bytes), PAGE_SIZE)
                .for_each(|page| record_fault(&mut readahead, page, access, &(0..0)));
            let mut steps = claim_steps(&mut readahead);
            steps.retain(|step| step.kind == StepKind::EvictClean);
            assert_eq!(steps.first().map(|step| step.addresses.start), is_pass.then_some(0));
            assert!(steps.iter().all(|step| step.addresses.end + STEP_SIZE < bytes));
        }
    }

    #[test]
    fn writer_of_fresh_huge_chunks_needs_a_worker_only_for_a_bypass() {
        for can_bypass in [false, true] {
            let mut readahead = Readahead::new(can_bypass);
            for chunk in split_aligned(&(0..8 * CHUNK_SIZE), CHUNK_SIZE) {
                record_fault(&mut readahead, chunk, Access::Write, &(0..0));
            }
            assert_eq!(readahead.count_useful_workers(), usize::from(can_bypass));
        }
    }

    #[test]
    fn window_that_reaches_a_fresh_huge_chunk_stops_there_without_a_bypass() {
        let mut readahead = Readahead::new(false);
        for page in split_aligned(&(0..CHUNK_SIZE - PAGE_SIZE), PAGE_SIZE) {
            record_fault(&mut readahead, page, Access::Write, &(0..0));
        }
        let steps = iter::from_fn(|| readahead.claim_step(|address| address >= CHUNK_SIZE));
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
