//! One connection to the service.

use std::os::fd::OwnedFd;

use coldpool_protocol::{Channel, ClientMessage};

pub struct Connection {
    pub channel: Channel,
    /// `Welcome` has arrived.
    pub is_established: bool,
    /// Segments have arrived whose references have not.
    pub is_receiving_delivery: bool,
    pub finished_command_count: u64,
}

impl Connection {
    pub fn new(channel: Channel) -> Self {
        Self { channel, is_established: false, is_receiving_delivery: false, finished_command_count: 0 }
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
