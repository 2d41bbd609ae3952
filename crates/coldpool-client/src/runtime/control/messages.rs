//! Dispatches the service's messages. The service is not trusted with the content of pages.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use coldpool_linux::private_descriptors::make_private;
use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_linux::thread::{Yielder, spawn_critical_thread};
use coldpool_protocol::{
    ClientMessage, MAX_HELD_SEGMENTS, PageReference, ProtocolError, Received, Refusal, ServiceMessage,
    VmCommand, WriteCredit,
};
use coldpool_segment::{PAGE_SIZE, ReadError, SegmentId};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::admission::Admission;
use super::batch_writer::SegmentScope;
use super::eviction_job::JobOrigin;
use super::session::Membership;
use super::{ControlThread, Request, batch, relocation};
use crate::allowance::ReclaimKind;
use crate::error::print_error;
use crate::runtime::page_probe::read_long_term_pinned_bytes;
use crate::runtime::restorer::restore_ranges_for_operator;
use crate::runtime::state::ClientState;
use crate::store::descriptor_limit::check_free_descriptors;
use crate::store::segment_table::{SegmentError, ValidatedSegment};

/// Messages per turn of the event loop, so that requests and timers are not starved.
const MAX_MESSAGES_PER_TURN: usize = 8;
/// How long a delivery waits for the next credit. A service that has one to spare answers much sooner.
const EARLY_CREDIT_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

type Input = Result<Received<ServiceMessage>, ProtocolError>;

impl ControlThread {
    pub(super) fn receive_messages(&mut self, buffer: &mut [u8]) {
        for _ in 0..MAX_MESSAGES_PER_TURN {
            let Some(input) = self.receive_input(buffer) else { break };
            let is_answer = matches!(input, Ok(Received { message: ServiceMessage::Published { .. }, .. }));
            self.handle_input(input, buffer);
            // A batch takes a whole turn, and the answer to the next one may be waiting already.
            if is_answer {
                break;
            }
        }
    }

    fn receive_input(&self, buffer: &mut [u8]) -> Option<Input> {
        self.session.connection.as_ref()?.channel.receive(buffer).transpose()
    }

    fn handle_input(&mut self, input: Input, buffer: &mut [u8]) {
        let Ok(Received { message, descriptors, .. }) = input else { return self.close_connection() };
        let descriptors: Vec<_> = descriptors.into_iter().map(make_private).collect();
        *self.shared.silence_start.lock() = Some(Instant::now());
        let shared = Arc::clone(&self.shared);
        let Some(connection) = self.session.get_established_connection() else {
            return self.handle_first_message(message, descriptors);
        };
        match message {
            ServiceMessage::HandshakeResponse { .. } => self.close_connection(),
            ServiceMessage::Refused(refusal) => self.publisher.handle_refusal(&shared, refusal),
            ServiceMessage::SetEvictionMode(mode) => *shared.eviction_mode.lock() = mode,
            ServiceMessage::SetPolicy(policy) => {
                self.settings.apply_policy(&mut shared.lock(), policy);
                self.finish_command(self.connection_index, None);
            }
            ServiceMessage::SetDefaultMaxStall(max_stall) => {
                self.settings.default_max_stall = max_stall;
                shared.lock().core.account.mark_changed();
            }
            ServiceMessage::SetMaxStall(max_stall) => {
                self.settings.own_max_stall = Some(max_stall);
                self.finish_command(self.connection_index, None);
            }
            ServiceMessage::SpillFile(answer) => {
                // After a refusal, the service sends a file unrequested.
                (connection.is_awaiting_spill_file, connection.may_request_spill_file) =
                    (false, answer.is_ok());
                match (answer, descriptors.into_iter().next()) {
                    (Ok(policy), Some(file)) => self.spill_supply.accept_file(&shared, file.into(), policy),
                    (Ok(_), None) => connection.may_request_spill_file = false,
                    (Err(refusal), _) => shared.lock().core.disk.record_missing_file(refusal.detail),
                }
            }
            ServiceMessage::Grant { bytes } => {
                let mut state = shared.lock();
                state.core.account.add_grant(bytes);
                state.unlock_fair();
            }
            ServiceMessage::Reclaim { bytes, may_spill: false } => {
                self.begin_reclaim(bytes, ReclaimKind::Unused)
            }
            ServiceMessage::Reclaim { bytes, may_spill: true } => {
                self.begin_reclaim(bytes, ReclaimKind::InUse)
            }
            ServiceMessage::ReclaimByCompression { bytes } => {
                self.begin_reclaim(bytes, ReclaimKind::ByCompression)
            }
            ServiceMessage::ReclaimIdleRecords { bytes } => {
                self.begin_reclaim(bytes, ReclaimKind::IdleRecords)
            }
            ServiceMessage::ReclaimSharedRecords { bytes } => {
                shared.lock().core.request_shared_records(Some(bytes))
            }
            ServiceMessage::ReclaimUncovered { bytes } => self.begin_reclaim(bytes, ReclaimKind::Uncovered),
            ServiceMessage::ReclaimRestored { bytes } => {
                self.settings.suspend_protection(&mut shared.lock());
                self.begin_reclaim(bytes, ReclaimKind::InUse)
            }
            ServiceMessage::AdmissionPending => {
                self.admission.iter_mut().for_each(Admission::restart_timeout)
            }
            ServiceMessage::Incompressible { is_room_reserved } => {
                (connection.is_delivery_incompressible, connection.is_segment_room_reserved) =
                    (true, is_room_reserved);
            }
            ServiceMessage::Admitted => self.handle_admission_result(Ok(())),
            ServiceMessage::AdmissionRefused(refusal) => self.handle_admission_result(Err(refusal)),
            ServiceMessage::Credit { page_count, needs_segment_reservation } => {
                self.publisher.handle_credit(&shared, connection, page_count, needs_segment_reservation);
            }
            ServiceMessage::WriteCredit(credit) => {
                // The bases that preceded it belong to no delivery.
                connection.delivered_segments.take_if(|ids| ids.is_empty());
                self.handle_write_credit(credit)
            }
            ServiceMessage::Segments => {
                connection.delivered_segments.get_or_insert_default();
                descriptors.into_iter().for_each(|descriptor| self.accept_segment(descriptor));
            }
            ServiceMessage::Base { id, is_retired } => {
                let mut descriptors = descriptors.into_iter();
                let (record, file) = (descriptors.next(), descriptors.next());
                if file.is_some() {
                    connection.delivered_segments.get_or_insert_default();
                }
                let result = self.session.bases.update_base(id, is_retired, record, file);
                if !result
                    .inspect_err(|error| print_error(format_args!("refused a base: {error}")))
                    .unwrap_or(false)
                {
                    self.session.send(&ClientMessage::Release { segments: vec![id] });
                }
                self.release_segments(&[]);
            }
            ServiceMessage::Published { segments, references } => {
                connection.delivered_segments = None;
                self.relocator.apply_moves(&shared);
                self.release_missing_segments(&segments);
                self.handle_published(segments, references, buffer);
                self.release_segments(&[]);
            }
            ServiceMessage::FetchSegments { segments } => {
                let held_segments = batch::resolve_segments(&shared, &segments).into_iter().flatten();
                let files =
                    held_segments.filter_map(|(_, segment)| segment.get_file().get_file().try_clone().ok());
                connection.send_with_descriptors(
                    &ClientMessage::Segments,
                    files.map(OwnedFd::from).take(MAX_PACKET_DESCRIPTORS).collect(),
                );
            }
            ServiceMessage::LivenessQuery { round, mut segments } => {
                segments.truncate(MAX_HELD_SEGMENTS);
                for (segment, bitmap) in
                    segments.iter().zip(relocation::collect_live_pages(&shared, &segments))
                {
                    connection.send(&ClientMessage::LivePages { round, segment: *segment, bitmap });
                }
            }
            ServiceMessage::Relocate { source, segments, moves } => {
                connection.delivered_segments.get_or_insert_default();
                self.release_missing_segments(&segments);
                self.relocator.add_moves(&shared, source, segments, moves);
            }
            ServiceMessage::EndRelocation { round } => {
                connection.delivered_segments = None;
                self.relocator.apply_moves(&shared);
                self.send_report();
                self.session.send(&ClientMessage::RelocationFinished { round });
            }
            ServiceMessage::Command(command) => self.handle_command(command),
        }
    }

    fn handle_write_credit(&mut self, credit: WriteCredit) {
        let (domain_id, bases) = (self.session.get_domain_id(), self.session.bases.list_current_bases());
        match domain_id
            .zip(self.session.connection.as_mut())
            .filter(|_| self.shared.store.segments.is_owned())
        {
            Some((domain_id, connection)) => self.publisher.begin_writing(
                &self.shared,
                connection,
                credit,
                SegmentScope { domain_id, bases },
            ),
            None => self.close_connection(),
        }
    }

    fn begin_reclaim(&mut self, bytes: usize, kind: ReclaimKind) {
        let _ = self.shared.check_direct_io();
        let mut yielder = Yielder::default();
        // The guest can add such pages as fast as they are freed.
        let max_step_count =
            self.shared.lock().core.account.get_page_counts().charged.min(bytes / PAGE_SIZE + 1);
        let run_step = |state: &mut ClientState| {
            state.core.account.get_free_bytes() < bytes && state.shards.free_pages_without_storage()
        };
        let _ = (0..max_step_count).all(|_| self.shared.run_step(&mut yielder, run_step));
        let pinned_bytes = read_long_term_pinned_bytes().unwrap_or(0);
        self.shared.lock().core.record_long_term_pins(pinned_bytes);
        self.shared.lock().core.account.allowance.begin_reclaim(bytes, kind);
        self.advance_reclaim();
    }

    fn handle_admission_result(&mut self, result: Result<(), Refusal>) {
        self.session
            .connection
            .iter_mut()
            .for_each(|connection| connection.is_awaiting_admission_result = false);
        // The next report states the borrowed bytes that remain after the result.
        self.shared.lock().core.account.mark_changed();
        self.late_admission.handle_admission_result(result.is_ok());
        self.unpooled_admission.handle_admission_result(&result);
        if let Some(admission) = &mut self.admission {
            admission.handle_admission_result(&self.shared, result);
        }
        self.advance_admission();
    }

    /// Publishes the next batch first, if its credit is the next message. Any other message waits for the
    /// commit, so that nothing else sees a delivered segment without its references.
    fn handle_published(
        &mut self,
        segments: Vec<SegmentId>,
        references: Vec<PageReference>,
        buffer: &mut [u8],
    ) {
        let Some(connection) = &mut self.session.connection else { return };
        let Some(delivery) = self.publisher.accept_answer(&self.shared, connection, segments, references)
        else {
            return;
        };
        // While batches overlap, this is the only moment at which no answer is awaited.
        self.release_segments(&delivery.segments);
        let Some(connection) = &mut self.session.connection else { return };
        if !self.publisher.request_early_credit(&self.shared, connection) {
            self.publisher.commit_delivery(&self.shared, delivery);
            return connection.send(&ClientMessage::ReturnCredit);
        }
        let _ = poll(&mut [PollFd::new(&connection.channel, PollFlags::IN)], Some(&EARLY_CREDIT_TIMEOUT));
        let mut input = connection.channel.receive(buffer).transpose();
        if let Some(Ok(Received {
            message: ServiceMessage::Credit { page_count, needs_segment_reservation: false },
            ..
        })) = input
        {
            input = None;
            // A failure recurs with the next credit, when it can end the job.
            let _ = self.publisher.spend_credit(&self.shared, connection, page_count, false);
        }
        self.publisher.commit_delivery(&self.shared, delivery);
        if let Some(input) = input {
            self.handle_input(input, buffer);
        }
    }

    fn handle_first_message(&mut self, message: ServiceMessage, descriptors: Vec<OwnedFd>) {
        let mut descriptors = descriptors.into_iter();
        let (client_id, domain_id, capabilities, is_isolated, spill_policy) = match message {
            ServiceMessage::HandshakeResponse {
                client_id,
                domain_id,
                capabilities,
                is_isolated,
                spill_policy,
            } => (client_id, domain_id, capabilities, is_isolated, spill_policy),
            ServiceMessage::Refused(refusal) => {
                self.session.record_refusal(&refusal);
                return self.close_connection();
            }
            _ => return self.close_connection(),
        };
        let membership = descriptors.next().map(|record| Membership {
            client_id,
            domain_id,
            is_isolated,
            _ledger_record: Some(record),
        });
        if !membership.is_some_and(|membership| self.session.establish_connection(membership, capabilities)) {
            return self.close_connection();
        }
        if let Some((policy, connection)) = spill_policy.zip(self.session.get_established_connection()) {
            connection.may_request_spill_file = true;
            self.shared.lock().core.disk.set_policy(policy);
        }
        if is_isolated {
            self.shared.store.segments.take_ownership();
        }
        let knows_spilled_records = capabilities.contains(coldpool_protocol::Capabilities::RECORD_SPILLING);
        self.shared.lock().core.account.allowance.set_segments_in_minimum(!knows_spilled_records);
        self.settings.default_max_stall = None;
        self.shared.set_connected(true);
        self.publisher.check_staging(&self.shared);
        self.send_report();
        self.session.answer_waiters(|| Ok(()));
    }

    fn accept_segment(&mut self, descriptor: OwnedFd) {
        let Some(domain_id) = self.session.get_domain_id() else {
            return;
        };
        // One delivery can bring many segments. The bound is looser than for staging, so that compaction can
        // still replace them with fewer.
        let segment_count = self.shared.store.segments.count_segments();
        let result = check_free_descriptors(&self.shared.descriptors.lock(), segment_count / 2);
        if let Err(error) = result {
            return print_error(format_args!("refused a segment: {error}"));
        }
        let id = rustix::fs::fstat(&descriptor).map(|status| SegmentId(status.st_ino));
        let segment =
            match ValidatedSegment::validate(descriptor, domain_id, |id| self.session.bases.find_base(id)) {
                Ok(segment) => segment,
                Err(error) => {
                    if let (Ok(segment), SegmentError::Read(ReadError::Io(_) | ReadError::Format(_))) =
                        (id, &error)
                    {
                        self.session.send(&ClientMessage::SuspectSegment { segment });
                    }
                    return print_error(format_args!("refused a segment: {error}"));
                }
            };
        let (id, segments) = (segment.get_id(), &self.shared.store.segments);
        if !segments.is_owned() {
            segments.insert_segment(segment);
        } else if segments.find_segment(id).is_some()
            || !self.publisher.request_cache.accept_owned_segment(&self.shared, segment)
        {
            return;
        }
        let delivery =
            self.session.connection.as_mut().and_then(|connection| connection.delivered_segments.as_mut());
        delivery.into_iter().filter(|ids| ids.len() < MAX_HELD_SEGMENTS).for_each(|ids| ids.push(id));
    }

    /// Tells the service of segments that it believes delivered, but that were refused or lost in transit.
    fn release_missing_segments(&mut self, ids: &[SegmentId]) {
        let resolved = batch::resolve_segments(&self.shared, ids);
        let segments: Vec<_> =
            ids.iter().zip(resolved).filter(|(_, segment)| segment.is_none()).map(|(id, _)| *id).collect();
        if !segments.is_empty() {
            self.session.send(&ClientMessage::Release { segments });
        }
    }

    fn handle_command(&mut self, command: VmCommand) {
        let connection_index = self.connection_index;
        self.settings.is_drained = command == VmCommand::Restore;
        let regions = self.shared.lock().shards.get_registered_ranges().to_vec();
        match command {
            VmCommand::Evict => {
                self.begin_explicit_eviction(JobOrigin::Operator { connection_index }, regions)
            }
            VmCommand::Resume => self.finish_command(connection_index, None),
            VmCommand::Restore => {
                self.advance_publisher();
                // A restore may wait for a grant, which only this thread can receive.
                let (shared, requests) = (Arc::clone(&self.shared), self.request_sender.clone());
                let spawned = spawn_critical_thread("coldpool-drain", move || {
                    let result = restore_ranges_for_operator(&shared, &regions);
                    if let Err(error) = &result {
                        print_error(format_args!("the restore command failed: {error}"));
                    }
                    let _ = requests.send(Request::FinishRestore { connection_index, result });
                    shared.control_waker.wake();
                });
                self.publisher.restore_command_count += usize::from(spawned.is_ok());
                if let Err(error) = spawned {
                    self.finish_command(connection_index, Some(format!("cannot start a thread: {error}")));
                }
            }
        }
    }
}
