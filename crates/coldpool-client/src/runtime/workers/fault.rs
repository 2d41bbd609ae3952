//! The workers that read userfaultfd events and resolve the faults that need no disk.
//!
//! All of them wait in one edge-triggered epoll set, so the kernel wakes one per fault: the one that slept last,
//! whose caches are warm. That worker resolves the fault itself, without a hand-over.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use coldpool_linux::mapping::collapse_huge_pages;
use coldpool_linux::thread::request_low_latency;
use coldpool_linux::userfaultfd::{Event, MAX_EVENTS_PER_READ};

use super::lifecycle::{IDLE_TIMEOUT, SupervisorRequest, release_worker};
use crate::addresses::Addresses;
use crate::memory::ZeroedChunk;
use crate::runtime::events::{apply_events, read_pending_events};
use crate::runtime::faults::begin_next_fault;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::runtime::worker_counts::WorkerKind;
use crate::shard::{FaultTask, FaultWork, allocate_huge_page};
use crate::store::loader::Loader;

/// After two events this close together, a worker polls for as long instead of sleeping: waking an idle core costs
/// more than a fault that decodes nothing. `journal/fault-latency.md` has the measurements.
const SPIN_DURATION: Duration = Duration::from_micros(100);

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
            FaultWork::Restore(plan) => self.loader.load_pages(&mut plan.pages),
            FaultWork::AllocateChunk(_) => allocate_huge_page(&mut self.zeros, task.get_address()),
        }
    }

    pub fn finish_task(&mut self, state: &mut ClientState, task: FaultTask) -> Option<Addresses> {
        state.shard.finish_fault(task, self.loader.get_pages(), &mut self.zeros)
    }
}

pub struct FaultWorker {
    shared: Arc<Shared>,
    supervisor: Sender<SupervisorRequest>,
    buffers: FaultBuffers,
    events: Vec<Event>,
    /// `None` for the first worker, which stays.
    idle_timeout: Option<Duration>,
}

impl FaultWorker {
    pub fn new(shared: Arc<Shared>, supervisor: Sender<SupervisorRequest>) -> io::Result<Self> {
        let idle_timeout = (shared.lock().workers.get_count(WorkerKind::Fault) > 1).then_some(IDLE_TIMEOUT);
        let buffers = FaultBuffers::new(Loader::for_faults(shared.checksum_key)?);
        Ok(Self {
            shared,
            supervisor,
            buffers,
            events: Vec::with_capacity(MAX_EVENTS_PER_READ),
            idle_timeout,
        })
    }

    pub fn run(mut self) {
        request_low_latency();
        let mut idle_time = Instant::now();
        while !self.shared.is_shut_down() {
            let should_spin = idle_time.elapsed() < SPIN_DURATION;
            let wake_time = self.resolve_faults();
            idle_time = Instant::now();
            if !self.wait_for_work(wake_time, should_spin.then_some(idle_time + SPIN_DURATION)) {
                return release_worker(&self.shared, self.shared.lock(), WorkerKind::Fault);
            }
        }
        self.shared.fault_poller.wake_worker();
    }

    /// Returns false after the idle timeout.
    fn wait_for_work(&self, wake_time: Option<Instant>, spin_deadline: Option<Instant>) -> bool {
        let poller = &self.shared.fault_poller;
        if let Some(wake_time) = wake_time {
            poller.wait_for_event(Some(wake_time.saturating_duration_since(Instant::now())));
            return true;
        }
        while spin_deadline.is_some_and(|deadline| Instant::now() < deadline) {
            if poller.wait_for_event(Some(Duration::ZERO)) {
                return true;
            }
            thread::yield_now();
        }
        poller.wait_for_event(self.idle_timeout)
    }

    /// Takes the lock once per task: to read events, finish the previous task and begin the next.
    /// Returns when a deferred fault must be woken.
    fn resolve_faults(&mut self) -> Option<Instant> {
        let (shared, mut finished_task) = (&*self.shared, None);
        loop {
            let mut state = shared.lock_with_spinning();
            // Reading before the previous task wakes its thread counts the faults that really overlap.
            // A backlog comes first, so that one read takes many events.
            let has_backlog = state.shard.faults.has_pending_faults();
            let now =
                if has_backlog { Instant::now() } else { read_events(shared, &mut state, &mut self.events) };
            let mut new_workers: Vec<_> = iter::from_fn(|| state.reserve_worker()).collect();
            let split_chunk =
                finished_task.take().and_then(|task| self.buffers.finish_task(&mut state, task));
            let task = begin_next_fault(&mut state);
            if state.shard.faults.may_be_discarding(now) {
                state.speculation.cancel_queued_tasks();
            }
            new_workers.extend(iter::from_fn(|| state.reserve_worker()));
            let wake_time = state.shard.faults.get_next_wake_time();
            let has_spare_faults =
                state.shard.faults.has_spare_faults(state.workers.get_count(WorkerKind::Fault));
            state.unlock_for_fault();
            if has_spare_faults {
                shared.fault_poller.wake_worker();
            }
            for kind in new_workers {
                let _ = self.supervisor.send(SupervisorRequest::SpawnWorker(kind, self.supervisor.clone()));
            }
            if let Some(chunk) = split_chunk {
                let _ = collapse_huge_pages(chunk);
            }
            match task {
                Some(task) => self.buffers.run_task(finished_task.insert(task)),
                None if has_backlog => {}
                None => return wake_time,
            }
        }
    }
}

/// Reads all events, since the epoll set reports only new ones. Returns the time of the read.
fn read_events(shared: &Shared, state: &mut ClientState, events: &mut Vec<Event>) -> Instant {
    loop {
        read_pending_events(&shared.handles, events);
        let (now, is_drained) = (Instant::now(), events.len() < MAX_EVENTS_PER_READ);
        apply_events(shared, state, events, now);
        if is_drained {
            return now;
        }
    }
}
