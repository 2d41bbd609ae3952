//! Sends the queued requests for unpooled memory, one at a time.

use std::time::Instant;

use coldpool_protocol::{Capabilities, ClientMessage};

use super::ControlThread;
use super::unpooled_admission::UnpooledAdmission;
use crate::error::Error;

impl ControlThread {
    pub(super) fn expect_release(&mut self, bytes: usize, deadline: Option<Instant>) {
        self.unpooled_admission.release_deadline = deadline;
        let mut state = self.shared.lock();
        let footprint = state.core.account.get_footprint();
        state.core.account.allowance.expect_release(&footprint, bytes);
        state.core.account.mark_changed();
    }

    pub(super) fn advance_unpooled_admission(&mut self) {
        if self.unpooled_admission.release_deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            self.expect_release(0, None);
        }
        let UnpooledAdmission { queue, reply, .. } = &mut self.unpooled_admission;
        let connection = self.session.connection.as_ref();
        if connection.is_none_or(|connection| {
            connection.is_established && !connection.capabilities.contains(Capabilities::UNPOOLED_ADMISSION)
        }) {
            for reply in reply.take().into_iter().chain(queue.drain(..).map(|(_, reply)| reply)) {
                let _ = reply.send(Err(Error::NotConnected));
            }
        } else if self.admission.is_none()
            && connection.is_some_and(|connection| {
                connection.is_established && !connection.is_awaiting_admission_result
            })
            && let Some((request, next_reply)) = queue.pop_front()
        {
            *reply = Some(next_reply);
            // The service judges the request by the allowance and the unpooled memory of the last report.
            self.shared.lock().core.account.allowance.finish_reclaim();
            self.send_report();
            let needs = self.shared.lock().core.get_needs();
            if let Some(connection) = &mut self.session.connection {
                connection.send_admission_request(&ClientMessage::AdmitUnpooled { needs, request });
            }
        }
    }
}
