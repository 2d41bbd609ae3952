//! Dispatches the messages of clients, none of which is trusted.

use std::time::Instant;

use coldpool_linux::shared_buffer::get_fixed_size;
use coldpool_linux::socket::{MAX_PACKET_DESCRIPTORS, Packet};
use coldpool_protocol::{
    ClientMessage, MAX_BATCH_PAGES, MAX_HELD_SEGMENTS, MAX_REASON_LENGTH, Refusal, RefusalReason, Report,
};
use coldpool_segment::PAGE_SIZE;

use super::Service;
use super::connections::{ConnectionKey, Phase};
use crate::client::{ClientKey, CreditState};
use crate::discovery::get_claim_limit;

pub fn check_protocol(condition: bool, violation: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(RefusalReason::Protocol.with_detail(violation)) }
}

impl Service {
    /// An error closes the connection. The caller closes the descriptors that are left in `packet`.
    pub(super) fn handle_message(
        &mut self,
        connection: ConnectionKey,
        phase: Phase,
        message: ClientMessage,
        packet: &mut Packet,
    ) -> Result<(), Refusal> {
        let max_descriptor_count = match message {
            ClientMessage::Publish { .. } => 1,
            ClientMessage::Segments => MAX_PACKET_DESCRIPTORS,
            _ => 0,
        };
        check_protocol(
            packet.descriptors.len() <= max_descriptor_count,
            "the message carries too many descriptors",
        )?;
        let Phase::Established(key) = phase else {
            let ClientMessage::Hello { vm_name, encodings, previous_state } = message else {
                return check_protocol(false, "the first message must be Hello");
            };
            return self.handle_hello(connection, vm_name, encodings, previous_state);
        };
        let client = self.get_client_mut(key);
        if let Some(session) = &mut client.session {
            (session.last_message_time, session.is_unresponsive) = (Instant::now(), false);
        }
        match message {
            ClientMessage::Hello { .. } => check_protocol(false, "Hello is valid only as the first message")?,
            ClientMessage::Report(report) => self.handle_report(key, *report)?,
            ClientMessage::ExtendedReport(..) | ClientMessage::RequestSpillFile => {
                check_protocol(false, "the message needs a capability that was not negotiated")?
            }
            ClientMessage::Admit { needs } => self.begin_admission(key, needs),
            ClientMessage::RequestCredit { page_count } => self.queue_credit_request(key, page_count)?,
            ClientMessage::Publish { fingerprints, pledged_bytes, may_deduplicate } => {
                let valid_sizes = fingerprints.len() * PAGE_SIZE..=MAX_BATCH_PAGES * PAGE_SIZE;
                let is_valid_size =
                    |size: usize| size.is_multiple_of(PAGE_SIZE) && valid_sizes.contains(&size);
                let request =
                    packet.descriptors.pop_if(|request| get_fixed_size(&*request).is_some_and(is_valid_size));
                check_protocol(
                    request.is_some() || packet.has_lost_descriptors,
                    "Publish must carry a memfd of fixed size, with a whole page per fingerprint",
                )?;
                self.handle_publish(
                    key,
                    &fingerprints,
                    pledged_bytes,
                    may_deduplicate,
                    request.map(Into::into),
                )?;
            }
            ClientMessage::ReturnCredit => {
                if matches!(client.get_credit(), CreditState::Granted { .. } | CreditState::Delivered { .. })
                {
                    client.set_credit(CreditState::None);
                }
            }
            ClientMessage::Release { segments } => self.handle_release(key, &segments),
            ClientMessage::Segments => self.adopt_segments(key, packet)?,
            ClientMessage::LivePages { round, segment, bitmap } => {
                self.record_live_pages(key, round, segment, bitmap)
            }
            ClientMessage::RelocationFinished { round } => self.record_finished_relocation(key, round),
            ClientMessage::SuspectSegment { segment } => self.verify_segment(key, segment),
        }
        Ok(())
    }

    fn handle_report(&mut self, key: ClientKey, mut report: Report) -> Result<(), Refusal> {
        let client = self.get_client_mut(key);
        check_protocol(
            report.returned_bytes <= client.allowance_bytes,
            "returned_bytes exceeds the allowance",
        )?;
        check_protocol(
            report.dropped_references.len() <= MAX_HELD_SEGMENTS,
            "dropped_references is too long",
        )?;
        check_protocol(report.unpooled_reason.len() <= MAX_REASON_LENGTH, "unpooled_reason is too long")?;
        if report.unpooled_bytes > client.report.unpooled_bytes {
            client.claim_limit_bytes = client.claim_limit_bytes.max(get_claim_limit(client.pid));
        }
        report.unpooled_bytes = report.unpooled_bytes.min(client.claim_limit_bytes);
        report.unpooled_reason = report.unpooled_reason.replace(char::is_control, " ");
        let has_returned = report.returned_bytes > 0;
        let has_new_unpooled_bytes = report.unpooled_bytes != client.report.unpooled_bytes;
        client.allowance_bytes -= report.returned_bytes;
        if let Some(session) = &mut client.session {
            session.has_reported = true;
            if report.answers_reclaim
                && session.reclaim_time.take().is_some()
                && report.returned_bytes < session.reclaim_bytes.div_ceil(2)
            {
                session.reclaim_failure_time = Some(Instant::now());
            }
        }
        let mut dropped_references = std::mem::take(&mut report.dropped_references);
        dropped_references.retain(|(id, _)| client.segments.contains(id));
        let (domain_id, needs) = (client.domain_id, report.needs);
        client.report = report;
        client.set_needs(needs);
        for (id, count) in dropped_references {
            if let Some(segment) = self.get_domain_mut(domain_id).store.get_segment_mut(id) {
                segment.history.record_dropped_references(count, Instant::now());
            }
        }
        if has_new_unpooled_bytes && self.charge_unpooled_memory(key) || has_returned {
            // A record that stays too high is safe.
            let _ = self.write_record(key);
        }
        self.needs_rebalancing = true;
        Ok(())
    }
}
