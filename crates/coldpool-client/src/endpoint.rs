//! How the client reaches its domain's socket.

use std::io;
use std::path::{Path, PathBuf};

use coldpool_linux::socket::PacketSocket;

pub struct Endpoint {
    /// Absolute, so that a change of the working directory does not affect reconnection.
    path: PathBuf,
}

impl Endpoint {
    pub fn new(socket_path: &Path) -> io::Result<Self> {
        Ok(Self { path: std::path::absolute(socket_path)? })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn connect(&self) -> io::Result<PacketSocket> {
        PacketSocket::connect(&self.path)
    }
}
