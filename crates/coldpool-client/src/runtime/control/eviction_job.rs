//! A queue of address ranges to evict. A storm waits here, as page numbers rather than copies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use coldpool_linux::sync::{Mutex, MutexGuard};
use coldpool_linux::thread::Yielder;
use coldpool_protocol::EvictionMode;
use coldpool_segment::{MAX_SEGMENT_PAGES, PAGE_SIZE};

use crate::addresses::{Addresses, CHUNK_SIZE, intersect, iterate_runs, split_aligned, subtract_pages};
use crate::page_state::PageState;
use crate::runtime::restorer::{Candidates, evict_clean_pages};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::ChunkFilter;

/// The delay before each retry of the huge pages that did not split. A split fails while a kernel thread holds
/// the page's lock or a reference. It also fails on a pinned page, which therefore costs a job the sum of these.
const BUSY_RETRY_DELAYS: [Duration; 4] = [
    Duration::from_millis(1),
    Duration::from_millis(4),
    Duration::from_millis(16),
    Duration::from_millis(64),
];
/// An operator's eviction repeats up to this many pages that return to RAM meanwhile, without an access.
const MAX_RETURNED_PAGES: usize = 1024;

/// Gives a caller its exact result after the deadline, while the control thread is busy with other work.
#[derive(Default)]
pub struct EvictionProgress {
    /// Held from a check of the deadline until the pages that then leave RAM are counted.
    step_lock: Mutex<()>,
    evicted_count: AtomicUsize,
}

impl EvictionProgress {
    pub fn lock_step(&self) -> MutexGuard<'_, ()> {
        self.step_lock.lock()
    }

    pub fn get_evicted_count(&self) -> usize {
        let _step = self.lock_step();
        self.evicted_count.load(Ordering::Relaxed)
    }
}

pub enum JobOrigin {
    /// `evict_range`, which waits for the number of evicted pages.
    Caller {
        deadline: Option<Instant>,
        progress: Arc<EvictionProgress>,
        reply: SyncSender<()>,
    },
    /// The operator's `evict` command.
    Operator {
        connection_index: u64,
    },
    IdleTracker,
    /// Memory is short.
    Pressure,
    /// The pages have returned from the disk.
    Unspilling,
}

impl JobOrigin {
    /// Whether only pages that are already staged are cold.
    pub fn takes_staged_only(&self) -> bool {
        matches!(self, Self::IdleTracker | Self::Pressure)
    }

    /// Whether a batch that saves little is dropped. Its pages then stay where one write can spill them.
    pub fn needs_gain(&self) -> bool {
        matches!(self, Self::Pressure | Self::Unspilling)
    }
}

pub struct EvictionJob {
    pub origin: JobOrigin,
    /// Each range lies in one region.
    ranges: VecDeque<Addresses>,
    /// All ranges of an explicit eviction.
    requested_ranges: Vec<Addresses>,
    /// This many of the first `ranges` have yet to be searched for clean pages.
    unsearched_count: usize,
    /// Parts of huge pages that did not split, and for the operator pinned pages too. They are in no batch and not
    /// in `ranges`, so none is counted twice.
    busy_parts: Vec<Addresses>,
    busy_retry_count: usize,
    /// Bitmaps of the pages in a caller's `evicted_count`, by page number divided by 128.
    counted_pages: BTreeMap<usize, u128>,
    /// Idle parts whose batch was dropped for lack of gain.
    pub incompressible_parts: Vec<Addresses>,
    /// Pages of an explicit eviction whose batch was dropped for lack of gain.
    pub kept_count: usize,
    /// The pages that have been restored while the operator's job ran, to free their segments.
    returned_pages: BTreeSet<usize>,
    /// Those that it has yet to queue again, and the number of those that it has given up.
    unqueued_pages: Vec<usize>,
    abandoned_count: usize,
    /// More pages are about to return.
    is_release_running: bool,
    pub evicted_count: usize,
    /// Why the job ended before its last page.
    pub error: Option<String>,
    /// False while pages are retried whose references did not match.
    pub may_deduplicate: bool,
}

impl EvictionJob {
    pub fn new(origin: JobOrigin, ranges: Vec<Addresses>) -> Self {
        let is_explicit = matches!(origin, JobOrigin::Caller { .. } | JobOrigin::Operator { .. });
        Self {
            origin,
            requested_ranges: if is_explicit { ranges.clone() } else { Vec::new() },
            unsearched_count: ranges.len(),
            ranges: ranges.into(),
            busy_parts: Vec::new(),
            busy_retry_count: 0,
            counted_pages: BTreeMap::new(),
            incompressible_parts: Vec::new(),
            kept_count: 0,
            returned_pages: BTreeSet::new(),
            unqueued_pages: Vec::new(),
            abandoned_count: 0,
            is_release_running: false,
            evicted_count: 0,
            error: None,
            may_deduplicate: true,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        match self.origin {
            JobOrigin::Caller { deadline, .. } => deadline,
            _ => None,
        }
    }

    /// A job without a caller shares its result with no one.
    pub fn get_progress(&self) -> Arc<EvictionProgress> {
        match &self.origin {
            JobOrigin::Caller { progress, .. } => Arc::clone(progress),
            _ => Arc::default(),
        }
    }

    pub fn has_expired(&self) -> bool {
        self.get_deadline().is_some_and(|deadline| deadline <= Instant::now())
    }

    /// A page can leave RAM again after it has returned from the disk. A caller's result counts it once.
    pub fn record_evicted_pages(&mut self, addresses: &[usize]) {
        let JobOrigin::Caller { progress, .. } = &self.origin else {
            self.evicted_count += addresses.len();
            return;
        };
        for number in addresses.iter().map(|address| address / PAGE_SIZE) {
            let (bitmap, mask) = (self.counted_pages.entry(number / 128).or_default(), 1 << (number % 128));
            self.evicted_count += usize::from(*bitmap & mask == 0);
            *bitmap |= mask;
        }
        progress.evicted_count.store(self.evicted_count, Ordering::Relaxed);
    }

    /// Keeps the idle tracker from finding the incompressible parts cold again soon.
    pub fn mark_incompressible_parts(&self, state: &mut ClientState) {
        for part in &self.incompressible_parts {
            state.shards[part.start].finish_eviction(part.start, true);
        }
    }

    pub fn may_have_clean_pages(&self) -> bool {
        self.unsearched_count > 0
    }

    /// Evicts the clean pages of one chunk, which need no credit. Returns false once no chunk is left; the other
    /// pages are then in their original order.
    pub fn evict_clean_chunk(&mut self, shared: &Shared) -> bool {
        let progress = self.get_progress();
        let _step = progress.lock_step();
        while self.unsearched_count > 0
            && !self.has_expired()
            && let Some(range) = self.ranges.pop_front()
        {
            let is_enabled = *shared.eviction_mode.lock() == EvictionMode::On;
            let state = shared.lock();
            let is_evictable = is_enabled
                && state.core.account.count_evictable_pages() > 0
                && !state.shards.is_protected(range.start);
            let chunk = state.shards.find_chunk(ChunkFilter::Kept, range.clone()).filter(|_| is_evictable);
            drop(state);
            let Some(part) = chunk.map(|chunk| intersect(&chunk, &range)) else {
                self.unsearched_count -= 1;
                self.ranges.push_back(range);
                continue;
            };
            let candidates =
                if self.origin.takes_staged_only() { Candidates::Staged } else { Candidates::All };
            let evicted_pages = evict_clean_pages(shared, None, &part, candidates);
            self.record_evicted_pages(&evicted_pages);
            self.ranges.extend(subtract_pages(&(range.start..part.end), &evicted_pages));
            if part.end < range.end {
                self.ranges.push_front(part.end..range.end);
            } else {
                self.unsearched_count -= 1;
            }
            return true;
        }
        self.unsearched_count = 0;
        false
    }

    /// Drops leading chunks without a candidate page, and returns [`Self::count_remaining_pages`].
    pub fn skip_to_candidates(&mut self, shared: &Shared) -> usize {
        let mut yielder = Yielder::default();
        while let Some(part) = self.pop_part() {
            if shared.run_step(&mut yielder, |state| self.list_candidates(state, &part).next().is_some()) {
                self.ranges.push_front(part);
                break;
            }
        }
        self.count_remaining_pages()
    }

    /// An upper bound, or at least as many as any batch takes.
    pub fn count_remaining_pages(&self) -> usize {
        let sums = self.ranges.iter().scan(0, |count, range| {
            (*count < MAX_SEGMENT_PAGES).then(|| *count += range.len() / PAGE_SIZE).map(|()| *count)
        });
        sums.last().unwrap_or(0)
    }

    /// Stages up to `page_count` pages from the front of the queue, and returns their ranges, each within one chunk.
    pub fn stage_pages(&mut self, shared: &Shared, mut page_count: usize) -> Vec<Addresses> {
        let (mut parts, mut yielder) = (Vec::new(), Yielder::default());
        while page_count > 0
            && let Some(mut part) = self.pop_part()
        {
            shared.run_step(&mut yielder, |state| {
                let excess_start = self.list_candidates(state, &part).nth(page_count);
                if let Some(end) = excess_start {
                    self.ranges.push_front(end..part.end);
                    part.end = end;
                }
                let candidate_count = self.list_candidates(state, &part).count();
                page_count -= candidate_count;
                if candidate_count == 0 {
                    return;
                }
                if self.origin.takes_staged_only()
                    || state.shards[&part].stage_range(&part)
                        && state.shards[part.start].split_staged_chunk(part.start)
                {
                    if matches!(self.origin, JobOrigin::Operator { .. }) {
                        let find_run = |start| {
                            state.shards[&part].get_table().find_run(&(start..part.end), PageState::can_stage)
                        };
                        self.busy_parts
                            .extend(std::iter::successors(find_run(part.start), |run| find_run(run.end)));
                    }
                    parts.push(part);
                } else {
                    let _ = state.shards[&part].unstage_range(&part);
                    self.busy_parts.push(part);
                }
            });
        }
        parts
    }

    /// Puts `parts` back at the front of the queue, without `evicted_pages`: if the guest has touched one of them
    /// since, it would be evicted and counted twice.
    pub fn requeue(&mut self, parts: &[Addresses], mut evicted_pages: Vec<usize>) {
        evicted_pages.sort_unstable();
        let ranges: Vec<_> = parts.iter().flat_map(|part| subtract_pages(part, &evicted_pages)).collect();
        ranges.into_iter().rev().for_each(|range| self.ranges.push_front(range));
    }

    /// Like [`Self::requeue`], for staged `parts`. Pages found cold stay staged, since that is their proof.
    pub fn return_parts(&mut self, shared: &Shared, parts: &[Addresses], evicted_pages: Vec<usize>) {
        if !self.origin.takes_staged_only() {
            unstage_parts(shared, parts);
        }
        self.requeue(parts, evicted_pages);
    }

    /// Spilled pages pass through RAM on their way to the pool, so an explicit eviction that ended without them
    /// would leave them resident. Queues those that have returned, and returns whether the job must continue.
    pub fn requeue_unspilled_pages(&mut self, shared: &Shared) -> bool {
        let mut state = shared.lock();
        self.ranges.extend(
            self.requested_ranges.iter().flat_map(|range| state.spill_thread.take_restored_pages(range)),
        );
        // A batch lists its pages in ascending order.
        self.ranges.make_contiguous().sort_unstable_by_key(|range| range.start);
        !self.ranges.is_empty()
            || shared.is_connected()
                && self.requested_ranges.iter().any(|range| {
                    state.core.expects_unspill(|| {
                        state.shards.find_chunk(ChunkFilter::Spilled, range.clone()).is_some()
                    })
                })
    }

    /// Says what remains after the last retry.
    fn describe_busy_parts(&self) -> Option<String> {
        let bytes: usize = self.busy_parts.iter().map(Addresses::len).sum();
        (bytes > 0)
            .then(|| format!("the kernel does not move {bytes} bytes, which are pinned or write-protected"))
    }

    /// Says why pages are in RAM at the end of the job.
    pub fn describe_remaining_pages(&self) -> Option<String> {
        let bytes = self.kept_count * PAGE_SIZE;
        let kept_pages = (bytes > 0).then(|| {
            format!("{bytes} bytes do not compress, and storing them would keep out VMs that max_overcommit admits")
        });
        kept_pages.or(self.describe_busy_parts()).or(self.describe_returned_pages())
    }

    /// The last pages of an old segment leave RAM again. Those of a segment that saves no memory would return again.
    pub fn record_returned_pages(&mut self, pages: &[usize], is_releasing: bool) {
        if !matches!(self.origin, JobOrigin::Operator { .. }) {
            return;
        }
        self.is_release_running = is_releasing;
        for page in pages {
            if self.returned_pages.len() < MAX_RETURNED_PAGES && self.returned_pages.insert(*page) {
                self.unqueued_pages.push(*page);
            } else {
                self.abandoned_count += 1;
            }
        }
    }

    /// Queues the pages that have returned for the first time, and returns whether the job must continue.
    pub fn requeue_returned_pages(&mut self) -> bool {
        if self.abandoned_count > 0 || self.is_release_running {
            return self.abandoned_count == 0;
        }
        self.unqueued_pages.sort_unstable();
        for run in iterate_runs(&std::mem::take(&mut self.unqueued_pages)) {
            let parts = self.requested_ranges.iter().map(|range| intersect(range, &run));
            self.ranges.extend(parts.filter(|part| !part.is_empty()));
        }
        !self.ranges.is_empty()
    }

    /// Says what has undone the operator's eviction, if anything.
    fn describe_returned_pages(&self) -> Option<String> {
        let bytes = (self.abandoned_count + self.unqueued_pages.len()) * PAGE_SIZE;
        (bytes > 0).then(|| format!("{bytes} bytes returned to RAM, because their segments saved no memory"))
    }

    /// Queues the busy parts, and returns the delay before their retry.
    /// Returns `None` if there are none, or no retry is left.
    pub fn requeue_busy_parts(&mut self) -> Option<Duration> {
        let delay = BUSY_RETRY_DELAYS.get(self.busy_retry_count).filter(|_| !self.busy_parts.is_empty())?;
        self.busy_retry_count += 1;
        // A batch lists its pages in ascending order.
        self.busy_parts.sort_unstable_by_key(|part| part.start);
        self.ranges.extend(self.busy_parts.drain(..));
        Some(*delay)
    }

    /// Returns `None` after the deadline: each part may wait for the lock behind faults that spill.
    fn pop_part(&mut self) -> Option<Addresses> {
        if self.has_expired() {
            return None;
        }
        let range = self.ranges.pop_front()?;
        let part = split_aligned(&range, CHUNK_SIZE).next()?;
        if part.end < range.end {
            self.ranges.push_front(part.end..range.end);
        }
        Some(part)
    }

    fn list_candidates<'a>(
        &self,
        state: &'a ClientState,
        part: &Addresses,
    ) -> impl Iterator<Item = usize> + use<'a> {
        let takes_resident = !self.origin.takes_staged_only();
        let region = state.shards[part.start]
            .get_table()
            .get_region(part.start)
            .filter(|region| region.restore_count == 0);
        let states = region.map(|region| region.iterate_states(part)).into_iter().flatten();
        states
            .filter(move |(_, state)| state.is_probed() || takes_resident && state.can_stage())
            .map(|(address, _)| address)
    }
}

pub fn unstage_parts(shared: &Shared, parts: &[Addresses]) {
    for part in parts {
        let mut state = shared.lock();
        let _ = state.shards[part].unstage_range(part);
        state.unlock_fair();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_shared, fill_page};

    #[test]
    fn requeued_parts_precede_the_queue_and_omit_evicted_pages() {
        let to_addresses = |pages: Addresses| pages.start * PAGE_SIZE..pages.end * PAGE_SIZE;
        let mut job =
            EvictionJob::new(JobOrigin::Operator { connection_index: 0 }, vec![to_addresses(20..30)]);
        let evicted_pages = [9, 1, 4, 5, 12].map(|page| page * PAGE_SIZE).into();
        job.requeue(&[1..8, 8..10, 12..13].map(to_addresses), evicted_pages);
        assert_eq!(job.ranges, [2..4, 6..8, 8..9, 20..30].map(to_addresses));
    }

    #[test]
    fn job_stages_nothing_after_its_deadline() {
        let (shared, mapping) = create_shared(1);
        fill_page(&mut shared.lock(), mapping.get_addresses().start);
        for (deadline, expected_count) in [(Some(Instant::now()), 0), (None, 1)] {
            let origin = JobOrigin::Caller {
                deadline,
                progress: Arc::default(),
                reply: std::sync::mpsc::sync_channel(1).0,
            };
            EvictionJob::new(origin, vec![mapping.get_addresses()]).stage_pages(&shared, 1);
            assert_eq!(shared.lock().core.account.get_page_counts().staged, expected_count);
        }
    }
}
