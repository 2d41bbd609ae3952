//! The thread that reads userfaultfd events and resolves them.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::thread::request_low_latency;
use coldpool_linux::userfaultfd::{Event, MAX_EVENTS_PER_READ};
use coldpool_segment::PAGE_SIZE;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::addresses::{CHUNK_PAGES, get_page_range};
use crate::error::abort_process;
use crate::page_state::PageState;
use crate::pager::{FaultOutcome, Pager};
use crate::restorer;
use crate::shared::Shared;
use crate::supervisor::SupervisorRequest;
use crate::wait_policy::{Wait, WaitPolicy};

/// Closing a descriptor does not end a `poll` on it, so only this timeout reveals a closed `shutdown_waker` to an
/// idle thread. The supervisor checks the userfaultfd more often.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_micros(20);
/// Limit on the time that a fault waits for a readahead worker.
const MAX_STEP_WAIT: Duration = Duration::from_millis(1);
/// An upper estimate of the time that the kernel takes to drop a discarded page.
const PAGE_DISCARD_DURATION: Duration = Duration::from_micros(2);

/// A fault that could not be resolved when it was read. Its thread is woken at `wake_time`, and faults again
/// if it still needs the page. Resolving it later instead could restore a page that has been evicted since.
struct DeferredFault {
    address: usize,
    wake_time: Instant,
}

enum FaultStatus {
    Finished { is_refault: bool },
    Deferred { wake_time: Instant },
}

pub struct FaultThread {
    shared: Arc<Shared>,
    supervisor: Sender<SupervisorRequest>,
    events: Vec<Event>,
    deferred_faults: Vec<DeferredFault>,
    /// Until then a discard may hold the mmap lock. Readahead's `mmap` calls would queue for it, and every
    /// woken guest thread behind them.
    discard_end_time: Instant,
}

impl FaultThread {
    pub fn new(shared: Arc<Shared>, supervisor: Sender<SupervisorRequest>) -> Self {
        Self {
            shared,
            supervisor,
            events: Vec::with_capacity(MAX_EVENTS_PER_READ),
            deferred_faults: Vec::with_capacity(MAX_EVENTS_PER_READ),
            discard_end_time: Instant::now(),
        }
    }

    pub fn run(mut self) {
        request_low_latency();
        let mut policy = WaitPolicy::new(Instant::now());
        loop {
            let wake_time = self.deferred_faults.iter().map(|fault| fault.wake_time).min();
            let now = Instant::now();
            let wait = wake_time.map_or_else(
                || policy.take_next_wait(now),
                |time| Wait::Sleep(time.saturating_duration_since(now)),
            );
            let timeout = match wait {
                Wait::Spin => Duration::ZERO,
                Wait::Sleep(timeout) => timeout,
                Wait::Idle => IDLE_TIMEOUT,
            };
            let mut descriptors = [
                PollFd::new(&self.shared.handles.guest_faults, PollFlags::IN),
                PollFd::new(&self.shared.shutdown_waker, PollFlags::IN),
            ];
            let _ = poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref());
            let [fault_flags, shutdown_flags] = descriptors.map(|descriptor| descriptor.revents());
            if fault_flags == PollFlags::IN || wake_time.is_some() {
                let start = Instant::now();
                let has_refault = self.handle_events();
                policy.record_events(start, Instant::now(), has_refault);
            } else if wait == Wait::Spin {
                thread::yield_now();
            } else if wait == Wait::Idle {
                self.shared.handles.check_userfaultfd();
            }
            if !shutdown_flags.is_empty() {
                if self.shared.pager.lock().table.get_region_bytes() > 0 {
                    abort_process("the program closed or replaced the client's descriptors");
                }
                return;
            }
        }
    }

    /// Reading a discard event releases its caller, so the read and the state change share one hold of the lock.
    /// Returns whether a stored page was restored.
    fn handle_events(&mut self) -> bool {
        let shared = &self.shared;
        let mut pager = shared.pager.lock();
        if let Err(errno) = shared.handles.guest_faults.read_events(&mut self.events) {
            abort_process(format_args!("cannot read the userfaultfd: {errno}"));
        }
        if self.events.is_empty() {
            // Another file under the same number can be readable forever.
            shared.handles.check_userfaultfd();
        }
        let event_time = Instant::now();
        for event in &self.events {
            if let Event::Remove(addresses) = event {
                pager.discard_range(addresses);
                let duration = PAGE_DISCARD_DURATION.mul_f64((addresses.len() / PAGE_SIZE) as f64);
                self.discard_end_time = self.discard_end_time.max(event_time + duration);
            }
        }
        let mut has_refault = false;
        for event in self.events.drain(..) {
            let Event::Fault { address, is_write } = event else { continue };
            match handle_fault(&mut pager, shared, address, is_write, event_time) {
                FaultStatus::Finished { is_refault } => has_refault |= is_refault,
                FaultStatus::Deferred { wake_time } => {
                    self.deferred_faults.push(DeferredFault { address, wake_time });
                }
            }
        }
        for fault in self.deferred_faults.extract_if(.., |fault| fault.wake_time <= event_time) {
            pager.readahead.stop_awaiting(fault.address);
            let _ = shared.handles.guest_faults.wake(get_page_range(fault.address));
        }
        if event_time < self.discard_end_time {
            pager.readahead.cancel();
        }
        let has_readahead = pager.readahead.get_unclaimed_bytes() > 0;
        let needs_worker = has_readahead && restorer::reserve_worker(&mut pager);
        shared.unlock(pager);
        if needs_worker {
            let _ = self.supervisor.send(SupervisorRequest::SpawnWorker);
        }
        if has_readahead {
            shared.readahead_condition.notify_all();
        }
        has_refault
    }
}

fn handle_fault(
    pager: &mut Pager,
    shared: &Shared,
    address: usize,
    is_write: bool,
    event_time: Instant,
) -> FaultStatus {
    let state = pager.table.get_state(address);
    let is_absent = state.is_some_and(|state| !state.is_charged());
    // A worker that is decoding the page wakes the guest itself. Racing it page by page would slow both.
    let status = if is_absent && pager.readahead.is_worth_awaiting(address) {
        FaultStatus::Deferred { wake_time: event_time + MAX_STEP_WAIT }
    } else {
        let outcome = pager.resolve_fault(address, is_write, event_time);
        if outcome == FaultOutcome::Obsolete {
            let _ = shared.handles.guest_faults.wake(get_page_range(address));
        }
        match outcome {
            FaultOutcome::Retry => FaultStatus::Deferred { wake_time: Instant::now() + RETRY_INTERVAL },
            _ => FaultStatus::Finished { is_refault: outcome == FaultOutcome::Refaulted },
        }
    };
    if is_absent && let Some(region) = pager.table.get_region(address) {
        // A first touch may have mapped a huge page.
        let rest_of_chunk = address..region.get_chunk_range(address).end;
        let is_huge =
            state == Some(PageState::Unpopulated) && region.get_chunk(address).counts.charged == CHUNK_PAGES;
        let mapped = if is_huge { rest_of_chunk } else { get_page_range(address) };
        let region_addresses = region.get_addresses();
        pager.readahead.record_fault(&mapped, is_write, &region_addresses);
    }
    status
}
