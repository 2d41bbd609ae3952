//! Directory descriptors that the exit helper confines for a VM that cannot, because of its seccomp filter or its `chroot`.
//! See `journal/bugs/chroot-descriptors-and-reconnection.md`.
//!
//! A VM can only name a directory that it has open, or that of the socket with which `run` started it.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};

use super::{ExitHelper, wait_for_input};
use crate::directory::{open_detached_mount, run_in_directory};
use crate::socket::PacketSocket;

/// A request to the exit helper. Its reply is the root of a detached mount.
pub struct DirectoryRequest(PacketSocket);

impl DirectoryRequest {
    /// Returns `None` after `timeout`, and `Some(None)` if the helper has failed.
    pub fn receive_reply(&self, timeout: Duration) -> Option<Option<OwnedFd>> {
        wait_for_input([self.0.as_fd()], Some(timeout))
            .then(|| self.0.receive_packet(&mut [0]).ok()?.descriptors.pop())
    }
}

impl ExitHelper {
    /// Requests a confined copy of `directory`.
    pub(crate) fn request_confinement(self, directory: OwnedFd) -> Option<DirectoryRequest> {
        self.send_directory_request(&[0], Some(directory))
    }

    /// Requests the directory that now holds `socket_path`.
    pub fn request_socket_directory(self, socket_path: &Path) -> Option<DirectoryRequest> {
        self.send_directory_request(socket_path.as_os_str().as_bytes(), None)
    }

    fn send_directory_request(self, bytes: &[u8], directory: Option<OwnedFd>) -> Option<DirectoryRequest> {
        let (receiver, sender) = PacketSocket::create_pair().ok()?;
        self.send_packet(bytes, &[sender.into()].into_iter().chain(directory).collect::<Vec<_>>())?;
        Some(DirectoryRequest(receiver.into_private()))
    }
}

/// Answers the request `bytes`, whose `descriptors` are the socket for the reply and at most one directory.
pub(super) fn answer_directory_request(bytes: &[u8], descriptors: Vec<OwnedFd>, socket_path: &Path) {
    let mut descriptors = descriptors.into_iter();
    let Some(reply_socket) = descriptors.next().map(PacketSocket::from) else { return };
    let open_socket_directory = || {
        let path = socket_path.parent().filter(|_| bytes == socket_path.as_os_str().as_bytes())?;
        rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()
    };
    let directory = descriptors.next().or_else(open_socket_directory);
    if let Some(mount) = directory.and_then(|directory| confine_directory(directory.as_fd())) {
        let _ = reply_socket.send_packet(&[0], &[mount]);
    }
}

/// A new mount namespace takes over the working directory, but no descriptor.
fn confine_directory(directory: BorrowedFd<'_>) -> Option<OwnedFd> {
    run_in_directory(directory, || Ok(open_detached_mount(".".as_ref()))).ok()?
}
