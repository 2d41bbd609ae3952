//! Dispatches the service's messages. The service is not trusted with the content of pages.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_linux::thread::spawn_critical_thread;
use coldpool_protocol::{
    ClientMessage, MAX_HELD_SEGMENTS, PageReference, ProtocolError, Received, ServiceMessage, VmCommand,
};
use coldpool_segment::SegmentId;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::escrow::Reclaim;
use super::eviction_job::{EvictionJob, JobOrigin};
use super::session::Membership;
use super::{ControlThread, Request, batch, relocation};
use crate::error::print_error;
use crate::restorer::restore_range;
use crate::segment_table::ValidatedSegment;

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
        self.connection.as_ref()?.channel.receive(buffer).transpose()
    }

    fn handle_input(&mut self, input: Input, buffer: &mut [u8]) {
        let Ok(Received { message, descriptors, .. }) = input else { return self.close_connection() };
        let shared = Arc::clone(&self.shared);
        let Some(connection) = self.connection.as_mut().filter(|connection| connection.is_established) else {
            return self.handle_first_message(message, descriptors);
        };
        match message {
            ServiceMessage::Welcome { .. }
            | ServiceMessage::HandshakeResponse { .. }
            | ServiceMessage::SpillFile(_)
            | ServiceMessage::ReclaimUncovered { .. }
            | ServiceMessage::SetPolicy(_) => self.close_connection(),
            ServiceMessage::Refused(refusal) => self.publisher.handle_refusal(&shared, refusal.reason),
            ServiceMessage::SetEvictionMode(mode) => self.eviction_mode = mode,
            ServiceMessage::Grant { bytes } => {
                let mut pager = shared.pager.lock();
                pager.allowance_bytes = pager.allowance_bytes.saturating_add(bytes).min(usize::MAX / 2);
                pager.reset_pressure_threshold();
                pager.mark_changed();
            }
            ServiceMessage::Reclaim { bytes, may_spill } => {
                self.escrow.reclaim = Some(Reclaim { bytes, may_spill });
                self.advance_reclaim();
            }
            ServiceMessage::Admitted => self.handle_admitted(),
            ServiceMessage::AdmissionRefused(refusal) => self.handle_admission_refusal(refusal),
            ServiceMessage::Credit { page_count, needs_pledge } => {
                self.publisher.handle_credit(&shared, connection, &mut self.escrow, page_count, needs_pledge);
            }
            ServiceMessage::Segments => {
                connection.is_receiving_delivery = true;
                descriptors.into_iter().for_each(|descriptor| self.accept_segment(descriptor));
            }
            ServiceMessage::Published { segments, references } => {
                connection.is_receiving_delivery = false;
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
            ServiceMessage::Survey { round, mut segments } => {
                segments.truncate(MAX_HELD_SEGMENTS);
                for (segment, bitmap) in
                    segments.iter().zip(relocation::collect_live_pages(&shared, &segments))
                {
                    connection.send(&ClientMessage::LivePages { round, segment: *segment, bitmap });
                }
            }
            ServiceMessage::Relocate { source, segments, moves } => {
                connection.is_receiving_delivery = true;
                self.release_missing_segments(&segments);
                relocation::relocate_pages(&shared, source, &segments, moves);
            }
            ServiceMessage::EndRelocation { round } => {
                connection.is_receiving_delivery = false;
                self.send_report();
                self.send(&ClientMessage::RelocationFinished { round });
            }
            ServiceMessage::Command(command) => self.handle_command(command),
        }
    }

    /// Publishes the next batch first, if its credit is the next message. Any other message waits for the
    /// commit, so that nothing else sees a delivered segment without its references.
    fn handle_published(
        &mut self,
        segments: Vec<SegmentId>,
        references: Vec<PageReference>,
        buffer: &mut [u8],
    ) {
        let Some(connection) = &mut self.connection else { return };
        let Some(delivery) = self.publisher.accept_answer(connection, segments, references) else { return };
        // While batches overlap, this is the only moment at which no answer is awaited.
        self.release_segments(&delivery.segments);
        let Some(connection) = &mut self.connection else { return };
        if !self.publisher.request_early_credit(&self.shared, connection) {
            self.publisher.commit_delivery(&self.shared, delivery);
            return connection.send(&ClientMessage::ReturnCredit);
        }
        let _ = poll(&mut [PollFd::new(&connection.channel, PollFlags::IN)], Some(&EARLY_CREDIT_TIMEOUT));
        let mut input = connection.channel.receive(buffer).transpose();
        if let Some(Ok(Received {
            message: ServiceMessage::Credit { page_count, needs_pledge: false },
            ..
        })) = input
        {
            input = None;
            // A failure recurs with the next credit, when it can end the job.
            let _ =
                self.publisher.spend_credit(&self.shared, connection, &mut self.escrow, page_count, false);
        }
        self.publisher.commit_delivery(&self.shared, delivery);
        if let Some(input) = input {
            self.handle_input(input, buffer);
        }
    }

    fn handle_first_message(&mut self, message: ServiceMessage, descriptors: Vec<OwnedFd>) {
        let mut descriptors = descriptors.into_iter();
        match (message, descriptors.next()) {
            (
                ServiceMessage::Welcome { client_id, domain_id, spill_floor_bytes, is_spill_thin },
                Some(record),
            ) if self
                .session
                .membership
                .as_ref()
                .is_none_or(|membership| membership.domain_id == domain_id) =>
            {
                if let Some((file, floor_bytes)) = descriptors.next().zip(spill_floor_bytes)
                    && let Err(error) =
                        self.escrow.set_spill_file(&self.shared, file.into(), floor_bytes, is_spill_thin)
                {
                    print_error(format_args!("cannot use the spill file: {error}"));
                }
                self.establish_connection(Membership { client_id, domain_id, _ledger_record: record });
            }
            (ServiceMessage::Refused(refusal), _) => self.handle_connection_refusal(&refusal),
            _ => self.close_connection(),
        }
    }

    pub(super) fn send(&mut self, message: &ClientMessage) {
        if let Some(connection) = &mut self.connection {
            connection.send(message);
        }
    }

    fn accept_segment(&mut self, descriptor: OwnedFd) {
        let Some(membership) = &self.session.membership else { return };
        if let Err(error) = self.publisher.check_segment_descriptor(&self.shared) {
            return print_error(format_args!("refused a segment: {error}"));
        }
        match ValidatedSegment::validate(descriptor, membership.domain_id) {
            Ok(segment) => self.shared.pager.lock().segments.insert(segment),
            Err(error) => print_error(format_args!("refused a segment: {error}")),
        }
    }

    /// Tells the service of segments that it believes delivered, but that were refused or lost in transit.
    fn release_missing_segments(&mut self, ids: &[SegmentId]) {
        let resolved = batch::resolve_segments(&self.shared, ids);
        let segments: Vec<_> =
            ids.iter().zip(resolved).filter(|(_, segment)| segment.is_none()).map(|(id, _)| *id).collect();
        if !segments.is_empty() {
            self.send(&ClientMessage::Release { segments });
        }
    }

    fn handle_command(&mut self, command: VmCommand) {
        self.is_drained = command == VmCommand::Restore;
        let regions = self.shared.pager.lock().table.get_region_ranges();
        match command {
            VmCommand::Evict => self.publisher.add_job(EvictionJob::new(JobOrigin::Operator, regions)),
            VmCommand::Resume => self.finish_command(),
            VmCommand::Restore => {
                self.publisher.end_jobs(&self.shared, |_| true);
                // A restore may wait for a grant, which only this thread can receive.
                let (shared, requests) = (Arc::clone(&self.shared), self.request_sender.clone());
                let spawned = spawn_critical_thread("coldpool-drain", move || {
                    if let Err(error) = regions.iter().try_for_each(|region| restore_range(&shared, region)) {
                        print_error(format_args!("the restore command failed: {error}"));
                    }
                    let _ = requests.send(Request::FinishRestore);
                    shared.control_waker.wake();
                });
                if spawned.is_err() {
                    self.finish_command();
                }
            }
        }
    }
}
