//! What a VM's faults predict: the pages to restore with each of them, and the steps for the readahead workers.

use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use super::dense_blocks::DenseBlocks;
pub use super::passes::PassHistory;
use super::passes::{EvictionQueue, PassDetector};
use super::run_lengths::{MAX_RUN_PAGES, RunLengths, find_next_checkpoint};
use super::sequences::{Advance, Sequence, Sequences};
use super::working_set::WorkingSet;
use crate::addresses::{
    Addresses, CHUNK_SIZE, PREFETCH_STEP_PAGES, get_chunk_start, get_page_range, intersect, split_aligned,
};
use crate::fault::Fault;
use crate::page_state::Access;

const STEP_SIZE: usize = PREFETCH_STEP_PAGES * PAGE_SIZE;
/// Limit on the memory that one sequence brings in for nothing.
const MAX_WINDOW: usize = 8 << 20;
/// Untouched memory is not brought in, only charged, and a guest consumes it up to twenty times as fast.
const MAX_BYPASS_WINDOW: usize = 64 << 20;
/// A bypass begins at the fourth fresh huge chunk in a row.
const MIN_HUGE_BYPASS_BYTES: usize = 2 * CHUNK_SIZE + PAGE_SIZE;
/// Base pages take a fault each until then.
const MIN_BASE_BYPASS_BYTES: usize = 128 * PAGE_SIZE;
/// A sequence of this length gets whole chunks back as huge pages.
const MIN_HUGE_RESTORE_BYTES: usize = 4 * CHUNK_SIZE;
/// Shorter sequences are no evidence of a pass.
const MIN_PASS_SEQUENCE_BYTES: usize = 3 * PAGE_SIZE;
/// No VM has more readahead workers.
const MAX_STEP_COUNT: usize = 16;
/// How long a fault waits for the worker that is restoring its page: several times what a step takes with a core.
const STEP_TIMEOUT: Duration = Duration::from_millis(2);
const HUGE_STEP_TIMEOUT: Duration = Duration::from_millis(16);
/// How long a reader waits for the eviction behind it. That is at most one wait for each run that it gets.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageKind {
    Stored,
    Untouched,
    /// An untouched page that must not be mapped before its fault.
    PreservedHole,
    /// The fault maps the whole chunk.
    FreshHugeChunk,
}

/// What the predictions need to know about a fault on an absent page.
pub struct FaultView<'a> {
    pub region: Addresses,
    pub page_kind: PageKind,
    /// The guest's pages that have a stored copy, in all regions.
    pub stored_bytes: usize,
    /// The room for copies of the pages around a reader that they are evicted behind.
    pub copy_bytes: usize,
    /// What the VM can take without displacing other pages.
    pub spare_bytes: usize,
    pub is_memory_short: bool,
    /// Whether no page of a range would fault.
    pub is_resident: &'a dyn Fn(Addresses) -> bool,
    pub count_evicted_pages: &'a dyn Fn(&Addresses) -> usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prediction {
    /// The pages that the thread will need, which include that of its fault. [`Speculation::claim_run`] takes a prefix.
    pub addresses: Addresses,
    /// They will be evicted behind the thread.
    pub is_transient: bool,
    /// If set, the fault should instead wait for a worker, for at most this long.
    pub timeout: Option<Duration>,
    /// Chunks from that of the fault on, which the thread is about to write. See [`Speculation::record_bypass`].
    pub bypass: Option<Addresses>,
    /// The fault continues one of several long sequences, of which none dominates.
    pub has_parallel_sequences: bool,
}

impl Prediction {
    pub fn for_page(address: usize) -> Self {
        let addresses = get_page_range(address);
        Self { addresses, is_transient: false, timeout: None, bypass: None, has_parallel_sequences: false }
    }
}

/// What a step needs to know about the pages.
pub struct StepView<'a> {
    pub can_restore_huge_page: &'a dyn Fn(usize) -> bool,
    pub is_evicted: &'a dyn Fn(usize) -> bool,
}

/// The work of one readahead worker, within one chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// A part of a window.
    Restore { addresses: Addresses, access: Access, is_transient: bool },
    /// Members of the working set, in ascending order.
    Replay(Vec<usize>),
    /// A chunk that will all be used, and can return as one huge page.
    RestoreHugePage { chunk: Addresses, access: Access },
    /// Pages that a reader has left behind.
    Evict(Addresses),
}

pub struct Speculation {
    sequences: Sequences,
    run_lengths: RunLengths,
    dense_blocks: DenseBlocks,
    working_set: WorkingSet,
    pass: PassDetector,
    eviction_queue: EvictionQueue,
    /// The unit in which pages are evicted behind a reader. Each part costs a scan of the descriptors.
    part_size: usize,
    /// The ranges of the [`Step::Restore`] in progress.
    active_steps: Vec<Addresses>,
    /// The size of the [`Step::Evict`] in progress.
    evicting_bytes: usize,
    /// The faults that wait for a [`Step::Evict`].
    throttled_addresses: Vec<usize>,
    can_bypass: bool,
    pub can_bypass_base_pages: bool,
    /// Memory that is read again within this time is not cold.
    reuse_period: Duration,
    /// When a reader last left pages behind.
    pass_time: Option<Instant>,
    /// The thread of the latest such reader.
    reader_thread_id: usize,
    main_thread_id: usize,
}

impl Speculation {
    /// Without `can_bypass`, untouched memory is left to its faults.
    pub fn new(can_bypass: bool, main_thread_id: usize) -> Self {
        Self {
            sequences: Sequences::default(),
            run_lengths: RunLengths::default(),
            dense_blocks: DenseBlocks::default(),
            working_set: WorkingSet::default(),
            pass: PassDetector::default(),
            eviction_queue: EvictionQueue::default(),
            part_size: STEP_SIZE,
            active_steps: Vec::new(),
            evicting_bytes: 0,
            throttled_addresses: Vec::new(),
            can_bypass,
            can_bypass_base_pages: true,
            reuse_period: Duration::ZERO,
            pass_time: None,
            reader_thread_id: 0,
            main_thread_id,
        }
    }

    /// Records `fault`, which may be a repetition of one that has waited.
    pub fn record_fault(&mut self, fault: &Fault, view: &FaultView) -> Prediction {
        let (address, now) = (fault.address, fault.event_time);
        // The copies cover a window of three parts, the trailing one, and two that await their eviction.
        self.part_size = 1 << (view.copy_bytes / 6).clamp(STEP_SIZE, CHUNK_SIZE).ilog2();
        let is_in_pass = fault.access == Access::Read && self.pass.is_in_pass(address, now);
        if is_in_pass {
            self.pass.record_read(address, self.part_size);
        }
        self.working_set.expire_wake_up(now);
        let is_recorded = view.page_kind == PageKind::Stored && !is_in_pass;
        let index = self.sequences.find_sequence(fault, &view.region, view.is_resident);
        if index.is_none() && is_recorded {
            if let Some(run) = self.working_set.find_member_run(address) {
                self.working_set.record_demand(&run, &view.region, now);
                self.working_set.record_hit(address);
                return Prediction { addresses: run, ..Prediction::for_page(address) };
            }
            self.working_set.record_miss();
        }
        let begins_run = index.is_none();
        let index = index.unwrap_or_else(|| self.sequences.begin_sequence(address, now));
        let sequence = &mut self.sequences.entries[index];
        let advance = sequence.advance_to(address, now);
        sequence.access = fault.access;
        let has_parallel_sequences = sequence.is_long() && self.has_parallel_sequences(index);
        if fault.access == Access::Read && !has_parallel_sequences {
            self.follow_pass(index, fault, advance, view.stored_bytes);
        }
        let is_transient = self.evict_behind_scan(index, fault, view);
        let sequence = &mut self.sequences.entries[index];
        // A single reader may turn out to be a pass.
        sequence.uses_huge_pages = sequence.length >= MIN_HUGE_RESTORE_BYTES
            && !is_transient
            && (fault.access != Access::Read || has_parallel_sequences);
        let mut added_pages = self.extend_window(index, is_transient, view);
        if is_recorded && self.sequences.entries[index].length < MAX_RUN_PAGES * PAGE_SIZE {
            if let Some(block) = self.find_dense_block(address, (&added_pages, begins_run), view) {
                let window = &mut self.sequences.entries[index].unclaimed;
                window.end = window.end.max(block.end);
                added_pages = block.start..window.end;
            }
            self.working_set.record_demand(&added_pages, &view.region, now);
        }
        let sequence = &self.sequences.entries[index];
        let step_starts = self.active_steps.iter().map(|step| step.start).filter(|start| *start > address);
        let end = if view.page_kind == PageKind::FreshHugeChunk {
            address + PAGE_SIZE
        } else {
            sequence.unclaimed.end
        };
        Prediction {
            addresses: address.min(added_pages.start)..step_starts.fold(end, usize::min),
            is_transient,
            has_parallel_sequences,
            bypass: self.predict_bypass(index, view),
            timeout: self.choose_timeout(index, is_transient),
        }
    }

    fn predict_bypass(&mut self, index: usize, view: &FaultView) -> Option<Addresses> {
        // Two full windows are shared among all writers.
        let max_bytes =
            2 * MAX_BYPASS_WINDOW / self.sequences.iterate_concurrent_lengths(index).count().max(2);
        let sequence = &mut self.sequences.entries[index];
        let (min_bytes, mapped_bytes) = match view.page_kind {
            PageKind::FreshHugeChunk => (MIN_HUGE_BYPASS_BYTES, CHUNK_SIZE),
            _ if self.can_bypass_base_pages => (MIN_BASE_BYPASS_BYTES, PAGE_SIZE),
            _ => (usize::MAX, PAGE_SIZE),
        };
        if sequence.access == Access::Read || view.page_kind == PageKind::Stored {
            sequence.length_before_writes = sequence.length + mapped_bytes;
        }
        let written_bytes = sequence.length.saturating_sub(sequence.length_before_writes);
        let start = get_chunk_start(sequence.position);
        let end = start + written_bytes.min(max_bytes).next_multiple_of(CHUNK_SIZE) + CHUNK_SIZE;
        (self.can_bypass && written_bytes >= min_bytes).then(|| intersect(&(start..end), &view.region))
    }

    /// Records that the kernel serves the thread of the fault at `address` up to `end`.
    pub fn record_bypass(&mut self, address: usize, end: usize) {
        for sequence in self.sequences.entries.iter_mut().filter(|sequence| sequence.position == address) {
            (sequence.unclaimed, sequence.is_bypassed) = (end..end, true);
        }
    }

    /// See [`DenseBlocks::record_fault`]. Steady traffic fills no blocks, which would bring back its cold pages.
    fn find_dense_block(
        &mut self,
        address: usize,
        run: (&Addresses, bool),
        view: &FaultView,
    ) -> Option<Addresses> {
        if !self.working_set.is_waking_up() || view.is_memory_short {
            self.dense_blocks.clear();
            return None;
        }
        let block = self.dense_blocks.record_fault(address, run, view.count_evicted_pages)?;
        Some(intersect(&block, &view.region))
    }

    fn follow_pass(&mut self, index: usize, fault: &Fault, advance: Advance, stored_bytes: usize) {
        let sizes = (stored_bytes, self.part_size);
        if self.sequences.entries[index].length >= MIN_PASS_SEQUENCE_BYTES
            && let Some(range) =
                self.pass.record_sequential_read(fault.address, advance, sizes, fault.event_time)
        {
            self.eviction_queue.push_range(range);
        }
    }

    /// Queues what sequence `index` has left behind outside a pass, and returns whether its next pages will leave. The
    /// guest's own scans lose their pages once they have taken more memory than is left, so that they displace no others.
    fn evict_behind_scan(&mut self, index: usize, fault: &Fault, view: &FaultView) -> bool {
        let (sequence, part_size) = (&mut self.sequences.entries[index], self.part_size);
        let is_in_pass =
            fault.access == Access::Read && self.pass.is_in_pass(fault.address, fault.event_time);
        let end = fault.address.saturating_sub(PAGE_SIZE) / part_size * part_size;
        if fault.access == Access::Write || is_in_pass {
            sequence.evicted_end = None;
        } else if let Some(evicted_end) =
            sequence.evicted_end.as_mut().filter(|evicted_end| **evicted_end < end)
        {
            self.eviction_queue.push_range(std::mem::replace(evicted_end, end)..end);
        } else if sequence.is_long()
            && sequence.length > view.spare_bytes
            && view.page_kind == PageKind::Stored
        {
            sequence.evicted_end.get_or_insert(fault.address);
        }
        sequence.is_transient = is_in_pass || sequence.evicted_end.is_some();
        if sequence.is_transient {
            self.reader_thread_id = fault.thread_id;
        }
        sequence.is_transient
    }

    /// Returns the pages that the window of sequence `index` has gained.
    fn extend_window(&mut self, index: usize, is_transient: bool, view: &FaultView) -> Addresses {
        let is_long = self.sequences.entries[index].is_long();
        let sharing_count =
            if is_long { self.sequences.iterate_concurrent_lengths(index).count() } else { 1 };
        let sequence = &mut self.sequences.entries[index];
        let (address, length) = (sequence.position, sequence.length);
        let run_pages = match view.page_kind {
            PageKind::FreshHugeChunk => {
                let end = (get_chunk_start(address) + CHUNK_SIZE).min(view.region.end);
                sequence.unclaimed = end..end;
                return address..address;
            }
            PageKind::PreservedHole => Some(length / PAGE_SIZE + 1),
            PageKind::Untouched => find_next_checkpoint(length / PAGE_SIZE),
            PageKind::Stored => {
                self.run_lengths.record_fault(&mut sequence.run, length / PAGE_SIZE, view.is_memory_short)
            }
        };
        // Two full windows keep all workers busy.
        let max_window = if is_transient {
            3 * self.part_size / sharing_count
        } else {
            2 * MAX_WINDOW / sharing_count.max(2)
        };
        let end = match run_pages {
            Some(page_count) => address + page_count * PAGE_SIZE - length,
            None => (address + (length / 2).min(max_window).max(STEP_SIZE)).next_multiple_of(STEP_SIZE),
        };
        let previous_end = sequence.unclaimed.end;
        sequence.unclaimed.end = end.min(view.region.end).max(previous_end);
        sequence.unclaimed.start = sequence.unclaimed.start.max(address + PAGE_SIZE);
        previous_end..sequence.unclaimed.end
    }

    fn has_parallel_sequences(&self, index: usize) -> bool {
        let lengths = self.sequences.iterate_concurrent_lengths(index);
        let max_bytes = lengths.clone().max().unwrap_or(0);
        lengths.sum::<usize>() - max_bytes >= MAX_WINDOW.max(max_bytes / 2)
    }

    /// Whether more pages await their eviction than there are copies for.
    fn is_backlogged(&self) -> bool {
        self.eviction_queue.sum_bytes() + self.evicting_bytes > 2 * self.part_size
    }

    /// A fault waits once: for the worker that is decoding its page, or for the eviction that it outruns.
    fn choose_timeout(&mut self, index: usize, is_transient: bool) -> Option<Duration> {
        let is_backlogged = is_transient && self.is_backlogged();
        let sequence = &mut self.sequences.entries[index];
        let address = sequence.position;
        let timeout = if sequence.has_waited {
            None
        } else if let Some(step) = self.active_steps.iter().find(|step| step.contains(&address)) {
            Some(if step.len() == CHUNK_SIZE { HUGE_STEP_TIMEOUT } else { STEP_TIMEOUT })
        } else if is_backlogged {
            self.throttled_addresses.truncate(MAX_STEP_COUNT);
            self.throttled_addresses.insert(0, address);
            Some(EVICTION_TIMEOUT)
        } else {
            None
        };
        sequence.has_waited |= timeout.is_some();
        timeout
    }

    /// Records that the fault at `address` restores `run`. The workers get the rest of its window if `may_prefetch`.
    pub fn claim_run(&mut self, address: usize, run: &Addresses, may_prefetch: bool) {
        let sequences = self.sequences.entries.iter_mut();
        for sequence in sequences.filter(|sequence| sequence.position == address) {
            sequence.unclaimed.start = run.end.clamp(sequence.unclaimed.start, sequence.unclaimed.end);
            sequence.may_prefetch = may_prefetch;
        }
        self.working_set.remove_queued_pages(run);
        if !may_prefetch {
            self.working_set.cancel_replay();
        }
    }

    /// The steps that wait for a worker, up to the most that can run at once.
    pub fn count_steps(&self) -> usize {
        let windows = self.sequences.entries.iter().filter(|sequence| sequence.needs_worker());
        let step_count = windows.map(|sequence| sequence.unclaimed.len().div_ceil(STEP_SIZE)).sum::<usize>()
            + self.count_eviction_steps()
            + self.working_set.count_steps(PREFETCH_STEP_PAGES, MAX_STEP_COUNT);
        step_count.min(MAX_STEP_COUNT)
    }

    pub fn count_eviction_steps(&self) -> usize {
        self.eviction_queue.sum_bytes().div_ceil(self.part_size)
    }

    /// Evicting comes first, so that it paces a pass. [`Self::finish_step`] must follow.
    pub fn claim_step(&mut self, view: &StepView) -> Option<Step> {
        if let Some(part) = self.eviction_queue.take_part(self.part_size) {
            self.evicting_bytes += part.len();
            return Some(Step::Evict(part));
        }
        let sequences = self.sequences.entries.iter_mut().filter(|sequence| sequence.needs_worker());
        let Some(sequence) = sequences.min_by_key(|sequence| sequence.unclaimed.start - sequence.position)
        else {
            return match self.working_set.take_dense_chunk(view.can_restore_huge_page) {
                Some(start) => Some(self.begin_huge_page(start, Access::ReadOrWrite)),
                None => self.working_set.take_pages(PREFETCH_STEP_PAGES, view.is_evicted).map(Step::Replay),
            };
        };
        let start = sequence.unclaimed.start;
        if sequence.uses_huge_pages && start.is_multiple_of(CHUNK_SIZE) && (view.can_restore_huge_page)(start)
        {
            sequence.unclaimed = start + CHUNK_SIZE..sequence.unclaimed.end.max(start + CHUNK_SIZE);
            let access = if sequence.access == Access::Write { Access::Write } else { Access::ReadOrWrite };
            return Some(self.begin_huge_page(start, access));
        }
        let addresses = split_aligned(&sequence.unclaimed, STEP_SIZE).next()?;
        sequence.unclaimed.start = addresses.end;
        self.active_steps.push(addresses.clone());
        Some(Step::Restore { addresses, access: sequence.access, is_transient: sequence.is_transient })
    }

    fn begin_huge_page(&mut self, start: usize, access: Access) -> Step {
        Step::RestoreHugePage { chunk: self.active_steps.push_mut(start..start + CHUNK_SIZE).clone(), access }
    }

    /// Returns the ranges in which faults may have waited for `step`.
    pub fn finish_step(&mut self, step: &Step) -> Vec<Addresses> {
        match step {
            Step::Restore { addresses, .. } | Step::RestoreHugePage { chunk: addresses, .. } => {
                self.active_steps.retain(|other| other != addresses);
                vec![addresses.clone()]
            }
            Step::Evict(part) => {
                self.evicting_bytes -= part.len();
                let count = if self.is_backlogged() { 0 } else { self.throttled_addresses.len() };
                self.throttled_addresses.drain(..count).map(get_page_range).collect()
            }
            Step::Replay(_) => Vec::new(),
        }
    }

    /// Leaves the workers nothing to restore. A sequence gets a new window at its next fault.
    pub fn cancel_queued_tasks(&mut self) {
        self.sequences.entries.iter_mut().for_each(Sequence::drop_window);
        self.working_set.cancel_replay();
    }

    /// The next fault continues no earlier activity.
    pub fn end_activity(&mut self) {
        self.sequences.entries.clear();
        self.working_set.end_wake_up();
        (self.pass, self.eviction_queue) = Default::default();
    }

    pub fn get_reuse_period(&self) -> Duration {
        self.reuse_period
    }

    pub fn set_reuse_period(&mut self, period: Duration) {
        self.reuse_period = period;
    }

    /// Records that a reader has left `part` behind, and returns whether to evict it. `history` is that of its chunk, or
    /// `None` if no page of `part` could leave.
    pub fn record_pass(
        &mut self,
        part: &Addresses,
        history: Option<&mut PassHistory>,
        now: Instant,
        is_thread_alive: impl FnOnce(usize) -> bool,
    ) -> bool {
        self.pass_time = Some(now);
        let reader = (self.reader_thread_id, self.reader_thread_id == self.main_thread_id);
        history
            .is_some_and(|history| history.record_pass(part, reader, is_thread_alive, self.reuse_period, now))
    }

    pub fn is_in_pass(&self, now: Instant) -> bool {
        self.pass_time.is_some_and(|time| now < time + self.reuse_period)
    }
}
