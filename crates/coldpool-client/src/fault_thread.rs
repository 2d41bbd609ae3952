//! The thread that reads userfaultfd events and resolves them.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::thread::request_low_latency;
use coldpool_linux::userfaultfd::{Event, MAX_EVENTS_PER_READ};
use coldpool_segment::PAGE_SIZE;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use crate::addresses::get_page_range;
use crate::error::abort_process;
use crate::page_state::PageState;
use crate::pager::{FaultOutcome, Pager};
use crate::restorer;
use crate::shared::Shared;
use crate::supervisor::SupervisorRequest;

/// How often an idle thread checks that the program has not closed or replaced the userfaultfd.
const IDLE_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
const RETRY_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000 };
/// After two events this close together, the thread polls for as long instead of sleeping: waking an idle
/// core costs more than a whole fault.
const SPIN_DURATION: Duration = Duration::from_micros(100);
/// An upper estimate of the time that the kernel takes to drop a discarded page.
const PAGE_DISCARD_DURATION: Duration = Duration::from_micros(2);

struct Fault {
    address: usize,
    is_write: bool,
    event_time: Instant,
}

pub struct FaultThread {
    shared: Arc<Shared>,
    supervisor: Sender<SupervisorRequest>,
    inode_number: u64,
    events: Vec<Event>,
    /// Faults that were read and are not yet resolved.
    faults: Vec<Fault>,
    /// Until then a discard may hold the mmap lock. Readahead's `mmap` calls would queue for it, and every
    /// woken guest thread behind them.
    discard_end_time: Instant,
}

impl FaultThread {
    pub fn new(shared: Arc<Shared>, supervisor: Sender<SupervisorRequest>) -> Result<Self, Errno> {
        Ok(Self {
            inode_number: rustix::fs::fstat(&shared.handles.guest_faults)?.st_ino,
            shared,
            supervisor,
            events: Vec::with_capacity(MAX_EVENTS_PER_READ),
            faults: Vec::with_capacity(MAX_EVENTS_PER_READ),
            discard_end_time: Instant::now(),
        })
    }

    pub fn run(mut self) {
        request_low_latency();
        let mut idle_since = Instant::now();
        let mut should_spin = false;
        loop {
            let is_spinning = should_spin && idle_since.elapsed() < SPIN_DURATION;
            let timeout = match (is_spinning, self.faults.is_empty()) {
                (true, _) => Timespec::default(),
                (false, true) => IDLE_TIMEOUT,
                (false, false) => RETRY_TIMEOUT,
            };
            let mut descriptors = [
                PollFd::new(&self.shared.handles.guest_faults, PollFlags::IN),
                PollFd::new(&self.shared.shutdown_waker, PollFlags::IN),
            ];
            let _ = poll(&mut descriptors, Some(&timeout));
            let [fault_flags, shutdown_flags] = descriptors.map(|descriptor| descriptor.revents());
            if fault_flags == PollFlags::IN || !self.faults.is_empty() {
                should_spin = idle_since.elapsed() < SPIN_DURATION;
                self.handle_events();
                idle_since = Instant::now();
            } else if is_spinning {
                thread::yield_now();
            } else {
                self.check_userfaultfd();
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
    fn handle_events(&mut self) {
        let shared = &self.shared;
        let mut pager = shared.pager.lock();
        if let Err(errno) = shared.handles.guest_faults.read_events(&mut self.events) {
            abort_process(format_args!("cannot read the userfaultfd: {errno}"));
        }
        if self.events.is_empty() {
            // Another file under the same number can be readable forever.
            self.check_userfaultfd();
        }
        let event_time = Instant::now();
        for event in self.events.drain(..) {
            match event {
                Event::Remove(addresses) => {
                    pager.discard_range(&addresses);
                    let duration = PAGE_DISCARD_DURATION.mul_f64((addresses.len() / PAGE_SIZE) as f64);
                    self.discard_end_time = self.discard_end_time.max(event_time + duration);
                }
                Event::Fault { address, is_write } => {
                    self.faults.push(Fault { address, is_write, event_time })
                }
            }
        }
        self.faults.retain(|fault| {
            let outcome = resolve_fault(&mut pager, fault);
            if outcome == FaultOutcome::Obsolete {
                let _ = shared.handles.guest_faults.wake(get_page_range(fault.address));
            }
            outcome == FaultOutcome::Retry
        });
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
    }

    /// The keeper thread holds the file open, so faults stay blocked until this check stops the process.
    fn check_userfaultfd(&self) {
        let status = rustix::fs::fstat(&self.shared.handles.guest_faults);
        if !status.is_ok_and(|status| status.st_ino == self.inode_number) {
            abort_process("the program closed or replaced the client's userfaultfd");
        }
    }
}

fn resolve_fault(pager: &mut Pager, fault: &Fault) -> FaultOutcome {
    let address = fault.address;
    let state = pager.table.get_state(address);
    let outcome = pager.resolve_fault(address, fault.is_write, fault.event_time);
    if outcome == FaultOutcome::Resolved
        && state.is_some_and(|state| !state.is_staged())
        && let Some(region) = pager.table.get_region(address)
    {
        // The next fault of a sequential reader comes after whatever is mapped already.
        let rest_of_chunk = address..region.get_chunk_range(address).end;
        let mapped_run = region.find_run(&rest_of_chunk, |state| state == PageState::Resident);
        let is_fresh = state == Some(PageState::Unpopulated);
        let mapped_end = mapped_run.filter(|_| is_fresh).map_or(address + PAGE_SIZE, |run| run.end);
        let region_addresses = region.get_addresses();
        pager.readahead.record_fault(address, mapped_end, &region_addresses);
    }
    outcome
}
