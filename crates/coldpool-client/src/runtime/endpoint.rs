//! How the client reaches its domain's socket, also after the process has changed its root directory.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use coldpool_linux::directory::{open_confined_directory, run_in_directory};
use coldpool_linux::exit_helper::{DirectoryRequest, ExitHelper};
use coldpool_linux::socket::PacketSocket;
use rustix::fs::{AtFlags, OFlags};

pub struct Endpoint {
    /// Absolute, so that a change of the working directory does not affect reconnection.
    path: PathBuf,
    /// The closest ancestor of `path` that existed at the start, and the rest of `path`.
    directory: OwnedFd,
    relative_path: PathBuf,
    /// Device and inode number of the root directory at the start.
    root_identity: (u64, u64),
    exit_helper: Option<ExitHelper>,
    /// Asks for a replacement of `directory`, which was deleted.
    directory_request: Option<DirectoryRequest>,
}

impl Endpoint {
    pub fn new(socket_path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(socket_path)?;
        let open_ancestor = |ancestor: &Path| {
            let directory = open_confined_directory(ancestor, OFlags::PATH).ok()?;
            Some((directory, path.strip_prefix(ancestor).ok()?.to_owned()))
        };
        let (directory, relative_path) =
            path.ancestors().skip(1).find_map(open_ancestor).ok_or(io::ErrorKind::NotFound)?;
        let (root_identity, exit_helper) = (get_root_identity()?, ExitHelper::from_environment());
        Ok(Self { path, directory, relative_path, root_identity, exit_helper, directory_request: None })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn connect(&mut self) -> io::Result<PacketSocket> {
        PacketSocket::connect(&self.path).or_else(|error| {
            if get_root_identity()? == self.root_identity {
                return Err(error);
            }
            self.replace_deleted_directory();
            rustix::fs::statat(&self.directory, &self.relative_path, AtFlags::empty())?;
            run_in_directory(self.directory.as_fd(), || PacketSocket::connect(&self.relative_path))
        })
    }

    /// Does not wait for the exit helper: a later call takes its reply.
    fn replace_deleted_directory(&mut self) {
        if let Some(request) = &self.directory_request {
            let Some(directory) = request.receive_reply(Duration::ZERO) else { return };
            self.directory_request = None;
            if let Some((directory, file_name)) = directory.zip(self.path.file_name()) {
                (self.directory, self.relative_path) = (directory, file_name.into());
            }
        }
        if rustix::fs::fstat(&self.directory).is_ok_and(|status| status.st_nlink == 0) {
            self.directory_request =
                self.exit_helper.and_then(|helper| helper.request_socket_directory(&self.path));
        }
    }
}

fn get_root_identity() -> io::Result<(u64, u64)> {
    let status = rustix::fs::stat("/")?;
    Ok((status.st_dev, status.st_ino))
}
