//! The control thread: an event loop over the service's socket, the API's requests and timers.
//! Nothing that a fault needs ever waits for it.

mod admission;
mod batch;
mod connection;
mod escrow;
mod eviction_job;
mod idle_tracker;
mod messages;
mod publisher;
mod relocation;
mod reporting;
mod request_cache;
mod session;

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::time::{Duration, Instant};

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::mapping::MappedArray;
use coldpool_protocol::{EvictionMode, MAX_MESSAGE_SIZE, VmName};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use self::admission::Admission;
use self::connection::Connection;
use self::escrow::Escrow;
use self::eviction_job::{EvictionJob, JobOrigin};
use self::idle_tracker::IdleTracker;
use self::publisher::Publisher;
use self::reporting::Reporter;
use self::session::Session;
use crate::addresses::Addresses;
use crate::endpoint::Endpoint;
use crate::error::{Context, Error};
use crate::page_table::Region;
use crate::shared::Shared;

/// How soon a send is repeated that the kernel refused for too many descriptors in flight.
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub enum Request {
    /// Replies once the client is connected, or with the reason why the next attempt failed.
    Connect {
        reply: SyncSender<Result<(), Error>>,
    },
    Register {
        region: Region,
        populated_bytes: usize,
        reply: SyncSender<Result<(), Error>>,
    },
    Evict {
        ranges: Vec<Addresses>,
        deadline: Option<Instant>,
        reply: SyncSender<usize>,
    },
    SetIdleThreshold(Option<Duration>),
    SetUnpooledMemory {
        bytes: usize,
        reason: String,
    },
    /// Replies once unreferenced segments are closed and the service has been sent a report.
    Flush {
        reply: SyncSender<()>,
    },
    /// From the thread that carries out the operator's restore command.
    FinishRestore,
    ShutDown,
}

pub struct ControlThread {
    shared: Arc<Shared>,
    requests: Receiver<Request>,
    request_sender: Sender<Request>,
    session: Session,
    connection: Option<Connection>,
    escrow: Escrow,
    publisher: Publisher,
    reporter: Reporter,
    admission: Option<Admission>,
    idle_threshold: Option<Duration>,
    idle_tracker: Option<IdleTracker>,
    eviction_mode: EvictionMode,
    is_drained: bool,
}

impl ControlThread {
    pub fn new(
        shared: Arc<Shared>,
        endpoint: Endpoint,
        vm_name: VmName,
        (request_sender, requests): (Sender<Request>, Receiver<Request>),
    ) -> Result<Self, Error> {
        Ok(Self {
            shared,
            requests,
            request_sender,
            session: Session::new(endpoint, vm_name),
            connection: None,
            escrow: Escrow::default(),
            publisher: Publisher::new(DescriptorDirectory::open().context("open /proc/self/fd")?),
            reporter: Reporter::default(),
            admission: None,
            idle_threshold: None,
            idle_tracker: None,
            eviction_mode: EvictionMode::On,
            is_drained: false,
        })
    }

    pub fn run(mut self, mut receive_buffer: MappedArray<u8>) {
        assert_eq!(receive_buffer.len(), MAX_MESSAGE_SIZE);
        loop {
            self.shared.control_waker.reset();
            self.receive_messages(&mut receive_buffer);
            while let Ok(request) = self.requests.try_recv() {
                if !self.handle_request(request) {
                    return;
                }
            }
            self.maintain_connection();
            self.advance_admission();
            self.advance_reclaim();
            self.advance_idle_tracker();
            self.advance_publisher();
            self.report_if_due();
            self.wait_for_event();
        }
    }

    /// Returns false when the thread must exit.
    fn handle_request(&mut self, request: Request) -> bool {
        match request {
            Request::Connect { reply } => self.await_connection(reply),
            Request::Register { region, populated_bytes, reply } => {
                self.begin_admission(region, populated_bytes, reply)
            }
            Request::Evict { ranges, deadline, reply } => {
                self.session.retry_now();
                self.publisher.add_job(EvictionJob::new(JobOrigin::Caller { deadline, reply }, ranges));
            }
            Request::SetIdleThreshold(threshold) => self.idle_threshold = threshold,
            Request::SetUnpooledMemory { bytes, reason } => {
                (self.reporter.unpooled_bytes, self.reporter.unpooled_reason) = (bytes, reason);
                self.send_report();
            }
            Request::Flush { reply } => {
                self.send_report();
                let _ = reply.send(());
            }
            Request::FinishRestore => self.finish_command(),
            Request::ShutDown => return false,
        }
        true
    }

    fn advance_reclaim(&mut self) {
        if self.escrow.advance_reclaim(&self.shared) {
            self.answer_reclaim();
        }
    }

    fn answer_reclaim(&mut self) {
        self.reporter.answers_reclaim = true;
        self.send_report();
    }

    fn advance_idle_tracker(&mut self) {
        let threshold =
            self.idle_threshold.filter(|_| self.eviction_mode != EvictionMode::Off && !self.is_drained);
        if self.idle_tracker.as_ref().map(IdleTracker::get_threshold) != threshold {
            self.publisher.end_jobs(&self.shared, |job| matches!(job.origin, JobOrigin::IdleTracker));
            if let Some(tracker) = self.idle_tracker.take() {
                tracker.reset_probes(&self.shared);
            }
            self.idle_tracker = threshold.map(|threshold| IdleTracker::start(&self.shared, threshold));
        }
        let Some(tracker) = &mut self.idle_tracker else { return };
        tracker.advance_measurements(&self.shared);
        if tracker.get_next_tick() <= Instant::now() {
            // The check visits every descriptor, which is most of a tick once all pages are evicted.
            let needs_check =
                self.publisher.obstacle.is_some() || self.shared.pager.lock().table.get_counts().charged > 0;
            if needs_check && !self.publisher.check_staging(&self.shared) {
                return tracker.skip_tick(&self.shared);
            }
            let is_observing = self.eviction_mode == EvictionMode::Observe;
            let cold_chunks =
                tracker.tick(&self.shared, !is_observing && !self.publisher.has_idle_job(), is_observing);
            if !cold_chunks.is_empty() {
                self.publisher.add_job(EvictionJob::new(JobOrigin::IdleTracker, cold_chunks));
            }
        }
    }

    fn advance_publisher(&mut self) {
        if self.is_drained {
            self.publisher.end_jobs(&self.shared, |_| true);
        }
        self.publisher
            .advance(&self.shared, self.connection.as_mut().filter(|connection| connection.is_established));
        for job in self.publisher.take_finished_jobs() {
            match job.origin {
                JobOrigin::Caller { reply, .. } => {
                    // The report goes first, so that a status query after the call sees its effect.
                    self.send_report();
                    let _ = reply.send(job.evicted_count);
                }
                JobOrigin::Operator => self.finish_command(),
                JobOrigin::IdleTracker => {}
            }
        }
    }

    fn finish_command(&mut self) {
        if let Some(connection) = &mut self.connection {
            connection.finished_command_count += 1;
        }
        self.send_report();
    }

    fn wait_for_event(&mut self) {
        let now = Instant::now();
        let mut send_retry_time = None;
        if let Some(connection) = &mut self.connection {
            let _ = connection.channel.flush();
            send_retry_time =
                (connection.channel.get_queue_length() > 0).then_some(now + SEND_RETRY_INTERVAL);
        }
        let deadlines = [
            send_retry_time,
            self.escrow.reclaim.as_ref().map(|_| now),
            self.get_connection_deadline(),
            self.admission.as_ref().map(Admission::get_deadline),
            self.idle_tracker.as_ref().map(IdleTracker::get_next_deadline),
            self.publisher.get_next_deadline(),
            self.get_report_deadline(),
        ];
        let timeout =
            deadlines.into_iter().flatten().min().map(|deadline| deadline.saturating_duration_since(now));
        let mut descriptors = vec![PollFd::new(&self.shared.control_waker, PollFlags::IN)];
        descriptors.extend(
            self.connection
                .iter()
                .map(|connection| PollFd::new(connection.channel.get_socket(), PollFlags::IN)),
        );
        let _ = poll(&mut descriptors, timeout.and_then(|timeout| Timespec::try_from(timeout).ok()).as_ref());
    }
}
