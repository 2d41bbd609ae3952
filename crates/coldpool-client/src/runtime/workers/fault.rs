//! The workers that read userfaultfd events and resolve the faults that need no disk.
//!
//! All of them wait in one edge-triggered epoll set, so the kernel wakes one per fault: the one that slept last,
//! whose caches are warm. That worker resolves the fault itself, without a hand-over.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use coldpool_linux::mapping::collapse_huge_pages;
use coldpool_linux::thread::request_low_latency;
use coldpool_linux::userfaultfd::{Event, MAX_EVENTS_PER_READ};

use super::lifecycle::{IDLE_TIMEOUT, release_worker};
use super::pacing::{FaultPacing, MAX_BURST_GAP};
use crate::addresses::{Addresses, MAX_SHARD_COUNT};
use crate::memory::ZeroedChunk;
use crate::runtime::events::{apply_events, expire_speculation};
use crate::runtime::faults::begin_next_fault;
use crate::runtime::shared::Shared;
use crate::runtime::thread_requests::ThreadRequest;
use crate::runtime::worker_counts::WorkerKind;
use crate::shard::{FaultTask, FaultWork, Shard, allocate_huge_page};
use crate::store::loader::Loader;

/// After so many holds of one shard, a worker looks at the others. Their events may be waiting for a free worker.
const MAX_HOLDS_PER_TURN: usize = 16;

/// The buffers with which a worker does a fault's work outside the lock.
pub struct FaultBuffers {
    loader: Loader,
    zeros: Option<ZeroedChunk>,
}

impl FaultBuffers {
    pub fn new(loader: Loader) -> Self {
        Self { loader, zeros: None }
    }

    pub fn run_task(&mut self, task: &mut FaultTask) {
        match &mut task.work {
            FaultWork::Restore(plan) => plan.load_pages(&mut self.loader),
            FaultWork::AllocateChunk(_) => allocate_huge_page(&mut self.zeros, task.get_address()),
        }
    }

    pub fn finish_task(&mut self, shard: &mut Shard, task: FaultTask) -> Option<Addresses> {
        shard.finish_fault(task, self.loader.get_pages(), &mut self.zeros)
    }
}

pub struct FaultWorker {
    shared: Arc<Shared>,
    buffers: FaultBuffers,
    events: Vec<Event>,
    pacing: FaultPacing,
    /// `None` for the first worker, which stays.
    idle_timeout: Option<Duration>,
}

impl FaultWorker {
    pub fn new(shared: Arc<Shared>) -> io::Result<Self> {
        let idle_timeout = (shared.lock().workers.get_count(WorkerKind::Fault) > 1).then_some(IDLE_TIMEOUT);
        let buffers = FaultBuffers::new(Loader::for_faults(shared.checksum_key)?);
        Ok(Self {
            shared,
            buffers,
            events: Vec::with_capacity(MAX_EVENTS_PER_READ),
            pacing: FaultPacing::default(),
            idle_timeout,
        })
    }

    pub fn run(mut self) {
        request_low_latency();
        let mut shard_index = 0;
        while !self.shared.is_shut_down() {
            self.shared.thread_requests.abort_if_supervisor_killed();
            let wake_time = self.resolve_faults(shard_index);
            let idle_time = Instant::now();
            match self.wait_for_work(idle_time, wake_time) {
                Some(index) => shard_index = index,
                None => return release_worker(&self.shared, self.shared.lock(), WorkerKind::Fault),
            }
            self.pacing.record_gap(idle_time.elapsed());
        }
        self.shared.fault_poller.wake_worker();
    }

    /// Returns the shard at which to begin, or `None` after the idle timeout.
    fn wait_for_work(&mut self, idle_time: Instant, wake_time: Option<Instant>) -> Option<usize> {
        let poller = &self.shared.fault_poller;
        if let Some(wake_time) = wake_time {
            return poller.wait_for_event(Some(wake_time.saturating_duration_since(idle_time))).or(Some(0));
        }
        // Waking an idle core costs more than a fault that decodes nothing.
        let (mut should_poll, mut poll_time) = (self.pacing.begin_wait(), idle_time);
        while should_poll && poll_time < idle_time + MAX_BURST_GAP {
            if let Some(index) = poller.wait_for_event(Some(Duration::ZERO)) {
                return Some(index);
            }
            thread::yield_now();
            let now = Instant::now();
            should_poll = self.pacing.record_poll(now - std::mem::replace(&mut poll_time, now));
        }
        poller.wait_for_event(self.idle_timeout)
    }

    /// Serves shard `index`, and then in turn every other that has work. Returns when a deferred fault must be woken.
    pub fn resolve_faults(&mut self, mut index: usize) -> Option<Instant> {
        let shard_count = self.shared.get_shard_count();
        let mut due_shards = [false; MAX_SHARD_COUNT];
        loop {
            let wake_time = self.run_turn(index, &mut due_shards);
            if due_shards[index]
                && let Some(index) = self.shared.fault_poller.wait_for_event(Some(Duration::ZERO))
            {
                due_shards[index] = true;
            }
            match (1..=shard_count).map(|step| (index + step) % shard_count).find(|index| due_shards[*index])
            {
                Some(next_index) => index = next_index,
                None => return wake_time,
            }
        }
    }

    /// Takes the locks once per task: to read events, finish the previous task and begin the next. Marks the shards that
    /// have work left in `due_shards`, and returns when a deferred fault must be woken.
    fn run_turn(&mut self, index: usize, due_shards: &mut [bool]) -> Option<Instant> {
        let (shared, mut finished_task) = (&*self.shared, None);
        let max_hold_count = if shared.get_shard_count() > 1 { MAX_HOLDS_PER_TURN } else { usize::MAX };
        // Each event after the first read has an edge of its own in the epoll set.
        let (mut hold_count, mut has_read) = (0, false);
        loop {
            hold_count += 1;
            let (lock_time, is_in_burst) = (Instant::now(), self.pacing.is_in_burst());
            let (mut state, (read_time, finished_count, split_chunk)) =
                shared.lock_after_shard_step(index, |shard| {
                    // In a burst, reading before the previous task wakes its thread counts the faults that really
                    // overlap. A backlog comes first, so that one read takes many events.
                    let read_time = (!shard.faults.has_pending_faults() && (!has_read || is_in_burst))
                        .then(|| read_events(shared, index, shard, &mut self.events));
                    has_read |= read_time.is_some();
                    if let Some(time) = read_time.filter(|_| shard.faults.has_pending_faults()) {
                        shard.stall.record_wait(time - lock_time);
                    }
                    let finished_count = usize::from(finished_task.is_some());
                    (
                        read_time,
                        finished_count,
                        finished_task.take().and_then(|task| self.buffers.finish_task(shard, task)),
                    )
                });
            read_time.into_iter().for_each(|time| expire_speculation(&mut state, index, time));
            let mut new_workers = Vec::new();
            // A fault that has just ended counts, unless the next overlaps it by chance.
            let extra_count = if is_in_burst { finished_count.cast_signed() } else { -1 };
            let has_new_work =
                read_time.is_some() || state.shards.get_shard_mut(index).faults.has_pending_faults();
            let is_last_hold = hold_count >= max_hold_count;
            let task = if is_last_hold { None } else { begin_next_fault(&mut state, index) };
            let (now, faults) = (state.core.get_time(), state.shards.summarize_faults());
            if faults.may_be_discarding(now) {
                state.speculation.cancel_queued_tasks();
            }
            if has_new_work {
                new_workers.extend(iter::from_fn(|| state.reserve_worker(extra_count)));
            }
            if task.is_none() {
                due_shards[index] = is_last_hold;
                for (other_index, faults) in state.shards.iterate_fault_summaries().enumerate() {
                    due_shards[other_index] |= other_index != index && faults.has_due_faults(now);
                }
            }
            let has_spare_faults = faults.has_spare_faults(state.workers.get_count(WorkerKind::Fault));
            state.unlock_for_fault();
            if has_spare_faults {
                shared.fault_poller.wake_worker();
            }
            for kind in new_workers {
                shared.thread_requests.send_request(ThreadRequest::SpawnWorker(kind));
            }
            if let Some(chunk) = split_chunk {
                let _ = collapse_huge_pages(chunk);
            }
            match task {
                Some(task) => {
                    if finished_count > 0 {
                        self.pacing.record_gap(Duration::ZERO);
                    }
                    self.buffers.run_task(finished_task.insert(task));
                }
                None if !has_read && !is_last_hold => {}
                None => return faults.wake_time,
            }
        }
    }
}

/// Reads all events of shard `index`, since the epoll set reports only new ones. Returns the time of the read.
fn read_events(shared: &Shared, index: usize, shard: &mut Shard, events: &mut Vec<Event>) -> Instant {
    loop {
        shared.handles[index].read_events(events);
        let (now, is_drained) = (Instant::now(), events.len() < MAX_EVENTS_PER_READ);
        apply_events(shared, index, shard, events, now);
        if is_drained {
            return now;
        }
    }
}
