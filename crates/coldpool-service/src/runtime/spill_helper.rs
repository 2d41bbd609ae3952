//! A child process makes the service's calls on the spill disk.
//!
//! A thread that waits for a hung disk survives `SIGKILL`. In the service, it would keep the lock of the runtime
//! directory, the connections and the segments, and the service manager would never see the exit.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use coldpool_protocol::{MAX_MESSAGE_SIZE, ProtocolError, decode_packet, encode_message};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::configure_process;
use super::spill::{Check, SpillError, check_directory};
use crate::SpillConfig;
use crate::core::SpillDiskStatus;

/// A program that starts a service with a spill directory must call [`run_spill_helper`] for this argument,
/// which the directory follows.
pub const SPILL_HELPER_COMMAND: &str = "spill-helper";
const CONTROL_SIZE: usize = rustix::cmsg_space!(ScmRights(1));

#[derive(Serialize, Deserialize)]
enum Request {
    /// With `file_id`, creates a file and keeps it open, because its last close waits for the disk.
    Check { config: SpillConfig, file_id: Option<u64> },
    /// Has no answer.
    Close { file_id: u64 },
}

/// Serves the socket on standard input until the service closes it.
pub fn run_spill_helper(directory: &Path) -> Result<(), ProtocolError> {
    configure_process()?;
    rustix::thread::set_name(c"coldpool-spill").map_err(io::Error::from)?;
    let (socket, mut files) = (io::stdin(), HashMap::new());
    loop {
        match receive_message(socket.as_fd()) {
            Ok((Request::Check { config, file_id }, _)) => {
                let config = SpillConfig { directory: directory.to_owned(), ..config };
                let (answer, file) = match check_directory(&config, file_id.is_some()) {
                    Ok((status, file)) => (Ok((status.policy, status.free_bytes, status.device)), file),
                    Err(cause) => (Err(SpillError::new(&config, cause)), None),
                };
                send_message(socket.as_fd(), &answer, file.as_ref().map(AsFd::as_fd).as_slice())?;
                files.extend(file_id.zip(file));
            }
            Ok((Request::Close { file_id }, _)) => drop(files.remove(&file_id)),
            Err(ProtocolError::Closed) => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}

struct Process {
    child: Child,
    socket: OwnedFd,
}

impl Process {
    fn spawn(directory: &Path) -> io::Result<Self> {
        let (socket, child_socket) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        // This path still names the running version after an upgrade has replaced the file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("coldpool").args([SPILL_HELPER_COMMAND, "--"]).arg(directory);
        command.stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { child: command.stdin(child_socket).spawn()?, socket })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = net::shutdown(&self.socket, net::Shutdown::Both);
        let _ = self.child.wait();
    }
}

/// The service's side. Its calls and its destructor wait for the disk, but `SIGKILL` ends them.
#[derive(Default)]
pub struct SpillHelper(Option<Process>);

impl SpillHelper {
    pub fn check_directory(&mut self, config: &SpillConfig, file_id: Option<u64>) -> Check<SpillError> {
        let mut send_request = || {
            let process = self.0.take().map_or_else(|| Process::spawn(&config.directory), Ok)?;
            send_message(process.socket.as_fd(), &Request::Check { config: config.clone(), file_id }, &[])?;
            let (answer, file): (Result<_, SpillError>, _) = receive_message(process.socket.as_fd())?;
            if answer.is_ok() && file.is_some() != file_id.is_some() {
                return Err(ProtocolError::Io(rustix::io::Errno::MFILE.into()));
            }
            self.0 = Some(process);
            Ok(answer
                .map(|(policy, free_bytes, device)| (SpillDiskStatus { policy, free_bytes, device }, file)))
        };
        // The second attempt replaces a process that was killed.
        send_request().or_else(|_| send_request()).unwrap_or_else(|error| {
            let text =
                format!("the process for spill directory {} failed: {error}", config.directory.display());
            Err(SpillError { text, is_configuration_error: false })
        })
    }

    pub fn close_file(&self, file_id: u64) {
        if let Some(process) = &self.0 {
            let _ = send_message(process.socket.as_fd(), &Request::Close { file_id }, &[]);
        }
    }
}

fn send_message(
    socket: BorrowedFd<'_>,
    message: &impl Serialize,
    files: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(files));
    net::sendmsg(socket, &[IoSlice::new(&encode_message(message))], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn receive_message<T: DeserializeOwned>(socket: BorrowedFd<'_>) -> Result<(T, Option<File>), ProtocolError> {
    let (mut buffer, mut space) = (vec![0; MAX_MESSAGE_SIZE], [MaybeUninit::uninit(); CONTROL_SIZE]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let packet =
        net::recvmsg(socket, &mut [IoSliceMut::new(&mut buffer)], &mut control, RecvFlags::CMSG_CLOEXEC)
            .map_err(io::Error::from)?;
    let file = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut descriptors)) => descriptors.next().map(File::from),
        _ => None,
    };
    Ok((decode_packet(&buffer, packet.bytes)?, file))
}
