//! Framing of messages: one packet holds a 16-bit little-endian version and one postcard value.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use coldpool_linux::socket::{Packet, PacketSocket};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const PROTOCOL_VERSION: u16 = 1;
pub const MAX_MESSAGE_SIZE: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    #[error("the peer closed the connection")]
    Closed,
    #[error("a message of {0} bytes exceeds the limit of {MAX_MESSAGE_SIZE}")]
    Oversized(usize),
    #[error("protocol version {0} is not supported; this build speaks version {PROTOCOL_VERSION}")]
    Version(u16),
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed message: {0} trailing bytes")]
    TrailingBytes(usize),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, PROTOCOL_VERSION.to_le_bytes().to_vec())
        .expect("every message is serializable")
}

pub fn decode_message<T: DeserializeOwned>(packet: &[u8]) -> Result<T, ProtocolError> {
    let (version, body) = packet.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    match u16::from_le_bytes(*version) {
        PROTOCOL_VERSION => match postcard::take_from_bytes(body)? {
            (message, []) => Ok(message),
            (_, rest) => Err(ProtocolError::TrailingBytes(rest.len())),
        },
        version => Err(ProtocolError::Version(version)),
    }
}

/// Decodes the packet of `length` bytes that [`Channel::receive_packet`] has put into `buffer`.
pub fn decode_packet<T: DeserializeOwned>(buffer: &[u8], length: usize) -> Result<T, ProtocolError> {
    match buffer.get(..length) {
        Some([]) => Err(ProtocolError::Closed),
        Some(packet) => decode_message(packet),
        None => Err(ProtocolError::Oversized(length)),
    }
}

pub struct Received<T> {
    pub message: T,
    pub descriptors: Vec<OwnedFd>,
    /// The kernel dropped some descriptors, usually because the receiver is at `RLIMIT_NOFILE`.
    pub has_lost_descriptors: bool,
}

/// A connection that never blocks: what the socket cannot take waits in a queue.
pub struct Channel {
    socket: PacketSocket,
    queue: VecDeque<(Vec<u8>, Vec<OwnedFd>)>,
}

impl Channel {
    pub fn new(socket: PacketSocket) -> Self {
        Self { socket, queue: VecDeque::new() }
    }

    pub fn get_socket(&self) -> &PacketSocket {
        &self.socket
    }

    pub fn get_queue_length(&self) -> usize {
        self.queue.len()
    }

    pub fn enqueue(&mut self, message: &impl Serialize, descriptors: Vec<OwnedFd>) {
        self.queue.push_back((encode_message(message), descriptors));
    }

    /// Drops the messages that the kernel has not taken yet.
    pub fn clear_queue(&mut self) {
        self.queue.clear();
    }

    /// Sends queued messages until none is left or the kernel takes no more.
    pub fn flush(&mut self) -> io::Result<()> {
        while let Some((packet, descriptors)) = self.queue.front() {
            match self.socket.send_packet(packet, descriptors) {
                Ok(()) => drop(self.queue.pop_front()),
                Err(error) if coldpool_linux::socket::is_send_retryable(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns the next message, if one is waiting. `buffer` has [`MAX_MESSAGE_SIZE`] bytes.
    pub fn receive<T: DeserializeOwned>(
        &self,
        buffer: &mut [u8],
    ) -> Result<Option<Received<T>>, ProtocolError> {
        let Some(Packet { length, descriptors, has_lost_descriptors }) = self.receive_packet(buffer)? else {
            return Ok(None);
        };
        Ok(Some(Received { message: decode_packet(buffer, length)?, descriptors, has_lost_descriptors }))
    }

    /// For a receiver that must own the descriptors of a malformed packet too.
    pub fn receive_packet(&self, buffer: &mut [u8]) -> io::Result<Option<Packet>> {
        match self.socket.receive_packet(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            // Reported once when the peer closed with unread input. What it sent is still queued.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => self.receive_packet(buffer),
            result => result.map(Some),
        }
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
