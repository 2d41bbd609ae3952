//! One end of a connection that a test scripts message by message.

use std::fmt::Debug;
use std::io::Write;
use std::marker::PhantomData;
use std::os::fd::{AsFd, OwnedFd};

use anyhow::{Result, ensure};
use coldpool_linux::memfd::{SealedFile, create_memfd};
use coldpool_linux::socket::PacketSocket;
use coldpool_protocol::{Channel, MAX_MESSAGE_SIZE, ProtocolError, Received};
use rustix::event::{PollFd, PollFlags, poll};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::TIMEOUT;

pub struct Peer<Incoming> {
    channel: Channel,
    incoming_type: PhantomData<Incoming>,
}

impl<Incoming: Debug + DeserializeOwned> Peer<Incoming> {
    pub fn new(socket: PacketSocket) -> Self {
        Self { channel: Channel::new(socket), incoming_type: PhantomData }
    }

    pub fn get_socket(&self) -> &PacketSocket {
        self.channel.get_socket()
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.send_with_descriptors(message, Vec::new())
    }

    pub fn send_with_descriptors(
        &mut self,
        message: &impl Serialize,
        descriptors: Vec<OwnedFd>,
    ) -> Result<()> {
        self.channel.enqueue(message, descriptors);
        while self.channel.get_queue_length() > 0 {
            wait_for_socket(self.get_socket(), PollFlags::OUT)?;
            self.channel.flush()?;
        }
        Ok(())
    }

    /// Waits for the next message. Returns `None` once the other side has closed the connection.
    pub fn receive_message(&self) -> Result<Option<Received<Incoming>>> {
        wait_for_socket(self.get_socket(), PollFlags::IN)?;
        match self.channel.receive(&mut vec![0; MAX_MESSAGE_SIZE]) {
            Err(ProtocolError::Closed) => Ok(None),
            result => Ok(result?),
        }
    }

    /// Skips messages until `select` accepts one.
    pub fn receive_until<T>(&self, mut select: impl FnMut(Incoming, Vec<OwnedFd>) -> Option<T>) -> Result<T> {
        let mut last_message = String::new();
        while let Some(received) = self.receive_message()? {
            last_message = format!("{:?}", received.message);
            if let Some(value) = select(received.message, received.descriptors) {
                return Ok(value);
            }
        }
        anyhow::bail!("the connection closed after {last_message}")
    }
}

pub fn wait_for_socket(socket: impl AsFd, events: PollFlags) -> Result<()> {
    let ready_count = poll(&mut [PollFd::new(&socket, events)], Some(&TIMEOUT.try_into()?))?;
    ensure!(ready_count == 1, "timed out waiting for {events:?}");
    Ok(())
}

pub fn create_sealed_file(bytes: &[u8]) -> Result<OwnedFd> {
    let mut file = create_memfd("test")?;
    file.write_all(bytes)?;
    Ok(SealedFile::seal(file)?.into())
}
