//! How the client reaches its domain's socket, also after the process has changed its root directory.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use coldpool_linux::directory::{open_confined_directory, run_in_directory};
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
        Ok(Self { path, directory, relative_path, root_identity: get_root_identity()? })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn connect(&self) -> io::Result<PacketSocket> {
        PacketSocket::connect(&self.path).or_else(|error| {
            if get_root_identity()? == self.root_identity {
                return Err(error);
            }
            rustix::fs::statat(&self.directory, &self.relative_path, AtFlags::empty())?;
            run_in_directory(self.directory.as_fd(), || PacketSocket::connect(&self.relative_path))
        })
    }
}

fn get_root_identity() -> io::Result<(u64, u64)> {
    let status = rustix::fs::stat("/")?;
    Ok((status.st_dev, status.st_ino))
}
