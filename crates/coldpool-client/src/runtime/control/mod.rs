//! The control thread: an event loop over the service's socket, the API's requests and timers.
//! It never waits for the service or for the disk.

mod admission;
mod batch;
mod batch_writer;
mod clean_pages;
mod connection;
mod discard_tracker;
mod eviction_job;
mod idle_tracker;
mod inheritance;
mod late_admission;
mod messages;
mod pressure;
mod publisher;
mod relocation;
mod reporter;
mod reporting;
mod request_cache;
mod segment_release;
mod session;
mod settings;
mod spill_supply;
mod unpooled_admission;
mod unpooled_requests;
mod workspaces;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::time::{Duration, Instant};

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::process::run_and_erase;
use coldpool_protocol::{EvictionMode, MAX_MESSAGE_SIZE, MaxStall, UnpooledRequest, VmName};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use self::admission::Admission;
use self::clean_pages::CleanPageClock;
use self::discard_tracker::DiscardTracker;
pub use self::eviction_job::EvictionProgress;
use self::eviction_job::{EvictionJob, JobOrigin};
use self::idle_tracker::IdleTracker;
pub use self::inheritance::Inheritance;
use self::late_admission::LateAdmission;
use self::pressure::PressureReclaim;
pub use self::publisher::MAX_EVICTION_DELAY;
use self::publisher::Publisher;
use self::relocation::Relocator;
use self::reporter::Reporter;
use self::segment_release::SegmentReleaser;
use self::session::Session;
use self::settings::EvictionSettings;
use self::spill_supply::SpillSupply;
use self::unpooled_admission::UnpooledAdmission;
use crate::addresses::Addresses;
use crate::error::Error;
use crate::runtime::endpoint::Endpoint;
use crate::runtime::shared::Shared;
use crate::shard::StripedRegion;

/// How soon a send is repeated that the kernel refused for too many descriptors in flight.
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub enum Request {
    /// Replies once the client is connected, or with the reason why the next attempt failed.
    Connect {
        reply: SyncSender<Result<(), Error>>,
    },
    Register {
        region: StripedRegion,
        populated_bytes: usize,
        is_hotplug: bool,
        reply: SyncSender<Result<(), Error>>,
    },
    Evict {
        ranges: Vec<Addresses>,
        deadline: Option<Instant>,
        progress: Arc<EvictionProgress>,
        reply: SyncSender<()>,
    },
    GetInheritance {
        reply: SyncSender<Inheritance>,
    },
    SetIdleThreshold(Option<Duration>),
    SetMaxStall(Option<MaxStall>),
    SetUnpooledMemory {
        bytes: usize,
        reason: String,
    },
    AdmitUnpooled {
        request: UnpooledRequest,
        reply: SyncSender<Result<(), Error>>,
    },
    ExpectRelease {
        bytes: usize,
        deadline: Option<Instant>,
    },
    /// Replies once unreferenced segments are closed and the service has been sent a report.
    Flush {
        reply: SyncSender<()>,
    },
    /// From the thread that carries out the operator's restore command.
    FinishRestore {
        connection_index: u64,
        result: Result<(), Error>,
    },
    ShutDown,
}

pub struct ControlThread {
    shared: Arc<Shared>,
    requests: Receiver<Request>,
    request_sender: Sender<Request>,
    session: Session,
    /// The number of connections that have ended.
    connection_index: u64,
    settings: EvictionSettings,
    admission: Option<Admission>,
    late_admission: LateAdmission,
    unpooled_admission: UnpooledAdmission,
    spill_supply: SpillSupply,
    idle_tracker: Option<IdleTracker>,
    clean_page_clock: CleanPageClock,
    discard_tracker: DiscardTracker,
    pressure_reclaim: PressureReclaim,
    publisher: Publisher,
    relocator: Relocator,
    segment_releaser: SegmentReleaser,
    reporter: Reporter,
}

impl ControlThread {
    pub fn new(
        shared: Arc<Shared>,
        endpoint: Endpoint,
        vm_name: VmName,
        has_exit_helper: bool,
        (request_sender, requests): (Sender<Request>, Receiver<Request>),
    ) -> Self {
        Self {
            shared,
            requests,
            request_sender,
            session: Session::new(endpoint, vm_name, has_exit_helper),
            connection_index: 0,
            settings: EvictionSettings::default(),
            admission: None,
            late_admission: LateAdmission::default(),
            unpooled_admission: UnpooledAdmission::default(),
            spill_supply: SpillSupply::new(),
            idle_tracker: None,
            clean_page_clock: CleanPageClock::default(),
            discard_tracker: DiscardTracker::default(),
            pressure_reclaim: PressureReclaim::default(),
            publisher: Publisher::default(),
            relocator: Relocator::default(),
            segment_releaser: SegmentReleaser::default(),
            reporter: Reporter::default(),
        }
    }

    /// Call it before [`Self::run`].
    pub fn apply_inheritance(&mut self, inheritance: Inheritance) -> Result<(), Error> {
        inheritance.apply_to(&self.shared, &mut self.session, &mut self.settings)
    }

    pub fn run(mut self, mut receive_buffer: MappedArray<u8>) {
        assert_eq!(receive_buffer.len(), MAX_MESSAGE_SIZE);
        loop {
            self.shared.control_waker.reset();
            run_and_erase(|| self.receive_messages(&mut receive_buffer));
            while let Ok(request) = self.requests.try_recv() {
                if !self.handle_request(request) {
                    return;
                }
            }
            self.session.maintain_connection(&self.shared);
            self.spill_supply.check_spill_space(&self.shared, self.session.get_established_connection());
            self.clean_page_clock
                .expire_copies(&self.shared, self.idle_tracker.as_ref().map(IdleTracker::get_threshold));
            self.discard_tracker.advance_grace_period(&self.shared);
            self.advance_reclaim();
            self.advance_admission();
            self.update_silence_start();
            self.advance_idle_tracker();
            self.advance_segment_release();
            self.advance_record_spill();
            self.advance_pressure_reclaim();
            run_and_erase(|| self.advance_publisher());
            self.report_if_due();
            self.spill_supply.wake_spill_thread(&self.shared);
            self.wait_for_event();
        }
    }

    /// Returns false when the thread must exit.
    fn handle_request(&mut self, request: Request) -> bool {
        match request {
            Request::Connect { reply } => self.session.await_connection(reply),
            // The API serializes registrations, so at most one is pending.
            Request::Register { region, populated_bytes, is_hotplug, reply } => {
                let may_skip_result = is_hotplug
                    && *self.shared.eviction_mode.lock() == EvictionMode::On
                    && !self.settings.is_drained;
                self.admission =
                    Some(Admission::begin(&self.shared, region, populated_bytes, may_skip_result, reply));
            }
            Request::Evict { ranges, deadline, progress, reply } => {
                self.session.retry_now();
                self.begin_explicit_eviction(JobOrigin::Caller { deadline, progress, reply }, ranges);
            }
            Request::GetInheritance { reply } => {
                _ = reply.send(Inheritance::capture_from(&self.session, &self.settings))
            }
            Request::SetIdleThreshold(threshold) => {
                self.settings.idle_threshold = threshold;
                self.shared.lock().core.account.mark_changed();
            }
            Request::SetMaxStall(max_stall) => {
                self.settings.own_max_stall = max_stall;
                self.shared.lock().core.account.mark_changed();
            }
            Request::SetUnpooledMemory { bytes, reason } => {
                (self.reporter.unpooled_bytes, self.reporter.unpooled_reason) = (bytes, reason);
                self.session.set_unpooled_memory(bytes > 0);
                self.send_report();
            }
            Request::AdmitUnpooled { request, reply } => {
                self.session.retry_now();
                self.unpooled_admission.queue.push_back((request, reply));
            }
            Request::ExpectRelease { bytes, deadline } => self.expect_release(bytes, deadline),
            Request::Flush { reply } => {
                self.send_report();
                let _ = reply.send(());
            }
            Request::FinishRestore { connection_index, result } => {
                self.publisher.restore_command_count -= 1;
                self.finish_command(connection_index, result.err().map(|error| error.to_string()))
            }
            Request::ShutDown => {
                self.shared.lock().spill_thread.is_shut_down = true;
                self.shared.spill_condition.notify_one();
                return false;
            }
        }
        true
    }

    /// Readahead for earlier faults must not bring back pages that the job has passed.
    fn begin_explicit_eviction(&mut self, origin: JobOrigin, ranges: Vec<Addresses>) {
        self.shared.lock().cancel_speculation();
        self.publisher.add_job(EvictionJob::new(origin, ranges));
    }

    fn close_connection(&mut self) {
        self.relocator.apply_moves(&self.shared);
        self.session.connection = None;
        self.connection_index += 1;
        self.late_admission.reset_connection();
        self.shared.set_connected(false);
        self.shared.lock().core.account.allowance.finish_reclaim();
        self.shared.lock().core.request_shared_records(None);
        self.publisher.end_exchange(&self.shared);
        self.advance_admission();
    }

    fn advance_reclaim(&mut self) {
        let mode = *self.shared.eviction_mode.lock();
        let mut state = self.shared.lock();
        self.settings.update_protection(&mut state, mode);
        let footprint = state.core.account.get_footprint();
        if state.core.account.allowance.return_excess_borrowed_bytes(&footprint) {
            state.core.account.mark_changed();
        }
        state.core.advance_reclaim(0);
        let is_answer_due = state.core.account.allowance.is_reclaim_answer_due();
        if is_answer_due {
            // The answer states the minimum that applies to the next reclaim.
            self.settings.update_protection(&mut state, mode);
        }
        state.unlock_fair();
        if is_answer_due && self.shared.is_connected() {
            self.send_report();
        }
    }

    fn advance_admission(&mut self) {
        if let Some(mut admission) = self.admission.take() {
            let result = admission.advance_phase(&self.shared, self.session.get_established_connection());
            let depends_on_service = result.is_none() && admission.depends_on_service();
            self.shared.is_registration_awaiting_service.store(depends_on_service, Ordering::Relaxed);
            let Some(result) = result else {
                self.admission = Some(admission);
                return self.advance_unpooled_admission();
            };
            if admission.has_skipped_result && result.is_ok() {
                self.late_admission = LateAdmission::Due;
            }
            admission.finish(&Arc::clone(&self.shared), result, || self.send_report());
        }
        self.advance_unpooled_admission();
        self.late_admission.send_request_if_due(&self.shared, self.session.get_established_connection());
    }

    fn update_silence_start(&self) {
        let is_working = self.admission.as_ref().is_some_and(|admission| admission.get_deadline().is_none());
        let mut silence_start = self.shared.silence_start.lock();
        *silence_start = (!is_working).then(|| silence_start.unwrap_or_else(Instant::now));
    }

    fn advance_idle_tracker(&mut self) {
        let mode = *self.shared.eviction_mode.lock();
        let threshold = self.settings.get_tracking_threshold(mode);
        if self.idle_tracker.as_ref().map(IdleTracker::get_threshold) != threshold {
            let is_idle_job = |job: &EvictionJob| matches!(job.origin, JobOrigin::IdleTracker);
            self.publisher.end_jobs(&self.shared, "the idle threshold changed", is_idle_job);
            if let Some(mut tracker) = self.idle_tracker.take() {
                tracker.reset_probes(&self.shared);
            }
            self.idle_tracker = threshold.map(|threshold| IdleTracker::start(&self.shared, threshold));
        }
        let Some(tracker) = &mut self.idle_tracker else { return };
        tracker.set_max_stall(self.settings.get_configured_max_stall());
        if tracker.get_next_tick() <= Instant::now() {
            let state = self.shared.lock();
            let (charged_count, evictable_count) =
                (state.core.account.get_page_counts().charged, state.core.account.count_evictable_pages());
            drop(state);
            // The check visits every descriptor, which is most of a tick once all pages are evicted.
            let needs_check = self.publisher.eviction_blocker.is_some() || charged_count > 0;
            if needs_check && !self.publisher.check_staging(&self.shared)
                || charged_count > 0 && evictable_count == 0 && mode != EvictionMode::Observe
            {
                return tracker.skip_tick(&self.shared);
            }
            let is_observing = mode == EvictionMode::Observe;
            let cold_chunks =
                tracker.run_tick(&self.shared, !is_observing && !self.publisher.has_idle_job(), is_observing);
            if !cold_chunks.is_empty() {
                self.publisher.add_job(EvictionJob::new(JobOrigin::IdleTracker, cold_chunks));
            }
        } else {
            tracker.continue_visits(&self.shared);
        }
    }

    fn advance_segment_release(&mut self) {
        // A service that stops in the middle of a delivery must not keep a fault waiting.
        if self.shared.lock().core.is_awaiting_segment_release()
            && let Some(ids) =
                self.session.connection.as_mut().and_then(|connection| connection.delivered_segments.as_mut())
        {
            self.relocator.apply_moves(&self.shared);
            ids.clear();
        }
        let delivered_ids = self.session.get_delivered_segments().unwrap_or_default();
        // Until its commit, a batch counts both as pages and as a segment, which is no reason to free another one.
        let may_begin = delivered_ids.is_empty() || !self.publisher.is_awaiting_answer();
        if self.segment_releaser.advance_release(&self.shared, delivered_ids, may_begin) {
            self.release_segments(&[]);
        }
        let (pages, is_releasing) = (
            std::mem::take(&mut self.segment_releaser.restored_pages),
            self.segment_releaser.get_next_deadline().is_some(),
        );
        self.publisher.record_returned_pages(&pages, is_releasing);
    }

    /// Samples the segments' refaults, and closes the segment whose records have gone to the disk.
    fn advance_record_spill(&mut self) {
        let mut state = self.shared.lock();
        if state.core.is_segment_sample_due() {
            state.core.sample_segments(self.shared.store.segments.list_usages());
        }
        if state.core.records.is_closing() {
            drop(state);
            self.release_segments(&[]);
            state = self.shared.lock();
            state.core.finish_record_spill();
        }
        let segments = &self.shared.store.segments;
        state.core.advance_shared_reclaim(|id| {
            segments.find_segment(id).is_some_and(|(slot, _)| !segments.is_referenced(slot))
        });
    }

    fn advance_pressure_reclaim(&mut self) {
        let may_publish = self.shared.is_connected()
            && !self.settings.is_drained
            && *self.shared.eviction_mode.lock() == EvictionMode::On;
        self.pressure_reclaim.run_turn(&self.shared, &mut self.publisher, may_publish);
    }

    fn advance_publisher(&mut self) {
        if self.settings.is_drained {
            self.publisher.end_jobs(&self.shared, "a restore command suspended eviction", |_| true);
        }
        if let Some(connection) = self.session.get_established_connection()
            && self.publisher.continue_writing(&self.shared, connection)
        {
            self.release_segments(&[]);
        }
        self.publisher.advance_jobs(&self.shared, self.session.get_established_connection());
        for job in self.publisher.take_finished_jobs() {
            job.mark_incompressible_parts(&mut self.shared.lock());
            match job.origin {
                JobOrigin::Caller { reply, .. } => {
                    // The report goes first, so that a status query after the call sees its effect.
                    self.send_report();
                    let _ = reply.send(());
                }
                JobOrigin::Operator { connection_index } => self.finish_command(connection_index, job.error),
                JobOrigin::Pressure => {
                    self.pressure_reclaim
                        .record_result(&self.shared, job.evicted_count > 0 && job.error.is_none());
                }
                // A shortage may have waited for the job.
                JobOrigin::IdleTracker | JobOrigin::Unspilling => self.shared.control_waker.wake(),
            }
        }
    }

    /// The service counts commands per connection, so one from an earlier connection is not reported.
    fn finish_command(&mut self, connection_index: u64, error: Option<String>) {
        if let Some(connection) = &mut self.session.connection
            && connection_index == self.connection_index
        {
            connection.finished_command_count += 1;
            connection.command_error = error;
        }
        self.send_report();
    }

    fn wait_for_event(&mut self) {
        let now = Instant::now();
        let mut send_retry_time = None;
        if let Some(connection) = &mut self.session.connection {
            let _ = connection.channel.flush();
            send_retry_time =
                (connection.channel.get_queue_length() > 0).then_some(now + SEND_RETRY_INTERVAL);
        }
        let deadlines = [
            send_retry_time,
            self.session.get_next_deadline(),
            self.spill_supply.get_next_deadline(),
            self.admission.as_ref().and_then(Admission::get_deadline),
            self.late_admission
                .get_deadline(self.session.connection.as_ref().filter(|_| self.admission.is_none())),
            self.unpooled_admission.release_deadline,
            self.idle_tracker.as_ref().map(IdleTracker::get_next_deadline),
            self.clean_page_clock.get_next_deadline(),
            self.discard_tracker.get_next_deadline(),
            self.segment_releaser.get_next_deadline(),
            self.pressure_reclaim.get_next_deadline(),
            self.publisher.get_next_deadline(),
            self.get_report_deadline(),
        ];
        let timeout =
            deadlines.into_iter().flatten().min().map(|deadline| deadline.saturating_duration_since(now));
        let mut descriptors = vec![PollFd::new(&self.shared.control_waker, PollFlags::IN)];
        let sockets = self.session.connection.iter().map(|connection| connection.channel.get_socket());
        descriptors.extend(sockets.map(|socket| PollFd::new(socket, PollFlags::IN)));
        let _ = poll(&mut descriptors, timeout.and_then(|timeout| Timespec::try_from(timeout).ok()).as_ref());
    }
}
