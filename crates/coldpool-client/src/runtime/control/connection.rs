//! One connection to the service.

use std::os::fd::OwnedFd;
use std::time::Instant;

use coldpool_protocol::{Capabilities, Channel, ClientMessage, MemoryNeeds};
use coldpool_segment::SegmentId;

pub struct Connection {
    pub channel: Channel,
    /// The handshake response has arrived.
    pub is_established: bool,
    /// Those that both sides have.
    pub capabilities: Capabilities,
    /// The service has a spill directory, and no request for a file is outstanding.
    pub may_request_spill_file: bool,
    pub is_awaiting_spill_file: bool,
    /// An `Admit` has no answer yet, possibly of a registration that timed out. A result names no request, and the
    /// service merges requests, so only one may be outstanding.
    pub is_awaiting_admission_result: bool,
    /// When the latest `Admit` was sent.
    pub admit_time: Instant,
    /// From the first message of a delivery to its last, the segments that it has brought.
    pub delivered_segments: Option<Vec<SegmentId>>,
    /// `Incompressible` has arrived, and its `Published` has not.
    pub is_delivery_incompressible: bool,
    /// The flag of that message.
    pub is_segment_room_reserved: bool,
    pub finished_command_count: u64,
    /// The latest that was sent.
    pub policy_report: coldpool_protocol::PolicyReport,
    pub spill_report: coldpool_protocol::SpillReport,
    /// Why the last finished command was incomplete.
    pub command_error: Option<String>,
}

impl Connection {
    pub fn new(channel: Channel) -> Self {
        Self {
            channel,
            is_established: false,
            capabilities: Capabilities::NONE,
            may_request_spill_file: false,
            is_awaiting_spill_file: false,
            is_awaiting_admission_result: false,
            admit_time: Instant::now(),
            delivered_segments: None,
            is_delivery_incompressible: false,
            is_segment_room_reserved: false,
            finished_command_count: 0,
            policy_report: Default::default(),
            spill_report: Default::default(),
            command_error: None,
        }
    }

    pub fn request_admission(&mut self, needs: MemoryNeeds) {
        self.send_admission_request(&ClientMessage::Admit { needs });
    }

    pub fn send_admission_request(&mut self, message: &ClientMessage) {
        (self.is_awaiting_admission_result, self.admit_time) = (true, Instant::now());
        self.send(message);
    }

    pub fn send(&mut self, message: &ClientMessage) {
        self.send_with_descriptors(message, Vec::new());
    }

    /// A failed send needs no handling here: the next receive reports the end of the connection.
    pub fn send_with_descriptors(&mut self, message: &ClientMessage, descriptors: Vec<OwnedFd>) {
        self.channel.enqueue(message, descriptors);
        let _ = self.channel.flush();
    }
}
