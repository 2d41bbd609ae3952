//! The faults that were read and are not resolved yet, and the steps of each that need the lock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coldpool_linux::thread::is_own_thread;
use coldpool_linux::userfaultfd::Event;
use coldpool_segment::{PAGE_SIZE, Page};

use super::Pager;
use super::failures::KernelBusy;
use super::restoring::{InstallError, RestoreError, RestorePlan};
use crate::addresses::{Addresses, CHUNK_SIZE, get_page_range};
use crate::heuristics::readahead::{RegionView, STEP_SIZE, Step};
use crate::memory::ZeroedChunk;
use crate::page_state::{Access, FaultAction, PageState, Transition};
use crate::runtime::workers::WorkerKind;

/// How soon a fault is repeated after the kernel could not take its page.
const RETRY_INTERVAL: Duration = Duration::from_micros(20);
/// Limit on the time that a fault waits for a readahead worker.
const MAX_STEP_WAIT: Duration = Duration::from_millis(1);
/// The same limit for a long sequential reader: about the time that it would take to fault through a step.
const MAX_STREAM_WAIT: Duration = Duration::from_millis(16);
/// Parallel readers have stopped after this long without a fault.
const PARALLEL_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// An upper estimate of the time that the kernel takes to drop a discarded page.
const PAGE_DISCARD_DURATION: Duration = Duration::from_micros(2);

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub(super) address: usize,
    pub(super) thread_id: usize,
    pub(super) access: Access,
    /// When the event was read.
    event_time: Instant,
    /// No attempt to map a huge page has failed.
    may_map_huge_page: bool,
    /// The worker that takes the fault may wait for the disk.
    may_block: bool,
    /// When it first waited for memory. Others can take the memory for which it is resumed.
    pub(super) wait_start_time: Option<Instant>,
}

/// The work of one fault outside the lock.
pub enum FaultWork {
    Restore(RestorePlan),
    /// Allocate a huge page for the untouched chunk, whose allowance is reserved.
    AllocateChunk,
}

/// The pages that a task will map and wake, and the state for which it was planned.
#[derive(Clone, PartialEq, Eq)]
struct Claim {
    addresses: Addresses,
    state: PageState,
}

pub struct FaultTask {
    fault: Fault,
    claim: Claim,
    pub work: FaultWork,
}

impl FaultTask {
    pub fn get_address(&self) -> usize {
        self.fault.address
    }
}

#[derive(Default)]
pub struct FaultQueue {
    pending: VecDeque<Fault>,
    /// Faults on spilled pages. They have workers of their own, so that no other fault waits for the disk.
    disk: VecDeque<Fault>,
    active: Vec<Claim>,
    /// Faults that could not be resolved, and when to wake them. A thread faults again if it still needs the
    /// page. Resolving it later instead could restore a page that has been evicted since.
    deferred: Vec<(Fault, Instant)>,
    /// The total time from the events of those faults until they were woken.
    pub(super) deferred_duration: Duration,
    /// The thread of the latest sequential read fault.
    pub(super) reader_thread_id: usize,
    /// Ranges whose waiters are woken when the lock is released.
    ready: Vec<Addresses>,
    /// Until then a discard may hold the mmap lock. A new thread would queue for it, and every woken guest
    /// thread behind that.
    discard_end_time: Option<Instant>,
    /// The latest fault of one of several threads that read in order.
    parallel_read_time: Option<Instant>,
}

impl FaultQueue {
    pub fn has_pending_faults(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Whether a fault is queued while one of `worker_count` fault workers has no task.
    pub fn has_spare_faults(&self, worker_count: usize) -> bool {
        self.has_pending_faults() && self.count_outstanding()[0] - self.pending.len() < worker_count
    }

    /// The faults that are queued or in progress: those that need no disk, and those that do.
    pub fn count_outstanding(&self) -> [usize; 2] {
        let disk_count =
            self.active.iter().filter(|claim| matches!(claim.state, PageState::Spilled(_))).count();
        [self.pending.len() + self.active.len() - disk_count, self.disk.len() + disk_count]
    }

    /// Whether a fault on the page at `address` is queued or in progress.
    pub(super) fn is_outstanding(&self, address: usize) -> bool {
        self.pending.iter().chain(&self.disk).any(|fault| fault.address == address)
            || self.active.iter().any(|claim| claim.addresses.contains(&address))
            || self.deferred.iter().any(|(fault, _)| fault.address == address)
    }

    /// Wakes the waiters of `addresses` once the lock is released.
    pub fn mark_ready(&mut self, addresses: Addresses) {
        self.ready.push(addresses);
    }

    /// Queues `faults`, which have waited for memory, before all others. That wait is not part of their latency.
    pub(super) fn resume_faults(&mut self, faults: &[Fault]) {
        for fault in faults.iter().rev() {
            self.pending.push_front(Fault { event_time: Instant::now(), may_block: false, ..*fault });
        }
    }

    pub fn has_disk_faults(&self) -> bool {
        !self.disk.is_empty()
    }

    /// Gives the faults on spilled pages to the other workers, because no disk worker could be started.
    pub fn requeue_disk_faults(&mut self) {
        self.pending.extend(self.disk.drain(..));
    }

    pub fn get_next_wake_time(&self) -> Option<Instant> {
        self.deferred.iter().map(|(_, wake_time)| *wake_time).min()
    }

    /// Unmapping a zero page interrupts every running thread, under the lock. That is worth it behind a VMM's
    /// pass, but would stall parallel readers, so theirs stay until they pause or the allowance is needed.
    pub fn may_unmap_zero_pages(&self) -> bool {
        !self.has_parallel_readers()
    }

    pub fn has_parallel_readers(&self) -> bool {
        self.parallel_read_time.is_some_and(|time| time.elapsed() < PARALLEL_READ_TIMEOUT)
    }

    pub fn may_be_discarding(&self, now: Instant) -> bool {
        self.discard_end_time.is_some_and(|time| now < time)
    }
}

impl Pager {
    /// Reading a discard event releases its caller, so the caller read `events` under this hold of the lock.
    pub fn record_events(&mut self, events: impl Iterator<Item = Event>, event_time: Instant) {
        self.prefetcher.expire_windows(event_time);
        for event in events {
            match event {
                Event::Remove(addresses) => {
                    self.discard_range(&addresses);
                    let duration = PAGE_DISCARD_DURATION.mul_f64((addresses.len() / PAGE_SIZE) as f64);
                    self.faults.discard_end_time =
                        self.faults.discard_end_time.max(Some(event_time + duration));
                }
                Event::Remap { .. } | Event::Unmap(_) => unreachable!("follow_remaps removes these events"),
                Event::Fault { address, is_write, thread_id } => {
                    let access = match is_write {
                        false => Access::Read,
                        true if is_own_thread(thread_id) => Access::Write,
                        true => Access::ReadOrWrite,
                    };
                    let fault = Fault {
                        address,
                        thread_id,
                        access,
                        event_time,
                        may_map_huge_page: true,
                        may_block: false,
                        wait_start_time: None,
                    };
                    self.faults.pending.push_back(fault);
                }
            }
        }
        for (fault, _) in self.faults.deferred.extract_if(.., |(_, wake_time)| *wake_time <= event_time) {
            self.readahead.stop_awaiting(fault.address);
            self.faults.deferred_duration += fault.event_time.elapsed();
            self.faults.ready.push(get_page_range(fault.address));
        }
    }

    /// Returns the ranges whose waiters must repeat their access.
    pub fn take_ready_faults(&mut self) -> Vec<Addresses> {
        std::mem::take(&mut self.faults.ready)
    }

    /// Resolves pending faults until one needs work outside the lock. [`Self::finish_fault`] must follow.
    pub fn begin_next_fault(&mut self) -> Option<FaultTask> {
        std::iter::from_fn(|| self.faults.pending.pop_front().map(|fault| self.begin_fault(fault)))
            .flatten()
            .next()
    }

    /// Like [`Self::begin_next_fault`], for the faults on spilled pages.
    pub fn begin_next_disk_fault(&mut self) -> Option<FaultTask> {
        std::iter::from_fn(|| self.faults.disk.pop_front().map(|fault| self.begin_fault(fault)))
            .flatten()
            .next()
    }

    fn begin_fault(&mut self, fault: Fault) -> Option<FaultTask> {
        let address = fault.address;
        self.confirm_discard_of_page(address);
        let Some(state) = self.table.get_state(address) else {
            self.faults.ready.push(get_page_range(address));
            return None;
        };
        self.track_pin_reserve_owner(&fault);
        // Another thread, or this one before a signal, has asked for the page already.
        if self.faults.active.iter().any(|claim| claim.addresses.contains(&address) && claim.state == state) {
            return None;
        }
        if state.is_staged() && self.must_await_refill(&fault) {
            self.add_memory_waiter(fault);
            return None;
        }
        if state.is_staged()
            && let Some(wake_time) = self.get_throttle_deadline(fault.event_time)
        {
            self.faults.deferred.push((fault, wake_time));
            return None;
        }
        // A touch proves a page hot, unless a read-only pass reads it a second time, or it was staged before the access
        // that brought it back had completed.
        if matches!(state, PageState::StagedKept(_))
            && !self.is_in_pass(fault.event_time)
            && !self.victim_clock.is_protected(address)
        {
            self.apply(address, Transition::Forget);
        }
        self.victim_clock.protect_page(address);
        match state.plan_fault() {
            FaultAction::Unstage => {
                if let Err(error) = self.return_touched_page(address, fault.event_time) {
                    self.end_failed_fault(fault, &error.into());
                }
                return None;
            }
            FaultAction::Poison => {
                let result = self.poison_page(address);
                self.wake_unless_busy(fault, result);
                return None;
            }
            FaultAction::ReadSpill(_) if !fault.may_block => {
                if self.faults.disk.iter().all(|queued| queued.address != address) {
                    self.faults.disk.push_back(Fault { may_block: true, ..fault });
                }
                return None;
            }
            FaultAction::InstallZeros if fault.access == Access::Read && self.map_zero_chunk(address) => {
                let chunk = self.get_region_mut(address).get_chunk_range(address);
                self.record_absent_fault(&(address..chunk.end), &fault);
                return None;
            }
            _ => {}
        }
        if fault.access == Access::Read
            && !fault.may_block
            && self.count_workers(WorkerKind::Readahead) > 0
            && self.readahead.throttle_pass(address)
        {
            self.faults.deferred.push((fault, fault.event_time + MAX_STEP_WAIT));
            return None;
        }
        // A worker that is decoding the page wakes the guest itself. Racing it page by page would slow both.
        if !state.is_charged()
            && !fault.may_block
            && let Some(timeout) = self.get_readahead_timeout(address)
        {
            self.faults.deferred.push((fault, fault.event_time + timeout));
            self.record_absent_fault(&(address..address), &fault);
            return None;
        }
        let (addresses, work) = self.plan_fault_work(fault, state)?;
        if !state.is_charged() {
            self.record_absent_fault(&(address..addresses.end), &fault);
        }
        if matches!(state, PageState::Evicted { .. }) {
            self.record_pool_fault(address, fault.event_time);
        }
        let claim = Claim { addresses, state };
        self.faults.active.push(claim.clone());
        Some(FaultTask { fault, claim, work })
    }

    /// How long a fault at `address` should wait for a readahead worker, if at all.
    fn get_readahead_timeout(&mut self, address: usize) -> Option<Duration> {
        let is_claimed = self.readahead.is_worth_awaiting(address);
        if !self.readahead.is_in_long_stream(address) {
            return is_claimed.then_some(MAX_STEP_WAIT);
        }
        let is_queued = self.readahead.is_unclaimed(address) && self.count_workers(WorkerKind::Readahead) > 0;
        (is_claimed || is_queued && self.has_spare_bytes(2 * STEP_SIZE)).then_some(MAX_STREAM_WAIT)
    }

    /// Ends `step`, and the wait of the faults on the pages that it has left absent.
    pub fn finish_readahead_step(&mut self, step: &Step) {
        self.readahead.finish_step(step);
        for (fault, _) in
            self.faults.deferred.extract_if(.., |(fault, _)| step.addresses.contains(&fault.address))
        {
            self.faults.deferred_duration += fault.event_time.elapsed();
            self.faults.ready.push(get_page_range(fault.address));
        }
    }

    /// Returns the work with the pages that it will map, or `None` if the fault waits for memory.
    fn plan_fault_work(&mut self, fault: Fault, state: PageState) -> Option<(Addresses, FaultWork)> {
        let address = fault.address;
        // As without the client, reading untouched memory allocates none.
        if fault.access != Access::Read
            && fault.may_map_huge_page
            && state == PageState::Unpopulated
            && self.table.is_fresh_huge_chunk(address)
            && self.has_available_bytes(CHUNK_SIZE)
        {
            self.reserved_bytes += CHUNK_SIZE;
            let chunk = self.get_region_mut(address).get_chunk_range(address);
            return Some((chunk, FaultWork::AllocateChunk));
        }
        (state.is_charged() || self.request_page_memory(fault)).then(|| {
            (get_page_range(address), FaultWork::Restore(self.plan_restore([address], fault.access)))
        })
    }

    fn record_absent_fault(&mut self, mapped: &Addresses, fault: &Fault) {
        let (region, counts) =
            (self.table.get_region(mapped.start).expect("the page is registered"), self.table.get_counts());
        let view = RegionView {
            addresses: region.get_addresses(),
            stored_bytes: (counts.evicted + counts.kept) * PAGE_SIZE,
            is_preserved_hole: region.get_state(mapped.start) == PageState::Unpopulated
                && !region.may_prefill(mapped.start),
            is_resident: |addresses| region.is_charged(&addresses),
        };
        self.readahead.record_fault(mapped, fault.access, &view);
        if fault.access == Access::Read && self.readahead.is_sequential_at(mapped.start) {
            self.faults.reader_thread_id = fault.thread_id;
        }
        if self.readahead.has_parallel_readers() {
            self.faults.parallel_read_time = Some(Instant::now());
        }
    }

    /// Maps what the worker has loaded into `contents` or allocated in `zeros`. Returns a chunk that got base pages,
    /// which the caller should collapse without the lock.
    pub fn finish_fault(
        &mut self,
        task: FaultTask,
        contents: &mut [Page],
        zeros: &mut Option<ZeroedChunk>,
    ) -> Option<Addresses> {
        let FaultTask { fault, claim, work } = task;
        self.faults.active.retain(|other| *other != claim);
        let is_unchanged = |pager: &Self| pager.table.get_state(fault.address) == Some(claim.state);
        match work {
            FaultWork::Restore(plan) => {
                let was_unchanged = is_unchanged(self);
                if let Some((_, error)) = self.finish_restore(plan, contents).pop() {
                    self.end_failed_fault(fault, &error);
                } else if !was_unchanged || is_unchanged(self) {
                    self.faults.ready.push(claim.addresses);
                } else if claim.state.is_stored() {
                    self.counters.refault_count += 1;
                    self.counters.refault_latency.record(fault.event_time.elapsed());
                }
                None
            }
            FaultWork::AllocateChunk => {
                self.reserved_bytes -= CHUNK_SIZE;
                let needs_collapse = self.install_fresh_chunk(&claim.addresses, zeros);
                if is_unchanged(self) {
                    self.faults.pending.push_back(Fault { may_map_huge_page: false, ..fault });
                }
                self.faults.ready.push(claim.addresses.clone());
                needs_collapse.then_some(claim.addresses)
            }
        }
    }

    /// Moves back the page at `address`, and the neighbours that its chunk's probe gives up with it.
    fn return_touched_page(&mut self, address: usize, event_time: Instant) -> Result<(), InstallError> {
        self.counters.probe_fault_count += 1;
        let region = self.get_region_mut(address);
        if matches!(region.get_state(address), PageState::Publishing(_)) {
            return Ok(self.unstage_run(&get_page_range(address)).map(drop)?);
        }
        let chunk = region.get_chunk_range(address);
        let addresses = region.get_chunk_mut(address).probe.record_touch(&chunk, address, Instant::now());
        let result = self.unstage_range(&addresses);
        self.get_region_mut(address).get_chunk_mut(address).probe.record_handling(event_time.elapsed());
        Ok(result?)
    }

    /// Wakes the waiters of a page that was not mapped, now or after a delay.
    fn end_failed_fault(&mut self, fault: Fault, error: &RestoreError) {
        let result = self.handle_restore_error(fault.address, error);
        self.wake_unless_busy(fault, result);
    }

    fn wake_unless_busy(&mut self, fault: Fault, result: Result<(), KernelBusy>) {
        match result {
            Ok(()) => self.faults.ready.push(get_page_range(fault.address)),
            Err(KernelBusy) => self.faults.deferred.push((fault, Instant::now() + RETRY_INTERVAL)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::addresses::iterate_pages;
    use crate::pager::victims::PROTECTED_FAULT_COUNT;
    use crate::runtime::restorer::Loader;
    use crate::test_support::create_shared;

    #[test]
    fn access_that_is_repeated_after_its_refault_keeps_the_stored_copy() {
        let (shared, mapping) = create_shared(1);
        let (mut pager, chunk) = (shared.pager.lock(), mapping.get_addresses());
        let mut loader = Loader::for_faults(shared.checksum_key).unwrap();
        let mut read_page = |pager: &mut Pager, address| {
            let event = Event::Fault { address, is_write: false, thread_id: 0 };
            pager.record_events([event].into_iter(), Instant::now());
            if let Some(mut task) = pager.begin_next_fault()
                && let FaultWork::Restore(plan) = &mut task.work
            {
                loader.load_pages(&mut plan.pages);
                pager.finish_fault(task, loader.get_pages(), &mut None);
            }
            pager.table.get_state(address).unwrap()
        };
        let pages: Vec<_> = iterate_pages(&chunk).step_by(2).take(PROTECTED_FAULT_COUNT + 1).collect();
        for &address in &pages {
            for transition in [Transition::Install, Transition::Stage, Transition::Fill([1; 4])] {
                pager.apply(address, transition);
            }
            read_page(&mut pager, address);
        }
        pager.stage_range(&chunk);
        assert!(matches!(read_page(&mut pager, pages[PROTECTED_FAULT_COUNT]), PageState::Kept(_)));
        assert_eq!(read_page(&mut pager, pages[0]), PageState::Resident);
    }

    #[test]
    fn wait_for_a_readahead_worker_counts_as_stall_time() {
        const WAIT_DURATION: Duration = Duration::from_secs(1);
        let (shared, mapping) = create_shared(1);
        let mut pager = shared.pager.lock();
        pager.get_region_mut(mapping.get_addresses().start).memory.properties.uses_huge_pages = false;
        let event_time = Instant::now() - WAIT_DURATION;
        let begin_fault = |pager: &mut Pager, address| {
            pager.record_events(
                [Event::Fault { address, is_write: true, thread_id: 0 }].into_iter(),
                event_time,
            );
            pager.begin_next_fault()
        };
        let step = iterate_pages(&mapping.get_addresses()).find_map(|address| {
            assert!(begin_fault(&mut pager, address).is_some());
            pager.readahead.claim_step(|_| false)
        });
        let step = step.unwrap();
        assert!(begin_fault(&mut pager, step.addresses.start).is_none());
        pager.finish_readahead_step(&step);
        assert!(pager.get_stall_duration() >= WAIT_DURATION);
    }
}
